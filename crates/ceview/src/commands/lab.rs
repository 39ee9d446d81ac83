//! `ceview lab`: local clusters, and scenario runs on one machine or many.

use std::net::IpAddr;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail};
use ceview_lab::{
    ClusterOptions, DetachedLab, Plan, PlanOptions, RunOptions, RunReport, Scenario, Verdict,
};
use futures::{Stream, StreamExt, stream};
use tokio::signal::unix::{SignalKind, signal};

use crate::exit::Failure;
use crate::operator::format::quote_path;
use crate::operator::output_file::{build_output_path_parser, validate_output_path};
use crate::options::GlobalOptions;
use crate::output::{note, print_result};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Start a cluster on loopback, and return when its nodes are live
    Up {
        /// Receives lab.json, the data directories and the logs
        #[arg(long)]
        dir: PathBuf,
        #[arg(long, default_value_t = 3, value_name = "N")]
        controllers: usize,
        /// Nodes with tag:lab
        #[arg(long, default_value_t = 10, value_name = "N")]
        nodes: usize,
    },
    /// Stop the processes of `lab up`
    Down {
        #[arg(long)]
        dir: PathBuf,
    },
    /// Check a scenario and print what it expands to, without running it
    Plan(PlanArguments),
    /// Run a scenario and judge its history
    Run(Box<RunArguments>),
    /// Run nodes for the `lab run` that started this process
    #[command(hide = true)]
    Host,
}

#[derive(clap::Args)]
struct PlanArguments {
    scenario: PathBuf,
    /// Multiply the counts of sites, nodes and sampled flows
    #[arg(long, default_value_t = 1.0, value_name = "F")]
    scale: f64,
    /// Replace the scenario's seed
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// The number of machines in the run
    #[arg(long, value_name = "N")]
    machine_count: Option<NonZeroUsize>,
}

#[derive(clap::Args)]
struct RunArguments {
    #[command(flatten)]
    plan: PlanArguments,
    /// Write the report as JSON (on machine 0)
    #[arg(long, value_name = "FILE", value_parser = build_output_path_parser())]
    report: Option<PathBuf>,
    /// Keep the histories and logs here [default: a temporary directory, kept on failure]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Keep the controllers' and nodes' state here [default: DIR/data]
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// Replace the scenario's nodes_per_process
    #[arg(long, value_name = "N")]
    nodes_per_process: Option<NonZeroUsize>,
    /// Start the timeline at this time, to aim outside faults at it
    #[arg(long, value_name = "UNIX_SECONDS")]
    start_at: Option<u32>,
    #[command(flatten)]
    cluster: ClusterArguments,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Runs on several machines")]
struct ClusterArguments {
    /// This machine's number, from 0. Machine 0 coordinates
    #[arg(long, value_name = "I", requires_all = ["machine_count", "coordinator"])]
    machine_index: Option<usize>,
    /// Where machine 0 listens. The link is not authenticated, so use a private network
    #[arg(long, value_name = "HOST:PORT", requires = "machine_index")]
    coordinator: Option<String>,
    /// Where the others reach this machine [default: its address toward the coordinator]
    #[arg(long, value_name = "HOST", requires = "machine_index")]
    advertise: Option<String>,
    /// The address to bind [default: the advertised one]
    #[arg(long, value_name = "IP", requires = "machine_index")]
    listen: Option<IpAddr>,
    /// Controllers use the 100 ports from here, and each node one port after those
    #[arg(long, value_name = "PORT", default_value_t = ceview_lab::DEFAULT_BASE_PORT)]
    base_port: u16,
    /// Rejoin a run after a crash or power loss, on the same directories
    #[arg(long, requires_all = ["machine_index", "dir"])]
    resume: bool,
}

pub fn run(arguments: Arguments, options: &GlobalOptions) -> Result<()> {
    match arguments.command {
        Command::Up { dir, controllers, nodes } => {
            let lab = block_on(async {
                let interrupt = listen_for_interrupts()?.into_future();
                tokio::select! {
                    result = DetachedLab::start(&dir, controllers, nodes) => result,
                    _ = interrupt => bail!("interrupted"),
                }
            })?;
            note(&format!("{controllers} controllers and {nodes} nodes are up"));
            print_result(options.json, &lab, |lab| {
                format!("export CEVIEW_CONFIG={}", quote_path(&lab.config))
            })
        }
        Command::Down { dir } => {
            let stopped_count = block_on(DetachedLab::load(&dir)?.stop())?;
            let result = serde_json::json!({ "stopped_count": stopped_count });
            print_result(options.json, &result, |_| format!("stopped {stopped_count} processes"))
        }
        Command::Plan(arguments) => {
            print_result(options.json, &arguments.expand()?.summarize(), ToString::to_string)
        }
        Command::Run(arguments) => run_scenario(*arguments, options),
        Command::Host => {
            // The allocator of the parent process disabled them, and a child inherits that.
            let _ = rustix::thread::disable_transparent_huge_pages(false);
            block_on(ceview_lab::serve_host())
        }
    }
}

impl PlanArguments {
    fn expand(&self) -> Result<Plan> {
        let machine_count = self.machine_count.map_or(1, NonZeroUsize::get);
        let options = PlanOptions { seed: self.seed, scale: self.scale, machine_count };
        let plan = Plan::expand(Scenario::read(&self.scenario)?, options);
        plan.with_context(|| format!("invalid scenario {}", self.scenario.display()))
    }
}

fn run_scenario(arguments: RunArguments, global: &GlobalOptions) -> Result<()> {
    let plan = arguments.plan.expand()?;
    let ClusterArguments { machine_index, coordinator, advertise, listen, base_port, resume } =
        arguments.cluster;
    let machine_count = plan.placement.machine_count;
    if machine_index.map_or(machine_count > 1, |index| index >= machine_count) {
        return Err(Failure::usage(format!(
            "--machine-index must be given, and below {machine_count}"
        ))
        .into());
    }
    let cluster = machine_index.zip(coordinator).filter(|_| machine_count > 1).map(
        |(machine_index, coordinator)| ClusterOptions {
            machine_index,
            coordinator,
            advertised_host: advertise,
            listen_address: listen,
            base_port,
            is_resumed: resume,
        },
    );
    let report_path = arguments.report.filter(|_| machine_index.unwrap_or(0) == 0);
    if let Some(path) = &report_path {
        validate_output_path(path, b"{\n  \"name\": ", "a report")?;
        // Fails before the run, and leaves no earlier report to be mistaken for this one.
        write_report(path, b"")?;
    }
    let name = arguments.plan.scenario.file_stem().unwrap_or_default().to_string_lossy().into();
    let build_options = |directory| RunOptions {
        data_directory: arguments.data_dir,
        nodes_per_process: arguments.nodes_per_process.map(NonZeroUsize::get),
        start_at: arguments
            .start_at
            .map(|seconds| SystemTime::UNIX_EPOCH + Duration::from_secs(seconds.into())),
        cluster,
        ..RunOptions::new(name, directory, note)
    };
    run_and_report(plan, arguments.dir, build_options, report_path.as_deref(), global)
}

/// Runs `plan` in `directory`, or in a temporary one that is kept only if the run fails.
pub fn run_and_report(
    plan: Plan,
    directory: Option<PathBuf>,
    build_options: impl FnOnce(PathBuf) -> RunOptions,
    report_path: Option<&Path>,
    global: &GlobalOptions,
) -> Result<()> {
    let (mut temporary_directory, mut is_interrupted) = (None, false);
    let directory = match directory {
        Some(directory) => directory,
        None => temporary_directory
            .insert(tempfile::tempdir().context("cannot create a temporary directory")?)
            .path()
            .into(),
    };
    let result = block_on(async {
        let interrupts = listen_for_interrupts()?.inspect(|()| is_interrupted = true);
        ceview_lab::run_plan(plan, build_options(directory.clone()), Box::pin(interrupts)).await
    });
    let result = result.and_then(|report| {
        report.map_or(Ok(()), |report| publish_report(&report, report_path, global))
    });
    if result.is_err() && !is_interrupted {
        temporary_directory.map(tempfile::TempDir::keep);
        note(&format!("the histories and logs are in {}", directory.display()));
    }
    result
}

fn publish_report(report: &RunReport, path: Option<&Path>, global: &GlobalOptions) -> Result<()> {
    if let Some(path) = path {
        write_report(path, &serde_json::to_vec_pretty(report)?)?;
    }
    print_result(global.json, report, |RunReport { verdict, phases }| {
        let mut text = String::from_iter(phases.iter().map(|it| it.format_times() + "\n"));
        let Verdict::Checked(report) = verdict else {
            return text + "\nverdict: FAIL before the history was checked";
        };
        text +=
            &format!("\n{:<44} {:>10.1}\n", "controller_max_rss_mb", report.controller_max_rss_mb);
        let clock_error =
            Some(("clock_error_ms", report.clock_error_ms)).filter(|(_, error)| *error > 0.0);
        let measurements = report.measurements.iter().map(|(name, value)| (name.as_str(), *value));
        text.extend(
            measurements
                .chain(clock_error)
                .map(|(name, value)| format!("{name:<44} {value:>10.1}\n")),
        );
        format!("{text}\n{report}")
    })?;
    match &report.verdict {
        Verdict::Checked(report) if report.violation_count == 0 => Ok(()),
        Verdict::Checked(report) => bail!("the run has {} violations", report.violation_count),
        Verdict::Unchecked { error, .. } => bail!("{error}"),
    }
}

fn write_report(path: &Path, bytes: &[u8]) -> Result<()> {
    std::fs::write(path, bytes)
        .with_context(|| format!("cannot write the report {}", path.display()))
}

/// Returns a stream with an item for each Ctrl-C or SIGTERM.
fn listen_for_interrupts() -> Result<impl Stream<Item = ()> + Unpin> {
    let listen = |kind| {
        signal(kind).map(|mut signal| stream::poll_fn(move |context| signal.poll_recv(context)))
    };
    Ok(stream::select(listen(SignalKind::interrupt())?, listen(SignalKind::terminate())?))
}

fn block_on<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(future);
    // Dropping the runtime would wait for a blocking read of stdin.
    runtime.shutdown_background();
    result
}
