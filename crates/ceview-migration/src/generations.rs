//! Builds generations, and keeps each one until its whole audience has stored it (R3, R4).

mod delta_table;
mod draft;
mod shared_edits;
mod step;

use std::collections::BTreeMap;
use std::sync::LazyLock;

use crate::model::{Delta, Generation, Head, HistoryHash, NodeId};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use triomphe::Arc;

use self::delta_table::DeltaTable;
pub(crate) use self::draft::Draft;
use crate::membership::Members;
use crate::node_map::{NodeMap, iter_ids};
use crate::{ClusterTime, Node, PendingResponse, ResponseKind};

/// The generations that affect a node and may not be on its disk, each with the index of its delta.
/// That of a node which keeps up needs no allocation.
pub(crate) type Backlog = SmallVec<[(Generation, u32); 3]>;

fn list_entries_after(backlog: &Backlog, generation: Generation) -> &[(Generation, u32)] {
    match backlog.first() {
        // A long backlog is rarely acknowledged in part, so this usually reads one cache line.
        Some(&(first, _)) if first > generation => backlog,
        _ => &backlog[backlog.partition_point(|entry| entry.0 <= generation)..],
    }
}

/// The index of a delta that is in the generation's table.
const TABLE_INDEX: u32 = u32::MAX;
/// A table is rebuilt once it has this many recipients for each that still needs it.
const COMPACTION_RATIO: u64 = 8;

/// A generation that part of its audience has not stored.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct PendingGeneration {
    emitted_at: ClusterTime,
    /// The nodes that have not acknowledged it.
    nodes: RoaringBitmap,
    /// Each shared delta with the number of nodes that still need it. It is freed at zero.
    deltas: Vec<Option<(Delta, u32)>>,
    #[serde(with = "ceview_model::encoding::added")]
    table: Arc<DeltaTable>,
    /// The nodes that have acknowledged it, and replay it if they restart.
    #[serde(with = "ceview_model::encoding::added")]
    unstored_nodes: RoaringBitmap,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct History {
    head: Head,
    /// The hashes of the generations just before the head, back to the oldest that a node is at.
    previous_hashes: imbl::Vector<HistoryHash>,
    pending: BTreeMap<Generation, Arc<PendingGeneration>>,
}

impl History {
    fn get_pending_mut(&mut self, generation: Generation) -> &mut PendingGeneration {
        Arc::make_mut(self.pending.get_mut(&generation).expect("a backlog entry is pending"))
    }

    fn release_delta(&mut self, generation: Generation, delta_index: u32, node_id: NodeId) {
        let pending = self.get_pending_mut(generation);
        if !pending.nodes.remove(node_id.0) {
            pending.unstored_nodes.remove(node_id.0);
        }
        if delta_index != TABLE_INDEX {
            pending.deltas[delta_index as usize].take_if(|(_, node_count)| {
                *node_count -= 1;
                *node_count == 0
            });
        }
        let node_count = pending.nodes.len() + pending.unstored_nodes.len();
        if node_count == 0 {
            self.pending.remove(&generation);
        } else if node_count * COMPACTION_RATIO <= pending.table.iter_recipients().len() as u64 {
            let nodes = &pending.nodes | &pending.unstored_nodes;
            pending.table = Arc::new(pending.table.restrict_to(&nodes));
        }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct GenerationLog {
    #[serde(with = "shared_edits")]
    history: History,
    backlogs: NodeMap<Backlog>,
}

impl GenerationLog {
    pub fn from_parts(history: History, backlogs: NodeMap<Backlog>) -> Self {
        Self { history, backlogs }
    }

    /// Iterates over the generations that affect `node` and that it has not acknowledged.
    pub fn iter_unacked(&self, node: &Node) -> impl Iterator<Item = Generation> {
        let backlog = &self.backlogs[node.id()];
        list_entries_after(backlog, node.acked).iter().map(|entry| entry.0)
    }

    pub fn insert_node(&mut self, node_id: NodeId) {
        self.backlogs.insert(node_id, Backlog::new());
    }

    pub fn delete_node(&mut self, node_id: NodeId) {
        self.backlogs.remove(node_id);
    }

    pub fn head(&self) -> Head {
        self.history.head
    }

    pub fn get_next_generation(&self) -> Generation {
        Generation(self.history.head.generation.0 + 1)
    }

    pub fn set_epoch(&mut self, epoch: u64) {
        self.history.head.epoch = epoch;
    }

    /// Returns the active nodes that `generation` affects and that have not acknowledged it.
    pub fn get_pending(&self, generation: Generation) -> &RoaringBitmap {
        static EMPTY: LazyLock<RoaringBitmap> = LazyLock::new(RoaringBitmap::new);
        self.history.pending.get(&generation).map_or(&EMPTY, |pending| &pending.nodes)
    }

    /// Returns when `generation` was emitted, if a node has yet to acknowledge it.
    pub fn get_emitted_at(&self, generation: Generation) -> Option<ClusterTime> {
        let pending = self.history.pending.get(&generation)?;
        (!pending.nodes.is_empty()).then_some(pending.emitted_at)
    }

    pub fn forget_hashes_before(&mut self, generation: Generation) {
        let retained_count = (self.history.head.generation.0 - generation.0) as usize;
        while self.history.previous_hashes.len() > retained_count {
            self.history.previous_hashes.pop_front();
        }
    }

    fn extend_hash_chain(&mut self, content: &[u8]) -> Head {
        let generation = self.get_next_generation();
        let mut hasher = blake3::Hasher::new();
        hasher.update(&self.history.head.hash.0).update(&self.history.head.epoch.to_le_bytes());
        hasher.update(&generation.0.to_le_bytes()).update(content);
        self.history.previous_hashes.push_back(self.history.head.hash);
        hasher.finalize_xof().fill(&mut self.history.head.hash.0);
        self.history.head.generation = generation;
        self.history.head
    }

    /// Appends `draft` as the next generation. Only active nodes receive it: the others get a
    /// snapshot when they become active.
    pub fn append(&mut self, draft: Draft, members: &Members, now: ClusterTime) -> Generation {
        let head = self.extend_hash_chain(&draft.content);
        let (groups, table) = draft.into_deltas();

        let is_active = |node_id: &NodeId| members.active().contains(node_id.0);
        let (mut deltas, mut audience) = (Vec::new(), Vec::new());
        for (delta, node_ids) in groups {
            let start = audience.len();
            for node_id in node_ids.into_iter().filter(is_active) {
                audience.push((node_id, deltas.len() as u32));
            }
            let node_count = (audience.len() - start) as u32;
            deltas.extend((node_count > 0).then_some(Some((delta, node_count))));
        }
        for node_id in table.iter_recipients().filter(is_active) {
            audience.push((node_id, TABLE_INDEX));
        }
        // This sort merges the presorted groups in linear time.
        audience.sort_by_key(|&(node_id, _)| node_id);
        for &(node_id, index) in &audience {
            self.backlogs[node_id].push((head.generation, index));
        }
        if !audience.is_empty() {
            let nodes =
                RoaringBitmap::from_sorted_iter(audience.iter().map(|(node_id, _)| node_id.0));
            let nodes = nodes.expect("recipients are distinct");
            let pending = PendingGeneration {
                emitted_at: now,
                nodes,
                deltas,
                table: Arc::new(table),
                unstored_nodes: RoaringBitmap::new(),
            };
            self.history.pending.insert(head.generation, Arc::new(pending));
        }
        head.generation
    }

    /// Records that `node_id` has advanced from `previous` to `acked`, and has `stored` on disk.
    pub fn record_ack(
        &mut self,
        node_id: NodeId,
        previous: Generation,
        acked: Generation,
        stored: Generation,
    ) {
        self.trim_backlog(node_id, stored);
        let unacked = list_entries_after(&self.backlogs[node_id], previous).iter();
        for &(generation, _) in unacked.take_while(|entry| entry.0 <= acked) {
            let pending = self.history.get_pending_mut(generation);
            pending.nodes.remove(node_id.0);
            pending.unstored_nodes.insert(node_id.0);
        }
    }

    /// Removes the generations up to `last` from the backlog of `node_id`.
    pub fn trim_backlog(&mut self, node_id: NodeId, last: Generation) {
        let backlog = &mut self.backlogs[node_id];
        for (generation, index) in backlog.drain(..backlog.partition_point(|it| it.0 <= last)) {
            self.history.release_delta(generation, index, node_id);
        }
        if backlog.len() <= backlog.inline_size() {
            backlog.shrink_to_fit();
        }
    }

    /// Lists the nodes that have not acknowledged `generation`, optionally only those in `filter`.
    pub fn list_pending_acks(
        &self,
        generation: Generation,
        filter: Option<&RoaringBitmap>,
    ) -> Vec<PendingResponse> {
        let Some(since) = self.get_emitted_at(generation) else { return Vec::new() };
        iter_ids(self.get_pending(generation))
            .filter(|node_id| filter.is_none_or(|filter| filter.contains(node_id.0)))
            .map(|node_id| PendingResponse::new(node_id, ResponseKind::Ack, since))
            .collect()
    }
}
