//! Decrypts transport messages, and moves traffic to the sessions that they confirm (R11).

use std::ops::Range;
use std::time::{Duration, Instant};

use ceview_wireguard::{SessionIndex, TransportHeader, TransportKeys};

use super::fencing::Clearance;
use super::message::{TunnelMessage, is_ip_packet};
use super::reachability::Arrival;
use super::session::{CONFIRMATION_TIMEOUT, REJECT_AFTER_TIME, State};
use super::{MAX_RETRY_INTERVAL, Refusal, Tunnel, TunnelContext};
use crate::path::Path;
use crate::{DropReason, Event, Output};

/// How long a replaced session still receives once the peer has stopped sending on it.
const DRAIN_TIME: Duration = Duration::from_secs(1);

/// What follows the header of a transport message.
pub(crate) enum TransportPayload<'a> {
    Encrypted(&'a [u8]),
    /// These keys have authenticated the message, whose plaintext is at this range in the output.
    Decrypted(&'a TransportKeys, Range<usize>),
}

impl TransportPayload<'_> {
    /// Stages the plaintext in `output`, and returns it if the message is authentic under `keys`.
    fn stage_plaintext<'a>(
        self,
        keys: &TransportKeys,
        header: TransportHeader,
        output: &'a mut Output,
    ) -> Option<&'a [u8]> {
        match self {
            Self::Encrypted(payload) => {
                let buffer = output.stage_packet(payload.len());
                buffer.copy_from_slice(payload);
                keys.decrypt_payload(header, buffer).map(|plaintext| &*plaintext)
            }
            Self::Decrypted(used_keys, range) => {
                (used_keys == keys).then(|| &*output.stage_range(range))
            }
        }
    }
}

pub(crate) enum Plaintext {
    /// An IP packet with this padded length is staged in the output.
    Packet(usize),
    /// A keepalive or a `TunnelMessage`, which the tunnel has handled.
    Handled,
}

impl Tunnel {
    pub fn find_transport_keys(&self, local_index: SessionIndex) -> Option<&TransportKeys> {
        Some(self.sessions[self.find_index(local_index)?].cipher.as_ref()?.get_keys())
    }

    pub fn receive_transport(
        &mut self,
        context: &mut TunnelContext<'_, '_>,
        path: Path,
        header: TransportHeader,
        payload: TransportPayload<'_>,
    ) -> Result<Plaintext, DropReason> {
        let now = context.node.now;
        self.refresh(context);
        let index = self.find_index(header.receiver_index).ok_or(DropReason::UnknownSession)?;
        let session = &mut self.sessions[index];
        // The timer that removes an expired session can be late.
        let is_expired = now >= session.created_at + REJECT_AFTER_TIME;
        let cipher = session.cipher.as_mut().filter(|_| !is_expired);
        let cipher = cipher.ok_or(DropReason::InvalidDatagram)?;
        let is_newest = cipher.is_newest(header);
        let plaintext = (payload.stage_plaintext(cipher.get_keys(), header, context.node.output))
            .filter(|_| cipher.accept_counter(header))
            .ok_or(DropReason::InvalidDatagram)?;
        let packet_length = is_ip_packet(plaintext).then_some(plaintext.len());
        let message = TunnelMessage::decode(plaintext);
        let is_late = session.lateness.record_counter(header.get_counter(), now);

        let clearance = self.check_fence(context, index, path, message)?;
        let index = self.find_index(header.receiver_index).ok_or(DropReason::UnknownSession)?;
        if let Some(notice) = message.filter(|_| clearance == Clearance::NoticeOnly) {
            self.handle_message(context, index, path, notice);
            return Ok(Plaintext::Handled);
        }
        self.needs_poll |= std::mem::take(&mut self.sessions[index].is_suspect);
        // The less busy end keeps its backoff, because its peer may only be overloaded (R31).
        if self.reachability.is_peer_absent() && self.is_busier_end(context) {
            self.schedule.restart_failed_upgrade();
            self.needs_poll = true;
        }
        let is_ping = matches!(message, Some(TunnelMessage::Ping(_)));
        let is_traffic = packet_length.is_some();
        let is_unsolicited = is_ping || message == Some(TunnelMessage::StallNotice);
        let is_fallback_notice = message == Some(TunnelMessage::FallbackNotice);
        let arrival = Arrival {
            path,
            is_newest,
            is_late,
            is_ping: is_unsolicited,
            is_traffic,
            is_fallback_notice,
        };
        let was_direct = self.get_path().is_some_and(|current| !current.is_relayed());
        // A direct path that is far slower than the relay in use attracts only an end that the relay
        // brings no answer. The other end cannot tell, because a relay can fail in one direction.
        let is_path_ignored = (is_late || message == Some(TunnelMessage::LatePong))
            && !path.is_relayed()
            && self.get_path().is_some_and(Path::is_relayed)
            && !self.reachability.is_probe_unanswered();
        let has_switched_path = !is_path_ignored && self.reachability.record_receive(arrival, now);
        self.advance_sessions(context, index, path, is_ping);
        self.needs_poll |= has_switched_path;
        if has_switched_path && !path.is_relayed() {
            // The peer follows even if this end has no packets to send.
            self.send_pong(context);
        } else if has_switched_path && was_direct && !is_traffic && !is_fallback_notice {
            // The direct path may still have delivered to the peer, which has then noticed nothing.
            self.send_message(context, TunnelMessage::FallbackNotice);
        }
        if context.peer.record.is_cut_off {
            self.close_with_notice(context);
            self.needs_poll = true;
            return Err(DropReason::CutOff);
        }
        if is_ping && is_path_ignored {
            self.sessions[index].send_message(context, path, TunnelMessage::LatePong);
        } else if let Some(message) = message {
            self.handle_message(context, index, path, message);
        }
        let Some(length) = packet_length else { return Ok(Plaintext::Handled) };
        self.record_activity(now);
        self.refusal = None;
        if context.shared.relays.needs_stall_reports() {
            self.needs_poll |= self.reachability.watch_stream(now);
        }
        Ok(Plaintext::Packet(length))
    }

    /// Handles the unauthenticated claim that the peer has no session with `remote_index`. The
    /// session stays in use until a new one works, so a false claim costs only a handshake.
    pub fn handle_unknown_session(&mut self, remote_index: SessionIndex, now: Instant) {
        // A peer that rejects every new session must not cause handshakes without pause.
        let min_age = self.get_retry_interval();
        for session in &mut self.sessions {
            if session.get_remote_index() == Some(remote_index)
                && now >= session.created_at + min_age
            {
                self.needs_poll |= !std::mem::replace(&mut session.is_suspect, true);
            }
        }
    }

    /// Updates the states of all sessions after an authentic message on the one at `index`.
    fn advance_sessions(
        &mut self,
        context: &mut TunnelContext<'_, '_>,
        index: usize,
        path: Path,
        is_ping: bool,
    ) {
        let drain_end = context.node.now + DRAIN_TIME;
        match &mut self.sessions[index].state {
            State::Draining { until } => return *until = drain_end.max(*until),
            State::Responded { .. } | State::Keyed { .. } => self.confirm(context, index, path),
            State::Initiated(_) | State::Confirmed { .. } => {}
        }
        // An initiator pings a new session before it trusts it. Anything else shows that the peer
        // has left the replaced sessions.
        if !is_ping {
            for session in &mut self.sessions {
                if let State::Draining { until } = &mut session.state
                    && *until > drain_end
                {
                    *until = drain_end;
                    self.needs_poll = true;
                }
            }
        }
    }

    /// Confirms the session at `index`, and drains those that were confirmed before it started.
    ///
    /// If both ends initiate at once, they can disagree on which session is newer. Neither then
    /// replaces the other, and both keep receiving until the next renewal.
    fn confirm(&mut self, context: &mut TunnelContext<'_, '_>, index: usize, path: Path) {
        let (now, confirmed_order) = (context.node.now, self.count_event());
        let announcement = self.create_announcement(context);
        let session = &mut self.sessions[index];
        if let State::Keyed { .. } = session.state {
            // Tells the responder that it can drain its replaced sessions.
            session.send_message(context, path, TunnelMessage::Pong(announcement));
        } else {
            self.round_trip_time = Some(now - session.created_at);
        }
        session.set_state(context.shared, State::Confirmed { confirmed_order });
        let started_order = session.started_order;
        for session in &mut self.sessions {
            if let State::Confirmed { confirmed_order } = session.state
                && confirmed_order < started_order
            {
                session.state = State::Draining { until: now + CONFIRMATION_TIMEOUT };
            }
        }
        context.shared.counters.session_count += 1;
        self.reversed_at = None;
        self.needs_poll = true;
    }

    fn handle_message(
        &mut self,
        context: &mut TunnelContext<'_, '_>,
        index: usize,
        path: Path,
        message: TunnelMessage,
    ) {
        self.needs_poll = true;
        match message {
            TunnelMessage::Ping(announcement) => {
                self.record_announcement(announcement);
                let pong = TunnelMessage::Pong(self.create_announcement(context));
                self.sessions[index].send_message(context, path, pong);
            }
            TunnelMessage::Pong(announcement) => self.record_announcement(announcement),
            TunnelMessage::LatePong
            | TunnelMessage::StallNotice
            | TunnelMessage::FallbackNotice => {}
            TunnelMessage::MtuProbe { size, path_number } => {
                let ack = TunnelMessage::MtuProbeAck { size, path_number };
                self.sessions[index].send_message(context, path, ack);
            }
            TunnelMessage::MtuProbeAck { size, path_number } => {
                self.handle_mtu_probe_ack(size, path_number, context.node.now);
            }
            TunnelMessage::RequestUpgrade if self.schedule.is_queued() => {
                self.send_message(context, TunnelMessage::DeferUpgrade);
            }
            TunnelMessage::DeferUpgrade => self.schedule.defer_upgrade(context.node.now),
            TunnelMessage::RequestUpgrade => self.schedule.restart_failed_upgrade(),
            TunnelMessage::Fenced(number) => self.handle_fenced_notice(context, number),
            TunnelMessage::CutOff { epoch, generation } => {
                let now = context.node.now;
                self.refusal = Some(Refusal::CutOff { epoch, generation });
                self.remove_sessions(context.shared, |_| true);
                self.schedule.postpone(now + MAX_RETRY_INTERVAL);
                // A notice from an older view concerns a cut-off that a resync has ended.
                if self.is_refused(context.node) {
                    self.close(context.shared);
                    context.node.output.events.push(Event::CutOffNotice(context.peer.record.id));
                }
            }
        }
    }
}
