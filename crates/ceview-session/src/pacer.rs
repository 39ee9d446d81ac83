//! Estimates how many packets wait in the replica's network interface (`journal/fan-out-pacing.md`).
//!
//! Each connection sends one segment, so no congestion window limits their sum. Thousands at once
//! overflow the interface's queue, which Raft shares, and each lost one costs a retransmission
//! timeout. That queue is first in, first out: a node's acknowledgement of one update is a receipt
//! for all earlier ones.
//!
//! The start of a burst leaves at the interface's rate, and the receipts of the nearest nodes
//! advance at that rate. It is measured between two receipts, so no round trip enters it. Later
//! messages leave at the pacer's own rate, so their receipts give only a lower bound.

use std::time::{Duration, Instant};

/// The packets a second that an interface is assumed to send until receipts show more.
const MIN_RATE: f64 = 20_000.0;
/// Receipts that are this late may never come, because their nodes are offline or busy.
const RECEIPT_TIMEOUT: Duration = Duration::from_millis(40);
/// A shorter burst says little about the rate.
const MIN_SAMPLE_PACKET_COUNT: f64 = 400.0;
/// Added to the duration of a sample, because receipts are read in batches.
const SAMPLE_RESOLUTION: Duration = Duration::from_millis(1);
/// Each message costs a second packet, the TCP ACK of the node's ack. The remainder is for Raft,
/// heartbeats and further reports.
const PACKET_COST_FACTOR: f64 = 2.5;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ReceiptId {
    /// The number of packets up to and including the message.
    sent_count: f64,
    sent_at: Instant,
}

#[derive(Clone, Copy, Debug)]
pub struct Receipt {
    pub(crate) id: ReceiptId,
    pub(crate) received_at: Instant,
}

impl Receipt {
    /// Returns the one that confirms more, and so makes the other redundant.
    pub fn select_latest(left: Option<Self>, right: Option<Self>) -> Option<Self> {
        left.into_iter().chain(right).max_by(|a, b| a.id.sent_count.total_cmp(&b.id.sent_count))
    }
}

pub(crate) struct Pacer {
    sent_count: f64,
    /// The receipt of the latest message, or one that stands for the start of the burst.
    newest_receipt: Receipt,
    /// The first receipt of this burst.
    first_receipt: Option<Receipt>,
    /// That of the first receipt.
    round_trip_time: Duration,
    /// The packets that are known or assumed to have left the interface, and as of when.
    drained: (f64, Instant),
    /// The packets a second that the fan-out may send.
    rate: f64,
    /// `rate` is from an earlier burst.
    is_rate_stale: bool,
}

impl Pacer {
    pub fn new(now: Instant) -> Self {
        Self {
            sent_count: 0.0,
            newest_receipt: Receipt {
                id: ReceiptId { sent_count: 0.0, sent_at: now },
                received_at: now,
            },
            first_receipt: None,
            round_trip_time: Duration::ZERO,
            drained: (0.0, now),
            rate: MIN_RATE,
            is_rate_stale: true,
        }
    }

    /// Records a message of `packet_count` packets, and returns what its receipt will confirm.
    pub fn record_sent(&mut self, packet_count: f64, now: Instant) -> ReceiptId {
        if self.drained.0 >= self.sent_count {
            self.newest_receipt = Receipt {
                id: ReceiptId { sent_count: self.sent_count, sent_at: now },
                received_at: now,
            };
            (self.first_receipt, self.is_rate_stale) = (None, true);
        }
        self.sent_count += packet_count;
        ReceiptId { sent_count: self.sent_count, sent_at: now }
    }

    pub fn handle_receipt(&mut self, receipt: Receipt) {
        if receipt.id.sent_count <= self.newest_receipt.id.sent_count {
            return;
        }
        self.newest_receipt = receipt;
        let first = *self.first_receipt.get_or_insert(receipt);
        self.round_trip_time = first.received_at.saturating_duration_since(first.id.sent_at);
        let packet_count = receipt.id.sent_count - first.id.sent_count;
        if packet_count >= MIN_SAMPLE_PACKET_COUNT {
            let duration = receipt.received_at.saturating_duration_since(first.received_at);
            let rate =
                packet_count / (duration + SAMPLE_RESOLUTION).as_secs_f64() / PACKET_COST_FACTOR;
            let send_duration = receipt.id.sent_at.saturating_duration_since(first.id.sent_at);
            let is_limited_by_interface = duration > send_duration + SAMPLE_RESOLUTION;
            let replaces_rate = self.is_rate_stale && is_limited_by_interface;
            self.rate = rate.max(if replaces_rate { MIN_RATE } else { self.rate });
            self.is_rate_stale = false;
        }
    }

    pub fn estimate_queue_length(&mut self, now: Instant) -> f64 {
        let (Receipt { id, received_at }, round_trip_time) =
            (self.newest_receipt, self.round_trip_time);
        let elapsed = now.saturating_duration_since(self.drained.1);
        let mut drained_count = self.drained.0 + self.rate * elapsed.as_secs_f64();
        // While receipts arrive, the rate accounts only for the packets that they cannot cover yet.
        if now < received_at + round_trip_time + RECEIPT_TIMEOUT {
            let unconfirmed_count = self.rate * round_trip_time.as_secs_f64();
            drained_count =
                drained_count.min(id.sent_count + unconfirmed_count).max(self.drained.0);
        }
        self.drained = (drained_count.min(self.sent_count), self.drained.1 + elapsed);
        self.sent_count - self.drained.0
    }
}
