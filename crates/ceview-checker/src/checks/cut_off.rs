//! P4, second half: a node is cut off once it is past a deadline and no earlier, and then resyncs.

use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use super::Context;
use super::progress::get_cut_off_limit;
use crate::changes::Change;
use crate::faults::Fault;
use crate::node::{Credential, NodeHistory};
use crate::report::{Findings, Promise};
use crate::{
    Action, ChangeKind, ChangeState, Event, FaultKind, NodeEvent, NodeIndex, NodeState, Timestamp,
};

/// A healthy node asks for a renewal while two thirds of its lease remain, and has it by this share.
const MIN_LEASE_SHARE: f32 = 0.5;
/// How long after the end of its lease a node may take to notice it.
const MAX_TIMER_DELAY: Duration = Duration::from_secs(2);

/// Returns how soon the lease of a node can end that had a controller until `connected_until`.
pub(super) fn get_earliest_lease_end(context: &Context, connected_until: Timestamp) -> Timestamp {
    connected_until + context.history.run.offline_deadline.mul_f32(MIN_LEASE_SHARE)
}

/// Returns when `fault` entitles the product to stop the traffic of `node`: from the first deadline
/// that the node can have missed, until it has had the time to resync.
pub(super) fn find_entitlement(
    context: &Context,
    node: NodeIndex,
    fault: &Fault,
) -> Option<RangeInclusive<Timestamp>> {
    let (history, run) = (context.history, &context.history.run);
    let deadlines = context.changes.saved.values().filter_map(|change| {
        let deadline = change.get_deadline(run.offline_deadline).max(fault.start);
        let is_open = change.find_end().is_none_or(|ended_at| ended_at > deadline);
        (is_open && deadline < history.draining && can_be_late(context, change, node, fault))
            .then_some(deadline)
    });
    let start = deadlines
        .chain(context.changes.confirmed_down_at.get(&node).copied())
        .fold(get_earliest_lease_end(context, fault.start), Timestamp::min)
        .max(fault.start);
    let end = history.get_recovery_deadline(&[node], fault.end);
    (fault.blocks_control() && start <= end).then_some(start..=end)
}

/// A node is cut off only for a step that gates safety, and only for its own lateness (R18).
fn can_be_late(context: &Context, change: &Change, node: NodeIndex, fault: &Fault) -> bool {
    // Old addresses are retired together, so after the first one only retire steps are left.
    let has_only_retire_steps = || {
        let is_retiring = |node: &NodeHistory| {
            let steps = node.iter_values(Credential::Address);
            let mut steps =
                steps.filter(|step| (change.requested_at..fault.start).contains(&step.0));
            steps.any(|step| step.2.is_some()) && steps.any(|step| step.2.is_none())
        };
        change.get_kind() == ChangeKind::Renumber
            && context
                .history
                .nodes
                .iter()
                .find(|node| node.faults.is_empty())
                .is_some_and(is_retiring)
    };
    let is_gating = |change: &Change| {
        context.gating_nodes.get(&change.id).is_some_and(|nodes| nodes.binary_search(&node).is_ok())
    };
    let keeps_earlier_flow = || {
        let deadline = change.get_deadline(context.history.run.offline_deadline);
        let mut earlier = context
            .versions
            .rule_changes
            .iter()
            .filter(|it| it.id < change.id && it.may_hold(change));
        covers_earlier_removals(change)
            && earlier.any(|it| is_gating(it) && it.find_end().is_none_or(|end| end > deadline))
    };
    fault.kind != FaultKind::ControllerMajority
        && (is_gating(change) || keeps_earlier_flow())
        && !has_only_retire_steps()
}

/// An explicit deadline also covers the flows that earlier open rule changes removed (R9).
fn covers_earlier_removals(change: &Change) -> bool {
    matches!(change.action, Action::ApplyPolicy { deadline: Some(_), .. })
}

/// Returns when `node` may count as cut off or out of lease because of `fault`. The fault has to last
/// past a deadline, and the node has to show the stop by the time it recovers. The stop can come just
/// after the fault, before the node has reached a controller, and lasts until it forwards again.
pub(super) fn find_exemption(
    context: &Context,
    node: NodeIndex,
    fault: &Fault,
) -> Option<Range<Timestamp>> {
    let record = context.history.get_node(node);
    let mut stop_times = record.cut_off_times.iter().chain(&record.stop_times).peekable();
    stop_times.peek()?;
    let entitlement = find_entitlement(context, node, fault)?;
    let stopped_at = *stop_times.filter(|&&time| is_within(context, &entitlement, time)).min()?;
    let mut later = record.events.iter().skip_while(|entry| entry.0 < stopped_at);
    let resumed = later.find(|entry| entry.1 == NodeEvent::Forwarding(true));
    let resumed_at = resumed.map_or(Timestamp::MAX, |entry| entry.0).min(*entitlement.end());
    Some(*entitlement.start()..resumed_at.max(fault.end))
}

/// Returns whether `node` was cut off, and was entitled to be so at some time from `from` to `to`.
pub(super) fn is_cut_off_between(
    context: &Context,
    node: NodeIndex,
    from: Timestamp,
    to: Timestamp,
) -> bool {
    let cut_off_times = &context.history.get_node(node).cut_off_times;
    list_entitlements(context, node).iter().any(|entitlement| {
        *entitlement.start() <= to + context.history.clock_error
            && cut_off_times
                .iter()
                .any(|&time| time > from && is_within(context, entitlement, time))
    })
}

fn list_entitlements(context: &Context, node: NodeIndex) -> Vec<RangeInclusive<Timestamp>> {
    let faults = context.history.iter_faults(node);
    faults.filter_map(|fault| find_entitlement(context, node, fault)).collect()
}

fn is_within(context: &Context, range: &RangeInclusive<Timestamp>, time: Timestamp) -> bool {
    *range.start() <= time + context.history.clock_error && time <= *range.end()
}

pub(super) fn check_cut_offs(context: &Context, findings: &mut Findings) {
    check_entitlements(context, findings);
    check_lease_ends(context, findings);
    check_rule_deadlines(context, findings);
    check_resync_rotations(context, findings);
}

/// The cluster starts at most one rotation for each resync of a node that missed another rotation.
fn check_resync_rotations(context: &Context, findings: &mut Findings) {
    let history = context.history;
    let first_rotation = context.changes.iter_kind(ChangeKind::KeyRotation).next();
    let first_at = match history.run.has_automatic_rotation {
        true => Timestamp::MIN,
        false => first_rotation.map_or(Timestamp::MAX, |change| change.requested_at),
    };
    let count_resyncs = |node: &NodeHistory| {
        let snapshots = node.events.iter().filter(|it| matches!(it.1, NodeEvent::Snapshot { .. }));
        // A node can stop between its resync and the snapshot.
        let was_cut_off = node.cut_off_times.last().is_some_and(|&time| time > first_at);
        snapshots.skip(1).filter(|it| it.0 > first_at).count().max(was_cut_off.into()) as u64
    };
    for (_, event) in &history.events {
        if let &Event::ResyncRotations { count } = event
            && let resync_count = history.nodes.iter().map(count_resyncs).sum::<u64>()
            && count > resync_count
        {
            findings.add(Promise::P1, || {
                format!(
                    "rotation_count={count} answers no request, and resync_count={resync_count}"
                )
            });
        }
    }
}

/// Iterates over the faults in which `node` runs and certainly hears nothing from a controller.
fn iter_partitions<'a>(context: &'a Context, node: NodeIndex) -> impl Iterator<Item = &'a Fault> {
    context
        .history
        .iter_faults(node)
        .filter(|fault| matches!(fault.kind, FaultKind::NodeOffline | FaultKind::ControlPartition))
}

/// Returns the first time in `times` at which the API did not list `node` as cut off.
fn find_missing_cut_off(
    context: &Context,
    node: NodeIndex,
    times: Range<Timestamp>,
) -> Option<String> {
    let mut reports = context.history.get_node(node).reports.iter();
    let report =
        reports.find(|report| times.contains(&report.0) && report.2 != NodeState::CutOff)?;
    Some(context.history.format_time(report.0))
}

/// A node that cannot renew its lease stops its traffic, and is listed as cut off (R17).
fn check_lease_ends(context: &Context, findings: &mut Findings) {
    let history = context.history;
    if history.start + history.timing.max_lease > history.draining {
        return;
    }
    for (index, node) in (0..).zip(&history.nodes) {
        for fault in iter_partitions(context, index) {
            let due_at = history.get_latest_lease_end(fault.start) + history.run.recovery_timeout;
            if let Some(time) = find_missing_cut_off(context, index, due_at..fault.end) {
                findings.add(Promise::P4, || {
                    format!("node={} is past its lease, but not cut off at {time}", node.get_name())
                });
            }
        }
    }
    for record in &history.flows {
        let flow = record.get_declaration();
        for fault in flow.get_pair().into_iter().flat_map(|end| iter_partitions(context, end)) {
            let expired_at = fault.start + history.timing.max_lease + MAX_TIMER_DELAY;
            let mut deliveries = record.deliveries.iter().flatten();
            if deliveries
                .any(|it| it.sent_at > expired_at && it.delivered_at + MAX_TIMER_DELAY < fault.end)
            {
                findings.add(Promise::P4, || {
                    format!("{} outlived the lease of one end", history.describe_flow(flow))
                });
            }
        }
    }
}

/// Two nodes that keep a removed flow past the first deadline that covers it are listed as cut off.
fn check_rule_deadlines(context: &Context, findings: &mut Findings) {
    let history = context.history;
    let removals = context.versions.rule_changes.iter().zip(&context.reference.effects);
    let mut later_due_times = std::collections::BTreeMap::new();
    for (change, effect) in removals.rev() {
        let Some(started_at) = change.find_time_of(ChangeState::Running) else { continue };
        let due_at = get_cut_off_limit(context, change, started_at) + history.run.recovery_timeout;
        let later_due_at = later_due_times.entry(change.part).or_insert(Timestamp::MAX);
        let due_at = due_at.min(*later_due_at);
        if covers_earlier_removals(change) {
            *later_due_at = due_at;
        }
        let open_until = change.find_end().unwrap_or(history.draining);
        for ends in effect.closed_pairs.iter().take_while(|_| due_at < open_until) {
            let [first, second] = ends.map(|end| {
                iter_partitions(context, end)
                    .filter(|fault| fault.start < change.requested_at)
                    .map(|fault| fault.end)
                    .max()
            });
            let Some(returned_at) = first.min(second) else { continue };
            for &end in ends {
                if let Some(time) =
                    find_missing_cut_off(context, end, due_at..returned_at.min(open_until))
                {
                    let (name, id) = (history.get_node(end).get_name(), change.id);
                    findings.add(Promise::P4, || {
                        format!("node={name} is late for change={id}, but not cut off at {time}")
                    });
                }
            }
        }
    }
}

fn check_entitlements(context: &Context, findings: &mut Findings) {
    let history = context.history;
    for (index, node) in (0..).zip(&history.nodes).filter(|it| !it.1.cut_off_times.is_empty()) {
        let (name, entitlements) = (node.get_name(), list_entitlements(context, index));
        let revoked_at = context.changes.revoked_at.get(&index);
        let unjustified = node.cut_off_times.iter().find(|&&time| {
            revoked_at.is_none_or(|&revoked_at| time < revoked_at)
                && !entitlements.iter().any(|range| is_within(context, range, time))
        });
        if let Some(&time) = unjustified {
            let time = history.format_time(time);
            findings.add(Promise::P4, || {
                format!(
                    "node={name} was cut off at {time}, before any deadline or after its recovery"
                )
            });
        }
        let last = node.cut_off_times[node.cut_off_times.len() - 1];
        // An API reply can arrive after the resync that followed the state in it.
        let earliest_resync = (last - history.run.recovery_timeout).max(history.steady);
        let mut resyncs = node.events.iter().skip_while(|entry| entry.0 < earliest_resync);
        if revoked_at.is_none()
            && history.get_recovery_deadline(&[index], last) < history.draining
            && !resyncs.any(|entry| matches!(entry.1, NodeEvent::Snapshot { .. }))
        {
            findings.add(Promise::P4, || format!("node={name} was cut off and did not resync"));
        }
    }
}
