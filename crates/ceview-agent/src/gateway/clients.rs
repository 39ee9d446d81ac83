//! Ends the tunnels of the stock WireGuard clients that this gateway is active for.

use std::cell::RefCell;
use std::collections::{BTreeMap, HashMap, VecDeque};
use std::net::SocketAddr;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use ceview_model::{ClientConfigs, GatewaySecret, NodeId, WireguardKey};
use ceview_tunnel::Transmit;
use ceview_wireguard::{
    CookieIssuer, CookieReply, EphemeralSource, Initiation, Initiator, Message, PrivateKey,
    Responder, Response, SessionIndex, Timestamp, TransportHeader,
};
use parking_lot::{Mutex, MutexGuard, RwLock};
use tokio_util::sync::CancellationToken;

use super::client_tunnel::{ClientPath, ClientTunnel, MAX_INITIATOR_COUNT, REKEY_TIMEOUT};
use super::device::Device;
use super::handshake_clock::{HandshakeClock, HandshakeTime};
use super::lan::Lan;
use crate::clock::read_clocks;
use crate::platform::{DatagramSocket, ReceiveBuffer};

const TIMER_INTERVAL: Duration = Duration::from_millis(50);
const HANDSHAKE_QUEUE_LENGTH: usize = 4096;
/// With more waiting handshakes, an initiation needs a cookie.
const LOADED_HANDSHAKE_COUNT: usize = 512;
const MAX_DEFERRED_COUNT: usize = 256;
const MAX_UNKNOWN_SOURCE_COUNT: usize = 4096;
/// One system call sends at most this many datagrams, and fewer bytes than an IP packet holds.
const MAX_SEGMENT_COUNT: usize = 48;
const MAX_TRANSMIT_SIZE: usize = 65_000;

#[derive(Clone, Copy)]
struct ReceivedInitiation {
    initiation: Initiation,
    path: ClientPath,
    received_at: Instant,
}

enum Handshake {
    Initiation(ReceivedInitiation, PrivateKey),
    Response(Response),
}

/// The sockets that clients send to.
pub(super) struct ClientSockets {
    pub socket: Option<Box<dyn DatagramSocket>>,
    pub lan: Option<Arc<Lan>>,
    /// The UDP port at the router address.
    pub port: u16,
}

impl ClientSockets {
    /// Sends `contents` in datagrams of `segment_size` bytes.
    fn send_datagrams(&self, path: ClientPath, contents: &[u8], segment_size: usize) {
        match (path, &self.socket, &self.lan) {
            (ClientPath::Socket(destination), Some(socket), _) => {
                socket.send_transmit(Transmit { destination, contents, segment_size });
            }
            (ClientPath::SocketAt(destination, source), Some(socket), _) => {
                socket.send_transmit_from(Transmit { destination, contents, segment_size }, source);
            }
            (ClientPath::Lan(mac, address), _, Some(lan)) => {
                lan.send_datagrams(self.port, (mac, address), contents, segment_size)
            }
            _ => {}
        }
    }

    fn send_datagram(&self, path: ClientPath, datagram: &[u8]) {
        self.send_datagrams(path, datagram, datagram.len());
    }
}

pub(super) struct Client {
    pub tunnel: Mutex<ClientTunnel>,
    /// Dangles while the client has no node.
    pub device: RwLock<Weak<Device>>,
    sockets: Arc<ClientSockets>,
}

impl Client {
    /// Sends those of `packets` that `rewrite` accepts. Datagrams of one size share a system call.
    pub fn send_packets<'a>(
        &self,
        packets: impl Iterator<Item = &'a [u8]>,
        mut rewrite: impl FnMut(&mut [u8]) -> Option<()>,
    ) {
        thread_local! {
            static SCRATCH: RefCell<[Vec<u8>; 2]> = RefCell::default();
        }
        let (now, mut packets) = (Instant::now(), packets.peekable());
        SCRATCH.with_borrow_mut(|[plaintext, datagrams]| {
            while let Some(segment_size) =
                packets.peek().map(|it| ceview_wireguard::get_datagram_size(it.len()))
            {
                datagrams.clear();
                let max_count = (MAX_TRANSMIT_SIZE / segment_size).clamp(1, MAX_SEGMENT_COUNT);
                let mut tunnel = self.tunnel.lock();
                // Only the last datagram of a call can be shorter.
                while datagrams.len() % segment_size == 0
                    && datagrams.len() < max_count * segment_size
                    && let Some(packet) = packets
                        .next_if(|it| ceview_wireguard::get_datagram_size(it.len()) <= segment_size)
                {
                    packet.clone_into(plaintext);
                    if rewrite(plaintext).is_some() {
                        tunnel.encrypt_packet(plaintext, datagrams, now);
                    }
                }
                let path = tunnel.path.filter(|_| !datagrams.is_empty());
                drop(tunnel);
                path.inspect(|&path| self.sockets.send_datagrams(path, datagrams, segment_size));
            }
        })
    }

    /// Passes the decrypted `packets` to the client's node. `tunnel` is the client's own.
    fn forward_packets(&self, tunnel: MutexGuard<'_, ClientTunnel>, packets: &mut [Vec<u8>]) {
        let routes = tunnel.get_configs().current.as_ref().map(|it| it.routes.clone());
        drop(tunnel);
        if let Some((device, routes)) = self.device.read().upgrade().zip(routes) {
            device.forward_client_packets(packets, routes);
        }
    }

    fn send_due_packets(&self, now: Instant) {
        let packets = self.tunnel.lock().take_due_packets(now);
        self.send_packets(packets.iter().map(Vec::as_slice), |_| Some(()));
    }
}

#[derive(Default)]
struct ClientTable {
    by_id: BTreeMap<NodeId, Arc<Client>>,
    /// With the gateway key of the file that has the client's key.
    by_key: HashMap<WireguardKey, (Arc<Client>, WireguardKey)>,
    gateway_keys: HashMap<GatewaySecret, PrivateKey>,
}

pub(super) struct ClientServer {
    pub sockets: Arc<ClientSockets>,
    clock: Mutex<HandshakeClock>,
    /// The senders of datagrams on unknown sessions since the last poll of the timers.
    unknown_session_sources: Mutex<HashMap<SocketAddr, ClientPath>>,
    table: RwLock<ClientTable>,
    by_index: RwLock<HashMap<SessionIndex, Weak<Client>>>,
    /// The newest initiations with an unknown key. A client can load its file before the assignment
    /// arrives. An insertion holds the lock of `table`, so that no new table misses it.
    deferred: Mutex<VecDeque<ReceivedInitiation>>,
    handshakes: SyncSender<Handshake>,
    queued_handshake_count: AtomicUsize,
    cookie_issuer: CookieIssuer,
    started_at: Instant,
}

impl ClientServer {
    /// Starts the thread for handshakes and timers, and the socket's task. They end with `stop`.
    pub fn start(sockets: ClientSockets, stop: &CancellationToken) -> std::io::Result<Arc<Self>> {
        let (handshakes, receiver) = sync_channel(HANDSHAKE_QUEUE_LENGTH);
        let server = Arc::new(Self {
            sockets: Arc::new(sockets),
            clock: Mutex::default(),
            unknown_session_sources: Mutex::default(),
            table: RwLock::default(),
            by_index: RwLock::default(),
            deferred: Mutex::default(),
            handshakes,
            queued_handshake_count: AtomicUsize::new(0),
            cookie_issuer: CookieIssuer::new(rand::random()),
            started_at: Instant::now(),
        });
        tokio::spawn(stop.clone().run_until_cancelled_owned(server.clone().receive_datagrams()));
        let (runner, stop) = (server.clone(), stop.clone());
        std::thread::Builder::new()
            .name("gateway-clients".into())
            .spawn(move || runner.run_handshake_loop(&receiver, &stop))?;
        Ok(server)
    }

    /// Serves exactly `clients`. A new one gets a handshake at once if `paths` has it, and
    /// starts without the key that precedes its entry in `confirmed_keys`.
    pub fn set_clients<'a>(
        &self,
        clients: impl Iterator<Item = &'a (NodeId, ClientConfigs)>,
        paths: &BTreeMap<NodeId, ClientPath>,
        confirmed_keys: &BTreeMap<NodeId, WireguardKey>,
    ) {
        let mut table = self.table.write();
        let mut previous = std::mem::take(&mut *table);
        for (node_id, configs) in clients {
            let client = previous.by_id.remove(node_id).unwrap_or_else(|| {
                let mut tunnel = ClientTunnel::new(
                    paths.get(node_id).copied(),
                    confirmed_keys.get(node_id).copied(),
                );
                tunnel.request_session(Instant::now());
                let (tunnel, sockets) = (Mutex::new(tunnel), self.sockets.clone());
                Arc::new(Client { tunnel, device: RwLock::default(), sockets })
            });
            client.tunnel.lock().set_configs(configs.clone());
            // A handshake that the assignment lacks can make a replaced file the current one.
            for config in configs.iter().chain(&configs.replaced) {
                let secret = config.gateway_secret;
                let entry = table.gateway_keys.entry(secret);
                let gateway_key =
                    entry.or_insert_with(|| PrivateKey::from_bytes(secret.0)).public_key();
                table.by_key.insert(config.key, (client.clone(), gateway_key));
            }
            table.by_id.insert(*node_id, client);
        }
        for client in previous.by_id.values() {
            client.tunnel.lock().set_configs(ClientConfigs::default());
        }
        drop(table);
        let deferred = std::mem::take(&mut *self.deferred.lock()).into_iter();
        let awaited = deferred.filter(|it| it.received_at.elapsed() < REKEY_TIMEOUT);
        awaited.for_each(|it| self.admit_initiation(it));
    }

    pub fn list_clients(&self) -> Vec<(NodeId, Arc<Client>)> {
        self.table.read().by_id.iter().map(|(&id, client)| (id, client.clone())).collect()
    }

    /// Adds a tunnel of the process's predecessor, before the first [`Self::set_clients`].
    pub fn insert_tunnel(&self, node_id: NodeId, tunnel: ClientTunnel) {
        let indexes = Vec::from_iter(tunnel.iter_session_indexes());
        let (tunnel, sockets) = (Mutex::new(tunnel), self.sockets.clone());
        let client = Arc::new(Client { tunnel, device: RwLock::default(), sockets });
        self.by_index.write().extend(indexes.into_iter().map(|it| (it, Arc::downgrade(&client))));
        self.table.write().by_id.insert(node_id, client);
    }

    fn defer_initiation(&self, received: ReceivedInitiation) {
        let mut deferred = self.deferred.lock();
        if deferred.len() == MAX_DEFERRED_COUNT {
            deferred.pop_front();
        }
        deferred.push_back(received);
    }

    /// Lets the clients pass packets whose new key `is_durable`. Must run inside the runtime.
    pub fn release_packets(&self, is_durable: impl Fn(NodeId, WireguardKey) -> bool) {
        for (&node_id, client) in &self.table.read().by_id {
            let mut tunnel = client.tunnel.lock();
            if let Some(mut packets) = tunnel.release_packets(|key| is_durable(node_id, key)) {
                client.forward_packets(tunnel, &mut packets);
                client.send_due_packets(Instant::now());
            }
        }
    }

    /// Reads the clock from which this gateway and its devices' nodes take their handshakes' timestamps.
    pub fn read_clock(&self) -> HandshakeTime {
        self.clock.lock().read_time(Instant::now(), read_clocks().unix_ms)
    }

    /// See [`HandshakeClock::advance_to`].
    pub fn advance_clock(&self, time: HandshakeTime) {
        self.clock.lock().advance_to(time, Instant::now());
    }

    pub fn get_client(&self, node_id: NodeId) -> Option<Arc<Client>> {
        self.table.read().by_id.get(&node_id).cloned()
    }

    /// Lists the results of `read` for the clients that have one.
    pub fn read_tunnels<T>(&self, read: impl Fn(&ClientTunnel) -> Option<T>) -> Vec<(NodeId, T)> {
        let table = self.table.read();
        table.by_id.iter().filter_map(|(&id, it)| Some((id, read(&it.tunnel.lock())?))).collect()
    }

    async fn receive_datagrams(self: Arc<Self>) {
        let (Some(socket), mut buffer) = (&self.sockets.socket, ReceiveBuffer::default()) else {
            return;
        };
        loop {
            let receive = std::future::poll_fn(|context| socket.poll_receive(context, &mut buffer));
            let ((), _permit) = crate::reload::gate::read_input(receive).await;
            self.handle_datagrams(buffer.iter_addressed_datagrams().map(
                |(source, local_ip, it)| {
                    let path = local_ip.map(|ip| ClientPath::SocketAt(source, ip));
                    (path.unwrap_or(ClientPath::Socket(source)), it)
                },
            ));
            tokio::task::coop::consume_budget().await;
        }
    }

    /// Must run inside the runtime, because a DNS query starts a task.
    pub fn handle_datagrams<'a>(&self, datagrams: impl Iterator<Item = (ClientPath, &'a [u8])>) {
        let mut datagrams = datagrams.peekable();
        while let Some(&(path, datagram)) = datagrams.peek() {
            match Message::parse(datagram) {
                Some(Message::Transport(TransportHeader { receiver_index, .. })) => {
                    let run = std::iter::from_fn(|| {
                        let &(path, datagram) = datagrams.peek()?;
                        let Message::Transport(header) = Message::parse(datagram)? else {
                            return None;
                        };
                        datagrams.next_if(|_| header.receiver_index == receiver_index)?;
                        Some((path, header, &datagram[TransportHeader::SIZE..]))
                    });
                    self.handle_transports(receiver_index, run);
                    continue;
                }
                Some(Message::Initiation(&initiation)) => {
                    let received_at = Instant::now();
                    self.admit_initiation(ReceivedInitiation { initiation, path, received_at });
                }
                Some(Message::Response(response)) => {
                    if self.find_client(response.body.receiver_index).is_some() {
                        self.queue_handshake(Handshake::Response(*response));
                    }
                }
                Some(Message::CookieReply(_)) | None => {}
            }
            datagrams.next();
        }
    }

    fn find_client(&self, index: SessionIndex) -> Option<Arc<Client>> {
        self.by_index.read().get(&index)?.upgrade()
    }

    /// Consumes `messages`, which are all for the session `index`.
    fn handle_transports<'a>(
        &self,
        index: SessionIndex,
        messages: impl Iterator<Item = (ClientPath, TransportHeader, &'a [u8])>,
    ) {
        thread_local! {
            static SCRATCH: RefCell<Vec<Vec<u8>>> = RefCell::default();
        }
        let (Some(client), now) = (self.find_client(index), Instant::now()) else {
            let source = messages.last().map(|(path, ..)| (path.get_address(), path));
            let mut sources = self.unknown_session_sources.lock();
            if sources.len() < MAX_UNKNOWN_SOURCE_COUNT {
                sources.extend(source);
            }
            return;
        };
        SCRATCH.with_borrow_mut(|buffers| {
            let (mut tunnel, mut count) = (client.tunnel.lock(), 0);
            for (path, header, payload) in messages {
                buffers.resize_with(buffers.len().max(count + 1), Vec::new);
                payload.clone_into(&mut buffers[count]);
                if let Some(length @ 1..) =
                    tunnel.decrypt_packet(header, &mut buffers[count], path, now)
                {
                    buffers[count].truncate(length);
                    count += 1;
                }
            }
            if !tunnel.hold_packets(&buffers[..count]) {
                client.forward_packets(tunnel, &mut buffers[..count]);
            }
        });
        client.send_due_packets(now);
    }

    fn admit_initiation(&self, received: ReceivedInitiation) {
        let (table, initiation, path) = (self.table.read(), &received.initiation, received.path);
        let Some(key) = table.gateway_keys.values().find(|it| initiation.is_addressed_to(it))
        else {
            return self.defer_initiation(received);
        };
        if self.queued_handshake_count.load(Ordering::Relaxed) >= LOADED_HANDSHAKE_COUNT {
            let source: SocketAddr = path.get_address();
            let cookie = self.cookie_issuer.compute_cookie(source, None, self.started_at.elapsed());
            if !initiation.has_cookie(&cookie) {
                let reply = CookieReply::new(initiation, key.public_key(), cookie, rand::random());
                return self.sockets.send_datagram(path, reply.as_datagram());
            }
        }
        self.queue_handshake(Handshake::Initiation(received, key.clone()));
    }

    fn queue_handshake(&self, handshake: Handshake) {
        self.queued_handshake_count.fetch_add(1, Ordering::Relaxed);
        if self.handshakes.try_send(handshake).is_err() {
            self.queued_handshake_count.fetch_sub(1, Ordering::Relaxed);
        }
    }

    fn run_handshake_loop(&self, receiver: &Receiver<Handshake>, stop: &CancellationToken) {
        let mut polls_at = Instant::now();
        while !stop.is_cancelled() {
            if let Ok(handshake) = receiver.recv_timeout(TIMER_INTERVAL) {
                self.queued_handshake_count.fetch_sub(1, Ordering::Relaxed);
                self.handle_handshake(handshake);
            }
            if Instant::now() >= polls_at {
                self.poll_timers();
                polls_at = Instant::now() + TIMER_INTERVAL;
            }
        }
    }

    fn handle_handshake(&self, handshake: Handshake) -> Option<()> {
        match handshake {
            Handshake::Initiation(received @ ReceivedInitiation { initiation, path, .. }, key) => {
                let responder = Responder::new(&key, &initiation, &EphemeralSource::System)?;
                let table = self.table.read();
                let entry = table.by_key.get(&responder.remote_key).cloned();
                let Some((client, _)) = entry.filter(|(_, it)| *it == key.public_key()) else {
                    self.defer_initiation(received);
                    return None;
                };
                drop(table);
                let index = self.allocate_index(&client);
                let response =
                    client.tunnel.lock().accept_initiation(responder, index, Instant::now())?;
                self.sockets.send_datagram(path, response.as_datagram());
            }
            Handshake::Response(response) => {
                let client = self.find_client(response.body.receiver_index)?;
                let initiator =
                    client.tunnel.lock().find_initiator(response.body.receiver_index).cloned()?;
                let (cipher, now) = (initiator.accept_response(&response)?, Instant::now());
                client.tunnel.lock().accept_response(&initiator, cipher, now);
                client.send_due_packets(now);
            }
        }
        Some(())
    }

    fn allocate_index(&self, client: &Arc<Client>) -> SessionIndex {
        let mut by_index = self.by_index.write();
        let mut candidates = std::iter::repeat_with(|| SessionIndex(rand::random()));
        let index =
            candidates.find(|it| !by_index.contains_key(it)).expect("the candidates never end");
        by_index.insert(index, Arc::downgrade(client));
        index
    }

    fn poll_timers(&self) {
        let clients = Vec::from_iter(self.table.read().by_id.values().cloned());
        // A client has up to three sessions, besides its initiations.
        if self.by_index.read().len() > (6 + MAX_INITIATOR_COUNT) * clients.len() {
            let entries = self.by_index.read().clone().into_iter();
            let is_used = |(index, client): &(_, Weak<Client>)| {
                client.upgrade().is_some_and(|it| it.tunnel.lock().has_index(*index))
            };
            // Only this thread inserts, so the copy is current.
            *self.by_index.write() = entries.filter(is_used).collect();
        }
        let addresses = std::mem::take(&mut *self.unknown_session_sources.lock());
        let is_routing =
            || self.sockets.lan.as_ref().is_none_or(|it| it.is_routing(Instant::now()));
        for client in clients.iter().take_while(|_| is_routing()) {
            if !addresses.is_empty()
                && let mut tunnel = client.tunnel.lock()
                && let Some(&path) = tunnel.path.and_then(|it| addresses.get(&it.get_address()))
            {
                tunnel.follow_next_hop(path, Instant::now());
                tunnel.handle_unknown_session(Instant::now());
            }
            client.send_due_packets(Instant::now());
            self.send_due_initiation(client);
        }
    }

    fn send_due_initiation(&self, client: &Arc<Client>) -> Option<()> {
        let config = client.tunnel.lock().poll_initiation(Instant::now())?;
        let key = self.table.read().gateway_keys.get(&config.gateway_secret).cloned()?;
        let unix_ms = self.clock.lock().issue_time(Instant::now(), read_clocks().unix_ms);
        let timestamp = Timestamp::from_unix_time(Duration::from_millis(unix_ms));
        let index = self.allocate_index(client);
        let initiator =
            Initiator::new(&key, config.key, index, timestamp, &EphemeralSource::System)?;
        let mut tunnel = client.tunnel.lock();
        self.sockets.send_datagram(tunnel.path?, initiator.get_initiation().as_datagram());
        tunnel.add_initiator(initiator);
        Some(())
    }
}
