//! Compiled firewall rules. Controllers and nodes evaluate them with the same code.

mod encoding;

use std::fmt;
use std::net::Ipv4Addr;

use ipnet::Ipv4Net;
use serde::{Deserialize, Serialize, Serializer};
use smallvec::SmallVec;
use smol_str::SmolStr;

use crate::{Identity, NodeRecord};

pub const ICMP: u8 = 1;
pub const TCP: u8 = 6;
pub const UDP: u8 = 17;

/// A larger delta is merged in one pass over all rules.
const MAX_IN_PLACE_EDIT_COUNT: usize = 4;

/// A node as rules see it.
#[derive(Clone, Copy, Debug)]
pub struct Subject<'a> {
    pub identity: &'a Identity,
    pub address: Ipv4Addr,
}

impl NodeRecord {
    pub fn as_subject(&self) -> Subject<'_> {
        Subject { identity: &self.identity, address: self.addresses.target() }
    }
}

impl Subject<'_> {
    /// Lists the selectors that match this node. Bit `n` of `prefix_lengths` requests the
    /// enclosing network of prefix length `n`.
    pub fn list_selectors(self, mut prefix_lengths: u64) -> SmallVec<[Selector; 8]> {
        let mut selectors = SmallVec::new();
        selectors.push(Selector::Any);
        selectors.push(Selector::Node(self.identity.name.clone()));
        if let Some(user) = self.identity.effective_user() {
            selectors.extend([Selector::Member, Selector::SameUser, Selector::User(user.clone())]);
        } else if !self.identity.tags.is_empty() {
            selectors.push(Selector::Tagged);
            selectors.extend(self.identity.tags.iter().cloned().map(Selector::Tag));
        }
        selectors.extend(self.identity.site.clone().map(Selector::Site));
        while prefix_lengths != 0 {
            let network = Ipv4Net::new_assert(self.address, prefix_lengths.trailing_zeros() as u8);
            selectors.push(Selector::Network(network.trunc()));
            prefix_lengths &= prefix_lengths - 1;
        }
        selectors
    }
}

/// A set of nodes that a rule names.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Selector {
    Any,
    /// Untagged nodes that have a user.
    Member,
    Tagged,
    /// As a destination: the untagged nodes of the source's user.
    SameUser,
    /// Includes the `tag:` prefix.
    Tag(SmolStr),
    User(SmolStr),
    Node(SmolStr),
    /// Host bits are zero.
    Network(Ipv4Net),
    /// Without the `site:` prefix.
    Site(SmolStr),
}

impl Selector {
    /// Returns whether `subject` is in the set. `SameUser` matches every node that it can match
    /// for some source.
    pub fn matches(&self, subject: Subject<'_>) -> bool {
        let identity = subject.identity;
        match self {
            Self::Any => true,
            Self::Member | Self::SameUser => identity.effective_user().is_some(),
            Self::Tagged => !identity.tags.is_empty(),
            Self::Tag(tag) => identity.tags.contains(tag),
            Self::User(user) => identity.effective_user() == Some(user),
            Self::Node(name) => identity.name == *name,
            Self::Network(network) => network.contains(&subject.address),
            Self::Site(site) => identity.site.as_ref() == Some(site),
        }
    }

    /// Returns this selector's bit for [`Subject::list_selectors`], or 0 if it is not a network.
    pub fn prefix_length_bit(&self) -> u64 {
        match self {
            Self::Network(network) => 1 << network.prefix_len(),
            _ => 0,
        }
    }
}

impl fmt::Display for Selector {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Any => formatter.write_str("*"),
            Self::Member => formatter.write_str("autogroup:member"),
            Self::Tagged => formatter.write_str("autogroup:tagged"),
            Self::SameUser => formatter.write_str("autogroup:self"),
            Self::Tag(text) | Self::User(text) | Self::Node(text) => formatter.write_str(text),
            Self::Network(network) => network.fmt(formatter),
            Self::Site(site) => write!(formatter, "site:{site}"),
        }
    }
}

/// An IP protocol and an inclusive range of destination ports.
///
/// A protocol without ports has the range `0..=65535` and is looked up with port 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Service {
    pub protocol: u8,
    pub first_port: u16,
    pub last_port: u16,
}

impl Service {
    pub fn contains(self, protocol: u8, port: u16) -> bool {
        self.protocol == protocol && (self.first_port..=self.last_port).contains(&port)
    }

    /// Formats one port of `protocol`, such as `tcp:443` or `icmp`.
    pub fn format_port(protocol: u8, port: u16) -> String {
        match protocol {
            ICMP => "icmp".into(),
            _ => Self { protocol, first_port: port, last_port: port }.to_string(),
        }
    }
}

impl fmt::Display for Service {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.protocol {
            ICMP => formatter.write_str("icmp")?,
            TCP => formatter.write_str("tcp")?,
            UDP => formatter.write_str("udp")?,
            number => number.fmt(formatter)?,
        }
        match (self.first_port, self.last_port) {
            (0, u16::MAX) => formatter.write_str(":*"),
            (first, last) if first == last => write!(formatter, ":{first}"),
            (first, last) => write!(formatter, ":{first}-{last}"),
        }
    }
}

/// Returns the parts of `services` that `subtrahend` does not cover, sorted and disjoint.
pub fn subtract_services(mut services: Vec<Service>, mut subtrahend: Vec<Service>) -> Vec<Service> {
    // Protocol and port form one number line, on which a service is a half-open interval.
    let to_interval = |service: &Service| {
        let base = u32::from(service.protocol) << 16;
        (base + u32::from(service.first_port), base + u32::from(service.last_port) + 1)
    };
    services.sort_unstable();
    subtrahend.sort_unstable();
    let mut holes = subtrahend.iter().map(to_interval).peekable();
    let mut remainder = Vec::new();
    let mut cursor = 0;
    for service in &services {
        let (start, end) = to_interval(service);
        cursor = cursor.max(start);
        while cursor < end {
            if let Some((_, hole_end)) = holes.next_if(|&(hole_start, _)| hole_start <= cursor) {
                cursor = cursor.max(hole_end);
                continue;
            }
            let stop = holes.peek().map_or(end, |&(hole_start, _)| hole_start.min(end));
            remainder.push(Service {
                protocol: service.protocol,
                first_port: cursor as u16,
                last_port: (stop - 1) as u16,
            });
            cursor = stop;
        }
    }
    remainder
}

/// Allows `source` nodes to open flows to `service` on `destination` nodes.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Rule {
    pub source: Selector,
    pub destination: Selector,
    /// The rule applies only to two nodes of one site (R36).
    pub is_same_site: bool,
    pub service: Service,
}

impl Rule {
    /// Returns the rule that applies whatever the sites of the two nodes.
    pub fn new(source: Selector, destination: Selector, service: Service) -> Self {
        Self { source, destination, is_same_site: false, service }
    }

    /// Returns everything but the service. In a [`RuleSet`], the rules of a relation are adjacent.
    pub fn get_relation(&self) -> (&Selector, &Selector, bool) {
        (&self.source, &self.destination, self.is_same_site)
    }

    pub fn has_same_relation(&self, other: &Self) -> bool {
        self.get_relation() == other.get_relation()
    }

    /// Returns whether a verdict of this rule depends on the site of a node.
    pub fn uses_sites(&self) -> bool {
        let is_site = |selector: &Selector| matches!(selector, Selector::Site(_));
        self.is_same_site || is_site(&self.source) || is_site(&self.destination)
    }

    /// Returns whether this rule allows its service from `source` to `destination`.
    pub fn applies_to(&self, source: Subject<'_>, destination: Subject<'_>) -> bool {
        let (from, to) = (source.identity, destination.identity);
        self.source.matches(source)
            && self.destination.matches(destination)
            && (self.destination != Selector::SameUser
                || from.effective_user() == to.effective_user())
            && (!self.is_same_site || from.shares_site(to))
    }
    /// Returns whether `subject` has to hold this rule.
    pub fn involves(&self, subject: Subject<'_>) -> bool {
        self.source.matches(subject) || self.destination.matches(subject)
    }

    /// Estimates the size of this rule in a message.
    pub fn estimate_encoded_bytes(&self) -> u64 {
        let count_bytes = |selector: &Selector| match selector {
            Selector::Tag(text)
            | Selector::User(text)
            | Selector::Node(text)
            | Selector::Site(text) => 2 + text.len(),
            Selector::Network(_) => 6,
            Selector::Any | Selector::Member | Selector::Tagged | Selector::SameUser => 1,
        };
        (count_bytes(&self.source) + count_bytes(&self.destination) + size_of::<Service>()) as u64
    }

    fn get_prefix_length_bits(&self) -> u64 {
        self.source.prefix_length_bit() | self.destination.prefix_length_bit()
    }
}

impl fmt::Display for Rule {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let suffix = if self.is_same_site { " (same site)" } else { "" };
        write!(formatter, "{} -> {} {}{suffix}", self.source, self.destination, self.service)
    }
}

/// The difference between two rule sets. Both lists are sorted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RuleDelta {
    pub removed: Vec<Rule>,
    pub added: Vec<Rule>,
}

impl RuleDelta {
    pub fn is_empty(&self) -> bool {
        self.removed.is_empty() && self.added.is_empty()
    }

    /// Returns one delta with the effect that `deltas` have in order on any set. Unlike in
    /// [`Self::compose`], they may add a rule that is present, or remove one that is absent.
    pub fn merge_all(deltas: &[&Self]) -> Self {
        let mut merged = Self::default();
        for (rule, is_added) in list_last_edits(deltas) {
            if is_added { &mut merged.added } else { &mut merged.removed }.push(rule.clone());
        }
        merged
    }

    /// Returns the delta that undoes this one.
    pub fn invert(&self) -> Self {
        Self { removed: self.added.clone(), added: self.removed.clone() }
    }

    /// Returns the difference that this delta and then `later` make together.
    pub fn compose(&self, later: &Self) -> Self {
        let merge = |first: Vec<Rule>, second| RuleSet::from([first, second].concat()).rules;
        Self {
            removed: merge(
                subtract_sorted(&self.removed, &later.added),
                subtract_sorted(&later.removed, &self.added),
            ),
            added: merge(
                subtract_sorted(&self.added, &later.removed),
                subtract_sorted(&later.added, &self.removed),
            ),
        }
    }
}

/// A set of allow rules. Whatever no rule allows is denied.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Deserialize)]
#[serde(from = "Vec<Rule>")]
pub struct RuleSet {
    /// Sorted and unique.
    rules: Vec<Rule>,
    /// The union of [`Selector::prefix_length_bit`] over `rules`.
    prefix_lengths: u64,
}

impl RuleSet {
    /// Returns the rules, sorted by relation and service.
    pub fn as_slice(&self) -> &[Rule] {
        &self.rules
    }

    /// Returns the argument for [`Subject::list_selectors`] that covers every network of these rules.
    pub fn prefix_lengths(&self) -> u64 {
        self.prefix_lengths
    }

    /// Returns whether `source` may open a flow to `port` on `destination`.
    pub fn allows(
        &self,
        source: Subject<'_>,
        destination: Subject<'_>,
        protocol: u8,
        port: u16,
    ) -> bool {
        self.any_rule(source, destination, |rule| rule.service.contains(protocol, port))
    }

    /// Returns whether either node may open some flow to the other.
    pub fn relates(&self, first: Subject<'_>, second: Subject<'_>) -> bool {
        self.any_rule(first, second, |_| true) || self.any_rule(second, first, |_| true)
    }

    /// Lists the services on `destination` that `source` may use. They can overlap.
    pub fn list_services(&self, source: Subject<'_>, destination: Subject<'_>) -> Vec<Service> {
        let mut services = Vec::new();
        self.any_rule(source, destination, |rule| {
            services.push(rule.service);
            false
        });
        services
    }

    /// Returns whether `predicate` holds for a rule from `source` to `destination`.
    pub fn any_rule<'a>(
        &'a self,
        source: Subject<'_>,
        destination: Subject<'_>,
        mut predicate: impl FnMut(&'a Rule) -> bool,
    ) -> bool {
        let mut destinations = destination.list_selectors(self.prefix_lengths);
        if source.identity.effective_user() != destination.identity.effective_user() {
            destinations.retain(|selector| *selector != Selector::SameUser);
        }
        let shares_site = source.identity.shares_site(destination.identity);
        source.list_selectors(self.prefix_lengths).iter().any(|source| {
            let from_source = find_equal_range(&self.rules, source, |rule| &rule.source);
            destinations
                .iter()
                .flat_map(|target| find_equal_range(from_source, target, |rule| &rule.destination))
                .any(|rule| (shares_site || !rule.is_same_site) && predicate(rule))
        })
    }

    /// Returns the delta that turns this set into `new`.
    pub fn diff(&self, new: &Self) -> RuleDelta {
        let (mut delta, mut old, mut new) = (RuleDelta::default(), &self.rules[..], &new.rules[..]);
        while let ([old_first, old_rest @ ..], [new_first, new_rest @ ..]) = (old, new) {
            // Most rules are equal, and that test is faster than an ordering.
            if old_first == new_first {
                (old, new) = (old_rest, new_rest);
            } else if old_first < new_first {
                delta.removed.push(old_first.clone());
                old = old_rest;
            } else {
                delta.added.push(new_first.clone());
                new = new_rest;
            }
        }
        delta.removed.extend_from_slice(old);
        delta.added.extend_from_slice(new);
        delta
    }

    /// Returns this set with `delta` applied. It copies each rule once.
    pub fn with_delta(&self, delta: &RuleDelta) -> Self {
        let edits = list_last_edits(&[delta]);
        let mut rules = Vec::with_capacity(self.rules.len() + delta.added.len());
        let mut remaining = &self.rules[..];
        for &(rule, is_added) in &edits {
            let (kept, rest) = remaining.split_at(count_rules_before(remaining, rule));
            rules.extend_from_slice(kept);
            rules.extend(is_added.then(|| rule.clone()));
            remaining = rest.strip_prefix(std::slice::from_ref(rule)).unwrap_or(rest);
        }
        rules.extend_from_slice(remaining);
        let mut edited = Self { rules, prefix_lengths: self.prefix_lengths };
        edited.refresh_prefix_lengths(edits.iter().map(|&(rule, _)| rule));
        edited
    }

    pub fn apply_delta(&mut self, delta: &RuleDelta) {
        if delta.removed.len() + delta.added.len() > MAX_IN_PLACE_EDIT_COUNT {
            return self.apply_deltas(&[delta]);
        }
        for rule in &delta.removed {
            if let Ok(index) = self.rules.binary_search(rule) {
                self.rules.remove(index);
            }
        }
        for rule in &delta.added {
            if let Err(index) = self.rules.binary_search(rule) {
                self.rules.insert(index, rule.clone());
            }
        }
        self.refresh_prefix_lengths(delta.removed.iter().chain(&delta.added));
    }

    /// Applies `deltas` in order. It moves each rule once, and compares only the edited ones.
    pub fn apply_deltas(&mut self, deltas: &[&RuleDelta]) {
        match deltas {
            [] => return,
            [delta] if delta.removed.len() + delta.added.len() <= MAX_IN_PLACE_EDIT_COUNT => {
                return self.apply_delta(delta);
            }
            _ => {}
        }
        let edits = list_last_edits(deltas);
        let capacity = self.rules.len() + edits.iter().filter(|(_, is_added)| *is_added).count();
        let mut previous =
            std::mem::replace(&mut self.rules, Vec::with_capacity(capacity)).into_iter();
        for &(rule, is_added) in &edits {
            let kept_count = count_rules_before(previous.as_slice(), rule);
            self.rules.extend(previous.by_ref().take(kept_count));
            if previous.as_slice().first() == Some(rule) {
                previous.next();
            }
            self.rules.extend(is_added.then(|| rule.clone()));
        }
        self.rules.extend(previous);
        self.refresh_prefix_lengths(edits.iter().map(|&(rule, _)| rule));
    }

    fn refresh_prefix_lengths<'a>(&mut self, mut edited: impl Iterator<Item = &'a Rule>) {
        if edited.any(|rule| rule.get_prefix_length_bits() != 0) {
            self.prefix_lengths = list_prefix_lengths(&self.rules);
        }
    }
}

/// Lists the rules of `deltas` in ascending order, each with whether its last edit adds it.
fn list_last_edits<'a>(deltas: &[&'a RuleDelta]) -> Vec<(&'a Rule, bool)> {
    let mut edits = Vec::new();
    // The newest edits go first, and the sort is stable.
    for delta in deltas.iter().rev() {
        edits.extend(delta.added.iter().map(|rule| (rule, true)));
        edits.extend(delta.removed.iter().map(|rule| (rule, false)));
    }
    edits.sort_by_key(|&(rule, _)| rule);
    edits.dedup_by_key(|&mut (rule, _)| rule);
    edits
}

/// Searches exponentially, so that the cost is logarithmic in the result.
fn count_rules_before(rules: &[Rule], rule: &Rule) -> usize {
    let mut bound = 1;
    while bound < rules.len() && rules[bound - 1] < *rule {
        bound *= 2;
    }
    bound / 2 + rules[bound / 2..bound.min(rules.len())].partition_point(|it| it < rule)
}

fn list_prefix_lengths(rules: &[Rule]) -> u64 {
    rules.iter().fold(0, |bits, rule| bits | rule.get_prefix_length_bits())
}

fn find_equal_range<'a>(
    rules: &'a [Rule],
    selector: &Selector,
    get_key: impl Fn(&Rule) -> &Selector,
) -> &'a [Rule] {
    let tail = &rules[rules.partition_point(|rule| get_key(rule) < selector)..];
    if tail.first().is_none_or(|rule| get_key(rule) != selector) {
        return &[];
    }
    &tail[..tail.partition_point(|rule| get_key(rule) == selector)]
}

fn subtract_sorted(rules: &[Rule], subtrahend: &[Rule]) -> Vec<Rule> {
    let mut others = subtrahend.iter().peekable();
    let is_absent = |rule: &&Rule| {
        while others.next_if(|other| other < rule).is_some() {}
        others.next_if_eq(rule).is_none()
    };
    rules.iter().filter(is_absent).cloned().collect()
}

impl From<Vec<Rule>> for RuleSet {
    fn from(mut rules: Vec<Rule>) -> Self {
        // The stable sort merges presorted runs in linear time, which `apply_delta` relies on.
        rules.sort();
        rules.dedup();
        Self { prefix_lengths: list_prefix_lengths(&rules), rules }
    }
}

impl FromIterator<Rule> for RuleSet {
    fn from_iter<I: IntoIterator<Item = Rule>>(rules: I) -> Self {
        Vec::from_iter(rules).into()
    }
}

impl Serialize for RuleSet {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.rules.serialize(serializer)
    }
}
