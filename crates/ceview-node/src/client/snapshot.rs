//! Carries a running client to the node's next process (R40).
//!
//! That process keeps the view, the lease and the fencing token, so controllers and peers take it for
//! the same process on a new connection. It takes nothing from the disk, which can be behind the
//! acknowledged generation.

use std::sync::Arc;

use ceview_model::{Exclusions, FencingToken, Generation, Head, UpdateError};
use ipnet::Ipv4Net;
use serde::{Deserialize, Serialize};

use super::{ClientConfig, ControlClient};
use crate::lease::LeaseState;
use crate::{Checkpoint, ClockReading, Header, StoredNode};

/// It has private keys. Its encoding is a part of the agent's handover format.
#[derive(Clone, Serialize, Deserialize)]
pub struct ClientSnapshot {
    header: Header,
    checkpoint: Option<Checkpoint>,
    lease: LeaseState,
    fencing_token: Option<FencingToken>,
    /// Can be newer than those that `header` may store.
    exclusions: Option<Arc<Exclusions>>,
    released_at_enrollment: Option<Arc<[Ipv4Net]>>,
    last_edit: Generation,
    disk: DiskState,
}

/// What the disk has for certain. A write in flight may add to it.
#[derive(Clone, Serialize, Deserialize)]
struct DiskState {
    head: Option<Head>,
    key_count: usize,
    may_hold_lease: bool,
    ranges: Arc<[Ipv4Net]>,
    exclusions: Option<Arc<Exclusions>>,
}

impl ControlClient {
    /// If the result is ever imported, this client must have sent and written nothing after this call.
    pub fn export_snapshot(&self, now: ClockReading) -> ClientSnapshot {
        let (mut lease, persistence) = (self.lease.clone(), &self.persistence);
        lease.handle_disconnect();
        ClientSnapshot {
            header: self.build_header(now),
            checkpoint: self.state.clone(),
            lease,
            fencing_token: self.fencing_token,
            exclusions: self.exclusions.clone(),
            released_at_enrollment: self.released_at_enrollment.clone(),
            last_edit: self.last_edit,
            disk: DiskState {
                head: persistence.persisted_head,
                key_count: self.keys().len(),
                may_hold_lease: persistence.may_hold_lease,
                ranges: persistence.stored_ranges.clone(),
                exclusions: persistence.stored_exclusions.clone(),
            },
        }
    }

    /// Continues the client of `snapshot` in the same boot. The first write replaces the stored state.
    pub fn import_snapshot(
        config: ClientConfig,
        snapshot: ClientSnapshot,
        now: ClockReading,
    ) -> Result<Self, UpdateError> {
        let ClientSnapshot { header, checkpoint, disk, .. } = snapshot;
        let mut client = Self {
            lease: snapshot.lease,
            fencing_token: snapshot.fencing_token,
            exclusions: snapshot.exclusions,
            released_at_enrollment: snapshot.released_at_enrollment,
            last_edit: snapshot.last_edit,
            ..Self::restore(config, StoredNode { header, checkpoint, log: Vec::new() }, now)?
        };
        client.key_ring.limit_persisted_count(disk.key_count);
        let persistence = &mut client.persistence;
        (persistence.persisted_head, persistence.may_hold_lease) = (disk.head, disk.may_hold_lease);
        (persistence.stored_ranges, persistence.stored_exclusions) = (disk.ranges, disk.exclusions);
        persistence.mark_header_dirty();
        persistence.request_checkpoint();
        Ok(client)
    }
}
