//! Builds generations, and keeps each one until its whole audience has stored it (R3, R4).
//!
//! A generation with a small audience is in the backlog of each of its nodes. A **wide** one is in no
//! backlog: its audience and its classes are bitmaps, so emitting and acknowledging it are operations
//! on sets. Few generations are wide, so a node's replay can test each of them.

mod acks;
mod delta_table;
mod draft;
mod index;
mod large_updates;
mod pending;
mod publication;
mod shared_edits;
mod step;

use std::collections::BTreeMap;
use std::sync::LazyLock;

use ceview_model::{Delta, Generation, Head, HistoryHash, NodeId, RuleDelta};
use roaring::{MultiOps, RoaringBitmap};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;
use triomphe::Arc;

pub(crate) use self::draft::Draft;
use self::index::LogIndex;
pub use self::large_updates::MergeCache;
pub(crate) use self::large_updates::{PreparedReplay, Replay};
use self::pending::{PendingGeneration, TABLE_INDEX, add_set};
pub use self::publication::Publication;
use crate::invariant::ensure;
use crate::membership::{AckState, Members};
use crate::node_map::{NodeMap, collect_sorted, iter_ids};
use crate::{
    Behavior, ClusterTime, FormatVersion, Gate, InvariantError, Node, Observer, PendingResponse,
    ResponseKind,
};

/// A generation is wide if its classes have at least one in this many active nodes...
const WIDE_CLASS_RATIO: u64 = 32;
/// ...or if its audience has one in this many. The waves of a transition are smaller, and too numerous
/// for each acknowledgement to test them all.
const WIDE_AUDIENCE_RATIO: u64 = 4;
/// Without classes, a smaller audience is never wide, however small the mesh is.
const MIN_WIDE_AUDIENCE_COUNT: u64 = 4096;

/// The generations that affect a node, are not wide and may not be on its disk, each with the index of
/// its delta. That of a node which keeps up needs no allocation.
pub(crate) type Backlog = SmallVec<[(Generation, u32); 3]>;

type Backlogs = NodeMap<Backlog, 64>;

fn list_entries_after(backlog: &Backlog, generation: Generation) -> &[(Generation, u32)] {
    match backlog.first() {
        // A long backlog is rarely acknowledged in part, so this usually reads one cache line.
        Some(&(first, _)) if first > generation => backlog,
        _ => &backlog[backlog.partition_point(|entry| entry.0 <= generation)..],
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct History {
    head: Head,
    /// The hashes of the generations just before the head, back to the oldest that a node is at.
    previous_hashes: imbl::Vector<HistoryHash>,
    pending: imbl::OrdMap<Generation, Arc<PendingGeneration>>,
}

impl History {
    fn get_pending_mut(&mut self, generation: Generation) -> &mut PendingGeneration {
        Arc::make_mut(self.pending.get_mut(&generation).expect("a backlog entry is pending"))
    }

    fn iter_unacked(&self) -> impl Iterator<Item = &Arc<PendingGeneration>> {
        self.pending.values().filter(|pending| !pending.nodes.is_empty())
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub(crate) struct GenerationLog {
    #[serde(with = "shared_edits")]
    history: History,
    backlogs: Backlogs,
    #[serde(skip)]
    index: LogIndex,
}

impl Serialize for GenerationLog {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, serializer)
    }
}

impl<'de> Deserialize<'de> for GenerationLog {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let log = Self::deserialize(deserializer)?;
        Ok(Self { index: LogIndex::new(&log.history, &log.backlogs), ..log })
    }
}

impl GenerationLog {
    fn iter_wide_after(
        &self,
        generation: Generation,
    ) -> impl Iterator<Item = (Generation, &PendingGeneration)> {
        let generations = self.index.list_wide_after(generation).iter();
        generations.map(|generation| (*generation, &*self.history.pending[generation]))
    }

    /// Iterates over the wide generations after `acked` that `node_id` has not acknowledged.
    fn iter_unacked_wide(
        &self,
        node_id: NodeId,
        acked: Generation,
    ) -> impl Iterator<Item = Generation> {
        let wide = self.iter_wide_after(acked).filter(move |(_, it)| it.nodes.contains(node_id.0));
        wide.map(|(generation, _)| generation)
    }

    /// Returns the oldest generation that affects `node_id` and that it has not acknowledged.
    pub fn find_oldest_unacked(&self, node_id: NodeId, members: &Members) -> Option<Generation> {
        let acked = members.get_acked(node_id);
        let listed = list_entries_after(&self.backlogs[node_id], acked).first().map(|it| it.0);
        listed.into_iter().chain(self.iter_unacked_wide(node_id, acked).next()).min()
    }

    /// Counts the generations that affect `node_id` and that it has not acknowledged.
    pub fn count_unacked(&self, node_id: NodeId, members: &Members) -> usize {
        let acked = members.get_acked(node_id);
        list_entries_after(&self.backlogs[node_id], acked).len()
            + self.iter_unacked_wide(node_id, acked).count()
    }

    /// Returns those of `nodes` that have not acknowledged a generation from `emitted_by` or earlier. It
    /// reads no node, and only the backlogs of those that have acknowledged nothing later.
    pub fn list_late_nodes(
        &self,
        nodes: &RoaringBitmap,
        emitted_by: ClusterTime,
        members: &Members,
    ) -> RoaringBitmap {
        let mut pending = self.history.pending.iter().rev();
        let Some((&last, _)) = pending.find(|(_, it)| it.emitted_at <= emitted_by) else {
            return RoaringBitmap::new();
        };
        let is_late = |&index: &u32| {
            let (node_id, acked) = (NodeId(index), members.get_acked(NodeId(index)));
            acked < last
                && list_entries_after(&self.backlogs[node_id], acked)
                    .first()
                    .is_some_and(|it| it.0 <= last)
        };
        let listed = collect_sorted((&self.index.unacked_backlogs & nodes).iter().filter(is_late));
        let wide =
            self.iter_wide_after(Generation(0)).take_while(|(generation, _)| *generation <= last);
        wide.map(|(_, pending)| &pending.nodes & nodes).chain([listed]).union()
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

    /// Returns a generation before which [`Self::get_pending`] has no node.
    pub fn find_oldest_pending(&self) -> Option<Generation> {
        self.history.pending.get_min().map(|&(generation, _)| generation)
    }

    /// Returns when `generation` was emitted, if a node has yet to acknowledge it.
    pub fn get_emitted_at(&self, generation: Generation) -> Option<ClusterTime> {
        let pending = self.history.pending.get(&generation)?;
        (!pending.nodes.is_empty()).then_some(pending.emitted_at)
    }

    /// Lists the distinct rule edits that a node has yet to acknowledge.
    pub fn list_rule_edits(&self) -> Vec<&RuleDelta> {
        let deltas = self.history.iter_unacked().flat_map(|it| it.iter_class_deltas());
        let edits = deltas.flat_map(|delta| shared_edits::split_rule_edits(delta).1);
        let operations = self.history.iter_unacked().flat_map(|it| it.table.operations());
        let edits = edits.chain(operations.filter_map(shared_edits::to_edit));
        let mut addresses = foldhash::HashSet::default();
        edits
            .map(AsRef::as_ref)
            .filter(|&edit| addresses.insert(std::ptr::from_ref(edit)))
            .collect()
    }

    /// Returns the oldest generation for which [`Self::get_hash`] has a result.
    pub fn get_oldest_hashed(&self) -> Generation {
        Generation(self.history.head.generation.0 - self.history.previous_hashes.len() as u64)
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

    /// Returns the delta of `node_id` in `generation`, unless the node has stored it or has no backlog.
    pub fn find_delta(&self, node_id: NodeId, generation: Generation) -> Option<Delta> {
        let first = self.iter_deltas_after(node_id, Generation(generation.0 - 1)).next();
        first.filter(|it| it.0 == generation).map(|(_, delta)| delta)
    }

    /// Iterates over the deltas of `node_id` after generation `from`, oldest first.
    fn iter_deltas_after(
        &self,
        node_id: NodeId,
        from: Generation,
    ) -> impl Iterator<Item = (Generation, Delta)> {
        let mut entries = list_entries_after(&self.backlogs[node_id], from).to_vec();
        let wide = self.iter_wide_after(from).filter(|(_, it)| it.is_needed_by(node_id));
        let wide = wide.filter(|_| !Gate::WideReplay.is_removed());
        entries.extend(wide.map(|(generation, it)| (generation, it.find_delta_index(node_id))));
        entries.sort();
        entries.into_iter().map(move |(generation, index)| {
            let delta = self.history.pending[&generation].get_delta(node_id, index);
            (generation, delta.expect("a pending generation keeps its deltas"))
        })
    }

    /// Appends `draft` as the next generation. Only the `active` nodes receive it: the others get a
    /// snapshot when they become active.
    pub fn append(
        &mut self,
        draft: Draft,
        has_key_steps: bool,
        active: &RoaringBitmap,
        (now, version): (ClusterTime, FormatVersion),
        observer: &mut dyn Observer,
    ) -> Generation {
        let head = self.extend_hash_chain(&draft.content);
        let (groups, table) = draft.into_deltas();
        let groups = groups.into_iter().map(|(delta, nodes)| (delta, nodes & active));
        let (deltas, classes): (Vec<_>, Vec<_>) = groups.filter(|it| !it.1.is_empty()).unzip();
        let table_nodes = collect_sorted(table.iter_recipients().map(|it| it.0)) & active;
        let (classes, table) = (Arc::new(classes), Arc::new(table));
        let publication = Publication { head, has_key_steps, deltas, classes, table, table_nodes };
        // The publication leaves before the backlogs are written, which no node waits for.
        observer.publish(&publication);

        let class_nodes = publication.classes.iter().union();
        let nodes = &class_nodes | &publication.table_nodes;
        if nodes.is_empty() {
            return head.generation;
        }
        let is_wide = version.supports(Behavior::WideGenerations)
            && (class_nodes.len() * WIDE_CLASS_RATIO >= active.len()
                || nodes.len() >= MIN_WIDE_AUDIENCE_COUNT.max(active.len() / WIDE_AUDIENCE_RATIO));
        if is_wide {
            self.index.wide_generations.push(head.generation);
        } else {
            for (node_id, index) in publication.iter_delta_indexes() {
                self.backlogs[node_id].push((head.generation, index));
            }
            add_set(&mut self.index.unstored_backlogs, &nodes);
            add_set(&mut self.index.unacked_backlogs, &nodes);
        }
        let Publication { deltas, classes, table, .. } = publication;
        let counts = classes.iter().map(|nodes| nodes.len() as u32);
        let pending = PendingGeneration {
            emitted_at: now,
            nodes,
            deltas: deltas.into_iter().zip(counts).map(Some).collect(),
            table,
            unstored_nodes: RoaringBitmap::new(),
            classes: is_wide.then_some(classes),
        };
        if pending.is_compactable() {
            self.index.compactable_generations.insert(head.generation);
        }
        self.history.pending.insert(head.generation, Arc::new(pending));
        head.generation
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
        let mut expected: BTreeMap<_, ([RoaringBitmap; 2], BTreeMap<u32, u32>)> = BTreeMap::new();
        for (id, backlog) in self.backlogs.iter() {
            let AckState { stored: mut previous, acked, .. } = members.get_ack_state(id);
            ensure!(
                (previous..=self.head().generation).contains(&acked),
                "node_id={id} has stored={previous} and acked={acked}"
            );
            for &(generation, index) in backlog {
                ensure!(
                    previous < generation && members[id].is_active(),
                    "node_id={id} does not need generation={generation} of its backlog"
                );
                previous = generation;
                let (nodes, node_counts) = expected.entry(generation).or_default();
                nodes[usize::from(generation <= acked)].insert(id.0);
                if index != TABLE_INDEX {
                    *node_counts.entry(index).or_default() += 1;
                }
                let delta =
                    self.history.pending.get(&generation).and_then(|it| it.get_delta(id, index));
                ensure!(delta.is_some(), "generation={generation} has no delta for node_id={id}");
            }
        }
        let pending = &self.history.pending;
        let listed = pending.iter().filter(|(_, it)| it.classes.is_none()).map(|it| it.0);
        ensure!(listed.eq(expected.keys()), "pending generations differ from backlogs");
        for (generation, ([nodes, unstored_nodes], node_counts)) in expected {
            let deltas = (0..).zip(&pending[&generation].deltas);
            let counts = deltas.filter_map(|(index, delta)| Some((index, delta.as_ref()?.1)));
            ensure!(
                pending[&generation].nodes == nodes
                    && pending[&generation].unstored_nodes == unstored_nodes
                    && counts.eq(node_counts),
                "the audience of generation={generation} differs from the backlogs"
            );
        }
        let index = LogIndex::new(&self.history, &self.backlogs);
        ensure!(self.index == index, "the index is {:?}, not {index:?}", self.index);
        self.check_wide_generations(members)
    }

    fn check_wide_generations(&self, members: &Members) -> Result<(), InvariantError> {
        for (generation, pending) in self.iter_wide_after(Generation(0)) {
            ensure!(pending.count_remaining_nodes() > 0, "no node needs generation={generation}");
            for (nodes, is_acked) in [(&pending.nodes, false), (&pending.unstored_nodes, true)] {
                ensure!(nodes.is_subset(members.active()), "an inactive node has a backlog");
                for id in iter_ids(nodes) {
                    let AckState { acked, stored, .. } = members.get_ack_state(id);
                    ensure!(
                        stored < generation && (generation <= acked) == is_acked,
                        "generation={generation} is wrong about node_id={id} with acked={acked} \
                         and stored={stored}"
                    );
                    let delta = pending.get_delta(id, pending.find_delta_index(id));
                    ensure!(delta.is_some(), "generation={generation} lacks node_id={id}");
                }
            }
        }
        Ok(())
    }
}
