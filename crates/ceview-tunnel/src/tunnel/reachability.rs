//! Finds a working path to a peer, and notices when it stops working (`journal/nat-traversal.md`).
//!
//! Every message here is triggered by traffic, so an idle tunnel sends nothing.

use std::time::{Duration, Instant};

use ceview_model::Peer;
use smallvec::SmallVec;

use super::message::TunnelMessage;
use super::session::State;
use super::{MAX_RETRY_INTERVAL, Tunnel, TunnelContext};
use crate::time::{Backoff, Deadline};
use crate::transport::{Path, get_relay_path};

/// A packet that is sent after this much unanswered traffic starts a probe of all paths.
const UNANSWERED_TIMEOUT: Duration = Duration::from_millis(500);

/// If either end has many peers, unanswered traffic more likely means overload than a lost path.
/// Probes are then this much further apart for each peer, which bounds their total rate.
const PROBE_INTERVAL_PER_PEER: Duration = Duration::from_micros(500);
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(4);

/// After this much probing the tunnel tries a new handshake, and then it drops its sessions. An
/// overloaded peer must not be sent handshakes, and a restarted one says so by itself.
const SUSPECT_TIMEOUT: Duration = Duration::from_secs(10);
const PROBE_TIMEOUT: Duration = Duration::from_secs(20);

/// A relayed message does not replace a direct path that worked this recently.
const DIRECT_PREFERENCE_TIME: Duration = Duration::from_millis(400);

/// A NAT may have dropped the mapping of a direct path that has been silent for this long.
const MAPPING_LIFETIME: Duration = Duration::from_secs(20);

const MAX_HOLE_PUNCH_INTERVAL: Duration = Duration::from_secs(60);

/// Inbound packets that are at most this far apart form a stream.
const MAX_STREAM_INTERVAL: Duration = Duration::from_millis(1100);

#[derive(Default)]
pub(super) struct Reachability {
    /// Where the newest authentic message came from.
    pub path: Option<Path>,
    path_heard_at: Option<Instant>,
    unanswered_since: Option<Instant>,
    probe: Option<Probe>,
    hole_punches: Backoff,
    last_inbound_packet_at: Option<Instant>,
    /// When an inbound stream counts as stalled, which can mean that the local NAT has rebound.
    stream_stalls_at: Option<Instant>,
}

pub(super) struct Arrival {
    pub path: Path,
    /// False for a reordered message, which must not move the tunnel back to an earlier address.
    pub is_newest: bool,
    /// A ping can arrive on a path that works in one direction only. Any other message shows that
    /// the peer has received on that path.
    pub is_ping: bool,
}

struct Probe {
    started_at: Instant,
    pings: Backoff,
}

impl Reachability {
    /// Returns whether the tunnel needs a poll.
    pub fn record_send(&mut self, now: Instant, min_probe_interval: Duration) -> bool {
        let timeout = UNANSWERED_TIMEOUT.max(min_probe_interval);
        let unanswered_since = *self.unanswered_since.get_or_insert(now);
        let is_probe_due = self.probe.is_none() && now >= unanswered_since + timeout;
        if is_probe_due {
            self.start_probe(now);
        }
        is_probe_due
    }

    /// Records an authentic message. Returns whether the tunnel has entered or left a relay.
    pub fn record_receive(&mut self, arrival: Arrival, now: Instant) -> bool {
        let Arrival { path, is_newest, is_ping } = arrival;
        (self.unanswered_since, self.probe) = (None, None);
        let is_adopted = match (self.path, path) {
            (None, _) => true,
            (Some(Path::Relayed { .. }), Path::Direct(_)) => !is_ping,
            (Some(Path::Direct(_)), Path::Relayed { .. }) => {
                self.path_heard_at.is_none_or(|at| now >= at + DIRECT_PREFERENCE_TIME)
            }
            (Some(current), _) => is_newest || current == path,
        };
        if !is_adopted {
            return false;
        }
        self.path_heard_at = Some(now);
        let was_relayed = self.path.replace(path).is_some_and(Path::is_relayed);
        if was_relayed && !path.is_relayed() {
            self.hole_punches = Backoff::default();
        }
        path.is_relayed() != was_relayed
    }

    /// Records an inbound IP packet on a node behind NAT. Returns whether the tunnel needs a poll.
    pub fn watch_stream(&mut self, now: Instant) -> bool {
        let interval = self.last_inbound_packet_at.replace(now).map(|previous| now - previous);
        let interval = interval.filter(|&interval| interval <= MAX_STREAM_INTERVAL);
        let stalls_at = interval.map(|interval| now + UNANSWERED_TIMEOUT.max(interval * 3 / 2));
        let previous = std::mem::replace(&mut self.stream_stalls_at, stalls_at);
        stalls_at.is_some_and(|at| previous.is_none_or(|previous| at < previous))
    }

    pub fn start_probe(&mut self, now: Instant) {
        self.probe.get_or_insert(Probe { started_at: now, pings: Backoff::default() });
    }

    /// Returns the peer's relay while the direct path may have lost its NAT mapping.
    pub fn get_backup_path(&self, peer: &Peer, now: Instant) -> Option<Path> {
        get_relay_path(peer).filter(|&relay_path| {
            self.path != Some(relay_path)
                && self.path_heard_at.is_some_and(|at| now >= at + MAPPING_LIFETIME)
        })
    }

    /// Lists the current path, and unless `is_path_trusted` every other that the peer has.
    pub fn list_paths(&self, peer: &Peer, is_path_trusted: bool) -> SmallVec<[Path; 4]> {
        let mut paths: SmallVec<_> = self.path.into_iter().collect();
        if !is_path_trusted || paths.is_empty() {
            let direct = peer.endpoints.direct.iter().copied().map(Path::Direct);
            paths
                .extend(direct.chain(get_relay_path(peer)).filter(|&path| Some(path) != self.path));
        }
        paths
    }
}

impl Tunnel {
    /// Tries all paths again, because an address of either end has changed.
    pub fn handle_path_change(&mut self, now: Instant) {
        self.schedule.expedite();
        self.reachability.hole_punches = Backoff::default();
        if self.is_active(now) {
            self.reachability.probe = None;
            self.reachability.start_probe(now);
        }
    }

    pub(super) fn poll_reachability(
        &mut self,
        context: &mut TunnelContext<'_, '_>,
        deadline: &mut Deadline,
    ) {
        self.poll_confirmations(context, deadline);
        self.poll_probe(context, deadline);
        self.poll_hole_punch(context, deadline);
        if self.reachability.stream_stalls_at.take_if(|at| deadline.has_passed(*at)).is_some() {
            // Only an outbound datagram can show the peer and the relay a new public address.
            self.send_pong(context);
            context.transport.relays.expedite_keepalive();
        }
    }

    pub(super) fn get_min_probe_interval(&self, context: &TunnelContext<'_, '_>) -> Duration {
        // Between two NATs only a probe finds the relay. Otherwise packets repair the path.
        if context.transport.relays.is_behind_nat() && context.peer.endpoints.relay.is_some() {
            return Duration::ZERO;
        }
        let peer_count = self.local_peer_count.max(self.remote_peer_count.unwrap_or(0));
        (PROBE_INTERVAL_PER_PEER * peer_count).min(MAX_PROBE_INTERVAL)
    }

    fn poll_confirmations(&mut self, context: &mut TunnelContext<'_, '_>, deadline: &mut Deadline) {
        let first_interval = self.get_retry_interval();
        for index in 0..self.sessions.len() {
            if let State::Keyed { pings } = &mut self.sessions[index].state
                && let Some(round) = pings.take_round(deadline, first_interval, MAX_RETRY_INTERVAL)
            {
                let paths = self.reachability.list_paths(context.peer, round == 0);
                self.send_pings(context, index, paths);
            }
        }
    }

    fn poll_probe(&mut self, context: &mut TunnelContext<'_, '_>, deadline: &mut Deadline) {
        let min_interval = self.get_min_probe_interval(context);
        let first_interval = self.get_retry_interval().max(min_interval);
        let max_interval = MAX_RETRY_INTERVAL.max(min_interval);
        let index = self.find_sending_index(deadline.now);
        let Some(probe) = &mut self.reachability.probe else { return };
        let is_expired = deadline.has_passed(probe.started_at + PROBE_TIMEOUT);
        let Some(index) = index.filter(|_| !is_expired) else {
            (self.reachability.probe, self.reachability.unanswered_since) = (None, None);
            return self.remove_sessions(context.transport, |old| is_expired && old.is_live());
        };
        if deadline.has_passed(probe.started_at + SUSPECT_TIMEOUT) {
            self.sessions.iter_mut().for_each(|session| session.is_suspect |= session.is_live());
        }
        if probe.pings.take_round(deadline, first_interval, max_interval).is_some() {
            let paths = self.reachability.list_paths(context.peer, false);
            self.send_pings(context, index, paths);
            context.transport.relays.expedite_keepalive();
        }
    }

    /// Pings the peer's direct addresses while traffic is relayed. The peer does the same, and each
    /// end's pings open its own NAT for those of the other.
    fn poll_hole_punch(&mut self, context: &mut TunnelContext<'_, '_>, deadline: &mut Deadline) {
        let first_interval = self.get_retry_interval();
        if self.get_path().is_some_and(Path::is_relayed)
            && self.is_active(deadline.now)
            && let Some(index) = self.find_sending_index(deadline.now)
            && let punches = &mut self.reachability.hole_punches
            && punches.take_round(deadline, first_interval, MAX_HOLE_PUNCH_INTERVAL).is_some()
        {
            let paths = context.peer.endpoints.direct.iter().copied().map(Path::Direct);
            self.send_pings(context, index, paths);
        }
    }

    fn send_pings(
        &mut self,
        context: &mut TunnelContext<'_, '_>,
        index: usize,
        paths: impl IntoIterator<Item = Path>,
    ) {
        let ping = TunnelMessage::Ping { peer_count: self.announce_peer_count(context) };
        for path in paths {
            self.sessions[index].send_message(context, path, ping);
        }
    }
}
