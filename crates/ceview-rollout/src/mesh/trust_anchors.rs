//! Says which nodes may still trust a retired certificate authority.
//!
//! Nodes do not acknowledge the description of the cluster. So a generation that changes nothing follows
//! each description that drops a trust anchor, and a session sends the two in that order.

use ceview_model::{NodeId, Operation};

use crate::generations::Draft;
use crate::{Behavior, Mesh, Node, NodeState, Observer};

impl Mesh {
    pub(super) fn publish_trust_generation(&mut self, observer: &mut dyn Observer) {
        if self.common.version.supports(Behavior::TrustGenerations) {
            let mut draft = Draft::default();
            draft.add_to_hash(&self.cluster.version);
            let delta = [Operation::EditRules(Default::default())].into();
            draft.send_unhashed(self.common.members.active().clone(), delta);
            self.trust_generation = self.common.publish(draft, observer);
        }
    }

    pub(super) fn lacks_trust_generation(&self, node_id: NodeId) -> bool {
        self.get_acked(node_id) < self.trust_generation
    }

    /// Iterates over the members that may trust an anchor that is not among `trust_anchors`, the
    /// current ones. Before state version 7 nothing records that, so those are the ones that are not live.
    pub fn iter_nodes_with_retired_anchors(
        &self,
        trust_anchors: &[Vec<u8>],
    ) -> impl Iterator<Item = &Node> {
        let is_announced = self.cluster.trust_anchors.iter().all(|it| trust_anchors.contains(it));
        let is_recorded = self.common.version.supports(Behavior::TrustGenerations);
        self.iter_nodes().filter(move |node| {
            let is_stored = is_recorded && self.get_stored(node.id()) >= self.trust_generation;
            // A node reports its writes only with its next acknowledgement, but a failed one at once.
            let is_storing = || {
                !self.lacks_trust_generation(node.id())
                    && node.get_state(self.now()) == NodeState::Live
                    && node.status.error.is_none()
            };
            node.is_member() && !(is_announced && (is_stored || is_storing()))
        })
    }
}
