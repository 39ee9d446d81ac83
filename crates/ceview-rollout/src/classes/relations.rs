//! Finds the services between two classes in a few integer lookups, however many rules there are.

use std::sync::Arc;

use ceview_model::{Rule, RuleSet, Selector, Service, subtract_services};
use foldhash::HashMap;
use smallvec::SmallVec;

use super::Classifier;

/// The most services that [`ServiceSets::list_removed`] returns, and the size of a small set.
pub(crate) const MAX_LISTED_COUNT: usize = 16;

/// Indexes into [`ServiceSets`], sorted and unique.
pub(crate) type SetIds = SmallVec<[u32; 4]>;

/// One rule set, by the indexes that a [`Classifier`] has for each source and destination, and by
/// [`Rule::is_same_site`].
pub(crate) struct Relations<T>(HashMap<(u32, u32, bool), T>);

impl<T: Copy> Relations<T> {
    /// `summarize` receives the rules from one selector to another. `classifier` knows both.
    pub fn new(
        classifier: &Classifier<'_>,
        rules: &RuleSet,
        mut summarize: impl FnMut(&[Rule]) -> T,
    ) -> Self {
        let groups = rules.as_slice().chunk_by(Rule::has_same_relation);
        let indexes = &classifier.selector_indexes;
        let to_key =
            |rule: &Rule| (indexes[&rule.source], indexes[&rule.destination], rule.is_same_site);
        Self(groups.map(|rules| (to_key(&rules[0]), summarize(rules))).collect())
    }

    /// Iterates over the summaries of the rules from class `source` to class `destination`.
    pub fn iter_between(
        &self,
        classifier: &Classifier<'_>,
        source: u32,
        destination: u32,
        shares_site: bool,
    ) -> impl Iterator<Item = T> {
        let (sources, source_user) = &classifier.signatures[source as usize];
        let (destinations, user) = &classifier.signatures[destination as usize];
        let is_excluded = move |index: u32| {
            source_user != user && *classifier.selectors[index as usize] == Selector::SameUser
        };
        let destinations = destinations.iter().filter(move |&&index| !is_excluded(index));
        let pairs = destinations.flat_map(|&to| sources.iter().map(move |&from| (from, to)));
        pairs.flat_map(move |(from, to)| {
            let local = shares_site.then(|| self.0.get(&(from, to, true))).flatten();
            self.0.get(&(from, to, false)).into_iter().chain(local).copied()
        })
    }
}

/// Sorted lists of services, each stored once.
#[derive(Default)]
pub(crate) struct ServiceSets {
    sets: Vec<Arc<[Service]>>,
    /// The same sets without overlaps.
    disjoint_sets: Vec<Vec<Service>>,
    ids: HashMap<Arc<[Service]>, u32>,
    /// What remains of a set without some large ones.
    remainders: HashMap<(u32, SetIds), Vec<Service>>,
}

impl ServiceSets {
    pub fn intern_services(&mut self, rules: &[Rule]) -> u32 {
        *self.ids.entry(rules.iter().map(|rule| rule.service).collect()).or_insert_with_key(|set| {
            self.sets.push(set.clone());
            self.disjoint_sets.push(subtract_services(set.to_vec(), Vec::new()));
            self.sets.len() as u32 - 1
        })
    }

    pub fn list_services(&self, ids: &[u32]) -> Vec<Service> {
        ids.iter().flat_map(|&id| self.sets[id as usize].iter().copied()).collect()
    }

    /// Lists the services that one of the sets `previous` has and none of `current` has, in at most
    /// `max_count` ranges. The flag says that none was left out.
    pub fn list_removed(
        &mut self,
        previous: &[u32],
        current: &[u32],
        max_count: usize,
    ) -> (Vec<Service>, bool) {
        let get_set = |id: u32| &self.disjoint_sets[id as usize];
        let (large, small): (SetIds, SetIds) =
            current.iter().copied().partition(|&id| get_set(id).len() > MAX_LISTED_COUNT);
        let small = self.list_services(&small);
        let (mut removed, mut is_complete) = (Vec::new(), true);
        for &id in previous.iter().filter(|id| !current.contains(id)) {
            let remainder = self.remainders.entry((id, large.clone())).or_insert_with(|| {
                let overlaps =
                    large.iter().flat_map(|&other| intersect_services(get_set(id), get_set(other)));
                subtract_services(get_set(id).clone(), overlaps.collect())
            });
            let denied = subtract_services(list_protocols(remainder), small.clone());
            let mut services = intersect_services(&denied, remainder);
            removed.extend(services.by_ref().take(max_count));
            is_complete &= services.next().is_none();
        }
        let mut removed = subtract_services(removed, Vec::new());
        is_complete &= removed.len() <= max_count;
        removed.truncate(max_count);
        (removed, is_complete)
    }
}

/// Lists all ports of each protocol in the sorted `services`.
fn list_protocols(mut services: &[Service]) -> Vec<Service> {
    let mut protocols = Vec::new();
    while let Some(&Service { protocol, .. }) = services.first() {
        protocols.push(Service { protocol, first_port: 0, last_port: u16::MAX });
        services = &services[services.partition_point(|it| it.protocol == protocol)..];
    }
    protocols
}

/// Intersects two sorted and disjoint lists, with one binary search for each of `windows`.
fn intersect_services(windows: &[Service], services: &[Service]) -> impl Iterator<Item = Service> {
    windows.iter().flat_map(move |&Service { protocol, first_port, last_port }| {
        let start =
            services.partition_point(|it| (it.protocol, it.last_port) < (protocol, first_port));
        let overlaps = services[start..]
            .iter()
            .take_while(move |it| (it.protocol, it.first_port) <= (protocol, last_port));
        overlaps.map(move |it| Service {
            protocol,
            first_port: it.first_port.max(first_port),
            last_port: it.last_port.min(last_port),
        })
    })
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn list_ports(services: &[Service]) -> BTreeSet<(u8, u16)> {
        services
            .iter()
            .flat_map(|it| (it.first_port..=it.last_port).map(|port| (it.protocol, port)))
            .collect()
    }

    #[test]
    fn removed_services_are_a_part_of_the_set_difference() {
        for seed in 0..2000_u32 {
            let mut bytes = [0; 4 * 128];
            blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof().fill(&mut bytes);
            let mut sets = ServiceSets::default();
            let ids = Vec::from_iter(bytes.chunks(128).map(|bytes| {
                let rules = bytes.chunks(2).take(1 << (bytes[127] % 7)).map(|pair| {
                    let (protocol, first_port) = (pair[0] % 2, u16::from(pair[0] / 4));
                    let service = Service {
                        protocol,
                        first_port,
                        last_port: first_port + u16::from(pair[1] % 4),
                    };
                    Rule {
                        source: Selector::Any,
                        destination: Selector::Any,
                        service,
                        is_same_site: false,
                    }
                });
                sets.intern_services(RuleSet::from_iter(rules).as_slice())
            }));
            let (previous, current) = ids.split_at(2);
            let expected = &list_ports(&sets.list_services(previous))
                - &list_ports(&sets.list_services(current));
            let (removed, is_complete) = sets.list_removed(previous, current, MAX_LISTED_COUNT);
            let actual = list_ports(&removed);
            assert!(actual.is_subset(&expected), "seed={seed}");
            assert!(!is_complete || actual == expected, "seed={seed}");
            assert!(actual.len() >= expected.len().min(MAX_LISTED_COUNT), "seed={seed}");
        }
    }
}
