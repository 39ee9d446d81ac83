//! Refuses a client that knows a membership which this controller's history lacks, and tells the
//! others of a later one (R20).

use axum::extract::{Query, Request, State};
use axum::http::{HeaderValue, Method, StatusCode};
use axum::middleware::Next;
use axum::response::Response;
use ceview_api::{MEMBERSHIP_HEADER, ProblemCode};
use ceview_model::MembershipStamp;

use super::controllers::StatusQuery;
use super::error::ApiError;
use crate::raft::Replica;

pub async fn check_membership(
    State(replica): State<Replica>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let known = request.headers().get(MEMBERSHIP_HEADER).map(parse_stamp).transpose()?;
    if let Some(stamp) = known
        && replica.must_refuse_client(&stamp, needs_majority(&request)).await
    {
        let message = format!(
            "this controller lacks membership={stamp} of the client's configuration, so it is \
             behind, or one of the two has continued from an old disk"
        );
        return Err(ApiError::new(ProblemCode::Unavailable, message));
    }
    let is_mesh_request = request.uri().path().starts_with("/v1/") && needs_majority(&request);
    if is_mesh_request && replica.is_history_ambiguous(known).await {
        let message = "this controller lacks the membership of another, so it is behind, or one \
                       of the two has continued from an old disk";
        return Err(ApiError::new(ProblemCode::Unavailable, message));
    }
    let mut response = next.run(request).await;
    let later = (replica.get_published_stamp())
        .filter(|own| known.is_none_or(|known| known != *own && !known.is_ahead_of(own)));
    if let Some(value) = later.and_then(|stamp| stamp.to_string().try_into().ok())
        && response.status() != StatusCode::UNAUTHORIZED
        && !response.status().is_server_error()
        // With this stamp, the client would pass `is_history_ambiguous` from then on.
        && replica.list_missing_peer_stamps(known).is_empty()
    {
        response.headers_mut().insert(MEMBERSHIP_HEADER, value);
    }
    Ok(response)
}

fn parse_stamp(header: &HeaderValue) -> Result<MembershipStamp, ApiError> {
    header.to_str().ok().and_then(|text| text.parse().ok()).ok_or_else(|| {
        ApiError::invalid(format!("membership={header:?} is not from `GET /v1/controllers`"))
            .with_help("delete `membership` from the configuration file")
    })
}

fn needs_majority(request: &Request) -> bool {
    let stale = Query::<StatusQuery>::try_from_uri(request.uri()).ok().and_then(|it| it.stale);
    let is_local =
        matches!(request.uri().path(), "/v1/controllers" | "/v1/performance" | "/metrics");
    request.method() != Method::GET || !stale.unwrap_or(is_local)
}
