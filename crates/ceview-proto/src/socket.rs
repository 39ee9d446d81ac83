//! Sockets in both address families, and the limit on how many a process can have.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::os::fd::{AsFd, AsRawFd};
use std::time::Duration;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use socket2::{Domain, SockRef, Socket, Type};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

/// The maximum segment size of a connection, which so needs no ICMP error to cross a small path.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SegmentSize {
    /// Fits an MTU of 1,280 over IPv6.
    Full = 1220,
    /// Fits an MTU of 576, the smallest of IPv4.
    Minimal = 536,
}

/// The kernel's counters of one connection.
#[derive(Clone, Copy, Debug, Default)]
pub struct StreamStatistics {
    pub acked_byte_count: u64,
    /// Written, and not yet acknowledged.
    pub unacked_byte_count: u64,
    pub received_byte_count: u64,
    pub sent_segment_count: u64,
    pub received_segment_count: u64,
    pub has_unacked_data: bool,
    /// The time since payload last arrived.
    pub receive_idle_time: Duration,
    /// The time since an acknowledgement last arrived.
    pub ack_idle_time: Duration,
    pub min_round_trip_time: Duration,
}

impl StreamStatistics {
    pub fn read(stream: &TcpStream) -> io::Result<Self> {
        let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
        // SAFETY: `tcp_info` holds only integers, so any bytes are valid, and the kernel writes at
        // most `length` bytes.
        let (status, info) = unsafe {
            let mut info: libc::tcp_info = std::mem::zeroed();
            let (descriptor, pointer) = (stream.as_raw_fd(), (&raw mut info).cast());
            let (level, name) = (libc::IPPROTO_TCP, libc::TCP_INFO);
            (libc::getsockopt(descriptor, level, name, pointer, &mut length), info)
        };
        if status != 0 {
            return Err(io::Error::last_os_error());
        }
        Ok(Self {
            acked_byte_count: info.tcpi_bytes_acked,
            // The acknowledged bytes can include the SYN.
            unacked_byte_count: (info.tcpi_bytes_sent.saturating_sub(info.tcpi_bytes_retrans))
                .saturating_sub(info.tcpi_bytes_acked)
                + u64::from(info.tcpi_notsent_bytes),
            received_byte_count: info.tcpi_bytes_received,
            sent_segment_count: info.tcpi_segs_out.into(),
            received_segment_count: info.tcpi_segs_in.into(),
            has_unacked_data: info.tcpi_unacked > 0 || info.tcpi_notsent_bytes > 0,
            receive_idle_time: Duration::from_millis(info.tcpi_last_data_recv.into()),
            ack_idle_time: Duration::from_millis(info.tcpi_last_ack_recv.into()),
            min_round_trip_time: Duration::from_micros(info.tcpi_min_rtt.into()),
        })
    }
}

/// The first four values of `SO_MEMINFO`, in bytes.
#[derive(Clone, Copy, Debug, Default)]
#[repr(C)]
pub struct BufferUsage {
    pub receive_byte_count: u32,
    pub receive_capacity: u32,
    pub send_byte_count: u32,
    pub send_capacity: u32,
}

impl BufferUsage {
    /// Every value is 0 if the call fails.
    pub fn read(socket: &impl AsFd) -> Self {
        let (mut usage, mut length) = (Self::default(), size_of::<Self>() as libc::socklen_t);
        let (descriptor, pointer) = (socket.as_fd().as_raw_fd(), (&raw mut usage).cast());
        // SAFETY: the kernel writes at most `length` bytes, and any bytes are valid integers.
        unsafe {
            libc::getsockopt(descriptor, libc::SOL_SOCKET, libc::SO_MEMINFO, pointer, &mut length)
        };
        usage
    }
}

/// Creates an unbound socket of the family of `address`.
pub fn create_tcp_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }
}

/// Listens on the current runtime. The kernel lowers `backlog` to `net.core.somaxconn`.
pub fn bind_tcp_listener(address: SocketAddr, backlog: u32) -> io::Result<TcpListener> {
    let socket = bind_socket(address, Type::STREAM)?;
    socket.listen(backlog as i32)?;
    TcpListener::from_std(socket.into())
}

/// Binds a non-blocking UDP socket.
pub fn bind_udp_socket(address: SocketAddr) -> io::Result<UdpSocket> {
    bind_socket(address, Type::DGRAM).map(Into::into)
}

/// `[::]` stands for both families, whatever `net.ipv6.bindv6only` says, and for `0.0.0.0` on a
/// kernel without IPv6.
fn bind_socket(address: SocketAddr, socket_type: Type) -> io::Result<Socket> {
    let is_dual_stack = address.ip() == Ipv6Addr::UNSPECIFIED;
    let socket = match Socket::new(Domain::for_address(address), socket_type.nonblocking(), None) {
        Err(error) if is_dual_stack && error.raw_os_error() == Some(libc::EAFNOSUPPORT) => {
            return bind_socket((Ipv4Addr::UNSPECIFIED, address.port()).into(), socket_type);
        }
        result => result?,
    };
    if is_dual_stack {
        socket.set_only_v6(false)?;
    }
    if socket_type == Type::STREAM {
        socket.set_reuse_address(true)?;
    }
    socket.bind(&address.into())?;
    Ok(socket)
}

/// Returns the source address of the route to `remote`. It sends nothing.
pub fn find_source_address(remote: SocketAddr) -> io::Result<IpAddr> {
    let socket = bind_unspecified(remote)?;
    socket.connect(remote)?;
    Ok(socket.local_addr()?.ip())
}

/// Binds a UDP socket of the family of `remote` to a free port.
pub fn bind_unspecified(remote: SocketAddr) -> io::Result<UdpSocket> {
    match remote {
        SocketAddr::V4(_) => UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)),
        SocketAddr::V6(_) => UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0)),
    }
}

/// Prepares a TCP socket between a node and a controller, before it connects or accepts.
pub fn configure_node_socket(socket: &impl AsFd) -> io::Result<()> {
    set_segment_size(socket, SegmentSize::Full)
}

/// Limits both directions of a TCP socket that has yet to connect.
pub fn set_segment_size(socket: &impl AsFd, size: SegmentSize) -> io::Result<()> {
    SockRef::from(socket).set_tcp_mss(size as u32)
}

/// Converts the IPv4-mapped address that a dual-stack socket reports to IPv4.
pub fn to_canonical_address(mut address: SocketAddr) -> SocketAddr {
    address.set_ip(address.ip().to_canonical());
    address
}

/// Returns the form of `destination` that a socket bound to `local` accepts.
pub fn to_socket_family(mut destination: SocketAddr, local: SocketAddr) -> SocketAddr {
    if let (true, IpAddr::V4(ip)) = (local.is_ipv6(), destination.ip()) {
        destination.set_ip(ip.to_ipv6_mapped().into());
    }
    destination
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
