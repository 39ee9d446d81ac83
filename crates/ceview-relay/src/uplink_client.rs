//! A dedicated relay's uplinks to the controllers.

use std::collections::{HashMap, HashSet};
use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use ceview_model::{NodeId, Release};
use ceview_proto::{
    IdentityKeyPair, MAX_CONTROLLER_FRAME_BYTES, MessageStream, NodeConnector, StreamEvent,
};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::sync::{broadcast, mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, sleep, timeout};

use crate::directory::SharedDirectory;
use crate::storage::Identity;
use crate::uplink::{
    HEARTBEAT_INTERVAL, MAX_NODE_COUNT, RelayMessage, SILENCE_TIMEOUT, UplinkMessage,
};
use crate::{Counters, NodeDatagram, RelayRefused};

const DIAL_TIMEOUT: Duration = Duration::from_secs(5);
const REDIAL_DELAY: Duration = Duration::from_millis(500);
/// Every controller sends a check request for a node behind NAT, and a metered one pays for each.
const MIN_CHECK_REQUEST_INTERVAL: Duration = Duration::from_millis(100);
/// An uplink whose controller leaves this many bytes unread is closed.
const MAX_QUEUED_BYTES: usize = 4 << 20;

type Stream<S> = MessageStream<S, UplinkMessage, RelayMessage>;

/// What the uplinks share with the rest of the process.
pub(crate) struct Uplinks {
    pub identity: watch::Sender<Identity>,
    pub directory: Arc<SharedDirectory>,
    /// The directory has every node, so the relay serves.
    pub is_complete: watch::Sender<bool>,
    pub counters: Arc<Counters>,
    pub node_datagrams: mpsc::Sender<NodeDatagram>,
    /// Held by the uplink that carries the directory.
    pub subscription: tokio::sync::Mutex<()>,
    /// The nodes that have had a check request since the instant.
    pub checked_nodes: Mutex<(Instant, HashSet<NodeId>)>,
}

impl Uplinks {
    /// With `nodes`, the relay serves before it has reached a controller.
    pub fn new(
        identity: Identity,
        nodes: Option<crate::directory::NodeTable>,
        node_datagrams: mpsc::Sender<NodeDatagram>,
    ) -> Self {
        Self {
            identity: watch::Sender::new(identity),
            is_complete: watch::Sender::new(nodes.is_some()),
            directory: SharedDirectory::new(nodes.unwrap_or_default()).into(),
            counters: Arc::default(),
            node_datagrams,
            subscription: Default::default(),
            checked_nodes: (Instant::now(), Default::default()).into(),
        }
    }

    /// Keeps an uplink to each controller, until one refuses the relay.
    pub async fn run(self: Arc<Self>) -> RelayRefused {
        let (mut identity, mut tasks) = (self.identity.subscribe(), JoinSet::new());
        let mut handles = HashMap::new();
        loop {
            let controllers = identity.borrow_and_update().cluster.controllers.clone();
            let former = handles.extract_if(|address, _| !controllers.contains(address));
            former.for_each(|(_, handle): (_, tokio::task::AbortHandle)| handle.abort());
            for address in controllers {
                let uplink = self.clone().keep_uplink(address.clone());
                handles.entry(address).or_insert_with(|| tasks.spawn(uplink));
            }
            tokio::select! {
                _ = identity.changed() => {}
                Some(result) = tasks.join_next() => match result {
                    Ok(refusal) => return refusal,
                    Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
                    Err(_) => {}
                },
            }
        }
    }

    async fn keep_uplink(self: Arc<Self>, address: String) -> RelayRefused {
        let mut last_error = String::new();
        loop {
            let Err(error) = async {
                let stream =
                    timeout(DIAL_TIMEOUT, self.dial(&address)).await.context("timed out")??;
                tracing::info!(controller = %address, "connected to a controller");
                last_error.clear();
                self.exchange_messages(stream).await
            }
            .await;
            let error = match error.downcast() {
                Ok(refusal) => return refusal,
                Err(error) => format!("{error:#}"),
            };
            if last_error != error {
                tracing::warn!(controller = %address, %error, "no uplink to a controller; retrying");
                last_error = error;
            }
            sleep(REDIAL_DELAY).await;
        }
    }

    async fn dial(&self, address: &str) -> Result<Stream<impl AsyncRead + AsyncWrite + use<>>> {
        let Identity { seed, token_secret, cluster, .. } = self.identity.borrow().clone();
        let remotes = ceview_proto::interleave_families(ceview_proto::resolve_host(address).await?);
        let connect = TcpStream::connect::<SocketAddr>;
        let socket =
            ceview_proto::connect_any_address(remotes, connect, ceview_proto::is_no_route).await?;
        socket.set_nodelay(true)?;
        let (connector, key) =
            (NodeConnector::new(&cluster.trust_anchors)?, IdentityKeyPair::from_seed(seed));
        let stream = connector.connect_as_relay(socket, &key).await?;
        let mut stream = Stream::new(stream, MAX_CONTROLLER_FRAME_BYTES);
        let version = Release::CURRENT.version.into();
        stream.send(&RelayMessage::Hello { token_secret, version }).await?;
        match stream.receive().await? {
            Some(UplinkMessage::Welcome { name }) => {
                self.identity
                    .send_if_modified(|it| std::mem::replace(&mut it.name, name) != it.name);
                Ok(stream)
            }
            Some(UplinkMessage::Refused(reason)) => bail!(RelayRefused(reason)),
            _ => bail!("it closed the connection, and may lack a majority"),
        }
    }

    async fn exchange_messages(
        &self,
        mut stream: Stream<impl AsyncRead + AsyncWrite + Unpin>,
    ) -> Result<Infallible> {
        let directory = &*self.directory;
        let mut keepalive_requests = directory.keepalive_requests.subscribe();
        let mut heartbeats = tokio::time::interval(HEARTBEAT_INTERVAL);
        heartbeats.set_missed_tick_behavior(MissedTickBehavior::Delay);
        // The lock is fair, so the nearest controller, which connects first, gets the subscription.
        let mut turn = std::pin::pin!(self.subscription.lock());
        let (mut subscription, mut received_at) = (None, Instant::now());
        let mut is_ready_sent = false;
        loop {
            tokio::select! {
                event = stream.next_event() => match event? {
                    StreamEvent::Message(message) => {
                        received_at = Instant::now();
                        if matches!(message, UplinkMessage::PassEnd { .. })
                            && !std::mem::replace(&mut is_ready_sent, true)
                        {
                            stream.queue(&RelayMessage::Ready);
                        }
                        self.handle_message(message).await?;
                    }
                    StreamEvent::Flushed => {}
                    StreamEvent::Closed => bail!("it closed the connection"),
                },
                _ = heartbeats.tick() => {
                    if received_at.elapsed() >= SILENCE_TIMEOUT || stream.get_queued_bytes() > MAX_QUEUED_BYTES {
                        bail!("it has stopped answering");
                    }
                    stream.queue(&RelayMessage::Status(self.counters.read_status()));
                }
                guard = &mut turn, if subscription.is_none() => {
                    subscription = Some(Subscription::new(directory, guard));
                    stream.queue(&RelayMessage::Subscribe);
                }
                () = directory.has_unsent_lookups.notified(), if subscription.is_some() => {
                    let node_ids = directory.lookups.lock().take_unsent();
                    for node_ids in node_ids.chunks(MAX_NODE_COUNT) {
                        stream.queue(&RelayMessage::Lookup(node_ids.into()));
                    }
                }
                node_ids = receive_requests(&mut keepalive_requests) => {
                    stream.queue(&RelayMessage::RequestKeepalives(node_ids));
                }
            }
        }
    }

    async fn handle_message(&self, message: UplinkMessage) -> Result<()> {
        match message {
            UplinkMessage::Welcome { .. } | UplinkMessage::Heartbeat => {}
            UplinkMessage::Progress => {
                self.directory.lookups.lock().record_progress(Instant::now())
            }
            UplinkMessage::Refused(reason) => bail!(RelayRefused(reason)),
            UplinkMessage::Cluster(cluster) => self.identity.send_modify(|identity| {
                let key = IdentityKeyPair::from_seed(identity.seed).get_public_key();
                let is_enrolled = cluster.relays.iter().any(|relay| relay.key == key);
                if identity.token_secret.take_if(|_| is_enrolled).is_some() {
                    tracing::info!(name = %identity.name, "the relay is enrolled");
                }
                identity.cluster = cluster;
            }),
            UplinkMessage::Edits { edits, answered } => {
                let mut nodes = self.directory.nodes.write();
                edits.into_iter().for_each(|(node_id, edit)| nodes.apply_edit(node_id, edit));
                drop(nodes);
                self.directory.lookups.lock().record_answers(&answered, Instant::now());
            }
            UplinkMessage::PassEnd { id_limit } => {
                self.directory.nodes.write().remove_from(id_limit);
                self.is_complete.send_if_modified(|it| !std::mem::replace(it, true));
            }
            UplinkMessage::CheckRequests(_) if !*self.is_complete.borrow() => {}
            UplinkMessage::CheckRequests(requests) => {
                for (node_id, bytes) in requests.into_iter().filter(|it| self.is_check_due(it.0)) {
                    let endpoints = self.directory.nodes.read().get_endpoints(node_id);
                    let endpoints = endpoints.unwrap_or_default();
                    self.node_datagrams.send(NodeDatagram { node_id, endpoints, bytes }).await?;
                }
            }
        }
        Ok(())
    }

    fn is_check_due(&self, node_id: NodeId) -> bool {
        let (since, node_ids) = &mut *self.checked_nodes.lock();
        if since.elapsed() >= MIN_CHECK_REQUEST_INTERVAL {
            (*since, *node_ids) = (Instant::now(), HashSet::new());
        }
        node_ids.insert(node_id)
    }
}

/// Lets frames wait for lookups while it exists.
struct Subscription<'a> {
    directory: &'a SharedDirectory,
    _guard: tokio::sync::MutexGuard<'a, ()>,
}

impl<'a> Subscription<'a> {
    fn new(directory: &'a SharedDirectory, guard: tokio::sync::MutexGuard<'a, ()>) -> Self {
        directory.lookups.lock().set_subscribed(true);
        Self { directory, _guard: guard }
    }
}

impl Drop for Subscription<'_> {
    fn drop(&mut self) {
        self.directory.lookups.lock().set_subscribed(false);
    }
}

/// Cancel-safe. An uplink that has fallen behind skips requests, which the peers repeat.
async fn receive_requests(requests: &mut broadcast::Receiver<NodeId>) -> Vec<NodeId> {
    let first = requests.recv().await.ok();
    let rest = std::iter::from_fn(|| requests.try_recv().ok());
    first.into_iter().chain(rest).take(MAX_NODE_COUNT).collect()
}
