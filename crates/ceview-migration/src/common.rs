//! The parts of the state that every kind of transition reads.

use std::sync::Arc;

use crate::model::{Generation, NodeId, Operation};
use serde::{Deserialize, Serialize};

use crate::clock::Clock;
use crate::generations::{Draft, GenerationLog};
use crate::membership::Members;
use crate::peering::Peerings;
use crate::{ClusterTime, FormatVersion, Node, Settings};

/// A transition gets a shared reference to this, and returns a [`Draft`] for [`Common::publish`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Common {
    /// Stored in front of the state, because it selects the encoding.
    #[serde(skip)]
    pub version: FormatVersion,
    pub clock: Clock,
    pub settings: Arc<Settings>,
    pub members: Members,
    pub peerings: Peerings,
    pub generations: GenerationLog,
}

impl Common {
    pub fn now(&self) -> ClusterTime {
        self.clock.now()
    }

    /// Applies the record edits of `draft`, and appends it as the next generation.
    pub fn publish(&mut self, draft: Draft) -> Generation {
        for operation in draft.iter_record_edits() {
            if let Operation::SetKeys(node_id, keys) = operation
                && !self.version.omits_old_keys()
                && !self.members[*node_id].record.keys.iter().all(|key| keys.contains(key))
            {
                self.members.record_dropped_key(*node_id, self.generations.get_next_generation());
            }
            self.members.edit_record(operation);
        }
        self.generations.append(draft, &self.members, self.clock.now())
    }

    pub fn publish_unless_empty(&mut self, draft: Draft) {
        if !draft.is_empty() {
            self.publish(draft);
        }
    }

    /// Returns whether every reachable node that `generation` affects has acknowledged it.
    pub fn is_enforced(&self, generation: Generation) -> bool {
        self.generations.get_pending(generation).is_disjoint(self.members.reachable())
    }

    /// Returns whether two nodes have a peering that more than a suspected instance can use (R33).
    pub fn is_peering_in_use(&self, first: NodeId, second: NodeId) -> bool {
        self.peerings.get(first).get(&second).is_some_and(|peering| {
            !peering.is_dropped
                || self.version.precedes_version_5()
                || !self.peerings.is_only_suspected(first, second, &self.members, self.now())
        })
    }

    /// Returns since when `node` has been offline or has left a generation unacknowledged.
    pub fn get_silence_start(&self, node: &Node) -> Option<ClusterTime> {
        let oldest = self.generations.iter_unacked(node).next();
        let emitted_at = oldest.and_then(|generation| self.generations.get_emitted_at(generation));
        emitted_at.into_iter().chain(node.replica.is_none().then_some(node.offline_since)).min()
    }

    /// Returns whether a change with `deadline` need not wait any longer for acknowledgements of the
    /// retire step `generation`. No node is cut off for those, so the wait ends by itself (R18).
    pub fn is_retirement_settled(&self, generation: Generation, deadline: ClusterTime) -> bool {
        let is_overdue =
            |emitted_at| self.now() >= deadline.max(emitted_at + self.settings.step_timeout);
        self.is_enforced(generation)
            || !self.version.is_migrating()
                && self.generations.get_emitted_at(generation).is_some_and(is_overdue)
    }

    pub fn insert_node(&mut self, node: Node) {
        self.peerings.insert_node(node.id());
        self.generations.insert_node(node.id());
        self.members.insert(node);
    }

    /// Deletes the removed node `node_id`, which has no peering.
    pub fn delete_node(&mut self, node_id: NodeId) {
        self.peerings.delete_node(node_id);
        self.generations.delete_node(node_id);
        self.members.delete(node_id);
    }

    /// Records that the next generation enrolls or removes `node_id`.
    pub fn record_membership_change(&mut self, node_id: NodeId) {
        if !self.version.accepts_stale_enrollments() {
            self.members.set_membership_generation(node_id, self.generations.get_next_generation());
        }
    }

    /// Requires `node_id` to load a snapshot of the next generation or a later one. Its backlog
    /// stays, so that gates keep waiting for it until it has acknowledged that snapshot.
    pub fn start_incarnation(&mut self, node_id: NodeId) {
        let (generation, now) = (self.generations.get_next_generation(), self.now());
        self.members.start_incarnation(node_id, generation, now, &self.settings);
    }
}
