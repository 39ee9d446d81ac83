//! The connections in use that a rule change would end.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use ceview_api::{EndedConnections, Impact, NodeNames, NodePair, NodeState};
use ceview_model::{ChangeId, NodeId, Rule, RuleSet, Selector, Service, ServiceUse};
use ceview_rollout::{
    Action, FormerPeerings, Mesh, Node, PolicyStep, Refusal, RuleTransition, build_overlap_test,
    is_rule_supported, lacks_countdown,
};
use foldhash::HashMap;
use roaring::RoaringBitmap;

use super::context::{Api, get_unix_ms};
use super::convert::get_node_state;
use super::error::ApiError;
use super::progress::get_known_node;
use super::survey::{FlowKey, FlowUse, Purpose, Scope, Survey, index_former_peers};

const PERIOD: Duration = FormerPeerings::RETENTION;
/// Limits the work while any two nodes may have been peers. Beyond it, the impact is unknown.
const MAX_CANDIDATE_PAIR_COUNT: usize = 1_000_000;
const MAX_GROUP_COUNT: usize = 1000;
const DEFAULT_EXAMPLE_COUNT: usize = 5;
const MAX_NAME_COUNT: usize = 100;

/// The flows that a survey has asked for.
struct SurveyedFlows {
    removed: RuleSet,
    retagged: RoaringBitmap,
    /// The rules select other nodes after the next retag.
    retag_id: Option<ChangeId>,
}

impl SurveyedFlows {
    fn new(mesh: &Mesh, steps: &[PolicyStep]) -> Self {
        let retagged = steps.iter().flat_map(|step| step.retags.iter());
        Self {
            removed: steps.iter().flat_map(|step| &step.rules.removed).cloned().collect(),
            retagged: retagged.map(|(node_id, _)| node_id.0).collect(),
            retag_id: mesh.find_newest_started_retag(),
        }
    }

    fn contains(&self, other: &Self) -> bool {
        self.retag_id == other.retag_id
            && self.retagged.is_superset(&other.retagged)
            && self.removed.diff(&other.removed).added.is_empty()
    }
}

/// The last survey for one request, which is evaluated again each time that the request is prepared.
#[derive(Default)]
pub struct SurveyCache(tokio::sync::Mutex<Option<(SurveyedFlows, Arc<Survey>)>>);

/// Asks the nodes which of their flows `action` would end. `mesh` has prepared it. Returns `None` unless it
/// is a rule change, a step of a staged one, or the revocation of an access grant.
///
/// Connections exist under the policy in force, so those that a queued change ends count too, even
/// if a later change allows them again. Their groups name that change.
pub async fn measure_impact(
    api: &Api,
    mesh: Mesh,
    action: Action,
    max_examples: Option<usize>,
    cache: &SurveyCache,
) -> Result<Option<Impact>, ApiError> {
    if matches!(action, Action::GrantAccess(_)) {
        return Ok(None);
    }
    let plan = tokio::task::spawn_blocking(move || -> Result<_, Refusal> {
        let Some(transition) = mesh.plan_transition(&action)? else { return Ok(None) };
        let flows = SurveyedFlows::new(&mesh, &transition.steps);
        let mut scope = Scope::new(&mesh, flows.removed.as_slice(), flows.retagged.clone(), PERIOD);
        mesh.iter_former_ephemeral_nodes().for_each(|node| scope.add_absent_node(node));
        Ok(Some((mesh, transition, flows, scope)))
    });
    let Some((mesh, transition, flows, scope)) = plan.await?? else { return Ok(None) };
    let mut cache = cache.0.lock().await;
    let survey = match &*cache {
        Some((surveyed, survey)) if surveyed.contains(&flows) => survey.clone(),
        _ => {
            let collect = |request| api.replica.collect_usage(request);
            let survey = Survey::run(&mesh, &scope, Purpose::Impact, collect).await;
            cache.insert((flows, Arc::new(survey))).1.clone()
        }
    };
    let max_examples = max_examples.unwrap_or(DEFAULT_EXAMPLE_COUNT);
    Ok(tokio::task::spawn_blocking(move || {
        Some(build_impact(&mesh, &transition, &scope, &survey, max_examples))
    })
    .await?)
}

/// Refuses a change whose `impact` exceeds `max_count`, or may do so unseen.
pub fn check_impact(impact: &Impact, max_count: u64) -> Result<(), Refusal> {
    let message = match (impact.open_count + impact.recent_count, impact.unknown_pair_count) {
        (count, _) if count > max_count => {
            let EndedConnections { rule, service, queued_change, .. } = &impact.groups[0];
            let subject = match impact.groups.iter().any(|it| it.queued_change.is_some()) {
                true => "the change and those queued before it",
                false => "the change",
            };
            let cause = queued_change.map(|id| format!(", which queued change {id} ends"));
            format!(
                "{subject} would end connections in use: {count} exceed the limit of {max_count}, most of them to {service} under {rule}{}",
                cause.unwrap_or_default()
            )
        }
        (_, 0) => return Ok(()),
        (_, count) => format!(
            "cannot verify the limit of {max_count} ended connections: of {count} affected pairs of nodes, neither end reported the whole 24 h"
        ),
    };
    Err(Refusal::conflict(message)
        .with_help("a dry run without the limit lists the connections and the nodes"))
}

/// Returns a number for each node ID. Whether `steps` deny a flow of two nodes depends only on these,
/// and on whether they share a site.
fn classify_nodes(mesh: &Mesh, steps: &[PolicyStep]) -> Vec<u32> {
    let retagged = || steps.iter().flat_map(|step| step.retags.iter().map(|(node_id, _)| *node_id));
    let removed = steps.iter().flat_map(|step| &step.rules.removed);
    let is_removed = build_overlap_test(removed.map(|rule| rule.service));
    let has_retags = retagged().next().is_some();
    let added = steps.iter().flat_map(|step| &step.rules.added);
    let rules = mesh.iter_saved_rules().chain(added).chain(mesh.get_granted_rules().as_slice());
    let rules = rules.filter(|rule| has_retags || is_removed(&rule.service));
    let mut classes =
        mesh.partition_nodes(rules, retagged().chain(mesh.list_queued_identities().into_keys()));
    if let Some(destinations) = steps.last().and_then(|step| step.destinations.as_ref()) {
        let nodes = classes.iter_mut().zip(0..);
        nodes.for_each(|(class, index)| {
            *class = 2 * *class + u32::from(destinations.contains(index))
        });
    }
    classes
}

#[derive(Clone, Copy, Default)]
struct PairCounts {
    total_count: u64,
    /// The pairs of which both ends are live.
    live_count: u64,
}

impl PairCounts {
    fn add_counts(self, other: Self) -> Self {
        let total_count = self.total_count + other.total_count;
        Self { total_count, live_count: self.live_count + other.live_count }
    }
}

/// Counts the pairs that may have been peers within [`PERIOD`], that lose a service to `steps`, and of
/// which neither end has a whole report. The peerings of a replaced node are unknown, so its
/// replacement counts as a peer of every node. So does a machine of an old mesh, and any node after an upgrade or a restore.
fn count_unknown_pairs(
    mesh: &Mesh,
    transition @ RuleTransition { steps, .. }: &RuleTransition,
    scope: &Scope,
    survey: &Survey,
) -> PairCounts {
    let gaps = &survey.unheard_nodes | &survey.partial_nodes;
    if gaps.is_empty() {
        return PairCounts::default();
    }
    let whole = &survey.heard_nodes - &survey.partial_nodes;
    // After a restart of the fleet every peering is a candidate, so no node is read for each one.
    let classes = classify_nodes(mesh, steps);
    let describe_unknown = |(class, index): (u32, u32)| {
        let node = mesh.get_node(NodeId(index)).filter(|_| !whole.contains(index))?;
        // An agent that lacks access grants also lacks sites.
        let class = 2 * class + u32::from(lacks_countdown(node));
        (node.is_member() && mesh.now() < node.lease.expires_at + PERIOD || mesh.lacks_agent(node))
            .then(|| (class, get_node_state(mesh, node) == NodeState::Live, gaps.contains(index)))
    };
    let unknown_nodes = Vec::from_iter(classes.into_iter().zip(0..).map(describe_unknown));
    let find_unknown = |id: NodeId| Some((id, (*unknown_nodes.get(id.0 as usize)?)?));
    let replacements = survey.list_unrecorded_nodes(mesh);
    let former_peers = index_former_peers(mesh, &gaps);
    let is_complete = mesh.former_peerings().is_complete(mesh.now());
    let pairs = gaps.iter().map(NodeId).filter_map(find_unknown).flat_map(|node @ (node_id, _)| {
        let mut others =
            if replacements.contains(node_id.0) { &gaps } else { &replacements }.clone();
        others.extend(former_peers.get(&node_id).into_iter().flatten());
        if !is_complete {
            others |= scope.list_other_ends(&[node_id.0].into()) - &whole;
        }
        let others =
            others.into_iter().map(NodeId).filter(move |&it| !mesh.are_peered(node_id, it));
        let peers = mesh.iter_peers(node_id).chain(others).filter_map(find_unknown);
        let peers = peers.filter(move |&(peer_id, (_, _, is_gap))| node_id < peer_id || !is_gap);
        peers.flat_map(move |peer| [[node, peer], [peer, node]])
    });
    let max_count = if is_complete && replacements.len().pow(2) <= MAX_CANDIDATE_PAIR_COUNT as u64 {
        usize::MAX
    } else {
        MAX_CANDIDATE_PAIR_COUNT
    };
    let added = steps.iter().flat_map(|step| &step.rules.added);
    let compares_sites = mesh.iter_saved_rules().chain(added).any(|it| it.is_same_site);
    let mut groups = HashMap::<_, (_, PairCounts)>::default();
    pairs.take(max_count).for_each(|pair| {
        let (ids, classes) = (pair.map(|it| it.0), pair.map(|(_, (class, ..))| class));
        let get_identity = |side: usize| &get_known_node(mesh, ids[side]).record.identity;
        let shares_site = compares_sites && get_identity(0).shares_site(get_identity(1));
        let (_, counts) =
            groups.entry((classes, shares_site)).or_insert((ids, PairCounts::default()));
        counts.total_count += 1;
        counts.live_count += u64::from(pair.iter().all(|&(_, (_, is_live, _))| is_live));
    });
    let all = groups.values().fold(PairCounts::default(), |sum, it| sum.add_counts(it.1));
    if all.total_count == max_count as u64 {
        return all;
    }
    let outdated = mesh.list_outdated_staged_nodes();
    let accesses = Vec::from_iter(groups.values().map(|(ids, _)| {
        let ends = ids.map(|node_id| get_known_node(mesh, node_id));
        (ends, mesh.list_usable_services(ends, &outdated))
    }));
    let denied = groups.values().zip(transition.find_denials(&accesses));
    let counts = denied.filter_map(|((_, counts), denial)| denial.map(|_| *counts));
    counts.fold(PairCounts::default(), PairCounts::add_counts)
}

/// Returns whether `steps` may deny the flow `key`, of which a restore has made one end unknown.
fn may_deny_unknown_peer(steps: &[PolicyStep], ends: [Option<&Node>; 2], key: FlowKey) -> bool {
    let may_allow = |rule: &Rule| {
        let mut sides = [&rule.source, &rule.destination].into_iter().zip(ends);
        rule.service.contains(key.protocol, key.port)
            && sides.all(|(selector, end)| {
                *selector == Selector::SameUser
                    || end.is_none_or(|it| selector.matches(it.record.as_subject()))
            })
    };
    let may_deny = |step: &PolicyStep| {
        let added = step.rules.added.iter().filter(|rule| may_allow(rule));
        let added = BTreeSet::from_iter(added.map(Rule::get_relation));
        let mut removed = step.rules.removed.iter().filter(|rule| may_allow(rule));
        removed.any(|rule| !added.contains(&rule.get_relation()))
    };
    [key.source, key.destination].contains(&ServiceUse::UNKNOWN_PEER)
        && steps.iter().any(|it| !it.retags.is_empty() || may_deny(it))
}

fn build_impact(
    mesh: &Mesh,
    transition @ RuleTransition { steps, .. }: &RuleTransition,
    scope: &Scope,
    survey: &Survey,
    max_examples: usize,
) -> Impact {
    let flows = survey.list_flows(mesh);
    let unknown_peer_count =
        flows.iter().filter(|it| may_deny_unknown_peer(steps, it.0, it.1)).count();
    let outdated = mesh.list_outdated_staged_nodes();
    let flows = flows.into_iter().filter_map(|(ends, key, usage)| {
        // The next job or container needs the flows of an ephemeral node that has ended.
        let is_counted =
            |end: &&Node| end.is_member() || mesh.lacks_agent(end) || end.is_former_ephemeral();
        let ends = [ends[0].filter(is_counted)?, ends[1].filter(is_counted)?];
        let service = Service { protocol: key.protocol, first_port: key.port, last_port: key.port };
        // A source also records what its destination refuses, for its version of a staged change or its release.
        let is_refused = (mesh.has_stages() || ends.into_iter().any(lacks_countdown))
            && !mesh
                .list_usable_services(ends, &outdated)
                .iter()
                .any(|it| it.contains(key.protocol, key.port));
        (!is_refused).then(|| ((ends, vec![service]), (ends, key, usage)))
    });
    let (accesses, flows): (Vec<_>, Vec<_>) = flows.unzip();
    let denied = flows.into_iter().zip(transition.find_denials(&accesses));
    let rules_with_grants = mesh.get_rules_with_grants();
    let mut flows_by_rule = BTreeMap::<_, Vec<_>>::new();
    for ((ends, key, usage), denial) in denied {
        let Some(step) = denial else { continue };
        let [source, destination] = ends.map(|end| end.record.as_subject());
        let rules = match ends.into_iter().any(lacks_countdown) {
            true => mesh.get_rules_in_force(),
            false => &rules_with_grants,
        };
        rules.any_rule(source, destination, |rule| {
            let is_match =
                rule.service.contains(key.protocol, key.port) && is_rule_supported(rule, ends);
            if is_match {
                flows_by_rule
                    .entry((step.queued_id, rule, key.port))
                    .or_default()
                    .push((ends, usage));
            }
            is_match
        });
    }
    let mut groups = Vec::from_iter(
        flows_by_rule.into_iter().map(|(key, flows)| build_group(key, flows, max_examples)),
    );
    groups.sort_by_key(|group| std::cmp::Reverse(group.open_count + group.recent_count));

    let unknown_pairs = count_unknown_pairs(mesh, transition, scope, survey);
    Impact {
        open_count: groups.iter().map(|group| group.open_count).sum(),
        recent_count: groups.iter().map(|group| group.recent_count).sum(),
        group_count: groups.len() as u64,
        groups: groups.into_iter().take(MAX_GROUP_COUNT).collect(),
        unheard_nodes: list_names(mesh, &survey.unheard_nodes),
        partial_nodes: list_names(mesh, &survey.partial_nodes),
        unknown_live_pair_count: unknown_pairs.live_count,
        unknown_pair_count: unknown_pairs.total_count + unknown_peer_count as u64,
    }
}

fn build_group(
    (queued_id, rule, port): (Option<ChangeId>, &Rule, u16),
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
        queued_change: queued_id.map(|id| id.0),
        rule: rule.to_string(),
        service: Service::format_port(rule.service.protocol, port),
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
