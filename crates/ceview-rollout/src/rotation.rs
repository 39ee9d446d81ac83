//! Rotates keys in four steps: generate, accept, switch and retire (R11, R12).
//!
//! Each node moves through the steps by itself. Nodes that are ready at the same time share a wave.

mod progress;
mod waves;

use std::sync::Arc;
use std::time::Duration;

use ceview_model::{ChangeId, Generation, IdentityKey, Keys, NodeId, Operation};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::clock::WaveTimer;
use crate::generations::Draft;
use crate::node::iter_ids;
use crate::{
    ChangeKind, ClusterTime, Mesh, Node, NodeSelection, Notice, Observer, PublicKeys, Refusal,
};

/// Every node whose keys are not retired yet is in exactly one of the sets.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Rotation {
    request: Generation,
    started_at: ClusterTime,
    generating: RoaringBitmap,
    offered: RoaringBitmap,
    accepting: Vec<AcceptWave>,
    switched: RoaringBitmap,
    confirmed: RoaringBitmap,
    retired_count: u64,
    accept_timer: WaveTimer,
    retire_timer: WaveTimer,
    switch_waves: Vec<Generation>,
    retire_waves: Vec<Generation>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct AcceptWave {
    generation: Generation,
    timeout_at: ClusterTime,
    nodes: RoaringBitmap,
}

impl Rotation {
    fn iter_unswitched(&self) -> impl Iterator<Item = &RoaringBitmap> {
        self.accepting.iter().map(|wave| &wave.nodes).chain([&self.generating, &self.offered])
    }

    fn remove(&mut self, node_id: NodeId) {
        let sets =
            [&mut self.generating, &mut self.offered, &mut self.switched, &mut self.confirmed];
        for set in self.accepting.iter_mut().map(|wave| &mut wave.nodes).chain(sets) {
            set.remove(node_id.0);
        }
    }
}

impl Mesh {
    pub(crate) fn rotate_keys(
        &mut self,
        selection: &NodeSelection,
        deadline: Option<Duration>,
        actor: &SmolStr,
        observer: &mut dyn Observer,
    ) -> Result<ChangeId, Refusal> {
        let (mut node_ids, subject) = match selection {
            NodeSelection::All => (self.nodes.list_ids(|_| true), "all nodes"),
            NodeSelection::Tag(tag) => {
                (self.nodes.list_ids(|it| it.record.identity.tags.contains(tag)), &**tag)
            }
            NodeSelection::Node(name) => (vec![self.find_node(name)?.id()], &**name),
        };
        node_ids.retain(|&node_id| self.nodes[node_id].is_member());
        if node_ids.is_empty() {
            return Err(Refusal::not_found(format!("no enrolled node matches {subject:?}")));
        }
        for node in node_ids.iter().map(|&node_id| &self.nodes[node_id]) {
            if let Some(open) = node.rotation {
                let message =
                    format!("change {open} is still rotating the keys of {}", node.name());
                let help = format!("`ceview change show {open}` says what it waits for");
                return Err(Refusal::conflict(message).with_help(help));
            }
        }
        let description = format!("rotate the keys of {subject}");
        let id = self.save_change(ChangeKind::KeyRotation, actor, description, deadline);
        self.start_rotation(id, node_ids, observer);
        Ok(id)
    }

    pub(crate) fn rotate_expired_keys(&mut self, observer: &mut dyn Observer) {
        let (now, Some(lifetime)) = (self.now(), self.settings.key_lifetime) else { return };
        let is_older = |node: &Node, age| {
            node.is_active() && node.rotation.is_none() && now >= node.keys_created_at + age
        };
        if self.nodes.iter().any(|node| is_older(node, lifetime)) {
            // Taking keys that are nearly due as well merges them into a few rotations.
            let node_ids = self.nodes.list_ids(|node| is_older(node, lifetime - lifetime / 4));
            let description =
                format!("rotate the keys of {} nodes at key_lifetime", node_ids.len());
            let id = self.save_change(ChangeKind::KeyRotation, &"ceview".into(), description, None);
            self.start_rotation(id, node_ids, observer);
        }
    }

    fn start_rotation(&mut self, id: ChangeId, node_ids: Vec<NodeId>, observer: &mut dyn Observer) {
        let (request, now) = (self.log.get_next_generation(), self.now());
        let mut generating = RoaringBitmap::new();
        for &node_id in &node_ids {
            // A cut-off node answers the request when it resyncs.
            let node = &mut self.nodes[node_id];
            node.key_request = Some(request);
            if node.is_active() {
                node.rotation = Some(id);
                generating.insert(node_id.0);
            }
        }
        let mut draft = Draft::default();
        draft.send_shared(node_ids, Operation::SetKeyRequest(Some(request)));
        self.emit(draft, observer);
        self.mark_started(id, request);
        let rotation = Rotation {
            request,
            started_at: now,
            generating,
            offered: RoaringBitmap::new(),
            accepting: Vec::new(),
            switched: RoaringBitmap::new(),
            confirmed: RoaringBitmap::new(),
            retired_count: 0,
            accept_timer: WaveTimer::new(now),
            retire_timer: WaveTimer::new(now),
            switch_waves: Vec::new(),
            retire_waves: Vec::new(),
        };
        self.rotations.insert(id, rotation);
    }

    /// Skips the nodes that have not reported new keys. The others finish their rotation,
    /// because peers may already be using those keys.
    pub(crate) fn abort_rotation(
        &mut self,
        id: ChangeId,
        observer: &mut dyn Observer,
    ) -> Result<(), Refusal> {
        let rotation = self.rotations.get_mut(&id).expect("an open rotation has state");
        let skipped: Vec<_> = iter_ids(&std::mem::take(&mut rotation.generating)).collect();
        if skipped.is_empty() {
            return Err(Refusal::conflict(format!(
                "every node of change {id} already has its new keys"
            ))
            .with_help(format!("`ceview change show {id}` says what it waits for")));
        }
        for &node_id in &skipped {
            let node = &mut self.nodes[node_id];
            (node.rotation, node.key_request) = (None, None);
        }
        let mut draft = Draft::default();
        draft.send_shared(skipped, Operation::SetKeyRequest(None));
        self.emit(draft, observer);
        self.changes.get_mut(id).is_aborting = true;
        Ok(())
    }

    pub(crate) fn accept_key_offer(
        &mut self,
        node_id: NodeId,
        request: Generation,
        keys: PublicKeys,
        observer: &mut dyn Observer,
    ) {
        let node = &self.nodes[node_id];
        let is_new = self.nodes.are_keys_unused(&keys);
        if node.key_request != Some(request) || node.new_keys.is_some() || !is_new {
            return;
        }
        self.nodes.set_keys(node_id, node.keys, Some(keys));
        let rotation = self.get_rotation_mut(node_id).expect("a key request has a rotation");
        rotation.generating.remove(node_id.0);
        rotation.offered.insert(node_id.0);
        observer.notify(node_id, Notice::IdentityRequired(keys.identity));
    }

    /// Counts the statement of `confirmer`, made at `generation`, that it has no session on the
    /// old key of `owner`.
    pub(crate) fn confirm_key(&mut self, owner: NodeId, confirmer: NodeId, generation: Generation) {
        let switch = self.nodes.get(owner).and_then(|owner| owner.key_switch.as_ref());
        if switch.is_some_and(|switch| generation >= switch.generation) {
            self.remove_pending_confirmation(owner, confirmer);
        }
    }

    /// Stops waiting for `confirmer` before retiring the old key of `owner`.
    pub(crate) fn remove_pending_confirmation(&mut self, owner: NodeId, confirmer: NodeId) {
        if self.nodes[owner].key_switch.is_some()
            && let Some(switch) = &mut self.nodes[owner].key_switch
            && switch.unconfirmed.remove(confirmer.0)
            && switch.unconfirmed.is_empty()
            && let Some(rotation) = self.get_rotation_mut(owner)
        {
            rotation.switched.remove(owner.0);
            rotation.confirmed.insert(owner.0);
        }
    }

    /// Takes a node that is no longer active out of its own rotation and those of its peers. It
    /// keeps a key request, so that it resyncs with fresh keys.
    pub(crate) fn remove_from_rotations(&mut self, node_id: NodeId) {
        if let Some(rotation) = self.get_rotation_mut(node_id) {
            rotation.remove(node_id);
            let node = &mut self.nodes[node_id];
            (node.rotation, node.key_switch) = (None, None);
            node.key_request = Some(self.log.get_next_generation());
        }
        for &peer in self.nodes[node_id].peerings.clone().keys() {
            self.remove_pending_confirmation(peer, node_id);
        }
    }

    /// Continues the rotation of a node that came back with only one of its two key pairs.
    pub(crate) fn discard_lost_keys(
        &mut self,
        draft: &mut Draft,
        node_id: NodeId,
        held_keys: &[IdentityKey],
    ) {
        let Node { keys: old_keys, new_keys: Some(new_keys), .. } = self.nodes[node_id] else {
            return;
        };
        let request = self.log.get_next_generation();
        let [has_old, has_new] =
            [old_keys, new_keys].map(|keys| held_keys.contains(&keys.identity));
        let Some(rotation) = self.get_rotation_mut(node_id).filter(|_| !(has_old && has_new))
        else {
            return;
        };
        rotation.remove(node_id);
        if has_new {
            // The node retired its old keys in a history that the controllers lost (R21).
            rotation.retired_count += 1;
            self.replace_keys(draft, node_id, new_keys);
        } else {
            rotation.generating.insert(node_id.0);
            self.nodes.set_keys(node_id, old_keys, None);
            let node = &mut self.nodes[node_id];
            (node.key_request, node.key_switch) = (Some(request), None);
            self.edit_record(
                draft,
                Operation::SetKeys(node_id, Arc::new(Keys::Single(old_keys.wireguard))),
            );
        }
    }

    /// Makes `keys` the only keys of `node_id`.
    pub(crate) fn replace_keys(&mut self, draft: &mut Draft, node_id: NodeId, keys: PublicKeys) {
        self.nodes.set_keys(node_id, keys, None);
        let node = &mut self.nodes[node_id];
        (node.rotation, node.key_request, node.key_switch) = (None, None, None);
        node.keys_created_at = self.clock.now();
        self.edit_record(
            draft,
            Operation::SetKeys(node_id, Arc::new(Keys::Single(keys.wireguard))),
        );
    }

    fn get_rotation_mut(&mut self, node_id: NodeId) -> Option<&mut Rotation> {
        self.rotations.get_mut(&self.nodes[node_id].rotation?)
    }
}
