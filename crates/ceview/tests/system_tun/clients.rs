//! Unmodified wireguard-go and `wg-quick` behind gateways (`docs/wireguard-clients.md`).

use std::io::ErrorKind;
use std::net::{Ipv4Addr, SocketAddr, TcpStream, UdpSocket};
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::Command;
use std::time::Instant;

use serde_json::Value;

use crate::app_support::{IO_TIMEOUT, MAX_GAP, assert_streams_survive, get_address};
use crate::devices::{
    ROUTER_ADDRESS, Site, block_controller, build_policy, connect_udp, exchange_datagram,
    get_echo_address, ping, run_tool, serve_udp_echo, start_server, unblock_controller,
    wait_for_gateways, wait_for_new_connections,
};
use crate::nat_support::{Namespace, run_script};
use crate::support::{Agent, exchange_echo, wait_until};
use crate::trace_support::{expect_check, expect_trace};
use crate::tun_support::{Host, Testbed};
use crate::{serve_echo, wait_for_echo};

/// A machine that runs only `wg-quick`.
pub struct StockClient {
    pub namespace: Namespace,
    directory: tempfile::TempDir,
    /// wireguard-go has one directory of sockets for all namespaces.
    interface: String,
}

impl StockClient {
    pub fn new(namespace: Namespace) -> Self {
        let directory = tempfile::tempdir().unwrap();
        // `wg-quick` hands the file's DNS line to this program, which must not edit the host's settings.
        let (program, record) = (directory.path().join("resolvconf"), directory.path().join("dns"));
        let script = format!("#!/bin/sh\n[ \"$1\" != -a ] || cat > {}\n", record.display());
        std::fs::write(&program, script).unwrap();
        std::fs::set_permissions(&program, std::fs::Permissions::from_mode(0o755)).unwrap();
        serve_echo(&namespace);
        serve_udp_echo(&namespace);
        Self { namespace, directory, interface: format!("cv{:08x}", rand::random::<u32>()) }
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    fn run_wg_quick(&self, action: &str) -> std::process::ExitStatus {
        let (directory, interface) = (self.directory.path().display(), &self.interface);
        // `wg show interfaces` would delete the control socket of another test's starting wireguard-go.
        let script = format!(
            "cd {directory}; export PATH={directory}:$PATH
             exec bash -c 'resolvconf() {{ ./resolvconf \"$@\"; }}; export -f resolvconf
                           wg() {{ if [[ $* = \"show interfaces\" ]]; then ls /run/wireguard | sed s/.sock$// | xargs
                                  else command wg \"$@\"; fi; }}; export -f wg
                           exec wg-quick {action} ./{interface}.conf' >> log 2>&1"
        );
        self.namespace.run(|| Command::new("sh").args(["-c", &script]).status()).unwrap()
    }

    /// Replaces the running configuration with the file `name`, as an app does.
    pub fn load_file(&self, name: &str) {
        self.run_wg_quick("down");
        std::fs::copy(self.get_path(name), self.get_path(&format!("{}.conf", self.interface)))
            .unwrap();
        let is_up = self.run_wg_quick("up").success();
        assert!(is_up, "{}", std::fs::read_to_string(self.get_path("log")).unwrap());
    }

    /// Unlike [`Self::load_file`], this keeps the interface and its routes, so no write of a test fails.
    pub fn load_keys(&self, name: &str) {
        let (path, interface) = (self.get_path(name).display().to_string(), &self.interface);
        let script = format!(
            "cp {path} {path}.conf; bash -c 'wg setconf {interface} <(wg-quick strip {path}.conf)'"
        );
        run_tool(&self.namespace, &script);
    }

    /// `interval` is in seconds, or `off`.
    pub fn set_keepalive(&self, interval: &str) {
        let interface = &self.interface;
        let peer = format!("$(wg show {interface} peers)");
        run_tool(
            &self.namespace,
            &format!("wg set {interface} peer {peer} persistent-keepalive {interval}"),
        );
    }

    pub fn show_interface(&self, field: &str) -> String {
        run_tool(&self.namespace, &format!("wg show {} {field}", self.interface))
    }

    /// Runs `ceview node COMMAND`, which writes the file `name`.
    pub fn write_file(&self, testbed: &Testbed, command: &str, name: &str) {
        testbed
            .run_json(&format!("node {command} --write-config {}", self.get_path(name).display()));
    }

    /// Uses the nameserver and the search domain that `wg-quick` has set.
    pub fn resolve_name(&self, name: &str) -> Ipv4Addr {
        let settings = std::fs::read_to_string(self.get_path("dns")).unwrap();
        let ["nameserver", server, "search", domain] =
            Vec::from_iter(settings.split_whitespace())[..]
        else {
            panic!("settings={settings}");
        };
        let command = format!("dig +short +time=1 +domain={domain} @{server} {name} || true");
        wait_until(|| run_tool(&self.namespace, &command).trim().parse(), Result::is_ok).unwrap()
    }

    pub fn connect(&self, name: &str) -> TcpStream {
        wait_for_echo(&self.namespace, &format!("{}:7", self.resolve_name(name)))
    }

    fn can_connect(&self, address: SocketAddr) -> bool {
        self.namespace.run(|| TcpStream::connect_timeout(&address, MAX_GAP)).is_ok()
    }
}

impl Drop for StockClient {
    fn drop(&mut self) {
        self.run_wg_quick("down");
    }
}

/// A scanner behind a NAT, and a gateway with a public address and no `--gateway`.
struct Fixture {
    scanner: StockClient,
    gateway: Agent,
    hub: Namespace,
    server: Host,
    site: Site,
    testbed: Testbed,
}

impl Fixture {
    fn start() -> Self {
        let mut testbed = Testbed::start();
        let server = start_server(&mut testbed);
        testbed.cluster.apply_policy(&build_policy(&["*"]), "complete");
        let (site, hub) = (Site::create("north", 101), Namespace::create());
        run_script(&format!(
            "ip link add name hub up type veth peer name eth0 netns {}
             ip address add 203.0.50.1/24 dev hub",
            hub.get_path()
        ));
        let token = testbed.cluster.create_token("hub");
        let options =
            "--wireguard-endpoint 203.0.50.2:51820 --dns 127.0.0.1:53 --dns-upstream 127.0.0.1:54";
        let gateway = hub.run(|| {
            run_script(
                "ip address add 203.0.50.2/24 dev eth0; ip link set eth0 up
                 ip route add default via 203.0.50.1",
            );
            let options = options.split(' ').chain(["--listen", "0.0.0.0:0", "--token", &token]);
            testbed.cluster.spawn_agent("hub", &Vec::from_iter(options))
        });
        gateway.wait_until_forwarding();
        let scanner = StockClient::new(site.add_host("192.168.1.50"));
        scanner.write_file(&testbed, "add scanner --tag printer --via tag:hub", "first");
        wait_for_gateways(&testbed, "scanner", "hub", &[]);
        scanner.write_file(&testbed, "config scanner", "first");
        scanner.load_file("first");
        Self { scanner, gateway, hub, server, site, testbed }
    }

    fn get_change(&self, change: &Value) -> Value {
        self.testbed.run_json(&format!("change show {}", change["id"]))
    }
}

/// Answers every query with the address 192.0.2.99.
fn serve_upstream_dns(namespace: &Namespace) {
    let socket = namespace.run(|| UdpSocket::bind("127.0.0.1:54")).unwrap();
    std::thread::spawn(move || {
        let mut query = [0; 512];
        while let Ok((_, client)) = socket.recv_from(&mut query) {
            let question_end = 12 + query[12..].iter().position(|&it| it == 0).unwrap() + 5;
            let (header, answer) = (
                b"\x81\x80\0\x01\0\x01\0\0\0\0",
                b"\xc0\x0c\0\x01\0\x01\0\0\0\x01\0\x04\xc0\0\x02\x63",
            );
            let response = [&query[..2], header, &query[12..question_end], answer].concat();
            socket.send_to(&response, client).unwrap();
        }
    });
}

#[test]
#[ignore = "needs root, iproute2, nftables, wireguard-go, wg-quick, ping and dig"]
fn a_client_keeps_its_file_and_its_flows_through_renumbers_and_follows_rules_and_revocation() {
    let Fixture { scanner, hub, server, testbed, .. } = &Fixture::start();
    serve_upstream_dns(hub);
    assert_eq!(scanner.resolve_name("www.example.com."), Ipv4Addr::new(192, 0, 2, 99));
    assert_eq!(scanner.resolve_name("server"), get_address(&testbed.cluster, "server"));
    let open_flows = || {
        let targets = [
            (&scanner.namespace, scanner.resolve_name("server")),
            (&server.namespace, get_address(&testbed.cluster, "scanner")),
        ];
        targets.map(|(client, address)| {
            let stream = wait_for_echo(client, &format!("{address}:7"));
            let socket = connect_udp(client, (address, 7).into());
            exchange_datagram(&socket);
            ping(client, address);
            (stream, socket)
        })
    };
    testbed.cluster.run_ok(&["settings", "set", "drain=1s"]);
    let mut flows = Vec::from(open_flows());
    for range in ["10.20.0.0/16", "100.64.0.0/10"] {
        assert_streams_survive(&Vec::from_iter(flows.iter().map(|(stream, _)| stream)), || {
            testbed.cluster.submit_change(&["renumber", range], "complete");
        });
        flows.iter().for_each(|(_, socket)| exchange_datagram(socket));
        flows.extend(open_flows());
    }

    let flows = open_flows();
    testbed.cluster.apply_policy(&build_policy(&["udp:7"]), "complete");
    for (stream, socket) in &flows {
        assert_eq!(exchange_echo(stream).unwrap_err().kind(), ErrorKind::ConnectionReset);
        exchange_datagram(socket);
    }
    let address = (scanner.resolve_name("server"), 7).into();
    let error =
        scanner.namespace.run(|| TcpStream::connect_timeout(&address, IO_TIMEOUT)).unwrap_err();
    assert_eq!(error.kind(), ErrorKind::ConnectionRefused);
    testbed.cluster.submit_change(&["node", "revoke", "scanner"], "complete");
    for (_, socket) in &flows {
        socket.set_read_timeout(Some(MAX_GAP)).unwrap();
        socket.send(b"revoked").and_then(|_| socket.recv(&mut [0; 16])).unwrap_err();
    }
}

#[test]
#[ignore = "needs root, iproute2, nftables, wireguard-go, wg-quick and dig"]
fn a_rotation_accepts_both_keys_until_the_first_handshake_of_the_new_one() {
    let fixture = &Fixture::start();
    let Fixture { scanner, testbed, site, .. } = fixture;
    let stream = scanner.connect("server");
    assert_streams_survive(&[&stream], || {
        let change = testbed.cluster.submit_change(&["key", "rotate", "--all"], "enforced");
        let is_only_awaited = |it: &Value| it.to_string().contains("ceview node set-key scanner");
        wait_until(|| fixture.get_change(&change), is_only_awaited);
        // This key is generated on the client, whose file keeps it.
        let path = scanner.get_path("second").display().to_string();
        let script = format!(
            "key=$(wg genkey); printf '[Interface]\\nPrivateKey=%s\\n' $key > {path}; echo $key | wg pubkey"
        );
        let key = run_tool(&scanner.namespace, &script);
        scanner.write_file(
            testbed,
            &format!("set-key scanner --wireguard-key {}", key.trim()),
            "second",
        );
        scanner.connect("server");
        assert_eq!(fixture.get_change(&change)["state"], "enforced");
        scanner.load_keys("second");
        wait_until(|| fixture.get_change(&change), |it| it["state"] == "complete");
        assert_eq!(testbed.cluster.get_node("scanner")["device"]["wireguard"]["key"], key.trim());
    });
    let thief = StockClient::new(site.add_host("192.168.1.51"));
    std::fs::copy(scanner.get_path("first"), thief.get_path("first")).unwrap();
    thief.load_file("first");
    assert!(!thief.can_connect(get_echo_address(testbed, "server")));
    exchange_echo(&stream).unwrap();
}

#[test]
#[ignore = "needs root, iproute2, nftables, wireguard-go, wg-quick and dig"]
fn a_deadline_cuts_off_a_client_until_it_has_a_new_file_and_a_restarted_gateway_reconnects_it() {
    let mut fixture = Fixture::start();
    let Fixture { scanner, testbed, server, .. } = &fixture;
    let addresses = ["scanner", "server"].map(|name| get_echo_address(testbed, name));
    scanner.connect("server");
    let rotation = ["key", "rotate", "--node", "scanner", "--deadline", "2s"];
    testbed.cluster.submit_change(&rotation, "complete");
    let node = testbed.cluster.get_node("scanner");
    assert_eq!(
        (&node["state"], &node["device"]["wireguard"]["is_key_retired"]),
        (&"cut_off".into(), &true.into())
    );
    scanner.load_file("first");
    assert!(!scanner.can_connect(addresses[1]));
    scanner.write_file(testbed, "set-key scanner", "second");
    assert_eq!(testbed.cluster.get_node("scanner")["state"], "cut_off");
    scanner.load_file("second");
    scanner.connect("server");
    wait_for_new_connections(&server.namespace, &addresses[..1]);

    // The client is idle, so only a handshake of the gateway restores its session.
    let link = fixture.gateway.get_status()["gateway"]["devices"][0]["link"].clone();
    let endpoint = link.as_str().unwrap().strip_prefix("WireGuard from ").unwrap();
    let path = testbed.cluster.get_path("hub").join("devices/client-endpoints.json");
    wait_until(|| std::fs::read_to_string(&path).unwrap_or_default(), |it| it.contains(endpoint));
    fixture.gateway.kill();
    fixture.hub.run(|| fixture.gateway.restart());
    wait_for_new_connections(&fixture.server.namespace, &addresses[..1]);
}

#[test]
#[ignore = "needs root, iproute2, nftables, wireguard-go, wg-quick and dig"]
fn a_client_fails_over_between_two_gateways_within_two_seconds() {
    let mut testbed = Testbed::start();
    let server = start_server(&mut testbed);
    let site = Site::create("north", 101);
    let scanner = StockClient::new(site.add_host("192.168.1.50"));
    scanner.write_file(&testbed, "add scanner --tag printer --via tag:north-gateway", "file");
    let mut gateways = site.add_gateway_pair(&testbed, "scanner");
    scanner.write_file(&testbed, "config scanner", "file");
    scanner.load_file("file");
    // The connections use aliases, which the next gateway has to derive again.
    testbed.cluster.run_ok(&["settings", "set", "drain=1s"]);
    scanner.connect("server");
    testbed.cluster.submit_change(&["renumber", "10.20.0.0/16"], "complete");
    let (outbound, inbound) =
        ((scanner.resolve_name("server"), 7).into(), get_echo_address(&testbed, "scanner"));
    for active in [0, 1] {
        let streams =
            [scanner.connect("server"), wait_for_echo(&server.namespace, &inbound.to_string())];
        gateways[1 - active].wait_for_role("standby");
        let started_at = Instant::now();
        gateways[active].power_off();
        wait_for_new_connections(&server.namespace, &[inbound]);
        wait_for_new_connections(&scanner.namespace, &[outbound]);
        println!("failover: {:.1?}", started_at.elapsed());
        assert!(started_at.elapsed() < MAX_GAP, "elapsed={:?}", started_at.elapsed());
        streams.iter().for_each(|stream| exchange_echo(stream).unwrap());
        // The apps for phones do not follow a peer to another address.
        let endpoints =
            run_tool(&scanner.namespace, &format!("wg show {} endpoints", scanner.interface));
        assert!(endpoints.contains(&format!("{ROUTER_ADDRESS}:51820")), "endpoints={endpoints}");
        // After a restart, only the stored endpoint lets the new gateway reach an idle client.
        let name = ["second", "first"][active];
        let path = testbed.cluster.get_path(name).join("devices/client-endpoints.json");
        wait_until(
            || std::fs::read_to_string(&path).unwrap_or_default(),
            |it| it.contains("192.168.1.50"),
        );
        gateways[active].power_on();
    }
}

#[test]
#[ignore = "needs root, iproute2, nftables, wireguard-go, wg-quick and dig"]
fn a_retired_key_stays_invalid_after_a_takeover_without_a_controller_and_a_restart() {
    let mut testbed = Testbed::start();
    let server = start_server(&mut testbed);
    testbed.cluster.apply_policy(&build_policy(&["*"]), "complete");
    let site = Site::create("north", 101);
    let [scanner, idle, thief] =
        [50, 51, 52].map(|host| StockClient::new(site.add_host(&format!("192.168.1.{host}"))));
    let clients = [(&scanner, "scanner"), (&idle, "idle")];
    for (client, name) in clients {
        client.write_file(
            &testbed,
            &format!("add {name} --tag printer --via tag:north-gateway"),
            "first",
        );
    }
    let [mut first, mut second] = site.add_gateway_pair(&testbed, "scanner");
    scanner.write_file(&testbed, "config scanner", "first");
    scanner.write_file(&testbed, "set-key scanner", "second");
    idle.write_file(&testbed, "config idle", "first");
    for (client, _) in clients {
        client.load_file("first");
        client.connect("server");
    }
    run_tool(
        &idle.namespace,
        &format!("wg set {0} peer $(wg show {0} peers) persistent-keepalive off", idle.interface),
    );
    let addresses = ["server", "idle"].map(|name| get_echo_address(&testbed, name));
    block_controller(101);
    second.wait_for_role("standby_with_copies");
    scanner.load_file("second");
    // The gateway fails as soon as the new key has carried a packet.
    exchange_datagram(&connect_udp(&scanner.namespace, addresses[0]));
    first.agent.kill();
    scanner.run_wg_quick("down");
    first.namespace.run(|| run_script("ip link set eth0 down"));
    second.wait_for_role("active_without_controller");
    wait_for_new_connections(&server.namespace, &addresses[1..]);
    std::fs::copy(scanner.get_path("first"), thief.get_path("first")).unwrap();
    thief.load_file("first");
    assert!(!thief.can_connect(addresses[0]));

    // No controller has heard of the new key's handshake, so only the gateway's files have it.
    let path = testbed.cluster.get_path("second").join("devices/client-endpoints.json");
    wait_until(
        || std::fs::read_to_string(&path).unwrap_or_default(),
        |it| it.contains("192.168.1.51"),
    );
    second.power_off();
    unblock_controller();
    second.power_on();
    wait_for_new_connections(&server.namespace, &addresses[1..]);
    thief.load_file("first");
    assert!(!thief.can_connect(addresses[0]));
    wait_until(
        || testbed.cluster.get_node("scanner"),
        |it| it["device"]["wireguard"]["new_key"].is_null(),
    );
}

#[test]
#[ignore = "needs root, iproute2, nftables, wireguard-go, wg-quick and dig"]
fn a_key_that_a_standby_has_retired_stays_invalid_when_the_other_gateway_resumes() {
    let mut testbed = Testbed::start();
    let _server = start_server(&mut testbed);
    testbed.cluster.apply_policy(&build_policy(&["*"]), "complete");
    let site = Site::create("north", 101);
    let scanner = StockClient::new(site.add_host("192.168.1.50"));
    scanner.write_file(&testbed, "add scanner --tag printer --via tag:north-gateway", "first");
    let [mut first, mut second] = site.add_gateway_pair(&testbed, "scanner");
    scanner.write_file(&testbed, "config scanner", "first");
    scanner.write_file(&testbed, "set-key scanner", "second");
    scanner.load_file("first");
    scanner.connect("server");
    block_controller(101);
    second.wait_for_role("standby_with_copies");
    first.power_off();
    second.wait_for_role("active_without_controller");
    scanner.load_file("second");
    scanner.connect("server");
    second.power_off();
    scanner.run_wg_quick("down");

    unblock_controller();
    first.power_on();
    let wait_for_standby = |is_silent: bool| {
        first.wait_for_role("active");
        first
            .agent
            .wait_for_status(|it| it["gateway"]["groups"][0]["has_silent_standby"] == is_silent);
    };
    wait_for_standby(true);
    assert_eq!(first.agent.run_check("gateway")["verdict"], "warning");
    second.power_on();
    wait_for_standby(false);
    wait_until(
        || testbed.cluster.get_node("scanner"),
        |it| it["device"]["wireguard"]["new_key"].is_null(),
    );
    scanner.load_file("first");
    assert!(!scanner.can_connect(get_echo_address(&testbed, "server")));
    scanner.load_file("second");
    scanner.connect("server");

    // The revoked standby knows the gateway key of that file.
    let id = testbed.cluster.submit_change(&["node", "revoke", "second"], "enforced")["id"].clone();
    let get_change = || testbed.run_json(&format!("change show {id}"));
    let is_explained = |it: &Value| {
        let commands = ["ceview node set-key scanner", "ceview node confirm-down second"];
        it["state"] == "enforced" && commands.iter().all(|text| it.to_string().contains(text))
    };
    wait_until(get_change, is_explained);
    scanner.write_file(&testbed, "set-key scanner", "third");
    scanner.load_file("third");
    scanner.connect("server");
    wait_until(get_change, |it| it["state"] == "complete");
}

#[test]
#[ignore = "needs root, iproute2, nftables, wireguard-go and wg-quick"]
fn trace_reaches_a_client_through_its_gateway() {
    let Fixture { scanner, testbed, .. } = &Fixture::start();
    let cluster = &testbed.cluster;
    expect_trace(cluster, "server scanner 7 --peer", "reachable", "reaches");
    expect_trace(cluster, "scanner server 7 --peer", "reachable", "reaches");
    expect_trace(cluster, "server scanner 8", "blocked port_closed", "closed on scanner");
    expect_check(cluster, "scanner", "device", "ok");

    scanner.write_file(testbed, "add absent --tag printer --via tag:hub", "second");
    let expected_text = "client absent is not connected to gateway hub";
    expect_trace(cluster, "server absent 7", "blocked device_silent", expected_text);
}

#[test]
#[ignore = "needs root, iproute2, nftables, wireguard-go, wg-quick and dig"]
fn a_restore_keeps_the_key_that_a_client_has_replaced_since_the_backup() {
    let mut fixture = Fixture::start();
    let Fixture { scanner, gateway, hub, testbed, .. } = &mut fixture;
    let get_key = |testbed: &Testbed| {
        testbed.cluster.get_node("scanner")["device"]["wireguard"]["key"].clone()
    };
    scanner.connect("server");
    testbed.take_backup();
    let first_key = get_key(testbed);
    scanner.write_file(testbed, "set-key scanner", "second");
    scanner.load_file("second");
    scanner.connect("server");
    let second_key = wait_until(|| get_key(testbed), |key| *key != first_key);
    // Only the disk has the new key then.
    crate::support::send_signal(gateway.get_pid(), rustix::process::Signal::TERM);
    gateway.wait_for_exit();

    testbed.restore_backup();
    hub.run(|| gateway.restart());

    wait_until(|| get_key(testbed), |key| *key == second_key);
    scanner.load_file("second");
    scanner.connect("server");
    scanner.load_file("first");
    assert!(!scanner.can_connect(get_echo_address(testbed, "server")));
}

#[test]
#[ignore = "needs root, iproute2, nftables, wireguard-go, wg-quick and dig"]
fn the_next_file_keeps_the_connections_to_a_retired_address_and_to_an_alias() {
    let Fixture { scanner, testbed, .. } = &Fixture::start();
    testbed.cluster.run_ok(&["settings", "set", "drain=1s"]);
    let retired = scanner.connect("server");
    testbed.cluster.submit_change(&["renumber", "10.20.0.0/16"], "complete");
    let aliased = scanner.connect("server");
    scanner.write_file(testbed, "set-key scanner", "second");
    scanner.load_file("second");
    let address = get_echo_address(testbed, "server");
    wait_for_echo(&scanner.namespace, &address.to_string());
    [retired, aliased].iter().for_each(|stream| exchange_echo(stream).unwrap());
}

#[test]
#[ignore = "needs root, iproute2, nftables, wireguard-go, wg-quick and dig"]
fn a_restarted_gateway_knows_the_alias_of_an_address_that_no_peer_has_any_more() {
    let mut fixture = Fixture::start();
    let Fixture { scanner, testbed, .. } = &fixture;
    testbed.cluster.run_ok(&["settings", "set", "drain=1s"]);
    testbed.cluster.submit_change(&["renumber", "10.20.0.0/16"], "complete");
    let stream = scanner.connect("server");
    testbed.cluster.submit_change(&["renumber", "10.30.0.0/16"], "complete");
    let (path, alias) = ("hub/devices/client-aliases.json", stream.peer_addr().unwrap().ip());
    let read_record =
        || std::fs::read_to_string(testbed.cluster.get_path(path)).unwrap_or_default();
    wait_until(read_record, |record| record.contains(&format!("\"{alias}\"")));
    fixture.gateway.kill();
    fixture.hub.run(|| fixture.gateway.restart());
    fixture.scanner.connect("server");
    // The gateway answers a segment for an alias that it knows, at least with a reset.
    let result = exchange_echo(&stream).map_err(|error| error.kind());
    assert!(matches!(result, Ok(()) | Err(ErrorKind::ConnectionReset)), "result={result:?}");
}

#[test]
#[ignore = "needs root, iproute2, nftables, wireguard-go, wg-quick and dig"]
#[should_panic(expected = "the retired key is current again")]
fn a_restore_keeps_a_replaced_key_retired_if_the_gateway_has_lost_its_record() {
    let mut fixture = Fixture::start();
    let Fixture { scanner, gateway, hub, testbed, .. } = &mut fixture;
    let get_key = |testbed: &Testbed| {
        testbed.cluster.get_node("scanner")["device"]["wireguard"]["key"].clone()
    };
    scanner.connect("server");
    testbed.take_backup();
    let first_key = get_key(testbed);
    scanner.write_file(testbed, "set-key scanner", "second");
    scanner.load_file("second");
    scanner.connect("server");
    wait_until(|| get_key(testbed), |key| *key != first_key);
    gateway.kill();
    std::fs::remove_dir_all(gateway.data_directory.join("devices")).unwrap();

    testbed.restore_backup();
    hub.run(|| gateway.restart());

    scanner.load_file("first");
    scanner.connect("server");
    assert_ne!(get_key(testbed), first_key, "the retired key is current again");
}
