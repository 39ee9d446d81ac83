//! IPv4 output: headers, fragmentation and the queue of packets for the link.

use std::collections::VecDeque;
use std::net::Ipv4Addr;
use std::task::Waker;

use smoltcp::wire::{IPV4_HEADER_LEN, IpProtocol, Ipv4Packet};

/// The largest payload that the 16-bit total length of an IPv4 header can describe.
pub(crate) const MAX_PAYLOAD_LENGTH: usize = u16::MAX as usize - IPV4_HEADER_LEN;
/// Fragment offsets count units of this many bytes.
const FRAGMENT_ALIGNMENT: usize = 8;
const HOP_LIMIT: u8 = 64;
/// Holds one small datagram for each peer of the busiest hub.
const MAX_QUEUED_BYTE_COUNT: usize = 4 << 20;
/// Charged for each queued packet, so that empty packets cannot bypass a byte limit.
pub(crate) const PACKET_OVERHEAD: usize = 64;
/// The capacity that an empty queue keeps.
pub(crate) const IDLE_QUEUE_CAPACITY: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Header {
    pub source: Ipv4Addr,
    pub destination: Ipv4Addr,
    pub protocol: IpProtocol,
}

impl Header {
    pub fn parse(packet: &Ipv4Packet<&[u8]>) -> Self {
        let (source, destination) = (packet.src_addr(), packet.dst_addr());
        Self { source, destination, protocol: packet.next_header() }
    }

    /// Returns the header of a reply.
    pub fn reverse(self, protocol: IpProtocol) -> Self {
        Self { source: self.destination, destination: self.source, protocol }
    }

    /// Builds an unfragmented packet, whose payload `write_payload` fills in.
    pub fn build_packet(self, length: usize, write_payload: impl FnOnce(&mut [u8])) -> Vec<u8> {
        let mut packet = Ipv4Packet::new_unchecked(vec![0; IPV4_HEADER_LEN + length]);
        packet.set_version(4);
        packet.set_header_len(IPV4_HEADER_LEN as u8);
        packet.set_total_len((IPV4_HEADER_LEN + length) as u16);
        packet.set_hop_limit(HOP_LIMIT);
        packet.set_next_header(self.protocol);
        packet.set_src_addr(self.source);
        packet.set_dst_addr(self.destination);
        packet.fill_checksum();
        write_payload(packet.payload_mut());
        packet.into_inner()
    }
}

/// Packets that wait for the link. TCP data is not queued here: the driver pulls it on demand.
pub(crate) struct Outbox {
    pub mtu: usize,
    packets: VecDeque<Vec<u8>>,
    byte_count: usize,
    fragment_id: u16,
    driver_waker: Option<Waker>,
    sender_wakers: Vec<Waker>,
}

impl Outbox {
    pub fn new(mtu: usize) -> Self {
        Self {
            mtu,
            packets: VecDeque::new(),
            byte_count: 0,
            fragment_id: rand::random(),
            driver_waker: None,
            sender_wakers: Vec::new(),
        }
    }

    pub fn is_full(&self) -> bool {
        self.byte_count >= MAX_QUEUED_BYTE_COUNT
    }

    /// Queues `packet`, in fragments if it exceeds the MTU. Drops it if the queue is full.
    pub fn push_packet(&mut self, packet: Vec<u8>) {
        if self.is_full() {
            return;
        }
        if packet.len() > self.mtu {
            self.push_fragments(&Ipv4Packet::new_unchecked(&packet[..]));
        } else {
            self.append_packet(packet);
        }
        self.wake_driver();
    }

    fn append_packet(&mut self, packet: Vec<u8>) {
        self.byte_count += packet.len() + PACKET_OVERHEAD;
        self.packets.push_back(packet);
    }

    fn push_fragments(&mut self, packet: &Ipv4Packet<&[u8]>) {
        self.fragment_id = self.fragment_id.wrapping_add(1);
        let (header, payload) = (Header::parse(packet), packet.payload());
        let max_length = (self.mtu - IPV4_HEADER_LEN) / FRAGMENT_ALIGNMENT * FRAGMENT_ALIGNMENT;
        for (index, chunk) in payload.chunks(max_length).enumerate() {
            let offset = index * max_length;
            let bytes = header.build_packet(chunk.len(), |target| target.copy_from_slice(chunk));
            let mut fragment = Ipv4Packet::new_unchecked(bytes);
            fragment.set_ident(self.fragment_id);
            fragment.set_frag_offset(offset as u16);
            fragment.set_more_frags(offset + chunk.len() < payload.len());
            fragment.fill_checksum();
            self.append_packet(fragment.into_inner());
        }
    }

    /// Moves packets to `output` until it holds `max_count`.
    pub fn drain_packets(&mut self, output: &mut Vec<Vec<u8>>, max_count: usize) {
        while output.len() < max_count
            && let Some(packet) = self.packets.pop_front()
        {
            self.byte_count -= packet.len() + PACKET_OVERHEAD;
            output.push(packet);
        }
        if self.packets.is_empty() {
            self.packets.shrink_to(IDLE_QUEUE_CAPACITY);
        }
        if !self.is_full() {
            self.wake_senders();
        }
    }

    pub fn register_driver(&mut self, waker: &Waker) {
        self.driver_waker = Some(waker.clone());
    }

    pub fn wake_driver(&mut self) {
        wake_task(&mut self.driver_waker);
    }

    /// Wakes `waker` once the queue is no longer full.
    pub fn register_sender(&mut self, waker: &Waker) {
        register_waker(&mut self.sender_wakers, waker);
    }

    pub fn wake_senders(&mut self) {
        self.sender_wakers.drain(..).for_each(Waker::wake);
    }
}

pub(crate) fn wake_task(waker: &mut Option<Waker>) {
    if let Some(waker) = waker.take() {
        waker.wake();
    }
}

/// Adds `waker` to `wakers` unless its task is already there.
pub(crate) fn register_waker(wakers: &mut Vec<Waker>, waker: &Waker) {
    if !wakers.iter().any(|registered| registered.will_wake(waker)) {
        wakers.push(waker.clone());
    }
}
