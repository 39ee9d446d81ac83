//! Checks that a complete rotation has replaced every key that its nodes had when it was saved,
//! and names each node for which such a key still gives access.

use anyhow::{Result, ensure};
use ceview_model::{ChangeId, Keys, NodeId, NodeRecord};
use ceview_rollout::{ChangeState, Mesh};

use crate::Slot;
use crate::policy::get_slot;

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct ExposedKeys {
    open: Vec<(ChangeId, NodeId, Keys)>,
    complete: Vec<(ChangeId, NodeId, Keys)>,
}

impl ExposedKeys {
    /// Records the keys of `slot`, or of every node, for the new rotation `id`.
    pub fn record_rotation(&mut self, mesh: &Mesh, id: ChangeId, slot: Option<Slot>) {
        let members = mesh.iter_nodes().filter(|node| node.is_member());
        let selected =
            members.filter(|node| slot.is_none_or(|slot| slot == get_slot(&node.record)));
        self.open.extend(selected.map(|node| (id, node.id(), node.record.keys)));
    }

    pub fn check_ended_rotations(&mut self, mesh: &Mesh) -> Result<()> {
        let has_ended =
            |it: &mut (ChangeId, _, _)| mesh.iter_open_changes().all(|open| open.id != it.0);
        for (id, node_id, keys) in self.open.extract_if(.., has_ended) {
            if mesh.get_change(id)?.state == ChangeState::Complete {
                self.complete.push((id, node_id, keys));
            }
            let Some(node) = mesh.get_node(node_id).filter(|node| node.is_active()) else {
                continue;
            };
            // A node that was cut off can return into a rotation of its own.
            let is_catching_up = node.incarnation > 1
                && mesh.iter_open_changes().any(|it| it.id > id && it.actor == "ceview");
            ensure!(
                mesh.get_change(id)?.state == ChangeState::Aborted
                    || is_catching_up
                    || !node.record.keys.iter().any(|key| keys.contains(key)),
                "P4: rotation {id} is complete, and {} has a key from before it",
                node.name()
            );
        }
        // The record of a node that is cut off has a key with which it can resync.
        let mut cut_off = mesh.iter_nodes().filter(|node| node.is_member() && !node.is_active());
        cut_off.try_for_each(|node| self.check_accepted_keys(mesh, &node.record))
    }

    /// Checks R12 for a `record` whose keys the controllers or a peer accept.
    pub fn check_accepted_keys(&self, mesh: &Mesh, record: &NodeRecord) -> Result<()> {
        for &(id, node_id, keys) in &self.complete {
            ensure!(
                node_id != record.id
                    || !record.keys.iter().any(|key| keys.contains(key))
                    || mesh.get_progress(id).old_keys.iter().any(|it| it.owner == node_id),
                "R12: an old key of {} is accepted, and the complete rotation {id} does not name it",
                record.identity.name
            );
        }
        Ok(())
    }
}
