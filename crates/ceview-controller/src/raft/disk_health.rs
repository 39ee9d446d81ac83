//! What the writes to the log show about the disk. No I/O.

use std::time::{Duration, Instant};

/// A disk hangs once a write has taken this long, or up to twice as long after other slow writes.
pub const HANG_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct DiskHealth {
    /// Why the last attempt to write failed.
    pub error: Option<String>,
    /// When the oldest unfinished write was queued.
    pending_since: Option<Instant>,
    /// The longest write since the last vote.
    pub max_latency: Duration,
    /// The longest write, less a quarter for each later one.
    recent_latency: Duration,
}

impl DiskHealth {
    pub fn record_pending_write(&mut self, now: Instant) {
        self.pending_since.get_or_insert(now);
    }

    /// Returns whether an earlier attempt had failed.
    pub fn record_success(&mut self, now: Instant) -> bool {
        let latency =
            if self.error.is_some() { Duration::ZERO } else { self.get_pending_time(now) };
        (self.max_latency, self.pending_since) = (self.max_latency.max(latency), None);
        self.recent_latency = latency.max(self.recent_latency * 3 / 4);
        self.error.take().is_some()
    }

    fn get_pending_time(&self, now: Instant) -> Duration {
        self.pending_since.map_or(Duration::ZERO, |time| now - time)
    }

    /// Returns the longest duration of a write since the last vote, an unfinished one included.
    pub fn get_latency(&self, now: Instant) -> Duration {
        self.max_latency.max(self.get_pending_time(now))
    }

    pub fn describe_problem(&self, now: Instant) -> Option<String> {
        let elapsed = self.get_pending_time(now);
        // A large write takes two syncs, and an election on equally slow disks takes ten.
        let timeout = HANG_TIMEOUT + HANG_TIMEOUT.min(2 * self.recent_latency);
        self.error.clone().or((elapsed >= timeout).then(|| {
            format!("cannot write the log: the disk has not answered for {} s", elapsed.as_secs())
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_hung(earlier_latencies_ms: &[u64], pending_ms: u64) -> bool {
        let (mut health, mut now) = (DiskHealth::default(), Instant::now());
        for &latency_ms in earlier_latencies_ms {
            health.record_pending_write(now);
            now += Duration::from_millis(latency_ms);
            health.record_success(now);
        }
        health.record_pending_write(now);
        health.describe_problem(now + Duration::from_millis(pending_ms)).is_some()
    }

    #[test]
    fn a_large_write_to_a_steadily_slow_disk_is_no_hang() {
        assert!(!is_hung(&[3000, 1000], 7000));
        assert!(is_hung(&[3000, 9000], 10_000));
        assert!(is_hung(&[&[60_000], &[0; 50][..]].concat(), 5001));
    }
}
