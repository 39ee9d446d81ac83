//! The bound UDP ports, with the datagrams that wait to be read.

use std::collections::VecDeque;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::task::Waker;
use std::time::Duration;

use foldhash::HashMap;
use smoltcp::wire::{Ipv4Packet, UdpPacket};
use tokio::sync::watch;
use tokio::time::Instant;

use crate::ip::{Outbox, PACKET_OVERHEAD, wake_task};
use crate::ports::PortAllocator;
use crate::{Flow, SocketError, icmp};

/// A socket drops datagrams while this many bytes wait to be read.
const MAX_RECEIVED_BYTE_COUNT: usize = 4 << 20;
/// The link keeps the peer of an idle flow for longer than this.
const FLOW_IDLE_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Datagram {
    pub source: SocketAddrV4,
    /// The local address that the sender used, which can be retired.
    pub destination: Ipv4Addr,
    pub payload: Vec<u8>,
}

#[derive(Default)]
pub(super) struct Binding {
    /// The local address and the remote end of a connected socket.
    pub connection: Option<(Ipv4Addr, SocketAddrV4)>,
    /// When the flow of `connection` last carried a datagram. `None` before it opens, or if refused.
    pub used_at: Option<Instant>,
    pub datagrams: VecDeque<Datagram>,
    pub byte_count: usize,
    pub error: Option<SocketError>,
    pub waker: Option<Waker>,
    /// The open [`UdpFlow`](super::UdpFlow)s, by local address and remote end.
    pub flows: HashMap<(Ipv4Addr, SocketAddrV4), watch::Sender<Option<SocketError>>>,
}

#[derive(Default)]
pub(crate) struct UdpTable {
    pub(super) bindings: HashMap<u16, Binding>,
    pub ports: PortAllocator,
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
        binding.renew_flow();
        if binding.byte_count < MAX_RECEIVED_BYTE_COUNT {
            binding.byte_count += datagram.payload().len() + PACKET_OVERHEAD;
            binding.datagrams.push_back(Datagram {
                source,
                destination: packet.dst_addr(),
                payload: datagram.payload().to_vec(),
            });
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

    /// Ends the [`UdpFlow`](super::UdpFlow) that the link has refused for good.
    pub fn end_flow(&mut self, flow: Flow, error: &SocketError) {
        let Some(binding) = self.bindings.get_mut(&flow.source.port()) else { return };
        let key = (*flow.source.ip(), flow.destination);
        if binding.connection == Some(key) {
            binding.used_at = None;
        }
        if let Some(sender) = binding.flows.remove(&key) {
            sender.send_replace(Some(error.clone()));
        }
    }

    pub fn list_ports(&self) -> Vec<(u16, Vec<(Ipv4Addr, SocketAddrV4)>)> {
        self.bindings.iter().map(|(&port, it)| (port, it.flows.keys().copied().collect())).collect()
    }

    pub fn wake_receivers(&mut self) {
        self.bindings.values_mut().for_each(|binding| wake_task(&mut binding.waker));
    }

    pub(super) fn get_binding(&mut self, port: u16) -> &mut Binding {
        self.bindings.get_mut(&port).expect("a port is bound until its socket is dropped")
    }
}

impl Binding {
    /// Restarts the idle timeout of the connected flow. Returns `false` if that flow is not open.
    pub fn renew_flow(&mut self) -> bool {
        let is_open = self.used_at.is_some_and(|used_at| used_at.elapsed() < FLOW_IDLE_TIMEOUT);
        self.used_at = is_open.then(Instant::now);
        is_open
    }

    fn accepts_source(&self, source: SocketAddrV4) -> bool {
        self.connection.is_none_or(|(_, remote)| remote == source)
    }
}
