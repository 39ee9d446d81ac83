//! Decides when a deadline cuts an unresponsive node off (R18).

use std::collections::BTreeMap;
use std::time::Duration;

use ceview_model::{ChangeId, NodeId};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::ChangeLog;
use super::missing_keys::{MissingKeys, TimedRequests};
use super::responsiveness::Responsiveness;
use crate::common::Common;
use crate::invariant::ensure;
use crate::node_map::iter_ids;

use crate::{Change, ClusterTime, InvariantError, PendingResponse};

/// The duration of a deadline that never passes.
pub(crate) const NO_DEADLINE: Duration = Duration::MAX;

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Lateness {
    total: Duration,
    counted_until: ClusterTime,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Deadline {
    /// What the operator last asked for. An abort gets this much time again.
    duration: Duration,
    /// Always empty. It keeps the position of a field of release 0.2.0.
    lateness: BTreeMap<NodeId, Lateness>,
    /// The nodes that were cut off or revoked before they acknowledged the change.
    departed: RoaringBitmap,
    /// An operator gave `duration`, and did not leave it at its default.
    #[serde(with = "ceview_model::encoding::added")]
    is_explicit: bool,
    /// The change waited for the operator or a drain until shortly before this time.
    #[serde(with = "ceview_model::encoding::added")]
    suspended_until: ClusterTime,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Deadlines {
    /// Has an entry for each open change.
    by_change: imbl::OrdMap<ChangeId, Deadline>,
    #[serde(with = "ceview_model::encoding::added")]
    pub responsiveness: Responsiveness,
    #[serde(with = "ceview_model::encoding::added")]
    pub missing_keys: MissingKeys,
    #[serde(with = "ceview_model::encoding::added")]
    pub timed_requests: TimedRequests,
}

impl Deadlines {
    /// Records that the deadline of change `id` was just set to `duration` from now.
    pub fn restart(&mut self, id: ChangeId, duration: Duration) {
        self.by_change.entry(id).or_default().duration = duration;
    }

    pub fn remove(&mut self, id: ChangeId) {
        self.by_change.remove(&id);
    }

    pub fn forget_departures(&mut self, id: ChangeId) {
        self.get_mut(id).departed.clear();
    }

    pub fn get_duration(&self, id: ChangeId) -> Duration {
        self.by_change[&id].duration
    }

    pub fn mark_explicit(&mut self, id: ChangeId) {
        self.get_mut(id).is_explicit = true;
    }

    pub fn is_explicit(&self, id: ChangeId) -> bool {
        self.by_change[&id].is_explicit
    }

    /// Keeps change `id` from cutting off any node before `time`.
    pub fn suspend_until(&mut self, id: ChangeId, time: ClusterTime) {
        self.get_mut(id).suspended_until = time;
    }

    /// Returns the deadline of `change` for `response`, or `None` if it has none. A response that
    /// was requested during a suspension gets the whole duration: a node can be asked days after
    /// the others, because a listener has moved or a peer has resynced.
    pub fn get_deadline(&self, change: &Change, response: &PendingResponse) -> Option<ClusterTime> {
        let Deadline { duration, suspended_until, .. } = self.by_change[&change.id];
        response.late_since.filter(|_| change.has_deadline())?;
        Some(match response.since < suspended_until {
            true => change.deadline.max(suspended_until).max(response.since + duration),
            false => change.deadline,
        })
    }

    fn get_mut(&mut self, id: ChangeId) -> &mut Deadline {
        self.by_change.get_mut(&id).expect("an open change has a deadline")
    }

    /// Call before `node_id` is deactivated, which removes it from the audience of each generation.
    pub fn record_departure(&mut self, node_id: NodeId, changes: &ChangeLog, common: &Common) {
        // The cut-off settles its unresponsive time, and must not be repeated after the resync.
        self.responsiveness.remove(node_id);
        let is_awaited =
            |generation| common.generations.get_pending(generation).contains(node_id.0);
        for change in changes.iter_open().filter(|it| it.generation.is_some_and(is_awaited)) {
            self.get_mut(change.id).departed.insert(node_id.0);
        }
    }

    /// Counts the nodes in the audience of `change` that have not acknowledged it.
    pub fn count_unacked(&self, change: &Change, common: &Common) -> u64 {
        let Some(generation) = change.generation else { return 0 };
        let departed =
            self.by_change.get(&change.id).into_iter().flat_map(|it| iter_ids(&it.departed));
        let is_unacked = |&id: &NodeId| {
            common.members.get(id).is_none_or(|it| common.members.get_acked(it.id()) < generation)
        };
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
