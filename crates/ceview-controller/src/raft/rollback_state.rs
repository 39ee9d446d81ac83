//! The evidence that `rollback` collects in one process, and its verdict.

use std::collections::BTreeMap;

use ceview_model::MembershipStamp;
use parking_lot::Mutex;
use tokio::sync::SetOnce;

use super::log_history::LogHistory;
use super::membership_report::MembershipReport;
use super::membership_reporter::MembershipReporter;
use super::types::LogId;

/// Why a controller stops Raft.
pub enum RollbackVerdict {
    /// Its log is intact, but its recovery may have relied only on old disks.
    RepeatRecovery,
    DiscardState {
        /// A committed membership that its log lacks.
        missing: MembershipStamp,
        /// Otherwise its log is older than the peer's history, and cannot be verified.
        is_certain: bool,
    },
}

/// What this process has learned about the age of its disk.
pub struct RollbackState {
    pub reporter: MembershipReporter,
    /// The first report of each process that had one or two voters, by its `clock_id`.
    pub first_reports: Mutex<BTreeMap<u64, MembershipReport>>,
    /// A committed membership that the log lacked during the recovery.
    pub required_membership: SetOnce<MembershipStamp>,
    /// The report on whose membership the recovery relied, and its first `min_log`.
    pub recovery: SetOnce<(MembershipReport, Option<LogId>)>,
    /// The last authentic stamp from a client that the log lacked.
    pub client_stamp: Mutex<Option<MembershipStamp>>,
    pub verdict: SetOnce<RollbackVerdict>,
}

impl RollbackState {
    pub fn new(reporter: MembershipReporter) -> Self {
        Self {
            reporter,
            first_reports: Mutex::default(),
            required_membership: SetOnce::new(),
            recovery: SetOnce::new(),
            client_stamp: Mutex::default(),
            verdict: SetOnce::new(),
        }
    }

    /// Returns `false` if the membership of `report` is known to be outdated.
    pub fn try_end_recovery(&self, report: MembershipReport, min_log: Option<LogId>) -> bool {
        if !self.required_membership.get().is_some_and(|stamp| report.lacks_membership(stamp)) {
            self.recovery.set((report, min_log)).ok();
        }
        self.recovery.initialized()
    }

    /// Returns whether this controller may have forgotten a vote or an acknowledgement under
    /// `missing`. It has not if the `committed` history grew beyond the recovery's membership while
    /// this process ran: after a command that it received, or by a leader that it saw without that.
    pub fn is_recovery_outdated(&self, missing: &MembershipStamp, committed: &LogHistory) -> bool {
        let Some((report, min_log)) = self.recovery.get() else { return false };
        let has_new_command =
            self.reporter.build_report().last_command.map(|it| it.last_log) > *min_log;
        let is_growth_observed = committed
            .find_proposer(|stamp| report.lacks_membership(stamp))
            .and_then(|clock_id| self.first_reports.lock().get(&clock_id)?.upper_bound)
            .is_some_and(|bound| !report.lacks_membership(&bound));
        report.lacks_membership(missing) && !has_new_command && !is_growth_observed
    }
}

#[cfg(test)]
mod tests {
    use super::super::log_history::SegmentKind;
    use super::super::snapshot::SnapshotFile;
    use super::super::state_machine::StateMachine;
    use super::super::storage_tests::{build_empty_cluster, build_log_id, create_log_store};
    use super::*;

    #[test]
    fn a_recovery_without_a_later_command_holds_only_if_it_saw_the_leader_before_the_growth() {
        let build_stamp = |settled_count| MembershipStamp {
            cluster_id: Some(7),
            settled_count,
            max_controller_id: 3,
            newest_member: None,
            mac: None,
        };
        let build_report = |count| MembershipReport {
            upper_bound: Some(build_stamp(count)),
            ..Default::default()
        };
        let mut committed = LogHistory::default();
        committed.record_entry(build_log_id(2, 10), SegmentKind::Commands { clock_id: 5 });
        committed.record_entry(build_log_id(2, 11), SegmentKind::Membership(build_stamp(3)));
        for (clock_id, settled_count, expected) in [(5, 2, false), (5, 3, true), (6, 2, true)] {
            let directory = tempfile::tempdir().unwrap();
            let file = SnapshotFile::new(directory.path().join("snapshot"), None);
            let state = RollbackState::new(MembershipReporter {
                machine: StateMachine::new(Default::default(), build_empty_cluster(), file),
                log: create_log_store(&directory.path().join("log")),
                clock_id: 1,
            });
            state.required_membership.set(build_stamp(2)).unwrap();
            assert!(!state.try_end_recovery(build_report(1), None));
            assert!(state.try_end_recovery(build_report(2), Some(build_log_id(2, 8))));
            state.first_reports.lock().insert(clock_id, build_report(settled_count));
            let actual = state.is_recovery_outdated(&build_stamp(3), &committed);
            assert_eq!(actual, expected, "clock_id={clock_id}, settled_count={settled_count}");
        }
    }
}
