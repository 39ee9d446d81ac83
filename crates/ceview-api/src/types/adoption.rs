//! The adoption of an old mesh.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::NodeExamples;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AdoptionRequest {
    /// Switch only the nodes that `advance` selects, and keep the old mesh until `approve-retire`.
    #[serde(default)]
    pub staged: bool,
}

/// How far each machine has left the old mesh, and what that mesh still carries.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct AdoptionStatus {
    /// The open adoption.
    pub change: Option<u64>,
    /// An adoption has retired the old mesh.
    pub is_retired: bool,
    /// The reserved nodes, which run no agent yet.
    pub unenrolled: NodeExamples,
    /// The nodes that pass all traffic of the old mesh.
    pub observing: NodeExamples,
    /// The nodes that filter the old mesh, and send on it.
    pub filtering: NodeExamples,
    /// The nodes that use Ceview's tunnels between each other.
    pub switched: NodeExamples,
    /// The machines that are revoked, lack a step, or should filter and are not live. Once `is_retired` is
    /// set, the nodes that may still accept the old mesh.
    pub unknown: NodeExamples,
    /// The further pairs without a `filtering` or `switched` end. The policy may not be enforced on those.
    pub unknown_pair_count: u64,
    /// The pairs of `unenrolled` and `observing` machines. Nothing enforces the policy between those.
    pub unenforced_pair_count: u64,
    /// The nodes that should filter and lack a generation. Their traffic with an `unenrolled` or `observing`
    /// machine can follow older rules.
    pub outdated: NodeExamples,
    /// What `observing` nodes have passed since their start, and the policy in force denies. Cut to the
    /// request's `limit`.
    pub denied_flows: Vec<DeniedFlow>,
    pub denied_flow_count: u64,
    /// The nodes that may be observing and whose flows may be missing, because they have too many or are not live.
    pub incomplete_reports: NodeExamples,
    /// The switched pairs that still use the old mesh, because their tunnel has no session. Cut to the
    /// request's `limit`.
    pub fallbacks: Vec<FallbackPair>,
    pub fallback_count: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct DeniedFlow {
    /// The name of the node that opened the flow, or an address that no node has.
    pub source: String,
    pub destination: String,
    /// Such as `tcp:443`.
    pub service: String,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct FallbackPair {
    pub sender: String,
    pub receiver: String,
}
