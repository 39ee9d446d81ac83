//! Replaces the keys of a device, whose old keys stay on its former gateway.

use ceview_model::NodeId;

use super::{KeyPhase, NodeKeys, Rotations};
use crate::PublicKeys;
use crate::common::Common;
use crate::generations::Draft;

impl Rotations {
    /// Returns the oldest keys of `node_id` that a peer may still use.
    pub fn find_oldest_keys(&self, node_id: NodeId) -> Option<PublicKeys> {
        self.keys.get(node_id).map(|it| match it.phase {
            KeyPhase::Resynced { old_keys, .. } => old_keys,
            _ => it.keys,
        })
    }

    /// Makes the unused `keys` the only ones of the inactive node `node_id`. They are new, so they
    /// also answer a rotation that it has missed. The node listens on `inherited_keys` too, until each
    /// peer has acknowledged `keys` (R12).
    pub fn replace_keys(
        &mut self,
        draft: &mut Draft,
        node_id: NodeId,
        keys: PublicKeys,
        inherited_keys: Option<PublicKeys>,
        common: &Common,
    ) {
        let peers = common.peerings.get(node_id).keys().map(|peer| peer.0);
        let unaware_peers = peers.filter(|&it| common.members.active().contains(it)).collect();
        let generation = common.generations.get_next_generation();
        let phase = inherited_keys.map_or(KeyPhase::Stable, |old_keys| KeyPhase::Resynced {
            old_keys,
            generation,
            unaware_peers,
        });
        self.set_keys(node_id, NodeKeys { phase, ..NodeKeys::new(keys, common.now()) });
        self.draft_record_keys(draft, node_id, common);
    }
}
