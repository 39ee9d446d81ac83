//! Compares the addresses of a plan with those that machines use already (R24, R27).

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};

use ceview_model::control::ClusterInfo;
use ceview_model::{Dependency, DependencyKind, NodeId, RuleSet};
use ipnet::Ipv4Net;

use super::AddressReports;
use crate::address_plan::overlaps;
use crate::address_pool::AddressPool;
use crate::classes::Classifier;
use crate::common::Common;
use crate::events::format_examples;
use crate::{AddressPlan, Behavior, Node, Refusal};

/// Something outside the mesh that has addresses of a renumber's new range.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Collision {
    pub dependency: Dependency,
    /// The node that depends on it. `None` stands for every node.
    pub node_id: Option<NodeId>,
    /// Set if the collision would cut a node off from the dependency or from a peer.
    conflict: Option<Conflict>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Conflict {
    /// The plan gives this address of the dependency to this node.
    Assigned(Ipv4Addr, NodeId),
    /// The kernel interface would take the route's traffic, and state version 5 has no exclusions.
    Shadowed,
}

impl AddressReports {
    /// Lists the collisions of `plan`, which has not started. Within the current range, only the
    /// addresses that the plan assigns count.
    pub fn list_collisions(
        &self,
        plan: &AddressPlan,
        cluster: &ClusterInfo,
        rules: &RuleSet,
        common: &Common,
    ) -> Vec<Collision> {
        self.list_collisions_among(common.members.iter(), plan, cluster, rules, common)
    }

    fn list_collisions_among<'a>(
        &self,
        nodes: impl Iterator<Item = &'a Node>,
        plan: &AddressPlan,
        cluster: &ClusterInfo,
        rules: &RuleSet,
        common: &Common,
    ) -> Vec<Collision> {
        let mut dependencies = BTreeSet::new();
        let mut add_dependency = |kind, network, node_id: Option<NodeId>| {
            if overlaps(network, plan.new_range) {
                let node_id = node_id.filter(|_| kind != DependencyKind::Controller);
                dependencies.insert((Dependency { kind, network }, node_id));
            }
        };
        for address in cluster.controllers.iter().flat_map(|it| it.parse::<SocketAddrV4>()) {
            add_dependency(DependencyKind::Controller, (*address.ip()).into(), None);
        }
        for node in nodes.filter(|node| node.is_member()) {
            for endpoint in &node.endpoints.direct {
                let SocketAddr::V4(address) = endpoint else { continue };
                add_dependency(DependencyKind::Endpoint, (*address.ip()).into(), Some(node.id()));
            }
            for it in self.get_interface(node.id()).iter().flat_map(|it| &it.dependencies) {
                add_dependency(it.kind, it.network, Some(node.id()));
            }
            // A route that the report only summarizes can start at any address of its span.
            for &[first, last] in
                self.get_interface(node.id()).iter().flat_map(|it| &it.route_spans)
            {
                let nearest = plan.new_range.network().max(first).min(last);
                add_dependency(DependencyKind::Route, nearest.into(), Some(node.id()));
            }
        }
        if dependencies.is_empty() {
            return Vec::new();
        }
        let new_owners = index_new_owners(plan, common);
        let mut classifier = Classifier::new(rules.as_slice());
        let compares_sites = classifier.compares_sites();
        let mut get_class = classifier.build_node_classifier(&common.members);
        let mut relations = foldhash::HashMap::default();
        // A packet that another route takes never makes the agent ask for a missing peering.
        let mut may_peer = |first: NodeId, second: NodeId| {
            let get_subject = |node_id| common.members[node_id].record.as_subject();
            common.peerings.are_peered(first, second)
                || *relations
                    .entry((
                        get_class(first),
                        get_class(second),
                        compares_sites && common.members.share_site(first, second),
                    ))
                    .or_insert_with(|| rules.relates(get_subject(first), get_subject(second)))
        };
        let collisions = dependencies.into_iter().map(|(dependency, node_id)| {
            let conflict =
                self.find_conflict(dependency, node_id, plan, &new_owners, &mut may_peer, common);
            Collision { dependency, node_id, conflict }
        });
        collisions.filter(|it| it.conflict.is_some() || !plan.is_within_range()).collect()
    }

    /// Only a kernel interface confuses the two kinds of address, and only those of its own node
    /// and of the nodes that it may peer with.
    fn find_conflict(
        &self,
        Dependency { kind, network }: Dependency,
        node_id: Option<NodeId>,
        plan: &AddressPlan,
        new_owners: &BTreeMap<Ipv4Addr, NodeId>,
        may_peer: &mut impl FnMut(NodeId, NodeId) -> bool,
        common: &Common,
    ) -> Option<Conflict> {
        let has_interface = |node_id| self.get_interface(node_id).is_some();
        let assigned = new_owners.range(network.network()..=network.broadcast());
        let mut assigned = assigned.map(|(&address, &owner)| (address, owner));
        let (address, owner) = match (node_id, kind) {
            (None, _) => assigned.next(),
            (Some(_), DependencyKind::Route)
                if !plan.is_within_range()
                    && !common.version.supports(Behavior::AddressExclusions) =>
            {
                return plan.new_range.contains(&network).then_some(Conflict::Shadowed);
            }
            (Some(_), DependencyKind::Route) => None,
            (Some(node_id), DependencyKind::Subnet) if network.contains(&plan.new_range) => {
                let old = common.members[node_id].record.addresses.target();
                plan.get_new(old).filter(|_| !plan.is_within_range()).map(|new| (new, node_id))
            }
            (Some(node_id), _) => assigned.find(|&(_, owner)| {
                (has_interface(node_id) || has_interface(owner))
                    && (owner == node_id || may_peer(node_id, owner))
            }),
        }?;
        Some(Conflict::Assigned(address, owner))
    }

    /// Refuses a `plan` that would strand a node, or make one address name two nodes.
    pub fn validate_plan(
        &self,
        plan: &AddressPlan,
        pool: &AddressPool,
        cluster: &ClusterInfo,
        rules: &RuleSet,
        common: &Common,
    ) -> Result<(), Refusal> {
        let refuse = |causes: &[String], help: &str| {
            let (range, causes) = (plan.new_range, format_examples(causes.iter(), "; "));
            Err(Refusal::conflict(format!("cannot renumber to {range}: {causes}")).with_help(help))
        };
        // Only a node that has a kernel interface, or may peer with one, can have a conflict.
        let includes_all = self.iter_kernel_nodes().next().is_some();
        let mut is_exposed = vec![includes_all; common.members.get_next_id().0 as usize];
        for (node_id, _) in self.iter_kernel_nodes() {
            let node_ids = common.peerings.iter_peers(node_id).chain([node_id]);
            node_ids.for_each(|id| is_exposed[id.0 as usize] = true);
        }
        let node_ids = (0..).map(NodeId).zip(is_exposed).filter(|&(_, is_exposed)| is_exposed);
        let nodes = node_ids.filter_map(|(node_id, _)| common.members.get(node_id));
        let collisions = self.list_collisions_among(nodes, plan, cluster, rules, common);
        let causes =
            Vec::from_iter(collisions.iter().filter_map(|it| it.describe_conflict(common)));
        if !causes.is_empty() {
            return refuse(
                &causes,
                "use another range, or give those nodes other addresses with --map",
            );
        }
        let causes = self.describe_held_addresses(plan, pool, common);
        if !causes.is_empty() {
            let help = "wait until those flows have ended, or use --map to give each address back \
                        to its former node; a UDP flow ends after 3 minutes of silence";
            return refuse(&causes, help);
        }
        Ok(())
    }

    /// Describes each retired address that a kernel interface holds, or may hold, and that `plan`
    /// gives to another node.
    fn describe_held_addresses(
        &self,
        plan: &AddressPlan,
        pool: &AddressPool,
        common: &Common,
    ) -> Vec<String> {
        let new_owners = std::cell::LazyCell::new(|| index_new_owners(plan, common));
        let held = self.list_held_addresses(pool, common).into_iter();
        held.filter_map(|held| {
            let &owner = new_owners.get(&held.address).filter(|&&it| it != held.former_owner)?;
            let name = common.members[owner].name();
            Some(format!("{name} would get {}, {}", held.address, held.describe_use(common)))
        })
        .collect()
    }
}

impl Collision {
    fn describe_conflict(&self, common: &Common) -> Option<String> {
        let Dependency { kind, network } = self.dependency;
        let dependent = self.node_id.map_or("every node", |id| common.members[id].name());
        Some(match self.conflict? {
            Conflict::Assigned(address, owner) => {
                let owner = common.members[owner].name();
                match network == Ipv4Net::from(address) {
                    true => format!("{owner} would get {address}, the {kind} of {dependent}"),
                    false => {
                        format!("{owner} would get {address}, in {kind} {network} of {dependent}")
                    }
                }
            }
            Conflict::Shadowed => format!("{dependent} would lose its route to {network}"),
        })
    }
}

fn index_new_owners(plan: &AddressPlan, common: &Common) -> BTreeMap<Ipv4Addr, NodeId> {
    let nodes = common.members.iter();
    nodes.filter_map(|it| Some((plan.get_new(it.record.addresses.target())?, it.id()))).collect()
}
