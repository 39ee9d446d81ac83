//! The path of a datagram from the socket to a local application or to the handshake queue.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use ceview_model::{NodeId, TCP};
use ceview_wireguard::{Message, SessionIndex, TransportHeader};

use super::flow_messages::FlowMessage;
use super::retired_keys::parse_retirement_notice;
use super::{Context, DataPlane, PeerState};
use crate::filter::{Denial, Direction, FilterContext, PacketRewrite};
use crate::fragment::Fragment;
use crate::packet::{Packet, Payload, build_rejection, set_unsolicited_flag};
use crate::packet_queue::QUEUE_TIMEOUT;
use crate::path::Path;
use crate::relay::{Frame, Hop};
use crate::shared_state::parse_unknown_session;
use crate::tunnel::{Plaintext, TransportPayload, TunnelContext};
use crate::{DropReason, Event, HashMap, RefusalReason};

/// For this long after a flow's last datagram, its application may be about to reply.
const REPLY_TIMEOUT: Duration = Duration::from_secs(2);

/// Keeps `packet` from opening a flow that looks to the application like an open one with one of
/// the `former_owners` of its source, because a reply could then reach either node.
///
/// An open TCP connection stays, and the new one is refused. A datagram flow is removed, which makes
/// its sender move it to the addresses in use.
fn resolve_conflicts(
    peers: &mut HashMap<NodeId, Box<PeerState>>,
    former_owners: &[NodeId],
    context: &FilterContext<'_>,
    events: &mut Vec<Event>,
    packet: &Packet,
) -> Result<(), Denial> {
    let others = former_owners.iter().filter(|&&owner| owner != context.peer.id);
    let uses = others.take_while(|_| context.can_open_inbound(packet)).filter_map(|owner| {
        peers.get_mut(owner)?.filter.tracker.resolve_conflict(context.now, events, packet)
    });
    match uses.max() {
        Some(_) if packet.protocol == TCP => Err(Denial::InvalidAddress),
        Some(used_at) if context.now < used_at + REPLY_TIMEOUT => Err(Denial::Consumed),
        _ => Ok(()),
    }
}

impl DataPlane {
    /// Handles one UDP datagram. The driver splits a GRO buffer into its segments.
    pub fn handle_datagram(&mut self, context: &mut Context<'_>, source: SocketAddr, bytes: &[u8]) {
        self.shared.relays.last_datagram_at = Some(context.now);
        self.receive_datagram(context, Hop::Udp(source), bytes);
    }

    /// Handles one frame from the TLS connection to the relay at `remote`.
    pub fn handle_stream_frame(
        &mut self,
        context: &mut Context<'_>,
        remote: SocketAddr,
        bytes: &[u8],
    ) {
        self.receive_datagram(context, Hop::Tls(remote), bytes);
    }

    /// Must follow the failure of the TLS connection to the relay at `remote`, or its close by that end.
    pub fn handle_stream_end(&mut self, context: &mut Context<'_>, remote: SocketAddr) {
        self.shared.relays.handle_stream_end(remote, context.now);
        self.poll_relays(context);
    }

    fn receive_datagram(&mut self, context: &mut Context<'_>, source: Hop, bytes: &[u8]) {
        let relays = &mut self.shared.relays;
        let result = match (Frame::decode(bytes), source) {
            (None, Hop::Udp(address)) => {
                self.reassemble_message(context, Path::Direct(address), bytes)
            }
            (Some(Frame::Delivery { source: peer_id, payload }), _)
                if let Some(relay) = relays.accept_delivery(source, context.now) =>
            {
                relays.record_payload(payload.len());
                match payload {
                    [] => self.handle_relay_hint(context, relay, peer_id),
                    _ => {
                        self.reassemble_message(context, Path::Relayed { relay, peer_id }, payload)
                    }
                }
            }
            (Some(frame), _) if relays.handle_frame(context, &self.shared.clock, &frame) => Ok(()),
            _ => Err(DropReason::InvalidDatagram),
        };
        if let Err(reason) = result {
            self.shared.counters.count_drop(reason);
        }
        self.poll_relays(context);
    }

    fn handle_relay_hint(
        &mut self,
        context: &mut Context<'_>,
        relay: SocketAddr,
        peer_id: NodeId,
    ) -> Result<(), DropReason> {
        let peer = context.view.peers.get(&peer_id).ok_or(DropReason::InvalidDatagram)?;
        if let Some(state) = self.peers.get_mut(&peer_id) {
            let context = &mut TunnelContext { node: context, shared: &mut self.shared, peer };
            state.tunnel.handle_relay_hint(context, relay);
        }
        Ok(())
    }

    /// Handles a whole message at once, and a fragmented one with its last fragment.
    fn reassemble_message(
        &mut self,
        context: &mut Context<'_>,
        path: Path,
        bytes: &[u8],
    ) -> Result<(), DropReason> {
        let Some(fragment) = Fragment::decode(bytes) else {
            return self.handle_message(context, path, bytes);
        };
        let index = fragment.get_receiver_index();
        let peer_id = self.find_session_peer(index).inspect_err(|_| {
            if fragment.is_first() {
                self.shared.send_unknown_session(context, path, index);
            }
        })?;
        path.check_sender(peer_id)?;
        let message = self.shared.reassembler.insert_fragment(peer_id, fragment, context.now);
        message.map_or(Ok(()), |message| self.handle_message(context, path, &message))
    }

    fn handle_message(
        &mut self,
        context: &mut Context<'_>,
        path: Path,
        bytes: &[u8],
    ) -> Result<(), DropReason> {
        let now = context.now;
        if let Some(index) = parse_unknown_session(bytes) {
            if let Some(&peer_id) = self.shared.peers_by_remote_index.get(&index) {
                self.update_tunnel(context, peer_id, |tunnel, _| {
                    tunnel.handle_unknown_session(index, now);
                });
            }
            return Ok(());
        }
        if let Some((index, signature)) = parse_retirement_notice(bytes) {
            return self.handle_retirement_notice(context, index, &signature);
        }
        match Message::parse(bytes).ok_or(DropReason::InvalidDatagram)? {
            Message::Transport(header) => self.handle_transport(
                context,
                path,
                header,
                TransportPayload::Encrypted(&bytes[TransportHeader::SIZE..]),
            ),
            Message::Initiation(initiation) => self.handle_initiation(context, path, initiation),
            Message::Response(response) => self.handle_response(path, response),
            Message::CookieReply(reply) => {
                let peer_id = self.find_session_peer(reply.receiver_index)?;
                if !self.is_retired_key_reply(peer_id, reply) {
                    self.update_tunnel(context, peer_id, |tunnel, context| {
                        tunnel.handle_cookie_reply(context, path, reply);
                    });
                }
                Ok(())
            }
        }
    }

    pub(super) fn find_session_peer(&self, index: SessionIndex) -> Result<NodeId, DropReason> {
        self.shared.peers_by_local_index.get(&index).copied().ok_or(DropReason::UnknownSession)
    }

    pub(super) fn handle_transport(
        &mut self,
        context: &mut Context<'_>,
        path: Path,
        header: TransportHeader,
        payload: TransportPayload<'_>,
    ) -> Result<(), DropReason> {
        let peer_id = self.find_session_peer(header.receiver_index).inspect_err(|_| {
            self.shared.send_unknown_session(context, path, header.receiver_index);
        })?;
        let (state, peer) = (self.peers.get_mut(&peer_id))
            .zip(context.view.peers.get(&peer_id))
            .ok_or(DropReason::UnknownSession)?;
        path.check_sender(peer_id)?;
        let tunnel_context = &mut TunnelContext { node: context, shared: &mut self.shared, peer };
        let received = state.tunnel.receive_transport(tunnel_context, path, header, payload);
        if let Some(legacy) = self.legacy.as_mut().filter(|_| received.is_ok()) {
            legacy.fallbacks.record_tunnel_message(peer_id);
        }
        let result = match received {
            Ok(Plaintext::Packet(length)) => {
                let expires_at = context.now + QUEUE_TIMEOUT;
                self.deliver_packet(context, peer_id, length, expires_at)
            }
            result => result.map(drop),
        };
        if self.peers.get(&peer_id).is_some_and(|state| state.needs_poll()) {
            self.poll_peer(context, peer_id);
        }
        result
    }

    /// Filters, translates and commits the `length` bytes that are staged in the output.
    fn deliver_packet(
        &mut self,
        context: &mut Context<'_>,
        peer_id: NodeId,
        length: usize,
        expires_at: Instant,
    ) -> Result<(), DropReason> {
        if let Some(message) = FlowMessage::decode(&context.output.get_staged_packet()[..length]) {
            self.handle_flow_message(context, peer_id, message);
            return Ok(());
        }
        let (view, now, output) = (context.view, context.now, &mut *context.output);
        let peer = view.peers.get(&peer_id).ok_or(DropReason::UnknownSession)?;
        let packet = Packet::parse(&output.get_staged_packet()[..length])
            .ok_or(DropReason::MalformedPacket)?;
        let untracked = &self.flow_store.untracked;
        let filter_context =
            FilterContext::new(view, &peer.record, &self.rule_version, untracked, now);
        let conflict = self.former_owners.get(&packet.source).map_or(Ok(()), |owners| {
            resolve_conflicts(&mut self.peers, owners, &filter_context, &mut output.events, &packet)
        });
        let state = self.peers.get_mut(&peer_id).ok_or(DropReason::UnknownSession)?;
        // The filter writes to `output` only when it denies, so a packet that passes is intact.
        let verdict = conflict.and_then(|()| {
            state.filter.check_packet(&filter_context, output, Direction::Inbound, &packet)
        });
        let mut record_drop = |reason| {
            self.recent_drops.record_drop(Direction::Inbound, &packet, reason, now);
            Err(reason)
        };
        if let (Some(log), Ok(_) | Err(Denial::NotAllowed)) = (&mut self.flow_log, &verdict) {
            let (sample, is_denied) = ((Direction::Inbound, packet.length), verdict.is_err());
            log.record_filtered(view, &filter_context, sample, is_denied, packet.can_open_flow());
        }
        let PacketRewrite { addresses, remote_port, .. } = match verdict {
            Ok(rewrite) => rewrite,
            Err(Denial::NotAllowed) => {
                let result = record_drop(DropReason::IngressDenied);
                self.answer_revoked_packet(context, peer_id, &packet);
                return result;
            }
            Err(Denial::Consumed) => return Ok(()),
            Err(Denial::UnknownInitiator(ends)) => {
                if expires_at > now {
                    let bytes = &output.get_staged_packet()[..packet.length];
                    let waiting = &mut state.exchange.get_or_insert_default().waiting_segments;
                    waiting.push_segment(&self.queue_budget, Direction::Inbound, bytes, expires_at);
                }
                self.query_initiator(context, peer_id, ends);
                return Ok(());
            }
            Err(denial @ (Denial::InvalidAddress | Denial::ConnectionGone)) => {
                let result = record_drop(match denial {
                    Denial::InvalidAddress => DropReason::InvalidAddress,
                    _ => DropReason::IngressDenied,
                });
                // The peer may continue a flow that this node has lost or reset.
                let bytes = output.get_staged_packet();
                let rejection = build_rejection(&packet, bytes, RefusalReason::AddressRetired);
                if let Some((_, answer)) = rejection {
                    let shared = &mut self.shared;
                    let context = &mut TunnelContext { node: context, shared, peer };
                    let legacy_state = untracked.select_legacy_state(&view.local);
                    super::legacy::send_on_path(&mut state.tunnel, context, legacy_state, &answer);
                }
                if denial == Denial::InvalidAddress {
                    self.probe_retired_connection(context, peer_id, &packet);
                }
                return result;
            }
            Err(Denial::OrphanFragment) => {
                let bytes = &output.get_staged_packet()[..packet.length];
                // Larger fragments would let one peer take all of the budget.
                let is_queued = bytes.len() <= crate::DEFAULT_MTU
                    && state.orphan_fragments.push(&self.queue_budget, bytes, expires_at);
                return is_queued.then_some(()).ok_or(DropReason::OrphanFragment);
            }
        };
        if packet.is_unsolicited {
            set_unsolicited_flag(output.get_staged_packet(), false);
        }
        if let Some(port) = remote_port {
            packet.translate_remote_port(output.get_staged_packet(), Direction::Inbound, port);
        }
        if packet.needs_translation(addresses.remote, addresses.local) {
            packet.translate(
                &mut output.get_staged_packet()[..length],
                addresses.remote,
                addresses.local,
            );
        }
        output.commit_packet(packet.length);
        self.shared.counters.received_packet_count += 1;

        if packet.fragment_id.is_some() && packet.payload != Payload::LaterFragment {
            for fragment in state.orphan_fragments.take_packets() {
                self.redeliver_packet(context, peer_id, &fragment.bytes, fragment.expires_at);
            }
        }
        Ok(())
    }

    /// Filters and delivers a packet that has waited in a queue.
    pub(super) fn redeliver_packet(
        &mut self,
        context: &mut Context<'_>,
        peer_id: NodeId,
        bytes: &[u8],
        expires_at: Instant,
    ) {
        context.output.stage_packet(bytes.len()).copy_from_slice(bytes);
        if let Err(reason) = self.deliver_packet(context, peer_id, bytes.len(), expires_at) {
            self.shared.counters.count_drop(reason);
        }
    }
}
