//! Lists, shows, awaits, aborts and approves changes.

use std::time::Duration;

use axum::Json;
use axum::extract::State;
use ceview_api::{
    Change, ChangeDetail, ChangeFilter, ChangeState, DeadlineRequest, DetailQuery, Outcome, Page,
    PageQuery, ReadQuery, WaitQuery, WriteQuery,
};
use ceview_model::ChangeId;
use ceview_rollout::{self as rollout, Action, Behavior, Mesh};
use utoipa_axum::routes;

use super::auth::Caller;
use super::context::{Api, JsonResult, Routes};
use super::convert::{to_change, to_change_kind, to_change_state};
use super::extract::{Path, Query};
use super::paging::{Order, build_page, resolve_limit};
use super::progress::describe_progress;
use super::reader::Reader;
use super::submission::{Proposal, Submission};

const DEFAULT_WAIT_MS: u64 = 30_000;

pub fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(list_changes))
        .routes(routes!(get_change))
        .routes(routes!(wait_for_change))
        .routes(routes!(abort_change))
        .routes(routes!(start_change))
        .routes(routes!(confirm_change))
        .routes(routes!(approve_cut_off))
        .routes(routes!(set_deadline))
}

/// List changes, newest first
#[utoipa::path(get, path = "/v1/changes", tag = "changes", params(ChangeFilter, PageQuery, ReadQuery),
    responses((status = OK, body = Page<Change>)))]
async fn list_changes(
    reader: Reader,
    Query(filter): Query<ChangeFilter>,
    Query(paging): Query<PageQuery>,
) -> JsonResult<Page<Change>> {
    reader
        .scan_to_json(move |mesh| {
            let changes = mesh.iter_changes().rev().filter(|change| {
                (!filter.open || change.state < rollout::ChangeState::Complete)
                    && filter.kind.is_none_or(|kind| kind == to_change_kind(change.kind))
            });
            let changes = changes.map(|change| (change.id, change));
            build_page(&paging, Order::Descending, changes, |change| to_change(mesh, change))
        })
        .await
}

/// Show a change's progress, and what it waits for
#[utoipa::path(get, path = "/v1/changes/{id}", tag = "changes", params(("id" = u64, Path), DetailQuery, ReadQuery),
    responses((status = OK, body = ChangeDetail)))]
async fn get_change(
    reader: Reader,
    Path(id): Path<ChangeId>,
    Query(query): Query<DetailQuery>,
) -> JsonResult<ChangeDetail> {
    reader
        .scan_to_json(move |mesh| {
            let change = to_change(mesh, mesh.get_change(id)?);
            Ok(describe_progress(mesh, change, &mesh.get_progress(id), resolve_limit(query.limit)))
        })
        .await
}

/// Wait until a change reaches a state
///
/// Returns the change at once when it does, and otherwise after `timeout_ms`.
#[utoipa::path(get, path = "/v1/changes/{id}/wait", tag = "changes", params(("id" = u64, Path), WaitQuery, ReadQuery),
    responses((status = OK, body = Change)))]
async fn wait_for_change(
    caller: Caller,
    State(api): State<Api>,
    Path(id): Path<ChangeId>,
    Query(query): Query<WaitQuery>,
    Query(read): Query<ReadQuery>,
) -> JsonResult<Change> {
    let find_change = |mesh: &Mesh| mesh.get_change(id).map(|change| to_change(mesh, change));
    if find_change(&api.read_state()).is_err() && !read.stale {
        caller.linearize(&api).await?;
    }
    // States only advance, so one that was reached is true without asking a majority.
    let until = query.until.min(ChangeState::Complete);
    let is_reached = |change: &rollout::Change| match to_change_state(change.state) {
        // Each step of a staged rule change is enforced by itself.
        ChangeState::Enforced if until == ChangeState::Enforced => {
            change.enforced_unix_ms.is_some()
        }
        state => state >= until,
    };
    let has_reached = |mesh: &Mesh| mesh.get_change(id).ok().is_none_or(is_reached);
    let timeout = Duration::from_millis(query.timeout_ms.unwrap_or(DEFAULT_WAIT_MS));
    caller.long_poll(&api, timeout, read, has_reached).await?;
    Ok(Json(find_change(&api.read_state())?))
}

/// Abort a queued, staged or unconfirmed rule change, a renumber or a rotation
#[utoipa::path(post, path = "/v1/changes/{id}/abort", tag = "changes", params(("id" = u64, Path), WriteQuery),
    responses((status = OK, body = Outcome)))]
async fn abort_change(Path(id): Path<ChangeId>, submission: Submission) -> JsonResult<Outcome> {
    submission.ensure_no_body()?;
    let actor = submission.get_writer().name;
    let prepare = move |mesh: &Mesh| {
        let warnings = Vec::from_iter(mesh.check_inherited_edits(id, &actor)?);
        Ok(Proposal { action: Action::Abort(id), warnings })
    };
    submission.submit(prepare).await
}

/// Start a queued rule change and those before it, although flows that they deny can still pass
#[utoipa::path(post, path = "/v1/changes/{id}/start", tag = "changes", params(("id" = u64, Path), WriteQuery),
    responses((status = OK, body = Outcome)))]
async fn start_change(Path(id): Path<ChangeId>, submission: Submission) -> JsonResult<Outcome> {
    submission.ensure_no_body()?;
    let prepare = move |mesh: &Mesh| {
        mesh.format_version().require(Behavior::UnrestrictedLog, "starting a queued change")?;
        Ok(Action::StartChange(id).into())
    };
    submission.submit(prepare).await
}

/// Keep a rule change that `revert_after` would abort
#[utoipa::path(post, path = "/v1/changes/{id}/confirm", tag = "changes", params(("id" = u64, Path), WriteQuery),
    responses((status = OK, body = Outcome)))]
async fn confirm_change(Path(id): Path<ChangeId>, submission: Submission) -> JsonResult<Outcome> {
    submission.ensure_no_body()?;
    let is_forced = submission.get_writer().query.force;
    let prepare = move |mesh: &Mesh| {
        if !is_forced {
            mesh.check_confirmation(id)?;
        }
        Ok(Action::Confirm(id).into())
    };
    submission.submit(prepare).await
}

/// Let a change's deadline cut off more than 100 nodes and more than half the fleet
#[utoipa::path(post, path = "/v1/changes/{id}/approve-cut-off", tag = "changes", params(("id" = u64, Path), WriteQuery),
    responses((status = OK, body = Outcome)))]
async fn approve_cut_off(Path(id): Path<ChangeId>, submission: Submission) -> JsonResult<Outcome> {
    submission.submit_bodiless(Action::ApproveCutOff(id)).await
}

/// Shorten or extend the deadline of an open change
#[utoipa::path(post, path = "/v1/changes/{id}/deadline", tag = "changes", params(("id" = u64, Path), WriteQuery),
    request_body = DeadlineRequest, responses((status = OK, body = Outcome)))]
async fn set_deadline(Path(id): Path<ChangeId>, submission: Submission) -> JsonResult<Outcome> {
    let DeadlineRequest { deadline } = submission.parse_body()?;
    submission.submit_action(Action::SetDeadline { id, deadline }).await
}
