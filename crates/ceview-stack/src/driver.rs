//! The link's end of the stack.

use std::io::ErrorKind;
use std::net::Ipv4Addr;
use std::pin::Pin;
use std::task::{Context, Poll};

use smoltcp::wire::{IPV4_HEADER_LEN, IpProtocol, Ipv4Packet};
use tokio::time::{Instant, Sleep, sleep_until};

use crate::stack::State;
use crate::{Flow, SocketError, Stack, icmp};

/// Moves packets between a [`Stack`] and its link. Dropping it fails every socket.
pub struct Driver {
    stack: Stack,
    /// Exists only while a TCP connection has a deadline.
    timer: Option<Pin<Box<Sleep>>>,
}

impl Stack {
    /// Creates a stack for a link that carries packets of up to `mtu` bytes.
    ///
    /// # Panics
    /// If `mtu` is below 576, the size that every IPv4 host accepts.
    pub fn new(mtu: usize) -> (Self, Driver) {
        assert!(mtu >= 576, "mtu={mtu} is below 576");
        let stack = Self::without_driver(mtu);
        (stack.clone(), Driver { stack, timer: None })
    }
}

impl Driver {
    /// Delivers inbound IPv4 packets, and drops those that are malformed.
    pub fn handle_packets<'a>(&mut self, packets: impl IntoIterator<Item = &'a [u8]>) {
        let mut state = self.stack.lock();
        let now = Instant::now();
        for packet in packets {
            state.handle_packet(packet, now);
        }
    }

    /// Reports to the socket of `flow` that the link refused its packets. An established TCP
    /// connection fails only if the refusal `is_permanent`, and otherwise retransmits.
    pub fn handle_refusal(&mut self, flow: Flow, error: SocketError, is_permanent: bool) {
        let mut state = self.stack.lock();
        match IpProtocol::from(flow.protocol) {
            IpProtocol::Tcp => state.tcp.handle_refusal(flow, error, is_permanent),
            IpProtocol::Udp => {
                if is_permanent {
                    state.udp.end_flow(flow, &error);
                }
                state.udp.handle_refusal(flow, error)
            }
            IpProtocol::Icmp => state.echoes.handle_refusal(*flow.destination.ip(), &error),
            _ => {}
        }
    }

    /// Runs the timers, and appends outbound packets to `output` until it holds `max_count`.
    /// Ready if `output` is not empty. Sockets exert backpressure while this is not called.
    pub fn poll_transmit(
        &mut self,
        context: &mut Context<'_>,
        output: &mut Vec<Vec<u8>>,
        max_count: usize,
    ) -> Poll<()> {
        let mut state = self.stack.lock();
        let has_looped = state.collect_packets(output, max_count, Instant::now());
        if !output.is_empty() {
            return Poll::Ready(());
        }
        state.outbox.register_driver(context.waker());
        let deadline = state.tcp.get_deadline();
        drop(state);
        if has_looped || self.poll_timer(context, deadline).is_ready() {
            context.waker().wake_by_ref();
        }
        Poll::Pending
    }

    fn poll_timer(&mut self, context: &mut Context<'_>, deadline: Option<Instant>) -> Poll<()> {
        let Some(deadline) = deadline else {
            self.timer = None;
            return Poll::Pending;
        };
        let timer = self.timer.get_or_insert_with(|| Box::pin(sleep_until(deadline)));
        if timer.deadline() != deadline {
            timer.as_mut().reset(deadline);
        }
        timer.as_mut().poll(context)
    }
}

impl Drop for Driver {
    fn drop(&mut self) {
        let mut state = self.stack.lock();
        state.is_stopped = true;
        state.outbox.wake_senders();
        state.udp.wake_receivers();
        state.echoes = Default::default();
        state.tcp.fail_all(&SocketError::new_stopped());
    }
}

impl State {
    fn handle_packet(&mut self, bytes: &[u8], now: Instant) {
        let Ok(packet) = Ipv4Packet::new_checked(bytes) else { return };
        let has_valid_header = packet.version() == 4
            && usize::from(packet.header_len()) >= IPV4_HEADER_LEN
            && packet.verify_checksum();
        if !has_valid_header || !is_unicast(packet.src_addr()) || !is_unicast(packet.dst_addr()) {
            return;
        }
        if packet.more_frags() || packet.frag_offset() != 0 {
            if let Some(whole_packet) = self.reassembler.handle_fragment(&packet) {
                self.handle_packet(&whole_packet, now);
            }
            return;
        }
        match packet.next_header() {
            IpProtocol::Tcp => self.tcp.handle_packet(&packet, &mut self.outbox, now),
            IpProtocol::Udp => self.udp.handle_packet(&packet, &mut self.outbox),
            IpProtocol::Icmp => {
                if let Some(flow) = icmp::parse_port_unreachable(&packet) {
                    let message = format_args!("nothing listens on {}", flow.destination);
                    let error = SocketError::new(ErrorKind::ConnectionRefused, message);
                    self.udp.handle_refusal(flow, error);
                } else {
                    self.echoes.handle_packet(&packet, &mut self.outbox);
                }
            }
            _ => {}
        }
    }

    /// Fills `output`, except with packets from the node to itself, which it delivers at once.
    /// Returns whether there were any of those.
    fn collect_packets(
        &mut self,
        output: &mut Vec<Vec<u8>>,
        max_count: usize,
        now: Instant,
    ) -> bool {
        // Each protocol is sure of half a batch, so that a flood of one cannot starve the other.
        self.outbox.drain_packets(output, max_count.div_ceil(2));
        self.tcp.transmit(output, max_count, now);
        self.outbox.drain_packets(output, max_count);
        let is_local = |bytes: &mut Vec<u8>| {
            let packet = Ipv4Packet::new_unchecked(&bytes[..]);
            packet.src_addr() == packet.dst_addr()
        };
        let mut has_looped = false;
        for packet in output.extract_if(.., is_local) {
            self.handle_packet(&packet, now);
            has_looped = true;
        }
        has_looped
    }
}

pub(crate) fn is_unicast(address: Ipv4Addr) -> bool {
    !(address.is_unspecified() || address.is_broadcast() || address.is_multicast())
}
