//! What nodes were before a replacement or a retag, for interpreting their records of past flows.

use std::collections::BTreeMap;

use ceview_model::{Generation, Identity, NodeId};
use foldhash::HashMap;

use crate::{ClusterTime, Mesh, Node, VersionState};

impl Mesh {
    /// Returns a function that finds the node which replaced an ID, or else the node with that ID.
    pub fn build_successor_lookup<'a>(&'a self) -> impl Fn(NodeId) -> Option<&'a Node> {
        let replacements = self.iter_nodes().filter(|node| self.is_replacement(node));
        let by_first_node_id = HashMap::from_iter(
            replacements.map(|it| (self.get_main_store().get_first_node_id(it.id()), it)),
        );
        move |node_id| {
            let successor = by_first_node_id.get(&node_id).copied();
            successor.or_else(|| self.find_successor_by_name(node_id)).or(self.get_node(node_id))
        }
    }

    /// The store knows only the first and the last node of a line of replacements.
    pub(crate) fn find_successor_by_name(&self, node_id: NodeId) -> Option<&Node> {
        let node = self.get_node(node_id).filter(|it| !it.is_member())?;
        let owner = self.find_node(node.name()).ok()?;
        (self.get_main_store().get_first_node_id(owner.id())..owner.id())
            .contains(&node_id)
            .then_some(owner)
    }

    pub fn is_replacement(&self, node: &Node) -> bool {
        self.get_main_store().get_first_node_id(node.id()) != node.id()
    }

    /// Returns when `node` enrolled, which is known until its first rotation.
    pub fn find_enrollment_time(&self, node: &Node) -> Option<ClusterTime> {
        self.get_keys_created_at(node.id()).filter(|_| node.key_dropped_in == Generation(0))
    }

    /// Lists the tags and users that nodes have lost since `since_unix_ms`, each under the node's
    /// current name and with the last time at which it may have been in force.
    pub fn list_former_identities(
        &self,
        since_unix_ms: u64,
    ) -> BTreeMap<NodeId, Vec<(Identity, u64)>> {
        let (find_node, mut identities) = (self.build_successor_lookup(), BTreeMap::new());
        let entries =
            self.get_main_store().iter_versions().filter(|it| it.state != VersionState::Aborted);
        for version in entries.map(|entry| entry.version).filter(|it| !it.retags.is_empty()) {
            let until_unix_ms = self.changes.find(version.id).map_or(version.saved_unix_ms, |it| {
                it.ended_unix_ms.unwrap_or(self.common.clock.unix_ms())
            });
            for retag in version.retags.iter().filter(|_| until_unix_ms >= since_unix_ms) {
                let Some(node) = find_node(retag.first_node_id) else { continue };
                let identity = Identity { name: node.name().clone(), ..(*retag.previous).clone() };
                let former: &mut Vec<(Identity, u64)> = identities.entry(node.id()).or_default();
                if identity != *node.record.identity && former.iter().all(|it| it.0 != identity) {
                    former.push((identity, until_unix_ms));
                }
            }
        }
        identities
    }
}
