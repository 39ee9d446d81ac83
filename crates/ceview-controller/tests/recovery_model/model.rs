//! An abstract Raft with a fixed membership, whose restarts follow `raft::recovery` and
//! `raft::run_record`.
//!
//! A ballot is openraft's pair of term and candidate, which is totally ordered. Entries are
//! numbered in the order of their creation, so a log is a bit set. A message and its reply are one
//! step, but a candidate, a leader or a round of probes can pause between any two steps, and a
//! deposed leader need not notice. A leader replicates entries before it has written them.

use ceview_controller::raft::ControllerId;
use ceview_controller::raft::recovery::{Constraints, Probe, Recovery, supports_candidate};
use ceview_controller::raft::run_record::{RunHistory, RunRecord, SponsorAnswer};

const MAX_ENTRY_COUNT: usize = 6;

type Ballot = u8;
type Log = u8;
/// The ballot of a log's last entry, and the log's length.
type LogId = (Ballot, u8);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Weakening {
    NoRecovery,
    /// Answers from as many other voters as form a majority are enough.
    ProbeMajority,
    /// Each voter answers once.
    SingleRound,
    NoVoteAdoption,
    NoMinLog,
    /// A controller whose log is behind `min_log` may still campaign.
    CampaignBelowMinLog,
    /// A leader answers probes with the log that it has written, not the one that it replicates.
    ProbeDurableLog,
    /// The fence need not be committed.
    UncommittedFence,
    /// The fence may have been proposed before the restart.
    StaleFence,
    /// A disk may lack promises of its run record.
    IgnoreRecordedPromises,
    /// A sponsor confirms a record although it has seen a later run.
    IgnoreLaterRun,
    IgnoreLaterFence,
    TrustRestartedSponsor,
    /// The restarted controller chooses the sponsors, instead of its record.
    AnySponsors,
}

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    pub election_count: u8,
    /// Each election creates an entry. This many more are fences or commands.
    pub extra_entry_count: u8,
    /// Restarts, and repeated rounds of probes.
    pub restart_count: u8,
    /// The controllers that may come back with an old disk.
    pub old_disk_count: usize,
    /// The runs that leave a record. Any later restart of their controller can find it.
    pub record_count: u8,
    pub weakening: Option<Weakening>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Role {
    #[default]
    Follower,
    Candidate,
    Leader,
    Recovering,
}

/// The part of a controller that does not refer to other controllers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Local {
    role: Role,
    vote: Ballot,
    log: Log,
    min_log: LogId,
    /// The highest vote and log of an unfinished round of probes.
    round: Option<(Ballot, LogId)>,
    is_second_round: bool,
    /// The log that ends with the requested fence, or 0.
    fence: Log,
    /// A bit for each ballot that names this controller. An old disk can make it reuse one.
    owned_ballots: u8,
    has_had_old_disk: bool,
    /// The vote and log of its last run record.
    record: Option<(Ballot, LogId)>,
}

/// What a sponsor's process has seen since the run that left a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Sponsor {
    NoRun,
    CurrentRun,
    /// It has confirmed the record to the current run.
    Confirmed,
    EarlierRun,
    Restarted,
    /// It has confirmed the record to the current run, and restarted since.
    ConfirmedAndRestarted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Controller<const N: usize> {
    local: Local,
    /// For a candidate, 1 for each granted vote. For a leader, each acknowledged log length.
    acks: [u8; N],
    probed: [bool; N],
    sponsors: [Option<Sponsor>; N],
}

impl<const N: usize> Controller<N> {
    fn end_probes(&mut self) {
        (self.local.round, self.local.is_second_round, self.probed) = (None, false, [false; N]);
    }

    fn connect_to(&mut self, peer: usize) {
        if self.sponsors[peer] == Some(Sponsor::NoRun) {
            self.sponsors[peer] = Some(Sponsor::CurrentRun);
        }
    }
}

#[derive(Clone, Copy, Debug)]
#[expect(dead_code, reason = "the fields appear in printed counterexamples")]
pub enum Step {
    Campaign { candidate: usize, ballot: Ballot },
    Grant { candidate: usize, voter: usize },
    Replicate { leader: usize, follower: usize },
    Propose { leader: usize },
    Restart { controller: usize, vote: Ballot, log: Log },
    RepeatProbes { controller: usize },
    Probe { controller: usize, peer: usize },
    RequestFence { controller: usize, leader: usize },
    AcceptFence { controller: usize },
    RestartWithRecord { controller: usize, vote: Ballot, log: Log, sponsor_mask: u8 },
    Confirm { controller: usize, sponsor: usize },
    Resume { controller: usize },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State<const N: usize> {
    controllers: [Controller<N>; N],
    entry_ballots: [Ballot; MAX_ENTRY_COUNT],
    entry_count: u8,
    committed: Log,
    election_count: u8,
    extra_entry_count: u8,
    restart_count: u8,
    record_count: u8,
    /// The entries that are fences. Empty in a search without records.
    fences: Log,
    pub violation: Option<&'static str>,
}

fn get_prefix(mut log: Log, length: u8) -> Log {
    while log.count_ones() > length.into() {
        log ^= 1 << log.ilog2();
    }
    log
}

impl<const N: usize> State<N> {
    pub fn new() -> Self {
        Self {
            controllers: [Controller {
                local: Local::default(),
                acks: [0; N],
                probed: [false; N],
                sponsors: [None; N],
            }; N],
            entry_ballots: [0; MAX_ENTRY_COUNT],
            entry_count: 0,
            committed: 0,
            election_count: 0,
            extra_entry_count: 0,
            restart_count: 0,
            record_count: 0,
            fences: 0,
            violation: None,
        }
    }

    /// Returns whether two leaders have committed entries, and a controller had an old disk.
    pub fn has_failed_over_with_old_disk(&self) -> bool {
        self.controllers.iter().any(|controller| controller.local.has_had_old_disk)
            && self.get_log_id(get_prefix(self.committed, 1)).0 < self.get_log_id(self.committed).0
    }

    /// Returns whether controller 0 has restarted, and then led a commit without controller `N - 1`.
    pub fn can_commit_after_restart(limits: &Limits) -> bool {
        let (mut state, majority) = (Self::new(), 1..=N / 2);
        let elect = |state: &mut Self, ballot| {
            state.campaign(0, ballot, limits)
                && majority.clone().all(|voter| state.grant(0, voter))
                && (0..=N / 2).all(|voter| state.replicate(0, voter))
        };
        elect(&mut state, 1)
            && state.leave_record(0, majority.clone().map(|voter| 1 << voter).sum(), limits)
            && state.restart(0, 1, 1, limits)
            && majority.clone().all(|sponsor| state.confirm(0, sponsor, limits))
            && state.resume(0, limits)
            && elect(&mut state, 2)
            && state.committed == 0b11
    }

    /// Renames the controllers in a mostly canonical order, which merges symmetric states.
    pub fn normalize(&self) -> Self {
        let mut order: [usize; N] = std::array::from_fn(|index| index);
        let sort_by_links = |order: &mut [usize; N], reference: [usize; N]| {
            let get_links = |index: usize| {
                reference.map(|other| {
                    let Controller { acks, probed, sponsors, .. } = &self.controllers[other];
                    (acks[index], probed[index], sponsors[index])
                })
            };
            order.sort_by(|&left, &right| {
                let by_local = self.controllers[left].local.cmp(&self.controllers[right].local);
                by_local.then_with(|| get_links(left).cmp(&get_links(right)))
            });
        };
        order.sort_by_key(|&index| self.controllers[index].local);
        let reference = order;
        sort_by_links(&mut order, reference);
        let controllers = order.map(|index| {
            let Controller { local, acks, probed, sponsors } = self.controllers[index];
            Controller {
                local,
                acks: order.map(|other| acks[other]),
                probed: order.map(|other| probed[other]),
                sponsors: order.map(|other| sponsors[other]),
            }
        });
        Self { controllers, ..*self }
    }

    pub fn list_successors(&self, limits: &Limits) -> Vec<(Step, Self)> {
        let mut successors = Vec::new();
        let mut add = |step, change: &dyn Fn(&mut Self) -> bool| {
            let mut state = *self;
            if change(&mut state) && state != *self {
                state.take_harmless_answers(limits);
                successors.push((step, state));
            }
        };
        for index in 0..N {
            let Local { role, round, .. } = self.controllers[index].local;
            for ballot in 1..=limits.election_count {
                add(Step::Campaign { candidate: index, ballot }, &|state| {
                    state.campaign(index, ballot, limits)
                });
            }
            for (vote, log) in self.list_disks(index, limits) {
                add(Step::Restart { controller: index, vote, log }, &|state| {
                    state.restart(index, vote, log, limits)
                });
                for sponsor_mask in (0..1 << N).filter(|_| self.record_count < limits.record_count)
                {
                    let step =
                        Step::RestartWithRecord { controller: index, vote, log, sponsor_mask };
                    add(step, &|state| {
                        state.leave_record(index, sponsor_mask, limits)
                            && state.restart(index, vote, log, limits)
                    });
                }
            }
            if role == Role::Recovering && self.controllers[index].local.record.is_some() {
                add(Step::Resume { controller: index }, &|state| state.resume(index, limits));
                for sponsor in 0..N {
                    add(Step::Confirm { controller: index, sponsor }, &|state| {
                        state.confirm(index, sponsor, limits)
                    });
                }
            }
            add(Step::Propose { leader: index }, &|state| state.propose(index, limits));
            add(Step::RepeatProbes { controller: index }, &|state| {
                state.repeat_probes(index, limits)
            });
            add(Step::AcceptFence { controller: index }, &|state| {
                state.accept_fence(index, limits)
            });
            for other in 0..N {
                match role {
                    Role::Candidate => {
                        add(Step::Grant { candidate: index, voter: other }, &|state| {
                            state.grant(index, other)
                        })
                    }
                    Role::Leader => {
                        add(Step::Replicate { leader: index, follower: other }, &|state| {
                            state.replicate(index, other)
                        })
                    }
                    Role::Recovering => {
                        add(Step::RequestFence { controller: index, leader: other }, &|state| {
                            state.request_fence(index, other, limits)
                        })
                    }
                    Role::Follower => {}
                }
                if round.is_some() {
                    add(Step::Probe { controller: index, peer: other }, &|state| {
                        state.probe(index, other, limits)
                    });
                }
            }
        }
        successors
    }

    fn get_log_id(&self, log: Log) -> LogId {
        log.checked_ilog2()
            .map_or((0, 0), |last| (self.entry_ballots[last as usize], log.count_ones() as u8))
    }

    fn get_durable_log(&self, index: usize) -> Log {
        let Controller { local, acks, .. } = self.controllers[index];
        if local.role == Role::Leader { get_prefix(local.log, acks[index]) } else { local.log }
    }

    fn set_role(&mut self, index: usize, role: Role, vote: Ballot) {
        let controller = &mut self.controllers[index];
        (controller.local.role, controller.local.vote, controller.acks) = (role, vote, [0; N]);
    }

    /// Sets the log, and ends the constraint if the log has reached it.
    fn set_log(&mut self, index: usize, log: Log) {
        let log_id = self.get_log_id(log);
        let controller = &mut self.controllers[index];
        controller.local.log = log;
        if supports_candidate(&controller.local.min_log, &log_id) {
            controller.local.min_log = (0, 0);
            controller.end_probes();
        }
    }

    fn append_entry(&mut self, leader: usize) {
        let local = &mut self.controllers[leader].local;
        local.log |= 1 << self.entry_count;
        self.entry_ballots[usize::from(self.entry_count)] = local.vote;
        self.entry_count += 1;
    }

    fn campaign(&mut self, index: usize, ballot: Ballot, limits: &Limits) -> bool {
        let local = self.controllers[index].local;
        let is_taken = |other: usize| {
            other != index && self.controllers[other].local.owned_ballots >> ballot & 1 == 1
        };
        let supports_itself = supports_candidate(&local.min_log, &self.get_log_id(local.log))
            || limits.weakening == Some(Weakening::CampaignBelowMinLog);
        let can_campaign =
            self.election_count < limits.election_count && local.role != Role::Recovering;
        if !can_campaign || !supports_itself || ballot <= local.vote || (0..N).any(is_taken) {
            return false;
        }
        self.election_count += 1;
        self.set_role(index, Role::Candidate, ballot);
        self.controllers[index].local.owned_ballots |= 1 << ballot;
        self.controllers[index].acks[index] = 1;
        true
    }

    fn grant(&mut self, index: usize, voter_index: usize) -> bool {
        let (candidate, voter) =
            (self.controllers[index].local, self.controllers[voter_index].local);
        let candidate_log = self.get_log_id(candidate.log);
        let is_raft_satisfied =
            candidate.vote >= voter.vote && candidate_log >= self.get_log_id(voter.log);
        if index == voter_index
            || voter.role == Role::Recovering
            || !is_raft_satisfied
            || !supports_candidate(&voter.min_log, &candidate_log)
        {
            return false;
        }
        self.set_role(voter_index, Role::Follower, candidate.vote);
        self.controllers[index].acks[voter_index] = 1;
        if usize::from(self.controllers[index].acks.iter().sum::<u8>()) > N / 2 {
            if self.entry_ballots.contains(&candidate.vote) {
                self.violation = Some("a ballot was won twice, so a log ID names two entries");
            }
            self.set_role(index, Role::Leader, candidate.vote);
            self.controllers[index].acks[index] = candidate_log.1;
            self.append_entry(index);
        }
        true
    }

    /// Copies the leader's log to `follower_index`. For the leader itself, that writes it to disk.
    fn replicate(&mut self, index: usize, follower_index: usize) -> bool {
        let (leader, follower) =
            (self.controllers[index].local, self.controllers[follower_index].local);
        if follower.role == Role::Recovering || follower.vote > leader.vote {
            return false;
        }
        if follower_index != index {
            self.set_role(follower_index, Role::Follower, leader.vote);
            self.set_log(follower_index, leader.log);
        }
        self.controllers[index].acks[follower_index] = leader.log.count_ones() as u8;
        let mut acks = self.controllers[index].acks;
        acks.sort_unstable();
        let committed = get_prefix(leader.log, acks[N / 2]);
        if self.get_log_id(committed).0 == leader.vote {
            if ![committed, self.committed].contains(&(committed & self.committed)) {
                self.violation = Some("a committed entry was lost");
            }
            self.committed |= committed;
        }
        true
    }

    fn propose(&mut self, index: usize, limits: &Limits) -> bool {
        let can_propose = self.controllers[index].local.role == Role::Leader
            && self.extra_entry_count < limits.extra_entry_count;
        if can_propose {
            self.extra_entry_count += 1;
            self.append_entry(index);
        }
        can_propose
    }

    /// Returns the current disk and, within the limit, every earlier vote with every shorter log.
    fn list_disks(&self, index: usize, limits: &Limits) -> Vec<(Ballot, Log)> {
        let (local, durable_log) = (self.controllers[index].local, self.get_durable_log(index));
        let old_disk_count =
            self.controllers.iter().filter(|other| other.local.has_had_old_disk).count();
        if self.restart_count == limits.restart_count {
            return Vec::new();
        }
        if !local.has_had_old_disk && old_disk_count == limits.old_disk_count {
            return vec![(local.vote, durable_log)];
        }
        let logs =
            (0..=durable_log.count_ones() as u8).map(|length| get_prefix(durable_log, length));
        logs.flat_map(|log| (self.get_log_id(log).0..=local.vote).map(move |vote| (vote, log)))
            .collect()
    }

    fn restart(&mut self, index: usize, vote: Ballot, log: Log, limits: &Limits) -> bool {
        let old = self.controllers[index].local;
        let has_had_old_disk =
            old.has_had_old_disk || (vote, log) != (old.vote, self.get_durable_log(index));
        let mut local = Local {
            vote,
            log,
            owned_ballots: old.owned_ballots,
            has_had_old_disk,
            record: old.record,
            ..Local::default()
        };
        if limits.weakening != Some(Weakening::NoRecovery) {
            (local.role, local.round) = (Role::Recovering, Some((vote, self.get_log_id(log))));
        }
        let sponsors = self.controllers[index].sponsors.map(|sponsor| match sponsor? {
            Sponsor::CurrentRun | Sponsor::Confirmed => Some(Sponsor::EarlierRun),
            Sponsor::ConfirmedAndRestarted => Some(Sponsor::Restarted),
            sponsor => Some(sponsor),
        });
        self.controllers[index] = Controller { local, acks: [0; N], probed: [false; N], sponsors };
        for sponsor in self.controllers.iter_mut().filter_map(|it| it.sponsors[index].as_mut()) {
            *sponsor = match *sponsor {
                Sponsor::Confirmed | Sponsor::ConfirmedAndRestarted => {
                    Sponsor::ConfirmedAndRestarted
                }
                _ => Sponsor::Restarted,
            };
        }
        self.restart_count += 1;
        true
    }

    /// Ends the run of `index` with a record. A restart must follow.
    fn leave_record(&mut self, index: usize, sponsor_mask: u8, limits: &Limits) -> bool {
        let last_log = self.get_log_id(self.get_durable_log(index));
        let Controller { local, sponsors, .. } = &mut self.controllers[index];
        let is_unrestricted = limits.weakening == Some(Weakening::AnySponsors);
        *sponsors =
            std::array::from_fn(|it| (sponsor_mask >> it & 1 == 1).then_some(Sponsor::NoRun));
        local.record = Some((local.vote, last_log));
        self.record_count += 1;
        local.role != Role::Recovering
            && local.min_log == (0, 0)
            && sponsors[index].is_none()
            && sponsor_mask.count_ones() as usize == if is_unrestricted { N - 1 } else { N / 2 }
    }

    /// The recorded process has ID 0, the current one ID 2, and each sponsor's ID 0.
    fn build_record(&self, index: usize) -> RunRecord<Ballot, LogId> {
        let Controller { local, sponsors, .. } = self.controllers[index];
        let (vote, last_log) = local.record.unwrap();
        let ids = (0..N).filter(|&it| sponsors[it].is_some()).map(|it| ControllerId(it as u64));
        RunRecord { process_id: 0, vote, last_log, sponsors: ids.map(|id| (id, 0)).collect() }
    }

    fn confirm(&mut self, index: usize, peer: usize, limits: &Limits) -> bool {
        let is_weakened = |weakening| limits.weakening == Some(weakening);
        let Controller { local, sponsors, .. } = self.controllers[index];
        let (process_id, previous_id) = match sponsors[peer] {
            None | Some(Sponsor::Confirmed | Sponsor::ConfirmedAndRestarted) => return false,
            Some(Sponsor::NoRun | Sponsor::CurrentRun) => (0, 0),
            Some(Sponsor::EarlierRun) => (0, u64::from(!is_weakened(Weakening::IgnoreLaterRun))),
            Some(Sponsor::Restarted) => {
                (u64::from(!is_weakened(Weakening::TrustRestartedSponsor)), 0)
            }
        };
        let fences = if is_weakened(Weakening::IgnoreLaterFence) { 0 } else { self.fences };
        let peer_log = self.controllers[peer].local.log;
        let fence_mask = (peer_log & fences).checked_ilog2().map_or(0, |last| (2 << last) - 1);
        let history = &RunHistory {
            process_ids: vec![previous_id, 2],
            last_fence: self.get_log_id(peer_log & fence_mask),
        };
        let id = ControllerId(peer as u64);
        let answer = SponsorAnswer { id, process_id, membership_log: (0, 0), history };
        let disk = Self::build_probe((local.vote, self.get_log_id(local.log)));
        self.controllers[index].sponsors[peer] = Some(Sponsor::Confirmed);
        self.build_record(index).is_confirmed_by(2, &disk, &answer)
    }

    fn resume(&mut self, index: usize, limits: &Limits) -> bool {
        let Controller { local, sponsors, .. } = self.controllers[index];
        let (id, disk) = (ControllerId(index as u64), (local.vote, self.get_log_id(local.log)));
        let confirmations = sponsors.iter().filter(|sponsor| {
            matches!(sponsor, Some(Sponsor::Confirmed | Sponsor::ConfirmedAndRestarted))
        });
        let is_held = self.build_record(index).is_held_by(id, &Self::build_probe(disk))
            || limits.weakening == Some(Weakening::IgnoreRecordedPromises);
        let constraints = Recovery::new(id, Self::build_probe(disk)).decide_from_current_disk();
        self.finish_recovery(index, constraints, limits);
        is_held && confirmations.count() >= N / 2
    }

    fn repeat_probes(&mut self, index: usize, limits: &Limits) -> bool {
        let local = self.controllers[index].local;
        self.controllers[index].local.round = Some((local.vote, self.get_log_id(local.log)));
        self.restart_count += 1;
        local.min_log != (0, 0)
            && local.round.is_none()
            && self.restart_count <= limits.restart_count
    }

    fn build_probe((vote, last_log): (Ballot, LogId)) -> Probe<Ballot, LogId> {
        Probe {
            vote,
            last_log,
            membership_log: (0, 0),
            voters: (0..N as u64).map(ControllerId).collect(),
        }
    }

    fn get_answer(&self, peer: usize, limits: &Limits) -> (Ballot, LogId) {
        let local = self.controllers[peer].local;
        let is_durable_only = limits.weakening == Some(Weakening::ProbeDurableLog);
        (
            local.vote,
            self.get_log_id(if is_durable_only { self.get_durable_log(peer) } else { local.log }),
        )
    }

    /// Earlier answers are stored only as their maximum, which keeps the state space small.
    fn probe(&mut self, index: usize, peer: usize, limits: &Limits) -> bool {
        let Controller { local, mut probed, .. } = self.controllers[index];
        let Some(maximum) = local.round.filter(|_| peer != index && !probed[peer]) else {
            return false;
        };
        let answer = self.get_answer(peer, limits);
        probed[peer] = true;
        self.controllers[index].connect_to(peer);
        if limits.weakening == Some(Weakening::ProbeMajority)
            && probed.iter().filter(|&&it| it).count() > N / 2
        {
            probed = std::array::from_fn(|other| other != index);
        }
        let is_round_complete = (0..N).all(|other| probed[other] || other == index);

        let mut recovery = Recovery::new(ControllerId(index as u64), Self::build_probe(maximum));
        let has_first_round =
            local.is_second_round || limits.weakening == Some(Weakening::SingleRound);
        let first_round =
            (0..N).filter(|&other| has_first_round && other != index).map(|other| (other, maximum));
        let this_round = (0..N)
            .filter(|&other| probed[other])
            .map(|other| (other, if other == peer { answer } else { maximum }));
        for (from, answer) in first_round.chain(this_round) {
            recovery.record_probe(
                ControllerId(from as u64),
                recovery.get_ticket(),
                Self::build_probe(answer),
            );
        }
        if let Some(constraints) = recovery.decide() {
            self.finish_recovery(index, constraints, limits);
            return true;
        }
        let controller = &mut self.controllers[index];
        controller.local.round = Some((maximum.0.max(answer.0), maximum.1.max(answer.1)));
        controller.local.is_second_round |= is_round_complete;
        controller.probed = if is_round_complete { [false; N] } else { probed };
        true
    }

    /// Takes every answer that cannot raise a maximum or end a recovery. Taking it later could
    /// only give a higher one, so this removes interleavings and no counterexample.
    fn take_harmless_answers(&mut self, limits: &Limits) {
        for index in 0..N {
            for peer in (0..N).chain(0..N) {
                let Controller { local, probed, sponsors, .. } = self.controllers[index];
                let Some((vote, log)) = local.round else { break };
                let (peer_vote, peer_log) = self.get_answer(peer, limits);
                // A first connection tells a sponsor of this run.
                let is_harmful =
                    peer_vote > vote || peer_log > log || sponsors[peer] == Some(Sponsor::NoRun);
                if peer == index || probed[peer] || is_harmful {
                    continue;
                }
                let mut state = *self;
                if state.probe(index, peer, limits)
                    && state.controllers[index].local.round.is_some()
                {
                    *self = state;
                }
            }
        }
    }

    fn request_fence(&mut self, index: usize, leader: usize, limits: &Limits) -> bool {
        let is_stale = limits.weakening == Some(Weakening::StaleFence)
            && self.controllers[leader].local.role == Role::Leader;
        let is_requested =
            self.controllers[index].local.fence == 0 && (is_stale || self.propose(leader, limits));
        self.controllers[index].local.fence = self.controllers[leader].local.log;
        self.controllers[index].connect_to(leader);
        if is_requested && limits.record_count > 0 {
            self.fences |= 1 << (self.entry_count - 1);
        }
        is_requested
    }

    fn accept_fence(&mut self, index: usize, limits: &Limits) -> bool {
        let local = self.controllers[index].local;
        let is_committed = local.fence & !self.committed == 0
            || limits.weakening == Some(Weakening::UncommittedFence);
        if local.fence == 0 || !is_committed {
            return false;
        }
        let fence = self.get_log_id(local.fence);
        let recovery = Recovery::new(
            ControllerId(index as u64),
            Self::build_probe((local.vote, self.get_log_id(local.log))),
        );
        self.finish_recovery(
            index,
            recovery.decide_from_fence(ControllerId::default(), fence.0, fence),
            limits,
        );
        true
    }

    fn finish_recovery(
        &mut self,
        index: usize,
        constraints: Constraints<Ballot, LogId>,
        limits: &Limits,
    ) {
        self.controllers[index].end_probes();
        let local = &mut self.controllers[index].local;
        local.fence = 0;
        if local.role == Role::Recovering {
            local.role = Role::Follower;
            if limits.weakening != Some(Weakening::NoVoteAdoption) {
                local.vote = constraints.vote;
            }
            if limits.weakening != Some(Weakening::NoMinLog) {
                local.min_log = constraints.min_log;
            }
        } else {
            local.min_log = local.min_log.min(constraints.min_log);
        }
        self.set_log(index, self.controllers[index].local.log);
    }
}
