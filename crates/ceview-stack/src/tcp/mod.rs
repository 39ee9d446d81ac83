//! TCP on smoltcp.
//!
//! smoltcp scans every socket of an interface for each packet. Each connection therefore has an
//! interface of its own (`engine`), and a hash table demultiplexes packets to them (`table`).
//! A packet passes from `table` through `connection` and `adapter` to `engine`.

mod adapter;
mod buffers;
mod connection;
mod engine;
mod recovery;
mod segment;
mod sockets;
mod table;

pub use sockets::{TcpListener, TcpStream};
pub(crate) use table::TcpTable;
