//! Which machine runs each controller and node.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// Machine 0 coordinates, the next ones run one controller each, and the others run the nodes.
/// With fewer machines than that, controllers and nodes share all of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    pub machine_count: usize,
    /// Voters and non-voters.
    pub controller_count: usize,
}

impl Placement {
    pub fn locate_controller(self, controller: usize) -> usize {
        (controller + 1) % self.machine_count
    }

    /// Returns the node's machine and its index among that machine's nodes. Consecutive nodes go
    /// to different machines, which spreads the hubs.
    pub fn locate_node(self, node: u32) -> (usize, usize) {
        let machines = self.get_node_machines();
        (machines.start + node as usize % machines.len(), node as usize / machines.len())
    }

    /// The inverse of [`Self::locate_node`].
    pub fn find_node(self, machine: usize, index: usize) -> Option<u32> {
        let machines = self.get_node_machines();
        u32::try_from(index * machines.len() + machine.checked_sub(machines.start)?).ok()
    }

    /// Returns whether the coordinator and each controller have a machine without nodes.
    pub fn has_reserved_machines(self) -> bool {
        self.machine_count > self.controller_count + 1
    }

    fn get_node_machines(self) -> Range<usize> {
        let first = if self.has_reserved_machines() { self.controller_count + 1 } else { 0 };
        first..self.machine_count
    }
}
