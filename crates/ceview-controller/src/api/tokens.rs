//! Creates, lists and revokes tokens. Only the hash of a secret is replicated.

use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::http::HeaderMap;
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use ceview_api::{
    CreatedToken, Outcome, Page, PageQuery, ProblemCode, ReadQuery, Token, TokenRequest,
    TokenScope, TokenState, WriteQuery, WriteScope, format_operator_token,
};
use ceview_proto::EnrollmentToken;
use ceview_rollout::{self as rollout, Action, TokenHash};
use smol_str::SmolStr;
use utoipa_axum::routes;

use super::context::{Api, JsonResult, Routes, get_unix_ms};
use super::convert::qualify_tag;
use super::error::ApiError;
use super::extract::{Path, Query};
use super::paging::{Order, build_page};
use super::reader::Reader;
use super::submission::Submission;

/// A node renews it every 40 s, so it outlasts an election and the move to another controller.
const DEFAULT_EPHEMERAL_LEASE: Duration = Duration::from_mins(2);
const MAX_OPERATOR_NAME_BYTES: usize = 128;
const SCOPES: [(WriteScope, rollout::WriteScope); 6] = [
    (WriteScope::Policy, rollout::WriteScope::Policy),
    (WriteScope::Nodes, rollout::WriteScope::Nodes),
    (WriteScope::Enroll, rollout::WriteScope::Enroll),
    (WriteScope::Renumber, rollout::WriteScope::Renumber),
    (WriteScope::Keys, rollout::WriteScope::Keys),
    (WriteScope::Diagnose, rollout::WriteScope::Diagnose),
];

pub fn build_routes() -> Routes {
    Routes::new().routes(routes!(list_tokens, create_token)).routes(routes!(revoke_token))
}

/// List tokens, without their secrets
#[utoipa::path(get, path = "/v1/tokens", tag = "tokens", params(PageQuery, ReadQuery),
    responses((status = OK, body = Page<Token>)))]
async fn list_tokens(reader: Reader, Query(paging): Query<PageQuery>) -> JsonResult<Page<Token>> {
    reader
        .scan_to_json(move |mesh| {
            let tokens = mesh.iter_tokens().map(|(hash, token)| (hash.to_id(), (hash, token)));
            build_page(&paging, Order::Ascending, tokens, |(hash, token)| {
                describe_token(hash, token)
            })
        })
        .await
}

/// Create an enrollment token or an operator token
#[utoipa::path(post, path = "/v1/tokens", tag = "tokens", request_body = TokenRequest,
    responses((status = OK, body = CreatedToken)))]
async fn create_token(
    State(api): State<Api>,
    headers: HeaderMap,
    submission: Submission,
) -> JsonResult<CreatedToken> {
    if submission.is_dry_run() {
        return Err(ApiError::invalid("dry_run=true does not apply to creating a token"));
    }
    let request: TokenRequest = submission.parse_body()?;
    let secret = match &request.secret {
        Some(text) => parse_secret(text)?,
        None => submission.derive_secret(&headers),
    };
    let lifetime = request.expires_in.map_or(request.scope.get_default_lifetime(), |it| *it);
    let ephemeral_lease = get_ephemeral_lease(&request.scope)?;
    let scope = to_stored_scope(request.scope)?;
    let operator_text = matches!(scope, rollout::TokenScope::Operator { .. })
        .then(|| format_operator_token(&secret));
    let hash = TokenHash::from_secret(operator_text.as_ref().map_or(&secret, String::as_bytes));
    let expires_unix_ms = lifetime.map(|duration| {
        get_unix_ms().saturating_add(duration.as_millis().try_into().unwrap_or(u64::MAX))
    });
    let token = rollout::Token { scope, expires_unix_ms, is_revoked: false, ephemeral_lease };
    let Json(_) = submission.submit_action(Action::CreateToken { hash, token }).await?;

    let mesh = api.read_state();
    let Some(token) = mesh.get_token(hash) else {
        let message = "an earlier request with this Idempotency-Key created the token, and its secret is not stored";
        return Err(ApiError::new(ProblemCode::OutcomeUnknown, message)
            .with_help("revoke that token; a request with its own `secret` can be repeated"));
    };
    let text = operator_text.unwrap_or_else(|| {
        let cluster = mesh.cluster();
        let (controllers, trust_anchors) =
            (cluster.controllers.clone(), cluster.trust_anchors.clone());
        EnrollmentToken { controllers, trust_anchors, secret }.to_string()
    });
    Ok(Json(CreatedToken { token: text, details: describe_token(hash, token) }))
}

/// Revoke a token. Nodes that it enrolled stay
#[utoipa::path(post, path = "/v1/tokens/{id}/revoke", tag = "tokens", params(("id" = String, Path), WriteQuery),
    responses((status = OK, body = Outcome)))]
async fn revoke_token(Path(id): Path<SmolStr>, submission: Submission) -> JsonResult<Outcome> {
    submission.submit_bodiless(Action::RevokeToken(id)).await
}

fn parse_secret(text: &str) -> Result<[u8; 32], ApiError> {
    let secret = STANDARD.decode(text).ok().and_then(|bytes| bytes.try_into().ok());
    secret.ok_or_else(|| ApiError::invalid("`secret` must be 32 bytes in base64"))
}

fn get_ephemeral_lease(scope: &TokenScope) -> Result<Option<Duration>, ApiError> {
    match *scope {
        TokenScope::Enroll { ephemeral: true, ephemeral_lease, .. } => {
            Ok(Some(ephemeral_lease.unwrap_or(DEFAULT_EPHEMERAL_LEASE)))
        }
        TokenScope::Enroll { ephemeral_lease: Some(_), .. } => {
            Err(ApiError::invalid("`ephemeral_lease` needs ephemeral=true"))
        }
        _ => Ok(None),
    }
}

fn to_stored_scope(scope: TokenScope) -> Result<rollout::TokenScope, ApiError> {
    Ok(match scope {
        TokenScope::Enroll { remaining_uses: Some(0), .. } => {
            return Err(ApiError::invalid("remaining_uses=0 must be at least 1"));
        }
        TokenScope::Enroll {
            tags,
            user,
            site,
            reusable,
            remaining_uses,
            allow_other_names,
            ..
        } => rollout::TokenScope::Enroll {
            tags: tags.iter().map(|tag| qualify_tag(tag)).collect(),
            user: user.map(SmolStr::from),
            site: site.as_deref().map(ceview_policy::normalize_site),
            remaining_uses: remaining_uses.or((!reusable).then_some(1)),
            allows_other_names: allow_other_names,
        },
        TokenScope::Replace { name } => rollout::TokenScope::Replace { name: name.into() },
        TokenScope::Operator { read_only: true, scopes: Some(_), .. } => {
            return Err(ApiError::invalid("read_only=true excludes `scopes`"));
        }
        TokenScope::Operator { read_only: true, policy_parts, .. } if !policy_parts.is_empty() => {
            return Err(ApiError::invalid("read_only=true excludes `policy_parts`"));
        }
        TokenScope::Operator { name, read_only, scopes, policy_parts } => {
            let parts = policy_parts.iter().map(|name| rollout::PartName::parse(name));
            let parts: std::collections::BTreeSet<_> = parts.collect::<Result<_, _>>()?;
            let is_valid_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"@._+-".contains(&byte);
            if !(1..=MAX_OPERATOR_NAME_BYTES).contains(&name.len())
                || !name.bytes().all(is_valid_byte)
            {
                return Err(ApiError::invalid(format!(
                    "operator name {name:?} must be 1 to {MAX_OPERATOR_NAME_BYTES} letters, digits or characters of \"@._+-\""
                )));
            }
            rollout::TokenScope::Operator {
                name: name.into(),
                is_restricted: read_only || scopes.is_some() || !parts.is_empty(),
                scopes: SCOPES
                    .iter()
                    .filter(|it| scopes.iter().flatten().any(|scope| *scope == it.0))
                    .map(|it| it.1.clone())
                    .chain(parts.into_iter().map(rollout::WriteScope::PolicyPart))
                    .collect(),
            }
        }
    })
}

fn describe_token(hash: TokenHash, token: &rollout::Token) -> Token {
    let scope = match &token.scope {
        rollout::TokenScope::Enroll { tags, user, site, remaining_uses, allows_other_names } => {
            TokenScope::Enroll {
                tags: tags.iter().map(SmolStr::to_string).collect(),
                user: user.as_deref().map(String::from),
                site: site.as_deref().map(String::from),
                reusable: remaining_uses.is_none_or(|count| count > 1),
                remaining_uses: *remaining_uses,
                allow_other_names: *allows_other_names,
                ephemeral: token.ephemeral_lease.is_some(),
                ephemeral_lease: token.ephemeral_lease,
            }
        }
        rollout::TokenScope::Replace { name } => TokenScope::Replace { name: name.to_string() },
        rollout::TokenScope::Operator { name, is_restricted, scopes } => {
            let granted = SCOPES.iter().filter(|it| scopes.contains(&it.1)).map(|it| it.0);
            TokenScope::Operator {
                name: name.to_string(),
                read_only: *is_restricted && scopes.is_empty(),
                scopes: (!scopes.is_empty()).then(|| granted.collect()),
                policy_parts: Vec::from_iter(scopes.iter().filter_map(|scope| match scope {
                    rollout::WriteScope::PolicyPart(name) => Some(name.to_string()),
                    _ => None,
                })),
            }
        }
    };
    let state = match scope {
        _ if token.is_revoked => TokenState::Revoked,
        TokenScope::Enroll { remaining_uses: Some(0), .. } => TokenState::UsedUp,
        _ if token.expires_unix_ms.is_some_and(|expiry| get_unix_ms() >= expiry) => {
            TokenState::Expired
        }
        _ => TokenState::Valid,
    };
    Token { id: hash.to_id().into(), scope, state, expires_unix_ms: token.expires_unix_ms }
}
