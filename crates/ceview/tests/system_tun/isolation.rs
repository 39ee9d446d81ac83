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
