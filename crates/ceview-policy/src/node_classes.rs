//! Groups nodes by their tags and user, so that a test reads one node of each class that it concerns.

use std::borrow::Cow;
use std::net::Ipv4Addr;
use std::sync::Arc;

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
    /// Returns a value that differs after any change to the results of the other methods, unless only
    /// addresses have changed and [`Self::get_address_version`] differs.
    fn get_version(&self) -> u128;
    fn get_address_version(&self) -> u64 {
        0
    }
    fn get_address(&self, number: u32) -> Ipv4Addr {
        self.get_subject(number).address
    }
    fn iter_subjects(&self) -> impl Iterator<Item = (u32, Subject<'_>)>;
    fn get_subject(&self, number: u32) -> Subject<'_>;
    fn find_node(&self, name: &str) -> Option<u32>;
}

pub(crate) struct NodeClasses {
    version: u128,
    address_version: u64,
    range: Ipv4Net,
    /// The address, the number and the site number of each node of each class, in ascending order. A class
    /// has nodes of many sites, and site number 0 stands for none.
    nodes_by_class: Vec<Vec<(Ipv4Addr, u32, u32)>>,
    site_count: usize,
    /// The address and the class of each node, in ascending order.
    addresses: Vec<(Ipv4Addr, u32)>,
    /// The ascending classes of each selector but names and networks.
    by_selector: Arc<HashMap<Selector, Vec<u32>>>,
}

impl NodeClasses {
    pub fn new(nodes: &impl NodeTable, range: Ipv4Net) -> Self {
        let (mut nodes_by_class, mut addresses) = (Vec::<Vec<_>>::new(), Vec::new());
        let (mut classes, mut by_selector) = (HashMap::default(), HashMap::<_, Vec<_>>::default());
        let mut sites = HashMap::<_, (u32, Vec<u32>)>::default();
        for (number, subject) in nodes.iter_subjects() {
            let key = (&subject.identity.tags, &subject.identity.user);
            let class = *classes.entry(key).or_insert_with(|| {
                let (class, selectors) = (nodes_by_class.len() as u32, subject.list_selectors(0));
                for selector in selectors
                    .into_iter()
                    .filter(|it| !matches!(it, Selector::Node(_) | Selector::Site(_)))
                {
                    by_selector.entry(selector).or_default().push(class);
                }
                nodes_by_class.push(Vec::new());
                class
            });
            let site = subject.identity.site.as_ref().map_or(0, |site| {
                let next_number = sites.len() as u32 + 1;
                let (number, classes) = sites.entry(site).or_insert((next_number, Vec::new()));
                classes.extend((classes.last() != Some(&class)).then_some(class));
                *number
            });
            nodes_by_class[class as usize].push((subject.address, number, site));
            addresses.push((subject.address, class));
        }
        let site_count = sites.len();
        for (site, (_, mut classes)) in sites {
            classes.sort_unstable();
            classes.dedup();
            by_selector.insert(Selector::Site(site.clone()), classes);
        }
        let (version, address_version) = (nodes.get_version(), nodes.get_address_version());
        let by_selector = Arc::new(by_selector);
        Self { version, address_version, range, nodes_by_class, site_count, addresses, by_selector }
            .into_sorted()
    }

    fn into_sorted(mut self) -> Self {
        for list in &mut self.nodes_by_class {
            list.sort_by_key(|(address, ..)| address.to_bits());
        }
        self.addresses.sort_by_key(|(address, _)| address.to_bits());
        self
    }

    /// Returns the classes of `nodes` without reading a tag, if only their addresses or `range` differ
    /// from these, as after the start of a renumber.
    pub fn update_addresses(&self, nodes: &impl NodeTable, range: Ipv4Net) -> Option<Self> {
        (self.version == nodes.get_version()).then_some(())?;
        let mut nodes_by_class = self.nodes_by_class.clone();
        let mut addresses = Vec::with_capacity(self.addresses.len());
        for (list, class) in nodes_by_class.iter_mut().zip(0..) {
            for (address, number, _) in list {
                *address = nodes.get_address(*number);
                addresses.push((*address, class));
            }
        }
        let (address_version, by_selector) =
            (nodes.get_address_version(), self.by_selector.clone());
        Some(
            Self { address_version, range, nodes_by_class, addresses, by_selector, ..*self }
                .into_sorted(),
        )
    }

    pub fn describes(&self, nodes: &impl NodeTable, range: Ipv4Net) -> bool {
        (self.version, self.address_version, self.range)
            == (nodes.get_version(), nodes.get_address_version(), range)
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
        let uses_sites = assertions.iter().any(|it| it.uses_sites())
            || relevant.as_slice().iter().any(Rule::uses_sites);
        let subjects = self.list_representatives(&is_tested, selectors, uses_sites, nodes);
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

    /// Lists one node for each part into which `selectors`, and the sites if `uses_sites` is set, split the
    /// tested classes.
    fn list_representatives<'a, 'n>(
        &self,
        is_tested: &[bool],
        selectors: impl Iterator<Item = &'a Selector>,
        uses_sites: bool,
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
        // By site: the last interval of a class in which it got a representative.
        let (mut last_intervals, mut interval) =
            (vec![0; if uses_sites { self.site_count + 1 } else { 0 }], 0);
        for (members, _) in self.nodes_by_class.iter().zip(is_tested).filter(|(_, it)| **it) {
            let mut members = members.as_slice();
            while let Some((address, ..)) = members.first() {
                let end = boundaries.get(boundaries.partition_point(|it| it <= address));
                let count =
                    end.map_or(members.len(), |end| members.partition_point(|it| it.0 < *end));
                let mut unnamed = members[..count].iter().filter(|it| !named.contains(&it.1));
                (members, interval) = (&members[count..], interval + 1);
                if uses_sites {
                    let mut is_first = |site: u32| {
                        std::mem::replace(&mut last_intervals[site as usize], interval) != interval
                    };
                    numbers.extend(unnamed.filter(|it| is_first(it.2)).map(|it| it.1));
                } else {
                    numbers.extend(unnamed.next().map(|it| it.1));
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
