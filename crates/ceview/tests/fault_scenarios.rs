//! Runs each scenario in `scenarios/faults/` as a test of its own, and checks that those in `long/` are valid.

mod lab_support;

use std::path::{Path, PathBuf};

use lab_support::{assert_status, build_command};
use libtest_mimic::{Arguments, Failed, Trial};

fn get_scenario_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios").join(name)
}

fn list_scenarios(directory: &str) -> Vec<PathBuf> {
    let directory = get_scenario_path(directory);
    let mut paths = Vec::from_iter(directory.read_dir().unwrap().map(|it| it.unwrap().path()));
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "toml"));
    paths.sort();
    assert!(!paths.is_empty(), "directory={directory:?} has no scenario");
    paths
}

/// A failed run keeps its history and logs.
fn run_scenario(path: &Path) -> Result<(), Failed> {
    let directory = tempfile::tempdir().unwrap();
    let mut command = build_command(["lab", "run"]);
    let output = command.arg(path).arg("--dir").arg(directory.path().join("run")).output().unwrap();
    if output.status.success() {
        return Ok(());
    }
    let [stdout, stderr] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    Err(format!("scenario={path:?} directory={:?}\n{stderr}\n{stdout}", directory.keep()).into())
}

fn validate_long_scenarios() -> Result<(), Failed> {
    for path in list_scenarios("faults/long") {
        assert_status(&build_command(["lab", "plan"]).arg(path).output().unwrap(), 0);
    }
    Ok(())
}

fn main() -> std::process::ExitCode {
    let to_trial = |path: PathBuf| {
        let name = path.file_stem().unwrap().to_string_lossy().into_owned();
        Trial::test(name, move || run_scenario(&path))
    };
    let mut trials = Vec::from_iter(list_scenarios("faults").into_iter().map(to_trial));
    trials.push(Trial::test("every_long_fault_scenario_is_valid", validate_long_scenarios));
    libtest_mimic::run(&Arguments::from_args(), trials).exit_code()
}
