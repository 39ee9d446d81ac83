//! Emits the accept, switch and retire waves of each open rotation.

use std::sync::Arc;

use ceview_model::{ChangeId, Keys, NodeId, Operation};
use roaring::RoaringBitmap;

use super::{AcceptWave, Rotation};
use crate::generations::Draft;
use crate::node::{KeySwitch, iter_ids};
use crate::{Gate, Mesh, Node, Observer, PublicKeys};

impl Mesh {
    pub(crate) fn advance_rotations(&mut self, observer: &mut dyn Observer) {
        for (id, mut rotation) in std::mem::take(&mut self.rotations) {
            self.emit_accept_wave(&mut rotation, observer);
            self.emit_switch_wave(id, &mut rotation, observer);
            self.emit_retire_wave(&mut rotation, observer);
            rotation.switch_waves.retain(|&wave| !self.log.get_pending(wave).is_empty());
            rotation.retire_waves.retain(|&wave| !self.is_enforced(wave));
            self.check_switch_enforced(id, rotation.iter_unswitched(), &rotation.switch_waves);
            let mut sets =
                rotation.iter_unswitched().chain([&rotation.switched, &rotation.confirmed]);
            let is_finished = sets.all(RoaringBitmap::is_empty) && rotation.retire_waves.is_empty();
            drop(sets);
            if is_finished {
                self.mark_ended(id);
            } else {
                self.rotations.insert(id, rotation);
            }
        }
    }

    fn emit_accept_wave(&mut self, rotation: &mut Rotation, observer: &mut dyn Observer) {
        let (now, step_timeout) = (self.now(), self.settings.step_timeout);
        let expects_more = !rotation.generating.is_disjoint(&self.nodes.reachable);
        if rotation.offered.is_empty()
            || !rotation.accept_timer.is_due(now, step_timeout, expects_more)
        {
            return;
        }
        let nodes = std::mem::take(&mut rotation.offered);
        let mut draft = Draft::default();
        for node_id in iter_ids(&nodes) {
            let (old, new) =
                (self.nodes[node_id].keys.wireguard, self.get_new_keys(node_id).wireguard);
            self.edit_record(
                &mut draft,
                Operation::SetKeys(node_id, Arc::new(Keys::Accepting { old, new })),
            );
            self.nodes[node_id].key_request = None;
            draft.send(node_id, Operation::SetKeyRequest(None));
        }
        let generation = self.emit(draft, observer);
        rotation.accepting.push(AcceptWave { generation, timeout_at: now + step_timeout, nodes });
        rotation.accept_timer.record_wave(now);
    }

    fn emit_switch_wave(
        &mut self,
        id: ChangeId,
        rotation: &mut Rotation,
        observer: &mut dyn Observer,
    ) {
        let now = self.now();
        let is_ready =
            |wave: &mut AcceptWave| now >= wave.timeout_at || self.is_enforced(wave.generation);
        let ready = rotation.accepting.extract_if(.., is_ready);
        let nodes = ready.fold(RoaringBitmap::new(), |nodes, wave| nodes | wave.nodes);
        if nodes.is_empty() {
            return;
        }
        let generation = self.log.get_next_generation();
        let mut is_active = vec![false; self.nodes.get_next_id().0 as usize];
        self.nodes.list_ids(Node::is_active).iter().for_each(|id| is_active[id.0 as usize] = true);
        let mut draft = Draft::default();
        for node_id in iter_ids(&nodes) {
            let node = &self.nodes[node_id];
            let peers = node.peerings.keys().filter(|_| !Gate::PeersConfirmed.is_removed());
            let owner = (!Gate::OwnerConfirmed.is_removed()).then_some(&node_id);
            let unconfirmed: RoaringBitmap =
                peers.chain(owner).map(|id| id.0).filter(|&id| is_active[id as usize]).collect();
            let next_set = if unconfirmed.is_empty() {
                &mut rotation.confirmed
            } else {
                &mut rotation.switched
            };
            next_set.insert(node_id.0);
            let keys = Keys::Switched {
                old: node.keys.wireguard,
                new: self.get_new_keys(node_id).wireguard,
            };
            self.nodes[node_id].key_switch =
                Some(KeySwitch { generation, switched_at: now, unconfirmed });
            self.edit_record(&mut draft, Operation::SetKeys(node_id, Arc::new(keys)));
        }
        self.record_switch_wave(id, generation, &nodes);
        rotation.switch_waves.push(self.emit(draft, observer));
    }

    fn emit_retire_wave(&mut self, rotation: &mut Rotation, observer: &mut dyn Observer) {
        let expects_more = !rotation.switched.is_empty();
        if rotation.confirmed.is_empty()
            || !rotation.retire_timer.is_due(self.now(), self.settings.step_timeout, expects_more)
        {
            return;
        }
        let mut draft = Draft::default();
        for node_id in iter_ids(&std::mem::take(&mut rotation.confirmed)) {
            self.replace_keys(&mut draft, node_id, self.get_new_keys(node_id));
            rotation.retired_count += 1;
        }
        rotation.retire_waves.push(self.emit(draft, observer));
        rotation.retire_timer.record_wave(self.now());
    }

    fn get_new_keys(&self, node_id: NodeId) -> PublicKeys {
        self.nodes[node_id].new_keys.expect("a node past the generate step has new keys")
    }
}
