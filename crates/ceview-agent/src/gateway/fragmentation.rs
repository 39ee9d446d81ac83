//! Splits the IPv4 packets that exceed the MTU of a device's last hop, and joins those for the gateway.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use etherparse::defrag::IpDefragBuf;
use etherparse::{IpFragOffset, Ipv4Header, Ipv4Slice};

const MAX_PARTIAL_PACKET_COUNT: usize = 64;
const REASSEMBLY_TIMEOUT: Duration = Duration::from_secs(2);

/// Joins the fragments that LAN hosts send to the router address, which no kernel does.
#[derive(Default)]
pub(super) struct Reassembler {
    /// With the source, the identification and the expiry of each. The least recently used is first.
    partial_packets: VecDeque<(([u8; 4], u16), Instant, IpDefragBuf)>,
}

impl Reassembler {
    /// Returns the packet that `fragment` completes.
    pub fn add_fragment(&mut self, fragment: &Ipv4Slice<'_>, now: Instant) -> Option<Vec<u8>> {
        let (mut header, packets) = (fragment.header().to_header(), &mut self.partial_packets);
        packets.retain(|&(_, expires_at, _)| now < expires_at);
        let key = (header.source, header.identification);
        let index =
            packets.iter().position(|it| it.0 == key && it.2.ip_number() == header.protocol);
        let (_, expires_at, mut buffer) =
            index.and_then(|it| packets.remove(it)).unwrap_or_else(|| {
                (
                    key,
                    now + REASSEMBLY_TIMEOUT,
                    IpDefragBuf::new(header.protocol, Vec::new(), Vec::new()),
                )
            });
        buffer
            .add(header.fragment_offset, header.more_fragments, fragment.payload().payload)
            .ok()?;
        if !buffer.is_complete() {
            if packets.len() == MAX_PARTIAL_PACKET_COUNT {
                packets.pop_front();
            }
            packets.push_back((key, expires_at, buffer));
            return None;
        }
        (header.fragment_offset, header.more_fragments) = (IpFragOffset::ZERO, false);
        header.set_payload_len(buffer.data().len()).ok()?;
        header.header_checksum = header.calc_header_checksum();
        Some([&header.to_bytes(), &buffer.data()[..]].concat())
    }
}

/// Calls `send` with each fragment of `packet`, or with `packet` if it fits `mtu`. It ignores the DF bit,
/// because the mesh hides its path MTU from the sender too. Returns `None` if `packet` is malformed.
pub(super) fn fragment_packet(
    packet: &[u8],
    mtu: usize,
    mut send: impl FnMut(&[u8]),
) -> Option<()> {
    if packet.len() <= mtu {
        send(packet);
        return Some(());
    }
    let (mut header, rest) = Ipv4Header::from_slice(packet).ok()?;
    let payload = rest.get(..header.payload_len().ok()?.into())?;
    // The identification of a packet with DF need not be unique (RFC 6864).
    if std::mem::take(&mut header.dont_fragment) && !header.is_fragmenting_payload() {
        header.identification = rand::random();
    }
    let (mut offset, has_more) = (header.fragment_offset.value(), header.more_fragments);
    let mut chunks = payload.chunks((mtu - header.header_len()) / 8 * 8).peekable();
    while let Some(chunk) = chunks.next() {
        header.fragment_offset = IpFragOffset::try_new(offset).ok()?;
        header.more_fragments = has_more || chunks.peek().is_some();
        header.set_payload_len(chunk.len()).ok()?;
        header.header_checksum = header.calc_header_checksum();
        send(&[&header.to_bytes(), chunk].concat());
        offset += (chunk.len() / 8) as u16;
    }
    Some(())
}
