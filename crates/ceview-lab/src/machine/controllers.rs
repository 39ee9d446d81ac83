//! The controller processes of one machine.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;

use anyhow::{Context, Result};
use rustix::process::Signal;
use tokio::process::Child;
use tokio::sync::Mutex;

use super::messages::{ControllerOperation, MachineReply};
use crate::controller_launcher::ControllerLauncher;
use crate::plan::Plan;
use crate::process;

pub struct Controllers {
    plan: Arc<Plan>,
    pub launcher: ControllerLauncher,
    log_directory: PathBuf,
    /// Has an entry for each controller of this machine.
    pub processes: BTreeMap<usize, Mutex<Option<Child>>>,
}

impl Controllers {
    pub fn new(
        plan: Arc<Plan>,
        machine: usize,
        launcher: ControllerLauncher,
        log_directory: PathBuf,
    ) -> Self {
        let placement = plan.placement;
        let indexes = (0..placement.controller_count)
            .filter(|&index| placement.locate_controller(index) == machine);
        Self {
            plan,
            launcher,
            log_directory,
            processes: indexes.map(|index| (index, Mutex::default())).collect(),
        }
    }

    pub async fn operate(
        &self,
        index: usize,
        operation: ControllerOperation,
    ) -> Result<MachineReply> {
        let slot = self
            .processes
            .get(&index)
            .with_context(|| format!("controller={index} is on another machine"))?;
        let slot = &mut *slot.lock().await;
        let exit_status = slot.as_mut().map(Child::try_wait).transpose()?.flatten();
        let pid = slot.as_ref().and_then(Child::id);
        let send_signal = |signal| pid.map_or(Ok(()), |pid| process::send_signal(pid, signal));
        let data_directory = self.launcher.get_data_directory(index);
        let get_copy_directory = |fault| data_directory.with_extension(format!("copy-{fault}"));
        match operation {
            ControllerOperation::Initialize => {
                return self
                    .launcher
                    .initialize(self.plan.scenario.range)
                    .await
                    .map(MachineReply::Config);
            }
            ControllerOperation::Join { config, replaced_id } => {
                self.launcher
                    .join(index, &config, index < self.plan.scenario.controllers, replaced_id)
                    .await?;
            }
            ControllerOperation::Start if pid.is_some() => {}
            ControllerOperation::Start => *slot = Some(self.spawn(index).await?),
            ControllerOperation::Stop { is_clean } => {
                send_signal(if is_clean { Signal::TERM } else { Signal::KILL })?;
                if let Some(mut child) = slot.take() {
                    child.wait().await?;
                }
            }
            ControllerOperation::SetPaused(is_paused) => {
                send_signal(if is_paused { Signal::STOP } else { Signal::CONT })?
            }
            ControllerOperation::SetDiskFull(is_full) => {
                pid.map_or(Ok(()), |pid| process::set_writes_failing(pid, is_full))?
            }
            ControllerOperation::CopyDisk { fault } => {
                // The copy of a suspended process's files is what a crash would leave.
                send_signal(Signal::STOP)?;
                let result = tokio::task::block_in_place(|| {
                    copy_directory(&data_directory, &get_copy_directory(fault))
                });
                send_signal(Signal::CONT).and(result)?;
            }
            ControllerOperation::RestoreDisk { fault } => {
                std::fs::remove_dir_all(&data_directory)?;
                copy_directory(&get_copy_directory(fault), &data_directory)?;
            }
            ControllerOperation::EraseDisk => std::fs::remove_dir_all(&data_directory)?,
            ControllerOperation::Inspect => {
                let exit = exit_status
                    .map(|status| format!("{status}; see {}", self.get_log_path(index).display()));
                return Ok(MachineReply::Inspection(
                    exit.map_or(Ok(pid.and_then(process::read_peak_memory)), Err),
                ));
            }
        }
        Ok(MachineReply::Done)
    }

    /// The log goes through a pipe, so that a full-disk fault does not affect it.
    async fn spawn(&self, index: usize) -> Result<Child> {
        let mut command = process::build_child_command(&self.launcher.build_run_argv(index)?);
        command.stdout(Stdio::null()).stderr(Stdio::piped());
        let mut child = process::spawn_child(command).await?;
        let mut log = tokio::fs::File::options()
            .create(true)
            .append(true)
            .open(self.get_log_path(index))
            .await?;
        let mut stderr = child.stderr.take().context("the controller has no stderr")?;
        tokio::spawn(async move { tokio::io::copy(&mut stderr, &mut log).await });
        Ok(child)
    }

    fn get_log_path(&self, index: usize) -> PathBuf {
        self.log_directory.join(format!("controller-{index}.log"))
    }
}

fn copy_directory(source: &Path, destination: &Path) -> Result<()> {
    ceview_proto::create_private_directory(destination)?;
    for entry in
        std::fs::read_dir(source).with_context(|| format!("cannot read {}", source.display()))?
    {
        let entry = entry?;
        let target = destination.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            copy_directory(&entry.path(), &target)?;
        } else {
            std::fs::copy(entry.path(), target)?;
        }
    }
    Ok(())
}
