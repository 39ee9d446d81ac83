//! A node's part in `ceview trace` and `ceview doctor --node`. The driver runs the probes.

use ceview_model::control::NodeMessage;
use ceview_model::diagnostics::{
    DiagnosticReport, HostReport, ProbeObservation, SessionReport, TraceQuery, TraceReport,
};

use super::{Node, Now};

impl Node {
    /// Sends `report` after every other message. It is discarded if the node has no session.
    pub fn queue_diagnostic_report(&mut self, report: DiagnosticReport) {
        if self.client.is_established() {
            self.diagnostic_reports.push(report);
        }
    }

    pub(super) fn poll_diagnostic_report(&mut self) -> Option<NodeMessage> {
        Some(NodeMessage::Diagnostics(self.diagnostic_reports.pop()?.into()))
    }

    /// Keeps the probe of `query` out of usage reports.
    pub fn mark_probe_flow(&mut self, query: &TraceQuery) {
        if let Some(data_plane) = &mut self.data_plane {
            data_plane.mark_probe_flow(query.peer_id, query.flow, query.is_source);
        }
    }

    /// Returns the verdict of the node's own rules, or `None` if it has no record of the other end.
    pub fn allows_probe(&self, query: &TraceQuery, now: Now) -> Option<bool> {
        let (view, data_plane) = self.client.view().zip(self.data_plane.as_ref())?;
        let peer = view.get_record(query.peer_id).or(query.peer.as_ref())?;
        Some(data_plane.allows_probe(view, peer, query.flow, query.is_source, now.instant))
    }

    /// Returns `None` while the node has no view.
    pub fn build_trace_report(
        &self,
        query: &TraceQuery,
        host: HostReport,
        probe: ProbeObservation,
        now: Now,
    ) -> Option<TraceReport> {
        let client = &self.client;
        let (view, data_plane) = client.view().zip(self.data_plane.as_ref())?;
        let peer = view.get_record(query.peer_id);
        let session = data_plane.get_peer_status(query.peer_id, now.instant);
        Some(TraceReport {
            generation: view.head.generation,
            lease_remaining_ms: client.get_lease_expiry(now.boot_ms).map(|it| it - now.boot_ms),
            stop_reason: client.check_forwarding(now.boot_ms).err().map(|it| it.to_string()),
            network_error: client.get_network_error(),
            local: (view.local.addresses, view.local.keys),
            peer: peer.map(|record| (record.addresses, record.keys)),
            is_allowed: self.allows_probe(query, now),
            is_on_old_mesh: (peer.or(query.peer.as_ref()))
                .is_some_and(|record| data_plane.is_on_old_mesh(view, record)),
            session: session.map(|status| SessionReport {
                endpoint: status.endpoint,
                is_relayed: status.is_relayed,
                age_ms: status.session_age.as_millis() as u64,
            }),
            drops: data_plane.list_recent_drops(now.instant),
            host,
            probe,
        })
    }
}
