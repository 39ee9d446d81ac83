//! The TLS connections of nodes that reach the relay without UDP.
//!
//! In a controller, they share one budget of descriptors with the control connections, and yield to those: a node
//! without a relay loses some paths, and one without a controller misses every change.

use std::cmp::Reverse;
use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use ceview_model::NodeId;
use ceview_proto::{
    FrameSender, RelayAcceptor, SEGMENT_PROBE, create_frame_queue, to_canonical_address,
};
use socket2::SockRef;
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::time::{Interval, MissedTickBehavior};

/// How long a connection may go without an authentic frame: at first, which includes the TLS
/// handshake, and after one. A metered node sends one every 80 s.
const AUTHENTICATION_TIMEOUT: Duration = Duration::from_secs(20);
const IDLE_TIMEOUT: Duration = Duration::from_secs(100);
const EXPIRY_INTERVAL: Duration = Duration::from_secs(2);

/// Relay connections are closed until an eighth of the open-file limit is free, or this many
/// descriptors: more than a reconnect storm takes in one [`BUDGET_CHECK_INTERVAL`].
const MAX_RESERVE_COUNT: usize = 1024;
const BUDGET_CHECK_INTERVAL: Duration = Duration::from_millis(20);
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

/// Readers wait while this many frames wait for the relay.
const INPUT_QUEUE_LENGTH: usize = 256;

enum Input {
    /// Precedes the TLS handshake. The semaphore is the budget of descriptors.
    Opened(SocketAddr, Connection, Arc<Semaphore>),
    Frame(SocketAddr, Vec<u8>),
    /// Follows the drop of the connection's queue.
    Closed(SocketAddr),
}

pub(crate) enum StreamEvent {
    Frame(SocketAddr, Vec<u8>),
    /// The connection on which this node has authenticated is gone.
    Closed(SocketAddr, NodeId),
}

struct Connection {
    frames: FrameSender,
    local_ip: IpAddr,
    node_id: Option<NodeId>,
    expires_at: Instant,
    /// Dropping it ends the connection's task, even during a stalled write.
    close_guard: Option<oneshot::Sender<()>>,
}

/// Takes the connections that a listener has accepted.
pub struct RelayListener {
    acceptor: RelayAcceptor,
    runtime: Handle,
    inputs: mpsc::Sender<Input>,
}

/// The relay's end of every connection.
pub struct Streams {
    connections: HashMap<SocketAddr, Connection>,
    inputs: mpsc::Receiver<Input>,
    expiries: Interval,
    budget: Option<Arc<Semaphore>>,
    budget_checks: Interval,
    reserve_count: usize,
    warned_at: Option<Instant>,
}

impl RelayListener {
    pub fn new(acceptor: RelayAcceptor, runtime: Handle) -> (Self, Streams) {
        let (sender, inputs) = mpsc::channel(INPUT_QUEUE_LENGTH);
        let [expiries, budget_checks] = [EXPIRY_INTERVAL, BUDGET_CHECK_INTERVAL].map(|period| {
            let _context = runtime.enter();
            let mut interval = tokio::time::interval(period);
            interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
            interval
        });
        let streams = Streams {
            connections: HashMap::new(),
            inputs,
            expiries,
            budget: None,
            budget_checks,
            reserve_count: (ceview_proto::get_open_file_limit() / 8).min(MAX_RESERVE_COUNT),
            warned_at: None,
        };
        (Self { acceptor, runtime, inputs: sender }, streams)
    }

    /// Moves `socket` to the relay's runtime before its handshake, so that neither its cryptography
    /// nor its wakeups delay a control connection.
    pub fn adopt_connection(
        &self,
        socket: TcpStream,
        address: SocketAddr,
        permit: OwnedSemaphorePermit,
    ) {
        let Ok(socket) = socket.into_std() else { return };
        let address = to_canonical_address(address);
        let (acceptor, inputs) = (self.acceptor.clone(), self.inputs.clone());
        self.runtime.spawn(async move {
            let budget = permit.semaphore().clone();
            if let Err(error) = run_connection(socket, address, budget, &acceptor, &inputs).await {
                tracing::debug!(%address, %error, "a relay connection ended");
            }
            drop(permit);
            let _is_relay_running = inputs.send(Input::Closed(address)).await;
        });
    }
}

async fn run_connection(
    socket: std::net::TcpStream,
    address: SocketAddr,
    budget: Arc<Semaphore>,
    acceptor: &RelayAcceptor,
    inputs: &mpsc::Sender<Input>,
) -> anyhow::Result<()> {
    socket.set_nodelay(true)?;
    SockRef::from(&socket).set_tcp_notsent_lowat(ceview_proto::MAX_UNSENT_BYTES)?;
    // BBR keeps the queue of the node's link short, which generations share. It may not be permitted.
    let _is_available = SockRef::from(&socket).set_tcp_congestion(b"bbr");
    let ((frames, mut queue), (close_guard, closed)) = (create_frame_queue(), oneshot::channel());
    let expires_at = Instant::now() + AUTHENTICATION_TIMEOUT;
    let local_ip = socket.local_addr()?.ip().to_canonical();
    let connection =
        Connection { frames, local_ip, node_id: None, expires_at, close_guard: Some(close_guard) };
    inputs.send(Input::Opened(address, connection, budget)).await?;
    let exchange_frames = async {
        let stream = Box::pin(acceptor.accept(TcpStream::from_std(socket)?)).await?;
        stream.exchange_frames(&mut queue, inputs, |it| Input::Frame(address, it)).await
    };
    tokio::select! {
        result = exchange_frames => result?,
        _ = closed => {}
    }
    Ok(())
}

impl Streams {
    /// Cancel-safe.
    pub(crate) async fn next_event(&mut self) -> StreamEvent {
        loop {
            let input = tokio::select! {
                Some(input) = self.inputs.recv() => input,
                now = self.expiries.tick() => {
                    for connection in self.connections.values_mut() {
                        connection.close_guard.take_if(|_| connection.expires_at <= now.into_std());
                    }
                    continue;
                }
                now = self.budget_checks.tick(), if !self.connections.is_empty() => {
                    self.release_descriptors(now.into_std());
                    continue;
                }
            };
            match input {
                Input::Opened(address, connection, budget) => {
                    self.connections.insert(address, connection);
                    self.budget = Some(budget);
                }
                Input::Frame(address, frame) if frame == SEGMENT_PROBE => {
                    self.send_frame(address, &frame, 0);
                }
                Input::Frame(address, frame) => return StreamEvent::Frame(address, frame),
                Input::Closed(address) => {
                    // A newer connection from the same address may have replaced the entry.
                    if let Entry::Occupied(entry) = self.connections.entry(address)
                        && entry.get().frames.is_closed()
                        && let Some(node_id) = entry.remove().node_id
                    {
                        return StreamEvent::Closed(address, node_id);
                    }
                }
            }
        }
    }

    /// Closes connections while less than the reserve is free: first those that have not
    /// authenticated, then each node's older ones, and then those that have been silent longest.
    fn release_descriptors(&mut self, now: Instant) {
        let free_count = self.budget.as_ref().map_or(usize::MAX, |it| it.available_permits());
        if free_count >= self.reserve_count {
            return;
        }
        let (mut open, closing): (Vec<_>, Vec<_>) =
            self.connections.values_mut().partition(|it| it.close_guard.is_some());
        let excess_count = self.reserve_count.saturating_sub(free_count + closing.len());
        if excess_count == 0 {
            return;
        }
        open.sort_unstable_by_key(|it| Reverse((it.node_id.is_some(), it.expires_at)));
        let mut node_ids = HashSet::new();
        let (newest, surplus): (Vec<_>, Vec<_>) =
            open.into_iter().partition(|it| it.node_id.is_some_and(|id| node_ids.insert(id)));
        let connections = newest.into_iter().chain(surplus).rev();
        connections.take(excess_count).for_each(|connection| connection.close_guard = None);
        if self.warned_at.is_none_or(|at| now >= at + WARNING_INTERVAL) {
            self.warned_at = Some(now);
            tracing::warn!(
                open_file_limit = ceview_proto::get_open_file_limit(),
                "closing relay connections to keep descriptors for new connections; raise the \
                 open-file limit"
            );
        }
    }

    pub(crate) fn record_authentication(
        &mut self,
        address: SocketAddr,
        node_id: NodeId,
        now: Instant,
    ) {
        if let Some(connection) = self.connections.get_mut(&address) {
            (connection.node_id, connection.expires_at) = (Some(node_id), now + IDLE_TIMEOUT);
        }
    }

    pub(crate) fn count_connections(&self) -> usize {
        self.connections.len()
    }

    /// Returns the address that the node at `address` has dialed.
    pub(crate) fn get_local_ip(&self, address: SocketAddr) -> Option<IpAddr> {
        Some(self.connections.get(&address)?.local_ip)
    }

    /// Returns false if the frame was dropped.
    pub(crate) fn send_frame(&self, address: SocketAddr, frame: &[u8], flow: u64) -> bool {
        self.connections
            .get(&address)
            .is_some_and(|connection| connection.frames.send_in_flow(frame, flow))
    }
}
