//! A node's state for one relay.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use ceview_model::{FencingToken, Keys, NodeId, NodeView, WireguardKey};

use super::liveness::{KeepaliveFailure, Liveness};
use super::route::{FIRST_QUERY_INTERVAL, Route, RouteOptions, RouteSelector};
use super::table::RelayAddresses;
use super::timers::DEFAULT_CHECK_INTERVAL;
use super::waiting::{self, WaitingPayload, WaitingQueue};
use crate::relay::Hop;
use crate::relay::frame::{
    Binding, Frame, FrameKey, HEADER_SIZE, Header, TagScope, get_flow_number,
};
use crate::time::{Deadline, TimestampClock};
use crate::{Context, PrivateKey};

/// Failing traffic causes a check of the route at most this often.
const MIN_CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// After this time without a frame, the NAT may have assigned another public address.
const UDP_BINDING_LIFETIME: Duration = Duration::from_secs(28);
/// After this time without a frame, the relay may have closed the connection.
const TLS_BINDING_LIFETIME: Duration = Duration::from_secs(85);
const UNUSED_LINK_TIMEOUT: Duration = Duration::from_secs(120);

const MIN_KEEPALIVE_INTERVAL: Duration = Duration::from_millis(400);

/// An idle link replaces a connection that the relay has ended at most once in this many keepalive
/// intervals. A relay that lacks descriptors closes connections on purpose.
const REDIAL_INTERVAL_COUNT: u32 = 3;

/// Whether the frame key has to be derived. A node that never sends a frame never does that.
#[derive(PartialEq, Eq)]
enum Derivation {
    Deferred,
    Needed,
    Done,
}

/// What a tunnel asks about the relay on which its traffic depends.
pub(crate) struct RelayCheck {
    /// The relay has to have kept its state since the peer was last heard.
    pub peer_last_received_at: Instant,
    /// The relay has to have been up at this time or later.
    pub up_at: Instant,
    /// How long an answer may wait in this node's own backlog.
    pub min_timeout: Duration,
}

pub(crate) enum RelayCheckResult {
    Pending,
    Passed,
    Failed,
}

pub(super) struct Link {
    pub selector: RouteSelector,
    /// A keepalive over UDP asks for an answer if the relay has been silent for this long. `None` if
    /// the control connection shows whether the relay still runs.
    pub answer_interval: Option<Duration>,
    liveness: Liveness,
    /// Added to the timestamps, because the relay has a later one from an earlier run of the node.
    timestamp_offset: u64,
    binding: Option<Binding>,
    /// Frames wait until a query has confirmed or replaced the binding.
    is_binding_stale: bool,
    /// The frame key, and the node's WireGuard key from which it is derived.
    key: Option<(FrameKey, WireguardKey)>,
    derivation: Derivation,
    /// Spaces the queries after refusals that a new binding did not cure.
    last_refusal_at: Option<Instant>,
    /// The time of the relay's newest delivery or binding.
    last_received_at: Option<Instant>,
    /// When the relay last refused a frame, showed a new key or ended the connection. It may have
    /// lost every location then.
    reset_at: Option<Instant>,
    /// When an unchanged binding last answered a refusal, which leaves only the key or the peering as its cause.
    key_refused_at: Option<Instant>,
    /// That of the frame whose refusal caused the open query.
    refused_destination: Option<NodeId>,
    /// The destination of a presence query that waits for the binding and the key.
    requested_presence: Option<NodeId>,
    redialed_at: Option<Instant>,
    /// No failure caused the last test of the route, so `MIN_CHECK_INTERVAL` does not follow it.
    was_check_periodic: bool,
    /// Since the open query started, a tunnel that needs this relay has found no other path.
    pub is_required: bool,
    waiting: WaitingQueue,
    /// `None` if no frame has been sent under the current binding.
    last_sent_at: Option<Instant>,
    /// The time of the newest payload or binding.
    last_used_at: Instant,
    /// Holds until the next frame.
    is_keepalive_expedited: bool,
    /// A peer's request waits for the open query, and for the key.
    pub is_keepalive_requested: bool,
    /// A `TokenQuery` is unanswered.
    is_token_requested: bool,
}

impl Link {
    pub fn new(addresses: RelayAddresses, route: Route, now: Instant) -> Self {
        Self {
            selector: RouteSelector::new(addresses, route, now),
            answer_interval: None,
            liveness: Liveness::default(),
            timestamp_offset: 0,
            binding: None,
            is_binding_stale: true,
            key: None,
            derivation: Derivation::Deferred,
            last_refusal_at: None,
            last_received_at: None,
            reset_at: None,
            key_refused_at: None,
            refused_destination: None,
            requested_presence: None,
            redialed_at: None,
            was_check_periodic: false,
            is_required: false,
            waiting: WaitingQueue::default(),
            last_sent_at: None,
            last_used_at: now,
            is_keepalive_expedited: false,
            is_keepalive_requested: false,
            is_token_requested: false,
        }
    }

    pub fn get_relay(&self) -> SocketAddr {
        self.selector.addresses.primary
    }

    /// Returns the address in the newest binding, which can be stale.
    pub fn get_last_public_address(&self) -> Option<SocketAddr> {
        self.binding.map(|binding| binding.public_address)
    }

    pub fn get_public_address(&self) -> Option<SocketAddr> {
        self.get_last_public_address().filter(|_| !self.is_binding_stale)
    }

    pub fn has_expired(&self, deadline: &mut Deadline) -> bool {
        self.is_unused_for(UNUSED_LINK_TIMEOUT, deadline)
    }

    pub fn is_unused_for(&self, duration: Duration, deadline: &mut Deadline) -> bool {
        deadline.has_passed(self.last_used_at + duration)
    }

    /// Returns `None` if the link cannot send, or has not under its current binding.
    pub fn get_last_send_time(&self) -> Option<Instant> {
        self.get_credentials().and(self.last_sent_at)
    }

    /// Returns whether the link has been, or is being, used for more than queries.
    pub fn has_sent_frames(&self) -> bool {
        self.key.is_some() || !self.waiting.is_empty()
    }

    pub fn expedite_keepalive(&mut self) {
        self.is_keepalive_expedited = true;
    }

    /// Returns whether payloads depend on a query that has been open for `duration`.
    pub fn is_blocked_for(&self, duration: Duration, now: Instant) -> bool {
        now < self.last_used_at + waiting::TIMEOUT
            && self.selector.get_query_time().is_some_and(|at| now >= at + duration)
    }

    /// Returns whether a payload waits for a peer that publishes no relay.
    pub fn has_payload_for_public_peer(&self, view: &NodeView) -> bool {
        let is_public = |id| view.peers.get(&id).is_some_and(|peer| peer.endpoints.relay.is_none());
        self.waiting.iter_destinations().any(is_public)
    }

    pub fn discard_waiting_packets(&mut self) {
        self.waiting.remove_packets();
    }

    pub fn send_keepalive(&mut self, context: &mut Context<'_>, clock: &mut TimestampClock) {
        let (node_id, now) = (context.view.local.id, context.now);
        let is_check_due = (self.answer_interval)
            .is_some_and(|interval| self.last_received_at.is_none_or(|at| now >= at + interval));
        let needs_answer =
            !self.selector.is_querying() && (self.selector.route == Route::Tls || is_check_due);
        if needs_answer {
            self.send_presence_query(context, clock, node_id);
        } else {
            self.send_payload(context, clock, node_id, (0, 0), |_| {});
        }
        if needs_answer {
            self.liveness.record_keepalive(now);
        }
    }

    /// Answers a `TokenQuery`, if one is open.
    pub fn send_requested_token(
        &mut self,
        context: &mut Context<'_>,
        clock: &mut TimestampClock,
        token: &FencingToken,
    ) {
        if std::mem::take(&mut self.is_token_requested) {
            let bytes = postcard::to_vec(token).expect("a token serializes infallibly");
            let node_id = context.view.local.id;
            self.send_payload(context, clock, node_id, (bytes.len(), 0), |it| {
                it.copy_from_slice(&bytes)
            });
        }
    }

    /// Sends nothing if the link has no key yet. The caller repeats its queries.
    pub fn send_presence_query(
        &mut self,
        context: &mut Context<'_>,
        clock: &mut TimestampClock,
        peer_id: NodeId,
    ) {
        if let Some(header) = self.create_header(context, clock, peer_id, 0) {
            let header = self.add_tag(header, TagScope::PresenceQuery);
            context.output.send_frame(self.selector.get_hop(), &header.encode_presence_query());
        }
    }

    /// Holds frames back until the relay has answered a query.
    pub fn renew_binding(&mut self) {
        self.is_binding_stale = true;
        self.liveness.cancel_checks();
        self.selector.start_query();
    }

    /// Tests the route with a query, and keeps using it meanwhile.
    pub fn check_route(&mut self, now: Instant) {
        if self.selector.is_querying() {
            self.selector.expedite_query();
        } else if std::mem::take(&mut self.was_check_periodic)
            || now >= self.selector.answered_at + MIN_CHECK_INTERVAL
        {
            self.selector.start_query();
        }
    }

    pub fn test_segments(&mut self, now: Instant) {
        if self.selector.has_open_stream() {
            self.selector.start_padded_query();
            self.liveness.record_keepalive(now);
        }
    }

    pub fn start_periodic_check(&mut self) {
        self.was_check_periodic = true;
        self.selector.start_query();
    }

    /// Tests UDP to the relay of a peer that has not answered since `silent_since`, unless the relay
    /// has. With `needs_tls`, the test also takes TLS.
    pub fn check_route_to_peer(&mut self, silent_since: Instant, needs_tls: bool, now: Instant) {
        if self.selector.route != Route::Tls && self.last_received_at <= Some(silent_since) {
            self.selector.request_answer(now, Duration::ZERO);
            // The tunnel's payloads wait for the route that answers, and need no further round.
            self.is_binding_stale |=
                needs_tls && self.selector.get_first_round_end().is_some_and(|at| now >= at);
        }
        self.is_required |= needs_tls && self.selector.is_querying();
    }

    /// One query serves the checks of all tunnels, and a delivery makes it unnecessary.
    pub fn check_relay(&mut self, check: RelayCheck, deadline: &mut Deadline) -> RelayCheckResult {
        let RelayCheck { peer_last_received_at, up_at, min_timeout } = check;
        // The query takes the place of a keepalive, whose timeout replaces a stalled connection.
        if self.selector.has_open_stream()
            && !self.selector.is_querying()
            && self.last_received_at < Some(up_at)
            && self.reset_at <= Some(peer_last_received_at)
        {
            self.liveness.record_keepalive(deadline.now);
        }
        if self.reset_at > Some(peer_last_received_at) {
            RelayCheckResult::Failed
        } else if self.last_received_at >= Some(up_at) {
            RelayCheckResult::Passed
        } else if deadline.has_passed(self.selector.request_answer(deadline.now, min_timeout)) {
            RelayCheckResult::Failed
        } else {
            RelayCheckResult::Pending
        }
    }

    /// Returns whether the relay has turned out after `instant` to refuse this node's key.
    pub fn has_refused_key_since(&self, instant: Instant) -> bool {
        self.key_refused_at > Some(instant)
    }

    /// After a binding, returns the destination of a refused frame that this binding does not explain.
    pub fn take_refused_destination(&mut self) -> Option<NodeId> {
        self.refused_destination.take()
    }

    /// Renews the binding, and then sends a presence query about `destination`.
    pub fn request_presence(&mut self, destination: NodeId, now: Instant) {
        (self.requested_presence, self.last_used_at) = (Some(destination), now);
        self.selector.request_answer(now, Duration::ZERO);
    }

    /// Renews the binding, and then sends one keepalive.
    pub fn request_keepalive(&mut self, now: Instant) {
        (self.is_keepalive_requested, self.last_used_at) = (true, now);
        self.renew_binding();
    }

    /// Handles the end of the TLS connection, at which the relay forgets this node's location.
    pub fn handle_stream_end(&mut self, now: Instant) {
        if self.selector.record_stream_end(now) {
            self.record_stream_loss(now);
            if self.selector.is_querying() {
                self.selector.start_query();
            }
        }
    }

    /// The next connection has another address, which the tags have to cover.
    fn record_stream_loss(&mut self, now: Instant) {
        (self.reset_at, self.is_binding_stale) = (Some(now), true);
        self.liveness.cancel_checks();
    }

    pub fn record_delivery(&mut self, source: Hop, now: Instant) {
        self.last_received_at = Some(now);
        self.liveness.cancel_checks();
        if let Hop::Tls(_) = source {
            self.selector.record_stream_frame(now);
        }
    }

    pub fn request_key(&mut self) {
        if !self.is_binding_stale && self.derivation == Derivation::Deferred {
            self.derivation = Derivation::Needed;
        }
    }

    /// Keeps the frame key in use until its successor is derived, because in a rotation that
    /// arithmetic can wait behind many handshakes.
    pub fn handle_keys_change(&mut self, keys: &Keys) {
        self.key.take_if(|(_, origin)| !keys.contains(*origin));
        if self.key.as_ref().is_none_or(|(_, origin)| *origin != keys.active()) {
            self.derivation = Derivation::Deferred;
        }
    }

    pub fn has_key_work(&self) -> bool {
        self.derivation == Derivation::Needed
    }

    /// Leaves no key if the node has no private key, or the relay's public key is invalid.
    pub fn derive_key(&mut self, private_key: Option<&PrivateKey>) {
        self.key = private_key.zip(self.binding).and_then(|(key, binding)| {
            Some((FrameKey::derive(key, binding.relay_key)?, key.public_key()))
        });
        self.derivation = Derivation::Done;
    }

    /// Announces a payload. Returns false if it will wait or causes a query, and the link then needs a poll.
    pub fn prepare(&mut self, is_primary: bool, now: Instant) -> bool {
        self.last_used_at = now;
        let lifetime = match self.selector.route {
            Route::Udp | Route::FallbackUdp => UDP_BINDING_LIFETIME,
            Route::Tls => TLS_BINDING_LIFETIME,
        };
        if self.last_sent_at.take_if(|sent_at| now >= *sent_at + lifetime).is_some()
            || self.needs_redial()
        {
            self.renew_binding();
        }
        // Over UDP, the relay refuses a frame from a new mapping, and that repairs the link.
        // Silent peers cause tests of the primary relay's route, but of no other.
        let is_check_due = !is_primary && now >= self.selector.answered_at + DEFAULT_CHECK_INTERVAL;
        let needs_query = (self.selector.route == Route::Tls || is_check_due)
            && self.liveness.record_payload(now);
        if needs_query {
            self.selector.request_answer(now, Duration::ZERO);
        }
        self.get_credentials().is_some() && !needs_query
    }

    /// Sends or queues the `size` bytes that `write_payload` fills in.
    pub fn send_payload(
        &mut self,
        context: &mut Context<'_>,
        clock: &mut TimestampClock,
        destination: NodeId,
        (size, label): (usize, u8),
        write_payload: impl FnOnce(&mut [u8]),
    ) {
        let Some(header) = self.create_header(context, clock, destination, label) else {
            let mut payload = vec![0; size];
            write_payload(&mut payload);
            return self.waiting.push_payload(destination, payload.into(), context.now);
        };
        let frame = context.output.append_frame(
            self.selector.get_hop(),
            HEADER_SIZE + size,
            get_flow_number(destination, label),
        );
        let (header_bytes, payload) = frame.split_at_mut(HEADER_SIZE);
        write_payload(payload);
        header_bytes
            .copy_from_slice(&self.add_tag(header, TagScope::Payload(payload)).encode_forward());
    }

    /// Returns whether `frame` answers a query or a frame of this link.
    pub fn handle_frame(
        &mut self,
        context: &mut Context<'_>,
        clock: &TimestampClock,
        frame: &Frame<'_>,
    ) -> bool {
        let now = context.now;
        match *frame {
            Frame::Binding { nonce, binding } => {
                let previous_answer_at = self.selector.answered_at;
                let queried_at = self.selector.get_query_time();
                if !self.selector.handle_answer(nonce, now, context.output) {
                    return false;
                }
                self.liveness.record_answer(queried_at, now);
                self.is_required = false;
                let previous = self.binding.replace(binding);
                if previous != Some(binding) {
                    (self.last_refusal_at, self.refused_destination) = (None, None);
                } else if self.last_refusal_at >= Some(previous_answer_at) {
                    self.key_refused_at = Some(now);
                }
                self.last_received_at = Some(now);
                if previous.is_none_or(|previous| previous.relay_key != binding.relay_key) {
                    (self.key, self.derivation) = (None, Derivation::Deferred);
                    self.reset_at = Some(now);
                }
                if std::mem::take(&mut self.is_binding_stale) || previous != Some(binding) {
                    (self.last_sent_at, self.last_used_at) = (None, now);
                }
                true
            }
            Frame::Refusal(header) if self.has_sent(&header) => {
                self.reset_at = Some(now);
                self.liveness.cancel_checks();
                if self.last_refusal_at.is_none_or(|at| now >= at + FIRST_QUERY_INTERVAL * 2) {
                    self.last_refusal_at = Some(now);
                    self.refused_destination = Some(header.destination);
                    self.renew_binding();
                }
                true
            }
            Frame::Presence { header, .. } if self.has_sent(&header) => {
                if header.destination == header.source {
                    self.liveness.record_answer(None, now);
                }
                self.record_delivery(self.selector.get_hop(), now);
                true
            }
            Frame::TokenQuery(header) if self.has_sent(&header) => {
                self.is_token_requested = true;
                true
            }
            Frame::NewestTimestamp(header)
                if let Some((key, address)) = self.get_credentials()
                    && key.verify_tag(&header, address, TagScope::NewestTimestamp) =>
            {
                let offset =
                    header.timestamp.saturating_sub(clock.get_high_water().as_nanos() as u64);
                // Two copies of one node must not exchange the location without pause.
                if self.timestamp_offset == 0 && offset > 0 {
                    self.last_sent_at = None;
                }
                self.timestamp_offset = self.timestamp_offset.max(offset);
                self.expedite_keepalive();
                self.liveness.cancel_checks();
                true
            }
            _ => false,
        }
    }

    /// Acts on a keepalive without an answer, and returns its failure.
    pub fn poll_liveness(
        &mut self,
        context: &mut Context<'_>,
        deadline: &mut Deadline,
        timeout_factor: u32,
        backlog_delay: Duration,
    ) -> Option<KeepaliveFailure> {
        let failure = self.liveness.poll_failure(deadline, timeout_factor, backlog_delay);
        let uses_tls = self.selector.route == Route::Tls;
        if failure == Some(KeepaliveFailure::TimedOut) {
            self.selector.request_answer(context.now, Duration::ZERO);
            if uses_tls {
                context.output.replace_stream(self.selector.stream_address);
            }
        }
        failure
    }

    /// Sends what is due. `keepalive_interval` is set if the node has to stay reachable here.
    pub fn poll(
        &mut self,
        context: &mut Context<'_>,
        clock: &mut TimestampClock,
        deadline: &mut Deadline,
        nonce_key: &[u8; 32],
        keepalive_interval: Option<Duration>,
        options: RouteOptions,
    ) {
        self.waiting.remove_expired(deadline);
        if let Some(interval) = keepalive_interval.filter(|_| self.needs_redial())
            && (self.redialed_at)
                .is_none_or(|at| deadline.has_passed(at + REDIAL_INTERVAL_COUNT * interval))
        {
            self.redialed_at = Some(context.now);
            self.renew_binding();
        }
        if !self.waiting.is_empty() {
            self.selector.expedite_query();
        }
        let generate_nonce = || generate_nonce(nonce_key, clock, context.now);
        let had_open_stream = self.selector.has_open_stream();
        self.selector.poll(context.output, deadline, options, generate_nonce);
        if had_open_stream && !self.selector.has_open_stream() {
            self.record_stream_loss(context.now);
        }
        let has_frames = !self.waiting.is_empty()
            || self.requested_presence.is_some()
            || self.is_keepalive_requested;
        if keepalive_interval.is_some() || self.key.is_some() || has_frames {
            self.request_key();
        }
        if self.get_credentials().is_none() {
            return;
        }
        for WaitingPayload { destination, bytes, .. } in self.waiting.take_payloads() {
            self.send_payload(context, clock, destination, (bytes.len(), 0), |it| {
                it.copy_from_slice(&bytes)
            });
        }
        if !self.selector.is_querying() && std::mem::take(&mut self.is_keepalive_requested) {
            self.send_keepalive(context, clock);
        }
        if let Some(destination) = self.requested_presence.take_if(|_| !self.selector.is_querying())
        {
            self.send_presence_query(context, clock, destination);
        }
        let Some(interval) = keepalive_interval else { return };
        let timeout = if self.is_keepalive_expedited { MIN_KEEPALIVE_INTERVAL } else { interval };
        if self.last_sent_at.is_none_or(|sent_at| deadline.has_passed(sent_at + timeout)) {
            self.send_keepalive(context, clock);
            deadline.record(Some(context.now + interval));
        }
    }

    /// Returns the header, without its tag, of a frame that is sent at once, or `None` if the link cannot send.
    fn create_header(
        &mut self,
        context: &Context<'_>,
        clock: &mut TimestampClock,
        destination: NodeId,
        label: u8,
    ) -> Option<Header> {
        self.get_credentials()?;
        clock.issue_spaced_timestamp(context.now, Duration::from_nanos(1 << u8::BITS));
        let time = (clock.get_high_water().as_nanos() as u64).saturating_add(self.timestamp_offset);
        let timestamp = time & !u64::from(u8::MAX) | u64::from(label);
        let source = context.view.local.id;
        (self.last_sent_at, self.is_keepalive_expedited) = (Some(context.now), false);
        Some(Header { source, destination, timestamp, tag: Default::default() })
    }

    fn add_tag(&self, header: Header, scope: TagScope<'_>) -> Header {
        let (key, address) = self.get_credentials().expect("`create_header` has checked them");

        Header { tag: key.compute_tag(&header, address, scope), ..header }
    }

    fn has_sent(&self, header: &Header) -> bool {
        self.get_credentials().is_some_and(|(key, address)| key.verify_header(header, address))
    }

    /// Returns whether the TLS connection has ended, and no query opens another.
    fn needs_redial(&self) -> bool {
        self.is_binding_stale && !self.selector.is_querying()
    }

    fn get_credentials(&self) -> Option<(&FrameKey, SocketAddr)> {
        Some((&self.key.as_ref()?.0, self.get_public_address()?))
    }
}

/// Timestamps never repeat, so their keyed hashes are unique and unpredictable.
fn generate_nonce(key: &[u8; 32], clock: &mut TimestampClock, now: Instant) -> u64 {
    clock.issue_timestamp(now);
    let hash = blake3::keyed_hash(key, &clock.get_high_water().as_nanos().to_le_bytes());
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a BLAKE3 hash has 32 bytes"))
}
