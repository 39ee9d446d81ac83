//! A gateway's messages on the control connection.

use std::sync::Arc;

use ceview_model::control::NodeMessage;
use ceview_model::{GatewayAssignment, GatewayReport};

use super::Node;

#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub(super) struct GatewayState {
    report: GatewayReport,
    /// The open connection has carried `report`.
    #[serde(skip)]
    pub is_sent: bool,
    pub assignment: Option<Arc<GatewayAssignment>>,
}

impl Node {
    /// Makes the node a gateway, which repeats `report` on each connection.
    pub fn set_gateway_report(&mut self, report: GatewayReport) {
        let assignment = self.gateway.take().and_then(|gateway| gateway.assignment);
        self.gateway = Some(Box::new(GatewayState { report, is_sent: false, assignment }));
    }

    /// While paused, the node forwards without a control connection, and so acknowledges nothing.
    pub fn set_control_paused(&mut self, is_paused: bool, now: std::time::Instant) {
        self.link.set_paused(&mut self.client, is_paused, now);
    }

    pub fn get_gateway_assignment(&self) -> Option<&Arc<GatewayAssignment>> {
        self.gateway.as_ref()?.assignment.as_ref()
    }

    pub(super) fn poll_gateway_report(&mut self) -> Option<NodeMessage> {
        let gateway = self.gateway.as_mut().filter(|it| !it.is_sent)?;
        gateway.is_sent = self.client.is_established();
        gateway.is_sent.then(|| NodeMessage::Gateway(Box::new(gateway.report.clone())))
    }
}
