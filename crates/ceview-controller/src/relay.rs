//! Serves the relay on the UDP port with the number of the node listener.

use std::collections::{HashMap, HashSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ceview_model::{Endpoints, Keys, NodeId};
use ceview_rollout::{NodeState, Notice};
use ceview_tunnel::relay::{RelayDirectory, RelayServer};
use ceview_tunnel::{Output, PrivateKey};
use socket2::SockRef;
use tokio::net::UdpSocket;

use crate::state::SharedState;

const BIND_RETRY_INTERVAL: Duration = Duration::from_secs(5);
const CACHE_LIFETIME: Duration = Duration::from_secs(600);
/// Holds the queries of a reconnect storm. The kernel lowers it to `net.core.rmem_max`.
const RECEIVE_BUFFER_BYTES: usize = 8 << 20;
const MAX_DATAGRAM_SIZE: usize = 65_536;

/// Relays datagrams and never returns.
pub(crate) async fn serve(address: SocketAddr, state: Arc<SharedState>) {
    let socket = bind_socket(address).await;
    let mut server = RelayServer::new(PrivateKey::from_bytes(rand::random()));
    let mut directory = CachedDirectory::new(&state);
    let (mut buffer, mut output) = (vec![0; MAX_DATAGRAM_SIZE], Output::default());
    loop {
        // An error concerns one datagram, and the nodes retransmit.
        let Ok((length, sender)) = socket.recv_from(&mut buffer).await else { continue };
        let now = Instant::now();
        if now >= directory.expires_at && state.try_read().is_some() {
            directory = CachedDirectory::new(&state);
        }
        server.handle_datagram(&mut directory, sender, &buffer[..length], now, &mut output);
        for transmit in output.iter_transmits() {
            if let Err(error) = socket.send_to(transmit.contents, transmit.destination).await {
                tracing::trace!(%error, destination = %transmit.destination, "cannot relay");
            }
        }
        output.clear();
    }
}

/// Retries until it succeeds, because a controller without a relay still serves every other node.
async fn bind_socket(address: SocketAddr) -> UdpSocket {
    loop {
        match UdpSocket::bind(address).await {
            Ok(socket) => {
                if let Err(error) =
                    SockRef::from(&socket).set_recv_buffer_size(RECEIVE_BUFFER_BYTES)
                {
                    tracing::debug!(%error, "cannot enlarge the receive buffer of the relay");
                }
                return socket;
            }
            Err(error) => tracing::warn!(
                %error,
                %address,
                "cannot bind the relay to UDP; nodes behind NAT are unreachable until the port is free"
            ),
        }
        tokio::time::sleep(BIND_RETRY_INTERVAL).await;
    }
}

/// Reads the replicated state. While an entry is applied, which can take hundreds of milliseconds,
/// it repeats its last answers, so that relayed traffic does not pause. The first frame of a node
/// or of a pair is then refused, and retransmitted by its sender.
struct CachedDirectory<'a> {
    state: &'a SharedState,
    keys: HashMap<NodeId, Keys>,
    peerings: HashSet<(NodeId, NodeId)>,
    endpoints: HashMap<NodeId, Arc<Endpoints>>,
    expires_at: Instant,
}

impl<'a> CachedDirectory<'a> {
    fn new(state: &'a SharedState) -> Self {
        let expires_at = Instant::now() + CACHE_LIFETIME;
        let (keys, peerings, endpoints) = Default::default();
        Self { state, keys, peerings, endpoints, expires_at }
    }
}

impl RelayDirectory for CachedDirectory<'_> {
    fn get_keys(&mut self, node_id: NodeId) -> Option<Keys> {
        if let Some(mesh) = self.state.try_read() {
            match mesh.get_node(node_id).filter(|node| node.is_member()) {
                Some(node) => self.keys.insert(node_id, node.record.keys),
                None => self.keys.remove(&node_id),
            };
        }
        self.keys.get(&node_id).copied()
    }

    fn are_peered(&mut self, first: NodeId, second: NodeId) -> bool {
        let pair = (first, second);
        if let Some(mesh) = self.state.try_read() {
            if mesh.are_peered(first, second) {
                self.peerings.insert(pair);
            } else {
                self.peerings.remove(&pair);
            }
        }
        self.peerings.contains(&pair)
    }

    fn get_endpoints(&mut self, node_id: NodeId) -> Option<Arc<Endpoints>> {
        if let Some(mesh) = self.state.try_read() {
            self.endpoints.insert(node_id, mesh.get_node(node_id)?.endpoints.clone());
        }
        self.endpoints.get(&node_id).cloned()
    }

    fn is_live(&mut self, node_id: NodeId) -> Option<bool> {
        let mesh = self.state.try_read()?;
        Some(mesh.get_node(node_id)?.get_state(mesh.now()) == NodeState::Live)
    }

    fn request_keepalive(&mut self, node_id: NodeId) {
        self.state.try_notify(node_id, Notice::Unreachable);
    }
}
