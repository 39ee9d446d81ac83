//! The driver's access to the flow log, and the refusals that precede the filter.

use std::sync::Arc;
use std::time::Instant;

use ceview_model::control::PeerTarget;
use ceview_model::{ICMP, NodeView};

use super::{Context, DataPlane};
use crate::filter::Direction;
use crate::flow_log::{FlowSample, MatchedFlow};
use crate::packet::{Packet, Payload};
use crate::{FlowBatch, FlowLog, FlowRemote, RefusalReason};

impl DataPlane {
    /// Aggregates flows while the node has one of `tags`, or always if that is empty.
    pub fn enable_flow_log(&mut self, tags: Arc<[String]>) {
        self.flow_log = Some(Box::new(FlowLog::new(tags)));
    }

    pub fn has_flow_records(&self) -> bool {
        self.flow_log.as_ref().is_some_and(|log| !log.is_empty())
    }

    /// Returns the records since the last call, in constant time.
    pub fn take_flow_batch(&mut self) -> FlowBatch {
        self.flow_log.as_mut().map(|log| log.take_batch()).unwrap_or_default()
    }

    /// Records that an application's lookup of `target` was refused, so that it sends no packet.
    pub fn record_refused_lookup(
        &mut self,
        view: &NodeView,
        target: PeerTarget,
        reason: RefusalReason,
        now: Instant,
    ) {
        let Some(log) = &mut self.flow_log else { return };
        let (remote, direction) = (FlowRemote::Unknown(target), Direction::Outbound);
        let sample =
            FlowSample { remote, flow: None, denial: Some(reason), direction, byte_count: 0 };
        log.record_sample(view, self.rule_version.get_number(), sample, now);
    }

    /// Records the outbound `packet` if it would have opened a flow.
    pub(super) fn record_refused_packet(
        &mut self,
        context: &Context<'_>,
        packet: &Packet,
        reason: RefusalReason,
    ) {
        let (Some(log), Payload::Segment(segment)) = (&mut self.flow_log, packet.payload) else {
            return;
        };
        // `FlowLog::record_filtered` has the denials of the filter.
        if reason == RefusalReason::DeniedByPolicy || !packet.can_open_flow() {
            return;
        }
        let (protocol, direction) = (packet.protocol, Direction::Outbound);
        let port = if protocol == ICMP { 0 } else { segment.destination_port as u16 };
        let sample = FlowSample {
            remote: (self.directory.find_by_address(packet.destination)).map_or(
                FlowRemote::Unknown(PeerTarget::Address(packet.destination)),
                FlowRemote::Peer,
            ),
            flow: Some(MatchedFlow { initiator: direction, protocol, port, is_new: true }),
            denial: Some(reason),
            direction,
            byte_count: packet.length,
        };
        log.record_sample(context.view, self.rule_version.get_number(), sample, context.now);
    }
}
