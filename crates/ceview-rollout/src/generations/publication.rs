//! What a new generation has for each node, in a form that any thread can read later (R3).

use ceview_model::{Delta, Head, NodeId};
use roaring::RoaringBitmap;
use triomphe::Arc;

use super::delta_table::DeltaTable;
use crate::Notice;
use crate::node_map::iter_ids;

/// A generation with its audience. It does not change when the state does.
#[derive(Clone, Debug)]
pub struct Publication {
    pub(super) head: Head,
    pub(super) has_key_steps: bool,
    /// One for each of `classes`.
    pub(super) deltas: Vec<Delta>,
    pub(super) classes: Arc<Vec<RoaringBitmap>>,
    pub(super) table: Arc<DeltaTable>,
    /// The active nodes that have a delta of their own in `table`.
    pub(super) table_nodes: RoaringBitmap,
}

impl Publication {
    /// Iterates over the deltas that nodes share, in the order in which they are to be sent.
    pub fn iter_classes(&self) -> impl Iterator<Item = (&Delta, &RoaringBitmap)> {
        self.deltas.iter().zip(self.classes.iter())
    }

    /// Iterates over the notices for the nodes that `select_nodes` keeps of each part of the audience,
    /// in the order in which they are to be sent. The other nodes cost nothing.
    pub fn iter_notices(
        &self,
        select_nodes: impl Fn(&RoaringBitmap) -> RoaringBitmap,
    ) -> impl Iterator<Item = (NodeId, Notice)> {
        let individual = select_nodes(&self.table_nodes).into_iter().map(NodeId);
        let individual = individual.filter_map(|id| Some((id, self.table.build_delta(id)?)));
        let shared = self.iter_classes().flat_map(move |(delta, nodes)| {
            select_nodes(nodes).into_iter().map(|index| (NodeId(index), delta.clone()))
        });
        let Self { head, has_key_steps, .. } = *self;
        (shared.chain(individual))
            .map(move |(node_id, delta)| (node_id, Notice::Delta { head, delta, has_key_steps }))
    }

    /// Iterates over the audience, with the index of each node's delta.
    pub(super) fn iter_delta_indexes(&self) -> impl Iterator<Item = (NodeId, u32)> {
        let parts = self.classes.iter().zip(0..).chain([(&self.table_nodes, super::TABLE_INDEX)]);
        parts.flat_map(|(nodes, index)| iter_ids(nodes).map(move |node_id| (node_id, index)))
    }
}
