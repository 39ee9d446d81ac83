//! A pass over the peerings, in slices that each take one entry (R23).
//!
//! A slice reads the current rules and nodes and makes its edits at once, so no change outdates a
//! pass. A change only requests the next one (`journal/peering-slices.md`).

mod sites;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use ceview_model::{NodeId, Rule, RuleSet, Selector};
use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use self::sites::SiteCursor;
pub(super) use self::sites::SiteRules;
use super::prepeering::{PeeringPlan, iter_relations, list_unrelated_peerings, select_small_rules};
use crate::ClusterTime;
use crate::address_pool::AddressPool;
use crate::classes::Classifier;
use crate::common::Common;
use crate::node_map::iter_ids;

/// The cost at which a slice ends, in the time to read one end of a peering, and the interval between
/// slices, which leaves most of the time of `apply` to other work.
fn get_slice_limits(common: &Common) -> (usize, Duration) {
    match common.version.supports(crate::Behavior::ShortPeeringSlices) {
        true => (160_000, Duration::from_millis(8)),
        false => (400_000, Duration::from_millis(20)),
    }
}

const PAIR_COST: usize = 3;
const SITE_PAIR_COST: usize = 12;
const RECORD_COST: usize = 50;
const ADD_COST: usize = 80;
const DROP_COST: usize = 200;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Pass {
    stage: Stage,
    /// The nodes of the selectors that no index has. A list ends once it is too long for a group.
    scanned_groups: Arc<BTreeMap<Selector, Vec<NodeId>>>,
    /// For a pass that drops peerings: by node ID, a digest of the selectors that matched the node.
    class_digests: Option<Arc<Vec<u64>>>,
    next_slice_at: ClusterTime,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Stage {
    /// Fills `scanned_groups` and `class_digests` from this node on.
    Scan(NodeId),
    /// Drops the unrelated peerings from this pair on.
    Prune(NodeId, NodeId),
    /// Selects the pairs of groups to peer ahead of use.
    Select,
    /// Adds the missing peerings of the selected rules, from this rule and this source on.
    Add(usize, NodeId),
    /// Selects and adds the peerings of the same-site rules, one site at a time.
    AddInSites(SiteCursor),
}

/// What a slice reads, and what it has found.
pub(super) struct Slice<'a> {
    common: &'a Common,
    addresses: &'a AddressPool,
    rules: &'a RuleSet,
    pub edits: PeeringPlan,
    cost: usize,
    max_cost: usize,
}

impl<'a> Slice<'a> {
    pub fn new(common: &'a Common, addresses: &'a AddressPool, rules: &'a RuleSet) -> Self {
        Self {
            common,
            addresses,
            rules,
            edits: PeeringPlan::default(),
            cost: 0,
            max_cost: get_slice_limits(common).0,
        }
    }

    fn is_full(&self) -> bool {
        self.cost >= self.max_cost
    }

    /// Returns one more than the size of the largest group that is peered ahead of use.
    fn get_group_limit(&self) -> usize {
        self.common.settings.prepeer_large_group_size as usize + 1
    }

    /// Adds the missing peerings between two groups of `rule`, from the node `first` of the smaller one on.
    /// Returns the next such node if the slice is full.
    fn add_group_peerings(
        &mut self,
        rule: &Rule,
        [sources, destinations]: [&[NodeId]; 2],
        first: NodeId,
    ) -> Option<NodeId> {
        let common = self.common;
        // Most pairs of groups are peered already, which the peerings of the smaller one show.
        let [smaller, larger] = match sources.len() <= destinations.len() {
            true => [sources, destinations],
            false => [destinations, sources],
        };
        for &node_id in smaller.iter().filter(|&&node_id| node_id >= first) {
            if self.is_full() {
                return Some(node_id);
            }
            let get_user = |id: NodeId| common.members[id].record.identity.effective_user();
            let peers = common.peerings.iter_unpeered(node_id, larger).filter(|&peer| {
                rule.destination != Selector::SameUser || get_user(node_id) == get_user(peer)
            });
            let previous_count = self.edits.missing.len();
            self.edits.missing.extend(peers.map(|peer| (node_id, peer)));
            let edit_count = self.edits.missing.len() - previous_count;
            self.cost += RECORD_COST + larger.len() + ADD_COST * edit_count;
        }
        None
    }

    fn iter_relations(&self) -> impl Iterator<Item = &'a Rule> + use<'a> {
        iter_relations(self.rules)
    }
}

fn needs_scan(selector: &Selector) -> bool {
    matches!(selector, Selector::Member | Selector::SameUser | Selector::Tagged | Selector::User(_))
}

impl Pass {
    pub fn new(needs_pruning: bool, now: ClusterTime) -> Self {
        Self {
            stage: Stage::Scan(NodeId(0)),
            scanned_groups: Arc::default(),
            class_digests: needs_pruning.then(Arc::default),
            next_slice_at: now,
        }
    }

    pub fn is_due(&self, now: ClusterTime) -> bool {
        now >= self.next_slice_at
    }

    /// Fills `slice`, and returns the pass unless it has ended. It replaces `selected_rules` once.
    pub fn advance(
        mut self,
        slice: &mut Slice<'_>,
        selected_rules: &mut Arc<RuleSet>,
        site_rules: &mut SiteRules,
    ) -> Option<Self> {
        while !slice.is_full() {
            self.stage = match self.stage.clone() {
                Stage::Scan(first) => self.scan_nodes(slice, first),
                Stage::Prune(node_id, peer) => match &self.class_digests {
                    Some(digests) => prune_peerings(slice, digests, (node_id, peer)),
                    None => Stage::Select,
                },
                // It cannot be cut, so it shares an entry only with a few other reads.
                Stage::Select if slice.cost > slice.max_cost / 4 => break,
                Stage::Select => {
                    *selected_rules = Arc::new(self.select_rules(slice));
                    self.class_digests = None;
                    Stage::Add(0, NodeId(0))
                }
                Stage::Add(index, first) => {
                    match self.add_peerings(slice, selected_rules, index, first) {
                        Some(stage) => stage,
                        None => Stage::AddInSites(site_rules.start_pass(slice)?),
                    }
                }
                Stage::AddInSites(cursor) => {
                    Stage::AddInSites(site_rules.add_peerings(slice, cursor)?)
                }
            };
        }
        self.next_slice_at = slice.common.now() + get_slice_limits(slice.common).1;
        Some(self)
    }

    fn scan_nodes(&mut self, slice: &mut Slice<'_>, first: NodeId) -> Stage {
        let mut selectors = slice.iter_relations().flat_map(|it| [&it.source, &it.destination]);
        if first == NodeId(0) && self.class_digests.is_none() && !selectors.any(needs_scan) {
            return Stage::Select;
        }
        let (members, groups) = (&slice.common.members, Arc::make_mut(&mut self.scanned_groups));
        let mut digests = self.class_digests.as_mut().map(Arc::make_mut);
        let (mut classifier, mut by_class) = (Classifier::new(slice.iter_relations()), Vec::new());
        for node_id in (first.0..members.get_next_id().0).map(NodeId) {
            if slice.is_full() {
                return Stage::Scan(node_id);
            }
            slice.cost += RECORD_COST;
            let Some(node) = members.get(node_id).filter(|node| node.is_member()) else { continue };
            let subject = node.record.as_subject();
            for selector in subject.list_selectors(0).into_iter().filter(needs_scan) {
                let group = groups.entry(selector).or_default();
                group.extend((group.len() < slice.get_group_limit()).then_some(node_id));
            }
            let Some(digests) = &mut digests else { continue };
            let class = classifier.classify(subject);
            if class as usize == by_class.len() {
                slice.cost += RECORD_COST;
                by_class.push(classifier.compute_digest(class));
            }
            digests.resize(node_id.0 as usize, 0);
            digests.push(by_class[class as usize]);
        }
        Stage::Prune(NodeId(0), NodeId(0))
    }

    /// Lists the members that `selector` matches in ID order, up to [`Slice::get_group_limit`].
    fn list_group(&self, slice: &Slice<'_>, selector: &Selector) -> Vec<NodeId> {
        let members = &slice.common.members;
        let is_match = |&node_id: &NodeId| {
            members.get(node_id).is_some_and(|node| selector.matches(node.record.as_subject()))
        };
        let node_ids: Box<dyn Iterator<Item = NodeId>> = match selector {
            Selector::Any => Box::new(members.iter_ids()),
            Selector::Tag(tag) => Box::new(iter_ids(members.get_tagged(tag))),
            Selector::Site(site) => Box::new(iter_ids(members.get_site_nodes(site))),
            Selector::Node(name) => Box::new(members.by_name().get(name).copied().into_iter()),
            // In a renumber a node also owns an address that rules do not match.
            Selector::Network(network) => {
                Box::new(slice.addresses.iter_owners(*network).filter_map(|(address, owner)| {
                    (members[owner].record.addresses.target() == address).then_some(owner)
                }))
            }
            Selector::Member | Selector::SameUser | Selector::Tagged | Selector::User(_) => {
                let scanned = self.scanned_groups.get(selector).into_iter().flatten();
                Box::new(scanned.copied().filter(is_match))
            }
        };
        let node_ids = node_ids.filter(|&node_id| members.is_member(node_id));
        let mut node_ids = Vec::from_iter(node_ids.take(slice.get_group_limit()));
        node_ids.sort_unstable();
        node_ids
    }

    fn select_rules(&self, slice: &mut Slice<'_>) -> RuleSet {
        let mut sizes = HashMap::default();
        let relations = Vec::from_iter(slice.iter_relations().filter(|rule| !rule.is_same_site));
        let selectors = relations.iter().flat_map(|it| [&it.source, &it.destination]);
        for selector in selectors.chain([&Selector::Any]) {
            sizes.entry(selector).or_insert_with(|| match self.scanned_groups.get(selector) {
                Some(group) => group.len(),
                None => self.list_group(slice, selector).len(),
            });
        }
        slice.cost += RECORD_COST * sizes.len();
        let node_count = slice.common.members.by_name().len();
        select_small_rules(
            slice.common,
            relations.iter().copied(),
            |it| sizes[it],
            sizes[&Selector::Any],
            node_count,
        )
    }

    /// Returns `None` after the last of `selected_rules`.
    fn add_peerings(
        &self,
        slice: &mut Slice<'_>,
        selected_rules: &RuleSet,
        index: usize,
        first: NodeId,
    ) -> Option<Stage> {
        let (rule, common) = (selected_rules.as_slice().get(index)?, slice.common);
        let next_stage = Some(Stage::Add(index + 1, NodeId(0)));
        let [sources, destinations] =
            [&rule.source, &rule.destination].map(|selector| self.list_group(slice, selector));
        slice.cost += RECORD_COST + sources.len() + destinations.len();
        // The rules and the groups may have changed since the selection.
        let order = |it: &Rule| it.get_relation().cmp(&rule.get_relation());
        let [min_size, max_size] =
            [usize::min, usize::max].map(|select| select(sources.len(), destinations.len()));
        if slice.rules.as_slice().binary_search_by(order).is_err()
            || min_size > common.settings.prepeer_small_group_size as usize
            || max_size >= slice.get_group_limit()
        {
            return next_stage;
        }
        let remainder = slice.add_group_peerings(rule, [&sources, &destinations], first);
        remainder.map(|node_id| Stage::Add(index, node_id)).or(next_stage)
    }
}

/// Checks the peerings from the pair `first` on, in order and with the lower ID first.
///
/// One node stands for all with its digest. An outdated digest can only hide an unrelated peering, and
/// the change that outdated it has requested another pass.
fn prune_peerings(slice: &mut Slice<'_>, digests: &[u64], first: (NodeId, NodeId)) -> Stage {
    let (common, mut classifier) = (slice.common, Classifier::new(slice.iter_relations()));
    let get_subject = |node_id: NodeId| common.members[node_id].record.as_subject();
    let (mut classes, mut pairs) = (HashMap::default(), Vec::new());
    let pair_cost = if classifier.compares_sites() { SITE_PAIR_COST } else { PAIR_COST };
    let mut get_class = |node_id: NodeId, cost: &mut usize| {
        // A later node has made its peerings under rules that are no older than the pass.
        let &digest = digests.get(node_id.0 as usize).filter(|&&digest| digest != 0)?;
        Some(*classes.entry(digest).or_insert_with(|| {
            *cost += RECORD_COST;
            classifier.classify(get_subject(node_id))
        }))
    };
    let mut stage = Stage::Select;
    let node_ids = (first.0.0..digests.len() as u32).map(NodeId);
    'nodes: for node_id in node_ids.filter(|&node_id| common.peerings.contains_node(node_id)) {
        let min_peer = if node_id == first.0 { first.1.max(node_id) } else { node_id };
        if slice.is_full() {
            stage = Stage::Prune(node_id, min_peer);
            break;
        }
        slice.cost += 4 * PAIR_COST;
        let Some(class) = get_class(node_id, &mut slice.cost) else { continue };
        let ends = common.peerings.get(node_id).as_slice();
        let ends = ends[ends.partition_point(|it| it.0 < min_peer)..].iter();
        for &(peer, _) in ends.filter(|(_, end)| !end.is_dropped) {
            if slice.is_full() {
                stage = Stage::Prune(node_id, peer);
                break 'nodes;
            }
            slice.cost += pair_cost;
            let peer_class = get_class(peer, &mut slice.cost);
            pairs.extend(peer_class.map(|peer_class| ((node_id, peer), [class, peer_class])));
        }
    }
    let shares_site = |(node_id, peer)| common.members.share_site(node_id, peer);
    let mut unrelated = list_unrelated_peerings(pairs, slice.rules, &classifier, shares_site);
    if let Some(&(node_id, peer)) = unrelated.get(slice.max_cost / DROP_COST) {
        unrelated.truncate(slice.max_cost / DROP_COST);
        stage = Stage::Prune(node_id, peer);
    }
    slice.cost += DROP_COST * unrelated.len();
    unrelated
        .retain(|&(node_id, peer)| !slice.rules.relates(get_subject(node_id), get_subject(peer)));
    slice.edits.unrelated = unrelated;
    stage
}
