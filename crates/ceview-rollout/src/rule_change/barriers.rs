//! Remembers what can pass between two offline peers, so that the removal of a rule which they never
//! received waits for nobody (R8).
//!
//! An acknowledgement is only a lower bound on a node's generation: an offline node may have had an
//! update from a replica whose reports were lost. The upper bound comes from a barrier. Before a change
//! that can open flows is published, the sessions of both nodes are closed, and no replica admits
//! either again until its [`crate::Report::Return`] is committed.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use ceview_model::{NodeId, RuleSet, Service, subtract_services};
use foldhash::HashMap;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::service_lookup::ServiceLookup;
use super::silent_pairs::{Pair, RemovedServices, SilentPairs};
use crate::common::Common;
use crate::node_map::{collect_sorted, iter_ids};
use crate::{Notice, Observer};

/// Bounds the memory, and the work of one entry (R23). A pair without a barrier counts as having every
/// rule that was published.
const MAX_PAIR_COUNT: usize = 200_000;
const MAX_BARRIER_COUNT: usize = 1024;

/// Pairs that can pass no more than `services`.
#[derive(Debug, Serialize, Deserialize)]
struct PairLimit {
    services: Arc<[Service]>,
    pairs: Vec<Pair>,
}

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
}

/// One bit for each node ID. A sparse roaring bitmap needs a binary search for each test.
#[derive(Clone)]
struct DenseSet(Rc<[u64]>);

impl DenseSet {
    fn new(nodes: &RoaringBitmap, common: &Common) -> Self {
        let mut words = vec![0; common.members.get_next_id().0.div_ceil(u64::BITS) as usize];
        nodes.iter().for_each(|id| words[(id / u64::BITS) as usize] |= 1 << (id % u64::BITS));
        Self(words.into())
    }

    fn contains(&self, NodeId(id): NodeId) -> bool {
        self.0[(id / u64::BITS) as usize] >> (id % u64::BITS) & 1 == 1
    }
}

/// Iterates over the peerings of `nodes` whose other end is in `peers`, in both directions.
pub(super) fn iter_peered_pairs<'a>(
    nodes: &'a RoaringBitmap,
    peers: &'a RoaringBitmap,
    common: &'a Common,
) -> impl Iterator<Item = Pair> + 'a {
    let [is_node, is_peer] = [nodes, peers].map(|set| DenseSet::new(set, common));
    iter_ids(nodes).flat_map(move |node_id| {
        let (is_node, is_peer) = (is_node.clone(), is_peer.clone());
        let peers =
            common.peerings.get(node_id).keys().filter(move |&&peer| is_peer.contains(peer));
        peers.flat_map(move |&peer| {
            let reverse = (!is_node.contains(peer)).then_some([peer, node_id]);
            reverse.into_iter().chain([[node_id, peer]])
        })
    })
}

/// Returns the active nodes that hold a lease, and that no replica serves.
pub(super) fn list_offline_nodes(common: &Common) -> RoaringBitmap {
    let offline = common.members.active() - common.members.connected();
    collect_sorted(offline.iter().filter(|&it| common.members[NodeId(it)].is_leased(common.now())))
}

impl Barriers {
    pub fn contains_node(&self, node_id: NodeId, common: &Common) -> bool {
        self.is_current(common) && self.nodes.contains(node_id.0)
    }

    fn is_current(&self, common: &Common) -> bool {
        self.epoch == common.generations.head().epoch
    }

    pub fn remove_node(&mut self, node_id: NodeId) {
        if self.nodes.remove(node_id.0) {
            self.barriers.iter_mut().for_each(|barrier| _ = barrier.nodes.remove(node_id.0));
            self.barriers.retain(|barrier| barrier.nodes.len() > 1);
        }
    }

    /// Sets a barrier for the offline pairs that have none yet. They can pass what `rules` allow and what
    /// `removed` has for them, so every started change must have been searched.
    pub(super) fn insert_offline_pairs(
        &mut self,
        rules: &RuleSet,
        removed: &SilentPairs,
        common: &Common,
        observer: &mut dyn Observer,
    ) {
        self.forget_inactive_nodes(common);
        let (members, mut offline) = (&common.members, list_offline_nodes(common));
        let first_generation = members.recovery().first_generation();
        let may_run_lost_rules =
            |&index: &u32| members.may_enforce_older(NodeId(index), first_generation, common.now());
        if first_generation.0 > 0 {
            offline -= collect_sorted(offline.iter().filter(may_run_lost_rules));
        }
        let stored = self.barriers.iter().flat_map(|barrier| barrier.limits.iter());
        let capacity = MAX_PAIR_COUNT - stored.map(|limit| limit.pairs.len()).sum::<usize>();
        let new_nodes = &offline - &self.nodes;
        let pairs = Vec::from_iter(iter_peered_pairs(&new_nodes, &offline, common).take(capacity));
        if pairs.is_empty() || self.barriers.len() == MAX_BARRIER_COUNT {
            return;
        }
        let mut is_end = vec![false; members.get_next_id().0 as usize];
        pairs.iter().flatten().for_each(|end| is_end[end.0 as usize] = true);
        let nodes = collect_sorted(offline.iter().filter(|&index| is_end[index as usize]));
        for node_id in iter_ids(&(&nodes - &self.nodes)) {
            observer.notify(node_id, Notice::Readmit);
        }
        self.nodes |= &nodes;
        self.barriers.push(Barrier { nodes, limits: build_limits(pairs, rules, removed, common) });
    }

    fn forget_inactive_nodes(&mut self, common: &Common) {
        if !self.is_current(common) {
            *self = Self { epoch: common.generations.head().epoch, ..Self::default() };
        }
        self.nodes &= common.members.active();
        self.barriers.iter_mut().for_each(|barrier| barrier.nodes &= &self.nodes);
        self.barriers.retain(|barrier| barrier.nodes.len() > 1);
    }

    /// Takes the services out of `flows` that a barrier keeps from passing, and drops the empty flows.
    pub(super) fn restrict_flows(&self, flows: &mut Vec<(Pair, RemovedServices)>, common: &Common) {
        if flows.is_empty() || !self.is_current(common) {
            return;
        }
        let mut limits_by_pair = HashMap::default();
        // The oldest barrier of a pair is the tightest, and is inserted last.
        for Barrier { nodes, limits } in self.barriers.iter().rev() {
            for PairLimit { services, pairs } in limits.iter() {
                let valid =
                    pairs.iter().filter(|pair| pair.iter().all(|end| nodes.contains(end.0)));
                limits_by_pair.extend(valid.map(|pair| (pair, services)));
            }
        }
        let mut results = HashMap::default();
        for (pair, removed) in flows.iter_mut().filter(|(_, removed)| removed.is_complete) {
            let Some(&limit) = limits_by_pair.get(&*pair) else { continue };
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
    rules: &RuleSet,
    removed: &SilentPairs,
    common: &Common,
) -> Arc<[PairLimit]> {
    let mut group_indexes = HashMap::default();
    for (index, group) in removed.groups().iter().enumerate() {
        group_indexes.extend(group.iter_open(common).map(|(pair, _)| (pair, index)));
    }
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
    pairs_by_services.into_iter().map(|(services, pairs)| PairLimit { services, pairs }).collect()
}
