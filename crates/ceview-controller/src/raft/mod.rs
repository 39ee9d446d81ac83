//! Replication of the mesh between controllers, on openraft.
//!
//! [`Replica`] is the interface for the rest of the controller. Below it:
//!
//! - storage: `log_store` keeps the log in memory and `log_file` makes it durable, with `log_tail`;
//!   `state_machine` applies entries and `snapshot` stores their result;
//! - network: `peer_connections` makes connections, `network` sends Raft's messages and `server` answers;
//! - restart: `recovery` holds the rule (R20) and `startup` carries it out; `run_record` lets a
//!   majority suffice, with `run_recorder` and `sponsors`; `rollback`,
//!   `log_history`, `directory_marker` and `state_replacement` cover a disk with one or two voters;
//!   `formation` keeps an image of such a disk from starting, with `formation_file`, `disk_status`
//!   and `formation_tasks`; `migration` comes first for a directory of release 0.1.0;
//! - requests: `requests` sends them to `leader`, which executes what `planning` has checked;
//! - failover: `pings` feeds `peer_health`, which detects failures, `succession` chooses a leader, and
//!   `regions` groups the controllers;
//! - tasks: `lifecycle` starts and stops them, `leadership` keeps an unfit controller from
//!   leading, and `maintenance` has the other periodic ones.
//!
//! The modules that add methods to [`Replica`] import `replica`, which imports none of them.

pub(crate) mod cluster_state;
pub(crate) mod data_file;
mod directory_marker;
#[cfg(test)]
mod disk_fault_tests;
mod disk_health;
mod disk_status;
mod edit_forwarding;
mod formation;
mod formation_file;
mod formation_tasks;
mod forwarded_requests;
mod leader;
mod leadership;
mod lifecycle;
mod load;
pub(crate) mod log_file;
mod log_history;
mod log_store;
mod log_tail;
mod maintenance;
mod membership_report;
mod membership_reporter;
mod messages;
pub(crate) mod migration;
mod moved_address;
mod network;
mod node_queries;
mod peer_connections;
mod peer_health;
mod pings;
mod planning;
mod proposal_clock;
pub mod recovery;
mod regions;
mod replica;
mod requests;
mod rollback;
mod rollback_state;
pub mod run_record;
mod run_recorder;
#[cfg(test)]
mod sample_tests;
mod server;
pub(crate) mod snapshot;
pub(crate) mod snapshot_header;
pub(crate) mod snapshot_migration;
mod snapshot_schedule;
mod sponsors;
mod startup;
mod state_machine;
mod state_replacement;
mod status;
pub(crate) mod storage;
#[cfg(test)]
mod storage_tests;
mod succession;
mod transfer;
pub(crate) mod types;
mod upgrade;

pub(crate) use lifecycle::RestartRequired;
pub use messages::AdminError;
pub(crate) use messages::MAX_COMMAND_BYTES;

pub(crate) use planning::describe_cluster;
pub use replica::Replica;
pub(crate) use replica::ReplicaOptions;
pub use requests::{ProposeError, Unavailable};
pub use snapshot::{decode_snapshot, encode_snapshot};
pub use snapshot_schedule::CompactionLimits;
pub use types::ControllerId;
pub(crate) use types::to_unix_ms;
