//! The replicated state of one node.

use std::collections::BTreeMap;
use std::sync::Arc;

use ceview_model::control::{LeaseTerms, NodeStatus};
use ceview_model::{
    ChangeId, ControlPath, Endpoints, Generation, Identity, NodeId, NodeRecord, ProxyListener,
    Release, Subject,
};
use derive_more::Display;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use super::instances::Instances;
use crate::{ClusterTime, ReplicaId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Display, Serialize, Deserialize)]
pub enum CutOffReason {
    #[display("its lease expired")]
    LeaseExpired,
    #[display("it missed the deadline of change {_0}")]
    Deadline(ChangeId),
    #[display("an operator confirmed that it is down")]
    ConfirmedDown,
    #[display("it is a device, and its gateway was revoked, cut off or retagged")]
    NoGateway,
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

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Node {
    pub record: NodeRecord,
    pub endpoints: Arc<Endpoints>,
    /// Set only while the node is encoded or decoded. [`crate::Mesh::get_acked`] has the value.
    #[serde(rename = "acked")]
    pub(super) encoded_acked: Generation,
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
    pub(crate) membership: Membership,
    /// The node's incarnation starts with a snapshot of this generation or a later one.
    pub(crate) snapshot_generation: Generation,
    /// Like `encoded_acked`, for the time until which a controller's failure excuses the node (R18).
    #[serde(rename = "failover_ends_at", with = "ceview_model::encoding::added")]
    pub(super) encoded_failover_ends_at: ClusterTime,
    /// What the agent reported when it last connected.
    pub release: Release,
    pub(crate) instances: Instances,
    /// The token that enrolled the node. Release 0.1.0 did not record it.
    #[serde(with = "ceview_model::encoding::added")]
    pub token_id: Option<SmolStr>,
    /// Like `encoded_acked`, for [`crate::Mesh::get_stored`] if that is an earlier generation.
    #[serde(rename = "lagging_stored", with = "ceview_model::encoding::added")]
    pub(super) encoded_lagging_stored: Option<Generation>,
    /// The newest generation that took a key out of `record` (R12).
    #[serde(with = "ceview_model::encoding::added")]
    pub(crate) key_dropped_in: Generation,
    /// That of the node's last session.
    #[serde(with = "ceview_model::encoding::added")]
    pub path: ControlPath,
    /// Where the node last listened as a proxy.
    #[serde(with = "ceview_model::encoding::added")]
    pub proxy_listener: Option<Arc<ProxyListener>>,
    /// The generation that enrolled the node or, once it is removed, that removed it.
    #[serde(with = "ceview_model::encoding::added")]
    pub(crate) membership_generation: Generation,
    /// The latest time in a [`crate::Report::OnlineSince`].
    #[serde(with = "ceview_model::encoding::added")]
    pub(crate) admitted_at: ClusterTime,
    /// The longest lease of a node that is removed once it has none.
    #[serde(with = "ceview_model::encoding::added")]
    pub ephemeral_lease: Option<Box<std::time::Duration>>,
    /// The controllers have removed it for that reason, so its agent may enroll again.
    #[serde(with = "ceview_model::encoding::added")]
    pub(crate) is_ephemeral_ended: bool,
}

impl Node {
    /// Follows the unique name of a node to name its earlier instances (R28).
    pub const EARLIER_INSTANCE_SUFFIX: &str = "~earlier";
    /// Names all nodes that a restored state lacks (R33).
    pub const LOST_NODES_NAME: &str = "nodes~lost";
    /// Names the suspected instances of all nodes (R33).
    pub const SUSPECTED_INSTANCES_NAME: &str = "nodes~suspected";

    pub(crate) fn new_reserved(record: NodeRecord) -> Self {
        Self {
            record,
            endpoints: Arc::default(),
            encoded_acked: Generation(0),
            incarnation: 0,
            release: Release::default(),
            instances: Instances::default(),
            lease: Lease::default(),
            cut_off_at: ClusterTime::default(),
            replica: None,
            offline_since: ClusterTime::default(),
            status: NodeStatus::default(),
            token_id: None,
            ephemeral_lease: None,
            is_ephemeral_ended: false,
            path: ControlPath::default(),
            proxy_listener: None,
            encoded_lagging_stored: None,
            membership: Membership::Reserved,
            snapshot_generation: Generation(0),
            encoded_failover_ends_at: ClusterTime::default(),
            key_dropped_in: Generation(0),
            membership_generation: Generation(0),
            admitted_at: ClusterTime(0),
        }
    }

    /// Returns the terms of this node's next lease.
    pub(crate) fn get_lease_terms(&self, settings: &crate::Settings) -> LeaseTerms {
        let mut terms = settings.get_lease_terms(&self.record.identity);
        if let Some(lease) = &self.ephemeral_lease {
            // A node that may start offline never releases its lease.
            (terms.duration, terms.allows_offline_start) = (terms.duration.min(**lease), false);
        }
        terms
    }

    pub fn id(&self) -> NodeId {
        self.record.id
    }

    /// Returns this node as rules see it, with its entry of `identities` if it has one.
    pub fn to_subject<'a>(
        &'a self,
        identities: &'a BTreeMap<NodeId, Arc<Identity>>,
    ) -> Subject<'a> {
        let identity = identities.get(&self.id()).unwrap_or(&self.record.identity);
        Subject { identity, ..self.record.as_subject() }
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

    pub fn get_earlier_instance_name(&self) -> String {
        self.get_unique_name() + Self::EARLIER_INSTANCE_SUFFIX
    }

    /// Returns until when an instance that was replaced while it held a lease may forward.
    pub fn get_earlier_lease_end(&self, now: ClusterTime) -> Option<ClusterTime> {
        self.instances.get_earlier_lease_end(Generation(u64::MAX), now)
    }

    /// Returns whether an instance that another one has replaced still has a lease (R28).
    pub fn has_replaced_instance(&self, now: ClusterTime) -> bool {
        self.instances.get_replaced_lease_end(Generation(u64::MAX), now).is_some()
    }

    /// Returns whether the node is enrolled and neither cut off nor revoked.
    pub fn is_active(&self) -> bool {
        self.membership == Membership::Active
    }

    /// Returns whether the node is enrolled and not revoked.
    pub fn is_member(&self) -> bool {
        matches!(self.membership, Membership::Active | Membership::CutOff(_))
    }

    /// Returns whether the current instance may be forwarding at `now`.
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

    /// Returns whether the node is reserved, or was revoked or removed while it was.
    pub(crate) fn has_never_enrolled(&self) -> bool {
        !self.is_active()
            && self.lease.epoch == 0
            && self.record.keys == ceview_model::Keys::Single(ceview_model::WireguardKey([0; 32]))
    }

    /// Gates wait for reachable nodes, a superset of the live ones: a node can start to forward
    /// before the status that says so is committed.
    pub(crate) fn is_reachable(&self, now: ClusterTime) -> bool {
        self.is_active() && self.replica.is_some() && self.is_leased(now)
    }
}
