//! Faults of controllers, and the record of when they leave no working majority.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use ceview_api::ChangeState;
use ceview_checker::{Event, FaultKind as RecordedKind, HistoryWriter};
use futures::future::try_join_all;
use tokio::time::Instant;

use super::Coordinator;
use crate::fault_window::FaultWindow;
use crate::machine::messages::{ControllerOperation, MachineReply, MachineRequest, Partition};
use crate::scenario::{ControllerRole, ControllerTarget, Disk, FaultKind};

const MONITOR_INTERVAL: Duration = Duration::from_millis(250);
const LEADER_POLL_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Default)]
pub struct ControllerFaults {
    /// The index of each affected controller's fault.
    active: BTreeMap<usize, usize>,
    /// Restarted voters that cannot count toward a quorum yet (R20).
    recovering: BTreeSet<usize>,
    majority_window: Option<FaultWindow>,
    /// Each controller's ID in the cluster, as last seen.
    pub member_ids: BTreeMap<usize, u64>,
}

impl ControllerFaults {
    fn update_majority_window(&mut self, voter_count: usize, history: &HistoryWriter) {
        let is_faulty = |voter: &usize| self.active.contains_key(voter);
        let working =
            (0..voter_count).filter(|voter| !is_faulty(voter) && !self.recovering.contains(voter));
        if working.count() > voter_count / 2 || !(0..voter_count).any(|voter| is_faulty(&voter)) {
            self.recovering.clear();
            if let Some(window) = self.majority_window.take() {
                window.close();
            }
        } else if self.majority_window.is_none() {
            self.majority_window =
                Some(FaultWindow::open(history, RecordedKind::ControllerMajority, Vec::new()));
        }
    }
}

impl Coordinator {
    /// Returns whether the fault found a controller that was not under another fault.
    pub(super) async fn inject_controller_fault(self: &Arc<Self>, index: usize) -> Result<bool> {
        let (fault, voter_count) =
            (&self.plan.scenario.faults[index], self.plan.scenario.controllers);
        let targets = self.claim_targets(index).await?;
        if targets.is_empty() {
            return Ok(false);
        }
        let window = FaultWindow::open(&self.history, RecordedKind::ControllerMinority, Vec::new());
        for change in
            self.changes.lock().iter_mut().filter(|change| change.state < ChangeState::Enforced)
        {
            change.interrupted_by = Some(fault.name.clone());
        }
        self.set_fault_active(index, &targets, true).await?;
        if fault.kind != FaultKind::External {
            self.spawn_background(
                self.clone().measure_unavailability(format!("{}.unavailable_ms", fault.name)),
            );
        }
        if !self.wait_for_fault_end(fault, &format!("controllers {targets:?}")).await {
            return Ok(true);
        }
        {
            let mut state = self.controller_faults.lock();
            state.active.retain(|controller, _| !targets.contains(controller));
            state.recovering.extend(
                targets.iter().filter(|_| matches!(fault.kind, FaultKind::Kill | FaultKind::Stop)),
            );
        }
        self.set_fault_active(index, &targets, false).await?;
        self.controller_faults.lock().update_majority_window(voter_count, &self.history);
        window.close();
        self.machines.call_hosts(&MachineRequest::MeasureReconnect { fault: index }).await?;
        Ok(true)
    }

    /// Resolves the fault's targets, and marks those that are free as affected by it.
    async fn claim_targets(&self, index: usize) -> Result<Vec<usize>> {
        let selectors = self.plan.scenario.faults[index].controllers.as_deref().unwrap_or_default();
        let needs_leader = |target: &ControllerTarget| matches!(target, ControllerTarget::Role(role) if *role != ControllerRole::All);
        let leader = if selectors.iter().any(needs_leader) { self.find_leader().await? } else { 0 };
        let (voter_count, count) =
            (self.plan.scenario.controllers, self.plan.placement.controller_count);
        let mut state = self.controller_faults.lock();
        let mut targets = Vec::new();
        for selector in selectors {
            let mut free = Vec::from_iter(
                (0..count).filter(|controller| !state.active.contains_key(controller)),
            );
            free.retain(|&controller| match *selector {
                ControllerTarget::Index(index) => controller == index,
                ControllerTarget::Role(ControllerRole::Leader) => controller == leader,
                ControllerTarget::Role(ControllerRole::All) => true,
                ControllerTarget::Role(_) => controller != leader && controller < voter_count,
            });
            if *selector == ControllerTarget::Role(ControllerRole::Follower) {
                free.truncate(1);
            }
            state.active.extend(free.iter().map(|&controller| (controller, index)));
            targets.extend(free);
        }
        state.update_majority_window(voter_count, &self.history);
        Ok(targets)
    }

    async fn set_fault_active(
        &self,
        index: usize,
        targets: &[usize],
        is_active: bool,
    ) -> Result<()> {
        match self.plan.scenario.faults[index].kind {
            FaultKind::External => Ok(()),
            FaultKind::Restore if !is_active => self.restore_backup().await,
            FaultKind::Partition => self.publish_partitions().await,
            _ => {
                let operations = Vec::from_iter(
                    targets.iter().map(|&target| self.set_process_fault(index, target, is_active)),
                );
                try_join_all(operations).await.map(drop)
            }
        }
    }

    async fn set_process_fault(
        &self,
        index: usize,
        controller: usize,
        is_active: bool,
    ) -> Result<()> {
        let fault = &self.plan.scenario.faults[index];
        let operate = |operation| self.operate_controller(controller, operation);
        match (fault.kind, fault.disk) {
            (FaultKind::Pause, _) => operate(ControllerOperation::SetPaused(is_active)).await?,
            (FaultKind::DiskFull, _) => {
                operate(ControllerOperation::SetDiskFull(is_active)).await?
            }
            (kind, _) if is_active => {
                operate(ControllerOperation::Stop { is_clean: kind == FaultKind::Stop }).await?
            }
            (_, Disk::Current) => MachineReply::Done,
            (_, Disk::Old) => operate(ControllerOperation::RestoreDisk { fault: index }).await?,
            (_, Disk::Empty) => {
                operate(ControllerOperation::EraseDisk).await?;
                self.find_leader().await?;
                let replaced_id =
                    self.controller_faults.lock().member_ids.get(&controller).copied();
                return self.add_controller(controller, replaced_id).await;
            }
        };
        // `Start` does nothing to a controller that is running.
        if is_active { Ok(()) } else { operate(ControllerOperation::Start).await.map(drop) }
    }

    async fn publish_partitions(&self) -> Result<()> {
        let active = self.controller_faults.lock().active.clone();
        let faults = active
            .into_iter()
            .map(|(controller, index)| (controller, &self.plan.scenario.faults[index]));
        let partitions = faults.filter(|(_, fault)| fault.kind == FaultKind::Partition);
        let partitions = partitions.map(|(controller, fault)| Partition {
            controller,
            direction: fault.direction,
            links: fault.links,
        });
        let request = MachineRequest::SetPartitions(partitions.collect());
        let machines = 0..self.plan.placement.machine_count;
        self.machines
            .call_each(machines.map(|machine| (machine, &request)).collect())
            .await
            .map(drop)
    }

    /// Records the time until a linearizable read succeeds.
    async fn measure_unavailability(self: Arc<Self>, name: String) -> Result<()> {
        let started_at = Instant::now();
        self.get_client().get_settings().await?;
        self.record_time_since(name, started_at);
        Ok(())
    }

    /// Waits until a controller that is not under a fault leads, and returns its index.
    pub(super) async fn find_leader(&self) -> Result<usize> {
        let config = self.get_config();
        loop {
            let status = self.get_client().get_cluster_status().await?;
            {
                let mut state = self.controller_faults.lock();
                for member in &status.controllers {
                    let index = config
                        .controllers
                        .iter()
                        .position(|address| *address == member.addresses.api_address);
                    state.member_ids.extend(index.map(|index| (index, member.id)));
                }
                let leader = state
                    .member_ids
                    .iter()
                    .find(|(_, id)| Some(**id) == status.leader)
                    .map(|(index, _)| *index);
                if let Some(leader) = leader.filter(|leader| !state.active.contains_key(leader)) {
                    return Ok(leader);
                }
            }
            tokio::time::sleep(LEADER_POLL_INTERVAL).await;
        }
    }

    /// Records the controllers' memory, and fails if one exits on its own.
    pub(super) async fn monitor_controllers(self: Arc<Self>) -> Result<()> {
        loop {
            for controller in 0..self.plan.placement.controller_count {
                // A machine that is down or cut off has nothing to report.
                let inspection = self.operate_controller(controller, ControllerOperation::Inspect);
                let Ok(Ok(MachineReply::Inspection(inspection))) =
                    tokio::time::timeout(MONITOR_INTERVAL, inspection).await
                else {
                    continue;
                };
                match inspection {
                    Ok(Some(rss_bytes)) => {
                        let per_node = rss_bytes as f64 / self.plan.count_nodes() as f64;
                        self.record_measurement("controller.memory_bytes_per_node", per_node);
                        self.history.record(Event::ControllerMemory { rss_bytes })
                    }
                    Err(cause) => {
                        bail!("controller {controller} exited: {cause}")
                    }
                    Ok(None) => {}
                }
            }
            tokio::time::sleep(MONITOR_INTERVAL).await;
        }
    }
}
