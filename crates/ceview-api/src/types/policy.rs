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
    /// Start without waiting for earlier rule changes, whatever the `overlap` setting says.
    pub overlap: bool,
    /// Start only once no flow that an earlier rule change removed can pass.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub no_overlap: bool,
    #[serde(with = "crate::duration")]
    #[schema(value_type = Option<String>, example = "24h")]
    pub deadline: Option<Duration>,
    /// Keep each destination on the old rules until `advance` selects it.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub staged: bool,
    /// Abort the change this long after its start, unless `confirm` comes first.
    #[serde(with = "crate::duration", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, example = "10m")]
    pub revert_after: Option<Duration>,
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

/// A `PolicyRequest` whose text is the newest saved one with some bytes replaced.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PolicyPatchRequest {
    /// The hexadecimal SHA-256 digest of the saved text. Any other gives `not_found`.
    pub base_sha256: String,
    /// In ascending order.
    pub splices: Vec<TextSplice>,
    #[serde(default)]
    pub inventory: Vec<InventoryRow>,
    #[serde(default)]
    pub options: RuleChangeOptions,
}

/// An edit of one version of the policy, which is merged with the changes that were saved since.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PolicyEditRequest {
    /// The `id` of the policy that was edited.
    pub base_id: u64,
    /// The CRC-32 of its text, as zlib computes it. A renumber can change the text of an `id`.
    pub base_crc32: u32,
    /// In ascending order.
    pub splices: Vec<TextSplice>,
    #[serde(default)]
    pub options: RuleChangeOptions,
}

/// Replaces `removed_length` bytes at byte `offset` of the base text.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TextSplice {
    pub offset: u32,
    pub removed_length: u32,
    pub inserted: String,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RollbackRequest {
    /// The version whose text and tags are restored.
    pub id: u64,
    #[serde(default)]
    pub options: RuleChangeOptions,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PolicyText {
    /// The rule change; 0 before the first one. That of the newest policy is the `if_match` value.
    pub id: u64,
    /// Controllers of release 0.1.0 omit it.
    pub state: Option<PolicyState>,
    pub text: String,
    /// Who saved it and why. Only `/v1/policy/versions/{id}` has it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub version: Option<PolicyVersion>,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, derive_more::Display, Serialize, Deserialize, ToSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum PolicyState {
    #[display("queued")]
    Queued,
    /// The newest version that has started.
    #[display("in force")]
    InForce,
    #[display("superseded")]
    Superseded,
    /// Aborted or skipped while it was queued, so never in force.
    #[display("aborted")]
    Aborted,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PolicyVersion {
    /// The change that made the version.
    pub id: u64,
    /// `policy`, or `renumber` for the rewrite of address literals.
    pub kind: crate::ChangeKind,
    pub state: PolicyState,
    pub actor: String,
    pub description: String,
    pub message: Option<String>,
    pub saved_unix_ms: u64,
    pub byte_count: u64,
    /// Null if the change is no longer retained.
    pub change: Option<crate::Change>,
    /// The later change that started in its place. `state` is then `aborted`.
    #[serde(default)]
    pub skipped_by: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct DiffQuery {
    /// The older version; by default the one that `to` replaced.
    pub from: Option<u64>,
    /// The newer version; by default the newest.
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
    /// A node name, a name from `hosts` or an address.
    pub source: String,
    /// A node name, a name from `hosts` or an address.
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
    /// The first rule of each part that allows the flow or, for a denied one, the rules between the same nodes.
    pub rules: Vec<RuleLocation>,
    /// The active access grants that allow the flow.
    #[serde(default)]
    pub grants: Vec<crate::AccessGrant>,
    /// Reasons besides the policy for which the flow may not pass.
    pub notes: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RuleLocation {
    /// The part whose text has the rule. Null for `main`.
    #[serde(default)]
    pub part: Option<String>,
    pub line: u64,
    pub text: String,
}
