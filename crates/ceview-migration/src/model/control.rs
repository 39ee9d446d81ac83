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
use std::time::Duration;

use derive_more::Display;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::model::{
    Generation, Head, IdentityKey, InstanceId, KeyChain, LockId, MembershipStamp, NodeId, Release,
    WireguardKey,
};

/// A local application opened a flow to the old address of `peer`, which is already switched.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct OldAddressUse {
    pub peer: NodeId,
    pub protocol: u8,
    /// The destination port, or 0 for a protocol without ports.
    pub port: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ChunkId([u8; 16]);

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
    #[serde(with = "ceview_model::encoding::added")]
    pub release: Release,
    #[serde(with = "ceview_model::encoding::added")]
    pub instance: InstanceId,
    /// Present once the TLS client key has a predecessor.
    #[serde(with = "ceview_model::encoding::added")]
    pub succession: Option<KeySuccession>,
    /// The chunks of an interrupted transfer, to which the first view on this connection can refer.
    #[serde(with = "ceview_model::encoding::added")]
    pub held_chunks: Vec<ChunkId>,
    /// The addresses of the node's interfaces, by which it is offered proxies.
    #[serde(with = "ceview_model::encoding::added")]
    pub lan_addresses: Vec<IpAddr>,
    /// The node's [`ClusterInfo::membership`].
    #[serde(with = "ceview_model::encoding::added")]
    pub membership: Option<MembershipStamp>,
    #[serde(with = "ceview_model::encoding::added")]
    pub lock_id: LockId,
}

impl Hello {
    pub const MAX_PROOF_COUNT: usize = 4;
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
    #[serde(with = "ceview_model::encoding::added")]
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
    #[display("denied by policy")]
    DeniedByPolicy,
    #[display("address retired")]
    AddressRetired,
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
    #[serde(with = "ceview_model::encoding::added")]
    pub membership: Option<MembershipStamp>,
}
