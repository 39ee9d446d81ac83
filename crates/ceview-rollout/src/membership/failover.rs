//! Decides when the nodes that remain on a silent replica count as offline (R5).
//!
//! Their silence is their own only if they could have moved. So `replica_timeout` runs only while a
//! replica is reporting, and does not end while that replica's nodes are still arriving elsewhere.

use std::time::Duration;

use ceview_model::NodeId;
use serde::{Deserialize, Serialize};

use super::Members;
use crate::{ClusterTime, ReplicaId, Report};

/// The longest heartbeat timeout, after which every node has left a silent controller.
pub(super) const MAX_FAILOVER_TIME: Duration = Duration::from_secs(60);

/// A replica that has not reported for this long may have failed.
pub(crate) const MAX_REPORT_INTERVAL: Duration = Duration::from_secs(1);

/// A failover has ended when no node has moved for this long.
const MAX_ARRIVAL_INTERVAL: Duration = Duration::from_secs(2);

/// What has happened since a replica's last report.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Failover {
    /// The time in which no replica was reporting.
    outage: Duration,
    /// When one of its nodes last connected to another replica.
    last_arrival_at: Option<ClusterTime>,
}

impl Members {
    /// Call before the batch of `replica` with `reports` is recorded.
    pub fn track_failovers(
        &mut self,
        replica: ReplicaId,
        reports: &[(NodeId, &Report)],
        now: ClusterTime,
    ) {
        let last_report_at =
            self.replicas.values().map(|it| it.last_report_at).max().unwrap_or(now);
        let gap = Duration::from_millis(now.0 - last_report_at.0);
        if gap > MAX_REPORT_INTERVAL {
            self.replicas.values_mut().for_each(|it| it.failover.outage += gap);
        }
        let is_online = |report: &Report| matches!(report, Report::Online | Report::OnlineSince(_));
        for (node_id, _) in reports.iter().filter(|(_, report)| is_online(report)) {
            let previous = self.get(*node_id).and_then(|node| node.replica);
            if let Some(presence) = previous.and_then(|it| self.replicas.get_mut(&it)) {
                presence.failover.last_arrival_at = Some(now);
            }
        }
        if let Some(presence) = self.replicas.get_mut(&replica) {
            presence.failover = Failover::default();
        }
    }

    /// Returns whether the nodes of `replica` have had less than `timeout` to move, or are moving.
    pub(super) fn is_failover_pending(
        &self,
        replica: ReplicaId,
        timeout: Duration,
        now: ClusterTime,
    ) -> bool {
        let presence = &self.replicas[&replica];
        let Failover { outage, last_arrival_at } = presence.failover;
        let start = presence.last_report_at + outage;
        let is_moving = last_arrival_at.is_some_and(|time| now < time + MAX_ARRIVAL_INTERVAL);
        !self.replicas.values().any(|it| it.is_reporting(now))
            || now < start + timeout
            || is_moving && now < start + MAX_FAILOVER_TIME
    }
}
