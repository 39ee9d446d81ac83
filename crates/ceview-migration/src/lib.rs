//! Replays what releases 0.1.0 to 0.4.0 stored, up to state version 5.
//!
//! A data directory holds a snapshot and the log entries that follow it. Those entries have a
//! result only under the state machine that wrote them. This crate is a frozen copy of the state
//! machine of release 0.4.0, and of the types that it stores, without everything that serves nodes
//! or operators. [`LegacyMesh`] is its whole interface, and exchanges only bytes, so the current
//! state machine and its types can change freely. Only `mesh/preparation.rs` calls current code: the
//! policy compiler, for a renumber in a log of release 0.1.0.
//!
//! Never change a decision here, even a wrong one: replicas have stored its result. The tests
//! compare it with logs that each release recorded (`journal/frozen-state-machine.md`).

mod address_plan;
mod address_pool;
mod address_reports;
mod change;
mod classes;
mod clock;
mod command;
mod common;
mod events;
mod generations;
mod legacy_mesh;
mod membership;
mod mesh;
mod model;
mod node_map;
mod peering;
mod policy_store;
mod previous_release;
mod progress;
mod refusal;
mod renumber;
mod requests;
mod retired_ranges;
mod revocation;
mod rotation;
mod rule_change;
mod settings;
mod tokens;
mod waves;

use address_plan::AddressPlan;
use change::{Change, ChangeKind, ChangeState};
use clock::ClusterTime;
use command::*;
use events::{Event, EventKind};
use membership::{CutOffReason, Lease, Node, NodeState};
use mesh::{FormatVersion, HostAddresses, Mesh};
use policy_store::{PolicyVersion, VersionEntry, VersionState};
use progress::{Hold, OldKey, OpenFlow, PendingResponse, ResponseKind};
use refusal::{Refusal, RefusalKind};
use settings::Settings;
use tokens::{Token, TokenHash, TokenScope};

pub use clock::Stamp;
pub use legacy_mesh::LegacyMesh;
pub use mesh::DecodeError;
