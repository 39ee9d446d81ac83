//! Stands in for the exclusions while the mesh has state version 5, which has none.
//!
//! Release 0.4.0 kept the machine's own networks outside the tunnel. An upgraded agent does the same
//! until the upgrade of the state has turned them into exclusions. It does no I/O.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;

use ceview_model::{Dependency, DependencyKind};
use ipnet::Ipv4Net;

/// Lists the `dependencies` that lie inside one of `ranges`. A resolver in `node_resolvers` is a node,
/// unless the machine has an address of another network in that range.
pub fn list_local_exceptions(
    ranges: &[Ipv4Net],
    dependencies: &[Dependency],
    node_resolvers: &BTreeSet<Ipv4Addr>,
) -> BTreeSet<Ipv4Net> {
    let is_shared = |range: &Ipv4Net| {
        (dependencies.iter())
            .any(|it| it.kind == DependencyKind::Endpoint && range.contains(&it.network))
    };
    let is_exception = |&&Dependency { kind, network }: &&Dependency| {
        let mut containing = ranges.iter().filter(|&&it| it != network && it.contains(&network));
        match kind {
            DependencyKind::Route => false,
            DependencyKind::Resolver if node_resolvers.contains(&network.addr()) => {
                containing.any(is_shared)
            }
            _ => containing.next().is_some(),
        }
    };
    dependencies.iter().filter(is_exception).map(|it| it.network).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn subnets_and_resolvers_that_are_no_nodes_stay_outside() {
        let dependencies = [
            (DependencyKind::Resolver, "10.10.0.2/32"),
            (DependencyKind::Resolver, "10.10.0.53/32"),
            (DependencyKind::Subnet, "10.10.5.0/24"),
            (DependencyKind::Subnet, "10.0.0.0/8"),
            (DependencyKind::Route, "10.10.6.0/24"),
        ];
        let dependencies =
            dependencies.map(|(kind, text)| Dependency { kind, network: text.parse().unwrap() });
        let (ranges, node) = (["10.10.0.0/16".parse().unwrap()], Ipv4Addr::new(10, 10, 0, 2));
        let expected = ["10.10.0.53/32", "10.10.5.0/24"].map(|text| text.parse().unwrap());
        assert_eq!(list_local_exceptions(&ranges, &dependencies, &[node].into()), expected.into());
    }
}
