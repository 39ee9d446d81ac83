//! Leases (R17, R19).

use std::time::Duration;

use ceview_model::control::{LeaseGrant, LeaseTerms};
use ceview_model::{Generation, Head, NodeId};
use roaring::RoaringBitmap;

use super::{Members, Node};
use crate::{ClusterTime, Gate, Notice, Observer, Settings};

/// A node's clock may run this much slower than a controller's: 1 part in 100.
const DRIFT_DIVISOR: u32 = 100;
/// Covers rounding to milliseconds and packets that are in flight at expiry.
const FIXED_MARGIN: Duration = Duration::from_millis(500);

/// Returns when a node has certainly stopped using a lease of `duration` that is granted `now`.
pub(crate) fn compute_lease_end(now: ClusterTime, duration: Duration) -> ClusterTime {
    now + duration + duration / DRIFT_DIVISOR + FIXED_MARGIN
}

impl Members {
    /// Records that `node_id` may forward for a whole lease from now, and returns that duration.
    pub(super) fn extend_lease(
        &mut self,
        node_id: NodeId,
        now: ClusterTime,
        settings: &Settings,
    ) -> Duration {
        let node = &mut self.nodes[node_id];
        let duration = node.get_lease_terms(settings).duration;
        let expires_at = compute_lease_end(now, duration);
        node.lease.epoch += 1;
        node.lease.is_released = false;
        node.lease.expires_at = node.lease.expires_at.max(expires_at);
        node.cut_off_at = node.lease.expires_at;
        let cut_off_at = node.cut_off_at;
        self.nodes.cut_off_timers.schedule_node(node_id, cut_off_at);
        self.refresh_reachable(node_id, now);
        duration
    }

    pub fn grant_lease(
        &mut self,
        node_id: NodeId,
        request_id: u64,
        head: Head,
        (clock, needs_fence): (crate::clock::Clock, bool),
        settings: &Settings,
        observer: &mut dyn Observer,
    ) {
        let duration = self.extend_lease(node_id, clock.now(), settings);
        let node = &self.nodes[node_id];
        let terms = node.get_lease_terms(settings);
        let grant = LeaseGrant {
            request_id,
            epoch: node.lease.epoch,
            generation: if Gate::LeaseGeneration.is_removed() {
                Generation(0)
            } else {
                head.generation
            },
            duration,
            allows_offline_start: terms.allows_offline_start,
            needs_fence,
            clocks: Some(clock.read_both()),
        };
        observer.notify(node_id, Notice::Lease { head, grant: Box::new(grant) });
    }

    /// Releases only the newest lease: a late release must not end that of a restarted node.
    pub fn release_lease(&mut self, node_id: NodeId, epoch: u64, observer: &mut dyn Observer) {
        if self.nodes[node_id].lease.epoch == epoch {
            self.end_lease(node_id);
        }
        observer.notify(node_id, Notice::LeaseReleased);
        self.notify_released_lease(node_id, observer);
    }

    /// Makes a process renew if its copy has released the lease (R33): no lease has these terms.
    pub(super) fn notify_released_lease(&self, node_id: NodeId, observer: &mut dyn Observer) {
        if self.nodes[node_id].lease.is_released {
            let terms = LeaseTerms { duration: Duration::ZERO, allows_offline_start: false };
            observer.notify(node_id, Notice::LeaseTerms(terms));
        }
    }

    /// Keeps the end of a released lease from carrying over to the next one, which may be shorter.
    pub fn forget_released_lease(&mut self, node_id: NodeId) {
        if self.nodes[node_id].lease.is_released {
            self.nodes[node_id].lease.expires_at = ClusterTime::default();
        }
    }

    pub fn set_ephemeral_lease(&mut self, node_id: NodeId, lease: Duration) {
        self.nodes[node_id].ephemeral_lease = Some(Box::new(lease));
    }

    pub fn mark_ephemeral_end(&mut self, node_id: NodeId) {
        self.nodes[node_id].is_ephemeral_ended = true;
    }

    /// Records that `node_id` is known to have stopped forwarding.
    pub fn end_lease(&mut self, node_id: NodeId) {
        self.nodes[node_id].lease.is_released = true;
        self.recovery.confirm_stop(node_id);
        self.reachable.remove(node_id.0);
    }

    /// Takes the nodes whose leases have expired out of the reachable set.
    pub fn expire_reachable(&mut self, now: ClusterTime) {
        for node_id in self.nodes.lease_timers.take_due_nodes(now) {
            if self.reachable.contains(node_id.0) {
                self.refresh_reachable(node_id, now);
            }
        }
    }

    /// Returns the active nodes whose [`Node::cut_off_at`] has passed.
    pub fn list_expired_nodes(&mut self, now: ClusterTime) -> RoaringBitmap {
        let mut node_ids = self.nodes.cut_off_timers.take_due_nodes(now);
        node_ids.retain(|node_id| self.active.contains(node_id.0));
        node_ids.retain(|&node_id| {
            let cut_off_at = self.nodes[node_id].cut_off_at;
            self.nodes.cut_off_timers.schedule_node(node_id, cut_off_at);
            now >= cut_off_at
        });
        node_ids.into_iter().map(|node_id| node_id.0).collect()
    }

    /// Returns whether an instance of `node_id` may be forwarding under a generation before `generation`.
    pub fn may_enforce_older(
        &self,
        node_id: NodeId,
        generation: Generation,
        now: ClusterTime,
    ) -> bool {
        self.has_lagging_instance(node_id, generation, now)
            || self.recovery.unconfirmed().contains(node_id.0)
                && self.get_acked(node_id) < generation
            || self
                .get(node_id)
                .is_some_and(|node| node.instances.get_earlier_lease_end(generation, now).is_some())
    }

    /// Returns [`Self::may_enforce_older`] and [`Self::has_lagging_instance`] at the current time, if they
    /// follow from the indexes. That spares the cache misses of reading an active node with one instance.
    pub fn judge_lag(&self, node_id: NodeId, generation: Generation) -> Option<bool> {
        if !self.active.contains(node_id.0) || self.nodes.with_instances.contains(node_id.0) {
            return None;
        }
        let is_behind = self.get_acked(node_id) < generation;
        (!is_behind || self.reachable.contains(node_id.0)).then_some(is_behind)
    }

    /// Like [`Self::may_enforce_older`], without the instances that are only suspected (R33).
    pub fn has_lagging_instance(
        &self,
        node_id: NodeId,
        generation: Generation,
        now: ClusterTime,
    ) -> bool {
        self.get(node_id).is_some_and(|node| {
            (self.get_acked(node_id) < generation && self.may_hold_lease(node, now))
                || node.instances.get_replaced_lease_end(generation, now).is_some()
        })
    }

    /// Returns whether the current instance of `node` may have a lease, also one of a lost history.
    pub fn may_hold_lease(&self, node: &Node, now: ClusterTime) -> bool {
        !node.lease.is_released && now < self.get_lease_end(node)
    }

    /// Returns whether all of `ends` may be forwarding under a generation before `generation`.
    pub fn may_all_enforce_older(
        &self,
        ends: &[NodeId],
        generation: Generation,
        now: ClusterTime,
    ) -> bool {
        let has_earlier_instance =
            |&end: &NodeId| self[end].instances.get_earlier_lease_end(generation, now).is_some();
        ends.iter().all(|&end| self.may_enforce_older(end, generation, now))
            && (!self.have_all_stopped(ends) || ends.iter().any(has_earlier_instance))
    }

    /// Like [`Self::may_all_enforce_older`], without the instances that are only suspected (R33).
    pub fn are_all_lagging(
        &self,
        ends: &[NodeId],
        generation: Generation,
        now: ClusterTime,
    ) -> bool {
        let has_replaced_instance =
            |&end: &NodeId| self[end].instances.get_replaced_lease_end(generation, now).is_some();
        ends.iter().all(|&end| self.has_lagging_instance(end, generation, now))
            && (!self.have_all_stopped(ends) || ends.iter().any(has_replaced_instance))
    }

    /// A revoked node can lie about its stop. If every end of a flow has confirmed one, then an
    /// unmodified end has closed the flow (R8).
    fn have_all_stopped(&self, ends: &[NodeId]) -> bool {
        ends.iter().all(|&end| self[end].instances.has_stopped())
    }
}
