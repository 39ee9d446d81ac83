//! The flows that still use an address which a renumber has replaced (R24).

use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::time::Instant;

use ceview_model::{FlowSummary, NodeId, NodeView, TCP, UDP};

use super::usage::MAX_ENTRIES_PER_CALL;
use super::{Context, DataPlane, PeerState};
use crate::filter::{AddressPair, FilterContext};

/// One pass over the peers that the data plane had at its start. A step of a renumber outdates it.
pub struct OldFlowScan {
    remaining: Vec<NodeId>,
    flows: Vec<FlowSummary>,
}

impl DataPlane {
    /// Gives each inherited connection an entry, so that it holds its addresses before it has had a
    /// segment. Call it once, when a restarted node starts to forward.
    pub fn inherit_connections(&mut self, context: &mut Context<'_>) {
        let (view, now) = (context.view, context.now);
        let udp = std::mem::take(&mut self.origins.inherited_udp_sockets).into_iter();
        let tcp = self.origins.inherited.keys().map(|&ends| (TCP, ends));
        for (protocol, (local, remote)) in Vec::from_iter(tcp.chain(udp.map(|ends| (UDP, ends)))) {
            let owner = self.directory.find_by_address(*remote.ip());
            let Some(peer) = owner.and_then(|peer_id| view.get_record(peer_id)) else { continue };
            let state = self.peers.entry(peer.id).or_insert_with(|| PeerState::new(&self.shared));
            let (rule_version, origins) = (&self.rule_version, &self.origins);
            let filter_context = FilterContext { view, peer, rule_version, origins, now };
            state.filter.inherit_connection(&filter_context, protocol, local, remote);
            state.filter.update_origin_log(&mut self.origins.log, peer.id, now);
            self.poll_peer(context, peer.id);
        }
    }

    pub fn start_old_flow_scan(&self) -> OldFlowScan {
        let suspended = self.suspensions.iter_filters().map(|(peer_id, _)| peer_id);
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
            let filters = [
                self.peers.get(&peer_id).map(|it| &it.filter),
                self.suspensions.get_filter(peer_id),
            ];
            let open_flows =
                filters.into_iter().flatten().flat_map(|it| it.iter_open_flows(peer_id, now));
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
