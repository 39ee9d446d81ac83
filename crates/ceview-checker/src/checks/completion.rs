//! P6: every change takes effect on all of its live audience.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::Context;
use super::latency::{find_effect_time, measure_change, to_address};
use crate::changes::Change;
use crate::node::Credential;
use crate::report::{Findings, Promise};
use crate::restore::Restore;
use crate::{Action, ChangeState, FaultKind, History, NodeIndex, Report, Timestamp};

/// The nodes of a silent controller count as live for the heartbeat timeout of 10 s, less the age
/// of their last heartbeat report. After that, `enforced` does not wait for them.
const MIN_CONTROLLER_SILENCE: Duration = Duration::from_secs(9);

pub(super) fn check_completion(context: &Context, findings: &mut Findings, report: &mut Report) {
    let history = context.history;
    let mut check_change =
        |change: &Change, audience: &[NodeIndex], closed_pairs: &[[NodeIndex; 2]]| {
            check_stragglers(context, change, audience, findings);
            if change.requested_at >= history.steady && change.id != Restore::CHANGE_ID {
                check_final_values(context, change, audience, findings);
                check_enforcement(context, change, audience, findings);
                report.changes.push(measure_change(context, change, audience, closed_pairs));
            }
        };
    for (change, effect) in context.versions.rule_changes.iter().zip(&context.reference.effects) {
        check_change(change, &effect.audience, &effect.closed_pairs);
    }
    let peers_by_node = list_peers_of_revoked_nodes(context);
    for change in context.changes.saved.values() {
        if let Action::Revoke(node) = change.action {
            let peers = Vec::from_iter(peers_by_node.get(node).into_iter().flatten().copied());
            // The revoked node is not trusted to enforce anything.
            check_change(change, &peers, &Vec::from_iter(peers.iter().map(|&peer| [peer; 2])));
        } else if let Some(subjects) = context.list_subjects(change) {
            check_change(change, &subjects, &[]);
        }
    }
    report.changes.sort_by_key(|change| change.id);
    report.overdue_change_count =
        report.changes.iter().filter(|change| change.is_overdue).count() as u64;
}

/// Lists, for each revoked node, the peers that it had an allowed flow with until its revocation.
fn list_peers_of_revoked_nodes(context: &Context) -> BTreeMap<NodeIndex, BTreeSet<NodeIndex>> {
    let mut peers = BTreeMap::<_, BTreeSet<_>>::new();
    for (record, verdicts) in context.history.flows.iter().zip(&context.reference.verdicts) {
        let [first, second] = record.get_declaration().get_pair();
        for (node, peer) in [(first, second), (second, first)] {
            if let Some(&time) = context.changes.revoked_at.get(&node)
                && record.deliveries[0].first().is_some_and(|it| it.delivered_at < time)
                && verdicts.allows_any(context.versions.get_range(time, time))
            {
                peers.entry(node).or_default().insert(peer);
            }
        }
    }
    peers
}

/// Returns whether `node` was live from `from` to `to`, and not revoked.
fn is_member_live(context: &Context, node: NodeIndex, from: Timestamp, to: Timestamp) -> bool {
    context.history.is_live(node, from, to) && !is_revoked(context, node, to)
}

fn is_revoked(context: &Context, node: NodeIndex, time: Timestamp) -> bool {
    context.changes.revoked_at.get(&node).is_some_and(|&revoked_at| revoked_at <= time)
}

/// Returns when `node` has to have caught up with `time`, unless the run or the node ends earlier.
fn find_due_time(context: &Context, node: NodeIndex, time: Timestamp) -> Option<Timestamp> {
    let due_at = context.history.get_recovery_deadline(&[node], time);
    (due_at <= context.history.draining && !is_revoked(context, node, due_at)).then_some(due_at)
}

/// Checks that a node catches up with a change that was enforced without it, once it has returned.
fn check_stragglers(
    context: &Context,
    change: &Change,
    audience: &[NodeIndex],
    findings: &mut Findings,
) {
    let history = context.history;
    let enforced_at = change.find_time_of(ChangeState::Enforced).filter(|_| !change.is_aborted());
    let Some(enforced_at) = enforced_at else { return };
    for &index in audience {
        // A staged renumber must not switch a node before its own stage (R26).
        let enforced_at = match change.advances.as_ref().map(|it| it.get(&index)) {
            None => enforced_at,
            Some(Some(&(_, stage_enforced_at))) => stage_enforced_at,
            Some(None) => continue,
        };
        let node = history.get_node(index);
        let effect_at = find_effect_time(context, index, change).unwrap_or(Timestamp::MAX);
        if effect_at > enforced_at
            && node.declared_at < change.requested_at.max(history.steady)
            && Credential::from_kind(change.get_kind())
                .is_none_or(|it| node.get_values(it, change.requested_at).is_some())
            && let Some(due_at) = find_due_time(context, index, enforced_at)
            && effect_at > due_at + history.clock_error
        {
            findings.add(Promise::P6, || {
                let (name, time) = (node.get_name(), history.format_time(due_at));
                format!("node={name} is live at {time}, but has missed change={}", change.id)
            });
        }
    }
}

/// Checks that a node holds only the new value once a change is complete, and only the old one
/// once a renumber is aborted. A node that was not live has until its recovery.
fn check_final_values(
    context: &Context,
    change: &Change,
    audience: &[NodeIndex],
    findings: &mut Findings,
) {
    let history = context.history;
    let (Some(credential), Some(final_at)) =
        (Credential::from_kind(change.get_kind()), change.find_end())
    else {
        return;
    };
    if change.is_aborted() && credential == Credential::Key {
        return;
    }
    let final_at = final_at + history.clock_error;
    let is_failing_over = is_controller_failing_over(history, final_at);
    let mut all_returned_at = None;
    for &index in audience {
        let node = history.get_node(index);
        let due_at = match is_member_live(context, index, change.requested_at, final_at) {
            true if !is_failing_over => Some(final_at),
            // A node that resyncs keeps its old key for the peers that missed its cut-off (R18).
            false if credential == Credential::Key && !node.cut_off_times.is_empty() => {
                let due_at = *all_returned_at.get_or_insert_with(|| {
                    history.get_recovery_deadline(&context.gating_nodes[&change.id], final_at)
                });
                find_due_time(context, index, due_at - history.run.recovery_timeout)
            }
            _ => find_due_time(context, index, final_at),
        };
        let (Some(due_at), Some((old, _)), Some(current)) = (
            due_at,
            node.get_values(credential, change.requested_at),
            node.get_values(credential, final_at),
        ) else {
            continue;
        };
        let is_final = |(time, active, standby): (Timestamp, u64, Option<u64>)| {
            standby.into_iter().chain([active]).all(|value| match credential {
                Credential::Key => value != old,
                Credential::Address => context.plans.is_planned(
                    change.id,
                    change.is_aborted(),
                    index,
                    to_address(value),
                    time,
                ),
            })
        };
        let later = node.iter_values(credential).filter(|it| (final_at..=due_at).contains(&it.0));
        if !later.chain([(final_at, current.0, current.1)]).any(is_final) {
            findings.add(Promise::P6, || {
                let (id, name) = (change.id, node.get_name());
                let state = if change.is_aborted() { "aborted" } else { "complete" };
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

/// Returns how long after `enforced` a live node may apply `change`. An overdue change, or one during
/// a failover, claims nothing about some live nodes, but they still have to apply it.
pub(super) fn get_enforcement_extension(history: &History, change: &Change) -> Duration {
    let enforced_at = change.find_time_of(ChangeState::Enforced);
    let is_extended =
        change.is_overdue || enforced_at.is_some_and(|at| is_controller_failing_over(history, at));
    history.run.recovery_timeout * u32::from(is_extended)
}

/// Checks the API's claim of `enforced`, and that no node switches before its stage.
fn check_enforcement(
    context: &Context,
    change: &Change,
    audience: &[NodeIndex],
    findings: &mut Findings,
) {
    let history = context.history;
    let enforced_at = change.find_time_of(ChangeState::Enforced);
    let extension = get_enforcement_extension(history, change);
    for &index in audience {
        let node = history.get_node(index);
        let effect_at = find_effect_time(context, index, change);
        let (id, name) = (change.id, node.get_name());
        let (requested_at, enforced_at) = match change.advances.as_ref().map(|it| it.get(&index)) {
            None => (change.requested_at, enforced_at),
            Some(Some(&(requested_at, enforced_at))) => (requested_at, Some(enforced_at)),
            Some(None) => (change.find_end().unwrap_or(Timestamp::MAX), None),
        };
        if change.advances.is_some()
            && effect_at.is_some_and(|time| time + history.clock_error < requested_at)
        {
            findings
                .add(Promise::P6, || format!("change={id} switched node={name} before its stage"));
        }
        let is_live_until = |time| is_member_live(context, index, change.requested_at, time);
        let Some(enforced_at) = enforced_at.filter(|&time| is_live_until(time + extension)) else {
            continue;
        };
        match effect_at {
            None => findings
                .add(Promise::P6, || format!("change={id} never took effect on node={name}")),
            Some(time) if time > enforced_at + extension + history.clock_error => {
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
}
