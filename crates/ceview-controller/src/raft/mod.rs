//! Replication of the mesh between controllers, on openraft.
//!
//! [`Replica`] is the interface for the rest of the controller. Below it:
//!
//! - storage: `log_store` keeps the log in memory and `log_file` makes it durable;
//!   `state_machine` applies entries and `snapshot` stores their result;
//! - network: `transport` makes connections, `network` sends Raft's messages and `server` answers;
//! - restart: `recovery` holds the rule (R20) and `startup` carries it out;
//! - duties: `leader` executes requests that `planning` has checked, and `maintenance` runs the
//!   periodic tasks.

mod leader;
pub(crate) mod log_file;
mod log_store;
mod maintenance;
mod messages;
mod network;
mod planning;
mod previous_release;
pub mod recovery;
mod replica;
mod server;
pub(crate) mod snapshot;
mod startup;
mod state_machine;
mod status;
pub(crate) mod storage;
#[cfg(test)]
mod storage_tests;
mod transport;
pub(crate) mod types;
mod upgrade;

pub(crate) use leader::to_unix_ms;
pub use messages::AdminError;
pub(crate) use messages::{MAX_COMMAND_BYTES, PEER_PROTOCOL};
pub(crate) use planning::describe_cluster;
pub(crate) use replica::ReplicaOptions;
pub use replica::{ProposeError, Replica, Unavailable};
pub use snapshot::{decode_snapshot, encode_snapshot};
pub use state_machine::CompactionLimits;
pub use types::ControllerId;
