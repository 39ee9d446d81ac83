//! Sets and enforces the deadlines of changes (R18).

use std::time::Duration;

use ceview_model::{ChangeId, Generation, LegacyState, NodeId, Operation};
use roaring::RoaringBitmap;

use super::SWEEP_INTERVAL;
use crate::change::{Deadlines, get_silence_start};
use crate::events::format_quantity;
use crate::generations::Draft;
use crate::node_map::iter_ids;
use crate::rule_change::OpenFlowIndex;
use crate::{
    Action, Behavior, Change, ChangeKind, ClusterTime, CutOffReason, EventKind, Gate, Mesh, Node,
    NodeState, Observer, PendingResponse, ResponseKind, format_duration,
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
    duplicated: RoaringBitmap,
    flows: OpenFlowIndex,
}

impl Mesh {
    /// Returns a warning if leases end, and so cut off silent nodes, before the deadline of `action`.
    pub fn check_deadline_against_leases(&self, action: &Action) -> Option<String> {
        let deadline = match action {
            Action::ApplyPolicy(request) => request.deadline?,
            Action::Renumber(request) => request.deadline?,
            &Action::RotateKeys { deadline, .. } => deadline?,
            &Action::SetDeadline { deadline, .. } => deadline,
            _ => return None,
        };
        let active = self.iter_nodes().filter(|node| node.is_active());
        // A connected node renews its lease until it goes offline.
        let remaining = active.map(|node| match node.replica {
            Some(_) => node.get_lease_terms(self.settings()).duration,
            None => Duration::from_secs(node.cut_off_at.0.saturating_sub(self.now().0) / 1000),
        });
        let shorter: Vec<_> = remaining.filter(|&remaining| remaining < deadline).collect();
        Some(format!(
            "deadline={} is beyond the lease of {}: a node that stays offline is cut off when its \
             lease ends, the first in {}. The offline_deadline setting lengthens future leases",
            format_duration(deadline),
            format_quantity(shorter.len(), "node"),
            format_duration(*shorter.iter().min()?),
        ))
    }

    /// Returns when `change` cuts off the node that owes `response`, unless it answers. The sweep and
    /// every displayed time use this.
    pub(super) fn get_cut_off_time(
        &self,
        change: &Change,
        response: &PendingResponse,
    ) -> Option<ClusterTime> {
        let node = self.get_node(response.node_id).filter(|node| node.is_active())?;
        let deadline = self.deadlines.get_deadline(change, response)?;
        let grace_end = self.predict_grace_end(node);
        Some(
            deadline
                .max(self.get_key_grace_end(response).map_or(grace_end, |it| it.min(grace_end))),
        )
    }

    /// Returns when the grace period for `response` ends, if it is keys that a node has not offered
    /// although it has acknowledged the request.
    pub(super) fn get_key_grace_end(&self, response: &PendingResponse) -> Option<ClusterTime> {
        let node =
            self.get_node(response.node_id).filter(|_| response.kind == ResponseKind::NewKeys)?;
        self.deadlines.missing_keys.get_grace_end(node, &self.common)
    }

    /// Returns when the grace period of `node` ends, if it does not respond from now on.
    pub fn predict_grace_end(&self, node: &Node) -> ClusterTime {
        self.deadlines.responsiveness.predict_grace_end(node, &self.common)
    }

    /// Returns since when `node` has been offline or owed an acknowledgement.
    pub fn get_silence_start(&self, node: &Node) -> Option<ClusterTime> {
        get_silence_start(node, &self.common)
    }

    pub(crate) fn set_deadline(&mut self, id: ChangeId, duration: Duration) {
        self.changes.set_deadline(id, self.now() + duration);
        self.deadlines.restart(id, duration);
    }

    /// Gives nodes the whole deadline of change `id` again, for a step that an operator started.
    pub(super) fn restart_deadline(&mut self, id: ChangeId) {
        self.set_deadline(id, self.deadlines.get_duration(id));
    }

    pub(super) fn enforce_deadlines(&mut self, observer: &mut dyn Observer) {
        let near = self.iter_open_changes().filter(|change| self.is_deadline_near(change));
        let ids = Vec::from_iter(near.map(|change| change.id));
        self.suspend_renumber_deadline();
        let Deadlines { missing_keys, timed_requests, .. } = &mut self.deadlines;
        missing_keys.update_nodes(timed_requests, &self.rotations, &self.common);
        if let Some(renumber) = &mut self.renumber
            && self.common.now() >= self.changes.get(renumber.id()).deadline
        {
            renumber.release_unstored_nodes();
        }
        if ids.is_empty() {
            return;
        }
        let sweep = self.build_sweep();
        for id in ids {
            let (late_nodes, unresponsive_count) = self.find_late_nodes(id, &sweep);
            let late_nodes = late_nodes | self.list_late_clients(id);
            self.cut_off_late_nodes(id, &late_nodes, unresponsive_count, observer);
            self.discard_late_client_keys(id, observer);
            if self.changes.get(id).kind == ChangeKind::KeyRotation {
                self.rotations.accept_one_sided_confirmations(id, &self.common, |_| true);
                self.probe_unconfirmed_nodes(id, observer);
            }
        }
    }

    fn is_deadline_near(&self, change: &Change) -> bool {
        let lead = match change.kind {
            ChangeKind::Renumber | ChangeKind::KeyRotation | ChangeKind::Adoption => {
                NEAR_GRACE_PERIODS * self.settings().grace
            }
            ChangeKind::Policy | ChangeKind::Revocation | ChangeKind::Access => Duration::ZERO,
        };
        self.now() + lead >= change.deadline
    }

    /// Returns whether a cut-off would gain change `id` nothing, because it has to wait anyway.
    pub(super) fn is_deadline_suspended(&self, id: ChangeId) -> bool {
        let renumber = self.renumber.as_ref().filter(|renumber| renumber.id() == id);
        let is_waiting = renumber.is_some_and(|it| it.awaits_operator_or_drain(&self.common));
        !Gate::SuspendedDeadline.is_open(!is_waiting)
    }

    fn suspend_renumber_deadline(&mut self) {
        if let Some(id) = self.renumber.as_ref().map(|renumber| renumber.id())
            && self.is_deadline_suspended(id)
        {
            self.deadlines.suspend_until(id, self.now() + SWEEP_INTERVAL + self.settings().grace);
        }
    }

    fn build_sweep(&self) -> Sweep {
        let (now, responsiveness) = (self.now(), &self.deadlines.responsiveness);
        let mut unresponsive = responsiveness.list_unresponsive();
        if self.iter_open_changes().all(|change| now < change.deadline) {
            unresponsive.clear();
        }
        let past_grace =
            RoaringBitmap::from_iter(unresponsive.iter().filter(|&index| {
                now >= self.predict_grace_end(&self.common.members[NodeId(index)])
            }));
        let has_earlier_instance =
            |&index: &u32| self.common.members[NodeId(index)].get_earlier_lease_end(now).is_some();
        let duplicated = unresponsive.iter().filter(has_earlier_instance).collect();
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
        let (mut late, mut keyless) = (RoaringBitmap::new(), RoaringBitmap::new());
        let mut awaited = match self.get_awaited_generation(change) {
            // Thousands of rule changes can wait for one site, so none builds its list of responses.
            // All of its ends have the change's deadline, so only their grace periods differ.
            Some(generation) => {
                let mut ends = self.list_deadline_ends(change, generation, &sweep.flows);
                self.remove_earlier_instances(id, &sweep.duplicated, &mut ends);
                late = &ends & &sweep.past_grace;
                ends
            }
            None => {
                let mut awaited = RoaringBitmap::new();
                for response in self.list_responses_among(id, &sweep.flows, &|_| true) {
                    let has_passed = |time: Option<_>| time.is_some_and(|it| self.now() >= it);
                    if has_passed(self.deadlines.get_deadline(change, &response)) {
                        let index = response.node_id.0;
                        awaited.insert(index);
                        keyless.extend(self.get_key_grace_end(&response).map(|_| index));
                        late.extend(
                            has_passed(self.get_cut_off_time(change, &response)).then_some(index),
                        );
                    }
                }
                awaited
            }
        };
        // An earlier change may have cut a node off in this sweep.
        awaited &= self.common.members.active();
        late &= &awaited;
        let mut failing = &awaited & &sweep.unresponsive | keyless;
        if late.is_empty() {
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
        if self.common.version.supports(Behavior::UnsentWaves) {
            let members = &self.common.members;
            let silent =
                ((members.active() - members.connected()) | &sweep.unresponsive) & members.active();
            let recipients = self.select_unsent_recipients(change, &silent, &late);
            failing.extend(recipients.iter().filter(is_silent));
        }
        (late, failing.len())
    }

    /// Returns those of the `silent` nodes for which `change` will wait in a wave that it has not sent.
    /// It is about to cut off the `late` ones.
    fn select_unsent_recipients(
        &self,
        change: &Change,
        silent: &RoaringBitmap,
        late: &RoaringBitmap,
    ) -> RoaringBitmap {
        let mut owners = RoaringBitmap::new();
        match change.kind {
            ChangeKind::KeyRotation => {
                let [keyless, unswitched] = self.rotations.list_unswitched_nodes(change.id);
                // A node that is cut off without new keys gives its peers nothing to confirm.
                owners = (keyless - late) | unswitched;
            }
            ChangeKind::Renumber => owners = self.get_open_renumber().list_unswitched_nodes(),
            ChangeKind::Adoption => {
                owners = self.adoption.machines() - self.adoption.get_nodes(LegacyState::Switched);
                if let Some(adoption) = &self.adoption.change {
                    owners -= adoption.select_staged(&owners)
                        & self.adoption.get_nodes(LegacyState::Filtering);
                }
            }
            ChangeKind::Policy | ChangeKind::Revocation | ChangeKind::Access => {}
        }
        owners &= self.common.members.active();
        let mut recipients = &owners & silent;
        let iter_peers = |index| self.iter_peers(NodeId(index)).map(|peer| peer.0);
        // Peerings are symmetric, so this reads those of the smaller set.
        if owners.len() < silent.len() {
            recipients.extend(owners.iter().flat_map(iter_peers).filter(|&it| silent.contains(it)));
        } else {
            let is_peered = |&index: &u32| iter_peers(index).any(|peer| owners.contains(peer));
            recipients.extend(silent.iter().filter(is_peered));
        }
        recipients
    }

    /// Takes those of `candidates` out of `ends` for which change `id` awaits only an earlier instance,
    /// which no cut-off stops (R28).
    pub(super) fn remove_earlier_instances(
        &self,
        id: ChangeId,
        candidates: &RoaringBitmap,
        ends: &mut RoaringBitmap,
    ) {
        for node in iter_ids(candidates).map(|node_id| &self.common.members[node_id]) {
            if self.find_earlier_instance_hold(id, node).is_some() {
                ends.remove(node.id().0);
            }
        }
    }

    /// Counts the nodes that the deadline of change `id` has cut off, and that have not resynced.
    fn count_earlier_cut_offs(&self, id: ChangeId) -> u64 {
        let nodes = self.changes.get(id).cut_off_nodes.iter().flat_map(|name| self.find_node(name));
        let state = NodeState::CutOff(CutOffReason::Deadline(id));
        nodes.filter(|node| node.get_state(self.now()) == state).count() as u64
    }

    /// A confirmation needs both ends of a tunnel, and a silent end counts as connected for its
    /// whole heartbeat timeout. A generation that changes nothing shows which of them is silent.
    fn probe_unconfirmed_nodes(&mut self, id: ChangeId, observer: &mut dyn Observer) {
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
        self.common.publish_unless_empty(draft, observer);
    }

    /// The nodes of an outage become late one by one, so the hold counts all unresponsive ones, and
    /// those that the deadline has cut off already.
    pub(super) fn cut_off_late_nodes(
        &mut self,
        id: ChangeId,
        late_nodes: &RoaringBitmap,
        unresponsive_count: u64,
        observer: &mut dyn Observer,
    ) {
        let earlier_count = match late_nodes.is_empty() {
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
            self.start_cut_offs(late_nodes.clone(), CutOffReason::Deadline(id), observer);
        } else if !was_held {
            let message = format!("the deadline of change {id} would cut off {count} nodes");
            self.log_event(EventKind::CutOffHeld, Some(id), message);
        }
    }
}
