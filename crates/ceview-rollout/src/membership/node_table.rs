//! The nodes by ID, with dense columns and indexes for what one entry reads or writes of many nodes.
//!
//! A rule change writes the acknowledgement of every node. In the column that touches 32 bytes for
//! each, and copies no [`Node`] that a clone of the state shares (`journal/sets-in-the-log.md`).

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::net::Ipv4Addr;
use std::ops::{Deref, Index, IndexMut};

use ceview_model::{ControlPath, Generation, NodeId, NodeRecord};
use roaring::RoaringBitmap;
use serde::de::{SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use triomphe::Arc;

use super::Node;
use super::block_timers::BlockTimers;
use crate::node_map::NodeMap;
use crate::{ClusterTime, ReplicaId};

/// How far one node has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct AckState {
    /// The newest generation whose acknowledgement is committed.
    pub acked: Generation,
    /// The newest generation that is known to be on the node's disk. Later ones are kept for a replay.
    pub stored: Generation,
    /// A copy of [`Node::snapshot_generation`].
    pub snapshot_generation: Generation,
}

type Nodes = NodeMap<Node, 8>;

#[derive(Clone, Debug, Default)]
pub(super) struct NodeTable {
    nodes: Nodes,
    pub acks: NodeMap<AckState, 256>,
    /// The nodes whose `acked` is before their `snapshot_generation`.
    pub resyncing: RoaringBitmap,
    /// Each node that has had an earlier or a suspected instance since this table was decoded.
    pub with_instances: RoaringBitmap,
    /// What network selectors match.
    pub target_addresses: NodeMap<Ipv4Addr, 256>,
    /// The only nodes that selectors of users match.
    pub untagged: RoaringBitmap,
    /// Until this time, the failure of the node's controller explains its silence (R18).
    pub failover_ends: NodeMap<ClusterTime, 256>,
    /// A copy of [`Node::offline_since`].
    pub offline_times: NodeMap<ClusterTime, 256>,
    /// The nodes that have a [`Node::replica`], and those of each replica.
    pub connected: RoaringBitmap,
    by_replica: BTreeMap<ReplicaId, Arc<RoaringBitmap>>,
    /// The nodes whose [`Node::path`] has a proxy.
    pub proxied: RoaringBitmap,
    /// Has [`Node::cut_off_at`] of each active node.
    pub cut_off_timers: BlockTimers,
    /// Has the end of the lease of each reachable node.
    pub lease_timers: BlockTimers,
}

impl NodeTable {
    /// Takes the values of the columns from the fields in which a snapshot has them.
    pub fn insert(&mut self, node_id: NodeId, mut node: Node) {
        let acked = std::mem::take(&mut node.encoded_acked);
        let stored = node.encoded_lagging_stored.take().unwrap_or(acked);
        let snapshot_generation = node.snapshot_generation;
        self.acks.insert(node_id, AckState { acked, stored, snapshot_generation });
        self.failover_ends.insert(node_id, std::mem::take(&mut node.encoded_failover_ends_at));
        self.resyncing.extend((acked < snapshot_generation).then_some(node_id.0));
        self.with_instances.extend(node.instances.has_others().then_some(node_id.0));
        self.proxied.extend(node.path.proxy_id.map(|_| node_id.0));
        self.offline_times.insert(node_id, node.offline_since);
        if node.is_active() {
            self.cut_off_timers.schedule_node(node_id, node.cut_off_at);
        }
        if node.replica.is_some() {
            self.lease_timers.schedule_node(node_id, node.lease.expires_at);
        }
        let replica = node.replica.take();
        self.nodes.insert(node_id, node);
        self.set_replica(node_id, replica);
        self.edit_record(node_id, |_| {});
        self.index_identity(node_id);
    }

    /// Call after adding an earlier or a suspected instance to `node_id`.
    pub fn index_instances(&mut self, node_id: NodeId) {
        if self.nodes[node_id].instances.has_others() {
            self.with_instances.insert(node_id.0);
        }
    }

    pub fn set_offline_since(&mut self, node_id: NodeId, time: ClusterTime) {
        (self.nodes[node_id].offline_since, self.offline_times[node_id]) = (time, time);
    }

    pub fn set_path(&mut self, node_id: NodeId, path: ControlPath) {
        self.nodes[node_id].path = path;
        match path.proxy_id {
            Some(_) => self.proxied.insert(node_id.0),
            None => self.proxied.remove(node_id.0),
        };
    }

    pub fn set_replica(&mut self, node_id: NodeId, replica: Option<ReplicaId>) {
        if let Some(previous) = std::mem::replace(&mut self.nodes[node_id].replica, replica)
            && let Entry::Occupied(mut nodes) = self.by_replica.entry(previous)
        {
            self.connected.remove(node_id.0);
            Arc::make_mut(nodes.get_mut()).remove(node_id.0);
            if nodes.get().is_empty() {
                nodes.remove();
            }
        }
        if let Some(replica) = replica {
            self.connected.insert(node_id.0);
            Arc::make_mut(self.by_replica.entry(replica).or_default()).insert(node_id.0);
        }
    }

    pub fn get_replica_nodes(&self, replica: ReplicaId) -> Arc<RoaringBitmap> {
        self.by_replica.get(&replica).cloned().unwrap_or_default()
    }

    pub fn edit_record(&mut self, node_id: NodeId, edit: impl FnOnce(&mut NodeRecord)) {
        let record = &mut self.nodes[node_id].record;
        edit(record);
        if self.target_addresses.get(node_id) != Some(&record.addresses.target()) {
            self.target_addresses.insert(node_id, record.addresses.target());
        }
    }

    /// Call after a change to the identity of `node_id`.
    pub fn index_identity(&mut self, node_id: NodeId) {
        match self.nodes[node_id].record.identity.tags.is_empty() {
            true => self.untagged.insert(node_id.0),
            false => self.untagged.remove(node_id.0),
        };
    }

    pub fn remove(&mut self, node_id: NodeId) {
        self.acks.remove(node_id);
        self.offline_times.remove(node_id);
        self.resyncing.remove(node_id.0);
        self.failover_ends.remove(node_id);
        self.target_addresses.remove(node_id);
        self.untagged.remove(node_id.0);
        self.proxied.remove(node_id.0);
        self.nodes.remove(node_id);
    }
}

impl Deref for NodeTable {
    type Target = Nodes;

    fn deref(&self) -> &Nodes {
        &self.nodes
    }
}

impl Index<NodeId> for NodeTable {
    type Output = Node;

    fn index(&self, node_id: NodeId) -> &Node {
        &self.nodes[node_id]
    }
}

impl IndexMut<NodeId> for NodeTable {
    fn index_mut(&mut self, node_id: NodeId) -> &mut Node {
        &mut self.nodes[node_id]
    }
}

impl Serialize for NodeTable {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.nodes.serialize_with(serializer, |node_id, node| {
            let AckState { acked, stored, .. } = self.acks[node_id];
            let encoded_lagging_stored = (stored != acked).then_some(stored);
            Node {
                encoded_acked: acked,
                encoded_lagging_stored,
                encoded_failover_ends_at: self.failover_ends[node_id],
                ..node.clone()
            }
        })
    }
}

impl<'de> Deserialize<'de> for NodeTable {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(TableVisitor)
    }
}

/// Inserts each node as it is decoded, so that no second copy of the nodes is allocated.
struct TableVisitor;

impl<'de> Visitor<'de> for TableVisitor {
    type Value = NodeTable;

    fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("a list of nodes with their IDs")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut nodes: A) -> Result<NodeTable, A::Error> {
        let mut table = NodeTable::default();
        while let Some((node_id, node)) = nodes.next_element()? {
            table.insert(node_id, node);
        }
        Ok(table)
    }
}
