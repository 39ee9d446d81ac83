//! Finds the nodes of a tag without reading any node.

use std::sync::Arc;

use ceview_model::{NodeId, NodeRecord};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct TagIndex(imbl::OrdMap<SmolStr, Arc<RoaringBitmap>>);

impl TagIndex {
    pub fn new<'a>(records: impl Iterator<Item = &'a NodeRecord>) -> Self {
        let mut index = Self::default();
        records.for_each(|record| index.insert(record));
        index
    }

    pub fn get(&self, tag: &str) -> Option<&RoaringBitmap> {
        self.0.get(tag).map(Arc::as_ref)
    }

    /// Iterates over the keys from `first` on, in ascending order.
    pub fn iter_from(
        &self,
        first: &SmolStr,
    ) -> impl Iterator<Item = (&SmolStr, &RoaringBitmap)> + use<'_> {
        self.0.range(first.clone()..).map(|(key, nodes)| (key, &**nodes))
    }

    pub fn insert(&mut self, record: &NodeRecord) {
        self.replace_tags(record.id, &[], &record.identity.tags);
    }

    pub fn remove(&mut self, record: &NodeRecord) {
        self.replace_tags(record.id, &record.identity.tags, &[]);
    }

    pub fn replace_tags(&mut self, node_id: NodeId, previous: &[SmolStr], tags: &[SmolStr]) {
        for tag in previous.iter().filter(|tag| !tags.contains(tag)) {
            let nodes = self.0.get_mut(tag).map(Arc::make_mut);
            if nodes.is_some_and(|nodes| nodes.remove(node_id.0) && nodes.is_empty()) {
                self.0.remove(tag);
            }
        }
        for tag in tags.iter().filter(|tag| !previous.contains(tag)) {
            Arc::make_mut(self.0.entry(tag.clone()).or_default()).insert(node_id.0);
        }
    }
}
