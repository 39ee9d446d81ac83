//! Grants, lists and revokes temporary access.

use std::time::{Duration, UNIX_EPOCH};

use ceview_api::{
    AccessGrant, AccessQuery, AccessRequest, AccessState, NodeNames, Outcome, ReadQuery, WriteQuery,
};
use ceview_model::ChangeId;
use ceview_rollout::{
    self as rollout, AccessRecord, Action, Behavior, ChangeState, Mesh, Node, PartName,
    format_duration, lacks_countdown,
};
use utoipa_axum::routes;

use super::auth::Caller;
use super::context::{JsonResult, Routes};
use super::extract::{Path, Query};
use super::impact::list_names;
use super::parts::to_part_field;
use super::reader::Reader;
use super::submission::{Proposal, Submission};

pub fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(list_access_grants, grant_access))
        .routes(routes!(get_access_grant))
        .routes(routes!(revoke_access))
}

/// List the access grants that are active or ending, oldest first
#[utoipa::path(get, path = "/v1/access", tag = "policy", params(AccessQuery, ReadQuery),
    responses((status = OK, body = Vec<AccessGrant>)))]
async fn list_access_grants(
    reader: Reader,
    Query(query): Query<AccessQuery>,
) -> JsonResult<Vec<AccessGrant>> {
    let list_grants = move |mesh: &Mesh| {
        let is_listed =
            |it: &&AccessRecord| query.all || get_state(mesh, it) == AccessState::Ending;
        let records = mesh.iter_active_grants().chain(mesh.iter_ended_grants().filter(is_listed));
        let obsolete = list_obsolete_nodes(mesh);
        let mut grants = Vec::from_iter(records.map(|it| describe_grant(mesh, it, &obsolete)));
        grants.sort_by_key(|grant| grant.id);
        Ok(grants)
    };
    reader.scan_to_json(list_grants).await
}

/// Get one access grant
#[utoipa::path(get, path = "/v1/access/{id}", tag = "policy", params(("id" = u64, Path), ReadQuery),
    responses((status = OK, body = AccessGrant)))]
async fn get_access_grant(reader: Reader, Path(id): Path<ChangeId>) -> JsonResult<AccessGrant> {
    let get_grant = move |mesh: &Mesh| {
        Ok(describe_grant(mesh, mesh.find_grant(id)?, &list_obsolete_nodes(mesh)))
    };
    reader.scan_to_json(get_grant).await
}

/// Allow flows for a time. The grant has the ID of the returned change
#[utoipa::path(post, path = "/v1/access", tag = "policy", params(WriteQuery), request_body = AccessRequest,
    responses((status = OK, body = Outcome)))]
async fn grant_access(caller: Caller, submission: Submission) -> JsonResult<Outcome> {
    let AccessRequest { source, destination, services, duration, part } =
        submission.parse_body()?;
    let services = Mesh::parse_grant_services(&services)?;
    let part = part.as_deref().map(PartName::parse).transpose()?;
    let prepare = move |mesh: &Mesh| {
        mesh.format_version().require(Behavior::AccessGrants, "an access grant")?;
        let part = part.clone().unwrap_or_else(|| select_part(mesh, &caller, &destination));
        let selected = mesh.select_part(&part)?;
        let source = selected.parse_grant_source(&source)?;
        let destination = selected.parse_grant_destination(&destination)?;
        let services = services.clone();
        let request =
            rollout::AccessRequest { source, destination, services, duration, part, basis: None };
        let warnings = mesh.check_grant_ends(&request)?;
        Ok(Proposal { action: Action::GrantAccess(Box::new(request)), warnings })
    };
    submission.submit(prepare).await
}

/// End an access grant before it expires
#[utoipa::path(post, path = "/v1/access/{id}/revoke", tag = "policy", params(("id" = u64, Path), WriteQuery),
    responses((status = OK, body = Outcome)))]
async fn revoke_access(Path(id): Path<ChangeId>, submission: Submission) -> JsonResult<Outcome> {
    submission.submit_bodiless(Action::RevokeAccess(id)).await
}

/// Returns `main` if `caller` may write to that, and otherwise the first of its parts that has `destination`.
/// If none has, the refusal names the destinations of its first part.
fn select_part(mesh: &Mesh, caller: &Caller, destination: &str) -> PartName {
    let parts = mesh.iter_parts().map(|part| part.name);
    let own_parts = Vec::from_iter(parts.filter(|part| caller.can_write_part(part)));
    let bounding = own_parts.iter().find(|part| {
        let selector =
            mesh.select_part(part).and_then(|it| it.parse_grant_destination(destination));
        part.is_main() || selector.is_ok_and(|it| mesh.is_within_part(&it, part))
    });
    bounding.or(own_parts.first()).map_or(PartName::MAIN, |&part| part.clone())
}

pub(super) fn get_state(mesh: &Mesh, record: &AccessRecord) -> AccessState {
    let Some(end) = &record.end else { return AccessState::Active };
    match mesh.get_change(end.change_id) {
        Ok(change)
            if change.state < ChangeState::Complete && mesh.is_grant_usable(record.grant.id) =>
        {
            AccessState::Ending
        }
        _ if end.revoked_by.is_some() => AccessState::Revoked,
        _ => AccessState::Expired,
    }
}

fn list_obsolete_nodes(mesh: &Mesh) -> Vec<&Node> {
    let nodes = mesh.iter_nodes().take_while(|_| mesh.iter_active_grants().next().is_some());
    nodes.filter(|node| lacks_countdown(node)).collect()
}

/// `obsolete` has the nodes that cannot count a grant down.
fn describe_grant(mesh: &Mesh, record: &AccessRecord, obsolete: &[&Node]) -> AccessGrant {
    let AccessRecord { grant, part, actor, message, end } = record;
    let granted_unix_ms = grant.started_at.unix_ms;
    let (expires_unix_ms, unsupported_nodes) = match end {
        Some(_) => (granted_unix_ms + grant.duration.as_millis() as u64, NodeNames::default()),
        None => {
            let nodes = obsolete.iter().filter(|node| grant.involves(node.record.as_subject()));
            let expiry = mesh.to_unix_ms(mesh.now()) + mesh.get_remaining_ms(grant);
            (expiry, list_names(mesh, &nodes.map(|node| node.id().0).collect()))
        }
    };
    AccessGrant {
        id: grant.id.0,
        state: get_state(mesh, record),
        source: grant.source.to_string(),
        destination: grant.destination.to_string(),
        services: grant.services.iter().map(ToString::to_string).collect(),
        part: to_part_field(part),
        granted_by: actor.to_string(),
        message: message.as_deref().map(String::from),
        granted_unix_ms,
        expires_unix_ms,
        ended_unix_ms: end.as_ref().map(|end| end.unix_ms),
        revoked_by: end.as_ref().and_then(|end| end.revoked_by.as_deref().map(String::from)),
        end_change: end.as_ref().map(|end| end.change_id.0),
        unsupported_nodes,
    }
}

fn covers_flow(record: &AccessRecord, ends: [&Node; 2], protocol: u8, port: u16) -> bool {
    let [source, destination] = ends.map(|node| node.record.as_subject());
    let rules = ceview_model::RuleSet::from_iter(record.grant.iter_rules());
    rules.allows(source, destination, protocol, port)
}

/// Returns a note on the grant for one denied flow that ended last.
pub fn explain_ended_access(
    mesh: &Mesh,
    ends: [&Node; 2],
    protocol: u8,
    port: u16,
) -> Option<String> {
    let records = mesh.iter_ended_grants().filter(|it| covers_flow(it, ends, protocol, port));
    let ended = records.filter_map(|record| Some((record.grant.id, record.end.as_ref()?)));
    let (id, end) = ended.max_by_key(|(_, end)| end.change_id)?;
    let time = humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(end.unix_ms));
    Some(match &end.revoked_by {
        Some(actor) => format!("access grant {id} for this flow was revoked by {actor} at {time}"),
        None => format!("access grant {id} for this flow expired at {time}"),
    })
}

/// Returns the active grants that allow one flow, and notes on those that do not have their full effect.
pub fn explain_access(
    mesh: &Mesh,
    ends: [&Node; 2],
    protocol: u8,
    port: u16,
) -> (Vec<AccessGrant>, Vec<String>) {
    let obsolete = Vec::from_iter(ends.into_iter().filter(|node| lacks_countdown(node)));
    let (mut grants, mut notes) = (Vec::new(), Vec::new());
    for record in mesh.iter_active_grants().filter(|it| covers_flow(it, ends, protocol, port)) {
        match obsolete.first() {
            None => grants.push(describe_grant(mesh, record, &[])),
            Some(node) => notes.push(format!(
                "access grant {} has no effect, because the agent of {} cannot end it; upgrade that agent",
                record.grant.id,
                node.name()
            )),
        }
    }
    for (id, end) in mesh.list_withdrawn_grants(ends.map(Node::id), protocol, port) {
        let remaining = Duration::from_secs(end.0.saturating_sub(mesh.now().0).div_ceil(1000));
        notes.push(format!(
            "the flow can still pass for up to {}, because both nodes may still have access grant {id}",
            format_duration(remaining)
        ));
    }
    (grants, notes)
}
