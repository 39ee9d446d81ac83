//! Runs scenarios with the `ceview` binary.
#![allow(dead_code, reason = "each test file uses a part of this module")]

use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use serde_json::Value;
use tempfile::TempDir;

/// Two servers and ten clients, with allowed, switchable and forbidden flows.
pub const SMALL_MESH: &str = r#"
timeout = "60s"
groups = [{ name = "server", count = 2 }, { name = "client", count = 10 }]
rules = [
  { name = "echo", src = "tag:client", dst = "tag:server", ip = ["udp:7000", "tcp:7000"] },
  { name = "legacy", src = "*", dst = "tag:server", ip = "udp:7500" },
]
flows = [
  { name = "echo", from = "client", to = "server", port = 7000, interval = "20ms" },
  { name = "stream", over = "echo", count = 3, protocol = "tcp", port = 7000, interval = "50ms" },
  { name = "legacy", over = "echo", port = 7500, interval = "50ms" },
  { name = "hostile", over = "echo", port = 23, interval = "50ms", skip_egress_check = true },
]
"#;

pub fn build_command<'a>(arguments: impl IntoIterator<Item = &'a str>) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_ceview"));
    command.args(arguments);
    command
}

/// Makes the runs of one test file take turns on a machine with few cores.
pub fn limit_concurrency() -> Option<MutexGuard<'static, ()>> {
    static LOCK: Mutex<()> = Mutex::new(());
    let is_small = std::thread::available_parallelism().is_ok_and(|count| count.get() < 8);
    is_small.then(|| LOCK.lock().unwrap_or_else(PoisonError::into_inner))
}

/// A scenario file in a temporary directory, which is kept if the test fails.
pub struct ScenarioRun {
    directory: TempDir,
    _guard: Option<MutexGuard<'static, ()>>,
}

impl ScenarioRun {
    pub fn new(scenario: &str) -> Self {
        let run = Self { _guard: limit_concurrency(), directory: tempfile::tempdir().unwrap() };
        std::fs::write(run.get_path("scenario.toml"), scenario).unwrap();
        run
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    /// Returns a `lab run` command whose `--dir` is the subdirectory `name`.
    pub fn build_run_command(&self, name: &str) -> Command {
        let mut command = build_command(["lab", "run"]);
        command.arg(self.get_path("scenario.toml")).arg("--dir").arg(self.get_path(name));
        command.arg("--report").arg(self.get_path("report.json"));
        command
    }

    pub fn read_report(&self) -> Value {
        serde_json::from_slice(&std::fs::read(self.get_path("report.json")).unwrap()).unwrap()
    }

    /// Runs the scenario, asserts the exit status and returns the report.
    pub fn run_expecting(&self, expected_status: i32) -> Value {
        assert_status(&self.build_run_command("run").output().unwrap(), expected_status);
        self.read_report()
    }
}

impl Drop for ScenarioRun {
    fn drop(&mut self) {
        self.directory.disable_cleanup(std::thread::panicking());
    }
}

#[track_caller]
pub fn assert_status(output: &Output, expected_status: i32) {
    let [stdout, stderr] =
        [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert_eq!(output.status.code(), Some(expected_status), "{stderr}\n{stdout}");
}

/// A process that is killed when this is dropped.
pub struct RunningProcess(pub Child);

impl RunningProcess {
    pub fn spawn(command: &mut Command) -> Self {
        Self(command.stderr(Stdio::piped()).spawn().unwrap())
    }

    /// Reads stderr up to the first line that contains `text`.
    pub fn wait_for_line(&mut self, text: &str) {
        // A larger buffer would swallow the lines that a later call waits for.
        let lines = BufReader::with_capacity(1, self.0.stderr.as_mut().unwrap()).lines();
        let mut lines = lines.map(Result::unwrap).inspect(|line| eprintln!("{line}"));
        assert!(
            lines.any(|line| line.contains(text)),
            "the process ended before printing {text:?}"
        );
    }

    pub fn kill(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

impl Drop for RunningProcess {
    fn drop(&mut self) {
        self.kill();
    }
}

/// Lists the running children of process `pid`.
pub fn list_children(pid: u32) -> Vec<u32> {
    let entries = std::fs::read_dir("/proc").unwrap();
    let pids = entries.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok());
    pids.filter(|&child| get_parent_if_running(child) == Some(pid)).collect()
}

/// Returns `None` for a process that has ended, even if nobody has reaped it.
pub fn get_parent_if_running(pid: u32) -> Option<u32> {
    let status =
        std::fs::read_to_string(Path::new("/proc").join(pid.to_string()).join("stat")).ok()?;
    let mut fields = status.rsplit_once(") ")?.1.split(' ');
    fields.next().filter(|state| *state != "Z").and(fields.next())?.parse().ok()
}

pub fn wait_until_exited(pids: &[u32]) {
    let deadline = Instant::now() + Duration::from_secs(30);
    while let Some(pid) = pids.iter().find(|&&pid| get_parent_if_running(pid).is_some()) {
        assert!(Instant::now() < deadline, "pid={pid} is still running");
        std::thread::sleep(Duration::from_millis(10));
    }
}
