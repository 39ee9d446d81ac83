//! The parts of the policy.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// A policy with its own history and queue. Nodes enforce the union of all parts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PolicyPart {
    pub name: String,
    /// The selectors to which the part may grant access.
    pub destinations: Vec<String>,
    /// The newest saved rule change, or 0.
    pub policy_id: u64,
    /// The rules in force.
    pub rule_count: u64,
    /// Its rule changes that have not ended, queued ones included.
    pub open_count: u64,
    pub queued_count: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PartRequest {
    pub name: String,
    /// Tags, sites, users, node names or CIDRs, as in the `dst` of a grant.
    pub destinations: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DestinationsRequest {
    pub destinations: Vec<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct PartQuery {
    /// The part of the policy. The default is the part of the change that the request names, or `main`.
    pub part: Option<String>,
}
