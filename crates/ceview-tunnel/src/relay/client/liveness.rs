//! Notices that a relay, or the TLS connection to it, no longer carries a link's frames.
//!
//! A NAT that has dropped a mapping can discard TCP segments without a reset, and a machine without
//! power sends none either. Only a missing answer shows that.

use std::time::{Duration, Instant};

use super::route::FIRST_QUERY_INTERVAL;
use crate::time::Deadline;

/// Linux's shortest retransmission timeout. One lost segment must not cause a dial.
const TCP_RETRANSMISSION_DELAY: Duration = Duration::from_millis(200);
const MAX_ROUND_TRIP: Duration = Duration::from_secs(4);

/// Each timeout beyond this count doubles the next one, so that a link whose delay varies pays for
/// few handshakes. The count restarts after `TIMEOUT_RESET_INTERVAL_COUNT` keepalive intervals.
const FREE_TIMEOUT_COUNT: u32 = 2;
const MAX_TIMEOUT_EXPONENT: u32 = 4;
const TIMEOUT_RESET_INTERVAL_COUNT: u32 = 150;
/// The timeouts of several links within this time have one cause.
const TIMEOUT_COUNT_INTERVAL: Duration = Duration::from_secs(2);
/// A timeout within this time of the previous one counts even if its connection ends, because a
/// congested link must not replace its connections without pause.
const MIN_CONNECTION_LOSS_INTERVAL: Duration = Duration::from_secs(10);

/// Unanswered payloads count once in each interval, and cause a query from this count on. The last
/// packet of one exchange and the first of the next stay below it.
const PAYLOAD_COUNT_INTERVAL: Duration = Duration::from_millis(900);
const MAX_UNANSWERED_PAYLOAD_COUNT: u8 = 3;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum KeepaliveFailure {
    /// The answer has taken longer than a round trip.
    Overdue,
    /// A retransmission would have arrived too.
    TimedOut,
}

/// Lengthens the timeouts of all links of a node after repeated ones.
#[derive(Default)]
pub(super) struct TimeoutBackoff {
    count: u32,
    counted_at: Option<Instant>,
    /// The end of a connection would remove the newest timeout from `count`.
    is_provisional: bool,
}

impl TimeoutBackoff {
    pub fn record_timeout(&mut self, now: Instant) {
        if self.counted_at.is_none_or(|at| now >= at + TIMEOUT_COUNT_INTERVAL) {
            self.is_provisional =
                self.counted_at.is_none_or(|at| now >= at + MIN_CONNECTION_LOSS_INTERVAL);
            (self.count, self.counted_at) = (self.count + 1, Some(now));
        }
    }

    /// Records the end of an open connection, which shows that a recent timeout was not premature.
    pub fn record_connection_loss(&mut self, now: Instant) {
        let is_recent = self.counted_at.is_some_and(|at| now < at + MIN_CONNECTION_LOSS_INTERVAL);
        self.count -= u32::from(std::mem::take(&mut self.is_provisional) && is_recent);
    }

    pub fn update_factor(&mut self, keepalive_interval: Duration, now: Instant) -> u32 {
        let reset_time = keepalive_interval * TIMEOUT_RESET_INTERVAL_COUNT;
        if self.counted_at.is_some_and(|at| now >= at + reset_time) {
            *self = Self::default();
        }
        1 << self.count.saturating_sub(FREE_TIMEOUT_COUNT).min(MAX_TIMEOUT_EXPONENT)
    }
}

#[derive(Default)]
pub(super) struct Liveness {
    /// When the oldest keepalive that awaits an answer was sent.
    keepalive_sent_at: Option<Instant>,
    is_overdue: bool,
    round_trip: Duration,
    unanswered_payload_count: u8,
    payload_counted_at: Option<Instant>,
}

impl Liveness {
    pub fn record_keepalive(&mut self, now: Instant) {
        self.keepalive_sent_at.get_or_insert(now);
    }

    /// Returns whether payloads have been unanswered for so long that a query is due.
    pub fn record_payload(&mut self, now: Instant) -> bool {
        if self.payload_counted_at.is_some_and(|at| now < at + PAYLOAD_COUNT_INTERVAL) {
            return false;
        }
        self.payload_counted_at = Some(now);
        self.unanswered_payload_count = self.unanswered_payload_count.saturating_add(1);
        self.unanswered_payload_count >= MAX_UNANSWERED_PAYLOAD_COUNT
    }

    /// Records the answer to the query of `queried_at`, or else to the keepalive.
    pub fn record_answer(&mut self, queried_at: Option<Instant>, now: Instant) {
        if let Some(sent_at) = queried_at.or(self.keepalive_sent_at) {
            self.round_trip = (now - sent_at).min(MAX_ROUND_TRIP);
        }
        self.cancel_checks();
    }

    /// Stops waiting for an answer, because a frame has arrived or the connection has ended.
    pub fn cancel_checks(&mut self) {
        (self.keepalive_sent_at, self.is_overdue) = (None, false);
        (self.unanswered_payload_count, self.payload_counted_at) = (0, None);
    }

    /// Returns each failure of a keepalive once. `factor` multiplies the timeouts.
    pub fn poll_failure(
        &mut self,
        deadline: &mut Deadline,
        factor: u32,
        backlog_delay: Duration,
    ) -> Option<KeepaliveFailure> {
        let sent_at = self.keepalive_sent_at? + backlog_delay;
        let answer_time = FIRST_QUERY_INTERVAL.max(self.round_trip * 5 / 4);
        if deadline.has_passed(sent_at + (2 * answer_time + TCP_RETRANSMISSION_DELAY) * factor) {
            self.cancel_checks();
            return Some(KeepaliveFailure::TimedOut);
        }
        let is_new = deadline.has_passed(sent_at + answer_time * factor)
            && !std::mem::replace(&mut self.is_overdue, true);
        is_new.then_some(KeepaliveFailure::Overdue)
    }
}
