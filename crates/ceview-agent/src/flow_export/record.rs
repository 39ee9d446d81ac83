//! The JSON lines that a log system receives.

use std::net::Ipv4Addr;
use std::time::Instant;

use ceview_model::control::PeerTarget;
use ceview_model::{Generation, NodeId};
use ceview_tunnel::{FlowGroup, FlowNode, FlowRemote, FlowService, FlowTotals};
use serde::Serialize;
use smol_str::SmolStr;

use crate::clock::read_clocks;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Losses {
    pub record_count: u64,
    pub packet_count: u64,
}

#[derive(Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
enum Line<'a> {
    Flow(&'a FlowLine<'a>),
    Loss {
        id: String,
        unix_ms: u64,
        reporter: &'a str,
        lost_record_count: u64,
        lost_packet_count: u64,
        is_crash: bool,
    },
}

#[derive(Serialize)]
struct FlowLine<'a> {
    id: String,
    unix_ms: u64,
    last_unix_ms: u64,
    reporter: &'a str,
    direction: &'static str,
    source: NodeFields<'a>,
    destination: NodeFields<'a>,
    service: String,
    port: Option<u16>,
    verdict: &'static str,
    reason: Option<String>,
    rule: Option<String>,
    is_temporary: bool,
    generation: Generation,
    flow_count: u64,
    packet_count: u64,
    source_byte_count: u64,
    destination_byte_count: u64,
}

#[derive(Default, Serialize)]
struct NodeFields<'a> {
    name: Option<&'a str>,
    id: Option<NodeId>,
    address: Option<Ipv4Addr>,
    tags: &'a [SmolStr],
    site: Option<&'a str>,
}

impl<'a> From<&'a FlowNode> for NodeFields<'a> {
    fn from(FlowNode { id, identity, address }: &'a FlowNode) -> Self {
        Self {
            name: Some(&identity.name),
            id: Some(*id),
            address: Some(*address),
            tags: &identity.tags,
            site: identity.site.as_deref(),
        }
    }
}

pub(super) struct RecordEncoder {
    agent_name: String,
    run_id: u64,
    line_count: u64,
}

impl RecordEncoder {
    pub fn new(agent_name: &str) -> Self {
        Self { agent_name: agent_name.into(), run_id: rand::random(), line_count: 0 }
    }

    fn allocate_id(&mut self) -> String {
        self.line_count += 1;
        format!("{:016x}-{}", self.run_id, self.line_count)
    }

    pub fn encode_losses(&mut self, losses: Losses, is_crash: bool) -> Vec<u8> {
        encode_line(&Line::Loss {
            id: self.allocate_id(),
            unix_ms: read_clocks().unix_ms,
            reporter: &self.agent_name,
            lost_record_count: losses.record_count,
            lost_packet_count: losses.packet_count,
            is_crash,
        })
    }

    /// `now_unix_ms` is the wall clock at `now`.
    pub fn encode_flow(
        &mut self,
        (group, service): &(FlowGroup, FlowService),
        totals: &FlowTotals,
        (now, now_unix_ms): (Instant, u64),
    ) -> Vec<u8> {
        let to_unix_ms =
            |time| now_unix_ms.saturating_sub(now.duration_since(time).as_millis() as u64);
        let remote = match (&totals.peer, &group.remote) {
            (Some(peer), _) => peer.into(),
            (None, &FlowRemote::Peer(id)) => NodeFields { id: Some(id), ..Default::default() },
            (None, FlowRemote::Unknown(PeerTarget::Name(name))) => {
                NodeFields { name: Some(name), ..Default::default() }
            }
            (None, &FlowRemote::Unknown(PeerTarget::Address(address))) => {
                NodeFields { address: Some(address), ..Default::default() }
            }
        };
        let local = (NodeFields::from(&totals.local), totals.sent_byte_count);
        let remote = (remote, totals.received_byte_count);
        let ((source, source_byte_count), (destination, destination_byte_count)) =
            if group.is_inbound { (remote, local) } else { (local, remote) };
        let (service, port) = match *service {
            FlowService::Lookup => ("lookup".into(), None),
            FlowService::Other => ("other".into(), None),
            FlowService::Port { protocol, port } => (
                ceview_model::Service::format_port(protocol, port),
                Some(port).filter(|&port| port != 0),
            ),
        };
        encode_line(&Line::Flow(&FlowLine {
            id: self.allocate_id(),
            unix_ms: to_unix_ms(totals.first_at),
            last_unix_ms: to_unix_ms(totals.last_at),
            reporter: &totals.local.identity.name,
            direction: if group.is_inbound { "inbound" } else { "outbound" },
            source,
            destination,
            service,
            port,
            verdict: if group.denial.is_some() { "denied" } else { "allowed" },
            reason: group.denial.map(|reason| reason.to_string()),
            rule: totals.rule.as_ref().map(ToString::to_string),
            is_temporary: totals.is_temporary,
            generation: totals.generation,
            flow_count: totals.flow_count,
            packet_count: totals.packet_count,
            source_byte_count,
            destination_byte_count,
        }))
    }
}

fn encode_line(line: &Line<'_>) -> Vec<u8> {
    let mut bytes = serde_json::to_vec(line).expect("a line has text keys");
    bytes.push(b'\n');
    bytes
}
