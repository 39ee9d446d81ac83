//! What a replica reads from the state in order to serve its connections.

use ceview_model::{Generation, IdentityKey, NodeId};
use roaring::{MultiOps, RoaringBitmap};

use crate::node_map::iter_ids;
use crate::{Mesh, Node};

impl Mesh {
    /// Like [`Self::are_peered`], but also true while an end can still defer their idle drop.
    pub fn may_exchange_packets(&self, first: NodeId, second: NodeId) -> bool {
        let is_dropped_as_idle = || {
            let (node, peer) = self.get_node(first).zip(self.get_node(second))?;
            let rules = self.get_rules_with_grants();
            Some(
                node.is_member()
                    && peer.is_member()
                    && self.common.peerings.get(first).contains_key(&second)
                    && rules.relates(node.record.as_subject(), peer.record.as_subject()),
            )
        };
        self.are_peered(first, second) || is_dropped_as_idle() == Some(true)
    }

    /// Returns whether a change has started and is not `enforced`, so that an operator waits for acks.
    pub fn has_unenforced_change(&self) -> bool {
        !self.enforcements.is_empty()
    }

    /// Counts the direct and the proxied nodes of `replica`, and reads no node.
    pub fn count_sessions(&self, replica: crate::ReplicaId) -> [u32; 2] {
        self.common.members.count_sessions(replica)
    }

    /// Returns a clone with only the nodes, the settings and the cluster. While a whole clone exists,
    /// each enrollment or key offer copies two shards of the key index.
    pub fn clone_nodes(&self) -> Self {
        Self { common: self.common.clone(), cluster: self.cluster.clone(), ..Self::default() }
    }

    /// Iterates over the active nodes that have a tag in `proxy_tags`, in ID order.
    pub fn iter_proxies(&self) -> impl Iterator<Item = &Node> {
        let (members, tags) = (&self.common.members, self.settings().proxy_tags.iter());
        let proxies = tags.map(|tag| members.get_tagged(tag)).union() & members.active();
        proxies.into_iter().map(|index| &members[NodeId(index)])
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
