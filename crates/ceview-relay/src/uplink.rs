//! The messages between a dedicated relay and a controller.
//!
//! A relay keeps an uplink to every controller, because any of them can have a node's session. It
//! subscribes to the directory on one. Each end sends a message in every [`HEARTBEAT_INTERVAL`].

use std::sync::Arc;
use std::time::Duration;

use ceview_model::control::ClusterInfo;
use ceview_model::{Endpoints, Keys, NodeId};
use serde::{Deserialize, Serialize};

use crate::RelayStatus;

pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(500);
/// An uplink is closed after this much silence.
pub const SILENCE_TIMEOUT: Duration = Duration::from_secs(3);
/// The most node IDs in a message from a relay.
pub const MAX_NODE_COUNT: usize = 1024;

#[derive(Debug, Serialize, Deserialize)]
pub enum RelayMessage {
    /// Answered with `Welcome` or `Refused`.
    Hello {
        /// Present until the relay knows that it is enrolled.
        token_secret: Option<[u8; 32]>,
        version: String,
    },
    /// Serves as the heartbeat.
    Status(RelayStatus),
    /// Asks for the whole directory, and then for its changes.
    Subscribe,
    /// Asks for the changes of these nodes now. Answered with one `Edits`.
    Lookup(Vec<NodeId>),
    /// The relay has the whole directory, and serves nodes. The controller then enrolls it.
    Ready,
    /// Peers get no answer from these nodes.
    RequestKeepalives(Vec<NodeId>),
}

#[derive(Debug, Serialize, Deserialize)]
pub enum UplinkMessage {
    Welcome {
        name: String,
    },
    /// Final: a majority has confirmed it.
    Refused(String),
    Heartbeat,
    /// Follows `Subscribe`, and each change of the description.
    Cluster(Arc<ClusterInfo>),
    Edits {
        edits: Vec<(NodeId, DirectoryEdit)>,
        /// The nodes of the `Lookup` that this answers.
        answered: Vec<NodeId>,
    },
    /// Every node has been visited once more. All have an ID below `id_limit`.
    PassEnd {
        id_limit: u32,
    },
    /// Datagrams that only their nodes can verify (R29).
    CheckRequests(Vec<(NodeId, Vec<u8>)>),
    /// Replaces a `Heartbeat` after `Subscribe`, if the controller has applied an entry since the last one.
    /// A majority commits several entries a second.
    Progress,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DirectoryEdit {
    /// The node does not exist, or is revoked.
    Remove,
    Keys(Keys),
    Endpoints(Arc<Endpoints>),
    /// The node's peers with a lower ID, in order.
    LowerPeers(Arc<[NodeId]>),
    Live(bool),
}
