//! Runs the `tests` of a policy against the nodes of a mesh.

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::collections::hash_map::Entry;
use std::net::Ipv4Addr;

use ceview_model::{Identity, Rule, RuleSet, Selector, Service, Subject};
use foldhash::{HashMap, HashSet};
use ipnet::Ipv4Net;
use rangemap::RangeInclusiveSet;
use roaring::RoaringBitmap;
use smallvec::SmallVec;
use smol_str::SmolStr;

use crate::coverage::{BlockIndex, Coverage, Pairs, SourceGroup};
use crate::error::{Diagnostic, Diagnostics, PolicyError};
use crate::node_sets::{Bounded, NodeSets, NodeSetsBuilder, WorkLimitExceeded, select_members};
use crate::sites::{PairScope, SiteMap, deduplicate_sites};

/// The assertions run once for each range that the mesh can have.
const MAX_POSSIBLE_RANGE_COUNT: usize = 32;
const MAX_PLACEHOLDER_COUNT: usize = 1_000_000;
const ADDRESS_HELP: &str = "give a row of the inventory its address";

/// Expects one verdict for every node of `source` and every node of `destination`.
#[derive(Clone, Debug)]
pub struct Assertion {
    pub offset: usize,
    pub source: Selector,
    pub destination: Selector,
    /// One of these must be allowed, or all of them denied.
    pub protocols: SmallVec<[u8; 2]>,
    pub port: u16,
    pub is_allowed: bool,
    pub scope: PairScope,
}

impl Assertion {
    /// Returns everything but the offset.
    pub fn get_claim(&self) -> (&Selector, &Selector, &[u8], u16, bool, PairScope) {
        (&self.source, &self.destination, &self.protocols, self.port, self.is_allowed, self.scope)
    }

    pub fn uses_sites(&self) -> bool {
        let is_site = |selector: &Selector| matches!(selector, Selector::Site(_));
        self.scope != PairScope::All || is_site(&self.source) || is_site(&self.destination)
    }

    pub fn uses_service(&self, service: Service) -> bool {
        self.protocols.iter().any(|&protocol| service.contains(protocol, self.port))
    }

    pub fn list_services(&self) -> SmallVec<[Service; 2]> {
        let to_service =
            |&protocol| Service { protocol, first_port: self.port, last_port: self.port };
        self.protocols.iter().map(to_service).collect()
    }
}

/// The nodes on which assertions run.
#[derive(Clone, Copy)]
pub struct TestedNodes<'a> {
    pub subjects: &'a [Subject<'a>],
    /// The mesh's address range. `None` infers it from `subjects`.
    pub range: Option<Ipv4Net>,
    /// Unless this is empty, tests only the pairs of which one of these `subjects` is an end.
    pub required_ends: &'a [Subject<'a>],
    /// If this is set, an `accept` fails only for the pairs that these rules allow.
    pub previous_rules: Option<&'a RuleSet>,
    /// Formats a rule that fails a `deny` between these nodes.
    pub describe_rule: &'a dyn Fn(&Rule) -> String,
}

impl<'a> TestedNodes<'a> {
    pub fn new(subjects: &'a [Subject<'a>], range: Option<Ipv4Net>) -> Self {
        let describe_rule = &Rule::to_string;
        Self { subjects, range, required_ends: &[], previous_rules: None, describe_rule }
    }
}

/// Reports each assertion that fails. `ineffective_parts` may be why a rule is missing.
pub fn run_assertions(
    assertions: &[Assertion],
    rules: &RuleSet,
    nodes: TestedNodes<'_>,
    ineffective_parts: &[PolicyError],
    diagnostics: &mut Diagnostics,
) {
    let Some(first) = assertions.first() else { return };
    if report_failures_in_each_range(assertions, rules, nodes, ineffective_parts, diagnostics)
        .is_err()
    {
        let message = format!(
            "{} assertions on {} rules and {} nodes exceed the work limit for tests",
            assertions.len(),
            rules.as_slice().len(),
            nodes.subjects.len()
        );
        let help = "write fewer tests, or select nodes by tag in the rules";
        diagnostics.add_error(Diagnostic::new(first.offset, message).with_help(help));
    }
}

/// If neither `nodes.range` nor an address is known, the mesh's range can be any network that a rule
/// names, or none of them. The assertions have to hold in each case.
fn report_failures_in_each_range(
    assertions: &[Assertion],
    rules: &RuleSet,
    nodes: TestedNodes<'_>,
    ineffective_parts: &[PolicyError],
    diagnostics: &mut Diagnostics,
) -> Bounded<()> {
    let is_range_known =
        nodes.range.is_some() || nodes.subjects.iter().any(|it| !it.address.is_unspecified());
    let ranges = if is_range_known { BTreeSet::new() } else { list_possible_ranges(rules) };
    if ranges.is_empty() {
        return report_failures(assertions, rules, nodes, ineffective_parts, "", diagnostics);
    }
    if ranges.len() > MAX_POSSIBLE_RANGE_COUNT {
        let message = format!(
            "no node has an address, and the rules name over {MAX_POSSIBLE_RANGE_COUNT} networks that could be the mesh's range"
        );
        diagnostics
            .add_error(Diagnostic::new(assertions[0].offset, message).with_help(ADDRESS_HELP));
        return Ok(());
    }
    let error_count = diagnostics.get_error_count();
    for range in [None].into_iter().chain(ranges.into_iter().map(Some)) {
        let description = range.map_or("in no network of the rules".into(), |it| it.to_string());
        let note = format!(
            "; this assumes that the mesh's range is {description}: if not, {ADDRESS_HELP}"
        );
        let nodes = TestedNodes { range, ..nodes };
        report_failures(assertions, rules, nodes, ineffective_parts, &note, diagnostics)?;
        if diagnostics.get_error_count() > error_count {
            break;
        }
    }
    Ok(())
}

fn list_possible_ranges(rules: &RuleSet) -> BTreeSet<Ipv4Net> {
    let rule_ends = rules.as_slice().iter().flat_map(|rule| [&rule.source, &rule.destination]);
    let ranges = rule_ends.filter_map(|selector| match selector {
        Selector::Network(network) if (1..=30).contains(&network.prefix_len()) => Some(*network),
        _ => None,
    });
    ranges.collect()
}

/// `note` ends the help of each failure.
fn report_failures(
    assertions: &[Assertion],
    rules: &RuleSet,
    nodes: TestedNodes<'_>,
    ineffective_parts: &[PolicyError],
    note: &str,
    diagnostics: &mut Diagnostics,
) -> Bounded<()> {
    let find_address = || {
        let addresses =
            nodes.subjects.iter().map(|it| it.address).filter(|it| !it.is_unspecified());
        let range = nodes.range.or_else(|| infer_range(addresses.clone()));
        let used = || coalesce_addresses(addresses.collect());
        range.map_or(Ipv4Addr::UNSPECIFIED, |range| find_placeholder_address(range, used(), rules))
    };
    report_failures_at(assertions, rules, nodes, find_address, ineffective_parts, note, diagnostics)
}

/// Like [`report_failures`]. `find_address` returns the address of nodes that have none.
pub fn report_failures_at<'a>(
    assertions: &'a [Assertion],
    rules: &RuleSet,
    nodes: TestedNodes<'_>,
    find_address: impl FnOnce() -> Ipv4Addr,
    ineffective_parts: &[PolicyError],
    note: &str,
    diagnostics: &mut Diagnostics,
) -> Bounded<()> {
    let selectors = assertions.iter().flat_map(|item| [&item.source, &item.destination]);
    let previous_rules = nodes.previous_rules.map_or(&[][..], RuleSet::as_slice);
    let all_rules = rules.as_slice().iter().chain(previous_rules);
    let rule_ends = all_rules.clone().flat_map(|rule| [&rule.source, &rule.destination]);
    let uses_sites =
        assertions.iter().any(Assertion::uses_sites) || all_rules.clone().any(Rule::uses_sites);
    let free_address = LazyCell::new(find_address);
    // `required_ends` get the first indexes.
    let subjects = nodes.required_ends.iter().chain(nodes.subjects).map(|&subject| {
        // An import allocates the address of an inventory row that has none.
        let has_address = !subject.address.is_unspecified();
        if has_address { subject } else { Subject { address: *free_address, ..subject } }
    });
    let deduplicate = |count| {
        let selectors = selectors.clone().chain(rule_ends.clone());
        deduplicate_subjects(selectors, subjects.clone().take(count), uses_sites)
    };
    let required_count = match nodes.required_ends.len() {
        count @ ..=1 => count as u32,
        count => deduplicate(count).len() as u32,
    };
    let mut subjects = deduplicate(usize::MAX);
    // This keeps only the first subject for certain.
    if uses_sites && required_count <= 1 {
        subjects = deduplicate_sites(&selectors.clone().chain(rule_ends).collect(), subjects);
    }
    let members = select_members(selectors, &subjects);
    let (mut builder, mut placeholders) = (NodeSetsBuilder::default(), Vec::new());
    let mut ids = HashMap::default();
    // With sites, the placeholders of an end depend on the other end.
    let to_key = |end: &'a Selector, other: &'a Selector| {
        (end, (uses_sites && members[end].is_empty()).then_some(other))
    };
    let ends = assertions
        .iter()
        .flat_map(|it| [to_key(&it.source, &it.destination), to_key(&it.destination, &it.source)]);
    for key @ (selector, other) in ends {
        let Entry::Vacant(entry) = ids.entry(key) else { continue };
        let mut nodes = members[selector].clone();
        if nodes.is_empty()
            && let Some((identity, address)) = build_placeholder(selector, *free_address)
        {
            let other = other.filter(|_| identity.site.is_none());
            let sites = other.into_iter().flat_map(|it| list_sites(it, &members[it], &subjects));
            for site in [identity.site.clone()].into_iter().chain(sites.map(Some)) {
                nodes.push((subjects.len() + placeholders.len()) as u32);
                placeholders.push((Identity { site, ..identity.clone() }, address));
            }
        }
        if placeholders.len() > MAX_PLACEHOLDER_COUNT {
            return Err(WorkLimitExceeded);
        }
        entry.insert(builder.intern(&nodes));
    }
    subjects.extend(
        placeholders.iter().map(|(identity, address)| Subject { identity, address: *address }),
    );

    let required_ids = (required_count > 0).then(|| {
        HashMap::from_iter(ids.iter().map(|(&key, &id)| {
            let required = builder.get(id).iter().take_while(|&node| node < required_count);
            (key, builder.intern(&Vec::from_iter(required)))
        }))
    });
    let blocks = builder.evaluate(&Vec::from_iter(rules.as_slice()), &subjects)?;
    let previous_blocks = (nodes.previous_rules)
        .map(|_| builder.evaluate(&Vec::from_iter(previous_rules), &subjects))
        .transpose()?;
    let sites = SiteMap::new(if uses_sites { &subjects } else { &[] });
    let sets = builder.build(subjects.len(), [&sites; 2]);
    let index = BlockIndex::new(&sets, blocks.into_iter().map(|(_, block)| block));
    let previous_index = previous_blocks
        .map(|blocks| BlockIndex::new(&sets, blocks.into_iter().map(|(_, block)| block)));
    // A destination in the text yields an assertion for each user of a group, and one error.
    for entry in assertions.chunk_by(|first, second| first.offset == second.offset) {
        if diagnostics.is_stopped() {
            break;
        }
        let cases = entry.iter().flat_map(|assertion| {
            let source = to_key(&assertion.source, &assertion.destination);
            let destination = to_key(&assertion.destination, &assertion.source);
            let cases = match &required_ids {
                None => [Some((ids[&source], ids[&destination])), None],
                Some(required) => [
                    Some((required[&source], ids[&destination])),
                    Some((ids[&source], required[&destination])),
                ],
            };
            cases.into_iter().flatten().map(move |ends| (assertion, ends))
        });
        let has_nodes = |id| !sets.get(id).is_empty();
        for (assertion, ends) in cases.filter(|(_, ends)| has_nodes(ends.0) && has_nodes(ends.1)) {
            let pairs = Pairs {
                source: ends.0,
                destination: ends.1,
                scope: assertion.scope,
                sites: &sites,
            };
            let has_all_pairs = required_ids.is_none() && previous_index.is_none();
            if assertion.is_allowed && has_all_pairs && lacks_shared_site(&sets, pairs) {
                diagnostics.add_error(describe_missing_sites(assertion));
                break;
            }
            let counterexample = match previous_index.as_ref().filter(|_| assertion.is_allowed) {
                Some(previous) => find_closed_pair(&sets, [previous, &index], assertion, pairs)?,
                None => find_counterexample(&sets, &index, assertion, pairs)?,
            };
            if let Some((source, destination)) = counterexample {
                let pair = [source, destination].map(|node| subjects[node as usize]);
                diagnostics.add_error(describe_failure(
                    assertion,
                    pair,
                    rules,
                    nodes.describe_rule,
                    ineffective_parts,
                    note,
                ));
                break;
            }
        }
    }
    Ok(())
}

/// Drops each subject that has the tags and user of an earlier one, unless one of `selectors`
/// tells them apart by name or address, or `uses_sites` is set and their sites differ.
fn deduplicate_subjects<'a, 's>(
    selectors: impl Iterator<Item = &'a Selector>,
    subjects: impl Iterator<Item = Subject<'s>>,
    uses_sites: bool,
) -> Vec<Subject<'s>> {
    let (mut names, mut networks) = (HashSet::default(), HashSet::default());
    for selector in selectors {
        match selector {
            Selector::Node(name) => _ = names.insert(name),
            Selector::Network(network) => _ = networks.insert(*network),
            _ => {}
        }
    }
    let prefix_lengths: BTreeSet<_> = networks.iter().map(Ipv4Net::prefix_len).collect();
    let mut seen_keys = HashSet::default();
    let is_distinct = |&Subject { identity, address }: &Subject<'s>| {
        // Networks nest, so the longest match determines all others.
        let enclosing =
            prefix_lengths.iter().map(|&length| Ipv4Net::new_assert(address, length).trunc());
        let network = enclosing.rev().find(|network| networks.contains(network));
        names.contains(&identity.name)
            || seen_keys.insert((
                &identity.tags,
                &identity.user,
                network,
                identity.site.as_ref().filter(|_| uses_sites),
            ))
    };
    subjects.filter(is_distinct).collect()
}

/// Returns a node that has only the attribute that `selector` names. It is tested when no real
/// node matches, so that no test passes for lack of nodes. An unknown name has its own error.
fn build_placeholder(selector: &Selector, mut address: Ipv4Addr) -> Option<(Identity, Ipv4Addr)> {
    let mut identity = Identity::default();
    match selector {
        Selector::Tag(tag) => identity.tags.push(tag.clone()),
        Selector::User(user) => identity.user = Some(user.clone()),
        Selector::Site(site) => identity.site = Some(site.clone()),
        Selector::Network(network) => address = network.addr(),
        Selector::Node(_) => return None,
        _ => {}
    }
    Some((identity, address))
}

/// Lists the sites of `members`, which `selector` matches, or those of its placeholders.
fn list_sites(selector: &Selector, members: &[u32], subjects: &[Subject<'_>]) -> BTreeSet<SmolStr> {
    match (selector, members) {
        (Selector::Site(site), _) => [site.clone()].into(),
        (_, []) => [SmolStr::default()].into(),
        _ => members.iter().filter_map(|&it| subjects[it as usize].identity.site.clone()).collect(),
    }
}

/// Returns whether `pairs` are those within a site, and there is none.
fn lacks_shared_site(
    sets: &NodeSets,
    Pairs { source, destination, scope, sites }: Pairs<'_>,
) -> bool {
    let has_no_pair = |node| sites.get_neighbors(node).is_disjoint(sets.get(destination));
    scope == PairScope::SameSite && sets.get(source).iter().all(has_no_pair)
}

fn describe_missing_sites(Assertion { offset, source, destination, .. }: &Assertion) -> Diagnostic {
    let message =
        format!("test failed: no node of {source} shares a site with a node of {destination}");
    Diagnostic::new(*offset, message).with_help(
        "give the nodes their sites first, or in the same change with `ceview policy apply FILE --inventory CSV`",
    )
}

pub fn coalesce_addresses(mut addresses: Vec<Ipv4Addr>) -> RangeInclusiveSet<u32> {
    addresses.sort_unstable();
    let runs = addresses.chunk_by(|first, second| second.to_bits() - first.to_bits() <= 1);
    runs.map(|run| run[0].to_bits()..=run[run.len() - 1].to_bits()).collect()
}

/// Finds an address that a new node could get: a free one in the range, if possible outside the
/// parts of it that `rules` name. `excluded` has the addresses of the nodes.
pub fn find_placeholder_address(
    range: Ipv4Net,
    mut excluded: RangeInclusiveSet<u32>,
    rules: &RuleSet,
) -> Ipv4Addr {
    let rule_ends = rules.as_slice().iter().flat_map(|rule| [&rule.source, &rule.destination]);
    let networks = Vec::from_iter(rule_ends.filter_map(|selector| match selector {
        Selector::Network(network) => Some(*network),
        _ => None,
    }));
    let hosts = range.network().to_bits() + 1..=range.broadcast().to_bits() - 1;
    let find_gap = |set: &RangeInclusiveSet<u32>| set.gaps(&hosts).next().map(|gap| *gap.start());
    let first_free = find_gap(&excluded);
    for network in networks.iter().filter(|network| !network.contains(&range)) {
        excluded.insert(network.network().to_bits()..=network.broadcast().to_bits());
    }
    find_gap(&excluded).or(first_free).unwrap_or(*hosts.start()).into()
}

/// Returns the smallest network of at least a /16 that has all `addresses`.
fn infer_range(addresses: impl Iterator<Item = Ipv4Addr> + Clone) -> Option<Ipv4Net> {
    let (first, last) = (addresses.clone().min()?, addresses.max()?);
    let prefix_length = (first.to_bits() ^ last.to_bits()).leading_zeros().min(16);
    Some(Ipv4Net::new_assert(first, prefix_length as u8).trunc())
}

/// Returns a source and a destination node with the verdict that `assertion` does not expect.
fn find_counterexample(
    sets: &NodeSets,
    index: &BlockIndex<'_>,
    assertion: &Assertion,
    pairs @ Pairs { source, destination, scope, sites }: Pairs<'_>,
) -> Bounded<Option<(u32, u32)>> {
    let blocks = index.find_overlapping(source, destination, &assertion.list_services())?;
    if !assertion.is_allowed && scope == PairScope::All && blocks.iter().all(|it| !it.is_same_site)
    {
        sets.count_set_operations(blocks.len(), sets.get(source))?;
        let find_common = |first, second| (sets.get(first) & sets.get(second)).min();
        let pairs = blocks.iter().filter_map(|block| {
            find_common(source, block.source).zip(find_common(destination, block.destination))
        });
        return Ok(pairs.min());
    }
    let coverage = Coverage::new(sets, pairs, blocks, sites)?;
    for group in &coverage.groups {
        let denied = find_denied_destinations(&coverage, group, assertion)?;
        let unexpected =
            if assertion.is_allowed { denied } else { coverage.list_destinations(group)? - denied };
        if let Some(destination) = unexpected.min() {
            return Ok(Some((group.representatives[0], destination)));
        }
    }
    Ok(None)
}

/// Returns a pair for which the first of `indexes` allows a protocol of `assertion`, and the second none.
fn find_closed_pair(
    sets: &NodeSets,
    indexes: [&BlockIndex<'_>; 2],
    assertion: &Assertion,
    pairs @ Pairs { source, destination, sites, .. }: Pairs<'_>,
) -> Bounded<Option<(u32, u32)>> {
    let [previous, coverage] = indexes.map(|index| {
        let blocks = index.find_overlapping(source, destination, &assertion.list_services())?;
        Coverage::new(sets, pairs, blocks, sites)
    });
    let (previous, coverage) = (previous?, coverage?);
    let mut previous_groups = HashMap::default();
    for group in &previous.groups {
        previous_groups.extend(group.representatives.iter().map(|&node| (node, group)));
    }
    for group in &coverage.groups {
        let denied = find_denied_destinations(&coverage, group, assertion)?;
        let mut visited = HashSet::default();
        for &node in group.representatives.iter().take_while(|_| !denied.is_empty()) {
            let previous_group = previous_groups[&node];
            if !visited.insert(previous_group.representatives[0]) {
                continue;
            }
            let excused = find_denied_destinations(&previous, previous_group, assertion)?;
            if let Some(destination) = (&denied - excused).min() {
                return Ok(Some((node, destination)));
            }
        }
    }
    Ok(None)
}

/// Returns the destinations on which `group` may use no protocol of `assertion`.
fn find_denied_destinations(
    coverage: &Coverage<'_>,
    group: &SourceGroup,
    assertion: &Assertion,
) -> Bounded<RoaringBitmap> {
    let mut denied = coverage.list_destinations(group)?;
    for &protocol in &assertion.protocols {
        denied &= coverage.find_denied(group, protocol, assertion.port)?;
    }
    Ok(denied)
}

fn describe_failure(
    assertion: &Assertion,
    [source, destination]: [Subject<'_>; 2],
    rules: &RuleSet,
    describe_rule: &dyn Fn(&Rule) -> String,
    ineffective_parts: &[PolicyError],
    note: &str,
) -> Diagnostic {
    let describe_node = |subject: Subject<'_>, selector: &Selector| match &subject.identity.name {
        name if name.is_empty() || matches!(selector, Selector::Node(_)) => selector.to_string(),
        name => match &subject.identity.site {
            Some(site) => format!("{selector} (node {name} in site {site})"),
            None => format!("{selector} (node {name})"),
        },
    };
    let services: Vec<_> = assertion.list_services().iter().map(Service::to_string).collect();
    let mut message = format!(
        "test failed: expected {} from {} to {} on {}",
        if assertion.is_allowed { "accept" } else { "deny" },
        describe_node(source, &assertion.source),
        describe_node(destination, &assertion.destination),
        services.join(" or "),
    );
    let mut cause = ", but no rule allows it".to_owned();
    rules.any_rule(source, destination, |rule| {
        let is_match = assertion.uses_service(rule.service);
        if is_match {
            cause = format!(", but {} allows it", describe_rule(rule));
        }
        is_match
    });
    message += &cause;
    let mut help = "correct the rules, or update the test".to_owned();
    for part in ineffective_parts.iter().filter(|_| assertion.is_allowed) {
        help += &format!("; on line {}, {}", part.location.line, part.message);
    }
    Diagnostic::new(assertion.offset, message).with_help(help + note)
}
