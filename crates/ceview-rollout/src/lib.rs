//! The replicated state machine that turns changes into gated generations.
//!
//! [`Mesh::apply`] takes one Raft [`Entry`], edits the state, and then evaluates the gates of every
//! open change. A gate that opens emits a generation, which reaches connected nodes through an
//! [`Observer`] and their [`Session`]s. Nothing here reads a clock or does I/O, so every replica
//! takes the same steps at the same log index (R1).

mod access;
mod address_map;
mod address_plan;
mod address_pool;
mod address_reports;
mod adoption;
mod behavior;
mod change;
mod classes;
mod clock;
mod command;
mod common;
mod devices;
mod events;
mod exclusions;
mod gates;
mod generations;
mod invariant;
mod membership;
mod mesh;
mod node_bits;
mod node_map;
mod node_set;
mod observer;
mod parts;
mod peering;
mod policy_store;
mod previous_release;
mod progress;
mod refusal;
mod renumber;
mod report_sets;
mod requests;
mod retired_ranges;
mod revocation;
mod rotation;
mod rule_change;
mod session;
mod settings;
mod stages;
mod tokens;
mod waves;

pub use crate::mesh::agent_support::{
    find_end_without_sites, is_rule_supported, list_granted_services, list_supported_services,
};
pub use access::{AccessEnd, AccessRecord, AccessRequest};
pub use address_plan::AddressPlan;
pub use address_reports::Collision;
pub use behavior::Behavior;
pub use change::{Change, ChangeKind, ChangeState, Skip};
pub use clock::{ClusterTime, Stamp};
pub use command::*;
pub use devices::DeviceRow;
pub use events::{Event, EventKind, format_examples};
pub use exclusions::{ExclusionOrigin, ExclusionState};
pub use gates::Gate;
pub use generations::{MergeCache, Publication};
pub use invariant::InvariantError;
pub use membership::{CutOffReason, Lease, Node, NodeState};
pub use mesh::{
    Admission, AdmissionRequest, BaseSource, DecodeError, FormatVersion, HostAddresses, Mesh,
    PartSummary, PolicyCacheKey, PolicySnapshot, Relay, RelayAction, RuleTransition, Site,
    SiteState, StageSummary, TextBase, UnseenChanges, build_overlap_test, lacks_countdown,
    validate_tag_count,
};
pub use node_set::NodeSet;
pub use observer::{Notice, Observer};
pub use parts::PartName;
pub use peering::FormerPeerings;
pub use policy_store::{PolicyStep, PolicyVersion, TextEdit, VersionEntry, VersionState};
pub use progress::{
    Hold, OldKey, OpenFlow, PendingResponse, Progress, ResponseKind, StepProgress, Wait,
};
pub use refusal::{Refusal, RefusalKind};
pub use renumber::{OldAddressEntry, OldAddressKind, UnreportedReason};
pub use report_sets::{Ack, AckSets, KeyOffers, group_reports};
pub use retired_ranges::RetiredRange;
pub use session::{Session, SessionEnd, SessionOutput, sanitize_error};
pub use settings::{Settings, format_duration};
pub use stages::Staging;
pub use tokens::{Token, TokenHash, TokenScope, WriteScope};
#[cfg(feature = "gate-mutation")]
pub use waves::set_single_node_waves;
