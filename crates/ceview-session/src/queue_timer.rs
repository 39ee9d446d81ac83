//! Measures how long items wait in a first-in, first-out queue, without a time for each item.

use std::time::{Duration, Instant};

/// Times the newest item of one sample until it has left, and then takes the next sample.
#[derive(Debug, Default)]
pub struct QueueTimer {
    /// When the sample was taken, and how many items will have left with its newest one.
    sample: Option<(Instant, u64)>,
}

impl QueueTimer {
    /// Returns a time for which an item in the queue has waited. `taken_count` items have ever left the
    /// queue, and `length` are in it.
    pub fn measure_delay(&mut self, taken_count: u64, length: usize, now: Instant) -> Duration {
        self.sample.take_if(|&mut (_, end)| taken_count >= end);
        now - self.sample.get_or_insert((now, taken_count + length as u64)).0
    }
}
