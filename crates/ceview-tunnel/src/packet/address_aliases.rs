//! Shows a WireGuard client the mesh addresses that its file does not route, as after a renumber.
//!
//! Each gets an alias in [`CLIENT_RANGE`]. The client keeps using it after a restart or a takeover, so
//! the next process gets an [`AliasRecord`], and the client learns an alias only once that has it. The alias
//! is a function of the address unless two collide, so a process without the record can derive most.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::net::Ipv4Addr;
use std::sync::Arc;

use ceview_model::{CLIENT_ADDRESS, CLIENT_RANGE};
use ipnet::Ipv4Net;

const HOST_BIT_COUNT: u8 = 32 - CLIENT_RANGE.prefix_len();
/// Keeps half of the range free, so that the search for a free alias is short.
const MAX_ALIAS_COUNT: usize = 1 << (HOST_BIT_COUNT - 1);

/// Each assigned alias in ascending order, with its address unless that is unknown.
pub type AliasRecord = Arc<Vec<(Ipv4Addr, Option<Ipv4Addr>)>>;

#[derive(Default)]
pub struct AddressAliases {
    /// Sorted and disjoint. The client sees these addresses as they are.
    pub routes: Arc<[Ipv4Net]>,
    aliases: HashMap<Ipv4Addr, Ipv4Addr>,
    /// `None` for an alias that an earlier process may have given to any of several addresses.
    addresses: HashMap<Ipv4Addr, Option<Ipv4Addr>>,
    /// The aliases that the client must not learn until the caller has stored them and removed them here.
    pub pending: BTreeSet<Ipv4Addr>,
    /// The last export, unless an alias has changed since.
    record: Option<AliasRecord>,
}

/// Iterates over the aliases that `address` can have, in the order of preference.
fn iter_candidates(address: Ipv4Addr) -> impl Iterator<Item = Ipv4Addr> {
    // A renumber keeps host offsets, so each block of addresses starts at another alias.
    let (bits, mask) = (address.to_bits(), CLIENT_RANGE.hostmask().to_bits());
    let start = bits.wrapping_add((bits >> HOST_BIT_COUNT).wrapping_mul(0x9e37_79b9) >> 15);
    let candidates = (0..).map(move |attempt: u32| {
        let offset = start.wrapping_add(attempt.wrapping_mul(0x9e37)) & mask;
        Ipv4Addr::from_bits(CLIENT_RANGE.network().to_bits() | offset)
    });
    candidates.filter(|&alias| CLIENT_ADDRESS < alias && alias < CLIENT_RANGE.broadcast())
}

impl AddressAliases {
    pub fn export_record(&mut self) -> AliasRecord {
        let build_record = || {
            let mut pairs = Vec::from_iter(self.addresses.iter().map(|(&alias, &it)| (alias, it)));
            pairs.sort_unstable();
            Arc::new(pairs)
        };
        self.record.get_or_insert_with(build_record).clone()
    }

    pub fn import_record(&mut self, record: AliasRecord) {
        self.addresses = record.iter().copied().collect();
        self.aliases = record.iter().filter_map(|&(alias, it)| Some((it?, alias))).collect();
        self.record = Some(record);
    }

    /// Derives the aliases that an earlier process may have given `addresses` after its last record.
    /// An alias that depends on the order of those assignments leads to no address from now on.
    pub fn recover_aliases(&mut self, addresses: impl IntoIterator<Item = Ipv4Addr>) {
        let (mut derived, mut ambiguous) = (HashSet::new(), HashSet::new());
        for address in addresses {
            if self.is_routed(address) || self.aliases.contains_key(&address) {
                continue;
            }
            let alias = self.assign_alias(address);
            let skipped = iter_candidates(address).take_while(|&it| it != alias);
            for other in skipped.filter(|it| derived.contains(it)) {
                ambiguous.extend([other, alias]);
            }
            // The next process derives it too.
            self.pending.remove(&alias);
            derived.insert(alias);
        }
        for alias in ambiguous {
            if let Some(address) = self.addresses.get_mut(&alias).and_then(Option::take) {
                self.aliases.remove(&address);
            }
        }
    }

    pub(super) fn is_routed(&self, address: Ipv4Addr) -> bool {
        let index = self.routes.partition_point(|route| route.broadcast() < address);
        self.routes.get(index).is_some_and(|route| route.contains(&address))
    }

    /// Returns the address under which the client sees the mesh address `address` in a new flow.
    pub fn assign_alias(&mut self, address: Ipv4Addr) -> Ipv4Addr {
        if self.is_routed(address) {
            return address;
        }
        if let Some(&alias) = self.aliases.get(&address) {
            return alias;
        }
        if self.addresses.len() >= MAX_ALIAS_COUNT {
            (self.aliases, self.addresses, self.pending) = Default::default();
        }
        let alias = iter_candidates(address).find(|it| !self.addresses.contains_key(it));
        let alias = alias.expect("the candidates cover the range");
        self.aliases.insert(address, alias);
        self.addresses.insert(alias, Some(address));
        self.pending.insert(alias);
        self.record = None;
        alias
    }

    /// Returns the alias that `address` has, even if the client's file now routes it.
    pub(super) fn find_alias(&self, address: Ipv4Addr) -> Option<Ipv4Addr> {
        self.aliases.get(&address).copied()
    }

    /// Returns the mesh address for which the client has used `alias`.
    pub fn find_address(&self, alias: Ipv4Addr) -> Option<Ipv4Addr> {
        match CLIENT_RANGE.contains(&alias) {
            true => *self.addresses.get(&alias)?,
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

    #[test]
    fn a_successor_gives_no_alias_to_another_address_however_old_its_record_is() {
        let get_first_alias = |address| iter_candidates(address).next();
        let hosts = "100.64.0.10/12".parse::<Ipv4Net>().unwrap().hosts();
        let expected = get_first_alias(Ipv4Addr::new(100, 64, 0, 10));
        let colliding = Vec::from_iter(hosts.filter(|&it| get_first_alias(it) == expected).take(3));
        for recorded_count in 0..=3 {
            let (mut first, mut second) = <(AddressAliases, AddressAliases)>::default();
            let mut pairs = Vec::new();
            for &address in colliding.iter().rev() {
                pairs.push((first.assign_alias(address), address));
                if pairs.len() == recorded_count {
                    second.import_record(first.export_record());
                }
            }
            second.recover_aliases(colliding.iter().copied());
            colliding.iter().for_each(|&address| _ = second.assign_alias(address));
            for (index, (alias, address)) in pairs.into_iter().enumerate() {
                let is_known = index < recorded_count || recorded_count == 2;
                let expected = is_known.then_some(address);
                assert_eq!(second.find_address(alias), expected, "recorded_count={recorded_count}");
            }
        }
    }
}
