//! Says how far a rotation is, and which responses it waits for.

use std::time::Duration;

use ceview_model::{ChangeId, NodeId};
use roaring::{MultiOps, RoaringBitmap};

use super::resync::iter_unaware_peers;
use super::{KeyPhase, Rotation, Rotations};
use crate::common::Common;
use crate::node_bits::NodeBits;
use crate::node_map::iter_ids;
use crate::{ClusterTime, Node, PendingResponse, ResponseKind, StepProgress};

impl Rotations {
    /// Omits what the keys of nodes that `is_included` rejects wait for.
    pub fn list_pending_responses(
        &self,
        id: ChangeId,
        common: &Common,
        is_included: &dyn Fn(NodeId) -> bool,
    ) -> Vec<PendingResponse> {
        let (rotation, Common { members, generations, .. }) = (&self.open[&id], common);
        let accept_waves = rotation.accepting.iter().map(|wave| wave.generation);
        let live_waves = accept_waves.chain(rotation.retire_waves.iter().copied());
        let mut responses: Vec<_> = live_waves
            .flat_map(|wave| generations.list_pending_acks(wave, Some(members.reachable())))
            .map(PendingResponse::exempt_from_deadline)
            .collect();
        responses
            .extend(generations.list_pending_acks(rotation.request, Some(&rotation.generating)));
        // The gate counts confirmations. A node that owes one is late for that.
        // A hub lacks hundreds of waves, and only its oldest one is listed.
        let mut listed = RoaringBitmap::new();
        for &wave in &rotation.switch_waves {
            let nodes = generations.get_pending(wave) - &listed;
            let since = generations.get_emitted_at(wave).unwrap_or_default();
            let to_response =
                |id| PendingResponse::new(id, ResponseKind::Ack, since).exempt_from_deadline();
            responses.extend(iter_ids(&nodes).map(to_response));
            listed |= nodes;
        }
        let mut confirmers = NodeBits::default();
        let owners = [&rotation.generating, &rotation.switched, &rotation.queued];
        for owner in owners.into_iter().flat_map(iter_ids).filter(|&owner| is_included(owner)) {
            self.append_key_responses(&mut responses, &mut confirmers, rotation, owner, common);
        }
        responses
    }

    /// Appends what the keys of `owner` wait for, except the confirmations of nodes that are in
    /// `confirmers` already.
    fn append_key_responses(
        &self,
        responses: &mut Vec<PendingResponse>,
        confirmers: &mut NodeBits,
        rotation: &Rotation,
        owner: NodeId,
        common: &Common,
    ) {
        // A node that acknowledges everything is never late: its peer may be the silent one.
        let build_response = |node_id, kind, generation, since: ClusterTime| {
            let (node, since): (&Node, _) =
                (&common.members[node_id], since.max(rotation.started_at));
            let late_since = match common.members.get_acked(node.id()) < generation {
                true => Some(since),
                false => common.get_silence_start(node).map(|start| start.max(since)),
            };
            PendingResponse { node_id, kind, since, late_since }
        };
        let get_emitted_at =
            |generation| common.generations.get_emitted_at(generation).unwrap_or_default();
        match self.keys.get_phase(owner) {
            &KeyPhase::Generating { request, .. } => {
                let since = get_emitted_at(request);
                responses.push(build_response(owner, ResponseKind::NewKeys, request, since));
            }
            KeyPhase::Switched { switch, .. } => {
                let unconfirmed = self
                    .list_unconfirmed_among(owner, switch, common, |it| !confirmers.contains(it));
                let is_last = || self.list_unconfirmed(owner, switch, common).len() == 1;
                for id in iter_ids(&unconfirmed) {
                    let (generation, since) = (switch.generation, switch.switched_at);
                    let response =
                        build_response(id, ResponseKind::Confirmation, generation, since);
                    // The owner cannot confirm before its peers have, so it is listed only after
                    // them, unless it is late itself.
                    if id != owner
                        || response.late_since.is_some()
                        || unconfirmed.len() == 1 && is_last()
                    {
                        confirmers.insert(id);
                        responses.push(response);
                    }
                }
            }
            KeyPhase::Resynced { generation, unaware_peers, .. } => {
                let peers = iter_unaware_peers(owner, iter_ids(unaware_peers), *generation, common);
                let since = get_emitted_at(*generation);
                responses.extend(
                    peers.map(|id| build_response(id, ResponseKind::Ack, *generation, since)),
                );
            }
            KeyPhase::Stable
            | KeyPhase::Missed(_)
            | KeyPhase::Offered { .. }
            | KeyPhase::Accepting { .. } => {}
        }
    }

    /// Returns the reachable ends of the confirmations that have been awaited for `min_age`.
    pub fn list_unconfirmed_ends(
        &self,
        id: ChangeId,
        min_age: Duration,
        common: &Common,
    ) -> RoaringBitmap {
        let (rotation, mut ends) = (&self.open[&id], RoaringBitmap::new());
        for owner in iter_ids(&rotation.switched).chain(iter_ids(&rotation.queued)) {
            if let Some(switch) = self.keys.get_phase(owner).get_switch()
                && common.now() >= switch.switched_at + min_age
            {
                ends.extend(self.list_unconfirmed(owner, switch, common).iter().chain([owner.0]));
            }
        }
        ends & common.members.reachable()
    }

    /// Returns the nodes of rotation `id` that have yet to offer keys, and those between that and their switch.
    pub fn list_unswitched_nodes(&self, id: ChangeId) -> [RoaringBitmap; 2] {
        let rotation = &self.open[&id];
        let keyless = &rotation.queued | &rotation.generating;
        let others = rotation.iter_unswitched().union() - &keyless;
        [keyless, others]
    }

    /// Returns the nodes that an open rotation has yet to ask for new keys.
    pub fn list_queued_nodes(&self) -> RoaringBitmap {
        self.open.values().map(|rotation| &rotation.queued).union()
    }

    /// Returns the nodes that a rotation has asked for new keys, and that have offered none.
    pub fn list_generating_nodes(&self) -> RoaringBitmap {
        self.open.values().map(|rotation| &rotation.generating).union()
    }

    /// Returns the open rotations that have some of `nodes`, oldest first, and those nodes.
    pub fn find_overlaps(&self, nodes: &RoaringBitmap) -> (Vec<ChangeId>, RoaringBitmap) {
        let (mut ids, mut shared) = (Vec::new(), RoaringBitmap::new());
        for (&id, rotation) in self.open.iter() {
            let overlap = rotation.iter_sets().map(|set| set & nodes).union();
            ids.extend((!overlap.is_empty()).then_some(id));
            shared |= overlap;
        }
        (ids, shared)
    }

    /// Returns those of `nodes` that keep an older key for their offline peers, since a resync or a takeover.
    pub fn select_resynced(&self, nodes: &RoaringBitmap) -> RoaringBitmap {
        &self.resynced & nodes
    }

    /// Returns the oldest rotation that a node of rotation `id` has to finish first.
    pub fn find_predecessor(&self, id: ChangeId) -> Option<ChangeId> {
        iter_ids(&self.open[&id].queued)
            .filter_map(|id| self.keys.get_phase(id).get_rotation())
            .min()
    }

    pub fn list_steps(&self, id: ChangeId) -> Vec<StepProgress> {
        let rotation = &self.open[&id];
        let retired = rotation.retired_count;
        let switched = retired + rotation.switched.len() + rotation.confirmed.len();
        let accepted =
            switched + rotation.accepting.iter().map(|wave| wave.nodes.len()).sum::<u64>();
        let generated = accepted + rotation.offered.len();
        let total_count = generated + rotation.generating.len() + rotation.queued.len();
        [("generate", generated), ("accept", accepted), ("switch", switched), ("retire", retired)]
            .map(|(name, done_count)| StepProgress { name, done_count, total_count })
            .into()
    }
}
