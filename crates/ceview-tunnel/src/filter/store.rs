//! Keeps a node's flows beyond the life of its process.
//!
//! The stored table is a header and a sequence of entries. It starts as a snapshot of all trackers.
//! Each change is appended, so that a crash loses only those that the driver has yet to write.

use std::time::{Duration, Instant};

use ceview_model::{NodeId, NodeView, TCP};
use serde::{Deserialize, Serialize};

use super::flow::FlowEnds;
use super::observed::{ObservedFlows, ObservedRecord};
use super::record::{EncodedFlow, FlowClock, FlowRecord};
use super::{ConnectionTracker, Direction, UntrackedConnections, previous_release};
use crate::HashMap;

const FORMAT_VERSION: u8 = 3;
/// A snapshot replaces the stored table once this many entries, and twice as many as the last snapshot
/// had, were appended. That bounds the file, and the buffer while a write hangs.
const MIN_APPEND_LIMIT: usize = 50_000;

/// What the last run has stored.
#[derive(Clone, Debug, Default)]
pub struct StoredFlows {
    /// The result of its [`FlowWrite`]s, or nothing.
    pub bytes: Vec<u8>,
    /// The wall clock at the last write and now. Only a table of release 0.4.0 needs them.
    pub modified_unix_time: Duration,
    pub unix_time: Duration,
}

/// A change of the stored table.
#[derive(Debug)]
pub enum FlowWrite {
    Replace(Vec<u8>),
    Append(Vec<u8>),
}

/// The scope in which the times and node IDs of a table have their meaning.
#[derive(PartialEq, Serialize, Deserialize)]
pub(crate) struct Header {
    pub format_version: u8,
    pub boot_id: [u8; 16],
    pub epoch: u64,
    pub node_id: NodeId,
}

impl Header {
    pub fn new(view: &NodeView, clock: FlowClock) -> Self {
        let (epoch, node_id) = (view.head.epoch, view.local.id);
        Self {
            format_version: FORMAT_VERSION,
            boot_id: clock.boot_id.to_le_bytes(),
            epoch,
            node_id,
        }
    }
}

#[derive(Serialize, Deserialize)]
enum Entry<Record> {
    /// A record that has expired removes its flow.
    Flow(NodeId, Record),
    Untracked(FlowEnds, Direction),
    /// Release 0.5.0 reads up to the first of these, so they are last in a snapshot.
    Observed(ObservedRecord),
}

fn append_entry(bytes: &mut Vec<u8>, entry: Entry<FlowRecord>, clock: FlowClock) {
    let entry = match entry {
        Entry::Flow(peer_id, record) => Entry::Flow(peer_id, record.encode(clock)),
        Entry::Untracked(ends, initiator) => Entry::Untracked(ends, initiator),
        Entry::Observed(record) => Entry::Observed(record),
    };
    postcard::to_extend(&entry, bytes).expect("a vector takes any write");
}

#[derive(Default)]
pub(crate) struct FlowStore {
    pub untracked: UntrackedConnections,
    /// `None` if the driver stores no flows.
    pub clock: Option<FlowClock>,
    /// The entries that the stored table lacks, or `None` if it has to be replaced.
    unsaved: Option<Vec<Entry<FlowRecord>>>,
    /// How many more entries can be appended to the stored table.
    remaining_append_count: usize,
    /// The observed flows of the last run, until the driver declares an interface of an old mesh.
    stored_observed: Option<Box<ObservedFlows>>,
}

impl FlowStore {
    /// Starts to keep the flows of an old mesh.
    pub fn enable_observation(&mut self) {
        let stored = self.stored_observed.take();
        self.untracked.observed.get_or_insert_with(|| stored.unwrap_or_default());
    }

    /// Returns the unexpired flows of `stored`, least recently used first. It reads up to a truncated
    /// entry, and ignores a table of another boot, epoch or node.
    pub fn read_flows(
        &mut self,
        stored: &StoredFlows,
        view: &NodeView,
        clock: FlowClock,
        now: Instant,
    ) -> Vec<(NodeId, FlowRecord)> {
        self.clock = Some(clock);
        if stored.bytes.first() == Some(&previous_release::FORMAT_VERSION) {
            return previous_release::read_flows(stored, view, &mut self.untracked, now);
        }
        let header = postcard::take_from_bytes::<Header>(&stored.bytes).ok();
        let Some((_, mut bytes)) = header.filter(|it| it.0 == Header::new(view, clock)) else {
            return Vec::new();
        };
        let mut records = HashMap::default();
        while let Ok((entry, remainder)) = postcard::take_from_bytes::<Entry<EncodedFlow>>(bytes) {
            bytes = remainder;
            match entry {
                Entry::Flow(peer_id, encoded) => {
                    let record = encoded.decode(clock, now);
                    records.insert((peer_id, record.get_key()), record);
                }
                Entry::Untracked(ends, initiator) => self.untracked.insert(ends, initiator),
                Entry::Observed(record) => {
                    let observed = self.untracked.observed.as_mut();
                    let observed =
                        observed.unwrap_or_else(|| self.stored_observed.get_or_insert_default());
                    observed.restore_record(record, clock, now);
                }
            }
        }
        let mut flows = Vec::new();
        for ((peer_id, _), record) in records {
            if record.flow.expires_at > now {
                flows.push((peer_id, record));
            } else if let Some((ends, initiator)) = record.to_connection() {
                self.untracked.insert(ends, initiator);
            }
        }
        flows.sort_by_key(|(_, record)| record.flow.used_at);
        flows
    }

    pub fn record_flow(&mut self, peer_id: NodeId, record: FlowRecord) {
        if record.ports.protocol == TCP {
            self.untracked.remove(record.ports.to_ends(record.flow.addresses.application));
        }
        self.queue_entry(Entry::Flow(peer_id, record));
    }

    pub fn record_untracked(&mut self, ends: FlowEnds, initiator: Direction) {
        self.untracked.insert(ends, initiator);
        self.queue_entry(Entry::Untracked(ends, initiator));
    }

    fn queue_entry(&mut self, entry: Entry<FlowRecord>) {
        match self.unsaved.as_mut().zip(self.remaining_append_count.checked_sub(1)) {
            Some((entries, remaining_count)) => {
                entries.push(entry);
                self.remaining_append_count = remaining_count;
            }
            None => self.request_snapshot(),
        }
    }

    fn take_observed_records(
        &mut self,
        is_snapshot: bool,
        clock: FlowClock,
        now: Instant,
    ) -> Vec<ObservedRecord> {
        let observed = self.untracked.observed.as_mut();
        observed.map(|it| it.take_records(is_snapshot, clock, now)).unwrap_or_default()
    }

    /// Makes the next write replace the stored table.
    pub fn request_snapshot(&mut self) {
        self.unsaved = None;
    }

    /// Returns what the driver has to store next. `trackers` has every flow of the node.
    pub fn take_write<'a>(
        &mut self,
        trackers: impl Iterator<Item = (NodeId, &'a ConnectionTracker)>,
        view: &NodeView,
        clock: FlowClock,
        now: Instant,
    ) -> Option<FlowWrite> {
        self.clock = Some(clock);
        for record in self.take_observed_records(false, clock, now) {
            self.queue_entry(Entry::Observed(record));
        }
        let mut bytes = Vec::new();
        if let Some(entries) = self.unsaved.replace(Vec::new()) {
            entries.into_iter().for_each(|entry| append_entry(&mut bytes, entry, clock));
            return (!bytes.is_empty()).then_some(FlowWrite::Append(bytes));
        }
        postcard::to_extend(&Header::new(view, clock), &mut bytes)
            .expect("a vector takes any write");
        let observed = self.take_observed_records(true, clock, now);
        let untracked = self.untracked.iter().map(|it| Entry::Untracked(it.0, it.1));
        let flows = trackers.flat_map(|(peer_id, tracker)| {
            tracker.iter_records(now).map(move |record| Entry::Flow(peer_id, record))
        });
        self.remaining_append_count = MIN_APPEND_LIMIT;
        for entry in untracked.chain(flows).chain(observed.into_iter().map(Entry::Observed)) {
            append_entry(&mut bytes, entry, clock);
            self.remaining_append_count += 2;
        }
        Some(FlowWrite::Replace(bytes))
    }
}
