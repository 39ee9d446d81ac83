//! The work of each second (R23).
//!
//! No part of it reads every node. Timers find the expired leases, bitmaps find the silent nodes, and
//! those are judged in cohorts of consecutive IDs throughout the second (`journal/timers-by-cohort.md`).

use ceview_model::{Generation, NodeId};

use crate::clock::SWEEP_INTERVAL;
use crate::node_map::iter_ids;
use crate::{Behavior, CutOffReason, Mesh, Observer};

/// Fewer nodes wait for a later entry, or for the end of the second.
const MIN_COHORT_LENGTH: u32 = 16_384;

impl Mesh {
    /// Marks more nodes of a dead replica offline, and judges the responsiveness of the nodes that are
    /// due in the elapsed part of this second.
    pub(super) fn sweep_due_cohort(&mut self, observer: &mut dyn Observer) {
        let (now, version) = (self.now(), self.common.version);
        if !version.supports(Behavior::CohortTimers) {
            return;
        }
        self.common.members.expire_replicas(
            now,
            self.settings().replica_timeout,
            version,
            observer,
        );
        let remaining = self.next_sweep_at.duration_since(self.now());
        let elapsed_ms = SWEEP_INTERVAL.saturating_sub(remaining).as_millis() as u64;
        let id_count = u64::from(self.common.members.get_next_id().0);
        let end = (id_count * elapsed_ms / SWEEP_INTERVAL.as_millis() as u64) as u32;
        if end >= self.first_unswept_id + MIN_COHORT_LENGTH {
            let start = std::mem::replace(&mut self.first_unswept_id, end);
            self.deadlines.responsiveness.update(start..end, &self.common);
        }
    }

    pub(super) fn run_sweep(&mut self, observer: &mut dyn Observer) {
        self.remove_ended_ephemeral_nodes(observer);
        self.pending_cut_offs.clear();
        let expired = self.common.members.list_expired_nodes(self.now());
        self.start_cut_offs(expired, CutOffReason::LeaseExpired, observer);
        let start = std::mem::take(&mut self.first_unswept_id);
        let end = self.common.members.get_next_id().0;
        self.deadlines.responsiveness.update(start..end, &self.common);
        self.enforce_deadlines(observer);
        let oldest = self.find_oldest_resumable_generation();
        self.rotate_expired_keys(observer);
        self.rotations.disregard_earlier_instances(&self.common);
        self.rotations.forget_refused_keys(&self.common);
        self.common.generations.forget_hashes_before(oldest.unwrap_or(self.head().generation));
        self.delete_obsolete_state();
    }

    /// Returns the oldest generation from which an active node can continue. While one node stays at the
    /// oldest retained hash, this reads only that node.
    fn find_oldest_resumable_generation(&mut self) -> Option<Generation> {
        let members = &self.common.members;
        let get_generation = |node_id: NodeId| {
            let state = members.get_ack_state(node_id);
            state.stored.max(state.snapshot_generation)
        };
        let is_oldest = |&node_id: &NodeId| {
            members.active().contains(node_id.0)
                && get_generation(node_id) <= self.common.generations.get_oldest_hashed()
        };
        let find_oldest = || iter_ids(members.active()).min_by_key(|&it| get_generation(it));
        self.oldest_node = self.oldest_node.filter(is_oldest).or_else(find_oldest);
        self.oldest_node.map(get_generation)
    }
}
