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
const MIN_HORIZON: Duration = Duration::from_millis(250);
/// The kernel's counters are read this often while the window has room, and no more often kept.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(10);

/// Small frames are written until the window is exceeded by this much. The frame that fills the window
/// can take 1,400 bytes of it.
const SMALL_FRAME_RESERVE: u64 = 2000;

#[derive(Clone, Copy)]
struct Sample {
    at: Instant,
    acked_byte_count: u64,
    /// The maxima of the writes that were acknowledged since the previous sample.
    max_delay: Duration,
    max_flight_size: u64,
}

/// The writes of one `SAMPLE_INTERVAL`.
struct PendingWrite {
    at: Instant,
    /// The connection's total of written bytes after the write.
    end_offset: u64,
    /// The bytes that were unacknowledged after the write.
    flight_size: u64,
}

pub(crate) struct SendWindow {
    size: u64,
    /// As of the last update.
    acked_byte_count: u64,
    unacked_byte_count: u64,
    /// The first is the newest one that is a horizon old, if any is.
    samples: VecDeque<Sample>,
    pending_writes: VecDeque<PendingWrite>,
}

impl SendWindow {
    pub fn new() -> Self {
        Self {
            size: INITIAL_SIZE,
            acked_byte_count: 0,
            unacked_byte_count: 0,
            samples: VecDeque::new(),
            pending_writes: VecDeque::new(),
        }
    }

    /// Returns how many bytes may be written. The last frame can exceed that.
    pub fn get_allowance(&self) -> usize {
        self.size.saturating_sub(self.unacked_byte_count) as usize
    }

    /// Like [`Self::get_allowance`], for small frames.
    pub fn get_small_frame_allowance(&self) -> usize {
        (self.size + SMALL_FRAME_RESERVE).saturating_sub(self.unacked_byte_count) as usize
    }

    pub fn record_write(&mut self, size: usize, now: Instant) {
        self.unacked_byte_count += size as u64;
        let flight_size = self.unacked_byte_count;
        let recent = self.pending_writes.pop_back_if(|write| now < write.at + SAMPLE_INTERVAL);
        self.pending_writes.push_back(PendingWrite {
            at: recent.map_or(now, |write| write.at),
            end_offset: self.acked_byte_count + flight_size,
            flight_size,
        });
    }

    pub fn needs_update(&self, now: Instant) -> bool {
        self.get_allowance() == 0 || self.is_sample_due(now)
    }

    fn is_sample_due(&self, now: Instant) -> bool {
        self.samples.back().is_none_or(|newest| now >= newest.at + SAMPLE_INTERVAL)
    }

    pub fn update(&mut self, statistics: &StreamStatistics, now: Instant) {
        let acked_byte_count = statistics.acked_byte_count;
        (self.acked_byte_count, self.unacked_byte_count) =
            (acked_byte_count, statistics.unacked_byte_count);
        if self.is_sample_due(now) {
            let (max_delay, max_flight_size) = (Duration::ZERO, 0);
            self.samples.push_back(Sample {
                at: now,
                acked_byte_count,
                max_delay,
                max_flight_size,
            });
        }
        let newest = self.samples.back_mut().expect("a sample is due if there is none");
        while let Some(write) =
            self.pending_writes.pop_front_if(|write| write.end_offset <= acked_byte_count)
        {
            newest.max_delay = newest.max_delay.max(now - write.at);
            newest.max_flight_size = newest.max_flight_size.max(write.flight_size);
        }
        let horizon = MIN_HORIZON.max(2 * statistics.min_round_trip_time + HORIZON_MARGIN);
        while self.samples.get(1).is_some_and(|next| now >= next.at + horizon) {
            self.samples.pop_front();
        }
        let oldest = self.samples[0];
        let scale_to_horizon = |size: u64, duration: Duration| {
            (size as f64 * horizon.div_duration_f64(duration.max(SAMPLE_INTERVAL / 10))) as u64
        };
        let delivered = acked_byte_count.saturating_sub(oldest.acked_byte_count);
        let delivered = scale_to_horizon(delivered, horizon.max(now - oldest.at));
        if self.pending_writes.front().is_some_and(|write| now >= write.at + horizon) {
            self.size = delivered.clamp(MIN_SIZE, self.size);
        } else if delivered > self.size {
            // After a loss or a queue on the return path, acknowledgements arrive faster than the link
            // delivers. So the window grows only by the factor that the longest delay leaves of `horizon`.
            let (delay, flight_size) = self.samples.iter().fold((Duration::ZERO, 0), |max, it| {
                (max.0.max(it.max_delay), max.1.max(it.max_flight_size))
            });
            self.size = scale_to_horizon(flight_size, delay).clamp(self.size, delivered);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FRAME_SIZE: u64 = 1350;

    /// Saturates a link for 10 s at each of `rates`, in bytes a second. Returns the rate of delivery and
    /// the longest queue in the last 5 s. No acknowledgement arrives in the first `ack_pause_ms` of a second.
    fn run_transfer(rates: &[u64], round_trip_ms: usize, ack_pause_ms: usize) -> (u64, u64) {
        let (mut window, started_at) = (SendWindow::new(), Instant::now());
        let (mut written, mut delivered, mut queue_sizes) =
            (0, vec![0; round_trip_ms + 1], Vec::new());
        for (rate, time_ms) in rates.iter().flat_map(|&rate| [rate; 10_000]).zip(0..) {
            let paused_ms = Some(time_ms % 1000).filter(|&it| it < ack_pause_ms).unwrap_or(0);
            let acked_byte_count = delivered[time_ms - paused_ms];
            let statistics = StreamStatistics {
                acked_byte_count,
                unacked_byte_count: written - acked_byte_count,
                min_round_trip_time: Duration::from_millis(round_trip_ms as u64),
                ..StreamStatistics::default()
            };
            let now = started_at + Duration::from_millis(time_ms as u64);
            window.update(&statistics, now);
            let size = (window.get_allowance() as u64).next_multiple_of(FRAME_SIZE);
            if size > 0 {
                window.record_write(size as usize, now);
            }
            written += size;
            let total = written.min(delivered[delivered.len() - 1] + rate / 1000);
            delivered.push(total);
            queue_sizes.push(written - total);
        }
        let byte_count = delivered[delivered.len() - 1] - delivered[delivered.len() - 5001];
        (byte_count / 5, *queue_sizes.iter().rev().take(5000).max().unwrap())
    }

    #[test]
    fn a_burst_of_acknowledgements_does_not_lengthen_the_queue() {
        const RATE: u64 = 16_000;
        let max_size = RATE * MIN_HORIZON.as_millis() as u64 / 1000 + FRAME_SIZE;
        for ack_pause_ms in (0..800).step_by(20) {
            let (_, queue_size) = run_transfer(&[RATE], 1, ack_pause_ms);
            assert!(queue_size <= max_size, "ack_pause_ms={ack_pause_ms} queue_size={queue_size}");
        }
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
                (run_transfer(rates, round_trip_ms, 0), rates[rates.len() - 1]);
            let case = format!(
                "rates={rates:?} round_trip_ms={round_trip_ms} rate={rate} queue_size={queue_size}"
            );
            assert!(rate >= link_rate * 95 / 100 && queue_size < link_rate / 2, "{case}");
        }
    }
}
