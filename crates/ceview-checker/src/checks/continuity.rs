//! P3: a flow that stays allowed between live nodes has no gap over 2 seconds and is never reset.

use std::time::Duration;

use super::Context;
use super::cut_off::find_exemption_start;
use crate::history::{Delivery, FlowHistory};
use crate::report::{Findings, Promise, to_millis};
use crate::{FaultKind, FlowDeclaration, GapOrigin, History, Report, Timestamp};

const MAX_GAP: Duration = Duration::from_secs(2);
/// Flows with at most this interval are the ones that `max_gap_ms` covers.
const SAMPLING_INTERVAL: Duration = Duration::from_millis(20);
/// A run of losses that a link produces with at least this probability is the link's own.
const MIN_LOSS_RUN_PROBABILITY: f64 = 1e-9;
/// TCP repairs a loss within one probe timeout (RFC 8985): two round trips and this delay of an ack.
const MAX_ACK_DELAY: Duration = Duration::from_millis(25);
/// After an outage, TCP may wait this fraction of the time without progress before it probes again.
const PROBE_BACKOFF_DIVISOR: u32 = 4;

/// A time in which a fault exempts the flow.
struct Outage {
    start: Timestamp,
    end: Timestamp,
    /// An end may need a lease or a resync afterwards.
    needs_controller: bool,
}

/// A time in which the flow has to work: once it has delivered, and at the latest from `deadline`.
struct Segment {
    start: Timestamp,
    deadline: Timestamp,
    end: Timestamp,
}

pub(super) fn check_continuity(context: &Context, findings: &mut Findings, report: &mut Report) {
    let history = context.history;
    for record in &history.flows {
        let flow = record.get_declaration();
        let mut add_violation = |message: String| {
            findings.add(Promise::P3, || format!("{}: {message}", history.describe_flow(flow)));
        };
        for &time in &record.corruptions {
            add_violation(format!("a payload was corrupt at {}", history.format_time(time)));
        }
        if flow.retired_by.is_some() {
            continue;
        }
        for segment in list_segments(context, record) {
            for is_reply in [false, true].into_iter().take(1 + usize::from(flow.has_replies)) {
                if let Err(message) = check_segment(history, record, is_reply, &segment, report) {
                    add_violation(message);
                    break;
                }
            }
            let deliveries = slice_deliveries(&record.deliveries[0], &segment);
            let Some(first) = deliveries.first() else { continue };
            let connected = first.delivered_at + history.clock_error..segment.end;
            for &time in record.resets.iter().filter(|time| connected.contains(time)) {
                report.stream_reset_count += 1;
                add_violation(format!("the connection was reset at {}", history.format_time(time)));
            }
        }
    }
}

/// Returns the deliveries of `segment`, from the first one that was also sent in it.
fn slice_deliveries<'a>(deliveries: &'a [Delivery], segment: &Segment) -> &'a [Delivery] {
    let count_before = |time| deliveries.partition_point(|delivery| delivery.delivered_at < time);
    let inside = &deliveries[count_before(segment.start)..count_before(segment.end)];
    let first = inside.iter().position(|delivery| delivery.sent_at >= segment.start);
    &inside[first.unwrap_or(inside.len())..]
}

fn check_segment(
    history: &History,
    record: &FlowHistory,
    is_reply: bool,
    segment: &Segment,
    report: &mut Report,
) -> Result<(), String> {
    let flow = record.get_declaration();
    let packet = if is_reply { "reply" } else { "probe" };
    let deliveries = slice_deliveries(&record.deliveries[usize::from(is_reply)], segment);
    let times = deliveries.iter().map(|delivery| delivery.delivered_at).chain([segment.end]);
    let first_time = times.clone().next().unwrap_or(segment.end);
    let max_gap = get_max_gap(history, flow, is_reply);
    if first_time > segment.deadline.max(history.steady) + max_gap {
        let [start, end] = [segment.start, first_time].map(|time| history.format_time(time));
        return Err(format!("it could flow from {start}, but no {packet} arrived until {end}"));
    }
    let update_max = |max_ms: &mut f64, origin: &mut Option<GapOrigin>, start: Timestamp, end| {
        let gap_ms = to_millis(Timestamp::since(end, start));
        if gap_ms > *max_ms {
            let started_ms = to_millis(start.since(history.steady));
            let flow = history.describe_flow(flow);
            (*max_ms, *origin) = (gap_ms, Some(GapOrigin { flow, is_reply, started_ms }));
        }
    };
    if segment.start > history.steady && !deliveries.is_empty() {
        let origin = &mut report.max_recovery_origin;
        update_max(&mut report.max_recovery_ms, origin, segment.start, first_time);
    }
    let gaps =
        times.clone().zip(times.skip(1)).map(|(from, to)| (to.since(from.max(history.steady)), to));
    let (gap, gap_end) = gaps.max().unwrap_or_default();
    let gap_start = gap_end - gap;
    if flow.is_stream {
        let origin = &mut report.max_stream_gap_origin;
        update_max(&mut report.max_stream_gap_ms, origin, gap_start, gap_end);
    } else if flow.interval <= SAMPLING_INTERVAL {
        update_max(&mut report.max_gap_ms, &mut report.max_gap_origin, gap_start, gap_end);
    }
    if gap <= max_gap {
        return Ok(());
    }
    let sent_count = record.sends.iter().filter(|time| (gap_start..gap_end).contains(time)).count();
    let start = history.format_time(gap_start);
    Err(format!(
        "no {packet} arrived for {gap:.3?} from {start} (limit {max_gap:.3?}, {sent_count} probes sent)"
    ))
}

/// Returns [`MAX_GAP`] plus the time that the flow's pace and its links account for.
fn get_max_gap(history: &History, flow: &FlowDeclaration, is_reply: bool) -> Duration {
    let links = [flow.source, flow.destination].map(|end| history.get_node(end).get_declaration());
    let pass_count = 1 + u32::from(is_reply || flow.is_stream);
    let delay = (links[0].max_delay + links[1].max_delay) * pass_count;
    let success_rate =
        ((1.0 - links[0].loss_rate) * (1.0 - links[1].loss_rate)).powi(pass_count as i32);
    let loss_run_length =
        (MIN_LOSS_RUN_PROBABILITY.ln() / (1.0 - success_rate).ln()).clamp(0.0, 1000.0) as u32;
    let loss_time = match flow.is_stream {
        // `delay` is a round trip here. Any backoff is the sender's, and counts toward `MAX_GAP`.
        true => (2 * delay + MAX_ACK_DELAY) * loss_run_length,
        false => flow.interval * loss_run_length,
    };
    // An outage is shorter than the gap around it by up to one interval on each side.
    let resolution =
        if flow.interval <= SAMPLING_INTERVAL { Duration::ZERO } else { 2 * flow.interval };
    MAX_GAP + resolution + delay + loss_time
}

fn list_segments(context: &Context, record: &FlowHistory) -> Vec<Segment> {
    let (history, flow) = (context.history, record.get_declaration());
    let ends = [flow.source, flow.destination];
    let outages = list_outages(context, ends);
    let revocations = ends.iter().filter_map(|end| context.changes.revoked_at.get(end));
    let last_time = revocations.chain(&record.stopped_at).fold(history.draining, |a, &b| a.min(b));
    let mut segments = Vec::new();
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
        let first_contact = record.deliveries[0].iter().find(|one| one.sent_at >= opened_at);
        let (mut start, mut backoff, mut needs_controller) = (opened_at, Duration::ZERO, true);
        // The start of the first outage since the last delivery.
        let mut stalled_at = None;
        let final_outage = Outage { start: closed_at, end: Timestamp::MAX, needs_controller };
        for outage in
            outages.iter().filter(|outage| outage.start < closed_at).chain([&final_outage])
        {
            let end = outage.start - history.clock_error;
            if start < end {
                let deadline = match needs_controller {
                    true => history.get_recovery_deadline(&ends, start),
                    false => start + history.run.recovery_timeout,
                };
                let segment = Segment { start, deadline: deadline + backoff, end };
                let deliveries = &record.deliveries[usize::from(flow.has_replies)];
                stalled_at =
                    stalled_at.filter(|_| slice_deliveries(deliveries, &segment).is_empty());
                segments.push(segment);
                needs_controller = first_contact.is_none_or(|first| first.delivered_at > end);
            }
            if outage.end > start {
                start = outage.end + history.clock_error;
                needs_controller |= outage.needs_controller;
                let stall = outage.end.since(*stalled_at.get_or_insert(outage.start));
                backoff = stall / PROBE_BACKOFF_DIVISOR * u32::from(flow.is_stream);
            }
        }
    }
    segments.retain(|segment| segment.end > history.steady);
    segments
}

/// Lists the outages of the tunnel between `ends` in the order of their start.
fn list_outages(context: &Context, ends: [u32; 2]) -> Vec<Outage> {
    let mut outages = Vec::new();
    for node in ends {
        for fault in context.history.iter_faults(node) {
            let (start, needs_controller) = match fault.blocks_tunnel(ends) {
                true => (Some(fault.start), fault.kind != FaultKind::TunnelPartition),
                false => (find_exemption_start(context, node, fault), true),
            };
            outages.extend(start.map(|start| Outage { start, end: fault.end, needs_controller }));
        }
    }
    outages.sort_by_key(|outage| outage.start);
    outages
}
