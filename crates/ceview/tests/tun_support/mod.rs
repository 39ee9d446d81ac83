//! Nodes with `--tun`, each in its own network namespace, around a router that has the controller.
#![allow(dead_code, reason = "each test file uses a part of this module")]

use std::fs::File;
use std::net::Ipv4Addr;
use std::process::{Child, Command};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::nat_support::{Namespace, PUBLIC_IP, enter_new_namespace, run_script};
use crate::support::{ALLOW_ALL, Agent, Cluster};

/// A shell command that gets SIGINT when this is dropped.
pub struct Process(pub Child);

impl Process {
    pub fn build_command(command_line: &str) -> Command {
        let mut command = Command::new("sh");
        // A shell's background job ignores SIGINT, and its descendants inherit that.
        let script = format!("exec env --default-signal=INT {command_line}");
        command.args(["-c", &script]).current_dir("/");
        command
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = kill_process(Pid::from_child(&self.0), Signal::INT);
        let _ = self.0.wait();
    }
}

pub struct Host {
    pub agent: Agent,
    pub namespace: Namespace,
}

impl Host {
    pub fn get_address(&self) -> Ipv4Addr {
        self.agent.get_status()["addresses"][0].as_str().unwrap().parse().unwrap()
    }

    /// Asks the agent's DNS server for the address of the node `name`.
    pub fn resolve_name(&self, name: &str) -> Ipv4Addr {
        let socket = self.namespace.run(|| std::net::UdpSocket::bind("127.0.0.1:0")).unwrap();
        let header = b"\0\x01\x01\0\0\x01\0\0\0\0\0\0";
        let query = [&header[..], &[name.len() as u8], name.as_bytes(), b"\0\0\x01\0\x01"].concat();
        socket.send_to(&query, "127.0.0.1:53").unwrap();
        let mut response = [0; 512];
        let length = socket.recv(&mut response).unwrap();
        Ipv4Addr::from_octets(*response[..length].last_chunk().unwrap())
    }

    /// Runs a shell script that has to succeed, and returns its stdout.
    pub fn run_script(&self, script: &str) -> String {
        let output =
            self.namespace.run(|| Command::new("sh").args(["-ec", script]).output()).unwrap();
        assert!(output.status.success(), "{script}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }
}

/// Runs `ceview controller` with the `setup` arguments, and starts the controller that it creates.
fn start_controller(cluster: &Cluster, setup: &[&str]) -> Process {
    let data_option = format!("--data-dir={}", cluster.get_path("controller").display());
    cluster.run_ok(&[&["controller"], setup, &[&data_option, "--host", PUBLIC_IP]].concat());
    run_controller(cluster)
}

fn run_controller(cluster: &Cluster) -> Process {
    let data_option = format!("--data-dir={}", cluster.get_path("controller").display());
    let log = File::create(cluster.get_path("controller.log")).unwrap();
    let mut command =
        cluster.build_command(&["controller", "run", &data_option, "--node-threads=2"]);
    let controller = Process(command.stderr(log).spawn().unwrap());
    cluster.run_ok(&["controller", "status", "--wait"]);
    controller
}

pub struct Testbed {
    controller: Option<Process>,
    pub cluster: Cluster,
    host_count: u8,
}

impl Testbed {
    /// Moves the calling thread into the router's namespace.
    pub fn start() -> Self {
        Self::start_with_options(&[])
    }

    /// Like [`Self::start`], with further `options` for `controller init`.
    pub fn start_with_options(options: &[&str]) -> Self {
        let setup = [&["init", "--range=10.10.0.0/16"], options].concat();
        Self::start_with(|cluster| start_controller(cluster, &setup))
    }

    /// Like [`Self::start`], with the state that `binary` initializes. Its upgrade is not finalized.
    pub fn start_from_release(binary: &str) -> Self {
        Self::start_with(|cluster| {
            let mut command = Command::new(binary);
            command.args(["controller", "init", "--range=10.10.0.0/16", "--host", PUBLIC_IP]);
            command.arg("--data-dir").arg(cluster.get_path("controller"));
            let output = command.env("CEVIEW_CONFIG", cluster.get_config_path()).output().unwrap();
            assert!(output.status.success(), "output={output:?}");
            run_controller(cluster)
        })
    }

    fn start_with(create_controller: impl FnOnce(&Cluster) -> Process) -> Self {
        enter_new_namespace();
        run_script(&format!(
            "ip address add {PUBLIC_IP}/32 dev lo; echo 1 > /proc/sys/net/ipv4/ip_forward"
        ));
        let directory = tempfile::tempdir().unwrap();
        let config = directory.path().join("config.toml");
        let cluster = Cluster::attach(directory, &config);
        let controller = Some(create_controller(&cluster));
        cluster.apply_policy(ALLOW_ALL, "complete");
        Self { controller, cluster, host_count: 0 }
    }

    pub fn take_backup(&self) {
        self.run_json(&format!("controller backup {}", self.cluster.get_path("backup").display()));
    }

    /// Replaces the controller with one that is restored from [`Self::take_backup`].
    pub fn restore_backup(&mut self) {
        self.restore_backup_with_options(&[]);
    }

    /// Like [`Self::restore_backup`], with further `options` for `controller restore`.
    pub fn restore_backup_with_options(&mut self, options: &[&str]) {
        self.controller = None;
        std::fs::remove_dir_all(self.cluster.get_path("controller")).unwrap();
        std::fs::remove_file(self.cluster.get_config_path()).unwrap();
        let backup = self.cluster.get_path("backup");
        let setup = [&["restore", backup.to_str().unwrap(), "--accept-loss"], options].concat();
        self.controller = Some(start_controller(&self.cluster, &setup));
    }

    /// Starts a node on the subnet `203.0.N.0/24`, where N counts from 1.
    pub fn add_host(&mut self, name: &str, tag: &str) -> Host {
        self.add_host_with(name, tag, || {})
    }

    /// Like [`Self::add_host`], but calls `prepare` on the thread that then starts the agent.
    pub fn add_host_with(&mut self, name: &str, tag: &str, prepare: impl FnOnce() + Send) -> Host {
        let (namespace, token) = (self.add_machine(), self.cluster.create_token(tag));
        let agent = namespace.run(|| {
            prepare();
            let options =
                ["--listen", "0.0.0.0:0", "--token", &token, "--dns=127.0.0.1:53", "--tun"];
            self.cluster.spawn_agent(name, &options)
        });
        agent.wait_until_forwarding();
        Host { agent, namespace }
    }

    /// Adds a machine without an agent, at `203.0.N.2`.
    pub fn add_machine(&mut self) -> Namespace {
        self.host_count += 1;
        let (number, namespace) = (self.host_count, Namespace::create());
        run_script(&format!(
            "ip link add name port{number} up type veth peer name eth0 netns {}
             ip address add 203.0.{number}.1/24 dev port{number}",
            namespace.get_path()
        ));
        let script = format!(
            "ip address add 203.0.{number}.2/24 dev eth0; ip link set eth0 up
             ip route add default via 203.0.{number}.1"
        );
        namespace.run(|| run_script(&script));
        namespace
    }

    /// Runs a `ceview` command that has to succeed, and returns its JSON output.
    #[track_caller]
    pub fn run_json(&self, command_line: &str) -> Value {
        self.cluster.run_json(&Vec::from_iter(command_line.split(' ')))
    }

    /// Runs a `ceview` command that has to be refused, and returns its stderr.
    #[track_caller]
    pub fn run_refused(&self, command_line: &str) -> String {
        let output = self.cluster.run_command(&Vec::from_iter(command_line.split(' ')));
        assert_eq!(output.status.code(), Some(1), "{command_line}: {output:?}");
        String::from_utf8(output.stderr).unwrap()
    }
}
