//! Chooses the new addresses of a renumber.

use super::{AddressPlan, overlaps, shift_host};
use crate::address_pool::{
    AddressPool, NetworkSet, get_host_bounds, validate_host, validate_range,
};
use crate::exclusions::ExclusionTable;
use crate::membership::Members;
use crate::{Refusal, RenumberRequest};

impl AddressPlan {
    /// Chooses the new addresses for `request`.
    pub(crate) fn new(
        request: &RenumberRequest,
        pool: &AddressPool,
        exclusions: &ExclusionTable,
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
            exclusions.validate_address(new, name)?;
            let moved_there = plan.old_by_new.get(new).and_then(|old| pool.get_owner(old));
            if let Some(other) = owner.or(moved_there) {
                let other = members[other].name();
                return Err(Refusal::conflict(format!(
                    "address {new} would belong to both {name} and {other}"
                )));
            }
            plan.insert(node.record.addresses.target(), new);
        }
        if !plan.is_within_range() {
            plan.add_remaining_moves(pool, &exclusions.iter_prefixes().collect(), members)?;
        } else if plan.count_moves() == 0 {
            return Err(Refusal::invalid("every node in the map already has its address"));
        }
        Ok(plan)
    }

    /// Keeps each node's host offset where that is free, and packs the others from the start.
    fn add_remaining_moves(
        &mut self,
        pool: &AddressPool,
        excluded: &NetworkSet,
        members: &Members,
    ) -> Result<(), Refusal> {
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
        let free_count = excluded.count_outside(first..last + 1);
        if node_count.max(1) > free_count as usize {
            return Err(Refusal::conflict(format!(
                "cannot renumber to {}: exclusions leave {free_count} of its addresses, and the mesh has {node_count} nodes",
                self.new_range,
            ))
            .with_help("use another range; `ceview range exclusions` lists the exclusions"));
        }
        let (mut moves, mut unplaced) = (Vec::with_capacity(node_count), Vec::new());
        // Outside a renumber, each node owns one address.
        for old in pool.iter_owned().filter(|&old| self.get_new(old).is_none()) {
            let shifted = shift_host(old, self.old_range, self.new_range);
            match shifted
                .filter(|&new| self.get_old(new).is_none() && excluded.find_network(new).is_none())
            {
                Some(new) => moves.push((old, new)),
                None => unplaced.push(old),
            }
        }
        self.old_by_new.extend(moves.iter().map(|&(old, new)| (new, old)));
        self.new_by_old.extend(moves);
        let mut candidates = excluded.iter_outside(first..last + 1);
        for old in unplaced {
            let new = candidates.find(|&new| self.get_old(new).is_none());
            self.insert(old, new.expect("the range holds every node"));
        }
        Ok(())
    }
}
