//! Reassembly of IPv4 fragments.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use smoltcp::wire::Ipv4Packet;
use tokio::time::Instant;

use crate::ip::{Header, MAX_PAYLOAD_LENGTH};

/// Short, so that a lost fragment is not replaced by one of a later datagram with the same ID.
const REASSEMBLY_TIMEOUT: Duration = Duration::from_secs(3);
/// Beyond this count the oldest incomplete datagram is dropped.
const MAX_DATAGRAM_COUNT: usize = 64;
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

/// Incomplete datagrams, oldest first. They expire when the next fragment arrives, without a timer.
#[derive(Default)]
pub(crate) struct Reassembler {
    datagrams: VecDeque<PartialDatagram>,
}

impl Reassembler {
    /// Returns the whole packet once `fragment` completes it. Overlapping fragments discard it.
    pub fn handle_fragment(&mut self, fragment: &Ipv4Packet<&[u8]>) -> Option<Vec<u8>> {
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
        self.datagrams.retain(|datagram| datagram.expires_at > now);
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
