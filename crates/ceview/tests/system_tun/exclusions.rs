//! Only an exclusion takes an address of the mesh's range out of the tunnel (R27).

use std::net::UdpSocket;
use std::process::Command;

use rustix::thread::{UnshareFlags, unshare_unsafe};

use crate::nat_support::{Namespace, PUBLIC_IP, run_script};
use crate::support::{Agent, wait_until};
use crate::tun_support::{Host, Testbed};
use crate::{connect_to_server, is_leaked, serve_echo, start_pair, wait_for_echo};

/// Gives the calling thread and its children private `/etc/resolv.conf` and `/etc/hosts`.
pub fn bind_etc_files(testbed: &Testbed, resolv_conf: &str, hosts: &str) {
    // SAFETY: a new mount namespace changes no file descriptor table.
    unsafe { unshare_unsafe(UnshareFlags::NEWNS) }.unwrap();
    run_script("mount --make-rprivate /");
    for (name, content) in [("resolv.conf", resolv_conf), ("hosts", hosts)] {
        let path = testbed.cluster.get_path(name);
        std::fs::write(&path, content).unwrap();
        run_script(&format!("mount --bind {path:?} /etc/{name}"));
    }
}

pub fn restart_with_etc_files(testbed: &Testbed, host: &mut Host, resolv_conf: &str, hosts: &str) {
    host.namespace.run(|| {
        bind_etc_files(testbed, resolv_conf, hosts);
        host.agent.restart();
    });
}

pub fn run_doctor(testbed: &Testbed, host: &Host) -> (Option<i32>, String) {
    let directory = host.agent.data_directory.to_str().unwrap();
    let output = testbed.cluster.run_command(&["doctor", "--data-dir", directory]);
    (output.status.code(), String::from_utf8(output.stdout).unwrap())
}

/// Answers each query for an A record on `address` of the router with `answer`.
pub fn start_dns_server(address: &str, answer: [u8; 4]) {
    run_script(&format!("ip address add {address}/32 dev lo"));
    let socket = UdpSocket::bind((address, 53)).unwrap();
    std::thread::spawn(move || {
        let mut buffer = [0; 512];
        while let Ok((length, source)) = socket.recv_from(&mut buffer) {
            let mut message = buffer[..length].to_vec();
            message[2] |= 0x80;
            if message.ends_with(&[0, 1, 0, 1]) {
                message[7] = 1;
                message.extend([0xc0, 12, 0, 1, 0, 1, 0, 0, 0, 1, 0, 4].iter().chain(&answer));
            }
            let _ = socket.send_to(&message, source);
        }
    });
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_local_subnet_is_reachable_only_while_it_is_excluded() {
    let (testbed, mut client, _server) = start_pair();
    serve_echo(&Namespace::open_current());
    run_script("ip address add 10.10.7.53/24 dev port1");
    // The other subnets exceed the size of a report, and precede this one in the order of addresses.
    client.run_script(
        "for n in $(seq 70); do ip address add 10.1.$n.1/24 dev eth0; done
         ip address add 10.10.7.200/24 dev eth0",
    );
    let list_exclusions = || testbed.run_json("range exclusions");
    let list = wait_until(list_exclusions, |list| list["collision_count"] == 1);
    assert_eq!(list["collisions"][0]["reported_by"]["names"][0], "client");
    assert!(!is_leaked(&client, "10.10.7.53"));
    let (status, text) = run_doctor(&testbed, &client);
    assert!(status == Some(0) && text.contains("ceview range exclude 10.10.7.0/24"), "{text}");

    testbed.run_json("range exclude 10.10.7.0/24");
    wait_for_echo(&client.namespace, "10.10.7.53:7");
    assert_eq!(list_exclusions()["collision_count"], 0);
    let refusal = testbed.run_refused("renumber --node server=10.10.7.53");
    assert!(refusal.contains("is in the exclusion 10.10.7.0/24"), "{refusal}");

    client.agent.kill();
    testbed.run_json("range include 10.10.7.0/24");
    let is_held = |list: &serde_json::Value| list["exclusions"].to_string().contains("client");
    assert!(is_held(&list_exclusions()));
    assert!(testbed.run_refused("renumber --node server=10.10.7.53").contains("withdrawn"));
    client.namespace.run(|| client.agent.restart());
    wait_until(list_exclusions, |list| !list["exclusions"].to_string().contains("10.10.7.0"));
    assert!(!is_leaked(&client, "10.10.7.53"));
}

#[test]
#[ignore = "needs root, iproute2 and mount"]
fn a_node_in_a_local_subnet_or_at_a_real_resolver_gets_no_clear_text() {
    let mut testbed = Testbed::start();
    testbed.run_json("settings set prepeer_small_group_size=0");
    let [mut client, server] = ["client", "server"].map(|name| testbed.add_host(name, "node"));
    serve_echo(&server.namespace);
    start_dns_server("10.10.0.2", [192, 0, 2, 1]);
    client.run_script("ip address add 10.10.0.200/24 dev eth0");
    // The first run has no controller.
    client.run_script("ip rule add priority 1 ipproto tcp blackhole");
    restart_with_etc_files(&testbed, &mut client, "nameserver 10.10.0.2\n", "");
    wait_until(|| client.agent.get_status(), |status| status["addresses"][0].is_string());
    assert!(!is_leaked(&client, "10.10.0.2"));
    client.run_script("ip rule delete priority 1");
    client.agent.wait_until_forwarding();
    assert!(!is_leaked(&client, "10.10.0.2"));
    wait_for_echo(&client.namespace, "10.10.0.2:7");
}

#[test]
#[ignore = "needs root, iproute2 and mount"]
fn the_agent_reaches_a_resolver_and_a_controller_that_programs_cannot_reach() {
    for rp_filter in [0, 1] {
        let mut testbed = Testbed::start_with_options(&["--node-address=localhost.test:7100"]);
        start_dns_server("10.10.9.53", [10, 10, 9, 1]);
        run_script("ip address add 10.10.9.1/32 dev lo");
        let resolv_conf = "nameserver 10.10.9.53\noptions timeout:1 attempts:1\n";
        let path = testbed.cluster.get_path("resolv.conf");
        std::fs::write(&path, resolv_conf).unwrap();
        let mut client = testbed.add_host_with("client", "node", || {
            // SAFETY: a new mount namespace changes no file descriptor table.
            unsafe { unshare_unsafe(UnshareFlags::NEWNS) }.unwrap();
            run_script(&format!(
                "mount --make-rprivate /; mount --bind {path:?} /etc/resolv.conf
                 echo {rp_filter} | tee /proc/sys/net/ipv4/conf/*/rp_filter > /dev/null"
            ));
        });
        restart_with_etc_files(&testbed, &mut client, resolv_conf, "");
        client.agent.wait_until_forwarding();
        assert!(!is_leaked(&client, "10.10.9.53") && !is_leaked(&client, "10.10.9.1"));
    }
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_strict_reverse_path_filter_keeps_a_gateway_in_the_range() {
    let (_testbed, client, server) = start_pair();
    client.run_script("echo 1 | tee /proc/sys/net/ipv4/conf/*/rp_filter");
    crate::carriers::assign_address(&client, "10.10.40.2", "10.10.40.1");
    serve_echo(&Namespace::open_current());
    wait_until(|| client.run_script("ip rule"), |rules| rules.contains("from 10.10.40.2"));
    wait_for_echo(&client.namespace, &format!("{PUBLIC_IP}:7"));
    // The gateway has to learn the client's MAC address from an ARP reply.
    let mac = run_script_for_output("ip -brief link show port1 | awk '{print $3}'");
    client.run_script(&format!("ip neighbor replace 10.10.40.1 lladdr {} dev eth0", mac.trim()));
    run_script("ip neighbor flush dev port1");
    wait_for_echo(&client.namespace, &format!("{PUBLIC_IP}:7"));
    connect_to_server(&client, &server);
    assert!(!is_leaked(&client, "10.10.9.9"));
}

fn run_script_for_output(script: &str) -> String {
    String::from_utf8(Command::new("sh").args(["-ec", script]).output().unwrap().stdout).unwrap()
}

#[test]
#[ignore = "needs root and iproute2"]
fn an_address_that_another_tunnel_has_fails_doctor_and_the_next_start() {
    let (testbed, mut client, _server) = start_pair();
    client.run_script(
        "ip tuntap add wg0 mode tun; ip address add 10.10.0.1/16 dev wg0; ip link set wg0 up",
    );
    let expected = "address=10.10.0.1 of node=client is also on another interface";
    wait_until(|| run_doctor(&testbed, &client), |it| it.0 == Some(1) && it.1.contains(expected));

    client.agent.kill();
    client.namespace.run(|| testbed.cluster.run_ok(&["remove-tun"]));
    client.namespace.run(|| client.agent.restart());
    assert_eq!(client.agent.wait_for_exit().code(), Some(1));
    assert!(crate::get_route(&client, "10.10.0.2").contains("wg0"));
}

#[test]
#[ignore = "needs root and iproute2"]
fn subnets_beyond_the_limit_of_a_report_are_announced_and_then_listed() {
    let mut testbed = Testbed::start();
    let client = testbed.add_host("client", "node");
    client.run_script("for n in $(seq 128 199); do ip address add 10.10.$n.1/24 dev eth0; done");
    let list_exclusions = || testbed.cluster.run_ok(&["range", "exclusions"]);
    let text = wait_until(list_exclusions, |text| text.contains("in the mesh's range: client"));
    assert!(text.contains("10.10.128.0/24"), "{text}");

    testbed.run_json("range exclude 10.10.128.0/18");
    wait_until(list_exclusions, |it| it.contains("10.10.199.0/24") && !it.contains("too many"));
}

/// Excludes 10.10.7.0/24 and 10.10.9.0/24, and restarts the `--tun` node `client` in userspace mode
/// in between.
fn switch_to_userspace() -> (Testbed, Host, Agent) {
    let mut testbed = Testbed::start();
    testbed.run_json("range exclude 10.10.7.0/24");
    let mut client = testbed.add_host("client", "node");
    wait_until(|| is_leaked(&client, "10.10.7.10"), |&is_leaked| is_leaked);
    client.agent.kill();
    let options = ["--listen", "0.0.0.0:0"];
    let agent = client.namespace.run(|| testbed.cluster.spawn_agent("client", &options));
    agent.wait_for_status(|status| status["controller"].is_string());
    testbed.run_json("range exclude 10.10.9.0/24");
    // A rotation completes only after the agent has rewritten the header, which has the exclusions.
    testbed.cluster.submit_change(&["key", "rotate", "--all"], "complete");
    (testbed, client, agent)
}

fn wait_for_withdrawal(testbed: &Testbed, prefix: &str) {
    let list_exclusions = || testbed.run_json("range exclusions").to_string();
    wait_until(list_exclusions, |list| !list.contains(prefix));
}

#[test]
#[ignore = "needs root and iproute2"]
fn a_userspace_node_that_missed_a_withdrawal_starts_its_interface_closed() {
    let (testbed, mut client, mut agent) = switch_to_userspace();
    client.namespace.run(|| testbed.cluster.run_ok(&["remove-tun"]));
    testbed.run_json("range include 10.10.7.0/24");
    wait_for_withdrawal(&testbed, "10.10.7.0");
    agent.kill();
    testbed.run_json("range include 10.10.9.0/24");
    wait_for_withdrawal(&testbed, "10.10.9.0");
    client.run_script("ip rule add priority 1 ipproto tcp blackhole");
    client.namespace.run(|| client.agent.restart());
    wait_until(|| crate::get_route(&client, "10.10.8.10"), |route| route.contains("ceview0"));
    assert!(!is_leaked(&client, "10.10.7.10") && !is_leaked(&client, "10.10.9.10"));
}

#[test]
#[ignore = "needs root and iproute2"]
fn a_withdrawal_waits_for_the_routes_of_a_former_interface() {
    let (testbed, client, _agent) = switch_to_userspace();
    testbed.run_json("range include 10.10.9.0/24");
    wait_for_withdrawal(&testbed, "10.10.9.0");

    testbed.run_json("range include 10.10.7.0/24");
    // The agent has the withdrawal before it completes the rotation.
    testbed.cluster.submit_change(&["key", "rotate", "--all"], "complete");
    assert!(is_leaked(&client, "10.10.7.10"));
    assert!(testbed.run_json("range exclusions")["exclusions"].to_string().contains("client"));
    assert!(testbed.run_refused("renumber --node client=10.10.7.10").contains("withdrawn"));

    client.namespace.run(|| testbed.cluster.run_ok(&["remove-tun"]));
    wait_for_withdrawal(&testbed, "10.10.7.0");
}

/// Returns a `--tun` node that has stored the exclusion 10.10.7.0/24, and has restarted without a
/// controller. The backup precedes that exclusion, and has a node `server`.
fn restart_offline_with_exclusion() -> (Testbed, Host, Host) {
    let (testbed, mut client, server) = start_pair();
    testbed.take_backup();
    testbed.run_json("range exclude 10.10.7.0/24");
    wait_until(|| is_leaked(&client, "10.10.7.53"), |&is_leaked| is_leaked);
    // A rotation completes only after the agent has rewritten the header, which has the exclusions.
    testbed.cluster.submit_change(&["key", "rotate", "--all"], "complete");
    client.agent.kill();
    client.run_script("ip rule add priority 1 ipproto tcp blackhole");
    client.namespace.run(|| testbed.cluster.run_ok(&["remove-tun"]));
    client.namespace.run(|| client.agent.restart());
    wait_until(|| crate::get_route(&client, "10.10.8.10"), |route| route.contains("ceview0"));
    (testbed, client, server)
}

/// The node has the same inputs as in the next test, which expects the opposite route.
#[test]
#[ignore = "needs root and iproute2"]
fn an_exclusion_holds_after_a_restart_without_a_controller() {
    let (_testbed, client, _server) = restart_offline_with_exclusion();
    wait_until(|| is_leaked(&client, "10.10.7.53"), |&is_leaked| is_leaked);
}

/// A known issue: no message reaches the node, and the restored state does not know its exclusion.
#[test]
#[ignore = "needs root and iproute2"]
#[should_panic(expected = "a packet for the server left in clear text")]
fn a_node_that_missed_a_restore_sends_no_clear_text() {
    let (mut testbed, client, _server) = restart_offline_with_exclusion();
    testbed.restore_backup();
    testbed.run_json("renumber --node server=10.10.7.53 --wait saved");
    assert!(!is_leaked(&client, "10.10.7.53"), "a packet for the server left in clear text");
}

/// A known issue: state version 5 has no exclusions, so the machine's subnets stand in for them.
#[test]
#[ignore = "needs root, iproute2 and the previous release"]
#[should_panic(expected = "clear text at state version 5")]
fn a_node_in_a_local_subnet_gets_no_clear_text_before_finalizing() {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tools/build-previous-release");
    let output = Command::new(script).arg("0.4.0").output().unwrap();
    assert!(
        output.status.code() != Some(3),
        "skipped: clear text at state version 5 needs release 0.4.0 in the git history"
    );
    assert!(output.status.success(), "output={output:?}");
    let mut testbed = Testbed::start_from_release(str::from_utf8(&output.stdout).unwrap().trim());
    testbed.run_json("settings set prepeer_small_group_size=0");
    let server = testbed.add_host("server", "node");
    let client = testbed.add_host_with("client", "node", || {
        run_script("ip address add 10.10.0.200/24 dev eth0");
    });
    wait_until(|| crate::get_route(&client, "10.10.8.10"), |route| route.contains("ceview0"));
    let address = server.get_address().to_string();
    assert!(!is_leaked(&client, &address), "address={address} got clear text at state version 5");
}

/// A known issue: that release leaves each of the machine's subnets outside the mesh.
#[test]
#[ignore = "needs root, iproute2 and the previous release"]
#[should_panic(expected = "clear text from release 0.4.0")]
fn an_agent_of_0_4_0_sends_no_clear_text_to_a_node_in_a_local_subnet() {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tools/build-previous-release");
    let output = Command::new(script).arg("0.4.0").output().unwrap();
    assert!(
        output.status.code() != Some(3),
        "skipped: clear text from release 0.4.0 needs its commit in the git history"
    );
    assert!(output.status.success(), "output={output:?}");
    let mut testbed = Testbed::start();
    testbed.run_json("settings set prepeer_small_group_size=0");
    let [server, mut client] = ["server", "client"].map(|name| testbed.add_host(name, "node"));
    client.agent.kill();
    client.run_script(&format!(
        "{} remove-tun; ip address add 10.10.0.200/24 dev eth0",
        env!("CARGO_BIN_EXE_ceview")
    ));
    let binary = std::path::Path::new(str::from_utf8(&output.stdout).unwrap().trim());
    client.namespace.run(|| client.agent.restart_from(binary));
    client.agent.wait_until_forwarding();
    wait_until(|| crate::get_route(&client, "10.10.8.10"), |route| route.contains("ceview0"));
    let address = server.get_address().to_string();
    assert!(!is_leaked(&client, &address), "address={address} got clear text from release 0.4.0");
}

/// A known issue: the address stays the node's until the operator moves that node.
#[test]
#[ignore = "needs root and iproute2"]
#[should_panic(expected = "the program does not reach the controller's machine")]
fn a_program_reaches_a_controller_at_the_address_of_a_node() {
    let (mut testbed, client, _server) = start_pair();
    testbed.take_backup();
    run_script("ip address add 10.10.0.2/32 dev lo");
    testbed.restore_backup_with_options(&["--node-address=10.10.0.2:7100"]);
    let list_collisions = || testbed.run_json("range exclusions")["collisions"].to_string();
    wait_until(list_collisions, |collisions| collisions.contains("10.10.0.2/32"));
    assert!(is_leaked(&client, "10.10.0.2"), "the program does not reach the controller's machine");
}
