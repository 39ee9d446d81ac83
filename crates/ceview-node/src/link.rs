//! Keeps a node connected to one of the controllers. The caller owns the sockets.

mod backoff;
mod liveness;
mod selector;
mod transfer;

use std::collections::VecDeque;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use ceview_model::control::{ClusterInfo, Rejection};
use ceview_model::{IdentityKey, Prompt};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use self::backoff::Backoff;
pub(crate) use self::backoff::FailureKind;
pub use self::liveness::HeartbeatSettings;
use self::liveness::Liveness;
pub(crate) use self::liveness::MessageKind;
use self::selector::ControllerSelector;
use self::transfer::Transfer;
use crate::{ControlClient, KeyPair};

const MIN_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(20);
/// A welcomed connection that lasts this long resets the backoff.
const STABLE_CONNECTION_AGE: Duration = Duration::from_secs(2);

/// How a node reaches the controllers, and how peers reach it.
#[derive(Clone, Debug)]
pub struct LinkConfig {
    pub is_metered: bool,
    /// The address to which the tunnel's socket is bound.
    pub listen: SocketAddr,
    /// The endpoints to publish instead of `listen`.
    pub advertise: Vec<SocketAddr>,
    /// The token's controllers, for a node that was away while every known one moved.
    pub fallback_controllers: Vec<String>,
    /// Random, and different for each run. Jitter and the choice of a controller derive from it.
    pub seed: u64,
}

/// I/O that the caller performs, in order.
#[derive(Debug)]
pub enum LinkAction {
    /// Replaces the dial in progress, if any. An open connection stays open meanwhile.
    Dial(Box<DialRequest>),
    CancelDial,
    /// Closes the open connection.
    Close,
    /// Resolves each controller's address, for [`crate::Node::handle_resolved_controllers`].
    ResolveControllers(Arc<ClusterInfo>),
    /// Times a TCP handshake with each controller, for [`crate::Node::handle_round_trips`].
    MeasureRoundTrips(Arc<ClusterInfo>),
    LogWarning(String),
    /// Ends the node, which cannot continue without an operator.
    Exit(LinkExit),
}

#[derive(Debug)]
pub enum LinkExit {
    /// A node without a view found a controller that its token does not trust.
    UntrustedController(String),
    Rejected(Rejection),
}

#[derive(Debug)]
pub struct DialRequest {
    /// A `host:port`.
    pub address: String,
    pub cluster: Arc<ClusterInfo>,
    pub keys: KeyPair,
    pub handshake_timeout: Duration,
}

/// A connection whose TLS handshake has finished.
#[derive(Clone, Copy, Debug)]
pub struct ConnectionInfo {
    pub tls_key: IdentityKey,
    pub local: SocketAddr,
    pub remote: SocketAddr,
    /// The duration of the TCP handshake as the process saw it.
    pub round_trip_time: Duration,
    /// The same without the wait for a thread.
    pub min_round_trip_time: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DialFailure {
    /// The name did not resolve, or no packet came back.
    Unreachable,
    /// The port is closed, or the connection ended during the handshake.
    Refused,
    HandshakeTimeout,
    UntrustedCertificate,
    /// The host's other nodes have too many handshakes in progress with this controller.
    HostBusy,
}

struct OpenConnection {
    address: String,
    info: ConnectionInfo,
    liveness: Liveness,
    opened_at: Instant,
    is_heartbeat_due: bool,
    unanswered_ping_count: u8,
}

struct Dial {
    address: String,
    started_at: Instant,
    /// The dial continues although the open connection works.
    is_move: bool,
}

pub(crate) struct ControlLink {
    pub config: LinkConfig,
    pub actions: VecDeque<LinkAction>,
    pub transfer: Transfer,
    random: Xoshiro256PlusPlus,
    selector: ControllerSelector,
    backoff: Backoff,
    open: Option<OpenConnection>,
    dial: Option<Dial>,
    /// `None` once the node has stopped dialing for good.
    dials_at: Option<Instant>,
    /// The controller to dial next, whether or not the open connection works.
    move_target: Option<String>,
    handshake_timeout: Duration,
    local_ip: Option<IpAddr>,
    /// The `time` of the newest [`Prompt`].
    prompt_time: (u64, u64),
    /// Why the last connection or attempt failed, until a controller serves the node.
    error: Option<String>,
}

impl ControlLink {
    pub fn new(config: LinkConfig, now: Instant) -> Self {
        Self {
            random: SeedableRng::seed_from_u64(config.seed),
            config,
            actions: VecDeque::new(),
            transfer: Transfer::default(),
            selector: ControllerSelector::default(),
            backoff: Backoff::default(),
            open: None,
            dial: None,
            dials_at: Some(now),
            move_target: None,
            handshake_timeout: MIN_HANDSHAKE_TIMEOUT,
            local_ip: None,
            prompt_time: (0, 0),
            error: None,
        }
    }

    pub fn get_connection(&self) -> Option<&ConnectionInfo> {
        self.open.as_ref().map(|open| &open.info)
    }

    pub fn get_error(&self) -> Option<&str> {
        self.error.as_deref()
    }

    pub fn is_awaiting_reply(&self) -> bool {
        self.open.as_ref().is_some_and(|open| open.liveness.is_awaiting_reply())
    }

    pub fn poll_timeout(&self, client: &ControlClient) -> Option<Instant> {
        let liveness = self.open.as_ref().map(|open| &open.liveness);
        let times = [
            self.get_dial_time().filter(|_| client.get_tls_keys().is_some()),
            self.get_measurement_time(client),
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
            self.request_heartbeat(now);
        }
        if is_due(self.get_dial_time()) {
            self.start_dial(client, now);
        }
        if is_due(self.get_measurement_time(client)) {
            self.selector.schedule_measurement(&mut self.random, now);
            self.actions.push_back(LinkAction::MeasureRoundTrips(client.cluster().clone()));
        }
    }

    /// Ends the dial in progress if it is an optional move to a controller that proves farther.
    pub fn decline_dial(&mut self, round_trip_time: Duration, now: Instant) -> bool {
        let (Some(open), Some(dial)) = (&self.open, &self.dial) else { return false };
        self.selector.record_round_trip(&dial.address, round_trip_time);
        let is_declined = dial.is_move
            && !self.selector.is_overloaded(&open.address, now)
            && self.selector.is_farther(&dial.address, &open.address);
        self.dial.take_if(|_| is_declined).is_some()
    }

    /// Makes the dial in progress the open connection, in place of any other.
    pub fn open_connection(&mut self, info: ConnectionInfo, now: Instant) {
        let address = self.dial.take().expect("only a dial opens a connection").address;
        self.take_connection(now);
        let previous_ip = self.local_ip.replace(info.local.ip());
        if previous_ip
            .is_some_and(|ip| ip.is_ipv4() == info.local.is_ipv4() && ip != info.local.ip())
        {
            self.selector.clear_round_trips();
        }
        self.selector.record_round_trip(&address, info.min_round_trip_time);
        self.selector.schedule_first_measurement(&mut self.random, now);
        self.handshake_timeout = MIN_HANDSHAKE_TIMEOUT;
        let settings = HeartbeatSettings::new(self.config.is_metered);
        let liveness = Liveness::new(settings, info.round_trip_time, self.random.random(), now);
        self.open = Some(OpenConnection {
            address,
            info,
            liveness,
            opened_at: now,
            is_heartbeat_due: false,
            unanswered_ping_count: 0,
        });
    }

    pub fn handle_dial_failure(&mut self, failure: DialFailure, cause: &str, now: Instant) {
        let Some(dial) = self.dial.take() else { return };
        let kind = match failure {
            // Another controller may be free.
            DialFailure::HostBusy => return,
            DialFailure::Unreachable => FailureKind::Unreachable,
            DialFailure::Refused | DialFailure::UntrustedCertificate => FailureKind::Refused,
            DialFailure::HandshakeTimeout => {
                self.handshake_timeout =
                    (self.handshake_timeout * 3 / 2).min(MAX_HANDSHAKE_TIMEOUT);
                FailureKind::Refused
            }
        };
        if !(dial.is_move && self.open.is_some()) {
            // The delay counts from the start of the attempt, so none follows a timeout.
            self.record_failure(kind, &dial.address, cause, dial.started_at, now);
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
        if let Some(open) = self.take_connection(now) {
            self.actions.push_back(LinkAction::Close);
            self.record_failure(kind, &open.address, cause, now, now);
        }
    }

    pub fn stop_dialing(&mut self) {
        self.dials_at = None;
        self.cancel_dial(|_| true);
    }

    /// Records a message that `client` has accepted.
    pub fn record_received(&mut self, client: &ControlClient, kind: MessageKind, now: Instant) {
        let Some(open) = &mut self.open else { return };
        open.liveness.record_received(kind, now);
        let is_prompted = open.liveness.is_prompted();
        if client.is_established() {
            self.error = None;
            self.transfer.discard_held_chunks();
            if now >= open.opened_at + STABLE_CONNECTION_AGE {
                self.backoff = Backoff::default();
            }
        }
        // The controller was only slow.
        self.cancel_dial(|dial| !dial.is_move && !is_prompted);
    }

    pub fn record_progress(&mut self, now: Instant) {
        if let Some(open) = &mut self.open {
            open.liveness.record_progress(now);
            self.cancel_dial(|dial| !dial.is_move);
        }
    }

    pub fn record_sent(&mut self, now: Instant) {
        self.open.iter_mut().for_each(|open| open.liveness.record_sent(now));
    }

    pub fn set_ack_pending(&mut self, is_ack_pending: bool, now: Instant) {
        self.open.iter_mut().for_each(|open| open.liveness.set_ack_pending(is_ack_pending, now));
    }

    /// Makes a heartbeat due. The node dials another controller if it gets no answer.
    pub fn request_heartbeat(&mut self, now: Instant) {
        if let Some(open) = self.open.as_mut().filter(|open| open.liveness.is_welcomed()) {
            open.liveness.record_probe(now);
            open.is_heartbeat_due = true;
        }
    }

    pub fn handle_ping(&mut self) {
        if let Some(open) = &mut self.open {
            open.unanswered_ping_count = open.unanswered_ping_count.saturating_add(1);
        }
    }

    pub fn take_pong(&mut self) -> bool {
        let open = self.open.as_mut().filter(|open| open.unanswered_ping_count > 0);
        open.map(|open| open.unanswered_ping_count -= 1).is_some()
    }

    pub fn take_heartbeat(&mut self) -> bool {
        self.open.as_mut().is_some_and(|open| std::mem::take(&mut open.is_heartbeat_due))
    }

    /// Handles a controller's statement that the node's own does not report, or that it is back.
    pub fn handle_prompt(&mut self, client: &ControlClient, datagram: &[u8], now: Instant) {
        let prompt =
            client.keys().iter().find_map(|pair| Prompt::decode(datagram, pair.identity_key));
        let Some(prompt) = prompt.filter(|prompt| prompt.time > self.prompt_time) else { return };
        self.prompt_time = prompt.time;
        let get_address = |index| client.cluster().controllers.get(usize::from(index));
        let (sender, subject) =
            (get_address(prompt.sender_index), prompt.subject_index.and_then(get_address));
        if let Some(open) = &mut self.open {
            // The node has moved, and the sender has not heard of that yet.
            if subject.is_some_and(|address| *address != open.address)
                && client.cluster().controllers.contains(&open.address)
            {
                return;
            }
            open.liveness.record_prompt(now);
            self.request_heartbeat(now);
        } else {
            // A dial that is this old is probably waiting for the controller that failed.
            self.cancel_dial(|dial| {
                Some(&dial.address) != sender && now >= dial.started_at + MIN_HANDSHAKE_TIMEOUT / 2
            });
            self.move_target = sender.cloned().filter(|_| self.dial.is_none());
        }
        self.dials_at = self.dials_at.map(|time| time.min(now));
    }

    /// Moves to `address` once a connection to it is open, unless it is optional and farther.
    pub fn handle_redirect(&mut self, address: String, is_optional: bool, now: Instant) {
        let Some(open) = self.open.as_ref().filter(|open| open.address != address) else { return };
        if !is_optional {
            self.selector.record_overload(&open.address, now);
        }
        let is_declined = is_optional && self.selector.is_farther(&address, &open.address);
        if self.dial.is_none() && !is_declined {
            self.move_target = Some(address);
        }
    }

    /// Returns whether another controller can be significantly nearer.
    pub fn record_round_trip(&mut self, round_trip_time: Duration) -> bool {
        let Some(open) = &self.open else { return false };
        self.selector.record_round_trip(&open.address, round_trip_time);
        self.selector.get_measurement_time(&open.address).is_some()
    }

    pub fn handle_round_trips(&mut self, round_trips: Vec<(String, Duration)>, now: Instant) {
        round_trips.iter().for_each(|(address, it)| self.selector.record_round_trip(address, *it));
        let reachable: Vec<_> = round_trips.into_iter().map(|(address, _)| address).collect();
        if let Some(open) = self.open.as_ref().filter(|_| self.dial.is_none()) {
            self.move_target = self.selector.find_nearer_controller(
                &reachable,
                &open.address,
                &mut self.random,
                now,
            );
        }
    }

    fn get_dial_time(&self) -> Option<Instant> {
        let dials_at = self.dials_at.filter(|_| self.dial.is_none())?;
        match &self.open {
            Some(open) if self.move_target.is_none() => {
                Some(open.liveness.get_failover_time()?.max(dials_at))
            }
            _ => Some(dials_at),
        }
    }

    fn get_measurement_time(&self, client: &ControlClient) -> Option<Instant> {
        let open = self.open.as_ref()?;
        let can_move = client.is_established() && client.cluster().controllers.len() > 1;
        self.selector.get_measurement_time(&open.address).filter(|_| can_move)
    }

    fn start_dial(&mut self, client: &ControlClient, now: Instant) {
        let Some(keys) = client.get_tls_keys().cloned() else { return };
        let (cluster, is_move) = (client.cluster().clone(), self.move_target.is_some());
        let address = self.move_target.take().or_else(|| {
            let fallback = (self.config.fallback_controllers.iter())
                .filter(|it| self.backoff.has_failures() && !cluster.controllers.contains(it));
            let current = self.open.as_ref().map(|open| open.address.as_str());
            let controllers = cluster.controllers.iter().chain(fallback);
            self.selector.select_controller(controllers, current, &mut self.random)
        });
        let Some(address) = address else { return self.stop_dialing() };
        self.dial = Some(Dial { address: address.clone(), started_at: now, is_move });
        let handshake_timeout = self.handshake_timeout;
        let request = DialRequest { address, cluster, keys, handshake_timeout };
        self.actions.push_back(LinkAction::Dial(Box::new(request)));
    }

    fn cancel_dial(&mut self, predicate: impl FnOnce(&mut Dial) -> bool) {
        if self.dial.take_if(predicate).is_some() {
            self.actions.push_back(LinkAction::CancelDial);
        }
    }

    fn take_connection(&mut self, now: Instant) -> Option<OpenConnection> {
        let open = self.open.take()?;
        if open.liveness.is_welcomed() && now >= open.opened_at + STABLE_CONNECTION_AGE {
            self.backoff.reset_delay();
            self.selector.restart_round(&open.address);
        }
        Some(open)
    }

    fn record_failure(
        &mut self,
        kind: FailureKind,
        address: &str,
        cause: &str,
        delay_start: Instant,
        now: Instant,
    ) {
        let max_delay = self.backoff.record_failure(kind, self.config.is_metered);
        let delay = max_delay.mul_f64(self.random.random_range(0.25..1.0));
        self.dials_at = self.dials_at.map(|_| delay_start + delay);
        let error = format!("controller={address}: {cause}");
        if self.backoff.poll_warning(kind, now) {
            self.actions.push_back(LinkAction::LogWarning(error.clone()));
        }
        self.error = Some(error);
    }
}
