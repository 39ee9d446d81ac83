//! Decides when a change is `enforced` (P5).
//!
//! In a fleet that churns, some node has always just returned and not caught up. A change therefore
//! waits for every reachable node only during its first `step_timeout`. From then on it waits for
//! its cohort: the nodes that were reachable at that time, and have been ever since.

use ceview_model::{ChangeId, Generation};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::{ChangeKind, ChangeState, ClusterTime, FormatVersion, Mesh};

/// Bounds the work for a live node that never acknowledges. Beyond this count, the oldest complete
/// rule changes get no `enforced` time.
const MAX_COMPLETE_COUNT: usize = 1024;

/// A change that has started and is not enforced. It can be complete.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Enforcement {
    AllReachable {
        until: ClusterTime,
    },
    Cohort {
        nodes: RoaringBitmap,
        /// Later generations switch none of `nodes`.
        last_wave: Generation,
    },
}

impl Mesh {
    /// A version 1 state tracks nothing, so each of its changes waits for every reachable node.
    pub(crate) fn track_enforcement(&mut self, id: ChangeId) {
        if self.version >= FormatVersion::V2 {
            let until = self.now() + self.settings.step_timeout;
            self.enforcements.insert(id, Enforcement::AllReachable { until });
        }
    }

    /// Returns the nodes for which the `enforced` state of change `id` waits.
    pub(crate) fn get_awaited_nodes(&self, id: ChangeId) -> &RoaringBitmap {
        match self.enforcements.get(&id) {
            Some(Enforcement::Cohort { nodes, .. }) => nodes,
            _ => &self.nodes.reachable,
        }
    }

    pub(crate) fn have_awaited_nodes_acked(&self, id: ChangeId, generation: Generation) -> bool {
        self.log.get_pending(generation).is_disjoint(self.get_awaited_nodes(id))
    }

    /// Records that `wave` of the renumber or rotation `id` switches the nodes in `switched`.
    pub(crate) fn record_switch_wave(
        &mut self,
        id: ChangeId,
        wave: Generation,
        switched: &RoaringBitmap,
    ) {
        if let Some(Enforcement::Cohort { nodes, last_wave }) = self.enforcements.get_mut(&id)
            && !nodes.is_disjoint(switched)
        {
            *last_wave = wave;
        }
    }

    /// Marks the renumber or rotation `id` enforced if no awaited node is in one of the
    /// `unswitched` sets, and each has acknowledged those of `waves` that switch an awaited node.
    pub(crate) fn check_switch_enforced<'a>(
        &mut self,
        id: ChangeId,
        unswitched: impl IntoIterator<Item = &'a RoaringBitmap>,
        waves: &[Generation],
    ) {
        let last_wave = match self.enforcements.get(&id) {
            Some(&Enforcement::Cohort { last_wave, .. }) => last_wave,
            _ => self.head().generation,
        };
        let mut awaited_waves = waves.iter().filter(|&&wave| wave <= last_wave);
        if unswitched.into_iter().all(|nodes| nodes.is_disjoint(self.get_awaited_nodes(id)))
            && awaited_waves.all(|&wave| self.have_awaited_nodes_acked(id, wave))
        {
            self.mark_enforced(id);
        }
    }

    /// Marks the started rule change `id` enforced if the awaited nodes have acknowledged it.
    /// `is_previous_enforced` describes the open rule change before it, if there is one.
    pub(crate) fn check_rules_enforced(&mut self, id: ChangeId, is_previous_enforced: bool) {
        let change = self.changes.get(id);
        let generation = change.generation.expect("the change has started");
        // Applying the same policy again affects no node, and must not pass for its enforcement.
        let mut earlier = self.enforcements.range(..id).map(|(&id, _)| self.changes.get(id));
        let has_own_effect = change.audience_count > 0;
        if self.have_awaited_nodes_acked(id, generation)
            && (has_own_effect
                || is_previous_enforced && earlier.all(|it| it.kind != ChangeKind::Policy))
        {
            self.mark_enforced(id);
        }
    }

    /// Forms and shrinks the cohorts, and gives complete rule changes their `enforced` time.
    pub(crate) fn advance_enforcements(&mut self) {
        let (now, head, reachable) = (self.now(), self.head().generation, &self.nodes.reachable);
        for enforcement in self.enforcements.values_mut() {
            match enforcement {
                Enforcement::AllReachable { until } if now < *until => {}
                Enforcement::AllReachable { .. } => {
                    *enforcement = Enforcement::Cohort { nodes: reachable.clone(), last_wave: head }
                }
                Enforcement::Cohort { nodes, .. } => *nodes &= reachable,
            }
        }
        let ids = self.enforcements.keys().copied();
        let complete_ids: Vec<_> =
            ids.filter(|&id| self.changes.get(id).state == ChangeState::Complete).collect();
        let excess_count = complete_ids.len().saturating_sub(MAX_COMPLETE_COUNT);
        let (abandoned_ids, retained_ids) = complete_ids.split_at(excess_count);
        retained_ids.iter().for_each(|&id| self.check_rules_enforced(id, true));
        abandoned_ids.iter().for_each(|id| drop(self.enforcements.remove(id)));
    }
}
