//! The new addresses of a renumber, and the translation of policy literals to them (R10).

mod allocation;

use std::net::Ipv4Addr;

use ipnet::Ipv4Net;
use serde::{Deserialize, Serialize};

use crate::address_map::AddressMap;

/// A one-to-one map from old addresses to new ones. The two sets are disjoint.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AddressPlan {
    pub old_range: Ipv4Net,
    /// Disjoint from `old_range`, or equal to it when only some nodes move.
    pub new_range: Ipv4Net,
    new_by_old: AddressMap<Ipv4Addr>,
    old_by_new: AddressMap<Ipv4Addr>,
}

impl AddressPlan {
    pub fn is_within_range(&self) -> bool {
        self.old_range == self.new_range
    }

    pub fn get_new(&self, old: Ipv4Addr) -> Option<Ipv4Addr> {
        self.new_by_old.get(old)
    }

    pub(crate) fn get_old(&self, new: Ipv4Addr) -> Option<Ipv4Addr> {
        self.old_by_new.get(new)
    }

    /// Iterates over the `(old, new)` pairs in order of the old address.
    pub fn iter_moves(&self) -> impl Iterator<Item = (Ipv4Addr, Ipv4Addr)> {
        self.new_by_old.iter()
    }

    pub fn count_moves(&self) -> usize {
        self.new_by_old.len()
    }

    /// Adds a move, in place of any move of a removed node that had either address.
    pub(crate) fn insert(&mut self, old: Ipv4Addr, new: Ipv4Addr) {
        if let Some(replaced) = self.new_by_old.insert(old, new) {
            self.old_by_new.remove_all([replaced]);
        }
        if let Some(replaced) = self.old_by_new.insert(new, old) {
            self.new_by_old.remove_all([replaced]);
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

    /// Returns the host address at the offset of `old` in the new range, if there is one.
    pub(crate) fn shift_to_new_range(&self, old: Ipv4Addr) -> Option<Ipv4Addr> {
        shift_host(old, self.old_range, self.new_range)
    }

    /// Returns what an abort would make of `network`, if that is a part of the new range.
    pub(crate) fn find_old_network(&self, network: Ipv4Net) -> Option<Ipv4Net> {
        match (network.prefix_len(), self.get_old(network.addr())) {
            (32, Some(old)) => Some(old.into()),
            _ if self.new_range.contains(&network) => {
                shift_network(network, self.new_range, self.old_range)
            }
            _ => None,
        }
    }

    /// Returns the old address of the node at `new`. A node that joined after the renumber gets
    /// the one at the same offset, unless another node had that.
    pub(crate) fn trace_back(&self, new: Ipv4Addr) -> Ipv4Addr {
        let find_unused = || {
            let old = self.new_range.contains(&new).then(|| self.find_counterpart(new))??;
            self.get_new(old).is_none().then_some(old)
        };
        self.old_by_new.get(new).or_else(find_unused).unwrap_or(new)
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
        self.verify_scope(network, self.translate_for_planned_nodes(network)?)
    }

    /// Like [`Self::translate_exactly`], but the result may select other nodes that join later.
    pub(crate) fn translate_for_planned_nodes(&self, network: Ipv4Net) -> Result<Ipv4Net, String> {
        let translated = self.map_network(network)?;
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
        self.verify_scope(network, self.map_network(network)?)
    }

    /// Returns `after`, unless it is the whole new range and `before` is only a part of the old
    /// one. It would select every later node, and the next translation would widen it for good.
    fn verify_scope(&self, before: Ipv4Net, after: Ipv4Net) -> Result<Ipv4Net, String> {
        if before != after && after == self.new_range && !before.contains(&self.old_range) {
            let range = self.old_range;
            return Err(format!("{before} is a part of {range}, and would become all of {after}"));
        }
        Ok(after)
    }

    fn map_network(&self, network: Ipv4Net) -> Result<Ipv4Net, String> {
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
        let mut selected_before = self.new_by_old.iter_within(before);
        if let Some((old, new)) = selected_before.find(|(_, new)| !after.contains(new)) {
            return Err(format!("{before} selects {old}, which moves to {new}, outside {after}"));
        }
        let mut selected_after = self.old_by_new.iter_within(after);
        if let Some((new, old)) = selected_after.find(|(_, old)| !before.contains(old)) {
            return Err(format!(
                "{before} does not select {old}, which moves to {new}, inside {after}"
            ));
        }
        Ok(())
    }
}

pub(crate) fn overlaps(first: Ipv4Net, second: Ipv4Net) -> bool {
    first.contains(&second) || second.contains(&first)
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
