//! Finds a working path to a peer, and notices when it stops working (`journal/nat-traversal.md`).
//!
//! Every message here is triggered by traffic, so an idle tunnel sends nothing.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use ceview_model::Peer;
use smallvec::SmallVec;

use super::message::TunnelMessage;
use super::retries::{MAX_IDLE_RETRY_INTERVAL, PERSISTENT_FAILURE_ROUND};
use super::session::{PathScope, State};
use super::{MAX_RETRY_INTERVAL, Tunnel, TunnelContext};
use crate::packet_queue::QUEUE_TIMEOUT;
use crate::path::Path;
use crate::relay::{RelayCheck, RelayCheckResult, RelayClient};
use crate::time::{Backoff, Deadline};

/// A packet that is sent after this much unanswered traffic starts a probe of all paths.
const UNANSWERED_TIMEOUT: Duration = Duration::from_millis(500);

/// A packet that follows the peer's last message this closely may be the end of an exchange.
const MAX_REPLY_DELAY: Duration = Duration::from_millis(100);

/// If either end has many peers, unanswered traffic more likely means overload than a lost path.
/// Probes are then this much further apart for each peer, which bounds their total rate. A failed
/// relay is found by asking the relay itself, which costs the peer nothing.
const PROBE_INTERVAL_PER_PEER: Duration = Duration::from_micros(500);
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(4);

/// After this much probing the tunnel tries a new handshake, and then it drops its sessions. An
/// overloaded peer must not be sent handshakes, and a restarted one says so by itself.
const SUSPECT_TIMEOUT: Duration = Duration::from_secs(10);
const PROBE_TIMEOUT: Duration = Duration::from_secs(20);

/// After this much silence from a peer, the node tests its own use of UDP; tries its own relay,
/// even for a directly reachable peer; and counts the peer as failing.
const ROUTE_CHECK_DELAY: Duration = Duration::from_millis(400);
const OWN_RELAY_DELAY: Duration = Duration::from_secs(2);
const FAILURE_DELAY: Duration = Duration::from_secs(5);
/// Replaces `OWN_RELAY_DELAY` when a working path fails, because P3 then limits the gap.
const LOST_PATH_RELAY_DELAY: Duration = Duration::from_millis(700);
/// After this much silence, the relays take turns in place of the node's own. A peer that publishes
/// no relay can be behind a NAT that it has not detected, where only the relay at its site reaches it.
const RELAY_ROTATION_DELAY: Duration = Duration::from_secs(3);

/// A peer that publishes no relay can have any controller, so this many retry rounds ask every relay
/// to have it test UDP. Each later round asks one.
const MAX_BROADCAST_ROUND_COUNT: u8 = 4;

/// A relayed message does not replace a direct path that worked this recently.
const DIRECT_PREFERENCE_TIME: Duration = Duration::from_millis(400);

/// A NAT may have dropped the mapping of a direct path that has been silent for this long.
const MAPPING_LIFETIME: Duration = Duration::from_secs(20);

const MAX_HOLE_PUNCH_INTERVAL: Duration = Duration::from_secs(60);

/// Inbound packets that are at most this far apart form a stream.
const MAX_STREAM_INTERVAL: Duration = Duration::from_millis(1100);

type Paths = SmallVec<[Path; 4]>;

#[derive(Default)]
pub(super) struct Reachability {
    /// Where the newest authentic message came from.
    pub path: Option<Path>,
    pub path_last_received_at: Option<Instant>,
    /// Like `path_last_received_at`, without pings and late messages. See [`Arrival::is_ping`].
    pub path_confirmed_at: Option<Instant>,
    unanswered_since: Option<Instant>,
    /// The newest packet since the peer's last message that was no reply to that message.
    last_request_at: Option<Instant>,
    /// The peer has answered a probe at once on the direct path, and has sent no packet since.
    is_traffic_one_way: bool,
    /// When a probe starts even without another packet.
    probes_at: Option<Instant>,
    probe: Option<Probe>,
    /// The last probe needed several rounds or another path, so the packets during it were probably lost.
    has_recovered: bool,
    /// When the relay is checked, because a packet is unanswered or an inbound stream has stalled.
    checks_relay_at: Option<Instant>,
    last_relayed_send_at: Option<Instant>,
    /// The relay explains the peer's silence, so the probe takes every relay without delay.
    has_relay_failed: bool,
    /// The retry rounds since the peer's silence reached `RELAY_ROTATION_DELAY`.
    relay_rotation_count: u8,
    /// The calls of [`Self::handle_silence`] since `unanswered_since`.
    silent_round_count: u8,
    /// The time of the first of those calls.
    first_silent_round_at: Option<Instant>,
    /// No relay has reported the peer's keepalive since the last of those calls.
    accepts_hint: bool,
    hole_punches: Backoff,
    last_inbound_packet_at: Option<Instant>,
    /// When an inbound stream counts as stalled, which can mean that the local NAT has rebound.
    stream_stalls_at: Option<Instant>,
}

pub(super) struct Arrival {
    pub path: Path,
    /// False for a reordered message, which must not move the tunnel back to an earlier address.
    pub is_newest: bool,
    /// See [`LatenessFilter`](super::lateness::LatenessFilter).
    pub is_late: bool,
    /// A ping, or a `StallNotice`, can arrive on a path that works in one direction only. Any other
    /// message shows that the peer has received on that path.
    pub is_ping: bool,
    /// A packet or a handshake response, and no message that only probes or maintains the tunnel.
    pub is_traffic: bool,
    pub is_fallback_notice: bool,
}

struct Probe {
    started_at: Instant,
    pings: Backoff,
    /// The next packet takes every path, so that it does not wait for a retransmission timer.
    is_copy_due: bool,
    /// No traffic has failed. The probe only finds out whether the sessions are worth keeping.
    is_background: bool,
}

impl Probe {
    fn new(now: Instant, is_background: bool) -> Self {
        Self { started_at: now, pings: Backoff::default(), is_copy_due: false, is_background }
    }
}

impl Reachability {
    /// Records an outbound packet. Returns whether that has made a ping due.
    pub fn record_offered_packet(&mut self, now: Instant) -> bool {
        if self.path_last_received_at.is_some_and(|at| now < at + MAX_REPLY_DELAY) {
            return false;
        }
        let was_waiting = self.is_traffic_waiting(now);
        self.last_request_at = Some(now);
        match &mut self.probe {
            Some(probe) if probe.is_background => *probe = Probe::new(now, false),
            Some(probe) if !was_waiting => probe.pings.end_long_delay(now, MAX_RETRY_INTERVAL),
            Some(_) | None => return false,
        }
        true
    }

    pub fn is_traffic_waiting(&self, now: Instant) -> bool {
        self.last_request_at.is_some_and(|at| now < at + QUEUE_TIMEOUT)
    }

    /// Returns whether unanswered traffic has started a probe.
    pub fn is_probing(&self) -> bool {
        self.probe.as_ref().is_some_and(|probe| !probe.is_background)
    }

    /// Returns whether the first round of a probe is unanswered.
    pub fn is_probe_unanswered(&self) -> bool {
        self.probe.as_ref().is_some_and(|probe| probe.pings.round > 1)
    }

    /// Returns whether several rounds of a probe are unanswered.
    pub fn is_peer_absent(&self) -> bool {
        self.probe.as_ref().is_some_and(|probe| probe.pings.round >= PERSISTENT_FAILURE_ROUND)
    }

    /// Returns whether the tunnel needs a poll.
    pub fn record_send(
        &mut self,
        context: &TunnelContext<'_, '_>,
        min_probe_interval: Duration,
    ) -> bool {
        let now = context.node.now;
        // A relay whose controller lags can refuse this node's new key and still deliver to it. The
        // peer then finds the relay healthy, so this end has to leave it even if it only replies.
        if let Some(Path::Relayed { relay, .. }) = self.path
            && let Some(previous_at) = self.last_relayed_send_at.replace(now)
            && !self.has_relay_failed
            && context.shared.relays.has_refused_key_since(relay, previous_at)
        {
            self.leave_relay(now);
            return true;
        }
        let timeout = UNANSWERED_TIMEOUT.max(min_probe_interval);
        let is_repeated = self.unanswered_since.is_some();
        let due_at = *self.unanswered_since.get_or_insert(now) + timeout;
        let is_request = self.path_last_received_at.is_some_and(|at| now >= at + MAX_REPLY_DELAY);
        let starts_check = is_request
            && self.checks_relay_at.is_none()
            && !(self.has_relay_failed || self.is_peer_absent())
            && self.find_required_relay(context).is_some();
        if starts_check {
            self.checks_relay_at = Some(now + UNANSWERED_TIMEOUT);
        }
        if self.probe.is_some() {
            return starts_check;
        }
        if now >= due_at {
            self.start_probe(now);
            return true;
        }
        // A repair cannot wait for TCP's backoff. That of a path to a peer behind NAT takes longer,
        // so it does not wait for the first retransmission either.
        let starts_timer = is_request
            && (is_repeated || context.peer.endpoints.relay.is_some())
            && self.probes_at.replace(due_at).is_none();
        starts_check || starts_timer
    }

    /// Returns the relay without which a packet may not reach the peer.
    fn find_required_relay(&self, context: &TunnelContext<'_, '_>) -> Option<SocketAddr> {
        let backup = (self.may_have_lost_mapping(context))
            .then(|| context.shared.relays.select_relay(context.peer));
        backup.flatten().or(self.path.filter(|path| path.is_relayed()).map(Path::get_next_hop))
    }

    /// Checks the relay if that is due, and leaves it if it has failed.
    fn poll_relay_check(&mut self, context: &mut TunnelContext<'_, '_>, deadline: &mut Deadline) {
        let Some((due_at, peer_last_received_at)) =
            self.checks_relay_at.zip(self.path_last_received_at)
        else {
            return;
        };
        if !deadline.has_passed(due_at) {
            return;
        }
        // A relay that was still up some time after a packet was due has forwarded it.
        let up_at = due_at - UNANSWERED_TIMEOUT / 2;
        let min_timeout = get_overload_interval(context) / 2;
        let check = RelayCheck { peer_last_received_at, up_at, min_timeout };
        let result = self
            .find_required_relay(context)
            .map(|relay| context.shared.relays.check_relay(context.node, relay, check, deadline));
        match result {
            Some(RelayCheckResult::Pending) => return,
            Some(RelayCheckResult::Passed) | None => {}
            Some(RelayCheckResult::Failed) => self.leave_relay(deadline.now),
        }
        self.checks_relay_at = None;
    }

    fn leave_relay(&mut self, now: Instant) {
        self.probe = Some(Probe { is_copy_due: true, ..Probe::new(now, false) });
        self.has_relay_failed = true;
    }

    /// Records an authentic message. Returns whether the tunnel has entered or left a relay.
    pub fn record_receive(&mut self, arrival: Arrival, now: Instant) -> bool {
        let Arrival { path, is_newest, is_late, is_ping, is_traffic, is_fallback_notice } = arrival;
        let was_probing = self.probe.is_some();
        // The peer's own search for a path must not restart this end's.
        if !(is_ping && !path.is_relayed() && self.is_traffic_waiting(now)) {
            self.record_answer(path);
        }
        self.is_traffic_one_way &= !is_traffic;
        let is_adopted = match (self.path, path) {
            (None, _) => true,
            (Some(Path::Relayed { .. }), Path::Direct(_)) => !is_ping,
            (Some(Path::Direct(_)), Path::Relayed { .. }) if is_fallback_notice => !is_late,
            (Some(Path::Direct(_)), Path::Relayed { .. }) => {
                // The relayed copy of a probe can arrive long after the direct one was answered.
                (is_traffic || was_probing)
                    && self.path_confirmed_at.is_none_or(|at| now >= at + DIRECT_PREFERENCE_TIME)
            }
            (Some(current), _) => is_newest || current == path,
        };
        if !is_adopted {
            return false;
        }
        self.path_last_received_at = Some(now);
        if !is_ping && !is_late {
            self.path_confirmed_at = Some(now);
        }
        let was_relayed = self.path.replace(path).is_some_and(Path::is_relayed);
        if was_relayed && !path.is_relayed() {
            self.hole_punches = Backoff::default();
        }
        path.is_relayed() != was_relayed
    }

    /// Ends the probe and every wait for the peer.
    fn record_answer(&mut self, path: Path) {
        (self.unanswered_since, self.last_request_at, self.probes_at) = (None, None, None);
        let has_relay_failed = std::mem::take(&mut self.has_relay_failed);
        (self.checks_relay_at, self.relay_rotation_count, self.silent_round_count) = (None, 0, 0);
        if let Some(probe) = self.probe.take().filter(|probe| !probe.is_background) {
            self.is_traffic_one_way =
                probe.pings.round <= 1 && self.path == Some(path) && !has_relay_failed;
            self.has_recovered = !self.is_traffic_one_way;
        }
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
        self.probe.take_if(|probe| probe.is_background);
        self.probe.get_or_insert(Probe::new(now, false));
    }

    pub fn start_background_probe(&mut self, now: Instant) {
        self.probe.get_or_insert(Probe::new(now, true));
    }

    /// Returns the paths for a message that no traffic waits for. Failing traffic has its own probes.
    pub fn select_background_scope(&self, context: &TunnelContext<'_, '_>) -> PathScope {
        if self.may_have_lost_mapping(context) { PathScope::Published } else { PathScope::Current }
    }

    /// Returns whether the current path may cross a NAT that has dropped its mapping.
    fn may_have_lost_mapping(&self, context: &TunnelContext<'_, '_>) -> bool {
        let is_on_lan = |public_ip| {
            matches!(self.path, Some(Path::Direct(address))
                if address.is_ipv4() && address.ip() != public_ip)
        };
        self.path_last_received_at.is_some_and(|at| context.node.now >= at + MAPPING_LIFETIME)
            && !context.shared.relays.find_shared_public_ip(context.peer).is_some_and(is_on_lan)
    }

    /// Lists the paths for an IP packet, or returns `None` if the current one is enough.
    pub fn list_packet_paths(&mut self, context: &TunnelContext<'_, '_>) -> Option<Paths> {
        let is_copy_due = self.probe.as_mut().is_some_and(|it| std::mem::take(&mut it.is_copy_due));
        if !is_copy_due && !self.may_have_lost_mapping(context) {
            return None;
        }
        let relay_path = context.shared.get_relay_path(context.peer)?;
        if is_copy_due {
            return Some(self.list_paths(context, PathScope::AllRelays));
        }
        let path = self.path.filter(|&path| path != relay_path)?;
        Some([path, relay_path].into_iter().collect())
    }

    pub fn list_paths(&self, context: &TunnelContext<'_, '_>, scope: PathScope) -> Paths {
        let mut paths: Paths = self.path.into_iter().collect();
        if scope == PathScope::Current && !paths.is_empty() {
            return paths;
        }
        let (relays, peer_id) = (&context.shared.relays, context.peer.record.id);
        let (home, is_exhaustive) =
            (relays.select_relay(context.peer), scope == PathScope::AllRelays);
        let needs_all_relays = is_exhaustive || relays.has_unknown_home(context.peer);
        let delay = match self.probe {
            Some(_) => OWN_RELAY_DELAY.min(LOST_PATH_RELAY_DELAY + get_overload_interval(context)),
            None => OWN_RELAY_DELAY,
        };
        let fallback = (is_exhaustive && self.is_silent_for(delay, context.node.now))
            .then(|| relays.find_relay_after_home(context.peer, self.relay_rotation_count.into()))
            .flatten();
        // A firewall can make two nodes need a relay although neither publishes one.
        // A site can also stop passing UDP, and only its own relay then reaches the peer.
        // A handshake more likely waits for an overloaded hub, so it skips the relays that pass UDP.
        let may_be_at_site = |relay| {
            (2..=MAX_BROADCAST_ROUND_COUNT).contains(&self.silent_round_count)
                && (self.probe.is_some() || relays.has_udp_failed(relay, context.node.now))
        };
        let needs_relay = |relay| {
            home.is_some() || self.path.is_some_and(Path::is_relayed) || may_be_at_site(relay)
        };
        let candidates = needs_all_relays.then(|| relays.list_relays(context.peer));
        let standbys = (candidates.into_iter().flatten())
            .filter(|&relay| needs_relay(relay) && Some(relay) != home.or(fallback));
        let relayed = (standbys.chain(home.or(fallback)))
            .filter(|_| scope != PathScope::Direct)
            .map(|relay| Path::Relayed { relay, peer_id });
        let direct = context.peer.endpoints.direct.iter().copied().map(Path::Direct);
        paths.extend(direct.chain(relayed).filter(|&path| Some(path) != self.path));
        paths
    }

    /// Looks for the cause when a probe or a handshake has to be repeated.
    pub fn handle_silence(&mut self, context: &mut TunnelContext<'_, '_>) {
        let (now, peer, shared) = (context.node.now, context.peer, &mut *context.shared);
        let first_round_at = self.first_silent_round_at.filter(|_| self.silent_round_count > 0);
        // The last packet before a pause stays unanswered, so the fault can be much later than
        // `unanswered_since`. A relay's frame from before the fault says nothing about its route.
        let retried_at = *self.first_silent_round_at.insert(first_round_at.unwrap_or(now));
        let silent_since = *self.unanswered_since.get_or_insert(now);
        let silent_since = retried_at - (retried_at - silent_since).min(MAX_RETRY_INTERVAL);
        self.silent_round_count = self.silent_round_count.saturating_add(1);
        self.accepts_hint = true;
        self.relay_rotation_count = match self.is_silent_for(RELAY_ROTATION_DELAY, now) {
            true => self.relay_rotation_count.wrapping_add(1),
            false => 0,
        };
        if shared.relays.has_unknown_home(peer) {
            shared.relays.request_lookup(now);
        }
        // The peer's controller asks it for a keepalive, in case it has lost its NAT's mappings or UDP.
        for relay in self.list_keepalive_relays(&shared.relays, peer, now) {
            shared.send_datagram(
                context.node,
                Path::Relayed { relay, peer_id: peer.record.id },
                &[],
            );
        }
        // The previous round has tried every relay, so failing over has not helped.
        let needs_tls = self.silent_round_count > 1;
        let current = self.path.filter(|path| path.is_relayed()).map(Path::get_next_hop);
        let homes = match peer.endpoints.relay {
            Some(_) => shared.relays.select_relay(peer).into_iter().collect(),
            None if self.probe.is_some() || self.silent_round_count > 1 => {
                shared.relays.list_relays(peer)
            }
            None => Vec::new(),
        };
        let probed_at = self.probe.as_ref().map(|probe| probe.started_at);
        let failed_at = first_round_at.or(probed_at).unwrap_or(silent_since);
        for relay in current.into_iter().chain(homes) {
            shared.relays.check_route_to_peer(relay, failed_at, needs_tls, now);
        }
        if self.is_silent_for(ROUTE_CHECK_DELAY, now) {
            shared.relays.check_route_after_silence(silent_since, now);
        }
        if self.is_silent_for(FAILURE_DELAY, now) {
            shared.relays.record_failure(peer.record.id, now);
        }
    }

    /// Lists the relays that this round asks for a keepalive from the silent `peer`.
    fn list_keepalive_relays(
        &self,
        relays: &RelayClient,
        peer: &Peer,
        now: Instant,
    ) -> Vec<SocketAddr> {
        let relay = match peer.endpoints.relay {
            Some(_) if relays.has_unknown_home(peer) => return relays.list_relays(peer),
            Some(_) => relays.select_relay(peer),
            None if !self.is_silent_for(ROUTE_CHECK_DELAY, now) => None,
            None if self.silent_round_count <= MAX_BROADCAST_ROUND_COUNT => {
                return relays.list_relays(peer);
            }
            None => relays.find_relay_after_home(peer, self.relay_rotation_count.into()),
        };
        relay.into_iter().collect()
    }

    fn is_silent_for(&self, duration: Duration, now: Instant) -> bool {
        self.unanswered_since.is_some_and(|at| now >= at + duration)
    }
}

impl Tunnel {
    /// Returns whether the path is in doubt, so that a packet which is sent now can be lost.
    pub fn is_probing(&self) -> bool {
        self.reachability.is_probing()
    }

    /// Returns whether the last probe has ended a loss of the path.
    pub fn has_recovered(&self) -> bool {
        self.reachability.has_recovered
    }

    /// Tries all paths again, because an address of either end has changed.
    pub fn handle_path_change(&mut self, now: Instant) {
        self.schedule.expedite_retries();
        self.reachability.hole_punches = Backoff::default();
        if !self.can_send(now) {
            // A handshake repeats its broadcast rounds, without another wait for the peer's silence.
            self.reachability.silent_round_count = self.reachability.silent_round_count.min(1);
        } else if self.is_active(now) {
            (self.reachability.probe, self.reachability.is_traffic_one_way) = (None, false);
            self.reachability.start_probe(now);
        }
    }

    /// Repeats the waiting ping or initiation through `relay`, which the silent peer has just reached.
    /// Anyone can forge that claim, so it counts once in each retry round.
    pub fn handle_relay_hint(&mut self, context: &mut TunnelContext<'_, '_>, relay: SocketAddr) {
        let reachability = &mut self.reachability;
        if !std::mem::take(&mut reachability.accepts_hint) || reachability.silent_round_count == 0 {
            return;
        }
        let path = Path::Relayed { relay, peer_id: context.peer.record.id };
        if let Some(index) = self.find_sending_index(context.node.now) {
            return self.send_pings(context, index, [path]);
        }
        for session in &mut self.sessions {
            if let State::Initiated(attempt) = &mut session.state
                && let Some(initiation) = attempt.build_initiation()
            {
                context.shared.send_datagram(context.node, path, initiation.as_datagram());
            }
        }
    }

    pub(super) fn poll_reachability(
        &mut self,
        context: &mut TunnelContext<'_, '_>,
        deadline: &mut Deadline,
    ) {
        if let Some(last_received_at) = self.reachability.path_last_received_at {
            context.shared.relays.health.record_answer(context.peer.record.id, last_received_at);
        }
        self.poll_confirmations(context, deadline);
        if self.reachability.stream_stalls_at.take_if(|at| deadline.has_passed(*at)).is_some() {
            // Only an outbound datagram can show the peer and the relay a new public address.
            context.shared.relays.expedite_keepalive();
            context.shared.relays.test_segments(deadline.now);
            if !context.shared.relays.is_behind_nat() {
                context.shared.relays.check_route_for_traffic(deadline.now);
            }
            self.send_message(context, TunnelMessage::StallNotice);
            self.reachability.checks_relay_at.get_or_insert(deadline.now);
        }
        self.reachability.poll_relay_check(context, deadline);
        self.poll_probe(context, deadline);
        self.poll_hole_punch(context, deadline);
    }

    pub(super) fn get_min_probe_interval(&self, context: &TunnelContext<'_, '_>) -> Duration {
        let overload_interval = get_overload_interval(context);
        // Between two NATs only a probe finds the relay. Otherwise packets repair the path.
        if self.reachability.has_relay_failed
            || (context.shared.relays.is_behind_nat() && context.peer.endpoints.relay.is_some())
        {
            return overload_interval;
        }
        let peer_count = self.local_peer_count.max(self.remote_peer_count.unwrap_or(0));
        (PROBE_INTERVAL_PER_PEER * peer_count).clamp(overload_interval, MAX_PROBE_INTERVAL)
    }

    fn poll_confirmations(&mut self, context: &mut TunnelContext<'_, '_>, deadline: &mut Deadline) {
        let first_interval = self.get_handshake_retry_interval(context);
        let max_interval = self.get_max_retry_interval(deadline.now);
        for index in 0..self.sessions.len() {
            if let State::Keyed { pings } = &mut self.sessions[index].state
                && let Some(round) = pings.take_round(deadline, first_interval, max_interval)
                && let Some(max_scope) = self.admit_round(context, round)
            {
                let has_working_session =
                    self.sessions.iter().any(|it| it.is_confirmed() && !it.is_suspect);
                let scope = match round {
                    0 => PathScope::Current,
                    _ if has_working_session => self.reachability.select_background_scope(context),
                    1 => PathScope::Published,
                    _ => PathScope::AllRelays,
                };
                let paths = self.reachability.list_paths(context, scope.min(max_scope));
                self.send_pings(context, index, paths);
            }
        }
    }

    fn poll_probe(&mut self, context: &mut TunnelContext<'_, '_>, deadline: &mut Deadline) {
        let min_interval = self.get_min_probe_interval(context);
        let first_interval = match self.reachability.has_relay_failed {
            // A round trip that was measured in a rotation includes the wait for a handshake.
            true => self.get_retry_interval().min(UNANSWERED_TIMEOUT),
            false => self.get_retry_interval(),
        };
        let first_interval = first_interval.max(min_interval);
        let max_interval = self.get_max_retry_interval(deadline.now).max(min_interval);
        let index = self.find_sending_index(deadline.now);
        if self.reachability.probes_at.take_if(|at| deadline.has_passed(*at)).is_some() {
            self.reachability.start_probe(deadline.now);
        }
        let Some(probe) = &mut self.reachability.probe else { return };
        let is_expired = deadline.has_passed(probe.started_at + PROBE_TIMEOUT);
        let Some(index) = index.filter(|_| !is_expired) else {
            (self.reachability.probe, self.reachability.unanswered_since) = (None, None);
            (self.reachability.has_relay_failed, self.reachability.silent_round_count) = (false, 0);
            return self.remove_sessions(context.shared, |old| is_expired && old.is_live());
        };
        let is_background = probe.is_background;
        if !is_background && deadline.has_passed(probe.started_at + SUSPECT_TIMEOUT) {
            self.sessions.iter_mut().for_each(|session| session.is_suspect |= session.is_live());
        }
        let max_interval = if is_background { MAX_IDLE_RETRY_INTERVAL } else { max_interval };
        let Some(round) = probe.pings.take_round(deadline, first_interval, max_interval) else {
            return;
        };
        let Some(max_scope) = self.admit_round(context, round) else { return };
        let scope = max_scope.min(match round {
            _ if is_background => self.reachability.select_background_scope(context),
            _ if self.reachability.has_relay_failed => PathScope::AllRelays,
            // One-way traffic causes a first round twice a second, which has to stay cheap.
            0 if self.reachability.is_traffic_one_way => PathScope::Current,
            0 => PathScope::Published,
            _ => PathScope::AllRelays,
        });
        if scope == PathScope::AllRelays {
            self.reachability.probe.iter_mut().for_each(|probe| probe.is_copy_due = true);
            self.reachability.handle_silence(context);
        }
        if scope >= PathScope::Published {
            context.shared.relays.expedite_keepalive();
        }
        if scope == PathScope::Published && round == 0 && !is_background {
            context.shared.relays.check_distant_route(deadline.now);
        }
        let paths = self.reachability.list_paths(context, scope);
        self.send_pings(context, index, paths);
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
        let ping = TunnelMessage::Ping(self.create_announcement(context));
        for path in paths {
            self.sessions[index].send_message(context, path, ping);
        }
    }
}

/// Returns how long this node's own backlog can make an answer seem lost.
fn get_overload_interval(context: &TunnelContext<'_, '_>) -> Duration {
    (4 * context.shared.scheduling_delay).min(MAX_PROBE_INTERVAL)
}
