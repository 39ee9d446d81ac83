//! The addresses by which the link refers to a socket.

use std::net::SocketAddrV4;

/// Identifies the outbound packets of one socket.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Flow {
    /// The IP protocol number.
    pub protocol: u8,
    /// The ports are ignored for ICMP.
    pub source: SocketAddrV4,
    pub destination: SocketAddrV4,
}
