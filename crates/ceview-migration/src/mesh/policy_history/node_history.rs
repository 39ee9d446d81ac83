//! What nodes were before a replacement or a retag, for interpreting their records of past flows.

use crate::model::NodeId;

use crate::{Mesh, Node};

impl Mesh {
    /// The store knows only the first and the last node of a line of replacements.
    pub(crate) fn find_successor_by_name(&self, node_id: NodeId) -> Option<&Node> {
        let node = self.get_node(node_id).filter(|it| !it.is_member())?;
        let owner = self.find_node(node.name()).ok()?;
        (self.policies.get_first_node_id(owner.id())..owner.id())
            .contains(&node_id)
            .then_some(owner)
    }
}
