//! The settings of one node.

use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::sync::Arc;

use smol_str::SmolStr;

use crate::hooks::Hooks;
use crate::platform::{OperatingSystem, Platform};

#[derive(Clone)]
pub struct NodeConfig {
    /// The name to enroll under, which also selects the node's state in the data directory.
    pub name: SmolStr,
    /// Replaces `name` in an enrollment, for state that was stored under an earlier name.
    pub enrollment_name: Option<SmolStr>,
    /// The enrollment token as `ceview token create` prints it. Needed until the node is enrolled.
    pub token: Option<Arc<str>>,
    /// The tunnel's UDP address; `[::]` has both families.
    /// Port 0 reuses the port of the previous run if it is free.
    pub listen: SocketAddr,
    /// The endpoints to publish instead of the bound address.
    pub advertise: Vec<SocketAddr>,
    /// Replaces the addresses of the interfaces, by which the node is matched with proxies and at
    /// which it is one. For a [`Platform`] that emulates a LAN.
    pub lan_address: Option<SocketAddr>,
    /// The source address of control connections. One address has about 28,000 ephemeral ports.
    pub control_source: Option<IpAddr>,
    /// The `host:port` of proxies to dial after a start, before any controller.
    pub control_proxies: Vec<String>,
    /// Sends a heartbeat every 25 s instead of every 2 to 3 s.
    pub is_metered: bool,
    /// See [`ceview_node::LinkConfig::has_sparse_heartbeats`].
    pub has_sparse_heartbeats: bool,
    /// Forwards nothing until [`crate::NodeHandle::set_listeners_bound`] is called.
    pub waits_for_listeners: bool,
    /// Acknowledges nothing until `--tun` has installed its routes and reported its listeners.
    pub awaits_interface: bool,
    /// What the routes of a former `--tun` keep outside the tunnel. Their withdrawal waits for the node.
    pub former_exclusions: std::collections::BTreeSet<ipnet::Ipv4Net>,
    /// `--tun` also uses an interface of an old mesh.
    pub has_legacy_interface: bool,
    /// Present if the node stands for a device behind this gateway, whose connections outlive the
    /// gateway. The node sends and delivers nothing once this lease of the gateway has ended.
    pub gateway_lease: Option<crate::SharedLease>,
    /// The device is a LAN host, so its switch in a renumber waits for a check of its route (R25).
    pub awaits_route_check: bool,
    /// Dials no controller, because the node is a copy of one that another gateway may still run.
    pub is_control_paused: bool,
    /// The timestamps of handshakes start here if the wall clock is behind, because another machine
    /// may have used the node's keys.
    pub min_handshake_unix_ms: u64,
    /// Receives the node's flow records. [`crate::run_agent`] sets it for `--flow-log`.
    pub flow_exporter: Option<Arc<crate::FlowExporter>>,
    pub hooks: Hooks,
    pub platform: Arc<dyn Platform>,
}

impl NodeConfig {
    pub fn new(name: impl Into<SmolStr>, token: Option<Arc<str>>) -> Self {
        Self {
            name: name.into(),
            enrollment_name: None,
            token,
            listen: (Ipv6Addr::UNSPECIFIED, 0).into(),
            advertise: Vec::new(),
            lan_address: None,
            control_source: None,
            control_proxies: Vec::new(),
            is_metered: false,
            has_sparse_heartbeats: false,
            waits_for_listeners: false,
            awaits_interface: false,
            former_exclusions: Default::default(),
            has_legacy_interface: false,
            gateway_lease: None,
            awaits_route_check: false,
            is_control_paused: false,
            min_handshake_unix_ms: 0,
            flow_exporter: None,
            hooks: Hooks::default(),
            platform: Arc::new(OperatingSystem),
        }
    }
}
