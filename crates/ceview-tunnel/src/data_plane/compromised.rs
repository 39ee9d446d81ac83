//! What a compromised node can send. Tests of the receiver's filter call it, and an agent never does.

use super::{Context, DataPlane};
use crate::DropReason;
use crate::packet::Packet;
use crate::packet_queue::QUEUE_TIMEOUT;
use crate::tunnel::TunnelContext;

impl DataPlane {
    /// Runs [`Self::handle_packet`], and encrypts the packet anyway if the rules denied it. Without
    /// a session, a denied packet starts a handshake and is lost.
    pub fn handle_packet_ignoring_rules(&mut self, context: &mut Context<'_>, bytes: &[u8]) {
        let previous_denial_count = self.count_egress_denials();
        self.handle_packet(context, bytes);
        if self.count_egress_denials() > previous_denial_count
            && let Some(packet) = Packet::parse(bytes)
            && let Some(peer_id) = self.directory.find_by_address(packet.destination)
            && let Some(peer) = context.view.peers.get(&peer_id)
            && let Some(state) = self.peers.get_mut(&peer_id)
        {
            let (bytes, shared) = (&bytes[..packet.length], &mut self.shared);
            let tunnel_context = &mut TunnelContext { node: context, shared, peer };
            if !state.tunnel.send_packet(tunnel_context, bytes) {
                state.outbound.push(&self.queue_budget, bytes, context.now + QUEUE_TIMEOUT);
            }
            self.poll_peer(context, peer_id);
        }
    }

    fn count_egress_denials(&self) -> u64 {
        let counters = &self.shared.counters;
        counters.get_drop_count(DropReason::EgressDenied)
            + counters.get_drop_count(DropReason::OrphanFragment)
    }
}
