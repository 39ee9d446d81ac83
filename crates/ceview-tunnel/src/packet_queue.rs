//! Bounded queues for packets that wait for a peering, a session, a first fragment or an initiator.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

/// How long a packet waits, over all the queues that it passes through.
pub(crate) const QUEUE_TIMEOUT: Duration = Duration::from_secs(3);

const MAX_QUEUE_LENGTH: usize = 128;
const MAX_TOTAL_BYTES: usize = 8 << 20;

/// The bytes that all queues of one node hold.
#[derive(Clone, Default)]
pub(crate) struct QueueBudget(Arc<AtomicUsize>);

pub(crate) struct QueuedPacket {
    pub bytes: Box<[u8]>,
    pub expires_at: Instant,
    budget: QueueBudget,
}

impl Drop for QueuedPacket {
    fn drop(&mut self) {
        self.budget.0.fetch_sub(self.bytes.len(), Ordering::Relaxed);
    }
}

#[derive(Default)]
pub(crate) struct PacketQueue(VecDeque<QueuedPacket>);

impl PacketQueue {
    /// Returns false if the queue or `budget` is full.
    pub fn push(&mut self, budget: &QueueBudget, bytes: &[u8], expires_at: Instant) -> bool {
        let total_bytes = budget.0.load(Ordering::Relaxed) + bytes.len();
        if self.0.len() >= MAX_QUEUE_LENGTH || total_bytes > MAX_TOTAL_BYTES {
            return false;
        }
        budget.0.fetch_add(bytes.len(), Ordering::Relaxed);
        self.0.push_back(QueuedPacket { bytes: bytes.into(), expires_at, budget: budget.clone() });
        true
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn take_packets(&mut self) -> VecDeque<QueuedPacket> {
        std::mem::take(&mut self.0)
    }

    pub fn take_matching(&mut self, is_match: impl Fn(&[u8]) -> bool) -> VecDeque<QueuedPacket> {
        let (taken, kept) = self.take_packets().into_iter().partition(|it| is_match(&it.bytes));
        self.0 = kept;
        taken
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.0.front().map(|packet| packet.expires_at)
    }

    /// Returns the number of packets that it removed.
    pub fn remove_expired(&mut self, now: Instant) -> usize {
        let length = self.0.len();
        self.0.retain(|packet| packet.expires_at > now);
        length - self.0.len()
    }
}
