//! Policy texts, and the requests that change or query them.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::InventoryRow;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct RuleChangeOptions {
    /// Refuse unless this is the ID of the newest saved rule change; 0 stands for none.
    pub if_match: Option<u64>,
    /// Start without waiting for earlier rule changes to complete.
    pub overlap: bool,
    #[serde(with = "humantime_serde")]
    #[schema(value_type = Option<String>, example = "24h")]
    pub deadline: Option<Duration>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PolicyRequest {
    /// The HuJSON policy file.
    pub text: String,
    /// New tags and users, which take effect in the same generation as the rules.
    #[serde(default)]
    pub inventory: Vec<InventoryRow>,
    #[serde(default)]
    pub options: RuleChangeOptions,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RollbackRequest {
    /// The rule change whose text is submitted again.
    pub id: u64,
    #[serde(default)]
    pub options: RuleChangeOptions,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PolicyText {
    /// The rule change; 0 before the first one. That of the newest policy is the `if_match` value.
    pub id: u64,
    pub text: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PolicyVersion {
    pub id: u64,
    pub byte_count: u64,
    /// Null if the change is no longer retained.
    pub change: Option<crate::Change>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct DiffQuery {
    /// The older rule change; by default the one before `to`.
    pub from: Option<u64>,
    /// The newer rule change; by default the newest.
    pub to: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PolicyDiff {
    pub from: u64,
    pub to: u64,
    /// A unified diff of the texts.
    pub text_diff: String,
    /// The effect on today's nodes.
    pub flows: crate::FlowDiff,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ExplainQuery {
    /// A node name or address.
    pub source: String,
    /// A node name or address.
    pub destination: String,
    /// `443`, `udp:53` or `icmp`.
    pub service: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Explanation {
    pub is_allowed: bool,
    pub source: String,
    pub destination: String,
    pub service: String,
    /// The first rule that allows the flow or, for a denied one, the rules between the same nodes.
    pub rules: Vec<RuleLocation>,
    /// Reasons besides the policy for which the flow may not pass.
    pub notes: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RuleLocation {
    pub line: u64,
    pub text: String,
}
