//! A replica's network interface: one first-in, first-out queue with a packet rate, which drops
//! what does not fit.

use std::collections::BTreeMap;

/// The default `txqueuelen` of Linux.
const QUEUE_CAPACITY: u64 = 1000;
const SEGMENT_BYTES: usize = 1220;
/// Linux adds this to the round trip before it retransmits a segment that no other follows.
pub(super) const RETRANSMISSION_TIMEOUT_MS: u64 = 200;
const NANOSECONDS_PER_MS: u64 = 1_000_000;

/// A segment with several messages counts as the first of their kinds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum PacketKind {
    Update,
    /// A heartbeat, or an update without a delta.
    HeartbeatAnswer,
    OtherMessage,
    /// A TCP acknowledgement without data.
    BareAck,
    Retransmission,
    ConnectionCheckRequest,
    Relay,
    Raft,
}

#[derive(Clone, Debug, Default)]
pub struct PacketCounts {
    /// Includes the dropped packets.
    pub sent: BTreeMap<PacketKind, u64>,
    pub drop_count: u64,
    pub max_queue_length: u64,
}

#[derive(Default)]
pub(in crate::simulation) struct Interface {
    /// `None` is unlimited.
    pub packets_per_second: Option<u64>,
    pub counts: PacketCounts,
    /// When the last packet in the queue leaves.
    idle_at_ns: u64,
}

impl Interface {
    /// Returns when the packet leaves, or `None` if it is dropped.
    pub fn send_packet(&mut self, kind: PacketKind, now_ms: u64) -> Option<u64> {
        *self.counts.sent.entry(kind).or_default() += 1;
        let Some(rate) = self.packets_per_second else { return Some(now_ms) };
        let (now_ns, packet_ns) = (now_ms * NANOSECONDS_PER_MS, 1000 * NANOSECONDS_PER_MS / rate);
        let queue_length = self.idle_at_ns.saturating_sub(now_ns) / packet_ns;
        self.counts.max_queue_length = self.counts.max_queue_length.max(queue_length);
        if queue_length >= QUEUE_CAPACITY {
            self.counts.drop_count += 1;
            return None;
        }
        self.idle_at_ns = self.idle_at_ns.max(now_ns) + packet_ns;
        Some(self.idle_at_ns / NANOSECONDS_PER_MS)
    }

    /// Returns how long a Raft message of `byte_count` bytes takes to leave. The retransmission of
    /// a dropped segment always succeeds.
    pub fn send_raft_message(&mut self, byte_count: usize, now_ms: u64) -> u64 {
        let send_segment = |_| {
            let departure_ms = self.send_packet(PacketKind::Raft, now_ms);
            departure_ms.map_or(RETRANSMISSION_TIMEOUT_MS, |time_ms| time_ms - now_ms)
        };
        (0..count_segments(byte_count)).map(send_segment).fold(0, u64::max)
    }
}

pub(super) fn count_segments(byte_count: usize) -> usize {
    byte_count.div_ceil(SEGMENT_BYTES).max(1)
}
