//! The relay through which nodes behind NAT learn their public address and can be reached.
//!
//! A relay forwards WireGuard datagrams between peered nodes, and cannot decrypt them. A node
//! authenticates each frame with a key that it derives from its WireGuard key and the relay's
//! public key, so the relay needs no registration beyond the replicated state.

mod client;
mod frame;
mod server;

pub(crate) use client::RelayClient;
pub(crate) use frame::Frame;
pub use server::{RelayDirectory, RelayServer};
