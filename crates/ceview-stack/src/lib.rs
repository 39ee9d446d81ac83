//! TCP, UDP and ICMP echo sockets over a stream of IPv4 packets.
//!
//! [`Stack::new`] returns the two ends. Applications open sockets on the [`Stack`], and the owner
//! of the link moves packets through the [`Driver`]. An unused stack has no buffers and no timers.
//!
//! The stack trusts its link to deliver only packets that are meant for it, so it accepts any
//! destination address. That lets a connection outlive the address that it was opened on (R16).

mod driver;
mod error;
mod flow;
mod icmp;
mod ip;
mod ports;
mod reassembly;
mod stack;
mod tcp;
mod udp;

pub use driver::Driver;
pub use error::SocketError;
pub use flow::Flow;
pub use stack::{PortRestriction, Stack};
pub use tcp::{InboundState, StopNotice, TcpListener, TcpStream};
pub use udp::{Datagram, UdpFlow, UdpSocket};
