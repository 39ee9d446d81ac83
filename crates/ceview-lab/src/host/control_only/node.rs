//! One control-only node: drives a [`ControlClient`] over TLS, and models what an agent adds to it.

use std::collections::{BTreeSet, VecDeque};
use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use ceview_agent::platform::ByteStream;
use ceview_checker::{ControlOnlyEffect, Timestamp};
use ceview_model::control::{
    ControllerMessage, IdentityProof, MAX_DIAL_DELAY, NodeMessage, PeerTarget, Rejection,
};
use ceview_model::{
    Endpoints, Head, InstanceId, Keys, NodeId, Operation, ProxyListener, ViewChange, WireguardKey,
};
use ceview_node::{
    ClientConfig, ClientError, ClientEvent, ClockReading, ControlClient, HeartbeatSettings,
    KeyPair, Millis, SecretKeys, StoredNode, Transfer,
};
use ceview_proto::{
    ChannelBinding, ConnectedController, IdentityKeyPair, NodeSideStream, StreamEvent,
};
use futures::future::OptionFuture;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_util::either::Either;

use super::connections::{Connections, DIAL_TIMEOUT, sample_backoff};
use super::recorder::NodeStatus;
use crate::host::messages::ControlOnlyNodeSetup;

/// A full agent leaves its proxy after this long without the answer to a heartbeat.
const LATE_ANSWER_DELAY: Duration = Duration::from_secs(2);

type Transport = Either<ceview_proxy::Stream, Box<dyn ByteStream>>;

/// What the host and the node's task share.
#[derive(Default)]
pub struct NodeHandle {
    status: Mutex<NodeStatus>,
    has_edit: Notify,
}

impl NodeHandle {
    pub fn lock_status(&self) -> MutexGuard<'_, NodeStatus> {
        self.status.lock()
    }

    /// Runs `edit`, and wakes the node.
    pub fn edit_status(&self, edit: impl FnOnce(&mut NodeStatus)) {
        edit(&mut self.status.lock());
        self.has_edit.notify_one();
    }
}

pub struct ControlOnlyNode {
    client: ControlClient,
    handle: Arc<NodeHandle>,
    connections: Arc<Connections>,
    /// The node carries the sessions of its connection group.
    is_proxy: bool,
    lan_address: SocketAddr,
    heartbeat: HeartbeatSettings,
    /// The peerings that are neither granted nor refused.
    open_peerings: BTreeSet<PeerTarget>,
    /// The owners of switched keys, each with the time at which the node confirms it.
    confirmations: VecDeque<(Instant, NodeId)>,
    is_resyncing: bool,
}

struct Session {
    stream: NodeSideStream<Transport>,
    binding: ChannelBinding,
    controller: SocketAddr,
    is_proxied: bool,
    transfer: Transfer,
    heartbeat_interval: Duration,
    /// When the next heartbeat is due, unless one is unanswered.
    heartbeat_at: Instant,
    /// When the unanswered heartbeat was sent.
    probe_sent_at: Option<Instant>,
    received_at: Instant,
}

impl Session {
    fn create_proof(&self, pair: &KeyPair) -> IdentityProof {
        IdentityKeyPair::from_seed(pair.secrets.identity).create_proof(&self.binding)
    }
}

fn convert_head(head: Head) -> (u64, u64) {
    (head.epoch, head.generation.0)
}

impl ControlOnlyNode {
    pub fn new(
        setup: ControlOnlyNodeSetup,
        is_proxy: bool,
        connections: Arc<Connections>,
    ) -> Result<Self> {
        let heartbeat = HeartbeatSettings::new(setup.is_metered);
        let config = ClientConfig {
            name: setup.name.into(),
            instance: InstanceId(rand::random_range(1..=u64::MAX)),
            token_secret: Some(setup.token_secret),
            heartbeat_timeout: heartbeat.timeout,
            seed: rand::random(),
        };
        let mut client =
            ControlClient::restore(config, StoredNode::default(), ClockReading::default())?;
        client.set_cluster(connections.shared.cluster.clone());
        let direct = vec![connections.shared.endpoint.0];
        client.set_endpoints(Endpoints { direct, ..Endpoints::default() });
        let handle = Arc::<NodeHandle>::default();
        handle.lock_status().open_peering_count = setup.peer_names.len() as u64;
        Ok(Self {
            client,
            handle,
            connections,
            is_proxy,
            lan_address: setup.lan_address,
            heartbeat,
            open_peerings: (setup.peer_names.into_iter())
                .map(|name| PeerTarget::Name(name.into()))
                .collect(),
            confirmations: VecDeque::new(),
            is_resyncing: false,
        })
    }

    pub fn handle(&self) -> Arc<NodeHandle> {
        self.handle.clone()
    }

    /// Keeps the node connected while it has no fault, until a controller rejects it for good.
    pub async fn run(mut self: Box<Self>) {
        let mut failure_count = 0;
        loop {
            self.wait_for_fault_end().await;
            let Err(error) = self.run_session(failure_count).await;
            tracing::debug!(%error, "a control-only node has no session");
            failure_count = if self.client.is_established() { 0 } else { failure_count + 1 };
            self.client.handle_disconnect();
            self.handle.lock_status().controller = None;
            match error.downcast_ref() {
                Some(ClientError::Rejected(Rejection::Unavailable)) | None => {}
                Some(error) => {
                    let failure = || format!("a control-only node failed: {error}");
                    self.connections.shared.failure.lock().get_or_insert_with(failure);
                    return;
                }
            }
            if failure_count > 0 {
                Box::pin(sleep(sample_backoff(failure_count))).await;
            }
        }
    }

    async fn wait_for_fault_end(&self) {
        while self.handle.lock_status().fault_count > 0 {
            self.handle.has_edit.notified().await;
        }
    }

    async fn run_session(&mut self, failure_count: u32) -> Result<Infallible> {
        let mut session = Box::pin(self.open_session(failure_count)).await?;
        let connections = self.connections.clone();
        // A proxy enrolls directly, and then moves onto its own uplink.
        let proxy = connections.proxy.as_ref().filter(|_| !session.is_proxied);
        let mut uplink_opened = proxy.map(|proxy| {
            Box::pin(async { drop(proxy.uplink.subscribe().wait_for(Option::is_some).await) })
        });
        let mut timer = std::pin::pin!(sleep_until(session.heartbeat_at));
        loop {
            // A controller counts a closed session as live for 10 s, as it does a silent one.
            ensure!(self.handle.lock_status().fault_count == 0, "the node is partitioned");
            let deadline = self.advance_timers(&mut session, Instant::now());
            self.send_messages(&mut session);
            if deadline < timer.deadline() || timer.is_elapsed() {
                timer.as_mut().reset(deadline);
            }
            let result = tokio::select! {
                biased;
                event = session.stream.next_event() => self.handle_event(&mut session, event),
                () = &mut timer => self.check_silence(&session),
                () = self.handle.has_edit.notified() => Ok(()),
                Some(()) = OptionFuture::from(uplink_opened.as_mut()) => bail!("the uplink is open"),
            };
            result.inspect_err(|_| {
                self.handle.lock_status().lost_session_count += 1;
                if !session.is_proxied {
                    connections.record_failure(session.controller);
                }
            })?;
        }
    }

    /// Returns once a controller has given the node a view.
    async fn open_session(&mut self, failure_count: u32) -> Result<Box<Session>> {
        let connections = self.connections.clone();
        let uplink = match &connections.proxy {
            Some(proxy) if self.is_proxy => proxy.uplink.borrow().clone(),
            Some(proxy) => proxy.uplink.subscribe().wait_for(Option::is_some).await?.clone(),
            None => None,
        };
        // A full agent says so after an outage of its link, unless it has to dial a controller (R31).
        let can_wait = self.handle.lock_status().is_returning && uplink.is_some();
        let _permit = match self.client.view() {
            None => connections.shared.enrollments.acquire().await?,
            Some(_) => connections.admissions[usize::from(can_wait)].acquire().await?,
        };
        let admit = async {
            let (transport, controller) = match uplink {
                Some((uplink, controller)) => {
                    (Either::Left(uplink.open_stream().context("no stream")?), controller)
                }
                None => {
                    let (socket, controller) = connections.dial_controller(failure_count).await?;
                    (Either::Right(socket), controller)
                }
            };
            let mut session = self.start_session(transport, controller, can_wait).await?;
            while !self.client.is_established() {
                self.send_messages(&mut session);
                let event = session.stream.next_event().await;
                self.handle_event(&mut session, event)?;
            }
            anyhow::Ok(session)
        };
        // Boxed, so that a node which waits for its turn does not hold the state of a handshake.
        let mut session =
            timeout(if can_wait { MAX_DIAL_DELAY } else { DIAL_TIMEOUT }, Box::pin(admit))
                .await??;
        if self.is_proxy {
            // Without a public address, no full agent is offered this proxy.
            let lan_addresses = Vec::from_iter(Some(self.lan_address).filter(SocketAddr::is_ipv6));
            let listener = ProxyListener { lan_addresses, ..ProxyListener::default() };
            session.stream.queue(&NodeMessage::ProxyListener(listener.into()));
        }
        self.handle.lock_status().controller = Some(session.controller);
        Ok(session)
    }

    /// Runs the TLS handshake, and queues the `Hello`.
    async fn start_session(
        &mut self,
        transport: Transport,
        controller: SocketAddr,
        can_wait: bool,
    ) -> Result<Box<Session>> {
        self.store_state(self.get_clock_ms(Instant::now()));
        let keys = self.client.get_tls_keys().context("the node has no keys")?;
        let (tls_key, identity) =
            (keys.identity_key, IdentityKeyPair::from_seed(keys.secrets.identity));
        let is_proxied = matches!(transport, Either::Left(_));
        let connector = &self.connections.shared.connector;
        let ConnectedController { stream, binding } = match can_wait {
            true => connector.connect_in_turn(transport, &identity).await?,
            false => connector.connect(transport, &identity).await?,
        };
        let heartbeat_interval = match is_proxied && !self.connections.shared.has_slow_heartbeats {
            true => HeartbeatSettings::new(false).interval,
            false => self.heartbeat.interval + Duration::from_secs(1).mul_f64(rand::random()),
        };
        let now = Instant::now();
        let mut session = Box::new(Session {
            stream,
            binding,
            controller,
            is_proxied,
            transfer: Transfer::default(),
            heartbeat_interval,
            heartbeat_at: now + heartbeat_interval,
            probe_sent_at: None,
            received_at: now,
        });
        let mut message = self.client.handle_connect(tls_key, |pair| session.create_proof(pair));
        if let NodeMessage::Hello(hello) = &mut message {
            hello.lan_addresses = vec![self.lan_address.ip()];
        }
        session.stream.queue(&message);
        Ok(session)
    }

    fn get_clock_ms(&self, now: Instant) -> Millis {
        (now - self.connections.shared.started_at).as_millis() as Millis
    }

    /// Generates the keys that are due, and reports each write as done without performing it.
    fn store_state(&mut self, boot_ms: Millis) {
        if let Some(request) = self.client.get_key_request() {
            // No tunnel uses the WireGuard key, so it needs no private half.
            let mut public_key: [u8; 32] = rand::random();
            public_key[31] &= 0x3f;
            let secrets = SecretKeys { wireguard: [0; 32], identity: rand::random() };
            self.client.add_keys(KeyPair::new(request, WireguardKey(public_key), secrets));
        }
        while self.client.poll_write(ClockReading { boot_ms, ..ClockReading::default() }).is_some()
        {
            self.client.handle_write_result(Ok(()), boot_ms);
        }
    }

    /// Performs what is due at `now`, and returns the next time at which something is.
    fn advance_timers(&mut self, session: &mut Session, now: Instant) -> Instant {
        while let Some((_, owner)) = self.confirmations.pop_front_if(|entry| entry.0 <= now) {
            self.client.confirm_keys(owner);
        }
        if self.confirmations.is_empty() {
            self.confirmations = VecDeque::new();
        }
        let mut status = self.handle.lock_status();
        if status.peerings_due_at.take_if(|due_at| *due_at <= now).is_some() {
            status.has_requested_peerings = true;
            self.open_peerings.iter().for_each(|it| self.client.request_peering(it.clone()));
        }
        if session.probe_sent_at.is_none() && session.heartbeat_at <= now {
            self.client.request_heartbeat();
            session.probe_sent_at = Some(now);
            session.heartbeat_at = now + session.heartbeat_interval;
        }
        let session_deadline = match session.probe_sent_at {
            Some(_) => session.received_at + self.heartbeat.timeout,
            None => session.heartbeat_at,
        };
        let client_deadline = (self.client.poll_timeout(self.get_clock_ms(now)))
            .map(|time_ms| self.connections.shared.started_at + Duration::from_millis(time_ms));
        let confirms_at = self.confirmations.front().map(|entry| entry.0);
        let others = [client_deadline, confirms_at, status.peerings_due_at];
        others.into_iter().flatten().fold(session_deadline, Instant::min)
    }

    fn check_silence(&self, session: &Session) -> Result<()> {
        let timeout = self.heartbeat.timeout;
        ensure!(session.received_at.elapsed() < timeout, "no message within timeout={timeout:?}");
        Ok(())
    }

    fn send_messages(&mut self, session: &mut Session) {
        let now_ms = self.get_clock_ms(Instant::now());
        self.store_state(now_ms);
        let mut status = self.handle.lock_status();
        while let Some(message) = self.client.poll_message(now_ms, |it| session.create_proof(it)) {
            if let NodeMessage::Ack { epoch, generation }
            | NodeMessage::EarlyAck { epoch, generation, .. } = message
            {
                status.record_ack((epoch, generation.0));
            }
            status.message_count += 1;
            session.stream.queue(&message);
        }
        status.is_enrolled = status.is_enrolled || self.client.check_forwarding(now_ms).is_ok();
    }

    fn handle_event(
        &mut self,
        session: &mut Session,
        event: Result<StreamEvent<ControllerMessage>, ceview_proto::FrameError>,
    ) -> Result<()> {
        let message = match event? {
            StreamEvent::Message(message) => message,
            StreamEvent::Flushed => return Ok(()),
            StreamEvent::Closed => bail!("the controller closed the session"),
        };
        let now = Instant::now();
        self.record_received(session, &message, now);
        let message = match message {
            ControllerMessage::Chunk { chunk, is_last } => {
                session.transfer.add_chunk(chunk, is_last)?
            }
            message => Some(message),
        };
        if let Some(event) = message.map(|it| self.client.handle_message(it)).transpose()?.flatten()
        {
            self.handle_client_event(event, now);
        }
        ensure!(!self.client.needs_reconnect(), "the node has to resync");
        Ok(())
    }

    /// Schedules the next heartbeat as an agent does: through a proxy when the controller says, and
    /// on a direct connection after an interval without an update.
    fn record_received(&self, session: &mut Session, message: &ControllerMessage, now: Instant) {
        let mut status = self.handle.lock_status();
        status.message_count += 1;
        session.received_at = now;
        session.heartbeat_at = match *message {
            ControllerMessage::Current { heartbeat_delay } => {
                match self.connections.shared.has_slow_heartbeats {
                    true => session.heartbeat_at,
                    false => session.heartbeat_at.min(now + heartbeat_delay),
                }
            }
            ControllerMessage::Detached => session.heartbeat_at,
            ControllerMessage::Update(_) | ControllerMessage::Heartbeat if !session.is_proxied => {
                session.probe_sent_at.unwrap_or(now) + session.heartbeat_interval
            }
            _ => return,
        };
        let is_late = session.probe_sent_at.take().is_some_and(|it| now > it + LATE_ANSWER_DELAY);
        status.late_answer_count += u32::from(is_late);
    }

    fn handle_client_event(&mut self, event: ClientEvent, now: Instant) {
        match event {
            ClientEvent::Welcomed { .. } => {
                self.handle.lock_status().record_welcome(Timestamp::now())
            }
            ClientEvent::ResyncRequired(_) => self.is_resyncing = true,
            ClientEvent::SnapshotApplied(change) => {
                let head = self.client.view().map(|view| view.head).unwrap_or_default();
                let is_resync = std::mem::take(&mut self.is_resyncing);
                self.handle.lock_status().record_snapshot(convert_head(head), is_resync);
                self.handle_view_change(&change, now);
            }
            ClientEvent::Applied { update, change } => {
                let (from, to) = (convert_head(update.from), convert_head(update.to));
                self.handle.lock_status().record_update(from, to);
                for (generation, delta) in &update.deltas {
                    // A renumber translates the rules, in a generation for each wave.
                    if delta.iter().any(Operation::edits_rules)
                        && !delta.iter().any(|it| matches!(it, Operation::SetAddresses(..)))
                    {
                        self.record_effect(ControlOnlyEffect::Rules { generation: generation.0 });
                    }
                }
                self.handle_view_change(&change, now);
            }
            ClientEvent::PeeringRefused { target, .. } => drop(self.open_peerings.remove(&target)),
            _ => return,
        }
        self.handle.lock_status().open_peering_count = self.open_peerings.len() as u64;
    }

    fn handle_view_change(&mut self, change: &ViewChange, now: Instant) {
        let Some(view) = self.client.view() else { return };
        for record in change.previous_records.keys().filter_map(|&id| view.get_record(id)) {
            if matches!(record.keys, Keys::Switched { .. }) {
                let confirms_at = now + self.connections.shared.confirm_delay;
                self.confirmations.push_back((confirms_at, record.id));
            }
            if !self.open_peerings.is_empty() {
                self.open_peerings.remove(&PeerTarget::Name(record.identity.name.clone()));
            }
        }
        if self.open_peerings.is_empty() {
            self.open_peerings = BTreeSet::new();
        }
        let Some(previous) = change.previous_records.get(&view.local.id) else { return };
        if previous.as_ref().is_some_and(|it| it.keys.active() != view.local.keys.active()) {
            self.record_effect(ControlOnlyEffect::KeySwitch);
        }
        if previous
            .as_ref()
            .is_some_and(|it| it.addresses.active() != view.local.addresses.active())
        {
            self.record_effect(ControlOnlyEffect::AddressSwitch);
        }
        if let Some(proxy) = self.connections.proxy.as_ref().filter(|_| self.is_proxy) {
            let seed = self.client.get_tls_keys().map(|keys| keys.secrets.identity);
            proxy.identity_seed.send_replace(seed);
        }
    }

    fn record_effect(&self, effect: ControlOnlyEffect) {
        let returned_at = self.handle.lock_status().returned_at;
        self.connections.shared.effects.record_effect(effect, returned_at);
    }
}
