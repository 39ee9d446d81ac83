//! Says between which nodes traffic can pass that a rule change, or one before it, removed (R9).

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use crate::model::{Generation, NodeId, RuleSet};
use roaring::RoaringBitmap;

use super::RuleChanges;
use super::silent_pairs::{Pair, Removal, is_pair_known_behind};
use crate::common::Common;

/// Pairs that are behind the same removals.
struct Part {
    removals: Arc<Vec<Removal>>,
    /// The pairs are not behind the removals before this index.
    first_index: usize,
    /// Only a suspected instance can be behind the removals before this index (R33).
    first_known_index: usize,
    ends: RoaringBitmap,
}

impl Part {
    fn new(
        removals: Arc<Vec<Removal>>,
        [first_index, first_known_index]: [usize; 2],
        pairs: Vec<Pair>,
    ) -> Self {
        let ends = pairs.iter().flatten().map(|end| end.0).collect();
        Self { removals, first_index, first_known_index, ends }
    }

    /// Returns the removals from index `start` that precede `generation`, and that of `generation`.
    fn split_removals(
        &self,
        start: usize,
        generation: Generation,
    ) -> (&[Removal], Option<&Removal>) {
        let open = &self.removals[start..];
        let (earlier, rest) = open.split_at(open.partition_point(|it| it.generation < generation));
        (earlier, rest.first().filter(|removal| removal.generation == generation))
    }
}

/// The open flows at one moment. Building it reads each pair once, however many changes are open.
#[derive(Default)]
pub(crate) struct OpenFlowIndex(Vec<Part>);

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
        let mut parts = Vec::new();
        let needs_suspect = |pair, generation| {
            !common.version.precedes_version_5() && !is_pair_known_behind(pair, generation, common)
        };
        for group in self.silent_pairs.groups() {
            let mut pairs_by_index: BTreeMap<_, Vec<Pair>> = BTreeMap::new();
            for (pair, first_index) in group.iter_open(common) {
                if pair.into_iter().all(is_included) {
                    let open = &group.removals()[first_index..];
                    let count = open.partition_point(|it| needs_suspect(pair, it.generation));
                    pairs_by_index
                        .entry([first_index, first_index + count])
                        .or_default()
                        .push(pair);
                }
            }
            let to_part = |(index, pairs)| Part::new(group.removals().clone(), index, pairs);
            parts.extend(pairs_by_index.into_iter().map(to_part));
        }
        let changes = self.iter().enumerate();
        for (index, change) in changes.filter(|(_, it)| generations.contains(&it.generation)) {
            let mut pairs_by_services: BTreeMap<_, Vec<Pair>> = BTreeMap::new();
            for flow in self.list_unshared_flows(index, common, rules, is_included) {
                let pair = [flow.source, flow.destination];
                let known_index = usize::from(needs_suspect(pair, change.generation));
                pairs_by_services.entry((flow.services, known_index)).or_default().push(pair);
            }
            parts.extend(pairs_by_services.into_iter().map(|((services, known_index), pairs)| {
                let removal = Removal { generation: change.generation, services };
                Part::new(Arc::new(vec![removal]), [0, known_index], pairs)
            }));
        }
        OpenFlowIndex(parts)
    }
}

impl OpenFlowIndex {
    /// Returns the ends of the flows that `generation` removed, and if `includes_earlier` is set,
    /// also of those that earlier generations removed. Omits a flow that needs a suspected instance,
    /// which no cut-off would stop (R33).
    pub fn list_ends(&self, generation: Generation, includes_earlier: bool) -> RoaringBitmap {
        let mut ends = RoaringBitmap::new();
        for part in &self.0 {
            let (earlier, own) = part.split_removals(part.first_known_index, generation);
            if own.is_some() || includes_earlier && !earlier.is_empty() {
                ends |= &part.ends;
            }
        }
        ends
    }

    /// Returns the ends of every flow that a generation up to `generation` removed.
    pub fn list_all_ends(&self, generation: Generation) -> RoaringBitmap {
        let parts = self.0.iter().filter(|it| it.removals[it.first_index].generation <= generation);
        parts.fold(RoaringBitmap::new(), |ends, part| ends | &part.ends)
    }
}
