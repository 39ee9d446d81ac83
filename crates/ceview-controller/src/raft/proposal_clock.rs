//! The monotonic time in the leader's stamps, which stops while no entry is applied (R5).
//!
//! Followers that store nothing can still answer heartbeats. The leader then keeps appending, and
//! each of those entries would later advance the replicated clock.

use std::time::Duration;

use tokio::time::Instant;

/// How long the clock runs while the applied index is constant.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(1);

pub struct ProposalClock {
    elapsed: Duration,
    advanced_at: Instant,
    applied_index: Option<u64>,
    stops_at: Instant,
}

impl ProposalClock {
    pub fn new(now: Instant) -> Self {
        Self { elapsed: Duration::ZERO, advanced_at: now, applied_index: None, stops_at: now }
    }

    /// Returns the time for an entry that is proposed `now`. The clock never makes up for a stop,
    /// because a lease would then end earlier on the controllers than on its node.
    pub fn advance_to(&mut self, now: Instant, applied_index: Option<u64>) -> Duration {
        if std::mem::replace(&mut self.applied_index, applied_index) != applied_index {
            self.stops_at = now + PROGRESS_TIMEOUT;
        }
        self.elapsed += now.min(self.stops_at).saturating_duration_since(self.advanced_at);
        self.advanced_at = now;
        self.elapsed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn proposals_that_do_not_commit_gain_one_second_in_total() {
        let start = Instant::now();
        let mut clock = ProposalClock::new(start);
        let proposals = [(100, 1), (600, 1), (1600, 1), (30_000, 1), (30_100, 5), (30_200, 6)];
        let stamps = proposals.map(|(time_ms, index)| {
            clock.advance_to(start + Duration::from_millis(time_ms), Some(index)).as_millis()
        });
        assert_eq!(stamps, [100, 600, 1100, 1100, 1200, 1300]);
    }
}
