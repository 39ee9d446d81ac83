//! A hub whose packets several workers encrypt, send and decrypt.

mod support;

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};
use std::time::Duration;

use ceview_agent::hooks::{NodeEvent, Observer, PacketHandler};
use ceview_agent::platform::{
    ByteStream, DatagramSocket, DiskWrite, OperatingSystem, Platform, ReceiveBuffer, SegmentSize,
    StreamListener, Transmit,
};
use ceview_agent::{Host, NodeConfig, NodeHandle, PacketBatch};
use ceview_model::control::PeerTarget;
use futures::future::BoxFuture;
use support::{ALLOW_ALL, Cluster, allocate_address, wait_until};
use tokio::runtime::{Builder, Runtime};

/// Longer than any other message, and short enough for every path.
const PACKET_SIZE: u16 = 400;
const SOURCE_RANGE: std::ops::Range<usize> = 12..16;
const PAYLOAD_OFFSET: usize = 28;
const PEER_COUNT: usize = 4;

/// What the hub's observer and its socket have seen.
#[derive(Default)]
struct HubLog {
    is_denying: AtomicBool,
    late_transmit_count: AtomicU64,
    concurrent_send_count: AtomicU64,
    max_concurrent_send_count: AtomicU64,
}

impl Observer for HubLog {
    fn observe(&self, event: NodeEvent<'_>) {
        if let NodeEvent::Applied { view, .. } = event {
            self.is_denying.store(view.rules == Default::default(), SeqCst);
        }
    }
}

type Socket = Box<dyn DatagramSocket>;

/// The operating system, with a function that wraps each UDP socket.
struct WrappingPlatform<F>(F);

/// Sends slowly, so that an update always finds datagrams in the send queues.
struct SlowSocket(Socket, Arc<HubLog>);

impl<F: Fn(Socket) -> Socket + Send + Sync + 'static> Platform for WrappingPlatform<F> {
    fn bind_udp(&self, address: SocketAddr, port: u16) -> io::Result<Socket> {
        OperatingSystem.bind_udp(address, port).map(&self.0)
    }

    fn resolve_host<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Vec<SocketAddr>>> {
        OperatingSystem.resolve_host(address)
    }

    fn connect_tcp(
        &self,
        source: Option<IpAddr>,
        remote: SocketAddr,
        segment_size: SegmentSize,
    ) -> BoxFuture<'_, io::Result<Box<dyn ByteStream>>> {
        OperatingSystem.connect_tcp(source, remote, segment_size)
    }

    fn listen_tcp(&self, address: SocketAddr) -> io::Result<Box<dyn StreamListener>> {
        OperatingSystem.listen_tcp(address)
    }

    fn schedule_write(&self, write: DiskWrite) -> DiskWrite {
        write
    }
}

impl DatagramSocket for SlowSocket {
    fn local_address(&self) -> SocketAddr {
        self.0.local_address()
    }

    fn poll_receive(&self, context: &mut Context<'_>, buffer: &mut ReceiveBuffer) -> Poll<()> {
        self.0.poll_receive(context, buffer)
    }

    fn send_transmit(&self, transmit: Transmit<'_>) -> usize {
        let Self(socket, log) = self;
        let concurrent_count = log.concurrent_send_count.fetch_add(1, SeqCst) + 1;
        log.max_concurrent_send_count.fetch_max(concurrent_count, SeqCst);
        std::thread::sleep(Duration::from_nanos(60) * transmit.contents.len() as u32);
        let refused_count = socket.send_transmit(transmit);
        let is_late = transmit.segment_size > PACKET_SIZE.into() && log.is_denying.load(SeqCst);
        log.late_transmit_count.fetch_add(is_late.into(), SeqCst);
        log.concurrent_send_count.fetch_sub(1, SeqCst);
        refused_count
    }

    fn limit_backlog(&self, is_limited: bool) {
        self.0.limit_backlog(is_limited);
    }
}

#[derive(Default)]
struct Flood {
    is_started: AtomicBool,
    hub_read_count: AtomicU64,
    other_turn_count: AtomicU64,
}

/// During the flood, the hub's socket has a burst of large datagrams and then small ones without
/// end. The other nodes' sockets keep the host's queue full.
struct FloodSocket {
    socket: Socket,
    flood: Arc<Flood>,
    is_hub: bool,
}

impl DatagramSocket for FloodSocket {
    fn local_address(&self) -> SocketAddr {
        self.socket.local_address()
    }

    fn poll_receive(&self, context: &mut Context<'_>, buffer: &mut ReceiveBuffer) -> Poll<()> {
        if !self.flood.is_started.load(SeqCst) {
            return self.socket.poll_receive(context, buffer);
        }
        if !self.is_hub {
            self.flood.other_turn_count.fetch_add(1, SeqCst);
            std::thread::sleep(Duration::from_millis(1));
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let size = if self.flood.hub_read_count.fetch_add(1, SeqCst) == 0 { 1400 } else { 100 };
        buffer.clear();
        for port in 1.. {
            buffer.push_datagram((Ipv4Addr::LOCALHOST, port).into(), &[0; 1400][..size]);
            if buffer.is_full() {
                break;
            }
        }
        Poll::Ready(())
    }

    fn send_transmit(&self, transmit: Transmit<'_>) -> usize {
        self.socket.send_transmit(transmit)
    }

    fn limit_backlog(&self, _is_limited: bool) {}
}

#[derive(Default)]
struct DeliveryLog {
    /// By source address.
    newest_sequences: Mutex<HashMap<Vec<u8>, u64>>,
    packet_count: AtomicU64,
    reordered_count: AtomicU64,
}

impl PacketHandler for DeliveryLog {
    fn handle_packet(&self, packet: &[u8], _: &mut PacketBatch) -> bool {
        // A sender gets an ICMP error for each packet that the update denies.
        if packet.len() != usize::from(PACKET_SIZE) {
            return true;
        }
        let sequence = u64::from_be_bytes(*packet[PAYLOAD_OFFSET..].first_chunk().unwrap());
        let source = packet[SOURCE_RANGE].to_vec();
        let is_reordered =
            self.newest_sequences.lock().unwrap().insert(source, sequence) >= Some(sequence);
        self.reordered_count.fetch_add(is_reordered.into(), SeqCst);
        self.packet_count.fetch_add(1, SeqCst);
        true
    }
}

/// Appends a UDP packet without checksums.
fn push_packet(batch: &mut PacketBatch, source: Ipv4Addr, destination: Ipv4Addr, sequence: u64) {
    let ip_header = [0x4500, PACKET_SIZE, 0, 0, 0x4011, 0].map(u16::to_be_bytes);
    let udp_header = [40_000, 7, PACKET_SIZE - 20, 0].map(u16::to_be_bytes);
    let (ip_header, udp_header) = (ip_header.as_flattened(), udp_header.as_flattened());
    let start =
        [ip_header, &source.octets(), &destination.octets(), udp_header, &sequence.to_be_bytes()]
            .concat();
    batch.push_zeroed(PACKET_SIZE.into())[..start.len()].copy_from_slice(&start);
}

/// Alternates batches that `node` hands to other workers with ones that it would send itself.
async fn send_packets(node: NodeHandle, peer_name: String) {
    let destination = node.resolve(PeerTarget::Name(peer_name.into())).await.unwrap();
    let (source, mut sequences) = (node.wait_until_enrolled().await.unwrap().active(), 1..);
    for length in [400, 1, 64, 2].into_iter().cycle() {
        let mut batch = PacketBatch::default();
        for sequence in sequences.by_ref().take(length) {
            push_packet(&mut batch, source, destination, sequence);
        }
        if node.get_packet_sender().send(batch).await.is_err() {
            return;
        }
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
}

fn open_host(cluster: &Cluster, worker_count: usize) -> (Runtime, Host) {
    let runtime =
        Builder::new_multi_thread().worker_threads(worker_count).enable_all().build().unwrap();
    let host = runtime.block_on(async { Host::open(&cluster.get_path("host")) }).unwrap();
    (runtime, host)
}

#[test]
fn burst_of_large_datagrams_does_not_slow_the_reads_of_small_ones_on_a_busy_host() {
    let cluster = Cluster::start(1);
    let token: Arc<str> = cluster.create_token("tag:test").into();
    let ((runtime, host), flood) = (open_host(&cluster, 2), Arc::<Flood>::default());
    let start_node = |index| {
        let (address, flood) = (allocate_address(), flood.clone());
        let mut config = NodeConfig::new(format!("node-{index}"), Some(token.clone()));
        config.listen = address;
        config.platform = Arc::new(WrappingPlatform(move |socket| {
            Box::new(FloodSocket { socket, flood: flood.clone(), is_hub: index == 0 }) as Socket
        }));
        let node = runtime.block_on(host.start_node(config)).unwrap();
        runtime.block_on(node.wait_until_forwarding()).unwrap();
        address
    };
    let addresses = Vec::from_iter((0..8).map(start_node));

    flood.is_started.store(true, SeqCst);
    let socket = std::net::UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    for address in addresses.into_iter().rev() {
        socket.send_to(&[0], address).unwrap();
    }
    let turn_count = wait_until(|| flood.other_turn_count.load(SeqCst), |&count| count > 1000);
    // While the others have 14 turns, the hub's two turns read 32 times and a job reads once.
    let read_count = flood.hub_read_count.load(SeqCst);
    assert!(read_count > turn_count / 4, "read_count={read_count} turn_count={turn_count}");
}

#[test]
fn packets_keep_their_order_and_none_leaves_after_an_update_denies_it() {
    let cluster = Cluster::start(1);
    cluster.apply_policy(ALLOW_ALL, "complete");
    let token: Arc<str> = cluster.create_token("tag:test").into();
    let (runtime, host) = open_host(&cluster, 8);
    let create_config = |name: &str| NodeConfig {
        listen: (Ipv4Addr::LOCALHOST, 0).into(),
        ..NodeConfig::new(name, Some(token.clone()))
    };
    let (mut config, hub_log) = (create_config("hub"), Arc::<HubLog>::default());
    let log = hub_log.clone();
    config.platform =
        Arc::new(WrappingPlatform(move |it| Box::new(SlowSocket(it, log.clone())) as Socket));
    config.hooks.observer = Some(hub_log.clone());
    let logs: [Arc<DeliveryLog>; 1 + PEER_COUNT] = Default::default();
    config.hooks.packet_handler = Some(logs[0].clone());
    let hub = runtime.block_on(host.start_node(config)).unwrap();
    runtime.block_on(hub.wait_until_forwarding()).unwrap();
    for (index, log) in logs.iter().enumerate().skip(1) {
        let name = format!("peer-{index}");
        let mut config = create_config(&name);
        config.hooks.packet_handler = Some(log.clone());
        let peer = runtime.block_on(host.start_node(config)).unwrap();
        runtime.block_on(peer.wait_until_forwarding()).unwrap();
        runtime.spawn(send_packets(hub.clone(), name));
        runtime.spawn(send_packets(peer, "hub".into()));
    }

    let count_packets = || logs.iter().map(|log| log.packet_count.load(SeqCst)).min();
    wait_until(count_packets, |&count| count > Some(20_000));
    cluster.apply_policy("{}", "complete");
    runtime.block_on(hub.shut_down());
    assert!(hub_log.is_denying.load(SeqCst));
    assert!(hub_log.max_concurrent_send_count.load(SeqCst) > 1);
    assert_eq!(hub_log.late_transmit_count.load(SeqCst), 0);
    assert_eq!(logs.map(|log| log.reordered_count.load(SeqCst)), [0; 1 + PEER_COUNT]);
}
