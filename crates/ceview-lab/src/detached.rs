//! A cluster that outlives the command that started it: `lab up` and `lab down`.

use std::ffi::OsString;
use std::fs::File;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};
use std::process::Child;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use ceview_api::{Client, Config, NodeState, TokenScope};
use futures::future::try_join_all;
use rustix::process::Signal;
use serde::{Deserialize, Serialize};

use crate::controller_launcher::{ControllerLauncher, wait_until_cluster_ready};
use crate::network::Network;
use crate::plan::MAX_CONTROLLER_COUNT;
use crate::process::{self, Argv};
use crate::scenario::Scenario;

const FORMAT_VERSION: u32 = 1;
const MAX_NODE_COUNT: usize = 65_000;
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const START_TIMEOUT: Duration = Duration::from_secs(180);
/// How long processes get to exit after SIGTERM, and then after SIGKILL.
const STOP_TIMEOUT: Duration = Duration::from_secs(5);

/// The content of `lab.json`.
#[derive(Debug, Serialize, Deserialize)]
pub struct DetachedLab {
    pub version: u32,
    /// The operator's configuration file.
    pub config: PathBuf,
    pub controllers: Vec<LabProcess>,
    /// The `ceview agent` processes.
    pub agents: Vec<LabProcess>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct LabProcess {
    pub pid: u32,
    pub data_dir: PathBuf,
    /// The argv that restarts the process in the foreground.
    pub command: Vec<String>,
    pub log: PathBuf,
}

impl DetachedLab {
    /// Starts a cluster in `directory`, and returns when its nodes are live. If that fails or the
    /// future is dropped, it stops what it started.
    pub async fn start(
        directory: &Path,
        controller_count: usize,
        node_count: usize,
    ) -> Result<Self> {
        ensure!(
            (1..=MAX_CONTROLLER_COUNT).contains(&controller_count),
            "controllers={controller_count} is not between 1 and {MAX_CONTROLLER_COUNT}"
        );
        ensure!(
            node_count <= MAX_NODE_COUNT,
            "nodes={node_count} is over the limit of {MAX_NODE_COUNT}"
        );
        ceview_proto::raise_open_file_limit();
        let directory = crate::create_lab_directory(directory, &["lab.json", "controller-0"])?;
        let lab = Self {
            version: FORMAT_VERSION,
            config: directory.join("operator.toml"),
            controllers: Vec::new(),
            agents: Vec::new(),
        };
        let mut starter = Starter { directory, lab, children: Children(Vec::new()) };
        let start = async {
            let config = starter.start_controllers(controller_count).await?;
            starter.start_agents(&config, node_count).await
        };
        let result = tokio::time::timeout(START_TIMEOUT, start).await;
        let result =
            result.unwrap_or_else(|_| bail!("the lab is not ready after {START_TIMEOUT:?}"));
        result.with_context(|| {
            format!("cannot start the lab; see the logs in {}", starter.directory.display())
        })?;
        starter.children.0.clear();
        Ok(starter.lab)
    }

    pub fn load(directory: &Path) -> Result<Self> {
        let path = directory.join("lab.json");
        let read = || anyhow::Ok(serde_json::from_slice::<Self>(&std::fs::read(&path)?)?);
        let lab = read()
            .with_context(|| format!("cannot read {}, which `lab up` writes", path.display()))?;
        ensure!(
            lab.version == FORMAT_VERSION,
            "{} has the unknown version={}",
            path.display(),
            lab.version
        );
        Ok(lab)
    }

    /// Stops the lab's processes, and returns how many were running. The agents go first, so that
    /// they can release their leases.
    pub async fn stop(&self) -> Result<usize> {
        Ok(stop_processes(&self.agents).await? + stop_processes(&self.controllers).await?)
    }
}

/// Killed when dropped.
struct Children(Vec<Child>);

impl Drop for Children {
    fn drop(&mut self) {
        for child in &mut self.0 {
            let _ = child.kill().and_then(|()| child.wait());
        }
    }
}

struct Starter {
    directory: PathBuf,
    lab: DetachedLab,
    children: Children,
}

impl Starter {
    async fn start_controllers(&mut self, count: usize) -> Result<Config> {
        let (network, _reservation) = Network::reserve_loopback(count)?;
        let launcher = ControllerLauncher {
            directory: self.directory.clone(),
            network,
            listen_address: None,
            has_peer_proxies: false,
        };
        let config = launcher.initialize(Scenario::default().range).await?;
        config.save(&self.lab.config)?;
        for index in 0..count {
            if index > 0 {
                launcher.join(index, &config, true, None).await?;
            }
            let process = self.spawn(
                launcher.build_run_argv(index)?,
                launcher.get_data_directory(index),
                "",
            )?;
            self.lab.controllers.push(process);
            self.save()?;
        }
        wait_until_cluster_ready(&self.lab.config).await?;
        Ok(config)
    }

    async fn start_agents(&mut self, config: &Config, node_count: usize) -> Result<()> {
        let client = Client::new(config)?;
        let nodes_per_process = Scenario::default().nodes_per_process;
        for (index, first) in (0..node_count).step_by(nodes_per_process).enumerate() {
            let count = nodes_per_process.min(node_count - first);
            let scope = TokenScope::Enroll {
                tags: vec!["tag:lab".into()],
                user: None,
                reusable: true,
                remaining_uses: Some(count as u32),
                allow_other_names: false,
                site: None,
                ephemeral: false,
                ephemeral_lease: None,
            };
            let token = client.create_token(scope, None).await?.token;
            let data_directory = self.directory.join(format!("agent-{index}"));
            let name = if index == 0 { "node".into() } else { format!("node{index}") };
            let mut argv = process::build_argv(["agent", "--listen=127.0.0.1:0", "--name", &name])?;
            argv.extend([
                format!("--nodes={count}").into(),
                "--data-dir".into(),
                data_directory.clone().into(),
            ]);
            let process = self.spawn(argv, data_directory, &token)?;
            self.lab.agents.push(process);
            self.save()?;
        }
        while client.get_overview().await?.count_nodes(NodeState::Live) < node_count as u64 {
            for child in &mut self.children.0 {
                if let Some(status) = child.try_wait()? {
                    bail!("the process with pid={} ended ({status})", child.id());
                }
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// `token` goes into the environment, where other users cannot read it.
    fn spawn(&mut self, argv: Argv, data_dir: PathBuf, token: &str) -> Result<LabProcess> {
        let convert = |argument: &OsString| {
            argument.to_str().map(String::from).context("the lab's paths must be UTF-8")
        };
        let command = argv.iter().map(convert).collect::<Result<_>>()?;
        let log = data_dir.with_extension("log");
        let file = File::create(&log)?;
        let child = process::build_command(&argv)
            .env("CEVIEW_TOKEN", token)
            .stdout(file.try_clone()?)
            .stderr(file)
            .spawn()?;
        let pid = child.id();
        self.children.0.push(child);
        Ok(LabProcess { pid, data_dir, command, log })
    }

    /// Called after each spawn, so that `lab down` works even if `lab up` is killed.
    fn save(&self) -> Result<()> {
        Ok(ceview_proto::write_secret_file(
            &self.directory.join("lab.json"),
            &serde_json::to_vec_pretty(&self.lab)?,
        )?)
    }
}

async fn stop_processes(processes: &[LabProcess]) -> Result<usize> {
    let stop_process = async |(pid, process): (u32, &LabProcess)| {
        for signal in [Signal::TERM, Signal::KILL] {
            // The process may have exited since it was listed, and may be paused.
            let _ = process::send_signal(pid, signal)
                .and_then(|()| process::send_signal(pid, Signal::CONT));
            let deadline = tokio::time::Instant::now() + STOP_TIMEOUT;
            while tokio::time::Instant::now() < deadline {
                if !process.is_running_as(pid) && !is_exiting(pid) {
                    return Ok(());
                }
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }
        bail!("cannot stop the process with pid={pid}")
    };
    // A process that was restarted with its `command` has a new PID, and an old PID may have been
    // reused. The argv identifies it either way, because it holds the data directory.
    let pids = std::fs::read_dir("/proc")?
        .filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok());
    let running = pids.filter_map(|pid| {
        Some((pid, processes.iter().find(|process| process.is_running_as(pid))?))
    });
    Ok(try_join_all(running.map(stop_process)).await?.len())
}

/// A process loses its argv before it has closed its files and become a zombie.
fn is_exiting(pid: u32) -> bool {
    let read_file = |name| std::fs::read_to_string(format!("/proc/{pid}/{name}"));
    read_file("cmdline").is_ok_and(|argv| argv.is_empty())
        && read_file("status").is_ok_and(|status| !status.contains("State:\tZ"))
}

impl LabProcess {
    fn is_running_as(&self, pid: u32) -> bool {
        let actual = std::fs::read(format!("/proc/{pid}/cmdline")).map(OsString::from_vec);
        actual.is_ok_and(|actual| actual == *(self.command.join("\0") + "\0"))
    }
}
