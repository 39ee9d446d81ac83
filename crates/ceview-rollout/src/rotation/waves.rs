//! Drafts the request, accept, switch and retire waves of an open rotation.

use ceview_model::{ChangeId, NodeId, Operation};
use roaring::{MultiOps, RoaringBitmap};

use super::{AcceptWave, KeyPhase, KeySwitch, NodeKeys, Rotation, Rotations};
use crate::change::Enforcements;
use crate::clock::WaveTimer;
use crate::common::Common;
use crate::generations::Draft;
use crate::node_map::iter_ids;
use crate::waves::{Wave, WaveMerger, take_request_wave, take_wave};
use crate::{ClusterTime, PublicKeys};

impl AcceptWave {
    fn is_ready(&self, common: &Common) -> bool {
        common.now() >= self.timeout_at || common.is_enforced(self.generation)
    }
}

impl Rotation {
    fn is_accept_due(&self, common: &Common) -> bool {
        let expects_more = || !self.generating.is_disjoint(common.members.reachable());
        !self.offered.is_empty()
            && self.accept_timer.is_due(common.now(), common.settings.step_timeout, expects_more())
    }

    fn is_retire_due(&self, common: &Common) -> bool {
        let expects_more = !self.switched.is_empty();
        !self.confirmed.is_empty()
            && self.retire_timer.is_due(common.now(), common.settings.step_timeout, expects_more)
    }

    /// Returns whether only a report, or a node that leaves another rotation, gives this one a step.
    fn is_waiting(&self, common: &Common) -> bool {
        self.offered.is_empty()
            && self.accepting.is_empty()
            && self.confirmed.is_empty()
            && self.retire_waves.is_empty()
            && !self.iter_sets().all(RoaringBitmap::is_empty)
            && self
                .switch_waves
                .iter()
                .all(|&wave| !common.generations.get_pending(wave).is_empty())
    }
}

/// One pass over the open rotations, oldest first. It reads each of them once, so its time is linear in
/// their number (R23). No rotation may change after the pass has left it.
#[derive(Default)]
pub(crate) struct RotationPass {
    next_id: ChangeId,
    /// The nodes of the rotations before `earlier_end`.
    earlier_nodes: RoaringBitmap,
    earlier_end: ChangeId,
}

impl Rotations {
    /// Returns the queued nodes of rotation `id` that have finished their earlier rotation or resync.
    fn list_unasked_nodes(
        &self,
        (id, rotation): (ChangeId, &Rotation),
        pass: &mut RotationPass,
    ) -> RoaringBitmap {
        if rotation.queued.is_empty() {
            return RoaringBitmap::new();
        }
        let passed = self.open.range(std::mem::replace(&mut pass.earlier_end, id)..id);
        pass.earlier_nodes |= passed.flat_map(|(_, earlier)| earlier.iter_sets()).union();
        &rotation.queued - &self.resynced - &pass.earlier_nodes
    }

    /// Returns the next rotation of `pass` that may have a step to take, or that `is_enforced` rejects.
    pub fn find_next_active(
        &self,
        pass: &mut RotationPass,
        is_enforced: impl Fn(ChangeId) -> bool,
        common: &Common,
    ) -> Option<ChangeId> {
        let (&id, _) = self.open.range(pass.next_id..).find(|&(&id, rotation)| {
            !rotation.is_waiting(common)
                || !is_enforced(id)
                || !self.list_unasked_nodes((id, rotation), pass).is_empty()
        })?;
        pass.next_id = ChangeId(id.0 + 1);
        Some(id)
    }

    pub fn draft_request_wave(
        &mut self,
        id: ChangeId,
        pass: &mut RotationPass,
        common: &Common,
    ) -> Option<Draft> {
        let mut ready = self.list_unasked_nodes((id, &self.open[&id]), pass);
        let rotation = self.get_rotation_mut(id);
        let finished = &ready & &rotation.taken_over;
        rotation.retired_count += finished.len();
        rotation.queued -= &finished;
        ready -= finished;
        if ready.is_empty() {
            return None;
        }
        let nodes = take_request_wave(&mut ready, common);
        if !ready.is_empty() {
            // An accept wave that starts after the last offer keeps each site together.
            rotation.accept_timer = WaveTimer::new(common.now());
        }
        rotation.covered -= &nodes;
        rotation.queued -= &nodes;
        for (_, later) in self.edit_open().range_mut(id..).skip(1) {
            later.covered |= &later.queued & &nodes;
        }
        let request = common.generations.get_next_generation();
        for node_id in iter_ids(&nodes) {
            self.set_phase(node_id, KeyPhase::Generating { rotation: id, request });
        }
        let mut draft = Draft::default();
        draft.send_shared(iter_ids(&nodes).collect(), Operation::SetKeyRequest(Some(request)));
        Some(draft)
    }

    /// Returns whether a step has been cut into waves, of which the next entry drafts another.
    pub fn has_due_wave(&self, common: &Common) -> bool {
        let pass = &mut RotationPass::default();
        self.open.iter().any(|(&id, rotation)| {
            !self.list_unasked_nodes((id, rotation), pass).is_empty()
                || rotation.is_accept_due(common)
                || rotation.accepting.iter().any(|wave| wave.is_ready(common))
                || rotation.is_retire_due(common)
        })
    }

    pub fn draft_accept_wave(&mut self, id: ChangeId, common: &Common) -> Option<Draft> {
        let (now, step_timeout) = (common.now(), common.settings.step_timeout);
        let rotation = self.get_rotation_mut(id);
        if !rotation.is_accept_due(common) {
            return None;
        }
        let Wave { nodes, fill_percent } = take_wave(&mut rotation.offered, common, |_| true);
        if rotation.offered.is_empty() {
            rotation.accept_timer.record_wave(now);
        }
        rotation.accepting.push(AcceptWave {
            generation: common.generations.get_next_generation(),
            timeout_at: now + step_timeout,
            nodes: nodes.clone(),
            fill_percent,
        });
        Some(Draft::from_step(&common.peerings, &nodes, |node_id| {
            let new_keys = self.get_new_keys(node_id);
            let edit = self.advance_phase(node_id, KeyPhase::Accepting { rotation: id, new_keys });
            [edit, Operation::SetKeyRequest(None)]
        }))
    }

    /// Also returns the nodes that the wave switches.
    pub fn draft_switch_wave(
        &mut self,
        id: ChangeId,
        common: &Common,
    ) -> Option<(Draft, RoaringBitmap)> {
        let generation = common.generations.get_next_generation();
        let mut merger = WaveMerger::default();
        let is_taken = |wave: &mut AcceptWave| {
            let is_taken = merger.has_room(wave.fill_percent) && wave.is_ready(common);
            if is_taken {
                merger.add_wave(&wave.nodes, wave.fill_percent);
            }
            is_taken
        };
        let ready = self.get_rotation_mut(id).accepting.extract_if(.., is_taken);
        let nodes = ready.fold(RoaringBitmap::new(), |nodes, wave| nodes | wave.nodes);
        if nodes.is_empty() {
            return None;
        }
        self.get_rotation_mut(id).switch_waves.push(generation);
        let mut confirmed = RoaringBitmap::new();
        let draft = Draft::from_step(&common.peerings, &nodes, |node_id| {
            let switch = KeySwitch::new(node_id, generation, common);
            confirmed.extend(switch.is_confirmed().then_some(node_id.0));
            let new_keys = self.get_new_keys(node_id);
            [self.advance_phase(node_id, KeyPhase::Switched { rotation: id, new_keys, switch })]
        });
        let rotation = self.get_rotation_mut(id);
        rotation.switched |= &nodes - &confirmed;
        rotation.confirmed |= confirmed;
        Some((draft, nodes))
    }

    pub fn draft_retire_wave(&mut self, id: ChangeId, common: &Common) -> Option<Draft> {
        let (now, rotation) = (common.now(), self.get_rotation_mut(id));
        if !rotation.is_retire_due(common) {
            return None;
        }
        let nodes = take_wave(&mut rotation.confirmed, common, |_| true).nodes;
        if rotation.confirmed.is_empty() {
            rotation.retire_timer.record_wave(now);
        }
        rotation.retire_waves.push(common.generations.get_next_generation());
        rotation.retired_count += nodes.len();
        for (_, later) in self.edit_open().range_mut(id..).skip(1) {
            let finished = &later.covered & &later.queued & &nodes;
            later.record_retirement(finished.len(), common);
            later.queued -= finished;
        }
        Some(Draft::from_step(&common.peerings, &nodes, |node_id| {
            self.set_keys(node_id, NodeKeys::new(self.get_new_keys(node_id), now));
            [self.build_key_edit(node_id)]
        }))
    }

    pub fn forget_acked_waves(&mut self, id: ChangeId, deadline: ClusterTime, common: &Common) {
        let rotation = self.get_rotation_mut(id);
        rotation.switch_waves.retain(|&wave| !common.generations.get_pending(wave).is_empty());
        rotation.retire_waves.retain(|&wave| !common.is_retirement_settled(wave, deadline));
    }

    pub fn is_enforced(&self, id: ChangeId, enforcements: &Enforcements, common: &Common) -> bool {
        let rotation = &self.open[&id];
        // A resync starts an owed rotation, and its node becomes reachable only in a later entry.
        if rotation.is_deferred
            && common.now() < rotation.started_at + common.settings.step_timeout
            && !rotation.iter_unswitched().all(RoaringBitmap::is_empty)
        {
            return false;
        }
        enforcements.is_switch_enforced(
            id,
            rotation.iter_unswitched(),
            &rotation.switch_waves,
            common,
        )
    }

    /// Returns whether rotation `id` has retired every key, and the reachable nodes know that.
    pub fn remove_if_finished(&mut self, id: ChangeId) -> bool {
        let rotation = &self.open[&id];
        let is_finished =
            rotation.iter_sets().all(RoaringBitmap::is_empty) && rotation.retire_waves.is_empty();
        is_finished && self.edit_open().remove(&id).is_some()
    }

    fn get_new_keys(&self, node_id: NodeId) -> PublicKeys {
        let new_keys = self.keys.get_phase(node_id).get_new_keys();
        new_keys.expect("a node past the generate step has new keys")
    }
}
