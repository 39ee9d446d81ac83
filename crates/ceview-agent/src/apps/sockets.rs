//! The socket API, and the task that connects its stack to a node's packet port.

use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::Arc;
use std::time::Duration;

use ceview_model::NodeId;
use ceview_stack::{Driver, Flow, SocketError, Stack, TcpListener, TcpStream, UdpSocket};

use super::drain::PredecessorLink;
use super::splice::StopState;
use super::target::parse_target;
use crate::node_query::NodeQuery;
use crate::{
    FlowRefusal, NodeHandle, PacketBatch, PacketPort, PacketSender, PortEvent, Refusal, StopReason,
};

/// The most packets that one wakeup of the node encrypts.
const MAX_BATCH_LENGTH: usize = 128;

/// TCP, UDP and ICMP echo on one node, without root or a kernel interface. Clones share the node.
///
/// A `host` is a node name or an overlay address. Connections survive key rotations and
/// renumbers. A refusal is immediate, and its error says why:
///
/// | [`ErrorKind`] | reason |
/// |---|---|
/// | `PermissionDenied` | denied by policy, no such node, or peer revoked |
/// | `AddrNotAvailable` | address retired |
/// | `HostUnreachable` | peer cut off or not enrolled, or peering lost |
/// | `NetworkDown` | this node has no lease, is cut off or has stopped |
/// | `ConnectionRefused` | nothing listens on the port |
///
/// ```no_run
/// # async fn example(node: ceview_agent::NodeHandle) -> std::io::Result<()> {
/// use tokio::io::AsyncWriteExt;
///
/// let sockets = ceview_agent::apps::Sockets::open(&node);
/// let mut stream = sockets.connect("dock-server", 7000).await?;
/// stream.write_all(b"pallet 4711\n").await?;
/// stream.wait_until_acknowledged().await
/// # }
/// ```
#[derive(Clone)]
pub struct Sockets {
    node: NodeHandle,
    stack: Stack,
    pub(super) stop: Arc<StopState>,
    /// Present in a process that a reload has started.
    pub(super) predecessor: Option<Arc<PredecessorLink>>,
}

impl Sockets {
    /// Takes over the node's packet port, until the node stops. Call it once for each node.
    pub fn open(node: &NodeHandle) -> Self {
        Self::open_with_port(node, None, None)
    }

    /// Also carries the connections of `predecessor`. The node has its port when this returns.
    pub(super) async fn open_after(
        node: &NodeHandle,
        predecessor: Option<PredecessorLink>,
    ) -> Self {
        let (predecessor, port) = (predecessor.map(Arc::new), node.open_packet_port().await);
        let sockets = Self::open_with_port(node, Some(port), predecessor.clone());
        sockets.stack.enable_stop_notices();
        if let Some(link) = predecessor {
            link.reserve_ports(&sockets.stack);
            let (node, stack) = (node.clone(), sockets.stack.clone());
            tokio::spawn(async move { link.run(&node, &stack).await });
        }
        sockets
    }

    fn open_with_port(
        node: &NodeHandle,
        port: Option<PacketPort>,
        predecessor: Option<Arc<PredecessorLink>>,
    ) -> Self {
        let (stack, driver) = Stack::new(ceview_tunnel::DEFAULT_MTU);
        let sockets = Self { node: node.clone(), stack, stop: Arc::default(), predecessor };
        tokio::spawn(sockets.clone().run_driver(driver, port));
        sockets
    }

    /// Returns whether no local connection and no earlier process depends on these sockets.
    pub(super) fn is_unused(&self) -> bool {
        self.stop.clients.is_empty()
            && self.stop.connections.is_empty()
            && self.stop.deliveries.is_empty()
            && self.predecessor.as_ref().is_none_or(|link| link.is_closed.is_cancelled())
    }

    /// Returns the underlying stack, which takes addresses only.
    pub fn stack(&self) -> &Stack {
        // The caller can learn of an enrollment before the driver's task does.
        self.update_address();
        &self.stack
    }

    /// Returns the address of `host`, after peering with it if this is the first use.
    pub async fn resolve(&self, host: &str) -> io::Result<Ipv4Addr> {
        Ok(self.node.resolve(parse_target(host)?).await.map_err(convert_refusal)?)
    }

    pub async fn connect(&self, host: &str, port: u16) -> io::Result<TcpStream> {
        let address = self.resolve(host).await?;
        self.stack().connect(SocketAddrV4::new(address, port)).await
    }

    /// Listens on `port`, or on a free port if it is 0. The policy decides who can connect.
    pub fn listen(&self, port: u16) -> io::Result<TcpListener> {
        self.stack().listen(port)
    }

    /// Binds an unconnected UDP socket to `port`, or to a free port if it is 0.
    pub fn bind_udp(&self, port: u16) -> io::Result<UdpSocket> {
        self.stack().bind_udp(port)
    }

    /// Returns a UDP socket on a free port that is connected to `port` of `host`. Its `send`
    /// resolves a name again once the flow has ended, and returns the refusal if there is one.
    pub async fn connect_udp(&self, host: &str, port: u16) -> io::Result<UdpSocket> {
        let socket = self.bind_udp(0)?;
        let is_address = host.parse::<Ipv4Addr>().is_ok();
        let (sockets, host) = (self.clone(), host.to_owned());
        let resolve = move || {
            let (sockets, host) = (sockets.clone(), host.clone());
            async move {
                let address = sockets.resolve(&host).await?;
                sockets.update_address();
                io::Result::Ok(SocketAddrV4::new(address, port))
            }
        };
        match is_address {
            true => socket.connect(resolve().await?)?,
            false => socket.connect_with_resolver(move || Box::pin(resolve())).await?,
        }
        Ok(socket)
    }

    /// Sends one echo request and returns the round-trip time. The caller applies a timeout.
    pub async fn ping(&self, host: &str) -> io::Result<Duration> {
        let address = self.resolve(host).await?;
        self.stack().ping(address, 0).await
    }

    /// Returns the peer that has `address` now.
    pub(super) async fn find_peer(&self, address: Ipv4Addr) -> Option<NodeId> {
        self.find_node(NodeQuery::PeerAtAddress(address)).await
    }

    pub(super) async fn find_node(&self, query: NodeQuery) -> Option<NodeId> {
        self.node.find_node(query).await
    }

    /// Resets every connection, and returns once no reset waits for an idle tunnel's handshake.
    pub(super) async fn reset_connections(&self) {
        const POLL_INTERVAL: Duration = Duration::from_millis(5);
        let has_queued_packets =
            |node: &ceview_node::Node| node.data_plane().is_some_and(|it| it.has_queued_packets());
        self.stack.reset_connections().await;
        while self.node.read_node(has_queued_packets).await == Some(true) {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    fn update_address(&self) {
        // The borrow lasts across the update, so a stale address cannot overwrite a newer one.
        let state = self.node.state.borrow();
        if let Some(addresses) = state.addresses {
            self.stack.set_address(addresses.active());
            self.stack.set_local_addresses(addresses.iter());
        }
    }

    fn select_own_event(&self, event: PortEvent) -> PortEvent {
        match &self.predecessor {
            Some(link) => link.split_event(event),
            None => event,
        }
    }

    async fn run_driver(self, mut driver: Driver, port: Option<PacketPort>) {
        let mut port = match port {
            Some(port) => port,
            None => self.node.open_packet_port().await,
        };
        let mut state = self.node.watch_state();
        state.mark_changed();
        let mut packets = Vec::new();
        loop {
            // Input comes first, so that one acknowledgement covers everything that has arrived.
            tokio::select! {
                biased;
                Ok(()) = state.changed() => self.update_address(),
                event = port.receiver.recv() => {
                    let Some(event) = event else { return };
                    handle_event(&mut driver, self.select_own_event(event));
                    for _ in 0..port.receiver.len() {
                        let Ok(event) = port.receiver.try_recv() else { break };
                        handle_event(&mut driver, self.select_own_event(event));
                    }
                    poll_fn(|context| {
                        let _ = driver.poll_transmit(context, &mut packets, MAX_BATCH_LENGTH);
                        std::task::Poll::Ready(())
                    })
                    .await;
                }
                () = poll_fn(|context| driver.poll_transmit(context, &mut packets, MAX_BATCH_LENGTH)) => {}
            }
            send_packets(&port.sender, &mut packets).await;
        }
    }
}

fn handle_event(driver: &mut Driver, event: PortEvent) {
    match event {
        PortEvent::Packets(batch) => driver.handle_packets(batch.iter()),
        PortEvent::Refused(refusals) => {
            for FlowRefusal { protocol, local, remote, reason } in refusals {
                let flow = Flow { protocol, source: local, destination: remote };
                let is_permanent = reason == StopReason::Revoked.into()
                    || !matches!(reason, Refusal::PeeringTimeout | Refusal::Stopped(_));
                driver.handle_refusal(flow, convert_refusal(reason), is_permanent);
            }
        }
    }
}

async fn send_packets(sender: &PacketSender, packets: &mut Vec<Vec<u8>>) {
    if packets.is_empty() {
        return;
    }
    let mut batch = PacketBatch::default();
    batch.reserve(packets.len(), packets.iter().map(Vec::len).sum());
    packets.drain(..).for_each(|packet| batch.push(&packet));
    // An error means that the node has stopped, which also ends the port's receiver.
    let _ = sender.send(batch).await;
}

fn convert_refusal(refusal: Refusal) -> SocketError {
    let kind = match refusal {
        Refusal::DeniedByPolicy | Refusal::UnknownPeer | Refusal::PeerRevoked => {
            ErrorKind::PermissionDenied
        }
        Refusal::ConnectionGone => ErrorKind::ConnectionReset,
        Refusal::AddressRetired => ErrorKind::AddrNotAvailable,
        Refusal::PeerCutOff | Refusal::PeerNotEnrolled | Refusal::PeeringLost => {
            ErrorKind::HostUnreachable
        }
        Refusal::PeeringTimeout => ErrorKind::TimedOut,
        Refusal::Stopped(_) => ErrorKind::NetworkDown,
    };
    SocketError::new(kind, refusal)
}
