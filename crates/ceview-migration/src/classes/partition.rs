//! Splits the fleet by selectors with the tag index, so that few records are read (R23).

use std::net::Ipv4Addr;

use crate::model::{NodeId, Selector};

use crate::membership::Members;
use crate::node_map::iter_ids;

/// Each selector matches all nodes of a part or none. Several parts can be of one class.
pub(crate) struct Partition {
    /// Indexed by node ID.
    parts: Vec<u32>,
    /// For each part, the latest one that was split off it.
    successors: Vec<u32>,
    /// The addresses at which a network selector starts or stops to match, in ascending order.
    boundaries: Vec<u64>,
}

impl Partition {
    pub fn new<'a>(selectors: impl Iterator<Item = &'a Selector>, members: &Members) -> Self {
        let parts = vec![0; members.get_next_id().0 as usize];
        let mut partition = Self { parts, successors: vec![0], boundaries: Vec::new() };
        let (mut reads_names, mut reads_users) = (false, false);
        for selector in selectors {
            match selector {
                Selector::Any => {}
                Selector::Tag(tag) => partition.split_off(iter_ids(members.get_tagged(tag))),
                Selector::Node(name) => {
                    reads_names = true;
                    partition.split_off(members.by_name().get(name).copied());
                }
                Selector::Network(network) => {
                    let [first, last] = [network.network(), network.broadcast()].map(to_number);
                    partition.boundaries.extend([first, last + 1]);
                }
                Selector::Member | Selector::SameUser | Selector::Tagged | Selector::User(_) => {
                    reads_users = true
                }
            }
        }
        if reads_names {
            members.iter_removed().for_each(|node| partition.split_off([node.id()]));
        }
        if reads_users {
            let untagged = members.iter_all().filter(|node| node.record.identity.tags.is_empty());
            untagged.for_each(|node| partition.split_off([node.id()]));
        }
        partition.boundaries.sort_unstable();
        partition.boundaries.dedup();
        partition.split_by_addresses(
            members.iter_all().map(|it| (it.id(), it.record.addresses.target())),
        );
        partition
    }

    /// Separates the `nodes` whose given addresses are in different networks of the selectors.
    pub fn split_by_addresses(&mut self, nodes: impl Iterator<Item = (NodeId, Ipv4Addr)>) {
        if self.boundaries.is_empty() {
            return;
        }
        let mut intervals = vec![Vec::new(); self.boundaries.len() + 1];
        nodes.for_each(|(node_id, address)| {
            intervals[self.boundaries.partition_point(|&it| it <= to_number(address))].push(node_id)
        });
        intervals.into_iter().for_each(|node_ids| self.split_off(node_ids));
    }

    /// Separates `node_ids` from the other nodes of their parts.
    pub fn split_off(&mut self, node_ids: impl IntoIterator<Item = NodeId>) {
        let first_new_part = self.successors.len() as u32;
        node_ids.into_iter().for_each(|node_id| {
            let part = &mut self.parts[node_id.0 as usize];
            if self.successors[*part as usize] < first_new_part {
                self.successors[*part as usize] = self.successors.len() as u32;
                self.successors.push(0);
            }
            *part = self.successors[*part as usize];
        });
    }

    /// Returns `compute` with a cache, so that it is called for one node of each part.
    pub fn memoize<T: Copy>(self, mut compute: impl FnMut(NodeId) -> T) -> impl FnMut(NodeId) -> T {
        let mut results = vec![None; self.successors.len()];
        move |node_id| {
            let part = self.parts[node_id.0 as usize];
            *results[part as usize].get_or_insert_with(|| compute(node_id))
        }
    }
}

fn to_number(address: Ipv4Addr) -> u64 {
    address.to_bits().into()
}
