//! Keeps the flows of a dropped peering while the node asks for that peering again (P3).
//!
//! A snapshot can lack a peering that is in use, because a restore has lost it or it was dropped as
//! idle. A node cannot tell that from a revocation, so the controllers' answer decides. Nothing
//! passes in the meantime. The same holds for any idle drop before mesh state version 5.
//!
//! The node asks by address and then by name, because a restore can undo a renumber or a rename.

use std::collections::VecDeque;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ceview_model::control::PeeringRefusal;
use ceview_model::{Identity, NodeId, NodeRecord, TCP};
use smallvec::SmallVec;

use super::view_change::is_another_node;
use super::{Context, DataPlane, PeerState};
use crate::filter::{ConnectionTracker, Filter, FlowEnds, FlowMatch};
use crate::packet::{Packet, write_rejection};
use crate::packet_queue::PacketQueue;
use crate::{DropReason, Event, HashMap, RefusalReason};

/// The connections are reset if no controller has answered within this time.
const SUSPENSION_TIMEOUT: Duration = Duration::from_secs(30);

pub(super) struct SuspendedPeer {
    /// After a restore, another node can return under the same ID.
    last_record: NodeRecord,
    pub filter: Filter,
    /// The packets of the suspended flows.
    pub outbound: PacketQueue,
    /// The address by which the peering is requested first.
    pub request_address: Ipv4Addr,
    pub is_requested_by_name: bool,
    identity: Arc<Identity>,
    /// Every address of the peer that a flow may use. The first `former_count` are retired.
    addresses: Vec<Ipv4Addr>,
    former_count: usize,
    /// The request is repeated at each `deadline`, for as long as a flow is open.
    is_extended: bool,
    deadline: Instant,
}

#[derive(Default)]
pub(super) struct Suspensions {
    peers: HashMap<NodeId, SuspendedPeer>,
    by_address: HashMap<Ipv4Addr, SmallVec<[NodeId; 2]>>,
    by_name: HashMap<Box<str>, NodeId>,
    /// In ascending order. An entry is stale if `peers` has no equal deadline for the peer.
    deadlines: VecDeque<(Instant, NodeId)>,
}

impl Suspensions {
    pub fn poll_timeout(&self) -> Option<Instant> {
        self.deadlines.front().map(|&(deadline, _)| deadline)
    }

    pub fn iter_trackers(&self) -> impl Iterator<Item = (NodeId, &ConnectionTracker)> {
        self.peers.iter().map(|(&peer_id, peer)| (peer_id, &peer.filter.tracker))
    }

    pub fn get_tracker(&self, peer_id: NodeId) -> Option<&ConnectionTracker> {
        self.peers.get(&peer_id).map(|peer| &peer.filter.tracker)
    }

    /// See [`ConnectionTracker::confirm_connection`].
    pub fn confirm_connection(&mut self, ends: FlowEnds) -> bool {
        self.by_address.get(ends.1.ip()).into_iter().flatten().any(|peer_id| {
            self.peers.get_mut(peer_id).is_some_and(|it| it.filter.tracker.confirm_connection(ends))
        })
    }

    /// Returns the peer that the outbound `packet` waits for, if its flow is suspended. `is_owned`
    /// says whether a present peer has its destination.
    pub fn find_peer(
        &mut self,
        now: Instant,
        packet: &Packet,
        is_owned: impl Fn() -> bool,
    ) -> Option<&mut SuspendedPeer> {
        let owners = self.by_address.get(&packet.destination)?.iter();
        let matches = owners
            .filter_map(|id| Some((self.peers[id].filter.tracker.match_flow(now, packet)?, *id)));
        let ((quality, _), peer_id) = matches.max()?;
        self.peers.get_mut(&peer_id).filter(|_| quality > FlowMatch::Ambiguous || !is_owned())
    }

    /// Requests the peers by name that `address` has not led to.
    pub fn request_by_name(&mut self, context: &mut Context<'_>, address: Ipv4Addr) {
        for &peer_id in self.by_address.get(&address).into_iter().flatten() {
            if let Some(peer) = self.peers.get_mut(&peer_id)
                && peer.request_address == address
                && !std::mem::replace(&mut peer.is_requested_by_name, true)
            {
                context.output.events.push(Event::PeeringNeededByName(peer.identity.clone()));
            }
        }
    }

    fn take_peer(&mut self, peer_id: NodeId) -> Option<SuspendedPeer> {
        let peer = self.peers.remove(&peer_id)?;
        for address in &peer.addresses {
            if let Some(mut owners) = self.by_address.remove(address) {
                owners.retain(|owner| *owner != peer_id);
                self.by_address.extend((!owners.is_empty()).then_some((*address, owners)));
            }
        }
        if self.by_name.get(peer.identity.name.as_str()) == Some(&peer_id) {
            self.by_name.remove(peer.identity.name.as_str());
        }
        Some(peer)
    }
}

impl DataPlane {
    /// Resets the connections that wait for a peering with the node `name`.
    pub fn handle_name_refusal(
        &mut self,
        context: &mut Context<'_>,
        name: &str,
        refusal: PeeringRefusal,
    ) {
        if let Some(&peer_id) = self.suspensions.by_name.get(name)
            && self.suspensions.peers[&peer_id].is_requested_by_name
        {
            self.reset_suspended_flows(context, peer_id, refusal.into());
        }
    }

    /// Ends every flow, also a suspended one, because the node is revoked.
    pub fn reset_all_flows(&mut self, context: &mut Context<'_>) {
        for peer_id in
            Vec::from_iter(self.peers.keys().chain(self.suspensions.peers.keys()).copied())
        {
            self.reset_peer(context, peer_id, RefusalReason::LocalRevoked);
            self.reset_suspended_flows(context, peer_id, RefusalReason::LocalRevoked);
        }
    }

    /// Keeps the suspended flows of `peer_id` until a controller answers. The caller knows that the
    /// peering was probably dropped for being idle.
    pub fn extend_suspension(&mut self, peer_id: NodeId) {
        if let Some(peer) = self.suspensions.peers.get_mut(&peer_id) {
            peer.is_extended = true;
        }
    }

    pub(super) fn reset_expired_suspensions(&mut self, context: &mut Context<'_>) {
        let now = context.now;
        while let Some((deadline, peer_id)) =
            self.suspensions.deadlines.pop_front_if(|(at, _)| *at <= now)
        {
            let peer = self.suspensions.peers.get_mut(&peer_id);
            let Some(peer) = peer.filter(|peer| peer.deadline == deadline) else { continue };
            // A datagram flow that expired here would not tell its application.
            let next_deadline = now + SUSPENSION_TIMEOUT;
            if peer.is_extended
                && peer.filter.tracker.iter_open_flows(peer_id, next_deadline).next().is_some()
            {
                (peer.deadline, peer.is_requested_by_name) = (next_deadline, false);
                self.suspensions.deadlines.push_back((next_deadline, peer_id));
                self.peerings.request(context, peer.request_address);
            } else {
                self.reset_suspended_flows(context, peer_id, RefusalReason::PeeringLost);
            }
        }
    }

    fn reset_suspended_flows(
        &mut self,
        context: &mut Context<'_>,
        peer_id: NodeId,
        reason: RefusalReason,
    ) {
        let Some(mut peer) = self.suspensions.take_peer(peer_id) else { return };
        let former_addresses = &peer.addresses[..peer.former_count];
        self.ended_flows.end_flows(context, peer_id, &peer.filter, former_addresses, reason);
        peer.filter.tracker.close(&mut self.flow_store, peer_id, context.now);
        let packets = peer.outbound.take_packets();
        self.shared.counters.count_drops(DropReason::NoSession, packets.len());
        // Only a connection has been reset. The sender of a datagram would wait for its reply.
        for queued in packets {
            if let Some(packet) = Packet::parse(&queued.bytes).filter(|it| it.protocol != TCP) {
                write_rejection(context.output, &packet, &queued.bytes, reason);
            }
        }
    }

    /// Returns whether flows wait for the return of the peering with `peer_id`.
    pub fn has_suspended_flows(&self, peer_id: NodeId) -> bool {
        self.suspensions.peers.contains_key(&peer_id)
    }

    /// Takes the flows of the former peer `record` out of use, and requests the peering again. Does
    /// nothing if the view already shows that it cannot be granted.
    pub(super) fn suspend_flows(&mut self, context: &mut Context<'_>, record: &NodeRecord) {
        let (view, request_address) = (context.view, record.addresses.target());
        let Some(state) = self.peers.get_mut(&record.id) else { return };
        if state.filter.tracker.count_flows() == 0
            || !view
                .list_rule_sets()
                .iter()
                .any(|it| it.relates(view.local.as_subject(), record.as_subject()))
        {
            return;
        }
        self.usage.record_flows(record.id, &state.filter.tracker, context.now);
        let filter = std::mem::replace(&mut state.filter, Filter::new(self.shared.hasher.clone()));
        let former_addresses =
            state.former_addresses.iter().filter(|&&it| !record.addresses.contains(it));
        let mut addresses = Vec::from_iter(former_addresses.copied());
        let former_count = addresses.len();
        addresses.extend(record.addresses.iter());
        let (suspensions, deadline) = (&mut self.suspensions, context.now + SUSPENSION_TIMEOUT);
        for &address in &addresses {
            suspensions.by_address.entry(address).or_default().push(record.id);
        }
        suspensions.by_name.insert(record.identity.name.as_str().into(), record.id);
        suspensions.deadlines.push_back((deadline, record.id));
        let first_epoch = record.first_epoch.or(Some(context.view.head.epoch));
        let peer = SuspendedPeer {
            last_record: NodeRecord { first_epoch, ..record.clone() },
            filter,
            outbound: std::mem::take(&mut state.outbound),
            request_address,
            is_requested_by_name: false,
            identity: record.identity.clone(),
            addresses,
            former_count,
            is_extended: false,
            deadline,
        };
        suspensions.peers.insert(record.id, peer);
        match self.directory.find_by_address(request_address) {
            Some(_) => suspensions.request_by_name(context, request_address),
            None => drop(self.peerings.request(context, request_address)),
        }
    }

    /// Gives the new peer `record` its suspended flows, and returns whether it had any. They have to
    /// be revalidated. Flows to an earlier node of its name are reset.
    pub(super) fn resume_flows(&mut self, context: &mut Context<'_>, record: &NodeRecord) -> bool {
        let previous = self.suspensions.peers.get(&record.id).map(|peer| &peer.last_record);
        if context.view.head.epoch > 0 && previous.is_some_and(|it| is_another_node(it, record)) {
            self.reset_suspended_flows(context, record.id, RefusalReason::PeeringLost);
        }
        let suspended = self.suspensions.take_peer(record.id);
        if let Some(&replaced) = self.suspensions.by_name.get(record.identity.name.as_str()) {
            self.reset_suspended_flows(context, replaced, RefusalReason::PeeringLost);
        }
        for address in record.addresses.iter() {
            self.suspensions.request_by_name(context, address);
        }
        let Some(SuspendedPeer { filter, mut outbound, mut addresses, .. }) = suspended else {
            return false;
        };
        addresses.retain(|&address| !record.addresses.contains(address));
        for &address in &addresses {
            self.former_owners.entry(address).or_default().push(record.id);
        }
        let mut state = PeerState::new(&self.shared);
        (state.filter, state.former_addresses) = (filter, addresses);
        let queue = self.peerings.get_granted_queue(record.addresses.active(), context.now);
        for packet in outbound.take_packets() {
            queue.push(&self.queue_budget, &packet.bytes, packet.expires_at);
        }
        self.peers.insert(record.id, state);
        true
    }
}
