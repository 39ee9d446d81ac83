//! The flows that a change of rules or tags opens and closes.

use std::collections::BTreeMap;

use ceview_model::{Rule, RuleSet, Selector, Service, Subject, subtract_services};
use foldhash::{HashMap, HashSet};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::coverage::{BlockIndex, Coverage, Pairs, SourceGroup};
use crate::node_sets::{Block, Bounded, NodeSets, NodeSetsBuilder, SetId};
use crate::sites::{PairScope, SiteMap};

/// Both lists are sorted by descending `pair_count`. A pair of nodes that several rules relate is
/// counted in the entry of each.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FlowDiff {
    pub opened: Vec<FlowChange>,
    pub closed: Vec<FlowChange>,
    /// The comparison reached its work limit, so the lists may lack entries.
    pub is_incomplete: bool,
}

/// The flows whose verdict changes, among those that the rules from `source` to `destination`
/// allow on one side of a change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FlowChange {
    pub source: Selector,
    pub destination: Selector,
    pub is_same_site: bool,
    /// The services whose verdict changes for at least one pair. Sorted and disjoint.
    pub services: Vec<Service>,
    pub source_count: u64,
    pub destination_count: u64,
    /// The ordered pairs of distinct nodes for which at least one service changes.
    pub pair_count: u64,
}

impl FlowDiff {
    /// Adds the diff of the same change in another state. An entry that both have gets the services of
    /// both, and the larger counts.
    pub fn merge_alternative(&mut self, other: Self) {
        self.is_incomplete |= other.is_incomplete;
        let get_key =
            |it: &FlowChange| (it.source.clone(), it.destination.clone(), it.is_same_site);
        for (changes, others) in
            [(&mut self.opened, other.opened), (&mut self.closed, other.closed)]
        {
            let indexes = HashMap::from_iter(changes.iter().map(get_key).zip(0..));
            for other in others {
                let Some(&index) = indexes.get(&get_key(&other)) else {
                    changes.push(other);
                    continue;
                };
                let change: &mut FlowChange = &mut changes[index];
                change.services = merge_services([&change.services[..], &other.services].concat());
                change.source_count = change.source_count.max(other.source_count);
                change.destination_count = change.destination_count.max(other.destination_count);
                change.pair_count = change.pair_count.max(other.pair_count);
            }
            changes.sort_by_key(|change| std::cmp::Reverse(change.pair_count));
        }
    }
}

/// Compares what `old` and `new` allow. The same index denotes the same node in both subject lists.
pub fn diff_flows(old: (&RuleSet, &[Subject<'_>]), new: (&RuleSet, &[Subject<'_>])) -> FlowDiff {
    let mut diff = FlowDiff::default();
    diff.is_incomplete = fill_diff(&mut diff, old, new).is_err();
    for changes in [&mut diff.opened, &mut diff.closed] {
        changes.sort_by_key(|change| std::cmp::Reverse(change.pair_count));
    }
    diff
}

fn fill_diff(
    diff: &mut FlowDiff,
    old: (&RuleSet, &[Subject<'_>]),
    new: (&RuleSet, &[Subject<'_>]),
) -> Bounded<()> {
    let mut builder = NodeSetsBuilder::default();
    let old_blocks = builder.evaluate(&Vec::from_iter(old.0.as_slice()), old.1)?;
    let new_blocks = builder.evaluate(&Vec::from_iter(new.0.as_slice()), new.1)?;
    let compares_sites = old_blocks.iter().chain(&new_blocks).any(|(rule, _)| rule.is_same_site);
    let [old_sites, new_sites] =
        [old.1, new.1].map(|it| SiteMap::new(if compares_sites { it } else { &[] }));
    let node_count = old.1.len().max(new.1.len());
    let has_moves = old_sites != new_sites;
    let is_edited = |&index: &u32| {
        let [old, new] =
            [old.1, new.1].map(|it| it.get(index as usize).map(|it| (it.identity, it.address)));
        old != new
    };
    let edited = has_moves.then(|| Vec::from_iter((0..node_count as u32).filter(is_edited)));
    let [old_edited, new_edited] = [&old_sites, &new_sites]
        .map(|sites| edited.as_ref().map(|edited| sites.list_neighbors(edited.iter().copied())));
    let added = list_candidates(&mut builder, &new_blocks, &old_blocks, new_edited);
    let removed = list_candidates(&mut builder, &old_blocks, &new_blocks, old_edited);
    let sets = builder.build(node_count, [&old_sites, &new_sites]);
    // Without moves, the two sides share one map.
    let new_sites = if has_moves { &new_sites } else { &old_sites };
    append_changes(&mut diff.closed, &sets, removed, &new_blocks, [&old_sites, new_sites])?;
    append_changes(&mut diff.opened, &sets, added, &old_blocks, [new_sites, &old_sites])
}

/// Flows that the other side of the change may not allow.
struct Candidate<'r> {
    rule: &'r Rule,
    source: SetId,
    destination: SetId,
    /// Sorted and disjoint.
    services: Vec<Service>,
}

/// Groups the `blocks` that `other_blocks` lacks by their ends. If a node changes its site,
/// `edited_sites` has the nodes of each site in which any node changes.
fn list_candidates<'r>(
    builder: &mut NodeSetsBuilder,
    blocks: &[(&'r Rule, Block)],
    other_blocks: &[(&Rule, Block)],
    edited_sites: Option<RoaringBitmap>,
) -> Vec<Candidate<'r>> {
    let unedited = edited_sites.map(|edited| {
        let sources =
            HashSet::from_iter(blocks.iter().filter(|it| it.1.is_same_site).map(|it| it.1.source));
        let sources = roaring::MultiOps::union(sources.into_iter().map(|id| builder.get(id)));
        builder.intern(&Vec::from_iter(sources - edited))
    });
    let unchanged = other_blocks.iter().map(|&(_, block)| block);
    let unchanged =
        HashSet::from_iter(unchanged.filter(|it| !it.is_same_site || unedited.is_none()));
    let counterparts: HashMap<&Rule, Block> = other_blocks.iter().copied().collect();
    let mut groups: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for &(rule, block) in blocks.iter().filter(|(_, block)| !unchanged.contains(block)) {
        let key = (rule.get_relation(), block.source, block.destination);
        groups.entry(key).or_default().push(rule);
    }
    let mut differences = HashMap::default();
    let mut subtract = |set: SetId, subtrahend: SetId| {
        *differences.entry((set, subtrahend)).or_insert_with(|| {
            builder.intern(&Vec::from_iter(builder.get(set) - builder.get(subtrahend)))
        })
    };
    let to_candidate = |((_, mut source, mut destination), rules): ((_, _, _), Vec<&'r Rule>)| {
        // If a retag changed one end of rules that both sides have, only the retagged nodes matter.
        if rules.iter().all(|rule| counterparts.contains_key(rule)) {
            let counterpart = counterparts[rules[0]];
            if let Some(unedited) = unedited.filter(|_| counterpart.is_same_site) {
                source = subtract(source, unedited);
            } else if counterpart.destination == destination {
                source = subtract(source, counterpart.source);
            } else if counterpart.source == source {
                destination = subtract(destination, counterpart.destination);
            }
        }
        let services = merge_services(rules.iter().map(|rule| rule.service).collect());
        Candidate { rule: rules[0], source, destination, services }
    };
    groups.into_iter().map(to_candidate).collect()
}

/// `sites` are those of the candidates and those of `other_blocks`.
fn append_changes(
    changes: &mut Vec<FlowChange>,
    sets: &NodeSets,
    candidates: Vec<Candidate<'_>>,
    other_blocks: &[(&Rule, Block)],
    sites: [&SiteMap; 2],
) -> Bounded<()> {
    let index = BlockIndex::new(sets, other_blocks.iter().map(|&(_, block)| block));
    for candidate in candidates {
        let Some(change) = measure_change(sets, &index, &candidate, sites)? else { continue };
        match changes.last_mut() {
            // A rule with `SameUser` has one candidate for each user, and these are disjoint.
            Some(last)
                if (&last.source, &last.destination, last.is_same_site)
                    == (&change.source, &change.destination, change.is_same_site) =>
            {
                last.services = merge_services([&last.services[..], &change.services].concat());
                last.source_count += change.source_count;
                last.destination_count += change.destination_count;
                last.pair_count += change.pair_count;
            }
            _ => changes.push(change),
        }
    }
    Ok(())
}

/// Returns the flows of `candidate` that the blocks in `index` deny, if there are any.
fn measure_change(
    sets: &NodeSets,
    index: &BlockIndex<'_>,
    candidate: &Candidate<'_>,
    [sites, block_sites]: [&SiteMap; 2],
) -> Bounded<Option<FlowChange>> {
    let &Candidate { rule, source, destination, .. } = candidate;
    let (sources, destinations) = (sets.get(source), sets.get(destination));
    let mut blocks = index.find_overlapping(source, destination, &candidate.services)?;
    sets.count_set_operations(blocks.len(), sources)?;
    sets.count_set_operations(blocks.len(), destinations)?;
    let has_same_sites = rule.is_same_site && std::ptr::eq(sites, block_sites);
    let is_total = |block: &mut Block| {
        (has_same_sites || !block.is_same_site)
            && sources.is_subset(sets.get(block.source))
            && destinations.is_subset(sets.get(block.destination))
    };
    let still_allowed = blocks.extract_if(.., is_total).map(|block| block.service).collect();
    let services = subtract_services(candidate.services.clone(), still_allowed);
    if services.is_empty() || sources.is_empty() || destinations.is_empty() {
        return Ok(None);
    }
    let change = FlowChange {
        source: rule.source.clone(),
        destination: rule.destination.clone(),
        is_same_site: rule.is_same_site,
        services,
        source_count: 0,
        destination_count: 0,
        pair_count: 0,
    };
    let change = if blocks.is_empty() && sources.len() > 1 && !rule.is_same_site {
        let pair_count =
            sources.len() * destinations.len() - sources.intersection_len(destinations);
        let source_count = sources.len().min(pair_count);
        FlowChange { source_count, destination_count: destinations.len(), pair_count, ..change }
    } else {
        let scope = if rule.is_same_site { PairScope::SameSite } else { PairScope::All };
        let pairs = Pairs { source, destination, scope, sites };
        count_denied(sets, &Coverage::new(sets, pairs, blocks, block_sites)?, change)?
    };
    Ok((change.pair_count > 0).then_some(change))
}

/// Narrows the services of `change` to those that `coverage` denies, and fills in its counts.
fn count_denied(
    sets: &NodeSets,
    coverage: &Coverage<'_>,
    mut change: FlowChange,
) -> Bounded<FlowChange> {
    let find_denied = |group: &SourceGroup, range: &Service| {
        let mut denied = coverage.find_denied(group, range.protocol, range.first_port)?;
        if group.node_count == 1 {
            denied.remove(group.representatives[0]);
        }
        Ok(denied)
    };
    let mut ranges = Vec::new();
    for range in coverage.split_services(&change.services) {
        for group in &coverage.groups {
            if !find_denied(group, &range)?.is_empty() {
                ranges.push(range);
                break;
            }
        }
    }

    let destinations = coverage.destinations;
    let mut changed_destinations = RoaringBitmap::new();
    for group in &coverage.groups {
        let is_excluded = group.node_count == 1 && destinations.contains(group.representatives[0]);
        let mut denied = RoaringBitmap::new();
        for range in &ranges {
            denied |= find_denied(group, range)?;
            if denied.len() + u64::from(is_excluded) == destinations.len() {
                break;
            }
        }
        let own_classes = group.representatives.iter().filter(|&&node| denied.contains(node));
        let self_pair_count: u64 = own_classes.map(|&node| sets.get_class_size(node)).sum();
        let pair_count = group.node_count * denied.len() - self_pair_count;
        change.pair_count += pair_count;
        // A source has no pair only if it is the group's one denied destination.
        change.source_count += group.node_count.min(pair_count);
        changed_destinations |= &denied;
    }
    change.destination_count = changed_destinations.len();
    Ok(FlowChange { services: merge_services(ranges), ..change })
}

/// Sorts `services`, and joins those that overlap or are adjacent.
fn merge_services(mut services: Vec<Service>) -> Vec<Service> {
    services.sort_unstable();
    services.dedup_by(|next, merged| {
        let is_joined = next.protocol == merged.protocol
            && next.first_port <= merged.last_port.saturating_add(1);
        if is_joined {
            merged.last_port = merged.last_port.max(next.last_port);
        }
        is_joined
    });
    services
}
