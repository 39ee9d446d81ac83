//! P4, second half: a node is cut off only past a deadline, and then resyncs.

use super::Context;
use crate::faults::Fault;
use crate::report::{Findings, Promise};
use crate::{ChangeState, NodeEvent, NodeIndex, Timestamp};

/// A healthy node renews its lease while at least this share of it remains.
const MIN_LEASE_SHARE: f32 = 1.0 / 3.0;

/// Returns the earliest time at which `fault` entitles the product to stop the traffic of `node`.
fn get_earliest_cut_off(context: &Context, node: NodeIndex, fault: &Fault) -> Timestamp {
    let offline_deadline = context.history.run.offline_deadline;
    let open_changes = context.changes.saved.values().filter(|change| {
        change.find_time_of(ChangeState::Complete).is_none_or(|time| time > fault.start)
    });
    open_changes
        .map(|change| change.get_deadline(offline_deadline))
        .chain(context.changes.confirmed_down_at.get(&node).copied())
        .fold(fault.start + offline_deadline.mul_f32(MIN_LEASE_SHARE), Timestamp::min)
        .max(fault.start)
}

/// Returns the time from which a fault that leaves the tunnels intact exempts a gap. It does so
/// only if it lasted past a deadline, and the node was then really cut off or out of lease.
pub(super) fn find_exemption_start(
    context: &Context,
    node: NodeIndex,
    fault: &Fault,
) -> Option<Timestamp> {
    let record = context.history.get_node(node);
    let recovered_at = fault.end + context.history.run.recovery_timeout;
    let stops = record.events.iter().filter(|entry| entry.1 == NodeEvent::Forwarding(false));
    let has_stopped = record.cut_off_times.last().is_some_and(|&time| time > fault.start)
        || stops.into_iter().any(|(time, _)| (fault.start..recovered_at).contains(time));
    (fault.blocks_control() && has_stopped)
        .then(|| get_earliest_cut_off(context, node, fault))
        .filter(|&start| start < recovered_at)
}

pub(super) fn check_cut_offs(context: &Context, findings: &mut Findings) {
    let history = context.history;
    for (index, node) in (0..).zip(&history.nodes) {
        let (Some(&first), Some(&last)) = (node.cut_off_times.first(), node.cut_off_times.last())
        else {
            continue;
        };
        if context.changes.revoked_at.contains_key(&index) {
            continue;
        }
        let name = node.get_name();
        let is_justified =
            context.changes.confirmed_down_at.get(&index).is_some_and(|&at| at <= first)
                || history.iter_faults(index).filter(|fault| fault.blocks_control()).any(|fault| {
                    let latest =
                        (first + history.clock_error).min(fault.end + history.run.recovery_timeout);
                    get_earliest_cut_off(context, index, fault) <= latest
                });
        if !is_justified {
            let time = history.format_time(first);
            findings.add(Promise::P4, || {
                format!("node={name} was cut off by {time}, before any deadline")
            });
        }
        // An API reply can arrive after the resync that followed the state in it.
        let earliest_resync = last - history.run.recovery_timeout;
        let mut resyncs = node.events.iter().skip_while(|entry| entry.0 < earliest_resync);
        let due_at = history.get_recovery_deadline(&[index], first);
        if due_at < history.draining
            && history.is_live(index, history.draining, history.draining)
            && !resyncs.any(|entry| {
                matches!(entry.1, NodeEvent::Snapshot { .. }) && entry.0 > history.steady
            })
        {
            findings.add(Promise::P4, || format!("node={name} was cut off and did not resync"));
        }
    }
}
