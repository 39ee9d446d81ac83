//! Selects the endpoints that a node publishes, and the relays that it uses.

use std::net::SocketAddr;

use ceview_model::control::ClusterInfo;

use crate::{ConnectionInfo, LinkConfig};

/// Returns the addresses at which peers can reach the tunnel's socket without a relay.
pub(crate) fn select_local_addresses(
    config: &LinkConfig,
    connection: &ConnectionInfo,
) -> Vec<SocketAddr> {
    if !config.advertise.is_empty() {
        config.advertise.clone()
    } else if config.listen.ip().is_unspecified() {
        vec![SocketAddr::new(connection.local.ip(), config.listen.port())]
    } else {
        vec![config.listen]
    }
}

/// Returns the address of each controller, or `None` if one of them needs a lookup.
pub(crate) fn parse_controllers(cluster: &ClusterInfo) -> Option<Vec<Vec<SocketAddr>>> {
    cluster.controllers.iter().map(|address| Some(vec![address.parse().ok()?])).collect()
}
