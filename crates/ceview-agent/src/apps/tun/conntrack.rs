//! Reads the kernel's connection tracking table, and deletes its obsolete translations.

use std::collections::BTreeSet;
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddrV4};

use netlink_packet_core::{DefaultNla, Emitable, NLA_F_NESTED, NLM_F_CREATE, NLM_F_EXCL};
use netlink_packet_netfilter::conntrack::{
    ConntrackAttribute, ConntrackMessage, IPTuple, ProtoInfo, ProtoInfoTCP, ProtoTuple, Status,
    Tuple,
};
use netlink_packet_netfilter::{
    NetfilterHeader, NetfilterMessage, NetfilterMessageInner, NetfilterProtoFamily,
};
use netlink_sys::protocols::NETLINK_NETFILTER;

use super::netlink::{dump_objects, ignore_absence, send_request};
use super::sockets::Connection;

const CTA_NAT_SRC: u16 = 6;
const CTA_NAT_V4_MINIP: u16 = 1;
const CTA_NAT_PROTO: u16 = 3;
const CTA_PROTONAT_PORT_MIN: u16 = 1;
const CTA_PROTOINFO_TCP_FLAGS: [u16; 2] = [4, 5];
const CTA_STATUS_MASK: u16 = 26;
const IP_CT_TCP_FLAG_BE_LIBERAL: u8 = 8;

/// `ESTABLISHED`, and `FIN_WAIT` and `CLOSE_WAIT`, in which one direction is still open.
const RECEIVING_STATES: [u8; 3] = [3, 4, 5];

/// A TCP connection on which data can still arrive.
struct Entry {
    /// The ends as the interface sees them, if a peer opened the connection.
    inbound: Connection,
    /// The same, if this machine or one of its containers did.
    outbound: Connection,
    /// False if the kernel began to track the connection later, and took any segment for its first.
    has_handshake: bool,
}

/// Lists the connections that containers have opened.
pub fn list_masqueraded_connections() -> impl Iterator<Item = Connection> {
    list_entries(Status::SrcNat).map(|entry| entry.outbound)
}

/// Lists the connections that containers have accepted on a published port.
pub fn list_published_connections() -> impl Iterator<Item = Connection> {
    list_entries(Status::DstNat).map(|entry| entry.inbound)
}

/// Lists each tracked connection as the receiver of its first tracked segment sees it.
pub fn list_inbound_connections() -> impl Iterator<Item = Connection> {
    list_entries(Status::Confirmed).map(|entry| entry.inbound)
}

/// Lists each tracked connection as either end sees it, and whether that end accepted it.
pub fn list_connection_origins() -> impl Iterator<Item = (Connection, bool)> {
    let entries = list_entries(Status::Confirmed).filter(|entry| entry.has_handshake);
    entries.flat_map(|entry| [(entry.inbound, true), (entry.outbound, false)])
}

/// Deletes the entries that translate a source to one of `addresses`. Each datagram of a container
/// would otherwise renew its entry, and keep a source that the interface no longer has.
pub fn delete_source_translations(addresses: &BTreeSet<Ipv4Addr>) -> io::Result<()> {
    let is_obsolete = |attribute: &ConntrackAttribute| {
        let ConntrackAttribute::CtaTupleReply(tuple) = attribute else { return false };
        let [Tuple::Ip(ends), ..] = &tuple[..] else { return false };
        matches!(&ends[..], [_, IPTuple::DestinationAddress(IpAddr::V4(it))] if addresses.contains(it))
    };
    for mut entry in dump_entries(Status::SrcNat).filter(|it| it.iter().any(is_obsolete)) {
        entry.retain(|attribute| matches!(attribute, ConntrackAttribute::CtaTupleReply(_)));
        let request = build_request(ConntrackMessage::Delete(entry));
        ignore_absence(send_request(NETLINK_NETFILTER, request, 0))?;
    }
    Ok(())
}

/// The tracked connections that containers have opened from one of the machine's addresses.
pub struct Masquerades(Vec<Vec<ConntrackAttribute>>);

impl Masquerades {
    pub fn list_entries(addresses: &BTreeSet<Ipv4Addr>) -> Self {
        let is_selected = |Entry { inbound, outbound, .. }| {
            addresses.contains(outbound.local.ip()) && inbound.local == outbound.remote
        };
        Self(
            dump_entries(Status::SrcNat)
                .filter(|it| parse_entry(it).is_some_and(is_selected))
                .collect(),
        )
    }

    /// Replaces each entry by one with the same translation that is bound to no interface. The kernel deletes a
    /// masqueraded connection when its route changes, and then resets it at the server's next segment.
    pub fn unbind_entries(self) -> io::Result<()> {
        use ConntrackAttribute::*;
        for mut attributes in self.0 {
            let Some(Entry { outbound: Connection { local, .. }, .. }) = parse_entry(&attributes)
            else {
                continue;
            };
            let original =
                attributes.iter().filter(|it| matches!(it, CtaTupleOrig(_))).cloned().collect();
            ignore_absence(send_request(
                NETLINK_NETFILTER,
                build_request(ConntrackMessage::Delete(original)),
                0,
            ))?;
            let mut reply = None;
            attributes.retain_mut(|attribute| match attribute {
                CtaTupleOrig(tuple) => {
                    reply = Some(CtaTupleReply(reverse_tuple(tuple)));
                    true
                }
                CtaProtoInfo(infos) => {
                    infos.iter_mut().for_each(disable_window_check);
                    true
                }
                other => matches!(other, CtaTimeout(_) | CtaMark(_)),
            });
            let port = nest_attributes(
                CTA_NAT_PROTO,
                &[DefaultNla::new(CTA_PROTONAT_PORT_MIN, local.port().to_be_bytes().into())],
            );
            let address = DefaultNla::new(CTA_NAT_V4_MINIP, local.ip().octets().into());
            attributes.extend(reply);
            attributes.push(Other(nest_attributes(CTA_NAT_SRC, &[address, port])));
            let request = build_request(ConntrackMessage::New(attributes));
            match send_request(NETLINK_NETFILTER, request, NLM_F_CREATE | NLM_F_EXCL) {
                // The container has sent a segment meanwhile.
                Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
                result => result?,
            }
        }
        Ok(())
    }
}

/// A new entry does not know the sequence numbers.
fn disable_window_check(info: &mut ProtoInfo) {
    if let ProtoInfo::TCP(fields) = info {
        fields.retain(|field| matches!(field, ProtoInfoTCP::State(_)));
        let build_flags = |kind| DefaultNla::new(kind, vec![IP_CT_TCP_FLAG_BE_LIBERAL; 2]);
        fields.extend(CTA_PROTOINFO_TCP_FLAGS.map(build_flags).map(ProtoInfoTCP::Other));
    }
}

fn reverse_tuple(tuple: &[Tuple]) -> Vec<Tuple> {
    use {IPTuple::*, ProtoTuple::*};
    let reverse_address = |address: &IPTuple| match *address {
        SourceAddress(it) => DestinationAddress(it),
        DestinationAddress(it) => SourceAddress(it),
        ref other => other.clone(),
    };
    let reverse_port = |port: &ProtoTuple| match *port {
        SourcePort(it) => DestinationPort(it),
        DestinationPort(it) => SourcePort(it),
        ref other => other.clone(),
    };
    let reverse_part = |part: &Tuple| match part {
        Tuple::Ip(addresses) => Tuple::Ip(addresses.iter().map(reverse_address).collect()),
        Tuple::Proto(ports) => Tuple::Proto(ports.iter().map(reverse_port).collect()),
        other => other.clone(),
    };
    tuple.iter().map(reverse_part).collect()
}

fn nest_attributes(kind: u16, attributes: &[DefaultNla]) -> DefaultNla {
    let mut bytes = vec![0; attributes.buffer_len()];
    attributes.emit(&mut bytes);
    DefaultNla::new(kind | NLA_F_NESTED, bytes)
}

fn build_request(message: ConntrackMessage) -> NetfilterMessage {
    NetfilterMessage::new(NetfilterHeader::new(NetfilterProtoFamily::IPv4, 0, 0), message)
}

fn list_entries(status: Status) -> impl Iterator<Item = Entry> {
    dump_entries(status).filter_map(|entry| parse_entry(&entry))
}

/// Lists the entries that have `status`. A kernel without conntrack has none.
fn dump_entries(status: Status) -> impl Iterator<Item = Vec<ConntrackAttribute>> {
    let mask = DefaultNla::new(CTA_STATUS_MASK, status.bits().to_be_bytes().into());
    let filter = vec![ConntrackAttribute::CtaStatus(status), ConntrackAttribute::Other(mask)];
    let request = build_request(ConntrackMessage::Get(filter));
    let entries = dump_objects::<NetfilterMessage>(NETLINK_NETFILTER, request).unwrap_or_default();
    entries.into_iter().filter_map(|message| match message.inner {
        NetfilterMessageInner::Conntrack(ConntrackMessage::New(entry)) => Some(entry),
        _ => None,
    })
}

fn parse_entry(entry: &[ConntrackAttribute]) -> Option<Entry> {
    let is_receiving = |info: &ProtoInfo| {
        matches!(info, ProtoInfo::TCP(fields)
            if RECEIVING_STATES.iter().any(|&it| fields.contains(&ProtoInfoTCP::State(it))))
    };
    let is_liberal = |info: &ProtoInfo| {
        matches!(info, ProtoInfo::TCP(fields) if fields.iter().any(|field| {
            matches!(field, ProtoInfoTCP::OriginalFlags(it) if it.flags & IP_CT_TCP_FLAG_BE_LIBERAL != 0)
        }))
    };
    let (mut inbound, mut outbound, mut infos) = (None, None, &[][..]);
    for attribute in entry {
        match attribute {
            ConntrackAttribute::CtaTupleOrig(tuple) => inbound = parse_tuple(tuple),
            ConntrackAttribute::CtaTupleReply(tuple) => outbound = parse_tuple(tuple),
            ConntrackAttribute::CtaProtoInfo(list) => infos = list,
            _ => {}
        }
    }
    let has_handshake = !infos.iter().any(is_liberal);
    infos.iter().any(is_receiving).then_some(Entry {
        inbound: inbound?,
        outbound: outbound?,
        has_handshake,
    })
}

/// Returns the connection whose remote end sends the packets that `tuple` describes.
fn parse_tuple(tuple: &[Tuple]) -> Option<Connection> {
    use {IPTuple::*, ProtoTuple::*};
    let [Tuple::Ip(addresses), Tuple::Proto(ports), ..] = tuple else { return None };
    match (&addresses[..], &ports[..]) {
        (
            &[SourceAddress(IpAddr::V4(remote)), DestinationAddress(IpAddr::V4(local))],
            &[_, SourcePort(remote_port), DestinationPort(local_port)],
        ) => Some(Connection {
            local: SocketAddrV4::new(local, local_port),
            remote: SocketAddrV4::new(remote, remote_port),
        }),
        _ => None,
    }
}
