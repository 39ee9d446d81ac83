//! The payloads that wait for a link's binding and key.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use ceview_model::NodeId;
use ceview_wireguard::get_datagram_size;

use crate::fragment::Fragment;
use crate::time::Deadline;

/// Holds the fragments of the packet queues that several tunnels release at once.
const MAX_BYTE_COUNT: usize = 2 << 20;
pub(super) const TIMEOUT: Duration = Duration::from_secs(1);

pub(super) struct WaitingPayload {
    pub destination: NodeId,
    pub bytes: Box<[u8]>,
    expires_at: Instant,
}

impl WaitingPayload {
    fn count_bytes(&self) -> usize {
        size_of::<Self>() + self.bytes.len()
    }

    /// Returns whether this is a fragment, or a transport message long enough for an IP packet.
    fn is_packet(&self) -> bool {
        const TRANSPORT_TYPE: u8 = 4;
        const IPV4_HEADER_SIZE: usize = 20;
        (self.bytes.len() >= get_datagram_size(IPV4_HEADER_SIZE) && self.bytes[0] == TRANSPORT_TYPE)
            || Fragment::decode(&self.bytes).is_some()
    }
}

#[derive(Default)]
pub(super) struct WaitingQueue {
    payloads: VecDeque<WaitingPayload>,
    byte_count: usize,
}

impl WaitingQueue {
    pub fn is_empty(&self) -> bool {
        self.payloads.is_empty()
    }

    /// Skips the requests for a keepalive.
    pub fn iter_destinations(&self) -> impl Iterator<Item = NodeId> {
        self.payloads
            .iter()
            .filter(|payload| !payload.bytes.is_empty())
            .map(|payload| payload.destination)
    }

    /// Discards the oldest payloads if the queue is full.
    pub fn push_payload(&mut self, destination: NodeId, bytes: Box<[u8]>, now: Instant) {
        let payload = WaitingPayload { destination, bytes, expires_at: now + TIMEOUT };
        self.byte_count += payload.count_bytes();
        self.payloads.push_back(payload);
        while let Some(oldest) = self.payloads.pop_front_if(|_| self.byte_count > MAX_BYTE_COUNT) {
            self.byte_count -= oldest.count_bytes();
        }
    }

    pub fn remove_expired(&mut self, deadline: &mut Deadline) {
        while let Some(oldest) = self.payloads.pop_front_if(|it| deadline.has_passed(it.expires_at))
        {
            self.byte_count -= oldest.count_bytes();
        }
    }

    pub fn remove_packets(&mut self) {
        self.payloads.retain(|payload| !payload.is_packet());
        self.byte_count = self.payloads.iter().map(WaitingPayload::count_bytes).sum();
    }

    pub fn take_payloads(&mut self) -> VecDeque<WaitingPayload> {
        std::mem::take(self).payloads
    }
}
