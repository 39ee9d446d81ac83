//! Applies a replica's batch of node reports.

use ceview_model::{Endpoints, NodeId};

use super::peerings::PeeringDraft;
use crate::generations::Draft;
use crate::{Ack, Mesh, NodeSet, Notice, Observer, ReplicaId, Report};

impl Mesh {
    /// Applies the batch `sequence` of `replica`, unless a later one has been applied.
    pub(super) fn apply_batch(
        &mut self,
        replica: ReplicaId,
        sequence: u64,
        acks: &[(NodeSet, Ack)],
        reports: &[(NodeId, &Report)],
        observer: &mut dyn Observer,
    ) {
        let now = self.now();
        self.common.members.track_failovers(replica, reports, now);
        if self.common.members.record_batch(replica, sequence, now) {
            self.apply_acks(acks);
            self.apply_reports(replica, reports, observer);
        }
    }

    fn iter_known_ids<'a>(&self, nodes: &'a NodeSet) -> impl Iterator<Item = NodeId> + use<'a> {
        let next_id = self.common.members.get_next_id();
        nodes.iter().take_while(move |&node_id| node_id < next_id)
    }

    pub(super) fn expand_report_sets<'a>(
        &self,
        sets: &'a [(NodeSet, Report)],
    ) -> Vec<(NodeId, &'a Report)> {
        let expand =
            |(nodes, report): &'a (_, _)| self.iter_known_ids(nodes).map(move |id| (id, report));
        sets.iter().flat_map(expand).collect()
    }

    pub(super) fn apply_acks(&mut self, acks: &[(NodeSet, Ack)]) {
        for (nodes, ack) in acks {
            self.record_acks(self.iter_known_ids(nodes), *ack);
        }
    }

    fn apply_reports(
        &mut self,
        replica: ReplicaId,
        reports: &[(NodeId, &Report)],
        observer: &mut dyn Observer,
    ) {
        let now = self.now();
        let mut peerings = PeeringDraft::default();
        let (mut resyncs, mut deferred_rotations) = (Draft::default(), Vec::new());
        for &(node_id, report) in reports {
            // A watermark is the most frequent report of a rotation, and needs nothing of its node.
            if let Report::ConfirmKeysThrough { generation, exceptions } = report {
                self.rotations.confirm_keys_through(node_id, *generation, exceptions, &self.common);
                continue;
            }
            let Some(node) = self.common.members.get(node_id) else { continue };
            let has_moved = node.replica.is_some_and(|current| current != replica);
            match report {
                Report::Offline if node.replica == Some(replica) => {
                    self.common.members.set_presence(node_id, None, now, observer);
                }
                // Resyncs have their own pass, since they change who receives a generation.
                Report::Offline | Report::Resync(_) => {}
                Report::ConfirmKeysThrough { .. } => unreachable!("it is applied above"),
                Report::Return => self.rule_changes.barriers.remove_node(node_id),
                Report::KeyOffers(offers) => {
                    for offer in offers.iter_offers() {
                        self.accept_offer(replica, offers.request, offer, observer);
                    }
                }
                _ if !node.is_active() => {}
                // These overwrite, so a replica that the node has left must not deliver them late.
                Report::Status(_)
                | Report::SetEndpoints(_)
                | Report::Path(_)
                | Report::Gateway { .. }
                | Report::ProxyListener(_)
                    if has_moved => {}
                // Both sessions end: `replica` may only have lagged, and otherwise the node has to
                // repeat what the late `Identify` and `Lock` have overwritten.
                &Report::OnlineSince(time)
                    if node.replica != Some(replica) && time < node.admitted_at =>
                {
                    observer.notify(node_id, Notice::Readmit)
                }
                Report::Online | Report::OnlineSince(_) => {
                    if let &Report::OnlineSince(time) = report {
                        self.common.members.record_admission(node_id, time);
                    }
                    self.address_reports.record_connection(node_id);
                    self.common.members.connect(node_id, replica, now, observer)
                }
                Report::Identify { instance, release } => {
                    self.resend_grants(node_id, release, &mut peerings, observer);
                    self.common.members.identify(node_id, *instance, release, now, observer)
                }
                Report::Ack { .. } | Report::EarlyAck { .. } => report
                    .to_ack()
                    .into_iter()
                    .for_each(|it| self.record_acks([node_id].into_iter(), it)),
                Report::Status(status) => {
                    if status.is_forwarding {
                        self.discard_unconfirmed_report(node_id);
                    }
                    self.common.members.set_status(node_id, status.clone())
                }
                &Report::Lock(lock_id) => self.common.members.record_lock(node_id, lock_id, now),
                &Report::ProbeProcess(lock_id) => {
                    self.draft_process_probe(&mut peerings.draft, node_id, lock_id)
                }
                Report::Gateway { token_hash, status } => {
                    self.record_gateway_status(node_id, **token_hash, status, observer)
                }
                Report::Path(path) => self.common.members.set_path(node_id, *path),
                Report::ProxyListener(listener) => {
                    self.common.members.set_proxy_listener(node_id, listener.clone())
                }
                Report::Addresses(report) => {
                    self.record_address_report(node_id, replica, report, observer);
                    for address in self.iter_assigned_resolvers(node_id) {
                        observer.notify(node_id, Notice::ResolverIsNode(address));
                    }
                }
                // That session has ended, so the node could neither use this lease nor release it.
                Report::RequestLease { .. } if node.replica != Some(replica) => {}
                Report::RequestLease { request_id } => {
                    self.common.members.forget_released_lease(node_id);
                    let needs_fence = self.needs_fence(&self.common.members[node_id]);
                    if !needs_fence {
                        self.remove_fence(node_id, &mut peerings, observer);
                    }
                    let (head, settings) = (self.head(), &self.common.settings);
                    self.common.members.grant_lease(
                        node_id,
                        *request_id,
                        head,
                        (self.common.clock, needs_fence),
                        settings,
                        observer,
                    );
                    self.common.members.suspect_stored_lease(
                        node_id,
                        head.generation,
                        now,
                        settings,
                    );
                }
                Report::ReleaseLease { epoch } => {
                    self.common.members.release_lease(node_id, *epoch, observer)
                }
                Report::OfferKeys { request, keys } => {
                    self.accept_offer(replica, *request, (node_id, **keys), observer)
                }
                Report::ConfirmKeys { generation, owners } => {
                    self.rotations.confirm_keys(node_id, *generation, owners, &self.common)
                }
                Report::RequestPeering(target) => match self.resolve_peer_target(node_id, target) {
                    Ok(peer) => self.add_peering(&mut peerings, node_id, peer),
                    Err(ceview_model::control::PeeringRefusal::NotEnrolled)
                        if self.add_legacy_peer(&mut peerings.draft, node_id, target) => {}
                    Err(reason) => {
                        self.record_refused_target(node_id, target);
                        self.identify_resolver(node_id, target, observer);
                        let target = target.clone();
                        observer.notify(node_id, Notice::PeeringRefused { target, reason });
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
                    let fence = self.select_fence(node, endpoints.fence.as_deref());
                    let endpoints = Endpoints { fence, ..Endpoints::clone(endpoints) };
                    self.set_endpoints(node_id, endpoints, &mut peerings, observer)
                }
            }
        }
        self.common.publish_unless_empty(peerings.draft, observer);
        for (node_id, report) in reports {
            if let Report::Resync(resync) = report
                && self
                    .common
                    .members
                    .get(*node_id)
                    .is_some_and(|node| node.incarnation == resync.incarnation)
            {
                self.resync_node(&mut resyncs, *node_id, resync, &mut deferred_rotations, observer);
            }
        }
        self.common.publish_unless_empty(resyncs, observer);
        self.start_deferred_rotation(deferred_rotations, observer);
    }

    fn record_acks(&mut self, nodes: impl Iterator<Item = NodeId>, ack: Ack) {
        if ack.epoch == self.head().epoch && ack.generation <= self.head().generation {
            self.common.record_acks(nodes, ack.generation, ack.stored);
        }
    }

    pub(super) fn set_endpoints(
        &mut self,
        node_id: NodeId,
        mut endpoints: Endpoints,
        peerings: &mut PeeringDraft,
        observer: &mut dyn Observer,
    ) {
        endpoints.version = self.common.members[node_id].endpoints.version;
        endpoints.direct.truncate(Endpoints::MAX_DIRECT_COUNT);
        if endpoints == *self.common.members[node_id].endpoints {
            return;
        }
        // A peer ignores endpoints that arrive before the generation that adds the node.
        if peerings.has_record(node_id) {
            self.common.publish(std::mem::take(peerings).draft, observer);
        }
        let endpoints = self.common.members.set_endpoints(node_id, endpoints);
        for peer in self.iter_peers(node_id) {
            let endpoints = endpoints.clone();
            observer.notify(peer, Notice::Endpoints { peer: node_id, endpoints });
        }
    }
}
