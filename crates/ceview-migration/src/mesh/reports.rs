//! Applies a replica's batch of node reports.

use crate::model::{Endpoints, Generation, NodeId};

use super::peerings::PeeringDraft;
use crate::generations::Draft;
use crate::{Mesh, ReplicaId, Report};

/// Bounds the backlog of a node whose disk fails, counted back from its previous acknowledgement.
/// A node that restarts from an earlier generation loads a snapshot.
const MAX_UNSTORED_GENERATION_COUNT: u64 = 1024;

impl Mesh {
    pub(super) fn apply_reports(&mut self, replica: ReplicaId, reports: &[(NodeId, Report)]) {
        let now = self.now();
        let mut peerings = PeeringDraft::default();
        let (mut resyncs, mut deferred_rotations) = (Draft::default(), Vec::new());
        for &(node_id, ref report) in reports {
            let Some(node) = self.common.members.get(node_id) else { continue };
            let has_moved = node.replica.is_some_and(|current| current != replica);
            match report {
                Report::Offline if node.replica == Some(replica) => {
                    self.common.members.set_presence(node_id, None, now);
                }
                // Resyncs have their own pass, since they change who receives a generation.
                Report::Offline | Report::Resync(_) => {}
                _ if !node.is_active() => {}
                // These overwrite, so a replica that the node has left must not deliver them late.
                Report::Status(_)
                | Report::SetEndpoints(_)
                | Report::Path(_)
                | Report::ProxyListener(_)
                    if has_moved => {}
                // Both sessions end: `replica` may only have lagged, and otherwise the node has to
                // repeat what the late `Identify` and `Lock` have overwritten.
                &Report::OnlineSince(time)
                    if node.replica != Some(replica) && time < node.admitted_at => {}
                Report::Online | Report::OnlineSince(_) => {
                    if let &Report::OnlineSince(time) = report {
                        self.common.members.record_admission(node_id, time);
                    }
                    self.address_reports.record_connection(node_id);
                    self.common.members.connect(node_id, replica, now)
                }
                Report::Identify { instance, release } => {
                    self.common.members.identify(node_id, *instance, release, now)
                }
                &Report::Ack { epoch, generation } => {
                    self.record_ack(node_id, epoch, generation, generation)
                }
                &Report::EarlyAck { epoch, generation, stored } => {
                    self.record_ack(node_id, epoch, generation, stored)
                }
                Report::Status(status) => {
                    if status.is_forwarding {
                        self.discard_unconfirmed_report(node_id);
                    }
                    self.common.members.set_status(node_id, status.clone())
                }
                &Report::Lock(lock_id) => self.common.members.record_lock(node_id, lock_id, now),
                Report::Path(path) => self.common.members.set_path(node_id, *path),
                Report::ProxyListener(listener) => {
                    self.common.members.set_proxy_listener(node_id, listener.clone())
                }
                Report::Addresses(report) => {
                    self.record_address_report(node_id, replica, report);
                }
                // That session has ended, so the node could neither use this lease nor release it.
                Report::RequestLease { .. }
                    if node.replica != Some(replica)
                        && !self.common.version.precedes_version_5() => {}
                Report::RequestLease { .. } => {
                    if !self.common.version.precedes_version_5() {
                        self.common.members.forget_released_lease(node_id);
                    }
                    let (head, settings) = (self.head(), &self.common.settings);
                    self.common.members.extend_lease(node_id, now, settings);
                    if !self.common.version.precedes_version_5() {
                        self.common.members.suspect_stored_lease(
                            node_id,
                            head.generation,
                            now,
                            settings,
                        );
                    }
                }
                Report::ReleaseLease { epoch } => {
                    self.common.members.release_lease(node_id, *epoch)
                }
                Report::OfferKeys { request, keys } => {
                    self.rotations.accept_offer(node_id, *request, **keys);
                }
                Report::ConfirmKeys { generation, owners } => {
                    for &owner in owners {
                        self.rotations.confirm_key(owner, node_id, *generation);
                    }
                }
                Report::RequestPeering(target) => match self.resolve_peer_target(node_id, target) {
                    Ok(peer) => self.add_peering(&mut peerings, node_id, peer),
                    Err(_) => {
                        self.record_refused_target(node_id, target);
                    }
                },
                Report::Idle(peers) => {
                    for &peer in peers {
                        self.mark_idle(&mut peerings.draft, node_id, peer);
                    }
                }
                Report::OldAddressUses(uses) => {
                    uses.iter().for_each(|&old_use| self.record_old_address_use(node_id, old_use))
                }
                Report::SetEndpoints(endpoints) => {
                    self.set_endpoints(node_id, endpoints, &mut peerings)
                }
            }
        }
        self.common.publish_unless_empty(peerings.draft);
        for (node_id, report) in reports {
            if let Report::Resync(resync) = report
                && self
                    .common
                    .members
                    .get(*node_id)
                    .is_some_and(|node| node.incarnation == resync.incarnation)
            {
                self.resync_node(&mut resyncs, *node_id, resync, &mut deferred_rotations);
            }
        }
        self.common.publish_unless_empty(resyncs);
        self.start_deferred_rotation(deferred_rotations);
    }

    fn record_ack(&mut self, node_id: NodeId, epoch: u64, acked: Generation, stored: Generation) {
        let (node, head) = (&self.common.members[node_id], self.head());
        if epoch != head.epoch || !(node.acked..=head.generation).contains(&acked) {
            return;
        }
        let min_stored = Generation(node.acked.0.saturating_sub(MAX_UNSTORED_GENERATION_COUNT));
        let stored = stored.clamp(node.get_stored().max(min_stored), acked);
        self.common.generations.record_ack(node_id, node.acked, acked, stored);
        self.common.members.set_acked(node_id, acked, stored);
    }

    fn set_endpoints(
        &mut self,
        node_id: NodeId,
        endpoints: &Endpoints,
        peerings: &mut PeeringDraft,
    ) {
        let version = self.common.members[node_id].endpoints.version;
        let mut endpoints = Endpoints { version, ..endpoints.clone() };
        endpoints.direct.truncate(Endpoints::MAX_DIRECT_COUNT);
        if endpoints == *self.common.members[node_id].endpoints {
            return;
        }
        // A peer ignores endpoints that arrive before the generation that adds the node.
        if peerings.has_record(node_id) {
            self.common.publish(std::mem::take(peerings).draft);
        }
        self.common.members.set_endpoints(node_id, endpoints);
    }
}
