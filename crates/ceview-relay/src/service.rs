//! Runs a [`RelayServer`] on a UDP socket, and on the TLS connections that a listener hands over.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use ceview_model::{ConnectionCheckRequest, Endpoints, NodeId};
use ceview_proto::{NeighborFilter, UdpClient, UdpListener, bind_udp_socket};
use ceview_tunnel::relay::{Hop, RelayDirectory, RelayServer};
use ceview_tunnel::{Output, PrivateKey, StreamCommand};
use socket2::SockRef;
use tokio::net::UdpSocket;
use tokio::sync::mpsc;
use tokio::time::MissedTickBehavior;

use crate::sources::SourceTable;
use crate::streams::StreamEvent;
use crate::{Counters, Streams};

/// Between the attempts to bind the UDP socket, and between the counts of nodes.
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(1);
/// Holds the queries of a reconnect storm. The kernel lowers it to `net.core.rmem_max`.
const RECEIVE_BUFFER_BYTES: usize = 8 << 20;
/// Holds a round of check requests. The kernel lowers it to `net.core.wmem_max`.
const SEND_BUFFER_BYTES: usize = 1 << 20;
const MAX_DATAGRAM_SIZE: usize = 65_536;
/// The datagrams that are read in a row, before the other inputs get their turn.
const MAX_BURST_COUNT: usize = 64;
/// How often the relay asks its directory for news while frames wait for it.
const DEFERRAL_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// The directory of the process that hosts a relay.
pub trait HostDirectory: RelayDirectory {
    /// Returns whether to handle the deferred frames again.
    fn has_refreshed(&mut self) -> bool;
    /// Called once a second.
    fn remove_expired(&mut self);
}

/// A controller's own datagram for a node.
pub struct NodeDatagram {
    pub node_id: NodeId,
    pub endpoints: Arc<Endpoints>,
    pub bytes: Vec<u8>,
}

pub struct Sockets {
    pub address: SocketAddr,
    /// With `None`, the relay binds `address` once that is free, and serves TLS meanwhile.
    pub udp: Option<UdpListener>,
    pub streams: Streams,
}

struct Service<D> {
    server: RelayServer,
    directory: D,
    sockets: Sockets,
    sources: SourceTable,
    neighbors: NeighborFilter,
    output: Output,
    counters: Arc<Counters>,
}

/// Relays frames and never returns.
pub async fn serve(
    sockets: Sockets,
    directory: impl HostDirectory,
    mut node_datagrams: mpsc::Receiver<NodeDatagram>,
    counters: Arc<Counters>,
) {
    let mut service = Service {
        server: RelayServer::new(PrivateKey::from_bytes(rand::random())),
        directory,
        sockets,
        sources: SourceTable::new(Instant::now()),
        neighbors: NeighborFilter::default(),
        output: Output::default(),
        counters,
    };
    let (mut buffer, mut has_warned) = (vec![0; MAX_DATAGRAM_SIZE], false);
    let [mut maintenance, mut deferral_polls] =
        [MAINTENANCE_INTERVAL, DEFERRAL_POLL_INTERVAL].map(tokio::time::interval);
    maintenance.set_missed_tick_behavior(MissedTickBehavior::Delay);
    deferral_polls.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        let Sockets { address, udp, streams } = &mut service.sockets;
        tokio::select! {
            _ = maintenance.tick() => {
                if udp.is_none() {
                    match bind_udp_listener(*address) {
                        Ok(listener) => *udp = Some(listener),
                        Err(_) if std::mem::replace(&mut has_warned, true) => {}
                        Err(error) => tracing::warn!(%error, %address, "cannot bind the relay to UDP; nodes use TLS until the port is free"),
                    }
                }
                service.run_maintenance();
            }
            // An error concerns one datagram, and the nodes retransmit.
            Some(received) = async { Some(udp.as_ref()?.receive_from(&mut buffer).await) } => {
                if let Ok((length, sender)) = received {
                    service.handle_datagram(sender, &buffer[..length]);
                    service.receive_burst(&mut buffer);
                }
            }
            Some(NodeDatagram { node_id, endpoints, bytes }) = node_datagrams.recv() => {
                let (node, now) = ((node_id, &*endpoints), Instant::now());
                service.server.send_to_node(node, *address, &bytes, now, &mut service.output);
            }
            _ = deferral_polls.tick(), if service.server.has_deferred_frames() => {
                if service.directory.has_refreshed() {
                    for (sender, frame) in service.server.take_deferred_frames(Instant::now()) {
                        service.handle_frame(sender, &frame, Instant::now());
                    }
                }
            }
            event = streams.next_event() => match event {
                StreamEvent::Frame(sender, frame) => {
                    streams.get_local_ip(sender).inspect(|&ip| service.sources.record_arrival(ip));
                    service.counters.record_receive(frame.len());
                    service.handle_frame(Hop::Tls(sender), &frame, Instant::now());
                }
                StreamEvent::Closed(sender, node_id) => service.server.handle_stream_close(node_id, sender),
            },
        }
        service.send_output(None);
    }
}

impl<D: HostDirectory> Service<D> {
    fn run_maintenance(&mut self) {
        self.directory.remove_expired();
        self.counters.node_count.store(self.server.count_nodes(Instant::now()) as u64, Relaxed);
        let connection_count = self.sockets.streams.count_connections();
        self.counters.connection_count.store(connection_count as u64, Relaxed);
    }

    fn receive_burst(&mut self, buffer: &mut [u8]) {
        for _ in 1..MAX_BURST_COUNT {
            let received = self.sockets.udp.as_ref().map(|socket| socket.try_receive_from(buffer));
            let Some(Ok((length, sender))) = received else { return };
            self.handle_datagram(sender, &buffer[..length]);
        }
    }

    fn handle_datagram(&mut self, sender: UdpClient, datagram: &[u8]) {
        let now = Instant::now();
        self.counters.record_receive(datagram.len());
        let node_id = self.handle_frame(Hop::Udp(sender.remote), datagram, now);
        if let Some(local_ip) = sender.local_ip.filter(|_| self.is_wildcard()) {
            self.sources.record_arrival(local_ip);
            node_id.inspect(|_| self.sources.record_node(sender.remote, local_ip, now));
        }
        self.send_output(Some(sender));
    }

    fn handle_frame(&mut self, sender: Hop, frame: &[u8], now: Instant) -> Option<NodeId> {
        let Self { server, directory, output, .. } = self;
        let node_id = server.handle_frame(directory, sender, frame, now, output)?;
        if let Hop::Tls(address) = sender {
            self.sockets.streams.record_authentication(address, node_id, now);
        }
        Some(node_id)
    }

    fn is_wildcard(&self) -> bool {
        self.sockets.address.ip().is_unspecified()
    }

    /// `udp_sender` is that of the datagram which has caused the output.
    fn send_output(&mut self, udp_sender: Option<UdpClient>) {
        let is_wildcard = self.is_wildcard();
        let Self { sockets, sources, neighbors, output, counters, .. } = self;
        for command in output.iter_stream_commands() {
            if let StreamCommand::Send(address, frame, flow) = command {
                counters.record_send(frame.len(), sockets.streams.send_frame(address, frame, flow));
            }
        }
        for transmit in output.iter_transmits() {
            let Some(socket) = &sockets.udp else { break };
            let remote = transmit.destination;
            for datagram in transmit.iter_datagrams() {
                // A send that waited would delay every other node's frames and check requests.
                let send_from = |local_ip| {
                    let is_sent = neighbors.admit_send(socket, remote.ip(), datagram.len())
                        && socket.try_send_to(datagram, UdpClient { remote, local_ip }).is_ok();
                    counters.record_send(datagram.len(), is_sent);
                };
                match udp_sender.filter(|sender| sender.remote == remote) {
                    _ if !is_wildcard => send_from(None),
                    Some(sender) => send_from(sender.local_ip),
                    // A directly reachable node accepts a check request from any address.
                    None if ConnectionCheckRequest::has_type(datagram) => {
                        send_from(sources.find_dialed_ip(remote))
                    }
                    None => sources.select_sources(remote, Instant::now()).for_each(send_from),
                }
            }
        }
        output.clear();
    }
}

pub fn bind_udp_listener(address: SocketAddr) -> std::io::Result<UdpListener> {
    let socket = bind_udp_socket(address)?;
    SockRef::from(&socket).set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
    SockRef::from(&socket).set_send_buffer_size(SEND_BUFFER_BYTES)?;
    UdpListener::new(UdpSocket::from_std(socket)?)
}
