//! Builds generations, and keeps each one until its whole audience has acknowledged it (R3, R4).

mod delta_table;
mod draft;
mod shared_edits;

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, LazyLock};

use ceview_model::{Delta, Generation, Head, HistoryHash, NodeId, RuleDelta, Update};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use self::delta_table::DeltaTable;
pub(crate) use self::draft::Draft;
use crate::invariant::ensure;
use crate::membership::Members;
use crate::node_map::{NodeMap, iter_ids};
use crate::{ClusterTime, InvariantError, Node, Notice, Observer, PendingResponse, ResponseKind};

/// The unacknowledged generations that affect a node, each with the index of the node's delta.
pub(crate) type Backlog = VecDeque<(Generation, u32)>;

/// The index of a delta that is in the generation's table.
const TABLE_INDEX: u32 = u32::MAX;
/// A table is rebuilt once it has this many recipients for each that still needs it.
const COMPACTION_RATIO: u64 = 8;

/// A generation that part of its audience has not acknowledged.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct PendingGeneration {
    emitted_at: ClusterTime,
    nodes: RoaringBitmap,
    /// Each shared delta with the number of nodes that still need it. It is freed at zero.
    deltas: Vec<Option<(Delta, u32)>>,
    #[serde(with = "ceview_model::encoding::added")]
    table: Arc<DeltaTable>,
}

impl PendingGeneration {
    fn get_delta(&self, node_id: NodeId, index: u32) -> Option<Delta> {
        match index {
            TABLE_INDEX => self.table.build_delta(node_id),
            _ => Some(self.deltas.get(index as usize)?.as_ref()?.0.clone()),
        }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct History {
    head: Head,
    /// The hashes of the generations just before the head, back to the oldest that a node is at.
    previous_hashes: imbl::Vector<HistoryHash>,
    pending: BTreeMap<Generation, Arc<PendingGeneration>>,
}

impl History {
    fn release_delta(&mut self, generation: Generation, delta_index: u32, node_id: NodeId) {
        let pending = self.pending.get_mut(&generation).expect("a backlog entry is pending");
        let pending = Arc::make_mut(pending);
        pending.nodes.remove(node_id.0);
        if delta_index != TABLE_INDEX {
            pending.deltas[delta_index as usize].take_if(|(_, node_count)| {
                *node_count -= 1;
                *node_count == 0
            });
        }
        if pending.nodes.is_empty() {
            self.pending.remove(&generation);
        } else if pending.nodes.len() * COMPACTION_RATIO
            <= pending.table.iter_recipients().len() as u64
        {
            pending.table = Arc::new(pending.table.restrict_to(&pending.nodes));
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

    pub fn get_backlog(&self, node_id: NodeId) -> &Backlog {
        &self.backlogs[node_id]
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

    pub fn get_hash(&self, generation: Generation) -> Option<HistoryHash> {
        match self.history.head.generation.0.checked_sub(generation.0)? as usize {
            0 => Some(self.history.head.hash),
            age => Some(
                self.history.previous_hashes
                    [self.history.previous_hashes.len().checked_sub(age)?],
            ),
        }
    }

    /// Returns the active nodes that `generation` affects and that have not acknowledged it.
    pub fn get_pending(&self, generation: Generation) -> &RoaringBitmap {
        static EMPTY: LazyLock<RoaringBitmap> = LazyLock::new(RoaringBitmap::new);
        self.history.pending.get(&generation).map_or(&EMPTY, |pending| &pending.nodes)
    }

    /// Returns when `generation` was emitted, if it is still pending.
    pub fn get_emitted_at(&self, generation: Generation) -> Option<ClusterTime> {
        self.history.pending.get(&generation).map(|pending| pending.emitted_at)
    }

    /// Lists the distinct rule edits that the pending generations hold.
    pub fn list_rule_edits(&self) -> Vec<&RuleDelta> {
        let deltas = self.history.pending.values().flat_map(|it| &it.deltas).flatten();
        let edits = deltas.flat_map(|(delta, _)| shared_edits::split_rule_edits(delta).1);
        let operations = self.history.pending.values().flat_map(|it| it.table.operations());
        let edits = edits.chain(operations.filter_map(shared_edits::to_edit));
        let mut addresses = foldhash::HashSet::default();
        edits.filter(|edit| addresses.insert(Arc::as_ptr(edit))).map(Arc::as_ref).collect()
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

    /// Returns the update that takes `node_id` from `from` to the head.
    pub fn build_update(&self, node_id: NodeId, from: Head) -> Update {
        let backlog = self.backlogs[node_id].iter();
        let deltas = backlog.filter(|(generation, _)| *generation > from.generation).map(
            |&(generation, index)| {
                let delta = self.history.pending[&generation].get_delta(node_id, index);
                (generation, delta.expect("a backlog entry keeps its delta"))
            },
        );
        Update { from, to: self.head(), deltas: deltas.collect() }
    }

    /// Appends `draft` as the next generation. Only active nodes receive it: the others get a
    /// snapshot when they become active.
    pub fn append(
        &mut self,
        draft: Draft,
        members: &Members,
        now: ClusterTime,

        observer: &mut dyn Observer,
    ) -> Generation {
        let head = self.extend_hash_chain(&draft.content);
        let (groups, table) = draft.into_deltas();
        // Every notice leaves before the backlogs are written, which no node waits for.
        let is_active = |node_id: &NodeId| members.active().contains(node_id.0);
        let (mut deltas, mut audience) = (Vec::new(), Vec::new());
        for (delta, node_ids) in groups {
            let start = audience.len();
            for node_id in node_ids.into_iter().filter(is_active) {
                if observer.is_watching(node_id) {
                    observer.notify(node_id, Notice::Delta { head, delta: delta.clone() });
                }
                audience.push((node_id, deltas.len() as u32));
            }
            let node_count = (audience.len() - start) as u32;
            deltas.extend((node_count > 0).then_some(Some((delta, node_count))));
        }
        for node_id in table.iter_recipients().filter(is_active) {
            if observer.is_watching(node_id)
                && let Some(delta) = table.build_delta(node_id)
            {
                observer.notify(node_id, Notice::Delta { head, delta });
            }
            audience.push((node_id, TABLE_INDEX));
        }
        for &(node_id, index) in &audience {
            self.backlogs[node_id].push_back((head.generation, index));
        }
        if !audience.is_empty() {
            // This sort merges the presorted groups in linear time.
            audience.sort_by_key(|&(node_id, _)| node_id);
            let nodes =
                RoaringBitmap::from_sorted_iter(audience.iter().map(|(node_id, _)| node_id.0));
            let nodes = nodes.expect("recipients are distinct");
            let pending =
                PendingGeneration { emitted_at: now, nodes, deltas, table: Arc::new(table) };
            self.history.pending.insert(head.generation, Arc::new(pending));
        }
        head.generation
    }

    /// Removes the generations up to `last` from the backlog of `node_id`.
    pub fn trim_backlog(&mut self, node_id: NodeId, last: Generation) {
        let backlog = &mut self.backlogs[node_id];
        while let Some((generation, index)) = backlog.pop_front_if(|entry| entry.0 <= last) {
            self.history.release_delta(generation, index, node_id);
        }
        if backlog.is_empty() {
            backlog.shrink_to(4);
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

    pub fn check_invariants(&self, members: &Members) -> Result<(), InvariantError> {
        let node_ids = members.iter_all().map(Node::id);
        ensure!(self.backlogs.keys().eq(node_ids), "backlogs and members have different nodes");
        let mut expected: BTreeMap<_, (RoaringBitmap, BTreeMap<u32, u32>)> = BTreeMap::new();
        for (id, backlog) in self.backlogs.iter() {
            let mut previous = members[id].acked;
            ensure!(previous <= self.head().generation, "node_id={id} has acked={previous}");
            for &(generation, index) in backlog {
                ensure!(
                    previous < generation && members[id].is_active(),
                    "node_id={id} does not need generation={generation} of its backlog"
                );
                previous = generation;
                let (nodes, node_counts) = expected.entry(generation).or_default();
                nodes.insert(id.0);
                if index != TABLE_INDEX {
                    *node_counts.entry(index).or_default() += 1;
                }
                let delta =
                    self.history.pending.get(&generation).and_then(|it| it.get_delta(id, index));
                ensure!(delta.is_some(), "generation={generation} has no delta for node_id={id}");
            }
        }
        let pending = &self.history.pending;
        ensure!(pending.keys().eq(expected.keys()), "pending generations differ from backlogs");
        for (generation, (nodes, node_counts)) in expected {
            let deltas = (0..).zip(&pending[&generation].deltas);
            let counts = deltas.filter_map(|(index, delta)| Some((index, delta.as_ref()?.1)));
            ensure!(
                pending[&generation].nodes == nodes && counts.eq(node_counts),
                "the audience of generation={generation} differs from the backlogs"
            );
        }
        Ok(())
    }
}
