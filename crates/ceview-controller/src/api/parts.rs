//! Lists, creates and removes the parts of the policy, and selects the one that a request names.

use std::borrow::Cow;
use std::collections::HashMap;

use ceview_api::{
    DestinationsRequest, Outcome, PartQuery, PartRequest, PolicyPart, ReadQuery, WriteQuery,
};
use ceview_model::ChangeId;
use ceview_rollout::{Action, Behavior, ChangeKind, Mesh, PartName, Refusal};
use utoipa_axum::routes;

use super::context::{JsonResult, Routes};
use super::extract::Path;
use super::reader::Reader;
use super::submission::Submission;

pub fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(list_parts, create_part))
        .routes(routes!(set_part_destinations))
        .routes(routes!(remove_part))
}

/// Selects the part that `query` names. Without a name, it is the part of change `id`, or else `main`.
pub fn select_part<'a>(
    mesh: &'a Mesh,
    query: &PartQuery,
    id: Option<ChangeId>,
) -> Result<Cow<'a, Mesh>, Refusal> {
    let owner = id.and_then(|id| mesh.get_change(id).ok()).map(|change| change.part.clone());
    let named = query.part.as_deref().map(PartName::parse).transpose()?;
    mesh.select_part(&named.or(owner).unwrap_or_default())
}

/// Returns the value of a `part` field, which is null for `main`.
pub fn to_part_field(name: &PartName) -> Option<String> {
    (!name.is_main()).then(|| name.to_string())
}

pub fn describe_parts(mesh: &Mesh) -> Vec<PolicyPart> {
    let mut open_counts = HashMap::new();
    for change in mesh.iter_open_changes().filter(|it| it.kind == ChangeKind::Policy) {
        *open_counts.entry(&change.part).or_insert(0) += 1;
    }
    let parts = mesh.iter_parts().map(|part| PolicyPart {
        name: part.name.to_string(),
        destinations: part.destinations.iter().map(ToString::to_string).collect(),
        policy_id: part.saved_id.0,
        rule_count: part.current.rules.as_slice().len() as u64,
        open_count: open_counts.get(part.name).copied().unwrap_or(0),
        queued_count: part.queued_count as u64,
    });
    parts.collect()
}

/// List the parts of the policy, with `main` first
#[utoipa::path(get, path = "/v1/parts", tag = "policy", params(ReadQuery), responses((status = OK, body = Vec<PolicyPart>)))]
async fn list_parts(reader: Reader) -> JsonResult<Vec<PolicyPart>> {
    reader.scan_to_json(|mesh| Ok(describe_parts(mesh))).await
}

/// Add an empty part, which can grant access only to its destinations
#[utoipa::path(post, path = "/v1/parts", tag = "policy", params(WriteQuery), request_body = PartRequest,
    responses((status = OK, body = Outcome)))]
async fn create_part(submission: Submission) -> JsonResult<Outcome> {
    let PartRequest { name, destinations } = submission.parse_body()?;
    let name = PartName::parse(&name)?;
    let prepare = move |mesh: &Mesh| {
        mesh.format_version().require(Behavior::PolicyParts, "a policy part")?;
        let destinations = mesh.parse_destinations(&destinations)?;
        Ok(Action::CreatePart { name: name.clone(), destinations }.into())
    };
    submission.submit(prepare).await
}

/// Replace the destinations of a part
///
/// Refused if a rule of the part would be outside them.
#[utoipa::path(post, path = "/v1/parts/{name}/destinations", tag = "policy", params(("name" = String, Path), WriteQuery),
    request_body = DestinationsRequest, responses((status = OK, body = Outcome)))]
async fn set_part_destinations(
    Path(name): Path<String>,
    submission: Submission,
) -> JsonResult<Outcome> {
    let DestinationsRequest { destinations } = submission.parse_body()?;
    let name = PartName::parse(&name)?;
    let prepare = move |mesh: &Mesh| {
        let destinations = mesh.parse_destinations(&destinations)?;
        Ok(Action::SetPartDestinations { name: name.clone(), destinations }.into())
    };
    submission.submit(prepare).await
}

/// Remove a part that has no rules, with its history and its token scopes
#[utoipa::path(post, path = "/v1/parts/{name}/remove", tag = "policy", params(("name" = String, Path), WriteQuery),
    responses((status = OK, body = Outcome)))]
async fn remove_part(Path(name): Path<String>, submission: Submission) -> JsonResult<Outcome> {
    submission.submit_bodiless(Action::RemovePart(PartName::parse(&name)?)).await
}
