//! `ceview agent` across restarts, disk faults, controller faults, cut-off and revocation.

mod support;

use std::fs;
use std::net::{SocketAddr, TcpStream};
use std::os::unix::fs::PermissionsExt;

use rustix::process::{Pid, Resource, Rlimit, Signal, prlimit};
use serde_json::Value;
use support::{
    ALLOW_ALL, Agent, Cluster, allocate_address, exchange_echo, send_signal, start_echo_server,
    wait_until,
};

const ALLOW_ECHO: &str = r#"{"grants": [{"src": ["*"], "dst": ["*"], "ip": ["tcp:7"]}]}"#;

/// A client that forwards a local port to the echo port of a server.
struct Pair {
    client: Agent,
    server: Agent,
    forward: SocketAddr,
    cluster: Cluster,
}

impl Pair {
    fn start(settings: &[&str]) -> Self {
        let cluster = Cluster::start(1);
        cluster.run_ok(&[&["settings", "set", "drain=100ms"], settings].concat());
        cluster.apply_policy(ALLOW_ALL, "complete");
        let forward = allocate_address();
        let server =
            cluster.start_agent("server", &["--expose", &format!("tcp:7={}", start_echo_server())]);
        let client =
            cluster.start_agent("client", &["--forward", &format!("tcp:{forward}=server:7")]);
        let pair = Self { client, server, forward, cluster };
        pair.connect().unwrap();
        pair
    }

    fn connect(&self) -> std::io::Result<TcpStream> {
        let stream = TcpStream::connect(self.forward)?;
        exchange_echo(&stream).map(|()| stream)
    }

    fn signal_controller(&self, signal: Signal) {
        send_signal(self.cluster.get_controller_pid(0), signal);
    }

    fn ping_server(&self) -> String {
        let request = ceview_agent::apps::PingRequest {
            host: "server".into(),
            payload_length: 8,
            timeout_ms: 5000,
        };
        let request = ceview_agent::local::Request::Ping(request);
        let reply: Value =
            ceview_agent::local::send_request(&self.client.data_directory, &request).unwrap();
        reply.to_string()
    }
}

#[test]
fn connection_outlives_a_rule_change_a_rotation_and_a_renumber() {
    let pair = Pair::start(&[]);
    let (stream, before) = (pair.connect().unwrap(), pair.server.get_status());
    pair.cluster.apply_policy(ALLOW_ECHO, "complete");
    exchange_echo(&stream).unwrap();
    pair.cluster.submit_change(&["key", "rotate", "--all"], "complete");
    exchange_echo(&stream).unwrap();
    pair.cluster.submit_change(&["renumber", "100.64.0.0/10"], "complete");
    let after = pair.server.wait_for_status(|status| status["addresses"][1].is_null());
    exchange_echo(&stream).unwrap();
    assert_ne!(after["addresses"], before["addresses"]);
    assert_ne!(after["public_keys"], before["public_keys"]);
    assert_eq!(after["control"]["connection_count"], 1);

    pair.cluster.apply_policy("{}", "complete");
    assert!(exchange_echo(&stream).is_err());
}

#[test]
fn two_peers_that_are_revoked_together_hold_no_change() {
    let pair = Pair::start(&[]);
    pair.connect().unwrap();
    let agents = [&pair.client, &pair.server];
    agents.iter().for_each(|agent| support::send_signal(agent.get_pid(), Signal::STOP));
    pair.cluster.run_ok(&["node", "revoke", "client", "server", "--wait", "saved"]);
    agents.iter().for_each(|agent| support::send_signal(agent.get_pid(), Signal::CONT));
    pair.cluster.apply_policy("{}", "complete");
    pair.cluster.apply_policy(ALLOW_ECHO, "complete");
    assert_eq!(agents.map(|agent| agent.get_status()["stop_reason"].take()), ["revoked"; 2]);
}

#[test]
fn restarted_node_keeps_its_identity_and_waits_for_a_lease() {
    let mut pair = Pair::start(&[]);
    let before = pair.server.get_status();
    pair.signal_controller(Signal::STOP);
    pair.server.restart();
    let status = pair.server.wait_for_status(|status| status["error"].is_string());
    assert_eq!(status["stop_reason"], "no_lease");

    pair.signal_controller(Signal::CONT);
    let after = pair.server.wait_until_forwarding();
    for field in ["node_id", "addresses", "public_keys", "listen"] {
        assert_eq!(after[field], before[field], "field={field}");
    }
    pair.connect().unwrap();
}

/// A known issue: a starting agent cannot tell a lease that is about to arrive from an outage.
#[test]
#[should_panic(expected = "the refusal waited for a lease")]
fn starting_agent_without_a_lease_refuses_immediately() {
    let mut pair = Pair::start(&[]);
    pair.signal_controller(Signal::STOP);
    pair.client.restart();
    pair.client.wait_for_status(|status| status["stop_reason"] == "no_lease");
    let stream = wait_until(|| TcpStream::connect(pair.forward), Result::is_ok).unwrap();
    stream.set_read_timeout(Some(std::time::Duration::from_secs(1))).unwrap();
    let is_pending =
        stream.peek(&mut [0]).is_err_and(|it| it.kind() == std::io::ErrorKind::WouldBlock);
    assert!(!is_pending, "the refusal waited for a lease");
}

#[test]
fn doctor_passes_while_a_peer_is_offline_and_names_the_cause_of_a_failure() {
    let mut pair = Pair::start(&[]);
    pair.connect().unwrap();
    pair.server.kill();
    let run_doctor = |agent: &Agent| {
        let data_directory = agent.data_directory.to_str().unwrap();
        let output = pair.cluster.run_command(&["doctor", "--data-dir", data_directory]);
        (output.status.code(), String::from_utf8(output.stderr).unwrap())
    };
    assert_eq!(run_doctor(&pair.client), (Some(0), String::new()));
    pair.signal_controller(Signal::KILL);
    // The client has a lease, and `doctor` does not test whether it reaches a peer.
    for (agent, expected_status, expected_cause) in
        [(&pair.server, 1, "no agent answers"), (&pair.client, 3, "0 of 1 answer")]
    {
        let (status, error) = run_doctor(agent);
        assert!(status == Some(expected_status) && error.contains(expected_cause), "error={error}");
    }
}

#[test]
fn doctor_of_many_nodes_examines_one_that_does_not_forward() {
    let cluster = Cluster::start(1);
    let token = cluster.create_token("tag:fleet");
    let host = cluster.spawn_agent("fleet", &["--nodes", "2", "--token", &token]);
    host.wait_for_status(|it| (0..2).all(|index| it[index]["stop_reason"].is_null()));
    cluster.submit_change(&["node", "revoke", "fleet-2"], "complete");
    host.wait_for_status(|statuses| statuses[1]["stop_reason"] == "revoked");
    let doctor = ["doctor", "--data-dir", host.data_directory.to_str().unwrap()];
    let output = cluster.run_command(&doctor);
    let error = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.code() == Some(1) && error.contains("revoked"), "error={error}");
    assert!(String::from_utf8(output.stdout).unwrap().contains("fleet-2"));
    cluster.run_ok(&[&doctor[..], &["--name", "fleet-1"]].concat());
}

#[test]
fn status_selects_a_renamed_node_by_the_name_that_it_lists() {
    let cluster = Cluster::start(1);
    let token = cluster.create_token("tag:fleet");
    let host = cluster.spawn_agent("fleet", &["--nodes", "2", "--token", &token]);
    host.wait_for_status(|it| (0..2).all(|index| it[index]["stop_reason"].is_null()));
    cluster.submit_change(&["node", "rename", "fleet-1", "spare"], "complete");
    cluster.submit_change(&["node", "rename", "fleet-2", "fleet-1"], "complete");
    host.wait_for_status(|it| it[0]["name"] == "spare" && it[1]["name"] == "fleet-1");
    let data_directory = host.data_directory.to_str().unwrap();
    for (name, expected) in [("fleet-1", "fleet-1"), ("Spare", "spare"), ("fleet-2", "fleet-1")] {
        let status = cluster.run_json(&["status", "--data-dir", data_directory, "--name", name]);
        assert_eq!(status["name"], expected, "name={name}");
    }
}

#[test]
fn node_show_does_not_call_a_suspected_old_disk_a_duplicate() {
    let cluster = Cluster::start(1);
    cluster.run_ok(&["settings", "set", "offline_start_tags=tag:server"]);
    let _agent = cluster.start_agent("server", &[]);
    cluster.apply_policy(ALLOW_ALL, "enforced");
    let show_node = || cluster.run_ok(&["node", "show", "server"]);
    let text = wait_until(show_node, |text| text.contains("server~earlier"));
    assert!(!text.contains("duplicate"), "{text}");
    assert!(text.contains("`ceview node confirm-down server~earlier`"), "{text}");
}

#[test]
fn doctor_and_status_time_out_on_a_hung_agent() {
    let cluster = Cluster::start(1);
    let agent = cluster.start_agent("node", &[]);
    send_signal(agent.get_pid(), Signal::STOP);
    let data_directory = agent.data_directory.to_str().unwrap();
    for (command, timeout) in [("doctor", "200ms"), ("status", "200ms"), ("status", "0ns")] {
        let started_at = std::time::Instant::now();
        let output =
            cluster.run_command(&[command, "--data-dir", data_directory, "--timeout", timeout]);
        assert!(started_at.elapsed() < ceview_agent::local::REQUEST_TIMEOUT / 2);
        let error = String::from_utf8(output.stderr).unwrap();
        assert_eq!(output.status.code(), Some(1), "error={error}");
        assert!(error.contains(&format!("within timeout={timeout}")), "error={error}");
    }
}

#[test]
fn restarted_node_restores_its_tunnels_without_traffic() {
    let mut pair = Pair::start(&[]);
    pair.client.restart();
    pair.client.wait_for_status(|status| status["tunnel_count"] == 1);
}

#[test]
fn offline_start_resumes_without_a_controller() {
    let mut pair = Pair::start(&["offline_start_tags=tag:server"]);
    send_signal(pair.server.get_pid(), Signal::TERM);
    assert!(pair.server.wait_for_exit().success());
    assert!(pair.cluster.get_node("server")["lease_expires_unix_ms"].is_number());
    pair.signal_controller(Signal::STOP);
    pair.server.restart();
    assert!(pair.server.wait_until_forwarding()["controller"].is_null());
    pair.connect().unwrap();
}

#[test]
fn cut_off_node_is_told_by_a_peer_that_has_rotated_and_restarted() {
    for is_server_cut_off in [false, true] {
        let mut pair = Pair::start(&["offline_start_tags=tag:client", "grace=1s"]);
        send_signal(pair.client.get_pid(), Signal::TERM);
        pair.client.wait_for_exit();
        if is_server_cut_off {
            pair.server.kill();
        }
        pair.cluster.submit_change(&["key", "rotate", "--all", "--deadline", "3s"], "complete");
        assert_eq!(pair.cluster.get_node("client")["state"], "cut_off");
        pair.server.restart();
        pair.server.wait_until_forwarding();
        pair.signal_controller(Signal::KILL);
        pair.client.restart();
        pair.client.wait_until_forwarding();
        let reply = pair.ping_server();
        assert!(reply.contains("cut off"), "reply={reply} is_server_cut_off={is_server_cut_off}");
        assert_eq!(pair.client.get_status()["stop_reason"], "cut_off");
    }
}

#[test]
fn clean_shutdown_releases_the_lease() {
    let mut pair = Pair::start(&[]);
    for agent in [&mut pair.client, &mut pair.server] {
        send_signal(agent.get_pid(), Signal::TERM);
        assert!(agent.wait_for_exit().success());
    }
    // With a lease at either end, the removal of their flow would stay open for a day.
    pair.cluster.apply_policy("{}", "complete");
}

#[test]
fn old_disk_resyncs_before_it_forwards() {
    let mut pair = Pair::start(&[]);
    let (database, copy) =
        (pair.server.data_directory.join("nodes.redb"), pair.cluster.get_path("copy"));
    pair.server.kill();
    fs::copy(&database, &copy).unwrap();
    pair.server.restart();
    pair.server.wait_until_forwarding();
    // Each acknowledgement says that the change before it is stored.
    for policy in [ALLOW_ECHO, ALLOW_ALL, ALLOW_ECHO] {
        let generation = pair.cluster.apply_policy(policy, "enforced")["generation"].as_u64();
        pair.server.wait_for_status(|status| status["persisted_generation"].as_u64() >= generation);
        wait_until(
            || pair.cluster.get_node("server")["generation"].as_u64(),
            |acked| *acked >= generation,
        );
    }
    let incarnation = pair.cluster.get_node("server")["incarnation"].as_u64();

    pair.server.kill();
    fs::copy(&copy, &database).unwrap();
    pair.server.restart();
    assert_eq!(pair.server.wait_until_forwarding()["rule_count"], 1);
    assert!(pair.cluster.get_node("server")["incarnation"].as_u64() > incarnation);
    pair.connect().unwrap();

    // Once the keys on the old disk are retired, nothing on it proves the node's identity.
    pair.cluster.submit_change(&["key", "rotate", "--all"], "complete");
    pair.server.kill();
    fs::copy(&copy, &database).unwrap();
    pair.server.restart();
    assert_eq!(pair.server.wait_for_exit().code(), Some(1));
    assert!(pair.server.read_log().contains("enroll it again"));
}

#[test]
fn empty_disk_needs_a_replacement_token() {
    let mut pair = Pair::start(&[]);
    let addresses = pair.server.get_status()["addresses"].clone();
    pair.server.kill();
    fs::remove_dir_all(&pair.server.data_directory).unwrap();
    pair.server.restart();
    assert_eq!(pair.server.wait_for_exit().code(), Some(1));
    assert!(pair.server.read_log().contains("enrollment refused"));

    let token = pair.cluster.run_ok(&["token", "create", "--replace", "server"]);
    let expose = format!("tcp:7={}", start_echo_server());
    pair.server =
        pair.cluster.spawn_agent("server", &["--token", token.trim(), "--expose", &expose]);
    assert_eq!(pair.server.wait_until_forwarding()["addresses"], addresses);
    wait_until(|| pair.connect(), Result::is_ok).unwrap();
}

#[test]
fn node_with_a_full_disk_acknowledges_and_replays_after_a_restart() {
    let mut pair = Pair::start(&[]);
    let pid = Pid::from_raw(pair.server.get_pid() as i32);
    prlimit(pid, Resource::Fsize, Rlimit { current: Some(0), maximum: None }).unwrap();
    let generation =
        pair.cluster.apply_policy(ALLOW_ECHO, "enforced")["generation"].as_u64().unwrap();
    let status = pair
        .server
        .wait_for_status(|status| status["rule_count"] == 1 && status["error"].is_string());
    assert!(status["persisted_generation"].as_u64() < Some(generation), "{status}");
    let has_acked =
        |node: &Value| node["error"].is_string() && node["generation"].as_u64() >= Some(generation);
    let incarnation =
        wait_until(|| pair.cluster.get_node("server"), has_acked)["incarnation"].clone();
    pair.connect().unwrap();

    pair.server.kill();
    pair.server.restart();
    assert_eq!(pair.server.wait_until_forwarding()["rule_count"], 1);
    let node = wait_until(|| pair.cluster.get_node("server"), |node| node["error"].is_null());
    assert_eq!(node["incarnation"], incarnation);
}

#[test]
fn metered_node_is_offline_after_an_unanswered_update_but_not_with_a_full_disk() {
    let cluster = Cluster::start(1);
    // Only such a node leaves updates unacknowledged because of its disk.
    cluster.run_ok(&["settings", "set", "offline_start_tags=tag:full"]);
    let [full, paused, mut killed] =
        ["full", "paused", "killed"].map(|name| cluster.start_agent(name, &["--metered"]));
    let limit = Rlimit { current: Some(0), maximum: None };
    prlimit(Pid::from_raw(full.get_pid() as i32), Resource::Fsize, limit).unwrap();
    cluster.apply_policy(ALLOW_ALL, "running");
    wait_until(|| cluster.get_node("full"), |node| node["error"].is_string());

    // The error is the same for this change, so the node has no new status to send.
    killed.kill();
    cluster.apply_policy(ALLOW_ECHO, "complete");
    send_signal(paused.get_pid(), Signal::STOP);
    cluster.apply_policy(ALLOW_ALL, "running");
    wait_until(|| cluster.get_node("paused"), |node| node["state"] == "offline");
    assert_eq!(full.get_status()["control"]["connection_count"], 1);
    let states = ["full", "killed"].map(|name| cluster.get_node(name)["state"].clone());
    assert_eq!(states, ["live", "offline"]);
}

#[test]
fn expired_lease_stops_forwarding_until_a_controller_answers() {
    let pair = Pair::start(&["offline_deadline=5s"]);
    pair.signal_controller(Signal::STOP);
    pair.client.wait_for_status(|status| status["stop_reason"] == "lease_expired");
    assert!(pair.ping_server().contains("lease expired"));
    pair.signal_controller(Signal::CONT);
    wait_until(|| pair.connect(), Result::is_ok).unwrap();
}

#[test]
fn cut_off_node_resyncs_with_fresh_keys() {
    let pair = Pair::start(&["grace=1s"]);
    let before = pair.server.get_status();
    send_signal(pair.server.get_pid(), Signal::STOP);
    pair.cluster.submit_change(&["key", "rotate", "--all", "--deadline", "1s"], "complete");
    assert_eq!(pair.cluster.get_node("server")["state"], "cut_off");
    wait_until(|| pair.ping_server(), |reply| reply.contains("peer cut off"));

    send_signal(pair.server.get_pid(), Signal::CONT);
    let node = wait_until(|| pair.cluster.get_node("server"), |node| node["state"] == "live");
    assert_ne!(node["public_keys"][0], before["public_keys"][0]);
    assert!(pair.server.read_log().contains("the node was cut off"));
    wait_until(|| pair.connect(), Result::is_ok).unwrap();
}

#[test]
fn revoked_node_stops_and_says_so_also_after_a_restart() {
    let mut pair = Pair::start(&["offline_start_tags=tag:client"]);
    pair.cluster.submit_change(&["node", "revoke", "client"], "complete");
    pair.client.wait_for_status(|status| status["stop_reason"] == "revoked");
    assert!(pair.ping_server().contains("revoked"));
    pair.client.restart();
    pair.client.wait_for_status(|status| status["stop_reason"] == "revoked");
    assert!(pair.connect().is_err());
}

#[test]
fn nodes_leave_a_silent_controller_and_a_killed_one() {
    let cluster = Cluster::start(3);
    let token = cluster.create_token("tag:fleet");
    let host = cluster.spawn_agent("fleet", &["--nodes", "40", "--token", &token]);
    let wait_for_controller_count = |expected: usize| {
        host.wait_for_status(|statuses| {
            let controllers =
                statuses.as_array().unwrap().iter().map(|status| status["controller"].as_str());
            let controllers: Option<std::collections::BTreeSet<_>> = controllers.collect();
            controllers.is_some_and(|controllers| controllers.len() == expected)
        })
    };
    wait_for_controller_count(3);
    send_signal(cluster.get_controller_pid(0), Signal::STOP);
    wait_for_controller_count(2);
    send_signal(cluster.get_controller_pid(0), Signal::CONT);
    send_signal(cluster.get_controller_pid(1), Signal::KILL);
    cluster.apply_policy(ALLOW_ECHO, "saved");
    host.wait_for_status(|statuses| {
        statuses.as_array().unwrap().iter().all(|status| status["rule_count"] == 1)
    });
}

#[test]
fn bad_arguments_exit_with_a_clear_error() {
    let (cluster, other_cluster) = (Cluster::start(1), Cluster::start(1));
    let token = cluster.create_token("tag:a");
    let running = cluster.start_agent("running", &[]);
    let mut wrong_secret: ceview_proto::EnrollmentToken = token.parse().unwrap();
    wrong_secret.secret[0] ^= 1;
    let mut wrong_anchor: ceview_proto::EnrollmentToken =
        other_cluster.create_token("tag:a").parse().unwrap();
    wrong_anchor.controllers = wrong_secret.controllers.clone();
    let listen = running.get_status()["listen"].as_str().unwrap().to_owned();
    let test_cases: [(&str, &[&str], &str); 7] = [
        ("no-token", &[], "pass --token"),
        ("truncated", &["--token", &token[..token.len() - 9]], "truncated or altered"),
        ("wrong-secret", &["--token", &wrong_secret.to_string()], "enrollment refused"),
        ("wrong-anchor", &["--token", &wrong_anchor.to_string()], "not issued by this cluster"),
        ("Bad_Name", &["--token", &token], "invalid --name"),
        ("port-in-use", &["--token", &token, "--listen", &listen], "cannot bind"),
        ("running", &[], "in use by another agent"),
    ];
    for (name, arguments, expected_error) in test_cases {
        let mut agent = cluster.spawn_agent(name, arguments);
        assert_eq!(agent.wait_for_exit().code(), Some(1), "name={name}");
        assert!(agent.read_log().contains(expected_error), "name={name}");
    }
    assert_eq!(cluster.run_json(&["node", "list"]).as_array().unwrap().len(), 1);
    running.wait_until_forwarding();

    let get_mode = |path: &std::path::Path| path.metadata().unwrap().permissions().mode() & 0o777;
    assert_eq!(get_mode(&running.data_directory), 0o700);
    for entry in running.data_directory.read_dir().unwrap().flatten() {
        assert_eq!(get_mode(&entry.path()), 0o600, "entry={entry:?}");
    }
}

#[test]
fn data_directory_keeps_its_node_under_any_name_and_no_token() {
    let cluster = Cluster::start(1);
    let directory = cluster.get_path("disk");
    std::fs::create_dir(&directory).unwrap();
    std::fs::write(directory.join("token"), cluster.create_token("tag:a") + "\r\n").unwrap();
    let spare_token = format!("--token={}", cluster.create_token("tag:a"));
    for (name, arguments) in [("GW-01", &[][..]), ("new_host_name", &[spare_token.as_str()])] {
        std::os::unix::fs::symlink(&directory, cluster.get_path(name)).unwrap();
        let status = cluster.spawn_agent(name, arguments).wait_until_forwarding();
        assert_eq!(status["name"], "gw-01");
        wait_until(|| directory.join("token").exists(), |exists| !exists);
    }
    assert_eq!(cluster.run_json(&["node", "list"]).as_array().unwrap().len(), 1);
}

#[test]
fn copy_of_a_data_directory_is_refused_and_then_replaces_a_silent_original() {
    let pair = Pair::start(&[]);
    let cluster = &pair.cluster;
    send_signal(pair.server.get_pid(), Signal::STOP);
    fs::create_dir(cluster.get_path("copy")).unwrap();
    fs::copy(cluster.get_path("server/nodes.redb"), cluster.get_path("copy/nodes.redb")).unwrap();
    send_signal(pair.server.get_pid(), Signal::CONT);
    let copy = cluster.spawn_agent("copy", &[]);
    copy.wait_for_status(|status| status["stop_reason"] == "duplicate");
    assert!(cluster.run_ok(&["events"]).contains("server has a duplicate"));
    pair.connect().unwrap();

    send_signal(pair.server.get_pid(), Signal::STOP);
    copy.wait_until_forwarding();
    let id = cluster.submit_change(&["node", "revoke", "client"], "enforced")["id"].to_string();
    let show_change = || cluster.run_json(&["change", "show", &id]);
    wait_until(show_change, |change| change["stragglers"]["nodes"][0]["name"] == "server~earlier");
    cluster.run_ok(&["node", "confirm-down", "server~earlier"]);
    wait_until(show_change, |change| change["state"] == "complete");
    let server = cluster.get_node("server");
    assert_eq!([&server["state"], &server["agent_version"]], ["live", env!("CARGO_PKG_VERSION")]);
}

#[test]
fn offline_start_tags_reach_a_running_node_without_waiting_for_its_next_renewal() {
    let mut pair = Pair::start(&[]);
    let get_lease_end =
        || pair.cluster.get_node("server")["lease_expires_unix_ms"].as_u64().unwrap();
    let first_lease_end = get_lease_end();
    pair.cluster.run_ok(&[
        "settings",
        "set",
        "offline_start_tags=tag:server",
        "offline_deadline=48h",
    ]);
    wait_until(get_lease_end, |&lease_end| lease_end > first_lease_end + 3_600_000);
    // The acknowledgement of a later generation shows that the lease is on disk.
    pair.cluster.apply_policy(ALLOW_ECHO, "enforced");
    pair.signal_controller(Signal::STOP);
    pair.server.restart();
    pair.server.wait_until_forwarding();
}
