//! A running wireguard-go mesh moves to Ceview (R35, `docs/adoption.md`).

use std::io::{ErrorKind, Read, Write};
use std::net::{IpAddr, TcpListener, TcpStream, UdpSocket};
use std::process::Stdio;
use std::time::Duration;

use serde_json::{Value, json};

use crate::app_support::{
    MAX_GAP, assert_streams_survive, connect_tcp, measure_max_gap, run_all_changes,
};
use crate::clients::StockClient;
use crate::devices::{ROUTER_ADDRESS, Site, get_echo_address, run_tool};
use crate::nat_support::Namespace;
use crate::support::{Agent, exchange_echo, wait_until};
use crate::tun_support::{Process, Testbed};
use crate::{serve_echo, wait_for_echo};

const HUB_ENDPOINT: &str = "203.0.1.2:51820";
const DENIED_PORT: u16 = 9;

/// A machine of the old mesh, with echo servers on port 7 and on [`DENIED_PORT`].
struct Machine {
    name: &'static str,
    address: [u8; 4],
    /// The name of wireguard-go's control socket is global, unlike the interface.
    interface: String,
    wireguard: Option<Process>,
    namespace: Namespace,
}

impl Machine {
    fn start(name: &'static str, number: u8, namespace: Namespace) -> Self {
        let interface = format!("wg{:08x}", rand::random::<u32>());
        let mut command = Process::build_command(&format!("wireguard-go --foreground {interface}"));
        command.stdout(Stdio::null()).stderr(Stdio::null());
        let wireguard = Some(Process(namespace.run(|| command.spawn()).unwrap()));
        let machine = Self { name, address: [10, 10, 0, number], interface, wireguard, namespace };
        // `wg` deletes a control socket that is bound and does not listen yet, which ends wireguard-go.
        let path = format!("/var/run/wireguard/{}.sock", machine.interface);
        wait_until(|| std::os::unix::net::UnixStream::connect(&path), Result::is_ok).unwrap();
        machine.run(&format!(
            "wg genkey | wg set $WG listen-port 51820 private-key /dev/stdin &&
             ip address add 10.10.0.{number}/16 dev $WG && ip link set $WG up"
        ));
        serve_echo(&machine.namespace);
        let listener =
            machine.namespace.run(|| TcpListener::bind(("0.0.0.0", DENIED_PORT))).unwrap();
        std::thread::spawn(move || {
            for stream in listener.incoming().flatten() {
                std::thread::spawn(move || std::io::copy(&mut &stream, &mut &stream));
            }
        });
        machine
    }

    /// Runs `script` with the name of the WireGuard interface in `$WG`.
    fn run(&self, script: &str) -> String {
        run_tool(&self.namespace, &format!("WG={}; {script}", self.interface)).trim().into()
    }

    fn add_spoke(&self, spoke: &Self) {
        let [hub_key, spoke_key] = [self, spoke].map(|it| it.run("wg show $WG public-key"));
        self.run(&format!(
            "wg set $WG peer {spoke_key} allowed-ips 10.10.0.{}/32 && echo 1 > /proc/sys/net/ipv4/ip_forward",
            spoke.address[3]
        ));
        spoke.run(&format!(
            "wg set $WG peer {hub_key} allowed-ips 10.10.0.0/16 endpoint {HUB_ENDPOINT} persistent-keepalive 5"
        ));
        wait_for_echo(&spoke.namespace, "10.10.0.1:7");
    }

    fn spawn_agent(&self, testbed: &Testbed, options: &[&str]) -> Agent {
        let token = testbed.cluster.create_token(&format!("{}-gateway", self.name));
        let common = [
            "--listen",
            "0.0.0.0:0",
            "--token",
            &token,
            "--tun",
            "--legacy-interface",
            &self.interface,
        ];
        self.namespace.run(|| testbed.cluster.spawn_agent(self.name, &[&common, options].concat()))
    }

    fn start_agent(&self, testbed: &Testbed, options: &[&str]) -> Agent {
        let agent = self.spawn_agent(testbed, options);
        agent.wait_until_forwarding();
        agent
    }

    fn connect(&self, server: &Self, port: u16) -> TcpStream {
        let stream = self.namespace.run(|| connect_tcp((server.address, port)));
        exchange_echo(&stream).unwrap();
        stream
    }

    fn can_connect(&self, server: &Self, port: u16) -> bool {
        let address = (server.address, port).into();
        self.namespace.run(|| TcpStream::connect_timeout(&address, MAX_GAP)).is_ok()
    }

    /// Returns whether this machine's echoes on `stream` return through the old mesh.
    fn is_on_old_mesh(&self, stream: &TcpStream) -> bool {
        const BYTE_COUNT: u64 = 4 << 20;
        let count_bytes = || self.run("wg show $WG transfer | cut -f 2").parse::<u64>().unwrap();
        let before = count_bytes();
        let (sent, mut received) =
            (Vec::from_iter((0..BYTE_COUNT).map(|it| (it % 251) as u8)), Vec::new());
        std::thread::scope(|scope| {
            scope.spawn(|| (&*stream).write_all(&sent).unwrap());
            stream.take(BYTE_COUNT).read_to_end(&mut received).unwrap();
        });
        assert!(sent == received, "the echo differs");
        count_bytes() - before >= BYTE_COUNT
    }
}

/// A hub with a spoke in each of two sites behind NAT. Ceview has imported them from the hub's dump.
struct OldMesh {
    sites: [Site; 2],
    machines: [Machine; 3],
    testbed: Testbed,
}

fn build_policy(services: &[&str]) -> String {
    json!({"grants": [{"src": ["*"], "dst": ["*"], "ip": services}]}).to_string()
}

fn start_old_mesh() -> OldMesh {
    let mut testbed = Testbed::start();
    testbed.run_json("settings set drain=4s");
    let hub = Machine::start("hub", 1, testbed.add_machine());
    let sites = [Site::create("north", 101), Site::create("south", 102)];
    let north = Machine::start("north", 2, sites[0].add_host("192.168.1.11"));
    let south = Machine::start("south", 3, sites[1].add_host("192.168.1.11"));
    hub.add_spoke(&north);
    hub.add_spoke(&south);

    let path = testbed.cluster.get_path("inventory");
    std::fs::write(&path, hub.run("wg show $WG dump")).unwrap();
    let path = path.to_str().unwrap();
    let csv = (testbed.cluster.run_ok(&["inventory", "convert", "--from=wg-dump", path]))
        .replace("wg-10-10-0-2,10.10.0.2,", "north,10.10.0.2,north-gateway")
        .replace("wg-10-10-0-3,10.10.0.3,", "south,10.10.0.3,south-gateway");
    std::fs::write(path, format!("{}\nhub,10.10.0.1,hub-gateway,\n", csv.trim_end())).unwrap();
    testbed.cluster.run_ok(&["inventory", "import", path]);
    testbed.cluster.apply_policy(&build_policy(&["tcp:7"]), "complete");
    OldMesh { sites, machines: [hub, north, south], testbed }
}

fn get_status(testbed: &Testbed) -> Value {
    testbed.run_json("adopt --dry-run")
}

fn wait_for_reset(stream: &TcpStream) {
    let error = wait_until(|| exchange_echo(stream), Result::is_err).unwrap_err();
    assert!(!matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::TimedOut), "{error}");
}

/// Fails if a datagram reaches [`DENIED_PORT`] during `action`. Each of `pairs` has a sender, a
/// receiver and its address.
fn assert_datagrams_denied(pairs: &[(&Namespace, &Namespace, IpAddr)], action: impl FnOnce()) {
    let bind = |side: &Namespace, port| side.run(|| UdpSocket::bind(("0.0.0.0", port))).unwrap();
    let sockets = Vec::from_iter(pairs.iter().map(|&(sender, receiver, address)| {
        (bind(sender, 0), bind(receiver, DENIED_PORT), (address, DENIED_PORT))
    }));
    let send_all =
        || sockets.iter().for_each(|(client, _, target)| _ = client.send_to(b"forbidden", target));
    measure_max_gap(send_all, action);
    for (_, server, target) in &sockets {
        server.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
        let result = server.recv(&mut [0; 16]).map_err(|it| it.kind());
        assert_eq!(result, Err(ErrorKind::WouldBlock), "target={target:?}");
    }
}

#[test]
#[ignore = "needs root, nftables, wireguard-go and wireguard-tools"]
fn two_sites_move_to_ceview_and_through_all_changes_without_a_gap() {
    let OldMesh { sites, machines: [hub, north, south], testbed } = &mut start_old_mesh();
    let printers = [(&sites[0], "north-printer"), (&sites[1], "south-printer")]
        .map(|(site, name)| site.add_printer(testbed, name));
    let scanners = [(&sites[0], "north"), (&sites[1], "south")].map(|(site, name)| {
        let scanner = StockClient::new(site.add_host("192.168.1.60"));
        let command = format!("add {name}-scanner --tag printer --via tag:{name}-gateway");
        scanner.write_file(testbed, &command, "file");
        (scanner, format!("{name}-scanner"))
    });
    let pairs = [(&*north, &*south), (south, north), (north, hub), (hub, south)];
    let streams = pairs.map(|(client, server)| client.connect(server, 7));
    let (idle, bulk) = (south.connect(north, 7), north.connect(south, 7));
    let denied = north.connect(south, DENIED_PORT);
    let (gateway, mut agents) = (["--gateway", ROUTER_ADDRESS], Vec::new());

    assert_streams_survive(&streams.each_ref(), || {
        agents.push(north.start_agent(testbed, &gateway));
        exchange_echo(&denied).unwrap();
        let status = wait_until(|| get_status(testbed), |it| it["denied_flow_count"] == 1);
        let flow = json!({"source": "north", "destination": "south", "service": "tcp:9"});
        assert_eq!(
            (&status["denied_flows"][0], &status["unenforced_pair_count"]),
            (&flow, &json!(3))
        );
        assert!(testbed.run_refused("renumber 100.64.0.0/10").contains("adoption"));

        let id = testbed.run_json("adopt --staged")["id"].clone();
        let run_step = |verb, options| testbed.run_json(&format!("change {verb} {id} {options}"));
        wait_for_reset(&denied);
        assert_eq!(get_status(testbed)["unenforced_pair_count"], 1);
        assert_datagrams_denied(
            &[(&south.namespace, &north.namespace, north.address.into())],
            || {
                assert!(
                    !south.can_connect(north, DENIED_PORT) && south.can_connect(hub, DENIED_PORT)
                );
                assert!(south.can_connect(north, 7) && north.is_on_old_mesh(&bulk));
                assert!(
                    testbed
                        .run_refused(&format!("change approve-retire {id}"))
                        .contains("south, hub")
                );

                agents.push(hub.start_agent(testbed, &[]));
                assert!(north.is_on_old_mesh(&bulk));
                run_step("advance", "--tag north-gateway");
                agents.push(south.start_agent(testbed, &gateway));
                assert!(north.is_on_old_mesh(&bulk));
                let scanner_streams = [(&scanners[0], "south"), (&scanners[1], "north-scanner")]
                    .map(|((scanner, name), server)| {
                        scanner.write_file(testbed, &format!("config {name}"), "file");
                        scanner.load_file("file");
                        scanner.connect(server)
                    });
                assert_streams_survive(&scanner_streams.each_ref(), || {
                    for (verb, is_expected) in
                        [("advance", false), ("revert", true), ("advance", false)]
                    {
                        run_step(verb, "--tag south-gateway");
                        assert_eq!(north.is_on_old_mesh(&bulk), is_expected, "verb={verb}");
                    }
                    run_step("advance", "--all");
                    run_step("approve-retire", "--wait complete");
                });
            },
        );
    });

    let scanner_streams = [
        scanners[0].0.connect("south"),
        scanners[1].0.connect("north-scanner"),
        wait_for_echo(&printers[1], &get_echo_address(testbed, "north-scanner").to_string()),
    ];
    let printer_streams = [(&south.namespace, "north-printer"), (&printers[0], "south-printer")]
        .map(|(client, name)| wait_for_echo(client, &get_echo_address(testbed, name).to_string()));
    let all_streams =
        Vec::from_iter(streams.iter().chain(&printer_streams).chain(&scanner_streams));
    assert_streams_survive(&all_streams, || {
        for machine in [&mut *hub, &mut *north, &mut *south] {
            machine.wireguard = None;
        }
        let get_address = |name| get_echo_address(testbed, name).ip();
        let denied_pairs = [
            (&south.namespace, &north.namespace, north.address.into()),
            (&scanners[0].0.namespace, &printers[1], get_address("south-printer")),
            (&printers[0], &scanners[1].0.namespace, get_address("south-scanner")),
        ];
        let load_new_keys = || {
            let is_rotating = |it: &Value| it.to_string().contains("key_rotation");
            wait_until(|| testbed.run_json("change list"), is_rotating);
            for (scanner, name) in &scanners {
                scanner.write_file(testbed, &format!("set-key {name}"), "new");
                scanner.load_keys("new");
            }
        };
        assert_datagrams_denied(&denied_pairs, || {
            std::thread::scope(|scope| {
                scope.spawn(load_new_keys);
                run_all_changes(&testbed.cluster, &build_policy(&["tcp:7", "udp:7"]));
            })
        });
    });
    exchange_echo(&idle).unwrap();
    scanners[0].0.connect("south-printer");
}

#[test]
#[ignore = "needs root, nftables, wireguard-go and wireguard-tools"]
fn reloads_keep_the_connections_and_the_observed_flows_of_the_old_mesh() {
    let OldMesh { machines: [_hub, north, south], testbed, .. } = &start_old_mesh();
    let mut agent = north.start_agent(testbed, &[]);
    let installation =
        north.namespace.run(|| crate::reload_support::Installation::create(&mut agent));
    let (streams, denied) =
        ([north.connect(south, 7), south.connect(north, 7)], north.connect(south, DENIED_PORT));
    installation.write_sample(&agent, "interface");
    let reload = || {
        assert_streams_survive(&streams.each_ref(), || _ = agent.reload());
        // The controllers would take a new process without a report for one without the interface.
        assert_eq!(agent.get_status()["drops"]["not_forwarding"], Value::Null);
    };
    reload();
    wait_until(|| get_status(testbed), |it| it["denied_flow_count"] == 1);
    testbed.run_json("adopt --staged");
    wait_for_reset(&denied);
    assert_datagrams_denied(&[(&south.namespace, &north.namespace, north.address.into())], reload);
    assert!(north.is_on_old_mesh(&streams[0]) && !north.can_connect(south, DENIED_PORT));
}

#[test]
#[ignore = "needs root, nftables, wireguard-go and wireguard-tools"]
fn an_abort_and_a_restart_keep_the_old_mesh_and_a_stop_closes_it() {
    let OldMesh { machines: [_hub, north, south], testbed, sites: _sites } = &start_old_mesh();
    let mut agent = north.start_agent(testbed, &[]);
    assert_eq!(agent.run_check("old mesh")["verdict"], "warning");
    let stream = south.connect(north, 7);
    let id = testbed.run_json("adopt")["id"].clone();

    agent.kill();
    assert!(!south.can_connect(north, DENIED_PORT) && !north.can_connect(south, DENIED_PORT));
    north.namespace.run(|| agent.restart());
    exchange_echo(&stream).unwrap();
    assert!(!south.can_connect(north, DENIED_PORT));

    let output = testbed.cluster.run_command(&["change", "abort", &id.to_string()]);
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(
        output.status.success() && !text.contains("saved") && !text.contains("affected"),
        "{text}"
    );
    assert!(south.can_connect(north, DENIED_PORT));
    exchange_echo(&stream).unwrap();

    agent.kill();
    north.namespace.run(|| testbed.cluster.run_ok(&["remove-tun"]));
    exchange_echo(&stream).unwrap();
}

/// Fails if the first start of an agent makes `send` fail for datagrams of `size` bytes with DF.
fn assert_sends_survive_start(size: usize) {
    let OldMesh { machines: [_hub, north, south], testbed, sites: _sites } = &start_old_mesh();
    let _server = south.namespace.run(|| UdpSocket::bind(("0.0.0.0", DENIED_PORT))).unwrap();
    let client = north.namespace.run(|| UdpSocket::bind("0.0.0.0:0")).unwrap();
    let discovery = rustix::net::sockopt::Ipv4PathMtuDiscovery::DO;
    rustix::net::sockopt::set_ip_mtu_discover(&client, discovery).unwrap();
    client.connect((std::net::Ipv4Addr::from(south.address), DENIED_PORT)).unwrap();
    let (mut errors, mut agent) = (Vec::new(), None);
    measure_max_gap(
        || errors.extend(client.send(&vec![0; size]).err().map(|it| it.to_string())),
        || agent = Some(north.start_agent(testbed, &[])),
    );
    errors.dedup();
    assert!(errors.is_empty(), "errors={errors:?}");
}

#[test]
#[ignore = "needs root, nftables, wireguard-go and wireguard-tools"]
fn the_first_start_fails_no_send_of_a_running_program() {
    assert_sends_survive_start(100);
}

/// A known issue: see `journal/adoption.md`.
#[test]
#[ignore = "needs root, nftables, wireguard-go and wireguard-tools"]
#[should_panic(expected = "Message too long")]
fn an_observing_node_keeps_the_mtu_of_the_old_mesh() {
    assert_sends_survive_start(1368);
}

#[test]
#[ignore = "needs root, nftables, wireguard-go and wireguard-tools"]
fn a_filtering_node_without_an_agent_enforces_no_pair() {
    let OldMesh { machines: [_hub, north, _south], testbed, sites: _sites } = &start_old_mesh();
    let mut agent = north.start_agent(testbed, &[]);
    testbed.run_json("adopt --staged");
    wait_until(
        || get_status(testbed),
        |it| it["filtering"]["count"] == 1 && it["unknown_pair_count"] == 0,
    );
    agent.kill();
    let status = wait_until(|| get_status(testbed), |it| it["filtering"]["count"] == 0);
    assert_eq!(
        (&status["unknown"]["names"], &status["unknown_pair_count"]),
        (&json!(["north"]), &json!(2))
    );
}

#[test]
#[ignore = "needs root, nftables, wireguard-go and wireguard-tools"]
fn an_agent_that_cannot_use_its_legacy_interface_leaves_the_old_mesh_alone() {
    let OldMesh { machines: [_hub, north, south], testbed, sites: _sites } = &start_old_mesh();
    north.run("ip address add 10.10.0.77/24 dev $WG && ip address delete 10.10.0.2/16 dev $WG");
    let mut agent = north.spawn_agent(testbed, &[]);
    assert_eq!(agent.wait_for_exit().code(), Some(1));
    assert!(
        agent.read_log().contains("has address=10.10.0.77, and node=north has address=10.10.0.2")
    );
    let options = ["--tun", "--legacy-interface", "eth0"];
    let mut agent = north.namespace.run(|| testbed.cluster.spawn_agent("north", &options));
    assert_eq!(agent.wait_for_exit().code(), Some(1));
    assert!(agent.read_log().contains("eth0 is neither a WireGuard nor a TUN interface"));
    north.run("ip address flush dev $WG && ip address add 10.10.0.2/16 dev $WG");
    assert!(north.can_connect(south, DENIED_PORT));
}

#[test]
#[ignore = "needs root, nftables, wireguard-go and wireguard-tools"]
fn a_restore_returns_no_node_to_a_retired_old_mesh() {
    let OldMesh { mut machines, mut testbed, sites: _sites } = start_old_mesh();
    let mut agents = machines.each_ref().map(|machine| machine.start_agent(&testbed, &[]));
    testbed.take_backup();
    testbed.run_json("adopt --wait complete");
    machines.iter_mut().for_each(|machine| machine.wireguard = None);
    let [_, north, south] = &machines;
    let stream = north.connect(south, 7);

    testbed.restore_backup();

    wait_until(|| testbed.run_json("overview"), |it| it["node_counts"]["live"] == 3);
    // A renumber is refused while the controllers count a node as on the old mesh.
    let renumber = || testbed.cluster.run_command(&["renumber", "100.64.0.0/10", "--dry-run"]);
    wait_until(renumber, |output| output.status.success());
    exchange_echo(&stream).unwrap();
    agents[1].kill();
    north.namespace.run(|| agents[1].restart());
    agents[1].wait_until_forwarding();
    wait_for_echo(&north.namespace, "10.10.0.3:7");
}

#[test]
#[ignore = "needs root, nftables, wireguard-go and wireguard-tools"]
fn a_filtering_node_passes_nothing_at_its_other_addresses() {
    let OldMesh { machines: [hub, north, south], testbed, sites: _sites } = &start_old_mesh();
    let [hub_key, north_key] = [hub, north].map(|it| it.run("wg show $WG public-key"));
    hub.run(&format!(
        "ip address add 10.10.5.5/32 dev $WG && ip address add fd7a::1/64 dev $WG nodad &&
         wg set $WG peer {north_key} allowed-ips 10.10.0.2/32,fd7a::2/128"
    ));
    north.run(&format!(
        "ip address add fd7a::2/64 dev $WG nodad && wg set $WG peer {hub_key} allowed-ips 10.10.0.0/16,fd7a::/64"
    ));
    let [hub_socket, north_socket] =
        [hub, north].map(|it| it.namespace.run(|| UdpSocket::bind(("::", DENIED_PORT))).unwrap());
    north_socket.set_broadcast(true).unwrap();
    let flows = [
        (&north_socket, "10.10.5.5", &hub_socket),
        (&north_socket, "10.10.255.255", &hub_socket),
        (&north_socket, "fd7a::1", &hub_socket),
        (&hub_socket, "fd7a::2", &north_socket),
    ];
    let list_deliveries = |payload: &str| {
        flows.map(|(sender, address, receiver)| {
            let (payload, mut buffer) = (format!("{payload} {address}"), [0; 64]);
            _ = sender.send_to(payload.as_bytes(), (address, DENIED_PORT));
            receiver.set_read_timeout(Some(Duration::from_millis(300))).unwrap();
            std::iter::from_fn(|| receiver.recv(&mut buffer).ok().map(|it| buffer[..it].to_vec()))
                .any(|received| received == payload.as_bytes())
        })
    };
    let _agent = hub.start_agent(testbed, &[]);
    wait_until(|| list_deliveries("observing"), |it| *it == [true; 4]);
    let id = testbed.run_json("adopt --staged")["id"].clone();
    wait_until(|| get_status(testbed), |it| it["filtering"]["count"] == 1);
    assert_eq!(list_deliveries("filtering"), [false; 4]);
    north.connect(south, DENIED_PORT);
    testbed.cluster.run_ok(&["change", "abort", &id.to_string()]);
    wait_until(|| list_deliveries("aborted"), |it| *it == [true; 4]);
}

#[test]
#[ignore = "needs root, iptables, nftables, wireguard-go and wireguard-tools"]
fn the_first_start_needs_a_host_firewall_that_treats_both_interfaces_alike() {
    let OldMesh { machines: [_hub, north, south], testbed, sites: _sites } = &start_old_mesh();
    north.run(
        "nft 'add table inet host; add chain inet host in { type filter hook input priority 0; }'",
    );
    // Each command adds a rule for the interface in `$NAME`.
    let commands = [
        "iptables-nft -A INPUT -i $NAME -p tcp --dport 9 -m comment --comment $NAME -j DROP",
        "iptables-legacy -A INPUT -i $NAME -p tcp --dport 9 -j DROP",
        "nft add rule inet host in iifname $NAME tcp dport '{ 9, 10 }' counter drop",
        "nft add rule inet host in iifname \"{ $NAME, eth9 }\" udp dport 9 reject",
        "nft add rule inet host in iifname . udp dport \"{ $NAME . 11 }\" accept",
        "nft add rule inet host in oifname vmap \"{ $NAME : return }\"",
    ];
    for command in commands {
        north.run(&format!("NAME=$WG; {command}"));
        let mut agent = north.spawn_agent(testbed, &[]);
        assert_eq!(agent.wait_for_exit().code(), Some(1), "command={command}");
        assert!(agent.read_log().contains("and ceview0 differently in "), "command={command}");
        assert!(!south.can_connect(north, DENIED_PORT));
        north.run(&format!("NAME=ceview0; {command}"));
    }
    assert_eq!(get_status(testbed)["unenrolled"]["count"], 3);
    let _agent = north.start_agent(testbed, &[]);
    south.connect(north, 7);
    assert!(!south.can_connect(north, DENIED_PORT));
}

#[test]
#[ignore = "needs root, nftables, wireguard-go and wireguard-tools"]
fn the_first_start_opens_no_port_that_a_device_chain_a_route_lookup_or_a_group_denies() {
    let OldMesh { machines: [_hub, north, south], testbed, sites: _sites } = &start_old_mesh();
    north.run("ip link set $WG group 5");
    let load_table = |family: &str, hook: &str, rule: &str| {
        let chain = format!("chain denial {{ type filter hook {hook} priority 0; {rule}; }}");
        north.run(&format!(
            "nft flush ruleset; echo \"table {family} host {{ {chain}; }}\" | nft -f -"
        ));
    };
    for (family, hook, rule) in [
        ("netdev", "ingress device $WG", "tcp dport 9 drop"),
        ("netdev", "ingress devices = { eth0, $WG }", "tcp dport 9 drop"),
        ("netdev", "egress device $WG", "tcp sport 9 drop"),
        ("inet", "ingress device $WG", "policy drop"),
        ("inet", "input", "fib saddr oifname $WG tcp dport 9 drop"),
        ("ip", "input", "fib saddr . iif oif $WG tcp dport 9 drop"),
        ("inet", "input", "iifgroup 5 tcp dport 9 drop"),
    ] {
        load_table(family, hook, rule);
        let mut agent = north.spawn_agent(testbed, &[]);
        assert_eq!(agent.wait_for_exit().code(), Some(1), "hook={hook} rule={rule}");
        let expected = format!("differently in family={family} table=host chain=denial");
        assert!(agent.read_log().lines().any(|it| it.contains(&expected)), "rule={rule}");
    }
    let rules = "fib saddr . iif oif missing drop; fib saddr oif 0 drop; \
        fib saddr oifname $WG tcp dport 9 drop; fib saddr oifname ceview0 tcp dport 9 drop";
    load_table("inet", "prerouting", rules);
    north.run(
        "nft 'add table netdev uplink
              add chain netdev uplink in { type filter hook ingress device eth0 priority 0; }
              add rule netdev uplink in tcp dport 9 drop'",
    );
    let _agent = north.start_agent(testbed, &[]);
    south.connect(north, 7);
    assert!(!south.can_connect(north, DENIED_PORT));
}

#[test]
#[ignore = "needs root, iproute2, nftables, wireguard-go and wireguard-tools"]
fn the_first_start_opens_no_port_that_a_tc_filter_denies() {
    let OldMesh { machines: [_hub, north, south], testbed, sites: _sites } = &start_old_mesh();
    // The classic BPF program returns `TC_ACT_SHOT`.
    let filter = "pref 7 bpf da bytecode '1,6 0 0 2'";
    north.run(&format!(
        "tc qdisc add dev $WG clsact && tc qdisc add dev $WG root handle 1: htb &&
         tc class add dev $WG parent 1: classid 1:1 htb rate 1gbit &&
         tc filter add dev $WG parent 1: pref 1 protocol ip u32 match ip dport 7 0xffff flowid 1:1 &&
         tc qdisc add dev lo clsact && tc filter add dev lo parent ffff:fff2 protocol arp {filter}"
    ));
    for parent in ["ffff:fff2", "ffff:fff3", "1:0", "1:1"] {
        north.run(&format!("tc filter add dev $WG parent {parent} {filter}"));
        let mut agent = north.spawn_agent(testbed, &[]);
        assert_eq!(agent.wait_for_exit().code(), Some(1), "parent={parent}");
        assert!(agent.read_log().contains(&format!("parent={parent} pref=7 kind=bpf")));
        north.run(&format!("tc filter delete dev $WG parent {parent} pref 7"));
    }
    north.run("tc filter add dev $WG ingress pref 8 u32 match u8 0 0 action mirred egress redirect dev lo");
    let mut agent = north.spawn_agent(testbed, &[]);
    assert_eq!(agent.wait_for_exit().code(), Some(1));
    assert!(agent.read_log().contains("pref=8 kind=u32"));
    north.run("tc filter delete dev $WG ingress pref 8");
    let _agent = north.start_agent(testbed, &[]);
    south.connect(north, 7);
}

#[test]
#[ignore = "needs root, iptables, nftables, wireguard-go and wireguard-tools"]
fn the_first_start_refuses_each_expression_that_can_depend_on_the_interface() {
    let OldMesh { machines: [_hub, north, south], testbed, sites: _sites } = &start_old_mesh();
    north.run("ip link set $WG group 5");
    let assert_refusal = |script: &str, expected: &str| {
        north.run(&format!("nft flush ruleset; iptables-legacy -F; {script}"));
        let mut agent = north.spawn_agent(testbed, &[]);
        assert_eq!(agent.wait_for_exit().code(), Some(1), "script={script}");
        assert!(agent.read_log().contains(expected), "script={script}");
    };
    for (program, chain) in [("iptables-nft", "chain=INPUT"), ("iptables-legacy", "table=filter")] {
        for (extension, expected) in [
            ("-m devgroup --src-group 5", chain),
            ("-m addrtype ! --dst-type LOCAL --limit-iface-in", "can depend on the interface"),
        ] {
            assert_refusal(&format!("{program} -A INPUT {extension} -j DROP"), expected);
        }
    }
    let build_script = |rule: &str| {
        let chain = format!("chain denial {{ type filter hook prerouting priority 0; {rule}; }}");
        format!("echo 'table inet host {{ {chain}; }}' | nft -f -")
    };
    let strong_host = "fib daddr . iif type != { local, broadcast, multicast } drop";
    for rule in [strong_host, r#"iifname { "w*", "eth0" } drop"#, "iifgroup > 4 drop"] {
        assert_refusal(&build_script(rule), "can depend on the interface");
    }
    north.run(&format!(
        "nft flush ruleset; {}
         for program in iptables-nft iptables-legacy; do
             $program -A INPUT -m devgroup --src-group 6 -j DROP
             $program -A INPUT -m devgroup --src-group 5 -p tcp --dport 9 -j REJECT
             $program -A INPUT -m devgroup --src-group 0 -p tcp --dport 9 -j REJECT
             $program -A INPUT -m addrtype --dst-type LOCAL -m conntrack --ctstate NEW -j ACCEPT
         done",
        build_script(&format!("iifname eth0 {strong_host}"))
    ));
    let _agent = north.start_agent(testbed, &[]);
    south.connect(north, 7);
}

#[test]
#[ignore = "needs root, iptables, nftables, wireguard-go and wireguard-tools"]
fn an_agent_that_cannot_list_the_legacy_tables_checks_each_of_them() {
    use rustix::thread::{CapabilitySet, remove_capability_from_bounding_set};
    let OldMesh { machines: [_hub, north, _south], testbed, sites: _sites } = &start_old_mesh();
    north.run(
        "iptables-legacy -t mangle -A INPUT -i $WG -p tcp --dport 9 -j DROP &&
         chmod 0 /proc/net/ip_tables_names",
    );
    let token = testbed.cluster.create_token("north-gateway");
    let options = ["--token", &token, "--tun", "--legacy-interface", &north.interface];
    // Like the user of the packaged unit, the agent cannot open that file.
    let mut agent = north.namespace.run(|| {
        for capability in [CapabilitySet::DAC_OVERRIDE, CapabilitySet::DAC_READ_SEARCH] {
            remove_capability_from_bounding_set(capability).unwrap();
        }
        testbed.cluster.spawn_agent("north", &options)
    });
    assert_eq!(agent.wait_for_exit().code(), Some(1));
    assert!(agent.read_log().contains("differently in iptables-legacy table=mangle"));
}

#[test]
#[ignore = "needs root, nftables, wireguard-go and wireguard-tools"]
fn observing_nodes_reach_and_list_a_network_behind_a_spoke() {
    let OldMesh { machines: [hub, north, south], testbed, sites: _sites } = &start_old_mesh();
    let [hub_key, south_key] = [hub, south].map(|it| it.run("wg show $WG public-key"));
    south.run("ip address add 192.168.7.7/32 dev lo");
    for (machine, key, own) in [(hub, south_key, "10.10.0.3/32"), (north, hub_key, "10.10.0.0/16")]
    {
        machine.run(&format!(
            "wg set $WG peer {key} allowed-ips {own},192.168.7.0/24 && ip route add 192.168.7.0/24 dev $WG"
        ));
    }
    let _agent = hub.start_agent(testbed, &[]);
    wait_for_echo(&north.namespace, "192.168.7.7:7");
    north.run("echo 1 | tee /proc/sys/net/ipv4/conf/*/rp_filter");
    let _agent = north.start_agent(testbed, &[]);
    wait_for_echo(&north.namespace, "192.168.7.7:7");
    let _service = south.namespace.run(|| UdpSocket::bind("0.0.0.0:514")).unwrap();
    north
        .namespace
        .run(|| UdpSocket::bind("0.0.0.0:0")?.send_to(b"log", "192.168.7.7:514"))
        .unwrap();
    let flow = json!({"source": "north", "destination": "192.168.7.7", "service": "udp:514"});
    wait_until(|| get_status(testbed), |it| it["denied_flows"].as_array().unwrap().contains(&flow));
}

#[test]
#[ignore = "needs root, nftables, wireguard-go and wireguard-tools"]
fn an_old_mesh_with_a_small_mtu_keeps_carrying_bulk_data() {
    let OldMesh { machines: [hub, north, _south], testbed, sites: _sites } = &start_old_mesh();
    north.run("ip link set $WG mtu 1200");
    let _agent = north.start_agent(testbed, &[]);
    assert!(north.is_on_old_mesh(&north.connect(hub, 7)));
}

#[test]
#[ignore = "needs root, nftables, wireguard-go and wireguard-tools"]
fn impact_and_usage_include_the_machines_without_an_agent() {
    let OldMesh { machines: [_hub, north, south], testbed, sites: _sites } = &start_old_mesh();
    let _agent = north.start_agent(testbed, &[]);
    testbed.run_json("adopt --staged");
    let _stream = south.connect(north, 7);
    let path = testbed.cluster.get_path("narrow-policy");
    std::fs::write(&path, build_policy(&["tcp:443"])).unwrap();
    let command = format!("policy apply {} --max-ended", path.display());
    assert!(testbed.run_refused(&format!("{command} 0")).contains("would end connections in use"));
    assert!(testbed.run_refused(&format!("{command} 100")).contains("neither end reported"));
    assert_eq!(testbed.run_json("policy usage")["rules"][0]["observed_ms"], 0);
}

#[test]
#[ignore = "needs root, nftables, wireguard-go and wireguard-tools"]
fn an_idle_connection_of_a_container_survives_the_first_start_and_the_filter() {
    let OldMesh { machines: [_hub, north, south], testbed, sites: _sites } = &start_old_mesh();
    let container = Namespace::create();
    north.run(&format!(
        "echo 1 > /proc/sys/net/ipv4/ip_forward && ip link add name docker0 up type bridge &&
         ip address add 172.17.0.1/16 dev docker0 &&
         ip link add name veth0 up master docker0 type veth peer name eth0 netns {} &&
         nft 'add table ip docker; add chain ip docker out {{ type nat hook postrouting priority 100; }}
              add rule ip docker out ip saddr 172.17.0.0/16 oifname != docker0 masquerade'",
        container.get_path()
    ));
    run_tool(
        &container,
        "ip address add 172.17.0.2/16 dev eth0 && ip link set eth0 up && ip route add default via 172.17.0.1",
    );
    let policy =
        json!({"grants": [{"src": ["tag:north-gateway"], "dst": ["*"], "ip": ["tcp:7000"]}]});
    testbed.cluster.apply_policy(&policy.to_string(), "complete");
    let listener = south.namespace.run(|| TcpListener::bind("0.0.0.0:7000")).unwrap();
    let client = container.run(|| connect_tcp((south.address, 7000)));
    let (server, _) = listener.accept().unwrap();
    // The container is silent until it has received something.
    std::thread::spawn(move || std::io::copy(&mut &client, &mut &client));
    let _agent = north.start_agent(testbed, &[]);
    testbed.run_json("adopt --staged");
    exchange_echo(&server).unwrap();
}

#[test]
#[ignore = "needs root, nftables, wireguard-go and wireguard-tools"]
fn the_start_after_a_machine_was_taken_back_checks_its_firewall() {
    take_back_and_restart(Reboot::None);
}

#[test]
#[ignore = "needs root, nftables, wireguard-go and wireguard-tools"]
fn a_machine_that_is_taken_back_after_a_reboot_checks_its_firewall() {
    take_back_and_restart(Reboot::WithCloseRanges);
}

/// A known issue: see `journal/bugs/firewall-check-misses-rules.md`.
#[test]
#[ignore = "needs root, nftables, wireguard-go and wireguard-tools"]
#[should_panic(expected = "the boot record remains")]
fn a_machine_that_is_taken_back_after_a_reboot_without_close_ranges_checks_its_firewall() {
    take_back_and_restart(Reboot::WithoutCloseRanges);
}

/// What happens between the agent's exit and `remove-tun`.
#[derive(PartialEq)]
enum Reboot {
    None,
    WithCloseRanges,
    WithoutCloseRanges,
}

fn take_back_and_restart(reboot: Reboot) {
    let OldMesh { machines: [_hub, north, _south], testbed, sites: _sites } = &start_old_mesh();
    let mut agent = north.start_agent(testbed, &[]);
    testbed.run_json("adopt --staged");
    wait_until(|| get_status(testbed), |it| it["filtering"]["count"] == 1);
    let record_path = agent.data_directory.join("tun-interface");
    wait_until(|| record_path.exists(), |&exists| exists);
    agent.kill();
    if reboot != Reboot::None {
        north.run("ip link delete ceview0");
    }
    if reboot == Reboot::WithCloseRanges {
        // Without the interface, `remove-tun` leaves the kernel and the disk as a reboot does.
        north.namespace.run(|| testbed.cluster.run_ok(&["remove-tun"]));
        assert!(record_path.exists());
        let (program, directory) = (env!("CARGO_BIN_EXE_ceview"), &agent.data_directory);
        north.run(&format!("{program} close-ranges --data-dir {directory:?}"));
    }
    north.namespace.run(|| testbed.cluster.run_ok(&["remove-tun"]));
    assert!(!record_path.exists(), "the boot record remains");
    north.run(
        "nft 'add table inet host; add chain inet host in { type filter hook input priority 0; }' &&
         nft add rule inet host in iifname $WG tcp dport 7 drop",
    );
    north.namespace.run(|| agent.restart());
    assert_eq!(agent.wait_for_exit().code(), Some(1));
    assert!(agent.read_log().contains("and ceview0 differently in "));
}

#[test]
#[ignore = "needs root, nftables, wireguard-go and wireguard-tools"]
#[should_panic(expected = "the bound program gets nothing")]
fn a_program_that_is_bound_to_the_old_interface_survives_the_first_start() {
    let OldMesh { machines: [_hub, north, _south], testbed, sites: _sites } = &start_old_mesh();
    north.run("ping -c 1 -w 30 -I $WG 10.10.0.1");
    let _agent = north.start_agent(testbed, &[]);
    let result = north.run("ping -c 1 -w 2 -I $WG 10.10.0.1 > /dev/null; echo $?");
    assert_eq!(result, "0", "the bound program gets nothing");
}

#[test]
#[ignore = "needs root, nftables, wireguard-go and wireguard-tools"]
#[should_panic(expected = "the stopped agent closes the old mesh")]
fn an_observing_machine_keeps_the_old_mesh_while_its_agent_is_stopped() {
    let OldMesh { machines: [_hub, north, south], testbed, sites: _sites } = &start_old_mesh();
    north.start_agent(testbed, &[]).kill();
    assert!(south.can_connect(north, 7), "the stopped agent closes the old mesh");
}

#[test]
#[ignore = "needs root, nftables, wireguard-go and wireguard-tools"]
#[should_panic(expected = "the LAN host is dropped")]
fn an_observing_machine_keeps_routing_its_lan_into_the_old_mesh() {
    let OldMesh { machines: [_hub, north, _south], testbed, sites } = &start_old_mesh();
    let host = sites[0].add_host("192.168.1.60");
    run_tool(&host, "ip route add 10.10.0.0/16 via 192.168.1.11");
    north.run(
        "echo 1 > /proc/sys/net/ipv4/ip_forward &&
         nft 'add table ip lan; add chain ip lan out { type nat hook postrouting priority 100; }
              add rule ip lan out ip daddr 10.10.0.0/16 masquerade'",
    );
    wait_for_echo(&host, "10.10.0.1:7");
    let _agent = north.start_agent(testbed, &[]);
    let result = host.run(|| TcpStream::connect_timeout(&([10, 10, 0, 1], 7).into(), MAX_GAP));
    assert!(result.is_ok(), "the LAN host is dropped");
}

/// Returns the UDP flows that the dry run lists once it has a later connection from `client` to `server`.
fn list_denied_udp_flows(testbed: &Testbed, client: &Machine, server: &Machine) -> Vec<Value> {
    client.connect(server, DENIED_PORT);
    let status = wait_until(|| get_status(testbed), |it| it.to_string().contains("tcp:9"));
    let flows = status["denied_flows"].as_array().unwrap().iter();
    flows.filter(|it| it.to_string().contains("udp:")).cloned().collect()
}

#[test]
#[ignore = "needs root, nftables, wireguard-go and wireguard-tools"]
#[should_panic(expected = "the dry run omits the flow")]
fn the_dry_run_lists_a_flow_to_a_second_address() {
    let OldMesh { machines: [hub, north, _south], testbed, sites: _sites } = &start_old_mesh();
    hub.run("ip address add 10.10.5.5/32 dev $WG");
    let _agent = hub.start_agent(testbed, &[]);
    north.namespace.run(|| UdpSocket::bind("0.0.0.0:0")?.send_to(b"log", "10.10.5.5:514")).unwrap();
    assert!(!list_denied_udp_flows(testbed, north, hub).is_empty(), "the dry run omits the flow");
}

#[test]
#[ignore = "needs root, nftables, wireguard-go and wireguard-tools"]
#[should_panic(expected = "the server counts as the client")]
fn a_udp_stream_that_is_older_than_the_agent_keeps_its_direction() {
    let OldMesh { machines: [hub, north, _south], testbed, sites: _sites } = &start_old_mesh();
    testbed.cluster.apply_policy(&build_policy(&["tcp:7", "udp:554"]), "complete");
    let [source, subscriber] = [(hub, 554), (north, 5000)]
        .map(|(it, port)| it.namespace.run(|| UdpSocket::bind(("0.0.0.0", port))).unwrap());
    subscriber.send_to(b"subscribe", "10.10.0.1:554").unwrap();
    let _agent = north.start_agent(testbed, &[]);
    source.send_to(b"stream", "10.10.0.2:5000").unwrap();
    let flows = list_denied_udp_flows(testbed, hub, north);
    assert!(flows.is_empty(), "the server counts as the client: flows={flows:?}");
}

#[test]
#[ignore = "needs root, nftables, wireguard-go and wireguard-tools"]
fn a_refused_start_of_the_hub_keeps_its_forwarding() {
    let OldMesh { machines: [hub, north, south], testbed, sites: _sites } = &start_old_mesh();
    hub.start_agent(testbed, &[]).kill();
    north.connect(south, 7);
    for options in [&["--tun"][..], &["--tun", "--legacy-interface=misspelled"]] {
        let mut agent = hub.namespace.run(|| testbed.cluster.spawn_agent("hub", options));
        assert_eq!(agent.wait_for_exit().code(), Some(1), "options={options:?}");
        north.connect(south, 7);
    }
}

#[test]
#[ignore = "needs root, nftables, wireguard-go and wireguard-tools"]
fn a_filtering_hub_forwards_and_receives_nothing_between_a_boot_and_its_agent() {
    let OldMesh { machines: [hub, north, south], testbed, sites: _sites } = &start_old_mesh();
    let mut agent = hub.start_agent(testbed, &[]);
    testbed.run_json("adopt --staged");
    wait_until(|| agent.data_directory.join("tun-interface").exists(), |&exists| exists);
    agent.kill();
    let (program, directory) = (env!("CARGO_BIN_EXE_ceview"), &agent.data_directory);
    hub.run(&format!(
        "ip link delete ceview0 && {program} remove-tun && {program} close-ranges --data-dir {directory:?}"
    ));
    let receiver = hub.namespace.run(|| UdpSocket::bind(("0.0.0.0", DENIED_PORT))).unwrap();
    let sender = north.namespace.run(|| UdpSocket::bind("0.0.0.0:0")).unwrap();
    sender.send_to(b"denied", ("10.10.0.1", DENIED_PORT)).unwrap();
    north.connect(south, 7);
    receiver.set_nonblocking(true).unwrap();
    assert_eq!(receiver.recv(&mut [0; 8]).map_err(|it| it.kind()), Err(ErrorKind::WouldBlock));
    hub.namespace.run(|| agent.restart());
    wait_for_echo(&north.namespace, "10.10.0.1:7");
}
