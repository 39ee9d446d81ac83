//! A table that is indexed by node ID, and whose clones share what neither has written to.

use std::ops::{Index, IndexMut};

use crate::model::NodeId;
use roaring::RoaringBitmap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use triomphe::Arc;

/// A clone costs one reference count for each chunk, and a scan reads consecutive memory.
const CHUNK_LENGTH: usize = 64;

#[derive(Clone, Debug)]
pub(crate) struct NodeMap<T> {
    chunks: Vec<Arc<Vec<Option<T>>>>,
}

fn split_index(node_id: NodeId) -> (usize, usize) {
    (node_id.0 as usize / CHUNK_LENGTH, node_id.0 as usize % CHUNK_LENGTH)
}

pub(crate) fn iter_ids(set: &RoaringBitmap) -> impl Iterator<Item = NodeId> {
    set.iter().map(NodeId)
}

impl<T> NodeMap<T> {
    pub fn get(&self, node_id: NodeId) -> Option<&T> {
        let (chunk_index, offset) = split_index(node_id);
        self.chunks.get(chunk_index)?.get(offset)?.as_ref()
    }

    /// Returns the ID after the highest one that was inserted.
    pub fn get_next_id(&self) -> NodeId {
        let count_slots = |last: &Arc<Vec<_>>| (self.chunks.len() - 1) * CHUNK_LENGTH + last.len();
        NodeId(self.chunks.last().map_or(0, count_slots) as u32)
    }

    pub fn iter(&self) -> impl Iterator<Item = (NodeId, &T)> {
        let chunks = self.chunks.iter().zip((0..).step_by(CHUNK_LENGTH));
        let slots = chunks.flat_map(|(chunk, first_id)| chunk.iter().zip(first_id..));
        slots.filter_map(|(slot, id)| Some((NodeId(id), slot.as_ref()?)))
    }

    pub fn values(&self) -> impl Iterator<Item = &T> {
        self.chunks.iter().flat_map(|chunk| chunk.iter().flatten())
    }
}

impl<T: Clone> NodeMap<T> {
    pub fn insert(&mut self, node_id: NodeId, value: T) {
        let (chunk_index, offset) = split_index(node_id);
        self.chunks.resize_with(self.chunks.len().max(chunk_index + 1), Arc::default);
        let chunk = Arc::make_mut(&mut self.chunks[chunk_index]);
        chunk.resize_with(chunk.len().max(offset + 1), || None);
        chunk[offset] = Some(value);
    }

    pub fn remove(&mut self, node_id: NodeId) -> Option<T> {
        self.get_slot_mut(node_id)?.take()
    }

    fn get_slot_mut(&mut self, node_id: NodeId) -> Option<&mut Option<T>> {
        let (chunk_index, offset) = split_index(node_id);
        Arc::make_mut(self.chunks.get_mut(chunk_index)?).get_mut(offset)
    }
}

impl<T> Default for NodeMap<T> {
    fn default() -> Self {
        Self { chunks: Vec::new() }
    }
}

impl<T> Index<NodeId> for NodeMap<T> {
    type Output = T;

    fn index(&self, node_id: NodeId) -> &T {
        self.get(node_id).unwrap_or_else(|| panic!("node_id={node_id} is not in the table"))
    }
}

impl<T: Clone> IndexMut<NodeId> for NodeMap<T> {
    fn index_mut(&mut self, node_id: NodeId) -> &mut T {
        let value = self.get_slot_mut(node_id).and_then(Option::as_mut);
        value.unwrap_or_else(|| panic!("node_id={node_id} is not in the table"))
    }
}

impl<T: Clone> FromIterator<(NodeId, T)> for NodeMap<T> {
    fn from_iter<I: IntoIterator<Item = (NodeId, T)>>(entries: I) -> Self {
        let mut map = Self::default();
        entries.into_iter().for_each(|(node_id, value)| map.insert(node_id, value));
        map
    }
}

impl<T: Serialize> Serialize for NodeMap<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        // The encoding needs the length first.
        Vec::from_iter(self.iter()).serialize(serializer)
    }
}

impl<'de, T: Clone + Deserialize<'de>> Deserialize<'de> for NodeMap<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Vec::<(NodeId, T)>::deserialize(deserializer).map(Self::from_iter)
    }
}
