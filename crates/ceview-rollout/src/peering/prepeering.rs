//! Keeps peerings in line with the rules: peers small groups ahead of use, and drops the peerings
//! that no rule justifies any more (R2).

use std::sync::Arc;
use std::time::Duration;

use ceview_model::{NodeId, NodeRecord, Rule, RuleSet, Selector};
use foldhash::{HashMap, HashSet};
use serde::{Deserialize, Serialize};

use super::pass::{Pass, SiteRules, Slice};
use crate::address_pool::AddressPool;
use crate::classes::{Classifier, Relations};
use crate::common::Common;
use crate::{Behavior, ClusterTime};

/// A pass reads every peering, so it waits for a pause in enrollments and rule changes...
const QUIET_PERIOD: Duration = Duration::from_millis(700);
/// ...but no longer than this.
const MAX_DELAY: Duration = Duration::from_secs(10);
/// Bounds the size of a plan in the state.
const MAX_EDITS_PER_PASS: usize = 1_000_000;
/// Bounds the size of one generation, and the time for which it delays other entries (R23).
const MAX_EDITS_PER_ENTRY: usize = 12_000;
/// The entry that plans a pass also makes its edits if they are this few.
const MAX_IMMEDIATE_EDITS: usize = 3000;
/// Keeps the peerings made ahead of use proportional to the node count under any policy.
const MAX_PAIRS_PER_NODE: usize = 32;
/// A group is peered only on demand if its rules together lead to more nodes than this many large
/// groups have.
const MAX_LARGE_GROUP_COUNT: usize = 4;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Prepeering {
    /// When the first and the latest request for the next pass were made.
    requested_at: Option<(ClusterTime, ClusterTime)>,
    /// One rule for each pair of groups that is peered ahead of use.
    rules: Arc<RuleSet>,
    /// The edits of the last pass at state version 5, and how many of them are made.
    #[serde(with = "ceview_model::encoding::added")]
    plan: Option<(Arc<PeeringPlan>, usize)>,
    #[serde(with = "ceview_model::encoding::added")]
    pass: Option<Pass>,
    /// No tag and no relation has changed since the last pass started.
    #[serde(with = "ceview_model::encoding::added")]
    is_pruned: bool,
    #[serde(with = "ceview_model::encoding::added")]
    site_rules: SiteRules,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct PeeringPlan {
    /// The peerings to drop.
    pub unrelated: Vec<(NodeId, NodeId)>,
    /// The peerings to add. A pair can appear more than once.
    pub missing: Vec<(NodeId, NodeId)>,
}

impl PeeringPlan {
    /// Returns the edits from index `start` on, counting the drops first, that fit into one entry.
    fn slice_from(&self, start: usize) -> Self {
        let unrelated =
            Vec::from_iter(self.unrelated.iter().skip(start).take(MAX_EDITS_PER_ENTRY).copied());
        let missing = self.missing.iter().skip(start.saturating_sub(self.unrelated.len()));
        Self {
            missing: missing.take(MAX_EDITS_PER_ENTRY - unrelated.len()).copied().collect(),
            unrelated,
        }
    }

    fn count_edits(&self) -> usize {
        self.unrelated.len() + self.missing.len()
    }
}

type Groups<'a> = HashMap<&'a Selector, Vec<NodeId>>;

impl Prepeering {
    /// Discards the edits that are not made yet, and schedules a pass. Call when tags or the groups
    /// that rules relate have changed.
    pub fn invalidate(&mut self, now: ClusterTime) {
        (self.plan, self.is_pruned) = (None, false);
        self.request(now);
    }

    /// Schedules a pass. Call when nodes or settings have changed.
    pub fn request(&mut self, now: ClusterTime) {
        self.requested_at = Some((self.requested_at.map_or(now, |(first, _)| first), now));
    }

    pub fn covers(&self, first: &NodeRecord, second: &NodeRecord) -> bool {
        self.rules.relates(first.as_subject(), second.as_subject())
            || self.site_rules.covers(first, second)
    }

    /// Call when a renumber has translated the literals of the rules, which changes no relation (R10).
    /// If a selected rule or a running pass has the earlier literals, this starts again.
    pub fn forget_literals(&mut self, common: &Common) {
        let has_literal = (self.rules.as_slice().iter().chain(self.site_rules.iter_rules()))
            .flat_map(|rule| [&rule.source, &rule.destination])
            .any(|selector| matches!(selector, Selector::Network(_)));
        if !common.version.supports(Behavior::ShortPeeringSlices)
            || self.pass.is_some()
            || self.plan.is_some()
            || has_literal
        {
            (self.rules, self.site_rules) = Default::default();
            self.invalidate(common.now());
        }
    }

    pub fn is_requested(&self) -> bool {
        self.requested_at.is_some() || self.plan.is_some() || self.pass.is_some()
    }

    /// Returns the next edits of the peerings under `rules`. Nodes may have been revoked, and
    /// peerings made or dropped, since they were planned.
    pub fn take_edits(&mut self, common: &Common, rules: &RuleSet) -> Option<PeeringPlan> {
        let Some((plan, start)) = self.plan.take() else {
            if common.version.supports(Behavior::SlicedPeeringPasses) {
                if self.pass.is_none() && self.take_request(common.now()) {
                    let needs_pruning = !std::mem::replace(&mut self.is_pruned, true);
                    self.pass = Some(Pass::new(needs_pruning, common.now()));
                }
                return None;
            }
            let plan = self.plan_pass(common, rules)?;
            if plan.count_edits() <= MAX_IMMEDIATE_EDITS {
                return Some(plan);
            }
            self.plan = Some((Arc::new(plan), 0));
            return None;
        };
        let (edits, end) = (plan.slice_from(start), start + MAX_EDITS_PER_ENTRY);
        self.plan = (end < plan.count_edits()).then_some((plan, end));
        Some(edits)
    }

    /// Returns the edits of the next slice of a pass, if that is due.
    pub fn take_slice(
        &mut self,
        common: &Common,
        addresses: &AddressPool,
        rules: &RuleSet,
    ) -> Option<PeeringPlan> {
        let pass = self.pass.take_if(|pass| pass.is_due(common.now()))?;
        let mut slice = Slice::new(common, addresses, rules);
        self.pass = pass.advance(&mut slice, &mut self.rules, &mut self.site_rules);
        Some(slice.edits)
    }

    /// Returns whether a pass is due.
    fn take_request(&mut self, now: ClusterTime) -> bool {
        let is_due = |&mut (first, latest): &mut (ClusterTime, ClusterTime)| {
            now >= (latest + QUIET_PERIOD).min(first + MAX_DELAY)
        };
        self.requested_at.take_if(is_due).is_some()
    }

    /// Plans a whole pass under `rules` if one is due, as state version 5 does.
    fn plan_pass(&mut self, common: &Common, rules: &RuleSet) -> Option<PeeringPlan> {
        let now = common.now();
        self.take_request(now).then_some(())?;
        let mut classifier = Classifier::new(rules.as_slice());
        let mut classes = vec![0; common.members.get_next_id().0 as usize];
        let members = {
            let mut classify = classifier.build_node_classifier(&common.members);
            let node_ids = common.members.iter_ids().filter(|&id| common.members.is_member(id));
            Vec::from_iter(node_ids.map(|node_id| (node_id, classify(node_id))))
        };
        members.iter().for_each(|&(node_id, class)| classes[node_id.0 as usize] = class);
        let groups = classifier.group_by_selector(&members);
        let count_members = |selector: &Selector| groups.get(selector).map_or(0, Vec::len);
        self.rules = Arc::new(select_small_rules(
            common,
            iter_relations(rules),
            count_members,
            members.len(),
            common.members.by_name().len(),
        ));
        let add_classes =
            |pair: (NodeId, NodeId)| (pair, [pair.0, pair.1].map(|id| classes[id.0 as usize]));
        let pairs = common.peerings.iter_pairs().map(add_classes);
        let mut unrelated = list_unrelated_peerings(pairs, rules, &classifier, |_| false);
        unrelated.truncate(MAX_EDITS_PER_PASS);
        let max_added_count = MAX_EDITS_PER_PASS - unrelated.len();
        let missing = self.list_missing_peerings(common, &groups, max_added_count);
        if missing.len() == max_added_count {
            self.request(now);
        }
        Some(PeeringPlan { unrelated, missing })
    }

    fn list_missing_peerings<'a>(
        &'a self,
        common: &Common,
        groups: &Groups<'_>,
        max_count: usize,
    ) -> Vec<(NodeId, NodeId)> {
        // Most pairs of groups are peered already, which the peerings of the smaller one show.
        let mut has_missing_by_ends = HashMap::default();
        let has_missing = |rule: &&'a Rule| {
            let mut ends = [&rule.source, &rule.destination];
            ends.sort_by_key(|&selector| (groups[selector].len(), selector));
            *has_missing_by_ends.entry(ends).or_insert_with(|| {
                let [smaller, larger] = ends.map(|selector| &groups[selector]);
                smaller.iter().any(|&id| common.peerings.iter_unpeered(id, larger).next().is_some())
            })
        };
        let pairs = self.rules.as_slice().iter().filter(has_missing).flat_map(|rule| {
            let destinations = &groups[&rule.destination];
            groups[&rule.source].iter().flat_map(move |&source| {
                let is_covered = move |&peer: &NodeId| {
                    rule.destination != Selector::SameUser
                        || self.covers(&common.members[source].record, &common.members[peer].record)
                };
                let peers = common.peerings.iter_unpeered(source, destinations);
                peers.filter(is_covered).map(move |peer| (source, peer))
            })
        });
        pairs.take(max_count).collect()
    }
}

/// Each of `pairs` has the classes of its ends. `shares_site` is called only if the result depends on it.
pub(super) fn list_unrelated_peerings(
    pairs: impl IntoIterator<Item = ((NodeId, NodeId), [u32; 2])>,
    rules: &RuleSet,
    classifier: &Classifier<'_>,
    mut shares_site: impl FnMut((NodeId, NodeId)) -> bool,
) -> Vec<(NodeId, NodeId)> {
    let relations = Relations::new(classifier, rules, |_| ());
    let are_related = |first, second, shares_site| {
        let leads_to =
            |from, to| relations.iter_between(classifier, from, to, shares_site).next().is_some();
        leads_to(first, second) || leads_to(second, first)
    };
    // A hub has peers of every class, and usually a rule that relates it to every node.
    let hub_selectors = HashSet::from_iter(rules.as_slice().iter().filter_map(|rule| {
        match (&rule.source, &rule.destination) {
            (Selector::Any, other) | (other, Selector::Any) => Some(other),
            _ => None,
        }
        .filter(|&other| *other != Selector::SameUser && !rule.is_same_site)
    }));
    let is_hub = Vec::from_iter((0..classifier.count_classes() as u32).map(|class| {
        classifier.iter_selectors(class).any(|selector| hub_selectors.contains(selector))
    }));
    let mut is_related_by_classes = HashMap::default();
    // For each class, the last one that was found related. This saves most lookups.
    let mut last_related = vec![None; is_hub.len()];
    let mut unrelated = Vec::new();
    pairs.into_iter().for_each(|(pair, [class, peer_class])| {
        let last_related = &mut last_related[peer_class as usize];
        if *last_related == Some(class) || is_hub[class as usize] || is_hub[peer_class as usize] {
            return;
        }
        let is_related = is_related_by_classes
            .entry((class, peer_class))
            .or_insert_with(|| [false, true].map(|it| are_related(class, peer_class, it)));
        match is_related {
            [true, _] => *last_related = Some(class),
            [_, true] if shares_site(pair) => {}
            _ => unrelated.push(pair),
        }
    });
    unrelated
}

/// Iterates over one rule for each relation of `rules`.
pub(super) fn iter_relations(rules: &RuleSet) -> impl Iterator<Item = &Rule> {
    rules.as_slice().chunk_by(Rule::has_same_relation).map(|rules| &rules[0])
}

/// Selects the `relations` to peer ahead of use, the smallest first. They are evaluated on `node_count`
/// nodes, of which `member_count` are members.
pub(super) fn select_small_rules<'a>(
    common: &Common,
    relations: impl Iterator<Item = &'a Rule>,
    count_members: impl Fn(&Selector) -> usize,
    member_count: usize,
    node_count: usize,
) -> RuleSet {
    // An allow-all rule says nothing about who talks. Its peerings would join offline gateways
    // that have never met, and such a pair would hold up the change that narrows it (R8).
    let is_whole_mesh = |selector| {
        count_members(selector) == member_count
            && matches!(selector, Selector::Any | Selector::Tagged | Selector::Network(_))
    };
    let mut candidates = Vec::new();
    for rule in relations {
        let (sources, destinations) =
            (count_members(&rule.source), count_members(&rule.destination));
        if (1..=common.settings.prepeer_small_group_size as usize)
            .contains(&sources.min(destinations))
            && sources.max(destinations) <= common.settings.prepeer_large_group_size as usize
            && !(is_whole_mesh(&rule.source) && is_whole_mesh(&rule.destination))
        {
            candidates.push((sources * destinations, rule));
        }
    }
    // A long list of names or users is one large group, although each entry is a rule of its own.
    let mut peer_counts = HashMap::<&Selector, usize>::default();
    for (_, Rule { source, destination, .. }) in &candidates {
        *peer_counts.entry(source).or_default() += count_members(destination);
        *peer_counts.entry(destination).or_default() += count_members(source);
    }
    let max_peer_count = MAX_LARGE_GROUP_COUNT * common.settings.prepeer_large_group_size as usize;
    candidates.retain(|(_, rule)| {
        peer_counts[&rule.source].max(peer_counts[&rule.destination]) <= max_peer_count
    });
    candidates.sort_unstable();
    let mut budget = Some(MAX_PAIRS_PER_NODE * node_count);
    let affordable = candidates.into_iter().take_while(|&(pair_count, _)| {
        budget = budget.and_then(|budget| budget.checked_sub(pair_count));
        budget.is_some()
    });
    affordable.map(|(_, rule)| rule.clone()).collect()
}
