//! Shows a WireGuard client the mesh addresses that its file does not route, as after a renumber.
//!
//! Each gets an alias in [`CLIENT_RANGE`]. The alias is a function of the address unless two collide,
//! so another gateway of the client arrives at the same ones.

use std::collections::HashMap;
use std::net::Ipv4Addr;
use std::sync::Arc;

use ceview_model::{CLIENT_ADDRESS, CLIENT_RANGE};
use ipnet::Ipv4Net;

const HOST_BIT_COUNT: u8 = 32 - CLIENT_RANGE.prefix_len();
/// Keeps half of the range free, so that the search for a free alias is short.
const MAX_ALIAS_COUNT: usize = 1 << (HOST_BIT_COUNT - 1);

#[derive(Default)]
pub struct AddressAliases {
    /// Sorted and disjoint. The client sees these addresses as they are.
    pub routes: Arc<[Ipv4Net]>,
    aliases: HashMap<Ipv4Addr, Ipv4Addr>,
    addresses: HashMap<Ipv4Addr, Ipv4Addr>,
}

impl AddressAliases {
    /// Iterates over each mesh address that has an alias, with that alias.
    pub(super) fn iter_aliases(&self) -> impl Iterator<Item = (Ipv4Addr, Ipv4Addr)> {
        self.aliases.iter().map(|(&address, &alias)| (address, alias))
    }

    pub(super) fn restore_aliases(&mut self, pairs: Vec<(Ipv4Addr, Ipv4Addr)>) {
        self.addresses = pairs.iter().map(|&(address, alias)| (alias, address)).collect();
        self.aliases = pairs.into_iter().collect();
    }

    /// Returns the address under which the client sees the mesh address `address`.
    pub fn assign_alias(&mut self, address: Ipv4Addr) -> Ipv4Addr {
        let index = self.routes.partition_point(|route| route.broadcast() < address);
        if self.routes.get(index).is_some_and(|route| route.contains(&address)) {
            return address;
        }
        if let Some(&alias) = self.aliases.get(&address) {
            return alias;
        }
        if self.aliases.len() == MAX_ALIAS_COUNT {
            (self.aliases, self.addresses) = Default::default();
        }
        // A renumber keeps host offsets, so each block of addresses starts at another alias.
        let (bits, mask) = (address.to_bits(), CLIENT_RANGE.hostmask().to_bits());
        let start = bits.wrapping_add((bits >> HOST_BIT_COUNT).wrapping_mul(0x9e37_79b9) >> 15);
        let mut candidates = (0..).map(|attempt: u32| {
            let offset = start.wrapping_add(attempt.wrapping_mul(0x9e37)) & mask;
            Ipv4Addr::from_bits(CLIENT_RANGE.network().to_bits() | offset)
        });
        let is_free = |alias: &Ipv4Addr| {
            (CLIENT_ADDRESS < *alias && *alias < CLIENT_RANGE.broadcast())
                && !self.addresses.contains_key(alias)
        };
        let alias = candidates.find(is_free).expect("the candidates cover the range");
        self.aliases.insert(address, alias);
        self.addresses.insert(alias, address);
        alias
    }

    /// Returns the mesh address for which the client has used `alias`.
    pub fn find_address(&self, alias: Ipv4Addr) -> Option<Ipv4Addr> {
        match CLIENT_RANGE.contains(&alias) {
            true => self.addresses.get(&alias).copied(),
            false => Some(alias),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn aliases_are_distinct_and_reversible_and_routed_addresses_have_none() {
        let routes = ["10.10.0.0/24", "10.10.2.0/23"].map(|it| it.parse().unwrap()).into();
        let mut aliases = AddressAliases { routes, ..AddressAliases::default() };
        let ranges = ["10.10.0.0/21", "10.20.0.0/18", "100.64.0.0/18", "198.18.0.0/20"];
        let addresses = ranges.iter().flat_map(|it| it.parse::<Ipv4Net>().unwrap().hosts());
        let pairs = Vec::from_iter(addresses.map(|it| (it, aliases.assign_alias(it))));
        for (address, alias) in pairs {
            let is_routed = aliases.routes.iter().any(|route| route.contains(&address));
            assert_eq!(CLIENT_RANGE.contains(&alias), !is_routed, "address={address}");
            assert_eq!(aliases.find_address(alias), Some(address));
            assert_eq!(aliases.assign_alias(address), alias);
        }
        assert_eq!(aliases.find_address(CLIENT_ADDRESS), None);
    }
}
