//! Reads the kernel's connection tracking table, and deletes its obsolete translations.

use std::collections::BTreeSet;
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddrV4};

use netlink_packet_core::DefaultNla;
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
