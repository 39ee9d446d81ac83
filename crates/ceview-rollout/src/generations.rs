//! Builds generations, and keeps each one until its whole audience has acknowledged it (R3, R4).

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use ceview_model::{Delta, Generation, Head, HistoryHash, NodeId, NodeView, Operation, Update};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};

use crate::{ClusterTime, Mesh, Notice, Observer};

type Recipients = SmallVec<[NodeId; 2]>;

/// The content of the next generation.
#[derive(Default)]
pub(crate) struct Draft {
    operations: Vec<Operation>,
    /// Each recipient of an operation, with the operation's index.
    deliveries: Vec<(NodeId, u32)>,
    shared: Vec<(Operation, Vec<NodeId>)>,
    /// What the history hash covers: each operation once, however many nodes receive it.
    content: Vec<u8>,
}

impl Draft {
    pub fn is_empty(&self) -> bool {
        self.content.is_empty()
    }

    pub fn send(&mut self, node_id: NodeId, operation: Operation) {
        self.record(&(node_id, &operation));
        let index = self.store(operation);
        self.deliveries.push((node_id, index));
    }

    /// Sends one allocation to all of `node_ids`. A node may be in only one such group.
    pub fn send_shared(&mut self, node_ids: Vec<NodeId>, operation: Operation) {
        self.record(&(&node_ids, &operation));
        self.shared.push((operation, node_ids));
    }

    /// Makes the history hash depend on `value`.
    pub fn record(&mut self, value: &impl Serialize) {
        postcard::to_extend(value, &mut self.content).expect("encoding to memory cannot fail");
    }

    /// Stores `operation` once, and returns the index by which recipients refer to it.
    fn store(&mut self, operation: Operation) -> u32 {
        self.operations.push(operation);
        self.operations.len() as u32 - 1
    }

    /// Groups the recipients by delta, in an order that is the same on every replica. A delta is
    /// built only when the iterator reaches it, so the first nodes need not wait for the last.
    fn into_groups(mut self) -> impl Iterator<Item = (Delta, Recipients)> {
        let mut is_individual = Vec::new();
        for &(NodeId(id), _) in self.deliveries.iter().take_while(|_| !self.shared.is_empty()) {
            is_individual.resize(is_individual.len().max(id as usize + 1), false);
            is_individual[id as usize] = true;
        }
        let mut groups = Vec::new();
        for (operation, mut node_ids) in std::mem::take(&mut self.shared) {
            let index = self.store(operation.clone());
            let merged =
                node_ids.extract_if(.., |id| is_individual.get(id.0 as usize) == Some(&true));
            self.deliveries.extend(merged.map(|node_id| (node_id, index)));
            groups.push((Delta::from([operation]), node_ids.into()));
        }
        // The sort is stable, so each recipient's operations stay in order.
        radsort::sort_by_key(&mut self.deliveries, |&(node_id, _)| node_id.0);
        let mut start = 0;
        groups.into_iter().chain(std::iter::from_fn(move || {
            let chunk =
                self.deliveries[start..].chunk_by(|first, second| first.0 == second.0).next()?;
            start += chunk.len();
            let delta = chunk.iter().map(|&(_, index)| self.operations[index as usize].clone());
            Some((delta.collect(), smallvec![chunk[0].0]))
        }))
    }
}

/// A generation that part of its audience has not acknowledged.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct PendingGeneration {
    emitted_at: ClusterTime,
    nodes: RoaringBitmap,
    /// Each distinct delta with the number of nodes that still need it. It is freed at zero.
    deltas: Vec<Option<(Delta, u32)>>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct GenerationLog {
    head: Head,
    /// The hashes of the generations just before the head, back to the oldest that a node is at.
    previous_hashes: imbl::Vector<HistoryHash>,
    pending: BTreeMap<Generation, Arc<PendingGeneration>>,
}

impl GenerationLog {
    pub fn head(&self) -> Head {
        self.head
    }

    pub fn get_next_generation(&self) -> Generation {
        Generation(self.head.generation.0 + 1)
    }

    pub fn set_epoch(&mut self, epoch: u64) {
        self.head.epoch = epoch;
    }

    pub fn get_hash(&self, generation: Generation) -> Option<HistoryHash> {
        match self.head.generation.0.checked_sub(generation.0)? as usize {
            0 => Some(self.head.hash),
            age => Some(self.previous_hashes[self.previous_hashes.len().checked_sub(age)?]),
        }
    }

    /// Returns the active nodes that `generation` affects and that have not acknowledged it.
    pub fn get_pending(&self, generation: Generation) -> &RoaringBitmap {
        static EMPTY: LazyLock<RoaringBitmap> = LazyLock::new(RoaringBitmap::new);
        self.pending.get(&generation).map_or(&EMPTY, |pending| &pending.nodes)
    }

    /// Returns when `generation` was emitted, if it is still pending.
    pub fn get_emitted_at(&self, generation: Generation) -> Option<ClusterTime> {
        self.pending.get(&generation).map(|pending| pending.emitted_at)
    }

    pub fn forget_hashes_before(&mut self, generation: Generation) {
        let retained_count = (self.head.generation.0 - generation.0) as usize;
        while self.previous_hashes.len() > retained_count {
            self.previous_hashes.pop_front();
        }
    }

    fn append(&mut self, content: &[u8]) -> Head {
        let generation = self.get_next_generation();
        let mut hasher = blake3::Hasher::new();
        hasher.update(&self.head.hash.0).update(&self.head.epoch.to_le_bytes());
        hasher.update(&generation.0.to_le_bytes()).update(content);
        self.previous_hashes.push_back(self.head.hash);
        hasher.finalize_xof().fill(&mut self.head.hash.0);
        self.head.generation = generation;
        self.head
    }

    fn release(&mut self, generation: Generation, delta_index: u32, node_id: NodeId) {
        let pending = self.pending.get_mut(&generation).expect("a backlog entry is pending");
        let pending = Arc::make_mut(pending);
        pending.nodes.remove(node_id.0);
        pending.deltas[delta_index as usize].take_if(|(_, node_count)| {
            *node_count -= 1;
            *node_count == 0
        });
        if pending.nodes.is_empty() {
            self.pending.remove(&generation);
        }
    }
}

impl Mesh {
    /// Returns the view that `node_id` has once it has applied the head (R2).
    pub fn project(&self, node_id: NodeId) -> NodeView {
        let node = &self.nodes[node_id];
        let subject = node.record.as_subject();
        let rules = self.policies.current.rules.as_slice().iter();
        let peerings = node.peerings.iter().filter(|(_, peering)| !peering.is_dropped);
        NodeView {
            head: self.head(),
            local: node.record.clone(),
            key_request: node.key_request,
            rules: rules.filter(|rule| rule.involves(subject)).cloned().collect(),
            peers: peerings.map(|(&id, end)| (id, self.nodes[id].to_peer(end.created))).collect(),
        }
    }

    /// Returns the update that takes `node_id` from `from` to the head.
    pub(crate) fn replay(&self, node_id: NodeId, from: Head) -> Update {
        let backlog = self.nodes[node_id].backlog.iter();
        let deltas = backlog.filter(|(generation, _)| *generation > from.generation).map(
            |&(generation, index)| {
                let delta = self.log.pending[&generation].deltas[index as usize].as_ref();
                (generation, delta.expect("a backlog entry keeps its delta").0.clone())
            },
        );
        Update { from, to: self.head(), deltas: deltas.collect() }
    }

    /// Edits a node's record, and sends the edit to that node and its peers.
    pub(crate) fn edit_record(&mut self, draft: &mut Draft, operation: Operation) {
        let node_id = operation.get_node_id().expect("a record edit names its node");
        operation.edit_record(&mut self.nodes[node_id].record);
        draft.record(&operation);
        let index = draft.store(operation);
        let recipients = self.nodes[node_id].iter_peers().chain([node_id]);
        draft.deliveries.extend(recipients.map(|recipient| (recipient, index)));
    }

    /// Appends `draft` as the next generation. Only active nodes receive it: the others get a
    /// snapshot when they become active.
    pub(crate) fn emit(&mut self, draft: Draft, observer: &mut dyn Observer) -> Generation {
        let head = self.log.append(&draft.content);
        // Every notice leaves before the backlogs are written, which no node waits for.
        let mut groups = Vec::new();
        for (delta, mut node_ids) in draft.into_groups() {
            node_ids.retain(|node_id| {
                let is_active = self.nodes[*node_id].is_active();
                if is_active && observer.is_watching(*node_id) {
                    observer.notify(*node_id, Notice::Delta { head, delta: delta.clone() });
                }
                is_active
            });
            if !node_ids.is_empty() {
                groups.push((delta, node_ids));
            }
        }
        let mut audience = Vec::new();
        let mut deltas = Vec::with_capacity(groups.len());
        for (delta, node_ids) in groups {
            for &node_id in &node_ids {
                self.nodes[node_id].backlog.push_back((head.generation, deltas.len() as u32));
                audience.push(node_id.0);
            }
            deltas.push(Some((delta, node_ids.len() as u32)));
        }
        if !audience.is_empty() {
            audience.sort_unstable();
            let nodes = RoaringBitmap::from_sorted_iter(audience).expect("recipients are distinct");
            let pending = PendingGeneration { emitted_at: self.now(), nodes, deltas };
            self.log.pending.insert(head.generation, Arc::new(pending));
        }
        head.generation
    }

    /// Removes the generations up to `last` from the backlog of `node_id`.
    pub(crate) fn trim_backlog(&mut self, node_id: NodeId, last: Generation) {
        let backlog = &mut self.nodes[node_id].backlog;
        while let Some((generation, index)) = backlog.pop_front_if(|entry| entry.0 <= last) {
            self.log.release(generation, index, node_id);
        }
        if backlog.is_empty() {
            backlog.shrink_to(4);
        }
    }

    /// Returns whether every reachable node that `generation` affects has acknowledged it.
    pub(crate) fn is_enforced(&self, generation: Generation) -> bool {
        self.log.get_pending(generation).is_disjoint(&self.nodes.reachable)
    }
}
