//! What the kernel knows about the controllers' connections and packets.

use std::net::SocketAddr;

use anyhow::{Context, Result, bail};
use netlink_packet_core::{
    NLM_F_DUMP, NLM_F_REQUEST, NLMSG_ALIGNTO, NetlinkMessage, NetlinkPayload,
};
use netlink_packet_sock_diag::SockDiagMessage;
use netlink_packet_sock_diag::constants::{AF_INET, AF_INET6, IPPROTO_TCP};
use netlink_packet_sock_diag::inet::{ExtensionFlags, InetRequest, SocketId, StateFlags};
use netlink_sys::Socket;
use netlink_sys::protocols::NETLINK_SOCK_DIAG;

use crate::host::messages::PacketCounts;

/// The kernel fills at most this many bytes for one read.
const RECEIVE_BUFFER_BYTES: usize = 32 << 10;

/// Counts the established TCP connections whose local end is `address`. `is_ipv6` selects the
/// family of the listener. Unlike `/proc/net/tcp`, `sock_diag` filters by port in the kernel.
pub fn count_connections(address: SocketAddr, is_ipv6: bool) -> Result<u64> {
    let (family, socket_id) =
        if is_ipv6 { (AF_INET6, SocketId::new_v6()) } else { (AF_INET, SocketId::new_v4()) };
    let mut request = NetlinkMessage::from(SockDiagMessage::InetRequest(InetRequest {
        family,
        protocol: IPPROTO_TCP,
        extensions: ExtensionFlags::empty(),
        states: StateFlags::ESTABLISHED,
        socket_id: SocketId { source_port: address.port(), ..socket_id },
    }));
    request.header.flags = NLM_F_REQUEST | NLM_F_DUMP;
    request.finalize();
    let mut buffer = vec![0; request.buffer_len()];
    request.serialize(&mut buffer);
    let socket = Socket::new(NETLINK_SOCK_DIAG)?;
    socket.send(&buffer, 0)?;
    buffer.reserve(RECEIVE_BUFFER_BYTES);
    let mut connection_count = 0;
    loop {
        buffer.clear();
        socket.recv(&mut buffer, 0)?;
        let mut offset = 0;
        while offset < buffer.len() {
            let message = NetlinkMessage::deserialize(&buffer[offset..])?;
            offset += (message.header.length as usize).next_multiple_of(NLMSG_ALIGNTO.into());
            match message.payload {
                NetlinkPayload::InnerMessage(SockDiagMessage::InetResponse(response)) => {
                    let local = response.header.socket_id.source_address.to_canonical();
                    connection_count += u64::from(local == address.ip());
                }
                NetlinkPayload::Done(done) if done.code == 0 => return Ok(connection_count),
                payload => bail!("sock_diag answered with {payload:?}"),
            }
        }
    }
}

/// Returns what this machine has sent since it booted.
pub fn read_sent_packets() -> Result<PacketCounts> {
    parse_sent_packets(&std::fs::read_to_string("/proc/net/snmp")?)
}

/// `snmp_text` has a line of names and a line of values for each protocol.
fn parse_sent_packets(snmp_text: &str) -> Result<PacketCounts> {
    let get_counter = |protocol: &str, name: &str| {
        let mut rows = snmp_text.lines().filter_map(|line| line.strip_prefix(protocol));
        let index = rows.next().and_then(|names| names.split(' ').position(|it| it == name));
        let value = index.and_then(|index| rows.next()?.split(' ').nth(index)?.parse::<u64>().ok());
        value.with_context(|| format!("/proc/net/snmp has no counter {protocol}{name}"))
    };
    Ok(PacketCounts {
        // `OutSegs` excludes retransmissions.
        tcp: get_counter("Tcp:", "OutSegs")? + get_counter("Tcp:", "RetransSegs")?,
        udp: get_counter("Udp:", "OutDatagrams")?,
    })
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn count_has_only_the_connections_of_one_listener() {
        let first = TcpListener::bind("127.0.0.1:0").unwrap();
        let second = TcpListener::bind(("127.0.0.2", first.local_addr().unwrap().port())).unwrap();
        let connect = |listener: &TcpListener| {
            (TcpStream::connect(listener.local_addr().unwrap()).unwrap(), listener.accept())
        };
        let _connections = [&first, &first, &second].map(connect);
        let counts = [&first, &second]
            .map(|listener| count_connections(listener.local_addr().unwrap(), false).unwrap());
        assert_eq!(counts, [2, 1]);
    }

    #[test]
    fn sent_packets_include_retransmissions() {
        let text = "Tcp: InSegs OutSegs RetransSegs\nTcp: 1 20 3\n\
                    Udp: InDatagrams OutDatagrams\nUdp: 4 5\nUdpLite: OutDatagrams\nUdpLite: 9\n";
        assert_eq!(parse_sent_packets(text).unwrap(), PacketCounts { tcp: 23, udp: 5 });
        read_sent_packets().unwrap();
    }
}
