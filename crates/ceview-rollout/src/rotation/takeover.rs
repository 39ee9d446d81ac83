//! Separates the keys of an instance that takes a node over from those of the earlier one (R28).
//!
//! Release 0.4.0 and state version 5 have no fences (R34). Without one, peers and relays know a node
//! only by its WireGuard key, and would follow whichever machine spoke last.

use ceview_model::control::Hello;
use ceview_model::{Generation, IdentityKey, NodeId};

use super::resync::iter_unaware_peers;
use super::{KeyPhase, NodeKeys, Rotations};
use crate::PublicKeys;
use crate::common::Common;
use crate::generations::Draft;
use crate::node_map::iter_ids;

/// A machine without hardware identifiers takes its node over after each crash.
const MAX_DISPLACED_KEY_COUNT: usize = 16;
/// Leaves room in a node's key ring, and in its `Hello`, for one more offer.
pub(super) const MAX_LISTENING_KEY_COUNT: usize = Hello::MAX_PROOF_COUNT;

impl Rotations {
    /// Returns the node of a displaced instance with `held_keys`. That instance can take the node
    /// back with fresh keys, until a rotation ends the access of all earlier keys.
    pub fn find_displaced_owner(&self, held_keys: &[IdentityKey]) -> Option<NodeId> {
        let mut nodes = self.displaced_keys.iter();
        nodes.find(|(_, keys)| keys.iter().any(|key| held_keys.contains(key))).map(|(&id, _)| id)
    }

    /// Gives `node_id` the `offered` keys, and returns whether it did. The node keeps listening on
    /// the oldest key that a peer may use, and on each later one, until its peers have the new one.
    /// This fails if those exceed [`MAX_LISTENING_KEY_COUNT`].
    pub fn draft_takeover(
        &mut self,
        draft: &mut Draft,
        node_id: NodeId,
        held_keys: &[IdentityKey],
        offered: PublicKeys,
        common: &Common,
    ) -> bool {
        let NodeKeys { keys, phase, created_at } = self.get_node_keys(node_id);
        let peers = || common.peerings.get(node_id).keys().copied();
        let used_keys = match phase {
            KeyPhase::Switched { new_keys, switch, .. } => {
                let mut unaware = iter_unaware_peers(node_id, peers(), switch.generation, common);
                [unaware.next().map(|_| *keys), Some(*new_keys)]
            }
            KeyPhase::Resynced { old_keys, generation, unaware_peers } => {
                let mut unaware =
                    iter_unaware_peers(node_id, iter_ids(unaware_peers), *generation, common);
                [unaware.next().map(|_| *old_keys), Some(*keys)]
            }
            _ => [None, Some(*keys)],
        };
        let [older, newer] =
            used_keys.map(|it| it.filter(|keys| held_keys.contains(&keys.identity)));
        if older.and(newer).is_some() && held_keys.len() > MAX_LISTENING_KEY_COUNT
            || !self.keys.are_unused(&offered)
        {
            return false;
        }
        let rotation = phase.get_rotation();
        let displaced = match rotation {
            // The rotation ends the access of every key from before it.
            Some(_) => Vec::from_iter(phase.get_new_keys().map(|keys| keys.identity)),
            None => self.list_displaced_keys(node_id, held_keys),
        };
        // Displaced keys still give access, so `key_lifetime` keeps counting from the oldest.
        let created_at = if rotation.is_some() { common.now() } else { *created_at };
        let keeps_old_key = older.or(newer) == Some(*keys);
        let phase = older.or(newer).map_or(KeyPhase::Stable, |old_keys| KeyPhase::Resynced {
            old_keys,
            generation: common.generations.get_next_generation(),
            unaware_peers: peers()
                .map(|peer| peer.0)
                .filter(|&it| common.members.active().contains(it))
                .collect(),
        });
        self.set_keys(node_id, NodeKeys { phase, ..NodeKeys::new(offered, created_at) });
        match rotation.map(|id| self.get_rotation_mut(id)) {
            // The rotation and its deadline go on waiting for the peers that use the old key.
            Some(rotation) if keeps_old_key => {
                rotation.queued.insert(node_id.0);
                rotation.taken_over.insert(node_id.0);
            }
            Some(rotation) => rotation.record_retirement(1, common),
            None => {}
        }
        if !displaced.is_empty() {
            self.displaced_keys.insert(node_id, displaced);
        }
        self.draft_record_keys(draft, node_id, common);
        true
    }

    /// Like [`Self::adopt_keys`], for an instance that took the node over in a lost history.
    pub fn adopt_takeover(
        &mut self,
        draft: &mut Draft,
        node_id: NodeId,
        (predecessor, keys): (IdentityKey, PublicKeys),
        common: &Common,
    ) {
        let displaced = self.list_displaced_keys(node_id, &[predecessor]);
        self.adopt_keys(draft, node_id, keys, common);
        if self.keys.get_phase(node_id).get_rotation().is_none() {
            self.displaced_keys.insert(node_id, displaced);
        }
    }

    /// Returns the displaced keys of `node_id` once its current one is among them. `held_keys` are
    /// evicted last, because a machine that starts from one image has the same key each time.
    fn list_displaced_keys(&self, node_id: NodeId, held_keys: &[IdentityKey]) -> Vec<IdentityKey> {
        let mut displaced = self.displaced_keys.get(&node_id).cloned().unwrap_or_default();
        displaced.push(self.get_node_keys(node_id).keys.identity);
        displaced.sort_by_key(|key| held_keys.contains(key));
        displaced.drain(..displaced.len().saturating_sub(MAX_DISPLACED_KEY_COUNT));
        displaced
    }

    /// Stops waiting for the sessions that an earlier instance keeps on the old key of its node.
    pub fn disregard_earlier_instances(&mut self, common: &Common) {
        let has_earlier_instance = |&owner: &NodeId| {
            common.members.get_nodes_with_instances().contains(owner.0)
                && (common.members[owner].instances)
                    .get_replaced_lease_end(Generation(u64::MAX), common.now())
                    .is_some()
        };
        for id in Vec::from_iter(self.iter_ids()) {
            self.accept_one_sided_confirmations(id, common, has_earlier_instance);
        }
    }
}
