//! Peers a `--tun` node ahead of use with the nodes that it may dial in its local subnets (R27).
//!
//! Its kernel sends a packet for such a node to the subnet, unencrypted, unless that node is a peer.
//! The agent never sees the packet, so it cannot ask for the peering.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use ceview_model::{Dependency, DependencyKind, NodeId};
use ipnet::Ipv4Net;

use super::peerings::PeeringDraft;
use crate::{Mesh, Observer};

/// A subnet with more assigned addresses is skipped, which bounds its node's view.
const MAX_SUBNET_ADDRESS_COUNT: usize = 1024;
/// Bounds the pairs that one check examines, and so the peerings (R23). Smaller subnets go first.
const MAX_PAIR_COUNT: usize = 12_000;

/// Iterates over the subnets in `dependencies` that the agent exempts from the routes of `ranges`.
fn iter_exempt_subnets(
    dependencies: &[Dependency],
    ranges: &[Ipv4Net],
) -> impl Iterator<Item = Ipv4Net> {
    let subnets = dependencies.iter().filter(|it| it.kind == DependencyKind::Subnet);
    let is_exempt = |subnet: &Ipv4Net| ranges.iter().any(|it| it != subnet && it.contains(subnet));
    subnets.map(|it| it.network).filter(is_exempt)
}

impl Mesh {
    /// Returns whether a node has an address in a subnet of `dependencies` that bypasses the tunnel.
    pub(super) fn has_node_in_subnets(&self, dependencies: &[Dependency]) -> bool {
        iter_exempt_subnets(dependencies, &self.list_active_ranges())
            .any(|subnet| self.addresses.iter_owners_in(subnet).next().is_some())
    }

    /// Returns whether `source` needs its peering with `destination` even while that is idle.
    pub(super) fn needs_subnet_peering(&self, source: NodeId, destination: NodeId) -> bool {
        let Some(interface) = self.address_reports.get_interface(source) else { return false };
        let addresses = self.common.members[destination].record.addresses;
        iter_exempt_subnets(&interface.dependencies, &self.list_active_ranges())
            .any(|subnet| addresses.iter().any(|it| subnet.contains(&it)))
            && self.should_tunnel_node(source, destination)
    }

    /// A peering makes a LAN host with an address of `owner` unreachable for `source`. That host keeps
    /// precedence if `source` may not dial `owner`, or if a control or Raft connection may need it.
    fn should_tunnel_node(&self, source: NodeId, owner: NodeId) -> bool {
        let members = &self.common.members;
        let addresses = members[owner].record.addresses;
        let is_required = |it: &Dependency| {
            !matches!(it.kind, DependencyKind::Subnet | DependencyKind::Route)
                && addresses.contains(it.network.addr())
        };
        let [from, to] = [source, owner].map(|id| members[id].record.as_subject());
        source != owner
            && [source, owner].iter().all(|&id| members.is_member(id))
            && self.policies.current().rules.any_rule(from, to, |_| true)
            && !self.controller_hosts.iter_addresses().any(|it| addresses.contains(it))
            && (self.address_reports.get_interface(source))
                .is_some_and(|it| !it.dependencies.iter().any(is_required))
    }

    pub(super) fn add_subnet_peerings(&mut self, observer: &mut dyn Observer) {
        if !std::mem::take(&mut self.is_subnet_check_due)
            || self.common.version.precedes_version_5()
            || self.controller_hosts.is_pending
        {
            return;
        }
        let mut peerings = PeeringDraft::default();
        for (source, owner) in self.list_subnet_pairs() {
            if !self.are_peered(source, owner) && self.should_tunnel_node(source, owner) {
                self.add_peering(&mut peerings, source, owner);
            }
        }
        self.common.publish_unless_empty(peerings.draft, observer);
    }

    /// Lists each `--tun` node with each node that has an address in one of its subnets.
    fn list_subnet_pairs(&self) -> Vec<(NodeId, NodeId)> {
        let ranges = self.list_active_ranges();
        let mut sources_by_subnet = BTreeMap::<_, Vec<NodeId>>::new();
        for (node_id, report) in self.address_reports.iter_kernel_nodes() {
            let interface = report.interface.iter();
            for subnet in interface.flat_map(|it| iter_exempt_subnets(&it.dependencies, &ranges)) {
                let key = (Reverse(subnet.prefix_len()), subnet);
                sources_by_subnet.entry(key).or_default().push(node_id);
            }
        }
        let mut pairs = Vec::new();
        for ((_, subnet), sources) in sources_by_subnet {
            let iter_owners = || self.addresses.iter_owners_in(subnet);
            if pairs.len() < MAX_PAIR_COUNT && iter_owners().nth(MAX_SUBNET_ADDRESS_COUNT).is_none()
            {
                let all = sources.iter().flat_map(|&id| iter_owners().map(move |it| (id, it)));
                pairs.extend(all.take(MAX_PAIR_COUNT - pairs.len()));
            }
        }
        pairs
    }
}
