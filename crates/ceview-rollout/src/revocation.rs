//! Revokes a node. It is assumed to be hostile, so only its peers' acknowledgements count (R8).

use ceview_model::{ChangeId, NodeId};
use smol_str::SmolStr;

use crate::node::Membership;
use crate::peering::PeeringDraft;
use crate::{ChangeKind, Mesh, Observer, PendingResponse, Refusal, ResponseKind};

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
        self.deactivate(node_id, membership, observer);
        if membership == Membership::Removed {
            let name = self.nodes[node_id].name().clone();
            self.nodes.by_name.remove(&name);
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

    pub(crate) fn advance_revocations(&mut self) {
        for (id, (node_id, generation)) in self.revocations.clone() {
            if self.is_enforced(generation) {
                self.mark_enforced(id);
            }
            if self.nodes[node_id].peerings.is_empty() {
                self.revocations.remove(&id);
                self.mark_ended(id);
            }
        }
    }

    /// Lists the peers that may still accept traffic from the revoked node.
    pub(crate) fn list_pending_revocation_responses(&self, id: ChangeId) -> Vec<PendingResponse> {
        let (node_id, generation) = self.revocations[&id];
        let since = self.log.get_emitted_at(generation).unwrap_or(self.now());
        let peers = self.nodes[node_id].peerings.keys();
        peers.map(|&peer| PendingResponse::new(peer, ResponseKind::Ack, since)).collect()
    }
}
