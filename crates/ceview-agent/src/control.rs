//! Keeps a node connected to one of the controllers.

mod connection;
mod dial;
mod relays;
mod timing;

use std::net::{IpAddr, SocketAddr};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use ceview_model::control::{ControllerMessage, IdentityProof, NodeMessage};
use ceview_node::{ControlClient, KeyPair, Now};
use ceview_proto::{ChannelBinding, HandshakeError, IdentityKeyPair};
use tokio_util::task::AbortOnDropHandle;

pub use self::connection::Connection;
pub use self::dial::Dialer;
use self::dial::{DialError, DialRequest, Dialed};
use self::relays::RelayResolver;
pub use self::timing::{FailureKind, HeartbeatSettings};
use self::timing::{Liveness, get_max_backoff};
use crate::platform::Platform;
use crate::{ControlCounters, NodeConfig};

const MIN_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(20);
/// A connection that lasts this long resets the backoff.
const STABLE_CONNECTION_AGE: Duration = Duration::from_secs(2);

pub enum LinkEvent {
    Message(ControllerMessage),
    /// A new connection replaced the previous one, if any.
    Opened,
    /// The connection, or an attempt to open one, failed. Another attempt is scheduled.
    Failed {
        is_certificate_untrusted: bool,
    },
}

struct OpenConnection {
    connection: Connection,
    liveness: Liveness,
    address: String,
    opened_at: Instant,
    relays: RelayResolver,
}

struct Dial {
    task: AbortOnDropHandle<Result<Box<Dialed>, DialError>>,
    address: String,
    is_redirect: bool,
}

pub struct ControlLink {
    dialer: Arc<Dialer>,
    source: Option<IpAddr>,
    platform: Arc<dyn Platform>,
    is_metered: bool,
    open: Option<Box<OpenConnection>>,
    dial: Option<Dial>,
    /// `None` once the node has given up connecting.
    dials_at: Option<Instant>,
    redirect: Option<String>,
    /// The token's controllers, for a node that was away while every known one moved.
    fallback_controllers: Vec<String>,
    /// The controllers that this round has not tried, in random order.
    untried: Vec<String>,
    failure_count: u32,
    handshake_timeout: Duration,
    /// The totals of closed connections.
    counters: ControlCounters,
    /// Why the last connection or attempt failed, until a controller serves the node.
    pub error: Option<String>,
}

impl ControlLink {
    pub fn new(dialer: Arc<Dialer>, config: &NodeConfig, now: Instant) -> Self {
        Self {
            dialer,
            source: config.control_source,
            platform: config.platform.clone(),
            is_metered: config.is_metered,
            open: None,
            dial: None,
            dials_at: Some(now),
            redirect: None,
            fallback_controllers: Vec::new(),
            untried: Vec::new(),
            failure_count: 0,
            handshake_timeout: MIN_HANDSHAKE_TIMEOUT,
            counters: ControlCounters::default(),
            error: None,
        }
    }

    pub fn get_heartbeat_settings(is_metered: bool) -> HeartbeatSettings {
        if is_metered { HeartbeatSettings::METERED } else { HeartbeatSettings::DEFAULT }
    }

    pub fn set_fallback_controllers(&mut self, addresses: Vec<String>) {
        self.fallback_controllers = addresses;
    }

    pub fn connection(&self) -> Option<&Connection> {
        self.open.as_ref().map(|open| &open.connection)
    }

    pub fn get_counters(&self) -> ControlCounters {
        let mut counters = self.counters;
        self.connection().inspect(|connection| connection.add_to_counters(&mut counters));
        counters
    }

    /// Receives, dials and runs the timers. Call it until it returns `Pending`, and pass each
    /// message to the client and then to [`Self::record_received`].
    pub fn poll_event(
        &mut self,
        context: &mut Context<'_>,
        client: &mut ControlClient,
        now: Instant,
    ) -> Poll<LinkEvent> {
        if let Some(open) = &mut self.open {
            let cause = match open.connection.poll_receive(context) {
                Poll::Ready(Ok(Some(message))) => return Poll::Ready(LinkEvent::Message(message)),
                Poll::Ready(Ok(None)) => Some("it closed the connection".into()),
                Poll::Ready(Err(error)) => Some(error.to_string()),
                Poll::Pending => open.check_liveness(client, now).err(),
            };
            if let Some(cause) = cause {
                self.close_connection(client, FailureKind::Temporary, &cause, now);
                return Poll::Ready(LinkEvent::Failed { is_certificate_untrusted: false });
            }
        }
        if self.get_dial_time().is_some_and(|time| time <= now) {
            self.start_dial(client);
        }
        let Some(dial) = &mut self.dial else { return Poll::Pending };
        let result = std::task::ready!(Pin::new(&mut dial.task).poll(context));
        let address = std::mem::take(&mut dial.address);
        self.dial = None;
        Poll::Ready(match result.unwrap_or_else(|error| Err(DialError::Connect(error.into()))) {
            Ok(dialed) => self.open_connection(*dialed, address, client, now),
            // Waiting for the host's other nodes is no failure, but another controller may be free.
            Err(DialError::Busy) => {
                context.waker().wake_by_ref();
                return Poll::Pending;
            }
            Err(error) => self.handle_dial_error(&error, &address, now),
        })
    }

    /// Returns the relays' addresses after each new connection and each change of the cluster.
    pub fn poll_relays(
        &mut self,
        context: &mut Context<'_>,
        client: &ControlClient,
    ) -> Poll<Vec<SocketAddr>> {
        match self.open.as_mut().filter(|_| client.is_established()) {
            Some(open) => {
                open.relays.poll_relays(context, client.cluster(), open.connection.remote)
            }
            None => Poll::Pending,
        }
    }

    /// Sends a heartbeat now, and dials again if it gets no answer.
    pub fn probe_connection(&mut self, client: &mut ControlClient, now: Instant) {
        if let Some(open) = &mut self.open {
            open.liveness.record_probe(now);
            client.request_heartbeat();
        }
    }

    pub fn is_awaiting_reply(&self) -> bool {
        self.open.as_ref().is_some_and(|open| open.liveness.get_suspicion_time().is_some())
    }

    pub fn record_received(&mut self, client: &ControlClient, now: Instant) {
        let Some(open) = &mut self.open else { return };
        open.liveness.record_received(client.is_established(), now);
        if client.is_established() {
            self.error = None;
            // The controller was only slow.
            self.dial.take_if(|dial| !dial.is_redirect);
        }
    }

    /// Sends what `client` has to say, and shows each message to `observe` first.
    pub fn send_messages(
        &mut self,
        context: &mut Context<'_>,
        client: &mut ControlClient,
        now: Now,
        mut observe: impl FnMut(&NodeMessage),
    ) {
        let Some(open) = &mut self.open else { return };
        let binding = open.connection.binding;
        while open.connection.has_capacity()
            && let Some(message) =
                client.poll_message(now.boot_ms, |pair| create_proof(pair, &binding))
        {
            observe(&message);
            open.connection.queue_message(&message);
            open.liveness.record_sent(now.instant);
        }
        open.liveness.set_owes_ack(client.owes_ack(), now.instant);
        let was_full = !open.connection.has_capacity();
        match open.connection.flush(context) {
            Ok(()) if was_full && open.connection.has_capacity() => context.waker().wake_by_ref(),
            Ok(()) => {}
            // The receiving side reports the failure, after any rejection that is still unread.
            Err(error) => tracing::debug!(%error, "cannot write to the control connection"),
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
        self.error = Some(format!("controller={}: {cause}", open.address));
        self.schedule_dial(kind, now);
    }

    pub fn stop_dialing(&mut self) {
        self.dials_at = None;
        self.dial = None;
    }

    /// Moves to `address` once a connection to it is open.
    pub fn redirect_to(&mut self, address: String) {
        if self.dial.is_none() && self.open.as_ref().is_some_and(|open| open.address != address) {
            self.redirect = Some(address);
        }
    }

    /// Returns when [`Self::poll_event`] has work even without a wakeup.
    pub fn poll_timeout(&self, client: &ControlClient, now: Instant) -> Option<Instant> {
        let dial_time = self.get_dial_time().filter(|_| client.get_tls_keys().is_some());
        let Some(open) = &self.open else { return dial_time };
        Some(dial_time.into_iter().fold(open.liveness.poll_timeout(now), Instant::min))
    }

    fn get_dial_time(&self) -> Option<Instant> {
        let dials_at = self.dials_at.filter(|_| self.dial.is_none())?;
        match &self.open {
            Some(open) if self.redirect.is_none() => {
                Some(open.liveness.get_suspicion_time()?.max(dials_at))
            }
            _ => Some(dials_at),
        }
    }

    fn start_dial(&mut self, client: &ControlClient) {
        let Some(keys) = client.get_tls_keys().cloned() else { return };
        let is_redirect = self.redirect.is_some();
        let Some(address) = self.redirect.take().or_else(|| self.choose_controller(client)) else {
            return self.stop_dialing();
        };
        let request = DialRequest {
            address: address.clone(),
            cluster: client.cluster().clone(),
            keys,
            source: self.source,
            handshake_timeout: self.handshake_timeout,
            platform: self.platform.clone(),
        };
        let dialer = self.dialer.clone();
        let task = AbortOnDropHandle::new(tokio::spawn(async move { dialer.dial(request).await }));
        self.dial = Some(Dial { task, address, is_redirect });
    }

    /// Tries every controller once, in random order, before it repeats one.
    fn choose_controller(&mut self, client: &ControlClient) -> Option<String> {
        let controllers = &client.cluster().controllers;
        if self.untried.is_empty() {
            self.untried = controllers.clone();
            if self.failure_count > 0 {
                self.untried.extend_from_slice(&self.fallback_controllers);
            }
        }
        if let Some(open) = &self.open {
            self.untried.retain(|address| *address != open.address);
        }
        match self.untried.len() {
            0 => controllers.get(rand::random_range(0..controllers.len().max(1))).cloned(),
            count => Some(self.untried.swap_remove(rand::random_range(0..count))),
        }
    }

    fn open_connection(
        &mut self,
        dialed: Dialed,
        address: String,
        client: &mut ControlClient,
        now: Instant,
    ) -> LinkEvent {
        self.take_connection(now);
        let hello = client
            .handle_connect(dialed.tls_key, |pair| create_proof(pair, &dialed.controller.binding));
        let settings = Self::get_heartbeat_settings(self.is_metered);
        let liveness = Liveness::new(settings, dialed.round_trip_time, rand::random(), now);
        let mut connection = Connection::new(dialed);
        connection.queue_message(&hello);
        if self.untried.is_empty() || self.failure_count == 0 {
            self.untried = client.cluster().controllers.clone();
            self.untried.retain(|other| *other != address);
        }
        self.handshake_timeout = MIN_HANDSHAKE_TIMEOUT;
        let relays = RelayResolver::default();
        self.open = Some(Box::new(OpenConnection {
            connection,
            liveness,
            address,
            opened_at: now,
            relays,
        }));
        LinkEvent::Opened
    }

    fn take_connection(&mut self, now: Instant) -> Option<Box<OpenConnection>> {
        let open = self.open.take()?;
        open.connection.add_to_counters(&mut self.counters);
        if now - open.opened_at >= STABLE_CONNECTION_AGE {
            self.failure_count = 0;
        }
        Some(open)
    }

    fn handle_dial_error(&mut self, error: &DialError, address: &str, now: Instant) -> LinkEvent {
        let is_certificate_untrusted = matches!(
            error,
            DialError::Handshake(
                HandshakeError::UntrustedCertificate(_) | HandshakeError::InvalidTrustAnchors(_)
            )
        );
        let kind = match error {
            DialError::Connect(_) | DialError::Timeout | DialError::Busy => {
                FailureKind::Unreachable
            }
            DialError::HandshakeTimeout | DialError::Handshake(_) => FailureKind::Temporary,
        };
        if matches!(error, DialError::HandshakeTimeout) {
            self.handshake_timeout = (self.handshake_timeout * 3 / 2).min(MAX_HANDSHAKE_TIMEOUT);
        }
        self.error = Some(format!("controller={address}: {error}"));
        self.schedule_dial(kind, now);
        LinkEvent::Failed { is_certificate_untrusted }
    }

    fn schedule_dial(&mut self, kind: FailureKind, now: Instant) {
        let max_backoff = get_max_backoff(self.failure_count, kind, self.is_metered);
        self.failure_count = self.failure_count.saturating_add(1);
        if let Some(dials_at) = &mut self.dials_at {
            *dials_at = now + max_backoff.mul_f64(rand::random_range(0.25..1.0));
        }
    }
}

impl OpenConnection {
    fn check_liveness(&mut self, client: &mut ControlClient, now: Instant) -> Result<(), String> {
        let is_overdue = self.liveness.get_suspicion_time().is_some_and(|time| time <= now);
        if is_overdue && self.connection.has_received_within(Duration::from_secs(1)) {
            self.liveness.record_progress(now);
        }
        if self.liveness.get_expiry() <= now {
            return Err("it did not answer within the heartbeat timeout".into());
        }
        if self.liveness.poll_heartbeat(now) {
            client.request_heartbeat();
        }
        Ok(())
    }
}

fn create_proof(pair: &KeyPair, binding: &ChannelBinding) -> IdentityProof {
    IdentityKeyPair::from_seed(pair.secrets.identity).create_proof(binding)
}
