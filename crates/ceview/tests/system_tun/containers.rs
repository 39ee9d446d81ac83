//! The machine's containers and its NAT keep working beside the interface.

use std::net::Ipv4Addr;

use crate::nat_support::{Namespace, run_script};
use crate::support::exchange_echo;
use crate::{add_container, connect_to_server, serve_echo, start_pair, wait_for_echo};

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_container_connects_after_each_renumber_while_its_old_connections_stay_open() {
    let (testbed, client, _server) = start_pair();
    let container = add_container(&client);
    let mut streams = vec![wait_for_echo(&container, "10.10.0.2:7")];
    for arguments in ["100.64.0.0/10", "--node client=100.64.5.1", "--node client=100.64.6.1"] {
        testbed.run_json(&format!("renumber {arguments} --wait complete"));
        streams.push(wait_for_echo(&container, "100.64.0.2:7"));
        streams.iter().for_each(|stream| exchange_echo(stream).unwrap());
    }
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn the_overlay_address_serves_the_host_its_containers_and_its_peers() {
    let (_testbed, client, server) = start_pair();
    let container = add_container(&server);
    wait_for_echo(&server.namespace, "10.10.0.2:8007");
    wait_for_echo(&container, "10.10.0.2:7");
    wait_for_echo(&client.namespace, "10.10.0.2:8007");
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_service_address_in_the_range_is_translated_to_another_network() {
    let (_testbed, client, server) = start_pair();
    serve_echo(&Namespace::open_current());
    run_script("ip address add 192.0.2.7/32 dev lo");
    client.run_script(
        "nft 'add table ip service
              add chain ip service output { type nat hook output priority -100; }
              add rule ip service output ip daddr 10.10.200.10 dnat to 192.0.2.7
              add chain ip service postrouting { type nat hook postrouting priority 100; }
              add rule ip service postrouting ct status dnat masquerade'",
    );
    let stream = wait_for_echo(&client.namespace, "10.10.200.10:7");
    assert_eq!(stream.local_addr().unwrap().ip(), Ipv4Addr::new(10, 10, 0, 1));
    connect_to_server(&client, &server);
}

/// A known issue: the agent can abort only the sockets of its own network namespace.
#[test]
#[ignore = "needs root, iproute2 and nftables"]
#[should_panic(expected = "the container's socket is still open")]
fn a_container_socket_fails_after_a_removal_behind_a_firewall_that_drops_resets() {
    let (testbed, client, _server) = start_pair();
    let container = add_container(&client);
    let stream = wait_for_echo(&container, "10.10.0.2:7");
    client.run_script(
        "nft 'add table ip host; add chain ip host forward { type filter hook forward priority 0; }
              add rule ip host forward iifname ceview0 tcp flags rst drop'",
    );
    testbed.cluster.apply_policy(r#"{"grants": []}"#, "complete");
    stream.set_read_timeout(Some(std::time::Duration::from_secs(10))).unwrap();
    let result = stream.peek(&mut [0]).map_err(|error| error.kind());
    assert!(result != Err(std::io::ErrorKind::WouldBlock), "the container's socket is still open");
}
