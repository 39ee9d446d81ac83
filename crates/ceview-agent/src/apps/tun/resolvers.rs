//! Finds the machine's DNS servers, which stay outside the tunnel unless they are nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;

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

/// The resolvers in retired ranges. One that was a node must get no query in clear text (R27), and
/// any other may be the only way to find the controllers. Only a controller knows which it is.
#[derive(Default)]
pub struct RetiredResolvers {
    /// True once a controller has answered that the address was a node's.
    was_node: BTreeMap<Ipv4Addr, bool>,
}

impl RetiredResolvers {
    /// Returns the new resolvers, for which the node has to request a peering. A range in which the
    /// machine has an address of another network does not count.
    pub fn update_resolvers(
        &mut self,
        own: Addresses,
        ranges: &[Ipv4Net],
        dependencies: &BTreeSet<Dependency>,
    ) -> Vec<Ipv4Addr> {
        let list_hosts = |kind| {
            dependencies.iter().filter(move |it| it.kind == kind).map(|it| it.network.addr())
        };
        let is_unused = |range: &Ipv4Net| {
            !own.iter().chain(list_hosts(DependencyKind::Endpoint)).any(|it| range.contains(&it))
        };
        let is_retired = |address: &Ipv4Addr| {
            let innermost = ranges.iter().filter(|it| it.contains(address));
            innermost.max_by_key(|range| range.prefix_len()).is_some_and(is_unused)
        };
        let mut resolvers = Vec::from_iter(list_hosts(DependencyKind::Resolver).filter(is_retired));
        self.was_node.retain(|address, _| resolvers.contains(address));
        resolvers.retain(|address| !self.was_node.contains_key(address));
        self.was_node.extend(resolvers.iter().map(|&address| (address, false)));
        resolvers
    }

    /// Records that `address` was a node's, and returns whether that changes [`Self::is_exempt`].
    pub fn mark_former_node(&mut self, address: Ipv4Addr) -> bool {
        self.was_node.get_mut(&address).is_some_and(|was_node| !std::mem::replace(was_node, true))
    }

    pub fn is_exempt(&self, dependency: &Dependency) -> bool {
        dependency.kind != DependencyKind::Resolver
            || self.was_node.get(&dependency.network.addr()) != Some(&true)
    }
}
