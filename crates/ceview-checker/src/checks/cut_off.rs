//! P4, second half: a node is cut off only past a deadline, and then resyncs.

use std::ops::{Range, RangeInclusive};

use super::Context;
use crate::faults::Fault;
use crate::report::{Findings, Promise};
use crate::{NodeEvent, NodeIndex, Timestamp};

/// A healthy node asks for a renewal while two thirds of its lease remain, and has it by this share.
const MIN_LEASE_SHARE: f32 = 0.5;

/// Returns when `fault` entitles the product to stop the traffic of `node`: from the first deadline
/// that the node can have missed, until it has had the time to resync.
fn find_entitlement(
    context: &Context,
    node: NodeIndex,
    fault: &Fault,
) -> Option<RangeInclusive<Timestamp>> {
    let (history, run) = (context.history, &context.history.run);
    let deadlines = context.changes.saved.values().filter_map(|change| {
        let deadline = change.get_deadline(run.offline_deadline).max(fault.start);
        change.find_end().is_none_or(|ended_at| ended_at > deadline).then_some(deadline)
    });
    let start = deadlines
        .chain(context.changes.confirmed_down_at.get(&node).copied())
        .fold(fault.start + run.offline_deadline.mul_f32(MIN_LEASE_SHARE), Timestamp::min)
        .max(fault.start);
    let end = history.get_recovery_deadline(&[node], fault.end);
    (fault.blocks_control() && start <= end).then_some(start..=end)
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
