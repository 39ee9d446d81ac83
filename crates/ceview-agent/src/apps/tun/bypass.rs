//! Lets the agent's own sockets bypass the tunnel, so that it reaches its controllers and peers on
//! any underlay address (R27). The kernel's routes outlive the agent, so this precedes its first dial.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::os::fd::AsFd;
use std::path::Path;
use std::sync::OnceLock;

use parking_lot::Mutex;
use socket2::SockRef;

use super::host_cache::HostCache;
use super::ingress::IngressFilter;
use super::nftables::Table;
use super::resolvers::{DNS_PORT, list_resolvers, query_resolvers};
use super::routing::Routing;
use super::rules::SOCKET_MARK;

struct Bypass {
    routing: Routing,
    /// The firewall admits DNS responses from the mesh's ranges only to this socket's port.
    dns_socket: Mutex<UdpSocket>,
    dns_port: u16,
    host_cache: HostCache,
    dns_upstreams: Vec<Ipv4Addr>,
}

/// A process with a kernel interface runs one node.
static BYPASS: OnceLock<Bypass> = OnceLock::new();

/// Makes [`mark_socket`] mark from now on. It needs `CAP_NET_ADMIN`.
pub fn enable_bypass(
    interface_name: &str,
    data_directory: &Path,
    dns_upstreams: &[SocketAddr],
) -> io::Result<()> {
    // The filters admit only the port of the previous run until the node has a view.
    let bind_port = |port| UdpSocket::bind((Ipv4Addr::UNSPECIFIED, port));
    let previous_port = Table::new(interface_name)
        .find_destination_port(DNS_PORT)
        .or_else(|| IngressFilter::new(interface_name).find_dns_port());
    let socket = bind_port(previous_port.unwrap_or(0)).or_else(|_| bind_port(0))?;
    SockRef::from(&socket).set_mark(SOCKET_MARK)?;
    let (routing, dns_port) = (Routing::new(interface_name, 0), socket.local_addr()?.port());
    let host_cache = HostCache::load(data_directory);
    let dns_upstreams = Vec::from_iter(dns_upstreams.iter().filter_map(|it| match it {
        SocketAddr::V4(address) => Some(*address.ip()).filter(|it| !it.is_loopback()),
        SocketAddr::V6(_) => None,
    }));
    BYPASS.get_or_init(|| Bypass {
        routing,
        dns_socket: socket.into(),
        dns_port,
        host_cache,
        dns_upstreams,
    });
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

/// Lists the addresses of `--dns-upstream`, on which the machine depends as on its own resolvers.
pub fn list_dns_upstreams() -> &'static [Ipv4Addr] {
    BYPASS.get().map_or(&[], |bypass| &bypass.dns_upstreams)
}

/// Returns the source address of the agent's own packets to `remote`. It sends nothing.
pub fn find_source_address(remote: SocketAddr) -> io::Result<std::net::IpAddr> {
    let socket = ceview_proto::bind_unspecified(remote)?;
    mark_socket(&socket)?;
    socket.connect(remote)?;
    Ok(socket.local_addr()?.ip())
}

/// Records the result of a lookup for [`resolve_outside_tunnel`] in a later run.
pub fn store_host_addresses(host_and_port: &str, addresses: &[SocketAddr]) {
    if let Some(bypass) = BYPASS.get().filter(|_| host_and_port.parse::<SocketAddr>().is_err()) {
        bypass.host_cache.set_addresses(host_and_port, addresses);
    }
}

/// Asks the machine's resolvers that are routed into the tunnel, outside the tunnel. `getaddrinfo`
/// takes no mark, and without a controller the node could never learn of their exclusion. If they do
/// not answer, they may be in the mesh, and it returns the stored addresses. It blocks.
pub fn resolve_outside_tunnel(host_and_port: &str) -> Option<Vec<SocketAddr>> {
    let bypass = BYPASS.get()?;
    let (host, port) = host_and_port.rsplit_once(':')?;
    let (port, installed) = (port.parse().ok()?, bypass.routing.read_state().ok()?.installed);
    let resolvers = list_resolvers().chain(bypass.dns_upstreams.iter().copied());
    let captured = Vec::from_iter(resolvers.filter(|&it| installed.is_routed(it)));
    let Some(addresses) = query_resolvers(&bypass.dns_socket.lock(), &captured, host) else {
        return bypass.host_cache.get_addresses(host_and_port).filter(|_| !captured.is_empty());
    };
    Some(addresses.into_iter().map(|address| SocketAddr::new(address, port)).collect())
}
