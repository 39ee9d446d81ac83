//! The sockets and tasks behind a node's connections to controllers.
//! [`ceview_node::Node`] decides.

mod connect_timer;
mod connection;
mod dial;
mod discovery;
mod proxy;
mod relay_streams;

use std::net::{IpAddr, SocketAddr};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use ceview_model::control::{ClusterInfo, ControllerMessage, NodeMessage};
use ceview_node::{DialFailure, DialRequest, Node, Now};
use ceview_proto::{HandshakeError, SegmentSize};
use ceview_tunnel::StreamCommand;
use tokio_util::task::AbortOnDropHandle;

use self::connect_timer::ConnectTimer;
use self::connection::Connection;
use self::dial::Dialed;
pub use self::dial::{DialError, Dialer, NodeDialer};
use self::proxy::ProxyService;
use self::relay_streams::{InboundFrame, RelayStreams};
use crate::platform::{Platform, StreamListener};
use crate::{ControlCounters, NodeConfig};

const PROXY_RETRY_INTERVAL: Duration = Duration::from_secs(2);

pub enum ControlEvent {
    Message(ControllerMessage),
    Disconnected(String),
    Dialed(Box<Dialed>),
    DialFailed {
        target_index: usize,
        failure: DialFailure,
        cause: String,
    },
    Resolved(Vec<Vec<SocketAddr>>),
    /// It is time to repeat a failed [`ControlSockets::start_proxy`].
    ProxyRetryDue,
}

type Task = Option<AbortOnDropHandle<ControlEvent>>;

pub struct ControlSockets {
    dialer: Arc<Dialer>,
    source: Option<IpAddr>,
    platform: Arc<dyn Platform>,
    connect_timer: ConnectTimer,
    connection: Option<Box<Connection>>,
    /// Allocated by the first frame that goes over TLS.
    relay_streams: Option<Box<RelayStreams>>,
    dial: Task,
    lookup: Task,
    proxy: Option<Box<ProxyService>>,
    proxy_retry: Task,
    /// That of the predecessor's proxy, in whose backlog its nodes redial.
    pub inherited_listener: Option<Box<dyn StreamListener>>,
    /// The totals of closed connections.
    counters: ControlCounters,
}

impl ControlSockets {
    pub fn new(dialer: Arc<Dialer>, config: &NodeConfig) -> Self {
        Self {
            dialer,
            source: config.control_source,
            platform: config.platform.clone(),
            connect_timer: ConnectTimer::default(),
            connection: None,
            relay_streams: None,
            dial: None,
            lookup: None,
            proxy: None,
            proxy_retry: None,
            inherited_listener: None,
            counters: ControlCounters::default(),
        }
    }

    pub fn get_counters(&self) -> ControlCounters {
        let mut counters = self.counters;
        self.connection.iter().for_each(|connection| connection.add_to_counters(&mut counters));
        counters
    }

    /// Returns `None` once `context` has been registered with every source.
    pub fn poll_event(&mut self, context: &mut Context<'_>) -> Option<ControlEvent> {
        if let Some(connection) = &mut self.connection
            && let Poll::Ready(received) = connection.poll_receive(context)
        {
            return Some(match received {
                Ok(Some(message)) => ControlEvent::Message(message),
                Ok(None) => ControlEvent::Disconnected("it closed the connection".into()),
                Err(error) => ControlEvent::Disconnected(error.to_string()),
            });
        }
        let tasks = [&mut self.dial, &mut self.lookup, &mut self.proxy_retry];
        tasks.into_iter().find_map(|task| poll_task(task, context))
    }

    /// Returns whether bytes arrived within `interval`, and after the last complete message.
    pub fn has_partial_message(&mut self, interval: Duration) -> bool {
        self.connection.as_mut().is_some_and(|connection| connection.has_partial_message(interval))
    }

    pub fn send_messages(
        &mut self,
        context: &mut Context<'_>,
        node: &mut Node,
        now: Now,
        observe: impl FnMut(&NodeMessage),
    ) {
        if let Some(connection) = &mut self.connection {
            connection.send_messages(context, node, now, observe);
        }
    }

    /// Replaces the open connection with `dialed`, and queues the `Hello` of `node`.
    pub fn open_connection(&mut self, dialed: Dialed, node: &mut Node, now: Now) {
        self.close_connection();
        self.connection = Some(Box::new(Connection::open(dialed, node, now)));
    }

    pub fn close_connection(&mut self) {
        self.counters = self.get_counters();
        self.connection = None;
    }

    pub fn start_dial(&mut self, request: DialRequest) {
        let dialer = self.create_dialer(&request.cluster);
        let dialer =
            if request.needs_minimal_segments { dialer.with_minimal_segments() } else { dialer };
        self.dial = spawn_task(async move {
            match dialer.dial_session(request).await {
                Ok(dialed) => ControlEvent::Dialed(dialed),
                Err((target_index, error)) => {
                    let (failure, cause) = (classify_error(&error), error.to_string());
                    ControlEvent::DialFailed { target_index, failure, cause }
                }
            }
        });
    }

    pub fn create_dialer(&self, cluster: &Arc<ClusterInfo>) -> NodeDialer {
        let (dialer, platform) = (self.dialer.clone(), self.platform.clone());
        NodeDialer {
            dialer,
            platform,
            cluster: cluster.clone(),
            source: self.source,
            segment_size: SegmentSize::Full,
            connect_timer: self.connect_timer.clone(),
        }
    }

    /// Accepts other nodes' sessions on `address`, and carries them to the controllers of `node`.
    pub fn start_proxy(
        &mut self,
        address: SocketAddr,
        is_metered: bool,
        node: &Node,
    ) -> std::io::Result<()> {
        let inherited = self.inherited_listener.take();
        let listener =
            inherited.map_or_else(|| self.platform.listen_tcp(address), Ok).inspect_err(|_| {
                self.proxy_retry = spawn_task(async {
                    tokio::time::sleep(PROXY_RETRY_INTERVAL).await;
                    ControlEvent::ProxyRetryDue
                });
            })?;
        let dialer = self.create_dialer(node.client().cluster());
        self.proxy = Some(Box::new(ProxyService::start(listener.into(), dialer, is_metered)));
        self.update_proxy(node);
        Ok(())
    }

    pub fn get_proxy_listener(&self) -> Option<Arc<dyn StreamListener>> {
        self.proxy.as_ref().map(|proxy| proxy.listener.clone())
    }

    pub fn stop_proxy(&mut self) {
        (self.proxy, self.proxy_retry) = (None, None);
    }

    /// Gives the proxy the node's current keys and controllers.
    pub fn update_proxy(&self, node: &Node) {
        let client = node.client();
        self.proxy
            .iter()
            .for_each(|it| it.update_credentials(client.cluster(), client.get_tls_keys()));
    }

    /// Returns `None` unless the node is a proxy.
    pub fn count_proxied_sessions(&self) -> Option<usize> {
        self.proxy.as_ref().map(|proxy| proxy.count_sessions())
    }

    /// Returns the number of dropped frames. `context` is the one for [`Self::poll_relay_frame`].
    pub fn run_stream_commands<'a>(
        &mut self,
        context: &Context<'_>,
        cluster: &Arc<ClusterInfo>,
        commands: impl Iterator<Item = StreamCommand<'a>>,
    ) -> usize {
        let mut commands = commands.peekable();
        if commands.peek().is_none() {
            return 0;
        }
        let dialer = self.create_dialer(cluster);
        let streams = self.relay_streams.get_or_insert_with(|| {
            context.waker().wake_by_ref();
            Box::default()
        });
        commands.filter(|&command| !streams.run_command(command, &dialer)).count()
    }

    pub fn poll_relay_frame(&mut self, context: &mut Context<'_>) -> Poll<InboundFrame> {
        self.relay_streams.as_mut().map_or(Poll::Pending, |streams| streams.poll_frame(context))
    }

    pub fn cancel_dial(&mut self) {
        self.dial = None;
    }

    pub fn start_lookup(&mut self, cluster: Arc<ClusterInfo>) {
        let platform = self.platform.clone();
        self.lookup = spawn_task(async move {
            ControlEvent::Resolved(discovery::resolve_controllers(&*platform, &cluster).await)
        });
    }
}

fn spawn_task(future: impl Future<Output = ControlEvent> + Send + 'static) -> Task {
    Some(AbortOnDropHandle::new(tokio::spawn(future)))
}

fn poll_task(task: &mut Task, context: &mut Context<'_>) -> Option<ControlEvent> {
    let Poll::Ready(result) = Pin::new(task.as_mut()?).poll(context) else { return None };
    *task = None;
    // A task is cancelled only when the runtime shuts down.
    result.ok()
}

fn classify_error(error: &DialError) -> DialFailure {
    match error {
        DialError::Connect(cause) if cause.kind() == std::io::ErrorKind::ConnectionRefused => {
            DialFailure::Refused
        }
        DialError::Connect(_) | DialError::Timeout => DialFailure::Unreachable,
        DialError::Busy => DialFailure::HostBusy,
        DialError::HandshakeTimeout => DialFailure::HandshakeTimeout,
        DialError::Handshake(
            HandshakeError::UntrustedCertificate(_) | HandshakeError::InvalidTrustAnchors(_),
        ) => DialFailure::UntrustedCertificate,
        DialError::Handshake(_) => DialFailure::Interrupted,
    }
}
