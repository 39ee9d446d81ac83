//! Starts and completes revocations.

use std::time::Duration;

use crate::model::{ChangeId, NodeId};
use smol_str::SmolStr;

use crate::generations::Draft;
use crate::membership::Membership;
use crate::{ChangeKind, ChangeState, Mesh, Node, Refusal};

impl Mesh {
    pub(super) fn revoke_node(&mut self, name: &str, actor: &SmolStr) -> Result<ChangeId, Refusal> {
        let node_id = self.find_node(name)?.id();
        Ok(self.end_membership(node_id, Membership::Revoked, actor, format!("revoke {name}"), None))
    }

    pub(super) fn remove_node(&mut self, name: &str, actor: &SmolStr) -> Result<ChangeId, Refusal> {
        let node_id = self.find_node(name)?.id();
        let id = self.end_membership(
            node_id,
            Membership::Removed,
            actor,
            format!("remove {name}"),
            None,
        );
        for address in self.common.members[node_id].record.addresses.iter() {
            self.addresses.release(address, self.common.clock.now());
        }
        Ok(id)
    }

    /// Drops every peering of `node_id` in one generation, and saves a change that tracks it.
    pub(super) fn end_membership(
        &mut self,
        node_id: NodeId,
        membership: Membership,
        actor: &SmolStr,
        description: String,
        deadline: Option<Duration>,
    ) -> ChangeId {
        let id = self.save_change(ChangeKind::Revocation, actor, description, deadline);
        if !self.common.version.is_migrating() {
            self.rule_changes.search_open_flows(&self.common, &self.policies.current().rules);
        }
        self.revocations.keep_awaiting_peer(node_id, &self.common);
        self.deactivate_node(node_id, membership);
        if membership == Membership::Removed {
            self.common.record_membership_change(node_id);
        }
        if membership == Membership::Removed && !self.common.version.keeps_replace_tokens() {
            let removed = self.common.members[node_id].name();
            self.tokens.revoke_replace_tokens(|name| name.eq_ignore_ascii_case(removed));
        }
        let mut draft = Draft::default();
        self.repeat_unacked_drops(&mut draft, node_id);
        for peer in self.iter_peers(node_id).collect::<Vec<_>>() {
            self.drop_peering(&mut draft, node_id, peer);
        }
        let generation = self.common.publish(draft);
        self.mark_started(id, generation);
        self.revocations.insert(id, node_id, generation);
        self.prepeering.request(self.now());
        id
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

    pub(super) fn advance_revocations(&mut self) {
        self.revocations.forget_stopped_peers(&self.common);
        for id in self.revocations.iter_ids().collect::<Vec<_>>() {
            let awaited = self.enforcements.get_awaited_nodes(id, &self.common);
            if self.changes.get(id).state < ChangeState::Enforced
                && self.revocations.is_enforced(id, awaited, &self.common)
            {
                self.mark_enforced(id);
            }
            if self.has_lost_history_ended()
                && self.revocations.remove_if_finished(id, &self.common)
            {
                self.mark_ended(id);
            }
        }
    }
}
