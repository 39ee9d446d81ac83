//! The relay, through which a node learns its public address and reaches peers without a direct path.
//!
//! A relay forwards WireGuard datagrams between peered nodes, and cannot decrypt them. A node
//! authenticates each frame with a key that it derives from its WireGuard key and the relay's
//! public key, so the relay needs no registration beyond the replicated state.

mod client;
pub(crate) mod frame;
mod server;

use std::net::SocketAddr;

pub use client::{DedicatedRelay, NetworkFault, Underlay};
pub(crate) use client::{RelayCheck, RelayCheckResult, RelayClient, RelaySnapshot};
pub(crate) use frame::Frame;
pub use frame::{decode_public_address, encode_query};
pub use server::{RelayDirectory, RelayServer};

/// The other end of a frame, and the protocol that carries the frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hop {
    Udp(SocketAddr),
    Tls(SocketAddr),
}

impl Hop {
    pub fn get_address(self) -> SocketAddr {
        match self {
            Self::Udp(address) | Self::Tls(address) => address,
        }
    }
}
