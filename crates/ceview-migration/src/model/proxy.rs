//! What nodes and controllers tell each other about proxies (R30).

use std::net::{IpAddr, SocketAddr};

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::model::NodeId;

/// Where a proxy accepts sessions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ProxyListener {
    /// The addresses of its interfaces, for the nodes on its LAN.
    pub lan_addresses: Vec<SocketAddr>,
    /// The addresses for every other node.
    pub public_addresses: Vec<SocketAddr>,
    /// The source address of its own session, which the controller fills in.
    pub observed_address: Option<IpAddr>,
    /// Why the proxy cannot listen. It then has no addresses.
    pub error: Option<SmolStr>,
}

/// How a node's session reaches its controller.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ControlPath {
    pub proxy_id: Option<NodeId>,
    /// The node's own heartbeats reveal a broken path within seconds, so it is not metered.
    pub has_frequent_heartbeats: bool,
}
