//! Takes a node from its `Hello` to a connection, through any enrollment or resync.

use std::time::{Duration, Instant};

use ceview_model::control::{ControllerMessage, Hello, IdentityProof, NodeMessage, Rejection};
use ceview_model::{IdentityKey, NodeId, ProxyListener};
use ceview_rollout::{
    Admission, AdmissionRequest, MergeCache, Mesh, Refusal, ReplicaId, Report, Resync,
};

use crate::connection::NodeOptions;
use crate::{BatchItem, CloseReason, Connection, Route};

/// An enrollment or a resync takes two rounds, and catching up and a long backlog take one more each.
const MAX_ROUND_COUNT: usize = 6;

/// What the caller does next. A negotiation starts with `Admit`.
pub enum NegotiationStep {
    /// Decide on [`Negotiation::request`], and call [`Negotiation::handle_admission`].
    Admit,
    /// Wait until the replica has applied everything that is committed, and then `Admit`.
    CatchUp,
    /// Call [`Negotiation::prepare_replay`] without a lock on the state, and then `Admit`.
    PrepareReplay,
    /// Commit the item, and call [`Negotiation::handle_commit`].
    Commit(BatchItem),
    /// Send the message, and pass the node's answer to [`Negotiation::handle_message`].
    Request(ControllerMessage),
    /// Send the rejection, and close the connection.
    Reject(Rejection),
    Accept(Box<Connection>),
}

pub struct Negotiation {
    request: AdmissionRequest,
    options: NodeOptions,
    route: Route,
    round_count: usize,
    has_caught_up: bool,
    /// The node that was asked to resync, and the report that its answer completes.
    resync: Option<(NodeId, Box<Resync>)>,
}

impl Negotiation {
    /// Limits the TLS handshake and the `Hello` of a client that has proven nothing.
    pub const HELLO_TIMEOUT: Duration = Duration::from_secs(5);
    /// Limits the steps after the `Hello`, or after the last `Queued`.
    pub const TIMEOUT: Duration = Duration::from_secs(15);
    /// The interval of `Queued`. A node dials again after 4.5 s without a message.
    pub const PROGRESS_INTERVAL: Duration = Duration::from_secs(3);

    /// Takes the first message of a client that has proven `tls_key`. `verify` checks a proof
    /// against the channel binding of the connection.
    pub fn new(
        message: NodeMessage,
        tls_key: IdentityKey,
        route: Route,
        verify: impl Fn(&IdentityProof) -> bool,
    ) -> Result<Self, CloseReason> {
        let NodeMessage::Hello(mut hello) = message else {
            return Err(CloseReason::UnexpectedMessage { expected: "Hello" });
        };
        if hello.proofs.len() > Hello::MAX_PROOF_COUNT || !hello.proofs.iter().all(verify) {
            return Err(CloseReason::InvalidProof);
        }
        hello.lan_addresses.truncate(ProxyListener::MAX_ADDRESS_COUNT);
        Ok(Self {
            options: NodeOptions {
                heartbeat_timeout: hello.heartbeat_timeout.min(Hello::MAX_HEARTBEAT_TIMEOUT),
                held_chunks: std::mem::take(&mut hello.held_chunks),
                lan_addresses: std::mem::take(&mut hello.lan_addresses),
            },
            route,
            request: AdmissionRequest::new(*hello, tls_key),
            round_count: 0,
            has_caught_up: false,
            resync: None,
        })
    }

    pub fn request(&self) -> &AdmissionRequest {
        &self.request
    }

    /// See [`AdmissionRequest::prepare_replay`].
    pub fn prepare_replay(&mut self, mesh: &Mesh, replica: ReplicaId, cache: &MergeCache) {
        self.request.prepare_replay(mesh, replica, cache);
    }

    pub fn handle_admission(&mut self, admission: Admission, now: Instant) -> NegotiationStep {
        // Each page of a key chain is progress, of which the node's `Hello` gives the total.
        if !matches!(admission, Admission::RequestKeyChain(_)) {
            self.round_count += 1;
        }
        let release = self.request.get_release();
        if release.is_valid() && !release.is_supported() {
            return NegotiationStep::Reject(Rejection::Protocol(format!(
                "this agent runs release {}, and the controllers serve 0.4.0 and later; install the \
                 controllers' release on this machine, which keeps its data directory",
                release.version
            )));
        }
        match admission {
            Admission::RequestKeyChain(message) => NegotiationStep::Request(message),
            Admission::Accept(session, output) => {
                let options = std::mem::take(&mut self.options);
                let connection = Connection::new(session, output, options, self.route, now);
                NegotiationStep::Accept(Box::new(connection))
            }
            _ if self.round_count >= MAX_ROUND_COUNT => {
                NegotiationStep::Reject(Rejection::Unavailable)
            }
            // The `Hello` is older than this state, which may have retired its key meanwhile.
            Admission::Enroll(_) if self.round_count > 1 => {
                NegotiationStep::Reject(Rejection::Unavailable)
            }
            // A lagging replica must not tell a node that it is unknown or cut off.
            Admission::Reject(_) | Admission::Resync { .. } if !self.has_caught_up => {
                self.has_caught_up = true;
                NegotiationStep::CatchUp
            }
            Admission::Reject(rejection) => NegotiationStep::Reject(rejection),
            Admission::PrepareReplay { .. } => NegotiationStep::PrepareReplay,
            Admission::Return(node_id) => {
                NegotiationStep::Commit(BatchItem::Report(node_id, Report::Return))
            }
            Admission::Probe(node_id, lock_id) => {
                NegotiationStep::Commit(BatchItem::Report(node_id, Report::ProbeProcess(lock_id)))
            }
            Admission::Enroll(enrollment) => {
                NegotiationStep::Commit(BatchItem::Enrollment(Box::new(enrollment)))
            }
            Admission::Resync { node_id, resync, message } => {
                self.resync = Some((node_id, resync));
                NegotiationStep::Request(message)
            }
        }
    }

    pub fn handle_commit(&mut self, outcome: Result<(), Refusal>) -> NegotiationStep {
        outcome.map_or_else(|it| NegotiationStep::Reject(it.into()), |()| NegotiationStep::Admit)
    }

    pub fn handle_message(
        &mut self,
        message: NodeMessage,
        verify: impl Fn(&IdentityProof) -> bool,
    ) -> Result<NegotiationStep, CloseReason> {
        if self.resync.is_none()
            && let NodeMessage::KeyChain(page) = message
        {
            self.request.handle_key_chain(page).ok_or(CloseReason::InvalidProof)?;
            return Ok(NegotiationStep::Admit);
        }
        let (NodeMessage::Resync(offer), Some((node_id, resync))) = (message, self.resync.take())
        else {
            return Err(CloseReason::UnexpectedMessage { expected: "Resync" });
        };
        if offer.as_ref().is_some_and(|offer| !verify(&offer.identity)) {
            return Err(CloseReason::InvalidProof);
        }
        let report = self.request.handle_resync(resync, offer.as_deref());
        Ok(NegotiationStep::Commit(BatchItem::Report(node_id, report)))
    }
}

#[cfg(test)]
mod tests {
    use ceview_model::{Capabilities, Capability, Release, WireguardKey};
    use ceview_rollout::{Enrollment, PublicKeys, TokenHash};

    use super::*;

    const KEYS: PublicKeys =
        PublicKeys { wireguard: WireguardKey([1; 32]), identity: IdentityKey([1; 32]) };

    fn start_negotiation() -> Negotiation {
        start_negotiation_with(Release::CURRENT)
    }

    fn start_negotiation_with(release: Release) -> Negotiation {
        let hello = Box::new(Hello { release, ..Hello::default() });
        let route = Route { remote_address: [127, 0, 0, 1].into(), proxy: None };
        Negotiation::new(NodeMessage::Hello(hello), KEYS.identity, route, |_| true).unwrap()
    }

    fn handle_enrollment(negotiation: &mut Negotiation) -> NegotiationStep {
        let enrollment = Enrollment::new(TokenHash([2; 32]), "scanner-1".into(), KEYS);
        negotiation.handle_admission(Admission::Enroll(enrollment), Instant::now())
    }

    #[test]
    fn an_agent_is_served_only_from_release_0_4_0() {
        let earlier = Capabilities::REQUIRED.without(Capability::IdleDrops);
        for (version, capabilities) in [("0.3.0", earlier), ("0.4.0", Capabilities::REQUIRED)] {
            let release = Release { version: version.into(), capabilities };
            match handle_enrollment(&mut start_negotiation_with(release)) {
                NegotiationStep::Reject(rejection) => {
                    assert!(rejection.to_string().contains("runs release 0.3.0"), "{rejection}")
                }
                step => assert!(matches!(step, NegotiationStep::Commit(_)) && version == "0.4.0"),
            }
        }
    }

    #[test]
    fn a_stale_enrollment_makes_the_node_dial_again() {
        let mut negotiation = start_negotiation();
        assert!(matches!(handle_enrollment(&mut negotiation), NegotiationStep::Commit(_)));
        let step = negotiation.handle_commit(Err(Refusal::stale("the name was removed")));
        assert!(matches!(step, NegotiationStep::Reject(Rejection::Unavailable)));
    }

    /// The replica applies the enrollment, a rotation and a removal before it admits again.
    #[test]
    fn a_hello_does_not_enroll_in_a_later_state() {
        let mut enrolled = start_negotiation();
        handle_enrollment(&mut enrolled);
        assert!(matches!(enrolled.handle_commit(Ok(())), NegotiationStep::Admit));
        let mut caught_up = start_negotiation();
        let step =
            caught_up.handle_admission(Admission::Reject(Rejection::Revoked), Instant::now());
        assert!(matches!(step, NegotiationStep::CatchUp));
        for mut negotiation in [enrolled, caught_up] {
            let step = handle_enrollment(&mut negotiation);
            assert!(matches!(step, NegotiationStep::Reject(Rejection::Unavailable)));
        }
    }
}
