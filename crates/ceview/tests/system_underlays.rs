//! Nodes and relays work with a silent nameserver, a small MTU, several addresses on one machine,
//! and absent hosts in their subnet. Every address exists only in a test's own network namespaces.

mod nat_support;
mod support;

use std::io::{Read, Write};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use ceview_agent::platform::{OperatingSystem, Platform, Transmit};
use nat_support::*;
use socket2::{Domain, Socket, Type};
use support::{exchange_echo, start_echo_server, wait_until};

const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
const SOCKET_PORT: u16 = 7100;
const SOCKET_MARK: u32 = 7;

/// Adds a subnet in which no host answers ARP requests, and returns addresses in it.
fn add_absent_hosts() -> Vec<SocketAddr> {
    run_script(
        "ip link add name lan type veth peer name switch
         ip address add 192.168.9.1/24 dev lan
         ip link set lan up
         ip link set switch up",
    );
    (2..130).map(|host| ([192, 168, 9, host], 9000).into()).collect()
}

fn build_relay_query() -> Vec<u8> {
    [&[0x81][..], &[0; 61]].concat()
}

/// Returns the source of the answer to `request`.
fn exchange_datagram(request: &[u8], destination: SocketAddr) -> std::io::Result<SocketAddr> {
    let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?;
    socket.set_read_timeout(Some(ANSWER_TIMEOUT))?;
    socket.send_to(request, destination)?;
    Ok(socket.recv_from(&mut [0; 512])?.1)
}

#[test]
#[ignore = "needs root and iproute2"]
fn an_agent_enrolls_although_each_lookup_outlasts_a_dial() {
    let (cluster, _controllers) = start_controllers_at(&[DUAL_STACK_HOST]);
    let token = cluster.create_token("tag:gateway");
    let _silent_nameserver = UdpSocket::bind((Ipv4Addr::LOCALHOST, 53)).unwrap();
    for (name, contents) in [
        ("resolv.conf", "nameserver 127.0.0.1\noptions timeout:3 attempts:1\n"),
        ("nsswitch.conf", "hosts: dns files\n"),
    ] {
        let path = cluster.get_path(name);
        std::fs::write(&path, contents).unwrap();
        run_script(&format!("mount --bind {path:?} /etc/{name}"));
    }
    cluster.spawn_agent("gateway", &["--token", &token]).wait_until_forwarding();
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_path_that_drops_full_segments_carries_generations_and_relayed_traffic() {
    // The handshake passes the second, and only a large generation stalls.
    for mtu in [576, 1100] {
        let (cluster, _controllers) = start_controllers(1);
        let site = Site::create(1, SYMMETRIC);
        site.limit_mtu(mtu);
        site.block_udp();
        let _agents = start_agents(&cluster, &Namespace::open_current(), &site, &[]);
        let transfer = Transfer::start(TcpStream::connect(FORWARD_ADDRESS).unwrap());
        transfer.wait_for_progress();
        transfer.finish();
        let services: Vec<_> = (1..2000).map(|index| format!("tcp:{}", 2 * index)).collect();
        let policy = serde_json::json!({"grants": [{"src": ["*"], "dst": ["*"], "ip": services}]});
        cluster.apply_policy(&policy.to_string(), "complete");
    }
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn relay_connections_use_full_segments_until_the_path_drops_them() {
    let (cluster, _controllers) = start_controllers(1);
    let site = Site::create(1, SYMMETRIC);
    site.limit_mtu(1280);
    site.block_udp();
    site.drop_packets("minimal", "tcp option maxseg size 536");
    let _agents = start_agents(&cluster, &Namespace::open_current(), &site, &[]);
    let mut connection = TcpStream::connect(FORWARD_ADDRESS).unwrap();
    connection.set_read_timeout(Some(Duration::from_secs(10))).unwrap();
    let mut exchange_large_echo = || {
        let mut bytes = [0; 16 << 10];
        connection.write_all(&bytes).and_then(|()| connection.read_exact(&mut bytes))
    };
    exchange_large_echo().expect("no relay connection has full segments");

    site.router.run(|| run_script("nft delete table inet minimal"));
    site.limit_mtu(576);
    let shrunk_at = Instant::now();
    exchange_large_echo().expect("no relay connection has minimal segments");
    println!("gap={:?}", shrunk_at.elapsed());
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn relayed_traffic_passes_a_path_that_drops_full_segments_in_one_direction() {
    for field in ["saddr", "daddr"] {
        let (cluster, _controllers) = start_controllers(1);
        let site = Site::create(1, SYMMETRIC);
        site.limit_mtu(1500);
        site.drop_packets("one_way", &format!("ip {field} {PUBLIC_IP} meta length > 1250"));
        site.block_udp();
        let _agents = start_agents(&cluster, &Namespace::open_current(), &site, &["--metered"]);
        let transfer = Transfer::start(TcpStream::connect(FORWARD_ADDRESS).unwrap());
        transfer.wait_for_progress();
        transfer.finish();
    }
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_saturated_link_without_udp_delays_no_other_connection_beyond_the_limit() {
    let (cluster, _controllers) = start_controllers(3);
    let site = Site::create(1, SYMMETRIC);
    site.block_udp();
    let _agents = start_agents(&cluster, &Namespace::open_current(), &site, &[]);
    let mut connection = TcpStream::connect(FORWARD_ADDRESS).unwrap();
    exchange_echo(&connection).unwrap();
    // Each direction queues 0.5 s.
    let shaper = "root tbf rate 128kbit burst 1600 limit 8000";
    let script = format!("tc qdisc add dev wan {shaper}\ntc qdisc add dev lan {shaper}");
    site.router.run(|| run_script(&script));
    for _ in 0..2 {
        let mut sink = TcpStream::connect(FORWARD_ADDRESS).unwrap();
        let mut source = sink.try_clone().unwrap();
        std::thread::spawn(move || while sink.write_all(&[0; 8192]).is_ok() {});
        std::thread::spawn(move || std::io::copy(&mut source, &mut std::io::sink()));
    }
    connection.set_read_timeout(Some(MAX_GAP)).unwrap();
    let started_at = Instant::now();
    while started_at.elapsed() < Duration::from_secs(120) {
        connection.write_all(&[0]).unwrap();
        let result = connection.read_exact(&mut [0]);
        let is_late =
            matches!(&result, Err(error) if error.kind() == std::io::ErrorKind::WouldBlock);
        assert!(!is_late, "an echo exceeds the limit at elapsed={:?}", started_at.elapsed());
        result.unwrap();
    }
}

#[tokio::test]
#[ignore = "needs root and iproute2"]
async fn datagrams_for_absent_hosts_leave_the_tunnel_socket_usable() {
    enter_new_namespace();
    assert_socket_stays_usable(&add_absent_hosts());
}

#[tokio::test]
#[ignore = "needs root and iproute2"]
async fn datagrams_for_absent_next_hops_leave_the_tunnel_socket_usable() {
    enter_new_namespace();
    let add_route = |(next_hop, host): (SocketAddr, u8)| {
        run_script(&format!("ip route add 192.168.10.{host} via {}", next_hop.ip()));
        SocketAddr::from(([192, 168, 10, host], 9000))
    };
    assert_socket_stays_usable(&Vec::from_iter(
        add_absent_hosts().into_iter().zip(2..).map(add_route),
    ));
}

#[tokio::test]
#[ignore = "needs root and iproute2"]
async fn absent_next_hops_are_found_through_routing_rules_in_both_families() {
    for (option, prefix) in [("-4", "192.168.10."), ("-6", "2001:db8:10::")] {
        enter_new_namespace();
        add_absent_hosts();
        run_script(&format!(
            "ip address add 2001:db8:9::1/64 dev lan nodad
             ip {option} rule add fwmark {SOCKET_MARK} ipproto udp sport {SOCKET_PORT} table 7"
        ));
        let add_route = |host| {
            run_script(&format!(
                "ip {option} route add {prefix}{host} via inet6 2001:db8:9::{host} table 7"
            ));
            SocketAddr::new(format!("{prefix}{host}").parse().unwrap(), 9000)
        };
        assert_socket_stays_usable(&Vec::from_iter((2..130).map(add_route)));
    }
}

fn assert_socket_stays_usable(absent_hosts: &[SocketAddr]) {
    let address = match absent_hosts[0] {
        SocketAddr::V4(_) => (Ipv4Addr::UNSPECIFIED, SOCKET_PORT).into(),
        SocketAddr::V6(_) => (Ipv6Addr::UNSPECIFIED, SOCKET_PORT).into(),
    };
    let socket = OperatingSystem.bind_udp(address, 0).unwrap();
    socket.set_mark(SOCKET_MARK).unwrap();
    let live_peer = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    let count_refused = |destination| {
        socket.send_transmit(Transmit { destination, contents: &[0; 1200], segment_size: 1200 })
    };
    for round in 0..200 {
        let discarded_count: usize = absent_hosts.iter().copied().map(count_refused).sum();
        let refused_count = count_refused(live_peer.local_addr().unwrap());
        assert_eq!(
            refused_count, 0,
            "the send buffer is full: round={round} discarded_count={discarded_count}"
        );
    }
}

#[test]
#[ignore = "needs root and iproute2"]
fn datagrams_for_absent_hosts_do_not_stall_the_relay() {
    let (_cluster, _controllers) = start_controllers(1);
    let (relay, query) = (SocketAddr::from(([127, 0, 0, 1], FIRST_NODE_PORT)), build_relay_query());
    for absent_host in add_absent_hosts() {
        // The answers to these queries wait for ARP.
        let socket = Socket::new(Domain::IPV4, Type::DGRAM, None).unwrap();
        socket.set_ip_transparent_v4(true).unwrap();
        socket.bind(&absent_host.into()).unwrap();
        for _ in 0..100 {
            socket.send_to(&query, &relay.into()).unwrap();
        }
        exchange_datagram(&query, relay).unwrap();
    }
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn the_relay_and_an_agent_answer_from_a_secondary_address() {
    const SECONDARY_IP: &str = "198.51.100.2";
    let (cluster, _controllers) = start_controllers_at(&[SECONDARY_IP]);
    run_script(&format!("ip address add {SECONDARY_IP}/32 dev lo"));
    let [first, second] = [1, 2].map(|number| Site::create(number, SYMMETRIC));
    let agents = start_agents(&cluster, &first.host, &second, &["--dns", "0.0.0.0:53"]);
    for agent in &agents {
        agent.wait_for_status(|status| status["relay"]["protocol"] == "udp");
    }
    first.host.run(|| {
        exchange_echo(&TcpStream::connect(FORWARD_ADDRESS).unwrap()).unwrap();
        let server = SocketAddr::from(([127, 0, 0, 2], 53));
        let query = b"\0\x01\x01\0\0\x01\0\0\0\0\0\0\x06client\0\0\x01\0\x01";
        assert_eq!(exchange_datagram(query, server).unwrap(), server);
    });
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_node_behind_an_ipv4_proxy_reaches_its_relay_over_an_ipv6_uplink() {
    let (cluster, _controllers) = start_controllers_at(&[DUAL_STACK_HOST]);
    let site = Site::create(1, SYMMETRIC);
    site.switch_to_ipv6();
    site.host.run(|| {
        run_script("ip address add 192.168.1.2/24 dev eth0; ip route add default via 192.168.1.1")
    });
    site.drop_packets("ipv6_only", "meta nfproto ipv4");
    cluster.run_ok(&["settings", "set", "proxy_tags=tag:server"]);
    let token = cluster.create_token("tag:server");
    let mut proxy = site
        .host
        .run(|| cluster.spawn_agent("server", &["--listen", "[::]:7200", "--token", &token]));
    let client_site = Site::create(2, SYMMETRIC);
    let [_client, gateway] = start_agents(&cluster, &client_site.host, &site, &[]);
    cluster.wait_for_proxy(&["gateway"], Some("server"));
    // Only a node's second connection is offered the proxy's IPv4 address.
    site.host.run(|| proxy.restart());
    gateway.wait_for_status(|status| status["proxy"] == "192.168.1.2:7200");
    cluster.apply_policy(ALLOW_ECHO, "complete");
    gateway.wait_for_status(|status| status["relay"].is_object());
    let connection = client_site.host.run(|| TcpStream::connect(FORWARD_ADDRESS).unwrap());
    exchange_echo(&connection).unwrap();
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_revoked_agent_sends_nothing() {
    let (cluster, _controllers) = start_controllers(1);
    let site = Site::create(1, SYMMETRIC);
    let [_client, gateway] = start_agents(&cluster, &Namespace::open_current(), &site, &[]);
    gateway.wait_for_status(|status| status["relay"].is_object());
    cluster.submit_change(&["node", "revoke", "gateway"], "complete");
    gateway.wait_for_status(|status| status["stop_reason"] == "revoked");
    // The control connection closes first.
    std::thread::sleep(Duration::from_secs(1));
    assert_eq!(site.measure_traffic(Duration::from_secs(3)), 0);
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_node_that_starts_without_a_controller_is_reachable_through_a_relay() {
    let (cluster, _controllers) = start_controllers(1);
    cluster.run_ok(&["settings", "set", "offline_start_tags=tag:gateway"]);
    let [first, second] = [1, 2].map(|number| Site::create(number, SYMMETRIC));
    let [_client, mut gateway] = start_agents(&cluster, &first.host, &second, &[]);
    let connect = || first.host.run(|| exchange_echo(&TcpStream::connect(FORWARD_ADDRESS)?));
    connect().unwrap();
    second.drop_packets("control", "meta l4proto tcp");
    second.host.run(|| gateway.restart());
    gateway.wait_for_status(|status| status["relay"].is_object());
    wait_until(connect, Result::is_ok).unwrap();
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn an_idle_node_without_udp_replaces_its_relay_connection_after_a_silent_loss() {
    let (cluster, _controllers) = start_controllers(1);
    let site = Site::create(1, SYMMETRIC);
    site.block_udp();
    let _agents = start_agents(&cluster, &Namespace::open_current(), &site, &[]);
    let connection = TcpStream::connect(FORWARD_ADDRESS).unwrap();
    exchange_echo(&connection).unwrap();
    std::thread::sleep(Duration::from_secs(3));
    // Only connections that are opened from now on get the mark.
    site.drop_packets("marked", "tcp flags syn ct mark set 1 ct mark 0");
    site.drop_packets("unmapped", "tcp flags & syn == 0 ct mark 0");
    // An earlier request would add TCP's backoff to the result.
    let lost_at = Instant::now();
    std::thread::sleep(MAX_GAP);
    exchange_echo(&connection).unwrap();
    let delay = lost_at.elapsed();
    assert!(delay < MAX_GAP + Duration::from_secs(1), "delay={delay:?}");
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_node_that_reaches_its_controller_over_loopback_is_reachable() {
    let (cluster, _controllers) = start_controllers_at(&[DUAL_STACK_HOST]);
    let site = Site::create(1, SYMMETRIC);
    run_script(&format!("ip route add default dev site1 src {PUBLIC_IP}"));
    let start_agent = |host: &Namespace, name: &str, controller_ip: &str, service: String| {
        std::fs::write(cluster.get_path("hosts"), format!("{controller_ip} {DUAL_STACK_HOST}\n"))
            .unwrap();
        let token = cluster.create_token("tag:node");
        let arguments = ["--listen", "[::]:0", "--token", &token, &service];
        let agent = host.run(|| cluster.spawn_agent(name, &arguments));
        agent.wait_until_forwarding();
        agent
    };
    let expose = format!("--expose=tcp:7={}", start_echo_server());
    let _server = start_agent(&Namespace::open_current(), "server", "127.0.1.1", expose);
    let forward = format!("--forward=tcp:{FORWARD_ADDRESS}=server:7");
    let _client = start_agent(&site.host, "client", PUBLIC_IP, forward);
    exchange_echo(&site.host.run(|| TcpStream::connect(FORWARD_ADDRESS).unwrap())).unwrap();
}

/// Copies TLS records, and lengthens one by 8 KiB in its header when `corrupts_next` is set.
fn forward_records(
    mut source: TcpStream,
    mut sink: TcpStream,
    corrupts_next: &AtomicBool,
) -> std::io::Result<()> {
    loop {
        let mut record = vec![0; 5];
        source.read_exact(&mut record)?;
        record.resize(5 + usize::from(u16::from_be_bytes([record[3], record[4]])), 0);
        source.read_exact(&mut record[5..])?;
        record[3] |= u8::from(corrupts_next.swap(false, Ordering::Relaxed)) << 5;
        sink.write_all(&record)?;
    }
}

#[test]
#[ignore = "needs root and iproute2"]
fn a_node_leaves_a_connection_with_a_corrupt_record_length() {
    let (cluster, _controllers) = start_controllers(1);
    let (host, token) = (Namespace::create(), cluster.create_token("tag:gateway"));
    let (listener, agent) = host.run(|| {
        run_script(&format!("ip address add {PUBLIC_IP}/32 dev lo"));
        let listener = TcpListener::bind((PUBLIC_IP, FIRST_NODE_PORT)).unwrap();
        (listener, cluster.spawn_agent("gateway", &["--token", &token]))
    });
    let mut node = listener.accept().unwrap().0;
    let mut controller = TcpStream::connect((PUBLIC_IP, FIRST_NODE_PORT)).unwrap();
    let (source, sink) = (controller.try_clone().unwrap(), node.try_clone().unwrap());
    let corrupts_next = Arc::new(AtomicBool::new(false));
    let flag = corrupts_next.clone();
    std::thread::spawn(move || forward_records(source, sink, &flag));
    let uplink = std::thread::spawn(move || std::io::copy(&mut node, &mut controller));
    agent.wait_until_forwarding();
    assert!(!uplink.is_finished());

    corrupts_next.store(true, Ordering::Relaxed);

    wait_until(|| uplink.is_finished(), |&is_closed| is_closed);
}
