//! Starts rotations, and publishes their waves.

use std::time::Duration;

use crate::model::{ChangeId, NodeId};
use roaring::RoaringBitmap;
use smol_str::SmolStr;

use crate::events::format_quantity;
use crate::{ChangeKind, ClusterTime, Mesh, Node, NodeSelection, Refusal};

/// The actor of a rotation that no operator submitted.
pub(crate) const AUTOMATIC_ACTOR: &str = "ceview";

impl Mesh {
    /// Returns the open rotation that has yet to retire the keys of `node_id`.
    pub fn get_rotation(&self, node_id: NodeId) -> Option<ChangeId> {
        self.rotations.keys().get(node_id)?.phase.get_rotation()
    }

    /// Returns `None` for a node that never enrolled.
    pub fn get_keys_created_at(&self, node_id: NodeId) -> Option<ClusterTime> {
        Some(self.rotations.keys().get(node_id)?.created_at)
    }

    pub(super) fn rotate_keys(
        &mut self,
        selection: &NodeSelection,
        deadline: Option<Duration>,
        actor: &SmolStr,
    ) -> Result<ChangeId, Refusal> {
        let (mut node_ids, subject) = self.select_nodes(selection)?;
        node_ids.retain(|&node_id| self.common.members.is_member(node_id));
        if node_ids.is_empty() {
            return Err(Refusal::not_found(format!("no enrolled node matches {subject:?}")));
        }
        let description = format!("rotate the keys of {subject}");
        let id = self.save_change(ChangeKind::KeyRotation, actor, description, deadline);
        self.start_rotation(id, node_ids);
        Ok(id)
    }

    pub(super) fn rotate_expired_keys(&mut self) {
        let (now, Some(lifetime)) = (self.now(), self.common.settings.key_lifetime) else { return };
        // A node that has resynced beside an offline peer is in no rotation while one queues it.
        let queued = match self.common.version.precedes_version_5() {
            true => RoaringBitmap::new(),
            false => self.rotations.list_queued_nodes(),
        };
        let is_older = |node: &Node, age| {
            node.is_active()
                && !queued.contains(node.id().0)
                && self.get_rotation(node.id()).is_none()
                && self
                    .get_keys_created_at(node.id())
                    .is_some_and(|created_at| now >= created_at + age)
        };
        if self.common.members.iter().any(|node| is_older(node, lifetime)) {
            // Taking keys that are nearly due as well merges them into a few rotations.
            let node_ids =
                self.common.members.list_ids(|node| is_older(node, lifetime - lifetime / 4));
            let description =
                format!("rotate the keys of {} nodes at key_lifetime", node_ids.len());
            let id = self.save_automatic_rotation(description, None);
            self.start_rotation(id, node_ids);
        }
    }

    /// Rotates nodes that resynced with superseded keys, because offline peers need those.
    pub(super) fn start_deferred_rotation(&mut self, node_ids: Vec<NodeId>) {
        if !node_ids.is_empty() {
            let description = format!(
                "rotate the keys of {} after a resync",
                format_quantity(node_ids.len(), "node")
            );
            let id = self.save_automatic_rotation(description, Some(Duration::ZERO));
            self.start_rotation(id, node_ids);
            self.rotations.mark_deferred(id);
        }
    }

    fn save_automatic_rotation(
        &mut self,
        description: String,
        deadline_of_version_3: Option<Duration>,
    ) -> ChangeId {
        let deadline = self.get_automatic_deadline().or(deadline_of_version_3);
        self.save_change(ChangeKind::KeyRotation, &AUTOMATIC_ACTOR.into(), description, deadline)
    }

    fn start_rotation(&mut self, id: ChangeId, node_ids: Vec<NodeId>) {
        let owners: RoaringBitmap = node_ids.iter().map(|node_id| node_id.0).collect();
        let draft = self.rotations.draft_start(id, node_ids, &self.common);
        let request = self.common.publish(draft);
        self.mark_started(id, request);
        if !self.common.version.omits_old_keys() {
            // The request omits the nodes that are cut off, or busy with an earlier rotation.
            self.changes.set_audience_count(id, owners.len());
            self.rotations.track_old_keys(id, owners);
        }
    }

    pub(super) fn abort_rotation(&mut self, id: ChangeId) -> Result<(), Refusal> {
        let draft = self.rotations.draft_abort(id)?;
        self.common.publish(draft);
        self.changes.mark_aborting(id);
        self.restart_deadline(id);
        Ok(())
    }

    pub(super) fn advance_rotations(&mut self) {
        for id in self.rotations.iter_ids().collect::<Vec<_>>() {
            if let Some(draft) = self.rotations.draft_request_wave(id, &self.common) {
                self.common.publish(draft);
            }
            if let Some(draft) = self.rotations.draft_accept_wave(id, &self.common) {
                self.common.publish(draft);
            }
            if let Some((draft, switched)) = self.rotations.draft_switch_wave(id, &self.common) {
                let wave = self.common.publish(draft);
                self.enforcements.record_switch_wave(id, wave, &switched);
            }
            if let Some(draft) = self.rotations.draft_retire_wave(id, &self.common) {
                self.common.publish(draft);
            }
            self.rotations.forget_acked_waves(id, self.changes.get(id).deadline, &self.common);
            if self.rotations.is_enforced(id, &self.enforcements, &self.common) {
                self.mark_enforced(id);
            }
            if self.common.members.recovery().is_finished() && self.rotations.remove_if_finished(id)
            {
                if self.changes.get(id).is_aborting {
                    self.rotations.untrack_old_keys(id);
                }
                self.mark_ended(id);
            }
        }
    }
}
