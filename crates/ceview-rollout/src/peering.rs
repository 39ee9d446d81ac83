//! Creates and drops peerings (R2).

use std::sync::Arc;

use ceview_model::control::{PeerTarget, PeeringRefusal};
use ceview_model::{Generation, NodeId, Operation, Peer};
use foldhash::HashMap;

use crate::generations::Draft;
use crate::node::Peering;
use crate::{Gate, Mesh, Observer};

/// A generation that adds and drops peerings.
#[derive(Default)]
pub(crate) struct PeeringDraft {
    draft: Draft,
    /// The records sent so far, by node and by whether they hide its old key.
    records: HashMap<(NodeId, bool), Arc<Peer>>,
}

impl PeeringDraft {
    pub fn into_draft(self) -> Draft {
        self.draft
    }
}

pub(crate) fn sort_pair(first: NodeId, second: NodeId) -> (NodeId, NodeId) {
    (first.min(second), first.max(second))
}

impl Mesh {
    /// Returns the node that `target` names, if the current rules relate it to `requester`.
    pub fn resolve_peer_target(
        &self,
        requester: NodeId,
        target: &PeerTarget,
    ) -> Result<NodeId, PeeringRefusal> {
        let node_id = match target {
            PeerTarget::Name(name) => self.find_node(name).ok().map(|node| node.id()),
            PeerTarget::Address(address) => self.addresses.get_owner(*address),
        };
        let is_related = |&peer: &NodeId| {
            let (node, peer) = (&self.nodes[requester], &self.nodes[peer]);
            peer.id() != requester
                && peer.is_member()
                && self
                    .policies
                    .current
                    .rules
                    .relates(node.record.as_subject(), peer.record.as_subject())
        };
        if let Some(peer) = node_id.filter(is_related) {
            return Ok(peer);
        }
        // A retired address reveals no more than its successor does.
        if let &PeerTarget::Address(address) = target
            && let Some(successor) = self.addresses.find_successor(address)
            && self.addresses.get_owner(successor).filter(is_related).is_some()
        {
            return Err(PeeringRefusal::AddressRetired);
        }
        Err(PeeringRefusal::DeniedByPolicy)
    }

    pub(crate) fn add_peering(
        &mut self,
        peerings: &mut PeeringDraft,
        first: NodeId,
        second: NodeId,
    ) {
        // An unacknowledged drop leaves the old peering's obligations in force (R12).
        let created = match self.nodes[first].peerings.get(&second) {
            None => self.log.get_next_generation(),
            Some(&Peering { is_dropped: false, .. }) => return,
            Some(&Peering { created, .. }) => {
                Arc::make_mut(&mut self.dropped_peerings).remove(&sort_pair(first, second));
                if let Some(renumber) = &mut self.renumber {
                    renumber.observe_restored_peering(self.log.get_next_generation());
                }
                created
            }
        };
        for (node_id, peer_id) in [(first, second), (second, first)] {
            let peering = Peering { created, is_idle: false, is_dropped: false };
            Arc::make_mut(&mut self.nodes[node_id].peerings).insert(peer_id, peering);
            let peer = &self.nodes[peer_id];
            let record = peerings.records.entry((peer_id, peer.hides_old_key(created)));
            let record = record.or_insert_with(|| Arc::new(peer.to_peer(created))).clone();
            peerings.draft.send(node_id, Operation::AddPeer(record));
            if let Some(renumber) = &mut self.renumber {
                renumber.observe_peering(node_id, &peer.record);
            }
        }
    }

    pub(crate) fn drop_peering(
        &mut self,
        peerings: &mut PeeringDraft,
        first: NodeId,
        second: NodeId,
    ) {
        for (node_id, peer_id) in [(first, second), (second, first)] {
            self.get_peering_mut(node_id, peer_id).is_dropped = true;
            peerings.draft.send(node_id, Operation::RemovePeer(peer_id));
        }
        let generation = self.log.get_next_generation();
        Arc::make_mut(&mut self.dropped_peerings).insert(sort_pair(first, second), generation);
    }

    /// Drops the peering once both ends have reported it idle, unless it is kept ahead of use.
    pub(crate) fn mark_idle(
        &mut self,
        peerings: &mut PeeringDraft,
        node_id: NodeId,
        peer_id: NodeId,
    ) {
        if !self.nodes[node_id].is_peered_with(peer_id) {
            return;
        }
        let (node, peer) = (&self.nodes[node_id], &self.nodes[peer_id]);
        if self.prepeering.covers(&node.record, &peer.record) {
            return;
        }
        if peer.peerings[&node_id].is_idle {
            self.drop_peering(peerings, node_id, peer_id);
        } else {
            self.get_peering_mut(node_id, peer_id).is_idle = true;
        }
    }

    pub(crate) fn emit_peerings(&mut self, peerings: PeeringDraft, observer: &mut dyn Observer) {
        if !peerings.draft.is_empty() {
            self.emit(peerings.draft, observer);
        }
    }

    /// Emits and resets `peerings` if it carries the record of `node_id`.
    pub(crate) fn emit_peerings_that_add(
        &mut self,
        node_id: NodeId,
        peerings: &mut PeeringDraft,
        observer: &mut dyn Observer,
    ) {
        if [false, true].iter().any(|&hides| peerings.records.contains_key(&(node_id, hides))) {
            self.emit_peerings(std::mem::take(peerings), observer);
        }
    }

    /// Returns whether `node_id` may still be using a peering that `generation` dropped. Nothing
    /// that a revoked node acknowledges would count, so only its peer is asked.
    pub(crate) fn may_use_dropped_peering(&self, node_id: NodeId, generation: Generation) -> bool {
        let node = &self.nodes[node_id];
        node.is_member() && node.acked < generation && node.is_leased(self.now())
    }

    /// Forgets the dropped peerings that neither end can be using.
    pub(crate) fn forget_dropped_peerings(&mut self) {
        let is_settled = |(&(first, second), &generation): (&(NodeId, NodeId), &Generation)| {
            let is_used =
                [first, second].iter().any(|&end| self.may_use_dropped_peering(end, generation));
            Gate::DroppedPeering.is_open(!is_used).then_some((first, second))
        };
        for (first, second) in
            self.dropped_peerings.iter().filter_map(is_settled).collect::<Vec<_>>()
        {
            Arc::make_mut(&mut self.dropped_peerings).remove(&(first, second));
            for (node_id, peer_id) in [(first, second), (second, first)] {
                Arc::make_mut(&mut self.nodes[node_id].peerings).remove(&peer_id);
                self.remove_pending_confirmation(node_id, peer_id);
            }
        }
    }

    fn get_peering_mut(&mut self, node_id: NodeId, peer_id: NodeId) -> &mut Peering {
        let peerings = Arc::make_mut(&mut self.nodes[node_id].peerings);
        peerings.get_mut(&peer_id).expect("peerings are symmetric")
    }
}
