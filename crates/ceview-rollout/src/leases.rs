//! Leases (R17, R19), and which replica has heard from each node.

use std::time::Duration;

use ceview_model::control::LeaseGrant;
use ceview_model::{Generation, NodeId};
use serde::{Deserialize, Serialize};

use crate::{ClusterTime, Gate, Mesh, Notice, Observer, ReplicaId};

/// A node's clock may run this much slower than a controller's: 1 part in 100.
const DRIFT_DIVISOR: u32 = 100;
/// Covers rounding to milliseconds and packets that are in flight at expiry.
const FIXED_MARGIN: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ReplicaPresence {
    last_report_at: ClusterTime,
    last_sequence: u64,
    node_count: u32,
}

impl Mesh {
    /// Iterates over the replicas that are reporting, with the number of nodes on each.
    pub fn iter_replica_loads(&self) -> impl Iterator<Item = (ReplicaId, u32)> {
        self.replicas.iter().map(|(&replica, presence)| (replica, presence.node_count))
    }

    /// Records that `replica` is alive, and returns whether its batch `sequence` is the newest.
    pub(crate) fn record_batch(&mut self, replica: ReplicaId, sequence: u64) -> bool {
        let presence = self.replicas.entry(replica).or_default();
        presence.last_report_at = self.clock.now();
        presence.last_sequence = presence.last_sequence.max(sequence);
        presence.last_sequence == sequence
    }

    pub(crate) fn set_presence(
        &mut self,
        node_id: NodeId,
        replica: Option<ReplicaId>,
        observer: &mut dyn Observer,
    ) {
        let now = self.now();
        let node = &mut self.nodes[node_id];
        let previous = std::mem::replace(&mut node.replica, replica);
        if previous == replica {
            return;
        }
        if replica.is_none() {
            node.offline_since = now;
        }
        for (replica, increment) in [(previous, -1), (replica, 1)] {
            if let Some(presence) = replica.and_then(|replica| self.replicas.get_mut(&replica)) {
                presence.node_count = presence.node_count.saturating_add_signed(increment);
            }
        }
        self.nodes.refresh_reachable(node_id, now);
        observer.notify(node_id, Notice::Presence(replica));
    }

    /// Returns whether every replica that serves nodes has reported within the last second.
    pub(crate) fn are_replicas_reporting(&self) -> bool {
        let mut serving = self.replicas.values().filter(|presence| presence.node_count > 0);
        serving.all(|presence| self.now() < presence.last_report_at + Duration::from_secs(1))
    }

    /// Marks the nodes of silent replicas offline.
    pub(crate) fn expire_replicas(&mut self, observer: &mut dyn Observer) {
        let (now, timeout) = (self.now(), self.settings.replica_timeout);
        let expired = self.replicas.extract_if(.., |_, it| now >= it.last_report_at + timeout);
        for (replica, _) in expired.collect::<Vec<_>>() {
            for node_id in self.nodes.list_ids(|node| node.replica == Some(replica)) {
                self.set_presence(node_id, None, observer);
            }
        }
    }

    pub(crate) fn get_lease_duration(&self, node_id: NodeId) -> Duration {
        let tags = self.nodes[node_id].record.identity.tags.iter();
        let overrides = tags.filter_map(|tag| self.settings.offline_deadline_by_tag.get(tag));
        overrides.copied().max().unwrap_or(self.settings.offline_deadline)
    }

    /// Records that `node_id` may forward for a whole lease from now, and returns that duration.
    pub(crate) fn extend_lease(&mut self, node_id: NodeId) -> Duration {
        let (now, duration) = (self.now(), self.get_lease_duration(node_id));
        let expires_at = now + duration + duration / DRIFT_DIVISOR + FIXED_MARGIN;
        let node = &mut self.nodes[node_id];
        node.lease.epoch += 1;
        node.lease.is_released = false;
        node.lease.expires_at = node.lease.expires_at.max(expires_at);
        node.cut_off_at = node.lease.expires_at;
        self.nodes.refresh_reachable(node_id, now);
        duration
    }

    pub(crate) fn grant_lease(
        &mut self,
        node_id: NodeId,
        request_id: u64,
        observer: &mut dyn Observer,
    ) {
        let duration = self.extend_lease(node_id);
        let (node, head) = (&self.nodes[node_id], self.head());
        let mut tags = node.record.identity.tags.iter();
        let grant = LeaseGrant {
            request_id,
            epoch: node.lease.epoch,
            generation: if Gate::LeaseGeneration.is_removed() {
                Generation(0)
            } else {
                head.generation
            },
            duration,
            allows_offline_start: tags.any(|tag| self.settings.offline_start_tags.contains(tag)),
        };
        observer.notify(node_id, Notice::Lease { head, grant: Box::new(grant) });
    }

    /// Releases only the newest lease: a late release must not end that of a restarted node.
    pub(crate) fn release_lease(
        &mut self,
        node_id: NodeId,
        epoch: u64,
        observer: &mut dyn Observer,
    ) {
        if self.nodes[node_id].lease.epoch == epoch {
            self.nodes[node_id].lease.is_released = true;
            self.nodes.refresh_reachable(node_id, self.clock.now());
        }
        observer.notify(node_id, Notice::LeaseReleased);
    }
}
