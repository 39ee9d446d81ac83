//! P3: a flow that stays allowed between live nodes has no gap over 2 seconds and is never reset.

use std::ops::Range;
use std::time::Duration;

use foldhash::HashMap;

use super::Context;
use super::segments::{Segment, list_segments};
use crate::history::FlowHistory;
use crate::report::{Findings, Promise, to_millis};
use crate::{FlowDeclaration, GapOrigin, History, NodeIndex, Report, Timestamp};

const MAX_GAP: Duration = Duration::from_secs(2);
/// Flows with at most this interval are the ones that `max_gap_ms` covers.
const SAMPLING_INTERVAL: Duration = Duration::from_millis(20);
/// A lost datagram does not show its flow, so one flow is credited with no less probable a run.
const MIN_LOSS_RUN_PROBABILITY: f64 = 1e-9;
/// TCP repairs a loss within one probe timeout (RFC 8985): two round trips and this delay of an ack.
const MAX_ACK_DELAY: Duration = Duration::from_millis(25);

/// The flows between each two nodes, which share a tunnel.
type FlowsByPair<'a> = HashMap<[NodeIndex; 2], Vec<&'a FlowHistory>>;

pub(super) fn check_continuity(context: &Context, findings: &mut Findings, report: &mut Report) {
    let history = context.history;
    let mut flows_by_pair = FlowsByPair::default();
    for record in &history.flows {
        flows_by_pair.entry(record.get_declaration().get_pair()).or_default().push(record);
    }
    for record in &history.flows {
        let flow = record.get_declaration();
        let mut add_violation = |message: String| {
            findings.add(Promise::P3, || format!("{}: {message}", history.describe_flow(flow)));
        };
        for &time in &record.corruptions {
            add_violation(format!("a payload was corrupt at {}", history.format_time(time)));
        }
        let previous_reset_count = report.stream_reset_count;
        for mut segment in list_segments(context, record) {
            if !flow.is_stream {
                let siblings = &flows_by_pair[&flow.get_pair()];
                segment.deadline = segment.deadline.min(find_first_reply(siblings, &segment));
            }
            for is_reply in [false, true].into_iter().take(1 + usize::from(flow.has_replies)) {
                if let Err(message) = check_segment(history, record, is_reply, &segment, report) {
                    add_violation(message);
                    break;
                }
            }
            let first = segment.slice_deliveries(&record.deliveries[0]).first();
            let first_time = first.map(|first| first.delivered_at + history.clock_error);
            let Some(connected_at) = segment.connected_since.or(first_time) else { continue };
            for &time in record.resets.iter().filter(|it| (connected_at..segment.end).contains(it))
            {
                report.stream_reset_count += 1;
                add_violation(format!("the connection was reset at {}", history.format_time(time)));
            }
        }
        report.excused_stream_reset_count += (record.resets.len() as u64)
            .saturating_sub(report.stream_reset_count - previous_reset_count);
    }
}

/// Returns when a probe that one of `flows` sent in `segment` and a later reply had both arrived.
/// The tunnel works from then on, so nothing is left of its recovery or first contact.
fn find_first_reply(flows: &[&FlowHistory], segment: &Segment) -> Timestamp {
    let times = flows.iter().filter_map(|flow| {
        let [probe, reply] =
            flow.deliveries.each_ref().map(|it| segment.slice_deliveries(it).first());
        Some(probe?.delivered_at.max(reply?.delivered_at))
    });
    times.min().unwrap_or(Timestamp::MAX)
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
    let deliveries = segment.slice_deliveries(&record.deliveries[usize::from(is_reply)]);
    let times = deliveries.iter().map(|delivery| delivery.delivered_at).chain([segment.end]);
    let first_time = times.clone().next().unwrap_or(segment.end);
    let max_gap = get_max_gap(history, flow, is_reply);
    let get_limit = |from, to| max_gap + get_loss_time(history, record, is_reply, from..to);
    let deadline = segment.deadline.max(history.steady);
    if first_time > deadline + get_limit(deadline, first_time) {
        let [start, end] = [segment.start, first_time].map(|time| history.format_time(time));
        return Err(format!("it could flow from {start}, but no {packet} arrived until {end}"));
    }
    let update_max =
        |max_ms: &mut Option<f64>, origin: &mut Option<GapOrigin>, start: Timestamp, end| {
            let gap_ms = to_millis(Timestamp::since(end, start));
            if Some(gap_ms) > *max_ms {
                let started_ms = to_millis(start.since(history.steady));
                let flow = history.describe_flow(flow);
                (*max_ms, *origin) = (Some(gap_ms), Some(GapOrigin { flow, is_reply, started_ms }));
            }
        };
    if segment.start > history.steady && !deliveries.is_empty() {
        let origin = &mut report.max_recovery_origin;
        update_max(&mut report.max_recovery_ms, origin, segment.start, first_time);
    }
    let gaps =
        times.clone().zip(times.skip(1)).map(|(from, to)| (to.since(from.max(history.steady)), to));
    let (gap, gap_end) = gaps.clone().max().unwrap_or_default();
    let gap_start = gap_end - gap;
    let is_slow = flow.interval > SAMPLING_INTERVAL;
    let (max_ms, origin) = match (flow.is_stream, is_slow) {
        (true, _) => (&mut report.max_stream_gap_ms, &mut report.max_stream_gap_origin),
        (false, true) => (&mut report.max_slow_gap_ms, &mut report.max_slow_gap_origin),
        (false, false) => (&mut report.max_gap_ms, &mut report.max_gap_origin),
    };
    update_max(max_ms, origin, gap_start + flow.interval * u32::from(is_slow), gap_end);
    let long_gaps = gaps
        .filter(|entry| entry.0 > max_gap)
        .map(|(gap, end)| (gap, end, get_limit(end - gap, end)));
    let Some((gap, gap_end, max_gap)) = long_gaps.filter(|entry| entry.0 > entry.2).max() else {
        return Ok(());
    };
    let gap_start = gap_end - gap;
    let sent_count = record.sends.iter().filter(|time| (gap_start..gap_end).contains(time)).count();
    let start = history.format_time(gap_start);
    Err(format!(
        "no {packet} arrived for {gap:.3?} from {start} (limit {max_gap:.3?}, {sent_count} probes sent)"
    ))
}

/// Returns [`MAX_GAP`] plus the time that the flow's pace and the delay of its links account for.
fn get_max_gap(history: &History, flow: &FlowDeclaration, is_reply: bool) -> Duration {
    // An outage is shorter than the gap around it by up to one interval on each side.
    let resolution =
        if flow.interval <= SAMPLING_INTERVAL { Duration::ZERO } else { 2 * flow.interval };
    MAX_GAP + resolution + history.get_path_delay(flow) * count_passes(flow, is_reply)
}

/// Returns how often a delivery needs a datagram to cross the path.
fn count_passes(flow: &FlowDeclaration, is_reply: bool) -> u32 {
    1 + u32::from(is_reply || flow.is_stream)
}

/// Returns how much of `gap` the datagrams account for that the lab dropped between the two ends.
fn get_loss_time(
    history: &History,
    record: &FlowHistory,
    is_reply: bool,
    gap: Range<Timestamp>,
) -> Duration {
    let flow = record.get_declaration();
    let pass_count = count_passes(flow, is_reply);
    let delay = history.get_path_delay(flow) * pass_count;
    let window = gap.start - delay - history.clock_error..gap.end + history.clock_error;
    let mut losses = Vec::new();
    let mut success_rate = 1.0;
    for (end, other) in [(flow.source, flow.destination), (flow.destination, flow.source)] {
        let node = history.get_node(end);
        let later = &node.losses[node.losses.partition_point(|loss| loss.0 < window.start)..];
        let inside = later.iter().take_while(|loss| loss.0 < window.end);
        losses.extend(
            inside.filter(|loss| loss.1.is_none_or(|peer| peer == other)).map(|loss| loss.0),
        );
        success_rate *= (1.0 - node.get_declaration().loss_rate).powi(pass_count as i32);
    }
    let max_loss_count =
        (MIN_LOSS_RUN_PROBABILITY.ln() / (1.0 - success_rate).ln()).clamp(0.0, 1000.0) as u32;
    let loss_cost = if flow.is_stream {
        // One retransmission repairs the losses of a round trip. Backoff counts toward `MAX_GAP`.
        losses.sort();
        losses.dedup_by(|later, earlier| later.since(*earlier) < delay);
        2 * delay + MAX_ACK_DELAY
    } else {
        flow.interval
    };
    loss_cost * max_loss_count.min(losses.len() as u32)
}
