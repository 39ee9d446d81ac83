//! What a trace has collected, and its form in the API.

use std::time::Duration;

use ceview_api::{
    AgentReport, Explanation, NodeDetail, NodeIdentifiers, NodeState, PacketDrops, ProbeMode,
    ProbeResult, Trace, TraceEnd, TraceFinding, TunnelPath,
};
use ceview_model::diagnostics::{
    HostReport, ProbeAnswer, ProbeFlow, ProbeObservation, TraceReport,
};
use ceview_model::{Addresses, ICMP, Keys, LegacyState, NodeRecord, Service, TCP, UDP};

pub struct End {
    pub node: NodeDetail,
    pub record: NodeRecord,
    /// Whether the agent's release answers diagnostic queries.
    pub is_supported: bool,
    pub report: Option<TraceReport>,
}

pub struct Evidence {
    pub policy: Explanation,
    pub flow: ProbeFlow,
    pub mode: ProbeMode,
    /// How long the source waited for an answer.
    pub probe_timeout: Duration,
    pub source: End,
    pub destination: End,
    /// The destination watched for the probe from before it was sent.
    pub is_watched: bool,
    /// For the source and the destination: the saved state blocks the flow, and that end may still pass it.
    pub unenforcing_ends: [bool; 2],
    /// Those of the source and the destination, if they share an old mesh (R35).
    pub legacy_states: Option<[LegacyState; 2]>,
}

impl End {
    pub fn get_name(&self) -> &str {
        &self.node.node.name
    }

    /// Returns what the node saw of a probe that it sent itself.
    pub fn get_own_probe(&self) -> Option<&ProbeObservation> {
        self.report.as_ref().map(|report| &report.probe).filter(|probe| probe.is_sent)
    }

    fn describe_end(&self, peer: &NodeRecord) -> TraceEnd {
        let node = &self.node.node;
        let missing_report = self.report.is_none().then(|| match node.state {
            NodeState::Live if self.is_supported => "no answer in time".into(),
            NodeState::Live => {
                format!("release {} cannot be asked", node.agent_version.as_deref().unwrap_or("?"))
            }
            state => format!("the node is {state}"),
        });
        let report = self.report.as_ref().map(|report| describe_report(report, peer));
        TraceEnd { node: self.node.clone(), report, missing_report }
    }
}

fn describe_report(report: &TraceReport, peer: &NodeRecord) -> AgentReport {
    let describe_identifiers = |(addresses, keys): (Addresses, Keys)| NodeIdentifiers {
        addresses: addresses.iter().collect(),
        public_keys: keys.iter().map(|key| key.to_string()).collect(),
    };
    let drops = report.drops.iter().filter(|drops| {
        peer.addresses.contains(drops.remote)
            || report.peer.is_some_and(|(addresses, _)| addresses.contains(drops.remote))
    });
    AgentReport {
        generation: report.generation.0,
        lease_remaining_ms: report.lease_remaining_ms,
        stop_reason: report.stop_reason.clone(),
        network_error: report.network_error.as_deref().map(String::from),
        local: describe_identifiers(report.local),
        peer: report.peer.map(describe_identifiers),
        is_allowed: report.is_allowed,
        path: report.session.map(|session| TunnelPath {
            is_relayed: session.is_relayed,
            endpoint: session.endpoint,
            handshake_age_ms: session.age_ms,
        }),
        is_on_old_mesh: report.is_on_old_mesh,
        applications: match &report.host {
            HostReport::Kernel { .. } => "kernel (--tun)".into(),
            HostReport::Userspace { exposed_target: None, .. } => "userspace".into(),
            HostReport::Userspace { exposed_target: Some(target), .. } => {
                format!("userspace, port exposed to {target}")
            }
            HostReport::Device { last_seen_ms: None, .. } => "device, never heard".into(),
            HostReport::Device { last_seen_ms: Some(ms), .. } => {
                format!("device, heard {} s ago", ms / 1000)
            }
        },
        drops: Vec::from_iter(drops.map(|drops| PacketDrops {
            is_inbound: drops.is_inbound,
            service: Service::format_port(drops.protocol, drops.port),
            reason: drops.reason.to_string(),
            packet_count: drops.packet_count,
            age_ms: drops.age_ms,
        })),
    }
}

impl Evidence {
    /// Returns whether the source's probe passed the destination's filter, if that is known.
    pub fn has_probe_arrived(&self) -> Option<bool> {
        let report = self.source.get_own_probe().and(self.destination.report.as_ref())?;
        Some(report.probe.has_arrived).filter(|&has_arrived| has_arrived || self.is_watched)
    }

    pub fn describe_trace(&self, finding: TraceFinding) -> Trace {
        let probe = self.source.get_own_probe();
        let answered = probe.filter(|it| !matches!(it.answer, Some(ProbeAnswer::Refused(_))));
        Trace {
            finding,
            policy: self.policy.clone(),
            probe: ProbeResult {
                is_sent: probe.is_some(),
                has_arrived: self.has_probe_arrived(),
                round_trip_ms: answered.and_then(|it| it.elapsed_us).map(|us| us as f64 / 1000.0),
                summary: self.summarize_probe(),
            },
            source: self.source.describe_end(&self.destination.record),
            destination: self.destination.describe_end(&self.source.record),
        }
    }

    fn summarize_probe(&self) -> String {
        let (source, destination) = (self.source.get_name(), self.destination.get_name());
        let (request, reply) = match self.flow.protocol {
            TCP => ("a SYN", "a SYN-ACK"),
            UDP => ("an empty datagram", "a datagram"),
            ICMP => ("an echo request", "an echo reply"),
            _ => return "none, because only TCP, UDP and ICMP have one".into(),
        };
        let describe_answer = |probe: &ProbeObservation| match &probe.answer {
            None => "no answer".into(),
            Some(ProbeAnswer::Accepted) => reply.into(),
            Some(ProbeAnswer::Reset) => "a reset".into(),
            Some(ProbeAnswer::Unreachable(code)) => format!("ICMP unreachable, code {code}"),
            Some(ProbeAnswer::Refused(reason)) => format!("its own agent's refusal ({reason})"),
        };
        match (self.source.get_own_probe(), self.destination.get_own_probe()) {
            (Some(probe), _) => {
                let arrival = match self.has_probe_arrived() {
                    Some(true) => ", which passed both filters,",
                    Some(false) => ", which did not arrive,",
                    None => "",
                };
                format!("{source} sent {request}{arrival} and got {}", describe_answer(probe))
            }
            (None, Some(probe)) => format!(
                "not through the tunnel; {destination} delivered {request} locally and got {}",
                describe_answer(probe)
            ),
            _ if !self.policy.is_allowed => "none, because the policy denies the flow".into(),
            _ if self.mode == ProbeMode::None => "not requested".into(),
            _ => "neither end reported one".into(),
        }
    }
}
