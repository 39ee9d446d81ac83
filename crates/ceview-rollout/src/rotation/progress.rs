//! Says how far a rotation is, and which responses it waits for.

use ceview_model::control::ANSWER_TIMEOUT;
use ceview_model::{ChangeId, NodeId};
use roaring::RoaringBitmap;

use super::resync::iter_unaware_peers;
use super::{KeyPhase, Rotations};
use crate::common::Common;
use crate::node_map::iter_ids;
use crate::{ClusterTime, Node, PendingResponse, ResponseKind, StepProgress};

/// A node is reported offline only after a silence of at least [`ANSWER_TIMEOUT`].
fn get_silence_start(node: &Node, common: &Common) -> ClusterTime {
    // A resync resets `offline_since` without any silence.
    match common.version.counts_all_lateness() || node.acked < node.snapshot_generation {
        true => node.offline_since,
        false => {
            ClusterTime(node.offline_since.0.saturating_sub(ANSWER_TIMEOUT.as_millis() as u64))
        }
    }
}

impl Rotations {
    pub fn list_pending_responses(&self, id: ChangeId, common: &Common) -> Vec<PendingResponse> {
        let (rotation, Common { members, generations, .. }) = (&self.open[&id], common);
        let accept_waves = rotation.accepting.iter().map(|wave| wave.generation);
        let live_waves = accept_waves.chain(rotation.retire_waves.iter().copied());
        let mut responses: Vec<_> = live_waves
            .flat_map(|wave| generations.list_pending_acks(wave, Some(members.reachable())))
            .map(|ack| ack.exempt_from_deadline(common.version))
            .collect();
        responses
            .extend(generations.list_pending_acks(rotation.request, Some(&rotation.generating)));
        // The gate counts confirmations. A node that owes one is late for that.
        let switch_acks = rotation
            .switch_waves
            .iter()
            .flat_map(|&wave| generations.list_pending_acks(wave, None));
        responses.extend(switch_acks.map(|ack| ack.exempt_from_deadline(common.version)));
        let mut confirmers = RoaringBitmap::new();
        for owner in [&rotation.generating, &rotation.switched, &rotation.queued]
            .into_iter()
            .flat_map(iter_ids)
        {
            // A node that is online and has the generation is never late: its peer may be the
            // frozen one.
            let build_response = |node_id, kind, generation, since: ClusterTime| {
                let (node, since): (&Node, _) = (&members[node_id], since.max(rotation.started_at));
                let late_since = match node.acked < generation
                    && !common.version.counts_all_lateness()
                {
                    true => Some(since),
                    false => {
                        node.replica.is_none().then(|| since.max(get_silence_start(node, common)))
                    }
                };
                PendingResponse { node_id, kind, since, late_since }
            };
            let get_emitted_at =
                |generation| generations.get_emitted_at(generation).unwrap_or_default();
            match self.keys.get_phase(owner) {
                &KeyPhase::Generating { request, .. } => {
                    let since = match common.version.counts_all_lateness() {
                        true => rotation.started_at,
                        false => get_emitted_at(request),
                    };
                    responses.push(build_response(owner, ResponseKind::NewKeys, request, since));
                }
                KeyPhase::Switched { switch, .. } => {
                    // The owner cannot confirm before its peers have, so it is listed only after
                    // them, unless it is late itself.
                    let unlisted =
                        iter_ids(&switch.unconfirmed).filter(|id| !confirmers.contains(id.0));
                    let first_index = responses.len();
                    responses.extend(
                        unlisted
                            .map(|id| {
                                build_response(
                                    id,
                                    ResponseKind::Confirmation,
                                    switch.generation,
                                    switch.switched_at,
                                )
                            })
                            .filter(|it| {
                                it.node_id != owner
                                    || switch.unconfirmed.len() == 1
                                    || it.late_since.is_some()
                            }),
                    );
                    // A node that is not late for this owner can be for one that switched later.
                    let is_final = |it: &&PendingResponse| {
                        it.late_since.is_some() || generations.get_backlog(it.node_id).is_empty()
                    };
                    confirmers.extend(
                        responses[first_index..].iter().filter(is_final).map(|it| it.node_id.0),
                    );
                }
                KeyPhase::Resynced { generation, unaware_peers, .. } => {
                    let peers =
                        iter_unaware_peers(owner, iter_ids(unaware_peers), *generation, common);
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
        responses
    }

    /// Lists the connected nodes that count as late for a confirmation. One needs both ends of a
    /// tunnel, and either may be the silent one. The end with fewer peers is charged, but only if it
    /// `has_used_grace` by its own lateness and the other end is responsive.
    pub fn list_stalled_confirmations(
        &self,
        id: ChangeId,
        common: &Common,
        has_used_grace: impl Fn(NodeId) -> bool,
    ) -> Vec<PendingResponse> {
        let (rotation, mut responses) = (&self.open[&id], Vec::new());
        let count_peers = |node_id| common.peerings.get(node_id).len();
        for owner in iter_ids(&rotation.switched).chain(iter_ids(&rotation.queued)) {
            let Some(switch) = self.keys.get_phase(owner).get_switch() else { continue };
            let is_responsive =
                |node: &Node| node.replica.is_some() && node.acked >= switch.generation;
            let awaits_only_owner = switch.unconfirmed.iter().eq([owner.0]);
            let peers = common.peerings.get(owner).keys().copied();
            for peer in
                peers.filter(|peer| awaits_only_owner || switch.unconfirmed.contains(peer.0))
            {
                for (node_id, other) in [(owner, peer), (peer, owner)] {
                    if switch.unconfirmed.contains(node_id.0)
                        && has_used_grace(node_id)
                        && count_peers(node_id) <= count_peers(other)
                        && is_responsive(&common.members[other])
                    {
                        responses.push(PendingResponse::new(
                            node_id,
                            ResponseKind::Confirmation,
                            switch.switched_at,
                        ));
                    }
                }
            }
        }
        responses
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
