//! Loss detection and retransmission: RACK-TLP (RFC 8985) over selective acknowledgements.
//!
//! smoltcp ignores the SACK blocks that it receives, repairs one loss per window, and waits at
//! least 1 s for any other. This module keeps a copy of each unacknowledged segment and decides
//! when to send it again. The congestion window stays smoltcp's, which is told of one loss per
//! window. `journal/tcp-stack.md` has the measurements.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use smoltcp::wire::{TcpRepr, TcpSeqNumber};
use tokio::time::Instant;

use super::segment::extract_byte;
use crate::ip::IDLE_QUEUE_CAPACITY;

/// The probe timeout before the first round-trip sample, which is that of a SYN.
const INITIAL_PROBE_TIMEOUT: Duration = Duration::from_millis(200);
/// Covers a geostationary satellite link, and keeps the first probe timeout under the 2 s of P3.
const MAX_TRUSTED_SAMPLE: Duration = Duration::from_millis(700);
/// Added to twice the round-trip time. It exceeds smoltcp's 10 ms delay of acknowledgements.
const PROBE_MARGIN: Duration = Duration::from_millis(25);
/// The interval between probes doubles. For a short segment, which cannot have filled a queue, it
/// grows only to this fraction of the time without progress.
const SHORT_BACKOFF_DIVISOR: u32 = 4;
/// Bounds how long a connection stays silent once its link is back.
const MAX_PROBE_BACKOFF: Duration = Duration::from_secs(1);
/// A longer segment is not repeated on a timeout alone, because it may only be waiting in a queue.
const MAX_SHORT_SEGMENT_LENGTH: usize = 128;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Status {
    InFlight,
    Lost,
    Sacked,
}

struct SentSegment {
    start: TcpSeqNumber,
    end: TcpSeqNumber,
    packet: Vec<u8>,
    status: Status,
    /// The latest transmission, and its position in the order of all transmissions.
    sent_at: Instant,
    send_index: u64,
    first_send_index: u64,
}

impl SentSegment {
    fn is_retransmitted(&self) -> bool {
        self.send_index != self.first_send_index
    }

    fn is_short(&self) -> bool {
        self.end - self.start <= MAX_SHORT_SEGMENT_LENGTH
    }
}

/// What acknowledgements have shown about the path.
#[derive(Default)]
struct Deliveries {
    smoothed_rtt: Option<Duration>,
    min_rtt: Option<Duration>,
    /// The send index and round-trip time of the most recently sent segment that has arrived.
    newest: Option<(u64, Duration)>,
    /// The shortest round trip that the current acknowledgement has shown.
    pending_sample: Option<Duration>,
    /// A sample was taken since the last tail loss probe (RFC 8985, section 7.3).
    has_new_sample: bool,
    /// Twice the longest wait that a probe has interrupted, until samples show a shorter round trip.
    /// Retransmitted segments give no sample, so probes wait this long (as in Karn's algorithm).
    min_probe_timeout: Duration,
}

impl Deliveries {
    fn record_delivery(&mut self, segment: &SentSegment, now: Instant) {
        let rtt = now - segment.sent_at;
        if !segment.is_retransmitted() {
            self.pending_sample = Some(self.pending_sample.map_or(rtt, |old| old.min(rtt)));
            self.min_rtt = Some(self.min_rtt.map_or(rtt, |old| old.min(rtt)));
        } else if self.min_rtt.is_none_or(|min_rtt| rtt < min_rtt * 3 / 4) {
            // This acknowledges an earlier transmission, or the path has become much shorter. Even the
            // first one has overtaken the segments before it, which would otherwise take a probe each.
            let first = self.min_rtt.map(|min_rtt| (segment.first_send_index, min_rtt));
            self.newest = self.newest.max(first);
            return;
        }
        self.newest = self.newest.max(Some((segment.send_index, rtt)));
    }

    /// Takes one sample for each acknowledgement. A segment that is acknowledged after an outage
    /// measures the outage and not the path, so a long sample counts for one probe timeout at most.
    fn update_smoothed_rtt(&mut self) {
        let Some(sample) = self.pending_sample.take() else { return };
        self.has_new_sample = true;
        self.min_probe_timeout = (2 * sample).min(self.min_probe_timeout);
        self.smoothed_rtt = Some(match self.smoothed_rtt {
            Some(old) => {
                (old * 7 + sample.min(self.get_probe_timeout().max(MAX_TRUSTED_SAMPLE))) / 8
            }
            None => sample.min(MAX_TRUSTED_SAMPLE),
        });
    }

    fn get_probe_timeout(&self) -> Duration {
        self.smoothed_rtt.map_or(INITIAL_PROBE_TIMEOUT, |rtt| 2 * rtt + PROBE_MARGIN)
    }
}

pub(super) struct Recovery {
    /// The unacknowledged segments, ordered by `end`.
    segments: VecDeque<SentSegment>,
    highest_end: Option<TcpSeqNumber>,
    send_count: u64,
    deliveries: Deliveries,
    /// One retransmission is allowed for each segment that leaves the network.
    retransmission_credit: usize,
    lost_count: usize,
    /// Losses below this sequence number belong to a congestion event that is already reported.
    recovery_end: Option<TcpSeqNumber>,
    /// When the next overtaken segment counts as lost and no longer as reordered.
    reorder_deadline: Option<Instant>,
    progress_at: Instant,
    /// The latest probe since `progress_at`.
    probed_at: Option<Instant>,
    /// The end and the send index of the first one-byte probe since `progress_at`.
    byte_probe: Option<(TcpSeqNumber, u64)>,
}

impl Recovery {
    pub fn new(now: Instant) -> Self {
        Self {
            segments: VecDeque::new(),
            highest_end: None,
            send_count: 0,
            deliveries: Deliveries::default(),
            retransmission_credit: 0,
            lost_count: 0,
            recovery_end: None,
            reorder_deadline: None,
            progress_at: now,
            probed_at: None,
            byte_probe: None,
        }
    }

    /// Returns whether everything before `seq_number` has been sent.
    pub fn was_sent(&self, seq_number: TcpSeqNumber) -> bool {
        self.highest_end.is_some_and(|highest_end| seq_number <= highest_end)
    }

    /// Returns the sequence numbers that are sent and not acknowledged, or `None` before the SYN.
    pub fn get_unacknowledged_range(&self) -> Option<Range<TcpSeqNumber>> {
        let end = self.highest_end?;
        Some(self.segments.front().map_or(end, |first| first.start)..end)
    }

    /// Returns the end of the unacknowledged segment at `index`, or `None` during loss recovery.
    pub fn get_in_order_end(&self, index: usize) -> Option<TcpSeqNumber> {
        self.segments.get(index).filter(|_| self.recovery_end.is_none()).map(|segment| segment.end)
    }

    pub fn has_lost_segments(&self) -> bool {
        self.lost_count > 0
    }

    /// Records that smoltcp sent `packet`, which occupies the sequence numbers `start..end`.
    /// Returns `false` for a retransmission that the caller must drop, because nothing shows a loss.
    pub fn record_transmission(
        &mut self,
        start: TcpSeqNumber,
        end: TcpSeqNumber,
        packet: &[u8],
        now: Instant,
    ) -> bool {
        if self.was_sent(end) {
            let first = self.segments.partition_point(|segment| segment.end <= start);
            let last = self.segments.partition_point(|segment| segment.end <= end);
            let is_needed = end - start <= MAX_SHORT_SEGMENT_LENGTH
                || self.segments.range(first..last).any(|segment| segment.status == Status::Lost);
            if is_needed {
                (first..last).for_each(|index| self.record_retransmission(index, now));
            }
            return is_needed;
        }
        if self.segments.is_empty() {
            self.record_progress(now);
        }
        self.highest_end = Some(end);
        self.send_count += 1;
        self.segments.push_back(SentSegment {
            start,
            end,
            packet: packet.to_vec(),
            status: Status::InFlight,
            sent_at: now,
            send_index: self.send_count,
            first_send_index: self.send_count,
        });
        true
    }

    fn record_retransmission(&mut self, index: usize, now: Instant) {
        let segment = &mut self.segments[index];
        if segment.status == Status::Lost {
            segment.status = Status::InFlight;
            self.lost_count -= 1;
            self.retransmission_credit = self.retransmission_credit.saturating_sub(1);
        }
        self.send_count += 1;
        (segment.sent_at, segment.send_index) = (now, self.send_count);
    }

    /// Applies the cumulative and selective acknowledgements of an inbound segment.
    pub fn handle_acknowledgement(&mut self, inbound: &TcpRepr, now: Instant) {
        let Some(ack_number) = inbound.ack_number.filter(|&number| self.was_sent(number)) else {
            return;
        };
        if !self.has_lost_segments() {
            self.retransmission_credit = 0;
        }
        while self.segments.front().is_some_and(|segment| segment.end <= ack_number) {
            self.mark_delivered(0, now);
            self.segments.pop_front();
        }
        self.trim_first_segment(ack_number, now);
        for (left, right) in inbound.sack_ranges.into_iter().flatten() {
            let (left, right) = (TcpSeqNumber(left as i32), TcpSeqNumber(right as i32));
            let first = self.segments.partition_point(|segment| segment.end <= left);
            let last = self.segments.partition_point(|segment| segment.end <= right);
            for index in first..last {
                if self.segments[index].start >= left {
                    self.mark_delivered(index, now);
                }
            }
        }
        self.deliveries.update_smoothed_rtt();
        self.recovery_end = self.recovery_end.filter(|&end| ack_number < end);
        self.detect_losses(now);
    }

    /// Handles an `ack_number` inside the first segment. If it covers just a one-byte probe, that
    /// probe has overtaken the segment, and everything else that was sent before it.
    fn trim_first_segment(&mut self, ack_number: TcpSeqNumber, now: Instant) {
        let Some(first) = self.segments.front_mut().filter(|it| it.start < ack_number) else {
            return;
        };
        first.start = ack_number;
        if let Some((_, send_index)) = self.byte_probe.filter(|&(end, _)| end == ack_number) {
            // A peer may discard data that it has selectively acknowledged.
            if first.status == Status::Sacked {
                first.status = Status::InFlight;
            }
            self.deliveries.newest = self.deliveries.newest.max(Some((send_index, Duration::ZERO)));
        }
        self.record_progress(now);
    }

    fn record_progress(&mut self, now: Instant) {
        if self.probed_at.is_some() {
            let timeout = &mut self.deliveries.min_probe_timeout;
            *timeout = (2 * (now - self.progress_at)).clamp(*timeout, MAX_PROBE_BACKOFF);
        }
        (self.progress_at, self.probed_at, self.byte_probe) = (now, None, None);
    }

    fn mark_delivered(&mut self, index: usize, now: Instant) {
        let segment = &mut self.segments[index];
        match std::mem::replace(&mut segment.status, Status::Sacked) {
            Status::Sacked => return,
            Status::Lost => self.lost_count -= 1,
            Status::InFlight => {}
        }
        self.deliveries.record_delivery(segment, now);
        // An outage leaves hundreds of short segments, which would take a round trip each. Their
        // repair doubles with each round trip instead, like the slow start bound of RFC 6937.
        self.retransmission_credit +=
            1 + usize::from(segment.is_retransmitted() && segment.is_short());
        self.record_progress(now);
    }

    /// Marks each segment that a later one has overtaken by over a quarter of a round trip.
    fn detect_losses(&mut self, now: Instant) {
        self.reorder_deadline = None;
        let Some((newest_index, rtt)) = self.deliveries.newest else { return };
        let max_age = rtt + self.deliveries.smoothed_rtt.unwrap_or_default() / 4;
        for segment in &mut self.segments {
            if segment.send_index > newest_index && !segment.is_retransmitted() {
                // Every later segment was sent later still.
                break;
            }
            if segment.status != Status::InFlight || segment.send_index > newest_index {
                continue;
            }
            let deadline = segment.sent_at + max_age;
            if deadline <= now {
                segment.status = Status::Lost;
                self.lost_count += 1;
                self.retransmission_credit = self.retransmission_credit.max(1);
            } else if self.reorder_deadline.is_none_or(|earliest| deadline < earliest) {
                self.reorder_deadline = Some(deadline);
            }
        }
    }

    /// Returns `true` once for each window of data that has a loss.
    pub fn take_congestion_event(&mut self, now: Instant) -> bool {
        if self.reorder_deadline.is_some_and(|deadline| deadline <= now) {
            self.detect_losses(now);
        }
        let is_new = self.has_lost_segments() && self.recovery_end.is_none();
        if is_new {
            self.recovery_end = self.highest_end;
        }
        is_new
    }

    /// Returns the next packet to send again: a lost segment, or a probe after a silence.
    pub fn poll_retransmission(&mut self, now: Instant) -> Option<Vec<u8>> {
        if self.has_lost_segments() && self.retransmission_credit > 0 {
            let index = self.segments.iter().position(|segment| segment.status == Status::Lost)?;
            return Some(self.retransmit_segment(index, now));
        }
        (self.get_probe_deadline()? <= now).then(|| self.build_probe(now))
    }

    /// The SACK for the last segment exposes every loss before it. If that brings nothing, the
    /// first byte is the one that the peer is sure to accept.
    ///
    /// P3 needs a probe every second, where RFC 6298 would double the interval without that limit.
    /// Those probes are short, so that they cannot fill a slow link.
    fn build_probe(&mut self, now: Instant) -> Vec<u8> {
        if self.probed_at.replace(now).is_none()
            && let Some(last) = self.segments.iter().rposition(|it| it.status != Status::Sacked)
            && (self.segments[last].is_short()
                || std::mem::take(&mut self.deliveries.has_new_sample))
        {
            return self.retransmit_segment(last, now);
        }
        let first = &self.segments[0];
        if first.is_short() {
            return self.retransmit_segment(0, now);
        }
        self.send_count += 1;
        self.byte_probe.get_or_insert((first.start + 1, self.send_count));
        extract_byte(&first.packet, Some(first.start))
    }

    fn retransmit_segment(&mut self, index: usize, now: Instant) -> Vec<u8> {
        self.record_retransmission(index, now);
        self.segments[index].packet.clone()
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        [self.reorder_deadline, self.get_probe_deadline()].into_iter().flatten().min()
    }

    fn get_probe_deadline(&self) -> Option<Instant> {
        let timeout = self.deliveries.get_probe_timeout().max(self.deliveries.min_probe_timeout);
        let start = self.probed_at.unwrap_or(self.progress_at);
        let divisor = if self.segments.front()?.is_short() { SHORT_BACKOFF_DIVISOR } else { 1 };
        let backoff = ((start - self.progress_at) / divisor).min(MAX_PROBE_BACKOFF);
        Some(start + timeout.max(backoff))
    }

    pub fn release_memory(&mut self) {
        self.segments.shrink_to(IDLE_QUEUE_CAPACITY);
    }
}
