//! The rule by which a restarted controller rejoins, although its disk may be old (R20). No I/O.
//!
//! An old disk has forgotten votes that it granted and entries that it acknowledged. So the
//! controller answers only probes until it has found upper bounds on both, in one of two ways:
//!
//! - every other voter reports its vote and log ([`Recovery::decide`]);
//! - a leader commits a new entry, the fence, without it ([`Recovery::decide_from_fence`]).
//!
//! It then runs Raft under the resulting [`Constraints`]. `tests/recovery_model` checks this rule
//! exhaustively. The types are generic so that the model can use small ones: `V` is a vote and `L`
//! a log ID, each in Raft's order.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::ControllerId;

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

/// The answers that a controller has received to probes sent since its restart.
#[derive(Clone, Debug)]
pub struct Recovery<V, L> {
    id: ControllerId,
    /// Includes the controller's own state.
    probes: BTreeMap<ControllerId, Probe<V, L>>,
}

impl<V: PartialOrd + Copy, L: Ord + Copy> Recovery<V, L> {
    pub fn new(id: ControllerId, own_state: Probe<V, L>) -> Self {
        Self { id, probes: BTreeMap::from([(id, own_state)]) }
    }

    pub fn record_probe(&mut self, from: ControllerId, probe: Probe<V, L>) {
        self.probes.insert(from, probe);
    }

    /// Returns the voters of the newest known membership that have not answered.
    pub fn find_awaited_voters(&self) -> BTreeSet<ControllerId> {
        let newest = self.probes.values().max_by_key(|probe| probe.membership_log);
        let voters = newest.into_iter().flat_map(|probe| &probe.voters);
        voters.filter(|id| !self.probes.contains_key(id)).copied().collect()
    }

    /// Returns `None` while a voter is awaited. A majority is not enough: the only other holder
    /// of a forgotten vote can be any one voter.
    pub fn decide(&self) -> Option<Constraints<V, L>> {
        let bounds = self.probes.iter().map(|(&holder, probe)| Constraints {
            vote: probe.vote,
            min_log: probe.last_log,
            holder,
        });
        self.find_awaited_voters().is_empty().then(|| bounds.fold(self.get_own_bounds(), merge))
    }

    /// `fence` is an entry that `leader`, with `leader_vote`, proposed on this controller's
    /// request, and committed while this controller answered nothing but probes.
    pub fn decide_from_fence(
        &self,
        leader: ControllerId,
        leader_vote: V,
        fence: L,
    ) -> Constraints<V, L> {
        merge(
            self.get_own_bounds(),
            Constraints { vote: leader_vote, min_log: fence, holder: leader },
        )
    }

    fn get_own_bounds(&self) -> Constraints<V, L> {
        let own_state = &self.probes[&self.id];
        Constraints { vote: own_state.vote, min_log: own_state.last_log, holder: self.id }
    }
}

fn merge<V: PartialOrd + Copy, L: Ord>(
    left: Constraints<V, L>,
    right: Constraints<V, L>,
) -> Constraints<V, L> {
    let vote = if right.vote > left.vote { right.vote } else { left.vote };
    Constraints { vote, ..if right.min_log > left.min_log { right } else { left } }
}
