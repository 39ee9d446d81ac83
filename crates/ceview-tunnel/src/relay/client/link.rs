//! A node's state for one relay.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use ceview_model::NodeId;

use crate::engine::get_datagram_size;
use crate::relay::frame::{Binding, Frame, FrameKey, HEADER_SIZE, Header, encode_query};
use crate::time::{Backoff, Deadline, TimestampClock};
use crate::{Context, PrivateKey};

const FIRST_QUERY_INTERVAL: Duration = Duration::from_millis(200);
/// The longest interval between queries while payloads wait for the answer, and otherwise.
const MAX_URGENT_QUERY_INTERVAL: Duration = Duration::from_secs(1);
const MAX_QUERY_INTERVAL: Duration = Duration::from_secs(120);

/// After this time without a frame, the NAT may have assigned another public address.
const BINDING_LIFETIME: Duration = Duration::from_secs(28);
const UNUSED_LINK_TIMEOUT: Duration = Duration::from_secs(120);

const MIN_KEEPALIVE_INTERVAL: Duration = Duration::from_millis(400);

const MAX_WAITING_COUNT: usize = 64;
const WAITING_TIMEOUT: Duration = Duration::from_secs(1);

/// A node that never sends a frame never derives the key.
enum KeyState {
    Absent,
    Needed,
    /// The node has no private key, or the relay's public key is invalid.
    Unavailable,
    Ready(FrameKey),
}

#[derive(Default)]
struct Query {
    retries: Backoff,
    last_sent_at: Option<Instant>,
    nonce: Option<u64>,
}

pub(super) struct Link {
    pub relay: SocketAddr,
    binding: Option<Binding>,
    key: KeyState,
    query: Option<Query>,
    /// Spaces the queries after refusals that a new binding did not cure.
    last_refusal_at: Option<Instant>,
    /// Payloads that wait for the binding and the key, with their destinations and deadlines.
    waiting: VecDeque<(NodeId, Box<[u8]>, Instant)>,
    /// `None` if no frame has been sent under the current binding.
    last_sent_at: Option<Instant>,
    /// The time of the newest payload or binding.
    last_used_at: Instant,
    /// Holds until the next frame.
    is_keepalive_expedited: bool,
}

impl Link {
    pub fn new(relay: SocketAddr, now: Instant) -> Self {
        Self {
            relay,
            binding: None,
            key: KeyState::Absent,
            query: Some(Query::default()),
            last_refusal_at: None,
            waiting: VecDeque::new(),
            last_sent_at: None,
            last_used_at: now,
            is_keepalive_expedited: false,
        }
    }

    pub fn is_querying(&self) -> bool {
        self.query.is_some()
    }

    pub fn get_public_address(&self) -> Option<SocketAddr> {
        self.binding.map(|binding| binding.public_address)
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

    pub fn expedite_keepalive(&mut self) {
        self.is_keepalive_expedited = true;
    }

    pub fn discard_waiting_packets(&mut self) {
        self.waiting.retain(|(_, payload, _)| !is_packet_datagram(payload));
    }

    pub fn send_keepalive(&mut self, context: &mut Context<'_>, clock: &mut TimestampClock) {
        self.allocate_payload(context, clock, context.view.local.id, 0);
    }

    pub fn start_query(&mut self) {
        self.query.get_or_insert_default().retries = Backoff::default();
    }

    pub fn forget_key(&mut self) {
        self.key = KeyState::Absent;
    }

    pub fn has_key_work(&self) -> bool {
        matches!(self.key, KeyState::Needed)
    }

    pub fn derive_key(&mut self, private_key: Option<&PrivateKey>) {
        let keys = private_key.zip(self.binding);
        let key = keys.and_then(|(key, binding)| FrameKey::derive(key, binding.relay_key));
        self.key = key.map_or(KeyState::Unavailable, KeyState::Ready);
    }

    /// Announces a payload. Returns false if it will wait, and the link then needs a poll.
    pub fn prepare(&mut self, now: Instant) -> bool {
        self.last_used_at = now;
        if self.last_sent_at.take_if(|sent_at| now >= *sent_at + BINDING_LIFETIME).is_some() {
            self.start_query();
        }
        self.get_credentials().is_some()
    }

    pub fn allocate_payload<'a>(
        &'a mut self,
        context: &'a mut Context<'_>,
        clock: &mut TimestampClock,
        destination: NodeId,
        size: usize,
    ) -> &'a mut [u8] {
        let Some((key, public_address)) = self.get_credentials() else {
            if self.waiting.len() >= MAX_WAITING_COUNT {
                self.waiting.pop_front();
            }
            let entry = (destination, vec![0; size].into(), context.now + WAITING_TIMEOUT);
            return &mut self.waiting.push_back_mut(entry).1;
        };
        clock.issue_timestamp(context.now);
        let timestamp = clock.get_high_water().as_nanos() as u64;
        let source = context.view.local.id;
        let mut header = Header { source, destination, timestamp, tag: Default::default() };
        header.tag = key.compute_tag(&header, public_address);
        (self.last_sent_at, self.is_keepalive_expedited) = (Some(context.now), false);
        let frame = context.output.append_datagram(self.relay, HEADER_SIZE + size);
        frame[..HEADER_SIZE].copy_from_slice(&header.encode_forward());
        &mut frame[HEADER_SIZE..]
    }

    /// Returns whether `frame` answers a query or a frame of this link.
    pub fn handle_frame(&mut self, frame: &Frame<'_>, now: Instant) -> bool {
        match *frame {
            Frame::Binding { nonce, binding } => {
                if self.query.take_if(|query| query.nonce == Some(nonce)).is_none() {
                    return false;
                }
                let previous = self.binding.replace(binding);
                if previous != Some(binding) {
                    self.last_refusal_at = None;
                }
                if previous.is_some_and(|previous| previous.relay_key != binding.relay_key) {
                    self.forget_key();
                }
                (self.last_sent_at, self.last_used_at) = (None, now);
                true
            }
            Frame::Refusal(header) => {
                let credentials = self.get_credentials();
                if !credentials.is_some_and(|(key, address)| key.verify_tag(&header, address)) {
                    return false;
                }
                if self.last_refusal_at.is_none_or(|at| now >= at + FIRST_QUERY_INTERVAL * 2) {
                    self.last_refusal_at = Some(now);
                    self.start_query();
                }
                true
            }
            _ => false,
        }
    }

    /// Sends what is due. `keepalive_interval` is set if the node has to stay reachable here.
    pub fn poll(
        &mut self,
        context: &mut Context<'_>,
        clock: &mut TimestampClock,
        deadline: &mut Deadline,
        nonce_key: &[u8; 32],
        keepalive_interval: Option<Duration>,
    ) {
        self.waiting.retain(|&(_, _, expires_at)| !deadline.has_passed(expires_at));
        self.poll_query(context, clock, deadline, nonce_key);
        let has_frames = keepalive_interval.is_some() || !self.waiting.is_empty();
        if has_frames && self.query.is_none() && matches!(self.key, KeyState::Absent) {
            self.key = KeyState::Needed;
        }
        if self.get_credentials().is_none() {
            return;
        }
        for (destination, payload, _) in std::mem::take(&mut self.waiting) {
            self.allocate_payload(context, clock, destination, payload.len())
                .copy_from_slice(&payload);
        }
        let Some(interval) = keepalive_interval else { return };
        let timeout = if self.is_keepalive_expedited { MIN_KEEPALIVE_INTERVAL } else { interval };
        if self.last_sent_at.is_none_or(|sent_at| deadline.has_passed(sent_at + timeout)) {
            self.send_keepalive(context, clock);
            deadline.record(Some(context.now + interval));
        }
    }

    fn poll_query(
        &mut self,
        context: &mut Context<'_>,
        clock: &mut TimestampClock,
        deadline: &mut Deadline,
        nonce_key: &[u8; 32],
    ) {
        let Some(query) = &mut self.query else { return };
        if let Some(sent_at) = query.last_sent_at.filter(|_| !self.waiting.is_empty()) {
            query.retries.due_at =
                query.retries.due_at.min(Some(sent_at + MAX_URGENT_QUERY_INTERVAL));
        }
        if query.retries.take_round(deadline, FIRST_QUERY_INTERVAL, MAX_QUERY_INTERVAL).is_some() {
            let nonce =
                *query.nonce.get_or_insert_with(|| generate_nonce(nonce_key, clock, deadline));
            query.last_sent_at = Some(context.now);
            let frame = encode_query(nonce);
            context.output.append_datagram(self.relay, frame.len()).copy_from_slice(&frame);
        }
    }

    fn get_credentials(&self) -> Option<(&FrameKey, SocketAddr)> {
        match &self.key {
            KeyState::Ready(key) if self.query.is_none() => Some((key, self.get_public_address()?)),
            _ => None,
        }
    }
}

/// Returns whether `datagram` is a WireGuard transport message that is long enough for an IP packet.
fn is_packet_datagram(datagram: &[u8]) -> bool {
    const TRANSPORT_TYPE: u8 = 4;
    const IPV4_HEADER_SIZE: usize = 20;
    datagram.len() >= get_datagram_size(IPV4_HEADER_SIZE) && datagram[0] == TRANSPORT_TYPE
}

/// Timestamps never repeat, so their keyed hashes are unique and unpredictable.
fn generate_nonce(key: &[u8; 32], clock: &mut TimestampClock, deadline: &Deadline) -> u64 {
    clock.issue_timestamp(deadline.now);
    let hash = blake3::keyed_hash(key, &clock.get_high_water().as_nanos().to_le_bytes());
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a BLAKE3 hash has 32 bytes"))
}
