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
        Self { socket, link, state: Mutex::default() }
    }

    fn is_transparent(&self, is_inbound: bool, remote: SocketAddr) -> bool {
        let path = Path { protocol: Protocol::Udp, is_inbound, remote };
        self.link.get_conditions(path) == Some(Link::default())
    }

    fn queue_datagram(
        &self,
        state: &mut State,
        is_inbound: bool,
        remote: SocketAddr,
        bytes: &[u8],
    ) {
        let path = Path { protocol: Protocol::Udp, is_inbound, remote };
        let queue = if is_inbound { &mut state.inbound } else { &mut state.outbound };
        if queue.len() < MAX_QUEUE_LENGTH
            && let Some(arrival) = self.link.schedule_datagram(path, bytes.len(), Instant::now())
        {
            queue.insert(arrival, (remote, bytes.into()));
        }
    }
}

impl DatagramSocket for EmulatedSocket {
    fn local_address(&self) -> SocketAddr {
        self.socket.local_address()
    }

    fn poll_receive(&self, context: &mut Context<'_>, buffer: &mut ReceiveBuffer) -> Poll<()> {
        let state = &mut *self.state.lock();
        state.receiver.get_or_insert_with(|| context.waker().clone()).clone_from(context.waker());
        if self.socket.poll_receive(context, buffer).is_pending() {
            buffer.clear();
        } else if !buffer.iter_datagrams().all(|(source, _)| self.is_transparent(true, source)) {
            if buffer.is_full() {
                context.waker().wake_by_ref();
            }
            for (source, bytes) in buffer.iter_datagrams() {
                self.queue_datagram(state, true, source, bytes);
            }
            buffer.clear();
        }
        if !state.inbound.is_empty() || !state.outbound.is_empty() {
            let now = Instant::now();
            while let Some((destination, ref contents)) = state.outbound.pop_arrived(now) {
                let segment_size = contents.len();
                self.socket.send_transmit(Transmit { destination, contents, segment_size });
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

    fn send_transmit(&self, transmit: Transmit<'_>) -> usize {
        if self.is_transparent(false, transmit.destination) {
            return self.socket.send_transmit(transmit);
        }
        let state = &mut *self.state.lock();
        for bytes in transmit.iter_datagrams() {
            self.queue_datagram(state, false, transmit.destination, bytes);
        }
        state.arm_timer();
        0
    }
}
