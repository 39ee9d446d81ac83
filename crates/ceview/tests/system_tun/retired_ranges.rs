//! A retired range stays unreachable, and attempts are reported, until it is released.

use std::io::ErrorKind;
use std::net::TcpStream;
use std::time::Duration;

use serde_json::json;

use crate::nat_support::run_script;
use crate::support::wait_until;
use crate::{is_leaked, start_pair, wait_for_echo};

#[test]
#[ignore = "needs root and iproute2"]
fn a_retired_range_is_unreachable_until_it_is_released() {
    let (mut testbed, mut client, mut server) = start_pair();
    wait_for_echo(&client.namespace, "10.10.0.2:7");
    testbed.run_json("renumber 100.64.0.0/10 --wait complete");
    let newcomer = testbed.add_host("newcomer", "node");
    assert!(!is_leaked(&newcomer, "10.10.9.9"));
    client.agent.kill();
    client.namespace.run(|| testbed.cluster.run_ok(&["remove-tun"]));
    client.namespace.run(|| client.agent.restart());
    client.agent.wait_until_forwarding();
    assert!(!is_leaked(&client, "10.10.0.2"));

    let ranges = wait_until(|| testbed.run_json("range list"), |it| it[0]["node_count"] == 2);
    let attempt = &ranges[0]["attempts"][0];
    assert_eq!((&attempt["node"], &attempt["address"]), (&json!("client"), &json!("10.10.0.2")));
    wait_until(|| client.agent.read_log(), |log| log.contains("address retired"));

    server.agent.kill();
    testbed.run_json("range release 10.10.0.0/16");
    server.namespace.run(|| server.agent.restart());
    for host in [&client, &server, &newcomer] {
        wait_until(|| is_leaked(host, "10.10.9.9"), |&is_leaked| is_leaked);
        assert!(!is_leaked(host, "100.64.9.9"));
    }
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_connection_to_a_retired_range_is_refused_without_a_controller() {
    let (testbed, client, _server) = start_pair();
    testbed.run_json("renumber 100.64.0.0/10 --wait complete");
    wait_for_echo(&client.namespace, "100.64.0.2:7");
    client.run_script(
        "nft 'add table ip host; add chain ip host output { type filter hook output priority 0; }
              add rule ip host output oifname eth0 meta l4proto tcp drop'",
    );
    // No peer had this address, so the node knows only that its range is retired.
    let (address, timeout) = ("10.10.9.9:7".parse().unwrap(), Duration::from_secs(5));
    let result = client.namespace.run(|| TcpStream::connect_timeout(&address, timeout));
    assert_ne!(result.unwrap_err().kind(), ErrorKind::TimedOut);
}

#[test]
#[ignore = "needs root and iproute2"]
fn first_packet_reaches_the_new_owner_of_an_address_in_the_range() {
    let (mut testbed, client, _server) = start_pair();
    wait_for_echo(&client.namespace, "10.10.0.2:7").shutdown(std::net::Shutdown::Both).unwrap();
    testbed.cluster.apply_policy(crate::support::ALLOW_ALL, "complete");
    let successor = testbed.add_host("successor", "node");
    crate::serve_echo(&successor.namespace);
    testbed.run_json("renumber --node server=10.10.9.1 --wait complete");
    testbed.run_json("renumber --node server=10.10.9.2 --wait complete");
    testbed.run_json("renumber --node successor=10.10.9.1 --wait complete");
    let connect = |address: &str| {
        let (address, timeout) = (address.parse().unwrap(), Duration::from_secs(5));
        client.namespace.run(|| TcpStream::connect_timeout(&address, timeout))
    };
    crate::exchange_echo(&connect("10.10.9.1:7").unwrap()).unwrap();
    assert_ne!(connect("10.10.0.2:7").unwrap_err().kind(), ErrorKind::TimedOut);
}

#[test]
#[ignore = "needs root and iproute2"]
fn a_connection_to_the_former_address_of_a_peer_is_refused_without_a_controller() {
    let (testbed, client, _server) = start_pair();
    wait_for_echo(&client.namespace, "10.10.0.2:7");
    testbed.run_json("renumber --node server=10.10.9.1 --wait complete");
    run_script("ip link set port1 down");
    let (address, timeout) = ("10.10.0.2:7".parse().unwrap(), Duration::from_secs(20));
    let result = client.namespace.run(|| TcpStream::connect_timeout(&address, timeout));
    assert_eq!(result.unwrap_err().kind(), ErrorKind::ConnectionRefused);
}

#[test]
#[ignore = "needs root and iproute2"]
fn a_node_that_missed_the_retirement_and_the_release_follows_both() {
    let (testbed, mut client, _server) = start_pair();
    client.agent.kill();
    testbed.run_json("node confirm-down client");
    testbed.run_json("renumber 100.64.0.0/10 --wait complete");
    testbed.run_json("range release 10.10.0.0/16");
    client.namespace.run(|| client.agent.restart());
    wait_for_echo(&client.namespace, "100.64.0.2:7");
    wait_until(|| is_leaked(&client, "10.10.9.9"), |&is_leaked| is_leaked);
}

#[test]
#[ignore = "needs root and iproute2"]
fn an_old_disk_does_not_release_a_range_that_it_lacks() {
    let (testbed, mut client, _server) = start_pair();
    let path = client.agent.data_directory.join("nodes.redb");
    client.agent.kill();
    let old_database = std::fs::read(&path).unwrap();
    client.namespace.run(|| client.agent.restart());
    testbed.run_json("renumber 100.64.0.0/24 --wait complete");
    testbed.run_json("renumber 100.65.0.0/24 --wait complete");
    client.agent.kill();
    std::fs::write(&path, old_database).unwrap();
    client.run_script("ip rule add priority 1 ipproto tcp blackhole");
    client.namespace.run(|| client.agent.restart());
    wait_until(|| client.run_script("ip address"), |addresses| !addresses.contains("100.65.0.1"));
    let list_leaks = || ["100.64.0.2", "100.65.0.2"].map(|address| is_leaked(&client, address));
    assert_eq!(list_leaks(), [false, false]);

    testbed.run_json("range release 100.64.0.0/24");
    client.run_script("ip rule delete priority 1");
    wait_until(list_leaks, |&leaks| leaks == [true, false]);
}
