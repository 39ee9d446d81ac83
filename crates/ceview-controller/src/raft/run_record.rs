//! The rule by which a restarted controller proves that its disk is current, and so needs only a
//! majority (R20). No I/O.
//!
//! A process leaves a [`RunRecord`] of its *final* promises: on its disk after a clean stop, and
//! continuously in the machine's memory. No old disk has an unfinished process's record. But it can
//! have that of an earlier process, so the record's *sponsors* must confirm that no later one has
//! run. Each way into Raft shows itself to one of them:
//!
//! - probes of every voter reach them all;
//! - a fence commits on at least one, because the other voters are no majority;
//! - this rule needs the same sponsors again.
//!
//! `tests/recovery_model` checks this together with [`super::recovery`].

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::recovery::Probe;
use super::types::ControllerId;

/// The `clock_id` of a process.
pub type ProcessId = u64;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunRecord<V, L> {
    pub process_id: ProcessId,
    /// The highest vote and log that the process has stored.
    pub vote: V,
    pub last_log: L,
    /// Voters that form a majority with this controller, each with a process that has accepted a
    /// connection from `process_id`.
    pub sponsors: BTreeMap<ControllerId, ProcessId>,
}

/// What a process knows about the runs of the controller that probes it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunHistory<L> {
    /// The last two processes of that controller that have connected, in order.
    pub process_ids: Vec<ProcessId>,
    /// No fence in its log or its snapshot is after this.
    pub last_fence: L,
}

/// The answer of controller `id` to a probe.
pub struct SponsorAnswer<'a, L> {
    pub id: ControllerId,
    pub process_id: ProcessId,
    pub membership_log: L,
    pub history: &'a RunHistory<L>,
}

impl<V: PartialOrd, L: Ord> RunRecord<V, L> {
    /// Returns whether a disk with `vote` and `last_log` has every promise of the record.
    pub fn is_reached_by(&self, vote: &V, last_log: &L) -> bool {
        *vote >= self.vote && *last_log >= self.last_log
    }

    /// Returns whether `disk` has reached the record, and the sponsors suffice for its voters.
    pub fn is_held_by(&self, id: ControllerId, disk: &Probe<V, L>) -> bool {
        let is_other_voter =
            |sponsor: &ControllerId| *sponsor != id && disk.voters.contains(sponsor);
        self.is_reached_by(&disk.vote, &disk.last_log)
            && disk.voters.contains(&id)
            && self.sponsors.keys().all(is_other_voter)
            && self.sponsors.len() >= disk.voters.len() / 2
    }

    /// Returns whether `answer` is from a sponsor that has seen no run between the record's and
    /// `own_process_id`. Under a later membership than that of `disk`, a run could have avoided it.
    pub fn is_confirmed_by(
        &self,
        own_process_id: ProcessId,
        disk: &Probe<V, L>,
        answer: &SponsorAnswer<L>,
    ) -> bool {
        self.sponsors.get(&answer.id) == Some(&answer.process_id)
            && answer.history.process_ids == [self.process_id, own_process_id]
            && answer.history.last_fence <= self.last_log
            && answer.membership_log == disk.membership_log
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The recovery model covers the other conditions, but has a fixed membership.
    #[test]
    fn a_record_counts_only_under_the_membership_of_the_disk() {
        let [own, sponsor] = [1, 2].map(ControllerId);
        let record =
            RunRecord { process_id: 10, vote: 3, last_log: 8, sponsors: [(sponsor, 20)].into() };
        let build_disk = |voters: &[u64]| Probe {
            vote: 3,
            last_log: 8,
            membership_log: 5,
            voters: voters.iter().copied().map(ControllerId).collect(),
        };
        assert!(record.is_held_by(own, &build_disk(&[1, 2, 3])));
        for voters in [&[1, 3, 4][..], &[2, 3, 4], &[1, 2, 3, 4]] {
            assert!(!record.is_held_by(own, &build_disk(voters)), "voters={voters:?}");
        }
        let history = &RunHistory { process_ids: vec![10, 11], last_fence: 2 };
        let results = [4, 5, 9].map(|membership_log| {
            let answer = SponsorAnswer { id: sponsor, process_id: 20, membership_log, history };
            record.is_confirmed_by(11, &build_disk(&[1, 2, 3]), &answer)
        });
        assert_eq!(results, [false, true, false]);
    }
}
