//! Direct and relayed paths.

use std::net::SocketAddr;

use ceview_model::NodeId;

use crate::DropReason;

/// The way to or from a peer. That of a received datagram is a claim that anyone can forge, with
/// or without a relay. Only a cookie or the datagram's own authentication proves anything.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub(crate) enum Path {
    Direct(SocketAddr),
    Relayed { relay: SocketAddr, peer_id: NodeId },
}

impl Path {
    pub fn get_next_hop(self) -> SocketAddr {
        match self {
            Self::Direct(address) | Self::Relayed { relay: address, .. } => address,
        }
    }

    /// Returns the node at the far end of a relayed path.
    pub fn get_relayed_peer(self) -> Option<NodeId> {
        match self {
            Self::Direct(_) => None,
            Self::Relayed { peer_id, .. } => Some(peer_id),
        }
    }

    /// A third node can relay a copy of a datagram from `peer_id`, but must not attract the replies.
    pub fn check_sender(self, peer_id: NodeId) -> Result<(), DropReason> {
        let is_valid = self.get_relayed_peer().is_none_or(|sender| sender == peer_id);
        is_valid.then_some(()).ok_or(DropReason::InvalidDatagram)
    }

    pub fn is_relayed(self) -> bool {
        matches!(self, Self::Relayed { .. })
    }
}
