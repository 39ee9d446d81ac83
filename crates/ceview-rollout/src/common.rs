//! The parts of the state that every kind of transition reads.

use std::sync::Arc;

use ceview_model::{Generation, NodeId, Operation};
use serde::{Deserialize, Serialize};

use crate::clock::Clock;
use crate::generations::{Draft, GenerationLog};
use crate::membership::Members;
use crate::peering::Peerings;
use crate::{ClusterTime, FormatVersion, Gate, InvariantError, Node, Notice, Observer, Settings};

/// Bounds the backlog of a node whose disk fails, counted back from its previous acknowledgement.
/// A node that restarts from an earlier generation loads a snapshot.
const MAX_UNSTORED_COUNT: u64 = 1024;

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
    #[serde(with = "ceview_model::encoding::added")]
    pub legacy_peers: crate::adoption::LegacyPeers,
    #[serde(with = "ceview_model::encoding::added")]
    pub access: crate::access::AccessTable,
}

impl Common {
    pub fn now(&self) -> ClusterTime {
        self.clock.now()
    }

    /// Applies the record edits of `draft`, and appends it as the next generation.
    pub fn publish(&mut self, mut draft: Draft, observer: &mut dyn Observer) -> Generation {
        self.legacy_peers.forward_identities(&mut draft);
        self.access.follow_retags(
            &mut draft,
            self.generations.get_next_generation(),
            &self.members,
        );
        let has_key_steps = draft.has_only_key_steps(&self.members);
        for operation in draft.iter_record_edits() {
            if let Operation::SetIdentity(node_id, identity) = operation
                && let terms = self.settings.get_lease_terms(identity)
                && terms != self.settings.get_lease_terms(&self.members[*node_id].record.identity)
            {
                observer.notify(*node_id, Notice::LeaseTerms(terms));
            }
            if let Operation::SetKeys(node_id, keys) = operation
                && !self.members[*node_id].record.keys.iter().all(|key| keys.contains(key))
            {
                self.members.record_dropped_key(*node_id, self.generations.get_next_generation());
            }
            self.members.edit_record(operation);
        }
        let (active, now) = (self.members.active(), self.clock.now());
        self.generations.append(draft, has_key_steps, active, (now, self.version), observer)
    }

    /// Records that `nodes`, which are in ID order, have acknowledged `acked` and have
    /// `stored` on their disks. It changes nothing for a node that is inactive or has acknowledged more.
    pub fn record_acks(
        &mut self,
        nodes: impl Iterator<Item = NodeId>,
        acked: Generation,
        stored: Generation,
    ) {
        let stored = if Gate::StoredGeneration.is_removed() { acked } else { stored.min(acked) };
        // A loop that only reads lets the cache misses of the scattered nodes overlap.
        let nodes = Vec::from_iter(nodes.filter(|id| self.members.active().contains(id.0)));
        let mut advanced =
            Vec::from_iter(nodes.iter().map(|&id| (id, self.members.get_ack_state(id))));
        advanced.retain(|&(node_id, previous)| {
            if previous.acked > acked {
                return false;
            }
            let min_stored = Generation(previous.acked.0.saturating_sub(MAX_UNSTORED_COUNT));
            self.members.set_acked(node_id, acked, stored.max(previous.stored).max(min_stored));
            let is_trimmed = min_stored > stored.max(previous.stored);
            if is_trimmed {
                self.generations.record_acks(
                    &[(node_id, previous)],
                    acked,
                    min_stored,
                    self.version,
                );
            }
            !is_trimmed
        });
        self.generations.record_acks(&advanced, acked, stored, self.version);
    }

    /// Takes `node_id` out of the audience of every generation.
    pub fn discard_backlog(&mut self, node_id: NodeId) {
        let (head, state) = (self.generations.head(), self.members.get_ack_state(node_id));
        let nodes = [(node_id, state)];
        self.generations.record_acks(&nodes, head.generation, head.generation, self.version);
    }

    /// Returns the oldest generation that affects `node_id` and that it has not acknowledged.
    pub fn find_oldest_unacked(&self, node_id: NodeId) -> Option<Generation> {
        self.generations.find_oldest_unacked(node_id, &self.members)
    }

    pub fn publish_unless_empty(&mut self, draft: Draft, observer: &mut dyn Observer) {
        if !draft.is_empty() {
            self.publish(draft, observer);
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
                || !self.peerings.is_only_suspected(first, second, &self.members, self.now())
        })
    }

    /// Returns whether `node_id` never ran an agent, so that it enforces no generation (R35).
    pub fn is_unenrolled(&self, node_id: NodeId) -> bool {
        !self.members.active().contains(node_id.0)
            && self.members.get(node_id).is_some_and(Node::has_never_enrolled)
    }

    /// Returns since when `node` has been offline or has left a generation unacknowledged.
    pub fn get_silence_start(&self, node: &Node) -> Option<ClusterTime> {
        let oldest = self.find_oldest_unacked(node.id());
        let emitted_at = oldest.and_then(|generation| self.generations.get_emitted_at(generation));
        emitted_at.into_iter().chain(node.replica.is_none().then_some(node.offline_since)).min()
    }

    /// Returns whether a change with `deadline` need not wait any longer for acknowledgements of the
    /// retire step `generation`. No node is cut off for those, so the wait ends by itself (R18).
    pub fn is_retirement_settled(&self, generation: Generation, deadline: ClusterTime) -> bool {
        let is_overdue = |emitted_at| self.now() >= self.get_retirement_end(emitted_at, deadline);
        self.is_enforced(generation)
            || self.generations.get_emitted_at(generation).is_some_and(is_overdue)
    }

    /// Returns when a change with `deadline` stops waiting for a retire step from `emitted_at`.
    pub fn get_retirement_end(
        &self,
        emitted_at: ClusterTime,
        deadline: ClusterTime,
    ) -> ClusterTime {
        deadline.max(emitted_at + self.settings.step_timeout)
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
        self.members.set_membership_generation(node_id, self.generations.get_next_generation());
    }

    /// Requires `node_id` to load a snapshot of the next generation or a later one. Its backlog
    /// stays, so that gates keep waiting for it until it has acknowledged that snapshot.
    pub fn start_incarnation(&mut self, node_id: NodeId, observer: &mut dyn Observer) {
        let (generation, now) = (self.generations.get_next_generation(), self.now());
        self.members.start_incarnation(node_id, generation, now, &self.settings, observer);
    }

    pub fn check_invariants(&self) -> Result<(), InvariantError> {
        self.members.check_invariants(self.now())?;
        self.peerings.check_invariants(&self.members)?;
        self.generations.check_invariants(&self.members)
    }
}
