//! Which nodes have the record of an unenrolled machine, in order to filter their traffic with it.
//!
//! Such a pair is no peering, because the machine has no key, no lease and no acknowledgement.
//! Only the holder can close a flow of it (R8).

use std::ops::RangeInclusive;

use ceview_model::{Keys, LegacyState, NodeId, NodeRecord, Operation, Peer, WireguardKey};
use imbl::OrdSet;
use serde::{Deserialize, Serialize};

use crate::generations::Draft;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LegacyPeers {
    /// Each machine with each node that holds its record.
    by_machine: OrdSet<(NodeId, NodeId)>,
    by_holder: OrdSet<(NodeId, NodeId)>,
    /// The nodes that have enrolled or were revoked, and still have pairs.
    changed: OrdSet<NodeId>,
    /// An adoption is open, so an enrolled machine can also leave a pair to the filter of its peer.
    #[serde(with = "ceview_model::encoding::added")]
    pub has_filters: bool,
}

fn get_range(first: NodeId) -> RangeInclusive<(NodeId, NodeId)> {
    (first, NodeId(0))..=(first, NodeId(u32::MAX))
}

impl LegacyPeers {
    /// Returns the machine with `record` as its holders see it.
    pub fn build_peer(record: &NodeRecord) -> Peer {
        let (keys, legacy) = (Keys::Single(WireguardKey([0; 32])), LegacyState::Unenrolled);
        let record = NodeRecord { keys, legacy, is_cut_off: false, ..record.clone() };
        Peer { record, endpoints: <_>::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.by_machine.is_empty()
    }

    /// Returns whether the pair is new.
    pub fn insert(&mut self, machine: NodeId, holder: NodeId) -> bool {
        self.by_holder.insert((holder, machine));
        self.by_machine.insert((machine, holder)).is_none()
    }

    pub fn remove(&mut self, machine: NodeId, holder: NodeId) {
        if self.by_machine.contains(&(machine, holder)) {
            self.by_machine.remove(&(machine, holder));
            self.by_holder.remove(&(holder, machine));
        }
    }

    pub fn iter_machines(&self, holder: NodeId) -> impl Iterator<Item = NodeId> {
        self.by_holder.range(get_range(holder)).map(|pair| pair.1)
    }

    pub fn iter_holders(&self, machine: NodeId) -> impl Iterator<Item = NodeId> {
        self.by_machine.range(get_range(machine)).map(|pair| pair.1)
    }

    /// Follows the enrollment or the revocation of `node_id`.
    pub fn mark_changed(&mut self, node_id: NodeId) {
        if self.iter_holders(node_id).chain(self.iter_machines(node_id)).next().is_some() {
            self.changed.insert(node_id);
        }
    }

    pub fn has_changed_pairs(&self) -> bool {
        !self.changed.is_empty()
    }

    /// Removes one pair that a change has outdated, and returns its machine and its holder.
    pub fn take_changed_pair(
        &mut self,
        is_member: impl Fn(NodeId) -> bool,
    ) -> Option<(NodeId, NodeId)> {
        while let Some(&node_id) = self.changed.get_min() {
            let as_machine = self.iter_holders(node_id).next().map(|holder| (node_id, holder));
            let as_holder = self.iter_machines(node_id).next().filter(|_| !is_member(node_id));
            if let Some((machine, holder)) = as_machine.or(as_holder.map(|it| (it, node_id))) {
                self.remove(machine, holder);
                return Some((machine, holder));
            }
            self.changed.remove(&node_id);
        }
        None
    }

    /// Sends each new identity in `draft` to its holders, so that tags and rules change together (R7).
    pub fn forward_identities(&self, draft: &mut Draft) {
        if self.is_empty() {
            return;
        }
        let mut deliveries = Vec::new();
        for operation in draft.iter_record_edits() {
            if let &Operation::SetIdentity(machine, _) = operation {
                deliveries.extend(self.iter_holders(machine).map(|it| (it, operation.clone())));
            }
        }
        deliveries.into_iter().for_each(|(holder, operation)| draft.send(holder, operation));
    }
}
