//! Says how far an open change is, and what it waits for. Deadlines use the same list of debts.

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
    /// The nodes that the change waits for, each with its oldest debt, in ID order.
    pub debts: Vec<Debt>,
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
pub enum DebtKind {
    #[display("ack")]
    Ack,
    #[display("new_keys")]
    NewKeys,
    #[display("confirmation")]
    Confirmation,
}

/// Something that a change needs from one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Debt {
    pub node_id: NodeId,
    pub kind: DebtKind,
    pub since: ClusterTime,
    /// When the grace period started, or `None` if this debt cannot get the node cut off (R18).
    pub late_since: Option<ClusterTime>,
}

impl Debt {
    pub(crate) fn new(node_id: NodeId, kind: DebtKind, since: ClusterTime) -> Self {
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
        let mut progress = Progress { debts: self.list_debts(id), ..Progress::default() };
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
                let cause = earlier.find(|it| !is_queued || !it.is_sealed());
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
        progress.debts.sort_by_key(|debt| (debt.node_id, debt.since));
        progress.debts.dedup_by_key(|debt| debt.node_id);
        progress
    }

    /// Returns when `debt` of change `id` ends unless the node pays it: at its cut-off, or at the
    /// end of its lease for the kinds of change that count leases.
    pub fn get_debt_expiry(&self, id: ChangeId, debt: &Debt) -> ClusterTime {
        let (node, change) = (&self.nodes[debt.node_id], self.changes.get(id));
        let counts_leases = matches!(change.kind, ChangeKind::Policy | ChangeKind::Revocation);
        if counts_leases && node.replica.is_none() {
            return node.lease.expires_at;
        }
        let cut_off_at =
            debt.late_since.map(|since| change.deadline.max(since + self.settings.grace));
        cut_off_at.map_or(node.cut_off_at, |at| at.min(node.cut_off_at))
    }

    /// Lists what the open change `id` needs from nodes. A node can appear more than once.
    pub(crate) fn list_debts(&self, id: ChangeId) -> Vec<Debt> {
        match self.changes.get(id).kind {
            ChangeKind::Policy => {
                let Some(change) = self.rule_changes.iter().find(|it| it.id == id) else {
                    return Vec::new();
                };
                let mut nodes = self.log.get_pending(change.generation) & &self.nodes.reachable;
                let flows = self.list_open_flows(change);
                nodes.extend(flows.iter().flat_map(|flow| [flow.source.0, flow.destination.0]));
                iter_ids(&nodes).map(|id| Debt::new(id, DebtKind::Ack, change.started_at)).collect()
            }
            ChangeKind::Renumber => {
                self.renumber.iter().flat_map(|it| self.list_renumber_debts(it)).collect()
            }
            ChangeKind::KeyRotation => self.list_rotation_debts(&self.rotations[&id]),
            ChangeKind::Revocation => self.list_revocation_debts(id),
        }
    }

    /// Lists the nodes that owe an ack of `generation`, optionally only those in `filter`.
    pub(crate) fn list_ack_debts(
        &self,
        generation: Generation,
        filter: Option<&RoaringBitmap>,
    ) -> Vec<Debt> {
        let Some(since) = self.log.get_emitted_at(generation) else { return Vec::new() };
        iter_ids(self.log.get_pending(generation))
            .filter(|node_id| filter.is_none_or(|filter| filter.contains(node_id.0)))
            .map(|node_id| Debt::new(node_id, DebtKind::Ack, since))
            .collect()
    }
}
