//! Lists sockets from `/proc`, for a kernel without `CONFIG_INET_DIAG` or `CONFIG_INET_UDP_DIAG`.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use ceview_model::TCP;
use netlink_packet_sock_diag::constants::AF_INET;
use netlink_packet_sock_diag::inet::{SocketId, StateFlags};

/// Lists the sockets of `protocol` and `family` that have one of `states`.
pub fn read_socket_table(
    protocol: u8,
    family: u8,
    states: &StateFlags,
) -> io::Result<Vec<SocketId>> {
    let name = if protocol == TCP { "tcp" } else { "udp" };
    let suffix = if family == AF_INET { "" } else { "6" };
    let text = match std::fs::read_to_string(format!("/proc/net/{name}{suffix}")) {
        Err(error) if family != AF_INET && error.kind() == io::ErrorKind::NotFound => String::new(),
        result => result?,
    };
    let rows = text.lines().filter_map(parse_row);
    Ok(rows.filter(|&(_, state)| states.bits() >> state & 1 == 1).map(|(id, _)| id).collect())
}

/// Returns the socket and its state.
fn parse_row(row: &str) -> Option<(SocketId, u8)> {
    let mut fields = row.split_whitespace().skip(1);
    let (source_address, source_port) = parse_end(fields.next()?)?;
    let (destination_address, destination_port) = parse_end(fields.next()?)?;
    let id = SocketId {
        source_address,
        source_port,
        destination_address,
        destination_port,
        ..SocketId::new_v4()
    };
    Some((id, u8::from_str_radix(fields.next()?, 16).ok()?))
}

/// The kernel prints each 32-bit word of an address as a number in the host's byte order.
fn parse_end(text: &str) -> Option<(IpAddr, u16)> {
    let (address, port) = text.split_once(':')?;
    let parse_word = |start| u32::from_str_radix(address.get(start..start + 8)?, 16).ok();
    let words: Vec<u32> = (0..address.len()).step_by(8).map(parse_word).collect::<Option<_>>()?;
    let bytes = Vec::from_iter(words.into_iter().flat_map(u32::to_ne_bytes));
    let address = match bytes[..].try_into() {
        Ok(octets) => Ipv4Addr::from_octets(octets).into(),
        Err(_) => Ipv6Addr::from_octets(bytes.try_into().ok()?).into(),
    };
    Some((address, u16::from_str_radix(port, 16).ok()?))
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;

    use netlink_packet_sock_diag::constants::AF_INET6;

    use super::*;

    #[test]
    fn the_table_has_the_ends_and_the_state_of_a_socket() {
        for (family, address) in [(AF_INET, "127.0.82.1:0"), (AF_INET6, "[::1]:0")] {
            let socket = UdpSocket::bind(address).unwrap();
            let local = socket.local_addr().unwrap();
            let find_remote = |states| {
                let ids =
                    read_socket_table(ceview_model::UDP, family, &states).unwrap().into_iter();
                let mut ids = ids.filter(|id| local == (id.source_address, id.source_port).into());
                ids.next().map(|id| (id.destination_address, id.destination_port))
            };
            assert!(find_remote(StateFlags::CLOSE).is_some());
            socket.connect((local.ip(), 514)).unwrap();
            assert_eq!(find_remote(StateFlags::CLOSE), None);
            assert_eq!(find_remote(StateFlags::ESTABLISHED), Some((local.ip(), 514)));
        }
    }
}
