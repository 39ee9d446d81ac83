//! Finds the messages of a session that a later one has overtaken by a long time.

use std::time::{Duration, Instant};

/// A message is late if one with a higher counter arrived this much earlier. Two working paths differ
/// by less. In steady traffic, a message is found to be late at twice this delay at the latest.
const MAX_REORDER_DELAY: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct LatenessFilter {
    /// Each lower counter is late.
    min_counter: u64,
    /// The next `min_counter`, and when it takes effect.
    pending: Option<(u64, Instant)>,
}

impl LatenessFilter {
    /// Records an authentic message, and returns whether it is late.
    pub fn record_counter(&mut self, counter: u64, now: Instant) -> bool {
        if let Some((pending_counter, _)) = self.pending.take_if(|(_, at)| now >= *at) {
            self.min_counter = pending_counter;
        }
        let is_late = counter < self.min_counter;
        if !is_late {
            self.pending.get_or_insert((counter, now + MAX_REORDER_DELAY));
        }
        is_late
    }
}
