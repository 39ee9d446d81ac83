//! Refuses a client that knows a membership which this controller's disk predates (R20).

use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;
use ceview_api::{MEMBERSHIP_HEADER, ProblemCode};

use super::error::ApiError;
use crate::raft::Replica;

pub async fn check_membership(
    State(replica): State<Replica>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    if let Some(header) = request.headers().get(MEMBERSHIP_HEADER) {
        let stamp = header.to_str().ok().and_then(|text| text.parse().ok()).ok_or_else(|| {
            ApiError::invalid(format!("membership={header:?} is not from `GET /v1/controllers`"))
                .with_help("delete `membership` from the configuration file")
        })?;
        if replica.lacks_membership(&stamp) {
            let message = format!(
                "this controller lacks membership={stamp} of the client's configuration, so its \
                 disk may be from before the cluster grew"
            );
            return Err(ApiError::new(ProblemCode::Unavailable, message));
        }
    }
    Ok(next.run(request).await)
}
