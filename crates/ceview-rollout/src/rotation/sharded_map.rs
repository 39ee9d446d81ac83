//! A hash map that grows, and is copied after a clone, one small shard at a time (R23).
//!
//! One table of a million keys takes over 100 ms to grow and 50 ms to copy.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, Hash};

use foldhash::HashMap;
use foldhash::quality::RandomState;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use triomphe::Arc;

const MEAN_SHARD_LENGTH: usize = 256;

/// Uses linear hashing: each new shard takes half of the entries of one earlier shard.
#[derive(Clone, Debug)]
pub(super) struct ShardedMap<K, V> {
    shards: Vec<Arc<HashMap<K, V>>>,
    hasher: RandomState,
    length: usize,
}

impl<K, V> Default for ShardedMap<K, V> {
    fn default() -> Self {
        Self { shards: vec![Arc::default()], hasher: RandomState::default(), length: 0 }
    }
}

impl<K: Clone + Eq + Hash, V: Clone> ShardedMap<K, V> {
    pub fn len(&self) -> usize {
        self.length
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.shards[self.get_shard_index(key)].get(key)
    }

    pub fn insert(&mut self, key: K, value: V) {
        self.length += usize::from(self.get_shard_mut(&key).insert(key, value).is_none());
        if self.length > self.shards.len() * MEAN_SHARD_LENGTH {
            let split_index = self.shards.len() - (1 << self.shards.len().ilog2());
            self.shards.push(Arc::default());
            for (key, value) in Arc::unwrap_or_clone(std::mem::take(&mut self.shards[split_index]))
            {
                self.get_shard_mut(&key).insert(key, value);
            }
        }
    }

    pub fn remove(&mut self, key: &K) {
        self.length -= usize::from(self.get_shard_mut(key).remove(key).is_some());
    }

    fn get_shard_index(&self, key: &K) -> usize {
        let modulus = self.shards.len().next_power_of_two();
        let index = self.hasher.hash_one(key) as usize & (modulus - 1);
        if index < self.shards.len() { index } else { index - modulus / 2 }
    }

    fn get_shard_mut(&mut self, key: &K) -> &mut HashMap<K, V> {
        let index = self.get_shard_index(key);
        Arc::make_mut(&mut self.shards[index])
    }
}

/// Equal states must give equal bytes, so the entries are sorted.
impl<K: Ord + Serialize, V: Serialize> Serialize for ShardedMap<K, V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let entries = BTreeMap::from_iter(self.shards.iter().flat_map(|shard| shard.iter()));
        serializer.collect_seq(entries)
    }
}

impl<'de, K, V> Deserialize<'de> for ShardedMap<K, V>
where
    K: Clone + Eq + Hash + Deserialize<'de>,
    V: Clone + Deserialize<'de>,
{
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (entries, mut map) = (Vec::<(K, V)>::deserialize(deserializer)?, Self::default());
        map.shards.resize_with(entries.len() / MEAN_SHARD_LENGTH + 1, Arc::default);
        entries.into_iter().for_each(|(key, value)| map.insert(key, value));
        Ok(map)
    }
}

#[cfg(test)]
mod tests {
    use ceview_model::encoding::Encoding;

    use super::*;

    #[test]
    fn a_map_keeps_its_entries_through_splits_clones_and_its_encoding() {
        let (mut map, mut expected) = (ShardedMap::default(), BTreeMap::new());
        for key in 0..5000_u32 {
            let clone = map.clone();
            map.insert(key, key + 1);
            expected.insert(key, key + 1);
            map.remove(&(key / 3));
            expected.remove(&(key / 3));
            assert_eq!(clone.get(&key), None);
        }
        let bytes = Encoding::V2.encode(&map);
        assert_eq!(bytes, Encoding::V2.encode(&expected));
        for map in [map, Encoding::V2.decode(&bytes).unwrap()] {
            assert!(map.shards.len() > 10 && map.len() == expected.len());
            assert!((0..5000).all(|key| map.get(&key) == expected.get(&key)));
        }
    }
}
