//! The task's side of the control connection.

use std::net::SocketAddr;
use std::task::Poll;

use ceview_model::control::{ControllerMessage, NodeMessage, Rejection};
use ceview_node::{ClientError, ClientEvent, Now};

use super::{NodeTask, TurnContext};
use crate::AgentError;
use crate::control::{FailureKind, LinkEvent};
use crate::hooks::NodeEvent;
use crate::routes::find_source_address;
use crate::wakers::Source;

const MAX_EVENTS_PER_TURN: usize = 64;

impl NodeTask {
    pub(super) fn poll_control(&mut self, turn: &mut TurnContext<'_>) {
        for _ in 0..MAX_EVENTS_PER_TURN {
            let context = &mut self.wakers.get_context(Source::Control);
            match self.link.poll_event(context, self.node.client_mut(), turn.now.instant) {
                Poll::Pending => return self.poll_relays(turn),
                Poll::Ready(LinkEvent::Message(message)) => self.handle_message(message, turn),
                Poll::Ready(LinkEvent::Opened) => self.mark_disconnected(),
                Poll::Ready(LinkEvent::Failed { is_certificate_untrusted }) => {
                    self.report_link_failure();
                    if is_certificate_untrusted && self.node.client().view().is_none() {
                        let cause = self.link.error.clone().unwrap_or_default();
                        self.exit = Some(Err(AgentError::InvalidToken(cause)));
                    }
                }
            }
        }
        self.wakers.mark_ready(Source::Control);
    }

    pub(super) fn send_messages(&mut self, now: Now) {
        let persisted_head = self.node.client().persisted_head();
        let observer = self.config.hooks.observer.as_deref();
        let context = &mut self.wakers.get_context(Source::Control);
        self.link.send_messages(context, self.node.client_mut(), now, |message| {
            if let (NodeMessage::Ack { .. }, Some(observer), Some(head)) =
                (message, observer, persisted_head)
            {
                observer.observe(NodeEvent::Acked(head));
            }
        });
    }

    /// Sends nothing while the route to the controller has the source address of the connection.
    pub(super) fn handle_route_change(&mut self, turn: &mut TurnContext<'_>) {
        let is_unchanged = self.link.connection().is_some_and(|connection| {
            find_source_address(connection.remote).is_ok_and(|ip| ip == connection.local.ip())
        });
        if !is_unchanged {
            self.node.check_public_address(turn.now, turn.output);
            self.link.probe_connection(self.node.client_mut(), turn.now.instant);
        }
    }

    fn poll_relays(&mut self, turn: &mut TurnContext<'_>) {
        let context = &mut self.wakers.get_context(Source::Control);
        if let Poll::Ready(relays) = self.link.poll_relays(context, self.node.client()) {
            self.node.set_relays(relays, self.config.is_metered, turn.now, turn.output);
        }
    }

    fn handle_message(&mut self, message: ControllerMessage, turn: &mut TurnContext<'_>) {
        if matches!(message, ControllerMessage::Heartbeat) && !self.link.is_awaiting_reply() {
            self.node.check_public_address(turn.now, turn.output);
        }
        let result = self.node.handle_message(message, turn.now, turn.output);
        match result {
            Ok(Some(event)) => self.handle_client_event(event, turn.now),
            Ok(None) => {}
            Err(error) => self.handle_client_error(error, turn.now),
        }
        self.link.record_received(self.node.client(), turn.now.instant);
        if self.node.client().needs_reconnect() {
            self.close_connection(FailureKind::Temporary, "this node has to resync", turn.now);
        }
        // The next message may change the rules under which these packets passed.
        self.flush_output(turn);
    }

    fn handle_client_event(&mut self, event: ClientEvent, now: Now) {
        let view = self.node.client().view();
        match event {
            ClientEvent::Applied { update, change } => {
                if let Some(view) = view.filter(|_| update.to != update.from) {
                    self.notify_observer(NodeEvent::Applied {
                        update: &update,
                        view,
                        change: &change,
                    });
                }
                if !change.previous_records.is_empty() {
                    self.answer_lookups(now);
                }
            }
            ClientEvent::SnapshotApplied(_) => {
                view.inspect(|view| self.notify_observer(NodeEvent::SnapshotApplied { view }));
                self.answer_lookups(now);
            }
            ClientEvent::Welcomed { incarnation, .. } => self.handle_welcome(incarnation),
            ClientEvent::ResyncRequired(reason) => {
                self.log_problem(&format!("resyncing, because {reason}"));
                self.notify_observer(NodeEvent::ResyncRequired(reason));
            }
            ClientEvent::LeaseGranted(grant) => {
                self.notify_observer(NodeEvent::LeaseGranted(grant))
            }
            ClientEvent::PeeringRefused { target, reason } => {
                self.refuse_lookups(&target, reason.into())
            }
            ClientEvent::Redirected { address } => self.link.redirect_to(address),
            ClientEvent::EndpointsChanged(_) => {}
        }
    }

    fn handle_welcome(&mut self, incarnation: u32) {
        let Some(connection) = self.link.connection() else { return };
        let (controller, bound) = (connection.remote, self.socket.local_address());
        let local_addresses = if !self.config.advertise.is_empty() {
            self.config.advertise.clone()
        } else if bound.ip().is_unspecified() {
            vec![SocketAddr::new(connection.local.ip(), bound.port())]
        } else {
            vec![bound]
        };
        self.node.set_network(local_addresses, Some(controller));
        self.is_connected = true;
        self.has_cut_off_notice = false;
        self.notify_observer(NodeEvent::Connected { controller, incarnation });
    }

    fn handle_client_error(&mut self, error: ClientError, now: Now) {
        let kind = match &error {
            ClientError::Rejected(Rejection::Unavailable) => FailureKind::Temporary,
            _ => FailureKind::Persistent,
        };
        self.close_connection(kind, &error.to_string(), now);
        let ClientError::Rejected(rejection) = error else { return };
        let is_fatal = match rejection {
            Rejection::Enrollment(_) => true,
            // A node that has a lease keeps using it: the controllers may be the ones at fault.
            Rejection::UnknownKey => self.node.client().get_lease_expiry(now.boot_ms).is_none(),
            // The node stays up, so that its status and its connection errors say why.
            Rejection::Revoked => return self.link.stop_dialing(),
            _ => false,
        };
        if is_fatal {
            self.exit =
                Some(Err(AgentError::Rejected { name: self.config.name.clone(), rejection }));
        }
    }

    fn close_connection(&mut self, kind: FailureKind, cause: &str, now: Now) {
        self.link.close_connection(self.node.client_mut(), kind, cause, now.instant);
        self.report_link_failure();
    }

    fn report_link_failure(&mut self) {
        self.link.error.as_ref().inspect(|error| self.log_problem(error));
        if self.link.connection().is_none() {
            self.mark_disconnected();
        }
    }

    fn mark_disconnected(&mut self) {
        if std::mem::take(&mut self.is_connected) {
            self.notify_observer(NodeEvent::Disconnected);
        }
    }

    /// A peer's word is no reason to stop forwarding, but it is one to ask a controller now.
    pub(super) fn handle_cut_off_notice(&mut self) {
        if !std::mem::replace(&mut self.has_cut_off_notice, true) {
            self.log_problem(super::report::CUT_OFF_NOTICE);
            self.node.client_mut().request_heartbeat();
        }
    }
}
