//! Creates and checks tokens.

use super::enrollment::validate_attributes;
use crate::{Mesh, Refusal, Token, TokenHash, TokenScope};

impl Mesh {
    pub fn iter_tokens(&self) -> impl Iterator<Item = (TokenHash, &Token)> {
        self.tokens.iter()
    }

    /// Also returns a token that is not valid.
    pub fn get_token(&self, hash: TokenHash) -> Option<&Token> {
        self.tokens.get(hash)
    }

    /// Returns the token with `hash` if it is valid at `unix_ms`, or says why it is not.
    pub fn authenticate(&self, hash: TokenHash, unix_ms: u64) -> Result<&Token, Refusal> {
        self.tokens.authenticate(hash, unix_ms)
    }

    pub(super) fn create_token(&mut self, hash: TokenHash, token: &Token) -> Result<(), Refusal> {
        self.validate_ephemeral_lease(token)?;
        match &token.scope {
            TokenScope::Enroll { tags, user, site, .. } => {
                validate_attributes(tags, user.as_ref(), site.as_ref())?
            }
            TokenScope::Replace { name } => drop(self.find_node(name)?),
            TokenScope::Operator { scopes, .. } => {
                scopes.iter().try_for_each(|scope| match scope {
                    crate::WriteScope::PolicyPart(name) => self.check_part_exists(name),
                    crate::WriteScope::Diagnose => self
                        .format_version()
                        .require(crate::Behavior::Diagnostics, "the scope diagnose"),
                    _ => Ok(()),
                })?
            }
        }
        self.tokens.insert(hash, token)
    }
}
