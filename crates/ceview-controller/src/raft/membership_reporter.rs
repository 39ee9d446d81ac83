//! Builds the [`MembershipReport`] of this controller, and compares it with those of its peers.

use anyhow::{Result, ensure};

use super::formation::MAX_SMALL_VOTER_COUNT;
use super::log_store::LogStore;
use super::membership_report::MembershipReport;
use super::state_machine::StateMachine;

#[derive(Clone)]
pub struct MembershipReporter {
    pub machine: StateMachine,
    pub log: LogStore,
    pub clock_id: u64,
}

impl MembershipReporter {
    pub fn build_report(&self) -> MembershipReport {
        let cluster = self.machine.read_cluster();
        let pending = self.log.list_memberships_after(cluster.last_applied);
        let last = pending.last().unwrap_or(&cluster.membership);
        let ids = pending.iter().flat_map(|membership| membership.nodes().map(|(&id, _)| id));
        let stamp = cluster.build_stamp(last, ids.fold(cluster.max_controller_id, Ord::max));
        MembershipReport {
            committed: cluster.get_membership_stamp(),
            upper_bound: (last.voter_ids().count() <= MAX_SMALL_VOTER_COUNT).then_some(stamp),
            clock_id: self.clock_id,
            last_command: cluster.history.get_last_command(),
        }
    }

    /// Returns whether `peer` may have joined another history under the ID of a member of this one.
    /// A controller that lacks the membership of `peer` needs its address, so it returns `false`.
    pub fn may_share_member_id(&self, peer: &MembershipReport) -> bool {
        !self.build_report().lacks_membership(&peer.committed)
            && self.machine.read_cluster().contradicts_stamp(&peer.committed)
    }

    /// Fails if `peer` has applied a command where this controller has applied another entry, and
    /// the memberships do not show which of the two must discard its state.
    pub fn check_history(&self, peer: &MembershipReport) -> Result<()> {
        let own = self.build_report();
        let is_contained = (peer.last_command)
            .and_then(|command| self.machine.read_cluster().history.contains_segment(&command));
        ensure!(
            is_contained != Some(false)
                || own.lacks_membership(&peer.committed) != peer.lacks_membership(&own.committed),
            "the two controllers have saved different histories, because one side continued from \
             an old disk; stop that side, and join its machines with empty data directories"
        );
        Ok(())
    }
}
