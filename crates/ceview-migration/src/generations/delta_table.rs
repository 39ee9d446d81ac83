//! The deltas of one generation that differ from node to node.
//!
//! A step of a renumber or rotation sends each record edit to every peer of its node. The table
//! stores the edit once, and at most four bytes for each recipient. A replica builds a [`Delta`] only
//! for the nodes that it serves (`journal/transition-steps.md`).

use crate::model::{NodeId, Operation};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize, Serializer};

use super::step::Step;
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
        let mut cursors = vec![0_u32; is_recipient.len()];
        iter_deliveries().for_each(|(NodeId(id), _)| {
            if cursors.len() <= id as usize {
                cursors.resize(id as usize + 1, 0);
            }
            cursors[id as usize] += 1;
        });
        let (mut recipients, mut end) = (Vec::new(), 0);
        for (cursor, id) in cursors.iter_mut().zip(0..) {
            if *cursor > 0 || is_recipient.get(id as usize) == Some(&true) {
                end += std::mem::replace(cursor, end);
                recipients.push((NodeId(id), end));
            }
        }
        let mut operation_indexes = vec![0; end as usize];
        iter_deliveries().for_each(|(node_id, index)| {
            let cursor = &mut cursors[node_id.0 as usize];
            operation_indexes[*cursor as usize] = index;
            *cursor += 1;
        });
        Self { recipients, operation_indexes, ..Self::default() }
    }

    pub fn iter_recipients(&self) -> impl ExactSizeIterator<Item = NodeId> {
        self.recipients.iter().map(|&(node_id, _)| node_id)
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
