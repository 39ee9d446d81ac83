//! Finds the nodes of a tag without reading any node.

use std::sync::Arc;

use ceview_model::NodeRecord;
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

    pub fn insert(&mut self, record: &NodeRecord) {
        for tag in &record.identity.tags {
            Arc::make_mut(self.0.entry(tag.clone()).or_default()).insert(record.id.0);
        }
    }

    pub fn remove(&mut self, record: &NodeRecord) {
        for tag in &record.identity.tags {
            let nodes = self.0.get_mut(tag).map(Arc::make_mut);
            if nodes.is_some_and(|nodes| nodes.remove(record.id.0) && nodes.is_empty()) {
                self.0.remove(tag);
            }
        }
    }
}
