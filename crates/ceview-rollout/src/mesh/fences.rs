//! Decides when peers and relays have to refuse the earlier processes of a node (R34).
//!
//! A node has a fence only while the gates count such a process, so an ordinary start or renewal
//! publishes nothing.

use ceview_model::{Capabilities, Capability, Endpoints, FencingToken, LeaseNumber, NodeId};

use super::peerings::PeeringDraft;
use crate::{Behavior, Gate, Mesh, Node, Observer};

impl Mesh {
    /// Returns whether a process of `node` other than the connected one may forward.
    pub(super) fn needs_fence(&self, node: &Node) -> bool {
        // The lost history can have had a takeover, whose earlier process nothing records.
        let lease_duration = self.settings().get_lease_duration(&node.record.identity);
        let may_have_earlier_process = node.get_earlier_lease_end(self.now()).is_some()
            || self.is_restored_within(lease_duration);
        self.common.version.supports(Behavior::Fences)
            && may_have_earlier_process
            && !Gate::Fence.is_removed()
    }

    /// Returns the fence of `node` after it has reported endpoints with the `reported` one. A process
    /// reports none before its first lease, so a report never lowers the fence.
    pub(super) fn select_fence(
        &self,
        node: &Node,
        reported: Option<&FencingToken>,
    ) -> Option<Box<FencingToken>> {
        let newest_lease =
            LeaseNumber { recovery_epoch: self.head().epoch, lease_epoch: node.lease.epoch };
        let current = node.endpoints.fence.as_deref();
        let raised = reported.filter(|reported| {
            self.common.version.supports(Behavior::Fences)
                && reported.number <= newest_lease
                && current.is_none_or(|current| current.number < reported.number)
        });
        raised.or(current).copied().map(Box::new)
    }

    pub(super) fn remove_fence(
        &mut self,
        node_id: NodeId,
        peerings: &mut PeeringDraft,
        observer: &mut dyn Observer,
    ) {
        let endpoints = &self.common.members[node_id].endpoints;
        if endpoints.fence.is_some() {
            let endpoints = Endpoints { fence: None, ..Endpoints::clone(endpoints) };
            self.set_endpoints(node_id, endpoints, peerings, observer);
        }
    }

    /// Returns whether a fence separates an instance with `capabilities` from the current one of
    /// `node`. That takes fencing tokens on both machines and on every peer.
    pub(super) fn can_fence_takeover(&self, node: &Node, capabilities: Capabilities) -> bool {
        let peers = self.iter_peers(node.id()).map(|peer_id| &self.common.members[peer_id]);
        let mut all_capabilities =
            peers.chain([node]).map(|node| node.release.capabilities).chain([capabilities]);
        self.common.version.supports(Behavior::Fences)
            && all_capabilities.all(|it| it.contains(Capability::FencingTokens))
    }
}
