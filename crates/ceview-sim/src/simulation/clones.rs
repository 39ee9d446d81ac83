//! Second machines that run a copy of a node's disk (R28), and the operator who resolves them.
//!
//! A clone talks to the controllers, and its view is checked like any other. It answers probes.

use std::net::SocketAddr;

use anyhow::Result;
use ceview_model::InstanceId;
use ceview_rollout::{Action, Hold, Node, NodeState};

use super::cluster::Proposal;
use super::underlay::get_address_slot;
use super::{Machine, Simulation};
use crate::policy::format_name;
use crate::{Operation, Slot};

pub(super) struct ClonedMachine {
    pub machine: Machine,
    pub until_ms: u64,
}

/// A slot, or the number of slots plus an index of `Simulation::clones`.
pub(super) type MachineIndex = usize;

/// Returns the machine whose public address is `address`.
pub(super) fn find_machine_at<'a>(
    machines: &'a mut [Machine],
    clones: &'a mut [ClonedMachine],
    address: SocketAddr,
) -> Option<&'a mut Machine> {
    let clones = clones.iter_mut().map(|clone| &mut clone.machine);
    let mut candidates = machines.get_mut(get_address_slot(address)).into_iter().chain(clones);
    candidates.find(|it| it.attachment.get_public_address(it.slot) == address)
}

impl Machine {
    pub(super) fn is_clone(&self) -> bool {
        self.attachment.port_offset > 0 && self.device_name.is_none()
    }
}

impl Simulation {
    pub(super) fn get_machine(&self, index: MachineIndex) -> &Machine {
        self.machines
            .get(index)
            .unwrap_or_else(|| &self.clones[index - self.machines.len()].machine)
    }

    pub(super) fn get_machine_mut(&mut self, index: MachineIndex) -> &mut Machine {
        match index.checked_sub(self.machines.len()) {
            Some(clone_index) => &mut self.clones[clone_index].machine,
            None => &mut self.machines[index],
        }
    }

    /// Returns the clone that has started last, while it runs.
    pub fn get_newest_clone(&mut self) -> Option<&mut Machine> {
        self.clones.last_mut().map(|clone| &mut clone.machine)
    }

    /// Like [`Self::clone_machine`], with the hardware identifiers too. The oracle cannot tell the two
    /// machines apart, so no generation may concern the node meanwhile.
    pub fn clone_machine_exactly(&mut self, slot: Slot, duration_ms: u64) {
        self.clone_machine(slot, duration_ms);
        let instance = self.machines[slot].instance;
        self.get_newest_clone().expect("the clone has just started").instance = instance;
    }

    /// Runs a copy of the disk of `slot` for `duration_ms`. The machine that the controllers take
    /// for the node by then stays, and the other one is switched off.
    pub fn clone_machine(&mut self, slot: Slot, duration_ms: u64) {
        self.last_id += 1;
        let until_ms = self.now_ms() + duration_ms;
        let (original, mut machine) = (&mut self.machines[slot], Machine::new(slot));
        (machine.disk, machine.instance) = (original.disk.clone(), InstanceId(self.last_id));
        self.clone_count += 1;
        machine.attachment = original.attachment.copy_with_port_offset(self.clone_count);
        (machine.unix_offset_ms, machine.clock_rate) =
            (original.unix_offset_ms, original.clock_rate);
        original.cloned_until_ms = original.cloned_until_ms.max(until_ms);
        self.clones.push(ClonedMachine { machine, until_ms });
    }

    pub(super) fn iter_all_machines(&self) -> impl Iterator<Item = &Machine> + Clone {
        self.machines.iter().chain(self.clones.iter().map(|clone| &clone.machine))
    }

    pub(super) fn advance_clones(&mut self) -> Result<()> {
        let now_ms = self.now_ms();
        for clone_index in 0..self.clones.len() {
            let (index, machine) =
                (self.machines.len() + clone_index, &mut self.clones[clone_index].machine);
            machine.update_clock(now_ms);
            machine.advance_control(
                &mut self.environment,
                &self.cluster,
                &mut self.servers,
                self.step_ms,
            )?;
            self.drain_output(index)?;
            self.get_machine_mut(index).advance_data_plane(now_ms);
            self.drain_output(index)?;
        }
        let ended = Vec::from_iter(self.clones.extract_if(.., |clone| clone.until_ms <= now_ms));
        for ClonedMachine { machine: Machine { slot, disk, instance, .. }, .. } in ended {
            let node = self.mesh().find_node(&format_name(slot));
            if node.is_ok_and(|node| self.mesh().get_instance(node) == instance) {
                self.reboot_machine(slot, 0);
                let machine = &mut self.machines[slot];
                (machine.disk, machine.instance, machine.rejection) = (disk, instance, None);
            }
        }
        Ok(())
    }

    /// Returns the name of an instance that a change waits for and that will never run again.
    /// Call it only while no machine that has a view is down.
    pub(super) fn find_stopped_straggler(&self) -> Option<String> {
        let (mesh, oracle) = (self.mesh(), &self.cluster.oracle);
        let is_running = |node: &Node, is_earlier: bool| {
            let mut running = self.iter_all_machines().filter_map(Machine::get_running_node);
            running
                .any(|it| it.view.local.id == node.id() && (!is_earlier || oracle.is_replaced(&it)))
        };
        let awaits_lost_nodes =
            |id| matches!(mesh.get_progress(id).hold, Some(Hold::LostNodes { .. }));
        let mut running = self.iter_all_machines().filter_map(Machine::get_running_node);
        if mesh.head().epoch > 0
            && mesh.iter_open_changes().any(|change| awaits_lost_nodes(change.id))
            && !running.any(|it| it.is_forwarding && oracle.runs_lost_history(&it))
        {
            return Some(Node::LOST_NODES_NAME.into());
        }
        let awaits_unconfirmed_nodes = |id| {
            matches!(mesh.get_progress(id).hold, Some(Hold::LostLeases | Hold::LostHistory { .. }))
        };
        // A machine that has just stopped is still live, and the controllers refuse to confirm it down.
        let is_down =
            |it: &&Node| !is_running(it, false) && it.get_state(mesh.now()) != NodeState::Live;
        if mesh.iter_open_changes().any(|change| awaits_unconfirmed_nodes(change.id))
            && let Some(node) = mesh.iter_unconfirmed_nodes().find(is_down)
        {
            return Some(node.get_unique_name());
        }
        let mut responses = mesh.iter_open_changes().flat_map(|change| {
            mesh.get_progress(change.id).pending_responses.into_iter().map(|it| (change.id, it))
        });
        responses.find_map(|(id, response)| {
            let node = mesh.get_node(response.node_id)?;
            if mesh.find_earlier_instance_hold(id, node).is_some() {
                return (!is_running(node, true)).then(|| node.get_earlier_instance_name());
            }
            let is_stopped =
                !node.is_member() && node.is_leased(mesh.now()) && !is_running(node, false);
            (is_stopped && mesh.head().epoch > 0).then(|| node.get_unique_name())
        })
    }

    /// Confirms that a stopped instance is down, if a change still waits for one.
    pub fn confirm_straggler_down(&mut self) -> Result<()> {
        // Cluster time advances only with an entry, and the lease may have ended since the last one.
        self.commit(Proposal::create_tick(self.now_ms()))?;
        let Some(name) = self.find_stopped_straggler() else { return Ok(()) };
        self.operate(Operation::Other(Action::ConfirmDown(name.into())), None).map(drop)
    }
}
