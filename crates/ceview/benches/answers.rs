//! Times the operator's commands against a controller that serves a state of the `scale` benchmark:
//!
//! ```sh
//! cargo bench -p ceview-rollout --bench scale -- 500000 --states=/tmp/states
//! cargo bench -p ceview --bench answers -- /tmp/states/*
//! ```
//!
//! No node is connected, and the state keeps saying that they are. Each command prints its times of three
//! runs, and the longest log entry that was applied meanwhile, which includes the wait for the state's lock.
//! `COMMAND_FILTER` selects the commands that contain its value.

use std::net::TcpListener;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use ceview_api::{Client, Config};
use ceview_controller::config::{ControllerConfig, Listener};
use ceview_controller::provision::NewCluster;
use ceview_rollout::Mesh;

const BINARY: &str = env!("CARGO_BIN_EXE_ceview");
const RUN_COUNT: usize = 3;

struct Controller(Child);

impl Drop for Controller {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

fn choose_listener() -> Result<Listener> {
    Ok(Listener { listen: TcpListener::bind("127.0.0.1:0")?.local_addr()?, address: None })
}

/// Writes the files that the commands name to `directory`, and returns the commands.
fn list_commands(mesh: &Mesh, directory: &Path) -> Result<Vec<String>> {
    let text = mesh.get_saved_policy().1.text.replacen("tcp:6514", "tcp:6513", 1);
    std::fs::write(directory.join("policy.json"), text)?;
    let reads = [
        "overview",
        "node list",
        "node list --json",
        "node list --state offline",
        "node list --search scanner-12345",
        "node show central-0",
        "inventory export",
        "change list",
        "policy apply policy.json --dry-run",
        "key rotate --all --dry-run",
        "renumber 10.64.0.0/10 --dry-run",
        "node revoke central-0 --dry-run",
        "controller backup backup",
    ];
    let changes = mesh.iter_open_changes().map(|change| format!("change show {}", change.id));
    let filter = std::env::var("COMMAND_FILTER").unwrap_or_default();
    let commands = reads.map(String::from).into_iter().chain(changes);
    Ok(commands.filter(|command| command.contains(&filter)).collect())
}

/// Returns the time of `command`, and the first line of its error if it fails.
fn run_command(command: &str, directory: &Path) -> Result<(Duration, Option<String>)> {
    let started_at = Instant::now();
    let output = Command::new(BINARY)
        .args(["--config", "operator.toml"].into_iter().chain(command.split(' ')))
        .current_dir(directory)
        .stdout(Stdio::null())
        .output()?;
    let error = String::from_utf8_lossy(&output.stderr).lines().next().map(String::from);
    Ok((started_at.elapsed(), error.filter(|_| !output.status.success())))
}

fn print_memory(controller: &Controller) -> Result<()> {
    let status = std::fs::read_to_string(format!("/proc/{}/status", controller.0.id()))?;
    let lines = status.lines().filter(|it| it.starts_with("VmRSS") || it.starts_with("VmHWM"));
    println!("  {}", Vec::from_iter(lines.flat_map(str::split_whitespace)).join(" "));
    Ok(())
}

async fn measure_state(path: &str) -> Result<()> {
    let mesh = Mesh::decode(&std::fs::read(path).with_context(|| format!("cannot read {path}"))?)?;
    let temporary = tempfile::tempdir()?;
    let directory = temporary.path();
    let commands = list_commands(&mesh, directory)?;
    let config = ControllerConfig::new(choose_listener()?, choose_listener()?, choose_listener()?)?;
    let cluster = NewCluster::from_mesh(config, mesh)?;
    let operator_config: Config = cluster.create_operator_config()?;
    operator_config.save(&directory.join("operator.toml"))?;
    cluster.save(&directory.join("data"))?;
    drop(cluster);

    let started_at = Instant::now();
    let mut process = Command::new(BINARY);
    process.args(["controller", "run", "--data-dir"]).arg(directory.join("data"));
    let mut controller = Controller(process.stdout(Stdio::null()).stderr(Stdio::null()).spawn()?);
    let client = Client::new(&operator_config)?;
    while run_command("change list", directory)?.1.is_some() {
        ensure!(controller.0.try_wait()?.is_none(), "the controller has exited");
        ensure!(started_at.elapsed().as_secs() < 120, "the controller does not answer");
    }
    println!("{path}: the controller answers after {:.1?}", started_at.elapsed());
    print_memory(&controller)?;
    for command in commands {
        let entry_count = client.get_performance().await?.entry_count;
        print!("{command:<36}");
        let mut error = None;
        for _ in 0..RUN_COUNT {
            let time;
            (time, error) = run_command(&command, directory)?;
            print!(" {:>6} ms", time.as_millis());
        }
        let longest_us = client.get_performance().await?.find_longest_apply_us(entry_count);
        let longest = Duration::from_micros(longest_us.unwrap_or(0));
        println!("   entry {longest:>8.1?}  {}", error.unwrap_or_default());
    }
    print_memory(&controller)
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    for path in std::env::args().skip(1).filter(|argument| !argument.starts_with("--")) {
        measure_state(&path).await?;
    }
    Ok(())
}
