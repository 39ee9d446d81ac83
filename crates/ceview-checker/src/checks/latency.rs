//! Measures how long a change took to reach its audience.
//!
//! A verdict gives a node time to recover from a fault, and a figure does not: a node counts unless
//! it has a fault of its own when the change is requested.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::time::Duration;

use super::Context;
use crate::changes::Change;
use crate::node::Credential;
use crate::report::to_millis;
use crate::{
    ChangeKind, ChangeReport, ChangeState, Event, FaultKind, NodeIndex, StageSpan, Timestamp,
};

pub(super) fn to_address(value: u64) -> Ipv4Addr {
    Ipv4Addr::from_bits(value as u32)
}

/// Returns when `node` enforced the rules of `change`, or switched its address or key.
pub(super) fn find_effect_time(
    context: &Context,
    index: NodeIndex,
    change: &Change,
) -> Option<Timestamp> {
    let node = context.history.get_node(index);
    let Some(credential) = Credential::from_kind(change.get_kind()) else {
        return node.find_time_of(change.generation?);
    };
    let (old, _) = node.get_values(credential, change.requested_at)?;
    let mut later = node.iter_values(credential).filter(|entry| entry.0 > change.requested_at);
    let switch = later.find(|&(time, active, _)| match credential {
        Credential::Key => active != old,
        Credential::Address => {
            context.plans.is_planned(change.id, false, index, to_address(active), time)
        }
    });
    switch.map(|entry| entry.0)
}

/// `closed_pairs` are the tunnels that lose traffic, each by the ends that can enforce that.
pub(super) fn measure_change(
    context: &Context,
    change: &Change,
    audience: &[NodeIndex],
    closed_pairs: &[[NodeIndex; 2]],
) -> ChangeReport {
    let latencies = list_latencies(context, change, audience);
    let get_elapsed_ms = |time: Timestamp| to_millis(time.since(change.due_at));
    // The nearest-rank percentile, which is always a measured value.
    let get_percentile_ms = |percent: usize| {
        let rank = (latencies.len() * percent).div_ceil(100);
        rank.checked_sub(1).map(|index| to_millis(latencies[index]))
    };
    ChangeReport {
        id: change.id,
        kind: change.get_kind(),
        state: change.get_last_state(),
        is_overdue: change.is_overdue,
        requested_ms: to_millis(change.requested_at.since(context.history.steady)),
        audience_count: latencies.len() as u64,
        node_p50_ms: get_percentile_ms(50),
        node_p99_ms: get_percentile_ms(99),
        node_max_ms: get_percentile_ms(100),
        closed_ms: find_closing_time(context, change, closed_pairs).map(get_elapsed_ms),
        submit_delay_ms: get_elapsed_ms(change.requested_at),
        saved_ms: get_elapsed_ms(change.saved_at),
        queued_ms: get_elapsed_ms(change.get_last_time_before(ChangeState::Running)),
        enforced_ms: change.find_time_of(ChangeState::Enforced).map(get_elapsed_ms),
        complete_ms: change.find_time_of(ChangeState::Complete).map(get_elapsed_ms),
        stages: measure_stages(context, change),
        control_only: None,
    }
}

fn measure_stages(context: &Context, change: &Change) -> BTreeMap<String, StageSpan> {
    let mut spans = BTreeMap::new();
    for (time, event) in &context.history.events {
        if let Event::Stage { change: id, stage } = event
            && *id == change.id
        {
            let time_ms = to_millis(time.since(change.due_at));
            let span = StageSpan { first_ms: time_ms, last_ms: time_ms };
            spans.entry(stage.to_string()).or_insert(span).last_ms = time_ms;
        }
    }
    spans
}

/// Returns the sorted latencies of the live nodes. The wait of a node that never got the change while
/// it was live is only a lower bound, which counts if it exceeds every latency.
fn list_latencies(context: &Context, change: &Change, audience: &[NodeIndex]) -> Vec<Duration> {
    let (mut latencies, mut lower_bounds) = (Vec::new(), Vec::new());
    for &node in audience {
        let started_at = match &change.advances {
            None => Some(change.due_at),
            Some(advances) => advances.get(&node).map(|times| times.0),
        };
        let Some(started_at) = started_at else { continue };
        let Some(live_until) = find_end_of_liveness(context, change, node, started_at) else {
            continue;
        };
        match find_effect_time(context, node, change) {
            Some(time) if time <= live_until => latencies.push(time.since(started_at)),
            _ if change.is_aborted() => {}
            _ => lower_bounds.push(live_until.since(started_at)),
        }
    }
    let max_latency = latencies.iter().max().copied();
    latencies.extend(lower_bounds.into_iter().filter(|&bound| Some(bound) > max_latency));
    latencies.sort_unstable();
    latencies
}

/// Returns when the last of `pairs` had an end that enforced `change`, or no live end.
fn find_closing_time(
    context: &Context,
    change: &Change,
    pairs: &[[NodeIndex; 2]],
) -> Option<Timestamp> {
    let get_times = |node| {
        let effect_at = find_effect_time(context, node, change).unwrap_or(Timestamp::MAX);
        (effect_at, find_end_of_liveness(context, change, node, change.due_at))
    };
    let times = pairs.iter().filter_map(|ends| {
        let [first, second] = ends.map(get_times);
        Some(first.1.max(second.1)?.min(first.0).min(second.0))
    });
    times.max()
}

/// Returns when `node` next has a fault or is revoked, or else the end of the run. Returns `None` if
/// it is not live at `time`. A failure of the controllers is no fault of a node, and only a key
/// needs the node's disk (R4).
fn find_end_of_liveness(
    context: &Context,
    change: &Change,
    node: NodeIndex,
    time: Timestamp,
) -> Option<Timestamp> {
    let history = context.history;
    let faults = history.iter_faults(node).filter(|fault| match fault.kind {
        _ if fault.end < time => false,
        FaultKind::ControllerMajority => false,
        FaultKind::DiskFailure => change.get_kind() == ChangeKind::KeyRotation,
        _ => fault.blocks_control(),
    });
    let end = faults
        .map(|fault| fault.start)
        .chain(context.changes.revoked_at.get(&node).copied())
        .fold(history.draining, Timestamp::min);
    (history.get_node(node).declared_at <= time && time < end).then_some(end)
}
