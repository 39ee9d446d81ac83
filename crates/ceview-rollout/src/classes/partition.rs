//! Splits the fleet by selectors with the tag index, so that few records are read (R23).

use std::net::Ipv4Addr;

use ceview_model::{NodeId, Selector};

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
    /// Returns the partition with one part.
    pub fn new_undivided(members: &Members) -> Self {
        let parts = vec![0; members.get_next_id().0 as usize];
        Self { parts, successors: vec![0], boundaries: Vec::new() }
    }

    pub fn new<'a>(selectors: impl Iterator<Item = &'a Selector>, members: &Members) -> Self {
        let mut partition = Self::new_undivided(members);
        let (mut reads_names, mut reads_users) = (false, false);
        for selector in selectors {
            match selector {
                Selector::Any => {}
                Selector::Tag(tag) => partition.split_off(iter_ids(members.get_tagged(tag))),
                Selector::Site(site) => partition.split_off(iter_ids(members.get_site_nodes(site))),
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
            iter_ids(members.get_untagged()).for_each(|node_id| partition.split_off([node_id]));
        }
        partition.boundaries.sort_unstable();
        partition.boundaries.dedup();
        partition.split_by_addresses(members.iter_target_addresses());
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

    pub fn get_part(&self, node_id: NodeId) -> u32 {
        self.parts[node_id.0 as usize]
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

#[cfg(test)]
mod tests {
    use ceview_model::{Addresses, Identity, Keys, NodeRecord, WireguardKey};
    use ipnet::Ipv4Net;
    use roaring::{MultiOps, RoaringBitmap};

    use super::*;
    use crate::Node;
    use crate::classes::set_partition::split_nodes;

    fn build_members(bytes: &[u8]) -> Members {
        let mut members = Members::default();
        for (&byte, id) in bytes.iter().zip(0..) {
            let tags =
                (0..3).filter(|bit| byte >> bit & 1 == 1).map(|bit| format!("tag:{bit}").into());
            let identity = Identity {
                name: format!("node-{id}").into(),
                tags: tags.collect(),
                user: (byte >= 64).then(|| format!("user-{}", byte / 64).into()),
                site: (byte % 5 > 0).then(|| format!("site-{}", byte % 5).into()),
            };
            members.insert(Node::new_reserved(NodeRecord {
                id: NodeId(id),
                identity: identity.into(),
                addresses: Addresses::Single(Ipv4Addr::from_bits(id)),
                keys: Keys::Single(WireguardKey([0; 32])),
                is_cut_off: false,
                first_epoch: None,
                legacy: Default::default(),
            }));
        }
        members
    }

    fn build_selector(kind: u8, value: u8) -> Selector {
        let network =
            Ipv4Net::new_assert(Ipv4Addr::from_bits((value % 64).into()), 32 - value / 48);
        match kind % 11 {
            0 => Selector::Any,
            1 => Selector::Member,
            2 => Selector::Tagged,
            3 => Selector::User(format!("user-{}", value % 4).into()),
            4 => Selector::Node(format!("node-{}", value % 70).into()),
            5 | 6 => Selector::Network(network.trunc()),
            10 => Selector::Site(format!("site-{}", value % 5).into()),
            _ => Selector::Tag(format!("tag:{}", value % 4).into()),
        }
    }

    #[test]
    fn each_selector_matches_all_nodes_of_a_part_or_none() {
        for seed in 0..500_u32 {
            let mut bytes = [0; 64 + 8];
            blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof().fill(&mut bytes);
            let members = build_members(&bytes[..64]);
            let selectors =
                Vec::from_iter(bytes[64..].chunks(2).map(|it| build_selector(it[0], it[1])));
            let mut find_first = Partition::new(selectors.iter(), &members).memoize(|id| id);
            let list_matches = |node_id: NodeId| {
                let subject = members[node_id].record.as_subject();
                Vec::from_iter(selectors.iter().filter(|selector| selector.matches(subject)))
            };
            let nodes = RoaringBitmap::from_iter(members.iter_ids().map(|id| id.0));
            let parts = split_nodes(nodes.clone(), &Vec::from_iter(&selectors), &members);
            assert_eq!(parts.iter().map(RoaringBitmap::len).sum::<u64>(), nodes.len());
            assert_eq!(parts.iter().union(), nodes);
            for part in &parts {
                let expected = list_matches(NodeId(part.min().unwrap()));
                assert!(iter_ids(part).all(|id| list_matches(id) == expected), "seed={seed}");
            }
            for node_id in members.iter_ids() {
                assert_eq!(list_matches(find_first(node_id)), list_matches(node_id), "seed={seed}");
            }
        }
    }
}
