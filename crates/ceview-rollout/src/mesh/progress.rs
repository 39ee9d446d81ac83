//! Collects the progress of an open change from the part that runs it.

use std::collections::BTreeSet;

use ceview_model::{ChangeId, Generation, NodeId, RuleSet};
use roaring::RoaringBitmap;

use crate::node_map::iter_ids;
use crate::rule_change::{Blocker, OpenFlowIndex};
use crate::{
    Change, ChangeKind, ChangeState, Hold, Mesh, PartName, PendingResponse, Progress, ResponseKind,
    StepProgress,
};

impl Mesh {
    /// Returns the progress of change `id`. Once that has ended, only the access that remains is set.
    pub fn get_progress(&self, id: ChangeId) -> Progress {
        let Ok(change) = self.changes.find(id) else { return Progress::default() };
        let flows = self.index_flows_of(change, &|_| true);
        let mut progress = Progress {
            open_flows: self.list_open_flows(change, &flows),
            old_keys: self.rotations.list_old_keys(id, &self.common),
            ..Progress::default()
        };
        if change.state >= ChangeState::Complete {
            return progress;
        }
        progress.pending_responses = self.list_responses_among(id, &flows, &|_| true);
        let enforce_step = || {
            let pending_count = self.deadlines.count_unacked(change, &self.common);
            let total_count = change.audience_count;
            vec![StepProgress {
                name: "enforce",
                done_count: total_count - pending_count,
                total_count,
            }]
        };
        let mut unsynced = self.common.members.recovery().awaited().clone();
        match change.kind {
            ChangeKind::Policy if change.state == ChangeState::Queued => {
                progress.steps = enforce_step();
                unsynced = self.add_queue_blockers(&change.part, &mut progress);
                unsynced |= self.add_reopened_flows(&change.part, &mut progress);
            }
            ChangeKind::Policy => {
                progress.steps = enforce_step();
                let own = self.rule_changes.find_open(change);
                let mut earlier = self.rule_changes.iter().take_while(|it| it.id != id);
                let oldest =
                    earlier.find(|it| own.is_some_and(|own| own.parts.intersects(&it.parts)));
                progress.hold = oldest.map(|it| Hold::EarlierChange(it.id));
                self.add_stage_progress(change, &mut progress);
            }
            ChangeKind::Renumber => {
                progress.steps = self.get_open_renumber().list_steps(&self.common);
                progress.hold = self.get_open_renumber().get_hold(&self.common);
                // Only the approval lets the deadline cut off the nodes that are still missing.
                if self.get_open_renumber().awaits_approval() && self.now() >= change.deadline {
                    progress.hold.get_or_insert(Hold::RetireApproval);
                }
            }
            ChangeKind::KeyRotation => {
                progress.steps = self.rotations.list_steps(id);
                progress.steps.extend(self.devices.get_client_step(id));
                progress.hold = self.rotations.find_predecessor(id).map(Hold::EarlierChange);
            }
            ChangeKind::Adoption => self.describe_adoption_progress(&mut progress),
            ChangeKind::Revocation | ChangeKind::Access => progress.steps = enforce_step(),
        }
        if change.state == ChangeState::Queued && change.kind != ChangeKind::Policy {
            unsynced.clear();
        }
        if !unsynced.is_empty() {
            progress.hold.get_or_insert(Hold::LostHistory { node_count: unsynced.len() });
            let nodes = iter_ids(&unsynced).filter_map(|node_id| self.get_node(node_id));
            progress.pending_responses.extend(nodes.map(|node| PendingResponse {
                node_id: node.id(),
                kind: ResponseKind::Ack,
                since: self.now(),
                late_since: None,
            }));
        }
        if let Some(hold) = self.common.members.recovery().get_removal_hold(self.now())
            && is_started_removal(change)
        {
            progress.hold.get_or_insert(hold);
        }
        if change.is_cut_off_held && !change.is_cut_off_approved {
            progress.hold = Some(Hold::CutOffApproval);
        }
        progress.pending_responses.sort_by_key(|response| (response.node_id, response.since));
        progress.pending_responses.dedup_by_key(|response| response.node_id);
        progress
    }

    /// Adds what keeps the rule changes of `part` queued, and returns the nodes that do so because of a restore.
    fn add_queue_blockers(&self, part: &PartName, progress: &mut Progress) -> RoaringBitmap {
        let (mut ends, mut unsynced, mut generations) =
            (RoaringBitmap::new(), RoaringBitmap::new(), BTreeSet::new());
        for blocker in self.read_queue(part, |it| self.rule_changes.list_blockers(it)) {
            match blocker {
                Blocker::Unsearched { generation } => _ = generations.insert(generation),
                Blocker::RemovedFlow { pair, generation } => {
                    ends.extend(self.common.iter_enforcers(pair).map(|end| end.0));
                    generations.insert(generation);
                }
                Blocker::LostHistory(node_id) => _ = unsynced.insert(node_id.0),
                Blocker::LostNodes if unsynced.is_empty() => {
                    progress.hold = Some(Hold::LostNodes { lease_end: None })
                }
                Blocker::LostNodes => {}
            }
        }
        let Some(&last) = generations.last() else { return unsynced };
        let (flows, parts) = self.read_queue(part, |it| self.rule_changes.index_blocking_flows(it));
        // No pair of a blocker is behind a later removal than `last`.
        progress.open_flows = flows.list_flows(last, &parts, &self.common, &RuleSet::default());
        progress.open_flows.retain(|flow| !flow.is_suspected);
        let mut started = self.rule_changes.iter();
        let cause = started.find(|it| !flows.list_ends(it.generation, &[]).is_empty());
        progress.hold = cause.map(|it| Hold::EarlierChange(it.id)).or(progress.hold);
        let since = cause.map_or(self.now(), |it| it.started_at);
        progress.pending_responses.extend(
            iter_ids(&ends).map(|end| {
                PendingResponse::new(end, ResponseKind::Ack, since).exempt_from_deadline()
            }),
        );
        unsynced
    }

    /// Lists every wait of change `id` that a restore causes. [`Progress::hold`] has at most one.
    pub fn list_restore_holds(&self, id: ChangeId) -> Vec<Hold> {
        let Ok(change) = self.changes.find_open(id) else { return Vec::new() };
        let recovery = self.common.members.recovery();
        let mut removal_hold = recovery.get_removal_hold(self.now());
        let mut node_count = 0;
        if change.state != ChangeState::Queued {
            node_count = recovery.awaited().len();
            removal_hold.take_if(|_| !is_started_removal(change));
        } else {
            let mut awaits_lost_nodes = false;
            let blockers = self.read_queue(&change.part, |it| self.rule_changes.list_blockers(it));
            for blocker in blockers.into_iter().take_while(|_| change.kind == ChangeKind::Policy) {
                node_count += u64::from(matches!(blocker, Blocker::LostHistory(_)));
                awaits_lost_nodes |= blocker == Blocker::LostNodes;
            }
            removal_hold.take_if(|_| !awaits_lost_nodes);
        }
        let unsynced_hold = (node_count > 0).then_some(Hold::LostHistory { node_count });
        unsynced_hold.into_iter().chain(removal_hold).collect()
    }

    /// Iterates over the nodes without which no change completes after a restore.
    pub fn iter_unsynced_node_ids(&self) -> impl Iterator<Item = NodeId> {
        iter_ids(self.common.members.recovery().awaited()).filter(|&id| self.get_node(id).is_some())
    }

    /// Returns whether `change` is enforced, and waits only for suspected instances (R33).
    pub fn is_provisional(&self, change: &Change) -> bool {
        let is_abort_enforced = change.is_aborting
            && change.state < ChangeState::Complete
            && change.enforced_unix_ms.is_some();
        (change.state == ChangeState::Enforced || is_abort_enforced)
            && self.has_lost_history_ended()
            && match change.kind {
                ChangeKind::Policy => self.rule_changes.find_open(change).is_some_and(|it| {
                    it.is_provisional && self.are_withdrawn_flows_suspected(change)
                }),
                ChangeKind::Access => {
                    self.has_withdrawn_flows(change) && self.are_withdrawn_flows_suspected(change)
                }
                ChangeKind::Revocation => {
                    self.revocations.awaits_only_suspects(change.id, &self.common)
                        && self.find_exposing_gateway(change.id).is_none()
                }
                ChangeKind::Renumber | ChangeKind::KeyRotation | ChangeKind::Adoption => false,
            }
    }

    /// Lists the open changes that wait for `node_id`.
    pub fn list_awaiting_changes(&self, node_id: NodeId) -> Vec<ChangeId> {
        if self.common.members.recovery().awaited().contains(node_id.0) {
            let started = self.iter_open_changes().filter(|it| it.state != ChangeState::Queued);
            return started.map(|change| change.id).collect();
        }
        let mut ids = Vec::from_iter(self.list_responses_of(node_id).into_iter().map(|(id, _)| id));
        if self.common.members.recovery().unconfirmed().contains(node_id.0) {
            ids.extend(
                self.iter_open_changes().filter(|it| is_started_removal(it)).map(|it| it.id),
            );
            ids.sort();
        }
        ids.dedup();
        ids
    }

    /// Lists what the open changes need from `node_id`, and reads only its own peerings for that.
    fn list_responses_of(&self, node_id: NodeId) -> Vec<(ChangeId, PendingResponse)> {
        let peers = self.common.peerings.get(node_id).keys();
        let scope: RoaringBitmap = peers.chain([&node_id]).map(|id| id.0).collect();
        // A flow between two revoked nodes outlives their peering.
        let is_revoked = !self.common.members[node_id].is_member();
        let is_included = |id: NodeId| is_revoked || scope.contains(id.0);
        let may_await = |change: &&Change| match self.get_awaited_generation(change) {
            Some(generation) => {
                self.common.members.may_enforce_older(node_id, generation, self.now())
            }
            None => change.generation.is_some(),
        };
        let flows = self.index_open_flows(Generation(0)..=self.head().generation, &is_included);
        let responses = self.iter_open_changes().filter(may_await).flat_map(|change| {
            let responses = self.list_responses_among(change.id, &flows, &is_included);
            responses.into_iter().filter(|it| it.node_id == node_id).map(|it| (change.id, it))
        });
        responses.collect()
    }

    /// Lists what the open change `id` needs from nodes, of which one can appear more than once. May
    /// omit the responses that concern a node which `is_included` rejects.
    pub(crate) fn list_responses_among(
        &self,
        id: ChangeId,
        flows: &OpenFlowIndex,
        is_included: &dyn Fn(NodeId) -> bool,
    ) -> Vec<PendingResponse> {
        let change = self.changes.get(id);
        let mut responses = match change.kind {
            ChangeKind::Policy if change.generation.is_none() => {
                let since = change.deadline - self.deadlines.get_duration(id);
                let ends = self
                    .get_awaited_generation(change)
                    .map(|it| self.list_deadline_ends(change, it, flows));
                let to_response = |end| PendingResponse::new(end, ResponseKind::Ack, since);
                iter_ids(&ends.unwrap_or_default()).map(to_response).collect()
            }
            ChangeKind::Policy if let Some(stage) = self.get_stage_of(change) => {
                self.list_stage_responses(stage)
            }
            ChangeKind::Policy => self.rule_changes.list_pending_responses(
                change,
                flows,
                self.deadlines.is_explicit(id),
                &self.common,
                is_included,
            ),
            ChangeKind::Renumber => self.get_open_renumber().list_pending_responses(&self.common),
            ChangeKind::KeyRotation => {
                let mut responses = self.list_client_responses(id, is_included);
                responses.extend(self.rotations.list_pending_responses(
                    id,
                    &self.common,
                    is_included,
                ));
                responses
            }
            ChangeKind::Adoption => self.adoption.list_pending_responses(&self.common),
            ChangeKind::Revocation => {
                let mut responses = self.list_exposure_responses(id);
                responses.extend(self.revocations.list_pending_responses(id, &self.common));
                responses
            }
            ChangeKind::Access => Vec::new(),
        };
        responses.extend(self.list_access_responses(change));
        if change.kind == ChangeKind::Policy {
            responses.retain(|response| !self.common.is_unenrolled(response.node_id));
        }
        for response in &mut responses {
            let node = &self.common.members[response.node_id];
            if self.get_key_grace_end(response).is_some() {
                response.late_since.get_or_insert(response.since);
            }
            // Cutting off the current instance would not stop an earlier one.
            response.late_since.take_if(|_| {
                node.get_earlier_lease_end(self.now()).is_some()
                    && self.find_earlier_instance_hold(id, node).is_some()
            });
        }
        responses
    }
}

fn is_started_removal(change: &Change) -> bool {
    matches!(change.kind, ChangeKind::Policy | ChangeKind::Revocation | ChangeKind::Access)
        && change.state != ChangeState::Queued
}
