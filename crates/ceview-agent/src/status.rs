//! What `ceview status` shows about a node.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};

use ceview_model::{Generation, NodeId};
use ceview_node::StopReason;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::{AgentError, NodeHandle};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StatusReport {
    pub name: SmolStr,
    pub node_id: Option<NodeId>,
    pub tags: Vec<SmolStr>,
    #[serde(default)]
    pub site: Option<SmolStr>,
    /// The one in use first.
    pub addresses: Vec<Ipv4Addr>,
    /// WireGuard keys, the one in use first.
    pub public_keys: Vec<String>,
    /// The generation that the packet path enforces.
    pub generation: Generation,
    pub persisted_generation: Generation,
    /// `None` while the node forwards.
    pub stop_reason: Option<StopReason>,
    pub lease_remaining_ms: Option<u64>,
    /// The lease is on disk, so a restart needs no controller (R19).
    #[serde(default)]
    pub can_start_offline: bool,
    /// The next boot counts as a copy of this machine, and cannot start offline (R28).
    #[serde(default)]
    pub lacks_hardware_id: bool,
    pub controller: Option<SocketAddr>,
    /// The proxy through which the node reaches `controller`.
    pub proxy: Option<SocketAddr>,
    /// `None` also once `proxy` is no longer offered.
    pub proxy_name: Option<SmolStr>,
    /// The proxies that the node can use, the preferred one first.
    #[serde(default)]
    pub offered_proxies: Vec<ProxyReport>,
    /// The sessions that the node carries, if it is a proxy.
    pub proxied_session_count: Option<usize>,
    /// Why the node cannot listen as a proxy.
    pub proxy_error: Option<SmolStr>,
    /// The last failure of the control connection or the disk, while it lasts.
    pub error: Option<String>,
    /// Why the node cannot reach its peers.
    pub network_error: Option<SmolStr>,
    pub listen: SocketAddr,
    /// The local and public addresses that peers try.
    #[serde(default)]
    pub endpoints: Vec<SocketAddr>,
    /// `None` while the relay of the node's controller has not answered.
    pub relay: Option<RelayReport>,
    pub rule_count: usize,
    pub peers: Vec<PeerReport>,
    /// Peers with a confirmed WireGuard session.
    pub tunnel_count: usize,
    /// Dropped packets by reason.
    pub drops: BTreeMap<String, u64>,
    pub control: ControlCounters,
    /// Absent unless the node is a gateway.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub gateway: Option<crate::GatewayState>,
    /// Absent without `--flow-log`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub flow_log: Option<crate::FlowLogReport>,
}

impl StatusReport {
    /// Describes `node` after its task has ended with `error`.
    pub(crate) fn from_stopped_node(node: &NodeHandle, error: &AgentError) -> Self {
        let state = node.get_state();
        let is_rejected = matches!(error, AgentError::Rejected { .. });
        Self {
            name: node.name().clone(),
            node_id: state.node_id,
            tags: Vec::new(),
            site: None,
            addresses: Vec::new(),
            public_keys: Vec::new(),
            generation: Generation::default(),
            persisted_generation: Generation::default(),
            stop_reason: Some(if is_rejected { StopReason::NoLease } else { StopReason::ShutDown }),
            lease_remaining_ms: None,
            can_start_offline: false,
            lacks_hardware_id: false,
            controller: None,
            proxy: None,
            proxy_name: None,
            offered_proxies: Vec::new(),
            proxied_session_count: None,
            proxy_error: None,
            error: Some(error.to_string()),
            network_error: None,
            listen: node.listen_address(),
            endpoints: Vec::new(),
            relay: None,
            rule_count: 0,
            peers: Vec::new(),
            tunnel_count: 0,
            drops: BTreeMap::new(),
            control: ControlCounters::default(),
            gateway: None,
            flow_log: None,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProxyReport {
    pub name: SmolStr,
    pub address: SocketAddr,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", tag = "protocol", content = "address")]
pub enum RelayReport {
    Udp(SocketAddr),
    Tls(SocketAddr),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PeerReport {
    pub name: SmolStr,
    pub addresses: Vec<Ipv4Addr>,
    pub public_keys: Vec<String>,
    pub is_cut_off: bool,
    pub has_session: bool,
    pub is_relayed: bool,
    pub endpoint: Option<SocketAddr>,
}

/// Control traffic since the node started, as the kernel counts it: TLS records and handshakes in
/// the byte counts, and bare ACKs and retransmissions in the segment counts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ControlCounters {
    pub connection_count: u64,
    pub sent_byte_count: u64,
    pub received_byte_count: u64,
    pub sent_segment_count: u64,
    pub received_segment_count: u64,
}

impl ControlCounters {
    /// An IPv4 header and a TCP header with the timestamp option.
    const HEADER_SIZE: u64 = 52;

    /// Returns the bytes that a carrier would meter, in both directions.
    pub fn count_metered_bytes(&self) -> u64 {
        let segment_count = self.sent_segment_count + self.received_segment_count;
        self.sent_byte_count + self.received_byte_count + segment_count * Self::HEADER_SIZE
    }
}
