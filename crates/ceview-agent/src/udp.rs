//! The tunnel's UDP socket, with batched receives and segmentation offload.

use std::io::{self, IoSlice, IoSliceMut};
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::task::{Context, Poll, ready};
use std::time::{Duration, UNIX_EPOCH};

use ceview_proto::{
    BufferUsage, NeighborFilter, bind_udp_socket, to_canonical_address, to_socket_family,
};
use ceview_tunnel::Transmit;
use nix::errno::Errno;
use nix::sys::socket::{ControlMessage, MsgFlags, SockaddrStorage, sendmsg};
use quinn_udp::{RecvMeta, UdpSocketState};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

pub trait DatagramSocket: Send + Sync {
    fn local_address(&self) -> SocketAddr;

    /// Replaces the contents of `buffer`. Unless it is then full, `context` is woken for more.
    fn poll_receive(&self, context: &mut Context<'_>, buffer: &mut ReceiveBuffer) -> Poll<()>;

    /// Sends without waiting, and returns the number of datagrams that the kernel refused.
    fn send_transmit(&self, transmit: Transmit<'_>) -> usize;

    /// Like [`Self::send_transmit`], from the machine's address `source` while it has that.
    fn send_transmit_from(&self, transmit: Transmit<'_>, _source: IpAddr) -> usize {
        self.send_transmit(transmit)
    }

    /// Switches between a small receive buffer and the usual one. Queued datagrams remain.
    fn limit_backlog(&self, is_limited: bool);

    /// Sets the firewall mark of a kernel socket, which needs `CAP_NET_ADMIN`.
    fn set_mark(&self, _mark: u32) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    /// Returns the descriptor of a kernel socket, for a reload.
    fn get_descriptor(&self) -> io::Result<BorrowedFd<'_>> {
        Err(io::ErrorKind::Unsupported.into())
    }
}

const RECEIVE_BATCH_SIZE: usize = 16;
/// The most that generic receive offload returns in one message.
const MESSAGE_CAPACITY: usize = 1 << 16;
/// A limit and not an allocation, so every node can have what a hub needs. Linux caps it at
/// `net.core.rmem_max` and `net.core.wmem_max`.
const SOCKET_BUFFER_BYTES: usize = 8 << 20;
/// The receive buffer of a node that cannot even discard datagrams as fast as they arrive.
const LIMITED_BUFFER_BYTES: usize = 256 << 10;

/// Shared by the nodes of one thread. Pages that no datagram has touched are not resident.
pub struct ReceiveBuffer {
    bytes: Box<[u8]>,
    messages: [RecvMeta; RECEIVE_BATCH_SIZE],
    message_count: usize,
    is_congested: bool,
}

impl Default for ReceiveBuffer {
    fn default() -> Self {
        Self {
            bytes: vec![0; RECEIVE_BATCH_SIZE * MESSAGE_CAPACITY].into(),
            messages: [RecvMeta::default(); RECEIVE_BATCH_SIZE],
            message_count: 0,
            is_congested: false,
        }
    }
}

impl ReceiveBuffer {
    /// Returns whether the socket may hold more datagrams.
    pub fn is_full(&self) -> bool {
        self.message_count == RECEIVE_BATCH_SIZE
    }

    /// Returns whether the socket's own buffer was close to overflowing after the last receive.
    pub fn is_congested(&self) -> bool {
        self.is_congested
    }

    /// Returns how long ago the kernel received the newest datagram, or zero if that is unknown.
    pub fn measure_delay(&self) -> Duration {
        let timestamp = self.messages[..self.message_count].last().and_then(|it| it.timestamp);
        timestamp.and_then(|it| (UNIX_EPOCH + it).elapsed().ok()).unwrap_or_default()
    }

    pub fn count_bytes(&self) -> usize {
        self.messages[..self.message_count].iter().map(|message| message.len).sum()
    }

    pub fn clear(&mut self) {
        (self.message_count, self.is_congested) = (0, false);
    }

    /// Appends one datagram. Panics if the buffer is full.
    pub fn push_datagram(&mut self, source: SocketAddr, bytes: &[u8]) {
        let message = &mut self.messages[self.message_count];
        (message.addr, message.len, message.stride) = (source, bytes.len(), bytes.len());
        (message.timestamp, message.dst_ip) = (None, None);
        self.bytes[self.message_count * MESSAGE_CAPACITY..][..bytes.len()].copy_from_slice(bytes);
        self.message_count += 1;
    }

    /// Iterates over the datagrams of the last receive, with their sources.
    pub fn iter_datagrams(&self) -> impl Iterator<Item = (SocketAddr, &[u8])> {
        self.iter_addressed_datagrams().map(|(source, _, bytes)| (source, bytes))
    }

    /// Like [`Self::iter_datagrams`], with the local address that each was sent to.
    pub fn iter_addressed_datagrams(
        &self,
    ) -> impl Iterator<Item = (SocketAddr, Option<IpAddr>, &[u8])> {
        let messages = self.messages[..self.message_count].iter();
        messages.zip(self.bytes.chunks(MESSAGE_CAPACITY)).flat_map(|(message, bytes)| {
            let source = to_canonical_address(message.addr);
            let local_ip = message.dst_ip.map(|ip| ip.to_canonical());
            let datagrams = bytes[..message.len].chunks(message.stride.max(1));
            datagrams.map(move |bytes| (source, local_ip, bytes))
        })
    }
}

pub struct TunnelSocket {
    /// Registered only for reading: write readiness would cost a wakeup for each datagram sent.
    socket: AsyncFd<UdpSocket>,
    state: UdpSocketState,
    local_address: SocketAddr,
    neighbor_filter: NeighborFilter,
}

impl TunnelSocket {
    /// Binds `address`. If its port is 0, tries `previous_port` first, which peers still know.
    pub fn bind(address: SocketAddr, previous_port: u16) -> io::Result<Self> {
        let previous_address = SocketAddr::new(address.ip(), previous_port);
        let socket = match address.port() {
            0 => bind_udp_socket(previous_address).or_else(|_| bind_udp_socket(address)),
            _ => bind_udp_socket(address),
        }?;
        Self::from_socket(socket)
    }

    pub fn from_socket(socket: UdpSocket) -> io::Result<Self> {
        let state = UdpSocketState::new((&socket).into())?;
        state.set_recv_buffer_size((&socket).into(), SOCKET_BUFFER_BYTES)?;
        state.set_send_buffer_size((&socket).into(), SOCKET_BUFFER_BYTES)?;
        let local_address = socket.local_addr()?;
        // SAFETY: `socket` owns its descriptor, and nothing replaces or closes it.
        let socket = unsafe { AsyncFd::register_with_interest(socket, Interest::READABLE) }?;
        Ok(Self { socket, state, local_address, neighbor_filter: NeighborFilter::default() })
    }

    /// Returns the number of datagrams that the kernel refused.
    fn send_with_option(
        &self,
        transmit: Transmit<'_>,
        option: Option<ControlMessage<'_>>,
    ) -> usize {
        let Transmit { destination, contents, segment_size } = transmit;
        if !self.neighbor_filter.admit_send(&self.socket, destination.ip(), contents.len()) {
            return transmit.iter_datagrams().count();
        }
        let (socket, destination) =
            (self.socket.get_ref(), to_socket_family(destination, self.local_address));
        let chunks = contents.chunks(segment_size * self.state.max_gso_segments());
        chunks.map(|chunk| send_segments(socket, destination, chunk, segment_size, option)).sum()
    }
}

impl DatagramSocket for TunnelSocket {
    fn get_descriptor(&self) -> io::Result<BorrowedFd<'_>> {
        Ok(self.socket.get_ref().as_fd())
    }

    fn set_mark(&self, mark: u32) -> io::Result<()> {
        socket2::SockRef::from(self.socket.get_ref()).set_mark(mark)
    }

    fn local_address(&self) -> SocketAddr {
        self.local_address
    }

    fn poll_receive(&self, context: &mut Context<'_>, buffer: &mut ReceiveBuffer) -> Poll<()> {
        let Ok(mut readiness) = ready!(self.socket.poll_read_ready(context)) else {
            // The runtime is shutting down.
            return Poll::Pending;
        };
        let mut chunks = buffer.bytes.chunks_mut(MESSAGE_CAPACITY);
        let mut slices: [_; RECEIVE_BATCH_SIZE] =
            std::array::from_fn(|_| IoSliceMut::new(chunks.next().unwrap_or_default()));
        let result =
            self.state.recv(self.socket.get_ref().into(), &mut slices, &mut buffer.messages);
        let is_drained = match &result {
            Ok(message_count) => *message_count < RECEIVE_BATCH_SIZE,
            Err(error) => error.kind() == io::ErrorKind::WouldBlock,
        };
        buffer.message_count = result.unwrap_or(0);
        buffer.is_congested = buffer.is_full() && is_nearly_full(self.socket.get_ref());
        // A short batch proves that the queue was empty, which saves the call that would fail.
        if is_drained {
            readiness.clear_ready();
        }
        if !buffer.is_full() && self.socket.poll_read_ready(context).is_ready() {
            context.waker().wake_by_ref();
        }
        Poll::Ready(())
    }

    fn send_transmit(&self, transmit: Transmit<'_>) -> usize {
        self.send_with_option(transmit, None)
    }

    fn send_transmit_from(&self, transmit: Transmit<'_>, source: IpAddr) -> usize {
        let refused_count = match source {
            IpAddr::V4(ip) => {
                let info = libc::in_pktinfo {
                    ipi_ifindex: 0,
                    ipi_spec_dst: libc::in_addr { s_addr: ip.to_bits().to_be() },
                    ipi_addr: libc::in_addr { s_addr: 0 },
                };
                self.send_with_option(transmit, Some(ControlMessage::Ipv4PacketInfo(&info)))
            }
            IpAddr::V6(ip) => {
                let ipi6_addr = libc::in6_addr { s6_addr: ip.octets() };
                let info = libc::in6_pktinfo { ipi6_addr, ipi6_ifindex: 0 };
                self.send_with_option(transmit, Some(ControlMessage::Ipv6PacketInfo(&info)))
            }
        };
        match refused_count == transmit.iter_datagrams().count() {
            true => self.send_transmit(transmit),
            false => refused_count,
        }
    }

    fn limit_backlog(&self, is_limited: bool) {
        let byte_count = if is_limited { LIMITED_BUFFER_BYTES } else { SOCKET_BUFFER_BYTES };
        // The same call has succeeded in `bind`.
        let _ = self.state.set_recv_buffer_size(self.socket.get_ref().into(), byte_count);
    }
}

/// Sends `contents` in datagrams of `segment_size` bytes, and returns how many the kernel refused.
///
/// Linux reports a route that cannot segment with `EIO` or `EINVAL`, and an invalid destination with
/// `EINVAL` too. Both concern one peer, so only this call falls back to single datagrams. quinn-udp's
/// own function would end segmentation offload for the socket.
fn send_segments(
    socket: &UdpSocket,
    destination: SocketAddr,
    contents: &[u8],
    segment_size: usize,
    option: Option<ControlMessage<'_>>,
) -> usize {
    let (datagrams, address) = (contents.chunks(segment_size), SockaddrStorage::from(destination));
    let send = |bytes, options: &[ControlMessage<'_>]| {
        let slices = [IoSlice::new(bytes)];
        sendmsg(socket.as_raw_fd(), &slices, options, MsgFlags::empty(), Some(&address))
    };
    if datagrams.len() > 1 {
        let segment_size = segment_size as u16;
        let segments = ControlMessage::UdpGsoSegments(&segment_size);
        let result = match option {
            Some(option) => send(contents, &[segments, option]),
            None => send(contents, &[segments]),
        };
        match result {
            Ok(_) => return 0,
            Err(Errno::EIO | Errno::EINVAL) => {}
            Err(_) => return datagrams.len(),
        }
    }
    let count = datagrams.len();
    let sent = datagrams.take_while(|&datagram| match option {
        Some(option) => send(datagram, &[option]).is_ok(),
        None => socket.send_to(datagram, destination).is_ok(),
    });
    count - sent.count()
}

/// Returns whether over three quarters of the receive buffer of `socket` are in use.
fn is_nearly_full(socket: &UdpSocket) -> bool {
    let usage = BufferUsage::read(socket);
    usage.receive_byte_count > usage.receive_capacity / 4 * 3
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    /// Port 0 is an invalid destination.
    const TRANSMIT: Transmit<'_> = Transmit {
        destination: SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 0),
        contents: &[7; 250],
        segment_size: 100,
    };

    fn set_no_check(socket: &TunnelSocket, value: libc::c_int) {
        let (descriptor, pointer) = (socket.socket.as_raw_fd(), (&raw const value).cast());
        let length = size_of_val(&value) as libc::socklen_t;
        // SAFETY: the kernel reads `length` bytes from `pointer`.
        let result = unsafe {
            libc::setsockopt(descriptor, libc::SOL_SOCKET, libc::SO_NO_CHECK, pointer, length)
        };
        assert_eq!(result, 0);
    }

    /// Sends three segments, and returns the refused count and the number of received messages.
    async fn transfer_segments(sender: &TunnelSocket, receiver: &TunnelSocket) -> (usize, usize) {
        let destination = receiver.local_address;
        let refused_count = sender.send_transmit(Transmit { destination, ..TRANSMIT });
        let (mut buffer, mut sizes, mut message_count) = (ReceiveBuffer::default(), Vec::new(), 0);
        while sizes.len() + refused_count < 3 {
            std::future::poll_fn(|context| receiver.poll_receive(context, &mut buffer)).await;
            sizes.extend(buffer.iter_datagrams().map(|(_, bytes)| bytes.len()));
            message_count += buffer.message_count;
        }
        assert_eq!(sizes, [100, 100, 50]);
        (refused_count, message_count)
    }

    #[tokio::test]
    async fn a_failed_send_does_not_end_segmentation_offload() {
        let [sender, receiver] =
            [(); 2].map(|()| TunnelSocket::bind(TRANSMIT.destination, 0).unwrap());
        // Loopback keeps the segments in one message, if the kernel has both offloads.
        let expected = transfer_segments(&sender, &receiver).await;

        assert_eq!(sender.send_transmit(TRANSMIT), 3);
        assert_eq!(transfer_segments(&sender, &receiver).await, expected);

        // Without checksums the kernel refuses to segment, as it does on some routes.
        set_no_check(&sender, 1);
        assert_eq!(transfer_segments(&sender, &receiver).await, (0, 3));
        set_no_check(&sender, 0);
        assert_eq!(transfer_segments(&sender, &receiver).await, expected);
    }
}
