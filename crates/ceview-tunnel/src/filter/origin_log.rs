//! Records which end opened each flow, beyond the life of its entry and of the process.

use std::time::Instant;

use ceview_model::NodeId;
use foldhash::fast::FixedState;
use serde::{Deserialize, Serialize};

use super::{Direction, FlowPorts};
use crate::HashMap;

const FORMAT_VERSION: u8 = 1;
/// A generation takes this many records, besides twice the flows that were in use at its start.
const MIN_GENERATION_SIZE: usize = 50_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct FlowKey {
    peer: NodeId,
    protocol: u8,
    local_port: u16,
    remote_port: u16,
}

impl FlowKey {
    fn new(peer: NodeId, FlowPorts { protocol, local_port, remote_port }: FlowPorts) -> Self {
        Self { peer, protocol, local_port: local_port as u16, remote_port: remote_port as u16 }
    }
}

/// The stored log is [`FORMAT_VERSION`] and a sequence of these. A later one replaces an earlier one.
#[derive(Serialize, Deserialize)]
struct StoredRecord {
    key: FlowKey,
    is_inbound: bool,
    is_current: bool,
}

fn append_record(bytes: &mut Vec<u8>, key: FlowKey, origin: Direction, is_current: bool) {
    let record = StoredRecord { key, is_inbound: origin == Direction::Inbound, is_current };
    postcard::to_extend(&record, bytes).expect("a vector takes any write");
}

/// A change of the stored log.
#[derive(Debug)]
pub enum OriginWrite {
    Replace(Vec<u8>),
    Append(Vec<u8>),
}

/// Keeps two generations of records. Each starts with every flow that has an entry, so only the
/// records of forgotten flows are evicted.
#[derive(Debug)]
pub struct OriginLog {
    current: HashMap<FlowKey, Direction>,
    previous: HashMap<FlowKey, Direction>,
    max_current_count: usize,
    /// When `current` exceeded `max_current_count`.
    rotation_at: Option<Instant>,
    /// The records that the stored log lacks, or `None` if it has to be replaced.
    unsaved: Option<Vec<u8>>,
}

impl OriginLog {
    pub(super) fn new(hasher: FixedState) -> Self {
        Self {
            current: HashMap::with_hasher(hasher.clone()),
            previous: HashMap::with_hasher(hasher),
            max_current_count: MIN_GENERATION_SIZE,
            rotation_at: None,
            unsaved: None,
        }
    }

    /// Adds the records of `bytes`, up to a truncated one. Returns false if `bytes` is no stored log.
    pub(super) fn load_records(&mut self, bytes: &[u8]) -> bool {
        let Some(mut bytes) = bytes.strip_prefix(&[FORMAT_VERSION]) else { return false };
        while let Ok((record, remainder)) = postcard::take_from_bytes::<StoredRecord>(bytes) {
            let records = if record.is_current { &mut self.current } else { &mut self.previous };
            let origin = if record.is_inbound { Direction::Inbound } else { Direction::Outbound };
            records.insert(record.key, origin);
            bytes = remainder;
        }
        true
    }

    /// Returns what the driver has to store next.
    pub fn take_write(&mut self) -> Option<OriginWrite> {
        if let Some(bytes) = self.unsaved.replace(Vec::new()) {
            return (!bytes.is_empty()).then_some(OriginWrite::Append(bytes));
        }
        let mut bytes = vec![FORMAT_VERSION];
        for (records, is_current) in [(&self.previous, false), (&self.current, true)] {
            for (&key, &origin) in records {
                append_record(&mut bytes, key, origin, is_current);
            }
        }
        Some(OriginWrite::Replace(bytes))
    }

    /// Makes the next write replace the stored log.
    pub fn handle_write_failure(&mut self) {
        self.unsaved = None;
    }

    pub(super) fn find_origin(&self, peer: NodeId, ports: FlowPorts) -> Option<Direction> {
        let key = FlowKey::new(peer, ports);
        self.current.get(&key).or_else(|| self.previous.get(&key)).copied()
    }

    pub(super) fn has_rotated(&self) -> bool {
        !self.previous.is_empty()
    }

    pub(super) fn record_origin(
        &mut self,
        peer: NodeId,
        ports: FlowPorts,
        origin: Direction,
        now: Instant,
    ) {
        let key = FlowKey::new(peer, ports);
        if self.current.insert(key, origin) != Some(origin)
            && let Some(bytes) = &mut self.unsaved
        {
            append_record(bytes, key, origin, true);
            // Bounds the buffer while a write hangs.
            self.unsaved
                .take_if(|it| it.len() > self.max_current_count * size_of::<StoredRecord>());
        }
        if self.current.len() > self.max_current_count {
            self.rotation_at.get_or_insert(now);
        }
    }

    /// Returns when to call [`Self::start_generation`].
    pub(crate) fn poll_timeout(&self) -> Option<Instant> {
        self.rotation_at
    }

    /// Evicts the older generation. The caller then records its `flow_count` flows again.
    pub(crate) fn start_generation(&mut self, flow_count: usize) {
        let previous = std::mem::replace(self, Self::new(self.current.hasher().clone())).current;
        (self.previous, self.max_current_count) = (previous, MIN_GENERATION_SIZE + 2 * flow_count);
    }
}
