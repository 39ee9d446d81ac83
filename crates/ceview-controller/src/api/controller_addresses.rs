//! Finds the controllers' IPv4 addresses, which no node may get (R27).

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::time::Duration;

use ceview_api::controllers::JoinRequest;
use ceview_proto::find_source_address;
use ceview_rollout::{Mesh, Refusal, RenumberRequest};
use futures::future::join_all;
use tokio::net::lookup_host;

use super::context::Api;
use crate::provision::{check_peer_outside_ranges, get_host, to_ipv4};
use crate::raft::ControllerId;

/// Allows for one silent nameserver, for which the resolver waits 5 s.
pub const LOOKUP_TIMEOUT: Duration = Duration::from_secs(6);

#[derive(Default)]
pub struct ControllerAddresses {
    literal: Vec<SocketAddrV4>,
    resolved: Vec<SocketAddrV4>,
    /// One for each name that did not resolve.
    pub warnings: Vec<String>,
}

impl ControllerAddresses {
    /// Each of `endpoints` is a `host:port`.
    pub async fn resolve_names(endpoints: &[String]) -> Self {
        let mut hosts = BTreeSet::new();
        let names = (endpoints.iter())
            .filter(|it| it.parse::<SocketAddr>().is_err() && hosts.insert(get_host(it)));
        let lookups = Vec::from_iter(names.map(|name| async move {
            (name, tokio::time::timeout(LOOKUP_TIMEOUT, lookup_host(name)).await)
        }));
        let literal = endpoints.iter().filter_map(|it| it.parse().ok()).collect();
        let mut addresses = Self { literal, ..Self::default() };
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
        self.literal.iter().chain(&self.resolved).copied().chain(own_address).collect()
    }

    /// Omits the API address, which operators may reach through the mesh.
    pub async fn resolve_join(request: Option<&JoinRequest>) -> Self {
        let addresses = request.map(|it| it.addresses.clone());
        let endpoints = addresses.map_or(Vec::new(), |it| vec![it.node_address, it.peer_address]);
        Self::resolve_names(&endpoints).await
    }

    /// Refuses a new controller with a node's address, whose peers would send to it in clear text.
    pub fn check_unassigned(&self, mesh: &Mesh) -> Result<(), Refusal> {
        let mut addresses = self.literal.iter().chain(&self.resolved).map(|it| *it.ip());
        let find_owner = |address| {
            mesh.find_node_by_address(address).filter(|it| it.record.addresses.contains(address))
        };
        let Some((address, node)) = addresses.find_map(|it| Some((it, find_owner(it)?.name())))
        else {
            return Ok(());
        };
        Err(Refusal::conflict(format!("the controller's address {address} belongs to node {node}"))
            .with_help(format!(
                "use another address, or move that node with `ceview renumber --node {node}=ADDRESS`"
            )))
    }
}

/// Refuses a new controller whose peer address agents without exclusions would route into the tunnel. A cluster
/// that keeps such a member besides `replaced` works with it, as on one subnet, and may add more.
pub async fn check_new_peer_address(
    api: &Api,
    request: &JoinRequest,
    replaced: Option<ControllerId>,
) -> Result<(), Refusal> {
    if api.read_state().are_controllers_excluded() {
        return Ok(());
    }
    let ranges = api.read_state().list_ranges();
    let check_member = async |member: ceview_api::controllers::ControllerAddresses| {
        let (node, peer) = tokio::join!(
            resolve_endpoint(member.node_address),
            resolve_endpoint(member.peer_address)
        );
        check_peer_outside_ranges(&peer, &node, &ranges)
    };
    let Err(refusal) = check_member(request.addresses.clone()).await else { return Ok(()) };
    let mut members = api.replica.list_member_addresses();
    members.retain(|&id, _| Some(id) != replaced);
    let results = join_all(members.into_values().map(check_member)).await;
    if results.iter().any(Result::is_err) { Ok(()) } else { Err(refusal) }
}

pub async fn resolve_endpoint(endpoint: String) -> Vec<SocketAddrV4> {
    let addresses = ControllerAddresses::resolve_names(&[endpoint]).await;
    [addresses.literal, addresses.resolved].concat()
}

/// The controllers' addresses by whether `--tun` agents route them outside the tunnel.
pub struct ClusterAddresses {
    /// Those on which the controllers serve nodes.
    exempt: ControllerAddresses,
    /// Peer and API addresses on other hosts, which no agent knows.
    unannounced: ControllerAddresses,
}

impl ClusterAddresses {
    pub async fn resolve_members(api: &Api) -> Self {
        let (mut exempt, mut others) = (api.read_state().cluster().controllers.clone(), Vec::new());
        for member in api.replica.list_member_addresses().into_values() {
            exempt.push(member.node_address);
            others.extend([member.peer_address, member.api_address]);
        }
        others.retain(|other| exempt.iter().all(|it| get_host(it) != get_host(other)));
        let (exempt, unannounced) = tokio::join!(
            ControllerAddresses::resolve_names(&exempt),
            ControllerAddresses::resolve_names(&others)
        );
        Self { exempt, unannounced }
    }

    /// Refuses a `request` that would cut a controller off. Returns the warnings of the lookups.
    pub fn check_renumber(
        &self,
        mesh: &Mesh,
        request: &RenumberRequest,
    ) -> Result<Vec<String>, Refusal> {
        let [exempt, others] = [&self.exempt, &self.unannounced].map(|it| it.list_addresses(mesh));
        let range = request.range;
        let is_captured = |address: &&SocketAddrV4| {
            range.contains(address.ip())
                && mesh.get_range().is_some_and(|current| !current.contains(address.ip()))
                && exempt.iter().all(|it| it.ip() != address.ip())
                && !(mesh.is_excluded(*address.ip()) && mesh.are_controllers_excluded())
        };
        if let Some(address) = others.iter().find(is_captured) {
            let message = format!(
                "cannot renumber to {range}: machines with --tun would lose their route to \
                 {address}, the peer or API address of a controller"
            );
            let help = format!(
                "use another range, or upgrade every --tun agent and run `ceview range exclude {}`",
                address.ip()
            );
            return Err(Refusal::conflict(message).with_help(help));
        }
        mesh.check_controller_addresses(request, &[exempt, others].concat())?;
        Ok([&self.exempt.warnings[..], &self.unannounced.warnings].concat())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn without_exclusions_only_a_separate_peer_address_in_a_range_is_refused() {
        let ranges = ["10.10.0.0/16".parse().unwrap()];
        let check_addresses = |peer: &str, node: &str| {
            check_peer_outside_ranges(&[peer.parse().unwrap()], &[node.parse().unwrap()], &ranges)
        };
        let refusal = check_addresses("10.10.1.2:7101", "192.0.2.1:7100").unwrap_err();
        assert!(refusal.message.contains("no route to the peer address 10.10.1.2:7101"));
        assert!(check_addresses("10.10.1.2:7101", "10.10.1.2:7100").is_ok());
        assert!(check_addresses("10.11.1.2:7101", "192.0.2.1:7100").is_ok());
    }
}
