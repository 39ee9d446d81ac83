//! Tells a peer which of its flows this node has revoked (R7).
//!
//! The peer may have no controller, or hold both versions of a staged change, and its application would
//! then wait for a timeout. A notice is a message of the tunnel, so no packet of a denied flow is sent.

use std::time::Duration;

use ceview_model::{NodeId, NodeRecord, PairPath, Peer, TCP};

use super::flow_messages::FlowMessage;
use super::{Context, DataPlane};
use crate::RefusalReason;
use crate::packet::{Packet, build_rejection};
use crate::tunnel::TunnelContext;

/// Bounds the notices that answer one peer's stream of denied packets.
const MIN_REPETITION_INTERVAL: Duration = Duration::from_millis(250);
/// A notice of this many flows needs no fragments.
const MAX_FLOWS_PER_NOTICE: usize = 32;

impl DataPlane {
    /// Answers the denied inbound `packet`, which is staged in the output, if its flow is revoked. A packet
    /// that would open a flow gets no answer, because its sender can have a new rule before this node.
    pub(super) fn answer_revoked_packet(
        &mut self,
        context: &mut Context<'_>,
        peer_id: NodeId,
        packet: &Packet,
    ) {
        let (now, is_in_tunnel) = (context.now, self.uses_tunnel(context, peer_id));
        let Some(state) = self.peers.get_mut(&peer_id) else { return };
        let Some((flow, is_repeated)) = state.filter.take_revocation(packet, now) else { return };
        if !is_in_tunnel {
            // A machine of the old mesh may run no agent.
            let bytes = context.output.get_staged_packet();
            let rejection = build_rejection(packet, bytes, RefusalReason::DeniedByPolicy);
            if let Some((_, reset)) = rejection.filter(|_| packet.protocol == TCP) {
                context.output.append_legacy_packet(&reset);
            }
            return;
        }
        if is_repeated {
            let repeated_at = &mut state.exchange.get_or_insert_default().revocation_repeated_at;
            if repeated_at.is_some_and(|it| now < it + MIN_REPETITION_INTERVAL) {
                return;
            }
            *repeated_at = Some(now);
        }
        self.send_flow_message(context, peer_id, &FlowMessage::RevokedFlows(vec![flow]));
    }

    /// Reports the TCP connections with `peer_id` that a sweep has revoked, whose remote application may
    /// only be reading. Returns whether there was one, after which the peer has to be polled.
    pub(super) fn report_revoked_connections(
        &mut self,
        context: &mut Context<'_>,
        peer_id: NodeId,
    ) -> bool {
        let is_in_tunnel = self.uses_tunnel(context, peer_id);
        let Some(state) = self.peers.get_mut(&peer_id).filter(|_| is_in_tunnel) else {
            return false;
        };
        if !state.tunnel.can_send(context.now) {
            return false;
        }
        let flows = state.filter.take_revoked_connections(false, context.now);
        for flows in flows.chunks(MAX_FLOWS_PER_NOTICE) {
            self.send_flow_message(context, peer_id, &FlowMessage::RevokedFlows(flows.into()));
        }
        !flows.is_empty()
    }

    /// Reports the TCP connections with the former peer `record`, before its tunnel is closed.
    pub(super) fn report_dropped_connections(
        &mut self,
        context: &mut Context<'_>,
        record: &NodeRecord,
    ) {
        let Some(state) = self.peers.get_mut(&record.id) else { return };
        let flows = state.filter.take_revoked_connections(true, context.now);
        for flows in flows.chunks(MAX_FLOWS_PER_NOTICE) {
            let peer = Peer { record: record.clone(), endpoints: Default::default() };
            let node =
                &mut Context { view: context.view, now: context.now, output: context.output };
            let context = &mut TunnelContext { node, shared: &mut self.shared, peer: &peer };
            state
                .tunnel
                .send_last_message(context, &FlowMessage::RevokedFlows(flows.into()).encode());
        }
    }

    fn uses_tunnel(&self, context: &Context<'_>, peer_id: NodeId) -> bool {
        let (local, peer) = (self.get_legacy_state(context.view), context.view.get_record(peer_id));
        peer.is_some_and(|it| local.select_path(it.legacy) != PairPath::Legacy)
    }
}
