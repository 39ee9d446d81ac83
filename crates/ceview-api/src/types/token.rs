//! Enrollment tokens and operator tokens.

use std::time::Duration;

use derive_more::Display;
use serde::{Deserialize, Deserializer, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case", deny_unknown_fields)]
pub enum TokenScope {
    /// Enrolls nodes.
    Enroll {
        #[serde(default)]
        tags: Vec<String>,
        user: Option<String>,
        /// The site of new names. A reserved name must be in it. Without it, a reserved name keeps its site.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        site: Option<String>,
        /// Enrolls any number of nodes, unless `remaining_uses` is set. Otherwise it enrolls one.
        #[serde(default)]
        reusable: bool,
        remaining_uses: Option<u32>,
        /// Otherwise a token whose tags match imported rows enrolls only those rows.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        allow_other_names: bool,
        /// The nodes are removed when they stop, or when they have not renewed their lease.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        ephemeral: bool,
        /// The longest lease of those nodes, from 5 s to 24 h; 2 minutes by default.
        #[serde(default, with = "crate::duration", skip_serializing_if = "Option::is_none")]
        #[schema(value_type = Option<String>, example = "2m")]
        ephemeral_lease: Option<Duration>,
    },
    /// Enrolls once under `name`, with the address and tags of the node that it revokes.
    Replace { name: String },
    /// Authenticates to this API. `name` appears in the audit log.
    Operator {
        name: String,
        read_only: bool,
        /// Limits what the token may change. Without this, `policy_parts` and `read_only`, it is an admin.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        scopes: Option<Vec<WriteScope>>,
        /// The parts of the policy that the token may change, in addition to its `scopes`.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        policy_parts: Vec<String>,
    },
}

impl TokenScope {
    /// A forgotten enrollment token must not admit machines for ever.
    pub fn get_default_lifetime(&self) -> Option<Duration> {
        (!matches!(self, Self::Operator { .. })).then_some(Duration::from_secs(30 * 24 * 3600))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Display, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[display(rename_all = "snake_case")]
pub enum WriteScope {
    /// Apply and roll back rules, in every part of the policy.
    Policy,
    /// Import, retag, rename, revoke and remove nodes, and confirm that they are down.
    Nodes,
    /// Create and revoke tokens that enroll new nodes.
    Enroll,
    Renumber,
    /// Rotate node keys.
    Keys,
    /// Send the probe of a trace, and run `doctor` on a node.
    Diagnose,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TokenRequest {
    pub scope: TokenScope,
    /// Null never expires. If absent, an enrollment token expires in 30 days and an operator's never.
    #[serde(
        default,
        deserialize_with = "deserialize_present",
        skip_serializing_if = "Option::is_none"
    )]
    #[schema(value_type = Option<String>, example = "30d")]
    pub expires_in: Option<humantime_serde::Serde<Option<Duration>>>,
    /// 32 random bytes in base64. Without it the controller generates the secret, which it can
    /// return to a retry only until the certificate authority changes.
    pub secret: Option<String>,
}

/// Distinguishes a field that is null from one that is absent.
fn deserialize_present<'a, D: Deserializer<'a>, T: crate::duration::FromText>(
    deserializer: D,
) -> Result<Option<T>, D::Error> {
    crate::duration::deserialize(deserializer).map(Some)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Display, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[display(rename_all = "snake_case")]
pub enum TokenState {
    Valid,
    Expired,
    UsedUp,
    Revoked,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Token {
    pub id: String,
    pub scope: TokenScope,
    pub state: TokenState,
    pub expires_unix_ms: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CreatedToken {
    /// The secret text, which no later request can return.
    pub token: String,
    #[serde(flatten)]
    pub details: Token,
}
