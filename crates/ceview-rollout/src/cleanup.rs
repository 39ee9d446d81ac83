//! Deletes removed nodes and invalid tokens, so that short-lived nodes do not grow the state.
//!
//! An unknown key or token is refused like a revoked one. With a valid token, a deleted key can
//! enroll as a new node, as a fresh key can.

use std::time::Duration;

use ceview_model::NodeId;
use serde::{Deserialize, Serialize};

use crate::{ClusterTime, FormatVersion, Mesh, Node, TokenHash};

/// A token is deleted when two passes, this far apart on the replicated clock, find it invalid. A
/// wall clock that is ahead for a shorter time therefore deletes no token.
const TOKEN_PASS_INTERVAL: Duration = Duration::from_secs(7 * 24 * 3600);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct TokenCleanup {
    next_pass_at: ClusterTime,
    /// The tokens that the last pass found invalid.
    invalid: imbl::OrdSet<TokenHash>,
}

impl Mesh {
    pub(crate) fn delete_obsolete_state(&mut self) {
        if self.version >= FormatVersion::V2 {
            self.delete_removed_nodes();
            self.delete_invalid_tokens();
            self.addresses.trim_quarantine();
        }
    }

    /// Keeps the removed node `node_id` for `offline_deadline` from now. An enrollment of its key
    /// that is retried, or commits a second time, must find it and not create another node.
    pub(crate) fn postpone_deletion(&mut self, node_id: NodeId) {
        if self.version >= FormatVersion::V2 {
            self.nodes[node_id].cut_off_at = self.now() + self.settings.offline_deadline;
        }
    }

    fn delete_removed_nodes(&mut self) {
        // A renumber keeps editing the records of its participants, removed ones included.
        if self.renumber.is_some() {
            return;
        }
        let unreferenced = self.nodes.iter_removed().filter(|node| self.is_unreferenced(node));
        for node_id in unreferenced.map(Node::id).collect::<Vec<NodeId>>() {
            self.nodes.delete(node_id);
        }
    }

    /// Until its lease has ended, a node must be able to learn that it was revoked: it keeps
    /// forwarding if the controllers merely do not know its key.
    fn is_unreferenced(&self, node: &Node) -> bool {
        let mut retags = self.policies.queue.iter().flat_map(|queued| queued.retags.iter());
        self.now() >= node.cut_off_at.max(node.lease.expires_at)
            && node.peerings.is_empty()
            && self.revocations.values().all(|&(node_id, _)| node_id != node.id())
            && retags.all(|&(node_id, _)| node_id != node.id())
    }

    fn delete_invalid_tokens(&mut self) {
        if self.now() < self.token_cleanup.next_pass_at {
            return;
        }
        let is_invalid = |&hash: &TokenHash| self.authenticate(hash, self.clock.unix_ms()).is_err();
        let invalid = self.tokens.keys().copied().filter(is_invalid);
        let (obsolete, recent): (Vec<_>, Vec<_>) =
            invalid.partition(|hash| self.token_cleanup.invalid.contains(hash));
        obsolete.iter().for_each(|hash| drop(self.tokens.remove(hash)));
        let next_pass_at = self.now() + TOKEN_PASS_INTERVAL;
        self.token_cleanup = TokenCleanup { next_pass_at, invalid: recent.into_iter().collect() };
    }
}
