//! Records which nodes still open flows to old addresses, for the operator who approves their
//! retirement (R15). No gate reads it.

use ceview_model::control::OldAddressUse;
use ceview_model::{Addresses, NodeId};

use super::Renumber;
use crate::ClusterTime;
use crate::common::Common;

/// The latest use and when it was reported, by source and destination. There is at most one entry
/// for each direction of a peering.
pub(super) type OldAddressUses = imbl::OrdMap<(NodeId, NodeId), (OldAddressUse, ClusterTime)>;

impl Renumber {
    /// Returns `None` unless the renumber awaits approval.
    pub fn iter_old_address_uses(
        &self,
    ) -> Option<impl Iterator<Item = (NodeId, OldAddressUse, ClusterTime)>> {
        let uses = self.old_address_uses.iter();
        self.awaits_approval.then(|| uses.map(|(&(source, _), &(it, time))| (source, it, time)))
    }

    pub fn record_old_address_uses(
        &mut self,
        source: NodeId,
        uses: &[OldAddressUse],
        common: &Common,
    ) {
        if !self.awaits_approval {
            return;
        }
        for &old_use in uses.iter().filter(|it| common.peerings.are_peered(source, it.peer)) {
            let addresses = common.members[old_use.peer].record.addresses;
            if matches!(addresses, Addresses::Switched { old, new } if old != new) {
                self.old_address_uses.insert((source, old_use.peer), (old_use, common.now()));
            }
        }
    }
}
