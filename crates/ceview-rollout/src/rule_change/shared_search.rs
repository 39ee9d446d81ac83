//! Searches several rule changes in one pass over the lagging pairs (R8, R23).
//!
//! Changes can start faster than a sliced search ends. A slice therefore divides its pairs into classes
//! that none of the waiting changes tells apart, and judges one pair of each class under each change.

use ceview_model::{Generation, NodeId, RuleSet};
use foldhash::HashMap;
use roaring::RoaringBitmap;

use super::barriers::LimitLookup;
use super::lagging_pairs::{PairSearch, build_audience_mask};
use super::open_flows::{compare_verdicts, is_spreading, iter_retagged, select_contested_rules};
use super::service_lookup::ServiceLookup;
use super::silent_pairs::{Pair, Removal, RemovedServices};
use super::{Exposure, RuleChange, RuleChanges};
use crate::Behavior;
use crate::common::Common;
use crate::node_bits::NodeBits;

/// Each change of a search has one bit in a mask.
const MAX_CHANGE_COUNT: usize = u64::BITS as usize;
/// Each slice compares the rule sets of all its changes, which have at most this many rules in all.
const MAX_RULE_COUNT: usize = 200_000;
/// About the number of pairs that a slice of a single change judges.
const MAX_VERDICT_COUNT: u32 = 4096;

/// What one slice of a search has found.
#[derive(Default)]
pub(super) struct SliceRemovals {
    /// Each pair with the index of its class.
    pairs: Vec<(Pair, usize)>,
    /// For each class, oldest first.
    removals: Vec<Vec<Removal>>,
}

impl SliceRemovals {
    /// `flows` are those that `generation` removed.
    pub fn from_flows(generation: Generation, flows: Vec<(Pair, RemovedServices)>) -> Self {
        let (mut slice, mut classes) = (Self::default(), HashMap::default());
        for (pair, removed) in &flows {
            let key = (removed.services.as_ptr(), removed.is_complete, removed.parts.as_ptr());
            let class = *classes.entry(key).or_insert_with(|| {
                slice.removals.push(vec![Removal::new(generation, removed.clone())]);
                slice.removals.len() - 1
            });
            slice.pairs.push((*pair, class));
        }
        slice
    }

    /// Lists the pairs that have a removal.
    pub fn list_flows(&self) -> Vec<(Pair, &[Removal])> {
        let flows = self.pairs.iter().map(|&(pair, class)| (pair, &self.removals[class][..]));
        flows.filter(|(_, removals)| !removals.is_empty()).collect()
    }
}

/// The pairs of a slice, in classes that have the same verdict under each change.
struct PairClasses<'a> {
    /// Each pair with the index of its class.
    pairs: Vec<(Pair, usize)>,
    /// For each class, its first pair and a bit for each change that can have removed a flow from it.
    representatives: Vec<(Pair, u64)>,
    limits: LimitLookup<'a>,
}

/// Returns the number of previous rules of `change`, if its verdicts depend on nothing but its rules.
fn count_shareable_rules(change: &RuleChange) -> Option<usize> {
    let Exposure::Unknown {
        previous_rules,
        previous_identities,
        previous_part_rules,
        closed_destinations,
        ..
    } = &change.exposure
    else {
        return None;
    };
    (previous_identities.is_empty()
        && previous_part_rules.is_empty()
        && closed_destinations.is_empty())
    .then(|| previous_rules.as_slice().len())
}

impl RuleChanges {
    /// Returns how many of the unsearched changes at `indexes` share the next search. The first
    /// `due_count` may start one.
    pub(super) fn count_shared_changes(
        &self,
        indexes: &[usize],
        due_count: usize,
        common: &Common,
    ) -> usize {
        let changes = indexes.iter().map(|&index| &self.open[index]);
        let started_count = changes.clone().take_while(|it| it.get_search().is_some()).count();
        if started_count > 0 || !common.version.supports(Behavior::SlicedSearches) {
            return started_count.max(1);
        }
        let mut total_rule_count = 0;
        let shared = changes.take(due_count.min(MAX_CHANGE_COUNT)).take_while(|change| {
            count_shareable_rules(change).is_some_and(|rule_count| {
                total_rule_count += rule_count;
                total_rule_count <= MAX_RULE_COUNT && !is_spreading(change, common)
            })
        });
        shared.count().max(1)
    }

    /// Continues the search of the changes at `indexes` until `budget` is spent. Also returns its rest.
    pub(super) fn search_shared_slice(
        &self,
        indexes: &[usize],
        common: &Common,
        current_rules: &RuleSet,
        budget: &mut usize,
    ) -> (SliceRemovals, Option<PairSearch>) {
        let generations = Vec::from_iter(indexes.iter().map(|&index| self.open[index].generation));
        let rule_sets = Vec::from_iter(indexes.iter().map(|&index| {
            let [previous_rules, rules] = self.open[index].get_rule_sets(current_rules);
            select_contested_rules(previous_rules, rules)
        }));
        let all_rules = rule_sets.iter().flatten().flat_map(RuleSet::as_slice);
        let all_rules = RuleSet::from_iter(all_rules.cloned());
        let retagged = NodeBits::from_iter(iter_retagged(&self.open[indexes[0]..]));
        let start = self.resume_search(indexes, common, current_rules);
        let take_slice = |mut budget: usize| {
            let mut search = start.clone();
            let (pairs, is_finished) =
                search.take_slice(&generations, common, &|_| true, &mut budget);
            let classes = self.classify_pairs(pairs, &generations, &all_rules, &retagged, common);
            (classes, (!is_finished).then_some(search), budget)
        };
        let (mut classes, mut rest, mut remaining_budget) = take_slice(*budget);
        let verdict_count: u32 = classes.representatives.iter().map(|it| it.1.count_ones()).sum();
        // The pairs have little in common, so each costs as much as in separate searches.
        if *budget < usize::MAX && verdict_count > MAX_VERDICT_COUNT {
            let slice_budget = budget.div_ceil(indexes.len());
            (classes, rest, remaining_budget) = take_slice(slice_budget);
        }
        if *budget < usize::MAX {
            *budget = remaining_budget;
        }
        let PairClasses { pairs, representatives, limits } = classes;
        let mut removals = vec![Vec::new(); representatives.len()];
        for (bit, (&index, rule_sets)) in indexes.iter().zip(&rule_sets).enumerate() {
            let judged = representatives.iter().zip(0..).filter(|(it, _)| it.1 >> bit & 1 == 1);
            let classes_by_pair: HashMap<Pair, usize> =
                judged.map(|(&(pair, _), class)| (pair, class)).collect();
            let directions =
                classes_by_pair.keys().flat_map(|&[from, to]| [[from, to], [to, from]]);
            let directions = Vec::from_iter(std::collections::BTreeSet::from_iter(directions));
            let mut flows =
                compare_verdicts(directions, &self.open[index..], rule_sets.each_ref(), common);
            limits.restrict_flows(&mut flows);
            for (pair, removed) in flows {
                if let Some(&class) = classes_by_pair.get(&pair) {
                    removals[class].push(Removal::new(generations[bit], removed));
                }
            }
        }
        (SliceRemovals { pairs, removals }, rest)
    }

    /// `rules` has every rule that matters to one of `generations`. A later change has `retagged` nodes,
    /// so their current tags say nothing.
    fn classify_pairs(
        &self,
        pairs: Vec<Pair>,
        generations: &[Generation],
        rules: &RuleSet,
        retagged: &NodeBits,
        common: &Common,
    ) -> PairClasses<'_> {
        let pending: Vec<&RoaringBitmap> =
            generations.iter().map(|&it| common.generations.get_pending(it)).collect();
        let mut masks_by_node = HashMap::default();
        let mut get_node_mask = |node_id: NodeId| {
            *masks_by_node
                .entry(node_id)
                .or_insert_with(|| build_audience_mask(node_id, generations, &pending, common))
        };
        let limits = self.barriers.find_limits(&pairs, common);
        let mut lookup = ServiceLookup::new(rules, &[], common);
        let (mut classes, mut representatives) = (HashMap::default(), Vec::new());
        let classify_pair = |pair: Pair| {
            let mask = match common.find_sole_enforcer(pair) {
                Some(holder) => get_node_mask(holder),
                None => {
                    let created =
                        common.peerings.get(pair[0].min(pair[1])).get(&pair[0].max(pair[1]));
                    let created = created.map_or(Generation(0), |peering| peering.created);
                    let earlier_count = generations.partition_point(|&it| it <= created) as u32;
                    let later = u64::MAX.checked_shl(earlier_count).unwrap_or(0);
                    get_node_mask(pair[0]) & get_node_mask(pair[1]) & later
                }
            };
            let own_key = pair.iter().any(|&end| retagged.contains(end)).then_some(pair);
            let key = (lookup.classify(pair), mask, limits.classify(pair), own_key);
            let class = *classes.entry(key).or_insert_with(|| {
                representatives.push((pair, mask));
                representatives.len() - 1
            });
            (pair, class)
        };
        PairClasses {
            pairs: pairs.into_iter().map(classify_pair).collect(),
            representatives,
            limits,
        }
    }
}
