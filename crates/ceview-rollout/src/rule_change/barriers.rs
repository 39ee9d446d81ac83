//! Remembers what can pass between two offline peers, so that the removal of a rule which they never
//! received waits for nobody (R8).
//!
//! An acknowledgement is only a lower bound on a node's generation: an offline node may have had an
//! update from a replica whose reports were lost. The upper bound comes from a barrier. Before a change
//! that can open flows is published, the sessions of both nodes are closed, and no replica admits
//! either again until its [`crate::Report::Return`] is committed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use ceview_model::{NodeId, RuleSet, Service, subtract_services};
use foldhash::HashMap;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::service_lookup::ServiceLookup;
use super::silent_pairs::{Pair, RemovedServices, SilentPairs};
use crate::classes::select_rules_among;
use crate::common::Common;
use crate::node_bits::NodeBits;
use crate::node_map::{collect_sorted, iter_ids};
use crate::{Behavior, Notice, Observer};

/// Bounds the memory. A pair without a barrier counts as having every
/// rule that was published.
const MAX_PAIR_COUNT: usize = 200_000;
const MAX_BARRIER_COUNT: usize = 1024;
/// One entry examines this many offline nodes, and fewer once they have this many peerings (R23).
const MAX_EXAMINED_COUNT: u64 = 1024;
const MAX_PEERING_COUNT: usize = 16_384;
/// The nodes of a larger outage are examined ahead of a change. Those that only move to another
/// controller are back before this time, and need no [`crate::Report::Return`].
const OUTAGE_DELAY: Duration = Duration::from_secs(10);

/// Pairs that can pass no more than `services`.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct PairLimit {
    services: Arc<[Service]>,
    /// Sorted, with [`Behavior::SlicedBarriers`].
    pairs: Vec<Pair>,
}

/// The tightest valid limit of each of some pairs.
pub(super) struct LimitLookup<'a>(HashMap<Pair, &'a PairLimit>);

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Barrier {
    /// The nodes that have not returned. A limit holds while both ends of its pair are among them.
    nodes: RoaringBitmap,
    limits: Arc<[PairLimit]>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Barriers {
    /// A barrier of an earlier epoch says nothing about the history that a restore lost.
    epoch: u64,
    /// The nodes of all barriers.
    nodes: RoaringBitmap,
    barriers: Vec<Barrier>,
    /// The offline nodes whose peerings with each other have been considered, `nodes` included.
    #[serde(with = "ceview_model::encoding::added")]
    examined: RoaringBitmap,
}

/// Lists the peerings of `nodes` whose other end `is_peer` accepts, in both directions.
pub(super) fn list_peered_pairs(
    nodes: &RoaringBitmap,
    mut is_peer: impl FnMut(NodeId) -> bool,
    common: &Common,
) -> Vec<Pair> {
    let (is_node, mut pairs) = (NodeBits::from_iter(iter_ids(nodes)), Vec::new());
    for node_id in iter_ids(nodes) {
        for &peer in common.peerings.get(node_id).keys().filter(|&&peer| is_peer(peer)) {
            pairs.extend((!is_node.contains(peer)).then_some([peer, node_id]));
            pairs.push([node_id, peer]);
        }
    }
    pairs
}

/// Returns the active nodes that hold a lease, and that no replica serves.
pub(super) fn list_offline_nodes(common: &Common) -> RoaringBitmap {
    let offline = common.members.active() - common.members.connected();
    collect_sorted(offline.iter().filter(|&it| common.members[NodeId(it)].is_leased(common.now())))
}

/// Returns whether a barrier can limit `node_id`. One that may run the rules of a lost history can pass anything.
fn is_limited(node_id: NodeId, common: &Common) -> bool {
    let (members, now) = (&common.members, common.now());
    let first_generation = members.recovery().first_generation();
    members[node_id].is_leased(now)
        && (first_generation.0 == 0 || !members.may_enforce_older(node_id, first_generation, now))
}

impl Barriers {
    /// Prepares the barriers of an earlier state version for [`Behavior::SlicedBarriers`].
    pub fn sort_pairs(&mut self) {
        for barrier in &mut self.barriers {
            let mut limits = barrier.limits.to_vec();
            limits.iter_mut().for_each(|limit| limit.pairs.sort_unstable());
            barrier.limits = limits.into();
        }
    }

    pub fn contains_node(&self, node_id: NodeId, common: &Common) -> bool {
        self.is_current(common) && self.nodes.contains(node_id.0)
    }

    fn is_current(&self, common: &Common) -> bool {
        self.epoch == common.generations.head().epoch
    }

    pub fn remove_node(&mut self, node_id: NodeId) {
        self.examined.remove(node_id.0);
        if self.nodes.remove(node_id.0) {
            self.barriers.iter_mut().for_each(|barrier| _ = barrier.nodes.remove(node_id.0));
            self.barriers.retain(|barrier| barrier.nodes.len() > 1);
        }
    }

    /// Sets a barrier for offline pairs that have none yet. They can pass what `rules` allow and what
    /// `removed` has for them, so every started change must have been searched.
    pub(super) fn insert_offline_pairs(
        &mut self,
        rules: &RuleSet,
        removed: &SilentPairs,
        common: &Common,
        observer: &mut dyn Observer,
    ) {
        if common.version.supports(Behavior::SlicedBarriers) {
            let unexamined = self.list_unexamined_nodes(common);
            return self.examine_nodes(iter_ids(&unexamined), rules, removed, common, observer);
        }
        self.forget_inactive_nodes(common);
        let offline = list_offline_nodes(common);
        let offline = collect_sorted(offline.iter().filter(|&it| is_limited(NodeId(it), common)));
        let pairs =
            list_peered_pairs(&(&offline - &self.nodes), |it| offline.contains(it.0), common);
        self.insert_barrier(pairs, rules, removed, common, observer);
    }

    /// Sets a barrier for those of `pairs` that are offline. The next generation peers them for the first
    /// time, so they can pass nothing.
    pub fn insert_unpeered_pairs(
        &mut self,
        pairs: &[(NodeId, NodeId)],
        common: &Common,
        observer: &mut dyn Observer,
    ) {
        // The machines of an old mesh reach each other without a peering.
        if !common.version.supports(Behavior::UnpeeredBarriers) || !common.legacy_peers.is_empty() {
            return;
        }
        let members = &common.members;
        let is_offline = |end: NodeId| {
            !members.connected().contains(end.0)
                && members.active().contains(end.0)
                && is_limited(end, common)
        };
        let pairs = pairs.iter().filter(|&&(first, second)| {
            is_offline(first)
                && is_offline(second)
                && !common.peerings.get(first).contains_key(&second)
        });
        let pairs =
            Vec::from_iter(pairs.flat_map(|&(first, second)| [[first, second], [second, first]]));
        if !pairs.is_empty() {
            self.forget_inactive_nodes(common);
            let (rules, removed) = (RuleSet::default(), SilentPairs::default());
            self.insert_barrier(pairs, &rules, &removed, common, observer);
        }
    }

    /// Like [`Self::insert_offline_pairs`], if that would leave nodes for a later change.
    pub(super) fn insert_outage_pairs(
        &mut self,
        rules: &RuleSet,
        removed: &SilentPairs,
        common: &Common,
        observer: &mut dyn Observer,
    ) {
        let members = &common.members;
        if members.active().len() <= members.connected().len() + MAX_EXAMINED_COUNT {
            return;
        }
        let unexamined = self.list_unexamined_nodes(common);
        let is_due = |&node_id: &NodeId| {
            members.get_offline_time(node_id).is_some_and(|it| common.now() >= it + OUTAGE_DELAY)
        };
        self.examine_nodes(iter_ids(&unexamined).filter(is_due), rules, removed, common, observer);
    }

    fn list_unexamined_nodes(&mut self, common: &Common) -> RoaringBitmap {
        self.forget_inactive_nodes(common);
        let offline = common.members.active() - common.members.connected();
        // A few nodes are examined again, for the peerings that they have gained since.
        match offline.len() <= MAX_EXAMINED_COUNT {
            true => self.examined.clear(),
            false => self.examined &= &offline,
        }
        self.examined |= &self.nodes & &offline;
        offline - &self.examined
    }

    /// Sets a barrier for the pairs of the first of `candidates` with each other and with examined nodes.
    fn examine_nodes(
        &mut self,
        candidates: impl Iterator<Item = NodeId>,
        rules: &RuleSet,
        removed: &SilentPairs,
        common: &Common,
        observer: &mut dyn Observer,
    ) {
        if self.count_free_pairs() == 0 {
            return;
        }
        let mut peering_count = 0;
        let slice = candidates.take(MAX_EXAMINED_COUNT as usize).take_while(|&node_id| {
            let has_room = peering_count < MAX_PEERING_COUNT;
            peering_count += common.peerings.get(node_id).len();
            has_room
        });
        let slice = collect_sorted(slice.map(|node_id| node_id.0));
        self.examined |= &slice;
        let new_nodes = collect_sorted(slice.iter().filter(|&it| is_limited(NodeId(it), common)));
        let is_peer = |peer: NodeId| self.examined.contains(peer.0) && is_limited(peer, common);
        let pairs = list_peered_pairs(&new_nodes, is_peer, common);
        self.insert_barrier(pairs, rules, removed, common, observer);
    }

    fn count_free_pairs(&self) -> usize {
        let stored = self.barriers.iter().flat_map(|barrier| barrier.limits.iter());
        match self.barriers.len() {
            MAX_BARRIER_COUNT => 0,
            _ => MAX_PAIR_COUNT - stored.map(|limit| limit.pairs.len()).sum::<usize>(),
        }
    }

    /// Sets a barrier for as many of `pairs` as fit.
    fn insert_barrier(
        &mut self,
        mut pairs: Vec<Pair>,
        rules: &RuleSet,
        removed: &SilentPairs,
        common: &Common,
        observer: &mut dyn Observer,
    ) {
        pairs.truncate(self.count_free_pairs());
        if pairs.is_empty() {
            return;
        }
        let ends = NodeBits::from_iter(pairs.iter().flatten().copied());
        let nodes = collect_sorted(ends.iter().map(|node_id| node_id.0));
        for node_id in iter_ids(&(&nodes - &self.nodes)) {
            observer.notify(node_id, Notice::Readmit);
        }
        self.nodes |= &nodes;
        let limits = build_limits(pairs, &ends, rules, removed, common);
        self.barriers.push(Barrier { nodes, limits });
    }

    fn forget_inactive_nodes(&mut self, common: &Common) {
        if !self.is_current(common) {
            *self = Self { epoch: common.generations.head().epoch, ..Self::default() };
        }
        if self.nodes.is_subset(common.members.active()) {
            return;
        }
        self.nodes &= common.members.active();
        self.barriers.iter_mut().for_each(|barrier| barrier.nodes &= &self.nodes);
        self.barriers.retain(|barrier| barrier.nodes.len() > 1);
    }

    /// Finds the limits of `pairs`, which are sorted. Of those and a limit's pairs, it reads the fewer.
    pub(super) fn find_limits(&self, pairs: &[Pair], common: &Common) -> LimitLookup<'_> {
        let mut limits_by_pair = HashMap::default();
        // The oldest barrier of a pair is the tightest, and is inserted last.
        for Barrier { nodes, limits } in
            self.barriers.iter().rev().filter(|_| self.is_current(common))
        {
            for limit in limits.iter() {
                let mut lists = [&limit.pairs[..], pairs];
                if common.version.supports(Behavior::SlicedBarriers) {
                    lists.sort_by_key(|list| list.len());
                }
                let valid = lists[0].iter().filter(|pair| {
                    pair.iter().all(|end| nodes.contains(end.0))
                        && lists[1].binary_search(pair).is_ok()
                });
                limits_by_pair.extend(valid.map(|&pair| (pair, limit)));
            }
        }
        LimitLookup(limits_by_pair)
    }

    /// Like [`LimitLookup::restrict_flows`], for `flows` that are sorted by pair.
    pub(super) fn restrict_flows(&self, flows: &mut Vec<(Pair, RemovedServices)>, common: &Common) {
        if !self.barriers.is_empty() {
            self.find_limits(&Vec::from_iter(flows.iter().map(|it| it.0)), common)
                .restrict_flows(flows);
        }
    }
}

impl LimitLookup<'_> {
    /// Returns a key that pairs share only if they have the same limit, or none.
    pub fn classify(&self, pair: Pair) -> usize {
        self.0.get(&pair).map_or(0, |&limit| std::ptr::from_ref(limit).addr())
    }

    /// Takes the services out of `flows` that a barrier keeps from passing, and drops the empty flows.
    pub fn restrict_flows(&self, flows: &mut Vec<(Pair, RemovedServices)>) {
        let mut results = HashMap::default();
        for (pair, removed) in flows.iter_mut().filter(|(_, removed)| removed.is_complete) {
            let Some(PairLimit { services: limit, .. }) = self.0.get(&*pair) else { continue };
            // The key compares addresses, so the entry keeps the original list allocated.
            let key = (removed.services.as_ptr(), limit.as_ptr());
            let (_, services) = results.entry(key).or_insert_with(|| {
                let excess = subtract_services(removed.services.to_vec(), limit.to_vec());
                let services = subtract_services(removed.services.to_vec(), excess);
                (removed.services.clone(), Arc::<[Service]>::from(services))
            });
            removed.services = services.clone();
        }
        flows.retain(|(_, removed)| !removed.services.is_empty());
    }
}

/// Omits the pairs of which `removed` does not list every service.
fn build_limits(
    pairs: Vec<Pair>,
    ends: &NodeBits,
    rules: &RuleSet,
    removed: &SilentPairs,
    common: &Common,
) -> Arc<[PairLimit]> {
    let mut group_indexes = HashMap::default();
    for (index, group) in removed.groups().iter().enumerate() {
        group_indexes.extend(group.iter_open_among(ends, common).map(|pair| (pair, index)));
    }
    let subjects = ends.iter().map(|end| common.members[end].record.as_subject());
    let is_sliced = common.version.supports(Behavior::SlicedBarriers);
    let narrowed = is_sliced.then(|| select_rules_among([rules], subjects));
    let rules = narrowed.as_ref().map_or(rules, |[rules]| rules);
    let mut lookup = ServiceLookup::new(rules, &[], common);
    let mut alike_pairs: HashMap<_, Vec<Pair>> = HashMap::default();
    for pair in pairs {
        let key = (lookup.classify(pair), group_indexes.get(&pair).copied());
        alike_pairs.entry(key).or_default().push(pair);
    }
    let mut pairs_by_services: BTreeMap<Arc<[Service]>, Vec<Pair>> = BTreeMap::new();
    for ((_, group_index), mut pairs) in BTreeMap::from_iter(alike_pairs) {
        let removals = group_index.map_or(&[][..], |index| removed.groups()[index].removals());
        if removals.iter().all(|removal| removal.is_complete) {
            let mut services = lookup.list_services(pairs[0]).to_vec();
            services.extend(removals.iter().flat_map(|removal| removal.services.iter()));
            let services = subtract_services(services, Vec::new()).into();
            pairs_by_services.entry(services).or_default().append(&mut pairs);
        }
    }
    if is_sliced {
        pairs_by_services.values_mut().for_each(|pairs| pairs.sort_unstable());
    }
    pairs_by_services.into_iter().map(|(services, pairs)| PairLimit { services, pairs }).collect()
}
