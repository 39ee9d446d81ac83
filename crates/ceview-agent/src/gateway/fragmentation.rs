//! Splits the IPv4 packets that exceed the MTU of a device's last hop.

use etherparse::{IpFragOffset, Ipv4Header};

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
