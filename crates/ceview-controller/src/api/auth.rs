//! Checks bearer tokens against the replicated state.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::FromRequestParts;
use axum::http::header::AUTHORIZATION;
use axum::http::request::Parts;
use ceview_api::{ProblemCode, ReadQuery};
use ceview_rollout::{Action, Mesh, PartName, TokenHash, TokenScope, WriteScope};
use smol_str::SmolStr;

use super::connections::Connection;
use super::context::{Api, get_unix_ms};
use super::error::ApiError;
use super::scopes::{has_scope, list_required_scopes, list_route_scopes};

const MAX_POLL_DURATION: Duration = Duration::from_secs(60);

/// An operator token that is valid in this replica's state, which may be stale.
#[derive(Clone, Debug)]
pub struct Caller {
    pub token_hash: TokenHash,
    /// The token's name, for the audit log.
    pub name: SmolStr,
    /// `None` for an admin.
    scopes: Option<Vec<WriteScope>>,
}

impl Caller {
    pub fn authenticate(mesh: &Mesh, token_hash: TokenHash) -> Result<Self, ApiError> {
        let refuse = |message| {
            ApiError::new(ProblemCode::Unauthenticated, message)
                .with_help("an admin can create another with `ceview token create --operator NAME --read-only`, \
                 or with `--scope SCOPE` instead if it has to write")
        };
        let token =
            mesh.authenticate(token_hash, get_unix_ms()).map_err(|it| refuse(it.message))?;
        match &token.scope {
            TokenScope::Operator { name, is_restricted, scopes } => Ok(Self {
                token_hash,
                name: name.clone(),
                scopes: is_restricted.then(|| scopes.clone()),
            }),
            _ => Err(refuse(format!("token {} only enrolls nodes", token_hash.to_id()))),
        }
    }

    /// Checks the token, and counts the connection of the request `parts` against its share.
    pub fn admit(parts: &Parts, mesh: &Mesh, token_hash: TokenHash) -> Result<Self, ApiError> {
        let caller = Self::authenticate(mesh, token_hash)?;
        parts.extensions.get::<Arc<Connection>>().inspect(|it| it.set_token(token_hash));
        Ok(caller)
    }

    /// Fails if the token has expired or `mesh` has it revoked.
    pub fn revalidate(&self, mesh: &Mesh) -> Result<(), ApiError> {
        Self::authenticate(mesh, self.token_hash).map(drop)
    }

    /// Waits until this replica has every saved entry, and checks the token again.
    pub async fn linearize(&self, api: &Api) -> Result<(), ApiError> {
        api.replica.ensure_linearizable().await?;
        self.revalidate(&api.read_state())
    }

    /// Returns as soon as an applied entry makes `condition` true, or else after `timeout`.
    ///
    /// The start and a timeout are confirmed with a majority, so that the client leaves a partitioned
    /// replica. It tests `condition` again only after an event.
    pub async fn long_poll(
        &self,
        api: &Api,
        timeout: Duration,
        read: ReadQuery,
        condition: impl Fn(&Mesh) -> bool,
    ) -> Result<(), ApiError> {
        let mut events = api.state.subscribe_to_events();
        let await_condition =
            async { while !condition(&api.read_state()) && events.changed().await.is_ok() {} };
        let confirm = async || if read.stale { Ok(()) } else { self.linearize(api).await };
        let await_result = async {
            match tokio::time::timeout(timeout.min(MAX_POLL_DURATION), await_condition).await {
                Ok(()) => Ok(()),
                Err(_) => confirm().await,
            }
        };
        tokio::try_join!(confirm(), await_result)?;
        self.revalidate(&api.read_state())
    }

    pub fn can_write_part(&self, part: &PartName) -> bool {
        self.scopes.as_ref().is_none_or(|it| has_scope(it, &WriteScope::PolicyPart(part.clone())))
    }

    pub fn require_admin(&self) -> Result<(), ApiError> {
        self.require_scopes(None)
    }

    pub fn require_scope(&self, scope: WriteScope) -> Result<(), ApiError> {
        self.require_scopes(Some(&[scope]))
    }

    /// Refuses a read-only token, before its request costs any work.
    pub fn require_writer(&self) -> Result<(), ApiError> {
        self.require_scopes(Some(&[]))
    }

    /// Refuses a token that can submit nothing to `path`, before its request is prepared.
    pub fn authorize_route(&self, path: &str, part: &PartName) -> Result<(), ApiError> {
        self.require_scopes(Some(&list_route_scopes(path, part)))
    }

    pub fn authorize_action(&self, api: &Api, action: &Action) -> Result<(), ApiError> {
        match self.scopes {
            None => Ok(()),
            Some(_) => {
                self.require_scopes(list_required_scopes(&api.read_state(), action).as_deref())
            }
        }
    }

    fn require_scopes(&self, required: Option<&[WriteScope]>) -> Result<(), ApiError> {
        let Some(scopes) = &self.scopes else { return Ok(()) };
        let problem = match required.map(|all| all.iter().find(|it| !has_scope(scopes, it))) {
            _ if scopes.is_empty() => "is read-only".into(),
            Some(None) => return Ok(()),
            Some(Some(WriteScope::PolicyPart(part))) if part.is_main() => {
                "lacks the scope policy".into()
            }
            Some(Some(missing)) => format!("lacks the scope {missing}"),
            None => "is not an admin token".into(),
        };
        let message = format!("token {} of {} {problem}", self.token_hash.to_id(), self.name);
        let is_for_part = matches!(required, Some([WriteScope::PolicyPart(_)]));
        let parts = scopes.iter().filter(|_| is_for_part).filter_map(|scope| match scope {
            WriteScope::PolicyPart(part) => Some(format!("--part {part}")),
            _ => None,
        });
        let help = match Vec::from_iter(parts).join(" or ") {
            options if options.is_empty() => {
                "use an admin token; any token can read and make dry runs".into()
            }
            options => format!("this token can change the policy only with {options}"),
        };
        Err(ApiError::new(ProblemCode::Forbidden, message).with_help(help))
    }
}

impl FromRequestParts<Api> for Caller {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, api: &Api) -> Result<Self, ApiError> {
        let token_hash = read_token_hash(parts)?;
        if let Ok(caller) = Self::admit(parts, &api.read_state(), token_hash) {
            return Ok(caller);
        }
        // This replica may not have applied the entry that created the token.
        api.replica.ensure_linearizable().await?;
        Self::admit(parts, &api.read_state(), token_hash)
    }
}

pub fn read_token_hash(parts: &Parts) -> Result<TokenHash, ApiError> {
    let header = parts.headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok());
    let (_, token) = header
        .and_then(|header| header.split_once(' '))
        .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"))
        .ok_or_else(|| {
            let message = "the request has no `Authorization: Bearer TOKEN` header";
            ApiError::new(ProblemCode::Unauthenticated, message)
        })?;
    Ok(TokenHash::from_secret(token.trim().as_bytes()))
}
