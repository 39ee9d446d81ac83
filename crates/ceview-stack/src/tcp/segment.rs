//! Parsing and building of the TCP segments that this crate handles outside smoltcp's socket.

use std::net::SocketAddrV4;

use smoltcp::phy::ChecksumCapabilities;
use smoltcp::wire::{IpProtocol, Ipv4Packet, TcpControl, TcpPacket, TcpRepr, TcpSeqNumber};

use crate::ip::Header;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Tuple {
    pub local: SocketAddrV4,
    pub remote: SocketAddrV4,
}

impl Tuple {
    pub fn reverse(self) -> Self {
        Self { local: self.remote, remote: self.local }
    }

    /// Builds a packet that carries `segment` from the local to the remote end.
    pub fn build_packet(self, segment: &TcpRepr) -> Vec<u8> {
        let (source, destination) = (*self.local.ip(), *self.remote.ip());
        let segment =
            TcpRepr { src_port: self.local.port(), dst_port: self.remote.port(), ..*segment };
        let header = Header { source, destination, protocol: IpProtocol::Tcp };
        header.build_packet(segment.buffer_len(), |bytes| {
            let checksums = ChecksumCapabilities::default();
            let mut packet = TcpPacket::new_unchecked(bytes);
            segment.emit(&mut packet, &source.into(), &destination.into(), &checksums);
        })
    }
}

/// Returns `None` if the segment is malformed or its checksum is wrong.
pub(super) fn parse_segment<'a>(packet: &Ipv4Packet<&'a [u8]>) -> Option<TcpRepr<'a>> {
    let segment = TcpPacket::new_checked(packet.payload()).ok()?;
    let (source, destination) = (packet.src_addr().into(), packet.dst_addr().into());
    TcpRepr::parse(&segment, &source, &destination, &ChecksumCapabilities::default()).ok()
}

/// Returns a copy of this stack's `packet` that carries only its byte at `seq_number`, or its first.
pub(super) fn extract_byte(packet: &[u8], seq_number: Option<TcpSeqNumber>) -> Vec<u8> {
    let packet = Ipv4Packet::new_unchecked(packet);
    let segment = parse_segment(&packet).expect("the stack built this packet");
    let tuple = Tuple {
        local: SocketAddrV4::new(packet.src_addr(), segment.src_port),
        remote: SocketAddrV4::new(packet.dst_addr(), segment.dst_port),
    };
    let seq_number = seq_number.unwrap_or(segment.seq_number);
    let payload = &segment.payload[seq_number - segment.seq_number..][..1];
    tuple.build_packet(&TcpRepr { control: TcpControl::None, seq_number, payload, ..segment })
}

/// Subtracts one unit from the window that this stack's `packet` advertises.
///
/// smoltcp rounds its scaled window down, which moves the right edge back by up to a unit, and it
/// drops what the peer has already sent beyond that edge. No reduced window reaches that far.
pub(super) fn reduce_window(packet: &mut [u8]) {
    let mut packet = Ipv4Packet::new_unchecked(packet);
    let mut segment = TcpPacket::new_unchecked(packet.payload_mut());
    if let Some(window) = segment.window_len().checked_sub(1).filter(|_| !segment.syn()) {
        segment.set_window_len(window);
        // The incremental update of RFC 1624.
        let (checksum, has_carry) = segment.checksum().overflowing_add(1);
        segment.set_checksum(checksum + u16::from(has_carry));
    }
}

/// Returns a segment without payload or options. [`Tuple::build_packet`] sets its ports.
pub(super) fn build_empty_segment(
    control: TcpControl,
    seq_number: TcpSeqNumber,
    ack_number: Option<TcpSeqNumber>,
) -> TcpRepr<'static> {
    TcpRepr {
        src_port: 0,
        dst_port: 0,
        control,
        seq_number,
        ack_number,
        window_len: 0,
        window_scale: None,
        max_seg_size: None,
        sack_permitted: false,
        sack_ranges: [None; 3],
        timestamp: None,
        payload: &[],
    }
}

/// Returns the answer to a segment that belongs to no connection (RFC 9293, section 3.10.7.1).
pub(super) fn build_reset(segment: &TcpRepr) -> Option<TcpRepr<'static>> {
    let (seq_number, ack_number) = match segment.ack_number {
        _ if segment.control == TcpControl::Rst => return None,
        Some(ack_number) => (ack_number, None),
        None => (TcpSeqNumber(0), Some(segment.seq_number + segment.segment_len())),
    };
    Some(build_empty_segment(TcpControl::Rst, seq_number, ack_number))
}
