//! Overlay addresses stay off the LAN, whatever other programs do to the firewall and the routes.

use std::net::UdpSocket;

use crate::app_support::IO_TIMEOUT;
use crate::nat_support::{Namespace, run_script};
use crate::support::wait_until;
use crate::tun_support::Host;
use crate::{add_container, is_delivered, is_leaked, start_pair, wait_for_echo};

fn is_reachable_from_lan(server: &Host, address: &str) -> bool {
    run_script(&format!("ip route replace {address} via 203.0.2.2"));
    is_delivered(&Namespace::open_current(), &server.namespace, address, "203.0.2.2")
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
#[ignore = "needs root, iproute2 and nftables"]
fn either_layer_alone_keeps_the_lan_out_while_the_agent_is_stopped() {
    let (_testbed, _client, mut server) = start_pair();
    server.agent.kill();
    let ruleset = server.run_script("nft list ruleset");
    server.run_script("nft flush ruleset");
    assert!(!is_reachable_from_lan(&server, "10.10.0.2"));
    server.run_script("tc qdisc delete dev eth0 clsact");
    assert!(is_reachable_from_lan(&server, "10.10.0.2"));
    server.run_script(&format!("nft -f - <<'EOF'\n{ruleset}EOF"));
    assert!(!is_reachable_from_lan(&server, "10.10.0.2"));
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn either_layer_alone_stops_clear_text_while_the_agent_is_stopped() {
    let (_testbed, mut client, _server) = start_pair();
    let container = add_container(&client);
    client.agent.kill();
    let ruleset = client.run_script("nft list ruleset");
    client.run_script("nft flush ruleset");
    assert!(!is_leaked(&client, "10.10.0.2"));
    client.run_script("ip rule delete priority 5100");
    assert!(is_leaked(&client, "10.10.0.2"));
    client.run_script(&format!("nft -f - <<'EOF'\n{ruleset}EOF"));
    assert!(!is_leaked(&client, "10.10.0.2"));
    assert!(!is_delivered(&container, &Namespace::open_current(), "10.10.0.2", "203.0.1.1"));
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_ruleset_from_before_a_renumber_can_be_loaded_and_is_replaced() {
    let (testbed, client, server) = start_pair();
    let saved = server.run_script("nft list ruleset");
    testbed.run_json("renumber 100.64.0.0/10 --wait complete");
    let expected =
        wait_until(|| server.run_script("nft list ruleset"), |it| !it.contains("10.10.0.2"));
    server.run_script(&format!("nft -f - <<'EOF'\nflush ruleset\n{saved}EOF"));
    assert!(!is_reachable_from_lan(&server, "100.64.0.2"));
    wait_until(|| server.run_script("nft list ruleset"), |ruleset| *ruleset == expected);
    wait_for_echo(&client.namespace, "100.64.0.2:7");
}

#[test]
#[ignore = "needs root and iproute2"]
fn the_overlay_address_gets_no_arp_reply() {
    let (_testbed, _client, server) = start_pair();
    run_script("ip route add 10.10.0.2 dev port2; ip neighbor flush dev port2");
    // The reply for the overlay address would arrive before the one for the underlay address.
    assert!(!is_delivered(&Namespace::open_current(), &server.namespace, "10.10.0.2", "203.0.2.2"));
    run_script("test -z \"$(ip neighbor show to 10.10.0.2 | grep lladdr)\"");
}

#[test]
#[ignore = "needs root and iproute2"]
fn the_interface_has_an_owner() {
    let (_testbed, mut client, _server) = start_pair();
    client.agent.kill();
    let link = client.run_script("ip -details link show ceview0");
    assert!(link.contains("user root"), "{link}");
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_lan_host_behind_a_masquerading_node_only_answers_peers() {
    let (_testbed, gateway, server) = start_pair();
    let laptop = Namespace::create();
    gateway.run_script(&format!(
        "echo 1 > /proc/sys/net/ipv4/ip_forward
         ip link add name eth1 up type veth peer name eth0 netns {}
         ip address add 192.168.7.1/24 dev eth1
         nft 'add table ip lan
              add chain ip lan postrouting {{ type nat hook postrouting priority 100; }}
              add rule ip lan postrouting masquerade
              add chain ip lan prerouting {{ type nat hook prerouting priority -100; }}
              add rule ip lan prerouting tcp dport 8007 dnat to 192.168.7.2:7'",
        laptop.get_path()
    ));
    let script = "ip address add 192.168.7.2/24 dev eth0; ip link set eth0 up; ip route add default via 192.168.7.1";
    laptop.run(|| run_script(script));
    crate::serve_echo(&laptop);
    wait_for_echo(&server.namespace, "10.10.0.1:8007");

    let receiver = server.namespace.run(|| UdpSocket::bind("10.10.0.2:514")).unwrap();
    receiver.set_read_timeout(Some(IO_TIMEOUT)).unwrap();
    for (namespace, payload) in [(&laptop, "laptop"), (&gateway.namespace, "gateway")] {
        let sender = namespace.run(|| UdpSocket::bind("0.0.0.0:0")).unwrap();
        sender.send_to(payload.as_bytes(), "10.10.0.2:514").unwrap();
    }
    assert_eq!(receiver.recv(&mut [0; 16]).unwrap(), "gateway".len());

    gateway.run_script(
        "nft 'add chain ip lan guests { type filter hook prerouting priority -150; }
              add rule ip lan guests iifname eth1 meta mark set 0x1ce'",
    );
    wait_for_echo(&laptop, "10.10.0.2:7");
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn only_the_agent_sends_outside_the_tunnel_from_the_wireguard_port() {
    let (_testbed, mut client, _server) = start_pair();
    let container = add_container(&client);
    wait_for_echo(&container, "10.10.0.2:7");
    let port = get_wireguard_port(&client);
    run_script("ip route replace local 10.10.0.2 dev lo table local");
    let receiver = UdpSocket::bind("0.0.0.0:514").unwrap();
    receiver.set_read_timeout(Some(IO_TIMEOUT)).unwrap();
    let is_leaked_from = |namespace: &Namespace| {
        let sender = namespace.run(|| UdpSocket::bind(("0.0.0.0", port))).unwrap();
        let _ = sender.send_to(b"probe", "10.10.0.2:514");
        sender.send_to(b"control", "203.0.1.1:514").unwrap();
        receiver.recv(&mut [0; 16]).unwrap() == b"probe".len()
    };
    assert!(!is_leaked_from(&container));
    client.agent.kill();
    let ruleset = client.run_script("nft list ruleset; nft flush ruleset");
    assert!(!is_leaked_from(&client.namespace));
    client.run_script(&format!("ip rule delete priority 5100; nft -f - <<'EOF'\n{ruleset}EOF"));
    assert!(!is_leaked_from(&client.namespace));
}

#[test]
#[ignore = "needs root and iproute2"]
fn a_strict_reverse_path_filter_passes_tunnel_packets_from_an_address_in_the_range() {
    let (_testbed, client, _server) = start_pair();
    client.run_script("echo 1 | tee /proc/sys/net/ipv4/conf/*/rp_filter; nft flush ruleset");
    wait_until(|| client.run_script("ip rule"), |rules| rules.contains("from 203.0.1.2"));
    let port = get_wireguard_port(&client);
    client.run_script(
        "nft 'add table ip count
              add chain ip count input { type filter hook input priority 0; }
              add rule ip count input ip saddr 10.10.9.9 counter'",
    );
    run_script("ip address add 10.10.9.9/32 dev lo");
    let sender = UdpSocket::bind("10.10.9.9:0").unwrap();
    let send_and_count = || {
        sender.send_to(b"handshake", format!("203.0.1.2:{port}")).unwrap();
        client.run_script("nft list table ip count")
    };
    wait_until(send_and_count, |table| !table.contains("packets 0"));
}

fn get_wireguard_port(host: &Host) -> u16 {
    let listen = host.agent.get_status()["listen"].take();
    listen.as_str().unwrap().parse::<std::net::SocketAddr>().unwrap().port()
}

/// Returns whether a stopped node without its nftables rules receives a LAN host's datagram to
/// `destination` that has a peer's address as its source.
fn is_forged_source_accepted(destination: &str) -> bool {
    let (_testbed, _client, mut server) = start_pair();
    wait_for_echo(&server.namespace, "10.10.0.2:7");
    server.agent.kill();
    server.run_script("nft flush ruleset; echo 0 | tee /proc/sys/net/ipv4/conf/*/rp_filter");
    let receiver = server.namespace.run(|| UdpSocket::bind("0.0.0.0:514")).unwrap();
    receiver.set_read_timeout(Some(IO_TIMEOUT)).unwrap();
    run_script("ip address add 10.10.0.1/32 dev lo");
    for source in ["10.10.0.1", "203.0.2.1"] {
        let sender = UdpSocket::bind((source, 0)).unwrap();
        sender.set_broadcast(true).unwrap();
        sender.send_to(b"probe", (destination, 514)).unwrap();
    }
    receiver.recv_from(&mut [0; 16]).unwrap().1.ip().to_string() == "10.10.0.1"
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_forged_source_is_dropped_without_nftables() {
    assert!(!is_forged_source_accepted("203.0.2.2"));
}

/// A known issue: the `tc` filter tests the source only of packets for the machine's own addresses.
#[test]
#[ignore = "needs root, iproute2 and nftables"]
#[should_panic(expected = "the forged source is accepted")]
fn a_broadcast_with_a_forged_source_is_dropped_without_nftables() {
    assert!(!is_forged_source_accepted("203.0.2.255"), "the forged source is accepted");
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn the_ingress_filter_tests_sources_like_the_firewall() {
    let (testbed, _client, mut server) = start_pair();
    testbed.run_json("range exclude 10.10.7.0/24");
    wait_until(|| server.run_script("nft list ruleset"), |it| it.contains("10.10.8.0"));
    wait_until(|| crate::get_route(&server, "10.10.7.1"), |route| route.contains("eth0"));
    let port = get_wireguard_port(&server);
    server.agent.kill();
    server.run_script("nft flush ruleset; echo 0 | tee /proc/sys/net/ipv4/conf/*/rp_filter");
    for (source, source_port, destination_port, expected) in [
        ("10.9.255.255", 0, 514, true),
        ("10.10.0.0", 0, 514, false),
        ("10.10.6.255", 0, 514, false),
        ("10.10.7.0", 0, 514, true),
        ("10.10.7.255", 0, 514, true),
        ("10.10.8.0", 0, 514, false),
        ("10.10.255.255", 0, 514, false),
        ("10.11.0.0", 0, 514, true),
        ("10.10.0.1", 0, port, true),
        ("10.10.0.1", 67, 68, true),
        ("10.10.0.1", 67, 514, false),
    ] {
        run_script(&format!("ip address replace {source}/32 dev lo"));
        let receiver = server.namespace.run(|| UdpSocket::bind(("0.0.0.0", destination_port)));
        let receiver = receiver.unwrap();
        receiver.set_read_timeout(Some(IO_TIMEOUT)).unwrap();
        for sender in [(source, source_port), ("203.0.2.1", 0)] {
            let sender = UdpSocket::bind(sender).unwrap();
            sender.send_to(b"probe", ("203.0.2.2", destination_port)).unwrap();
        }
        let is_accepted = receiver.recv_from(&mut [0; 16]).unwrap().1.ip().to_string() == source;
        assert_eq!(is_accepted, expected, "source={source} destination_port={destination_port}");
    }
}

/// Returns whether a socket of `user_id` that binds the underlay address sends clear text to a peer,
/// on a stopped node with a strict `rp_filter` and without its nftables rules.
fn is_leaked_from_underlay_address(user_id: u32) -> bool {
    let (_testbed, mut client, _server) = start_pair();
    client.run_script("echo 1 | tee /proc/sys/net/ipv4/conf/*/rp_filter; nft flush ruleset");
    wait_until(|| client.run_script("ip rule"), |rules| rules.contains("from 203.0.1.2"));
    client.agent.kill();
    client.run_script("nft flush ruleset");
    run_script("ip route replace local 10.10.0.2 dev lo table local");
    let receiver = UdpSocket::bind("0.0.0.0:514").unwrap();
    receiver.set_read_timeout(Some(IO_TIMEOUT)).unwrap();
    let sender = client.namespace.run(|| UdpSocket::bind("203.0.1.2:0")).unwrap();
    std::os::unix::fs::fchown(&sender, Some(user_id), None).unwrap();
    let _ = sender.send_to(b"probe", "10.10.0.2:514");
    sender.send_to(b"control", "203.0.1.1:514").unwrap();
    receiver.recv(&mut [0; 16]).unwrap() == b"probe".len()
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn an_unprivileged_socket_on_an_underlay_address_sends_no_clear_text_without_nftables() {
    assert!(!is_leaked_from_underlay_address(1));
}

/// A known issue: the route lookup of such a socket equals that of a reverse path.
#[test]
#[ignore = "needs root, iproute2 and nftables"]
#[should_panic(expected = "the datagram left in clear text")]
fn a_root_socket_on_an_underlay_address_sends_no_clear_text_without_nftables() {
    assert!(!is_leaked_from_underlay_address(0), "the datagram left in clear text");
}
