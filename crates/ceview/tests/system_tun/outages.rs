//! A connection that only receives resumes or fails after a restart or a cut-off.

use std::io::{ErrorKind, Write};
use std::net::{TcpListener, TcpStream, UdpSocket};
use std::path::PathBuf;
use std::time::Duration;

use crate::app_support::{IO_TIMEOUT, connect_tcp, read_array};
use crate::nat_support::{Namespace, run_script};
use crate::support::wait_until;
use crate::tun_support::{Host, Testbed};
use crate::{add_container, start_pair, wait_for_echo};

const ONE_WAY_POLICY: &str = r#"{"grants": [{"src": ["client"], "dst": ["server"], "ip": ["*"]}]}"#;

const BLOCK_FIRST_HOST: &str = "nft 'add table ip outage
    add chain ip outage input { type filter hook input priority 0; }
    add rule ip outage input iifname port1 drop'";

/// The client's end and the server's end.
type Subscription = (TcpStream, TcpStream);

/// Returns a connection from the client, which has a stateful firewall, and one from its container.
fn start_subscriptions() -> (Testbed, Host, Host, [Subscription; 2]) {
    let (testbed, client, server) = start_pair();
    testbed.cluster.apply_policy(ONE_WAY_POLICY, "complete");
    let container = add_container(&client);
    client.run_script(
        "nft 'add table ip host
              add chain ip host prerouting { type filter hook prerouting priority 0; }
              add rule ip host prerouting ct state invalid drop'",
    );
    let listener = server.namespace.run(|| TcpListener::bind("0.0.0.0:1883")).unwrap();
    let subscribe = |namespace: &Namespace| {
        let stream = namespace.run(|| connect_tcp(([10, 10, 0, 2], 1883)));
        (stream, listener.accept().unwrap().0)
    };
    let subscriptions = [&client.namespace, &container].map(subscribe);
    // The container's socket keeps its namespace alive.
    (testbed, client, server, subscriptions)
}

/// Waits until the flow file of `host` has `encoded_port`, and returns its path.
fn wait_for_flow_record<const N: usize>(host: &Host, encoded_port: [u8; N]) -> PathBuf {
    let entries = std::fs::read_dir(&host.agent.data_directory).unwrap();
    let mut paths = entries.map(|entry| entry.unwrap().path());
    let path = paths.find(|path| path.extension().is_some_and(|it| it == "flows")).unwrap();
    wait_until(|| std::fs::read(&path).unwrap(), |it| it.windows(N).any(|it| it == encoded_port));
    path
}

#[track_caller]
fn assert_failed(subscriptions: &[Subscription]) {
    for (index, (stream, _)) in subscriptions.iter().enumerate() {
        let kind = read_array::<1>(stream).unwrap_err().kind();
        let is_failed = matches!(kind, ErrorKind::ConnectionReset | ErrorKind::ConnectionAborted);
        assert!(is_failed, "index={index} kind={kind}");
    }
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn an_allowed_connection_resumes_after_a_restart() {
    let (_testbed, mut client, _server, mut subscriptions) = start_subscriptions();
    client.namespace.run(|| client.agent.restart());
    for (stream, server_stream) in &mut subscriptions {
        server_stream.write_all(b"1").unwrap();
        assert_eq!(read_array(stream).unwrap(), *b"1");
    }
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_connection_that_was_revoked_meanwhile_fails_after_a_restart() {
    let (testbed, mut client, _server, subscriptions) = start_subscriptions();
    client.agent.kill();
    testbed.cluster.apply_policy(&ONE_WAY_POLICY.replace('*', "tcp:7"), "saved");
    client.namespace.run(|| client.agent.restart());
    assert_failed(&subscriptions);
}

/// The ports suggest that the server has opened the connections.
#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn an_accepted_connection_keeps_its_direction_after_a_restart() {
    for evidence in ["listener", "conntrack", "file"] {
        let (testbed, client, mut server) = start_pair();
        if evidence == "conntrack" {
            // Its NAT makes the kernel track connections.
            add_container(&server);
        }
        let listener = server.namespace.run(|| TcpListener::bind("0.0.0.0:65000")).unwrap();
        let stream = client.namespace.run(|| connect_tcp(([10, 10, 0, 2], 65000)));
        let mut accepted = listener.accept().unwrap().0;
        let _listener = (evidence == "listener").then_some(listener);
        let path = wait_for_flow_record(&server, [0xe8, 0xfb, 0x03]);
        server.agent.kill();
        if evidence != "file" {
            std::fs::remove_file(path).unwrap();
        }
        server.namespace.run(|| server.agent.restart());
        for policy in [ONE_WAY_POLICY, &ONE_WAY_POLICY.replace('*', "tcp:7")] {
            accepted.write_all(b"1").unwrap();
            assert_eq!(read_array(&stream).unwrap(), *b"1", "evidence={evidence}");
            testbed.cluster.apply_policy(policy, "complete");
        }
        assert_failed(&[(stream, accepted)]);
    }
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_connection_on_retired_addresses_survives_a_restart_of_either_end() {
    let (testbed, mut client, mut server, mut subscriptions) = start_subscriptions();
    testbed.run_json("renumber 100.64.0.0/10 --wait complete");
    for host in [&mut client, &mut server] {
        host.namespace.run(|| host.agent.restart());
        for (stream, server_stream) in &mut subscriptions {
            server_stream.write_all(b"1").unwrap();
            assert_eq!(read_array(stream).unwrap(), *b"1");
        }
    }
    drop(subscriptions);
    wait_until(|| client.run_script("ip address show ceview0"), |it| !it.contains(" 10.10.0.1 "));
}

/// Outlasts the probes that follow an agent's start, with which a peer would find every connection.
const PROBE_DURATION: Duration = Duration::from_secs(16);

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn an_idle_accepted_connection_survives_a_restart_and_a_renumber() {
    let (testbed, client, mut server, mut subscriptions) = start_subscriptions();
    subscriptions[0].0.shutdown(std::net::Shutdown::Write).unwrap();
    server.run_script(
        "nft 'add table ip host; add chain ip host input { type filter hook input priority 0; }
              add rule ip host input tcp dport 8883 ct state invalid drop'",
    );
    let listener = server.namespace.run(|| TcpListener::bind("0.0.0.0:8883")).unwrap();
    let stream = client.namespace.run(|| connect_tcp(([10, 10, 0, 2], 8883)));
    subscriptions[1] = (stream, listener.accept().unwrap().0);
    std::thread::sleep(PROBE_DURATION);
    server.namespace.run(|| server.agent.restart());
    server.agent.wait_until_forwarding();
    testbed.run_json("renumber 100.64.0.0/10 --wait complete");
    let results = subscriptions.map(|(stream, mut accepted)| {
        accepted.write_all(b"1").and_then(|()| read_array::<1>(&stream)).map_err(|it| it.kind())
    });
    assert_eq!(results, [Ok(*b"1"); 2], "the first is half-closed, and the second has a firewall");
}

/// Returns whether a UDP flow goes on after a restart of its client's agent and then a renumber.
fn does_udp_flow_survive(is_connected: bool) -> bool {
    let (testbed, mut client, server) = crate::start_pair();
    crate::wait_for_echo(&client.namespace, "10.10.0.2:7");
    let [sender, receiver] = [(&client, 0), (&server, 7000)]
        .map(|(host, port)| host.namespace.run(|| UdpSocket::bind(("0.0.0.0", port))).unwrap());
    receiver.set_read_timeout(Some(crate::app_support::IO_TIMEOUT)).unwrap();
    if is_connected {
        sender.connect("10.10.0.2:7000").unwrap();
    }
    let deliver_datagram = || {
        let result =
            if is_connected { sender.send(b"1") } else { sender.send_to(b"1", "10.10.0.2:7000") };
        result.and_then(|_| receiver.recv(&mut [0; 1]))
    };
    deliver_datagram().unwrap();
    wait_for_flow_record(&client, [0xd8, 0x36]);
    client.namespace.run(|| client.agent.restart());
    client.agent.wait_until_forwarding();
    testbed.run_json("renumber 100.64.0.0/10 --wait complete");
    deliver_datagram().is_ok()
}

#[test]
#[ignore = "needs root and iproute2"]
fn a_connected_udp_socket_survives_a_restart_and_a_renumber() {
    assert!(does_udp_flow_survive(true));
}

#[test]
#[ignore = "needs root and iproute2"]
fn an_unconnected_udp_socket_survives_a_restart_and_a_renumber() {
    assert!(does_udp_flow_survive(false), "the flow has lost its address");
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_restart_without_records_resets_both_ends_of_a_connection_on_retired_addresses() {
    for is_range_released in [false, true] {
        let (testbed, _client, mut server, subscriptions) = start_subscriptions();
        testbed.run_json("renumber 100.64.0.0/10 --wait complete");
        if is_range_released {
            testbed.run_json("range release 10.10.0.0/16");
        }
        std::thread::sleep(PROBE_DURATION);
        server.agent.kill();
        std::fs::remove_file(server.agent.data_directory.join("server.flows")).unwrap();
        server.namespace.run(|| server.agent.restart());
        assert_failed(&subscriptions);
        assert_failed(&subscriptions.map(|(stream, accepted)| (accepted, stream)));
        let list_addresses = || server.run_script("ip address show ceview0");
        wait_until(list_addresses, |it| !it.contains(" 10.10.0.2 "));
    }
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_connection_to_the_own_address_is_reported_and_survives_a_renumber_and_a_restart() {
    let (testbed, _client, mut server) = start_pair();
    let container = add_container(&server);
    let streams = [&server.namespace, &container].map(|it| wait_for_echo(it, "10.10.0.2:7"));
    let id = testbed.run_json("renumber 100.64.0.0/10 --manual-retire")["id"].clone();
    let list_entries = || testbed.run_json(&format!("change old-addresses {id}")).to_string();
    wait_until(list_entries, |entries| entries.contains("open_flow"));
    testbed.run_json(&format!("change approve-retire {id}"));
    testbed.run_json(&format!("change wait {id}"));
    server.namespace.run(|| server.agent.restart());
    for stream in streams {
        // A refresh of the interface follows the restart, and the end of the other connection.
        std::thread::sleep(Duration::from_secs(12));
        crate::exchange_echo(&stream).unwrap();
    }
    wait_until(|| server.run_script("ip address show ceview0"), |it| !it.contains(" 10.10.0.2 "));
}

#[test]
#[ignore = "needs root and iproute2"]
fn connections_survive_a_retirement_that_precedes_their_probes() {
    let (testbed, client, mut server) = start_pair();
    testbed.run_json("settings set drain=500ms");
    let listener = server.namespace.run(|| TcpListener::bind("0.0.0.0:1883")).unwrap();
    let subscribe = |_| (connect_tcp(([10, 10, 0, 2], 1883)), listener.accept().unwrap().0);
    // The probes that follow the client's start would restore the server's flows.
    std::thread::sleep(PROBE_DURATION);
    let subscriptions = client.namespace.run(|| Vec::from_iter((0..480).map(subscribe)));
    server.agent.kill();
    let id = testbed.run_json("renumber 100.64.0.0/10 --wait saved")["id"].clone();
    server.namespace.run(|| server.agent.restart());
    testbed.run_json(&format!("change wait {id}"));
    for (stream, mut accepted) in subscriptions {
        accepted.write_all(b"1").unwrap();
        assert_eq!(read_array(&stream).unwrap(), *b"1");
    }
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn datagrams_of_a_container_leave_a_deleted_source_address() {
    let (testbed, mut client, server) = start_pair();
    let container = add_container(&client);
    let sender = container.run(|| UdpSocket::bind("0.0.0.0:0")).unwrap();
    let receiver = server.namespace.run(|| UdpSocket::bind("0.0.0.0:514")).unwrap();
    receiver.set_read_timeout(Some(Duration::from_millis(200))).unwrap();
    let wait_for_source = |expected: &str| {
        let send_datagram = || {
            sender.send_to(b"log line", "10.10.0.2:514").unwrap();
            receiver.recv_from(&mut [0; 16]).ok().map(|(_, source)| source.ip().to_string())
        };
        wait_until(send_datagram, |source| source.as_deref() == Some(expected));
    };
    wait_for_source("10.10.0.1");
    testbed.run_json("renumber --node client=10.10.9.1 --wait complete");
    // Without its record, the flow no longer holds the old address.
    client.agent.kill();
    std::fs::remove_file(client.agent.data_directory.join("client.flows")).unwrap();
    client.namespace.run(|| client.agent.restart());
    wait_for_source("10.10.9.1");
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_connection_that_conntrack_forgot_fails_after_its_removal() {
    check_removal_of_an_untracked_connection("accept");
}

/// Without a conntrack entry, this firewall drops every probe and reset.
#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn an_untracked_connection_fails_behind_a_firewall_that_drops_new_ones() {
    check_removal_of_an_untracked_connection("drop");
}

/// The firewall resets the connection at any segment from the server, until the client has sent one.
#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_connection_from_after_the_start_gets_no_probe() {
    let (_testbed, client, _server) = start_pair();
    client.run_script(
        "nft 'add table ip host; add chain ip host input { type filter hook input priority 0; }
              add rule ip host input ct state established,related accept
              add rule ip host input iifname ceview0 meta l4proto tcp reject with tcp reset'
         echo 1 > /proc/sys/net/netfilter/nf_conntrack_tcp_timeout_established",
    );
    // Outlasts the first round of probes, which lists the connections from before the start.
    std::thread::sleep(Duration::from_secs(4));
    let stream = wait_for_echo(&client.namespace, "10.10.0.2:7");
    std::thread::sleep(PROBE_DURATION);
    crate::exchange_echo(&stream).unwrap();
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn an_untracked_connection_fails_after_a_cut_off_behind_a_firewall_that_drops_new_ones() {
    let (testbed, _client, _server, subscriptions) = start_untracked_subscription("drop");
    run_script(BLOCK_FIRST_HOST);
    testbed.run_json("node confirm-down client");
    wait_until(|| subscriptions[0].1.take_error().unwrap(), Option::is_some);
    run_script("nft delete table ip outage");
    assert_failed(&subscriptions[..1]);
}

/// Conntrack has forgotten the first subscription, which is half-closed.
fn start_untracked_subscription(
    new_connection_verdict: &str,
) -> (Testbed, Host, Host, [Subscription; 2]) {
    let (testbed, client, server, subscriptions) = start_subscriptions();
    client.run_script(&format!(
        "nft add rule ip host prerouting iifname ceview0 ct state new {new_connection_verdict}"
    ));
    client.run_script("echo 1 > /proc/sys/net/netfilter/nf_conntrack_tcp_timeout_close_wait");
    std::thread::sleep(PROBE_DURATION);
    subscriptions[0].0.shutdown(std::net::Shutdown::Write).unwrap();
    std::thread::sleep(Duration::from_secs(3));
    (testbed, client, server, subscriptions)
}

fn check_removal_of_an_untracked_connection(new_connection_verdict: &str) {
    let (testbed, mut client, _server, subscriptions) =
        start_untracked_subscription(new_connection_verdict);
    client.agent.kill();
    testbed.cluster.apply_policy(&ONE_WAY_POLICY.replace('*', "tcp:7"), "saved");
    client.namespace.run(|| client.agent.restart());
    assert_failed(&subscriptions[..1]);
}

#[test]
#[ignore = "needs root and iproute2"]
fn an_accepted_connection_resumes_after_a_restart_in_a_staged_renumber() {
    let (testbed, client, mut server) = start_pair();
    let id = testbed.run_json("renumber 100.64.0.0/10 --staged --wait saved")["id"].clone();
    testbed.run_json(&format!("change advance {id} --node server --wait saved"));
    std::thread::sleep(PROBE_DURATION);
    let listener = server.namespace.run(|| TcpListener::bind("0.0.0.0:1883")).unwrap();
    let stream = client.namespace.run(|| connect_tcp(([100, 64, 0, 2], 1883)));
    let mut accepted = listener.accept().unwrap().0;
    server.namespace.run(|| server.agent.restart());
    accepted.write_all(b"1").unwrap();
    assert_eq!(read_array(&stream).unwrap(), *b"1");
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_connection_fails_after_a_cut_off() {
    for is_renumbered in [false, true] {
        let (testbed, _client, server, subscriptions) = start_subscriptions();
        if is_renumbered {
            testbed.run_json("renumber 100.64.0.0/10 --wait complete");
        }
        run_script(BLOCK_FIRST_HOST);
        testbed.run_json("node confirm-down client");
        // The server resets its end, and then deletes a retired address.
        read_array::<1>(&subscriptions[0].1).unwrap_err();
        wait_until(
            || server.run_script("ip -4 address show ceview0"),
            |it| it.matches("inet").count() == 1,
        );
        run_script("nft delete table ip outage");
        assert_failed(&subscriptions);
    }
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_connection_to_a_published_port_fails_after_a_cut_off() {
    let (testbed, host, peer) = start_pair();
    let container = add_container(&host);
    host.run_script("nft 'add rule ip docker prerouting tcp dport 1883 dnat to 172.17.0.2'");
    let listener = container.run(|| TcpListener::bind("0.0.0.0:1883")).unwrap();
    let stream = peer.namespace.run(|| connect_tcp(([10, 10, 0, 1], 1883)));
    let accepted = listener.accept().unwrap().0;
    accepted.set_read_timeout(Some(IO_TIMEOUT)).unwrap();
    run_script(BLOCK_FIRST_HOST);
    testbed.run_json("node confirm-down client");
    read_array::<1>(&stream).unwrap_err();
    run_script("nft delete table ip outage");
    assert_failed(&[(accepted, stream)]);
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_removal_resets_more_idle_connections_than_the_packet_port_has_slots() {
    let (testbed, client, server) = start_pair();
    testbed.cluster.apply_policy(ONE_WAY_POLICY, "complete");
    let listener = server.namespace.run(|| TcpListener::bind("0.0.0.0:1883")).unwrap();
    // The probes that follow an agent's start would reset the connections too.
    std::thread::sleep(Duration::from_secs(15));
    let subscribe = |_| (connect_tcp(([10, 10, 0, 2], 1883)), listener.accept().unwrap().0);
    let subscriptions = client.namespace.run(|| Vec::from_iter((0..400).map(subscribe)));
    testbed.cluster.apply_policy(&ONE_WAY_POLICY.replace('*', "tcp:7"), "complete");
    assert_failed(&subscriptions);
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_held_address_leaves_the_interface_before_its_new_owner_is_resolved() {
    let (mut testbed, client, _server) = start_pair();
    let _successor = testbed.add_host("successor", "node");
    wait_for_echo(&client.namespace, "10.10.0.2:7");
    let socket = client.namespace.run(|| UdpSocket::bind("0.0.0.0:0")).unwrap();
    socket.send_to(b"holds 10.10.0.1", "10.10.0.2:514").unwrap();
    run_script("ip link set port1 down");
    testbed.run_json("node confirm-down client");
    testbed.run_json("renumber 100.64.0.0/10 --wait complete");
    testbed.run_json(
        "renumber 10.10.0.0/16 --node successor=10.10.0.1 --node client=10.10.0.3 --wait complete",
    );
    run_script("ip link set port1 up");
    let list_addresses = || client.run_script("ip address show ceview0");
    let addresses = wait_until(list_addresses, |it| it.contains(" 10.10.0.3 "));
    assert!(addresses.contains(" 10.10.0.1 "), "{addresses}");
    client.agent.wait_until_forwarding();

    // A periodic refresh also removes the address, so no process starts between answer and check.
    assert_eq!(client.resolve_name("successor").octets(), [10, 10, 0, 1]);
    let is_local = client.namespace.run(|| UdpSocket::bind("10.10.0.1:0").is_ok());
    assert!(!is_local, "the resolved address is still the client's own");
    let route = client.run_script("ip route get 10.10.0.1");
    assert!(route.starts_with("10.10.0.1 ") && route.contains("dev ceview0"), "{route}");
}

#[test]
#[ignore = "needs root and iproute2"]
fn a_userspace_agent_that_stops_resets_a_connection_whose_tunnel_has_no_session() {
    let mut testbed = Testbed::start();
    let client = testbed.add_host("client", "node");
    let expose = format!("--expose=tcp:7={}", crate::support::start_echo_server());
    let token = testbed.cluster.create_token("node");
    let options = ["--listen", "0.0.0.0:0", "--token", &token, &expose];
    let mut server = testbed.cluster.spawn_agent("server", &options);
    server.wait_until_forwarding();
    let stream = wait_for_echo(&client.namespace, "10.10.0.2:7");
    // This postpones the keepalive until 20 s after the session's expiry, and causes no renewal.
    std::thread::sleep(std::time::Duration::from_secs(80));
    crate::support::exchange_echo(&stream).unwrap();
    std::thread::sleep(std::time::Duration::from_secs(100));
    server.wait_for_status(|status| status["tunnel_count"] == 0);
    crate::support::send_signal(server.get_pid(), rustix::process::Signal::TERM);
    server.wait_for_exit();
    assert_eq!(read_array::<1>(&stream).unwrap_err().kind(), std::io::ErrorKind::ConnectionReset);
}
