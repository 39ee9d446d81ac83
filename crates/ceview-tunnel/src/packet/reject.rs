//! The TCP resets and ICMP errors that tell a local application about a refused flow.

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
/// A reset, an ICMP error or reply, and a later fragment get no answer.
pub(crate) fn write_rejection(
    output: &mut Output,
    packet: &Packet,
    bytes: &[u8],
    reason: RefusalReason,
) {
    let Payload::Segment(segment) = packet.payload else { return };
    let refusal = FlowRefusal {
        protocol: packet.protocol,
        local: SocketAddrV4::new(packet.source, segment.source_port as u16),
        remote: SocketAddrV4::new(packet.destination, segment.destination_port as u16),
        reason,
    };
    match segment.kind {
        SegmentKind::EchoReply => return,
        SegmentKind::Tcp(tcp) if tcp.is_reset => return,
        SegmentKind::Tcp(tcp) => {
            let acknowledgment = tcp.sequence.wrapping_add(tcp.sequence_length);
            write_reset(output, &refusal, tcp.acknowledgment.unwrap_or(0), acknowledgment);
        }
        SegmentKind::Datagram | SegmentKind::IcmpRequest => {
            write_unreachable(output, &refusal, &bytes[..packet.length.min(MAX_QUOTE_LENGTH)]);
        }
    }
    output.events.push(crate::Event::FlowRefused(refusal));
}

/// Writes a reset from the remote end of the TCP connection `flow` to its local end.
pub(crate) fn write_reset(
    output: &mut Output,
    flow: &FlowRefusal,
    sequence: u32,
    acknowledgment: u32,
) {
    debug_assert_eq!(flow.protocol, TCP);
    let builder =
        PacketBuilder::ipv4(flow.remote.ip().octets(), flow.local.ip().octets(), TIME_TO_LIVE)
            .tcp(flow.remote.port(), flow.local.port(), sequence, 0)
            .rst()
            .ack(acknowledgment);
    let size = builder.size(0);
    builder
        .write_to_slice(output.stage_packet(size), &[])
        .expect("the buffer has the packet's size");
    output.commit_packet(size);
}

fn write_unreachable(output: &mut Output, flow: &FlowRefusal, quote: &[u8]) {
    let code = match flow.reason {
        RefusalReason::DeniedByPolicy => DestUnreachableHeader::FilterProhibited,
        // Unlike "host unreachable", these codes make a connected socket on Linux fail.
        RefusalReason::AddressRetired => DestUnreachableHeader::HostUnknown,
        RefusalReason::PeerCutOff => DestUnreachableHeader::HostProhibited,
        RefusalReason::LocalCutOff => DestUnreachableHeader::Isolated,
    };
    let builder =
        PacketBuilder::ipv4(flow.remote.ip().octets(), flow.local.ip().octets(), TIME_TO_LIVE)
            .icmpv4(Icmpv4Type::DestinationUnreachable(code));
    let size = builder.size(quote.len());
    builder
        .write_to_slice(output.stage_packet(size), quote)
        .expect("the buffer has the packet's size");
    output.commit_packet(size);
}
