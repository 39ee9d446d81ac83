//! The path through the interface of an old mesh, while Ceview adopts that mesh (R35).
//!
//! A peer has one filter for both paths, so a flow notices no switch. The old mesh authenticates a
//! packet's source address, which therefore selects the peer.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Instant;

use ceview_model::{
    LegacyFlow, LegacyReport, LegacyState, NodeId, NodeRecord, NodeView, PairPath, TCP,
};

use super::fallbacks::Fallbacks;
use super::legacy_notices::LegacyNotices;
use super::{Context, DataPlane, PeerState};
use crate::filter::{Direction, FilterContext};
use crate::packet::{Packet, Payload, Segment, SegmentKind, build_rejection, write_reset};
use crate::packet_queue::{PacketQueue, QUEUE_TIMEOUT};
use crate::tunnel::{Tunnel, TunnelContext};
use crate::{DropReason, Event, FlowRefusal, HashMap, RefusalReason};

#[derive(Default)]
pub(super) struct LegacyPath {
    /// The inbound packets that wait for the record of their source.
    waiting: HashMap<Ipv4Addr, PacketQueue>,
    pub fallbacks: Fallbacks,
    pub notices: LegacyNotices,
}

/// Sends an IP packet on the path that the `local` state and that of the peer select. Returns false
/// if the packet has to wait for a session.
pub(super) fn send_on_path(
    tunnel: &mut Tunnel,
    context: &mut TunnelContext<'_, '_>,
    local: LegacyState,
    packet: &[u8],
) -> bool {
    match local.select_path(context.peer.record.legacy) {
        PairPath::Tunnel => return tunnel.send_packet(context, packet),
        PairPath::TunnelWithFallback
            if !context.peer.record.is_cut_off && tunnel.send_packet(context, packet) => {}
        PairPath::TunnelWithFallback | PairPath::Legacy => {
            context.node.output.append_legacy_packet(packet)
        }
    }
    true
}

/// Lists the peers that can have a tunnel.
pub(super) fn iter_enrolled_peers(view: &NodeView) -> impl Iterator<Item = NodeId> {
    let peers = view.peers.iter().filter(|(_, peer)| peer.record.legacy != LegacyState::Unenrolled);
    peers.map(|(&peer_id, _)| peer_id)
}

impl DataPlane {
    /// States that the driver sends [`crate::Output::iter_legacy_packets`] on an old mesh. The node
    /// then passes nothing until the controllers have given it a [`LegacyState`].
    pub fn expect_legacy_interface(&mut self) {
        self.flow_store.enable_observation();
        self.legacy.get_or_insert_default();
    }

    pub(super) fn get_legacy_state(&self, view: &NodeView) -> LegacyState {
        self.flow_store.untracked.select_legacy_state(&view.local)
    }

    /// Handles one IP packet from the old mesh, with complete checksums.
    pub fn handle_legacy_packet(&mut self, context: &mut Context<'_>, bytes: &[u8]) {
        if let Err(reason) = self.receive_legacy_packet(context, bytes, context.now + QUEUE_TIMEOUT)
        {
            self.shared.counters.count_drop(reason);
        }
        self.poll_relays(context);
    }

    fn receive_legacy_packet(
        &mut self,
        context: &mut Context<'_>,
        bytes: &[u8],
        expires_at: Instant,
    ) -> Result<(), DropReason> {
        let (view, now, local) = (context.view, context.now, self.get_legacy_state(context.view));
        let packet = Packet::parse(bytes).ok_or(DropReason::MalformedPacket)?;
        let bytes = &bytes[..packet.length];
        if !self.can_forward(view) {
            return Err(DropReason::NotForwarding);
        }
        if view.local.addresses.contains(packet.source)
            && !view.local.addresses.contains(packet.destination)
        {
            // The kernel has sent it itself, to a network behind a peer.
            self.observe_packet(context, Direction::Outbound, &packet);
            return Ok(());
        }
        if !local.is_on_old_mesh() || !view.local.addresses.contains(packet.destination) {
            return Err(DropReason::IngressDenied);
        }
        if self.receive_legacy_notice(context, &packet, bytes) {
            return Ok(());
        }
        if self.observe_packet(context, Direction::Inbound, &packet) {
            context.output.append_packet(bytes);
            return Ok(());
        }
        let peer_id = self.directory.find_by_address(packet.source);
        let Some((&peer_id, peer)) = peer_id.and_then(|id| view.peers.get_key_value(&id)) else {
            if self.peerings.find_refusal(packet.source, now).is_some() {
                self.reset_denied_connection(context, None, &packet, bytes);
                return Err(DropReason::IngressDenied);
            }
            return self.wait_for_record(context, packet.source, bytes, expires_at);
        };
        if !local.accepts_legacy_packets(peer.record.legacy) {
            return Err(DropReason::IngressDenied);
        }
        self.send_legacy_notice(context, &peer.record);
        if self.reset_denied_connection(context, Some(&peer.record), &packet, bytes) {
            return Err(DropReason::IngressDenied);
        }
        let state = self.peers.entry(peer_id).or_insert_with(|| PeerState::new(&self.shared));
        if local.select_path(peer.record.legacy) == PairPath::TunnelWithFallback
            && self.legacy.get_or_insert_default().fallbacks.record_legacy_packet(peer_id, now)
            && state.tunnel.can_send(now)
        {
            // The packet may only have been overtaken by those in the tunnel.
            state.tunnel.request_answer(now);
        }
        self.redeliver_packet(context, peer_id, bytes, expires_at);
        self.poll_peer_if_needed(context, peer_id);
        Ok(())
    }

    /// Resets both ends of the connection of the inbound `packet`, if the node has passed it without a filter
    /// entry and the rules deny it. `peer` is `None` for an unrelated machine. Returns whether it has.
    fn reset_denied_connection(
        &self,
        context: &mut Context<'_>,
        peer: Option<&NodeRecord>,
        packet: &Packet,
        bytes: &[u8],
    ) -> bool {
        let Payload::Segment(segment @ Segment { kind: SegmentKind::Tcp(tcp), .. }) =
            packet.payload
        else {
            return false;
        };
        let (view, now, untracked) = (context.view, context.now, &self.flow_store.untracked);
        let local = SocketAddrV4::new(packet.destination, segment.destination_port as u16);
        let remote = SocketAddrV4::new(packet.source, segment.source_port as u16);
        let state = peer.and_then(|it| self.peers.get(&it.id));
        if tcp.is_opening()
            || state.is_some_and(|it| it.filter.tracker.has_open_connection((local, remote), now))
        {
            return false;
        }
        let is_denied =
            untracked.find_passed_initiator((local, remote), now).is_some_and(|initiator| {
                peer.is_none_or(|peer| {
                    !FilterContext::new(view, peer, &self.rule_version, untracked, now)
                        .allows_connection(initiator, (local, remote))
                })
            });
        if is_denied {
            let reason = RefusalReason::DeniedByPolicy;
            let refusal = FlowRefusal { protocol: TCP, local, remote, reason };
            write_reset(context.output, &refusal, tcp.sequence, tcp.acknowledgment.unwrap_or(0));
            context.output.events.push(Event::FlowRefused(refusal));
            if let Some((_, answer)) = build_rejection(packet, bytes, reason) {
                context.output.append_legacy_packet(&answer);
            }
        }
        is_denied
    }

    fn poll_peer_if_needed(&mut self, context: &mut Context<'_>, peer_id: NodeId) {
        if self.peers.get(&peer_id).is_some_and(|state| state.needs_poll()) {
            self.poll_peer(context, peer_id);
        }
    }

    /// Holds the inbound `bytes` while the node asks who has the address `source`.
    fn wait_for_record(
        &mut self,
        context: &mut Context<'_>,
        source: Ipv4Addr,
        bytes: &[u8],
        expires_at: Instant,
    ) -> Result<(), DropReason> {
        self.peerings.request(context, source).ok_or(DropReason::NoSession)?;
        let queue = self.legacy.get_or_insert_default().waiting.entry(source).or_default();
        queue.push(&self.queue_budget, bytes, expires_at).then_some(()).ok_or(DropReason::NoSession)
    }

    /// Follows the answer to a request for `address`.
    pub(super) fn release_legacy_packets(&mut self, context: &mut Context<'_>, address: Ipv4Addr) {
        let queue = self.legacy.as_mut().and_then(|legacy| legacy.waiting.remove(&address));
        for packet in queue.into_iter().flat_map(|mut queue| queue.take_packets()) {
            if let Err(reason) =
                self.receive_legacy_packet(context, &packet.bytes, packet.expires_at)
            {
                self.shared.counters.count_drop(reason);
            }
        }
    }

    /// Drops the inbound packets whose request has expired.
    pub(super) fn expire_legacy_packets(&mut self, now: Instant) {
        let Some(legacy) = &mut self.legacy else { return };
        legacy.waiting.retain(|&address, queue| {
            queue.remove_expired(now);
            !queue.is_empty() && self.peerings.is_requested(address)
        });
    }

    /// Returns whether `packet` passes on the old mesh because the node only observes, and then
    /// records its flow.
    pub(super) fn observe_packet(
        &mut self,
        context: &mut Context<'_>,
        direction: Direction,
        packet: &Packet,
    ) -> bool {
        let (view, now) = (context.view, context.now);
        if self.get_legacy_state(view) != LegacyState::Observing || !self.can_forward(view) {
            return false;
        }
        let (_, remote) = direction.orient(packet.source, packet.destination);
        let peer = self.directory.find_by_address(remote).and_then(|id| view.get_record(id));
        if peer.is_some_and(|peer| !peer.legacy.is_on_old_mesh()) {
            return false;
        }
        let tracker = peer.and_then(|peer| self.peers.get(&peer.id)).map(|it| &it.filter.tracker);
        let new_flow = self.flow_store.untracked.observe_packet(tracker, direction, packet, now);
        if let Some(peer) = peer {
            let state = self.peers.entry(peer.id).or_insert_with(|| PeerState::new(&self.shared));
            let untracked = &self.flow_store.untracked;
            let filter_context = FilterContext::new(view, peer, &self.rule_version, untracked, now);
            // The filter only tracks the flow, so that it can end it later.
            let _ = state.filter.check_packet(&filter_context, context.output, direction, packet);
            self.poll_peer_if_needed(context, peer.id);
        } else if let Some((ends, initiator)) = new_flow {
            if packet.protocol == TCP {
                self.flow_store.record_untracked(ends, initiator);
            }
            if self.peerings.find_refusal(remote, now).is_none() {
                self.peerings.request(context, remote);
            }
        }
        true
    }

    /// Returns whether the outbound `packet` is a hub's ICMP error about a packet that it forwards within the
    /// old mesh. The filter knows no such flow, and path MTU discovery needs the error.
    pub(super) fn is_transit_error(&self, view: &NodeView, packet: &Packet, bytes: &[u8]) -> bool {
        let is_on_old_mesh = |address| {
            let record = self.directory.find_by_address(address).and_then(|id| view.get_record(id));
            !view.local.addresses.contains(address)
                && record.is_none_or(|it| it.legacy.is_on_old_mesh())
        };
        packet.find_quoted_destination(bytes).is_some_and(is_on_old_mesh)
            && is_on_old_mesh(packet.destination)
            && self.get_legacy_state(view).is_on_old_mesh()
    }

    /// Asks again for the machines that the previous rules did not relate to an observing node.
    pub(super) fn request_observed_peers(&mut self, context: &mut Context<'_>) {
        let observed = self.flow_store.untracked.observed.as_ref();
        let observed = observed.filter(|_| context.view.local.legacy == LegacyState::Observing);
        for flow in observed.into_iter().flat_map(|it| &it.services) {
            if self.directory.find_by_address(flow.remote).is_none() {
                self.peerings.request(context, flow.remote);
            }
        }
    }

    /// Returns `None` without an interface of an old mesh.
    pub fn build_legacy_report(&self, view: &NodeView, now: Instant) -> Option<LegacyReport> {
        let observed = self.flow_store.untracked.observed.as_ref()?;
        let is_denied = |flow: &&LegacyFlow| {
            let peer =
                self.directory.find_by_address(flow.remote).and_then(|id| view.get_record(id));
            peer.is_none_or(|peer| {
                let direction =
                    if flow.is_inbound { Direction::Inbound } else { Direction::Outbound };
                let (source, destination) =
                    direction.orient(view.local.as_subject(), peer.as_subject());
                !view
                    .list_rule_sets()
                    .iter()
                    .any(|it| it.allows(source, destination, flow.protocol, flow.port))
            })
        };
        let fallback_peers = self.list_fallback_peers(view, now);
        let mut report = LegacyReport { fallback_peers, ..LegacyReport::default() };
        if view.local.legacy == LegacyState::Observing {
            report.denied_flows = observed.services.iter().filter(is_denied).copied().collect();
            report.is_truncated = observed.may_lack_services();
        }
        // One entry for each service comes first, so that a hub's report names every missing port.
        report
            .denied_flows
            .sort_unstable_by_key(|it| (it.is_inbound, it.protocol, it.port, it.remote));
        let services = report.denied_flows.chunk_by(|first, second| {
            (first.is_inbound, first.protocol, first.port)
                == (second.is_inbound, second.protocol, second.port)
        });
        let mut ranked =
            Vec::from_iter(services.flat_map(|flows| flows.iter().copied().enumerate()));
        ranked.sort_by_key(|&(rank, _)| rank);
        report.denied_flows = ranked.into_iter().map(|(_, flow)| flow).collect();
        report.fallback_peers.sort_unstable();
        report.truncate_lists();
        Some(report)
    }
}
