//! A UDP socket behind an emulated link. Delayed inbound datagrams move in `poll_receive`, so they
//! need one timer and no task.

use std::net::SocketAddr;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Instant;

use ceview_agent::platform::{DatagramSocket, ReceiveBuffer, Transmit};
use parking_lot::Mutex;

use super::delay_queue::{DelayQueue, Timer};
use super::link::{EmulatedLink, Path};
use super::nat::{Nat, find_private_node, get_private_address};
use super::sender::{Datagram, Sender, Sockets};
use crate::scenario::{Link, Protocol};

/// Bounds the memory of the inbound direction.
const MAX_QUEUE_LENGTH: usize = 1 << 14;

pub struct EmulatedSocket {
    local_address: SocketAddr,
    link: Arc<EmulatedLink>,
    sender: Arc<Sender>,
    inbound: Mutex<(DelayQueue<Datagram>, Timer)>,
}

impl EmulatedSocket {
    pub fn new(socket: Box<dyn DatagramSocket>, link: Arc<EmulatedLink>) -> Self {
        let local_address = match link.uplink.nat {
            Some(_) => get_private_address(link.node),
            None => socket.local_address(),
        };
        let sender = Sender::new(socket, link.clone());
        Self { local_address, link, sender, inbound: Mutex::default() }
    }

    fn is_transparent(&self, is_inbound: bool, remote: SocketAddr) -> bool {
        let path = Path { protocol: Protocol::Udp, is_inbound, remote };
        self.link.uplink.nat.is_none() && self.link.get_conditions(path) == Some(Link::default())
    }

    /// Moves the datagrams that the real sockets hold onto the link, or leaves them in `buffer` if
    /// the link would not alter them.
    fn read_sockets(
        &self,
        inbound: &mut DelayQueue<Datagram>,
        context: &mut Context<'_>,
        buffer: &mut ReceiveBuffer,
    ) {
        let sockets = self.sender.sockets.read();
        let Sockets { socket, nat } = sockets.as_ref().expect("only `drop` closes the sockets");
        let nat = nat.as_ref().map(Mutex::lock);
        let (nat, underlay) = (nat.as_deref(), &self.link.underlay);
        if nat.is_some() {
            self.sender.receiver.register(context.waker());
        }
        for socket in nat.into_iter().flat_map(Nat::iter_sockets).chain([&**socket]) {
            if socket.poll_receive(context, buffer).is_pending() {
                continue;
            }
            for (remote, _) in buffer.iter_datagrams() {
                if underlay.network.is_controller_address(remote) {
                    underlay.controller_packets.lock().udp += 1;
                }
            }
            if nat.is_none()
                && buffer.iter_datagrams().all(|(remote, _)| self.is_transparent(true, remote))
            {
                return;
            }
            if buffer.is_full() {
                context.waker().wake_by_ref();
            }
            let now = Instant::now();
            for (remote, bytes) in buffer.iter_datagrams() {
                let source = match (nat, self.link.find_lan_peer(remote)) {
                    (Some(_), Some(peer)) => get_private_address(peer),
                    (Some(nat), None)
                        if !nat.accepts_datagram(remote, socket.local_address(), now) =>
                    {
                        continue;
                    }
                    _ => remote,
                };
                let path = Path { protocol: Protocol::Udp, is_inbound: true, remote };
                if inbound.len() < MAX_QUEUE_LENGTH
                    && let Some(arrival) = self.link.schedule_datagram(path, bytes.len(), now)
                {
                    inbound.insert(arrival, (source, bytes.into()));
                }
            }
        }
        buffer.clear();
    }
}

impl Drop for EmulatedSocket {
    fn drop(&mut self) {
        *self.sender.sockets.write() = None;
    }
}

impl DatagramSocket for EmulatedSocket {
    fn local_address(&self) -> SocketAddr {
        self.local_address
    }

    fn poll_receive(&self, context: &mut Context<'_>, buffer: &mut ReceiveBuffer) -> Poll<()> {
        let (inbound, timer) = &mut *self.inbound.lock();
        self.read_sockets(inbound, context, buffer);
        if !inbound.is_empty() {
            let now = Instant::now();
            while !buffer.is_full()
                && let Some((source, bytes)) = inbound.pop_arrived(now)
            {
                buffer.push_datagram(source, &bytes);
            }
            if let Some(arrival) = inbound.get_next_arrival() {
                timer.wake_at(arrival, context);
            }
        }
        Poll::Ready(())
    }

    fn limit_backlog(&self, is_limited: bool) {
        self.sender.sockets.read().iter().for_each(|it| it.socket.limit_backlog(is_limited));
    }

    fn send_transmit(&self, mut transmit: Transmit<'_>) -> usize {
        if let Some(peer) = find_private_node(transmit.destination) {
            // A private address is reachable only inside its site.
            let Some(address) = self.link.find_lan_address(peer) else { return 0 };
            transmit.destination = address;
        }
        let remote = transmit.destination;
        if self.is_transparent(false, remote) {
            return self.sender.send_transmit(transmit);
        }
        let now = Instant::now();
        let path = Path { protocol: Protocol::Udp, is_inbound: false, remote };
        for contents in transmit.iter_datagrams() {
            match self.link.schedule_datagram(path, contents.len(), now) {
                Some(arrival) if arrival <= now => {
                    let segment_size = contents.len();
                    self.sender.send_transmit(Transmit { contents, segment_size, ..transmit });
                }
                Some(arrival) => self.sender.queue_datagram(arrival, (remote, contents.into())),
                None => {}
            }
        }
        0
    }
}
