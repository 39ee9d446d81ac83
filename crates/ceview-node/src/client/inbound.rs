//! Messages from the controller.

use std::sync::Arc;
use std::time::Duration;

use ceview_model::control::{
    ControllerMessage, LeaseGrant, PeerTarget, PeeringRefusal, Rejection, ResyncReason,
};
use ceview_model::{Endpoints, Head, KeyChain, NodeId, NodeView, Update, UpdateError, ViewChange};
use ceview_tunnel::{PrivateKey, SignedRetirement};
use smol_str::{SmolStr, ToSmolStr};

use super::{ControlClient, Phase, Sent};
use crate::key_ring::KeyRequest;
use crate::{Checkpoint, LogRecord, StopReason};

/// Exceeds the rotations within the lease of a cut-off peer, which stops by itself afterwards.
const MAX_RETIRED_KEY_COUNT: usize = 8;

/// What a message did, where that matters outside the client.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ClientEvent {
    Welcomed { incarnation: u32, peering_idle_timeout: Duration },
    ResyncRequired(ResyncReason),
    Applied { update: Update, change: ViewChange },
    SnapshotApplied(ViewChange),
    EndpointsChanged(Vec<NodeId>),
    RangesChanged,
    LeaseGranted(LeaseGrant),
    PeeringRefused { target: PeerTarget, reason: PeeringRefusal },
}

/// Why the connection has to be closed. The view is unchanged.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ClientError {
    #[error(transparent)]
    Rejected(Rejection),
    #[error("cannot apply an update: {0}")]
    InvalidUpdate(UpdateError),
    #[error("refused a snapshot at {snapshot:?}, because the node is at {head:?}")]
    StaleSnapshot { snapshot: Head, head: Head },
    #[error(
        "the controller takes node_id={local} for node_id={announced}, so this node was \
         removed, or a restore has lost its enrollment; enroll it again with a replacement token"
    )]
    DifferentNode { announced: NodeId, local: NodeId },
    #[error("the controller sent a message out of order")]
    UnexpectedMessage,
    #[error("the controller sent chunks that are not a valid message")]
    InvalidChunks,
    #[error(
        "the controller runs release {0:?}, and this agent needs 0.4.0 or later; upgrade \
         the controllers first"
    )]
    ObsoleteController(SmolStr),
    #[error("refused a controller at epoch={epoch}, because a restored cluster has replaced it")]
    ReplacedController { epoch: u64 },
    #[error("ignored the token's controller, which may belong to another mesh: {0}")]
    UnconfirmedController(Rejection),
}

impl ControlClient {
    /// Handles a message of the current connection. After an error the client is disconnected.
    pub fn handle_message(
        &mut self,
        message: ControllerMessage,
    ) -> Result<Option<ClientEvent>, ClientError> {
        self.dispatch_message(message).inspect_err(|error| {
            if matches!(error, ClientError::InvalidUpdate(_) | ClientError::StaleSnapshot { .. }) {
                self.apply_error = Some(error.to_smolstr());
            }
            self.handle_disconnect();
        })
    }

    fn dispatch_message(
        &mut self,
        message: ControllerMessage,
    ) -> Result<Option<ClientEvent>, ClientError> {
        use ControllerMessage as Message;
        let event = match (&mut self.phase, message) {
            (Phase::Disconnected, _) => return Err(ClientError::UnexpectedMessage),
            (_, Message::Reject(rejection)) => {
                match rejection {
                    Rejection::Revoked => {
                        self.set_ephemeral(false);
                        self.discard_lease(StopReason::Revoked);
                    }
                    Rejection::EphemeralEnded => self.discard_lease(StopReason::Revoked),
                    Rejection::LostEnrollment => {
                        self.discard_lease(StopReason::NoLease);
                        self.raise_min_epoch(self.view().map_or(0, |view| view.head.epoch + 1));
                    }
                    Rejection::Duplicate => self.discard_lease(StopReason::Duplicate),
                    _ => {}
                }
                return Err(ClientError::Rejected(rejection));
            }
            (
                Phase::AwaitingWelcome,
                Message::Welcome {
                    node_id,
                    incarnation,
                    peering_idle_timeout,
                    release,
                    lease_terms,
                    address: _,
                    lease_epoch,
                    is_ephemeral,
                },
            ) => {
                if !release.is_supported() {
                    return Err(ClientError::ObsoleteController(release.version));
                }
                self.validate_node_id(node_id)?;
                (self.phase, self.are_exclusions_current) = (Phase::AwaitingView, false);
                self.confirmations.uses_watermarks =
                    release.capabilities.contains(ceview_model::Capability::KeyWatermarks);
                if let Some(terms) = lease_terms {
                    self.lease.handle_terms(terms);
                }
                self.lease.handle_newest_epoch(lease_epoch);
                self.set_ephemeral(is_ephemeral);
                ClientEvent::Welcomed { incarnation, peering_idle_timeout }
            }
            (
                Phase::AwaitingWelcome,
                Message::ResyncRequired {
                    reason,
                    key_request,
                    epoch,
                    committed_keys,
                    are_keys_optional,
                },
            ) => {
                let epoch = epoch.or(self.view().map(|it| it.head.epoch)).unwrap_or_default();
                self.validate_epoch(epoch)?;
                self.raise_min_epoch(epoch);
                match reason {
                    ResyncReason::CutOff => self.discard_lease(StopReason::CutOff),
                    // A node that resumed offline now knows that its rules are obsolete.
                    ResyncReason::OldDisk => self.discard_lease(StopReason::NoLease),
                    ResyncReason::NewInstance => self.discard_lease(StopReason::NoLease),
                    ResyncReason::Revoked => self.discard_lease(StopReason::Revoked),
                    ResyncReason::NewEpoch => {}
                }
                let key_request = key_request.map(|generation| KeyRequest { epoch, generation });
                self.phase =
                    Phase::PreparingResync { key_request, committed_keys, are_keys_optional };
                ClientEvent::ResyncRequired(reason)
            }
            (Phase::AwaitingWelcome, Message::RequestKeyChain { end }) => {
                let chain = &self.get_tls_keys().ok_or(ClientError::UnexpectedMessage)?.chain;
                self.phase = Phase::SendingKeyChain(
                    chain.copy_page(end as usize, KeyChain::MAX_PAGE_LENGTH),
                );
                return Ok(None);
            }
            (Phase::AwaitingView | Phase::Established(_), Message::Snapshot(snapshot)) => {
                self.validate_epoch(snapshot.head.epoch)?;
                ClientEvent::SnapshotApplied(self.apply_snapshot(*snapshot)?)
            }
            (Phase::AwaitingView | Phase::Established(_), Message::Update(update)) => {
                self.validate_epoch(update.to.epoch)?;
                self.apply_update(update)?
            }
            (Phase::Established(_), Message::Endpoints { version, peers }) => {
                ClientEvent::EndpointsChanged(self.apply_endpoints(version, peers))
            }
            (Phase::Established(_), Message::Lease(grant)) => {
                let recovery_epoch = self.view().map_or(0, |view| view.head.epoch);
                if !self.lease.handle_grant(grant, recovery_epoch) {
                    return Ok(None);
                }
                self.activate_grant();
                if self.old_address_reports.handle_lease_grant() {
                    self.persistence.mark_header_dirty();
                }
                ClientEvent::LeaseGranted(grant)
            }
            (_, Message::LeaseTerms(terms)) => {
                self.lease.handle_terms(terms);
                return Ok(None);
            }
            (Phase::Established(sent), Message::LeaseReleased) => {
                sent.is_release_committed = sent.released_epoch.is_some();
                return Ok(None);
            }
            (Phase::Established(_), Message::PeeringRefused { target, reason }) => {
                self.cancel_peering(&target);
                ClientEvent::PeeringRefused { target, reason }
            }
            (Phase::Established(_), Message::ResolverIsNode(address)) => {
                return Ok(self.add_node_resolver(address).then_some(ClientEvent::RangesChanged));
            }
            (_, Message::Exclusions(exclusions)) => {
                return Ok(self.apply_exclusions(exclusions).then_some(ClientEvent::RangesChanged));
            }
            (_, Message::Ranges(ranges)) => {
                return Ok(self.apply_ranges(&ranges).then_some(ClientEvent::RangesChanged));
            }
            (_, Message::ReleasedRanges(ranges)) => {
                self.forget_lost_ranges(&ranges);
                self.released_at_enrollment.iter_mut().for_each(|it| *it = ranges.clone());
                return Ok(None);
            }
            (_, Message::Cluster(cluster)) => {
                self.set_cluster(cluster);
                return Ok(None);
            }
            (
                _,
                Message::Heartbeat
                | Message::QueryUsage(_)
                | Message::QueryDiagnostics(_)
                | Message::Redirect { .. }
                | Message::Detached
                | Message::Queued
                | Message::Proxies(_)
                | Message::GatewayAssignment(_)
                | Message::Current { .. },
            ) => {
                return Ok(None);
            }
            _ => return Err(ClientError::UnexpectedMessage),
        };
        Ok(Some(event))
    }

    /// Covers a restored cluster whose snapshot the node has not loaded. The view covers the others.
    fn validate_epoch(&self, epoch: u64) -> Result<(), ClientError> {
        if epoch < self.min_epoch {
            return Err(ClientError::ReplacedController { epoch });
        }
        Ok(())
    }

    /// Returns whether the controllers remove this node once it has no lease (R17).
    pub fn is_ephemeral(&self) -> bool {
        self.is_ephemeral
    }

    fn set_ephemeral(&mut self, is_ephemeral: bool) {
        if std::mem::replace(&mut self.is_ephemeral, is_ephemeral) != is_ephemeral {
            self.persistence.mark_header_dirty();
        }
    }

    fn raise_min_epoch(&mut self, epoch: u64) {
        if epoch > self.min_epoch {
            self.min_epoch = epoch;
            self.persistence.mark_header_dirty();
        }
    }

    fn validate_node_id(&self, announced: NodeId) -> Result<(), ClientError> {
        match self.view().map(|view| view.local.id) {
            Some(local) if local != announced => {
                Err(ClientError::DifferentNode { announced, local })
            }
            _ => Ok(()),
        }
    }

    fn establish_connection(&mut self) {
        self.phase = Phase::Established(Sent::default());
        self.confirmations.mark_all_unsent();
        self.peering_requests.mark_all_unsent();
    }

    fn apply_update(&mut self, update: Update) -> Result<ClientEvent, ClientError> {
        let view = &mut self.state.as_mut().ok_or(ClientError::UnexpectedMessage)?.view;
        let change = view.apply_update(&update).map_err(ClientError::InvalidUpdate)?;
        if change.has_access_edits {
            // Release 0.5.0 skips the grants in a checkpoint, but could not read them in the log.
            self.persistence.request_checkpoint();
            self.access_timer = None;
        }
        if update.to != update.from {
            self.persistence.append_record(LogRecord::Update(update.clone()), view);
        }
        if let Some(&(generation, _)) = update.deltas.last() {
            self.last_edit = generation;
        }
        self.handle_view_change(&change);
        if self.phase == Phase::AwaitingView {
            self.establish_connection();
        }
        Ok(ClientEvent::Applied { update, change })
    }

    fn apply_snapshot(&mut self, snapshot: NodeView) -> Result<ViewChange, ClientError> {
        self.validate_node_id(snapshot.local.id)?;
        let generation = snapshot.head.generation;
        if self.view().is_some_and(|view| view.head.epoch < snapshot.head.epoch) {
            self.leave_lost_history(&snapshot);
        }
        let change = if let Some(state) = &mut self.state {
            let head = state.view.head;
            if (snapshot.head.epoch, generation) < (head.epoch, head.generation) {
                return Err(ClientError::StaleSnapshot { snapshot: snapshot.head, head });
            }
            state.endpoints_version = 0;
            state.view.apply_snapshot(snapshot)
        } else {
            self.released_at_enrollment = (snapshot.head.epoch > 0).then(Arc::default);
            let node_ids = snapshot.peers.keys().chain([&snapshot.local.id]);
            let previous_records = node_ids.map(|&node_id| (node_id, None)).collect();
            self.state =
                Some(Checkpoint { view: snapshot, endpoints_version: 0, handshake_unix_ms: 0 });
            ViewChange::for_snapshot(previous_records)
        };
        self.access_timer = None;
        self.persistence.request_checkpoint();
        // Delays the acknowledgement until the write, so that a crash needs no second snapshot.
        self.persistence.mark_header_dirty();
        self.last_edit = generation;
        // The controllers may have no record of the lease that the node held until now.
        self.lease.restart_renewal();
        self.handle_view_change(&change);
        self.confirmations.rebase_on(generation);
        self.establish_connection();
        Ok(change)
    }

    fn handle_view_change(&mut self, change: &ViewChange) {
        self.keep_retirement();
        let Some(Checkpoint { view, .. }) = &self.state else { return };
        self.apply_error = None;
        // Only a restore takes a key from a node without waiting for its peers (R12, R21).
        if change.has_new_epoch {
            self.retired_keys.clear();
        } else if let Some(Some(previous)) = change.previous_records.get(&view.local.id) {
            let held = previous.keys.iter().filter(|&key| self.key_ring.has_key(key));
            self.retired_keys.splice(..0, held.filter(|&key| !view.local.keys.contains(key)));
            self.retired_keys.truncate(MAX_RETIRED_KEY_COUNT);
        }
        self.signed_retirements.retain(|it| self.retired_keys.contains(&it.key));
        if self.key_ring.prune_pairs(view) {
            self.persistence.mark_header_dirty();
        }
        self.confirmations.handle_view_change(view, change);
        self.peering_requests.handle_view_change(view, change);
        if self.old_address_reports.handle_view_change(view, change) {
            self.persistence.mark_header_dirty();
        }
        if view.local.is_cut_off {
            self.discard_lease(StopReason::CutOff);
        }
        self.activate_grant();
    }

    /// Signs the retirement of each of `keys` that a rotation has retired. This has to precede its erasure.
    pub(crate) fn sign_retirements(&mut self, keys: &[PrivateKey]) {
        let Some(epoch) = self.view().map(|view| view.head.epoch) else { return };
        for key in keys.iter().filter(|key| self.retired_keys.contains(&key.public_key())) {
            if self.signed_retirements.iter().all(|it| it.key != key.public_key()) {
                self.signed_retirements.push(SignedRetirement::new(key, epoch));
                self.persistence.mark_header_dirty();
            }
        }
    }

    fn activate_grant(&mut self) {
        if let Some(applied) = self.view().map(|view| view.head.generation) {
            self.edit_lease(|lease| lease.activate_grant(applied));
            self.update_fencing_token();
        }
    }

    fn apply_endpoints(
        &mut self,
        version: u64,
        mut peers: Vec<(NodeId, Arc<Endpoints>)>,
    ) -> Vec<NodeId> {
        let Some(state) = &mut self.state else { return Vec::new() };
        peers.retain(|(node_id, endpoints)| state.view.set_endpoints(*node_id, endpoints.clone()));
        state.endpoints_version = version;
        let changed: Vec<_> = peers.iter().map(|&(node_id, _)| node_id).collect();
        if !changed.is_empty() {
            self.persistence.append_record(LogRecord::Endpoints { version, peers }, &state.view);
        }
        changed
    }
}
