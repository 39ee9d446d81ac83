//! The inputs and outputs of a node's control connection.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use ceview_model::control::{ControllerMessage, IdentityProof, NodeMessage, Rejection};
use ceview_model::{ProxyCandidate, ProxyListener, ProxyOffer};
use ceview_tunnel::relay::{DedicatedRelay, Underlay};
use ceview_tunnel::{DataPlane, Output};
use smol_str::SmolStr;

use super::{Node, Now};
use crate::link::{FailureKind, MessageKind};
use crate::underlay::{
    build_proxy_listener, list_lan_addresses, parse_controllers, select_local_addresses,
};
use crate::{ClientError, ClientEvent, ConnectionInfo, DialFailure, KeyPair, LinkAction, LinkExit};

impl Node {
    /// Returns the next I/O to perform. The caller drains these after each input.
    pub fn poll_link_action(&mut self) -> Option<LinkAction> {
        // After an exit before the write, a restarted node could rejoin the replaced controllers (R21).
        let must_wait = |action: &LinkAction| {
            matches!(action, LinkAction::Exit(LinkExit::Rejected(Rejection::LostEnrollment)))
                && !self.client.is_header_stored()
        };
        let index = self.link.actions.iter().position(|action| !must_wait(action))?;
        self.link.actions.remove(index)
    }

    /// Returns why the last connection or dial failed, until a controller serves the node.
    pub fn get_link_error(&self) -> Option<&str> {
        self.link.get_error()
    }

    pub fn get_connection(&self) -> Option<&ConnectionInfo> {
        self.link.get_connection()
    }

    /// Returns the address of the controller at the other end of the open connection.
    pub fn get_controller_address(&self) -> Option<SocketAddr> {
        let remote = self.link.get_connection()?.remote;
        if self.link.get_proxy().is_none() {
            return Some(remote);
        }
        let name = self.link.get_controller()?;
        let index = self.client.cluster().controllers.iter().position(|it| it == name)?;
        let addresses = self.controller_addresses.get(index)?;
        // The LAN of the proxy can have a family that the uplink lacks.
        addresses
            .iter()
            .find(|it| it.is_ipv4() == self.is_uplink_ipv4)
            .or(addresses.first())
            .copied()
    }

    /// Returns the proxy that carries the open connection.
    pub fn get_proxy(&self) -> Option<ProxyCandidate> {
        self.link.get_proxy()
    }

    pub fn get_proxy_offer(&self) -> Option<&ProxyOffer> {
        self.proxy_offer.as_deref()
    }

    /// Answers [`LinkAction::SetProxyEnabled`]: whether the node accepts sessions on its tunnel's
    /// port, or `None` if it is no proxy. The caller retries after an error.
    pub fn set_proxy_state(&mut self, state: Option<Result<(), SmolStr>>) {
        self.is_proxy_state_sent &= self.proxy_state == state;
        self.proxy_state = state;
    }

    /// Returns why the node cannot listen as a proxy.
    pub fn get_proxy_error(&self) -> Option<&SmolStr> {
        self.proxy_state.as_ref()?.as_ref().err()
    }

    /// Reports that the dial in progress succeeded, and returns the first message to send. The
    /// caller closes its earlier connection, and passes in no more of that connection's messages.
    ///
    /// `prove` signs the channel binding of the connection with the identity key of a pair.
    pub fn handle_connect(
        &mut self,
        info: ConnectionInfo,
        now: Now,
        prove: impl FnMut(&KeyPair) -> IdentityProof,
    ) -> NodeMessage {
        self.link.open_connection(info, now.instant);
        self.deferral = None;
        if self.link.get_proxy().is_none() {
            self.is_uplink_ipv4 = info.remote.is_ipv4();
        } else if self.controller_addresses.is_empty() {
            self.resolve_controllers();
        }
        self.data_plane.iter_mut().for_each(DataPlane::cancel_usage_queries);
        self.diagnostic_reports.clear();
        let mut message = self.client.handle_connect(info.tls_key, prove);
        if let NodeMessage::Hello(hello) = &mut message {
            hello.held_chunks = self.link.transfer.restart();
            let addresses = list_lan_addresses(&self.link.config, &info, self.second_address);
            hello.lan_addresses = addresses.iter().map(SocketAddr::ip).collect();
        }
        self.is_proxy_state_sent = false;
        self.gateway.iter_mut().for_each(|gateway| gateway.is_sent = false);
        message
    }

    /// `target_index` is that of the target that came nearest to success.
    pub fn handle_dial_failure(
        &mut self,
        target_index: usize,
        failure: DialFailure,
        cause: &str,
        now: Now,
    ) {
        self.link.handle_dial_failure(&self.client, target_index, failure, cause, now.instant);
        if failure == DialFailure::UntrustedCertificate && self.client.view().is_none() {
            let error = self.link.get_error().unwrap_or(cause).to_owned();
            self.link.actions.push_back(LinkAction::Exit(LinkExit::UntrustedController(error)));
        }
    }

    /// Reports that the open connection ended or failed.
    pub fn handle_disconnect(&mut self, cause: &str, now: Now) {
        self.link.close_connection(&mut self.client, FailureKind::Refused, cause, now.instant);
    }

    /// Reports that bytes of an incomplete message have arrived on the open connection.
    pub fn handle_receive_progress(&mut self, now: Now) {
        self.link.record_progress(now.instant);
    }

    /// Handles a controller's message. When it returns, the packet path uses the new view.
    /// `output` must not hold packets from before the call (R4). An error closes the connection.
    pub fn handle_message(
        &mut self,
        message: ControllerMessage,
        now: Now,
        output: &mut Output,
    ) -> Result<Option<ClientEvent>, ClientError> {
        let result = match message {
            ControllerMessage::Chunk { chunk, is_last } => {
                self.link.transfer.add_chunk(chunk, is_last)
            }
            message => Ok(Some(message)),
        };
        match result.inspect_err(|error| self.handle_client_error(error, now))? {
            Some(message) => self.handle_whole_message(message, now, output),
            None => {
                self.handle_receive_progress(now);
                Ok(None)
            }
        }
    }

    fn handle_whole_message(
        &mut self,
        message: ControllerMessage,
        now: Now,
        output: &mut Output,
    ) -> Result<Option<ClientEvent>, ClientError> {
        match &message {
            ControllerMessage::Welcome { address, .. } => self.link.record_controller(address),
            ControllerMessage::Redirect { address, .. } => {
                self.link.handle_redirect(address.clone())
            }
            ControllerMessage::Proxies(offer) => {
                self.link.handle_proxy_offer(offer, now.instant);
                self.proxy_offer = Some(offer.clone());
            }
            ControllerMessage::GatewayAssignment(assignment) => {
                self.set_gateway_assignment(assignment.clone())
            }
            ControllerMessage::QueryUsage(query) => {
                if let Some(data_plane) = &mut self.data_plane {
                    data_plane.start_usage_query(query.clone(), now.instant);
                }
            }
            ControllerMessage::Heartbeat if !self.link.is_awaiting_reply() => {
                self.run_data_plane(now, output, DataPlane::handle_keepalive_request)
            }
            _ => {}
        }
        let kind = match message {
            ControllerMessage::Welcome { .. } => MessageKind::Welcome,
            ControllerMessage::Update(_) | ControllerMessage::Heartbeat => MessageKind::Head,
            ControllerMessage::Current { heartbeat_delay } => {
                MessageKind::Current { heartbeat_delay }
            }
            ControllerMessage::Detached => MessageKind::Detached,
            _ => MessageKind::Other,
        };
        self.update_forwarding(now, output);
        let was_established = self.client.is_established();
        let previous_cluster = Arc::as_ptr(self.client.cluster());
        let (message, released_messages) = self.defer_idle_drops(message, now.instant);
        let is_unconfirmed = |address| self.client.is_controller_unconfirmed(address);
        let result = match message {
            // Only a mesh that knows the node's key sends it `Revoked` or `Duplicate`.
            ControllerMessage::Reject(rejection)
                if !matches!(
                    rejection,
                    Rejection::Unavailable | Rejection::Revoked | Rejection::Duplicate
                ) && self.link.get_controller().is_some_and(is_unconfirmed) =>
            {
                Err(ClientError::UnconfirmedController(rejection))
            }
            message => self.client.handle_message(message),
        };
        match &result {
            Ok(event) => {
                self.link.record_received(&self.client, kind, now.instant);
                event.iter().for_each(|event| self.handle_client_event(event, now, output));
            }
            Err(error) => self.handle_client_error(error, now),
        }
        let has_new_cluster = Arc::as_ptr(self.client.cluster()) != previous_cluster;
        if self.client.is_established() && (!was_established || has_new_cluster) {
            // The relay client needs the keys of a new data plane.
            self.reconcile(now, output);
            self.resolve_controllers();
            self.update_underlay(now, output);
        }
        if self.client.is_established() && !was_established {
            self.repeat_reports(now);
        }
        for message in released_messages {
            if let Ok(Some(event)) = self.client.handle_message(message) {
                self.handle_client_event(&event, now, output);
            }
        }
        self.run_unchecked(now, output, DataPlane::record_controller_message);
        self.reconcile(now, output);
        if self.client.needs_reconnect() {
            self.handle_disconnect("this node has to resync", now);
        }
        result
    }

    /// Returns the next message for the open connection. See [`Self::handle_connect`] for `prove`.
    pub fn poll_message(
        &mut self,
        now: Now,
        prove: impl FnMut(&KeyPair) -> IdentityProof,
    ) -> Option<NodeMessage> {
        let is_ack_pending = self.client.is_ack_pending() || self.deferral.is_some();
        self.link.set_ack_pending(is_ack_pending, now.instant);
        let message =
            self.poll_address_report(now).or_else(|| self.client.poll_message(now.boot_ms, prove));
        let message = message.or_else(|| {
            Some(NodeMessage::Usage(self.data_plane.as_mut()?.poll_usage_report()?.into()))
        });
        let message =
            message.or_else(|| self.poll_proxy_listener()).or_else(|| self.poll_gateway_report());
        let message = message.or_else(|| self.poll_diagnostic_report());
        let needs_confirmation = match message {
            // An application waits for the answer, which a proxy could hold until the next heartbeat.
            Some(NodeMessage::RequestPeering(_)) => self.link.get_proxy().is_some(),
            // Check requests go to these, so none would reveal that this report was lost (R29).
            Some(NodeMessage::SetEndpoints(_)) => true,
            _ => false,
        };
        if needs_confirmation && self.link.config.is_metered {
            self.request_heartbeat(now);
        }
        message.inspect(|it| self.link.record_sent(*it == NodeMessage::Heartbeat, now.instant))
    }

    /// Returns whether the node has a session whose controller answers its heartbeats in time.
    pub fn has_responsive_controller(&self, now: std::time::Instant) -> bool {
        self.client.is_established() && !self.link.is_reply_overdue(now)
    }

    /// Sends a heartbeat now, and dials another controller if it gets no answer.
    pub fn request_heartbeat(&mut self, now: Now) {
        self.link.request_heartbeat(&mut self.client, now.instant);
    }

    /// Reports that the route to the controller no longer has the connection's source address.
    pub fn handle_address_change(&mut self, now: Now, output: &mut Output) {
        self.run_data_plane(now, output, DataPlane::check_public_address);
        self.request_heartbeat(now);
    }

    /// Answers [`LinkAction::ResolveControllers`] with the addresses of each controller, and then of
    /// each dedicated relay.
    pub fn handle_resolved_controllers(
        &mut self,
        addresses: Vec<Vec<SocketAddr>>,
        now: Now,
        output: &mut Output,
    ) {
        if self.store_addresses(addresses) {
            self.update_underlay(now, output);
        }
    }

    /// Returns whether any address has changed.
    fn store_addresses(&mut self, mut controllers: Vec<Vec<SocketAddr>>) -> bool {
        let cluster = self.client.cluster();
        // The lookup was for an earlier description.
        if controllers.len() != cluster.iter_addresses().count() {
            return false;
        }
        controllers.iter_mut().for_each(|addresses| addresses.sort_unstable());
        let relays = cluster.relays.iter().zip(controllers.split_off(cluster.controllers.len()));
        let relays = Vec::from_iter(relays.map(|(relay, addresses)| {
            let previous = self.dedicated_relays.iter().find(|it| it.key == relay.key);
            let previous = previous.filter(|_| addresses.is_empty()).cloned();
            previous.unwrap_or(DedicatedRelay { key: relay.key, addresses })
        }));
        // A failed lookup must not take a relay away.
        if controllers.len() == self.controller_addresses.len() {
            let pairs = controllers.iter_mut().zip(&self.controller_addresses);
            pairs.filter(|(new, _)| new.is_empty()).for_each(|(new, old)| new.clone_from(old));
        }
        let has_changed =
            self.controller_addresses != controllers || self.dedicated_relays != relays;
        (self.controller_addresses, self.dedicated_relays) = (controllers, relays);
        has_changed
    }

    pub fn iter_controller_addresses(&self) -> impl Iterator<Item = SocketAddr> {
        self.controller_addresses.iter().flatten().copied()
    }

    /// Sets the machine's address in the family that the control connection does not use.
    pub fn set_second_address(&mut self, address: Option<IpAddr>, now: Now, output: &mut Output) {
        if std::mem::replace(&mut self.second_address, address) != address
            && self.client.is_established()
        {
            self.update_underlay(now, output);
        }
    }

    fn poll_proxy_listener(&mut self) -> Option<NodeMessage> {
        if self.is_proxy_state_sent || !self.client.is_established() {
            return None;
        }
        let (config, connection) = (&self.link.config, self.link.get_connection()?);
        let listener = match self.proxy_state.clone()? {
            Ok(()) => build_proxy_listener(
                config,
                list_lan_addresses(config, connection, self.second_address),
            ),
            Err(error) => ProxyListener { error: Some(error), ..ProxyListener::default() },
        };
        self.is_proxy_state_sent = true;
        Some(NodeMessage::ProxyListener(listener.into()))
    }

    fn poll_address_report(&mut self, now: Now) -> Option<NodeMessage> {
        if !self.client.is_established() {
            return None;
        }
        self.update_address_report(now.instant);
        self.address_reporter.take_unsent_report().map(NodeMessage::ReportAddresses)
    }

    /// Resolves the controllers again if the data plane needs that, and likewise tests the connection.
    pub(super) fn refresh_relays(&mut self, now: Now, output: &mut Output) {
        if self.data_plane.as_mut().is_some_and(DataPlane::take_connection_check_request) {
            self.link.check_connection(&mut self.client, now.instant);
        }
        if self.data_plane.as_mut().is_some_and(DataPlane::take_lookup_request)
            | std::mem::take(&mut self.needs_initial_relays)
        {
            match parse_controllers(self.client.cluster()) {
                Some(addresses) => self.handle_resolved_controllers(addresses, now, output),
                None => self.resolve_controllers(),
            }
        }
    }

    fn resolve_controllers(&mut self) {
        let cluster = self.client.cluster();
        // The removal of a relay does not wait for a lookup.
        self.dedicated_relays.retain(|known| cluster.relays.iter().any(|it| it.key == known.key));
        match parse_controllers(cluster) {
            Some(addresses) => drop(self.store_addresses(addresses)),
            None => self.link.actions.push_back(LinkAction::ResolveControllers(cluster.clone())),
        }
    }

    fn update_underlay(&mut self, now: Now, output: &mut Output) {
        if self.is_refused {
            return;
        }
        let is_metered = self.link.config.is_metered;
        let Some((connection, controller)) =
            self.link.get_connection().zip(self.get_controller_address())
        else {
            let (relays, dedicated) =
                (self.controller_addresses.clone(), self.dedicated_relays.clone());
            return self.run_unchecked(now, output, |plane, context| {
                plane.set_initial_relays(context, &relays, &dedicated, is_metered)
            });
        };
        let underlay = Underlay {
            local_addresses: select_local_addresses(
                &self.link.config,
                connection,
                self.second_address,
            ),
            controller,
            relays: self.controller_addresses.clone(),
            regions: self.client.cluster().regions.clone(),
            dedicated_relays: self.dedicated_relays.clone(),
            is_metered,
        };
        self.run_unchecked(now, output, |plane, context| plane.set_underlay(context, underlay));
    }

    fn handle_client_error(&mut self, error: &ClientError, now: Now) {
        let kind = match error {
            ClientError::Rejected(Rejection::Unavailable) => FailureKind::Refused,
            _ => FailureKind::Persistent,
        };
        self.link.close_connection(&mut self.client, kind, &error.to_string(), now.instant);
        let ClientError::Rejected(rejection) = error else { return };
        let is_fatal = match rejection {
            Rejection::Enrollment(_) => true,
            Rejection::LostEnrollment | Rejection::EphemeralEnded => {
                self.link.stop_dialing();
                true
            }
            // A node that has a lease keeps using it: the controllers may be the ones at fault.
            Rejection::UnknownKey => self.client.get_lease_expiry(now.boot_ms).is_none(),
            // The node stays up, so that its status and its connection errors say why.
            Rejection::Revoked => return self.link.handle_revocation(now.instant),
            _ => false,
        };
        if is_fatal {
            let rejection = match rejection {
                // The controllers delete a removed node a day after its lease.
                Rejection::UnknownKey if self.client.is_ephemeral() => Rejection::EphemeralEnded,
                _ => rejection.clone(),
            };
            self.link.actions.push_back(LinkAction::Exit(LinkExit::Rejected(rejection)));
        }
    }
}
