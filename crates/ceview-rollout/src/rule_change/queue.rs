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
        self.review.take_if(|review| Some(review.basis) != queue.get_basis());
        let Some(basis) = queue.get_basis() else { return 0 };
        if !is_blocked(self) {
            return 1;
        }
        if self.review.is_some() || !common.version.supports(Behavior::ExactRemovedFlows) {
            return 0;
        }
        self.review =
            Some(QueueReview { basis, denied_pairs: self.apply_oldest(policies, common) });
        match is_blocked(self) {
            false => 1,
            true if self.may_start_whole_queue(policies, common) => queue.len(),
            true => 0,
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

    /// Returns whether the newest queued change can start although older ones wait, as a rollback of
    /// the removal that they wait for can. No node then ever has the rules of an older one.
    ///
    /// Its old rules are those of the change before it. So whatever can pass now, by the current rules
    /// or as a removed flow, has to be allowed by one of these two.
    fn may_start_whole_queue(&self, policies: &PolicyStore, common: &Common) -> bool {
        let queue = policies.queue();
        let (newest, saved) = (&queue[queue.len() - 1], &policies.get_saved().1.rules);
        let mut older = queue.iter().take(queue.len() - 1);
        if queue.len() == 1 || older.any(|queued| !queued.retags.is_empty()) {
            return false;
        }
        let mut previous = saved.clone();
        newest.rules.iter().for_each(|it| Arc::make_mut(&mut previous).apply_delta(&it.invert()));
        let lost = policies.current().rules.diff(&previous).removed;
        // A rule selects other nodes after a retag, so only an equal rule with equal tags covers it.
        let is_restored =
            |rule| newest.retags.is_empty() && saved.as_slice().binary_search(rule).is_ok();
        Gate::SkippedRuleChanges.is_open(lost.iter().all(is_restored)) && {
            let lookup = ServiceLookup::new(saved, &newest.retags, common);
            let denied_pairs = self.silent_pairs.subtract_allowed(lookup, common);
            list_blockers_among(&denied_pairs, self, common).next().is_none()
        }
    }
}
