//! The faults that take more than setting a field of a [`Machine`](super::Machine).

use anyhow::Result;
use ceview_node::StoredNode;
use ceview_rollout::{ReplicaId, TokenScope};
use rand::RngExt;

use super::Simulation;
use crate::policy::format_name;
use crate::{Operation, Slot};

impl Simulation {
    /// Leaves the controllers without a majority for `duration_ms`, and then under a new leader.
    pub fn stop_controllers(&mut self, duration_ms: u64) {
        self.cluster.fail_over(&mut self.environment, duration_ms);
        self.record_controller_fault(duration_ms);
    }

    /// Kills a replica, whose uncommitted reports are lost or not, and restarts it from a snapshot.
    pub fn crash_replica(&mut self, index: usize, duration_ms: u64) -> Result<()> {
        if self.environment.flip_coin(0.5) {
            self.cluster.discard_proposals(self.replicas[index].id);
        }
        self.last_id += 1;
        let until_ms = self.record_controller_fault(duration_ms);
        self.replicas[index].crash(ReplicaId(self.last_id), until_ms)
    }

    pub fn isolate_replica(&mut self, index: usize, duration_ms: u64) {
        self.replicas[index].isolated_until_ms = self.record_controller_fault(duration_ms);
    }

    /// Returns the time at which the fault ends.
    pub(super) fn record_controller_fault(&mut self, duration_ms: u64) -> u64 {
        let until_ms = self.now_ms() + duration_ms;
        self.controller_fault_end_ms = self.controller_fault_end_ms.max(until_ms);
        until_ms
    }

    pub fn crash_machine(&mut self, slot: Slot, duration_ms: u64) {
        let (now_ms, machine) = (self.environment.now_ms, &mut self.machines[slot]);
        machine.crash(&mut self.environment);
        machine.down_until_ms =
            machine.down_until_ms.max(now_ms + duration_ms.max(2 * self.step_ms));
    }

    /// As [`Self::crash_machine`], and the monotonic clock starts again.
    pub fn reboot_machine(&mut self, slot: Slot, duration_ms: u64) {
        self.crash_machine(slot, duration_ms);
        let machine = &mut self.machines[slot];
        machine.clock.boot_id += 1;
        machine.booted_at_ms = self.environment.now_ms;
    }

    /// Wipes the machine, and lets it enroll in place of its earlier node.
    pub fn replace_machine(&mut self, slot: Slot) -> Result<()> {
        let secret = self.environment.random.random();
        self.operate(
            Operation::create_token(secret, TokenScope::Replace { name: format_name(slot) }),
            None,
        )?;
        self.crash_machine(slot, 0);
        let machine = &mut self.machines[slot];
        (machine.disk, machine.token_secret, machine.rejection) =
            (StoredNode::default(), secret, None);
        Ok(())
    }

    /// Stops the flows between two nodes for `duration_ms`, and has both report the peering idle.
    /// That stands in for the minutes that the flows' conntrack entries would take to expire.
    pub fn idle_peering(&mut self, first: Slot, second: Slot, duration_ms: u64) {
        for (slot, peer) in [(first, second), (second, first)] {
            for flow in
                self.flows.iter_mut().filter(|flow| (flow.source, flow.destination) == (slot, peer))
            {
                flow.paused_until_ms = self.environment.now_ms + duration_ms;
            }
            if let Some(peer_id) = self.machines[peer].get_view().map(|view| view.local.id) {
                self.machines[slot].report_idle(peer_id);
            }
        }
    }
}
