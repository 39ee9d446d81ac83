//! The flows that still use an address which a renumber has replaced (R24).

use std::net::Ipv4Addr;
use std::time::Instant;

use ceview_model::{FlowSummary, NodeView};

use super::DataPlane;
use crate::filter::AddressPair;

impl DataPlane {
    /// Lists the open flows of which an address is retired or no longer in use, sorted and without
    /// duplicates. Takes time in proportion to the number of all flows.
    pub fn list_old_flows(&self, view: &NodeView, now: Instant) -> Vec<FlowSummary> {
        let active = self.peers.iter().map(|(&peer_id, state)| (peer_id, &state.filter));
        let mut flows = Vec::new();
        for (peer_id, filter) in active.chain(self.suspensions.iter_filters()) {
            let peer = view.get_record(peer_id);
            flows.extend(filter.iter_open_flows(peer_id, now).filter(|flow| {
                view.local.addresses.has_replaced(flow.local)
                    || peer.is_some_and(|peer| peer.addresses.has_replaced(flow.remote))
            }));
        }
        flows.sort_unstable();
        flows.dedup();
        flows
    }

    /// Removes those of `flows` of which an address now belongs to another node, from the list and
    /// from the filter, and returns them. A kernel cannot tell the two owners apart.
    pub fn remove_ambiguous_flows(
        &mut self,
        view: &NodeView,
        flows: &mut Vec<FlowSummary>,
    ) -> Vec<FlowSummary> {
        let find_owner = |address: Ipv4Addr| match view.local.addresses.contains(address) {
            true => Some(view.local.id),
            false => self.directory.find_by_address(address),
        };
        let is_ambiguous = |flow: &mut FlowSummary| {
            find_owner(flow.local).is_some_and(|owner| owner != view.local.id)
                || find_owner(flow.remote).is_some_and(|owner| owner != flow.peer)
        };
        let removed: Vec<_> = flows.extract_if(.., is_ambiguous).collect();
        for &FlowSummary { peer, local, remote, .. } in &removed {
            if let Some(state) = self.peers.get_mut(&peer) {
                state.filter.remove_flows(|addresses| addresses == AddressPair { local, remote });
            }
        }
        removed
    }
}
