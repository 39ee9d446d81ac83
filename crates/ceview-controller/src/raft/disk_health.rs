//! What the writes to the log show about the disk. No I/O.

use std::time::{Duration, Instant};

/// A disk hangs once a write has taken this long.
pub const HANG_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct DiskHealth {
    /// Why the last attempt to write failed.
    pub error: Option<String>,
    /// When the oldest unfinished write was queued.
    pending_since: Option<Instant>,
    recent_latencies: [Duration; 4],
}

impl DiskHealth {
    pub fn record_pending_write(&mut self, now: Instant) {
        self.pending_since.get_or_insert(now);
    }

    /// Returns whether an earlier attempt had failed.
    pub fn record_success(&mut self, now: Instant) -> bool {
        let latency =
            if self.error.is_some() { Duration::ZERO } else { self.get_pending_time(now) };
        self.recent_latencies.rotate_right(1);
        (self.recent_latencies[0], self.pending_since) = (latency, None);
        self.error.take().is_some()
    }

    fn get_pending_time(&self, now: Instant) -> Duration {
        self.pending_since.map_or(Duration::ZERO, |time| now - time)
    }

    /// Returns the longest duration of the recent writes, an unfinished one included.
    pub fn get_latency(&self, now: Instant) -> Duration {
        self.recent_latencies.into_iter().fold(self.get_pending_time(now), Ord::max)
    }

    pub fn describe_problem(&self, now: Instant) -> Option<String> {
        let elapsed = self.get_pending_time(now);
        self.error.clone().or((elapsed >= HANG_TIMEOUT).then(|| {
            format!("cannot write the log: the disk has not answered for {} s", elapsed.as_secs())
        }))
    }
}
