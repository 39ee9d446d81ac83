//! Derives from the rules and the fault log when a flow has to work.

use std::ops::Range;
use std::time::Duration;

use super::Context;
use super::cut_off::find_exemption;
use crate::history::{Delivery, FlowHistory};
use crate::node::Credential;
use crate::{FaultKind, Timestamp};

/// A TCP connection outlasts a loss of its path of this duration.
const MIN_STREAM_TIMEOUT: Duration = Duration::from_secs(300);

/// A time in which a fault exempts the flow.
struct Outage {
    start: Timestamp,
    end: Timestamp,
    /// `recovery_timeout` counts from here, also if a cut-off lasts until a later `end`.
    fault_end: Timestamp,
    /// An end may need a lease or a resync afterwards.
    needs_controller: bool,
    /// An end restarts, is cut off or loses its lease, which can reset its connections.
    can_reset: bool,
}

/// A time in which the flow has to work: once it has delivered, and at the latest from `deadline`.
pub(super) struct Segment {
    pub start: Timestamp,
    pub deadline: Timestamp,
    pub end: Timestamp,
    /// The connection of an earlier segment has to be still open, and has been since this time.
    pub connected_since: Option<Timestamp>,
}

impl Segment {
    /// Returns the deliveries of this segment, from the first one that was also sent in it.
    pub fn slice_deliveries<'a>(&self, deliveries: &'a [Delivery]) -> &'a [Delivery] {
        let count_before = |time| deliveries.partition_point(|one| one.delivered_at < time);
        let inside = &deliveries[count_before(self.start)..count_before(self.end)];
        let first = inside.iter().position(|delivery| delivery.sent_at >= self.start);
        &inside[first.unwrap_or(inside.len())..]
    }
}

pub(super) fn list_segments(context: &Context, record: &FlowHistory) -> Vec<Segment> {
    let (history, flow) = (context.history, record.get_declaration());
    let ends = [flow.source, flow.destination];
    let outages = list_outages(context, ends);
    let revocations = ends.iter().filter_map(|end| context.changes.revoked_at.get(end).copied());
    let last_time = revocations
        .chain(record.stopped_at)
        .chain(find_retirement(context, record))
        .fold(history.draining, Timestamp::min);
    let (mut ranges, mut segments) = (Vec::new(), Vec::new());
    for (opening, closing) in context.reference.verdicts[flow.flow as usize].iter_open_ranges() {
        // P6 checks that live nodes apply the rule. P3 starts once both ends have.
        let opened_at = ends.iter().fold(record.declared_at, |latest, &end| {
            let node = history.get_node(end);
            let applied_at = node.find_time_of(context.versions.get_generation(opening));
            latest.max(node.declared_at).max(applied_at.unwrap_or(Timestamp::MAX))
        });
        let closed_at = closing.map_or(last_time, |version| {
            context.versions.get_earliest_start(version).min(last_time)
        });
        ranges.push((opened_at, closed_at));
    }
    super::stages::follow_stages(context, flow, &mut ranges);
    for (opened_at, closed_at) in ranges {
        let range = (opened_at.max(record.declared_at), closed_at.min(last_time));
        split_at_outages(context, record, range, &outages, &mut segments);
    }
    segments.retain(|segment| segment.end > history.steady);
    segments
}

/// Appends the segments of one range in which the rules allow the flow.
fn split_at_outages(
    context: &Context,
    record: &FlowHistory,
    (opened_at, closed_at): (Timestamp, Timestamp),
    outages: &[Outage],
    segments: &mut Vec<Segment>,
) {
    let (history, flow) = (context.history, record.get_declaration());
    let first_contact = record.deliveries[0].iter().find(|one| one.sent_at >= opened_at);
    let (mut start, mut recovery_start, mut needs_controller) = (opened_at, opened_at, true);
    // The start of the first outage since the last delivery, and whether TCP has to survive them.
    let (mut stalled_at, mut is_connected) = (None, false);
    let end = Timestamp::MAX;
    let last = Outage { start: closed_at, end, fault_end: end, needs_controller, can_reset: true };
    for outage in outages.iter().filter(|outage| outage.start < closed_at).chain([&last]) {
        let end = outage.start - history.clock_error;
        if start < end {
            let deadline = match needs_controller {
                true => {
                    history.get_recovery_deadline(&[flow.source, flow.destination], recovery_start)
                }
                false => recovery_start + history.run.recovery_timeout,
            }
            .max(start);
            let connected_since = stalled_at.filter(|_| is_connected);
            let segment = Segment { start, deadline, end, connected_since };
            let deliveries = &record.deliveries[usize::from(flow.has_replies)];
            if !segment.slice_deliveries(deliveries).is_empty() {
                (stalled_at, is_connected) = (None, true);
            }
            segments.push(segment);
            needs_controller = first_contact.is_none_or(|first| first.delivered_at > end);
        }
        is_connected &= !outage.can_reset;
        if outage.fault_end > recovery_start {
            recovery_start = outage.fault_end + history.clock_error;
        }
        if outage.end > start {
            start = outage.end + history.clock_error;
            needs_controller |= outage.needs_controller;
            let stall = outage.end.since(*stalled_at.get_or_insert(outage.start));
            is_connected &= stall < MIN_STREAM_TIMEOUT;
        }
    }
}

/// Returns until when a flow with `retired_by` has to work: until an end drops an address or key.
fn find_retirement(context: &Context, record: &FlowHistory) -> Option<Timestamp> {
    let flow = record.get_declaration();
    let request = flow.retired_by?;
    let change = context.changes.saved.values().find(|change| change.request == request)?;
    let credential = Credential::from_kind(change.get_kind())?;
    let retirements = [flow.source, flow.destination].map(|end| {
        let node = context.history.get_node(end);
        let Some((old, _)) = node.get_values(credential, change.requested_at) else {
            return Some(change.requested_at);
        };
        let mut later = node.iter_values(credential).filter(|it| it.0 > change.requested_at);
        later.find(|it| it.1 != old && it.2 != Some(old)).map(|it| it.0)
    });
    retirements.into_iter().chain([change.find_end()]).flatten().min()
}

/// Lists the outages of the tunnel between `ends` in the order of their start.
fn list_outages(context: &Context, ends: [u32; 2]) -> Vec<Outage> {
    let mut outages = Vec::new();
    for node in ends {
        for fault in context.history.iter_faults(node) {
            let (fault_end, stop) = (fault.end, find_exemption(context, node, fault));
            if fault.blocks_tunnel(ends) {
                let needs_controller = fault.kind != FaultKind::TunnelPartition;
                let can_reset = fault.kind == FaultKind::NodeDown || stop.is_some();
                let (start, end) = (fault.start, fault.end);
                outages.push(Outage { start, end, fault_end, needs_controller, can_reset });
            }
            if let Some(Range { start, end }) = stop {
                outages.push(Outage {
                    start,
                    end,
                    fault_end,
                    needs_controller: true,
                    can_reset: true,
                });
            }
        }
    }
    outages.sort_by_key(|outage| outage.start);
    outages
}
