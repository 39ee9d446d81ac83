//! The controller's end of one admitted control connection.
//!
//! A session turns notices into messages and messages into reports. It never reads the mesh, so
//! fan-out does not contend with the entry that is being applied.

use std::sync::Arc;
use std::time::Duration;

use ceview_model::control::{ANSWER_TIMEOUT, ControllerMessage, Hello, NodeMessage, PeerTarget};
use ceview_model::{
    Capabilities, Capability, Delta, Endpoints, Generation, Head, IdentityKey, NodeId, Operation,
    Update,
};
use smol_str::SmolStr;

use crate::membership::AckState;
use crate::{Node, Notice, PublicKeys, ReplicaId, Report};

const MAX_ERROR_LENGTH: usize = 512;
const MAX_NAME_LENGTH: usize = 255;

/// What the caller has to send to the node and to commit, each in order.
#[derive(Debug, Default)]
pub struct SessionOutput {
    pub messages: Vec<ControllerMessage>,
    pub reports: Vec<Report>,
}

impl SessionOutput {
    /// Splits `items` into reports of bounded size, so that no node can make a batch of reports
    /// too large to commit.
    fn push_list<T: Clone>(&mut self, items: &[T], build_report: impl Fn(Vec<T>) -> Report) {
        let chunks = items.chunks(Report::MAX_LIST_LENGTH);
        self.reports.extend(chunks.map(|chunk| build_report(chunk.to_vec())));
    }
}

/// Why the caller has to close the connection.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SessionEnd {
    /// The node learns the reason when it reconnects.
    #[error("the node has to be admitted again")]
    Readmit,
    #[error("{0}")]
    ProtocolViolation(String),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Session {
    node_id: NodeId,
    replica: ReplicaId,
    capabilities: Capabilities,
    proven_keys: Vec<IdentityKey>,
    /// The head that the node is at once it has applied everything sent so far.
    sent: Head,
    /// The newest generation that was sent with content.
    required_ack: Generation,
    acked: Generation,
    /// The newest generation on the node's disk, and the one in the last report.
    stored: Generation,
    reported_stored: Generation,
    /// A lease request, and the generation that the node has to acknowledge first (R17).
    lease_request: Option<(u64, Generation)>,
    /// Whether the replicated state has had the node on this replica since the admission.
    is_present: bool,
    /// The node's last status said why it cannot acknowledge.
    has_error: bool,
}

impl Session {
    pub(crate) fn new(
        (node, AckState { acked, stored, .. }): (&Node, AckState),
        replica: ReplicaId,
        capabilities: Capabilities,
        proven_keys: Vec<IdentityKey>,
        sent: Head,
        required_ack: Generation,
    ) -> Self {
        Self {
            node_id: node.id(),
            replica,
            capabilities,
            proven_keys,
            sent,
            required_ack,
            acked,
            stored,
            reported_stored: stored,
            lease_request: None,
            is_present: node.replica == Some(replica),
            has_error: false,
        }
    }

    /// Returns those of the node.
    pub fn capabilities(&self) -> Capabilities {
        self.capabilities
    }

    pub fn node_id(&self) -> NodeId {
        self.node_id
    }

    pub fn sent_head(&self) -> Head {
        self.sent
    }

    pub fn is_ack_pending(&self) -> bool {
        self.acked < self.required_ack
    }

    /// Returns the silence after which the node is offline. A node answers an update at once, so a
    /// long `heartbeat_timeout` does not apply while it owes an acknowledgement. Otherwise each
    /// truck that loses its signal would hold a change for a minute.
    pub fn get_silence_timeout(&self, heartbeat_timeout: Duration) -> Duration {
        match self.is_ack_pending() && !self.has_error {
            true => heartbeat_timeout.min(ANSWER_TIMEOUT),
            false => heartbeat_timeout,
        }
    }

    /// Handles the next notice for this node. Consecutive generations merge into one update.
    pub fn handle_notice(
        &mut self,
        notice: Notice,
        output: &mut SessionOutput,
    ) -> Result<(), SessionEnd> {
        match notice {
            Notice::Delta { head, mut delta, has_key_steps } => {
                if has_key_steps {
                    delta = delta.iter().map(Operation::abbreviate).collect();
                }

                remove_unknown_operations(&mut delta, self.capabilities);
                self.required_ack = head.generation;
                self.send_update(head, Some(delta), output);
            }
            Notice::Lease { head, grant } => {
                self.send_update(head, None, output);
                output.messages.push(ControllerMessage::Lease(*grant));
            }
            Notice::Endpoints { peer, endpoints } => match output.messages.last_mut() {
                Some(ControllerMessage::Endpoints { version, peers }) => {
                    *version = endpoints.version;
                    peers.push((peer, endpoints));
                }
                _ => output.messages.push(ControllerMessage::Endpoints {
                    version: endpoints.version,
                    peers: vec![(peer, endpoints)],
                }),
            },
            Notice::QueryUsage(query) => output.messages.push(ControllerMessage::QueryUsage(query)),
            Notice::QueryDiagnostics(query) => {
                output.messages.push(ControllerMessage::QueryDiagnostics(query))
            }
            Notice::LeaseTerms(terms) => output.messages.push(ControllerMessage::LeaseTerms(terms)),
            Notice::StateUpgraded => return Err(SessionEnd::Readmit),
            Notice::LeaseReleased => output.messages.push(ControllerMessage::LeaseReleased),
            Notice::Unreachable => output.messages.push(ControllerMessage::Heartbeat),
            Notice::Cluster(cluster) => output.messages.push(ControllerMessage::Cluster(cluster)),
            Notice::ReleasedRanges(ranges) => {
                output.messages.push(ControllerMessage::ReleasedRanges(ranges))
            }
            Notice::Ranges(ranges) => output.messages.push(ControllerMessage::Ranges(ranges)),
            Notice::Exclusions(exclusions) => {
                output.messages.push(ControllerMessage::Exclusions(exclusions))
            }
            Notice::ResolverIsNode(address) => {
                output.messages.push(ControllerMessage::ResolverIsNode(address))
            }
            Notice::GatewayAssignment(assignment) => {
                output.messages.push(ControllerMessage::GatewayAssignment(assignment))
            }
            Notice::PeeringRefused { target, reason } => {
                let reason = reason.downgrade(self.capabilities);
                output.messages.push(ControllerMessage::PeeringRefused { target, reason });
            }
            Notice::Presence(replica) if replica == Some(self.replica) => self.is_present = true,
            // A late report from an earlier connection may have overwritten the node's status and
            // endpoints. The node repeats them after its next `Welcome`.
            Notice::Presence(_) if self.is_present => return Err(SessionEnd::Readmit),
            Notice::Presence(_) => {}
            Notice::IdentityRequired(key) if self.proven_keys.contains(&key) => {}
            Notice::IdentityRequired(_) | Notice::Readmit => return Err(SessionEnd::Readmit),
        }
        Ok(())
    }

    /// Handles a message whose identity proofs the caller has verified. The caller must have
    /// passed in this node's notices for every generation up to `head`.
    pub fn handle_message(
        &mut self,
        message: NodeMessage,
        head: Head,
        output: &mut SessionOutput,
    ) -> Result<(), SessionEnd> {
        let report = match message {
            NodeMessage::Heartbeat => {
                if !self.send_update(head, None, output) {
                    output.messages.push(ControllerMessage::Heartbeat);
                }
                None
            }
            NodeMessage::Ack { epoch, generation } => {
                self.handle_ack(epoch, generation, generation)?
            }

            NodeMessage::EarlyAck { epoch, generation, stored } => {
                self.handle_ack(epoch, generation, stored.min(generation))?
            }
            NodeMessage::ConfirmKeys { epoch, generation, owners } => {
                if self.is_current(epoch, generation)? {
                    output.push_list(&owners, |owners| Report::ConfirmKeys { generation, owners });
                }
                None
            }
            NodeMessage::ConfirmKeysThrough { exceptions, .. }
                if exceptions.len() > NodeMessage::MAX_KEY_EXCEPTION_COUNT =>
            {
                let message = format!("a watermark has {} exceptions", exceptions.len());
                return Err(SessionEnd::ProtocolViolation(message));
            }
            NodeMessage::ConfirmKeysThrough { epoch, generation, exceptions } => self
                .is_current(epoch, generation)?
                .then_some(Report::ConfirmKeysThrough { generation, exceptions }),
            NodeMessage::RequestLease { request_id } => {
                self.lease_request = Some((request_id, self.required_ack));
                None
            }
            NodeMessage::OfferKeys(offer) => {
                self.add_proven_key(offer.identity.key);
                Some(Report::OfferKeys {
                    request: offer.request,
                    keys: Box::new(PublicKeys::from(&*offer)),
                })
            }
            NodeMessage::Status(mut status) => {
                status.error = status.error.as_deref().map(sanitize_error);
                self.has_error = status.error.is_some();
                Some(Report::Status(status))
            }
            NodeMessage::RequestPeering(PeerTarget::Name(name)) if name.len() > MAX_NAME_LENGTH => {
                return Err(SessionEnd::ProtocolViolation(format!(
                    "a name has {} bytes",
                    name.len()
                )));
            }
            NodeMessage::RequestPeering(target) => Some(Report::RequestPeering(target)),
            NodeMessage::ReleaseLease { epoch } => Some(Report::ReleaseLease { epoch }),
            NodeMessage::ReportIdle(peers) => {
                output.push_list(&peers, Report::Idle);
                None
            }
            NodeMessage::ReportOldAddressUses(uses) => {
                output.push_list(&uses, Report::OldAddressUses);
                None
            }
            NodeMessage::ReportAddresses(mut report) => {
                Arc::make_mut(&mut report).truncate_lists();
                self.is_current(report.epoch, report.generation)?
                    .then_some(Report::Addresses(report))
            }
            NodeMessage::SetEndpoints(mut endpoints) => {
                endpoints.direct.truncate(Endpoints::MAX_DIRECT_COUNT);
                endpoints.direct.shrink_to_fit();
                Some(Report::SetEndpoints(endpoints))
            }
            NodeMessage::Gateway(report) => {
                let token_hash = Box::new(crate::TokenHash::from_secret(&report.token_secret));
                let mut status = Box::new(report.status);
                status.sanitize(Report::MAX_LIST_LENGTH);
                Some(Report::Gateway { token_hash, status })
            }
            // The answers to queries are never committed.
            NodeMessage::Usage(_) | NodeMessage::Diagnostics(_) => None,
            // The caller reports a listener, together with the node's source address.
            NodeMessage::ProxyListener(_) => None,
            NodeMessage::Pong => None,
            NodeMessage::KeyChain(_) => {
                return Err(SessionEnd::ProtocolViolation("KeyChain after Welcome".into()));
            }
            NodeMessage::Hello(_) | NodeMessage::Resync(_) => {
                return Err(SessionEnd::ProtocolViolation("Hello or Resync after Welcome".into()));
            }
        };
        output.reports.extend(report);
        if let Some((request_id, _)) =
            self.lease_request.take_if(|(_, required_ack)| *required_ack <= self.acked)
        {
            if self.stored > self.reported_stored {
                output.reports.push(self.take_ack_report());
            }
            output.reports.push(Report::RequestLease { request_id });
        }
        Ok(())
    }

    /// No gate reads `stored`, so by itself it waits for the next acknowledgement or lease request.
    fn handle_ack(
        &mut self,
        epoch: u64,
        generation: Generation,
        stored: Generation,
    ) -> Result<Option<Report>, SessionEnd> {
        if !self.is_current(epoch, generation)? {
            return Ok(None);
        }
        self.stored = self.stored.max(stored);
        Ok((generation > self.acked).then(|| {
            self.acked = generation;
            self.take_ack_report()
        }))
    }

    fn take_ack_report(&mut self) -> Report {
        let (epoch, generation, stored) = (self.sent.epoch, self.acked, self.stored);
        self.reported_stored = stored;
        match stored == generation {
            true => Report::Ack { epoch, generation },
            false => Report::EarlyAck { epoch, generation, stored },
        }
    }

    /// Returns whether a report is about this epoch. A node cannot be ahead of what it was sent.
    fn is_current(&self, epoch: u64, generation: Generation) -> Result<bool, SessionEnd> {
        if epoch == self.sent.epoch && generation > self.sent.generation {
            let sent = self.sent.generation;
            let message = format!("generation={generation} is ahead of sent_generation={sent}");
            return Err(SessionEnd::ProtocolViolation(message));
        }
        Ok(epoch == self.sent.epoch)
    }

    fn add_proven_key(&mut self, key: IdentityKey) {
        self.proven_keys.retain(|proven| *proven != key);
        if self.proven_keys.len() > Hello::MAX_PROOF_COUNT {
            self.proven_keys.remove(0);
        }
        self.proven_keys.push(key);
    }

    /// Advances the node to `to`, and returns whether it was behind.
    fn send_update(&mut self, to: Head, delta: Option<Delta>, output: &mut SessionOutput) -> bool {
        if to.epoch != self.sent.epoch || to.generation <= self.sent.generation {
            return false;
        }
        let from = std::mem::replace(&mut self.sent, to);
        let delta = delta.map(|delta| (to.generation, delta));
        if let Some(ControllerMessage::Update(update)) = output.messages.last_mut() {
            update.to = to;
            update.deltas.extend(delta);
        } else {
            let deltas = delta.into_iter().collect();
            output.messages.push(ControllerMessage::Update(Update { from, to, deltas }));
        }
        true
    }
}

/// Removes the states of an adoption, which concern no agent that lacks the capability, and the access
/// grants that such an agent could not end (R39).
pub(crate) fn remove_unknown_operations(delta: &mut Delta, capabilities: Capabilities) {
    let is_known = |operation: &Operation| match operation {
        Operation::SetLegacyState(..) => capabilities.contains(Capability::LegacyStates),
        Operation::EditAccess(_) => capabilities.contains(Capability::AccessGrants),
        _ => true,
    };
    if !capabilities.contains_all(Capabilities::SUPPORTED) && !delta.iter().all(is_known) {
        *delta = delta.iter().filter(|it| is_known(it)).cloned().collect();
    }
}

/// Truncates `error` and replaces its control characters, because operators' terminals print it.
pub fn sanitize_error(error: &str) -> SmolStr {
    let characters = error.chars().take(MAX_ERROR_LENGTH);
    characters.map(|character| if character.is_control() { ' ' } else { character }).collect()
}
