//! The kernel interface follows the mesh and fails closed (R24, R27).

mod app_support;
mod nat_support;
mod support;
mod tun_support;

use std::io::ErrorKind;
use std::net::{Ipv4Addr, TcpListener, TcpStream, UdpSocket};

use app_support::{IO_TIMEOUT, connect_tcp};
use nat_support::{PUBLIC_IP, run_script};
use support::{exchange_echo, wait_until};
use tun_support::{Host, Testbed};

/// Starts a client at 10.10.0.1 and an echo server at 10.10.0.2.
fn start_pair() -> (Testbed, Host, Host) {
    let mut testbed = Testbed::start();
    let [client, server] = ["client", "server"].map(|name| testbed.add_host(name, "node"));
    let listener = server.namespace.run(|| TcpListener::bind("0.0.0.0:7")).unwrap();
    std::thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            std::thread::spawn(move || std::io::copy(&mut &stream, &mut &stream));
        }
    });
    (testbed, client, server)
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
    let read_state =
        |host: &Host| host.run_script("ip -4 route show table all; ip rule; nft list ruleset");
    let expected = read_state(&client);
    for damage in [
        "ip link set ceview0 down",
        "ip address flush dev ceview0",
        "ip route flush table all dev ceview0 scope link",
        "ip rule delete priority 5100",
        "nft flush ruleset",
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
    assert!(["ceview", "5100", "unreachable"].iter().all(|it| !read_state(&client).contains(it)));
}

#[test]
#[ignore = "needs root and iproute2"]
fn no_overlay_address_enters_by_another_interface() {
    let (_testbed, _client, server) = start_pair();
    let receiver = server.namespace.run(|| UdpSocket::bind("0.0.0.0:514")).unwrap();
    receiver.set_read_timeout(Some(IO_TIMEOUT)).unwrap();
    run_script("ip address add 10.10.0.1/32 dev lo; ip route add 10.10.0.2 via 203.0.2.2");
    // Only the last datagram has no overlay address, and it would arrive last.
    for (source, destination) in
        [("203.0.2.1", "10.10.0.2"), ("10.10.0.1", "203.0.2.2"), ("203.0.2.1", "203.0.2.2")]
    {
        let payload = format!("{source} {destination}");
        UdpSocket::bind((source, 0))
            .unwrap()
            .send_to(payload.as_bytes(), (destination, 514))
            .unwrap();
    }
    let mut buffer = [0; 64];
    let length = receiver.recv(&mut buffer).unwrap();
    assert_eq!(str::from_utf8(&buffer[..length]), Ok("203.0.2.1 203.0.2.2"));
}

#[test]
#[ignore = "needs root and iproute2"]
fn a_range_that_covers_the_underlay_is_named_or_refused_and_strands_no_node() {
    let (testbed, client, server) = start_pair();
    let stream = connect_to_server(&client, &server);
    for (range, expected) in [
        ("198.51.100.0/24", format!("client would get {PUBLIC_IP}, the controller of every node")),
        ("203.0.2.0/24", "client would get 203.0.2.1, the gateway of server".into()),
    ] {
        let refusal = testbed.run_refused(&format!("renumber {range}"));
        assert!(refusal.contains(&expected), "{refusal}");
    }
    for (range, expected_kinds) in [
        ("198.51.0.0/16", &["controller"][..]),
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
    let (testbed, mut client, server) = start_pair();
    let stream = connect_to_server(&client, &server);
    testbed.run_json("renumber 100.64.0.0/10 --wait complete");
    let swap =
        "renumber 10.10.0.0/16 --node client=10.10.0.2 --node server=10.10.0.1 --wait complete";
    let refusal = testbed.run_refused(swap);
    assert!(
        refusal.contains("10.10.0.2, which a flow from client to server tcp:7 uses"),
        "{refusal}"
    );

    // The restarted agent has lost the flow, so it ends the connection at once.
    client.namespace.run(|| client.agent.restart());
    client.agent.wait_until_forwarding();
    assert_eq!(exchange_echo(&stream).unwrap_err().kind(), ErrorKind::ConnectionAborted);
    server.run_script("ss --kill --tcp dst 10.10.0.1");
    let arguments = Vec::from_iter(swap.split(' '));
    wait_until(|| testbed.cluster.run_command(&arguments), |output| output.status.success());
    let stream = connect_to_server(&client, &server);
    assert_eq!(stream.local_addr().unwrap().ip(), Ipv4Addr::new(10, 10, 0, 2));
}
