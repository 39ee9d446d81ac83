//! The controller processes of one machine.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use tokio::process::Child;
use tokio::sync::Mutex;

use super::cores::CoreAssignment;
use super::messages::{ControllerOperation, MachineReply};
use super::server_process::{ServerProcess, spawn_logged};
use crate::controller_launcher::ControllerLauncher;
use crate::plan::Plan;
use crate::process;

pub struct Controllers {
    plan: Arc<Plan>,
    pub launcher: ControllerLauncher,
    log_directory: PathBuf,
    /// Has an entry for each controller of this machine.
    pub processes: BTreeMap<usize, Mutex<ServerProcess>>,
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
        let describe_exit =
            |status| format!("{status}; see {}", self.get_log_path(index).display());
        let exit_status = slot.child.as_mut().map(Child::try_wait).transpose()?.flatten();
        let (scenario, launcher) = (&self.plan.scenario, &self.launcher);
        let data_directory = launcher.get_data_directory(index);
        let get_copy_directory = |fault| data_directory.with_extension(format!("copy-{fault}"));
        match operation {
            ControllerOperation::Inspect => {
                let peak_memory = slot.get_pid().and_then(process::read_peak_memory);
                let exit = exit_status.map(describe_exit);
                return Ok(MachineReply::Inspection(exit.map_or(Ok(peak_memory), Err)));
            }
            // Stopping or restarting it would hide the exit from the next inspection.
            _ if let Some(status) = exit_status => {
                bail!("controller {index} exited: {}", describe_exit(status))
            }
            ControllerOperation::Initialize => {
                return launcher.initialize(scenario.range).await.map(MachineReply::Config);
            }
            ControllerOperation::Join { config, replaced_id } => {
                launcher.join(index, &config, index < scenario.controllers, replaced_id).await?;
            }
            ControllerOperation::Start if slot.child.is_some() => {}
            ControllerOperation::Start => slot.child = Some(self.spawn(index).await?),
            ControllerOperation::Stop { is_clean } => {
                if let Some(status) = slot.stop(is_clean).await? {
                    bail!("controller {index} did not stop cleanly: {}", describe_exit(status));
                }
            }
            ControllerOperation::SetPaused(is_paused) => slot.set_paused(is_paused)?,
            ControllerOperation::SetDiskFull(is_full) => {
                slot.get_pid().map_or(Ok(()), |pid| process::set_writes_failing(pid, is_full))?
            }
            ControllerOperation::CopyDisk { fault } => tokio::task::block_in_place(|| {
                slot.run_while_paused(|| {
                    copy_directory(&data_directory, &get_copy_directory(fault))
                })
            })?,
            ControllerOperation::RestoreDisk { fault } => {
                std::fs::remove_dir_all(&data_directory)?;
                copy_directory(&get_copy_directory(fault), &data_directory)?;
            }
            ControllerOperation::WriteBackup(config) => launcher.write_backup(&config).await?,
            ControllerOperation::RestoreBackup => launcher.restore_backup().await?,
            ControllerOperation::EraseDisk => std::fs::remove_dir_all(&data_directory)?,
        }
        Ok(MachineReply::Done)
    }

    /// Counts the connections of nodes and proxies, relay connections included.
    pub fn count_connections(&self) -> Result<u64> {
        let count = |&index| {
            let address = self.launcher.network.get_controller_addresses(index).nodes;
            let is_ipv6 = self.launcher.to_listen_address(address).is_ipv6();
            super::kernel_counters::count_connections(address, is_ipv6)
        };
        self.processes.keys().map(count).sum()
    }

    async fn spawn(&self, index: usize) -> Result<Child> {
        let mut command = process::build_child_command(&self.launcher.build_run_argv(index)?);
        if self.plan.scenario.controller_packets_per_second.is_some() {
            command.env("CEVIEW_PACE_LOOPBACK", "1");
        }
        let machine = self.plan.placement.locate_controller(index);
        if let Some(cores) = CoreAssignment::compute(&self.plan, machine)? {
            process::confine_to_cores(&mut command, &cores.by_controller[&index]);
        }
        spawn_logged(command, &self.get_log_path(index)).await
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
