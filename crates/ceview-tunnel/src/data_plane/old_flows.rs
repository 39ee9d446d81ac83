//! The flows that still use an address which a renumber has replaced (R24).

use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::time::Instant;

use ceview_model::{FlowSummary, NodeId, NodeView};

use super::DataPlane;
use super::usage::MAX_ENTRIES_PER_CALL;
use crate::filter::AddressPair;

/// One pass over the peers that the data plane had at its start. A step of a renumber outdates it.
pub struct OldFlowScan {
    remaining: Vec<NodeId>,
    flows: Vec<FlowSummary>,
}

impl DataPlane {
    pub fn start_old_flow_scan(&self) -> OldFlowScan {
        let suspended = self.suspensions.iter_trackers().map(|(peer_id, _)| peer_id);
        let mut remaining = Vec::from_iter(self.peers.keys().copied().chain(suspended));
        remaining.sort_unstable();
        remaining.dedup();
        OldFlowScan { remaining, flows: Vec::new() }
    }

    /// Visits the next peers, and returns whether none is left. A hub forwards packets in between.
    pub fn advance_old_flow_scan(
        &self,
        scan: &mut OldFlowScan,
        view: &NodeView,
        now: Instant,
    ) -> bool {
        let mut entry_count = 0;
        while let Some(peer_id) = scan.remaining.pop_if(|_| entry_count < MAX_ENTRIES_PER_CALL) {
            let trackers = [
                self.peers.get(&peer_id).map(|it| &it.filter.tracker),
                self.suspensions.get_tracker(peer_id),
            ];
            let open_flows =
                trackers.into_iter().flatten().flat_map(|it| it.iter_open_flows(peer_id, now));
            let peer = view.get_record(peer_id);
            let old_flows = open_flows.inspect(|_| entry_count += 1).filter(|flow| {
                view.local.addresses.has_replaced(flow.local)
                    || peer.is_some_and(|peer| peer.addresses.has_replaced(flow.remote))
            });
            scan.flows.extend(BTreeSet::from_iter(old_flows));
            entry_count += 1;
        }
        scan.remaining.is_empty()
    }

    /// Lists the open flows of which an address is retired or no longer in use, sorted and without
    /// duplicates. Without a finished `scan`, that takes time in proportion to all flows.
    pub fn list_old_flows(
        &self,
        scan: Option<OldFlowScan>,
        view: &NodeView,
        now: Instant,
    ) -> Vec<FlowSummary> {
        let mut scan = scan.unwrap_or_else(|| self.start_old_flow_scan());
        while !self.advance_old_flow_scan(&mut scan, view, now) {}
        scan.flows.sort_unstable();
        scan.flows
    }

    /// Removes those of `flows` of which an address now belongs to another node, from the list and
    /// from the filter, and returns them. A kernel cannot tell the two owners apart.
    pub fn remove_ambiguous_flows(
        &mut self,
        view: &NodeView,
        flows: &mut Vec<FlowSummary>,
        now: Instant,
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
                state.filter.tracker.remove_flows(now, |it| it == AddressPair { local, remote });
            }
        }
        removed
    }
}
