//! `lab up` and `lab down`.

mod lab_support;

use std::io::Write;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::process::{Command, Output};
use std::time::{Duration, Instant};

use ceview_lab::DetachedLab;
use lab_support::{RunningProcess, assert_status, build_command};
use serde_json::Value;

/// Runs `lab down` when dropped.
struct Lab(tempfile::TempDir);

impl Lab {
    fn start(arguments: &[&str]) -> (Self, DetachedLab) {
        let lab = Self(tempfile::tempdir().unwrap());
        assert_status(&lab.run("up", arguments), 0);
        let description = DetachedLab::load(lab.0.path()).unwrap();
        (lab, description)
    }

    fn run(&self, subcommand: &str, arguments: &[&str]) -> Output {
        build_command(["lab", subcommand, "--dir"])
            .arg(self.0.path())
            .args(arguments)
            .output()
            .unwrap()
    }
}

impl Drop for Lab {
    fn drop(&mut self) {
        self.run("down", &[]);
    }
}

fn list_node_states(config: &Path) -> Vec<String> {
    let output =
        build_command(["node", "list", "--json"]).env("CEVIEW_CONFIG", config).output().unwrap();
    assert_status(&output, 0);
    let nodes: Vec<Value> = serde_json::from_slice(&output.stdout).unwrap();
    nodes.iter().map(|node| node["state"].as_str().unwrap().into()).collect()
}

#[test]
fn parallel_labs_are_separate_and_ready_on_return() {
    let (_first, with_nodes) = Lab::start(&["--nodes", "5"]);
    let (_second, without_nodes) = Lab::start(&["--nodes", "0", "--controllers", "1"]);
    assert_eq!(list_node_states(&with_nodes.config), ["live"; 5]);
    assert_eq!(list_node_states(&without_nodes.config), [""; 0]);
    assert_eq!((with_nodes.controllers.len(), without_nodes.controllers.len()), (3, 1));
}

#[test]
fn down_stops_every_process_including_a_restarted_controller() {
    let (lab, description) = Lab::start(&["--nodes", "2", "--controllers", "1"]);
    let controller = &description.controllers[0];
    assert!(
        Command::new("sh")
            .args(["-c", &format!("kill -KILL {}", controller.pid)])
            .status()
            .unwrap()
            .success()
    );
    // The killed process may still hold its lock.
    let restarted =
        RunningProcess::spawn(Command::new(&controller.command[0]).args(&controller.command[1..]));
    assert_eq!(list_node_states(&description.config).len(), 2);

    let second_start = lab.run("up", &[]);
    assert_status(&second_start, 1);
    assert!(String::from_utf8_lossy(&second_start.stderr).contains("already holds a lab"));

    assert_status(&lab.run("down", &[]), 0);
    for pid in [restarted.0.id(), description.agents[0].pid] {
        assert_eq!(lab_support::get_parent_if_running(pid), None, "pid={pid}");
    }
}

#[test]
fn agent_keeps_running_while_its_stderr_is_blocked() {
    let (lab, description) = Lab::start(&["--nodes", "0", "--controllers", "1"]);
    let mut create_token = build_command(["token", "create", "--tag", "lab"]);
    let token = create_token.env("CEVIEW_CONFIG", &description.config).output().unwrap().stdout;
    let (mut log, _unread_end) = UnixStream::pair().unwrap();
    log.set_nonblocking(true).unwrap();
    while log.write(&[0; 64]).is_ok() {}
    log.set_nonblocking(false).unwrap();

    let data_directory = lab.0.path().join("blocked");
    let mut agent = build_command(["agent", "--name", "blocked", "--listen", "127.0.0.1:0"]);
    agent
        .env("CEVIEW_TOKEN", String::from_utf8(token).unwrap().trim())
        .env("CEVIEW_DATA_DIR", &data_directory);
    let _agent = RunningProcess(agent.stderr(OwnedFd::from(log)).spawn().unwrap());
    let deadline = Instant::now() + Duration::from_secs(60);
    loop {
        let output = build_command(["status", "--json", "--data-dir"])
            .arg(&data_directory)
            .output()
            .unwrap();
        let status = serde_json::from_slice::<Value>(&output.stdout);
        if output.status.success() && status.unwrap()["stop_reason"].is_null() {
            break;
        }
        assert!(Instant::now() < deadline, "the agent does not forward: {output:?}");
        std::thread::sleep(Duration::from_millis(50));
    }
}
