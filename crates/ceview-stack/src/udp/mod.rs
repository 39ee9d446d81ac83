//! UDP sockets.

mod socket;
mod table;

pub use socket::UdpSocket;
pub use table::Datagram;
pub(crate) use table::UdpTable;
