//! Asks nodes which flows they carry. Either end knows a flow, so it asks few nodes, and a metered
//! one only about flows that no other can report (`journal/live-impact.md`).

use std::time::Duration;

use ceview_model::{LegacyState, NodeId, Rule, Selector, Subject, UsageQuery, subtract_services};
use ceview_rollout::{Mesh, Node};
use foldhash::HashMap;
use roaring::RoaringBitmap;

use crate::node_queries::{UsageRequest, UsageResponse};

/// A longer list would cost more bytes than it saves.
const MAX_FILTER_LENGTH: usize = 16;
/// An agent starts its record within this time of its enrollment.
const ENROLLMENT_TOLERANCE: Duration = Duration::from_secs(10);
/// A node whose enrollment time is unknown counts as having enrolled this long after the mesh began.
const MESH_START_TOLERANCE: Duration = Duration::from_secs(600);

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
    /// The members of `sets` that no longer exist, so that only their peers can report.
    absent_nodes: RoaringBitmap,
}

/// Which nodes a survey asks besides those that it needs for the flows of current members.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    /// Also the metered peers of a node with a short record, which is a gap for a day.
    Impact,
    /// Also the larger side of each rule, which alone knows the flows of nodes that left the other.
    Usage,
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
        let iter_members = || mesh.iter_nodes().filter(|it| it.is_member() || mesh.lacks_agent(it));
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
            absent_nodes: RoaringBitmap::new(),
        }
    }

    /// Also covers the flows that the rules allowed `node_id` while it was `subject`.
    pub fn add_former_subject(&mut self, node_id: NodeId, subject: Subject<'_>) {
        for selector in subject.list_selectors(0) {
            self.indexes.get(&selector).map(|&index| self.sets[index].insert(node_id.0));
        }
    }

    /// Also covers the flows that the rules allowed the removed `node`.
    pub fn add_absent_node(&mut self, node: &Node) {
        self.add_former_subject(node.id(), node.record.as_subject());
        self.absent_nodes.insert(node.id().0);
    }

    /// Lists the nodes that can be the other end of a flow of one of `nodes`.
    pub fn list_other_ends(&self, nodes: &RoaringBitmap) -> RoaringBitmap {
        let has_node = |set: &RoaringBitmap| !set.is_disjoint(nodes);
        self.unite_sets(0, has_node) | self.unite_sets(1, has_node)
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
    /// What the source and the destination of each flow reported.
    reports: HashMap<FlowKey, [Option<FlowUse>; 2]>,
    /// The nodes that were needed and gave no whole report.
    pub unheard_nodes: RoaringBitmap,
    /// The nodes whose record does not reach back far enough, mostly because its file was lost.
    pub partial_nodes: RoaringBitmap,
    pub heard_nodes: RoaringBitmap,
    /// Those of `heard_nodes` whose record is whole even without [`MESH_START_TOLERANCE`].
    whole_nodes: RoaringBitmap,
    /// How far back the report of each of `heard_nodes` is complete.
    coverages: HashMap<NodeId, Duration>,
    /// How long each of `heard_nodes` has run.
    uptimes: HashMap<NodeId, Duration>,
    metered_nodes: RoaringBitmap,
}

impl Survey {
    /// Asks the smaller side of each pair, then the other side where that left a gap or has an open
    /// flow, and last the metered nodes that still have a flow without another witness.
    pub async fn run<Responses: Future<Output = Vec<UsageResponse>>>(
        mesh: &Mesh,
        scope: &Scope,
        purpose: Purpose,
        collect: impl Fn(UsageRequest) -> Responses,
    ) -> Self {
        let (mut survey, max_age) = (Self::default(), scope.query.max_age);
        let request = |nodes: &RoaringBitmap, metered_nodes| {
            collect(UsageRequest {
                query: scope.query.clone(),
                nodes: nodes.clone(),
                metered_nodes,
            })
        };
        let first = scope.unite_sets(0, |_| true);
        survey.add_responses(request(&first, [].into()).await, mesh, max_age);

        let has_gap =
            |set: &RoaringBitmap| purpose == Purpose::Usage || !set.is_subset(&survey.whole_nodes);
        let second = scope.unite_sets(1, has_gap) - &first;
        let nodes = (survey.list_ends_of_open_flows() - &first) | &second;
        survey.add_responses(request(&nodes, [].into()).await, mesh, max_age);

        // An idle peering is dropped, so two metered nodes can have had a flow without being peers.
        let needed = (first | second) - &scope.absent_nodes;
        let (metered, unheard) = (&survey.metered_nodes & &needed, needed - &survey.heard_nodes);
        let mut third = scope.list_other_ends(&(&metered | &scope.absent_nodes)) & &metered;
        let has_gap = |peer: NodeId| {
            unheard.contains(peer.0)
                || purpose == Purpose::Impact && survey.partial_nodes.contains(peer.0)
        };
        third.extend(metered.iter().filter(|&id| mesh.iter_peers(NodeId(id)).any(has_gap)));
        if purpose == Purpose::Impact {
            let gaps = &unheard | &survey.partial_nodes;
            let unrecorded = match mesh.former_peerings().is_complete(mesh.now()) {
                true => survey.list_unrecorded_nodes(mesh),
                false => gaps.clone(),
            };
            third |= scope.list_other_ends(&unrecorded) & &metered;
            third |= roaring::MultiOps::union(index_former_peers(mesh, &gaps).values()) & &metered;
        }
        let exclusions = third.iter().map(NodeId).map(|id| {
            let peers = mesh.iter_peers(id).filter(|peer| survey.whole_nodes.contains(peer.0));
            (id, Vec::from_iter(peers))
        });
        let responses = request(&third, exclusions.collect());
        survey.add_responses(responses.await, mesh, max_age);
        survey.unheard_nodes = unheard - (metered - third) - &survey.heard_nodes;
        survey
    }

    /// Lists the nodes that had flows without a known peering, and lack a record of them: those that have replaced
    /// another node, and the machines of an old mesh.
    pub fn list_unrecorded_nodes(&self, mesh: &Mesh) -> RoaringBitmap {
        let nodes = self.partial_nodes.iter().filter_map(|id| mesh.get_node(NodeId(id)));
        let nodes = nodes.filter(|node| has_earlier_flows(mesh, node));
        nodes
            .chain(mesh.iter_nodes().filter(|it| mesh.lacks_agent(it)))
            .map(|node| node.id().0)
            .collect()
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

    /// Lists the flows. An end is the node or its replacement, or `None` if it has been deleted.
    pub fn list_flows<'a>(&self, mesh: &'a Mesh) -> Vec<([Option<&'a Node>; 2], FlowKey, FlowUse)> {
        let (find_node, mut flows) = (mesh.build_successor_lookup(), HashMap::default());
        for (&key, reports) in &self.reports {
            let ids = [key.source, key.destination];
            let is_member = |&id: &NodeId| mesh.get_node(id).is_some_and(Node::is_member);
            let [source, destination] = ids.map(|id| find_node(id).map_or(id, Node::id));
            let flow = flows
                .entry(FlowKey { source, destination, ..key })
                .or_insert(FlowUse { open_count: 0, age_s: u32::MAX });
            if ids.iter().all(is_member) {
                flow.open_count += self.count_open_flows(ids, reports);
            }
            flow.age_s = reports.iter().flatten().map(|it| it.age_s).fold(flow.age_s, Ord::min);
        }
        let flows = flows.into_iter();
        flows
            .map(|(key, usage)| ([key.source, key.destination].map(&find_node), key, usage))
            .collect()
    }

    /// An end keeps a flow until a timeout if the other end has restarted, so the end that
    /// started last knows best. A metered node's report can omit the peer.
    fn count_open_flows(&self, ids: [NodeId; 2], reports: &[Option<FlowUse>; 2]) -> u32 {
        let counts = reports.map(|report| report.map_or(0, |it| it.open_count));
        let uptimes = [0, 1].map(|side| {
            let is_omitted = reports[side].is_none() && self.metered_nodes.contains(ids[side].0);
            self.uptimes.get(&ids[side]).filter(|_| !is_omitted)
        });
        let [Some(source), Some(destination)] = uptimes else { return counts[0].max(counts[1]) };
        let (side, uptime) = if source < destination { (0, source) } else { (1, destination) };
        // The rounds are not simultaneous, so the other end can know a newer flow.
        let is_new = |it: FlowUse| u64::from(it.age_s) < uptime.as_secs();
        match reports[side].is_none() && reports[1 - side].is_some_and(is_new) {
            true => counts[1 - side],
            false => counts[side],
        }
    }

    fn list_ends_of_open_flows(&self) -> RoaringBitmap {
        let open =
            self.reports.iter().filter(|it| it.1.iter().flatten().any(|it| it.open_count > 0));
        open.flat_map(|(key, _)| [key.source.0, key.destination.0]).collect()
    }

    fn add_responses(&mut self, responses: Vec<UsageResponse>, mesh: &Mesh, max_age: Duration) {
        responses.iter().for_each(|response| self.metered_nodes |= &response.skipped_nodes);
        for (node_id, report) in responses.into_iter().flat_map(|response| response.reports) {
            let Some(node) = mesh.get_node(node_id) else { continue };
            let (missing_time, tolerance) = measure_gap(mesh, node, report.coverage, max_age);
            if !report.is_truncated {
                self.heard_nodes.insert(node_id.0);
                self.coverages.insert(node_id, report.coverage);
                self.uptimes.insert(node_id, report.uptime.unwrap_or(report.coverage));
                let is_whole = missing_time <= tolerance.min(ENROLLMENT_TOLERANCE);
                self.whole_nodes.extend(is_whole.then_some(node_id.0));
            }
            self.partial_nodes.extend((missing_time > tolerance).then_some(node_id.0));
            for usage in report.uses {
                let (source, destination) =
                    if usage.is_inbound { (usage.peer, node_id) } else { (node_id, usage.peer) };
                let key =
                    FlowKey { source, destination, protocol: usage.protocol, port: usage.port };
                self.reports.entry(key).or_default()[usize::from(usage.is_inbound)] =
                    Some(FlowUse { open_count: usage.open_count, age_s: usage.age_s });
            }
        }
    }
}

/// Returns the peers that each of `nodes` has lost within the last day.
pub fn index_former_peers(mesh: &Mesh, nodes: &RoaringBitmap) -> HashMap<NodeId, RoaringBitmap> {
    let mut index = HashMap::<_, RoaringBitmap>::default();
    let ends = mesh.iter_recently_dropped_pairs().flat_map(|it| [it, (it.1, it.0)]);
    for (node_id, peer) in ends.filter(|(node_id, _)| nodes.contains(node_id.0)) {
        index.entry(node_id).or_default().insert(peer.0);
    }
    index
}

/// Returns whether the machine of `node` can have had flows before its enrollment.
fn has_earlier_flows(mesh: &Mesh, node: &Node) -> bool {
    mesh.is_replacement(node) || node.record.legacy != LegacyState::Absent
}

/// Returns how much of the last `max_age` is before the `coverage` of `node` although it may have
/// had flows then, and how much of that is no sign of a lost record.
fn measure_gap(
    mesh: &Mesh,
    node: &Node,
    coverage: Duration,
    max_age: Duration,
) -> (Duration, Duration) {
    // The node may have enrolled in the lost history, whose duration the cluster's clock lacks too.
    if mesh.is_restored_within(max_age) {
        return (max_age.saturating_sub(coverage), Duration::ZERO);
    }
    let (start_ms, tolerance) = match mesh.find_enrollment_time(node) {
        _ if has_earlier_flows(mesh, node) => (0, Duration::ZERO),
        Some(enrolled_at) => (enrolled_at.0, ENROLLMENT_TOLERANCE),
        None => (0, MESH_START_TOLERANCE),
    };
    let age = Duration::from_millis(mesh.now().0.saturating_sub(start_ms));
    (
        age.min(max_age).saturating_sub(coverage),
        tolerance.saturating_sub(age.saturating_sub(max_age)),
    )
}
