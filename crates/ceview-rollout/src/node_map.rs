//! A table that is indexed by node ID, and whose clones share what neither has written to.

use std::ops::{Index, IndexMut};

use ceview_model::NodeId;
use roaring::RoaringBitmap;
use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use triomphe::Arc;

/// The leaves of one page. A clone of the table costs one reference count for each page.
const PAGE_LENGTH: usize = 64;

type Leaf<T, const LENGTH: usize> = [Option<T>; LENGTH];
type Page<T, const LENGTH: usize> = [Option<Arc<Leaf<T, LENGTH>>>; PAGE_LENGTH];

/// The first write after a clone copies a leaf of `LEAF_LENGTH` values, so large values need short
/// leaves. A scan reads each leaf from consecutive memory.
#[derive(Clone, Debug)]
pub(crate) struct NodeMap<T, const LEAF_LENGTH: usize = 16> {
    pages: Vec<Arc<Page<T, LEAF_LENGTH>>>,
    next_id: u32,
}

pub(crate) fn iter_ids(set: &RoaringBitmap) -> impl Iterator<Item = NodeId> {
    set.iter().map(NodeId)
}

/// Panics unless `indexes` are in ascending order.
pub(crate) fn collect_sorted(indexes: impl IntoIterator<Item = u32>) -> RoaringBitmap {
    RoaringBitmap::from_sorted_iter(indexes).expect("the node IDs are in ascending order")
}

impl<T, const LEAF_LENGTH: usize> NodeMap<T, LEAF_LENGTH> {
    /// Returns the index of the page, of the leaf in that page, and of the value in that leaf.
    fn split_index(node_id: NodeId) -> (usize, usize, usize) {
        let leaf_number = node_id.0 as usize / LEAF_LENGTH;
        (leaf_number / PAGE_LENGTH, leaf_number % PAGE_LENGTH, node_id.0 as usize % LEAF_LENGTH)
    }

    pub fn get(&self, node_id: NodeId) -> Option<&T> {
        let (page_index, leaf_index, offset) = Self::split_index(node_id);
        self.pages.get(page_index)?[leaf_index].as_ref()?[offset].as_ref()
    }

    /// Returns the ID after the highest one that was inserted.
    pub fn get_next_id(&self) -> NodeId {
        NodeId(self.next_id)
    }

    pub fn iter(&self) -> impl Iterator<Item = (NodeId, &T)> {
        let leaves = self.pages.iter().flat_map(|page| page.iter());
        let leaves = leaves.zip((0..self.next_id).step_by(LEAF_LENGTH));
        let leaves = leaves.filter_map(|(leaf, first_id)| Some((leaf.as_ref()?, first_id)));
        let slots = leaves.flat_map(|(leaf, first_id)| leaf.iter().zip(first_id..));
        slots.filter_map(|(slot, id)| Some((NodeId(id), slot.as_ref()?)))
    }

    pub fn keys(&self) -> impl Iterator<Item = NodeId> {
        self.iter().map(|(node_id, _)| node_id)
    }

    pub fn values(&self) -> impl Iterator<Item = &T> {
        self.iter().map(|(_, value)| value)
    }

    /// Encodes the table like one that has the result of `convert` for each value.
    pub fn serialize_with<'a, S: Serializer, Stored: Serialize>(
        &'a self,
        serializer: S,
        convert: impl Fn(NodeId, &'a T) -> Stored,
    ) -> Result<S::Ok, S::Error> {
        // The encoding needs the length first.
        let mut sequence = serializer.serialize_seq(Some(self.iter().count()))?;
        for (node_id, value) in self.iter() {
            sequence.serialize_element(&(node_id, convert(node_id, value)))?;
        }
        sequence.end()
    }
}

impl<T: Clone, const LEAF_LENGTH: usize> NodeMap<T, LEAF_LENGTH> {
    pub fn insert(&mut self, node_id: NodeId, value: T) {
        let (page_index, leaf_index, offset) = Self::split_index(node_id);
        let page_count = self.pages.len().max(page_index + 1);
        self.pages.resize_with(page_count, || Arc::new([const { None }; PAGE_LENGTH]));
        let leaf = Arc::make_mut(&mut self.pages[page_index])[leaf_index]
            .get_or_insert_with(|| Arc::new([const { None }; LEAF_LENGTH]));
        Arc::make_mut(leaf)[offset] = Some(value);
        self.next_id = self.next_id.max(node_id.0 + 1);
    }

    pub fn remove(&mut self, node_id: NodeId) -> Option<T> {
        self.get_slot_mut(node_id)?.take()
    }

    fn get_slot_mut(&mut self, node_id: NodeId) -> Option<&mut Option<T>> {
        let (page_index, leaf_index, offset) = Self::split_index(node_id);
        let leaf = Arc::make_mut(self.pages.get_mut(page_index)?)[leaf_index].as_mut()?;
        Some(&mut Arc::make_mut(leaf)[offset])
    }
}

impl<T, const LEAF_LENGTH: usize> Default for NodeMap<T, LEAF_LENGTH> {
    fn default() -> Self {
        Self { pages: Vec::new(), next_id: 0 }
    }
}

impl<T, const LEAF_LENGTH: usize> Index<NodeId> for NodeMap<T, LEAF_LENGTH> {
    type Output = T;

    fn index(&self, node_id: NodeId) -> &T {
        self.get(node_id).unwrap_or_else(|| panic!("node_id={node_id} is not in the table"))
    }
}

impl<T: Clone, const LEAF_LENGTH: usize> IndexMut<NodeId> for NodeMap<T, LEAF_LENGTH> {
    fn index_mut(&mut self, node_id: NodeId) -> &mut T {
        let value = self.get_slot_mut(node_id).and_then(Option::as_mut);
        value.unwrap_or_else(|| panic!("node_id={node_id} is not in the table"))
    }
}

impl<T: Clone, const LEAF_LENGTH: usize> FromIterator<(NodeId, T)> for NodeMap<T, LEAF_LENGTH> {
    fn from_iter<I: IntoIterator<Item = (NodeId, T)>>(entries: I) -> Self {
        let mut map = Self::default();
        entries.into_iter().for_each(|(node_id, value)| map.insert(node_id, value));
        map
    }
}

impl<T: Serialize, const LEAF_LENGTH: usize> Serialize for NodeMap<T, LEAF_LENGTH> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.serialize_with(serializer, |_, value| value)
    }
}

impl<'de, T: Clone + Deserialize<'de>, const LEAF_LENGTH: usize> Deserialize<'de>
    for NodeMap<T, LEAF_LENGTH>
{
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Vec::<(NodeId, T)>::deserialize(deserializer).map(Self::from_iter)
    }
}
