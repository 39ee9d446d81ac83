//! One WireGuard session, from its initiation to its removal.

use std::time::{Duration, Instant};

use ceview_wireguard::{
    Cipher, Cookie, CookieReply, Initiation, Initiator, Mac, Response, SessionIndex,
    get_datagram_size,
};

use super::TunnelContext;
use super::fencing::RemoteProcess;
use super::lateness::LatenessFilter;
use super::message::{MAX_MESSAGE_SIZE, TunnelMessage};
use crate::handshake::{FallbackTag, InitiationDigest};
use crate::local_keys::StaticKeys;
use crate::path::Path;
use crate::shared_state::SharedState;
use crate::time::Backoff;

/// The paths on which a message is sent. Each scope includes the earlier ones.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum PathScope {
    #[default]
    Current,
    /// The peer's addresses.
    Direct,
    /// The peer's home relay.
    Published,
    /// For a peer behind NAT, also every relay that can be its standby.
    AllRelays,
}

/// From the WireGuard specification.
pub(super) const REKEY_AFTER_TIME: Duration = Duration::from_secs(120);
pub(super) const REJECT_AFTER_TIME: Duration = Duration::from_secs(180);

/// The peer may have derived the keys several seconds earlier, and rejects them that much earlier.
pub(super) const SEND_TIMEOUT: Duration = Duration::from_secs(165);

/// An initiation is retransmitted unchanged for this long, and then replaced by a fresh one.
pub(super) const INITIATION_REUSE_TIME: Duration = Duration::from_secs(4);
/// Leaves the last copy 4 s in the socket buffer and the queue of an overloaded responder.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(8);

/// An initiation does not age before it is sent, so a slow node need not compute it again.
const COMPUTATION_TIMEOUT: Duration = Duration::from_secs(60);

/// Longer than the 10 s after which plain WireGuard answers a `Ping` with a keepalive.
pub(super) const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(12);

/// The initiator's side of a handshake.
#[derive(Default)]
pub(super) struct Attempt {
    /// `None` while the initiation is being computed.
    pub initiator: Option<Initiator>,
    /// The paths of the first copy.
    pub scope: PathScope,
    pub cookie: Option<Cookie>,
    pub send_count: u32,
    pub queued_response_count: u8,
    /// The signatures that were checked since the last transmission.
    pub checked_notice_count: u8,
    pub last_response_mac: Option<Mac>,
}

impl Attempt {
    pub fn build_initiation(&self) -> Option<Initiation> {
        let mut initiation = *self.initiator.as_ref()?.get_initiation();
        self.cookie.inspect(|cookie| initiation.set_cookie(cookie));
        Some(initiation)
    }
}

pub(super) enum State {
    /// Waits for a response.
    Initiated(Box<Attempt>),
    /// Waits for the initiator's first transport message.
    Responded { digest: InitiationDigest, tag: FallbackTag, response: Box<Response> },
    /// The initiator has the keys, and pings until a transport message arrives.
    Keyed { pings: Backoff },
    /// Both directions work (R11).
    Confirmed { confirmed_order: u32 },
    /// Replaced by a later session, and kept for the packets that are still on their way.
    Draining { until: Instant },
}

pub(super) struct Session {
    pub local_index: SessionIndex,
    /// `None` in `State::Initiated`.
    pub cipher: Option<Cipher>,
    pub lateness: LatenessFilter,
    pub keys: StaticKeys,
    pub remote_process: RemoteProcess,
    pub state: State,
    /// When the handshake started, and later when it derived the transport keys.
    pub created_at: Instant,
    /// Positions in the tunnel's sequence of events, which has no ties.
    pub started_order: u32,
    pub keyed_order: u32,
    /// The peer seems to have lost this session.
    pub is_suspect: bool,
    pub cookie_retry_count: u8,
    /// Uniform in `0.0..1.0`. Spreads the timers of sessions that were created together.
    pub jitter: f64,
}

impl Session {
    /// `local_index` comes from [`SharedState::allocate_index`].
    pub fn new(
        context: &mut TunnelContext<'_, '_>,
        local_index: SessionIndex,
        keys: StaticKeys,
        state: State,
        order: u32,
    ) -> Self {
        Self {
            local_index,
            cipher: None,
            lateness: LatenessFilter::default(),
            keys,
            remote_process: RemoteProcess::Unknown,
            state,
            created_at: context.node.now,
            started_order: order,
            keyed_order: order,
            is_suspect: false,
            cookie_retry_count: 0,
            jitter: context.shared.random.generate_value(),
        }
    }

    pub fn set_cipher(&mut self, context: &mut TunnelContext<'_, '_>, cipher: Cipher) {
        let remote_index = self.cipher.insert(cipher).get_remote_index();
        context.shared.peers_by_remote_index.insert(remote_index, context.peer.record.id);
    }

    pub fn get_attempt(&mut self) -> Option<&mut Attempt> {
        let State::Initiated(attempt) = &mut self.state else { return None };
        Some(attempt)
    }

    pub fn get_remote_index(&self) -> Option<SessionIndex> {
        self.cipher.as_ref().map(Cipher::get_remote_index)
    }

    /// If `reply` answers the session's handshake message, adds the cookie to it and returns it.
    pub fn accept_cookie(&mut self, reply: &CookieReply) -> Option<Vec<u8>> {
        match &mut self.state {
            State::Initiated(attempt) => {
                let mac1 = attempt.build_initiation()?.mac1;
                attempt.cookie = Some(reply.decrypt_cookie(self.keys.remote, &mac1)?);
                Some(attempt.build_initiation()?.as_datagram().to_vec())
            }
            State::Responded { response, .. } => {
                response.set_cookie(&reply.decrypt_cookie(self.keys.remote, &response.mac1)?);
                Some(response.as_datagram().to_vec())
            }
            State::Keyed { .. } | State::Confirmed { .. } | State::Draining { .. } => None,
        }
    }

    pub fn set_state(&mut self, shared: &mut SharedState, state: State) {
        if let State::Responded { digest, .. } = std::mem::replace(&mut self.state, state) {
            shared.peers_by_initiation.remove(&digest);
        }
    }

    /// Removes the session from the indexes of `shared`, and erases its keys.
    pub fn destroy(self, shared: &mut SharedState) {
        shared.peers_by_local_index.remove(&self.local_index);
        if let Some(index) = self.get_remote_index() {
            shared.peers_by_remote_index.remove(&index);
        }
        if let State::Responded { digest, .. } = self.state {
            shared.peers_by_initiation.remove(&digest);
        }
    }

    pub fn get_expiry(&self) -> Instant {
        let rejected_at = self.created_at + REJECT_AFTER_TIME;
        match self.state {
            State::Initiated(ref attempt) if attempt.initiator.is_none() => {
                self.created_at + COMPUTATION_TIMEOUT
            }
            State::Initiated(_) => self.created_at + RESPONSE_TIMEOUT,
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
        !matches!(self.state, State::Initiated(_) | State::Responded { .. })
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
        let Some(cipher) = &mut self.cipher else { return false };
        if let Path::Direct(destination) = path {
            context.node.output.append_transport_message(destination, cipher, plaintext);
        } else {
            let size = get_datagram_size(plaintext.len());
            context.shared.write_datagram(context.node, path, size, |datagram| {
                cipher.write_encrypted(plaintext, datagram)
            });
        }
        true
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
