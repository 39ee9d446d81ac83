//! A cluster of real controller processes, driven through the command line and the API client.

use std::fs::File;
use std::io::ErrorKind;
use std::net::{Ipv4Addr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output};
use std::time::{Duration, Instant};

use ceview_api::controllers::{ClusterStatus, ReplicaStatus};
use ceview_api::{ChangeFilter, Client, ClientError, Config, Operation, PolicyRequest};
use rustix::process::{Pid, Resource, Rlimit, Signal};

const WAIT_TIMEOUT: Duration = Duration::from_secs(60);
/// The timeout of a request that is expected to fail.
pub const SHORT_TIMEOUT: Duration = Duration::from_secs(2);
pub const NODE_PORT: u16 = 7100;
pub const PEER_PORT: u16 = 7101;
pub const API_PORT: u16 = 7102;

/// Machines are numbered from 0. Each has its own loopback address and data directory.
pub struct Cluster {
    pub directory: tempfile::TempDir,
    pub runtime: tokio::runtime::Runtime,
    /// Runs each later command and controller.
    pub binary: PathBuf,
    subnet: [u8; 2],
    processes: [Option<Child>; 8],
    _subnet_reservation: TcpListener,
}

#[track_caller]
pub fn wait_until<T>(description: &str, mut poll: impl FnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(value) = poll() {
            return value;
        }
        assert!(start.elapsed() < WAIT_TIMEOUT, "timed out waiting until {description}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

pub fn build_policy(port: u16) -> String {
    format!(r#"{{"grants": [{{"src": ["*"], "dst": ["*"], "ip": ["tcp:{port}"]}}]}}"#)
}

pub fn copy_directory(source: &Path, target: &Path) {
    std::fs::create_dir_all(target).unwrap();
    for entry in source.read_dir().unwrap().map(Result::unwrap) {
        std::fs::copy(entry.path(), target.join(entry.file_name())).unwrap();
    }
}

impl Cluster {
    pub fn new() -> Self {
        Self::with_free_subnet(|| [rand::random_range(128..255), rand::random()])
    }

    /// `subnet` has the two middle bytes of the loopback addresses. Waits while a cluster has it.
    pub fn with_subnet(subnet: [u8; 2]) -> Self {
        Self::with_free_subnet(|| subnet)
    }

    /// Uses the first result of `select_subnet` that no other cluster has reserved.
    fn with_free_subnet(mut select_subnet: impl FnMut() -> [u8; 2]) -> Self {
        // This waits for a lock that another test holds for its whole run, so it has no timeout.
        let (subnet, reservation) = loop {
            let subnet = select_subnet();
            match TcpListener::bind((Ipv4Addr::new(127, subnet[0], subnet[1], 0), NODE_PORT)) {
                Err(error) if error.kind() == ErrorKind::AddrInUse => {
                    std::thread::sleep(Duration::from_millis(20))
                }
                result => break (subnet, result.unwrap()),
            }
        };
        Self {
            directory: tempfile::tempdir().unwrap(),
            runtime: tokio::runtime::Builder::new_multi_thread()
                .worker_threads(2)
                .enable_all()
                .build()
                .unwrap(),
            binary: env!("CARGO_BIN_EXE_ceview").into(),
            subnet,
            processes: Default::default(),
            _subnet_reservation: reservation,
        }
    }

    /// Starts `count` voters. The controller on machine `n` has ID `n + 1`.
    pub fn start(count: usize) -> Self {
        let mut cluster = Self::new();
        cluster.create(0, "init --range 10.10.0.0/16");
        cluster.grow_to(count);
        cluster
    }

    pub fn grow_to(&mut self, count: usize) {
        self.spawn(0);
        for machine in 1..count {
            self.create(machine, "join");
            self.spawn(machine);
        }
        self.wait_until_healthy();
    }

    pub fn get_ip(&self, machine: usize) -> Ipv4Addr {
        Ipv4Addr::new(127, self.subnet[0], self.subnet[1], machine as u8 + 1)
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn get_data_directory(&self, machine: usize) -> PathBuf {
        self.get_path(&format!("data-{machine}"))
    }

    pub fn build_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(&self.binary);
        command.args(arguments.split_whitespace()).current_dir(&self.directory);
        command.env("CEVIEW_CONFIG", self.get_path("operator.toml"));
        command
    }

    /// Runs `ceview` with `arguments`, expects success, and returns its stdout.
    #[track_caller]
    pub fn run(&self, arguments: &str) -> String {
        let Output { status, stdout, stderr } = self.build_command(arguments).output().unwrap();
        let [stdout, stderr] = [stdout, stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        assert!(status.success(), "`{arguments}`: {status}\n{stdout}{stderr}");
        stdout
    }

    #[track_caller]
    pub fn assert_fails(&self, arguments: &str, expected_code: i32, expected_message: &str) {
        let output = self.build_command(arguments).output().unwrap();
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.code(), Some(expected_code), "`{arguments}`: {stderr}");
        assert!(stderr.contains(expected_message), "`{arguments}`: {stderr}");
    }

    /// Completes `subcommand` (`init`, `join` or `restore`) with the options for `machine`.
    pub fn format_creation(&self, machine: usize, subcommand: &str) -> String {
        let ip = self.get_ip(machine);
        format!(
            "controller {subcommand} --data-dir data-{machine} --node-listen {ip}:{NODE_PORT} \
             --peer-listen {ip}:{PEER_PORT} --api-listen {ip}:{API_PORT}"
        )
    }

    /// Creates the data directory of `machine`, and returns its controller's ID.
    #[track_caller]
    pub fn create(&self, machine: usize, subcommand: &str) -> u64 {
        self.run(&self.format_creation(machine, subcommand)).trim().parse().unwrap()
    }

    pub fn edit_config(&self, machine: usize, edit: impl FnOnce(String) -> String) {
        let path = self.get_data_directory(machine).join("controller.toml");
        std::fs::write(&path, edit(std::fs::read_to_string(&path).unwrap())).unwrap();
    }

    pub fn spawn(&mut self, machine: usize) {
        self.spawn_with(machine, |_| {});
    }

    pub fn spawn_with(&mut self, machine: usize, configure: impl FnOnce(&mut Command)) {
        let log = File::options()
            .create(true)
            .append(true)
            .open(self.get_path(&format!("log-{machine}")));
        let mut command = self
            .build_command(&format!("controller run --data-dir data-{machine} --node-threads 1"));
        configure(&mut command);
        let previous =
            self.processes[machine].replace(command.stderr(log.unwrap()).spawn().unwrap());
        assert!(previous.is_none(), "machine={machine} is running");
    }

    pub fn get_pid(&self, machine: usize) -> Pid {
        Pid::from_child(self.processes[machine].as_ref().unwrap())
    }

    pub fn send_signal(&self, machine: usize, signal: Signal) {
        rustix::process::kill_process(self.get_pid(machine), signal).unwrap();
    }

    /// Returns the exit code, or `None` after a fatal signal.
    pub fn wait_for_exit(&mut self, machine: usize) -> Option<i32> {
        let process = self.processes[machine].as_mut().unwrap();
        let status = wait_until("the controller exits", || process.try_wait().unwrap());
        self.processes[machine] = None;
        status.code()
    }

    pub fn kill(&mut self, machines: &[usize]) {
        machines.iter().for_each(|&machine| self.send_signal(machine, Signal::KILL));
        machines.iter().for_each(|&machine| assert_eq!(self.wait_for_exit(machine), None));
    }

    /// While `is_full`, every write of the process to a file fails.
    pub fn set_disk_full(&self, machine: usize, is_full: bool) {
        let maximum = rustix::process::getrlimit(Resource::Fsize).maximum;
        let limit = Rlimit { current: if is_full { Some(0) } else { maximum }, maximum };
        rustix::process::prlimit(Some(self.get_pid(machine)), Resource::Fsize, limit).unwrap();
    }

    /// While `is_exhausted`, every `open` and `accept` of the process fails with `EMFILE`.
    pub fn set_descriptors_exhausted(&self, machine: usize, is_exhausted: bool) {
        let maximum = rustix::process::getrlimit(Resource::Nofile).maximum;
        let limit = Rlimit { current: if is_exhausted { Some(0) } else { maximum }, maximum };
        rustix::process::prlimit(Some(self.get_pid(machine)), Resource::Nofile, limit).unwrap();
    }

    pub fn read_log(&self, machine: usize) -> String {
        std::fs::read_to_string(self.get_path(&format!("log-{machine}"))).unwrap_or_default()
    }

    pub fn load_config(&self) -> Config {
        Config::load(&self.get_path("operator.toml")).unwrap()
    }

    /// Returns a client that talks only to `machines`.
    pub fn connect(&self, machines: &[usize]) -> Client {
        let mut config = self.load_config();
        config.controllers = machines
            .iter()
            .map(|&machine| format!("{}:{API_PORT}", self.get_ip(machine)))
            .collect();
        Client::new(&config).unwrap().with_timeout(WAIT_TIMEOUT)
    }

    #[track_caller]
    pub fn wait_until_healthy(&self) -> ClusterStatus {
        serde_json::from_str(&self.run("controller status --wait --json --timeout 60s")).unwrap()
    }

    /// Waits until the status that `machine` reports for controller `id` satisfies `condition`.
    #[track_caller]
    pub fn wait_for_status(
        &self,
        machine: usize,
        id: u64,
        condition: impl Fn(&ReplicaStatus) -> bool,
    ) -> ReplicaStatus {
        let client = self.connect(&[machine]);
        wait_until("the controller has the expected status", || {
            let status: ClusterStatus =
                self.runtime.block_on(client.get("/v1/controllers", &())).unwrap();
            let mut statuses =
                status.controllers.into_iter().filter_map(|controller| controller.status);
            statuses.find(|status| status.id == id && condition(status))
        })
    }

    /// Returns the ID of the saved change.
    pub fn try_save_policy(&self, client: &Client, text: String) -> Result<u64, ClientError> {
        let operation = Operation::ApplyPolicy(PolicyRequest { text, ..PolicyRequest::default() });
        self.runtime.block_on(client.submit_change(&operation)).map(|change| change.id)
    }

    #[track_caller]
    pub fn save_policy(&self, machines: &[usize], port: u16) -> u64 {
        self.try_save_policy(&self.connect(machines), build_policy(port)).unwrap()
    }

    /// Checks a linearizable read on each of `machines`.
    #[track_caller]
    pub fn assert_policy(&self, machines: &[usize], port: u16) {
        for &machine in machines {
            let policy = self.runtime.block_on(self.connect(&[machine]).get_policy()).unwrap();
            assert_eq!(policy.text, build_policy(port), "machine={machine}");
        }
    }

    pub fn count_changes(&self, machine: usize) -> usize {
        let client = self.connect(&[machine]);
        self.runtime
            .block_on(client.list_changes(&ChangeFilter::default(), usize::MAX))
            .unwrap()
            .len()
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        for process in self.processes.iter_mut().flatten() {
            process.kill().and_then(|()| process.wait()).ok();
        }
        for machine in (0..self.processes.len()).filter(|_| std::thread::panicking()) {
            let log = self.read_log(machine);
            let lines: Vec<_> = log.lines().collect();
            lines[lines.len().saturating_sub(30)..]
                .iter()
                .for_each(|line| eprintln!("machine {machine}: {line}"));
        }
    }
}

#[test]
fn two_clusters_never_share_a_subnet() {
    let first = Cluster::new();
    let mut subnets = std::iter::once(first.subnet).chain((0..=u8::MAX).map(|third| [78, third]));
    assert_ne!(Cluster::with_free_subnet(|| subnets.next().unwrap()).subnet, first.subnet);
}
