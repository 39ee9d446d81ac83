//! Refuses a final attempt only if no earlier attempt of the request can take effect either.

use axum::extract::Request;
use axum::http::HeaderValue;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use ceview_api::{ATTEMPT_REFUSAL_HEADER, FINAL_ATTEMPT_HEADER, Problem, ProblemCode};

use super::error::ApiError;

/// Marks a response that refuses one attempt, and says nothing about the request's other attempts.
#[derive(Clone)]
pub struct AttemptRefusal(pub Problem);

/// A middleware that reports such a refusal of a final attempt as an unknown outcome, on any route.
pub async fn withhold_uncommitted_refusal(request: Request, next: Next) -> Response {
    let is_final_attempt = request.headers().contains_key(FINAL_ATTEMPT_HEADER);
    let mut response = next.run(request).await;
    match response.extensions_mut().remove() {
        Some(AttemptRefusal(problem)) if is_final_attempt => {
            let status = HeaderValue::from(response.status().as_u16());
            let error = ApiError::from(Problem { code: ProblemCode::OutcomeUnknown, ..problem });
            ([(ATTEMPT_REFUSAL_HEADER, status)], error).into_response()
        }
        _ => response,
    }
}
