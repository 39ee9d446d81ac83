//! How soon a node dials again after a failure, and how often it logs one.

use std::time::{Duration, Instant};

const MIN_BACKOFF: Duration = Duration::from_millis(100);
/// A metered node's limit doubles with each such number of refusals after the first
/// `FAST_REFUSAL_COUNT`, so that a day without a majority costs it under 1 MB.
const REFUSALS_PER_DOUBLING: u32 = 16;
const FAST_REFUSAL_COUNT: u32 = 64;
/// The delay after a persistent failure exceeds this only once such failures have lasted as long.
const MAX_INITIAL_PERSISTENT_BACKOFF: Duration = Duration::from_secs(4);
const MIN_WARNING_INTERVAL: Duration = Duration::from_secs(60);
const MAX_WARNING_INTERVAL: Duration = Duration::from_secs(3600);

/// What a failed attempt cost, which decides how often it may be repeated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum FailureKind {
    /// No packet came back, so the node's own link may be down.
    Unreachable,
    /// A controller's machine answered, and a later attempt can succeed.
    Refused,
    /// Only an operator can resolve it.
    Persistent,
}

/// The failures since the last stable connection.
#[derive(Default)]
pub(super) struct Backoff {
    failure_count: u32,
    refusal_count: u32,
    persistent_count: u32,
    first_persistent_at: Option<Instant>,
    last_warning: Option<Warning>,
}

struct Warning {
    most_severe_kind: FailureKind,
    logged_at: Instant,
    interval: Duration,
}

impl Backoff {
    pub fn has_failures(&self) -> bool {
        self.failure_count > 0
    }

    pub fn reset_delay(&mut self) {
        (self.failure_count, self.refusal_count, self.persistent_count) = (0, 0, 0);
        self.first_persistent_at = None;
    }

    /// Counts a failure, and returns the upper bound of the delay before the next attempt.
    pub fn record_failure(
        &mut self,
        kind: FailureKind,
        is_metered: bool,
        now: Instant,
    ) -> Duration {
        self.refusal_count += u32::from(kind == FailureKind::Refused);
        self.persistent_count += u32::from(kind == FailureKind::Persistent);
        let doubling_count =
            self.refusal_count.saturating_sub(FAST_REFUSAL_COUNT) / REFUSALS_PER_DOUBLING;
        let mut limit = Duration::from_secs(match (kind, is_metered) {
            (FailureKind::Persistent, true) => (2 << self.persistent_count.min(9)).min(600),
            (FailureKind::Persistent, false) => (1 << self.persistent_count.min(6)).min(60),
            (FailureKind::Refused, true) => 4 << doubling_count.min(5),
            (FailureKind::Unreachable, true) => 4,
            (_, false) => 2,
        });
        if kind == FailureKind::Persistent {
            // Each check request causes a dial (R29), so the counts can reach their limits within seconds.
            let elapsed = now - *self.first_persistent_at.get_or_insert(now);
            limit = limit.min(elapsed.max(MAX_INITIAL_PERSISTENT_BACKOFF));
        }
        let max_delay = (MIN_BACKOFF * (1 << self.failure_count.min(13))).min(limit);
        self.failure_count = self.failure_count.saturating_add(1);
        max_delay
    }

    /// Returns whether to log a failure: the first of an outage, the first of a more severe kind,
    /// and then at intervals that grow to an hour.
    pub fn poll_warning(&mut self, kind: FailureKind, now: Instant) -> bool {
        let (most_severe_kind, interval) = match &self.last_warning {
            None => (kind, MIN_WARNING_INTERVAL),
            Some(last) if kind > last.most_severe_kind => (kind, last.interval),
            Some(last) if now < last.logged_at + last.interval => return false,
            Some(last) => (last.most_severe_kind, (last.interval * 4).min(MAX_WARNING_INTERVAL)),
        };
        self.last_warning = Some(Warning { most_severe_kind, logged_at: now, interval });
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY: Duration = Duration::from_secs(24 * 3600);

    #[test]
    fn an_outage_of_the_link_does_not_lengthen_the_delay_after_a_refusal() {
        let (mut backoff, now) = (Backoff::default(), Instant::now());
        (0..10_000).for_each(|_| _ = backoff.record_failure(FailureKind::Unreachable, true, now));
        for kind in [FailureKind::Refused, FailureKind::Persistent] {
            let max_delay = backoff.record_failure(kind, true, now);
            assert_eq!(max_delay, Duration::from_secs(4), "kind={kind:?}");
        }
    }

    #[test]
    fn the_delay_after_a_rejection_is_at_most_the_time_since_the_first_one() {
        for (is_metered, limit_s) in [(false, 60), (true, 600)] {
            let (mut backoff, start) = (Backoff::default(), Instant::now());
            let reject_at = |backoff: &mut Backoff, elapsed: Duration| {
                backoff.record_failure(FailureKind::Persistent, is_metered, start + elapsed)
            };
            let delays =
                (0..=16).map(|index| reject_at(&mut backoff, index * Duration::from_millis(500)));
            assert_eq!(delays.max(), Some(Duration::from_secs(8)), "is_metered={is_metered}");
            assert_eq!(reject_at(&mut backoff, DAY), Duration::from_secs(limit_s));

            backoff.reset_delay();
            let delays = (0..16).map(|_| reject_at(&mut backoff, DAY));
            assert_eq!(delays.max(), Some(Duration::from_secs(4)), "is_metered={is_metered}");
        }
    }

    #[test]
    fn a_day_of_refusals_has_few_dials_and_warnings() {
        let (mut backoff, start) = (Backoff::default(), Instant::now());
        let (mut now, mut dial_count, mut warning_count) = (start, 0, 0);
        while now < start + DAY {
            warning_count += u32::from(backoff.poll_warning(FailureKind::Refused, now));
            now += backoff.record_failure(FailureKind::Refused, true, now);
            dial_count += 1;
        }
        assert!(dial_count < 850, "dial_count={dial_count}");
        assert!(warning_count < 30, "warning_count={warning_count}");
    }
}
