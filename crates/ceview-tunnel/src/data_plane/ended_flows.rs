//! The datagram flows on retired addresses whose peering has ended (R16).
//!
//! An application can go on sending. Its datagrams would otherwise open a flow to the next owner.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Instant;

use ceview_model::NodeId;
use foldhash::fast::FixedState;

use crate::filter::{DATAGRAM_TIMEOUT, Filter};
use crate::packet::{Packet, Payload};
use crate::{Context, HashMap, RefusalReason};

/// The peer and the expiry of each flow, by protocol, local end and remote end.
pub(super) struct EndedFlows(pub HashMap<(u8, SocketAddrV4, SocketAddrV4), (NodeId, Instant)>);

impl EndedFlows {
    pub fn new(hasher: FixedState) -> Self {
        Self(HashMap::with_hasher(hasher))
    }

    /// Ends the flows of `filter`, and remembers those on the `former_addresses` of its peer.
    pub fn end_flows(
        &mut self,
        context: &mut Context<'_>,
        peer_id: NodeId,
        filter: &Filter,
        former_addresses: &[Ipv4Addr],
        reason: RefusalReason,
    ) {
        let now = context.now;
        filter.reset_all(now, context.output, reason, |flow| {
            if !former_addresses.contains(flow.remote.ip()) {
                return;
            }
            // Pruning only before the table would grow amortizes the scan.
            if self.0.len() == self.0.capacity() {
                self.0.retain(|_, (_, expires_at)| *expires_at > now);
            }
            self.0.insert(
                (flow.protocol, flow.local, flow.remote),
                (peer_id, now + DATAGRAM_TIMEOUT),
            );
        });
    }

    /// Returns the peer of the ended flow that the outbound `packet` continues, and renews its entry.
    pub fn renew_flow(&mut self, now: Instant, packet: &Packet) -> Option<NodeId> {
        let Payload::Segment(segment) = packet.payload else { return None };
        let local = SocketAddrV4::new(packet.source, segment.source_port as u16);
        let remote = SocketAddrV4::new(packet.destination, segment.destination_port as u16);
        let (peer_id, expires_at) = self.0.get_mut(&(packet.protocol, local, remote))?;
        (*expires_at > now).then(|| {
            *expires_at = now + DATAGRAM_TIMEOUT;
            *peer_id
        })
    }
}
