//! The pings of one connection, which measure its round trip and serve as receipts.
//!
//! The kernel's round trip would be too short behind a carrier's TCP proxy.

use std::time::{Duration, Instant};

use crate::{Receipt, ReceiptId};

/// The first sample can fall into a reconnect storm.
const MIN_SAMPLE_COUNT: u32 = 4;
/// A sample below this needs no confirmation.
const NEGLIGIBLE_ROUND_TRIP: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(crate) struct Pings {
    /// The shortest time until a `Pong`.
    pub round_trip_time: Option<Duration>,
    /// What the answer to the last ping confirms.
    pub receipt_id: Option<ReceiptId>,
    pub receipt: Option<Receipt>,
    sample_count: u32,
    /// The number of unanswered pings, and when the last one was sent.
    unanswered: Option<(u32, Instant)>,
}

impl Pings {
    /// Returns whether to answer a message with a ping. After the first, pings go with the answers
    /// to heartbeats, which spreads them out.
    pub fn needs_sample(&self, is_heartbeat: bool) -> bool {
        let is_uncertain =
            |time| time > NEGLIGIBLE_ROUND_TRIP && self.sample_count < MIN_SAMPLE_COUNT;
        self.unanswered.is_none()
            && self.round_trip_time.is_none_or(|time| is_heartbeat && is_uncertain(time))
    }

    pub fn record_ping(&mut self, now: Instant) {
        self.unanswered =
            Some((self.unanswered.map_or(1, |(count, _)| count.saturating_add(1)), now));
    }

    pub fn handle_pong(&mut self, now: Instant) {
        let Some((count, sent_at)) = self.unanswered.take() else { return };
        if count > 1 {
            self.unanswered = Some((count - 1, sent_at));
            return;
        }
        let round_trip_time = self.round_trip_time.unwrap_or(Duration::MAX).min(now - sent_at);
        self.round_trip_time = Some(round_trip_time);
        self.sample_count = self.sample_count.saturating_add(1);
        self.receipt =
            self.receipt_id.take().map(|id| Receipt { id, received_at: now, round_trip_time });
    }
}
