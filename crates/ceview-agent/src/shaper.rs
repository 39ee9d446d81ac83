//! Applies the conditions of a [`LinkShaper`](crate::hooks::LinkShaper).

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use crate::hooks::LinkCondition;

/// The time that Linux waits beyond a round trip before it retransmits a TCP segment.
const MIN_RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
/// Bounds the delay of a message on a link that loses everything.
const MAX_RETRANSMISSION_COUNT: u32 = 8;

impl LinkCondition {
    /// Returns the delay of one datagram, or `None` if it is lost.
    pub(crate) fn sample_datagram_delay(&self) -> Option<Duration> {
        (!self.is_blackholed && !self.sample_loss()).then(|| self.sample_delay())
    }

    /// Returns the delay of one TCP segment, with its retransmissions.
    pub(crate) fn sample_segment_delay(&self) -> Duration {
        let timeout = MIN_RETRANSMISSION_TIMEOUT + 2 * self.delay + self.jitter;
        let losses = (0..MAX_RETRANSMISSION_COUNT).take_while(|_| self.sample_loss());
        self.sample_delay() + losses.map(|attempt| timeout * (1 << attempt)).sum::<Duration>()
    }

    fn sample_loss(&self) -> bool {
        self.loss > 0.0 && rand::random::<f64>() < self.loss
    }

    fn sample_delay(&self) -> Duration {
        if self.jitter.is_zero() {
            self.delay
        } else {
            self.delay + self.jitter.mul_f64(rand::random())
        }
    }
}

/// Items in transit, ordered by arrival time and then by insertion.
pub(crate) struct DelayQueue<T> {
    items: BTreeMap<(Instant, u64), T>,
    insert_count: u64,
}

impl<T> Default for DelayQueue<T> {
    fn default() -> Self {
        Self { items: BTreeMap::new(), insert_count: 0 }
    }
}

impl<T> DelayQueue<T> {
    const CAPACITY: usize = 1 << 14;

    pub fn is_full(&self) -> bool {
        self.items.len() >= Self::CAPACITY
    }

    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    pub fn insert(&mut self, arrives_at: Instant, item: T) {
        self.insert_count += 1;
        self.items.insert((arrives_at, self.insert_count), item);
    }

    /// Inserts `item` so that it does not overtake an earlier one.
    pub fn append(&mut self, arrives_at: Instant, item: T) {
        let last_arrival = self.items.last_key_value().map_or(arrives_at, |(key, _)| key.0);
        self.insert(arrives_at.max(last_arrival), item);
    }

    pub fn get_next_arrival(&self) -> Option<Instant> {
        self.items.first_key_value().map(|(key, _)| key.0)
    }

    pub fn pop_arrived(&mut self, now: Instant) -> Option<T> {
        self.items.first_entry().filter(|entry| entry.key().0 <= now).map(|entry| entry.remove())
    }
}
