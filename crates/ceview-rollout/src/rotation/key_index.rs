//! Finds the nodes that may have a key, by 32 bits of the key's hash.
//!
//! An entry takes 9 bytes and not 37, so the caller has to compare the keys themselves. The index grows,
//! and is copied after a clone, one small shard at a time (R23).

use std::hash::{BuildHasher, Hash};

use ceview_model::NodeId;
use foldhash::HashMap;
use foldhash::quality::RandomState;
use triomphe::Arc;

const MEAN_SHARD_LENGTH: usize = 1024;

/// Uses linear hashing: each new shard takes half of the entries of one earlier shard.
#[derive(Clone, Debug)]
pub(super) struct KeyIndex {
    shards: Vec<Arc<HashMap<u32, NodeId>>>,
    /// The further nodes of the hashes that `shards` have.
    collisions: imbl::OrdMap<u32, Vec<NodeId>>,
    hasher: RandomState,
    length: usize,
}

impl Default for KeyIndex {
    fn default() -> Self {
        Self::with_capacity(0)
    }
}

impl KeyIndex {
    pub fn with_capacity(key_count: usize) -> Self {
        let shards = (0..=key_count / MEAN_SHARD_LENGTH).map(|_| Arc::default()).collect();
        Self { shards, collisions: Default::default(), hasher: RandomState::default(), length: 0 }
    }

    pub fn len(&self) -> usize {
        self.length
    }

    /// Returns a node with a key of the same hash as `key`, of those that `has_key` accepts.
    pub fn find(&self, key: &impl Hash, has_key: impl Fn(NodeId) -> bool) -> Option<NodeId> {
        let hash = self.compute_hash(key);
        let first = *self.shards[self.get_shard_index(hash)].get(&hash)?;
        let find_other = || self.collisions.get(&hash)?.iter().copied().find(|&it| has_key(it));
        has_key(first).then_some(first).or_else(find_other)
    }

    pub fn insert(&mut self, key: &impl Hash, node_id: NodeId) {
        let hash = self.compute_hash(key);
        match self.get_shard_mut(hash).insert(hash, node_id) {
            Some(other) => self.collisions.entry(hash).or_default().push(other),
            None => self.split_full_shard(),
        }
        self.length += 1;
    }

    /// `node_id` must have been inserted with `key`.
    pub fn remove(&mut self, key: &impl Hash, node_id: NodeId) {
        let hash = self.compute_hash(key);
        let first = self.get_shard_mut(hash).remove(&hash).expect("the key is in the index");
        self.length -= 1;
        if !self.collisions.contains_key(&hash) {
            return;
        }
        let mut others = self.collisions.remove(&hash).expect("the hash has collisions");
        others.push(first);
        others.swap_remove(others.iter().position(|&it| it == node_id).expect("it has the key"));
        self.get_shard_mut(hash).extend(others.pop().map(|other| (hash, other)));
        self.collisions.extend((!others.is_empty()).then_some((hash, others)));
    }

    fn split_full_shard(&mut self) {
        if self.length > self.shards.len() * MEAN_SHARD_LENGTH {
            let split_index = self.shards.len() - (1 << self.shards.len().ilog2());
            self.shards.push(Arc::default());
            let entries = Arc::unwrap_or_clone(std::mem::take(&mut self.shards[split_index]));
            for (hash, node_id) in entries {
                self.get_shard_mut(hash).insert(hash, node_id);
            }
        }
    }

    fn compute_hash(&self, key: &impl Hash) -> u32 {
        self.hasher.hash_one(key) as u32
    }

    fn get_shard_index(&self, hash: u32) -> usize {
        let modulus = self.shards.len().next_power_of_two();
        let index = hash as usize & (modulus - 1);
        if index < self.shards.len() { index } else { index - modulus / 2 }
    }

    fn get_shard_mut(&mut self, hash: u32) -> &mut HashMap<u32, NodeId> {
        let index = self.get_shard_index(hash);
        Arc::make_mut(&mut self.shards[index])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_index_keeps_its_entries_through_splits_collisions_and_clones() {
        // Three nodes in a row have the same hash.
        let find = |index: &KeyIndex, id: u32| index.find(&(id / 3), |it| it.0 == id).is_some();
        let is_removed = |id: u32| blake3::hash(&id.to_le_bytes()).as_bytes()[0] < 128;
        let (mut index, ids) = (KeyIndex::default(), 0..30_000_u32);
        ids.clone().for_each(|id| index.insert(&(id / 3), NodeId(id)));
        let clone = index.clone();
        ids.clone().filter(|&id| is_removed(id)).for_each(|id| index.remove(&(id / 3), NodeId(id)));
        assert!(index.shards.len() > 10);
        assert_eq!(index.len(), ids.clone().filter(|&id| !is_removed(id)).count());
        for id in ids {
            assert_eq!([find(&clone, id), find(&index, id)], [true, !is_removed(id)], "id={id}");
        }
    }
}
