//! What the driver does to keep a node's flows across restarts.

use std::time::Instant;

use ceview_tunnel::{
    DataPlane, FlowClock, FlowWrite, HostConnections, MirroredFlows, Output, StoredFlows,
};

use super::Node;
use crate::suspend::Now;

impl Node {
    /// See [`DataPlane::expect_unlisted_connections`]. Call it before [`Self::restore_flows`].
    pub fn set_device(&mut self, is_device: bool) {
        self.is_device = is_device;
        self.data_plane
            .iter_mut()
            .filter(|_| is_device)
            .for_each(DataPlane::expect_unlisted_connections);
    }

    /// See [`DataPlane::restore_flows`]. Call it before any input. If the node
    /// `has_interface`, [`Self::declare_connections`] has to follow.
    pub fn restore_flows(
        &mut self,
        stored: &StoredFlows,
        has_interface: bool,
        clock: FlowClock,
        now: Now,
    ) {
        // A node that does not forward yet has no output.
        self.run_unchecked(now, &mut Output::default(), |plane, context| {
            plane.restore_flows(context, stored, clock);
            if has_interface {
                plane.expect_connections();
            }
        });
    }

    /// See [`DataPlane::declare_connections`]. Does nothing until the node has a view.
    pub fn declare_connections(&mut self, host: HostConnections, now: Instant) {
        if let Some(plane) = &mut self.data_plane {
            plane.declare_connections(host, now);
        }
    }

    /// See [`DataPlane::export_mirrored_flows`].
    pub fn export_mirrored_flows(
        &self,
        sibling_ids: &std::collections::BTreeSet<ceview_model::NodeId>,
        now: Instant,
    ) -> Option<MirroredFlows> {
        Some(self.data_plane.as_ref()?.export_mirrored_flows(self.client.view()?, sibling_ids, now))
    }

    /// See [`DataPlane::import_udp_flows`]. Call it once the node has a view, and before it forwards.
    pub fn import_udp_flows(&mut self, flows: &MirroredFlows, exported_at: Instant, now: Now) {
        self.run_unchecked(now, &mut Output::default(), |plane, context| {
            plane.import_udp_flows(context, flows, exported_at)
        });
    }

    /// See [`DataPlane::take_flow_write`].
    pub fn take_flow_write(&mut self, clock: FlowClock, now: Instant) -> Option<FlowWrite> {
        self.data_plane.as_mut()?.take_flow_write(self.client.view()?, clock, now)
    }

    /// See [`DataPlane::set_flows_stored`].
    pub fn set_flows_stored(&mut self, is_stored: bool, now: Now, output: &mut Output) {
        self.run_data_plane(now, output, |plane, context| {
            plane.set_flows_stored(context, is_stored)
        });
    }

    /// See [`DataPlane::start_usage_export`].
    pub fn start_usage_export(&mut self, now: Instant) {
        self.data_plane.iter_mut().for_each(|plane| plane.start_usage_export(now));
    }

    pub fn poll_usage_export(&mut self) -> Option<ceview_model::UsageReport> {
        self.data_plane.as_mut()?.poll_usage_export()
    }

    /// See [`DataPlane::restore_usage`].
    pub fn restore_usage(&mut self, report: &ceview_model::UsageReport, now: Instant) {
        self.data_plane.iter_mut().for_each(|plane| plane.restore_usage(report, now));
    }

    /// See [`DataPlane::request_flow_snapshot`].
    pub fn request_flow_snapshot(&mut self) {
        self.data_plane.iter_mut().for_each(DataPlane::request_flow_snapshot);
    }
}
