//! A map by IPv4 address, for addresses that are mostly consecutive.
//!
//! A renumber writes an entry for every node to three such maps in one log entry. A page takes 64 of
//! them with one search, and a write after a clone copies only its own page (R23).

use std::collections::BTreeMap;
use std::net::Ipv4Addr;

use ipnet::Ipv4Net;
use serde::ser::SerializeMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use triomphe::Arc;

use crate::node_bits::iter_set_bits;

const PAGE_LENGTH: u32 = u64::BITS;

#[derive(Clone, Debug)]
struct Page<V> {
    /// Bit `n` says that `values[n]` is set.
    occupied: u64,
    values: [V; PAGE_LENGTH as usize],
}

#[derive(Clone, Debug)]
pub(crate) struct AddressMap<V> {
    /// No page is empty.
    pages: Arc<BTreeMap<u32, Arc<Page<V>>>>,
    length: usize,
}

/// Returns the key of the page, and the index in it.
fn split_address(address: Ipv4Addr) -> (u32, u32) {
    (address.to_bits() / PAGE_LENGTH, address.to_bits() % PAGE_LENGTH)
}

impl<V: Copy> AddressMap<V> {
    pub fn len(&self) -> usize {
        self.length
    }

    pub fn get(&self, address: Ipv4Addr) -> Option<V> {
        let (key, index) = split_address(address);
        let page = self.pages.get(&key).filter(|page| page.occupied >> index & 1 == 1)?;
        Some(page.values[index as usize])
    }

    /// Iterates in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = (Ipv4Addr, V)> {
        self.iter_within(Ipv4Net::default())
    }

    pub fn iter_within(&self, network: Ipv4Net) -> impl Iterator<Item = (Ipv4Addr, V)> {
        let [(first_key, first), (last_key, last)] =
            [network.network(), network.broadcast()].map(split_address);
        // A network is a part of one page, or consists of whole pages.
        let mask = (u64::MAX << first) & (u64::MAX >> (PAGE_LENGTH - 1 - last));
        self.pages.range(first_key..=last_key).flat_map(move |(key, page)| {
            iter_set_bits(page.occupied & mask).map(move |index| {
                (Ipv4Addr::from_bits(key * PAGE_LENGTH + index), page.values[index as usize])
            })
        })
    }

    /// Returns the previous value.
    pub fn insert(&mut self, address: Ipv4Addr, value: V) -> Option<V> {
        let previous = self.get(address);
        self.extend([(address, value)]);
        previous
    }

    pub fn remove_all(&mut self, addresses: impl IntoIterator<Item = Ipv4Addr>) {
        let pages = Arc::make_mut(&mut self.pages);
        let mut addresses = addresses.into_iter().map(split_address).peekable();
        while let Some(&(key, _)) = addresses.peek() {
            let run = std::iter::from_fn(|| addresses.next_if(|it| it.0 == key));
            let mask = run.fold(0, |mask, (_, index)| mask | 1_u64 << index);
            let Some(page) = pages.get_mut(&key) else { continue };
            self.length -= (page.occupied & mask).count_ones() as usize;
            match page.occupied & !mask {
                0 => _ = pages.remove(&key),
                occupied => Arc::make_mut(page).occupied = occupied,
            }
        }
    }
}

impl<V: Copy> Extend<(Ipv4Addr, V)> for AddressMap<V> {
    fn extend<I: IntoIterator<Item = (Ipv4Addr, V)>>(&mut self, entries: I) {
        let (pages, mut entries) = (Arc::make_mut(&mut self.pages), entries.into_iter());
        let mut next = entries.next();
        while let Some((address, value)) = next {
            let key = split_address(address).0;
            let new_page = || Arc::new(Page { occupied: 0, values: [value; _] });
            let page = Arc::make_mut(pages.entry(key).or_insert_with(new_page));
            self.length -= page.occupied.count_ones() as usize;
            while let Some((address, value)) = next.filter(|it| split_address(it.0).0 == key) {
                let index = split_address(address).1;
                page.occupied |= 1 << index;
                page.values[index as usize] = value;
                next = entries.next();
            }
            self.length += page.occupied.count_ones() as usize;
        }
    }
}

impl<V> Default for AddressMap<V> {
    fn default() -> Self {
        Self { pages: Arc::default(), length: 0 }
    }
}

impl<V: Copy + Eq> PartialEq for AddressMap<V> {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

impl<V: Copy + Eq> Eq for AddressMap<V> {}

impl<V: Copy + Serialize> Serialize for AddressMap<V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(Some(self.length))?;
        self.iter().try_for_each(|(address, value)| map.serialize_entry(&address, &value))?;
        map.end()
    }
}

impl<'de, V: Copy + Deserialize<'de>> Deserialize<'de> for AddressMap<V> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut map = Self::default();
        map.extend(Vec::<(Ipv4Addr, V)>::deserialize(deserializer)?);
        Ok(map)
    }
}

#[cfg(test)]
mod tests {
    use ceview_model::encoding::Encoding;

    use super::*;

    #[test]
    fn a_map_behaves_and_encodes_like_a_tree() {
        let (mut map, mut expected) = (AddressMap::default(), BTreeMap::new());
        for seed in 0..500_u32 {
            let bytes = *blake3::hash(&seed.to_le_bytes()).as_bytes();
            let first = [0, 0x0A00_0000, u32::MAX - 511][usize::from(bytes[0] % 3)];
            let first = first + u32::from(bytes[1]);
            let addresses = (first..=first + u32::from(bytes[2])).map(Ipv4Addr::from_bits);
            let addresses = addresses.step_by(usize::from(bytes[3] % 3 + 1));
            let (clone, previous) = (map.clone(), expected.clone());
            if bytes[4] < 128 {
                map.extend(addresses.clone().map(|it| (it, seed)));
                expected.extend(addresses.map(|it| (it, seed)));
            } else {
                map.remove_all(addresses.clone());
                addresses.for_each(|it| _ = expected.remove(&it));
            }
            assert!(clone.iter().eq(previous), "seed={seed}");
            let network = Ipv4Net::new_assert(first.into(), 32 - bytes[5] % 12).trunc();
            let within = expected.iter().filter(|it| network.contains(it.0));
            assert!(map.iter_within(network).eq(within.map(|it| (*it.0, *it.1))), "seed={seed}");
            assert_eq!(map.get(first.into()), expected.get(&first.into()).copied(), "seed={seed}");
            let bytes = Encoding::V2.encode(&map);
            assert_eq!(bytes, Encoding::V2.encode(&expected), "seed={seed}");
            assert_eq!(Encoding::V2.decode(&bytes).as_ref(), Ok(&map), "seed={seed}");
        }
    }
}
