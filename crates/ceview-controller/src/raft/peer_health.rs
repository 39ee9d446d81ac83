//! Detects failed controllers from their answers to pings (`journal/failure-detection.md`). No I/O.
//!
//! Raft's own timers have to allow for slow disks and long round trips. Pings are pipelined and
//! touch no disk, so the time between two answers depends on neither.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use super::load::Load;
use super::types::{ControllerId, LogId, Vote};

/// The interval at which the caller calls [`PeerHealth::record_tick`].
pub const TICK_INTERVAL: Duration = Duration::from_millis(20);
/// The time constant with which the longest gap between two answers decays.
const GAP_DECAY_TIME: Duration = Duration::from_secs(10);
/// A longer round trip moves the estimate by this fraction of the difference, and a shorter one replaces it.
const ROUND_TRIP_DIVISOR: u32 = 256;

/// A controller's answer to a ping.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pong {
    pub vote: Option<Vote>,
    pub last_log: Option<LogId>,
    pub has_disk_error: bool,
    pub can_campaign: bool,
    /// The leader that `vote` names has led under it, and has failed since.
    pub has_lost_leader: bool,
    pub responsive_ids: BTreeSet<ControllerId>,
    pub round_trip_times: BTreeMap<ControllerId, Duration>,
    /// From [`PeerHealth::estimate_commit_delay`].
    pub commit_delay: Option<Duration>,
    #[serde(with = "ceview_model::encoding::added")]
    pub load: Load,
}

/// How late a peer's answers are.
pub struct QueueDelay {
    pub delay: Duration,
    /// The peer may have failed.
    pub is_silent: bool,
}

struct Peer {
    pong: Pong,
    answered_at: Instant,
    /// The time since `answered_at` during which this process was running.
    silence: Duration,
    /// The longest recent time between two answers, outages excepted.
    max_gap: Duration,
    round_trip_time: Duration,
    /// By how much the last answer exceeded `round_trip_time`.
    queue_delay: Duration,
    first_answered_at: Instant,
}

/// Has only the peers that have answered once. Nothing is known about the others.
pub struct PeerHealth {
    own_id: ControllerId,
    election_timeout: Duration,
    ticked_at: Instant,
    peers: BTreeMap<ControllerId, Peer>,
}

impl PeerHealth {
    pub fn new(own_id: ControllerId, election_timeout: Duration, now: Instant) -> Self {
        Self { own_id, election_timeout, ticked_at: now, peers: BTreeMap::new() }
    }

    pub fn get_ping_interval(&self) -> Duration {
        self.election_timeout / 18
    }

    /// A late tick shows that this process was stalled, and that time is no silence of a peer.
    pub fn record_tick(&mut self, now: Instant) {
        let previous = std::mem::replace(&mut self.ticked_at, now);
        let decay = (-(now - previous).div_duration_f64(GAP_DECAY_TIME)).exp();
        for peer in self.peers.values_mut() {
            let elapsed = now.saturating_duration_since(previous.max(peer.answered_at));
            peer.silence = peer.silence.saturating_add(elapsed.min(2 * TICK_INTERVAL));
            peer.max_gap = peer.max_gap.mul_f64(decay);
        }
    }

    pub fn record_pong(&mut self, id: ControllerId, pong: Pong, sent_at: Instant, now: Instant) {
        let sample = now - sent_at;
        let peer = self.peers.entry(id).or_insert_with(|| Peer {
            pong: Pong::default(),
            answered_at: now,
            silence: Duration::ZERO,
            max_gap: Duration::ZERO,
            round_trip_time: sample,
            queue_delay: Duration::ZERO,
            first_answered_at: now,
        });
        let gap = Some(now - peer.answered_at).filter(|&gap| gap < self.election_timeout);
        peer.max_gap = peer.max_gap.max(gap.unwrap_or_default());
        let increase = sample.saturating_sub(peer.round_trip_time) / ROUND_TRIP_DIVISOR;
        peer.round_trip_time = sample.min(peer.round_trip_time + increase);
        peer.queue_delay = sample - peer.round_trip_time;
        (peer.pong, peer.answered_at, peer.silence) = (pong, now, Duration::ZERO);
    }

    /// Records that the machine of `id` has refused a connection, so its process has ended.
    pub fn record_refusal(&mut self, id: ControllerId) {
        self.peers.entry(id).and_modify(|peer| peer.silence = Duration::MAX);
    }

    pub fn remove_peer(&mut self, id: ControllerId) {
        self.peers.remove(&id);
    }

    fn get_silence_timeout(&self, peer: &Peer) -> Duration {
        (self.election_timeout / 6).max(2 * peer.max_gap)
    }

    fn is_silent(&self, peer: &Peer) -> bool {
        peer.silence > self.get_silence_timeout(peer)
    }

    /// Iterates over the peers that answer, each with its last answer.
    pub fn iter_responsive(&self) -> impl Iterator<Item = (ControllerId, &Pong)> {
        self.peers.iter().filter(|(_, it)| !self.is_silent(it)).map(|(&id, it)| (id, &it.pong))
    }

    /// Iterates over the peers that are silent or cannot write their log.
    pub fn iter_failed(&self) -> impl Iterator<Item = ControllerId> {
        let has_failed = |peer: &Peer| self.is_silent(peer) || peer.pong.has_disk_error;
        self.peers.iter().filter(move |(_, peer)| has_failed(peer)).map(|(&id, _)| id)
    }

    /// Returns whether at least half of `voter_ids` are silent.
    pub fn has_lost_majority(&self, voter_ids: &BTreeSet<ControllerId>) -> bool {
        let voters = voter_ids.iter().filter_map(|id| self.peers.get(id));
        !voter_ids.is_empty()
            && 2 * voters.filter(|it| self.is_silent(it)).count() >= voter_ids.len()
    }

    /// An election costs more than a needless check request, so it takes twice the silence. A leader
    /// that has never answered under `vote` is left to Raft's timers, or a firewall could cause
    /// elections without a pause.
    pub fn has_lost_leader(&self, vote: Option<Vote>) -> bool {
        let leader =
            vote.filter(|it| it.committed).and_then(|it| self.peers.get(&it.leader_id.node_id));
        leader
            .is_some_and(|it| it.pong.vote == vote && it.silence > 2 * self.get_silence_timeout(it))
    }

    /// Iterates over the round trips that are the minimum of enough samples to exclude queueing.
    pub fn iter_settled_round_trips(&self) -> impl Iterator<Item = (ControllerId, Duration)> {
        let is_settled =
            |it: &Peer| it.answered_at >= it.first_answered_at + 2 * self.election_timeout;
        let peers = self.peers.iter().filter(move |(_, peer)| is_settled(peer));
        peers.map(|(&id, peer)| (id, peer.round_trip_time))
    }

    /// Returns how late each peer's answers are. A peer that has been silent for a whole election
    /// timeout has failed, and does not count.
    pub fn list_queue_delays(&self) -> Vec<QueueDelay> {
        let peers = self.peers.values().filter(|peer| peer.silence < self.election_timeout);
        let get_delay = |it: &Peer| QueueDelay {
            delay: it.queue_delay + it.silence.saturating_sub(self.get_ping_interval()),
            is_silent: self.is_silent(it),
        };
        peers.map(get_delay).collect()
    }

    pub fn get_answer_time(&self, id: ControllerId) -> Option<Instant> {
        self.peers.get(&id).map(|peer| peer.answered_at)
    }

    pub fn get_max_round_trip_time(&self) -> Duration {
        self.peers.values().map(|peer| peer.round_trip_time).max().unwrap_or_default()
    }

    /// Estimates the time from a proposal until every controller knows of its commit, if this one led.
    pub fn estimate_commit_delay(&self, voter_ids: &BTreeSet<ControllerId>) -> Option<Duration> {
        let mut times =
            Vec::from_iter(voter_ids.iter().filter_map(|&id| match id == self.own_id {
                true => Some(Duration::ZERO),
                false => Some(self.peers.get(&id)?.round_trip_time),
            }));
        times.sort();
        Some(*times.get(voter_ids.len() / 2)? + self.get_max_round_trip_time() / 2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEER: ControllerId = ControllerId(2);

    struct Fixture {
        health: PeerHealth,
        now: Instant,
        vote: Option<Vote>,
    }

    impl Fixture {
        /// Controller 2 leads, and has answered every 50 ms.
        fn new() -> Self {
            let (now, vote) = (Instant::now(), Some(Vote::new_committed(3, PEER)));
            let health = PeerHealth::new(ControllerId(1), Duration::from_millis(900), now);
            let mut fixture = Self { health, now, vote };
            (0..10).for_each(|_| fixture.answer_after(50));
            fixture
        }

        fn advance(&mut self, duration_ms: u64) {
            for _ in 0..duration_ms / 10 {
                self.now += Duration::from_millis(10);
                self.health.record_tick(self.now);
            }
        }

        fn answer_after(&mut self, duration_ms: u64) {
            self.advance(duration_ms);
            let pong = Pong { vote: self.vote, ..Pong::default() };
            self.health.record_pong(PEER, pong, self.now - Duration::from_millis(30), self.now);
        }

        /// Returns after how much further silence the peer has failed, and the leader is lost.
        fn measure_timeouts_ms(&mut self) -> (u128, u128) {
            let start = self.now;
            while self.health.iter_failed().next().is_none() {
                self.advance(10);
            }
            let failure_ms = (self.now - start).as_millis();
            while !self.health.has_lost_leader(self.vote) {
                self.advance(10);
            }
            (failure_ms, (self.now - start).as_millis())
        }
    }

    #[test]
    fn timeouts_grow_with_the_recent_gaps_and_not_with_an_outage() {
        assert_eq!(Fixture::new().measure_timeouts_ms(), (160, 310));
        let mut fixture = Fixture::new();
        fixture.answer_after(200);
        assert_eq!(fixture.measure_timeouts_ms(), (390, 750));
        let mut fixture = Fixture::new();
        fixture.answer_after(200);
        (0..300).for_each(|_| fixture.answer_after(50));
        fixture.answer_after(4000);
        assert_eq!(fixture.measure_timeouts_ms(), (160, 310));
    }

    #[test]
    fn a_stall_of_this_process_is_no_silence_of_a_peer() {
        let mut fixture = Fixture::new();
        fixture.now += Duration::from_secs(5);
        fixture.health.record_tick(fixture.now);
        assert_eq!(fixture.measure_timeouts_ms(), (120, 270));
    }

    #[test]
    fn a_refused_connection_is_a_failure_at_once() {
        let mut fixture = Fixture::new();
        fixture.health.record_refusal(PEER);
        assert_eq!(fixture.measure_timeouts_ms(), (0, 0));
        assert!(fixture.health.has_lost_majority(&[1, 2].map(ControllerId).into()));
        assert!(!fixture.health.has_lost_majority(&[1, 2, 3].map(ControllerId).into()));
    }

    #[test]
    fn a_leader_that_has_not_answered_in_its_term_is_not_lost() {
        let mut fixture = Fixture::new();
        fixture.advance(1000);
        assert!(fixture.health.has_lost_leader(fixture.vote));
        assert!(!fixture.health.has_lost_leader(Some(Vote::new_committed(4, PEER))));
    }

    #[test]
    fn the_commit_delay_is_a_round_trip_to_a_majority_and_half_the_longest() {
        let mut fixture = Fixture::new();
        let sent_at = fixture.now - Duration::from_millis(60);
        fixture.health.record_pong(ControllerId(3), Pong::default(), sent_at, fixture.now);
        let estimate_ms = |ids: &[u64]| {
            let voter_ids = ids.iter().copied().map(ControllerId).collect();
            fixture.health.estimate_commit_delay(&voter_ids).map(|it| it.as_millis())
        };
        assert_eq!(estimate_ms(&[1, 2, 3]), Some(60));
        assert_eq!(estimate_ms(&[1, 3, 4]), Some(90));
        assert_eq!(estimate_ms(&[1, 4, 5]), None);
    }
}
