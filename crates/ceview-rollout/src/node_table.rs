//! The table of all nodes, with its indexes.

use std::ops::{Index, IndexMut};
use std::sync::{Arc, LazyLock};

use ceview_model::{Addresses, IdentityKey, Keys, NodeId, NodeRecord, WireguardKey};
use roaring::RoaringBitmap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smol_str::SmolStr;

use crate::node::Membership;
use crate::{ClusterTime, Node, PublicKeys};

/// Indexed by node ID, with `None` for a deleted node. An ID is never reused, because an offline
/// peer may still hold it. The last slot is never empty, so the length need not be stored.
type Slots = Vec<Option<Arc<Node>>>;

/// All nodes by ID, with their indexes. A clone shares each node until one side writes to it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct NodeTable {
    #[serde(serialize_with = "serialize_slots", deserialize_with = "deserialize_slots")]
    nodes: Slots,
    pub by_name: imbl::OrdMap<SmolStr, NodeId>,
    /// Keeps the keys of revoked nodes, so that those can be told.
    pub by_identity_key: imbl::OrdMap<IdentityKey, NodeId>,
    wireguard_keys: imbl::OrdSet<WireguardKey>,
    /// The nodes for which [`Node::is_reachable`] holds.
    pub reachable: RoaringBitmap,
}

impl NodeTable {
    pub fn get_next_id(&self) -> NodeId {
        NodeId(self.nodes.len() as u32)
    }

    pub fn insert(&mut self, node: Node) {
        assert_eq!(node.id(), self.get_next_id(), "node IDs must be dense");
        self.by_name.insert(node.name().clone(), node.id());
        self.nodes.push(Some(Arc::new(node)));
    }

    /// Deletes the removed node `node_id` and its keys, unless it has the highest ID.
    pub fn delete(&mut self, node_id: NodeId) {
        let index = node_id.0 as usize;
        let is_last = index + 1 == self.nodes.len();
        let Some(node) = self.nodes[index].take_if(|_| !is_last) else { return };
        for keys in node.iter_keys() {
            // The placeholder keys of a reservation are in no index.
            if self.by_identity_key.get(&keys.identity) == Some(&node_id) {
                self.by_identity_key.remove(&keys.identity);
                self.wireguard_keys.remove(&keys.wireguard);
            }
        }
    }

    pub fn get(&self, node_id: NodeId) -> Option<&Node> {
        self.nodes.get(node_id.0 as usize)?.as_deref()
    }

    /// Iterates over the nodes that are not removed.
    pub fn iter(&self) -> impl Iterator<Item = &Node> {
        self.iter_all().filter(|node| node.membership != Membership::Removed)
    }

    pub fn iter_removed(&self) -> impl Iterator<Item = &Node> {
        self.iter_all().filter(|node| node.membership == Membership::Removed)
    }

    fn iter_all(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter().flatten().map(Arc::as_ref)
    }

    pub fn list_ids(&self, predicate: impl Fn(&Node) -> bool) -> Vec<NodeId> {
        self.iter().filter(|node| predicate(node)).map(Node::id).collect()
    }

    /// Call after a change to the membership, replica or lease of `node_id`.
    pub fn refresh_reachable(&mut self, node_id: NodeId, now: ClusterTime) {
        if self[node_id].is_reachable(now) {
            self.reachable.insert(node_id.0);
        } else {
            self.reachable.remove(node_id.0);
        }
    }

    /// Returns whether no node has either of `keys`. Peers identify a node by its WireGuard key,
    /// so a node that claimed another's could have that node's packets attributed to it.
    pub fn are_keys_unused(&self, keys: &PublicKeys) -> bool {
        !self.by_identity_key.contains_key(&keys.identity)
            && !self.wireguard_keys.contains(&keys.wireguard)
    }

    /// Replaces the keys of `node_id`. Identity keys that it no longer has stop authenticating.
    pub fn set_keys(&mut self, node_id: NodeId, keys: PublicKeys, new_keys: Option<PublicKeys>) {
        for previous in self[node_id].iter_keys() {
            self.by_identity_key.remove(&previous.identity);
            self.wireguard_keys.remove(&previous.wireguard);
        }
        let node = &mut self[node_id];
        (node.keys, node.new_keys) = (keys, new_keys);
        for current in self[node_id].iter_keys() {
            self.by_identity_key.insert(current.identity, node_id);
            self.wireguard_keys.insert(current.wireguard);
        }
    }
}

impl Index<NodeId> for NodeTable {
    type Output = Node;

    fn index(&self, node_id: NodeId) -> &Node {
        static TOMBSTONE: LazyLock<Node> = LazyLock::new(|| create_tombstone(NodeId(u32::MAX)));
        self.nodes[node_id.0 as usize].as_deref().unwrap_or_else(|| &TOMBSTONE)
    }
}

impl IndexMut<NodeId> for NodeTable {
    fn index_mut(&mut self, node_id: NodeId) -> &mut Node {
        let slot = &mut self.nodes[node_id.0 as usize];
        Arc::make_mut(slot.get_or_insert_with(|| Arc::new(create_tombstone(node_id))))
    }
}

fn serialize_slots<S: Serializer>(slots: &Slots, serializer: S) -> Result<S::Ok, S::Error> {
    // Postcard needs the length first.
    Vec::from_iter(slots.iter().flatten()).serialize(serializer)
}

fn deserialize_slots<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Slots, D::Error> {
    let mut slots = Slots::new();
    for node in Vec::<Arc<Node>>::deserialize(deserializer)? {
        let index = node.id().0 as usize;
        if index < slots.len() {
            return Err(serde::de::Error::custom(format!("node_id={index} is out of order")));
        }
        slots.resize(index, None);
        slots.push(Some(node));
    }
    Ok(slots)
}

/// Returns what a deleted node reads as: removed, without a lease and without peers.
fn create_tombstone(id: NodeId) -> Node {
    let mut node = Node::new_reserved(NodeRecord {
        id,
        identity: Arc::default(),
        addresses: Addresses::Single(std::net::Ipv4Addr::UNSPECIFIED),
        keys: Keys::Single(WireguardKey([0; 32])),
        is_cut_off: false,
    });
    node.membership = Membership::Removed;
    node
}
