//! Agents keep a TCP transfer intact through every kind of change on a small MTU, between address
//! families and without UDP. Where they cannot carry traffic, `doctor` and `node show` say so.
//!
//! The controllers serve nodes on port 443, and no router sends an ICMP error.

mod nat_support;
mod support;

use std::io::Write;
use std::net::TcpStream;
use std::time::Duration;

use nat_support::*;
use serde_json::Value;
use support::{ALLOW_ALL, Agent, Cluster, exchange_echo, wait_until};

/// Runs `ceview doctor`, and returns the exit status and the check with `name`.
fn run_doctor(cluster: &Cluster, agent: &Agent, name: &str) -> (i32, Value) {
    let data_directory = agent.data_directory.to_str().unwrap();
    let output = cluster.run_command(&["doctor", "--json", "--data-dir", data_directory]);
    let checks: Vec<Value> = serde_json::from_slice(&output.stdout).unwrap();
    checks.iter().for_each(|check| println!("{check}"));
    (output.status.code().unwrap(), checks.into_iter().find(|check| check["name"] == name).unwrap())
}

#[track_caller]
fn assert_finding((status, check): (i32, Value), expected_status: i32, expected_text: &str) {
    assert!(check["finding"].as_str().unwrap().contains(expected_text), "check={check}");
    assert_eq!(status, expected_status);
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_direct_path_with_an_mtu_of_1280_keeps_a_transfer() {
    let (cluster, _controllers) = start_controllers(1);
    let site = Site::create(1, SYMMETRIC);
    site.limit_mtu(1280);
    let [_client, gateway] =
        transfer_through_changes(&cluster, &Namespace::open_current(), &site, false, || {});
    assert_finding(run_doctor(&cluster, &gateway, "mtu"), 0, "at least 1280 and under");
    // The control connection has to carry a generation of many segments too.
    let services: Vec<_> = (1..2000).map(|index| format!("tcp:{}", 2 * index)).collect();
    let policy = serde_json::json!({"grants": [{"src": ["*"], "dst": ["*"], "ip": services}]});
    cluster.apply_policy(&policy.to_string(), "complete");
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_relayed_path_that_shrinks_to_an_mtu_of_1280_keeps_a_transfer() {
    let (cluster, _controllers) = start_controllers(1);
    let [first, second] = [1, 2].map(|number| Site::create(number, SYMMETRIC));
    transfer_through_changes(&cluster, &first.host, &second, true, || second.limit_mtu(1280));
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn an_mtu_of_576_keeps_a_transfer_and_is_reported_if_no_interface_shows_it() {
    let (cluster, _controllers) = start_controllers(1);
    let site = Site::create(1, SYMMETRIC);
    let set_interface_mtu =
        |mtu| site.host.run(|| run_script(&format!("ip link set eth0 mtu {mtu}")));
    site.limit_mtu(576);
    set_interface_mtu(576);
    let [_client, gateway] =
        transfer_through_changes(&cluster, &Namespace::open_current(), &site, false, || {});
    assert_finding(run_doctor(&cluster, &gateway, "mtu"), 0, "at least 576 and under");
    set_interface_mtu(1500);
    assert_finding(run_doctor(&cluster, &gateway, "mtu"), 0, "drops full TCP segments");
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn an_ipv4_only_and_an_ipv6_only_node_keep_a_transfer_through_the_relay() {
    let (cluster, _controllers) = start_controllers_at(&[DUAL_STACK_HOST; 3]);
    let [first, second] = [1, 2].map(|number| Site::create(number, PORT_RESTRICTED));
    second.switch_to_ipv6();
    second.limit_mtu(1280);
    let [_client, gateway] = transfer_through_changes(&cluster, &first.host, &second, true, || {});
    assert_finding(run_doctor(&cluster, &gateway, "address families"), 0, "IPv6 only");
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn two_ipv6_firewalls_punch_a_direct_path() {
    let (cluster, _controllers) = start_controllers_at(&[DUAL_STACK_HOST]);
    let sites = [1, 2].map(|number| Site::create(number, SYMMETRIC));
    sites.iter().for_each(Site::switch_to_ipv6);
    transfer_through_changes(&cluster, &sites[0].host, &sites[1], false, || {});
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn doctor_names_the_missing_family_if_no_controller_has_both() {
    let (cluster, _controllers) = start_controllers_at(&[PUBLIC_IP, &format!("[{PUBLIC_IPV6}]")]);
    let [first, second] = [1, 2].map(|number| Site::create(number, PORT_RESTRICTED));
    second.switch_to_ipv6();
    let [_client, gateway] = start_agents(&cluster, &first.host, &second, &[]);
    let _connection = first.host.run(|| TcpStream::connect(FORWARD_ADDRESS).unwrap());
    gateway.wait_for_status(|status| status["peers"][0]["endpoint"].is_string());
    assert_finding(run_doctor(&cluster, &gateway, "address families"), 1, "no controller has both");
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_node_without_udp_keeps_a_transfer_over_tls() {
    let (cluster, _controllers) = start_controllers(3);
    let site = Site::create(1, SYMMETRIC);
    site.block_udp();
    site.limit_mtu(1280);
    let [_client, gateway] =
        transfer_through_changes(&cluster, &Namespace::open_current(), &site, true, || {});
    assert_finding(run_doctor(&cluster, &gateway, "udp"), 0, "UDP is blocked");
    assert_eq!(cluster.get_node("gateway")["error"], Value::Null);
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_connection_moves_to_tls_when_udp_stops_and_back_when_it_returns() {
    let (cluster, _controllers) = start_controllers(1);
    let site = Site::create(1, SYMMETRIC);
    let [_client, gateway] = start_agents(&cluster, &Namespace::open_current(), &site, &[]);
    let connection = TcpStream::connect(FORWARD_ADDRESS).unwrap();
    exchange_echo(&connection).unwrap();
    site.block_udp();
    exchange_echo(&connection).unwrap();
    assert_eq!(gateway.get_status()["relay"]["protocol"], "tls");
    let transfer = Transfer::start(connection);
    site.unblock_udp();
    gateway.wait_for_status(|status| {
        status["relay"]["protocol"] == "udp" && status["peers"][0]["is_relayed"] == false
    });
    transfer.wait_for_progress();
    transfer.finish();
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn generations_pass_while_the_relay_connection_is_full() {
    let (cluster, _controllers) = start_controllers(1);
    let site = Site::create(1, SYMMETRIC);
    let [_client, gateway] = start_agents(&cluster, &Namespace::open_current(), &site, &[]);
    // Only connections that are opened from now on get the mark.
    site.drop_packets("marked", "tcp flags syn ct mark set 1 ct mark 0");
    site.block_udp();
    let mut connection = TcpStream::connect(FORWARD_ADDRESS).unwrap();
    exchange_echo(&connection).unwrap();
    site.drop_packets("stalled", "ct mark 1");
    connection.set_write_timeout(Some(Duration::from_millis(500))).unwrap();
    while connection.write_all(&[0; 1 << 16]).is_ok() {}

    for policy in [ALLOW_ECHO, ALLOW_ALL, ALLOW_ECHO] {
        let generation = cluster.get_node("gateway")["generation"].as_u64();
        cluster.apply_policy(policy, "enforced");
        let node = cluster.get_node("gateway");
        assert!(node["state"] == "live" && node["generation"].as_u64() > generation, "node={node}");
    }
    assert_eq!(gateway.get_status()["control"]["connection_count"], 1);
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_node_with_only_its_control_connection_is_failing_until_udp_returns() {
    let (cluster, _controllers) = start_controllers(1);
    let site = Site::create(1, SYMMETRIC);
    let [_client, gateway] = start_agents(&cluster, &Namespace::open_current(), &site, &[]);
    gateway.wait_for_status(|status| status["relay"].is_object());
    site.block_udp();
    site.drop_packets("dials", "tcp flags syn");
    let _connection = TcpStream::connect(FORWARD_ADDRESS).unwrap();
    let node = wait_until(|| cluster.get_node("gateway"), |node| node["error"].is_string());
    assert!(node["error"].as_str().unwrap().contains("ceview doctor"), "node={node}");
    assert_eq!(cluster.run_json(&["overview"])["failing_node_count"], 1);
    assert_finding(run_doctor(&cluster, &gateway, "agent"), 1, "neither over UDP nor over TLS");

    site.unblock_udp();
    wait_until(|| cluster.get_node("gateway"), |node| node["error"].is_null());
}

/// `CEVIEW_IDLE_SECONDS=600` spans whole periods of every timer but the lease's.
#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn an_idle_metered_gateway_stays_within_its_daily_budget() {
    /// One more firing of each timer than the measured time accounts for.
    const MARGIN_BYTES: u64 = 1000;
    let idle_s = std::env::var("CEVIEW_IDLE_SECONDS").map_or(50, |text| text.parse().unwrap());
    let measure_uplink = |(uplink, daily_budget_bytes, configure): (&str, u64, fn(&Site))| {
        let (cluster, _controllers) = start_controllers_at(&[DUAL_STACK_HOST; 3]);
        let site = Site::create(1, SYMMETRIC);
        configure(&site);
        let _agents = start_agents(&cluster, &Namespace::open_current(), &site, &["--metered"]);
        let connect = || exchange_echo(&TcpStream::connect(FORWARD_ADDRESS).unwrap()).unwrap();
        connect();
        // The retries that follow a start and a first connection are no idle traffic.
        std::thread::sleep(Duration::from_secs(15));
        let byte_count = site.measure_traffic(Duration::from_secs(idle_s));
        println!("uplink={uplink} bytes_per_day={}", byte_count * 86_400 / idle_s);
        connect();
        let max_byte_count = daily_budget_bytes * idle_s / 86_400 + MARGIN_BYTES;
        assert!(
            (1..max_byte_count).contains(&byte_count),
            "uplink={uplink} byte_count={byte_count}"
        );
    };
    let uplinks: [(_, _, fn(&Site)); 3] = [
        ("nat", 1_500_000, |_| {}),
        ("ipv6", 1_850_000, Site::switch_to_ipv6),
        ("no-udp", 3_100_000, Site::block_udp),
    ];
    std::thread::scope(|scope| {
        uplinks.into_iter().for_each(|uplink| drop(scope.spawn(move || measure_uplink(uplink))));
    });
}
