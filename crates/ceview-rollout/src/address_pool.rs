//! Who owns which overlay address, and which address a new node gets.

mod allocator;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::Ipv4Addr;
use std::ops::Range;
use std::sync::Arc;

use ceview_model::{ChangeId, NodeId};
use ipnet::Ipv4Net;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

pub(crate) use self::allocator::AddressAllocator;
use crate::address_map::AddressMap;
use crate::address_plan::overlaps;
use crate::invariant::ensure;
use crate::membership::Members;
use crate::{AddressPlan, ClusterTime, InvariantError, Refusal};

/// This many finished plans are retained whatever their size.
const MIN_RETIRED_PLAN_COUNT: usize = 16;
/// Bounds the moves of all retained plans, once there are more than [`MIN_RETIRED_PLAN_COUNT`].
const MAX_RETIRED_MOVE_COUNT: usize = 1 << 17;
/// A smaller plan counts as this many moves, which bounds the plans that one lookup visits.
const MIN_PLAN_COST: usize = 128;
/// Above this count, the older half of the freed addresses counts as never used.
const MAX_QUARANTINE_COUNT: usize = 1 << 17;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct AddressPool {
    /// The range of the addresses that rules match: the new one during a renumber.
    range: Option<Ipv4Net>,
    owners: AddressMap<NodeId>,
    /// Freed addresses, which are reused only when the range has no other, the oldest first.
    quarantine: Arc<BTreeMap<Ipv4Addr, ClusterTime>>,
    /// Where the search for a free address continues in each range.
    cursors: BTreeMap<Ipv4Net, Ipv4Addr>,
    /// Finished renumbers, oldest first.
    retired_plans: VecDeque<(ChangeId, Arc<AddressPlan>)>,
    /// The old addresses of the moves within a range whose plans are no longer retained.
    #[serde(with = "ceview_model::encoding::added")]
    retired_addresses: Arc<RoaringBitmap>,
    /// For each retained plan that state version 5 retired, the ID of the first node after it.
    #[serde(with = "ceview_model::encoding::added")]
    next_node_ids: BTreeMap<ChangeId, NodeId>,
    /// The ranges in which the search for a free address goes down from the cursor.
    #[serde(with = "ceview_model::encoding::added")]
    descending_ranges: BTreeSet<Ipv4Net>,
}

/// Disjoint networks in ascending order.
pub(crate) struct NetworkSet(Vec<Ipv4Net>);

impl FromIterator<Ipv4Net> for NetworkSet {
    fn from_iter<T: IntoIterator<Item = Ipv4Net>>(networks: T) -> Self {
        Self(Ipv4Net::aggregate(&networks.into_iter().collect()))
    }
}

impl NetworkSet {
    pub fn find_network(&self, address: Ipv4Addr) -> Option<Ipv4Net> {
        let index = self.0.partition_point(|network| network.broadcast() < address);
        self.0.get(index).copied().filter(|network| network.contains(&address))
    }

    /// Counts the `addresses` that are not in the set.
    pub fn count_outside(&self, addresses: Range<u32>) -> u32 {
        let count_inside = |network: &Ipv4Net| {
            let end = network.broadcast().to_bits().saturating_add(1).min(addresses.end);
            end.saturating_sub(network.network().to_bits().max(addresses.start))
        };
        addresses.end - addresses.start - self.0.iter().map(count_inside).sum::<u32>()
    }

    /// Iterates over the `addresses` that are not in the set, and skips each network in one step.
    pub fn iter_outside(&self, addresses: Range<u32>) -> impl Iterator<Item = Ipv4Addr> {
        self.iter_outside_in_order(addresses, false)
    }

    fn iter_outside_in_order(
        &self,
        mut addresses: Range<u32>,
        is_descending: bool,
    ) -> impl Iterator<Item = Ipv4Addr> {
        std::iter::from_fn(move || {
            loop {
                let bits = if is_descending { addresses.next_back() } else { addresses.next() };
                let address = Ipv4Addr::from_bits(bits?);
                match self.find_network(address) {
                    None => return Some(address),
                    Some(network) if is_descending => addresses.end = network.network().to_bits(),
                    Some(it) => addresses.start = it.broadcast().to_bits().saturating_add(1),
                }
            }
        })
    }
}

/// Returns the first and last address that a node may have in `range`.
pub(crate) fn get_host_bounds(range: Ipv4Net) -> (u32, u32) {
    (range.network().to_bits() + 1, range.broadcast().to_bits() - 1)
}

pub(crate) fn validate_range(range: Ipv4Net) -> Result<(), Refusal> {
    if range != range.trunc() {
        let refusal = Refusal::invalid(format!("range {range} has host bits set"));
        return Err(refusal.with_help(format!("use {}", range.trunc())));
    }
    if !(8..=30).contains(&range.prefix_len()) {
        return Err(Refusal::invalid(format!("range {range} must be between a /8 and a /30")));
    }
    if matches!(range.network().octets(), [0 | 127 | 224.., ..]) {
        let message = format!("range {range} is reserved for loopback, multicast or broadcast");
        return Err(Refusal::invalid(message)
            .with_help("use a private range that none of your networks uses"));
    }
    Ok(())
}

pub(crate) fn validate_host(range: Ipv4Net, address: Ipv4Addr, name: &str) -> Result<(), Refusal> {
    let (first, last) = get_host_bounds(range);
    if (first..=last).contains(&address.to_bits()) {
        return Ok(());
    }
    Err(Refusal::invalid(format!("address {address} of {name} is not a host address in {range}")))
}

impl AddressPool {
    pub fn initialize(&mut self, range: Ipv4Net) -> Result<(), Refusal> {
        if let Some(current) = self.range {
            return Err(Refusal::conflict(format!("the mesh already has range {current}")));
        }
        validate_range(range)?;
        self.range = Some(range);
        Ok(())
    }

    pub fn get_range(&self) -> Result<Ipv4Net, Refusal> {
        self.range.ok_or_else(|| Refusal::conflict("the mesh has no address range yet"))
    }

    pub fn set_range(&mut self, range: Ipv4Net) {
        self.range = Some(range);
    }

    pub fn has_cursor(&self, range: Ipv4Net) -> bool {
        self.cursors.contains_key(&range)
    }

    pub fn iter_retired_plans(&self) -> impl DoubleEndedIterator<Item = (ChangeId, &AddressPlan)> {
        self.retired_plans.iter().map(|(id, plan)| (*id, &**plan))
    }

    pub fn get_owner(&self, address: Ipv4Addr) -> Option<NodeId> {
        self.owners.get(address)
    }

    /// Counts the host addresses of `range` that have no owner and are outside `withheld`.
    pub fn count_free(&self, range: Ipv4Net, withheld: &NetworkSet) -> usize {
        let (first, last) = get_host_bounds(range);
        let withheld_owners = withheld.0.iter().flat_map(|&it| self.iter_owners(it));
        withheld.count_outside(first..last + 1) as usize
            + withheld_owners.filter(|it| range.contains(&it.0)).count()
            - self.iter_owners(range).count()
    }

    /// Iterates over the addresses that have an owner, in ascending order.
    pub fn iter_owned(&self) -> impl Iterator<Item = Ipv4Addr> {
        self.owners.iter().map(|(address, _)| address)
    }

    pub fn iter_owners(&self, network: Ipv4Net) -> impl Iterator<Item = (Ipv4Addr, NodeId)> {
        self.owners.iter_within(network)
    }

    /// Returns an address in `network` that is quarantined, or that a retained plan has retired.
    pub fn find_former_address(&self, network: Ipv4Net) -> Option<Ipv4Addr> {
        let freed = self.quarantine.range(network.network()..=network.broadcast()).map(|it| *it.0);
        let retired = self.iter_retired_plans().flat_map(|(_, plan)| plan.iter_moves());
        freed.chain(retired.map(|(old, _)| old)).find(|address| network.contains(address))
    }

    pub fn assign(&mut self, address: Ipv4Addr, node_id: NodeId) {
        self.owners.extend([(address, node_id)]);
        if self.quarantine.contains_key(&address) {
            Arc::make_mut(&mut self.quarantine).remove(&address);
        }
    }

    /// Iterates over the new addresses of `plan`, each with the owner of the old one.
    fn iter_new_owners(&self, plan: &AddressPlan) -> impl Iterator<Item = (Ipv4Addr, NodeId)> {
        let mut owners = self.owners.iter();
        plan.iter_moves().map(move |(old, new)| {
            let owner = owners.find(|&(address, _)| address == old);
            (new, owner.expect("a plan moves owned addresses").1)
        })
    }

    /// Assigns the new addresses of `plan`, and returns them with their owners, in ID order.
    pub fn assign_plan(&mut self, plan: &AddressPlan) -> Vec<(Ipv4Addr, NodeId)> {
        let mut assigned = Vec::from_iter(self.iter_new_owners(plan));
        self.owners.extend(assigned.iter().copied());
        Arc::make_mut(&mut self.quarantine).retain(|&address, _| plan.get_old(address).is_none());
        assigned.sort_by_key(|&(_, node_id)| node_id);
        assigned
    }

    pub fn release(&mut self, address: Ipv4Addr, now: ClusterTime) {
        self.owners.remove_all([address]);
        Arc::make_mut(&mut self.quarantine).insert(address, now);
    }

    pub fn trim_quarantine(&mut self) {
        if self.quarantine.len() > MAX_QUARANTINE_COUNT {
            let mut freed = Vec::from_iter(self.quarantine.iter().map(|(&it, &at)| (it, at)));
            freed.sort_by_key(|&(_, freed_at)| std::cmp::Reverse(freed_at));
            self.quarantine = Arc::new(freed.into_iter().take(MAX_QUARANTINE_COUNT / 2).collect());
        }
    }

    pub fn is_quarantined(&self, address: Ipv4Addr) -> bool {
        self.quarantine.contains_key(&address)
    }

    /// Quarantines the unowned address that each quarantined one translates to under `plan`.
    pub fn translate_quarantine(&mut self, plan: &AddressPlan) {
        let freed = self.quarantine.range(plan.old_range.network()..plan.old_range.broadcast());
        let shifted = freed.filter_map(|(&old, &at)| Some((plan.shift_to_new_range(old)?, at)));
        let mut unowned = shifted.filter(|&(new, _)| self.owners.get(new).is_none()).collect();
        Arc::make_mut(&mut self.quarantine).append(&mut unowned);
    }

    /// Retires the old addresses of `plan`. `released` has those that a node still has.
    pub fn retire_plan(
        &mut self,
        id: ChangeId,
        plan: Arc<AddressPlan>,
        mut released: Vec<Ipv4Addr>,
        now: ClusterTime,
    ) {
        self.owners.remove_all(released.iter().copied());
        self.cursors.retain(|range, _| *range == plan.new_range);
        self.descending_ranges.retain(|range| *range == plan.new_range);
        let quarantine = Arc::make_mut(&mut self.quarantine);
        quarantine.retain(|address, _| plan.new_range.contains(address));
        released.retain(|address| plan.new_range.contains(address));
        quarantine.extend(released.into_iter().map(|address| (address, now)));
        self.retired_plans.push_back((id, plan));
    }

    /// Records that the retired plan of change `id` moved no node from `next_node_id` on.
    pub fn record_next_node_id(&mut self, id: ChangeId, next_node_id: NodeId) {
        let oldest_id = self.retired_plans.front().map_or(id, |it| it.0);
        self.next_node_ids.retain(|&id, _| id >= oldest_id);
        self.next_node_ids.insert(id, next_node_id);
    }

    pub fn get_next_node_id(&self, id: ChangeId) -> Option<NodeId> {
        self.next_node_ids.get(&id).copied()
    }

    /// Forgets the oldest plans that exceed the limits, up to the first that `is_needed` accepts.
    pub fn trim_retired_plans(&mut self, is_needed: impl Fn(&AddressPlan) -> bool) {
        let get_cost = |plan: &AddressPlan| plan.count_moves().max(MIN_PLAN_COST);
        let mut total_cost: usize = self.iter_retired_plans().map(|(_, plan)| get_cost(plan)).sum();
        while self.retired_plans.len() > MIN_RETIRED_PLAN_COUNT {
            let (_, oldest) = &self.retired_plans[0];
            if total_cost <= MAX_RETIRED_MOVE_COUNT || is_needed(oldest) {
                return;
            }
            if oldest.is_within_range() {
                let addresses = oldest.iter_moves().map(|(old, _)| old.to_bits());
                Arc::make_mut(&mut self.retired_addresses).extend(addresses);
            }
            total_cost -= get_cost(oldest);
            self.retired_plans.pop_front();
        }
    }

    /// Returns what `address` became, if a finished renumber retired it.
    pub fn find_successor(&self, address: Ipv4Addr) -> Option<Ipv4Addr> {
        let successor = self.translate_retired(address.into()).ok()?.addr();
        (successor != address).then_some(successor)
    }

    /// Translates a literal that names retired addresses, and returns any other unchanged.
    pub fn translate_retired(&self, network: Ipv4Net) -> Result<Ipv4Net, String> {
        let is_in_range = self.overlaps_current_ranges(network);
        let is_unowned = network.prefix_len() == 32 && self.get_owner(network.addr()).is_none();
        let plans = || self.retired_plans.iter().map(|(_, plan)| plan);
        // The node that had an address may have left it before its whole range was retired.
        let move_index = plans().rposition(|plan| {
            is_unowned
                && (plan.is_within_range() || !is_in_range)
                && plan.get_new(network.addr()).is_some()
        });
        let find_range_index =
            || plans().rposition(|plan| !is_in_range && overlaps(plan.old_range, network));
        // The plan of a retired range would translate the address as if its node had never moved.
        if move_index.is_none()
            && is_unowned
            && self.retired_addresses.contains(network.addr().to_bits())
            && (is_in_range || find_range_index().is_some())
        {
            return Err(format!("{} was retired by a renumber", network.addr()));
        }
        let Some(index) = move_index.or_else(find_range_index) else { return Ok(network) };
        plans().skip(index).try_fold(network, |network, plan| plan.translate(network))
    }

    /// Returns whether `network` overlaps the mesh's range, or either range of an open renumber.
    pub fn overlaps_current_ranges(&self, network: Ipv4Net) -> bool {
        let newest_range = self.retired_plans.back().map(|(_, plan)| plan.new_range);
        self.range.into_iter().chain(newest_range).any(|range| overlaps(range, network))
    }

    pub fn check_invariants(&self, members: &Members) -> Result<(), InvariantError> {
        let mut address_count = 0;
        for node in members.iter() {
            for address in node.record.addresses.iter() {
                let (id, owner) = (node.id(), self.get_owner(address));
                ensure!(owner == Some(id), "address={address} of node_id={id} has owner={owner:?}");
                ensure!(!self.quarantine.contains_key(&address), "address={address} is also free");
                address_count += 1;
            }
        }
        ensure!(self.owners.len() == address_count, "an owned address is in no record");
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_quarantine_keeps_the_addresses_that_were_freed_last() {
        let mut pool = AddressPool::default();
        let get_address = |index| Ipv4Addr::from_bits(u32::MAX - index as u32);
        for index in 0..=MAX_QUARANTINE_COUNT {
            pool.trim_quarantine();
            assert_eq!(pool.quarantine.len(), index);
            pool.release(get_address(index), ClusterTime(index as u64));
        }
        pool.trim_quarantine();
        let expected = (MAX_QUARANTINE_COUNT / 2 + 1..=MAX_QUARANTINE_COUNT).rev().map(get_address);
        assert!(pool.quarantine.keys().copied().eq(expected));
    }
}
