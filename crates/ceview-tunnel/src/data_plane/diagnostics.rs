//! What `ceview trace` needs from the data plane: its verdict on a flow, and its recent drops.

use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use ceview_model::diagnostics::{FlowDrops, ProbeFlow};
use ceview_model::{ICMP, NodeId, NodeRecord, NodeView, PairPath};

use super::DataPlane;
use crate::DropReason;
use crate::filter::{Direction, FilterContext};
use crate::packet::{Packet, Payload};

const MAX_DROP_ENTRY_COUNT: usize = 16;
const MAX_DROP_AGE: Duration = Duration::from_secs(3600);

#[derive(Clone, Copy, PartialEq, Eq)]
struct DropKey {
    remote: Ipv4Addr,
    direction: Direction,
    protocol: u8,
    port: u16,
    reason: DropReason,
}

/// The last kinds of packet that the node discarded, each with a count and the time of the newest.
#[derive(Default)]
pub(super) struct RecentDrops(Vec<(DropKey, u32, Instant)>);

impl RecentDrops {
    #[cold]
    pub fn record_drop(
        &mut self,
        direction: Direction,
        packet: &Packet,
        reason: DropReason,
        now: Instant,
    ) {
        let port = match packet.payload {
            Payload::Segment(it) if packet.protocol != ICMP => it.destination_port as u16,
            _ => 0,
        };
        let (_, remote) = direction.orient(packet.source, packet.destination);
        let key = DropKey { remote, direction, protocol: packet.protocol, port, reason };
        let entries = &mut self.0;
        let previous = entries.iter().position(|entry| entry.0 == key).map(|it| entries.remove(it));
        let count = previous.filter(|entry| now < entry.2 + MAX_DROP_AGE).map_or(0, |it| it.1);
        if entries.len() == MAX_DROP_ENTRY_COUNT {
            entries.remove(0);
        }
        entries.push((key, count.saturating_add(1), now));
    }
}

fn to_direction(is_source: bool) -> Direction {
    if is_source { Direction::Outbound } else { Direction::Inbound }
}

impl DataPlane {
    /// Lists the drops of the last hour, newest first.
    pub fn list_recent_drops(&self, now: Instant) -> Vec<FlowDrops> {
        let entries = self.recent_drops.0.iter().rev().filter(|it| now < it.2 + MAX_DROP_AGE);
        Vec::from_iter(entries.map(|&(key, packet_count, dropped_at)| FlowDrops {
            remote: key.remote,
            is_inbound: key.direction == Direction::Inbound,
            protocol: key.protocol,
            port: key.port,
            reason: key.reason.to_string().into(),
            packet_count,
            age_ms: now.saturating_duration_since(dropped_at).as_millis() as u64,
        }))
    }

    /// Returns the filter's verdict on `flow` with `peer`, which need not be in `view`.
    pub fn allows_probe(
        &self,
        view: &NodeView,
        peer: &NodeRecord,
        flow: ProbeFlow,
        is_source: bool,
        now: Instant,
    ) -> bool {
        let untracked = &self.flow_store.untracked;
        FilterContext::new(view, peer, &self.rule_version, untracked, now)
            .allows_probe(to_direction(is_source), flow)
    }

    /// Returns whether the node's packets for `peer` take the old mesh (R35).
    pub fn is_on_old_mesh(&self, view: &NodeView, peer: &NodeRecord) -> bool {
        self.get_legacy_state(view).select_path(peer.legacy) == PairPath::Legacy
    }

    /// Keeps `flow` out of usage reports, in which it would make its rule look used.
    pub fn mark_probe_flow(&mut self, peer_id: NodeId, flow: ProbeFlow, is_source: bool) {
        if let Some(state) = self.peers.get_mut(&peer_id) {
            state.filter.mark_probe_flow(to_direction(is_source), flow);
        }
    }
}
