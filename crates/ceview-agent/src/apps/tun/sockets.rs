//! Lists and aborts the sockets of the machine's programs, through `sock_diag`. Listing also works without it.

use std::collections::BTreeSet;
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddrV4};

use ceview_model::{Binding, Listener, TCP, UDP};
use netlink_packet_sock_diag::constants::{AF_INET, AF_INET6};
use netlink_packet_sock_diag::inet::nlas::Nla;
use netlink_packet_sock_diag::inet::{ExtensionFlags, InetRequest, SocketId, StateFlags};
use netlink_packet_sock_diag::{SockDiagDestroy, SockDiagMessage as Message};
use netlink_sys::protocols::NETLINK_SOCK_DIAG;

use super::netlink::{dump_objects, ignore_absence, send_request};

/// Returns the sockets that listen on an IPv4 address, or on all of them.
pub fn list_bindings() -> io::Result<BTreeSet<Binding>> {
    let mut bindings = BTreeSet::new();
    // An unconnected UDP socket has the state of a closed TCP socket.
    for (protocol, states) in [(TCP, StateFlags::LISTEN), (UDP, StateFlags::CLOSE)] {
        for (InetRequest { socket_id, .. }, is_ipv6_only) in list_sockets(protocol, states)? {
            let listener = Listener { protocol, port: socket_id.source_port };
            let address = match socket_id.source_address.is_unspecified() && !is_ipv6_only {
                true => Some(Ipv4Addr::UNSPECIFIED),
                false => to_ipv4(socket_id.source_address),
            };
            bindings.extend(address.map(|address| Binding { listener, address }));
        }
    }
    Ok(bindings)
}

/// The ends of a TCP connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Connection {
    pub local: SocketAddrV4,
    pub remote: SocketAddrV4,
}

/// Returns the states in which either end of a TCP connection can still send or receive data.
fn get_open_states() -> StateFlags {
    let local_close = StateFlags::FIN_WAIT1 | StateFlags::FIN_WAIT2 | StateFlags::CLOSING;
    StateFlags::ESTABLISHED | local_close | StateFlags::CLOSE_WAIT | StateFlags::LAST_ACK
}

pub fn list_open_connections() -> io::Result<Vec<Connection>> {
    list_connections(TCP, get_open_states())
}

pub fn list_udp_connections() -> io::Result<Vec<Connection>> {
    list_connections(UDP, StateFlags::ESTABLISHED)
}

fn list_connections(protocol: u8, states: StateFlags) -> io::Result<Vec<Connection>> {
    let sockets = list_sockets(protocol, states)?;
    Ok(sockets.iter().filter_map(|(socket, _)| to_connection(&socket.socket_id)).collect())
}

fn to_connection(id: &SocketId) -> Option<Connection> {
    Some(Connection {
        local: SocketAddrV4::new(to_ipv4(id.source_address)?, id.source_port),
        remote: SocketAddrV4::new(to_ipv4(id.destination_address)?, id.destination_port),
    })
}

/// Aborts the connections whose `(local, remote)` addresses satisfy `is_dead`. Their programs would
/// otherwise wait for a timeout.
pub fn abort_connections(is_dead: impl Fn(Ipv4Addr, Ipv4Addr) -> bool) -> io::Result<()> {
    let states = StateFlags::all() - StateFlags::LISTEN - StateFlags::CLOSE - StateFlags::TIME_WAIT;
    [TCP, UDP].into_iter().try_for_each(|protocol| {
        abort_sockets(protocol, states.clone(), |it| is_dead(*it.local.ip(), *it.remote.ip()))
    })
}

/// Aborts those of the TCP `connections` that are open.
pub fn abort_open_connections(connections: &BTreeSet<Connection>) -> io::Result<()> {
    abort_sockets(TCP, get_open_states(), |connection| connections.contains(&connection))
}

fn abort_sockets(
    protocol: u8,
    states: StateFlags,
    is_dead: impl Fn(Connection) -> bool,
) -> io::Result<()> {
    for (socket, _) in list_sockets(protocol, states)? {
        if to_connection(&socket.socket_id).is_some_and(&is_dead) {
            let request = SockDiagDestroy::new(Message::InetRequest(socket));
            ignore_absence(send_request(NETLINK_SOCK_DIAG, request, 0))?;
        }
    }
    Ok(())
}

/// Returns a request that selects each socket, and whether it listens only for IPv6. Other IPv6
/// sockets can have mapped IPv4 addresses.
fn list_sockets(protocol: u8, states: StateFlags) -> io::Result<Vec<(InetRequest, bool)>> {
    let mut sockets = Vec::new();
    for (family, socket_id) in [(AF_INET, SocketId::new_v4()), (AF_INET6, SocketId::new_v6())] {
        let extensions = ExtensionFlags::empty();
        let request =
            InetRequest { family, protocol, extensions, states: states.clone(), socket_id };
        let messages = dump_objects(NETLINK_SOCK_DIAG, Message::InetRequest(request.clone()));
        if messages.is_err() {
            let ids =
                super::socket_table::read_socket_table(protocol, family, &states)?.into_iter();
            sockets
                .extend(ids.map(|socket_id| (InetRequest { socket_id, ..request.clone() }, false)));
            continue;
        }
        for message in messages? {
            if let Message::InetResponse(response) = message {
                let is_ipv6_only = response.nlas.contains(&Nla::SkV6Only(true));
                let socket_id = response.header.socket_id;
                sockets.push((InetRequest { socket_id, ..request.clone() }, is_ipv6_only));
            }
        }
    }
    Ok(sockets)
}

fn to_ipv4(address: IpAddr) -> Option<Ipv4Addr> {
    match address.to_canonical() {
        IpAddr::V4(address) => Some(address),
        IpAddr::V6(_) => None,
    }
}

#[cfg(test)]
mod tests {
    use std::net::{Ipv6Addr, SocketAddr};

    use socket2::{Domain, Socket, Type};

    use super::*;

    #[test]
    fn ipv6_wildcard_counts_for_ipv4_unless_it_is_ipv6_only() {
        for is_ipv6_only in [false, true] {
            let socket = Socket::new(Domain::IPV6, Type::STREAM, None).unwrap();
            socket.set_only_v6(is_ipv6_only).unwrap();
            socket.bind(&SocketAddr::from((Ipv6Addr::UNSPECIFIED, 0)).into()).unwrap();
            socket.listen(1).unwrap();
            let port = socket.local_addr().unwrap().as_socket().unwrap().port();
            let listener = Listener { protocol: TCP, port };
            let binding = Binding { listener, address: Ipv4Addr::UNSPECIFIED };
            assert_eq!(list_bindings().unwrap().contains(&binding), !is_ipv6_only);
        }
    }
}
