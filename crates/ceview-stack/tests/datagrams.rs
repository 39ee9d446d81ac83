mod common;

use std::io::ErrorKind;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::task::{Context, Waker};
use std::time::Duration;

use ceview_stack::{Driver, Stack, UdpSocket};
use common::{CLIENT_ADDRESS, Conditions, MTU, Network, SERVER_ADDRESS, generate_bytes};
use tokio::time::timeout;

const SERVER: SocketAddrV4 = SocketAddrV4::new(SERVER_ADDRESS, 53);

#[tokio::test(start_paused = true)]
async fn datagrams_of_every_size_survive_reordered_and_duplicated_fragments() {
    let conditions = Conditions {
        jitter: Duration::from_millis(20),
        duplicate_probability: 0.2,
        ..Conditions::default()
    };
    for length in [0, 1, MTU - 28, MTU - 27, 9000, UdpSocket::MAX_PAYLOAD_LENGTH] {
        let network = Network::start(conditions, length as u64);
        let (client, server) =
            (network.client.bind_udp(0).unwrap(), network.server.bind_udp(53).unwrap());
        let payload = generate_bytes(length, 0);
        client.send_to(&payload, SERVER).await.unwrap();
        let datagram = server.recv_from().await.unwrap();
        assert_eq!(datagram.source, SocketAddrV4::new(CLIENT_ADDRESS, client.local_port()));
        assert!(datagram.payload == payload, "length={length}");
        assert!(network.link.lock().max_packet_length <= MTU, "length={length}");
    }
}

#[tokio::test(start_paused = true)]
async fn lost_fragments_never_corrupt_a_datagram() {
    let network = Network::start(Conditions { loss_probability: 0.2, ..Conditions::default() }, 0);
    let (client, server) =
        (network.client.bind_udp(0).unwrap(), network.server.bind_udp(53).unwrap());
    for value in 0..=u8::MAX {
        client.send_to(&[value; 4000], SERVER).await.unwrap();
    }
    let mut received_count = 0;
    while let Ok(datagram) = timeout(Duration::from_secs(1), server.recv_from()).await {
        let payload = datagram.unwrap().payload;
        assert!(payload == [payload[0]; 4000]);
        received_count += 1;
    }
    assert!((50..200).contains(&received_count), "received_count={received_count}");
}

#[tokio::test(start_paused = true)]
async fn only_a_connected_socket_keeps_its_address_through_a_renumber() {
    let network = Network::start(Conditions::default(), 0);
    let server = network.server.bind_udp(53).unwrap();
    let [connected, unconnected] = [(); 2].map(|()| network.client.bind_udp(0).unwrap());
    connected.connect(SERVER).unwrap();
    let new_address = Ipv4Addr::new(100, 64, 0, 1);
    network.client.set_address(new_address);
    for (socket, expected_address) in [(connected, CLIENT_ADDRESS), (unconnected, new_address)] {
        socket.send_to(b"", SERVER).await.unwrap();
        assert_eq!(*server.recv_from().await.unwrap().source.ip(), expected_address);
    }
}

#[tokio::test(start_paused = true)]
async fn closed_port_refuses_a_connected_socket() {
    let network = Network::start(Conditions::default(), 0);
    let socket = network.client.bind_udp(0).unwrap();
    socket.connect(SERVER).unwrap();
    socket.send(b"query").await.unwrap();
    assert_eq!(socket.recv_from().await.unwrap_err().kind(), ErrorKind::ConnectionRefused);
}

#[test]
fn stalled_link_and_oversized_payload_refuse_a_send() {
    let (stack, _driver) = Stack::new(MTU);
    stack.set_address(CLIENT_ADDRESS);
    let socket = stack.bind_udp(0).unwrap();
    let oversized = vec![0; UdpSocket::MAX_PAYLOAD_LENGTH + 1];
    assert_eq!(socket.try_send_to(&oversized, SERVER).unwrap_err().kind(), ErrorKind::InvalidInput);
    let error = (0..100_000).find_map(|_| socket.try_send_to(b"", SERVER).err());
    assert_eq!(error.unwrap().kind(), ErrorKind::WouldBlock);
}

#[tokio::test(start_paused = true)]
async fn ping_measures_the_round_trip() {
    let delay = Duration::from_millis(45);
    let network = Network::start(Conditions { delay, ..Conditions::default() }, 0);
    for payload_length in [0, 56, 8000] {
        assert_eq!(network.client.ping(SERVER_ADDRESS, payload_length).await.unwrap(), 2 * delay);
    }
}

fn take_packets(driver: &mut Driver) -> Vec<Vec<u8>> {
    let mut packets = Vec::new();
    let _ = driver.poll_transmit(&mut Context::from_waker(Waker::noop()), &mut packets, 128);
    packets
}

/// A filter keeps the requests that share an identifier on one peer, whoever has their address now.
#[tokio::test(start_paused = true)]
async fn each_ping_has_its_own_identifier() {
    let (stack, mut driver) = Stack::new(MTU);
    stack.set_address(CLIENT_ADDRESS);
    for _ in 0..2 {
        timeout(Duration::from_secs(1), stack.ping(SERVER_ADDRESS, 0)).await.unwrap_err();
    }
    let requests = take_packets(&mut driver);
    assert_ne!(requests[0][24..26], requests[1][24..26]);
}

#[tokio::test(start_paused = true)]
async fn incomplete_datagrams_of_other_peers_evict_no_fragment() {
    let (server, mut server_driver) = Stack::new(MTU);
    let service = server.bind_udp(SERVER.port()).unwrap();
    let build_datagrams = |source, count| {
        let (stack, mut driver) = Stack::new(MTU);
        stack.set_address(source);
        let socket = stack.bind_udp(0).unwrap();
        (0..count).map(move |_| {
            socket.try_send_to(&[7; 30_000], SERVER).unwrap();
            take_packets(&mut driver)
        })
    };
    let fragments = build_datagrams(CLIENT_ADDRESS, 1).next().unwrap();
    let lossy = (0..8).flat_map(|index| build_datagrams(Ipv4Addr::new(10, 10, 1, index), 100));
    for datagram in [fragments.clone()].into_iter().chain(lossy) {
        server_driver.handle_packets(datagram[1..].iter().map(Vec::as_slice));
    }
    server_driver.handle_packets([&fragments[0][..]]);
    let datagram = timeout(Duration::from_secs(1), service.recv_from()).await.unwrap().unwrap();
    assert_eq!(*datagram.source.ip(), CLIENT_ADDRESS);
}

#[test]
fn port_exhaustion_is_a_quota_error() {
    let (stack, _driver) = Stack::new(MTU);
    let sockets = Vec::from_iter(std::iter::from_fn(|| stack.bind_udp(0).ok()));
    let kind = stack.bind_udp(0).err().map(|error| error.kind());
    assert_eq!((sockets.len(), kind), (32_768, Some(ErrorKind::QuotaExceeded)));
}

#[tokio::test(start_paused = true)]
async fn connected_socket_resolves_its_peer_whenever_it_opens_a_flow() {
    let network = Network::start(Conditions::default(), 0);
    let (client, server) =
        (network.client.bind_udp(0).unwrap(), network.server.bind_udp(53).unwrap());
    let (sender, receiver) = tokio::sync::watch::channel(SERVER);
    let connect =
        client.connect_with_resolver(move || Box::pin(std::future::ready(Ok(*receiver.borrow()))));
    connect.await.unwrap();
    let get_remote = |index| SocketAddrV4::new(Ipv4Addr::new(100, 64, 0, index), 53);
    let move_and_send = async |index, idle_seconds| {
        sender.send_replace(get_remote(index));
        tokio::time::sleep(Duration::from_secs(idle_seconds)).await;
        client.send(b"").await.unwrap();
        server.recv_from().await.unwrap().destination.octets()[3]
    };
    assert_eq!(move_and_send(1, 0).await, 1);
    assert_eq!(move_and_send(2, 100).await, 1);
    assert_eq!(move_and_send(3, 100).await, 1);
    assert_eq!(move_and_send(4, 180).await, 4);

    let source = SocketAddrV4::new(CLIENT_ADDRESS, client.local_port());
    tokio::time::sleep(Duration::from_secs(100)).await;
    server.open_flow(*get_remote(4).ip(), source).send(b"").await.unwrap();
    assert_eq!(move_and_send(5, 100).await, 4);

    let flow = ceview_stack::Flow { protocol: 17, source, destination: get_remote(4) };
    let error = ceview_stack::SocketError::new(ErrorKind::AddrNotAvailable, "address retired");
    network.link.lock().drivers[0].handle_refusal(flow, error, true);
    assert_eq!(move_and_send(6, 0).await, 6);
}

#[tokio::test]
async fn stacks_on_one_link_select_no_common_port_while_one_is_restricted() {
    let [(old, _old_driver), (new, _new_driver)] = [(); 2].map(|()| ceview_stack::Stack::new(MTU));
    let restriction = old.restrict_ports(3);
    new.set_reserved_ports(old.list_allowed_ports());
    let old_sockets = Vec::from_iter(std::iter::from_fn(|| old.bind_udp(0).ok()));
    assert_eq!(old_sockets.len(), 3);
    for socket in (0..=u16::MAX).map(|_| new.bind_udp(0).unwrap()) {
        assert!(old_sockets.iter().all(|it| it.local_port() != socket.local_port()));
    }
    drop(restriction);
    old.bind_udp(0).unwrap();
}
