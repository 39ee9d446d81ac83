//! Checks that a node without a fault of its own enforces each rule change and revocation in time,
//! whatever its proxy does, and also if it cannot reach its own controller (R29, R30).

use std::collections::VecDeque;

use anyhow::{Result, ensure};
use ceview_model::{Generation, Head};
use ceview_rollout::{ChangeKind, Mesh};

use super::{Machine, RECOVERY_TIMEOUT_MS, Simulation};
use crate::policy::get_slot;

const MAX_ENFORCEMENT_DELAY_MS: u64 = 5000;

#[derive(Default)]
pub(super) struct Removals {
    last_head: Head,
    /// The generations that have not been checked yet, each with the time of its commit.
    unchecked: VecDeque<(Generation, u64)>,
    /// How often a change was committed for a node that was behind a proxy with a fault.
    pub hostile_path_count: u64,
}

impl Removals {
    /// Returns whether the last entry has started a rule change or a revocation.
    fn follow_mesh(&mut self, mesh: &Mesh, now_ms: u64) -> bool {
        let last_head = std::mem::replace(&mut self.last_head, mesh.head());
        if last_head.epoch != mesh.head().epoch {
            self.unchecked.clear();
            return false;
        }
        let previous_count = self.unchecked.len();
        let changes = (mesh.iter_changes()).filter(|it| {
            matches!(it.kind, ChangeKind::Policy | ChangeKind::Revocation | ChangeKind::Access)
        });
        let generations =
            changes.filter_map(|it| it.generation).filter(|&it| it > last_head.generation);
        self.unchecked.extend(generations.map(|generation| (generation, now_ms)));
        self.unchecked.len() > previous_count
    }
}

impl Simulation {
    pub(super) fn record_removals(&mut self) {
        let now_ms = self.now_ms();
        if self.removals.follow_mesh(&self.cluster.mesh, now_ms) {
            let machines = self.machines.iter().filter(|machine| self.has_recovered(machine.slot));
            let proxies =
                machines.filter_map(|it| Some(&self.servers.proxies[it.get_proxy_slot()?]));
            let count = proxies.filter(|proxy| now_ms < proxy.fault.until_ms).count();
            self.removals.hostile_path_count += count as u64;
        }
    }

    /// Returns whether `machine` is metered, and may not get the check requests on which a direct
    /// connection relies, or one with sparse heartbeats.
    fn lacks_check_requests(&self, machine: &Machine) -> bool {
        let recovered_at_ms = machine.get_tunnel_fault_end_ms().saturating_add(RECOVERY_TIMEOUT_MS);
        machine.is_metered
            && (machine.get_proxy_slot().is_none() || machine.is_skipping_heartbeats())
            && (self.mesh().head().epoch > 0 || self.now_ms() < recovered_at_ms)
    }

    pub(super) fn check_removals(&mut self) -> Result<()> {
        let (now_ms, mesh) = (self.now_ms(), &self.cluster.mesh);
        let is_due = |it: &mut (_, u64)| now_ms >= it.1 + MAX_ENFORCEMENT_DELAY_MS;
        while let Some((generation, _)) = self.removals.unchecked.pop_front_if(is_due) {
            for node in mesh.list_unacknowledged_nodes(&[generation]) {
                let machine = &self.machines[get_slot(&node.record)];
                let is_promised = self.has_recovered(machine.slot)
                    && !self.lacks_check_requests(machine)
                    && !machine.is_downlink_saturated();
                let running = machine
                    .get_running_node()
                    .filter(|it| it.is_forwarding && it.view.local.id == node.id());
                ensure!(
                    !is_promised || running.is_none_or(|it| it.view.head.generation >= generation),
                    "R30: n{} lacks generation={generation} after {MAX_ENFORCEMENT_DELAY_MS} ms, with is_metered={}",
                    machine.slot,
                    machine.is_metered
                );
            }
        }
        Ok(())
    }
}
