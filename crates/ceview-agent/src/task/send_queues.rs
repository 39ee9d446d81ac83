//! Encrypts and sends the datagrams of one node on several workers.
//!
//! A destination always maps to the same queue, and one worker at a time sends from a queue, so the
//! datagrams to each peer keep their order.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Instant;

use ceview_node::Millis;
use ceview_tunnel::PendingTransmit;
use foldhash::quality::RandomState;
use parking_lot::Mutex;

use crate::clock::read_now;
use crate::platform::DatagramSocket;
use crate::scheduler::{Events, Scheduler, Slot, Task, WorkClass};

const QUEUE_COUNT: usize = 32;
/// Beyond it the node sends from the queue itself, which slows its applications down.
const MAX_QUEUE_LENGTH: usize = 32;
const MAX_TRANSMITS_PER_TURN: usize = 8;

pub struct SendRequest {
    pub transmit: PendingTransmit,
    pub socket: Arc<dyn DatagramSocket>,
    /// The process can be paused past the end of the lease while the request waits.
    pub lease_expiry: Millis,
}

#[derive(Default)]
struct Counters {
    unsent_request_count: AtomicUsize,
    refused_datagram_count: AtomicUsize,
}

#[derive(Default)]
struct Queue {
    requests: Mutex<VecDeque<SendRequest>>,
    /// Held from the removal of a request until it has been sent and dropped.
    sending: Mutex<()>,
    counters: Arc<Counters>,
}

impl Queue {
    /// Returns false if every request has been sent.
    fn send_next(&self) -> bool {
        let _sending = self.sending.lock();
        let Some(mut request) = self.requests.lock().pop_front() else { return false };
        let transmit = request.transmit.encrypt_datagrams();
        if read_now().boot_ms < request.lease_expiry {
            let refused_count = request.socket.send_transmit(transmit);
            self.counters.refused_datagram_count.fetch_add(refused_count, Ordering::Relaxed);
        }
        self.counters.unsent_request_count.fetch_sub(1, Ordering::Release);
        true
    }
}

struct SendTask(Arc<Queue>, Arc<Slot>);

impl Task for SendTask {
    fn run_turn(&mut self, events: Events, _: Instant) -> bool {
        if (0..MAX_TRANSMITS_PER_TURN).all(|_| self.0.send_next()) {
            self.1.add_events(WorkClass::Packets, events);
        }
        true
    }

    fn get_weight(&self) -> u16 {
        1
    }
}

/// Dropping it discards the requests that wait, and their references to the socket.
pub struct SendQueues {
    queues: [(Arc<Queue>, Arc<Slot>); QUEUE_COUNT],
    counters: Arc<Counters>,
    hasher: RandomState,
}

impl SendQueues {
    pub fn start(scheduler: &Scheduler) -> Self {
        let counters = Arc::<Counters>::default();
        let queues = std::array::from_fn(|_| {
            let queue = Arc::new(Queue { counters: counters.clone(), ..Queue::default() });
            let slot = scheduler.create_slot();
            slot.set_task(Box::new(SendTask(queue.clone(), slot.clone())));
            (queue, slot)
        });
        Self { queues, counters, hasher: RandomState::default() }
    }

    pub fn push_request(&self, request: SendRequest) {
        let hash = self.hasher.hash_one(request.transmit.destination);
        let (queue, slot) = &self.queues[hash as usize % QUEUE_COUNT];
        self.counters.unsent_request_count.fetch_add(1, Ordering::Relaxed);
        let mut requests = queue.requests.lock();
        requests.push_back(request);
        let length = requests.len();
        drop(requests);
        slot.add_events(WorkClass::Packets, 1);
        if length > MAX_QUEUE_LENGTH {
            queue.send_next();
        }
    }

    /// Returns whether every request has been sent.
    pub fn is_idle(&self) -> bool {
        self.counters.unsent_request_count.load(Ordering::Acquire) == 0
    }

    /// Returns once every request has been sent. It sends them itself, so it needs no free worker.
    pub fn flush_requests(&self) {
        if !self.is_idle() {
            self.queues.iter().for_each(|(queue, _)| while queue.send_next() {});
        }
    }

    pub fn count_refused_datagrams(&self) -> u64 {
        self.counters.refused_datagram_count.load(Ordering::Relaxed) as u64
    }
}

impl Drop for SendQueues {
    fn drop(&mut self) {
        for (queue, slot) in &self.queues {
            slot.close();
            let _sending = queue.sending.lock();
            queue.requests.lock().clear();
        }
    }
}
