//! The controllers themselves: status, membership, leadership, certificates and backups.

use axum::Json;
use axum::extract::{FromRequestParts, State};
use axum::http::request::Parts;
use ceview_api::controllers::{ClusterStatus, JoinRequest, JoinResponse, RotateAuthorityRequest};
use utoipa_axum::routes;

use super::auth::Caller;
use super::error::ApiError;
use super::extract::Path;
use super::{Api, JsonResult, Routes};
use crate::raft::{AdminError, ControllerId, ProposeError};

pub fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(get_status, add_controller))
        .routes(routes!(remove_controller))
        .routes(routes!(transfer_leadership))
        .routes(routes!(rotate_authority))
        .routes(routes!(retire_authorities))
        .routes(routes!(create_backup))
}

/// An admin token that a majority has confirmed. These routes have no dry run, so a query is refused.
struct Admin;

impl FromRequestParts<Api> for Admin {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, api: &Api) -> Result<Self, ApiError> {
        let caller = Caller::from_request_parts(parts, api).await?;
        caller.linearize(api).await?;
        caller.require_admin().map_err(|error| error.with_help("use an admin token"))?;
        if let Some(query) = parts.uri.query().filter(|query| !query.is_empty()) {
            return Err(ApiError::invalid(format!("this route takes no query, and got {query:?}")));
        }
        tracing::info!(actor = %caller.name, path = parts.uri.path(), "controller request");
        Ok(Self)
    }
}

impl From<AdminError> for ApiError {
    fn from(error: AdminError) -> Self {
        match error {
            AdminError::NotSaved(cause) => ProposeError::NotSaved(cause).into(),
            AdminError::OutcomeUnknown(cause) => ProposeError::OutcomeUnknown(cause).into(),
            AdminError::Refused(refusal) => refusal.into(),
        }
    }
}

fn parse_body<T: serde::de::DeserializeOwned>(body: &[u8]) -> Result<T, ApiError> {
    serde_json::from_slice(body)
        .map_err(|error| ApiError::invalid(format!("invalid body: {error}")))
}

/// Get the status of every controller. Needs no majority
#[utoipa::path(get, path = "/v1/controllers", tag = "controllers", responses((status = OK, body = ClusterStatus)))]
async fn get_status(_: Caller, State(api): State<Api>) -> Json<ClusterStatus> {
    Json(api.replica.get_cluster_status().await)
}

/// Add a controller under a new ID
#[utoipa::path(post, path = "/v1/controllers", tag = "controllers", request_body = JoinRequest,
    responses((status = OK, body = JoinResponse)))]
async fn add_controller(
    _: Admin,
    State(api): State<Api>,
    body: bytes::Bytes,
) -> JsonResult<JoinResponse> {
    Ok(Json(JoinResponse { id: api.replica.add_controller(parse_body(&body)?).await?.0 }))
}

/// Remove a controller
#[utoipa::path(post, path = "/v1/controllers/{id}/remove", tag = "controllers", params(("id" = u64, Path)),
    responses((status = OK)))]
async fn remove_controller(
    _: Admin,
    State(api): State<Api>,
    Path(id): Path<u64>,
) -> JsonResult<()> {
    Ok(Json(api.replica.remove_controller(ControllerId(id)).await?))
}

/// Make a controller the leader
#[utoipa::path(post, path = "/v1/controllers/{id}/lead", tag = "controllers", params(("id" = u64, Path)),
    responses((status = OK)))]
async fn transfer_leadership(
    _: Admin,
    State(api): State<Api>,
    Path(id): Path<u64>,
) -> JsonResult<()> {
    Ok(Json(api.replica.transfer_leadership(ControllerId(id)).await?))
}

/// Replace the certificate authority and every controller's certificates
#[utoipa::path(post, path = "/v1/authority/rotate", tag = "controllers", request_body = RotateAuthorityRequest,
    responses((status = OK)))]
async fn rotate_authority(_: Admin, State(api): State<Api>, body: bytes::Bytes) -> JsonResult<()> {
    Ok(Json(api.replica.rotate_authority(parse_body(&body)?).await?))
}

/// Stop trusting the certificate authorities before the current one
#[utoipa::path(post, path = "/v1/authority/retire", tag = "controllers", responses((status = OK)))]
async fn retire_authorities(_: Admin, State(api): State<Api>) -> JsonResult<()> {
    Ok(Json(api.replica.retire_authorities().await?))
}

/// Download a backup, which holds the certificate authority's private key
#[utoipa::path(get, path = "/v1/backup", tag = "controllers",
    responses((status = OK, content_type = "application/octet-stream")))]
async fn create_backup(_: Admin, State(api): State<Api>) -> Result<Vec<u8>, ApiError> {
    let _permit = api.scan_permits.acquire().await;
    Ok(api.replica.create_backup().await?)
}
