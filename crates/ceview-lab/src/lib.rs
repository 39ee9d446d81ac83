//! Launches clusters on real processes, and runs scenarios of traffic, changes and faults on them.
//!
//! A [`Scenario`] expands into a [`Plan`]. In a run, a coordinator drives the timeline through the
//! operator API and through each machine. A machine runs controller processes and host processes,
//! and a host embeds the agents of many nodes. Every process records a history, which
//! `ceview-checker` judges.

mod controller_launcher;
mod coordinator;
mod detached;
mod fault_window;
mod host;
mod machine;
mod network;
mod packet_budget;
mod phase;
pub mod plan;
mod process;
mod rpc;
mod run;
mod run_options;
mod run_report;
pub mod scenario;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use futures::future::LocalBoxFuture;
use futures::stream::LocalBoxStream;

pub use detached::DetachedLab;
pub use network::DEFAULT_BASE_PORT;
pub use plan::{Plan, PlanOptions};
pub use run_options::{ClusterOptions, RunOptions};
pub use run_report::{RunReport, Verdict};
pub use scenario::Scenario;

// A future is compiled into the crate that polls or boxes it. These functions keep the lab's code
// in this crate, which is optimized for speed and is not resident in agents.

/// Runs nodes for the `lab run` that started this process.
#[inline(never)]
pub fn serve_host() -> LocalBoxFuture<'static, Result<()>> {
    Box::pin(host::serve_host())
}

/// Returns the report on machine 0, and `None` on the others. No process of the run outlives the
/// call, which each item of `interrupts` ends early. On machine 0 of several, the first one only ends
/// the set-up or the timeline.
#[inline(never)]
pub fn run_plan(
    plan: Plan,
    options: RunOptions,
    interrupts: LocalBoxStream<'_, ()>,
) -> LocalBoxFuture<'_, Result<Option<RunReport>>> {
    Box::pin(run::run_plan(plan, options, interrupts))
}

/// Creates `directory`, which must hold none of `reserved_names`, and returns its absolute path.
fn create_lab_directory(directory: &Path, reserved_names: &[&str]) -> Result<PathBuf> {
    std::fs::create_dir_all(directory)
        .with_context(|| format!("cannot create {}", directory.display()))?;
    for name in reserved_names {
        ensure!(
            !directory.join(name).exists(),
            "{} already holds a lab ({name} exists); stop that lab and delete it, or use another directory",
            directory.display()
        );
    }
    Ok(directory.canonicalize()?)
}
