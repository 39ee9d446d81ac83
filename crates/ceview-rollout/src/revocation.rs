//! Revokes a node. It is assumed to be hostile, so only its peers' acknowledgements count (R8).

use ceview_model::{ChangeId, NodeId};
use smol_str::SmolStr;

use crate::node::Membership;
use crate::peering::{PeeringDraft, sort_pair};
use crate::{
    ChangeKind, ChangeState, FormatVersion, Mesh, Node, Observer, PendingResponse, Refusal,
    ResponseKind,
};

impl Mesh {
    pub(crate) fn revoke_node(
        &mut self,
        name: &str,
        actor: &SmolStr,
        observer: &mut dyn Observer,
    ) -> Result<ChangeId, Refusal> {
        let node_id = self.find_node(name)?.id();
        Ok(self.end_membership(
            node_id,
            Membership::Revoked,
            actor,
            format!("revoke {name}"),
            observer,
        ))
    }

    pub(crate) fn remove_node(
        &mut self,
        name: &str,
        actor: &SmolStr,
        observer: &mut dyn Observer,
    ) -> Result<ChangeId, Refusal> {
        let node_id = self.find_node(name)?.id();
        let id = self.end_membership(
            node_id,
            Membership::Removed,
            actor,
            format!("remove {name}"),
            observer,
        );
        for address in self.nodes[node_id].record.addresses.iter() {
            self.addresses.release(address, self.clock.now());
        }
        Ok(id)
    }

    /// Drops every peering of `node_id` in one generation, and saves a change that tracks it.
    pub(crate) fn end_membership(
        &mut self,
        node_id: NodeId,
        membership: Membership,
        actor: &SmolStr,
        description: String,
        observer: &mut dyn Observer,
    ) -> ChangeId {
        let id = self.save_change(ChangeKind::Revocation, actor, description, None);
        self.keep_awaiting_peer(node_id);
        self.deactivate(node_id, membership, observer);
        if membership == Membership::Removed {
            let name = self.nodes[node_id].name().clone();
            self.nodes.by_name.remove(&name);
            self.postpone_deletion(node_id);
        }
        let mut peerings = PeeringDraft::default();
        for peer in self.nodes[node_id].iter_peers().collect::<Vec<_>>() {
            self.drop_peering(&mut peerings, node_id, peer);
        }
        let generation = self.emit(peerings.into_draft(), observer);
        self.mark_started(id, generation);
        self.revocations.insert(id, (node_id, generation));
        self.prepeering.request(self.now());
        id
    }

    /// Keeps the revocations open that wait for `peer`, which is about to be revoked too. That does
    /// not stop it from accepting their nodes: only the end of its lease is known to.
    fn keep_awaiting_peer(&mut self, peer: NodeId) {
        for (&id, &(revoked, _)) in &self.revocations {
            if self.version >= FormatVersion::V2 && self.may_accept_revoked(peer, revoked) {
                self.revoked_peers.insert((id, peer));
            }
        }
    }

    fn may_accept_revoked(&self, peer: NodeId, revoked: NodeId) -> bool {
        let drop_generation = self.dropped_peerings.get(&sort_pair(peer, revoked));
        drop_generation.is_some_and(|&generation| self.may_use_dropped_peering(peer, generation))
    }

    /// Iterates over the peers that were revoked after revocation `id` and may still forward.
    fn iter_revoked_peers(&self, id: ChangeId) -> impl Iterator<Item = NodeId> {
        self.revoked_peers.range((id, NodeId(0))..=(id, NodeId(u32::MAX))).map(|&(_, peer)| peer)
    }

    /// Returns the removed node whose unique name is `name`, or else one that was called `name` and
    /// for whose lease a revocation waits.
    pub(crate) fn find_removed_node(&self, name: &str) -> Option<NodeId> {
        let is_named = |node: &&Node| node.get_unique_name().eq_ignore_ascii_case(name);
        let named = self.nodes.iter_removed().find(is_named);
        let mut peers = self.revoked_peers.iter().map(|&(_, peer)| &self.nodes[peer]);
        let awaited = peers.find(|node| {
            node.membership == Membership::Removed && node.name().eq_ignore_ascii_case(name)
        });
        named.filter(|_| self.version >= FormatVersion::V2).or(awaited).map(Node::id)
    }

    pub(crate) fn advance_revocations(&mut self) {
        let now = self.now();
        self.revoked_peers.retain(|&(_, peer)| self.nodes[peer].is_leased(now));
        for (id, (node_id, generation)) in self.revocations.clone() {
            if self.changes.get(id).state < ChangeState::Enforced
                && self.have_awaited_nodes_acked(id, generation)
                && !self.awaits_earlier_drop(id, node_id)
            {
                self.mark_enforced(id);
            }
            if self.nodes[node_id].peerings.is_empty()
                && self.iter_revoked_peers(id).next().is_none()
            {
                self.revocations.remove(&id);
                self.mark_ended(id);
            }
        }
    }

    /// A peer whose peering was dropped before revocation `id` is not in that change's audience.
    fn awaits_earlier_drop(&self, id: ChangeId, revoked: NodeId) -> bool {
        let (awaited, mut peers) =
            (self.get_awaited_nodes(id), self.nodes[revoked].peerings.keys());
        self.version >= FormatVersion::V2
            && peers.any(|&peer| awaited.contains(peer.0) && self.may_accept_revoked(peer, revoked))
    }

    /// Lists the peers that may still accept traffic from the revoked node.
    pub(crate) fn list_pending_revocation_responses(&self, id: ChangeId) -> Vec<PendingResponse> {
        let (node_id, generation) = self.revocations[&id];
        let since = self.log.get_emitted_at(generation).unwrap_or(self.now());
        let peers = self.nodes[node_id].peerings.keys().copied();
        let peers = peers.chain(self.iter_revoked_peers(id));
        peers.map(|peer| PendingResponse::new(peer, ResponseKind::Ack, since)).collect()
    }
}
