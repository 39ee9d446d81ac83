//! Checks that only an operator's deadline cuts a node off, and only one that is silent (R18).

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use ceview_model::{Generation, NodeId};
use ceview_rollout::{ChangeKind, CutOffReason, Mesh, Node, NodeState};

use crate::{FULL_DISK_ERROR, Operation};

/// The most by which the next entry can advance the replicated clock (R5).
const MAX_ENTRY_MS: u64 = 1000;

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct CutOffs {
    /// The nodes that were active after the last entry.
    active: BTreeSet<NodeId>,
    /// Those of them that were connected, and owed no acknowledgement and no overdue keys.
    responsive: BTreeSet<NodeId>,
    /// When the grace period ends for each node that a rotation has asked for keys in vain.
    keys_due_ms: BTreeMap<NodeId, u64>,
    /// Those of them that have reported a full disk meanwhile.
    with_full_disk: BTreeSet<NodeId>,
    /// Those of them that have not recovered from another fault, and need not by `keys_due_ms`.
    with_fault: BTreeSet<NodeId>,
    awaits_approval: bool,
}

impl CutOffs {
    /// `recovery_due_ms` is the replicated time by which the node has to work again.
    pub fn record_fault(&mut self, node_id: NodeId, recovery_due_ms: u64) {
        if self.keys_due_ms.get(&node_id).is_some_and(|&due_ms| recovery_due_ms >= due_ms) {
            self.with_fault.insert(node_id);
        }
    }

    /// Records that `node_id` has had the time to offer its keys since its last fault.
    pub fn record_recovery(&mut self, node_id: NodeId) {
        self.with_fault.remove(&node_id);
    }

    /// `operation` is the one that the last entry applied, if any. `get_joined` returns the
    /// generation of a node's last enrollment or resync, whose snapshot is in no backlog.
    pub fn check_entry(
        &mut self,
        mesh: &Mesh,
        operation: Option<&Operation>,
        get_joined: impl Fn(NodeId) -> Generation,
    ) -> Result<()> {
        match operation {
            Some(Operation::StageRenumber(_)) => self.awaits_approval = true,
            Some(Operation::ApproveRetire | Operation::Abort(ChangeKind::Renumber)) => {
                self.awaits_approval = false
            }
            _ => {}
        }
        for node in mesh.iter_nodes().filter(|node| self.active.contains(&node.id())) {
            let NodeState::CutOff(CutOffReason::Deadline(id)) = node.get_state(mesh.now()) else {
                continue;
            };
            let (name, change) = (node.name(), mesh.get_change(id)?);
            ensure!(change.actor == "operator", "R18: the automatic change={id} cut off {name}");
            ensure!(
                !(self.awaits_approval && change.kind == ChangeKind::Renumber),
                "R18: change={id} cut off {name} while it waits for the operator"
            );
            ensure!(
                !self.responsive.contains(&node.id()),
                "R18: change={id} cut off {name}, which was responsive"
            );
        }
        let active = || mesh.iter_nodes().filter(|node| node.is_active());
        let owes_keys = |&id: &NodeId| {
            mesh.get_rotation(id).is_some() && mesh.iter_identity_keys(id).count() == 1
        };
        let due_ms = (mesh.now() + mesh.settings().grace).0;
        let with_due_time = |id| (id, self.keys_due_ms.get(&id).copied().unwrap_or(due_ms));
        self.keys_due_ms =
            active().map(|node| node.id()).filter(owes_keys).map(with_due_time).collect();
        let has_full_disk = |node: &&Node| node.status.error.as_deref() == Some(FULL_DISK_ERROR);
        self.with_full_disk.extend(active().filter(has_full_disk).map(Node::id));
        self.with_full_disk.retain(|id| self.keys_due_ms.contains_key(id));
        self.with_fault.retain(|id| self.keys_due_ms.contains_key(id));
        let are_keys_overdue = |id| {
            (self.with_full_disk.contains(&id) || self.with_fault.contains(&id))
                && mesh.now().0 + MAX_ENTRY_MS >= self.keys_due_ms[&id]
        };
        let responsive = active().filter(|node| {
            node.get_state(mesh.now()) == NodeState::Live
                && mesh.count_backlog(node.id()) == 0
                && mesh.get_acked(node.id()) >= get_joined(node.id())
                && !are_keys_overdue(node.id())
        });
        self.responsive = responsive.map(|node| node.id()).collect();
        self.active = active().map(|node| node.id()).collect();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fault_excuses_overdue_keys_only_if_its_recovery_reaches_their_due_time() {
        for (recovery_due_ms, is_excused) in [(29_999, false), (30_000, true)] {
            let keys_due_ms = [(NodeId(1), 30_000)].into();
            let mut cut_offs = CutOffs { keys_due_ms, ..CutOffs::default() };
            cut_offs.record_fault(NodeId(1), recovery_due_ms);
            assert_eq!(cut_offs.with_fault.contains(&NodeId(1)), is_excused);
            cut_offs.record_recovery(NodeId(1));
            assert!(cut_offs.with_fault.is_empty());
        }
    }
}
