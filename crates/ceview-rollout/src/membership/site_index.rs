//! Finds the nodes of a site without reading any node.

use std::sync::LazyLock;

use ceview_model::NodeId;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use super::{Members, TagIndex};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct SiteIndex(TagIndex);

impl SiteIndex {
    pub fn new(members: &Members) -> Self {
        let mut index = Self::default();
        for node in members.iter_all() {
            index.move_node(node.id(), &None, &node.record.identity.site);
        }
        index
    }

    pub fn move_node(&mut self, node_id: NodeId, from: &Option<SmolStr>, to: &Option<SmolStr>) {
        self.0.replace_tags(node_id, from.as_slice(), to.as_slice());
    }
}

impl Members {
    /// Returns the nodes of `site`, removed ones included.
    pub fn get_site_nodes(&self, site: &str) -> &RoaringBitmap {
        static EMPTY: LazyLock<RoaringBitmap> = LazyLock::new(RoaringBitmap::new);
        self.by_site.0.get(site).unwrap_or(&EMPTY)
    }

    /// Iterates over the sites from `first` on in name order, with [`Self::get_site_nodes`].
    pub fn iter_sites_from(
        &self,
        first: &SmolStr,
    ) -> impl Iterator<Item = (&SmolStr, &RoaringBitmap)> + use<'_> {
        self.by_site.0.iter_from(first)
    }

    pub fn share_site(&self, first: NodeId, second: NodeId) -> bool {
        self[first].record.identity.shares_site(&self[second].record.identity)
    }
}
