//! Predicts when a change stops waiting for a node, and when a deadline cuts that node off (R18).
//!
//! The times come from the functions that the deadlines themselves use.

use ceview_model::{ChangeId, Generation, NodeId};
use foldhash::HashMap;
use roaring::RoaringBitmap;

use crate::node_map::iter_ids;
use crate::rotation::KeyPhase;
use crate::rule_change::OpenFlowIndex;
use crate::{
    Change, ChangeKind, ClusterTime, CutOffReason, Mesh, Node, PendingResponse, Progress,
    ResponseKind, Wait,
};

impl Mesh {
    /// Returns when and why the active node `node_id` is cut off if it stays silent.
    pub fn predict_cut_off(&self, node_id: NodeId) -> Option<(ClusterTime, CutOffReason)> {
        let peers = self.get_node(node_id).map(|_| self.common.peerings.get(node_id).keys())?;
        let scope: RoaringBitmap = peers.chain([&node_id]).map(|id| id.0).collect();
        self.predict_cut_offs(&[node_id.0].into(), &|id| scope.contains(id.0)).remove(&node_id)
    }

    /// Describes the wait of change `id` for each of the pending responses of its `progress`.
    pub fn predict_waits(&self, id: ChangeId, progress: &Progress) -> Vec<Wait> {
        let (change, responses) = (self.changes.get(id), &progress.pending_responses);
        let cut_offs =
            self.predict_cut_offs(&responses.iter().map(|it| it.node_id.0).collect(), &|_| true);
        let mut removal_generations: HashMap<NodeId, Generation> = HashMap::default();
        for flow in &progress.open_flows {
            for end in [flow.source, flow.destination] {
                let newest = removal_generations.entry(end).or_default();
                *newest = flow.generation.max(*newest);
            }
        }
        let countdown_end =
            self.get_countdown_end(change).filter(|_| change.kind == ChangeKind::Access);
        let to_wait = |response: &PendingResponse| {
            let node = &self.common.members[response.node_id];
            let owes_ack = |it| self.common.generations.get_pending(it).contains(node.id().0);
            let awaits_own_ack = node.replica.is_some() && change.generation.is_some_and(owes_ack);
            let earlier_lease_end = match removal_generations.get(&node.id()) {
                Some(&generation) if !awaits_own_ack => {
                    self.find_earlier_lease_end(node, generation)
                }
                _ => self.find_earlier_instance_hold(id, node),
            };
            let cut_off = cut_offs.get(&node.id()).copied().filter(|_| earlier_lease_end.is_none());
            Wait {
                ends_at: earlier_lease_end
                    .map(|end| end.min(countdown_end.unwrap_or(end)))
                    .unwrap_or_else(|| {
                        self.predict_wait_end(change, response, cut_off.map(|it| it.0))
                    }),
                cut_off,
                is_for_earlier_instance: earlier_lease_end.is_some(),
            }
        };
        responses.iter().map(to_wait).collect()
    }

    /// If only an earlier instance of `node` can be before `generation`, returns until when.
    pub fn find_earlier_lease_end(
        &self,
        node: &Node,
        generation: Generation,
    ) -> Option<ClusterTime> {
        let generation = generation.max(self.common.members.recovery().first_generation());
        let is_current_lagging =
            self.get_acked(node.id()) < generation && node.is_leased(self.now());
        node.instances.get_earlier_lease_end(generation, self.now()).filter(|_| !is_current_lagging)
    }

    fn predict_wait_end(
        &self,
        change: &Change,
        response: &PendingResponse,
        cut_off_at: Option<ClusterTime>,
    ) -> ClusterTime {
        let members = &self.common.members;
        let lease_end = members.get_lease_end(&members[response.node_id]);
        if change.kind == ChangeKind::Access {
            return self.get_countdown_end(change).map_or(lease_end, |end| end.min(lease_end));
        }
        // A cut-off ends no lease, and a removal or a lost history waits for that.
        if matches!(change.kind, ChangeKind::Policy | ChangeKind::Revocation)
            || members.recovery().awaited().contains(response.node_id.0)
        {
            return lease_end;
        }
        let cut_off_at = cut_off_at.unwrap_or(members[response.node_id].cut_off_at);
        if response.kind == ResponseKind::StoredRange {
            return cut_off_at.min(change.deadline);
        }
        // Of the acknowledgements that get no node cut off, those of a retire step are awaited only
        // until the deadline. The node owes a confirmation after any other.
        let is_retire_ack = (response.kind, response.late_since) == (ResponseKind::Ack, None)
            && !self.awaits_operator(change.id)
            && !self.owes_later_response(change, response.node_id);
        match is_retire_ack {
            true => cut_off_at.min(self.common.get_retirement_end(response.since, change.deadline)),
            false => cut_off_at,
        }
    }

    /// Returns when and why each active node of `nodes` is cut off if it stays silent. `is_included`
    /// accepts at least `nodes` and their peers.
    fn predict_cut_offs(
        &self,
        nodes: &RoaringBitmap,
        is_included: &dyn Fn(NodeId) -> bool,
    ) -> HashMap<NodeId, (ClusterTime, CutOffReason)> {
        let nodes = nodes & self.common.members.active();
        let by_lease = |id| (id, (self.common.members[id].cut_off_at, CutOffReason::LeaseExpired));
        let mut cut_offs = HashMap::from_iter(iter_ids(&nodes).map(by_lease));
        let Some(horizon) = cut_offs.values().map(|it| it.0).max() else { return cut_offs };
        let mut changes = Vec::from_iter(self.iter_open_changes().filter(|change| {
            change.deadline < horizon
                && (!change.is_cut_off_held || change.is_cut_off_approved)
                && !self.is_deadline_suspended(change.id)
        }));
        changes.sort_by_key(|change| change.deadline);
        let flows = match changes.iter().filter_map(|it| self.get_awaited_generation(it)).max() {
            Some(newest) => self.index_open_flows(Generation(0)..=newest, is_included),
            None => OpenFlowIndex::default(),
        };
        // Of the rule changes that wait for a node, only the one with the earliest deadline matters.
        let mut unseen = nodes.clone();
        for change in changes {
            let responses = match self.get_awaited_generation(change) {
                Some(generation) => {
                    let ends = self.list_deadline_ends(change, generation, &flows);
                    let mut ends = ends & &unseen;
                    self.remove_earlier_instances(change.id, &ends.clone(), &mut ends);
                    unseen -= &ends;
                    Vec::from_iter(iter_ids(&ends).map(|id| self.build_next_response(id)))
                }
                None => {
                    let mut responses = self.list_responses_among(change.id, &flows, is_included);
                    let later = iter_ids(&nodes).filter(|&id| self.owes_later_response(change, id));
                    responses.extend(later.map(|id| self.build_next_response(id)));
                    responses
                }
            };
            for response in responses {
                if let Some(earliest) = cut_offs.get_mut(&response.node_id)
                    && let Some(time) = self.get_cut_off_time(change, &response)
                    && time < earliest.0
                {
                    *earliest = (time, CutOffReason::Deadline(change.id));
                }
            }
        }
        cut_offs
    }

    fn build_next_response(&self, node_id: NodeId) -> PendingResponse {
        PendingResponse::new(node_id, ResponseKind::Ack, self.now())
    }

    /// Returns whether the rotation `change` will need a confirmation of a key from `node_id` that is
    /// not overdue yet.
    fn owes_later_response(&self, change: &Change, node_id: NodeId) -> bool {
        let needs_confirmation = |owner| {
            let phase = self.rotations.keys().get_phase(owner);
            phase.get_rotation() == Some(change.id)
                && match phase {
                    KeyPhase::Generating { .. }
                    | KeyPhase::Offered { .. }
                    | KeyPhase::Accepting { .. } => true,
                    _ => self.rotations.awaits_confirmation(owner, node_id, &self.common),
                }
        };
        change.kind == ChangeKind::KeyRotation
            && self.iter_peers(node_id).chain([node_id]).any(needs_confirmation)
    }
}
