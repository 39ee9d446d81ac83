//! What nodes and controllers tell each other about proxies (R30).

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::NodeId;

/// The nodes of one proxy send their heartbeats together, at multiples of this. It is shorter than a
/// node's own interval, so that each node can keep to it.
pub const PROXIED_HEARTBEAT_PERIOD: Duration = Duration::from_millis(1800);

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

impl ProxyListener {
    /// Controllers ignore further entries of each list.
    pub const MAX_ADDRESS_COUNT: usize = 4;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ProxyCandidate {
    pub node_id: NodeId,
    pub address: SocketAddr,
    /// The proxy seems to be on the node's LAN.
    pub is_local: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ProxyOffer {
    /// The node has a tag in `proxy_tags`, and listens for other nodes.
    pub is_proxy: bool,
    /// The proxies that the node can use, the preferred one first.
    pub candidates: Vec<ProxyCandidate>,
    /// The name of each candidate, for `ceview status` and `ceview doctor`.
    pub names: Vec<SmolStr>,
}

impl ProxyOffer {
    pub fn iter_named_candidates(&self) -> impl Iterator<Item = (&SmolStr, &ProxyCandidate)> {
        self.names.iter().zip(&self.candidates)
    }
}

/// How a node's session reaches its controller.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ControlPath {
    pub proxy_id: Option<NodeId>,
    /// The node's own heartbeats reveal a broken path within seconds, so it is not metered.
    pub has_frequent_heartbeats: bool,
}

/// Returns whether hosts outside the own network can have a route to `address`.
pub fn is_public_address(address: IpAddr) -> bool {
    match address {
        IpAddr::V4(address) => {
            let is_carrier_range = address.to_bits() >> 22 == 0x6440_0000 >> 22;
            !(address.is_private()
                || address.is_loopback()
                || address.is_link_local()
                || address.is_unspecified()
                || is_carrier_range)
        }
        IpAddr::V6(address) => address.segments()[0] >> 13 == 1,
    }
}
