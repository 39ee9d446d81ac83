//! Takes the nodes that acknowledge or store generations out of their audiences (R4).

use std::collections::BTreeMap;
use std::time::Duration;

use ceview_model::{Generation, NodeId};
use roaring::RoaringBitmap;

use super::pending::{PendingGeneration, add_set};
use super::{GenerationLog, list_entries_after};
use crate::membership::AckState;
use crate::node_map::collect_sorted;
use crate::{Behavior, ClusterTime, FormatVersion};

/// Live nodes store a generation within this time, so an earlier compaction would be repeated.
const COMPACTION_DELAY: Duration = Duration::from_secs(2);
/// One entry compacts generations until they have this many remaining nodes (R23).
const MAX_COMPACTION_COST: u64 = 4096;
/// What each generation adds to that cost.
const GENERATION_COST: u64 = 64;

impl GenerationLog {
    /// Records that each of `nodes`, given in ID order with its previous state, has acknowledged the
    /// generations up to `acked`, and has those up to `stored` on its disk.
    pub fn record_acks(
        &mut self,
        nodes: &[(NodeId, AckState)],
        acked: Generation,
        stored: Generation,
        version: FormatVersion,
    ) {
        let mut edit_pending = |log: &mut Self, generation, nodes: &RoaringBitmap| {
            let edit = match generation <= stored {
                true => PendingGeneration::mark_stored,
                false => PendingGeneration::mark_acked,
            };
            edit(log.history.get_pending_mut(generation), nodes);
            if generation <= stored {
                log.release_generation(generation, version);
            }
        };
        for (generation, nodes) in self.trim_backlogs(nodes, acked, stored) {
            edit_pending(self, generation, &nodes);
        }
        self.visit_wide_generations(nodes, acked, &mut edit_pending);
    }

    /// Returns the generations that `nodes` have newly acknowledged or stored, of those in backlogs.
    fn trim_backlogs(
        &mut self,
        nodes: &[(NodeId, AckState)],
        acked: Generation,
        stored: Generation,
    ) -> BTreeMap<Generation, RoaringBitmap> {
        let mut nodes_by_generation = BTreeMap::<_, RoaringBitmap>::new();
        for &(node_id, previous) in nodes {
            if !self.index.unstored_backlogs.contains(node_id.0) {
                continue;
            }
            let mut add_node = |generation| {
                let nodes = nodes_by_generation.entry(generation).or_default();
                nodes.try_push(node_id.0).expect("the nodes are in ID order");
            };
            let backlog = &mut self.backlogs[node_id];
            for (generation, index) in backlog.drain(..backlog.partition_point(|it| it.0 <= stored))
            {
                add_node(generation);
                if index != super::TABLE_INDEX {
                    self.history.get_pending_mut(generation).release_delta(index);
                }
            }
            let unacked = list_entries_after(backlog, previous.acked).iter();
            unacked.take_while(|entry| entry.0 <= acked).for_each(|entry| add_node(entry.0));
            if backlog.len() <= backlog.inline_size() {
                backlog.shrink_to_fit();
            }
            if backlog.is_empty() {
                self.index.unstored_backlogs.remove(node_id.0);
            }
            if backlog.last().is_none_or(|entry| entry.0 <= acked) {
                self.index.unacked_backlogs.remove(node_id.0);
            }
        }
        nodes_by_generation
    }

    /// Calls `visit` for each wide generation up to `acked`, with those of `nodes` that had not stored
    /// it. One straggler among `nodes` therefore costs the others nothing.
    fn visit_wide_generations(
        &mut self,
        nodes: &[(NodeId, AckState)],
        acked: Generation,
        mut visit: impl FnMut(&mut Self, Generation, &RoaringBitmap),
    ) {
        let Some(oldest) = nodes.iter().map(|(_, previous)| previous.stored).min() else { return };
        let generations = self.index.list_wide_after(oldest);
        let generations = generations[..generations.partition_point(|&it| it <= acked)].to_vec();
        if generations.is_empty() {
            return;
        }
        let mut groups = vec![Vec::new(); generations.len() + 1];
        for (node_id, previous) in nodes {
            groups[generations.partition_point(|&it| it <= previous.stored)].push(node_id.0);
        }
        let mut unstored = RoaringBitmap::new();
        for (generation, group) in generations.into_iter().zip(groups) {
            add_set(&mut unstored, &collect_sorted(group));
            visit(self, generation, &unstored);
        }
    }

    /// Call after nodes have stored `generation`.
    fn release_generation(&mut self, generation: Generation, version: FormatVersion) {
        let pending = self.history.get_pending_mut(generation);
        if pending.count_remaining_nodes() == 0 {
            if pending.classes.is_some() {
                self.index.wide_generations.retain(|&it| it != generation);
            }
            self.history.pending.remove(&generation);
            self.index.compactable_generations.remove(&generation);
        } else if pending.is_compactable() {
            self.index.compactable_generations.insert(generation);
            if !version.supports(Behavior::WideGenerations) {
                self.compact_generation(generation);
            }
        }
    }

    /// Frees the deltas of some generations that only stragglers still need.
    pub fn compact_generations(&mut self, now: ClusterTime, version: FormatVersion) {
        let mut cost = 0;
        while cost < MAX_COMPACTION_COST
            && version.supports(Behavior::WideGenerations)
            && let Some(&generation) = self.index.compactable_generations.get_min()
            && let pending = &self.history.pending[&generation]
            && now >= pending.emitted_at + COMPACTION_DELAY
        {
            cost += GENERATION_COST + pending.count_remaining_nodes();
            self.compact_generation(generation);
        }
    }

    fn compact_generation(&mut self, generation: Generation) {
        self.history.get_pending_mut(generation).compact();
        self.index.compactable_generations.remove(&generation);
    }
}
