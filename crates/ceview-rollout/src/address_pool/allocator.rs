//! Chooses the addresses of the nodes that one entry adds (R23).

use std::cmp::Reverse;
use std::net::Ipv4Addr;

use ipnet::Ipv4Net;

use super::{AddressPool, NetworkSet, get_host_bounds};
use crate::Refusal;
use crate::mesh::SkipOffset;

/// Bounds the work of [`AddressAllocator::skip_unused`].
const MAX_SKIPPED_COUNT: usize = 1 << 16;

/// Searches one range, which it scans at most twice however many addresses it returns. No address
/// may be released while it exists.
pub(crate) struct AddressAllocator {
    excluded: NetworkSet,
    may_have_unused: bool,
    /// The quarantined addresses, oldest last. `None` until one is needed.
    reusable: Option<Vec<Ipv4Addr>>,
    /// Takes over once this one has no address left.
    fallback: Option<Box<Self>>,
    /// The unused addresses of `fallback` precede the quarantined ones.
    reuses_last: bool,
}

impl AddressAllocator {
    pub fn new(excluded: NetworkSet) -> Self {
        Self { excluded, may_have_unused: true, reusable: None, fallback: None, reuses_last: true }
    }

    /// Like [`Self::new`], but returns an address in `avoided` only if there is no other unused one, or
    /// without `reuses_last` no other at all.
    pub fn with_avoided(excluded: &[Ipv4Net], avoided: &[Ipv4Net], reuses_last: bool) -> Self {
        let fallback =
            (!avoided.is_empty()).then(|| Self::new(excluded.iter().copied().collect()).into());
        let excluded = excluded.iter().chain(avoided).copied().collect();
        Self { fallback, reuses_last, ..Self::new(excluded) }
    }

    pub fn is_excluded(&self, address: Ipv4Addr) -> bool {
        self.excluded.find_network(address).is_some()
    }

    /// Finds an unowned address in `range` that is not excluded, without assigning it.
    pub fn find_free(
        &mut self,
        pool: &mut AddressPool,
        range: Ipv4Net,
    ) -> Result<Ipv4Addr, Refusal> {
        let address = (self.find_unused(pool, range))
            .or_else(|| {
                self.fallback.as_mut().filter(|_| self.reuses_last)?.find_unused(pool, range)
            })
            .or_else(|| self.find_reusable(pool, range));
        if let (None, Some(fallback)) = (address, &mut self.fallback) {
            return fallback.find_free(pool, range);
        }
        let address = address.ok_or_else(|| {
            Refusal::conflict(format!("range {range} has no free address that no rule names"))
                .with_help("reserve an address with `ceview inventory import`, remove nodes, or move to a larger range with `ceview renumber`")
        })?;
        pool.cursors.insert(range, address);
        Ok(address)
    }

    /// Moves the search in `range` past half of the unused addresses up to its end, which then come
    /// last, so that a second call does not return to those. Near the end it wraps around, to skip a
    /// quarter of all unused addresses.
    ///
    /// An `offset` adds up to an eighth of them.
    pub fn skip_unused(&self, pool: &mut AddressPool, range: Ipv4Net, offset: Option<SkipOffset>) {
        let cursor = pool.cursors.get(&range).copied().unwrap_or(range.network());
        let unused = Vec::from_iter(self.iter_unused(pool, range).take(2 * MAX_SKIPPED_COUNT));
        let ahead_count = match pool.descending_ranges.contains(&range) {
            true => unused.partition_point(|&address| address <= cursor),
            false => unused.partition_point(|&address| address >= cursor),
        };
        let extra_count = offset.map_or(0, |it| it.scale_to(unused.len() / 8));
        let index = (ahead_count / 2).max(unused.len() / 4) + extra_count;
        pool.cursors.extend(unused.get(index).map(|&address| (range, address)));
    }

    /// Reverses the search in `range`, so that the addresses that would have come first come last. An
    /// `offset` then skips up to an eighth of the unused ones.
    pub fn reverse_search(
        &self,
        pool: &mut AddressPool,
        range: Ipv4Net,
        offset: Option<SkipOffset>,
    ) {
        let next = self.iter_unused(pool, range).next();
        pool.cursors.extend(next.map(|address| (range, address)));
        if !pool.descending_ranges.remove(&range) {
            pool.descending_ranges.insert(range);
        }
        // The search starts at the cursor in both directions.
        let unused = self.iter_unused(pool, range).skip(1).take(2 * MAX_SKIPPED_COUNT);
        let unused = Vec::from_iter(unused);
        let index = offset.map_or(0, |it| it.scale_to(unused.len() / 8));
        pool.cursors.extend(unused.get(index).map(|&address| (range, address)));
    }

    /// Iterates in the order of allocation.
    fn iter_unused(&self, pool: &AddressPool, range: Ipv4Net) -> impl Iterator<Item = Ipv4Addr> {
        let (first, last) = get_host_bounds(range);
        let cursor = pool.cursors.get(&range).map_or(first, |cursor| cursor.to_bits());
        let is_descending = pool.descending_ranges.contains(&range);
        let spans = match is_descending {
            true => [first..cursor + 1, cursor + 1..last + 1],
            false => [cursor..last + 1, first..cursor],
        };
        let candidates = (spans.into_iter())
            .flat_map(move |span| self.excluded.iter_outside_in_order(span, is_descending));
        candidates.filter(|&it| pool.get_owner(it).is_none() && !pool.is_quarantined(it))
    }

    fn find_unused(&mut self, pool: &AddressPool, range: Ipv4Net) -> Option<Ipv4Addr> {
        let unused = self.may_have_unused.then(|| self.iter_unused(pool, range).next()).flatten();
        self.may_have_unused = unused.is_some();
        unused
    }

    fn find_reusable(&mut self, pool: &AddressPool, range: Ipv4Net) -> Option<Ipv4Addr> {
        let reusable = self.reusable.get_or_insert_with(|| {
            let freed = pool.quarantine.range(range.network()..range.broadcast());
            let mut allowed =
                Vec::from_iter(freed.filter(|(it, _)| self.excluded.find_network(**it).is_none()));
            allowed.sort_unstable_by_key(|&(address, freed_at)| Reverse((freed_at, address)));
            allowed.into_iter().map(|(&address, _)| address).collect()
        });
        while reusable.pop_if(|address| !pool.is_quarantined(*address)).is_some() {}
        reusable.last().copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reversed_search_returns_the_next_addresses_last() {
        let range: Ipv4Net = "10.10.0.0/24".parse().unwrap();
        let excluded = ["10.10.0.64/27".parse().unwrap()].into_iter().collect();
        let allocator = AddressAllocator::new(excluded);
        for cursor in range.hosts() {
            let mut pool = AddressPool::default();
            pool.cursors.insert(range, cursor);
            for _ in 0..2 {
                let mut expected = Vec::from_iter(allocator.iter_unused(&pool, range));
                expected.reverse();
                allocator.reverse_search(&mut pool, range, None);
                assert_eq!(Vec::from_iter(allocator.iter_unused(&pool, range)), expected);
            }
        }
    }

    #[test]
    fn a_restore_skips_a_quarter_of_the_unused_addresses_from_any_cursor() {
        let range: Ipv4Net = "10.10.0.0/24".parse().unwrap();
        let mut allocator = AddressAllocator::new(std::iter::empty().collect());
        let offsets = [None, Some(SkipOffset::from_epoch(0)), Some(SkipOffset::from_epoch(8))];
        for (cursor, offset) in range.hosts().flat_map(|it| offsets.map(|offset| (it, offset))) {
            let mut pool = AddressPool::default();
            pool.cursors.insert(range, cursor);
            let lost = Vec::from_iter(allocator.iter_unused(&pool, range).take(254 / 4));
            allocator.skip_unused(&mut pool, range, offset);
            let address = allocator.find_free(&mut pool, range).unwrap();
            assert!(!lost.contains(&address), "cursor={cursor} address={address}");
        }
    }
}
