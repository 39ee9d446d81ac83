//! The payload of a probe, which is the same in a UDP datagram and in a TCP stream.

use ceview_checker::{Event, HistoryWriter, Timestamp};

pub const PROBE_LENGTH: usize = 64;
const HEADER_LENGTH: usize = 24;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Probe {
    pub flow: u32,
    /// The node that must receive this probe.
    pub receiver: u32,
    pub sender: u32,
    /// The flow's index among the flows of its source. The top bit marks a reply.
    slot: u32,
    pub sent_at: Timestamp,
}

impl Probe {
    const REPLY_BIT: u32 = 1 << 31;

    pub fn new(flow: &crate::plan::Flow, slot: usize, sent_at: Timestamp) -> Self {
        Self {
            flow: flow.id,
            receiver: flow.destination,
            sender: flow.source,
            slot: slot as u32,
            sent_at,
        }
    }

    pub fn is_reply(self) -> bool {
        self.slot & Self::REPLY_BIT != 0
    }

    pub fn get_slot(self) -> usize {
        (self.slot & !Self::REPLY_BIT) as usize
    }

    pub fn to_reply(self, sent_at: Timestamp) -> Self {
        let slot = self.slot | Self::REPLY_BIT;
        Self { receiver: self.sender, sender: self.receiver, slot, sent_at, ..self }
    }

    /// The bytes after the header derive from it, so that the receiver can check all of them.
    pub fn encode(self) -> [u8; PROBE_LENGTH] {
        let join = |high: u32, low: u32| u64::from(high) << 32 | u64::from(low);
        let header =
            [join(self.flow, self.slot), join(self.receiver, self.sender), self.sent_at.0 as u64];
        let mix = |state: u64, word: u64| {
            (state ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29)
        };
        let seed = header.into_iter().fold(1, mix);
        let mut bytes = [0; PROBE_LENGTH];
        for (index, chunk) in bytes.as_chunks_mut().0.iter_mut().enumerate() {
            *chunk =
                header.get(index).copied().unwrap_or_else(|| mix(seed, index as u64)).to_be_bytes();
        }
        bytes
    }

    /// Records the delivery of `bytes` to `node`, or their corruption. Returns the probe if valid.
    pub fn receive(
        bytes: &[u8],
        node: u32,
        now: Timestamp,
        history: &HistoryWriter,
    ) -> Option<Self> {
        let probe = Self::decode_header(bytes.first_chunk()?);
        if probe.receiver != node || probe.encode() != bytes {
            history.record_at(now, Event::Corrupted { flow: probe.flow });
            return None;
        }
        let Self { flow, sent_at, .. } = probe;
        history.record_at(now, Event::Delivered { flow, is_reply: probe.is_reply(), sent_at });
        Some(probe)
    }

    fn decode_header(bytes: &[u8; HEADER_LENGTH]) -> Self {
        let read_word = |index: usize| u64::from_be_bytes(bytes.as_chunks().0[index]);
        let split = |word: u64| ((word >> 32) as u32, word as u32);
        let ((flow, slot), (receiver, sender)) = (split(read_word(0)), split(read_word(1)));
        Self { flow, receiver, sender, slot, sent_at: Timestamp(read_word(2) as i64) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn receive_rejects_any_flipped_bit_and_the_wrong_node() {
        let directory = tempfile::tempdir().unwrap();
        let history = HistoryWriter::create(&directory.path().join("history"), "test").unwrap();
        let receive = |bytes: &[u8], node| Probe::receive(bytes, node, Timestamp(9), &history);
        let probe = Probe { flow: 7, receiver: 3, sender: 4, slot: 2, sent_at: Timestamp(5) };
        assert_eq!(receive(&probe.encode(), 3), Some(probe));
        assert_eq!(receive(&probe.encode(), 4), None);
        for bit in 0..PROBE_LENGTH * 8 {
            let mut bytes = probe.encode();
            bytes[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(receive(&bytes, 3), None, "bit={bit}");
        }
    }
}
