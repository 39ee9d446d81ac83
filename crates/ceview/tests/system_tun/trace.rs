//! `ceview trace` and `ceview doctor --node` name faults in kernels, networks and devices.

use std::net::TcpListener;

use crate::devices::{Site, block_controller, start_server, wait_for_gateways};
use crate::nat_support::{Namespace, run_script};
use crate::trace_support::{expect_check, expect_trace};
use crate::tun_support::Testbed;
use crate::{connect_to_server, start_pair};

/// Replaces the test's firewall in `namespace` with `rules` on `hook`.
fn set_firewall(namespace: &Namespace, hook: &str, rules: &str) {
    let script = format!(
        "nft 'add table ip host; delete table ip host
              table ip host {{ chain rules {{ type filter hook {hook} priority 0; {rules}; }}; }}'"
    );
    namespace.run(|| run_script(&script));
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn trace_names_the_firewall_route_or_socket_of_either_machine() {
    let (testbed, client, server) = start_pair();
    let cluster = &testbed.cluster;
    set_firewall(&server.namespace, "input", "tcp dport 7 drop");
    let trace =
        expect_trace(cluster, "client server 7", "blocked destination_firewall", "drops tcp:7");
    assert_eq!(trace["source"]["node"]["peer_count"], 0);
    set_firewall(&server.namespace, "input", "accept");
    connect_to_server(&client, &server);

    let _listener = server.namespace.run(|| TcpListener::bind("127.0.0.1:8")).unwrap();
    let (inbound, outbound) = ("blocked destination_firewall", "blocked source_firewall");
    for (host, hook, rules, service, expected_finding, expected_text) in [
        (&server, "input", "accept", "7", "reachable", "reaches tcp:7 of server directly"),
        (&server, "input", "accept", "8", "blocked port_closed", "listens only on 127.0.0.1"),
        (&server, "input", "accept", "9", "blocked port_closed", "no program listens"),
        (&server, "input", "accept", "udp:9", "blocked port_closed", "no program listens"),
        (&server, "input", "tcp dport 7 drop", "7", inbound, "although a program listens"),
        (&server, "input", "tcp dport 7 reject", "7", inbound, "server rejects tcp:7"),
        (&server, "input", "tcp dport 7 reject with tcp reset", "7", inbound, "server rejects"),
        (&server, "input", "icmp type echo-request drop", "icmp", inbound, "drops icmp"),
        (&client, "output", "tcp dport 7 drop", "7", outbound, "client stops outbound tcp:7"),
        (&client, "input", "tcp sport 7 drop", "7", outbound, "client stops the replies"),
    ] {
        set_firewall(&host.namespace, hook, rules);
        expect_trace(cluster, &format!("client server {service}"), expected_finding, expected_text);
        set_firewall(&host.namespace, hook, "accept");
    }
    assert!(!server.run_script("ss --tcp --numeric state syn-recv").contains(":7"));
    client.run_script("ip rule add priority 10 to 10.10.0.2 table main");
    expect_trace(cluster, "client server 7", "blocked source_route", "does not route 10.10.0.2");
    assert_eq!(expect_check(cluster, "client", "routes", "failed").0, 1);
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn trace_names_a_relayed_path_a_lost_tunnel_and_an_end_without_a_controller() {
    let (testbed, client, server) = start_pair();
    let (cluster, router) = (&testbed.cluster, Namespace::open_current());
    set_firewall(&router, "forward", "drop");
    expect_trace(cluster, "client server 7 --peer", "reachable", "through relay");

    // The control connection outlives this, and no relay gets through over UDP or TLS.
    let rules = "meta l4proto udp drop; tcp flags == syn oifname eth0 drop";
    set_firewall(&server.namespace, "output", rules);
    expect_trace(
        cluster,
        "client server 7",
        "blocked packet_loss",
        "server answered, and the tunnel",
    );
    let (_, finding) = expect_check(cluster, "server", "controllers", "inconclusive");
    assert!(finding.starts_with("0 of 1 answer") && finding.contains("time limit"), "{finding}");
    let _third = testbed.cluster.start_agent("third", &["--listen", "0.0.0.0:0"]);
    expect_trace(cluster, "third server 7 --peer", "blocked no_tunnel", "completed no handshake");

    set_firewall(&server.namespace, "output", "accept");
    set_firewall(&router, "forward", "accept");
    connect_to_server(&client, &server);
    block_controller(2);
    let trace = expect_trace(cluster, "client server 7", "reachable", "reaches");
    assert!(trace["destination"]["report"].is_null() && trace["probe"]["has_arrived"].is_null());
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn trace_reaches_a_lan_device_through_its_gateway() {
    let mut testbed = Testbed::start();
    let (_server, site) = (start_server(&mut testbed), Site::create("north", 101));
    let printer = site.add_printer(&testbed, "printer");
    let _gateway = site.add_gateway(&testbed, "first", "192.168.1.11");
    wait_for_gateways(&testbed, "printer", "first", &[]);
    let cluster = &testbed.cluster;
    expect_trace(cluster, "server printer 7 --peer", "reachable", "reaches");
    expect_trace(cluster, "printer server 7", "reachable", "reaches");
    expect_trace(cluster, "server printer 9100", "blocked port_closed", "closed on printer");
    expect_check(cluster, "printer", "device", "ok");
    expect_check(cluster, "first", "devices", "ok");

    printer.run(|| run_script("ip route delete 10.10.0.0/16; ip route delete default"));
    expect_trace(cluster, "server printer 7", "blocked no_reply", "lacks the route");
    printer.run(|| run_script("ip link set eth0 down"));
    for ends in ["server printer", "printer server"] {
        let expected_text = "gateway first gets no ARP reply from 192.168.1.40";
        expect_trace(cluster, &format!("{ends} 7"), "blocked device_silent", expected_text);
    }
    assert_eq!(expect_check(cluster, "printer", "device", "failed").0, 1);
}
