//! WireGuard sessions under two keys, the packet filter and address translation.
//!
//! [`DataPlane`] performs no I/O and reads no clock: its output is a function of its seed and its
//! inputs. `docs/data-plane.md` describes the protocol.

mod data_plane;
mod event;
mod key;
mod output;

pub use data_plane::{Config, Context, DataPlane};
pub use event::{Counters, DropReason, Event, FlowRefusal, PeerStatus, RefusalReason};
pub use key::PrivateKey;
pub use output::{Output, Transmit};

/// An overlay MTU whose datagrams fit cellular links, also through a relay and over IPv6.
pub const DEFAULT_MTU: usize = 1280;

/// The largest IP packet that a tunnel carries.
pub const MAX_PACKET_SIZE: usize = 65_000;
