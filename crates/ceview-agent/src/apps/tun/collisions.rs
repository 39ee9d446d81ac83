//! Finds the overlay addresses that the machine's other networks use too (R27). It does no I/O.
//!
//! A renumber refuses the collisions that it knows of, but a carrier can assign any address later.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;

use ceview_model::{Dependency, DependencyKind, NodeRecord};
use smol_str::{SmolStr, format_smolstr};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Collisions {
    /// The node's addresses that another interface has too. Both networks keep working.
    pub shared_addresses: BTreeSet<Ipv4Addr>,
    /// The peers' addresses that an interface of the machine has.
    pub local_peer_addresses: BTreeSet<Ipv4Addr>,
    /// Describes a collision that makes a peer, or a host on which the machine depends, unreachable.
    pub error: Option<SmolStr>,
}

impl Collisions {
    /// `addresses` are those of the interface, and `find_peer` returns the peer that has an address.
    pub fn find_all<'a>(
        local: &NodeRecord,
        addresses: &BTreeSet<Ipv4Addr>,
        dependencies: &BTreeSet<Dependency>,
        find_peer: impl Fn(Ipv4Addr) -> Option<&'a NodeRecord>,
    ) -> Self {
        let mut collisions = Self::default();
        for &Dependency { kind, network } in dependencies {
            let address = network.addr();
            let is_own = addresses.contains(&address);
            let Some(owner) = (if is_own { Some(local) } else { find_peer(address) }) else {
                continue;
            };
            let is_fatal = match kind {
                DependencyKind::Subnet | DependencyKind::Route => false,
                DependencyKind::Endpoint if is_own => {
                    collisions.shared_addresses.insert(address);
                    false
                }
                DependencyKind::Endpoint => collisions.local_peer_addresses.insert(address),
                // A next hop needs no route.
                DependencyKind::Gateway => is_own,
                // A machine can use a resolver on any node.
                DependencyKind::Resolver => false,
                DependencyKind::Controller => true,
            };
            if is_fatal && collisions.error.is_none() {
                let name = &owner.identity.name;
                collisions.error = Some(format_smolstr!(
                    "address={address} of node={name} is also this machine's {kind} outside the \
                     mesh; change either, for example with `ceview renumber --node {name}=ADDRESS`"
                ));
            }
        }
        collisions
    }
}
