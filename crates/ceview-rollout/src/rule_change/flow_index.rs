//! Says between which nodes traffic can pass that a rule change, or one before it, removed (R9).

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use ceview_model::{Generation, NodeId, RuleSet, Service, subtract_services};
use foldhash::HashMap;
use roaring::RoaringBitmap;

use super::RuleChanges;
use super::service_lookup::ServiceLookup;
use super::silent_pairs::{Pair, Removal, SilentPairs, is_pair_known_behind};
use crate::classes::MAX_LISTED_COUNT;
use crate::common::Common;
use crate::node_map::collect_sorted;
use crate::{OpenFlow, PartName};

/// Pairs that are behind the same removals.
struct PairClass {
    removals: Arc<Vec<Removal>>,
    /// The pairs are not behind the removals before this index.
    first_index: usize,
    /// Only a suspected instance can be behind the removals before this index (R33).
    first_known_index: usize,
    pairs: Vec<Pair>,
    ends: RoaringBitmap,
}

impl PairClass {
    fn new(
        removals: Arc<Vec<Removal>>,
        [first_index, first_known_index]: [usize; 2],
        pairs: Vec<Pair>,
        common: &Common,
    ) -> Self {
        let get_ends = |&pair: &Pair| common.find_filtering_end(pair).map_or(pair, |end| [end; 2]);
        let mut ends = Vec::from_iter(pairs.iter().flat_map(get_ends).map(|end| end.0));
        ends.sort_unstable();
        ends.dedup();
        let ends = collect_sorted(ends);
        Self { removals, first_index, first_known_index, pairs, ends }
    }
}

/// Returns those of `removals` from one of `parts` that precede `generation`, and that of `generation`.
fn split_removals<'a>(
    removals: &'a [Removal],
    generation: Generation,
    parts: &'a [PartName],
) -> (impl DoubleEndedIterator<Item = &'a Removal> + Clone, Option<&'a Removal>) {
    let (earlier, rest) =
        removals.split_at(removals.partition_point(|it| it.generation < generation));
    let earlier = earlier.iter().take(if parts.is_empty() { 0 } else { usize::MAX });
    let own = rest.first().filter(|removal| removal.generation == generation);
    (earlier.filter(|removal| removal.parts.intersects(parts)), own)
}

/// The open flows at one moment. Building it reads each pair once, however many changes are open.
#[derive(Default)]
pub(crate) struct OpenFlowIndex(Vec<PairClass>);

impl RuleChanges {
    /// Covers at least the changes of `generations`, among the nodes that `is_included`
    /// accepts. `rules` are the current ones.
    pub fn index_open_flows(
        &self,
        generations: RangeInclusive<Generation>,
        common: &Common,
        rules: &RuleSet,
        is_included: &dyn Fn(NodeId) -> bool,
    ) -> OpenFlowIndex {
        let OpenFlowIndex(mut classes) =
            OpenFlowIndex::new(&self.silent_pairs, common, is_included);
        let changes = self.iter().enumerate();
        for (index, change) in changes.filter(|(_, it)| generations.contains(&it.generation)) {
            let mut pairs_by_services: BTreeMap<_, Vec<Pair>> = BTreeMap::new();
            for (pair, services) in self.list_unshared_flows(index, common, rules, is_included) {
                let known_index =
                    usize::from(!is_pair_known_behind(pair, change.generation, common));
                pairs_by_services.entry((services, known_index)).or_default().push(pair);
            }
            classes.extend(pairs_by_services.into_iter().map(
                |((services, known_index), pairs)| {
                    let removal = Removal::new(change.generation, services);
                    PairClass::new(Arc::new(vec![removal]), [0, known_index], pairs, common)
                },
            ));
        }
        OpenFlowIndex(classes)
    }
}

impl OpenFlowIndex {
    pub(super) fn new(
        pairs: &SilentPairs,
        common: &Common,
        is_included: &dyn Fn(NodeId) -> bool,
    ) -> Self {
        let mut classes = Vec::new();
        for group in pairs.groups() {
            let mut pairs_by_index: BTreeMap<_, Vec<Pair>> = BTreeMap::new();
            for (pair, first_index) in group.iter_open(common) {
                if common.iter_enforcers(pair).all(is_included) {
                    let needs_suspect =
                        |it: &Removal| !is_pair_known_behind(pair, it.generation, common);
                    let count = group.removals()[first_index..].partition_point(needs_suspect);
                    pairs_by_index
                        .entry([first_index, first_index + count])
                        .or_default()
                        .push(pair);
                }
            }
            let to_class =
                |(index, pairs)| PairClass::new(group.removals().clone(), index, pairs, common);
            classes.extend(pairs_by_index.into_iter().map(to_class));
        }
        Self(classes)
    }

    /// Returns the ends of the flows that `generation` removed, and of those that earlier
    /// generations removed from `parts`. Omits a flow that needs a suspected instance,
    /// which no cut-off would stop (R33).
    pub fn list_ends(&self, generation: Generation, parts: &[PartName]) -> RoaringBitmap {
        let mut ends = RoaringBitmap::new();
        for class in &self.0 {
            let (mut earlier, own) =
                split_removals(&class.removals[class.first_known_index..], generation, parts);
            if own.is_some() || earlier.next().is_some() {
                ends |= &class.ends;
            }
        }
        ends
    }

    /// Returns the ends of every flow that a generation up to `generation` removed from `parts`.
    pub fn list_all_ends(&self, generation: Generation, parts: &[PartName]) -> RoaringBitmap {
        let classes = self.0.iter().filter(|class| {
            let removals = class.removals[class.first_index..].iter();
            removals
                .take_while(|it| it.generation <= generation)
                .any(|it| it.parts.intersects(parts))
        });
        classes.fold(RoaringBitmap::new(), |ends, class| ends | &class.ends)
    }

    /// Lists what `generation` removed, and what earlier ones removed from `parts` unless the current `rules`
    /// allow it again, in the order of the pairs. What needs a suspected instance is a flow of its own.
    pub fn list_flows(
        &self,
        generation: Generation,
        parts: &[PartName],
        common: &Common,
        rules: &RuleSet,
    ) -> Vec<OpenFlow> {
        let (mut flows, mut lookup) = (Vec::new(), None);
        for class in &self.0 {
            let suspected = &class.removals[class.first_index..class.first_known_index];
            let known = &class.removals[class.first_known_index..];
            for (removals, is_suspected) in [(known, false), (suspected, true)] {
                let (earlier, own) = split_removals(removals, generation, parts);
                let Some(newest) = own.or(earlier.clone().next_back()) else { continue };
                // A list that was cut short cannot show that all of its services are allowed again.
                let mut is_truncated =
                    earlier.clone().any(|it| it.services.len() >= MAX_LISTED_COUNT);
                let earlier = earlier.flat_map(|removal| removal.services.iter().copied());
                let earlier = merge_services(earlier.collect());
                is_truncated |= earlier.len() >= MAX_LISTED_COUNT;
                let own = own.into_iter().flat_map(|it| it.services.iter().take(MAX_LISTED_COUNT));
                let list_denied = |allowed: &[Service]| -> Arc<[Service]> {
                    let mut services = subtract_services(earlier.clone(), allowed.to_vec());
                    if services.is_empty() && is_truncated {
                        services.clone_from(&earlier);
                    }
                    services.extend(own.clone());
                    subtract_services(services, Vec::new()).into()
                };
                let mut services_by_classes = HashMap::default();
                for &pair @ [source, destination] in &class.pairs {
                    let mut lookup = (!earlier.is_empty()).then(|| {
                        lookup.get_or_insert_with(|| ServiceLookup::new(rules, &[], common))
                    });
                    let classes = lookup.as_mut().map(|lookup| lookup.classify(pair));
                    let services = services_by_classes.entry(classes).or_insert_with(|| {
                        list_denied(lookup.map_or(&[], |lookup| lookup.list_services(pair)))
                    });
                    if !services.is_empty() {
                        let (services, generation) = (services.clone(), newest.generation);
                        flows.push(OpenFlow {
                            source,
                            destination,
                            services,
                            generation,
                            is_suspected,
                            countdown_end: None,
                        });
                    }
                }
            }
        }
        let get_key = |flow: &OpenFlow| (flow.source, flow.destination, flow.is_suspected);
        flows.sort_unstable_by_key(get_key);
        flows.dedup_by(|flow, kept| {
            let is_same = get_key(flow) == get_key(kept);
            if is_same {
                let services = [&*kept.services, &*flow.services].concat();
                kept.services = subtract_services(services, Vec::new()).into();
                kept.generation = kept.generation.max(flow.generation);
            }
            is_same
        });
        for flow in flows.iter_mut().filter(|flow| flow.services.len() > MAX_LISTED_COUNT) {
            flow.services = flow.services[..MAX_LISTED_COUNT].into();
        }
        flows
    }
}

/// Returns the first [`MAX_LISTED_COUNT`] disjoint ranges of `services`.
fn merge_services(services: Vec<Service>) -> Vec<Service> {
    let mut merged = subtract_services(services, Vec::new());
    merged.truncate(MAX_LISTED_COUNT);
    merged
}
