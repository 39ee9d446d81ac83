//! The path of a handshake: from the socket or a tunnel into the queue, out to the driver as a job,
//! and back into the tunnel as a result. The view can change while a job is out, so each result is
//! checked again.

use ceview_model::NodeView;
use ceview_wireguard::{CookieReply, Initiation, Response};

use super::{Context, DataPlane, PeerState};
use crate::handshake::{
    Admission, AnsweredInitiation, FallbackTag, Job, JobResult, QueueEntry, ReceivedInitiation,
    ReceivedResponse, SourceProof,
};
use crate::local_keys::StaticKeys;
use crate::path::Path;
use crate::{ComputedHandshakes, DropReason, HandshakeBatch, HandshakeClass};

/// Bounds the time of one call when the entries have become unnecessary and yield no job.
const MAX_ENTRIES_PER_BATCH: usize = 256;

impl DataPlane {
    pub fn has_handshake_work(&self) -> bool {
        HandshakeClass::ALL.into_iter().any(|class| self.has_handshakes(class))
    }

    /// Takes, computes and finishes one step, for a driver with one thread and no scheduler.
    pub fn step_handshake(&mut self, context: &mut Context<'_>) {
        let class = match self.shared.relays.has_key_work() {
            true => HandshakeClass::Received,
            false => self.shared.handshakes.select_class(),
        };
        let batch = self.take_handshakes(context, class, 1);
        self.finish_handshakes(context, batch.compute_results(context.now));
    }

    pub fn has_handshakes(&self, class: HandshakeClass) -> bool {
        self.shared.handshakes.has_entries(class)
            || (class == HandshakeClass::Received && self.shared.relays.has_key_work())
    }

    /// Removes up to `max_step_count` steps of `class` from the queue.
    pub fn take_handshakes(
        &mut self,
        context: &mut Context<'_>,
        class: HandshakeClass,
        max_step_count: usize,
    ) -> HandshakeBatch {
        // A node has a few relays, so their keys are not worth a job.
        if class == HandshakeClass::Received && self.shared.relays.has_key_work() {
            self.shared.relays.derive_key(context, &self.shared.local_keys);
        }
        for _ in 0..MAX_ENTRIES_PER_BATCH {
            if self.shared.handshakes.jobs.len() >= max_step_count {
                break;
            }
            let Some(entry) = self.shared.handshakes.pop_entry(class, context.now) else {
                break;
            };
            if let Err(reason) = self.create_jobs(context, class, entry) {
                self.shared.counters.count_drop(reason);
            }
        }
        self.poll_relays(context);
        HandshakeBatch(std::mem::take(&mut self.shared.handshakes.jobs))
    }

    /// Takes the results of the batches in the order in which [`Self::take_handshakes`] gave them.
    pub fn finish_handshakes(&mut self, context: &mut Context<'_>, results: ComputedHandshakes) {
        for result in results.0 {
            if let Err(reason) = self.finish_job(context, result) {
                self.shared.counters.count_drop(reason);
            }
        }
        self.poll_relays(context);
    }

    /// Offers each peer a new session after a restart. Otherwise each of them would lose a packet
    /// before it learned that its session is gone. Call it once the node forwards.
    pub fn reconnect_peers(&mut self, view: &NodeView) {
        self.flow_exchange.announce_restart(view);
        self.shared.handshakes.reconnects = super::legacy::iter_enrolled_peers(view).collect();
    }

    /// Makes this end neither set nor read the tag of a fallback, like release 0.4.0.
    #[cfg(feature = "untagged-handshakes")]
    pub fn ignore_fallback_tags(&mut self) {
        self.shared.ignores_fallback_tags = true;
    }

    pub(super) fn handle_initiation(
        &mut self,
        context: &mut Context<'_>,
        path: Path,
        message: &Initiation,
    ) -> Result<(), DropReason> {
        let (view, now, shared) = (context.view, context.now, &mut self.shared);
        let local_key = shared.local_keys.find(|key| message.is_addressed_to(key));
        let Some(local_key) = local_key.map(|key| key.public_key()) else {
            self.answer_retired_key(context, path, message);
            return Err(DropReason::UnknownKey);
        };
        let digest = message.compute_digest();
        if let Some(&peer_id) = shared.peers_by_initiation.get(&digest) {
            self.update_tunnel(context, peer_id, |tunnel, context| {
                tunnel.repeat_response(context, path, digest);
            });
            return Ok(());
        }
        let uptime = now - shared.clock.origin;
        let sender_id = path.get_relayed_peer().map(|peer_id| peer_id.0);
        let cookie = shared.cookies.compute_cookie(path.get_next_hop(), sender_id, uptime);
        let proof = if path.is_relayed() { SourceProof::Relay } else { SourceProof::Cookie };
        let proof = message.has_cookie(&cookie).then_some(proof);
        let list_peer_paths = || {
            let announced = view.peers.values().flat_map(|peer| &peer.endpoints.direct);
            let observed = self.peers.values().filter_map(|state| state.tunnel.get_path());
            announced.copied().map(Path::Direct).chain(observed)
        };
        let received = ReceivedInitiation { path, digest, local_key, message: *message };
        let queue = &mut shared.handshakes.initiations;
        match queue.admit_initiation(received, proof, now, list_peer_paths) {
            Admission::Queued => return Ok(()),
            Admission::NeedsCookie => {
                let nonce = shared.random.generate_value();
                let reply = CookieReply::new(message, local_key, cookie, nonce);
                shared.send_datagram(context, path, reply.as_datagram());
            }
            Admission::Refused => {}
        }
        Err(DropReason::HandshakeOverload)
    }

    pub(super) fn handle_response(
        &mut self,
        path: Path,
        message: &Response,
    ) -> Result<(), DropReason> {
        let local_key = self.shared.local_keys.find(|key| message.is_addressed_to(key));
        local_key.ok_or(DropReason::UnknownKey)?;
        let peer_id = self.find_session_peer(message.body.receiver_index)?;
        path.check_sender(peer_id)?;
        if let Some(state) = self.peers.get_mut(&peer_id)
            && let Some((initiator, deadline)) = state.tunnel.admit_response(message)
        {
            let received =
                ReceivedResponse { peer_id, path, initiator, message: *message, deadline };
            self.shared.handshakes.responses.push_back(Box::new(received));
        }
        Ok(())
    }

    /// Answers the initiations that were waiting for a view with their key.
    pub(super) fn release_early_initiations(&mut self, context: &mut Context<'_>) {
        if self.can_forward(context.view) {
            let is_known = |key| self.directory.find_by_key(key).is_some();
            for answered in self.shared.handshakes.take_early(is_known) {
                if let Err(reason) = self.send_response(context, answered) {
                    self.shared.counters.count_drop(reason);
                }
            }
        }
    }

    fn create_jobs(
        &mut self,
        context: &mut Context<'_>,
        class: HandshakeClass,
        entry: QueueEntry,
    ) -> Result<(), DropReason> {
        let shared = &mut self.shared;
        match entry {
            QueueEntry::Response(received) => {
                shared.handshakes.jobs.push(Job::AcceptResponse(received));
            }
            QueueEntry::Initiation(received, deadline) => {
                let Some(local_key) = shared.local_keys.get_private_key(received.local_key) else {
                    shared.handshakes.initiations.forget_digest(received.digest, context.now);
                    return Err(DropReason::UnknownKey);
                };
                let (local_key, ephemeral) =
                    (local_key.clone(), shared.random.create_ephemeral_source());
                let job = Job::AnswerInitiation { local_key, received, ephemeral, deadline };
                shared.handshakes.jobs.push(job);
            }
            QueueEntry::ExpiredInitiation => return Err(DropReason::HandshakeOverload),
            QueueEntry::Tunnel(peer_id) => {
                self.update_tunnel(context, peer_id, |tunnel, context| {
                    tunnel.start_queued_handshake(context, class);
                });
            }
            QueueEntry::Reconnect(peer_id) => {
                if context.view.peers.contains_key(&peer_id) && self.can_forward(context.view) {
                    self.peers.entry(peer_id).or_insert_with(|| PeerState::new(&self.shared));
                    self.update_tunnel(context, peer_id, |tunnel, context| {
                        tunnel.start_reconnect(context);
                    });
                }
            }
        }
        Ok(())
    }

    fn finish_job(
        &mut self,
        context: &mut Context<'_>,
        result: JobResult,
    ) -> Result<(), DropReason> {
        match result {
            JobResult::Initiation(initiator) => {
                if let Some(initiator) = initiator
                    && let Ok(peer_id) =
                        self.find_session_peer(initiator.get_initiation().sender_index)
                {
                    self.update_tunnel(context, peer_id, |tunnel, context| {
                        tunnel.send_first_initiation(context, initiator);
                    });
                }
                Ok(())
            }
            JobResult::Answer(received, Some(responder)) => {
                self.send_response(context, AnsweredInitiation { received, responder })
            }
            JobResult::Answer(received, None) => {
                self.shared.handshakes.initiations.forget_digest(received.digest, context.now);
                Err(DropReason::InvalidDatagram)
            }
            JobResult::ExpiredAnswer(received) => {
                self.shared.handshakes.initiations.forget_digest(received.digest, context.now);
                Err(DropReason::HandshakeOverload)
            }
            JobResult::ExpiredSession => Err(DropReason::HandshakeOverload),
            JobResult::Session(received, cipher) => self
                .update_tunnel(context, received.peer_id, |tunnel, context| {
                    tunnel.accept_response(context, &received, cipher)
                })
                .unwrap_or(Err(DropReason::UnknownSession)),
        }
    }

    /// Holds the initiation if its key is unknown, or if the node does not forward yet.
    fn send_response(
        &mut self,
        context: &mut Context<'_>,
        answered: AnsweredInitiation,
    ) -> Result<(), DropReason> {
        let AnsweredInitiation { received, responder } = &answered;
        let keys = StaticKeys { local: received.local_key, remote: responder.remote_key };
        let peer_id = self.directory.find_by_key(keys.remote);
        let Some(peer_id) = peer_id.filter(|_| self.can_forward(context.view)) else {
            let has_evicted = self.shared.handshakes.hold_early(answered, context.now);
            return if has_evicted { Err(DropReason::UnknownKey) } else { Ok(()) };
        };
        let shared = &mut self.shared;
        shared.handshakes.initiations.forget_digest(received.digest, context.now);
        received.path.check_sender(peer_id)?;
        if !shared.local_keys.contains(keys.local) {
            return Err(DropReason::UnknownKey);
        }
        // Both ends may have confirmed the switch, and the initiation from the new key is answered.
        let tag = FallbackTag::from_timestamp(responder.timestamp);
        #[cfg(feature = "untagged-handshakes")]
        let tag = if shared.ignores_fallback_tags { FallbackTag::NONE } else { tag };
        let peer_keys = context.view.peers.get(&peer_id).map(|peer| &peer.record.keys);
        if peer_keys.is_some_and(|peer_keys| tag.is_superseded(keys.remote, peer_keys)) {
            return Ok(());
        }
        self.peers.entry(peer_id).or_insert_with(|| PeerState::new(shared));
        if peer_keys.is_some_and(|peer_keys| tag.may_be_superseded(keys.remote, peer_keys))
            && let Some(true) = self.update_tunnel(context, peer_id, |tunnel, context| {
                tunnel.reverse_handshake(keys.remote, context.node.now)
            })
        {
            return Ok(());
        }
        let shared = &mut self.shared;
        let is_peer_key = |key| self.directory.find_by_key(key).is_some();
        let is_new = shared.local_keys.accept_timestamp(keys, responder.timestamp, is_peer_key);
        self.update_tunnel(context, peer_id, |tunnel, context| match is_new {
            true => tunnel.send_response(context, keys, tag, answered),
            false => tunnel.handle_old_initiation(context.node.now),
        });
        is_new.then_some(()).ok_or(DropReason::InvalidDatagram)
    }
}
