//! Runs `examples/git-pipeline` as a CI system would: each job in a new clone, without any state.

mod support;

use std::path::Path;
use std::process::Command;

use support::Cluster;

const EXAMPLE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/git-pipeline");

/// Runs `script` in the cluster's directory as the admin, and returns its exit status and output.
fn run_script(cluster: &Cluster, script: &str) -> (i32, String) {
    let binary_directory = Path::new(env!("CARGO_BIN_EXE_ceview")).parent().unwrap().display();
    let output = Command::new("sh")
        .args(["-ec", &format!("exec 2>&1; {script}")])
        .current_dir(cluster.get_path(""))
        .env_clear()
        .env("PATH", format!("{binary_directory}:{}", std::env::var("PATH").unwrap()))
        .env("HOME", cluster.get_path(""))
        .env("CEVIEW_CONFIG", cluster.get_config_path())
        .output()
        .unwrap();
    (output.status.code().unwrap(), String::from_utf8(output.stdout).unwrap())
}

#[track_caller]
fn assert_script(cluster: &Cluster, script: &str, expected_status: i32, expected_text: &str) {
    let (status, text) = run_script(cluster, script);
    assert!(status == expected_status && text.contains(expected_text), "status={status}: {text}");
}

/// Returns a script that runs `step` on `revision`.
fn build_job(step: &str, revision: &str) -> String {
    let operator = if step == "apply" { "ci-fleet" } else { "ci-check" };
    format!(
        "job=$(mktemp -d -p .); git clone -q repository $job; cp {operator}.toml $job; cd $job
         git checkout -q {revision}; CEVIEW_CONFIG={operator}.toml ./run-pipeline {step} fleet"
    )
}

#[test]
#[ignore = "needs git"]
fn the_example_pipeline_checks_applies_and_detects_drift() {
    let cluster = Cluster::start(1);
    let agents = ["truck", "telemetry"].map(|name| cluster.start_agent(name, &[]));
    let run_setup = |script: &str| assert_script(&cluster, script, 0, "");
    let assert_job = |step, revision, expected_status, expected_text| {
        assert_script(&cluster, &build_job(step, revision), expected_status, expected_text)
    };
    let commit_edit = |branch: &str, old: &str, new: &str| {
        run_setup(&format!(
            "cd repository; git checkout -q -B {branch}; sed -i 's/{old}/{new}/' fleet.hujson
             git commit -qam 'Edit on {branch}'; git checkout -q main"
        ))
    };
    run_setup(&format!(
        "ceview policy part create fleet --dst tag:telemetry
         ceview token create --operator ci-fleet --scope policy:fleet --write-config ci-fleet.toml
         ceview token create --operator ci-check --read-only --write-config ci-check.toml
         git config --global user.name Ada; git config --global user.email ada@example.com
         cp -r {EXAMPLE_DIRECTORY} repository; cd repository
         git init -q -b main; git add .; git commit -qm 'Let trucks report'"
    ));

    assert_job("check", "main", 0, "tcp:443");
    assert_job("drift", "main", 4, "tcp:443");
    assert_job("apply", "main", 0, "");
    assert_job("drift", "main", 0, "The texts are the same");
    assert_script(&cluster, "ceview policy history --part fleet", 0, "Ada: Let trucks report");

    commit_edit("ssh", r#""tcp:443""#, r#""tcp:443", "tcp:22""#);
    assert_job("check", "ssh", 1, "test failed: expected deny");
    commit_edit("database", r#""dst": \["#, r#""dst": ["tag:database", "#);
    assert_job("check", "database", 1, "tag:database");
    commit_edit("main", r#""tcp:443""#, r#""tcp:443", "tcp:8883""#);
    let limited_job = format!("export MAX_OPENED=0; {}", build_job("check", "main"));
    assert_script(&cluster, &limited_job, 1, "pair");
    assert_job("apply", "main", 0, "");
    assert_job("apply", "main~", 0, "skipped");
    assert_job("drift", "main", 0, "");

    run_setup(
        "ceview policy get --part fleet > edited.hujson; sed -i s/8883/8884/ edited.hujson
         ceview policy apply edited.hujson --part fleet",
    );
    assert_job("drift", "main", 4, "8884");
    assert_job("apply", "main", 1, "admin");
    run_setup(
        "cd repository; ceview policy get --part fleet > fleet.hujson
         echo '// The port changed in ticket 12.' >> fleet.hujson; git commit -qam 'Keep the edit'",
    );
    assert_job("apply", "main", 0, "");
    assert_job("drift", "main", 0, "");
    commit_edit("main", "8884", "8885");
    assert_job("apply", "main", 0, "");
    assert_job("drift", "main", 0, "");

    // Nodes that have never been peers can have no connection, so their limit is always verified.
    agents[0].wait_for_status(|status| status["peers"][0].is_object());
    drop(agents);
    commit_edit("main", "8885", "8886");
    let build_limited_job =
        |limit| format!("export MAX_ENDED={limit}; {}", build_job("check", "main"));
    assert_script(&cluster, &build_limited_job("1000"), 1, "cannot verify the limit");
    assert_script(&cluster, &build_limited_job("none"), 0, "tcp:8886");
}
