//! P6: every change takes effect on all of its live audience. Also measures how long that took.

use std::time::Duration;

use super::Context;
use crate::changes::Change;
use crate::node::{Credential, NodeHistory};
use crate::report::{Findings, Promise, to_millis};
use crate::{
    Action, ChangeKind, ChangeReport, ChangeState, FaultKind, History, NodeIndex, Report, Timestamp,
};

/// The nodes of a silent controller count as live for the heartbeat timeout of 10 s, less the age
/// of their last heartbeat report. After that, `enforced` does not wait for them.
const MIN_CONTROLLER_SILENCE: Duration = Duration::from_secs(9);

pub(super) fn check_completion(context: &Context, findings: &mut Findings, report: &mut Report) {
    let history = context.history;
    let rule_changes = context.versions.rule_changes.iter().copied();
    let renumbers = context.changes.iter_kind(ChangeKind::Renumber).enumerate();
    let rotations = context.changes.iter_kind(ChangeKind::KeyRotation);
    let audiences = (rule_changes.zip(context.reference.audiences.iter().cloned()))
        .chain(renumbers.map(|(index, change)| (change, context.plans.list_moved_nodes(index))))
        .chain(rotations.map(|change| match change.action {
            Action::RotateKeys { nodes: Some(nodes), .. } => (change, nodes.clone()),
            _ => (change, (0..history.nodes.len() as NodeIndex).collect()),
        }));
    for (change, mut audience) in audiences {
        audience.retain(|node| !context.changes.revoked_at.contains_key(node));
        check_stragglers(history, change, &audience, findings);
        if change.requested_at < history.steady {
            continue;
        }
        check_progress(history, change, findings);
        check_final_values(history, change, &audience, findings);
        let latencies = measure_audience(history, change, &audience, findings);
        report.changes.push(build_report(history, change, latencies));
    }
    report.changes.sort_by_key(|change| change.id);
    report.overdue_change_count =
        report.changes.iter().filter(|change| change.is_overdue).count() as u64;
}

fn get_credential(change: &Change) -> Option<Credential> {
    match change.get_kind() {
        ChangeKind::Renumber => Some(Credential::Address),
        ChangeKind::KeyRotation => Some(Credential::Key),
        _ => None,
    }
}

/// A change may stay open only for a fault, or for an operator who has to approve the retirement.
fn check_progress(history: &History, change: &Change, findings: &mut Findings) {
    let Some(state) = change.get_last_state() else { return };
    // The controllers' clock counts whole milliseconds, from the entry that saved the change.
    let earliest_end = change.requested_at + history.run.step_timeout - Duration::from_millis(1);
    if change.is_overdue && change.find_time_of(ChangeState::Complete) < Some(earliest_end) {
        findings.add(Promise::P5, || {
            format!("change={} was complete before it was enforced or overdue", change.id)
        });
    }
    let seen_at = change.get_last_time_before(ChangeState::Complete);
    let has_straggler = history
        .faults
        .iter()
        .any(|fault| fault.blocks_control() && fault.end + history.run.recovery_timeout > seen_at);
    let is_stuck = match state {
        ChangeState::Queued => !has_straggler,
        ChangeState::Running => {
            !has_straggler || seen_at > change.saved_at + history.run.recovery_timeout
        }
        ChangeState::Enforced => !has_straggler && change.get_kind() != ChangeKind::Renumber,
        ChangeState::Complete | ChangeState::Aborted => false,
    };
    if is_stuck {
        findings.add(Promise::P6, || format!("change={} is still {state} at the end", change.id));
    }
}

/// Checks that the nodes which are live at the end have caught up with a change that was enforced
/// without them.
fn check_stragglers(
    history: &History,
    change: &Change,
    audience: &[NodeIndex],
    findings: &mut Findings,
) {
    let (id, end) = (change.id, history.draining);
    let enforced_at = change.find_time_of(ChangeState::Enforced).filter(|_| !change.is_aborted());
    if enforced_at.is_none_or(|time| time + history.run.recovery_timeout > end) {
        return;
    }
    for &index in audience {
        let node = history.get_node(index);
        if node.declared_at < change.requested_at.max(history.steady)
            && get_credential(change)
                .is_none_or(|it| node.get_values(it, change.requested_at).is_some())
            && find_effect_time(node, change).is_none()
            && history.is_live(index, end, end)
        {
            findings.add(Promise::P6, || {
                format!("node={} is live at the end, but has missed change={id}", node.get_name())
            });
        }
    }
}

/// Checks that live nodes hold only the new value once a change is complete, and only the old one
/// some time after a renumber was aborted.
fn check_final_values(
    history: &History,
    change: &Change,
    audience: &[NodeIndex],
    findings: &mut Findings,
) {
    let Some(credential) = get_credential(change) else { return };
    let is_aborted = change.is_aborted();
    let state = if is_aborted { ChangeState::Aborted } else { ChangeState::Complete };
    let Some(final_at) =
        change.find_time_of(state).filter(|_| !is_aborted || credential == Credential::Address)
    else {
        return;
    };
    let final_at = final_at + history.clock_error;
    for &index in
        audience.iter().filter(|&&node| history.is_live(node, change.requested_at, final_at))
    {
        let node = history.get_node(index);
        let (Some((old, _)), Some((active, standby))) = (
            node.get_values(credential, change.requested_at),
            node.get_values(credential, final_at),
        ) else {
            continue;
        };
        let is_final =
            if is_aborted { active == old } else { active != old && standby != Some(old) };
        if !is_final && !is_controller_failing_over(history, final_at) {
            findings.add(Promise::P6, || {
                let (id, name) = (change.id, node.get_name());
                format!("change={id} is {state}, but the {credential} of node={name} is not final")
            });
        }
    }
}

fn is_controller_failing_over(history: &History, time: Timestamp) -> bool {
    history.faults.iter().filter(|fault| fault.kind == FaultKind::ControllerMinority).any(|fault| {
        let offline_from = fault.start + MIN_CONTROLLER_SILENCE;
        offline_from < fault.end
            && (offline_from..offline_from + history.run.recovery_timeout).contains(&time)
    })
}

/// Returns when `node` enforced the rules of `change`, or switched its address or key.
fn find_effect_time(node: &NodeHistory, change: &Change) -> Option<Timestamp> {
    let Some(credential) = get_credential(change) else {
        return node.find_time_of(change.generation?);
    };
    let (old, _) = node.get_values(credential, change.requested_at)?;
    let mut later = node.iter_values(credential).filter(|entry| entry.0 > change.requested_at);
    later.find(|entry| entry.1 != old).map(|entry| entry.0)
}

/// Returns the sorted latencies of the live nodes, and checks the API's claim of `enforced`.
fn measure_audience(
    history: &History,
    change: &Change,
    audience: &[NodeIndex],
    findings: &mut Findings,
) -> Vec<Duration> {
    let enforced_at = change.find_time_of(ChangeState::Enforced);
    // An overdue change claims nothing about live nodes, but they still have to apply it.
    let extension = history.run.recovery_timeout * u32::from(change.is_overdue);
    let mut latencies = Vec::new();
    for &index in audience {
        let node = history.get_node(index);
        let effect_at = find_effect_time(node, change);
        let is_live_until = |time| history.is_live(index, change.requested_at, time);
        let measured_at = effect_at.filter(|&time| is_live_until(time));
        latencies.extend(measured_at.map(|time| time.since(change.requested_at)));
        let Some(enforced_at) = enforced_at.filter(|&time| is_live_until(time + extension)) else {
            continue;
        };
        let (id, name) = (change.id, node.get_name());
        match effect_at {
            None => findings
                .add(Promise::P6, || format!("change={id} never took effect on node={name}")),
            Some(time)
                if time > enforced_at + extension + history.clock_error
                    && !is_controller_failing_over(history, enforced_at) =>
            {
                let delay = time.since(enforced_at);
                findings.add(Promise::P5, || {
                    format!(
                        "change={id} was enforced {delay:?} before it took effect on node={name}"
                    )
                });
            }
            Some(_) => {}
        }
    }
    latencies.sort_unstable();
    latencies
}

fn build_report(history: &History, change: &Change, latencies: Vec<Duration>) -> ChangeReport {
    let get_elapsed_ms = |time: Timestamp| to_millis(time.since(change.requested_at));
    // The nearest-rank percentile, which is always a measured value.
    let get_percentile_ms = |percent: usize| {
        let rank = (latencies.len() * percent).div_ceil(100);
        rank.checked_sub(1).map_or(0.0, |index| to_millis(latencies[index]))
    };
    ChangeReport {
        id: change.id,
        kind: change.get_kind(),
        state: change.get_last_state(),
        is_overdue: change.is_overdue,
        requested_ms: to_millis(change.requested_at.since(history.steady)),
        audience_count: latencies.len() as u64,
        node_p50_ms: get_percentile_ms(50),
        node_p99_ms: get_percentile_ms(99),
        node_max_ms: get_percentile_ms(100),
        saved_ms: get_elapsed_ms(change.saved_at),
        queued_ms: get_elapsed_ms(change.get_last_time_before(ChangeState::Running)),
        enforced_ms: change.find_time_of(ChangeState::Enforced).map(get_elapsed_ms),
        complete_ms: change.find_time_of(ChangeState::Complete).map(get_elapsed_ms),
    }
}
