//! Applies a replica's batch of node reports.

use std::sync::Arc;

use ceview_model::{Endpoints, NodeId};

use crate::generations::Draft;
use crate::peering::PeeringDraft;
use crate::{Mesh, Notice, Observer, ReplicaId, Report};

impl Mesh {
    pub(crate) fn apply_reports(
        &mut self,
        replica: ReplicaId,
        reports: &[(NodeId, Report)],
        observer: &mut dyn Observer,
    ) {
        let mut peerings = PeeringDraft::default();
        let mut resyncs = Draft::default();
        for &(node_id, ref report) in reports {
            let Some(node) = self.nodes.get(node_id) else { continue };
            match report {
                Report::Offline if node.replica == Some(replica) => {
                    self.set_presence(node_id, None, observer);
                }
                // Resyncs have their own pass, since they change who receives a generation.
                Report::Offline | Report::Resync { .. } => {}
                _ if !node.is_active() => {}
                // These overwrite, so a replica that the node has left must not deliver them late.
                Report::Status(_) | Report::SetEndpoints(_)
                    if node.replica.is_some_and(|current| current != replica) => {}
                Report::Online => self.set_presence(node_id, Some(replica), observer),
                &Report::Ack { epoch, generation } => {
                    let head = self.head();
                    if epoch == head.epoch && (node.acked..=head.generation).contains(&generation) {
                        self.nodes[node_id].acked = generation;
                        self.trim_backlog(node_id, generation);
                    }
                }
                Report::Status(status) => self.nodes[node_id].status = status.clone(),
                Report::RequestLease { request_id } => {
                    self.grant_lease(node_id, *request_id, observer)
                }
                Report::ReleaseLease { epoch } => self.release_lease(node_id, *epoch, observer),
                Report::OfferKeys { request, keys } => {
                    self.accept_key_offer(node_id, *request, **keys, observer);
                }
                Report::ConfirmKeys { generation, owners } => {
                    owners.iter().for_each(|&owner| self.confirm_key(owner, node_id, *generation));
                }
                Report::RequestPeering(target) => match self.resolve_peer_target(node_id, target) {
                    Ok(peer) => self.add_peering(&mut peerings, node_id, peer),
                    Err(reason) => {
                        let target = target.clone();
                        observer.notify(node_id, Notice::PeeringRefused { target, reason });
                    }
                },
                Report::Idle(peers) => {
                    peers.iter().for_each(|&peer| self.mark_idle(&mut peerings, node_id, peer));
                }
                Report::OldAddressUses(uses) => self.record_old_address_uses(node_id, uses),
                Report::SetEndpoints(endpoints) => {
                    self.set_endpoints(node_id, endpoints, &mut peerings, observer)
                }
            }
        }
        self.emit_peerings(peerings, observer);
        for (node_id, report) in reports {
            if let Report::Resync { incarnation, held_keys, offer } = report
                && self.nodes.get(*node_id).is_some_and(|node| node.incarnation == *incarnation)
            {
                self.resync_node(&mut resyncs, *node_id, held_keys, offer.as_deref(), observer);
            }
        }
        if !resyncs.is_empty() {
            self.emit(resyncs, observer);
        }
    }

    fn set_endpoints(
        &mut self,
        node_id: NodeId,
        endpoints: &Endpoints,
        peerings: &mut PeeringDraft,
        observer: &mut dyn Observer,
    ) {
        let version = self.nodes[node_id].endpoints.version;
        let mut endpoints = Endpoints { version, ..endpoints.clone() };
        endpoints.direct.truncate(Endpoints::MAX_DIRECT_COUNT);
        if endpoints == *self.nodes[node_id].endpoints {
            return;
        }
        // A peer ignores endpoints that arrive before the generation that adds the node.
        self.emit_peerings_that_add(node_id, peerings, observer);
        self.endpoints_version += 1;
        endpoints.version = self.endpoints_version;
        let endpoints = Arc::new(endpoints);
        for peer in self.nodes[node_id].iter_peers() {
            observer
                .notify(peer, Notice::Endpoints { peer: node_id, endpoints: endpoints.clone() });
        }
        self.nodes[node_id].endpoints = endpoints;
    }
}
