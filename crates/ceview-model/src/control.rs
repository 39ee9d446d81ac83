//! The messages of the control connection between a node and a controller.
//!
//! The node sends [`NodeMessage::Hello`] and waits. The controller answers with one of:
//!
//! - `Reject`, and closes the connection;
//! - `ResyncRequired`, to which the node replies `Resync`; then `Welcome` and a `Snapshot` follow;
//! - `Welcome`, followed by a `Snapshot` for a new node or by one `Update` with the whole backlog.
//!
//! Reports are idempotent, and a controller can lose those that it has not committed. After each
//! `Welcome` a node therefore repeats its `Ack`, `Status` and `SetEndpoints`, and whichever
//! `OfferKeys`, `ConfirmKeys`, `RequestLease`, `RequestPeering` and `ReportIdle` still apply.

use std::net::{IpAddr, Ipv4Addr};
use std::sync::Arc;
use std::time::Duration;

use derive_more::Display;
use ipnet::Ipv4Net;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::diagnostics::{DiagnosticQuery, DiagnosticReport};
use crate::encoding::Encoding;
use crate::{
    AddressReport, Endpoints, Generation, Head, IdentityKey, InstanceId, KeyChain, LeaseHistory,
    LockId, MembershipStamp, NodeId, NodeView, ProxyListener, ProxyOffer, Release, Update,
    UsageQuery, UsageReport, WireguardKey,
};

/// A node that owes an `Ack` and has reported no error is offline after this much silence, whatever
/// its heartbeat timeout.
pub const ANSWER_TIMEOUT: Duration = Duration::from_secs(10);
/// The longest time between the dials of a node that controllers refuse, and so its longest wait in
/// a controller's queue (R31).
pub const MAX_DIAL_DELAY: Duration = Duration::from_secs(32);

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum NodeMessage {
    Hello(Box<Hello>),
    /// Answered with an empty `Update` if the node is behind the head, or else with `Heartbeat`.
    Heartbeat,
    /// Every generation up to this one is enforced and on disk (R4). `epoch` is that of the
    /// persisted [`Head`]; a controller ignores reports about another epoch.
    Ack {
        epoch: u64,
        generation: Generation,
    },
    Status(NodeStatus),
    /// Asks for a lease, which the node counts from the moment of this request (R17).
    /// `request_id` is random, so that a grant to an earlier process never matches.
    RequestLease {
        request_id: u64,
    },
    /// The node has stopped forwarding. Answered with `LeaseReleased` once committed.
    ReleaseLease {
        epoch: u64,
    },
    /// Answers [`NodeView::key_request`] once the new private keys are on disk.
    OfferKeys(Box<KeyOffer>),
    /// At `generation` each of `owners` is switched, and this node has no live session on the
    /// owner's old key (R12). The node lists itself for its own key.
    ConfirmKeys {
        epoch: u64,
        generation: Generation,
        owners: Vec<NodeId>,
    },
    /// Answered with `PeeringRefused`, or by a generation that adds the peer.
    RequestPeering(PeerTarget),
    /// These peers have had no traffic and no conntrack entry for `peering_idle_timeout`.
    ReportIdle(Vec<NodeId>),
    SetEndpoints(Box<Endpoints>),
    /// Answers `ResyncRequired`, with keys if that message carried a `key_request`.
    Resync(Option<Box<KeyOffer>>),
    /// Advisory, and not repeated after a `Welcome`.
    ReportOldAddressUses(Vec<OldAddressUse>),
    /// Precedes the `Ack` of its generation, and the first `Status` of a connection that says that
    /// the node forwards.
    ReportAddresses(Arc<AddressReport>),
    /// Answers `QueryUsage`.
    Usage(Box<UsageReport>),
    /// No supported release sends this. It keeps the indexes of the later variants.
    Pong,
    /// Like `Ack`, but only the generations up to `stored` are on disk (R4). It needs a controller
    /// with [`crate::Capability::EarlyAcks`].
    EarlyAck {
        epoch: u64,
        generation: Generation,
        stored: Generation,
    },
    /// From a node that is a proxy, once on each connection.
    ProxyListener(Box<ProxyListener>),
    /// Answers `RequestKeyChain`.
    KeyChain(KeyChain),
    /// From a node with `--gateway`, on each connection and after each change.
    Gateway(Box<crate::GatewayReport>),
    /// A watermark: `ConfirmKeys` for every key that was switched up to `generation`, except those of
    /// `exceptions`. It needs a controller with [`crate::Capability::KeyWatermarks`].
    ConfirmKeysThrough {
        epoch: u64,
        generation: Generation,
        exceptions: Vec<NodeId>,
    },
    /// Answers `QueryDiagnostics`.
    Diagnostics(Box<DiagnosticReport>),
}

impl NodeMessage {
    /// The most `exceptions` in a [`Self::ConfirmKeysThrough`].
    pub const MAX_KEY_EXCEPTION_COUNT: usize = 256;
}

/// A local application opened a flow to the old address of `peer`, which is already switched.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct OldAddressUse {
    pub peer: NodeId,
    pub protocol: u8,
    /// The destination port, or 0 for a protocol without ports.
    pub port: u16,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ControllerMessage {
    Welcome {
        node_id: NodeId,
        incarnation: u32,
        peering_idle_timeout: Duration,
        #[serde(with = "crate::encoding::added")]
        release: Release,
        /// A node whose lease has other terms renews it.
        #[serde(with = "crate::encoding::added")]
        lease_terms: Option<LeaseTerms>,
        /// This controller's entry in [`ClusterInfo::controllers`], for a node behind a proxy.
        #[serde(with = "crate::encoding::added")]
        address: Option<String>,
        /// The newest [`LeaseGrant::epoch`] of the node. A process with an older lease renews it,
        /// because another process may have a later fencing token (R34).
        #[serde(with = "crate::encoding::added")]
        lease_epoch: u64,
        /// The controllers remove the node once it has no lease, and later forget its key (R17).
        #[serde(with = "crate::encoding::added")]
        is_ephemeral: bool,
    },
    Reject(Rejection),
    /// The node cannot replay. Unless `reason` is `NewEpoch`, it discards its lease.
    ResyncRequired {
        reason: ResyncReason,
        key_request: Option<Generation>,
        /// The recovery epoch of `key_request`.
        #[serde(with = "crate::encoding::added")]
        epoch: Option<u64>,
        /// The identity keys that the controller has for the node, which must not erase them.
        #[serde(with = "crate::encoding::added")]
        committed_keys: Vec<IdentityKey>,
        /// A node that cannot store keys may answer `key_request` without an offer.
        #[serde(with = "crate::encoding::added")]
        are_keys_optional: bool,
    },
    /// Replaces the node's view. A node refuses one from an earlier epoch, or from an earlier
    /// generation of its own epoch.
    Snapshot(Box<NodeView>),
    Update(Update),
    /// One that answers no heartbeat means that a peer cannot reach the node through its relay.
    Heartbeat,
    Lease(LeaseGrant),
    LeaseReleased,
    /// Peers' endpoints. The node has now seen every change up to `version`.
    Endpoints {
        version: u64,
        peers: Vec<(NodeId, Arc<Endpoints>)>,
    },
    PeeringRefused {
        target: PeerTarget,
        reason: PeeringRefusal,
    },
    /// Replaces the stored cluster description. Sent when [`Hello::cluster_version`] is behind.
    Cluster(Arc<ClusterInfo>),
    /// Asks the node to move to this less loaded controller. The connection stays usable.
    Redirect {
        address: String,
        /// A node of release 0.2.0 would then stay if that controller is farther.
        #[serde(with = "crate::encoding::added")]
        is_optional: bool,
    },
    /// The ranges of the mesh, retired ones included until they are released. It precedes the update
    /// that gives the node an address in a new one.
    Ranges(Arc<[Ipv4Net]>),
    QueryUsage(Arc<UsageQuery>),
    /// The terms of the next grant have changed. A node whose lease has other terms renews it.
    LeaseTerms(LeaseTerms),
    /// A part of a large message.
    Chunk {
        chunk: Chunk,
        is_last: bool,
    },
    /// Answers a heartbeat while the controller has no leader or cannot write its log.
    Detached,
    /// No supported release sends this. It keeps the indexes of the later variants.
    Ping,
    /// Replaces the last offer (R30).
    Proxies(Arc<ProxyOffer>),
    /// Ends the answer to a `Hello` or a `Heartbeat` that came through a proxy: the proxy withholds
    /// nothing that the controller had sent by then.
    Current {
        /// The time until the proxy's other nodes send their heartbeats.
        heartbeat_delay: Duration,
    },
    /// Ranges that a node may have kept from before a restore, and drops at the next `Ranges` (R27).
    ReleasedRanges(Arc<[Ipv4Net]>),
    /// Answers a `Hello` after a restore: asks for the links of its key chain before the index `end`.
    RequestKeyChain {
        end: u32,
    },
    /// Precedes `PeeringRefused` if the node has reported its target as a resolver, and that address is
    /// or was a node's (R27).
    ResolverIsNode(Ipv4Addr),
    /// Follows each change of the assignment, and each `Gateway` that names another revision.
    GatewayAssignment(Arc<crate::GatewayAssignment>),
    /// Replaces the node's exclusions. From state version 6, it precedes each `Ranges` that needs it.
    Exclusions(Arc<crate::Exclusions>),
    /// How many short records precede this message, so that a proxy cannot skip one (R30). The first
    /// lets the node send its own. It needs [`crate::Capability::ShortRecords`].
    ShortRecordCount(u64),
    /// Repeats while an admission waits for a commit and the controller works, so that the node stays.
    Queued,
    /// It needs [`crate::Capability::Diagnostics`].
    QueryDiagnostics(Arc<DiagnosticQuery>),
}

impl ControllerMessage {
    /// The limit on an encoded message, such as a hub's snapshot or a long backlog.
    pub const MAX_BYTES: usize = 256 << 20;
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Chunk {
    Content(Arc<Vec<u8>>),
    /// One of [`Hello::held_chunks`].
    Held(ChunkId),
}

impl Chunk {
    /// The encoding of the message that the chunks add up to.
    pub const ENCODING: Encoding = Encoding::V2;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ChunkId([u8; 16]);

impl ChunkId {
    pub fn from_content(content: &[u8]) -> Self {
        Self(*blake3::hash(content).as_bytes().first_chunk().expect("a digest has 32 bytes"))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Hello {
    /// The applied head, or `None` if the node has no view.
    pub head: Option<Head>,
    /// One proof for each identity key that the node holds besides the TLS client key. A node in
    /// a rotation cannot know which of its keys are committed, so it proves all of them.
    pub proofs: Vec<IdentityProof>,
    /// Present until the node has a view. Ignored if a proven key is already enrolled.
    pub enrollment: Option<EnrollmentRequest>,
    /// The silence after which the controller reports this node offline.
    pub heartbeat_timeout: Duration,
    /// The `version` of the last `Endpoints` message that the view includes, or 0.
    pub endpoints_version: u64,
    pub cluster_version: u64,
    #[serde(with = "crate::encoding::added")]
    pub release: Release,
    #[serde(with = "crate::encoding::added")]
    pub instance: InstanceId,
    /// Present once the TLS client key has a predecessor.
    #[serde(with = "crate::encoding::added")]
    pub succession: Option<KeySuccession>,
    /// The chunks of an interrupted transfer, to which the first view on this connection can refer.
    #[serde(with = "crate::encoding::added")]
    pub held_chunks: Vec<ChunkId>,
    /// The addresses of the node's interfaces, by which it is offered proxies.
    #[serde(with = "crate::encoding::added")]
    pub lan_addresses: Vec<IpAddr>,
    /// The node's [`ClusterInfo::membership`].
    #[serde(with = "crate::encoding::added")]
    pub membership: Option<MembershipStamp>,
    #[serde(with = "crate::encoding::added")]
    pub lock_id: LockId,
    #[serde(with = "crate::encoding::added")]
    pub lease_history: LeaseHistory,
}

impl Hello {
    pub const MAX_HELD_CHUNK_COUNT: usize = 512;
    pub const MAX_PROOF_COUNT: usize = 4;
    pub const MAX_HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(600);
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EnrollmentRequest {
    pub token_secret: [u8; 32],
    pub name: SmolStr,
    /// Paired with the TLS client key.
    pub wireguard_key: WireguardKey,
}

/// Lets restored controllers recognize a node by a key that it has retired since their backup.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KeySuccession {
    /// Paired with the TLS client key.
    pub wireguard_key: WireguardKey,
    /// The newest predecessors of the TLS client key.
    pub chain: KeyChain,
    /// How many links precede `chain`. See [`ControllerMessage::RequestKeyChain`].
    #[serde(with = "crate::encoding::added")]
    pub earlier_link_count: u32,
}

/// A signature by `key` that binds it to this TLS connection.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct IdentityProof {
    pub key: IdentityKey,
    pub signature: Vec<u8>,
}

/// The public halves of the key pair that a node generated for `request`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KeyOffer {
    pub request: Generation,
    pub wireguard_key: WireguardKey,
    pub identity: IdentityProof,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NodeStatus {
    /// The node is leased, has its listeners bound and passes traffic.
    pub is_forwarding: bool,
    /// Why the node cannot apply or persist generations, or reach its peers.
    pub error: Option<SmolStr>,
}

/// Permission to forward for `duration` from the request, once `generation` is applied (R17, R19).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LeaseGrant {
    pub request_id: u64,
    pub epoch: u64,
    pub generation: Generation,
    pub duration: Duration,
    /// The node may resume from disk within this lease, and does not release it (`offline_start`).
    pub allows_offline_start: bool,
    /// Another process may still forward with the node's keys, so this one publishes a fence (R34).
    #[serde(with = "crate::encoding::added")]
    pub needs_fence: bool,
    /// The controllers' clocks at the grant, from which the node counts access grants down (R39).
    #[serde(with = "crate::encoding::added")]
    pub clocks: Option<crate::ClusterClocks>,
}

/// The fields of a [`LeaseGrant`] that depend on the settings and on the node's tags.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LeaseTerms {
    pub duration: Duration,
    pub allows_offline_start: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Display, Serialize, Deserialize)]
pub enum PeerTarget {
    Address(Ipv4Addr),
    Name(SmolStr),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Display, Serialize, Deserialize)]
pub enum PeeringRefusal {
    /// Also the answer for a node that does not exist, which a node must not be able to tell.
    #[display("denied by policy, or no such node")]
    DeniedByPolicy,
    #[display("address retired")]
    AddressRetired,
    /// The rules relate the requester to the node, which an inventory has only reserved.
    #[display("peer not enrolled")]
    NotEnrolled,
    /// The rules relate the requester to the node, which is revoked.
    #[display("peer revoked")]
    Revoked,
}

impl PeeringRefusal {
    /// Returns the refusal that an agent with `capabilities` can read.
    pub fn downgrade(self, capabilities: crate::Capabilities) -> Self {
        match self {
            Self::NotEnrolled | Self::Revoked
                if !capabilities.contains(crate::Capability::MembershipRefusals) =>
            {
                Self::DeniedByPolicy
            }
            refusal => refusal,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Display, Serialize, Deserialize)]
pub enum ResyncReason {
    #[display("the node was cut off")]
    CutOff,
    #[display("the node's disk is older than what it acknowledged, or its backlog is too large")]
    OldDisk,
    #[display("the controllers started a new recovery epoch")]
    NewEpoch,
    #[display("the node last ran from another data directory or machine")]
    NewInstance,
    /// The answer confirms that the node has no lease, not even on disk, and `Reject` follows (R8).
    /// It needs [`crate::Capability::StopConfirmations`].
    #[display("the node was revoked")]
    Revoked,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, thiserror::Error, Serialize, Deserialize)]
pub enum Rejection {
    /// Temporary: the node tries another controller.
    #[error("this controller is behind, overloaded or without a leader")]
    Unavailable,
    /// The node keeps its view and lease, and tries another controller.
    #[error("the controller's history differs from the node's at generation={0}")]
    DifferentHistory(Generation),
    #[error("no identity key of this node is enrolled; enroll it again with a new token")]
    UnknownKey,
    /// Final: the node stops forwarding.
    #[error("the node was revoked")]
    Revoked,
    #[error("enrollment refused: {0}")]
    Enrollment(String),
    #[error("protocol violation: {0}")]
    Protocol(String),
    /// The node stops forwarding, and tries again later (R28).
    #[error(
        "this agent is a duplicate: another copy of its data directory is connected; stop one of \
         them, or enroll this machine with an empty data directory"
    )]
    Duplicate,
    /// The node stops forwarding (R21).
    #[error(
        "the controllers were restored from a backup that lacks this node; enroll it again with \
         an empty data directory and a new token"
    )]
    LostEnrollment,
    /// The node stops forwarding, and its agent erases it. It needs [`crate::Capability::EphemeralEnds`].
    #[error(
        "this ephemeral node was removed after it stopped or lost its lease; start the agent again \
         with a token to enroll a new one"
    )]
    EphemeralEnded,
}

/// How to find and authenticate the controllers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClusterInfo {
    pub version: u64,
    /// The `host:port` on which each controller serves nodes.
    pub controllers: Vec<String>,
    /// DER certificates, any of which may sign a controller's certificate.
    pub trust_anchors: Vec<Vec<u8>>,
    /// `None` before mesh state version 5, and until a second controller ID is issued.
    #[serde(with = "crate::encoding::added")]
    pub membership: Option<MembershipStamp>,
    /// For each of `controllers`, a number that it shares with those near it. Empty if all are near.
    #[serde(with = "crate::encoding::added")]
    pub regions: Vec<u8>,
    /// The relays that run apart from the controllers.
    #[serde(with = "crate::encoding::added")]
    pub relays: Vec<crate::RelayInfo>,
}

impl ClusterInfo {
    /// Iterates over the `host:port` of each controller, and then of each dedicated relay.
    pub fn iter_addresses(&self) -> impl Iterator<Item = &str> {
        let controllers = self.controllers.iter().map(String::as_str);
        controllers.chain(self.relays.iter().map(|relay| relay.address.as_str()))
    }
}
