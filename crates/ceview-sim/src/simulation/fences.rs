//! Checks that a peer exchanges packets only with the machine that the controllers serve as a node (R34).
//!
//! The check reads connections and deliveries, and no fencing token.

use anyhow::{Result, ensure};
use ceview_rollout::Behavior;

use super::{Machine, RECOVERY_TIMEOUT_MS, Simulation};

/// When the running process of a machine has had a controller.
#[derive(Clone, Copy, Default)]
pub(super) struct Service {
    /// Since when it has been connected and forwarding without a break.
    since_ms: Option<u64>,
    last_connected_ms: Option<u64>,
}

impl Simulation {
    pub(super) fn record_services(&mut self) {
        let now_ms = self.now_ms();
        for index in 0..self.machines.len() + self.clones.len() {
            let machine = self.get_machine_mut(index);
            let node = machine.get_running_node().filter(|node| node.client.is_established());
            let (is_connected, is_forwarding) =
                (node.is_some(), node.is_some_and(|node| node.is_forwarding));
            // A machine whose link is blocked does not notice that its connection has ended.
            let is_reachable = now_ms >= machine.get_link_fault_end_ms();
            let Service { since_ms, last_connected_ms } = &mut machine.service;
            *since_ms = (is_forwarding && is_reachable).then(|| since_ms.unwrap_or(now_ms));
            *last_connected_ms =
                (is_connected && is_reachable).then_some(now_ms).or(*last_connected_ms);
        }
    }

    /// Checks a packet that has passed between `machine` and `peer`, in either direction.
    pub(super) fn check_fence(&self, machine: &Machine, peer: &Machine) -> Result<()> {
        let get_node_id = |machine: &Machine| machine.get_view().map(|view| view.local.id);
        // An exact clone that has only resumed from a stored lease has the token of its original.
        let Some(last_connected_ms) = machine.service.last_connected_ms else { return Ok(()) };
        let has_replaced = |other: &&Machine| {
            let since_ms = other.service.since_ms.filter(|&since_ms| since_ms > last_connected_ms);
            let informed_since_ms = since_ms.zip(peer.service.since_ms).map(|(a, b)| a.max(b));
            get_node_id(other) == get_node_id(machine)
                && informed_since_ms.is_some_and(|since_ms| {
                    self.now_ms()
                        >= since_ms.max(self.controller_fault_end_ms) + RECOVERY_TIMEOUT_MS
                })
        };
        ensure!(
            !self.mesh().format_version().supports(Behavior::Fences)
                || !self.iter_all_machines().any(|other| has_replaced(&other)),
            "R34: n{} exchanges packets with a machine that no longer is n{}",
            peer.slot,
            machine.slot
        );
        Ok(())
    }
}
