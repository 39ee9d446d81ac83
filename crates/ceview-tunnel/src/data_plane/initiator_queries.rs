//! Asks a peer which end has opened a TCP connection of which this node has no record.
//!
//! The connection's segments wait for the answer. After an outage, the loss of a retransmission would
//! double the time until the connection resumes.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Instant;

use ceview_model::{Capability, NodeId, NodeView, TCP};

use super::flow_messages::FlowMessage;
use super::{Context, DataPlane};
use crate::filter::{Direction, FilterContext, FlowEnds, PeerRecord};
use crate::packet::{Packet, Payload, Port, build_keepalive};
use crate::packet_queue::{PacketQueue, QueueBudget};

const BOTH_DIRECTIONS: &[Direction] = &[Direction::Outbound, Direction::Inbound];

/// The segments that wait for one peer's answers, indexed by [`Direction`].
#[derive(Default)]
pub(super) struct WaitingSegments([PacketQueue; 2]);

impl WaitingSegments {
    /// Drops a segment for which there is no room. Its sender retransmits it.
    pub fn push_segment(
        &mut self,
        budget: &QueueBudget,
        direction: Direction,
        bytes: &[u8],
        expires_at: Instant,
    ) {
        self.0[direction as usize].push(budget, bytes, expires_at);
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.0.iter().filter_map(PacketQueue::poll_timeout).min()
    }

    pub fn remove_expired(&mut self, now: Instant) {
        self.0.iter_mut().for_each(|queue| _ = queue.remove_expired(now));
    }
}

fn can_query_peer(view: &NodeView, peer_id: NodeId) -> bool {
    let peer = view.peers.get(&peer_id);
    peer.is_some_and(|it| it.endpoints.capabilities.contains(Capability::InitiatorQueries))
}

/// Returns the source and the destination port of a packet that has them.
pub(super) fn get_ports(packet: &Packet) -> Option<(Port, Port)> {
    let Payload::Segment(segment) = packet.payload else { return None };
    Some((segment.source_port, segment.destination_port))
}

impl DataPlane {
    pub(super) fn answer_initiator_query(
        &mut self,
        context: &mut Context<'_>,
        peer_id: NodeId,
        ends @ (remote, local): FlowEnds,
    ) {
        let (view, Some(state)) = (context.view, self.peers.get(&peer_id)) else { return };
        let record = state.filter.tracker.find_initiator((local, remote)).or_else(|| {
            let mut addresses = view.get_record(peer_id)?.addresses.iter();
            addresses.find_map(|address| {
                let ends = (local, SocketAddrV4::new(address, remote.port()));
                Some((self.flow_store.untracked.find_initiator(ends)?, address))
            })
        });
        if record.is_none() {
            if self.flow_store.untracked.is_incomplete {
                return;
            }
            // The query shows that the peer has no record either.
            self.handle_initiator_answer(context, peer_id, (local, remote), None);
        }
        let record = record.map(|(initiator, address)| (initiator == Direction::Outbound, address));
        self.send_flow_message(context, peer_id, &FlowMessage::InitiatorAnswer { ends, record });
    }

    /// The connection's next segment repeats a query that is lost.
    pub(super) fn query_initiator(
        &mut self,
        context: &mut Context<'_>,
        peer_id: NodeId,
        ends: FlowEnds,
    ) {
        if can_query_peer(context.view, peer_id) {
            self.send_flow_message(context, peer_id, &FlowMessage::InitiatorQuery(ends));
        } else {
            self.handle_initiator_answer(context, peer_id, ends, None);
        }
    }

    pub(super) fn handle_initiator_answer(
        &mut self,
        context: &mut Context<'_>,
        peer_id: NodeId,
        ends @ (local, remote): FlowEnds,
        answer: Option<(bool, Ipv4Addr)>,
    ) {
        let record = answer.map(|(is_peer_initiator, wire_address)| PeerRecord {
            initiator: if is_peer_initiator { Direction::Inbound } else { Direction::Outbound },
            wire_address,
        });
        let initiator = record.map(|it| it.initiator);
        if let Some(state) = self.peers.get_mut(&peer_id)
            && state.filter.tracker.resolve_initiator(ends, initiator, context.now)
        {
            self.revocation_sweep.schedule(context.now);
            self.store_flow_changes(context, peer_id);
            return self.release_segments(context, peer_id, ends, BOTH_DIRECTIONS);
        }
        let (view, untracked) = (context.view, &mut self.flow_store.untracked);
        let Some(peer) = view.get_record(peer_id) else { return };
        if !peer.addresses.contains(*remote.ip()) {
            return;
        }
        if !untracked.is_unlisted {
            if untracked.has_host_sockets {
                untracked.insert_answer(peer_id, ends, record);
                self.release_segments(context, peer_id, ends, BOTH_DIRECTIONS);
            }
            return;
        }
        // A peer that has lost its record too may have guessed its own address.
        let is_guess = |&address: &Ipv4Addr| record.is_none() || address == *remote.ip();
        let remotes = Vec::from_iter(peer.addresses.iter().filter(is_guess));
        let (probed, released): (&[_], &[_]) = match initiator {
            Some(Direction::Inbound) => (&[], BOTH_DIRECTIONS),
            Some(Direction::Outbound) => (&[Direction::Outbound], &[Direction::Outbound]),
            None => (BOTH_DIRECTIONS, BOTH_DIRECTIONS),
        };
        for address in remotes {
            let ends = (local, SocketAddrV4::new(address, remote.port()));
            self.flow_store.untracked.insert_answer(peer_id, ends, record);
            self.probe_device(context, peer_id, ends, probed);
        }
        self.release_segments(context, peer_id, ends, released);
    }

    /// Follows the reset of `packet`, whose source `peer_id` does not have. If that is a retired address,
    /// a device can still have the connection, and only its own segment gets it a reset.
    pub(super) fn probe_retired_connection(
        &mut self,
        context: &mut Context<'_>,
        peer_id: NodeId,
        packet: &Packet,
    ) {
        if let Some((remote_port, local_port)) = get_ports(packet)
            && self.flow_store.untracked.is_unlisted
            && packet.protocol == TCP
            && !packet.can_open_flow()
            && self.directory.find_by_address(packet.source).is_none()
        {
            let local = SocketAddrV4::new(packet.destination, local_port as u16);
            let remote = SocketAddrV4::new(packet.source, remote_port as u16);
            self.probe_device(context, peer_id, (local, remote), BOTH_DIRECTIONS);
        }
    }

    /// Makes the device send on its connection between `ends`, if the rules allow one of `initiators`.
    /// Its application may only be reading. The answer confirms that the device has opened the
    /// connection, or has the sequence number for a reset.
    fn probe_device(
        &self,
        context: &mut Context<'_>,
        peer_id: NodeId,
        ends @ (local, remote): FlowEnds,
        initiators: &[Direction],
    ) {
        let (view, untracked) = (context.view, &self.flow_store.untracked);
        let Some(peer) = view.get_record(peer_id) else { return };
        let filter_context =
            FilterContext::new(view, peer, &self.rule_version, untracked, context.now);
        if initiators.iter().any(|&initiator| filter_context.allows_connection(initiator, ends)) {
            let local = SocketAddrV4::new(view.local.addresses.active(), local.port());
            // A socket answers a segment outside its window with an acknowledgement.
            for sequence in [0, 1 << 31] {
                context.output.append_packet(&build_keepalive((remote, local), sequence, 0, 0));
            }
        }
    }

    fn release_segments(
        &mut self,
        context: &mut Context<'_>,
        peer_id: NodeId,
        (local, remote): FlowEnds,
        directions: &[Direction],
    ) {
        let ports = (local.port().into(), remote.port().into());
        for &direction in directions {
            self.release_port_segments(context, peer_id, ports, direction);
        }
    }

    /// Filters the waiting segments between the local and the remote port of `ports` again. They have
    /// expired then, so none waits twice.
    pub(super) fn release_port_segments(
        &mut self,
        context: &mut Context<'_>,
        peer_id: NodeId,
        ports: (Port, Port),
        direction: Direction,
    ) {
        let state = self.peers.get_mut(&peer_id);
        let Some(exchange) = state.and_then(|it| it.exchange.as_mut()) else { return };
        let expected = Some(direction.orient(ports.0, ports.1));
        let is_match =
            |bytes: &[u8]| Packet::parse(bytes).is_some_and(|it| get_ports(&it) == expected);
        for segment in exchange.waiting_segments.0[direction as usize].take_matching(is_match) {
            match direction {
                Direction::Outbound => self.send_packet(context, &segment.bytes, context.now),
                Direction::Inbound => {
                    self.redeliver_packet(context, peer_id, &segment.bytes, context.now)
                }
            }
        }
    }
}
