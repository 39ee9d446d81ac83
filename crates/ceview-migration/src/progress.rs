//! Says how far an open change is, and what it waits for. Deadlines use the same list.

use std::sync::Arc;

use crate::model::{NodeId, Service};
use derive_more::Display;
use serde::{Deserialize, Serialize};

use crate::{ClusterTime, FormatVersion};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hold {
    /// Packets to old addresses are draining (R15).
    Drain { ends_at: ClusterTime },
    /// This many nodes of a staged renumber wait for `Action::Advance` (R26).
    Stage { node_count: u64 },
    /// Services listen only on addresses that are going away (R25).
    Listeners,
    /// Resolved by `Action::ApproveRetire`.
    RetireApproval,

    /// Nodes that a restore lost may forward until `lease_end`, or else until they are confirmed down (R33).
    LostNodes { lease_end: Option<ClusterTime> },
    /// Unconfirmed nodes may hold a lease of settings that a restore lost (R33).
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
    pub(crate) fn exempt_from_deadline(self, version: FormatVersion) -> Self {
        Self { late_since: self.late_since.filter(|_| version.is_migrating()), ..self }
    }
}

/// Removed traffic between two nodes that are both leased and have not acknowledged the removal.
/// It closes when either acknowledges, or when the earlier of their leases expires.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenFlow {
    pub source: NodeId,
    pub destination: NodeId,
    /// Empty if `source` is revoked, and so has whatever access the view of `destination` gives it.
    pub services: Arc<[Service]>,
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
