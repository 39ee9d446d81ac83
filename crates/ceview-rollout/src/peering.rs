//! Which pairs of nodes can exchange packets (R2).

mod former;
mod pass;
mod prepeering;

use std::collections::BTreeMap;

use ceview_model::{Generation, NodeId, Operation};
use litemap::LiteMap;
use serde::{Deserialize, Serialize};
use triomphe::Arc;

pub use self::former::FormerPeerings;
pub(crate) use self::prepeering::{PeeringPlan, Prepeering};
use crate::generations::Draft;
use crate::invariant::ensure;
use crate::membership::Members;
use crate::node_map::NodeMap;
use crate::{ClusterTime, Gate, InvariantError, Node};

/// One end's half of a peering.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
// With the peer's ID, this makes 16 bytes and not 24.
#[repr(C, packed(4))]
pub(crate) struct Peering {
    pub created: Generation,
    /// This end has reported the peering idle.
    pub is_idle: bool,
    /// Neither view has the peering at the head, but an end may still be using it (R2).
    pub is_dropped: bool,
}

/// One node's peerings. A sorted vector, because each step of a transition reads all of them.
pub(crate) type NodePeerings = Arc<LiteMap<NodeId, Peering>>;

/// The generation that dropped each peering that still counts in gates, lower ID first.
pub(crate) type DroppedPeerings = Arc<BTreeMap<(NodeId, NodeId), Generation>>;

type DroppedPeering = ((NodeId, NodeId), Generation);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Peerings {
    by_node: NodeMap<NodePeerings>,
    dropped: DroppedPeerings,
    #[serde(with = "ceview_model::encoding::added")]
    pub former: FormerPeerings,
    /// Where the next search for unused dropped peerings starts, unless that is the first.
    #[serde(with = "ceview_model::encoding::added")]
    next_dropped_pair: Option<(NodeId, NodeId)>,
}

fn sort_pair(first: NodeId, second: NodeId) -> (NodeId, NodeId) {
    (first.min(second), first.max(second))
}

/// Grows a full list by a quarter. Doubling would leave a third of the largest table unused.
fn reserve_peering(peerings: &mut LiteMap<NodeId, Peering>) {
    let mut ends = std::mem::take(peerings).into_tuple_vec();
    if ends.len() == ends.capacity() {
        ends.reserve_exact(ends.len() / 4 + 2);
    }
    *peerings = LiteMap::from_sorted_store_unchecked(ends);
}

impl Peerings {
    /// Returns the peerings of `node_id`, including the dropped ones that still count in gates.
    pub fn get(&self, node_id: NodeId) -> &NodePeerings {
        &self.by_node[node_id]
    }

    pub fn contains_node(&self, node_id: NodeId) -> bool {
        self.by_node.get(node_id).is_some()
    }

    /// Returns a number that is above every node ID.
    pub fn get_id_limit(&self) -> u32 {
        self.by_node.get_next_id().0
    }

    pub fn dropped(&self) -> &DroppedPeerings {
        &self.dropped
    }

    /// Iterates over the peers in the view of `node_id` at the head.
    pub fn iter_peers(&self, node_id: NodeId) -> impl Iterator<Item = NodeId> {
        self.get(node_id).iter().filter(|(_, peering)| !peering.is_dropped).map(|(&id, _)| id)
    }

    /// Iterates over the dropped peerings of `node_id`, each with the generation that dropped it.
    pub fn iter_dropped_peers(
        &self,
        node_id: NodeId,
    ) -> impl Iterator<Item = (NodeId, Generation)> {
        let dropped = self.get(node_id).iter().filter(|(_, peering)| peering.is_dropped);
        dropped.map(move |(&peer, _)| (peer, self.dropped[&sort_pair(node_id, peer)]))
    }

    /// Iterates over the peerings in the views at the head, in order and with the lower ID first.
    pub fn iter_pairs(&self) -> impl Iterator<Item = (NodeId, NodeId)> {
        self.by_node.iter().flat_map(|(node_id, peerings)| {
            let ends = peerings.as_slice().iter().skip_while(move |(peer, _)| *peer < node_id);
            ends.filter(|(_, end)| !end.is_dropped).map(move |&(peer, _)| (node_id, peer))
        })
    }

    /// Iterates over those of the sorted `candidates` that are neither `node_id` nor its peers.
    pub fn iter_unpeered(
        &self,
        node_id: NodeId,
        candidates: &[NodeId],
    ) -> impl Iterator<Item = NodeId> {
        let mut ends = self.get(node_id).as_slice();
        candidates.iter().copied().filter(move |&candidate| {
            // The next candidate is usually the next peer, or the one after it.
            let probe = ends.iter().take(4).position(|&(peer, _)| peer >= candidate);
            ends = &ends[probe.unwrap_or_else(|| ends.partition_point(|it| it.0 < candidate))..];
            match ends {
                [(peer, end), rest @ ..] if *peer == candidate => {
                    ends = rest;
                    end.is_dropped
                }
                _ => candidate != node_id,
            }
        })
    }

    /// Accepts IDs that name no node.
    pub fn are_peered(&self, first: NodeId, second: NodeId) -> bool {
        let peering = self.by_node.get(first).and_then(|peerings| peerings.get(&second));
        peering.is_some_and(|peering| !peering.is_dropped)
    }

    /// Returns whether `node_id` may still be using its dropped peering with `peer`. Nothing that a
    /// revoked node acknowledges would count, so only its peer is asked.
    pub fn may_use_dropped(
        &self,
        node_id: NodeId,
        peer: NodeId,
        members: &Members,
        now: ClusterTime,
    ) -> bool {
        self.dropped.get(&sort_pair(node_id, peer)).is_some_and(|&generation| {
            members[node_id].is_member() && members.may_enforce_older(node_id, generation, now)
        })
    }

    /// Returns the generation that dropped the peering of two nodes, while that counts in gates.
    pub fn get_drop_generation(&self, first: NodeId, second: NodeId) -> Option<Generation> {
        self.dropped.get(&sort_pair(first, second)).copied()
    }

    /// Returns whether the peering of two nodes was dropped, and only a suspected instance can still
    /// be using it (R33).
    pub fn is_only_suspected(
        &self,
        first: NodeId,
        second: NodeId,
        members: &Members,
        now: ClusterTime,
    ) -> bool {
        self.dropped.get(&sort_pair(first, second)).is_some_and(|&generation| {
            let is_lagging = |ends: &[NodeId]| members.are_all_lagging(ends, generation, now);
            !is_dropped_peering_used([first, second], members, is_lagging)
        })
    }

    pub fn insert_node(&mut self, node_id: NodeId) {
        self.by_node.insert(node_id, NodePeerings::default());
    }

    pub fn delete_node(&mut self, node_id: NodeId) {
        self.by_node.remove(node_id);
    }

    /// Peers two nodes in `generation`, and returns the generation from which the peering dates, or
    /// `None` if they are peered already. The date is earlier if this restores a dropped peering,
    /// whose obligations an unacknowledged drop leaves in force (R12).
    pub fn add(
        &mut self,
        first: NodeId,
        second: NodeId,
        generation: Generation,
    ) -> Option<Generation> {
        let created = match self.get(first).get(&second) {
            None => generation,
            Some(&Peering { is_dropped: false, .. }) => return None,
            Some(&Peering { created, .. }) => {
                Arc::make_mut(&mut self.dropped).remove(&sort_pair(first, second));
                created
            }
        };
        for (node_id, peer) in [(first, second), (second, first)] {
            let peering = Peering { created, is_idle: false, is_dropped: false };
            let peerings = Arc::make_mut(&mut self.by_node[node_id]);
            reserve_peering(peerings);
            peerings.insert(peer, peering);
        }
        Some(created)
    }

    /// Drops a peering in `draft`, which becomes `generation`. `build_removal` takes the peer's ID.
    pub fn draft_drop(
        &mut self,
        draft: &mut Draft,
        first: NodeId,
        second: NodeId,
        generation: Generation,
        build_removal: fn(NodeId) -> Operation,
    ) {
        for (node_id, peer) in [(first, second), (second, first)] {
            self.get_end_mut(node_id, peer).is_dropped = true;
            draft.send(node_id, build_removal(peer));
        }
        Arc::make_mut(&mut self.dropped).insert(sort_pair(first, second), generation);
    }

    pub fn mark_idle(&mut self, node_id: NodeId, peer: NodeId) {
        self.get_end_mut(node_id, peer).is_idle = true;
    }

    /// Returns the next `max_count` dropped peerings, each with the generation that dropped it.
    /// Successive calls go round all of them.
    pub fn take_dropped_slice(&mut self, max_count: usize) -> Vec<DroppedPeering> {
        let first = self.next_dropped_pair.unwrap_or((NodeId(0), NodeId(0)));
        let mut dropped =
            self.dropped.range(first..).map(|(&pair, &generation)| (pair, generation));
        let slice = Vec::from_iter(dropped.by_ref().take(max_count));
        self.next_dropped_pair = dropped.next().map(|(pair, _)| pair);
        slice
    }

    /// Forgets those of `dropped` that neither end can be using, and returns them. It keeps those
    /// between two nodes that can run a lost history (R9).
    pub fn forget_unused(
        &mut self,
        dropped: &[DroppedPeering],
        members: &Members,
        now: ClusterTime,
    ) -> Vec<(NodeId, NodeId)> {
        let is_unused = |&&(pair, generation): &&DroppedPeering| {
            let ends = [pair.0, pair.1];
            let is_lagging = |ends: &[NodeId]| members.may_all_enforce_older(ends, generation, now);
            let is_counted =
                ends.iter().any(|&end| members[end].is_member()) || !Gate::RevokedEnds.is_removed();
            let is_used = is_counted && is_dropped_peering_used(ends, members, is_lagging)
                || ends.iter().all(|end| members.recovery().awaited().contains(end.0));
            Gate::DroppedPeering.is_open(!is_used)
        };
        let unused = Vec::from_iter(dropped.iter().filter(is_unused).map(|&(pair, _)| pair));
        // One pass over a hub's peerings removes all of its ends.
        let mut ends = Vec::from_iter(unused.iter().flat_map(|&pair| [pair, (pair.1, pair.0)]));
        ends.sort_unstable();
        for own_ends in ends.chunk_by(|first, second| first.0 == second.0) {
            let peerings = &mut self.by_node[own_ends[0].0];
            let mut removed = own_ends.iter().map(|&(_, peer)| peer).peekable();
            let mut kept = std::mem::take(Arc::make_mut(peerings)).into_tuple_vec();
            kept.retain(|(peer, _)| removed.next_if_eq(peer).is_none());
            *Arc::make_mut(peerings) = LiteMap::from_sorted_store_unchecked(kept);
        }
        for &(first, second) in &unused {
            Arc::make_mut(&mut self.dropped).remove(&(first, second));
            if [first, second].iter().all(|&it| members.is_member(it)) {
                self.former.insert_pair((first, second), now);
            }
        }
        self.former.expire_pairs(now);
        unused
    }

    /// Iterates over those of `dropped` that at most an earlier instance of an end can be using.
    pub fn iter_abandoned(
        dropped: &[DroppedPeering],
        members: &Members,
        now: ClusterTime,
    ) -> impl Iterator<Item = (NodeId, NodeId)> {
        dropped.iter().filter_map(move |&((first, second), generation)| {
            let ends = [&members[first], &members[second]];
            let is_used = ends.iter().any(|it| {
                it.is_member() && members.get_acked(it.id()) < generation && it.is_leased(now)
            });
            (!is_used).then_some((first, second))
        })
    }

    fn get_end_mut(&mut self, node_id: NodeId, peer: NodeId) -> &mut Peering {
        Arc::make_mut(&mut self.by_node[node_id]).get_mut(&peer).expect("peerings are symmetric")
    }

    pub fn check_invariants(&self, members: &Members) -> Result<(), InvariantError> {
        let node_ids = members.iter_all().map(Node::id);
        ensure!(self.by_node.keys().eq(node_ids), "peerings and members have different nodes");
        let mut dropped_end_count = 0;
        for (id, peerings) in self.by_node.iter() {
            for (&peer, end) in peerings.iter() {
                let other = self.by_node.get(peer).and_then(|peerings| peerings.get(&id));
                ensure!(
                    other.is_some_and(
                        |it| (it.created, it.is_dropped) == (end.created, end.is_dropped)
                    ),
                    "the peering of {id} and {peer} is not symmetric"
                );
                ensure!(
                    end.is_dropped == self.dropped.contains_key(&sort_pair(id, peer)),
                    "dropped is wrong for the peering of {id} and {peer}"
                );
                ensure!(
                    id != peer && (end.is_dropped || members[id].is_member()),
                    "node_id={id} must not be peered with {peer}"
                );
                dropped_end_count += usize::from(end.is_dropped);
            }
        }
        ensure!(dropped_end_count == 2 * self.dropped.len(), "dropped has a forgotten peering");
        Ok(())
    }
}

/// A revoked end acknowledges nothing, so it counts only if the other end is revoked too (R8).
fn is_dropped_peering_used(
    ends: [NodeId; 2],
    members: &Members,
    is_lagging: impl Fn(&[NodeId]) -> bool,
) -> bool {
    ends.iter().any(|&end| members[end].is_member() && is_lagging(&[end])) || is_lagging(&ends)
}
