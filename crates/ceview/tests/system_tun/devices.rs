//! LAN hosts without an agent, behind gateways (`docs/devices.md`).

use std::io::ErrorKind;
use std::net::{Ipv4Addr, SocketAddr, TcpStream, UdpSocket};
use std::process::Command;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use rustix::process::Signal;
use serde_json::json;
use tokio::time::timeout;

use crate::app_support::{
    IO_TIMEOUT, MAX_GAP, assert_streams_survive, get_address, run_all_changes,
};
use crate::nat_support::{Namespace, PUBLIC_IP, run_script};
use crate::support::{Agent, exchange_echo, send_signal, wait_until};
use crate::tun_support::{Host, Testbed};
use crate::{serve_echo, wait_for_echo};

pub const ROUTER_ADDRESS: &str = "192.168.1.2";
const PRINTER_ADDRESS: &str = "192.168.1.40";

/// The LAN 192.168.0.0/21 behind a NAT. Every site has that prefix.
pub struct Site {
    pub router: Namespace,
    pub gateway_tag: String,
}

pub struct Gateway {
    pub agent: Agent,
    pub namespace: Namespace,
}

impl Site {
    pub fn create(name: &str, number: u8) -> Self {
        let router = Namespace::create();
        run_script(&format!(
            "ip link add name {name} up type veth peer name wan netns {}
             ip address add 203.0.{number}.1/24 dev {name}",
            router.get_path()
        ));
        let script = format!(
            "ip link add name lan up type bridge
             ip address add 192.168.1.1/21 dev lan
             ip address add 203.0.{number}.2/24 dev wan; ip link set wan up
             ip route add default via 203.0.{number}.1
             echo 1 > /proc/sys/net/ipv4/ip_forward
             nft 'add table ip site
                  add chain ip site output {{ type nat hook postrouting priority 100; }}
                  add rule ip site output oifname wan masquerade'"
        );
        router.run(|| run_script(&script));
        Self { router, gateway_tag: format!("tag:{name}-gateway") }
    }

    pub fn add_host(&self, address: &str) -> Namespace {
        let host = Namespace::create();
        self.connect_host(&host, address);
        host
    }

    fn connect_host(&self, host: &Namespace, address: &str) {
        let port = address.replace("192.168.", "port");
        let script = format!(
            "ip link add name {port} up master lan type veth peer name eth0 netns {}",
            host.get_path()
        );
        self.router.run(|| run_script(&script));
        let script = format!(
            "ip address add {address}/21 dev eth0; ip link set eth0 up
             ip route add default via 192.168.1.1"
        );
        host.run(|| run_script(&script));
    }

    /// Adds a host with echo servers on TCP and UDP port 7, and routes for both ranges of the tests.
    pub fn add_device_host(&self, address: &str) -> Namespace {
        let host = self.add_host(address);
        let script = format!(
            "ip route add 10.10.0.0/16 via {ROUTER_ADDRESS}; ip route add 100.64.0.0/10 via {ROUTER_ADDRESS}"
        );
        host.run(|| run_script(&script));
        serve_echo(&host);
        serve_udp_echo(&host);
        host
    }

    pub fn add_printer(&self, testbed: &Testbed, name: &str) -> Namespace {
        let via = &self.gateway_tag;
        testbed.run_json(&format!(
            "node add {name} --tag printer --via {via} --lan-address {PRINTER_ADDRESS}"
        ));
        self.add_device_host(PRINTER_ADDRESS)
    }

    pub fn add_gateway(&self, testbed: &Testbed, name: &str, address: &str) -> Gateway {
        self.add_gateway_with(testbed, name, address, &[])
    }

    pub fn add_gateway_with(
        &self,
        testbed: &Testbed,
        name: &str,
        address: &str,
        extra_options: &[&str],
    ) -> Gateway {
        let (namespace, token) =
            (self.add_host(address), testbed.cluster.create_token(&self.gateway_tag));
        let options = ["--listen", "0.0.0.0:0", "--token", &token, "--gateway", ROUTER_ADDRESS];
        let options = [&options, extra_options].concat();
        let agent = namespace.run(|| testbed.cluster.spawn_agent(name, &options));
        agent.wait_until_forwarding();
        Gateway { agent, namespace }
    }

    /// Starts `first`, which becomes active for `device`, and then the standby `second`.
    pub fn add_gateway_pair(&self, testbed: &Testbed, device: &str) -> [Gateway; 2] {
        let first = self.add_gateway(testbed, "first", "192.168.1.11");
        wait_for_gateways(testbed, device, "first", &[]);
        let second = self.add_gateway(testbed, "second", "192.168.1.12");
        wait_for_gateways(testbed, device, "first", &["second"]);
        second.wait_for_role("standby");
        [first, second]
    }
}

impl Gateway {
    /// A standby has that role without an error once it has the keys of every device.
    #[track_caller]
    pub fn wait_for_role(&self, role: &str) {
        let read_group = || self.agent.get_status()["gateway"]["groups"][0].clone();
        wait_until(read_group, |group| group["role"] == role && group["error"].is_null());
    }

    /// Loses power: no reset and no ICMP error tells anyone.
    pub fn power_off(&mut self) {
        self.namespace.run(|| run_script("ip link set eth0 down"));
        self.agent.kill();
    }

    pub fn power_on(&mut self) {
        self.namespace.run(|| {
            run_script("ip link set eth0 up; ip route replace default via 192.168.1.1");
            self.agent.restart();
        });
    }
}

pub fn serve_udp_echo(namespace: &Namespace) {
    let socket = namespace.run(|| UdpSocket::bind("0.0.0.0:7")).unwrap();
    std::thread::spawn(move || {
        let mut buffer = [0; 4096];
        while let Ok((length, client)) = socket.recv_from(&mut buffer) {
            let _ = socket.send_to(&buffer[..length], client);
        }
    });
}

#[track_caller]
pub fn wait_for_gateways(testbed: &Testbed, device: &str, active: &str, standbys: &[&str]) {
    wait_until(
        || testbed.cluster.get_node(device),
        |node| {
            node["state"] == "live"
                && node["device"]["active_gateway"] == active
                && node["device"]["standby_gateways"] == json!(standbys)
        },
    );
}

pub fn start_server(testbed: &mut Testbed) -> Host {
    let server = testbed.add_host("server", "server");
    serve_echo(&server.namespace);
    serve_udp_echo(&server.namespace);
    server
}

pub fn build_policy(services: &[&str]) -> String {
    let ends = ["tag:server", "tag:printer"];
    json!({"grants": [{"src": ends, "dst": ends, "ip": services}]}).to_string()
}

pub fn get_echo_address(testbed: &Testbed, name: &str) -> SocketAddr {
    (get_address(&testbed.cluster, name), 7).into()
}

pub fn connect_udp(namespace: &Namespace, address: SocketAddr) -> UdpSocket {
    let socket = namespace.run(|| UdpSocket::bind("0.0.0.0:0")).unwrap();
    socket.connect(address).unwrap();
    socket.set_read_timeout(Some(IO_TIMEOUT)).unwrap();
    socket
}

/// Exchanges a datagram that needs fragments on the LAN and in the mesh.
#[track_caller]
pub fn exchange_datagram(socket: &UdpSocket) {
    let (sent, mut received) = (rand::random::<[u8; 3000]>(), [0; 3000]);
    socket.send(&sent).unwrap();
    assert_eq!((socket.recv(&mut received).unwrap(), received), (sent.len(), sent));
}

pub fn run_tool(namespace: &Namespace, command_line: &str) -> String {
    let output = namespace.run(|| Command::new("sh").args(["-c", command_line]).output()).unwrap();
    assert!(output.status.success(), "{command_line}: {output:?}");
    String::from_utf8(output.stdout).unwrap()
}

pub fn ping(namespace: &Namespace, address: Ipv4Addr) {
    run_tool(namespace, &format!("ping -c 1 -w 10 -s 1472 {address}"));
}

/// Returns when each of `addresses` has accepted a connection. An attempt is repeated after 100 ms,
/// because the kernel would wait a second for a lost SYN.
pub fn wait_for_new_connections(namespace: &Namespace, addresses: &[SocketAddr]) {
    let connect = async |address: &SocketAddr| {
        let mut attempts = FuturesUnordered::new();
        let mut interval = tokio::time::interval(Duration::from_millis(100));
        loop {
            tokio::select! {
                _ = interval.tick() => {
                    attempts.push(timeout(MAX_GAP / 4, tokio::net::TcpStream::connect(*address)))
                }
                Some(result) = attempts.next() => if matches!(result, Ok(Ok(_))) {
                    return;
                },
            }
        }
    };
    ceview_proto::raise_open_file_limit();
    namespace.run(|| {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let connect_all =
            async { timeout(IO_TIMEOUT, join_all(addresses.iter().map(connect))).await };
        runtime.block_on(connect_all).unwrap();
    })
}

#[test]
#[ignore = "needs root, iproute2, nftables, ping and dig"]
fn printers_of_two_sites_with_one_prefix_keep_their_flows_through_every_change() {
    let mut testbed = Testbed::start();
    let server = start_server(&mut testbed);
    testbed.cluster.apply_policy(&build_policy(&["*"]), "complete");
    let (north, south) = (Site::create("north", 101), Site::create("south", 102));
    let printer = north.add_printer(&testbed, "north-printer");
    let other_printer = south.add_printer(&testbed, "south-printer");
    let _gateways = [(&north, "north"), (&south, "south")].map(|(site, name)| {
        let gateway = site.add_gateway(&testbed, name, "192.168.1.11");
        wait_for_gateways(&testbed, &format!("{name}-printer"), name, &[]);
        gateway
    });
    let pairs = [
        (&server.namespace, "north-printer"),
        (&printer, "server"),
        (&other_printer, "north-printer"),
    ];
    let open_flows = || {
        pairs.map(|(client, name)| {
            let address = get_echo_address(&testbed, name);
            let stream = wait_for_echo(client, &address.to_string());
            let socket = connect_udp(client, address);
            exchange_datagram(&socket);
            let own_address = get_address(&testbed.cluster, name);
            ping(client, own_address);
            let is_device = !std::ptr::eq(client, &server.namespace);
            let resolver = if is_device { ROUTER_ADDRESS } else { "127.0.0.1" };
            let answer = run_tool(client, &format!("dig +short @{resolver} {name}"));
            assert_eq!(answer.trim(), own_address.to_string());
            (stream, socket)
        })
    };
    let flows = open_flows();
    ping(&printer, ROUTER_ADDRESS.parse().unwrap());
    testbed.cluster.run_ok(&["settings", "set", "drain=1s"]);
    assert_streams_survive(&flows.each_ref().map(|(stream, _)| stream), || {
        run_all_changes(&testbed.cluster, &build_policy(&["tcp:7", "udp:7", "icmp:*"]))
    });
    flows.iter().for_each(|(_, socket)| exchange_datagram(socket));
    let flows = open_flows();

    testbed.cluster.apply_policy(&build_policy(&["udp:7"]), "complete");
    for ((stream, socket), (client, name)) in flows.iter().zip(pairs) {
        assert_eq!(exchange_echo(stream).unwrap_err().kind(), ErrorKind::ConnectionReset, "{name}");
        let address = get_echo_address(&testbed, name);
        let error = client.run(|| TcpStream::connect_timeout(&address, IO_TIMEOUT)).unwrap_err();
        assert_eq!(error.kind(), ErrorKind::ConnectionRefused, "{name}");
        exchange_datagram(socket);
    }
    testbed.cluster.submit_change(&["node", "revoke", "north-printer"], "complete");
    let (_, socket) = &flows[0];
    let error = socket.send(b"revoked").and_then(|_| socket.recv(&mut [0; 16])).unwrap_err();
    assert_eq!(error.kind(), ErrorKind::HostUnreachable);
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn connections_of_a_device_survive_a_takeover_whichever_end_opened_them_and_sends_first() {
    assert_connections_survive_takeover(|_| {});
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn connections_of_a_device_survive_a_takeover_during_a_renumber() {
    assert_connections_survive_takeover(|testbed| {
        let arguments = ["renumber", "100.64.0.0/16", "--manual-retire"];
        testbed.cluster.submit_change(&arguments, "enforced");
    });
}

fn assert_connections_survive_takeover(start_change: impl FnOnce(&Testbed)) {
    let mut testbed = Testbed::start();
    let server = start_server(&mut testbed);
    let site = Site::create("north", 101);
    let printer = site.add_printer(&testbed, "printer");
    let mut gateways = site.add_gateway_pair(&testbed, "printer");
    testbed.cluster.apply_policy(&build_policy(&["tcp:7", "tcp:9100"]), "complete");
    let mut streams = Vec::new();
    for (client, name, host) in
        [(&printer, "server", &server.namespace), (&server.namespace, "printer", &printer)]
    {
        let mut address = get_echo_address(&testbed, name);
        wait_for_echo(client, &address.to_string());
        address.set_port(9100);
        let listener = host.run(|| std::net::TcpListener::bind("0.0.0.0:9100")).unwrap();
        let connect =
            || (client.run(|| TcpStream::connect(address)).unwrap(), listener.accept().unwrap().0);
        let ((first, first_accepted), (second, second_accepted)) = (connect(), connect());
        streams.extend([(first, first_accepted), (second_accepted, second)]);
    }
    start_change(&testbed);
    gateways[0].power_off();
    wait_for_new_connections(&printer, &[get_echo_address(&testbed, "server")]);
    for (index, (mut writer, reader)) in streams.into_iter().enumerate() {
        reader.set_read_timeout(Some(IO_TIMEOUT)).unwrap();
        std::io::Write::write_all(&mut writer, b"1").unwrap();
        let result = crate::app_support::read_array(&reader).map_err(|error| error.kind());
        assert_eq!(result, Ok(*b"1"), "index={index}");
    }
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_udp_stream_under_a_one_way_rule_survives_a_takeover_with_or_without_a_controller() {
    for has_controller in [true, false] {
        let mut testbed = Testbed::start();
        let server = start_server(&mut testbed);
        testbed.cluster.apply_policy(&build_policy(&["tcp:7", "udp:554"]), "complete");
        let site = Site::create("north", 101);
        let printer = site.add_printer(&testbed, "printer");
        let mut first = site.add_gateway(&testbed, "first", "192.168.1.11");
        let echo_address = get_echo_address(&testbed, "server");
        wait_for_echo(&printer, &echo_address.to_string());
        let source = server.namespace.run(|| UdpSocket::bind("0.0.0.0:554")).unwrap();
        source.set_read_timeout(Some(IO_TIMEOUT)).unwrap();
        let subscriber = connect_udp(&printer, (echo_address.ip(), 554).into());
        subscriber.send(b"subscribe").unwrap();
        let (_, target) = source.recv_from(&mut [0; 16]).unwrap();
        // The standby starts now, so its first mirror has the flow.
        let second = site.add_gateway(&testbed, "second", "192.168.1.12");
        second.wait_for_role("standby");
        if !has_controller {
            block_controller(101);
            second.wait_for_role("standby_with_copies");
        }
        first.power_off();
        wait_for_new_connections(&printer, &[echo_address]);
        source.send_to(b"stream", target).unwrap();
        let result = subscriber.recv(&mut [0; 16]).map_err(|error| error.kind());
        assert_eq!(result, Ok(6), "has_controller={has_controller}");
    }
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_takeover_resets_both_ends_of_a_connection_between_two_of_its_devices() {
    let testbed = Testbed::start();
    let site = Site::create("north", 101);
    let printer = site.add_printer(&testbed, "printer");
    let via = &site.gateway_tag;
    testbed
        .run_json(&format!("node add camera --tag printer --via {via} --lan-address 192.168.1.41"));
    let camera = site.add_device_host("192.168.1.41");
    let mut gateways = site.add_gateway_pair(&testbed, "printer");
    testbed.cluster.apply_policy(&build_policy(&["*"]), "complete");
    let echo_address = get_echo_address(&testbed, "camera");
    wait_for_echo(&printer, &echo_address.to_string());
    // The standby fetches no more mirrors, so it lacks the next connection.
    gateways[0].namespace.run(|| {
        run_script(
            "nft 'add table ip mirror
                  add chain ip mirror output { type filter hook output priority 0; }
                  add rule ip mirror output ip daddr 192.168.1.12 meta l4proto tcp drop'",
        )
    });
    let listener = camera.run(|| std::net::TcpListener::bind("0.0.0.0:9100")).unwrap();
    let client = printer.run(|| TcpStream::connect((echo_address.ip(), 9100))).unwrap();
    let (mut server, _) = listener.accept().unwrap();
    gateways[0].power_off();
    wait_for_new_connections(&printer, &[echo_address]);
    std::io::Write::write_all(&mut server, b"1").unwrap();
    for stream in [client, server] {
        stream.set_read_timeout(Some(IO_TIMEOUT)).unwrap();
        let result = crate::app_support::read_array::<1>(&stream).map_err(|error| error.kind());
        assert_eq!(result, Err(ErrorKind::ConnectionReset));
    }
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_standby_takes_over_within_two_seconds_and_a_returned_gateway_holds_no_change() {
    let mut testbed = Testbed::start();
    let server = start_server(&mut testbed);
    let site = Site::create("north", 101);
    let printer = site.add_printer(&testbed, "printer");
    let mut gateways = site.add_gateway_pair(&testbed, "printer");
    let names = ["first", "second"];
    for (active, standby) in [(0, 1), (1, 0)] {
        let [printer_address, server_address] =
            ["printer", "server"].map(|name| get_echo_address(&testbed, name));
        let streams = [(&server.namespace, printer_address), (&printer, server_address)]
            .map(|(client, address)| wait_for_echo(client, &address.to_string()));
        let acknowledged = testbed.cluster.get_node("printer")["generation"].as_u64();
        let started_at = Instant::now();
        gateways[active].power_off();
        wait_for_new_connections(&server.namespace, &[printer_address]);
        wait_for_new_connections(&printer, &[server_address]);
        println!("failover: {:.1?}", started_at.elapsed());
        assert!(started_at.elapsed() < MAX_GAP, "elapsed={:?}", started_at.elapsed());
        streams.iter().for_each(|stream| exchange_echo(stream).unwrap());

        // The failed gateway has a lease, and may only be cut off from the controllers.
        let policy = build_policy(&["tcp:7", &format!("udp:{}", 7 + active)]);
        let change = testbed.cluster.apply_policy(&policy, "complete");
        let generation = change["generation"].as_u64().unwrap();
        let printer_generation = || testbed.cluster.get_node("printer")["generation"].as_u64();
        assert!((acknowledged..Some(generation)).contains(&printer_generation()));
        testbed.cluster.submit_change(&["key", "rotate", "--node", "printer"], "complete");
        gateways[active].power_on();
        wait_for_gateways(&testbed, "printer", names[standby], &[names[active]]);
        wait_until(printer_generation, |&it| it >= Some(generation));
        assert!(testbed.cluster.get_node("printer")["earlier_lease_expires_unix_ms"].is_null());
    }
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_standby_takes_over_from_a_gateway_that_has_lost_only_its_controllers() {
    let mut testbed = Testbed::start();
    let server = start_server(&mut testbed);
    let site = Site::create("north", 101);
    let printer = site.add_printer(&testbed, "printer");
    let [first, _second] = site.add_gateway_pair(&testbed, "printer");
    let addresses = ["printer", "server"].map(|name| get_echo_address(&testbed, name));
    wait_for_new_connections(&server.namespace, &addresses[..1]);
    let started_at = Instant::now();
    first.namespace.run(|| run_script("ip route delete default"));
    wait_for_new_connections(&server.namespace, &addresses[..1]);
    wait_for_new_connections(&printer, &addresses[1..]);
    println!("failover: {:.1?}", started_at.elapsed());
    assert!(started_at.elapsed() < MAX_GAP, "elapsed={:?}", started_at.elapsed());
    wait_for_gateways(&testbed, "printer", "second", &["first"]);
    // The first gateway still runs its node, and must not draw the router's frames to its port.
    let stream =
        wait_for_echo(&server.namespace, &get_echo_address(&testbed, "printer").to_string());
    assert_streams_survive(&[&stream], || {
        testbed.cluster.submit_change(&["key", "rotate", "--node", "printer"], "complete");
    });
}

/// Makes the controller unreachable from the hosts in the subnet `203.0.{number}.0/24`.
pub fn block_controller(number: u8) {
    run_script(&format!(
        "nft 'add table ip outage
              add chain ip outage input {{ type filter hook input priority 0; }}
              add rule ip outage input ip saddr 203.0.{number}.0/24 meta l4proto tcp drop
              add chain ip outage output {{ type filter hook output priority 0; }}
              add rule ip outage output ip daddr 203.0.{number}.0/24 meta l4proto tcp drop'"
    ));
}

pub fn unblock_controller() {
    run_script("nft delete table ip outage");
}

/// A printer with two gateways in subnet 101, and a server in subnet 1 that has reached it.
struct Warehouse {
    gateways: [Gateway; 2],
    printer: Namespace,
    server: Host,
    /// Those of the printer and the server.
    addresses: [SocketAddr; 2],
    stream: TcpStream,
    site: Site,
    testbed: Testbed,
}

impl Warehouse {
    fn start() -> Self {
        let mut testbed = Testbed::start();
        let server = start_server(&mut testbed);
        let site = Site::create("north", 101);
        let printer = site.add_printer(&testbed, "printer");
        let gateways = site.add_gateway_pair(&testbed, "printer");
        let addresses = ["printer", "server"].map(|name| get_echo_address(&testbed, name));
        let stream = wait_for_echo(&server.namespace, &addresses[0].to_string());
        Self { gateways, printer, server, addresses, stream, site, testbed }
    }

    #[track_caller]
    fn assert_fails_over(&mut self, active: usize) {
        let started_at = Instant::now();
        self.gateways[active].power_off();
        wait_for_new_connections(&self.server.namespace, &self.addresses[..1]);
        wait_for_new_connections(&self.printer, &self.addresses[1..]);
        println!("failover: {:.1?}", started_at.elapsed());
        assert!(started_at.elapsed() < MAX_GAP, "elapsed={:?}", started_at.elapsed());
        exchange_echo(&self.stream).unwrap();
    }

    /// Asserts that the printer follows a rule change, which no earlier instance holds open.
    #[track_caller]
    fn assert_follows_rules(&self) {
        let change = self.testbed.cluster.apply_policy(&build_policy(&["tcp:7"]), "complete");
        let is_current =
            |node: &serde_json::Value| node["generation"].as_u64() >= change["generation"].as_u64();
        wait_until(|| self.testbed.cluster.get_node("printer"), is_current);
        exchange_echo(&self.stream).unwrap();
    }
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_standby_takes_over_without_a_controller() {
    let mut warehouse = Warehouse::start();
    block_controller(101);
    warehouse.gateways[1].wait_for_role("standby_with_copies");
    warehouse.assert_fails_over(0);
    warehouse.gateways[1].wait_for_role("active_without_controller");
    unblock_controller();
    wait_for_gateways(&warehouse.testbed, "printer", "second", &["first"]);
    warehouse.gateways[0].power_on();
    warehouse.assert_follows_rules();
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_server_of_an_isolated_site_keeps_its_device_through_a_takeover() {
    let mut warehouse = Warehouse::start();
    let (namespace, cluster) =
        (warehouse.site.add_host("192.168.1.20"), &warehouse.testbed.cluster);
    let options = ["--listen", "0.0.0.0:0", "--token", &cluster.create_token("server"), "--tun"];
    let agent = namespace.run(|| cluster.spawn_agent("local", &options));
    agent.wait_until_forwarding();
    serve_echo(&namespace);
    warehouse.addresses[1] = get_echo_address(&warehouse.testbed, "local");
    warehouse.stream = wait_for_echo(&namespace, &warehouse.addresses[0].to_string());
    warehouse.server = Host { agent, namespace };
    warehouse.site.router.run(|| run_script("ip link set wan down"));
    warehouse.gateways[1].wait_for_role("standby_with_copies");
    warehouse.assert_fails_over(0);
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn an_outage_without_a_takeover_keeps_the_keys_unless_the_standby_cannot_return_its_copies() {
    let mut warehouse = Warehouse::start();
    let get_keys = |it: &Warehouse| it.testbed.cluster.get_node("printer")["public_keys"].clone();
    let keys = get_keys(&warehouse);
    block_controller(101);
    warehouse.gateways[1].wait_for_role("standby_with_copies");
    unblock_controller();
    warehouse.gateways[1].wait_for_role("standby");
    warehouse.assert_follows_rules();
    assert_eq!(get_keys(&warehouse), keys);

    // The standby may run its copies, also if the active gateway restarts before it has a controller.
    block_controller(101);
    warehouse.gateways[1].wait_for_role("standby_with_copies");
    warehouse.gateways.iter_mut().rev().for_each(Gateway::power_off);
    unblock_controller();
    warehouse.gateways[0].power_on();
    wait_until(|| get_keys(&warehouse), |it| *it != keys);
    wait_for_new_connections(&warehouse.server.namespace, &warehouse.addresses[..1]);
    let node = warehouse.testbed.cluster.get_node("printer");
    assert!(!node["earlier_lease_expires_unix_ms"].is_null(), "node={node}");
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
#[should_panic(expected = "the standby has no copies")]
fn a_standby_takes_over_if_the_uplink_fails_with_the_active_gateway() {
    let mut warehouse = Warehouse::start();
    warehouse.gateways[0].namespace.run(|| run_script("ip link set eth0 down"));
    block_controller(101);
    warehouse.gateways[0].power_off();
    let connect = || TcpStream::connect_timeout(&warehouse.addresses[0], 2 * MAX_GAP);
    assert!(warehouse.server.namespace.run(connect).is_ok(), "the standby has no copies");
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_peer_without_a_controller_reaches_a_device_after_two_takeovers() {
    let mut warehouse = Warehouse::start();
    block_controller(1);
    warehouse.assert_fails_over(0);
    warehouse.gateways[0].power_on();
    warehouse.gateways[0].wait_for_role("standby");
    warehouse.assert_fails_over(1);
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn the_removal_of_a_standby_replaces_the_keys_that_it_had_and_resets_no_connection() {
    let warehouse = Warehouse::start();
    let cluster = &warehouse.testbed.cluster;
    let keys = cluster.get_node("printer")["public_keys"].clone();
    assert_eq!(warehouse.gateways[0].agent.run_check("devices")["verdict"], "ok");
    assert_streams_survive(&[&warehouse.stream], || {
        cluster.submit_change(&["node", "remove", "second"], "complete");
        assert_ne!(cluster.get_node("printer")["public_keys"], keys);
        wait_for_gateways(&warehouse.testbed, "printer", "first", &[]);
    });
    let via = &warehouse.site.gateway_tag;
    warehouse.testbed.run_json(&format!("node add door --via {via} --lan-address 192.168.1.41"));
    let is_expected =
        |check: &serde_json::Value| check["finding"].to_string().contains("silent: 1 of 2");
    wait_until(|| warehouse.gateways[0].agent.run_check("devices"), is_expected);
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_restarted_gateway_resumes_and_a_revoked_one_loses_its_devices() {
    let mut testbed = Testbed::start();
    let server = start_server(&mut testbed);
    let site = Site::create("north", 101);
    let _printer = site.add_printer(&testbed, "printer");
    let mut first = site.add_gateway(&testbed, "first", "192.168.1.11");
    wait_for_gateways(&testbed, "printer", "first", &[]);
    let (address, before) =
        (get_echo_address(&testbed, "printer"), testbed.cluster.get_node("printer"));
    wait_for_new_connections(&server.namespace, &[address]);
    first.power_off();
    first.power_on();
    wait_for_new_connections(&server.namespace, &[address]);
    assert_eq!(testbed.cluster.get_node("printer")["public_keys"], before["public_keys"]);
    first.namespace.run(|| run_script("ip link delete eth0"));
    site.connect_host(&first.namespace, "192.168.1.11");
    wait_for_new_connections(&server.namespace, &[address]);

    testbed.cluster.submit_change(&["node", "revoke", "first"], "complete");
    assert_eq!(testbed.cluster.get_node("printer")["state"], "cut_off");
    let connect = || server.namespace.run(|| TcpStream::connect_timeout(&address, MAX_GAP));
    wait_until(connect, Result::is_err).unwrap_err();
    let _second = site.add_gateway(&testbed, "second", "192.168.1.12");
    wait_for_gateways(&testbed, "printer", "second", &[]);
    wait_for_new_connections(&server.namespace, &[address]);
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_gateway_carries_a_thousand_devices_and_its_standby_takes_them_over() {
    let mut testbed = Testbed::start();
    let server = start_server(&mut testbed);
    let site = Site::create("north", 101);
    let host = site.add_device_host(PRINTER_ADDRESS);
    host.run(|| run_script("ip route add local 192.168.4.0/22 dev lo"));
    let get_addresses = |index: u32| {
        [Ipv4Addr::new(10, 10, 4, 0), Ipv4Addr::new(192, 168, 4, 0)]
            .map(|first| Ipv4Addr::from_bits(first.to_bits() + index))
    };
    let rows = (1..=1000).map(|index| {
        let [address, lan_address] = get_addresses(index);
        format!("door-{index},{address},printer,{},{lan_address}\n", site.gateway_tag)
    });
    let path = testbed.cluster.get_path("inventory.csv");
    let text = "name,address,tags,via,lan_address\n".to_owned() + &String::from_iter(rows);
    std::fs::write(&path, text).unwrap();
    testbed.cluster.run_ok(&["inventory", "import", path.to_str().unwrap()]);
    let [mut first, _second] = site.add_gateway_pair(&testbed, "door-1000");
    let targets = Vec::from_iter((1..=1000).map(|index| (get_addresses(index)[0], 7).into()));
    wait_for_new_connections(&server.namespace, &targets);
    let started_at = Instant::now();
    first.power_off();
    wait_for_new_connections(&server.namespace, &targets);
    println!("failover of 1,000 devices: {:.1?}", started_at.elapsed());

    std::fs::write(&path, testbed.cluster.run_ok(&["inventory", "export"])).unwrap();
    assert!(std::fs::read_to_string(&path).unwrap().contains("tag:north-gateway,192.168.4.1,,\n"));
    testbed.cluster.run_ok(&["inventory", "import", path.to_str().unwrap()]);
}

#[test]
#[ignore = "needs root, iproute2, nftables and dig"]
fn a_renumber_waits_for_a_device_that_lacks_the_new_route() {
    let Warehouse { testbed, printer, server, gateways: _gateways, site: _site, .. } =
        &Warehouse::start();
    testbed.cluster.run_ok(&["settings", "set", "drain=1s"]);
    let old_address = get_address(&testbed.cluster, "server");
    let change = testbed.cluster.submit_change(&["renumber", "10.20.0.0/16"], "enforced");
    let get_change = || testbed.run_json(&format!("change show {}", change["id"]));
    wait_until(get_change, |it| it.to_string().contains("to the gateway is missing on printer"));
    wait_until(|| get_address(&testbed.cluster, "server"), |&it| it != old_address);
    wait_for_echo(&server.namespace, &get_echo_address(testbed, "printer").to_string());
    let answer = run_tool(printer, &format!("dig +short @{ROUTER_ADDRESS} server"));
    wait_for_echo(printer, &format!("{}:7", answer.trim()));

    run_tool(printer, &format!("ip route add 10.20.0.0/16 via {ROUTER_ADDRESS}"));
    wait_until(get_change, |it| it["state"] == "complete");
    wait_for_echo(&server.namespace, &get_echo_address(testbed, "printer").to_string());
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_gateway_that_resumes_after_its_lease_delivers_nothing() {
    let mut testbed = Testbed::start();
    testbed.cluster.run_ok(&["settings", "set", "offline_deadline_by_tag.north-gateway=10s"]);
    let site = Site::create("north", 101);
    let server = start_server(&mut testbed);
    testbed.cluster.apply_policy(&build_policy(&["*"]), "complete");
    let printer = site.add_printer(&testbed, "printer");
    let gateway = site.add_gateway(&testbed, "first", "192.168.1.11");
    wait_for_gateways(&testbed, "printer", "first", &[]);
    let mut address = get_echo_address(&testbed, "printer");
    wait_for_echo(&server.namespace, &address.to_string());
    address.set_port(9001);
    let receiver = printer.run(|| UdpSocket::bind("0.0.0.0:9001")).unwrap();
    let sender = connect_udp(&server.namespace, address);

    // The server keeps its session and its rules, and the device's own lease lasts a day.
    block_controller(101);
    server.namespace.run(|| {
        run_script(&format!(
            "nft 'add table ip outage
                  add chain ip outage output {{ type filter hook output priority 0; }}
                  add rule ip outage output ip daddr {PUBLIC_IP} meta l4proto tcp drop'"
        ))
    });
    send_signal(gateway.agent.get_pid(), Signal::STOP);
    let change = testbed.cluster.apply_policy(&build_policy(&["tcp:7"]), "saved");
    let get_change = || testbed.run_json(&format!("change show {}", change["id"]));
    wait_until(get_change, |it| it["state"] == "complete");
    (0..16).for_each(|_| _ = sender.send(b"denied"));
    send_signal(gateway.agent.get_pid(), Signal::CONT);
    gateway.agent.wait_for_status(|it| it["gateway"]["groups"] == json!([]));
    receiver.set_nonblocking(true).unwrap();
    assert_eq!(receiver.recv(&mut [0; 16]).unwrap_err().kind(), ErrorKind::WouldBlock);
}
