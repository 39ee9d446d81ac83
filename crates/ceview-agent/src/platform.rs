//! The boundary between a node and the machine that it runs on.
//!
//! A node opens every underlay socket and starts every disk write through its [`Platform`]. The lab
//! wraps [`OperatingSystem`] to emulate networks and disks, so the agent holds no fault injection.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::{AsFd, BorrowedFd};

use ceview_proto::BoundedStream;
pub use ceview_proto::{SegmentSize, StreamStatistics};
pub use ceview_tunnel::Transmit;
use futures::future::BoxFuture;
use nix::sys::socket::{setsockopt, sockopt};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};

use crate::apps::tun::bypass::{
    get_socket_mark, mark_socket, resolve_outside_tunnel, store_host_addresses,
};
pub use crate::store::WriteResult;
use crate::udp::TunnelSocket;
pub use crate::udp::{DatagramSocket, ReceiveBuffer};

/// A write that starts when it is first polled, and completes once it is durable.
pub type DiskWrite = BoxFuture<'static, WriteResult>;

pub trait Platform: Send + Sync {
    /// Binds `address`. If its port is 0, tries `previous_port` first, which peers still know.
    fn bind_udp(
        &self,
        address: SocketAddr,
        previous_port: u16,
    ) -> io::Result<Box<dyn DatagramSocket>>;

    /// Resolves a `host:port`.
    fn resolve_host<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Vec<SocketAddr>>>;

    /// Precedes each `connect_tcp`, which holds a handshake slot that all nodes of a host share. A
    /// platform that can lose `remote` while other nodes of its host reach it has to wait here.
    fn wait_for_route(&self, _remote: SocketAddr) -> BoxFuture<'_, ()> {
        Box::pin(std::future::ready(()))
    }

    /// Connects with `TCP_NODELAY`. The caller applies a timeout.
    fn connect_tcp(
        &self,
        source: Option<IpAddr>,
        remote: SocketAddr,
        segment_size: SegmentSize,
    ) -> BoxFuture<'_, io::Result<Box<dyn ByteStream>>>;

    /// Like `connect_tcp`, for a host on the machine's own LAN, which no proxy may carry.
    fn connect_lan_tcp(
        &self,
        remote: SocketAddr,
    ) -> BoxFuture<'_, io::Result<Box<dyn ByteStream>>> {
        self.connect_tcp(None, remote, SegmentSize::Full)
    }

    /// Returns the `host:port` of the HTTP proxy through which `connect_tcp` reaches `remote`.
    fn find_http_proxy(&self, _remote: SocketAddr) -> Option<String> {
        None
    }

    /// Listens for the sessions that the node carries as a proxy.
    fn listen_tcp(&self, address: SocketAddr) -> io::Result<Box<dyn StreamListener>>;

    /// Returns the future that the node polls in order to run `write`.
    fn schedule_write(&self, write: DiskWrite) -> DiskWrite;

    /// Returns whether the node keeps a file with its connection-tracking table.
    fn stores_flows(&self) -> bool {
        true
    }
}

/// A TCP connection.
pub trait ByteStream: AsyncRead + AsyncWrite + Send + Unpin {
    fn get_local_address(&self) -> io::Result<SocketAddr>;

    fn read_statistics(&self) -> io::Result<StreamStatistics>;
}

impl ceview_proto::MeasuredStream for Box<dyn ByteStream> {
    fn read_statistics(&self) -> io::Result<StreamStatistics> {
        ByteStream::read_statistics(&**self)
    }
}

pub trait StreamListener: Send + Sync {
    /// Returns a connection with `TCP_NODELAY`, and its source address.
    fn accept_stream(&self) -> BoxFuture<'_, io::Result<(Box<dyn ByteStream>, SocketAddr)>>;

    /// Returns the descriptor of a kernel socket, for a reload.
    fn get_descriptor(&self) -> Option<BorrowedFd<'_>> {
        None
    }
}

/// The kernel's sockets and the real disk.
pub struct OperatingSystem;

impl Platform for OperatingSystem {
    fn bind_udp(
        &self,
        address: SocketAddr,
        previous_port: u16,
    ) -> io::Result<Box<dyn DatagramSocket>> {
        let socket = TunnelSocket::bind(address, previous_port)?;
        get_socket_mark().map_or(Ok(()), |mark| socket.set_mark(mark))?;
        Ok(Box::new(socket))
    }

    fn resolve_host<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Vec<SocketAddr>>> {
        Box::pin(async move {
            let result = ceview_proto::resolve_host_with_fallback(address, resolve_outside_tunnel);
            result.await.inspect(|addresses| store_host_addresses(address, addresses))
        })
    }

    fn connect_tcp(
        &self,
        source: Option<IpAddr>,
        remote: SocketAddr,
        segment_size: SegmentSize,
    ) -> BoxFuture<'_, io::Result<Box<dyn ByteStream>>> {
        Box::pin(async move {
            let socket = ceview_proto::create_tcp_socket(remote)?;
            mark_socket(&socket)?;
            socket.set_nodelay(true)?;
            let segment_size = if remote.is_ipv4() { segment_size } else { SegmentSize::Full };
            ceview_proto::set_segment_size(&socket, segment_size)?;
            socket2::SockRef::from(&socket)
                .set_tcp_notsent_lowat(ceview_proto::MAX_UNSENT_BYTES)?;
            if let Some(source) = source {
                // Defers the choice of a port to `connect`, where it is unique only per destination.
                setsockopt(&socket, sockopt::IpBindAddressNoPort, &true)?;
                socket.bind(SocketAddr::new(source, 0))?;
            }
            Ok(Box::new(BoundedStream::new(socket.connect(remote).await?)) as Box<dyn ByteStream>)
        })
    }

    fn listen_tcp(&self, address: SocketAddr) -> io::Result<Box<dyn StreamListener>> {
        let backlog = ceview_proxy::MAX_STREAM_COUNT as u32;
        let listener = ceview_proto::bind_tcp_listener(address, backlog)?;
        ceview_proto::configure_node_socket(&listener)?;
        mark_socket(&listener)?;
        Ok(Box::new(listener))
    }

    fn schedule_write(&self, write: DiskWrite) -> DiskWrite {
        write
    }
}

impl StreamListener for TcpListener {
    fn get_descriptor(&self) -> Option<BorrowedFd<'_>> {
        Some(self.as_fd())
    }

    fn accept_stream(&self) -> BoxFuture<'_, io::Result<(Box<dyn ByteStream>, SocketAddr)>> {
        Box::pin(async move {
            let (stream, source) = self.accept().await?;
            stream.set_nodelay(true)?;
            Ok((Box::new(stream) as Box<dyn ByteStream>, source))
        })
    }
}

impl ByteStream for BoundedStream {
    fn get_local_address(&self) -> io::Result<SocketAddr> {
        self.get_socket().get_local_address()
    }

    fn read_statistics(&self) -> io::Result<StreamStatistics> {
        self.get_socket().read_statistics()
    }
}

impl ByteStream for TcpStream {
    fn get_local_address(&self) -> io::Result<SocketAddr> {
        self.local_addr()
    }

    fn read_statistics(&self) -> io::Result<StreamStatistics> {
        StreamStatistics::read(self)
    }
}
