//! The one error type of the handlers, which becomes a [`Problem`] body and an HTTP status.

use axum::Json;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use ceview_api::{COMMITTED_REFUSAL_HEADER, Problem, ProblemCode};
use ceview_rollout::{Refusal, RefusalKind};
use tokio::task::JoinError;

use super::final_attempts::AttemptRefusal;
use crate::raft::{ProposeError, Unavailable};

#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct ApiError {
    pub problem: Problem,
    /// The refusal is committed, so no attempt of the request can take effect. Otherwise one may, even
    /// of a malformed request, because another controller can run another release.
    pub is_final: bool,
}

impl ApiError {
    pub fn new(code: ProblemCode, message: impl Into<String>) -> Self {
        Problem { code, message: message.into(), help: None }.into()
    }

    /// For a request that is invalid in every state of the cluster.
    pub fn invalid(message: impl Into<String>) -> Self {
        Self::new(ProblemCode::Invalid, message)
    }

    pub fn with_help(mut self, help: impl Into<String>) -> Self {
        self.problem.help = Some(help.into());
        self
    }
}

impl From<Problem> for ApiError {
    fn from(problem: Problem) -> Self {
        Self { is_final: false, problem }
    }
}

impl From<Refusal> for ApiError {
    fn from(Refusal { kind, message, help }: Refusal) -> Self {
        let code = match kind {
            RefusalKind::Invalid => ProblemCode::Invalid,
            RefusalKind::NotFound => ProblemCode::NotFound,
            RefusalKind::Conflict | RefusalKind::Stale => ProblemCode::Conflict,
        };
        Problem { code, message, help }.into()
    }
}

impl From<Unavailable> for ApiError {
    fn from(error: Unavailable) -> Self {
        Self::new(ProblemCode::Unavailable, error.to_string())
    }
}

impl From<ProposeError> for ApiError {
    fn from(error: ProposeError) -> Self {
        match error {
            ProposeError::NotSaved(cause) => Self::new(ProblemCode::Unavailable, cause),
            ProposeError::OutcomeUnknown(cause) => Self::new(ProblemCode::OutcomeUnknown, cause)
                .with_help("repeat the request with the same Idempotency-Key"),
        }
    }
}

impl From<JoinError> for ApiError {
    fn from(error: JoinError) -> Self {
        Self::new(ProblemCode::Unavailable, format!("the controller is stopping: {error}"))
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let status = StatusCode::from_u16(self.problem.code.to_http_status());
        let status = status.expect("each code has a valid status");
        let mut response = (status, Json(&self.problem)).into_response();
        if self.is_final {
            response
                .headers_mut()
                .insert(COMMITTED_REFUSAL_HEADER, HeaderValue::from_static("true"));
        } else if status.is_client_error() {
            response.extensions_mut().insert(AttemptRefusal(self.problem));
        }
        if status == StatusCode::UNAUTHORIZED {
            let challenge = HeaderValue::from_static("Bearer");
            response.headers_mut().insert(header::WWW_AUTHENTICATE, challenge);
        }
        response
    }
}
