//! The content of a generation while it is being built.

use std::sync::Arc;

use crate::model::{Delta, NodeId, Operation};
use ceview_model::encoding::Encoding;
use foldhash::HashMap;
use roaring::RoaringBitmap;
use serde::Serialize;

use super::delta_table::DeltaTable;
use super::step::Step;
use crate::node_map::iter_ids;
use crate::peering::Peerings;

/// The content of the next generation.
#[derive(Default)]
pub(crate) struct Draft {
    operations: Vec<Operation>,
    /// Delivers the first operations.
    step: Option<Step>,
    /// Each recipient of another operation, with the operation's index.
    deliveries: Vec<(NodeId, u32)>,
    /// The indexes of the operations that edit a record.
    record_edits: Vec<u32>,
    shared: Vec<(Delta, Vec<NodeId>)>,
    /// What the history hash covers: each operation once, however many nodes receive it.
    pub(super) content: Vec<u8>,
}

impl Draft {
    /// Starts with a step of a transition. Of the operations that `build_operations` returns for each
    /// of `owners`, the first is as for [`Self::edit_record`] and the others as for [`Self::send`].
    pub fn from_step<const COUNT: usize>(
        peerings: &Peerings,
        owners: &RoaringBitmap,
        mut build_operations: impl FnMut(NodeId) -> [Operation; COUNT],
    ) -> Self {
        let mut draft =
            Self { step: Some(Step::new(peerings, owners, COUNT as u32)), ..Self::default() };
        draft.operations.reserve(owners.len() as usize * COUNT);
        for owner in iter_ids(owners) {
            let operations = build_operations(owner);
            draft.add_to_hash(&operations[0]);
            operations[1..].iter().for_each(|operation| draft.add_to_hash(&(owner, operation)));
            draft.record_edits.push(draft.operations.len() as u32);
            draft.operations.extend(operations);
        }
        draft
    }

    pub fn is_empty(&self) -> bool {
        self.content.is_empty()
    }

    pub fn send(&mut self, node_id: NodeId, operation: Operation) {
        self.add_to_hash(&(node_id, &operation));
        let index = self.store_operation(operation);
        self.deliveries.push((node_id, index));
    }

    /// Sends one allocation to all of `node_ids`. A node may be in only one such group.
    pub fn send_shared(&mut self, node_ids: Vec<NodeId>, operation: Operation) {
        self.add_to_hash(&(&node_ids, &operation));
        self.send_unhashed(node_ids, [operation].into());
    }

    /// Like [`Self::send_shared`], for a `delta` that follows from what the hash already covers.
    pub fn send_unhashed(&mut self, node_ids: Vec<NodeId>, delta: Delta) {
        if !delta.is_empty() {
            self.shared.push((delta, node_ids));
        }
    }

    /// Edits a node's record when the draft is published, and sends the edit to that node and its
    /// peers.
    pub fn edit_record(&mut self, peerings: &Peerings, operation: Operation) {
        let node_id = operation.get_node_id().expect("a record edit names its node");
        self.add_to_hash(&operation);
        let index = self.store_operation(operation);
        self.record_edits.push(index);
        let recipients = peerings.iter_peers(node_id).chain([node_id]);
        self.deliveries.extend(recipients.map(|recipient| (recipient, index)));
    }

    pub fn iter_record_edits(&self) -> impl Iterator<Item = &Operation> {
        self.record_edits.iter().map(|&index| &self.operations[index as usize])
    }

    /// Makes the history hash depend on `value`.
    pub fn add_to_hash(&mut self, value: &impl Serialize) {
        // This encoding omits added fields, so every release computes the same hash.
        Encoding::V1.encode_into(value, &mut self.content);
    }

    /// Stores `operation` once, and returns the index by which recipients refer to it.
    fn store_operation(&mut self, operation: Operation) -> u32 {
        self.operations.push(operation);
        self.operations.len() as u32 - 1
    }

    /// Returns the deltas that several nodes share, and those of the other recipients. Their order
    /// is the same on every replica.
    pub(super) fn into_deltas(mut self) -> (Vec<(Delta, Vec<NodeId>)>, DeltaTable) {
        if let Some(step) = self.step.take_if(|step| step.is_small()) {
            let later_deliveries = std::mem::take(&mut self.deliveries);
            step.iter_deliveries().for_each(|delivery| self.deliveries.push(delivery));
            self.deliveries.extend(later_deliveries);
        }
        let mut is_individual = self.step.as_ref().map(Step::flag_recipients).unwrap_or_default();
        for &(NodeId(id), _) in self.deliveries.iter().take_while(|_| !self.shared.is_empty()) {
            is_individual.resize(is_individual.len().max(id as usize + 1), false);
            is_individual[id as usize] = true;
        }
        let (mut groups, mut edit_indexes) = (std::mem::take(&mut self.shared), HashMap::default());
        for (delta, node_ids) in &mut groups {
            let merged =
                node_ids.extract_if(.., |id| is_individual.get(id.0 as usize) == Some(&true));
            let merged = Vec::from_iter(merged);
            for operation in delta.iter().filter(|_| !merged.is_empty()) {
                let mut store = || self.store_operation(operation.clone());
                // Many groups can share one large edit, which a snapshot must hold only once.
                let index = match operation {
                    Operation::EditRules(edit) => {
                        *edit_indexes.entry(Arc::as_ptr(edit)).or_insert_with(store)
                    }
                    _ => store(),
                };
                self.deliveries.extend(merged.iter().map(|&node_id| (node_id, index)));
            }
        }
        (groups, DeltaTable::new(self.operations, self.step, &self.deliveries, &is_individual))
    }
}
