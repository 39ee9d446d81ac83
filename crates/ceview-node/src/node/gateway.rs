//! A gateway's messages on the control connection.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Instant;

use ceview_model::control::NodeMessage;
use ceview_model::{DeviceRoute, GatewayAssignment, GatewayReport, NodeId};
use ceview_tunnel::Output;

use super::Node;
use crate::suspend::Now;
use crate::to_millis;

#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub(super) struct GatewayState {
    report: GatewayReport,
    /// The open connection has carried `report`.
    #[serde(skip)]
    pub is_sent: bool,
    /// With the recovery epoch of the controller that sent it.
    assignment: Option<(u64, Arc<GatewayAssignment>)>,
}

impl Node {
    /// Makes the node a gateway, which repeats `report` on each connection.
    pub fn set_gateway_report(&mut self, report: GatewayReport) {
        let assignment = self.gateway.take().and_then(|gateway| gateway.assignment);
        self.gateway = Some(Box::new(GatewayState { report, is_sent: false, assignment }));
    }

    /// While paused, the node forwards without a control connection, and so acknowledges nothing.
    pub fn set_control_paused(&mut self, is_paused: bool, now: Instant) {
        self.link.set_paused(&mut self.client, is_paused, now);
    }

    /// See [`crate::ControlClient::request_full_write`].
    pub fn request_full_write(&mut self) {
        self.client.request_full_write();
    }

    /// Returns the timestamp that a handshake has at `now`.
    pub fn get_handshake_unix_ms(&self, now: Instant) -> u64 {
        let (instant, unix_time) = self.wall_clock;
        let issued = self.data_plane.as_ref().map(|plane| plane.get_timestamp_high_water());
        to_millis((unix_time + (now - instant)).max(issued.unwrap_or_default()))
    }

    /// Replaces the endpoints of the peers that are devices of the same gateway, until a controller
    /// sends newer ones.
    pub fn set_local_endpoints(
        &mut self,
        endpoints: &BTreeMap<NodeId, SocketAddr>,
        now: Now,
        output: &mut Output,
    ) {
        let peer_ids = self.client.override_endpoints(endpoints);
        self.run_data_plane(now, output, |plane, context| {
            peer_ids.into_iter().for_each(|it| plane.handle_endpoints_change(context, it))
        });
    }

    /// Makes the node report in each renumber whether its LAN device routes its new address (R25).
    pub fn set_route_check(&mut self, is_enabled: bool) {
        self.address_reporter.checks_route = is_enabled;
    }

    /// Records the result of that check for the node's new `address`.
    pub fn set_device_route(&mut self, address: Ipv4Addr, route: DeviceRoute) {
        self.address_reporter.checked_route = Some((address, route));
    }

    pub fn get_gateway_assignment(&self) -> Option<&Arc<GatewayAssignment>> {
        Some(&self.gateway.as_ref()?.assignment.as_ref()?.1)
    }

    /// Returns the recovery epoch to which the node IDs and the terms of the assignment belong.
    pub fn get_assignment_epoch(&self) -> Option<u64> {
        Some(self.gateway.as_ref()?.assignment.as_ref()?.0)
    }

    pub(super) fn set_gateway_assignment(&mut self, assignment: Arc<GatewayAssignment>) {
        let view = self.client.view().filter(|_| self.client.is_established());
        let Some((gateway, view)) = self.gateway.as_mut().zip(view) else { return };
        let previous = gateway.assignment.replace((view.head.epoch, assignment));
        gateway.is_sent &= previous.is_none_or(|(epoch, _)| epoch == view.head.epoch);
    }

    pub(super) fn poll_gateway_report(&mut self) -> Option<NodeMessage> {
        let gateway = self.gateway.as_mut().filter(|it| !it.is_sent)?;
        gateway.is_sent = self.client.is_established();
        let mut report = gateway.is_sent.then(|| Box::new(gateway.report.clone()))?;
        // A restored cluster can have the same revision, and would not send its assignment.
        if self.get_assignment_epoch() != self.client.view().map(|view| view.head.epoch) {
            report.status.revision = 0;
        }
        Some(NodeMessage::Gateway(report))
    }
}
