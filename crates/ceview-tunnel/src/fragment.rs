//! The fragments of a transport message that may exceed the path MTU, and their reassembly.
//!
//! Each fragment is a UDP datagram of its own, so it passes NATs and firewalls that drop IP
//! fragments. Fragments are not authenticated; the reassembled message is.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::time::{Duration, Instant};

use ceview_model::NodeId;
use ceview_wireguard::SessionIndex;

pub(crate) const FRAGMENT_TYPE: u8 = 0x86;
/// The type, the fragment's index, the fragment count, a zero and the [`MessageId`].
pub(crate) const HEADER_SIZE: usize = 12;
const MAX_FRAGMENT_SIZE: usize = 1500;

const MAX_PENDING_COUNT: usize = 512;
const REASSEMBLY_TIMEOUT: Duration = Duration::from_secs(2);

/// Bytes 4 to 11 of a transport message: its receiver index and the low half of its counter.
type MessageId = [u8; 8];

pub(crate) struct Fragment<'a> {
    id: MessageId,
    index: u8,
    count: u8,
    payload: &'a [u8],
}

impl<'a> Fragment<'a> {
    pub fn decode(datagram: &'a [u8]) -> Option<Self> {
        let (header, payload) = datagram.split_first_chunk::<HEADER_SIZE>()?;
        let [FRAGMENT_TYPE, index, count, 0, id @ ..] = *header else { return None };
        let is_valid = index < count && datagram.len() <= MAX_FRAGMENT_SIZE;
        is_valid.then_some(Self { id, index, count, payload })
    }

    pub fn get_receiver_index(&self) -> SessionIndex {
        SessionIndex(*self.id.first_chunk().expect("an ID has 8 bytes"))
    }

    pub fn is_first(&self) -> bool {
        self.index == 0
    }
}

/// The fragments of incomplete messages, oldest first, for each peer that has any.
///
/// Only a sender that sees a session's datagrams knows its random index, and can add to that peer's
/// queue. At the limit a new fragment evicts from the longest queue, so no peer displaces the others.
#[derive(Default)]
pub(crate) struct Reassembler(Vec<(NodeId, VecDeque<PendingFragment>)>);

struct PendingFragment {
    id: MessageId,
    index: u8,
    count: u8,
    payload: Box<[u8]>,
    expires_at: Instant,
}

impl Reassembler {
    /// Returns the message that `fragment` completes. `peer_id` is the peer of its session.
    pub fn insert_fragment(
        &mut self,
        peer_id: NodeId,
        fragment: Fragment<'_>,
        now: Instant,
    ) -> Option<Vec<u8>> {
        let Fragment { id, index, count, payload } = fragment;
        let queue = self.get_queue(peer_id, now);
        let is_sibling = |pending: &PendingFragment| (pending.id, pending.count) == (id, count);
        let mut parts: Vec<_> = (queue.iter().filter(|pending| is_sibling(pending)))
            .map(|pending| (pending.index, &*pending.payload))
            .collect();
        if parts.iter().any(|&(other_index, _)| other_index == index) {
            return None;
        }
        if parts.len() + 1 < count.into() {
            let (payload, expires_at) = (payload.into(), now + REASSEMBLY_TIMEOUT);
            queue.push_back(PendingFragment { id, index, count, payload, expires_at });
            self.evict_excess();
            return None;
        }
        parts.push((index, payload));
        parts.sort_unstable_by_key(|&(index, _)| index);
        let mut message = Vec::with_capacity(parts.len() * parts[0].1.len());
        parts.iter().for_each(|(_, payload)| message.extend_from_slice(payload));
        queue.retain(|pending| !is_sibling(pending));
        Some(message)
    }

    /// Removes the expired fragments of all peers, and returns the queue of `peer_id`.
    fn get_queue(&mut self, peer_id: NodeId, now: Instant) -> &mut VecDeque<PendingFragment> {
        self.0.retain_mut(|(_, queue)| {
            while queue.pop_front_if(|pending| pending.expires_at <= now).is_some() {}
            !queue.is_empty()
        });
        match self.0.iter().position(|&(other_id, _)| other_id == peer_id) {
            Some(index) => &mut self.0[index].1,
            None => &mut self.0.push_mut((peer_id, VecDeque::new())).1,
        }
    }

    fn evict_excess(&mut self) {
        if self.0.iter().map(|(_, queue)| queue.len()).sum::<usize>() > MAX_PENDING_COUNT
            && let Some((_, queue)) = self.0.iter_mut().min_by_key(|it| Reverse(it.1.len()))
        {
            queue.pop_front();
        }
    }
}
