//! The rule changes that are saved and have not started, and what keeps them from starting (R9).

use std::collections::VecDeque;
use std::sync::Arc;

use ceview_model::{ChangeId, Generation, NodeId};
use derive_more::{Deref, DerefMut};
use serde::{Deserialize, Serialize};

use super::lost_flows::iter_lost_history_blockers;
use super::service_lookup::ServiceLookup;
use super::silent_pairs::{Pair, SilentPairs};
use super::{OpenFlowIndex, RuleChanges};
use crate::common::Common;
use crate::policy_store::{PolicyStore, QueuedRuleChange};
use crate::{Behavior, Gate};

/// A review keeps this many skips to changes that are no longer the newest. Each log entry reads them.
const MAX_OLDER_SKIP_COUNT: usize = 8;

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

/// What the oldest queued change leaves of the removed flows. Finding that takes a pass over the
/// rules, so it is done once for each state of the queue and not for each log entry (R23).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct QueueReview {
    basis: ReviewBasis,
    denied_pairs: SilentPairs,
    /// Shortest first.
    #[serde(with = "ceview_model::encoding::added")]
    skips: Vec<QueueSkip>,
}

/// The `count` oldest queued changes, which can start as one generation once nothing blocks them.
/// Nodes return and leases end while the queue stays the same, so each log entry checks that again.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct QueueSkip {
    count: usize,
    last_id: ChangeId,
    /// The removed flows that the last of these changes does not allow again.
    denied_pairs: SilentPairs,
}

/// The IDs of the oldest and the newest queued change, and the length of the queue.
type ReviewBasis = (ChangeId, ChangeId, usize);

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
        let review = started.review.as_ref().filter(|it| Some(it.basis) == self.get_basis());
        review.map_or(&started.silent_pairs, |review| &review.denied_pairs)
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

    fn get_basis(&self) -> Option<ReviewBasis> {
        Some((self.front()?.id, self.back()?.id, self.len()))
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
    /// Returns how many queued changes start now, in one generation.
    pub fn count_startable(&mut self, policies: &PolicyStore, common: &Common) -> usize {
        let queue = policies.queue();
        let is_blocked = |started: &Self| {
            !Gate::PreviousRuleChange.is_open(queue.list_blockers(started, common).next().is_none())
        };
        let outdated = self.review.take_if(|review| Some(review.basis) != queue.get_basis());
        let Some(basis) = queue.get_basis() else { return 0 };
        if !is_blocked(self) {
            return 1;
        }
        if self.review.is_none() && common.version.supports(Behavior::ExactRemovedFlows) {
            let denied_pairs = self.apply_oldest(policies, common);
            self.review = Some(QueueReview { basis, denied_pairs, skips: Vec::new() });
            if !is_blocked(self) {
                return 1;
            }
            let older_skips = outdated.into_iter().flat_map(|review| review.skips);
            let older_skips = older_skips.filter(|skip| self.should_retain_skip(skip, queue));
            let newest_skip = self.plan_skip(policies, common);
            let skips = older_skips.take(MAX_OLDER_SKIP_COUNT).chain(newest_skip).collect();
            self.review.as_mut().expect("the review was just set").skips = skips;
        }
        let mut skips = self.review.iter().flat_map(|review| &review.skips);
        let is_ready = |skip: &&QueueSkip| {
            list_blockers_among(&skip.denied_pairs, self, common).next().is_none()
        };
        skips.find(is_ready).map_or(0, |skip| skip.count)
    }

    /// Returns whether `skip` still has the oldest changes of a longer `queue`, and its last change can
    /// allow a removed flow again.
    fn should_retain_skip(&self, skip: &QueueSkip, queue: &RuleQueue) -> bool {
        skip.count < queue.len() && {
            let QueuedRuleChange { id, rules: delta, retags, .. } = &queue[skip.count - 1];
            let restores_service =
                || delta.as_ref().is_some_and(|it| self.silent_pairs.has_service_of(&it.added));
            *id == skip.last_id && (!retags.is_empty() || restores_service())
        }
    }

    /// Returns the removed flows that the oldest queued change does not allow again.
    fn apply_oldest(&self, policies: &PolicyStore, common: &Common) -> SilentPairs {
        let QueuedRuleChange { rules: delta, retags, .. } = &policies.queue()[0];
        let added = delta.as_ref().map_or(&[][..], |delta| &delta.added);
        if retags.is_empty() && !self.silent_pairs.has_service_of(added) {
            return self.silent_pairs.clone();
        }
        let mut rules = policies.current().rules.clone();
        delta.iter().for_each(|delta| Arc::make_mut(&mut rules).apply_delta(delta));
        self.silent_pairs.subtract_allowed(ServiceLookup::new(&rules, retags, common), common)
    }

    /// Returns a skip if the newest queued change may start although older ones wait, as a rollback of
    /// the removal that they wait for may. No node then ever has the rules of an older one.
    ///
    /// Its old rules are those of the change before it. So whatever can pass now, by the current rules
    /// or as a removed flow, has to be allowed by one of these two.
    fn plan_skip(&self, policies: &PolicyStore, common: &Common) -> Option<QueueSkip> {
        let queue = policies.queue();
        let (newest, saved) = (&queue[queue.len() - 1], &policies.get_saved().1.rules);
        let mut older = queue.iter().take(queue.len() - 1);
        if queue.len() == 1 || older.any(|queued| !queued.retags.is_empty()) {
            return None;
        }
        let mut previous = saved.clone();
        newest.rules.iter().for_each(|it| Arc::make_mut(&mut previous).apply_delta(&it.invert()));
        let lost = policies.current().rules.diff(&previous).removed;
        // A rule selects other nodes after a retag, so only an equal rule with equal tags covers it.
        let is_restored =
            |rule| newest.retags.is_empty() && saved.as_slice().binary_search(rule).is_ok();
        Gate::SkippedRuleChanges.is_open(lost.iter().all(is_restored)).then(|| {
            let lookup = ServiceLookup::new(saved, &newest.retags, common);
            let denied_pairs = self.silent_pairs.subtract_allowed(lookup, common);
            QueueSkip { count: queue.len(), last_id: newest.id, denied_pairs }
        })
    }
}
