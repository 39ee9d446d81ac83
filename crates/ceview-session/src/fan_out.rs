//! Decides which connections send next: rule changes first, transitions last, and no faster than
//! the interface carries their packets (R31, R32).

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::Waker;
use std::time::{Duration, Instant};

use ceview_model::NodeId;
use ceview_rollout::Notice;
use foldhash::HashMap;

use crate::mailbox::Priority;
use crate::pacer::Pacer;
use crate::packet_count::PacketCounter;
use crate::{Mailbox, QueueTimer, Receipt, prefetch_shared, prefetch_waker};

/// The most packets that may be in the interface's queue, which commonly holds 1,000. The
/// remainder is for Raft, and for the TCP ACKs that the previous burst still causes.
const WINDOW: f64 = 600.0;
/// The part of the window that a transition may fill, which is what a rule change waits behind.
const TRANSITION_WINDOW: f64 = 450.0;

/// How many mailboxes of a proxy are loaded ahead of the one that is being released.
const PREFETCH_COUNT: usize = 16;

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
    /// The entries that have left `order`.
    taken_count: u64,
    timer: QueueTimer,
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

    /// Passes the mailboxes of the first entry to `release`, until that returns false. Returns whether
    /// there was an entry.
    fn release_entry(&mut self, mut release: impl FnMut(&Mailbox) -> bool) -> bool {
        let proxy_id = match self.order.pop_front() {
            None => return false,
            Some(Entry::Direct(mailbox)) => {
                release(&mailbox);
                self.taken_count += 1;
                return true;
            }
            Some(Entry::Proxy(proxy_id)) => proxy_id,
        };
        let mut group = self.proxied.remove(&proxy_id).expect("a queued proxy has a group");
        let prefetch_mailbox = |mailbox| prefetch_shared(Arc::as_ptr(mailbox));
        group.iter().take(PREFETCH_COUNT).for_each(prefetch_mailbox);
        while group.pop_front().is_some_and(|mailbox| release(&mailbox)) {
            group.get(PREFETCH_COUNT - 1).inspect(|next| prefetch_shared(Arc::as_ptr(next)));
        }
        self.taken_count += u64::from(group.is_empty());
        if !group.is_empty() {
            self.proxied.insert(proxy_id, group);
            self.order.push_front(Entry::Proxy(proxy_id));
        }
        true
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

    /// Returns a time for which a mailbox has waited. Call it at intervals.
    pub fn measure_delay(&mut self, now: Instant) -> Duration {
        let measure = |it: &mut Queue| it.timer.measure_delay(it.taken_count, it.order.len(), now);
        self.queues.iter_mut().map(measure).max().unwrap_or_default()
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
        let (mut counter, mut wakers) = (PacketCounter::default(), Vec::new());
        for (queue, window) in self.queues.iter_mut().zip(windows) {
            while queue_length < window
                && queue.release_entry(|mailbox| {
                    let waker =
                        mailbox.release(self.paces_loopback, &mut counter, |packet_count| {
                            queue_length += packet_count;
                            self.pacer.record_sent(packet_count, now)
                        });
                    wakers.extend(waker.inspect(prefetch_waker));
                    queue_length < window
                })
            {
                // The task of a proxy then finds all its sessions ready, and seals one frame.
                wakers.drain(..).for_each(Waker::wake);
            }
        }
    }
}

#[cfg(test)]
mod tests;
