//! The nodes of the mesh: their records, their membership, their leases and their presence.

mod block_timers;
mod failover;
mod instances;
mod leases;
mod node;
mod node_table;
mod presence;
mod site_index;
mod stale_enrollments;
mod subjects;
mod tag_index;

use std::collections::BTreeMap;
use std::ops::Index;
use std::sync::{Arc, LazyLock};

use ceview_model::control::NodeStatus;
use ceview_model::{
    Addresses, ControlPath, Endpoints, Generation, Keys, NodeId, Operation, ProxyListener,
    WireguardKey,
};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

pub(crate) use self::failover::MAX_REPORT_INTERVAL;
pub(crate) use self::instances::ProcessProbe;
use self::instances::Recovery;
pub(crate) use self::leases::compute_lease_end;
pub(crate) use self::node::Membership;
pub use self::node::{CutOffReason, Lease, Node, NodeState};
pub(crate) use self::node_table::AckState;
use self::node_table::NodeTable;
use self::presence::ReplicaPresence;
use self::site_index::SiteIndex;
pub(crate) use self::stale_enrollments::StalenessCheck;
use self::subjects::SubjectVersion;
pub(crate) use self::subjects::Subjects;
use self::tag_index::TagIndex;
use crate::invariant::ensure;
use crate::node_map::collect_sorted;
use crate::{ClusterTime, InvariantError, Notice, Observer, Refusal, ReplicaId, Settings};

/// Counters that nodes compare jump by this much in a new epoch, past any value that was lost.
const EPOCH_COUNTER_STEP: u64 = 1 << 32;

pub(crate) type Replicas = BTreeMap<ReplicaId, ReplicaPresence>;

/// Only this type writes to a [`Node`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Members {
    /// An ID is never reused, because an offline peer may still hold it.
    nodes: NodeTable,
    replicas: Replicas,
    endpoints_version: u64,
    /// The nodes that are not removed.
    by_name: imbl::OrdMap<SmolStr, NodeId>,
    by_tag: TagIndex,
    /// The nodes for which [`Node::is_active`] holds.
    active: RoaringBitmap,
    /// The nodes for which [`Node::is_reachable`] holds.
    reachable: RoaringBitmap,
    /// Renewed by each change to the nodes that rules see, or to their identities.
    #[serde(skip)]
    subject_version: SubjectVersion,
    /// Renewed when a generation changes a target address.
    #[serde(skip)]
    address_version: SubjectVersion,
    recovery: Recovery,
    /// An enrollment that was validated before this generation is stale.
    #[serde(with = "ceview_model::encoding::added")]
    min_enrollment_generation: Generation,
    #[serde(with = "ceview_model::encoding::added")]
    by_site: SiteIndex,
}

impl Members {
    /// Returns `None` also for a removed node that has been deleted.
    pub fn get(&self, node_id: NodeId) -> Option<&Node> {
        self.nodes.get(node_id)
    }

    /// Looks a node up by name, in any letter case.
    pub fn find(&self, name: &str) -> Result<&Node, Refusal> {
        let node_id = self.by_name.get(name.to_ascii_lowercase().as_str());
        node_id.map(|&node_id| &self.nodes[node_id]).ok_or_else(|| {
            Refusal::not_found(format!("no node is named {name:?}"))
                .with_help("`ceview node list` prints the names")
        })
    }

    pub fn get_next_id(&self) -> NodeId {
        self.nodes.get_next_id()
    }

    /// Iterates over the nodes that are not removed.
    pub fn iter(&self) -> impl Iterator<Item = &Node> {
        self.iter_all().filter(|node| node.membership != Membership::Removed)
    }

    pub fn iter_removed(&self) -> impl Iterator<Item = &Node> {
        self.iter_inactive().filter(|node| node.membership == Membership::Removed)
    }

    pub fn iter_inactive(&self) -> impl Iterator<Item = &Node> {
        let mut inactive = RoaringBitmap::new();
        inactive.insert_range(..self.get_next_id().0);
        (inactive - &self.active).into_iter().filter_map(|id| self.get(NodeId(id)))
    }

    pub fn iter_all(&self) -> impl Iterator<Item = &Node> {
        self.nodes.values()
    }

    /// Iterates over the IDs of [`Self::iter`], and reads only the nodes that are not active.
    pub fn iter_ids(&self) -> impl Iterator<Item = NodeId> {
        (0..self.get_next_id().0).map(NodeId).filter(|&id| {
            self.active.contains(id.0)
                || self.get(id).is_some_and(|node| node.membership != Membership::Removed)
        })
    }

    /// Like [`Node::is_member`], without reading an active node.
    pub fn is_member(&self, node_id: NodeId) -> bool {
        self.active.contains(node_id.0) || self.get(node_id).is_some_and(Node::is_member)
    }

    /// Returns the nodes that [`Self::is_member`] accepts. It reads only the inactive ones.
    pub fn list_members(&self) -> RoaringBitmap {
        let mut inactive = RoaringBitmap::new();
        inactive.insert_range(..self.get_next_id().0);
        inactive -= &self.active;
        &self.active | collect_sorted(inactive.iter().filter(|&it| self.is_member(NodeId(it))))
    }

    pub fn list_ids(&self, predicate: impl Fn(&Node) -> bool) -> Vec<NodeId> {
        self.iter().filter(|node| predicate(node)).map(Node::id).collect()
    }

    pub fn by_name(&self) -> &imbl::OrdMap<SmolStr, NodeId> {
        &self.by_name
    }

    pub fn active(&self) -> &RoaringBitmap {
        &self.active
    }

    /// Returns the nodes with `tag`, removed ones included.
    pub fn get_tagged(&self, tag: &str) -> &RoaringBitmap {
        static EMPTY: LazyLock<RoaringBitmap> = LazyLock::new(RoaringBitmap::new);
        self.by_tag.get(tag).unwrap_or(&EMPTY)
    }

    /// Returns the nodes without a tag, removed ones included.
    pub fn get_untagged(&self) -> &RoaringBitmap {
        &self.nodes.untagged
    }

    /// Returns the address that rules match, without reading the node.
    pub fn get_target_address(&self, node_id: NodeId) -> std::net::Ipv4Addr {
        self.nodes.target_addresses[node_id]
    }

    pub fn iter_target_addresses(&self) -> impl Iterator<Item = (NodeId, std::net::Ipv4Addr)> {
        self.nodes.target_addresses.iter().map(|(node_id, &address)| (node_id, address))
    }

    /// Returns the nodes that a replica serves.
    pub fn connected(&self) -> &RoaringBitmap {
        &self.nodes.connected
    }

    /// Returns since when no replica has served `node_id`, without reading the node.
    pub fn get_offline_time(&self, node_id: NodeId) -> Option<ClusterTime> {
        (!self.connected().contains(node_id.0)).then(|| self.nodes.offline_times[node_id])
    }

    pub fn reachable(&self) -> &RoaringBitmap {
        &self.reachable
    }

    pub fn endpoints_version(&self) -> u64 {
        self.endpoints_version
    }

    pub fn insert(&mut self, node: Node) {
        assert_eq!(node.id(), self.get_next_id(), "node IDs must be dense");
        self.by_name.insert(node.name().clone(), node.id());
        self.by_tag.insert(&node.record);
        self.by_site.move_node(node.id(), &None, &node.record.identity.site);
        self.subject_version.renew();
        self.nodes.insert(node.id(), node);
    }

    /// The node with the highest ID is never deleted, because the next ID derives from it.
    pub fn is_deletable(&self, node_id: NodeId) -> bool {
        self.nodes[node_id].membership == Membership::Removed
            && node_id.0 + 1 < self.get_next_id().0
    }

    pub fn delete(&mut self, node_id: NodeId) {
        assert!(self.is_deletable(node_id), "node_id={node_id} must not be deleted");
        self.expire_enrollments_before(self.nodes[node_id].membership_generation);
        self.by_tag.remove(&self.nodes[node_id].record);
        self.by_site.move_node(node_id, &self.nodes[node_id].record.identity.site, &None);
        self.nodes.remove(node_id);
    }

    pub fn edit_record(&mut self, operation: &Operation) {
        let node_id = operation.get_node_id().expect("a record edit names its node");
        let record = &self.nodes[node_id].record;
        if let Operation::SetIdentity(_, identity) = operation {
            if identity.name != record.identity.name {
                self.by_name.remove(&record.identity.name);
                self.by_name.insert(identity.name.clone(), node_id);
            }
            self.by_tag.replace_tags(node_id, &record.identity.tags, &identity.tags);
            self.by_site.move_node(node_id, &record.identity.site, &identity.site);
        }
        if let Operation::SetAddresses(_, addresses) = operation
            && addresses.target() != record.addresses.target()
        {
            self.address_version.renew();
        }
        self.nodes.edit_record(node_id, |record| operation.edit_record(record));
        if let Operation::SetIdentity(..) = operation {
            self.nodes.index_identity(node_id);
            self.subject_version.renew();
        }
    }

    /// Enrolls the reserved node `node_id`. It has no peer yet, so its record needs no generation.
    pub fn enroll(
        &mut self,
        node_id: NodeId,
        key: WireguardKey,
        addresses: Addresses,
        token_id: Option<SmolStr>,
    ) {
        self.nodes[node_id].token_id = token_id;
        self.nodes.edit_record(node_id, |record| {
            (record.keys, record.addresses) = (Keys::Single(key), addresses)
        });
        self.subject_version.renew();
        self.activate(node_id);
    }

    pub fn activate(&mut self, node_id: NodeId) {
        self.nodes[node_id].membership = Membership::Active;
        self.active.insert(node_id.0);
        let cut_off_at = self.nodes[node_id].cut_off_at;
        self.nodes.cut_off_timers.schedule_node(node_id, cut_off_at);
    }

    pub fn deactivate(
        &mut self,
        node_id: NodeId,
        membership: Membership,
        now: ClusterTime,
        settings: &Settings,
        observer: &mut dyn Observer,
    ) {
        let node = &mut self.nodes[node_id];
        (node.membership, node.status) = (membership, NodeStatus::default());
        if membership == Membership::Removed {
            self.by_name.remove(node.name());
            self.subject_version.renew();
            // An enrollment of its key that is retried, or commits a second time, must find the
            // node and not create another.
            node.cut_off_at = now + settings.offline_deadline;
        }
        self.active.remove(node_id.0);
        self.set_presence(node_id, None, now, observer);
        observer.notify(node_id, Notice::Readmit);
    }

    pub fn start_incarnation(
        &mut self,
        node_id: NodeId,
        snapshot_generation: Generation,
        now: ClusterTime,
        settings: &Settings,
        observer: &mut dyn Observer,
    ) {
        let node = &mut self.nodes[node_id];
        let duration = node.get_lease_terms(settings).duration;
        node.incarnation += 1;
        node.snapshot_generation = snapshot_generation;
        node.cut_off_at = node.cut_off_at.max(now + duration);
        self.nodes.set_offline_since(node_id, now);
        self.nodes.acks[node_id].snapshot_generation = snapshot_generation;
        if self.is_resyncing(node_id) {
            self.nodes.resyncing.insert(node_id.0);
        }
        observer.notify(node_id, Notice::Readmit);
    }

    /// Makes every member load a snapshot of `snapshot_generation` or a later one (R21).
    pub fn start_recovery_epoch(
        &mut self,
        snapshot_generation: Generation,
        now: ClusterTime,
        settings: &Settings,
        observer: &mut dyn Observer,
    ) {
        self.endpoints_version += EPOCH_COUNTER_STEP;
        for node_id in self.list_ids(Node::is_member) {
            // The lost history may have granted any node a lease a moment ago.
            self.nodes[node_id].lease.epoch += EPOCH_COUNTER_STEP;
            self.extend_lease(node_id, now, settings);
            self.set_presence(node_id, None, now, observer);
            self.start_incarnation(node_id, snapshot_generation, now, settings, observer);
        }
    }

    pub fn set_first_epoch(&mut self, node_id: NodeId, epoch: u64) {
        self.nodes[node_id].record.first_epoch = Some(epoch);
    }

    pub fn record_dropped_key(&mut self, node_id: NodeId, generation: Generation) {
        self.nodes[node_id].key_dropped_in = generation;
        self.expire_enrollments_before(self.nodes[node_id].membership_generation);
    }

    pub fn get_ack_state(&self, node_id: NodeId) -> AckState {
        self.nodes.acks[node_id]
    }

    /// Returns the newest generation whose acknowledgement by `node_id` is committed.
    pub fn get_acked(&self, node_id: NodeId) -> Generation {
        self.nodes.acks[node_id].acked
    }

    /// Returns whether `node_id` has yet to acknowledge the snapshot of its incarnation.
    pub fn is_resyncing(&self, node_id: NodeId) -> bool {
        let AckState { acked, snapshot_generation, .. } = self.nodes.acks[node_id];
        acked < snapshot_generation
    }

    /// Returns those of `nodes` for which [`Self::is_resyncing`] holds.
    pub fn select_resyncing(&self, nodes: &RoaringBitmap) -> RoaringBitmap {
        nodes & &self.nodes.resyncing
    }

    /// Returns a superset of the nodes that have an earlier or a suspected instance (R28, R33).
    pub fn get_nodes_with_instances(&self) -> &RoaringBitmap {
        &self.nodes.with_instances
    }

    pub fn set_acked(&mut self, node_id: NodeId, acked: Generation, stored: Generation) {
        let state = &mut self.nodes.acks[node_id];
        let has_resynced =
            state.acked < state.snapshot_generation && state.snapshot_generation <= acked;
        (state.acked, state.stored) = (acked, stored);
        if has_resynced {
            self.nodes.resyncing.remove(node_id.0);
        }
    }

    pub fn set_status(&mut self, node_id: NodeId, status: NodeStatus) {
        self.nodes[node_id].status = status;
    }

    pub fn set_path(&mut self, node_id: NodeId, path: ControlPath) {
        self.nodes.set_path(node_id, path);
    }

    pub fn set_proxy_listener(&mut self, node_id: NodeId, listener: Arc<ProxyListener>) {
        self.nodes[node_id].proxy_listener = Some(listener);
    }

    /// Stores `endpoints` under the next version, and returns them.
    pub fn set_endpoints(&mut self, node_id: NodeId, endpoints: Endpoints) -> Arc<Endpoints> {
        self.endpoints_version += 1;
        let endpoints = Arc::new(Endpoints { version: self.endpoints_version, ..endpoints });
        self.nodes[node_id].endpoints = endpoints.clone();
        endpoints
    }

    /// Call after a change to the membership, replica or lease of `node_id`.
    fn refresh_reachable(&mut self, node_id: NodeId, now: ClusterTime) {
        let node = &self.nodes[node_id];
        if node.is_reachable(now) {
            self.reachable.insert(node_id.0);
            let expires_at = node.lease.expires_at;
            self.nodes.lease_timers.schedule_node(node_id, expires_at);
        } else {
            self.reachable.remove(node_id.0);
        }
    }

    pub fn check_invariants(&self, now: ClusterTime) -> Result<(), InvariantError> {
        for (id, node) in self.nodes.iter() {
            ensure!(node.id() == id, "node_id={id} holds the record of node {}", node.id());
            ensure!(
                self.get_target_address(id) == node.record.addresses.target()
                    && self.nodes.offline_times[id] == node.offline_since
                    && self.get_untagged().contains(id.0) == node.record.identity.tags.is_empty()
                    && self.get_ack_state(id).snapshot_generation == node.snapshot_generation,
                "a column is wrong for node_id={id}"
            );
            ensure!(
                self.nodes.resyncing.contains(id.0) == self.is_resyncing(id)
                    && (self.nodes.with_instances.contains(id.0) || !node.instances.has_others()),
                "an index lacks node_id={id}"
            );
            let NodeTable { cut_off_timers, lease_timers, connected, .. } = &self.nodes;
            ensure!(
                (!node.is_active() || cut_off_timers.is_scheduled(id, node.cut_off_at))
                    && (!node.is_reachable(now)
                        || lease_timers.is_scheduled(id, node.lease.expires_at)),
                "a timer is late for node_id={id}"
            );
            ensure!(
                connected.contains(id.0) == node.replica.is_some()
                    && node
                        .replica
                        .is_none_or(|it| self.nodes.get_replica_nodes(it).contains(id.0)),
                "the nodes of the replicas are wrong about node_id={id}"
            );
            let is_named = self.by_name.get(node.name()) == Some(&id);
            let is_removed = node.membership == Membership::Removed;
            ensure!(is_named != is_removed, "by_name is wrong for node_id={id}");
            ensure!(
                self.active.contains(id.0) == node.is_active(),
                "active is wrong for node_id={id}"
            );
            ensure!(
                self.reachable.contains(id.0) == node.is_reachable(now),
                "reachable is wrong for node_id={id}"
            );
            ensure!(
                node.replica.is_none_or(|it| node.is_active() && self.replicas.contains_key(&it)),
                "node_id={id} is inactive or on an unknown replica, and counts as connected"
            );
        }
        ensure!(self.by_name.len() == self.iter().count(), "by_name has a deleted node");
        let by_tag = TagIndex::new(self.iter_all().map(|node| &node.record));
        ensure!(self.by_tag == by_tag, "by_tag differs from the records");
        ensure!(self.by_site == SiteIndex::new(self), "by_site differs from the records");
        let active_count = self.iter().filter(|node| node.is_active()).count() as u64;
        ensure!(self.active.len() == active_count, "active has a deleted node");
        ensure!(self.reachable.is_subset(&self.active), "reachable has an inactive node");
        for (replica, node_count) in self.iter_replica_loads() {
            let expected = self.iter().filter(|node| node.replica == Some(replica)).count() as u32;
            ensure!(
                node_count == expected
                    && self.nodes.get_replica_nodes(replica).len() == u64::from(expected),
                "{replica:?} has node_count={node_count}, not {expected}"
            );
        }
        Ok(())
    }
}

/// Panics for a deleted node. Use [`Members::get`] for an ID that can outlive its node.
impl Index<NodeId> for Members {
    type Output = Node;

    fn index(&self, node_id: NodeId) -> &Node {
        &self.nodes[node_id]
    }
}
