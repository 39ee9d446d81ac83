//! Replaces the keys of a device, whose old keys stay on its former gateway.

use ceview_model::NodeId;

use super::{NodeKeys, Rotations};
use crate::PublicKeys;
use crate::common::Common;
use crate::generations::Draft;

impl Rotations {
    /// Makes the unused `keys` the only ones of the inactive node `node_id`. They are new, so they
    /// also answer a rotation that it has missed.
    pub fn replace_keys(
        &mut self,
        draft: &mut Draft,
        node_id: NodeId,
        keys: PublicKeys,
        common: &Common,
    ) {
        self.set_keys(node_id, NodeKeys::new(keys, common.now()));
        self.draft_record_keys(draft, node_id, common);
    }
}
