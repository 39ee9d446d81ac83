//! Asks a peer which end has opened a TCP connection of which this node has no record.
//!
//! The connection's segments wait for the answer. After an outage, the loss of a retransmission would
//! double the time until the connection resumes.

use std::time::Instant;

use ceview_model::{Capability, NodeId, NodeView};

use super::flow_messages::FlowMessage;
use super::{Context, DataPlane};
use crate::filter::{Direction, FilterContext, FlowEnds};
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

pub(super) fn can_query_peer(view: &NodeView, peer_id: NodeId) -> bool {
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
        let initiator = (state.filter.tracker.find_initiator((local, remote))).or_else(|| {
            let is_peers = view.peers.get(&peer_id)?.record.addresses.contains(*remote.ip());
            self.flow_store.untracked.find_initiator((local, remote)).filter(|_| is_peers)
        });
        if initiator.is_none() {
            if self.flow_store.untracked.is_incomplete {
                return;
            }
            // The query shows that the peer has no record either.
            self.handle_initiator_answer(context, peer_id, (local, remote), None);
        }
        let is_initiator = initiator.map(|it| it == Direction::Outbound);
        self.send_flow_message(
            context,
            peer_id,
            &FlowMessage::InitiatorAnswer { ends, is_initiator },
        );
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
        is_peer_initiator: Option<bool>,
    ) {
        let initiator =
            is_peer_initiator.map(|it| if it { Direction::Inbound } else { Direction::Outbound });
        if let Some(state) = self.peers.get_mut(&peer_id)
            && state.filter.tracker.resolve_initiator(ends, initiator, context.now)
        {
            self.revocation_sweep.schedule(context.now);
            self.store_flow_changes(context, peer_id);
            return self.release_segments(context, peer_id, ends, BOTH_DIRECTIONS);
        }
        let (view, untracked) = (context.view, &mut self.flow_store.untracked);
        let Some(peer) = view.get_record(peer_id) else { return };
        if !untracked.is_unlisted
            || !view.local.addresses.contains(*local.ip())
            || !peer.addresses.contains(*remote.ip())
        {
            return;
        }
        match initiator {
            Some(initiator) => untracked.insert_claim(peer_id, ends, initiator),
            None => untracked.insert_orphan(ends),
        }
        // The application may only be reading. Its answer to a probe confirms that it has opened the
        // connection, or has the sequence number for the reset of an orphan.
        let filter_context =
            FilterContext::new(view, peer, &self.rule_version, untracked, context.now);
        let is_allowed = |initiator| filter_context.allows_connection(initiator, ends);
        let (needs_probes, released): (_, &[_]) = match initiator {
            Some(Direction::Inbound) => (false, BOTH_DIRECTIONS),
            Some(Direction::Outbound) => (is_allowed(Direction::Outbound), &[Direction::Outbound]),
            None => (BOTH_DIRECTIONS.iter().copied().any(is_allowed), BOTH_DIRECTIONS),
        };
        if needs_probes {
            // A socket answers a segment outside its window with an acknowledgement.
            for sequence in [0, 1 << 31] {
                context.output.append_packet(&build_keepalive((remote, local), sequence, 0, 0));
            }
        }
        self.release_segments(context, peer_id, ends, released);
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
