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
    /// The longest write since the last vote.
    pub max_latency: Duration,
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
        self.error.clone().or((elapsed >= HANG_TIMEOUT).then(|| {
            format!("cannot write the log: the disk has not answered for {} s", elapsed.as_secs())
        }))
    }
}
