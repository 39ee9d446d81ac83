//! Lists the peerings on which a rule change may not be enforced, one slice for each log entry (R8, R23).

use ceview_model::{Generation, NodeId};
use roaring::{MultiOps, RoaringBitmap};
use serde::{Deserialize, Serialize};

use super::silent_pairs::Pair;
use crate::common::Common;
use crate::node_bits::NodeBits;
use crate::node_map::iter_ids;

/// The costs of reading a node, and of judging a pair, in that of skipping a peer that is up to date.
const NODE_COST: usize = 16;
const PAIR_COST: usize = 160;
/// About 3 ms.
pub(super) const MAX_SLICE_COST: usize = 300_000;

/// A pair is judged when the search reaches its first end in `cover`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct PairSearch {
    /// Each pair that lost traffic has an end among these nodes.
    cover: RoaringBitmap,
    /// The pairs of the nodes before this one have been listed.
    next_id: u32,
    /// If the node `next_id` is listed in part, its next peer.
    next_peer: u32,
}

/// Returns whether `node_id`, which no delta of `generation` awaits, has not acknowledged that generation
/// only because it was empty for it.
fn is_outside_audience(node_id: NodeId, generation: Generation, common: &Common) -> bool {
    common.members.active().contains(node_id.0)
        && !common.members.is_resyncing(node_id)
        && common.members.get_acked(node_id) < generation
}

/// Returns a bit for each of `generations` that can have changed the rules of `node_id`. `pending` has
/// the nodes that have yet to acknowledge each.
pub(super) fn build_audience_mask(
    node_id: NodeId,
    generations: &[Generation],
    pending: &[&RoaringBitmap],
    common: &Common,
) -> u64 {
    let first_outside =
        generations.partition_point(|&it| !is_outside_audience(node_id, it, common));
    let indexes = (0..generations.len())
        .filter(|&index| index < first_outside || pending[index].contains(node_id.0));
    indexes.fold(0, |mask, index| mask | 1 << index)
}

fn list_pending_nodes(generations: &[Generation], common: &Common) -> RoaringBitmap {
    generations.iter().map(|&it| common.generations.get_pending(it)).union()
}

/// Returns a superset of the nodes that may forward under rules from before `generation`.
pub(crate) fn list_lagging_candidates(generation: Generation, common: &Common) -> RoaringBitmap {
    let (members, mut inactive) = (&common.members, RoaringBitmap::new());
    inactive.insert_range(..members.get_next_id().0);
    (inactive - members.active())
        | members.select_resyncing(members.active())
        | members.get_nodes_with_instances()
        | common.generations.get_pending(generation)
}

impl PairSearch {
    /// Starts one search for `generations`, which ascend. A `cover` of `None` stands for all nodes.
    pub fn new(cover: Option<RoaringBitmap>, generations: &[Generation], common: &Common) -> Self {
        let candidates = list_lagging_candidates(generations[0], common)
            | list_pending_nodes(&generations[1..], common);
        let cover = cover.map(|cover| cover & &candidates).unwrap_or(candidates);
        Self { cover, next_id: 0, next_peer: 0 }
    }

    /// Returns whether the nodes that have yet to acknowledge `generation` may fill a slice.
    pub fn exceeds_slice(&self, generation: Generation, common: &Common) -> bool {
        let pending = &self.cover & common.generations.get_pending(generation);
        let mut costs =
            iter_ids(&pending).map(|it| NODE_COST + PAIR_COST * common.peerings.get(it).len());
        costs.try_fold(MAX_SLICE_COST, usize::checked_sub).is_none()
    }

    /// Lists both directions of each further peering whose ends may both be before one of `generations`,
    /// until `budget` is spent. The last slice adds each pair of such a node with an unfiltered machine.
    /// Returns the sorted pairs, and whether the search has ended.
    pub fn take_slice(
        &mut self,
        generations: &[Generation],
        common: &Common,
        is_included: &dyn Fn(NodeId) -> bool,
        budget: &mut usize,
    ) -> (Vec<Pair>, bool) {
        let (oldest, generation) = (generations[0], generations[generations.len() - 1]);
        let pending = list_pending_nodes(generations, common);
        let candidates = list_lagging_candidates(generation, common) | &pending;
        let (mut judged, mut lagging) = (NodeBits::default(), NodeBits::default());
        // Removed nodes are included: a peer that has not heard of the removal still trusts them.
        let check_node = |node_id: NodeId| {
            let may_enforce_older = || {
                common.members.get(node_id).is_some()
                    && common.members.may_enforce_older(node_id, generation, common.now())
            };
            (pending.contains(node_id.0) || !is_outside_audience(node_id, oldest, common))
                && common.members.judge_lag(node_id, generation).unwrap_or_else(may_enforce_older)
                && is_included(node_id)
        };
        let mut is_lagging = |node_id: NodeId, budget: &mut usize| {
            if judged.insert(node_id) && candidates.contains(node_id.0) {
                *budget = budget.saturating_sub(NODE_COST + generations.len() - 1);
                if check_node(node_id) {
                    lagging.insert(node_id);
                }
            }
            lagging.contains(node_id)
        };
        let (mut pairs, mut is_finished) = (Vec::new(), true);
        'search: for node_id in self.cover.range(self.next_id..).map(NodeId) {
            let first_peer = if node_id.0 == self.next_id { self.next_peer } else { 0 };
            if *budget == 0 {
                (self.next_id, self.next_peer, is_finished) = (node_id.0, first_peer, false);
                break;
            }
            if !is_lagging(node_id, budget) {
                continue;
            }
            let peerings = common.peerings.get(node_id).as_slice();
            let peerings = &peerings[peerings.partition_point(|it| it.0.0 < first_peer)..];
            for (index, &(peer, peering)) in peerings.iter().enumerate() {
                if *budget == 0 && index > 0 {
                    (self.next_id, self.next_peer, is_finished) = (node_id.0, peer.0, false);
                    break 'search;
                }
                *budget = budget.saturating_sub(1);
                if { peering.created } < generation
                    && is_lagging(peer, budget)
                    && (peer > node_id || !self.cover.contains(peer.0))
                {
                    pairs.extend([[node_id, peer], [peer, node_id]]);
                    *budget = budget.saturating_sub(PAIR_COST);
                }
            }
        }
        let legacy = &common.legacy_peers;
        let has_machines = is_finished && (!legacy.is_empty() || legacy.has_filters);
        for holder in iter_ids(&candidates).take_while(|_| has_machines) {
            if is_lagging(holder, &mut 0) {
                // A pair of two lagging nodes has been listed.
                let peers = common.iter_unfiltered_peers(holder);
                let peers = peers.filter(|&it| common.is_unenrolled(it) || !is_lagging(it, &mut 0));
                pairs.extend(peers.flat_map(|peer| [[holder, peer], [peer, holder]]));
            }
        }
        pairs.sort_unstable_by_key(|[source, destination]| {
            u64::from(source.0) << 32 | u64::from(destination.0)
        });
        (pairs, is_finished)
    }
}
