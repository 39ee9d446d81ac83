//! Cuts off nodes, and lets them resync (R18, R21).

use std::collections::BTreeSet;
use std::sync::Arc;

use ceview_model::{Capability, Keys, NodeId, Operation};
use smol_str::SmolStr;

use crate::generations::Draft;
use crate::membership::Membership;
use crate::rotation::{KeyPhase, Readmission};
use crate::{CutOffReason, EventKind, Gate, Mesh, Node, NodeState, Observer, Refusal, Resync};

impl Mesh {
    pub(super) fn confirm_all_down(
        &mut self,
        names: &[SmolStr],
        observer: &mut dyn Observer,
    ) -> Result<(), Refusal> {
        let (mut staged, mut active_ids) = (self.clone(), BTreeSet::new());
        for name in names {
            active_ids.extend(staged.confirm_down(name)?);
        }
        *self = staged;
        self.cut_off_nodes(&Vec::from_iter(active_ids), CutOffReason::ConfirmedDown, observer);
        if self.common.version.supports(crate::Behavior::ImmediateGatewayStops) {
            self.reconcile_gateways(BTreeSet::new(), observer);
        }
        Ok(())
    }

    /// Ends the lease of `name`. Returns the node if the caller has to cut it off.
    fn confirm_down(&mut self, name: &str) -> Result<Option<NodeId>, Refusal> {
        if self.confirm_group_down(name) {
            return Ok(None);
        }
        if let Some(name) = name.strip_suffix(Node::EARLIER_INSTANCE_SUFFIX) {
            return self.confirm_earlier_instances_down(name).map(|()| None);
        }
        if self.find_node(name).is_err()
            && let Some(removed) = self.find_removed_node(name)
        {
            self.common.members.end_lease(removed);
            self.devices.exposures.remove_gateway(removed);
            return Ok(None);
        }
        let node = self.find_node(name)?;
        if node.get_state(self.now()) == NodeState::Live {
            return Err(Refusal::conflict(format!("{name} is live, so it cannot be down")).with_help(
                "wait for its heartbeat timeout, or use `ceview node revoke` to revoke a running node",
            ));
        }
        let (node_id, is_active, is_member) = (node.id(), node.is_active(), node.is_member());
        if node.membership == Membership::Reserved {
            self.common.members.end_earlier_instances(node_id);
        }
        self.common.members.end_lease(node_id);
        if !is_member {
            self.devices.exposures.remove_gateway(node_id);
        }
        Ok(is_active.then_some(node_id))
    }

    pub(super) fn cut_off_nodes(
        &mut self,
        node_ids: &[NodeId],
        reason: CutOffReason,
        observer: &mut dyn Observer,
    ) {
        let mut draft = Draft::default();
        for &node_id in node_ids {
            self.deactivate_node(node_id, Membership::CutOff(reason), observer);
            if Gate::LeaseOutlivesCutOff.is_removed() {
                self.common.members.end_lease(node_id);
            }
            draft.edit_record(&self.common.peerings, Operation::SetCutOff(node_id, true));
            let keys = self.common.members[node_id].record.keys;
            if !matches!(keys, Keys::Single(_)) {
                let keys = Arc::new(Keys::Single(keys.active()));
                draft.edit_record(&self.common.peerings, Operation::SetKeys(node_id, keys));
            }
            self.log_node_event(EventKind::NodeCutOff, node_id, &format!("was cut off: {reason}"));
        }
        if let Some(renumber) = &mut self.renumber {
            let generation = self.common.generations.get_next_generation();
            renumber.observe_cut_offs(node_ids, generation, &self.common);
        }
        self.common.publish_unless_empty(draft, observer);
    }

    /// Takes `node_id` out of every gate except those that count leases.
    pub(super) fn deactivate_node(
        &mut self,
        node_id: NodeId,
        membership: Membership,
        observer: &mut dyn Observer,
    ) {
        self.deadlines.record_departure(node_id, &self.changes, &self.common);
        let (now, common) = (self.now(), &mut self.common);
        common.members.deactivate(node_id, membership, now, &common.settings, observer);
        common.discard_backlog(node_id);
        self.rotations.deactivate_node(node_id, common);
    }

    /// Starts a new incarnation of `node_id` at the generation that `draft` becomes. Appends the
    /// node to `deferred_rotations` if it returns with keys that a rotation has to replace.
    pub(super) fn resync_node(
        &mut self,
        draft: &mut Draft,
        node_id: NodeId,
        resync: &Resync,
        deferred_rotations: &mut Vec<NodeId>,
        observer: &mut dyn Observer,
    ) {
        let node = &self.common.members[node_id];
        if !node.is_member() {
            if node.instances.accepts(resync.instance) {
                self.common.members.record_stop(node_id, resync.lock_id, self.now());
            }
            return;
        }
        if self.is_duplicate(node, resync.instance, resync.lock_id) {
            return self.log_duplicate(node_id);
        }
        let (is_active, held_keys, offer) =
            (node.is_active(), &resync.held_keys, resync.offer.as_ref());
        let is_takeover = resync.succession.is_none() && self.is_takeover(node, resync.instance);
        if let Some(succession) = resync.succession {
            self.adopt_successor_keys(draft, node_id, succession, resync.instance);
        }
        let is_held = |key| held_keys.contains(&key);
        let has_keys = |mesh: &Self| mesh.iter_identity_keys(node_id).any(is_held);
        let is_displaced =
            !has_keys(self) && self.rotations.find_displaced_owner(held_keys) == Some(node_id);
        if !has_keys(self) && !is_displaced {
            return;
        }
        // The readmission of a node that has missed a rotation takes the offer itself.
        if !matches!(self.rotations.keys().get_phase(node_id), KeyPhase::Missed(_)) {
            let is_refused = offer.filter(|_| is_takeover || is_displaced).is_some_and(|it| {
                !self.rotations.draft_takeover(draft, node_id, held_keys, it.1, &self.common)
            });
            if !has_keys(self) {
                return;
            }
            deferred_rotations.extend(is_refused.then_some(node_id));
        }
        if is_active {
            self.rotations.discard_lost_keys(draft, node_id, held_keys, &self.common);
        } else {
            let capabilities = self.common.members[node_id].release.capabilities;
            let needs_own_key = is_takeover && capabilities.contains(Capability::OptionalKeys);
            match self.rotations.draft_readmission(
                draft,
                node_id,
                held_keys,
                offer,
                needs_own_key,
                &self.common,
            ) {
                Readmission::Refused => return,
                Readmission::Granted => {}
                Readmission::RotationOwed => deferred_rotations.push(node_id),
            }
            self.common.members.activate(node_id);
            self.common.members.restart_grace_period(node_id, self.common.clock.now());
            draft.edit_record(&self.common.peerings, Operation::SetCutOff(node_id, false));
            self.switch_late_node(draft, node_id);
        }
        draft.add_to_hash(&node_id);
        self.set_instance(node_id, resync.instance);
        self.common.start_incarnation(node_id, observer);
        let predicate =
            format!("resynced as incarnation {}", self.common.members[node_id].incarnation);
        self.log_node_event(EventKind::NodeResynced, node_id, &predicate);
    }

    /// A node that resyncs and never acknowledges would hold a renumber for ever (R18). So past the
    /// deadline its next resync switches it, unless it has listeners or has yet to report them (R25).
    fn switch_late_node(&mut self, draft: &mut Draft, node_id: NodeId) {
        let Some(renumber) = &mut self.renumber else { return };
        let (node, change) = (&self.common.members[node_id], self.changes.get(renumber.id()));
        let has_reported = self.address_reports.get(node_id).is_none_or(|(report, _)| {
            report.interface.is_none()
                || report.generation >= node.snapshot_generation
                    && Some(report.generation) >= change.generation
        });
        if self.common.now() >= change.deadline
            && self.common.members.is_resyncing(node.id())
            && has_reported
        {
            renumber.draft_switch_on_resync(draft, node_id, &self.common);
        }
    }

    /// Returns the epoch of a restore at `unix_ms`. The clock separates two restores of one backup.
    pub(super) fn get_next_epoch(&self, unix_ms: u64) -> u64 {
        (self.head().epoch + 1).max(unix_ms / 1000)
    }

    pub(super) fn start_recovery_epoch(&mut self, observer: &mut dyn Observer) {
        let has_recent_restore = self.is_restored_within(super::lost_history::LOST_POLICY_PERIOD);
        self.mark_restored_nodes();
        let epoch = self.get_next_epoch(self.common.clock.unix_ms());
        let common = &mut self.common;
        common.generations.set_epoch(epoch);
        let (generation, now) = (common.generations.get_next_generation(), common.now());
        common.members.start_recovery_epoch(generation, now, &common.settings, observer);
        common.members.start_recovery(generation, now);
        common.members.await_lost_enrollments(now, &common.settings);
        common.members.suspect_lost_nodes(now, &common.settings);
        common.members.await_lost_retags();
        common.members.suspect_lost_leases(now, &common.settings);
        common.members.suspect_lost_settings(now);
        common.members.record_recovery_start(now);
        self.changes.skip_to_epoch(epoch);
        self.skip_lost_addresses(has_recent_restore);
        self.rotations.start_recovery_epoch(generation);
        self.released_ranges = Arc::default();
        self.deadlines.responsiveness = Default::default();
        self.deadlines.missing_keys = Default::default();
        for id in Vec::from_iter(self.iter_open_changes().map(|change| change.id)) {
            self.restart_deadline(id);
        }
        self.common.publish(Draft::default(), observer);
    }
}
