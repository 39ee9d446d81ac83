//! The connections in use that a rule change would end.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use ceview_api::{EndedConnections, Impact, NodeNames, NodePair, NodeState};
use ceview_model::{NodeId, Rule, Subject, subtract_services};
use ceview_rollout::{Mesh, Node, PolicyRequest, Refusal};
use roaring::RoaringBitmap;

use super::context::{Api, get_unix_ms};
use super::convert::get_node_state;
use super::error::ApiError;
use super::survey::{FlowUse, Scope, Survey};

const PERIOD: Duration = Duration::from_hours(24);
const MAX_GROUP_COUNT: usize = 1000;
const DEFAULT_EXAMPLE_COUNT: usize = 5;
const MAX_NAME_COUNT: usize = 100;

/// Asks the nodes which of their flows `change` would end. `mesh` has prepared it.
///
/// Connections exist under the policy in force, so those that a queued change ends count too.
pub async fn measure_impact(
    api: &Api,
    mesh: Mesh,
    change: PolicyRequest,
    max_examples: Option<usize>,
) -> Result<Impact, ApiError> {
    let (mesh, change) = (Arc::new(mesh), Arc::new(change));
    let inputs = (mesh.clone(), change.clone());
    let scope = tokio::task::spawn_blocking(move || build_scope(&inputs.0, &inputs.1)).await??;
    let survey = Survey::run(&mesh, &scope, |request| api.replica.collect_usage(request)).await;
    let max_examples = max_examples.unwrap_or(DEFAULT_EXAMPLE_COUNT);
    Ok(tokio::task::spawn_blocking(move || build_impact(&mesh, &change, &survey, max_examples))
        .await??)
}

/// Refuses a change whose `impact` exceeds `max_count`, or may do so unseen.
pub fn check_impact(impact: &Impact, max_count: u64) -> Result<(), Refusal> {
    let message = match (impact.open_count + impact.recent_count, impact.unknown_pair_count) {
        (count, _) if count > max_count => {
            let EndedConnections { rule, service, .. } = &impact.groups[0];
            format!(
                "the change would end connections in use: {count} exceed the limit of {max_count}, most of them to {service} under {rule}"
            )
        }
        (_, 0) => return Ok(()),
        (_, count) => format!(
            "cannot verify the limit of {max_count} ended connections: of {count} affected pairs of nodes, neither end reported"
        ),
    };
    Err(Refusal::conflict(message)
        .with_help("a dry run without the limit lists the connections and the nodes"))
}

fn build_scope(mesh: &Mesh, change: &PolicyRequest) -> Result<Scope, Refusal> {
    let removed = mesh.get_current_policy().rules.diff(&mesh.build_rules_after(change)).removed;
    let retagged = mesh.list_future_identities(&change.retags)?.into_keys();
    Ok(Scope::new(mesh, &removed, retagged.map(|node_id| node_id.0).collect(), PERIOD))
}

fn build_impact(
    mesh: &Mesh,
    change: &PolicyRequest,
    survey: &Survey,
    max_examples: usize,
) -> Result<Impact, Refusal> {
    let (old_rules, new_rules) = (&mesh.get_current_policy().rules, mesh.build_rules_after(change));
    let identities = [BTreeMap::new(), mesh.list_future_identities(&change.retags)?];
    let to_subjects = |ends: [_; 2]| -> [[Subject<'_>; 2]; 2] {
        identities.each_ref().map(|identities| ends.map(|end| Node::to_subject(end, identities)))
    };
    let mut flows_by_rule = BTreeMap::<_, Vec<_>>::new();
    for (ends, key, usage) in survey.iter_flows(mesh) {
        let [old, new] = to_subjects(ends);
        if !new_rules.allows(new[0], new[1], key.protocol, key.port) {
            old_rules.any_rule(old[0], old[1], |rule| {
                let is_match = rule.service.contains(key.protocol, key.port);
                if is_match {
                    flows_by_rule.entry((rule, key.port)).or_default().push((ends, usage));
                }
                is_match
            });
        }
    }
    let mut groups = Vec::from_iter(
        flows_by_rule
            .into_iter()
            .map(|((rule, port), flows)| build_group(rule, port, flows, max_examples)),
    );
    groups.sort_by_key(|group| std::cmp::Reverse(group.open_count + group.recent_count));

    let find_unheard = |id: NodeId| {
        let node = mesh.get_node(id).filter(|_| !survey.heard_nodes.contains(id.0));
        node.filter(|node| node.is_member() && node.is_leased(mesh.now()))
    };
    let loses_service = |ends: &[_; 2]| {
        let [old, new] = to_subjects(*ends);
        !subtract_services(
            old_rules.list_services(old[0], old[1]),
            new_rules.list_services(new[0], new[1]),
        )
        .is_empty()
    };
    let pairs = survey.unheard_nodes.iter().map(NodeId).filter_map(find_unheard).flat_map(|node| {
        let peers = mesh.iter_peers(node.id()).filter_map(find_unheard);
        let is_first = move |peer: &&Node| {
            node.id() < peer.id() || !survey.unheard_nodes.contains(peer.id().0)
        };
        peers.filter(is_first).flat_map(move |peer| [[node, peer], [peer, node]])
    });
    let unknown_pairs = Vec::from_iter(pairs.filter(loses_service));
    let is_live = |node: &&Node| get_node_state(mesh, node) == NodeState::Live;
    let live_pairs = unknown_pairs.iter().filter(|ends| ends.iter().all(is_live));
    Ok(Impact {
        open_count: groups.iter().map(|group| group.open_count).sum(),
        recent_count: groups.iter().map(|group| group.recent_count).sum(),
        group_count: groups.len() as u64,
        groups: groups.into_iter().take(MAX_GROUP_COUNT).collect(),
        unheard_nodes: list_names(mesh, &survey.unheard_nodes),
        partial_nodes: list_names(mesh, &survey.partial_nodes),
        unknown_live_pair_count: live_pairs.count() as u64,
        unknown_pair_count: unknown_pairs.len() as u64,
    })
}

fn build_group(
    rule: &Rule,
    port: u16,
    mut flows: Vec<([&Node; 2], FlowUse)>,
    max_examples: usize,
) -> EndedConnections {
    flows.sort_unstable_by_key(|(ends, usage)| (usage.age_s, ends.map(Node::id)));
    let count_nodes =
        |side: usize| BTreeSet::from_iter(flows.iter().map(|it| it.0[side].id())).len();
    let examples = flows.iter().take(max_examples).map(|(ends, _)| {
        let [source, destination] = ends.map(|node| node.name().to_string());
        NodePair { source, destination }
    });
    EndedConnections {
        rule: rule.to_string(),
        service: ceview_model::Service::format_port(rule.service.protocol, port),
        open_count: flows.iter().map(|(_, usage)| u64::from(usage.open_count)).sum(),
        recent_count: flows.iter().filter(|(_, usage)| usage.open_count == 0).count() as u64,
        pair_count: flows.len() as u64,
        source_count: count_nodes(0) as u64,
        destination_count: count_nodes(1) as u64,
        last_used_unix_ms: to_unix_ms(flows[0].1.age_s),
        examples: examples.collect(),
    }
}

pub fn to_unix_ms(age_s: u32) -> u64 {
    get_unix_ms().saturating_sub(u64::from(age_s) * 1000)
}

pub fn list_names(mesh: &Mesh, node_ids: &RoaringBitmap) -> NodeNames {
    let nodes = node_ids.iter().filter_map(|id| mesh.get_node(NodeId(id))).take(MAX_NAME_COUNT);
    NodeNames {
        names: nodes.map(|node| node.name().to_string()).collect(),
        total_count: node_ids.len(),
    }
}
