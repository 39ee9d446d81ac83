//! Decides which connections send next: rule changes first, transitions last, and no faster than
//! the interface carries their packets (R31, R32).

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use ceview_model::NodeId;
use ceview_rollout::Notice;

use crate::mailbox::Priority;
use crate::pacer::Pacer;
use crate::packet_count::PacketCounter;
use crate::{Mailbox, Receipt};

/// The most packets that may be in the interface's queue, which commonly holds 1,000. The
/// remainder is for Raft, and for the TCP ACKs that the previous burst still causes.
const WINDOW: f64 = 600.0;
/// The part of the window that a transition may fill, which is what a rule change waits behind.
const TRANSITION_WINDOW: f64 = 450.0;

enum Entry {
    Direct(Arc<Mailbox>),
    /// Stands for the proxy's entry in [`Queue::proxied`].
    Proxy(NodeId),
}

/// First in, first out, except that the sessions of one proxy leave together, and so share packets.
#[derive(Default)]
struct Queue {
    order: VecDeque<Entry>,
    proxied: HashMap<NodeId, VecDeque<Arc<Mailbox>>>,
}

impl Queue {
    fn push_mailbox(&mut self, mailbox: Arc<Mailbox>) {
        let Some(proxy_id) = mailbox.get_proxy_id() else {
            return self.order.push_back(Entry::Direct(mailbox));
        };
        let group = self.proxied.entry(proxy_id).or_default();
        if group.is_empty() {
            self.order.push_back(Entry::Proxy(proxy_id));
        }
        group.push_back(mailbox);
    }

    fn pop_mailbox(&mut self) -> Option<Arc<Mailbox>> {
        let proxy_id = match self.order.pop_front()? {
            Entry::Direct(mailbox) => return Some(mailbox),
            Entry::Proxy(proxy_id) => proxy_id,
        };
        let group = self.proxied.get_mut(&proxy_id).expect("a queued proxy has a group");
        let mailbox = group.pop_front();
        if group.is_empty() {
            self.proxied.remove(&proxy_id);
        } else {
            self.order.push_front(Entry::Proxy(proxy_id));
        }
        mailbox
    }
}

/// The caller calls [`Self::release_mailboxes`] after each input, and every [`Self::INTERVAL`]
/// while [`Self::has_backlog`].
pub struct FanOut {
    pacer: Pacer,
    /// One for each [`Priority`].
    queues: [Queue; 3],
    has_report_backlog: bool,
    paces_loopback: bool,
}

impl FanOut {
    pub const INTERVAL: Duration = Duration::from_millis(1);

    pub fn new(now: Instant) -> Self {
        let (pacer, queues) = (Pacer::new(now), Default::default());
        Self { pacer, queues, has_report_backlog: false, paces_loopback: false }
    }

    pub fn has_backlog(&self) -> bool {
        self.queues.iter().any(|queue| !queue.order.is_empty())
    }

    /// Returns whether a mailbox with a rule change waits.
    pub fn has_rule_backlog(&self) -> bool {
        !self.queues[Priority::RuleChange as usize].order.is_empty()
    }

    /// Sets whether sessions from loopback addresses count against the window. By default they do not.
    pub fn set_paces_loopback(&mut self, paces_loopback: bool) {
        self.paces_loopback = paces_loopback;
    }

    /// Never waits for a node, so a stuck one delays no other.
    pub fn deliver_notice(&mut self, mailbox: &Arc<Mailbox>, notice: Notice) {
        let priority = Priority::from(&notice);
        if mailbox.push_notice(notice, priority) {
            self.queues[priority as usize].push_mailbox(mailbox.clone());
        }
    }

    /// Says whether more reports wait than the replica's next batch takes. Transitions then wait,
    /// because each step causes further ones.
    pub fn set_report_backlog(&mut self, has_backlog: bool) {
        self.has_report_backlog = has_backlog;
    }

    pub fn handle_receipt(&mut self, receipt: Receipt) {
        self.pacer.handle_receipt(receipt);
    }

    /// Wakes the connections that may send now.
    pub fn release_mailboxes(&mut self, now: Instant) {
        let windows =
            [WINDOW, WINDOW, if self.has_report_backlog { 0.0 } else { TRANSITION_WINDOW }];
        let mut queue_length = self.pacer.estimate_queue_length(now);
        let mut counter = PacketCounter::default();
        for (queue, window) in self.queues.iter_mut().zip(windows) {
            while queue_length < window
                && let Some(mailbox) = queue.pop_mailbox()
            {
                mailbox.release(self.paces_loopback, &mut counter, |packet_count| {
                    queue_length += packet_count;
                    self.pacer.record_sent(packet_count, now)
                });
            }
        }
    }
}

#[cfg(test)]
mod tests;
