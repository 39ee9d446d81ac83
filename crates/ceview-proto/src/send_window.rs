//! Limits the bytes that a relay's TLS connection has in flight to what its path delivers soon.
//!
//! TCP fills the queue of a slow link until that drops a segment, and every flow in the connection then
//! waits for the retransmission. With this limit the backlog stays in the sender's fair queue.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use crate::StreamStatistics;

/// Lets two full segments go, which the receiver acknowledges without a delay.
const MIN_SIZE: u64 = 2000;
const INITIAL_SIZE: u64 = 4000;
/// The window is what the path has delivered in two round trips and `HORIZON_MARGIN`, or in `MIN_HORIZON`.
/// That leaves room to grow, and for a queue that other traffic causes.
const HORIZON_MARGIN: Duration = Duration::from_millis(100);
const MIN_HORIZON: Duration = Duration::from_millis(300);
/// The kernel's counters are read this often while the window has room, and no more often kept.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Clone, Copy)]
struct Sample {
    at: Instant,
    acked_byte_count: u64,
    written_byte_count: u64,
}

pub(crate) struct SendWindow {
    size: u64,
    /// The bytes that may be written before the next update.
    allowance: u64,
    /// The first is the newest one that is a horizon old, if any is.
    samples: VecDeque<Sample>,
}

impl SendWindow {
    pub fn new() -> Self {
        Self { size: INITIAL_SIZE, allowance: 0, samples: VecDeque::new() }
    }

    /// Returns how many bytes may be written. The last frame can exceed that.
    pub fn get_allowance(&self) -> usize {
        self.allowance as usize
    }

    pub fn record_write(&mut self, size: usize) {
        self.allowance = self.allowance.saturating_sub(size as u64);
    }

    pub fn needs_update(&self, now: Instant) -> bool {
        self.allowance == 0 || self.is_sample_due(now)
    }

    fn is_sample_due(&self, now: Instant) -> bool {
        self.samples.back().is_none_or(|newest| now >= newest.at + SAMPLE_INTERVAL)
    }

    pub fn update(&mut self, statistics: &StreamStatistics, now: Instant) {
        let StreamStatistics { acked_byte_count, unacked_byte_count, .. } = *statistics;
        let horizon = MIN_HORIZON.max(2 * statistics.min_round_trip_time + HORIZON_MARGIN);
        while self.samples.get(1).is_some_and(|next| now >= next.at + horizon) {
            self.samples.pop_front();
        }
        if let Some(oldest) = self.samples.front() {
            let age = now - oldest.at;
            let delivered = acked_byte_count.saturating_sub(oldest.acked_byte_count);
            let delivered = (delivered as f64 * horizon.div_duration_f64(age.max(horizon))) as u64;
            // A connection that has had little to send keeps its window.
            let is_delayed = age >= horizon && acked_byte_count < oldest.written_byte_count;
            self.size = delivered.max(if is_delayed { MIN_SIZE } else { self.size });
        }
        self.allowance = self.size.saturating_sub(unacked_byte_count);
        if self.is_sample_due(now) {
            let written_byte_count = acked_byte_count + unacked_byte_count;
            self.samples.push_back(Sample { at: now, acked_byte_count, written_byte_count });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FRAME_SIZE: u64 = 1350;

    /// Saturates a link for 10 s at each of `rates`, in bytes a second. Returns the rate of delivery and
    /// the longest queue in the last 5 s.
    fn run_transfer(rates: &[u64], round_trip_ms: usize) -> (u64, u64) {
        let (mut window, started_at) = (SendWindow::new(), Instant::now());
        let (mut written, mut delivered, mut queue_sizes) =
            (0, vec![0; round_trip_ms + 1], Vec::new());
        for (rate, time_ms) in rates.iter().flat_map(|&rate| [rate; 10_000]).zip(0..) {
            let acked_byte_count = delivered[time_ms];
            let statistics = StreamStatistics {
                acked_byte_count,
                unacked_byte_count: written - acked_byte_count,
                min_round_trip_time: Duration::from_millis(round_trip_ms as u64),
                ..StreamStatistics::default()
            };
            window.update(&statistics, started_at + Duration::from_millis(time_ms as u64));
            written += (window.get_allowance() as u64).next_multiple_of(FRAME_SIZE);
            let total = written.min(delivered[delivered.len() - 1] + rate / 1000);
            delivered.push(total);
            queue_sizes.push(written - total);
        }
        let byte_count = delivered[delivered.len() - 1] - delivered[delivered.len() - 5001];
        (byte_count / 5, *queue_sizes.iter().rev().take(5000).max().unwrap())
    }

    #[test]
    fn a_transfer_fills_the_link_and_queues_under_half_a_second() {
        let cases: [(&[u64], usize); 5] = [
            (&[16_000], 1),
            (&[16_000], 150),
            (&[100_000, 16_000], 40),
            (&[16_000, 12_000_000], 40),
            (&[12_000_000], 300),
        ];
        for (rates, round_trip_ms) in cases {
            let ((rate, queue_size), link_rate) =
                (run_transfer(rates, round_trip_ms), rates[rates.len() - 1]);
            let case = format!(
                "rates={rates:?} round_trip_ms={round_trip_ms} rate={rate} queue_size={queue_size}"
            );
            assert!(rate >= link_rate * 95 / 100 && queue_size < link_rate / 2, "{case}");
        }
    }
}
