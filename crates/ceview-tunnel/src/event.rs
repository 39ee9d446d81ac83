//! What a data plane reports to its driver.

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::sync::Arc;
use std::time::Duration;

use ceview_model::control::{OldAddressUse, PeeringRefusal};
use ceview_model::{Endpoints, Identity, NodeId, WireguardKey};
use derive_more::Display;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// A packet waits for a peering with this address. Repeated every few seconds while packets
    /// for the address keep coming, so the driver can ignore it while it has no controller.
    PeeringNeeded(Ipv4Addr),
    /// Suspended flows wait for a peering with this node, whose address has not led to it. A refusal
    /// goes to [`DataPlane::handle_name_refusal`](crate::DataPlane::handle_name_refusal).
    PeeringNeededByName(Arc<Identity>),
    /// The `owners` of a `NodeMessage::ConfirmKeys` for the generation of the current view.
    KeysConfirmed(Vec<NodeId>),
    /// These peers have just reached the idle timeout (`NodeMessage::ReportIdle`).
    PeersIdle(Vec<NodeId>),
    /// A local flow was refused or revoked. The same [`Output`](crate::Output) holds a TCP reset or
    /// an ICMP error for the application.
    FlowRefused(FlowRefusal),
    /// This peer, whose view is newer than the local one, says that the local node is cut off
    /// (R18). One peer's claim is a reason to report and to reconnect, not to stop forwarding.
    CutOffNotice(NodeId),
    /// The value for `NodeMessage::SetEndpoints` changed. Its `version` is 0.
    EndpointsChanged(Endpoints),
    /// A local application opened a flow to the old address of a peer that has switched.
    OldAddressUsed(OldAddressUse),
}

/// A flow, with the addresses that the local application uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FlowRefusal {
    pub protocol: u8,
    /// The port is the identifier for an ICMP echo, and 0 for other protocols without ports.
    pub local: SocketAddrV4,
    pub remote: SocketAddrV4,
    pub reason: RefusalReason,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Display)]
pub enum RefusalReason {
    #[display("denied by policy")]
    DeniedByPolicy,
    #[display("address retired")]
    AddressRetired,
    #[display("peer cut off")]
    PeerCutOff,
    #[display("this node is cut off")]
    LocalCutOff,
    /// A controller has refused the peering, and does not tell which of the two holds.
    #[display("denied by policy, or no such node")]
    UnknownPeer,
    #[display("peer not enrolled")]
    PeerNotEnrolled,
    #[display("peer revoked")]
    PeerRevoked,
    #[display("this node is revoked")]
    LocalRevoked,
    /// The view has lost the peer, and no controller has renewed the peering with the same node.
    #[display("peering lost")]
    PeeringLost,
    /// The peer has answered a keepalive with a reset.
    #[display("the peer no longer has the connection")]
    ConnectionGone,
}

impl From<PeeringRefusal> for RefusalReason {
    fn from(refusal: PeeringRefusal) -> Self {
        match refusal {
            PeeringRefusal::DeniedByPolicy => Self::UnknownPeer,
            PeeringRefusal::NotEnrolled => Self::PeerNotEnrolled,
            PeeringRefusal::Revoked => Self::PeerRevoked,
            PeeringRefusal::AddressRetired => Self::AddressRetired,
        }
    }
}

macro_rules! define_drop_reasons {
    ($($(#[$doc:meta])* $variant:ident = $label:literal,)*) => {
        /// Why a packet or a datagram was discarded. Displays as a metric label.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Display)]
        pub enum DropReason {
            $($(#[$doc])* #[display($label)] $variant,)*
        }

        impl DropReason {
            pub const ALL: &[Self] = &[$(Self::$variant),*];
        }
    };
}

define_drop_reasons! {
    /// The node has no lease.
    NotForwarding = "not_forwarding",
    /// Not a well-formed unicast IPv4 packet.
    MalformedPacket = "malformed_packet",
    /// Not a well-formed datagram, or one that failed authentication or the replay check.
    InvalidDatagram = "invalid_datagram",
    EgressDenied = "egress_denied",
    IngressDenied = "ingress_denied",
    /// The source or destination is not an address of that end of the tunnel.
    InvalidAddress = "invalid_address",
    AddressRetired = "address_retired",
    /// The peer or the local node is cut off.
    CutOff = "cut_off",
    /// A fragment whose first fragment was not accepted.
    OrphanFragment = "orphan_fragment",
    /// No peering or session came in time, or too many packets were waiting for one.
    NoSession = "no_session",
    /// A datagram for a session that this node does not have.
    UnknownSession = "unknown_session",
    /// A handshake to or from a key that is unknown or retired.
    UnknownKey = "unknown_key",
    /// A handshake message found its queue full, or expired in it.
    HandshakeOverload = "handshake_overload",
}

impl From<RefusalReason> for DropReason {
    fn from(reason: RefusalReason) -> Self {
        match reason {
            RefusalReason::DeniedByPolicy
            | RefusalReason::UnknownPeer
            | RefusalReason::PeerRevoked
            | RefusalReason::LocalRevoked => Self::EgressDenied,
            RefusalReason::PeerNotEnrolled
            | RefusalReason::PeeringLost
            | RefusalReason::ConnectionGone => Self::NoSession,
            RefusalReason::AddressRetired => Self::AddressRetired,
            RefusalReason::PeerCutOff | RefusalReason::LocalCutOff => Self::CutOff,
        }
    }
}

/// Totals since the data plane was created.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Counters {
    pub sent_packet_count: u64,
    pub received_packet_count: u64,
    /// Handshake initiations that were computed. A retransmission does not count.
    pub initiation_count: u64,
    /// Sessions that were confirmed in both directions, in either role.
    pub session_count: u64,
    drop_counts: [u64; DropReason::ALL.len()],
}

impl Counters {
    pub fn get_drop_count(&self, reason: DropReason) -> u64 {
        self.drop_counts[reason as usize]
    }

    /// Iterates over the reasons whose count is not 0.
    pub fn iter_drops(&self) -> impl Iterator<Item = (DropReason, u64)> {
        DropReason::ALL.iter().copied().zip(self.drop_counts).filter(|&(_, count)| count > 0)
    }

    pub(crate) fn count_drop(&mut self, reason: DropReason) {
        self.count_drops(reason, 1);
    }

    pub(crate) fn count_drops(&mut self, reason: DropReason, count: usize) {
        self.drop_counts[reason as usize] += count as u64;
    }
}

/// The session that carries traffic to a peer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PeerStatus {
    pub local_key: WireguardKey,
    pub remote_key: WireguardKey,
    pub session_age: Duration,
    /// The peer's address, or the relay's if `is_relayed`.
    pub endpoint: SocketAddr,
    pub is_relayed: bool,
    pub round_trip_time: Option<Duration>,
    pub flow_count: usize,
}
