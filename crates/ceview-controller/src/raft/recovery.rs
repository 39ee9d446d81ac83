//! The rule by which a restarted controller rejoins, although its disk may be old (R20). No I/O.
//!
//! An old disk has forgotten votes that it granted and entries that it acknowledged. So the
//! controller answers only probes until it has found upper bounds on both, in one of three ways:
//!
//! - every other voter reports its vote and log, and then does so again ([`Recovery::decide`]);
//! - a leader commits a new entry, the fence, without it ([`Recovery::decide_from_fence`]);
//! - a [`super::run_record`] proves that the disk is current ([`Recovery::decide_from_current_disk`]).
//!
//! It then runs Raft under the resulting [`Constraints`]. `tests/recovery_model` checks this rule
//! exhaustively. The types are generic so that the model can use small ones: `V` is a vote and `L`
//! a log ID, each in Raft's order.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::types::ControllerId;

/// What a controller holds, in memory or on disk, when it answers a probe.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Probe<V, L> {
    pub vote: V,
    pub last_log: L,
    /// The log ID of its last membership, committed or not.
    pub membership_log: L,
    /// The voters of that membership, both halves of a joint one included.
    pub voters: BTreeSet<ControllerId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Constraints<V, L> {
    /// Stored before the first Raft message is answered.
    pub vote: V,
    /// See [`supports_candidate`].
    pub min_log: L,
    /// A controller that held `min_log`.
    pub holder: ControllerId,
}

/// Returns whether a controller under `min_log` may vote for a candidate, itself included, whose
/// log ends at `candidate_log`. The constraint ends once the controller could support itself.
pub fn supports_candidate<L: Ord>(min_log: &L, candidate_log: &L) -> bool {
    candidate_log >= min_log
}

/// How many controllers had answered when a probe was sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ProbeTicket(usize);

#[derive(Clone, Copy, Debug)]
struct Answers {
    /// The lowest ticket of a probe that was sent after this controller's first answer.
    after_first: ProbeTicket,
    /// The highest ticket that it has answered.
    latest: ProbeTicket,
}

/// What a controller has learned from the probes that it sent since its restart.
#[derive(Clone, Debug)]
pub struct Recovery<V, L> {
    id: ControllerId,
    own_bounds: Constraints<V, L>,
    /// The maximum over the own state and every answer.
    bounds: Constraints<V, L>,
    /// The log ID and the voters of the newest membership seen.
    membership: (L, BTreeSet<ControllerId>),
    answers: BTreeMap<ControllerId, Answers>,
}

impl<V: PartialOrd + Copy, L: Ord + Copy> Recovery<V, L> {
    pub fn new(id: ControllerId, own_state: Probe<V, L>) -> Self {
        let bounds = Constraints { vote: own_state.vote, min_log: own_state.last_log, holder: id };
        let membership = (own_state.membership_log, own_state.voters);
        Self { id, own_bounds: bounds, bounds, membership, answers: BTreeMap::new() }
    }

    /// Call this before sending a probe.
    pub fn get_ticket(&self) -> ProbeTicket {
        ProbeTicket(self.answers.len())
    }

    pub fn record_probe(&mut self, from: ControllerId, ticket: ProbeTicket, probe: Probe<V, L>) {
        let first = Answers { after_first: ProbeTicket(self.answers.len() + 1), latest: ticket };
        let answers = self.answers.entry(from).or_insert(first);
        answers.latest = answers.latest.max(ticket);
        // Every commit is on a voter. Any other controller cannot campaign, so no candidate might
        // ever reach the end of its log.
        let min_log =
            if probe.voters.contains(&from) { probe.last_log } else { self.bounds.min_log };
        self.bounds = merge(self.bounds, Constraints { vote: probe.vote, min_log, holder: from });
        if probe.membership_log > self.membership.0 {
            self.membership = (probe.membership_log, probe.voters);
        }
    }

    /// Returns the other voters that have not answered. Once all have, returns those that have
    /// not answered a probe sent since.
    ///
    /// One round is not enough. A leader that counted a forgotten acknowledgement can commit on a
    /// voter that has already answered, and lose its own disk before it answers. Whatever such a
    /// leader or candidate did is over by the end of the first round, so the second one sees it.
    pub fn find_awaited_voters(&self) -> BTreeSet<ControllerId> {
        let others = self.membership.1.iter().filter(|&&id| id != self.id);
        let (answered, silent): (BTreeSet<_>, _) =
            others.partition(|id| self.answers.contains_key(id));
        if !silent.is_empty() {
            return silent;
        }
        let second_round = answered.iter().map(|id| self.answers[id].after_first).max();
        answered.into_iter().filter(|id| Some(self.answers[id].latest) < second_round).collect()
    }

    /// Returns `None` while a voter is awaited. A majority is not enough: the only other holder
    /// of a forgotten vote can be any one voter.
    pub fn decide(&self) -> Option<Constraints<V, L>> {
        self.find_awaited_voters().is_empty().then_some(self.bounds)
    }

    pub fn decide_from_current_disk(&self) -> Constraints<V, L> {
        self.own_bounds
    }

    /// `fence` is an entry that `leader`, with `leader_vote`, proposed on this controller's
    /// request, and committed while this controller answered nothing but probes.
    pub fn decide_from_fence(
        &self,
        leader: ControllerId,
        leader_vote: V,
        fence: L,
    ) -> Constraints<V, L> {
        merge(self.own_bounds, Constraints { vote: leader_vote, min_log: fence, holder: leader })
    }
}

fn merge<V: PartialOrd + Copy, L: Ord>(
    left: Constraints<V, L>,
    right: Constraints<V, L>,
) -> Constraints<V, L> {
    let vote = if right.vote > left.vote { right.vote } else { left.vote };
    Constraints { vote, ..if right.min_log > left.min_log { right } else { left } }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_probe(vote: u8, last_log: u8, membership_log: u8, voters: &[u64]) -> Probe<u8, u8> {
        Probe {
            vote,
            last_log,
            membership_log,
            voters: voters.iter().copied().map(ControllerId).collect(),
        }
    }

    fn answer_now(recovery: &mut Recovery<u8, u8>, from: u64, probe: Probe<u8, u8>) {
        recovery.record_probe(ControllerId(from), recovery.get_ticket(), probe);
    }

    #[test]
    fn a_newer_membership_in_any_answer_replaces_the_awaited_voters() {
        let mut recovery = Recovery::new(ControllerId(1), build_probe(1, 5, 2, &[1, 2, 3]));
        assert_eq!(recovery.find_awaited_voters(), [2, 3].map(ControllerId).into());
        answer_now(&mut recovery, 2, build_probe(2, 9, 8, &[1, 2, 4, 5]));
        answer_now(&mut recovery, 4, build_probe(7, 6, 2, &[1, 2, 3]));
        assert_eq!(recovery.find_awaited_voters(), [ControllerId(5)].into());
    }

    #[test]
    fn the_log_of_a_learner_or_of_a_removed_leader_is_no_bound() {
        let mut recovery = Recovery::new(ControllerId(1), build_probe(1, 5, 2, &[1, 2]));
        answer_now(&mut recovery, 3, build_probe(4, 9, 2, &[1, 2]));
        (0..2).for_each(|_| answer_now(&mut recovery, 2, build_probe(1, 6, 2, &[1, 2])));
        let expected = Constraints { vote: 4, min_log: 6, holder: ControllerId(2) };
        assert_eq!(recovery.decide(), Some(expected));
    }

    #[test]
    fn the_second_round_counts_only_later_probes_and_keeps_earlier_maximums() {
        let build_probe = |vote, last_log| build_probe(vote, last_log, 0, &[1, 2, 3]);
        let mut recovery = Recovery::new(ControllerId(1), build_probe(1, 5));
        answer_now(&mut recovery, 2, build_probe(2, 9));
        let early_ticket = recovery.get_ticket();
        answer_now(&mut recovery, 3, build_probe(7, 6));
        recovery.record_probe(ControllerId(2), early_ticket, build_probe(0, 0));
        answer_now(&mut recovery, 3, build_probe(0, 0));
        assert_eq!(recovery.find_awaited_voters(), [ControllerId(2)].into());
        assert_eq!(recovery.decide(), None);
        answer_now(&mut recovery, 2, build_probe(0, 0));
        assert_eq!(
            recovery.decide(),
            Some(Constraints { vote: 7, min_log: 9, holder: ControllerId(2) })
        );
    }
}
