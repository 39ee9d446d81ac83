//! Says how far an open change is, and what it waits for. Deadlines use the same list.

use std::sync::Arc;

use ceview_model::{ChangeId, Generation, NodeId, Service};
use derive_more::Display;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::node::iter_ids;
use crate::{ChangeKind, ChangeState, ClusterTime, Mesh};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    pub steps: Vec<StepProgress>,
    /// What the change waits for besides nodes.
    pub hold: Option<Hold>,
    /// The nodes that the change waits for, each with its oldest pending response, in ID order.
    pub pending_responses: Vec<PendingResponse>,
    /// What a rule change removed and can still flow (R8).
    pub open_flows: Vec<OpenFlow>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StepProgress {
    pub name: &'static str,
    pub done_count: u64,
    pub total_count: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hold {
    /// An earlier rule change is still open (R8, R9).
    EarlierChange(ChangeId),
    /// Packets to old addresses are draining (R15).
    Drain { ends_at: ClusterTime },
    /// Resolved by `Action::ApproveRetire`.
    RetireApproval,
    /// Resolved by `Action::ApproveCutOff`.
    CutOffApproval,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Display)]
pub enum ResponseKind {
    #[display("ack")]
    Ack,
    #[display("new_keys")]
    NewKeys,
    #[display("confirmation")]
    Confirmation,
}

/// Something that a change needs from one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PendingResponse {
    pub node_id: NodeId,
    pub kind: ResponseKind,
    pub since: ClusterTime,
    /// When the grace period started, or `None` if this response cannot get the node cut off (R18).
    pub late_since: Option<ClusterTime>,
}

impl PendingResponse {
    pub(crate) fn new(node_id: NodeId, kind: ResponseKind, since: ClusterTime) -> Self {
        Self { node_id, kind, since, late_since: Some(since) }
    }
}

/// Removed traffic between two nodes that are both leased and have not acknowledged the removal.
/// It closes when either acknowledges, or when the earlier of their leases expires.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenFlow {
    pub source: NodeId,
    pub destination: NodeId,
    pub services: Arc<[Service]>,
}

impl Mesh {
    /// Returns the progress of change `id`, which is empty unless the change is open.
    pub fn get_progress(&self, id: ChangeId) -> Progress {
        let Ok(change) = self.get_open_change(id) else { return Progress::default() };
        let mut progress =
            Progress { pending_responses: self.list_pending_responses(id), ..Progress::default() };
        let enforce_step = || {
            let pending_count = change.generation.map_or(0, |it| self.log.get_pending(it).len());
            let total_count = change.audience_count;
            vec![StepProgress {
                name: "enforce",
                done_count: total_count - pending_count,
                total_count,
            }]
        };
        match change.kind {
            ChangeKind::Policy => {
                progress.steps = enforce_step();
                let is_queued = change.state == ChangeState::Queued;
                let mut earlier = self.rule_changes.iter().take_while(|it| it.id < id);
                let cause = earlier.find(|it| !is_queued || !it.are_flows_closed());
                progress.hold = cause.map(|it| Hold::EarlierChange(it.id));
                let running = self.rule_changes.iter().find(|it| it.id == id);
                progress.open_flows =
                    running.map(|it| self.list_open_flows(it)).unwrap_or_default();
            }
            ChangeKind::Renumber => {
                let renumber = self.renumber.as_ref().expect("an open renumber has state");
                progress.steps = self.list_renumber_steps(renumber);
                progress.hold = self.get_renumber_hold(renumber);
            }
            ChangeKind::KeyRotation => {
                progress.steps = self.list_rotation_steps(&self.rotations[&id])
            }
            ChangeKind::Revocation => progress.steps = enforce_step(),
        }
        if change.is_cut_off_held && !change.is_cut_off_approved {
            progress.hold = Some(Hold::CutOffApproval);
        }
        progress.pending_responses.sort_by_key(|response| (response.node_id, response.since));
        progress.pending_responses.dedup_by_key(|response| response.node_id);
        progress
    }

    /// Returns when change `id` stops waiting for `response`: at the node's cut-off, or at the
    /// end of its lease for the kinds of change that count leases.
    pub fn get_response_deadline(&self, id: ChangeId, response: &PendingResponse) -> ClusterTime {
        let (node, change) = (&self.nodes[response.node_id], self.changes.get(id));
        let counts_leases = matches!(change.kind, ChangeKind::Policy | ChangeKind::Revocation);
        if counts_leases && node.replica.is_none() {
            return node.lease.expires_at;
        }
        let cut_off_at =
            response.late_since.map(|since| change.deadline.max(since + self.settings.grace));
        cut_off_at.map_or(node.cut_off_at, |at| at.min(node.cut_off_at))
    }

    /// Lists what the open change `id` needs from nodes. A node can appear more than once.
    pub(crate) fn list_pending_responses(&self, id: ChangeId) -> Vec<PendingResponse> {
        match self.changes.get(id).kind {
            ChangeKind::Policy => {
                let Some(change) = self.rule_changes.iter().find(|it| it.id == id) else {
                    return Vec::new();
                };
                let mut nodes = self.log.get_pending(change.generation) & &self.nodes.reachable;
                let flows = self.list_open_flows(change);
                nodes.extend(flows.iter().flat_map(|flow| [flow.source.0, flow.destination.0]));
                iter_ids(&nodes)
                    .map(|id| PendingResponse::new(id, ResponseKind::Ack, change.started_at))
                    .collect()
            }
            ChangeKind::Renumber => self
                .renumber
                .iter()
                .flat_map(|it| self.list_pending_renumber_responses(it))
                .collect(),
            ChangeKind::KeyRotation => self.list_pending_rotation_responses(&self.rotations[&id]),
            ChangeKind::Revocation => self.list_pending_revocation_responses(id),
        }
    }

    /// Lists the nodes that have not acknowledged `generation`, optionally only those in `filter`.
    pub(crate) fn list_pending_acks(
        &self,
        generation: Generation,
        filter: Option<&RoaringBitmap>,
    ) -> Vec<PendingResponse> {
        let Some(since) = self.log.get_emitted_at(generation) else { return Vec::new() };
        iter_ids(self.log.get_pending(generation))
            .filter(|node_id| filter.is_none_or(|filter| filter.contains(node_id.0)))
            .map(|node_id| PendingResponse::new(node_id, ResponseKind::Ack, since))
            .collect()
    }
}
