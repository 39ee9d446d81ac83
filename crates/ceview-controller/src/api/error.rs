//! The one error type of the handlers, which becomes a [`Problem`] body and an HTTP status.

use axum::Json;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use ceview_api::{Problem, ProblemCode};
use ceview_rollout::{Refusal, RefusalKind};
use tokio::task::JoinError;

use crate::raft::{ProposeError, Unavailable};

#[derive(Clone, Debug)]
pub struct ApiError(pub Problem);

impl ApiError {
    pub fn new(code: ProblemCode, message: impl Into<String>) -> Self {
        Self(Problem { code, message: message.into(), help: None })
    }

    pub fn invalid(message: impl Into<String>) -> Self {
        Self::new(ProblemCode::Invalid, message)
    }

    pub fn with_help(self, help: impl Into<String>) -> Self {
        Self(Problem { help: Some(help.into()), ..self.0 })
    }
}

impl From<Refusal> for ApiError {
    fn from(Refusal { kind, message, help }: Refusal) -> Self {
        let code = match kind {
            RefusalKind::Invalid => ProblemCode::Invalid,
            RefusalKind::NotFound => ProblemCode::NotFound,
            RefusalKind::Conflict | RefusalKind::Stale => ProblemCode::Conflict,
        };
        Self(Problem { code, message, help })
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
        let status = match self.0.code {
            ProblemCode::Invalid => StatusCode::BAD_REQUEST,
            ProblemCode::Unauthenticated => StatusCode::UNAUTHORIZED,
            ProblemCode::Forbidden => StatusCode::FORBIDDEN,
            ProblemCode::NotFound => StatusCode::NOT_FOUND,
            ProblemCode::Conflict => StatusCode::CONFLICT,
            ProblemCode::TooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            ProblemCode::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
            ProblemCode::OutcomeUnknown => StatusCode::GATEWAY_TIMEOUT,
        };
        let mut response = (status, Json(self.0)).into_response();
        if status == StatusCode::UNAUTHORIZED {
            let challenge = HeaderValue::from_static("Bearer");
            response.headers_mut().insert(header::WWW_AUTHENTICATE, challenge);
        }
        response
    }
}
