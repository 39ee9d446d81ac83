//! Starts and completes revocations.

use std::time::Duration;

use ceview_model::{ChangeId, Generation, NodeId};
use smol_str::SmolStr;

use crate::generations::Draft;
use crate::membership::Membership;
use crate::{Behavior, ChangeKind, ChangeState, CutOffReason, Gate, Mesh, Node, Observer, Refusal};

impl Mesh {
    pub(super) fn revoke_node(
        &mut self,
        name: &str,
        actor: &SmolStr,
        observer: &mut dyn Observer,
    ) -> Result<ChangeId, Refusal> {
        let node_id = self.find_node(name)?.id();
        let (description, is_machine) = (format!("revoke {name}"), self.may_use_old_mesh(node_id));
        let id =
            self.end_membership(node_id, Membership::Revoked, actor, description, None, observer);
        if is_machine {
            self.block_machine(id, node_id, observer);
        }
        Ok(id)
    }

    pub(super) fn remove_node(
        &mut self,
        name: &str,
        actor: &SmolStr,
        observer: &mut dyn Observer,
    ) -> Result<ChangeId, Refusal> {
        let node_id = self.find_node(name)?.id();
        Ok(self.remove_member(node_id, actor, format!("remove {name}"), None, observer))
    }

    /// Ends the membership of `node_id`, and frees its name and its addresses.
    pub(super) fn remove_member(
        &mut self,
        node_id: NodeId,
        actor: &SmolStr,
        description: String,
        deadline: Option<Duration>,
        observer: &mut dyn Observer,
    ) -> ChangeId {
        let is_machine = self.may_use_old_mesh(node_id);
        let id = self.end_membership(
            node_id,
            Membership::Removed,
            actor,
            description,
            deadline,
            observer,
        );
        if is_machine {
            self.block_machine(id, node_id, observer);
        }
        for address in self.common.members[node_id].record.addresses.iter() {
            self.addresses.release(address, self.common.clock.now());
        }
        self.revoke_grants_of_node(&self.common.members[node_id].name().clone(), actor, observer);
        id
    }

    /// Drops every peering of `node_id` in one generation, and saves a change that tracks it.
    pub(super) fn end_membership(
        &mut self,
        node_id: NodeId,
        membership: Membership,
        actor: &SmolStr,
        description: String,
        deadline: Option<Duration>,
        observer: &mut dyn Observer,
    ) -> ChangeId {
        let id = self.save_change(ChangeKind::Revocation, actor, description, deadline);
        self.search_open_flows();
        if membership == Membership::Removed && self.has_stopped_cleanly(node_id) {
            self.revocations.mark_stopped(id);
        }
        self.revocations.keep_awaiting_peer(node_id, &self.common);
        self.deactivate_node(node_id, membership, observer);
        let mut draft = Draft::default();
        self.revoke_legacy_peer(&mut draft, id, node_id);
        self.record_legacy_membership(node_id);
        if membership == Membership::Removed {
            self.common.record_membership_change(node_id);
        }
        if membership == Membership::Removed {
            let removed = self.common.members[node_id].name();
            self.tokens.revoke_replace_tokens(|name| name.eq_ignore_ascii_case(removed));
        }
        self.repeat_unacked_drops(&mut draft, node_id);
        for peer in self.iter_peers(node_id).collect::<Vec<_>>() {
            self.drop_peering(&mut draft, node_id, peer);
        }
        let generation = self.common.publish(draft, observer);
        self.mark_started(id, generation);
        self.revocations.insert(id, node_id, generation);
        self.prepeering.request(self.now());
        self.remove_device_or_gateway(id, node_id, observer);
        id
    }

    /// Returns whether the member `node_id` has given up its lease, no copy or old disk of it can hold
    /// one, and the state version trusts that. Only version 6 does: the node's key outlasts its lease.
    fn has_stopped_cleanly(&self, node_id: NodeId) -> bool {
        let (node, now) = (&self.common.members[node_id], self.now());
        self.common.version.supports(Behavior::TrustedStops)
            && node.is_member()
            && !self.may_use_old_mesh(node_id)
            && node.membership != Membership::CutOff(CutOffReason::ConfirmedDown)
            && node.lease.is_released
            && !self.common.members.may_enforce_older(node_id, Generation(u64::MAX), now)
            && Gate::StoppedNode.is_open(!self.common.version.supports(Behavior::UntrustedStops))
    }

    /// Returns the removed node whose unique name is `name`, or else one that was called `name` and
    /// for whose lease a revocation waits.
    pub(super) fn find_removed_node(&self, name: &str) -> Option<NodeId> {
        let members = &self.common.members;
        let is_named = |node: &&Node| node.get_unique_name().eq_ignore_ascii_case(name);
        let mut peers = self.revocations.iter_all_revoked_peers().map(|peer| &members[peer]);
        let awaited = peers.find(|node| {
            node.membership == Membership::Removed && node.name().eq_ignore_ascii_case(name)
        });
        members.iter_removed().find(is_named).or(awaited).map(Node::id)
    }

    pub fn iter_removed_nodes(&self) -> impl Iterator<Item = &Node> {
        self.common.members.iter_removed()
    }

    /// Returns whether `node` is revoked, may hold a lease, and has not confirmed its stop (R8).
    pub fn awaits_stop_confirmation(&self, node: &Node) -> bool {
        !node.is_member()
            && self.common.members.may_hold_lease(node, self.now())
            && !node.instances.has_stopped()
    }

    pub(super) fn advance_revocations(&mut self) {
        self.revocations.forget_stopped_peers(&self.common);
        for id in self.revocations.iter_ids().collect::<Vec<_>>() {
            let awaited = self.enforcements.get_awaited_nodes(id, &self.common);
            if self.changes.get(id).state < ChangeState::Enforced
                && self.revocations.is_enforced(id, awaited, &self.common)
            {
                self.mark_enforced(id);
            }
            let is_enforced = self.changes.get(id).state >= ChangeState::Enforced;
            if self.has_lost_history_ended()
                && self.find_exposing_gateway(id).is_none()
                && self.revocations.remove_if_finished(id, is_enforced, &self.common)
            {
                self.mark_ended(id);
            }
        }
    }
}
