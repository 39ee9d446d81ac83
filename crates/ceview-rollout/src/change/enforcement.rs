//! Decides when a change is `enforced` (P5).
//!
//! In a fleet that churns, some node has always just returned and not caught up. A change therefore
//! waits for every reachable node only during its first `step_timeout`. From then on it waits for
//! its cohort: the nodes that were reachable at that time, and have been ever since.
//!
//! A policy also has the rules of earlier changes, which a node that has returned can lack. A rule
//! change waits for those of such nodes that were reachable at its start.

use std::collections::BTreeMap;

use ceview_model::{ChangeId, Generation, NodeId};
use roaring::{MultiOps, RoaringBitmap};
use serde::{Deserialize, Serialize};

use super::ChangeLog;
use crate::common::Common;
use crate::invariant::ensure;
use crate::{Behavior, ChangeKind, ChangeState, ClusterTime, Gate, InvariantError};

/// Bounds the work for a live node that never acknowledges. Beyond this count, the oldest complete
/// rule changes get no `enforced` time.
const MAX_COMPLETE_COUNT: usize = 1024;

/// A change that has started and is not enforced. It can be complete.
#[derive(Clone, Debug, Serialize, Deserialize)]
enum Enforcement {
    AllReachable {
        until: ClusterTime,
    },
    Cohort {
        nodes: RoaringBitmap,
        /// Later generations switch none of `nodes`.
        last_wave: Generation,
    },
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Enforcements {
    by_change: BTreeMap<ChangeId, Enforcement>,
    #[serde(with = "ceview_model::encoding::added")]
    backlogs: BTreeMap<ChangeId, Backlog>,
}

/// The nodes that lacked an earlier rule change when one started, and have been reachable since.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Backlog {
    nodes: RoaringBitmap,
    /// That of the previous rule change.
    generation: Generation,
}

impl Backlog {
    fn iter_lagging_nodes(&self, common: &Common) -> impl Iterator<Item = NodeId> {
        let nodes = (&self.nodes & common.members.reachable()).into_iter().map(NodeId);
        nodes.filter(|&node_id| {
            common.find_oldest_unacked(node_id).is_some_and(|oldest| oldest <= self.generation)
        })
    }
}

impl Enforcements {
    pub fn insert(&mut self, id: ChangeId, common: &Common) {
        let until = common.now() + common.settings.step_timeout;
        self.by_change.insert(id, Enforcement::AllReachable { until });
    }

    /// Makes the rule change `id`, which has just started, wait for the reachable nodes that lack an
    /// earlier one. `earlier` has the generations of those, newest first.
    pub fn insert_backlog(
        &mut self,
        id: ChangeId,
        earlier: impl Iterator<Item = Generation>,
        common: &Common,
    ) {
        let oldest_pending = common.generations.find_oldest_pending();
        let Some(oldest) =
            oldest_pending.filter(|_| common.version.supports(Behavior::EnforcedBacklogs))
        else {
            return;
        };
        let generations = Vec::from_iter(earlier.take_while(|&it| it >= oldest));
        let pending = generations.iter().map(|&it| common.generations.get_pending(it));
        let nodes = pending.union() & common.members.reachable();
        if !Gate::EnforcedBacklog.is_open(nodes.is_empty()) {
            self.backlogs.insert(id, Backlog { nodes, generation: generations[0] });
        }
    }

    pub fn is_empty(&self) -> bool {
        self.by_change.is_empty()
    }

    /// Returns whether change `id` was being tracked.
    pub fn remove(&mut self, id: ChangeId) -> bool {
        self.backlogs.remove(&id);
        self.by_change.remove(&id).is_some()
    }

    /// Returns the nodes for which the `enforced` state of change `id` waits.
    pub fn get_awaited_nodes<'a>(&'a self, id: ChangeId, common: &'a Common) -> &'a RoaringBitmap {
        match self.by_change.get(&id) {
            Some(Enforcement::Cohort { nodes, .. }) => nodes,
            _ => common.members.reachable(),
        }
    }

    pub fn have_awaited_nodes_acked(
        &self,
        id: ChangeId,
        generation: Generation,
        common: &Common,
    ) -> bool {
        common.generations.get_pending(generation).is_disjoint(self.get_awaited_nodes(id, common))
    }

    /// Records that `wave` of the renumber or rotation `id` switches the nodes in `switched`.
    pub fn record_switch_wave(&mut self, id: ChangeId, wave: Generation, switched: &RoaringBitmap) {
        if let Some(Enforcement::Cohort { nodes, last_wave }) = self.by_change.get_mut(&id)
            && !nodes.is_disjoint(switched)
        {
            *last_wave = wave;
        }
    }

    /// Returns whether no node that the renumber or rotation `id` awaits is in one of the
    /// `unswitched` sets, and each has acknowledged those of `waves` that switch an awaited node.
    pub fn is_switch_enforced<'a>(
        &self,
        id: ChangeId,
        unswitched: impl IntoIterator<Item = &'a RoaringBitmap>,
        waves: &[Generation],
        common: &Common,
    ) -> bool {
        let last_wave = match self.by_change.get(&id) {
            Some(&Enforcement::Cohort { last_wave, .. }) => last_wave,
            _ => common.generations.head().generation,
        };
        // The newest wave is the likeliest to be unacknowledged, and each older one costs its offline nodes.
        let mut awaited_waves = waves.iter().rev().filter(|&&wave| wave <= last_wave);
        unswitched.into_iter().all(|nodes| nodes.is_disjoint(self.get_awaited_nodes(id, common)))
            && awaited_waves.all(|&wave| self.have_awaited_nodes_acked(id, wave, common))
    }

    /// Returns whether the awaited nodes have acknowledged the started rule change `id`.
    /// `is_previous_enforced` describes the open rule change before it, if there is one.
    pub fn are_rules_enforced(
        &self,
        id: ChangeId,
        is_previous_enforced: bool,
        changes: &ChangeLog,
        common: &Common,
    ) -> bool {
        let change = changes.get(id);
        let generation = change.generation.expect("the change has started");
        // The changes of different parts do not start in the order of their IDs.
        let unenforced = self.by_change.keys().map(|&id| changes.get(id));
        let mut earlier = unenforced.filter(|it| it.generation < change.generation);

        self.have_awaited_nodes_acked(id, generation, common)
            && is_previous_enforced
            && earlier.all(|it| it.kind != ChangeKind::Policy)
            && self.iter_backlogged_nodes(id, common).next().is_none()
    }

    /// Iterates over the reachable nodes that lack an earlier step of the rule change `id`, or an earlier change.
    pub fn iter_backlogged_nodes(
        &self,
        id: ChangeId,
        common: &Common,
    ) -> impl Iterator<Item = NodeId> {
        self.backlogs.get(&id).into_iter().flat_map(|backlog| backlog.iter_lagging_nodes(common))
    }

    /// Forms the cohorts that are due, and removes unreachable nodes from the others.
    pub fn update_cohorts(&mut self, common: &Common) {
        let (last_wave, reachable) =
            (common.generations.head().generation, common.members.reachable());
        self.backlogs.values_mut().for_each(|backlog| backlog.nodes &= reachable);
        for enforcement in self.by_change.values_mut() {
            match enforcement {
                Enforcement::AllReachable { until } if common.now() < *until => {}
                Enforcement::AllReachable { .. } => {
                    *enforcement = Enforcement::Cohort { nodes: reachable.clone(), last_wave }
                }
                Enforcement::Cohort { nodes, .. } => *nodes &= reachable,
            }
        }
    }

    /// Lists the complete changes that are not enforced, oldest first. The flag is set on those
    /// that are to be abandoned after one last check.
    pub fn list_complete(&self, changes: &ChangeLog) -> Vec<(ChangeId, bool)> {
        let ids = self.by_change.keys().copied();
        let ids: Vec<_> =
            ids.filter(|&id| changes.get(id).state >= ChangeState::Complete).collect();
        let excess_count = ids.len().saturating_sub(MAX_COMPLETE_COUNT);
        ids.into_iter().enumerate().map(|(index, id)| (id, index < excess_count)).collect()
    }

    pub fn check_invariants(&self, changes: &ChangeLog) -> Result<(), InvariantError> {
        for &id in self.by_change.keys() {
            ensure!(
                changes
                    .find(id)
                    .is_ok_and(|it| it.generation.is_some() && it.enforced_unix_ms.is_none()),
                "change {id} awaits enforcement, and is enforced or has not started"
            );
        }
        Ok(())
    }
}
