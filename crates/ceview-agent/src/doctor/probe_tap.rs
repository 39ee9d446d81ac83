//! Builds the probe of a trace, and recognizes it and its answer among a node's plaintext packets.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use ceview_model::diagnostics::{ProbeAnswer, ProbeFlow, ProbeObservation, TraceQuery, TraceStep};
use ceview_model::{Addresses, ICMP, TCP, UDP};
use ceview_tunnel::FlowRefusal;
use etherparse::icmpv4::{TYPE_DEST_UNREACH, TYPE_ECHO_REPLY, TYPE_ECHO_REQUEST};
use etherparse::{Ipv4HeaderSlice, PacketBuilder, PacketBuilderStep, TcpHeaderSlice};
use tokio::sync::watch;

use super::packet_probes::{TIME_TO_LIVE, build_segment};

pub(crate) struct ProbeTap {
    pub query: Arc<TraceQuery>,
    pub created_at: Instant,
    pub expires_at: Instant,
    pub observation: watch::Sender<ProbeObservation>,
    peer_addresses: Addresses,
    sequence_number: u32,
    first_probe_at: OnceLock<Instant>,
}

/// Returns the header of `packet` and the rest, of which an ICMP error may quote only 8 bytes.
fn split_packet(packet: &[u8]) -> Option<(Ipv4HeaderSlice<'_>, &[u8])> {
    let header = Ipv4HeaderSlice::from_slice(packet).ok()?;
    let body = &packet[header.slice().len()..];
    (header.fragments_offset().value() == 0 && body.len() >= 8).then_some((header, body))
}

fn read_u16(body: &[u8], offset: usize) -> u16 {
    u16::from_be_bytes([body[offset], body[offset + 1]])
}

fn is_request(flow: ProbeFlow, protocol: u8, body: &[u8]) -> bool {
    protocol == flow.protocol
        && match protocol {
            ICMP => (body[0], read_u16(body, 4)) == (TYPE_ECHO_REQUEST, flow.source_port),
            _ => (read_u16(body, 0), read_u16(body, 2)) == (flow.source_port, flow.port),
        }
}

fn parse_answer(flow: ProbeFlow, protocol: u8, body: &[u8]) -> Option<ProbeAnswer> {
    let has_ports = (read_u16(body, 0), read_u16(body, 2)) == (flow.port, flow.source_port);
    match (protocol, body[0]) {
        (ICMP, TYPE_DEST_UNREACH) => {
            let (header, quote) = split_packet(&body[8..])?;
            is_request(flow, header.protocol().0, quote).then(|| ProbeAnswer::Unreachable(body[1]))
        }
        _ if protocol != flow.protocol => None,
        (ICMP, TYPE_ECHO_REPLY) if read_u16(body, 4) == flow.source_port => {
            Some(ProbeAnswer::Accepted)
        }
        (UDP, _) if has_ports => Some(ProbeAnswer::Accepted),
        (TCP, _) if has_ports => match TcpHeaderSlice::from_slice(body).ok()? {
            tcp if tcp.rst() => Some(ProbeAnswer::Reset),
            tcp => (tcp.syn() && tcp.ack()).then_some(ProbeAnswer::Accepted),
        },
        _ => None,
    }
}

impl ProbeTap {
    pub fn new(
        query: Arc<TraceQuery>,
        peer_addresses: Addresses,
        created_at: Instant,
        expires_at: Instant,
    ) -> Self {
        let (observation, sequence_number) = (watch::Sender::default(), rand::random());
        let first_probe_at = OnceLock::new();
        Self {
            query,
            created_at,
            expires_at,
            observation,
            peer_addresses,
            sequence_number,
            first_probe_at,
        }
    }

    pub fn record_send(&self) {
        self.first_probe_at.get_or_init(Instant::now);
        self.observation.send_modify(|it| it.is_sent = true);
    }

    /// Returns the probe, or with `is_reset` the segment that ends a TCP probe's half-open connection.
    pub fn build_packet(&self, local: Ipv4Addr, is_reset: bool) -> Option<Vec<u8>> {
        let (flow, peer) = (self.query.flow, self.peer_addresses.active());
        let (source, destination) =
            if self.query.is_source { (local, peer) } else { (peer, local) };
        let builder = PacketBuilder::ipv4(source.octets(), destination.octets(), TIME_TO_LIVE);
        let mut bytes = Vec::new();
        match flow.protocol {
            TCP => {
                bytes = build_segment(
                    SocketAddrV4::new(destination, flow.port),
                    SocketAddrV4::new(source, flow.source_port),
                    self.sequence_number.wrapping_add(is_reset.into()),
                    if is_reset { PacketBuilderStep::rst } else { PacketBuilderStep::syn },
                )
            }
            _ if is_reset => return None,
            UDP => builder.udp(flow.source_port, flow.port).write(&mut bytes, &[]).ok()?,
            ICMP => builder.icmpv4_echo_request(flow.source_port, 0).write(&mut bytes, &[]).ok()?,
            _ => return None,
        }
        Some(bytes)
    }

    /// Records `packet` if it belongs to the probe. Returns whether it is an answer to this node's own
    /// probe, which goes no further. `is_inbound` is true for a packet to the node's applications.
    pub fn take_packet(&self, packet: &[u8], is_inbound: bool) -> bool {
        let Some((header, body)) = split_packet(packet) else { return false };
        let remote = if is_inbound { header.source_addr() } else { header.destination_addr() };
        let (TraceQuery { flow, is_source, step, .. }, protocol) =
            (&*self.query, header.protocol().0);
        if !self.peer_addresses.contains(remote) {
            return false;
        }
        if is_inbound != *is_source {
            if is_inbound && is_request(*flow, protocol, body) {
                self.first_probe_at.get_or_init(Instant::now);
                self.observation.send_modify(|it| it.has_arrived = true);
            }
            return false;
        }
        let answer = parse_answer(*flow, protocol, body);
        answer.map(|answer| self.record_answer(answer)).is_some() && *step != TraceStep::Watch
    }

    /// Returns whether `refusal` is about this node's own probe. It precedes the reset or ICMP error
    /// that the data plane writes, which would otherwise pass for the destination's.
    pub fn take_refusal(&self, refusal: &FlowRefusal) -> bool {
        let flow = self.query.flow;
        let is_match = self.query.is_source
            && (refusal.protocol, refusal.local.port()) == (flow.protocol, flow.source_port)
            && self.peer_addresses.contains(*refusal.remote.ip());
        if is_match {
            self.record_answer(ProbeAnswer::Refused(refusal.reason.to_string()));
        }
        is_match
    }

    fn record_answer(&self, answer: ProbeAnswer) {
        self.observation.send_modify(|observation| {
            if observation.answer.is_none() {
                observation.elapsed_us =
                    self.first_probe_at.get().map(|it| it.elapsed().as_micros() as u64);
                observation.answer = Some(answer);
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use ceview_model::NodeId;
    use etherparse::Icmpv4Type;
    use etherparse::icmpv4::DestUnreachableHeader;

    use super::*;

    const SOURCE: Ipv4Addr = Ipv4Addr::new(10, 10, 0, 1);
    const DESTINATION: Ipv4Addr = Ipv4Addr::new(10, 10, 0, 2);

    fn create_tap(protocol: u8, source_port: u16, step: TraceStep) -> ProbeTap {
        let (flow, is_source) =
            (ProbeFlow { protocol, source_port, port: 443 }, step == TraceStep::Probe);
        let query = TraceQuery { step, flow, is_source, peer_id: NodeId(1), peer: None };
        let peer = Addresses::Single(if is_source { DESTINATION } else { SOURCE });
        ProbeTap::new(query.into(), peer, Instant::now(), Instant::now())
    }

    fn build_unreachable(quote: &[u8]) -> Vec<u8> {
        let mut bytes = Vec::new();
        let builder = PacketBuilder::ipv4(DESTINATION.octets(), SOURCE.octets(), 64)
            .icmpv4(Icmpv4Type::DestinationUnreachable(DestUnreachableHeader::Port));
        builder.write(&mut bytes, &quote[..28]).unwrap();
        bytes
    }

    #[test]
    fn taps_record_only_their_own_probe_and_take_only_an_answer_to_their_node() {
        for protocol in [TCP, UDP, ICMP] {
            let [source, watch, local] =
                [TraceStep::Probe, TraceStep::Watch, TraceStep::ProbeLocally]
                    .map(|step| create_tap(protocol, 20_000, step));
            let other = create_tap(protocol, 20_001, TraceStep::Probe);
            let foreign = other.build_packet(SOURCE, false).unwrap();
            let foreign_answer = build_unreachable(&foreign);
            for length in 0..=foreign_answer.len() {
                assert!(!source.take_packet(&foreign_answer[..length], true));
            }
            assert!(!watch.take_packet(&foreign, true));
            assert_eq!(*watch.observation.borrow(), ProbeObservation::default());

            let probe = source.build_packet(SOURCE, false).unwrap();
            let answer = build_unreachable(&probe);
            assert!(!watch.take_packet(&probe, true) && !watch.take_packet(&answer, false));
            assert!(source.take_packet(&answer, true) && local.take_packet(&answer, false));
            assert!(watch.observation.borrow().has_arrived);
            for tap in [source, watch, local] {
                assert_eq!(tap.observation.borrow().answer, Some(ProbeAnswer::Unreachable(3)));
            }
        }
    }
}
