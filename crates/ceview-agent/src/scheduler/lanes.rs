//! The run queues of a host, and the choice of the next turn. Reads no clock.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// A class of work. Each has its own queue, and an earlier lane has priority over a later one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    /// Messages from the controller.
    Updates,
    /// Datagrams, application requests and timers.
    Packets,
    /// Finished disk writes, which nodes then acknowledge.
    Acks,
    /// Public-key arithmetic that another node or a controller waits for.
    Responses,
    /// New handshakes. A host that started them faster than it finishes them would let them expire
    /// in its own queues, and start them again.
    Initiations,
}

impl Lane {
    pub const ALL: [Self; 5] =
        [Self::Updates, Self::Packets, Self::Acks, Self::Responses, Self::Initiations];
}

/// Packets that have waited this long go before updates, which bounds the gap that a change adds.
const MAX_PACKET_DELAY: Duration = Duration::from_millis(30);
/// Each lane gets this many turns in each `PERIOD`, whatever its priority. They take about 1 ms.
const GUARANTEED_TURN_COUNTS: [u8; Lane::ALL.len()] = [32, 32, 32, 2, 1];
const PERIOD: Duration = Duration::from_millis(10);

pub struct Entry<T> {
    pub item: T,
    pub queued_at: Instant,
}

pub struct Lanes<T> {
    queues: [VecDeque<Entry<T>>; Lane::ALL.len()],
    /// The guaranteed turns that each lane has left until `period_end`.
    remaining_turn_counts: [u8; Lane::ALL.len()],
    period_end: Instant,
}

impl<T> Lanes<T> {
    pub fn new(now: Instant) -> Self {
        Self {
            queues: Default::default(),
            remaining_turn_counts: Default::default(),
            period_end: now,
        }
    }

    pub fn push_back(&mut self, lane: Lane, item: T, queued_at: Instant) {
        self.queues[lane as usize].push_back(Entry { item, queued_at });
    }

    pub fn push_front(&mut self, lane: Lane, item: T, queued_at: Instant) {
        self.queues[lane as usize].push_front(Entry { item, queued_at });
    }

    /// Removes the entry whose turn is next.
    pub fn pop_next(&mut self, now: Instant) -> Option<(Lane, Entry<T>)> {
        if now >= self.period_end {
            (self.remaining_turn_counts, self.period_end) = (GUARANTEED_TURN_COUNTS, now + PERIOD);
        }
        let oldest_packet = self.queues[Lane::Packets as usize].front();
        let is_overdue = oldest_packet.is_some_and(|it| it.queued_at + MAX_PACKET_DELAY <= now);
        let order = is_overdue.then_some(Lane::Packets).into_iter().chain(Lane::ALL);
        let mut candidates = order.filter(|&lane| !self.queues[lane as usize].is_empty());
        let guaranteed = candidates.clone().find(|&it| self.remaining_turn_counts[it as usize] > 0);
        let lane = guaranteed.or_else(|| candidates.next())?;
        let remaining_turn_count = &mut self.remaining_turn_counts[lane as usize];
        *remaining_turn_count = remaining_turn_count.saturating_sub(1);
        Some((lane, self.queues[lane as usize].pop_front()?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TURN_DURATION: Duration = Duration::from_micros(10);

    /// Fills each of `busy_lanes`, and returns the lanes of the turns in the next `duration`.
    fn list_turns(busy_lanes: &[Lane], duration: Duration) -> Vec<Lane> {
        let start = Instant::now();
        let mut lanes = Lanes::new(start);
        let turn_count = duration.div_duration_f64(TURN_DURATION) as u32;
        for &lane in busy_lanes {
            (0..turn_count).for_each(|_| lanes.push_back(lane, (), start));
        }
        let take_turn = |index| lanes.pop_next(start + TURN_DURATION * index).unwrap().0;
        (0..turn_count).map(take_turn).collect()
    }

    fn count_turns(turns: &[Lane], lane: Lane) -> usize {
        turns.iter().filter(|&&it| it == lane).count()
    }

    fn get_guarantee(lane: Lane) -> usize {
        GUARANTEED_TURN_COUNTS[lane as usize].into()
    }

    #[test]
    fn updates_go_first_until_packets_are_overdue() {
        let turns = list_turns(&[Lane::Updates, Lane::Packets], 2 * MAX_PACKET_DELAY);
        let (before, after) = turns.split_at(turns.len() / 2);
        let period_count = MAX_PACKET_DELAY.div_duration_f64(PERIOD).round() as usize;
        assert_eq!(count_turns(before, Lane::Packets), period_count * get_guarantee(Lane::Packets));
        assert_eq!(count_turns(after, Lane::Updates), period_count * get_guarantee(Lane::Updates));
    }

    #[test]
    fn no_lane_starves() {
        let turns = list_turns(&Lane::ALL, 10 * PERIOD);
        for lane in Lane::ALL {
            assert!(count_turns(&turns, lane) >= 10 * get_guarantee(lane), "lane={lane:?}");
        }
    }

    #[test]
    fn initiations_wait_for_responses() {
        let turns = list_turns(&[Lane::Initiations, Lane::Responses], 10 * PERIOD);
        assert_eq!(count_turns(&turns, Lane::Initiations), 10);
    }
}
