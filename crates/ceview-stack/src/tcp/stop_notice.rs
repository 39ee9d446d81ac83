//! Tells the other end of a connection that a node stops, and whether a stream has an end to wait for.
//!
//! A notice is a value in the urgent pointer of a segment without the URG flag. Every other TCP ignores
//! that field (RFC 9293, section 3.1). Only a peer whose SYN has [`StopNotice::Supported`] gets others.

use smoltcp::wire::{Ipv4Packet, TcpPacket};

/// The values are a wire format. The notices of a connection only increase.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[repr(u16)]
pub enum StopNotice {
    /// The sender answers the other notices.
    Supported = 0xce50,
    /// One of the two nodes stops, and the sender has yet to report the state of its stream.
    Stopping = 0xce51,
    /// The sender has the rest of its stream, and sends it with a FIN.
    Finished = 0xce52,
    /// The sender's stream has no end, and its writer gets a reset.
    Unfinished = 0xce53,
}

impl StopNotice {
    /// `packet` has to be a well-formed TCP packet.
    pub(super) fn read_from(packet: &[u8]) -> Option<Self> {
        let segment = TcpPacket::new_unchecked(Ipv4Packet::new_unchecked(packet).payload());
        [Self::Supported, Self::Stopping, Self::Finished, Self::Unfinished]
            .into_iter()
            .find(|&notice| notice as u16 == segment.urgent_at() && !segment.urg())
    }

    /// Marks this stack's `packet`, unless `self` is `Supported` and `packet` is no SYN.
    pub(super) fn write_to(self, packet: &mut [u8]) {
        let mut packet = Ipv4Packet::new_unchecked(packet);
        let (source, destination) = (packet.src_addr().into(), packet.dst_addr().into());
        let mut segment = TcpPacket::new_unchecked(packet.payload_mut());
        if segment.syn() || self != Self::Supported {
            segment.set_urgent_at(self as u16);
            segment.fill_checksum(&source, &destination);
        }
    }
}
