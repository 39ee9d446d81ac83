//! The parts of control messages that log entries and the state hold.

use std::net::Ipv4Addr;
use std::time::Duration;

use derive_more::Display;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::model::{MembershipStamp, NodeId};

/// A local application opened a flow to the old address of `peer`, which is already switched.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct OldAddressUse {
    pub peer: NodeId,
    pub protocol: u8,
    /// The destination port, or 0 for a protocol without ports.
    pub port: u16,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NodeStatus {
    /// The node is leased, has its listeners bound and passes traffic.
    pub is_forwarding: bool,
    /// Why the node cannot apply or persist generations, or reach its peers.
    pub error: Option<SmolStr>,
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
