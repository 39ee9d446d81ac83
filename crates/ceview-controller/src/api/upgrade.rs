//! The upgrade of the mesh state to the latest version.

use axum::Json;
use axum::extract::State;
use ceview_api::upgrade::{FinalizeUpgradeRequest, UpgradeStatus};
use ceview_rollout::{Action, Command, Refusal, Reply, Request};
use utoipa_axum::routes;

use super::auth::Caller;
use super::context::{Api, JsonResult, Routes};
use super::controllers::AdminRequest;

pub fn build_routes() -> Routes {
    Routes::new().routes(routes!(get_upgrade_status)).routes(routes!(finalize_upgrade))
}

async fn build_upgrade_status(api: &Api) -> UpgradeStatus {
    let mut status = api.replica.get_upgrade_status().await;
    if !status.is_finalized() {
        status.warnings = api.state.clone_mesh().list_upgrade_warnings();
    }
    status
}

/// Get what finalizing the upgrade waits for, and what it would change
#[utoipa::path(get, path = "/v1/upgrade", tag = "controllers",
    responses((status = OK, body = UpgradeStatus)))]
async fn get_upgrade_status(caller: Caller, State(api): State<Api>) -> JsonResult<UpgradeStatus> {
    caller.linearize(&api).await?;
    Ok(Json(build_upgrade_status(&api).await))
}

/// Make the mesh state the latest version, which enables new features and ends downgrades
#[utoipa::path(post, path = "/v1/upgrade/finalize", tag = "controllers",
    request_body = FinalizeUpgradeRequest, responses((status = OK, body = UpgradeStatus)))]
async fn finalize_upgrade(admin: AdminRequest) -> JsonResult<UpgradeStatus> {
    let request: FinalizeUpgradeRequest = admin.body.parse()?;
    let status = build_upgrade_status(&admin.api).await;
    if status.is_finalized() {
        return Ok(Json(status));
    }
    status
        .validate_request(&request)
        .map_err(|problem| Refusal { help: problem.help, ..Refusal::conflict(problem.message) })?;
    let mut request = Request::new(rand::random(), &admin.caller.name, Action::UPGRADE_TO_LATEST);
    request.token_hash = Some(admin.caller.token_hash);
    if let Reply::Operated(Err(refusal)) =
        admin.api.replica.propose(Command::Operate(request.into())).await?
    {
        return Err(refusal.into());
    }
    Ok(Json(UpgradeStatus { state_version: status.latest_state_version, ..status }))
}
