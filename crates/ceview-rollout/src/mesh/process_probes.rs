//! Keeps an exact copy from replacing a connected process (R34).
//!
//! A copy and a reboot send the same `Hello`, and after a power loss the previous boot still counts as
//! connected. So the connected process gets a generation that changes nothing. If it acknowledges that,
//! the new process is a duplicate.

use ceview_model::control::Hello;
use ceview_model::{LeaseHistory, LockId, NodeId, Operation};

use crate::change::get_response_timeout;
use crate::generations::Draft;
use crate::membership::ProcessProbe;
use crate::{Behavior, Mesh, Node};

/// What is known about the connected process of a node, for another process that dials.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ProbeState {
    /// No other process is connected, or it has not answered in time.
    Unanswered,
    Required,
    Pending,
    Answered,
}

impl Mesh {
    pub(super) fn get_probe_state(&self, node: &Node, hello: &Hello) -> ProbeState {
        // A fence orders a process that has had a lease.
        match hello.lease_history == LeaseHistory::Empty && node.instances.accepts(hello.instance) {
            true => self.get_lock_probe_state(node, hello.lock_id),
            false => ProbeState::Unanswered,
        }
    }

    fn get_lock_probe_state(&self, node: &Node, lock_id: LockId) -> ProbeState {
        let connected_lock = node.instances.lock_id();
        // The election of its gateways decides which of them runs a device.
        let has_other_process = self.common.version.supports(Behavior::ProcessProbes)
            && node.is_reachable(self.now())
            && connected_lock != lock_id
            && ![connected_lock, lock_id].contains(&LockId::default())
            && !self.devices.devices.contains_key(&node.id());
        if !has_other_process {
            return ProbeState::Unanswered;
        }
        let Some(probe) = node.instances.probe() else { return ProbeState::Required };
        match self.get_acked(node.id()) >= probe.generation {
            // An answer may be older than another process's start. The lack of one holds for each.
            true if probe.lock_id == lock_id => ProbeState::Answered,
            true => ProbeState::Required,
            false if self.now() < probe.timeout_at => ProbeState::Pending,
            false => ProbeState::Unanswered,
        }
    }

    /// Probes the connected process of `node_id` for the one with `lock_id`. `draft` has to be the next
    /// generation.
    pub(super) fn draft_process_probe(
        &mut self,
        draft: &mut Draft,
        node_id: NodeId,
        lock_id: LockId,
    ) {
        let node = &self.common.members[node_id];
        if self.get_lock_probe_state(node, lock_id) == ProbeState::Required {
            let generation = self.common.generations.get_next_generation();
            let timeout_at = self.now() + get_response_timeout(node, &self.common);
            self.common
                .members
                .record_probe(node_id, ProcessProbe { lock_id, generation, timeout_at });
            draft.send(node_id, Operation::SetCutOff(node_id, false));
        }
    }
}
