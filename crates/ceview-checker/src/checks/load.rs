//! Counts what the run did, and fails a run that did too little for its verdict to mean anything.

use foldhash::HashSet;

use super::Context;
use super::skips::is_skipped;
use crate::report::{Findings, Promise, to_millis};
use crate::{ChangeKind, Cost, Event, History, Report};

pub(super) fn check_load(context: &Context, findings: &mut Findings, report: &mut Report) {
    let history = context.history;
    count_load(history, report);
    let run = &history.run;
    let reported_node_count = history.nodes.iter().filter(|node| !node.reports.is_empty()).count();
    let changes = report.changes.iter().filter(|change| change.kind != ChangeKind::Revocation);
    // A queued change that a later one has skipped was saved too, and has no row in the report.
    let skipped = context
        .changes
        .iter_kind(ChangeKind::Policy)
        .filter(|change| change.requested_at >= history.steady && is_skipped(change));
    let minimums = [
        ("node_count", report.node_count, run.min_node_count),
        ("tunnel_count", report.tunnel_count, run.min_tunnel_count.max(1)),
        ("sent_count", report.sent_count, run.min_sent_count),
        ("forbidden_sent_count", report.forbidden_sent_count, 1),
        ("change_count", (changes.count() + skipped.count()) as u64, run.min_change_count),
        ("fault_count", report.fault_count, run.min_fault_count),
        ("reported_node_count", reported_node_count as u64, 1),
    ];
    for (name, actual, minimum) in minimums.into_iter().filter(|entry| entry.1 < entry.2) {
        findings.add(Promise::Run, || format!("{name}={actual} is below the minimum of {minimum}"));
    }
}

fn count_load(history: &History, report: &mut Report) {
    report.name = history.run.name.clone();
    report.seed = history.run.seed;
    report.duration_ms = to_millis(history.draining.since(history.steady));
    report.clock_error_ms = to_millis(history.clock_error);
    report.node_count = history.nodes.iter().filter(|node| !node.events.is_empty()).count() as u64;
    report.fault_count = history.faults.len() as u64;
    let mut tunnels = HashSet::default();
    for record in &history.flows {
        report.sent_count += record.sends.len() as u64;
        report.delivered_count += record.deliveries.iter().map(Vec::len).sum::<usize>() as u64;
        let measured = history.steady..=history.draining;
        if record.deliveries[0].iter().any(|delivery| measured.contains(&delivery.delivered_at)) {
            tunnels.insert(record.get_declaration().get_pair());
        }
    }
    report.tunnel_count = tunnels.len() as u64;
    for (_, event) in &history.events {
        let (max, value) = match *event {
            Event::ControllerMemory { rss_bytes } => {
                (&mut report.controller_max_rss_mb, rss_bytes as f64 / 1e6)
            }
            Event::Measurement { ref name, value } => {
                (report.measurements.entry(name.clone()).or_insert(value), value)
            }
            Event::Cost(ref cost) => {
                report.costs.push(Cost::clone(cost));
                continue;
            }
            _ => continue,
        };
        *max = max.max(value);
    }
}
