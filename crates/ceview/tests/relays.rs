//! What the operator sees of dedicated relays, on loopback.

mod support;

use std::net::{SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

use rustix::process::Signal;
use serde_json::Value;
use support::{Agent, Cluster, allocate_address, send_signal, wait_until};

fn add_relay(cluster: &Cluster, name: &str, address: SocketAddr) -> String {
    cluster.run_ok(&["relay", "add", name, &address.to_string()]).trim().into()
}

#[track_caller]
fn wait_for_state(cluster: &Cluster, state: &str) -> Value {
    wait_until(|| cluster.run_json(&["relay", "list"]), |it| it[0]["state"] == state)
}

#[track_caller]
fn assert_fails(cluster: &Cluster, arguments: &[&str], expected: &str) {
    let output = cluster.run_command(arguments);
    let text = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && text.contains(expected), "{arguments:?}: {text}");
}

#[track_caller]
fn assert_exits(relay: &mut Agent, expected: &str) {
    assert!(!relay.wait_for_exit().success());
    assert!(relay.read_log().contains(expected), "expected={expected:?}");
}

fn answers_query(address: SocketAddr) -> bool {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.set_read_timeout(Some(Duration::from_millis(200))).unwrap();
    let mut query = [0; 62];
    query[0] = 0x81;
    socket.send_to(&query, address).and_then(|_| socket.recv(&mut query)).is_ok()
}

/// Returns the relay's metrics once `ceview_relay_has_controller` is `expected`.
#[track_caller]
fn wait_for_controller(metrics: SocketAddr, expected: u8) -> String {
    let line = format!("ceview_relay_has_controller {expected}");
    wait_until(|| support::scrape_address(metrics), |text| text.contains(&line))
}

#[test]
fn a_relay_stops_trusting_its_directory_before_a_controller_without_a_majority_closes_the_uplink() {
    let (cluster, address, metrics) = (Cluster::start(3), allocate_address(), allocate_address());
    let token = add_relay(&cluster, "east", address);
    let (listen, metrics_listen) = (address.to_string(), metrics.to_string());
    let arguments = ["--token", &token, "--listen", &listen, "--metrics-listen", &metrics_listen];
    let _relay = cluster.spawn_relay("east", &arguments);
    wait_for_state(&cluster, "live");
    // The first report of progress has expired by now, so an idle controller has to repeat it.
    std::thread::sleep(Duration::from_secs(2));
    wait_for_controller(metrics, 1);
    let pids = [1, 2].map(|index| cluster.get_controller_pid(index));
    pids.iter().for_each(|&pid| send_signal(pid, Signal::STOP));
    let stopped_at = Instant::now();
    wait_for_controller(metrics, 0);
    let elapsed = stopped_at.elapsed();
    pids.iter().for_each(|&pid| send_signal(pid, Signal::CONT));
    // An uplink is closed after 3 s of silence, or 3.5 s without a commit.
    assert!(elapsed < Duration::from_millis(2400), "elapsed={elapsed:?}");
    wait_for_controller(metrics, 1);
}

#[test]
fn a_relay_is_added_used_listed_and_removed() {
    let (cluster, address, metrics) = (Cluster::start(1), allocate_address(), allocate_address());
    // A node that sees an address other than its own publishes its relay.
    let agent = cluster.start_agent("gateway", &["--advertise", "127.0.0.9:9"]);
    let token = add_relay(&cluster, "East", address);
    assert_eq!(wait_for_state(&cluster, "pending")[0]["name"], "east");
    let (listen, metrics_listen) = (address.to_string(), metrics.to_string());
    let arguments = ["--token", &token, "--listen", &listen, "--metrics-listen", &metrics_listen];
    let mut relay = cluster.spawn_relay("east", &arguments);

    wait_until(|| cluster.get_node("gateway"), |node| node["relay"] == listen);
    let list =
        wait_until(|| wait_for_state(&cluster, "live"), |it| it[0]["report"]["node_count"] == 1);
    assert_eq!(list[0]["report"]["version"], env!("CARGO_PKG_VERSION"));
    assert!(cluster.run_ok(&["relay", "list"]).contains(&format!("east  {listen}  live")));
    let node_count_line = "ceview_relay_nodes{relay=\"east\"} 1\n";
    let (own_text, controller_text) = (wait_for_controller(metrics, 1), cluster.scrape_metrics());
    assert!(own_text.contains(node_count_line));
    assert!(controller_text.contains(node_count_line));
    assert!(controller_text.contains("ceview_relay_up{relay=\"east\"} 1\n"));

    let mut copy = cluster.spawn_relay("copy", &["--token", &token, "--listen", "127.0.0.1:0"]);
    assert_exits(&mut copy, "the token has enrolled another relay");

    relay.kill();
    wait_for_state(&cluster, "offline");
    relay.restart();
    wait_for_state(&cluster, "live");
    cluster.run_ok(&["relay", "remove", "east"]);
    assert_exits(&mut relay, "removed");
    agent
        .wait_for_status(|it| !it["relay"].is_null() && !it["relay"].to_string().contains(&listen));
    let audit = cluster.run_ok(&["audit"]);
    for entry in [&format!("add relay east at {listen}"), "enroll relay east", "remove relay east"]
    {
        assert!(audit.contains(entry), "entry={entry:?} audit={audit}");
    }
}

#[test]
fn a_relay_restarts_from_its_disk_without_a_controller() {
    let (cluster, address) = (Cluster::start(1), allocate_address());
    let (token, listen) = (add_relay(&cluster, "east", address), address.to_string());
    let mut relay = cluster.spawn_relay("east", &["--token", &token, "--listen", &listen]);
    wait_until(|| relay.read_log(), |log| log.contains("the relay is enrolled"));
    send_signal(cluster.get_controller_pid(0), Signal::STOP);
    send_signal(relay.get_pid(), Signal::TERM);
    assert!(relay.wait_for_exit().success());
    let _relay = cluster.spawn_relay("east", &["--listen", &listen]);
    wait_until(|| answers_query(address), |&has_answered| has_answered);
}

#[test]
fn bad_input_is_refused_with_its_cause() {
    let cluster = Cluster::start(1);
    let relay_token = add_relay(&cluster, "east", "192.0.2.1:7100".parse().unwrap());
    for (arguments, expected) in [
        (["add", "east", "192.0.2.2:7100"], "relay east exists at 192.0.2.1:7100"),
        (["add", "west", "192.0.2.1:7100"], "relay east exists"),
        (["add", "west", "192.0.2.2"], "expected HOST:PORT"),
        (["add", "west", "0.0.0.0:7100"], "nodes cannot reach a relay at"),
        (["add", "a/b", "192.0.2.2:7100"], "a/b"),
        (["remove", "west", "--json"], "no relay is named"),
    ] {
        let output = cluster.run_command(&[&["relay"], &arguments[..]].concat());
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(!output.status.success() && text.contains(expected), "{arguments:?}: {text}");
    }
    let directory = cluster.get_path("empty");
    let run =
        ["relay", "run", "--listen", "127.0.0.1:0", "--data-dir", directory.to_str().unwrap()];
    assert_fails(&cluster, &run, "pass the --token");
    assert_fails(&cluster, &[&run[..], &["--token", &relay_token[..40]]].concat(), "truncated");
    let node_token = cluster.create_token("tag:gateway");
    assert_fails(&cluster, &[&run[..], &["--token", &node_token]].concat(), "not that of a relay");
    assert_exits(&mut cluster.spawn_agent("node", &["--token", &relay_token]), "is unknown");
}
