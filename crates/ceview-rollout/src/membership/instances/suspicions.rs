//! The machines that the cluster has never seen and cannot rule out (R33).
//!
//! They delay `complete` of a removal. They delay neither `enforced`, nor the queue, nor a rotation.

use ceview_model::{Generation, LockId, NodeId};

use super::{EarlierInstance, ProcessProbe};
use crate::membership::leases::compute_lease_end;
use crate::membership::{Members, Node};
use crate::{Behavior, ClusterTime, FormatVersion, Gate, Settings};

/// A node renews at most this often within one lease. Further ones are merged into the newest.
const MAX_SUSPECTED_INSTANCE_COUNT: usize = 32;

impl Members {
    /// Records that a process which holds `lock_id` has connected. If the previous one had another lock
    /// and did not release its lease, the machine has crashed or has been copied with its identifiers.
    pub fn record_lock(&mut self, node_id: NodeId, lock_id: LockId, now: ClusterTime) {
        let previous = std::mem::replace(&mut self.nodes[node_id].instances.lock_id, lock_id);
        self.nodes[node_id].instances.probe = None;
        if ![LockId::default(), lock_id].contains(&previous) {
            self.suspect_current_instance(node_id, now);
        }
    }

    pub fn record_probe(&mut self, node_id: NodeId, probe: ProcessProbe) {
        self.nodes[node_id].instances.probe = Some(Box::new(probe));
    }

    /// Records that an exact copy of the current instance of `node_id` may use its lease.
    pub fn suspect_current_instance(&mut self, node_id: NodeId, now: ClusterTime) {
        let (acked, node) = (self.get_acked(node_id), &mut self.nodes[node_id]);
        if node.is_leased(now) {
            suspect_instance(node, acked, now);
            self.nodes.index_instances(node_id);
        }
    }

    /// Records that an exact copy of each earlier instance of `node_id` may run until `lease_end`.
    pub fn suspect_earlier_instances(
        &mut self,
        node_id: NodeId,
        lease_end: ClusterTime,
        now: ClusterTime,
    ) {
        let instances = &mut self.nodes[node_id].instances;
        for mut instance in instances.earlier.iter().copied() {
            instance.lease_expires_at = instance.lease_expires_at.min(lease_end);
            instance.append_to(&mut instances.suspected, MAX_SUSPECTED_INSTANCE_COUNT, now);
        }
        self.nodes.index_instances(node_id);
    }

    /// Records that the disk of `node_id` can hold its lease with a view from `generation` on, if
    /// the node may start offline. That disk can return after the node has acknowledged more, or
    /// after it was confirmed down.
    pub fn suspect_stored_lease(
        &mut self,
        node_id: NodeId,
        generation: Generation,
        now: ClusterTime,
        settings: &Settings,
    ) {
        let node = &self.nodes[node_id];
        if node.is_leased(now)
            && node.get_lease_terms(settings).allows_offline_start
            && !Gate::SuspectedDisk.is_removed()
        {
            suspect_disk(&mut self.nodes[node_id], generation, now);
            self.nodes.index_instances(node_id);
        }
    }

    /// Records that no copy or old disk of `node_id` from before now will run.
    pub fn end_suspected_instances(
        &mut self,
        node_id: NodeId,
        now: ClusterTime,
        settings: &Settings,
        version: FormatVersion,
    ) {
        if !self.nodes[node_id].instances.suspected.is_empty() {
            self.nodes[node_id].instances.suspected = Vec::new();
            // A revoked node erases its stored lease before it confirms its stop.
            if self.nodes[node_id].instances.has_stopped && version.supports(Behavior::DeviceStops)
            {
                return;
            }
            let acked = self.get_acked(node_id);
            self.suspect_stored_lease(node_id, acked, now, settings);
            // The current disk can also hold a lease from earlier tags or settings.
            let node = &mut self.nodes[node_id];
            if node.instances.suspected.is_empty()
                && node.is_leased(now)
                && node.instances.may_start_offline(now)
            {
                let lease_expires_at = node.instances.stored_lease_end;
                node.instances.suspected.push(EarlierInstance { acked, lease_expires_at });
            }
        }
    }

    /// Records that the lost history may have enrolled a node, and granted it the longest lease.
    pub fn suspect_lost_nodes(&mut self, now: ClusterTime, settings: &Settings) {
        let by_tag = settings.offline_deadline_by_tag.values().copied();
        let lease_end = compute_lease_end(now, by_tag.fold(settings.offline_deadline, Ord::max));
        self.recovery.lost_lease_end = self.recovery.lost_lease_end.max(lease_end);
    }

    /// Records that the lost history may have renewed the lease of any suspected instance, and any
    /// lease that a disk stores. The members' own leases must have been extended.
    pub fn suspect_lost_leases(&mut self, now: ClusterTime, settings: &Settings) {
        for node_id in self.list_ids(Node::is_member) {
            let Node { instances, lease, .. } = &mut self.nodes[node_id];
            for instance in instances.suspected.iter_mut().filter(|it| now < it.lease_expires_at) {
                instance.lease_expires_at = instance.lease_expires_at.max(lease.expires_at);
            }
            self.suspect_stored_lease(node_id, Generation(0), now, settings);
        }
    }

    /// Records that the lost settings may have granted any machine a longer lease than the restored ones.
    /// No setting extends the lease of an ephemeral node beyond that of its token.
    pub fn suspect_lost_settings(&mut self, now: ClusterTime) {
        self.recovery.has_unconfirmed_lost_nodes = true;
        for node_id in self.list_ids(Node::is_member) {
            match self.nodes[node_id].ephemeral_lease.as_deref().copied() {
                Some(duration) => {
                    let lease = &mut self.nodes[node_id].lease;
                    lease.expires_at = lease.expires_at.max(compute_lease_end(now, duration));
                }
                None => _ = self.recovery.unconfirmed.insert(node_id.0),
            }
        }
    }

    /// Records that every node that the last restore lost has stopped.
    pub fn end_lost_nodes(&mut self) {
        self.recovery.lost_lease_end = ClusterTime::default();
        self.recovery.has_unconfirmed_lost_nodes = false;
    }
}

fn suspect_disk(node: &mut Node, acked: Generation, now: ClusterTime) {
    node.instances.stored_lease_end = node.instances.stored_lease_end.max(node.lease.expires_at);
    suspect_instance(node, acked, now);
}

fn suspect_instance(node: &mut Node, acked: Generation, now: ClusterTime) {
    let instance = EarlierInstance { acked, lease_expires_at: node.lease.expires_at };
    instance.append_to(&mut node.instances.suspected, MAX_SUSPECTED_INSTANCE_COUNT, now);
}
