//! Runs `ceview trace` and `ceview doctor --node`.
#![allow(dead_code, reason = "each test file uses a part of this module")]

use serde_json::Value;

use crate::support::{Cluster, wait_until};

/// Returns the exit status and the JSON output of `line`, which is repeated while it is rate-limited.
#[track_caller]
pub fn run_diagnosis(cluster: &Cluster, line: &str) -> (i32, Value) {
    let run = || cluster.run_command(&Vec::from_iter(line.split(' ').chain(["--json"])));
    let output = wait_until(run, |it| !String::from_utf8_lossy(&it.stderr).contains("its rate"));
    let value = serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"));
    (output.status.code().unwrap(), value)
}

/// Asserts what `ceview trace ARGUMENTS` finds: `reachable`, or a verdict and a cause. On a busy machine
/// a trace can miss its time limit, so it is repeated until it has `expected_text`.
#[track_caller]
pub fn expect_trace(
    cluster: &Cluster,
    arguments: &str,
    expected_finding: &str,
    expected_text: &str,
) -> Value {
    let run_trace = || {
        let (status, trace) = run_diagnosis(cluster, &format!("trace {arguments}"));
        assert!(trace["verdict"] != "reachable" || expected_finding == "reachable", "{trace:#}");
        (status, trace)
    };
    let (status, trace) =
        wait_until(run_trace, |(_, it)| it["summary"].as_str().unwrap().contains(expected_text));
    let finding = Vec::from_iter(["verdict", "cause"].iter().filter_map(|it| trace[it].as_str()));
    assert_eq!(finding.join(" "), expected_finding, "{trace:#}");
    let statuses = [("reachable", 0), ("blocked", 1), ("unknown", 3)];
    assert!(statuses.contains(&(finding[0], status)), "status={status} {trace:#}");
    assert_eq!(trace["next_command"].is_null(), status == 0, "{trace:#}");
    trace
}

/// Waits until `ceview doctor --node ARGUMENTS` has the check `name` with `verdict`, and returns the
/// exit status and the finding.
#[track_caller]
pub fn expect_check(
    cluster: &Cluster,
    arguments: &str,
    name: &str,
    verdict: &str,
) -> (i32, String) {
    let run_doctor = || {
        let (status, checks) = run_diagnosis(cluster, &format!("doctor --node {arguments}"));
        let check = checks.as_array().unwrap().iter().find(|check| check["name"] == name);
        (status, check.cloned().unwrap_or(checks))
    };
    let (status, check) = wait_until(run_doctor, |(_, check)| check["verdict"] == verdict);
    (status, check["finding"].as_str().unwrap().into())
}
