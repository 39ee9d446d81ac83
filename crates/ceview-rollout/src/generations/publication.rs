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

    /// Iterates over the nodes that `select_nodes` keeps of each part of the audience, in the order in
    /// which they are to be served. Each has its delta, if it shares one. The other nodes cost nothing.
    pub fn iter_recipients(
        &self,
        select_nodes: impl Fn(&RoaringBitmap) -> RoaringBitmap,
    ) -> impl Iterator<Item = (NodeId, Option<&Delta>)> {
        let individual = select_nodes(&self.table_nodes).into_iter().map(|it| (NodeId(it), None));
        let shared = self.iter_classes().flat_map(move |(delta, nodes)| {
            select_nodes(nodes).into_iter().map(move |index| (NodeId(index), Some(delta)))
        });
        shared.chain(individual)
    }

    /// Builds the notice for a result of [`Self::iter_recipients`].
    pub fn build_notice(&self, node_id: NodeId, shared: Option<Delta>) -> Option<Notice> {
        let delta = shared.or_else(|| self.table.build_delta(node_id))?;
        Some(Notice::Delta { head: self.head, delta, has_key_steps: self.has_key_steps })
    }

    /// Iterates over the notices of [`Self::iter_recipients`].
    pub fn iter_notices(
        &self,
        select_nodes: impl Fn(&RoaringBitmap) -> RoaringBitmap,
    ) -> impl Iterator<Item = (NodeId, Notice)> {
        (self.iter_recipients(select_nodes))
            .filter_map(|(id, shared)| Some((id, self.build_notice(id, shared.cloned())?)))
    }

    /// Iterates over the audience, with the index of each node's delta.
    pub(super) fn iter_delta_indexes(&self) -> impl Iterator<Item = (NodeId, u32)> {
        let parts = self.classes.iter().zip(0..).chain([(&self.table_nodes, super::TABLE_INDEX)]);
        parts.flat_map(|(nodes, index)| iter_ids(nodes).map(move |node_id| (node_id, index)))
    }
}
