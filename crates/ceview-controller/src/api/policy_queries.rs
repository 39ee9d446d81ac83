//! Reads policies: their texts, their differences, and their verdict on one flow.

use std::time::Duration;

use ceview_api::{
    DiffQuery, ExplainQuery, Explanation, FlowChange, FlowDiff, NodeState, Page, PageQuery,
    PolicyDiff, PolicyText, PolicyVersion, ReadQuery, RuleLocation,
};
use ceview_model::{ChangeId, ICMP, Identity, RuleSet, Service};
use ceview_policy::{self as policy, Policy, RuleMatch};
use ceview_rollout::{ChangeKind, ChangeState, Mesh, Refusal};
use similar::TextDiff;
use utoipa_axum::routes;

use super::context::{JsonResult, Routes};
use super::convert::{get_node_state, resolve_node, to_change};
use super::extract::{Path, Query};
use super::paging::{Order, build_page};
use super::reader::Reader;

const MAX_FLOW_CHANGE_COUNT: usize = 1000;

/// After this time the diff is completed without looking for the shortest one.
const TEXT_DIFF_TIMEOUT: Duration = Duration::from_millis(100);

pub fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(get_policy))
        .routes(routes!(list_policy_versions))
        .routes(routes!(get_policy_version))
        .routes(routes!(diff_policies))
        .routes(routes!(explain_flow))
}

/// Get the newest saved policy
#[utoipa::path(get, path = "/v1/policy", tag = "policy", params(ReadQuery), responses((status = OK, body = PolicyText)))]
async fn get_policy(reader: Reader) -> JsonResult<PolicyText> {
    reader
        .scan_to_json(|mesh| {
            let (id, policy) = mesh.get_saved_policy();
            Ok(PolicyText { id: id.0, text: policy.text.to_string() })
        })
        .await
}

/// List the retained policies, newest first
#[utoipa::path(get, path = "/v1/policy/versions", tag = "policy", params(PageQuery, ReadQuery),
    responses((status = OK, body = Page<PolicyVersion>)))]
async fn list_policy_versions(
    reader: Reader,
    Query(paging): Query<PageQuery>,
) -> JsonResult<Page<PolicyVersion>> {
    reader
        .scan_to_json(move |mesh| {
            let versions = mesh.iter_policy_history().rev().map(|version| (version.0, version));
            build_page(&paging, Order::Descending, versions, |(id, text)| PolicyVersion {
                id: id.0,
                byte_count: text.len() as u64,
                change: mesh.get_change(id).ok().map(|change| to_change(mesh, change)),
            })
        })
        .await
}

/// Get the policy of a rule change, as it was saved
#[utoipa::path(get, path = "/v1/policy/versions/{id}", tag = "policy", params(("id" = u64, Path), ReadQuery),
    responses((status = OK, body = PolicyText)))]
async fn get_policy_version(reader: Reader, Path(id): Path<ChangeId>) -> JsonResult<PolicyText> {
    reader
        .scan_to_json(move |mesh| {
            Ok(PolicyText { id: id.0, text: find_policy_text(mesh, id)?.into() })
        })
        .await
}

/// Returns the text that rule change `id` saved or, if it only retagged, the text that it kept.
pub fn find_policy_text(mesh: &Mesh, id: ChangeId) -> Result<&str, Refusal> {
    let help = "`ceview policy history` prints the IDs";
    if id == ChangeId(0) {
        return Ok(Mesh::INITIAL_POLICY_TEXT);
    }
    let kind = mesh.get_change(id)?.kind;
    if kind != ChangeKind::Policy {
        return Err(
            Refusal::invalid(format!("change {id} is a {kind}, not a rule change")).with_help(help)
        );
    }
    let mut versions = mesh.iter_policy_history().rev();
    let version =
        versions.find(|&(saved, _)| saved == id || saved < id && !is_aborted(mesh, saved));
    version.map(|(_, text)| &**text).ok_or_else(|| {
        Refusal::not_found(format!("no policy text is retained for change {id}")).with_help(help)
    })
}

fn is_aborted(mesh: &Mesh, id: ChangeId) -> bool {
    mesh.get_change(id).is_ok_and(|change| change.state == ChangeState::Aborted)
}

/// Compare two saved policies
#[utoipa::path(get, path = "/v1/policy/diff", tag = "policy", params(DiffQuery, ReadQuery),
    responses((status = OK, body = PolicyDiff)))]
async fn diff_policies(reader: Reader, Query(query): Query<DiffQuery>) -> JsonResult<PolicyDiff> {
    reader
        .scan_to_json(move |mesh| {
            let to =
                query.to.map_or_else(|| find_version_before(mesh, ChangeId(u64::MAX)), ChangeId);
            let from = query.from.map_or_else(|| find_version_before(mesh, to), ChangeId);
            let (old_text, new_text) = (find_policy_text(mesh, from)?, find_policy_text(mesh, to)?);
            let (old, new) =
                (compile_for_today(mesh, old_text)?, compile_for_today(mesh, new_text)?);
            let (text_diff, flows) =
                (diff_texts(old_text, new_text), diff_flows(mesh, &old, &new, &[])?);
            Ok(PolicyDiff { from: from.0, to: to.0, text_diff, flows })
        })
        .await
}

/// Returns the newest retained policy before `id` that was not aborted, or the initial one.
fn find_version_before(mesh: &Mesh, id: ChangeId) -> ChangeId {
    let mut ids = mesh.iter_policy_history().rev().map(|(id, _)| id);
    ids.find(|&earlier| earlier < id && !is_aborted(mesh, earlier)).unwrap_or_default()
}

/// Compiles a saved `text` with its literals translated to the addresses that rules match now.
fn compile_for_today(mesh: &Mesh, text: &str) -> Result<RuleSet, Refusal> {
    let current = mesh.get_current_policy();
    if *current.text == *text {
        return Ok(RuleSet::clone(&current.rules));
    }
    let text = mesh.translate_for_saving(&mesh.translate_retired_literals(text)?)?;
    Ok(parse_saved_policy(&text)?.into_rules())
}

fn parse_saved_policy(text: &str) -> Result<Policy, Refusal> {
    Policy::parse(text)
        .map_err(|error| Refusal::conflict(format!("cannot parse the saved policy: {error}")))
}

pub fn diff_texts(old: &str, new: &str) -> String {
    let diff = TextDiff::configure().timeout(TEXT_DIFF_TIMEOUT).diff_lines(old, new);
    diff.unified_diff().context_radius(3).to_string()
}

/// Compares `old` on the nodes as the queued changes leave them with `new` after `retags` as well.
pub fn diff_flows(
    mesh: &Mesh,
    old: &RuleSet,
    new: &RuleSet,
    retags: &[Identity],
) -> Result<FlowDiff, Refusal> {
    let (old_identities, new_identities) =
        (mesh.list_future_identities(&[])?, mesh.list_future_identities(retags)?);
    let list_subjects = |identities| {
        let subjects = mesh.iter_nodes().zip(mesh.list_subjects(identities));
        let subjects =
            subjects.filter(|(node, _)| get_node_state(mesh, node) != NodeState::Revoked);
        subjects.map(|(_, subject)| subject).collect::<Vec<_>>()
    };
    let diff = policy::diff_flows(
        (old, &list_subjects(&old_identities)),
        (new, &list_subjects(&new_identities)),
    );
    let describe = |changes: &[policy::FlowChange]| {
        changes.iter().take(MAX_FLOW_CHANGE_COUNT).map(to_flow_change).collect()
    };
    Ok(FlowDiff {
        opened: describe(&diff.opened),
        closed: describe(&diff.closed),
        opened_count: diff.opened.len() as u64,
        closed_count: diff.closed.len() as u64,
    })
}

fn to_flow_change(change: &policy::FlowChange) -> FlowChange {
    FlowChange {
        source: change.source.to_string(),
        destination: change.destination.to_string(),
        services: change.services.iter().map(Service::to_string).collect(),
        source_count: change.source_count,
        destination_count: change.destination_count,
        pair_count: change.pair_count,
    }
}

/// Name the rule that decides a flow, in the policy of the newest started rule change
#[utoipa::path(get, path = "/v1/policy/explain", tag = "policy", params(ExplainQuery, ReadQuery),
    responses((status = OK, body = Explanation)))]
async fn explain_flow(
    reader: Reader,
    Query(query): Query<ExplainQuery>,
) -> JsonResult<Explanation> {
    reader.scan_to_json(move |mesh| build_explanation(mesh, &query)).await
}

fn build_explanation(mesh: &Mesh, query: &ExplainQuery) -> Result<Explanation, Refusal> {
    let (protocol, port) = policy::parse_probe(&query.service).map_err(Refusal::invalid)?;
    let (source, destination) =
        (resolve_node(mesh, &query.source)?, resolve_node(mesh, &query.destination)?);
    let policy = parse_saved_policy(&mesh.get_current_policy().text)?;
    let (is_allowed, rules) = match policy.explain(
        source.record.as_subject(),
        destination.record.as_subject(),
        protocol,
        port,
    ) {
        policy::Explanation::Allowed(rule) => (true, vec![rule]),
        policy::Explanation::Denied(rules) => (false, rules),
    };
    let to_location = |RuleMatch { location, rule }| RuleLocation {
        line: location.line as u64,
        text: format!("{} -> {} {}", rule.source, rule.destination, rule.service),
    };
    let states = [source, destination].map(|node| (node.name(), get_node_state(mesh, node)));
    let absent = states.into_iter().filter(|&(_, state)| state != NodeState::Live);
    let open_changes = mesh.iter_open_changes().filter(|change| change.kind == ChangeKind::Policy);
    let notes = absent.map(|(name, state)| format!("{name} is {state}")).chain(
        open_changes.take(3).map(|it| format!("rule change {} is still {}", it.id, it.state)),
    );
    Ok(Explanation {
        is_allowed,
        source: source.name().to_string(),
        destination: destination.name().to_string(),
        service: format_probe(protocol, port),
        rules: rules.into_iter().map(to_location).collect(),
        notes: notes.collect(),
    })
}

/// The inverse of [`policy::parse_probe`].
pub fn format_probe(protocol: u8, port: u16) -> String {
    match protocol {
        ICMP => "icmp".into(),
        _ => Service { protocol, first_port: port, last_port: port }.to_string(),
    }
}
