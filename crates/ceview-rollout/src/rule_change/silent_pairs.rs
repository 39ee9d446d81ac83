//! Stores the pairs of nodes on which removed traffic can still pass (R8, R9).
//!
//! An isolated site stays behind every change of a day. Each of its pairs is therefore stored once,
//! and pairs that lost the same services in the same generations share one list of those.

use std::collections::BTreeMap;
use std::sync::Arc;

use ceview_model::{Generation, NodeId, Operation, Rule, RuleSet, Service, subtract_services};
use foldhash::{HashMap, HashSet};
use serde::{Deserialize, Serialize};

use super::service_lookup::{ServiceLookup, select_rules_of_services};
use crate::classes::MAX_LISTED_COUNT;
use crate::common::Common;
use crate::node_bits::NodeBits;
use crate::parts::PartSet;
use crate::{Behavior, Gate, PartName};

/// Bounds the pairs that an entry reads to edit or drop one group (R23).
const MAX_GROUP_LENGTH: usize = 4096;
/// An entry stops forgetting closed pairs once it has read this many.
const MAX_FORGOTTEN_COUNT: usize = 16_384;

/// A source and a destination.
pub(crate) type Pair = [NodeId; 2];

/// The services that a search found a pair to have lost.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct RemovedServices {
    pub services: Arc<[Service]>,
    /// Otherwise the pair may have lost further services, so the flow closes only by an
    /// acknowledgement or the end of a lease.
    pub is_complete: bool,
    /// The parts that allowed them, whose queues they hold.
    pub parts: PartSet,
}

/// What one rule change took from a pair, and no later one gave back.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Removal {
    pub generation: Generation,
    pub services: Arc<[Service]>,
    /// As in [`RemovedServices`].
    #[serde(with = "ceview_model::encoding::added")]
    pub is_complete: bool,
    #[serde(with = "ceview_model::encoding::added")]
    pub parts: PartSet,
}

impl Removal {
    pub fn new(generation: Generation, removed: RemovedServices) -> Self {
        let RemovedServices { services, is_complete, parts } = removed;
        Self { generation, services, is_complete, parts }
    }

    /// Returns whether state version 5, which kept [`MAX_LISTED_COUNT`] ranges and no flag, has listed all
    /// that `pairs` lost. A short list alone proves nothing, because one range can cover those of a cut list.
    fn is_provably_complete(&self, pairs: &[Pair], common: &Common) -> bool {
        let port_counts =
            self.services.iter().map(|it| usize::from(it.last_port - it.first_port) + 1);
        if port_counts.sum::<usize>() < MAX_LISTED_COUNT {
            return true;
        }
        // The ranges that one removed rule leaves have allowed ports between them, so no range covers two.
        // A cut list is therefore shorter than the limit by fewer ranges than the rules that were removed.
        let has_few_rules = |source| {
            let Some(delta) = common.generations.find_delta(source, self.generation) else {
                return false;
            };
            let rule_counts = delta.iter().map(|operation| match operation {
                Operation::EditRules(edit) => edit.removed.len(),
                _ => MAX_LISTED_COUNT,
            });
            self.services.len() + rule_counts.sum::<usize>() <= MAX_LISTED_COUNT
        };
        let open = pairs.iter().filter(|&&pair| is_pair_behind(pair, self.generation, common));
        NodeBits::from_iter(open.map(|pair| pair[0])).iter().all(has_few_rules)
    }

    /// Returns what is left of this removal once `allowed` is allowed again.
    fn subtract_allowed(&self, allowed: &[Service]) -> Option<Self> {
        if !self.is_complete {
            return Some(self.clone());
        }
        let services = subtract_services(self.services.to_vec(), allowed.to_vec());
        (!services.is_empty()).then(|| Self { services: services.into(), ..self.clone() })
    }
}

/// Pairs with the same history.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct PairGroup {
    /// Oldest first, and never empty. A pair that is behind one is behind all later ones.
    removals: Arc<Vec<Removal>>,
    pairs: Arc<Vec<Pair>>,
    /// No pair from this index on is behind the oldest removal.
    candidate_count: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct SilentPairs {
    groups: Vec<PairGroup>,
}

/// Returns whether `ends` may both forward under a generation before `generation`. One updated end
/// closes a flow (R7), and so does an end that may not forward.
pub(super) fn is_pair_behind(ends: Pair, generation: Generation, common: &Common) -> bool {
    if let Some(holder) = common.find_filtering_end(ends) {
        return common.members.may_all_enforce_older(&[holder], generation, common.now());
    }
    if let Some(is_behind) = judge_lags(ends, generation, common) {
        return is_behind && are_peered(ends, common);
    }
    if let Some(holder) = common.find_sole_enforcer(ends) {
        return common.members.may_all_enforce_older(&[holder], generation, common.now());
    }
    // Version 4 forgot the peering of two revoked nodes without an acknowledgement from either.
    let are_both_revoked =
        || !Gate::RevokedEnds.is_open(ends.iter().any(|&end| common.members[end].is_member()));
    common.members.may_all_enforce_older(&ends, generation, common.now())
        && (are_peered(ends, common) || are_both_revoked())
}

/// Like [`is_pair_behind`], without the instances that are only suspected (R33).
pub(super) fn is_pair_known_behind(ends: Pair, generation: Generation, common: &Common) -> bool {
    let (members, now) = (&common.members, common.now());
    if let Some(holder) = common.find_sole_enforcer(ends) {
        return members.are_all_lagging(&[holder], generation, now);
    }
    judge_lags(ends, generation, common)
        .unwrap_or_else(|| members.are_all_lagging(&ends, generation, now))
        && is_pair_behind(ends, generation, common)
        && !common.peerings.is_only_suspected(ends[0], ends[1], members, now)
}

/// Returns whether both `ends` are before `generation`, if that follows without reading a node.
fn judge_lags(ends: Pair, generation: Generation, common: &Common) -> Option<bool> {
    match ends.map(|end| common.members.judge_lag(end, generation)) {
        [Some(false), _] | [_, Some(false)] => Some(false),
        [Some(true), Some(true)] => Some(true),
        _ => None,
    }
}

/// Counts a dropped peering too. Both directions of a pair search the same list.
fn are_peered(ends: Pair, common: &Common) -> bool {
    let [first, second] = [ends[0].min(ends[1]), ends[0].max(ends[1])];
    common.peerings.get(first).contains_key(&second)
}

impl PairGroup {
    fn new(removals: Arc<Vec<Removal>>, pairs: Vec<Pair>) -> Self {
        Self { removals, candidate_count: pairs.len(), pairs: Arc::new(pairs) }
    }

    /// Returns groups of at most [`MAX_GROUP_LENGTH`] of `pairs`.
    fn divide(removals: Arc<Vec<Removal>>, pairs: &[Pair], common: &Common) -> Vec<Self> {
        let max_length = common.version.limit_slice(Behavior::SlicedSearches, MAX_GROUP_LENGTH);
        pairs.chunks(max_length).map(|pairs| Self::new(removals.clone(), pairs.to_vec())).collect()
    }

    /// Iterates over the pairs that are behind a removal, and have both ends in `nodes`.
    pub fn iter_open_among(&self, nodes: &NodeBits, common: &Common) -> impl Iterator<Item = Pair> {
        let pairs =
            self.pairs.iter().copied().filter(|it| nodes.contains(it[0]) && nodes.contains(it[1]));
        pairs.filter(|&pair| self.find_first_open(pair, common).is_some())
    }

    pub fn removals(&self) -> &Arc<Vec<Removal>> {
        &self.removals
    }

    /// Iterates over the pairs that are behind a removal, each with the index of the first such.
    pub fn iter_open(&self, common: &Common) -> impl Iterator<Item = (Pair, usize)> {
        self.pairs.iter().filter_map(|&pair| Some((pair, self.find_first_open(pair, common)?)))
    }

    fn find_first_open(&self, pair: Pair, common: &Common) -> Option<usize> {
        let is_open = |removal: &Removal| is_pair_behind(pair, removal.generation, common);
        if is_open(&self.removals[0]) {
            return Some(0);
        }
        let has_any = self.removals.last().is_some_and(is_open);
        has_any.then(|| self.removals.partition_point(|removal| !is_open(removal)))
    }

    /// Drops the removals that no pair is behind, and returns whether any remains. While one pair
    /// stays behind the oldest removal, this reads only that pair. It adds the others to `read_count`.
    fn forget_closed(&mut self, common: &Common, read_count: &mut usize) -> bool {
        let is_open = |&pair: &Pair| is_pair_behind(pair, self.removals[0].generation, common);
        if let Some(index) = self.pairs[..self.candidate_count].iter().rposition(is_open) {
            *read_count += std::mem::replace(&mut self.candidate_count, index + 1) - (index + 1);
            return true;
        }
        *read_count += self.candidate_count + self.pairs.len();
        let (pairs, first_indexes): (Vec<_>, Vec<_>) = self.iter_open(common).unzip();
        let Some(first_index) = first_indexes.into_iter().min() else { return false };
        *self = Self::new(Arc::new(self.removals[first_index..].to_vec()), pairs);
        true
    }
}

impl SilentPairs {
    pub fn groups(&self) -> &[PairGroup] {
        &self.groups
    }

    /// Returns whether a pair was behind a removal from `part` up to generation `last`, at the last
    /// [`Self::forget_closed`].
    pub fn has_removal(&self, part: &PartName, last: Generation) -> bool {
        self.groups.iter().any(|group| {
            let mut removals = group.removals.iter().take_while(|it| it.generation <= last);
            removals.any(|removal| removal.parts.contains(part))
        })
    }

    /// Iterates over the pairs that are behind a removal from one of `parts` up to `last` without any
    /// suspected instance (R33), each with the generation of the newest such removal.
    pub fn iter_lagging_pairs(
        &self,
        last: Generation,
        parts: &[PartName],
        common: &Common,
    ) -> impl Iterator<Item = (Pair, Generation)> {
        self.groups.iter().flat_map(move |PairGroup { removals, pairs, .. }| {
            let newest =
                removals.iter().rfind(|it| it.generation <= last && it.parts.intersects(parts));
            let newest = newest.map(|removal| removal.generation);
            let pairs = newest.into_iter().flat_map(|it| pairs.iter().map(move |&pair| (pair, it)));
            pairs.filter(|&(pair, generation)| is_pair_known_behind(pair, generation, common))
        })
    }

    /// Sets [`Removal::is_complete`] on the removals of state version 5 that list every service.
    pub fn mark_complete_removals(&mut self, common: &Common) {
        for PairGroup { removals, pairs, .. } in &mut self.groups {
            for removal in Arc::make_mut(removals).iter_mut().filter(|it| !it.is_complete) {
                removal.is_complete = removal.is_provably_complete(pairs, common);
            }
        }
    }

    /// Returns these pairs with only the removals from one of `parts`.
    pub fn select_parts(&self, parts: &[PartName]) -> Self {
        let select = |group: &PairGroup| {
            let removals = group.removals.iter().filter(|it| it.parts.intersects(parts));
            let removals = Some(Vec::from_iter(removals.cloned())).filter(|it| !it.is_empty())?;
            let (pairs, candidate_count) = (group.pairs.clone(), group.pairs.len());
            Some(PairGroup { removals: Arc::new(removals), pairs, candidate_count })
        };
        Self { groups: self.groups.iter().filter_map(select).collect() }
    }

    /// Returns those of `rules` that matter to [`Self::subtract_allowed`]. Fewer rules leave fewer classes.
    pub fn select_restoring_rules(&self, rules: &RuleSet, common: &Common) -> RuleSet {
        // The rules decide the classes, and so the stored order of the pairs.
        if !common.version.supports(Behavior::SlicedSearches) {
            return rules.clone();
        }
        let removals = self.groups.iter().flat_map(|group| group.removals.iter());
        select_rules_of_services(
            rules,
            removals.flat_map(|it| it.services.iter().copied()).collect(),
        )
    }

    /// Returns whether one of `rules` has a service that some pair has lost.
    pub fn has_service_of(&self, rules: &[Rule]) -> bool {
        let removals = self.groups.iter().flat_map(|group| group.removals.iter());
        let lost = Vec::from_iter(removals.flat_map(|removal| removal.services.iter().copied()));
        let offered = rules.iter().map(|rule| rule.service).collect();
        !lost.is_empty()
            && subtract_services(lost.clone(), offered) != subtract_services(lost, Vec::new())
    }

    /// Returns these pairs without the services that `lookup` allows on them. A change that denies
    /// such a service again finds the pair by its own search.
    pub fn subtract_allowed(&self, mut lookup: ServiceLookup<'_>, common: &Common) -> Self {
        let mut pairs_by_removals: BTreeMap<Vec<Removal>, Vec<Pair>> = BTreeMap::new();
        for group in &self.groups {
            let mut pairs_by_classes: BTreeMap<_, Vec<Pair>> = BTreeMap::new();
            for (pair, _) in group.iter_open(common) {
                pairs_by_classes.entry(lookup.classify(pair)).or_default().push(pair);
            }
            for mut pairs in pairs_by_classes.into_values() {
                let allowed = lookup.list_services(pairs[0]);
                let removals = group.removals.iter().filter_map(|it| it.subtract_allowed(allowed));
                pairs_by_removals.entry(removals.collect()).or_default().append(&mut pairs);
            }
        }
        pairs_by_removals.remove(&Vec::new());
        let to_groups =
            |(removals, pairs): (_, Vec<_>)| PairGroup::divide(Arc::new(removals), &pairs, common);
        Self { groups: pairs_by_removals.into_iter().flat_map(to_groups).collect() }
    }

    /// Appends to the history of each pair in `flows`. Their removals are from `generation` or later, and
    /// only earlier slices of the same search have stored any such.
    pub fn insert(
        &mut self,
        generation: Generation,
        flows: &[(Pair, &[Removal])],
        common: &Common,
    ) {
        if flows.is_empty() {
            return;
        }
        let list_open = |group: &PairGroup| Vec::from_iter(group.iter_open(common).map(|it| it.0));
        let sources = NodeBits::from_iter(flows.iter().map(|([source, _], _)| *source));
        let pairs = std::cell::LazyCell::new(|| HashSet::from_iter(flows.iter().map(|it| it.0)));
        // The earlier slices of this search have other pairs.
        let is_affected = |group: &mut PairGroup| {
            !common.version.supports(Behavior::SlicedSearches)
                || group.removals.last().is_some_and(|it| it.generation < generation)
                    && group.pairs.iter().any(|it| sources.contains(it[0]) && pairs.contains(it))
        };
        let previous_groups = self.groups.extract_if(.., is_affected);
        let mut previous_groups =
            Vec::from_iter(previous_groups.map(|it| (list_open(&it), it.removals)));
        // Otherwise each search whose slices end at other pairs would add groups.
        if common.version.supports(Behavior::SlicedSearches) {
            previous_groups.sort_by(|first, second| first.1.cmp(&second.1));
            previous_groups.dedup_by(|(pairs, removals), (kept_pairs, kept_removals)| {
                (removals == kept_removals).then(|| kept_pairs.append(pairs)).is_some()
            });
        }
        let known_pairs = previous_groups.iter().flat_map(|(pairs, _)| pairs);
        let mut additions = HashMap::from_iter(known_pairs.map(|&pair| (pair, &[][..])));
        let mut new_pairs = Vec::new();
        for &(pair, added) in flows {
            match additions.get_mut(&pair) {
                Some(known_addition) => *known_addition = added,
                None => new_pairs.push((pair, added)),
            }
        }
        for (pairs, removals) in &previous_groups {
            self.append_groups(removals, pairs.iter().map(|&it| (it, additions[&it])), common);
        }
        self.append_groups(&Arc::default(), new_pairs.into_iter(), common);
    }

    /// Groups `pairs`, which have the history `removals`, by the removals that each adds to it.
    fn append_groups<'a>(
        &mut self,
        removals: &Arc<Vec<Removal>>,
        pairs: impl Iterator<Item = (Pair, &'a [Removal])>,
        common: &Common,
    ) {
        // Pairs of one class share a list, so most of them need no comparison of its elements.
        let (mut parts, mut indexes_by_value) = (Vec::<Vec<Pair>>::new(), BTreeMap::new());
        let mut indexes_by_address = HashMap::default();
        for (pair, added) in pairs {
            let index = *indexes_by_address.entry(std::ptr::from_ref(added)).or_insert_with(|| {
                *indexes_by_value.entry(added).or_insert_with(|| {
                    parts.push(Vec::new());
                    parts.len() - 1
                })
            });
            parts[index].push(pair);
        }
        self.groups.extend(indexes_by_value.into_iter().flat_map(|(added, index)| {
            let mut removals = removals.clone();
            if !added.is_empty() {
                Arc::make_mut(&mut removals).extend_from_slice(added);
            }
            PairGroup::divide(removals, &parts[index], common)
        }));
    }

    /// Returns whether it has read every group.
    pub fn forget_closed(&mut self, common: &Common) -> bool {
        let max_count = common.version.limit_slice(Behavior::SlicedSearches, MAX_FORGOTTEN_COUNT);
        let (mut read_count, mut is_finished) = (0, true);
        self.groups.retain_mut(|group| {
            is_finished &= read_count < max_count;
            !is_finished || group.forget_closed(common, &mut read_count)
        });
        is_finished
    }
}
