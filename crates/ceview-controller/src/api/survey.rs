//! Asks nodes which flows they carry. Either end knows a flow, so it asks few nodes, and a metered
//! one only about flows that no other can report (`journal/live-impact.md`).

use std::time::Duration;

use ceview_model::{NodeId, Rule, Selector, UsageQuery, subtract_services};
use ceview_rollout::{Mesh, Node};
use foldhash::HashMap;
use roaring::RoaringBitmap;

use crate::usage_queries::{UsageRequest, UsageResponse};

/// A longer list would cost more bytes than it saves.
const MAX_FILTER_LENGTH: usize = 16;
/// A node's record counts as whole if it starts at most this long after the period in question.
const COVERAGE_TOLERANCE: Duration = Duration::from_secs(600);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct FlowKey {
    pub source: NodeId,
    pub destination: NodeId,
    pub protocol: u8,
    pub port: u16,
}

#[derive(Clone, Copy)]
pub struct FlowUse {
    pub open_count: u32,
    pub age_s: u32,
}

/// The flows to look for.
pub struct Scope {
    sets: Vec<RoaringBitmap>,
    /// The index into `sets` of each selector of the rules.
    indexes: HashMap<Selector, usize>,
    /// Indexes into `sets`, the smaller set first. Each flow has an end in both sets of some pair.
    pairs: Vec<[usize; 2]>,
    query: UsageQuery,
}

impl Scope {
    /// Covers the flows that `rules` allow, and all flows of `retagged_nodes`.
    pub fn new(
        mesh: &Mesh,
        rules: &[Rule],
        retagged_nodes: RoaringBitmap,
        max_age: Duration,
    ) -> Self {
        let mut services =
            subtract_services(rules.iter().map(|it| it.service).collect(), Vec::new());
        if services.len() > MAX_FILTER_LENGTH || !retagged_nodes.is_empty() {
            services.clear();
        }
        let mut indexes = HashMap::<&Selector, usize>::default();
        let mut pairs = Vec::from_iter(rules.iter().map(|rule| {
            [&rule.source, &rule.destination].map(|selector| {
                let next_index = indexes.len();
                *indexes.entry(selector).or_insert(next_index)
            })
        }));
        let mut sets = vec![RoaringBitmap::new(); indexes.len()];
        let prefix_lengths = indexes.keys().fold(0, |bits, it| bits | it.prefix_length_bit());
        let iter_members = || mesh.iter_nodes().filter(|node| node.is_member());
        for node in iter_members().take_while(|_| !rules.is_empty()) {
            let selectors = node.record.as_subject().list_selectors(prefix_lengths);
            for &index in selectors.iter().filter_map(|selector| indexes.get(selector)) {
                sets[index].insert(node.id().0);
            }
        }
        if !retagged_nodes.is_empty() {
            pairs.push([sets.len(), sets.len() + 1]);
            let members = RoaringBitmap::from_iter(iter_members().map(|node| node.id().0));
            sets.extend([retagged_nodes & &members, members]);
        }
        pairs.iter_mut().for_each(|pair| pair.sort_by_key(|&index| sets[index].len()));
        pairs.dedup();
        Self {
            sets,
            indexes: indexes.into_iter().map(|(it, index)| (it.clone(), index)).collect(),
            pairs,
            query: UsageQuery { id: 0, max_age, services, excluded_peers: Vec::new() },
        }
    }

    /// Returns the union of the sets at `side` of the pairs whose other set `is_included` accepts.
    fn unite_sets(
        &self,
        side: usize,
        is_included: impl Fn(&RoaringBitmap) -> bool,
    ) -> RoaringBitmap {
        let (flags, mut is_used) =
            (Vec::from_iter(self.sets.iter().map(is_included)), vec![false; self.sets.len()]);
        self.pairs.iter().for_each(|pair| is_used[pair[side]] |= flags[pair[1 - side]]);
        let sets =
            self.sets.iter().zip(is_used).filter_map(|(set, is_used)| is_used.then_some(set));
        roaring::MultiOps::union(sets)
    }
}

#[derive(Default)]
pub struct Survey {
    pub flows: HashMap<FlowKey, FlowUse>,
    /// The nodes that were needed and gave no whole report.
    pub unheard_nodes: RoaringBitmap,
    /// The nodes whose record does not reach back far enough, mostly because of a restart.
    pub partial_nodes: RoaringBitmap,
    pub heard_nodes: RoaringBitmap,
    /// How far back the report of each of `heard_nodes` is complete.
    coverages: HashMap<NodeId, Duration>,
    metered_nodes: RoaringBitmap,
}

impl Survey {
    /// Asks the smaller side of each pair, then the other side where that left a gap, and last the
    /// metered nodes that still have a flow without another witness.
    pub async fn run<Responses: Future<Output = Vec<UsageResponse>>>(
        mesh: &Mesh,
        scope: &Scope,
        collect: impl Fn(UsageRequest) -> Responses,
    ) -> Self {
        let mut survey = Self::default();
        let min_coverage = scope
            .query
            .max_age
            .min(Duration::from_millis(mesh.now().0))
            .saturating_sub(COVERAGE_TOLERANCE);
        let request = |nodes: &RoaringBitmap, metered_nodes| {
            collect(UsageRequest {
                query: scope.query.clone(),
                nodes: nodes.clone(),
                metered_nodes,
            })
        };
        let first = scope.unite_sets(0, |_| true);
        survey.add_responses(request(&first, [].into()).await, min_coverage);

        let whole = &survey.heard_nodes - &survey.partial_nodes;
        let second = scope.unite_sets(1, |set| !set.is_subset(&whole)) - &first;
        survey.add_responses(request(&second, [].into()).await, min_coverage);

        // An idle peering is dropped, so two metered nodes can have had a flow without being peers.
        let (metered, unheard) =
            (survey.metered_nodes.clone(), (first | second) - &survey.heard_nodes);
        let has_metered = |set: &RoaringBitmap| !set.is_disjoint(&metered);
        let mut third =
            (scope.unite_sets(0, has_metered) | scope.unite_sets(1, has_metered)) & &metered;
        third.extend(
            metered
                .iter()
                .filter(|&id| mesh.iter_peers(NodeId(id)).any(|it| unheard.contains(it.0))),
        );
        let whole = &survey.heard_nodes - &survey.partial_nodes;
        let exclusions = third.iter().map(NodeId).map(|id| {
            (id, Vec::from_iter(mesh.iter_peers(id).filter(|peer| whole.contains(peer.0))))
        });
        let responses = request(&third, exclusions.collect());
        survey.add_responses(responses.await, min_coverage);
        survey.unheard_nodes = unheard - (metered - third) - &survey.heard_nodes;
        survey
    }

    /// Returns a function that says how far back the reports cover every pair that a rule of `scope`
    /// relates. One end covers a pair, so the better side of the rule counts.
    pub fn build_coverage_lookup(&self, scope: &Scope) -> impl Fn(&Rule) -> Duration {
        let get_coverage = |id| self.coverages.get(&NodeId(id)).copied().unwrap_or_default();
        let get_minimum =
            |set: &RoaringBitmap| set.iter().map(get_coverage).fold(scope.query.max_age, Ord::min);
        let minimums = Vec::from_iter(scope.sets.iter().map(get_minimum));
        move |rule| {
            let get_side = |selector| scope.indexes.get(selector).map(|&index| minimums[index]);
            get_side(&rule.source).max(get_side(&rule.destination)).unwrap_or_default()
        }
    }

    /// Iterates over the flows between nodes that are still members.
    pub fn iter_flows<'a>(
        &'a self,
        mesh: &'a Mesh,
    ) -> impl Iterator<Item = ([&'a Node; 2], FlowKey, FlowUse)> {
        let get_member = |node_id| mesh.get_node(node_id).filter(|node| node.is_member());
        self.flows.iter().filter_map(move |(&key, &usage)| {
            Some(([get_member(key.source)?, get_member(key.destination)?], key, usage))
        })
    }

    fn add_responses(&mut self, responses: Vec<UsageResponse>, min_coverage: Duration) {
        responses.iter().for_each(|response| self.metered_nodes |= &response.skipped_nodes);
        for (node_id, report) in responses.into_iter().flat_map(|response| response.reports) {
            if !report.is_truncated {
                self.heard_nodes.insert(node_id.0);
                self.coverages.insert(node_id, report.coverage);
            }
            self.partial_nodes.extend((report.coverage < min_coverage).then_some(node_id.0));
            for usage in report.uses {
                let (source, destination) =
                    if usage.is_inbound { (usage.peer, node_id) } else { (node_id, usage.peer) };
                let key =
                    FlowKey { source, destination, protocol: usage.protocol, port: usage.port };
                let flow =
                    self.flows.entry(key).or_insert(FlowUse { open_count: 0, age_s: u32::MAX });
                flow.open_count = flow.open_count.max(usage.open_count);
                flow.age_s = flow.age_s.min(usage.age_s);
            }
        }
    }
}
