//! Submits rule changes: a new policy, an earlier one again, or a node's tags.

use ceview_api::{
    InventoryRow, Outcome, PolicyRequest, RollbackRequest, RuleChangeOptions, TagRequest,
    WriteQuery,
};
use ceview_model::{ChangeId, Identity};
use ceview_policy::Policy;
use ceview_rollout::{self as rollout, Action, Mesh, Refusal};
use utoipa_axum::routes;

use super::context::{JsonResult, Routes};
use super::convert::{qualify_tag, to_identity};
use super::extract::Path;
use super::policy_queries::find_policy_text;
use super::submission::{BulkSubmission, Proposal, Submission};

pub fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(apply_policy))
        .routes(routes!(roll_back_policy))
        .routes(routes!(tag_node))
}

/// Submit a policy, and optionally new tags for the same generation
#[utoipa::path(post, path = "/v1/policy", tag = "policy", params(WriteQuery), request_body = PolicyRequest,
    responses((status = OK, body = Outcome)))]
async fn apply_policy(submission: BulkSubmission) -> JsonResult<Outcome> {
    let PolicyRequest { text, inventory, options } = submission.parse_body()?;
    let prepare = move |mesh: &Mesh| {
        let mut request = build_request(mesh, options, !inventory.is_empty())?;
        request.retags = list_retags(mesh, &inventory)?;
        attach_policy(mesh, request, &text)
    };
    submission.submit(prepare).await
}

/// Submit an earlier policy again, with its literals translated to today's addresses
///
/// Tags are not rolled back.
#[utoipa::path(post, path = "/v1/policy/rollback", tag = "policy", params(WriteQuery), request_body = RollbackRequest,
    responses((status = OK, body = Outcome)))]
async fn roll_back_policy(submission: Submission) -> JsonResult<Outcome> {
    let RollbackRequest { id, options } = submission.parse_body()?;
    let prepare = move |mesh: &Mesh| {
        let text = mesh.translate_retired_literals(find_policy_text(mesh, ChangeId(id))?)?;
        attach_policy(mesh, build_request(mesh, options, false)?, &text)
    };
    submission.submit(prepare).await
}

/// Edit a node's tags or user
///
/// Refused if that makes one of the saved policy's tests fail.
#[utoipa::path(post, path = "/v1/nodes/{name}/tags", tag = "nodes", params(("name" = String, Path), WriteQuery),
    request_body = TagRequest, responses((status = OK, body = Outcome)))]
async fn tag_node(Path(name): Path<String>, submission: Submission) -> JsonResult<Outcome> {
    let edit: TagRequest = submission.parse_body()?;
    let prepare = move |mesh: &Mesh| {
        let mut request = build_request(mesh, edit.options, true)?;
        let node = mesh.find_node(&name)?;
        let queued = mesh.list_future_identities(&[])?;
        request.retags =
            vec![edit_identity(queued.get(&node.id()).unwrap_or(&node.record.identity), &edit)?];
        check_tests_after_retag(mesh, &request.retags)?;
        Ok(Action::ApplyPolicy(request).into())
    };
    submission.submit(prepare).await
}

/// A request that `depends_on_tags` is conditional on the saved policy even without `if_match`, so
/// that a concurrent retag is never overwritten with what was read before it.
fn build_request(
    mesh: &Mesh,
    options: RuleChangeOptions,
    depends_on_tags: bool,
) -> Result<rollout::PolicyRequest, Refusal> {
    let if_match = options.if_match.map(ChangeId);
    mesh.check_if_match(if_match)?;
    Ok(rollout::PolicyRequest {
        if_match: if_match.or(depends_on_tags.then_some(mesh.get_saved_policy().0)),
        is_overlapping: options.overlap,
        deadline: options.deadline,
        ..rollout::PolicyRequest::default()
    })
}

fn attach_policy(
    mesh: &Mesh,
    mut request: rollout::PolicyRequest,
    text: &str,
) -> Result<Proposal, Refusal> {
    let (policy, mut warnings) = mesh.compile_policy_with_warnings(text, &request.retags)?;
    if *policy.text != *text {
        warnings.push("literals were translated to the addresses of the open renumber; `ceview policy get` prints the saved text".into());
    }
    request.policy = Some(policy);
    Ok(Proposal { action: Action::ApplyPolicy(request), warnings })
}

/// Lists the identities in `inventory` that differ from those that the queued changes leave.
fn list_retags(mesh: &Mesh, inventory: &[InventoryRow]) -> Result<Vec<Identity>, Refusal> {
    let queued = mesh.list_future_identities(&[])?;
    let mut retags = Vec::new();
    for row in inventory {
        let node = mesh.find_node(&row.name).map_err(|refusal| {
            refusal.with_help("reserve new nodes first with `ceview inventory import`")
        })?;
        let current = queued.get(&node.id()).unwrap_or(&node.record.identity);
        let mut identity = to_identity(row);
        if row.user.is_none() {
            identity.user = current.user.clone();
        }
        if identity != **current {
            retags.push(identity);
        }
    }
    Ok(retags)
}

fn edit_identity(current: &Identity, edit: &TagRequest) -> Result<Identity, Refusal> {
    let mut identity = current.clone();
    if let Some(tags) = &edit.set {
        identity.tags = tags.iter().map(|tag| qualify_tag(tag)).collect();
    }
    identity.tags.extend(edit.add.iter().map(|tag| qualify_tag(tag)));
    for tag in edit.remove.iter().map(|tag| qualify_tag(tag)) {
        // A misspelled tag must not look like a successful removal of access.
        if !identity.tags.contains(&tag) {
            let (name, tags) = (&identity.name, identity.tags.join(" "));
            return Err(Refusal::not_found(format!(
                "{name} has no tag {tag:?}; its tags are [{tags}]"
            )));
        }
        identity.tags.retain(|it| *it != tag);
    }
    identity.tags.sort();
    identity.tags.dedup();
    if let Some(user) = &edit.user {
        identity.user = (!user.is_empty()).then(|| user.into());
    }
    Ok(identity)
}

/// A policy that fails already, for example because a node that it names was removed, blocks no retag.
fn check_tests_after_retag(mesh: &Mesh, retags: &[Identity]) -> Result<(), Refusal> {
    let Ok(policy) = Policy::parse(&mesh.get_saved_policy().1.text) else { return Ok(()) };
    let check = |retags| -> Result<_, Refusal> {
        Ok(policy.check(&mesh.list_subjects(&mesh.list_future_identities(retags)?)))
    };
    match check(retags)? {
        Err(error) if check(&[])?.is_ok() => {
            Err(Refusal::invalid(format!("the policy's tests would fail: {error}"))
                .with_help("change both at once with `ceview policy apply FILE --inventory CSV`"))
        }
        _ => Ok(()),
    }
}
