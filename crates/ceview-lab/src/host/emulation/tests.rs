//! Shows on real sockets that each emulated condition takes effect.

use std::net::UdpSocket;
use std::time::Instant;

use ceview_agent::platform::{ReceiveBuffer, Transmit};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::*;
use crate::host::messages::Impairment;
use crate::host::messages::UnderlaySetup;
use crate::network::Network;
use crate::plan::{Lan, Uplink};
use crate::scenario::{Direction, Link, Links, NatKind, ProxyBehavior};

struct Testbed {
    underlay: Arc<Underlay>,
    _resources: (std::net::TcpListener, tempfile::TempDir),
}

impl Testbed {
    fn new() -> Self {
        let (network, reservation) = Network::reserve_loopback(1).unwrap();
        let directory = tempfile::tempdir().unwrap();
        let (history_path, clock_name) = (directory.path().join("history"), "test".into());
        let setup = UnderlaySetup { history_path, clock_name, network, packet_budget: None };
        Self { underlay: Underlay::create(setup).unwrap(), _resources: (reservation, directory) }
    }

    fn create_platform(&self, node: u32, uplink: Uplink) -> EmulatedPlatform {
        let link = Arc::new(EmulatedLink::new(node, uplink, self.underlay.clone()));
        EmulatedPlatform::new(link)
    }

    /// Returns both ends of a connection from node 1 to the proxy, node 0, in one site.
    async fn connect_to_proxy(&self) -> [(EmulatedPlatform, Box<dyn ByteStream>); 2] {
        let members = vec![0..1, 1..2];
        let lan = Some(Arc::new(Lan { link: Link::default(), carries_tunnels: false, members }));
        // The uplink would make each test time out.
        let link = Link { delay: Duration::from_secs(3600), ..Link::default() };
        let uplink = Uplink { link, lan, scope: Scope::Site(0), ..Uplink::default() };
        let [proxy, node] = [0, 1].map(|node| self.create_platform(node, uplink.clone()));
        let listener = proxy.listen_tcp(self.underlay.network.get_node_address(0)).unwrap();
        let address = Scope::Site(0).encode_address(0).to_string();
        let remote = node.resolve_host(&address).await.unwrap()[0];
        let dialed = node.connect_tcp(None, remote, SegmentSize::Full).await.unwrap();
        let accepted = listener.accept_stream().await.unwrap().0;
        [(proxy, accepted), (node, dialed)]
    }

    fn bind_node(&self, node: u32, uplink: Uplink) -> Box<dyn DatagramSocket> {
        let address = self.underlay.network.get_node_address(node);
        self.create_platform(node, uplink).bind_udp(address, 0).unwrap()
    }
}

fn send_datagram(socket: &dyn DatagramSocket, destination: SocketAddr, contents: &[u8]) {
    socket.send_transmit(Transmit { destination, contents, segment_size: contents.len() });
}

/// Returns the source and the length of the first datagram that arrives.
async fn receive_datagram(socket: &dyn DatagramSocket) -> (SocketAddr, usize) {
    let mut buffer = ReceiveBuffer::default();
    let receive = std::future::poll_fn(|context| {
        std::task::ready!(socket.poll_receive(context, &mut buffer));
        let first = buffer.iter_datagrams().next().map(|(source, bytes)| (source, bytes.len()));
        first.map_or(std::task::Poll::Pending, std::task::Poll::Ready)
    });
    tokio::time::timeout(Duration::from_secs(30), receive).await.unwrap()
}

#[tokio::test]
async fn nat_admits_only_replies_and_a_symmetric_one_changes_its_port() {
    for kind in [NatKind::Cone, NatKind::Symmetric] {
        let testbed = Testbed::new();
        let node = testbed.bind_node(0, Uplink { nat: Some(kind), ..Uplink::default() });
        let [first, second, unknown] = [(); 3].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
        let [public, second_public] = [&first, &second].map(|remote| {
            send_datagram(&*node, remote.local_addr().unwrap(), b"1");
            remote.recv_from(&mut [0]).unwrap().1
        });
        assert_ne!(public, node.local_address());
        assert_eq!(public == second_public, kind == NatKind::Cone);
        unknown.send_to(b"22", public).unwrap();
        first.send_to(b"333", public).unwrap();
        assert_eq!(receive_datagram(&*node).await, (first.local_addr().unwrap(), 3));
    }
}

#[tokio::test]
async fn private_address_is_reachable_only_on_the_lan_which_bypasses_the_uplink() {
    let testbed = Testbed::new();
    let lan = Some(Arc::new(Lan {
        link: Link::default(),
        carries_tunnels: true,
        members: vec![0..1, 1..2],
    }));
    let link = Link { block_udp: true, ..Link::default() };
    let uplink = Uplink { link, nat: Some(NatKind::Cone), lan, ..Uplink::default() };
    let [server, scanner] = [0, 1].map(|node| testbed.bind_node(node, uplink.clone()));
    send_datagram(&*testbed.bind_node(2, Uplink::default()), server.local_address(), b"1");
    send_datagram(&*scanner, server.local_address(), b"22");
    assert_eq!(receive_datagram(&*server).await, (scanner.local_address(), 2));
}

#[tokio::test]
async fn mtu_drops_a_datagram_that_is_one_byte_too_large() {
    let testbed = Testbed::new();
    let link = Link { mtu: Some(1280), ..Link::default() };
    let node = testbed.bind_node(0, Uplink { link, ..Uplink::default() });
    let peer = testbed.bind_node(1, Uplink::default());
    for size in [1253, 1252] {
        send_datagram(&*peer, node.local_address(), &vec![0; size]);
    }
    assert_eq!(receive_datagram(&*node).await.1, 1252);
}

#[tokio::test]
async fn delayed_datagrams_leave_in_order_without_a_turn_of_the_node() {
    let testbed = Testbed::new();
    let link = Link { delay: Duration::from_millis(50), ..Link::default() };
    let node = testbed.bind_node(0, Uplink { link, ..Uplink::default() });
    let peer = tokio::net::UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let started_at = Instant::now();
    (0..100).for_each(|index| send_datagram(&*node, peer.local_addr().unwrap(), &[index]));
    for index in 0..100 {
        let mut payload = [0];
        let receive = tokio::time::timeout(Duration::from_secs(30), peer.recv(&mut payload));
        receive.await.unwrap().unwrap();
        assert!(payload == [index] && started_at.elapsed() >= link.delay, "index={index}");
    }
    // A datagram in transit does not keep the port of a crashed node.
    send_datagram(&*node, peer.local_addr().unwrap(), b"1");
    drop(node);
    testbed.bind_node(0, Uplink::default());
}

#[tokio::test]
async fn stream_keeps_its_bytes_through_a_partition_and_obeys_the_rate() {
    let link = Link { rate_kbit_s: 800.try_into().ok(), ..Link::default() };
    let platform = Testbed::new().create_platform(0, Uplink { link, ..Uplink::default() });
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut client = platform
        .connect_tcp(None, listener.local_addr().unwrap(), SegmentSize::Full)
        .await
        .unwrap();
    let mut server = listener.accept().await.unwrap().0;
    let payload = Vec::from_iter((0..30_000).map(|index| (index % 251) as u8));

    let (started_at, mut received) = (Instant::now(), vec![0; payload.len()]);
    server.write_all(&payload).await.unwrap();
    client.read_exact(&mut received).await.unwrap();
    assert!(received == payload && started_at.elapsed() >= Duration::from_millis(300));

    let partition = Impairment::Partition { direction: Direction::Both, links: Links::All };
    platform.link.add_impairment(1, partition);
    client.write_all(&payload).await.unwrap();
    drop(client);
    tokio::time::timeout(Duration::from_millis(100), server.peek(&mut [0])).await.unwrap_err();
    platform.link.remove_impairment(1);
    received.clear();
    server.read_to_end(&mut received).await.unwrap();
    assert!(received == payload);
}

#[tokio::test]
async fn proxy_is_reachable_only_in_its_site_or_if_it_is_public() {
    let testbed = Testbed::new();
    let test_cases = [
        (Scope::Site(1), Scope::Site(1), true),
        (Scope::Site(1), Scope::Site(2), false),
        (Scope::Carrier, Scope::Site(1), false),
        (Scope::Carrier, Scope::Carrier, false),
        (Scope::Carrier, Scope::Public, true),
    ];
    for (scope, proxy_scope, is_reachable) in test_cases {
        let platform = testbed.create_platform(0, Uplink { scope, ..Uplink::default() });
        let actual = platform.resolve_host(&proxy_scope.encode_address(7).to_string()).await.ok();
        let expected = is_reachable.then(|| vec![testbed.underlay.network.get_node_address(7)]);
        assert_eq!(actual, expected, "scope={scope:?} proxy_scope={proxy_scope:?}");
    }
}

#[tokio::test]
async fn session_on_a_lan_is_not_metered_and_obeys_the_faults_of_both_ends() {
    let testbed = Testbed::new();
    let [(proxy, mut accepted), (node, mut dialed)] = testbed.connect_to_proxy().await;
    let partition = Impairment::Partition { direction: Direction::Both, links: Links::Control };
    for impairment in [partition, Impairment::Isolate([].into())] {
        for platform in [&proxy, &node] {
            platform.link.add_impairment(1, impairment.clone());
            accepted.write_u8(7).await.unwrap();
            tokio::time::timeout(Duration::from_millis(50), dialed.read_u8()).await.unwrap_err();
            platform.link.remove_impairment(1);
            assert_eq!(dialed.read_u8().await.unwrap(), 7);
        }
    }
    let members = [0, 1].map(|node| testbed.underlay.network.get_node_address(node));
    proxy.link.add_impairment(1, Impairment::Isolate(members.into()));
    dialed.write_u8(8).await.unwrap();
    assert_eq!(accepted.read_u8().await.unwrap(), 8);
    assert_eq!([&proxy, &node].map(|it| it.link.take_control_byte_count()), [0, 0]);
}

#[tokio::test]
async fn each_hostile_behavior_takes_effect() {
    let testbed = Testbed::new();
    let [(proxy, mut accepted), (_, mut dialed)] = testbed.connect_to_proxy().await;
    let latency = Duration::from_millis(30);
    for (behavior, min_factor) in [(ProxyBehavior::Delay, 1), (ProxyBehavior::Trickle, 3)] {
        proxy.link.add_behavior(1, behavior, latency);
        let started_at = Instant::now();
        accepted.write_u32(7).await.unwrap();
        assert_eq!(dialed.read_u32().await.unwrap(), 7);
        assert!(started_at.elapsed() >= latency * min_factor, "behavior={behavior:?}");
    }
    proxy.link.add_behavior(1, ProxyBehavior::Corrupt, latency);
    accepted.write_u32(0).await.unwrap();
    assert_eq!(dialed.read_u32().await.unwrap().count_ones(), 1);
    proxy.link.add_behavior(1, ProxyBehavior::Stall, latency);
    tokio::time::timeout(latency, accepted.write_u8(7)).await.unwrap_err();
    proxy.link.add_behavior(1, ProxyBehavior::Close, latency);
    accepted.write_u8(7).await.unwrap_err();
}
