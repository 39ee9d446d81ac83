//! The task's side of the control connection.

use std::net::SocketAddr;
use std::time::Duration;

use ceview_model::control::{ControllerMessage, NodeMessage};
use ceview_node::{ClientEvent, LinkAction, LinkExit, Now};
use smol_str::format_smolstr;

use super::inbox::Inbox;
use super::{NodeTask, TurnContext};
use crate::AgentError;
use crate::control::ControlEvent;
use crate::hooks::NodeEvent;
use crate::routes::{find_family_source, find_source_address};
use crate::wakers::Source;

const MAX_EVENTS_PER_TURN: usize = 64;
/// Bytes that arrived longer ago did not cause the current wakeup.
const MAX_WAKEUP_DELAY: Duration = Duration::from_secs(2);

impl NodeTask {
    /// `is_woken` is false in a turn that only a timer caused.
    pub(super) fn poll_control(&mut self, turn: &mut TurnContext<'_>, is_woken: bool) {
        for _ in 0..MAX_EVENTS_PER_TURN {
            let context = &mut self.wakers.get_context(Source::Control);
            let Some(event) = self.control.poll_event(context) else {
                if is_woken && self.control.has_partial_message(MAX_WAKEUP_DELAY) {
                    self.node.handle_receive_progress(turn.now);
                }
                return;
            };
            self.handle_control_event(event, turn);
            self.run_link_actions();
        }
        self.wakers.mark_ready(Source::Control);
    }

    pub(super) fn drain_inbox(&mut self, turn: &mut TurnContext<'_>) {
        while let Some(message) = self.inbox.pop_message() {
            let now = turn.now;
            if let ControllerMessage::QueryDiagnostics(query) = &message {
                self.start_diagnostic_job(query, now);
            }
            self.flush_send_queues();
            if let Ok(Some(event)) = self.node.handle_message(message, now, turn.output) {
                self.handle_client_event(event, now);
            }
            // A controller ends the session of a node that is cut off.
            self.has_cut_off_notice &= !self.node.client().is_established();
            self.control.update_proxy(&self.node);
            // The next message may change the rules under which these packets passed.
            self.flush_output(turn);
            self.run_link_actions();
        }
    }

    pub(super) fn run_link_actions(&mut self) {
        while let Some(action) = self.node.poll_link_action() {
            match action {
                LinkAction::Dial(request) => {
                    let (node, target) = (&self.config.name, &request.targets[0].address);
                    tracing::debug!(%node, %target, can_wait = request.can_wait, "dialing");
                    self.control.start_dial(*request)
                }
                LinkAction::CancelDial => self.control.cancel_dial(),
                LinkAction::Close => {
                    self.control.close_connection();
                    self.mark_disconnected();
                }
                LinkAction::ResolveControllers(cluster) => self.control.start_lookup(cluster),
                LinkAction::SetProxyEnabled(true) => self.start_proxy(),
                LinkAction::SetProxyEnabled(false) => {
                    self.control.stop_proxy();
                    self.node.set_proxy_state(None);
                }
                LinkAction::LogWarning(warning) => self.log_problem(&warning),
                LinkAction::Exit(LinkExit::UntrustedController(cause)) => {
                    self.exit = Some(Err(AgentError::InvalidToken(cause)));
                }
                LinkAction::Exit(LinkExit::Rejected(rejection)) => {
                    let name = self.config.name.clone();
                    self.exit = Some(Err(AgentError::Rejected { name, rejection }));
                }
            }
            // A new task wakes the node only after its first poll.
            self.wakers.mark_ready(Source::Control);
        }
    }

    fn start_proxy(&mut self) {
        let address = self.socket.local_address();
        let result = self.control.start_proxy(address, self.config.is_metered, &self.node);
        let result = result.map_err(|error| {
            format_smolstr!("cannot listen as a proxy on TCP address={address}: {error}")
        });
        if let Err(error) = &result
            && self.node.get_proxy_error() != Some(error)
        {
            self.log_problem(&format!("{error}; retrying"));
        }
        self.node.set_proxy_state(Some(result));
    }

    pub(super) fn send_messages(&mut self, now: Now) {
        let client = self.node.client();
        let (stored_head, head) = (client.persisted_head(), client.view().map(|view| view.head));
        let observer = self.config.hooks.observer.as_deref();
        let context = &mut self.wakers.get_context(Source::Control);
        self.control.send_messages(context, &mut self.node, now, |message| {
            let acked_head = match message {
                NodeMessage::Ack { .. } => stored_head,
                NodeMessage::EarlyAck { .. } => head,
                _ => None,
            };
            if let Some((observer, head)) = observer.zip(acked_head) {
                observer.observe(NodeEvent::Acked(head));
            }
        });
    }

    /// Sends nothing while the route to the controller has the source address of the connection.
    pub(super) fn handle_route_change(&mut self, turn: &mut TurnContext<'_>) {
        let is_unchanged = self.node.get_connection().is_some_and(|connection| {
            find_source_address(connection.remote).is_ok_and(|ip| ip == connection.local.ip())
        });
        if !is_unchanged {
            self.node.handle_address_change(turn.now, turn.output);
        }
        self.update_second_address(turn);
    }

    /// Finds the machine's address in the family that the control connection does not use. If that
    /// connection is over loopback, finds one in either family.
    fn update_second_address(&mut self, turn: &mut TurnContext<'_>) {
        let is_wildcard = self.socket.local_address().ip().is_unspecified();
        let Some(connection) = self.node.get_connection().filter(|_| is_wildcard) else { return };
        let find_source =
            |is_ipv4| find_family_source(is_ipv4, self.node.iter_controller_addresses());
        let is_loopback =
            |name: &String| name.parse().is_ok_and(|it: SocketAddr| it.ip().is_loopback());
        let address = match connection.local.ip().is_loopback() {
            false => find_source(connection.local.is_ipv6()),
            true if self.node.client().cluster().controllers.iter().all(is_loopback) => None,
            // `/etc/hosts` can give a controller's name a loopback address on its own machine only.
            true => find_source(true).or_else(|| find_source(false)),
        };
        self.node.set_second_address(address, turn.now, turn.output);
    }

    fn handle_control_event(&mut self, event: ControlEvent, turn: &mut TurnContext<'_>) {
        let now = turn.now;
        match event {
            ControlEvent::Message(message) => {
                if self.inbox.push_message(message) && self.node.client().is_established() {
                    self.node.handle_receive_progress(now);
                    self.wakers.mark_ready(Source::Transitions);
                } else {
                    self.drain_inbox(turn);
                }
            }
            ControlEvent::Disconnected(cause) => {
                tracing::debug!(node = %self.config.name, %cause, "disconnected");
                self.node.handle_disconnect(&cause, now)
            }
            ControlEvent::Dialed(dialed) => {
                tracing::debug!(node = %self.config.name, remote = %dialed.remote, "dialed");
                self.control.open_connection(*dialed, &mut self.node, now);
                self.update_second_address(turn);
                self.mark_disconnected();
            }
            ControlEvent::DialFailed { target_index, failure, cause } => {
                tracing::debug!(node = %self.config.name, ?failure, "dial failed");
                self.node.handle_dial_failure(target_index, failure, &cause, now)
            }
            ControlEvent::ProxyRetryDue => self.start_proxy(),
            ControlEvent::Resolved(addresses) => {
                self.node.handle_resolved_controllers(addresses, now, turn.output);
                self.update_second_address(turn);
            }
        }
    }

    fn handle_client_event(&mut self, event: ClientEvent, now: Now) {
        self.prepare_interface(&event, now);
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
                // An ack costs as much as its update, which other nodes may still have to apply.
                if !update.deltas.is_empty() {
                    self.is_ack_deferred = true;
                    self.wakers.mark_ready(Source::Acks);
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
            ClientEvent::PeeringRefused { target, reason } => self.refuse_lookups(&target, reason),
            ClientEvent::EndpointsChanged(_) | ClientEvent::RangesChanged => {}
        }
    }

    fn handle_welcome(&mut self, incarnation: u32) {
        tracing::debug!(node = %self.config.name, "admitted");
        self.is_connected = true;
        self.has_cut_off_notice = false;
        // A first connection through a proxy can precede the lookup of the controller's name.
        let Some(controller) = self.node.get_controller_address() else { return };
        let proxy = self.node.get_proxy().map(|proxy| proxy.address);
        self.notify_observer(NodeEvent::Connected { controller, proxy, incarnation });
    }

    fn mark_disconnected(&mut self) {
        (self.inbox, self.is_ack_deferred) = (Inbox::default(), false);
        if std::mem::take(&mut self.is_connected) {
            self.notify_observer(NodeEvent::Disconnected);
        }
    }

    /// A peer's word is no reason to stop forwarding, but it is one to ask a controller now.
    pub(super) fn handle_cut_off_notice(&mut self) {
        if !std::mem::replace(&mut self.has_cut_off_notice, true) {
            self.log_problem(super::report::CUT_OFF_NOTICE);
            self.node.request_heartbeat(crate::clock::read_now());
        }
    }
}
