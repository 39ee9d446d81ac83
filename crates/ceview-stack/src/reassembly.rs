//! Reassembly of IPv4 fragments.

use std::collections::{BTreeMap, VecDeque};
use std::net::Ipv4Addr;
use std::time::Duration;

use foldhash::HashMap;
use smoltcp::wire::Ipv4Packet;
use tokio::time::Instant;

use crate::ip::{Header, MAX_PAYLOAD_LENGTH, PACKET_OVERHEAD};

/// Short, so that a lost fragment is not replaced by one of a later datagram with the same ID.
const REASSEMBLY_TIMEOUT: Duration = Duration::from_secs(3);
/// Beyond this count, a source's oldest incomplete datagram is dropped.
const MAX_DATAGRAM_COUNT: usize = 64;
/// Beyond this total, the sources that hold more than an equal share lose their oldest datagrams.
const MAX_BYTE_COUNT: usize = 8 << 20;
/// Enough for the largest datagram at the smallest MTU that IPv4 hosts must accept, 576.
const MAX_FRAGMENT_COUNT: usize = 128;

struct PartialDatagram {
    header: Header,
    id: u16,
    expires_at: Instant,
    fragments_by_offset: BTreeMap<usize, Vec<u8>>,
    received_length: usize,
    total_length: Option<usize>,
}

impl PartialDatagram {
    fn count_bytes(&self) -> usize {
        self.received_length + self.fragments_by_offset.len() * PACKET_OVERHEAD
    }

    /// Stores a fragment. Returns `false` if it contradicts the stored ones.
    fn insert_fragment(&mut self, offset: usize, payload: &[u8], is_last: bool) -> bool {
        if self.fragments_by_offset.get(&offset).is_some_and(|stored| stored == payload) {
            return true;
        }
        let end = offset + payload.len();
        let get_end = |(offset, stored): (&usize, &Vec<u8>)| offset + stored.len();
        let previous_end = self.fragments_by_offset.range(..end).next_back().map_or(0, get_end);
        let highest_end = self.fragments_by_offset.last_key_value().map_or(0, get_end);
        let is_valid = !payload.is_empty()
            && previous_end <= offset
            && end <= self.total_length.unwrap_or(MAX_PAYLOAD_LENGTH)
            && (!is_last || highest_end <= end)
            && self.fragments_by_offset.len() < MAX_FRAGMENT_COUNT;
        if is_valid {
            self.fragments_by_offset.insert(offset, payload.to_vec());
            self.received_length += payload.len();
            self.total_length = self.total_length.or(is_last.then_some(end));
        }
        is_valid
    }
}

/// The incomplete datagrams of each source. They expire when a fragment arrives, without a timer.
#[derive(Default)]
pub(crate) struct Reassembler {
    sources: HashMap<Ipv4Addr, SourceDatagrams>,
    /// What `sources` held after the last eviction, plus every fragment since.
    max_byte_count: usize,
}

impl Reassembler {
    /// Returns the whole packet once `fragment` completes it. Overlapping fragments discard it.
    pub fn handle_fragment(&mut self, fragment: &Ipv4Packet<&[u8]>) -> Option<Vec<u8>> {
        if self.max_byte_count > MAX_BYTE_COUNT {
            self.evict_datagrams();
        }
        self.max_byte_count += fragment.payload().len() + PACKET_OVERHEAD;
        let source = self.sources.entry(fragment.src_addr()).or_default();
        let packet = source.handle_fragment(fragment);
        if source.datagrams.is_empty() {
            self.sources.remove(&fragment.src_addr());
        }
        packet
    }

    /// Frees at least a quarter of `MAX_BYTE_COUNT`, which amortizes the scan. What a source leaves
    /// of its share goes to the larger ones.
    fn evict_datagrams(&mut self) {
        let now = Instant::now();
        let mut sources = Vec::from_iter(self.sources.values_mut());
        sources.iter_mut().for_each(|source| source.remove_expired(now));
        sources.sort_by_cached_key(|source| source.count_bytes());
        self.max_byte_count = 0;
        for (remaining_count, source) in (1..=sources.len()).rev().zip(sources) {
            let share = (MAX_BYTE_COUNT / 4 * 3 - self.max_byte_count) / remaining_count;
            while source.count_bytes() > share {
                source.datagrams.pop_front();
            }
            self.max_byte_count += source.count_bytes();
        }
        self.sources.retain(|_, source| !source.datagrams.is_empty());
    }
}

#[derive(Default)]
struct SourceDatagrams {
    /// Oldest first.
    datagrams: VecDeque<PartialDatagram>,
}

impl SourceDatagrams {
    fn count_bytes(&self) -> usize {
        self.datagrams.iter().map(PartialDatagram::count_bytes).sum()
    }

    fn remove_expired(&mut self, now: Instant) {
        self.datagrams.retain(|datagram| datagram.expires_at > now);
    }

    fn handle_fragment(&mut self, fragment: &Ipv4Packet<&[u8]>) -> Option<Vec<u8>> {
        let index = self.find_or_insert_datagram(Header::parse(fragment), fragment.ident());
        let datagram = &mut self.datagrams[index];
        let offset = usize::from(fragment.frag_offset());
        if !datagram.insert_fragment(offset, fragment.payload(), !fragment.more_frags()) {
            self.datagrams.remove(index);
            return None;
        }
        if datagram.total_length != Some(datagram.received_length) {
            return None;
        }
        let datagram = self.datagrams.remove(index)?;
        Some(datagram.header.build_packet(datagram.received_length, |target| {
            for (&offset, payload) in &datagram.fragments_by_offset {
                target[offset..][..payload.len()].copy_from_slice(payload);
            }
        }))
    }

    fn find_or_insert_datagram(&mut self, header: Header, id: u16) -> usize {
        let now = Instant::now();
        self.remove_expired(now);
        let is_match = |datagram: &PartialDatagram| datagram.header == header && datagram.id == id;
        self.datagrams.iter().position(is_match).unwrap_or_else(|| {
            if self.datagrams.len() == MAX_DATAGRAM_COUNT {
                self.datagrams.pop_front();
            }
            self.datagrams.push_back(PartialDatagram {
                header,
                id,
                expires_at: now + REASSEMBLY_TIMEOUT,
                fragments_by_offset: BTreeMap::new(),
                received_length: 0,
                total_length: None,
            });
            self.datagrams.len() - 1
        })
    }
}
