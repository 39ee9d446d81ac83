//! TCP sockets, and the limit on how many a process can have.

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::time::Duration;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

/// The kernel's counters of one connection.
#[derive(Clone, Copy, Debug)]
pub struct StreamStatistics {
    pub acked_byte_count: u64,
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
