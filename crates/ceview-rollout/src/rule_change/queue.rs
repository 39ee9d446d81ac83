//! The rule changes that are saved and have not started, and what keeps them from starting (R9).

use std::collections::VecDeque;
use std::sync::Arc;

use ceview_model::{ChangeId, Generation, NodeId, RuleDelta};
use derive_more::{Deref, DerefMut};
use serde::{Deserialize, Serialize};

use super::lost_flows::iter_lost_history_blockers;
use super::service_lookup::ServiceLookup;
use super::silent_pairs::{Pair, SilentPairs};
use super::{OpenFlowIndex, RuleChanges};
use crate::common::Common;
use crate::policy_store::{PolicyStore, QueuedRuleChange};
use crate::{Behavior, Gate};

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

/// Oldest first. It blocks only on the [`RuleChanges`] that it is given, so each policy can have a
/// queue of its own.
#[derive(Clone, Debug, Default, Deref, DerefMut, Serialize, Deserialize)]
#[serde(transparent)]
pub(crate) struct RuleQueue(VecDeque<QueuedRuleChange>);

/// What the oldest queued changes leave of the removed flows. Finding that takes a pass over the
/// rules, so it is done once for each change and not for each log entry (R23).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct QueueReview {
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
    /// The removed flows that the last of these changes does not allow again.
    denied_pairs: SilentPairs,
}

impl QueueReview {
    fn matches_queue(&self, queue: &RuleQueue) -> bool {
        queue.get(self.newest.0).is_some_and(|queued| queued.id == self.newest.1)
    }
}

impl RuleQueue {
    /// Lists what keeps the oldest change from starting. The gate and the progress of a queued change
    /// both read this, and the gate reads only its first item.
    pub fn list_blockers<'a>(
        &'a self,
        started: &'a RuleChanges,
        common: &'a Common,
    ) -> impl Iterator<Item = Blocker> + 'a {
        let pairs = self.get_denied_pairs(started);
        let is_gated = !self.is_empty() && !self.may_overlap(common);
        is_gated.then(|| list_blockers_among(pairs, started, common)).into_iter().flatten()
    }

    /// Indexes the flows of the pairs that [`Self::list_blockers`] has.
    pub fn index_blocking_flows(&self, started: &RuleChanges, common: &Common) -> OpenFlowIndex {
        OpenFlowIndex::new(self.get_denied_pairs(started), common, &|_| true)
    }

    fn get_denied_pairs<'a>(&self, started: &'a RuleChanges) -> &'a SilentPairs {
        let review = started.review.as_ref().filter(|review| review.matches_queue(self));
        review.map_or(&started.silent_pairs, |review| &review.prefixes[0].denied_pairs)
    }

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

fn list_blockers_among<'a>(
    pairs: &'a SilentPairs,
    started: &'a RuleChanges,
    common: &'a Common,
) -> impl Iterator<Item = Blocker> + 'a {
    let unsearched = started.iter().filter(|change| !change.is_searched());
    let removed = pairs.iter_lagging_pairs(common.generations.head().generation, common);
    unsearched
        .map(|change| Blocker::Unsearched { generation: change.generation })
        .chain(removed.map(|(pair, generation)| Blocker::RemovedFlow { pair, generation }))
        .chain(iter_lost_history_blockers(common))
}

impl RuleChanges {
    /// Returns how many changes leave the queue now. The last of them starts, and skips the others.
    pub fn count_startable(&mut self, policies: &PolicyStore, common: &Common) -> usize {
        let queue = policies.queue();
        self.review.take_if(|review| !review.matches_queue(queue));
        let Some(oldest) = queue.front() else { return 0 };
        if Gate::PreviousRuleChange.is_open(queue.list_blockers(self, common).next().is_none()) {
            return 1;
        }
        if !common.version.supports(Behavior::ExactRemovedFlows) {
            return 0;
        }
        let mut review = self.review.take().unwrap_or_else(|| QueueReview {
            newest: (0, oldest.id),
            prefixes: vec![self.review_prefix(1, policies, common)],
        });
        self.extend_review(&mut review, policies, common);
        let is_ready = |prefix: &&QueuePrefix| {
            let is_ready = list_blockers_among(&prefix.denied_pairs, self, common).next().is_none();
            is_ready || prefix.count > 1 && Gate::SkippedRuleChanges.is_open(false)
        };
        let count = review.prefixes.iter().find(is_ready).map_or(0, |prefix| prefix.count);
        self.review = Some(review);
        count
    }

    /// Reviews further changes, up to the first that can allow a removed flow again. The next log entry
    /// continues from there. A retag is never skipped, so the review ends with the first one.
    fn extend_review(&self, review: &mut QueueReview, policies: &PolicyStore, common: &Common) {
        let queue = policies.queue();
        while queue[review.newest.0].retags.is_empty()
            && let index = review.newest.0 + 1
            && let Some(queued) = queue.get(index)
        {
            review.newest = (index, queued.id);
            if self.may_restore_flow(queued) {
                let prefix = self.review_prefix(index + 1, policies, common);
                if review.prefixes.iter().all(|it| it.denied_pairs != prefix.denied_pairs) {
                    review.prefixes.push(prefix);
                }
                return;
            }
        }
    }

    fn may_restore_flow(&self, queued: &QueuedRuleChange) -> bool {
        !queued.retags.is_empty()
            || queued.rules.as_ref().is_some_and(|it| self.silent_pairs.has_service_of(&it.added))
    }

    fn review_prefix(&self, count: usize, policies: &PolicyStore, common: &Common) -> QueuePrefix {
        let (queue, last) = (policies.queue(), &policies.queue()[count - 1]);
        if !self.may_restore_flow(last) {
            return QueuePrefix { count, denied_pairs: self.silent_pairs.clone() };
        }
        let deltas = Vec::from_iter(queue.range(..count).filter_map(|it| it.rules.as_deref()));
        let mut rules = policies.current().rules.clone();
        if !deltas.is_empty() {
            Arc::make_mut(&mut rules).apply_delta(&RuleDelta::merge_all(&deltas));
        }
        let lookup = ServiceLookup::new(&rules, &last.retags, common);
        QueuePrefix { count, denied_pairs: self.silent_pairs.subtract_allowed(lookup, common) }
    }
}
