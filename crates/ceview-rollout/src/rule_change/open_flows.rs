//! Finds the traffic that a rule change removed and that can still flow (R8).

use std::sync::Arc;
use std::time::Duration;

use ceview_model::{Generation, LegacyState, NodeId, RuleSet, Selector, Subject};
use foldhash::{HashMap, HashSet};
use roaring::RoaringBitmap;

use super::service_lookup::ServiceLookup;
use super::silent_pairs::{Pair, RemovedServices};
use super::{Exposure, RuleChange, RuleChanges};
use crate::classes::{Classifier, MAX_LISTED_COUNT, Relations, ServiceSets, SetIds};
use crate::common::Common;
use crate::membership::Members;
use crate::node_map::{collect_sorted, iter_ids};
use crate::parts::PartSet;
use crate::{Behavior, Node, PartName};

/// How long the search waits for live nodes, whose acks each shorten it.
const SEARCH_DELAY: Duration = Duration::from_millis(500);
/// It waits up to `step_timeout` while this many live nodes, and one in `SPREADING_RATIO`, lack the change.
const MIN_SPREADING_COUNT: u64 = 8192;
const SPREADING_RATIO: u64 = 8;
/// Each change that waits for its search holds two rule sets.
const MAX_UNSEARCHED_COUNT: usize = 4;
/// If a pair loses more port ranges than this, no later change counts as allowing them again.
const MAX_STORED_RANGE_COUNT: usize = 256;

/// Returns whether `node` has not acknowledged `generation` only because it was empty for it.
fn is_outside_audience(node: &Node, generation: Generation, common: &Common) -> bool {
    node.is_active()
        && (node.snapshot_generation..generation).contains(&common.members.get_acked(node.id()))
        && !common.generations.get_pending(generation).contains(node.id().0)
}

/// Returns whether so many live nodes are about to acknowledge `change` that a search would list much of
/// the mesh's peerings, and delay those acknowledgements (R23).
fn is_spreading(change: &RuleChange, common: &Common) -> bool {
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
        if last_urgent.is_none()
            && remaining_count <= MAX_UNSEARCHED_COUNT
            && oldest.is_some_and(|it| is_spreading(it, common))
        {
            return;
        }
        self.search_while(common, rules, |change| {
            remaining_count -= 1;
            Some(change.generation) <= last_urgent
                || remaining_count >= MAX_UNSEARCHED_COUNT
                || common.is_enforced(change.generation)
                || common.now() >= change.started_at + SEARCH_DELAY
        });
    }

    /// Searches every change. Call before a target address changes or a node is revoked.
    pub fn search_open_flows(&mut self, common: &Common, rules: &RuleSet) {
        self.search_while(common, rules, |_| true);
    }

    /// Searches in saved order, because a search reads the previous identities of later changes.
    fn search_while(
        &mut self,
        common: &Common,
        rules: &RuleSet,
        mut is_due: impl FnMut(&RuleChange) -> bool,
    ) {
        let mut is_replaced = false;
        for index in 0..self.open.len() {
            if self.open[index].is_searched() {
                continue;
            }
            if !is_due(&self.open[index]) {
                break;
            }
            let flows = self.list_unshared_flows(index, common, rules, &|_| true);
            self.silent_pairs.insert(self.open[index].generation, &flows, common);
            let exposure =
                std::mem::replace(&mut self.open[index].exposure, Exposure::Flows(Arc::default()));
            is_replaced |=
                !flows.is_empty() && matches!(exposure, Exposure::Unknown { rules: Some(_), .. });
        }
        if is_replaced {
            self.forget_allowed_flows(rules, common);
        }
    }

    /// Forgets the removed flows that the current `rules` allow again.
    pub(super) fn forget_allowed_flows(&mut self, rules: &RuleSet, common: &Common) {
        if common.version.supports(Behavior::ExactRemovedFlows)
            && !self.silent_pairs.groups().is_empty()
        {
            let lookup = ServiceLookup::new(rules, &[], common);
            let remaining = self.silent_pairs.subtract_allowed(lookup, common);
            if remaining != self.silent_pairs {
                self.reviews.clear();
            }
            self.silent_pairs = remaining;
        }
    }

    pub fn forget_closed_flows(&mut self, common: &Common) {
        self.silent_pairs.forget_closed(common);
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
        let generation = self.open[index].generation;
        match &self.open[index].exposure {
            Exposure::Flows(_) => Vec::new(),
            Exposure::Unknown { previous_rules, rules, previous_part_rules, .. } => {
                let rule_sets = [previous_rules, rules.as_deref().unwrap_or(current_rules)];
                let cover = find_cover(&self.open[index..], rule_sets, &common.members);
                let pairs = list_lagging_pairs(generation, cover, common, is_included);
                let mut flows = compare_verdicts(pairs, &self.open[index..], rule_sets, common);
                self.barriers.restrict_flows(&mut flows, common);
                if !previous_part_rules.is_empty() {
                    assign_parts(
                        &mut flows,
                        &self.open[index..],
                        previous_part_rules,
                        rule_sets[1],
                        common,
                    );
                }
                flows
            }
        }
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

fn iter_retagged(changes: &[RuleChange]) -> impl Iterator<Item = NodeId> {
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
    let mut tags = HashSet::default();
    for rule in &removed {
        let sides = [&rule.source, &rule.destination].into_iter().filter_map(|side| match side {
            Selector::Tag(tag) => Some((tag, members.get_tagged(tag))),
            _ => None,
        });
        let (tag, nodes) = sides.min_by_key(|(_, nodes)| nodes.len())?;
        if tags.insert(tag) {
            cover |= nodes;
        }
    }
    Some(cover)
}

/// Returns a superset of the nodes that may forward under rules from before `generation`.
fn list_lagging_candidates(generation: Generation, common: &Common) -> RoaringBitmap {
    let (members, mut inactive) = (&common.members, RoaringBitmap::new());
    inactive.insert_range(..members.get_next_id().0);
    (inactive - members.active())
        | members.select_resyncing(members.active())
        | members.get_nodes_with_instances()
        | common.generations.get_pending(generation)
}

/// Lists both directions of each peering that has an end in `cover`, and whose ends may both be
/// before `generation`, and of each pair of such a node with an unenrolled machine. The list is sorted.
fn list_lagging_pairs(
    generation: Generation,
    cover: Option<RoaringBitmap>,
    common: &Common,
    is_included: &dyn Fn(NodeId) -> bool,
) -> Vec<[NodeId; 2]> {
    // Removed nodes are included: a peer that has not heard of the removal still trusts them.
    let check_node = |node: &Node| {
        !is_outside_audience(node, generation, common)
            && common.members.may_enforce_older(node.id(), generation, common.now())
            && is_included(node.id())
    };
    let is_lagging = |node_id| common.members.get(node_id).is_some_and(check_node);
    let candidates = list_lagging_candidates(generation, common);
    let cover = cover.map_or_else(|| candidates.clone(), |cover| cover & &candidates);
    let cover = collect_sorted(cover.iter().filter(|&index| is_lagging(NodeId(index))));
    if cover.is_empty() && common.legacy_peers.is_empty() {
        return Vec::new();
    }
    // One pass in ID order costs less than reading the peers of a few hubs.
    let mut flags = vec![false; common.members.get_next_id().0 as usize];
    iter_ids(&candidates).for_each(|node_id| flags[node_id.0 as usize] = is_lagging(node_id));
    let mut pairs = Vec::new();
    for node_id in iter_ids(&cover) {
        for (&peer, peering) in common.peerings.get(node_id).iter() {
            if flags[peer.0 as usize] && { peering.created } < generation {
                pairs.push([node_id, peer]);
                pairs.extend((!cover.contains(peer.0)).then_some([peer, node_id]));
            }
        }
    }
    // An observing node enforces no rules, so its acknowledgement would close nothing.
    let holders = iter_ids(&candidates).take_while(|_| !common.legacy_peers.is_empty());
    for holder in holders.filter(|holder| flags[holder.0 as usize]) {
        if common.members[holder].record.legacy != LegacyState::Observing {
            let machines = common.legacy_peers.iter_machines(holder);
            let machines = machines.filter(|&machine| common.is_unenrolled(machine));
            pairs.extend(machines.flat_map(|machine| [[holder, machine], [machine, holder]]));
        }
    }
    pairs.sort_unstable_by_key(|[source, destination]| {
        u64::from(source.0) << 32 | u64::from(destination.0)
    });
    pairs
}

/// Lists what the first of `changes` removed from `pairs`, which has both directions of each. The others
/// are the later changes.
fn compare_verdicts(
    pairs: Vec<[NodeId; 2]>,
    changes: &[RuleChange],
    [previous_rules, rules]: [&RuleSet; 2],
    common: &Common,
) -> Vec<(Pair, RemovedServices)> {
    if pairs.is_empty() {
        return Vec::new();
    }
    let mut classifier = Classifier::new(previous_rules.as_slice().iter().chain(rules.as_slice()));
    let mut classes = vec![[0; 2]; common.members.get_next_id().0 as usize];
    let mut partition = classifier.partition_nodes(&common.members);
    iter_retagged(changes).for_each(|node_id| partition.split_off([node_id]));
    let mut classify = partition.memoize(|node_id| {
        let current = common.members[node_id].record.as_subject();
        [changes, &changes[1..]].map(|changes| {
            let retagged =
                changes.iter().find_map(|it| it.get_previous_identities()?.get(&node_id));
            classifier.classify(Subject {
                identity: retagged.map_or(current.identity, Arc::as_ref),
                ..current
            })
        })
    });
    pairs.iter().for_each(|&[node_id, _]| classes[node_id.0 as usize] = classify(node_id));
    drop(classify);
    let mut sets = ServiceSets::default();
    let relations = [previous_rules, rules]
        .map(|rules| Relations::new(&classifier, rules, |group| sets.intern_services(group)));
    let mut removed_by_sets = HashMap::default();
    let mut list_removed = |from: [u32; 2], to: [u32; 2]| {
        let ids = [0, 1].map(|side| {
            let mut ids =
                SetIds::from_iter(relations[side].iter_between(&classifier, from[side], to[side]));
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
        let [from, to] = pair.map(|end| classes[end.0 as usize]);
        let removed =
            removed_by_classes.entry((from, to)).or_insert_with(|| list_removed(from, to));
        (!removed.services.is_empty()).then(|| (pair, removed.clone()))
    };
    pairs.into_iter().filter_map(to_flow).collect()
}
