//! What a node and its IP stack or TUN device exchange.

use std::ops::Range;

use ceview_node::FlowRefusal;

/// IP packets in one buffer, so that a batch costs two allocations and one wakeup.
#[derive(Clone, Debug, Default)]
pub struct PacketBatch {
    bytes: Vec<u8>,
    ranges: Vec<Range<usize>>,
}

impl PacketBatch {
    pub fn push(&mut self, packet: &[u8]) {
        self.ranges.push(self.bytes.len()..self.bytes.len() + packet.len());
        self.bytes.extend_from_slice(packet);
    }

    /// Appends a packet of `length` zero bytes and returns it for the caller to fill.
    pub fn push_zeroed(&mut self, length: usize) -> &mut [u8] {
        let start = self.bytes.len();
        self.bytes.resize(start + length, 0);
        self.ranges.push(start..start + length);
        &mut self.bytes[start..]
    }

    pub fn reserve(&mut self, packet_count: usize, byte_count: usize) {
        self.ranges.reserve(packet_count);
        self.bytes.reserve(byte_count);
    }

    pub fn len(&self) -> usize {
        self.ranges.len()
    }

    pub fn is_empty(&self) -> bool {
        self.ranges.is_empty()
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
        self.ranges.clear();
    }

    pub fn iter(&self) -> impl Iterator<Item = &[u8]> {
        self.ranges.iter().map(|range| &self.bytes[range.clone()])
    }

    pub(crate) fn from_ranges((bytes, ranges): (Vec<u8>, Vec<Range<usize>>)) -> Self {
        Self { bytes, ranges }
    }
}

impl From<&[u8]> for PacketBatch {
    fn from(packet: &[u8]) -> Self {
        let mut batch = Self::default();
        batch.push(packet);
        batch
    }
}

#[derive(Debug)]
pub enum PortEvent {
    /// Packets that passed the filter, with the addresses that the local application expects.
    Packets(PacketBatch),
    Refused(Vec<FlowRefusal>),
}
