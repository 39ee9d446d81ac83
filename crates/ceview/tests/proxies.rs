//! What the operator sees of proxies, on loopback.

mod support;

use std::net::TcpListener;

use rustix::process::Signal;
use serde_json::{Value, json};
use support::{ALLOW_ALL, Agent, Cluster, allocate_address, send_signal, wait_until};

fn start_cluster() -> Cluster {
    let cluster = Cluster::start(1);
    cluster.run_ok(&["settings", "set", "proxy_tags=tag:server"]);
    cluster
}

#[track_caller]
fn wait_for_metrics(cluster: &Cluster, expected_lines: &[&str]) {
    let has_line = |metrics: &str, line| metrics.lines().any(|it| it == format!("ceview_{line}"));
    let has_lines = |metrics: &String| expected_lines.iter().all(|line| has_line(metrics, line));
    wait_until(|| cluster.scrape_metrics(), has_lines);
}

#[track_caller]
fn assert_contains(text: &str, expected: &str) {
    assert!(text.contains(expected), "expected={expected:?} text={text}");
}

fn format_status(cluster: &Cluster, agent: &Agent) -> String {
    cluster.run_ok(&["status", "--data-dir", agent.data_directory.to_str().unwrap()])
}

#[test]
fn every_report_names_the_proxy_until_its_tag_leaves_the_setting() {
    let cluster = start_cluster();
    let (server, scanner) =
        (cluster.start_proxy_agent("server"), cluster.start_agent("scanner", &[]));
    cluster.wait_for_proxy(&["server", "scanner"], Some("server"));
    assert_eq!(cluster.apply_policy(ALLOW_ALL, "complete")["state"], "complete");

    let status = scanner.wait_for_status(|status| status["proxy_name"] == "server");
    let [address, controller] = ["proxy", "controller"].map(|key| status[key].as_str().unwrap());
    assert_eq!(server.get_status()["listen"], address);
    assert_contains(&format_status(&cluster, &scanner), &format!("server at {address}"));
    assert_contains(&format_status(&cluster, &server), &format!("2 sessions on TCP {address}"));
    assert_eq!(scanner.run_check("proxies")["finding"], "1 of 1 answer, and the node uses server");
    assert_eq!(
        scanner.get_status()["control"]["connection_count"],
        status["control"]["connection_count"]
    );

    let show_node = |name| cluster.run_ok(&["node", "show", name]);
    assert_contains(&show_node("scanner"), &format!("{controller}, through proxy server"));
    assert_contains(&show_node("server"), &format!("2 sessions on TCP {address}"));
    let nodes = cluster.run_json(&["node", "list", "--proxy", "server"]);
    let service = json!({"lan_addresses": [address], "public_addresses": [], "session_count": 2});
    assert_eq!([&nodes[0]["proxy_service"], &nodes[1]["proxy_service"]], [&Value::Null, &service]);
    let lines = ["proxy_uplinks 1", "proxy_bypassing_sessions 0", "proxies{state=\"up\"} 1.0"];
    wait_for_metrics(&cluster, &[&lines[..], &["sessions{path=\"proxied\"} 2.0"]].concat());

    cluster.run_ok(&["settings", "set", "proxy_tags=none"]);
    cluster.wait_for_proxy(&["server", "scanner"], None);
    server.wait_for_status(|status| status["proxied_session_count"].is_null());
    assert_contains(&show_node("scanner"), &format!("{controller}, directly"));
    assert_eq!(cluster.run_json(&["node", "list", "--proxy", "server"]), json!([]));
    wait_for_metrics(&cluster, &["sessions{path=\"direct\"} 2.0", "proxy_uplinks 0"]);
}

#[test]
fn a_proxy_reports_a_port_in_use_and_listens_once_it_is_free() {
    let cluster = start_cluster();
    let address = allocate_address();
    let occupant = TcpListener::bind(address).unwrap();
    let server = cluster.start_agent("server", &["--listen", &address.to_string()]);
    let list_failing = || cluster.run_json(&["node", "list", "--failing"]);
    let nodes = wait_until(list_failing, |nodes| nodes[0]["name"] == "server");
    let error = nodes[0]["error"].as_str().unwrap();
    assert_contains(error, &format!("TCP address={address}: Address already in use"));
    assert_contains(&format_status(&cluster, &server), error);
    let check = server.run_check("proxies");
    assert_eq!([&check["verdict"], &check["finding"]], ["warning", error]);
    wait_for_metrics(&cluster, &["proxies{state=\"down\"} 1.0", "failing_nodes 1"]);

    drop(occupant);
    wait_until(list_failing, |nodes| *nodes == json!([]));
    cluster.wait_for_proxy(&["server"], Some("server"));
    assert_eq!(server.read_log().matches(error).count(), 1);
}

#[test]
fn a_node_leaves_a_paused_proxy_and_a_rule_change_reaches_it() {
    let cluster = start_cluster();
    let (server, scanner) =
        (cluster.start_proxy_agent("server"), cluster.start_agent("scanner", &[]));
    cluster.wait_for_proxy(&["scanner"], Some("server"));
    send_signal(server.get_pid(), Signal::STOP);
    cluster.apply_policy(ALLOW_ALL, "enforced");
    cluster.wait_for_proxy(&["scanner"], None);
    scanner.wait_for_status(|status| status["rule_count"] != 0);
    wait_until(|| cluster.get_node("server"), |node| node["controller"].is_null());
    assert_eq!(cluster.get_node("server")["proxy_service"]["session_count"], 0);
}

#[test]
fn a_node_enrolls_through_its_control_proxy_without_a_direct_connection() {
    let (cluster, address) = (start_cluster(), allocate_address().to_string());
    let unused_address = allocate_address().to_string();
    let _server = cluster.start_agent("server", &["--listen", &address]);
    cluster.wait_for_proxy(&["server"], Some("server"));
    let arguments = ["--control-proxy", &unused_address, "--control-proxy", &address];
    let scanner = cluster.start_agent("scanner", &arguments);
    cluster.wait_for_proxy(&["scanner"], Some("server"));
    let status = scanner.get_status();
    assert_eq!(status["control"]["connection_count"], 1);
    assert_eq!(status["proxy"], address);
}
