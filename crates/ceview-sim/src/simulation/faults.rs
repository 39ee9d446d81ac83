//! The faults that take more than setting a field of a [`Machine`](super::Machine).

use std::time::Duration;

use anyhow::Result;
use ceview_node::StoredNode;
use ceview_rollout::{Action, Reservation, TokenScope};
use rand::RngExt;

use super::cluster::Cluster;
use super::{Flow, INITIAL_UNIX_MS, Simulation};
use crate::operation::get_token_secret;
use crate::policy::{create_identity, format_name, get_initial_tag};
use crate::{Operation, Slot};

impl Simulation {
    /// Leaves the controllers without a majority for `duration_ms`, and then under a new leader.
    pub fn stop_controllers(&mut self, duration_ms: u64) {
        self.cluster.fail_over(&mut self.environment, duration_ms);
        self.record_controller_fault(duration_ms);
    }

    /// Kills a replica, whose uncommitted reports are lost or not, and restarts it from a snapshot.
    pub fn crash_replica(&mut self, index: usize, duration_ms: u64) -> Result<()> {
        if self.environment.sample_bool(0.5) {
            self.cluster.discard_proposals(self.servers.replicas[index].id);
        }
        let until_ms = self.record_controller_fault(duration_ms);
        self.servers.replicas[index].crash(&mut self.environment, until_ms)
    }

    pub fn pause_replica(&mut self, index: usize, duration_ms: u64) {
        self.servers.replicas[index].paused_until_ms = self.record_controller_fault(duration_ms);
    }

    /// Ends the control connection of `slot` with a TCP reset in both directions.
    pub fn reset_connection(&mut self, slot: Slot) {
        self.machines[slot].reset_connection(&mut self.environment);
        let machine = &mut self.machines[slot];
        machine.uplink_blocked_until_ms =
            machine.uplink_blocked_until_ms.max(self.environment.now_ms);
    }

    pub fn isolate_replica(&mut self, index: usize, duration_ms: u64) {
        self.servers.replicas[index].isolated_until_ms = self.record_controller_fault(duration_ms);
    }

    /// Replaces every controller by one that starts from `backup`, in a new recovery epoch.
    pub(super) fn restore_backup(&mut self, backup: Cluster) -> Result<()> {
        // Epochs are numbered by the second, and no real restore follows another within one.
        self.run_until(Duration::from_secs(60), |it| {
            it.mesh().head().epoch < (INITIAL_UNIX_MS + it.now_ms()) / 1000
        })?;
        self.cluster = backup;
        self.cluster.discard_all_proposals();
        self.cluster.fail_over(&mut self.environment, 0);
        self.cluster.oracle.record_restore(&self.cluster.mesh);
        self.restored_at_ms = Some(self.now_ms());
        self.operate(Operation::Other(Action::StartRecoveryEpoch), None)?;
        for replica in &mut self.servers.replicas {
            replica.crash(&mut self.environment, 0)?;
            (replica.mesh, replica.applied_count) = Default::default();
        }
        self.record_controller_fault(0);
        self.flows
            .iter_mut()
            .for_each(|flow| *flow = Flow::new(flow.source, flow.destination, flow.port));
        Ok(())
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

    /// Wipes the machine, and lets it enroll in place of its earlier node, if there is one.
    pub fn replace_machine(&mut self, slot: Slot) -> Result<()> {
        let mut secret = get_token_secret(get_initial_tag(slot));
        if self.get_node_state(slot).is_some() {
            secret = self.environment.random.random();
            self.operate(
                Operation::create_token(secret, TokenScope::Replace { name: format_name(slot) }),
                None,
            )?;
        } else if self.cluster.oracle.is_named(slot) {
            // Only then does the name of a removed node need a reservation.
            let identity = create_identity(slot, get_initial_tag(slot));
            let rows = vec![Reservation { identity, address: None }];
            self.operate(Operation::Other(Action::ImportInventory(rows)), None)?;
        }
        self.crash_machine(slot, 0);
        let machine = &mut self.machines[slot];
        (machine.disk, machine.token_secret, machine.rejection) =
            (StoredNode::default(), secret, None);
        Ok(())
    }

    /// Has two nodes report their peering idle. Their flows stop for `pause_ms`, which stands in
    /// for the minutes that conntrack entries take to expire. With `None` they go on, like flows
    /// that opened just after the reports.
    pub fn idle_peering(&mut self, first: Slot, second: Slot, pause_ms: Option<u64>) {
        for (slot, peer) in [(first, second), (second, first)] {
            for flow in
                self.flows.iter_mut().filter(|flow| (flow.source, flow.destination) == (slot, peer))
            {
                flow.reported_idle_ms = Some(self.environment.now_ms);
                if let Some(pause_ms) = pause_ms {
                    flow.close_until(self.environment.now_ms + pause_ms.max(2 * self.step_ms));
                }
            }
            if let Some(peer_id) = self.machines[peer].get_view().map(|view| view.local.id) {
                self.machines[slot].report_idle(peer_id);
            }
        }
    }
}

#[cfg(test)]
mod tests {

    use ceview_rollout::{NodeState, Settings};

    use super::*;

    #[test]
    fn a_node_that_the_lost_history_revoked_returns_without_a_check_request() -> Result<()> {
        let mut simulation = Simulation::new(1, 5, &Settings::default())?;
        simulation.converge(Duration::from_secs(60))?;
        let backup = simulation.cluster.clone();
        simulation.operate(Operation::Revoke(4), None)?;
        simulation.run_for(Duration::from_secs(60))?;
        // No datagram reaches the node, as at an endpoint that the backup lacks.
        simulation.machines[4].block_tunnels(u64::MAX);
        // Its first dial fails, which must not shorten the interval.
        simulation.machines[4].block_control(3_900_000);
        let dial_count = simulation.machines[4].dial_count;
        simulation.restore_backup(backup)?;
        simulation.run_for(Duration::from_secs(7000))?;
        assert_eq!(simulation.machines[4].dial_count, dial_count + 1);
        simulation
            .run_until(Duration::from_secs(300), |it| it.get_node_state(4) == Some(NodeState::Live))
    }

    #[test]
    fn restored_controllers_request_checks_from_nodes_that_rotated_after_the_backup() -> Result<()>
    {
        let mut simulation = Simulation::new(1, 5, &Settings::default())?;
        simulation.machines.iter_mut().for_each(|machine| machine.is_metered = true);
        simulation.converge(Duration::from_secs(60))?;
        let backup = simulation.cluster.clone();
        simulation.operate(Operation::Rotate(None), None)?;
        simulation.converge(Duration::from_secs(60))?;
        // The nodes' backoff grows to over a minute.
        for index in 0..simulation.servers.replicas.len() {
            simulation.isolate_replica(index, 1_800_000);
        }
        simulation.run_for(Duration::from_secs(1700))?;

        simulation.restore_backup(backup)?;
        let epoch = simulation.mesh().head().epoch;
        simulation.run_until(Duration::from_secs(3), |it| {
            (0..5).all(|slot| {
                it.machines[slot].get_view().is_some_and(|view| view.head.epoch == epoch)
                    && it.get_node_state(slot) == Some(NodeState::Live)
            })
        })
    }
}
