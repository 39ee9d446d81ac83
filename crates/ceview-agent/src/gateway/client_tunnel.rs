//! The WireGuard sessions with one stock client, and their timers. It does no I/O.

pub(super) mod snapshot;

use std::net::{IpAddr, SocketAddr, SocketAddrV4};
use std::time::{Duration, Instant};

use ceview_model::{ClientConfig, ClientConfigs, WireguardKey};
use ceview_wireguard::{
    Cipher, Initiator, Responder, Response, SessionIndex, Timestamp, TransportHeader,
    get_datagram_size,
};
use serde::{Deserialize, Serialize};

use super::frames::MacAddress;

const REKEY_AFTER_TIME: Duration = Duration::from_secs(120);
const REJECT_AFTER_TIME: Duration = Duration::from_secs(180);
const REKEY_ATTEMPT_TIME: Duration = Duration::from_secs(90);
pub(super) const REKEY_TIMEOUT: Duration = Duration::from_secs(5);
const KEEPALIVE_TIMEOUT: Duration = Duration::from_secs(10);
/// The first retries come sooner than the specification's, because a takeover has 2 s.
const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// The initiations of an attempt's first 4 s.
pub(super) const MAX_INITIATOR_COUNT: usize = 10;
const MAX_EQUAL_TIMESTAMP_COUNT: usize = 8;
const MAX_QUEUED_PACKET_COUNT: usize = 16;
const UNKNOWN_SESSION_DELAY: Duration = Duration::from_secs(1);
const QUEUE_TIMEOUT: Duration = Duration::from_secs(1);

/// Where a client's datagrams come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum ClientPath {
    /// To the kernel socket of `--wireguard-endpoint`.
    Socket(SocketAddr),
    /// To the router address, through the LAN host with this MAC address.
    Lan(MacAddress, SocketAddrV4),
    /// To the kernel socket, at this address of the machine. A client's firewall admits no other source.
    SocketAt(SocketAddr, IpAddr),
}

impl ClientPath {
    pub fn get_address(self) -> SocketAddr {
        match self {
            Self::Socket(address) | Self::SocketAt(address, _) => address,
            Self::Lan(_, address) => address.into(),
        }
    }

    /// Returns the path for another gateway, which lacks this machine's addresses.
    pub fn without_local_address(self) -> Self {
        match self {
            Self::SocketAt(address, _) => Self::Socket(address),
            Self::Socket(_) | Self::Lan(..) => self,
        }
    }
}

struct Session {
    cipher: Cipher,
    local_index: SessionIndex,
    key: WireguardKey,
    created_at: Instant,
    is_initiator: bool,
}

/// The gateway's attempts to open a session.
struct Attempt {
    started_at: Instant,
    retry_at: Instant,
    count: u32,
    /// When the last initiation was due.
    sent_at: Instant,
    /// Exceeds the round trip, once a response has arrived after a retry.
    min_interval: Duration,
    /// The unanswered initiations with their `sent_at`, oldest first.
    initiators: Vec<(Initiator, Instant)>,
}

#[derive(Default)]
pub(super) struct ClientTunnel {
    configs: ClientConfigs,
    /// The key that this gateway has seen replace another, until an assignment says so too.
    confirmed_key: Option<WireguardKey>,
    /// The client's packets since that handshake, while a takeover or a restart could forget it. No
    /// packet passes in either direction meanwhile.
    held_packets: Option<Vec<Vec<u8>>>,
    pub path: Option<ClientPath>,
    pub received_at: Option<Instant>,
    /// The one in use, its predecessor, and one on which the client has yet to send.
    sessions: [Option<Session>; 3],
    /// The initiations that have the newest timestamp of each key, with their ephemeral keys.
    newest_initiations: Vec<(WireguardKey, Timestamp, [u8; 32])>,
    attempt: Option<Attempt>,
    queue: Vec<(Instant, Vec<u8>)>,
    keepalive_at: Option<Instant>,
    unanswered_since: Option<Instant>,
}

const CURRENT: usize = 0;
const PREVIOUS: usize = 1;
const UNCONFIRMED: usize = 2;

impl ClientTunnel {
    /// `path` and `confirmed_key` are what the previous gateway knew of the client.
    pub fn new(path: Option<ClientPath>, confirmed_key: Option<WireguardKey>) -> Self {
        Self { path, confirmed_key, ..Self::default() }
    }

    pub fn set_configs(&mut self, configs: ClientConfigs) {
        self.configs = configs;
        for key in [self.configs.used_key, self.confirmed_key.take()].into_iter().flatten() {
            self.confirm_key(key);
        }
        self.close_invalid_sessions();
    }

    pub fn get_configs(&self) -> &ClientConfigs {
        &self.configs
    }

    pub fn get_confirmed_key(&self) -> Option<WireguardKey> {
        self.confirmed_key
    }

    /// Retires the current key and returns `true`, if `key` is one of its successors.
    fn confirm_key(&mut self, key: WireguardKey) -> bool {
        if self.configs.promote_successor(key).is_none() {
            return false;
        }
        self.confirmed_key = Some(key);
        self.close_invalid_sessions();
        true
    }

    /// Takes the decrypted `packets` and returns `true`, if they must wait for [`Self::release_packets`].
    pub fn hold_packets(&mut self, packets: &[Vec<u8>]) -> bool {
        let Some(held) = &mut self.held_packets else { return false };
        held.extend(packets.iter().take(MAX_QUEUED_PACKET_COUNT - held.len()).cloned());
        true
    }

    /// Ends the hold and returns its packets, once a controller has recorded the new key's handshake
    /// or `is_durable` holds for that key.
    pub fn release_packets(
        &mut self,
        is_durable: impl FnOnce(WireguardKey) -> bool,
    ) -> Option<Vec<Vec<u8>>> {
        let held = self.held_packets.take_if(|_| self.confirmed_key.is_none_or(is_durable))?;
        Some(if self.sessions[CURRENT].is_some() { held } else { Vec::new() })
    }

    fn close_invalid_sessions(&mut self) {
        let is_valid = |key| self.configs.iter().any(|config| config.key == key);
        self.sessions.iter_mut().for_each(|it| _ = it.take_if(|session| !is_valid(session.key)));
        self.newest_initiations.retain(|&(key, ..)| is_valid(key));
    }

    pub fn has_index(&self, index: SessionIndex) -> bool {
        self.sessions.iter().flatten().any(|session| session.local_index == index)
            || self.find_initiator(index).is_some()
    }

    pub fn find_initiator(&self, index: SessionIndex) -> Option<&Initiator> {
        let mut initiators = self.attempt.as_ref()?.initiators.iter().map(|it| &it.0);
        initiators.find(|initiator| initiator.get_initiation().sender_index == index)
    }

    /// The caller has checked that the initiation was for the gateway key of the sender's file. It can
    /// be a replay from before this process, so only a packet on its session has any other effect.
    pub fn accept_initiation(
        &mut self,
        responder: Responder,
        local_index: SessionIndex,
        now: Instant,
    ) -> Option<Response> {
        let (key, timestamp) = (responder.remote_key, responder.timestamp);
        self.configs.iter().find(|config| config.key == key)?;
        // Clients round their timestamps down to 2^24 ns, and can send twice in that time while they load
        // a file. They would repeat a refused initiation only after `REKEY_TIMEOUT`.
        let (newest, ephemeral_key) =
            (&mut self.newest_initiations, responder.remote_ephemeral_key);
        newest.retain(|it| it.0 != key || it.1 >= timestamp);
        if newest.iter().any(|it| it.0 == key && (it.1 > timestamp || it.2 == ephemeral_key))
            || newest.iter().filter(|it| it.0 == key).count() >= MAX_EQUAL_TIMESTAMP_COUNT
        {
            return None;
        }
        newest.push((key, timestamp, ephemeral_key));
        let (response, cipher) = responder.into_session(local_index);
        let session = Session { cipher, local_index, key, created_at: now, is_initiator: false };
        self.sessions[UNCONFIRMED] = Some(session);
        Some(response)
    }

    /// Starts the session that `initiator` has opened. A client replaces an unused session at its next
    /// initiation, so the attempt continues if a later one is unanswered.
    pub fn accept_response(&mut self, initiator: &Initiator, cipher: Cipher, now: Instant) {
        let (local_index, (_, key)) =
            (initiator.get_initiation().sender_index, initiator.get_static_keys());
        let is_answered = |it: &(Initiator, _)| it.0.get_initiation().sender_index == local_index;
        let index = self.attempt.as_ref().and_then(|it| it.initiators.iter().position(is_answered));
        let Some(index) = index.filter(|_| self.configs.iter().any(|it| it.key == key)) else {
            return;
        };
        let Some(mut attempt) = self.attempt.take() else { return };
        self.use_session(Session { cipher, local_index, key, created_at: now, is_initiator: true });
        // The client sends nothing on the session until it has received on it.
        (self.keepalive_at, self.received_at) = (Some(now), Some(now));
        attempt.min_interval = 2 * (now - attempt.initiators[index].1);
        attempt.retry_at = attempt.retry_at.max(attempt.sent_at + attempt.min_interval);
        attempt.initiators.drain(..=index);
        attempt.initiators.retain(|it| it.0.get_static_keys().1 == key);
        self.attempt = Some(attempt).filter(|it| !it.initiators.is_empty());
    }

    fn use_session(&mut self, session: Session) {
        let key = session.key;
        self.sessions[PREVIOUS] = self.sessions[CURRENT].replace(session);
        (self.attempt, self.unanswered_since) = (None, None);
        if self.confirm_key(key) {
            self.held_packets = Some(Vec::new());
        }
    }

    /// Decrypts `payload` in place, and returns the length of the padded packet at its start.
    pub fn decrypt_packet(
        &mut self,
        header: TransportHeader,
        payload: &mut [u8],
        path: ClientPath,
        now: Instant,
    ) -> Option<usize> {
        let index = self.sessions.iter().position(|session| {
            session.as_ref().is_some_and(|it| {
                it.local_index == header.receiver_index && now < it.created_at + REJECT_AFTER_TIME
            })
        })?;
        let cipher = &mut self.sessions[index].as_mut()?.cipher;
        let length = cipher.get_keys().decrypt_payload(header, payload)?.len();
        let is_newest = cipher.is_newest(header);
        cipher.accept_counter(header).then_some(())?;
        if let Some(session) = self.sessions[UNCONFIRMED].take_if(|_| index == UNCONFIRMED) {
            self.use_session(session);
        }
        if is_newest && index != PREVIOUS {
            self.path = Some(path);
        }
        (self.received_at, self.unanswered_since) = (Some(now), None);
        if length > 0 {
            self.keepalive_at.get_or_insert(now + KEEPALIVE_TIMEOUT);
        }
        Some(length)
    }

    /// Appends the datagram of `packet` to `datagrams`, or else keeps the packet until a handshake.
    pub fn encrypt_packet(&mut self, packet: &[u8], datagrams: &mut Vec<u8>, now: Instant) {
        let session = self.sessions[CURRENT].as_mut();
        let Some(session) = session.filter(|it| now < it.created_at + REJECT_AFTER_TIME) else {
            self.queue_packet(packet, now);
            return self.request_session(now);
        };
        if self.held_packets.is_some() && !packet.is_empty() {
            return self.queue_packet(packet, now);
        }
        let start = datagrams.len();
        datagrams.resize(start + get_datagram_size(packet.len()), 0);
        session.cipher.write_encrypted(packet, &mut datagrams[start..]);
        // A client renews the sessions that it has opened, unless it is idle.
        let margin = if session.is_initiator { Duration::ZERO } else { 9 * REKEY_TIMEOUT };
        if now >= session.created_at + REKEY_AFTER_TIME + margin {
            self.request_session(now);
        }
        self.keepalive_at = None;
        if !packet.is_empty() {
            self.unanswered_since.get_or_insert(now);
        }
    }

    fn queue_packet(&mut self, packet: &[u8], now: Instant) {
        if self.queue.len() < MAX_QUEUED_PACKET_COUNT && !packet.is_empty() {
            self.queue.push((now + QUEUE_TIMEOUT, packet.to_vec()));
        }
    }

    /// Takes the packets that are due: those that waited for a session, or else an empty keepalive.
    pub fn take_due_packets(&mut self, now: Instant) -> Vec<Vec<u8>> {
        self.queue.retain(|&(expires_at, _)| now < expires_at);
        self.sessions
            .iter_mut()
            .for_each(|it| _ = it.take_if(|it| now >= it.created_at + REJECT_AFTER_TIME));
        let is_keepalive_due = self.keepalive_at.take_if(|time| *time <= now).is_some();
        if self.sessions[CURRENT].is_none() {
            return Vec::new();
        }
        let due_count = if self.held_packets.is_some() { 0 } else { self.queue.len() };
        let keepalive = (is_keepalive_due && due_count == 0).then(Vec::new);
        self.queue.drain(..due_count).map(|(_, packet)| packet).chain(keepalive).collect()
    }

    /// A client notices a lost session only after 15 s, so a gateway that starts has to open one.
    pub fn request_session(&mut self, now: Instant) {
        self.attempt.get_or_insert(Attempt {
            started_at: now,
            retry_at: now,
            count: 0,
            sent_at: now,
            min_interval: Duration::ZERO,
            initiators: Vec::new(),
        });
    }

    /// Follows a datagram from [`Self::path`] on a session that this gateway lacks, such as one that a
    /// former gateway has opened. Anyone can forge that, so it counts only while the client is silent.
    pub fn handle_unknown_session(&mut self, now: Instant) {
        if self.received_at.is_none_or(|time| now >= time + UNKNOWN_SESSION_DELAY) {
            self.request_session(now);
        }
    }

    /// Follows such a datagram that has come through another LAN host than [`Self::path`] names.
    pub fn follow_next_hop(&mut self, path: ClientPath, now: Instant) {
        if let (Some(ClientPath::Lan(known_mac, _)), ClientPath::Lan(mac, _)) = (self.path, path)
            && known_mac != mac
            && self.received_at.is_none_or(|time| now >= time + UNKNOWN_SESSION_DELAY)
        {
            (self.path, self.attempt) = (Some(path), None);
        }
    }

    /// Returns the file for which an initiation is due. The caller answers with [`Self::add_initiator`].
    pub fn poll_initiation(&mut self, now: Instant) -> Option<ClientConfig> {
        let is_overdue = |time: &mut Instant| now >= *time + KEEPALIVE_TIMEOUT + REKEY_TIMEOUT;
        if self.unanswered_since.take_if(is_overdue).is_some() {
            self.request_session(now);
        }
        self.attempt.take_if(|it| self.path.is_none() || now >= it.started_at + REKEY_ATTEMPT_TIME);
        let attempt = self.attempt.as_mut().filter(|it| now >= it.retry_at)?;
        let interval = MIN_RETRY_INTERVAL * (1 << (attempt.count / 4).min(5));
        attempt.retry_at = now + interval.max(attempt.min_interval).min(REKEY_TIMEOUT);
        (attempt.sent_at, attempt.count) = (now, attempt.count + 1);
        // The client may have loaded its next file just as the last gateway failed.
        let mut configs = self.configs.iter();
        if attempt.count % 2 == 1 { configs.next() } else { configs.next_back() }.cloned()
    }

    pub fn add_initiator(&mut self, initiator: Initiator) {
        if let Some(Attempt { initiators, sent_at, .. }) = &mut self.attempt {
            if initiators.len() == MAX_INITIATOR_COUNT {
                initiators.remove(0);
            }
            initiators.push((initiator, *sent_at));
        }
    }
}

#[cfg(test)]
mod tests;
