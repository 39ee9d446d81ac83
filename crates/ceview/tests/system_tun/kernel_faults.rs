//! The agent forwards although system calls that it can do without are slow, or fail.

use std::net::TcpStream;
use std::time::{Duration, Instant};

use crate::app_support::MAX_GAP;
use crate::tun_support::{Host, Testbed};
use crate::{exchange_echo, start_pair, wait_for_echo};

/// Restarts the agent with the functions in the C `source` in place of libc's.
fn restart_with_library(testbed: &Testbed, host: &mut Host, source: &str) {
    let [path, library, marker] =
        ["fault.c", "fault.so", "marker"].map(|it| testbed.cluster.get_path(it));
    std::fs::write(&path, format!("#define MARKER {marker:?}\n{source}")).unwrap();
    host.run_script(&format!("cc -shared -fPIC -o {library:?} {path:?}"));
    host.agent.set_variable("LD_PRELOAD", &library);
    host.namespace.run(|| host.agent.restart());
}

/// Delays the dumps that take the kernel's RTNL lock, once the file `MARKER` exists.
const SLOW_DUMP_SOURCE: &str = r#"
#include <linux/rtnetlink.h>
#include <sys/socket.h>
#include <unistd.h>
ssize_t send(int descriptor, const void *bytes, size_t length, int flags) {
    const struct nlmsghdr *header = bytes;
    if (length >= sizeof *header && header->nlmsg_len == length && !access(MARKER, F_OK)
        && (header->nlmsg_type == RTM_GETLINK || header->nlmsg_type == RTM_GETTFILTER))
        sleep(3);
    return sendto(descriptor, bytes, length, flags, 0, 0);
}"#;

#[test]
#[ignore = "needs root, iproute2 and cc"]
fn a_slow_scan_of_the_links_delays_no_packet() {
    let (testbed, mut client, _server) = start_pair();
    restart_with_library(&testbed, &mut client, SLOW_DUMP_SOURCE);
    let stream = wait_for_echo(&client.namespace, "10.10.0.2:7");
    std::fs::write(testbed.cluster.get_path("marker"), "").unwrap();
    client.run_script("ip link set ceview0 mtu 1500");
    let mut echoed_at = Instant::now();
    let read_link = || {
        exchange_echo(&stream).unwrap();
        let gap = std::mem::replace(&mut echoed_at, Instant::now()).elapsed();
        assert!(gap < Duration::from_secs(2), "gap={gap:?}");
        client.run_script("ip link show ceview0")
    };
    crate::support::wait_until(read_link, |link| link.contains("mtu 1280 "));
}

/// Delays the changes of addresses by which a renumber starts and ends.
const SLOW_ADDRESS_SOURCE: &str = r#"
#include <linux/rtnetlink.h>
#include <sys/socket.h>
#include <unistd.h>
ssize_t send(int descriptor, const void *bytes, size_t length, int flags) {
    static int previous_type;
    const struct nlmsghdr *header = bytes;
    if (length >= sizeof *header && header->nlmsg_len == length && !access(MARKER, F_OK)
        && (header->nlmsg_type == RTM_NEWADDR || header->nlmsg_type == RTM_DELADDR)
        && header->nlmsg_type != previous_type) {
        previous_type = header->nlmsg_type;
        sleep(3);
    }
    return sendto(descriptor, bytes, length, flags, 0, 0);
}"#;

#[test]
#[ignore = "needs root, iproute2 and cc"]
fn a_slow_change_of_addresses_delays_the_renumber_but_no_packet() {
    let (testbed, mut client, _server) = start_pair();
    restart_with_library(&testbed, &mut client, SLOW_ADDRESS_SOURCE);
    let mut stream = wait_for_echo(&client.namespace, "10.10.0.2:7");
    std::fs::write(testbed.cluster.get_path("marker"), "").unwrap();
    let id = testbed.run_json("renumber 100.64.0.0/10 --manual-retire --wait saved")["id"].take();
    let wait_without_gap = |stream: &TcpStream, state: &str| {
        let get_state = || {
            let sent_at = Instant::now();
            exchange_echo(stream).unwrap();
            assert!(sent_at.elapsed() < MAX_GAP, "gap={:?}", sent_at.elapsed());
            testbed.run_json(&format!("change show {id}"))["state"].take()
        };
        crate::support::wait_until(get_state, |it| it == state);
    };
    wait_without_gap(&stream, "enforced");
    assert!(crate::get_route(&client, "100.64.0.2").contains("src 100.64.0.1"));
    stream = wait_for_echo(&client.namespace, "100.64.0.2:7");
    let approval = ["change", "approve-retire", &id.to_string(), "--yes", "--wait=saved"];
    crate::support::wait_until(|| testbed.cluster.run_command(&approval), |it| it.status.success());
    wait_without_gap(&stream, "complete");
}

/// Asks sock_diag for a protocol that has no module in place of UDP.
const MISSING_UDP_DIAG_SOURCE: &str = r#"
#include <linux/inet_diag.h>
#include <linux/sock_diag.h>
#include <linux/netlink.h>
#include <sys/socket.h>
ssize_t send(int descriptor, const void *bytes, size_t length, int flags) {
    const struct nlmsghdr *header = bytes;
    struct inet_diag_req_v2 *request = NLMSG_DATA(header);
    if (length == NLMSG_LENGTH(sizeof *request) && header->nlmsg_type == SOCK_DIAG_BY_FAMILY
        && request->sdiag_protocol == 17)
        request->sdiag_protocol = 253;
    return sendto(descriptor, bytes, length, flags, 0, 0);
}"#;

#[test]
#[ignore = "needs root, iproute2 and cc"]
fn a_udp_listener_holds_a_renumber_on_a_kernel_without_udp_diag() {
    let (testbed, mut client, _server) = start_pair();
    restart_with_library(&testbed, &mut client, MISSING_UDP_DIAG_SOURCE);
    wait_for_echo(&client.namespace, "10.10.0.2:7");
    let _listener = client.namespace.run(|| std::net::UdpSocket::bind("10.10.0.1:5140")).unwrap();
    let id = testbed.run_json("renumber 100.64.0.0/10 --wait running")["id"].take();
    let list_uses = || testbed.run_json(&format!("change old-addresses {id}")).to_string();
    crate::support::wait_until(list_uses, |uses| uses.contains("5140"));
}

#[test]
#[ignore = "needs root, iproute2 and cc"]
fn a_node_carries_traffic_and_finds_listeners_on_a_kernel_without_inet_diag() {
    let (testbed, mut client, _server) = start_pair();
    let source = MISSING_UDP_DIAG_SOURCE.replace("request->sdiag_protocol == 17", "1");
    restart_with_library(&testbed, &mut client, &source);
    wait_for_echo(&client.namespace, "10.10.0.2:7");
    let _listener = client.namespace.run(|| std::net::TcpListener::bind("10.10.0.1:5140")).unwrap();
    let id = testbed.run_json("renumber 100.64.0.0/10 --wait running")["id"].take();
    let list_uses = || testbed.run_json(&format!("change old-addresses {id}")).to_string();
    crate::support::wait_until(list_uses, |uses| uses.contains("5140"));
}

const FAILING_ADDRESS_SOURCE: &str = r#"
#include <errno.h>
#include <linux/rtnetlink.h>
#include <sys/socket.h>
ssize_t send(int descriptor, const void *bytes, size_t length, int flags) {
    const struct nlmsghdr *header = bytes;
    if (length >= sizeof *header && header->nlmsg_len == length && header->nlmsg_type == RTM_NEWADDR)
        return errno = EOPNOTSUPP, -1;
    return sendto(descriptor, bytes, length, flags, 0, 0);
}"#;

#[test]
#[ignore = "needs root, iproute2 and cc"]
fn doctor_fails_for_an_interface_that_was_never_configured() {
    let (testbed, mut client, _server) = start_pair();
    client.agent.kill();
    client.run_script(concat!(env!("CARGO_BIN_EXE_ceview"), " remove-tun"));
    restart_with_library(&testbed, &mut client, FAILING_ADDRESS_SOURCE);
    client.agent.wait_for_status(|status| status["error"].is_string());
    let (status, text) = crate::exclusions::run_doctor(&testbed, &client);
    assert!(status == Some(1) && text.contains("the kernel interface passes nothing"), "{text}");
    assert!(!text.contains("firewall drops"), "{text}");
}

const FAILING_BIND_SOURCE: &str = r#"
#include <errno.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>
int bind(int descriptor, const struct sockaddr *address, socklen_t length) {
    return address->sa_family == AF_UNIX ? (errno = EIO, -1) : syscall(SYS_bind, descriptor, address, length);
}"#;

#[test]
#[ignore = "needs root, iproute2 and cc"]
fn an_agent_starts_although_its_disk_fails_to_create_the_socket_file() {
    let (testbed, mut client, _server) = start_pair();
    restart_with_library(&testbed, &mut client, FAILING_BIND_SOURCE);
    wait_for_echo(&client.namespace, "10.10.0.2:7");
    assert!(client.agent.read_log().contains("cannot bind"));
}
