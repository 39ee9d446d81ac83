//! What only peers of release 0.1.0 need.
//!
//! Such a peer identifies a flow by its ports alone, and drops a packet with a retired address. The
//! tunnel therefore carries the old addresses of every flow until both ends are switched, and the
//! new ones from then on.

use ceview_model::{Addresses, Capability};

use crate::filter::{AddressPair, FilterContext};
use crate::packet::{Packet, Payload, Segment, SegmentKind};

pub(crate) fn identifies_flows_by_ports(context: &FilterContext<'_>) -> bool {
    let peer = context.view.peers.get(&context.peer.id);
    peer.is_some_and(|peer| !peer.endpoints.capabilities.contains(Capability::FlowAddresses))
}

/// Returns the addresses with which `packet` is sent, given the `wire` addresses of its flow.
pub(crate) fn adapt_wire_addresses(
    context: &FilterContext<'_>,
    packet: &Packet,
    wire: AddressPair,
) -> AddressPair {
    let (own, peer) = (context.view.local.addresses, context.peer.addresses);
    let old = AddressPair { local: own.original(), remote: peer.original() };
    let (local, remote) = Addresses::select_wire_pair(own, peer);
    let current = AddressPair { local, remote };
    // The peer shows its application the addresses of a connection's first segment.
    let opens_on_old = || wire == old && classify_tcp_segment(packet) == Some(true);
    if wire == current || opens_on_old() || !identifies_flows_by_ports(context) {
        return wire;
    }
    current
}

/// Returns whether the inbound `packet` continues a flow on its ports that has other addresses. Any
/// peer can send such a TCP segment, as long as it has not learned of this node's upgrade.
pub(crate) fn may_have_changed_addresses(context: &FilterContext<'_>, packet: &Packet) -> bool {
    classify_tcp_segment(packet) == Some(false) || identifies_flows_by_ports(context)
}

/// Returns whether `packet` opens a connection, or `None` if it is not a TCP segment.
fn classify_tcp_segment(packet: &Packet) -> Option<bool> {
    match packet.payload {
        Payload::Segment(Segment { kind: SegmentKind::Tcp(tcp), .. }) => Some(tcp.is_opening()),
        _ => None,
    }
}
