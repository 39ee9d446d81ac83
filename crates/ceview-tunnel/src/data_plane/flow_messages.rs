//! What the connection trackers of two peers tell each other, inside their tunnel.
//!
//! A node announces its restart. Its peer then probes their TCP connections, because the applications
//! may be gone, and returns the node's tickets. The node of a device, which can have moved to another
//! gateway, asks for the initiators of its connections, and so does a node that has lost its records.
//! A node also reports the flows that its rules have revoked. Release 0.4.0 takes these messages for keepalives.

use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use ceview_model::{NodeId, NodeView};
use serde::{Deserialize, Serialize};

use super::initiator_queries::WaitingSegments;
use super::{Context, DataPlane};
use crate::HashMap;
use crate::filter::{
    FlowEnds, FlowRecord, HeldTickets, Ticket, TicketKey, WireFlow, get_max_flow_count,
};
use crate::packet_queue::PacketQueue;
use crate::time::{Backoff, Deadline};
use crate::tunnel::TunnelContext;
use crate::tunnel::message::FLOW_MESSAGE_PREFIX;

/// The first and the longest interval between two restart notices to one peer.
const NOTICE_INTERVAL_RANGE: (Duration, Duration) =
    (Duration::from_millis(500), Duration::from_secs(600));
/// A peer that has a session, and answers none of this many notices, does not know the message.
const MAX_NOTICE_COUNT: u8 = 6;
/// Bounds the work that a peer causes by repeating its notice.
const MIN_ANSWER_INTERVAL: Duration = Duration::from_millis(250);
/// Nothing acknowledges a ticket, so all are sent again this often while the tunnel has a session.
const TICKET_INTERVAL: Duration = Duration::from_secs(30);
/// A node keeps one ticket for this many entries of a peer's flow table, which is 64 to 1,024.
const FLOWS_PER_TICKET: usize = 16;
const MAX_TICKET_COUNT: usize = 1024;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum FlowMessage {
    /// The sender's process has replaced an earlier one.
    RestartNotice,
    /// Follows the `ReturnedTicket` messages that answer a notice.
    RestartAck {
        ticket_count: u32,
    },
    Ticket(Ticket),
    /// Has the contents of a ticket that the receiver has issued.
    ReturnedTicket(Vec<u8>),
    /// Asks which end has opened the TCP connection between these ends, the sender's first.
    InitiatorQuery(FlowEnds),
    /// `ends` are those of the query. Unless the sender lacks the connection, `record` says whether the
    /// sender has opened it, and which address the receiver has on it.
    InitiatorAnswer {
        ends: FlowEnds,
        record: Option<(bool, Ipv4Addr)>,
    },
    /// The sender's rules no longer allow these flows, which are as the sender sees them.
    RevokedFlows(Vec<WireFlow>),
}

impl FlowMessage {
    pub(super) fn encode(&self) -> Vec<u8> {
        postcard::to_vec(&(FLOW_MESSAGE_PREFIX, self)).expect("a vector takes any write")
    }

    /// Ignores the padding after the message.
    pub fn decode(plaintext: &[u8]) -> Option<Self> {
        let body = plaintext.strip_prefix(&[FLOW_MESSAGE_PREFIX])?;
        postcard::take_from_bytes(body).ok().map(|(message, _)| message)
    }
}

/// A restart that one peer has not acknowledged.
#[derive(Default)]
struct PendingNotice {
    /// The peer keeps no connection whose local socket is gone, so the notice can wait for a session.
    can_wait: bool,
    backoff: Backoff,
    /// Counts the notices that had a session.
    sent_count: u8,
    /// Counts from the last notice.
    returned_ticket_count: u32,
}

/// The state of the exchange that outlasts a peer's use.
#[derive(Default)]
pub(super) struct FlowExchange {
    notices: HashMap<NodeId, PendingNotice>,
    /// Present while the driver cannot store the flows.
    issuing_key: Option<TicketKey>,
    /// Derived for the first returned ticket.
    verifying_key: Option<TicketKey>,
}

impl FlowExchange {
    /// Iterates over the peers that have not acknowledged the last restart.
    pub fn iter_uninformed_peers(&self) -> impl Iterator<Item = NodeId> {
        self.notices.keys().copied()
    }

    pub fn announce_restart_to(&mut self, peer_ids: impl IntoIterator<Item = NodeId>) {
        self.notices = peer_ids.into_iter().map(|id| (id, PendingNotice::default())).collect();
    }

    pub fn announce_restart(&mut self, view: &NodeView) {
        self.announce_restart_to(super::legacy::iter_enrolled_peers(view));
    }
}

/// The state of the exchange with one active peer. Most peers have none.
#[derive(Default)]
pub(super) struct PeerExchange {
    held_tickets: HeldTickets,
    answered_at: Option<Instant>,
    tickets_due_at: Option<Instant>,
    pub waiting_segments: WaitingSegments,
    /// Copies of the TCP segments that were sent while the tunnel was probing. They are sent again once it
    /// has found a path, because their senders have backed off for as long as the outage has lasted (P3).
    pub unanswered_segments: PacketQueue,
    /// When the notice of a revoked flow was last repeated.
    pub revocation_repeated_at: Option<Instant>,
}

impl DataPlane {
    /// Must follow each result of a [`FlowWrite`](crate::FlowWrite), and a write that takes too long.
    /// While writes fail, the peers keep the records of this node's flows.
    pub fn set_flows_stored(&mut self, context: &mut Context<'_>, is_stored: bool) {
        if is_stored {
            self.flow_exchange.issuing_key = None;
            return;
        }
        self.flow_store.request_snapshot();
        let key = self.derive_ticket_key(context.view);
        if std::mem::replace(&mut self.flow_exchange.issuing_key, key).is_none() {
            self.poll_all_peers(context);
        }
    }

    fn derive_ticket_key(&self, view: &NodeView) -> Option<TicketKey> {
        // A node whose disk fails cannot store another key, so its next run has the same oldest one.
        let key = self.shared.local_keys.find(|key| view.local.keys.contains(key.public_key()))?;
        TicketKey::derive_from(key, self.flow_store.clock?)
    }

    /// Passes the changes of the flows with `peer_id` to the store, and to that peer if the store fails.
    pub(super) fn store_flow_changes(&mut self, context: &mut Context<'_>, peer_id: NodeId) {
        let Some(state) = self.peers.get_mut(&peer_id) else { return };
        let records =
            state.filter.tracker.store_changes(&mut self.flow_store, peer_id, context.now);
        if records.is_empty() || self.flow_exchange.issuing_key.is_none() {
            return;
        }
        match state.tunnel.can_send(context.now) {
            true => self.send_tickets(context, peer_id, records),
            false => state.exchange.get_or_insert_default().tickets_due_at = None,
        }
    }

    fn send_tickets(
        &mut self,
        context: &mut Context<'_>,
        peer_id: NodeId,
        records: Vec<FlowRecord>,
    ) {
        for record in records {
            let Some(key) = &self.flow_exchange.issuing_key else { return };
            let ticket =
                key.issue_ticket(&key.get_header(context.view), peer_id, record, context.now);
            self.send_flow_message(context, peer_id, &FlowMessage::Ticket(ticket));
        }
    }

    /// Returns whether the tunnel had a session. Otherwise the next poll starts a handshake.
    pub(super) fn send_flow_message(
        &mut self,
        context: &mut Context<'_>,
        peer_id: NodeId,
        message: &FlowMessage,
    ) -> bool {
        let Some((state, peer)) =
            self.peers.get_mut(&peer_id).zip(context.view.peers.get(&peer_id))
        else {
            return false;
        };
        let context = &mut TunnelContext { node: context, shared: &mut self.shared, peer };
        state.tunnel.send_packet(context, &message.encode())
    }

    /// Sends what is due for the active peer `peer_id`, whose tunnel has to be polled next.
    pub(super) fn poll_flow_messages(
        &mut self,
        context: &mut Context<'_>,
        peer_id: NodeId,
        deadline: &mut Deadline,
    ) {
        let (now, exchange) = (context.now, &mut self.flow_exchange);
        let Some(state) = self.peers.get_mut(&peer_id) else { return };
        if let Some(PeerExchange { waiting_segments, .. }) = state.exchange.as_deref_mut() {
            waiting_segments.remove_expired(now);
            deadline.record(waiting_segments.poll_timeout());
        }
        let (has_session, tracker) = (state.tunnel.can_send(now), &state.filter.tracker);
        let mut records = Vec::new();
        if exchange.issuing_key.is_some() && has_session {
            let due_at = &mut state.exchange.get_or_insert_default().tickets_due_at;
            if due_at.is_none_or(|due_at| due_at <= now) {
                *due_at = Some(now + TICKET_INTERVAL);
                records.extend(tracker.iter_records(now).take(MAX_TICKET_COUNT));
            }
            deadline.record(*due_at);
        }
        let (first_interval, max_interval) = NOTICE_INTERVAL_RANGE;
        let mut is_notice_due = false;
        if let Some(notice) = exchange.notices.get_mut(&peer_id) {
            // A notice that waited for this session leaves at once.
            if has_session && notice.sent_count == 0 {
                notice.backoff = Backoff::default();
            }
            if !has_session && notice.backoff.is_due(deadline) {
                notice.can_wait = notice.can_wait || !tracker.has_absent_sockets(now);
            }
            is_notice_due = (has_session || !notice.can_wait)
                && notice.backoff.take_round(deadline, first_interval, max_interval).is_some();
            if is_notice_due {
                notice.sent_count += u8::from(has_session);
                notice.returned_ticket_count = 0;
            }
            if notice.sent_count > MAX_NOTICE_COUNT {
                exchange.notices.remove(&peer_id);
                is_notice_due = false;
            }
        }
        if is_notice_due {
            self.send_flow_message(context, peer_id, &FlowMessage::RestartNotice);
        }
        self.send_tickets(context, peer_id, records);
    }

    pub(super) fn handle_flow_message(
        &mut self,
        context: &mut Context<'_>,
        peer_id: NodeId,
        message: FlowMessage,
    ) {
        let (view, now) = (context.view, context.now);
        let Some(state) = self.peers.get_mut(&peer_id) else { return };
        let notices = &mut self.flow_exchange.notices;
        match message {
            FlowMessage::RestartNotice => self.answer_restart_notice(context, peer_id),
            FlowMessage::RestartAck { ticket_count } => {
                if notices.get(&peer_id).is_some_and(|it| it.returned_ticket_count >= ticket_count)
                {
                    notices.remove(&peer_id);
                    for ends in state.filter.tracker.list_pending_connections() {
                        self.query_initiator(context, peer_id, ends);
                    }
                    self.poll_peer(context, peer_id);
                }
            }
            FlowMessage::InitiatorQuery(ends) => {
                self.answer_initiator_query(context, peer_id, ends)
            }
            FlowMessage::InitiatorAnswer { ends, record } => {
                self.handle_initiator_answer(context, peer_id, ends, record)
            }
            FlowMessage::RevokedFlows(flows) => {
                for flow in flows {
                    state.filter.handle_peer_revocation(flow, now, context.output);
                }
            }
            FlowMessage::Ticket(ticket) => {
                let max_count = (get_max_flow_count(view) / FLOWS_PER_TICKET).min(MAX_TICKET_COUNT);
                let tickets = &mut state.exchange.get_or_insert_default().held_tickets;
                tickets.insert_ticket(ticket, max_count, now);
            }
            FlowMessage::ReturnedTicket(contents) => {
                let Some(notice) = notices.get_mut(&peer_id) else { return };
                notice.returned_ticket_count = notice.returned_ticket_count.saturating_add(1);
                if self.flow_exchange.verifying_key.is_none() {
                    self.flow_exchange.verifying_key = self.derive_ticket_key(view);
                }
                let key = self.flow_exchange.verifying_key.as_ref();
                if let Some(record) = key
                    .and_then(|it| it.verify_ticket(&it.get_header(view), peer_id, &contents, now))
                {
                    self.flow_store.record_flow(peer_id, record.clone());
                    self.restore_records(context, vec![(peer_id, record)]);
                }
            }
        }
    }

    fn answer_restart_notice(&mut self, context: &mut Context<'_>, peer_id: NodeId) {
        let (now, Some(state)) = (context.now, self.peers.get_mut(&peer_id)) else { return };
        let exchange = state.exchange.get_or_insert_default();
        if exchange.answered_at.is_some_and(|it| now < it + MIN_ANSWER_INTERVAL) {
            return;
        }
        // The peer has lost the tickets that it kept for this node.
        (exchange.answered_at, exchange.tickets_due_at) = (Some(now), None);
        let tickets = exchange.held_tickets.iter_contents(now);
        let mut messages = Vec::from_iter(tickets.map(|it| FlowMessage::ReturnedTicket(it.into())));
        messages.push(FlowMessage::RestartAck { ticket_count: messages.len() as u32 });
        state.filter.start_keepalives(now, |_| true);
        for message in messages {
            self.send_flow_message(context, peer_id, &message);
        }
        self.poll_peer(context, peer_id);
    }
}
