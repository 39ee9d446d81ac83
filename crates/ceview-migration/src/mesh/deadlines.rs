//! Sets and enforces the deadlines of changes (R18).

use std::time::Duration;

use crate::model::{ChangeId, Generation, NodeId, Operation};
use roaring::RoaringBitmap;

use super::SWEEP_INTERVAL;
use crate::change::{Deadlines, NO_DEADLINE, get_silence_start};
use crate::generations::Draft;
use crate::node_map::iter_ids;
use crate::rule_change::OpenFlowIndex;
use crate::{
    Change, ChangeKind, ClusterTime, CutOffReason, EventKind, Mesh, NodeState, PendingResponse,
    ResponseKind,
};

/// A deadline that would cut off more nodes than this, and over half the fleet, needs approval.
const MASS_CUT_OFF_COUNT: u64 = 100;

/// A change with several steps is near its deadline for this many grace periods before it.
const NEAR_GRACE_PERIODS: u32 = 3;
/// A confirmation that has taken this long is probed near the deadline.
const PROBE_DELAY: Duration = Duration::from_secs(1);
/// With more unconfirmed nodes, the hubs are still working through their handshakes.
const MAX_PROBE_COUNT: u64 = 4096;

/// What the deadlines of all changes read, computed once a second.
struct Sweep {
    unresponsive: RoaringBitmap,
    /// The nodes whose grace periods have ended.
    past_grace: RoaringBitmap,
    /// The unresponsive nodes with an earlier instance, which no cut-off stops (R28).
    duplicated: Vec<NodeId>,
    flows: OpenFlowIndex,
}

impl Mesh {
    /// Returns when the grace period for `response` ends, if it is keys that a node has not offered
    /// although it has acknowledged the request.
    pub(super) fn get_key_grace_end(&self, response: &PendingResponse) -> Option<ClusterTime> {
        let node =
            self.get_node(response.node_id).filter(|_| response.kind == ResponseKind::NewKeys)?;
        self.deadlines.missing_keys.get_grace_end(node, &self.common)
    }

    /// Returns the deadline of a change that no operator submitted, for which only leases cut
    /// nodes off. `None` leaves it at its default.
    pub(super) fn get_automatic_deadline(&self) -> Option<Duration> {
        (!self.common.version.counts_lateness_for_each_change()).then_some(NO_DEADLINE)
    }

    pub(crate) fn set_deadline(&mut self, id: ChangeId, duration: Duration) {
        self.changes.set_deadline(id, self.now() + duration);
        self.deadlines.restart(id, duration);
    }

    /// Gives nodes the whole deadline of change `id` again, for a step that an operator started.
    pub(super) fn restart_deadline(&mut self, id: ChangeId) {
        if !self.common.version.is_migrating() {
            self.set_deadline(id, self.deadlines.get_duration(id));
        }
    }

    /// `silent_nodes` has the nodes that are silent and since when, in ID order.
    pub(super) fn enforce_deadlines(&mut self, silent_nodes: &[(NodeId, ClusterTime)]) {
        if self.common.version.is_migrating() {
            return self.enforce_deadlines_of_version_2();
        }
        let counts_lateness = self.common.version.counts_lateness_for_each_change();
        let near = self.iter_open_changes().filter(|change| self.is_deadline_near(change));
        let ids = Vec::from_iter(near.map(|change| change.id));
        if !counts_lateness {
            self.deadlines.responsiveness.update(silent_nodes, &self.common);
            self.suspend_renumber_deadline();
        }
        if !self.common.version.precedes_version_5() {
            let Deadlines { missing_keys, timed_requests, .. } = &mut self.deadlines;
            missing_keys.update_nodes(timed_requests, &self.rotations, &self.common);
            if let Some(renumber) = &mut self.renumber
                && self.common.now() >= self.changes.get(renumber.id()).deadline
            {
                renumber.release_unstored_nodes();
            }
        }
        let sweep = (!counts_lateness && !ids.is_empty()).then(|| self.build_sweep(silent_nodes));
        for id in ids {
            let (late_nodes, unresponsive_count) = match &sweep {
                Some(sweep) => self.find_late_nodes(id, sweep),
                None => (self.count_lateness(id), 0),
            };
            self.cut_off_late_nodes(id, &late_nodes, unresponsive_count);
            if self.changes.get(id).kind == ChangeKind::KeyRotation {
                self.rotations.accept_one_sided_confirmations(id, &self.common, |_| true);
                self.probe_unconfirmed_nodes(id);
            }
        }
    }

    fn is_deadline_near(&self, change: &Change) -> bool {
        let lead = match change.kind {
            ChangeKind::Renumber | ChangeKind::KeyRotation => {
                NEAR_GRACE_PERIODS * self.settings().grace
            }
            ChangeKind::Policy | ChangeKind::Revocation => Duration::ZERO,
        };
        self.now() + lead >= change.deadline
    }

    /// Returns whether a cut-off would gain change `id` nothing, because it has to wait anyway.
    fn is_deadline_suspended(&self, id: ChangeId) -> bool {
        let renumber = self.renumber.as_ref().filter(|renumber| renumber.id() == id);
        renumber.is_some_and(|it| it.awaits_operator_or_drain(&self.common))
    }

    fn suspend_renumber_deadline(&mut self) {
        if let Some(id) = self.renumber.as_ref().map(|renumber| renumber.id())
            && self.is_deadline_suspended(id)
        {
            self.deadlines.suspend_until(id, self.now() + SWEEP_INTERVAL + self.settings().grace);
        }
    }

    fn build_sweep(&self, silent_nodes: &[(NodeId, ClusterTime)]) -> Sweep {
        let (now, responsiveness) = (self.now(), &self.deadlines.responsiveness);
        let unresponsive = responsiveness.list_unresponsive(Duration::ZERO, &self.common);
        let past_grace = responsiveness.list_past_grace(silent_nodes, &self.common);
        let has_earlier_instance =
            |&id: &NodeId| self.common.members[id].get_earlier_lease_end(now).is_some();
        let duplicated = iter_ids(&unresponsive).filter(has_earlier_instance).collect();
        let overdue = self.iter_open_changes().filter(|change| now >= change.deadline);
        let newest = overdue.filter_map(|change| self.get_awaited_generation(change)).max();
        let flows = match newest.filter(|_| !past_grace.is_empty()) {
            Some(newest) => self.index_open_flows(Generation(0)..=newest, &|_| true),
            None => OpenFlowIndex::default(),
        };
        Sweep { unresponsive, past_grace, duplicated, flows }
    }

    /// Returns the nodes that change `id` cuts off now, and how many it will if none answers.
    fn find_late_nodes(&self, id: ChangeId, sweep: &Sweep) -> (RoaringBitmap, u64) {
        let change = self.changes.get(id);
        let may_lack_keys =
            change.kind == ChangeKind::KeyRotation && !self.deadlines.missing_keys.is_empty();
        if self.now() < change.deadline || sweep.past_grace.is_empty() && !may_lack_keys {
            return (RoaringBitmap::new(), 0);
        }
        let mut key_grace_ends = Vec::new();
        let mut awaited = match self.get_awaited_generation(change) {
            // Thousands of rule changes can wait for one site, so none builds its list of responses.
            Some(generation) => {
                let mut ends = sweep.flows.list_ends(generation, self.deadlines.is_explicit(id));
                for node in sweep.duplicated.iter().map(|&node_id| &self.common.members[node_id]) {
                    if self.find_earlier_instance_hold(id, node).is_some() {
                        ends.remove(node.id().0);
                    }
                }
                ends
            }
            None => {
                let is_due = |response: &&PendingResponse| {
                    self.deadlines.get_deadline(change, response).is_some_and(|it| self.now() >= it)
                };
                let responses = self.list_responses_among(id, &sweep.flows, &|_| true);
                let due = Vec::from_iter(responses.iter().filter(is_due));
                key_grace_ends.extend(
                    due.iter().filter_map(|it| Some((it.node_id.0, self.get_key_grace_end(it)?))),
                );
                due.iter().map(|response| response.node_id.0).collect()
            }
        };
        // An earlier change may have cut a node off in this sweep.
        awaited &= self.common.members.active();
        let (mut late, mut failing) =
            (&awaited & &sweep.past_grace, &awaited & &sweep.unresponsive);
        failing.extend(key_grace_ends.iter().map(|&(index, _)| index));
        late.extend(key_grace_ends.iter().filter(|it| self.now() >= it.1).map(|&(index, _)| index));
        if self.common.version.precedes_version_5() || late.is_empty() {
            return (late, failing.len());
        }
        // The failure of its controller only postpones the cut-off of a node that stays silent.
        let is_silent = |&index: &u32| {
            let (node, now) = (&self.common.members[NodeId(index)], self.now());
            let is_overdue = |start| now >= start + self.settings().step_timeout;
            get_silence_start(node, &self.common).is_some_and(is_overdue)
                || self.common.members.get_failover_end(node, now) >= now
        };
        failing.extend(awaited.iter().filter(is_silent));
        (late, failing.len())
    }

    /// Counts the nodes that the deadline of change `id` has cut off, and that have not resynced.
    fn count_earlier_cut_offs(&self, id: ChangeId) -> u64 {
        let nodes = self.changes.get(id).cut_off_nodes.iter().flat_map(|name| self.find_node(name));
        let state = NodeState::CutOff(CutOffReason::Deadline(id));
        nodes.filter(|node| node.get_state(self.now()) == state).count() as u64
    }

    /// A confirmation needs both ends of a tunnel, and a silent end counts as connected for its
    /// whole heartbeat timeout. A generation that changes nothing shows which of them is silent.
    fn probe_unconfirmed_nodes(&mut self, id: ChangeId) {
        if self.now() > self.changes.get(id).deadline + self.settings().grace {
            return;
        }
        let nodes = self.rotations.list_unconfirmed_ends(id, PROBE_DELAY, &self.common);
        if nodes.len() > MAX_PROBE_COUNT {
            return;
        }
        let mut draft = Draft::default();
        for node_id in iter_ids(&nodes).filter(|&node_id| self.count_backlog(node_id) == 0) {
            draft.send(node_id, Operation::SetCutOff(node_id, false));
        }
        self.common.publish_unless_empty(draft);
    }

    /// The nodes of an outage become late one by one, so the hold counts all unresponsive ones, and
    /// those that the deadline has cut off already.
    pub(super) fn cut_off_late_nodes(
        &mut self,
        id: ChangeId,
        late_nodes: &RoaringBitmap,
        unresponsive_count: u64,
    ) {
        let earlier_count = match self.common.version.precedes_version_5() || late_nodes.is_empty()
        {
            true => 0,
            false => self.count_earlier_cut_offs(id),
        };
        let count = late_nodes.len().max(unresponsive_count) + earlier_count;
        let is_held = !late_nodes.is_empty()
            && count > MASS_CUT_OFF_COUNT
            && count * 2 > self.common.members.active().len() + earlier_count
            && !self.changes.get(id).is_cut_off_approved;
        let was_held = self.changes.set_cut_off_held(id, is_held);
        if !is_held {
            let node_ids: Vec<_> = iter_ids(late_nodes).collect();
            self.cut_off_nodes(&node_ids, CutOffReason::Deadline(id));
            let names = node_ids.iter().map(|&node_id| self.common.members[node_id].name().clone());
            self.changes.record_cut_offs(id, names);
        } else if !was_held {
            let message = format!("the deadline of change {id} would cut off {count} nodes");
            self.log_event(EventKind::CutOffHeld, Some(id), message);
        }
    }
}
