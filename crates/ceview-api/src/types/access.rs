//! Temporary access.

use std::time::Duration;

use derive_more::Display;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// Allows flows beside the policy, for a time that the nodes count down.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AccessGrant {
    /// The change that created it.
    pub id: u64,
    pub state: AccessState,
    pub source: String,
    pub destination: String,
    pub services: Vec<String>,
    /// The part whose tokens can revoke it. Null for `main`.
    pub part: Option<String>,
    pub granted_by: String,
    pub message: Option<String>,
    pub granted_unix_ms: u64,
    /// When it expires, or would have without a revocation.
    pub expires_unix_ms: u64,
    /// When the controllers ended it.
    pub ended_unix_ms: Option<u64>,
    pub revoked_by: Option<String>,
    /// The change that takes it from the nodes, and that lists the pairs which can still use it.
    pub end_change: Option<u64>,
    /// The selected nodes on which an active grant has no effect, because their agents cannot end it.
    pub unsupported_nodes: crate::NodeNames,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Display, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[display(rename_all = "snake_case")]
pub enum AccessState {
    Active,
    /// It has expired or was revoked, and some pair of nodes may still use it.
    Ending,
    Expired,
    Revoked,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AccessRequest {
    /// A node's name or address, a tag such as `tag:vendor`, a user, or `*`.
    pub source: String,
    /// Like `source`.
    pub destination: String,
    /// Such as `tcp:22`, `udp:5000-5100` or `icmp`. A port alone is one of TCP.
    pub services: Vec<String>,
    /// From 1 s to 90 days.
    #[serde(with = "crate::duration")]
    #[schema(value_type = String, example = "4h")]
    pub duration: Duration,
    /// The part whose destinations bound the grant. The default is the first part in the token's scopes
    /// that has the destination, or else `main`.
    #[serde(default)]
    pub part: Option<String>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct AccessQuery {
    /// Also list the last 1,000 grants that are `expired` or `revoked`.
    #[serde(default)]
    pub all: bool,
}
