//! A node that waits for the operator keeps its old address (R25, R26).

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use ceview_model::Addresses;
use ceview_rollout::Mesh;

use crate::policy::get_slot;
use crate::{Operation, Slot};

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Holds {
    staged: BTreeSet<Slot>,
    /// Each node with a listener on its old address, and its addresses after the last entry.
    listening: BTreeMap<Slot, Addresses>,
}

impl Holds {
    /// `operation` is the one that the last entry applied, if any.
    pub fn check_entry(&mut self, mesh: &Mesh, operation: Option<&Operation>) -> Result<()> {
        let iter_nodes =
            || mesh.iter_nodes().map(|node| (get_slot(&node.record), node.record.addresses));
        match operation {
            Some(Operation::StageRenumber(_)) => {
                self.staged = iter_nodes().map(|(slot, _)| slot).collect()
            }
            Some(Operation::Advance(None)) => self.staged.clear(),
            Some(Operation::Advance(Some(slot))) => {
                self.staged.remove(slot);
                self.listening.remove(slot);
            }
            Some(Operation::SetListening(slot, true)) => {
                self.listening.extend(iter_nodes().filter(|(other, _)| other == slot))
            }
            Some(Operation::SetListening(slot, false)) => drop(self.listening.remove(slot)),
            _ if self.staged.is_empty() && self.listening.is_empty() => return Ok(()),
            _ => {}
        }
        for (slot, addresses) in iter_nodes() {
            ensure!(
                !(self.staged.contains(&slot) && matches!(addresses, Addresses::Switched { .. })),
                "R26: slot={slot} switched before its stage"
            );
            let Some(previous) = self.listening.get_mut(&slot) else { continue };
            ensure!(
                addresses.active() == previous.active() && addresses.contains(previous.original()),
                "R25: slot={slot} has a listener, and went from {previous:?} to {addresses:?}"
            );
            *previous = addresses;
        }
        Ok(())
    }
}
