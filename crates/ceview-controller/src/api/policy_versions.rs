//! Reads the versions of the policy: their texts, states and differences.

use ceview_api::{
    DiffQuery, Page, PageQuery, PartQuery, PolicyDiff, PolicyState, PolicyText, PolicyVersion,
    ReadQuery,
};
use ceview_model::ChangeId;
use ceview_policy::diff_texts;
use ceview_rollout::{ChangeKind, Mesh, Refusal, VersionEntry, VersionState};
use utoipa_axum::routes;

use super::context::{JsonResult, Routes};
use super::convert::{to_change, to_change_kind};
use super::extract::{Path, Query};
use super::paging::{Order, build_page};
use super::parts::select_part;
use super::policy_queries::{iter_unrevoked_nodes, to_flow_diff};
use super::reader::Reader;

pub fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(get_policy))
        .routes(routes!(list_policy_versions))
        .routes(routes!(get_policy_version))
        .routes(routes!(diff_policies))
}

/// Get the newest saved policy
#[utoipa::path(get, path = "/v1/policy", tag = "policy", params(PartQuery, ReadQuery), responses((status = OK, body = PolicyText)))]
async fn get_policy(reader: Reader, Query(part): Query<PartQuery>) -> JsonResult<PolicyText> {
    let read = move |mesh: &Mesh| {
        let mesh = &*select_part(mesh, &part, None)?;
        let (id, policy) = mesh.get_saved_policy();
        let is_queued =
            mesh.iter_policy_versions().next().is_some_and(|it| it.state == VersionState::Queued);
        let state = Some(if is_queued { PolicyState::Queued } else { PolicyState::InForce });
        // A staged change is in the queue, and only its version says that it has started.
        let is_staged = mesh.get_change(id).is_ok_and(|it| is_queued && it.generation.is_some());
        let version = is_staged.then(|| mesh.find_policy_version(id)).transpose()?;
        let version = version.map(|entry| to_version(mesh, entry));
        Ok(PolicyText { id: id.0, state, text: policy.text.to_string(), version })
    };
    reader.scan_to_json(read).await
}

/// List the retained versions, newest first: rule changes, and renumbers that rewrote the text
#[utoipa::path(get, path = "/v1/policy/versions", tag = "policy", params(PartQuery, PageQuery, ReadQuery),
    responses((status = OK, body = Page<PolicyVersion>)))]
async fn list_policy_versions(
    reader: Reader,
    Query(part): Query<PartQuery>,
    Query(paging): Query<PageQuery>,
) -> JsonResult<Page<PolicyVersion>> {
    let read = move |mesh: &Mesh| {
        let mesh = &*select_part(mesh, &part, None)?;
        let entries = sort_versions(mesh).into_iter();
        build_page(&paging, Order::Descending, entries, |entry| to_version(mesh, entry))
    };
    reader.scan_to_json(read).await
}

/// Returns the versions with their cursors, in the reverse order of taking effect. The position of an
/// aborted one is that of its abort, so it is listed after the last one that was saved before it.
fn sort_versions(mesh: &Mesh) -> Vec<(u128, VersionEntry<'_>)> {
    let mut entries = Vec::from_iter(mesh.iter_policy_versions().map(|entry| (0, entry)));
    entries.sort_by_key(|(_, entry)| entry.version.id);
    let mut last_position = 0;
    for (cursor, entry) in &mut entries {
        *cursor = if entry.state == VersionState::Aborted {
            u128::from(last_position) << 64 | u128::from(entry.version.id.0)
        } else {
            last_position = last_position.max(entry.position + 1);
            u128::from(entry.position + 1) << 64
        };
    }
    entries.sort_by_key(|&(cursor, _)| std::cmp::Reverse(cursor));
    entries
}

/// Get the text of one version
#[utoipa::path(get, path = "/v1/policy/versions/{id}", tag = "policy", params(("id" = u64, Path), PartQuery, ReadQuery),
    responses((status = OK, body = PolicyText)))]
async fn get_policy_version(
    reader: Reader,
    Path(id): Path<ChangeId>,
    Query(part): Query<PartQuery>,
) -> JsonResult<PolicyText> {
    let read = move |mesh: &Mesh| {
        let mesh = &*select_part(mesh, &part, Some(id))?;
        let text = mesh.get_policy_after(id)?.text.to_string();
        let entry = mesh.find_policy_version(id).ok();
        let state = match entry {
            Some(entry) => to_policy_state(entry),
            None if mesh.iter_policy_versions().any(|it| it.state == VersionState::InForce) => {
                PolicyState::Superseded
            }
            None => PolicyState::InForce,
        };
        let version = entry.map(|entry| to_version(mesh, entry));
        Ok(PolicyText { id: id.0, state: Some(state), text, version })
    };
    reader.scan_to_json(read).await
}

/// Compare two versions, each with the tags and addresses of its time
///
/// The flows are those of all parts, with the others as they were when the second version started.
#[utoipa::path(get, path = "/v1/policy/diff", tag = "policy", params(DiffQuery, PartQuery, ReadQuery),
    responses((status = OK, body = PolicyDiff)))]
async fn diff_policies(
    reader: Reader,
    Query(query): Query<DiffQuery>,
    Query(part): Query<PartQuery>,
) -> JsonResult<PolicyDiff> {
    let id = query.to.or(query.from).map(ChangeId);
    reader.scan_to_json(move |mesh| build_diff(&*select_part(mesh, &part, id)?, query)).await
}

fn build_diff(mesh: &Mesh, query: DiffQuery) -> Result<PolicyDiff, Refusal> {
    let to = query.to.map_or_else(|| find_version_before(mesh, u64::MAX), ChangeId);
    let new = mesh.get_policy_after(to)?;
    let (from, old) = match (query.from, mesh.find_policy_version(to)) {
        (None, Ok(entry)) => {
            let entry = mesh.find_oldest_skipped(entry).unwrap_or(entry);
            let from = find_queued_predecessor(mesh, entry)
                .unwrap_or_else(|| find_version_before(mesh, entry.position));
            // An abort replaces the text of its renumber, which is not listed as a version.
            let listed = (entry.version.kind == ChangeKind::Renumber)
                .then(|| mesh.get_policy_after(from).ok());
            (from, listed.flatten().unwrap_or_else(|| mesh.get_policy_before(entry)))
        }
        (from, _) => {
            let from = from.map_or(to, ChangeId);
            (from, mesh.get_policy_after(from)?)
        }
    };
    let nodes = Vec::from_iter(iter_unrevoked_nodes(mesh));
    let flows = to_flow_diff(&mesh.diff_version_flows([&old, &new], to, &nodes)?);
    Ok(PolicyDiff { from: from.0, to: to.0, text_diff: diff_texts(&old.text, &new.text), flows })
}

/// Returns the newest version before `position` that was not aborted, or the initial one.
fn find_version_before(mesh: &Mesh, position: u64) -> ChangeId {
    let mut entries = mesh.iter_policy_versions();
    let entry = entries.find(|it| it.position < position && it.state != VersionState::Aborted);
    entry.map_or(ChangeId(0), |entry| entry.version.id)
}

/// Returns the change that preceded `entry` in the queue when `entry` was aborted. It left the queue later.
fn find_queued_predecessor(mesh: &Mesh, entry: VersionEntry<'_>) -> Option<ChangeId> {
    let later = mesh.iter_policy_versions().take_while(|it| it.position > entry.position);
    let ids = later.filter(|it| it.version.kind == ChangeKind::Policy).map(|it| it.version.id);
    ids.filter(|&id| entry.state == VersionState::Aborted && id < entry.version.id).max()
}

/// Returns the change that started in place of `entry`, if that was skipped.
fn find_skipping_change(mesh: &Mesh, entry: VersionEntry<'_>) -> Option<ChangeId> {
    let versions = mesh.iter_policy_versions();
    let later = versions.take_while(|it| entry.version.is_skipped && it.position > entry.position);
    later.filter(|it| !it.version.is_skipped).last().map(|it| it.version.id)
}

fn to_version(mesh: &Mesh, entry: VersionEntry<'_>) -> PolicyVersion {
    let version = entry.version;
    PolicyVersion {
        id: version.id.0,
        kind: to_change_kind(version.kind),
        state: to_policy_state(entry),
        actor: version.actor.to_string(),
        description: version.description.clone(),
        message: version.message.as_deref().map(String::from),
        saved_unix_ms: version.saved_unix_ms,
        byte_count: version.byte_count,
        skipped_by: find_skipping_change(mesh, entry).map(|id| id.0),
        change: mesh.get_change(version.id).ok().map(|change| to_change(mesh, change)),
    }
}

fn to_policy_state(entry: VersionEntry<'_>) -> PolicyState {
    match entry.state {
        _ if entry.version.is_skipped => PolicyState::Aborted,
        VersionState::Queued => PolicyState::Queued,
        VersionState::InForce => PolicyState::InForce,
        VersionState::Superseded => PolicyState::Superseded,
        VersionState::Aborted => PolicyState::Aborted,
    }
}
