//! Records which end opened each flow, beyond the life of its entry and of the process.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use ceview_model::{NodeId, TCP};
use foldhash::fast::FixedState;
use serde::{Deserialize, Serialize};

use super::{DATAGRAM_TIMEOUT, Direction, FlowPorts};
use crate::HashMap;

const FORMAT_VERSION: u8 = 2;
/// A generation takes this many records, besides twice the flows that were in use at its start.
const MIN_GENERATION_SIZE: usize = 50_000;
/// The stored log is replaced once its appended records exceed this many generations' sizes. A
/// datagram flow appends two.
const MAX_APPEND_FACTOR: usize = 3;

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

/// Whether a datagram flow still exists. The segments of a TCP connection show that themselves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum FlowState {
    Ended,
    Open,
    /// The flow was open at the end of an earlier run, and has had no packet since.
    Inherited {
        /// When that run ended, or 0 if that is unknown.
        stopped_unix_s: u32,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Record {
    origin: Direction,
    state: FlowState,
}

impl Record {
    fn is_inherited(self) -> bool {
        matches!(self.state, FlowState::Inherited { .. })
    }
}

/// The stored log is [`FORMAT_VERSION`], an optional [`OriginLog::state_timestamp`] that marks it as
/// complete and closed, and a sequence of these. A later one replaces an earlier one.
#[derive(Serialize, Deserialize)]
struct StoredRecord {
    key: FlowKey,
    is_inbound: bool,
    is_current: bool,
    state: FlowState,
}

fn append_record(bytes: &mut Vec<u8>, key: FlowKey, record: Record, is_current: bool) {
    let is_inbound = record.origin == Direction::Inbound;
    let record = StoredRecord { key, is_inbound, is_current, state: record.state };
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
    current: HashMap<FlowKey, Record>,
    previous: HashMap<FlowKey, Record>,
    /// Every open datagram flow has a record. That is not so after a start without a complete log,
    /// until the flows of the last run have expired.
    is_complete: bool,
    /// The run ends cleanly. A crash can lose the newest records.
    is_closed: bool,
    /// This run has recorded a datagram flow.
    pub has_datagram_flows: bool,
    /// A value in the node's stored state that every run changes. It shows whether another run, as of
    /// release 0.3.0, came after the one that closed the log.
    pub state_timestamp: u64,
    /// When the datagram flows of the last run expire, if that is still to come.
    inherited_expire_at: Option<Instant>,
    /// A moment, and its time since the Unix epoch.
    wall_clock: Option<(Instant, Duration)>,
    /// The peers with a recorded TCP connection, by local and remote port. It is built on its first
    /// use after a restart, and dropped at `inherited_expire_at`.
    peers_by_ports: Option<BTreeSet<(u16, u16, NodeId)>>,
    max_current_count: usize,
    /// When `current` exceeded `max_current_count`.
    rotation_at: Option<Instant>,
    /// The records that the stored log lacks, or `None` if it has to be replaced.
    unsaved: Option<Vec<u8>>,
    /// Counts from the last replacement of the stored log.
    appended_count: usize,
}

impl OriginLog {
    /// While [`Self::has_datagram_flows`], the driver renews the stored log's time this often. That
    /// time then also tells when a run crashed.
    pub const TOUCH_INTERVAL: Duration = Duration::from_secs(60);

    pub fn new(hasher: FixedState) -> Self {
        Self {
            current: HashMap::with_hasher(hasher.clone()),
            previous: HashMap::with_hasher(hasher),
            is_complete: true,
            is_closed: false,
            has_datagram_flows: false,
            state_timestamp: 0,
            inherited_expire_at: None,
            wall_clock: None,
            peers_by_ports: None,
            max_current_count: MIN_GENERATION_SIZE,
            rotation_at: None,
            unsaved: None,
            appended_count: 0,
        }
    }

    /// Adds the records of the last run's log `bytes`, up to a truncated one. `bytes` is empty if
    /// that run stored none.
    pub(super) fn load_records(&mut self, bytes: &[u8]) {
        self.is_complete = false;
        let header = postcard::take_from_bytes::<(u8, Option<u64>)>(bytes);
        let Ok(((FORMAT_VERSION, mark), mut bytes)) = header else { return };
        self.is_complete = mark == Some(self.state_timestamp);
        while let Ok((record, remainder)) = postcard::take_from_bytes::<StoredRecord>(bytes) {
            let records = if record.is_current { &mut self.current } else { &mut self.previous };
            let origin = if record.is_inbound { Direction::Inbound } else { Direction::Outbound };
            let state = match record.state {
                FlowState::Open => FlowState::Inherited { stopped_unix_s: 0 },
                state => state,
            };
            records.insert(record.key, Record { origin, state });
            bytes = remainder;
        }
    }

    /// States that the node forwards from `now` and has run before, so its applications can have
    /// datagram flows.
    pub(super) fn record_restart(&mut self, now: Instant) {
        self.inherited_expire_at = Some(now + DATAGRAM_TIMEOUT);
    }

    /// States that the last run wrote its log for the last time `age` before `now`, which is
    /// `unix_time`. The flows that it had only inherited keep their earlier time.
    pub fn set_stored_age(&mut self, age: Duration, now: Instant, unix_time: Duration) {
        self.wall_clock = Some((now, unix_time));
        let age = if self.is_complete { age } else { age.saturating_sub(Self::TOUCH_INTERVAL) };
        let stored_unix_s = unix_time.saturating_sub(age).as_secs() as u32;
        for record in self.current.values_mut().chain(self.previous.values_mut()) {
            // A later time means that the wall clock has stepped back.
            if let FlowState::Inherited { stopped_unix_s } = &mut record.state
                && !(1..stored_unix_s).contains(stopped_unix_s)
            {
                *stopped_unix_s = stored_unix_s;
            }
        }
    }

    /// Returns whether the inherited flow on `ports` is known to have paused for less than its timeout.
    pub(super) fn is_pause_short(&self, peer: NodeId, ports: FlowPorts, now: Instant) -> bool {
        let state = self.find_record(peer, ports).map(|record| record.state);
        let (Some(FlowState::Inherited { stopped_unix_s }), Some((instant, unix_time))) =
            (state, self.wall_clock)
        else {
            return false;
        };
        unix_time + (now - instant) < Duration::from_secs(stopped_unix_s.into()) + DATAGRAM_TIMEOUT
    }

    /// Returns what the driver has to store next.
    pub fn take_write(&mut self) -> Option<OriginWrite> {
        if let Some(bytes) = self.unsaved.replace(Vec::new()) {
            return (!bytes.is_empty()).then_some(OriginWrite::Append(bytes));
        }
        self.appended_count = 0;
        let mark = (self.is_complete && self.is_closed).then_some(self.state_timestamp);
        let mut bytes = Vec::new();
        postcard::to_extend(&(FORMAT_VERSION, mark), &mut bytes).expect("a vector takes any write");
        for (records, is_current) in [(&self.previous, false), (&self.current, true)] {
            for (&key, &record) in records {
                append_record(&mut bytes, key, record, is_current);
            }
        }
        Some(OriginWrite::Replace(bytes))
    }

    /// Marks the stored log as having every record. The driver has to finish its writes before it ends.
    pub fn close(&mut self) {
        (self.is_closed, self.unsaved) = (true, None);
    }

    /// Makes the next write replace the stored log.
    pub fn handle_write_failure(&mut self) {
        self.unsaved = None;
    }

    fn find_record(&self, peer: NodeId, ports: FlowPorts) -> Option<Record> {
        let key = FlowKey::new(peer, ports);
        self.current.get(&key).or_else(|| self.previous.get(&key)).copied()
    }

    /// Returns the origin of the last flow on `ports`, which can have ended long ago.
    pub(super) fn find_origin(&self, peer: NodeId, ports: FlowPorts) -> Option<Direction> {
        self.find_record(peer, ports).map(|record| record.origin)
    }

    /// Lists the peers with which the last run had a TCP connection on `ports`, each with its origin.
    pub(super) fn list_inherited_peers(&mut self, ports: FlowPorts) -> Vec<(NodeId, Direction)> {
        if self.inherited_expire_at.is_none() {
            return Vec::new();
        }
        self.peers_by_ports.get_or_insert_with(|| {
            let keys =
                self.current.keys().chain(self.previous.keys()).filter(|it| it.protocol == TCP);
            keys.map(|key| (key.local_port, key.remote_port, key.peer)).collect()
        });
        let to_key = |id| (ports.local_port as u16, ports.remote_port as u16, NodeId(id));
        let keys = self.peers_by_ports.iter().flat_map(|it| it.range(to_key(0)..=to_key(u32::MAX)));
        keys.filter_map(|&(.., peer)| Some((peer, self.find_origin(peer, ports)?))).collect()
    }

    /// Returns whether the datagram flow on `ports` is open since the last run, without an entry.
    pub(super) fn is_inherited(&self, peer: NodeId, ports: FlowPorts) -> bool {
        self.inherited_expire_at.is_some()
            && self.find_record(peer, ports).is_some_and(Record::is_inherited)
    }

    /// Returns whether a datagram flow of the last run can be open without a record.
    pub(super) fn lacks_inherited_flows(&self) -> bool {
        self.inherited_expire_at.is_some() && !self.is_complete
    }

    pub(super) fn record_origin(
        &mut self,
        peer: NodeId,
        ports: FlowPorts,
        origin: Direction,
        now: Instant,
    ) {
        let state = if ports.protocol == TCP { FlowState::Ended } else { FlowState::Open };
        self.has_datagram_flows |= state == FlowState::Open;
        self.insert_record(FlowKey::new(peer, ports), Record { origin, state });
        if self.current.len() > self.max_current_count {
            self.rotation_at.get_or_insert(now);
        }
    }

    pub(super) fn record_end(&mut self, peer: NodeId, ports: FlowPorts) {
        let key = FlowKey::new(peer, ports);
        if let Some(&record) = self.current.get(&key) {
            self.insert_record(key, Record { state: FlowState::Ended, ..record });
        }
    }

    fn insert_record(&mut self, key: FlowKey, record: Record) {
        if self.current.insert(key, record) != Some(record)
            && let Some(bytes) = &mut self.unsaved
        {
            append_record(bytes, key, record, true);
            self.appended_count += 1;
            // Bounds the file, and the buffer while a write hangs.
            if self.appended_count > MAX_APPEND_FACTOR * self.max_current_count {
                self.unsaved = None;
            }
        }
    }

    /// Returns when to call [`Self::expire_inherited_flows`] and [`Self::needs_rotation`].
    pub(crate) fn poll_timeout(&self) -> Option<Instant> {
        self.rotation_at.into_iter().chain(self.inherited_expire_at).min()
    }

    pub(crate) fn expire_inherited_flows(&mut self, now: Instant) {
        if self.inherited_expire_at.take_if(|expire_at| *expire_at <= now).is_some() {
            let records = self.current.values_mut().chain(self.previous.values_mut());
            for record in records.filter(|record| record.is_inherited()) {
                record.state = FlowState::Ended;
            }
            (self.is_complete, self.unsaved, self.peers_by_ports) = (true, None, None);
        }
    }

    /// Returns whether to call [`Self::start_generation`].
    pub(crate) fn needs_rotation(&self) -> bool {
        self.rotation_at.is_some()
    }

    /// Evicts the older generation. The caller then records its `flow_count` flows again.
    pub(crate) fn start_generation(&mut self, flow_count: usize) {
        let empty = HashMap::with_hasher(self.current.hasher().clone());
        self.previous = std::mem::replace(&mut self.current, empty);
        self.max_current_count = MIN_GENERATION_SIZE + 2 * flow_count;
        (self.rotation_at, self.unsaved) = (None, None);
    }
}
