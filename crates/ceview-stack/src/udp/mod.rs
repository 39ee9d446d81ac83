//! UDP sockets.

mod flow;
mod socket;
mod table;

pub use flow::UdpFlow;
pub use socket::UdpSocket;
pub use table::Datagram;
pub(crate) use table::UdpTable;
