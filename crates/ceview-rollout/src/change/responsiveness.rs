//! Keeps one time for each node: since when it has been unresponsive (R18).
//!
//! A node is unresponsive while it is offline, or has left a generation or its snapshot
//! unacknowledged, for longer than `step_timeout`. So that a node which flaps cannot restart its
//! grace period, its unresponsive time adds up until it has been responsive for a whole `grace`.
//! Earlier unresponsive time never takes away the time to leave a failed path.

use std::ops::Range;
use std::time::Duration;

use ceview_model::NodeId;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::clock::SWEEP_INTERVAL;
use crate::common::Common;
use crate::membership::MAX_REPORT_INTERVAL;
use crate::node_map::{NodeMap, collect_sorted, iter_ids};
use crate::{ClusterTime, Node};

/// The longest time for which a proxy or an unreachable controller can delay an update or its
/// acknowledgement (R29, R30).
const MAX_PATH_DELAY: Duration = Duration::from_secs(5);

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
    by_node: NodeMap<Status, 64>,
}

/// Returns since when `node` has been offline or owed an acknowledgement, also that of the snapshot
/// of a resync.
pub(crate) fn get_silence_start(node: &Node, common: &Common) -> Option<ClusterTime> {
    let resynced_at = common.members.is_resyncing(node.id()).then_some(node.offline_since);
    common.get_silence_start(node).into_iter().chain(resynced_at).min()
}

/// Returns a superset of the active nodes in `ids` whose silence is overdue, and those connected ones that
/// have left a generation unacknowledged for `max_timeout`. It reads no node.
fn list_overdue_candidates(
    ids: Range<u32>,
    max_timeout: Duration,
    common: &Common,
) -> [RoaringBitmap; 2] {
    let (members, mut cohort) = (&common.members, RoaringBitmap::new());
    cohort.insert_range(ids);
    cohort &= members.active();
    let list_late = |nodes: &RoaringBitmap, timeout| match common.now().0
        >= Duration::as_millis(&timeout) as u64
    {
        true => common.generations.list_late_nodes(nodes, common.now() - timeout, members),
        false => RoaringBitmap::new(),
    };
    let late = list_late(&(&cohort & members.connected()), get_min_timeout(common));
    let overdue = list_late(&late, max_timeout);
    [late | members.select_resyncing(&cohort) | (cohort - members.connected()), overdue]
}

/// A controller's failure shows only after [`MAX_REPORT_INTERVAL`], so no node is judged sooner.
/// The delays of a proxy that is too fast for its nodes to leave it must not add up to a cut-off.
pub(crate) fn get_response_timeout(node: &Node, common: &Common) -> Duration {
    let proxy_delay = node.path.proxy_id.map(|_| get_min_silence(common));
    get_min_timeout(common).max(proxy_delay.unwrap_or_default())
}

/// Returns the response timeout of a node without a proxy.
fn get_min_timeout(common: &Common) -> Duration {
    common.settings.step_timeout.max(MAX_REPORT_INTERVAL)
}

/// Returns how long the current silence of a node must last for a cut-off. Until the node has had
/// the time to move, its own failure cannot be told from that of its path.
fn get_min_silence(common: &Common) -> Duration {
    MAX_PATH_DELAY.min(common.settings.grace)
}

impl Responsiveness {
    /// Call for each ID once in every [`SWEEP_INTERVAL`]. The failure of a controller keeps its nodes from
    /// becoming unresponsive, but changes nothing for those that already are.
    pub fn update(&mut self, ids: Range<u32>, common: &Common) {
        let (now, grace) = (common.now(), common.settings.grace);
        let max_timeout = get_min_timeout(common).max(get_min_silence(common));
        let [mut candidates, overdue] = list_overdue_candidates(ids.clone(), max_timeout, common);
        let may_be_overdue = candidates.clone();
        let get_status = |node_id: NodeId, status: Option<Status>| {
            if !common.members.active().contains(node_id.0) {
                return None;
            }
            // These two cases are nearly every candidate, and read neither its record nor its backlog.
            let is_long_offline = || {
                common.members.get_offline_time(node_id).is_some_and(|it| now >= it + max_timeout)
            };
            let is_unchanged = match status {
                Some(Status::Unresponsive { .. }) => {
                    overdue.contains(node_id.0) || is_long_offline()
                }
                Some(Status::Recovering { until, .. }) => {
                    now < until && !may_be_overdue.contains(node_id.0)
                }
                None => false,
            };
            if is_unchanged {
                return status;
            }
            let node = &common.members[node_id];
            let is_overdue = |start| now >= start + get_response_timeout(node, common);
            let silence_start = get_silence_start(node, common);
            match status {
                Some(Status::Unresponsive { since }) if !silence_start.is_some_and(is_overdue) => {
                    Some(Status::Recovering {
                        // It may have responded just after the previous update.
                        unresponsive_time: (now - SWEEP_INTERVAL).duration_since(since),
                        until: now + grace,
                    })
                }
                status @ Some(Status::Unresponsive { .. }) => status,
                _ if let Some(start) = silence_start.filter(|&start| is_overdue(start))
                    && let start = get_unresponsive_start(node, start, common)
                    && is_overdue(start) =>
                {
                    Some(Status::Unresponsive { since: backdate_start(start, status) })
                }
                Some(Status::Recovering { until, .. }) if until <= silence_start.unwrap_or(now) => {
                    None
                }
                status => status,
            }
        };
        let has_status = |&index: &u32| self.by_node.get(NodeId(index)).is_some();
        candidates |= collect_sorted(ids.filter(has_status));
        for node_id in iter_ids(&candidates) {
            let previous = self.by_node.get(node_id).copied();
            match get_status(node_id, previous) {
                status if status == previous => {}
                Some(status) => self.by_node.insert(node_id, status),
                None => self.remove(node_id),
            }
        }
    }

    pub fn remove(&mut self, node_id: NodeId) {
        self.by_node.remove(node_id);
    }

    pub fn list_unresponsive(&self) -> RoaringBitmap {
        let nodes = self.by_node.iter().filter(|it| matches!(it.1, Status::Unresponsive { .. }));
        nodes.map(|(node_id, _)| node_id.0).collect()
    }

    /// Returns when the grace period of `node` ends, if it does not respond from now on.
    pub fn predict_grace_end(&self, node: &Node, common: &Common) -> ClusterTime {
        let grace = common.settings.grace;
        let start = get_silence_start(node, common).unwrap_or(common.now());
        // A delay can make a node unresponsive before its replica has reported it.
        let delay_end = common.members.find_queue_delay_end(node).unwrap_or_default();
        let min_end = start.max(delay_end) + get_min_silence(common);
        let start = get_unresponsive_start(node, start, common);
        match self.by_node.get(node.id()).copied() {
            Some(Status::Unresponsive { since }) => (since + grace).max(min_end),
            status => (backdate_start(start, status) + grace)
                .max(start + get_response_timeout(node, common))
                .max(min_end),
        }
    }
}

/// Moves the `start` of a silence back by the unresponsive time that still counts in `status`.
fn backdate_start(start: ClusterTime, status: Option<Status>) -> ClusterTime {
    match status {
        Some(Status::Recovering { unresponsive_time, until }) if start < until => {
            start - unresponsive_time
        }
        _ => start,
    }
}

/// Returns `start`, the time at which `node` went silent, moved past a failover of its controller.
pub(super) fn get_unresponsive_start(
    node: &Node,
    start: ClusterTime,
    common: &Common,
) -> ClusterTime {
    start.max(common.members.get_failover_end(node, common.now()))
}
