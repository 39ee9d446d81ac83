//! Moves changes from state to state, and writes the events that record it.

use std::time::Duration;

use ceview_model::{ChangeId, Generation, NodeId};
use smol_str::SmolStr;

use crate::{Change, ChangeKind, Event, EventKind, Mesh, Refusal};

impl Mesh {
    pub fn get_change(&self, id: ChangeId) -> Result<&Change, Refusal> {
        self.changes.find(id)
    }

    /// Iterates over the retained changes, oldest first.
    pub fn iter_changes(&self) -> impl DoubleEndedIterator<Item = &Change> {
        self.changes.iter()
    }

    pub fn iter_open_changes(&self) -> impl DoubleEndedIterator<Item = &Change> {
        self.changes.iter_open()
    }

    /// Iterates over the retained audit entries, oldest first.
    pub fn iter_audit(&self) -> impl DoubleEndedIterator<Item = &Event> {
        self.events.iter_audit()
    }

    /// Iterates over the retained events after `sequence`, audit entries included, oldest first.
    pub fn iter_events_after(&self, sequence: u64) -> impl DoubleEndedIterator<Item = &Event> {
        self.events.iter_after(sequence)
    }

    /// Prepares a state that is restored at `unix_ms`. Call it before the restore logs any event.
    pub fn skip_lost_events(&mut self, unix_ms: u64) {
        self.events.skip_lost_sequences(self.get_next_epoch(unix_ms));
    }

    pub fn last_event_sequence(&self) -> u64 {
        self.events.last_sequence()
    }

    pub(super) fn log_event(&mut self, kind: EventKind, change: Option<ChangeId>, message: String) {
        self.events.push(self.common.clock.unix_ms(), kind, change, None, message);
    }

    pub(super) fn log_node_event(&mut self, kind: EventKind, node_id: NodeId, predicate: &str) {
        let name = self.common.members[node_id].name().clone();
        let message = format!("{name} {predicate}");
        self.events.push(self.common.clock.unix_ms(), kind, None, Some(name), message);
    }

    /// Records a queued change and its audit entry.
    pub(super) fn save_change(
        &mut self,
        kind: ChangeKind,
        actor: &SmolStr,
        description: String,
        deadline: Option<Duration>,
    ) -> ChangeId {
        let is_explicit = deadline.is_some();
        let duration = deadline.unwrap_or(self.settings().offline_deadline);
        let deadline = self.now() + duration;
        let unix_ms = self.common.clock.unix_ms();
        let id = self.changes.insert(kind, actor, description.clone(), deadline, unix_ms);
        self.log_event(EventKind::Audit { actor: actor.clone() }, Some(id), description);
        self.deadlines.restart(id, duration);
        if is_explicit {
            self.deadlines.mark_explicit(id);
        }
        if let Some(evicted) = self.changes.evict_oldest() {
            self.enforcements.remove(evicted);
            self.rotations.untrack_old_keys(evicted);
        }
        id
    }

    pub(super) fn mark_started(&mut self, id: ChangeId, generation: Generation) {
        self.changes.mark_started(id, generation, &self.common);
        self.enforcements.insert(id, &self.common);
        // No node could acknowledge a change while it was queued. An explicit deadline covers the queue.
        if !self.deadlines.is_explicit(id) {
            self.restart_deadline(id);
        }
        self.log_change_state(id);
    }

    /// Makes `generation` the one whose enforcement the staged rule change `id` reports (R38).
    pub(super) fn mark_step_started(&mut self, id: ChangeId, generation: Generation) {
        self.changes.mark_step_started(id, generation, &self.common);
        self.enforcements.remove(id);
        self.enforcements.insert(id, &self.common);
        self.deadlines.forget_departures(id);
        self.restart_deadline(id);
    }

    /// A change that is being undone never becomes enforced. A rule change gets the time of its abort's step.
    pub(super) fn mark_enforced(&mut self, id: ChangeId) {
        let change = self.changes.get(id);
        if change.enforced_unix_ms.is_some()
            || change.is_aborting && change.kind != ChangeKind::Policy
        {
            return;
        }
        // A later step of a staged rule change leaves the state as it is, but only an event ends a long poll.
        let is_later_step = change.kind == ChangeKind::Policy
            && change.state == crate::ChangeState::Enforced
            && !change.is_aborting;
        self.enforcements.remove(id);
        if self.changes.mark_enforced(id, self.common.clock.unix_ms()) || is_later_step {
            self.log_change_state(id);
        }
    }

    pub(super) fn mark_ended(&mut self, id: ChangeId) {
        // Only a rule change can complete while a reachable node has not acknowledged it.
        if self.changes.get(id).kind != ChangeKind::Policy && self.enforcements.remove(id) {
            self.mark_enforced(id);
        }
        self.deadlines.remove(id);
        self.changes.mark_ended(id, self.common.clock.unix_ms());
        self.log_change_state(id);
    }

    /// Updates the cohorts, and gives complete rule changes their `enforced` time.
    pub(super) fn advance_enforcements(&mut self) {
        self.enforcements.update_cohorts(&self.common);
        let mut abandoned_ids = Vec::new();
        for (id, is_abandoned) in self.enforcements.list_complete(&self.changes) {
            if self.enforcements.are_rules_enforced(id, true, &self.changes, &self.common) {
                self.mark_enforced(id);
            } else if is_abandoned {
                abandoned_ids.push(id);
            }
        }
        abandoned_ids.into_iter().for_each(|id| _ = self.enforcements.remove(id));
    }

    fn log_change_state(&mut self, id: ChangeId) {
        let &Change { state, skip, .. } = self.changes.get(id);
        let message = match skip.map(|it| it.successor_id) {
            Some(successor_id) => {
                format!("change {id} is {state}, because change {successor_id} skipped it")
            }
            None => format!("change {id} is {state}"),
        };
        self.log_event(EventKind::ChangeState(state), Some(id), message);
    }
}
