//! Groups nodes by their tags and user, so that a test reads one node of each class that it concerns.

use std::borrow::Cow;
use std::net::Ipv4Addr;

use ceview_model::{Rule, RuleDelta, RuleSet, Selector, Subject};
use foldhash::{HashMap, HashSet};
use ipnet::Ipv4Net;

use crate::error::Diagnostics;
use crate::test_runner::{
    Assertion, TestedNodes, coalesce_addresses, find_placeholder_address, report_failures_at,
};

/// A network with more nodes counts as having a node of every class.
const MAX_SCANNED_NODE_COUNT: usize = 1024;
/// With more pairs of an assertion and an edited rule, running every assertion is faster.
const MAX_COMPARISON_COUNT: usize = 100_000;

/// The nodes of a mesh, each with a number of its own.
pub trait NodeTable {
    /// Returns a value that differs after any change to the results of the other methods.
    fn get_version(&self) -> u128;
    fn iter_subjects(&self) -> impl Iterator<Item = (u32, Subject<'_>)>;
    fn get_subject(&self, number: u32) -> Subject<'_>;
    fn find_node(&self, name: &str) -> Option<u32>;
}

pub(crate) struct NodeClasses {
    version: u128,
    range: Ipv4Net,
    /// The address and the number of each node of each class, in ascending order.
    nodes_by_class: Vec<Vec<(Ipv4Addr, u32)>>,
    /// The address and the class of each node, in ascending order.
    addresses: Vec<(Ipv4Addr, u32)>,
    /// The ascending classes of each selector but names and networks.
    by_selector: HashMap<Selector, Vec<u32>>,
}

impl NodeClasses {
    pub fn new(nodes: &impl NodeTable, range: Ipv4Net) -> Self {
        let (mut nodes_by_class, mut addresses) = (Vec::<Vec<_>>::new(), Vec::new());
        let (mut classes, mut by_selector) = (HashMap::default(), HashMap::<_, Vec<_>>::default());
        for (number, subject) in nodes.iter_subjects() {
            let key = (&subject.identity.tags, &subject.identity.user);
            let class = *classes.entry(key).or_insert_with(|| {
                let (class, selectors) = (nodes_by_class.len() as u32, subject.list_selectors(0));
                for selector in selectors.into_iter().filter(|it| !matches!(it, Selector::Node(_)))
                {
                    by_selector.entry(selector).or_default().push(class);
                }
                nodes_by_class.push(Vec::new());
                class
            });
            nodes_by_class[class as usize].push((subject.address, number));
            addresses.push((subject.address, class));
        }
        let lists = nodes_by_class.iter_mut().chain([&mut addresses]);
        lists.for_each(|list| list.sort_by_key(|(address, _)| address.to_bits()));
        Self { version: nodes.get_version(), range, nodes_by_class, addresses, by_selector }
    }

    pub fn describes(&self, nodes: &impl NodeTable, range: Ipv4Net) -> bool {
        (self.version, self.range) == (nodes.get_version(), range)
    }

    /// Lists at least the classes with a node of `selector`, in ascending order. The list is empty
    /// only if no node matches.
    fn list_classes(&self, selector: &Selector, nodes: &impl NodeTable) -> Cow<'_, [u32]> {
        let network = match selector {
            Selector::Network(network) => *network,
            Selector::Node(name) if let Some(number) = nodes.find_node(name) => {
                nodes.get_subject(number).address.into()
            }
            _ => return self.by_selector.get(selector).map_or(&[][..], Vec::as_slice).into(),
        };
        let tail = &self.addresses[self.addresses.partition_point(|it| it.0 < network.network())..];
        let members = &tail[..tail.partition_point(|it| it.0 <= network.broadcast())];
        if members.len() > MAX_SCANNED_NODE_COUNT {
            return self.list_classes(&Selector::Any, nodes);
        }
        let mut classes = Vec::from_iter(members.iter().map(|&(_, class)| class));
        classes.sort_unstable();
        classes.into()
    }

    /// Keeps those of `assertions` that are new, or that `delta` can make false.
    pub fn retain_affected(
        &self,
        assertions: &mut Vec<&Assertion>,
        delta: &RuleDelta,
        nodes: &impl NodeTable,
        is_new: impl Fn(&Assertion) -> bool,
    ) {
        if assertions.len() * (delta.added.len() + delta.removed.len()) > MAX_COMPARISON_COUNT {
            return;
        }
        let list_ends = |ends: [&Selector; 2]| ends.map(|it| self.list_classes(it, nodes));
        let mut rule_ends = delta.added.iter().chain(&delta.removed).flat_map(get_ends);
        let moves_placeholders = rule_ends.any(|it| matches!(it, Selector::Network(_)));
        assertions.retain(|assertion| {
            let ends = list_ends([&assertion.source, &assertion.destination]);
            // An end without nodes is tested on a placeholder, which is in no class.
            let may_overlap = |(tested, selected): (&Cow<'_, [u32]>, Cow<'_, [u32]>)| {
                tested.is_empty() || has_common_class(tested, &selected)
            };
            let rules = if assertion.is_allowed { &delta.removed } else { &delta.added };
            let mut rules = rules.iter().filter(|rule| assertion.uses_service(rule.service));
            is_new(assertion)
                || moves_placeholders && ends.iter().any(|it| it.is_empty())
                || rules.any(|rule| ends.iter().zip(list_ends(get_ends(rule))).all(may_overlap))
        });
    }

    /// Returns `true` only if `assertions` hold for all `nodes` under `rules`.
    pub fn are_true(
        &self,
        assertions: &[&Assertion],
        rules: &RuleSet,
        nodes: &impl NodeTable,
    ) -> bool {
        // A node without an address gets one that depends on the rules.
        if self.addresses.first().is_some_and(|it| it.0.is_unspecified()) {
            return false;
        }
        if assertions.is_empty() {
            return true;
        }
        let mut is_tested = vec![false; self.nodes_by_class.len()];
        let ends =
            HashSet::from_iter(assertions.iter().flat_map(|it| [&it.source, &it.destination]));
        let mut has_placeholder = false;
        for selector in &ends {
            let classes = self.list_classes(selector, nodes);
            has_placeholder |= classes.is_empty();
            classes.iter().for_each(|&class| is_tested[class as usize] = true);
        }
        let mut ports = Vec::from_iter(assertions.iter().map(|it| it.port));
        ports.sort_unstable();
        let is_relevant = |rule: &&Rule| {
            let port = ports.get(ports.partition_point(|&port| port < rule.service.first_port));
            let has_tested_node = |selector: &Selector| {
                let classes = self.list_classes(selector, nodes);
                classes.len() > MAX_SCANNED_NODE_COUNT
                    || classes.iter().any(|&it| is_tested[it as usize])
            };
            port.is_some_and(|&port| port <= rule.service.last_port)
                && (has_placeholder || get_ends(rule).into_iter().all(has_tested_node))
        };
        let relevant = RuleSet::from_iter(rules.as_slice().iter().filter(is_relevant).cloned());
        let selectors = relevant.as_slice().iter().flat_map(get_ends).chain(ends);
        let subjects = self.list_representatives(&is_tested, selectors, nodes);
        let find_address = || {
            let used = coalesce_addresses(self.addresses.iter().map(|it| it.0).collect());
            find_placeholder_address(self.range, used, rules)
        };
        let assertions = Vec::from_iter(assertions.iter().copied().cloned());
        let (nodes, mut failures) =
            (TestedNodes::new(&subjects, Some(self.range)), Diagnostics::default());
        report_failures_at(&assertions, &relevant, nodes, find_address, &[], "", &mut failures)
            .is_ok()
            && failures.is_empty()
    }

    /// Lists one node for each part into which `selectors` split the tested classes.
    fn list_representatives<'a, 'n>(
        &self,
        is_tested: &[bool],
        selectors: impl Iterator<Item = &'a Selector>,
        nodes: &'n impl NodeTable,
    ) -> Vec<Subject<'n>> {
        let (mut named, mut boundaries) = (HashSet::default(), Vec::new());
        for selector in selectors {
            match selector {
                Selector::Node(name) => named.extend(nodes.find_node(name)),
                Selector::Network(it) => {
                    let [first, last] = [it.network(), it.broadcast()].map(Ipv4Addr::to_bits);
                    boundaries.extend([first, last.saturating_add(1)].map(Ipv4Addr::from_bits));
                }
                _ => {}
            }
        }
        boundaries.sort_unstable();
        let mut numbers = Vec::from_iter(named.iter().copied());
        numbers.sort_unstable();
        for (members, _) in self.nodes_by_class.iter().zip(is_tested).filter(|(_, it)| **it) {
            let mut members = members.as_slice();
            while let [(address, number), rest @ ..] = members {
                members = rest;
                if !named.contains(number) {
                    numbers.push(*number);
                    let end = boundaries.get(boundaries.partition_point(|it| it <= address));
                    members =
                        end.map_or(&[], |end| &rest[rest.partition_point(|it| it.0 < *end)..]);
                }
            }
        }
        numbers.into_iter().map(|number| nodes.get_subject(number)).collect()
    }
}

fn get_ends(rule: &Rule) -> [&Selector; 2] {
    [&rule.source, &rule.destination]
}

fn has_common_class(first: &[u32], second: &[u32]) -> bool {
    let (short, long) = if first.len() <= second.len() { (first, second) } else { (second, first) };
    short.iter().any(|class| long.binary_search(class).is_ok())
}
