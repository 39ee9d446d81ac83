//! What a replica reads from the state in order to serve its connections.

use ceview_model::{Generation, IdentityKey, NodeId, Selector};
use roaring::{MultiOps, RoaringBitmap};

use crate::node_map::iter_ids;
use crate::{Mesh, Node};

impl Mesh {
    /// Returns whether the next entry continues a step of a transition (R23).
    pub fn has_unfinished_step(&self) -> bool {
        self.rotations.has_due_wave(&self.common)
            || self.renumber.as_ref().is_some_and(|renumber| renumber.has_due_wave())
    }

    /// Iterates over the active nodes that have a tag in `proxy_tags`, in ID order.
    pub fn iter_proxies(&self) -> impl Iterator<Item = &Node> {
        let (members, tags) = (&self.common.members, self.settings().proxy_tags.iter());
        let tagged = tags.map(|tag| members.select_active(&Selector::Tag(tag.clone())));
        tagged.union().into_iter().map(|index| &members[NodeId(index)])
    }

    /// Returns the proxy that holds `key`.
    pub fn find_proxy(&self, key: &IdentityKey) -> Option<&Node> {
        self.get_node(self.rotations.keys().find_owner(key)?).filter(|node| self.is_proxy(node))
    }

    pub fn is_proxy(&self, node: &Node) -> bool {
        let proxy_tags = &self.settings().proxy_tags;
        node.is_active() && node.record.identity.tags.iter().any(|tag| proxy_tags.contains(tag))
    }

    /// Lists the active nodes that owe the acknowledgement of one of `generations`.
    pub fn list_unacknowledged_nodes(&self, generations: &[Generation]) -> Vec<&Node> {
        let pending = generations.iter().map(|&it| self.common.generations.get_pending(it));
        let node_ids = pending.fold(RoaringBitmap::new(), |node_ids, it| node_ids | it);
        iter_ids(&node_ids).map(|node_id| &self.common.members[node_id]).collect()
    }
}
