//! Decides when a deadline cuts an unresponsive node off (R18).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use crate::model::{ChangeId, NodeId};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::ChangeLog;
use super::missing_keys::{MissingKeys, TimedRequests};
use super::responsiveness::Responsiveness;
use crate::common::Common;
use crate::previous_release::LatenessByNode;
use crate::{Change, ClusterTime, PendingResponse};

/// The duration of a deadline that never passes.
pub(crate) const NO_DEADLINE: Duration = Duration::MAX;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Deadline {
    /// What the operator last asked for. An abort gets this much time again.
    duration: Duration,
    /// Empty from version 4.
    lateness: LatenessByNode,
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
    by_change: BTreeMap<ChangeId, Deadline>,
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
        let deadline = self.by_change.entry(id).or_default();
        (deadline.duration, deadline.lateness) = (duration, Arc::default());
    }

    pub fn remove(&mut self, id: ChangeId) {
        self.by_change.remove(&id);
    }

    pub fn get_duration(&self, id: ChangeId) -> Duration {
        self.by_change[&id].duration
    }

    pub fn mark_explicit(&mut self, id: ChangeId, common: &Common) {
        self.get_mut(id).is_explicit = !common.version.counts_lateness_for_each_change();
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

    pub fn get_lateness(&self, id: ChangeId) -> &LatenessByNode {
        &self.by_change[&id].lateness
    }

    pub fn get_lateness_mut(&mut self, id: ChangeId) -> &mut LatenessByNode {
        &mut self.get_mut(id).lateness
    }

    fn get_mut(&mut self, id: ChangeId) -> &mut Deadline {
        self.by_change.get_mut(&id).expect("an open change has a deadline")
    }

    /// Call before `node_id` is deactivated, which removes it from the audience of each generation.
    pub fn record_departure(&mut self, node_id: NodeId, changes: &ChangeLog, common: &Common) {
        // The cut-off settles its unresponsive time, and must not be repeated after the resync.
        self.responsiveness.remove(node_id);
        for (&id, deadline) in &mut self.by_change {
            if deadline.lateness.contains_key(&node_id) {
                Arc::make_mut(&mut deadline.lateness).remove(&node_id);
            }
            let generation = changes.get(id).generation;
            if generation.is_some_and(|it| common.generations.get_pending(it).contains(node_id.0)) {
                deadline.departed.insert(node_id.0);
            }
        }
    }
}
