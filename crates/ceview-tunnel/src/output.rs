//! The buffers into which a data plane writes datagrams, packets and events.

use std::net::SocketAddr;
use std::ops::Range;

use ceview_wireguard::{Cipher, TransportKeys, get_datagram_size};

use crate::Event;
use crate::relay::Hop;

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

/// A transmit that borrows nothing, so that another thread can encrypt and send it.
pub struct PendingTransmit {
    pub destination: SocketAddr,
    contents: Vec<u8>,
    segments: Segments,
}

impl PendingTransmit {
    pub fn encrypt_datagrams(&mut self) -> Transmit<'_> {
        self.segments.encrypt_contents(&mut self.contents);
        let (destination, segment_size) = (self.destination, self.segments.size);
        Transmit { destination, contents: &self.contents, segment_size }
    }
}

/// Describes the datagrams of a transmit.
struct Segments {
    size: usize,
    /// Set while the datagrams are still in plain text.
    pending_keys: Option<TransportKeys>,
}

impl Segments {
    fn encrypt_contents(&mut self, contents: &mut [u8]) {
        if let Some(keys) = self.pending_keys.take() {
            contents.chunks_mut(self.size).for_each(|datagram| keys.encrypt_datagram(datagram));
        }
    }
}

/// What to do with the TLS connection to or from a relay, which its remote address names.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StreamCommand<'a> {
    /// Sends one frame, which may be dropped like a datagram. A node connects first if it has to.
    /// Frames with the same number are one flow, and keep their order.
    Send(SocketAddr, &'a [u8], u64),
    Close(SocketAddr),
    /// Dials a successor while the connection stays in use. If that opens before another frame
    /// arrives, the driver switches to it, and reports the end of the connection.
    Replace(SocketAddr),
}

enum StreamAction {
    /// Has the range of the frame in `Output::stream_bytes`, and its flow.
    Send(Range<usize>, u64),
    Close,
    Replace,
}

/// Collects the output of any number of calls. The driver owns it, so that the nodes of one thread
/// can share its allocations.
#[derive(Default)]
pub struct Output {
    pub events: Vec<Event>,
    datagram_bytes: Arena,
    transmits: Vec<(SocketAddr, Range<usize>, Segments)>,
    defers_encryption: bool,
    is_transmit_ended: bool,
    stream_bytes: Arena,
    stream_commands: Vec<(SocketAddr, StreamAction)>,
    packet_bytes: Arena,
    packets: Vec<Range<usize>>,
    legacy_bytes: Vec<u8>,
    legacy_packets: Vec<Range<usize>>,
    /// The packet in `packet_bytes` that is not output yet.
    staged: Range<usize>,
    /// `packet_bytes` came from a batch, and is not worth keeping for reuse.
    has_adopted_bytes: bool,
}

impl Output {
    /// Creates an output that leaves the encryption of direct datagrams to
    /// [`Self::encrypt_transmits`] or to the results of [`Self::take_transmits`].
    pub fn with_deferred_encryption() -> Self {
        Self { defers_encryption: true, ..Self::default() }
    }

    pub fn encrypt_transmits(&mut self) {
        for (_, range, segments) in &mut self.transmits {
            segments.encrypt_contents(&mut self.datagram_bytes.bytes[range.clone()]);
        }
    }

    pub fn take_transmits(&mut self) -> impl Iterator<Item = PendingTransmit> {
        self.datagram_bytes.length = 0;
        self.transmits.drain(..).map(|(destination, range, segments)| {
            let contents = self.datagram_bytes.bytes[range].to_vec();
            PendingTransmit { destination, contents, segments }
        })
    }

    /// Iterates over the destination of each transmit.
    pub fn iter_destinations(&self) -> impl ExactSizeIterator<Item = SocketAddr> {
        self.transmits.iter().map(|&(destination, ..)| destination)
    }

    pub fn count_datagram_bytes(&self) -> usize {
        self.datagram_bytes.length
    }

    /// Iterates over the datagrams to send from the node's UDP socket. Panics on one whose
    /// encryption is still deferred.
    pub fn iter_transmits(&self) -> impl Iterator<Item = Transmit<'_>> {
        self.transmits.iter().map(|&(destination, ref range, ref segments)| {
            assert!(segments.pending_keys.is_none(), "encrypt_transmits has not been called");
            let contents = &self.datagram_bytes.bytes[range.clone()];
            Transmit { destination, contents, segment_size: segments.size }
        })
    }

    pub fn iter_stream_commands(&self) -> impl Iterator<Item = StreamCommand<'_>> {
        self.stream_commands.iter().map(|&(remote, ref action)| match action {
            StreamAction::Send(range, flow) => {
                StreamCommand::Send(remote, &self.stream_bytes.bytes[range.clone()], *flow)
            }
            StreamAction::Close => StreamCommand::Close(remote),
            StreamAction::Replace => StreamCommand::Replace(remote),
        })
    }

    /// Iterates over the IP packets for local applications.
    pub fn iter_packets(&self) -> impl ExactSizeIterator<Item = &[u8]> {
        self.packets.iter().map(|range| &self.packet_bytes.bytes[range.clone()])
    }

    /// Iterates over the IP packets for the interface of the old mesh.
    pub fn iter_legacy_packets(&self) -> impl ExactSizeIterator<Item = &[u8]> {
        self.legacy_packets.iter().map(|range| &self.legacy_bytes[range.clone()])
    }

    pub(crate) fn append_legacy_packet(&mut self, packet: &[u8]) {
        self.legacy_packets.push(self.legacy_bytes.len()..self.legacy_bytes.len() + packet.len());
        self.legacy_bytes.extend_from_slice(packet);
    }

    /// Removes the IP packets, and returns a buffer and the range of each in it.
    pub fn take_packets(&mut self) -> (Vec<u8>, Vec<Range<usize>>) {
        let length = std::mem::take(&mut self.packet_bytes.length);
        let bytes = match std::mem::take(&mut self.has_adopted_bytes) {
            true => std::mem::take(&mut self.packet_bytes.bytes),
            false => self.packet_bytes.bytes[..length].to_vec(),
        };
        (bytes, self.packets.drain(..).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.transmits.is_empty()
            && self.stream_commands.is_empty()
            && self.packets.is_empty()
            && self.legacy_packets.is_empty()
            && self.events.is_empty()
    }

    /// Empties the buffers and keeps their capacity.
    pub fn clear(&mut self) {
        self.events.clear();
        self.transmits.clear();
        self.stream_commands.clear();
        self.packets.clear();
        self.legacy_packets.clear();
        self.legacy_bytes.clear();
        self.stream_bytes.length = 0;
        self.datagram_bytes.length = 0;
        self.packet_bytes.length = 0;
    }

    /// Appends a datagram of `size > 0` bytes, all of which the caller must overwrite.
    pub(crate) fn append_datagram(&mut self, destination: SocketAddr, size: usize) -> &mut [u8] {
        self.append_segment(destination, size, None)
    }

    pub(crate) fn append_transport_message(
        &mut self,
        destination: SocketAddr,
        cipher: &mut Cipher,
        plaintext: &[u8],
    ) {
        let size = get_datagram_size(plaintext.len());
        if self.defers_encryption {
            let datagram = self.append_segment(destination, size, Some(cipher.get_keys()));
            cipher.write_unencrypted(plaintext, datagram);
        } else {
            cipher.write_encrypted(plaintext, self.append_datagram(destination, size));
        }
    }

    fn append_segment(
        &mut self,
        destination: SocketAddr,
        size: usize,
        pending_keys: Option<&TransportKeys>,
    ) -> &mut [u8] {
        let range = self.datagram_bytes.reserve(size);
        self.datagram_bytes.length = range.end;
        let is_ended = std::mem::take(&mut self.is_transmit_ended);
        match self.transmits.last_mut().filter(|_| !is_ended) {
            Some((last_destination, last, segments))
                if *last_destination == destination
                    && segments.pending_keys.as_ref() == pending_keys
                    && size <= segments.size
                    && last.len() % segments.size == 0
                    && last.len() / segments.size < MAX_SEGMENT_COUNT
                    && last.len() + size <= MAX_TRANSMIT_SIZE =>
            {
                last.end = range.end;
            }
            _ => {
                let segments = Segments { size, pending_keys: pending_keys.cloned() };
                self.transmits.push((destination, range.clone(), segments));
            }
        }
        &mut self.datagram_bytes.bytes[range]
    }

    /// Starts a new transmit with the next datagram. The kernel refuses a transmit as a whole if
    /// its first datagram exceeds the interface's MTU.
    pub(crate) fn end_transmit(&mut self) {
        self.is_transmit_ended = true;
    }

    /// Appends a relay frame of `size > 0` bytes, all of which the caller must overwrite.
    pub(crate) fn append_frame(&mut self, hop: Hop, size: usize, flow: u64) -> &mut [u8] {
        let Hop::Tls(remote) = hop else { return self.append_datagram(hop.get_address(), size) };
        let range = self.stream_bytes.reserve(size);
        self.stream_bytes.length = range.end;
        self.stream_commands.push((remote, StreamAction::Send(range.clone(), flow)));
        &mut self.stream_bytes.bytes[range]
    }

    pub(crate) fn send_frame(&mut self, hop: Hop, frame: &[u8]) {
        self.append_frame(hop, frame.len(), 0).copy_from_slice(frame);
    }

    pub(crate) fn close_stream(&mut self, remote: SocketAddr) {
        self.stream_commands.push((remote, StreamAction::Close));
    }

    pub(crate) fn replace_stream(&mut self, remote: SocketAddr) {
        self.stream_commands.push((remote, StreamAction::Replace));
    }

    /// Takes a buffer with decrypted packets, if possible without a copy. Returns the offset to add
    /// to their ranges for [`Self::stage_range`].
    pub(crate) fn adopt_bytes(&mut self, bytes: Vec<u8>) -> usize {
        let offset = self.packet_bytes.length;
        if offset == 0 {
            self.packet_bytes = Arena { length: bytes.len(), bytes };
            self.has_adopted_bytes = true;
        } else {
            self.stage_packet(bytes.len()).copy_from_slice(&bytes);
            self.packet_bytes.length += bytes.len();
        }
        offset
    }

    /// Returns `size` unused bytes, which are not output until [`Self::commit_packet`].
    pub(crate) fn stage_packet(&mut self, size: usize) -> &mut [u8] {
        let range = self.packet_bytes.reserve(size);
        self.stage_range(range)
    }

    pub(crate) fn stage_range(&mut self, range: Range<usize>) -> &mut [u8] {
        self.staged = range;
        self.get_staged_packet()
    }

    pub(crate) fn get_staged_packet(&mut self) -> &mut [u8] {
        &mut self.packet_bytes.bytes[self.staged.clone()]
    }

    /// Outputs the first `size` bytes of the staged packet.
    pub(crate) fn commit_packet(&mut self, size: usize) {
        let range = self.staged.start..self.staged.start + size;
        self.packet_bytes.length = self.packet_bytes.length.max(range.end);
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
