//! Turns what `apply` publishes into the notices of this replica's sessions, on a thread of its own.
//!
//! `apply` only queues events, so its time does not depend on the number of sessions. One queue orders
//! admissions among the entries: a session gets every later notice, and no earlier one.

use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::sync::{Arc, Weak};

use ceview_model::{Head, NodeId};
use ceview_rollout::{Notice, Observer, Publication};
use ceview_session::{Mailbox, MailboxClosed};
use foldhash::HashMap;
use parking_lot::{Mutex, RwLock};
use roaring::RoaringBitmap;

use crate::fan_out::SharedFanOut;
use crate::performance::PerformanceRecorder;

/// A full queue makes `apply` wait, which bounds the memory if this thread falls behind.
const QUEUE_CAPACITY: usize = 1024;
/// The allocations of dropped mailboxes are freed no more often than once in this many admissions.
const MIN_PRUNE_INTERVAL: usize = 1024;

enum Event {
    Notices(Vec<(NodeId, Notice)>),
    Publication(Publication),
    EntryEnd(Head),
    Admission(NodeId, Weak<Mailbox>),
    Replacement(Head),
}

/// The mailbox of the newest connection of each node. The connection's task owns it.
#[derive(Default)]
pub(crate) struct Mailboxes {
    by_node: HashMap<NodeId, Weak<Mailbox>>,
    /// The keys of `by_node`.
    nodes: RoaringBitmap,
    admission_count: usize,
}

impl Mailboxes {
    /// Forgets a node whose connection has ended, so that no further delta is built for it.
    pub fn get_mailbox(&mut self, node_id: NodeId) -> Option<Arc<Mailbox>> {
        let mailbox = self.by_node.get(&node_id)?.upgrade();
        if mailbox.is_none() {
            self.by_node.remove(&node_id);
            self.nodes.remove(node_id.0);
        }
        mailbox
    }

    /// Returns the node's previous mailbox.
    fn insert_mailbox(&mut self, node_id: NodeId, mailbox: Weak<Mailbox>) -> Option<Arc<Mailbox>> {
        self.admission_count += 1;
        if self.admission_count > MIN_PRUNE_INTERVAL.max(self.by_node.len() / 4) {
            self.admission_count = 0;
            for (node_id, _) in self.by_node.extract_if(|_, it| it.strong_count() == 0) {
                self.nodes.remove(node_id.0);
            }
        }
        self.nodes.insert(node_id.0);
        self.by_node.insert(node_id, mailbox)?.upgrade()
    }
}

/// What the thread shares with its users.
struct Shared {
    mailboxes: Mutex<Mailboxes>,
    head: RwLock<Head>,
    fan_out: Arc<SharedFanOut>,
    performance: Arc<PerformanceRecorder>,
}

impl Shared {
    fn handle_events(&self, events: Receiver<Event>) {
        for event in events {
            match event {
                Event::Notices(notices) => self.deliver_notices(notices),
                Event::Publication(publication) => {
                    let sessions = self.mailboxes.lock().nodes.clone();
                    let notices = publication.iter_notices(|nodes| nodes & &sessions);
                    self.deliver_notices(notices.collect());
                    self.fan_out.finish_publication();
                }
                Event::EntryEnd(head) => {
                    self.fan_out.record_release(&self.performance);
                    *self.head.write() = head;
                }
                Event::Admission(node_id, mailbox) => {
                    let previous = self.mailboxes.lock().insert_mailbox(node_id, mailbox);
                    previous.inspect(|it| it.close(MailboxClosed::Superseded));
                }
                Event::Replacement(head) => {
                    let mailboxes = std::mem::take(&mut *self.mailboxes.lock()).by_node;
                    for mailbox in mailboxes.values().filter_map(Weak::upgrade) {
                        mailbox.close(MailboxClosed::StateReplaced);
                    }
                    *self.head.write() = head;
                }
            }
        }
    }

    /// The fan-out releases none of `notices` before it has all, so a proxy's nodes leave together.
    fn deliver_notices(&self, notices: Vec<(NodeId, Notice)>) {
        let mut mailboxes = self.mailboxes.lock();
        let to_delivery = |(node_id, notice)| Some((mailboxes.get_mailbox(node_id)?, notice));
        let deliveries = Vec::from_iter(notices.into_iter().filter_map(to_delivery));
        drop(mailboxes);
        if !deliveries.is_empty() {
            self.fan_out.edit(|fan_out| {
                for (mailbox, notice) in deliveries {
                    fan_out.deliver_notice(&mailbox, notice);
                }
            });
        }
    }
}

/// The thread ends when this is dropped. Queue events only while the mesh is locked.
pub(crate) struct Dispatcher {
    queue: SyncSender<Event>,
    shared: Arc<Shared>,
}

impl Dispatcher {
    pub fn new(fan_out: Arc<SharedFanOut>, performance: Arc<PerformanceRecorder>) -> Self {
        let (queue, events) = sync_channel(QUEUE_CAPACITY);
        let (mailboxes, head) = Default::default();
        let shared = Arc::new(Shared { mailboxes, head, fan_out, performance });
        let thread_shared = shared.clone();
        std::thread::Builder::new()
            .name("dispatcher".into())
            .spawn(move || thread_shared.handle_events(events))
            .expect("the process can start a thread");
        Self { queue, shared }
    }

    fn queue_event(&self, event: Event) {
        self.queue.send(event).expect("the thread runs while the queue is open");
    }

    /// Returns the observer for the next entry.
    pub fn start_entry(&self) -> EntryObserver<'_> {
        EntryObserver { dispatcher: self, notices: Vec::new() }
    }

    /// Gives `mailbox` the notices of all later entries, and closes the node's previous one.
    pub fn register_mailbox(&self, node_id: NodeId, mailbox: &Arc<Mailbox>) {
        self.queue_event(Event::Admission(node_id, Arc::downgrade(mailbox)));
    }

    /// Closes every mailbox, because a snapshot at `head` has replaced the state.
    pub fn close_mailboxes(&self, head: Head) {
        self.queue_event(Event::Replacement(head));
    }

    pub fn mailboxes(&self) -> &Mutex<Mailboxes> {
        &self.shared.mailboxes
    }

    /// Returns a head for which every notice is already in the mailboxes.
    pub fn head(&self) -> Head {
        *self.shared.head.read()
    }
}

pub(crate) struct EntryObserver<'a> {
    dispatcher: &'a Dispatcher,
    notices: Vec<(NodeId, Notice)>,
}

impl EntryObserver<'_> {
    fn queue_notices(&mut self) {
        if !self.notices.is_empty() {
            self.dispatcher.queue_event(Event::Notices(std::mem::take(&mut self.notices)));
        }
    }

    pub fn finish_entry(mut self, head: Head) {
        self.queue_notices();
        self.dispatcher.queue_event(Event::EntryEnd(head));
    }
}

impl Observer for EntryObserver<'_> {
    fn notify(&mut self, node_id: NodeId, notice: Notice) {
        self.notices.push((node_id, notice));
    }

    fn publish(&mut self, publication: &Publication) {
        self.queue_notices();
        self.dispatcher.shared.fan_out.start_publication();
        self.dispatcher.queue_event(Event::Publication(publication.clone()));
    }
}

#[cfg(test)]
mod tests {
    use ceview_model::Generation;
    use ceview_session::Route;

    use super::*;

    fn create_mailbox() -> Arc<Mailbox> {
        Arc::new(Mailbox::new(Route { remote_address: [192, 0, 2, 1].into(), proxy: None }))
    }

    #[test]
    fn a_node_is_watched_only_while_its_newest_connection_holds_the_mailbox() {
        let mut mailboxes = Mailboxes::default();
        let [first, second] = [create_mailbox(), create_mailbox()];
        assert!(mailboxes.insert_mailbox(NodeId(3), Arc::downgrade(&first)).is_none());
        let previous = mailboxes.insert_mailbox(NodeId(3), Arc::downgrade(&second));
        assert!(Arc::ptr_eq(&previous.unwrap(), &first));
        let are_watched = [2, 3, 4].map(|id| mailboxes.get_mailbox(NodeId(id)).is_some());
        assert_eq!(are_watched, [false, true, false]);
        drop(second);
        assert!(mailboxes.get_mailbox(NodeId(3)).is_none() && mailboxes.nodes.is_empty());
    }

    /// The thread is blocked until both entries and the admission between them are queued.
    #[test]
    fn a_session_gets_only_the_notices_after_its_admission_and_before_their_head() {
        let (dispatcher, mailbox) =
            (Dispatcher::new(Arc::default(), Arc::default()), create_mailbox());
        let apply_entry = |generation, notice| {
            let mut observer = dispatcher.start_entry();
            observer.notify(NodeId(3), notice);
            observer.finish_entry(Head { generation, ..Head::default() });
        };
        let blocker = dispatcher.mailboxes().lock();
        apply_entry(Generation(1), Notice::Readmit);
        dispatcher.register_mailbox(NodeId(3), &mailbox);
        apply_entry(Generation(2), Notice::LeaseReleased);
        assert_eq!(dispatcher.head().generation, Generation(0));
        drop(blocker);
        while dispatcher.head().generation < Generation(2) {
            std::thread::yield_now();
        }
        let mut notices = Vec::new();
        mailbox.take_notices(&mut notices).unwrap();
        assert_eq!(notices, [Notice::LeaseReleased]);
    }
}
