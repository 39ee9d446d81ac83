//! Creates, retransmits and accepts the handshake messages of a tunnel.

use std::time::{Duration, Instant};

use ceview_model::WireguardKey;
use ceview_wireguard::{Cipher, Cookie, CookieReply, Initiator, Response, SessionIndex};

use super::key_choice::get_replaced_key;
use super::reachability::Arrival;
use super::session::PathScope;
use super::session::{Attempt, INITIATION_REUSE_TIME, Session, State};
use super::{ACTIVITY_TIMEOUT, Refusal, Tunnel, TunnelContext};
use crate::DropReason;
use crate::handshake::{
    AnsweredInitiation, FallbackTag, InitiationDigest, Job, ReceivedResponse,
    issue_initiation_timestamp,
};
use crate::local_keys::StaticKeys;
use crate::path::Path;
use crate::shared_state::SharedState;
use crate::time::Backoff;

/// Bounds the memory that a peer can take by handshaking without pause.
const MAX_SESSION_COUNT: usize = 8;

/// Bound the work and the datagrams that an observer of a handshake can cause with forged answers.
const MAX_QUEUED_RESPONSE_COUNT: u8 = 4;
const MAX_COOKIE_RETRY_COUNT: u8 = 4;
const MAX_CHECKED_NOTICE_COUNT: u8 = 4;

/// How long a node tries the peer's new key before it answers the old one, in case the peer has lost
/// the new one with its disk. That peer still connects within the 2 s of P3.
const NEW_KEY_TIMEOUT: Duration = Duration::from_secs(1);

impl Tunnel {
    /// Returns whether [`Self::send_initiation`] would only retransmit.
    pub(super) fn has_initiation(&self, keys: StaticKeys, now: Instant) -> bool {
        self.find_initiated_index(keys, now).is_some()
    }

    /// Returns whether an initiation, or the check of its response, waits for CPU time.
    pub(super) fn has_pending_job(&self) -> bool {
        self.sessions.iter().any(|session| {
            matches!(&session.state, State::Initiated(attempt)
                if attempt.initiator.is_none() || attempt.queued_response_count > 0)
        })
    }

    /// Sends an initiation on the paths of `scope`. A new one is sent when its job has been computed.
    ///
    /// A retransmission repeats the same bytes. It costs neither end a Diffie-Hellman operation,
    /// and a response to any copy completes the handshake, however long the round trip is.
    pub(super) fn send_initiation(
        &mut self,
        context: &mut TunnelContext<'_, '_>,
        keys: StaticKeys,
        scope: PathScope,
    ) {
        let now = context.node.now;
        if let Some(index) = self.find_initiated_index(keys, now) {
            return self.transmit_initiation(context, index, scope);
        }
        let local_key = context.shared.local_keys.get_private_key(keys.local);
        let Some(local_key) = local_key.cloned() else { return };
        let index = context.shared.allocate_index(context.peer.record.id);
        // A peer that demanded a cookie for the previous attempt is probably still under load.
        let cookie = self.sessions.iter_mut().rev().find_map(|it| it.get_attempt()?.cookie);
        let attempt = Attempt { scope, cookie, ..Attempt::default() };
        let state = State::Initiated(Box::new(attempt));
        let session = Session::new(context, index, keys, state, self.count_event());
        let shared = &mut *context.shared;
        self.insert_session(shared, session);
        let view_keys = &context.node.view.local.keys;
        let is_fallback = get_replaced_key(view_keys) == Some(keys.local)
            && shared.local_keys.contains(view_keys.active());
        let tag = match is_fallback {
            #[cfg(feature = "untagged-handshakes")]
            _ if shared.ignores_fallback_tags => FallbackTag::from_new_key(keys.remote),
            true => FallbackTag::from_new_key(view_keys.active()),
            false => FallbackTag::NONE,
        };
        shared.counters.initiation_count += 1;
        shared.handshakes.jobs.push(Job::CreateInitiation {
            local_key,
            remote_key: keys.remote,
            index,
            timestamp: issue_initiation_timestamp(&mut shared.clock, now, tag),
            ephemeral: shared.random.create_ephemeral_source(),
        });
    }

    /// Takes the result of a `Job::CreateInitiation`.
    pub fn send_first_initiation(
        &mut self,
        context: &mut TunnelContext<'_, '_>,
        initiator: Initiator,
    ) {
        let (local, remote) = initiator.get_static_keys();
        if let Some(index) = self.find_index(initiator.get_initiation().sender_index)
            && let session = &mut self.sessions[index]
            && session.keys == (StaticKeys { local, remote })
            && let State::Initiated(attempt) = &mut session.state
        {
            (attempt.initiator, session.created_at) = (Some(initiator), context.node.now);
            let scope = attempt.scope;
            self.transmit_initiation(context, index, scope);
            self.schedule
                .delay_retries(context.node.now + self.get_handshake_retry_interval(context));
        }
    }

    pub fn send_response(
        &mut self,
        context: &mut TunnelContext<'_, '_>,
        keys: StaticKeys,
        tag: FallbackTag,
        answered: AnsweredInitiation,
    ) {
        if self.refusal == Some(Refusal::Fenced) {
            return;
        }
        let (path, digest) = (answered.received.path, answered.received.digest);
        let index = context.shared.allocate_index(context.peer.record.id);
        let (response, cipher) = answered.responder.into_session(index);
        // The initiation may be a replay, so `path` does not become the tunnel's path yet.
        context.shared.send_datagram(context.node, path, response.as_datagram());
        context.shared.peers_by_initiation.insert(digest, context.peer.record.id);
        let state = State::Responded { digest, tag, response: Box::new(response) };
        let mut session = Session::new(context, index, keys, state, self.count_event());
        session.set_cipher(context, cipher);
        self.insert_session(context.shared, session);
    }

    /// Handles a replay, or an initiation from a peer that has restarted with an old disk and an
    /// earlier clock. In that case only a handshake from this end can succeed.
    pub fn handle_old_initiation(&mut self, now: Instant) {
        self.record_activity(now);
        self.reachability.start_probe(now);
    }

    /// Handles an initiation from the peer's replaced key that may be a fallback without a tag (R12).
    /// Returns whether this end initiates to the new key instead of answering. The peer listens on
    /// that key whether or not it has switched.
    pub fn reverse_handshake(&mut self, old_key: WireguardKey, now: Instant) -> bool {
        // This end has not confirmed the switch.
        if self.has_live_session(|keys| keys.remote == old_key) {
            return false;
        }
        self.reversed_at.take_if(|reversed_at| now >= *reversed_at + ACTIVITY_TIMEOUT);
        let is_reversed = now < *self.reversed_at.get_or_insert(now) + NEW_KEY_TIMEOUT;
        if is_reversed {
            self.handle_old_initiation(now);
        }
        is_reversed
    }

    /// Answers a retransmitted initiation with the stored response.
    pub fn repeat_response(
        &self,
        context: &mut TunnelContext<'_, '_>,
        path: Path,
        repeated_digest: InitiationDigest,
    ) {
        for session in &self.sessions {
            if let State::Responded { digest, response, .. } = &session.state
                && *digest == repeated_digest
            {
                context.shared.send_datagram(context.node, path, response.as_datagram());
            }
        }
    }

    /// Returns the handshake that `response` answers, and its expiry, if it is worth a job. A result
    /// before that expiry has to reach [`Self::accept_response`].
    pub fn admit_response(&mut self, response: &Response) -> Option<(Initiator, Instant)> {
        let index = self.find_index(response.body.receiver_index)?;
        let expiry = self.sessions[index].get_expiry();
        let attempt = self.sessions[index].get_attempt()?;
        let initiator = attempt.initiator.clone()?;
        // An initiation that was sent on several paths is answered on each of them.
        if attempt.queued_response_count >= MAX_QUEUED_RESPONSE_COUNT
            || attempt.last_response_mac.replace(response.mac1) == Some(response.mac1)
        {
            return None;
        }
        attempt.queued_response_count += 1;
        Some((initiator, expiry))
    }

    /// Takes the result of a `Job::AcceptResponse`.
    pub fn accept_response(
        &mut self,
        context: &mut TunnelContext<'_, '_>,
        received: &ReceivedResponse,
        cipher: Option<Cipher>,
    ) -> Result<(), DropReason> {
        let (now, keyed_order) = (context.node.now, self.count_event());
        // The session may have been removed, or completed by another response.
        let Some(index) = self.find_index(received.message.body.receiver_index) else {
            return Ok(());
        };
        let session = &mut self.sessions[index];
        let State::Initiated(attempt) = &mut session.state else { return Ok(()) };
        if attempt.initiator.as_ref() != Some(&received.initiator) {
            return Ok(());
        }
        attempt.queued_response_count -= 1;
        let cipher = cipher.ok_or(DropReason::InvalidDatagram)?;
        // After a retransmission it is unknown which copy was answered.
        if attempt.send_count == 1 {
            self.round_trip_time = Some(now - session.created_at);
        }
        session.state = State::Keyed { pings: Backoff::default() };
        (session.created_at, session.keyed_order) = (now, keyed_order);
        session.set_cipher(context, cipher);
        let arrival = Arrival {
            path: received.path,
            is_newest: true,
            is_late: false,
            is_fallback_notice: false,
            is_ping: false,
            is_traffic: true,
        };
        self.reachability.record_receive(arrival, now);
        Ok(())
    }

    /// Returns the cookie of `reply` if that answers an open initiation.
    pub fn decrypt_initiation_cookie(&self, reply: &CookieReply) -> Option<Cookie> {
        let session = &self.sessions[self.find_index(reply.receiver_index)?];
        let State::Initiated(attempt) = &session.state else { return None };
        reply.decrypt_cookie(session.keys.remote, &attempt.build_initiation()?.mac1)
    }

    /// Returns the key that the open initiation with `index` dials, if a notice for it is worth a check.
    pub fn admit_retirement_notice(&mut self, index: SessionIndex) -> Option<WireguardKey> {
        let index = self.find_index(index)?;
        let key = self.sessions[index].keys.remote;
        let count = &mut self.sessions[index].get_attempt()?.checked_notice_count;
        *count = count.saturating_add(1);
        (*count <= MAX_CHECKED_NOTICE_COUNT).then_some(key)
    }

    /// Repeats a handshake message on `path` with the cookie that the peer demands under load.
    pub fn handle_cookie_reply(
        &mut self,
        context: &mut TunnelContext<'_, '_>,
        path: Path,
        reply: &CookieReply,
    ) {
        let Some(index) = self.find_index(reply.receiver_index) else { return };
        let session = &mut self.sessions[index];
        if let Some(datagram) = session.accept_cookie(reply)
            && session.cookie_retry_count < MAX_COOKIE_RETRY_COUNT
        {
            session.cookie_retry_count += 1;
            context.shared.send_datagram(context.node, path, &datagram);
        }
    }

    /// Sends nothing while the initiation is being computed.
    fn transmit_initiation(
        &mut self,
        context: &mut TunnelContext<'_, '_>,
        index: usize,
        mut scope: PathScope,
    ) {
        let has_session = self.can_send(context.node.now);
        let State::Initiated(attempt) = &mut self.sessions[index].state else { return };
        let Some(initiation) = attempt.build_initiation() else { return };
        attempt.send_count += 1;
        attempt.checked_notice_count = 0;
        if has_session || attempt.send_count == 1 {
            scope = scope.min(PathScope::Published);
        } else if scope == PathScope::AllRelays {
            self.reachability.handle_silence(context);
        }
        for path in self.reachability.list_paths(context, scope) {
            context.shared.send_datagram(context.node, path, initiation.as_datagram());
        }
    }

    fn find_initiated_index(&self, keys: StaticKeys, now: Instant) -> Option<usize> {
        self.sessions.iter().position(|session| {
            matches!(session.state, State::Initiated(_))
                && session.keys == keys
                && now < session.created_at + INITIATION_REUSE_TIME
        })
    }

    fn insert_session(&mut self, shared: &mut SharedState, session: Session) {
        if self.sessions.len() >= MAX_SESSION_COUNT {
            let ranks = self.sessions.iter().map(|old| (old.is_confirmed(), old.started_order));
            let evicted_order = ranks.min().map(|(_, order)| order);
            self.remove_sessions(shared, |old| Some(old.started_order) == evicted_order);
        }
        self.sessions.reserve_exact(1);
        self.sessions.push(session);
    }
}
