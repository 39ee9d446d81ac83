//! What a part of a run cost, and when a change passed each stage. No verdict depends on either.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Everything that happened in one window, heartbeats and concurrent changes included. The figures
/// `…_per_node` are over all nodes of the mesh, except for those of one kind of node.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Cost {
    /// A phase of the run, or the name of a change.
    pub name: String,
    pub duration_ms: f64,
    pub entry_count: u64,
    /// The slowest controller's.
    pub longest_apply_ms: f64,
    pub log_bytes_per_node: f64,
    /// The slowest controller's.
    pub apply_us_per_node: f64,
    /// The TCP segments from controllers to nodes and proxies.
    pub packets_per_node: f64,
    /// The payload of those segments.
    pub bytes_per_node: f64,
    /// Of all controllers together.
    pub controller_cpu_us_per_node: f64,
    /// For each full agent, with its probes.
    pub agent_cpu_us_per_node: f64,
    pub control_only_cpu_us_per_node: Option<f64>,
    /// For each message that a control-only node sent or received.
    pub control_only_cpu_us_per_message: Option<f64>,
}

impl Cost {
    pub(crate) const HEADER: &str = "cost of                seconds  entries  longest ms | \
        each node: log B  apply us  packets     bytes  CPU us: controllers     agent";

    /// Describes the controllers' part in one line.
    pub fn summarize(&self) -> String {
        format!(
            "{} entries, the longest {:.1} ms; for each node {:.1} B of log, {:.2} packets, {:.0} us of controller CPU",
            self.entry_count,
            self.longest_apply_ms,
            self.log_bytes_per_node,
            self.packets_per_node,
            self.controller_cpu_us_per_node,
        )
    }
}

impl fmt::Display for Cost {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{:<22} {:>7.2} {:>8} {:>11.1} | {:>16.1} {:>9.1} {:>8.2} {:>9.0} {:>20.0} {:>9.0}",
            self.name,
            self.duration_ms / 1e3,
            self.entry_count,
            self.longest_apply_ms,
            self.log_bytes_per_node,
            self.apply_us_per_node,
            self.packets_per_node,
            self.bytes_per_node,
            self.controller_cpu_us_per_node,
            self.agent_cpu_us_per_node,
        )?;
        match self.control_only_cpu_us_per_node {
            Some(time_us) => write!(formatter, "  control-only {time_us:.0}"),
            None => Ok(()),
        }
    }
}

/// When the first and the last controller passed a stage, from when the request was due.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct StageSpan {
    pub first_ms: f64,
    pub last_ms: f64,
}
