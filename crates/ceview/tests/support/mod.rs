//! A cluster and agents as real processes on loopback.
#![allow(dead_code, reason = "each test file uses a part of this module")]

use std::fmt::Debug;
use std::fs::File;
use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Output, Stdio};
use std::time::{Duration, Instant};

use ceview_api::{Client, Config};
use rustix::process::{Pid, Resource, Rlimit, Signal, kill_process, setrlimit};
use serde_json::Value;
use tempfile::TempDir;

const WAIT_TIMEOUT: Duration = Duration::from_secs(60);

pub const ALLOW_ALL: &str = r#"{"grants": [{"src": ["*"], "dst": ["*"], "ip": ["*"]}]}"#;

/// Polls `get_value` until `is_expected` accepts its result, and returns that result.
#[track_caller]
pub fn wait_until<T: Debug>(
    mut get_value: impl FnMut() -> T,
    is_expected: impl Fn(&T) -> bool,
) -> T {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    loop {
        let value = get_value();
        if is_expected(&value) {
            return value;
        }
        assert!(Instant::now() < deadline, "timed out with value={value:?}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// Returns a loopback address that no other test uses, so that its port is free.
pub fn allocate_address() -> SocketAddr {
    let [second, third] = [0; 2].map(|_| rand::random_range(1..255));
    (
        Ipv4Addr::new(127, second, third, rand::random_range(128..255)),
        rand::random_range(20_000..30_000),
    )
        .into()
}

pub fn send_signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}

/// Starts a TCP echo server that lasts as long as the test process.
pub fn start_echo_server() -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    std::thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            std::thread::spawn(move || io::copy(&mut &stream, &mut &stream));
        }
    });
    address
}

/// Sends more than one full-size packet to an echo server and reads it back.
pub fn exchange_echo(mut stream: &TcpStream) -> io::Result<()> {
    let (sent, mut received) = (rand::random::<[u8; 2000]>(), [0; 2000]);
    stream.set_read_timeout(Some(Duration::from_secs(15)))?;
    stream.write_all(&sent)?;
    stream.read_exact(&mut received)?;
    assert_eq!(received, sent);
    Ok(())
}

/// Returns the HTTP response of an agent's or a relay's `/metrics`.
pub fn scrape_address(address: SocketAddr) -> String {
    let mut stream = TcpStream::connect(address).unwrap();
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
    io::read_to_string(stream).unwrap()
}

/// Returns the value of `series`, which has its labels and lacks the prefix `ceview_`.
pub fn find_metric(text: &str, series: &str) -> Option<f64> {
    let prefix = format!("ceview_{series} ");
    text.lines().find_map(|line| line.strip_prefix(&prefix)?.parse().ok())
}

/// Controllers from `lab up`, which are stopped when this is dropped.
pub struct Cluster {
    directory: TempDir,
    lab: Value,
}

impl Cluster {
    pub fn start(controller_count: usize) -> Self {
        let mut cluster = Self { directory: tempfile::tempdir().unwrap(), lab: Value::Null };
        let (directory, count) = (cluster.get_path("lab"), controller_count.to_string());
        let directory = directory.to_str().unwrap();
        cluster.lab = cluster.run_json(&[
            "lab",
            "up",
            "--dir",
            directory,
            "--nodes",
            "0",
            "--controllers",
            &count,
        ]);
        cluster
    }

    /// Wraps controllers that the test runs itself. `config` is the path of their operator file.
    pub fn attach(directory: TempDir, config: &Path) -> Self {
        Self { directory, lab: serde_json::json!({ "config": config }) }
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn get_config_path(&self) -> PathBuf {
        self.lab["config"].as_str().unwrap().into()
    }

    pub fn get_controller_pid(&self, index: usize) -> u32 {
        self.lab["controllers"][index]["pid"].as_u64().unwrap() as u32
    }

    /// Kills a controller and starts it again. `lab down` stops the result.
    pub fn restart_controller(&self, index: usize) -> Child {
        send_signal(self.get_controller_pid(index), Signal::KILL);
        let arguments: Vec<String> =
            serde_json::from_value(self.lab["controllers"][index]["command"].clone()).unwrap();
        let log_path = self.get_path(&format!("restarted-controller-{index}"));
        spawn_logged(Command::new(&arguments[0]).args(&arguments[1..]), &log_path)
    }

    /// Returns a `ceview` command with the operator's credentials.
    pub fn build_command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_ceview"));
        for name in ["HTTPS_PROXY", "https_proxy", "NO_PROXY", "no_proxy"] {
            command.env_remove(name);
        }
        command
            .args(arguments)
            .envs(self.lab["config"].as_str().map(|path| ("CEVIEW_CONFIG", path)));
        command
    }

    pub fn run_command(&self, arguments: &[&str]) -> Output {
        self.build_command(arguments).output().unwrap()
    }

    /// Runs a command that has to succeed, and returns its stdout.
    #[track_caller]
    pub fn run_ok(&self, arguments: &[&str]) -> String {
        let output = self.run_command(arguments);
        assert!(
            output.status.success(),
            "{arguments:?}: {}",
            String::from_utf8_lossy(&output.stderr)
        );
        String::from_utf8(output.stdout).unwrap()
    }

    #[track_caller]
    pub fn run_json(&self, arguments: &[&str]) -> Value {
        serde_json::from_str(&self.run_ok(&[arguments, &["--json"]].concat())).unwrap()
    }

    /// Submits a change and waits until it is in `state`.
    #[track_caller]
    pub fn submit_change(&self, arguments: &[&str], state: &str) -> Value {
        self.run_json(&[arguments, &["--wait", state, "--wait-timeout", "60s"]].concat())
    }

    #[track_caller]
    pub fn apply_policy(&self, text: &str, state: &str) -> Value {
        let path = self.get_path("policy.hujson");
        std::fs::write(&path, text).unwrap();
        self.submit_change(&["policy", "apply", path.to_str().unwrap()], state)
    }

    pub fn create_token(&self, tag: &str) -> String {
        self.run_ok(&["token", "create", "--reusable", "--tag", tag]).trim().into()
    }

    pub fn get_node(&self, name: &str) -> Value {
        self.run_json(&["node", "show", name])
    }

    /// Waits until the controllers list `proxy` as the path of each of `names`. `None` is direct.
    #[track_caller]
    pub fn wait_for_proxy(&self, names: &[&str], proxy: Option<&str>) {
        for name in names {
            let is_expected =
                |node: &Value| node["controller"].is_string() && node["proxy"].as_str() == proxy;
            wait_until(|| self.get_node(name), is_expected);
        }
    }

    /// Returns the metrics of one controller.
    pub fn scrape_metrics(&self) -> String {
        let config = Config::load(&self.get_config_path()).unwrap();
        let scrape = async { Client::new(&config).unwrap().download("/metrics").await.unwrap() };
        let body = tokio::runtime::Runtime::new().unwrap().block_on(scrape);
        str::from_utf8(&body).unwrap().into()
    }

    /// Enrolls an agent with the tag `tag:NAME`, and waits until the controllers list it as live.
    pub fn start_agent(&self, name: &str, arguments: &[&str]) -> Agent {
        let token = self.create_token(&format!("tag:{name}"));
        let agent = self.spawn_agent(name, &[arguments, &["--token", &token]].concat());
        agent.wait_until_forwarding();
        wait_until(|| self.get_node(name), |node| node["state"] == "live");
        agent
    }

    /// Starts an agent on a port below the ephemeral range, because a proxy needs it for TCP too.
    pub fn start_proxy_agent(&self, name: &str) -> Agent {
        self.start_agent(name, &["--listen", &format!("127.0.0.1:{}", allocate_address().port())])
    }

    /// Starts an agent process, and does not wait for it.
    pub fn spawn_agent(&self, name: &str, arguments: &[&str]) -> Agent {
        let data_directory = self.get_path(name);
        let mut command = self.build_command(&["agent", "--name", name]);
        if !arguments.contains(&"--listen") {
            command.args(["--listen", "127.0.0.1:0"]);
        }
        command.args(arguments);
        Agent::spawn(command, data_directory)
    }

    /// Starts `ceview relay run`, and does not wait for it.
    pub fn spawn_relay(&self, name: &str, arguments: &[&str]) -> Agent {
        Agent::spawn(
            self.build_command(&[&["relay", "run"], arguments].concat()),
            self.get_path(name),
        )
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        for controller in self.lab["controllers"].as_array().into_iter().flatten() {
            let pid = controller["pid"].as_i64().and_then(|pid| Pid::from_raw(pid as i32));
            let _ = pid.map(|pid| kill_process(pid, Signal::CONT));
        }
        let _ = self.build_command(&["lab", "down", "--dir"]).arg(self.get_path("lab")).output();
        self.directory.disable_cleanup(std::thread::panicking());
    }
}

fn spawn_logged(command: &mut Command, data_directory: &Path) -> Child {
    let log = File::options()
        .append(true)
        .create(true)
        .open(data_directory.with_extension("log"))
        .unwrap();
    command.stdout(Stdio::null()).stderr(log).spawn().unwrap()
}

/// The process of an agent or a relay, which is killed when this is dropped.
pub struct Agent {
    pub data_directory: PathBuf,
    command: Command,
    process: Child,
}

impl Agent {
    fn spawn(mut command: Command, data_directory: PathBuf) -> Self {
        let process = spawn_logged(command.arg("--data-dir").arg(&data_directory), &data_directory);
        Self { data_directory, command, process }
    }

    pub fn get_pid(&self) -> u32 {
        self.process.id()
    }

    /// Returns the output of `ceview status --json`, or `Null` if the agent does not answer.
    pub fn get_status(&self) -> Value {
        let mut command = Command::new(env!("CARGO_BIN_EXE_ceview"));
        let output =
            command.args(["status", "--json", "--data-dir"]).arg(&self.data_directory).output();
        serde_json::from_slice(&output.unwrap().stdout).unwrap_or_default()
    }

    /// Returns the check `name` of `ceview doctor`, which has to find that the node carries traffic.
    #[track_caller]
    pub fn run_check(&self, name: &str) -> Value {
        let mut command = Command::new(env!("CARGO_BIN_EXE_ceview"));
        command.args(["doctor", "--json", "--data-dir"]).arg(&self.data_directory);
        let output = command.output().unwrap();
        let checks: Vec<Value> = serde_json::from_slice(&output.stdout).unwrap();
        assert!(output.status.success(), "checks={checks:?}");
        checks.into_iter().find(|check| check["name"] == name).unwrap()
    }

    #[track_caller]
    pub fn wait_for_status(&self, is_expected: impl Fn(&Value) -> bool) -> Value {
        wait_until(|| self.get_status(), |status| !status.is_null() && is_expected(status))
    }

    #[track_caller]
    pub fn wait_until_forwarding(&self) -> Value {
        self.wait_for_status(|status| status["stop_reason"].is_null())
    }

    #[track_caller]
    pub fn wait_for_exit(&mut self) -> ExitStatus {
        wait_until(|| self.process.try_wait().unwrap(), Option::is_some).unwrap()
    }

    pub fn read_log(&self) -> String {
        std::fs::read_to_string(self.data_directory.with_extension("log")).unwrap()
    }

    pub fn kill(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }

    /// Sets an environment variable for the next restart.
    pub fn set_variable(&mut self, name: &str, value: &Path) {
        self.command.env(name, value);
    }

    /// Runs `ceview reload`, and returns its report or its error message.
    pub fn try_reload(&self) -> Result<Value, String> {
        let mut command = Command::new(env!("CARGO_BIN_EXE_ceview"));
        let output = command
            .args(["reload", "--json", "--data-dir"])
            .arg(&self.data_directory)
            .output()
            .unwrap();
        match output.status.success() {
            true => Ok(serde_json::from_slice(&output.stdout).unwrap()),
            false => Err(String::from_utf8(output.stderr).unwrap()),
        }
    }

    #[track_caller]
    pub fn reload(&self) -> Value {
        self.try_reload().unwrap()
    }

    /// Restarts the agent from the program at `path`.
    pub fn restart_from(&mut self, path: &Path) {
        let mut command = Command::new(path);
        command.args(self.command.get_args());
        self.command
            .get_envs()
            .filter(|(_, value)| value.is_none())
            .for_each(|(name, _)| _ = command.env_remove(name));
        self.command = command;
        self.restart();
    }

    /// Restarts the agent with a hard limit of `file_count` open files.
    pub fn restart_with_file_limit(&mut self, file_count: u64) {
        let limit = Rlimit { current: Some(file_count), maximum: Some(file_count) };
        // SAFETY: `setrlimit` is one system call, which is safe between `fork` and `exec`.
        unsafe { self.command.pre_exec(move || Ok(setrlimit(Resource::Nofile, limit)?)) };
        self.restart();
        self.wait_until_forwarding();
    }

    /// Restarts the agent in a mount namespace in which its data directory is read-only.
    pub fn restart_on_read_only_disk(&mut self) {
        self.restart_after_mount(r#"mount --bind -o ro "$0" "$0""#);
    }

    /// Restarts the agent in a mount namespace, after `script` has run there with the data directory as `$0`.
    pub fn restart_after_mount(&mut self, script: &str) {
        self.kill();
        let mut command = Command::new("unshare");
        command.args(["--mount", "sh", "-c", &format!(r#"{script} && exec "$@""#)]);
        command.arg(&self.data_directory).arg(self.command.get_program());
        self.process = spawn_logged(command.args(self.command.get_args()), &self.data_directory);
    }

    /// Kills the agent if it is running, and starts it again with the same arguments.
    pub fn restart(&mut self) {
        self.kill();
        self.process = spawn_logged(&mut self.command, &self.data_directory);
    }
}

impl Drop for Agent {
    fn drop(&mut self) {
        self.kill();
        if std::thread::panicking() {
            eprintln!("log of {:?}:\n{}", self.data_directory, self.read_log());
        }
    }
}
