//! Why a node passes no traffic, or refuses one flow.

use std::net::SocketAddrV4;

use ceview_model::control::PeeringRefusal;
use ceview_tunnel::RefusalReason;
use serde::{Deserialize, Serialize};

/// Why a node forwards nothing. A reload encodes it, so a new variant goes last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StopReason {
    #[error("this node has no lease yet; it needs a controller majority to start")]
    NoLease,
    #[error("this node has not bound its listeners yet")]
    ListenersNotBound,
    #[error("this node's lease expired; it resumes when it reaches a controller")]
    LeaseExpired,
    #[error("this node was cut off; it resyncs when it reaches a controller")]
    CutOff,
    #[error("this node lost the keys that its peers know; it gets new ones from a controller")]
    KeysLost,
    #[error("this node was revoked")]
    Revoked,
    #[error("this agent is a duplicate: another copy of its data directory is connected")]
    Duplicate,
    #[error("this node is shutting down")]
    ShutDown,
}

/// Why a peer cannot be reached. A reload encodes it, so a new variant goes last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error, Serialize, Deserialize)]
pub enum Refusal {
    /// The node's own rules deny the flow.
    #[error("denied by policy")]
    DeniedByPolicy,
    /// A controller does not tell a node whether one that the rules hide from it exists.
    #[error("denied by policy, or no such node")]
    UnknownPeer,
    #[error("peer not enrolled; an inventory has reserved it, and its agent has yet to join")]
    PeerNotEnrolled,
    #[error("peer revoked")]
    PeerRevoked,
    #[error("peering lost; no controller has renewed it with the same node")]
    PeeringLost,
    #[error("the peer no longer has the connection")]
    ConnectionGone,
    #[error("address retired")]
    AddressRetired,
    #[error("peer cut off")]
    PeerCutOff,
    #[error("peering timed out; first contact with a peer needs a controller majority")]
    PeeringTimeout,
    #[error(transparent)]
    Stopped(#[from] StopReason),
}

impl From<PeeringRefusal> for Refusal {
    fn from(refusal: PeeringRefusal) -> Self {
        RefusalReason::from(refusal).into()
    }
}

impl From<RefusalReason> for Refusal {
    fn from(reason: RefusalReason) -> Self {
        match reason {
            RefusalReason::DeniedByPolicy => Self::DeniedByPolicy,
            RefusalReason::UnknownPeer => Self::UnknownPeer,
            RefusalReason::PeerNotEnrolled => Self::PeerNotEnrolled,
            RefusalReason::PeerRevoked => Self::PeerRevoked,
            RefusalReason::PeeringLost => Self::PeeringLost,
            RefusalReason::ConnectionGone => Self::ConnectionGone,
            RefusalReason::AddressRetired => Self::AddressRetired,
            RefusalReason::PeerCutOff => Self::PeerCutOff,
            RefusalReason::LocalCutOff => StopReason::CutOff.into(),
            RefusalReason::LocalRevoked => StopReason::Revoked.into(),
        }
    }
}

/// An outbound flow that was refused, with the addresses that the local application used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FlowRefusal {
    pub protocol: u8,
    pub local: SocketAddrV4,
    pub remote: SocketAddrV4,
    pub reason: Refusal,
}

impl From<ceview_tunnel::FlowRefusal> for FlowRefusal {
    fn from(refusal: ceview_tunnel::FlowRefusal) -> Self {
        let reason = refusal.reason.into();
        Self { protocol: refusal.protocol, local: refusal.local, remote: refusal.remote, reason }
    }
}
