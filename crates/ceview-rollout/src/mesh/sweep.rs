//! The work of each second that concerns every node (R23).
//!
//! Reading the node table costs more than all that follows, so a sweep reads it once
//! (`journal/transition-steps.md`).

use ceview_model::{Generation, NodeId};

use crate::change::get_silence_start;
use crate::{ClusterTime, CutOffReason, Mesh, Observer};

/// What one pass finds among the active nodes. The lists are in ID order.
struct NodeScan {
    lease_expired: Vec<NodeId>,
    /// Each silent node, with the start of its silence.
    silent: Vec<(NodeId, ClusterTime)>,
    /// The oldest generation from which a node can continue.
    oldest_generation: Option<Generation>,
}

impl Mesh {
    pub(super) fn run_sweep(&mut self, observer: &mut dyn Observer) {
        let active_count = self.common.members.active().len();
        let mut scan = self.scan_active_nodes();
        self.cut_off_nodes(&scan.lease_expired, CutOffReason::LeaseExpired, observer);
        self.enforce_deadlines(&scan.silent, observer);
        if self.common.members.active().len() < active_count {
            scan = self.scan_active_nodes();
        }
        self.rotate_expired_keys(observer);
        self.rotations.disregard_earlier_instances(&self.common);
        self.rotations.forget_refused_keys(&self.common);
        let oldest = scan.oldest_generation.unwrap_or(self.head().generation);
        self.common.generations.forget_hashes_before(oldest);
        self.delete_obsolete_state();
    }

    fn scan_active_nodes(&self) -> NodeScan {
        let mut scan =
            NodeScan { lease_expired: Vec::new(), silent: Vec::new(), oldest_generation: None };
        for node in self.common.members.iter().filter(|node| node.is_active()) {
            if self.now() >= node.cut_off_at {
                scan.lease_expired.push(node.id());
            }
            scan.silent.extend(get_silence_start(node, &self.common).map(|it| (node.id(), it)));
            let generation = self.get_stored(node.id()).max(node.snapshot_generation);
            scan.oldest_generation =
                Some(scan.oldest_generation.map_or(generation, |oldest| oldest.min(generation)));
        }
        scan
    }
}
