//! Flow records from real agents to an HTTP collector and to a file.

mod app_support;
mod support;

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use app_support::{build_policy, connect_through_socks};
use rustix::process::Signal;
use serde_json::{Value, json};
use support::{
    Agent, Cluster, allocate_address, exchange_echo, send_signal, start_echo_server, wait_until,
};

/// Answers with status 503 until `is_available` is set.
#[derive(Default)]
struct Collector {
    is_available: AtomicBool,
    text: Mutex<String>,
}

impl Collector {
    /// Returns the collector and its URL.
    fn start() -> (Arc<Self>, String) {
        let (collector, listener) =
            (Arc::<Self>::default(), TcpListener::bind("127.0.0.1:0").unwrap());
        let url = format!("http://{}/flows?source=mesh", listener.local_addr().unwrap());
        let server = collector.clone();
        std::thread::spawn(move || {
            listener.incoming().flatten().for_each(|stream| _ = server.handle_request(&stream))
        });
        (collector, url)
    }

    fn handle_request(&self, mut stream: &std::net::TcpStream) -> Option<()> {
        let mut reader = BufReader::new(stream);
        let lines = reader.by_ref().lines().map_while(Result::ok);
        let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
        let length = head.iter().find_map(|it| it.strip_prefix("Content-Length: ")?.parse().ok());
        let mut body = vec![0; length?];
        reader.read_exact(&mut body).ok()?;
        assert_eq!(head[0], "POST /flows?source=mesh HTTP/1.1");
        if !self.is_available.load(Ordering::SeqCst) {
            return stream.write_all(b"HTTP/1.1 503 Service Unavailable\r\n\r\n").ok();
        }
        *self.text.lock().unwrap() += str::from_utf8(&body).unwrap();
        stream.write_all(b"HTTP/1.1 204 No Content\r\n\r\n").ok()
    }

    fn list_records(&self) -> Vec<Value> {
        parse_records(&self.text.lock().unwrap())
    }
}

/// Omits an incomplete last line, and the repetitions of a record.
fn parse_records(text: &str) -> Vec<Value> {
    let lines = text.split_inclusive('\n').filter(|line| line.ends_with('\n'));
    let mut ids = std::collections::HashSet::new();
    let records = lines.map(|line| serde_json::from_str::<Value>(line).unwrap());
    records.filter(|record| ids.insert(record["id"].to_string())).collect()
}

fn sum_field(records: &[Value], service: Option<&str>, field: &str) -> u64 {
    let records = records.iter().filter(|it| it["service"].as_str() == service);
    records.map(|record| record[field].as_u64().unwrap()).sum()
}

struct Fixture {
    client: Agent,
    server: Agent,
    proxy: SocketAddr,
    cluster: Cluster,
}

impl Fixture {
    fn start(client_options: &str, server_options: &str) -> Self {
        let (cluster, proxy) = (Cluster::start(1), allocate_address());
        let start_agent = |name, options: String| {
            cluster.start_agent(name, &Vec::from_iter(options.split_whitespace()))
        };
        let echo = start_echo_server();
        let server = start_agent("server", format!("--expose tcp:7={echo} {server_options}"));
        let client = start_agent("client", format!("--socks5 {proxy} {client_options}"));
        cluster.apply_policy(&build_policy(&["tcp:7"]), "complete");
        Self { client, server, proxy, cluster }
    }

    fn exchange_echo(&self) {
        exchange_echo(&connect_through_socks(self.proxy, "server", 7).unwrap()).unwrap();
    }
}

#[test]
fn records_name_both_nodes_the_rule_and_the_generation() {
    let ((collector, url), directory) = (Collector::start(), tempfile::tempdir().unwrap());
    collector.is_available.store(true, Ordering::SeqCst);
    let path = directory.path().join("flows.jsonl");
    let fixture = Fixture::start(
        &format!("--flow-log {url} --flow-log-interval 1"),
        &format!("--flow-log {} --flow-log-interval 1 --flow-log-tags audited", path.display()),
    );
    fixture.exchange_echo();
    let stream = connect_through_socks(fixture.proxy, "server", 7).unwrap();
    for (host, port) in [("server", 22), ("server", 22), ("hidden", 7)] {
        assert!(connect_through_socks(fixture.proxy, host, port).is_err());
    }
    let count_flows = |records: &Vec<Value>| {
        ["tcp:7", "tcp:22", "lookup"].map(|it| sum_field(records, Some(it), "flow_count"))
    };
    let records = wait_until(|| collector.list_records(), |it| count_flows(it) == [2, 2, 1]);
    let generation = fixture.client.get_status()["generation"].as_u64().unwrap();
    let rule = "tag:client -> tag:server tcp:7";
    for (service, expected) in [
        ("tcp:7", json!(["server", "allowed", rule, null, 7])),
        ("tcp:22", json!(["server", "denied", null, "denied by policy", 22])),
        ("lookup", json!(["hidden", "denied", null, "denied by policy, or no such node", null])),
    ] {
        let it = records.iter().find(|record| record["service"] == service).unwrap();
        let name = &it["destination"]["name"];
        assert_eq!(json!([name, it["verdict"], it["rule"], it["reason"], it["port"]]), expected);
        assert_eq!(it["source"]["address"], fixture.cluster.get_node("client")["addresses"][0]);
        assert_eq!([&it["source"]["name"], &it["reporter"]], ["client"; 2]);
        assert!((1..=generation).contains(&it["generation"].as_u64().unwrap()), "{it}");
    }

    // The server records only from when it has the tag, so it sees no new flow.
    assert!(!path.exists());
    fixture.cluster.submit_change(&["node", "tag", "server", "--add", "audited"], "complete");
    exchange_echo(&stream).unwrap();
    let read_file = || parse_records(&std::fs::read_to_string(&path).unwrap_or_default());
    let records =
        wait_until(read_file, |it| sum_field(it, Some("tcp:7"), "source_byte_count") > 2000);
    assert_eq!(sum_field(&records, Some("tcp:7"), "flow_count"), 0);
    let it = &records[0];
    assert_eq!(
        json!([it["source"]["name"], it["destination"]["name"], it["direction"], it["rule"]]),
        json!(["client", "server", "inbound", rule])
    );
    let report = fixture.server.wait_for_status(|it| it["flow_log"]["delivered_record_count"] != 0);
    assert_eq!(report["flow_log"]["lost_record_count"], 0);
}

/// A known issue: only a controller refuses a lookup.
#[test]
#[should_panic(expected = "the attempt has no record")]
fn an_attempt_to_reach_a_hidden_node_without_a_controller_has_a_record() {
    let (collector, url) = Collector::start();
    collector.is_available.store(true, Ordering::SeqCst);
    let fixture = Fixture::start(&format!("--flow-log {url} --flow-log-interval 1"), "");
    let _hidden = fixture.cluster.start_agent("hidden", &[]);
    fixture.exchange_echo();
    send_signal(fixture.cluster.get_controller_pid(0), Signal::KILL);
    // The record of the second attempt follows any of the first.
    for (host, port) in [("hidden", 7), ("server", 22)] {
        assert!(connect_through_socks(fixture.proxy, host, port).is_err());
    }
    let records = wait_until(
        || collector.list_records(),
        |it| sum_field(it, Some("tcp:22"), "flow_count") > 0,
    );
    let is_recorded = records.iter().any(|it| it["destination"]["name"] == "hidden");
    assert!(is_recorded, "the attempt has no record");
}

#[test]
fn records_outlast_an_outage_a_reload_and_a_restart() {
    let (collector, url) = Collector::start();
    let mut fixture = Fixture::start(&format!("--flow-log {url} --flow-log-interval 3600"), "");
    fixture.exchange_echo();
    fixture.client.reload();
    fixture.exchange_echo();
    send_signal(fixture.client.get_pid(), Signal::TERM);
    assert!(fixture.client.wait_for_exit().success());
    collector.is_available.store(true, Ordering::SeqCst);
    fixture.client.restart();
    let count_flows = |records: &Vec<Value>| sum_field(records, Some("tcp:7"), "flow_count");
    let records = wait_until(|| collector.list_records(), |it| count_flows(it) == 2);
    assert!(records.iter().all(|record| record["type"] == "flow"), "{records:?}");
}

#[test]
fn a_refused_reload_reports_no_crash() {
    let directory = tempfile::tempdir().unwrap();
    let [log_path, credentials] = ["flows", "credentials"].map(|it| directory.path().join(it));
    std::fs::write(&credentials, "user:password").unwrap();
    let options =
        format!("--flow-log {} --proxy-credentials {}", log_path.display(), credentials.display());
    let mut fixture = Fixture::start(&options, "");
    std::fs::remove_file(&credentials).unwrap();
    for _ in 0..3 {
        assert!(fixture.client.try_reload().unwrap_err().contains("--proxy-credentials"));
    }
    send_signal(fixture.client.get_pid(), Signal::TERM);
    assert!(fixture.client.wait_for_exit().success());
    let spool = std::fs::read_dir(fixture.client.data_directory.join("flow-spool")).unwrap();
    let paths = spool.map(|it| it.unwrap().path()).chain([log_path]);
    let records = parse_records(&String::from_iter(paths.flat_map(std::fs::read_to_string)));
    assert!(records.is_empty(), "{records:?}");
}

#[test]
fn a_full_spool_and_a_crash_are_reported_with_every_lost_record() {
    const SCANNED_PORT_COUNT: u64 = 60;
    let (collector, url) = Collector::start();
    let options = format!("--flow-log {url} --flow-log-interval 1 --flow-log-spool 16");
    let mut fixture = Fixture::start(&options, "");
    for port in 100..100 + SCANNED_PORT_COUNT as u16 {
        assert!(connect_through_socks(fixture.proxy, "server", port).is_err());
    }
    // Each port has one record, which is in a segment, or counted in a segment or in the marker.
    let spool_directory = fixture.client.data_directory.join("flow-spool");
    let read_spool = || {
        let paths = std::fs::read_dir(&spool_directory).unwrap().map(|it| it.unwrap().path());
        String::from_iter(paths.flat_map(std::fs::read_to_string))
    };
    let count_records = |records: &Vec<Value>| {
        let flow_count = records.iter().filter(|it| it["type"] == "flow").count() as u64;
        flow_count + sum_field(records, None, "lost_record_count")
    };
    let text = wait_until(read_spool, |it| count_records(&parse_records(it)) == SCANNED_PORT_COUNT);
    assert!(text.len() <= 17 << 10, "length={}", text.len());
    let status = fixture.client.wait_for_status(|it| it["flow_log"]["delivery_error"].is_string());
    assert!(status["flow_log"]["lost_record_count"].as_u64().unwrap() > 0);
    let directory = fixture.client.data_directory.to_str().unwrap();
    let status = fixture.cluster.run_ok(&["status", "--data-dir", directory]);
    assert!(status.contains("answered with status 503"), "{status}");

    fixture.client.kill();
    collector.is_available.store(true, Ordering::SeqCst);
    fixture.client.restart();
    wait_until(
        || collector.list_records(),
        |it| count_records(it) == SCANNED_PORT_COUNT && it.iter().any(|it| it["is_crash"] == true),
    );
}

#[test]
fn invalid_options_are_usage_errors() {
    for (options, expected) in [
        ("--flow-log flows.jsonl", "expected http://"),
        ("--flow-log https://127.0.0.1/", "expected http://"),
        ("--flow-log http://127.0.0.1:99999/", "expected http://"),
        ("--flow-log http://user@127.0.0.1:1/", "without a user name"),
        ("--flow-log http://127.0.0.1:1/ --flow-log-tags a.b", "invalid tag"),
        ("--flow-log-tags server", "--flow-log <DESTINATION>"),
    ] {
        let directory = tempfile::tempdir().unwrap();
        let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_ceview"));
        command.args(["agent", "--name", "a", "--data-dir"]).arg(directory.path());
        let output = command.args(options.split(' ')).output().unwrap();
        let text = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.code() == Some(2) && text.contains(expected), "{options}: {text}");
    }
}
