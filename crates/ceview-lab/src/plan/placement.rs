//! Which machine runs each controller and node.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::Node;

/// Machine 0 coordinates, the next ones run one controller each, the last ones run one dedicated relay
/// each, and the others run the nodes. With fewer machines than that, the relays share theirs with nodes,
/// and then the controllers do too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    pub machine_count: usize,
    /// Voters and non-voters.
    pub controller_count: usize,
    pub relay_count: usize,
}

impl Placement {
    pub fn locate_controller(self, controller: usize) -> usize {
        (controller + 1) % self.machine_count
    }

    /// Relays take the last machines, so that they do not fail with a controller's.
    pub fn locate_relay(self, relay: usize) -> usize {
        self.machine_count - 1 - relay % self.machine_count
    }

    /// Returns whether the coordinator and each controller have a machine without nodes.
    pub fn has_reserved_machines(self) -> bool {
        self.machine_count > self.controller_count + 1
    }

    pub fn get_node_machines(self) -> Range<usize> {
        let first = if self.has_reserved_machines() { self.controller_count + 1 } else { 0 };
        let has_relay_machines = self.machine_count > self.controller_count + 1 + self.relay_count;
        first..self.machine_count - if has_relay_machines { self.relay_count } else { 0 }
    }
}

/// Where the nodes of a fleet run.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NodeLocations {
    machine_by_node: Vec<u32>,
    /// Each list is sorted.
    nodes_by_machine: Vec<Vec<u32>>,
}

impl NodeLocations {
    pub(super) fn assign(placement: Placement, nodes: &[Node]) -> Self {
        let machines = placement.get_node_machines();
        let mut nodes_by_machine = vec![Vec::new(); machines.start];
        nodes_by_machine.extend(partition_nodes(nodes, 0..nodes.len() as u32, machines.len()));
        nodes_by_machine.resize(placement.machine_count, Vec::new());
        let mut machine_by_node = vec![0; nodes.len()];
        for (machine, members) in (0..).zip(&nodes_by_machine) {
            members.iter().for_each(|&node| machine_by_node[node as usize] = machine);
        }
        Self { machine_by_node, nodes_by_machine }
    }

    pub fn get_machine(&self, node: u32) -> usize {
        self.machine_by_node[node as usize] as usize
    }

    /// Returns the nodes of `machine` in ascending order.
    pub fn get_nodes(&self, machine: usize) -> &[u32] {
        &self.nodes_by_machine[machine]
    }
}

/// Splits `members` into `part_count` sorted parts of equal size. Nodes without a site go round
/// robin, which spreads the hubs. The others fill the parts site by site, with a site's groups
/// interleaved, so that a site that spans two parts has servers in both.
pub fn partition_nodes(
    nodes: &[Node],
    members: impl IntoIterator<Item = u32>,
    part_count: usize,
) -> Vec<Vec<u32>> {
    let get_key = |&node: &u32| (nodes[node as usize].site, nodes[node as usize].group_index);
    let (site_members, others): (Vec<_>, Vec<_>) =
        members.into_iter().partition(|node| get_key(node).0.is_some());
    let total_count = site_members.len() + others.len();
    let mut ordered = Vec::new();
    for run in site_members.chunk_by(|first, second| get_key(first) == get_key(second)) {
        let get_fraction = |rank: usize| ((2 * rank + 1) << 31) / run.len();
        let ranked = run.iter().enumerate();
        ordered.extend(ranked.map(|(rank, node)| (get_key(node).0, get_fraction(rank), *node)));
    }
    ordered.sort_unstable();
    let mut ordered = ordered.into_iter().map(|entry| entry.2);
    let build_part = |index| {
        let size = total_count / part_count + usize::from(index < total_count % part_count);
        let mut part = Vec::from_iter(others.iter().copied().skip(index).step_by(part_count));
        part.extend(ordered.by_ref().take(size - part.len()));
        part.sort_unstable();
        part
    };
    (0..part_count).map(build_part).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn relays_share_machines_with_nodes_only_if_machines_are_scarce() {
        let get_node_machines = |machine_count| {
            Placement { machine_count, controller_count: 3, relay_count: 2 }.get_node_machines()
        };
        assert_eq!([4, 6, 7, 10].map(get_node_machines), [0..4, 4..6, 4..5, 4..8]);
    }
}
