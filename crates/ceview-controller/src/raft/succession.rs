//! Chooses the next leader from the voters' answers to pings. No I/O.
//!
//! These functions only decide who starts an election, and when. Raft decides who wins it.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use super::peer_health::Pong;
use super::types::ControllerId;

/// Commit delays that differ by less than this are equal. Scheduling alone causes such differences.
const MIN_DELAY_GAIN: Duration = Duration::from_millis(10);

/// The voters that answer, this one included, each with its last answer.
pub struct Electorate {
    pub own_id: ControllerId,
    pub voter_count: usize,
    pub pongs: BTreeMap<ControllerId, Pong>,
}

impl Electorate {
    /// If a majority has lost the leader and would elect this controller, returns how many other
    /// voters are better candidates. Each of those gets some time to campaign first.
    pub fn get_campaign_rank(&self) -> Option<usize> {
        let own =
            self.pongs.get(&self.own_id).filter(|it| it.has_lost_leader && it.can_campaign)?;
        let leader_id = own.vote?.leader_id.node_id;
        let followers =
            || (self.pongs.iter()).filter(|(id, it)| it.vote == own.vote && **id != leader_id);
        let is_supporter = |pong: &Pong| {
            pong.has_lost_leader
                && !pong.has_disk_error
                && pong.last_log <= own.last_log
                && pong.responsive_ids.contains(&self.own_id)
        };
        let get_merit = |id: ControllerId, pong: &Pong| {
            let delay = pong.commit_delay.unwrap_or(Duration::MAX);
            (pong.last_log, Reverse(delay.as_millis() / MIN_DELAY_GAIN.as_millis()), Reverse(id))
        };
        let own_merit = get_merit(self.own_id, own);
        let supporter_count = followers().filter(|(_, pong)| is_supporter(pong)).count();
        let rivals =
            followers().filter(|(id, it)| it.can_campaign && get_merit(**id, it) > own_merit);
        (2 * supporter_count > self.voter_count).then(|| rivals.count())
    }

    /// Returns a voter under which changes would reach the controllers clearly sooner than under this
    /// one. There is none while any voter has a problem.
    pub fn find_better_leader(&self) -> Option<ControllerId> {
        let own = self.pongs.get(&self.own_id)?;
        let is_healthy = |pong: &Pong| {
            pong.can_campaign
                && pong.vote == own.vote
                && self.pongs.keys().all(|id| pong.responsive_ids.contains(id))
        };
        if self.pongs.len() < self.voter_count || !self.pongs.values().all(is_healthy) {
            return None;
        }
        let delays = self.pongs.iter().filter_map(|(&id, pong)| Some((pong.commit_delay?, id)));
        let (delay, id) = delays.min()?;
        (delay + MIN_DELAY_GAIN.max(delay / 5) <= own.commit_delay?).then_some(id)
    }
}

#[cfg(test)]
mod tests {
    use super::super::types::{LogId, Vote};
    use super::*;

    /// Controller 1 led five voters. The delays are those of the controllers from 1 on that answer.
    fn build_pongs(delays_ms: &[Option<u64>]) -> BTreeMap<ControllerId, Pong> {
        let vote = Vote::new_committed(3, ControllerId(1));
        let build_pong = |delay_ms| Pong {
            vote: Some(vote),
            last_log: Some(LogId::new(vote.leader_id, 70)),
            has_disk_error: false,
            can_campaign: true,
            has_lost_leader: delays_ms[0].is_none(),
            responsive_ids: (1..=5).map(ControllerId).collect(),
            round_trip_times: BTreeMap::new(),
            commit_delay: Some(Duration::from_millis(delay_ms)),
            load: Default::default(),
        };
        let delays = (1..).map(ControllerId).zip(delays_ms);
        delays.filter_map(|(id, delay_ms)| Some((id, build_pong((*delay_ms)?)))).collect()
    }

    /// Returns the ranks of controllers 2 to 4, after `edit` has changed the answer of controller 3.
    fn list_ranks(edit: fn(&mut Pong)) -> [Option<usize>; 3] {
        let mut pongs = build_pongs(&[None, Some(60), Some(45), Some(60), None]);
        edit(pongs.get_mut(&ControllerId(3)).unwrap());
        [2, 3, 4].map(|id| {
            Electorate { own_id: ControllerId(id), voter_count: 5, pongs: pongs.clone() }
                .get_campaign_rank()
        })
    }

    #[test]
    fn the_nearest_voter_with_the_longest_log_campaigns_first() {
        assert_eq!(list_ranks(|_| {}), [Some(1), Some(0), Some(2)]);
        assert_eq!(list_ranks(|it| it.can_campaign = false), [Some(0), None, Some(1)]);
        assert_eq!(list_ranks(|it| it.last_log = None), [Some(0), None, Some(1)]);
        assert_eq!(
            list_ranks(|it| it.last_log.as_mut().unwrap().index += 1),
            [None, Some(0), None]
        );
    }

    #[test]
    fn nobody_campaigns_without_a_majority_that_has_lost_the_same_leader() {
        assert_eq!(list_ranks(|it| it.has_lost_leader = false), [None; 3]);
        assert_eq!(list_ranks(|it| it.has_disk_error = true), [None; 3]);
        assert_eq!(list_ranks(|it| it.vote = Some(Vote::new(4, ControllerId(3)))), [None; 3]);
        let ranks = list_ranks(|it| it.responsive_ids.retain(|id| id.0 != 2));
        assert_eq!(ranks, [None, Some(0), Some(2)]);
    }

    #[test]
    fn the_leadership_moves_only_for_a_clear_gain_in_a_healthy_cluster() {
        for (delays_ms, expected_id) in [
            ([Some(60), Some(60), Some(45), Some(46), Some(60)], Some(3)),
            ([Some(60), Some(60), Some(45), Some(46), None], None),
            ([Some(9), Some(0), Some(0), Some(0), Some(0)], None),
            ([Some(230), Some(200), Some(200), Some(200), Some(200)], None),
        ] {
            let pongs = build_pongs(&delays_ms);
            let electorate = Electorate { own_id: ControllerId(1), voter_count: 5, pongs };
            assert_eq!(
                electorate.find_better_leader().map(|id| id.0),
                expected_id,
                "{delays_ms:?}"
            );
        }
    }
}
