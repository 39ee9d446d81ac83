//! Keeps the flows of a dropped peering while the node asks for that peering again (P3).
//!
//! A flow can open after both ends have reported the peering idle, and before they apply its drop.
//! A node cannot tell that drop from a revocation, so the controllers' answer decides. Nothing
//! passes in the meantime.

use std::collections::VecDeque;
use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use ceview_model::{NodeId, NodeRecord};

use super::{Context, DataPlane, PeerState};
use crate::HashMap;
use crate::filter::Filter;
use crate::packet::Packet;

/// The connections are reset if no controller has answered within this time.
const SUSPENSION_TIMEOUT: Duration = Duration::from_secs(30);

struct SuspendedPeer {
    filter: Filter,
    /// The address by which the peering is requested.
    request_address: Ipv4Addr,
    /// Every address of the peer that a flow may use.
    addresses: Vec<Ipv4Addr>,
    deadline: Instant,
}

#[derive(Default)]
pub(super) struct Suspensions {
    peers: HashMap<NodeId, SuspendedPeer>,
    by_address: HashMap<Ipv4Addr, NodeId>,
    /// In ascending order. An entry is stale if `peers` has no equal deadline for the peer.
    deadlines: VecDeque<(Instant, NodeId)>,
}

impl Suspensions {
    pub fn poll_timeout(&self) -> Option<Instant> {
        self.deadlines.front().map(|&(deadline, _)| deadline)
    }

    pub fn iter_filters(&self) -> impl Iterator<Item = (NodeId, &Filter)> {
        self.peers.iter().map(|(&peer_id, peer)| (peer_id, &peer.filter))
    }

    pub fn get_filter(&self, peer_id: NodeId) -> Option<&Filter> {
        self.peers.get(&peer_id).map(|peer| &peer.filter)
    }

    /// Returns the address whose peering the outbound `packet` waits for, if its flow is suspended.
    pub fn find_request_address(&self, now: Instant, packet: &Packet) -> Option<Ipv4Addr> {
        let peer = &self.peers[self.by_address.get(&packet.destination)?];
        peer.filter.match_flow(now, packet).map(|_| peer.request_address)
    }

    /// Resets the connections that wait for a peering with `address`.
    pub fn reset_by_address(&mut self, context: &mut Context<'_>, address: Ipv4Addr) {
        if let Some(&peer_id) = self.by_address.get(&address)
            && self.peers[&peer_id].request_address == address
        {
            self.reset_peer(context, peer_id);
        }
    }

    pub fn reset_expired(&mut self, context: &mut Context<'_>) {
        let now = context.now;
        while let Some((deadline, peer_id)) = self.deadlines.pop_front_if(|(at, _)| *at <= now) {
            if self.peers.get(&peer_id).is_some_and(|peer| peer.deadline == deadline) {
                self.reset_peer(context, peer_id);
            }
        }
    }

    fn reset_peer(&mut self, context: &mut Context<'_>, peer_id: NodeId) {
        if let Some(peer) = self.take_peer(peer_id) {
            peer.filter.reset_all(context.output);
        }
    }

    fn take_peer(&mut self, peer_id: NodeId) -> Option<SuspendedPeer> {
        let peer = self.peers.remove(&peer_id)?;
        for address in &peer.addresses {
            if self.by_address.get(address) == Some(&peer_id) {
                self.by_address.remove(address);
            }
        }
        Some(peer)
    }
}

impl DataPlane {
    /// Returns whether flows wait for the return of the peering with `peer_id`.
    pub fn has_suspended_flows(&self, peer_id: NodeId) -> bool {
        self.suspensions.peers.contains_key(&peer_id)
    }

    /// Takes the flows of the former peer `record` out of use, and requests the peering again. Does
    /// nothing if the view already shows that it cannot be granted.
    pub(super) fn suspend_flows(&mut self, context: &mut Context<'_>, record: &NodeRecord) {
        let (view, request_address) = (context.view, record.addresses.target());
        let Some(state) = self.peers.get_mut(&record.id) else { return };
        if state.filter.count_flows() == 0
            || self.directory.find_by_address(request_address).is_some()
            || !view.rules.relates(view.local.as_subject(), record.as_subject())
        {
            return;
        }
        self.usage.record_filter(record.id, &state.filter, context.now);
        let filter = std::mem::replace(&mut state.filter, Filter::new(self.shared.hasher.clone()));
        let addresses =
            Vec::from_iter(record.addresses.iter().chain(state.former_addresses.clone()));
        let (suspensions, deadline) = (&mut self.suspensions, context.now + SUSPENSION_TIMEOUT);
        suspensions.by_address.extend(addresses.iter().map(|&address| (address, record.id)));
        suspensions.deadlines.push_back((deadline, record.id));
        let peer = SuspendedPeer { filter, request_address, addresses, deadline };
        suspensions.peers.insert(record.id, peer);
        if let Some(queue) = self.peerings.request(context, request_address) {
            for packet in state.outbound.take_packets() {
                queue.push(&self.queue_budget, &packet.bytes, packet.expires_at);
            }
        }
    }

    /// Gives the new peer `record` its suspended flows, and returns whether it had any. They have to
    /// be revalidated. Flows to an earlier owner of its addresses are reset.
    pub(super) fn resume_flows(&mut self, context: &mut Context<'_>, record: &NodeRecord) -> bool {
        let suspended = self.suspensions.take_peer(record.id);
        for address in record.addresses.iter() {
            self.suspensions.reset_by_address(context, address);
        }
        let Some(SuspendedPeer { filter, mut addresses, .. }) = suspended else { return false };
        addresses.retain(|&address| !record.addresses.contains(address));
        for &address in &addresses {
            self.former_owners.entry(address).or_default().push(record.id);
        }
        let mut state = PeerState::new(&self.shared);
        (state.filter, state.former_addresses) = (filter, addresses);
        self.peers.insert(record.id, state);
        true
    }
}
