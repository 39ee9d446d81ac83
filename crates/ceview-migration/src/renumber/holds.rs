//! The nodes that wait for the operator: those of a later stage (R26), and those whose services
//! listen only on the address that is going away (R25).

use crate::model::NodeId;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::Hold;
use crate::common::Common;
use crate::membership::Membership;
use crate::node_map::iter_ids;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Holds {
    /// No `change advance` has selected these nodes yet.
    staged: RoaringBitmap,
    listening: RoaringBitmap,
    /// The operator has advanced these nodes by name, so their listeners hold nothing.
    forced: RoaringBitmap,
}

impl Holds {
    pub fn new(staged: RoaringBitmap) -> Self {
        Self { staged, ..Self::default() }
    }

    /// Returns `node_ids` without the nodes that are held.
    pub fn exclude_held(&self, node_ids: &RoaringBitmap) -> RoaringBitmap {
        node_ids - &self.staged - &self.listening
    }

    /// A node that enrolls while other nodes wait for their stage waits too.
    pub fn add_node(&mut self, node_id: NodeId, common: &Common) {
        // No `change advance` can select a removed node.
        let is_waiting = |id| {
            common.version.precedes_version_5()
                || common.members[id].membership != Membership::Removed
        };
        if iter_ids(&self.staged).any(is_waiting) {
            self.staged.insert(node_id.0);
        }
    }

    pub fn transfer_holds(&mut self, replaced: NodeId, successor: NodeId) {
        for set in [&mut self.staged, &mut self.listening, &mut self.forced] {
            if set.remove(replaced.0) {
                set.insert(successor.0);
            }
        }
    }

    pub fn is_held(&self, node_id: NodeId) -> bool {
        self.exclude_held(&RoaringBitmap::from([node_id.0])).is_empty()
    }

    pub fn release_stage(&mut self, node_ids: &RoaringBitmap) {
        self.staged -= node_ids;
    }

    /// Undoes every `change advance` of `node_ids`.
    pub fn restore_stage(&mut self, node_ids: &RoaringBitmap) {
        self.staged |= node_ids;
        self.forced -= node_ids;
    }

    pub fn force_node(&mut self, node_id: NodeId) {
        self.forced.insert(node_id.0);
        self.listening.remove(node_id.0);
    }

    pub fn is_listening(&self, node_id: NodeId) -> bool {
        self.listening.contains(node_id.0)
    }

    pub fn set_listening(&mut self, node_id: NodeId, is_listening: bool) {
        match is_listening && !self.forced.contains(node_id.0) {
            true => self.listening.insert(node_id.0),
            false => self.listening.remove(node_id.0),
        };
    }

    pub fn list_staged(&self, common: &Common) -> RoaringBitmap {
        &self.staged & common.members.active()
    }

    /// Returns the nodes that only their listeners hold.
    pub fn list_listening(&self, common: &Common) -> RoaringBitmap {
        (&self.listening & common.members.active()) - &self.staged
    }

    pub fn get_hold(&self, common: &Common) -> Option<Hold> {
        if !(self.list_listening(common).is_empty()) {
            return Some(Hold::Listeners);
        }
        let node_count = self.staged.intersection_len(common.members.active());
        (node_count > 0).then_some(Hold::Stage { node_count })
    }
}
