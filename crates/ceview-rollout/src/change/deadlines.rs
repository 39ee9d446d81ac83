//! Decides when a deadline cuts a late node off (R18).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use ceview_model::{ChangeId, NodeId};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::ChangeLog;
use crate::common::Common;
use crate::invariant::ensure;
use crate::node_map::iter_ids;
use crate::{Change, ChangeKind, ClusterTime, InvariantError, PendingResponse};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Deadline {
    /// What the operator last asked for. An abort gets this much time again.
    duration: Duration,
    /// The first and the latest time at which each node was late. Its one grace period for this
    /// change starts at the first.
    lateness: Arc<BTreeMap<NodeId, (ClusterTime, ClusterTime)>>,
    /// The nodes that were cut off or revoked before they acknowledged the change.
    departed: RoaringBitmap,
}

/// Has an entry for each open change.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Deadlines {
    by_change: BTreeMap<ChangeId, Deadline>,
}

/// Returns whether `change` asks a node for several responses in turn.
fn has_several_steps(change: &Change) -> bool {
    matches!(change.kind, ChangeKind::Renumber | ChangeKind::KeyRotation)
}

impl Deadlines {
    /// Records that the deadline of change `id` was just set to `duration` from now.
    pub fn restart(&mut self, id: ChangeId, duration: Duration) {
        let deadline = self.by_change.entry(id).or_default();
        (deadline.duration, deadline.lateness) = (duration, Arc::default());
    }

    pub fn remove(&mut self, id: ChangeId) {
        self.by_change.remove(&id);
    }

    pub fn get_duration(&self, id: ChangeId) -> Option<Duration> {
        self.by_change.get(&id).map(|deadline| deadline.duration)
    }

    /// Returns whether the lateness of nodes counts for `change` yet. Lateness that ended more
    /// than `grace` before the deadline is forgotten.
    pub fn is_near(change: &Change, common: &Common) -> bool {
        let lead = if has_several_steps(change) { common.settings.grace } else { Duration::ZERO };
        common.now() + lead >= change.deadline
    }

    /// Starts the grace period of each node that has left one of `responses` open for
    /// `step_timeout`, unless it has started before.
    pub fn start_grace_periods(
        &mut self,
        change: &Change,
        responses: &[PendingResponse],
        common: &Common,
    ) {
        let deadline = self.by_change.get_mut(&change.id).filter(|_| has_several_steps(change));
        let Some(Deadline { lateness, .. }) = deadline else { return };
        for response in responses {
            if let Some(since) = response.late_since
                && common.now() >= since + common.settings.step_timeout
            {
                let times =
                    Arc::make_mut(lateness).entry(response.node_id).or_insert((since, since));
                *times = (times.0.min(since), common.now());
            }
        }
    }

    /// Returns whether `node_id` was still late for change `id` at the end of its grace period.
    pub fn has_used_grace(&self, id: ChangeId, node_id: NodeId, grace: Duration) -> bool {
        let times = self.by_change.get(&id).and_then(|deadline| deadline.lateness.get(&node_id));
        times.is_some_and(|&(first, latest)| latest >= first + grace)
    }

    /// Returns when `change` cuts off the node that owes `response`, unless it answers.
    pub fn get_cut_off_time(
        &self,
        change: &Change,
        response: &PendingResponse,
        common: &Common,
    ) -> Option<ClusterTime> {
        let node = common.members.get(response.node_id).filter(|node| node.is_active())?;
        let (since, grace) = (response.late_since?, common.settings.grace);
        let mut grace_end = since + grace;
        // A response that is requested after the deadline's own grace period, for example while the
        // change waits for an operator, gets a whole one.
        if let Some(deadline) = self.by_change.get(&change.id)
            && has_several_steps(change)
            && since <= change.deadline + grace
        {
            let first_since = deadline.lateness.get(&node.id()).map_or(since, |it| it.0.min(since));
            let min_response_time = common.settings.step_timeout.min(grace);
            grace_end =
                (first_since.min(change.deadline) + grace).max(response.since + min_response_time);
        }
        let failover_end = common.members.get_failover_end(node, common.now(), common.version);
        Some(change.deadline.max(grace_end).max(failover_end + grace))
    }

    /// Call before `node_id` is deactivated, which removes it from the audience of each generation.
    pub fn record_departure(&mut self, node_id: NodeId, changes: &ChangeLog, common: &Common) {
        for (&id, deadline) in &mut self.by_change {
            let generation = changes.get(id).generation;
            if generation.is_some_and(|it| common.generations.get_pending(it).contains(node_id.0)) {
                deadline.departed.insert(node_id.0);
            }
        }
    }

    /// Counts the nodes in the audience of `change` that have not acknowledged it.
    pub fn count_unacked(&self, change: &Change, common: &Common) -> u64 {
        let Some(generation) = change.generation else { return 0 };
        let departed =
            self.by_change.get(&change.id).into_iter().flat_map(|it| iter_ids(&it.departed));
        let is_unacked =
            |&id: &NodeId| common.members.get(id).is_none_or(|it| it.acked < generation);
        common.generations.get_pending(generation).len()
            + departed.filter(is_unacked).count() as u64
    }

    pub fn check_invariants(
        &self,
        changes: &ChangeLog,
        common: &Common,
    ) -> Result<(), InvariantError> {
        let tracked = changes.iter_open().filter(|_| !common.version.counts_all_lateness());
        ensure!(
            tracked.map(|change| &change.id).eq(self.by_change.keys()),
            "deadlines and open changes have different IDs"
        );
        Ok(())
    }
}
