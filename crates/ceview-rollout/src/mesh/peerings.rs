//! Adds and drops peerings, at a node's request or ahead of use (R2).

use std::sync::Arc;

use ceview_model::control::{PeerTarget, PeeringRefusal};
use ceview_model::{Generation, Keys, NodeId, Operation, Peer};
use foldhash::HashMap;

use crate::generations::Draft;
use crate::membership::Membership;
use crate::peering::{PeeringPlan, Peerings};
use crate::{Behavior, FormerPeerings, Mesh, Observer};

/// The dropped peerings that one run of the timers checks (R23).
const MAX_DROPPED_CHECK_COUNT: usize = 4096;

/// A generation that adds and drops peerings.
#[derive(Default)]
pub(super) struct PeeringDraft {
    pub draft: Draft,
    /// The records sent so far, by node and by whether they hide its old key. From state version 6
    /// on, each has the index under which `draft` stores it.
    records: HashMap<(NodeId, bool), (Arc<Peer>, Option<u32>)>,
}

impl PeeringDraft {
    pub fn has_record(&self, node_id: NodeId) -> bool {
        [false, true].iter().any(|&hides| self.records.contains_key(&(node_id, hides)))
    }
}

impl Mesh {
    /// Iterates over the peers in the view of `node_id` at the head.
    pub fn iter_peers(&self, node_id: NodeId) -> impl Iterator<Item = NodeId> {
        self.common.peerings.iter_peers(node_id)
    }

    /// Returns the peerings that have ended and count in no gate.
    pub fn former_peerings(&self) -> &FormerPeerings {
        &self.common.peerings.former
    }

    /// Iterates over the pairs whose dropped peering may have been in use within
    /// [`FormerPeerings::RETENTION`]. A pair can repeat, or be peered again.
    pub fn iter_recently_dropped_pairs(&self) -> impl Iterator<Item = (NodeId, NodeId)> {
        let peerings = &self.common.peerings;
        peerings.dropped().keys().copied().chain(peerings.former.iter_pairs(self.now()))
    }

    /// Follows a restore, before which the state has not recorded every peering.
    pub(super) fn mark_former_peerings_incomplete(&mut self) {
        self.common.peerings.former.mark_incomplete(self.common.clock.now());
    }

    /// Accepts IDs that name no node.
    pub fn are_peered(&self, first: NodeId, second: NodeId) -> bool {
        self.common.peerings.are_peered(first, second)
    }

    /// Returns whether one of `ends` is cut off or revoked, and both may still forward on their peering,
    /// because they hold leases and the other one may lack that change.
    pub fn may_bypass_deactivation(&self, ends: [NodeId; 2]) -> bool {
        let (members, [first, second]) = (&self.common.members, ends);
        let (now, any_generation) = (self.now(), Generation(u64::MAX));
        // A node that is not active has no backlog to count.
        let is_outdated = |node_id| {
            !members[node_id].is_active()
                || self.count_backlog(node_id) > 0
                || members[node_id].instances.get_replaced_lease_end(any_generation, now).is_some()
        };
        self.common.peerings.get(first).contains_key(&second)
            && ends.iter().any(|&end| !members[end].is_active())
            && ends.into_iter().all(is_outdated)
            && members.are_all_lagging(&ends, any_generation, now)
    }

    /// Returns whether peerings are still to be made ahead of use, or dropped.
    pub fn is_reconciling_peerings(&self) -> bool {
        self.prepeering.is_requested()
    }

    /// Returns the node that `target` names, if the current rules relate it to `requester`.
    pub fn resolve_peer_target(
        &self,
        requester: NodeId,
        target: &PeerTarget,
    ) -> Result<NodeId, PeeringRefusal> {
        let node = self.get_node(requester).ok_or(PeeringRefusal::DeniedByPolicy)?;
        let rules = self.get_rules_with_grants();
        let node_id = match target {
            PeerTarget::Name(name) => self.find_node(name).ok().map(|node| node.id()),
            PeerTarget::Address(address) => self.addresses.get_owner(*address),
        };
        let is_related = |&peer: &NodeId| {
            let peer = &self.common.members[peer];
            peer.id() != requester
                && rules.relates(node.record.as_subject(), peer.record.as_subject())
        };
        if let Some(peer) = node_id.filter(is_related) {
            match self.common.members[peer].membership {
                Membership::Active | Membership::CutOff(_) => return Ok(peer),
                Membership::Reserved => return Err(PeeringRefusal::NotEnrolled),
                Membership::Revoked => return Err(PeeringRefusal::Revoked),
                Membership::Removed => {}
            }
        }
        // A retired address reveals no more than its successor does.
        if let &PeerTarget::Address(address) = target
            && let Some(successor) = self.addresses.find_successor(address)
            && self.addresses.get_owner(successor).filter(is_related).is_some()
        {
            return Err(PeeringRefusal::AddressRetired);
        }
        Err(PeeringRefusal::DeniedByPolicy)
    }

    /// Returns `node_id` as a peer sees it whose peering dates from generation `created`.
    pub(super) fn build_peer(&self, node_id: NodeId, created: Generation) -> Peer {
        let node = &self.common.members[node_id];
        let mut record = node.record.clone();
        if self.rotations.hides_old_key(node_id, created) {
            record.keys = Keys::Single(record.keys.active());
        }
        Peer { record, endpoints: node.endpoints.clone() }
    }

    pub(super) fn add_peering(
        &mut self,
        peerings: &mut PeeringDraft,
        first: NodeId,
        second: NodeId,
    ) {
        let generation = self.common.generations.get_next_generation();
        self.common.legacy_peers.remove(first, second);
        self.common.legacy_peers.remove(second, first);
        let is_restored = self.common.peerings.get(first).contains_key(&second);
        let Some(created) = self.common.peerings.add(first, second, generation) else { return };
        if let Some(renumber) = self.renumber.as_mut().filter(|_| is_restored) {
            renumber.observe_restored_peering(generation);
        }
        for (node_id, peer) in [(first, second), (second, first)] {
            let record =
                peerings.records.entry((peer, self.rotations.hides_old_key(peer, created)));
            let (record, index) = record.or_insert_with(|| {
                let record = Arc::new(self.build_peer(peer, created));
                let is_stored = self.common.version.supports(Behavior::SlicedPeeringPasses);
                let store = || peerings.draft.store_hashed(Operation::AddPeer(record.clone()));
                (record.clone(), is_stored.then(store))
            });
            match *index {
                Some(index) => peerings.draft.send_stored(node_id, index),
                None => peerings.draft.send(node_id, Operation::AddPeer(record.clone())),
            }
            if let Some(renumber) = &mut self.renumber {
                renumber.observe_peering(node_id, &record.record);
            }
        }
    }

    pub(super) fn drop_peering(&mut self, draft: &mut Draft, first: NodeId, second: NodeId) {
        let generation = self.common.generations.get_next_generation();
        self.common.peerings.draft_drop(draft, first, second, generation, Operation::RemovePeer);
    }

    /// Removes `node_id` again from each peer that has not acknowledged the drop of their peering.
    /// That peer may be deferring an idle drop, which only a plain removal ends (R2).
    pub(super) fn repeat_unacked_drops(&self, draft: &mut Draft, node_id: NodeId) {
        for (peer, generation) in self.common.peerings.iter_dropped_peers(node_id) {
            let peer = &self.common.members[peer];
            if peer.is_active() && self.get_acked(peer.id()) < generation {
                draft.send(peer.id(), Operation::RemovePeer(node_id));
            }
        }
    }

    /// Drops the peering once both ends have reported it idle, unless it is kept ahead of use.
    pub(super) fn mark_idle(&mut self, draft: &mut Draft, node_id: NodeId, peer: NodeId) {
        let members = &self.common.members;
        if !self.are_peered(node_id, peer)
            || self.prepeering.covers(&members[node_id].record, &members[peer].record)
        {
            return;
        }
        if self.common.peerings.get(peer)[&node_id].is_idle {
            let generation = self.common.generations.get_next_generation();
            self.common.peerings.draft_drop(
                draft,
                node_id,
                peer,
                generation,
                Operation::RemoveIdlePeer,
            );
        } else {
            self.common.peerings.mark_idle(node_id, peer);
        }
    }

    pub(super) fn forget_dropped_peerings(&mut self) {
        let now = self.now();
        let is_sliced = self.common.version.supports(Behavior::SlicedPeeringPasses);
        let max_count = if is_sliced { MAX_DROPPED_CHECK_COUNT } else { usize::MAX };
        let dropped = self.common.peerings.take_dropped_slice(max_count);
        let mut pairs = self.common.peerings.forget_unused(&dropped, &self.common.members, now);
        // An earlier instance never confirms a key, and is promised no traffic (R28).
        if !self.rotations.open().is_empty() {
            pairs.extend(Peerings::iter_abandoned(&dropped, &self.common.members, now));
        }
        for (first, second) in pairs {
            self.rotations.remove_pending_confirmation(first, second, &self.common);
            self.rotations.remove_pending_confirmation(second, first, &self.common);
        }
        if self.common.version.supports(Behavior::DroppedConfirmers)
            && !self.rotations.open().is_empty()
        {
            // An end that has applied the drop has no session with the other, and confirms nothing.
            for ((first, second), generation) in dropped {
                for (owner, end) in [(first, second), (second, first)] {
                    if self.get_acked(end) >= generation
                        && self.rotations.awaits_confirmation(owner, end, &self.common)
                    {
                        self.rotations.remove_pending_confirmation(owner, end, &self.common);
                    }
                }
            }
        }
    }

    pub(super) fn reconcile_peerings(&mut self, observer: &mut dyn Observer) {
        let rules = &self.get_rules_with_grants();
        if let Some(plan) = self.prepeering.take_edits(&self.common, rules) {
            self.edit_peerings(plan, observer);
        }
    }

    pub(super) fn advance_peering_pass(&mut self, observer: &mut dyn Observer) {
        if !self.prepeering.is_requested() {
            return;
        }
        let rules = &self.get_rules_with_grants();
        if self.has_wave_credit()
            && let Some(plan) = self.prepeering.take_slice(&self.common, &self.addresses, rules)
        {
            self.edit_peerings(plan, observer);
        }
    }

    fn edit_peerings(&mut self, plan: PeeringPlan, observer: &mut dyn Observer) {
        let byte_count = 2 * (5 * plan.unrelated.len() + 120 * plan.missing.len()) as u64;
        let mut peerings = PeeringDraft::default();
        for (first, second) in plan.unrelated {
            if self.are_peered(first, second) {
                self.drop_peering(&mut peerings.draft, first, second);
            }
        }
        self.rule_changes.barriers.insert_unpeered_pairs(&plan.missing, &self.common, observer);
        for (first, second) in plan.missing {
            if [first, second].iter().all(|&id| self.common.members.is_member(id)) {
                self.add_peering(&mut peerings, first, second);
            }
        }
        if !peerings.draft.is_empty() {
            let generation = self.common.publish(peerings.draft, observer);
            self.wave_credit.record_wave(generation, byte_count, &self.common);
        }
    }
}
