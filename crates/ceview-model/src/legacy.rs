//! A node's step in the adoption of an old mesh, and the path that two nodes use (R35).

use std::net::Ipv4Addr;

use derive_more::Display;
use serde::{Deserialize, Serialize};

use crate::NodeId;

/// How a machine uses the mesh that Ceview replaces.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Display, Serialize, Deserialize)]
pub enum LegacyState {
    /// The node has only Ceview's tunnels.
    #[default]
    #[display("absent")]
    Absent,
    /// The machine runs no agent. Only the views of the nodes that talk to it have this record.
    #[display("unenrolled")]
    Unenrolled,
    /// The node passes all traffic of the old mesh, and reports what the rules would deny.
    #[display("observing")]
    Observing,
    /// The node filters both paths, and sends on the old mesh.
    #[display("filtering")]
    Filtering,
    /// The node filters both paths, and sends through the tunnel to peers that have switched too.
    #[display("switched")]
    Switched,
    /// The node accepts nothing from the old mesh.
    #[display("retired")]
    Retired,
}

/// The path on which a node sends to one peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PairPath {
    Legacy,
    /// The tunnel, and the old mesh while the tunnel has no session.
    TunnelWithFallback,
    Tunnel,
}

impl LegacyState {
    pub fn is_on_old_mesh(self) -> bool {
        !matches!(self, Self::Absent | Self::Retired)
    }

    pub fn select_path(self, peer: Self) -> PairPath {
        match (self, peer) {
            (Self::Switched, Self::Switched) => PairPath::TunnelWithFallback,
            _ if self.accepts_legacy_packets(peer) => PairPath::Legacy,
            _ => PairPath::Tunnel,
        }
    }

    pub fn accepts_legacy_packets(self, peer: Self) -> bool {
        self.is_on_old_mesh() && peer.is_on_old_mesh()
    }

    /// Returns whether `peer` is cut off, and shares no old mesh with the node. That mesh needs no key or
    /// lease of Ceview, and a machine whose agent was removed never resyncs.
    pub fn is_peer_unreachable(self, peer: &crate::NodeRecord) -> bool {
        peer.is_cut_off && !self.accepts_legacy_packets(peer.legacy)
    }

    /// Returns whether a node passes its traffic with `peer` whatever the rules say.
    pub fn is_unfiltered(self, peer: Self) -> bool {
        self == Self::Observing && peer.is_on_old_mesh()
    }
}

/// What a node with `--legacy-interface` has seen on the old mesh.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LegacyReport {
    /// The flows that an observing node has passed, and that its rules are not known to allow.
    pub denied_flows: Vec<LegacyFlow>,
    /// The node has seen more such flows.
    pub is_truncated: bool,
    /// The switched peers that need the old mesh, because their tunnel is not known to work.
    pub fallback_peers: Vec<NodeId>,
}

impl LegacyReport {
    pub const MAX_FLOW_COUNT: usize = 48;
    pub const MAX_PEER_COUNT: usize = 16;

    pub fn truncate_lists(&mut self) {
        self.is_truncated |= self.denied_flows.len() > Self::MAX_FLOW_COUNT;
        self.denied_flows.truncate(Self::MAX_FLOW_COUNT);
        self.denied_flows.shrink_to_fit();
        self.fallback_peers.truncate(Self::MAX_PEER_COUNT);
        self.fallback_peers.shrink_to_fit();
    }
}

/// The flows to one service between a node and one address of the old mesh.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LegacyFlow {
    pub remote: Ipv4Addr,
    /// The remote end opened the flows.
    pub is_inbound: bool,
    pub protocol: u8,
    /// The server's port, or 0 for a protocol without ports.
    pub port: u16,
}
