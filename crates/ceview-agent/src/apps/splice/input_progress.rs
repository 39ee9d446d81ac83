//! Decides whether a local writer that sends nothing has more data in its buffers.
//!
//! A TCP sends full segments while it has a backlog, so silence after one is the link's and not the
//! writer's. Off loopback, data can also be in flight, and the answer to a probe arrives behind that.

use std::time::Duration;

use super::stop::STALL_TIMEOUT;

pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// On loopback, a writer that leaves its connection empty for this long in all is not sending from its buffers.
pub(super) const MAX_LOOPBACK_PAUSE: Duration = Duration::from_millis(500);
/// A writer of whom this much was unread may have been blocked, and can need a retransmission timeout.
const MIN_BLOCKED_LENGTH: usize = 16 << 10;
/// Only loopback has larger segments, and an application's writes often have their length.
const MAX_LINK_SEGMENT_LENGTH: u32 = 9000;
/// Answers that are this far apart, without data between them, confirm that nothing is in flight.
const MIN_CONFIRMED_PAUSE: Duration = Duration::from_millis(800);
/// Segments that are shorter than this end's can be full ones from a tunnel, or an endless series of
/// messages of one length. They count as a backlog for this long in all.
const AMBIGUOUS_BACKLOG_TIMEOUT: Duration = Duration::from_secs(120);

/// What the kernel has counted for a connection.
#[derive(Clone, Copy, Default)]
pub(super) struct ReceiveCounters {
    pub send_segment_length: u32,
    /// The kernel's estimate of the writer's full segment. Messages of one size can also set it.
    pub segment_length: u32,
    pub data_age: Duration,
    /// Omits the bytes behind a lost segment.
    pub byte_count: u64,
    pub segment_count: u32,
    pub data_segment_count: u32,
}

impl ReceiveCounters {
    /// Returns whether full segments can have carried `byte_count` bytes.
    fn is_full(&self, byte_count: u64) -> bool {
        // The two directions can differ by the headers of a tunnel.
        let min_length = (self.send_segment_length - self.send_segment_length / 4).max(1);
        (min_length..=MAX_LINK_SEGMENT_LENGTH).contains(&self.segment_length)
            && byte_count.is_multiple_of(self.segment_length.into())
    }
}

/// What a pause has shown about a local writer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Pause {
    /// The agent has all that was written.
    Idle,
    /// More data and a FIN can be waiting for the link or a retransmission.
    Unconfirmed,
}

/// The progress of a local stream since its connection began to end. Polls are counted, so that a pause of
/// this process is none of the writer.
pub(super) struct InputProgress {
    is_loopback: bool,
    counters: ReceiveCounters,
    /// The last segments were full, or behind a lost one.
    is_backlogged: bool,
    /// Since the last data.
    silence: Duration,
    /// The total of the silences that followed a short segment.
    pause: Duration,
    /// The time that counts toward [`AMBIGUOUS_BACKLOG_TIMEOUT`].
    ambiguous_backlog_duration: Duration,
    /// The value of `silence` at the first answer since the last data.
    first_answer: Option<Duration>,
    is_pause_confirmed: bool,
}

impl InputProgress {
    pub fn new(counters: ReceiveCounters, is_loopback: bool) -> Self {
        Self {
            is_loopback,
            counters,
            is_backlogged: counters.byte_count > 0
                && counters.data_age < STALL_TIMEOUT
                && counters.is_full(counters.byte_count),
            silence: Duration::ZERO,
            pause: Duration::ZERO,
            ambiguous_backlog_duration: Duration::ZERO,
            first_answer: None,
            is_pause_confirmed: false,
        }
    }

    /// Returns whether the wait for this stream can be long.
    pub fn is_slow(&self) -> bool {
        !self.is_loopback || self.is_backlogged
    }

    /// Must follow each [`POLL_INTERVAL`] that began with nothing to read.
    pub fn record_poll(&mut self, counters: ReceiveCounters) {
        let previous = std::mem::replace(&mut self.counters, counters);
        if !self.is_backlogged {
            self.pause += POLL_INTERVAL;
        } else if counters.segment_length < counters.send_segment_length {
            self.ambiguous_backlog_duration += POLL_INTERVAL;
        }
        self.silence += POLL_INTERVAL;
        if counters.data_segment_count != previous.data_segment_count {
            self.is_backlogged = counters.is_full(counters.byte_count - previous.byte_count);
            (self.first_answer, self.is_pause_confirmed) = (None, false);
            if counters.byte_count != previous.byte_count {
                self.silence = Duration::ZERO;
            }
        } else if counters.segment_count != previous.segment_count {
            let first_answer = *self.first_answer.get_or_insert(self.silence);
            self.is_pause_confirmed |= self.silence >= first_answer + MIN_CONFIRMED_PAUSE;
        }
    }

    /// Returns the verdict, if the wait is over. `read_length` bytes were read since [`Self::new`].
    pub fn find_pause(&self, read_length: usize) -> Option<Pause> {
        let (is_confirmed, is_overdue) = match (self.is_backlogged, self.is_loopback) {
            (true, _) => (
                false,
                self.silence >= STALL_TIMEOUT
                    || self.ambiguous_backlog_duration >= AMBIGUOUS_BACKLOG_TIMEOUT,
            ),
            (false, true) => (
                read_length < MIN_BLOCKED_LENGTH && !self.silence.is_zero(),
                self.pause >= MAX_LOOPBACK_PAUSE,
            ),
            (false, false) => (self.is_pause_confirmed, self.pause >= STALL_TIMEOUT),
        };
        // A retransmission can take longer than two probes, so only a long silence proves a drain.
        let may_be_delayed = match self.is_loopback && !self.is_backlogged {
            true => read_length >= MIN_BLOCKED_LENGTH,
            false => !is_confirmed || self.counters.data_age < STALL_TIMEOUT,
        };
        let pause = if may_be_delayed { Pause::Unconfirmed } else { Pause::Idle };
        (is_confirmed || is_overdue).then_some(pause)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FULL_LENGTH: u64 = 1448;

    /// Polls a connection from another machine for 3 minutes. `get_segment` has the length of the segment
    /// that arrives at a time in milliseconds, which is 0 for an answer. Returns the verdict and its time.
    fn poll_remote_writer(get_segment: impl Fn(u64) -> Option<u64>) -> Option<(Pause, u64)> {
        let mut counters = ReceiveCounters {
            send_segment_length: FULL_LENGTH as u32,
            segment_length: 536,
            data_age: Duration::from_secs(60),
            ..Default::default()
        };
        let mut progress = InputProgress::new(counters, false);
        (20..180_000).step_by(20).find_map(|time_ms| {
            counters.data_age += POLL_INTERVAL;
            let segment = get_segment(time_ms);
            counters.segment_count += u32::from(segment.is_some());
            if let Some(length @ 1..) = segment {
                counters.segment_length = counters.segment_length.max(length as u32);
                counters.byte_count += length;
                counters.data_segment_count += 1;
                counters.data_age = Duration::ZERO;
            }
            progress.record_poll(counters);
            Some((progress.find_pause(counters.byte_count as usize)?, time_ms))
        })
    }

    #[test]
    fn full_segments_are_awaited_until_they_stop() {
        let get_segment = |time_ms| (time_ms % 3000 == 0).then_some(FULL_LENGTH);
        assert_eq!(poll_remote_writer(get_segment), None);
        let verdict =
            poll_remote_writer(|time_ms| get_segment(time_ms).filter(|_| time_ms <= 9000));
        assert_eq!(verdict, Some((Pause::Unconfirmed, 14_000)));
    }

    #[test]
    fn remote_writer_is_idle_only_after_two_answers() {
        let verdict = poll_remote_writer(|time_ms| (time_ms % 1000 == 300).then_some(0));
        assert_eq!(verdict, Some((Pause::Idle, 1300)));
        let verdict = poll_remote_writer(|time_ms| (time_ms == 300).then_some(0));
        assert_eq!(verdict, Some((Pause::Unconfirmed, 5000)));
    }

    #[test]
    fn heartbeats_do_not_hold_a_stop() {
        for length in [1, 600, FULL_LENGTH / 2] {
            let verdict = poll_remote_writer(|time_ms| (time_ms % 300 == 0).then_some(length));
            assert_eq!(verdict, Some((Pause::Unconfirmed, 5000)), "length={length}");
        }
    }

    /// A known issue: the counters equal those of a backlog on a slow link.
    #[test]
    #[should_panic(expected = "the stop has no end")]
    fn messages_of_the_full_segment_length_do_not_hold_a_stop() {
        let verdict = poll_remote_writer(|time_ms| (time_ms % 1000 == 0).then_some(FULL_LENGTH));
        assert!(verdict.is_some(), "the stop has no end");
    }

    /// A known issue: the counters equal those of an endless series of messages.
    #[test]
    #[should_panic(expected = "the stop cuts a moving upload")]
    fn upload_in_segments_below_the_full_length_is_awaited_to_its_end() {
        let verdict = poll_remote_writer(|_| Some(FULL_LENGTH - 80));
        assert!(verdict.is_none(), "the stop cuts a moving upload");
    }

    #[test]
    fn large_messages_of_one_length_hold_a_stop_for_a_limited_time() {
        for (length, interval_ms) in [(1200, 1000), (1316, 40), (FULL_LENGTH - 1, 3000)] {
            let get_segment = |time_ms| (time_ms % interval_ms == 0).then_some(length);
            let expected = Some((Pause::Unconfirmed, interval_ms + 120_000));
            assert_eq!(poll_remote_writer(get_segment), expected, "length={length}");
        }
    }
}
