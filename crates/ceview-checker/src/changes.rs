//! The operator's side of a history: which changes were saved, and when each was seen in each state.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::report::{Findings, Promise};
use crate::restore::Restore;
use crate::stage::{KEEP_RULES, Stage, collect_steps};
use crate::{
    Action, ChangeId, ChangeKind, ChangeState, Event, History, NodeIndex, ObservedChange, Outcome,
    RequestId, Timestamp,
};

pub(crate) struct Change<'a> {
    pub id: ChangeId,
    pub request: RequestId,
    pub action: &'a Action,
    /// The part of the policy that a rule change replaces. It is empty for `main`.
    pub part: &'a str,
    pub requested_at: Timestamp,
    pub saved_at: Timestamp,
    /// When the request would have been sent, had the cluster not held up an earlier one.
    pub due_at: Timestamp,
    /// The change may wait for its operator until this time.
    pub approved_at: Timestamp,
    pub cut_off_approved_at: Timestamp,
    /// For a staged renumber: when each node's switch was first requested, and when it was enforced.
    pub advances: Option<BTreeMap<NodeIndex, (Timestamp, Timestamp)>>,
    /// For a staged rule change. The other fields then describe its last step.
    pub stage: Option<Stage<'a>>,
    /// When an abort was requested, and when it was saved.
    pub abort: Option<(Timestamp, Timestamp)>,
    pub generation: Option<u64>,
    /// A rule change that is complete, although the API never called it enforced.
    pub is_overdue: bool,
    /// The start, the end and the result of each read.
    reads: Vec<(Timestamp, Timestamp, ChangeState)>,
}

impl Change<'_> {
    pub fn get_kind(&self) -> ChangeKind {
        match self.action {
            Action::ApplyPolicy { .. } => ChangeKind::Policy,
            Action::Renumber { .. } => ChangeKind::Renumber,
            Action::RotateKeys { .. } => ChangeKind::KeyRotation,
            _ => ChangeKind::Revocation,
        }
    }

    fn start_at_last_step(&mut self, findings: &mut Findings) {
        let Some(stage) = &self.stage else { return };
        let Some((saved_at, step)) = stage.find_last_step() else {
            return findings.add(Promise::Run, || format!("change={} is still staged", self.id));
        };
        (self.requested_at, self.due_at) = (step.requested_at, step.requested_at);
        (self.saved_at, self.abort) = (saved_at, None);
        if !step.is_advanced {
            self.action = &KEEP_RULES;
        }
    }

    pub fn has_retags(&self) -> bool {
        matches!(self.action, Action::ApplyPolicy { retags, .. } if !retags.is_empty())
    }

    /// Returns whether the rule change `later` can have to wait for this one (R9).
    pub fn may_hold(&self, later: &Change) -> bool {
        self.part == later.part
            || self.has_retags()
            || later.has_retags()
            || self.id == Restore::CHANGE_ID
    }

    pub fn get_last_state(&self) -> Option<ChangeState> {
        self.reads.iter().map(|read| read.2).max()
    }

    /// Returns a time by which the change had reached `state`. `Aborted` implies no other state.
    pub fn find_time_of(&self, state: ChangeState) -> Option<Timestamp> {
        let implies = |seen| seen == state || (seen > state && seen != ChangeState::Aborted);
        self.reads.iter().find(|read| implies(read.2)).map(|read| read.1)
    }

    /// Returns a time by which the change was complete or aborted.
    pub fn find_end(&self) -> Option<Timestamp> {
        self.reads.iter().find(|read| read.2 >= ChangeState::Complete).map(|read| read.1)
    }

    /// Returns the latest time at which the change had certainly not reached `state`.
    pub fn get_last_time_before(&self, state: ChangeState) -> Timestamp {
        let earlier = self.reads.iter().filter(|read| read.2 < state);
        earlier.fold(self.requested_at, |latest, read| latest.max(read.0))
    }

    pub fn is_aborted(&self) -> bool {
        self.get_last_state() == Some(ChangeState::Aborted)
    }

    /// Returns the earliest time at which the change may cut a node off (R18). Only a deadline that
    /// an operator gave or left at its default does, and not while the change waits for approval.
    pub fn get_deadline(&self, default: Duration) -> Timestamp {
        if self.id == Restore::CHANGE_ID {
            return Timestamp::MAX;
        }
        let duration = self.get_deadline_duration(default);
        let first = self.requested_at + duration;
        let restarted = self.abort.filter(|abort| abort.1 < first).map(|abort| abort.0 + duration);
        restarted.unwrap_or(first).max(self.approved_at)
    }

    /// Returns the latest possible deadline of a change that had started by `start`.
    pub fn get_latest_deadline(&self, start: Timestamp, default: Duration) -> Timestamp {
        self.abort.map_or(start, |abort| abort.1) + self.get_deadline_duration(default)
    }

    fn get_deadline_duration(&self, default: Duration) -> Duration {
        let deadline = match *self.action {
            Action::ApplyPolicy { deadline, .. }
            | Action::Renumber { deadline, .. }
            | Action::RotateKeys { deadline, .. } => deadline,
            _ => None,
        };
        deadline.unwrap_or(default)
    }
}

#[derive(Default)]
pub(crate) struct Changes<'a> {
    pub saved: BTreeMap<ChangeId, Change<'a>>,
    /// When each node was first named by a saved `Revoke` or `ConfirmDown` request.
    pub revoked_at: BTreeMap<NodeIndex, Timestamp>,
    pub confirmed_down_at: BTreeMap<NodeIndex, Timestamp>,
}

impl<'a> Changes<'a> {
    /// Collects the changes, and checks P1 for them: none is lost, reordered or saved twice.
    pub fn collect(history: &'a History, findings: &mut Findings) -> Self {
        let mut changes = Self::default();
        changes.add_requests(history, findings);
        let mut last_full_list = Timestamp::MIN;
        for &(time, ref event) in &history.events {
            let Event::Observed { read_started_at, changes: observed, is_full_list } = event else {
                continue;
            };
            for change in observed {
                changes.add_read(history, (*read_started_at, time), change, findings);
            }
            if *is_full_list {
                last_full_list = *read_started_at;
                changes.check_full_list(history, *read_started_at, observed, findings);
            }
        }
        if changes.saved.values().any(|change| change.saved_at > last_full_list) {
            findings.add(Promise::Run, || "no full list of changes follows the last save".into());
        }
        changes.check_order(findings);
        changes.saved.values_mut().for_each(|change| change.start_at_last_step(findings));
        changes
    }

    pub fn iter_kind(&self, kind: ChangeKind) -> impl Iterator<Item = &Change<'a>> {
        self.saved.values().filter(move |change| change.get_kind() == kind)
    }

    fn add_requests(&mut self, history: &'a History, findings: &mut Findings) {
        let (mut requests, mut steps) = (BTreeMap::new(), collect_steps(history));
        let (mut due_times, mut held_requests) = (BTreeMap::new(), BTreeSet::new());
        let (mut follow_ups, mut parts) = (Vec::new(), BTreeMap::new());
        let (mut staged_requests, mut advances) =
            (BTreeSet::new(), BTreeMap::<_, BTreeMap<_, _>>::new());
        for &(time, ref event) in &history.events {
            match event {
                Event::Requested { request, action } => {
                    requests.entry(*request).or_insert((time, &**action, None));
                }
                Event::Due { request } => drop(due_times.insert(*request, time)),
                Event::InPart { request, part } => drop(parts.insert(*request, &**part)),
                Event::NeedsApproval { request } => drop(held_requests.insert(*request)),
                Event::Staged { request } => drop(staged_requests.insert(*request)),
                Event::Advanced { change, requested_at, nodes } => {
                    let times = advances.entry(*change).or_default();
                    for &node in nodes {
                        times.entry(node).or_insert((*requested_at, time));
                    }
                }
                Event::Replied { request, outcome } => match requests.get_mut(request) {
                    Some((_, _, Some((_, first)))) if *first == outcome => {}
                    Some((_, _, Some((_, first)))) => findings.add(Promise::P1, || {
                        format!("request={request} was answered {first:?}, and then {outcome:?}")
                    }),
                    Some((_, _, reply)) => *reply = Some((time, outcome)),
                    None => findings.add(Promise::Run, || format!("request={request} is unknown")),
                },
                _ => {}
            }
        }
        for (request, (requested_at, action, reply)) in requests {
            let Some((saved_at, outcome)) = reply else {
                findings.add(Promise::Run, || format!("request={request} has no definite answer"));
                continue;
            };
            let &Outcome::Saved(id) = outcome else { continue };
            match *action {
                Action::Abort(id) | Action::ApproveRetire(id) | Action::ApproveCutOff(id) => {
                    follow_ups.push((id, action, requested_at, saved_at));
                    continue;
                }
                Action::ConfirmDown(node) => {
                    self.confirmed_down_at.entry(node).or_insert(requested_at);
                    continue;
                }
                Action::Revoke(node) => drop(self.revoked_at.entry(node).or_insert(requested_at)),
                _ => {}
            }
            let Some(id) = id else { continue };
            let (generation, reads) =
                ((id == Restore::CHANGE_ID).then_some(Restore::GENERATION), Vec::new());
            let change = Change {
                id,
                request,
                action,
                part: parts.get(&request).copied().unwrap_or_default(),
                requested_at,
                saved_at,
                due_at: due_times.get(&request).copied().unwrap_or(requested_at),
                approved_at: if held_requests.contains(&request) {
                    Timestamp::MAX
                } else {
                    Timestamp::MIN
                },
                cut_off_approved_at: Timestamp::MAX,
                advances: staged_requests
                    .contains(&request)
                    .then(|| advances.remove(&id).unwrap_or_default()),
                stage: steps.remove(&id).map(|steps| Stage { action, steps }),
                abort: None,
                generation,
                is_overdue: false,
                reads,
            };
            if let Some(other) = self.saved.insert(id, change) {
                findings.add(Promise::P1, || {
                    format!("change={id} answers request={} and request={request}", other.request)
                });
            }
        }
        for (id, action, requested_at, saved_at) in follow_ups {
            let Some(change) = self.saved.get_mut(&id) else { continue };
            if let Action::Abort(_) = action {
                change.abort.get_or_insert((requested_at, saved_at));
            }
            match action {
                Action::ApproveCutOff(_) => change.cut_off_approved_at = saved_at,
                _ => change.approved_at = change.approved_at.min(saved_at),
            }
        }
    }

    fn add_read(
        &mut self,
        history: &History,
        (start, end): (Timestamp, Timestamp),
        observed: &ObservedChange,
        findings: &mut Findings,
    ) {
        let &ObservedChange { id, kind, mut state, generation, is_enforced } = observed;
        let Some(change) = self.saved.get_mut(&id) else {
            if kind != ChangeKind::KeyRotation || !history.run.has_automatic_rotation {
                findings.add(Promise::P1, || {
                    format!("change={id} ({kind}) answers no request: one was saved twice")
                });
            }
            return;
        };
        if let Some(stage) = &change.stage {
            let Some((_, last)) =
                stage.find_last_step().filter(|it| Some(it.1.generation) == generation)
            else {
                return;
            };
            let unexpected =
                if last.is_advanced { ChangeState::Aborted } else { ChangeState::Complete };
            if state == unexpected {
                findings
                    .add(Promise::P1, || format!("change={id} is {state}, unlike its last step"));
            }
            // Its state stays `enforced` from an earlier step.
            state = match state {
                ChangeState::Aborted => ChangeState::Complete,
                ChangeState::Enforced if !is_enforced => ChangeState::Running,
                state => state,
            };
        }
        let is_regression = |earlier: ChangeState| {
            state < earlier || (earlier == ChangeState::Complete && state == ChangeState::Aborted)
        };
        if let Some(read) = change.reads.iter().find(|read| read.1 < start && is_regression(read.2))
        {
            findings.add(Promise::P1, || format!("change={id} was {}, and later {state}", read.2));
        }
        if matches!(kind, ChangeKind::Policy | ChangeKind::Revocation)
            && let Some(generation) = generation
            && let Some(earlier) = change.generation.replace(generation)
            && earlier != generation
        {
            findings.add(Promise::P1, || {
                format!("change={id} had generation={earlier}, and later generation={generation}")
            });
        }
        change.is_overdue |=
            kind == ChangeKind::Policy && state == ChangeState::Complete && !is_enforced;
        // Of several reads with one result, only the first end and the last start matter.
        match change.reads.iter_mut().find(|read| read.2 == state) {
            Some(read) => read.0 = read.0.max(start),
            None => change.reads.push((start, end, state)),
        }
    }

    fn check_full_list(
        &self,
        history: &History,
        start: Timestamp,
        list: &[ObservedChange],
        findings: &mut Findings,
    ) {
        let mut listed: Vec<_> = list.iter().map(|change| change.id).collect();
        listed.sort_unstable();
        for change in self.saved.values().filter(|change| change.saved_at < start) {
            let is_hidden = history.restore.as_ref().is_some_and(|it| it.hides_change(change.id));
            if listed.binary_search(&change.id).is_err() && !is_hidden {
                findings
                    .add(Promise::P1, || format!("change={} was saved, and is lost", change.id));
            }
        }
    }

    fn check_order(&self, findings: &mut Findings) {
        let mut last_requested: Option<&Change> = None;
        for change in self.saved.values() {
            if let Some(lower) = last_requested.filter(|lower| change.saved_at < lower.requested_at)
            {
                findings.add(Promise::P1, || {
                    format!("change={} was saved before change={} was sent", change.id, lower.id)
                });
            }
            if last_requested.is_none_or(|last| last.requested_at < change.requested_at) {
                last_requested = Some(change);
            }
        }
    }
}
