//! When each entry of the policy last allowed a flow.

use std::collections::BTreeMap;

use axum::extract::State;
use ceview_api::{PartQuery, PolicyUsage, ReadQuery, RuleUsage};
use ceview_model::{Identity, NodeId, Rule, RuleSet, Selector, Subject, UsageQuery};
use ceview_rollout::{Mesh, Node, Refusal};
use foldhash::HashMap;
use roaring::RoaringBitmap;
use utoipa_axum::routes;

use super::context::{Api, JsonResult, Routes, get_unix_ms};
use super::extract::Query;
use super::impact::{list_names, to_unix_ms};
use super::policy_queries::parse_saved_policy;
use super::reader::Reader;
use super::survey::{FlowKey, FlowUse, Purpose, Scope, Survey};

pub fn build_routes() -> Routes {
    Routes::new().routes(routes!(get_policy_usage))
}

/// Ask the nodes when each grant and acl of the policy in force was last used
#[utoipa::path(get, path = "/v1/policy/usage", tag = "policy", params(PartQuery, ReadQuery), responses((status = OK, body = PolicyUsage)))]
async fn get_policy_usage(
    State(api): State<Api>,
    mut reader: Reader,
    Query(part): Query<PartQuery>,
) -> JsonResult<PolicyUsage> {
    reader.mesh = super::parts::select_part(&reader.mesh, &part, None)?.into_owned();
    let (mesh, rules) = (&reader.mesh, reader.mesh.get_current_policy().rules.as_slice());
    let (scope, former) = tokio::task::block_in_place(|| {
        let mut scope = Scope::new(mesh, rules, RoaringBitmap::new(), UsageQuery::MAX_AGE);
        let former = mesh.list_former_identities(to_unix_ms(UsageQuery::MAX_AGE.as_secs() as u32));
        let nodes = former.keys().filter_map(|&node_id| mesh.get_node(node_id));
        for node in nodes.filter(|node| node.is_member()) {
            iter_subjects(node, &former).for_each(|it| scope.add_former_subject(node.id(), it.0));
        }
        (scope, former)
    });
    let collect = |request| api.replica.collect_usage(request);
    let survey = Survey::run(mesh, &scope, Purpose::Usage, collect).await;
    reader.scan_to_json(move |mesh| build_usage(mesh, &scope, &survey, &former)).await
}

/// From [`Mesh::list_former_identities`].
type FormerIdentities = BTreeMap<NodeId, Vec<(Identity, u64)>>;

/// Iterates over `node` as rules see it, and as they saw it until a time.
fn iter_subjects<'a>(
    node: &'a Node,
    former: &'a FormerIdentities,
) -> impl Iterator<Item = (Subject<'a>, Option<u64>)> {
    let current = node.record.as_subject();
    let former = former.get(&node.id()).into_iter().flatten();
    let former =
        former.map(move |(identity, until)| (Subject { identity, ..current }, Some(*until)));
    std::iter::once((current, None)).chain(former)
}

/// The usage of each entry, as the flows are added.
struct UsageTable<'a> {
    rules: &'a RuleSet,
    entries: Vec<RuleUsage>,
    indexes_by_rule: HashMap<Rule, Vec<usize>>,
}

impl UsageTable<'_> {
    /// Lists the entries that allow the service of `key` from `source` to `destination`.
    fn find_entries(
        &self,
        source: Subject<'_>,
        destination: Subject<'_>,
        key: FlowKey,
    ) -> Vec<usize> {
        let mut indexes = Vec::new();
        self.rules.any_rule(source, destination, |rule| {
            if rule.service.contains(key.protocol, key.port) {
                indexes.extend(&self.indexes_by_rule[rule]);
            }
            false
        });
        indexes.sort_unstable();
        indexes.dedup();
        indexes
    }

    /// Records that entry `index` may have been used until `unix_ms`.
    fn limit_observed_time(&mut self, index: usize, unix_ms: u64) {
        let observed_ms = &mut self.entries[index].observed_ms;
        *observed_ms = (*observed_ms).min(Some(get_unix_ms().saturating_sub(unix_ms)));
    }

    /// A node remembers only the last use of a service. If the current tags allow that, an earlier
    /// use under former tags is unknown.
    fn add_flow(
        &mut self,
        ends: [&Node; 2],
        key: FlowKey,
        usage: FlowUse,
        former: &FormerIdentities,
    ) {
        let (used_unix_ms, mut is_allowed) = (to_unix_ms(usage.age_s), false);
        for (source, source_until) in iter_subjects(ends[0], former) {
            for (destination, destination_until) in iter_subjects(ends[1], former) {
                let until = source_until.into_iter().chain(destination_until).min();
                let unix_ms = until.map_or(used_unix_ms, |it| it.min(used_unix_ms));
                for index in self.find_entries(source, destination, key) {
                    let entry = &mut self.entries[index];
                    if until.is_none() {
                        entry.open_count += u64::from(usage.open_count);
                        is_allowed = true;
                    } else if is_allowed {
                        self.limit_observed_time(index, unix_ms);
                        continue;
                    }
                    entry.last_used_unix_ms = entry.last_used_unix_ms.max(Some(unix_ms));
                }
            }
        }
    }

    /// Adds flows of which only the end at one side, 0 for the source, still has a record. Any rule
    /// that selects that end for the service may have allowed such a flow.
    fn add_flows_of_deleted_nodes(&mut self, flows: &[(usize, &Node, FlowKey, FlowUse)]) {
        let rules = self.rules.as_slice();
        let selectors = rules.iter().flat_map(|rule| [&rule.source, &rule.destination]);
        let prefix_lengths = selectors.fold(0, |bits, it| bits | it.prefix_length_bit());
        type AgesByService = HashMap<(u8, u16), u32>;
        let mut ages: [HashMap<Selector, AgesByService>; 2] = Default::default();
        for &(side, node, key, usage) in flows {
            for selector in node.record.as_subject().list_selectors(prefix_lengths) {
                let services = ages[side].entry(selector).or_default();
                let age_s = services.entry((key.protocol, key.port)).or_insert(u32::MAX);
                *age_s = usage.age_s.min(*age_s);
            }
        }
        for rule in rules {
            let uses = ages[0].get(&rule.source).into_iter().chain(ages[1].get(&rule.destination));
            let uses = uses
                .flatten()
                .filter(|&(&(protocol, port), _)| rule.service.contains(protocol, port));
            if let Some(age_s) = uses.map(|(_, &age_s)| age_s).min() {
                for index in self.indexes_by_rule[rule].clone() {
                    self.limit_observed_time(index, to_unix_ms(age_s));
                }
            }
        }
    }
}

fn build_usage(
    mesh: &Mesh,
    scope: &Scope,
    survey: &Survey,
    former: &FormerIdentities,
) -> Result<PolicyUsage, Refusal> {
    let policy = parse_saved_policy(&mesh.get_current_policy().text)?;
    let mut table = UsageTable {
        rules: policy.rules(),
        entries: Vec::new(),
        indexes_by_rule: HashMap::default(),
    };
    let get_coverage = survey.build_coverage_lookup(scope);
    for (index, entry) in policy.list_entries().into_iter().enumerate() {
        let coverage = entry.rules.iter().map(&get_coverage).fold(UsageQuery::MAX_AGE, Ord::min);
        for rule in entry.rules {
            table.indexes_by_rule.entry(rule).or_default().push(index);
        }
        table.entries.push(RuleUsage {
            line: entry.line as u64,
            text: entry.excerpt,
            observed_ms: Some(coverage.as_millis() as u64),
            ..RuleUsage::default()
        });
    }
    let mut incomplete_flows = Vec::new();
    for (ends, key, usage) in survey.list_flows(mesh) {
        match ends {
            [Some(source), Some(destination)] => {
                table.add_flow([source, destination], key, usage, former);
                // A renumber translates the rules, but not the address of a node that has left.
                let has_old_address = |node: &Node| {
                    !node.is_member()
                        && mesh
                            .get_range()
                            .is_some_and(|it| !it.contains(&node.record.addresses.target()))
                };
                incomplete_flows
                    .extend(has_old_address(destination).then_some((0, source, key, usage)));
                incomplete_flows.extend(has_old_address(source).then_some((
                    1,
                    destination,
                    key,
                    usage,
                )));
            }
            [Some(source), None] => incomplete_flows.push((0, source, key, usage)),
            [None, destination] => {
                incomplete_flows.extend(destination.map(|it| (1, it, key, usage)))
            }
        }
    }
    table.add_flows_of_deleted_nodes(&incomplete_flows);
    Ok(PolicyUsage {
        rules: table.entries,
        unheard_nodes: list_names(mesh, &survey.unheard_nodes),
        partial_nodes: list_names(mesh, &survey.partial_nodes),
    })
}
