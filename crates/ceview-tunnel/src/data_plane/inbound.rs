//! The path of a datagram from the socket to a local application or to the handshake queue.

use std::net::SocketAddr;
use std::time::Instant;

use ceview_model::NodeId;

use super::{Context, DataPlane, PeerState};
use crate::DropReason;
use crate::engine::{
    CipherId, HandshakeResponse, Message, OpenedInitiation, SealedInitiation, TransportData,
    read_index,
};
use crate::filter::{Denial, Direction, FilterContext};
use crate::fragment::Fragment;
use crate::handshake_queue::{Job, QueuedResponse, Received};
use crate::packet::{Packet, Payload};
use crate::packet_queue::QUEUE_TIMEOUT;
use crate::relay::{Frame, Hop};
use crate::transport::{Path, parse_unknown_session};
use crate::tunnel::{Plaintext, TunnelContext};

impl DataPlane {
    /// Handles one UDP datagram. The driver splits a GRO buffer into its segments.
    pub fn handle_datagram(&mut self, context: &mut Context<'_>, source: SocketAddr, bytes: &[u8]) {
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

    fn receive_datagram(&mut self, context: &mut Context<'_>, source: Hop, bytes: &[u8]) {
        let relays = &mut self.transport.relays;
        let result = match (Frame::decode(bytes), source) {
            (None, Hop::Udp(address)) => {
                self.reassemble_message(context, Path::Direct(address), bytes)
            }
            (Some(Frame::Delivery { source: peer_id, payload }), _)
                if let Some(relay) = relays.accept_delivery(source, context.now) =>
            {
                self.reassemble_message(context, Path::Relayed { relay, peer_id }, payload)
            }
            (Some(frame), _) if relays.handle_frame(context, &frame) => Ok(()),
            _ => Err(DropReason::InvalidDatagram),
        };
        if let Err(reason) = result {
            self.transport.counters.count_drop(reason);
        }
        self.poll_relays(context);
    }

    pub fn has_handshake_work(&self) -> bool {
        !self.transport.handshakes.is_empty() || self.transport.relays.has_key_work()
    }

    /// Returns whether some of the handshake work continues a handshake that is under way.
    pub fn has_received_handshakes(&self) -> bool {
        self.transport.handshakes.has_received()
    }

    /// Runs one queued handshake operation, which takes up to about 0.4 ms. No other method but
    /// [`Self::set_private_keys`] does elliptic-curve arithmetic.
    pub fn step_handshake(&mut self, context: &mut Context<'_>) {
        self.shed_backlog(context);
        if self.transport.relays.has_key_work() {
            self.transport.relays.derive_key(context, &self.transport.keyring);
        } else if let Some(job) = self.transport.handshakes.pop_job()
            && let Err(reason) = self.run_job(context, job)
        {
            self.transport.counters.count_drop(reason);
        }
        self.poll_relays(context);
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
        let message = self.transport.reassembler.insert_fragment(fragment, context.now);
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
            if let Some(&peer_id) = self.transport.peers_by_remote_index.get(&index) {
                self.update_tunnel(context, peer_id, |tunnel, _| {
                    tunnel.handle_unknown_session(index, now);
                });
            }
            return Ok(());
        }
        match self.transport.keyring.parse_message(path.get_next_hop(), bytes, now)? {
            Message::Transport(header) => self.handle_transport(context, path, header, bytes),
            Message::Initiation(initiation) => self.queue_initiation(context, path, initiation),
            Message::Response(message) => self.queue_response(path, read_index(bytes), message),
            Message::Cookie(cookie) => {
                let peer_id = self.find_session_peer(cookie.tunnel_id())?;
                self.update_tunnel(context, peer_id, |tunnel, _| tunnel.accept_cookie(cookie, now));
                Ok(())
            }
        }
    }

    fn find_session_peer(&self, id: CipherId) -> Result<NodeId, DropReason> {
        self.transport.peers_by_cipher.get(&id).copied().ok_or(DropReason::UnknownSession)
    }

    fn handle_transport(
        &mut self,
        context: &mut Context<'_>,
        path: Path,
        header: TransportData,
        datagram: &[u8],
    ) -> Result<(), DropReason> {
        let peer_id = self.find_session_peer(header.tunnel_id()).inspect_err(|_| {
            self.transport.send_unknown_session(context, path, read_index(datagram));
        })?;
        let (state, peer) = (self.peers.get_mut(&peer_id))
            .zip(context.view.peers.get(&peer_id))
            .ok_or(DropReason::UnknownSession)?;
        // A third node can pass on a copy of the peer's datagram, but must not attract the replies.
        if matches!(path, Path::Relayed { peer_id: sender, .. } if sender != peer_id) {
            return Err(DropReason::InvalidDatagram);
        }
        let tunnel_context =
            &mut TunnelContext { node: context, transport: &mut self.transport, peer };
        let result = match state.tunnel.receive_transport(tunnel_context, path, header, datagram) {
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
        let (view, now, output) = (context.view, context.now, &mut *context.output);
        let (state, peer) = (self.peers.get_mut(&peer_id))
            .zip(view.peers.get(&peer_id))
            .ok_or(DropReason::UnknownSession)?;
        let packet =
            Packet::parse(output.stage_packet(length)).ok_or(DropReason::MalformedPacket)?;
        let filter_context =
            FilterContext { view, peer: &peer.record, rule_version: &self.rule_version, now };
        // The filter writes to `output` only when it denies, so a packet that passes is intact.
        let addresses =
            match state.filter.check_packet(&filter_context, output, Direction::Inbound, &packet) {
                Ok(addresses) => addresses,
                Err(Denial::NotAllowed) => return Err(DropReason::IngressDenied),
                Err(Denial::InvalidAddress) => return Err(DropReason::InvalidAddress),
                Err(Denial::OrphanFragment) => {
                    let bytes = output.stage_packet(packet.length);
                    let is_queued =
                        state.orphan_fragments.push(&self.queue_budget, bytes, expires_at);
                    return is_queued.then_some(()).ok_or(DropReason::OrphanFragment);
                }
            };
        if packet.needs_translation(addresses.remote, addresses.local) {
            packet.translate(output.stage_packet(length), addresses.remote, addresses.local);
        }
        output.commit_packet(packet.length);
        self.transport.counters.received_packet_count += 1;

        if packet.fragment_id.is_some() && packet.payload != Payload::LaterFragment {
            for fragment in state.orphan_fragments.take_packets() {
                let length = fragment.bytes.len();
                context.output.stage_packet(length).copy_from_slice(&fragment.bytes);
                if let Err(reason) =
                    self.deliver_packet(context, peer_id, length, fragment.expires_at)
                {
                    self.transport.counters.count_drop(reason);
                }
            }
        }
        Ok(())
    }

    fn queue_initiation(
        &mut self,
        context: &mut Context<'_>,
        path: Path,
        initiation: Box<SealedInitiation>,
    ) -> Result<(), DropReason> {
        let digest = initiation.compute_digest();
        if let Some(&peer_id) = self.transport.peers_by_initiation.get(&digest) {
            self.update_tunnel(context, peer_id, |tunnel, context| {
                tunnel.repeat_response(context, path, digest);
            });
            return Ok(());
        }
        // A stale copy in the queue would hide this retransmission.
        self.shed_backlog(context);
        let list_known_sources = || {
            let announced = context.view.peers.values().flat_map(|peer| &peer.endpoints.direct);
            let observed = self.peers.values().filter_map(|state| state.tunnel.get_path());
            let relayed = context.view.peers.iter().filter_map(|(&peer_id, peer)| {
                Some(Path::Relayed { relay: self.transport.relays.select_relay(peer)?, peer_id })
            });
            announced.copied().map(Path::Direct).chain(relayed).chain(observed)
        };
        // Any peer can announce itself as a relay and then claim any sender. Only a controller
        // is believed.
        let is_authenticated = matches!(path, Path::Relayed { relay, .. } if self.transport.relays.is_controller(relay));
        let handshakes = &mut self.transport.handshakes;
        let is_queued = handshakes.push_initiation(
            path,
            is_authenticated,
            digest,
            initiation,
            context.now,
            list_known_sources,
        );
        is_queued.then_some(()).ok_or(DropReason::HandshakeOverload)
    }

    fn shed_backlog(&mut self, context: &Context<'_>) {
        let shed_count = self.transport.handshakes.shed_backlog(context.now);
        self.transport.counters.count_drops(DropReason::HandshakeOverload, shed_count);
    }

    fn queue_response(
        &mut self,
        path: Path,
        sender_index: u32,
        message: HandshakeResponse,
    ) -> Result<(), DropReason> {
        let peer_id = self.find_session_peer(message.tunnel_id())?;
        // An initiation that was sent on several paths is answered on each of them.
        if self.peers.get_mut(&peer_id).is_some_and(|state| state.tunnel.admit_response(&message)) {
            let response = QueuedResponse { peer_id, path, sender_index, message };
            self.transport.handshakes.push_response(response);
        }
        Ok(())
    }

    fn run_job(&mut self, context: &mut Context<'_>, job: Job) -> Result<(), DropReason> {
        match job {
            Job::Initiate(peer_id, priority) => {
                self.update_tunnel(context, peer_id, |tunnel, context| {
                    tunnel.run_initiate_job(context, priority);
                });
                Ok(())
            }
            Job::AcceptResponse(response) => self
                .update_tunnel(context, response.peer_id, |tunnel, context| {
                    tunnel.accept_response(context, response)
                })
                .unwrap_or(Err(DropReason::UnknownSession)),
            Job::OpenInitiation(Received { path, digest, expires_at, initiation }) => {
                if expires_at <= context.now {
                    return Err(DropReason::HandshakeOverload);
                }
                let keyring = &mut self.transport.keyring;
                let initiation =
                    keyring.open_initiation(path.get_next_hop(), &initiation, context.now)?;
                self.answer_initiation(context, Received { path, digest, expires_at, initiation })
            }
            Job::AnswerInitiation(received) => self.answer_initiation(context, received),
        }
    }

    /// Holds the initiation if its key is unknown, or if the node does not forward yet.
    fn answer_initiation(
        &mut self,
        context: &mut Context<'_>,
        received: Received<OpenedInitiation>,
    ) -> Result<(), DropReason> {
        let peer_id = self.directory.find_by_key(received.initiation.keys.remote);
        let Some(peer_id) = peer_id.filter(|_| self.can_forward(context.view)) else {
            let has_evicted = self.transport.handshakes.hold_early(received);
            return if has_evicted { Err(DropReason::UnknownKey) } else { Ok(()) };
        };
        self.peers.entry(peer_id).or_insert_with(|| PeerState::new(&self.transport));
        self.update_tunnel(context, peer_id, |tunnel, context| {
            tunnel.answer_initiation(context, received)
        })
        .unwrap_or(Err(DropReason::UnknownKey))
    }
}
