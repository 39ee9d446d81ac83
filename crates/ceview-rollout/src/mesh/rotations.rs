//! Starts rotations, and publishes their waves.

use std::time::Duration;

use ceview_model::{ChangeId, Generation, NodeId};
use roaring::RoaringBitmap;
use smol_str::SmolStr;

use crate::common::Common;
use crate::events::format_quantity;
use crate::generations::Draft;
use crate::node_map::iter_ids;
use crate::rotation::{RotationPass, Rotations, get_swept_range};
use crate::{
    Action, Behavior, ChangeKind, ClusterTime, Mesh, Node, NodeSelection, Notice, Observer,
    PublicKeys, Refusal, ReplicaId, format_examples,
};

/// The actor of a rotation that no operator submitted.
pub(crate) const AUTOMATIC_ACTOR: &str = "ceview";

impl Mesh {
    /// Returns the open rotation that has yet to retire the keys of `node_id`.
    pub fn get_rotation(&self, node_id: NodeId) -> Option<ChangeId> {
        self.rotations.keys().get(node_id)?.phase.get_rotation()
    }

    /// Returns the request for new keys in the view of `node_id`.
    pub fn get_key_request(&self, node_id: NodeId) -> Option<Generation> {
        self.rotations.keys().get_phase(node_id).get_request()
    }

    /// Returns `None` for a node that never enrolled.
    pub fn get_keys_created_at(&self, node_id: NodeId) -> Option<ClusterTime> {
        Some(self.rotations.keys().get(node_id)?.created_at)
    }

    /// Returns warnings if `action` is a rotation that has to wait for earlier keys to be retired. A node has
    /// at most two keys, and an offline peer can need the older one (R12).
    pub fn check_earlier_rotations(&self, action: &Action) -> Vec<String> {
        let Action::RotateKeys { selection, .. } = action else { return Vec::new() };
        let Ok((owners, _)) = self.select_members(selection) else { return Vec::new() };
        let describe_nodes = |nodes: &RoaringBitmap| {
            let names = iter_ids(nodes).map(|node_id| self.common.members[node_id].name());
            let count = format_quantity(nodes.len() as usize, "node");
            format!("{count} ({})", format_examples(names, ", "))
        };
        let mut warnings = Vec::new();
        let (ids, nodes) = self.rotations.find_overlaps(&owners);
        if let Some((first_id, last_id)) = ids.first().zip(ids.last()) {
            let others = match ids.len() {
                1 => String::new(),
                count => {
                    format!(" and {} up to change {last_id}", format_quantity(count - 1, "other"))
                }
            };
            warnings.push(format!(
                "this rotation waits for change {first_id}{others} to retire the old keys of {}, \
                 and is not enforced until then; `ceview change show {first_id}` says what that waits for",
                describe_nodes(&nodes),
            ));
        }
        let resynced = self.rotations.select_resynced(&owners);
        if !resynced.is_empty() {
            warnings.push(format!(
                "this rotation waits for the peers that have missed a resync or takeover of {}, and is not \
                 enforced until they return or its deadline cuts them off",
                describe_nodes(&resynced),
            ));
        }
        warnings
    }

    pub(super) fn rotate_keys(
        &mut self,
        selection: &NodeSelection,
        deadline: Option<Duration>,
        actor: &SmolStr,
        observer: &mut dyn Observer,
    ) -> Result<ChangeId, Refusal> {
        let (owners, subject) = self.select_members(selection)?;
        if owners.is_empty() {
            return Err(Refusal::not_found(format!("no enrolled node matches {subject:?}")));
        }
        let description = format!("rotate the keys of {subject}");
        let id = self.save_change(ChangeKind::KeyRotation, actor, description, deadline);
        self.devices.await_client_keys(id, iter_ids(&owners));
        self.start_rotation(id, owners, Vec::new(), observer);
        Ok(id)
    }

    /// Like [`Self::select_nodes`], but returns only members, and reads no active node.
    pub(super) fn select_members<'a>(
        &self,
        selection: &'a NodeSelection,
    ) -> Result<(RoaringBitmap, &'a str), Refusal> {
        let members = &self.common.members;
        let (selected, subject) = match selection {
            NodeSelection::All => {
                let mut nodes = RoaringBitmap::new();
                nodes.insert_range(..members.get_next_id().0);
                nodes.remove_run_compression();
                (nodes, "all nodes")
            }
            NodeSelection::Tag(tag) => (members.get_tagged(tag).clone(), &**tag),
            NodeSelection::Site(site) => (members.get_site_nodes(site).clone(), &**site),
            NodeSelection::Node(name) => ([self.find_node(name)?.id().0].into(), &**name),
        };
        let inactive = (&selected - members.active()).into_iter();
        let others =
            RoaringBitmap::from_iter(inactive.filter(|&id| !members.is_member(NodeId(id))));
        Ok((selected - others, subject))
    }

    pub(super) fn rotate_expired_keys(&mut self, observer: &mut dyn Observer) {
        let (now, Some(lifetime)) = (self.now(), self.common.settings.key_lifetime) else { return };
        // A node that has resynced beside an offline peer is in no rotation while one queues it.
        let queued = self.rotations.list_queued_nodes();
        let is_older = |node: &Node, age| {
            node.is_active()
                && !queued.contains(node.id().0)
                && self.get_rotation(node.id()).is_none()
                && self
                    .get_keys_created_at(node.id())
                    .is_some_and(|created_at| now >= created_at + age)
        };
        let swept_ids = match self.common.version.supports(Behavior::PacedWaves) {
            true => get_swept_range(32_768, &self.common),
            false => 0..self.common.members.get_next_id().0,
        };
        if swept_ids.filter_map(|id| self.get_node(NodeId(id))).any(|node| is_older(node, lifetime))
        {
            // Taking keys that are nearly due as well merges them into a few rotations.
            let node_ids =
                self.common.members.list_ids(|node| is_older(node, lifetime - lifetime / 4));
            let description =
                format!("rotate the keys of {} nodes at key_lifetime", node_ids.len());
            let id = self.save_automatic_rotation(description);
            self.start_rotation(id, node_ids.iter().map(|id| id.0).collect(), Vec::new(), observer);
        }
    }

    /// Rotates nodes that resynced with superseded keys, because offline peers need those.
    pub(super) fn start_deferred_rotation(
        &mut self,
        node_ids: Vec<NodeId>,
        observer: &mut dyn Observer,
    ) {
        if !node_ids.is_empty() {
            let description = format!(
                "rotate the keys of {} after a resync",
                format_quantity(node_ids.len(), "node")
            );
            let id = self.save_automatic_rotation(description);
            self.start_rotation(id, node_ids.iter().map(|id| id.0).collect(), node_ids, observer);
            self.rotations.mark_deferred(id);
        }
    }

    fn save_automatic_rotation(&mut self, description: String) -> ChangeId {
        // No operator has submitted the change, so only leases cut nodes off.
        let deadline = Some(crate::change::NO_DEADLINE);
        self.save_change(ChangeKind::KeyRotation, &AUTOMATIC_ACTOR.into(), description, deadline)
    }

    /// `ordered_ids` has the `owners` in the order that the history hash covers, or is empty for ID order.
    fn start_rotation(
        &mut self,
        id: ChangeId,
        owners: RoaringBitmap,
        ordered_ids: Vec<NodeId>,
        observer: &mut dyn Observer,
    ) {
        let draft = self.rotations.draft_start(id, &owners, ordered_ids, &self.common);
        let request = self.common.publish_wave(draft, &mut self.wave_credit, observer);
        self.mark_started(id, request);
        // The request omits the nodes that are cut off, or busy with an earlier rotation.
        self.changes.set_audience_count(id, owners.len());
        self.rotations.track_old_keys(id, owners);
    }

    pub(super) fn accept_offer(
        &mut self,
        replica: ReplicaId,
        request: Generation,
        (node_id, keys): (NodeId, PublicKeys),
        observer: &mut dyn Observer,
    ) {
        // Another instance may have the node by now, and would lack these keys.
        let is_current = !self.common.version.supports(Behavior::ReplacedSessions)
            || self.get_node(node_id).is_some_and(|node| node.replica == Some(replica));
        if is_current && self.rotations.accept_offer(node_id, request, keys) {
            observer.notify(node_id, Notice::IdentityRequired(keys.identity));
        }
    }

    pub(super) fn abort_rotation(
        &mut self,
        id: ChangeId,
        observer: &mut dyn Observer,
    ) -> Result<(), Refusal> {
        let has_skipped_clients = self.devices.skip_client_keys(id);
        let draft = match self.rotations.draft_abort(id) {
            Err(_) if has_skipped_clients => Default::default(),
            result => result?,
        };
        self.common.publish(draft, observer);
        self.changes.mark_aborting(id);
        self.restart_deadline(id);
        Ok(())
    }

    fn publish_next_wave(
        &mut self,
        id: ChangeId,
        draft_wave: impl FnOnce(&mut Rotations, ChangeId, &Common) -> Option<Draft>,
        observer: &mut dyn Observer,
    ) {
        if self.has_wave_credit()
            && let Some(draft) = draft_wave(&mut self.rotations, id, &self.common)
        {
            self.common.publish_wave(draft, &mut self.wave_credit, observer);
        }
    }

    pub(super) fn advance_rotations(&mut self, observer: &mut dyn Observer) {
        self.rotations.apply_watermarks(&self.common);
        let pass = &mut RotationPass::default();
        while let Some(id) = self.rotations.find_next_active(
            pass,
            |id| self.changes.get(id).enforced_unix_ms.is_some(),
            &self.common,
        ) {
            self.publish_next_wave(
                id,
                |it, id, common| it.draft_request_wave(id, pass, common),
                observer,
            );
            self.publish_next_wave(id, Rotations::draft_accept_wave, observer);
            if self.has_wave_credit()
                && let Some((draft, switched)) = self.rotations.draft_switch_wave(id, &self.common)
            {
                let wave = self.common.publish_wave(draft, &mut self.wave_credit, observer);
                self.enforcements.record_switch_wave(id, wave, &switched);
            }
            self.publish_next_wave(id, Rotations::draft_retire_wave, observer);
            self.rotations.forget_acked_waves(id, self.changes.get(id).deadline, &self.common);
            if self.changes.get(id).enforced_unix_ms.is_none()
                && self.rotations.is_enforced(id, &self.enforcements, &self.common)
            {
                self.mark_enforced(id);
            }
            if self.common.members.recovery().is_finished()
                && self.devices.has_client_keys(id)
                && self.rotations.remove_if_finished(id)
            {
                if self.changes.get(id).is_aborting {
                    self.rotations.untrack_old_keys(id);
                }
                self.devices.client_rotations.remove(&id);
                self.mark_ended(id);
            }
        }
    }
}
