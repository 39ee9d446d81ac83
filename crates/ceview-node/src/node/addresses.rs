//! What a kernel interface needs from its node, and what it reports through it (R24, R25).

use std::time::Instant;

use ceview_model::{FlowSummary, InterfaceReport};
use ceview_tunnel::OldFlowScan;
use smol_str::SmolStr;

use super::Node;

impl Node {
    /// Describes the node's kernel interface. After a step of a renumber, the caller does so before
    /// it polls for messages.
    pub fn set_interface_report(&mut self, interface: InterfaceReport, now: Instant) {
        self.address_reporter.set_interface(interface, now);
    }

    /// Makes the node report that it is failing, until `error` is `None` (R27).
    pub fn set_address_collision(&mut self, error: Option<SmolStr>) {
        self.client.address_collision = error;
    }

    /// Returns the flows that hold a replaced address, and those that it has just ended because
    /// their address has a new owner. `scan` must be newer than the last step of a renumber.
    pub fn partition_old_flows(
        &mut self,
        scan: Option<OldFlowScan>,
        now: Instant,
    ) -> (Vec<FlowSummary>, Vec<FlowSummary>) {
        let (Some(data_plane), Some(view)) = (&mut self.data_plane, self.client.view()) else {
            return Default::default();
        };
        let mut flows = data_plane.list_old_flows(scan, view, now);
        let ended_flows = data_plane.remove_ambiguous_flows(view, &mut flows);
        (flows, ended_flows)
    }

    pub(super) fn update_address_report(&mut self, now: Instant) {
        if let (Some(data_plane), Some(view)) = (&self.data_plane, self.client.view()) {
            self.address_reporter.handle_timeout(view, data_plane, now);
        }
    }
}
