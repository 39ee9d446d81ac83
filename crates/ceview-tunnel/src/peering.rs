//! Holds the packets for addresses that belong to no peer, while a peering is requested (R2).

use std::collections::VecDeque;
use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use crate::packet_queue::{PacketQueue, QUEUE_TIMEOUT};
use crate::{Context, Event, HashMap, RefusalReason};

/// Short, because a change of the other node's tags does not show in the local view.
const REFUSAL_LIFETIME: Duration = Duration::from_secs(2);
const MAX_ADDRESS_COUNT: usize = 32_768;

#[derive(Default)]
pub(crate) struct PeeringRequests {
    /// Each request's packets and its deadline.
    requests: HashMap<Ipv4Addr, (PacketQueue, Instant)>,
    /// In ascending order. An entry is stale if `requests` has no equal deadline for the address.
    deadlines: VecDeque<(Instant, Ipv4Addr)>,
    refusals: HashMap<Ipv4Addr, (RefusalReason, Instant)>,
}

impl PeeringRequests {
    /// Requests a peering with `address` unless a request is open, and returns the queue for its
    /// packets. Returns `None` if too many requests are open.
    pub fn request(
        &mut self,
        context: &mut Context<'_>,
        address: Ipv4Addr,
    ) -> Option<&mut PacketQueue> {
        if !self.requests.contains_key(&address) && self.deadlines.len() < MAX_ADDRESS_COUNT {
            self.send_request(context, address, PacketQueue::default());
        }
        self.requests.get_mut(&address).map(|(queue, _)| queue)
    }

    /// Returns the queue for the `address` of a new peer, which the same view change releases.
    pub fn get_granted_queue(&mut self, address: Ipv4Addr, now: Instant) -> &mut PacketQueue {
        &mut self.requests.entry(address).or_insert_with(|| (PacketQueue::default(), now)).0
    }

    /// Closes the request for `address`, and returns its packets.
    pub fn take_queue(&mut self, address: Ipv4Addr) -> Option<PacketQueue> {
        self.requests.remove(&address).map(|(queue, _)| queue)
    }

    pub fn is_requested(&self, address: Ipv4Addr) -> bool {
        self.requests.contains_key(&address)
    }

    pub fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    pub fn insert_refusal(&mut self, address: Ipv4Addr, reason: RefusalReason, now: Instant) {
        if self.refusals.len() >= MAX_ADDRESS_COUNT {
            self.refusals.clear();
        }
        self.refusals.insert(address, (reason, now + REFUSAL_LIFETIME));
    }

    pub fn find_refusal(&self, address: Ipv4Addr, now: Instant) -> Option<RefusalReason> {
        let &(reason, expires_at) = self.refusals.get(&address)?;
        (now < expires_at).then_some(reason)
    }

    pub fn forget_refusals(&mut self) {
        self.refusals = HashMap::default();
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.deadlines.front().map(|&(deadline, _)| deadline)
    }

    /// Repeats the expired requests that still have packets. Returns how many packets it dropped.
    pub fn remove_expired(&mut self, context: &mut Context<'_>) -> usize {
        let (now, mut drop_count) = (context.now, 0);
        while let Some((deadline, address)) = self.deadlines.pop_front_if(|(at, _)| *at <= now) {
            if self.requests.get(&address).is_some_and(|&(_, at)| at == deadline)
                && let Some(mut queue) = self.take_queue(address)
            {
                drop_count += queue.remove_expired(now);
                if !queue.is_empty() {
                    self.send_request(context, address, queue);
                }
            }
        }
        drop_count
    }

    fn send_request(&mut self, context: &mut Context<'_>, address: Ipv4Addr, queue: PacketQueue) {
        let deadline = context.now + QUEUE_TIMEOUT;
        self.requests.insert(address, (queue, deadline));
        self.deadlines.push_back((deadline, address));
        context.output.events.push(Event::PeeringNeeded(address));
    }
}
