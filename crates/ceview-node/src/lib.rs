//! The protocol logic of one node, without I/O.
//!
//! [`ControlClient`] is the node's side of the control protocol: its view, key ring and lease.
//! [`Node`] joins it to a data plane, and keeps it connected to a controller.

mod address_reporter;
mod client;
mod key_ring;
mod lease;
mod link;
mod node;
mod outbox;
mod persistence;
mod refusal;
mod suspend;
mod underlay;

pub use client::{ClientConfig, ClientError, ClientEvent, ClientSnapshot, ControlClient};
pub use key_ring::{KeyPair, SecretKeys};
pub use lease::{ClockReading, StoredLease};
pub use link::{
    ConnectionInfo, DialFailure, DialRequest, DialTarget, HeartbeatSettings, LinkAction,
    LinkConfig, LinkExit, Transfer,
};
pub use node::{Node, NodeSnapshot};
pub use persistence::{Checkpoint, Header, LogRecord, StoredNode, Write};
pub use refusal::{FlowRefusal, Refusal, StopReason};
pub use suspend::Now;

/// Milliseconds on a monotonic clock that includes suspend, such as `CLOCK_BOOTTIME`.
pub type Millis = u64;

fn to_millis(duration: std::time::Duration) -> Millis {
    duration.as_millis().try_into().unwrap_or(Millis::MAX)
}
