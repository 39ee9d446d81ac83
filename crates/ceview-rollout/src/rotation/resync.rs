//! Decides which keys a node has after it resyncs (R12, R18).

use ceview_model::{Generation, IdentityKey, Keys, NodeId, NodeRecord, Operation};
use roaring::RoaringBitmap;

use super::{KeyPhase, MissedRotation, NodeKeys, Rotations};
use crate::common::Common;
use crate::generations::Draft;
use crate::node_map::iter_ids;
use crate::{Gate, PublicKeys};

pub(crate) enum Readmission {
    /// The node needs new keys, and has offered none that answer its request.
    Refused,
    Granted,
    /// The node keeps keys that a rotation has superseded, because its peers need both of them.
    RotationOwed,
}

/// Iterates over those of `peers` that are active peers of `node_id`, and have not acknowledged
/// all that concerns them up to `generation`.
pub(super) fn iter_unaware_peers(
    node_id: NodeId,
    peers: impl Iterator<Item = NodeId>,
    generation: Generation,
    common: &Common,
) -> impl Iterator<Item = NodeId> {
    peers.filter(move |&peer| common.is_peering_in_use(node_id, peer)).filter(move |&peer| {
        let node = &common.members[peer];
        node.is_active()
            && (common.members.is_resyncing(node.id())
                || common.find_oldest_unacked(node.id()).is_some_and(|it| it <= generation))
    })
}

impl Rotations {
    /// Returns `record` as its own node sees it.
    pub fn to_local_record(&self, record: &NodeRecord) -> NodeRecord {
        let mut record = record.clone();
        if let KeyPhase::Resynced { old_keys, .. } = self.keys.get_phase(record.id) {
            record.keys = Keys::Switched { old: old_keys.wireguard, new: record.keys.active() };
        }
        record
    }

    /// Returns whether `node_id` has resynced, and `held_keys` lack the old key that its view keeps.
    pub fn has_lost_old_key(&self, node_id: NodeId, held_keys: &[IdentityKey]) -> bool {
        matches!(self.keys.get_phase(node_id), KeyPhase::Resynced { old_keys, .. } if !held_keys.contains(&old_keys.identity))
    }

    /// Gives fresh keys to the cut-off node `node_id`, if it missed a rotation. `needs_own_key` is set
    /// for a takeover by an agent that can listen on more than two keys.
    pub fn draft_readmission(
        &mut self,
        draft: &mut Draft,
        node_id: NodeId,
        held_keys: &[IdentityKey],
        offer: Option<&(Generation, PublicKeys)>,
        needs_own_key: bool,
        common: &Common,
    ) -> Readmission {
        let &NodeKeys { keys, phase: KeyPhase::Missed(missed), .. } = self.get_node_keys(node_id)
        else {
            return Readmission::Granted;
        };
        let offer = offer
            .filter(|(answered, keys)| *answered == missed.request && self.keys.are_unused(keys));
        let Some(&(_, offered)) = offer else { return Readmission::Refused };

        // A peer that has not heard of the cut-off uses the key in the record, or the one before.
        let generation = common.generations.get_next_generation();
        let peers = common.peerings.get(node_id).keys().copied();
        let unaware_peers: RoaringBitmap =
            iter_unaware_peers(node_id, peers, missed.request, common).map(|peer| peer.0).collect();
        let is_needed = !Gate::ResyncAcked.is_open(unaware_peers.is_empty());
        let record_key = common.members[node_id].record.keys.active();
        let used_keys = match missed.new_keys.filter(|new| new.wireguard == record_key) {
            Some(switched) => [Some(keys), Some(switched)],
            None => [missed.old_keys, Some(keys)],
        };
        let is_retained = |keys: &PublicKeys| is_needed && held_keys.contains(&keys.identity);
        let mut displaced_key = None;
        let (old_keys, keys) = match used_keys.map(|keys| keys.filter(is_retained)) {
            [Some(older), Some(newer)]
                if needs_own_key && held_keys.len() <= super::takeover::MAX_LISTENING_KEY_COUNT =>
            {
                displaced_key = missed.new_keys.filter(|&it| it == newer && !missed.is_superseded);
                (Some(older), offered)
            }
            [Some(older), Some(newer)] => (Some(older), newer),
            [older, newer] => (older.or(newer), offered),
        };
        let phase = old_keys.map_or(KeyPhase::Stable, |old_keys| KeyPhase::Resynced {
            old_keys,
            generation,
            unaware_peers,
        });
        self.set_keys(node_id, NodeKeys { phase, ..NodeKeys::new(keys, common.now()) });
        self.displaced_keys.extend(displaced_key.map(|keys| (node_id, vec![keys.identity])));
        self.draft_record_keys(draft, node_id, common);
        match missed.is_superseded && keys != offered {
            true => Readmission::RotationOwed,
            false => Readmission::Granted,
        }
    }

    /// Retires the old key of each resynced node whose peers have all acknowledged the new one.
    pub fn draft_resync_retirements(&mut self, common: &Common) -> Draft {
        let mut draft = Draft::default();
        for node_id in iter_ids(&self.resynced.clone()) {
            let keys = self.get_node_keys(node_id);
            if let KeyPhase::Resynced { generation, unaware_peers, .. } = &keys.phase
                && iter_unaware_peers(node_id, iter_ids(unaware_peers), *generation, common)
                    .next()
                    .is_none()
            {
                draft.send(node_id, Operation::SetKeys(node_id, keys.to_record_keys().into()));
                self.set_phase(node_id, KeyPhase::Stable);
            }
        }
        draft
    }

    /// Continues the rotation of a node that came back with only one of its two key pairs.
    pub fn discard_lost_keys(
        &mut self,
        draft: &mut Draft,
        node_id: NodeId,
        held_keys: &[IdentityKey],
        common: &Common,
    ) {
        let phase = self.keys.get_phase(node_id);
        if self.has_lost_old_key(node_id, held_keys) {
            return self.set_phase(node_id, KeyPhase::Stable);
        }
        let (Some(rotation), Some(new_keys)) = (phase.get_rotation(), phase.get_new_keys()) else {
            return;
        };
        if self.keys.iter_identity_keys(node_id).all(|key| held_keys.contains(&key)) {
            return;
        }
        if held_keys.contains(&new_keys.identity) {
            // The node retired its old keys in a history that the controllers lost (R21).
            self.get_rotation_mut(rotation).record_retirement(1, common);
            self.set_keys(node_id, NodeKeys::new(new_keys, common.now()));
        } else {
            let request = common.generations.get_next_generation();
            self.set_phase(node_id, KeyPhase::Generating { rotation, request });
        }
        self.draft_record_keys(draft, node_id, common);
    }

    /// Replaces all keys of `node_id` with `keys`, unless another node has those. A rotation that
    /// the node is in starts again for it, because the age of `keys` is unknown.
    pub fn adopt_keys(
        &mut self,
        draft: &mut Draft,
        node_id: NodeId,
        keys: PublicKeys,
        common: &Common,
    ) {
        if !self.keys.are_unused(&keys) {
            return;
        }
        let NodeKeys { phase, created_at, .. } = self.get_node_keys(node_id);
        let request = common.generations.get_next_generation();
        let phase = match (phase, phase.get_rotation()) {
            (&KeyPhase::Missed(missed), _) => {
                KeyPhase::Missed(MissedRotation { new_keys: None, old_keys: None, ..missed })
            }
            (_, Some(rotation)) => KeyPhase::Generating { rotation, request },
            (_, None) => KeyPhase::Stable,
        };
        self.set_keys(node_id, NodeKeys { phase, ..NodeKeys::new(keys, *created_at) });
        self.draft_record_keys(draft, node_id, common);
    }

    /// Asks again, as `request`, for the keys that no view names yet. A node erases those in a new
    /// epoch (R21), so no earlier offer may count.
    pub fn start_recovery_epoch(&mut self, request: Generation) {
        for rotation in Vec::from_iter(self.iter_ids()) {
            let open = &self.open[&rotation];
            for node_id in iter_ids(&(&open.generating | &open.offered)) {
                self.set_phase(node_id, KeyPhase::Generating { rotation, request });
            }
        }
    }

    pub(super) fn mark_missed(
        &mut self,
        node_id: NodeId,
        request: Generation,
        is_superseded: bool,
    ) {
        let phase = self.keys.get_phase(node_id);
        let old_keys = match *phase {
            KeyPhase::Resynced { old_keys, .. } => Some(old_keys),
            KeyPhase::Missed(missed) => missed.old_keys,
            _ => None,
        };
        let missed =
            MissedRotation { request, new_keys: phase.get_new_keys(), old_keys, is_superseded };
        self.set_phase(node_id, KeyPhase::Missed(missed));
    }
}
