//! A kernel interface reports what holds its switch before its node acknowledges (R25, R27).

use std::net::TcpListener;
use std::time::Duration;

use rustix::process::{Pid, Resource, Rlimit, Signal, prlimit};

use crate::support::{send_signal, wait_until};
use crate::tun_support::{Host, Testbed};

/// Exceeds `step_timeout`, within which a node that nothing holds is switched.
const SWITCH_TIMEOUT: Duration = Duration::from_secs(3);

fn set_disk_full(host: &Host, is_full: bool) {
    let limit = Rlimit { current: is_full.then_some(0), maximum: None };
    prlimit(Pid::from_raw(host.agent.get_pid() as i32), Resource::Fsize, limit).unwrap();
}

#[track_caller]
fn assert_not_switched(host: &Host) {
    std::thread::sleep(SWITCH_TIMEOUT);
    assert_eq!(host.get_address().octets()[0], 10, "the node was switched");
}

#[test]
#[ignore = "needs root and iproute2"]
fn a_full_disk_holds_only_the_switch_until_an_abort_or_a_write() {
    let mut testbed = Testbed::start();
    let server = testbed.add_host("server", "node");
    set_disk_full(&server, true);
    for expected_state in ["aborted", "complete"] {
        let id = testbed.run_json("renumber 100.64.0.0/10 --wait running")["id"].take();
        let get_change = || testbed.run_json(&format!("change show {id}"));
        assert_not_switched(&server);
        wait_until(get_change, |change| change.to_string().contains("stored_range"));
        if expected_state == "aborted" {
            // A resync needs an acknowledgement too, and does not end the hold.
            send_signal(server.agent.get_pid(), Signal::STOP);
            testbed.cluster.run_ok(&["node", "confirm-down", "server"]);
            send_signal(server.agent.get_pid(), Signal::CONT);
            wait_until(|| testbed.cluster.get_node("server"), |node| node["state"] == "live");
            assert_not_switched(&server);
            testbed.run_json(&format!("change abort {id}"));
        } else {
            set_disk_full(&server, false);
        }
        wait_until(get_change, |change| change["state"] == expected_state);
    }
}

#[test]
#[ignore = "needs root and iproute2"]
fn a_listener_that_was_bound_while_the_agent_was_down_holds_the_switch() {
    let mut testbed = Testbed::start();
    let mut server = testbed.add_host("server", "node");
    let address = server.get_address();
    server.agent.kill();
    let _listener = server.namespace.run(|| TcpListener::bind((address, 5432))).unwrap();
    testbed.run_json("renumber 100.64.0.0/10 --wait running");
    server.namespace.run(|| server.agent.restart());
    server.agent.wait_until_forwarding();
    assert_not_switched(&server);
}

#[test]
#[ignore = "needs root and iproute2"]
fn a_node_opens_no_flow_in_a_range_that_it_cannot_store() {
    let (testbed, client, server) = crate::start_pair();
    crate::connect_to_server(&client, &server);
    set_disk_full(&client, true);
    testbed.run_json("renumber 100.64.0.0/10 --wait running");
    wait_until(|| server.get_address(), |address| address.octets()[0] == 100);
    wait_until(
        || client.agent.get_status()["peers"].to_string(),
        |it| it.contains(r#"["100.64.0.2""#),
    );
    assert!(crate::get_route(&client, "100.64.0.2").contains("Permission denied"));
    assert!(!crate::is_leaked(&client, "100.64.0.2"));
    assert_eq!(client.resolve_name("server").octets(), [10, 10, 0, 2]);
    crate::wait_for_echo(&client.namespace, "10.10.0.2:7");
    assert_eq!(client.agent.run_check("routes")["verdict"], "ok");

    set_disk_full(&client, false);
    crate::wait_for_echo(&client.namespace, "100.64.0.2:7");
}

#[test]
#[ignore = "needs root and iproute2"]
fn an_unstored_range_stays_closed_after_the_deadline() {
    let (testbed, client, _server) = crate::start_pair();
    set_disk_full(&client, true);
    testbed.run_json("renumber 100.64.0.0/10 --deadline 3s --wait complete");
    wait_until(|| client.get_address(), |address| address.octets()[0] == 100);
    assert!(crate::get_route(&client, "100.64.0.2").contains("Permission denied"));
    wait_until(
        || client.agent.get_status().to_string(),
        |it| it.contains("is closed on this machine"),
    );
}

/// The range that the node forgets in a reboot is one that none of its programs could use.
#[test]
#[ignore = "needs root, iproute2 and mount"]
fn a_reboot_with_a_full_disk_opens_no_range_that_a_program_has_used() {
    for is_stored in [false, true] {
        let (testbed, mut client, _server) = crate::start_pair();
        set_disk_full(&client, true);
        testbed.run_json("renumber 100.64.0.0/10 --deadline 3s --wait complete");
        wait_until(|| client.get_address(), |address| address.octets()[0] == 100);
        if is_stored {
            set_disk_full(&client, false);
            crate::wait_for_echo(&client.namespace, "100.64.0.2:7");
        }
        let socket = client.namespace.run(|| std::net::UdpSocket::bind("0.0.0.0:0")).unwrap();
        assert_eq!(socket.send_to(b"probe", "100.64.0.2:9").is_ok(), is_stored);

        client.agent.kill();
        client.namespace.run(|| testbed.cluster.run_ok(&["remove-tun"]));
        client.run_script("ip rule add priority 1 ipproto tcp blackhole");
        client.namespace.run(|| client.agent.restart_on_read_only_disk());
        wait_until(|| crate::get_route(&client, "10.10.0.2"), |route| route.contains("ceview0"));
        if is_stored {
            wait_until(|| crate::get_route(&client, "100.64.0.2"), |it| it.contains("ceview0"));
            assert!(!crate::is_leaked(&client, "100.64.0.2"));
        } else {
            assert!(client.run_script("ip address show ceview0").contains("10.10.0.1 "));
            client.run_script("ip rule delete priority 1");
            let get_route = || crate::get_route(&client, "100.64.0.2");
            wait_until(get_route, |route| route.contains("Permission denied"));
        }
    }
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_connected_udp_socket_reaches_the_replacement_of_its_peer_during_a_renumber() {
    replace_peer_of_udp_socket(false);
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_connected_udp_socket_reaches_a_replacement_that_its_node_learns_from_a_snapshot() {
    replace_peer_of_udp_socket(true);
}

/// With `is_cut_off`, the socket's node is paused during the replacement, and then resyncs.
fn replace_peer_of_udp_socket(is_cut_off: bool) {
    use std::net::UdpSocket;
    let (mut testbed, client, mut server) = crate::start_pair();
    let bind_service = |namespace: &crate::Namespace| {
        let service = namespace.run(|| UdpSocket::bind("0.0.0.0:514")).unwrap();
        service.set_read_timeout(Some(std::time::Duration::from_millis(100))).unwrap();
        service
    };
    let sender = client.namespace.run(|| UdpSocket::bind("0.0.0.0:0")).unwrap();
    sender.connect("10.10.0.2:514").unwrap();
    let wait_for_delivery = |service: &UdpSocket| {
        let send_probe = || sender.send(b"probe").and_then(|_| service.recv(&mut [0; 16]));
        crate::wait_until(send_probe, Result::is_ok).unwrap();
    };
    let service = bind_service(&server.namespace);
    wait_for_delivery(&service);
    testbed.run_json("renumber 100.64.0.0/10 --manual-retire --wait enforced");
    wait_for_delivery(&service);

    if is_cut_off {
        crate::support::send_signal(client.agent.get_pid(), rustix::process::Signal::STOP);
        crate::wait_until(|| testbed.cluster.get_node("client"), |it| it["state"] == "offline");
        testbed.cluster.run_ok(&["node", "confirm-down", "client"]);
    }
    let token = testbed.run_json("token create --replace server")["token"].take();
    server.agent.kill();
    std::fs::remove_dir_all(&server.agent.data_directory).unwrap();
    let namespace = testbed.add_machine();
    let options = ["--listen", "0.0.0.0:0", "--token", token.as_str().unwrap(), "--tun"];
    let replacement = namespace.run(|| testbed.cluster.spawn_agent("server", &options));
    replacement.wait_until_forwarding();
    crate::support::send_signal(client.agent.get_pid(), rustix::process::Signal::CONT);
    wait_for_delivery(&bind_service(&namespace));
}
