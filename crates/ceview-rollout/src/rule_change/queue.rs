//! The rule changes that are saved and have not started, and what keeps them from starting (R9).

use std::borrow::Cow;
use std::collections::VecDeque;
use std::sync::Arc;

use ceview_model::{ChangeId, Generation, NodeId, RuleDelta, RuleSet};
use derive_more::{Deref, DerefMut};
use serde::{Deserialize, Serialize};

use super::lost_flows::iter_lost_history_blockers;
use super::service_lookup::ServiceLookup;
use super::silent_pairs::{Pair, SilentPairs};
use super::{OpenFlowIndex, RuleChanges};
use crate::common::Common;
use crate::parts::PartSet;
use crate::policy_store::{PolicyStore, QueuedRuleChange};
use crate::{Behavior, Gate, PartName};

/// A reason why the oldest queued change cannot start.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Blocker {
    /// The flows that the change of `generation` removed are not known yet.
    Unsearched { generation: Generation },
    /// The pair can pass a flow that `generation` removed, and that the queued change denies too.
    RemovedFlow { pair: Pair, generation: Generation },
    /// The node and another may run the rules of a history that a restore lost (R21).
    LostHistory(NodeId),
    /// So may the machines that the restored state lacks, until they are confirmed down.
    LostNodes,
}

/// The queue of one part, oldest first.
#[derive(Clone, Debug, Default, Deref, DerefMut, Serialize, Deserialize)]
#[serde(transparent)]
pub(crate) struct RuleQueue(VecDeque<QueuedRuleChange>);

/// What the oldest queued changes leave of the removed flows. Finding that takes a pass over the
/// rules, so it is done once for each change and not for each log entry (R23).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct QueueReview {
    /// The index and the ID of the newest reviewed change. A start or an abort moves it in the queue.
    newest: (usize, ChangeId),
    /// Shortest first. The first one has only the oldest change.
    prefixes: Vec<QueuePrefix>,
}

/// The `count` oldest queued changes. Once nothing blocks the last of them, it starts and skips the
/// others. Nodes return and leases end while the queue stays the same, so each log entry checks that.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct QueuePrefix {
    count: usize,
    /// The parts of the last of these changes.
    parts: PartSet,
    /// The flows that those parts removed, and that it does not allow again.
    denied_pairs: SilentPairs,
}

impl QueueReview {
    fn matches_queue(&self, queue: &RuleQueue) -> bool {
        queue.get(self.newest.0).is_some_and(|queued| queued.id == self.newest.1)
    }
}

/// What the review of one part's queue reads.
pub(crate) struct QueueContext<'a> {
    pub store: &'a PolicyStore,
    pub common: &'a Common,
    /// Returns the parts of a queued change, if it starts now.
    pub list_parts: &'a dyn Fn(&QueuedRuleChange) -> PartSet,
    /// Adds the rules of the other parts to a version of this one.
    pub build_union: &'a dyn Fn(&Arc<RuleSet>) -> Arc<RuleSet>,
}

impl RuleQueue {
    /// Returns whether the oldest change may start while removed flows can pass.
    pub fn may_overlap(&self, common: &Common) -> bool {
        // Changes start in saved order, so one that asks to overlap releases those before it.
        self.iter().any(|queued| queued.is_overlapping)
            || common.settings.is_overlapping && self.front().is_some_and(|it| !it.is_serial)
    }

    /// Lets change `id` and those before it overlap, and returns whether `id` is queued.
    pub fn release(&mut self, id: ChangeId) -> bool {
        let queued = self.iter_mut().find(|queued| queued.id == id);
        queued.map(|queued| queued.is_overlapping = true).is_some()
    }
}

impl RuleChanges {
    /// Lists what keeps the oldest change of a queue from starting. The gate and the progress of a queued
    /// change both read this, and the gate reads only its first item.
    pub fn list_blockers(&self, context: &QueueContext<'_>) -> Vec<Blocker> {
        let oldest = self.find_gated_oldest(context);
        oldest.iter().flat_map(|it| self.iter_blockers(it, context.common)).collect()
    }

    /// Indexes the flows of the pairs that [`Self::list_blockers`] has, and returns the parts that removed them.
    pub fn index_blocking_flows(&self, context: &QueueContext<'_>) -> (OpenFlowIndex, PartSet) {
        self.find_gated_oldest(context).map_or_else(Default::default, |oldest| {
            (
                OpenFlowIndex::new(&oldest.denied_pairs, context.common, &|_| true),
                oldest.parts.clone(),
            )
        })
    }

    /// Returns the oldest change of the queue, unless it may overlap.
    fn find_gated_oldest(&self, context: &QueueContext<'_>) -> Option<Cow<'_, QueuePrefix>> {
        let queue = context.store.queue();
        let oldest = queue.front().filter(|_| !queue.may_overlap(context.common))?;
        Some(match self.find_review(context.store) {
            Some(review) => Cow::Borrowed(&review.prefixes[0]),
            None => Cow::Owned(self.build_prefix(1, (context.list_parts)(oldest))),
        })
    }

    /// Returns the parts whose removals hold the queue of `store`.
    pub fn get_gating_parts(&self, store: &PolicyStore) -> PartSet {
        let review = self.find_review(store);
        review.map_or_else(
            || PartSet::from_iter([store.part().clone()]),
            |it| it.prefixes[0].parts.clone(),
        )
    }

    fn find_review(&self, store: &PolicyStore) -> Option<&Arc<QueueReview>> {
        self.reviews.get(store.part()).filter(|review| review.matches_queue(store.queue()))
    }

    fn build_prefix(&self, count: usize, parts: PartSet) -> QueuePrefix {
        QueuePrefix { count, denied_pairs: self.silent_pairs.select_parts(&parts), parts }
    }

    fn iter_blockers(
        &self,
        prefix: &QueuePrefix,
        common: &Common,
    ) -> impl Iterator<Item = Blocker> {
        let QueuePrefix { parts, denied_pairs, .. } = prefix;
        let unsearched = self.iter().filter(|it| !it.is_searched() && it.parts.intersects(parts));
        let removed =
            denied_pairs.iter_lagging_pairs(common.generations.head().generation, parts, common);
        unsearched
            .map(|change| Blocker::Unsearched { generation: change.generation })
            .chain(removed.map(|(pair, generation)| Blocker::RemovedFlow { pair, generation }))
            .chain(iter_lost_history_blockers(common))
    }

    /// Returns how many changes leave the queue now, and the review that [`Self::set_review`] has to store.
    /// The last of these changes starts, and skips the others.
    pub fn count_startable(&self, context: &QueueContext<'_>) -> (usize, Option<Arc<QueueReview>>) {
        let (queue, common) = (context.store.queue(), context.common);
        // The slices would outdate a review, and a search for a blocker would read each closed pair.
        let is_postponed = |prefix: &QueuePrefix| {
            self.has_unfinished_slices() && !prefix.denied_pairs.groups().is_empty()
        };
        let is_ready = |prefix: &QueuePrefix| {
            !is_postponed(prefix) && self.iter_blockers(prefix, common).next().is_none()
        };
        let is_open = self.find_gated_oldest(context).is_none_or(|oldest| is_ready(&oldest))
            || !context.store.part().is_main() && Gate::PartQueue.is_open(false);
        if Gate::PreviousRuleChange.is_open(is_open) {
            return (queue.len().min(1), None);
        }
        if !common.version.supports(Behavior::ExactRemovedFlows) || self.has_unfinished_slices() {
            return (0, None);
        }
        let mut review = self.find_review(context.store).cloned().unwrap_or_else(|| {
            Arc::new(QueueReview {
                newest: (0, queue[0].id),
                prefixes: vec![self.review_prefix(1, context)],
            })
        });
        self.extend_review(&mut review, context);
        let may_start = |prefix: &&QueuePrefix| {
            is_ready(prefix) || prefix.count > 1 && Gate::SkippedRuleChanges.is_open(false)
        };
        (review.prefixes.iter().find(may_start).map_or(0, |prefix| prefix.count), Some(review))
    }

    pub fn set_review(&mut self, part: &PartName, review: Option<Arc<QueueReview>>) {
        match review {
            Some(review) => _ = self.reviews.insert(part.clone(), review),
            None => _ = self.reviews.remove(part),
        }
    }

    /// Reviews further changes, up to the first that can allow a removed flow again. The next log entry
    /// continues from there. A retag is never skipped, so the review ends with the first one.
    fn extend_review(&self, review: &mut Arc<QueueReview>, context: &QueueContext<'_>) {
        let queue = context.store.queue();
        while queue[review.newest.0].retags.is_empty()
            && let index = review.newest.0 + 1
            && let Some(queued) = queue.get(index)
        {
            let review = Arc::make_mut(review);
            review.newest = (index, queued.id);
            // The old version of a staged change is the policy before it, so it skips none.
            if !queued.staging.is_enabled() && may_restore_flow(queued, &self.silent_pairs) {
                let prefix = self.review_prefix(index + 1, context);
                if review.prefixes.iter().all(|it| it.denied_pairs != prefix.denied_pairs) {
                    review.prefixes.push(prefix);
                }
                return;
            }
        }
    }

    fn review_prefix(&self, count: usize, context: &QueueContext<'_>) -> QueuePrefix {
        let (queue, common) = (context.store.queue(), context.common);
        let last = &queue[count - 1];
        let prefix = self.build_prefix(count, (context.list_parts)(last));
        if !may_restore_flow(last, &prefix.denied_pairs) {
            return prefix;
        }
        let deltas = Vec::from_iter(queue.range(..count).filter_map(|it| it.rules.as_deref()));
        let mut rules = context.store.current().rules.clone();
        if !deltas.is_empty() {
            Arc::make_mut(&mut rules).apply_delta(&RuleDelta::merge_all(&deltas));
        }
        // Without a retag, the other parts allow none of the removed flows.
        if !last.retags.is_empty() {
            rules = (context.build_union)(&rules);
        }
        let rules = prefix.denied_pairs.select_restoring_rules(&rules, common);
        let lookup = ServiceLookup::new(&rules, &last.retags, common);
        QueuePrefix { denied_pairs: prefix.denied_pairs.subtract_allowed(lookup, common), ..prefix }
    }
}

fn may_restore_flow(queued: &QueuedRuleChange, pairs: &SilentPairs) -> bool {
    !queued.retags.is_empty()
        || queued.rules.as_ref().is_some_and(|it| pairs.has_service_of(&it.added))
}
