//! How one connection reaches this replica.

use std::net::IpAddr;
use std::time::{Duration, Instant};

use ceview_model::{NodeId, PROXIED_HEARTBEAT_PERIOD};

#[derive(Clone, Copy, Debug)]
pub struct Route {
    /// The source address of the node's TCP connection, or of its proxy's.
    pub remote_address: IpAddr,
    pub proxy: Option<ProxyRoute>,
}

#[derive(Clone, Copy, Debug)]
pub struct ProxyRoute {
    pub node_id: NodeId,
    /// When the proxy connected.
    pub opened_at: Instant,
}

impl ProxyRoute {
    /// Returns the time until the next heartbeat of all the proxy's nodes. Heartbeats that are sent
    /// together share their packets.
    pub(crate) fn get_heartbeat_delay(self, now: Instant) -> Duration {
        let phase_ms = (now - self.opened_at).as_millis() % PROXIED_HEARTBEAT_PERIOD.as_millis();
        PROXIED_HEARTBEAT_PERIOD - Duration::from_millis(phase_ms as u64)
    }
}
