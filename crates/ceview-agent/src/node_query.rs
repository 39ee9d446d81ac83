//! The questions about names and addresses that applications ask their node. Unlike a closure, a
//! query can pass from a draining process to its successor (R40).

use std::net::Ipv4Addr;

use ceview_model::{NodeId, NodeRecord};
use ceview_node::Node;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

/// A `peer_id` of `None` stands for the local node. These are a part of the handover format.
#[derive(Serialize, Deserialize)]
pub(crate) enum NodeQuery {
    PeerAtAddress(Ipv4Addr),
    /// Finds `peer_id` if it has `name`, in constant time.
    SameNameOwner {
        name: SmolStr,
        peer_id: Option<NodeId>,
    },
    /// Finds a node other than `peer_id` that has `name`.
    OtherNameOwner {
        name: SmolStr,
        peer_id: Option<NodeId>,
    },
}

impl NodeQuery {
    pub fn find_node(&self, node: &Node) -> Option<NodeId> {
        let view = node.client().view()?;
        let record: &NodeRecord = match self {
            Self::PeerAtAddress(address) => return node.data_plane()?.find_peer(*address),
            Self::SameNameOwner { name, peer_id } => view
                .get_record(peer_id.unwrap_or(view.local.id))
                .filter(|it| it.identity.name == *name)?,
            Self::OtherNameOwner { name, peer_id } => {
                let mut records = view.peers.values().map(|peer| &peer.record).chain([&view.local]);
                records.find(|it| {
                    it.identity.name == *name && it.id != peer_id.unwrap_or(view.local.id)
                })?
            }
        };
        Some(record.id)
    }
}
