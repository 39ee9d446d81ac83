//! The deltas of one generation that differ from node to node.
//!
//! A step of a renumber or rotation sends each record edit to every peer of its node. The table
//! stores the edit once, and at most four bytes for each recipient. A replica builds a [`Delta`] only
//! for the nodes that it serves (`journal/transition-steps.md`).

use ceview_model::{Delta, NodeId, Operation};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize, Serializer};

use super::step::Step;
use crate::node_bits::NodeBits;
use crate::node_map::iter_ids;

#[derive(Clone, Debug, Default, Deserialize)]
pub(super) struct DeltaTable {
    operations: Vec<Operation>,
    /// Sorted by node ID. Each has the end of its part of `operation_indexes`.
    recipients: Vec<(NodeId, u32)>,
    operation_indexes: Vec<u32>,
    /// Delivers further operations, before those of `operation_indexes`.
    #[serde(skip)]
    step: Option<Step>,
}

impl DeltaTable {
    /// Each of `deliveries` is a recipient and the index of an operation. `is_recipient` is indexed
    /// by node ID, and flags at least the recipients of `step`.
    pub fn new(
        operations: Vec<Operation>,
        step: Option<Step>,
        deliveries: &[(NodeId, u32)],
        is_recipient: &[bool],
    ) -> Self {
        let iter_deliveries = || deliveries.iter().copied();
        Self { operations, step, ..Self::index_deliveries(iter_deliveries, is_recipient) }
    }

    /// Groups deliveries by recipient with a counting sort, which keeps their order. A node with a
    /// flag in `is_recipient` is listed also without any.
    fn index_deliveries<I: Iterator<Item = (NodeId, u32)>>(
        iter_deliveries: impl Fn() -> I,
        is_recipient: &[bool],
    ) -> Self {
        let flagged = (0..).zip(is_recipient).filter(|it| *it.1).map(|(id, _)| NodeId(id));
        let nodes = NodeBits::from_iter(iter_deliveries().map(|it| it.0).chain(flagged));
        // Each end is first the count of the recipient's deliveries, and then its cursor.
        let mut recipients = Vec::from_iter(nodes.iter().map(|node_id| (node_id, 0_u32)));
        let ranks = nodes.into_ranks();
        let get_rank = |node_id| ranks.find_rank(node_id).expect("it is a recipient") as usize;
        iter_deliveries().for_each(|(node_id, _)| recipients[get_rank(node_id)].1 += 1);
        let mut end = 0;
        recipients.iter_mut().for_each(|(_, cursor)| end += std::mem::replace(cursor, end));
        let mut operation_indexes = vec![0; end as usize];
        iter_deliveries().for_each(|(node_id, index)| {
            let (_, cursor) = &mut recipients[get_rank(node_id)];
            operation_indexes[*cursor as usize] = index;
            *cursor += 1;
        });
        Self { recipients, operation_indexes, ..Self::default() }
    }

    pub fn operations(&self) -> &[Operation] {
        &self.operations
    }

    pub fn iter_recipients(&self) -> impl ExactSizeIterator<Item = NodeId> {
        self.recipients.iter().map(|&(node_id, _)| node_id)
    }

    /// Returns `None` unless `node_id` is a recipient.
    pub fn build_delta(&self, node_id: NodeId) -> Option<Delta> {
        let indexes = self.list_indexes(node_id)?.into_iter();
        Some(indexes.map(|index| self.operations[index as usize].clone()).collect())
    }

    /// Returns the table of only those recipients that are in `nodes`.
    pub fn restrict_to(&self, nodes: &RoaringBitmap) -> Self {
        let (mut table, mut new_indexes) = (Self::default(), vec![None; self.operations.len()]);
        for (node_id, indexes) in
            iter_ids(nodes).filter_map(|id| Some((id, self.list_indexes(id)?)))
        {
            for index in indexes {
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

    fn list_indexes(&self, node_id: NodeId) -> Option<Vec<u32>> {
        let index = self.recipients.binary_search_by_key(&node_id, |&(id, _)| id).ok()?;
        let mut indexes = self.step.as_ref().map(|it| it.list_indexes(node_id)).unwrap_or_default();
        indexes.extend(self.get_stored_indexes(index));
        Some(indexes)
    }

    fn get_stored_indexes(&self, recipient_index: usize) -> &[u32] {
        let start =
            recipient_index.checked_sub(1).map_or(0, |previous| self.recipients[previous].1);
        &self.operation_indexes[start as usize..self.recipients[recipient_index].1 as usize]
    }
}

/// A snapshot lists the deliveries of a step, because it has only the current peerings.
impl Serialize for DeltaTable {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        #[derive(Serialize)]
        struct StoredTable<'a> {
            operations: &'a [Operation],
            recipients: &'a [(NodeId, u32)],
            operation_indexes: &'a [u32],
        }
        let iter_stored = || {
            self.iter_recipients().enumerate().flat_map(|(index, node_id)| {
                self.get_stored_indexes(index).iter().map(move |&it| (node_id, it))
            })
        };
        let expanded = (self.step.as_ref()).map(|step| {
            Self::index_deliveries(|| step.iter_deliveries().chain(iter_stored()), &[])
        });
        let Self { recipients, operation_indexes, .. } = expanded.as_ref().unwrap_or(self);
        StoredTable { operations: &self.operations, recipients, operation_indexes }
            .serialize(serializer)
    }
}
