//! How an admission, a resync and a restore change the instances of the nodes.

use std::time::Duration;

use ceview_model::{Generation, InstanceId, LockId, NodeId, Release};

use super::{EarlierInstance, Recovery};
use crate::membership::failover::MAX_FAILOVER_TIME;
use crate::membership::leases::compute_lease_end;
use crate::membership::{Members, Membership, Node};
use crate::node_map::iter_ids;
use crate::{ClusterTime, Gate, Notice, Observer, Settings};

/// Further ones are merged into the newest.
const MAX_EARLIER_INSTANCE_COUNT: usize = 4;
/// A duplicate that keeps connecting causes one event in this time.
const DUPLICATE_EVENT_INTERVAL: Duration = Duration::from_secs(3600);

impl Members {
    pub fn recovery(&self) -> &Recovery {
        &self.recovery
    }

    /// Records what an admitted node said about itself.
    pub fn identify(
        &mut self,
        node_id: NodeId,
        instance: InstanceId,
        release: &Release,
        now: ClusterTime,
        observer: &mut dyn Observer,
    ) {
        let (acked, node) = (self.get_acked(node_id), &mut self.nodes[node_id]);
        if node.instances.accepts(instance) {
            (node.instances.current, node.release) = (instance, release.clone());
        } else {
            // Two instances were admitted while none was known. The second one's acknowledgements
            // may be on their way, and must not count for the first.
            freeze_current_instance(node, acked, now);
            self.nodes.index_instances(node_id);
            observer.notify(node_id, Notice::Readmit);
        }
    }

    /// Makes `instance` the current one. The caller starts a new incarnation, so that `instance`
    /// forwards only once it is ahead of every acknowledgement of its predecessor.
    pub fn replace_instance(&mut self, node_id: NodeId, instance: InstanceId, now: ClusterTime) {
        let (acked, node) = (self.get_acked(node_id), &mut self.nodes[node_id]);
        if !node.instances.accepts(instance) {
            freeze_current_instance(node, acked, now);
        }
        node.instances.current = instance;
        self.nodes.index_instances(node_id);
    }

    /// Records that the process of the revoked `node_id` that holds `lock_id` says it has stopped.
    pub fn record_stop(&mut self, node_id: NodeId, lock_id: LockId, now: ClusterTime) {
        self.record_lock(node_id, lock_id, now);
        self.nodes[node_id].instances.has_stopped = true;
    }

    /// Records that no gateway runs the revoked device `node_id`, which may have been deleted since.
    pub fn record_device_stop(&mut self, node_id: NodeId) {
        if self.get(node_id).is_some() {
            self.end_earlier_instances(node_id);
            self.nodes[node_id].instances.has_stopped = true;
        }
    }

    pub fn record_duplicate_event(&mut self, node_id: NodeId, now: ClusterTime) {
        self.nodes[node_id].instances.next_duplicate_event_at = now + DUPLICATE_EVENT_INTERVAL;
    }

    /// Records that every earlier instance of `node_id` is known to have stopped.
    pub fn end_earlier_instances(&mut self, node_id: NodeId) {
        self.nodes[node_id].instances.earlier.clear();
    }

    /// Gives each reserved node an earlier instance, because it may have enrolled in the lost
    /// history. That instance cannot prove its name, so only its lease or an operator ends the wait.
    pub fn await_lost_enrollments(&mut self, now: ClusterTime, settings: &Settings) {
        for node_id in self.list_ids(|node| node.membership == Membership::Reserved) {
            let node = &mut self.nodes[node_id];
            let duration = settings.get_lease_duration(&node.record.identity);
            let lease_expires_at = compute_lease_end(now, duration);
            node.instances.earlier =
                vec![EarlierInstance { acked: Generation(0), lease_expires_at }];
            self.nodes.index_instances(node_id);
            self.recovery.awaited.insert(node_id.0);
        }
    }

    /// Awaits every node that may forward without having acknowledged `first_generation`.
    pub fn start_recovery(&mut self, first_generation: Generation, now: ClusterTime) {
        self.recovery.first_generation = first_generation;
        for node_id in self.list_ids(Node::is_member) {
            self.recovery.awaited.insert(node_id.0);
            // The time that it takes to find the new controllers counts against no node (R18).
            self.nodes.failover_ends[node_id] = now + MAX_FAILOVER_TIME;
            // The lost history may have made an earlier instance the current one again.
            let Node { instances, lease, .. } = &mut self.nodes[node_id];
            instances.earlier.retain(|earlier| now < earlier.lease_expires_at);
            instances.earlier.iter_mut().for_each(|it| it.lease_expires_at = lease.expires_at);
        }
        self.advance_recovery(now);
    }

    pub fn record_recovery_start(&mut self, now: ClusterTime) {
        self.recovery.started_at = Some(now);
    }

    /// Records that the lost history may have given any member the lease of a lost node, by a retag.
    pub fn await_lost_retags(&mut self) {
        let Recovery { retagged_lease_end, lost_lease_end, .. } = &mut self.recovery;
        *retagged_lease_end = (*retagged_lease_end).max(*lost_lease_end);
    }

    /// Returns when the lease of the current instance of `node` ends, unless it is released. Until
    /// the node has resynced after a restore, that may be a lease of the lost history.
    pub fn get_lease_end(&self, node: &Node) -> ClusterTime {
        let Recovery { first_generation, awaited, retagged_lease_end, .. } = &self.recovery;
        let is_unsynced =
            self.get_acked(node.id()) < *first_generation && awaited.contains(node.id().0);
        match is_unsynced && node.lease.epoch > 0 && node.ephemeral_lease.is_none() {
            true => node.lease.expires_at.max(*retagged_lease_end),
            false => node.lease.expires_at,
        }
    }

    /// Stops awaiting the nodes that have resynced, or whose leases have ended.
    pub fn advance_recovery(&mut self, now: ClusterTime) {
        let Recovery { first_generation, awaited, unconfirmed, .. } = &self.recovery;
        let awaited =
            iter_ids(awaited).filter(|&id| self.has_lagging_instance(id, *first_generation, now));
        let unconfirmed =
            unconfirmed.iter().filter(|&index| self.get_acked(NodeId(index)) < *first_generation);
        (self.recovery.awaited, self.recovery.unconfirmed) =
            (awaited.map(|node_id| node_id.0).collect(), unconfirmed.collect());
    }
}

/// Makes gates count the current instance as it is now, until its lease ends.
fn freeze_current_instance(node: &mut Node, acked: Generation, now: ClusterTime) {
    if Gate::EarlierInstance.is_open(!node.is_leased(now)) {
        return;
    }
    let instance = EarlierInstance { acked, lease_expires_at: node.lease.expires_at };
    instance.append_to(&mut node.instances.earlier, MAX_EARLIER_INSTANCE_COUNT, now);
}
