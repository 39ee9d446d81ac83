//! Runs every scenario in `scenarios/faults/`, and checks that those in `long/` are valid.

mod lab_support;

use std::path::{Path, PathBuf};
use std::sync::Mutex;

use lab_support::{assert_status, build_command};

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

/// Returns a description of the failure, if any. A failed run keeps its history and logs.
fn run_scenario(path: &Path) -> Option<String> {
    let directory = tempfile::tempdir().unwrap();
    let mut command = build_command(["lab", "run"]);
    let output = command.arg(path).arg("--dir").arg(directory.path().join("run")).output().unwrap();
    (!output.status.success()).then(|| {
        let [stdout, stderr] =
            [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
        format!("scenario={path:?} directory={:?}\n{stderr}\n{stdout}", directory.keep())
    })
}

#[test]
fn every_quick_fault_scenario_passes() {
    let paths = list_scenarios("faults");
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let (queue, failures) = (Mutex::new(paths.iter()), Mutex::new(Vec::new()));
    let take_path = || queue.lock().unwrap().next();
    std::thread::scope(|scope| {
        for _ in 0..paths.len().min(core_count) {
            scope.spawn(|| {
                for failure in std::iter::from_fn(take_path).filter_map(|path| run_scenario(path)) {
                    failures.lock().unwrap().push(failure);
                }
            });
        }
    });
    let failures = failures.into_inner().unwrap();
    assert!(failures.is_empty(), "{} scenarios failed:\n{}", failures.len(), failures.join("\n"));
}

#[test]
fn every_long_fault_scenario_is_valid() {
    for path in list_scenarios("faults/long") {
        assert_status(&build_command(["lab", "plan"]).arg(path).output().unwrap(), 0);
    }
}
