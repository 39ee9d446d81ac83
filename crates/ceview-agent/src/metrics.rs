//! A node's Prometheus metrics. No label has a value for each peer.
//!
//! The agent-only binary has a size limit, so this writes OpenMetrics without a library. Every label
//! value is an identifier of this program, and needs no escaping.

use std::fmt::Write;

use crate::StatusReport;

pub(crate) struct NodeMetrics {
    /// Lists no peers.
    pub status: StatusReport,
    pub peer_count: usize,
    pub tunnel_count: usize,
    pub sent_packet_count: u64,
    pub received_packet_count: u64,
    pub session_count: u64,
}

fn write_header(text: &mut String, name: &str, kind: &str, help: &str) {
    let _ = writeln!(text, "# HELP ceview_agent_{name} {help}.\n# TYPE ceview_agent_{name} {kind}");
}

impl NodeMetrics {
    pub fn render_text(&self) -> String {
        let (status, mut text) = (&self.status, String::new());
        let is_failing = status.error.is_some() || status.network_error.is_some();
        let gauges = [
            ("is_forwarding", "Whether the node forwards", status.stop_reason.is_none().into()),
            ("has_controller", "Whether it has a session", status.controller.is_some().into()),
            (
                "lease_remaining_seconds",
                "For how long it forwards without a controller",
                status.lease_remaining_ms.unwrap_or(0) / 1000,
            ),
            ("is_failing", "Whether `ceview status` shows an error", is_failing.into()),
            ("has_relay", "Whether a relay answers it", status.relay.is_some().into()),
            ("generation", "The generation that it enforces", status.generation.0),
            ("persisted_generation", "The generation on its disk", status.persisted_generation.0),
            ("rules", "Its rules", status.rule_count as u64),
            ("peers", "Its peers", self.peer_count as u64),
            ("tunnels", "Its peers with a WireGuard session", self.tunnel_count as u64),
        ];
        let control = &status.control;
        let mut counters = vec![
            ("sent_packets", "Packets to peers", self.sent_packet_count),
            ("received_packets", "Packets from peers", self.received_packet_count),
            ("handshakes", "Completed WireGuard handshakes", self.session_count),
            ("control_connections", "Connections to controllers", control.connection_count),
            ("control_bytes", "Their bytes, with headers", control.count_metered_bytes()),
        ];
        if let Some(log) = &status.flow_log {
            counters.extend([
                ("delivered_flow_records", "Delivered flow records", log.delivered_record_count),
                ("lost_flow_records", "Lost flow records", log.lost_record_count),
            ]);
        }
        for (metrics, kind, suffix) in
            [(&gauges[..], "gauge", ""), (&counters, "counter", "_total")]
        {
            for (name, help, value) in metrics {
                write_header(&mut text, name, kind, help);
                let _ = writeln!(text, "ceview_agent_{name}{suffix} {value}");
            }
        }
        write_header(&mut text, "dropped_packets", "counter", "Dropped packets by reason");
        for (reason, count) in &status.drops {
            let _ =
                writeln!(text, "ceview_agent_dropped_packets_total{{reason=\"{reason}\"}} {count}");
        }
        write_header(&mut text, "build", "info", "The release of the agent");
        text + concat!(
            "ceview_agent_build_info{version=\"",
            env!("CARGO_PKG_VERSION"),
            "\"} 1\n# EOF\n"
        )
    }
}
