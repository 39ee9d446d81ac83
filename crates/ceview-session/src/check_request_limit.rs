//! Bounds the rate of a replica's check requests (R29).
//!
//! Each can cause a dial. After an outage every replica has one for every node, in each of several rounds.

use std::time::Instant;

/// In check requests a second. Twice as many can be sent at once.
const RATE: f64 = 4096.0;
const CONGESTED_RATE: f64 = 128.0;

pub struct CheckRequestLimit {
    allowance: f64,
    refilled_at: Instant,
    /// Where the next sample starts, so that later rounds reach other nodes.
    offset: usize,
}

impl CheckRequestLimit {
    /// Replicas with different values of `offset` take different samples.
    pub fn new(offset: usize, now: Instant) -> Self {
        Self { allowance: 2.0 * RATE, refilled_at: now, offset }
    }

    /// Leaves as many of `requests` as may be sent now. The nodes' own timers cover the others.
    pub fn take_sample<T>(&mut self, requests: &mut Vec<T>, was_congested: bool, now: Instant) {
        let rate = if was_congested { CONGESTED_RATE } else { RATE };
        let elapsed = now - std::mem::replace(&mut self.refilled_at, now);
        self.allowance = (self.allowance + rate * elapsed.as_secs_f64()).min(2.0 * rate);
        let count = requests.len().min(self.allowance as usize);
        if count < requests.len() {
            let first_index = self.offset % requests.len();
            requests.rotate_left(first_index);
            requests.truncate(count);
            self.offset = first_index + count;
        }
        self.allowance -= count as f64;
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn rounds_over_the_limit_reach_different_nodes_and_a_small_round_is_whole() {
        let start = Instant::now();
        let mut limit = CheckRequestLimit::new(0, start);
        let test_cases = [
            (0, 100, false, 0..100),
            (1, 20_000, false, 0..8192),
            (2, 20_000, false, 8192..12_288),
            (9, 20_000, true, 12_288..12_544),
            (10, 100, true, 0..100),
        ];
        for (second, count, was_congested, expected) in test_cases {
            let mut requests = Vec::from_iter(0..count);
            limit.take_sample(&mut requests, was_congested, start + Duration::from_secs(second));
            assert_eq!(requests, Vec::from_iter(expected), "second={second}");
        }
    }
}
