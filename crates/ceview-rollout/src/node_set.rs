//! A set of nodes as the log stores it, near the entropy of its IDs.
//!
//! One replica's batch has a small and scattered part of the fleet, for which a roaring bitmap takes
//! 16 bits a node. Here each gap between two IDs is an exponential Golomb code, whose order is chosen
//! for the set, and a gap of zero is followed by the length of the run (`journal/sets-in-the-log.md`).

use ceview_model::NodeId;
use serde::{Deserialize, Serialize};

const ORDER_BIT_COUNT: u32 = 5;

/// Never empty. A single node takes one byte more than its ID.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeSet {
    first: NodeId,
    /// The order and the codes, least significant bit first, and padded with zeros.
    codes: Vec<u8>,
}

impl NodeSet {
    /// # Panics
    /// If `node_ids` is empty.
    pub fn new(mut node_ids: Vec<NodeId>) -> Self {
        node_ids.sort_unstable();
        node_ids.dedup();
        let gaps = Vec::from_iter(node_ids.windows(2).map(|pair| pair[1].0 - pair[0].0 - 1));
        let runs = Vec::from_iter(gaps.chunk_by(|&first, &second| first == 0 && second == 0));
        let count_bits = |order| runs.iter().map(|run| count_code_bits(run[0], order)).sum::<u64>();
        let max_order = gaps.iter().max().map_or(0, |gap| gap.checked_ilog2().unwrap_or(0));
        let order = (0..=max_order).min_by_key(|&order| count_bits(order)).unwrap_or(0);
        let mut writer = BitWriter::default();
        if !runs.is_empty() {
            writer.write_bits(order.into(), ORDER_BIT_COUNT);
        }
        for run in runs {
            writer.write_code(run[0], order);
            if run[0] == 0 {
                writer.write_code(run.len() as u32 - 1, 0);
            }
        }
        Self { first: node_ids[0], codes: writer.into_bytes() }
    }

    /// Iterates over the nodes in ID order.
    pub fn iter(&self) -> impl Iterator<Item = NodeId> + Clone + '_ {
        let mut reader = BitReader { bytes: &self.codes, position: 0 };
        let (order, mut run_length) = (reader.read_bits(ORDER_BIT_COUNT) as u32, 0);
        std::iter::successors(Some(self.first), move |&NodeId(previous)| {
            if run_length > 0 {
                run_length -= 1;
                return previous.checked_add(1).map(NodeId);
            }
            let gap = reader.read_code(order)?;
            if gap == 0 {
                run_length = reader.read_code(0)?;
            }
            previous.checked_add(gap)?.checked_add(1).map(NodeId)
        })
    }
}

/// Returns the number of bits after the leading one of `value + 2^order`.
fn get_code_width(value: u32, order: u32) -> u32 {
    (u64::from(value) + (1 << order)).ilog2()
}

fn count_code_bits(value: u32, order: u32) -> u64 {
    (2 * get_code_width(value, order) - order + 1).into()
}

#[derive(Default)]
struct BitWriter {
    bytes: Vec<u8>,
    buffer: u64,
    buffered_count: u32,
}

impl BitWriter {
    /// Writes the lowest `count` bits of `value`, which has no others. `count` is at most 33.
    fn write_bits(&mut self, value: u64, count: u32) {
        self.buffer |= value << self.buffered_count;
        self.buffered_count += count;
        while self.buffered_count >= u8::BITS {
            self.bytes.push(self.buffer as u8);
            self.buffer >>= u8::BITS;
            self.buffered_count -= u8::BITS;
        }
    }

    fn write_code(&mut self, value: u32, order: u32) {
        let width = get_code_width(value, order);
        self.write_bits(1 << (width - order), width - order + 1);
        self.write_bits(u64::from(value) + (1 << order) - (1 << width), width);
    }

    fn into_bytes(mut self) -> Vec<u8> {
        self.bytes.extend((self.buffered_count > 0).then_some(self.buffer as u8));
        self.bytes
    }
}

#[derive(Clone)]
struct BitReader<'a> {
    bytes: &'a [u8],
    position: usize,
}

impl BitReader<'_> {
    /// Returns at least the next 57 bits, with zeros after the end.
    fn peek_bits(&self) -> u64 {
        let rest = self.bytes.get(self.position / 8..).unwrap_or_default();
        let word = rest.first_chunk().map_or_else(
            || rest.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte)),
            |&bytes| u64::from_le_bytes(bytes),
        );
        word >> (self.position % 8)
    }

    fn read_bits(&mut self, count: u32) -> u64 {
        let value = self.peek_bits() & ((1 << count) - 1);
        self.position += count as usize;
        value
    }

    /// Returns `None` at the end.
    fn read_code(&mut self, order: u32) -> Option<u32> {
        let zero_count = self.peek_bits().trailing_zeros();
        let width = Some(zero_count + order).filter(|&width| width <= u32::BITS)?;
        self.position += zero_count as usize + 1;
        u32::try_from(self.read_bits(width) + (1 << width) - (1 << order)).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Keeps each run of `run_length` IDs with a chance of one in `ratio`.
    fn sample_ids(id_count: u32, ratio: u32, run_length: u32) -> Vec<NodeId> {
        let hash = |run: u32| *blake3::hash(&run.to_le_bytes()).as_bytes().first_chunk().unwrap();
        let is_kept = |id: &u32| u32::from_le_bytes(hash(id / run_length)).is_multiple_of(ratio);
        (0..id_count).filter(is_kept).map(NodeId).collect()
    }

    #[test]
    fn a_set_decodes_to_its_nodes_in_order() {
        let edge_cases =
            [&[7][..], &[0, 1], &[0, u32::MAX], &[u32::MAX - 2, u32::MAX - 1, u32::MAX]];
        let edge_cases = edge_cases.map(|ids| ids.iter().copied().map(NodeId).collect());
        let shapes = (1..40).flat_map(|ratio| [1, 3, 20].map(|length| (ratio, length)));
        let samples = shapes.map(|(ratio, length)| sample_ids(100 * ratio + 900, ratio, length));
        for expected in samples.chain(edge_cases).filter(|it| !it.is_empty()) {
            let unsorted = expected.iter().rev().chain(&expected).copied().collect();
            assert_eq!(Vec::from_iter(NodeSet::new(unsorted).iter()), expected);
        }
    }

    /// Independent IDs with a density of 1/16 have an entropy of 5.4 bits, and of 1/160 one of 8.8.
    #[test]
    fn a_set_takes_little_more_than_its_entropy() {
        for (ratio, run_length, max_bit_count) in
            [(1, 1, 0.01), (16, 1, 5.8), (160, 1, 9.2), (16, 64, 0.6), (160, 16, 2.0)]
        {
            let node_ids = sample_ids(200_000, ratio, run_length);
            let node_count = node_ids.len() as f64;
            let bit_count = NodeSet::new(node_ids).codes.len() as f64 * 8.0 / node_count;
            assert!(bit_count <= max_bit_count, "{ratio} {run_length}: bit_count={bit_count}");
        }
    }
}
