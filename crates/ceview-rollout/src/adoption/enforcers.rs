//! Which ends of a pair can close its flows, if a machine can use the old mesh without a filter (R8, R35).

use ceview_model::{LegacyState, NodeId};

use crate::common::Common;

impl Common {
    /// Returns whether the enrolled `node_id` observes, or has no lease. Its agent may then have been
    /// removed, which returns the machine to the old mesh.
    pub fn is_unfiltered_machine(&self, node_id: NodeId) -> bool {
        self.legacy_peers.has_filters
            && self.members.get(node_id).is_some_and(|node| match node.record.legacy {
                LegacyState::Observing => true,
                state => state.is_on_old_mesh() && !self.members.may_hold_lease(node, self.now()),
            })
    }

    /// Returns the end of the enrolled `pair` that filters the old mesh, if the other one does not.
    pub fn find_filtering_end(&self, pair: [NodeId; 2]) -> Option<NodeId> {
        let end = match pair.map(|end| self.is_unfiltered_machine(end)) {
            [false, true] => pair[0],
            [true, false] => pair[1],
            _ => return None,
        };
        self.members.get(end)?.record.legacy.is_on_old_mesh().then_some(end)
    }

    /// Returns the only end of `pair` whose acknowledgement closes a flow, unless that of either does.
    pub fn find_sole_enforcer(&self, pair: [NodeId; 2]) -> Option<NodeId> {
        let unenrolled = pair.iter().position(|&end| self.is_unenrolled(end));
        unenrolled.map(|index| pair[1 - index]).or_else(|| self.find_filtering_end(pair))
    }

    /// Iterates over the ends of `pair` whose acknowledgement closes a flow.
    pub fn iter_enforcers(&self, pair: [NodeId; 2]) -> impl Iterator<Item = NodeId> {
        let sole = self.find_sole_enforcer(pair);
        let is_enforcer =
            move |&end: &NodeId| sole.is_none_or(|it| it == end && !self.is_unenrolled(end));
        pair.into_iter().filter(is_enforcer)
    }

    /// Iterates over the machines whose flows with `holder` only that node can close.
    pub fn iter_unfiltered_peers(&self, holder: NodeId) -> impl Iterator<Item = NodeId> {
        // An observing node enforces no rules, so its acknowledgement would close nothing.
        let is_filtering = self.members[holder].record.legacy != LegacyState::Observing;
        let unenrolled = (self.legacy_peers.iter_machines(holder))
            .filter(move |&machine| is_filtering && self.is_unenrolled(machine));
        let peers = self.peerings.get(holder).keys().take_while(|_| self.legacy_peers.has_filters);
        let is_unfiltered =
            move |&peer: &NodeId| self.find_filtering_end([holder, peer]) == Some(holder);
        unenrolled.chain(peers.copied().filter(is_unfiltered))
    }
}
