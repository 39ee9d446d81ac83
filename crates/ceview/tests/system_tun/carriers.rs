//! An uplink whose carrier uses the mesh's range keeps working, or the node reports the collision.

use std::net::{TcpStream, UdpSocket};

use crate::app_support::{IO_TIMEOUT, MAX_GAP};
use crate::nat_support::{Namespace, PUBLIC_IP, run_script};
use crate::support::{exchange_echo, wait_until};
use crate::tun_support::Host;
use crate::{connect_to_server, is_delivered, is_leaked, serve_echo, start_pair, wait_for_echo};

/// Replaces the address and the default route of the first host, as a modem does. The carrier
/// translates the address, and the route names no device.
pub fn assign_address(client: &Host, address: &str, gateway: &str) {
    run_script(&format!(
        "ip -4 address flush dev port1; ip address add {gateway} peer {address} dev port1
         nft 'add table ip carrier
              add chain ip carrier postrouting {{ type nat hook postrouting priority 100; }}
              add rule ip carrier postrouting iifname port1 masquerade'"
    ));
    client.run_script(&format!(
        "ip -4 address flush dev eth0; ip address add {address} peer {gateway} dev eth0
         ip route add default via {gateway}"
    ));
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_gateway_and_a_dhcp_server_in_the_range_are_reached_by_the_uplink() {
    let (_testbed, client, server) = start_pair();
    let stream = connect_to_server(&client, &server);
    assign_address(&client, "10.10.40.2", "10.10.40.1");
    assert!(client.run_script("ip route show default").contains("dev eth0"));
    exchange_echo(&stream).unwrap();

    run_script("ip address add 10.10.250.1/32 dev lo");
    let dhcp_server = UdpSocket::bind("10.10.250.1:67").unwrap();
    let dhcp_client = client.namespace.run(|| UdpSocket::bind("10.10.40.2:68")).unwrap();
    for (sender, receiver) in [(&dhcp_client, &dhcp_server), (&dhcp_server, &dhcp_client)] {
        receiver.set_read_timeout(Some(IO_TIMEOUT)).unwrap();
        sender.send_to(b"renew", receiver.local_addr().unwrap()).unwrap();
        assert_eq!(receiver.recv(&mut [0; 16]).unwrap(), b"renew".len());
    }
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn an_uplink_with_the_own_overlay_address_carries_only_outbound_connections() {
    let (testbed, client, server) = start_pair();
    let router = Namespace::open_current();
    serve_echo(&router);
    assign_address(&client, "10.10.0.1", "10.10.40.1");
    wait_for_echo(&client.namespace, &format!("{PUBLIC_IP}:7"));
    wait_for_echo(&client.namespace, "10.10.0.2:7");
    testbed.cluster.submit_change(&["key", "rotate", "--all"], "complete");
    connect_to_server(&client, &server);
    let (status, text) = crate::exclusions::run_doctor(&testbed, &client);
    assert!(status == Some(0) && text.contains("an uplink also has address=10.10.0.1"), "{text}");

    client.run_script("ip address add 192.0.2.9/32 dev eth0");
    // A source in the mesh's range would be dropped for every destination.
    run_script(&format!(
        "ip route replace 10.10.0.1 dev port1 scope link src {PUBLIC_IP}
         ip route add 192.0.2.9 via 10.10.0.1 src {PUBLIC_IP}"
    ));
    assert!(!is_delivered(&router, &client.namespace, "10.10.0.1", "192.0.2.9"));
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn an_uplink_with_the_address_of_a_peer_is_reported_until_the_peer_moves() {
    let (testbed, client, server) = start_pair();
    connect_to_server(&client, &server);
    serve_echo(&client.namespace);
    assign_address(&client, "10.10.0.2", "10.10.40.1");
    let get_error = || testbed.cluster.get_node("client")["error"].to_string();
    wait_until(get_error, |error| error.contains("address=10.10.0.2 of node=server"));
    let directory = client.agent.data_directory.to_str().unwrap();
    let doctor = testbed.cluster.run_command(&["doctor", "--data-dir", directory]);
    assert_eq!(doctor.status.code(), Some(1));
    let connect = || TcpStream::connect_timeout(&"10.10.0.2:7".parse().unwrap(), MAX_GAP);
    assert!(client.namespace.run(connect).is_err(), "the client has answered for the server");

    testbed.run_json("renumber --node server=10.10.5.5 --wait complete");
    wait_until(get_error, |error| error == "null");
    wait_for_echo(&client.namespace, "10.10.5.5:7");
}

#[test]
#[ignore = "needs root and iproute2"]
fn a_thousand_exclusions_stay_outside_the_tunnel() {
    let (testbed, client, server) = start_pair();
    let list_subnet = |third| (2..=250).step_by(2).map(move |it| format!("10.10.{third}.{it}"));
    let addresses = Vec::from_iter((142..150).flat_map(list_subnet));
    testbed.run_json(&format!("range exclude {}", addresses.join(" ")));
    wait_until(|| is_leaked(&client, "10.10.149.250"), |&is_leaked| is_leaked);
    assert!(!is_leaked(&client, "10.10.149.249"));
    connect_to_server(&client, &server);
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_host_rule_that_marks_packets_keeps_the_direct_path_to_an_address_in_the_range() {
    for (chain, mark) in [
        ("route hook output", "meta mark or 0x100"),
        ("route hook output", "1"),
        ("filter hook postrouting", "1"),
    ] {
        let (testbed, mut client, server) = start_pair();
        server.run_script(&format!(
            "nft 'add table ip qos; add chain ip qos rules {{ type {chain} priority -150; }}
                  add rule ip qos rules meta l4proto udp meta mark set {mark}'"
        ));
        assign_address(&client, "10.10.40.2", "10.10.40.1");
        run_script("nft delete table ip carrier");
        client.namespace.run(|| client.agent.restart());
        wait_for_echo(&client.namespace, "10.10.0.2:7");
        // Without its relay, only a direct path is left.
        run_script(&format!("ip address delete {PUBLIC_IP}/32 dev lo"));
        wait_for_echo(&client.namespace, "10.10.0.2:7");
        drop((client, server, testbed));
    }
}
