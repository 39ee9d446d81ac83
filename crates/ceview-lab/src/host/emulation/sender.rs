//! The sending half of an emulated UDP socket. Tasks send the delayed datagrams, so a link takes no
//! time from its node's turn, and a hub sends on several cores as it does without one.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::net::SocketAddr;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Instant;

use ceview_agent::platform::{DatagramSocket, Transmit};
use futures::task::AtomicWaker;
use parking_lot::{Mutex, RwLock};
use tokio::runtime::Handle;

use super::delay_queue::{DelayQueue, Timer};
use super::link::EmulatedLink;
use super::nat::Nat;

const QUEUE_COUNT: usize = 8;
/// Bounds the memory of each queue.
const MAX_QUEUE_LENGTH: usize = 1 << 14;
/// The task then yields to the nodes.
const MAX_BATCH_LENGTH: usize = 32;

/// The remote address and the payload.
pub type Datagram = (SocketAddr, Box<[u8]>);

pub struct Sockets {
    pub socket: Box<dyn DatagramSocket>,
    pub nat: Option<Mutex<Nat>>,
}

pub struct Sender {
    /// `None` once the node has closed its socket, whose port it may bind again at once.
    pub sockets: RwLock<Option<Sockets>>,
    /// Woken when the NAT has a new socket to read.
    pub receiver: AtomicWaker,
    link: Arc<EmulatedLink>,
    runtime: Handle,
    /// A destination always maps to the same queue, which keeps its datagrams in order.
    queues: [Mutex<Queue>; QUEUE_COUNT],
}

#[derive(Default)]
struct Queue {
    datagrams: DelayQueue<Datagram>,
    has_task: bool,
    task_waker: Option<Waker>,
}

impl Sender {
    pub fn new(socket: Box<dyn DatagramSocket>, link: Arc<EmulatedLink>) -> Arc<Self> {
        let nat = link.uplink.nat.map(|kind| Mutex::new(Nat::new(kind)));
        Arc::new(Self {
            sockets: RwLock::new(Some(Sockets { socket, nat })),
            receiver: AtomicWaker::new(),
            link,
            runtime: Handle::current(),
            queues: Default::default(),
        })
    }

    /// Sends `transmit`, which has crossed the link. Returns the number of refused datagrams.
    pub fn send_transmit(&self, transmit: Transmit<'_>) -> usize {
        let (sockets, destination) = (self.sockets.read(), transmit.destination);
        let Some(Sockets { socket, nat }) = &*sockets else { return 0 };
        let Some(nat) = nat.as_ref().filter(|_| self.link.find_lan_peer(destination).is_none())
        else {
            return socket.send_transmit(transmit);
        };
        let mut nat = nat.lock();
        match nat.refresh_mapping(socket.local_address(), destination, Instant::now()) {
            Ok(false) => {}
            Ok(true) => self.receiver.wake(),
            Err(error) => {
                tracing::warn!(%error, "cannot bind a port of the emulated NAT");
                return 0;
            }
        }
        nat.find_socket(destination).unwrap_or(&**socket).send_transmit(transmit)
    }

    /// Sends `datagram` at `arrival`, unless its queue is full.
    pub fn queue_datagram(self: &Arc<Self>, arrival: Instant, datagram: Datagram) {
        let hash = BuildHasherDefault::<DefaultHasher>::new().hash_one(datagram.0);
        let index = hash as usize % QUEUE_COUNT;
        let queue = &mut *self.queues[index].lock();
        if queue.datagrams.len() >= MAX_QUEUE_LENGTH {
            return;
        }
        let is_first = queue.datagrams.get_next_arrival().is_none_or(|next| arrival < next);
        queue.datagrams.insert(arrival, datagram);
        if !std::mem::replace(&mut queue.has_task, true) {
            let (sender, mut timer) = (self.clone(), Timer::default());
            self.runtime.spawn(std::future::poll_fn(move |context| {
                sender.poll_queue(index, context, &mut timer)
            }));
        } else if is_first {
            queue.task_waker.take().into_iter().for_each(Waker::wake);
        }
    }

    /// Completes when the queue at `index` is empty.
    fn poll_queue(&self, index: usize, context: &mut Context<'_>, timer: &mut Timer) -> Poll<()> {
        let now = Instant::now();
        for _ in 0..MAX_BATCH_LENGTH {
            let Some((destination, bytes)) = self.queues[index].lock().datagrams.pop_arrived(now)
            else {
                break;
            };
            let segment_size = bytes.len();
            self.send_transmit(Transmit { destination, contents: &bytes, segment_size });
        }
        let queue = &mut *self.queues[index].lock();
        let Some(arrival) = queue.datagrams.get_next_arrival() else {
            *queue = Queue::default();
            return Poll::Ready(());
        };
        if arrival <= now {
            context.waker().wake_by_ref();
        } else {
            queue.task_waker = Some(context.waker().clone());
            timer.wake_at(arrival, context);
        }
        Poll::Pending
    }
}
