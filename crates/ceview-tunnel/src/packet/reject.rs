//! The TCP resets and ICMP errors that tell an application about a refused flow.

use std::net::SocketAddrV4;

use ceview_model::TCP;
use etherparse::icmpv4::DestUnreachableHeader;
use etherparse::{Icmpv4Type, PacketBuilder};

use super::{Packet, Payload, SegmentKind};
use crate::{FlowRefusal, Output, RefusalReason};

const TIME_TO_LIVE: u8 = 64;

/// Keeps an ICMP error within 576 bytes (RFC 1812).
const MAX_QUOTE_LENGTH: usize = 548;

/// Answers `packet`, which a local application sent as `bytes`, and emits the refusal as an event.
pub(crate) fn write_rejection(
    output: &mut Output,
    packet: &Packet,
    bytes: &[u8],
    reason: RefusalReason,
) {
    if let Some((refusal, answer)) = build_rejection(packet, bytes, reason) {
        output.append_packet(&answer);
        output.events.push(crate::Event::FlowRefused(refusal));
    }
}

/// Returns the flow of `packet` as its sender sees it, and the answer to that sender. A reset, an
/// ICMP error or reply, and a later fragment get no answer.
pub(crate) fn build_rejection(
    packet: &Packet,
    bytes: &[u8],
    reason: RefusalReason,
) -> Option<(FlowRefusal, Vec<u8>)> {
    let Payload::Segment(segment) = packet.payload else { return None };
    let refusal = FlowRefusal {
        protocol: packet.protocol,
        local: SocketAddrV4::new(packet.source, segment.source_port as u16),
        remote: SocketAddrV4::new(packet.destination, segment.destination_port as u16),
        reason,
    };
    let answer = match segment.kind {
        SegmentKind::EchoReply => return None,
        SegmentKind::Tcp(tcp) if tcp.is_reset => return None,
        SegmentKind::Tcp(tcp) => {
            let acknowledgment = tcp.sequence.wrapping_add(tcp.sequence_length);
            build_reset(&refusal, tcp.acknowledgment.unwrap_or(0), acknowledgment)
        }
        SegmentKind::Datagram | SegmentKind::IcmpRequest => {
            build_unreachable(&refusal, &bytes[..packet.length.min(MAX_QUOTE_LENGTH)])
        }
    };
    Some((refusal, answer))
}

/// Writes a reset from the remote end of the TCP connection `flow` to its local end.
pub(crate) fn write_reset(
    output: &mut Output,
    flow: &FlowRefusal,
    sequence: u32,
    acknowledgment: u32,
) {
    output.append_packet(&build_reset(flow, sequence, acknowledgment));
}

/// Writes the ICMP error that would answer an empty datagram from the local end of the UDP flow `flow`.
pub(crate) fn write_unreachable(output: &mut Output, flow: &FlowRefusal) {
    let builder =
        PacketBuilder::ipv4(flow.local.ip().octets(), flow.remote.ip().octets(), TIME_TO_LIVE)
            .udp(flow.local.port(), flow.remote.port());
    let mut quote = Vec::with_capacity(builder.size(0));
    builder.write(&mut quote, &[]).expect("an empty datagram fits in a packet");
    output.append_packet(&build_unreachable(flow, &quote));
}

/// Returns a keepalive from `local`, whose next sequence number is `sequence`.
/// A remote end that has closed answers it with a reset.
pub(crate) fn build_keepalive(
    (local, remote): (SocketAddrV4, SocketAddrV4),
    sequence: u32,
    acknowledgment: u32,
    window: u16,
) -> Vec<u8> {
    let builder = PacketBuilder::ipv4(local.ip().octets(), remote.ip().octets(), TIME_TO_LIVE)
        .tcp(local.port(), remote.port(), sequence.wrapping_sub(1), window)
        .ack(acknowledgment);
    let mut bytes = Vec::with_capacity(builder.size(0));
    builder.write(&mut bytes, &[]).expect("a keepalive fits in a packet");
    bytes
}

fn build_reset(flow: &FlowRefusal, sequence: u32, acknowledgment: u32) -> Vec<u8> {
    debug_assert_eq!(flow.protocol, TCP);
    let builder =
        PacketBuilder::ipv4(flow.remote.ip().octets(), flow.local.ip().octets(), TIME_TO_LIVE)
            .tcp(flow.remote.port(), flow.local.port(), sequence, 0)
            .rst()
            .ack(acknowledgment);
    let mut bytes = Vec::with_capacity(builder.size(0));
    builder.write(&mut bytes, &[]).expect("a reset fits in a packet");
    bytes
}

fn build_unreachable(flow: &FlowRefusal, quote: &[u8]) -> Vec<u8> {
    let code = match flow.reason {
        RefusalReason::DeniedByPolicy | RefusalReason::UnknownPeer | RefusalReason::PeerRevoked => {
            DestUnreachableHeader::FilterProhibited
        }
        // Unlike "host unreachable", these codes make a connected socket on Linux fail.
        RefusalReason::AddressRetired => DestUnreachableHeader::HostUnknown,
        RefusalReason::PeerCutOff
        | RefusalReason::PeerNotEnrolled
        | RefusalReason::PeeringLost
        | RefusalReason::ConnectionGone => DestUnreachableHeader::HostProhibited,
        RefusalReason::LocalCutOff | RefusalReason::LocalRevoked => DestUnreachableHeader::Isolated,
    };
    let builder =
        PacketBuilder::ipv4(flow.remote.ip().octets(), flow.local.ip().octets(), TIME_TO_LIVE)
            .icmpv4(Icmpv4Type::DestinationUnreachable(code));
    let mut bytes = Vec::with_capacity(builder.size(quote.len()));
    builder.write(&mut bytes, quote).expect("a quote fits in a packet");
    bytes
}
