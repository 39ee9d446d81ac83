//! Estimates how many packets wait in the replica's network interface (`journal/fan-out-pacing.md`).
//!
//! Each connection sends one segment, so no congestion window limits their sum. Thousands at once
//! overflow the interface's queue, which Raft shares, and each lost one costs a retransmission
//! timeout. That queue is first in, first out: a node's acknowledgement of one update is a receipt
//! for all earlier ones.

use std::time::{Duration, Instant};

/// The packets a second that an interface is assumed to send until receipts show more.
const MIN_RATE: f64 = 20_000.0;
/// Receipts that are this late may never come, because their nodes are offline or busy.
const RECEIPT_TIMEOUT: Duration = Duration::from_millis(40);
/// A shorter burst says little about the rate.
const MIN_SAMPLE_PACKET_COUNT: f64 = 400.0;

/// The number of packets that had been sent when a message was.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ReceiptId(f64);

#[derive(Clone, Copy, Debug)]
pub struct Receipt {
    pub(crate) id: ReceiptId,
    pub(crate) received_at: Instant,
    /// The shortest time that an acknowledgement of this node has taken.
    pub(crate) round_trip_time: Duration,
}

pub(crate) struct Pacer {
    /// Fractional, because the sessions of a proxy share packets.
    sent_count: f64,
    /// The receipt of the latest message, or one that stands for the start of the burst.
    newest_receipt: Receipt,
    /// The round trips of the last receipts. A busy node inflates its own, so the shortest counts.
    round_trips: [Duration; 32],
    /// The packets that are known or assumed to have left the interface, and as of when.
    drained: (f64, Instant),
    /// `sent_count` when the interface was last idle, and that time.
    burst_start: (f64, Instant),
    /// The packets a second that leave the interface. Receipts from distant nodes come too late
    /// to move the window, but they show this rate.
    rate: f64,
    /// `rate` is from an earlier burst.
    is_rate_stale: bool,
}

impl Pacer {
    pub fn new(now: Instant) -> Self {
        Self {
            sent_count: 0.0,
            newest_receipt: Receipt {
                id: ReceiptId(0.0),
                received_at: now,
                round_trip_time: Duration::ZERO,
            },
            round_trips: Default::default(),
            drained: (0.0, now),
            burst_start: (0.0, now),
            rate: MIN_RATE,
            is_rate_stale: true,
        }
    }

    /// Records a message of `packet_count` packets, and returns what its receipt will confirm.
    pub fn record_sent(&mut self, packet_count: f64, now: Instant) -> ReceiptId {
        if self.drained.0 >= self.sent_count {
            (self.newest_receipt.id, self.newest_receipt.received_at) =
                (ReceiptId(self.sent_count), now);
            (self.burst_start, self.is_rate_stale) = ((self.sent_count, now), true);
        }
        self.sent_count += packet_count;
        ReceiptId(self.sent_count)
    }

    pub fn handle_receipt(&mut self, mut receipt: Receipt) {
        if receipt.id.0 <= self.newest_receipt.id.0 {
            return;
        }
        self.round_trips.rotate_right(1);
        self.round_trips[0] = receipt.round_trip_time;
        receipt.round_trip_time = self.round_trips.into_iter().fold(Duration::MAX, Duration::min);
        self.newest_receipt = receipt;
        let packet_count = receipt.id.0 - self.burst_start.0;
        if packet_count >= MIN_SAMPLE_PACKET_COUNT {
            let started_at = self.burst_start.1 + receipt.round_trip_time;
            let duration = receipt.received_at.saturating_duration_since(started_at);
            // Later in a burst, each message costs a second packet: the TCP ACK of the node's ack.
            let rate = packet_count / duration.as_secs_f64().max(0.001) / 2.0;
            self.rate = rate.max(if self.is_rate_stale { MIN_RATE } else { self.rate });
            self.is_rate_stale = false;
        }
    }

    pub fn estimate_queue_length(&mut self, now: Instant) -> f64 {
        let Receipt { id, received_at, round_trip_time } = self.newest_receipt;
        let elapsed = now.saturating_duration_since(self.drained.1);
        let mut drained_count = self.drained.0 + self.rate * elapsed.as_secs_f64();
        // While receipts arrive, the rate accounts only for the packets that they cannot cover yet.
        if now < received_at + round_trip_time + RECEIPT_TIMEOUT {
            let unconfirmed_count = self.rate * round_trip_time.as_secs_f64();
            drained_count = drained_count.clamp(id.0, id.0 + unconfirmed_count);
        }
        self.drained = (drained_count.min(self.sent_count), self.drained.1 + elapsed);
        self.sent_count - self.drained.0
    }
}
