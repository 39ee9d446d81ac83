//! P1, P5 and P6 for control-only nodes, and their latencies. Their history has only counts.

use std::time::Duration;

use super::Context;
use super::completion::get_enforcement_extension;
use crate::changes::Change;
use crate::report::{ControlOnlyLatency, Findings, Promise, Report, to_millis};
use crate::{Action, ChangeState, ControlOnlyEffect, ControlOnlySummary, Event, Timestamp};

/// Nodes on which an effect occurred at about the same time.
struct Batch {
    time: Timestamp,
    effect: ControlOnlyEffect,
    /// The start of their first session after their last fault.
    live_since: Timestamp,
    node_count: u64,
}

pub(super) fn check_control_only(context: &Context, findings: &mut Findings, report: &mut Report) {
    let history = context.history;
    let (mut batches, mut total) = (Vec::new(), None::<ControlOnlySummary>);
    for &(time, ref event) in &history.events {
        match *event {
            Event::ControlOnlyApplied { effect, live_for, node_count } => {
                let live_since = live_for.map_or(Timestamp::MIN, |duration| time - duration);
                batches.push(Batch { time, effect, live_since, node_count });
            }
            Event::ControlOnlySummary(ref summary) => total.get_or_insert_default().add(summary),
            _ => {}
        }
    }
    let Some(total) = total else { return };
    report.control_only_node_count = total.node_count;
    for (promise, count, problem) in [
        (Promise::P1, total.disorder_count, "updates or snapshots skipped or undid a generation"),
        (
            Promise::P5,
            total.early_ack_count,
            "acknowledgements were ahead of the applied generation",
        ),
        (Promise::Run, total.disconnected_count, "nodes without a fault had no session at the end"),
    ] {
        if count > 0 {
            findings.add(promise, || format!("control-only: {count} {problem}"));
        }
    }
    for result in &mut report.changes {
        let change = &context.changes.saved[&result.id];
        let batches = select_batches(context, change, &batches);
        check_change(context, change, &batches, &total, findings);
        result.control_only = measure_latency(change, &batches);
    }
}

/// Returns the batches of `change`, of the nodes that were live from its request on.
fn select_batches<'a>(context: &Context, change: &Change, batches: &'a [Batch]) -> Vec<&'a Batch> {
    let kind = change.get_kind();
    let (effect, end) = match (change.action, change.generation) {
        (Action::ApplyPolicy { .. }, Some(generation)) => {
            (ControlOnlyEffect::Rules { generation }, Timestamp::MAX)
        }
        (Action::RotateKeys { .. } | Action::Renumber { .. }, _) => {
            let next = context.changes.iter_kind(kind).find(|other| other.id > change.id);
            let effect = match change.action {
                Action::RotateKeys { .. } => ControlOnlyEffect::KeySwitch,
                _ => ControlOnlyEffect::AddressSwitch,
            };
            (effect, next.map_or(Timestamp::MAX, |next| next.requested_at))
        }
        _ => return Vec::new(),
    };
    let is_selected = |batch: &&Batch| {
        batch.effect == effect
            && batch.live_since <= change.due_at
            && (change.requested_at - context.history.clock_error..end).contains(&batch.time)
    };
    batches.iter().filter(is_selected).collect()
}

fn check_change(
    context: &Context,
    change: &Change,
    batches: &[&Batch],
    total: &ControlOnlySummary,
    findings: &mut Findings,
) {
    let Some(enforced_at) = change.find_time_of(ChangeState::Enforced) else { return };
    let (id, history) = (change.id, context.history);
    let due_at = enforced_at + get_enforcement_extension(history, change) + history.clock_error;
    let late_count: u64 =
        batches.iter().filter(|it| it.time > due_at).map(|it| it.node_count).sum();
    if late_count > 0 {
        findings.add(Promise::P5, || {
            format!("control-only: change={id} was enforced before {late_count} live nodes had it")
        });
    }
    let (actual, expected) = match change.action {
        Action::RotateKeys { nodes: None, .. } | Action::Renumber { .. } => {
            let undisturbed = batches.iter().filter(|it| it.live_since == Timestamp::MIN);
            (undisturbed.map(|it| it.node_count).sum(), total.undisturbed_count)
        }
        // A heartbeat advances a node over the generations that do not affect it.
        Action::ApplyPolicy { .. } if due_at + history.run.recovery_timeout < history.draining => {
            (total.min_generation.unwrap_or(u64::MAX), change.generation.unwrap_or(0))
        }
        _ => return,
    };
    if actual < expected && !change.is_aborted() {
        let unit = if change.generation.is_some() { "min_generation" } else { "node_count" };
        findings.add(Promise::P6, || {
            format!("control-only: change={id} is enforced with {unit}={actual}, below {expected}")
        });
    }
}

/// `batches` are in the order of time.
fn measure_latency(change: &Change, batches: &[&Batch]) -> Option<ControlOnlyLatency> {
    let audience_count: u64 = batches.iter().map(|batch| batch.node_count).sum();
    let find_percentile = |percent: u64| -> Option<Duration> {
        let mut remaining_count = (audience_count * percent).div_ceil(100);
        let batch = batches.iter().find(|batch| {
            remaining_count = remaining_count.saturating_sub(batch.node_count);
            remaining_count == 0
        });
        Some(batch?.time.since(change.due_at))
    };
    Some(ControlOnlyLatency {
        audience_count,
        node_p50_ms: to_millis(find_percentile(50)?),
        node_p99_ms: to_millis(find_percentile(99)?),
        node_max_ms: to_millis(find_percentile(100)?),
    })
}
