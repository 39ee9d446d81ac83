//! Gateways whose LAN, clock or process misbehaves (`docs/devices.md`, `docs/wireguard-clients.md`).

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use rustix::process::Signal;

use crate::app_support::{IO_TIMEOUT, MAX_GAP};
use crate::clients::StockClient;
use crate::devices::{
    Gateway, ROUTER_ADDRESS, Site, block_controller, build_policy, connect_udp, exchange_datagram,
    get_echo_address, run_tool, start_server, unblock_controller, wait_for_gateways,
    wait_for_new_connections,
};
use crate::nat_support::{Namespace, PUBLIC_IP, run_script};
use crate::reload_support::Installation;
use crate::support::{exchange_echo, send_signal, wait_until};
use crate::tun_support::{Host, Testbed};
use crate::wait_for_echo;

/// A site without a gateway, and a server. The rules allow everything.
struct Fixture {
    server: Host,
    site: Site,
    testbed: Testbed,
}

impl Fixture {
    fn start() -> Self {
        let mut testbed = Testbed::start();
        let server = start_server(&mut testbed);
        testbed.cluster.apply_policy(&build_policy(&["*"]), "complete");
        Self { server, site: Site::create("north", 101), testbed }
    }

    fn add_device(&self, name: &str, via: &str, address: &str) -> Namespace {
        self.testbed.run_json(&format!(
            "node add {name} --tag printer --via {via} --lan-address {address}"
        ));
        self.site.add_device_host(address)
    }

    fn add_printer_and_camera(&self) -> [Namespace; 2] {
        [("printer", "192.168.1.40"), ("camera", "192.168.1.41")]
            .map(|(name, address)| self.add_device(name, &self.site.gateway_tag, address))
    }

    /// Adds the client `scanner` to a running gateway, and connects it.
    fn add_scanner(&self) -> StockClient {
        let scanner = StockClient::new(self.site.add_host("192.168.1.50"));
        let command = format!("add scanner --tag printer --via {}", self.site.gateway_tag);
        scanner.write_file(&self.testbed, &command, "file");
        wait_until(|| self.testbed.cluster.get_node("scanner"), |it| it["state"] == "live");
        scanner.load_file("file");
        scanner.connect("server");
        scanner
    }

    fn add_first_gateway(&self, options: &[&str]) -> Gateway {
        self.site.add_gateway_with(&self.testbed, "first", "192.168.1.11", options)
    }

    fn add_standby(&self) -> Gateway {
        let second = self.site.add_gateway(&self.testbed, "second", "192.168.1.12");
        second.wait_for_role("standby");
        second
    }

    fn get_echo_address(&self, name: &str) -> SocketAddr {
        get_echo_address(&self.testbed, name)
    }

    fn wait_for_server_connection(&self, name: &str) {
        wait_for_new_connections(&self.server.namespace, &[self.get_echo_address(name)]);
    }

    /// Compiles the C `source`, in which `MARKER` is the path of the cluster's file `marker`.
    fn build_library(&self, source: &str) -> PathBuf {
        let [path, library, marker] =
            ["fault.c", "fault.so", "marker"].map(|it| self.testbed.cluster.get_path(it));
        std::fs::write(&path, format!("#define MARKER {marker:?}\n{source}")).unwrap();
        run_script(&format!("cc -shared -fPIC -o {library:?} {path:?}"));
        library
    }

    fn count_activations(&self) -> usize {
        let events = self.testbed.run_json("events --limit 1000");
        events.as_array().unwrap().iter().filter(|it| it["kind"] == "gateway_activated").count()
    }
}

#[track_caller]
fn assert_within_max_gap(action: impl FnOnce()) {
    let started_at = Instant::now();
    action();
    println!("failover: {:.1?}", started_at.elapsed());
    assert!(started_at.elapsed() < MAX_GAP, "elapsed={:?}", started_at.elapsed());
}

/// Restarts `gateway` with a wall clock that is shifted by `offset`, such as `-60`, in seconds.
fn restart_with_clock_offset(gateway: &mut Gateway, offset: &str) {
    set_clock_offset(gateway, offset);
    stop_and_restart(gateway);
}

fn set_clock_offset(gateway: &mut Gateway, offset: &str) {
    let library = run_tool(&gateway.namespace, "faketime -m -f +0 printenv LD_PRELOAD");
    let variables = [
        ("LD_PRELOAD", library.trim()),
        ("FAKETIME_DONT_FAKE_MONOTONIC", "1"),
        ("NO_FAKE_STAT", "1"),
        ("FAKETIME", offset),
    ];
    variables.iter().for_each(|(name, value)| gateway.agent.set_variable(name, Path::new(value)));
}

fn stop_and_restart(gateway: &mut Gateway) {
    send_signal(gateway.agent.get_pid(), Signal::TERM);
    gateway.agent.wait_for_exit();
    gateway.power_on();
    gateway.agent.wait_until_forwarding();
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_gateway_follows_its_lan_address_to_another_interface() {
    let fixture = Fixture::start();
    let _devices = fixture.add_printer_and_camera();
    let first = fixture.add_first_gateway(&[]);
    wait_for_gateways(&fixture.testbed, "printer", "first", &[]);
    fixture.wait_for_server_connection("printer");
    let path = first.namespace.get_path();
    let script =
        format!("ip link add name spare up master lan type veth peer name eth1 netns {path}");
    fixture.site.router.run(|| run_script(&script));
    first.namespace.run(|| {
        run_script(
            "ip address flush dev eth0; ip link set eth0 down
             ip address add 192.168.1.11/21 dev eth1; ip link set eth1 up
             ip route add default via 192.168.1.1",
        )
    });
    fixture.site.router.run(|| run_script("ip neighbor flush all"));
    fixture.wait_for_server_connection("printer");
}

#[test]
#[ignore = "needs root, iproute2, nftables, wireguard-go, wg-quick and dig"]
fn a_full_size_datagram_reaches_a_client_and_a_lan_with_a_smaller_mtu() {
    let fixture = Fixture::start();
    let [_printer, camera] = fixture.add_printer_and_camera();
    let _first = fixture.add_first_gateway(&[]);
    let _scanner = fixture.add_scanner();
    let south = Site::create("south", 102);
    let remote_printer = south.add_printer(&fixture.testbed, "remote");
    let gateway = south.add_gateway(&fixture.testbed, "south", "192.168.1.11");
    for host in [&gateway.namespace, &remote_printer] {
        host.run(|| run_script("ip link set eth0 mtu 1400"));
    }
    wait_for_gateways(&fixture.testbed, "remote", "south", &[]);
    for name in ["scanner", "remote"] {
        let address = fixture.get_echo_address(name);
        wait_for_echo(&camera, &address.to_string());
        let socket = connect_udp(&camera, address);
        // This one fills the camera's MTU and has the DF bit. The next one has fragments.
        socket.send(&[7; 1472]).unwrap();
        assert_eq!(socket.recv(&mut [0; 1500]).ok(), Some(1472), "name={name}");
        exchange_datagram(&socket);
    }
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_device_keeps_its_lan_address_if_another_group_has_a_duplicate() {
    let fixture = Fixture::start();
    let mut first = fixture.add_first_gateway(&[]);
    let _printer = fixture.add_device("printer", "first", "192.168.1.40");
    wait_for_gateways(&fixture.testbed, "printer", "first", &[]);
    let stream =
        wait_for_echo(&fixture.server.namespace, &fixture.get_echo_address("printer").to_string());
    let via = &fixture.site.gateway_tag;
    fixture.testbed.run_json(&format!("node add duplicate --via {via} --lan-address 192.168.1.40"));
    let wait_for_devices = |gateway: &Gateway, count: usize| {
        let count_devices =
            |it: &serde_json::Value| it["gateway"]["devices"].as_array().map(Vec::len);
        gateway.agent.wait_for_status(|it| count_devices(it) == Some(count));
    };
    wait_for_devices(&first, 2);
    exchange_echo(&stream).unwrap();
    stop_and_restart(&mut first);
    fixture.wait_for_server_connection("printer");
    fixture.testbed.run_json("node remove duplicate");
    wait_for_devices(&first, 1);
    fixture.wait_for_server_connection("printer");
}

#[test]
#[ignore = "needs root, iproute2, nftables, wireguard-go, wg-quick and dig"]
fn a_gateway_sends_from_the_address_that_its_client_has_dialed() {
    let fixture = Fixture::start();
    let mut first = fixture.add_first_gateway(&["--wireguard-endpoint", "vpn.example.com:51820"]);
    first.namespace.run(|| run_script("ip address add 192.168.1.13/21 dev eth0"));
    let scanner = StockClient::new(fixture.site.add_host("192.168.1.50"));
    let command = format!("add scanner --tag printer --via {}", fixture.site.gateway_tag);
    scanner.write_file(&fixture.testbed, &command, "file");
    wait_for_gateways(&fixture.testbed, "scanner", "first", &[]);
    scanner.write_file(&fixture.testbed, "config scanner", "file");
    let text = std::fs::read_to_string(scanner.get_path("file")).unwrap();
    std::fs::write(scanner.get_path("file"), text.replace("vpn.example.com", "192.168.1.13"))
        .unwrap();
    scanner.namespace.run(|| {
        run_script(
            "nft 'add table ip client
                  add chain ip client input { type filter hook input priority 0; }
                  add rule ip client input ip saddr 192.168.1.11 drop'",
        )
    });
    scanner.load_file("file");
    scanner.connect("server");
    // The restarted gateway opens the session.
    stop_and_restart(&mut first);
    wait_for_gateways(&fixture.testbed, "scanner", "first", &[]);
    assert_within_max_gap(|| fixture.wait_for_server_connection("scanner"));
}

/// Returns a query for the A records of `example.com`.
fn build_query(id: u16) -> Vec<u8> {
    [&id.to_be_bytes()[..], b"\x01\0\0\x01\0\0\0\0\0\0\x07example\x03com\0\0\x01\0\x01"].concat()
}

fn build_answer(query: &[u8], record_count: u16) -> Vec<u8> {
    let records = b"\xc0\x0c\0\x01\0\x01\0\0\0\x01\0\x04\xc0\0\x02\x63".repeat(record_count.into());
    let header = [&query[..2], b"\x81\x80\0\x01", &record_count.to_be_bytes(), &[0; 4]].concat();
    [&header, &query[12..], &records].concat()
}

fn write_message(mut stream: &TcpStream, message: &[u8]) {
    stream.write_all(&[&(message.len() as u16).to_be_bytes(), message].concat()).unwrap();
}

fn read_message(mut stream: &TcpStream) -> Vec<u8> {
    let length = u16::from_be_bytes(crate::app_support::read_array(stream).unwrap());
    let mut message = vec![0; length.into()];
    stream.read_exact(&mut message).unwrap();
    message
}

#[test]
#[ignore = "needs root, iproute2, nftables, wireguard-go, wg-quick and dig"]
fn a_client_gets_dns_answers_to_a_burst_and_long_ones_over_udp_and_tcp() {
    const BURST_LENGTH: u16 = 100;
    let fixture = Fixture::start();
    let gateway = fixture.add_first_gateway(&["--dns-upstream", "127.0.0.1:54"]);
    let scanner = fixture.add_scanner();
    let upstream = gateway.namespace.run(|| UdpSocket::bind("127.0.0.1:54")).unwrap();
    upstream.set_read_timeout(Some(IO_TIMEOUT)).unwrap();
    let server = "198.18.0.1:53".parse().unwrap();
    let (socket, mut buffer) = (connect_udp(&scanner.namespace, server), [0; 4096]);
    for (query_count, record_count) in [(BURST_LENGTH, 1), (1, 200)] {
        (0..query_count).for_each(|id| _ = socket.send(&build_query(id)).unwrap());
        // The upstream answers none until it has all.
        let queries = Vec::from_iter((0..query_count).map(|_| {
            let (length, source) = upstream.recv_from(&mut buffer).unwrap();
            (buffer[..length].to_vec(), source)
        }));
        for (query, source) in queries {
            let answer = build_answer(&query, record_count);
            upstream.send_to(&answer, source).unwrap();
            let length = socket.recv(&mut buffer).unwrap();
            assert_eq!(buffer[..length], answer);
        }
    }

    let listener = gateway.namespace.run(|| TcpListener::bind("127.0.0.1:54")).unwrap();
    let stream = scanner.namespace.run(|| TcpStream::connect_timeout(&server, IO_TIMEOUT)).unwrap();
    stream.set_read_timeout(Some(IO_TIMEOUT)).unwrap();
    for id in [1, 2] {
        write_message(&stream, &build_query(id));
        let (upstream, _) = listener.accept().unwrap();
        write_message(&upstream, &build_answer(&read_message(&upstream), 3000));
        assert_eq!(read_message(&stream), build_answer(&build_query(id), 3000));
    }
    let answer = run_tool(&scanner.namespace, "dig +short +tcp @198.18.0.1 server");
    assert_eq!(answer.trim(), scanner.resolve_name("server").to_string());
}

#[test]
#[ignore = "needs root, iproute2, nftables, wireguard-go, wg-quick, dig and faketime"]
fn a_client_and_an_offline_peer_get_sessions_from_a_gateway_whose_clock_is_behind() {
    let fixture = Fixture::start();
    let mut first = fixture.add_first_gateway(&[]);
    let _scanner = fixture.add_scanner();
    let _devices = fixture.add_printer_and_camera();
    wait_for_gateways(&fixture.testbed, "printer", "first", &[]);
    fixture.wait_for_server_connection("printer");
    // A gateway that starts opens the sessions, with the timestamps of its clock.
    stop_and_restart(&mut first);
    wait_for_gateways(&fixture.testbed, "scanner", "first", &[]);
    fixture.wait_for_server_connection("scanner");
    let mut second = fixture.add_standby();
    restart_with_clock_offset(&mut second, "-60");
    second.wait_for_role("standby");
    let addresses = ["scanner", "printer"].map(|name| fixture.get_echo_address(name));
    block_controller(1);
    first.power_off();
    assert_within_max_gap(|| wait_for_new_connections(&fixture.server.namespace, &addresses));

    crate::devices::unblock_controller();
    stop_and_restart(&mut second);
    wait_for_gateways(&fixture.testbed, "scanner", "second", &["first"]);
    assert_within_max_gap(|| wait_for_new_connections(&fixture.server.namespace, &addresses[..1]));
}

#[test]
#[ignore = "needs root, iproute2, nftables, wireguard-go, wg-quick and dig"]
fn a_client_gets_its_session_back_from_a_former_gateway_that_has_resumed() {
    let fixture = Fixture::start();
    let first = fixture.add_first_gateway(&[]);
    let scanner = fixture.add_scanner();
    let second = fixture.add_standby();
    // Nothing answers this datagram, so the gateway is due to open a new session after 15 s.
    let _receiver = scanner.namespace.run(|| UdpSocket::bind("0.0.0.0:9001")).unwrap();
    let address = fixture.get_echo_address("scanner");
    let sender = connect_udp(&fixture.server.namespace, (address.ip(), 9001).into());
    for _ in 0..20 {
        sender.send(b"unanswered").unwrap();
        std::thread::sleep(Duration::from_millis(50));
    }
    // As in a paused virtual machine, no beacon and no assignment waits for the process.
    first.namespace.run(|| {
        run_script(&format!(
            "nft 'add table ip pause
                  add chain ip pause input {{ type filter hook input priority 0; }}
                  add rule ip pause input ip saddr {PUBLIC_IP} meta l4proto tcp drop'"
        ))
    });
    send_signal(first.agent.get_pid(), Signal::STOP);
    first.namespace.run(|| run_script("ip route delete default"));
    let script = "nft 'add table bridge pause
                       add chain bridge pause forward { type filter hook forward priority 0; }
                       add rule bridge pause forward oifname port1.11 ether type 0x88b5 drop'";
    fixture.site.router.run(|| run_script(script));
    second.wait_for_role("active");
    std::thread::sleep(Duration::from_secs(16));
    let server_address = fixture.get_echo_address("server");
    wait_for_new_connections(&scanner.namespace, &[server_address]);
    let read_handshake = || scanner.show_interface("latest-handshakes");
    let handshake = read_handshake();
    send_signal(first.agent.get_pid(), Signal::CONT);
    wait_until(read_handshake, |it| *it != handshake);
    fixture.site.router.run(|| run_script("nft delete table bridge pause"));
    assert_within_max_gap(|| wait_for_new_connections(&scanner.namespace, &[server_address]));
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn two_devices_reach_each_other_after_a_takeover_without_a_controller_or_a_relay() {
    let fixture = Fixture::start();
    let [printer, _camera] = fixture.add_printer_and_camera();
    let [mut first, second] = fixture.site.add_gateway_pair(&fixture.testbed, "camera");
    let address = fixture.get_echo_address("camera");
    wait_for_new_connections(&printer, &[address]);
    fixture.site.router.run(|| run_script("ip link set wan down"));
    second.wait_for_role("standby_with_copies");
    first.power_off();
    assert_within_max_gap(|| wait_for_new_connections(&printer, &[address]));
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_removal_that_waits_for_a_former_gateway_offers_its_confirmation() {
    let fixture = Fixture::start();
    let Fixture { testbed, .. } = &fixture;
    let _hosts = fixture.add_printer_and_camera();
    let [mut first, _second] = fixture.site.add_gateway_pair(testbed, "camera");
    let policy = r#"{"grants": [{"src": ["printer"], "dst": ["camera"], "ip": ["tcp:7"]}]}"#;
    testbed.cluster.apply_policy(policy, "complete");
    first.power_off();
    wait_for_gateways(testbed, "camera", "second", &["first"]);
    wait_until(|| testbed.cluster.get_node("first"), |it| it["state"] == "offline");
    testbed.cluster.apply_policy(&policy.replace("tcp:7", "tcp:8"), "enforced");
    let id = testbed.run_json("change list --open")[0]["id"].take();
    let get_change = || testbed.run_json(&format!("change show {id}"));
    let change = get_change();
    assert_eq!(change["remedies"][0]["command"], "ceview node confirm-down first", "{change}");
    testbed.run_json("node confirm-down first");
    wait_until(get_change, |it| it["open_flow_count"] == 0 || it["is_provisional"] == true);
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_udp_flow_to_a_retired_address_continues_after_a_takeover() {
    let fixture = Fixture::start();
    let [printer, _camera] = fixture.add_printer_and_camera();
    let mut first = fixture.add_first_gateway(&[]);
    wait_for_gateways(&fixture.testbed, "camera", "first", &[]);
    let sockets = ["server", "camera"].map(|name| {
        wait_for_new_connections(&printer, &[fixture.get_echo_address(name)]);
        connect_udp(&printer, fixture.get_echo_address(name))
    });
    sockets.iter().for_each(exchange_datagram);
    fixture.testbed.cluster.run_ok(&["settings", "set", "drain=1s"]);
    fixture.testbed.cluster.submit_change(&["renumber", "100.64.0.0/16"], "complete");
    sockets.iter().for_each(exchange_datagram);
    // The standby starts now, so its first mirror has the flows.
    let _second = fixture.add_standby();
    first.power_off();
    wait_for_new_connections(
        &printer,
        &["server", "camera"].map(|it| fixture.get_echo_address(it)),
    );
    sockets.iter().for_each(exchange_datagram);
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_takeover_moves_a_group_whose_devices_are_off_with_the_others() {
    let fixture = Fixture::start();
    let _printer = fixture.add_device("printer", &fixture.site.gateway_tag, "192.168.1.40");
    let [mut first, _second] = fixture.site.add_gateway_pair(&fixture.testbed, "printer");
    for name in ["first", "second"] {
        fixture.testbed.run_json(&format!("node tag {name} --add tag:cameras --wait complete"));
    }
    fixture.testbed.run_json("node add camera --via tag:cameras --lan-address 192.168.1.41");
    wait_for_gateways(&fixture.testbed, "camera", "first", &["second"]);
    first.power_off();
    for name in ["printer", "camera"] {
        wait_for_gateways(&fixture.testbed, name, "second", &["first"]);
    }
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_split_lan_causes_at_most_two_takeovers_until_the_active_gateway_fails() {
    let fixture = Fixture::start();
    let _devices = fixture.add_printer_and_camera();
    let [mut first, _second] = fixture.site.add_gateway_pair(&fixture.testbed, "camera");
    fixture.site.router.run(|| {
        run_script(
            "ip link add name lan2 up type bridge; ip address add 192.168.1.1/32 dev lan2
             ip link set dev lan2 address $(ip -brief link show lan | awk '{print $3}')
             ip link set port1.12 master lan2; ip link set port1.41 master lan2
             ip route add 192.168.1.12/32 dev lan2",
        )
    });
    wait_until(|| fixture.count_activations(), |&count| count >= 3);
    std::thread::sleep(2 * MAX_GAP);
    assert_eq!(fixture.count_activations(), 3);
    first.power_off();
    wait_for_gateways(&fixture.testbed, "camera", "second", &["first"]);
    fixture.wait_for_server_connection("camera");
}

#[test]
#[ignore = "needs root, iproute2, nftables, wireguard-go, wg-quick and dig"]
fn a_gateway_without_a_lan_carries_the_clients_of_a_group_with_a_lan_device() {
    let fixture = Fixture::start();
    let _devices = fixture.add_printer_and_camera();
    let token = fixture.testbed.cluster.create_token(&fixture.site.gateway_tag);
    let options =
        ["--listen", "0.0.0.0:0", "--token", &token, "--wireguard-endpoint", "192.168.1.11:51820"];
    let namespace = fixture.site.add_host("192.168.1.11");
    let gateway = namespace.run(|| fixture.testbed.cluster.spawn_agent("first", &options));
    gateway.wait_for_status(|it| it["gateway"]["groups"][0].is_object());
    fixture.add_scanner();
}

/// Blocks each `fsync` and `fdatasync` while the file `MARKER` exists.
const HUNG_DISK_SOURCE: &str = r#"
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int descriptor) {
    while (!access(MARKER, F_OK)) usleep(10000);
    return syscall(SYS_fsync, descriptor);
}
int fdatasync(int descriptor) { return fsync(descriptor); }"#;

#[test]
#[ignore = "needs root, iproute2, nftables and a C compiler"]
fn a_takeover_waits_for_no_disk_and_is_stored_afterwards() {
    for has_controller in [true, false] {
        let fixture = Fixture::start();
        let _devices = fixture.add_printer_and_camera();
        let [mut first, mut second] = fixture.site.add_gateway_pair(&fixture.testbed, "camera");
        let (library, marker) =
            (fixture.build_library(HUNG_DISK_SOURCE), fixture.testbed.cluster.get_path("marker"));
        second.agent.set_variable("LD_PRELOAD", &library);
        stop_and_restart(&mut second);
        second.wait_for_role("standby");
        let address = fixture.get_echo_address("printer");
        wait_for_new_connections(&fixture.server.namespace, &[address]);
        let get_keys = || fixture.testbed.cluster.get_node("printer")["public_keys"].clone();
        let first_keys = get_keys();
        std::fs::write(&marker, "").unwrap();
        if !has_controller {
            block_controller(101);
            second.wait_for_role("standby_with_copies");
        }
        first.power_off();
        wait_for_new_connections(&fixture.server.namespace, &[address]);
        if !has_controller {
            unblock_controller();
        }
        wait_for_gateways(&fixture.testbed, "printer", "second", &["first"]);
        std::fs::remove_file(&marker).unwrap();

        // A restart resumes the node, which needs its new key from the disk.
        let keys = wait_until(get_keys, |it| *it != first_keys && it[1].is_null());
        wait_for_new_connections(&fixture.server.namespace, &[address]);
        stop_and_restart(&mut second);
        wait_for_new_connections(&fixture.server.namespace, &[address]);
        assert_eq!(get_keys(), keys, "has_controller={has_controller}");
    }
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_udp_stream_survives_a_new_term_of_the_gateway_that_carries_it() {
    for is_offline_takeover in [true, false] {
        let fixture = Fixture::start();
        let Fixture { server, testbed, site } = &fixture;
        testbed.cluster.apply_policy(&build_policy(&["tcp:7", "udp:554"]), "complete");
        let printer = site.add_printer(testbed, "printer");
        let [mut first, mut second] = site.add_gateway_pair(testbed, "printer");
        let echo_address = fixture.get_echo_address("server");
        wait_for_new_connections(&printer, &[echo_address]);
        if is_offline_takeover {
            block_controller(101);
            second.wait_for_role("standby_with_copies");
            first.power_off();
            wait_for_new_connections(&printer, &[echo_address]);
        } else {
            second.power_off();
        }
        // No mirror has this flow.
        let source = server.namespace.run(|| UdpSocket::bind("0.0.0.0:554")).unwrap();
        source.set_read_timeout(Some(IO_TIMEOUT)).unwrap();
        let subscriber = connect_udp(&printer, (echo_address.ip(), 554).into());
        subscriber.send(b"subscribe").unwrap();
        let (_, target) = source.recv_from(&mut [0; 16]).unwrap();
        let get_keys = || testbed.cluster.get_node("printer")["public_keys"].clone();
        let keys = get_keys();
        if is_offline_takeover {
            unblock_controller();
        } else {
            testbed.run_json("node remove second --wait enforced");
        }
        wait_until(get_keys, |it| *it != keys);
        let gateway = if is_offline_takeover { &second } else { &first };
        gateway.wait_for_role(if is_offline_takeover {
            "active"
        } else {
            "active_without_standby"
        });
        wait_for_new_connections(&printer, &[echo_address]);
        source.send_to(b"stream", target).unwrap();
        let result = subscriber.recv(&mut [0; 16]).map_err(|error| error.kind());
        assert_eq!(result, Ok(6), "is_offline_takeover={is_offline_takeover}");
    }
}

#[test]
#[ignore = "needs root, iproute2, nftables, wireguard-go, wg-quick and dig"]
fn a_client_exchanges_full_size_packets_on_a_lan_with_a_small_mtu() {
    let fixture = Fixture::start();
    let mut gateway = fixture.add_first_gateway(&[]);
    let scanner = fixture.add_scanner();
    for host in [&gateway.namespace, &scanner.namespace] {
        host.run(|| run_script("ip link set eth0 mtu 1300"));
    }
    stop_and_restart(&mut gateway);
    let stream = scanner.connect("server");
    let (sent, mut received) = (rand::random::<[u8; 20_000]>(), [0; 20_000]);
    (&stream).write_all(&sent).unwrap();
    (&stream).read_exact(&mut received).unwrap();
    assert!(sent == received, "the echo differs");
    exchange_datagram(&connect_udp(&scanner.namespace, fixture.get_echo_address("server")));
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn connections_between_two_devices_survive_a_takeover_and_a_new_term_under_a_one_way_rule() {
    let fixture = Fixture::start();
    let Fixture { testbed, .. } = &fixture;
    let [printer, _camera] = fixture.add_printer_and_camera();
    let mut first = fixture.add_first_gateway(&[]);
    let policy = r#"{"grants": [{"src": ["printer"], "dst": ["camera"], "ip": ["tcp:7"]}]}"#;
    testbed.cluster.apply_policy(policy, "complete");
    let address = fixture.get_echo_address("camera");
    let mut streams = vec![wait_for_echo(&printer, &address.to_string())];
    // The standby starts now, so its first mirror has the connection.
    let second = fixture.add_standby();
    first.power_off();
    streams.push(wait_for_echo(&printer, &address.to_string()));
    exchange_echo(&streams[0]).unwrap();

    testbed.run_json("node remove first");
    second.wait_for_role("active_without_standby");
    wait_for_new_connections(&printer, &[address]);
    streams.iter().for_each(|stream| exchange_echo(stream).unwrap());
    testbed.cluster.apply_policy(&policy.replace("tcp:7", "tcp:8"), "enforced");
    for stream in &streams {
        let error = wait_until(|| exchange_echo(stream), Result::is_err).unwrap_err();
        assert_eq!(error.kind(), std::io::ErrorKind::ConnectionReset);
    }
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_gateway_does_not_move_to_another_network_that_has_the_subnet_of_its_lan() {
    for outage in ["ip link set eth0 down", "ip address flush dev eth0"] {
        let fixture = Fixture::start();
        let _devices = fixture.add_printer_and_camera();
        let first = fixture.add_first_gateway(&[]);
        wait_for_gateways(&fixture.testbed, "printer", "first", &[]);
        first.namespace.run(|| {
            run_script(
                "ip link add name lte up type veth peer name modem; ip link set modem up
                 ip address add 192.168.1.99/21 dev lte metric 700",
            )
        });
        first.namespace.run(|| run_script(outage));
        std::thread::sleep(MAX_GAP);
        first.namespace.run(|| {
            run_script(
                "ip link set eth0 up; ip address replace 192.168.1.11/21 dev eth0
                 ip route replace default via 192.168.1.1 dev eth0",
            )
        });
        fixture.wait_for_server_connection("printer");
    }
}

/// Connects the interface `eth1` of `gateway`, without an address, to another network with the LAN's subnet.
/// Returns a host of that network which has the printer's address, and no echo server.
fn add_foreign_network(gateway: &Gateway) -> Namespace {
    let host = Namespace::create();
    let script =
        format!("ip link add name eth1 up type veth peer name eth0 netns {}", host.get_path());
    gateway.namespace.run(|| run_script(&script));
    host.run(|| {
        run_script(
            "ip address add 192.168.1.40/21 dev eth0; ip link set eth0 up
             ip route add default via 192.168.1.2",
        )
    });
    host
}

/// Adds the interface `eth1` of `gateway` on the LAN, with an address.
fn add_second_lan_interface(fixture: &Fixture, gateway: &Gateway) {
    let path = gateway.namespace.get_path();
    let script =
        format!("ip link add name spare up master lan type veth peer name eth1 netns {path}");
    fixture.site.router.run(|| run_script(&script));
    gateway.namespace.run(|| run_script(&format!("{ADD_SECOND_ADDRESS}; ip link set eth1 up")));
}

const ADD_SECOND_ADDRESS: &str = "ip address add 192.168.1.21/21 dev eth1 metric 700";
const RESTORE_FIRST_INTERFACE: &str =
    "ip link set eth0 up; ip address replace 192.168.1.11/21 dev eth0
    ip route replace default via 192.168.1.1 dev eth0";

#[track_caller]
fn wait_for_lan_error(gateway: &Gateway, expected: &str) {
    let read_error = || gateway.agent.get_status()["gateway"]["lan_error"].to_string();
    wait_until(read_error, |it| it.contains(expected));
}

/// Restarts `gateway` as at its first start with `--gateway`, after `script` has run on its machine.
fn restart_without_lan_record(fixture: &Fixture, gateway: &mut Gateway, script: &str) {
    let path = fixture.testbed.cluster.get_path("first").join("devices/lan.json");
    wait_until(|| path.exists(), |&exists| exists);
    gateway.agent.kill();
    std::fs::remove_file(path).unwrap();
    gateway.namespace.run(|| {
        run_script(script);
        gateway.agent.restart();
    });
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_gateway_follows_its_lan_to_an_interface_that_had_the_subnet_beside_its_own() {
    let fixture = Fixture::start();
    let _devices = fixture.add_printer_and_camera();
    let mut first = fixture.add_first_gateway(&[]);
    wait_for_gateways(&fixture.testbed, "printer", "first", &[]);
    fixture.wait_for_server_connection("printer");
    add_second_lan_interface(&fixture, &first);
    restart_without_lan_record(&fixture, &mut first, "true");
    fixture.wait_for_server_connection("printer");
    first.namespace.run(|| {
        run_script(
            "ip address flush dev eth0; ip link set eth0 down
             ip route replace default via 192.168.1.1 dev eth1",
        )
    });
    fixture.wait_for_server_connection("printer");
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_gateway_does_not_move_to_an_interface_that_drops_a_second_mac_address() {
    let fixture = Fixture::start();
    let _devices = fixture.add_printer_and_camera();
    let first = fixture.add_first_gateway(&[]);
    wait_for_gateways(&fixture.testbed, "printer", "first", &[]);
    fixture.wait_for_server_connection("printer");
    add_second_lan_interface(&fixture, &first);
    fixture.site.router.run(|| {
        run_script(
            "nft 'add table netdev wifi
                  add chain netdev wifi in { type filter hook ingress device spare priority 0; }
                  add rule netdev wifi in ether saddr != 02:00:00:00:00:99 drop'",
        )
    });
    first
        .namespace
        .run(|| run_script("ip link set eth1 address 02:00:00:00:00:99; ip link set eth0 down"));
    wait_for_lan_error(&first, "eth0 has no carrier, and no known host of the LAN answers on eth1");
    first.namespace.run(|| run_script(RESTORE_FIRST_INTERFACE));
    fixture.wait_for_server_connection("printer");
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_gateway_waits_for_its_lan_while_only_another_network_has_the_subnet() {
    for has_restart in [false, true] {
        let fixture = Fixture::start();
        let _devices = fixture.add_printer_and_camera();
        let mut first = fixture.add_first_gateway(&[]);
        wait_for_gateways(&fixture.testbed, "printer", "first", &[]);
        fixture.wait_for_server_connection("printer");
        let _stranger = add_foreign_network(&first);
        let path = fixture.testbed.cluster.get_path("first").join("devices/lan.json");
        wait_until(
            || std::fs::read_to_string(&path).unwrap_or_default(),
            |it| it.contains("192.168.1.40"),
        );
        first.namespace.run(|| {
            run_script(&format!(
                "ip link set eth0 down; ip address flush dev eth0; {ADD_SECOND_ADDRESS}"
            ));
            if has_restart {
                first.agent.kill();
                first.agent.restart();
            }
        });
        let expected = "no known host of the LAN answers on eth1";
        wait_until(|| first.agent.read_log(), |it| it.contains("the LAN's interface eth0 has no"));
        wait_for_lan_error(&first, expected);
        first.namespace.run(|| run_script(RESTORE_FIRST_INTERFACE));
        fixture.wait_for_server_connection("printer");
        wait_for_lan_error(&first, "null");
    }
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_new_gateway_chooses_neither_of_two_networks_with_the_subnet() {
    let fixture = Fixture::start();
    let _devices = fixture.add_printer_and_camera();
    let mut first = fixture.add_first_gateway(&[]);
    let _stranger = add_foreign_network(&first);
    restart_without_lan_record(&fixture, &mut first, ADD_SECOND_ADDRESS);
    wait_for_lan_error(&first, "several networks have had the LAN's subnet");
    first.namespace.run(|| run_script("ip address flush dev eth1"));
    stop_and_restart(&mut first);
    wait_for_gateways(&fixture.testbed, "printer", "first", &[]);
    fixture.wait_for_server_connection("printer");
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
#[should_panic(expected = "the gateway has recorded the other network")]
fn a_gateway_finds_its_lan_if_only_another_network_is_up_at_its_first_start() {
    let fixture = Fixture::start();
    let mut first = fixture.add_first_gateway(&[]);
    let _stranger = add_foreign_network(&first);
    let script = format!("ip address flush dev eth0; {ADD_SECOND_ADDRESS}");
    restart_without_lan_record(&fixture, &mut first, &script);
    let path = fixture.testbed.cluster.get_path("first").join("devices/lan.json");
    let record = wait_until(|| std::fs::read_to_string(&path), Result::is_ok).unwrap();
    assert!(!record.contains("eth1"), "the gateway has recorded the other network");
}

/// Returns a gateway whose disk hangs after a renumber, and a client that has no alias yet.
fn start_gateway_with_hung_disk(fixture: &Fixture) -> (Gateway, StockClient) {
    let cluster = &fixture.testbed.cluster;
    let mut first = fixture.add_first_gateway(&[]);
    first.agent.set_variable("LD_PRELOAD", &fixture.build_library(HUNG_DISK_SOURCE));
    stop_and_restart(&mut first);
    let scanner = fixture.add_scanner();
    cluster.run_ok(&["settings", "set", "drain=1s"]);
    cluster.submit_change(&["renumber", "10.20.0.0/16"], "complete");
    std::fs::write(cluster.get_path("marker"), "").unwrap();
    (first, scanner)
}

#[test]
#[ignore = "needs root, iproute2, nftables, wireguard-go, wg-quick, dig and a C compiler"]
fn a_hung_disk_delays_only_the_first_new_alias() {
    let mut fixture = Fixture::start();
    let _other = fixture.testbed.add_host("other", "server");
    let (_first, scanner) = start_gateway_with_hung_disk(&fixture);
    scanner.resolve_name("server");
    assert_within_max_gap(|| _ = scanner.resolve_name("other"));
}

#[test]
#[ignore = "needs root, iproute2, nftables, wireguard-go, wg-quick, dig and a C compiler"]
#[should_panic(expected = "the alias is not stored")]
fn a_restart_knows_an_alias_that_was_assigned_while_the_disk_hung() {
    let fixture = Fixture::start();
    let (mut first, scanner) = start_gateway_with_hung_disk(&fixture);
    let alias = scanner.resolve_name("server");
    first.agent.kill();
    let path = fixture.testbed.cluster.get_path("first").join("devices/client-aliases.json");
    let record = std::fs::read_to_string(path).unwrap_or_default();
    assert!(record.contains(&format!("\"{alias}\"")), "the alias is not stored");
}

/// Delays the start of a reloaded gateway, whose only TCP listener is that for its standbys.
const SLOW_LISTEN_SOURCE: &str = r#"
#include <sys/syscall.h>
#include <unistd.h>
int listen(int descriptor, int backlog) {
    usleep(1500000);
    return syscall(SYS_listen, descriptor, backlog);
}"#;

#[test]
#[ignore = "needs root, iproute2, nftables and a C compiler"]
fn a_standby_does_not_take_over_from_a_gateway_whose_reload_is_slow() {
    let fixture = Fixture::start();
    let _devices = fixture.add_printer_and_camera();
    let mut first = fixture.add_first_gateway(&[]);
    let installation = first.namespace.run(|| Installation::create(&mut first.agent));
    wait_for_gateways(&fixture.testbed, "camera", "first", &[]);
    let _second = fixture.add_standby();
    let (library, program) =
        (fixture.build_library(SLOW_LISTEN_SOURCE), env!("CARGO_BIN_EXE_ceview"));
    installation.install_script(&format!(r#"LD_PRELOAD={library:?} exec {program:?} "$@""#));
    let activation_count = fixture.count_activations();
    first.agent.reload();
    fixture.wait_for_server_connection("printer");
    assert_eq!(fixture.count_activations(), activation_count);
}

#[test]
#[ignore = "needs root, iproute2, nftables, wireguard-go, wg-quick and dig"]
fn a_client_learns_an_alias_only_once_a_restart_or_a_standby_would_know_it() {
    for (is_inbound, has_standby) in [(false, false), (true, false), (false, true)] {
        let fixture = Fixture::start();
        let Fixture { testbed, server, .. } = &fixture;
        let mut first = fixture.add_first_gateway(&[]);
        let scanner = fixture.add_scanner();
        let _second = has_standby.then(|| fixture.add_standby());
        testbed.cluster.run_ok(&["settings", "set", "drain=1s"]);
        testbed.cluster.submit_change(&["renumber", "10.20.0.0/16"], "complete");
        let alias = if is_inbound {
            let listener = scanner.namespace.run(|| TcpListener::bind("0.0.0.0:9100")).unwrap();
            let address = (fixture.get_echo_address("scanner").ip(), 9100);
            let _stream = server.namespace.run(|| crate::app_support::connect_tcp(address));
            listener.accept().unwrap().1.ip().to_string()
        } else {
            scanner.resolve_name("server").to_string()
        };
        first.agent.kill();
        let read_record = |name: &str| {
            let path = testbed.cluster.get_path(name).join("devices/client-aliases.json");
            std::fs::read_to_string(path).unwrap_or_default()
        };
        let has_alias = |record: &String| record.contains(&format!("\"{alias}\""));
        assert!(has_alias(&read_record("first")), "is_inbound={is_inbound}");
        if has_standby {
            wait_until(|| read_record("second"), has_alias);
        }
    }
}

#[test]
#[ignore = "needs root, iproute2, nftables, wireguard-go, wg-quick and dig"]
fn a_connection_keeps_its_alias_through_the_next_file_and_a_restart() {
    let fixture = Fixture::start();
    let Fixture { testbed, server, .. } = &fixture;
    let mut first = fixture.add_first_gateway(&[]);
    let scanner = fixture.add_scanner();
    testbed.cluster.run_ok(&["settings", "set", "drain=1s"]);
    testbed.cluster.submit_change(&["renumber", "10.20.0.0/16"], "complete");
    let address = fixture.get_echo_address("scanner");
    let stream = wait_for_echo(&server.namespace, &address.to_string());
    scanner.write_file(testbed, "set-key scanner", "second");
    scanner.load_file("second");
    wait_for_echo(&scanner.namespace, &fixture.get_echo_address("server").to_string());
    let get_new_key =
        || testbed.cluster.get_node("scanner")["device"]["wireguard"]["new_key"].clone();
    wait_until(get_new_key, serde_json::Value::is_null);
    stop_and_restart(&mut first);
    fixture.wait_for_server_connection("scanner");
    exchange_echo(&stream).unwrap();
}

#[test]
#[ignore = "needs root, iproute2, nftables, wireguard-go, wg-quick and dig"]
fn a_standby_with_another_uplink_takes_over_the_clients_behind_the_lans_router() {
    let fixture = Fixture::start();
    let Fixture { testbed, site, .. } = &fixture;
    let mut first = fixture.add_first_gateway(&[]);
    let scanner = StockClient::new(Namespace::create());
    let add_link = |name: &str, host: &Namespace, subnet: &str| {
        run_script(&format!(
            "ip link add name {name} up type veth peer name eth1 netns {}
             ip address add {subnet}.1/24 dev {name}",
            host.get_path()
        ));
        let script = format!(
            "ip address add {subnet}.2/24 dev eth1; ip link set eth1 up
             ip route replace default via {subnet}.1; ip neighbor flush all"
        );
        host.run(|| run_script(&script));
    };
    site.router.run(|| add_link("remote", &scanner.namespace, "192.168.9"));
    scanner.write_file(testbed, "add scanner --tag printer --via tag:north-gateway", "file");
    wait_for_gateways(testbed, "scanner", "first", &[]);
    scanner.write_file(testbed, "config scanner", "file");
    scanner.load_file("file");
    scanner.connect("server");
    let namespace = site.add_host("192.168.1.12");
    add_link("uplink", &namespace, "203.0.60");
    let token = testbed.cluster.create_token(&site.gateway_tag);
    let options = ["--listen", "0.0.0.0:0", "--token", &token, "--gateway", ROUTER_ADDRESS];
    let agent = namespace.run(|| testbed.cluster.spawn_agent("second", &options));
    let second = Gateway { agent, namespace };
    second.wait_for_role("standby");
    // The router sends no ARP packet of its own accord from now on.
    let script = "for host in 2 11 12; do
        ip neighbor replace 192.168.1.$host lladdr 02:ce:c0:a8:01:02 dev lan nud permanent; done";
    site.router.run(|| run_script(script));
    first.power_off();
    wait_for_gateways(testbed, "scanner", "second", &["first"]);
    fixture.wait_for_server_connection("scanner");
}

#[test]
#[ignore = "needs root, iproute2, nftables, wireguard-go, wg-quick and dig"]
fn a_restarted_gateway_follows_an_idle_client_to_another_next_hop() {
    let fixture = Fixture::start();
    let mut first = fixture.add_first_gateway(&[]);
    let scanner = fixture.add_scanner();
    send_signal(first.agent.get_pid(), Signal::TERM);
    first.agent.wait_for_exit();
    scanner.namespace.run(|| run_script("ip link set eth0 address 02:00:00:00:00:50"));
    // wireguard-go starts the timer again only if it was off.
    ["off", "1"].into_iter().for_each(|interval| scanner.set_keepalive(interval));
    first.power_on();
    first.wait_for_role("active_without_standby");
    let started_at = Instant::now();
    fixture.wait_for_server_connection("scanner");
    // The client would open a session itself after 15 s.
    assert!(started_at.elapsed() < 5 * MAX_GAP, "elapsed={:?}", started_at.elapsed());
}

#[test]
#[ignore = "needs root, iproute2, nftables, wireguard-go, wg-quick, dig and faketime"]
#[should_panic(expected = "the client refuses the timestamps")]
fn a_gateway_whose_clock_is_behind_gets_a_session_without_the_time_of_its_predecessor() {
    let fixture = Fixture::start();
    let mut first = fixture.add_first_gateway(&[]);
    let scanner = fixture.add_scanner();
    scanner.set_keepalive("off");
    stop_and_restart(&mut first);
    let stream =
        wait_for_echo(&fixture.server.namespace, &fixture.get_echo_address("scanner").to_string());
    exchange_echo(&stream).unwrap();
    send_signal(first.agent.get_pid(), Signal::TERM);
    first.agent.wait_for_exit();
    std::fs::remove_file(first.agent.data_directory.join("devices/client-timestamp.json")).unwrap();
    set_clock_offset(&mut first, "-600");
    first.power_on();
    first.wait_for_role("active_without_standby");
    let address = fixture.get_echo_address("scanner");
    let result = fixture.server.namespace.run(|| TcpStream::connect_timeout(&address, MAX_GAP));
    assert!(result.is_ok(), "the client refuses the timestamps");
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
#[should_panic(expected = "the device has switched without a route")]
fn a_renumber_waits_for_a_device_that_ignores_pings_and_lacks_the_new_route() {
    let fixture = Fixture::start();
    let [printer, _camera] = fixture.add_printer_and_camera();
    run_tool(&printer, "echo 1 > /proc/sys/net/ipv4/icmp_echo_ignore_all");
    let _first = fixture.add_first_gateway(&[]);
    fixture.wait_for_server_connection("printer");
    let old_address = fixture.get_echo_address("printer");
    fixture.testbed.run_json("renumber 10.20.0.0/16");
    let address = wait_until(|| fixture.get_echo_address("printer"), |&it| it != old_address);
    let result = fixture.server.namespace.run(|| TcpStream::connect_timeout(&address, MAX_GAP));
    assert!(result.is_ok(), "the device has switched without a route");
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
#[should_panic(expected = "the device is live")]
fn a_device_that_is_switched_off_is_not_live() {
    let fixture = Fixture::start();
    let first = fixture.add_first_gateway(&[]);
    fixture.testbed.run_json("node add door --via first --lan-address 192.168.1.41");
    first.agent.wait_for_status(|it| {
        it["gateway"]["devices"][0].as_object().is_some_and(|device| device["error"].is_null())
    });
    assert_ne!(fixture.testbed.cluster.get_node("door")["state"], "live", "the device is live");
}

/// A known issue: see `journal/bugs/gateway-on-the-wrong-network.md`.
#[test]
#[ignore = "needs root, iproute2 and nftables"]
#[should_panic(expected = "the gateway selects no interface")]
fn a_new_gateway_finds_its_lan_beside_an_unplugged_port() {
    let fixture = Fixture::start();
    let mut first = fixture.add_first_gateway(&[]);
    let script =
        format!("ip link add name eth1 up type veth peer name unplugged; {ADD_SECOND_ADDRESS}");
    restart_without_lan_record(&fixture, &mut first, &script);
    let status = first.agent.wait_for_status(|it| it["gateway"].is_object());
    assert!(status["gateway"]["lan_error"].is_null(), "the gateway selects no interface");
}

/// A known issue: only a datagram of the client tells the gateway its next hop.
#[test]
#[ignore = "needs root, iproute2, nftables, wireguard-go, wg-quick and dig"]
#[should_panic(expected = "the gateway sends to the former MAC address")]
fn a_silent_client_is_reachable_after_its_next_hop_announces_another_mac_address() {
    let fixture = Fixture::start();
    let _first = fixture.add_first_gateway(&[]);
    let scanner = fixture.add_scanner();
    let receiver = scanner.namespace.run(|| UdpSocket::bind("0.0.0.0:9000")).unwrap();
    let address = (fixture.get_echo_address("scanner").ip(), 9000);
    let sender = fixture.server.namespace.run(|| UdpSocket::bind("0.0.0.0:0")).unwrap();
    receiver.set_read_timeout(Some(MAX_GAP / 20)).unwrap();
    let is_delivered = |payload: u8| {
        let mut buffer = [0];
        sender.send_to(&[payload], address).unwrap();
        receiver.recv(&mut buffer).is_ok() && buffer == [payload]
    };
    wait_until(|| is_delivered(1), |&it| it);
    // The client's host is its own next hop. It still sends ARP, and no keepalive.
    scanner.namespace.run(|| {
        run_script(
            "nft 'add table ip host; add chain ip host out { type filter hook output priority 0; }
                  add rule ip host out oifname eth0 drop'
             echo 1 > /proc/sys/net/ipv4/conf/eth0/arp_notify
             ip link set eth0 address 02:00:00:00:00:50",
        )
    });
    assert!((0..20).any(|_| is_delivered(2)), "the gateway sends to the former MAC address");
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_gateway_does_not_move_to_another_network_of_the_same_router() {
    let fixture = Fixture::start();
    let set_router_mac =
        |name| run_script(&format!("ip link set {name} address 00:11:22:33:44:55"));
    fixture.site.router.run(|| set_router_mac("lan"));
    let _devices = fixture.add_printer_and_camera();
    let first = fixture.add_first_gateway(&[]);
    wait_for_gateways(&fixture.testbed, "printer", "first", &[]);
    fixture.wait_for_server_connection("printer");
    let path = fixture.testbed.cluster.get_path("first").join("devices/lan.json");
    let has_hosts = |it: &String| it.contains("\"192.168.1.1\"") && it.contains("192.168.1.40");
    wait_until(|| std::fs::read_to_string(&path).unwrap_or_default(), has_hosts);
    let other_network = add_foreign_network(&first);
    other_network.run(|| {
        set_router_mac("eth0");
        run_script("ip address add 192.168.1.1/21 dev eth0")
    });
    first.namespace.run(|| run_script(&format!("{ADD_SECOND_ADDRESS}; ip link set eth0 down")));
    wait_for_lan_error(&first, "eth0 has no carrier, and no known host of the LAN answers on eth1");
    first.namespace.run(|| run_script(RESTORE_FIRST_INTERFACE));
    fixture.wait_for_server_connection("printer");
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_gateway_without_an_interface_leaves_a_new_group_to_another() {
    let fixture = Fixture::start();
    let mut first = fixture.add_first_gateway(&[]);
    let _stranger = add_foreign_network(&first);
    restart_without_lan_record(&fixture, &mut first, ADD_SECOND_ADDRESS);
    first.agent.wait_until_forwarding();
    wait_for_lan_error(&first, "several networks have had the LAN's subnet");
    let _devices = fixture.add_printer_and_camera();
    first.agent.wait_for_status(|it| it["gateway"]["groups"][0].is_object());
    let _second = fixture.site.add_gateway(&fixture.testbed, "second", "192.168.1.12");
    fixture.wait_for_server_connection("printer");
}

/// A known issue: the channel between gateways follows the kernel's route.
#[test]
#[ignore = "needs root, iproute2 and nftables"]
#[should_panic(expected = "the standby gets no keys")]
fn a_standby_gets_keys_from_a_gateway_that_routes_the_subnet_to_another_network() {
    let fixture = Fixture::start();
    let _devices = fixture.add_printer_and_camera();
    let first = fixture.add_first_gateway(&[]);
    wait_for_gateways(&fixture.testbed, "printer", "first", &[]);
    let _stranger = add_foreign_network(&first);
    let route = "ip route prepend 192.168.0.0/21 dev eth1 src 192.168.1.21";
    first.namespace.run(|| run_script(&format!("{ADD_SECOND_ADDRESS}; {route}")));
    let second = fixture.site.add_gateway(&fixture.testbed, "second", "192.168.1.12");
    let group = wait_until(
        || second.agent.get_status()["gateway"]["groups"][0].clone(),
        |it| match it["error"].as_str() {
            Some(error) => error.contains("cannot connect to TCP"),
            None => it["role"] == "standby",
        },
    );
    assert!(group["error"].is_null(), "the standby gets no keys");
}

/// A known issue: see `journal/bugs/bridged-frames-meet-the-firewall.md`.
#[test]
#[ignore = "needs root, iproute2, nftables and br_netfilter"]
#[should_panic(expected = "the guest is cut off")]
fn a_device_that_is_a_bridged_guest_of_a_tun_machine_keeps_its_traffic() {
    let fixture = Fixture::start();
    let (hypervisor, guest) = (fixture.site.add_host("192.168.1.20"), Namespace::create());
    let script = format!(
        "ip address flush dev eth0; ip link add name br0 up type bridge; ip link set eth0 master br0
         ip address add 192.168.1.20/21 dev br0; ip route replace default via 192.168.1.1
         ip link add name vnet0 up master br0 type veth peer name eth0 netns {}
         echo 1 > /proc/sys/net/bridge/bridge-nf-call-iptables",
        guest.get_path()
    );
    hypervisor.run(|| run_script(&script));
    guest.run(|| {
        run_script(&format!(
            "ip address add 192.168.1.40/21 dev eth0; ip link set eth0 up
             ip route add default via {ROUTER_ADDRESS}"
        ))
    });
    crate::serve_echo(&guest);
    let _first = fixture.add_first_gateway(&[]);
    fixture.testbed.run_json("node add guest --tag printer --via first --lan-address 192.168.1.40");
    wait_for_gateways(&fixture.testbed, "guest", "first", &[]);
    fixture.wait_for_server_connection("guest");
    let token = fixture.testbed.cluster.create_token("node");
    let options = ["--listen", "0.0.0.0:0", "--token", &token, "--tun"];
    let agent = hypervisor.run(|| fixture.testbed.cluster.spawn_agent("hypervisor", &options));
    agent.wait_until_forwarding();
    let address = fixture.get_echo_address("guest");
    let result = fixture.server.namespace.run(|| TcpStream::connect_timeout(&address, MAX_GAP));
    assert!(result.is_ok(), "the guest is cut off");
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_gateway_does_not_take_the_parent_of_its_deleted_vlan_for_a_renamed_interface() {
    let fixture = Fixture::start();
    let (namespace, token) =
        (fixture.site.add_host("192.168.1.11"), fixture.testbed.cluster.create_token("node"));
    // A veth with the MAC address of eth0 stands in for a VLAN without hosts.
    let add_vlan = "ip link add name vlan up address 02:00:00:00:00:11 type veth peer name port
         ip link set port up; ip address add 192.168.77.11/24 dev vlan";
    let script = format!("ip link set eth0 address 02:00:00:00:00:11; {add_vlan}");
    namespace.run(|| run_script(&script));
    fixture.site.router.run(|| run_script("ip neighbor flush all"));
    let options = ["--listen", "0.0.0.0:0", "--token", &token, "--gateway", "192.168.77.2"];
    let agent = namespace.run(|| fixture.testbed.cluster.spawn_agent("first", &options));
    let first = Gateway { agent, namespace };
    let path = fixture.testbed.cluster.get_path("first").join("devices/lan.json");
    wait_until(|| path.exists(), |&exists| exists);
    first.namespace.run(|| run_script("ip link delete vlan"));
    wait_for_lan_error(&first, "the LAN's interface vlan is gone");
    first.namespace.run(|| run_script(add_vlan));
    wait_for_lan_error(&first, "null");
}

/// A known issue: the filters of `--tun` admit a source in the range only to the port of the gateway's own node.
#[test]
#[ignore = "needs root, iproute2 and nftables"]
#[should_panic(expected = "the datagram is dropped")]
fn a_tun_gateway_receives_from_a_client_whose_underlay_address_is_in_the_range() {
    let fixture = Fixture::start();
    let first = fixture.add_first_gateway(&["--tun", "--wireguard-endpoint=192.168.1.11:51999"]);
    // This chain follows those of the agent, and counts what they pass.
    first.namespace.run(|| {
        run_script(
            "nft 'add table ip host; add chain ip host in { type filter hook prerouting priority 0; }
                  add rule ip host in udp dport 51999 ip saddr 10.10.200.7 counter
                  add rule ip host in udp dport 51999 ip saddr 192.168.1.50 counter'",
        )
    });
    let client = fixture.site.add_host("192.168.1.50");
    client.run(|| {
        run_script("ip address add 10.10.200.7/32 dev eth0");
        for source in ["10.10.200.7:0", "192.168.1.50:0"] {
            UdpSocket::bind(source).unwrap().send_to(b"x", "192.168.1.11:51999").unwrap();
        }
    });
    let counters = wait_until(
        || run_tool(&first.namespace, "nft list table ip host"),
        |it| it.contains("192.168.1.50 counter packets 1"),
    );
    assert!(counters.contains("10.10.200.7 counter packets 1"), "the datagram is dropped");
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_gateway_with_an_unplugged_lan_leaves_a_new_group_to_another() {
    let fixture = Fixture::start();
    let namespace = fixture.site.add_host("192.168.1.11");
    let token = fixture.testbed.cluster.create_token(&fixture.site.gateway_tag);
    let options = ["--listen", "0.0.0.0:0", "--token", &token, "--gateway", "192.168.77.2"];
    let first = namespace.run(|| {
        run_script(
            "ip link add name lan up type veth peer name unplugged
             ip address add 192.168.77.11/24 dev lan",
        );
        fixture.testbed.cluster.spawn_agent("first", &options)
    });
    first.wait_until_forwarding();
    let _devices = fixture.add_printer_and_camera();
    first.wait_for_status(|it| it["gateway"]["lan_error"] == "the LAN's interface has no carrier");
    let _second = fixture.site.add_gateway(&fixture.testbed, "second", "192.168.1.12");
    fixture.wait_for_server_connection("printer");
}
