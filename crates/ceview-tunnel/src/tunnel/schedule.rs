//! When a tunnel starts a handshake, and on which keys (R11, R13).

use std::cmp::Reverse;
use std::time::{Duration, Instant};

use ceview_model::Keys;
use smallvec::{SmallVec, smallvec};

use super::key_choice::{KeyChoice, get_replaced_key};
use super::message::TunnelMessage;
use super::retries::{MAX_IDLE_RETRY_INTERVAL, PERSISTENT_FAILURE_ROUND};
use super::session::PathScope;
use super::session::{REKEY_AFTER_TIME, SEND_TIMEOUT, Session, State};
use super::{MAX_RETRY_INTERVAL, Tunnel, TunnelContext};
use crate::HandshakeClass;
use crate::local_keys::StaticKeys;
use crate::time::{Backoff, Deadline};

/// The busier end renews within this window before `REKEY_AFTER_TIME`.
const RENEWAL_WINDOW: Duration = Duration::from_secs(30);
/// The other end renews in the 10 s from this age, if the busier end has not.
const TAKEOVER_RENEWAL_AGE: Duration = Duration::from_secs(135);
const TAKEOVER_RENEWAL_WINDOW: Duration = Duration::from_secs(10);

/// How long an upgrade waits for the other end's switch, so that one handshake replaces both keys.
/// The short delay applies when nothing shows yet that the other end rotates too.
const ROTATING_END_DELAY: Duration = Duration::from_secs(4);
const STABLE_END_DELAY: Duration = Duration::from_secs(1);

/// The less busy end initiates after the takeover delay, which is a few times what the busier end
/// needs for all of its tunnels.
const TAKEOVER_DELAY: Duration = Duration::from_secs(3);
const TAKEOVER_DELAY_PER_PEER: Duration = Duration::from_millis(1);
const MAX_TAKEOVER_DELAY: Duration = Duration::from_secs(30);
/// It asks for the upgrade after these fractions of that delay. An overloaded hub loses some of the
/// requests, and must not be sent initiations for that.
const UPGRADE_REQUEST_FRACTIONS: [f64; 4] = [0.33, 0.6, 0.75, 0.9];
/// A `DeferUpgrade` restarts the takeover delay after this time.
const UPGRADE_DEFERRAL: Duration = Duration::from_secs(10);

/// How long a restarted node offers a peer a new session.
const RECONNECT_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Goal {
    /// There is traffic and no working session.
    Connect,
    /// The session in use is about to expire.
    Renew,
    /// A session uses a key that is being replaced.
    Upgrade,
    /// One end has lost the session, and no traffic waits. Either this node has restarted, or the
    /// session would delay a key confirmation.
    Reconnect,
}

impl Goal {
    fn get_class(self) -> HandshakeClass {
        match self {
            Self::Connect => HandshakeClass::Connection,
            Self::Renew => HandshakeClass::Renewal,
            Self::Upgrade | Self::Reconnect => HandshakeClass::Background,
        }
    }
}

#[derive(Default)]
pub(super) struct Schedule {
    /// For every goal but `Goal::Upgrade`.
    retries: Backoff,
    upgrade: Option<Upgrade>,
    reconnects_until: Option<Instant>,
    /// Indexed by `HandshakeClass`.
    is_queued: [bool; HandshakeClass::ALL.len()],
}

struct Upgrade {
    needed_at: Instant,
    jitter: f64,
    request_count: usize,
    retries: Backoff,
}

impl Schedule {
    pub fn is_queued(&self) -> bool {
        self.is_queued.contains(&true)
    }

    /// Starts no handshake for `Goal::Connect` before `instant`.
    pub fn postpone(&mut self, instant: Instant) {
        self.retries.due_at = Some(instant);
    }

    pub fn cancel_reconnect(&mut self) {
        self.reconnects_until = None;
    }

    /// Makes no scheduled retry due before `instant`.
    pub fn delay_retries(&mut self, instant: Instant) {
        for due_at in self.iter_retries().filter_map(|retries| retries.due_at.as_mut()) {
            *due_at = instant.max(*due_at);
        }
    }

    pub fn end_idle_backoff(&mut self, now: Instant) {
        self.retries.end_long_delay(now, MAX_RETRY_INTERVAL);
    }

    /// Makes pending retries due now, because the reason for their failure may be gone.
    pub fn expedite_retries(&mut self) {
        self.iter_retries().for_each(|retries| retries.due_at = None);
    }

    /// Waits again before the next request and the takeover, because the busier end is only slow.
    pub fn defer_upgrade(&mut self, now: Instant) {
        if let Some(upgrade) = &mut self.upgrade {
            (upgrade.needed_at, upgrade.request_count) = (now + UPGRADE_DEFERRAL, 0);
        }
    }

    /// Ends the backoff of an upgrade, because the peer has asked for it or has returned.
    pub fn restart_failed_upgrade(&mut self) {
        let has_failed = |upgrade: &&mut Upgrade| upgrade.retries.round >= PERSISTENT_FAILURE_ROUND;
        if let Some(upgrade) = self.upgrade.as_mut().filter(has_failed) {
            upgrade.retries = Backoff::default();
        }
    }

    fn iter_retries(&mut self) -> impl Iterator<Item = &mut Backoff> {
        let upgrade_retries = self.upgrade.as_mut().map(|upgrade| &mut upgrade.retries);
        upgrade_retries.into_iter().chain([&mut self.retries])
    }

    fn get_retries(&mut self, goal: Goal) -> &mut Backoff {
        match &mut self.upgrade {
            Some(upgrade) if goal == Goal::Upgrade => &mut upgrade.retries,
            _ => &mut self.retries,
        }
    }
}

impl Tunnel {
    /// Removes the sessions on retired keys, and restarts the schedule.
    pub(super) fn handle_keys_change(&mut self, context: &mut TunnelContext<'_, '_>) {
        let is_retired = |session: &mut Session| {
            !context.shared.local_keys.contains(session.keys.local)
                || !context.peer.record.keys.contains(session.keys.remote)
        };
        for session in self.sessions.extract_if(.., is_retired).collect::<Vec<_>>() {
            session.destroy(context.shared);
        }
        // An unanswered initiation does not delay a key confirmation, so it must not become a
        // session on the old key afterwards.
        let local = get_replaced_key(&context.node.view.local.keys);
        let remote = get_replaced_key(&context.peer.record.keys);
        self.remove_sessions(context.shared, |session| {
            matches!(session.state, State::Initiated(_))
                && (Some(session.keys.local) == local || Some(session.keys.remote) == remote)
        });
        self.schedule.upgrade = None;
        self.schedule.retries = Backoff::default();
    }

    /// Creates the jobs for which the tunnel has waited in the queue. The caller then polls it.
    pub fn start_queued_handshake(
        &mut self,
        context: &mut TunnelContext<'_, '_>,
        class: HandshakeClass,
    ) {
        self.schedule.is_queued[class as usize] = false;
        self.poll_schedule(context, &mut Deadline::new(context.node.now), true);
    }

    /// Creates the job for `Goal::Reconnect`, unless there is a session. The caller then polls.
    pub fn start_reconnect(&mut self, context: &mut TunnelContext<'_, '_>) {
        self.schedule.reconnects_until = Some(context.node.now + RECONNECT_TIMEOUT);
        self.poll_schedule(context, &mut Deadline::new(context.node.now), true);
    }

    /// Sends the initiations that are due. Unless `may_compute`, it queues the tunnel for new ones.
    pub(super) fn poll_schedule(
        &mut self,
        context: &mut TunnelContext<'_, '_>,
        deadline: &mut Deadline,
        may_compute: bool,
    ) {
        let Some(goal) = self.select_goal(context, deadline) else {
            self.schedule.retries = Backoff::default();
            let is_initiated = |session: &Session| matches!(session.state, State::Initiated(_));
            return self.remove_sessions(context.shared, is_initiated);
        };
        if goal == Goal::Upgrade {
            self.schedule.retries = Backoff::default();
        }
        let retries = *self.schedule.get_retries(goal);
        let is_background = goal.get_class() == HandshakeClass::Background;
        // A retry would only lengthen this node's own queue. The job's result causes a poll.
        if (is_background && self.has_pending_job()) || !retries.is_due(deadline) {
            return;
        }
        let key_pairs = self.list_key_pairs(context, goal, retries.round);
        if !may_compute
            && self.can_admit_round(context, retries.round)
            && !key_pairs.iter().all(|&keys| self.has_initiation(keys, deadline.now))
        {
            let class = goal.get_class();
            if !std::mem::replace(&mut self.schedule.is_queued[class as usize], true) {
                let current = self.find_sending_index(deadline.now);
                let sends_until = current
                    .map_or(deadline.now, |index| self.sessions[index].created_at + SEND_TIMEOUT);
                context.shared.handshakes.push_tunnel(context.peer.record.id, class, sends_until);
            }
            return;
        }
        let max_interval = if is_background { MAX_IDLE_RETRY_INTERVAL } else { MAX_RETRY_INTERVAL };
        let first_interval = self.get_handshake_retry_interval(context);
        self.schedule.get_retries(goal).take_round(deadline, first_interval, max_interval);
        if let Some(max_scope) = self.admit_round(context, retries.round) {
            let scope = self.select_scope(context, goal, retries.round).min(max_scope);
            key_pairs.into_iter().for_each(|keys| self.send_initiation(context, keys, scope));
        }
        // If the peer is gone, its sessions must not delay a key confirmation until they expire.
        if retries.round >= PERSISTENT_FAILURE_ROUND && self.can_send(deadline.now) {
            match is_background {
                true => self.reachability.start_background_probe(deadline.now),
                false => self.reachability.start_probe(deadline.now),
            }
            deadline.record(Some(deadline.now));
        }
    }

    /// Leaves the relays out while a direct path is likely to work, because they share the
    /// controllers' network interfaces.
    fn select_scope(&self, context: &TunnelContext<'_, '_>, goal: Goal, round: u32) -> PathScope {
        let is_on_lan = || context.shared.relays.find_shared_public_ip(context.peer).is_some();
        match goal {
            Goal::Renew | Goal::Upgrade if round == 0 => PathScope::Current,
            Goal::Renew | Goal::Upgrade => self.reachability.select_background_scope(context),
            Goal::Connect | Goal::Reconnect if round == 0 && is_on_lan() => PathScope::Direct,
            Goal::Reconnect => PathScope::Published,
            Goal::Connect => PathScope::AllRelays,
        }
    }

    fn select_goal(
        &mut self,
        context: &mut TunnelContext<'_, '_>,
        deadline: &mut Deadline,
    ) -> Option<Goal> {
        let now = deadline.now;
        let outdated_jitter = self.find_outdated_session(context).map(|session| session.jitter);
        self.schedule.upgrade = outdated_jitter.map(|jitter| {
            let retries = Backoff::default();
            let upgrade = Upgrade { needed_at: now, jitter, request_count: 0, retries };
            self.schedule.upgrade.take().unwrap_or(upgrade)
        });
        let is_confirming =
            |session: &Session| matches!(session.state, State::Keyed { .. }) && !session.is_suspect;
        if context.peer.record.is_cut_off || self.sessions.iter().any(is_confirming) {
            return None;
        }
        let current = self.find_sending_index(now).map(|index| &self.sessions[index]);
        let Some(current) = current.filter(|session| !session.is_suspect) else {
            self.schedule.reconnects_until.take_if(|until| deadline.has_passed(*until));
            let needs_reconnect = self.schedule.reconnects_until.is_some()
                || (current.is_some() && outdated_jitter.is_some());
            let reconnect = needs_reconnect.then_some(Goal::Reconnect);
            let goal = self.is_active(now).then_some(Goal::Connect).or(reconnect);
            return goal.filter(|_| !self.is_peer_connecting(deadline));
        };
        let renewal_age = if self.is_busier_end(context) {
            REKEY_AFTER_TIME - RENEWAL_WINDOW.mul_f64(current.jitter)
        } else {
            TAKEOVER_RENEWAL_AGE + TAKEOVER_RENEWAL_WINDOW.mul_f64(current.jitter)
        };
        if self.is_active(now) && deadline.has_passed(current.created_at + renewal_age) {
            deadline.record(Some(current.created_at + SEND_TIMEOUT));
            return Some(Goal::Renew);
        }
        self.poll_upgrade(context, deadline).then_some(Goal::Upgrade)
    }

    fn find_outdated_session(&self, context: &TunnelContext<'_, '_>) -> Option<&Session> {
        let local_keys = &context.node.view.local.keys;
        let is_switched = get_replaced_key(local_keys).is_some()
            && context.shared.local_keys.contains(local_keys.active());
        let remote = get_replaced_key(&context.peer.record.keys);
        self.sessions.iter().find(|session| {
            session.is_confirmed()
                && (is_switched && session.keys.local != local_keys.active()
                    || Some(session.keys.remote) == remote)
        })
    }

    /// Returns whether the peer's own handshake is about to make a first initiation unnecessary.
    fn is_peer_connecting(&self, deadline: &mut Deadline) -> bool {
        self.schedule.retries.round == 0
            && self.sessions.iter().any(|session| {
                matches!(session.state, State::Responded { .. })
                    && !deadline.has_passed(session.created_at + self.get_retry_interval())
            })
    }

    /// Returns true also if the peer has announced nothing, as plain WireGuard does.
    pub(super) fn is_busier_end(&self, context: &TunnelContext<'_, '_>) -> bool {
        let local = (self.local_peer_count, Reverse(context.node.view.local.id));
        self.remote_peer_count.is_none_or(|count| local > (count, Reverse(context.peer.record.id)))
    }

    /// Returns whether it is this end's turn to replace an outdated session.
    fn poll_upgrade(
        &mut self,
        context: &mut TunnelContext<'_, '_>,
        deadline: &mut Deadline,
    ) -> bool {
        let is_busier_end = self.is_busier_end(context);
        let Some(upgrade) = &mut self.schedule.upgrade else { return false };
        let view = context.node.view;
        let local_delay = get_upgrade_delay(&view.local.keys, view.key_request.is_some());
        let remote_delay = get_upgrade_delay(&context.peer.record.keys, false);
        let due_at = upgrade.needed_at + local_delay.max(remote_delay);
        if is_busier_end {
            return deadline.has_passed(due_at);
        }
        let delay = TAKEOVER_DELAY + TAKEOVER_DELAY_PER_PEER * self.remote_peer_count.unwrap_or(0);
        let delay = delay.min(MAX_TAKEOVER_DELAY).mul_f64(1.0 + upgrade.jitter);
        let due_fractions = UPGRADE_REQUEST_FRACTIONS
            .iter()
            .take_while(|&&fraction| deadline.has_passed(due_at + delay.mul_f64(fraction)));
        let due_count = due_fractions.count();
        if std::mem::replace(&mut upgrade.request_count, due_count) < due_count {
            self.send_message(context, TunnelMessage::RequestUpgrade);
        }
        deadline.has_passed(due_at + delay)
    }

    /// Lists the keys to try in `round`, the preferred ones first so that their response wins.
    fn list_key_pairs(
        &self,
        context: &TunnelContext<'_, '_>,
        goal: Goal,
        round: u32,
    ) -> SmallVec<[StaticKeys; 2]> {
        let current =
            self.find_sending_index(context.node.now).map(|index| self.sessions[index].keys);
        let (local, remote) = (&context.node.view.local.keys, &context.peer.record.keys);
        let Some(KeyChoice { preferred, fallbacks }) =
            KeyChoice::new(&context.shared.local_keys, local, remote, current)
        else {
            return SmallVec::new();
        };
        let is_fallback_due = |fallback: &StaticKeys| match current {
            // The fallback has to improve on the current keys.
            Some(current) if goal == Goal::Upgrade => {
                round >= PERSISTENT_FAILURE_ROUND
                    && current.local == fallback.local
                    && current.remote != fallback.remote
            }
            // The peer has accepted the preferred key before.
            Some(current) if current.local == preferred.local => round >= PERSISTENT_FAILURE_ROUND,
            _ => round >= 1,
        };
        let mut key_pairs = smallvec![preferred];
        key_pairs.extend(fallbacks.into_iter().filter(is_fallback_due));
        key_pairs
    }
}

fn get_upgrade_delay(keys: &Keys, has_key_request: bool) -> Duration {
    match keys {
        Keys::Switched { .. } => Duration::ZERO,
        Keys::Single(_) if !has_key_request => STABLE_END_DELAY,
        Keys::Single(_) | Keys::Accepting { .. } => ROTATING_END_DELAY,
    }
}
