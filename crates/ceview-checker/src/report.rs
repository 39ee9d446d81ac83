//! The checker's result: the JSON report and its readable form.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{ChangeId, ChangeKind, ChangeState, Cost, StageSpan};

const MAX_EXAMPLE_COUNT: u64 = 10;
const MAX_PRINTED_CHANGE_COUNT: usize = 30;
const PRINTED_STAGES: [&str; 6] =
    ["received", "parsed", "proposed", "committed", "applied", "released"];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Promise {
    P1,
    P2,
    P3,
    P4,
    P5,
    P6,
    /// The run reached its load and its history is complete, so the other results mean something.
    Run,
}

impl Promise {
    const SUMMARIES: [(Self, &str); 7] = [
        (Self::P1, "saved changes are kept and applied in order"),
        (Self::P2, "forbidden traffic never flows"),
        (Self::P3, "allowed traffic keeps flowing"),
        (Self::P4, "nothing is retired or cut off early"),
        (Self::P5, "no report is ahead of enforcement"),
        (Self::P6, "no change is half-applied"),
        (Self::Run, "the run reached its load"),
    ];
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Violation {
    pub promise: Promise,
    pub message: String,
}

/// Counts every violation, and keeps the first few of each promise.
#[derive(Default)]
pub(crate) struct Findings {
    pub counts: BTreeMap<Promise, u64>,
    pub examples: Vec<Violation>,
}

impl Findings {
    pub fn add(&mut self, promise: Promise, format_message: impl FnOnce() -> String) {
        let count = self.counts.entry(promise).or_default();
        *count += 1;
        if *count <= MAX_EXAMPLE_COUNT {
            self.examples.push(Violation { promise, message: format_message() });
        }
    }
}

/// Times start when the request was due. `None` means that the event was never seen.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ChangeReport {
    pub id: ChangeId,
    pub kind: ChangeKind,
    pub state: Option<ChangeState>,
    /// A rule change that became complete after `step_timeout`, without the ack of a node that the
    /// controllers took for live. `enforced_ms` is then the time of `complete`.
    pub is_overdue: bool,
    /// The time from the end of warm-up to the request.
    pub requested_ms: f64,
    /// The live nodes that the change affects, according to the reference model and the fault log.
    pub audience_count: u64,
    pub node_p50_ms: Option<f64>,
    pub node_p99_ms: Option<f64>,
    pub node_max_ms: Option<f64>,
    /// Of the tunnels that lost traffic and have a live end: when the last had an end that enforced it.
    pub closed_ms: Option<f64>,
    /// How long the request waited for earlier requests and reads. The other times include it.
    pub submit_delay_ms: f64,
    pub saved_ms: f64,
    /// How long the change was seen waiting for an earlier one (R9).
    pub queued_ms: f64,
    pub enforced_ms: Option<f64>,
    pub complete_ms: Option<f64>,
    /// By the name that the controllers give the stage.
    #[serde(default)]
    pub stages: BTreeMap<String, StageSpan>,
    /// The other figures of nodes are those of full agents.
    #[serde(default)]
    pub control_only: Option<ControlOnlyLatency>,
}

/// Over the control-only nodes that were live at the request and applied the change.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ControlOnlyLatency {
    pub audience_count: u64,
    pub node_p50_ms: f64,
    pub node_p99_ms: f64,
    pub node_max_ms: f64,
}

/// Which flow had a gap, and when.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct GapOrigin {
    /// The flow's index, ends and port.
    pub flow: String,
    /// The gap was in the replies, and not in the probes.
    pub is_reply: bool,
    /// The time from the end of warm-up to the start of the gap.
    pub started_ms: f64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub name: String,
    pub seed: u64,
    pub duration_ms: f64,
    pub clock_error_ms: f64,
    /// Full agents.
    pub node_count: u64,
    #[serde(default)]
    pub control_only_node_count: u64,
    /// Node pairs with a delivery after warm-up.
    pub tunnel_count: u64,
    pub fault_count: u64,
    pub sent_count: u64,
    /// Replies included.
    pub delivered_count: u64,
    pub forbidden_sent_count: u64,
    pub forbidden_delivered_count: u64,
    /// The longest time without a delivery on a flow with an interval of at most 20 ms, while the
    /// flow was allowed and both ends were live. `None` if there is no such flow.
    pub max_gap_ms: Option<f64>,
    pub max_gap_origin: Option<GapOrigin>,
    /// As `max_gap_ms`, for the slower UDP flows, less the interval of the flow.
    pub max_slow_gap_ms: Option<f64>,
    pub max_slow_gap_origin: Option<GapOrigin>,
    /// As `max_gap_ms`, for TCP connections, less an interval of over 20 ms.
    pub max_stream_gap_ms: Option<f64>,
    pub max_stream_gap_origin: Option<GapOrigin>,
    /// The longest time to the first delivery after a rule opened a flow or a fault ended.
    pub max_recovery_ms: Option<f64>,
    pub max_recovery_origin: Option<GapOrigin>,
    /// Resets that no fault or rule change explains.
    pub stream_reset_count: u64,
    /// The other resets, such as those after a restart or a cut-off.
    pub excused_stream_reset_count: u64,
    pub controller_max_rss_mb: f64,
    /// The changes that were requested after warm-up.
    pub changes: Vec<ChangeReport>,
    pub overdue_change_count: u64,
    #[serde(default)]
    pub costs: Vec<Cost>,
    pub measurements: BTreeMap<String, f64>,
    pub violation_count: u64,
    pub violation_counts: BTreeMap<Promise, u64>,
    /// The first few violations of each promise.
    pub violations: Vec<Violation>,
}

pub(crate) fn to_millis(duration: Duration) -> f64 {
    duration.as_micros() as f64 / 1000.0
}

fn format_millis(time_ms: Option<f64>) -> String {
    time_ms.map_or("-".into(), |ms| format!("{ms:.1} ms"))
}

impl Report {
    fn write_controller_load(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let get_value = |name: &str| self.measurements.get(name);
        if let [Some(connection_count), Some(move_count)] =
            ["controller_connection_count", "node_move_count"].map(get_value)
        {
            let names = (0..).map(|index| format!("controller-{index}.peak_node_count"));
            let node_counts = names.map_while(|name| get_value(&name).map(f64::to_string));
            let node_counts = Vec::from_iter(node_counts).join(", ");
            writeln!(
                formatter,
                "controllers: at most {connection_count} connections; \
                 {move_count} moves of nodes; peak nodes on each: {node_counts}"
            )?;
        }
        let names = ["", "tcp_", "udp_"].map(|it| format!("rotation_{it}packets_per_node"));
        if let [Some(total), Some(tcp), Some(udp)] = names.map(|name| get_value(&name)) {
            writeln!(
                formatter,
                "controller packets for each node in the first rotation: \
                 {total:.1} ({tcp:.1} TCP, {udp:.1} UDP)"
            )?;
        }
        Ok(())
    }

    /// Prints the time of the last controller for each stage.
    fn write_stages(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "change")?;
        for name in PRINTED_STAGES.iter().chain(&["node p99", "acks in log", "answered"]) {
            write!(formatter, " {name:>11}")?;
        }
        for change in self.changes.iter().take(MAX_PRINTED_CHANGE_COUNT) {
            let get_time = |stage: &str| change.stages.get(stage).map(|span| span.last_ms);
            let acks_ms = change.stages.get("acks_committed").map(|span| span.first_ms);
            let later_times = [change.node_p99_ms, acks_ms, change.enforced_ms];
            write!(formatter, "\n{:>6}", change.id)?;
            for time_ms in PRINTED_STAGES.map(get_time).into_iter().chain(later_times) {
                write!(formatter, " {:>11}", format_millis(time_ms))?;
            }
        }
        writeln!(formatter, "\n")
    }

    fn write_costs(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "{}", Cost::HEADER)?;
        self.costs
            .iter()
            .take(MAX_PRINTED_CHANGE_COUNT)
            .try_for_each(|it| writeln!(formatter, "{it}"))?;
        let sizes =
            [("controller", "controller"), ("agent", "agent"), ("control-only", "control_only")]
                .into_iter()
                .filter_map(|(label, prefix)| {
                    let byte_count =
                        self.measurements.get(&format!("{prefix}.memory_bytes_per_node"))?;
                    Some(format!("{label} {:.1} KB", byte_count / 1e3))
                });
        writeln!(formatter, "peak memory for each node: {}\n", Vec::from_iter(sizes).join(", "))
    }

    fn write_changes(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "change  kind          audience   node p99   node max     closed   enforced   complete"
        )?;
        for change in self.changes.iter().take(MAX_PRINTED_CHANGE_COUNT) {
            let (id, kind) = (change.id, change.kind.to_string());
            write!(formatter, "{id:>6}  {kind:<12} {:>9}", change.audience_count)?;
            for time in [
                change.node_p99_ms,
                change.node_max_ms,
                change.closed_ms,
                change.enforced_ms,
                change.complete_ms,
            ] {
                write!(formatter, " {:>10}", format_millis(time))?;
            }
            writeln!(formatter)?;
            if let Some(latency) = change.control_only {
                let count = latency.audience_count;
                let [p99, max] =
                    [latency.node_p99_ms, latency.node_max_ms].map(Some).map(format_millis);
                writeln!(formatter, "        control-only {count:>9} {p99:>10} {max:>10}")?;
            }
        }
        if self.overdue_change_count > 0 {
            writeln!(
                formatter,
                "({} changes completed past a silent node)",
                self.overdue_change_count
            )?;
        }
        match self.changes.len().saturating_sub(MAX_PRINTED_CHANGE_COUNT) {
            0 => Ok(()),
            count => writeln!(formatter, "({count} more changes are in the report)"),
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            name, node_count, tunnel_count, fault_count, sent_count, delivered_count, ..
        } = self;
        writeln!(
            formatter,
            "{name}: {node_count} nodes, {tunnel_count} tunnels, {fault_count} faults"
        )?;
        if let count @ 1.. = self.control_only_node_count {
            writeln!(formatter, "and {count} control-only nodes, without a data plane or a disk")?;
        }
        writeln!(formatter, "probes: {sent_count} sent, {delivered_count} delivered with replies")?;
        let (sent, delivered) = (self.forbidden_sent_count, self.forbidden_delivered_count);
        writeln!(formatter, "forbidden probes: {sent} sent, {delivered} delivered")?;
        let [gap, slow_gap, stream_gap] =
            [self.max_gap_ms, self.max_slow_gap_ms, self.max_stream_gap_ms].map(format_millis);
        writeln!(
            formatter,
            "longest gap: {gap}; on slower flows: {slow_gap}; on TCP: {stream_gap}"
        )?;
        let (resets, excused) = (self.stream_reset_count, self.excused_stream_reset_count);
        writeln!(formatter, "TCP resets: {resets}, and {excused} after a fault or a rule change")?;
        let recovery = format_millis(self.max_recovery_ms);
        writeln!(formatter, "longest wait for a delivery after a new rule or a fault: {recovery}")?;
        for (label, origin) in [
            ("UDP", &self.max_gap_origin),
            ("slower", &self.max_slow_gap_origin),
            ("TCP", &self.max_stream_gap_origin),
            ("wait", &self.max_recovery_origin),
        ] {
            if let Some(GapOrigin { flow, started_ms, .. }) = origin {
                writeln!(formatter, "  {label}: {flow}, {:.3} s after warm-up", started_ms / 1e3)?;
            }
        }
        self.write_controller_load(formatter)?;
        writeln!(formatter)?;
        self.write_changes(formatter)?;
        writeln!(formatter)?;
        if !self.costs.is_empty() {
            self.write_stages(formatter)?;
            self.write_costs(formatter)?;
        }
        for (promise, summary) in Promise::SUMMARIES {
            let label = format!("{promise:?}");
            match self.violation_counts.get(&promise) {
                None => writeln!(formatter, "{label:<3} ok    {summary}")?,
                Some(count) => {
                    writeln!(formatter, "{label:<3} FAIL  {summary}: {count} violations")?
                }
            }
            for violation in self.violations.iter().filter(|one| one.promise == promise) {
                writeln!(formatter, "          {}", violation.message)?;
            }
        }
        match self.violation_count {
            0 => write!(formatter, "\nverdict: PASS"),
            count => write!(formatter, "\nverdict: FAIL with {count} violations"),
        }
    }
}
