//! One WireGuard session, from its initiation to its removal.

use std::time::{Duration, Instant};

use rand::RngExt;

use super::TunnelContext;
use super::message::{MAX_MESSAGE_SIZE, TunnelMessage};
use crate::engine::{Cipher, InitiationDigest, KeyPair};
use crate::time::Backoff;
use crate::transport::{Path, Transport};

/// From the WireGuard specification.
pub(super) const REKEY_AFTER_TIME: Duration = Duration::from_secs(120);
const REJECT_AFTER_TIME: Duration = Duration::from_secs(180);

/// The peer may have derived the keys several seconds earlier, and rejects them that much earlier.
pub(super) const SEND_TIMEOUT: Duration = Duration::from_secs(165);

/// An initiation is retransmitted unchanged for this long, and then replaced by a fresh one.
pub(super) const INITIATION_REUSE_TIME: Duration = Duration::from_secs(4);
/// Leaves the last copy 4 s in the socket buffer and the queue of an overloaded responder.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(8);

/// Longer than the 10 s after which plain WireGuard answers a `Ping` with a keepalive.
pub(super) const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(12);

pub(super) enum State {
    /// Waits for a response. `initiation` is `None` when the peer has demanded a cookie.
    Initiated { initiation: Option<Box<[u8]>>, send_count: u32, queued_response_count: u8 },
    /// Waits for the initiator's first transport message.
    Responded { digest: InitiationDigest, response: Box<[u8]> },
    /// The initiator has the keys, and pings until a transport message arrives.
    Keyed { pings: Backoff },
    /// Both directions work (R11).
    Confirmed { confirmed_order: u32 },
    /// Replaced by a later session, and kept for the packets that are still on their way.
    Draining { until: Instant },
}

pub(super) struct Session {
    pub cipher: Cipher,
    pub keys: KeyPair,
    pub state: State,
    /// When the handshake started, and later when it derived the transport keys.
    pub created_at: Instant,
    /// Positions in the tunnel's sequence of events, which has no ties.
    pub started_order: u32,
    pub keyed_order: u32,
    /// The peer seems to have lost this session.
    pub is_suspect: bool,
    pub remote_index: Option<u32>,
    /// One more than the highest counter received.
    pub next_counter: u64,
    /// Uniform in `0.0..1.0`. Spreads the timers of sessions that were created together.
    pub jitter: f64,
}

impl Session {
    /// Returns `None` if `keys` are unusable.
    pub fn create(context: &mut TunnelContext<'_, '_>, keys: KeyPair, order: u32) -> Option<Self> {
        let (transport, now) = (&mut *context.transport, context.node.now);
        let is_in_use = |id| transport.peers_by_cipher.contains_key(&id);
        let cipher = transport.keyring.create_cipher(keys, is_in_use, now)?;
        transport.peers_by_cipher.insert(cipher.get_id(), context.peer.record.id);
        Some(Self {
            cipher,
            keys,
            state: State::Initiated { initiation: None, send_count: 0, queued_response_count: 0 },
            created_at: now,
            started_order: order,
            keyed_order: order,
            is_suspect: false,
            remote_index: None,
            next_counter: 0,
            jitter: transport.rng.random(),
        })
    }

    pub fn set_remote_index(&mut self, context: &mut TunnelContext<'_, '_>, index: u32) {
        self.remote_index = Some(index);
        context.transport.peers_by_remote_index.insert(index, context.peer.record.id);
    }

    pub fn set_state(&mut self, transport: &mut Transport, state: State) {
        if let State::Responded { digest, .. } = std::mem::replace(&mut self.state, state) {
            transport.peers_by_initiation.remove(&digest);
        }
    }

    /// Removes the session from the indexes of `transport`, and erases its keys.
    pub fn destroy(self, transport: &mut Transport) {
        transport.peers_by_cipher.remove(&self.cipher.get_id());
        if let Some(index) = self.remote_index {
            transport.peers_by_remote_index.remove(&index);
        }
        if let State::Responded { digest, .. } = self.state {
            transport.peers_by_initiation.remove(&digest);
        }
    }

    pub fn get_expiry(&self) -> Instant {
        let rejected_at = self.created_at + REJECT_AFTER_TIME;
        match self.state {
            State::Initiated { .. } => self.created_at + RESPONSE_TIMEOUT,
            State::Responded { .. } | State::Keyed { .. } => self.created_at + CONFIRMATION_TIMEOUT,
            State::Confirmed { .. } => rejected_at,
            State::Draining { until } => until.min(rejected_at),
        }
    }

    pub fn is_confirmed(&self) -> bool {
        matches!(self.state, State::Confirmed { .. })
    }

    /// Returns whether packets may be flowing on the session, in the sense of R12.
    pub fn is_live(&self) -> bool {
        !matches!(self.state, State::Initiated { .. } | State::Responded { .. })
    }

    pub fn can_send(&self, now: Instant) -> bool {
        matches!(self.state, State::Keyed { .. } | State::Confirmed { .. })
            && now < self.created_at + SEND_TIMEOUT
    }

    pub fn send_plaintext(
        &mut self,
        context: &mut TunnelContext<'_, '_>,
        path: Path,
        plaintext: &[u8],
    ) -> bool {
        let TunnelContext { transport, node, .. } = context;
        let now = node.now;
        self.cipher.encrypt(plaintext, now, |size| transport.allocate_datagram(node, path, size))
    }

    pub fn send_message(
        &mut self,
        context: &mut TunnelContext<'_, '_>,
        path: Path,
        message: TunnelMessage,
    ) {
        self.send_plaintext(context, path, message.encode(&mut [0; MAX_MESSAGE_SIZE]));
    }
}
