//! What the kernel knows about the controllers' connections and packets.

use std::net::{IpAddr, SocketAddr};

use anyhow::{Context, Result, bail};
use netlink_packet_core::{
    NLM_F_DUMP, NLM_F_REQUEST, NLMSG_ALIGNTO, NetlinkMessage, NetlinkPayload,
};
use netlink_packet_sock_diag::SockDiagMessage;
use netlink_packet_sock_diag::constants::{AF_INET, AF_INET6, IPPROTO_TCP};
use netlink_packet_sock_diag::inet::{ExtensionFlags, InetRequest, SocketId, StateFlags};
use netlink_sys::Socket;
use netlink_sys::protocols::NETLINK_SOCK_DIAG;
use nix::ifaddrs::{InterfaceAddress, getifaddrs};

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

/// Returns what the interface with `address` has sent or dropped since it was created. The
/// counters of TCP itself would also include loopback, and a tunnel that carries the interface.
pub fn read_sent_packets(address: IpAddr) -> Result<PacketCounts> {
    let [devices, snmp] = ["/proc/net/dev", "/proc/net/snmp"].map(std::fs::read_to_string);
    parse_sent_packets(&find_interface(address)?, &devices?, &snmp?)
}

/// Returns the name of the interface that has `address`.
pub fn find_interface(address: IpAddr) -> Result<String> {
    let has_address = |interface: &InterfaceAddress| {
        let ipv4 = interface.address.as_ref().and_then(|it| it.as_sockaddr_in());
        ipv4.is_some_and(|it| it.ip() == address || it.ip().is_loopback() && address.is_loopback())
    };
    let name = getifaddrs()?.find(has_address).map(|interface| interface.interface_name);
    name.with_context(|| format!("no interface has address={address}"))
}

fn parse_sent_packets(
    interface_name: &str,
    devices_text: &str,
    snmp_text: &str,
) -> Result<PacketCounts> {
    let udp = parse_snmp_counter(snmp_text, "Udp:", "OutDatagrams")?;
    let sent = parse_device_counters(interface_name, devices_text)?.sent;
    Ok(PacketCounts { tcp: (sent.packet_count + sent.drop_count).saturating_sub(udp), udp })
}

/// `snmp_text` has a line of names and a line of values for each protocol, which start with `prefix`.
pub fn parse_snmp_counter(snmp_text: &str, prefix: &str, name: &str) -> Result<u64> {
    let mut rows = snmp_text.lines().filter_map(|line| line.strip_prefix(prefix));
    let index = rows.next().and_then(|names| names.split(' ').position(|it| it == name));
    let value = index.and_then(|index| rows.next()?.split(' ').nth(index)?.parse().ok());
    value.with_context(|| format!("/proc/net/snmp has no counter {prefix}{name}"))
}

pub struct DeviceCounters {
    pub received: DirectionCounters,
    pub sent: DirectionCounters,
}

pub struct DirectionCounters {
    pub byte_count: u64,
    pub packet_count: u64,
    pub drop_count: u64,
}

pub fn parse_device_counters(interface_name: &str, devices_text: &str) -> Result<DeviceCounters> {
    let row = devices_text
        .lines()
        .find_map(|it| it.trim().strip_prefix(interface_name)?.strip_prefix(':'));
    let counters = Vec::from_iter(
        row.unwrap_or_default().split_whitespace().map_while(|it| it.parse::<u64>().ok()),
    );
    let [received, sent] = counters.as_chunks::<8>().0 else {
        bail!("/proc/net/dev has no counters for interface={interface_name}");
    };
    let convert = |&[byte_count, packet_count, _, drop_count, ..]: &[u64; 8]| DirectionCounters {
        byte_count,
        packet_count,
        drop_count,
    };
    Ok(DeviceCounters { received: convert(received), sent: convert(sent) })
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
    fn sent_packets_are_those_of_one_interface_with_its_drops() {
        let devices = "  eth10: 1 1 0 0 0 0 0 0 9 9 0 9 0 0 0 0\n   eth1: 1 1 0 0 0 0 0 0 900 25 0 3 0 0 0 0\n";
        let snmp = "Udp: InDatagrams OutDatagrams\nUdp: 4 5\nUdpLite: OutDatagrams\nUdpLite: 9\n";
        assert_eq!(
            parse_sent_packets("eth1", devices, snmp).unwrap(),
            PacketCounts { tcp: 23, udp: 5 }
        );
        read_sent_packets([127, 0, 0, 1].into()).unwrap();
    }
}
