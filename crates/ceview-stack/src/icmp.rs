//! ICMP echo, and the error for a closed UDP port.

use std::collections::hash_map::Entry;
use std::net::{Ipv4Addr, SocketAddrV4};

use foldhash::HashMap;
use smoltcp::wire::{Icmpv4DstUnreachable, Icmpv4Message, Icmpv4Packet, IpProtocol, Ipv4Packet};
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::ip::{Header, MAX_PAYLOAD_LENGTH, Outbox};
use crate::{Flow, SocketError};

const HEADER_LENGTH: usize = 8;
pub(crate) const MAX_ECHO_PAYLOAD_LENGTH: usize = MAX_PAYLOAD_LENGTH - HEADER_LENGTH;
/// An error quotes the IP header and this many bytes of the offending packet (RFC 792).
const QUOTED_PAYLOAD_LENGTH: usize = 8;

struct PendingEcho {
    destination: Ipv4Addr,
    reply_sender: oneshot::Sender<Result<Instant, SocketError>>,
}

/// Echo requests that await a reply, by identifier. Each has its own, because a request that joined
/// an earlier one's flow would keep that flow's peer after their address has got another owner.
#[derive(Default)]
pub(crate) struct EchoTable {
    previous_identifier: Option<u16>,
    pending: HashMap<u16, PendingEcho>,
}

impl EchoTable {
    /// Queues an echo request. The receiver yields the time at which the reply arrived.
    pub fn send_request(
        &mut self,
        source: Ipv4Addr,
        destination: Ipv4Addr,
        payload_length: usize,
        outbox: &mut Outbox,
    ) -> oneshot::Receiver<Result<Instant, SocketError>> {
        let (reply_sender, reply_receiver) = oneshot::channel();
        self.pending.retain(|_, echo| !echo.reply_sender.is_closed());
        let identifier = self.previous_identifier.unwrap_or_else(rand::random).wrapping_add(1);
        self.previous_identifier = Some(identifier);
        self.pending.insert(identifier, PendingEcho { destination, reply_sender });
        let header = Header { source, destination, protocol: IpProtocol::Icmp };
        outbox.push_packet(build_message(header, HEADER_LENGTH + payload_length, |request| {
            request.set_msg_type(Icmpv4Message::EchoRequest);
            request.set_echo_ident(identifier);
        }));
        reply_receiver
    }

    pub fn handle_packet(&mut self, packet: &Ipv4Packet<&[u8]>, outbox: &mut Outbox) {
        let Some(message) = parse_message(packet) else { return };
        match message.msg_type() {
            Icmpv4Message::EchoRequest => {
                let header = Header::parse(packet).reverse(IpProtocol::Icmp);
                outbox.push_packet(build_message(header, packet.payload().len(), |reply| {
                    reply.set_msg_type(Icmpv4Message::EchoReply);
                    reply.set_echo_ident(message.echo_ident());
                    reply.set_echo_seq_no(message.echo_seq_no());
                    reply.data_mut().copy_from_slice(message.data());
                }));
            }
            Icmpv4Message::EchoReply => {
                if let Entry::Occupied(echo) = self.pending.entry(message.echo_ident())
                    && echo.get().destination == packet.src_addr()
                {
                    let _ = echo.remove().reply_sender.send(Ok(Instant::now()));
                }
            }
            _ => {}
        }
    }

    pub fn handle_refusal(&mut self, destination: Ipv4Addr, error: &SocketError) {
        for (_, echo) in self.pending.extract_if(|_, echo| echo.destination == destination) {
            let _ = echo.reply_sender.send(Err(error.clone()));
        }
    }
}

fn parse_message<'a>(packet: &Ipv4Packet<&'a [u8]>) -> Option<Icmpv4Packet<&'a [u8]>> {
    Icmpv4Packet::new_checked(packet.payload()).ok().filter(Icmpv4Packet::verify_checksum)
}

fn build_message(
    header: Header,
    length: usize,
    write_message: impl FnOnce(&mut Icmpv4Packet<&mut Vec<u8>>),
) -> Vec<u8> {
    let mut bytes = vec![0; length];
    let mut message = Icmpv4Packet::new_unchecked(&mut bytes);
    write_message(&mut message);
    message.fill_checksum();
    header.build_packet(length, |payload| payload.copy_from_slice(&bytes))
}

/// Builds the answer to `datagram`, a UDP packet with a complete header, for a closed port.
pub(crate) fn build_port_unreachable(datagram: &Ipv4Packet<&[u8]>) -> Vec<u8> {
    let quote = &datagram.as_ref()[..usize::from(datagram.header_len()) + QUOTED_PAYLOAD_LENGTH];
    let header = Header::parse(datagram).reverse(IpProtocol::Icmp);
    build_message(header, HEADER_LENGTH + quote.len(), |message| {
        message.set_msg_type(Icmpv4Message::DstUnreachable);
        message.set_msg_code(Icmpv4DstUnreachable::PortUnreachable.into());
        message.data_mut().copy_from_slice(quote);
    })
}

/// Returns the UDP flow that `packet` reports as sent to a closed port.
pub(crate) fn parse_port_unreachable(packet: &Ipv4Packet<&[u8]>) -> Option<Flow> {
    let message = parse_message(packet).filter(|message| {
        message.msg_type() == Icmpv4Message::DstUnreachable
            && message.msg_code() == u8::from(Icmpv4DstUnreachable::PortUnreachable)
    })?;
    let quote = message.data();
    let quoted_header = Ipv4Packet::new_unchecked(quote.get(..smoltcp::wire::IPV4_HEADER_LEN)?);
    let ports: &[u8; 4] = quote.get(usize::from(quoted_header.header_len())..)?.first_chunk()?;
    let source_port = u16::from_be_bytes([ports[0], ports[1]]);
    let destination_port = u16::from_be_bytes([ports[2], ports[3]]);
    // The outer addresses are the authenticated ones, so a peer can speak only for itself.
    (quoted_header.next_header() == IpProtocol::Udp).then(|| Flow {
        protocol: IpProtocol::Udp.into(),
        source: SocketAddrV4::new(packet.dst_addr(), source_port),
        destination: SocketAddrV4::new(packet.src_addr(), destination_port),
    })
}
