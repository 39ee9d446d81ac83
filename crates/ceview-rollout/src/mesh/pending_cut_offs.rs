//! Divides the cut-offs that one sweep decides among the following log entries (R18, R23).

use ceview_model::NodeId;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::node_map::iter_ids;
use crate::{Behavior, ClusterTime, CutOffReason, Mesh, Observer};

/// About 4 ms.
const MAX_CUT_OFF_COUNT: usize = 384;

/// Nodes that the last sweep would have cut off. The next sweep judges those that remain again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PendingCutOffs {
    reason: CutOffReason,
    decided_at: ClusterTime,
    nodes: RoaringBitmap,
}

impl Mesh {
    /// Cuts off the first of the active `nodes`, and leaves the others to later entries.
    pub(super) fn start_cut_offs(
        &mut self,
        mut nodes: RoaringBitmap,
        reason: CutOffReason,
        observer: &mut dyn Observer,
    ) {
        let max_count = self.common.version.limit_slice(Behavior::SlicedCutOffs, MAX_CUT_OFF_COUNT);
        let node_ids = take_nodes(&mut nodes, max_count);
        self.cut_off_slice(&node_ids, reason, observer);
        if !nodes.is_empty() {
            self.pending_cut_offs.push(PendingCutOffs { reason, decided_at: self.now(), nodes });
        }
    }

    /// Spares each node that has answered since the sweep, and all those of a deadline that has moved.
    pub(super) fn continue_cut_offs(&mut self, observer: &mut dyn Observer) {
        let now = self.now();
        let Some(pending) = self.pending_cut_offs.last_mut().filter(|it| it.decided_at < now)
        else {
            return;
        };
        let max_count = self.common.version.limit_slice(Behavior::SlicedCutOffs, MAX_CUT_OFF_COUNT);
        let mut node_ids = take_nodes(&mut pending.nodes, max_count);
        let PendingCutOffs { reason, decided_at, .. } = *pending;
        self.pending_cut_offs.pop_if(|it| it.nodes.is_empty());
        node_ids.retain(|&node_id| {
            let node = self.get_node(node_id).filter(|node| node.is_active());
            node.is_some_and(|node| match reason {
                CutOffReason::Deadline(id) => {
                    self.changes.find_open(id).is_ok_and(|change| change.deadline <= decided_at)
                        && !self.is_deadline_suspended(id)
                        && self.get_silence_start(node).is_some_and(|start| start < decided_at)
                        && self.predict_grace_end(node) <= now
                }
                _ => node.cut_off_at <= now,
            })
        });
        self.cut_off_slice(&node_ids, reason, observer);
    }

    fn cut_off_slice(
        &mut self,
        node_ids: &[NodeId],
        reason: CutOffReason,
        observer: &mut dyn Observer,
    ) {
        self.cut_off_nodes(node_ids, reason, observer);
        if let CutOffReason::Deadline(id) = reason {
            let names = node_ids.iter().map(|&node_id| self.common.members[node_id].name().clone());
            self.changes.record_cut_offs(id, names);
        }
    }
}

fn take_nodes(nodes: &mut RoaringBitmap, max_count: usize) -> Vec<NodeId> {
    let node_ids = Vec::from_iter(iter_ids(nodes).take(max_count));
    nodes.remove_smallest(node_ids.len() as u64);
    node_ids
}
