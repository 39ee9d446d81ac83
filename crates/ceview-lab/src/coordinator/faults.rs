//! Plays the faults of a timeline.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Result, ensure};
use ceview_api::TokenScope;
use ceview_checker::FaultKind as RecordedKind;
use tokio::task::JoinSet;

use super::Coordinator;
use super::events::sleep_until;
use crate::fault_window::FaultWindow;
use crate::machine::messages::{ControllerOperation, MachineRequest};
use crate::plan::list_steps;
use crate::scenario::{Disk, Fault, FaultKind, Links, Trigger};

/// By node.
pub type PublicKeys = BTreeMap<u32, Vec<String>>;

impl Coordinator {
    pub(super) async fn play_fault(self: Arc<Self>, index: usize) -> Result<()> {
        let fault = &self.plan.scenario.faults[index];
        if fault.needs_disk_copy() {
            self.events.wait_for(&fault.disk_from).await;
            self.copy_disks(index).await?;
        }
        let occurrence_count = match fault.at.split_event() {
            Some((change, Trigger::EACH_STEP)) => self.inject_at_each_step(index, change).await?,
            _ => {
                self.events.wait_for(&fault.at).await;
                usize::from(self.clone().inject_fault(index).await?)
            }
        };
        ensure!(occurrence_count > 0, "each of its controllers was already under another fault");
        Ok(())
    }

    /// Returns the number of occurrences, which can overlap.
    async fn inject_at_each_step(
        self: &Arc<Self>,
        index: usize,
        change_name: &str,
    ) -> Result<usize> {
        let scenario = &self.plan.scenario;
        let Some(change) = scenario.changes.iter().find(|change| change.name == change_name) else {
            return Ok(0);
        };
        let steps = list_steps(&change.action);
        let is_step = |event: &str| {
            event
                .split_once('.')
                .is_some_and(|(name, step)| name == change_name && steps.contains(&step))
        };
        let (mut occurrences, mut next_position) = (JoinSet::new(), 0);
        for _ in 0..steps.len() * change.repeat {
            let (position, time) = self.events.wait_for_next(next_position, is_step).await;
            next_position = position + 1;
            sleep_until(time + scenario.faults[index].at.delay).await;
            occurrences.spawn(self.clone().inject_fault(index));
        }
        occurrences.join_all().await.into_iter().map(|result| result.map(usize::from)).sum()
    }

    /// Returns whether the fault found a target.
    async fn inject_fault(self: Arc<Self>, index: usize) -> Result<bool> {
        let fault = &self.plan.scenario.faults[index];
        if let Some(relays) = &fault.relays {
            return self.inject_relay_fault(fault, relays).await.map(|()| true);
        }
        if fault.controllers.is_some() {
            return self.inject_controller_fault(index).await;
        }
        self.inject_node_fault(index).await.map(|()| true)
    }

    async fn inject_node_fault(&self, index: usize) -> Result<()> {
        let (fault, nodes) =
            (&self.plan.scenario.faults[index], self.plan.select_fault_nodes(index)?);
        let proxies = match fault.proxy_fraction {
            Some(fraction) => Some(self.select_proxies(&fault.name, &nodes, fraction).await?),
            // A hostile proxy without sessions would test nothing.
            None if fault.kind == FaultKind::HostileProxy => {
                self.select_proxies(&fault.name, &nodes, 1.0).await.map(|_| None)?
            }
            None => None,
        };
        let (occurrence, node_count) =
            (self.allocate_id(), proxies.as_ref().unwrap_or(&nodes).len());
        let is_injected = fault.kind != FaultKind::External;
        // Hosts record the other windows themselves, at the exact times.
        let recorded_kind = match (fault.kind, fault.links) {
            (FaultKind::Isolate, _) => Some(RecordedKind::TunnelPartition),
            (FaultKind::Pause, _) => Some(RecordedKind::NodePaused),
            (FaultKind::External, Links::Control) => Some(RecordedKind::ControlPartition),
            (FaultKind::External, _) => Some(RecordedKind::NodeOffline),
            _ => None,
        };
        let window = recorded_kind.map(|kind| FaultWindow::open(&self.history, kind, nodes));
        if is_injected {
            self.call_fault_machines(
                index,
                &MachineRequest::StartFault { fault: index, occurrence, proxies },
            )
            .await?;
        }
        if !self.wait_for_fault_end(fault, &format!("{node_count} nodes")).await {
            return Ok(());
        }
        if is_injected {
            let replacement_tokens = self.create_replacement_tokens(index).await?;
            // A stale read, because the fault must end even while the cluster has no majority.
            let client = self
                .get_client()
                .clone()
                .with_stale_reads(true)
                .with_timeout(std::time::Duration::from_secs(1));
            let generation = client.get_overview().await.map_or(0, |overview| overview.generation);
            self.call_fault_machines(
                index,
                &MachineRequest::EndFault {
                    fault: index,
                    occurrence,
                    generation,
                    replacement_tokens,
                },
            )
            .await?;
        }
        if let Some(window) = window {
            window.close();
        }
        Ok(())
    }

    /// Announces that `fault` has started. Returns `false` at once if it has no end.
    pub(super) async fn wait_for_fault_end(&self, fault: &Fault, target: &str) -> bool {
        self.print(&format!("{}: {} of {target}", fault.name, fault.kind));
        self.events.emit(format!("{}.start", fault.name));
        match (fault.duration, &fault.until) {
            (Some(duration), _) => tokio::time::sleep(duration).await,
            (None, Some(trigger)) => self.events.wait_for(trigger).await,
            (None, None) => return false,
        }
        self.print(&format!("{}: ending for {target}", fault.name));
        true
    }

    /// A node whose disk is empty, or has only retired keys, enrolls again with a replacement token.
    async fn create_replacement_tokens(&self, fault: usize) -> Result<BTreeMap<u32, String>> {
        let nodes = match self.plan.scenario.faults[fault].disk {
            Disk::Current => Vec::new(),
            Disk::Empty => self.plan.select_fault_nodes(fault)?,
            Disk::Old => {
                let mut keys = self.read_public_keys(fault).await?;
                let copied_keys = &self.copied_keys.lock()[&fault];
                keys.retain(|node, keys| !keys.iter().any(|key| copied_keys[node].contains(key)));
                keys.into_keys().collect()
            }
        };
        let mut tokens = BTreeMap::new();
        for node in nodes {
            let scope = TokenScope::Replace { name: self.plan.fleet.get_node(node).name.clone() };
            tokens.insert(node, self.get_client().create_token(scope, None).await?.token);
        }
        self.revocations.lock().replacement_count += tokens.len();
        Ok(tokens)
    }

    /// Returns the public keys of each node of `fault`, also while the cluster has no majority.
    async fn read_public_keys(&self, fault: usize) -> Result<PublicKeys> {
        let (client, mut keys) =
            (self.get_client().clone().with_stale_reads(true), BTreeMap::new());
        for node in self.plan.select_fault_nodes(fault)? {
            let detail = client.get_node(&self.plan.fleet.get_node(node).name, 1).await?;
            keys.insert(node, detail.node.public_keys);
        }
        Ok(keys)
    }

    async fn copy_disks(&self, fault: usize) -> Result<()> {
        if self.plan.scenario.faults[fault].kind == FaultKind::Restore {
            return self.take_backup().await;
        }
        if self.plan.scenario.faults[fault].controllers.is_none() {
            let keys = self.read_public_keys(fault).await?;
            self.copied_keys.lock().insert(fault, keys);
            return self.call_fault_machines(fault, &MachineRequest::CopyDisks { fault }).await;
        }
        // A role names a controller only when the fault starts.
        for controller in 0..self.plan.placement.controller_count {
            self.operate_controller(controller, ControllerOperation::CopyDisk { fault }).await?;
        }
        Ok(())
    }

    async fn call_fault_machines(&self, fault: usize, request: &MachineRequest) -> Result<()> {
        let nodes = self.plan.select_fault_nodes(fault)?.into_iter();
        let machines = match self.plan.control_only {
            Some(_) => self.machines.node_machines.clone(),
            None => {
                BTreeSet::from_iter(nodes.map(|node| self.plan.fleet.locations.get_machine(node)))
            }
        };
        self.machines
            .call_each(machines.into_iter().map(|machine| (machine, request)).collect())
            .await
            .map(drop)
    }
}
