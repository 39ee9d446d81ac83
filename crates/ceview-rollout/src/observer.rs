//! How the state machine tells connected nodes' sessions what happened.

use std::sync::Arc;

use ceview_model::control::{ClusterInfo, LeaseGrant, LeaseTerms, PeerTarget, PeeringRefusal};
use ceview_model::{Delta, Endpoints, Head, IdentityKey, NodeId, UsageQuery};
use ipnet::Ipv4Net;
use roaring::RoaringBitmap;

use crate::{Publication, ReplicaId};

/// Something that the session of one node has to know, in log order.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Notice {
    /// Generation `head` affects the node.
    Delta {
        head: Head,
        delta: Delta,
        /// Each `SetKeys` in `delta` is the next step for the keys in the node's view.
        has_key_steps: bool,
    },
    Endpoints {
        peer: NodeId,
        endpoints: Arc<Endpoints>,
    },
    /// `head` is the generation that the grant requires.
    Lease {
        head: Head,
        grant: Box<LeaseGrant>,
    },
    LeaseReleased,
    /// Sent at once, because the node's controller may be the last one that it knows.
    Cluster(Arc<ClusterInfo>),
    Ranges(Arc<[Ipv4Net]>),
    ReleasedRanges(Arc<[Ipv4Net]>),
    PeeringRefused {
        target: PeerTarget,
        reason: PeeringRefusal,
    },
    /// The replica that the state machine believes to serve the node.
    Presence(Option<ReplicaId>),
    /// A session that has not proven this key may no longer speak for the node.
    IdentityRequired(IdentityKey),
    /// The node was cut off, revoked or resynced, and has to be admitted again.
    Readmit,
    /// From the relay, not the mesh: a peer gets no answer from the node.
    Unreachable,
    /// From the API, not the mesh.
    QueryUsage(Arc<UsageQuery>),
    /// Likewise.
    QueryDiagnostics(Arc<ceview_model::diagnostics::DiagnosticQuery>),
    LeaseTerms(LeaseTerms),
    /// The state now records reports that it dropped until now.
    StateUpgraded,
    ResolverIsNode(std::net::Ipv4Addr),
    GatewayAssignment(Arc<ceview_model::GatewayAssignment>),
    Exclusions(Arc<ceview_model::Exclusions>),
}

/// Receives notices while an entry is being applied, so that fan-out starts before the remaining
/// gates are evaluated.
pub trait Observer {
    fn notify(&mut self, node_id: NodeId, notice: Notice);

    /// Takes one `notice` for each of `nodes`. An observer that serves many nodes keeps the set.
    fn notify_all(&mut self, nodes: &RoaringBitmap, notice: Notice) {
        for node_id in nodes.iter().map(NodeId) {
            if self.is_watching(node_id) {
                self.notify(node_id, notice.clone());
            }
        }
    }

    /// Takes a new generation. An observer that serves many nodes keeps a clone, and builds the
    /// notices after the entry.
    fn publish(&mut self, publication: &Publication) {
        let is_watched = |&index: &u32| self.is_watching(NodeId(index));
        let select_nodes = |nodes: &RoaringBitmap| nodes.iter().filter(is_watched).collect();
        for (node_id, notice) in Vec::from_iter(publication.iter_notices(select_nodes)) {
            self.notify(node_id, notice);
        }
    }

    /// Returning `false` saves building a notice for a node that another replica serves.
    fn is_watching(&self, _node_id: NodeId) -> bool {
        true
    }
}

impl Observer for () {
    fn notify(&mut self, _: NodeId, _: Notice) {}

    fn notify_all(&mut self, _: &RoaringBitmap, _: Notice) {}

    fn publish(&mut self, _: &Publication) {}
}

impl Observer for Vec<(NodeId, Notice)> {
    fn notify(&mut self, node_id: NodeId, notice: Notice) {
        self.push((node_id, notice));
    }
}
