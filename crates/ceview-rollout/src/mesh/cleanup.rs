//! Deletes removed nodes and invalid tokens, so that short-lived nodes do not grow the state.
//!
//! An unknown key or token is refused like a revoked one. With a valid token, a deleted key can
//! enroll as a new node, as a fresh key can.

use ceview_model::NodeId;

use crate::{FormerPeerings, Mesh, Node};

impl Mesh {
    pub(super) fn delete_obsolete_state(&mut self) {
        self.delete_removed_nodes();
        self.token_cleanup.delete_invalid_tokens(&mut self.tokens, &self.common.clock);
        self.addresses.trim_quarantine();
        self.former_access.trim(&self.common);
    }

    fn delete_removed_nodes(&mut self) {
        // A renumber keeps editing the records of its participants, removed ones included.
        if self.renumber.is_some() {
            return;
        }
        let unreferenced =
            self.common.members.iter_removed().filter(|node| self.is_unreferenced(node));
        for node_id in unreferenced.map(Node::id).collect::<Vec<NodeId>>() {
            self.policies.delete_node(node_id);
            self.stages.delete_node(node_id);
            self.rotations.delete_node(node_id);
            self.address_reports.remove(node_id);
            self.common.delete_node(node_id);
        }
    }

    /// Until its lease has ended, a node must be able to learn that it was revoked: it keeps
    /// forwarding if the controllers merely do not know its key.
    fn is_unreferenced(&self, node: &Node) -> bool {
        let mut retags = self.policies.queue().iter().flat_map(|queued| queued.retags.iter());
        self.common.members.is_deletable(node.id())
            && self.now() >= node.cut_off_at.max(self.common.members.get_lease_end(node))
            // A dry run counts the flows of an ephemeral node for this long.
            && (node.ephemeral_lease.is_none()
                || self.now() >= node.lease.expires_at + FormerPeerings::RETENTION)
            && !self.common.members.recovery().unconfirmed().contains(node.id().0)
            && self.common.peerings.get(node.id()).is_empty()
            && !self.revocations.is_revoking(node.id())
            && retags.all(|&(node_id, _)| node_id != node.id())
    }
}
