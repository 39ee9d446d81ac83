mod common;

use std::io::{self, ErrorKind};
use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use ceview_stack::{Flow, SocketError, TcpStream};
use common::{CLIENT_ADDRESS, Conditions, MTU, Network, SERVER_ADDRESS, generate_bytes};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{Instant, sleep, timeout};

fn start_network() -> Network {
    Network::start(Conditions { delay: Duration::from_millis(10), ..Conditions::default() }, 0)
}

/// Sends `bytes` and half-closes, while it reads to the end in random amounts with random pauses.
async fn exchange_bytes(
    stream: TcpStream,
    bytes: &[u8],
    max_pause: Duration,
    seed: u64,
) -> io::Result<Vec<u8>> {
    let (mut reader, mut writer) = tokio::io::split(stream);
    let write = async {
        writer.write_all(bytes).await?;
        writer.shutdown().await
    };
    let read = async {
        let (mut random, mut received) = (StdRng::seed_from_u64(seed), Vec::new());
        while (&mut reader).take(random.random_range(1..30_000)).read_to_end(&mut received).await?
            > 0
        {
            sleep(max_pause.mul_f64(random.random())).await;
        }
        Ok(received)
    };
    Ok(tokio::try_join!(write, read)?.1)
}

async fn assert_round_trip(client: &mut TcpStream, server: &mut TcpStream) {
    client.write_u32(1).await.unwrap();
    assert_eq!(server.read_u32().await.unwrap(), 1);
    server.write_u32(2).await.unwrap();
    assert_eq!(client.read_u32().await.unwrap(), 2);
}

/// Set `CEVIEW_SEED_COUNT` for a longer search.
#[tokio::test(start_paused = true)]
async fn streams_stay_intact_under_loss_reordering_and_slow_readers() {
    for seed in 0..common::get_seed_count(100) {
        let mut random = StdRng::seed_from_u64(seed);
        let conditions = Conditions {
            delay: Duration::from_millis(random.random_range(0..50)),
            jitter: Duration::from_millis(random.random_range(0..20)),
            loss_probability: [0.0, 0.01, 0.1, 0.25][random.random_range(0..4)],
            duplicate_probability: 0.02,
            bottleneck: None,
        };
        let max_pause = Duration::from_millis([0, 10, 3000][random.random_range(0..3)]);
        let max_length = if conditions.loss_probability > 0.05 { 200_000 } else { 1_500_000 };
        let [request, response] =
            [0, 1].map(|index| generate_bytes(random.random_range(0..max_length), seed + index));
        let network = Network::start(conditions, seed);
        let (client, server) = network.connect().await;
        let exchange = async {
            tokio::try_join!(
                exchange_bytes(client, &request, max_pause, seed),
                exchange_bytes(server, &response, max_pause, seed + 1)
            )
        };
        let context = format!("seed={seed} {conditions:?} max_pause={max_pause:?}");
        let result = timeout(Duration::from_secs(1800), exchange).await;
        let (received_response, received_request) = result.expect(&context).expect(&context);
        assert!(received_request == request && received_response == response, "{context}");
        assert!(network.link.lock().max_packet_length <= MTU, "{context}");
    }
}

#[tokio::test(start_paused = true)]
async fn half_closed_connection_carries_the_other_direction() {
    let (mut client, mut server) = start_network().connect().await;
    client.shutdown().await.unwrap();
    assert_eq!(server.read(&mut [0]).await.unwrap(), 0);
    sleep(Duration::from_secs(3600)).await;
    server.write_all(b"reply").await.unwrap();
    drop(server);
    let mut reply = Vec::new();
    client.read_to_end(&mut reply).await.unwrap();
    assert_eq!(reply, b"reply");
    assert_eq!(client.write(b"late").await.unwrap_err().kind(), ErrorKind::BrokenPipe);
}

#[tokio::test(start_paused = true)]
async fn unread_data_outlives_time_wait() {
    let (mut client, mut server) = start_network().connect().await;
    client.shutdown().await.unwrap();
    assert_eq!(server.read(&mut [0]).await.unwrap(), 0);
    server.write_all(b"reply").await.unwrap();
    drop(server);
    sleep(Duration::from_secs(3600)).await;
    let mut reply = Vec::new();
    client.read_to_end(&mut reply).await.unwrap();
    assert_eq!(reply, b"reply");
}

#[tokio::test(start_paused = true)]
async fn acknowledged_data_survives_the_loss_of_the_sender() {
    let network = start_network();
    let (mut client, mut server) = network.connect().await;
    let (bytes, mut received) = (generate_bytes(500_000, 0), vec![0; 500_000]);
    client.write_all(&bytes).await.unwrap();
    client.wait_until_acknowledged().await.unwrap();
    network.link.lock().conditions.loss_probability = 1.0;
    server.read_exact(&mut received).await.unwrap();
    assert!(received == bytes);
    client.write_u8(0).await.unwrap();
    assert_eq!(client.wait_until_acknowledged().await.unwrap_err().kind(), ErrorKind::TimedOut);
}

#[tokio::test(start_paused = true)]
async fn stalled_reader_blocks_the_writer_without_failing_it() {
    let (mut client, mut server) = start_network().connect().await;
    let bytes = generate_bytes(5 << 20, 0);
    let mut write = Box::pin(client.write_all(&bytes));
    assert!(timeout(Duration::from_secs(3600), &mut write).await.is_err());
    let mut received = vec![0; bytes.len()];
    tokio::try_join!(write, server.read_exact(&mut received)).unwrap();
    assert!(received == bytes);
}

#[tokio::test(start_paused = true)]
async fn connection_keeps_its_addresses_and_new_ones_use_the_new_address() {
    let network = start_network();
    let (mut client, mut server) = network.connect().await;
    let new_address = Ipv4Addr::new(100, 64, 0, 1);
    network.client.set_address(new_address);
    network.server.set_address(Ipv4Addr::new(100, 64, 0, 2));
    assert_round_trip(&mut client, &mut server).await;
    assert_eq!(*server.peer_addr().ip(), CLIENT_ADDRESS);
    assert_eq!(*network.connect().await.1.peer_addr().ip(), new_address);
}

#[tokio::test(start_paused = true)]
async fn each_failure_has_its_own_error_kind() {
    let network = start_network();
    let closed_port = SocketAddrV4::new(SERVER_ADDRESS, 9);
    let error = network.client.connect(closed_port).await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::ConnectionRefused);

    let (mut client, server) = network.connect().await;
    server.abort();
    assert_eq!(client.read_u8().await.unwrap_err().kind(), ErrorKind::ConnectionReset);

    let (mut client, server) = network.connect().await;
    drop(server);
    let write_forever = async {
        loop {
            client.write_all(&[0; 1000]).await?;
        }
    };
    let result: io::Result<()> = write_forever.await;
    assert_eq!(result.unwrap_err().kind(), ErrorKind::ConnectionReset);

    let (mut client, _server) = network.connect().await;
    network.link.lock().conditions.loss_probability = 1.0;
    assert_eq!(network.client.connect(closed_port).await.unwrap_err().kind(), ErrorKind::TimedOut);
    assert_eq!(client.read_u8().await.unwrap_err().kind(), ErrorKind::TimedOut);
}

#[tokio::test(start_paused = true)]
async fn only_a_permanent_refusal_fails_an_established_connection() {
    let network = start_network();
    let (mut client, mut server) = network.connect().await;
    let flow = Flow { protocol: 6, source: client.local_addr(), destination: client.peer_addr() };
    let error = SocketError::new(ErrorKind::PermissionDenied, "denied by policy");
    network.link.lock().drivers[0].handle_refusal(flow, error.clone(), false);
    assert_round_trip(&mut client, &mut server).await;
    network.link.lock().drivers[0].handle_refusal(flow, error, true);
    assert_eq!(client.read_u8().await.unwrap_err().to_string(), "denied by policy");
}

#[tokio::test(start_paused = true)]
async fn listener_queues_simultaneous_connections_and_resets_them_when_dropped() {
    let network = start_network();
    let listener = network.server.listen(80).unwrap();
    assert_eq!(network.server.listen(80).err().unwrap().kind(), ErrorKind::AddrInUse);
    let (started_at, mut connects) = (Instant::now(), tokio::task::JoinSet::new());
    for _ in 0..2000 {
        let stack = network.client.clone();
        connects.spawn(async move { stack.connect(SocketAddrV4::new(SERVER_ADDRESS, 80)).await });
    }
    let clients = connects.join_all().await;
    assert!(started_at.elapsed() < Duration::from_millis(30), "a SYN was retransmitted");
    drop(listener);
    for client in clients {
        assert_eq!(client.unwrap().read_u8().await.unwrap_err().kind(), ErrorKind::ConnectionReset);
    }
}

#[tokio::test(start_paused = true)]
async fn closed_connections_free_their_ports_and_timers() {
    let network = Network::start(Conditions::default(), 0);
    // More connections than there are ephemeral ports.
    for _ in 0..34 {
        for _ in 0..1000 {
            network.connect().await;
        }
        sleep(Duration::from_secs(11)).await;
    }
    let packet_count = network.link.lock().packet_count;
    sleep(Duration::from_secs(3600)).await;
    assert_eq!(network.link.lock().packet_count, packet_count);
}

#[tokio::test(start_paused = true)]
async fn lost_syn_is_repeated_well_within_a_second() {
    let network = start_network();
    network.link.lock().conditions.loss_probability = 1.0;
    let started_at = Instant::now();
    let heal_link = async {
        sleep(Duration::from_millis(5)).await;
        network.link.lock().conditions.loss_probability = 0.0;
    };
    tokio::join!(network.connect(), heal_link);
    assert!(started_at.elapsed() < Duration::from_millis(300), "{:?}", started_at.elapsed());
}

#[tokio::test(start_paused = true)]
async fn every_repeated_syn_ack_is_answered() {
    let network = start_network();
    let started_at = Instant::now();
    // The client's acknowledgements leave after 20, 220 and 420 ms. The first two are lost.
    let drop_acknowledgements = async {
        for (delay_ms, loss_probability) in [(15, 1.0), (10, 0.0), (190, 1.0), (10, 0.0)] {
            sleep(Duration::from_millis(delay_ms)).await;
            network.link.lock().conditions.loss_probability = loss_probability;
        }
    };
    tokio::join!(network.connect(), drop_acknowledgements);
    assert_eq!(started_at.elapsed(), Duration::from_millis(430));
}

#[tokio::test(start_paused = true)]
async fn stream_resumes_soon_after_an_outage() {
    for outage_ms in [5, 300, 1200, 3100, 70_000] {
        let network = start_network();
        let (mut client, mut server) = network.connect().await;
        assert_round_trip(&mut client, &mut server).await;
        network.link.lock().conditions.loss_probability = 1.0;
        client.write_u8(1).await.unwrap();
        let outage = Duration::from_millis(outage_ms);
        sleep(outage).await;
        network.link.lock().conditions.loss_probability = 0.0;
        let max_delay = Duration::from_millis(150) + outage / 4;
        assert!(timeout(max_delay, server.read_u8()).await.is_ok(), "outage={outage:?}");
    }
}

/// Virtual time makes the rate a property of the algorithm and not of the machine.
#[tokio::test(start_paused = true)]
async fn one_percent_loss_causes_no_retransmission_timeout() {
    let conditions = Conditions {
        delay: Duration::from_millis(10),
        loss_probability: 0.01,
        ..Conditions::default()
    };
    let (mut client, mut server) = Network::start(conditions, 1).connect().await;
    tokio::spawn(async move { client.write_all(&vec![0; 10 << 20]).await });
    let mut buffer = vec![0; 1 << 16];
    while timeout(Duration::from_millis(500), server.read(&mut buffer)).await.unwrap().unwrap() > 0
    {
    }
}

#[tokio::test(start_paused = true)]
async fn node_connects_to_itself() {
    let network = start_network();
    let listener = network.client.listen(80).unwrap();
    let connect = network.client.connect(SocketAddrV4::new(CLIENT_ADDRESS, 80));
    let (mut client, mut server) = tokio::try_join!(connect, listener.accept()).unwrap();
    assert_round_trip(&mut client, &mut server).await;
    assert_eq!(network.link.lock().packet_count, 0);
}

#[tokio::test(start_paused = true)]
async fn dropping_the_driver_wakes_every_socket_with_an_error() {
    let (stack, driver) = ceview_stack::Stack::new(MTU);
    stack.set_address(CLIENT_ADDRESS);
    let (listener, socket) = (stack.listen(80).unwrap(), stack.bind_udp(53).unwrap());
    let (accept, receive, connect, ping, ()) = tokio::join!(
        listener.accept(),
        socket.recv_from(),
        stack.connect(SocketAddrV4::new(SERVER_ADDRESS, 80)),
        stack.ping(SERVER_ADDRESS, 0),
        async { drop(driver) }
    );
    for error in [accept.err(), receive.err(), connect.err(), ping.err()] {
        assert_eq!(error.unwrap().kind(), ErrorKind::NetworkDown);
    }
}

/// Both ends shut down with data in flight, so they pass through CLOSING.
#[tokio::test(start_paused = true)]
async fn simultaneous_close_delivers_both_streams_under_loss() {
    for seed in 0..common::get_seed_count(300) {
        let mut random = StdRng::seed_from_u64(seed);
        let delay = Duration::from_millis(random.random_range(1..50));
        let network = Network::start(Conditions { delay, ..Conditions::default() }, seed);
        let (client, server) = network.connect().await;
        let conditions = Conditions {
            delay,
            jitter: Duration::from_millis([0, 20][random.random_range(0..2)]),
            loss_probability: [0.02, 0.1, 0.3, 0.5][random.random_range(0..4)],
            duplicate_probability: 0.02,
            bottleneck: None,
        };
        network.link.lock().conditions = conditions;
        let [request, response] = [0, 1].map(|index| {
            let max_length = [2, 3000, 20_000, 100_000][random.random_range(0..4)];
            generate_bytes(random.random_range(0..max_length), seed + index)
        });
        let outage_start = Duration::from_millis(random.random_range(0..300));
        let outage_duration = Duration::from_secs([0, 2, 30][random.random_range(0..3)]);
        let is_blocked = [random.random(), random.random()];
        let run_outage = async {
            sleep(outage_start).await;
            network.link.lock().is_blocked = is_blocked;
            sleep(outage_duration).await;
            network.link.lock().is_blocked = [false; 2];
            Ok(())
        };
        let exchange = async {
            tokio::try_join!(
                exchange_bytes(client, &request, Duration::ZERO, seed),
                exchange_bytes(server, &response, Duration::ZERO, seed + 1),
                run_outage
            )
        };
        let context = format!("seed={seed} {conditions:?}");
        let result = timeout(Duration::from_secs(1800), exchange).await;
        let (received_response, received_request, ()) = result.expect(&context).expect(&context);
        assert!(received_request == request && received_response == response, "{context}");
    }
}

/// A reset that overtook the FIN would make the stream incomplete.
#[tokio::test(start_paused = true)]
async fn wait_for_acknowledgement_includes_the_fin() {
    let network = start_network();
    let (mut client, mut server) = network.connect().await;
    network.link.lock().is_blocked = [true, false];
    client.shutdown().await.unwrap();
    timeout(Duration::from_secs(5), client.wait_until_acknowledged()).await.unwrap_err();
    network.link.lock().is_blocked = [false; 2];
    client.wait_until_acknowledged().await.unwrap();
    client.abort();
    assert_eq!(server.wait_for_error().await.kind(), ErrorKind::ConnectionReset);
    assert!(server.has_received_fin());
    assert_eq!(server.read(&mut [0]).await.unwrap(), 0);
}

#[tokio::test(start_paused = true)]
async fn unacknowledged_fin_after_the_peers_fin_is_an_error() {
    for expected in [None, Some(ErrorKind::ConnectionReset), Some(ErrorKind::TimedOut)] {
        let network = start_network();
        let (mut client, mut server) = network.connect().await;
        server.shutdown().await.unwrap();
        server.wait_until_acknowledged().await.unwrap();
        if let Some(kind) = expected {
            network.link.lock().is_blocked = [false, true];
            server.abort();
            sleep(Duration::from_secs(1)).await;
            network.link.lock().is_blocked = [false, kind == ErrorKind::TimedOut];
        }
        client.shutdown().await.unwrap();
        let result = client.wait_until_acknowledged().await;
        assert_eq!(result.err().map(|error| error.kind()), expected);
        let error = timeout(Duration::from_secs(1), client.wait_for_error()).await;
        assert_eq!(error.ok().map(|error| error.kind()), expected);
        assert_eq!(client.read(&mut [0]).await.unwrap(), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn tasks_that_wait_for_acknowledgement_block_neither_a_writer_nor_each_other() {
    let network = start_network();
    let (client, mut server) = network.connect().await;
    let (client, mut tasks) = (std::sync::Arc::new(client), tokio::task::JoinSet::new());
    let writer = client.clone();
    tasks.spawn(async move { (&*writer).write_all(&vec![0; 4 << 20]).await });
    for waiter in [client.clone(), client] {
        sleep(Duration::from_secs(5)).await;
        tasks.spawn(async move { waiter.wait_until_acknowledged().await });
    }
    tasks.spawn(async move { server.read_exact(&mut vec![0; 4 << 20]).await.map(drop) });
    let results = timeout(Duration::from_secs(60), tasks.join_all()).await.expect("a task hangs");
    results.into_iter().for_each(Result::unwrap);
}

/// A stopping agent keeps running until its resets have left.
#[tokio::test(start_paused = true)]
async fn stack_opens_no_connection_after_it_has_reset_all() {
    let network = start_network();
    let _listeners = [&network.client, &network.server].map(|stack| stack.listen(80).unwrap());
    network.server.reset_connections().await;
    let inbound = network.client.connect(SocketAddrV4::new(SERVER_ADDRESS, 80)).await;
    // A refusal would keep the SYN's retransmission from reaching the restarted agent.
    assert_eq!(inbound.unwrap_err().kind(), ErrorKind::TimedOut);
    let outbound = network.server.connect(SocketAddrV4::new(CLIENT_ADDRESS, 80)).await;
    assert_eq!(outbound.unwrap_err().kind(), ErrorKind::NetworkDown);
}

#[tokio::test(start_paused = true)]
async fn answer_to_a_probe_confirms_a_drain_only_without_data_in_flight() {
    let network = Network::start(Conditions::default(), 0);
    let (mut client, server) = network.connect().await;
    let probe_drain = async || {
        let drained_at = server.get_inbound_state().drained_at;
        server.send_probe();
        sleep(Duration::from_millis(1)).await;
        server.get_inbound_state().drained_at != drained_at
    };
    sleep(Duration::from_secs(2)).await;
    assert!(probe_drain().await);

    network.link.lock().is_blocked = [true, false];
    client.write_all(b"lost").await.unwrap();
    sleep(Duration::from_millis(2345)).await;
    network.link.lock().is_blocked = [false; 2];
    assert!(!probe_drain().await);

    client.wait_until_acknowledged().await.unwrap();
    sleep(Duration::from_secs(2)).await;
    assert!(probe_drain().await);
}
