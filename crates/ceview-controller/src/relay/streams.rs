//! The TLS connections of nodes that reach the relay without UDP.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use ceview_model::NodeId;
use ceview_proto::{FrameSender, RelayAcceptor, create_frame_queue, to_canonical_address};
use ceview_tunnel::StreamCommand;
use socket2::SockRef;
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, mpsc, oneshot};
use tokio::time::{Interval, timeout};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a connection may go without an authentic frame: at first, and after one. A metered node
/// sends one every 80 s.
const AUTHENTICATION_TIMEOUT: Duration = Duration::from_secs(10);
const IDLE_TIMEOUT: Duration = Duration::from_secs(100);
const EXPIRY_INTERVAL: Duration = Duration::from_secs(2);

/// Readers wait while this many frames wait for the relay.
const INPUT_QUEUE_LENGTH: usize = 256;

enum Input {
    Opened(SocketAddr, Connection),
    Frame(SocketAddr, Vec<u8>),
    Closed(SocketAddr),
}

pub(super) enum StreamEvent {
    Frame(SocketAddr, Vec<u8>),
    /// The connection on which this node has authenticated is gone.
    Closed(SocketAddr, NodeId),
}

struct Connection {
    frames: FrameSender,
    node_id: Option<NodeId>,
    expires_at: Instant,
    /// Dropping it ends the connection's task, even during a stalled write.
    close_guard: Option<oneshot::Sender<()>>,
}

/// Takes connections from the node listener.
pub(crate) struct RelayListener {
    acceptor: RelayAcceptor,
    runtime: Handle,
    inputs: mpsc::Sender<Input>,
}

/// The relay's end of every connection.
pub(crate) struct Streams {
    connections: HashMap<SocketAddr, Connection>,
    inputs: mpsc::Receiver<Input>,
    expiries: Interval,
}

impl RelayListener {
    pub fn new(acceptor: RelayAcceptor, runtime: Handle) -> (Self, Streams) {
        let (sender, inputs) = mpsc::channel(INPUT_QUEUE_LENGTH);
        let expiries = {
            let _context = runtime.enter();
            tokio::time::interval(EXPIRY_INTERVAL)
        };
        let streams = Streams { connections: HashMap::new(), inputs, expiries };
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
            if let Err(error) = run_connection(socket, address, &acceptor, &inputs).await {
                tracing::debug!(%address, %error, "a relay connection ended");
            }
            let _is_relay_running = inputs.send(Input::Closed(address)).await;
            drop(permit);
        });
    }
}

async fn run_connection(
    socket: std::net::TcpStream,
    address: SocketAddr,
    acceptor: &RelayAcceptor,
    inputs: &mpsc::Sender<Input>,
) -> anyhow::Result<()> {
    socket.set_nodelay(true)?;
    SockRef::from(&socket).set_tcp_notsent_lowat(ceview_proto::MAX_UNSENT_BYTES)?;
    // BBR keeps the queue of the node's link short, which generations share. It may not be permitted.
    let _is_available = SockRef::from(&socket).set_tcp_congestion(b"bbr");
    let handshake = Box::pin(acceptor.accept(TcpStream::from_std(socket)?));
    let stream = timeout(HANDSHAKE_TIMEOUT, handshake).await??;
    let ((frames, mut queue), (close_guard, closed)) = (create_frame_queue(), oneshot::channel());
    let expires_at = Instant::now() + AUTHENTICATION_TIMEOUT;
    let connection =
        Connection { frames, node_id: None, expires_at, close_guard: Some(close_guard) };
    inputs.send(Input::Opened(address, connection)).await?;
    tokio::select! {
        result = stream.exchange_frames(&mut queue, inputs, |it| Input::Frame(address, it)) => result?,
        _ = closed => {}
    }
    Ok(())
}

impl Streams {
    /// Cancel-safe.
    pub(super) async fn next_event(&mut self) -> StreamEvent {
        loop {
            let input = tokio::select! {
                Some(input) = self.inputs.recv() => input,
                now = self.expiries.tick() => {
                    for connection in self.connections.values_mut() {
                        connection.close_guard.take_if(|_| connection.expires_at <= now.into_std());
                    }
                    continue;
                }
            };
            match input {
                Input::Opened(address, connection) => {
                    drop(self.connections.insert(address, connection))
                }
                Input::Frame(address, frame) => return StreamEvent::Frame(address, frame),
                Input::Closed(address) => {
                    if let Some(node_id) =
                        self.connections.remove(&address).and_then(|it| it.node_id)
                    {
                        return StreamEvent::Closed(address, node_id);
                    }
                }
            }
        }
    }

    pub(super) fn record_authentication(
        &mut self,
        address: SocketAddr,
        node_id: NodeId,
        now: Instant,
    ) {
        if let Some(connection) = self.connections.get_mut(&address) {
            (connection.node_id, connection.expires_at) = (Some(node_id), now + IDLE_TIMEOUT);
        }
    }

    pub(super) fn run_command(&self, command: StreamCommand<'_>) {
        if let StreamCommand::Send(address, frame) = command
            && let Some(connection) = self.connections.get(&address)
        {
            connection.frames.send_frame(frame);
        }
    }
}
