//! One generation, from its emission until its whole audience has stored it.

use ceview_model::{Delta, NodeId};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use triomphe::Arc;

use super::delta_table::DeltaTable;
use crate::ClusterTime;

/// The index of a delta that is in the generation's table.
pub(super) const TABLE_INDEX: u32 = u32::MAX;
/// The deltas are compacted once they have this many recipients for each that still needs them.
const COMPACTION_RATIO: u64 = 8;
/// Up to this many nodes, a lookup for each one is faster than a merge of two bitmaps.
const MAX_LOOKUP_COUNT: u64 = 32;

/// A generation that part of its audience has not stored.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct PendingGeneration {
    pub emitted_at: ClusterTime,
    /// The nodes that have not acknowledged it.
    pub nodes: RoaringBitmap,
    /// The delta of each class, with the number of backlogs that refer to it. It is freed at zero.
    pub deltas: Vec<Option<(Delta, u32)>>,
    #[serde(with = "ceview_model::encoding::added")]
    pub table: Arc<DeltaTable>,
    /// The nodes that have acknowledged it, and replay it if they restart.
    #[serde(with = "ceview_model::encoding::added")]
    pub unstored_nodes: RoaringBitmap,
    /// Set for a wide generation, which is in no backlog: the nodes of each of `deltas`, as of the
    /// emission or the last compaction.
    #[serde(with = "ceview_model::encoding::added")]
    pub classes: Option<Arc<Vec<RoaringBitmap>>>,
}

/// Returns the nodes of `subset` that are in `nodes`.
fn intersect_sets(nodes: &RoaringBitmap, subset: &RoaringBitmap) -> RoaringBitmap {
    match subset.len() {
        ..=MAX_LOOKUP_COUNT => subset.iter().filter(|&index| nodes.contains(index)).collect(),
        _ => nodes & subset,
    }
}

pub(super) fn subtract_set(nodes: &mut RoaringBitmap, subset: &RoaringBitmap) {
    match subset.len() {
        ..=MAX_LOOKUP_COUNT => subset.iter().for_each(|index| _ = nodes.remove(index)),
        _ => *nodes -= subset,
    }
}

pub(super) fn add_set(nodes: &mut RoaringBitmap, subset: &RoaringBitmap) {
    match subset.len() {
        ..=MAX_LOOKUP_COUNT => subset.iter().for_each(|index| _ = nodes.insert(index)),
        _ => *nodes |= subset,
    }
}

impl PendingGeneration {
    pub fn is_needed_by(&self, node_id: NodeId) -> bool {
        self.nodes.contains(node_id.0) || self.unstored_nodes.contains(node_id.0)
    }

    fn is_needed_by_any(&self, nodes: &RoaringBitmap) -> bool {
        !(self.nodes.is_disjoint(nodes) && self.unstored_nodes.is_disjoint(nodes))
    }

    pub fn count_remaining_nodes(&self) -> u64 {
        self.nodes.len() + self.unstored_nodes.len()
    }

    /// Returns the index of the delta that a wide generation has for `node_id`.
    pub fn find_delta_index(&self, node_id: NodeId) -> u32 {
        let mut classes = self.classes.iter().flat_map(|classes| classes.iter());
        classes.position(|nodes| nodes.contains(node_id.0)).map_or(TABLE_INDEX, |it| it as u32)
    }

    pub fn get_delta(&self, node_id: NodeId, index: u32) -> Option<Delta> {
        match index {
            TABLE_INDEX => self.table.build_delta(node_id),
            _ => Some(self.deltas.get(index as usize)?.as_ref()?.0.clone()),
        }
    }

    /// Iterates over the deltas of the classes in which a node has not stored the generation.
    pub fn iter_class_deltas(&self) -> impl Iterator<Item = &Delta> {
        let is_needed =
            |index: usize| self.classes.as_ref().is_none_or(|it| self.is_needed_by_any(&it[index]));
        let deltas = self.deltas.iter().enumerate().filter(move |&(index, _)| is_needed(index));
        deltas.filter_map(|(_, delta)| Some(&delta.as_ref()?.0))
    }

    /// Records that a backlog no longer refers to the delta at `index`.
    pub fn release_delta(&mut self, index: u32) {
        if index != TABLE_INDEX {
            self.deltas[index as usize].take_if(|(_, node_count)| {
                *node_count -= 1;
                *node_count == 0
            });
        }
    }

    /// Records that `nodes` have acknowledged the generation, which need not affect them all.
    pub fn mark_acked(&mut self, nodes: &RoaringBitmap) {
        let acked = intersect_sets(&self.nodes, nodes);
        subtract_set(&mut self.nodes, &acked);
        add_set(&mut self.unstored_nodes, &acked);
    }

    /// Records that `nodes` have stored the generation, which need not affect them all.
    pub fn mark_stored(&mut self, nodes: &RoaringBitmap) {
        subtract_set(&mut self.nodes, nodes);
        subtract_set(&mut self.unstored_nodes, nodes);
    }

    pub fn is_compactable(&self) -> bool {
        let class_counts = self.classes.iter().flat_map(|_| self.deltas.iter().flatten());
        let recipient_count = self.table.iter_recipients().len() as u64
            + class_counts.map(|&(_, node_count)| u64::from(node_count)).sum::<u64>();
        self.count_remaining_nodes() * COMPACTION_RATIO <= recipient_count
    }

    /// Frees what only the nodes that have stored the generation needed.
    pub fn compact(&mut self) {
        let remaining = &self.nodes | &self.unstored_nodes;
        self.table = Arc::new(self.table.restrict_to(&remaining));
        let Some(classes) = &mut self.classes else { return };
        let entries = std::mem::take(&mut self.deltas).into_iter().flatten().zip(classes.iter());
        let entries = entries.map(|((delta, _), nodes)| (delta, nodes & &remaining));
        let entries = entries.filter(|(_, nodes)| !nodes.is_empty());
        let (deltas, nodes) =
            entries.map(|(delta, nodes)| (Some((delta, nodes.len() as u32)), nodes)).unzip();
        (self.deltas, *classes) = (deltas, Arc::new(nodes));
    }
}
