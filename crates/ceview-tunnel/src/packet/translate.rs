//! Rewrites the addresses of a packet, and the checksums that cover them.

use std::net::Ipv4Addr;

use ceview_model::{TCP, UDP};
use etherparse::checksum::Sum16BitWords;

use super::{ICMP_HEADER_LENGTH, Packet, Payload, Port, UNSOLICITED_FLAG};
use crate::filter::Direction;

const DCCP: u8 = 33;
const UDP_LITE: u8 = 136;

impl Packet {
    pub fn needs_translation(&self, source: Ipv4Addr, destination: Ipv4Addr) -> bool {
        (self.source, self.destination) != (source, destination)
            || matches!(self.payload, Payload::IcmpError(_))
    }

    /// Sets the port of the remote end in `bytes`, from which `self` was parsed. An ICMP error then
    /// needs [`Self::translate`] for its checksum.
    pub fn translate_remote_port(&self, bytes: &mut [u8], direction: Direction, port: Port) {
        let (body, is_inbound) =
            (&mut bytes[self.header_length..self.length], direction == Direction::Inbound);
        let (protocol, segment, is_source) = match self.payload {
            Payload::Segment(_) => (self.protocol, body, is_inbound),
            Payload::IcmpError(quote) => {
                (quote.protocol, &mut body[ICMP_HEADER_LENGTH + quote.header_length..], !is_inbound)
            }
            Payload::LaterFragment => return,
        };
        let field = if is_source { &mut segment[..2] } else { &mut segment[2..4] };
        let without_previous = Sum16BitWords::new().add_2bytes([!field[0], !field[1]]);
        field.copy_from_slice(&(port as u16).to_be_bytes());
        Adjustment(without_previous.add_slice(field)).apply_to_transport(protocol, segment);
    }

    /// Sets the addresses in `bytes`, from which `self` was parsed. The packet that an ICMP error
    /// quotes gets the same addresses in reverse.
    pub fn translate(&self, bytes: &mut [u8], source: Ipv4Addr, destination: Ipv4Addr) {
        let (header, body) = bytes[..self.length].split_at_mut(self.header_length);
        let adjustment = replace_addresses(header, source, destination);
        match self.payload {
            Payload::Segment(_) => adjustment.apply_to_transport(self.protocol, body),
            Payload::LaterFragment => {}
            Payload::IcmpError(quote) => {
                let (quoted_header, quoted_body) =
                    body[ICMP_HEADER_LENGTH..].split_at_mut(quote.header_length);
                replace_addresses(quoted_header, destination, source)
                    .apply_to_transport(quote.protocol, quoted_body);
                body[2..4].fill(0);
                let checksum = Sum16BitWords::new().add_slice(body).ones_complement();
                body[2..4].copy_from_slice(&checksum.to_ne_bytes());
            }
        }
    }
}

/// Sets [`Packet::is_unsolicited`] in the IPv4 packet `bytes`.
pub(crate) fn set_unsolicited_flag(bytes: &mut [u8], is_unsolicited: bool) {
    let (offset, mask) = UNSOLICITED_FLAG;
    let previous = bytes[offset];
    bytes[offset] = if is_unsolicited { previous | mask } else { previous & !mask };
    let difference = Sum16BitWords::new().add_4bytes([!previous, 0xff, bytes[offset], 0]);
    let checksum = Adjustment(difference).add_checksum(&bytes[10..12]).ones_complement();
    bytes[10..12].copy_from_slice(&checksum.to_ne_bytes());
}

fn replace_addresses(header: &mut [u8], source: Ipv4Addr, destination: Ipv4Addr) -> Adjustment {
    let addresses = &mut header[12..20];
    addresses.iter_mut().for_each(|byte| *byte = !*byte);
    let without_previous = Sum16BitWords::new().add_slice(addresses);
    addresses[..4].copy_from_slice(&source.octets());
    addresses[4..].copy_from_slice(&destination.octets());
    let adjustment = Adjustment(without_previous.add_slice(addresses));
    let checksum = adjustment.add_checksum(&header[10..12]).ones_complement();
    header[10..12].copy_from_slice(&checksum.to_ne_bytes());
    adjustment
}

/// The difference that new addresses make to a checksum (RFC 1624). An incremental update also
/// works on a first fragment, which lacks most of the bytes that its checksum covers.
struct Adjustment(Sum16BitWords);

impl Adjustment {
    fn add_checksum(&self, field: &[u8]) -> Sum16BitWords {
        self.0.clone().add_2bytes([!field[0], !field[1]])
    }

    fn apply_to_transport(&self, protocol: u8, body: &mut [u8]) {
        let offset = match protocol {
            TCP => 16,
            UDP | UDP_LITE | DCCP => 6,
            _ => return,
        };
        // A quote can end before the checksum.
        let Some(field) = body.get_mut(offset..offset + 2) else { return };
        let checksum = match protocol {
            // In UDP, 0 means that there is no checksum.
            UDP if field == [0, 0] => return,
            UDP | UDP_LITE => self.add_checksum(field).to_ones_complement_with_no_zero(),
            _ => self.add_checksum(field).ones_complement(),
        };
        field.copy_from_slice(&checksum.to_ne_bytes());
    }
}
