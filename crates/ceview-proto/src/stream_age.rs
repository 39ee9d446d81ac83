//! Finds the frames that a relay connection has held for too long (`journal/relay-stream-age.md`).
//!
//! TCP keeps what it cannot deliver, in buffers that neither end can inspect. So the sender writes
//! its clock into the stream, and the receiver compares how far the two clocks have advanced.

use std::time::Duration;

/// A frame that is this much later than those of an empty connection is stale.
pub(crate) const MAX_FRAME_AGE: Duration = Duration::from_secs(2);
/// The sender's clock may be slow by one part in this many.
const DRIFT_DIVISOR: u32 = 1000;

/// All arguments named `now` are times on the receiver's clock.
#[derive(Default)]
pub(crate) struct AgeFilter {
    newest: Option<Sample>,
}

#[derive(Clone, Copy)]
struct Sample {
    sent_ms: u32,
    read_at: Duration,
    delay: Duration,
}

impl AgeFilter {
    /// Records the sender's clock for the frames that follow. `sent_ms` wraps around.
    pub fn record_timestamp(&mut self, sent_ms: u32, now: Duration) {
        let delay = self.newest.map_or(Duration::ZERO, |previous| {
            let sender_time = Duration::from_millis(sent_ms.wrapping_sub(previous.sent_ms).into());
            let receiver_time = now - previous.read_at;
            (previous.delay + receiver_time)
                .saturating_sub(sender_time + sender_time / DRIFT_DIVISOR)
        });
        self.newest = Some(Sample { sent_ms, read_at: now, delay });
    }

    /// Returns whether the frame that was just read is stale. Without timestamps, none is.
    pub fn is_frame_stale(&self, now: Duration) -> bool {
        self.newest.is_some_and(|sample| sample.delay + (now - sample.read_at) > MAX_FRAME_AGE)
    }

    /// Makes the current delay the baseline, because the link is slow or the sender's clock has paused.
    pub fn accept_delay(&mut self, now: Duration) {
        if let Some(sample) = &mut self.newest {
            (sample.read_at, sample.delay) = (now, Duration::ZERO);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the indexes of the stale frames, given when each was sent and read in milliseconds.
    fn list_discarded(frames: impl IntoIterator<Item = (u64, u64)>) -> Vec<usize> {
        let mut filter = AgeFilter::default();
        let is_discarded = |&(_, (sent_ms, read_ms)): &(usize, (u64, u64))| {
            filter.record_timestamp(sent_ms as u32, Duration::from_millis(read_ms));
            filter.is_frame_stale(Duration::from_millis(read_ms))
        };
        frames.into_iter().enumerate().filter(is_discarded).map(|(index, _)| index).collect()
    }

    #[test]
    fn only_the_old_frames_of_a_stall_are_discarded() {
        // The sender's clock wraps around during the stall.
        let origin_ms = u64::from(u32::MAX) - 4000;
        let read_times = [50, 1050, 7500, 7500, 7500, 7500, 7500, 7500, 8050];
        let frames = (0..).map(|index| origin_ms + 1000 * index).zip(read_times);
        assert_eq!(list_discarded(frames), [2, 3, 4, 5]);
    }

    #[test]
    fn a_slow_clock_at_the_sender_costs_no_frame_in_100_days() {
        assert_eq!(list_discarded((0..108_000).map(|it| (it * 79_960, it * 80_000))), []);
    }

    #[test]
    fn an_accepted_delay_makes_no_later_frame_stale() {
        let mut filter = AgeFilter::default();
        for (sent_s, read_s, expected) in [(0, 0, false), (1, 61, true), (2, 62, false)] {
            let now = Duration::from_secs(read_s);
            filter.record_timestamp(1000 * sent_s, now);
            assert_eq!(filter.is_frame_stale(now), expected, "sent_s={sent_s}");
            filter.accept_delay(now);
        }
    }
}
