//! Finds the machine's DNS servers, which stay outside the tunnel unless they are nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use ceview_model::{Addresses, Dependency, DependencyKind};
use ipnet::Ipv4Net;
use resolv_conf::ScopedIp;

/// systemd-resolved and NetworkManager list their upstream servers in files of their own.
const RESOLVER_PATHS: [&str; 3] = [
    "/etc/resolv.conf",
    "/run/systemd/resolve/resolv.conf",
    "/run/NetworkManager/no-stub-resolv.conf",
];

pub fn list_resolvers() -> impl Iterator<Item = Ipv4Addr> {
    let files = RESOLVER_PATHS.into_iter().flat_map(std::fs::read);
    let servers = files.flat_map(|it| resolv_conf::Config::parse_with_errors(&it).0.nameservers);
    servers.filter_map(|server| match server {
        ScopedIp::V4(address) => Some(address),
        ScopedIp::V6(..) => None,
    })
}

/// How often the node asks whether a resolver has become a node that it may reach.
const QUERY_INTERVAL: Duration = Duration::from_secs(60);

/// The resolvers in the mesh's ranges. One that is or was a node must get nothing in clear text (R27),
/// and any other may be the only way to find the controllers. Only a controller knows which it is.
#[derive(Default)]
pub struct MeshResolvers {
    /// Those that are or were nodes. The node stores them.
    pub node_addresses: BTreeSet<Ipv4Addr>,
    queried_at: BTreeMap<Ipv4Addr, Instant>,
}

impl MeshResolvers {
    /// Returns the resolvers for which the node has to request a peering. In a range in which the
    /// machine has an address of another network, only a current peer counts as a node.
    pub fn update_resolvers(
        &mut self,
        own: Addresses,
        ranges: &[Ipv4Net],
        dependencies: &BTreeSet<Dependency>,
        is_peer: impl Fn(Ipv4Addr) -> bool,
        now: Instant,
    ) -> Vec<Ipv4Addr> {
        let list_hosts = |kind| {
            dependencies.iter().filter(move |it| it.kind == kind).map(|it| it.network.addr())
        };
        let resolvers = BTreeSet::from_iter(list_hosts(DependencyKind::Resolver));
        // A machine has no resolver until its DHCP client has a lease.
        self.node_addresses.retain(|address| resolvers.is_empty() || resolvers.contains(address));
        self.queried_at.retain(|address, _| resolvers.contains(address) && !is_peer(*address));
        let needs_query = |&address: &Ipv4Addr| {
            let containing = ranges.iter().filter(|it| it.contains(&address));
            let Some(range) = containing.max_by_key(|it| it.prefix_len()) else { return false };
            let is_shared = list_hosts(DependencyKind::Endpoint).any(|it| range.contains(&it));
            let is_retired = !own.iter().any(|it| range.contains(&it));
            if is_shared {
                self.node_addresses.remove(&address);
            } else if is_peer(address) {
                self.node_addresses.insert(address);
            }
            let is_known =
                own.contains(address) || is_peer(address) || self.node_addresses.contains(&address);
            let is_due = match self.queried_at.get(&address) {
                None => !(is_shared && is_retired),
                Some(&time) => !is_shared && !is_retired && now >= time + QUERY_INTERVAL,
            };
            is_due && !is_known
        };
        let queried = Vec::from_iter(resolvers.into_iter().filter(needs_query));
        self.queried_at.extend(queried.iter().map(|&address| (address, now)));
        queried
    }

    /// Records that `address` was a node's, and returns whether that changes [`Self::is_exempt`].
    pub fn mark_former_node(&mut self, address: Ipv4Addr) -> bool {
        self.queried_at.contains_key(&address) && self.node_addresses.insert(address)
    }

    pub fn is_exempt(&self, dependency: &Dependency) -> bool {
        dependency.kind != DependencyKind::Resolver
            || !self.node_addresses.contains(&dependency.network.addr())
    }
}
