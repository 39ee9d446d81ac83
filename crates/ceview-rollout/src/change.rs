//! What every change has, whatever its kind: an ID, a state and a deadline.

mod deadlines;
mod enforcement;
mod missing_keys;
mod responsiveness;

use std::collections::BTreeSet;
use std::sync::Arc;

use ceview_model::{ChangeId, Generation};
use derive_more::Display;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

pub(crate) use self::deadlines::{Deadlines, NO_DEADLINE};
pub(crate) use self::enforcement::Enforcements;
pub(crate) use self::responsiveness::{get_response_timeout, get_silence_start};
use crate::common::Common;
use crate::invariant::ensure;
use crate::{ClusterTime, InvariantError, PartName, Refusal};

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
    #[display("adoption")]
    Adoption,
    /// The start or the end of an access grant.
    #[display("access")]
    Access,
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
    /// The generation that started the change, or the latest step of a staged rule change.
    pub generation: Option<Generation>,
    /// How many nodes that generation affected or a rotation selected, offline ones included.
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
    /// The reason that the operator gave.
    #[serde(with = "ceview_model::encoding::added")]
    pub message: Option<SmolStr>,
    /// The names of the nodes that the deadline has cut off.
    #[serde(with = "ceview_model::encoding::added")]
    pub cut_off_nodes: BTreeSet<SmolStr>,
    /// Set on a queued rule change that a later one skipped. It ends as `Aborted`.
    #[serde(with = "ceview_model::encoding::added")]
    pub skip: Option<Skip>,
    /// The part whose queue and history have this rule change. It is `main` for the other kinds.
    #[serde(with = "ceview_model::encoding::added")]
    pub part: PartName,
}

/// No node has had the rules of a change, because a later one left the queue in its place (R9).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Skip {
    /// The change that started.
    pub successor_id: ChangeId,
    /// Its rules lack one that the skipped change added, or allow a flow that it removed.
    pub is_undone: bool,
}

impl Change {
    /// A change that no operator submitted has none, until an operator sets one (R18).
    pub fn has_deadline(&self) -> bool {
        self.deadline < ClusterTime::default() + NO_DEADLINE
    }
}

/// The change IDs that each recovery epoch reserves.
const CHANGES_PER_EPOCH: u64 = 100_000;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ChangeLog {
    all: imbl::OrdMap<ChangeId, Arc<Change>>,
    /// The changes that are neither complete nor aborted.
    open: BTreeSet<ChangeId>,
    /// A history that a restore lost may have used the IDs before this one.
    #[serde(with = "ceview_model::encoding::added")]
    min_next_id: ChangeId,
}

impl ChangeLog {
    pub fn find(&self, id: ChangeId) -> Result<&Change, Refusal> {
        self.all.get(&id).map(Arc::as_ref).ok_or_else(|| {
            Refusal::not_found(format!("there is no change {id}"))
                .with_help("`ceview change list` prints the IDs")
        })
    }

    pub fn find_open(&self, id: ChangeId) -> Result<&Change, Refusal> {
        let change = self.find(id)?;
        if change.state >= ChangeState::Complete {
            return Err(Refusal::conflict(format!("change {id} is already {}", change.state)));
        }
        Ok(change)
    }

    pub fn get(&self, id: ChangeId) -> &Change {
        &self.all[&id]
    }

    pub fn get_next_id(&self) -> ChangeId {
        ChangeId(self.all.get_max().map_or(1, |(newest, _)| newest.0 + 1)).max(self.min_next_id)
    }

    /// Continues with the IDs of `epoch`, so that an ID which an operator holds from any earlier
    /// epoch names no other change (R21).
    pub fn skip_to_epoch(&mut self, epoch: u64) {
        let (first_id, ChangeId(next_id)) = (epoch * CHANGES_PER_EPOCH + 1, self.get_next_id());
        self.min_next_id =
            ChangeId(if first_id > next_id { first_id } else { next_id + CHANGES_PER_EPOCH });
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &Change> {
        self.all.values().map(Arc::as_ref)
    }

    pub fn iter_open(&self) -> impl DoubleEndedIterator<Item = &Change> {
        self.open.iter().map(|&id| self.get(id))
    }

    /// Records a queued change.
    pub fn insert(
        &mut self,
        kind: ChangeKind,
        actor: &SmolStr,
        description: String,
        deadline: ClusterTime,
        unix_ms: u64,
    ) -> ChangeId {
        let id = self.get_next_id();
        let change = Change {
            id,
            kind,
            state: ChangeState::Queued,
            actor: actor.clone(),
            description,
            generation: None,
            audience_count: 0,
            deadline,
            is_aborting: false,
            is_cut_off_held: false,
            is_cut_off_approved: false,
            saved_unix_ms: unix_ms,
            started_unix_ms: None,
            enforced_unix_ms: None,
            ended_unix_ms: None,
            cut_off_nodes: BTreeSet::new(),
            message: None,
            skip: None,
            part: PartName::MAIN,
        };
        self.all.insert(id, Arc::new(change));
        self.open.insert(id);
        id
    }

    /// Deletes the oldest ended change if there are too many changes, and returns its ID.
    pub fn evict_oldest(&mut self) -> Option<ChangeId> {
        if self.all.len() <= MAX_CHANGE_COUNT {
            return None;
        }
        let oldest = *self.all.keys().find(|id| !self.open.contains(id))?;
        self.all.remove(&oldest);
        Some(oldest)
    }

    pub fn mark_started(&mut self, id: ChangeId, generation: Generation, common: &Common) {
        let change = self.get_mut(id);
        change.generation = Some(generation);
        change.audience_count = common.generations.get_pending(generation).len();
        change.started_unix_ms = Some(common.clock.unix_ms());
        change.state = ChangeState::Running;
    }

    pub fn mark_step_started(&mut self, id: ChangeId, generation: Generation, common: &Common) {
        let change = self.get_mut(id);
        (change.generation, change.enforced_unix_ms) = (Some(generation), None);
        change.audience_count = common.generations.get_pending(generation).len();
    }

    pub fn set_audience_count(&mut self, id: ChangeId, count: u64) {
        self.get_mut(id).audience_count = count;
    }

    /// Returns whether the state advanced. That of a complete change does not.
    pub fn mark_enforced(&mut self, id: ChangeId, unix_ms: u64) -> bool {
        let change = self.get_mut(id);
        change.enforced_unix_ms = Some(unix_ms);
        let has_advanced = change.state < ChangeState::Enforced && !change.is_aborting;
        if has_advanced {
            change.state = ChangeState::Enforced;
        }
        has_advanced
    }

    pub fn mark_ended(&mut self, id: ChangeId, unix_ms: u64) {
        self.open.remove(&id);
        let change = self.get_mut(id);
        change.ended_unix_ms = Some(unix_ms);
        change.is_cut_off_held = false;
        change.state =
            if change.is_aborting { ChangeState::Aborted } else { ChangeState::Complete };
    }

    /// Sets the message of every change from `first_id` on.
    pub fn set_message_from(&mut self, first_id: ChangeId, message: &SmolStr) {
        for id in Vec::from_iter(self.all.range(first_id..).map(|(&id, _)| id)) {
            self.get_mut(id).message = Some(message.clone());
        }
    }

    pub fn set_part(&mut self, id: ChangeId, part: PartName) {
        self.get_mut(id).part = part;
    }

    pub fn mark_skipped(&mut self, id: ChangeId, skip: Skip) {
        let change = self.get_mut(id);
        (change.skip, change.is_aborting) = (Some(skip), true);
    }

    pub fn mark_aborting(&mut self, id: ChangeId) {
        self.get_mut(id).is_aborting = true;
    }

    pub fn approve_cut_off(&mut self, id: ChangeId) -> Result<(), Refusal> {
        self.find_open(id)?;
        self.get_mut(id).is_cut_off_approved = true;
        Ok(())
    }

    pub fn set_deadline(&mut self, id: ChangeId, deadline: ClusterTime) {
        let change = self.get_mut(id);
        (change.deadline, change.is_cut_off_held) = (deadline, false);
    }

    pub fn record_cut_offs(&mut self, id: ChangeId, names: impl Iterator<Item = SmolStr>) {
        self.get_mut(id).cut_off_nodes.extend(names);
    }

    /// Returns the previous value.
    pub fn set_cut_off_held(&mut self, id: ChangeId, is_held: bool) -> bool {
        std::mem::replace(&mut self.get_mut(id).is_cut_off_held, is_held)
    }

    fn get_mut(&mut self, id: ChangeId) -> &mut Change {
        Arc::make_mut(self.all.get_mut(&id).expect("open changes are retained"))
    }

    pub fn check_invariants(&self) -> Result<(), InvariantError> {
        let open = self.iter().filter(|it| it.state < ChangeState::Complete).map(|it| &it.id);
        ensure!(open.eq(&self.open), "open={:?} differs from the states", self.open);
        Ok(())
    }
}
