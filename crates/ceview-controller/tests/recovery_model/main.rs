//! An exhaustive check of the restart rule (R20), and of the need for each of its parts.
//!
//! `cargo test -p ceview-controller --test recovery_model -- --include-ignored --nocapture` adds
//! the large bounds, and prints the state counts and counterexamples.

mod model;

use std::collections::HashSet;
use std::hash::BuildHasher;

use foldhash::quality::FixedState;
use model::{Limits, State, Step, Weakening};

struct Search {
    limits: Limits,
    /// 128-bit fingerprints of the normalized states.
    visited: HashSet<(u64, u64), FixedState>,
    trace: Vec<Step>,
    has_failed_over_with_old_disk: bool,
}

impl Search {
    /// Returns the first violation that is reachable from `state`. `trace` then leads to it.
    fn visit<const N: usize>(&mut self, state: &State<N>) -> Option<&'static str> {
        let normalized = state.normalize();
        let hash = |seed| FixedState::with_seed(seed).hash_one((seed, &normalized));
        if state.violation.is_some() || !self.visited.insert((hash(1), hash(2))) {
            return state.violation;
        }
        self.has_failed_over_with_old_disk |= state.has_failed_over_with_old_disk();
        for (step, successor) in state.list_successors(&self.limits) {
            self.trace.push(step);
            if let Some(violation) = self.visit(&successor) {
                return Some(violation);
            }
            self.trace.pop();
        }
        None
    }
}

fn find_violation<const N: usize>(limits: Limits) -> Option<&'static str> {
    let mut search = Search {
        limits,
        visited: HashSet::default(),
        trace: Vec::new(),
        has_failed_over_with_old_disk: false,
    };
    let violation = search.visit(&State::<N>::new());
    println!(
        "voter_count={N} {limits:?}: state_count={} violation={violation:?}",
        search.visited.len()
    );
    search.trace.iter().for_each(|step| println!("    {step:?}"));
    assert!(violation.is_some() || search.has_failed_over_with_old_disk, "the search is vacuous");
    violation
}

const fn build_limits(
    election_count: u8,
    extra_entry_count: u8,
    restart_count: u8,
    old_disk_count: usize,
) -> Limits {
    Limits {
        election_count,
        extra_entry_count,
        restart_count,
        old_disk_count,
        record_count: 0,
        weakening: None,
    }
}

/// One old disk, and one run that leaves a record.
const fn build_record_limits(
    election_count: u8,
    extra_entry_count: u8,
    restart_count: u8,
) -> Limits {
    Limits { record_count: 1, ..build_limits(election_count, extra_entry_count, restart_count, 1) }
}

#[test]
fn a_run_record_lets_a_majority_commit_after_a_restart() {
    let limits = build_record_limits(2, 0, 1);
    assert!(State::<3>::can_commit_after_restart(&limits));
    assert!(State::<5>::can_commit_after_restart(&limits));
}

#[test]
fn three_voters_are_safe_with_a_run_record() {
    assert_eq!(find_violation::<3>(build_record_limits(2, 0, 2)), None);
}

#[test]
#[ignore = "needs minutes and gigabytes"]
fn three_voters_are_safe_with_a_run_record_and_a_second_one() {
    let limits = Limits { record_count: 2, ..build_record_limits(2, 0, 2) };
    assert_eq!(find_violation::<3>(limits), None);
}

#[test]
#[ignore = "needs minutes and gigabytes"]
fn three_voters_are_safe_with_a_run_record_and_a_restarted_sponsor() {
    assert_eq!(find_violation::<3>(build_record_limits(2, 0, 3)), None);
}

#[test]
#[ignore = "needs minutes and gigabytes"]
fn three_voters_are_safe_with_a_run_record_and_a_fence() {
    assert_eq!(find_violation::<3>(build_record_limits(2, 2, 2)), None);
}

#[test]
#[ignore = "needs minutes and gigabytes"]
fn five_voters_are_safe_with_a_run_record() {
    assert_eq!(find_violation::<5>(build_record_limits(2, 0, 2)), None);
}

#[test]
fn each_weakened_check_of_a_disk_or_a_sponsor_is_unsafe() {
    use Weakening::*;
    for weakening in [IgnoreRecordedPromises, IgnoreLaterRun, AnySponsors] {
        let limits = Limits { weakening: Some(weakening), ..build_record_limits(2, 0, 2) };
        assert!(find_violation::<3>(limits).is_some(), "weakening={weakening:?}");
    }
}

#[test]
#[ignore = "needs minutes and gigabytes"]
fn a_run_record_is_unsafe_after_a_fence_or_a_restart_of_its_sponsor() {
    for (weakening, limits) in [
        (Weakening::IgnoreLaterFence, build_record_limits(2, 2, 2)),
        (Weakening::TrustRestartedSponsor, build_record_limits(2, 0, 3)),
    ] {
        let limits = Limits { weakening: Some(weakening), ..limits };
        assert!(find_violation::<3>(limits).is_some(), "weakening={weakening:?}");
    }
}

#[test]
fn three_voters_are_safe_through_a_whole_cluster_restart_with_one_old_disk() {
    assert_eq!(find_violation::<3>(build_limits(2, 0, 3, 1)), None);
}

#[test]
fn three_voters_are_safe_with_a_fence_and_two_restarts() {
    assert_eq!(find_violation::<3>(build_limits(2, 1, 2, 1)), None);
}

#[test]
fn five_voters_are_safe_with_one_old_disk() {
    assert_eq!(find_violation::<5>(build_limits(2, 0, 1, 1)), None);
}

#[test]
#[ignore = "needs minutes and gigabytes"]
fn three_voters_are_safe_through_three_elections() {
    assert_eq!(find_violation::<3>(build_limits(3, 1, 2, 1)), None);
}

#[test]
#[ignore = "needs minutes and gigabytes"]
fn five_voters_are_safe_with_a_fence() {
    assert_eq!(find_violation::<5>(build_limits(2, 1, 1, 1)), None);
}

#[test]
#[ignore = "needs minutes and gigabytes"]
fn five_voters_are_safe_with_two_old_disks() {
    assert_eq!(find_violation::<5>(build_limits(2, 0, 2, 2)), None);
}

#[test]
fn each_weakened_rule_is_unsafe_with_three_voters() {
    use Weakening::*;
    for weakening in [
        NoRecovery,
        NoVoteAdoption,
        NoMinLog,
        CampaignBelowMinLog,
        ProbeDurableLog,
        UncommittedFence,
        StaleFence,
    ] {
        let limits = Limits { weakening: Some(weakening), ..build_limits(2, 1, 2, 1) };
        assert!(find_violation::<3>(limits).is_some(), "weakening={weakening:?}");
    }
}

#[test]
fn probing_only_a_majority_is_unsafe_with_five_voters() {
    let limits = Limits { weakening: Some(Weakening::ProbeMajority), ..build_limits(2, 0, 1, 1) };
    assert!(find_violation::<5>(limits).is_some());
}

#[test]
#[ignore = "needs minutes and gigabytes"]
fn probing_only_once_is_unsafe_with_two_old_disks() {
    let limits = Limits { weakening: Some(Weakening::SingleRound), ..build_limits(2, 0, 2, 2) };
    assert!(find_violation::<5>(limits).is_some());
}

#[test]
fn old_disks_on_a_majority_are_unsafe() {
    assert!(find_violation::<3>(build_limits(2, 0, 2, 2)).is_some());
}
