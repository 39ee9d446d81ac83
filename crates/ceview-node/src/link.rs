//! Keeps a node connected to one of the controllers, directly or through a proxy. The caller owns the sockets.

mod backoff;
mod first_proxies;
mod io;
mod liveness;
mod proxies;
mod selector;
mod throttle;
mod transfer;

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use ceview_model::{CheckCause, ConnectionCheckRequest, IdentityKey, ProxyCandidate, ProxyOffer};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use self::backoff::Backoff;
pub(crate) use self::backoff::FailureKind;
use self::first_proxies::{FirstProxies, describe_proxy};
pub use self::io::{
    ConnectionInfo, DialFailure, DialRequest, DialTarget, LinkAction, LinkConfig, LinkExit,
};
pub use self::liveness::HeartbeatSettings;
pub(crate) use self::liveness::MessageKind;
use self::liveness::{Liveness, PROXY_TIMEOUT};
use self::proxies::{ProxySelector, list_staggered_targets};
use self::selector::{ControllerSelector, end_race};
use self::throttle::{DialThrottle, Dialer};
pub use self::transfer::Transfer;
use crate::ControlClient;

const MIN_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(20);
/// A welcomed connection that lasts this long resets the backoff.
const STABLE_CONNECTION_AGE: Duration = Duration::from_secs(2);
/// A path that drops full segments stalls a handshake, or else a connection of at most this age,
/// which gets the message that has stalled its predecessor. A metered node notices within it.
const EARLY_STALL_AGE: Duration = Duration::from_secs(40);
/// How long after such a stall dials ask for minimal segments.
const MINIMAL_SEGMENT_TIME: Duration = Duration::from_secs(600);
/// The nodes that learn of a proxy together spread their handshakes over this time.
const PROXY_MOVE_JITTER: Duration = Duration::from_secs(2);
/// A node that has left a proxy moves to none for this long. It exceeds the default `grace`, so that
/// the delays of several proxies do not add up to a cut-off (R18).
const PROXY_RETURN_DELAY: Duration = Duration::from_secs(11);
/// This many late answers in a row from a proxy each cancel a failover. On a link that is always
/// late, no dial would ever finish otherwise.
const MAX_LATE_ANSWER_COUNT: u32 = 2;
const MAX_RACING_PROXY_COUNT: usize = 4;
const MAX_PROXIED_BACKOFF: Duration = Duration::from_millis(50);
/// How long suspended flows wait for an answer through a proxy. The rest of the 2 s that P3 allows
/// is for a direct dial, the request and a tunnel's handshake.
const SUSPENDED_FLOW_PROXY_TIMEOUT: Duration = Duration::from_millis(200);
/// A dial that waits at a controller which is known to work keeps its position for this long, whichever
/// other controllers send check requests.
const MIN_QUEUE_TIME: Duration = Duration::from_secs(4);
const REVOKED_DIAL_INTERVAL: Duration = Duration::from_secs(3600);

struct OpenConnection {
    /// Unknown through a proxy, until the `Welcome`.
    controller: Option<String>,
    proxy: Option<ProxyCandidate>,
    info: ConnectionInfo,
    liveness: Liveness,
    opened_at: Instant,
    /// The consecutive answers through `proxy` that came after the failover time.
    late_answer_count: u32,
}

impl OpenConnection {
    fn is_stable(&self, now: Instant) -> bool {
        self.liveness.is_welcomed() && now >= self.opened_at + STABLE_CONNECTION_AGE
    }
}

/// What the targets of a dial are.
enum DialKind {
    Controllers,
    /// Has the proxy of each target.
    OfferedProxies(Vec<ProxyCandidate>),
    FirstProxies,
}

struct Dial {
    targets: Vec<DialTarget>,
    kind: DialKind,
    tls_key: IdentityKey,
    started_at: Instant,
    /// When a node without a working connection gives up on the proxy.
    deadline: Option<Instant>,
    /// Until when a direct dial waits in the controller's queue, in place of the throttle's delay.
    queue_deadline: Option<Instant>,
    /// A check request has named the first target.
    is_target_working: bool,
    /// The dial continues although the open connection works.
    is_move: bool,
    is_enrollment: bool,
}

impl Dial {
    fn is_proxied(&self) -> bool {
        !matches!(self.kind, DialKind::Controllers)
    }
}

pub(crate) struct ControlLink {
    pub config: LinkConfig,
    pub actions: VecDeque<LinkAction>,
    pub transfer: Transfer,
    random: Xoshiro256PlusPlus,
    controllers: ControllerSelector,
    proxies: ProxySelector,
    first_proxies: FirstProxies,
    backoff: Backoff,
    throttle: DialThrottle,
    open: Option<OpenConnection>,
    dial: Option<Dial>,
    /// `None` once the node has stopped dialing, until a restored controller sends it a check request.
    dials_at: Option<Instant>,
    /// The last controller that answered has refused the node as revoked.
    is_revoked: bool,
    /// Another machine may run a copy of the node, so it must acknowledge nothing.
    is_paused: bool,
    /// The controller to which the open connection's has redirected the node.
    move_target: Option<String>,
    /// Until when a node that has lost its connection tries proxies. The controllers themselves
    /// come next, and after each failure of those a proxy again.
    proxy_deadline: Option<Instant>,
    /// The last connection went through a proxy, and no dial has followed it.
    has_left_proxy: bool,
    /// The last connection went through a proxy, and no direct dial has failed since.
    follows_proxy: bool,
    /// Set while flows are suspended: when the node leaves a proxy. It dials none meanwhile, unless
    /// a direct dial fails.
    suspension_deadline: Option<Instant>,
    handshake_timeout: Duration,
    /// When a handshake or a new connection last stalled.
    stalled_at: Option<Instant>,
    /// The last connection ended with a stall.
    has_stalled: bool,
    is_proxy: bool,
    /// The `time` of the newest [`ConnectionCheckRequest`].
    check_request_time: (u64, u64),
    /// Why the last connection or attempt failed, until a controller serves the node.
    error: Option<String>,
}

impl ControlLink {
    pub fn new(config: LinkConfig, now: Instant) -> Self {
        Self {
            random: SeedableRng::seed_from_u64(config.seed),
            first_proxies: FirstProxies::new(config.first_proxies.clone()),
            config,
            actions: VecDeque::new(),
            transfer: Transfer::default(),
            controllers: ControllerSelector::default(),
            proxies: ProxySelector::default(),
            backoff: Backoff::default(),
            throttle: DialThrottle::default(),
            open: None,
            dial: None,
            dials_at: Some(now),
            is_revoked: false,
            is_paused: false,
            move_target: None,
            proxy_deadline: None,
            has_left_proxy: false,
            follows_proxy: false,
            suspension_deadline: None,
            handshake_timeout: MIN_HANDSHAKE_TIMEOUT,
            stalled_at: None,
            has_stalled: false,
            is_proxy: false,
            check_request_time: (0, 0),
            error: None,
        }
    }

    pub fn get_connection(&self) -> Option<&ConnectionInfo> {
        self.open.as_ref().map(|open| &open.info)
    }

    pub fn get_end_to_end_round_trip(&self) -> Option<Duration> {
        self.open.as_ref().map(|open| open.liveness.get_end_to_end_round_trip())
    }

    pub fn is_served_since(&self, time: Instant) -> bool {
        self.open.as_ref().is_some_and(|open| open.liveness.is_served_since(time))
    }

    /// Returns the `host:port` of the controller at the other end of the open connection.
    pub fn get_controller(&self) -> Option<&String> {
        self.open.as_ref()?.controller.as_ref()
    }

    pub fn get_proxy(&self) -> Option<ProxyCandidate> {
        self.open.as_ref()?.proxy
    }

    pub fn get_error(&self) -> Option<&str> {
        self.error.as_deref()
    }

    pub fn is_awaiting_reply(&self) -> bool {
        self.open.as_ref().is_some_and(|open| open.liveness.is_awaiting_reply())
    }

    pub fn is_reply_overdue(&self, now: Instant) -> bool {
        self.open.as_ref().is_some_and(|open| open.liveness.is_reply_overdue(now))
    }

    pub fn poll_timeout(&self, client: &ControlClient) -> Option<Instant> {
        let liveness = self.open.as_ref().map(|open| &open.liveness);
        let is_moving_to_proxy = self.dial.as_ref().is_some_and(|it| it.is_proxied() && it.is_move);
        let times = [
            self.get_dial_time(client).filter(|_| client.get_tls_keys().is_some()),
            self.dial.as_ref().and_then(|dial| dial.deadline),
            self.get_failover_time().filter(|_| is_moving_to_proxy),
            liveness.and_then(Liveness::get_heartbeat_time),
            liveness.map(Liveness::get_expiry),
        ];
        times.into_iter().flatten().min()
    }

    pub fn handle_timeout(&mut self, client: &mut ControlClient, now: Instant) {
        let is_due = |time: Option<Instant>| time.is_some_and(|time| time <= now);
        let liveness = self.open.as_ref().map(|open| &open.liveness);
        if is_due(liveness.map(Liveness::get_expiry)) {
            let cause = "it did not answer within the heartbeat timeout";
            self.close_connection(client, FailureKind::Unreachable, cause, now);
        } else if is_due(liveness.and_then(Liveness::get_heartbeat_time)) {
            self.request_heartbeat(client, now);
        }
        let is_failing = is_due(self.get_failover_time());
        if let Some(dial) = self.dial.as_ref().filter(|dial| dial.is_proxied())
            && (is_due(dial.deadline) || is_failing)
        {
            self.actions.push_back(LinkAction::CancelDial);
            self.handle_dial_failure(client, 0, DialFailure::Unreachable, "timed out", now);
        }
        if is_due(self.get_dial_time(client)) {
            self.start_dial(client, now);
        }
    }

    /// Makes the dial in progress the open connection, in place of any other.
    pub fn open_connection(&mut self, info: ConnectionInfo, now: Instant) {
        let mut dial = self.dial.take().expect("only a dial opens a connection");
        self.is_revoked = false;
        let previous = self.take_connection(now);
        previous
            .iter()
            .filter(|_| !dial.is_move)
            .for_each(|it| self.deprioritize_endpoint(it, true, now));
        self.handshake_timeout = MIN_HANDSHAKE_TIMEOUT;
        let settings = HeartbeatSettings::new(self.config.is_metered);
        let address = dial.targets.swap_remove(info.target_index).address;
        let proxy = match &dial.kind {
            DialKind::Controllers => None,
            DialKind::OfferedProxies(proxies) => Some(proxies[info.target_index]),
            DialKind::FirstProxies => Some(describe_proxy(&address, info.remote)),
        };
        // The controller aligns the heartbeats of a proxy's nodes, which jitter would undo.
        let jitter = if proxy.is_some() { 0.0 } else { self.random.random() };
        let mut liveness = Liveness::new(settings, info.round_trip_time, jitter, now);
        if proxy.is_some() {
            liveness.is_enrolling = dial.is_enrollment;
            let deadline =
                dial.deadline.or(previous.and_then(|it| it.liveness.get_failover_time()));
            liveness.set_proxy_deadline(deadline.unwrap_or(now + PROXY_TIMEOUT));
            if self.config.is_metered
                && self.config.has_sparse_heartbeats
                && proxy.is_some_and(|proxy| !proxy.is_local)
            {
                liveness.skip_idle_heartbeats();
            }
        } else if !dial.is_move && self.follows_proxy {
            // The proxy may have held the node until after the check requests for a late acknowledgement (R30).
            liveness.record_check_request(CheckCause::Lateness, now);
        }
        self.open = Some(OpenConnection {
            controller: proxy.is_none().then_some(address),
            proxy,
            info,
            liveness,
            opened_at: now,
            late_answer_count: 0,
        });
        self.postpone_proxy_move(now);
    }

    /// `target_index` is that of the target that came nearest to success.
    pub fn handle_dial_failure(
        &mut self,
        client: &ControlClient,
        target_index: usize,
        failure: DialFailure,
        cause: &str,
        now: Instant,
    ) {
        let Some(dial) = self.dial.take() else { return };
        // A host whose link is down or full has no free slot. Its nodes have to return through their
        // proxies too, which takes a fifth of the packets.
        let is_unanswered =
            failure == DialFailure::HostBusy && !dial.is_proxied() && self.has_proxies();
        let failure = if is_unanswered { DialFailure::Unreachable } else { failure };
        let kind = match failure {
            // The node has waited for its turn, and the next attempt does so again. At a first proxy,
            // the host's other nodes hold their slots for as long as they are in the controller's queue.
            DialFailure::HostBusy => {
                if self.first_proxies.is_enrolling() {
                    self.first_proxies.record_accepted_connection(now);
                    self.error =
                        Some(format!("proxy={}: {cause}", dial.targets[target_index].address));
                }
                return;
            }
            DialFailure::Unreachable => FailureKind::Unreachable,
            DialFailure::Refused | DialFailure::Interrupted | DialFailure::UntrustedCertificate => {
                FailureKind::Refused
            }
            // The wait in a queue says nothing about the path.
            DialFailure::HandshakeTimeout if dial.queue_deadline.is_some() => FailureKind::Refused,
            DialFailure::HandshakeTimeout => {
                self.stalled_at = Some(now);
                self.handshake_timeout =
                    (self.handshake_timeout * 3 / 2).min(MAX_HANDSHAKE_TIMEOUT);
                FailureKind::Refused
            }
        };
        let address = &dial.targets[target_index].address;
        let was_accepted =
            matches!(failure, DialFailure::Interrupted | DialFailure::HandshakeTimeout);
        match &dial.kind {
            DialKind::Controllers => {}
            DialKind::OfferedProxies(proxies) => {
                let (proxy, is_metered) = (proxies[target_index], self.config.is_metered);
                self.proxies.record_failure(proxy, dial.is_move, is_metered, now);
                if failure == DialFailure::Refused || (proxy.is_local && !was_accepted) {
                    self.throttle.record_proxy_outage();
                }
                if self.is_throttled(now) && !is_metered {
                    self.proxies.excuse_first_proxy();
                    self.schedule_dial(kind, dial.started_at, now);
                }
                return;
            }
            DialKind::FirstProxies
                if self.first_proxies.is_enrolling() || self.is_throttled(now) =>
            {
                if was_accepted {
                    self.first_proxies.record_accepted_connection(now);
                } else {
                    self.throttle.record_proxy_outage();
                }
                // The proxies may still be starting, so only the last failure is logged.
                self.error = Some(format!("proxy={address}: {cause}"));
                return self.schedule_dial(kind, dial.started_at, now);
            }
            DialKind::FirstProxies => return self.proxy_deadline = None,
        }
        self.controllers.record_failure(address);
        (self.suspension_deadline, self.follows_proxy) = (None, false);
        if !(dial.is_move && self.open.is_some()) {
            let (dialer, jitter) = (self.describe_dialer(client), self.random.random());
            if let Some(queue_deadline) = dial.queue_deadline.filter(|_| was_accepted) {
                self.throttle.record_queue_failure(queue_deadline, now);
            } else if was_accepted {
                self.throttle.record_refusal(self.throttle.predict_end(dialer, jitter, now), now);
            } else if failure == DialFailure::Unreachable && !self.config.is_metered {
                self.throttle.record_silence(dialer, jitter, now);
            }
            // The delay counts from the start of the attempt, so none follows a timeout.
            self.record_failure(
                kind,
                format!("controller={address}: {cause}"),
                dial.started_at,
                now,
            );
            self.proxy_deadline = self.dials_at.map(|time| time.max(now) + PROXY_TIMEOUT);
            // Each attempt costs a metered node bytes.
            if !self.config.is_metered {
                self.proxies.excuse_first_proxy();
            }
        }
    }

    /// Closes the connection because of `cause`, and schedules the next dial.
    pub fn close_connection(
        &mut self,
        client: &mut ControlClient,
        kind: FailureKind,
        cause: &str,
        now: Instant,
    ) {
        client.handle_disconnect();
        let Some(open) = self.take_connection(now) else { return };
        self.actions.push_back(LinkAction::Close);
        // A proxy closes its sessions when it changes controllers, which is no fault.
        let is_excused = open.proxy.is_some_and(|proxy| !self.proxies.record_close(proxy));
        if !is_excused || !open.is_stable(now) || kind == FailureKind::Unreachable {
            self.deprioritize_endpoint(&open, false, now);
        }
        if open.proxy.is_some() {
            self.first_proxies.record_accepted_connection(now);
        } else if kind == FailureKind::Refused && !open.liveness.is_welcomed() {
            let ends_at = self.predict_throttle_end(client, now);
            self.throttle.record_refusal(ends_at, now);
        }
        let path = match (open.proxy, open.controller) {
            (Some(proxy), _) => format!("proxy={}", proxy.address),
            (None, controller) => format!("controller={}", controller.unwrap_or_default()),
        };
        self.record_failure(kind, format!("{path}: {cause}"), now, now);
        let unanswered_since = open.liveness.get_probe_time().unwrap_or(now);
        let deadline = *self.proxy_deadline.get_or_insert(unanswered_since + PROXY_TIMEOUT);
        self.has_left_proxy = open.proxy.is_some();
        if self.has_left_proxy && client.view().is_some() {
            // A proxy must not be able to cause a long backoff.
            self.dials_at = self.dials_at.map(|time| time.min(now + MAX_PROXIED_BACKOFF));
        }
        if let Some(dial) = self.dial.as_mut().filter(|dial| dial.is_proxied()) {
            dial.deadline = Some(deadline);
        }
    }

    /// Closes the connection and dials no other, or else dials again at once.
    pub fn set_paused(&mut self, client: &mut ControlClient, is_paused: bool, now: Instant) {
        self.is_paused = is_paused;
        self.dials_at = self.dials_at.map(|time| time.min(now));
        if is_paused {
            self.cancel_dial(|_| true);
            let cause = "a standby gateway has a copy of this node";
            self.close_connection(client, FailureKind::Refused, cause, now);
        }
    }

    pub fn stop_dialing(&mut self) {
        self.dials_at = None;
        self.cancel_dial(|_| true);
        self.set_proxy_enabled(false);
    }

    /// Leaves only rare dials, by which the node finds a restore that has lost its revocation, or the
    /// confirmation of its stop (R21).
    pub fn handle_revocation(&mut self, now: Instant) {
        self.stop_dialing();
        (self.dials_at, self.is_revoked) = (Some(now + REVOKED_DIAL_INTERVAL), true);
    }

    /// Records a message that `client` has accepted.
    pub fn record_received(&mut self, client: &ControlClient, kind: MessageKind, now: Instant) {
        let is_late = self.is_stalled(now);
        let Some(open) = &mut self.open else { return };
        if matches!(kind, MessageKind::Current { .. }) && open.proxy.is_some() {
            open.late_answer_count = if is_late { open.late_answer_count + 1 } else { 0 };
        }
        open.liveness.record_received(kind, now);
        open.liveness.is_awaiting_view = !client.is_established();
        if client.is_established() {
            self.error = None;
            self.first_proxies = FirstProxies::default();
            self.throttle.record_service(open.proxy.is_some(), now);
            self.transfer.discard_held_chunks();
            if open.is_stable(now) {
                self.backoff = Backoff::default();
            }
            if !open.liveness.is_awaiting_reply() {
                self.proxy_deadline = None;
            }
        }
        // A restored controller would accept the erased key, and send a view that names no other (R21).
        self.cancel_dial(|dial| client.keys().iter().all(|it| it.identity_key != dial.tls_key));
        self.cancel_needless_dial(now);
    }

    /// Records the controller that a `Welcome` names.
    pub fn record_controller(&mut self, address: &Option<String>) {
        let open = self.open.as_mut().filter(|open| open.proxy.is_some());
        open.into_iter().for_each(|open| open.controller.clone_from(address));
    }

    pub fn record_progress(&mut self, now: Instant) {
        self.open.iter_mut().for_each(|open| open.liveness.record_progress(now));
        self.cancel_needless_dial(now);
    }

    pub fn record_sent(&mut self, is_heartbeat: bool, now: Instant) {
        let record =
            if is_heartbeat { Liveness::record_heartbeat_sent } else { Liveness::record_sent };
        self.open.iter_mut().for_each(|open| record(&mut open.liveness, now));
    }

    pub fn set_ack_pending(&mut self, is_ack_pending: bool, now: Instant) {
        self.open.iter_mut().for_each(|open| open.liveness.set_ack_pending(is_ack_pending, now));
    }

    /// Makes a heartbeat due. The node dials another controller if it gets no answer.
    pub fn request_heartbeat(&mut self, client: &mut ControlClient, now: Instant) {
        if let Some(open) = self.open.as_mut().filter(|open| open.liveness.can_probe()) {
            open.liveness.record_probe(now);
            client.request_heartbeat();
        }
    }

    /// As [`Self::request_heartbeat`], with the short timeout that follows a check request.
    pub fn check_connection(&mut self, client: &mut ControlClient, now: Instant) {
        self.open
            .iter_mut()
            .for_each(|it| it.liveness.record_check_request(CheckCause::Lateness, now));
        self.request_heartbeat(client, now);
    }

    /// Makes the next dial a direct one, unless a direct one has just failed.
    pub fn avoid_proxies(&mut self, now: Instant) {
        self.proxies.postpone_move(now + PROXY_MOVE_JITTER);
        self.proxy_deadline =
            self.proxy_deadline.map(|time| if self.has_left_proxy { now } else { time });
    }

    /// Reports that flows wait for a peering request, whose answer a proxy must not delay (P3).
    pub fn begin_suspension(&mut self, client: &mut ControlClient, now: Instant) {
        self.throttle.permit_dial();
        self.suspension_deadline.get_or_insert(now + SUSPENDED_FLOW_PROXY_TIMEOUT);
        self.cancel_dial(|dial| dial.is_proxied() || dial.queue_deadline.is_some());
        self.check_connection(client, now);
    }

    /// Reports that no flow waits any longer.
    pub fn end_suspension(&mut self, now: Instant) {
        if self.suspension_deadline.take().is_some() && self.open.is_some() {
            self.cancel_needless_dial(now);
        }
    }

    /// Handles a controller's statement that the node's path may have failed, or that it is back.
    pub fn handle_check_request(
        &mut self,
        client: &mut ControlClient,
        datagram: &[u8],
        now: Instant,
    ) {
        // Restored controllers know only an earlier key. The node's peers rejoin at their own check requests,
        // and then refuse its current key until it has rejoined too (R21).
        let check_request = (client.keys().iter())
            .flat_map(|pair| std::iter::once(pair.identity_key).chain(pair.chain.iter_keys()))
            .find_map(|key| ConnectionCheckRequest::decode(datagram, key));
        let Some(check_request) =
            check_request.filter(|check_request| check_request.time > self.check_request_time)
        else {
            return;
        };
        self.check_request_time = check_request.time;
        let cluster = client.cluster().clone();
        let controllers = &cluster.controllers;
        let sender = controllers.get(usize::from(check_request.sender_index));
        // After an outage the proxy passes the node on, and only a late acknowledgement is a reason to leave it.
        let is_waiting_at_proxy = self.is_throttled(now)
            && self.has_proxies()
            && check_request.cause != CheckCause::Lateness;
        if !is_waiting_at_proxy {
            self.throttle.permit_dial();
        }
        if let Some(open) = &mut self.open {
            // The node has moved, and the sender has not heard of that yet.
            if let CheckCause::Silence(index) = check_request.cause
                && open.controller.as_ref().is_none_or(|address| {
                    controllers.contains(address)
                        && controllers.get(usize::from(index)) != Some(address)
                })
            {
                return;
            }
            open.liveness.record_check_request(check_request.cause, now);
            self.request_heartbeat(client, now);
        } else if !is_waiting_at_proxy {
            // A dial that is this old is probably waiting for the controller that failed.
            self.cancel_dial(|dial| {
                let is_from_target = Some(&dial.targets[0].address) == sender;
                dial.is_target_working |= is_from_target;
                let min_age = match dial.is_target_working && dial.queue_deadline.is_some() {
                    true => MIN_QUEUE_TIME,
                    false => MIN_HANDSHAKE_TIMEOUT / 2,
                };
                !is_from_target && now >= dial.started_at + min_age
            });
        }
        self.controllers.prefer_controller(sender);
        // A restore has lost the revocation of a node that has stopped, or the confirmation of that stop.
        let is_restored = check_request.time.0 > client.view().map_or(0, |view| view.head.epoch);
        self.is_revoked &= !is_restored;
        if !self.is_revoked {
            self.dials_at = self.dials_at.map(|time| time.min(now)).or(is_restored.then_some(now));
        }
    }

    /// Moves to `address` once a connection to it is open.
    pub fn handle_redirect(&mut self, address: String) {
        if self.dial.is_none() && self.get_controller().is_some_and(|current| *current != address) {
            self.move_target = Some(address);
        }
    }

    pub fn handle_proxy_offer(&mut self, offer: &ProxyOffer, now: Instant) {
        self.proxies.set_candidates(&offer.candidates);
        // The node knows a first proxy only by its address.
        if let Some(proxy) = self.open.as_mut().and_then(|open| open.proxy.as_mut()) {
            let offered = offer.candidates.iter().find(|it| it.address == proxy.address);
            *proxy = offered.copied().unwrap_or(*proxy);
        }
        self.postpone_proxy_move(now);
        self.set_proxy_enabled(offer.is_proxy);
    }

    fn set_proxy_enabled(&mut self, is_enabled: bool) {
        if std::mem::replace(&mut self.is_proxy, is_enabled) != is_enabled {
            self.actions.push_back(LinkAction::SetProxyEnabled(is_enabled));
        }
    }

    fn postpone_proxy_move(&mut self, earliest: Instant) {
        self.proxies.postpone_move(earliest + PROXY_MOVE_JITTER.mul_f64(self.random.random()));
    }

    /// Returns the time from which the node dials a replacement for the open connection.
    fn get_failover_time(&self) -> Option<Instant> {
        let open = self.open.as_ref()?;
        let suspension_deadline = self.suspension_deadline.filter(|_| open.proxy.is_some());
        open.liveness.get_failover_time().into_iter().chain(suspension_deadline).min()
    }

    fn is_stalled(&self, now: Instant) -> bool {
        self.get_failover_time().is_some_and(|time| time <= now)
    }

    fn is_throttled(&self, now: Instant) -> bool {
        self.throttle.get_end().is_some_and(|time| now < time)
    }

    fn has_proxies(&self) -> bool {
        !self.first_proxies.is_empty() || self.proxies.has_candidates()
    }

    fn describe_dialer(&self, client: &ControlClient) -> Dialer {
        client.view().map_or(Dialer::Unenrolled, |view| Dialer::Enrolled {
            node_id: view.local.id,
            controller_count: client.cluster().controllers.len(),
            has_proxy: self.has_proxies(),
        })
    }

    fn predict_throttle_end(&mut self, client: &ControlClient, now: Instant) -> Option<Instant> {
        self.throttle.predict_end(self.describe_dialer(client), self.random.random(), now)
    }

    fn get_dial_time(&self, client: &ControlClient) -> Option<Instant> {
        let mut dials_at = self.dials_at.filter(|_| self.dial.is_none() && !self.is_paused)?;
        if let Some(ends_at) = self.throttle.get_end()
            && (self.open.is_some() || self.first_proxies.is_empty())
        {
            let proxy_time = self.proxies.get_usable_time(self.get_proxy(), dials_at);
            dials_at = proxy_time.unwrap_or(ends_at).min(ends_at).max(dials_at);
        }
        let Some(open) = self.open.as_ref().filter(|_| self.move_target.is_none()) else {
            return Some(dials_at);
        };
        // A node leaves for a proxy only with nothing in flight, so the move delays no update.
        let can_move = client.is_established()
            && !client.is_ack_pending()
            && self.suspension_deadline.is_none();
        let move_time = || self.proxies.get_move_time(open.proxy).filter(|_| can_move);
        Some(self.get_failover_time().or_else(move_time)?.max(dials_at))
    }

    fn start_dial(&mut self, client: &ControlClient, now: Instant) {
        let Some(keys) = client.get_tls_keys().cloned() else { return };
        self.has_left_proxy = false;
        let cluster = client.cluster().clone();
        let is_working = self.open.is_some() && self.get_failover_time().is_none();
        let is_move = is_working || self.move_target.is_some();
        // A proxy that has gone silent may be hostile, and so may the next one.
        let throttled_deadline = self.throttle.get_end().filter(|&time| now < time);
        let throttled_deadline = throttled_deadline.map(|time| time.max(now + PROXY_TIMEOUT));
        let deadline =
            self.proxy_deadline.max(throttled_deadline).filter(|&time| now < time && !is_working);
        let can_use_proxy = self.move_target.is_none()
            && self.suspension_deadline.is_none()
            && (is_working || deadline.is_some());
        let mut proxies = self.proxies.list_usable(self.get_proxy(), now);
        // A move has no hurry, and a failed race would make the node avoid only one of its proxies.
        proxies.truncate(if is_working { 1 } else { MAX_RACING_PROXY_COUNT });
        let first_dial = self.poll_first_dial(client, deadline, now);
        let is_target_working = self.controllers.has_preference();
        let (targets, kind, deadline) = match (self.move_target.take(), first_dial) {
            (Some(address), _) => {
                (vec![DialTarget { address, delay: Duration::ZERO }], DialKind::Controllers, None)
            }
            (None, Some((targets, deadline))) => (targets, DialKind::FirstProxies, Some(deadline)),
            (None, None) if can_use_proxy && !proxies.is_empty() => {
                let targets =
                    list_staggered_targets(proxies.iter().map(|it| it.address.to_string()));
                (targets, DialKind::OfferedProxies(proxies), deadline)
            }
            (None, None) => {
                let fallback = (self.config.fallback_controllers.iter())
                    .filter(|it| self.backoff.has_failures() && !cluster.controllers.contains(it));
                let direct = self.open.as_ref().filter(|open| open.proxy.is_none());
                let current = direct.and_then(|open| open.controller.as_ref());
                let controllers = cluster.controllers.iter().chain(fallback);
                let mut targets =
                    self.controllers.list_targets(controllers, current, &mut self.random);
                let leaves_proxy = self.get_proxy().is_some() || self.follows_proxy;
                if self.throttle.has_refusals()
                    || (leaves_proxy && self.describe_dialer(client).is_in_large_fleet())
                {
                    end_race(&mut targets, self.throttle.has_refusals());
                }
                (targets, DialKind::Controllers, None)
            }
        };
        if targets.is_empty() {
            return self.stop_dialing();
        }
        let tls_key = keys.identity_key;
        let is_enrollment = client.view().is_none();
        let can_wait = deadline.is_some() && (is_enrollment || throttled_deadline.is_some());
        // A node with proxies waits there, and needs a direct dial to bound what a proxy delays.
        let may_queue = self.throttle.can_queue()
            && !(is_move || self.has_proxies() || self.suspension_deadline.is_some());
        let queue_deadline = may_queue.then(|| self.predict_throttle_end(client, now)).flatten();
        let can_wait = can_wait || queue_deadline.is_some();
        self.dial = Some(Dial {
            targets: targets.clone(),
            kind,
            tls_key,
            started_at: now,
            deadline,
            queue_deadline,
            is_target_working,
            is_move,
            is_enrollment,
        });
        // Until its deadline, a dial keeps its position in the controller's queue.
        let queue_timeout = deadline.or(queue_deadline).map_or(Duration::ZERO, |time| time - now);
        let handshake_timeout = self.handshake_timeout.max(queue_timeout);
        if self.has_stalled
            && self.is_stalled(now)
            && self.open.as_ref().is_some_and(|open| now < open.opened_at + EARLY_STALL_AGE)
        {
            self.stalled_at = Some(now);
        }
        let needs_minimal_segments =
            self.stalled_at.is_some_and(|at| now < at + MINIMAL_SEGMENT_TIME);
        let request = DialRequest {
            targets,
            cluster,
            keys,
            handshake_timeout,
            can_wait,
            needs_minimal_segments,
        };
        self.actions.push_back(LinkAction::Dial(Box::new(request)));
    }

    /// Cancels a failover from a controller that was only slow.
    fn cancel_needless_dial(&mut self, now: Instant) {
        if self.open.as_ref().is_some_and(|open| open.late_answer_count > MAX_LATE_ANSWER_COUNT) {
            return;
        }
        let failover_time = self.get_failover_time();
        self.cancel_dial(|dial| !dial.is_move && failover_time.is_none_or(|time| time > now));
    }

    fn cancel_dial(&mut self, predicate: impl FnOnce(&mut Dial) -> bool) {
        if self.dial.take_if(predicate).is_some() {
            self.actions.push_back(LinkAction::CancelDial);
        }
    }

    fn take_connection(&mut self, now: Instant) -> Option<OpenConnection> {
        let is_stalled = self.is_stalled(now);
        let open = self.open.take()?;
        (self.has_stalled, self.follows_proxy) = (is_stalled, open.proxy.is_some());
        if open.is_stable(now) {
            self.backoff.reset_delay();
            self.controllers.clear_failures();
        }
        if let Some(proxy) = open.proxy {
            self.proxies.record_service(proxy, now - open.opened_at);
            self.postpone_proxy_move(now + PROXY_RETURN_DELAY);
        }
        Some(open)
    }

    /// Makes the proxy or the controller of `open` the last choice. `is_replaced` says that another
    /// path has worked meanwhile.
    fn deprioritize_endpoint(&mut self, open: &OpenConnection, is_replaced: bool, now: Instant) {
        match (open.proxy, &open.controller) {
            (Some(proxy), _) => {
                self.proxies.record_failure(proxy, is_replaced, self.config.is_metered, now)
            }
            (None, address) => address.iter().for_each(|it| self.controllers.record_failure(it)),
        }
    }

    fn schedule_dial(&mut self, kind: FailureKind, delay_start: Instant, now: Instant) {
        let max_delay = self.backoff.record_failure(kind, self.config.is_metered, now);
        let delay = max_delay.mul_f64(self.random.random_range(0.25..1.0));
        let delay = if self.is_revoked { REVOKED_DIAL_INTERVAL } else { delay };
        self.dials_at = self.dials_at.map(|_| delay_start + delay);
    }

    /// Returns the targets and the deadline of a dial to the first proxies, while the node uses them.
    fn poll_first_dial(
        &mut self,
        client: &ControlClient,
        proxy_deadline: Option<Instant>,
        now: Instant,
    ) -> Option<(Vec<DialTarget>, Instant)> {
        if self.open.is_some() {
            return None;
        }
        let (was_enrolling, has_view) =
            (self.first_proxies.is_enrolling(), client.view().is_some());
        let dial = self.first_proxies.poll_dial(has_view, proxy_deadline, &mut self.random, now);
        if let (None, Some(error), true) = (&dial, &self.error, was_enrolling && !has_view) {
            self.actions.push_back(LinkAction::LogWarning(format!("{error}; enrolling directly")));
        }
        dial
    }

    fn record_failure(
        &mut self,
        kind: FailureKind,
        error: String,
        delay_start: Instant,
        now: Instant,
    ) {
        self.schedule_dial(kind, delay_start, now);
        if self.backoff.poll_warning(kind, now) {
            self.actions.push_back(LinkAction::LogWarning(error.clone()));
        }
        self.error = Some(error);
    }
}
