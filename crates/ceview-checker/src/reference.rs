//! The reference model of the policy: which flows each version of the rules allows.
//!
//! Version 0 denies everything. Version `n` results from the `n`-th rule change in saved order,
//! or in the order of their generations if the policy has parts. It has the rules of all parts.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use foldhash::{HashMap, HashSet};
use ipnet::Ipv4Net;

use crate::addresses::AddressPlans;
use crate::changes::Change;
use crate::{Action, History, NodeIndex, Policy, Protocol, Selector, Service};

/// The versions at which a flow changes between denied and allowed, in ascending order.
#[derive(Clone, Default)]
pub(crate) struct Verdicts(Vec<usize>);

impl Verdicts {
    pub fn allows_any(&self, versions: RangeInclusive<usize>) -> bool {
        let flip_count = self.0.partition_point(|flip| flip <= versions.start());
        let opens_in_range = self.0.get(flip_count).is_some_and(|flip| flip <= versions.end());
        flip_count % 2 == 1 || opens_in_range
    }

    pub fn is_closed_by(&self, version: usize) -> bool {
        self.0.binary_search(&version).is_ok_and(|index| index % 2 == 1)
    }

    /// Iterates over each version that opens the flow and the one that closes it again.
    pub fn iter_open_ranges(&self) -> impl Iterator<Item = (usize, Option<usize>)> {
        self.0.chunks(2).map(|range| (range[0], range.get(1).copied()))
    }

    fn set(&mut self, version: usize, is_allowed: bool) {
        if is_allowed != (self.0.len() % 2 == 1) {
            self.0.push(version);
        }
    }
}

pub(crate) struct Reference {
    /// By flow.
    pub verdicts: Vec<Verdicts>,
    /// By flow: whether a reply is allowed in its own right, as a flow to the source port.
    pub reverse_verdicts: Vec<Verdicts>,
    /// By flow, if the policy has parts: the verdicts of each part that ever allows it.
    pub part_verdicts: Vec<BTreeMap<String, Verdicts>>,
    /// By flow: each staged version whose two rule sets differ on it, and whether the new one allows it.
    pub staged_verdicts: Vec<Vec<(usize, bool)>>,
    /// By rule change.
    pub effects: Vec<RuleEffect>,
    /// By node: each group that it belonged to in some version.
    past_groups: Vec<Vec<GroupId>>,
    /// The source and the destination of each rule of any version.
    past_rules: HashSet<(GroupId, GroupId)>,
}

pub(crate) struct RuleEffect {
    /// The nodes whose rules or tags change, and the peers of retagged nodes.
    pub audience: Vec<NodeIndex>,
    /// The sources and the destinations that can have lost traffic, as far as they ever have a fault.
    pub removals: Vec<[Vec<NodeIndex>; 2]>,
    /// The pairs with a flow of any kind between which less is allowed than before.
    pub closed_pairs: Vec<[NodeIndex; 2]>,
}

type GroupId = u32;
/// Each service has the flag [`crate::Grant::is_same_site`].
type Rules = HashMap<(GroupId, GroupId), Vec<(Service, bool)>>;

/// A selector with its network resolved, so that translating a literal changes no rule.
#[derive(Clone, PartialEq, Eq, Hash)]
enum Group {
    Any,
    Tag(String),
    Name(String),
    Nodes(Vec<NodeIndex>),
}

struct Evaluator<'a> {
    plans: &'a AddressPlans,
    group_ids: HashMap<Group, GroupId>,
    network_groups: HashMap<(Ipv4Net, Vec<usize>), GroupId>,
    /// By node: the groups that it belongs to whatever its tags, then those of its tags.
    memberships: Vec<[Vec<GroupId>; 2]>,
    sites: HashMap<NodeIndex, String>,
    rules: Rules,
    /// Empty unless the policy has parts.
    part_rules: BTreeMap<String, Rules>,
}

/// What one rule change adds and removes.
#[derive(Default)]
struct Difference {
    /// The groups and the services of the rules that were added or removed.
    groups: HashSet<GroupId>,
    services: HashSet<Service>,
    removed_rules: Rules,
    retagged_nodes: HashSet<NodeIndex>,
}

impl Reference {
    pub fn build(history: &History, rule_changes: &[&Change], plans: &AddressPlans) -> Self {
        let mut evaluator = Evaluator::new(history, plans);
        if rule_changes.iter().any(|change| !change.part.is_empty()) {
            evaluator.part_rules.insert(String::new(), Rules::default());
        }
        let verdicts = vec![Verdicts::default(); history.flows.len()];
        let mut reference = Self {
            part_verdicts: vec![BTreeMap::new(); history.flows.len()],
            staged_verdicts: vec![Vec::new(); history.flows.len()],
            reverse_verdicts: verdicts.clone(),
            verdicts,
            effects: Vec::new(),
            past_groups: evaluator.memberships.iter().map(|groups| groups[1].clone()).collect(),
            past_rules: HashSet::default(),
        };
        let tunnels = history.flows.iter().filter(|flow| !flow.deliveries[0].is_empty());
        let tunnels = Vec::from_iter(BTreeSet::from_iter(
            tunnels.map(|flow| flow.get_declaration().get_pair()),
        ));
        for (version, change) in (1..).zip(rule_changes) {
            for (index, is_allowed) in evaluator.list_staged_flows(history, change) {
                reference.staged_verdicts[index].push((version, is_allowed));
            }
            let mut difference = evaluator.apply_change(change);
            if change.stage.is_some() {
                // The nodes of the added rules have had them since the first step.
                difference.groups =
                    difference.removed_rules.keys().flat_map(|it| [it.0, it.1]).collect();
            }
            reference.past_rules.extend(evaluator.rules.keys());
            for &node in &difference.retagged_nodes {
                reference.past_groups[node as usize].extend(evaluator.iter_groups(node));
            }
            let mut effect = RuleEffect {
                audience: evaluator.list_audience(&difference),
                removals: evaluator.list_removals(history, &difference),
                closed_pairs: evaluator.list_closed_pairs(&tunnels, &difference),
            };
            reference.add_version(history, version, change, &evaluator, &difference, &mut effect);
            reference.effects.push(effect);
        }
        for (groups, [fixed_groups, _]) in
            reference.past_groups.iter_mut().zip(evaluator.memberships)
        {
            groups.extend(fixed_groups);
        }
        reference
    }

    /// Lists `subjects`, and the nodes that a rule of any version can have peered with one of them.
    pub fn list_related_nodes(&self, subjects: &[NodeIndex]) -> Vec<NodeIndex> {
        let get_groups = |node: NodeIndex| &self.past_groups[node as usize];
        let own: HashSet<_> = subjects.iter().flat_map(|&node| get_groups(node)).collect();
        let ends = self.past_rules.iter().flat_map(|&(a, b)| [(a, b), (b, a)]);
        let peers: HashSet<_> = ends.filter(|end| own.contains(&end.0)).map(|end| end.1).collect();
        let nodes = 0..self.past_groups.len() as NodeIndex;
        let peers =
            nodes.filter(|&node| get_groups(node).iter().any(|group| peers.contains(group)));
        Vec::from_iter(BTreeSet::from_iter(peers.chain(subjects.iter().copied())))
    }

    /// Records the verdict of `version` on each flow, and adds what a retag does to `effect`.
    fn add_version(
        &mut self,
        history: &History,
        version: usize,
        change: &Change,
        evaluator: &Evaluator,
        difference: &Difference,
        effect: &mut RuleEffect,
    ) {
        for (index, record) in history.flows.iter().enumerate() {
            let flow = record.get_declaration();
            let is_retagged =
                flow.get_pair().iter().any(|end| difference.retagged_nodes.contains(end));
            let update = |verdicts: &mut Verdicts, source, destination, port| {
                if is_retagged
                    || difference.services.iter().any(|edit| edit.contains(flow.protocol, port))
                {
                    verdicts
                        .set(version, evaluator.allows(source, destination, flow.protocol, port));
                }
            };
            let parts = evaluator.part_rules.iter();
            for (part, rules) in parts.filter(|(part, _)| is_retagged || *part == change.part) {
                let is_allowed = evaluator.allows_in(
                    rules,
                    [flow.source, flow.destination],
                    flow.protocol,
                    flow.port,
                );
                if is_allowed || self.part_verdicts[index].contains_key(part) {
                    self.part_verdicts[index]
                        .entry(part.clone())
                        .or_default()
                        .set(version, is_allowed);
                }
            }
            let verdicts = &mut self.verdicts[index];
            update(verdicts, flow.source, flow.destination, flow.port);
            if flow.protocol == Protocol::Udp {
                update(
                    &mut self.reverse_verdicts[index],
                    flow.destination,
                    flow.source,
                    flow.source_port,
                );
            }
            if is_retagged
                && record.deliveries[0]
                    .first()
                    .is_some_and(|first| first.delivered_at < change.requested_at)
            {
                effect.audience.extend(flow.get_pair());
                effect.closed_pairs.extend(verdicts.is_closed_by(version).then(|| flow.get_pair()));
            }
        }
        effect.audience.sort_unstable();
        effect.audience.dedup();
    }
}

impl<'a> Evaluator<'a> {
    fn new(history: &History, plans: &'a AddressPlans) -> Self {
        let (group_ids, network_groups, sites, rules, part_rules) = Default::default();
        let mut evaluator = Self {
            plans,
            group_ids,
            network_groups,
            memberships: vec![],
            sites,
            rules,
            part_rules,
        };
        for node in history.nodes.iter().map(|node| node.get_declaration()) {
            let groups = [Group::Any, Group::Name(node.name.clone())];
            let ids = groups.map(|group| evaluator.intern_group(group));
            evaluator.memberships.push([ids.to_vec(), Vec::new()]);
            evaluator.replace_tags(node.node, &node.tags);
        }
        evaluator
    }

    fn apply_change(&mut self, change: &Change) -> Difference {
        let Action::ApplyPolicy { policy, retags, .. } = change.action else {
            return Difference::default();
        };
        let first_step =
            change.stage.as_ref().map(|it| (it.steps[0].1.requested_at, it.steps[0].0));
        let (requested_at, saved_at) = first_step.unwrap_or((change.requested_at, change.saved_at));
        let valid_plans = self.plans.list_valid(requested_at, saved_at);
        let difference =
            policy.as_ref().map(|policy| self.replace_rules(change.part, policy, &valid_plans));
        let retags = retags.iter().filter(|(node, tags)| self.replace_tags(*node, tags));
        Difference {
            retagged_nodes: retags.map(|retag| retag.0).collect(),
            ..difference.unwrap_or_default()
        }
    }

    /// Lists the index and the new verdict of each flow on which the versions of the staged `change` differ.
    fn list_staged_flows(&mut self, history: &History, change: &Change) -> Vec<(usize, bool)> {
        let Some(stage) = &change.stage else { return Vec::new() };
        let Action::ApplyPolicy { policy: Some(policy), .. } = stage.action else {
            return Vec::new();
        };
        let list_verdicts = |evaluator: &Self| {
            let flows = history.flows.iter().map(|record| record.get_declaration());
            Vec::from_iter(
                flows.map(|it| evaluator.allows(it.source, it.destination, it.protocol, it.port)),
            )
        };
        let (old, rules) = (list_verdicts(self), (self.rules.clone(), self.part_rules.clone()));
        let (saved_at, start) = stage.steps[0];
        self.replace_rules(
            change.part,
            policy,
            &self.plans.list_valid(start.requested_at, saved_at),
        );
        let new = list_verdicts(self);
        (self.rules, self.part_rules) = rules;
        new.into_iter()
            .enumerate()
            .filter(|&(index, is_allowed)| old[index] != is_allowed)
            .collect()
    }

    fn list_audience(&self, difference: &Difference) -> Vec<NodeIndex> {
        let is_affected = |node: &NodeIndex| {
            difference.retagged_nodes.contains(node)
                || self.iter_groups(*node).any(|group| difference.groups.contains(&group))
        };
        (0..self.memberships.len() as NodeIndex).filter(is_affected).collect()
    }

    /// A retagged node can have lost traffic with any other.
    fn list_removals(
        &self,
        history: &History,
        difference: &Difference,
    ) -> Vec<[Vec<NodeIndex>; 2]> {
        let nodes = 0..self.memberships.len() as NodeIndex;
        let faulty_nodes =
            Vec::from_iter(nodes.filter(|&node| !history.get_node(node).faults.is_empty()));
        let mut members = HashMap::<_, Vec<_>>::default();
        for &node in &faulty_nodes {
            for group in self.iter_groups(node).filter(|group| difference.groups.contains(group)) {
                members.entry(group).or_default().push(node);
            }
        }
        let get_members = |group| members.get(&group).cloned().unwrap_or_default();
        let by_rule =
            difference.removed_rules.keys().map(|&(from, to)| [from, to].map(get_members));
        let retagged = Vec::from_iter(difference.retagged_nodes.iter().copied());
        by_rule.chain((!retagged.is_empty()).then_some([retagged, faulty_nodes])).collect()
    }

    /// Selects the `tunnels` that a removed rule matched, unless a remaining rule still allows the
    /// first port of its service.
    fn list_closed_pairs(
        &self,
        tunnels: &[[NodeIndex; 2]],
        difference: &Difference,
    ) -> Vec<[NodeIndex; 2]> {
        let mut pairs = Vec::new();
        let is_member = |node, group| self.iter_groups(node).any(|own| own == group);
        let mut rules_by_source = HashMap::<_, Vec<_>>::default();
        for (&(from, to), services) in &difference.removed_rules {
            for &(service, is_same_site) in services {
                let (protocol, port) =
                    (service.protocol.unwrap_or(Protocol::Udp), service.first_port);
                let may_remain =
                    self.rules.values().flatten().any(|it| it.0.contains(protocol, port));
                rules_by_source.entry(from).or_default().push((
                    to,
                    is_same_site,
                    protocol,
                    port,
                    may_remain,
                ));
            }
        }
        let has_lost_traffic = |source, destination| {
            let rules = self.iter_groups(source).filter_map(|group| rules_by_source.get(&group));
            rules.flatten().any(|&(to, is_same_site, protocol, port, may_remain)| {
                is_member(destination, to)
                    && (!is_same_site || self.share_site(source, destination))
                    && !(may_remain && self.allows(source, destination, protocol, port))
            })
        };
        if !rules_by_source.is_empty() {
            pairs.extend(
                tunnels.iter().filter(|&&[a, b]| has_lost_traffic(a, b) || has_lost_traffic(b, a)),
            );
        }
        pairs
    }

    fn intern_group(&mut self, group: Group) -> GroupId {
        let next_id = self.group_ids.len() as GroupId;
        *self.group_ids.entry(group).or_insert_with_key(|group| {
            if let Group::Nodes(nodes) = group {
                nodes.iter().for_each(|&node| self.memberships[node as usize][0].push(next_id));
            }
            next_id
        })
    }

    fn resolve_selector(&mut self, selector: &Selector, valid_plans: &[usize]) -> GroupId {
        match selector {
            Selector::Any => self.intern_group(Group::Any),
            Selector::SameSite => self.intern_group(Group::Nodes(Vec::new())),
            Selector::Tag(tag) => self.intern_group(Group::Tag(tag.clone())),
            Selector::Name(name) => self.intern_group(Group::Name(name.clone())),
            Selector::Network(network) => {
                let key = (*network, valid_plans.to_vec());
                if let Some(&id) = self.network_groups.get(&key) {
                    return id;
                }
                let id =
                    self.intern_group(Group::Nodes(self.plans.select_nodes(*network, valid_plans)));
                self.network_groups.insert(key, id);
                id
            }
        }
    }

    /// Returns whether the tags changed.
    fn replace_tags(&mut self, node: NodeIndex, tags: &[String]) -> bool {
        match crate::find_site(tags) {
            Some(site) => self.sites.insert(node, site.into()),
            None => self.sites.remove(&node),
        };
        let ids: BTreeSet<_> =
            tags.iter().map(|tag| self.intern_group(Group::Tag(tag.clone()))).collect();
        let ids = Vec::from_iter(ids);
        std::mem::replace(&mut self.memberships[node as usize][1], ids.clone()) != ids
    }

    fn replace_rules(&mut self, part: &str, policy: &Policy, valid_plans: &[usize]) -> Difference {
        let mut rules = Rules::default();
        for grant in &policy.grants {
            let [sources, destinations] = [&grant.sources, &grant.destinations].map(|selectors| {
                Vec::from_iter(selectors.iter().map(|one| self.resolve_selector(one, valid_plans)))
            });
            for &source in &sources {
                for &destination in &destinations {
                    let services =
                        grant.services.iter().map(|&service| (service, grant.is_same_site()));
                    rules.entry((source, destination)).or_default().extend(services);
                }
            }
        }
        if !self.part_rules.is_empty() {
            self.part_rules.insert(part.into(), std::mem::take(&mut rules));
            for (pair, services) in self.part_rules.values().flatten() {
                rules.entry(*pair).or_default().extend(services);
            }
        }
        let mut difference = Difference::default();
        for (own, other, is_removed) in [(&rules, &self.rules, false), (&self.rules, &rules, true)]
        {
            for (pair, own_services) in own {
                let other_services = other.get(pair).map_or(&[][..], Vec::as_slice);
                for service in own_services.iter().filter(|one| !other_services.contains(one)) {
                    difference.groups.extend([pair.0, pair.1]);
                    difference.services.insert(service.0);
                    if is_removed {
                        difference.removed_rules.entry(*pair).or_default().push(*service);
                    }
                }
            }
        }
        self.rules = rules;
        difference
    }

    fn iter_groups(&self, node: NodeIndex) -> impl Iterator<Item = GroupId> {
        self.memberships[node as usize].iter().flatten().copied()
    }

    fn allows(
        &self,
        source: NodeIndex,
        destination: NodeIndex,
        protocol: Protocol,
        port: u16,
    ) -> bool {
        self.allows_in(&self.rules, [source, destination], protocol, port)
    }

    fn allows_in(
        &self,
        rules: &Rules,
        [source, destination]: [NodeIndex; 2],
        protocol: Protocol,
        port: u16,
    ) -> bool {
        self.iter_groups(source)
            .flat_map(|from| self.iter_groups(destination).map(move |to| (from, to)))
            .filter_map(|pair| rules.get(&pair))
            .flatten()
            .any(|&(service, is_same_site)| {
                service.contains(protocol, port)
                    && (!is_same_site || self.share_site(source, destination))
            })
    }

    fn share_site(&self, first: NodeIndex, second: NodeIndex) -> bool {
        self.sites.get(&first).is_some_and(|site| self.sites.get(&second) == Some(site))
    }
}
