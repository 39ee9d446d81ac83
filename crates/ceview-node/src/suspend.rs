//! Detects the time for which the machine was suspended, which `Instant` does not count.

use std::time::{Duration, Instant};

use crate::Millis;

/// One moment on the data plane's clock and on the lease clock. Only the latter includes suspend.
#[derive(Clone, Copy, Debug)]
pub struct Now {
    pub instant: Instant,
    pub boot_ms: Millis,
}

/// Shorter differences add up until they reach this. It is far above the error of one reading.
const MIN_SUSPEND_TIME: Duration = Duration::from_millis(500);

pub(crate) struct SuspendDetector {
    baseline: Now,
}

impl SuspendDetector {
    pub fn new(now: Now) -> Self {
        Self { baseline: now }
    }

    /// Returns how far the lease clock has run ahead of `Instant` since the previous result.
    pub fn take_suspend_time(&mut self, now: Now) -> Option<Duration> {
        let total_time = Duration::from_millis(now.boot_ms.saturating_sub(self.baseline.boot_ms));
        let suspend_time = total_time.saturating_sub(now.instant - self.baseline.instant);
        if suspend_time < MIN_SUSPEND_TIME {
            return None;
        }
        self.baseline = now;
        Some(suspend_time)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;

    #[test]
    fn each_suspend_is_reported_once_and_short_ones_add_up() {
        let start = Instant::now();
        let mut detector = SuspendDetector::new(Now { instant: start, boot_ms: 7000 });
        let test_cases = [
            (1000, 7999, None),
            (2000, 9300, None),
            (3000, 10_600, Some(600)),
            (4000, 211_600, Some(200_000)),
            (5000, 212_600, None),
        ];
        for (elapsed_ms, boot_ms, expected_ms) in test_cases {
            let now = Now { instant: start + Duration::from_millis(elapsed_ms), boot_ms };
            let expected = expected_ms.map(Duration::from_millis);
            assert_eq!(detector.take_suspend_time(now), expected, "elapsed_ms={elapsed_ms}");
        }
    }
}
