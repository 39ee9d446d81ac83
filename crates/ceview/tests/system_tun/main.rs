//! The kernel interface follows the mesh and fails closed (R24, R27).

mod adoption;
#[path = "../app_support/mod.rs"]
mod app_support;
mod boot;
mod carriers;
mod clients;
mod containers;
mod devices;
mod doctor;
mod exclusions;
mod flow_log;
mod gateway_faults;
mod host_programs;
mod host_routes;
mod http_proxy;
mod interface_limits;
mod isolation;
mod kernel_faults;
mod moved_controllers;
mod named_controllers;
#[path = "../nat_support/mod.rs"]
mod nat_support;
mod outages;
mod reload;
#[path = "../reload_support/mod.rs"]
mod reload_support;
mod restores;
mod retired_ranges;
mod silent_resolvers;
#[path = "../support/mod.rs"]
mod support;
mod switch_holds;
mod systemd;
mod trace;
#[path = "../trace_support/mod.rs"]
mod trace_support;
#[path = "../tun_support/mod.rs"]
mod tun_support;

use std::io::ErrorKind;
use std::net::{Ipv4Addr, TcpListener, TcpStream, UdpSocket};
use std::os::unix::net::UnixDatagram;

use app_support::{IO_TIMEOUT, MAX_GAP, connect_tcp};
use nat_support::{Namespace, PUBLIC_IP, run_script};
use support::{exchange_echo, wait_until};
use tun_support::{Host, Testbed};

/// Starts a client at 10.10.0.1 and an echo server at 10.10.0.2.
fn start_pair() -> (Testbed, Host, Host) {
    let mut testbed = Testbed::start();
    let [client, server] = ["client", "server"].map(|name| testbed.add_host(name, "node"));
    serve_echo(&server.namespace);
    (testbed, client, server)
}

/// Starts an echo server on port 7 of every address.
fn serve_echo(namespace: &Namespace) {
    let listener = namespace.run(|| TcpListener::bind("0.0.0.0:7")).unwrap();
    std::thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            std::thread::spawn(move || std::io::copy(&mut &stream, &mut &stream));
        }
    });
}

/// Returns a connection to the echo server at `address`, once one has carried an echo.
#[track_caller]
fn wait_for_echo(namespace: &Namespace, address: &str) -> TcpStream {
    let connect = || {
        let stream = TcpStream::connect_timeout(&address.parse().unwrap(), MAX_GAP)?;
        exchange_echo(&stream).map(|()| stream)
    };
    wait_until(|| namespace.run(connect), Result::is_ok).unwrap()
}

/// Returns whether `receiver` gets a datagram that `sender` sends to `address`. A second datagram,
/// which is sent to `control_address` and has to arrive, ends the wait.
#[track_caller]
fn is_delivered(
    sender: &Namespace,
    receiver: &Namespace,
    address: &str,
    control_address: &str,
) -> bool {
    let socket = receiver.run(|| UdpSocket::bind("0.0.0.0:0")).unwrap();
    socket.set_read_timeout(Some(IO_TIMEOUT)).unwrap();
    let port = socket.local_addr().unwrap().port();
    sender.run(|| {
        let socket = UdpSocket::bind("0.0.0.0:0").unwrap();
        let _ = socket.send_to(b"probe", (address, port));
        socket.send_to(b"control", (control_address, port)).unwrap();
    });
    socket.recv(&mut [0; 16]).unwrap() == b"probe".len()
}

/// Returns whether a datagram from `host` to `address` reaches the router unencrypted.
#[track_caller]
fn is_leaked(host: &Host, address: &str) -> bool {
    run_script(&format!("ip route replace local {address} dev lo table local"));
    is_delivered(&host.namespace, &Namespace::open_current(), address, PUBLIC_IP)
}

/// Adds 172.17.0.2 behind a bridge of `host`, with masquerading and its echo server on port 8007.
fn add_container(host: &Host) -> Namespace {
    let container = Namespace::create();
    let publication = "fib daddr type local tcp dport 8007 dnat to 172.17.0.2:7";
    host.run_script(&format!(
        "echo 1 > /proc/sys/net/ipv4/ip_forward
         ip link add name docker0 up type bridge
         ip address add 172.17.0.1/16 dev docker0
         ip link add name veth0 up master docker0 type veth peer name eth0 netns {}
         nft 'add table ip docker
              add chain ip docker postrouting {{ type nat hook postrouting priority 100; }}
              add rule ip docker postrouting ip saddr 172.17.0.0/16 oifname != docker0 masquerade
              add chain ip docker prerouting {{ type nat hook prerouting priority -100; }}
              add rule ip docker prerouting {publication}
              add chain ip docker output {{ type nat hook output priority -100; }}
              add rule ip docker output {publication}'",
        container.get_path()
    ));
    let script = "ip address add 172.17.0.2/16 dev eth0; ip link set eth0 up; ip route add default via 172.17.0.1";
    container.run(|| run_script(script));
    serve_echo(&container);
    container
}

fn connect_to_server(client: &Host, server: &Host) -> TcpStream {
    let stream = client.namespace.run(|| connect_tcp((server.get_address(), 7)));
    exchange_echo(&stream).unwrap();
    stream
}

fn get_route(host: &Host, address: &str) -> String {
    host.run_script(&format!("ip route get {address} 2>&1 || true"))
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn the_agent_repairs_its_configuration_and_leaves_it_closed() {
    let (testbed, mut client, server) = start_pair();
    let stream = connect_to_server(&client, &server);
    let read_state = |host: &Host| {
        host.run_script("ip -4 route show table all; ip rule; nft list ruleset; tc filter show dev eth0 ingress")
    };
    let expected = read_state(&client);
    for damage in [
        "ip link set ceview0 down",
        "ip address flush dev ceview0",
        "ip route flush table all dev ceview0 scope link",
        "ip route flush table all dev ceview0",
        "ip rule delete priority 5100",
        "ip rule delete priority 5099",
        "nft flush ruleset",
        "nft flush chain ip ceview-ceview0 to_node",
        "nft flush set ip ceview-ceview0 mesh",
        "nft insert rule ip ceview-ceview0 from_mesh accept",
        "nft 'add table ip ceview-ceview0 { flags dormant; }'",
        "tc qdisc delete dev eth0 clsact",
    ] {
        client.run_script(damage);
        wait_until(|| read_state(&client), |state| *state == expected);
        exchange_echo(&stream).unwrap();
    }

    client.agent.kill();
    assert!(get_route(&client, "10.10.9.9").contains("ceview0"));
    client.run_script("ip link set ceview0 down");
    assert!(get_route(&client, "10.10.9.9").contains("No route to host"));
    client.namespace.run(|| client.agent.restart());
    exchange_echo(&stream).unwrap();

    client.run_script("ip link delete ceview0");
    assert_eq!(client.agent.wait_for_exit().code(), Some(1));
    assert!(get_route(&client, "10.10.9.9").contains("No route to host"));
    client.namespace.run(|| testbed.cluster.run_ok(&["remove-tun"]));
    assert!(get_route(&client, "10.10.9.9").contains("eth0"));
    assert!(
        ["ceview", "5099", "5100", "unreachable"]
            .iter()
            .all(|it| !read_state(&client).contains(it))
    );
}

#[test]
#[ignore = "needs root and iproute2"]
fn a_range_that_covers_the_underlay_is_named_or_refused_and_strands_no_node() {
    let (testbed, client, server) = start_pair();
    let stream = connect_to_server(&client, &server);
    for (range, expected) in [
        ("203.0.2.0/24", "client would get 203.0.2.1, the gateway of server"),
        ("203.0.0.0/16", "client would lose its subnet 203.0.1.0/24"),
    ] {
        let refusal = testbed.run_refused(&format!("renumber {range}"));
        assert!(refusal.contains(expected), "{refusal}");
    }
    testbed.run_json("range exclude 203.0.1.0/24 203.0.2.0/24");
    for (range, expected_kinds) in [
        ("198.51.100.0/24", &["controller"][..]),
        ("203.0.0.0/16", &["gateway", "gateway", "endpoint", "endpoint", "subnet", "subnet"]),
    ] {
        let preview = testbed.run_json(&format!("renumber {range} --dry-run"));
        let collisions = preview["collisions"].as_array().unwrap();
        assert_eq!(Vec::from_iter(collisions.iter().map(|it| it["kind"].clone())), expected_kinds);
        testbed.run_json(&format!("renumber {range} --wait complete"));
        // A rotation needs both the control connection and new handshakes.
        testbed.cluster.submit_change(&["key", "rotate", "--all"], "complete");
        connect_to_server(&client, &server);
        exchange_echo(&stream).unwrap();
    }
}

#[test]
#[ignore = "needs root and iproute2"]
fn a_held_address_goes_to_another_node_only_after_its_flow_has_ended() {
    let (testbed, client, server) = start_pair();
    let stream = connect_to_server(&client, &server);
    testbed.run_json("renumber 100.64.0.0/10 --wait complete");
    let swap =
        "renumber 10.10.0.0/16 --node client=10.10.0.2 --node server=10.10.0.1 --wait complete";
    let refusal = testbed.run_refused(swap);
    assert!(
        refusal.contains("10.10.0.2, which a flow from client to server tcp:7 uses"),
        "{refusal}"
    );

    server.run_script("ss --kill --tcp dst 10.10.0.1");
    assert_eq!(exchange_echo(&stream).unwrap_err().kind(), ErrorKind::ConnectionReset);
    let arguments = Vec::from_iter(swap.split(' '));
    wait_until(|| testbed.cluster.run_command(&arguments), |output| output.status.success());
    let stream = connect_to_server(&client, &server);
    assert_eq!(stream.local_addr().unwrap().ip(), Ipv4Addr::new(10, 10, 0, 2));
}

#[test]
#[ignore = "needs root and iproute2"]
fn ipv6_and_multicast_from_the_machine_are_not_counted_as_drops() {
    let (_testbed, client, server) = start_pair();
    client.run_script(
        "ip route add 224.0.0.0/4 dev ceview0; ip route add 2001:db8:7::/64 dev ceview0
         ip address add 2001:db8:7::1/128 dev ceview0",
    );
    client.namespace.run(|| {
        UdpSocket::bind("0.0.0.0:0").unwrap().send_to(b"query", "224.0.0.251:5353").unwrap();
        UdpSocket::bind("[::]:0").unwrap().send_to(b"query", "[2001:db8:7::2]:53").unwrap();
    });
    connect_to_server(&client, &server);
    assert_eq!(client.agent.get_status()["drops"].get("malformed_packet"), None);
}

#[test]
#[ignore = "needs root and iproute2"]
fn the_agent_is_ready_once_its_address_can_be_bound() {
    let (testbed, mut client, _server) = start_pair();
    let path = testbed.cluster.get_path("notify.socket");
    let notifications = UnixDatagram::bind(&path).unwrap();
    notifications.set_read_timeout(Some(IO_TIMEOUT / 2)).unwrap();
    // As after a reboot, and without a controller.
    client.agent.kill();
    client.namespace.run(|| testbed.cluster.run_ok(&["remove-tun"]));
    client.run_script("ip route delete default");
    client.agent.set_variable("NOTIFY_SOCKET", &path);
    client.namespace.run(|| {
        client.agent.restart();
        let mut buffer = [0; 64];
        let length = notifications.recv(&mut buffer).unwrap();
        TcpListener::bind("10.10.0.1:80").unwrap();
        assert_eq!(buffer[..length].trim_ascii(), b"READY=1");
    });
}
