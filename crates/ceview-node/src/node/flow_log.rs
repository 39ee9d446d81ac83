//! The driver's access to the data plane's flow log.

use std::sync::Arc;
use std::time::Instant;

use ceview_model::control::{PeerTarget, PeeringRefusal};
use ceview_tunnel::{DataPlane, FlowBatch};

use super::Node;

impl Node {
    /// See [`DataPlane::enable_flow_log`]. Call it before any input.
    pub fn set_flow_log_tags(&mut self, tags: Option<Arc<[String]>>) {
        if let (Some(plane), Some(tags)) = (&mut self.data_plane, &tags) {
            plane.enable_flow_log(tags.clone());
        }
        self.flow_log_tags = tags;
    }

    /// See [`DataPlane::take_flow_batch`].
    pub fn take_flow_batch(&mut self) -> FlowBatch {
        self.data_plane.as_mut().map(DataPlane::take_flow_batch).unwrap_or_default()
    }

    /// See [`DataPlane::record_refused_lookup`].
    pub fn record_refused_lookup(
        &mut self,
        target: PeerTarget,
        reason: PeeringRefusal,
        now: Instant,
    ) {
        if let (Some(plane), Some(view)) = (&mut self.data_plane, self.client.view()) {
            plane.record_refused_lookup(view, target, reason.into(), now);
        }
    }
}
