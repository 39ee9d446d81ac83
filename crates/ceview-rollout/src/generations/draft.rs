//! The content of a generation while it is being built.

use std::sync::Arc;

use ceview_model::encoding::Encoding;
use ceview_model::{Delta, Keys, NodeId, Operation};
use foldhash::HashMap;
use roaring::RoaringBitmap;
use serde::Serialize;

use super::delta_table::DeltaTable;
use super::step::Step;
use crate::membership::Members;
use crate::node_map::{collect_sorted, iter_ids};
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
    shared: Vec<(Delta, RoaringBitmap)>,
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

    /// Estimates what the record edits of a step take on the wire, for all recipients together.
    pub fn estimate_step_bytes(&self) -> u64 {
        let edit_bytes = match self.operations.first() {
            Some(Operation::SetKeys(_, keys)) if matches!(**keys, Keys::Accepting { .. }) => 37,
            Some(Operation::SetAddresses(..)) => 14,
            _ => 5,
        };
        edit_bytes * self.step.as_ref().map_or(0, Step::count_deliveries) as u64
    }

    pub fn is_empty(&self) -> bool {
        self.content.is_empty()
    }

    pub fn send(&mut self, node_id: NodeId, operation: Operation) {
        self.add_to_hash(&(node_id, &operation));
        let index = self.store_operation(operation);
        self.deliveries.push((node_id, index));
    }

    /// Stores `operation` for [`Self::send_stored`], and returns its index.
    pub fn store_hashed(&mut self, operation: Operation) -> u32 {
        self.add_to_hash(&operation);
        self.store_operation(operation)
    }

    /// Like [`Self::send`], but many nodes can get the operation at `index` for four bytes each.
    pub fn send_stored(&mut self, node_id: NodeId, index: u32) {
        self.content.extend_from_slice([node_id.0, index].map(u32::to_le_bytes).as_flattened());
        self.deliveries.push((node_id, index));
    }

    /// Sends one allocation to all of `node_ids`. A node may be in only one such group.
    pub fn send_shared(&mut self, node_ids: Vec<NodeId>, operation: Operation) {
        self.add_to_hash(&(&node_ids, &operation));
        self.send_unhashed(node_ids.iter().map(|id| id.0).collect(), [operation].into());
    }

    /// Like [`Self::send_shared`], for a `delta` that follows from what the hash already covers.
    pub fn send_unhashed(&mut self, nodes: RoaringBitmap, delta: Delta) {
        if !delta.is_empty() {
            self.shared.push((delta, nodes));
        }
    }

    /// Sends each of `edits` after what its nodes share so far. A node may be in only one of them.
    pub fn append_rule_edits(&mut self, edits: crate::stages::RuleEdits) {
        if edits.is_empty() {
            return;
        }
        let mut edit_indexes = HashMap::default();
        for (index, (edit, nodes)) in edits.iter().enumerate() {
            self.add_to_hash(&(&**edit, Vec::from_iter(nodes)));
            edit_indexes.extend(nodes.iter().map(|node| (node, index)));
        }
        let mut remaining: RoaringBitmap = roaring::MultiOps::union(edits.iter().map(|it| &it.1));
        let mut groups = std::collections::BTreeMap::<_, RoaringBitmap>::new();
        for (group, (_, nodes)) in self.shared.iter_mut().enumerate() {
            let common = &*nodes & &remaining;
            (*nodes, remaining) = (&*nodes - &common, remaining - &common);
            common.iter().for_each(|it| {
                _ = groups.entry((Some(group), edit_indexes[&it])).or_default().insert(it)
            });
        }
        remaining
            .iter()
            .for_each(|it| _ = groups.entry((None, edit_indexes[&it])).or_default().insert(it));
        for ((group, index), nodes) in groups {
            let earlier = group.iter().flat_map(|&group| self.shared[group].0.iter().cloned());
            let delta = earlier.chain([Operation::EditRules(edits[index].0.clone())]).collect();
            self.shared.push((delta, nodes));
        }
        self.shared.retain(|(_, nodes)| !nodes.is_empty());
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

    /// Returns whether the draft is a wave of a rotation: apart from requests for keys, it only takes
    /// the keys of records in `members` to their next step.
    pub fn has_only_key_steps(&self, members: &Members) -> bool {
        let is_step = |operation: &Operation| match operation {
            Operation::SetKeys(node_id, keys) => {
                members[*node_id].record.keys.apply_step(&keys.to_step()) == Some(**keys)
            }
            _ => false,
        };
        let is_request = |operation: &&Operation| matches!(operation, Operation::SetKeyRequest(_));
        let request_count = self.operations.iter().filter(is_request).count();
        self.shared.is_empty()
            && !self.record_edits.is_empty()
            && self.record_edits.len() + request_count == self.operations.len()
            && self.iter_record_edits().all(is_step)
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
    pub(super) fn into_deltas(mut self) -> (Vec<(Delta, RoaringBitmap)>, DeltaTable) {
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
        let flags = is_individual.iter().zip(0..).take_while(|_| !groups.is_empty());
        let individual = collect_sorted(flags.filter(|it| *it.0).map(|it| it.1));
        for (delta, nodes) in &mut groups {
            let merged = &*nodes & &individual;
            *nodes -= &merged;
            for operation in delta.iter().filter(|_| !merged.is_empty()) {
                let mut store = || self.store_operation(operation.clone());
                // Many groups can share one large edit, which a snapshot must hold only once.
                let index = match operation {
                    Operation::EditRules(edit) => {
                        *edit_indexes.entry(Arc::as_ptr(edit)).or_insert_with(store)
                    }
                    _ => store(),
                };
                self.deliveries.extend(iter_ids(&merged).map(|node_id| (node_id, index)));
            }
        }
        (groups, DeltaTable::new(self.operations, self.step, &self.deliveries, &is_individual))
    }
}

#[cfg(test)]
mod tests {
    use ceview_model::Generation;

    use super::*;

    const NODE_COUNT: u32 = 70;

    /// Each of `bytes` decides whether one pair is peered, and whether that peering is dropped.
    fn build_peerings(bytes: &[u8], threshold: u8) -> Peerings {
        let mut peerings = Peerings::default();
        (0..NODE_COUNT).for_each(|id| peerings.insert_node(NodeId(id)));
        // Node 0 is deleted, and node 1 has no peer.
        peerings.delete_node(NodeId(0));
        let pairs =
            (2..NODE_COUNT).flat_map(|id| (2..id).map(move |peer| (NodeId(id), NodeId(peer))));
        for ((first, second), &byte) in pairs.zip(bytes).filter(|it| *it.1 < threshold) {
            peerings.add(first, second, Generation(1));
            if byte % 8 == 0 {
                peerings.draft_drop(
                    &mut Draft::default(),
                    first,
                    second,
                    Generation(2),
                    Operation::RemovePeer,
                );
            }
        }
        peerings
    }

    /// Returns what is hashed, what each node receives, and what a snapshot stores.
    fn describe_draft(mut draft: Draft) -> impl PartialEq + std::fmt::Debug {
        draft.send(NodeId(5), Operation::RemovePeer(NodeId(6)));
        draft.send_shared(Vec::from_iter((1..9).map(NodeId)), Operation::SetKeyRequest(None));
        let edits = Vec::from_iter(draft.iter_record_edits().cloned());
        let (content, (groups, table)) = (draft.content.clone(), draft.into_deltas());
        let deltas = Vec::from_iter((0..=NODE_COUNT).map(|id| table.build_delta(NodeId(id))));
        let restricted = table.restrict_to(&(0..NODE_COUNT).step_by(3).collect());
        (edits, content, groups, deltas, Encoding::V2.encode(&(table, restricted)))
    }

    #[test]
    fn a_step_equals_its_operations_sent_one_by_one() {
        let mut derived_count = 0;
        for seed in 0..200_u32 {
            let mut bytes = [0; 4096];
            blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof().fill(&mut bytes);
            let peerings = build_peerings(&bytes[128..], bytes[126] / 2);
            let owners = (1..NODE_COUNT).filter(|&id| bytes[id as usize] <= bytes[127]).collect();
            let build_operations = |id| {
                [Operation::SetCutOff(id, true), Operation::SetKeyRequest(Some(Generation(3)))]
            };
            let mut expected = Draft::default();
            for owner in iter_ids(&owners) {
                let [edit, other] = build_operations(owner);
                expected.edit_record(&peerings, edit);
                expected.send(owner, other);
            }
            let actual = Draft::from_step(&peerings, &owners, build_operations);
            derived_count += actual.step.iter().filter(|step| !step.is_small()).count();
            assert_eq!(describe_draft(actual), describe_draft(expected), "seed={seed}");
        }
        assert!((50..150).contains(&derived_count), "derived_count={derived_count}");
    }
}
