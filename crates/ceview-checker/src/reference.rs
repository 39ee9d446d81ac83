//! The reference model of the policy: which flows each version of the rules allows.
//!
//! Version 0 denies everything. Version `n` results from the `n`-th rule change in saved order.

use std::collections::BTreeSet;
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
    /// By rule change: the nodes whose rules or tags it changes, and the peers of retagged nodes.
    pub audiences: Vec<Vec<NodeIndex>>,
}

type GroupId = u32;
type Rules = HashMap<(GroupId, GroupId), Vec<Service>>;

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
    rules: Rules,
}

impl Reference {
    pub fn build(history: &History, rule_changes: &[&Change], plans: &AddressPlans) -> Self {
        let mut evaluator = Evaluator::new(history, plans);
        let verdicts = vec![Verdicts::default(); history.flows.len()];
        let mut reference =
            Self { reverse_verdicts: verdicts.clone(), verdicts, audiences: vec![] };
        for (version, change) in (1..).zip(rule_changes) {
            let Action::ApplyPolicy { policy, retags, .. } = change.action else { continue };
            let valid_plans = plans.list_valid(change.requested_at, change.saved_at);
            let (groups, services) = match policy {
                Some(policy) => evaluator.replace_rules(policy, &valid_plans),
                None => Default::default(),
            };
            let retagged: HashSet<_> = retags
                .iter()
                .filter(|(node, tags)| evaluator.replace_tags(*node, tags))
                .map(|retag| retag.0)
                .collect();
            let mut is_in_audience: Vec<bool> = (0..history.nodes.len() as NodeIndex)
                .map(|node| {
                    retagged.contains(&node)
                        || evaluator.iter_groups(node).any(|id| groups.contains(&id))
                })
                .collect();
            for (index, flow) in history.flows.iter().enumerate() {
                let has_delivered_before = || {
                    let first = flow.deliveries[0].first();
                    first.is_some_and(|delivery| delivery.delivered_at < change.requested_at)
                };
                let flow = flow.get_declaration();
                let (source, destination) = (flow.source, flow.destination);
                let is_retagged = retagged.contains(&source) || retagged.contains(&destination);
                if is_retagged && has_delivered_before() {
                    is_in_audience[source as usize] = true;
                    is_in_audience[destination as usize] = true;
                }
                let update = |verdicts: &mut Verdicts, source, destination, port| {
                    if is_retagged || services.iter().any(|edit| edit.contains(flow.protocol, port))
                    {
                        verdicts.set(
                            version,
                            evaluator.allows(source, destination, flow.protocol, port),
                        );
                    }
                };
                update(&mut reference.verdicts[index], source, destination, flow.port);
                if flow.protocol == Protocol::Udp {
                    let verdicts = &mut reference.reverse_verdicts[index];
                    update(verdicts, destination, source, flow.source_port);
                }
            }
            let audience = (0..).zip(is_in_audience).filter(|entry| entry.1);
            reference.audiences.push(audience.map(|entry| entry.0).collect());
        }
        reference
    }
}

impl<'a> Evaluator<'a> {
    fn new(history: &History, plans: &'a AddressPlans) -> Self {
        let (group_ids, network_groups, rules) = Default::default();
        let mut evaluator = Self { plans, group_ids, network_groups, memberships: vec![], rules };
        for node in history.nodes.iter().map(|node| node.get_declaration()) {
            let groups = [Group::Any, Group::Name(node.name.clone())];
            let ids = groups.map(|group| evaluator.intern_group(group));
            evaluator.memberships.push([ids.to_vec(), Vec::new()]);
            evaluator.replace_tags(node.node, &node.tags);
        }
        evaluator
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
        let ids: BTreeSet<_> =
            tags.iter().map(|tag| self.intern_group(Group::Tag(tag.clone()))).collect();
        let ids = Vec::from_iter(ids);
        std::mem::replace(&mut self.memberships[node as usize][1], ids.clone()) != ids
    }

    /// Returns the groups and the services of the rules that were added or removed.
    fn replace_rules(
        &mut self,
        policy: &Policy,
        valid_plans: &[usize],
    ) -> (HashSet<GroupId>, HashSet<Service>) {
        let mut rules = Rules::default();
        for grant in &policy.grants {
            let [sources, destinations] = [&grant.sources, &grant.destinations].map(|selectors| {
                Vec::from_iter(selectors.iter().map(|one| self.resolve_selector(one, valid_plans)))
            });
            for &source in &sources {
                for &destination in &destinations {
                    rules.entry((source, destination)).or_default().extend(&grant.services);
                }
            }
        }
        let (mut groups, mut services) = (HashSet::default(), HashSet::default());
        for (own, other) in [(&rules, &self.rules), (&self.rules, &rules)] {
            for (pair, own_services) in own {
                let other_services = other.get(pair).map_or(&[][..], Vec::as_slice);
                for service in own_services.iter().filter(|one| !other_services.contains(one)) {
                    groups.extend([pair.0, pair.1]);
                    services.insert(*service);
                }
            }
        }
        self.rules = rules;
        (groups, services)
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
        self.iter_groups(source)
            .flat_map(|from| self.iter_groups(destination).map(move |to| (from, to)))
            .filter_map(|pair| self.rules.get(&pair))
            .flatten()
            .any(|service| service.contains(protocol, port))
    }
}
