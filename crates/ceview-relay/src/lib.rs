//! Relays the packets of nodes that have no direct path.
//!
//! [`serve`] runs a relay's sockets, in a controller or in the process of a dedicated relay. That
//! process, [`run_relay`], has no replicated state: the controllers send it a directory of the nodes.

mod directory;
mod metrics;
mod process;
mod service;
mod sources;
mod storage;
mod streams;
pub mod uplink;
mod uplink_client;

pub use metrics::{Counters, RelayStatus, register_metrics};
pub use process::{RelayOptions, RelayRefused, run_relay};
pub use service::{HostDirectory, NodeDatagram, Sockets, bind_udp_listener, serve};
pub use streams::{RelayListener, Streams};
