//! Tells the operator what still uses the old addresses, and which nodes have not said (R15).

use crate::model::control::OldAddressUse;
use crate::model::{AddressReport, Addresses, NodeId};

use super::Renumber;
use crate::ClusterTime;
use crate::common::Common;

/// The latest new flow and when it was reported, by source and destination. There is at most one
/// entry for each direction of a peering.
pub(super) type OldAddressUses = imbl::OrdMap<(NodeId, NodeId), (OldAddressUse, ClusterTime)>;

impl Renumber {
    /// Records that `node_id` now has `report`, or none.
    pub fn observe_report(
        &mut self,
        node_id: NodeId,
        report: Option<&AddressReport>,
        common: &Common,
    ) {
        let interface = report.and_then(|report| report.interface.as_ref());
        let addresses = common.members[node_id].record.addresses;
        if common.version.forgets_stopped_listeners() {
            let is_listening = interface.is_some_and(|it| !it.listeners.is_empty());
            self.holds.set_listening(node_id, addresses.retiring().is_some() && is_listening);
        } else if let Some(interface) = interface {
            self.services.observe_report(node_id, addresses, interface);
            self.update_listener_hold(node_id, common);
        }
        match interface.is_some_and(|it| it.has_unstored_range)
            && !common.version.precedes_version_5()
        {
            true => self.unstored.insert(node_id.0),
            false => self.unstored.remove(node_id.0),
        };
        // A report precedes the acknowledgement of any later wave, so that wave is still pending.
        let is_current = report.is_some_and(|report| {
            let mut later_waves = self.waves.iter().filter(|&&wave| wave > report.generation);
            later_waves.all(|&wave| !common.generations.get_pending(wave).contains(node_id.0))
        });
        match is_current {
            true => self.reported.insert(node_id.0),
            false => self.reported.remove(node_id.0),
        };
    }

    /// The programs of `successor` probably have the addresses that those of `replaced` had.
    pub fn transfer_old_address_uses(&mut self, replaced: NodeId, successor: NodeId) {
        let translate = |end| if end == replaced { successor } else { end };
        let uses = self.old_address_uses.clone();
        for (ends, &(old_use, time)) in
            uses.iter().filter(|(ends, _)| ends.0 == replaced || ends.1 == replaced)
        {
            self.old_address_uses.remove(ends);
            self.old_address_uses.insert(
                (translate(ends.0), translate(ends.1)),
                (OldAddressUse { peer: translate(ends.1), ..old_use }, time),
            );
        }
    }

    pub fn record_old_address_use(
        &mut self,
        source: NodeId,
        old_use: OldAddressUse,
        common: &Common,
    ) {
        let is_moving = match common.members[old_use.peer].record.addresses {
            Addresses::Switched { old, new } => old != new,
            // The report of a client that was offline can follow a revert.
            Addresses::Accepting { old, new } => old != new && !common.version.precedes_version_5(),
            Addresses::Single(_) | Addresses::Reverting { .. } => false,
        };
        if is_moving {
            self.old_address_uses.insert((source, old_use.peer), (old_use, common.now()));
        }
    }
}
