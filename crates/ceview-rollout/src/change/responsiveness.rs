//! Keeps one time for each node: since when it has been unresponsive (R18).
//!
//! A node is unresponsive while it is offline, or has left a generation or its snapshot
//! unacknowledged, for longer than `step_timeout`. So that a node which flaps cannot restart its
//! grace period, its unresponsive time adds up until it has been responsive for a whole `grace`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use ceview_model::NodeId;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::clock::SWEEP_INTERVAL;
use crate::common::Common;
use crate::membership::MAX_REPORT_INTERVAL;
use crate::{ClusterTime, Node};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Status {
    /// `since` is backdated by the unresponsive time that still counted.
    Unresponsive { since: ClusterTime },
    /// The node responds again. `unresponsive_time` counts if it stops before `until`.
    Recovering { unresponsive_time: Duration, until: ClusterTime },
}

/// Has an entry for each active node that is unresponsive, or was within the last `grace`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Responsiveness {
    by_node: Arc<BTreeMap<NodeId, Status>>,
}

/// Also counts the time since a resync whose snapshot `node` has not acknowledged.
fn get_silence_start(node: &Node, common: &Common) -> Option<ClusterTime> {
    let resynced_at = (node.acked < node.snapshot_generation).then_some(node.offline_since);
    common.get_silence_start(node).into_iter().chain(resynced_at).min()
}

/// Returns whether `node` is offline or owes an acknowledgement, for however short a time.
pub(crate) fn is_silent(node: &Node, common: &Common) -> bool {
    get_silence_start(node, common).is_some()
}

/// A controller's failure shows only after [`MAX_REPORT_INTERVAL`], so no node is judged sooner.
fn get_response_timeout(common: &Common) -> Duration {
    common.settings.step_timeout.max(MAX_REPORT_INTERVAL)
}

impl Responsiveness {
    /// Call every [`SWEEP_INTERVAL`]. The failure of a controller keeps its nodes from becoming unresponsive,
    /// but changes nothing for those that already are.
    /// `silent_nodes` is sorted, and the records of other nodes are not read.
    pub fn update(&mut self, silent_nodes: &[NodeId], common: &Common) {
        let (now, grace) = (common.now(), common.settings.grace);
        let is_overdue = |start| now >= start + get_response_timeout(common);
        let get_status = |node_id: NodeId, status: Option<Status>, is_silent: bool| {
            if !common.members.active().contains(node_id.0) {
                return None;
            }
            let node = is_silent.then(|| &common.members[node_id]);
            let silence_start = node.and_then(|node| get_silence_start(node, common));
            match status {
                Some(Status::Unresponsive { since }) if !silence_start.is_some_and(is_overdue) => {
                    Some(Status::Recovering {
                        // It may have responded just after the previous update.
                        unresponsive_time: (now - SWEEP_INTERVAL).duration_since(since),
                        until: now + grace,
                    })
                }
                status @ Some(Status::Unresponsive { .. }) => status,
                _ if let Some(node) = node
                    && is_overdue(get_unexcused_start(node, common)) =>
                {
                    Some(Status::Unresponsive { since: self.get_backdated_start(node, common) })
                }
                Some(Status::Recovering { until, .. }) if until <= silence_start.unwrap_or(now) => {
                    None
                }
                status => status,
            }
        };
        let mut silent_nodes = silent_nodes.iter().copied().peekable();
        let mut edits = Vec::new();
        let mut check_node = |node_id, previous, is_silent| {
            let status = get_status(node_id, previous, is_silent);
            edits.extend((status != previous).then_some((node_id, status)));
        };
        for (&node_id, &status) in self.by_node.iter() {
            while let Some(earlier_id) = silent_nodes.next_if(|&id| id < node_id) {
                check_node(earlier_id, None, true);
            }
            check_node(node_id, Some(status), silent_nodes.next_if_eq(&node_id).is_some());
        }
        silent_nodes.for_each(|node_id| check_node(node_id, None, true));
        for (node_id, status) in edits {
            match status {
                Some(status) => drop(Arc::make_mut(&mut self.by_node).insert(node_id, status)),
                None => self.remove(node_id),
            }
        }
    }

    pub fn remove(&mut self, node_id: NodeId) {
        if self.by_node.contains_key(&node_id) {
            Arc::make_mut(&mut self.by_node).remove(&node_id);
        }
    }

    /// Returns the nodes that have been unresponsive for at least `duration`.
    pub fn list_unresponsive(&self, duration: Duration, common: &Common) -> RoaringBitmap {
        let has_lasted = |status: &Status| match *status {
            Status::Unresponsive { since } => common.now() >= since + duration,
            Status::Recovering { .. } => false,
        };
        self.by_node.iter().filter(|(_, status)| has_lasted(status)).map(|(id, _)| id.0).collect()
    }

    /// Returns when the grace period of `node` ends, if it does not respond from now on.
    pub fn predict_grace_end(&self, node: &Node, common: &Common) -> ClusterTime {
        let grace = common.settings.grace;
        match self.by_node.get(&node.id()) {
            Some(&Status::Unresponsive { since }) => since + grace,
            _ => (self.get_backdated_start(node, common) + grace)
                .max(get_unexcused_start(node, common) + get_response_timeout(common)),
        }
    }

    fn get_backdated_start(&self, node: &Node, common: &Common) -> ClusterTime {
        let start = get_unexcused_start(node, common);
        match self.by_node.get(&node.id()) {
            Some(&Status::Recovering { unresponsive_time, until }) if start < until => {
                start - unresponsive_time
            }
            _ => start,
        }
    }
}

/// Returns from when the silence of `node` is its own, and not its controller's. That is now for a
/// node that is not silent.
fn get_unexcused_start(node: &Node, common: &Common) -> ClusterTime {
    let start = get_silence_start(node, common).unwrap_or(common.now());
    start.max(common.members.get_failover_end(node, common.now()))
}
