//! The sessions with one peer, and the path that they use.
//!
//! A renewal, a key change and the recovery from a restart all work alike: a new session is set up
//! beside the old one, takes over once it is confirmed, and lets the old one drain
//! (`journal/key-overlap.md`).

mod fencing;
mod handshake;
mod key_choice;
mod lateness;
pub(crate) mod message;
mod path_mtu;
mod reachability;
mod receive;
mod refresh;
mod retries;
mod schedule;
mod session;
mod snapshot;

use std::time::{Duration, Instant};

use ceview_model::{Generation, Keys, Peer};
use ceview_wireguard::{SessionIndex, get_datagram_size};

pub(crate) use fencing::LearnedFences;
pub(crate) use key_choice::get_replaced_key;
use message::{Announcement, TunnelMessage};
use path_mtu::{PathMtu, SAFE_DATAGRAM_SIZE};
use reachability::Reachability;
pub(crate) use receive::{Plaintext, TransportPayload};
pub(crate) use refresh::{ChangeCounts, LocalChange};
use schedule::Schedule;
use session::{Session, State};
pub(crate) use snapshot::TunnelSnapshot;

use crate::local_keys::StaticKeys;
use crate::path::Path;
use crate::shared_state::SharedState;
use crate::time::Deadline;
use crate::{Context, PeerStatus};

/// A tunnel that carried or was offered an IP packet within this time keeps a session up.
const ACTIVITY_TIMEOUT: Duration = Duration::from_secs(10);

/// Retransmissions that traffic waits for are never further apart, which keeps the gap after a
/// network fault under the 2 s of P3.
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(1);
const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(100);
const DEFAULT_ROUND_TRIP_TIME: Duration = Duration::from_millis(50);

pub(crate) struct TunnelContext<'a, 'b> {
    pub node: &'a mut Context<'b>,
    pub shared: &'a mut SharedState,
    pub peer: &'b Peer,
}

/// Why the peer exchanges no packets with the local process.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Refusal {
    /// The peer's claim that the local node is cut off holds until the local view reaches this epoch
    /// and generation. A peer whose key is retired meanwhile could not repeat it.
    CutOff { epoch: u64, generation: Generation },
    /// The peer knows a later process of the local node. That holds until the local fencing token, or
    /// the keys of either end, change.
    Fenced,
}

#[derive(Default)]
pub(crate) struct Tunnel {
    sessions: Vec<Session>,
    /// Numbers the events of the sessions. See `Session::started_order`.
    event_count: u32,
    schedule: Schedule,
    reachability: Reachability,
    path_mtu: Option<Box<PathMtu>>,
    /// `None` until the peer's first announcement.
    accepts_fragments: Option<bool>,
    round_trip_time: Option<Duration>,
    /// The peer counts that each end last announced. Both ends compare the same two numbers.
    local_peer_count: u32,
    remote_peer_count: Option<u32>,
    last_packet_at: Option<Instant>,
    /// The first call of [`Self::reverse_handshake`] since a session was last confirmed.
    reversed_at: Option<Instant>,
    refusal: Option<Refusal>,
    /// Whether the peer has a fence, as of the last [`Self::apply_fence`].
    has_fence: bool,
    /// What [`Self::refresh`] has seen, and has yet to see.
    change_counts: ChangeCounts,
    has_new_remote_keys: bool,
    endpoints_version: Option<u64>,
    /// Something happened that can bring the result of [`Self::poll`] forward.
    needs_poll: bool,
}

impl Tunnel {
    /// Returns whether dropping the tunnel would lose nothing.
    pub fn is_unused(&self, now: Instant) -> bool {
        self.sessions.is_empty()
            && !self.schedule.is_queued()
            && !self.is_active(now)
            && self.refusal.is_none()
    }

    pub fn needs_poll(&self) -> bool {
        self.needs_poll
    }

    pub fn can_send(&self, now: Instant) -> bool {
        self.find_sending_index(now).is_some() && self.get_path().is_some()
    }

    pub fn is_refused(&self, context: &Context<'_>) -> bool {
        let head = context.view.head;
        self.refusal.is_some_and(|refusal| match refusal {
            Refusal::CutOff { epoch, generation } => {
                (head.epoch, head.generation) < (epoch, generation)
            }
            Refusal::Fenced => true,
        })
    }

    pub fn get_path(&self) -> Option<Path> {
        self.reachability.path
    }

    pub fn has_live_session(&self, predicate: impl Fn(StaticKeys) -> bool) -> bool {
        self.sessions.iter().any(|session| session.is_live() && predicate(session.keys))
    }

    /// Returns whether a session delays the confirmation of the switch that `peer_keys` shows (R12).
    /// That includes an answered fallback, because its initiator may have confirmed already.
    pub fn uses_old_remote_key(&self, peer_keys: &Keys) -> bool {
        self.sessions.iter().any(|session| match session.state {
            State::Responded { tag, .. } => tag.may_be_superseded(session.keys.remote, peer_keys),
            _ => session.is_live() && Some(session.keys.remote) == get_replaced_key(peer_keys),
        })
    }

    pub fn get_status(&self, now: Instant, flow_count: usize) -> Option<PeerStatus> {
        let (session, path) = (&self.sessions[self.find_sending_index(now)?], self.get_path()?);
        Some(PeerStatus {
            local_key: session.keys.local,
            remote_key: session.keys.remote,
            session_age: now.saturating_duration_since(session.created_at),
            endpoint: path.get_next_hop(),
            is_relayed: path.is_relayed(),
            round_trip_time: self.round_trip_time,
            flow_count,
        })
    }

    /// Sends an IP packet. Returns false if it has to wait for a session.
    pub fn send_packet(&mut self, context: &mut TunnelContext<'_, '_>, packet: &[u8]) -> bool {
        let now = context.node.now;
        self.refresh(context);
        self.record_activity(now);
        self.needs_poll |= self.reachability.record_offered_packet(now);
        let (Some(index), Some(path)) = (self.find_sending_index(now), self.get_path()) else {
            self.needs_poll = true;
            return false;
        };
        let min_probe_interval = self.get_min_probe_interval(context);
        self.needs_poll |= self.reachability.record_send(context, min_probe_interval);
        let paths = self.reachability.list_packet_paths(context);
        let size = get_datagram_size(packet.len());
        let max_size = match self.accepts_fragments {
            _ if size <= SAFE_DATAGRAM_SIZE => size,
            Some(false) => size,
            Some(true) if paths.is_none() => self.select_datagram_size(context, index, path),
            Some(true) | None => SAFE_DATAGRAM_SIZE,
        };
        if path.is_relayed() || paths.is_some() {
            context.shared.relays.flow_label = context.shared.compute_flow_label(packet, now);
        }
        let is_sent = match paths.as_deref() {
            None if size <= max_size => self.sessions[index].send_plaintext(context, path, packet),
            paths => self.send_copies(context, (index, paths.unwrap_or(&[path])), packet, max_size),
        };
        context.shared.relays.flow_label = 0;
        is_sent
    }

    /// Makes the peer send a message through the tunnel, after a handshake if there is no session.
    pub fn request_answer(&mut self, now: Instant) {
        self.record_activity(now);
        if self.can_send(now) {
            self.reachability.start_probe(now);
        }
        self.needs_poll = true;
    }

    /// Sends `packet` on each of `paths`, in fragments if it exceeds `max_size`.
    fn send_copies(
        &mut self,
        context: &mut TunnelContext<'_, '_>,
        (index, paths): (usize, &[Path]),
        packet: &[u8],
        max_size: usize,
    ) -> bool {
        let (session, size) = (&mut self.sessions[index], get_datagram_size(packet.len()));
        // The receiver's replay window discards all but the first copy.
        let mut datagram = vec![0; size];
        let Some(cipher) = &mut session.cipher else { return false };
        cipher.write_encrypted(packet, &mut datagram);
        for &path in paths {
            if size > max_size {
                context.shared.send_fragments(context.node, path, &datagram, max_size);
            }
            if size <= max_size || self.accepts_fragments.is_none() {
                context.shared.send_datagram(context.node, path, &datagram);
                context.node.output.end_transmit();
            }
        }
        true
    }

    /// Removes invalid sessions, sends what is due, and records the next timer in `deadline`.
    pub fn poll(&mut self, context: &mut TunnelContext<'_, '_>, deadline: &mut Deadline) {
        self.refresh(context);
        self.remove_sessions(context.shared, |session| deadline.has_passed(session.get_expiry()));
        self.poll_reachability(context, deadline);
        self.poll_schedule(context, deadline, false);
        if self.sessions.is_empty() {
            deadline.record(self.get_activity_end().filter(|&end| end > deadline.now));
        }
        if !self.is_refused(context.node) {
            self.refusal = None;
        }
        self.needs_poll = false;
    }

    /// The caller then polls the tunnel, which removes the sessions that have expired.
    pub fn age_sessions(&mut self, duration: Duration) {
        let duration = duration.min(session::REJECT_AFTER_TIME);
        self.sessions.iter_mut().for_each(|session| session.created_at -= duration);
    }

    /// Removes every session, and starts no handshake until the next packet.
    pub fn close(&mut self, shared: &mut SharedState) {
        self.remove_sessions(shared, |_| true);
        self.last_packet_at = None;
        self.schedule.cancel_reconnect();
    }

    /// Tells the peer that it is cut off, and closes the tunnel (R18).
    pub fn close_with_notice(&mut self, context: &mut TunnelContext<'_, '_>) {
        let head = context.node.view.head;
        let notice = TunnelMessage::CutOff { epoch: head.epoch, generation: head.generation };
        self.send_message(context, notice);
        self.close(context.shared);
    }

    /// Sends `plaintext` once to a peer that has left the view, if the tunnel has a session.
    pub fn send_last_message(&mut self, context: &mut TunnelContext<'_, '_>, plaintext: &[u8]) {
        if let Some((index, path)) = self.find_sending_index(context.node.now).zip(self.get_path())
        {
            self.sessions[index].send_plaintext(context, path, plaintext);
        }
    }

    /// Returns the session for outgoing packets: one that the peer has not lost, if possible a
    /// confirmed one, and of those the newest.
    fn find_sending_index(&self, now: Instant) -> Option<usize> {
        let usable = self
            .sessions
            .iter()
            .enumerate()
            .filter(|(_, session)| session.can_send(now) && self.is_identified(session));
        let best = usable.max_by_key(|(_, session)| {
            (!session.is_suspect, session.is_confirmed(), session.keyed_order)
        });
        best.map(|(index, _)| index)
    }

    fn find_index(&self, local_index: SessionIndex) -> Option<usize> {
        self.sessions.iter().position(|session| session.local_index == local_index)
    }

    fn remove_sessions(
        &mut self,
        shared: &mut SharedState,
        mut predicate: impl FnMut(&Session) -> bool,
    ) {
        let removed = self.sessions.extract_if(.., |session| predicate(session));
        removed.for_each(|session| session.destroy(shared));
        self.sessions.shrink_to_fit();
    }

    fn send_message(&mut self, context: &mut TunnelContext<'_, '_>, message: TunnelMessage) {
        if let Some((index, path)) = self.find_sending_index(context.node.now).zip(self.get_path())
        {
            self.sessions[index].send_message(context, path, message);
        }
    }

    /// Sends a message that needs no answer, on the current session and path.
    fn send_pong(&mut self, context: &mut TunnelContext<'_, '_>) {
        let pong = TunnelMessage::Pong(self.create_announcement(context));
        self.send_message(context, pong);
    }

    /// Returns the announcement for a message that is about to be sent.
    fn create_announcement(&mut self, context: &TunnelContext<'_, '_>) -> Announcement {
        self.local_peer_count = context.node.view.peers.len() as u32;
        let fencing_token = context.shared.fencing_token;
        Announcement { peer_count: self.local_peer_count, accepts_fragments: true, fencing_token }
    }

    fn record_announcement(&mut self, announcement: Announcement) {
        self.remote_peer_count = Some(announcement.peer_count);
        self.accepts_fragments = Some(announcement.accepts_fragments);
    }

    fn count_event(&mut self) -> u32 {
        self.event_count += 1;
        self.event_count
    }

    fn record_activity(&mut self, now: Instant) {
        if !self.is_active(now) {
            self.schedule.end_idle_backoff(now);
            self.needs_poll = true;
        }
        self.last_packet_at = Some(now);
    }

    fn get_activity_end(&self) -> Option<Instant> {
        self.last_packet_at.map(|last_packet_at| last_packet_at + ACTIVITY_TIMEOUT)
    }

    fn is_active(&self, now: Instant) -> bool {
        self.get_activity_end().is_some_and(|end| now < end)
    }

    fn get_handshake_retry_interval(&self, context: &TunnelContext<'_, '_>) -> Duration {
        (self.get_retry_interval() + 3 * context.shared.scheduling_delay).min(MAX_RETRY_INTERVAL)
    }

    /// Returns the time before the first retransmission of a message.
    fn get_retry_interval(&self) -> Duration {
        let round_trip_time = self.round_trip_time.unwrap_or(DEFAULT_ROUND_TRIP_TIME);
        (MIN_RETRY_INTERVAL + 2 * round_trip_time).min(MAX_RETRY_INTERVAL)
    }
}
