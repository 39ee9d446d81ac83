//! The task's side of a controller's diagnostic queries. Each query waits in a job of its own, so that
//! the node's turns stay short.

use std::sync::Arc;
use std::time::{Duration, Instant};

use ceview_model::diagnostics::{
    DiagnosticQuery, DiagnosticReport, DiagnosticResult, DiagnosticTask, HostReport, RateLimit,
    TraceQuery, TraceStep,
};
use ceview_node::Now;
use ceview_tunnel::FlowRefusal;
use tokio::sync::mpsc;

use super::{NodeTask, TurnContext};
use crate::NodeHandle;
use crate::command::Command;
use crate::doctor::{DiagnosticJob, NodeOwner, ProbeTap};

/// A node answers 20 steps of traces a second or runs one `doctor`, after a burst of five times that.
const TRACE_STEP_COST: Duration = Duration::from_millis(50);
const DOCTOR_COST: Duration = Duration::from_secs(1);
const BURST_CAPACITY: Duration = Duration::from_secs(5);
/// A tap outlives its query's timeout by this much, for the trace's last step and for late answers.
const TAP_GRACE_PERIOD: Duration = Duration::from_secs(5);
/// Bounds the time for which a remote `doctor` delays a hub's next acknowledgement.
const MAX_DOCTOR_PEER_COUNT: usize = 1024;

pub(crate) enum DiagnosticCommand {
    SetOwner(NodeOwner),
    SendProbe { query: Arc<TraceQuery>, is_reset: bool },
    FinishTrace { query_id: u32, query: Arc<TraceQuery>, host: HostReport },
    SendReport(DiagnosticReport),
}

#[derive(Default)]
pub(crate) struct Diagnostics {
    /// For the handles of the jobs.
    pub commands: Option<mpsc::WeakSender<Command>>,
    owner: Option<Arc<NodeOwner>>,
    /// The newest is last.
    taps: Vec<ProbeTap>,
    rate_limit: RateLimit,
}

impl Diagnostics {
    /// Removes the expired taps, and returns whether one is left.
    pub(super) fn expire_taps(&mut self, now: Instant) -> bool {
        self.taps.retain(|tap| now < tap.expires_at);
        !self.taps.is_empty()
    }

    /// See [`ProbeTap::take_packet`].
    pub(super) fn take_packet(&self, packet: &[u8], is_inbound: bool) -> bool {
        self.taps.iter().rev().any(|tap| tap.take_packet(packet, is_inbound))
    }

    pub(super) fn take_refusal(&self, refusal: &FlowRefusal) -> bool {
        self.taps.iter().rev().any(|tap| tap.take_refusal(refusal))
    }

    fn find_tap_index(&self, query: &TraceQuery) -> Option<usize> {
        let get_key = |it: &TraceQuery| (it.flow, it.peer_id, it.is_source);
        self.taps.iter().rposition(|tap| get_key(&tap.query) == get_key(query))
    }
}

impl NodeTask {
    pub(super) fn start_diagnostic_job(&mut self, query: &DiagnosticQuery, now: Now) {
        let Some(commands) = self.diagnostics.commands.as_ref().and_then(|it| it.upgrade()) else {
            return;
        };
        let cost = if query.task == DiagnosticTask::Doctor { DOCTOR_COST } else { TRACE_STEP_COST };
        if !self.diagnostics.rate_limit.try_acquire(cost, BURST_CAPACITY, now.instant) {
            let result = DiagnosticResult::RateLimited;
            return self
                .node
                .queue_diagnostic_report(DiagnosticReport { query_id: query.id, result });
        }
        let job = DiagnosticJob {
            node: NodeHandle {
                name: Arc::new(self.config.name.clone()),
                listen: self.socket.local_address(),
                commands,
                state: self.state.subscribe(),
            },
            owner: self.diagnostics.owner.clone().unwrap_or_default(),
            has_tun: self.interface.is_some(),
            query_id: query.id,
            timeout: query.timeout.min(DiagnosticQuery::MAX_TIMEOUT),
        };
        let DiagnosticTask::Trace(trace) = &query.task else {
            let subject = self.build_doctor_subject(MAX_DOCTOR_PEER_COUNT, now);
            return drop(tokio::spawn(job.run_doctor(subject)));
        };
        let trace = Arc::new(TraceQuery::clone(trace));
        self.diagnostics.expire_taps(now.instant);
        if let Some(peer) = trace.peer.as_ref().filter(|_| trace.step != TraceStep::Inspect) {
            let known = self.node.client().view().and_then(|view| view.get_record(trace.peer_id));
            let expires_at = now.instant + job.timeout + TAP_GRACE_PERIOD;
            let addresses = known.unwrap_or(peer).addresses;
            self.diagnostics.taps.push(ProbeTap::new(
                trace.clone(),
                addresses,
                now.instant,
                expires_at,
            ));
        }
        let tap = self.diagnostics.find_tap_index(&trace).map(|it| &self.diagnostics.taps[it]);
        let started_at = tap.map_or(now.instant, |tap| tap.created_at);
        tokio::spawn(job.run_trace(trace, started_at, tap.map(|it| it.observation.subscribe())));
    }

    pub(super) fn handle_diagnostic_command(
        &mut self,
        command: DiagnosticCommand,
        turn: &mut TurnContext<'_>,
    ) {
        match command {
            DiagnosticCommand::SetOwner(owner) => self.diagnostics.owner = Some(owner.into()),
            DiagnosticCommand::SendProbe { query, is_reset } => {
                self.send_probe(&query, is_reset, turn);
            }
            DiagnosticCommand::FinishTrace { query_id, query, host } => {
                let index = self.diagnostics.find_tap_index(&query);
                let probe = index.map(|it| self.diagnostics.taps[it].observation.borrow().clone());
                if probe.as_ref().is_some_and(|it| it.is_sent || it.has_arrived) {
                    self.node.mark_probe_flow(&query);
                }
                let probe = probe.unwrap_or_default();
                if let Some(report) = self.node.build_trace_report(&query, host, probe, turn.now) {
                    let result = DiagnosticResult::Trace(report.into());
                    self.node.queue_diagnostic_report(DiagnosticReport { query_id, result });
                }
            }
            DiagnosticCommand::SendReport(report) => self.node.queue_diagnostic_report(report),
        }
    }

    /// Passes a packet of the probe to the data plane, as an application would. If the node may not
    /// send the first one, it removes the tap.
    fn send_probe(
        &mut self,
        query: &TraceQuery,
        is_reset: bool,
        turn: &mut TurnContext<'_>,
    ) -> Option<()> {
        let (index, client) = (self.diagnostics.find_tap_index(query)?, self.node.client());
        let (tap, view) = (&self.diagnostics.taps[index], client.view()?);
        // A local probe meets no filter, and a packet for an unknown address requests a peering.
        let can_send = client.check_forwarding(turn.now.boot_ms).is_ok()
            && self.node.allows_probe(query, turn.now) == Some(true)
            && (query.step != TraceStep::Probe || view.peers.contains_key(&query.peer_id));
        match tap.build_packet(view.local.addresses.active(), is_reset).filter(|_| can_send) {
            Some(packet) => {
                tap.record_send();
                self.node.handle_packet(&packet, turn.now, turn.output);
            }
            None if tap.observation.borrow().is_sent => {}
            None => drop(self.diagnostics.taps.remove(index)),
        }
        Some(())
    }
}
