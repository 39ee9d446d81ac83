//! The replicated state of one node, and the table that holds all of them.

use std::collections::VecDeque;
use std::sync::Arc;

use ceview_model::control::NodeStatus;
use ceview_model::{ChangeId, Endpoints, Generation, IdentityKey, Keys, NodeId, NodeRecord, Peer};
use derive_more::Display;
use litemap::LiteMap;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::{ClusterTime, PublicKeys, ReplicaId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Display, Serialize, Deserialize)]
pub enum CutOffReason {
    #[display("its lease expired")]
    LeaseExpired,
    #[display("it missed the deadline of change {_0}")]
    Deadline(ChangeId),
    #[display("an operator confirmed that it is down")]
    ConfirmedDown,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Membership {
    /// Imported from an inventory and not enrolled yet. Its keys are placeholders.
    Reserved,
    Active,
    CutOff(CutOffReason),
    /// Keeps its name and address.
    Revoked,
    /// Revoked, with its name and address released.
    Removed,
}

/// A node's state as operators see it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NodeState {
    /// Imported from an inventory and not enrolled yet.
    Reserved,
    Live,
    Offline,
    CutOff(CutOffReason),
    Revoked,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lease {
    pub epoch: u64,
    /// Includes a margin for clock drift.
    pub expires_at: ClusterTime,
    pub is_released: bool,
}

/// One end's half of a peering.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Peering {
    pub created: Generation,
    /// This end has reported the peering idle.
    pub is_idle: bool,
    /// Neither view has the peering at the head, but an end may still be using it (R2).
    pub is_dropped: bool,
}

/// A switched key whose predecessor is not retired yet.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct KeySwitch {
    pub generation: Generation,
    pub switched_at: ClusterTime,
    /// The owner and the peers that have not confirmed (R12).
    pub unconfirmed: RoaringBitmap,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Node {
    pub record: NodeRecord,
    pub endpoints: Arc<Endpoints>,
    /// The newest generation whose acknowledgement is committed.
    pub acked: Generation,
    /// Counts the node's resyncs from a snapshot.
    pub incarnation: u32,
    pub lease: Lease,
    /// When the node is cut off unless it renews its lease. A removed node is kept until then.
    pub cut_off_at: ClusterTime,
    /// The replica that has heard from the node within its heartbeat timeout.
    pub replica: Option<ReplicaId>,
    /// When `replica` last became `None`.
    pub offline_since: ClusterTime,
    pub status: NodeStatus,
    pub keys_created_at: ClusterTime,
    /// The open rotation that has yet to retire this node's keys.
    pub rotation: Option<ChangeId>,
    pub(crate) membership: Membership,
    /// The node's incarnation starts with a snapshot of this generation or a later one.
    pub(crate) snapshot_generation: Generation,
    /// The unacknowledged generations that affect the node, each with the index of its delta.
    pub(crate) backlog: VecDeque<(Generation, u32)>,
    /// A sorted vector, because each step of a transition reads every node's peerings.
    pub(crate) peerings: Arc<LiteMap<NodeId, Peering>>,
    pub(crate) keys: PublicKeys,
    /// The keys that replace `keys` when the rotation retires those.
    pub(crate) new_keys: Option<PublicKeys>,
    /// On a cut-off node, the rotation that it missed.
    pub(crate) key_request: Option<Generation>,
    pub(crate) key_switch: Option<KeySwitch>,
}

impl Node {
    pub(crate) fn new_reserved(record: NodeRecord) -> Self {
        Self {
            keys: PublicKeys { wireguard: record.keys.active(), identity: IdentityKey([0; 32]) },
            record,
            endpoints: Arc::default(),
            acked: Generation(0),
            incarnation: 0,
            lease: Lease::default(),
            cut_off_at: ClusterTime::default(),
            replica: None,
            offline_since: ClusterTime::default(),
            status: NodeStatus::default(),
            keys_created_at: ClusterTime::default(),
            rotation: None,
            membership: Membership::Reserved,
            snapshot_generation: Generation(0),
            backlog: VecDeque::new(),
            peerings: Arc::default(),
            new_keys: None,
            key_request: None,
            key_switch: None,
        }
    }

    pub fn id(&self) -> NodeId {
        self.record.id
    }

    pub fn name(&self) -> &SmolStr {
        &self.record.identity.name
    }

    /// Returns the name by which an operator can refer to the node. That of a removed node is
    /// `NAME~ID`, because a replacement may have taken `NAME`.
    pub fn get_unique_name(&self) -> String {
        match self.membership {
            Membership::Removed => format!("{}~{}", self.name(), self.id()),
            _ => self.name().to_string(),
        }
    }

    /// Returns whether the node is enrolled and neither cut off nor revoked.
    pub fn is_active(&self) -> bool {
        self.membership == Membership::Active
    }

    /// Returns whether the node is enrolled and not revoked.
    pub fn is_member(&self) -> bool {
        matches!(self.membership, Membership::Active | Membership::CutOff(_))
    }

    /// Returns whether the node may be forwarding at `now`.
    pub fn is_leased(&self, now: ClusterTime) -> bool {
        !self.lease.is_released && now < self.lease.expires_at
    }

    pub fn get_state(&self, now: ClusterTime) -> NodeState {
        match self.membership {
            Membership::Reserved => NodeState::Reserved,
            Membership::CutOff(reason) => NodeState::CutOff(reason),
            Membership::Revoked | Membership::Removed => NodeState::Revoked,
            Membership::Active if self.is_reachable(now) && self.status.is_forwarding => {
                NodeState::Live
            }
            Membership::Active => NodeState::Offline,
        }
    }

    /// Returns how many generations affect the node and are unacknowledged.
    pub fn count_backlog(&self) -> usize {
        self.backlog.len()
    }

    /// Iterates over the peers in the node's view at the head.
    pub fn iter_peers(&self) -> impl Iterator<Item = NodeId> {
        self.peerings.iter().filter(|(_, peering)| !peering.is_dropped).map(|(&id, _)| id)
    }

    pub fn is_peered_with(&self, peer: NodeId) -> bool {
        self.peerings.get(&peer).is_some_and(|peering| !peering.is_dropped)
    }

    /// Gates wait for reachable nodes, a superset of the live ones: a node can start to forward
    /// before the status that says so is committed.
    pub(crate) fn is_reachable(&self, now: ClusterTime) -> bool {
        self.is_active() && self.replica.is_some() && self.is_leased(now)
    }

    pub(crate) fn iter_keys(&self) -> impl Iterator<Item = PublicKeys> + use<> {
        std::iter::once(self.keys).chain(self.new_keys)
    }

    pub(crate) fn iter_identity_keys(&self) -> impl Iterator<Item = IdentityKey> + use<> {
        self.iter_keys().map(|keys| keys.identity)
    }

    /// Returns whether a peering from generation `created` carries only the new key (R12).
    pub(crate) fn hides_old_key(&self, created: Generation) -> bool {
        self.key_switch.as_ref().is_some_and(|switch| created > switch.generation)
    }

    /// Projects this node onto a peer whose peering dates from generation `created`.
    pub(crate) fn to_peer(&self, created: Generation) -> Peer {
        let mut record = self.record.clone();
        if self.hides_old_key(created) {
            record.keys = Keys::Single(record.keys.active());
        }
        Peer { record, endpoints: self.endpoints.clone() }
    }
}

pub(crate) fn iter_ids(set: &RoaringBitmap) -> impl Iterator<Item = NodeId> {
    set.iter().map(NodeId)
}
