//! Records which nodes still open flows to old addresses, for the operator who approves their
//! retirement (R15). No gate reads it.

use ceview_model::control::OldAddressUse;
use ceview_model::{Addresses, ChangeId, NodeId};

use crate::{ClusterTime, Mesh, Refusal};

/// The latest use and when it was reported, by source and destination. There is at most one entry
/// for each direction of a peering.
pub(crate) type OldAddressUses = imbl::OrdMap<(NodeId, NodeId), (OldAddressUse, ClusterTime)>;

impl Mesh {
    /// Iterates over the sources and uses that were reported while renumber `id` awaited approval.
    pub fn iter_old_address_uses(
        &self,
        id: ChangeId,
    ) -> Result<impl Iterator<Item = (NodeId, OldAddressUse, ClusterTime)>, Refusal> {
        self.get_open_change(id)?;
        let renumber = self.renumber.as_ref().filter(|it| it.id == id && it.awaits_approval);
        let renumber = renumber.ok_or_else(|| {
            Refusal::conflict(format!(
                "change {id} is not a renumber that awaits approval to retire"
            ))
            .with_help("only `ceview renumber --manual-retire` collects this report")
        })?;
        Ok(renumber.old_address_uses.iter().map(|(&(source, _), &(it, time))| (source, it, time)))
    }

    pub(crate) fn record_old_address_uses(&mut self, source: NodeId, uses: &[OldAddressUse]) {
        let now = self.now();
        let Some(renumber) = self.renumber.as_mut().filter(|it| it.awaits_approval) else { return };
        for &old_use in uses.iter().filter(|it| self.nodes[source].is_peered_with(it.peer)) {
            let addresses = self.nodes[old_use.peer].record.addresses;
            if matches!(addresses, Addresses::Switched { old, new } if old != new) {
                renumber.old_address_uses.insert((source, old_use.peer), (old_use, now));
            }
        }
    }
}
