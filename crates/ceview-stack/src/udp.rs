//! UDP sockets.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::net::{Ipv4Addr, SocketAddrV4};
use std::task::{Context, Poll, Waker, ready};

use foldhash::HashMap;
use smoltcp::wire::{IpProtocol, Ipv4Packet, UDP_HEADER_LEN, UdpPacket};
use tokio::task::coop;

use crate::ip::{
    Header, IDLE_QUEUE_CAPACITY, MAX_PAYLOAD_LENGTH, Outbox, PACKET_OVERHEAD, wake_task,
};
use crate::ports::PortAllocator;
use crate::stack::State;
use crate::{Flow, SocketError, Stack, icmp};

/// A socket drops datagrams while this many bytes wait to be read.
const MAX_RECEIVED_BYTE_COUNT: usize = 4 << 20;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Datagram {
    pub source: SocketAddrV4,
    pub payload: Vec<u8>,
}

#[derive(Default)]
struct Binding {
    /// The local address and the remote end of a connected socket.
    connection: Option<(Ipv4Addr, SocketAddrV4)>,
    datagrams: VecDeque<Datagram>,
    byte_count: usize,
    error: Option<SocketError>,
    waker: Option<Waker>,
}

#[derive(Default)]
pub(crate) struct UdpTable {
    bindings: HashMap<u16, Binding>,
    ports: PortAllocator,
}

impl UdpTable {
    pub fn handle_packet(&mut self, packet: &Ipv4Packet<&[u8]>, outbox: &mut Outbox) {
        let Ok(datagram) = UdpPacket::new_checked(packet.payload()) else { return };
        let has_checksum = datagram.checksum() != 0;
        if has_checksum
            && !datagram.verify_checksum(&packet.src_addr().into(), &packet.dst_addr().into())
        {
            return;
        }
        let source = SocketAddrV4::new(packet.src_addr(), datagram.src_port());
        let binding = self.bindings.get_mut(&datagram.dst_port());
        let Some(binding) = binding.filter(|binding| binding.accepts_source(source)) else {
            return outbox.push_packet(icmp::build_port_unreachable(packet));
        };
        if binding.byte_count < MAX_RECEIVED_BYTE_COUNT {
            binding.byte_count += datagram.payload().len() + PACKET_OVERHEAD;
            binding.datagrams.push_back(Datagram { source, payload: datagram.payload().to_vec() });
            wake_task(&mut binding.waker);
        }
    }

    /// Reports `error` to a connected socket. One destination must not fail an unconnected one.
    pub fn handle_refusal(&mut self, flow: Flow, error: SocketError) {
        if let Some(binding) = self.bindings.get_mut(&flow.source.port())
            && binding.connection.is_some_and(|(_, remote)| remote == flow.destination)
        {
            // The link's reason arrives before the ICMP error that it generates for the same packet.
            binding.error.get_or_insert(error);
            wake_task(&mut binding.waker);
        }
    }

    pub fn wake_receivers(&mut self) {
        self.bindings.values_mut().for_each(|binding| wake_task(&mut binding.waker));
    }

    fn get_binding(&mut self, port: u16) -> &mut Binding {
        self.bindings.get_mut(&port).expect("a port is bound until its socket is dropped")
    }
}

impl Binding {
    fn accepts_source(&self, source: SocketAddrV4) -> bool {
        self.connection.is_none_or(|(_, remote)| remote == source)
    }
}

impl Stack {
    /// Binds a UDP socket to `port` on every address of the node. Port 0 selects a free one.
    pub fn bind_udp(&self, port: u16) -> io::Result<UdpSocket> {
        let mut state = self.lock();
        state.ensure_running()?;
        let UdpTable { bindings, ports } = &mut state.udp;
        let port = ports.select_port(port, |port| bindings.contains_key(&port))?;
        bindings.insert(port, Binding::default());
        Ok(UdpSocket { stack: self.clone(), port })
    }
}

/// A UDP socket. Any number of tasks can send on it, and one at a time can receive.
pub struct UdpSocket {
    stack: Stack,
    port: u16,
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
        let mut state = self.stack.lock();
        let local_address = state.get_address()?;
        state.udp.get_binding(self.port).connection = Some((local_address, remote));
        Ok(())
    }

    /// Queues a datagram, or fails with [`ErrorKind::WouldBlock`] if the link is behind.
    pub fn try_send_to(&self, payload: &[u8], destination: SocketAddrV4) -> io::Result<()> {
        self.queue_datagram(&mut self.stack.lock(), payload, destination)
    }

    /// Queues a datagram, and waits while the link is behind.
    pub async fn send_to(&self, payload: &[u8], destination: SocketAddrV4) -> io::Result<()> {
        coop::cooperative(poll_fn(|context| {
            let mut state = self.stack.lock();
            match self.queue_datagram(&mut state, payload, destination) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    state.outbox.register_sender(context.waker());
                    Poll::Pending
                }
                result => Poll::Ready(result),
            }
        }))
        .await
    }

    /// Sends to the address that was passed to [`connect`](Self::connect).
    pub async fn send(&self, payload: &[u8]) -> io::Result<()> {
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
        remote: SocketAddrV4,
    ) -> io::Result<()> {
        if payload.len() > Self::MAX_PAYLOAD_LENGTH {
            let (length, max_length) = (payload.len(), Self::MAX_PAYLOAD_LENGTH);
            let message = format!("payload_length={length} exceeds {max_length}");
            return Err(io::Error::new(ErrorKind::InvalidInput, message));
        }
        let current_address = state.get_address()?;
        if state.outbox.is_full() {
            return Err(ErrorKind::WouldBlock.into());
        }
        let source = match state.udp.get_binding(self.port).connection {
            Some((local_address, connected)) if connected == remote => local_address,
            _ => current_address,
        };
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
