//! The fields of an IPv4 packet that the filter reads.

mod address_aliases;
mod device_mapping;
mod reject;
mod translate;

use std::net::Ipv4Addr;

use ceview_model::{ICMP, TCP, UDP};
use etherparse::icmpv4::{
    CODE_DST_UNREACH_HOST_UNKNOWN, TYPE_DEST_UNREACH, TYPE_ECHO_REPLY, TYPE_ECHO_REQUEST,
    TYPE_PARAMETER_PROBLEM, TYPE_TIME_EXCEEDED,
};
use etherparse::{Ipv4HeaderSlice, TcpHeaderSlice};

pub use address_aliases::{AddressAliases, AliasRecord};
pub use device_mapping::{DeviceMapping, MappingRecord, MappingSnapshot};
pub(crate) use reject::{
    build_keepalive, build_rejection, write_rejection, write_reset, write_unreachable,
};
pub(crate) use translate::set_unsolicited_flag;

use crate::MAX_PACKET_SIZE;

const SCTP: u8 = 132;
const ICMP_HEADER_LENGTH: usize = 8;
/// The offset and the mask of the reserved flag of IPv4, which carries [`Packet::is_unsolicited`].
const UNSOLICITED_FLAG: (usize, u8) = (6, 0x80);

/// A port number, an ICMP echo identifier, or [`ECHO_PORT`].
pub(crate) type Port = u32;

/// The port of the end that answers an ICMP echo. It is outside the range of identifiers, so echoes
/// with one identifier in opposite directions are different flows.
pub(crate) const ECHO_PORT: Port = 1 << 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Packet {
    /// The total length. The buffer can be longer, because WireGuard pads it.
    pub length: usize,
    header_length: usize,
    pub protocol: u8,
    pub source: Ipv4Addr,
    pub destination: Ipv4Addr,
    /// The identification field, if the packet is a fragment.
    pub fragment_id: Option<u16>,
    /// The sender's rules do not let the receiver open this datagram's flow, so it is no reply. Only a
    /// packet in a tunnel has the flag.
    pub is_unsolicited: bool,
    pub payload: Payload,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Payload {
    Segment(Segment),
    /// An ICMP error about a packet that travelled in the opposite direction.
    IcmpError(Quote),
    /// A fragment other than the first, which has no transport header.
    LaterFragment,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Segment {
    pub source_port: Port,
    pub destination_port: Port,
    pub kind: SegmentKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SegmentKind {
    Tcp(TcpFields),
    /// Opens a flow or belongs to one in either direction, as in UDP.
    Datagram,
    /// An ICMP message that is neither an error nor an echo reply. It is never a reply.
    IcmpRequest,
    /// Never opens a flow.
    EchoReply,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct TcpFields {
    pub sequence: u32,
    /// Present if the ACK flag is set.
    pub acknowledgment: Option<u32>,
    /// The payload length, plus one each for SYN and FIN.
    pub sequence_length: u32,
    pub window: u16,
    pub is_syn: bool,
    pub is_fin: bool,
    pub is_reset: bool,
}

impl TcpFields {
    /// Returns whether a listening socket could accept this segment as a new connection.
    pub fn is_opening(&self) -> bool {
        self.is_syn && self.acknowledgment.is_none()
    }
}

/// The start of the packet that an ICMP error is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Quote {
    header_length: usize,
    pub protocol: u8,
    pub source_port: Port,
    pub destination_port: Port,
    /// The error has the code of [`crate::RefusalReason::AddressRetired`].
    pub is_address_refused: bool,
}

impl Packet {
    /// Returns what follows the IP header. `self` was parsed from `bytes`.
    pub fn get_body<'a>(&self, bytes: &'a [u8]) -> &'a [u8] {
        &bytes[self.header_length..self.length]
    }

    /// Returns the destination of the packet that an ICMP error quotes. `self` was parsed from `bytes`.
    pub fn find_quoted_destination(&self, bytes: &[u8]) -> Option<Ipv4Addr> {
        let Payload::IcmpError(_) = self.payload else { return None };
        let quote = &bytes[self.header_length + ICMP_HEADER_LENGTH..];
        Some(Ipv4HeaderSlice::from_slice(quote).ok()?.destination_addr())
    }

    /// Returns whether this can be the first packet of a flow.
    pub fn can_open_flow(&self) -> bool {
        let Payload::Segment(segment) = self.payload else { return false };
        match segment.kind {
            SegmentKind::Tcp(tcp) => tcp.is_opening(),
            SegmentKind::Datagram | SegmentKind::IcmpRequest => true,
            SegmentKind::EchoReply => false,
        }
    }

    /// Returns whether this is a whole TCP segment that its sender repeats until it is acknowledged.
    pub fn is_retransmittable(&self) -> bool {
        let Payload::Segment(Segment { kind: SegmentKind::Tcp(tcp), .. }) = self.payload else {
            return false;
        };
        tcp.sequence_length > 0 && !tcp.is_reset && self.fragment_id.is_none()
    }

    /// Returns `None` unless `bytes` starts with a complete unicast IPv4 packet.
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let header = Ipv4HeaderSlice::from_slice(bytes).ok()?;
        let (length, header_length) = (usize::from(header.total_len()), header.slice().len());
        let body = bytes.get(header_length..length)?;
        let destination = header.destination_addr();
        if length > MAX_PACKET_SIZE || destination.is_multicast() || destination.is_broadcast() {
            return None;
        }
        Some(Self {
            length,
            header_length,
            protocol: header.protocol().0,
            source: header.source_addr(),
            destination,
            fragment_id: header.is_fragmenting_payload().then(|| header.identification()),
            is_unsolicited: bytes[UNSOLICITED_FLAG.0] & UNSOLICITED_FLAG.1 != 0,
            payload: parse_payload(&header, body)?,
        })
    }
}

fn parse_payload(header: &Ipv4HeaderSlice<'_>, body: &[u8]) -> Option<Payload> {
    let protocol = header.protocol().0;
    match header.fragments_offset().value() {
        0 => {}
        // Such a fragment could overwrite the TCP flags that the filter checked (RFC 1858).
        1 | 2 if protocol == TCP => return None,
        _ => return Some(Payload::LaterFragment),
    }
    let (source_port, destination_port) = parse_ports(protocol, body)?;
    let kind = match (protocol, body.first()) {
        (TCP, _) => SegmentKind::Tcp(parse_tcp(body)?),
        (ICMP, Some(&(TYPE_DEST_UNREACH | TYPE_TIME_EXCEEDED | TYPE_PARAMETER_PROBLEM))) => {
            let quote = parse_quote(body);
            return quote.filter(|_| !header.more_fragments()).map(Payload::IcmpError);
        }
        (ICMP, Some(&TYPE_ECHO_REPLY)) => SegmentKind::EchoReply,
        (ICMP, _) => SegmentKind::IcmpRequest,
        _ => SegmentKind::Datagram,
    };
    Some(Payload::Segment(Segment { source_port, destination_port, kind }))
}

/// Reads only the first 8 bytes of `body`, which are all that an ICMP error has to quote.
fn parse_ports(protocol: u8, body: &[u8]) -> Option<(Port, Port)> {
    if !matches!(protocol, TCP | UDP | SCTP | ICMP) {
        return Some((0, 0));
    }
    let bytes = body.first_chunk::<8>()?;
    let read_port = |offset: usize| u16::from_be_bytes([bytes[offset], bytes[offset + 1]]).into();
    Some(match (protocol, bytes[0]) {
        (ICMP, TYPE_ECHO_REQUEST) => (read_port(4), ECHO_PORT),
        (ICMP, TYPE_ECHO_REPLY) => (ECHO_PORT, read_port(4)),
        (ICMP, _) => (0, 0),
        _ => (read_port(0), read_port(2)),
    })
}

fn parse_tcp(body: &[u8]) -> Option<TcpFields> {
    let header = TcpHeaderSlice::from_slice(body).ok()?;
    let payload_length = (body.len() - header.slice().len()) as u32;
    Some(TcpFields {
        sequence: header.sequence_number(),
        acknowledgment: header.ack().then(|| header.acknowledgment_number()),
        sequence_length: payload_length + u32::from(header.syn()) + u32::from(header.fin()),
        window: header.window_size(),
        is_syn: header.syn(),
        is_fin: header.fin(),
        is_reset: header.rst(),
    })
}

fn parse_quote(error: &[u8]) -> Option<Quote> {
    let is_address_refused = error.starts_with(&[TYPE_DEST_UNREACH, CODE_DST_UNREACH_HOST_UNKNOWN]);
    let bytes = &error[ICMP_HEADER_LENGTH..];
    let header = Ipv4HeaderSlice::from_slice(bytes).ok()?;
    let (header_length, protocol) = (header.slice().len(), header.protocol().0);
    let (source_port, destination_port) = parse_ports(protocol, &bytes[header_length..])?;
    let quote =
        Quote { header_length, protocol, source_port, destination_port, is_address_refused };
    (header.fragments_offset().value() == 0).then_some(quote)
}
