//! Launches clusters on real processes, and runs scenarios of traffic, changes and faults on them.
//!
//! A [`Scenario`] expands into a [`Plan`]. In a run, a coordinator drives the timeline through the
//! operator API and through each machine. A machine runs controller processes and host processes,
//! and a host embeds the agents of many nodes. Every process records a history, which
//! `ceview-checker` judges.

mod controller_launcher;
mod coordinator;
mod fault_window;
mod host;
mod machine;
mod network;
pub mod plan;
mod process;
mod rpc;
mod run;
pub mod scenario;
mod standing;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};

pub use host::serve_host;
pub use network::DEFAULT_BASE_PORT;
pub use plan::{Plan, PlanOptions};
pub use run::{ClusterOptions, RunOptions, run_plan};
pub use scenario::Scenario;
pub use standing::StandingLab;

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
