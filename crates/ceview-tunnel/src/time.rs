//! Deadlines, retransmission schedules and handshake timestamps.

use std::time::{Duration, Instant};

/// Finds the earliest of the future instants that one pass over a state machine asks about.
pub(crate) struct Deadline {
    pub now: Instant,
    pub next: Option<Instant>,
}

impl Deadline {
    pub fn new(now: Instant) -> Self {
        Self { now, next: None }
    }

    /// Returns whether `instant <= now`, and records `instant` otherwise.
    pub fn has_passed(&mut self, instant: Instant) -> bool {
        if instant > self.now {
            self.record(Some(instant));
        }
        instant <= self.now
    }

    pub fn record(&mut self, instant: Option<Instant>) {
        self.next = self.next.into_iter().chain(instant).min();
    }
}

/// An exponential retransmission schedule, whose round 0 is due at once.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Backoff {
    pub round: u32,
    pub due_at: Option<Instant>,
}

impl Backoff {
    pub fn is_due(&self, deadline: &mut Deadline) -> bool {
        self.due_at.is_none_or(|due_at| deadline.has_passed(due_at))
    }

    /// Makes the next round due now if it is more than `max_delay` away.
    pub fn end_long_delay(&mut self, now: Instant, max_delay: Duration) {
        self.due_at.take_if(|due_at| *due_at > now + max_delay);
    }

    /// If a round is due, schedules the next one and returns the number of the due one.
    pub fn take_round(
        &mut self,
        deadline: &mut Deadline,
        first_interval: Duration,
        max_interval: Duration,
    ) -> Option<u32> {
        if !self.is_due(deadline) {
            return None;
        }
        let round = self.round;
        let interval = first_interval * (1 << round.min(16));
        *self = Self {
            round: round.saturating_add(1),
            due_at: Some(deadline.now + interval.min(max_interval)),
        };
        deadline.record(self.due_at);
        Some(round)
    }
}

/// Issues strictly increasing timestamps, which replay protection at the receiver requires.
pub(crate) struct TimestampClock {
    pub origin: Instant,
    origin_unix_time: Duration,
    newest: Instant,
}

impl TimestampClock {
    pub fn new(now: Instant, unix_time: Duration) -> Self {
        Self { origin: now, origin_unix_time: unix_time, newest: now }
    }

    /// Returns `now`, or the first nanosecond after the previous result if that is later.
    pub fn issue_timestamp(&mut self, now: Instant) -> Instant {
        self.newest = now.max(self.newest + Duration::from_nanos(1));
        self.newest
    }

    /// Like [`Self::issue_timestamp`], at least `spacing` after the previous result.
    pub fn issue_spaced_timestamp(&mut self, now: Instant, spacing: Duration) {
        self.newest = now.max(self.newest + spacing);
    }

    /// Returns the newest timestamp as a time since the Unix epoch.
    pub fn get_high_water(&self) -> Duration {
        self.origin_unix_time + (self.newest - self.origin)
    }
}
