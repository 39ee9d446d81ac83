//! TCP sockets, and the limit on how many a process can have.

use std::io;
use std::net::SocketAddr;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::net::{TcpListener, TcpSocket};

/// Creates an unbound socket of the family of `address`.
pub fn create_tcp_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }
}

/// Listens on the current runtime. The kernel lowers `backlog` to `net.core.somaxconn`.
pub fn bind_tcp_listener(address: SocketAddr, backlog: u32) -> io::Result<TcpListener> {
    let socket = create_tcp_socket(address)?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(backlog)
}

/// Returns the limit on open files that is in force, or 2^24 if it is higher.
pub fn get_open_file_limit() -> usize {
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX).min(1 << 24) as usize
}

/// Raises the limit on open files to its maximum, for this process and its future children.
/// Returns the limit in force afterwards, or `None` if there is none.
pub fn raise_open_file_limit() -> Option<u64> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    // A failure leaves the previous limit, which the caller gets.
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    getrlimit(Resource::Nofile).current
}
