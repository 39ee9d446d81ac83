//! Which replica has heard from each node.

use std::time::Duration;

use ceview_model::NodeId;
use serde::{Deserialize, Serialize};

use super::Members;
use super::failover::{Failover, MAX_FAILOVER_TIME, MAX_REPORT_INTERVAL};
use crate::node_map::iter_ids;
use crate::{Behavior, ClusterTime, FormatVersion, Gate, Node, Notice, Observer, ReplicaId};

/// The most nodes of dead replicas that one entry marks offline (R23).
const MAX_EXPIRY_COUNT: usize = 1024;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ReplicaPresence {
    pub(super) last_report_at: ClusterTime,
    last_sequence: u64,
    node_count: u32,
    #[serde(with = "ceview_model::encoding::added")]
    pub(super) failover: Failover,
    /// When the replica last reported a delay in its own queues.
    #[serde(with = "ceview_model::encoding::added")]
    delayed_at: Option<ClusterTime>,
}

impl ReplicaPresence {
    pub(super) fn is_reporting(&self, now: ClusterTime) -> bool {
        now < self.last_report_at + MAX_REPORT_INTERVAL
    }
}

fn excuses_failover() -> bool {
    !Gate::ControllerFailover.is_removed()
}

impl Members {
    /// Iterates over the replicas that are reporting, with the number of nodes on each.
    pub fn iter_replica_loads(&self) -> impl Iterator<Item = (ReplicaId, u32)> {
        self.replicas.iter().map(|(&replica, presence)| (replica, presence.node_count))
    }

    /// Counts the direct and the proxied nodes of `replica`.
    pub fn count_sessions(&self, replica: ReplicaId) -> [u32; 2] {
        let nodes = self.nodes.get_replica_nodes(replica);
        let proxied_count = nodes.intersection_len(&self.nodes.proxied);
        [nodes.len() - proxied_count, proxied_count].map(|count| count as u32)
    }

    pub fn iter_replica_sequences(&self) -> impl Iterator<Item = (ReplicaId, u64)> {
        self.replicas.iter().map(|(&replica, presence)| (replica, presence.last_sequence))
    }

    pub fn iter_reporting_replicas(&self, now: ClusterTime) -> impl Iterator<Item = ReplicaId> {
        self.replicas
            .iter()
            .filter(move |(_, it)| it.is_reporting(now))
            .map(|(&replica, _)| replica)
    }

    /// Records that `replica` is alive, and returns whether its batch `sequence` is the newest.
    pub fn record_batch(&mut self, replica: ReplicaId, sequence: u64, now: ClusterTime) -> bool {
        let was_silent = |it: &ReplicaPresence| {
            it.node_count > 0 && now > it.last_report_at + MAX_REPORT_INTERVAL
        };
        if excuses_failover() && self.replicas.get(&replica).is_some_and(was_silent) {
            // A replica that was frozen resumes with its connections.
            for node_id in iter_ids(&self.nodes.get_replica_nodes(replica)) {
                self.nodes.failover_ends[node_id] = now;
            }
        }
        let presence = self.replicas.entry(replica).or_default();
        presence.last_report_at = now;
        presence.last_sequence = presence.last_sequence.max(sequence);
        presence.last_sequence == sequence
    }

    pub fn record_queue_delay(&mut self, replica: ReplicaId, now: ClusterTime) {
        self.replicas.entry(replica).and_modify(|presence| presence.delayed_at = Some(now));
    }

    /// Returns when an update for `node`, or its answer, may last have waited in its replica's queues.
    /// That explains nothing for a node that has reported a failure of its own.
    pub fn find_queue_delay_end(&self, node: &Node) -> Option<ClusterTime> {
        self.replicas.get(&node.replica?)?.delayed_at.filter(|_| node.status.error.is_none())
    }

    /// Returns the time until which a controller's failure or delay explains the silence of `node`. That is
    /// `now` while its controller is silent.
    pub fn get_failover_end(&self, node: &Node, now: ClusterTime) -> ClusterTime {
        let presence = node.replica.and_then(|replica| self.replicas.get(&replica));
        match excuses_failover() && presence.is_some_and(|it| !it.is_reporting(now)) {
            true => now,
            false => self.nodes.failover_ends[node.id()]
                .max(self.find_queue_delay_end(node).unwrap_or_default()),
        }
    }

    /// Gives a node that returns from a cut-off `grace` to acknowledge its snapshot. The deadline
    /// that cut it off would otherwise do so again at once.
    pub fn restart_grace_period(&mut self, node_id: NodeId, now: ClusterTime) {
        self.nodes.failover_ends[node_id] = now;
    }

    pub fn record_admission(&mut self, node_id: NodeId, admitted_at: ClusterTime) {
        let node = &mut self.nodes[node_id];
        node.admitted_at = node.admitted_at.max(admitted_at);
    }

    /// Records that `replica` serves `node_id`, which ends any failover.
    pub fn connect(
        &mut self,
        node_id: NodeId,
        replica: ReplicaId,
        now: ClusterTime,
        observer: &mut dyn Observer,
    ) {
        let failover_end = self.get_failover_end(&self.nodes[node_id], now);
        self.nodes.failover_ends[node_id] = failover_end.min(now);
        self.set_presence(node_id, Some(replica), now, observer);
        self.notify_released_lease(node_id, observer);
    }

    pub fn set_presence(
        &mut self,
        node_id: NodeId,
        replica: Option<ReplicaId>,
        now: ClusterTime,
        observer: &mut dyn Observer,
    ) {
        let previous = self.nodes[node_id].replica;
        if previous == replica {
            return;
        }
        // The node keeps the excuse of the replica that it leaves.
        if let Some(delay_end) = self.find_queue_delay_end(&self.nodes[node_id]) {
            self.nodes.failover_ends[node_id] = self.nodes.failover_ends[node_id].max(delay_end);
        }
        self.nodes.set_replica(node_id, replica);
        if replica.is_none() {
            self.nodes.set_offline_since(node_id, now);
        }
        for (replica, increment) in [(previous, -1), (replica, 1)] {
            if let Some(presence) = replica.and_then(|replica| self.replicas.get_mut(&replica)) {
                presence.node_count = presence.node_count.saturating_add_signed(increment);
            }
        }
        self.refresh_reachable(node_id, now);
        observer.notify(node_id, Notice::Presence(replica));
    }

    /// Returns whether every replica that serves nodes has reported within the last second.
    pub fn are_replicas_reporting(&self, now: ClusterTime) -> bool {
        let mut serving = self.replicas.values().filter(|presence| presence.node_count > 0);
        serving.all(|presence| presence.is_reporting(now))
    }

    /// Returns the time of the oldest last report among the replicas that serve nodes.
    pub fn find_oldest_report(&self) -> Option<ClusterTime> {
        let serving = self.replicas.values().filter(|presence| presence.node_count > 0);
        serving.map(|presence| presence.last_report_at).min()
    }

    /// Marks the nodes of silent replicas offline, or a part of them.
    pub fn expire_replicas(
        &mut self,
        now: ClusterTime,
        timeout: Duration,
        version: FormatVersion,
        observer: &mut dyn Observer,
    ) {
        let expired = self.replicas.iter().filter(|&(&replica, presence)| {
            now >= presence.last_report_at + timeout
                && !self.is_failover_pending(replica, timeout, now)
        });
        let expired = Vec::from_iter(expired.map(|(&replica, _)| replica));
        let is_limited = version.supports(Behavior::CohortTimers);
        let mut remaining_count = if is_limited { MAX_EXPIRY_COUNT } else { usize::MAX };
        for replica in expired {
            let nodes = self.nodes.get_replica_nodes(replica);
            if nodes.len() as usize <= remaining_count {
                self.replicas.remove(&replica);
            }
            for node_id in iter_ids(&nodes).take(remaining_count) {
                remaining_count -= 1;
                self.set_presence(node_id, None, now, observer);
                if excuses_failover() {
                    self.nodes.failover_ends[node_id] = now + MAX_FAILOVER_TIME;
                }
            }
        }
    }
}
