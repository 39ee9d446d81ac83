//! The deltas of one generation that differ from node to node.
//!
//! A step of a renumber or rotation sends each record edit to every peer of its node. The table
//! stores the edit once, and four bytes for each recipient. A replica builds a [`Delta`] only for
//! the nodes that it serves (`journal/transition-steps.md`).

use ceview_model::{Delta, NodeId, Operation};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::node_map::iter_ids;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct DeltaTable {
    operations: Vec<Operation>,
    /// Sorted by node ID. Each has the end of its part of `operation_indexes`.
    recipients: Vec<(NodeId, u32)>,
    operation_indexes: Vec<u32>,
}

impl DeltaTable {
    /// Groups `deliveries` by recipient with a counting sort, which keeps their order.
    pub fn new(operations: Vec<Operation>, deliveries: &[(NodeId, u32)]) -> Self {
        let id_limit = deliveries.iter().map(|(node_id, _)| node_id.0 + 1).max().unwrap_or(0);
        let mut cursors = vec![0_u32; id_limit as usize];
        deliveries.iter().for_each(|(node_id, _)| cursors[node_id.0 as usize] += 1);
        let (mut recipients, mut end) = (Vec::new(), 0);
        for (cursor, id) in cursors.iter_mut().zip(0..).filter(|(count, _)| **count > 0) {
            end += std::mem::replace(cursor, end);
            recipients.push((NodeId(id), end));
        }
        let mut operation_indexes = vec![0; deliveries.len()];
        for &(node_id, index) in deliveries {
            let cursor = &mut cursors[node_id.0 as usize];
            operation_indexes[*cursor as usize] = index;
            *cursor += 1;
        }
        Self { operations, recipients, operation_indexes }
    }

    pub fn operations(&self) -> &[Operation] {
        &self.operations
    }

    pub fn iter_recipients(&self) -> impl ExactSizeIterator<Item = NodeId> {
        self.recipients.iter().map(|&(node_id, _)| node_id)
    }

    /// Returns `None` unless `node_id` is a recipient.
    pub fn build_delta(&self, node_id: NodeId) -> Option<Delta> {
        let indexes = self.find_indexes(node_id)?.iter();
        Some(indexes.map(|&index| self.operations[index as usize].clone()).collect())
    }

    /// Returns the table of only those recipients that are in `nodes`.
    pub fn restrict_to(&self, nodes: &RoaringBitmap) -> Self {
        let (mut table, mut new_indexes) = (Self::default(), vec![None; self.operations.len()]);
        for (node_id, indexes) in
            iter_ids(nodes).filter_map(|id| Some((id, self.find_indexes(id)?)))
        {
            for &index in indexes {
                let new_index = new_indexes[index as usize].get_or_insert_with(|| {
                    table.operations.push(self.operations[index as usize].clone());
                    table.operations.len() as u32 - 1
                });
                table.operation_indexes.push(*new_index);
            }
            table.recipients.push((node_id, table.operation_indexes.len() as u32));
        }
        table
    }

    fn find_indexes(&self, node_id: NodeId) -> Option<&[u32]> {
        let index = self.recipients.binary_search_by_key(&node_id, |&(id, _)| id).ok()?;
        let start = index.checked_sub(1).map_or(0, |previous| self.recipients[previous].1);
        Some(&self.operation_indexes[start as usize..self.recipients[index].1 as usize])
    }
}
