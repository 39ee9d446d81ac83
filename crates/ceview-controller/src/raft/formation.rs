//! Keeps a disk image of a cluster of one or two voters from forking the cluster after it has grown
//! (R20). No I/O.
//!
//! Such a disk names no voter that would contradict it, and a reboot looks like a start from an
//! image. So no disk may both resume by itself after a reboot, and belong to a cluster that grows:
//!
//! - While a cluster is *forming*, each disk is bound to its boot and mount. Elsewhere it needs the
//!   evidence of [`decide_restart`].
//! - A cluster that keeps one or two voters for its `formation_period` is *settled*, and its disks
//!   are unbound. A settled sole voter then refuses to grow ([`may_add_voter`]).

#[cfg(test)]
mod model_tests;

use std::collections::{BTreeMap, BTreeSet};

use super::types::ControllerId;

/// With more voters, old disks on all of them would be half of a cluster of up to six.
pub const MAX_SMALL_VOTER_COUNT: usize = 2;

/// What the files of a data directory show about their own age.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum DiskStatus {
    /// The disk is unbound, or is still in the boot and mount to which it is bound.
    Trusted,
    /// The disk is bound to another boot or mount, so it may be an image.
    Remounted,
    /// The files are copies.
    Copied,
    /// The disk lacks writes that the machine's memory has a record of.
    RolledBack,
    /// An earlier process has learned that the cluster has a later membership.
    Outdated,
}

/// The controllers of a membership that vote, or are going to.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct VoterSet {
    pub voters: BTreeSet<ControllerId>,
    /// The learners that the leader promotes once they have caught up.
    pub pending: BTreeSet<ControllerId>,
}

impl VoterSet {
    /// Returns whether the disks may become unbound if this membership lasts.
    pub fn may_settle(&self) -> bool {
        self.voters.len() <= MAX_SMALL_VOTER_COUNT && self.pending.is_empty()
    }

    /// Returns whether only the pending voters keep the disks bound.
    pub fn is_held_by_learners(&self) -> bool {
        self.voters.len() <= MAX_SMALL_VOTER_COUNT && !self.pending.is_empty()
    }
}

/// What a voter whose disk names one or two voters has learned since its restart.
#[derive(Clone, Debug)]
pub struct RestartEvidence {
    pub id: ControllerId,
    pub disk: DiskStatus,
    /// From the newest membership of its own log and of any answer.
    pub newest: VoterSet,
    /// A peer has committed a membership that the disk lacks.
    pub is_behind: bool,
    /// For each peer that has answered, whether it is a voter that trusts its disk or runs Raft.
    pub answers: BTreeMap<ControllerId, bool>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RestartDecision {
    /// The rule of [`super::recovery`] suffices.
    Recover,
    /// No other voter has a trusted disk, so all of them may be images.
    AwaitLaterController,
    /// The promotion of this learner may have committed on it and on the disk's successor alone.
    AwaitPendingVoter(ControllerId),
}

pub fn decide_restart(evidence: &RestartEvidence) -> RestartDecision {
    let RestartEvidence { id, disk, newest, is_behind, answers } = evidence;
    if newest.voters.len() > MAX_SMALL_VOTER_COUNT || (*disk == DiskStatus::Trusted && !is_behind) {
        return RestartDecision::Recover;
    }
    let is_trusted = |voter| voter != id && answers.get(voter) == Some(&true);
    let is_confirmed = match disk {
        DiskStatus::Trusted => true,
        DiskStatus::Remounted | DiskStatus::Copied | DiskStatus::RolledBack => {
            newest.voters.iter().any(is_trusted)
        }
        DiskStatus::Outdated => *is_behind,
    };
    match newest.pending.iter().find(|&learner| learner != id && !answers.contains_key(learner)) {
        _ if !is_confirmed => RestartDecision::AwaitLaterController,
        Some(&learner) => RestartDecision::AwaitPendingVoter(learner),
        None => RestartDecision::Recover,
    }
}

/// Returns whether the leader of `voter_count` voters may add another without the operator's
/// consent. An image of a settled sole voter would resume by itself. Of two voters, one is no
/// majority.
pub fn may_add_voter(voter_count: usize, is_disk_bound: bool) -> bool {
    voter_count > 1 || is_disk_bound
}
