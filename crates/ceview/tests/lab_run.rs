//! `lab run` and `demo` on one machine.

mod lab_support;

use std::os::unix::process::CommandExt;
use std::process::Command;

use lab_support::{
    RunningProcess, SMALL_MESH, ScenarioRun, assert_status, build_command, list_children,
    wait_until_exited,
};
use rustix::process::{Resource, Rlimit, setrlimit};
use serde_json::Value;

fn list_kinds(report: &Value) -> Vec<&str> {
    report["changes"]
        .as_array()
        .unwrap()
        .iter()
        .map(|change| change["kind"].as_str().unwrap())
        .collect()
}

#[track_caller]
fn assert_measured(report: &Value, names: &[&str]) {
    let measurements = report["measurements"].as_object().unwrap();
    for name in names {
        assert!(measurements.contains_key(*name), "{name} is not in {measurements:?}");
    }
    assert!(!measurements.keys().any(|name| name.contains("unfinished")), "{measurements:?}");
}

#[test]
fn demo_passes_all_three_transitions_and_a_leader_kill() {
    let _guard = lab_support::limit_concurrency();
    let output = build_command(["demo", "--nodes", "40", "--json"]).output().unwrap();
    assert_status(&output, 0);
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(report["node_count"], 40);
    assert_eq!(list_kinds(&report)[3..], ["policy", "key_rotation", "renumber", "policy"]);
    assert!(report["forbidden_sent_count"].as_u64().unwrap() > 0);
    assert!(report["controller_max_rss_mb"].as_f64().unwrap() > 0.0);
    assert!(report["measurements"]["proxied_node_count"].as_f64().unwrap() > 0.0);
    assert_measured(&report, &["enrollment_ms", "kill-leader.unavailable_ms"]);
}

#[test]
fn report_has_the_load_on_the_controllers() {
    let timeline = r#"
changes = [{ name = "rotate", action.rotate_keys = {} }]
faults = [{ name = "crash", kind = "kill", controllers = "all", at = "rotate.done+2s", for = "1s" }]"#;
    let scenario = format!("{SMALL_MESH}{timeline}").replace("count = 10 }", "count = 38 }");
    let report = ScenarioRun::new(&scenario).run_expecting(0);
    let get_value = |name: &str| report["measurements"][name].as_f64().unwrap();
    assert!((40.0..80.0).contains(&get_value("controller_connection_count")), "{report}");
    let peak_counts = (0..3).map(|index| get_value(&format!("controller-{index}.peak_node_count")));
    assert!((40.0..=120.0).contains(&peak_counts.sum::<f64>()), "{report}");
    // All 40 nodes choose their earlier controller again with a negligible probability.
    assert!(get_value("node_move_count") > 0.0, "{report}");
    let [total, tcp, udp] =
        ["", "tcp_", "udp_"].map(|it| get_value(&format!("rotation_{it}packets_per_node")));
    assert!(tcp >= 3.0 && (total - tcp - udp).abs() < 1e-9, "{report}");
}

/// 44 full agents and 880 control-only nodes, in sites with proxies and as direct gateways.
const MIXED_MESH: &str = r#"
timeout = "50s"
control_only.scale = 20
policy_tests = 5
sites.count = 1
settings.proxy_tags = ["tag:server"]
groups = [
  { name = "server", count = 2, per_site = true, tags = ["tag:server", "tag:server-{site}"] },
  { name = "scanner", count = 40, per_site = true, tags = ["tag:scanner", "tag:scanner-{site}"] },
  { name = "gateway", count = 2 },
]
sets.away = { from = "gateway", count = 1 }
rules = [
  { name = "scan", per_site = true, src = "tag:scanner-{site}", dst = "tag:server-{site}", ip = "udp:7000" },
  { name = "report", src = "tag:gateway", dst = "tag:server", ip = "udp:7100" },
  { name = "legacy", src = "*", dst = "tag:server", ip = "udp:7500" },
]
flows = [
  { name = "scan", from = "scanner", to = "server", same_site = true, fanout = 2, port = 7000, interval = "200ms" },
  { name = "report", from = "gateway", to = "server", port = 7100, interval = "200ms" },
  { name = "hostile", over = "scan", count = 2, port = 23, interval = "200ms", skip_egress_check = true },
]
"#;

fn get_number(value: &Value) -> f64 {
    value.as_f64().unwrap_or_else(|| panic!("{value} is not a number"))
}

/// A design that logs or sends more for each node fails here. Lower a limit when a design improves.
#[test]
fn counts_for_each_node_stay_within_their_limits() {
    const USUAL_ENROLLMENT_SECONDS: f64 = 0.6;
    let timeline = r#"
warmup = "4s"
changes = [
  { name = "rule", pause = "300ms", wait = "complete", action.policy.toggle = "legacy" },
  { name = "rotate", pause = "300ms", wait = "complete", action.rotate_keys = {} },
  { name = "renumber", pause = "300ms", action.renumber.range = "100.64.0.0/10" },
]"#;
    let report = ScenarioRun::new(&format!("{MIXED_MESH}{timeline}")).run_expecting(0);
    let fields = ["log_bytes_per_node", "packets_per_node", "entry_count"];
    // Heartbeats and the controllers' batches add this much in each second.
    let limits_per_second = [3.0, 0.55, 50.0];
    // While reports arrive, each of the three controllers sends a batch every 10 ms. A slow machine spreads them, so
    // the time beyond a phase's usual seconds gets that rate.
    let excess_limits_per_second = [0.0, 0.0, 250.0];
    let test_cases = [
        ("enrollment", 5.7, [250.0, 3.8, 300.0]),
        ("first contact", 0.33, [66.0, 2.0, 70.0]),
        ("warm-up", f64::INFINITY, [5.0, 0.4, 0.0]),
        ("rule", 0.04, [1.5, 0.25, 25.0]),
        ("rotate", 1.35, [75.0, 1.8, 90.0]),
        ("renumber", 0.1, [3.0, 0.8, 35.0]),
    ];
    for (name, usual_seconds, base_limits) in test_cases {
        let cost = report["costs"].as_array().unwrap().iter().find(|cost| cost["name"] == name);
        let cost = cost.unwrap_or_else(|| panic!("{name} is not in {}", report["costs"]));
        let seconds = get_number(&cost["duration_ms"]) / 1e3;
        let mut excess_seconds = (seconds - usual_seconds).max(0.0);
        if name == "enrollment" {
            // This phase ends with the move to the proxies, whose timer hides a slow enrollment.
            let enrollment_seconds = get_number(&report["measurements"]["enrollment_ms"]) / 1e3;
            excess_seconds =
                excess_seconds.max(enrollment_seconds.min(2.0) - USUAL_ENROLLMENT_SECONDS);
        }
        for (index, field) in fields.iter().enumerate() {
            let limit = base_limits[index]
                + limits_per_second[index] * seconds
                + excess_limits_per_second[index] * excess_seconds;
            let value = get_number(&cost[field]);
            assert!(value > 0.0 && value <= limit, "{name}: {field}={value}, limit={limit}");
        }
        // A delta crosses each uplink once. In each node's own TLS record it takes 100 bytes.
        let byte_count = get_number(&cost["bytes_per_node"]);
        let limit = 55.0 + 30.0 * get_number(&cost["duration_ms"]) / 1e3;
        assert!(
            name != "rule" || byte_count <= limit,
            "bytes_per_node={byte_count}, limit={limit}"
        );
    }
}

#[test]
fn regions_delay_the_commit_and_control_only_nodes_return_from_a_partition() {
    let timeline = r#"
regions = ["100ms", "0ms", "200ms"]
control_only.slow_heartbeats = true
changes = [{ name = "rule", at = "away.done", action.policy.toggle = "legacy" }]
faults = [{ name = "outage", kind = "partition", nodes = "away", until = "rule.done" }]
expectations = [
  { name = "away", nodes = "away", state = "offline", within = "30s" },
  { name = "back", at = "outage.done", nodes = "away", state = "live", within = "20s" },
]"#;
    let report = ScenarioRun::new(&format!("{MIXED_MESH}{timeline}")).run_expecting(0);
    assert_eq!(
        (&report["node_count"], &report["control_only_node_count"]),
        (&44.into(), &880.into())
    );
    let change = &report["changes"][0];
    assert_eq!(change["control_only"]["audience_count"], 860, "{change}");
    let stages =
        ["received", "parsed", "proposed", "committed", "applied", "released", "acks_committed"];
    let times_ms = stages.map(|stage| get_number(&change["stages"][stage]["first_ms"]));
    assert!(times_ms.is_sorted() && times_ms[6] <= get_number(&change["enforced_ms"]), "{change}");
    // A commit takes a round trip to another region, and the acknowledgements take one more.
    assert!(times_ms[3] - times_ms[2] >= 99.0 && times_ms[6] - times_ms[3] >= 99.0, "{change}");
}

#[test]
fn packet_budget_limits_what_a_controller_sends() {
    let timeline = r#"
controllers = 1
controller_packets_per_second = 500
control_only.scale = 10
changes = [{ name = "rule", action.policy.toggle = "legacy" }]"#;
    let report = ScenarioRun::new(&format!("{SMALL_MESH}{timeline}")).run_expecting(0);
    // Each of the 120 control-only nodes has a connection of its own, and so a packet.
    let latency = &report["changes"][0]["control_only"];
    assert_eq!(latency["audience_count"], 120);
    assert!(get_number(&latency["node_max_ms"]) >= 120.0 / 500.0 * 1e3, "{latency}");
}

#[test]
fn documented_example_passes() {
    let page = include_str!("../../../docs/lab.md");
    let scenario = page.split("```toml").nth(1).unwrap().split("```").next().unwrap();
    let report = ScenarioRun::new(scenario).run_expecting(0);
    assert_eq!(list_kinds(&report), ["policy", "key_rotation"]);
    assert_measured(&report, &["outage.recovery_ms", "held.met_ms"]);
}

#[test]
fn node_faults_take_effect_with_one_process_for_each_node() {
    let timeline = r#"
nodes_per_process = 1
settings.step_timeout = "60s"
changes = [{ name = "close", at = "300ms", action.policy.remove = "legacy" }]
faults = [
  { name = "crash", kind = "kill", nodes = "client-0", disk = "old", at = "close.done", for = "200ms" },
  { name = "wipe", kind = "kill", nodes = "client-8", disk = "empty", for = "200ms" },
  { name = "stop", kind = "stop", nodes = "client-1", until = "close.done" },
  { name = "full", kind = "disk_full", nodes = "client-2", until = "held.done" },
  { name = "stuck", kind = "stuck", nodes = "client-3", until = "held.done" },
  { name = "island", kind = "isolate", nodes = ["client-4", "client-5"], until = "held.done" },
  { name = "slow", kind = "degrade", nodes = "client-6", link.delay = "30ms", for = "1s" },
  { name = "churn", kind = "churn", nodes = "client-7", mean_online = "200ms", mean_offline = "100ms", for = "1s" },
]
expectations = [
  { name = "held", at = "close.saved", change = "close", state = "running", waits_for = ["client-3", "client-4"], for = "500ms" },
]"#;
    let report = ScenarioRun::new(&format!("{SMALL_MESH}{timeline}")).run_expecting(0);
    assert_measured(
        &report,
        &["crash.recovery_ms", "wipe.recovery_ms", "stop.recovery_ms", "island.recovery_ms"],
    );
}

#[test]
fn controller_faults_take_effect() {
    let timeline = r#"
changes = [
  { name = "first", at = "cut.start", action.policy.toggle = "legacy" },
  { name = "second", at = "refused.done", action.policy.toggle = "legacy" },
  { name = "third", at = "old.done+3s", action.policy.toggle = "legacy" },
]
faults = [
  { name = "cut", kind = "partition", controllers = "leader", links = "peers", until = "first.done" },
  { name = "pause", kind = "pause", controllers = "followers", at = "cut.done", until = "refused.done" },
  { name = "old", kind = "kill", controllers = "follower", disk = "old", at = "second.done", for = "100ms" },
  { name = "empty", kind = "kill", controllers = "follower", disk = "empty", at = "third.done", for = "100ms" },
]
expectations = [{ name = "refused", at = "pause.start", unavailable = true }]"#;
    let report = ScenarioRun::new(&format!("{SMALL_MESH}{timeline}")).run_expecting(0);
    assert_eq!(list_kinds(&report), ["policy"; 3]);
    assert!(report["measurements"]["pause.unavailable_ms"].as_f64().unwrap() >= 1000.0);
}

#[test]
fn copying_the_disk_of_a_paused_controller_does_not_resume_it() {
    let timeline = r#"
controllers = 1
faults = [
  { name = "pause", kind = "pause", controllers = 0, until = "refused.done" },
  { name = "old", kind = "kill", controllers = 0, disk = "old", disk_from = "pause.start", at = "pause.done", for = "100ms" },
]
expectations = [{ name = "refused", at = "pause.start", unavailable = true, within = "0s", for = "2s" }]"#;
    let run = ScenarioRun::new(&format!("{SMALL_MESH}{timeline}"));
    RunningProcess::spawn(&mut run.build_run_command("run")).wait_for_line("refused: as expected");
}

#[test]
fn report_has_the_time_for_which_a_change_was_queued() {
    let timeline = r#"
controllers = 1
settings.overlap = false
faults = [{ name = "island", kind = "isolate", nodes = "all", until = "queued.done+2s" }]
changes = [
  { name = "close", at = "island.start", wait = "saved", action.policy.remove = "legacy" },
  { name = "next", wait = "complete", action.policy.remove = "echo" },
]
expectations = [{ name = "queued", at = "next.saved", change = "next", state = "queued", within = "0s" }]"#;
    let report = ScenarioRun::new(&format!("{SMALL_MESH}{timeline}")).run_expecting(0);
    assert!(report["changes"][1]["queued_ms"].as_f64().unwrap() > 1000.0, "{report}");
}

#[test]
fn times_of_an_operator_include_the_wait_for_the_cluster() {
    let timeline = r#"
controllers = 1
faults = [{ name = "pause", kind = "pause", controllers = 0, for = "2s" }]
changes = [{ name = "close", at = "pause.start", action.policy = { operator = "a", remove = "legacy" } }]"#;
    let report = ScenarioRun::new(&format!("{SMALL_MESH}{timeline}")).run_expecting(0);
    assert_eq!(report["changes"][0]["audience_count"], 12);
    assert!(report["changes"][0]["node_p50_ms"].as_f64().unwrap() > 1000.0, "{report}");
}

#[test]
fn refused_edit_is_no_part_of_the_next_one() {
    let timeline = r#"
controllers = 1
changes = [
  { name = "typo", refused = "not a name", action.policy.add = "invalid" },
  { name = "close", action.policy.remove = "legacy" },
]"#;
    let rules = r#"rules = [
  { name = "invalid", src = "*", dst = "tag:not a name", ip = "udp:7", enabled = false },"#;
    let scenario = format!("{SMALL_MESH}{timeline}").replace("rules = [", rules);
    assert_eq!(list_kinds(&ScenarioRun::new(&scenario).run_expecting(0)), ["policy"]);
}

#[test]
fn unmet_expectation_and_refused_change_fail_the_run() {
    let timeline = r#"
controllers = 1
changes = [{ name = "tiny", action.renumber.range = "10.20.0.0/30" }]
expectations = [{ name = "gone", nodes = "client-0", state = "offline", within = "100ms" }]"#;
    let report = ScenarioRun::new(&format!("{SMALL_MESH}{timeline}")).run_expecting(1);
    let violations = report["violations"].to_string();
    assert!(
        violations.contains("client-0 is live") && violations.contains("tiny: "),
        "{violations}"
    );
}

#[test]
fn killed_node_does_not_meet_an_expectation_of_live() {
    let timeline = r#"
controllers = 1
faults = [{ name = "crash", kind = "kill", nodes = "client-0" }]
expectations = [{ name = "alive", at = "crash.start", nodes = "all", state = "live", within = "0s" }]"#;
    let report = ScenarioRun::new(&format!("{SMALL_MESH}{timeline}")).run_expecting(1);
    assert!(report["violations"].to_string().contains("but client-0 is "), "{report}");
}

#[test]
fn late_node_and_hostile_proxy_without_sessions_fail_the_run() {
    let timeline = r#"
controllers = 1
uplinks = [{ nodes = "client-0", link.delay = "100ms" }]
changes = [{ name = "close", applied_within = "50ms", action.policy.remove = "legacy" }]
faults = [{ name = "unused", kind = "hostile_proxy", behavior = "stall", nodes = "server" }]"#;
    let report = ScenarioRun::new(&format!("{SMALL_MESH}{timeline}")).run_expecting(1);
    let violations = report["violations"].to_string();
    for expected in ["applied_within=50ms, but its last node took", "none of its nodes carries"] {
        assert!(violations.contains(expected), "{violations}");
    }
}

#[test]
fn nodes_that_never_move_to_their_proxy_fail_the_run() {
    let scenario = r#"
controllers = 1
timeout = "15s"
sites.lan.delay = "1h"
settings.proxy_tags = ["tag:server"]
groups = [{ name = "server", count = 2, per_site = true }]"#;
    let run = ScenarioRun::new(scenario);
    let output = run.build_run_command("run").output().unwrap();
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && stderr.contains("moving the nodes to proxies"), "{stderr}");
}

#[test]
fn controller_at_its_open_file_limit_admits_uplinks_and_then_every_node() {
    // The controller holds 128 connections.
    let limit = Rlimit { current: Some(256), maximum: Some(256) };
    let scenario = r#"
controllers = 1
timeout = "60s"
nodes_per_process = 25
sites.count = 4
settings.proxy_tags = ["tag:server"]
groups = [{ name = "server", count = 200, per_site = true }]
rules = [{ name = "echo", src = "*", dst = "*", ip = "udp:7000" }]
flows = [
  { name = "echo", from = "server", to = "server", count = 4, port = 7000, interval = "50ms" },
  { name = "hostile", over = "echo", port = 23, interval = "50ms", skip_egress_check = true },
]"#;
    let run = ScenarioRun::new(scenario);
    let mut command = run.build_run_command("run");
    // SAFETY: the closure makes one system call, and allocates nothing.
    unsafe { command.pre_exec(move || Ok(setrlimit(Resource::Nofile, limit)?)) };
    assert_status(&command.output().unwrap(), 0);
}

#[test]
fn no_process_survives_an_interrupted_or_killed_run() {
    let timeline =
        r#"faults = [{ name = "frozen", kind = "pause", controllers = 2, for = "50s" }]"#;
    let run = ScenarioRun::new(&format!("{SMALL_MESH}{timeline}"));
    for signal in ["INT", "KILL"] {
        let mut runner = RunningProcess::spawn(&mut run.build_run_command(signal));
        runner.wait_for_line("frozen: pause");
        let mut pids = list_children(runner.0.id());
        assert_eq!(pids.len(), 4, "expected three controllers and a host");
        let script = format!("kill -{signal} {}", runner.0.id());
        assert!(Command::new("sh").args(["-c", &script]).status().unwrap().success());
        pids.push(runner.0.id());
        wait_until_exited(&pids);
    }
}
