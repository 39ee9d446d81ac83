//! Reads the kernel's connection tracking table.

use std::net::{IpAddr, SocketAddrV4};

use netlink_packet_core::DefaultNla;
use netlink_packet_netfilter::conntrack::{
    ConntrackAttribute, ConntrackMessage, IPTuple, ProtoInfo, ProtoInfoTCP, ProtoTuple, Status,
    Tuple,
};
use netlink_packet_netfilter::{
    NetfilterHeader, NetfilterMessage, NetfilterMessageInner, NetfilterProtoFamily,
};
use netlink_sys::protocols::NETLINK_NETFILTER;

use super::netlink::dump_objects;
use super::sockets::Connection;

const CTA_STATUS_MASK: u16 = 26;

/// `ESTABLISHED`, and `FIN_WAIT` and `CLOSE_WAIT`, in which one direction is still open.
const RECEIVING_STATES: [u8; 3] = [3, 4, 5];

/// Lists the connections of containers. A kernel without conntrack has none.
pub fn list_masqueraded_connections() -> impl Iterator<Item = Connection> {
    let mask = DefaultNla::new(CTA_STATUS_MASK, Status::SrcNat.bits().to_be_bytes().into());
    let filter =
        vec![ConntrackAttribute::CtaStatus(Status::SrcNat), ConntrackAttribute::Other(mask)];
    let header = NetfilterHeader::new(NetfilterProtoFamily::IPv4, 0, 0);
    let request = NetfilterMessage::new(header, ConntrackMessage::Get(filter));
    let entries = dump_objects::<NetfilterMessage>(NETLINK_NETFILTER, request).unwrap_or_default();
    entries.into_iter().filter_map(|message| match message.inner {
        NetfilterMessageInner::Conntrack(ConntrackMessage::New(entry)) => parse_entry(&entry),
        _ => None,
    })
}

fn parse_entry(entry: &[ConntrackAttribute]) -> Option<Connection> {
    let is_receiving = |info: &ProtoInfo| {
        matches!(info, ProtoInfo::TCP(fields)
            if RECEIVING_STATES.iter().any(|&it| fields.contains(&ProtoInfoTCP::State(it))))
    };
    let (mut connection, mut is_open) = (None, false);
    for attribute in entry {
        match attribute {
            ConntrackAttribute::CtaTupleReply(tuple) => connection = parse_reply_tuple(tuple),
            ConntrackAttribute::CtaProtoInfo(infos) => is_open = infos.iter().any(is_receiving),
            _ => {}
        }
    }
    connection.filter(|_| is_open)
}

fn parse_reply_tuple(tuple: &[Tuple]) -> Option<Connection> {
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
