//! Creates, retransmits and accepts the handshake messages of a tunnel.

use std::time::Instant;

use super::reachability::{Arrival, PathScope};
use super::session::{INITIATION_REUSE_TIME, Session, State};
use super::{Tunnel, TunnelContext};
use crate::DropReason;
use crate::engine::{CookieReply, HandshakeResponse, InitiationDigest, KeyPair, OpenedInitiation};
use crate::handshake_queue::{QueuedResponse, Received};
use crate::time::Backoff;
use crate::transport::{Path, Transport};

/// Bounds the memory that a peer can take by handshaking without pause.
const MAX_SESSION_COUNT: usize = 8;

/// Bounds the work that forged responses from an observer of the initiation can cause.
const MAX_QUEUED_RESPONSE_COUNT: u8 = 4;

impl Tunnel {
    /// Returns whether [`Self::send_initiation`] would only retransmit.
    pub(super) fn has_initiation(&self, keys: KeyPair, now: Instant) -> bool {
        self.find_initiated_index(keys, now).is_some_and(|index| {
            matches!(self.sessions[index].state, State::Initiated { initiation: Some(_), .. })
        })
    }

    /// Sends an initiation on the current path, and unless `is_path_trusted` on all the others.
    ///
    /// A retransmission repeats the same bytes. It costs neither end a Diffie-Hellman operation,
    /// and a response to any copy completes the handshake, however long the round trip is.
    pub(super) fn send_initiation(
        &mut self,
        context: &mut TunnelContext<'_, '_>,
        keys: KeyPair,
        is_path_trusted: bool,
    ) {
        let now = context.node.now;
        let has_session = self.can_send(now);
        let index = self.find_initiated_index(keys, now).or_else(|| {
            let session = Session::create(context, keys, self.count_event())?;
            Some(self.insert_session(context.transport, session))
        });
        let Some(Session {
            cipher, state: State::Initiated { initiation, send_count, .. }, ..
        }) = index.map(|index| &mut self.sessions[index])
        else {
            return;
        };
        let initiation = initiation.get_or_insert_with(|| {
            context.transport.counters.initiation_count += 1;
            cipher.create_initiation(context.transport.clock.issue_timestamp(now))
        });
        *send_count += 1;
        let scope = if is_path_trusted {
            PathScope::Current
        } else if has_session || *send_count == 1 {
            PathScope::Published
        } else {
            self.reachability.handle_silence(context);
            PathScope::AllRelays
        };
        for path in self.reachability.list_paths(context, scope) {
            context.transport.send_datagram(context.node, path, initiation);
        }
    }

    pub fn answer_initiation(
        &mut self,
        context: &mut TunnelContext<'_, '_>,
        received: Received<OpenedInitiation>,
    ) -> Result<(), DropReason> {
        let Received { path, digest, initiation, .. } = received;
        let session = Session::create(context, initiation.keys, self.count_event());
        let mut session = session.ok_or(DropReason::UnknownKey)?;
        let remote_index = initiation.get_sender_index();
        let Some(response) = session.cipher.create_response(initiation, context.node.now) else {
            session.destroy(context.transport);
            // This is a replay, or the peer has restarted with an old disk and an earlier clock. In
            // that case only a handshake from this end can succeed.
            self.record_activity(context.node.now);
            self.reachability.start_probe(context.node.now);
            return Err(DropReason::InvalidDatagram);
        };
        // The initiation may be a replay, so `path` does not become the tunnel's path yet.
        context.transport.send_datagram(context.node, path, &response);
        context.transport.peers_by_initiation.insert(digest, context.peer.record.id);
        session.set_remote_index(context, remote_index);
        session.state = State::Responded { digest, response };
        self.insert_session(context.transport, session);
        Ok(())
    }

    /// Answers a retransmitted initiation with the stored response.
    pub fn repeat_response(
        &self,
        context: &mut TunnelContext<'_, '_>,
        path: Path,
        repeated_digest: InitiationDigest,
    ) {
        for session in &self.sessions {
            if let State::Responded { digest, response } = &session.state
                && *digest == repeated_digest
            {
                context.transport.send_datagram(context.node, path, response);
            }
        }
    }

    /// Returns whether to queue `response`, which then has to reach [`Self::accept_response`].
    pub fn admit_response(&mut self, response: &HandshakeResponse) -> bool {
        let index = self.find_index(response.tunnel_id());
        match index.map(|index| &mut self.sessions[index].state) {
            Some(State::Initiated { queued_response_count: count, .. })
                if *count < MAX_QUEUED_RESPONSE_COUNT =>
            {
                *count += 1;
                true
            }
            _ => false,
        }
    }

    pub fn accept_response(
        &mut self,
        context: &mut TunnelContext<'_, '_>,
        response: QueuedResponse,
    ) -> Result<(), DropReason> {
        let (now, keyed_order) = (context.node.now, self.count_event());
        // Another response may have completed the handshake while this one was queued.
        let Some(index) = self.find_index(response.message.tunnel_id()) else { return Ok(()) };
        let session = &mut self.sessions[index];
        let State::Initiated { send_count, queued_response_count, .. } = &mut session.state else {
            return Ok(());
        };
        *queued_response_count = queued_response_count.saturating_sub(1);
        if !session.cipher.accept_response(response.message, now) {
            return Err(DropReason::InvalidDatagram);
        }
        // After a retransmission it is unknown which copy was answered.
        if *send_count == 1 {
            self.round_trip_time = Some(now - session.created_at);
        }
        session.state = State::Keyed { pings: Backoff::default() };
        (session.created_at, session.keyed_order) = (now, keyed_order);
        session.set_remote_index(context, response.sender_index);
        let arrival = Arrival { path: response.path, is_newest: true, is_ping: false };
        self.reachability.record_receive(arrival, now);
        Ok(())
    }

    /// Makes the next initiation carry the cookie that plain WireGuard demands under load.
    pub fn accept_cookie(&mut self, cookie: CookieReply, now: Instant) {
        if let Some(index) = self.find_index(cookie.tunnel_id())
            && let Session { cipher, state: State::Initiated { initiation, .. }, .. } =
                &mut self.sessions[index]
            && cipher.accept_cookie(cookie, now)
        {
            *initiation = None;
        }
    }

    fn find_initiated_index(&self, keys: KeyPair, now: Instant) -> Option<usize> {
        self.sessions.iter().position(|session| {
            matches!(session.state, State::Initiated { .. })
                && session.keys == keys
                && now < session.created_at + INITIATION_REUSE_TIME
        })
    }

    /// Returns the index of `session`.
    fn insert_session(&mut self, transport: &mut Transport, session: Session) -> usize {
        if self.sessions.len() >= MAX_SESSION_COUNT {
            let ranks = self.sessions.iter().map(|old| (old.is_confirmed(), old.started_order));
            let evicted_order = ranks.min().map(|(_, order)| order);
            self.remove_sessions(transport, |old| Some(old.started_order) == evicted_order);
        }
        self.sessions.reserve_exact(1);
        self.sessions.push(session);
        self.sessions.len() - 1
    }
}
