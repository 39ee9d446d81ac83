//! Builds and checks IP packets with `etherparse`, independently of the code under test.

use std::net::Ipv4Addr;

use etherparse::icmpv4::DestUnreachableHeader;
use etherparse::{
    Icmpv4Type, IpFragOffset, IpNumber, Ipv4Header, NetHeaders, PacketBuilder, PacketHeaders,
    TcpHeader, TransportHeader,
};

use super::ECHO_PORT;

pub type Socket = (Ipv4Addr, u16);

pub fn build_udp(source: Socket, destination: Socket, payload: &[u8]) -> Vec<u8> {
    let mut packet = Vec::new();
    let builder = PacketBuilder::ipv4(source.0.octets(), destination.0.octets(), 64);
    builder.udp(source.1, destination.1).write(&mut packet, payload).unwrap();
    packet
}

/// `flags` holds letters: `S` for SYN, `F` for FIN and `R` for RST.
pub fn build_tcp(
    source: Socket,
    destination: Socket,
    flags: &str,
    sequence: u32,
    acknowledgment: Option<u32>,
) -> Vec<u8> {
    let mut header = TcpHeader::new(source.1, destination.1, sequence, 1000);
    [header.syn, header.fin, header.rst] = ['S', 'F', 'R'].map(|flag| flags.contains(flag));
    header.ack = acknowledgment.is_some();
    header.acknowledgment_number = acknowledgment.unwrap_or(0);
    let mut packet = Vec::new();
    let builder = PacketBuilder::ipv4(source.0.octets(), destination.0.octets(), 64);
    builder.tcp_header(header).write(&mut packet, &[]).unwrap();
    packet
}

pub fn build_icmp(
    source: Ipv4Addr,
    destination: Ipv4Addr,
    icmp_type: Icmpv4Type,
    payload: &[u8],
) -> Vec<u8> {
    let mut packet = Vec::new();
    let builder = PacketBuilder::ipv4(source.octets(), destination.octets(), 64);
    builder.icmpv4(icmp_type).write(&mut packet, payload).unwrap();
    packet
}

/// Returns the error with which the destination of `packet` would answer it.
pub fn build_unreachable(packet: &[u8], code: DestUnreachableHeader) -> Vec<u8> {
    let (header, _) = Ipv4Header::from_slice(packet).unwrap();
    let icmp_type = Icmpv4Type::DestinationUnreachable(code);
    build_icmp(header.destination.into(), header.source.into(), icmp_type, packet)
}

pub fn build_raw(source: Ipv4Addr, destination: Ipv4Addr, protocol: u8) -> Vec<u8> {
    let mut packet = Vec::new();
    let builder = PacketBuilder::ipv4(source.octets(), destination.octets(), 64);
    builder.write(&mut packet, IpNumber(protocol), b"raw payload").unwrap();
    packet
}

/// Splits `packet` into fragments with `size` bytes of payload, a multiple of 8.
pub fn split_packet(packet: &[u8], id: u16, size: usize) -> Vec<Vec<u8>> {
    let (mut header, body) = Ipv4Header::from_slice(packet).unwrap();
    (header.identification, header.dont_fragment) = (id, false);
    let build_fragment = |(index, chunk): (usize, &[u8])| {
        header.fragment_offset = IpFragOffset::try_new((index * size / 8) as u16).unwrap();
        header.more_fragments = (index + 1) * size < body.len();
        header.set_payload_len(chunk.len()).unwrap();
        header.header_checksum = header.calc_header_checksum();
        [&header.to_bytes(), chunk].concat()
    };
    body.chunks(size).enumerate().map(build_fragment).collect()
}

/// Returns `None` unless `packet` is a UDP datagram to `ECHO_PORT`.
pub fn build_echo_reply(packet: &[u8]) -> Option<Vec<u8>> {
    let headers = PacketHeaders::from_ip_slice(packet).ok()?;
    let (Some(NetHeaders::Ipv4(ip, _)), Some(TransportHeader::Udp(udp))) =
        (headers.net, headers.transport)
    else {
        return None;
    };
    let (client, server) =
        ((ip.source.into(), udp.source_port), (ip.destination.into(), ECHO_PORT));
    (udp.destination_port == ECHO_PORT).then(|| build_udp(server, client, headers.payload.slice()))
}

/// Returns the sequence and acknowledgment numbers of a TCP reset.
pub fn parse_reset(packet: &[u8]) -> Option<(u32, u32)> {
    let tcp = PacketHeaders::from_ip_slice(packet).ok()?.transport?.tcp()?;
    tcp.rst.then_some((tcp.sequence_number, tcp.acknowledgment_number))
}

pub fn assert_valid_checksums(packet: &[u8]) {
    let headers = PacketHeaders::from_ip_slice(packet).unwrap();
    let Some(NetHeaders::Ipv4(ip, _)) = headers.net else { panic!("not IPv4: {packet:?}") };
    assert_eq!(ip.header_checksum, ip.calc_header_checksum(), "packet={packet:?}");
    if let Some(transport) = headers.transport {
        let mut expected = transport.clone();
        expected.update_checksum_ipv4(&ip, headers.payload.slice()).unwrap();
        assert_eq!(transport, expected);
    }
}
