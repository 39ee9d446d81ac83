//! Takes switched nodes back to their old addresses, for a revert or an abort (R25, R26).

use crate::model::{Addresses, NodeId, NodeRecord, Service};
use roaring::RoaringBitmap;

use super::{Renumber, draft_addresses};
use crate::Refusal;
use crate::common::Common;
use crate::events::format_examples;
use crate::generations::Draft;
use crate::node_map::iter_ids;

impl Renumber {
    /// Refuses to take back those of `node_ids` whose names would stop reaching a service.
    pub fn validate_revert(
        &self,
        node_ids: &RoaringBitmap,
        common: &Common,
    ) -> Result<(), Refusal> {
        let is_switched = |&NodeId(index): &NodeId| {
            node_ids.contains(index)
                && !self.unswitched.contains(index)
                && common.members.active().contains(index)
        };
        let describe_node = |node_id| {
            let node = &common.members[node_id];
            let services = self.services.list_services(node_id, node.record.addresses.target());
            let names = services.iter().map(|it| Service::format_port(it.protocol, it.port));
            (!services.is_empty())
                .then(|| format!("{} ({})", node.name(), format_examples(names, " ")))
        };
        let nodes = self.services.iter_nodes().filter(is_switched);
        let nodes = Vec::from_iter(nodes.filter_map(describe_node));
        if nodes.is_empty() {
            return Ok(());
        }
        let nodes = format_examples(nodes.iter(), ", ");
        Err(Refusal::conflict(format!("services listen only on the new address, on {nodes}"))
            .with_help(format!(
                "let them listen on the old address too, or first run `ceview change revert {} \
                 --node NAME`, after which that name no longer reaches them",
                self.id
            )))
    }

    pub fn validate_abort(&self, common: &Common) -> Result<(), Refusal> {
        self.validate_revert(&self.participants, common)
    }

    /// Makes `node_ids` wait for `Action::Advance` again. Returns the generation that moves back
    /// those that have switched, if any has.
    pub fn draft_revert(&mut self, node_ids: &RoaringBitmap, common: &Common) -> Option<Draft> {
        let selected = node_ids & &self.participants;
        self.holds.restore_stage(&selected);
        iter_ids(&selected).for_each(|node_id| self.update_listener_hold(node_id, common));
        self.awaits_approval |= !selected.is_empty();
        let switched = selected - &self.unswitched;
        if switched.is_empty() {
            return None;
        }
        self.unswitched |= &switched;
        self.reverted |= &switched;
        self.cancel_drain(common);
        self.waves.push(common.generations.get_next_generation());
        Some(draft_addresses(&switched, common, |NodeRecord { addresses, .. }| {
            Addresses::Accepting { old: addresses.original(), new: addresses.target() }
        }))
    }
}
