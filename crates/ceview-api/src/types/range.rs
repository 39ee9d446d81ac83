//! The ranges that renumbers have retired, and the prefixes that are excluded from the mesh.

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

/// What stays outside the tunnel on machines with `--tun`, and what should.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ExclusionList {
    pub exclusions: Vec<Exclusion>,
    /// The machines' other networks that lie in the mesh's ranges and are not excluded, up to the `limit`.
    pub collisions: Vec<CapturedNetwork>,
    pub collision_count: u64,
    /// The nodes with more subnets than a report holds, of which `collisions` may omit some.
    pub truncated_reports: NodeExamples,
}

/// A prefix in which no node has an address.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Exclusion {
    #[schema(value_type = String)]
    pub prefix: Ipv4Net,
    /// `operator`, `controller` or `upgrade`. Absent once the exclusion is withdrawn.
    pub origin: Option<String>,
    /// The nodes that may still have a withdrawn exclusion. No node gets an address in it meanwhile.
    pub waits_for: NodeExamples,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CapturedNetwork {
    /// `controller`, `resolver`, `subnet` or `route`.
    pub kind: String,
    #[schema(value_type = String)]
    pub network: Ipv4Net,
    pub reported_by: NodeExamples,
    /// The nodes with an address in it, which have to move before it can be excluded.
    pub owners: NodeExamples,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NodeExamples {
    /// Up to 20 of the nodes.
    pub names: Vec<String>,
    pub count: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ExclusionRequest {
    #[schema(value_type = Vec<String>)]
    pub prefixes: Vec<Ipv4Net>,
}
