//! Decides what a connecting node gets: a replay, a snapshot, a resync, an enrollment or nothing.

use std::sync::Arc;

use ceview_model::control::{ControllerMessage, Hello, KeyOffer, Rejection, ResyncReason};
use ceview_model::{
    Capability, Head, IdentityKey, KeyChain, LockId, MembershipStamp, NodeId, Release, Update,
};

use super::process_probes::ProbeState;
use crate::generations::{PreparedReplay, Replay};
use crate::{
    Enrollment, Gate, MergeCache, Mesh, Node, PublicKeys, RefusalKind, ReplicaId, Report, Resync,
    Session, SessionOutput, TokenHash,
};

/// A connection whose node has said hello and has no session yet.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct AdmissionRequest {
    hello: Hello,
    /// The TLS client key first.
    proven_keys: Vec<IdentityKey>,
    /// The key that the last link in `hello.succession` signs: the TLS client key, or a verified
    /// predecessor of it.
    chain_end: IdentityKey,
    replay: Option<Arc<PreparedReplay>>,
}

#[derive(Debug)]
pub enum Admission {
    /// Register for the node's notices before the next entry is applied, then send the output.
    Accept(Session, SessionOutput),
    /// Commit the enrollment, then ask again.
    Enroll(Enrollment),
    /// Send `message`, commit what [`AdmissionRequest::handle_resync`] makes of the answer, then
    /// ask again.
    Resync { node_id: NodeId, resync: Box<Resync>, message: ControllerMessage },
    /// Commit [`Report::Return`] for the node, then ask again.
    Return(NodeId),
    /// Commit [`Report::ProbeProcess`] for the node, then ask again.
    Probe(NodeId, LockId),
    /// Send the message, pass the answer to [`AdmissionRequest::handle_key_chain`], then ask again.
    RequestKeyChain(ControllerMessage),
    /// Final only if this replica is up to date. Otherwise catch up, then ask again (R4).
    Reject(Rejection),
    /// The backlog is long. Call [`AdmissionRequest::prepare_replay`], then ask again.
    PrepareReplay { node_id: NodeId, from: Head },
}

impl AdmissionRequest {
    /// The caller has verified `tls_key` and the signature of every proof in `hello`.
    pub fn new(hello: Hello, tls_key: IdentityKey) -> Self {
        let proofs = hello.proofs.iter().take(Hello::MAX_PROOF_COUNT).map(|proof| proof.key);
        Self {
            proven_keys: std::iter::once(tls_key).chain(proofs).collect(),
            hello,
            chain_end: tls_key,
            replay: None,
        }
    }

    /// Returns the newest membership of the controllers that the node knows.
    pub fn get_membership(&self) -> Option<MembershipStamp> {
        self.hello.membership
    }

    pub fn get_release(&self) -> &Release {
        &self.hello.release
    }

    pub fn get_epoch(&self) -> u64 {
        self.hello.head.map_or(0, |head| head.epoch)
    }

    pub fn admit(&self, mesh: &Mesh, replica: ReplicaId) -> Admission {
        if !self.hello.release.is_valid() {
            return Admission::Reject(Rejection::Protocol("invalid release version".into()));
        }
        // A restore has replaced these controllers, so not even their revocations count (R21).
        if let Some(head) = self.hello.head.filter(|head| head.epoch > mesh.head().epoch) {
            return Admission::Reject(Rejection::DifferentHistory(head.generation));
        }
        let keys = mesh.rotations.keys();
        // A standby gateway enrolls a device with a new key, and also proves those that it has inherited.
        let is_device = |it: &ceview_model::control::EnrollmentRequest| {
            mesh.find_enrolling_device(&it.name, TokenHash::from_secret(&it.token_secret)).is_some()
        };
        let key_count =
            if self.hello.enrollment.as_ref().is_some_and(is_device) { 1 } else { usize::MAX };
        let current_owner =
            self.proven_keys.iter().take(key_count).find_map(|key| keys.find_owner(key));
        let owner =
            current_owner.or_else(|| mesh.rotations.find_displaced_owner(&self.proven_keys));
        let succession = if owner.is_none() { self.verify_succession(mesh) } else { None };
        let Some(node_id) = owner.or_else(|| mesh.find_restored_owner(&succession?.0)) else {
            return self.admit_unknown_key(mesh);
        };
        let node = &mesh.common.members[node_id];
        if !node.is_member() {
            return self.admit_revoked(mesh, node);
        }
        // A head from an earlier epoch says nothing about this history.
        let head = self.hello.head.filter(|head| head.epoch == mesh.head().epoch);
        if let Some(head) = head.filter(|&head| !is_compatible(mesh, head)) {
            return Admission::Reject(Rejection::DifferentHistory(head.generation));
        }
        let instance = self.hello.instance;
        let superseded_lock = match mesh.get_probe_state(node, &self.hello) {
            ProbeState::Unanswered => self.get_superseded_lock(mesh, node),
            ProbeState::Required => return Admission::Probe(node_id, self.hello.lock_id),
            // The node dials again, and keeps a stored lease meanwhile.
            ProbeState::Pending => return Admission::Reject(Rejection::Unavailable),
            ProbeState::Answered => self.hello.lock_id,
        };
        let is_duplicate = mesh.is_duplicate(node, instance, superseded_lock);
        // The first refusal goes through a resync, whose entry logs the event.
        if is_duplicate && !node.instances.is_duplicate_event_due(mesh.now()) {
            return Admission::Reject(Rejection::Duplicate);
        }
        let is_current = node.instances.accepts(instance) && !is_duplicate;
        let stored = mesh.get_stored(node_id);
        let replay_from = head.filter(|head| {
            head.generation >= stored.max(node.snapshot_generation)
                && !mesh.lacks_stored_sites(node, &self.hello.release)
        });
        let awaits_snapshot = stored < node.snapshot_generation;
        let has_all_keys =
            keys.iter_identity_keys(node_id).all(|key| self.proven_keys.contains(&key))
                && !mesh.rotations.has_lost_old_key(node_id, &self.proven_keys);
        // The node keeps its lease from the lost history, so the state has to name its instance
        // before the snapshot. Otherwise two copies could both take a lease into this epoch (R28).
        let has_unrecorded_lease =
            self.hello.head.is_some() && head.is_none() && node.instances.current() != instance;
        if node.is_active() && is_current && !has_unrecorded_lease && has_all_keys {
            if let Some(from) = replay_from {
                match mesh.common.generations.build_replay(node_id, from, self.replay.as_deref()) {
                    Replay::Ready(update) => return self.accept(mesh, node, Some(update), replica),
                    Replay::Unprepared => return Admission::PrepareReplay { node_id, from },
                    Replay::TooLarge => {}
                }
            }
            if awaits_snapshot {
                return self.accept(mesh, node, None, replica);
            }
        }
        let (reason, key_request) = match (node.is_active(), self.hello.head, head) {
            (false, ..) => (ResyncReason::CutOff, keys.get_phase(node_id).get_request()),
            _ if !is_current => (ResyncReason::NewInstance, None),
            (true, Some(_), None) => (ResyncReason::NewEpoch, None),
            (true, ..) => (ResyncReason::OldDisk, None),
        };
        let is_displaced = current_owner.is_none() && owner.is_some();
        let are_keys_optional = key_request.is_none()
            && !is_displaced
            && succession.is_none()
            && mesh.is_takeover(node, instance)
            && !mesh.can_fence_takeover(node, self.hello.release.capabilities);
        let needs_keys = is_displaced || are_keys_optional;
        let key_request = key_request.or(needs_keys.then_some(mesh.head().generation));
        let message = ControllerMessage::ResyncRequired {
            reason,
            key_request,
            epoch: Some(mesh.head().epoch),
            committed_keys: keys.iter_identity_keys(node_id).collect(),
            are_keys_optional,
        };
        let resync = Resync {
            incarnation: node.incarnation,
            instance,
            succession,
            lock_id: superseded_lock,
            ..Resync::default()
        };
        Admission::Resync { node_id, resync: Box::new(resync), message }
    }

    /// Does the work for [`Admission::PrepareReplay`], which can take seconds. `mesh` is a clone of
    /// the state, from any time since that decision.
    pub fn prepare_replay(&mut self, mesh: &Mesh, replica: ReplicaId, cache: &MergeCache) {
        if let Admission::PrepareReplay { node_id, from } = self.admit(mesh, replica) {
            let rules = (self.hello.release.capabilities.contains(Capability::RuleReplacements))
                .then(|| {
                    mesh.select_rules(node_id, mesh.common.members[node_id].record.as_subject())
                });
            let replay = mesh.common.generations.prepare_replay(node_id, from, rules, cache);
            self.replay = Some(Arc::new(replay));
        }
    }

    /// Returns the lock of the process if another one of `node` has replaced it, or else the default.
    fn get_superseded_lock(&self, mesh: &Mesh, node: &Node) -> LockId {
        let is_superseded = mesh.common.version.supports(crate::Behavior::DuplicateProcesses)
            && self.hello.lease_history.is_superseded(node.endpoints.fence.as_deref());
        if is_superseded { self.hello.lock_id } else { LockId::default() }
    }

    /// Completes `resync` with the node's answer. The caller has verified the offer's proof.
    pub fn handle_resync(&mut self, mut resync: Box<Resync>, offer: Option<&KeyOffer>) -> Report {
        self.proven_keys.extend(offer.map(|offer| offer.identity.key));
        resync.offer = offer.map(|offer| (offer.request, PublicKeys::from(offer)));
        resync.held_keys = self.proven_keys.clone();
        Report::Resync(resync)
    }

    /// Verifies the links that the request has, and replaces them with the `page` that precedes
    /// them. Returns `None` if they are invalid, or if `page` makes no progress.
    pub fn handle_key_chain(&mut self, page: KeyChain) -> Option<()> {
        let succession = self.hello.succession.as_mut()?;
        let link_count = u32::try_from(page.count_links()).ok().filter(|&count| count > 0)?;
        succession.earlier_link_count = succession.earlier_link_count.checked_sub(link_count)?;
        let oldest = succession.chain.get_oldest_key()?;
        self.chain_end = succession.chain.find_predecessor(self.chain_end, |key| *key == oldest)?;
        succession.chain = page;
        Some(())
    }

    /// Returns a key of the restored state from which the TLS client key descends, and the pair of
    /// the TLS client key.
    fn verify_succession(&self, mesh: &Mesh) -> Option<(IdentityKey, PublicKeys)> {
        let (succession, identity) = (self.hello.succession.as_ref()?, self.proven_keys[0]);
        let is_known = |key: &IdentityKey| mesh.find_restored_owner(key).is_some();
        let predecessor = succession.chain.find_predecessor(self.chain_end, is_known)?;
        Some((predecessor, PublicKeys { wireguard: succession.wireguard_key, identity }))
    }

    /// Rejects `node`, after its leased instance has confirmed by a `Resync` that it has stopped (R8).
    fn admit_revoked(&self, mesh: &Mesh, node: &Node) -> Admission {
        let Hello { instance, lock_id, .. } = self.hello;

        if node.is_ephemeral_ended
            && self.hello.release.capabilities.contains(Capability::EphemeralEnds)
        {
            return Admission::Reject(Rejection::EphemeralEnded);
        }
        if !mesh.awaits_stop_confirmation(node) || !node.instances.accepts(instance) {
            return Admission::Reject(Rejection::Revoked);
        }
        let message = ControllerMessage::ResyncRequired {
            reason: ResyncReason::Revoked,
            key_request: None,
            epoch: Some(mesh.head().epoch),
            committed_keys: Vec::new(),
            are_keys_optional: false,
        };
        let resync =
            Resync { incarnation: node.incarnation, instance, lock_id, ..Resync::default() };
        Admission::Resync { node_id: node.id(), resync: Box::new(resync), message }
    }

    fn admit_unknown_key(&self, mesh: &Mesh) -> Admission {
        // No change can reach a node that runs a lost history and cannot resync, so it has to stop.
        if self.hello.head.is_some_and(|head| head.epoch < mesh.head().epoch) {
            if let Some(end @ 1..) = self.hello.succession.as_ref().map(|it| it.earlier_link_count)
            {
                return Admission::RequestKeyChain(ControllerMessage::RequestKeyChain { end });
            }
            return Admission::Reject(Rejection::LostEnrollment);
        }
        let Some(request) = &self.hello.enrollment else {
            return Admission::Reject(Rejection::UnknownKey);
        };
        // Checking here keeps clients without a valid token from writing to the log.
        let token_hash = TokenHash::from_secret(&request.token_secret);
        if mesh.find_enrolling_device(&request.name, token_hash).is_none()
            && let Err(refusal) = mesh.authenticate(token_hash, mesh.common.clock.unix_ms())
        {
            return Admission::Reject(refusal.into());
        }
        let keys = PublicKeys { wireguard: request.wireguard_key, identity: self.proven_keys[0] };
        let (name, validated_in) = (request.name.clone(), Some(mesh.head().generation));
        Admission::Enroll(Enrollment { token_hash, name, keys, validated_in })
    }

    fn accept(
        &self,
        mesh: &Mesh,
        node: &Node,
        mut replay: Option<Update>,
        replica: ReplicaId,
    ) -> Admission {
        if mesh.has_admission_barrier(node.id()) {
            return Admission::Return(node.id());
        }
        let mut output = SessionOutput::default();
        let (instance, release) = (self.hello.instance, &self.hello.release);
        for (_, delta) in replay.iter_mut().flat_map(|update| &mut update.deltas) {
            crate::session::remove_unknown_operations(delta, release.capabilities);
        }
        if (instance, release) != (node.instances.current(), &node.release) {
            output.reports.push(Report::Identify { instance, release: Box::new(release.clone()) });
        }
        if self.hello.lock_id != node.instances.lock_id() {
            output.reports.push(Report::Lock(self.hello.lock_id));
        }
        output.reports.push(Report::OnlineSince(mesh.now()));
        output.messages.push(ControllerMessage::Welcome {
            node_id: node.id(),
            incarnation: node.incarnation,
            peering_idle_timeout: mesh.common.settings.peering_idle_timeout,
            release: mesh.get_announced_release(),
            lease_terms: Some(node.get_lease_terms(mesh.settings())),
            address: mesh.cluster.controllers.iter().find(|it| replica.has_address(it)).cloned(),
            lease_epoch: if Gate::LatestLease.is_removed() { 0 } else { node.lease.epoch },
            is_ephemeral: node.ephemeral_lease.is_some(),
        });
        if mesh.common.version.supports(crate::Behavior::AddressExclusions)
            && release.capabilities.contains(Capability::Exclusions)
        {
            let exclusions = mesh.exclusions.get_announced().clone();
            output.messages.push(ControllerMessage::Exclusions(exclusions));
        }
        output.messages.push(ControllerMessage::Ranges(mesh.list_ranges()));
        let mut required_ack = mesh.head().generation;
        let version = mesh.common.members.endpoints_version();
        let mut peers = Vec::new();
        if let Some(update) = replay {
            required_ack = update
                .deltas
                .last()
                .map_or(mesh.get_acked(node.id()), |&(generation, _)| generation);
            output.messages.push(ControllerMessage::Update(update));
            let endpoints =
                mesh.iter_peers(node.id()).map(|peer| (peer, &mesh.common.members[peer].endpoints));
            let changed = endpoints.filter(|(_, it)| it.version > self.hello.endpoints_version);
            peers.extend(changed.map(|(peer, endpoints)| (peer, endpoints.clone())));
        } else {
            output.messages.push(ControllerMessage::Snapshot(Box::new(mesh.build_view(node.id()))));
        }
        if !mesh.released_ranges.is_empty() {
            output.messages.push(ControllerMessage::ReleasedRanges(mesh.released_ranges.clone()));
        }
        if mesh.addresses.iter_retired_plans().next().is_some() || mesh.head().epoch > 0 {
            // The node drops a released range only once it has its view.
            output.messages.push(ControllerMessage::Ranges(mesh.list_ranges()));
        }
        output.messages.push(ControllerMessage::Endpoints { version, peers });
        let owned = mesh.iter_assigned_resolvers(node.id());
        output.messages.extend(owned.map(ControllerMessage::ResolverIsNode));
        // An agent of release 0.3.0 has stored the description without its membership.
        let known = (self.hello.cluster_version, self.hello.membership.is_some());
        // The version of a lost history can be higher, if its clock was ahead.
        let has_lost_history = self.hello.head.is_some_and(|head| head.epoch < mesh.head().epoch);
        if has_lost_history || known < (mesh.cluster.version, mesh.cluster.membership.is_some()) {
            // The acknowledgement of the view has to prove that the node has dropped a retired anchor.
            let precedes_view = self.hello.head.is_some() && mesh.lacks_trust_generation(node.id());
            let index = if precedes_view && !has_lost_history { 1 } else { output.messages.len() };
            output.messages.insert(index, ControllerMessage::Cluster(mesh.cluster.clone()));
        }
        let session = Session::new(
            (node, mesh.common.members.get_ack_state(node.id())),
            replica,
            self.hello.release.capabilities,
            self.proven_keys.clone(),
            mesh.head(),
            required_ack,
        );
        Admission::Accept(session, output)
    }
}

/// Returns whether this replica has reached `head`, and by the same history where it can tell.
fn is_compatible(mesh: &Mesh, head: Head) -> bool {
    head.generation <= mesh.head().generation
        && mesh.common.generations.get_hash(head.generation).is_none_or(|hash| hash == head.hash)
}

impl From<&KeyOffer> for PublicKeys {
    fn from(offer: &KeyOffer) -> Self {
        Self { wireguard: offer.wireguard_key, identity: offer.identity.key }
    }
}

impl From<crate::Refusal> for Rejection {
    fn from(refusal: crate::Refusal) -> Self {
        // The node dials again if it still has those keys, and still needs to enroll.
        if refusal.kind == RefusalKind::Stale {
            return Self::Unavailable;
        }
        let help = refusal.help.map(|help| format!("; {help}")).unwrap_or_default();
        Self::Enrollment(refusal.message + &help)
    }
}
