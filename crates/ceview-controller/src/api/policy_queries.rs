//! Evaluates policies: the flows in which two differ, and the verdict on one flow.

use ceview_api::{
    ExplainQuery, Explanation, FlowChange, FlowDiff, NodeState, ReadQuery, RuleLocation,
};
use ceview_model::{RuleSet, Selector, Service, Subject};
use ceview_policy::{self as policy, Policy, RuleMatch};
use ceview_rollout::{Mesh, Node, Refusal};
use utoipa_axum::routes;

use super::context::{JsonResult, Routes};
use super::convert::{get_node_state, resolve_node};
use super::extract::Query;
use super::parts::to_part_field;
use super::progress::list_flow_notes;
use super::reader::Reader;

const MAX_FLOW_CHANGE_COUNT: usize = 1000;

pub fn build_routes() -> Routes {
    Routes::new().routes(routes!(explain_flow))
}

pub fn parse_saved_policy(text: &str) -> Result<Policy, Refusal> {
    Policy::parse_saved(text)
        .map_err(|error| Refusal::conflict(format!("cannot parse the saved policy: {error}")))
}

/// Iterates over the nodes whose flows a diff counts.
pub fn iter_unrevoked_nodes(mesh: &Mesh) -> impl Iterator<Item = &Node> {
    mesh.iter_nodes().filter(|node| get_node_state(mesh, node) != NodeState::Revoked)
}

pub fn diff_flows(old: (&RuleSet, &[Subject<'_>]), new: (&RuleSet, &[Subject<'_>])) -> FlowDiff {
    let diff = policy::diff_flows(old, new);
    let describe = |changes: &[policy::FlowChange]| {
        changes.iter().take(MAX_FLOW_CHANGE_COUNT).map(to_flow_change).collect()
    };
    FlowDiff {
        opened: describe(&diff.opened),
        closed: describe(&diff.closed),
        opened_count: diff.opened.len() as u64,
        closed_count: diff.closed.len() as u64,
        opened_pair_count: diff.opened.iter().map(|change| change.pair_count).sum(),
        is_incomplete: diff.is_incomplete,
    }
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

/// Name the rule that decides a flow, in the policy in force of each part
#[utoipa::path(get, path = "/v1/policy/explain", tag = "policy", params(ExplainQuery, ReadQuery),
    responses((status = OK, body = Explanation)))]
async fn explain_flow(
    reader: Reader,
    Query(query): Query<ExplainQuery>,
) -> JsonResult<Explanation> {
    reader.scan_to_json(move |mesh| build_explanation(mesh, &query)).await
}

/// Resolves `name` as a rule does: an entry of `hosts` hides a node of the same name.
fn resolve_end<'a>(mesh: &'a Mesh, policy: &Policy, name: &str) -> Result<&'a Node, Refusal> {
    let Some(selectors) = policy.find_host(name) else { return resolve_node(mesh, name) };
    match selectors {
        [Selector::Network(network)] if network.prefix_len() == 32 => {
            let address = network.addr();
            mesh.find_node_by_address(address).ok_or_else(|| {
                Refusal::not_found(format!(
                    "the policy's host {name:?} is {address}, and no node has that address"
                ))
            })
        }
        _ => Err(Refusal::invalid(format!(
            "the policy's host {name:?} is not a single IPv4 address"
        ))
        .with_help("give the name or address of one of its nodes")),
    }
}

fn build_explanation(mesh: &Mesh, query: &ExplainQuery) -> Result<Explanation, Refusal> {
    let (protocol, port) = policy::parse_probe(&query.service).map_err(Refusal::invalid)?;
    let policy = parse_saved_policy(&mesh.get_current_policy().text)?;
    let source = resolve_end(mesh, &policy, &query.source)?;
    let destination = resolve_end(mesh, &policy, &query.destination)?;
    let [from, to] = [source, destination].map(|node| node.record.as_subject());
    let (mut is_allowed, mut rules) = (false, Vec::new());
    for part in mesh.iter_parts().filter(|part| part.current.rules.any_rule(from, to, |_| true)) {
        let parsed =
            (!part.name.is_main()).then(|| parse_saved_policy(&part.current.text)).transpose()?;
        let to_location = |RuleMatch { location, rule }| RuleLocation {
            part: to_part_field(part.name),
            line: location.line as u64,
            text: rule.to_string(),
        };
        match parsed.as_ref().unwrap_or(&policy).explain(from, to, protocol, port) {
            policy::Explanation::Allowed(rule) => {
                if !std::mem::replace(&mut is_allowed, true) {
                    rules.clear();
                }
                rules.push(to_location(rule));
            }
            policy::Explanation::Denied(_) if is_allowed => {}
            policy::Explanation::Denied(related) => {
                rules.extend(related.into_iter().map(to_location))
            }
        }
    }
    let states = [source, destination].map(|node| (node.name(), get_node_state(mesh, node)));
    let absent = states.into_iter().filter(|&(_, state)| state != NodeState::Live);
    let notes = absent.map(|(name, state)| format!("{name} is {state}"));
    let notes = notes.chain(list_flow_notes(mesh, [source, destination], protocol, port));
    Ok(Explanation {
        is_allowed,
        source: source.name().to_string(),
        destination: destination.name().to_string(),
        service: Service::format_port(protocol, port),
        rules,
        notes: notes.collect(),
    })
}
