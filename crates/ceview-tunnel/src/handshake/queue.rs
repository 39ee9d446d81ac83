//! The handshake steps that wait for CPU time, by class.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::time::{Duration, Instant};

use ceview_model::{NodeId, WireguardKey};
use foldhash::fast::FixedState;

use super::admission::InitiationQueue;
use super::{AnsweredInitiation, Job, ReceivedInitiation, ReceivedResponse};

const MAX_EARLY_COUNT: usize = 1024;
const EARLY_TIMEOUT: Duration = Duration::from_secs(5);

/// What depends on a handshake step. A driver that is short of CPU time prefers earlier classes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HandshakeClass {
    /// Replaces a session that carries traffic and is about to expire. The first to expire is first.
    Renewal,
    /// Continues a handshake that is under way. Responses go before initiations.
    Received,
    /// Sets up a session for which packets wait.
    Connection,
    /// Moves a working tunnel to new keys, or restores one after a restart.
    Background,
}

impl HandshakeClass {
    pub const ALL: [Self; 4] = [Self::Renewal, Self::Received, Self::Connection, Self::Background];
}

pub(crate) enum QueueEntry {
    Response(Box<ReceivedResponse>),
    /// With the deadline of its answer.
    Initiation(Box<ReceivedInitiation>, Instant),
    ExpiredInitiation,
    /// A tunnel that has asked to compute an initiation. It has one entry of each class at most.
    Tunnel(NodeId),
    /// A peer that may have had a session before this node restarted.
    Reconnect(NodeId),
}

pub(crate) struct HandshakeQueue {
    pub initiations: InitiationQueue,
    /// Bounded by the sessions, each of which queues a few responses at most.
    pub responses: VecDeque<Box<ReceivedResponse>>,
    pub reconnects: Vec<NodeId>,
    /// The batch that is being taken.
    pub jobs: Vec<Job>,
    renewals: BinaryHeap<Reverse<(Instant, NodeId)>>,
    connections: VecDeque<NodeId>,
    upgrades: VecDeque<NodeId>,
    /// Initiations from keys that are not in the view yet, with their ascending deadlines.
    early: VecDeque<(Instant, AnsweredInitiation)>,
    previous_class_index: usize,
}

impl HandshakeQueue {
    pub fn new(hasher: &FixedState) -> Self {
        Self {
            initiations: InitiationQueue::new(hasher),
            responses: VecDeque::new(),
            reconnects: Vec::new(),
            jobs: Vec::new(),
            renewals: BinaryHeap::new(),
            connections: VecDeque::new(),
            upgrades: VecDeque::new(),
            early: VecDeque::new(),
            previous_class_index: 0,
        }
    }

    pub fn has_entries(&self, class: HandshakeClass) -> bool {
        !match class {
            HandshakeClass::Renewal => self.renewals.is_empty(),
            HandshakeClass::Received => self.responses.is_empty() && self.initiations.is_empty(),
            HandshakeClass::Connection => self.connections.is_empty(),
            HandshakeClass::Background => self.reconnects.is_empty() && self.upgrades.is_empty(),
        }
    }

    /// Returns the class of the next step for a driver that has no scheduler. Responses come first,
    /// so a node initiates only as fast as it completes. After renewals, the classes take turns.
    pub fn select_class(&mut self) -> HandshakeClass {
        if !self.responses.is_empty() {
            return HandshakeClass::Received;
        }
        if self.has_entries(HandshakeClass::Renewal) {
            return HandshakeClass::Renewal;
        }
        let class_count = HandshakeClass::ALL.len();
        let mut indexes =
            (1..=class_count).map(|step| (self.previous_class_index + step) % class_count);
        let index = indexes.find(|&index| self.has_entries(HandshakeClass::ALL[index]));
        self.previous_class_index = index.unwrap_or(0);
        HandshakeClass::ALL[self.previous_class_index]
    }

    /// `deadline` is when the tunnel's session stops sending, and orders only renewals.
    pub fn push_tunnel(&mut self, peer_id: NodeId, class: HandshakeClass, deadline: Instant) {
        match class {
            HandshakeClass::Renewal => self.renewals.push(Reverse((deadline, peer_id))),
            HandshakeClass::Connection => self.connections.push_back(peer_id),
            HandshakeClass::Background => self.upgrades.push_back(peer_id),
            HandshakeClass::Received => unreachable!("a tunnel queues only its own initiations"),
        }
    }

    pub fn pop_entry(&mut self, class: HandshakeClass, now: Instant) -> Option<QueueEntry> {
        match class {
            HandshakeClass::Renewal => {
                self.renewals.pop().map(|Reverse((_, peer_id))| QueueEntry::Tunnel(peer_id))
            }
            HandshakeClass::Received if self.responses.is_empty() && self.has_entries(class) => {
                Some(match self.initiations.pop_initiation(now) {
                    Some((received, deadline)) => QueueEntry::Initiation(received, deadline),
                    None => QueueEntry::ExpiredInitiation,
                })
            }
            HandshakeClass::Received => self.responses.pop_front().map(QueueEntry::Response),
            HandshakeClass::Connection => self.connections.pop_front().map(QueueEntry::Tunnel),
            HandshakeClass::Background => match self.reconnects.pop() {
                Some(peer_id) => Some(QueueEntry::Reconnect(peer_id)),
                None => self.upgrades.pop_front().map(QueueEntry::Tunnel),
            },
        }
    }

    /// Keeps an initiation until its key is known or it expires (R2). Returns whether that evicted
    /// an older one.
    pub fn hold_early(&mut self, answered: AnsweredInitiation, now: Instant) -> bool {
        self.early.push_back((now + EARLY_TIMEOUT, answered));
        let is_full = self.early.len() > MAX_EARLY_COUNT;
        if let Some((_, evicted)) = self.early.pop_front_if(|_| is_full) {
            self.initiations.forget_digest(evicted.received.digest, now);
        }
        is_full
    }

    /// Removes and returns the early initiations whose sender satisfies `is_known`.
    pub fn take_early(
        &mut self,
        is_known: impl Fn(WireguardKey) -> bool,
    ) -> Vec<AnsweredInitiation> {
        let (known, unknown): (VecDeque<_>, _) = std::mem::take(&mut self.early)
            .into_iter()
            .partition(|(_, answered)| is_known(answered.responder.remote_key));
        self.early = unknown;
        known.into_iter().map(|(_, answered)| answered).collect()
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.early.front().map(|&(deadline, _)| deadline)
    }

    /// Returns the number of early initiations that it removed.
    pub fn remove_expired(&mut self, now: Instant) -> usize {
        let length = self.early.len();
        while let Some((_, expired)) = self.early.pop_front_if(|(deadline, _)| *deadline <= now) {
            self.initiations.forget_digest(expired.received.digest, now);
        }
        length - self.early.len()
    }
}
