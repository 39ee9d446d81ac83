//! The JSON types of the routes under `/v1/controllers`.

use derive_more::Display;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The settings in a controller's data directory.
pub const CONFIG_FILE_NAME: &str = "controller.toml";

/// The `host:port` at which others reach each listener of a controller.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ControllerAddresses {
    pub node_address: String,
    pub peer_address: String,
    pub api_address: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Display, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ControllerRole {
    #[display("leader")]
    Leader,
    /// Was the leader, and has lost contact with a majority.
    #[display("isolated")]
    Isolated,
    #[display("follower")]
    Follower,
    #[display("candidate")]
    Candidate,
    /// Becomes a voter once it has caught up.
    #[display("joining")]
    Joining,
    /// Serves nodes and the API, and never votes.
    #[display("non-voting")]
    NonVoting,
    /// Restarted, and has not yet ruled out that its disk is old (R20).
    #[display("recovering")]
    Recovering,
    /// Did not answer the controller that wrote the report.
    #[display("unreachable")]
    Unreachable,
}

/// What one controller knows about itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReplicaStatus {
    pub id: u64,
    pub role: ControllerRole,
    /// The leader whose entries this controller has lately applied.
    pub leader: Option<u64>,
    pub term: u64,
    pub last_log_index: u64,
    pub applied_index: u64,
    pub snapshot_index: u64,
    /// The controllers that a recovery waits for.
    pub awaited_controllers: Vec<u64>,
    /// Why this controller cannot vote or save.
    pub blocked_reason: Option<String>,
    pub authority: AuthorityStatus,
}

/// The certificate authority that issues every controller's certificates.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AuthorityStatus {
    pub name: String,
    pub expires_unix_ms: u64,
    /// Less than a fifth of the lifetime remains.
    pub is_expiring: bool,
    /// Earlier authorities that are not yet retired.
    pub previous_count: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Controller {
    pub id: u64,
    #[serde(flatten)]
    pub addresses: ControllerAddresses,
    pub role: ControllerRole,
    pub is_voter: bool,
    /// Absent if the controller is unreachable.
    pub status: Option<ReplicaStatus>,
}

/// Every controller, as one of them sees it. Needs no majority.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ClusterStatus {
    pub leader: Option<u64>,
    /// Every controller is reachable, recovered, caught up, promoted and known to the nodes.
    pub is_healthy: bool,
    pub controllers: Vec<Controller>,
    /// Identifies the committed membership, for the `Ceview-Membership` header.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub membership: Option<String>,
    pub authority: AuthorityStatus,
    /// DER certificates in base64, the current authority's first.
    pub trust_anchors: Vec<String>,
    /// The version of the mesh state. Controllers of release 0.4.0 omit it.
    pub state_version: Option<u32>,
    /// The latest version that the answering controller supports. Releases before 0.6.0 omit it.
    pub latest_state_version: Option<u32>,
    pub warnings: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct JoinRequest {
    pub addresses: ControllerAddresses,
    pub is_voting: bool,
    /// Random for each new data directory. A repeated key returns the same ID.
    pub join_key: u64,
    /// The newest version of the mesh state that the new controller reads. Release 0.3.0 sends none,
    /// and reads version 4.
    #[serde(default)]
    pub max_mesh_version: Option<u32>,
    /// Adds a voter although the cluster has had only one for longer than its formation period. An
    /// image of that controller's disk from this time would start as a second cluster.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub accepts_old_images: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RemoveControllerRequest {
    /// A join that follows. The removal is refused if that join would be.
    pub replacement: Option<JoinRequest>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct JoinResponse {
    pub id: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RotateAuthorityRequest {
    /// The name from `GET /v1/authority`. Nothing changes if it has already been replaced.
    pub replaces: String,
    /// Defaults to the lifetime of the current authority.
    pub lifetime_seconds: Option<u64>,
}

/// The newest saved authority. A controller's certificates can still be from the one before.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SavedAuthority {
    pub name: String,
    /// A PEM certificate of its root, for clients that verify the host which they dial. Controllers of
    /// release 0.4.0 omit it.
    pub trust_anchor: Option<String>,
    /// The hosts of the controllers' API addresses, which `trust_anchor` permits.
    #[serde(default)]
    pub hosts: Vec<String>,
    /// Controllers before release 0.6.0 omit it.
    pub outdated_nodes: Option<OutdatedNodes>,
}

/// The nodes that may still trust a retired authority, because they have not confirmed its retirement.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OutdatedNodes {
    pub total_count: usize,
    pub live_count: usize,
    /// The first 100.
    pub names: Vec<String>,
}
