//! The ranges that renumbers have retired.

use std::net::Ipv4Addr;

use ipnet::Ipv4Net;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A range that is unreachable on every node until it is released.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RetiredRange {
    #[schema(value_type = String)]
    pub range: Ipv4Net,
    /// The renumber that retired it.
    pub change: u64,
    /// The last attempt of each node that has dialed it, the newest first, up to the `limit`.
    pub attempts: Vec<RangeAttempt>,
    /// How many nodes have dialed it.
    pub node_count: u64,
    /// A restore since the start of the renumber may have lost further attempts.
    #[serde(default)]
    pub may_lack_attempts: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RangeAttempt {
    pub node: String,
    #[schema(value_type = String)]
    pub address: Ipv4Addr,
    pub unix_ms: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ReleaseRangeRequest {
    #[schema(value_type = String)]
    pub range: Ipv4Net,
}
