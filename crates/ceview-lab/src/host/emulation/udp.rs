//! A UDP socket behind an emulated link. Delayed datagrams of both directions move in
//! `poll_receive`, so a node needs one timer and no task.

use std::net::SocketAddr;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Instant;

use ceview_agent::platform::{DatagramSocket, ReceiveBuffer, Transmit};
use parking_lot::Mutex;

use super::delay_queue::{DelayQueue, Timer};
use super::link::{EmulatedLink, Path};
use super::nat::{Nat, find_private_node, get_private_address};
use crate::scenario::{Link, Protocol};

/// Bounds the memory of each direction.
const MAX_QUEUE_LENGTH: usize = 1 << 14;

/// The remote address and the payload.
type Datagram = (SocketAddr, Box<[u8]>);

pub struct EmulatedSocket {
    socket: Box<dyn DatagramSocket>,
    link: Arc<EmulatedLink>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    inbound: DelayQueue<Datagram>,
    outbound: DelayQueue<Datagram>,
    timer: Timer,
    receiver: Option<Waker>,
    nat: Option<Nat>,
}

impl State {
    fn arm_timer(&mut self) {
        let arrivals = [self.inbound.get_next_arrival(), self.outbound.get_next_arrival()];
        if let Some((arrival, waker)) =
            arrivals.into_iter().flatten().min().zip(self.receiver.as_ref())
        {
            self.timer.wake_at(arrival, &mut Context::from_waker(waker));
        }
    }
}

impl EmulatedSocket {
    pub fn new(socket: Box<dyn DatagramSocket>, link: Arc<EmulatedLink>) -> Self {
        let state = Mutex::new(State { nat: link.uplink.nat.map(Nat::new), ..State::default() });
        Self { socket, link, state }
    }

    fn is_transparent(&self, is_inbound: bool, remote: SocketAddr) -> bool {
        let path = Path { protocol: Protocol::Udp, is_inbound, remote };
        self.link.uplink.nat.is_none() && self.link.get_conditions(path) == Some(Link::default())
    }

    /// Sends a datagram that has crossed the link.
    fn send_datagram(
        &self,
        state: &mut State,
        destination: SocketAddr,
        contents: &[u8],
        now: Instant,
    ) {
        let mut socket = &*self.socket;
        if let Some(nat) = &mut state.nat
            && self.link.find_lan_peer(destination).is_none()
        {
            match nat.refresh_mapping(socket.local_address(), destination, now) {
                Ok(false) => {}
                Ok(true) => state.receiver.iter().for_each(Waker::wake_by_ref),
                Err(error) => {
                    return tracing::warn!(%error, "cannot bind a port of the emulated NAT");
                }
            }
            socket = nat.find_socket(destination).unwrap_or(socket);
        }
        socket.send_transmit(Transmit { destination, contents, segment_size: contents.len() });
    }

    /// Moves the datagrams that the real sockets hold onto the link, or leaves them in `buffer` if
    /// the link would not alter them.
    fn read_sockets(
        &self,
        state: &mut State,
        context: &mut Context<'_>,
        buffer: &mut ReceiveBuffer,
    ) {
        let State { nat, inbound, .. } = state;
        for socket in nat.iter().flat_map(Nat::iter_sockets).chain([&*self.socket]) {
            if socket.poll_receive(context, buffer).is_pending() {
                continue;
            }
            let underlay = &self.link.underlay;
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
                let source = match (&nat, self.link.find_lan_peer(remote)) {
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

impl DatagramSocket for EmulatedSocket {
    fn local_address(&self) -> SocketAddr {
        match self.link.uplink.nat {
            Some(_) => get_private_address(self.link.node),
            None => self.socket.local_address(),
        }
    }

    fn poll_receive(&self, context: &mut Context<'_>, buffer: &mut ReceiveBuffer) -> Poll<()> {
        let state = &mut *self.state.lock();
        state.receiver.get_or_insert_with(|| context.waker().clone()).clone_from(context.waker());
        self.read_sockets(state, context, buffer);
        if !state.inbound.is_empty() || !state.outbound.is_empty() {
            let now = Instant::now();
            while let Some((destination, bytes)) = state.outbound.pop_arrived(now) {
                self.send_datagram(state, destination, &bytes, now);
            }
            while !buffer.is_full()
                && let Some((source, bytes)) = state.inbound.pop_arrived(now)
            {
                buffer.push_datagram(source, &bytes);
            }
            state.arm_timer();
        }
        Poll::Ready(())
    }

    fn send_transmit(&self, mut transmit: Transmit<'_>) -> usize {
        if let Some(peer) = find_private_node(transmit.destination) {
            // A private address is reachable only inside its site.
            let Some(address) = self.link.find_lan_address(peer) else { return 0 };
            transmit.destination = address;
        }
        let remote = transmit.destination;
        if self.is_transparent(false, remote) {
            return self.socket.send_transmit(transmit);
        }
        let (state, now) = (&mut *self.state.lock(), Instant::now());
        let path = Path { protocol: Protocol::Udp, is_inbound: false, remote };
        for bytes in transmit.iter_datagrams() {
            match self.link.schedule_datagram(path, bytes.len(), now) {
                Some(arrival) if arrival <= now => self.send_datagram(state, remote, bytes, now),
                Some(arrival) if state.outbound.len() < MAX_QUEUE_LENGTH => {
                    state.outbound.insert(arrival, (remote, bytes.into()))
                }
                _ => {}
            }
        }
        state.arm_timer();
        0
    }
}
