//! Stores the pairs of nodes on which removed traffic can still pass (R8, R9).
//!
//! An isolated site stays behind every change of a day. Each of its pairs is therefore stored once,
//! and pairs that lost the same services in the same generations share one list of those.

use std::collections::BTreeMap;
use std::sync::Arc;

use ceview_model::{Generation, NodeId, Rule, Service, subtract_services};
use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use super::service_lookup::ServiceLookup;
use crate::common::Common;
use crate::parts::PartSet;
use crate::{Gate, PartName};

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
    if let Some(holder) = find_sole_enforcer(ends, common) {
        return common.members.may_all_enforce_older(&[holder], generation, common.now());
    }
    // Version 4 forgot the peering of two revoked nodes without an acknowledgement from either.
    let are_both_revoked =
        || !Gate::RevokedEnds.is_open(ends.iter().any(|&end| common.members[end].is_member()));
    common.members.may_all_enforce_older(&ends, generation, common.now())
        && (common.peerings.get(ends[0]).contains_key(&ends[1]) || are_both_revoked())
}

/// Like [`is_pair_behind`], without the instances that are only suspected (R33).
pub(super) fn is_pair_known_behind(ends: Pair, generation: Generation, common: &Common) -> bool {
    let (members, now) = (&common.members, common.now());
    if let Some(holder) = find_sole_enforcer(ends, common) {
        return members.are_all_lagging(&[holder], generation, now);
    }
    members.are_all_lagging(&ends, generation, now)
        && is_pair_behind(ends, generation, common)
        && !common.peerings.is_only_suspected(ends[0], ends[1], members, now)
}

/// Returns the other end, if one of `ends` is an unenrolled machine of an old mesh (R35).
fn find_sole_enforcer(ends: Pair, common: &Common) -> Option<NodeId> {
    ends.iter().position(|&end| common.is_unenrolled(end)).map(|index| ends[1 - index])
}

impl PairGroup {
    fn new(removals: Arc<Vec<Removal>>, pairs: Vec<Pair>) -> Self {
        Self { removals, candidate_count: pairs.len(), pairs: Arc::new(pairs) }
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
    /// stays behind the oldest removal, this reads only that pair.
    fn forget_closed(&mut self, common: &Common) -> bool {
        let is_open = |&pair: &Pair| is_pair_behind(pair, self.removals[0].generation, common);
        if let Some(index) = self.pairs[..self.candidate_count].iter().rposition(is_open) {
            self.candidate_count = index + 1;
            return true;
        }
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
        let to_group = |(removals, pairs)| PairGroup::new(Arc::new(removals), pairs);
        Self { groups: pairs_by_removals.into_iter().map(to_group).collect() }
    }

    /// Records that `generation`, which is newer than every stored one, removed `flows`.
    pub fn insert(
        &mut self,
        generation: Generation,
        flows: &[(Pair, RemovedServices)],
        common: &Common,
    ) {
        if flows.is_empty() {
            return;
        }
        let list_open = |group: &PairGroup| Vec::from_iter(group.iter_open(common).map(|it| it.0));
        let previous_groups = std::mem::take(&mut self.groups).into_iter();
        let previous_groups =
            Vec::from_iter(previous_groups.map(|it| (list_open(&it), it.removals)));
        let known_pairs = previous_groups.iter().flat_map(|(pairs, _)| pairs);
        let mut services_by_pair = HashMap::from_iter(known_pairs.map(|&pair| (pair, None)));
        let mut new_pairs = Vec::new();
        for (pair, services) in flows.iter().map(|(pair, services)| (*pair, Some(services))) {
            match services_by_pair.get_mut(&pair) {
                Some(known_services) => *known_services = services,
                None => new_pairs.push((pair, services)),
            }
        }
        for (pairs, removals) in &previous_groups {
            let pairs = pairs.iter().map(|&pair| (pair, services_by_pair[&pair]));
            self.append_groups(removals, generation, pairs);
        }
        self.append_groups(&Arc::default(), generation, new_pairs.into_iter());
    }

    /// Groups `pairs`, which have the history `removals`, by what `generation` took from each.
    fn append_groups<'a>(
        &mut self,
        removals: &Arc<Vec<Removal>>,
        generation: Generation,
        pairs: impl Iterator<Item = (Pair, Option<&'a RemovedServices>)>,
    ) {
        let mut parts: BTreeMap<_, Vec<Pair>> = BTreeMap::new();
        pairs.for_each(|(pair, services)| parts.entry(services).or_default().push(pair));
        self.groups.extend(parts.into_iter().map(|(services, pairs)| {
            let mut removals = removals.clone();
            if let Some(services) = services.cloned() {
                Arc::make_mut(&mut removals).push(Removal::new(generation, services));
            }
            PairGroup::new(removals, pairs)
        }));
    }

    pub fn forget_closed(&mut self, common: &Common) {
        self.groups.retain_mut(|group| group.forget_closed(common));
    }
}
