//! Serves the uplink of one dedicated relay: authenticates it, enrolls it and sends it the directory (R41).

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use ceview_model::control::ClusterInfo;
use ceview_model::{IdentityKey, NodeId, Release, rank_relays};
use ceview_proto::{MAX_HELLO_FRAME_BYTES, MessageStream, NodeAcceptor, RecordStream, StreamEvent};
use ceview_relay::uplink::{
    HEARTBEAT_INTERVAL, MAX_NODE_COUNT, RelayMessage, SILENCE_TIMEOUT, UplinkMessage,
};
use ceview_relay::{Counters, RelayStatus};
use ceview_rollout::{
    Action, ClusterTime, Command, Mesh, Notice, Refusal, RelayAction, Reply, Request, TokenHash,
};
use ceview_session::Negotiation;
use parking_lot::Mutex;
use smol_str::SmolStr;
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::time::{MissedTickBehavior, sleep, sleep_until, timeout};

use super::feed::DirectoryFeed;
use crate::raft::Replica;
use crate::state::SharedState;

/// Check requests beyond this count are dropped, and later rounds repeat them.
const MAX_QUEUED_CHECK_COUNT: usize = 64 * 1024;
/// The directory is compared, and the relay's requests are read, only while fewer bytes wait for it.
const MAX_QUEUED_BYTES: usize = 256 << 10;
/// Limits a relay to 20,000 lookups and keepalive requests a second, after a burst of `MAX_BURST_TIME`.
const TIME_PER_REQUEST: Duration = Duration::from_micros(50);
const MAX_BURST_TIME: Duration = Duration::from_millis(500);

type Stream = MessageStream<RecordStream<TcpStream>, RelayMessage, UplinkMessage>;

/// What a relay has last reported to this controller.
#[derive(Clone)]
pub(crate) struct RelayReport {
    pub version: SmolStr,
    pub status: RelayStatus,
}

struct Registration {
    key: IdentityKey,
    /// Dropping it closes the uplink.
    check_requests: mpsc::Sender<(NodeId, Vec<u8>)>,
    report: RelayReport,
}

/// The newest uplink of each relay, by name.
#[derive(Default)]
pub(crate) struct RelayUplinks {
    by_name: Mutex<HashMap<SmolStr, Registration>>,
    /// Those of the controller's own relay.
    pub own_counters: Arc<Counters>,
}

impl RelayUplinks {
    /// Returns `None` unless the relay is connected.
    pub fn get_report(&self, name: &str) -> Option<RelayReport> {
        let by_name = self.by_name.lock();
        by_name.get(name).filter(|it| !it.check_requests.is_closed()).map(|it| it.report.clone())
    }

    pub(super) fn send_check_request(&self, cluster: &ClusterInfo, node_id: NodeId, bytes: &[u8]) {
        let indexes = rank_relays(node_id, cluster.relays.iter().map(|relay| relay.key));
        for uplink in self.by_name.lock().values() {
            if indexes.iter().any(|&index| cluster.relays[index].key == uplink.key) {
                let _is_queued = uplink.check_requests.try_send((node_id, bytes.into())).is_ok();
            }
        }
    }
}

struct Uplink<'a> {
    state: &'a SharedState,
    replica: &'a Replica,
    stream: Stream,
    key: IdentityKey,
    token_hash: Option<TokenHash>,
    feed: Option<DirectoryFeed>,
    /// After `Subscribe`: the replicated clock at the last heartbeat.
    reported_time: Option<ClusterTime>,
    cluster_version: Option<u64>,
    /// When the relay's earlier requests are paid for.
    requests_paid_at: Instant,
}

/// Runs until the connection fails, the relay is removed, or `is_serving` returns false.
pub(crate) async fn serve_uplink(
    (state, replica, acceptor): (&SharedState, &Replica, &NodeAcceptor),
    socket: std::net::TcpStream,
    handshake_permit: impl Send,
    is_serving: impl Fn() -> bool,
) -> Result<Infallible> {
    let open = async {
        let (stream, key) = acceptor.accept_relay(TcpStream::from_std(socket)?).await?;
        let mut stream = Stream::new(stream, MAX_HELLO_FRAME_BYTES);
        let Some(RelayMessage::Hello { token_secret, version }) = stream.receive().await? else {
            bail!("the first message is no Hello");
        };
        let release = Release { version: version.into(), ..Release::CURRENT };
        ensure!(release.is_valid(), "the version is invalid");
        let mut uplink = Uplink {
            state,
            replica,
            stream,
            key,
            token_hash: token_secret.map(|secret| TokenHash::from_secret(&secret)),
            feed: None,
            reported_time: None,
            cluster_version: None,
            requests_paid_at: Instant::now(),
        };
        let name = uplink.authenticate().await?;
        Ok((uplink, name, release.version))
    };
    let (mut uplink, name, version) = timeout(Negotiation::HELLO_TIMEOUT, open).await??;
    drop(handshake_permit);
    let (check_requests, queue) = mpsc::channel(MAX_QUEUED_CHECK_COUNT);
    let report = RelayReport { version, status: RelayStatus::default() };
    let registration = Registration { key: uplink.key, check_requests, report };
    {
        let mut by_name = state.relay_uplinks.by_name.lock();
        by_name.retain(|_, it| !it.check_requests.is_closed());
        by_name.insert(name.clone(), registration);
    }
    uplink.stream.queue(&UplinkMessage::Welcome { name: name.to_string() });
    uplink.exchange_messages(&name, queue, is_serving).await
}

impl Uplink<'_> {
    /// Waits without blocking a thread, because the controller's own relay shares the runtime.
    async fn read_state<T>(state: &SharedState, read: impl FnOnce(&Mesh) -> T) -> T {
        loop {
            if let Some(mesh) = state.try_read() {
                return read(&mesh);
            }
            sleep(Duration::from_millis(1)).await;
        }
    }

    async fn find_name(&mut self) -> Result<SmolStr, Refusal> {
        let unix_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let (key, token_hash) = (self.key, self.token_hash);
        let find = |mesh: &Mesh| mesh.authenticate_relay(key, token_hash, unix_ms).cloned();
        Self::read_state(self.state, find).await
    }

    /// Returns the relay's name. A refusal stops the relay, so it needs a current state.
    async fn authenticate(&mut self) -> Result<SmolStr> {
        if let Ok(name) = self.find_name().await {
            return Ok(name);
        }
        self.replica.ensure_linearizable().await?;
        let refusal = match self.find_name().await {
            Ok(name) => return Ok(name),
            Err(refusal) => refusal,
        };
        self.stream.queue(&UplinkMessage::Refused(refusal.message.to_string()));
        // Closing with unread messages would reset the connection before the relay has the answer.
        let drain = async {
            self.stream.close().await?;
            while self.stream.receive().await?.is_some() {}
            anyhow::Ok(())
        };
        let _is_delivered = timeout(HEARTBEAT_INTERVAL, drain).await.is_ok();
        bail!(refusal.message)
    }

    async fn exchange_messages(
        &mut self,
        name: &str,
        mut check_requests: mpsc::Receiver<(NodeId, Vec<u8>)>,
        is_serving: impl Fn() -> bool,
    ) -> Result<Infallible> {
        let mut heartbeats = tokio::time::interval(HEARTBEAT_INTERVAL);
        heartbeats.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut received_at = Instant::now();
        loop {
            let has_room = self.stream.get_queued_bytes() < MAX_QUEUED_BYTES;
            let due_at = self.feed.as_ref().map(|feed| feed.due_at).filter(|_| has_room);
            let mut batch = Vec::new();
            let next_event = async {
                match has_room {
                    true => self.stream.next_event().await,
                    false => Ok(self.stream.flush().await.map(|()| StreamEvent::Flushed)?),
                }
            };
            tokio::select! {
                event = next_event => {
                    match event? {
                        StreamEvent::Message(message) => self.handle_message(name, message).await?,
                        StreamEvent::Flushed if has_room => continue,
                        StreamEvent::Flushed => {}
                        StreamEvent::Closed => bail!("the relay closed the connection"),
                    }
                    received_at = Instant::now();
                }
                _ = heartbeats.tick() => {
                    ensure!(is_serving(), "this controller has no majority");
                    ensure!(received_at.elapsed() < SILENCE_TIMEOUT, "the relay is silent");
                    ensure!(self.authenticate().await? == name, "the relay has another name");
                    self.send_heartbeat().await;
                }
                count = check_requests.recv_many(&mut batch, MAX_NODE_COUNT), if has_room => {
                    ensure!(count > 0, "the relay has opened another uplink");
                    self.stream.queue(&UplinkMessage::CheckRequests(batch));
                }
                () = wait_until(due_at), if due_at.is_some() => self.compare_slice().await?,
            }
        }
    }

    /// The replicated clock advances only while a majority commits (R5).
    async fn send_heartbeat(&mut self) {
        let Some(previous) = self.reported_time else {
            return self.stream.queue(&UplinkMessage::Heartbeat);
        };
        let now = Self::read_state(self.state, Mesh::now).await;
        self.reported_time = Some(now);
        let has_advanced = now != previous;
        self.stream.queue(if has_advanced {
            &UplinkMessage::Progress
        } else {
            &UplinkMessage::Heartbeat
        });
    }

    async fn handle_message(&mut self, name: &str, message: RelayMessage) -> Result<()> {
        match message {
            RelayMessage::Hello { .. } => bail!("a second Hello"),
            RelayMessage::Status(status) => {
                let mut by_name = self.state.relay_uplinks.by_name.lock();
                by_name.entry(name.into()).and_modify(|it| it.report.status = status);
            }
            RelayMessage::Subscribe => {
                ensure!(self.feed.is_none(), "a second Subscribe");
                // The relay may have a later directory, in which a node is revoked.
                self.replica.ensure_linearizable().await?;
                self.feed = Some(DirectoryFeed::new());
                self.reported_time = Some(Self::read_state(self.state, Mesh::now).await);
                self.stream.queue(&UplinkMessage::Progress);
            }
            RelayMessage::Lookup(node_ids) => {
                self.limit_rate(node_ids.len()).await?;
                let feed = self.feed.as_mut().context("a Lookup before Subscribe")?;
                let answer =
                    Self::read_state(self.state, |mesh| feed.answer_lookup(mesh, node_ids));
                self.stream.queue(&answer.await);
            }
            RelayMessage::Ready => self.enroll_relay().await?,
            RelayMessage::RequestKeepalives(node_ids) => {
                self.limit_rate(node_ids.len()).await?;
                node_ids.into_iter().for_each(|id| self.state.try_notify(id, Notice::Unreachable));
            }
        }
        Ok(())
    }

    async fn limit_rate(&mut self, request_count: usize) -> Result<()> {
        ensure!(request_count <= MAX_NODE_COUNT, "a message has {request_count} nodes");
        let now = Instant::now();
        self.requests_paid_at =
            self.requests_paid_at.max(now) + TIME_PER_REQUEST * request_count as u32;
        if self.requests_paid_at > now + MAX_BURST_TIME {
            sleep(self.requests_paid_at - now - MAX_BURST_TIME).await;
        }
        Ok(())
    }

    async fn compare_slice(&mut self) -> Result<()> {
        let cluster = self.state.get_cluster_info();
        if self.cluster_version.replace(cluster.version) != Some(cluster.version) {
            self.stream.queue(&UplinkMessage::Cluster(cluster));
        }
        let feed = self.feed.as_mut().context("the relay has not subscribed")?;
        let message = Self::read_state(self.state, |mesh| feed.compare_slice(mesh)).await;
        message.inspect(|message| self.stream.queue(message));
        Ok(())
    }

    async fn enroll_relay(&mut self) -> Result<()> {
        let is_enrolled = self.state.get_cluster_info().relays.iter().any(|it| it.key == self.key);
        let Some(token_hash) = self.token_hash.filter(|_| !is_enrolled) else { return Ok(()) };
        let action = Action::Relay(RelayAction::Enroll { token_hash, key: self.key });
        let request = Request::new(rand::random(), "controller", action);
        if let Reply::Operated(Err(refusal)) =
            self.replica.propose(Command::Operate(request.into())).await?
        {
            bail!(refusal.message);
        }
        // The relay learns of its enrollment with the next slice.
        self.feed.iter_mut().for_each(|feed| feed.due_at = Instant::now());
        Ok(())
    }
}

/// A timer would add a millisecond to each slice of a pass.
async fn wait_until(instant: Option<Instant>) {
    match instant.filter(|&instant| instant > Instant::now()) {
        Some(instant) => sleep_until(instant.into()).await,
        None => tokio::task::yield_now().await,
    }
}
