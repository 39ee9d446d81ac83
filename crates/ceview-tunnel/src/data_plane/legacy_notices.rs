//! Tells a node on an old mesh that it is cut off (R18), where the pair has no tunnel for the notice.
//!
//! The notice is an ICMP message of an experimental type, which a machine without an agent ignores. Only
//! the old mesh authenticates it, so it counts only while the pair accepts that mesh.

use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use ceview_model::{Generation, ICMP, LegacyState, NodeId, NodeRecord, NodeView};
use etherparse::PacketBuilder;

use super::{Context, DataPlane};
use crate::packet::Packet;
use crate::{Event, HashMap};

/// RFC 4727 reserves it for experiments.
const ICMP_TYPE: u8 = 253;
/// Follows the checksum, and tells the notice from another experiment's message.
const MAGIC: [u8; 4] = *b"cvco";
const TIME_TO_LIVE: u8 = 64;
const REPEAT_INTERVAL: Duration = Duration::from_secs(1);

/// An epoch, and a generation in it.
type Position = (u64, Generation);

#[derive(Default)]
pub(super) struct LegacyNotices {
    sent_at: HashMap<NodeId, Instant>,
    /// The position of each peer's view that has the local node cut off, until the local view reaches it.
    received: HashMap<NodeId, Position>,
}

fn get_position(view: &NodeView) -> Position {
    (view.head.epoch, view.head.generation)
}

fn build_notice(source: Ipv4Addr, destination: Ipv4Addr, position: Position) -> Option<Vec<u8>> {
    let (mut buffer, mut packet) = ([0; 20], Vec::new());
    let payload = postcard::to_slice(&position, &mut buffer).ok()?;
    let builder = PacketBuilder::ipv4(source.octets(), destination.octets(), TIME_TO_LIVE);
    builder.icmpv4_raw(ICMP_TYPE, 0, MAGIC).write(&mut packet, payload).ok()?;
    Some(packet)
}

fn parse_notice(packet: &Packet, bytes: &[u8]) -> Option<Position> {
    let is_whole_icmp = packet.protocol == ICMP && packet.fragment_id.is_none();
    let body = is_whole_icmp.then(|| packet.get_body(bytes))?;
    let [ICMP_TYPE, 0, _, _, rest @ ..] = body else { return None };
    postcard::from_bytes(rest.strip_prefix(&MAGIC)?).ok()
}

impl DataPlane {
    fn shares_old_mesh(&self, view: &NodeView, peer: &NodeRecord) -> bool {
        peer.legacy != LegacyState::Unenrolled
            && self.get_legacy_state(view).accepts_legacy_packets(peer.legacy)
    }

    /// Tells `peer` if it is cut off, at most once in each [`REPEAT_INTERVAL`].
    pub(super) fn send_legacy_notice(&mut self, context: &mut Context<'_>, peer: &NodeRecord) {
        let (view, now) = (context.view, context.now);
        if peer.is_cut_off
            && self.shares_old_mesh(view, peer)
            && let Some(notices) = self.legacy.as_mut().map(|it| &mut it.notices)
            && notices.sent_at.get(&peer.id).is_none_or(|&at| now >= at + REPEAT_INTERVAL)
            && let Some(notice) = build_notice(
                view.local.addresses.active(),
                peer.addresses.active(),
                get_position(view),
            )
        {
            notices.sent_at.insert(peer.id, now);
            context.output.append_legacy_packet(&notice);
        }
    }

    /// Returns whether the inbound `packet`, which was parsed from `bytes`, is a notice.
    pub(super) fn receive_legacy_notice(
        &mut self,
        context: &mut Context<'_>,
        packet: &Packet,
        bytes: &[u8],
    ) -> bool {
        let Some(position) = parse_notice(packet, bytes) else { return false };
        let view = context.view;
        let peer = self.directory.find_by_address(packet.source).and_then(|id| view.peers.get(&id));
        // A notice from an older view concerns a cut-off that a resync has ended.
        if let Some(peer) = peer.filter(|it| self.shares_old_mesh(view, &it.record))
            && get_position(view) < position
            && let Some(legacy) = &mut self.legacy
        {
            legacy.notices.received.insert(peer.record.id, position);
            context.output.events.push(Event::CutOffNotice(peer.record.id));
        }
        true
    }

    /// Returns whether `peer_id` has said on the old mesh that the local node is cut off.
    pub(super) fn has_legacy_notice(&self, view: &NodeView, peer_id: NodeId) -> bool {
        self.legacy.as_ref().is_some_and(|it| it.notices.received.contains_key(&peer_id))
            && view.get_record(peer_id).is_some_and(|peer| self.shares_old_mesh(view, peer))
    }

    /// Follows each change of `view`.
    pub(super) fn expire_legacy_notices(&mut self, view: &NodeView, now: Instant) {
        let Some(legacy) = &mut self.legacy else { return };
        legacy.notices.received.retain(|_, position| get_position(view) < *position);
        legacy.notices.sent_at.retain(|_, at| now < *at + REPEAT_INTERVAL);
    }
}
