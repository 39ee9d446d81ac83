//! Finds the overlay addresses that the machine's other networks use too (R27). It does no I/O.
//!
//! A renumber refuses the collisions that it knows of, but a carrier can assign any address later.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;

use ceview_model::{Dependency, DependencyKind};
use smol_str::{SmolStr, format_smolstr};

use super::plan::Configuration;
use super::update::NodeSnapshot;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Collisions {
    /// The node's addresses that another interface has too. An uplink keeps working.
    pub shared_addresses: BTreeSet<Ipv4Addr>,
    /// The peers' addresses that an interface of the machine has.
    pub local_peer_addresses: BTreeSet<Ipv4Addr>,
    /// The underlay's destinations that programs cannot reach, because no exclusion covers them.
    pub captured: Vec<Dependency>,
    /// Describes a collision that makes a peer, an uplink or another tunnel unusable.
    pub error: Option<SmolStr>,
    /// Why no update of the kernel has succeeded yet, so that the interface passes nothing.
    pub setup_error: Option<SmolStr>,
    /// The interface of an old mesh, which has the node's address on purpose.
    pub legacy_link: Option<super::LegacyLinkStatus>,
}

impl Collisions {
    pub fn find_all(
        node: &NodeSnapshot,
        plan: &Configuration,
        dependencies: &[Dependency],
        uplink_addresses: &BTreeSet<Ipv4Addr>,
    ) -> Self {
        let mut collisions = Self::default();
        for &dependency @ Dependency { kind, network } in dependencies {
            let address = network.addr();
            let is_own = plan.addresses.contains(&address);
            let owner =
                if is_own { Some(&node.local.identity.name) } else { node.find_peer(address) };
            // A machine can use a resolver on any node.
            if (kind != DependencyKind::Resolver || owner.is_none())
                && (plan.is_routed(address) && plan.is_routed(network.broadcast()))
                && node.ranges.iter().any(|&range| dependency.is_captured_by(range, dependencies))
            {
                collisions.captured.push(dependency);
            }
            let Some(name) = owner else { continue };
            let is_fatal = match kind {
                DependencyKind::Endpoint if is_own => {
                    collisions.shared_addresses.insert(address);
                    !uplink_addresses.contains(&address)
                }
                DependencyKind::Endpoint => collisions.local_peer_addresses.insert(address),
                // A next hop needs no route, and the agent's sockets bypass the tunnel.
                DependencyKind::Gateway | DependencyKind::Controller => is_own,
                DependencyKind::Resolver | DependencyKind::Subnet | DependencyKind::Route => false,
            };
            if is_fatal && collisions.error.is_none() {
                collisions.error = Some(describe_collision(address, name, kind));
            }
        }
        collisions
    }
}

pub fn describe_collision(address: Ipv4Addr, name: &str, kind: DependencyKind) -> SmolStr {
    let usage = match kind {
        DependencyKind::Endpoint => "on another interface of this machine".into(),
        _ => format!("this machine's {kind} outside the mesh"),
    };
    format_smolstr!(
        "address={address} of node={name} is also {usage}; change either, for example with \
         `ceview renumber --node {name}=ADDRESS`"
    )
}
