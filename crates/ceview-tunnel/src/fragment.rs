//! Splits a transport message that may exceed the path MTU, and reassembles it at the receiver.
//!
//! Each fragment is a UDP datagram of its own, so it passes NATs and firewalls that drop IP
//! fragments. Fragments are not authenticated; the reassembled message is.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use crate::Context;
use crate::path::Path;
use crate::shared_state::SharedState;

const FRAGMENT_TYPE: u8 = 0x86;
/// The type, the fragment's index, the fragment count, a zero and the [`MessageId`].
const HEADER_SIZE: usize = 12;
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
}

impl SharedState {
    /// Sends the transport message `datagram` in equal fragments of at most `max_size` bytes.
    pub fn send_fragments(
        &mut self,
        context: &mut Context<'_>,
        path: Path,
        datagram: &[u8],
        max_size: usize,
    ) {
        let count = datagram.len().div_ceil(max_size - HEADER_SIZE);
        let payloads = datagram.chunks(datagram.len().div_ceil(count));
        let count = payloads.len() as u8;
        for (payload, index) in payloads.zip(0..) {
            let fragment = self.allocate_datagram(context, path, HEADER_SIZE + payload.len());
            fragment[..4].copy_from_slice(&[FRAGMENT_TYPE, index, count, 0]);
            fragment[4..HEADER_SIZE].copy_from_slice(&datagram[4..HEADER_SIZE]);
            fragment[HEADER_SIZE..].copy_from_slice(payload);
        }
    }
}

/// The fragments of incomplete messages, oldest first. A new one evicts the oldest.
#[derive(Default)]
pub(crate) struct Reassembler(VecDeque<PendingFragment>);

struct PendingFragment {
    id: MessageId,
    index: u8,
    count: u8,
    payload: Box<[u8]>,
    expires_at: Instant,
}

impl Reassembler {
    /// Returns the message that `fragment` completes.
    pub fn insert_fragment(&mut self, fragment: Fragment<'_>, now: Instant) -> Option<Vec<u8>> {
        let Fragment { id, index, count, payload } = fragment;
        while self.0.pop_front_if(|pending| pending.expires_at <= now).is_some() {}
        let is_sibling = |pending: &PendingFragment| (pending.id, pending.count) == (id, count);
        let mut parts: Vec<_> = (self.0.iter().filter(|pending| is_sibling(pending)))
            .map(|pending| (pending.index, &*pending.payload))
            .collect();
        if parts.iter().any(|&(other_index, _)| other_index == index) {
            return None;
        }
        if parts.len() + 1 < count.into() {
            if self.0.len() >= MAX_PENDING_COUNT {
                self.0.pop_front();
            }
            let (payload, expires_at) = (payload.into(), now + REASSEMBLY_TIMEOUT);
            self.0.push_back(PendingFragment { id, index, count, payload, expires_at });
            return None;
        }
        parts.push((index, payload));
        parts.sort_unstable_by_key(|&(index, _)| index);
        let mut message = Vec::with_capacity(parts.len() * parts[0].1.len());
        parts.iter().for_each(|(_, payload)| message.extend_from_slice(payload));
        self.0.retain(|pending| !is_sibling(pending));
        Some(message)
    }
}
