//! Answers a controller's diagnostic queries, outside the node's task.

use std::net::SocketAddrV4;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use ceview_model::diagnostics::{
    DiagnosticReport, DiagnosticResult, HostReport, OutboundFault, ProbeAnswer, ProbeObservation,
    TraceQuery, TraceStep,
};
use ceview_model::{Listener, TCP};
use futures::future::{OptionFuture, join};
use tokio::sync::watch;
use tokio::time::timeout;

use super::packet_probes::{ProbeResult, probe_outbound_tcp};
use super::probes::{find_application_source, is_unrouted};
use super::{Check, Subject, Verdict};
use crate::NodeHandle;
use crate::apps::MAX_HANDSHAKE_DELAY;
use crate::apps::tun::list_bindings;
use crate::command::Command;
use crate::gateway::{Device, GatewayHandle};
use crate::task::DiagnosticCommand;

/// A probe is sent at most this often, at equal intervals.
const ATTEMPT_COUNT: u32 = 3;

/// What runs a node, as far as its task does not know that.
#[derive(Default)]
pub(crate) struct NodeOwner {
    /// The port and the target of each `--expose`.
    pub exposed_ports: Vec<(Listener, String)>,
    pub gateway: Option<GatewayHandle>,
    pub device: Weak<Device>,
}

pub(crate) struct DiagnosticJob {
    pub node: NodeHandle,
    pub owner: Arc<NodeOwner>,
    pub has_tun: bool,
    pub query_id: u32,
    pub timeout: Duration,
}

impl NodeHandle {
    pub(crate) async fn set_owner(&self, owner: NodeOwner) {
        self.send_diagnostic_command(DiagnosticCommand::SetOwner(owner)).await;
    }

    async fn send_diagnostic_command(&self, command: DiagnosticCommand) {
        let _ = self.commands.send(Command::Diagnose(Box::new(command))).await;
    }
}

impl DiagnosticJob {
    pub async fn run_doctor(self, subject: Subject) {
        let Self { node, owner, has_tun, query_id, timeout: limit } = self;
        let device = owner.device.upgrade();
        let check_last_hop = async {
            let gateway = owner.gateway.as_ref().map(|it| timeout(limit, it.get_state()));
            let state = OptionFuture::from(gateway).await.and_then(|result| result.ok()?);
            let mut checks = state.map(|state| state.diagnose()).unwrap_or_default();
            if let Some(device) = device {
                checks.push(diagnose_device(device.check_last_hop(Instant::now()).await.1));
            }
            checks
        };
        let (mut checks, last_hop_checks) =
            join(super::run_checks(&node, &subject, has_tun, Some(limit)), check_last_hop).await;
        checks.extend(last_hop_checks);
        let report = DiagnosticReport { query_id, result: DiagnosticResult::Checks(checks) };
        node.send_diagnostic_command(DiagnosticCommand::SendReport(report)).await;
    }

    /// `started_at` is when the node first learned of the trace. `observation` follows its tap.
    pub async fn run_trace(
        self,
        query: Arc<TraceQuery>,
        started_at: Instant,
        observation: Option<watch::Receiver<ProbeObservation>>,
    ) {
        let is_probing = !matches!(query.step, TraceStep::Inspect | TraceStep::Watch);
        let probe =
            observation.clone().filter(|_| is_probing).map(|it| self.send_probe(&query, it));
        let (_, mut host) =
            join(OptionFuture::from(probe), self.describe_host(&query, started_at)).await;
        if let HostReport::Userspace { exposed_target: Some(_), is_target_silent } = &mut host {
            let elapsed =
                observation.and_then(|it| it.borrow().elapsed_us).map(Duration::from_micros);
            *is_target_silent = query.flow.protocol == TCP && elapsed >= Some(MAX_HANDSHAKE_DELAY);
        }
        let command = DiagnosticCommand::FinishTrace { query_id: self.query_id, query, host };
        self.node.send_diagnostic_command(command).await;
    }

    async fn send_probe(
        &self,
        query: &Arc<TraceQuery>,
        mut observation: watch::Receiver<ProbeObservation>,
    ) {
        let send = |is_reset| {
            let command = DiagnosticCommand::SendProbe { query: query.clone(), is_reset };
            self.node.send_diagnostic_command(command)
        };
        for _ in 0..ATTEMPT_COUNT {
            send(false).await;
            let answer = observation.wait_for(|it| it.answer.is_some());
            // It also ends if the task has removed the tap, because the probe may not be sent.
            if timeout(self.timeout / ATTEMPT_COUNT, answer).await.is_ok() {
                break;
            }
        }
        if matches!(observation.borrow().answer, None | Some(ProbeAnswer::Accepted)) {
            send(true).await;
        }
    }

    async fn describe_host(&self, query: &TraceQuery, started_at: Instant) -> HostReport {
        let listener = Listener { protocol: query.flow.protocol, port: query.flow.port };
        if let Some(device) = self.owner.device.upgrade() {
            let (last_seen_ms, is_silent) = match query.step {
                // The source's probe waits for this report, so it must not wait for the device.
                TraceStep::Watch => device.start_last_hop_check(),
                _ => device.check_last_hop(started_at).await,
            };
            return HostReport::Device { last_seen_ms, is_silent };
        }
        if !self.has_tun {
            let exposed = self.owner.exposed_ports.iter().find(|it| it.0 == listener);
            let exposed_target = exposed.filter(|_| !query.is_source).map(|it| it.1.clone());
            return HostReport::Userspace { exposed_target, is_target_silent: false };
        }
        let (mut listen_addresses, mut outbound_fault) = (None, None);
        match query.step {
            TraceStep::Watch => {}
            TraceStep::Inspect if query.is_source => {}
            TraceStep::Probe | TraceStep::PeerAndProbe => {
                outbound_fault = self.find_outbound_fault(query).await
            }
            TraceStep::Inspect | TraceStep::ProbeLocally => {
                let bindings = tokio::task::spawn_blocking(list_bindings).await;
                listen_addresses = bindings.ok().and_then(Result::ok).map(|bindings| {
                    bindings
                        .iter()
                        .filter(|it| it.listener == listener)
                        .map(|it| it.address)
                        .collect()
                });
            }
        }
        HostReport::Kernel { listen_addresses, outbound_fault }
    }

    /// The probe starts at the node's filter, so this tests the way there. No packet leaves the machine.
    async fn find_outbound_fault(&self, query: &TraceQuery) -> Option<OutboundFault> {
        let (state, remote) = (self.node.get_state(), query.peer.as_ref()?.addresses.active());
        let addresses = Vec::from_iter(state.forwarding.ok().and(state.addresses)?.iter());
        if is_unrouted(remote, &addresses) {
            return Some(OutboundFault::Unrouted);
        }
        let source = find_application_source(remote).ok().filter(|_| query.flow.protocol == TCP)?;
        let local = addresses.into_iter().find(|&address| source == address)?;
        let remote = SocketAddrV4::new(remote, query.flow.port);
        match probe_outbound_tcp(&self.node, local, remote, self.timeout).await? {
            ProbeResult::Passed => None,
            ProbeResult::OutputDropped => Some(OutboundFault::RequestDropped),
            ProbeResult::InputDropped => Some(OutboundFault::ReplyDropped),
        }
    }
}

fn diagnose_device(is_silent: bool) -> Check {
    let remedy = "switch the device on, and check its LAN address or its WireGuard file";
    let (verdict, finding) = match is_silent {
        true => (Verdict::Failed, "the device does not answer its gateway"),
        false => (Verdict::Ok, "the device answers its gateway, which ran the other checks"),
    };
    let remedy = is_silent.then(|| remedy.into());
    Check { name: "device".into(), verdict, finding: finding.into(), remedy }
}
