//! Paces a fan-out by what has been delivered (`journal/fan-out-pacing.md`).
//!
//! Each connection sends one segment, so no congestion window limits their sum. Thousands at once
//! overflow the interface's queue, and each lost one costs a retransmission timeout. That queue is
//! first in, first out: a receipt for one message shows that all earlier ones have left it.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use ceview_model::Operation;
use ceview_rollout::Notice;

/// The most messages that may be in the interface's queue, which commonly holds 1,000 packets.
const WINDOW: u64 = 900;
/// One message in this many asks for a receipt.
const RECEIPT_INTERVAL: u64 = 16;
/// The messages a second that an interface is assumed to send until receipts show more.
const MIN_RATE: f64 = 20_000.0;
/// Receipts that are this late may never come, because their nodes are offline or too old.
const RECEIPT_TIMEOUT: Duration = Duration::from_millis(40);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    RuleChange,
    Other,
}

impl From<&Notice> for Priority {
    fn from(notice: &Notice) -> Self {
        let edits_rules =
            |operation| matches!(operation, &Operation::EditRules(_) | Operation::SetIdentity(..));
        match notice {
            Notice::Delta { delta, .. } if delta.iter().any(edits_rules) => Self::RuleChange,
            _ => Self::Other,
        }
    }
}

/// Identifies a message that asks for a receipt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReceiptId(u64);

#[derive(Clone, Copy, Debug)]
pub struct Receipt {
    pub(crate) id: ReceiptId,
    pub(crate) received_at: Instant,
    /// The shortest time that a receipt of this node has taken.
    pub(crate) round_trip_time: Duration,
}

/// Orders the connections that have something to send. The caller lets each [`Self::poll_item`]
/// send. It polls after each input, and every [`Self::INTERVAL`] while [`Self::has_items`].
pub struct Pacer<Item> {
    queues: [VecDeque<Item>; 2],
    sent_count: u64,
    /// The receipt of the latest message, or one that stands for the start of the burst.
    newest_receipt: Receipt,
    /// The round trips of the last receipts. A busy node inflates its own, so the shortest counts.
    round_trips: [Duration; 16],
    /// The messages that are known or assumed to have left the interface, and as of when.
    drained: (f64, Instant),
    /// `sent_count` when the interface was last idle, and that time.
    burst_start: (u64, Instant),
    /// The messages a second that leave the interface. Receipts from distant nodes come too late
    /// to move the window, but they show this rate.
    rate: f64,
    /// `rate` is from an earlier burst.
    is_rate_stale: bool,
}

impl<Item> Pacer<Item> {
    pub const INTERVAL: Duration = Duration::from_millis(1);

    pub fn new(now: Instant) -> Self {
        Self {
            queues: Default::default(),
            sent_count: 0,
            newest_receipt: Receipt {
                id: ReceiptId(0),
                received_at: now,
                round_trip_time: Duration::ZERO,
            },
            round_trips: Default::default(),
            drained: (0.0, now),
            burst_start: (0, now),
            rate: MIN_RATE,
            is_rate_stale: true,
        }
    }

    pub fn has_items(&self) -> bool {
        self.queues.iter().any(|queue| !queue.is_empty())
    }

    pub fn push_item(&mut self, item: Item, priority: Priority) {
        self.queues[priority as usize].push_back(item);
    }

    /// Returns the next item that may send, and the receipt that it asks for. Items for which
    /// `has_output` is false are dropped.
    pub fn poll_item(
        &mut self,
        has_output: impl FnMut(&Item) -> bool,
        now: Instant,
    ) -> Option<(Item, Option<ReceiptId>)> {
        let queued_count = self.estimate_queue_length(now);
        if queued_count >= WINDOW {
            return None;
        }
        let item = std::iter::from_fn(|| self.queues.iter_mut().find_map(VecDeque::pop_front))
            .find(has_output)?;
        if queued_count == 0 {
            (self.newest_receipt.id, self.newest_receipt.received_at) =
                (ReceiptId(self.sent_count), now);
            (self.burst_start, self.is_rate_stale) = ((self.sent_count, now), true);
        }
        self.sent_count += 1;
        let needs_receipt =
            queued_count >= RECEIPT_INTERVAL && self.sent_count.is_multiple_of(RECEIPT_INTERVAL);
        Some((item, needs_receipt.then_some(ReceiptId(self.sent_count))))
    }

    pub fn handle_receipt(&mut self, mut receipt: Receipt) {
        self.round_trips.rotate_right(1);
        self.round_trips[0] = receipt.round_trip_time;
        receipt.round_trip_time = self.round_trips.into_iter().fold(Duration::MAX, Duration::min);
        if receipt.id.0 <= self.newest_receipt.id.0 {
            return;
        }
        self.newest_receipt = receipt;
        let message_count = receipt.id.0 - self.burst_start.0;
        if message_count >= WINDOW / 2 {
            let started_at = self.burst_start.1 + receipt.round_trip_time;
            let duration =
                receipt.received_at.saturating_duration_since(started_at).max(Self::INTERVAL);
            // Later in a burst, each message costs a second packet: the TCP ACK of the node's ack.
            let rate = message_count as f64 / duration.as_secs_f64() / 2.0;
            self.rate = rate.max(if self.is_rate_stale { MIN_RATE } else { self.rate });
            self.is_rate_stale = false;
        }
    }

    fn estimate_queue_length(&mut self, now: Instant) -> u64 {
        let Receipt { id, received_at, round_trip_time } = self.newest_receipt;
        let elapsed = now.saturating_duration_since(self.drained.1);
        let mut drained_count = self.drained.0 + self.rate * elapsed.as_secs_f64();
        // While receipts arrive, the rate accounts only for the messages that they cannot cover yet.
        if now < received_at + round_trip_time + RECEIPT_TIMEOUT {
            let unconfirmed_count = self.rate * round_trip_time.as_secs_f64();
            drained_count = drained_count.clamp(id.0 as f64, id.0 as f64 + unconfirmed_count);
        }
        self.drained = (drained_count.min(self.sent_count as f64), self.drained.1 + elapsed);
        self.sent_count - self.drained.0 as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MESSAGE_COUNT: usize = 8000;

    /// Returns the milliseconds until the last message has left, and the interface's longest queue.
    fn run_fan_out(messages_per_ms: usize, round_trip_ms: Option<u64>) -> (u64, usize) {
        let start = Instant::now();
        let at = |time_ms| start + Duration::from_millis(time_ms);
        let mut pacer = Pacer::new(start);
        (0..MESSAGE_COUNT).for_each(|index| pacer.push_item(index, Priority::Other));
        let (mut interface, mut receipts, mut max_length) = (VecDeque::new(), VecDeque::new(), 0);
        for now_ms in 0.. {
            let is_due =
                |it: &mut (_, u64)| round_trip_ms.is_some_and(|delay| it.1 + delay <= now_ms);
            while let Some((id, departed_ms)) = receipts.pop_front_if(is_due) {
                pacer.handle_receipt(Receipt {
                    id,
                    received_at: at(now_ms),
                    round_trip_time: at(now_ms) - at(departed_ms),
                });
            }
            interface.extend(std::iter::from_fn(|| pacer.poll_item(|_| true, at(now_ms))));
            max_length = max_length.max(interface.len());
            let departed = interface.drain(..messages_per_ms.min(interface.len()));
            receipts.extend(departed.filter_map(|(_, id)| Some((id?, now_ms + 1))));
            if interface.is_empty() && !pacer.has_items() {
                return (now_ms + 1, max_length);
            }
        }
        unreachable!("the range is unbounded")
    }

    #[test]
    fn a_fan_out_follows_the_interface_without_overflowing_it() {
        let test_cases = [
            (50, Some(3), 160),
            (250, Some(1), 32),
            (250, Some(30), 86),
            (10, Some(3), 800),
            (50, None, 395),
        ];
        for (messages_per_ms, round_trip_ms, max_duration_ms) in test_cases {
            let (duration_ms, max_length) = run_fan_out(messages_per_ms, round_trip_ms);
            let case = format!("messages_per_ms={messages_per_ms} round_trip_ms={round_trip_ms:?}");
            assert!(duration_ms <= max_duration_ms, "{case}: duration_ms={duration_ms}");
            assert!(max_length < 1000, "{case}: max_length={max_length}");
        }
    }

    #[test]
    fn rule_changes_go_first_and_items_without_output_are_skipped() {
        let (now, priorities) = (Instant::now(), [Priority::Other, Priority::RuleChange]);
        let mut pacer = Pacer::new(now);
        (0..5).for_each(|index| pacer.push_item(index, priorities[index % 2]));
        let items = std::iter::from_fn(|| Some(pacer.poll_item(|&index| index != 2, now)?.0));
        assert_eq!(Vec::from_iter(items), [1, 3, 0, 4]);
    }
}
