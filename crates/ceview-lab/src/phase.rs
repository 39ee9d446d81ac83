//! Where the time of one phase went: when its nodes finished, what the machines did, and which nodes
//! were last.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

/// Shares of a machine's time and rates, by name. A counter that the kernel lacks is NaN.
pub type Load = BTreeMap<&'static str, f64>;

/// Times are milliseconds from the start of the phase.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Phase {
    pub name: String,
    pub change_id: Option<u64>,
    /// From the start of the run.
    pub started_ms: f64,
    /// The time of this measurement.
    pub measured_ms: f64,
    /// If false, the figures lack the nodes that had not finished at `measured_ms`.
    pub has_ended: bool,
    /// The nodes that have finished.
    pub node_count: usize,
    /// Includes offline and control-only nodes, which `node_count` does not.
    pub audience_count: Option<u64>,
    /// The machines that did not answer, whose nodes are missing from all figures.
    pub silent_machines: Vec<usize>,
    pub clock_error_ms: f64,
    pub nodes: Option<Percentiles>,
    /// A machine finishes with its last node.
    pub machines: Option<Percentiles>,
    /// By role, from the start until 90% of the nodes had finished.
    pub load_until_p90: BTreeMap<&'static str, RoleLoad>,
    /// By role, from then until the last node had finished, or until `measured_ms` if it had not.
    pub load_after_p90: BTreeMap<&'static str, RoleLoad>,
    /// For each dimension, the classes with the most nodes among the slowest 1%.
    pub slowest: BTreeMap<&'static str, Vec<NodeClass>>,
    pub last_node: Option<String>,
    pub controllers: Vec<ControllerTimes>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Percentiles {
    pub p50_ms: f64,
    pub p90_ms: f64,
    pub p99_ms: f64,
    pub last_ms: f64,
}

#[derive(Clone, Debug, Serialize)]
pub struct RoleLoad {
    pub machine_count: usize,
    /// This and `max` are taken for each figure separately.
    pub median: Load,
    pub max: Load,
    /// The machine with the lowest `idle_share`.
    pub busiest_machine: usize,
    pub busiest: Load,
}

/// The nodes of one machine, controller, group or kind of session.
#[derive(Clone, Debug, Serialize)]
pub struct NodeClass {
    pub name: String,
    pub node_count: usize,
    /// Those among the slowest 1% of the phase.
    pub slow_count: usize,
    pub last_ms: f64,
    /// That of a machine, over the whole phase.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub load: Option<Load>,
}

#[derive(Clone, Debug, Serialize)]
pub struct ControllerTimes {
    pub controller: usize,
    pub is_leader: bool,
    /// The finished nodes whose session it has.
    pub node_count: usize,
    pub nodes: Option<Percentiles>,
    pub stages_ms: BTreeMap<String, f64>,
    /// That of its machine, over the whole phase.
    pub load: Option<Load>,
}

/// Returns the nearest-rank percentile of `sorted_values`.
pub fn get_percentile(sorted_values: &[f64], percent: usize) -> Option<f64> {
    Some(sorted_values[(sorted_values.len() * percent).div_ceil(100).checked_sub(1)?])
}

impl Percentiles {
    pub fn compute(times_ms: impl IntoIterator<Item = f64>) -> Option<Self> {
        let mut times_ms = Vec::from_iter(times_ms);
        times_ms.sort_by(f64::total_cmp);
        let [p50, p90, p99, last] = [50, 90, 99, 100].map(|it| get_percentile(&times_ms, it));
        Some(Self { p50_ms: p50?, p90_ms: p90?, p99_ms: p99?, last_ms: last? })
    }
}

impl RoleLoad {
    /// `loads` has the index and the load of each machine of the role.
    pub fn summarize(loads: &[(usize, &Load)]) -> Option<Self> {
        let &(busiest_machine, busiest) =
            loads.iter().min_by(|a, b| a.1["idle_share"].total_cmp(&b.1["idle_share"]))?;
        let compute_percentile = |percent| {
            let compute_figure = |&name| {
                let mut values = Vec::from_iter(loads.iter().map(|(_, load)| load[name]));
                values.sort_by(f64::total_cmp);
                Some((name, get_percentile(&values, percent)?))
            };
            busiest.keys().filter_map(compute_figure).collect()
        };
        Some(Self {
            machine_count: loads.len(),
            median: compute_percentile(50),
            max: compute_percentile(100),
            busiest_machine,
            busiest: busiest.clone(),
        })
    }
}

impl fmt::Display for Percentiles {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { p50_ms, p90_ms, p99_ms, last_ms } = self;
        write!(formatter, "p50 {p50_ms:.1}, p90 {p90_ms:.1}, p99 {p99_ms:.1}, last {last_ms:.1} ms")
    }
}

fn format_load(load: &Load) -> String {
    let format_share = |name| format!("{name} {:.0}%", load[&*format!("{name}_share")] * 100.0);
    let shares =
        ["user", "system", "lab", "stolen", "idle", "cpu_wait", "disk_wait"].map(format_share);
    let get_rate = |name: &str| load[&*format!("{name}_per_second")];
    format!(
        "{}; each second {:.0} packets ({:.1} MB) in, {:.0} ({:.1} MB) out, {:.0} retransmitted, {:.0} dropped",
        shares.join(", "),
        get_rate("received_packets"),
        get_rate("received_bytes") / 1e6,
        get_rate("sent_packets"),
        get_rate("sent_bytes") / 1e6,
        get_rate("retransmissions"),
        get_rate("drops"),
    )
}

impl Phase {
    /// Returns one line with the times of the nodes and machines.
    pub fn format_times(&self) -> String {
        let mut line = format!("phase {}", self.name);
        line.extend(self.change_id.map(|id| format!(" (change {id})")));
        if !self.has_ended {
            line += &format!(", OPEN after {:.0} ms", self.measured_ms);
        }
        line += &format!(": {} nodes", self.node_count);
        line.extend(self.audience_count.map(|count| format!(" of {count}")));
        line.extend(self.nodes.map(|times| format!(": {times}")));
        line.extend(self.machines.map(|times| format!("; machines: {times}")));
        if !self.silent_machines.is_empty() {
            line += &format!("; WITHOUT the silent machines {:?}", self.silent_machines);
        }
        line
    }

    /// Returns indented lines with the load until the 90th percentile, and the slowest nodes.
    pub fn format_details(&self) -> Vec<String> {
        let mut lines = Vec::new();
        for (role, load) in &self.load_until_p90 {
            let RoleLoad { machine_count, median, busiest_machine, busiest, .. } = load;
            if *machine_count > 1 {
                lines.push(format!("  {role}, median of {machine_count}: {}", format_load(median)));
            }
            lines.push(format!("  {role}, machine {busiest_machine}: {}", format_load(busiest)));
        }
        let format_dimension = |(dimension, classes): (_, &Vec<NodeClass>)| {
            let counts = classes.iter().take(3).map(|it| format!("{}={}", it.name, it.slow_count));
            format!("{dimension} {}", Vec::from_iter(counts).join(" "))
        };
        if let Some(name) = &self.last_node {
            let dimensions = Vec::from_iter(self.slowest.iter().map(format_dimension));
            lines.push(format!("  slowest 1% by {}; last {name}", dimensions.join("; ")));
        }
        if self.controllers.iter().any(|it| !it.stages_ms.is_empty()) {
            let format_controller = |times: &ControllerTimes| {
                let [applied, released] =
                    ["applied", "released"].map(|it| times.stages_ms.get(it).copied());
                let values = [applied, released, times.nodes.map(|it| it.last_ms)]
                    .map(|value| value.map_or("-".into(), |ms| format!("{ms:.0}")));
                format!("{}={}", times.controller, values.join("/"))
            };
            let times = Vec::from_iter(self.controllers.iter().map(format_controller));
            lines.push(format!("  controllers applied/released/last node: {}", times.join(" ")));
        }
        lines
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_have_the_nearest_rank() {
        let expected = Percentiles { p50_ms: 100.0, p90_ms: 180.0, p99_ms: 198.0, last_ms: 200.0 };
        assert_eq!(Percentiles::compute((1..=200).rev().map(f64::from)), Some(expected));
        assert_eq!(Percentiles::compute([]), None);
    }

    #[test]
    fn busiest_machine_is_the_least_idle_one() {
        let loads = [(0.5, 9.0), (0.1, 2.0), (0.9, 1.0)]
            .map(|(idle, drops)| Load::from([("idle_share", idle), ("drops", drops)]));
        let summary = RoleLoad::summarize(&Vec::from_iter((4..).zip(&loads))).unwrap();
        assert_eq!((summary.busiest_machine, &summary.busiest), (5, &loads[1]));
        assert_eq!(summary.median, [("idle_share", 0.5), ("drops", 2.0)].into());
        assert_eq!(summary.max, [("idle_share", 0.9), ("drops", 9.0)].into());
    }
}
