//! Evaluates policies: the flows in which two differ, and the verdict on one flow.

use ceview_api::{
    ExplainQuery, Explanation, FlowChange, FlowDiff, NodeState, ReadQuery, RuleLocation,
};
use ceview_model::{Identity, Selector, Service, Subject};
use ceview_policy::{self as policy, Policy, RuleMatch};
use ceview_rollout::{Mesh, Node, Refusal, find_end_without_sites, format_examples};
use utoipa_axum::routes;

use super::access::{explain_access, explain_ended_access};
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

pub fn to_flow_diff(diff: &policy::FlowDiff) -> FlowDiff {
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
        is_same_site: change.is_same_site,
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

/// Resolves `name` as a rule of `main` does, for which an entry of `hosts` hides a node of the same name, and
/// otherwise by the `hosts` of the other parts. Adds to `notes` the parts in which it means something else.
fn resolve_end<'a>(
    mesh: &'a Mesh,
    main: &Policy,
    name: &str,
    notes: &mut Vec<String>,
) -> Result<&'a Node, Refusal> {
    let (bare_name, mut hosts) = (name.to_ascii_lowercase().replace("host:", ""), Vec::new());
    for part in mesh.iter_parts().skip(1) {
        if part.current.text.to_ascii_lowercase().contains(bare_name.trim())
            && let Some(selectors) = parse_saved_policy(&part.current.text)?.find_host(name)
        {
            hosts.push((part.name, selectors.to_vec()));
        }
    }
    let node = match (main.find_host(name), resolve_node(mesh, name), hosts.first()) {
        (Some(selectors), ..) => resolve_host(mesh, name, selectors)?,
        (None, Err(_), Some((part, selectors))) => {
            notes.push(format!("{name} is a host of part {part}"));
            resolve_host(mesh, name, selectors)?
        }
        (None, node, _) => node?,
    };
    for (part, selectors) in &hosts {
        if !resolve_host(mesh, name, selectors).is_ok_and(|it| it.id() == node.id()) {
            let addresses = format_examples(selectors.iter(), ", ");
            notes.push(format!(
                "this answer is for the node {}, but in part {part} the host {name} is {addresses}",
                node.name()
            ));
        }
    }
    Ok(node)
}

fn resolve_host<'a>(
    mesh: &'a Mesh,
    name: &str,
    selectors: &[Selector],
) -> Result<&'a Node, Refusal> {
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

pub fn build_explanation(mesh: &Mesh, query: &ExplainQuery) -> Result<Explanation, Refusal> {
    let (protocol, port) = policy::parse_probe(&query.service).map_err(Refusal::invalid)?;
    let policy = parse_saved_policy(&mesh.get_current_policy().text)?;
    let mut host_notes = Vec::new();
    let source = resolve_end(mesh, &policy, &query.source, &mut host_notes)?;
    let destination = resolve_end(mesh, &policy, &query.destination, &mut host_notes)?;
    let [from, to] = [source, destination].map(|node| node.record.as_subject());
    // An agent without sites enforces the rules as if neither node had a site.
    let end_without_sites = find_end_without_sites([source, destination]);
    let identities = [from, to].map(|Subject { identity, .. }| Identity {
        site: identity.site.clone().filter(|_| end_without_sites.is_none()),
        ..identity.clone()
    });
    let enforced_from = Subject { identity: &identities[0], ..from };
    let enforced_to = Subject { identity: &identities[1], ..to };
    let (mut is_allowed, mut rules) = (false, Vec::new());
    let (mut stage_notes, mut release_note) = (Vec::new(), None);
    for part in mesh.iter_parts() {
        let (version, stage) = mesh.get_policy_of_destination(part.name, destination.id());
        if let Some((id, is_advanced)) = stage {
            let selected = mesh.select_part(part.name)?;
            let versions = [selected.get_current_policy(), selected.get_saved_policy().1];
            let [old, new] = versions.map(|it| it.rules.allows(from, to, protocol, port));
            let (name, side) = (destination.name(), if is_advanced { "new" } else { "old" });
            let effect = if new { "allows" } else { "denies" };
            stage_notes.extend((old != new).then(|| {
                format!(
                    "the staged change {id} {effect} this flow, and {name} is on the {side} rules"
                )
            }));
        }
        if !version.rules.any_rule(from, to, |_| true) {
            continue;
        }
        if let Some(end) = end_without_sites
            && version.rules.allows(from, to, protocol, port)
            && !version.rules.allows(enforced_from, enforced_to, protocol, port)
        {
            release_note = Some(format!(
                "a rule with sites has no effect on this flow, because the agent of {} lacks sites; upgrade that agent",
                end.name()
            ));
        }
        let is_parsed = std::ptr::eq(version, mesh.get_current_policy());
        let parsed = (!is_parsed).then(|| parse_saved_policy(&version.text)).transpose()?;
        let to_location = |RuleMatch { location, rule }| RuleLocation {
            part: to_part_field(part.name),
            line: location.line as u64,
            text: rule.to_string(),
        };
        match parsed.as_ref().unwrap_or(&policy).explain(enforced_from, enforced_to, protocol, port)
        {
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
    let notes = host_notes.into_iter().chain(notes).chain(stage_notes).chain(release_note);
    let notes = notes.chain(list_flow_notes(mesh, [source, destination], protocol, port));
    let (grants, access_notes) = explain_access(mesh, [source, destination], protocol, port);
    rules.retain(|_| is_allowed || grants.is_empty());
    let is_denied = !is_allowed && grants.is_empty();
    let site_note =
        is_denied.then(|| super::sites::explain_denial(mesh, [from, to], protocol, port));
    let ended_note =
        is_denied.then(|| explain_ended_access(mesh, [source, destination], protocol, port));
    let notes = notes.chain(site_note.flatten()).chain(ended_note.flatten());
    Ok(Explanation {
        is_allowed: is_allowed || !grants.is_empty(),
        grants,
        source: source.name().to_string(),
        destination: destination.name().to_string(),
        service: Service::format_port(protocol, port),
        rules,
        notes: notes.chain(access_notes).collect(),
    })
}
