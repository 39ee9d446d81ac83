//! Finds the traffic that a rule change removed and that can still flow (R8).

use std::sync::Arc;
use std::time::Duration;

use ceview_model::{NodeId, RuleSet, Selector, Subject};
use foldhash::{HashMap, HashSet};
use roaring::RoaringBitmap;

use super::lagging_pairs::{MAX_SLICE_COST, PairSearch};
use super::service_lookup::{ServiceLookup, select_rules_of_services};
use super::shared_search::SliceRemovals;
use super::silent_pairs::{Pair, RemovedServices};
use super::{Exposure, RuleChange, RuleChanges};
use crate::classes::{
    Classifier, MAX_LISTED_COUNT, Relations, ServiceSets, SetIds, select_rules_among,
};
use crate::common::Common;
use crate::membership::Members;
use crate::node_bits::NodeBits;
use crate::node_map::{collect_sorted, iter_ids};
use crate::parts::PartSet;
use crate::waves::has_single_node_waves;
use crate::{Behavior, Gate, PartName};

/// How long the search waits for live nodes, whose acks each shorten it.
const SEARCH_DELAY: Duration = Duration::from_millis(500);
/// It waits up to `step_timeout` while this many live nodes, and one in `SPREADING_RATIO`, lack the change.
const MIN_SPREADING_COUNT: u64 = 8192;
const SPREADING_RATIO: u64 = 8;
/// The pause after a slice of a search, in which the acknowledgements that shorten it are applied.
const SLICE_INTERVAL: Duration = Duration::from_millis(10);
/// For up to this many nodes and more rules than this, it pays to drop the rules of other nodes first.
const MAX_NARROWED_COUNT: u64 = 8192;
const MAX_UNNARROWED_RULE_COUNT: usize = 32;
/// Each change that waits for its search holds two rule sets.
const MAX_UNSEARCHED_COUNT: usize = 4;
/// If a pair loses more port ranges than this, no later change counts as allowing them again.
const MAX_STORED_RANGE_COUNT: usize = 256;

/// Returns whether so many live nodes are about to acknowledge `change` that a search would list much of
/// the mesh's peerings, and delay those acknowledgements (R23).
pub(super) fn is_spreading(change: &RuleChange, common: &Common) -> bool {
    let (pending, members) = (common.generations.get_pending(change.generation), &common.members);
    common.version.supports(Behavior::CohortTimers)
        && common.now() < change.started_at + common.settings.step_timeout
        && pending.intersection_len(members.reachable())
            > MIN_SPREADING_COUNT.max(members.active().len() / SPREADING_RATIO)
}

impl RuleChanges {
    /// Searches the changes for which more acknowledgements would not shorten the search much.
    /// It also searches those of `urgent_parts`, for which a queue waits. `rules` are the current ones.
    pub fn search_due_changes(
        &mut self,
        urgent_parts: &[PartName],
        common: &Common,
        rules: &RuleSet,
    ) {
        let urgent =
            self.iter().filter(|it| !it.is_searched() && it.parts.intersects(urgent_parts));
        let last_urgent = urgent.last().map(|change| change.generation);
        let mut remaining_count = self.iter().filter(|it| !it.is_searched()).count();
        let oldest = self.iter().find(|change| !change.is_searched());
        let budget = common.version.limit_slice(Behavior::SlicedSearches, MAX_SLICE_COST);
        if self.next_slice_at.is_some_and(|time| common.now() < time) {
            return;
        }
        let mut is_resuming = self.next_slice_at.is_some();
        if last_urgent.is_none()
            && !is_resuming
            && remaining_count <= MAX_UNSEARCHED_COUNT
            && oldest.is_some_and(|it| is_spreading(it, common))
        {
            return;
        }
        self.search_while(common, rules, budget, |change| {
            remaining_count -= 1;
            std::mem::take(&mut is_resuming)
                || Some(change.generation) <= last_urgent
                || remaining_count >= MAX_UNSEARCHED_COUNT
                || common.is_enforced(change.generation)
                || common.now() >= change.started_at + SEARCH_DELAY
        });
    }

    /// Searches every change. Call before a target address changes or a node is revoked.
    pub fn search_open_flows(&mut self, common: &Common, rules: &RuleSet) {
        self.search_while(common, rules, usize::MAX, |_| true);
    }

    /// Searches in saved order, because a search reads the previous identities of later changes.
    fn search_while(
        &mut self,
        common: &Common,
        rules: &RuleSet,
        mut budget: usize,
        mut is_due: impl FnMut(&RuleChange) -> bool,
    ) {
        let unsearched = (0..self.open.len()).filter(|&index| !self.open[index].is_searched());
        let unsearched = Vec::from_iter(unsearched);
        let mut due_count = unsearched.iter().take_while(|&&it| is_due(&self.open[it])).count();
        let (mut remaining, mut has_allowed_flows) = (&unsearched[..], false);
        while due_count > 0 {
            let indexes;
            (indexes, remaining) =
                remaining.split_at(self.count_shared_changes(remaining, due_count, common));
            due_count = due_count.saturating_sub(indexes.len());
            let (removals, rest) = match *indexes {
                [index] => {
                    let (flows, rest) =
                        self.search_slice(index, common, rules, &|_| true, &mut budget);
                    (SliceRemovals::from_flows(self.open[index].generation, flows), rest)
                }
                _ => self.search_shared_slice(indexes, common, rules, &mut budget),
            };
            let flows = removals.list_flows();
            self.silent_pairs.insert(self.open[indexes[0]].generation, &flows, common);
            let has_flows = self.next_slice_at.take().is_some() || !flows.is_empty();
            let is_sliced = common.version.supports(Behavior::SlicedSearches);
            if has_flows && is_sliced {
                self.reviews.clear();
            }
            if let Some(rest) = rest.map(Arc::new) {
                for &index in indexes {
                    if let Exposure::Unknown { search, .. } = &mut self.open[index].exposure {
                        *search = Some(rest.clone());
                    }
                }
                // The clock of the model check advances only at its ticks.
                let interval =
                    if has_single_node_waves() { Duration::ZERO } else { SLICE_INTERVAL };
                self.next_slice_at = Some(common.now() + interval);
                break;
            }
            let mut later_rules = None;
            for &index in indexes {
                let exposure = std::mem::replace(
                    &mut self.open[index].exposure,
                    Exposure::Flows(Arc::default()),
                );
                if has_flows && let Exposure::Unknown { rules: Some(replaced), .. } = exposure {
                    later_rules.get_or_insert(Vec::new()).extend(replaced.diff(rules).added);
                }
            }
            has_allowed_flows |= later_rules.is_some_and(|later_rules| {
                !is_sliced
                    || iter_retagged(&self.open[indexes[0]..]).next().is_some()
                    || self.silent_pairs.has_service_of(&later_rules)
            });
        }
        if has_allowed_flows {
            self.forget_allowed_flows(rules, common);
        }
    }

    /// Returns whether the next entries continue a search, or forget closed pairs.
    pub fn has_unfinished_slices(&self) -> bool {
        self.next_slice_at.is_some() || self.has_closed_pairs
    }

    /// Lets later rules allow again what was removed at state version 5. `rules` are the current ones.
    pub fn upgrade_removals(&mut self, rules: &RuleSet, common: &Common) {
        self.silent_pairs.mark_complete_removals(common);
        self.reviews.clear();
        self.forget_allowed_flows(rules, common);
    }

    /// Forgets the removed flows that the current `rules` allow again.
    pub(super) fn forget_allowed_flows(&mut self, rules: &RuleSet, common: &Common) {
        if common.version.supports(Behavior::ExactRemovedFlows)
            && !self.silent_pairs.groups().is_empty()
        {
            let rules = self.silent_pairs.select_restoring_rules(rules, common);
            let lookup = ServiceLookup::new(&rules, &[], common);
            let remaining = self.silent_pairs.subtract_allowed(lookup, common);
            if remaining != self.silent_pairs {
                self.reviews.clear();
            }
            self.silent_pairs = remaining;
        }
    }

    /// Like [`Self::has_unfinished_slices`], without a search that waits for acknowledgements.
    pub fn needs_next_entry(&self, common: &Common) -> bool {
        let oldest = || self.iter().find(|change| !change.is_searched());
        self.has_closed_pairs
            || self.next_slice_at.is_some() && oldest().is_some_and(|it| !is_spreading(it, common))
    }

    pub fn forget_closed_flows(&mut self, common: &Common) {
        let had_closed_pairs = self.has_closed_pairs;
        self.has_closed_pairs = !self.silent_pairs.forget_closed(common);
        if had_closed_pairs {
            self.reviews.clear();
        }
    }

    /// Lists the open flows of the change at `index` that are not in `silent_pairs`, among the nodes
    /// that `is_included` accepts.
    pub(super) fn list_unshared_flows(
        &self,
        index: usize,
        common: &Common,
        current_rules: &RuleSet,
        is_included: &dyn Fn(NodeId) -> bool,
    ) -> Vec<(Pair, RemovedServices)> {
        self.search_slice(index, common, current_rules, is_included, &mut { usize::MAX }).0
    }

    /// Like [`Self::list_unshared_flows`], until `budget` is spent. Also returns the rest of the search.
    fn search_slice(
        &self,
        index: usize,
        common: &Common,
        current_rules: &RuleSet,
        is_included: &dyn Fn(NodeId) -> bool,
        budget: &mut usize,
    ) -> (Vec<(Pair, RemovedServices)>, Option<PairSearch>) {
        let (changes, RuleChange { generation, exposure, .. }) =
            (&self.open[index..], &self.open[index]);
        let Exposure::Unknown { previous_part_rules, closed_destinations, .. } = exposure else {
            return (Vec::new(), None);
        };
        let rule_sets = changes[0].get_rule_sets(current_rules);
        let mut search = self.resume_search(&[index], common, current_rules);
        if *budget < usize::MAX
            && is_spreading(&changes[0], common)
            && search.exceeds_slice(*generation, common)
        {
            return (Vec::new(), Some(search));
        }
        let (pairs, is_finished) = search.take_slice(&[*generation], common, is_included, budget);
        let mut flows = compare_verdicts(pairs, changes, rule_sets, common);
        flows.retain(|([_, destination], _)| !closed_destinations.contains(destination.0));
        self.barriers.restrict_flows(&mut flows, common);
        if !previous_part_rules.is_empty() {
            assign_parts(&mut flows, changes, previous_part_rules, rule_sets[1], common);
        }
        (flows, (!is_finished).then_some(search))
    }

    /// Returns the stored search of the changes at `indexes`, or a new one.
    pub(super) fn resume_search(
        &self,
        indexes: &[usize],
        common: &Common,
        current_rules: &RuleSet,
    ) -> PairSearch {
        self.open[indexes[0]].get_search().cloned().unwrap_or_else(|| {
            let cover = indexes.iter().try_fold(RoaringBitmap::new(), |cover, &index| {
                let rule_sets = self.open[index].get_rule_sets(current_rules);
                Some(cover | find_cover(&self.open[index..], rule_sets, &common.members)?)
            });
            let generations = Vec::from_iter(indexes.iter().map(|&it| self.open[it].generation));
            PairSearch::new(cover, &generations, common)
        })
    }
}

/// Narrows the parts of each of `flows`, which the first of `changes` removed, to those that allowed it.
fn assign_parts(
    flows: &mut [(Pair, RemovedServices)],
    changes: &[RuleChange],
    previous_part_rules: &[Arc<RuleSet>],
    rules: &RuleSet,
    common: &Common,
) {
    let pairs = flows
        .iter()
        .flat_map(|&([source, destination], _)| [[source, destination], [destination, source]]);
    let pairs = Vec::from_iter(std::collections::BTreeSet::from_iter(pairs));
    let mut parts_by_pair: HashMap<Pair, Vec<&PartName>> = HashMap::default();
    for (part, previous_rules) in changes[0].parts.iter().zip(previous_part_rules) {
        for (pair, _) in compare_verdicts(pairs.clone(), changes, [previous_rules, rules], common) {
            parts_by_pair.entry(pair).or_default().push(part);
        }
    }
    let mut sets = HashMap::default();
    for (pair, removed) in flows {
        let Some(parts) = parts_by_pair.get(pair) else { continue };
        let build_set = || PartSet::from_iter(parts.iter().copied().cloned());
        removed.parts = sets.entry(parts).or_insert_with(build_set).clone();
    }
}

pub(super) fn iter_retagged(changes: &[RuleChange]) -> impl Iterator<Item = NodeId> {
    changes.iter().filter_map(RuleChange::get_previous_identities).flat_map(|it| it.keys().copied())
}

/// Returns nodes of which each pair that lost traffic to the first of `changes` has one: the
/// smaller side of each removed rule, and the retagged nodes. `None` stands for all nodes.
fn find_cover(
    changes: &[RuleChange],
    [previous_rules, rules]: [&RuleSet; 2],
    members: &Members,
) -> Option<RoaringBitmap> {
    let mut cover = RoaringBitmap::from_iter(iter_retagged(changes).map(|node_id| node_id.0));
    let removed = previous_rules.diff(rules).removed;
    let mut selectors = HashSet::default();
    for rule in &removed {
        let sides = [&rule.source, &rule.destination].into_iter().filter_map(|side| match side {
            Selector::Tag(tag) => Some((side, members.get_tagged(tag))),
            Selector::Site(site) => Some((side, members.get_site_nodes(site))),
            _ => None,
        });
        let (selector, nodes) = sides.min_by_key(|(_, nodes)| nodes.len())?;
        if selectors.insert(selector) {
            cover |= nodes;
        }
    }
    Some(cover)
}

/// Returns the rules that only `previous` has, and those of `current` that share a port with one. Between
/// nodes that keep their tags, the two remove the same services as the whole sets.
pub(super) fn select_contested_rules(previous: &RuleSet, current: &RuleSet) -> [RuleSet; 2] {
    let removed = previous.diff(current).removed;
    let contested =
        select_rules_of_services(current, removed.iter().map(|rule| rule.service).collect());
    [removed.into(), contested]
}

fn is_same(previous: Subject<'_>, current: Subject<'_>) -> bool {
    std::ptr::eq(previous.identity, current.identity)
}

/// Lists what the first of `changes` removed from `pairs`, which has both directions of each. The others
/// are the later changes.
pub(super) fn compare_verdicts(
    pairs: Vec<[NodeId; 2]>,
    changes: &[RuleChange],
    [previous_rules, rules]: [&RuleSet; 2],
    common: &Common,
) -> Vec<(Pair, RemovedServices)> {
    if pairs.is_empty() {
        return Vec::new();
    }
    let get_subjects = |node_id: NodeId| {
        let current = common.members[node_id].record.as_subject();
        [changes, &changes[1..]].map(|changes| {
            let retagged =
                changes.iter().find_map(|it| it.get_previous_identities()?.get(&node_id));
            Subject { identity: retagged.map_or(current.identity, Arc::as_ref), ..current }
        })
    };
    let ends = NodeBits::from_iter(pairs.iter().map(|&[source, _]| source));
    let has_retags = changes[0].get_previous_identities().is_some_and(|it| !it.is_empty());
    let contested = (!has_retags && common.version.supports(Behavior::SlicedSearches))
        .then(|| select_contested_rules(previous_rules, rules));
    let rule_sets = contested.as_ref().map_or([previous_rules, rules], <[_; 2]>::each_ref);
    let end_set = collect_sorted(ends.iter().map(|end| end.0));
    let is_narrowed = end_set.len() <= MAX_NARROWED_COUNT
        && rule_sets.iter().any(|rules| rules.as_slice().len() > MAX_UNNARROWED_RULE_COUNT);
    let narrowed = is_narrowed.then(|| {
        let subjects = ends.iter().map(get_subjects).flat_map(|[previous, current]| {
            [previous].into_iter().chain((!is_same(previous, current)).then_some(current))
        });
        select_rules_among(rule_sets, Vec::from_iter(subjects).into_iter())
    });
    let [previous_rules, rules] = narrowed.as_ref().map_or(rule_sets, <[_; 2]>::each_ref);
    let mut classifier = Classifier::new(previous_rules.as_slice().iter().chain(rules.as_slice()));
    let (mut classes, ranks) = (vec![[0; 2]; end_set.len() as usize], ends.into_ranks());
    let get_rank = |end| ranks.find_rank(end).expect("each end is a source") as usize;
    // The indexes of the members have the current attributes of the active nodes.
    let mut indexed =
        if is_narrowed { RoaringBitmap::new() } else { &end_set & common.members.active() };
    indexed -= RoaringBitmap::from_iter(iter_retagged(changes).map(|node_id| node_id.0));
    let others = end_set - &indexed;
    if !indexed.is_empty() {
        for (nodes, class) in classifier.group_by_class(indexed, &common.members).iter().zip(0..) {
            iter_ids(nodes).for_each(|end| classes[get_rank(end)] = [class; 2]);
        }
    }
    for end in iter_ids(&others) {
        classes[get_rank(end)] = match get_subjects(end) {
            [previous, current] if is_same(previous, current) => [classifier.classify(current); 2],
            subjects => subjects.map(|subject| classifier.classify(subject)),
        };
    }
    let mut sites = SiteNumbers::default();
    if !Gate::SiteMoves.is_open(!classifier.compares_sites()) {
        let sources = pairs.chunk_by(|first, second| first[0] == second[0]).map(|run| run[0][0]);
        sites = SiteNumbers::new(
            common.members.get_next_id().0 as usize,
            sources.map(|id| (id, get_subjects(id))),
        );
    }
    let mut sets = ServiceSets::default();
    let relations = [previous_rules, rules]
        .map(|rules| Relations::new(&classifier, rules, |group| sets.intern_services(group)));
    let mut removed_by_sets = HashMap::default();
    let mut list_removed = |from: [u32; 2], to: [u32; 2], shares_site: [bool; 2]| {
        let ids = [0, 1].map(|side| {
            let mut ids = SetIds::from_iter(relations[side].iter_between(
                &classifier,
                from[side],
                to[side],
                shares_site[side],
            ));
            ids.sort_unstable();
            ids.dedup();
            ids
        });
        let services = removed_by_sets.entry(ids).or_insert_with_key(|[previous, current]| {
            let is_exact = common.version.supports(Behavior::ExactRemovedFlows);
            let max_count = if is_exact { MAX_STORED_RANGE_COUNT } else { MAX_LISTED_COUNT };
            let (services, is_complete) = sets.list_removed(previous, current, max_count);
            RemovedServices {
                services: services.into(),
                is_complete: is_exact && is_complete,
                parts: changes[0].parts.clone(),
            }
        });
        services.clone()
    };
    let mut removed_by_classes: HashMap<_, RemovedServices> = HashMap::default();
    let to_flow = |pair: Pair| {
        let [from, to] = pair.map(|end| classes[get_rank(end)]);
        let shares_site = sites.compare_sites(pair);
        let removed = removed_by_classes
            .entry((from, to, shares_site))
            .or_insert_with(|| list_removed(from, to, shares_site));
        (!removed.services.is_empty()).then(|| (pair, removed.clone()))
    };
    pairs.into_iter().filter_map(to_flow).collect()
}

/// By node ID: a number for its site before and after a change, or 0 for no site.
#[derive(Default)]
struct SiteNumbers(Vec<[u32; 2]>);

impl SiteNumbers {
    fn new<'a>(id_count: usize, nodes: impl Iterator<Item = (NodeId, [Subject<'a>; 2])>) -> Self {
        let (mut by_node, mut by_site) = (vec![[0; 2]; id_count], HashMap::default());
        for (node_id, subjects) in nodes {
            by_node[node_id.0 as usize] = subjects.map(|subject| {
                let next_number = by_site.len() as u32 + 1;
                let site = subject.identity.site.as_ref();
                site.map_or(0, |site| *by_site.entry(site).or_insert(next_number))
            });
        }
        Self(by_node)
    }

    /// Returns whether `pair` shares a site before and after the change.
    fn compare_sites(&self, pair: Pair) -> [bool; 2] {
        let [from, to] = pair.map(|end| self.0.get(end.0 as usize).copied().unwrap_or_default());
        [0, 1].map(|side| from[side] != 0 && from[side] == to[side])
    }
}
