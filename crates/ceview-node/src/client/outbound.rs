//! Messages to the controller. Each is derived from the node's state when it is sent, so nothing
//! queues up behind a slow connection.

use ceview_model::control::{
    EnrollmentRequest, Hello, IdentityProof, KeyOffer, KeySuccession, NodeMessage, NodeStatus,
};
use ceview_model::{Endpoints, IdentityKey, KeyChain, Release};

use super::{Ack, ControlClient, Phase, Sent};
use crate::key_ring::{KeyRequest, KeyRing};
use crate::outbox::MAX_IDS_PER_MESSAGE;
use crate::{KeyPair, Millis, StopReason};

impl ControlClient {
    /// Returns the pair whose identity key authenticates the next connection, or `None` while the
    /// node has no keys on disk.
    pub fn get_tls_keys(&self) -> Option<&KeyPair> {
        self.key_ring.find_active(self.view())
    }

    /// Starts a connection that was authenticated with `tls_key`, and returns its first message.
    /// Messages of an earlier connection must no longer be passed in.
    ///
    /// `prove` signs the channel binding of the connection with the identity key of a pair.
    pub fn handle_connect(
        &mut self,
        tls_key: IdentityKey,
        prove: impl FnMut(&KeyPair) -> IdentityProof,
    ) -> NodeMessage {
        self.handle_disconnect();
        self.phase = Phase::AwaitingWelcome;
        let tls_pair = self.keys().iter().find(|pair| pair.identity_key == tls_key);
        let token_secret = self.config.token_secret.filter(|_| self.state.is_none());
        let other_pairs = self.keys().iter().filter(|pair| pair.identity_key != tls_key);
        NodeMessage::Hello(Box::new(Hello {
            head: self.view().map(|view| view.head),
            proofs: other_pairs.rev().take(Hello::MAX_PROOF_COUNT).map(prove).collect(),
            enrollment: token_secret.zip(tls_pair).map(|(token_secret, pair)| EnrollmentRequest {
                token_secret,
                name: self.config.name.clone(),
                wireguard_key: pair.wireguard_key,
            }),
            heartbeat_timeout: self.config.heartbeat_timeout,
            endpoints_version: self.state.as_ref().map_or(0, |state| state.endpoints_version),
            cluster_version: self.cluster.version,
            release: Release::CURRENT,
            instance: self.config.instance,
            lock_id: self.lock_id,
            lease_history: self.lease.get_history(),
            succession: tls_pair.filter(|pair| pair.chain != KeyChain::default()).map(|pair| {
                let link_count = pair.chain.count_links();
                let chain = pair.chain.copy_page(link_count, KeyChain::MAX_LENGTH);
                let earlier_link_count = (link_count - chain.count_links()) as u32;
                KeySuccession { wireguard_key: pair.wireguard_key, chain, earlier_link_count }
            }),
            held_chunks: Vec::new(),
            lan_addresses: Vec::new(),
            membership: self.cluster.membership,
        }))
    }

    /// Returns whether a controller has welcomed the node and given it a view.
    pub fn is_established(&self) -> bool {
        matches!(self.phase, Phase::Established(_))
    }

    /// Returns the next message for the current connection.
    pub fn poll_message(
        &mut self,
        now: Millis,
        prove: impl FnMut(&KeyPair) -> IdentityProof,
    ) -> Option<NodeMessage> {
        if self.needs_reconnect() {
            // An ack would claim that the node listens on a key that it does not have.
            return None;
        }
        // The heartbeat follows the reports, so that it carries a deferred ack with it.
        let message = self.poll_phase_message(now, prove);
        message.or_else(|| {
            std::mem::take(&mut self.is_heartbeat_due).then_some(NodeMessage::Heartbeat)
        })
    }

    fn poll_phase_message(
        &mut self,
        now: Millis,
        prove: impl FnMut(&KeyPair) -> IdentityProof,
    ) -> Option<NodeMessage> {
        match &mut self.phase {
            &mut Phase::PreparingResync { key_request, are_keys_optional, .. } => {
                let is_revoked = self.lease.get_lease(now) == Err(StopReason::Revoked);
                if is_revoked && self.persistence.may_hold_lease {
                    return None;
                }
                let omits_keys = are_keys_optional && self.persistence.error.is_some();
                let offer = match key_request.filter(|_| !omits_keys) {
                    Some(request) => Some(build_offer(&self.key_ring, request, prove)?),
                    None => None,
                };
                self.phase = Phase::AwaitingWelcome;
                Some(NodeMessage::Resync(offer))
            }
            Phase::SendingKeyChain(page) => {
                let message = NodeMessage::KeyChain(std::mem::take(page));
                self.phase = Phase::AwaitingWelcome;
                Some(message)
            }
            Phase::Established(sent) => {
                let mut sent = std::mem::take(sent);
                let message = self.poll_report(&mut sent, now, prove);
                self.phase = Phase::Established(sent);
                message
            }
            _ => None,
        }
    }

    pub(crate) fn is_lease_at_risk(&self, now: Millis) -> bool {
        self.lease.is_at_risk(now)
    }

    /// See [`crate::lease::LeaseState::take_overdue_request`].
    pub(crate) fn take_overdue_lease_request(&mut self, now: Millis) -> bool {
        self.lease.take_overdue_request(now)
    }

    fn poll_report(
        &mut self,
        sent: &mut Sent,
        now: Millis,
        prove: impl FnMut(&KeyPair) -> IdentityProof,
    ) -> Option<NodeMessage> {
        self.poll_ack(sent, now)
            .or_else(|| self.poll_endpoints(sent))
            .or_else(|| self.poll_status(sent, now))
            .or_else(|| self.poll_lease(sent, now))
            .or_else(|| self.poll_key_offer(sent, prove))
            .or_else(|| self.poll_confirmations())
            .or_else(|| self.peering_requests.take_target().map(NodeMessage::RequestPeering))
            .or_else(|| self.poll_idle_peers())
            .or_else(|| self.poll_old_address_uses())
    }

    fn poll_endpoints(&self, sent: &mut Sent) -> Option<NodeMessage> {
        let endpoints = self.endpoints.as_deref().filter(|_| !sent.has_endpoints)?;
        sent.has_endpoints = true;
        let fence = self.fencing_token.filter(|token| token.is_fence).map(Box::new);
        Some(NodeMessage::SetEndpoints(Box::new(Endpoints { fence, ..endpoints.clone() })))
    }

    fn poll_status(&self, sent: &mut Sent, now: Millis) -> Option<NodeMessage> {
        let is_forwarding = self.check_forwarding(now).is_ok();
        let error = self.get_error().cloned().or_else(|| self.get_network_error());
        // The controllers take a node that forwards without a report for one without an interface (R35).
        let lacks_report = self.has_interface && !self.has_interface_report;
        if is_forwarding && lacks_report && error.is_none() {
            return None;
        }
        let status = NodeStatus { is_forwarding: is_forwarding && !lacks_report, error };
        if sent.status.as_ref() == Some(&status) {
            return None;
        }
        sent.status = Some(status.clone());
        Some(NodeMessage::Status(status))
    }

    fn poll_lease(&mut self, sent: &mut Sent, now: Millis) -> Option<NodeMessage> {
        if !self.is_shutting_down {
            let request_id = self.lease.poll_request(now)?;
            self.old_address_reports.handle_lease_request();
            return Some(NodeMessage::RequestLease { request_id });
        }
        // The release names the newest epoch, and waits until no earlier lease is left on disk.
        if self.lease.is_requesting() || self.persistence.may_hold_lease {
            return None;
        }
        let epoch = self.get_releasable_epoch().filter(|_| sent.released_epoch.is_none())?;
        sent.released_epoch = Some(epoch);
        Some(NodeMessage::ReleaseLease { epoch })
    }

    fn poll_key_offer(
        &self,
        sent: &mut Sent,
        prove: impl FnMut(&KeyPair) -> IdentityProof,
    ) -> Option<NodeMessage> {
        let request = KeyRequest::from_view(self.view()?)
            .filter(|&request| sent.key_offer != Some(request))?;
        let offer = build_offer(&self.key_ring, request, prove)?;
        sent.key_offer = Some(request);
        Some(NodeMessage::OfferKeys(offer))
    }

    /// Confirms at the acknowledged generation, so that a restart cannot bring an old key back.
    fn poll_confirmations(&mut self) -> Option<NodeMessage> {
        let Ack { generation, .. } = self.get_ack()?;
        self.confirmations.take_message(generation, &self.state.as_ref()?.view)
    }

    fn poll_old_address_uses(&mut self) -> Option<NodeMessage> {
        let uses = self.old_address_reports.take_uses();
        (!uses.is_empty()).then_some(NodeMessage::ReportOldAddressUses(uses))
    }

    fn poll_idle_peers(&mut self) -> Option<NodeMessage> {
        let unsent = std::iter::from_fn(|| self.unsent_idle_peers.pop_first());
        let peers: Vec<_> = unsent.take(MAX_IDS_PER_MESSAGE).collect();
        (!peers.is_empty()).then_some(NodeMessage::ReportIdle(peers))
    }
}

fn build_offer(
    key_ring: &KeyRing,
    request: KeyRequest,
    mut prove: impl FnMut(&KeyPair) -> IdentityProof,
) -> Option<Box<KeyOffer>> {
    let pair = key_ring.find_persisted(request)?;
    Some(Box::new(KeyOffer {
        request: pair.request,
        wireguard_key: pair.wireguard_key,
        identity: prove(pair),
    }))
}
