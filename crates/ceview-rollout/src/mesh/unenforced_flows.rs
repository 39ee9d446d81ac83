//! Says which ends of one flow may pass it although the policy denies it.

use ceview_model::{LegacyState, NodeId};

use crate::Mesh;
use crate::rule_change::iter_unsynced_nodes;

impl Mesh {
    /// Returns the state of each of `ends` on the old mesh, if the two can use that with each other.
    pub fn get_shared_legacy_states(&self, ends: [NodeId; 2]) -> Option<[LegacyState; 2]> {
        let states =
            ends.map(|end| &self.common.members[end]).map(|node| match self.lacks_agent(node) {
                true => LegacyState::Unenrolled,
                false => node.record.legacy,
            });
        states[0].accepts_legacy_packets(states[1]).then_some(states)
    }

    /// Returns for the source `ends[0]` and the destination `ends[1]` whether that end may pass `protocol`
    /// and `port`, which the policy denies them. The flow is blocked once one of them may not.
    pub fn list_unenforcing_ends(&self, ends: [NodeId; 2], protocol: u8, port: u16) -> [bool; 2] {
        let removals = self.list_unenforced_removals(ends, protocol, port);
        if removals.iter().any(|(_, flow)| !flow.is_suspected)
            || !self.list_withdrawn_grants(ends, protocol, port).is_empty()
        {
            return [true; 2];
        }
        // In a staged change the source has both versions, and only the destination filters.
        let [source, destination] = ends.map(|end| &self.common.members[end]);
        let is_staged = self.has_stages() && self.allows_flow(source, destination, protocol, port);
        let lacks_step = destination.is_active()
            && destination.is_leased(self.now())
            && self.count_backlog(ends[1]) > 0;
        let is_on_old_mesh = self.get_shared_legacy_states(ends).is_some();
        let is_filtering = self.build_filter_test();
        [0, 1].map(|index| {
            is_staged && (index == 0 || lacks_step)
                || iter_unsynced_nodes(&self.common).any(|it| it == ends[index])
                || is_on_old_mesh && !is_filtering([source, destination][index])
        })
    }
}
