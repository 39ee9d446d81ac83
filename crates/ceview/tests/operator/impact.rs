//! A rule change shows the connections that it would end.

use std::net::TcpStream;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::cluster::{Cluster, assert_contains, render_policy, wait_until};
use crate::support::{Agent, allocate_address, exchange_echo, send_signal, start_echo_server};

const GRANTS: [(&str, &str, &str); 3] = [
    ("tag:scanner", "tag:server", "tcp:443"),
    ("tag:scanner", "tag:server", "tcp:5000-5999"),
    ("tag:scanner", "tag:server", "tcp:22"),
];

/// A scanner with an open connection under each of the first two grants.
struct Site {
    agents: [Agent; 2],
    streams: [TcpStream; 2],
    cluster: Cluster,
}

impl Site {
    fn start(controller_count: usize, [scanner_options, server_options]: [&str; 2]) -> Self {
        let cluster = Cluster::start(controller_count);
        let (echo, [first, second]) = (start_echo_server(), [(); 2].map(|()| allocate_address()));
        let forwards =
            format!("--forward tcp:{first}=server:443 --forward tcp:{second}=server:5432");
        let exposures = format!("--expose tcp:443={echo} --expose tcp:5432={echo}");
        cluster.apply_grants(&GRANTS, "");
        let agents = [
            cluster.spawn_agent(
                "scanner",
                "--tag scanner",
                &format!("{forwards} {scanner_options}"),
            ),
            cluster.spawn_agent("server", "--tag server", &format!("{exposures} {server_options}")),
        ];
        agents.iter().for_each(|agent| drop(agent.wait_until_forwarding()));
        let streams = [first, second].map(|address| TcpStream::connect(address).unwrap());
        streams.iter().for_each(|stream| exchange_echo(stream).unwrap());
        Self { agents, streams, cluster }
    }

    /// Restarts an agent without its stored usage record.
    fn restart_without_record(&mut self, index: usize) {
        let agent = &mut self.agents[index];
        agent.kill();
        let path = agent.data_directory.join(["scanner.usage", "server.usage"][index]);
        std::fs::remove_file(path).unwrap();
        agent.restart();
        agent.wait_until_forwarding();
    }

    fn preview_grants(&self, grants: &[(&str, &str, &str)]) -> Value {
        self.cluster.write_file("policy.hujson", render_policy(grants));
        self.query_nodes("policy apply policy.hujson --dry-run", "/impact")
    }

    /// Counts the pairs for which the impact of deny-all is unknown.
    fn count_unknown_pairs(&self) -> u64 {
        self.cluster.write_file("policy.hujson", render_policy(&[]));
        let preview = self.cluster.get_json("policy apply policy.hujson --dry-run");
        preview["impact"]["unknown_pair_count"].as_u64().unwrap()
    }

    /// Repeats `line` until no node misses the timeout, and returns the JSON value at `pointer`.
    fn query_nodes(&self, line: &str, pointer: &str) -> Value {
        let query = || self.cluster.get_json(line).pointer(pointer).unwrap().clone();
        crate::support::wait_until(query, |value| value["unheard_nodes"]["total_count"] == 0)
    }
}

#[test]
fn dry_run_names_exactly_the_connection_that_the_change_ends() {
    let site = Site::start(3, ["", ""]);
    let cluster = &site.cluster;
    let usage = site.query_nodes("policy usage", "");
    let rules = usage["rules"].as_array().unwrap().iter();
    assert_eq!(
        json!(Vec::from_iter(rules.map(|it| [&it["line"], &it["open_count"]]))),
        json!([[3, 1], [4, 1], [5, 0]])
    );
    let unused = site.query_nodes("policy usage --unused", "")["rules"].take();
    assert_eq!(Vec::from_iter(unused.as_array().unwrap().iter().map(|it| &it["line"])), [5]);
    assert_contains(&cluster.run_expecting_success("policy usage"), &["Unused", "tcp:22"]);
    assert_eq!(site.preview_grants(&[GRANTS[0], ("*", "server", "tcp:5432")])["groups"], json!([]));
    assert_eq!(site.query_nodes("node tag scanner spare --dry-run", "/impact")["open_count"], 2);

    let impact = site.preview_grants(&GRANTS[..1]);
    let group = &impact["groups"][0];
    assert_eq!(
        json!([
            impact["group_count"],
            group["rule"],
            group["service"],
            group["open_count"],
            group["examples"]
        ]),
        json!([1, "tag:scanner -> tag:server tcp:5000-5999", "tcp:5432", 1, [{"source": "scanner", "destination": "server"}]])
    );
    assert_contains(
        &cluster.run_expecting_success("policy apply policy.hujson --dry-run"),
        &["Ends 1 open connection", "scanner -> server"],
    );
    cluster.refuse("policy apply policy.hujson --max-ended 0", 1, "tcp:5432");
    exchange_echo(&site.streams[1]).unwrap();
    cluster.run_expecting_success("policy apply policy.hujson --max-ended 1");
    assert_eq!(site.streams.each_ref().map(|stream| exchange_echo(stream).is_ok()), [true, false]);
}

#[test]
fn closed_connection_still_counts() {
    let Site { agents: _agents, streams, cluster } = Site::start(1, ["", ""]);
    drop(streams);
    wait_until("both connections count as earlier uses", || {
        let impact = &cluster.apply_grants(&[], "--dry-run")["impact"];
        [&impact["open_count"], &impact["recent_count"]] == [0, 2]
    });
    cluster.refuse("policy apply policy.hujson --max-ended 1", 1, "2 exceed the limit of 1");
}

#[test]
fn metered_node_is_asked_only_if_its_peer_cannot_report() {
    let site = Site::start(1, ["--metered", ""]);
    site.cluster.write_file("policy.hujson", "{}");
    for (paused_indexes, open_count, unheard_count) in
        [(&[0][..], 2, 0), (&[1], 2, 1), (&[0, 1], 0, 2)]
    {
        let signal_agents = |signal| {
            paused_indexes
                .iter()
                .for_each(|&it: &usize| send_signal(site.agents[it].get_pid(), signal))
        };
        signal_agents(Signal::STOP);
        wait_until(
            &format!("open_count={open_count} with paused_indexes={paused_indexes:?}"),
            || {
                let impact =
                    &site.cluster.get_json("policy apply policy.hujson --dry-run")["impact"];
                [&impact["open_count"], &impact["unheard_nodes"]["total_count"]]
                    == [open_count, unheard_count]
            },
        );
        signal_agents(Signal::CONT);
    }
}

#[test]
fn limit_refuses_if_neither_end_of_a_live_pair_reports() {
    // A metered node stays live for a minute of silence.
    let site = Site::start(1, ["--metered"; 2]);
    assert_eq!(site.preview_grants(&[])["open_count"], 2);
    site.agents.iter().for_each(|agent| send_signal(agent.get_pid(), Signal::STOP));
    site.cluster.refuse("policy apply policy.hujson --max-ended 100", 1, "neither end reported");
}

#[test]
fn terminal_asks_before_connections_end() {
    let site = Site::start(1, ["", ""]);
    let test_cases = [(2, "", true), (1, "n\n", false), (1, "\n", false), (1, "y\n", true)];
    for (grant_count, answer, is_applied) in test_cases {
        site.preview_grants(&GRANTS[..grant_count]);
        let previous_id = site.cluster.get_json("policy get")["id"].take();
        let has_succeeded = site.cluster.run_on_terminal("policy apply policy.hujson", answer);
        assert_eq!(has_succeeded, is_applied, "answer={answer:?}");
        assert_eq!(site.cluster.get_json("policy get")["id"] != previous_id, is_applied);
    }
}

#[test]
fn retag_names_the_access_that_stays_and_a_rollback_asks_before_it_undoes_one() {
    let cluster = Cluster::start(1);
    cluster.write_file("nodes.csv", "name,address,tags\nscanner,10.10.7.1,scanner\n");
    cluster.run_expecting_success("inventory import nodes.csv");
    let grants =
        [GRANTS[0], ("*", "tag:server", "udp:53"), ("10.10.7.0/24", "tag:server", "udp:123")];
    let id = cluster.apply_grants(&grants, "")["id"].take();

    let stderr = cluster.run("node tag scanner quarantine").stderr;
    assert_contains(&stderr, &["scanner keeps", "* -> tag:server udp:53", "10.10.7.0/24 ->"]);
    assert!(!stderr.contains("tcp:443"), "{stderr}");
    for (answer, is_applied) in [("n\n", false), ("y\n", true)] {
        assert_eq!(cluster.run_on_terminal(&format!("policy rollback {id}"), answer), is_applied);
    }
}

#[test]
fn nothing_is_called_unused_or_unaffected_when_both_ends_are_offline() {
    let site = Site::start(1, ["", ""]);
    let cluster = &site.cluster;
    site.agents.iter().for_each(|agent| send_signal(agent.get_pid(), Signal::STOP));
    ["scanner", "server"].iter().for_each(|name| cluster.wait_for_node_state(name, "offline"));

    assert_eq!(cluster.get_json("policy usage --unused")["rules"], json!([]));
    assert_contains(&cluster.run_expecting_success("policy usage"), &["Unknown", "tcp:443"]);
    cluster.write_file("policy.hujson", "{}");
    let preview = cluster.run_expecting_success("policy apply policy.hujson --dry-run");
    assert_contains(&preview, &["May end connections of 1 pair"]);
    cluster.refuse("policy apply policy.hujson --max-ended 0", 1, "neither end reported");
    let more_grants = [&GRANTS[..], &[("tag:server", "tag:scanner", "icmp:*")]].concat();
    cluster.apply_grants(&more_grants, "--max-ended 0");
}

#[test]
fn impact_counts_the_connections_that_a_queued_change_has_not_ended_yet() {
    let site = Site::start(1, ["", ""]);
    let cluster = &site.cluster;
    // A removal between two dead nodes keeps the next change queued.
    cluster.apply_grants(&[&GRANTS[..], &[("tag:dock", "tag:truck", "*")]].concat(), "");
    ["dock", "truck"].iter().for_each(|it| cluster.start_agent(it, &format!("--tag {it}"), ""));
    wait_until("the two are peered", || cluster.get_json("node show dock")["peer_count"] == 1);
    ["dock", "truck"].iter().for_each(|name| cluster.kill_agent(name));
    cluster.apply_grants(&GRANTS, "");
    let queued = cluster.apply_grants(&GRANTS[..1], "--no-overlap --wait saved");
    assert_eq!(queued["state"], "queued");

    assert_eq!(site.preview_grants(&[GRANTS[0], GRANTS[2]])["open_count"], 1);
    let cause = format!("queued change {} ends", queued["id"]);
    cluster.refuse("policy apply policy.hujson --overlap --max-ended 0", 1, "tcp:5432");
    cluster.refuse("policy apply policy.hujson --overlap --max-ended 0", 1, &cause);
    assert_contains(
        &cluster.run_expecting_success("policy apply policy.hujson --dry-run"),
        &["This change itself ends no connection", "starts first, and ends 1 open connection"],
    );
    let impact = site.preview_grants(&[]);
    let groups = impact["groups"].as_array().unwrap().iter();
    assert_eq!(
        json!(Vec::from_iter(groups.map(|it| [&it["service"], &it["queued_change"]]))),
        json!([["tcp:443", null], ["tcp:5432", queued["id"]]])
    );
    // Restoring the rule does not save the connection.
    assert_eq!(site.preview_grants(&GRANTS)["open_count"], 1);
}

#[test]
fn uses_outlive_a_replacement_a_retag_and_a_removal_of_their_node() {
    let mut site = Site::start(1, ["", ""]);
    site.agents[0].kill();
    std::fs::remove_dir_all(&site.agents[0].data_directory).unwrap();
    site.cluster.start_agent("scanner", "--replace scanner", "");
    let impact = site.preview_grants(&[]);
    assert_eq!([&impact["open_count"], &impact["recent_count"]], [0, 2]);
    for line in ["node show scanner", "node tag scanner spare", "node remove scanner"] {
        site.cluster.run_expecting_success(line);
        let rules = site.query_nodes("policy usage", "")["rules"].take();
        let uses = [0, 1, 2].map(|index| rules[index]["last_used_unix_ms"].is_u64());
        assert_eq!(uses, [true, true, false], "line={line:?}");
    }
}

#[test]
fn uses_outlive_a_restart_of_both_ends() {
    let mut site = Site::start(1, ["", ""]);
    // A record that starts within 10 s of the enrollment counts as whole.
    std::thread::sleep(std::time::Duration::from_secs(12));
    // One end stops cleanly and the other is killed. Neither keeps its table of flows, as in a reboot.
    send_signal(site.agents[0].get_pid(), Signal::TERM);
    site.agents[0].wait_for_exit();
    for (agent, name) in site.agents.iter_mut().zip(["scanner.flows", "server.flows"]) {
        agent.kill();
        std::fs::remove_file(agent.data_directory.join(name)).unwrap();
        agent.restart();
        agent.wait_until_forwarding();
    }
    let impact = site.preview_grants(&[]);
    assert_eq!(
        ["open_count", "recent_count", "unknown_pair_count"].map(|it| &impact[it]),
        [0, 2, 0]
    );
    site.cluster.apply_grants(&GRANTS[..2], "--max-ended 0 --dry-run");
}

#[test]
fn restart_of_one_end_closes_its_connections_and_two_lost_records_make_the_impact_unknown() {
    let mut site = Site::start(1, ["", ""]);
    // A record that starts within 10 s of the enrollment counts as whole.
    std::thread::sleep(std::time::Duration::from_secs(12));
    site.restart_without_record(1);
    wait_until("both connections count as earlier uses", || {
        let impact = site.preview_grants(&[]);
        ["open_count", "recent_count", "unknown_pair_count"].map(|it| &impact[it]) == [0, 2, 0]
    });
    site.restart_without_record(0);
    let impact = site.preview_grants(&[]);
    assert_eq!([&impact["open_count"], &impact["unknown_pair_count"]], [0, 1], "{impact}");
    site.cluster.refuse("policy apply policy.hujson --max-ended 100", 1, "neither end reported");
}

#[test]
fn a_stopped_node_and_a_restarted_or_replaced_peer_make_the_impact_unknown() {
    let mut site = Site::start(1, ["", ""]);
    // A record that starts within 10 s of the enrollment counts as whole.
    std::thread::sleep(std::time::Duration::from_secs(12));
    send_signal(site.agents[0].get_pid(), Signal::TERM);
    site.agents[0].wait_for_exit();
    site.restart_without_record(1);
    assert_eq!(site.count_unknown_pairs(), 1);

    site.cluster.run_expecting_success("settings set prepeer_small_group_size=0");
    site.agents[1].kill();
    std::fs::remove_dir_all(&site.agents[1].data_directory).unwrap();
    site.cluster.start_agent("server", "--replace server", "");
    assert_eq!(site.count_unknown_pairs(), 1);
}

#[test]
fn a_dropped_peering_without_a_report_makes_the_impact_unknown() {
    let mut site = Site::start(1, ["--metered", ""]);
    // This drops the peering, as its idle timeout would.
    site.cluster.run_expecting_success("settings set prepeer_small_group_size=0");
    site.cluster.apply_grants(&[], "--wait complete");
    std::thread::sleep(std::time::Duration::from_secs(12));
    site.cluster.apply_grants(&GRANTS, "--wait complete");
    site.restart_without_record(1);
    assert_eq!(site.preview_grants(&[])["recent_count"], 2, "the metered end was not asked");
    site.agents[0].kill();
    assert_eq!(site.count_unknown_pairs(), 1, "the former peers are not unknown");
}

#[test]
fn a_use_by_a_removed_node_limits_the_observed_time_after_a_renumber() {
    let site = Site::start(1, ["", ""]);
    let grants = GRANTS.map(|(_, destination, service)| ("10.10.0.0/24", destination, service));
    site.cluster.apply_grants(&grants, "");
    // Reports count whole seconds.
    std::thread::sleep(std::time::Duration::from_secs(3));
    exchange_echo(&site.streams[0]).unwrap();
    site.cluster.run_expecting_success("node remove scanner");
    site.cluster.run_expecting_success("renumber 100.64.0.0/16 --wait complete");
    let rules = site.query_nodes("policy usage", "")["rules"].take();
    let [used, unused] = [0, 2].map(|index| rules[index]["observed_ms"].as_u64().unwrap());
    assert!(used + 1000 < unused, "rules={rules}");
}

#[test]
fn limit_holds_for_the_state_on_which_a_concurrent_merge_commits() {
    let site = Site::start(1, ["", ""]);
    let (cluster, grants) = (&site.cluster, [GRANTS[0], ("*", "tag:server", "tcp:443")]);
    for _ in 0..5 {
        let base_id = cluster.apply_grants(&grants, "--force")["id"].clone();
        let results = std::thread::scope(|scope| {
            let threads = [0, 1].map(|index| {
                cluster.write_file(&format!("{index}.hujson"), render_policy(&[grants[index]]));
                let line =
                    format!("policy apply {index}.hujson --merge --base {base_id} --max-ended 0");
                let mut command = cluster.build_command(&line);
                scope.spawn(move || command.output().unwrap().status.success())
            });
            threads.map(|thread| thread.join().unwrap())
        });
        assert_ne!(results, [true, true]);
        exchange_echo(&site.streams[0]).unwrap();
    }
}
