//! Collects the progress of an open change from the part that runs it.

use crate::model::{ChangeId, NodeId};

use crate::node_map::iter_ids;
use crate::rule_change::OpenFlowIndex;
use crate::{ChangeKind, Mesh, PendingResponse, ResponseKind};

impl Mesh {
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
                let ends = self.get_awaited_generation(change).map(|it| flows.list_ends(it, true));
                let to_response = |end| PendingResponse::new(end, ResponseKind::Ack, since);
                iter_ids(&ends.unwrap_or_default()).map(to_response).collect()
            }
            ChangeKind::Policy => self.rule_changes.list_pending_responses(
                id,
                flows,
                self.deadlines.is_explicit(id),
                &self.common,
                is_included,
            ),
            ChangeKind::Renumber => self.get_open_renumber().list_pending_responses(&self.common),
            ChangeKind::KeyRotation => {
                self.rotations.list_pending_responses(id, &self.common, is_included)
            }
            ChangeKind::Revocation => self.revocations.list_pending_responses(id, &self.common),
        };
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
