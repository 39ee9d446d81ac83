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

/// Lateness that ended more than this many grace periods before the deadline does not count.
const COUNTED_GRACE_PERIODS: u32 = 3;

/// For how long one node has been late, over all steps of a change.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Lateness {
    total: Duration,
    counted_until: ClusterTime,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Deadline {
    /// What the operator last asked for. An abort gets this much time again.
    duration: Duration,
    lateness: Arc<BTreeMap<NodeId, Lateness>>,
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

    /// Returns whether the lateness of nodes counts for `change` yet.
    pub fn is_near(change: &Change, common: &Common) -> bool {
        let lead = if has_several_steps(change) {
            COUNTED_GRACE_PERIODS * common.settings.grace
        } else {
            Duration::ZERO
        };
        common.now() + lead >= change.deadline
    }

    /// Adds to the lateness of each node that has left one of `responses` open for `step_timeout`.
    pub fn count_lateness(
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
                let Lateness { total, counted_until } =
                    Arc::make_mut(lateness).entry(response.node_id).or_default();
                let start = since.max(std::mem::replace(counted_until, common.now()));
                *total += Duration::from_millis(common.now().0 - start.0);
            }
        }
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
        if let Some(lateness) =
            self.by_change.get(&change.id).and_then(|it| it.lateness.get(&node.id()))
            && since <= change.deadline + grace
        {
            let used_up_at =
                since.max(lateness.counted_until) + grace.saturating_sub(lateness.total);
            grace_end = grace_end.min(used_up_at.max(since + common.settings.step_timeout));
        }
        let failover_end = common.members.get_failover_end(node, common.now());
        Some(change.deadline.max(grace_end).max(failover_end + grace))
    }

    /// Call before `node_id` is deactivated, which removes it from the audience of each generation.
    pub fn record_departure(&mut self, node_id: NodeId, changes: &ChangeLog, common: &Common) {
        for (&id, deadline) in &mut self.by_change {
            // The cut-off settles it, and must not be repeated after the resync.
            if deadline.lateness.contains_key(&node_id) {
                Arc::make_mut(&mut deadline.lateness).remove(&node_id);
            }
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

    pub fn check_invariants(&self, changes: &ChangeLog) -> Result<(), InvariantError> {
        ensure!(
            changes.iter_open().map(|change| &change.id).eq(self.by_change.keys()),
            "deadlines and open changes have different IDs"
        );
        Ok(())
    }
}
