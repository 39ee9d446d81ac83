//! Chooses the new addresses of a renumber, and translates policy literals to them (R10).

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;

use ipnet::Ipv4Net;
use serde::{Deserialize, Serialize};

use crate::address_pool::{AddressPool, get_host_bounds, overlaps, validate_host, validate_range};
use crate::membership::Members;
use crate::{Refusal, RenumberRequest};

/// A one-to-one map from old addresses to new ones. The two sets are disjoint.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AddressPlan {
    pub old_range: Ipv4Net,
    /// Disjoint from `old_range`, or equal to it when only some nodes move.
    pub new_range: Ipv4Net,
    new_by_old: BTreeMap<Ipv4Addr, Ipv4Addr>,
    old_by_new: BTreeMap<Ipv4Addr, Ipv4Addr>,
}

impl AddressPlan {
    /// Chooses the new addresses for `request`.
    pub(crate) fn new(
        request: &RenumberRequest,
        pool: &AddressPool,
        members: &Members,
    ) -> Result<Self, Refusal> {
        let (old_range, new_range) = (pool.get_range()?, request.range);
        validate_range(new_range)?;
        let (new_by_old, old_by_new) = Default::default();
        let mut plan = Self { old_range, new_range, new_by_old, old_by_new };
        if overlaps(old_range, new_range)
            && (!plan.is_within_range() || request.explicit_addresses.is_empty())
        {
            let message = format!(
                "cannot renumber to {new_range}: it overlaps the current range {old_range}"
            );
            return Err(Refusal::invalid(message)
                .with_help("use a disjoint range, or a map of the nodes to move"));
        }
        for (name, &new) in &request.explicit_addresses {
            let node = members.find(name)?;
            validate_host(new_range, new, name)?;
            let owner = pool.get_owner(new);
            if owner == Some(node.id()) {
                continue;
            }
            let moved_there = plan.old_by_new.get(&new).and_then(|&old| pool.get_owner(old));
            if let Some(other) = owner.or(moved_there) {
                let other = members[other].name();
                return Err(Refusal::conflict(format!(
                    "address {new} would belong to both {name} and {other}"
                )));
            }
            plan.insert(node.record.addresses.target(), new);
        }
        if !plan.is_within_range() {
            plan.add_remaining_moves(members)?;
        } else if plan.new_by_old.is_empty() {
            return Err(Refusal::invalid("every node in the map already has its address"));
        }
        Ok(plan)
    }

    /// Keeps each node's host offset where that is free, and packs the others from the start.
    fn add_remaining_moves(&mut self, members: &Members) -> Result<(), Refusal> {
        let (first, last) = get_host_bounds(self.new_range);
        let (usable_count, node_count) = (last - first + 1, members.by_name().len());
        if node_count > usable_count as usize {
            let prefix_length = 32 - (node_count + 2).next_power_of_two().ilog2();
            return Err(Refusal::invalid(format!(
                "cannot renumber to {}: it has {usable_count} usable addresses and the mesh has {node_count} nodes",
                self.new_range,
            ))
            .with_help(format!("use a /{prefix_length} or larger range")));
        }
        let addresses = members.iter().map(|node| node.record.addresses.target());
        let mut unplaced: BTreeSet<_> =
            addresses.filter(|&old| self.get_new(old).is_none()).collect();
        unplaced.retain(|&old| {
            let shifted = shift_host(old, self.old_range, self.new_range);
            let free = shifted.filter(|new| !self.old_by_new.contains_key(new));
            free.map(|new| self.insert(old, new)).is_none()
        });
        let mut candidates = (first..=last).map(Ipv4Addr::from_bits);
        for old in unplaced {
            let new = candidates.find(|new| !self.old_by_new.contains_key(new));
            self.insert(old, new.expect("the range holds every node"));
        }
        Ok(())
    }

    pub fn is_within_range(&self) -> bool {
        self.old_range == self.new_range
    }

    pub fn get_new(&self, old: Ipv4Addr) -> Option<Ipv4Addr> {
        self.new_by_old.get(&old).copied()
    }

    pub(crate) fn get_old(&self, new: Ipv4Addr) -> Option<Ipv4Addr> {
        self.old_by_new.get(&new).copied()
    }

    /// Iterates over the `(old, new)` pairs in order of the old address.
    pub fn iter_moves(&self) -> impl ExactSizeIterator<Item = (Ipv4Addr, Ipv4Addr)> {
        self.new_by_old.iter().map(|(&old, &new)| (old, new))
    }

    /// Adds a move, in place of any move of a removed node that had either address.
    pub(crate) fn insert(&mut self, old: Ipv4Addr, new: Ipv4Addr) {
        if let Some(replaced) = self.new_by_old.insert(old, new) {
            self.old_by_new.remove(&replaced);
        }
        if let Some(replaced) = self.old_by_new.insert(new, old) {
            self.new_by_old.remove(&replaced);
        }
    }

    pub(crate) fn reverse(&self) -> Self {
        Self {
            old_range: self.new_range,
            new_range: self.old_range,
            new_by_old: self.old_by_new.clone(),
            old_by_new: self.new_by_old.clone(),
        }
    }

    /// Returns the host address at the offset of `new` in the old range, if there is one.
    pub(crate) fn find_counterpart(&self, new: Ipv4Addr) -> Option<Ipv4Addr> {
        shift_host(new, self.new_range, self.old_range)
    }

    /// Returns the old address of the node at `new`. A node that joined after the renumber gets
    /// the one at the same offset, unless another node had that.
    pub(crate) fn trace_back(&self, new: Ipv4Addr) -> Ipv4Addr {
        let find_unused = || {
            let old = self.new_range.contains(&new).then(|| self.find_counterpart(new))??;
            self.get_new(old).is_none().then_some(old)
        };
        self.old_by_new.get(&new).copied().or_else(find_unused).unwrap_or(new)
    }

    /// Returns [`Self::translate_exactly`] with a cache of its results.
    pub(crate) fn build_exact_translator(&self) -> impl FnMut(Ipv4Net) -> Result<Ipv4Net, String> {
        let mut results = foldhash::HashMap::default();
        move |network| {
            results.entry(network).or_insert_with(|| self.translate_exactly(network)).clone()
        }
    }

    /// Translates a literal of a policy that was written before the renumber, and verifies that
    /// it selects the same nodes afterwards.
    pub(crate) fn translate_exactly(&self, network: Ipv4Net) -> Result<Ipv4Net, String> {
        let translated = self.translate(network)?;
        if translated == network {
            if !overlaps(network, self.old_range) && overlaps(network, self.new_range) {
                let range = self.new_range;
                return Err(format!(
                    "{network} selects no node now, and would select nodes in {range}"
                ));
            }
            self.verify_selection(network, network)?;
        }
        Ok(translated)
    }

    /// Translates a literal that names old addresses, and returns any other unchanged.
    pub(crate) fn translate(&self, network: Ipv4Net) -> Result<Ipv4Net, String> {
        if let (32, Some(new)) = (network.prefix_len(), self.get_new(network.addr())) {
            return Ok(new.into());
        }
        if self.is_within_range() || !overlaps(network, self.old_range) {
            return Ok(network);
        }
        if network.contains(&self.old_range) {
            return Ok(if network.contains(&self.new_range) { network } else { self.new_range });
        }
        let range = self.new_range;
        let shifted = shift_network(network, self.old_range, range)
            .ok_or_else(|| format!("{network} has no counterpart in {range}"))?;
        self.verify_selection(network, shifted)?;
        Ok(shifted)
    }

    fn verify_selection(&self, before: Ipv4Net, after: Ipv4Net) -> Result<(), String> {
        let mut selected_before = self.new_by_old.range(before.network()..=before.broadcast());
        if let Some((old, new)) = selected_before.find(|(_, new)| !after.contains(*new)) {
            return Err(format!("{before} selects {old}, which moves to {new}, outside {after}"));
        }
        let mut selected_after = self.old_by_new.range(after.network()..=after.broadcast());
        if let Some((new, old)) = selected_after.find(|(_, old)| !before.contains(*old)) {
            return Err(format!(
                "{before} does not select {old}, which moves to {new}, inside {after}"
            ));
        }
        Ok(())
    }
}

/// Returns the network at the same offset in `to` as `network` has in `from`, if it fits.
fn shift_network(network: Ipv4Net, from: Ipv4Net, to: Ipv4Net) -> Option<Ipv4Net> {
    let offset = network.network().to_bits() - from.network().to_bits();
    let address = to.network().to_bits().checked_add(offset)?;
    let shifted = Ipv4Net::new_assert(address.into(), network.prefix_len());
    to.contains(&shifted).then_some(shifted)
}

fn shift_host(address: Ipv4Addr, from: Ipv4Net, to: Ipv4Net) -> Option<Ipv4Addr> {
    Some(shift_network(address.into(), from, to)?.addr())
        .filter(|&shifted| shifted != to.broadcast())
}
