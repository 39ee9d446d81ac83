//! A dedicated relay's copy of the nodes' public keys, endpoints and peerings.
//!
//! The copy follows a controller with a delay of about a second. A frame that it would reject waits
//! for a lookup of its two nodes, so a new key or peering works after one round trip.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ceview_model::{Endpoints, Keys, NodeId};
use ceview_tunnel::relay::RelayDirectory;
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, broadcast};

use crate::HostDirectory;
use crate::uplink::{DirectoryEdit, HEARTBEAT_INTERVAL, MAX_NODE_COUNT};

const PAGE_LENGTH: usize = 256;
/// A frame waits no longer for a lookup. A node whose NAT has rebound needs its refusal.
const LOOKUP_TIMEOUT: Duration = Duration::from_millis(250);
/// An answer holds for this long, in which the frames that waited for it are handled.
const ANSWER_LIFETIME: Duration = Duration::from_millis(20);
/// A controller that reports no progress for this long may lack a peering that a majority has.
const PROGRESS_TIMEOUT: Duration = HEARTBEAT_INTERVAL.saturating_mul(2);
/// Bounds the lookups that forged frames cause.
const MAX_LOOKUP_COUNT: usize = 8 * MAX_NODE_COUNT;

#[derive(Clone, Default, Serialize, Deserialize)]
struct Entry {
    /// `None` for a node that does not exist or is revoked.
    keys: Option<Keys>,
    endpoints: Option<Arc<Endpoints>>,
    lower_peers: Arc<[NodeId]>,
    #[serde(skip)]
    is_live: bool,
}

/// Indexed by node ID. Clones share the pages that neither has written to.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct NodeTable {
    pages: Vec<Arc<Vec<Entry>>>,
    /// Counts the edits that are worth storing.
    #[serde(skip)]
    pub revision: u64,
}

impl NodeTable {
    fn get_entry(&self, node_id: NodeId) -> Option<&Entry> {
        let index = node_id.0 as usize;
        let entry = self.pages.get(index / PAGE_LENGTH)?.get(index % PAGE_LENGTH);
        entry.filter(|entry| entry.keys.is_some())
    }

    pub fn get_endpoints(&self, node_id: NodeId) -> Option<Arc<Endpoints>> {
        self.get_entry(node_id)?.endpoints.clone()
    }

    pub fn apply_edit(&mut self, node_id: NodeId, edit: DirectoryEdit) {
        let index = node_id.0 as usize;
        if edit == DirectoryEdit::Remove && self.get_entry(node_id).is_none() {
            return;
        }
        let page_count = self.pages.len().max(index / PAGE_LENGTH + 1);
        self.pages.resize_with(page_count, || vec![Entry::default(); PAGE_LENGTH].into());
        let entry = &mut Arc::make_mut(&mut self.pages[index / PAGE_LENGTH])[index % PAGE_LENGTH];
        self.revision += u64::from(!matches!(edit, DirectoryEdit::Live(_)));
        match edit {
            DirectoryEdit::Remove => *entry = Entry::default(),
            DirectoryEdit::Keys(keys) => entry.keys = Some(keys),
            DirectoryEdit::Endpoints(endpoints) => entry.endpoints = Some(endpoints),
            DirectoryEdit::LowerPeers(peers) => entry.lower_peers = peers,
            DirectoryEdit::Live(is_live) => entry.is_live = is_live,
        }
    }

    /// Removes the nodes that a restore of the controllers has lost.
    pub fn remove_from(&mut self, id_limit: u32) {
        for id in id_limit..(self.pages.len() * PAGE_LENGTH) as u32 {
            self.apply_edit(NodeId(id), DirectoryEdit::Remove);
        }
    }
}

#[derive(Clone, Copy)]
enum Lookup {
    Pending { since: Instant },
    Answered { at: Instant },
}

#[derive(Default)]
pub(crate) struct Lookups {
    /// A controller sends the directory.
    is_subscribed: bool,
    /// When that controller last sent `UplinkMessage::Progress`.
    progress_at: Option<Instant>,
    by_node: HashMap<NodeId, Lookup>,
    unsent: Vec<NodeId>,
    has_new_answer: bool,
}

impl Lookups {
    pub fn set_subscribed(&mut self, is_subscribed: bool) {
        *self = Self { is_subscribed, has_new_answer: true, ..Self::default() };
    }

    pub fn record_progress(&mut self, now: Instant) {
        self.progress_at = Some(now);
    }

    /// Returns whether a controller that follows a majority sends the directory.
    pub fn is_current(&self, now: Instant) -> bool {
        self.progress_at.is_some_and(|at| now < at + PROGRESS_TIMEOUT)
    }

    pub fn take_unsent(&mut self) -> Vec<NodeId> {
        std::mem::take(&mut self.unsent)
    }

    pub fn record_answers(&mut self, node_ids: &[NodeId], now: Instant) {
        self.has_new_answer |= !node_ids.is_empty();
        self.by_node.extend(node_ids.iter().map(|&id| (id, Lookup::Answered { at: now })));
    }

    /// Returns whether to wait for an answer about `node_id`.
    fn request_lookup(&mut self, node_id: NodeId, now: Instant) -> bool {
        match self.by_node.get(&node_id) {
            Some(&Lookup::Pending { since }) => return now < since + LOOKUP_TIMEOUT,
            Some(&Lookup::Answered { at }) if now < at + ANSWER_LIFETIME => return false,
            None if self.by_node.len() >= MAX_LOOKUP_COUNT => return false,
            Some(Lookup::Answered { .. }) | None => {}
        }
        self.by_node.insert(node_id, Lookup::Pending { since: now });
        self.unsent.push(node_id);
        true
    }

    fn remove_old_answers(&mut self, now: Instant) {
        self.by_node
            .retain(|_, it| !matches!(*it, Lookup::Answered { at } if now >= at + ANSWER_LIFETIME));
    }
}

/// What the uplinks and the relay's task share.
pub(crate) struct SharedDirectory {
    pub nodes: RwLock<NodeTable>,
    pub lookups: Mutex<Lookups>,
    pub has_unsent_lookups: Notify,
    /// Every uplink passes these on.
    pub keepalive_requests: broadcast::Sender<NodeId>,
}

impl SharedDirectory {
    pub fn new(nodes: NodeTable) -> Self {
        Self {
            nodes: nodes.into(),
            lookups: Mutex::default(),
            has_unsent_lookups: Notify::new(),
            keepalive_requests: broadcast::Sender::new(4 * MAX_NODE_COUNT),
        }
    }
}

pub(crate) struct DirectoryReader {
    shared: Arc<SharedDirectory>,
    refreshed_at: Instant,
}

impl DirectoryReader {
    pub fn new(shared: Arc<SharedDirectory>) -> Self {
        Self { shared, refreshed_at: Instant::now() }
    }
}

impl RelayDirectory for DirectoryReader {
    fn get_keys(&mut self, node_id: NodeId) -> Option<Keys> {
        self.shared.nodes.read().get_entry(node_id)?.keys
    }

    fn are_peered(&mut self, first: NodeId, second: NodeId) -> bool {
        let (nodes, lower) = (self.shared.nodes.read(), first.min(second));
        let higher = nodes.get_entry(lower).and(nodes.get_entry(first.max(second)));
        higher.is_some_and(|entry| entry.lower_peers.binary_search(&lower).is_ok())
    }

    fn get_endpoints(&mut self, node_id: NodeId) -> Option<Arc<Endpoints>> {
        self.shared.nodes.read().get_endpoints(node_id)
    }

    fn is_live(&mut self, node_id: NodeId) -> Option<bool> {
        let is_live = self.shared.nodes.read().get_entry(node_id)?.is_live;
        self.shared.lookups.lock().is_subscribed.then_some(is_live)
    }

    fn request_keepalive(&mut self, node_id: NodeId) {
        let _has_uplink = self.shared.keepalive_requests.send(node_id).is_ok();
    }

    fn is_stale(&self) -> bool {
        false
    }

    fn has_controller(&self) -> bool {
        self.shared.lookups.lock().is_current(Instant::now())
    }

    fn request_refresh(&mut self, source: NodeId, destination: NodeId) -> bool {
        let (mut lookups, now) = (self.shared.lookups.lock(), Instant::now());
        let is_pending = lookups.is_subscribed
            && (lookups.request_lookup(source, now) | lookups.request_lookup(destination, now));
        if !lookups.unsent.is_empty() {
            self.shared.has_unsent_lookups.notify_one();
        }
        is_pending
    }
}

impl HostDirectory for DirectoryReader {
    fn has_refreshed(&mut self) -> bool {
        let (mut lookups, now) = (self.shared.lookups.lock(), Instant::now());
        // Frames are also handled again when their lookups may have timed out.
        let has_refreshed = std::mem::take(&mut lookups.has_new_answer)
            || now >= self.refreshed_at + LOOKUP_TIMEOUT / 5;
        if has_refreshed {
            self.refreshed_at = now;
        }
        has_refreshed
    }

    fn remove_expired(&mut self) {
        self.shared.lookups.lock().remove_old_answers(Instant::now());
    }
}

#[cfg(test)]
mod tests {
    use ceview_model::WireguardKey;

    use super::*;

    fn create_reader() -> DirectoryReader {
        let mut nodes = NodeTable::default();
        for id in [0, 1, 300] {
            nodes.apply_edit(NodeId(id), DirectoryEdit::Keys(Keys::Single(WireguardKey([1; 32]))));
        }
        nodes.apply_edit(NodeId(300), DirectoryEdit::LowerPeers([NodeId(1)].into()));
        DirectoryReader::new(SharedDirectory::new(nodes).into())
    }

    #[test]
    fn a_peering_holds_in_both_directions_until_either_node_is_removed() {
        for removed_id in [1, 300] {
            let mut reader = create_reader();
            let mut list_verdicts = || {
                [(1, 300), (300, 1), (0, 300), (1, u32::MAX)]
                    .map(|(first, second)| reader.are_peered(NodeId(first), NodeId(second)))
            };
            assert_eq!(list_verdicts(), [true, true, false, false]);
            reader.shared.nodes.write().apply_edit(NodeId(removed_id), DirectoryEdit::Remove);
            assert!(!reader.are_peered(NodeId(1), NodeId(300)));
            assert_eq!(reader.get_keys(NodeId(removed_id)), None);
        }
    }

    #[test]
    fn nodes_beyond_the_limit_of_a_restored_cluster_are_removed() {
        let mut reader = create_reader();
        reader.shared.nodes.write().remove_from(1);
        assert_eq!(
            [0, 1, 300].map(|id| reader.get_keys(NodeId(id)).is_some()),
            [true, false, false]
        );
    }

    #[test]
    fn a_frame_waits_for_one_lookup_and_only_while_an_answer_can_come() {
        let mut reader = create_reader();
        assert!(!reader.request_refresh(NodeId(0), NodeId(1)), "no controller sends the directory");
        let (mut lookups, now, node_id) = (Lookups::default(), Instant::now(), NodeId(1));
        assert!(lookups.request_lookup(node_id, now) && lookups.request_lookup(node_id, now));
        assert!(!lookups.request_lookup(node_id, now + LOOKUP_TIMEOUT));
        assert_eq!(lookups.take_unsent(), [node_id]);
        lookups.record_answers(&[node_id], now);
        assert!(!lookups.request_lookup(node_id, now));
        assert!(lookups.request_lookup(node_id, now + ANSWER_LIFETIME));
    }

    #[test]
    fn a_subscription_counts_only_while_its_controller_reports_progress() {
        let (reader, now) = (create_reader(), Instant::now());
        reader.shared.lookups.lock().set_subscribed(true);
        assert!(!reader.has_controller(), "the controller has not shown a majority");
        let mut lookups = reader.shared.lookups.lock();
        lookups.record_progress(now);
        lookups.record_answers(&[NodeId(1)], now + PROGRESS_TIMEOUT);
        let times = [now + HEARTBEAT_INTERVAL, now + PROGRESS_TIMEOUT];
        assert_eq!(times.map(|time| lookups.is_current(time)), [true, false]);
        lookups.set_subscribed(false);
        assert!(!lookups.is_current(now));
    }

    #[test]
    fn forged_node_ids_cause_a_bounded_number_of_lookups() {
        let (mut lookups, now) = (Lookups::default(), Instant::now());
        let waiting_count =
            (0..100_000).filter(|&id| lookups.request_lookup(NodeId(id), now)).count();
        assert_eq!(waiting_count, MAX_LOOKUP_COUNT);
        assert_eq!(lookups.take_unsent().len(), MAX_LOOKUP_COUNT);
    }
}
