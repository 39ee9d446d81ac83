//! The deadlines of version 3, which add up each node's lateness for each change.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use crate::model::{ChangeId, NodeId};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::change::NO_DEADLINE;
use crate::mesh::AUTOMATIC_ACTOR;
use crate::{ChangeKind, ClusterTime, Mesh, PendingResponse};

pub(crate) type LatenessByNode = Arc<BTreeMap<NodeId, Lateness>>;

/// For how long one node has been late, over all steps of a change.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Lateness {
    total: Duration,
    counted_until: ClusterTime,
}

impl Mesh {
    /// Adds to the lateness of the nodes that change `id` awaits, and returns those to cut off.
    pub(crate) fn count_lateness(&mut self, id: ChangeId) -> RoaringBitmap {
        let (now, change) = (self.now(), self.changes.get(id));
        let Some(generation) = change.generation else { return RoaringBitmap::new() };
        let flows = self.index_open_flows(generation..=generation, &|_| true);
        let responses = self.list_responses_among(id, &flows, &|_| true);
        let has_steps = matches!(change.kind, ChangeKind::Renumber | ChangeKind::KeyRotation);
        for response in responses.iter().filter(|_| has_steps) {
            if let Some(since) = response.late_since
                && now >= since + self.settings().step_timeout
            {
                let lateness = Arc::make_mut(self.deadlines.get_lateness_mut(id));
                let Lateness { total, counted_until } =
                    lateness.entry(response.node_id).or_default();
                *total += now.duration_since(since.max(std::mem::replace(counted_until, now)));
            }
        }
        let is_due = |it: &&PendingResponse| {
            self.get_cut_off_time_by_lateness(id, it).is_some_and(|time| now >= time)
        };
        responses.iter().filter(is_due).map(|it| it.node_id.0).collect()
    }

    pub(crate) fn get_cut_off_time_by_lateness(
        &self,
        id: ChangeId,
        response: &PendingResponse,
    ) -> Option<ClusterTime> {
        let (deadline, settings) = (self.changes.get(id).deadline, self.settings());
        let node = self.get_node(response.node_id).filter(|node| node.is_active())?;
        let (since, grace) = (response.late_since?, settings.grace);
        let mut grace_end = since + grace;
        if since <= deadline + grace
            && self.changes.find_open(id).is_ok()
            && let Some(lateness) = self.deadlines.get_lateness(id).get(&node.id())
        {
            let used_up_at =
                since.max(lateness.counted_until) + grace.saturating_sub(lateness.total);
            grace_end = grace_end.min(used_up_at.max(since + settings.step_timeout));
        }
        let failover_end = self.common.members.get_failover_end(node, self.now());
        Some(deadline.max(grace_end).max(failover_end + grace))
    }

    /// Drops the lateness, and the deadlines that no operator gave.
    pub(super) fn convert_deadlines(&mut self) {
        for id in Vec::from_iter(self.iter_open_changes().map(|change| change.id)) {
            *self.deadlines.get_lateness_mut(id) = Arc::default();
            let change = self.changes.get(id);
            let automatic_durations = [Duration::ZERO, self.settings().offline_deadline];
            let is_automatic = match change.kind {
                ChangeKind::KeyRotation => change.actor == AUTOMATIC_ACTOR,
                ChangeKind::Revocation => change.description.starts_with("replace "),
                ChangeKind::Policy | ChangeKind::Renumber => false,
            };
            if is_automatic && automatic_durations.contains(&self.deadlines.get_duration(id)) {
                self.set_deadline(id, NO_DEADLINE);
            }
        }
    }
}
