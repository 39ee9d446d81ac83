//! Enrollment and operator tokens: their scopes, their validity and their revocation.

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::enrollment::validate_attributes;
use crate::{Mesh, Refusal};

/// The hash of a token's secret. The secret itself is never replicated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TokenHash(pub [u8; 32]);

impl TokenHash {
    pub fn from_secret(secret: &[u8]) -> Self {
        Self(blake3::derive_key("ceview token v1", secret))
    }

    /// Returns the short public name of the token.
    pub fn to_id(self) -> SmolStr {
        blake3::Hash::from_bytes(self.0).to_hex()[..12].into()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Token {
    pub scope: TokenScope,
    pub expires_unix_ms: Option<u64>,
    pub is_revoked: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TokenScope {
    /// Enrolls nodes with `tags` and `user`. It claims a reserved name only if the reservation has
    /// exactly those. With tags and without a user, it accepts any user that the reservation has.
    Enroll {
        tags: Vec<SmolStr>,
        user: Option<SmolStr>,
        remaining_uses: Option<u32>,
    },
    /// Enrolls once under `name`, with the address and tags of the node that it revokes.
    Replace {
        name: SmolStr,
    },
    Operator {
        name: SmolStr,
        is_read_only: bool,
    },
}

impl Mesh {
    pub fn iter_tokens(&self) -> impl Iterator<Item = (TokenHash, &Token)> {
        self.tokens.iter().map(|(&hash, token)| (hash, token))
    }

    /// Returns the token with `hash` if it is valid at `unix_ms`, or says why it is not.
    pub fn authenticate(&self, hash: TokenHash, unix_ms: u64) -> Result<&Token, Refusal> {
        let problem = match self.tokens.get(&hash) {
            None => "is unknown",
            Some(Token { is_revoked: true, .. }) => "was revoked",
            Some(Token { expires_unix_ms: Some(expiry), .. }) if unix_ms >= *expiry => {
                "has expired"
            }
            Some(Token { scope: TokenScope::Enroll { remaining_uses: Some(0), .. }, .. }) => {
                "is used up"
            }
            Some(token) => return Ok(token),
        };
        Err(Refusal::invalid(format!("token {} {problem}", hash.to_id()))
            .with_help("create another with `ceview token create`"))
    }

    pub(crate) fn create_token(&mut self, hash: TokenHash, token: &Token) -> Result<(), Refusal> {
        match &token.scope {
            TokenScope::Enroll { tags, user, .. } => validate_attributes(tags, user.as_ref())?,
            TokenScope::Replace { name } => drop(self.find_node(name)?),
            TokenScope::Operator { .. } => {}
        }
        if self.tokens.contains_key(&hash) {
            return Err(Refusal::conflict(format!("token {} already exists", hash.to_id())));
        }
        self.tokens.insert(hash, token.clone());
        Ok(())
    }

    pub(crate) fn revoke_token(&mut self, id: &str) -> Result<(), Refusal> {
        let hash = self.tokens.keys().copied().find(|hash| hash.to_id() == id);
        let hash = hash.ok_or_else(|| Refusal::not_found(format!("there is no token {id:?}")))?;
        let is_admin = |hash| {
            let scope = self.authenticate(hash, self.clock.unix_ms()).map(|token| &token.scope);
            matches!(scope, Ok(TokenScope::Operator { is_read_only: false, .. }))
        };
        if is_admin(hash) && !self.tokens.keys().any(|&other| other != hash && is_admin(other)) {
            return Err(Refusal::conflict(format!("token {id} is the last valid admin token"))
                .with_help("create another admin token first"));
        }
        self.tokens[&hash].is_revoked = true;
        Ok(())
    }
}
