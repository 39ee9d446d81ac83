//! Submits rule changes: a new policy, an earlier one again, or a node's tags.

use std::sync::Arc;

use ceview_api::{
    InventoryRow, Outcome, PolicyEditRequest, PolicyPatchRequest, PolicyRequest, RollbackRequest,
    RuleChangeOptions, TagRequest, WriteQuery,
};
use ceview_model::{ChangeId, Identity, NodeId, Selector, Subject};
use ceview_policy::{Policy, TestedNodes};
use ceview_rollout::{self as rollout, Action, Mesh, Refusal, TextEdit, format_examples};
use utoipa_axum::routes;

use super::context::{JsonResult, Routes};
use super::convert::{merge_identity, qualify_tag};
use super::exports::check_export_digests;
use super::extract::Path;
use super::submission::{BulkSubmission, Proposal, Submission, Writer};
use super::unseen_changes::check_unseen_changes;

pub fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(apply_policy))
        .routes(routes!(patch_policy))
        .routes(routes!(edit_policy))
        .routes(routes!(roll_back_policy))
        .routes(routes!(tag_node))
}

/// Submit a policy, and optionally new tags for the same generation
#[utoipa::path(post, path = "/v1/policy", tag = "policy", params(WriteQuery), request_body = PolicyRequest,
    responses((status = OK, body = Outcome)))]
async fn apply_policy(submission: BulkSubmission) -> JsonResult<Outcome> {
    let request: PolicyRequest = submission.parse_body()?;
    let writer = submission.get_writer();
    submission.submit(move |mesh| prepare_policy(mesh, &writer, &request)).await
}

/// Submit a policy as a patch of the newest saved one
#[utoipa::path(post, path = "/v1/policy/patch", tag = "policy", params(WriteQuery), request_body = PolicyPatchRequest,
    responses((status = OK, body = Outcome)))]
async fn patch_policy(submission: BulkSubmission) -> JsonResult<Outcome> {
    let patch: PolicyPatchRequest = submission.parse_body()?;
    let writer = submission.get_writer();
    let prepare = move |mesh: &Mesh| {
        let base = &mesh.get_saved_policy().1.text;
        if !patch.has_base(base) {
            return Err(Refusal::not_found(
                "base_sha256 is not the digest of the newest saved text",
            )
            .with_help("send the whole text to /v1/policy"));
        }
        let text = patch.apply_splices(base).ok_or_else(|| {
            Refusal::invalid("the splices overlap, split a character or exceed the base text")
        })?;

        let inventory = patch.inventory.clone();
        prepare_policy(mesh, &writer, &PolicyRequest { text, inventory, options: patch.options })
    };
    submission.submit(prepare).await
}

/// Submit an edit of one version of the policy
///
/// It is merged with the changes that were saved since, and the tests run on the result. It is refused
/// if one of those changes altered or removed an entry that the edit alters or removes too.
#[utoipa::path(post, path = "/v1/policy/edit", tag = "policy", params(WriteQuery), request_body = PolicyEditRequest,
    responses((status = OK, body = Outcome)))]
async fn edit_policy(submission: BulkSubmission) -> JsonResult<Outcome> {
    let request = submission.parse_body()?;
    submission.submit_at_leader(request).await
}

pub async fn submit_edit(
    submission: BulkSubmission,
    request: PolicyEditRequest,
) -> JsonResult<Outcome> {
    let PolicyEditRequest { base_id, base_crc32, options, .. } = request;
    let edit = TextEdit { base_id: ChangeId(base_id), base_crc32, patch: request.to_text_patch() };
    let writer = Writer { is_merging: true, ..submission.get_writer() };
    let prepare = move |mesh: &Mesh| {
        mesh.check_if_match(options.if_match.map(ChangeId))?;
        if writer.query.base_record.is_some() {
            mesh.check_aborted_base(edit.base_id, &writer.name)?;
        }
        let text = mesh.merge_policy_edit(&edit)?;
        prepare_policy(mesh, &writer, &PolicyRequest { text, inventory: Vec::new(), options })
    };
    submission.submit_in_turn(prepare).await
}

/// Restore the text and tags of an earlier version
///
/// Its address literals follow the nodes that they selected. If they cannot, it is refused.
#[utoipa::path(post, path = "/v1/policy/rollback", tag = "policy", params(WriteQuery), request_body = RollbackRequest,
    responses((status = OK, body = Outcome)))]
async fn roll_back_policy(submission: Submission) -> JsonResult<Outcome> {
    let RollbackRequest { id, options } = submission.parse_body()?;
    let prepare = move |mesh: &Mesh| {
        let (plan, mut warnings) = mesh.plan_rollback(ChangeId(id))?;
        warnings.extend(describe_restored_tags(&plan.retags));
        warnings.extend(mesh.describe_undone_changes(&plan));
        let rollout::PolicyRequest { policy, retags, restored_id, next_node_id, .. } = plan;
        let request = rollout::PolicyRequest {
            policy,
            retags,
            restored_id,
            next_node_id,
            ..build_request(mesh, options, true)?
        };
        Ok(Proposal { action: Action::ApplyPolicy(request), warnings })
    };
    submission.submit(prepare).await
}

/// Edit a node's tags, user or site
///
/// Refused if that makes one of the saved policy's tests fail.
#[utoipa::path(post, path = "/v1/nodes/{name}/tags", tag = "nodes", params(("name" = String, Path), WriteQuery),
    request_body = TagRequest, responses((status = OK, body = Outcome)))]
async fn tag_node(Path(name): Path<String>, submission: Submission) -> JsonResult<Outcome> {
    let edit: TagRequest = submission.parse_body()?;
    let prepare = move |mesh: &Mesh| {
        let queued = mesh.list_future_identities(&[])?;
        let subject = mesh.find_node(&name)?.to_subject(&queued);
        let retags = vec![edit_identity(subject.identity, &edit)?];
        let warnings = Vec::from_iter(describe_kept_access(mesh, subject, &retags[0]));
        let depends_on_tags = check_tests_after_retag(mesh, subject, &retags[0])?;
        let request = rollout::PolicyRequest {
            retags,
            ..build_request(mesh, edit.options, depends_on_tags)?
        };
        Ok(Proposal { action: Action::ApplyPolicy(request), warnings })
    };
    submission.submit(prepare).await
}

/// A request that `depends_on_tags` of nodes that it does not retag is conditional on the newest
/// rule change even without `if_match`.
fn build_request(
    mesh: &Mesh,
    options: RuleChangeOptions,
    depends_on_tags: bool,
) -> Result<rollout::PolicyRequest, Refusal> {
    let if_match = options.if_match.map(ChangeId);
    mesh.check_if_match(if_match)?;
    if options.overlap && options.no_overlap {
        return Err(Refusal::invalid("overlap and no_overlap exclude each other"));
    }
    Ok(rollout::PolicyRequest {
        if_match: if_match.or(depends_on_tags.then_some(mesh.get_saved_policy().0)),
        is_overlapping: options.overlap,
        is_serial: options.no_overlap,
        deadline: options.deadline,
        staging: rollout::Staging { is_staged: options.staged, revert_after: options.revert_after },
        ..rollout::PolicyRequest::default()
    })
}

fn prepare_policy(mesh: &Mesh, writer: &Writer, body: &PolicyRequest) -> Result<Proposal, Refusal> {
    let PolicyRequest { text, inventory, options } = body;
    if !inventory.is_empty() && !mesh.get_selected_part().is_main() {
        return Err(Refusal::invalid("an inventory can only be applied with the part main"));
    }
    mesh.check_declared_part(text)?;
    mesh.check_site_syntax(text)?;
    let mut request = build_request(mesh, *options, !inventory.is_empty())?;
    let InventoryEdit { retags, unchanged } = compare_inventory(mesh, inventory)?;
    let (plan, mut warnings) = mesh.plan_policy(text, retags)?;
    (request.retags, request.if_match) = (plan.retags, request.if_match.or(plan.if_match));
    let policy = plan.policy.expect("the plan has a policy");
    if *policy.text != **text {
        warnings.push("literals were translated to the addresses of the open renumber; `ceview policy get` prints the saved text".into());
    }
    let is_change = policy.text != mesh.get_saved_policy().1.text || !request.retags.is_empty();
    if is_change && !writer.query.force && options.if_match.is_none() {
        if !writer.is_merging {
            mesh.check_undeclared_part(&policy, writer.query.part.is_some())?;
        }
        warnings.extend(check_unseen_changes(mesh, writer, &policy, inventory, &request.retags)?);
    }
    let addresses = inventory.iter().filter_map(|row| Some((row.name.as_str(), row.address?)));
    for (result, is_forced) in [
        (mesh.check_rewritten_literals(&policy), writer.query.force),
        // This checks exports from a lost history, whose digests need `force`.
        (mesh.check_assumed_addresses(&policy, addresses.clone()), false),
        (mesh.check_restored_addresses(&policy, addresses.map(|(name, _)| name)), false),
        (check_export_digests(mesh, inventory, &request.retags), writer.query.force),
    ] {
        match result {
            Err(refusal) if is_forced || writer.query.dry_run => warnings.push(refusal.message),
            result => result?,
        }
    }
    // A wait for this change has to cover each row. A staged change cannot have tags, so it repeats none.
    if !request.staging.is_enabled() {
        request.retags.extend(mesh.select_unsettled_identities(unchanged));
    }
    request.policy = Some(policy);
    request.is_merged =
        writer.is_merging && mesh.format_version().supports(rollout::Behavior::SubmittedTexts);
    Ok(Proposal { action: Action::ApplyPolicy(request), warnings })
}

fn describe_restored_tags(retags: &[Identity]) -> Option<String> {
    let nodes = retags.iter().map(|it| {
        let site = it.site.as_ref().map(|site| format!(" in site {site}")).unwrap_or_default();
        format!("{} [{}]{site}", it.name, it.tags.join(" "))
    });
    let nodes = format_examples(nodes, ", ");
    (!retags.is_empty()).then(|| format!("the rollback also restores tags: {nodes}"))
}

/// Lists the rules that select the node `previous` whatever its tags are, if it loses a tag.
fn describe_kept_access(mesh: &Mesh, previous: Subject<'_>, identity: &Identity) -> Option<String> {
    previous.identity.tags.iter().find(|tag| !identity.tags.contains(tag))?;
    let is_kept = |selector: &Selector| {
        !matches!(selector, Selector::Tag(_))
            && selector.matches(previous)
            && selector.matches(Subject { identity, ..previous })
    };
    let rules = mesh.build_saved_rules();
    let mut kept = rules
        .as_slice()
        .iter()
        .filter(|it| is_kept(&it.source) || is_kept(&it.destination))
        .peekable();
    kept.peek()?;
    let (name, rules) = (&identity.name, format_examples(kept, "; "));
    Some(format!("{name} keeps the access of the rules that select it without a tag: {rules}"))
}

/// The identities of an inventory, compared with those that the queued changes leave.
#[derive(Default)]
struct InventoryEdit {
    retags: Vec<Identity>,
    unchanged: Vec<(NodeId, Arc<Identity>)>,
}

fn compare_inventory(mesh: &Mesh, inventory: &[InventoryRow]) -> Result<InventoryEdit, Refusal> {
    let queued = mesh.list_future_identities(&[])?;
    let mut edit = InventoryEdit::default();
    for row in inventory {
        let node = mesh.find_node(&row.name).map_err(|refusal| {
            refusal.with_help(
                "delete its row, or first give only the new rows to `ceview inventory import`",
            )
        })?;
        let current = queued.get(&node.id()).unwrap_or(&node.record.identity);
        let identity = merge_identity(row, current);
        match identity == **current {
            true => edit.unchanged.push((node.id(), current.clone())),
            false => edit.retags.push(identity),
        }
    }
    Ok(edit)
}

fn edit_identity(current: &Identity, edit: &TagRequest) -> Result<Identity, Refusal> {
    [edit.set.as_deref().unwrap_or_default(), &edit.add, &edit.remove]
        .iter()
        .try_for_each(|tags| rollout::validate_tag_count(tags.len()))?;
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
    if let Some(site) = &edit.site {
        identity.site = super::convert::parse_site(site);
    }
    if let Some(user) = &edit.user {
        identity.user = (!user.is_empty()).then(|| user.into());
    }
    Ok(identity)
}

/// Returns whether a test concerns the node `previous` that gets `identity`. A test that fails
/// already, for example for a node that enrolled later, blocks only the retags of the nodes for which
/// it still fails.
fn check_tests_after_retag(
    mesh: &Mesh,
    previous: Subject<'_>,
    identity: &Identity,
) -> Result<bool, Refusal> {
    let is_tested = |policy: &Arc<Policy>| {
        policy.has_test_for(previous) || policy.has_test_for(Subject { identity, ..previous })
    };
    let Some(policy) = mesh.parse_saved_policy().ok().filter(is_tested) else {
        return Ok(false);
    };
    let retagged = [Subject { identity, ..previous }];
    let run_tests = |retags, required_ends| -> Result<_, Refusal> {
        let identities = mesh.list_future_identities(retags)?;
        let (subjects, range) = (&mesh.list_subjects(&identities), mesh.get_range());
        Ok(mesh.run_policy_tests(
            &policy,
            TestedNodes { required_ends, ..TestedNodes::new(subjects, range) },
        ))
    };
    let retags = std::slice::from_ref(identity);
    let mut result = run_tests(retags, &[])?;
    if result.is_err() && run_tests(&[], &[])?.is_err() {
        result = run_tests(retags, &retagged)?;
    }
    result.map(|()| true).map_err(|error| {
        Refusal::invalid(format!("the policy's tests would fail: {error}"))
            .with_help("change both at once with `ceview policy apply FILE --inventory CSV`")
    })
}
