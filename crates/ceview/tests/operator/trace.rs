//! `ceview trace` and `ceview doctor --node`, with the faults that need no root.

use std::io::ErrorKind;
use std::net::{TcpListener, UdpSocket};

use ceview_api::{Client, ClientError, Config, ProbeMode, ProblemCode, TraceRequest};
use rustix::process::Signal;
use serde_json::json;

use crate::cluster::{assert_contains, render_policy};
use crate::support::{
    ALLOW_ALL, Agent, Cluster, allocate_address, send_signal, start_echo_server, wait_until,
};
use crate::trace_support::{expect_check, expect_trace, run_diagnosis};

fn allow_services(cluster: &Cluster, services: &[&str]) {
    let grants = Vec::from_iter(services.iter().map(|&it| ("tag:scanner", "tag:server", it)));
    cluster.apply_policy(&render_policy(&grants), "complete");
}

/// Starts `scanner`, and `server` with an echo server on port 7.
fn start_pair(cluster: &Cluster, scanner_options: &[&str], server_options: &[&str]) -> [Agent; 2] {
    let expose = format!("--expose=tcp:7={}", start_echo_server());
    let server = cluster.start_agent("server", &[server_options, &[&expose]].concat());
    [cluster.start_agent("scanner", scanner_options), server]
}

#[test]
fn probes_are_no_usage_after_a_reload() {
    let cluster = Cluster::start(1);
    let agents = start_pair(&cluster, &[], &[]);
    allow_services(&cluster, &["tcp:7", "icmp:*"]);
    for service in ["7", "icmp"] {
        expect_trace(&cluster, &format!("scanner server {service}"), "reachable", "reaches");
    }
    for agent in &agents {
        agent.reload();
    }
    let usage = wait_until(
        || cluster.run_json(&["policy", "usage"]),
        |it| it["unheard_nodes"]["total_count"] == 0,
    );
    let rules = usage["rules"].as_array().unwrap();
    assert!(
        rules.len() == 2 && rules.iter().all(|it| it["last_used_unix_ms"].is_null()),
        "{usage}"
    );
}

#[test]
fn trace_tells_a_denial_from_closed_ports_and_its_probes_are_no_usage() {
    let cluster = Cluster::start(1);
    let (forbidden, silent) =
        (TcpListener::bind("127.0.0.1:0").unwrap(), UdpSocket::bind("127.0.0.1:0").unwrap());
    let (forward, closed) = (allocate_address(), allocate_address());
    let server_options = [
        format!("--expose=tcp:22={}", forbidden.local_addr().unwrap()),
        format!("--expose=tcp:8={closed}"),
        format!("--expose=udp:9={}", silent.local_addr().unwrap()),
    ];
    let scanner_option = format!("--forward=tcp:{forward}=server:22");
    let [scanner, _server] =
        start_pair(&cluster, &[&scanner_option], &server_options.each_ref().map(String::as_str));
    allow_services(&cluster, &["tcp:7-9", "udp:8-9", "icmp:*", "gre:*"]);
    scanner.wait_for_status(|status| status["peers"][0]["name"] == "server");

    let trace = expect_trace(&cluster, "scanner server 7", "reachable", "reaches tcp:7 of server");
    assert_eq!(trace["policy"]["rules"][0]["line"], 3);
    for (end, other) in [("source", "destination"), ("destination", "source")] {
        let trace = wait_until(
            || run_diagnosis(&cluster, "trace scanner server 7").1,
            |it| it["probe"]["has_arrived"] == true,
        );
        let (report, node) = (&trace[end]["report"], &trace[other]["node"]);
        let expected = json!({"addresses": node["addresses"], "public_keys": node["public_keys"]});
        assert_eq!((&report["peer"], &report["is_allowed"]), (&expected, &json!(true)));
        assert!(report["lease_remaining_ms"].is_u64() && report["path"]["is_relayed"].is_boolean());
    }
    for (service, expected_finding, expected_text) in [
        ("icmp", "reachable", "reaches icmp"),
        ("8", "blocked port_closed", &*format!("its --expose target {closed} refuses")),
        ("9", "blocked port_closed", "neither --tun nor an --expose"),
        ("udp:8", "blocked port_closed", "neither --tun nor an --expose"),
        ("udp:9", "unknown no_reply", "neither answered nor rejected"),
        ("gre", "unknown not_probed", "its protocol has no probe"),
        ("7 --no-probe", "unknown not_probed", "no probe has tested it"),
    ] {
        expect_trace(
            &cluster,
            &format!("scanner server {service}"),
            expected_finding,
            expected_text,
        );
    }
    let usage = cluster.run_json(&["policy", "usage"]);
    let rules = usage["rules"].as_array().unwrap();
    assert!(
        rules.len() == 4 && rules.iter().all(|it| it["last_used_unix_ms"].is_null()),
        "{usage}"
    );

    let _connection = std::net::TcpStream::connect(forward);
    let drops = wait_until(
        || {
            run_diagnosis(&cluster, "trace scanner server 22 --peer").1["source"]["report"]["drops"]
                .take()
        },
        |drops| drops[0]["service"] == "tcp:22",
    );
    assert_eq!(drops[0]["reason"], "egress_denied");
    let trace = expect_trace(&cluster, "scanner server 22", "blocked denied_by_policy", "no rule");
    assert_eq!(trace["probe"]["is_sent"], false);
    forbidden.set_nonblocking(true).unwrap();
    assert_eq!(forbidden.accept().unwrap_err().kind(), ErrorKind::WouldBlock);
    let output = cluster.run_command(&["trace", "scanner", "server", "22"]);
    assert_eq!(str::from_utf8(&output.stderr), Ok(""));
    assert_contains(
        str::from_utf8(&output.stdout).unwrap(),
        &["blocked:  no rule allows tcp:22 from scanner to server\nnext:     ceview policy edit\n"],
    );
}

#[test]
fn trace_creates_a_peering_only_on_request() {
    let cluster = Cluster::start(1);
    let _agents = start_pair(&cluster, &[], &[]);
    cluster.apply_policy(ALLOW_ALL, "complete");
    let read_mesh = || {
        let overview = cluster.run_json(&["overview"]);
        ["generation", "peering_count"].map(|field| overview[field].as_u64().unwrap())
    };
    let [generation, _] = read_mesh();
    expect_trace(&cluster, "scanner server 8", "blocked port_closed", "closed on server");
    let trace = expect_trace(&cluster, "scanner server 7", "unknown not_peered", "not peers");
    assert_eq!(trace["next_command"], "ceview trace scanner server tcp:7 --peer");
    assert_eq!(read_mesh(), [generation, 0]);
    expect_trace(&cluster, "scanner server 7 --peer", "reachable", "reaches");
    assert_eq!(read_mesh()[1], 1);
}

#[test]
fn trace_names_the_end_that_is_reserved_or_silent() {
    let cluster = Cluster::start(1);
    // A metered node stays `live` for long after it has stopped.
    let [scanner, _server] = start_pair(&cluster, &["--metered"], &[]);
    cluster.run_ok(&["node", "add", "spare", "--tag", "server"]);
    allow_services(&cluster, &["tcp:7"]);
    scanner.wait_for_status(|status| status["peers"][0]["name"] == "server");
    expect_trace(&cluster, "scanner spare 7", "blocked not_forwarding", "spare is only reserved");

    send_signal(scanner.get_pid(), Signal::STOP);
    let trace = expect_trace(&cluster, "scanner server 7", "unknown silent", "scanner is silent");
    assert_eq!(trace["source"]["missing_report"], "no answer in time");
    let (status, finding) = expect_check(&cluster, "scanner", "response", "inconclusive");
    assert!(status == 3 && finding.starts_with("scanner is silent"), "{finding}");
}

#[test]
fn trace_names_the_end_that_is_offline_or_revoked() {
    let cluster = Cluster::start(1);
    let [scanner, mut server] = start_pair(&cluster, &[], &[]);
    allow_services(&cluster, &["tcp:7"]);
    scanner.wait_for_status(|status| status["peers"][0]["name"] == "server");
    server.kill();
    let expected_text = "server is offline: no controller hears it; the probe got no answer";
    expect_trace(&cluster, "scanner server 7", "blocked offline", expected_text);
    cluster.run_ok(&["node", "revoke", "server"]);
    expect_trace(&cluster, "scanner server 7", "blocked not_forwarding", "server is revoked");
}

/// Runs `block_flow` while both ends are paused, and traces before and after one has resumed.
fn assert_block_needs_one_end(block_flow: impl FnOnce(&Cluster), cause: &str, expected_text: &str) {
    let cluster = Cluster::start(1);
    let agents = start_pair(&cluster, &[], &[]);
    allow_services(&cluster, &["tcp:7"]);
    expect_trace(&cluster, "scanner server 7 --peer", "reachable", "reaches");
    agents.iter().for_each(|agent| send_signal(agent.get_pid(), Signal::STOP));
    block_flow(&cluster);
    expect_trace(&cluster, "scanner server 7", "unknown offline", expected_text);
    send_signal(agents[0].get_pid(), Signal::CONT);
    let trace = wait_until(
        || run_diagnosis(&cluster, "trace scanner server 7").1,
        |it| it["source"]["report"].is_object() && it["cause"] == cause,
    );
    assert_eq!(trace["verdict"], "blocked", "{trace:#}");
}

#[test]
fn a_cut_off_blocks_a_trace_only_once_one_end_has_it() {
    let cut_off_ends = |cluster: &Cluster| {
        cluster.run_ok(&["key", "rotate", "--node=server", "--deadline=2s", "--wait=saved"]);
    };
    assert_block_needs_one_end(cut_off_ends, "not_forwarding", "is cut off");
}

#[test]
fn a_revocation_blocks_a_trace_only_once_one_end_has_it() {
    let revoke_server = |it: &Cluster| _ = it.run_ok(&["node", "revoke", "server", "--wait=saved"]);
    assert_block_needs_one_end(revoke_server, "not_forwarding", "server is revoked");
}

#[test]
fn a_removed_rule_blocks_a_trace_only_once_one_end_has_it() {
    let remove_rule = |it: &Cluster| _ = it.apply_policy(&render_policy(&[]), "saved");
    assert_block_needs_one_end(remove_rule, "denied_by_policy", "the flow may still pass");
}

#[test]
fn a_revoked_grant_blocks_a_trace_only_once_one_end_has_it() {
    let cluster = Cluster::start(1);
    let agents = start_pair(&cluster, &[], &[]);
    let grant = cluster.run_json(&["access", "grant", "scanner", "server", "tcp:7", "--for=1h"]);
    expect_trace(&cluster, "scanner server 7 --peer", "reachable", "reaches");
    agents.iter().for_each(|agent| send_signal(agent.get_pid(), Signal::STOP));
    cluster.run_ok(&["access", "revoke", &grant["id"].to_string(), "--wait=saved"]);
    expect_trace(&cluster, "scanner server 7", "unknown offline", "the flow may still pass");
    expect_trace(&cluster, "scanner server 8", "blocked denied_by_policy", "no rule allows");
}

#[test]
fn a_staged_removal_blocks_a_trace_only_once_the_destination_has_it() {
    let cluster = Cluster::start(1);
    let [_scanner, server] = start_pair(&cluster, &[], &[]);
    allow_services(&cluster, &["tcp:7"]);
    expect_trace(&cluster, "scanner server 7 --peer", "reachable", "reaches");
    let path = cluster.get_path("staged.hujson");
    std::fs::write(&path, render_policy(&[])).unwrap();
    let change = cluster.run_json(&["policy", "apply", path.to_str().unwrap(), "--staged"]);
    send_signal(server.get_pid(), Signal::STOP);
    cluster.run_ok(&[
        "change",
        "advance",
        &change["id"].to_string(),
        "--node=server",
        "--wait=saved",
    ]);
    expect_trace(&cluster, "scanner server 7", "unknown offline", "the flow may still pass");
    send_signal(server.get_pid(), Signal::CONT);
    wait_until(
        || run_diagnosis(&cluster, "trace scanner server 7").1,
        |it| it["verdict"] == "blocked" && it["cause"] == "denied_by_policy",
    );
}

#[test]
fn each_controller_reaches_a_node_behind_a_proxy() {
    let cluster = Cluster::start(3);
    cluster.run_ok(&["settings", "set", "proxy_tags=tag:server"]);
    let _agents = start_pair(&cluster, &[], &[]);
    allow_services(&cluster, &["tcp:7"]);
    cluster.wait_for_proxy(&["scanner"], Some("server"));
    let config = Config::load(&cluster.get_config_path()).unwrap();
    for (index, address) in config.controllers.iter().enumerate() {
        let path = cluster.get_path(&format!("controller-{index}.toml"));
        let text = std::fs::read_to_string(cluster.get_config_path()).unwrap();
        let others = config.controllers.iter().filter(|other| *other != address);
        std::fs::write(&path, others.fold(text, |text, other| text.replace(other, address)))
            .unwrap();
        let option = format!("--config={}", path.display());
        let trace =
            expect_trace(&cluster, &format!("scanner server 7 {option}"), "reachable", "reaches");
        assert_eq!(trace["source"]["node"]["proxy"], "server");
        let (_, finding) = expect_check(&cluster, &format!("scanner {option}"), "proxies", "ok");
        assert_eq!(finding, "1 of 1 answer, and the node uses server");
    }
}

#[test]
fn probes_need_their_scope_and_valid_input_and_are_rate_limited() {
    let cluster = Cluster::start(1);
    let _agents = start_pair(&cluster, &[], &[]);
    allow_services(&cluster, &["tcp:7"]);
    let create_config = |name: &str, option: &str| {
        let path = cluster.get_path(name).display().to_string();
        cluster.run_ok(&["token", "create", "--operator", name, option, "--write-config", &path]);
        format!("--config={path}")
    };
    let [viewer, editor, support] =
        [("viewer", "--read-only"), ("editor", "--scope=policy"), ("support", "--scope=diagnose")]
            .map(|(name, option)| create_config(name, option));
    for (line, expected_error) in [
        (format!("trace scanner server 7 {viewer}"), "is read-only"),
        (format!("trace scanner server 7 --peer {editor}"), "lacks the scope diagnose"),
        (format!("doctor --node server {editor}"), "lacks the scope diagnose"),
        (format!("node rename server other {support}"), "lacks the scope nodes"),
        ("trace scanner scanner 7".into(), "both ends are the node scanner"),
        ("trace scanner missing 7".into(), "missing"),
        ("trace scanner server 70000".into(), "70000"),
        ("doctor --node server --time-limit 1h".into(), "must be from 2s to 45s"),
    ] {
        let output = cluster.run_command(&Vec::from_iter(line.split(' ')));
        assert_eq!((output.status.code(), &*output.stdout), (Some(1), &[][..]), "{line}");
        assert_contains(str::from_utf8(&output.stderr).unwrap(), &[expected_error]);
    }
    let passive = format!("scanner server 7 --no-probe {viewer}");
    expect_trace(&cluster, &passive, "unknown not_probed", "no probe has tested it");
    expect_trace(&cluster, &format!("scanner server 7 {support}"), "reachable", "reaches");

    let client = Client::new(&Config::load(&cluster.get_config_path()).unwrap()).unwrap();
    let [source, destination, service] = ["scanner", "server", "7"].map(String::from);
    let request =
        TraceRequest { source, destination, service, probe: ProbeMode::None, time_limit: None };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let wait_for_limit = |call: &dyn Fn() -> Vec<Option<ClientError>>, expected_subject: &str| {
        let is_expected = |error: &ClientError| {
            matches!(error, ClientError::Refused(it)
                if it.code == ProblemCode::RateLimited && it.message.starts_with(expected_subject))
        };
        wait_until(call, |errors| errors.iter().flatten().any(is_expected));
    };
    let doctor = async || client.run_doctor("server", &Default::default()).await.err();
    let run_doctors = || runtime.block_on(futures::future::join_all([(); 8].map(|()| doctor())));
    wait_for_limit(&run_doctors, "server has exceeded");
    let trace = async || client.trace_flow(&request).await.err();
    let run_traces = || runtime.block_on(futures::future::join_all([(); 30].map(|()| trace())));
    wait_for_limit(&run_traces, "token ");
}
