//! The flows on the old mesh that a node passes without filtering them (R35).
//!
//! The other end need not be a peer, so these flows have a table of their own. It tells the filter
//! their initiators once the node filters.

use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use ceview_model::{ICMP, LegacyFlow, LegacyState, NodeRecord, TCP};

use super::flow::{DATAGRAM_TIMEOUT, FlowEnds, FlowPorts};
use super::{ConnectionTracker, Direction, FlowClock, UntrackedConnections};
use crate::packet::{ECHO_PORT, Packet, Payload, SegmentKind};
use crate::{HashMap, HashSet};

const MAX_FLOW_COUNT: usize = 1 << 17;
const MAX_SERVICE_COUNT: usize = 1 << 16;
/// A busy datagram flow is stored again this often, so a crash takes at most a third of its time.
const RECORD_INTERVAL: Duration = Duration::from_secs(DATAGRAM_TIMEOUT.as_secs() / 3);

/// The remote address of a flow, its ports, its initiator and the reading of a [`FlowClock`] at its last packet.
pub(super) type ObservedRecord = (Ipv4Addr, FlowPorts, Direction, u64);

#[derive(Default)]
pub(crate) struct ObservedFlows {
    /// The initiator of each flow, and the time of its last packet.
    flows: HashMap<(Ipv4Addr, FlowPorts), (Direction, Instant)>,
    /// Every service that was used since the start, up to [`MAX_SERVICE_COUNT`].
    pub services: HashSet<LegacyFlow>,
    /// The datagram flows whose stored record is missing or outdated.
    unsaved: HashSet<(Ipv4Addr, FlowPorts)>,
    /// The start of the current [`RECORD_INTERVAL`]. A flow's first packet after it renews its record.
    interval_start: Option<Instant>,
}

#[derive(serde::Serialize, serde::Deserialize)]
pub(crate) struct ObservedSnapshot {
    flows: Vec<ObservedRecord>,
    services: Vec<LegacyFlow>,
}

impl ObservedFlows {
    pub fn export(&self, clock: FlowClock) -> ObservedSnapshot {
        let flows = self.flows.iter().map(|(&(remote, ports), &(initiator, used_at))| {
            (remote, ports, initiator, clock.to_millis(used_at))
        });
        ObservedSnapshot {
            flows: flows.collect(),
            services: self.services.iter().copied().collect(),
        }
    }

    pub fn import(&mut self, snapshot: ObservedSnapshot, clock: FlowClock, now: Instant) {
        for (remote, ports, initiator, used_at_ms) in snapshot.flows {
            self.flows.insert((remote, ports), (initiator, clock.to_instant(used_at_ms, now)));
        }
        self.services.extend(snapshot.services);
    }

    /// Returns the records of the unexpired datagram flows, or only those that are unsaved.
    pub(super) fn take_records(
        &mut self,
        is_snapshot: bool,
        clock: FlowClock,
        now: Instant,
    ) -> Vec<ObservedRecord> {
        let mut keys = Vec::from_iter(self.unsaved.drain());
        if is_snapshot {
            keys = self.flows.keys().copied().filter(|it| is_datagram_flow(it.1)).collect();
        }
        let build_record = |key @ (remote, ports)| {
            let &(initiator, used_at) = self.flows.get(&key)?;
            (now < used_at + DATAGRAM_TIMEOUT)
                .then(|| (remote, ports, initiator, clock.to_millis(used_at)))
        };
        keys.into_iter().filter_map(build_record).collect()
    }

    /// Adds the flow of a `record` of an earlier run.
    pub(super) fn restore_record(
        &mut self,
        record: ObservedRecord,
        clock: FlowClock,
        now: Instant,
    ) {
        let (remote, ports, initiator, used_at_ms) = record;
        self.insert(remote, ports, initiator, clock.to_instant(used_at_ms, now));
    }

    pub fn may_lack_services(&self) -> bool {
        self.services.len() >= MAX_SERVICE_COUNT
    }

    pub(super) fn find_initiator(
        &self,
        remote: Ipv4Addr,
        ports: FlowPorts,
        now: Instant,
    ) -> Option<Direction> {
        let &(initiator, used_at) = self.flows.get(&(remote, ports))?;
        (ports.protocol == TCP || now < used_at + DATAGRAM_TIMEOUT).then_some(initiator)
    }

    /// Returns whether the flow is new.
    fn insert(
        &mut self,
        remote: Ipv4Addr,
        ports: FlowPorts,
        initiator: Direction,
        now: Instant,
    ) -> bool {
        if self.flows.len() >= MAX_FLOW_COUNT {
            let mut times = Vec::from_iter(self.flows.values().map(|&(_, used_at)| used_at));
            let (_, &mut median, _) = times.select_nth_unstable(MAX_FLOW_COUNT / 2);
            self.flows.retain(|_, &mut (_, used_at)| used_at > median);
            self.unsaved.retain(|key| self.flows.contains_key(key));
        }
        let previous = self.flows.insert((remote, ports), (initiator, now));
        let is_new = previous.is_none_or(|(previous, _)| previous != initiator);
        self.interval_start.take_if(|start| now >= *start + RECORD_INTERVAL);
        let interval_start = *self.interval_start.get_or_insert(now);
        if is_datagram_flow(ports) && (is_new || previous.is_some_and(|it| it.1 < interval_start)) {
            self.unsaved.insert((remote, ports));
        }
        if is_new && !self.may_lack_services() {
            let (is_inbound, port) =
                (initiator == Direction::Inbound, ports.get_service_port(initiator));
            self.services.insert(LegacyFlow { remote, is_inbound, protocol: ports.protocol, port });
        }
        is_new
    }
}

/// [`UntrackedConnections`] stores the TCP connections, and an echo needs no record.
fn is_datagram_flow(ports: FlowPorts) -> bool {
    !matches!(ports.protocol, TCP | ICMP)
}

impl UntrackedConnections {
    /// Returns the state of the `local` node. Its record can have one although the machine has no
    /// interface of the old mesh, until the controllers learn that.
    pub fn select_legacy_state(&self, local: &NodeRecord) -> LegacyState {
        if self.observed.is_some() { local.legacy } else { LegacyState::Absent }
    }

    /// Records `packet` in [`Self::observed`]. `tracker` is that of the other end, if it has one.
    /// Returns the ends and the initiator of the flow, if the packet is its first.
    pub fn observe_packet(
        &mut self,
        tracker: Option<&ConnectionTracker>,
        direction: Direction,
        packet: &Packet,
        now: Instant,
    ) -> Option<(FlowEnds, Direction)> {
        let Payload::Segment(segment) = packet.payload else { return None };
        let addresses = direction.get_addresses(packet);
        let ports =
            direction.build_ports(packet.protocol, segment.source_port, segment.destination_port);
        let find_known = || {
            let mut tracked = tracker.into_iter().flat_map(|it| it.flows.get(ports));
            let tracked = tracked.find(|it| it.expires_at > now && it.has_known_initiator());
            (tracked.map(|flow| flow.initiator))
                .or_else(|| self.observed.as_ref()?.find_initiator(addresses.remote, ports, now))
        };
        let initiator = match segment.kind {
            SegmentKind::Tcp(tcp) if tcp.is_opening() => direction,
            SegmentKind::Tcp(tcp) => (find_known())
                .or_else(|| self.find_initiator(ports.to_ends(addresses)))
                .or(tcp.is_syn.then_some(direction.reverse()))?,
            SegmentKind::Datagram => find_known().unwrap_or(direction),
            SegmentKind::IcmpRequest if segment.destination_port == ECHO_PORT => direction,
            // A hub sends redirects for what it forwards, and no application depends on them.
            SegmentKind::IcmpRequest | SegmentKind::EchoReply => return None,
        };
        let is_new = self.observed.as_mut()?.insert(addresses.remote, ports, initiator, now);
        is_new.then(|| (ports.to_ends(addresses), initiator))
    }

    /// Returns who has opened the TCP connection between `ends`, if the machine has had it without a filter.
    pub fn find_passed_initiator(&self, ends: FlowEnds, now: Instant) -> Option<Direction> {
        let (ports, addresses) = FlowPorts::split_ends(TCP, ends);
        self.find_initiator(ends)
            .or_else(|| self.find_observed_initiator(addresses.remote, ports, now))
    }

    pub(super) fn find_observed_initiator(
        &self,
        remote: Ipv4Addr,
        ports: FlowPorts,
        now: Instant,
    ) -> Option<Direction> {
        self.observed.as_ref()?.find_initiator(remote, ports, now)
    }
}
