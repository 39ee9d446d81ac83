//! What every change has, whatever its kind: an ID, a state and a deadline.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use ceview_model::{ChangeId, Generation};
use derive_more::Display;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::{ClusterTime, EventKind, Mesh, Refusal};

const MAX_CHANGE_COUNT: usize = 20_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Display, Serialize, Deserialize)]
pub enum ChangeKind {
    #[display("policy")]
    Policy,
    #[display("renumber")]
    Renumber,
    #[display("key_rotation")]
    KeyRotation,
    #[display("revocation")]
    Revocation,
}

/// States only advance, in this order. `Complete` and `Aborted` are final.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Display, Serialize, Deserialize,
)]
pub enum ChangeState {
    #[display("queued")]
    Queued,
    #[display("running")]
    Running,
    #[display("enforced")]
    Enforced,
    #[display("complete")]
    Complete,
    #[display("aborted")]
    Aborted,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    pub id: ChangeId,
    pub kind: ChangeKind,
    pub state: ChangeState,
    pub actor: SmolStr,
    pub description: String,
    /// The generation that started the change.
    pub generation: Option<Generation>,
    /// How many nodes that generation affected, offline ones included.
    pub audience_count: u64,
    pub deadline: ClusterTime,
    /// The change is being undone, and ends as `Aborted`.
    pub is_aborting: bool,
    /// The deadline would cut off most of the fleet, and waits for `Action::ApproveCutOff`.
    pub is_cut_off_held: bool,
    pub is_cut_off_approved: bool,
    pub saved_unix_ms: u64,
    pub started_unix_ms: Option<u64>,
    /// Later than `ended_unix_ms` on a rule change that completed past a silent node (R8).
    pub enforced_unix_ms: Option<u64>,
    pub ended_unix_ms: Option<u64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ChangeLog {
    all: imbl::OrdMap<ChangeId, Arc<Change>>,
    pub open: BTreeSet<ChangeId>,
}

impl ChangeLog {
    pub fn get(&self, id: ChangeId) -> &Change {
        &self.all[&id]
    }

    pub fn get_mut(&mut self, id: ChangeId) -> &mut Change {
        Arc::make_mut(self.all.get_mut(&id).expect("open changes are retained"))
    }
}

impl Mesh {
    pub fn get_change(&self, id: ChangeId) -> Result<&Change, Refusal> {
        self.changes.all.get(&id).map(Arc::as_ref).ok_or_else(|| {
            Refusal::not_found(format!("there is no change {id}"))
                .with_help("`ceview change list` prints the IDs")
        })
    }

    /// Iterates over the retained changes, oldest first.
    pub fn iter_changes(&self) -> impl DoubleEndedIterator<Item = &Change> {
        self.changes.all.values().map(Arc::as_ref)
    }

    pub fn iter_open_changes(&self) -> impl DoubleEndedIterator<Item = &Change> {
        self.changes.open.iter().map(|&id| self.changes.get(id))
    }

    pub(crate) fn get_open_change(&self, id: ChangeId) -> Result<&Change, Refusal> {
        let change = self.get_change(id)?;
        if change.state >= ChangeState::Complete {
            return Err(Refusal::conflict(format!("change {id} is already {}", change.state)));
        }
        Ok(change)
    }

    /// Records a queued change and its audit entry.
    pub(crate) fn save_change(
        &mut self,
        kind: ChangeKind,
        actor: &SmolStr,
        description: String,
        deadline: Option<Duration>,
    ) -> ChangeId {
        let id = ChangeId(self.changes.all.get_max().map_or(1, |(newest, _)| newest.0 + 1));
        self.log_event(
            EventKind::Audit { actor: actor.clone() },
            Some(id),
            None,
            description.clone(),
        );
        let change = Change {
            id,
            kind,
            state: ChangeState::Queued,
            actor: actor.clone(),
            description,
            generation: None,
            audience_count: 0,
            deadline: self.now() + deadline.unwrap_or(self.settings.offline_deadline),
            is_aborting: false,
            is_cut_off_held: false,
            is_cut_off_approved: false,
            saved_unix_ms: self.clock.unix_ms(),
            started_unix_ms: None,
            enforced_unix_ms: None,
            ended_unix_ms: None,
        };
        let changes = &mut self.changes;
        changes.all.insert(id, Arc::new(change));
        changes.open.insert(id);
        if changes.all.len() > MAX_CHANGE_COUNT
            && let Some(&oldest) = changes.all.keys().find(|id| !changes.open.contains(id))
        {
            changes.all.remove(&oldest);
            self.enforcements.remove(&oldest);
        }
        id
    }

    pub(crate) fn mark_started(&mut self, id: ChangeId, generation: Generation) {
        let change = self.changes.get_mut(id);
        change.generation = Some(generation);
        change.audience_count = self.log.get_pending(generation).len();
        change.started_unix_ms = Some(self.clock.unix_ms());
        self.advance_state(id, ChangeState::Running);
        self.track_enforcement(id);
    }

    /// A change that is being undone never becomes enforced.
    pub(crate) fn mark_enforced(&mut self, id: ChangeId) {
        let change = self.changes.get(id);
        if change.enforced_unix_ms.is_some() || change.is_aborting {
            return;
        }
        self.enforcements.remove(&id);
        let change = self.changes.get_mut(id);
        change.enforced_unix_ms = Some(self.clock.unix_ms());
        if change.state < ChangeState::Enforced {
            self.advance_state(id, ChangeState::Enforced);
        }
    }

    pub(crate) fn mark_ended(&mut self, id: ChangeId) {
        // Only a rule change can complete while a reachable node has not acknowledged it.
        if self.changes.get(id).kind != ChangeKind::Policy
            && self.enforcements.remove(&id).is_some()
        {
            self.mark_enforced(id);
        }
        self.changes.open.remove(&id);
        let change = self.changes.get_mut(id);
        change.ended_unix_ms = Some(self.clock.unix_ms());
        change.is_cut_off_held = false;
        let state = if change.is_aborting { ChangeState::Aborted } else { ChangeState::Complete };
        self.advance_state(id, state);
    }

    fn advance_state(&mut self, id: ChangeId, state: ChangeState) {
        self.changes.get_mut(id).state = state;
        let message = format!("change {id} is {state}");
        self.log_event(EventKind::ChangeState(state), Some(id), None, message);
    }
}
