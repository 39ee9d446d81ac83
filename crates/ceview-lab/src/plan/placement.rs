//! Which machine runs each controller and node.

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
        let reserved_count = self.controller_count + 1;
        let first = if self.machine_count > reserved_count { reserved_count } else { 0 };
        let node_machine_count = self.machine_count - first;
        (first + node as usize % node_machine_count, node as usize / node_machine_count)
    }
}
