//! Refuses the earlier of the processes that hold a peer's keys (R34).
//!
//! Each end presents its fencing token in every `Ping` and `Pong`. While a peer has a fence, a
//! session with it carries packets only after such a message has shown which process it belongs to.

use ceview_model::{FencingToken, LeaseNumber, NodeId, NodeView, Peer, WireguardKey};

use super::message::TunnelMessage;
use super::reachability::Reachability;
use super::session::{Session, State};
use super::{MIN_RETRY_INTERVAL, Refusal, Tunnel, TunnelContext};
use crate::path::Path;
use crate::{DropReason, Event, HashMap};

/// The process at the other end of a session.
#[derive(Clone, Copy, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub(super) enum RemoteProcess {
    /// No `Ping` or `Pong` has arrived.
    Unknown,
    /// It runs release 0.4.0, which has no tokens. No fence excludes it, because it can be the latest.
    WithoutToken,
    WithToken(FencingToken),
}

/// The fences that sessions have shown and the view lacks. A node without a controller has no others.
#[derive(Default)]
pub(crate) struct LearnedFences(pub HashMap<NodeId, (FencingToken, WireguardKey)>);

impl LearnedFences {
    /// Returns the later of the published and the learned fence of `peer`.
    fn get_fence(&self, peer: &Peer) -> Option<FencingToken> {
        let learned =
            self.0.get(&peer.record.id).filter(|(_, key)| peer.record.keys.contains(*key));
        let fences = learned.map(|(fence, _)| fence).into_iter();
        fences.chain(peer.endpoints.fence.as_deref()).max_by_key(|fence| fence.number).copied()
    }

    /// Records an admitted `token`. A fence lasts only as long as the `key` that authenticated it, so
    /// a rotation undoes whatever the thief of a key has claimed.
    fn record_token(
        &mut self,
        view: &NodeView,
        peer: &Peer,
        token: FencingToken,
        key: WireguardKey,
    ) {
        let (peer_id, fence) = (peer.record.id, self.get_fence(peer));
        if token.is_fence && fence.is_none_or(|fence| fence.number < token.number) {
            if self.0.len() == self.0.capacity() {
                self.0.retain(|peer_id, _| view.peers.contains_key(peer_id));
                self.0.reserve(self.0.len());
            }
            self.0.insert(peer_id, (token, key));
        } else if !token.is_fence && fence.is_some_and(|fence| fence.number <= token.number) {
            self.0.remove(&peer_id);
        }
    }
}

/// What a message that has passed [`Tunnel::check_fence`] may do.
#[derive(PartialEq, Eq)]
pub(super) enum Clearance {
    Full,
    /// It is a notice from a process that has yet to identify itself, and confirms no session.
    NoticeOnly,
}

impl Tunnel {
    /// Returns whether the peer has refused this process's fencing token.
    pub(crate) fn is_fenced(&self) -> bool {
        self.refusal == Some(Refusal::Fenced)
    }

    /// Applies the peer's fence to all sessions. Must follow each change of that fence.
    pub(super) fn apply_fence(&mut self, context: &mut TunnelContext<'_, '_>) {
        let fence = context.shared.learned_fences.get_fence(context.peer);
        self.has_fence = fence.is_some();
        let Some(fence) = fence else { return };
        let is_excluded = |session: &Session| match session.remote_process {
            RemoteProcess::WithToken(token) => !fence.admits(&token),
            RemoteProcess::WithoutToken => false,
            // Only an unconfirmed session is certain to get another `Ping` or `Pong`.
            RemoteProcess::Unknown => {
                matches!(session.state, State::Confirmed { .. } | State::Draining { .. })
            }
        };
        let current = self.find_sending_index(context.node.now);
        if current.is_some_and(|index| is_excluded(&self.sessions[index])) {
            self.send_message(context, TunnelMessage::Fenced(fence.number));
            self.forget_path(context);
        }
        self.remove_sessions(context.shared, is_excluded);
        self.needs_poll = true;
    }

    /// Decides whether an authentic `message`, or a packet if that is `None`, may use the session at
    /// `index`. This can remove sessions, so `index` is invalid afterwards.
    pub(super) fn check_fence(
        &mut self,
        context: &mut TunnelContext<'_, '_>,
        index: usize,
        path: Path,
        message: Option<TunnelMessage>,
    ) -> Result<Clearance, DropReason> {
        let (now, is_identified) = (context.node.now, self.is_identified(&self.sessions[index]));
        let session = &mut self.sessions[index];
        let token = match message {
            Some(TunnelMessage::Ping(announcement) | TunnelMessage::Pong(announcement)) => {
                announcement.fencing_token
            }
            _ if is_identified => return Ok(Clearance::Full),
            Some(TunnelMessage::CutOff { .. } | TunnelMessage::Fenced(_)) => {
                return Ok(Clearance::NoticeOnly);
            }
            _ => {
                // The peer already sends on this session, so its `Pong` was lost.
                if let State::Keyed { pings } = &mut session.state {
                    pings.due_at = pings.due_at.min(Some(now + MIN_RETRY_INTERVAL));
                    self.needs_poll = true;
                }
                return Err(DropReason::NoSession);
            }
        };
        let process = token.map_or(RemoteProcess::WithoutToken, RemoteProcess::WithToken);
        let is_new = std::mem::replace(&mut session.remote_process, process) != process;
        let Some(token) = token.filter(|_| is_new) else { return Ok(Clearance::Full) };
        let (fences, peer) = (&mut context.shared.learned_fences, context.peer);
        if let Some(fence) = fences.get_fence(peer).filter(|fence| !fence.admits(&token)) {
            self.refuse_session(context, index, path, fence.number);
            return Err(DropReason::CutOff);
        }
        fences.record_token(context.node.view, peer, token, session.keys.remote);
        self.apply_fence(context);
        Ok(Clearance::Full)
    }

    /// Returns whether the fence, if any, has been checked for `session`.
    pub(super) fn is_identified(&self, session: &Session) -> bool {
        !self.has_fence || session.remote_process != RemoteProcess::Unknown
    }

    /// Handles the peer's notice that its fence for this node has `number`, and has closed a session.
    pub(super) fn handle_fenced_notice(
        &mut self,
        context: &mut TunnelContext<'_, '_>,
        number: LeaseNumber,
    ) {
        self.remove_sessions(context.shared, |_| true);
        // This process may have taken a later number since, or be the one that has the fence.
        if context.shared.fencing_token.is_some_and(|token| token.number < number) {
            self.refusal = Some(Refusal::Fenced);
            self.close(context.shared);
            context.node.output.events.push(Event::CutOffNotice(context.peer.record.id));
        }
    }

    /// Removes the session at `index`, and tells its process to stop answering handshakes. Its
    /// responses could otherwise always arrive before those of the admitted process.
    fn refuse_session(
        &mut self,
        context: &mut TunnelContext<'_, '_>,
        index: usize,
        path: Path,
        number: LeaseNumber,
    ) {
        let mut session = self.sessions.remove(index);
        session.send_message(context, path, TunnelMessage::Fenced(number));
        session.destroy(context.shared);
        if self.get_path() == Some(path) {
            self.forget_path(context);
        }
        self.schedule.postpone(context.node.now + self.get_retry_interval());
        self.needs_poll = true;
    }

    /// Leaves a path that leads to an earlier process, and looks for the admitted one.
    fn forget_path(&mut self, context: &TunnelContext<'_, '_>) {
        (self.reachability, self.path_mtu) = (Reachability::default(), None);
        self.reachability.start_probe(context.node.now);
    }
}
