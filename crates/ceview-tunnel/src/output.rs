//! The buffers into which a data plane writes datagrams, packets and events.

use std::net::SocketAddr;
use std::ops::Range;

use crate::Event;

/// Linux accepts at most this many segments, and about this many bytes, in one `UDP_SEGMENT` send.
const MAX_SEGMENT_COUNT: usize = 64;
const MAX_TRANSMIT_SIZE: usize = 65_000;

/// Consecutive datagrams for one destination, laid out for generic segmentation offload.
#[derive(Clone, Copy, Debug)]
pub struct Transmit<'a> {
    pub destination: SocketAddr,
    pub contents: &'a [u8],
    /// The size of each datagram but the last, which can be shorter.
    pub segment_size: usize,
}

impl<'a> Transmit<'a> {
    pub fn iter_datagrams(&self) -> impl Iterator<Item = &'a [u8]> + use<'a> {
        self.contents.chunks(self.segment_size)
    }
}

/// Collects the output of any number of calls. The driver owns it, so that the nodes of one thread
/// can share its allocations.
#[derive(Debug, Default)]
pub struct Output {
    pub events: Vec<Event>,
    datagram_bytes: Arena,
    transmits: Vec<(SocketAddr, Range<usize>, usize)>,
    packet_bytes: Arena,
    packets: Vec<Range<usize>>,
}

impl Output {
    /// Iterates over the datagrams to send from the node's UDP socket.
    pub fn iter_transmits(&self) -> impl Iterator<Item = Transmit<'_>> {
        self.transmits.iter().map(|(destination, range, segment_size)| Transmit {
            destination: *destination,
            contents: &self.datagram_bytes.bytes[range.clone()],
            segment_size: *segment_size,
        })
    }

    /// Iterates over the IP packets for local applications.
    pub fn iter_packets(&self) -> impl ExactSizeIterator<Item = &[u8]> {
        self.packets.iter().map(|range| &self.packet_bytes.bytes[range.clone()])
    }

    pub fn is_empty(&self) -> bool {
        self.transmits.is_empty() && self.packets.is_empty() && self.events.is_empty()
    }

    /// Empties the buffers and keeps their capacity.
    pub fn clear(&mut self) {
        self.events.clear();
        self.transmits.clear();
        self.packets.clear();
        self.datagram_bytes.length = 0;
        self.packet_bytes.length = 0;
    }

    /// Appends a datagram of `size > 0` bytes, all of which the caller must overwrite.
    pub(crate) fn append_datagram(&mut self, destination: SocketAddr, size: usize) -> &mut [u8] {
        let range = self.datagram_bytes.reserve(size);
        self.datagram_bytes.length = range.end;
        match self.transmits.last_mut() {
            Some((last_destination, last, segment_size))
                if *last_destination == destination
                    && size <= *segment_size
                    && last.len() % *segment_size == 0
                    && last.len() / *segment_size < MAX_SEGMENT_COUNT
                    && last.len() + size <= MAX_TRANSMIT_SIZE =>
            {
                last.end = range.end;
            }
            _ => self.transmits.push((destination, range.clone(), size)),
        }
        &mut self.datagram_bytes.bytes[range]
    }

    /// Returns the first `size` bytes after the last packet. Repeated calls return the same bytes,
    /// which are not output until [`Self::commit_packet`].
    pub(crate) fn stage_packet(&mut self, size: usize) -> &mut [u8] {
        let range = self.packet_bytes.reserve(size);
        &mut self.packet_bytes.bytes[range]
    }

    pub(crate) fn commit_packet(&mut self, size: usize) {
        let range = self.packet_bytes.reserve(size);
        self.packet_bytes.length = range.end;
        self.packets.push(range);
    }

    pub(crate) fn append_packet(&mut self, packet: &[u8]) {
        self.stage_packet(packet.len()).copy_from_slice(packet);
        self.commit_packet(packet.len());
    }
}

/// A byte buffer that stays initialized beyond `length`, so that reuse needs no zeroing.
#[derive(Debug, Default)]
struct Arena {
    bytes: Vec<u8>,
    length: usize,
}

impl Arena {
    fn reserve(&mut self, size: usize) -> Range<usize> {
        let end = self.length + size;
        if self.bytes.len() < end {
            self.bytes.resize(end, 0);
        }
        self.length..end
    }
}
