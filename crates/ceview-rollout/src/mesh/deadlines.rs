//! Sets and enforces the deadlines of changes (R18).

use std::time::Duration;

use ceview_model::{ChangeId, NodeId, Operation};
use roaring::RoaringBitmap;

use crate::change::Deadlines;
use crate::events::format_quantity;
use crate::generations::Draft;
use crate::node_map::iter_ids;
use crate::{
    Action, ChangeKind, ClusterTime, CutOffReason, EventKind, Mesh, Observer, PendingResponse,
    format_duration,
};

/// A deadline that would cut off more nodes than this, and over half the fleet, needs approval.
const MASS_CUT_OFF_COUNT: u64 = 100;

/// A confirmation that has taken this long is probed near the deadline.
const PROBE_DELAY: Duration = Duration::from_secs(1);
/// With more unconfirmed nodes, the hubs are still working through their handshakes.
const MAX_PROBE_COUNT: u64 = 4096;

impl Mesh {
    /// Returns when and why the active node `node_id` is cut off if it stays silent.
    pub fn predict_cut_off(&self, node_id: NodeId) -> Option<(ClusterTime, CutOffReason)> {
        let node = self.get_node(node_id).filter(|node| node.is_active())?;
        let mut earliest = (node.cut_off_at, CutOffReason::LeaseExpired);
        for (id, response) in self.list_responses_of(node_id) {
            let change = self.changes.get(id);
            if (!change.is_cut_off_held || change.is_cut_off_approved)
                && let Some(time) = self.get_cut_off_time(id, &response)
                && time < earliest.0
            {
                earliest = (time, CutOffReason::Deadline(id));
            }
        }
        Some(earliest)
    }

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
            Some(_) => self.settings().get_lease_duration(&node.record.identity),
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

    pub(super) fn get_cut_off_time(
        &self,
        id: ChangeId,
        response: &PendingResponse,
    ) -> Option<ClusterTime> {
        self.deadlines.get_cut_off_time(self.changes.get(id), response, &self.common)
    }

    pub(super) fn set_deadline(&mut self, id: ChangeId, duration: Duration) {
        self.changes.set_deadline(id, self.now() + duration);
        self.deadlines.restart(id, duration);
    }

    /// Gives nodes the whole deadline of change `id` again, for a step that an operator started.
    pub(super) fn restart_deadline(&mut self, id: ChangeId) {
        if let Some(duration) = self.deadlines.get_duration(id) {
            self.set_deadline(id, duration);
        }
    }

    pub(super) fn enforce_deadlines(&mut self, observer: &mut dyn Observer) {
        let near =
            self.iter_open_changes().filter(|change| Deadlines::is_near(change, &self.common));
        for id in near.map(|change| change.id).collect::<Vec<_>>() {
            let responses = self.list_pending_responses(id);
            self.deadlines.count_lateness(self.changes.get(id), &responses, &self.common);
            let is_due = |it: &&PendingResponse| {
                self.get_cut_off_time(id, it).is_some_and(|time| self.now() >= time)
            };
            let late_nodes = responses.iter().filter(is_due).map(|it| it.node_id.0).collect();
            self.cut_off_late_nodes(id, &late_nodes, observer);
            if self.changes.get(id).kind == ChangeKind::KeyRotation {
                self.rotations.accept_one_sided_confirmations(id, &self.common);
                self.probe_unconfirmed_nodes(id, observer);
            }
        }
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

    fn cut_off_late_nodes(
        &mut self,
        id: ChangeId,
        late_nodes: &RoaringBitmap,
        observer: &mut dyn Observer,
    ) {
        let is_held = late_nodes.len() > MASS_CUT_OFF_COUNT
            && late_nodes.len() * 2 > self.common.members.active().len()
            && !self.changes.get(id).is_cut_off_approved;
        let was_held = self.changes.set_cut_off_held(id, is_held);
        if !is_held {
            let node_ids: Vec<_> = iter_ids(late_nodes).collect();
            self.cut_off_nodes(&node_ids, CutOffReason::Deadline(id), observer);
            let names = node_ids.iter().map(|&node_id| self.common.members[node_id].name().clone());
            self.changes.record_cut_offs(id, names);
        } else if !was_held {
            let count = late_nodes.len();
            let message = format!("the deadline of change {id} would cut off {count} nodes");
            self.log_event(EventKind::CutOffHeld, Some(id), message);
        }
    }
}
