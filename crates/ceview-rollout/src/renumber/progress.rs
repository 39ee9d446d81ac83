//! Says how far a renumber is, and what it waits for.

use roaring::RoaringBitmap;

use super::Renumber;
use crate::common::Common;
use crate::{Hold, PendingResponse, ResponseKind, StepProgress};

impl Renumber {
    pub fn list_pending_responses(&self, common: &Common) -> Vec<PendingResponse> {
        if let Some(retire) = self.retire {
            let acks =
                common.generations.list_pending_acks(retire, Some(common.members.reachable()));
            return acks.into_iter().map(PendingResponse::exempt_from_deadline).collect();
        }
        let waves = self.waves.iter();
        let mut responses: Vec<_> = waves
            .flat_map(|&wave| common.generations.list_pending_acks(wave, Some(&self.users)))
            .collect();
        for node in self.iter_unswitched(common).map(|node_id| &common.members[node_id]) {
            if common.members.get_acked(node.id()) < self.accept {
                // A node that enrolled or resynced since has to acknowledge its snapshot instead.
                let is_pending = common.generations.get_pending(self.accept).contains(node.id().0);
                let emitted_at =
                    common.generations.get_emitted_at(self.accept).filter(|_| is_pending);
                responses.push(PendingResponse::new(
                    node.id(),
                    ResponseKind::Ack,
                    emitted_at.unwrap_or(node.offline_since),
                ));
            } else if self.unstored.contains(node.id().0) {
                let since = common.generations.get_emitted_at(self.accept).unwrap_or(common.now());
                let response = PendingResponse::new(node.id(), ResponseKind::StoredRange, since);
                responses.push(response.exempt_from_deadline());
            }
        }
        responses.extend(self.iter_dropped_users(common).filter_map(|(node_id, generation)| {
            Some(PendingResponse::new(
                node_id,
                ResponseKind::Ack,
                common.generations.get_emitted_at(generation)?,
            ))
        }));
        // No node is late for a retirement that waits for the operator anyway (R18).
        if self.holds.get_hold(common).is_some() {
            responses.iter_mut().for_each(|response| response.late_since = None);
        }
        responses
    }

    /// Returns the nodes that will switch without the operator.
    pub fn list_unswitched_nodes(&self) -> RoaringBitmap {
        self.holds.exclude_held(&self.unswitched)
    }

    pub fn awaits_approval(&self) -> bool {
        self.awaits_approval
    }

    pub fn awaits_operator(&self, common: &Common) -> bool {
        self.retire.is_none() && (self.awaits_approval || self.holds.get_hold(common).is_some())
    }

    /// Returns whether the retirement would have to wait even if every node had answered (R18).
    pub fn awaits_operator_or_drain(&self, common: &Common) -> bool {
        self.awaits_operator(common) || self.get_hold(common).is_some()
    }

    pub fn get_hold(&self, common: &Common) -> Option<Hold> {
        self.get_unretired_plan()?;
        if let Some(hold) = self.holds.get_hold(common) {
            return Some(hold);
        }
        let ends_at = self.drain_ends_at?;
        Some(if self.awaits_approval { Hold::RetireApproval } else { Hold::Drain { ends_at } })
    }

    pub fn list_steps(&self, common: &Common) -> Vec<StepProgress> {
        let active = &self.participants & common.members.active();
        let mut switched = &active - &self.unswitched;
        self.waves.iter().for_each(|&wave| switched -= common.generations.get_pending(wave));
        let count_acked =
            |generation| active.difference_len(common.generations.get_pending(generation));
        let step = |name, done_count| StepProgress { name, done_count, total_count: active.len() };
        let retire = step("retire", self.retire.map_or(0, count_acked));
        if self.is_reverting {
            return vec![step("revert", switched.len()), retire];
        }
        vec![step("accept", count_acked(self.accept)), step("switch", switched.len()), retire]
    }
}
