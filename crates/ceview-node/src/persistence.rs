//! What a node stores, and which part of it is already on disk.
//!
//! The view is stored as a checkpoint and a log, so that a write is as large as the update and not
//! as large as the view.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::sync::Arc;

use ceview_model::control::{ClusterInfo, OldAddressUse};
use ceview_model::{
    Endpoints, Exclusions, Head, NodeId, NodeView, Operation, Update, UpdateError, WireguardKey,
};
use ipnet::Ipv4Net;
use serde::{Deserialize, Serialize};
use smol_str::{SmolStr, format_smolstr};

use crate::{KeyPair, Millis, StoredLease};

const RETRY_INTERVAL_MS: u64 = 500;
/// A write that takes longer is reported as an error. A change then waits no longer for a node with a hung disk
/// than for one that has gone silent.
const WRITE_TIMEOUT_MS: u64 = 10_000;

/// The log weight at which even the smallest view is checkpointed.
const MIN_LOG_WEIGHT: usize = 128;

/// The small, rarely changing part of a node's state, which is rewritten as a whole.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Header {
    pub keys: Vec<KeyPair>,
    pub cluster: Arc<ClusterInfo>,
    pub lease: Option<StoredLease>,
    /// The UDP port of the last run, or 0.
    pub listen_port: u16,
    #[serde(with = "ceview_model::encoding::added")]
    pub ranges: Arc<[Ipv4Net]>,
    /// The node has reached a restored cluster, and refuses the epochs before this one (R21).
    #[serde(with = "ceview_model::encoding::added")]
    pub min_epoch: u64,
    /// Those of `ranges` that no controller of the current recovery epoch has named.
    #[serde(with = "ceview_model::encoding::added")]
    pub lost_ranges: BTreeSet<Ipv4Net>,
    /// The machine's resolvers that are or were nodes. Empty once the node has `exclusions`.
    #[serde(with = "ceview_model::encoding::added")]
    pub node_resolvers: BTreeSet<Ipv4Addr>,
    /// `cluster` also has the trust anchors of a token that may belong to another mesh.
    #[serde(with = "ceview_model::encoding::added")]
    pub has_unconfirmed_anchors: bool,
    /// The node's last public keys that rotations of its recovery epoch retired, newest first.
    #[serde(with = "ceview_model::encoding::added")]
    pub retired_keys: Vec<ceview_model::WireguardKey>,
    /// The uses of old addresses that no controller is known to have committed.
    #[serde(with = "ceview_model::encoding::added")]
    pub old_address_uses: Vec<OldAddressUse>,
    /// `None` until a controller with state version 6 has sent them.
    #[serde(with = "ceview_model::encoding::added")]
    pub exclusions: Option<Arc<Exclusions>>,
    /// The node has retired the old mesh in a history that a restore has lost (R35).
    #[serde(with = "ceview_model::encoding::added")]
    pub is_retirement_lost: bool,
    /// The node is ephemeral and not revoked, so an unknown key means that it was removed (R17).
    #[serde(with = "ceview_model::encoding::added")]
    pub is_ephemeral: bool,
    /// The signatures of `retired_keys`. A key that a release before 0.6.0 has erased has none.
    #[serde(with = "ceview_model::encoding::added")]
    pub signed_retirements: Vec<ceview_tunnel::SignedRetirement>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Checkpoint {
    pub view: NodeView,
    /// The version of the last `Endpoints` message that `view` includes.
    pub endpoints_version: u64,
    /// The timestamp of a recent handshake. Peers ignore a handshake that is older than one they
    /// have seen, so the next run starts from here if the wall clock went backwards.
    pub handshake_unix_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum LogRecord {
    Update(Update),
    Endpoints { version: u64, peers: Vec<(NodeId, Arc<Endpoints>)> },
    Handshake { unix_ms: u64 },
}

impl LogRecord {
    /// Returns the size in units of about one rule or peer.
    fn get_weight(&self) -> usize {
        let get_operation_weight = |operation: &Operation| match operation {
            Operation::EditRules(delta) => delta.added.len() + delta.removed.len(),
            // This forces a checkpoint, so that no log has an operation that an earlier release lacks.
            Operation::ReplaceRules(_) => usize::MAX / 4,
            _ => 1,
        };
        1 + match self {
            Self::Update(update) => {
                let operations = update.deltas.iter().flat_map(|(_, delta)| delta.iter());
                operations.map(get_operation_weight).sum()
            }
            Self::Endpoints { peers, .. } => peers.len(),
            Self::Handshake { .. } => 0,
        }
    }
}

/// One atomic, durable write.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Write {
    pub header: Option<Box<Header>>,
    /// Replaces the stored checkpoint and empties the stored log.
    pub checkpoint: Option<Box<Checkpoint>>,
    /// Appended to the stored log.
    pub log: Vec<LogRecord>,
}

/// The content of a node's disk. The default is an empty disk.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct StoredNode {
    pub header: Header,
    pub checkpoint: Option<Checkpoint>,
    pub log: Vec<LogRecord>,
}

impl StoredNode {
    /// Performs `write` on an in-memory disk.
    pub fn apply_write(&mut self, write: Write) {
        if let Some(header) = write.header {
            self.header = *header;
        }
        if let Some(checkpoint) = write.checkpoint {
            self.checkpoint = Some(*checkpoint);
            self.log.clear();
        }
        self.log.extend(write.log);
    }

    /// Folds the log into the checkpoint.
    pub fn replay_log(&mut self) -> Result<(), UpdateError> {
        let Some(checkpoint) = &mut self.checkpoint else { return Ok(()) };
        for record in std::mem::take(&mut self.log) {
            match record {
                LogRecord::Update(update) => drop(checkpoint.view.apply_update(&update)?),
                LogRecord::Handshake { unix_ms } => checkpoint.handshake_unix_ms = unix_ms,
                LogRecord::Endpoints { version, peers } => {
                    checkpoint.endpoints_version = version;
                    for (node_id, endpoints) in peers {
                        checkpoint.view.set_endpoints(node_id, endpoints);
                    }
                }
            }
        }
        Ok(())
    }
}

/// What becomes durable when the write in flight succeeds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct InFlight {
    head: Option<Head>,
    has_header: bool,
    has_lease: bool,
    pub newest_key: Option<WireguardKey>,
    overdue_at: Millis,
}

/// Tracks the difference between memory and disk, with at most one write in flight.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Persistence {
    pub persisted_head: Option<Head>,
    /// Why the last write failed, until one succeeds.
    pub error: Option<SmolStr>,
    /// Set while the write in flight is overdue. It can still succeed, so whatever needs it keeps waiting.
    pub stall_error: Option<SmolStr>,
    /// The disk may hold a lease, under which a restarted node would forward from the stored view.
    pub may_hold_lease: bool,
    pub stored_ranges: Arc<[Ipv4Net]>,
    pub stored_exclusions: Option<Arc<Exclusions>>,
    /// Those of the last header that a write has started with.
    written_ranges: Arc<[Ipv4Net]>,
    pub written_exclusions: Option<Arc<Exclusions>>,
    pub is_header_dirty: bool,
    /// The next write is a checkpoint, which makes `pending_log` unnecessary.
    needs_checkpoint: bool,
    pending_log: Vec<LogRecord>,
    /// The weight of the records since the last checkpoint.
    log_weight: usize,
    /// Differs between nodes, so that one rule change does not checkpoint all of them.
    checkpoint_jitter: u8,
    in_flight: Option<InFlight>,
    retries_at: Millis,
}

impl Persistence {
    pub fn new(stored: &StoredNode, seed: u64) -> Self {
        Self {
            persisted_head: None,
            error: None,
            stall_error: None,
            may_hold_lease: stored.header.lease.is_some(),
            stored_ranges: stored.header.ranges.clone(),
            written_ranges: stored.header.ranges.clone(),
            stored_exclusions: stored.header.exclusions.clone(),
            written_exclusions: stored.header.exclusions.clone(),
            is_header_dirty: false,
            needs_checkpoint: false,
            pending_log: Vec::new(),
            log_weight: stored.log.iter().map(LogRecord::get_weight).sum(),
            checkpoint_jitter: (seed >> 56) as u8,
            in_flight: None,
            retries_at: 0,
        }
    }

    pub fn mark_header_dirty(&mut self) {
        self.is_header_dirty = true;
    }

    /// Returns whether the header differs from the disk, and the last write did not fail.
    pub fn expects_header_write(&self) -> bool {
        self.error.is_none()
            && (self.is_header_dirty || self.in_flight.is_some_and(|write| write.has_header))
    }

    pub fn request_checkpoint(&mut self) {
        self.needs_checkpoint = true;
        self.pending_log = Vec::new();
        self.log_weight = 0;
    }

    /// Queues `record`, which `view` already includes. The queue is bounded by the size of `view`.
    pub fn append_record(&mut self, record: LogRecord, view: &NodeView) {
        if self.needs_checkpoint {
            return;
        }
        self.log_weight += record.get_weight();
        let base_weight = MIN_LOG_WEIGHT + view.peers.len() + view.rules.as_slice().len();
        if self.log_weight > base_weight + base_weight * usize::from(self.checkpoint_jitter) / 128 {
            self.request_checkpoint();
        } else {
            self.pending_log.push(record);
        }
    }

    pub fn is_write_due(&self, now: Millis) -> bool {
        (self.is_header_dirty || self.needs_checkpoint || !self.pending_log.is_empty())
            && self.in_flight.is_none()
            && now >= self.retries_at
    }

    /// `header` is present if `is_header_dirty`.
    pub fn start_write(
        &mut self,
        checkpoint: Option<&Checkpoint>,
        header: Option<Header>,
        now: Millis,
    ) -> Write {
        self.is_header_dirty = false;
        let header = header.map(Box::new);
        let newest_pair = header.as_ref().and_then(|header| header.keys.last());
        let has_lease = header.as_ref().is_some_and(|header| header.lease.is_some());
        self.may_hold_lease |= has_lease;
        if let Some(header) = &header {
            self.written_ranges = header.ranges.clone();
            self.written_exclusions = header.exclusions.clone();
        }
        self.in_flight = Some(InFlight {
            head: checkpoint.map(|checkpoint| checkpoint.view.head),
            has_header: header.is_some(),
            has_lease,
            newest_key: newest_pair.map(|pair| pair.wireguard_key),
            overdue_at: now + WRITE_TIMEOUT_MS,
        });
        let needs_checkpoint = std::mem::take(&mut self.needs_checkpoint);
        Write {
            header,
            checkpoint: checkpoint.filter(|_| needs_checkpoint).cloned().map(Box::new),
            log: std::mem::take(&mut self.pending_log),
        }
    }

    /// Returns the write if it succeeded. A failed write may or may not be on disk, so the retry
    /// rewrites everything.
    pub fn finish_write(&mut self, result: Result<(), SmolStr>, now: Millis) -> Option<InFlight> {
        let write = self.in_flight.take()?;
        (self.error, self.stall_error) = (result.err(), None);
        if self.error.is_some() {
            self.mark_header_dirty();
            self.request_checkpoint();
            self.retries_at = now + RETRY_INTERVAL_MS;
            return None;
        }
        self.retries_at = 0;
        self.persisted_head = write.head;
        if write.has_header {
            self.may_hold_lease = write.has_lease;
            self.stored_ranges = self.written_ranges.clone();
            self.stored_exclusions = self.written_exclusions.clone();
        }
        Some(write)
    }

    pub fn handle_timeout(&mut self, now: Millis) {
        if self.in_flight.is_some_and(|write| write.overdue_at <= now) {
            self.stall_error.get_or_insert_with(|| {
                let timeout_s = WRITE_TIMEOUT_MS / 1000;
                format_smolstr!("cannot write to disk: a write has not returned for {timeout_s} s")
            });
        }
    }

    pub fn poll_timeout(&self, now: Millis) -> Option<Millis> {
        match self.in_flight {
            Some(write) => self.stall_error.is_none().then_some(write.overdue_at.max(now)),
            None => (self.retries_at > now).then_some(self.retries_at),
        }
    }
}
