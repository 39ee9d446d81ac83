//! Replaces the process of a running agent with one of the installed program (R40, `docs/reload.md`).
//!
//! ```text
//! predecessor                          successor
//!     | --- Offer ------------------------> |  checks the format versions
//!     | <-- Ready ------------------------- |
//!   pauses its inputs, freezes its nodes    |
//!     | --- snapshots and descriptors ----> |  builds everything, and runs nothing
//!     | <-- Committed --------------------- |  is the node once this write has succeeded
//!   ends its nodes, closes its files        |
//!     | --- Released ---------------------> |  writes to the disk and the kernel
//!     | <-- Confirmed --------------------- |  has run for a second
//! ```
//!
//! The predecessor resumes only after it has shut its end of the channel down for reading and found no
//! `Committed` in it. The successor's write then fails, so exactly one of them continues the sessions.

mod channel;
pub(crate) mod format;
pub(crate) mod gate;
mod predecessor;
mod program;
mod successor;
mod waiter;

use serde::{Deserialize, Serialize};

pub(crate) use self::channel::{Channel, Descriptor, Descriptors, Frame};
pub(crate) use self::predecessor::RunningAgent;
pub use self::program::InheritedSocket;
pub(crate) use self::program::Program;
pub(crate) use self::successor::{Inheritance, InheritedNode, Predecessor};
pub(crate) use self::waiter::WaiterLink;
pub use self::waiter::{WAIT_COMMAND, wait_for_agent};

/// The answer to `ceview reload`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReloadReport {
    pub previous_version: String,
    pub version: String,
    /// That of the process which now runs the node.
    pub pid: u32,
    /// How long neither process handled packets.
    pub pause_ms: f64,
    /// The userspace connections and UDP flows that stay in earlier processes until they end.
    pub draining_flow_count: usize,
}
