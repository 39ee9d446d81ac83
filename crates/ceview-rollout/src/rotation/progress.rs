//! Says how far a rotation is, and which responses it waits for.

use ceview_model::{ChangeId, NodeId};
use roaring::RoaringBitmap;

use super::Rotations;
use crate::common::Common;
use crate::node_map::iter_ids;
use crate::{ClusterTime, Node, PendingResponse, ResponseKind, StepProgress};

impl Rotations {
    pub fn list_pending_responses(&self, id: ChangeId, common: &Common) -> Vec<PendingResponse> {
        let (rotation, Common { members, generations, .. }) = (&self.open[&id], common);
        let accept_waves = rotation.accepting.iter().map(|wave| wave.generation);
        let live_waves = accept_waves.chain(rotation.retire_waves.iter().copied());
        let mut responses: Vec<_> = live_waves
            .flat_map(|wave| generations.list_pending_acks(wave, Some(members.reachable())))
            .collect();
        responses
            .extend(generations.list_pending_acks(rotation.request, Some(&rotation.generating)));
        responses.extend(
            rotation
                .switch_waves
                .iter()
                .flat_map(|&wave| generations.list_pending_acks(wave, None)),
        );
        // A node that is online is never late for a confirmation: its peer may be the frozen one.
        let build_response = |node_id, kind, since: ClusterTime| {
            let node: &Node = &members[node_id];
            let late_since = node.replica.is_none().then(|| since.max(node.offline_since));
            PendingResponse { node_id, kind, since, late_since }
        };
        responses.extend(
            iter_ids(&rotation.generating)
                .map(|id| build_response(id, ResponseKind::NewKeys, rotation.started_at)),
        );
        let mut confirmers = RoaringBitmap::new();
        for owner in iter_ids(&rotation.switched) {
            let switch = self.keys.get_phase(owner).get_switch().expect("the node is switched");
            // The owner cannot confirm before its peers have, so it is listed only after them.
            let is_awaited = |&id: &NodeId| {
                id != owner || switch.unconfirmed.len() == 1 || members[id].replica.is_none()
            };
            let new_confirmers = iter_ids(&switch.unconfirmed)
                .filter(is_awaited)
                .filter(|id| confirmers.insert(id.0));
            responses.extend(
                new_confirmers
                    .map(|id| build_response(id, ResponseKind::Confirmation, switch.switched_at)),
            );
        }
        responses
    }

    pub fn list_steps(&self, id: ChangeId) -> Vec<StepProgress> {
        let rotation = &self.open[&id];
        let retired = rotation.retired_count;
        let switched = retired + rotation.switched.len() + rotation.confirmed.len();
        let accepted =
            switched + rotation.accepting.iter().map(|wave| wave.nodes.len()).sum::<u64>();
        let generated = accepted + rotation.offered.len();
        let total_count = generated + rotation.generating.len();
        [("generate", generated), ("accept", accepted), ("switch", switched), ("retire", retired)]
            .map(|(name, done_count)| StepProgress { name, done_count, total_count })
            .into()
    }
}
