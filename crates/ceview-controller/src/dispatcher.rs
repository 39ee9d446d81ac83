//! Turns what `apply` publishes into the notices of this replica's sessions, on a thread of its own.
//!
//! `apply` only queues events, so its time does not depend on the number of sessions. One queue orders
//! admissions among the entries: a session gets every later notice, and no earlier one.

use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::sync::{Arc, Weak};
use std::time::Instant;

use ceview_model::{Delta, Head, NodeId};
use ceview_rollout::{Notice, Observer, Publication};
use ceview_session::{Mailbox, MailboxClosed, prefetch_shared};
use foldhash::HashMap;
use parking_lot::{Mutex, RwLock};
use roaring::RoaringBitmap;

use crate::fan_out::SharedFanOut;
use crate::performance::PerformanceRecorder;

/// A full queue makes `apply` wait, which bounds the memory if this thread falls behind.
const QUEUE_CAPACITY: usize = 1024;
/// The allocations of dropped mailboxes are freed no more often than once in this many admissions.
const MIN_PRUNE_INTERVAL: usize = 1024;

/// The first sessions of a generation send while the notices of the others are built. A chunk ends with
/// the first proxy that brings it to this size, so its mailboxes stay in the cache.
const MIN_CHUNK_SIZE: usize = 512;

enum Event {
    Notices(Vec<(NodeId, Notice)>),
    /// A node gets its part of the broadcasts first, and in the same write.
    Publication(Publication, Vec<Broadcast>),
    Broadcasts(Vec<Broadcast>),
    EntryEnd(Head),
    Admission(NodeId, Registration),
    Replacement(Head),
}

/// One notice for each of many nodes.
type Broadcast = (RoaringBitmap, Notice);

struct Registration {
    mailbox: Weak<Mailbox>,
    /// That of the mailbox, whose memory is cold.
    proxy_id: Option<NodeId>,
}

impl From<&Arc<Mailbox>> for Registration {
    fn from(mailbox: &Arc<Mailbox>) -> Self {
        Self { mailbox: Arc::downgrade(mailbox), proxy_id: mailbox.get_proxy_id() }
    }
}

/// A session that a generation affects.
struct Recipient<'a> {
    /// The position of the first recipient with the same proxy.
    group: u32,
    node_id: NodeId,
    mailbox: &'a Weak<Mailbox>,
    shared_delta: Option<&'a Delta>,
}

/// The mailbox of the newest connection of each node. The connection's task owns it.
#[derive(Default)]
pub(crate) struct Mailboxes {
    by_node: HashMap<NodeId, Registration>,
    /// The keys of `by_node`.
    nodes: RoaringBitmap,
    admission_count: usize,
}

impl Mailboxes {
    /// Forgets a node whose connection has ended, so that no further delta is built for it.
    pub fn get_mailbox(&mut self, node_id: NodeId) -> Option<Arc<Mailbox>> {
        let mailbox = self.by_node.get(&node_id)?.mailbox.upgrade();
        if mailbox.is_none() {
            self.by_node.remove(&node_id);
            self.nodes.remove(node_id.0);
        }
        mailbox
    }

    /// Returns the node's previous mailbox.
    fn insert_mailbox(&mut self, node_id: NodeId, entry: Registration) -> Option<Arc<Mailbox>> {
        self.admission_count += 1;
        if self.admission_count > MIN_PRUNE_INTERVAL.max(self.by_node.len() / 4) {
            self.admission_count = 0;
            for (node_id, _) in self.by_node.extract_if(|_, it| it.mailbox.strong_count() == 0) {
                self.nodes.remove(node_id.0);
            }
        }
        self.nodes.insert(node_id.0);
        self.by_node.insert(node_id, entry)?.mailbox.upgrade()
    }

    /// Lists the recipients in the order of `publication`, except that those of a proxy are together.
    fn list_recipients<'a>(&'a self, publication: &'a Publication) -> Vec<Recipient<'a>> {
        let mut groups = HashMap::default();
        let nodes = publication.iter_recipients(|nodes| nodes & &self.nodes).zip(0..);
        let mut recipients = Vec::from_iter(nodes.map(|((node_id, shared_delta), position)| {
            let Registration { mailbox, proxy_id } = &self.by_node[&node_id];
            let group = proxy_id.map_or(position, |id| *groups.entry(id).or_insert(position));
            Recipient { group, node_id, mailbox, shared_delta }
        }));
        recipients.sort_unstable_by_key(|recipient| recipient.group);
        recipients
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
                Event::Publication(publication, mut broadcasts) => {
                    self.deliver_publication(&publication, &mut broadcasts);
                    self.fan_out.finish_publication();
                    self.deliver_broadcasts(broadcasts);
                }
                Event::Broadcasts(broadcasts) => self.deliver_broadcasts(broadcasts),
                Event::EntryEnd(head) => {
                    self.fan_out.record_release(&self.performance);
                    *self.head.write() = head;
                }
                Event::Admission(node_id, entry) => {
                    let previous = self.mailboxes.lock().insert_mailbox(node_id, entry);
                    previous.inspect(|it| it.close(MailboxClosed::Superseded));
                }
                Event::Replacement(head) => {
                    let mailboxes = std::mem::take(&mut *self.mailboxes.lock()).by_node;
                    for mailbox in mailboxes.values().filter_map(|it| it.mailbox.upgrade()) {
                        mailbox.close(MailboxClosed::StateReplaced);
                    }
                    *self.head.write() = head;
                }
            }
        }
    }

    /// Also delivers `broadcasts` to the recipients, and takes those out of their sets.
    fn deliver_publication(&self, publication: &Publication, broadcasts: &mut [Broadcast]) {
        let mut mailboxes = self.mailboxes.lock();
        let (recipients, mut closed_ids) = (mailboxes.list_recipients(publication), Vec::new());
        let mut remainder = &recipients[..];
        while let Some(last) = remainder.get(MIN_CHUNK_SIZE - 1).or(remainder.last()) {
            let chunk;
            (chunk, remainder) =
                remainder.split_at(remainder.partition_point(|it| it.group <= last.group));
            chunk.iter().for_each(|recipient| prefetch_shared(recipient.mailbox.as_ptr()));
            // Every thread would otherwise write to the reference count of one delta.
            let mut copies = HashMap::<_, Delta>::default();
            let mut copy_delta = |delta: &Delta| {
                copies.entry(delta.as_ptr()).or_insert_with(|| delta[..].into()).clone()
            };
            let deliveries = Vec::from_iter(chunk.iter().filter_map(|recipient| {
                let mailbox = recipient.mailbox.upgrade();
                closed_ids.extend(mailbox.is_none().then_some(recipient.node_id));
                let shared_delta = recipient.shared_delta.map(&mut copy_delta);
                let node_id = recipient.node_id;
                Some((node_id, mailbox?, publication.build_notice(node_id, shared_delta)?))
            }));
            self.fan_out.edit(|fan_out| {
                for (node_id, mailbox, notice) in deliveries {
                    for (nodes, earlier) in &mut *broadcasts {
                        if nodes.remove(node_id.0) {
                            fan_out.deliver_notice(&mailbox, earlier.clone());
                        }
                    }
                    fan_out.deliver_notice(&mailbox, notice);
                }
                // The timer releases the last chunk, by when the entry may have added further notices.
                if !remainder.is_empty() {
                    fan_out.release_mailboxes(Instant::now());
                }
            });
        }
        closed_ids.into_iter().for_each(|node_id| drop(mailboxes.get_mailbox(node_id)));
    }

    fn deliver_broadcasts(&self, broadcasts: Vec<Broadcast>) {
        let mut notices = Vec::new();
        for (nodes, notice) in broadcasts {
            let served = nodes & &self.mailboxes.lock().nodes;
            notices.extend(served.iter().map(|index| (NodeId(index), notice.clone())));
        }
        if !notices.is_empty() {
            self.deliver_notices(notices);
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
        EntryObserver { dispatcher: self, notices: Vec::new(), broadcasts: Vec::new() }
    }

    /// Gives `mailbox` the notices of all later entries, and closes the node's previous one.
    pub fn register_mailbox(&self, node_id: NodeId, mailbox: &Arc<Mailbox>) {
        self.queue_event(Event::Admission(node_id, mailbox.into()));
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
    /// These follow `notices`, and wait for a generation with which they can share packets.
    broadcasts: Vec<Broadcast>,
}

impl EntryObserver<'_> {
    fn queue_broadcasts(&mut self) {
        if !self.broadcasts.is_empty() {
            self.queue_notices();
            self.dispatcher.queue_event(Event::Broadcasts(std::mem::take(&mut self.broadcasts)));
        }
    }

    fn queue_notices(&mut self) {
        if !self.notices.is_empty() {
            self.dispatcher.queue_event(Event::Notices(std::mem::take(&mut self.notices)));
        }
    }

    pub fn finish_entry(mut self, head: Head) {
        self.queue_notices();
        self.queue_broadcasts();
        self.dispatcher.queue_event(Event::EntryEnd(head));
    }
}

impl Observer for EntryObserver<'_> {
    fn notify(&mut self, node_id: NodeId, notice: Notice) {
        self.queue_broadcasts();
        self.notices.push((node_id, notice));
    }

    fn notify_all(&mut self, nodes: &RoaringBitmap, notice: Notice) {
        self.broadcasts.push((nodes.clone(), notice));
    }

    fn publish(&mut self, publication: &Publication) {
        self.queue_notices();
        self.dispatcher.shared.fan_out.start_publication();
        let broadcasts = std::mem::take(&mut self.broadcasts);
        self.dispatcher.queue_event(Event::Publication(publication.clone(), broadcasts));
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
        assert!(mailboxes.insert_mailbox(NodeId(3), (&first).into()).is_none());
        let previous = mailboxes.insert_mailbox(NodeId(3), (&second).into());
        assert!(Arc::ptr_eq(&previous.unwrap(), &first));
        let are_watched = [2, 3, 4].map(|id| mailboxes.get_mailbox(NodeId(id)).is_some());
        assert_eq!(are_watched, [false, true, false]);
        drop(second);
        assert!(mailboxes.get_mailbox(NodeId(3)).is_none() && mailboxes.nodes.is_empty());
    }

    #[test]
    fn a_broadcast_reaches_each_of_its_nodes_once_and_in_order() {
        let dispatcher = Dispatcher::new(Arc::default(), Arc::default());
        let mailboxes = [create_mailbox(), create_mailbox()];
        (0..).zip(&mailboxes).for_each(|(id, it)| dispatcher.register_mailbox(NodeId(id), it));
        let [first, last] =
            [0, 1].map(|count| Notice::Ranges(vec![Default::default(); count].into()));
        let mut observer = dispatcher.start_entry();
        observer.notify(NodeId(0), Notice::LeaseReleased);
        observer.notify_all(&RoaringBitmap::from([0, 1, 2]), first.clone());
        observer.notify(NodeId(0), Notice::Readmit);
        observer.notify_all(&RoaringBitmap::from([0]), last.clone());
        observer.finish_entry(Head { generation: Generation(1), ..Head::default() });
        while dispatcher.head().generation < Generation(1) {
            std::thread::yield_now();
        }
        let notices = mailboxes.map(|mailbox| {
            let mut notices = Vec::new();
            mailbox.take_notices(&mut notices).map(|_| notices).unwrap()
        });
        assert_eq!(notices[0], [Notice::LeaseReleased, first.clone(), Notice::Readmit, last]);
        assert_eq!(notices[1], [first]);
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
