//! The application's end of a UDP binding.

use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::net::{Ipv4Addr, SocketAddrV4};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use parking_lot::Mutex;
use smoltcp::wire::{IpProtocol, UDP_HEADER_LEN, UdpPacket};
use tokio::task::coop;
use tokio::time::Instant;

use super::table::{Binding, Datagram, UdpTable};
use crate::Stack;
use crate::ip::{Header, IDLE_QUEUE_CAPACITY, MAX_PAYLOAD_LENGTH, PACKET_OVERHEAD};
use crate::stack::State;

type Resolution = Pin<Box<dyn Future<Output = io::Result<SocketAddrV4>> + Send>>;
type Resolver = Arc<dyn Fn() -> Resolution + Send + Sync>;

impl Stack {
    /// Binds a UDP socket to `port` on every address of the node. Port 0 selects a free one.
    pub fn bind_udp(&self, port: u16) -> io::Result<UdpSocket> {
        let mut state = self.lock();
        state.ensure_running()?;
        let UdpTable { bindings, ports } = &mut state.udp;
        let port = ports.select_port(port, |port| bindings.contains_key(&port))?;
        bindings.insert(port, Binding::default());
        Ok(UdpSocket { stack: self.clone(), port, resolver: Mutex::default() })
    }
}

/// A UDP socket. Any number of tasks can send on it, and one at a time can receive.
pub struct UdpSocket {
    pub(super) stack: Stack,
    port: u16,
    resolver: Mutex<Option<Resolver>>,
}

impl UdpSocket {
    /// Longer payloads do not fit in an IPv4 packet. Those above the MTU are fragmented.
    pub const MAX_PAYLOAD_LENGTH: usize = MAX_PAYLOAD_LENGTH - UDP_HEADER_LEN;

    pub fn local_port(&self) -> u16 {
        self.port
    }

    /// Receives only from `remote`, and keeps the current local address through a renumber. A
    /// connected socket reports each refusal of its flow once, as an error from a receive call.
    pub fn connect(&self, remote: SocketAddrV4) -> io::Result<()> {
        *self.resolver.lock() = None;
        self.set_connection(remote)
    }

    /// Connects to the result of `resolve`. [`send`](Self::send) does so again whenever it opens a
    /// flow: at first, after a refusal and after 2 min of silence. Only an open flow keeps its peer.
    pub async fn connect_with_resolver(
        &self,
        resolve: impl Fn() -> Resolution + Send + Sync + 'static,
    ) -> io::Result<()> {
        self.set_connection(resolve().await?)?;
        *self.resolver.lock() = Some(Arc::new(resolve));
        Ok(())
    }

    fn set_connection(&self, remote: SocketAddrV4) -> io::Result<()> {
        let mut state = self.stack.lock();
        let local_address = state.select_source(*remote.ip())?;
        state.udp.get_binding(self.port).connection = Some((local_address, remote));
        Ok(())
    }

    /// Queues a datagram, or fails with [`ErrorKind::WouldBlock`] if the link is behind.
    pub fn try_send_to(&self, payload: &[u8], destination: SocketAddrV4) -> io::Result<()> {
        self.queue_datagram(&mut self.stack.lock(), payload, None, destination)
    }

    /// Queues a datagram, and waits while the link is behind.
    pub async fn send_to(&self, payload: &[u8], destination: SocketAddrV4) -> io::Result<()> {
        self.send_from(payload, None, destination).await
    }

    /// Without a `source`, uses that of the connection or the address in use.
    pub(super) async fn send_from(
        &self,
        payload: &[u8],
        source: Option<Ipv4Addr>,
        destination: SocketAddrV4,
    ) -> io::Result<()> {
        coop::cooperative(poll_fn(|context| {
            let mut state = self.stack.lock();
            match self.queue_datagram(&mut state, payload, source, destination) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    state.outbox.register_sender(context.waker());
                    Poll::Pending
                }
                result => Poll::Ready(result),
            }
        }))
        .await
    }

    /// Sends to the remote end of a connected socket.
    pub async fn send(&self, payload: &[u8]) -> io::Result<()> {
        let is_flow_open = self.stack.lock().udp.get_binding(self.port).renew_flow();
        let resolver = if is_flow_open { None } else { self.resolver.lock().clone() };
        if let Some(resolve) = resolver {
            self.set_connection(resolve().await?)?;
            self.stack.lock().udp.get_binding(self.port).used_at = Some(Instant::now());
        }
        let connection = self.stack.lock().udp.get_binding(self.port).connection;
        self.send_to(payload, connection.ok_or(ErrorKind::NotConnected)?.1).await
    }

    /// Receives the next datagram. Cancel safe.
    pub async fn recv_from(&self) -> io::Result<Datagram> {
        poll_fn(|context| self.poll_recv_from(context)).await
    }

    pub fn poll_recv_from(&self, context: &mut Context<'_>) -> Poll<io::Result<Datagram>> {
        let budget = ready!(coop::poll_proceed(context));
        let mut state = self.stack.lock();
        state.ensure_running()?;
        let binding = state.udp.get_binding(self.port);
        if let Some(datagram) = binding.datagrams.pop_front() {
            binding.byte_count -= datagram.payload.len() + PACKET_OVERHEAD;
            budget.made_progress();
            return Poll::Ready(Ok(datagram));
        }
        if let Some(error) = binding.error.take() {
            return Poll::Ready(Err(error.into()));
        }
        binding.datagrams.shrink_to(IDLE_QUEUE_CAPACITY);
        binding.waker = Some(context.waker().clone());
        Poll::Pending
    }

    fn queue_datagram(
        &self,
        state: &mut State,
        payload: &[u8],
        source: Option<Ipv4Addr>,
        remote: SocketAddrV4,
    ) -> io::Result<()> {
        if payload.len() > Self::MAX_PAYLOAD_LENGTH {
            let (length, max_length) = (payload.len(), Self::MAX_PAYLOAD_LENGTH);
            let message = format!("payload_length={length} exceeds {max_length}");
            return Err(io::Error::new(ErrorKind::InvalidInput, message));
        }
        let current_address = state.select_source(*remote.ip())?;
        if state.outbox.is_full() {
            return Err(ErrorKind::WouldBlock.into());
        }
        let source = source.unwrap_or(match state.udp.get_binding(self.port).connection {
            Some((local_address, connected)) if connected == remote => local_address,
            _ => current_address,
        });
        let header = Header { source, destination: *remote.ip(), protocol: IpProtocol::Udp };
        let length = UDP_HEADER_LEN + payload.len();
        state.outbox.push_packet(header.build_packet(length, |bytes| {
            let mut datagram = UdpPacket::new_unchecked(bytes);
            datagram.set_src_port(self.port);
            datagram.set_dst_port(remote.port());
            datagram.set_len(length as u16);
            datagram.payload_mut().copy_from_slice(payload);
            datagram.fill_checksum(&source.into(), &header.destination.into());
        }));
        Ok(())
    }
}

impl Drop for UdpSocket {
    fn drop(&mut self) {
        self.stack.lock().udp.bindings.remove(&self.port);
    }
}
