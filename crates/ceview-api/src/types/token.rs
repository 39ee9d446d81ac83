//! Enrollment tokens and operator tokens.

use std::time::Duration;

use derive_more::Display;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case", deny_unknown_fields)]
pub enum TokenScope {
    /// Enrolls nodes.
    Enroll {
        #[serde(default)]
        tags: Vec<String>,
        user: Option<String>,
        /// Enrolls any number of nodes, unless `remaining_uses` is set. Otherwise it enrolls one.
        #[serde(default)]
        reusable: bool,
        remaining_uses: Option<u32>,
    },
    /// Enrolls once under `name`, with the address and tags of the node that it revokes.
    Replace { name: String },
    /// Authenticates to this API. `name` appears in the audit log.
    Operator { name: String, read_only: bool },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TokenRequest {
    pub scope: TokenScope,
    /// Null never expires.
    #[serde(default, with = "humantime_serde")]
    #[schema(value_type = Option<String>, example = "30d")]
    pub expires_in: Option<Duration>,
    /// 32 random bytes in base64. Without it the controller generates the secret, which it does
    /// not store and so cannot return to a retry.
    pub secret: Option<String>,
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
