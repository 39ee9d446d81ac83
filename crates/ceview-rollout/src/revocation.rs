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
    /// The revocations of state version 6 whose node had stopped, and is not assumed to be hostile.
    #[serde(with = "ceview_model::encoding::added")]
    stopped: BTreeSet<ChangeId>,
    /// The peers that may accept the keys of a revoked gateway's devices, each with the generation
    /// that took those away. Also the nodes that may accept a revoked machine of an old mesh (R35).
    #[serde(with = "ceview_model::encoding::added")]
    device_peers: BTreeMap<(ChangeId, NodeId), Generation>,
}

impl Revocations {
    pub fn insert(&mut self, id: ChangeId, node_id: NodeId, generation: Generation) {
        self.open.insert(id, (node_id, generation));
    }

    /// Lets revocation `id` complete once it is enforced: its node runs no more, so no peer can have a
    /// flow with it.
    pub fn mark_stopped(&mut self, id: ChangeId) {
        self.stopped.insert(id);
    }

    pub fn iter_ids(&self) -> impl Iterator<Item = ChangeId> {
        self.open.keys().copied()
    }

    /// Returns the node of the open revocation `id`, unless that is trusted to have stopped.
    pub fn find_hostile_node(&self, id: ChangeId) -> Option<NodeId> {
        self.open.get(&id).filter(|_| !self.stopped.contains(&id)).map(|&(node_id, _)| node_id)
    }

    pub fn is_revoking(&self, node_id: NodeId) -> bool {
        self.open.values().any(|&(revoked, _)| revoked == node_id)
    }

    /// Keeps the revocations open that wait for `peer`, which is about to be revoked too. That does
    /// not stop it from accepting their nodes until it has confirmed its stop, or lost its lease.
    pub fn keep_awaiting_peer(&mut self, peer: NodeId, common: &Common) {
        for (&id, &(revoked, _)) in &self.open {
            if !self.stopped.contains(&id) && may_accept_revoked(peer, revoked, common) {
                self.revoked_peers.insert((id, peer));
            }
        }
    }

    pub fn iter_all_revoked_peers(&self) -> impl Iterator<Item = NodeId> {
        self.revoked_peers.iter().map(|&(_, peer)| peer)
    }

    /// Makes the revocation `id` wait for `peer`, which has no peering with its node, to acknowledge `generation`.
    pub fn await_device_peer(&mut self, id: ChangeId, peer: NodeId, generation: Generation) {
        if !self.stopped.contains(&id) {
            let awaited = self.device_peers.entry((id, peer)).or_default();
            *awaited = generation.max(*awaited);
        }
    }

    fn iter_device_peers(&self, id: ChangeId) -> impl Iterator<Item = NodeId> {
        self.device_peers.range((id, NodeId(0))..=(id, NodeId(u32::MAX))).map(|(it, _)| it.1)
    }

    /// Iterates over the peers that were revoked after revocation `id` and may still forward.
    fn iter_revoked_peers(&self, id: ChangeId) -> impl Iterator<Item = NodeId> {
        self.revoked_peers.range((id, NodeId(0))..=(id, NodeId(u32::MAX))).map(|&(_, peer)| peer)
    }

    pub fn forget_stopped_peers(&mut self, common: &Common) {
        self.device_peers.retain(|&(_, peer), &mut generation| {
            common.members.may_all_enforce_older(&[peer], generation, common.now())
        });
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
            .filter(|&&peer| common.members.get_acked(peer) < generation);
        common.generations.get_pending(generation).is_disjoint(awaited)
            && !self.iter_device_peers(id).any(|peer| {
                awaited.contains(peer.0)
                    && common.members.get_acked(peer) < self.device_peers[&(id, peer)]
            })
            && !peers.any(|&peer| {
                awaited.contains(peer.0)
                    && may_accept_revoked(peer, revoked, common)
                    && common.is_peering_in_use(peer, revoked)
            })
    }

    /// Returns whether no peer can have a flow with the node of revocation `id` any more.
    pub fn remove_if_finished(&mut self, id: ChangeId, is_enforced: bool, common: &Common) -> bool {
        let (revoked, _) = self.open[&id];
        let is_finished = is_enforced && self.stopped.contains(&id)
            || common.peerings.get(revoked).is_empty()
                && self.iter_revoked_peers(id).chain(self.iter_device_peers(id)).next().is_none();
        if is_finished {
            self.open.remove(&id);
            self.stopped.remove(&id);
        }
        is_finished
    }

    /// Returns whether revocation `id` has open flows, and each needs a suspected instance (R33).
    pub fn awaits_only_suspects(&self, id: ChangeId, common: &Common) -> bool {
        let ((revoked, generation), members) = (self.open[&id], &common.members);
        // `iter_flows` omits the peers that were revoked first.
        let peers = common.peerings.get(revoked).keys().copied();
        let revoked_pairs = (peers.filter(|&peer| !members.is_member(peer)))
            .filter(|&peer| {
                members.may_all_enforce_older(&[peer, revoked], generation, common.now())
            })
            .map(|peer| !common.is_peering_in_use(peer, revoked));
        let flows = self.iter_flows(id, common).map(|flow| flow.is_suspected);
        let mut suspicions = flows.chain(revoked_pairs).peekable();
        suspicions.peek().is_some() && suspicions.all(|is_suspected| is_suspected)
    }

    /// Lists the peers that may still accept traffic from the revoked node.
    pub fn list_pending_responses(&self, id: ChangeId, common: &Common) -> Vec<PendingResponse> {
        let (revoked, generation) = self.open[&id];
        let since = common.generations.get_emitted_at(generation).unwrap_or(common.now());
        let peers = common.peerings.get(revoked).keys().copied().chain(self.iter_device_peers(id));
        let is_stopped = self.stopped.contains(&id);
        let peers = peers.filter(|peer| !is_stopped || common.members.reachable().contains(peer.0));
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
        let earlier = earlier.map(|(id, peer)| self.build_revoked_peer_flow(*id, *peer, common));
        let own = self.open.contains_key(&id).then(|| self.iter_flows(id, common));
        own.into_iter().flatten().chain(earlier).collect()
    }

    fn iter_flows(&self, id: ChangeId, common: &Common) -> impl Iterator<Item = OpenFlow> {
        let (revoked, _) = self.open[&id];
        let peers = common.peerings.get(revoked).keys().copied();
        let may_run = !self.stopped.contains(&id);
        let peers = peers.filter(move |&peer| may_run && may_accept_revoked(peer, revoked, common));
        let flows = peers
            .map(move |peer| self.build_flow(id, peer, !common.is_peering_in_use(peer, revoked)));
        let revoked_peers = self.iter_revoked_peers(id);
        (flows.chain(revoked_peers.map(move |peer| self.build_revoked_peer_flow(id, peer, common))))
            .chain(self.iter_device_peers(id).map(move |peer| self.build_flow(id, peer, false)))
    }

    fn build_revoked_peer_flow(&self, id: ChangeId, peer: NodeId, common: &Common) -> OpenFlow {
        let is_lagging = common.members.are_all_lagging(&[peer], self.open[&id].1, common.now());
        self.build_flow(id, peer, !is_lagging)
    }

    fn build_flow(&self, id: ChangeId, peer: NodeId, is_suspected: bool) -> OpenFlow {
        let (source, generation) = self.open[&id];
        OpenFlow {
            source,
            destination: peer,
            services: [].into(),
            generation,
            is_suspected,
            countdown_end: None,
        }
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

fn may_accept_revoked(peer: NodeId, revoked: NodeId, common: &Common) -> bool {
    common.peerings.may_use_dropped(peer, revoked, &common.members, common.now())
}
