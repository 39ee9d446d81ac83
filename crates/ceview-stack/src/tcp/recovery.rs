//! Loss detection and retransmission: RACK-TLP (RFC 8985) over selective acknowledgements.
//!
//! smoltcp ignores the SACK blocks that it receives, repairs one loss per window, and waits at
//! least 1 s for any other. This module keeps a copy of each unacknowledged segment and decides
//! when to send it again. The congestion window stays smoltcp's, which is told of one loss per
//! window. `journal/tcp-stack.md` has the measurements.

use std::collections::VecDeque;
use std::time::Duration;

use smoltcp::wire::{TcpRepr, TcpSeqNumber};
use tokio::time::Instant;

use crate::ip::IDLE_QUEUE_CAPACITY;

/// The probe timeout before the first round-trip sample, which is that of a SYN.
const INITIAL_PROBE_TIMEOUT: Duration = Duration::from_millis(200);
/// Covers a geostationary satellite link, and keeps the first probe timeout under the 2 s of P3.
const MAX_FIRST_SAMPLE: Duration = Duration::from_millis(700);
/// Added to twice the round-trip time. It exceeds smoltcp's 10 ms delay of acknowledgements.
const PROBE_MARGIN: Duration = Duration::from_millis(25);
/// Probes back off to this fraction of the time without progress, which bounds what they add to it.
const PROBE_BACKOFF_DIVISOR: u32 = 4;
/// Bounds how long a connection stays silent once its link is back.
const MAX_PROBE_BACKOFF: Duration = Duration::from_secs(1);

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
    is_retransmitted: bool,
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
}

impl Deliveries {
    fn record_delivery(&mut self, segment: &SentSegment, now: Instant) {
        let rtt = now - segment.sent_at;
        if !segment.is_retransmitted {
            self.pending_sample = Some(self.pending_sample.map_or(rtt, |old| old.min(rtt)));
            self.min_rtt = Some(self.min_rtt.map_or(rtt, |old| old.min(rtt)));
        } else if self.min_rtt.is_none_or(|min_rtt| rtt < min_rtt) {
            // This acknowledges an earlier transmission.
            return;
        }
        self.newest = self.newest.max(Some((segment.send_index, rtt)));
    }

    /// Takes one sample for each acknowledgement. A segment that is acknowledged after an outage
    /// measures the outage and not the path, so a sample counts for one probe timeout at most.
    fn update_smoothed_rtt(&mut self) {
        let Some(sample) = self.pending_sample.take() else { return };
        self.smoothed_rtt = Some(match self.smoothed_rtt {
            Some(old) => (old * 7 + sample.min(self.get_probe_timeout())) / 8,
            None => sample.min(MAX_FIRST_SAMPLE),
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
        }
    }

    /// Returns whether everything before `seq_number` has been sent.
    pub fn was_sent(&self, seq_number: TcpSeqNumber) -> bool {
        self.highest_end.is_some_and(|highest_end| seq_number <= highest_end)
    }

    /// Returns the end of the unacknowledged segment at `index`, or `None` during loss recovery.
    pub fn get_in_order_end(&self, index: usize) -> Option<TcpSeqNumber> {
        self.segments.get(index).filter(|_| self.recovery_end.is_none()).map(|segment| segment.end)
    }

    pub fn has_lost_segments(&self) -> bool {
        self.lost_count > 0
    }

    /// Records that smoltcp sent `packet`, which occupies the sequence numbers `start..end`.
    pub fn record_transmission(
        &mut self,
        start: TcpSeqNumber,
        end: TcpSeqNumber,
        packet: &[u8],
        now: Instant,
    ) {
        if self.was_sent(end) {
            let first = self.segments.partition_point(|segment| segment.end <= start);
            let last = self.segments.partition_point(|segment| segment.end <= end);
            return (first..last).for_each(|index| self.record_retransmission(index, now));
        }
        if self.segments.is_empty() {
            (self.progress_at, self.probed_at) = (now, None);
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
            is_retransmitted: false,
        });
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
        segment.is_retransmitted = true;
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

    fn mark_delivered(&mut self, index: usize, now: Instant) {
        let segment = &mut self.segments[index];
        match std::mem::replace(&mut segment.status, Status::Sacked) {
            Status::Sacked => return,
            Status::Lost => self.lost_count -= 1,
            Status::InFlight => {}
        }
        self.deliveries.record_delivery(segment, now);
        self.retransmission_credit += 1;
        (self.progress_at, self.probed_at) = (now, None);
    }

    /// Marks each segment that a later one has overtaken by over a quarter of a round trip.
    fn detect_losses(&mut self, now: Instant) {
        self.reorder_deadline = None;
        let Some((newest_index, rtt)) = self.deliveries.newest else { return };
        let max_age = rtt + self.deliveries.smoothed_rtt.unwrap_or_default() / 4;
        for segment in &mut self.segments {
            if segment.send_index > newest_index && !segment.is_retransmitted {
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
        let index = if self.has_lost_segments() && self.retransmission_credit > 0 {
            self.segments.iter().position(|segment| segment.status == Status::Lost)?
        } else if self.get_probe_deadline()? <= now {
            // The SACK for the last segment exposes every loss before it. If that brings nothing,
            // the first segment is the one that the peer is sure to accept.
            let last = self.segments.iter().rposition(|segment| segment.status != Status::Sacked);
            let is_first_probe = self.probed_at.replace(now).is_none();
            last.filter(|_| is_first_probe).unwrap_or(0)
        } else {
            return None;
        };
        self.record_retransmission(index, now);
        Some(self.segments[index].packet.clone())
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        [self.reorder_deadline, self.get_probe_deadline()].into_iter().flatten().min()
    }

    fn get_probe_deadline(&self) -> Option<Instant> {
        let timeout = self.deliveries.get_probe_timeout();
        let start = self.probed_at.unwrap_or(self.progress_at);
        let backoff = ((start - self.progress_at) / PROBE_BACKOFF_DIVISOR).min(MAX_PROBE_BACKOFF);
        (!self.segments.is_empty()).then(|| start + timeout.max(backoff))
    }

    pub fn release_memory(&mut self) {
        self.segments.shrink_to(IDLE_QUEUE_CAPACITY);
    }
}
