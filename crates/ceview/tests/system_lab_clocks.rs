//! A run on machines whose monotonic clocks differ.

mod lab_support;

use std::process::Command;

use lab_support::{RunningProcess, SMALL_MESH, ScenarioRun};

#[test]
#[ignore = "needs root and unshare, for time namespaces"]
fn histories_merge_across_clocks_that_differ_by_days() {
    let timeline = r#"changes = [{ name = "toggle", repeat = 4, pause = "200ms", action.policy.toggle = "legacy" }]"#;
    let run = ScenarioRun::new(&format!("{SMALL_MESH}{timeline}"));
    let spawn_machine = |(index, offset_seconds): (usize, u32)| {
        let lab = run.build_run_command(&format!("machine-{index}"));
        let mut command = Command::new("unshare");
        command.args([
            "--time",
            "--fork",
            "--kill-child",
            &format!("--monotonic={offset_seconds}"),
        ]);
        command.arg(lab.get_program()).args(lab.get_args());
        command.args(["--machine-count=3", "--coordinator=127.0.99.1:10999"]);
        command
            .arg(format!("--machine-index={index}"))
            .arg(format!("--advertise=127.0.99.{}", index + 1));
        RunningProcess::spawn(&mut command)
    };
    let mut machines =
        Vec::from_iter([100_000, 0, 900_000].into_iter().enumerate().map(spawn_machine));
    machines[0].wait_for_line("checking the history");
    assert!(machines[0].0.wait().unwrap().success());
    let report = run.read_report();
    assert!(report["clock_error_ms"].as_f64().unwrap() < 1000.0, "{report}");
    assert_eq!(report["changes"][0]["audience_count"], 12);
}
