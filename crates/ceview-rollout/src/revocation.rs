//! The open revocations. A revoked node is assumed to be hostile, so only its peers'
//! acknowledgements count (R8).

use std::collections::{BTreeMap, BTreeSet};

use ceview_model::{ChangeId, Generation, NodeId};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::common::Common;
use crate::invariant::ensure;
use crate::{InvariantError, OpenFlow, PendingResponse, ResponseKind};

/// The node of each open revocation, and the generation that dropped its peerings.
pub(crate) type OpenRevocations = BTreeMap<ChangeId, (NodeId, Generation)>;

/// The peers that a revocation awaited when they were revoked themselves, while they are leased.
pub(crate) type RevokedPeers = BTreeSet<(ChangeId, NodeId)>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Revocations {
    open: OpenRevocations,
    revoked_peers: RevokedPeers,
}

impl Revocations {
    pub fn insert(&mut self, id: ChangeId, node_id: NodeId, generation: Generation) {
        self.open.insert(id, (node_id, generation));
    }

    pub fn iter_ids(&self) -> impl Iterator<Item = ChangeId> {
        self.open.keys().copied()
    }

    pub fn is_revoking(&self, node_id: NodeId) -> bool {
        self.open.values().any(|&(revoked, _)| revoked == node_id)
    }

    /// Keeps the revocations open that wait for `peer`, which is about to be revoked too. That does
    /// not stop it from accepting their nodes until it has confirmed its stop, or lost its lease.
    pub fn keep_awaiting_peer(&mut self, peer: NodeId, common: &Common) {
        for (&id, &(revoked, _)) in &self.open {
            if may_accept_revoked(peer, revoked, common) {
                self.revoked_peers.insert((id, peer));
            }
        }
    }

    pub fn iter_all_revoked_peers(&self) -> impl Iterator<Item = NodeId> {
        self.revoked_peers.iter().map(|&(_, peer)| peer)
    }

    /// Iterates over the peers that were revoked after revocation `id` and may still forward.
    fn iter_revoked_peers(&self, id: ChangeId) -> impl Iterator<Item = NodeId> {
        self.revoked_peers.range((id, NodeId(0))..=(id, NodeId(u32::MAX))).map(|&(_, peer)| peer)
    }

    pub fn forget_stopped_peers(&mut self, common: &Common) {
        self.revoked_peers.retain(|&(id, peer)| {
            // The peer may have been awaited only for an earlier instance.
            common.members.may_all_enforce_older(&[peer], self.open[&id].1, common.now())
        });
    }

    /// Returns whether the nodes in `awaited` refuse the node of revocation `id`.
    pub fn is_enforced(&self, id: ChangeId, awaited: &RoaringBitmap, common: &Common) -> bool {
        let (revoked, generation) = self.open[&id];
        // A peer whose peering was dropped before the revocation is not in that change's audience.
        // An earlier instance of a peer is not live, so it holds only `complete`.
        let mut peers = common
            .peerings
            .get(revoked)
            .keys()
            .filter(|&&peer| common.members[peer].acked < generation);
        common.generations.get_pending(generation).is_disjoint(awaited)
            && !peers.any(|&peer| {
                awaited.contains(peer.0)
                    && may_accept_revoked(peer, revoked, common)
                    && common.is_peering_in_use(peer, revoked)
            })
    }

    /// Returns whether no peer can accept the node of revocation `id` any more.
    pub fn remove_if_finished(&mut self, id: ChangeId, common: &Common) -> bool {
        let (revoked, _) = self.open[&id];
        common.peerings.get(revoked).is_empty()
            && self.iter_revoked_peers(id).next().is_none()
            && self.open.remove(&id).is_some()
    }

    /// Lists the peers that may still accept traffic from the revoked node.
    pub fn list_pending_responses(&self, id: ChangeId, common: &Common) -> Vec<PendingResponse> {
        let (revoked, generation) = self.open[&id];
        let since = common.generations.get_emitted_at(generation).unwrap_or(common.now());
        let peers = common.peerings.get(revoked).keys().copied();
        let peers = BTreeSet::from_iter(peers.chain(self.iter_revoked_peers(id))).into_iter();
        peers.map(|peer| PendingResponse::new(peer, ResponseKind::Ack, since)).collect()
    }

    /// Lists the access that remains for the nodes that were revoked up to `generation`.
    pub fn list_flows_until(&self, generation: Generation, common: &Common) -> Vec<OpenFlow> {
        let earlier = self.open.iter().filter(|(_, (_, started))| *started <= generation);
        earlier.flat_map(|(&id, _)| self.iter_flows(id, common)).collect()
    }

    /// Lists the access that remains for the node of revocation `id`, and for each node that was
    /// revoked earlier at a peer that is revoked too.
    pub fn list_flows_of(&self, id: ChangeId, common: &Common) -> Vec<OpenFlow> {
        let earlier = self.revoked_peers.range(..(id, NodeId(0)));
        let earlier = earlier.map(|(id, peer)| build_flow(self.open[id].0, *peer));
        let own = self.open.contains_key(&id).then(|| self.iter_flows(id, common));
        own.into_iter().flatten().chain(earlier).collect()
    }

    fn iter_flows(&self, id: ChangeId, common: &Common) -> impl Iterator<Item = OpenFlow> {
        let (revoked, _) = self.open[&id];
        let peers = common.peerings.get(revoked).keys().copied();
        let peers = peers.filter(move |&peer| may_accept_revoked(peer, revoked, common));
        peers.chain(self.iter_revoked_peers(id)).map(move |peer| build_flow(revoked, peer))
    }

    pub fn check_invariants(&self, common: &Common) -> Result<(), InvariantError> {
        let revoked = self.open.iter().map(|(&id, &(node_id, _))| (id, node_id));
        for (id, node_id) in revoked.chain(self.revoked_peers.iter().copied()) {
            let is_revoked = common.members.get(node_id).is_some_and(|node| !node.is_member());
            ensure!(is_revoked, "node_id={node_id} of revocation {id} is not revoked");
            ensure!(self.open.contains_key(&id), "ended revocation {id} awaits node_id={node_id}");
        }
        Ok(())
    }
}

fn build_flow(revoked: NodeId, peer: NodeId) -> OpenFlow {
    OpenFlow { source: revoked, destination: peer, services: [].into() }
}

fn may_accept_revoked(peer: NodeId, revoked: NodeId, common: &Common) -> bool {
    common.peerings.may_use_dropped(peer, revoked, &common.members, common.now())
}
