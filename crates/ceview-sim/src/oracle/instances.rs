//! Tells apart the copies of a node (R28), and the nodes that run a lost history (R21).

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use ceview_model::{ChangeId, Generation, InstanceId, NodeId};
use ceview_rollout::Mesh;

use super::RunningNode;

/// What each instance had acknowledged when it last was the current one of its node.
#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Instances {
    current: BTreeMap<NodeId, InstanceId>,
    acked: BTreeMap<(NodeId, InstanceId), Generation>,
    /// The nodes that have started from an old disk with a lease, each with the newest generation at that time.
    pub old_disks: BTreeMap<NodeId, Generation>,
}

impl Instances {
    pub fn follow_mesh(&mut self, mesh: &Mesh) {
        for node in mesh.iter_nodes() {
            let instance = mesh.get_instance(node);
            // A new instance has acknowledged nothing in the entry that makes it the current one.
            if self.current.insert(node.id(), instance) == Some(instance) {
                self.acked.insert((node.id(), instance), mesh.get_acked(node.id()));
            }
        }
    }

    /// Returns whether `node` has started from an old disk, and may be behind what its earlier process
    /// acknowledged. Only `complete` and the lists of open flows cover such a node (R33).
    pub fn is_behind_earlier_process(&self, node: &RunningNode) -> bool {
        self.old_disks.get(&node.view.local.id).is_some_and(|&it| node.view.head.generation < it)
    }

    pub fn is_replaced(&self, node: &RunningNode) -> bool {
        let (node_id, instance) = (node.view.local.id, node.client.instance());
        // The takeover of a device replaces its instance before the next one has identified itself.
        self.current.get(&node_id).is_some_and(|&current| {
            current != instance
                && (current != InstanceId::UNKNOWN || self.acked.contains_key(&(node_id, instance)))
        })
    }

    /// Returns the generation that the controllers claim for the instance that `node` runs.
    pub fn get_acked(&self, mesh: &Mesh, node: &RunningNode) -> Generation {
        let node_id = node.view.local.id;
        let acked = match self.is_replaced(node) {
            true => self.acked.get(&(node_id, node.client.instance())).copied(),
            false => mesh.get_node(node_id).map(|state| mesh.get_acked(state.id())),
        };
        match self.is_behind_earlier_process(node) {
            true => acked.unwrap_or_default().min(node.view.head.generation),
            false => acked.unwrap_or_default(),
        }
    }
}

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Restore {
    /// That of the first entry after the restore. A view of an earlier one may be lost.
    epoch: Option<u64>,
    /// The members of the backup. No controller can account for other nodes or instances.
    known: BTreeMap<NodeId, InstanceId>,
    /// A change that has completed since the restore.
    pub completed: Option<ChangeId>,
}

impl Restore {
    pub fn new(mesh: &Mesh) -> Self {
        let members = mesh.iter_nodes().filter(|node| node.is_member());
        let known = members.map(|node| (node.id(), mesh.get_instance(node))).collect();
        Self { epoch: None, known, completed: None }
    }

    /// A node that had never connected by the backup is known as its first instance after it.
    pub fn follow_mesh(&mut self, mesh: &Mesh) {
        self.epoch.get_or_insert(mesh.head().epoch);
        for (&node_id, known) in self.known.iter_mut().filter(|it| *it.1 == InstanceId::UNKNOWN) {
            *known = mesh.get_node(node_id).map_or(*known, |node| mesh.get_instance(node));
        }
    }

    pub fn is_lost(&self, node: &RunningNode) -> bool {
        Some(node.view.head.epoch) < self.epoch
    }

    pub fn is_known(&self, node: &RunningNode) -> bool {
        let known = self.known.get(&node.view.local.id);
        known.is_some_and(|it| [InstanceId::UNKNOWN, node.client.instance()].contains(it))
    }

    pub fn check_node(&self, node: &RunningNode) -> Result<()> {
        if let Some(id) = self.completed {
            ensure!(
                !(node.is_forwarding && self.is_lost(node) && self.is_known(node)),
                "R21: change {id} is complete, and {} runs the lost history",
                node.view.local.identity.name
            );
        }
        Ok(())
    }
}
