//! P6 and R18: a change stays open only while something excuses that, and never long past its
//! deadline.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use super::Context;
use crate::changes::Change;
use crate::liveness::HEARTBEAT_TIMEOUT;
use crate::node::Credential;
use crate::report::{Findings, Promise};
use crate::restore::Restore;
use crate::{Action, ChangeKind, ChangeState, FaultKind, NodeIndex, Timestamp};

/// A deadline that would cut off more nodes, and over half of the fleet, waits for the operator.
const MAX_UNAPPROVED_CUT_OFF_COUNT: usize = 100;

pub(super) fn check_progress(context: &Context, findings: &mut Findings) {
    check_rule_progress(context, findings);
    for change in context.changes.saved.values() {
        if let Some(subjects) = context.list_subjects(change) {
            check_transition_progress(context, change, &subjects, findings);
        }
    }
}

/// Checks that rule changes start and complete in time (R8, R9).
fn check_rule_progress(context: &Context, findings: &mut Findings) {
    let history = context.history;
    // For the newest change of each part, and of those that concern all parts: until when it or an earlier
    // one was open, and until when one was queued.
    let mut holds: BTreeMap<Option<&str>, (&Change, [Timestamp; 2])> = BTreeMap::new();
    for (change, effect) in context.versions.rule_changes.iter().zip(&context.reference.effects) {
        let earlier = holds.values().filter(|hold| hold.0.may_hold(change)).map(|hold| hold.1);
        let [held_until, queued_until] =
            earlier.fold([Timestamp::MIN; 2], |max, it| [max[0].max(it[0]), max[1].max(it[1])]);
        if change.id == Restore::CHANGE_ID {
            // Nothing is complete while any node may still run the lost history (R21).
            let nodes = 0..history.nodes.len() as NodeIndex;
            let held_until = nodes
                .map(|node| find_release(context, node, change.saved_at))
                .fold(change.saved_at, Timestamp::max);
            holds = [(None, (*change, [held_until, queued_until]))].into();
            continue;
        }
        let queued_at = change.get_last_time_before(ChangeState::Running);
        if matches!(change.action, Action::ApplyPolicy { is_overlapping: true, .. })
            && queued_at > change.saved_at.max(queued_until)
        {
            findings
                .add(Promise::P6, || format!("change={} was queued despite overlap", change.id));
        }
        // The controllers' clock counts whole milliseconds, from the entry that saved the change.
        let earliest_end =
            change.requested_at + history.run.step_timeout - Duration::from_millis(1);
        if change.is_overdue && change.find_time_of(ChangeState::Complete) < Some(earliest_end) {
            findings.add(Promise::P5, || {
                format!("change={} was complete before it was enforced or overdue", change.id)
            });
        }
        let started_at = change.find_time_of(ChangeState::Running).unwrap_or(Timestamp::MAX);
        let start = change.saved_at.max(started_at.min(held_until));
        // Two nodes that are cut off keep their flow, so the deadline does not release them.
        let get_release = |node| find_release(context, node, start);
        let pair_releases = effect.removals.iter().map(|ends| find_last_pair(ends, get_release));
        let released_at = pair_releases.fold(held_until, Timestamp::max);
        check_excuses(context, change, Vec::from_iter([Timestamp::MIN..released_at]), findings);
        let held_until = held_until.max(change.find_end().unwrap_or(Timestamp::MAX));
        let key = (!change.has_retags()).then_some(change.part);
        holds.insert(key, (change, [held_until, queued_until.max(started_at)]));
    }
}

/// Checks a rotation, renumber or revocation of `subjects`. It may stay open while one of them or
/// of their peers is away, while it makes progress, or while it waits for the operator.
fn check_transition_progress(
    context: &Context,
    change: &Change,
    subjects: &[NodeIndex],
    findings: &mut Findings,
) {
    let history = context.history;
    let limit = match change.get_kind() {
        ChangeKind::Revocation => Timestamp::MAX,
        _ => get_cut_off_limit(context, change, change.saved_at),
    };
    let mut excuses = Vec::from_iter([Timestamp::MIN..change.approved_at]);
    for &node in &context.gating_nodes[&change.id] {
        excuses.extend(list_absences(context, node).map(|it| it.start..it.end.min(limit)));
    }
    if let Some(credential) = Credential::from_kind(change.get_kind()) {
        let steps =
            subjects.iter().flat_map(|&node| history.get_node(node).iter_values(credential));
        excuses.extend(steps.filter(|step| step.0 < limit).map(|step| step.0..step.0));
    }
    check_excuses(context, change, excuses, findings);
}

/// Reports `change` if it was open throughout an interval that suffices to end it and that meets
/// none of `excuses`.
fn check_excuses(
    context: &Context,
    change: &Change,
    mut excuses: Vec<Range<Timestamp>>,
    findings: &mut Findings,
) {
    let (history, timing) = (context.history, &context.history.timing);
    let Some(state) = change.get_last_state() else { return };
    let drain = timing.drain * u32::from(change.get_kind() == ChangeKind::Renumber);
    let timeout = history.run.recovery_timeout + timing.step_timeout + drain;
    excuses.extend(history.faults.iter().filter_map(|fault| match fault.kind {
        FaultKind::ControllerMajority => Some(fault.start..fault.end),
        FaultKind::ControllerMinority => {
            Some(fault.start..fault.end.min(fault.start + HEARTBEAT_TIMEOUT))
        }
        _ => None,
    }));
    excuses.sort_unstable_by_key(|excuse| excuse.start);
    let due_at = excuses.iter().fold(change.saved_at + timeout, |due_at, excuse| {
        if excuse.start <= due_at { due_at.max(excuse.end + timeout) } else { due_at }
    });
    let seen_at = change.get_last_time_before(ChangeState::Complete);
    // A node that is away holds up `complete`, but not `enforced`.
    let is_stuck_running = state == ChangeState::Running
        && change.get_kind() != ChangeKind::Revocation
        && seen_at > change.saved_at.max(change.approved_at) + history.run.recovery_timeout;
    if is_stuck_running || change.find_end().unwrap_or(seen_at) > due_at {
        findings.add(Promise::P6, || {
            let (id, due) = (change.id, history.format_time(due_at));
            match change.find_end().map(|time| history.format_time(time)) {
                Some(end) => format!("change={id} ended at {end}, but nothing held it past {due}"),
                None => format!("change={id} is still {state} at the end"),
            }
        });
    }
}

/// Iterates over the times in which a fault keeps `node` from the controllers while it is leased.
fn list_absences(context: &Context, node: NodeIndex) -> impl Iterator<Item = Range<Timestamp>> {
    let history = context.history;
    let confirmed_down_at = context.changes.confirmed_down_at.get(&node).copied();
    history.iter_faults(node).filter(|fault| fault.blocks_control()).map(move |fault| {
        let confirmed_at = confirmed_down_at.filter(|&time| time > fault.start);
        let lease_end = history.get_latest_lease_end(fault.start);
        fault.start..confirmed_at.into_iter().fold(fault.end.min(lease_end), Timestamp::min)
    })
}

/// Returns the end of the absences that can keep `node` from acknowledging what starts at `start`.
fn find_release(context: &Context, node: NodeIndex, start: Timestamp) -> Timestamp {
    let timeout = context.history.run.recovery_timeout;
    list_absences(context, node).fold(start, |release, absence| {
        if absence.start <= release + timeout { release.max(absence.end) } else { release }
    })
}

/// One end closes a flow (R8). Returns when each pair of two different nodes, one from each of
/// `ends`, has an end whose time has come.
fn find_last_pair(
    ends: &[Vec<NodeIndex>; 2],
    get_time: impl Fn(NodeIndex) -> Timestamp,
) -> Timestamp {
    let [sources, destinations] = ends.each_ref().map(|nodes| {
        let times = nodes.iter().map(|&node| (get_time(node), Some(node)));
        times.fold([(Timestamp::MIN, None); 2], |[last, second], entry| {
            [last.max(entry), second.max(last.min(entry))]
        })
    });
    let pairs = sources.into_iter().flat_map(|source| destinations.map(|other| (source, other)));
    let times = pairs.filter(|(a, b)| a.1 != b.1).map(|(a, b)| a.0.min(b.0));
    times.max().unwrap_or(Timestamp::MIN)
}

/// Returns when `change`, which had started by `start`, must have cut off the nodes that it awaits.
pub(super) fn get_cut_off_limit(context: &Context, change: &Change, start: Timestamp) -> Timestamp {
    let history = context.history;
    let deadline =
        change.get_latest_deadline(start, history.timing.max_lease).max(change.approved_at);
    let limit = history.postpone_for_controller_faults(start, deadline + history.timing.grace);
    if limit >= history.draining {
        return limit;
    }
    let nodes = 0..history.nodes.len() as NodeIndex;
    let absent_count = nodes.filter(|&node| !history.is_live(node, deadline, limit)).count();
    let needs_approval = absent_count > MAX_UNAPPROVED_CUT_OFF_COUNT.max(history.nodes.len() / 2);
    if needs_approval { limit.max(change.cut_off_approved_at) } else { limit }
}
