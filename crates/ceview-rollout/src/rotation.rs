//! Rotates keys in four steps: generate, accept, switch and retire (R11, R12).
//!
//! Each node moves through the steps by itself. Nodes that are ready at the same time share a wave.

mod confirmations;
mod key_index;
mod keys;
mod old_keys;
mod progress;
mod replacement;
mod resync;
mod takeover;
mod waves;

use std::collections::BTreeMap;
use std::sync::Arc;

use ceview_model::{ChangeId, Generation, IdentityKey, NodeId, Operation};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use self::confirmations::Watermarks;
pub(crate) use self::keys::{KeyPhase, KeySwitch, KeyTable, MissedRotation, NodeKeys};
use self::old_keys::OldKeyOwners;
pub(crate) use self::old_keys::get_swept_range;
pub(crate) use self::resync::Readmission;
pub(crate) use self::waves::RotationPass;
use crate::clock::WaveTimer;
use crate::common::Common;
use crate::generations::Draft;
use crate::invariant::ensure;
use crate::node_map::iter_ids;
use crate::waves::take_request_wave;
use crate::{Behavior, ClusterTime, Gate, InvariantError, PublicKeys, Refusal};

/// The sets index the rotation's nodes by their [`KeyPhase`].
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
    /// The nodes that have yet to be asked for keys. They wait for a request wave, and before that
    /// for the end of an earlier rotation or a resync.
    #[serde(with = "ceview_model::encoding::added")]
    queued: RoaringBitmap,
    /// The nodes owe this rotation to an earlier one, which did not wait for them.
    #[serde(with = "ceview_model::encoding::added")]
    is_deferred: bool,
    /// The queued nodes whose earlier rotation asked for keys after this one started. Those keys
    /// satisfy this one too.
    #[serde(with = "ceview_model::encoding::added")]
    covered: RoaringBitmap,
    /// Those of `queued` that have their new keys from a takeover, and only wait to drop the old one.
    #[serde(with = "ceview_model::encoding::added")]
    taken_over: RoaringBitmap,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct AcceptWave {
    generation: Generation,
    timeout_at: ClusterTime,
    nodes: RoaringBitmap,
    #[serde(with = "ceview_model::encoding::added")]
    fill_percent: u32,
}

impl Rotation {
    fn iter_unswitched(&self) -> impl Iterator<Item = &RoaringBitmap> {
        self.accepting.iter().map(|wave| &wave.nodes).chain([
            &self.queued,
            &self.generating,
            &self.offered,
        ])
    }

    fn iter_sets(&self) -> impl Iterator<Item = &RoaringBitmap> {
        self.iter_unswitched().chain([&self.switched, &self.confirmed])
    }

    /// Counts `node_count` nodes whose old keys the next generation retires, although it is no wave of
    /// this rotation. The rotation waits for it as for one.
    fn record_retirement(&mut self, node_count: u64, common: &Common) {
        self.retired_count += node_count;
        let generation = common.generations.get_next_generation();
        if node_count > 0
            && common.version.supports(Behavior::SharedRetirements)
            && self.retire_waves.last() != Some(&generation)
        {
            self.retire_waves.push(generation);
        }
    }

    /// A node that starts accepting joins the newest accept wave.
    fn insert(&mut self, node_id: NodeId, phase: &KeyPhase) {
        let set = match phase {
            KeyPhase::Stable | KeyPhase::Missed(_) | KeyPhase::Resynced { .. } => return,
            KeyPhase::Generating { .. } => &mut self.generating,
            KeyPhase::Offered { .. } => &mut self.offered,
            KeyPhase::Accepting { .. } => {
                &mut self.accepting.last_mut().expect("a wave is open").nodes
            }
            KeyPhase::Switched { switch, .. } if switch.is_confirmed() => &mut self.confirmed,
            KeyPhase::Switched { .. } => &mut self.switched,
        };
        set.insert(node_id.0);
    }

    fn contains(&self, NodeId(id): NodeId, phase: &KeyPhase) -> bool {
        match phase {
            KeyPhase::Stable | KeyPhase::Missed(_) | KeyPhase::Resynced { .. } => false,
            KeyPhase::Generating { .. } => self.generating.contains(id),
            KeyPhase::Offered { .. } => self.offered.contains(id),
            KeyPhase::Accepting { .. } => self.accepting.iter().any(|wave| wave.nodes.contains(id)),
            KeyPhase::Switched { switch, .. } if switch.is_confirmed() => {
                self.confirmed.contains(id)
            }
            KeyPhase::Switched { .. } => self.switched.contains(id),
        }
    }

    fn remove(&mut self, NodeId(id): NodeId, phase: &KeyPhase) {
        match phase {
            KeyPhase::Stable | KeyPhase::Missed(_) | KeyPhase::Resynced { .. } => false,
            KeyPhase::Generating { .. } => self.generating.remove(id),
            KeyPhase::Offered { .. } => self.offered.remove(id),
            KeyPhase::Accepting { .. } => self.accepting.iter_mut().any(|it| it.nodes.remove(id)),
            KeyPhase::Switched { .. } => self.switched.remove(id) || self.confirmed.remove(id),
        };
    }
}

/// Every node's keys, and the open rotations.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Rotations {
    keys: KeyTable,
    open: Arc<BTreeMap<ChangeId, Rotation>>,
    /// The nodes in [`KeyPhase::Resynced`].
    resynced: RoaringBitmap,
    #[serde(with = "ceview_model::encoding::added")]
    old_key_owners: OldKeyOwners,
    /// The identity keys of the instances that takeovers have displaced, oldest first (R28).
    #[serde(with = "ceview_model::encoding::added")]
    displaced_keys: imbl::OrdMap<NodeId, Vec<IdentityKey>>,
    #[serde(with = "ceview_model::encoding::added")]
    watermarks: Watermarks,
}

impl Rotations {
    pub fn keys(&self) -> &KeyTable {
        &self.keys
    }

    /// Keeps the key index, which only release 0.4.0 reads, out of the encoding.
    pub fn omit_stored_index(&mut self) {
        self.keys.omits_stored_index = true;
    }

    pub fn open(&self) -> &BTreeMap<ChangeId, Rotation> {
        &self.open
    }

    pub fn iter_ids(&self) -> impl Iterator<Item = ChangeId> {
        self.open.keys().copied()
    }

    /// Returns whether a peering from generation `created` carries only the new key of `node_id`
    /// (R12).
    pub fn hides_old_key(&self, node_id: NodeId, created: Generation) -> bool {
        self.keys.get_phase(node_id).get_switch().is_some_and(|switch| created > switch.generation)
    }

    pub fn insert_node(&mut self, node_id: NodeId, keys: PublicKeys, now: ClusterTime) {
        self.set_keys(node_id, NodeKeys::new(keys, now));
    }

    pub fn delete_node(&mut self, node_id: NodeId) {
        self.resynced.remove(node_id.0);
        self.displaced_keys.remove(&node_id);
        self.keys.replace(node_id, None);
    }

    /// Opens rotation `id`, and returns the generation that asks the first of `owners` for new keys.
    /// `node_ids` gives their order, unless it is empty.
    pub fn draft_start(
        &mut self,
        id: ChangeId,
        owners: &RoaringBitmap,
        mut node_ids: Vec<NodeId>,
        common: &Common,
    ) -> Draft {
        let mut queued = owners & common.members.active();
        let mut unasked = RoaringBitmap::new();
        if common.version.supports(Behavior::PacedWaves) {
            unasked = self.list_queued_nodes() & &queued;
        }
        take_request_wave(&mut queued, common);
        queued |= unasked;
        match node_ids.is_empty() {
            true => node_ids.extend(iter_ids(&(owners - &queued))),
            false => node_ids.retain(|node_id| !queued.contains(node_id.0)),
        }
        let (request, now) = (common.generations.get_next_generation(), common.now());
        let rotation = Rotation {
            request,
            started_at: now,
            generating: RoaringBitmap::new(),
            offered: RoaringBitmap::new(),
            accepting: Vec::new(),
            switched: RoaringBitmap::new(),
            confirmed: RoaringBitmap::new(),
            retired_count: 0,
            accept_timer: WaveTimer::new(now),
            retire_timer: WaveTimer::new(now),
            switch_waves: Vec::new(),
            retire_waves: Vec::new(),
            queued,
            is_deferred: false,
            covered: RoaringBitmap::new(),
            taken_over: RoaringBitmap::new(),
        };
        self.edit_open().insert(id, rotation);
        for &node_id in &node_ids {
            let is_stable = matches!(self.keys.get_phase(node_id), KeyPhase::Stable);
            match (common.members.active().contains(node_id.0), is_stable) {
                (true, true) => {
                    self.set_phase(node_id, KeyPhase::Generating { rotation: id, request })
                }
                (true, false) => _ = self.get_rotation_mut(id).queued.insert(node_id.0),
                (false, _) => self.mark_missed(node_id, request, true),
            }
        }
        let queued = &self.open[&id].queued;
        node_ids.retain(|node_id| !queued.contains(node_id.0));
        if Gate::QueuedRotation.is_removed() {
            self.get_rotation_mut(id).queued.clear();
        }
        let mut draft = Draft::default();
        draft.send_shared(node_ids, Operation::SetKeyRequest(Some(request)));
        draft
    }

    pub fn mark_deferred(&mut self, id: ChangeId) {
        self.get_rotation_mut(id).is_deferred = true;
    }

    /// Skips the nodes that have not reported new keys. The others finish their rotation,
    /// because peers may already be using those keys.
    pub fn draft_abort(&mut self, id: ChangeId) -> Result<Draft, Refusal> {
        if self.open[&id].is_deferred {
            let message =
                format!("change {id} replaces keys that an earlier rotation has superseded");
            return Err(Refusal::conflict(message)
                .with_help(format!("`ceview change show {id}` says what it waits for")));
        }
        let skipped: Vec<_> = iter_ids(&self.open[&id].generating).collect();
        let Rotation { queued, taken_over, .. } = self.get_rotation_mut(id);
        if queued.is_subset(taken_over) && skipped.is_empty() {
            let message = format!("every node of change {id} already has its new keys");
            return Err(Refusal::conflict(message)
                .with_help(format!("`ceview change show {id}` says what it waits for")));
        }
        *queued &= &*taken_over;
        skipped.iter().for_each(|&node_id| self.set_phase(node_id, KeyPhase::Stable));
        let mut draft = Draft::default();
        draft.send_shared(skipped, Operation::SetKeyRequest(None));
        Ok(draft)
    }

    /// Returns whether `new_keys` answer the open key request of `node_id`.
    pub fn accept_offer(
        &mut self,
        node_id: NodeId,
        answered: Generation,
        new_keys: PublicKeys,
    ) -> bool {
        let &KeyPhase::Generating { rotation, request } = self.keys.get_phase(node_id) else {
            return false;
        };
        let is_accepted = request == answered && self.keys.are_unused(&new_keys);
        if is_accepted {
            self.set_phase(node_id, KeyPhase::Offered { rotation, request, new_keys });
        }
        is_accepted
    }

    /// Takes a node that is no longer active out of its own rotation and those of its peers.
    pub fn deactivate_node(&mut self, node_id: NodeId, common: &Common) {
        let dequeued =
            self.edit_open().values_mut().map(|rotation| rotation.queued.remove(node_id.0));
        let was_queued = dequeued.filter(|&was_queued| was_queued).count() > 0;
        if was_queued || self.keys.get_phase(node_id).get_rotation().is_some() {
            self.mark_missed(node_id, common.generations.get_next_generation(), was_queued);
        }
        for &peer in common.peerings.get(node_id).keys() {
            self.remove_pending_confirmation(peer, node_id, common);
            // Its snapshot will have the peer's new key.
            if self.resynced.contains(peer.0)
                && let KeyPhase::Resynced { old_keys, generation, mut unaware_peers } =
                    self.keys.get_phase(peer).clone()
                && unaware_peers.remove(node_id.0)
            {
                self.set_phase(peer, KeyPhase::Resynced { old_keys, generation, unaware_peers });
            }
        }
    }

    /// Brings the record of `node_id` in line with its phase.
    fn draft_record_keys(&self, draft: &mut Draft, node_id: NodeId, common: &Common) {
        draft.edit_record(&common.peerings, self.build_key_edit(node_id));
    }

    fn build_key_edit(&self, node_id: NodeId) -> Operation {
        Operation::SetKeys(node_id, Arc::new(self.get_node_keys(node_id).to_record_keys()))
    }

    /// Moves an owner of a wave to `phase`, which has the same keys. The caller updates the sets.
    fn advance_phase(&mut self, node_id: NodeId, phase: KeyPhase) -> Operation {
        self.keys.replace(node_id, Some(NodeKeys { phase, ..*self.get_node_keys(node_id) }));
        self.build_key_edit(node_id)
    }

    fn set_phase(&mut self, node_id: NodeId, phase: KeyPhase) {
        self.set_keys(node_id, NodeKeys { phase, ..*self.get_node_keys(node_id) });
    }

    fn set_keys(&mut self, node_id: NodeId, keys: NodeKeys) {
        let previous = self.keys.get_phase(node_id);
        if let Some(id) = previous.get_rotation()
            && let Some(rotation) = Arc::make_mut(&mut self.open).get_mut(&id)
        {
            rotation.remove(node_id, previous);
        }
        if let Some(id) = keys.phase.get_rotation() {
            self.get_rotation_mut(id).insert(node_id, &keys.phase);
        }
        match keys.phase {
            KeyPhase::Resynced { .. } => self.resynced.insert(node_id.0),
            _ => self.resynced.remove(node_id.0),
        };
        if self.displaced_keys.contains_key(&node_id)
            && self.get_node_keys(node_id).keys != keys.keys
        {
            self.displaced_keys.remove(&node_id);
        }
        self.keys.replace(node_id, Some(keys));
    }

    fn get_node_keys(&self, node_id: NodeId) -> &NodeKeys {
        self.keys.get(node_id).expect("an enrolled node has keys")
    }

    fn get_rotation_mut(&mut self, id: ChangeId) -> &mut Rotation {
        self.edit_open().get_mut(&id).expect("an open rotation has state")
    }

    fn edit_open(&mut self) -> &mut BTreeMap<ChangeId, Rotation> {
        Arc::make_mut(&mut self.open)
    }

    pub fn check_invariants(&self, common: &Common) -> Result<(), InvariantError> {
        self.keys.check_invariants()?;
        for id in common.members.list_ids(|node| node.is_member()) {
            ensure!(self.keys.get(id).is_some(), "member node_id={id} has no keys");
        }
        let resynced =
            self.keys.iter().filter(|(_, it)| matches!(it.phase, KeyPhase::Resynced { .. }));
        ensure!(
            resynced.map(|(id, _)| id.0).eq(&self.resynced),
            "resynced differs from the phases"
        );
        let mut rotating_count = 0;
        for (id, Rotation { queued, .. }) in self.open.iter() {
            let is_busy = |node_id| !matches!(self.keys.get_phase(node_id), KeyPhase::Stable);
            ensure!(
                queued.is_subset(common.members.active())
                    && (common.version.supports(Behavior::PacedWaves)
                        || iter_ids(queued).all(is_busy)),
                "a queued node of rotation {id} waits for nothing"
            );
            rotating_count += queued.len();
        }
        for (id, keys @ NodeKeys { phase, .. }) in self.keys.iter() {
            let is_consistent = common.members.get(id).is_some_and(|node| match node.is_active() {
                true => {
                    node.record.keys == keys.to_record_keys()
                        && !matches!(phase, KeyPhase::Missed(_))
                }
                false => phase.get_rotation().is_none(),
            });
            ensure!(is_consistent, "the record of node_id={id} contradicts phase={phase:?}");
            let Some(rotation) = phase.get_rotation() else { continue };
            let is_indexed = self.open.get(&rotation).is_some_and(|it| it.contains(id, phase));
            ensure!(is_indexed, "rotation {rotation} lacks node_id={id} in phase={phase:?}");
            rotating_count += 1;
            for peer in phase.get_switch().into_iter().flat_map(|it| iter_ids(&it.unconfirmed)) {
                let is_related = peer == id || common.peerings.get(id).contains_key(&peer);
                ensure!(
                    is_related && common.members[peer].is_active(),
                    "node_id={id} awaits a confirmation from {peer}, which is not an active peer"
                );
            }
        }
        let sets = self.open.values().flat_map(Rotation::iter_sets);
        ensure!(
            sets.map(RoaringBitmap::len).sum::<u64>() == rotating_count,
            "the rotations do not have rotating_count={rotating_count} nodes"
        );
        Ok(())
    }
}
