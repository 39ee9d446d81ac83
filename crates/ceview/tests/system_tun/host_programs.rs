//! The agent works with the machine's resolver library, signals and traffic shapers.

use std::net::UdpSocket;
use std::time::{Duration, Instant};

use rustix::process::Signal;

use crate::app_support::IO_TIMEOUT;
use crate::exclusions::{bind_etc_files, restart_with_etc_files, start_dns_server};
use crate::nat_support::{Namespace, run_script};
use crate::support::send_signal;
use crate::{connect_to_server, start_pair};

#[test]
#[ignore = "needs root, iproute2 and mount"]
fn other_domains_go_to_the_next_nameserver() {
    let (testbed, mut client, _server) = start_pair();
    start_dns_server("192.0.2.53", [192, 0, 2, 9]);
    restart_with_etc_files(
        &testbed,
        &mut client,
        "nameserver 127.0.0.1\nnameserver 192.0.2.53\n",
        "",
    );
    client.agent.wait_until_forwarding();
    assert_eq!(client.resolve_name("printer").octets(), [192, 0, 2, 9]);
    assert_eq!(client.resolve_name("server").octets(), [10, 10, 0, 2]);
}

#[test]
#[ignore = "needs root and iproute2"]
fn only_the_first_lookup_of_an_outage_waits_for_a_controller() {
    let (mut testbed, client, _server) = start_pair();
    testbed.run_json("settings set prepeer_small_group_size=0");
    let late = testbed.add_host("late", "node");
    run_script("ip link set port1 down");
    client.resolve_name("printer");
    let started_at = Instant::now();
    client.resolve_name("scanner");
    assert!(started_at.elapsed() < Duration::from_secs(2), "elapsed={:?}", started_at.elapsed());
    run_script("ip link set port1 up");
    let expected = late.get_address();
    crate::support::wait_until(|| client.resolve_name("late"), |&address| address == expected);
}

#[test]
#[ignore = "needs root, iproute2 and mount"]
fn the_first_datagram_reaches_an_exposed_service_on_the_second_address_of_its_name() {
    let (testbed, client, _server) = start_pair();
    let service = UdpSocket::bind("[::1]:514").unwrap();
    service.set_read_timeout(Some(IO_TIMEOUT)).unwrap();
    let token = testbed.cluster.create_token("node");
    let agent = Namespace::open_current().run(|| {
        bind_etc_files(&testbed, "", "127.0.0.1 localhost\n::1 localhost\n");
        let options =
            ["--listen", "0.0.0.0:0", "--token", &token, "--expose=udp:514=localhost:514"];
        testbed.cluster.spawn_agent("syslog", &options)
    });
    agent.wait_until_forwarding();
    let address = client.resolve_name("syslog");
    let socket = client.namespace.run(|| UdpSocket::bind("0.0.0.0:0")).unwrap();
    socket.send_to(b"message", (address, 514)).unwrap();
    assert_eq!(service.recv(&mut [0; 16]).unwrap(), b"message".len());
}

#[test]
#[ignore = "needs root and iproute2"]
fn the_agent_ignores_sighup_without_a_terminal() {
    let (_testbed, client, server) = start_pair();
    send_signal(client.agent.get_pid(), Signal::HUP);
    connect_to_server(&client, &server);
}

#[test]
#[ignore = "needs root and iproute2"]
fn remove_tun_deletes_the_qdisc_unless_another_program_uses_it() {
    let (testbed, client, server) = start_pair();
    server.run_script("tc filter add dev eth0 egress bpf bytecode '1,6 0 0 0'");
    for (mut host, is_kept) in [(client, false), (server, true)] {
        host.agent.kill();
        host.namespace.run(|| testbed.cluster.run_ok(&["remove-tun"]));
        assert_eq!(host.run_script("tc qdisc show dev eth0").contains("clsact"), is_kept);
    }
}
