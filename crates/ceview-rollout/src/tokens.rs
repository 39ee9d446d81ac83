//! Enrollment and operator tokens: their scopes, their validity and their revocation.

use std::time::Duration;

use ceview_model::Identity;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::clock::Clock;
use crate::{ClusterTime, PartName, Refusal};

/// The last admin token can be revoked only in favor of one that lasts this long, or outlasts it.
const MIN_ADMIN_LIFETIME_DAYS: u64 = 7;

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
    /// Makes the nodes that enroll ephemeral, with at most this lease.
    #[serde(with = "ceview_model::encoding::added")]
    pub ephemeral_lease: Option<Duration>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TokenScope {
    /// Enrolls nodes with `tags` and `user`. It claims a reserved name only if the reservation has
    /// exactly those. With tags and without a user, it accepts any user that the reservation has.
    Enroll {
        tags: Vec<SmolStr>,
        user: Option<SmolStr>,
        remaining_uses: Option<u32>,
        /// Also enrolls names that are not reserved, although an inventory has matching rows.
        #[serde(with = "ceview_model::encoding::added")]
        allows_other_names: bool,
        /// The site of a new name, and the only one in which the token claims a reserved name. Without
        /// it, a reservation can have any site.
        #[serde(with = "ceview_model::encoding::added")]
        site: Option<SmolStr>,
    },
    /// Enrolls once under `name`, with the address and tags of the node that it revokes.
    Replace { name: SmolStr },
    /// An admin unless `is_restricted`. A restricted token can read, and write within `scopes`.
    Operator {
        name: SmolStr,
        is_restricted: bool,
        #[serde(with = "ceview_model::encoding::added")]
        scopes: Vec<WriteScope>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, derive_more::Display, Serialize, Deserialize)]
#[display(rename_all = "snake_case")]
pub enum WriteScope {
    Policy,
    Nodes,
    Enroll,
    Renumber,
    Keys,
    /// `Policy`, for the rules of one part.
    #[display("policy:{_0}")]
    PolicyPart(PartName),
    Diagnose,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Tokens {
    by_hash: imbl::OrdMap<TokenHash, Token>,
    /// The tags and effective user of every row that was ever imported. An entry outlives its rows,
    /// or a token would gain power when the last of them is revoked or retagged.
    #[serde(with = "ceview_model::encoding::added")]
    imported: imbl::OrdSet<(Vec<SmolStr>, Option<SmolStr>)>,
}

impl Tokens {
    pub fn iter(&self) -> impl Iterator<Item = (TokenHash, &Token)> {
        self.by_hash.iter().map(|(&hash, token)| (hash, token))
    }

    pub fn get(&self, hash: TokenHash) -> Option<&Token> {
        self.by_hash.get(&hash)
    }

    /// Returns the token with `hash` if it is valid at `unix_ms`, or says why it is not.
    pub fn authenticate(&self, hash: TokenHash, unix_ms: u64) -> Result<&Token, Refusal> {
        let problem = match self.by_hash.get(&hash) {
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

    pub fn insert(&mut self, hash: TokenHash, token: &Token) -> Result<(), Refusal> {
        if self.by_hash.contains_key(&hash) {
            return Err(Refusal::conflict(format!("token {} already exists", hash.to_id())));
        }
        self.by_hash.insert(hash, token.clone());
        Ok(())
    }

    /// Stores what remains of the token with `hash` after an enrollment.
    pub fn update(&mut self, hash: TokenHash, token: Token) {
        self.by_hash[&hash] = token;
    }

    pub fn record_import(&mut self, row: &Identity) {
        self.imported.insert((row.tags.clone(), row.effective_user().cloned()));
    }

    pub fn has_imported_rows_like(&self, identity: &Identity) -> bool {
        self.imported.contains(&(identity.tags.clone(), identity.effective_user().cloned()))
    }

    /// Makes the tokens that replace the node `old_name` follow it to `new_name`, and revokes those
    /// that were created for an earlier node named `new_name`.
    pub fn rename_node(&mut self, old_name: &str, new_name: &SmolStr) {
        for (hash, token) in self.by_hash.clone() {
            let TokenScope::Replace { name } = token.scope else { continue };
            if name.eq_ignore_ascii_case(old_name) {
                self.by_hash[&hash].scope = TokenScope::Replace { name: new_name.clone() };
            } else if name.eq_ignore_ascii_case(new_name) {
                self.by_hash[&hash].is_revoked = true;
            }
        }
    }

    /// Revokes the tokens that replace a node whose name `is_gone` accepts.
    pub fn revoke_replace_tokens(&mut self, is_gone: impl Fn(&str) -> bool) {
        for (hash, token) in &self.by_hash.clone() {
            if matches!(&token.scope, TokenScope::Replace { name } if is_gone(name)) {
                self.by_hash[hash].is_revoked = true;
            }
        }
    }

    /// Takes the part `name` out of every token's scopes, so that none can write to a later part of that name.
    pub fn remove_part_scopes(&mut self, name: &PartName) {
        let removed = WriteScope::PolicyPart(name.clone());
        for (hash, mut token) in self.by_hash.clone() {
            if let TokenScope::Operator { scopes, .. } = &mut token.scope
                && scopes.contains(&removed)
            {
                scopes.retain(|scope| *scope != removed);
                self.by_hash[&hash] = token;
            }
        }
    }

    pub fn revoke(&mut self, id: &str, unix_ms: u64) -> Result<(), Refusal> {
        let hash = self.by_hash.keys().copied().find(|hash| hash.to_id() == id);
        let hash = hash.ok_or_else(|| Refusal::not_found(format!("there is no token {id:?}")))?;
        let get_admin_expiry = |hash| {
            let token = self.authenticate(hash, unix_ms).ok()?;
            let is_admin = matches!(token.scope, TokenScope::Operator { is_restricted: false, .. });

            is_admin.then(|| {
                token
                    .expires_unix_ms
                    .unwrap_or(u64::MAX)
                    .min(unix_ms.saturating_add(MIN_ADMIN_LIFETIME_DAYS * 86_400_000))
            })
        };
        let others = self.by_hash.keys().copied().filter(|&other| other != hash);
        if others.filter_map(get_admin_expiry).max() < get_admin_expiry(hash) {
            return Err(Refusal::conflict(format!(
                "token {id} is the last valid admin token, apart from any that expire soon"
            ))
            .with_help(format!(
                "first create another that lasts over {MIN_ADMIN_LIFETIME_DAYS} days"
            )));
        }
        self.by_hash[&hash].is_revoked = true;
        Ok(())
    }
}

/// A token is deleted when two passes, this far apart on the replicated clock, find it invalid. A
/// wall clock that is ahead for a shorter time therefore deletes no token.
const TOKEN_PASS_INTERVAL: Duration = Duration::from_secs(7 * 24 * 3600);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct TokenCleanup {
    next_pass_at: ClusterTime,
    /// The tokens that the last pass found invalid.
    invalid: imbl::OrdSet<TokenHash>,
}

impl TokenCleanup {
    pub fn delete_invalid_tokens(&mut self, tokens: &mut Tokens, clock: &Clock) {
        if clock.now() < self.next_pass_at {
            return;
        }
        let is_invalid = |&hash: &TokenHash| tokens.authenticate(hash, clock.unix_ms()).is_err();
        let invalid = tokens.by_hash.keys().copied().filter(is_invalid);
        let (obsolete, recent): (Vec<_>, Vec<_>) =
            invalid.partition(|hash| self.invalid.contains(hash));
        obsolete.iter().for_each(|hash| drop(tokens.by_hash.remove(hash)));
        self.next_pass_at = clock.now() + TOKEN_PASS_INTERVAL;
        self.invalid = recent.into_iter().collect();
    }
}
