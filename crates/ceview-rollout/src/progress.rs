//! Says how far an open change is, and what it waits for. Deadlines use the same list.

use std::sync::Arc;

use ceview_model::{ChangeId, Generation, NodeId, Service};
use derive_more::Display;
use serde::{Deserialize, Serialize};

use crate::{ClusterTime, CutOffReason};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    pub steps: Vec<StepProgress>,
    /// What the change waits for besides nodes.
    pub hold: Option<Hold>,
    /// The nodes that the change waits for, each with its oldest pending response, in ID order.
    pub pending_responses: Vec<PendingResponse>,
    /// What a rule change or revocation denies and can still flow, whichever change removed it. For a
    /// queued rule change, the flows that keep it queued (R9).
    pub open_flows: Vec<OpenFlow>,
    /// The nodes of a rotation whose old key still gives access (R12).
    pub old_keys: Vec<OldKey>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StepProgress {
    pub name: &'static str,
    pub done_count: u64,
    pub total_count: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hold {
    /// An earlier rule change is still open (R8, R9).
    EarlierChange(ChangeId),
    /// Packets to old addresses are draining (R15).
    Drain { ends_at: ClusterTime },
    /// This many nodes of a staged renumber wait for `Action::Advance` (R26).
    Stage { node_count: u64 },
    /// This many destinations of a staged rule change are on its old version (R38).
    StagedRules { node_count: u64 },
    /// This many destinations of a queued stage lack a removal, and would accept a flow that it adds (R38).
    ReopenedFlows { node_count: u64 },
    /// A rule change is aborted at `revert_at`, unless `Action::Confirm` comes first (R38).
    Confirmation { revert_at: ClusterTime },
    /// Services listen only on addresses that are going away (R25). `Mesh::list_listeners` names them.
    Listeners,
    /// This many machines of the old mesh have no agent yet (R35).
    UnenrolledMachines { node_count: u64 },
    /// This many nodes have a switched peer that falls back to the old mesh (R35).
    Fallbacks { node_count: u64 },
    /// Resolved by `Action::ApproveRetire`.
    RetireApproval,
    /// Resolved by `Action::ApproveCutOff`.
    CutOffApproval,
    /// This many nodes may still run a history that a restore lost (R21).
    LostHistory { node_count: u64 },
    /// Nodes that a restore lost may forward until `lease_end`, or else until they are confirmed down (R33).
    LostNodes { lease_end: Option<ClusterTime> },
    /// The nodes of `Mesh::iter_unconfirmed_nodes` may hold a lease of settings that a restore lost (R33).
    LostLeases,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Display)]
pub enum ResponseKind {
    #[display("ack")]
    Ack,
    #[display("new_keys")]
    NewKeys,
    #[display("confirmation")]
    Confirmation,
    #[display("stored_range")]
    StoredRange,
    /// A handshake of a WireGuard client with a new key.
    #[display("client_key")]
    ClientKey,
}

/// Something that a change needs from one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PendingResponse {
    pub node_id: NodeId,
    pub kind: ResponseKind,
    pub since: ClusterTime,
    /// Since when the node is to blame, or `None` if this response cannot get it cut off (R18).
    pub late_since: Option<ClusterTime>,
}

impl PendingResponse {
    pub(crate) fn new(node_id: NodeId, kind: ResponseKind, since: ClusterTime) -> Self {
        Self { node_id, kind, since, late_since: Some(since) }
    }

    /// Marks the response to a step that gates no safety, so that no node is cut off for it.
    pub(crate) fn exempt_from_deadline(self) -> Self {
        Self { late_since: None, ..self }
    }
}

/// How a wait for one node ends if that node stays silent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Wait {
    pub ends_at: ClusterTime,
    /// When and why the node is cut off, by any change. That ends no wait for its lease.
    pub cut_off: Option<(ClusterTime, CutOffReason)>,
    /// The current instance of the node has answered (R28).
    pub is_for_earlier_instance: bool,
}

/// Removed traffic between two nodes that are both leased and have not acknowledged the removal.
/// It closes when either acknowledges, or when the earlier of their leases expires.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenFlow {
    pub source: NodeId,
    pub destination: NodeId,
    /// Empty if `source` is revoked, and so has whatever access the view of `destination` gives it.
    pub services: Arc<[Service]>,
    /// The newest generation that denied a part of the flow.
    #[serde(skip)]
    pub generation: Generation,
    /// The flow needs an instance that is only suspected (R33).
    #[serde(skip)]
    pub is_suspected: bool,
    /// For a flow of an access grant, when the nodes have ended it by themselves (R39).
    #[serde(skip)]
    pub countdown_end: Option<ClusterTime>,
}

impl OpenFlow {
    /// A revoked node is assumed to be hostile, so only `destination` can close such a flow.
    pub fn is_from_revoked_node(&self) -> bool {
        self.services.is_empty()
    }
}

/// A key from before a rotation that still gives access.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OldKey {
    pub owner: NodeId,
    /// A peer that may still accept the key, or `None` if the controllers or a lost node may.
    pub peer: Option<NodeId>,
    /// Only a node that a restore lost may accept the key.
    pub has_lost_peer: bool,
}
