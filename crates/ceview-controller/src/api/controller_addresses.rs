//! Finds the IPv4 addresses behind the controllers' host names, which no node may get (R27).

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::time::Duration;

use ceview_model::control::ClusterInfo;
use ceview_proto::find_source_address;
use ceview_rollout::Mesh;
use futures::future::join_all;
use tokio::net::lookup_host;

/// Allows for one silent nameserver, for which the resolver waits 5 s.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(6);

#[derive(Default)]
pub struct ControllerAddresses {
    resolved: Vec<SocketAddrV4>,
    /// One for each name that did not resolve.
    pub warnings: Vec<String>,
}

impl ControllerAddresses {
    /// Omits literal addresses, which the state machine checks itself.
    pub async fn resolve_names(cluster: &ClusterInfo) -> Self {
        let names = cluster.controllers.iter().filter(|it| it.parse::<SocketAddr>().is_err());
        let lookups = Vec::from_iter(names.map(|name| async move {
            (name, tokio::time::timeout(LOOKUP_TIMEOUT, lookup_host(name)).await)
        }));
        let mut addresses = Self::default();
        for (name, result) in join_all(lookups).await {
            match result {
                Ok(Ok(resolved)) => addresses.resolved.extend(resolved.filter_map(to_ipv4)),
                _ => addresses.warnings.push(format!(
                    "cannot resolve controller={name}; check that no node gets its address"
                )),
            }
        }
        addresses
    }

    /// Debian resolves a machine's own name to loopback. In that case, this adds the machine's
    /// source address towards another controller or a node.
    pub fn list_addresses(&self, mesh: &Mesh) -> Vec<SocketAddrV4> {
        let own_address = self.resolved.iter().find(|it| it.ip().is_loopback()).and_then(|own| {
            let endpoints = mesh.iter_nodes().flat_map(|node| &node.endpoints.direct);
            let remotes =
                self.resolved.iter().copied().chain(endpoints.copied().filter_map(to_ipv4));
            let is_underlay = |ip: &Ipv4Addr| {
                !ip.is_loopback() && mesh.get_range().is_none_or(|range| !range.contains(ip))
            };
            let remotes = remotes.filter(|remote| is_underlay(remote.ip()));
            let sources = remotes.filter_map(|remote| find_source_address(remote.into()).ok());
            sources
                .filter_map(|ip| to_ipv4((ip, own.port()).into()))
                .find(|it| is_underlay(it.ip()))
        });
        self.resolved.iter().copied().chain(own_address).collect()
    }
}

fn to_ipv4(address: SocketAddr) -> Option<SocketAddrV4> {
    match address {
        SocketAddr::V4(address) => Some(address),
        SocketAddr::V6(_) => None,
    }
}
