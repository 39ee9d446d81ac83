//! Says how far a renumber is, and what it waits for.

use roaring::RoaringBitmap;

use super::Renumber;
use crate::node::iter_ids;
use crate::{Hold, Mesh, PendingResponse, ResponseKind, StepProgress};

impl Mesh {
    pub(crate) fn list_pending_renumber_responses(
        &self,
        renumber: &Renumber,
    ) -> Vec<PendingResponse> {
        if let Some(retire) = renumber.retire {
            return self.list_pending_acks(retire, Some(&self.nodes.reachable));
        }
        let waves = renumber.waves.iter();
        let mut responses: Vec<_> =
            waves.flat_map(|&wave| self.list_pending_acks(wave, Some(&renumber.users))).collect();
        for node in self.iter_unswitched(renumber).map(|node_id| &self.nodes[node_id]) {
            if node.acked < renumber.accept {
                // A node that enrolled or resynced since has to acknowledge its snapshot instead.
                let is_pending = self.log.get_pending(renumber.accept).contains(node.id().0);
                let emitted_at = self.log.get_emitted_at(renumber.accept).filter(|_| is_pending);
                responses.push(PendingResponse::new(
                    node.id(),
                    ResponseKind::Ack,
                    emitted_at.unwrap_or(node.offline_since),
                ));
            }
        }
        responses.extend(self.iter_dropped_users(renumber).filter_map(|(node_id, generation)| {
            Some(PendingResponse::new(
                node_id,
                ResponseKind::Ack,
                self.log.get_emitted_at(generation)?,
            ))
        }));
        responses
    }

    pub(crate) fn get_renumber_hold(&self, renumber: &Renumber) -> Option<Hold> {
        let ends_at = renumber.drain_ends_at.filter(|_| renumber.retire.is_none())?;
        Some(if renumber.awaits_approval { Hold::RetireApproval } else { Hold::Drain { ends_at } })
    }

    pub(crate) fn list_renumber_steps(&self, renumber: &Renumber) -> Vec<StepProgress> {
        let mut active = renumber.participants.clone();
        active -= iter_ids(&renumber.participants)
            .filter(|&id| !self.nodes[id].is_active())
            .map(|id| id.0)
            .collect::<RoaringBitmap>();
        let mut switched = &active - &renumber.unswitched;
        renumber.waves.iter().for_each(|&wave| switched -= self.log.get_pending(wave));
        let count_acked = |generation| active.difference_len(self.log.get_pending(generation));
        let step = |name, done_count| StepProgress { name, done_count, total_count: active.len() };
        let retire = step("retire", renumber.retire.map_or(0, count_acked));
        if renumber.is_reverting {
            return vec![step("revert", switched.len()), retire];
        }
        vec![step("accept", count_acked(renumber.accept)), step("switch", switched.len()), retire]
    }
}
