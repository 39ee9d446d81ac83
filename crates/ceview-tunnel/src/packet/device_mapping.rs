//! Maps the fixed LAN address of a device to the overlay addresses of its node, and back.
//!
//! A connection keeps its overlay address through a renumber (R16), and the device cannot tell
//! which one it has. So this table does. UDP needs no entry: the filter gives a datagram the source
//! of its flow, as it does for an unbound socket.
//!
//! A WireGuard client's flow that uses an alias keeps it when the client's next file routes the peer's
//! address. So such a flow has an entry for UDP too.

use std::collections::HashMap;
use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use ceview_model::{TCP, UDP};
use etherparse::{TcpHeaderSlice, TcpSlice, tcp_option};
use serde::{Deserialize, Serialize};

use super::{AddressAliases, AliasRecord, Packet, Payload, Port, SegmentKind};
use crate::{DEFAULT_MTU, FlowClock};

const MAX_FLOW_COUNT: usize = 1 << 16;
const MAX_RECORDED_FLOW_COUNT: usize = 1024;
const MIN_SWEEP_FLOW_COUNT: usize = 64;
const ESTABLISHED_TIMEOUT: Duration = Duration::from_secs(24 * 3600);
const CLOSING_TIMEOUT: Duration = Duration::from_secs(20 * 60);
const TRANSIENT_TIMEOUT: Duration = Duration::from_secs(120);
const MAX_SEGMENT_SIZE: u16 = DEFAULT_MTU as u16 - 40;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
struct FlowKey {
    protocol: u8,
    remote: Ipv4Addr,
    remote_port: Port,
    local_port: Port,
}

struct Flow {
    overlay_address: Ipv4Addr,
    has_closed: bool,
    /// The client sees the remote address as its alias.
    uses_alias: bool,
    expires_at: Instant,
}

pub struct DeviceMapping {
    lan_address: Ipv4Addr,
    /// Present for a WireGuard client.
    pub aliases: Option<AddressAliases>,
    flows: HashMap<FlowKey, Flow>,
    /// The length of `flows` at which the next insertion removes the expired ones.
    sweep_flow_count: usize,
    /// The identification and the overlay source of the device's last first fragment.
    last_fragment: Option<(u16, Ipv4Addr)>,
    /// The same for the last inbound fragment that came from an alias.
    last_aliased_fragment: Option<(u16, Ipv4Addr)>,
}

/// A [`DeviceMapping`] for the next process of its gateway.
#[derive(Serialize, Deserialize)]
pub struct MappingSnapshot {
    /// With the `overlay_address`, `has_closed`, `uses_alias` and the expiry of each.
    flows: Vec<(FlowKey, Ipv4Addr, bool, bool, u64)>,
    aliases: Option<AliasRecord>,
}

/// What the next gateway of a WireGuard client needs after a restart or a takeover.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct MappingRecord {
    aliases: AliasRecord,
    /// The flows that use an alias although the client's file routes their peer, each with its
    /// `overlay_address`.
    flows: Vec<(FlowKey, Ipv4Addr)>,
}

impl MappingRecord {
    pub fn has_alias(&self, alias: Ipv4Addr) -> bool {
        self.aliases.binary_search_by_key(&alias, |it| it.0).is_ok()
    }
}

impl DeviceMapping {
    /// Returns `None` unless the device is a WireGuard client that has aliases.
    pub fn export_record(&mut self, now: Instant) -> Option<MappingRecord> {
        let aliases = self.aliases.as_mut()?;
        let record = Some(aliases.export_record()).filter(|it| !it.is_empty())?;
        let flows = self.flows.iter().filter(|(key, flow)| {
            flow.uses_alias && now < flow.expires_at && aliases.is_routed(key.remote)
        });
        let mut flows = Vec::from_iter(flows);
        if flows.len() > MAX_RECORDED_FLOW_COUNT {
            flows.sort_unstable_by_key(|(_, flow)| std::cmp::Reverse(flow.expires_at));
            flows.truncate(MAX_RECORDED_FLOW_COUNT);
        }
        let mut flows = Vec::from_iter(flows.iter().map(|&(&key, it)| (key, it.overlay_address)));
        flows.sort_unstable();
        Some(MappingRecord { aliases: record, flows })
    }

    /// Makes the device a WireGuard client with the aliases of `record`.
    pub fn import_record(&mut self, record: MappingRecord, now: Instant) -> &mut AddressAliases {
        for (key, overlay_address) in record.flows {
            let timeout = if key.protocol == TCP { ESTABLISHED_TIMEOUT } else { TRANSIENT_TIMEOUT };
            let expires_at = now + timeout;
            self.flows.insert(
                key,
                Flow { overlay_address, has_closed: false, uses_alias: true, expires_at },
            );
        }
        let aliases = self.aliases.insert(AddressAliases::default());
        aliases.import_record(record.aliases);
        aliases
    }

    /// Returns whether `address` is one of [`AddressAliases::pending`].
    pub fn is_alias_pending(&self, address: Ipv4Addr) -> bool {
        self.aliases.as_ref().is_some_and(|it| it.pending.contains(&address))
    }

    pub fn export(&mut self, clock: FlowClock) -> MappingSnapshot {
        let flows = self.flows.iter().map(|(&key, flow)| {
            let expires_at_ms = clock.to_millis(flow.expires_at);
            (key, flow.overlay_address, flow.has_closed, flow.uses_alias, expires_at_ms)
        });
        let aliases = self.aliases.as_mut().map(AddressAliases::export_record);
        MappingSnapshot { flows: flows.collect(), aliases }
    }

    pub fn import(&mut self, snapshot: MappingSnapshot, clock: FlowClock, now: Instant) {
        for (key, overlay_address, has_closed, uses_alias, expires_at_ms) in snapshot.flows {
            let expires_at = clock.to_instant(expires_at_ms, now + ESTABLISHED_TIMEOUT);
            self.flows.insert(key, Flow { overlay_address, has_closed, uses_alias, expires_at });
        }
        if let Some((aliases, record)) = self.aliases.as_mut().zip(snapshot.aliases) {
            aliases.import_record(record);
        }
    }

    pub fn new(lan_address: Ipv4Addr) -> Self {
        let sweep_flow_count = MIN_SWEEP_FLOW_COUNT;
        let (aliases, flows, last_fragment, last_aliased_fragment) = Default::default();
        Self { lan_address, aliases, flows, sweep_flow_count, last_fragment, last_aliased_fragment }
    }

    /// Rewrites a packet that the node has delivered. Returns `None` if it is malformed.
    pub fn map_to_lan(&mut self, bytes: &mut [u8], now: Instant) -> Option<()> {
        let packet = Packet::parse(bytes)?;
        let key = build_key(&packet, packet.source, false);
        let source = self.map_remote_address(&packet, key, now);
        if let Some(key) = key {
            self.record_packet(key, &packet, packet.destination, source != packet.source, now);
        }
        packet.translate(bytes, source, self.lan_address);
        Some(())
    }

    /// Returns the address from which the device sees the inbound `packet` of the flow `key` come.
    fn map_remote_address(
        &mut self,
        packet: &Packet,
        key: Option<FlowKey>,
        now: Instant,
    ) -> Ipv4Addr {
        let Some(aliases) = &mut self.aliases else { return packet.source };
        let fragment = packet.fragment_id.map(|id| (id, packet.source));
        let flow_alias = aliases.find_alias(packet.source).filter(|_| match key {
            Some(key) => {
                self.flows.get(&key).is_some_and(|it| it.uses_alias && now < it.expires_at)
            }
            None => fragment == self.last_aliased_fragment,
        });
        let source = flow_alias.unwrap_or_else(|| aliases.assign_alias(packet.source));
        if fragment.is_some() && source != packet.source {
            self.last_aliased_fragment = fragment;
        }
        source
    }

    /// Rewrites a packet of the device, whose new flows get `active_address`. Returns its length
    /// without the padding of its frame, or `None` unless it is a valid unicast packet.
    pub fn map_to_overlay(
        &mut self,
        bytes: &mut [u8],
        active_address: Ipv4Addr,
        now: Instant,
    ) -> Option<usize> {
        let packet = Packet::parse(bytes)?;
        let destination = match &self.aliases {
            Some(aliases) => aliases.find_address(packet.destination)?,
            None => packet.destination,
        };
        let key = build_key(&packet, destination, true);
        let known_address = match packet.payload {
            Payload::LaterFragment => {
                self.last_fragment.filter(|it| Some(it.0) == packet.fragment_id).map(|it| it.1)
            }
            _ if packet.can_open_flow() => None,
            _ => key
                .filter(|key| key.protocol != UDP)
                .and_then(|key| self.flows.get(&key))
                .map(|flow| flow.overlay_address),
        };
        let source = known_address.unwrap_or(active_address);
        if let Some(key) = key {
            self.record_packet(key, &packet, source, destination != packet.destination, now);
        }
        if let Payload::Segment(segment) = packet.payload {
            self.last_fragment = packet.fragment_id.map(|id| (id, source)).or(self.last_fragment);
            if matches!(segment.kind, SegmentKind::Tcp(tcp) if tcp.is_syn)
                && packet.fragment_id.is_none()
            {
                clamp_segment_size(&packet, &mut bytes[packet.header_length..packet.length]);
            }
        }
        packet.translate(bytes, source, destination);
        Some(packet.length)
    }

    fn record_packet(
        &mut self,
        key: FlowKey,
        packet: &Packet,
        address: Ipv4Addr,
        uses_alias: bool,
        now: Instant,
    ) {
        let Payload::Segment(segment) = packet.payload else { return };
        if key.protocol == UDP && !uses_alias {
            if self.aliases.is_some() {
                self.flows.remove(&key);
            }
            return;
        }
        if self.flows.len() >= self.sweep_flow_count {
            self.sweep_flows(now);
        }
        let new_flow =
            Flow { overlay_address: address, has_closed: false, uses_alias, expires_at: now };
        let flow = self.flows.entry(key).or_insert(new_flow);
        let timeout = match segment.kind {
            SegmentKind::Tcp(tcp) if !tcp.is_reset => {
                flow.has_closed = tcp.is_fin || flow.has_closed && !tcp.is_syn;
                match (tcp.is_syn, flow.has_closed) {
                    (true, _) => TRANSIENT_TIMEOUT,
                    (false, true) => CLOSING_TIMEOUT,
                    (false, false) => ESTABLISHED_TIMEOUT,
                }
            }
            _ => TRANSIENT_TIMEOUT,
        };
        (flow.overlay_address, flow.uses_alias, flow.expires_at) =
            (address, uses_alias, now + timeout);
    }

    /// Removes the expired flows, and from a full table the half that would expire first.
    fn sweep_flows(&mut self, now: Instant) {
        self.flows.retain(|_, flow| now < flow.expires_at);
        if self.flows.len() > MAX_FLOW_COUNT / 2 {
            let mut flows = Vec::from_iter(self.flows.drain());
            flows.select_nth_unstable_by_key(MAX_FLOW_COUNT / 2, |(_, flow)| {
                std::cmp::Reverse(flow.expires_at)
            });
            self.flows.extend(flows.into_iter().take(MAX_FLOW_COUNT / 2));
        }
        self.sweep_flow_count = (2 * self.flows.len()).max(MIN_SWEEP_FLOW_COUNT);
    }
}

/// Returns the flow that `packet` belongs to or quotes.
fn build_key(packet: &Packet, remote: Ipv4Addr, is_from_device: bool) -> Option<FlowKey> {
    let (protocol, sender_port, receiver_port) = match packet.payload {
        Payload::Segment(it) => (packet.protocol, it.source_port, it.destination_port),
        Payload::IcmpError(it) => (it.protocol, it.destination_port, it.source_port),
        Payload::LaterFragment => return None,
    };
    let (remote_port, local_port) = match is_from_device {
        true => (receiver_port, sender_port),
        false => (sender_port, receiver_port),
    };
    Some(FlowKey { protocol, remote, remote_port, local_port })
}

/// Lowers the MSS option of the SYN `segment` to the overlay's, which a device does not know.
/// Between two devices, the tunnel would otherwise fragment each full segment.
fn clamp_segment_size(packet: &Packet, segment: &mut [u8]) -> Option<()> {
    let header = TcpHeaderSlice::from_slice(segment).ok()?;
    let (header_length, mut options) = (header.slice().len(), header.options_iterator());
    while options.rest().first() != Some(&tcp_option::KIND_MAXIMUM_SEGMENT_SIZE) {
        options.next()?.ok()?;
    }
    let offset = header_length - options.rest().len() + 2;
    let field = segment[..header_length].get_mut(offset..)?.first_chunk_mut()?;
    *field = u16::from_be_bytes(*field).min(MAX_SEGMENT_SIZE).to_be_bytes();
    let (source, destination) = (packet.source.octets(), packet.destination.octets());
    let checksum = TcpSlice::from_slice(segment).ok()?.calc_checksum_ipv4(source, destination);
    segment[16..18].copy_from_slice(&checksum.ok()?.to_be_bytes());
    Some(())
}

#[cfg(test)]
mod tests {
    use etherparse::{PacketBuilder, TcpOptionElement};

    use super::*;

    const LAN: [u8; 4] = [192, 168, 1, 40];
    const OLD: [u8; 4] = [10, 10, 0, 1];
    const NEW: [u8; 4] = [10, 20, 0, 1];
    const PEER: [u8; 4] = [10, 10, 0, 2];

    fn build_segment(source: ([u8; 4], u16), destination: ([u8; 4], u16), mss: u16) -> Vec<u8> {
        let builder = PacketBuilder::ipv4(source.0, destination.0, 64);
        let builder = builder.tcp(source.1, destination.1, 1, 100);
        let options = [TcpOptionElement::Noop, TcpOptionElement::MaximumSegmentSize(mss)];
        let builder =
            if mss == 0 { builder.ack(1) } else { builder.syn().options(&options).unwrap() };
        let mut bytes = Vec::new();
        builder.write(&mut bytes, b"odd").unwrap();
        bytes
    }

    #[test]
    fn a_connection_keeps_its_overlay_address_and_a_new_one_gets_the_active_one() {
        let (mut mapping, now) = (DeviceMapping::new(LAN.into()), Instant::now());
        let mut inbound = build_segment((PEER, 5000), (OLD, 80), 0);
        mapping.map_to_lan(&mut inbound, now).unwrap();
        assert_eq!(inbound, build_segment((PEER, 5000), (LAN, 80), 0));
        for (mss, expected_source, expected_mss) in
            [(0, OLD, 0), (1460, NEW, 1240), (536, NEW, 536)]
        {
            let mut frame = [build_segment((LAN, 80), (PEER, 5000), mss), vec![0; 6]].concat();
            let length = mapping.map_to_overlay(&mut frame, NEW.into(), now).unwrap();
            let expected = build_segment((expected_source, 80), (PEER, 5000), expected_mss);
            assert_eq!(frame[..length], expected, "mss={mss}");
        }
    }

    #[test]
    fn a_flow_keeps_its_alias_when_the_next_file_routes_its_peer() {
        let build_datagram = |source: ([u8; 4], u16), destination: ([u8; 4], u16), _| {
            let builder = PacketBuilder::ipv4(source.0, destination.0, 64);
            let mut bytes = Vec::new();
            builder.udp(source.1, destination.1).write(&mut bytes, b"odd").unwrap();
            bytes
        };
        for build_packet in [build_segment, build_datagram] {
            let (mut mapping, now) = (DeviceMapping::new(LAN.into()), Instant::now());
            let aliases = mapping.aliases.insert(AddressAliases::default());
            let alias = aliases.assign_alias(PEER.into()).octets();
            let mut outbound = build_packet((LAN, 5000), (alias, 80), 0);
            mapping.map_to_overlay(&mut outbound, OLD.into(), now).unwrap();
            mapping.aliases.as_mut().unwrap().routes = ["10.10.0.0/16".parse().unwrap()].into();
            for (port, expected_source) in [(5000, alias), (5001, PEER)] {
                let mut inbound = build_packet((PEER, 80), (OLD, port), 0);
                mapping.map_to_lan(&mut inbound, now).unwrap();
                assert_eq!(inbound, build_packet((expected_source, 80), (LAN, port), 0));
            }
        }
    }

    #[test]
    fn a_syn_flood_evicts_no_established_connection() {
        let (mut mapping, now) = (DeviceMapping::new(LAN.into()), Instant::now());
        mapping.map_to_lan(&mut build_segment((PEER, 5000), (OLD, 80), 0), now).unwrap();
        for (remote_port, local_port) in (0..=u16::MAX).flat_map(|port| [(port, 1), (port, 2)]) {
            let mut syn = build_segment((PEER, remote_port), (NEW, local_port), 1240);
            mapping.map_to_lan(&mut syn, now).unwrap();
        }
        assert!(mapping.flows.len() <= MAX_FLOW_COUNT);
        let mut reply = build_segment((LAN, 80), (PEER, 5000), 0);
        mapping.map_to_overlay(&mut reply, NEW.into(), now).unwrap();
        assert_eq!(reply, build_segment((OLD, 80), (PEER, 5000), 0));
    }
}
