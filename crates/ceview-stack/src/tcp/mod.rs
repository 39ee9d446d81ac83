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
mod stop_notice;
mod table;

pub use connection::InboundState;
pub use sockets::{TcpListener, TcpStream};
pub use stop_notice::StopNotice;
pub(crate) use table::TcpTable;
