//! Lists and aborts the sockets of the machine's programs, through `sock_diag`.

use std::collections::BTreeSet;
use std::io;
use std::net::{IpAddr, Ipv4Addr};

use ceview_model::{Addresses, Listener, TCP, UDP};
use netlink_packet_sock_diag::constants::{AF_INET, AF_INET6};
use netlink_packet_sock_diag::inet::{ExtensionFlags, InetRequest, SocketId, StateFlags};
use netlink_packet_sock_diag::{SockDiagDestroy, SockDiagMessage as Message};
use netlink_sys::protocols::NETLINK_SOCK_DIAG;

use super::netlink::{dump_objects, ignore_absence, send_request};

/// Returns the services that listen only on the address that the open or next renumber retires.
pub fn list_listeners(addresses: Addresses) -> io::Result<BTreeSet<Listener>> {
    let mut bindings = Vec::new();
    // An unconnected UDP socket has the state of a closed TCP socket.
    for (protocol, states) in [(TCP, StateFlags::LISTEN), (UDP, StateFlags::CLOSE)] {
        for InetRequest { socket_id, .. } in list_sockets(protocol, states)? {
            let listener = Listener { protocol, port: socket_id.source_port };
            bindings.extend(to_ipv4(socket_id.source_address).map(|address| (listener, address)));
        }
    }
    let retiring = addresses.retiring().unwrap_or(addresses.active());
    let select_listeners = |is_selected: &dyn Fn(Ipv4Addr) -> bool| -> BTreeSet<_> {
        bindings.iter().filter(|(_, address)| is_selected(*address)).map(|&(it, _)| it).collect()
    };
    let is_remaining =
        |it: Ipv4Addr| it.is_unspecified() || it != retiring && addresses.contains(it);
    Ok(&select_listeners(&|address| address == retiring) - &select_listeners(&is_remaining))
}

/// Aborts the connections whose `(local, remote)` addresses satisfy `is_dead`. Their programs would
/// otherwise wait for a timeout.
pub fn abort_connections(is_dead: impl Fn(Ipv4Addr, Ipv4Addr) -> bool) -> io::Result<()> {
    let states = StateFlags::all() - StateFlags::LISTEN - StateFlags::CLOSE - StateFlags::TIME_WAIT;
    for protocol in [TCP, UDP] {
        for socket in list_sockets(protocol, states.clone())? {
            let SocketId { source_address, destination_address, .. } = socket.socket_id;
            let ends = to_ipv4(source_address).zip(to_ipv4(destination_address));
            if ends.is_some_and(|(local, remote)| is_dead(local, remote)) {
                let request = SockDiagDestroy::new(Message::InetRequest(socket));
                ignore_absence(send_request(NETLINK_SOCK_DIAG, request, 0))?;
            }
        }
    }
    Ok(())
}

/// Returns a request that selects each socket. IPv6 sockets can have mapped IPv4 addresses.
fn list_sockets(protocol: u8, states: StateFlags) -> io::Result<Vec<InetRequest>> {
    let mut sockets = Vec::new();
    for (family, socket_id) in [(AF_INET, SocketId::new_v4()), (AF_INET6, SocketId::new_v6())] {
        let extensions = ExtensionFlags::empty();
        let request =
            InetRequest { family, protocol, extensions, states: states.clone(), socket_id };
        for message in dump_objects(NETLINK_SOCK_DIAG, Message::InetRequest(request.clone()))? {
            if let Message::InetResponse(response) = message {
                sockets
                    .push(InetRequest { socket_id: response.header.socket_id, ..request.clone() });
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
