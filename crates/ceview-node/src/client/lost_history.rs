//! What a node keeps and drops of a history that a restore has lost (R21).

use ceview_model::{LegacyState, NodeView};

use super::ControlClient;

impl ControlClient {
    /// Precedes the first `snapshot` of a later recovery epoch. The header is written with it.
    pub(super) fn leave_lost_history(&mut self, snapshot: &NodeView) {
        // The restored cluster can lack a range that no operator has released.
        self.lost_ranges = self.ranges.iter().copied().collect();
        // A cluster before state version 6 sends none, and can give their addresses to nodes.
        if !self.are_exclusions_current {
            self.exclusions = None;
        }
        let is_retired = |view: &NodeView| view.local.legacy == LegacyState::Retired;
        self.is_retirement_lost = self.view().is_some_and(is_retired) && !is_retired(snapshot);
    }

    /// Returns whether the node has retired the old mesh, and the controllers do not know that. It then
    /// reports no interface of the old mesh, so that its peers use their tunnels to it too (R35).
    pub fn is_retirement_lost(&self) -> bool {
        self.is_retirement_lost
    }

    /// The old mesh may be deleted, so no record of a restored cluster returns the node to it.
    pub(super) fn keep_retirement(&mut self) {
        if let Some(state) = self.state.as_mut().filter(|_| self.is_retirement_lost) {
            state.view.local.legacy = LegacyState::Retired;
        }
    }
}
