//! Lets the agent's own sockets bypass the tunnel, so that it reaches its controllers and peers on
//! any underlay address (R27). The kernel's routes outlive the agent, so this precedes its first dial.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::os::fd::AsFd;
use std::sync::OnceLock;

use parking_lot::Mutex;
use socket2::SockRef;

use super::resolvers::{list_resolvers, query_resolvers};
use super::routing::Routing;
use super::rules::SOCKET_MARK;

struct Bypass {
    routing: Routing,
    /// The firewall admits DNS responses from the mesh's ranges only to this socket's port.
    dns_socket: Mutex<UdpSocket>,
    dns_port: u16,
}

/// A process with a kernel interface runs one node.
static BYPASS: OnceLock<Bypass> = OnceLock::new();

/// Makes [`mark_socket`] mark from now on. It needs `CAP_NET_ADMIN`.
pub fn enable_bypass(interface_name: &str) -> io::Result<()> {
    let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))?;
    SockRef::from(&socket).set_mark(SOCKET_MARK)?;
    let (routing, dns_port) = (Routing::new(interface_name, 0), socket.local_addr()?.port());
    BYPASS.get_or_init(|| Bypass { routing, dns_socket: socket.into(), dns_port });
    Ok(())
}

/// Returns the mark that keeps packets outside the tunnel, if the process has a kernel interface.
pub fn get_socket_mark() -> Option<u32> {
    BYPASS.get().map(|_| SOCKET_MARK)
}

pub fn mark_socket(socket: &impl AsFd) -> io::Result<()> {
    get_socket_mark().map_or(Ok(()), |mark| SockRef::from(socket).set_mark(mark))
}

pub fn get_dns_port() -> Option<u16> {
    BYPASS.get().map(|bypass| bypass.dns_port)
}

/// Returns the source address of the agent's own packets to `remote`. It sends nothing.
pub fn find_source_address(remote: SocketAddr) -> io::Result<std::net::IpAddr> {
    let socket = ceview_proto::bind_unspecified(remote)?;
    mark_socket(&socket)?;
    socket.connect(remote)?;
    Ok(socket.local_addr()?.ip())
}

/// Asks the machine's resolvers that are routed into the tunnel, outside the tunnel. `getaddrinfo`
/// takes no mark, and without a controller the node could never learn of their exclusion. It blocks.
pub fn resolve_outside_tunnel(host_and_port: &str) -> Option<Vec<SocketAddr>> {
    let bypass = BYPASS.get()?;
    let (host, port) = host_and_port.rsplit_once(':')?;
    let (port, installed) = (port.parse().ok()?, bypass.routing.read_state().ok()?.installed);
    let captured = Vec::from_iter(list_resolvers().filter(|&it| installed.is_routed(it)));
    let addresses = query_resolvers(&bypass.dns_socket.lock(), &captured, host)?;
    Some(addresses.into_iter().map(|address| SocketAddr::new(address, port)).collect())
}
