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
const MAX_PACKET_DELAY: Duration = Duration::from_millis(10);
/// A lane with work gets a turn this often, whatever its priority.
const MAX_TURN_INTERVAL: Duration = Duration::from_millis(10);

pub struct Entry<T> {
    pub item: T,
    pub queued_at: Instant,
}

pub struct Lanes<T> {
    queues: [VecDeque<Entry<T>>; Lane::ALL.len()],
    /// When each lane last had a turn.
    served_at: [Instant; Lane::ALL.len()],
}

impl<T> Lanes<T> {
    pub fn new(now: Instant) -> Self {
        Self { queues: Default::default(), served_at: [now; _] }
    }

    pub fn push_back(&mut self, lane: Lane, item: T, queued_at: Instant) {
        self.queues[lane as usize].push_back(Entry { item, queued_at });
    }

    pub fn push_front(&mut self, lane: Lane, item: T, queued_at: Instant) {
        self.queues[lane as usize].push_front(Entry { item, queued_at });
    }

    /// Removes the entry whose turn is next.
    pub fn pop_next(&mut self, now: Instant) -> Option<(Lane, Entry<T>)> {
        let oldest_packet = self.queues[Lane::Packets as usize].front();
        let is_overdue = oldest_packet.is_some_and(|it| it.queued_at + MAX_PACKET_DELAY <= now);
        let order = is_overdue.then_some(Lane::Packets).into_iter().chain(Lane::ALL);
        let mut candidates = order.filter(|&lane| !self.queues[lane as usize].is_empty());
        let starved = candidates
            .clone()
            .find(|&lane| self.served_at[lane as usize] + MAX_TURN_INTERVAL <= now);
        let lane = starved.or_else(|| candidates.next())?;
        self.served_at[lane as usize] = now;
        Some((lane, self.queues[lane as usize].pop_front()?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TURN_DURATION: Duration = Duration::from_micros(100);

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

    #[test]
    fn updates_go_first_until_packets_are_overdue() {
        let turns = list_turns(&[Lane::Updates, Lane::Packets], 2 * MAX_PACKET_DELAY);
        let (before, after) = turns.split_at(turns.len() / 2);
        let count_packets =
            |turns: &[Lane]| turns.iter().filter(|&&it| it == Lane::Packets).count();
        assert!(count_packets(before) <= 1, "{before:?}");
        assert!(count_packets(after) >= after.len() - 2, "{after:?}");
    }

    #[test]
    fn no_lane_starves() {
        let turns = list_turns(&Lane::ALL, 11 * MAX_TURN_INTERVAL);
        for lane in Lane::ALL {
            let turn_count = turns.iter().filter(|&&it| it == lane).count();
            assert!(turn_count >= 10, "lane={lane:?} had turn_count={turn_count}");
        }
    }

    #[test]
    fn initiations_wait_for_responses() {
        let turns = list_turns(&[Lane::Initiations, Lane::Responses], 10 * MAX_TURN_INTERVAL);
        assert!(turns.iter().filter(|&&it| it == Lane::Initiations).count() <= 10);
    }
}
