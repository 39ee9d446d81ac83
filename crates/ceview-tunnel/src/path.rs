//! Direct and relayed paths.

use std::net::SocketAddr;

use ceview_model::NodeId;

/// The way to or from a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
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

    pub fn is_relayed(self) -> bool {
        matches!(self, Self::Relayed { .. })
    }
}
