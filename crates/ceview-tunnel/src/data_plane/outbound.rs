//! The path of a packet from a local application into a tunnel.
//!
//! The stages are parse, route, filter and encrypt, all within one call. With
//! [`Output::with_deferred_encryption`](crate::Output::with_deferred_encryption) the last one only
//! assigns the counter, and the driver does the arithmetic.
//!
//! `send_packet` re-enters. A packet that has no peering or no session waits in a queue, and
//! `poll_peer` or `release_waiting_packets` later runs it through every stage again, under the rules
//! of that time. `send_packet` itself calls `poll_peer`. The recursion ends because a queue is
//! emptied before its packets are sent.

use std::net::Ipv4Addr;
use std::time::Instant;

use ceview_model::control::PeeringRefusal;
use ceview_model::{Capability, LegacyState, NodeId, PairPath};

use super::initiator_queries::get_ports;
use super::legacy::send_on_path;
use super::{Context, DataPlane, PeerState};
use crate::filter::{AddressPair, Denial, Direction, FilterContext, FlowMatch, PacketRewrite};
use crate::packet::{Packet, set_unsolicited_flag, write_rejection};
use crate::packet_queue::{PacketQueue, QUEUE_TIMEOUT, QueueBudget};
use crate::tunnel::TunnelContext;
use crate::{DropReason, RefusalReason};

enum Failure {
    /// The application is told.
    Refused(RefusalReason),
    Dropped(DropReason),
}

fn queue_for_peering(
    queue: Option<&mut PacketQueue>,
    budget: &QueueBudget,
    bytes: &[u8],
    expires_at: Instant,
) -> Result<(), Failure> {
    let is_queued = queue.is_some_and(|queue| queue.push(budget, bytes, expires_at));
    is_queued.then_some(()).ok_or(Failure::Dropped(DropReason::NoSession))
}

impl DataPlane {
    /// Handles one IP packet from a local application, with complete checksums or with none.
    pub fn handle_packet(&mut self, context: &mut Context<'_>, packet: &[u8]) {
        self.send_packet(context, packet, context.now + QUEUE_TIMEOUT);
        self.poll_relays(context);
    }

    /// Returns whether a packet waits for a handshake. Takes time in proportion to the active peers.
    pub fn has_queued_packets(&self) -> bool {
        self.peers.values().any(|state| !state.outbound.is_empty())
    }

    /// Fails the packets that wait for `address`, and those that follow within a few seconds.
    pub fn handle_peering_refusal(
        &mut self,
        context: &mut Context<'_>,
        address: Ipv4Addr,
        refusal: PeeringRefusal,
    ) {
        self.peerings.insert_refusal(address, refusal.into(), context.now);
        self.suspensions.request_by_name(context, address);
        self.release_waiting_packets(context, address);
        self.poll_relays(context);
    }

    pub(super) fn release_waiting_packets(&mut self, context: &mut Context<'_>, address: Ipv4Addr) {
        let queue = self.peerings.take_queue(address);
        self.release_legacy_packets(context, address);
        let Some(mut queue) = queue else { return };
        self.shared.counters.count_drops(DropReason::NoSession, queue.remove_expired(context.now));
        for packet in queue.take_packets() {
            self.send_packet(context, &packet.bytes, packet.expires_at);
        }
    }

    /// Routes, filters and sends a packet, which can be new or come from a queue.
    pub(super) fn send_packet(
        &mut self,
        context: &mut Context<'_>,
        bytes: &[u8],
        expires_at: Instant,
    ) {
        let Some(packet) = Packet::parse(bytes) else {
            return self.shared.counters.count_drop(DropReason::MalformedPacket);
        };
        let bytes = &bytes[..packet.length];
        let reason = match self.route_packet(context, &packet, bytes, expires_at) {
            Ok(()) => return,
            Err(Failure::Dropped(reason)) => reason,
            Err(Failure::Refused(reason)) => {
                self.record_refused_packet(context, &packet, reason);
                write_rejection(context.output, &packet, bytes, reason);
                reason.into()
            }
        };
        self.shared.counters.count_drop(reason);
        self.recent_drops.record_drop(Direction::Outbound, &packet, reason, context.now);
    }

    fn route_packet(
        &mut self,
        context: &mut Context<'_>,
        packet: &Packet,
        bytes: &[u8],
        expires_at: Instant,
    ) -> Result<(), Failure> {
        let is_owned = || self.directory.find_by_address(packet.destination).is_some();
        if let Some(peer) = self.suspensions.find_peer(context.now, packet, is_owned) {
            peer.filter.tracker.postpone_expiry(context.now, packet);
            if !peer.is_requested_by_name {
                self.peerings.request(context, peer.request_address);
            }
            return queue_for_peering(
                Some(&mut peer.outbound),
                &self.queue_budget,
                bytes,
                expires_at,
            );
        }
        let local = &context.view.local;
        let former_owner = self.find_former_owner(context, packet);
        // The second test keeps a connection to the node itself working on a retired address.
        let is_local =
            local.addresses.contains(packet.destination) || packet.source == packet.destination;
        if is_local && former_owner.is_none() {
            context.output.append_packet(bytes);
            return Ok(());
        }
        if self.legacy.is_some() {
            if local.legacy == LegacyState::Absent {
                return Err(Failure::Dropped(DropReason::NotForwarding));
            }
            if self.observe_packet(context, Direction::Outbound, packet)
                || self.is_transit_error(context.view, packet, bytes)
            {
                context.output.append_legacy_packet(bytes);
                return Ok(());
            }
        }
        let peer_id = former_owner.or_else(|| self.directory.find_by_address(packet.destination));
        if !self.can_forward(context.view)
            && let Some(state) = peer_id.and_then(|peer_id| self.peers.get_mut(&peer_id))
        {
            state.filter.tracker.postpone_expiry(context.now, packet);
            peer_id.into_iter().for_each(|peer_id| self.store_flow_changes(context, peer_id));
        }
        if self.is_flow_ended(context.now, peer_id, packet) {
            return Err(Failure::Refused(RefusalReason::AddressRetired));
        }
        if local.is_cut_off {
            return Err(Failure::Refused(RefusalReason::LocalCutOff));
        }
        if !self.is_forwarding {
            return Err(Failure::Dropped(DropReason::NotForwarding));
        }
        let Some(peer_id) = peer_id else {
            return self.wait_for_peering(context, packet, bytes, expires_at);
        };
        let result = self.send_to_peer(context, peer_id, packet, bytes, expires_at);
        if let Some(state) = self.peers.get(&peer_id).filter(|state| state.needs_poll()) {
            // A new entry can be a device's confirmation, for which the peer's segments wait.
            if let Some(ports) = get_ports(packet).filter(|_| state.filter.tracker.has_changes()) {
                self.release_port_segments(context, peer_id, ports, Direction::Inbound);
            }
            self.poll_peer(context, peer_id);
        }
        result
    }

    /// Returns whether `packet` continues a flow with a former peer, and none with `peer_id`.
    fn is_flow_ended(&mut self, now: Instant, peer_id: Option<NodeId>, packet: &Packet) -> bool {
        self.ended_flows.renew_flow(now, packet).is_some_and(|former| Some(former) != peer_id)
            && peer_id
                .and_then(|id| self.peers.get(&id)?.filter.tracker.match_flow(now, packet))
                .is_none()
    }

    /// An existing flow keeps its peer even if its address now belongs to another node, or to this one.
    fn find_former_owner(&self, context: &Context<'_>, packet: &Packet) -> Option<NodeId> {
        let former_owners = self.former_owners.get(&packet.destination)?;
        let owner = self.directory.find_by_address(packet.destination);
        let matches = former_owners.iter().copied().chain(owner).filter_map(|peer_id| {
            Some((
                self.peers.get(&peer_id)?.filter.tracker.match_flow(context.now, packet)?,
                peer_id,
            ))
        });
        let ((quality, _), peer_id) = matches.max_by_key(|&(rank, _)| rank)?;
        let is_owned = owner.is_some() || context.view.local.addresses.contains(packet.destination);
        (quality > FlowMatch::Ambiguous || !is_owned).then_some(peer_id)
    }

    fn wait_for_peering(
        &mut self,
        context: &mut Context<'_>,
        packet: &Packet,
        bytes: &[u8],
        expires_at: Instant,
    ) -> Result<(), Failure> {
        // A kernel uses a retired source for each address on which it has an older connection.
        let is_source_retired = !context.view.local.addresses.contains(packet.source);
        if is_source_retired && !packet.can_open_flow() {
            return Err(Failure::Refused(RefusalReason::AddressRetired));
        }
        let is_retired = is_source_retired || self.directory.is_retired(packet.destination);
        let refusal = self.peerings.find_refusal(packet.destination, context.now);
        // A retired address is requested too, which tells the controllers who dials its range.
        let queue = refusal.is_none().then(|| self.peerings.request(context, packet.destination));
        if let Some(reason) = is_retired.then_some(RefusalReason::AddressRetired).or(refusal) {
            return Err(Failure::Refused(reason));
        }
        queue_for_peering(queue.flatten(), &self.queue_budget, bytes, expires_at)
    }

    fn send_to_peer(
        &mut self,
        context: &mut Context<'_>,
        peer_id: NodeId,
        packet: &Packet,
        bytes: &[u8],
        expires_at: Instant,
    ) -> Result<(), Failure> {
        let legacy_state = self.get_legacy_state(context.view);
        let has_legacy_notice = self.has_legacy_notice(context.view, peer_id);
        let (view, now, shared) = (context.view, context.now, &mut self.shared);
        let peer =
            view.peers.get(&peer_id).ok_or(Failure::Refused(RefusalReason::DeniedByPolicy))?;
        if peer.record.legacy == LegacyState::Unenrolled && !legacy_state.is_on_old_mesh() {
            return Err(Failure::Refused(RefusalReason::PeerNotEnrolled));
        }
        if legacy_state.is_peer_unreachable(&peer.record) {
            if let Some(state) = self.peers.get_mut(&peer_id) {
                state.filter.tracker.postpone_expiry(now, packet);
            }
            return Err(Failure::Refused(RefusalReason::PeerCutOff));
        }
        let state = self.peers.entry(peer_id).or_insert_with(|| PeerState::new(shared));
        if has_legacy_notice || state.tunnel.is_refused(context) {
            state.filter.tracker.postpone_expiry(now, packet);
            // A peer can learn a fence just before this process gets a newer lease, so an open
            // connection retransmits instead of being reset.
            if state.tunnel.is_fenced()
                && packet.protocol == ceview_model::TCP
                && !packet.can_open_flow()
            {
                return Err(Failure::Dropped(DropReason::NoSession));
            }
            return Err(Failure::Refused(RefusalReason::LocalCutOff));
        }
        let untracked = &self.flow_store.untracked;
        let filter_context =
            FilterContext::new(view, &peer.record, &self.rule_version, untracked, now);
        let verdict =
            state.filter.check_packet(&filter_context, context.output, Direction::Outbound, packet);
        let mut record_packet = |byte_count, is_denied| {
            if let Some(log) = &mut self.flow_log {
                let sample = (Direction::Outbound, byte_count);
                log.record_filtered(
                    view,
                    &filter_context,
                    sample,
                    is_denied,
                    packet.can_open_flow(),
                );
            }
        };
        if verdict == Err(Denial::NotAllowed) {
            record_packet(packet.length, true);
        }
        let PacketRewrite { addresses, remote_port, is_unsolicited } = match verdict {
            Ok(rewrite) => rewrite,
            Err(Denial::NotAllowed) => return Err(Failure::Refused(RefusalReason::DeniedByPolicy)),
            Err(Denial::Consumed) => return Ok(()),
            Err(Denial::ConnectionGone) => {
                return Err(Failure::Refused(RefusalReason::ConnectionGone));
            }
            Err(Denial::UnknownInitiator(ends)) => {
                if !state.tunnel.can_send(now) {
                    // The query only starts a handshake, after which the segment repeats it.
                    state.outbound.push(&self.queue_budget, bytes, expires_at);
                } else if expires_at > now {
                    let waiting = &mut state.exchange.get_or_insert_default().waiting_segments;
                    waiting.push_segment(
                        &self.queue_budget,
                        Direction::Outbound,
                        bytes,
                        expires_at,
                    );
                }
                self.query_initiator(context, peer_id, ends);
                return Ok(());
            }
            Err(Denial::OrphanFragment) => {
                return Err(Failure::Dropped(DropReason::OrphanFragment));
            }
            Err(Denial::InvalidAddress) => {
                return Err(Failure::Refused(RefusalReason::AddressRetired));
            }
        };
        let AddressPair { local: source, remote: destination } = addresses;
        let needs_flag = is_unsolicited
            && peer.endpoints.capabilities.contains(Capability::UnsolicitedFlag)
            && legacy_state.select_path(peer.record.legacy) == PairPath::Tunnel;
        let needs_translation =
            remote_port.is_some() || packet.needs_translation(source, destination);
        let wire_bytes = if needs_translation || needs_flag {
            bytes.clone_into(&mut self.translation_buffer);
            if needs_flag {
                set_unsolicited_flag(&mut self.translation_buffer, true);
            }
            if let Some(port) = remote_port {
                packet.translate_remote_port(
                    &mut self.translation_buffer,
                    Direction::Outbound,
                    port,
                );
            }
            if needs_translation {
                packet.translate(&mut self.translation_buffer, source, destination);
            }
            &self.translation_buffer
        } else {
            bytes
        };
        let tunnel_context = &mut TunnelContext { node: context, shared, peer };
        let is_sent = send_on_path(&mut state.tunnel, tunnel_context, legacy_state, wire_bytes);
        record_packet(if is_sent { packet.length } else { 0 }, false);
        if is_sent {
            shared.counters.sent_packet_count += 1;
            if packet.is_retransmittable() && state.tunnel.is_probing() {
                let segments = &mut state.exchange.get_or_insert_default().unanswered_segments;
                segments.push(&self.queue_budget, bytes, expires_at);
            }
        } else if !state.outbound.push(&self.queue_budget, bytes, expires_at) {
            return Err(Failure::Dropped(DropReason::NoSession));
        }
        Ok(())
    }
}
