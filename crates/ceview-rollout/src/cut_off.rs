//! Cuts off nodes at lease expiry and at deadlines, and lets them resync (R18, R21).

use std::sync::Arc;

use ceview_model::{ChangeId, Generation, IdentityKey, Keys, NodeId, Operation};
use roaring::RoaringBitmap;

use crate::generations::Draft;
use crate::node::{Membership, iter_ids};
use crate::{
    CutOffReason, EventKind, Gate, Mesh, Node, NodeState, Notice, Observer, PublicKeys, Refusal,
};

/// A deadline that would cut off more nodes than this, and over half the fleet, needs approval.
const MASS_CUT_OFF_COUNT: u64 = 100;

/// Counters that nodes compare jump by this much in a new epoch, past any value that was lost.
const EPOCH_COUNTER_STEP: u64 = 1 << 32;

impl Mesh {
    pub(crate) fn expire_leases(&mut self, observer: &mut dyn Observer) {
        let now = self.now();
        let expired = self.nodes.list_ids(|node| node.is_active() && now >= node.cut_off_at);
        self.cut_off(&expired, CutOffReason::LeaseExpired, observer);
    }

    pub(crate) fn enforce_deadlines(&mut self, observer: &mut dyn Observer) {
        let now = self.now();
        let overdue = self.iter_open_changes().filter(|change| now >= change.deadline);
        for id in overdue.map(|change| change.id).collect::<Vec<_>>() {
            let late_nodes = self.list_late_nodes(id);
            let is_held = late_nodes.len() > MASS_CUT_OFF_COUNT
                && late_nodes.len() * 2 > self.nodes.list_ids(Node::is_active).len() as u64
                && !self.changes.get(id).is_cut_off_approved;
            let was_held =
                std::mem::replace(&mut self.changes.get_mut(id).is_cut_off_held, is_held);
            if !is_held {
                let node_ids: Vec<_> = iter_ids(&late_nodes).collect();
                self.cut_off(&node_ids, CutOffReason::Deadline(id), observer);
            } else if !was_held {
                let count = late_nodes.len();
                let message = format!("the deadline of change {id} would cut off {count} nodes");
                self.log_event(EventKind::CutOffHeld, Some(id), None, message);
            }
        }
    }

    /// Lists the active nodes that have been late for change `id` for the whole grace period.
    fn list_late_nodes(&self, id: ChangeId) -> RoaringBitmap {
        let (now, grace) = (self.now(), self.settings.grace);
        let responses = self.list_pending_responses(id).into_iter();
        responses
            .filter(|response| response.late_since.is_some_and(|since| now >= since + grace))
            .filter(|response| self.nodes[response.node_id].is_active())
            .map(|response| response.node_id.0)
            .collect()
    }

    pub(crate) fn confirm_down(
        &mut self,
        name: &str,
        observer: &mut dyn Observer,
    ) -> Result<(), Refusal> {
        if self.find_node(name).is_err()
            && let Some(removed) = self.find_removed_node(name)
        {
            self.nodes[removed].lease.is_released = true;
            return Ok(());
        }
        let node = self.find_node(name)?;
        if node.get_state(self.now()) == NodeState::Live {
            return Err(Refusal::conflict(format!("{name} is live, so it cannot be down")).with_help(
                "wait for its heartbeat timeout, or use `ceview node revoke` to revoke a running node",
            ));
        }
        let (node_id, is_active) = (node.id(), node.is_active());
        self.nodes[node_id].lease.is_released = true;
        if is_active {
            self.cut_off(&[node_id], CutOffReason::ConfirmedDown, observer);
        }
        Ok(())
    }

    fn cut_off(&mut self, node_ids: &[NodeId], reason: CutOffReason, observer: &mut dyn Observer) {
        let mut draft = Draft::default();
        for &node_id in node_ids {
            self.deactivate(node_id, Membership::CutOff(reason), observer);
            if Gate::LeaseOutlivesCutOff.is_removed() {
                self.nodes[node_id].lease.is_released = true;
            }
            self.edit_record(&mut draft, Operation::SetCutOff(node_id, true));
            let keys = self.nodes[node_id].record.keys;
            if !matches!(keys, Keys::Single(_)) {
                let keys = Arc::new(Keys::Single(keys.active()));
                self.edit_record(&mut draft, Operation::SetKeys(node_id, keys));
            }
            self.log_node_event(EventKind::NodeCutOff, node_id, &format!("was cut off: {reason}"));
        }
        if !draft.is_empty() {
            self.emit(draft, observer);
        }
    }

    /// Takes `node_id` out of every gate except those that count leases.
    pub(crate) fn deactivate(
        &mut self,
        node_id: NodeId,
        membership: Membership,
        observer: &mut dyn Observer,
    ) {
        self.nodes[node_id].membership = membership;
        self.nodes[node_id].status = Default::default();
        self.set_presence(node_id, None, observer);
        self.trim_backlog(node_id, self.head().generation);
        self.remove_from_rotations(node_id);
        observer.notify(node_id, Notice::Readmit);
    }

    /// Starts a new incarnation of `node_id` at the generation that `draft` becomes.
    pub(crate) fn resync_node(
        &mut self,
        draft: &mut Draft,
        node_id: NodeId,
        held_keys: &[IdentityKey],
        offer: Option<&(Generation, PublicKeys)>,
        observer: &mut dyn Observer,
    ) {
        let node = &self.nodes[node_id];
        if !node.is_member() || !node.iter_identity_keys().any(|key| held_keys.contains(&key)) {
            return;
        }
        if node.is_active() {
            self.discard_lost_keys(draft, node_id, held_keys);
        } else {
            if let Some(request) = node.key_request {
                let offer = offer.filter(|(offered, keys)| {
                    *offered == request && self.nodes.are_keys_unused(keys)
                });
                let Some(&(_, keys)) = offer else { return };
                self.replace_keys(draft, node_id, keys);
            }
            self.nodes[node_id].membership = Membership::Active;
            self.edit_record(draft, Operation::SetCutOff(node_id, false));
        }
        draft.record(&node_id);
        self.start_incarnation(node_id, observer);
        let predicate = format!("resynced as incarnation {}", self.nodes[node_id].incarnation);
        self.log_node_event(EventKind::NodeResynced, node_id, &predicate);
    }

    /// Requires `node_id` to load a snapshot of the next generation or a later one. Its backlog
    /// stays, so that gates keep waiting for it until it has acknowledged that snapshot.
    pub(crate) fn start_incarnation(&mut self, node_id: NodeId, observer: &mut dyn Observer) {
        let (now, duration) = (self.now(), self.get_lease_duration(node_id));
        let node = &mut self.nodes[node_id];
        node.incarnation += 1;
        node.snapshot_generation = self.log.get_next_generation();
        node.cut_off_at = node.cut_off_at.max(now + duration);
        node.offline_since = now;
        observer.notify(node_id, Notice::Readmit);
    }

    pub(crate) fn start_recovery_epoch(&mut self, observer: &mut dyn Observer) {
        // The wall clock separates two restores of the same backup.
        let epoch = (self.head().epoch + 1).max(self.clock.unix_ms() / 1000);
        self.log.set_epoch(epoch);
        self.endpoints_version += EPOCH_COUNTER_STEP;
        for node_id in self.nodes.list_ids(Node::is_member) {
            // The lost history may have granted any node a lease a moment ago.
            self.nodes[node_id].lease.epoch += EPOCH_COUNTER_STEP;
            self.extend_lease(node_id);
            self.set_presence(node_id, None, observer);
            self.start_incarnation(node_id, observer);
        }
        self.emit(Draft::default(), observer);
    }
}
