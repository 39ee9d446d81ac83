//! Derives the recipients of a transition's step from the peerings, when they are needed.
//!
//! A step for the whole fleet has a recipient for each end of each peering. Listing them all would
//! take longer than the rest of its entry, and a replica serves only some of them (R23).

use ceview_model::NodeId;
use roaring::RoaringBitmap;

use crate::node_bits::{NodeBits, NodeRanks};
use crate::node_map::iter_ids;
use crate::peering::Peerings;

/// Fewer deliveries for each node of the mesh cost less to list than to derive.
const MIN_DELIVERIES_PER_NODE: usize = 4;

/// Each owner has `stride` consecutive operations, in ID order. The first edits its record, and also
/// goes to its peers.
#[derive(Clone, Debug)]
pub(super) struct Step {
    /// A copy-on-write clone from the step's generation.
    peerings: Peerings,
    owners: RoaringBitmap,
    ranks: NodeRanks,
    stride: u32,
}

impl Step {
    pub fn new(peerings: &Peerings, owners: &RoaringBitmap, stride: u32) -> Self {
        let ranks = NodeBits::from_iter(iter_ids(owners)).into_ranks();
        Self { peerings: peerings.clone(), owners: owners.clone(), ranks, stride }
    }

    pub fn count_deliveries(&self) -> usize {
        iter_ids(&self.owners).map(|owner| self.peerings.get(owner).len() + 1).sum()
    }

    pub fn is_small(&self) -> bool {
        let min_count = MIN_DELIVERIES_PER_NODE * self.peerings.get_id_limit() as usize;
        let mut counts = iter_ids(&self.owners).map(|owner| self.peerings.get(owner).len() + 1);
        counts.try_fold(min_count, usize::checked_sub).is_some()
    }

    /// Returns the index of the operation that edits the record of `node_id`, if there is one.
    fn find_edit(&self, node_id: NodeId) -> Option<u32> {
        self.ranks.find_rank(node_id).map(|rank| rank * self.stride)
    }

    /// Returns for each node ID whether it receives an operation.
    pub fn flag_recipients(&self) -> Vec<bool> {
        let mut flags = vec![false; self.peerings.get_id_limit() as usize];
        self.owners.iter().for_each(|id| flags[id as usize] = true);
        if self.owners.len() * 2 < flags.len() as u64 {
            let peers = iter_ids(&self.owners).flat_map(|owner| self.peerings.iter_peers(owner));
            peers.for_each(|peer| flags[peer.0 as usize] = true);
        } else {
            for (flag, node_id) in flags.iter_mut().zip((0..).map(NodeId)) {
                *flag = *flag || self.iter_peer_edits(node_id).next().is_some();
            }
        }
        flags
    }

    fn iter_peer_edits(&self, node_id: NodeId) -> impl Iterator<Item = u32> {
        let peers = self.peerings.contains_node(node_id).then(|| self.peerings.iter_peers(node_id));
        peers.into_iter().flatten().filter_map(|peer| self.find_edit(peer))
    }

    /// Lists the indexes of the operations that `node_id` receives, in ascending order.
    pub fn list_indexes(&self, node_id: NodeId) -> Vec<u32> {
        let mut indexes = Vec::new();
        self.iter_peer_edits(node_id).for_each(|index| indexes.push(index));
        if let Some(first) = self.find_edit(node_id) {
            let offset = indexes.partition_point(|&index| index < first);
            indexes.splice(offset..offset, first..first + self.stride);
        }
        indexes
    }

    /// Iterates over each recipient of each operation, with the operation's index.
    pub fn iter_deliveries(&self) -> impl Iterator<Item = (NodeId, u32)> {
        let firsts = (0..).step_by(self.stride as usize);
        iter_ids(&self.owners).zip(firsts).flat_map(|(owner, first)| {
            let own = (first..first + self.stride).map(move |index| (owner, index));
            self.peerings.iter_peers(owner).map(move |peer| (peer, first)).chain(own)
        })
    }
}
