//! Runs command lines against a cluster, with the cluster's directory as their working directory.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::mpsc;
use std::time::Duration;

use rustix::process::Signal;
use rustix::pty::{OpenptFlags, ioctl_tiocgptpeer, openpt, unlockpt};
use serde_json::Value;

use crate::support::{self, Agent, send_signal};

const COMMAND_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Debug)]
pub struct Output {
    pub status: i32,
    pub stdout: String,
    pub stderr: String,
}

pub fn build_command(directory: &Path, line: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_ceview"));
    command.args(line.split_whitespace()).current_dir(directory).stdin(Stdio::null());
    command.env_remove("CEVIEW_CONFIG").env("HOME", directory);
    command
}

pub fn run_command(mut command: Command) -> Output {
    let child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let (pid, (sender, receiver)) = (child.id(), mpsc::channel());
    std::thread::spawn(move || sender.send(child.wait_with_output().unwrap()));
    let output = receiver.recv_timeout(COMMAND_TIMEOUT).unwrap_or_else(|_| {
        send_signal(pid, Signal::KILL);
        panic!("{command:?} timed out: {:?}", receiver.recv())
    });
    let [stdout, stderr] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
    let status = output.status.code().unwrap_or_else(|| panic!("{command:?} crashed: {stderr}"));
    Output { status, stdout, stderr }
}

#[track_caller]
pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    support::wait_until(|| (description, condition()), |&(_, is_met)| is_met);
}

#[track_caller]
pub fn assert_contains(text: &str, expected_parts: &[&str]) {
    for expected in expected_parts {
        assert!(text.contains(expected), "expected {expected:?} in:\n{text}");
    }
}

pub fn render_policy(grants: &[(&str, &str, &str)]) -> String {
    let render = |&(source, destination, service): &(&str, &str, &str)| {
        format!(
            "    {{\"src\": [\"{source}\"], \"dst\": [\"{destination}\"], \"ip\": [\"{service}\"]}},\n"
        )
    };
    format!("{{\n  \"grants\": [\n{}  ],\n}}\n", grants.iter().map(render).collect::<String>())
}

/// Like [`render_policy`], for `part`.
pub fn render_part(part: &str, grants: &[(&str, &str, &str)]) -> String {
    match part {
        "main" => render_policy(grants),
        _ => render_policy(grants).replacen('{', &format!("{{\"part\": \"{part}\","), 1),
    }
}

pub struct Cluster {
    agents: RefCell<BTreeMap<String, Agent>>,
    controllers: support::Cluster,
}

impl Cluster {
    pub fn start(controller_count: usize) -> Self {
        Self { agents: RefCell::default(), controllers: support::Cluster::start(controller_count) }
    }

    /// Starts one controller, and reserves `server` and `scanner` with the tags of those names.
    pub fn start_with_inventory() -> Self {
        let cluster = Self::start(1);
        let inventory = "name,address,tags,user\nscanner,10.10.2.7,tag:scanner,\nserver,10.10.1.5,tag:server,\n";
        cluster.write_file("inventory.csv", inventory);
        cluster.run_expecting_success("inventory import inventory.csv");
        cluster
    }

    /// Also enrolls both nodes, and lets `scanner` reach tcp:443 on `server` by rule change 1.
    pub fn start_with_nodes() -> Self {
        let cluster = Self::start_with_inventory();
        cluster.start_agent("server", "--tag server", "");
        cluster.start_agent("scanner", "--tag scanner", "");
        cluster.apply_grants(&[("tag:scanner", "tag:server", "tcp:443")], "--wait complete");
        wait_until("the nodes are peered", || {
            cluster.get_json("node show server")["peer_count"] == 1
        });
        cluster
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.controllers.get_path(name)
    }

    pub fn get_config_path(&self) -> PathBuf {
        self.controllers.get_config_path()
    }

    pub fn write_file(&self, name: &str, contents: impl AsRef<[u8]>) {
        std::fs::write(self.get_path(name), contents).unwrap();
    }

    pub fn build_command(&self, line: &str) -> Command {
        let mut command = build_command(&self.get_path(""), line);
        command.env("CEVIEW_CONFIG", self.get_config_path());
        command
    }

    pub fn run(&self, line: &str) -> Output {
        run_command(self.build_command(line))
    }

    /// Returns stdout.
    #[track_caller]
    pub fn run_expecting_success(&self, line: &str) -> String {
        let output = self.run(line);
        assert_eq!(output.status, 0, "line={line:?} {output:?}");
        output.stdout
    }

    #[track_caller]
    pub fn get_json(&self, line: &str) -> Value {
        serde_json::from_str(&self.run_expecting_success(&format!("{line} --json"))).unwrap()
    }

    /// Runs a command on a terminal on which `answer` is typed, and returns whether it succeeded.
    pub fn run_on_terminal(&self, line: &str, answer: &str) -> bool {
        let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
        let mut master = File::from(openpt(flags).unwrap());
        unlockpt(&master).unwrap();
        let terminal = ioctl_tiocgptpeer(&master, flags).unwrap();
        // An unexpected question reads the end of the input, and not a missing answer.
        write!(master, "{answer}\x04").unwrap();
        let mut command = self.build_command(line);
        command.stdin(terminal.try_clone().unwrap()).stderr(terminal);
        command.output().unwrap().status.success()
    }

    /// Asserts the exit status and message of a command, and that it changed nothing.
    #[track_caller]
    pub fn refuse(&self, line: &str, expected_status: i32, expected_message: &str) {
        let audit = self.get_json("audit");
        let output = self.run(line);
        assert_eq!(
            (output.status, &*output.stdout),
            (expected_status, ""),
            "line={line:?} {output:?}"
        );
        assert_contains(&output.stderr, &[expected_message]);
        assert_eq!(self.get_json("audit"), audit, "line={line:?}");
    }

    #[track_caller]
    pub fn apply_grants(&self, grants: &[(&str, &str, &str)], options: &str) -> Value {
        // A file's base belongs to one part, so each part has its own file.
        let part = options.split_whitespace().skip_while(|word| *word != "--part").nth(1);
        let file = format!("{}.hujson", part.unwrap_or("policy"));
        self.write_file(&file, render_part(part.unwrap_or("main"), grants));
        self.get_json(&format!("policy apply {file} {options}"))
    }

    /// Starts an agent with a new token. Dropping the result kills it.
    pub fn spawn_agent(&self, name: &str, token_options: &str, agent_options: &str) -> Agent {
        let token = self.run_expecting_success(&format!("token create {token_options}"));
        let arguments =
            ["--token", token.trim()].into_iter().chain(agent_options.split_whitespace());
        self.controllers.spawn_agent(name, &arguments.collect::<Vec<_>>())
    }

    /// Enrolls `name` with a new token, and waits until it is live.
    pub fn start_agent(&self, name: &str, token_options: &str, agent_options: &str) {
        let agent = self.spawn_agent(name, token_options, agent_options);
        self.agents.borrow_mut().insert(name.into(), agent);
        self.wait_for_node_state(name, "live");
    }

    /// Kills the agent and deletes its disk, which leaves its lease in place.
    pub fn kill_agent(&self, name: &str) {
        let mut agent = self.agents.borrow_mut().remove(name).unwrap();
        agent.kill();
        std::fs::remove_dir_all(&agent.data_directory).unwrap();
        self.wait_for_node_state(name, "offline");
    }

    #[track_caller]
    pub fn wait_for_node_state(&self, name: &str, state: &str) {
        wait_until(&format!("{name} is {state}"), || {
            let nodes = self.get_json(&format!("node list --state {state}"));
            nodes.as_array().unwrap().iter().any(|node| node["name"] == name)
        });
    }

    pub fn scrape_metrics(&self) -> String {
        self.controllers.scrape_metrics()
    }

    pub fn signal_agent(&self, name: &str, signal: Signal) {
        send_signal(self.agents.borrow()[name].get_pid(), signal);
    }

    pub fn signal_controller(&self, index: usize, signal: Signal) {
        send_signal(self.controllers.get_controller_pid(index), signal);
    }
}
