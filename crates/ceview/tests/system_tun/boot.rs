//! The mesh's ranges are closed from a boot until the agent starts, and its first start ends no session.

use crate::nat_support::{Namespace, run_script};
use crate::support::{exchange_echo, wait_until};
use crate::tun_support::{Host, Testbed};
use crate::{is_leaked, serve_echo, start_pair, wait_for_echo};

/// Leaves the kernel as a reboot does, and then does what the package's unit does.
fn reboot_host(host: &mut Host) {
    host.agent.kill();
    let (program, directory) = (env!("CARGO_BIN_EXE_ceview"), &host.agent.data_directory);
    host.run_script(&format!(
        "{program} remove-tun; {program} close-ranges --data-dir {directory:?}"
    ));
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn only_exclusions_are_reachable_before_the_agent_starts() {
    let (testbed, mut client, server) = start_pair();
    testbed.run_json("range exclude 10.10.7.0/24");
    wait_until(
        || client.run_script("ip route show table all"),
        |it| it.contains("throw 10.10.7.0"),
    );
    testbed.cluster.submit_change(&["renumber", "10.200.0.0/16"], "complete");
    let address = server.get_address();
    reboot_host(&mut client);
    assert!(!is_leaked(&client, "10.10.0.2") && !is_leaked(&client, &address.to_string()));
    assert!(is_leaked(&client, "10.10.7.53"));

    client.namespace.run(|| client.agent.restart());
    let stream = wait_for_echo(&client.namespace, &format!("{address}:7"));
    let (program, directory) = (env!("CARGO_BIN_EXE_ceview"), &client.agent.data_directory);
    client.run_script(&format!("{program} close-ranges --data-dir {directory:?}"));
    exchange_echo(&stream).unwrap();
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_node_that_has_left_tun_closes_no_range() {
    let (testbed, mut client, _server) = start_pair();
    wait_for_echo(&client.namespace, "10.10.0.2:7");
    client.agent.kill();
    client.agent =
        client.namespace.run(|| testbed.cluster.spawn_agent("client", &["--listen", "0.0.0.0:0"]));
    client.agent.wait_until_forwarding();
    reboot_host(&mut client);
    assert!(is_leaked(&client, "10.10.0.2"));
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_refused_start_without_tun_keeps_the_ranges_closed() {
    let (_testbed, mut client, _server) = start_pair();
    wait_for_echo(&client.namespace, "10.10.0.2:7");
    reboot_host(&mut client);
    let (program, directory) = (env!("CARGO_BIN_EXE_ceview"), &client.agent.data_directory);
    client.run_script(&format!(
        "! {program} agent --name client --data-dir {directory:?} --socks5 0.0.0.0:1080"
    ));
    assert!(!is_leaked(&client, "10.10.0.2"));
}

/// A known issue: see `journal/bugs/ranges-open-at-boot.md`.
#[test]
#[ignore = "needs root, iproute2 and nftables"]
#[should_panic(expected = "the ranges stay closed")]
fn a_start_without_tun_opens_the_ranges_that_the_boot_has_closed() {
    let (testbed, mut client, _server) = start_pair();
    wait_for_echo(&client.namespace, "10.10.0.2:7");
    reboot_host(&mut client);
    assert!(!is_leaked(&client, "10.10.0.2"));
    client.agent =
        client.namespace.run(|| testbed.cluster.spawn_agent("client", &["--listen", "0.0.0.0:0"]));
    client.agent.wait_until_forwarding();
    assert!(is_leaked(&client, "10.10.0.2"), "the ranges stay closed");
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn an_interface_with_a_new_name_replaces_the_closed_ranges() {
    let (testbed, mut client, server) = start_pair();
    let address = format!("{}:7", server.get_address());
    wait_for_echo(&client.namespace, &address);
    reboot_host(&mut client);
    let options = ["--listen", "0.0.0.0:0", "--tun=mesh0"];
    client.agent = client.namespace.run(|| testbed.cluster.spawn_agent("client", &options));
    wait_for_echo(&client.namespace, &address);
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn the_first_start_ends_no_session_from_a_network_in_the_range() {
    let mut testbed = Testbed::start();
    let (namespace, token) = (testbed.add_machine(), testbed.cluster.create_token("node"));
    run_script("ip address add 10.10.7.53/24 dev port1");
    namespace.run(|| run_script("ip address add 10.10.7.200/24 dev eth0"));
    serve_echo(&namespace);
    let session = wait_for_echo(&Namespace::open_current(), "10.10.7.200:7");
    let options = ["--listen", "0.0.0.0:0", "--token", &token, "--tun"];
    let agent = namespace.run(|| testbed.cluster.spawn_agent("dock", &options));
    let mut host = Host { agent, namespace };
    assert!(!host.agent.wait_for_exit().success());
    assert!(host.agent.read_log().contains("ceview range exclude 10.10.7.0/24"));
    reboot_host(&mut host);
    exchange_echo(&session).unwrap();

    testbed.run_json("range exclude 10.10.7.0/24");
    host.namespace.run(|| host.agent.restart());
    wait_until(|| host.run_script("ip route show table all"), |it| it.contains("10.10.0.0/16"));
    exchange_echo(&session).unwrap();
}

/// A known issue: the range takes every address that is not excluded.
#[test]
#[ignore = "needs root, iproute2 and nftables"]
#[should_panic(expected = "the LAN is unreachable")]
fn the_first_start_keeps_a_network_in_the_range_without_a_session() {
    let mut testbed = Testbed::start();
    let host = testbed
        .add_host_with("dock", "node", || run_script("ip address add 10.10.7.200/24 dev eth0"));
    wait_until(|| host.run_script("ip route show table all"), |it| it.contains("10.10.0.0/16"));
    let route = host.run_script("ip route get 10.10.7.53 || true");
    assert!(route.contains("dev eth0"), "the LAN is unreachable: route={route}");
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn the_boot_after_a_refused_start_without_tun_closes_the_ranges() {
    let (_testbed, mut client, _server) = start_pair();
    wait_for_echo(&client.namespace, "10.10.0.2:7");
    client.agent.kill();
    let (program, directory) = (env!("CARGO_BIN_EXE_ceview"), &client.agent.data_directory);
    client.run_script(&format!(
        "! {program} agent --name client --data-dir {directory:?} --socks5 0.0.0.0:1080"
    ));
    reboot_host(&mut client);
    assert!(!is_leaked(&client, "10.10.0.2"));
}
