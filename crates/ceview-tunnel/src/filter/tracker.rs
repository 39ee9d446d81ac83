//! The tracking stage: the flows with one peer. It evaluates no rule and selects no address.

use std::net::Ipv4Addr;
use std::time::Instant;

use ceview_model::{FlowSummary, NodeId, TCP};
use foldhash::fast::FixedState;

use super::flow::{Flow, FlowEnds, FlowPorts, InitiatorState};
use super::fragments::FragmentTable;
use super::port_aliases::PortAliases;
use super::record::FlowRecord;
use super::table::{FlowChange, FlowTable};
use super::tcp::LocalSocket;
use super::{AddressPair, Direction, FlowStore, ServiceHistory, ServiceKey};
use crate::packet::{Packet, Payload, Segment, SegmentKind};
use crate::{Event, RefusalReason};

/// How well an outbound packet fits a flow that has its ports and its destination, worst first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum FlowMatch {
    /// The source differs, so the datagram can also open a flow to the address's next owner.
    Ambiguous,
    /// The source differs, but the application replies, or has kept to the address after its retirement.
    ChangedSource,
    Exact,
}

/// [`Self::iter_records`] and [`Self::restore_flow`] carry its flows to another process.
pub(crate) struct ConnectionTracker {
    pub(super) flows: FlowTable,
    pub(super) fragments: FragmentTable,
    pub(super) aliases: PortAliases,
}

impl ConnectionTracker {
    pub fn new(hasher: FixedState) -> Self {
        Self {
            flows: FlowTable::new(hasher),
            fragments: FragmentTable::default(),
            aliases: PortAliases::default(),
        }
    }

    pub fn count_flows(&self) -> usize {
        self.flows.len()
    }

    /// Iterates over a record of each flow that has not expired.
    pub fn iter_records(&self, now: Instant) -> impl Iterator<Item = FlowRecord> {
        let flows = self
            .flows
            .iter()
            .filter(move |(_, flow)| flow.expires_at > now && flow.has_known_initiator());
        flows.map(|(ports, flow)| self.build_record(ports, flow.clone()))
    }

    fn build_record(&self, ports: FlowPorts, flow: Flow) -> FlowRecord {
        let wire_ports = self.aliases.find_wire_ports(flow.addresses.wire, ports);
        FlowRecord { ports, wire_remote_port: wire_ports.map(|it| it.remote_port), flow }
    }

    /// Adds the flow of `record`. A TCP connection counts as open only after
    /// [`Self::confirm_connection`], or once its application sends.
    pub fn restore_flow(&mut self, record: FlowRecord, max_flow_count: usize, now: Instant) {
        let FlowRecord { ports, wire_remote_port, mut flow } = record;
        if ports.protocol == TCP {
            flow.tcp.are_numbers_stored = true;
            let mut others = self.flows.get(ports).iter();
            let adopted = others.find(|it| it.addresses.application == flow.addresses.application);
            flow.tcp.local_socket = adopted.map_or(LocalSocket::Absent, |it| it.tcp.local_socket);
        }
        if let Some(port) = wire_remote_port {
            self.aliases.restore_alias(flow.addresses.wire, ports, port);
        }
        self.insert_flow(ports, flow, max_flow_count, now);
    }

    /// Adds the flows of a process whose applications keep running, so each socket keeps its state.
    pub fn import_flows(
        &mut self,
        mut records: Vec<FlowRecord>,
        max_flow_count: usize,
        now: Instant,
    ) {
        records.sort_by_key(|record| record.flow.used_at);
        for FlowRecord { ports, wire_remote_port, flow } in records {
            if let Some(port) = wire_remote_port {
                self.aliases.restore_alias(flow.addresses.wire, ports, port);
            }
            self.insert_flow(ports, flow, max_flow_count, now);
        }
    }

    /// Adds `flow` at index 0 on `ports`, in place of the entry that has its packets.
    pub(super) fn insert_flow(
        &mut self,
        ports: FlowPorts,
        flow: Flow,
        max_flow_count: usize,
        now: Instant,
    ) {
        let addresses = flow.addresses;
        let is_replaced = |other: &Flow| {
            other.addresses.wire == addresses.wire
                && (ports.protocol == TCP
                    || other.addresses.application.remote == addresses.application.remote)
        };
        self.flows.insert(ports, flow, is_replaced, max_flow_count, now);
    }

    /// Records that the machine has a socket for the TCP connection between `ends`. Returns whether
    /// the connection has an entry.
    pub fn confirm_connection(&mut self, ends: FlowEnds) -> bool {
        let (ports, addresses) = FlowPorts::split_ends(TCP, ends);
        let mut flows = self.flows.get_mut(ports).iter_mut();
        let flow = flows.find(|it| it.addresses.application == addresses && !it.tcp.is_closed());
        flow.map(|flow| flow.tcp.local_socket = LocalSocket::Present).is_some()
    }

    /// Returns the initiator of the TCP connection between `ends`, and the peer's address in the tunnel.
    /// The peer can see it on other addresses, so the newest one on those ports is the fallback.
    pub fn find_initiator(&self, ends: FlowEnds) -> Option<(Direction, Ipv4Addr)> {
        let (ports, addresses) = FlowPorts::split_ends(TCP, ends);
        let flows = self.flows.get(ports);
        let exact = flows.iter().find(|it| it.addresses.wire.local == addresses.local);
        let flow = exact.or(flows.first()).filter(|it| it.has_known_initiator())?;
        Some((flow.initiator, flow.addresses.wire.remote))
    }

    /// Lists the connections whose initiator the peer has yet to tell.
    pub fn list_pending_connections(&self) -> Vec<FlowEnds> {
        let pending =
            self.flows.iter().filter(|(_, it)| it.initiator_state == InitiatorState::Pending);
        pending.map(|(ports, flow)| ports.to_ends(flow.addresses.application)).collect()
    }

    /// Takes the peer's word on the `initiator` of the connection between `ends`. Returns whether that
    /// was pending.
    pub fn resolve_initiator(
        &mut self,
        ends: FlowEnds,
        initiator: Option<Direction>,
        now: Instant,
    ) -> bool {
        let (ports, addresses) = FlowPorts::split_ends(TCP, ends);
        let Some(index) = self.flows.get(ports).iter().position(|it| {
            it.addresses.application == addresses && it.initiator_state == InitiatorState::Pending
        }) else {
            return false;
        };
        let flow = &mut self.flows.get_mut(ports)[index];
        match initiator {
            Some(initiator) => {
                (flow.initiator, flow.initiator_state) = (initiator, InitiatorState::Known);
                flow.addresses = flow.addresses.with_initiator(initiator);
            }
            None => flow.initiator_state = InitiatorState::Lost,
        }
        self.flows.update_record(ports, index, now);
        true
    }

    pub fn has_open_connection(&self, ends: FlowEnds, now: Instant) -> bool {
        let (ports, addresses) = FlowPorts::split_ends(TCP, ends);
        let mut connections = self.iter_connections(now, ports);
        connections.any(|flow| flow.addresses.application == addresses && !flow.tcp.is_reset)
    }

    /// Returns whether the peer may keep a TCP connection whose local socket is gone.
    pub fn has_absent_sockets(&self, now: Instant) -> bool {
        self.flows.iter().any(|(_, flow)| {
            flow.expires_at > now
                && flow.tcp.local_socket != LocalSocket::Present
                && (flow.tcp.is_reset || flow.tcp.is_established())
        })
    }

    /// Passes the changes of the flows with `peer_id` to `store`, and returns their records.
    pub fn store_changes(
        &mut self,
        store: &mut FlowStore,
        peer_id: NodeId,
        now: Instant,
    ) -> Vec<FlowRecord> {
        let mut records = Vec::new();
        for (ports, change) in self.flows.take_changes() {
            let flow = match change {
                FlowChange::Updated(flow) => flow,
                FlowChange::Removed(flow) => Flow { expires_at: now, ..flow },
                FlowChange::Untracked(flow) => {
                    store.record_untracked(
                        ports.to_ends(flow.addresses.application),
                        flow.initiator,
                    );
                    continue;
                }
            };
            let record = self.build_record(ports, flow);
            store.record_flow(peer_id, record.clone());
            records.push(record);
        }
        records
    }

    pub fn has_changes(&self) -> bool {
        self.flows.has_changes()
    }

    /// Drops the tracker, and records the end of its flows in `store`.
    pub fn close(mut self, store: &mut FlowStore, peer_id: NodeId, now: Instant) {
        self.flows.retain(now, |_, _| false);
        self.store_changes(store, peer_id, now);
    }

    /// Finds the flow of `packet` among those on `ports`. `has_changed_source` says whether the packet
    /// continues a flow whose addresses differ from its own.
    pub(super) fn find_flow_index(
        &self,
        now: Instant,
        direction: Direction,
        ports: FlowPorts,
        packet: &Packet,
        has_changed_source: impl Fn(&Flow) -> bool,
    ) -> Option<usize> {
        let input = direction.get_addresses(packet);
        let mut candidates = (self.flows.get(ports).iter().enumerate())
            .filter(|(_, flow)| can_continue(flow, now, direction, packet));
        let exact = candidates.clone().find(|(_, it)| it.addresses.get_input(direction) == input);
        let flow = exact.or_else(|| candidates.find(|(_, flow)| has_changed_source(flow)));
        flow.map(|(index, _)| index)
    }

    /// Finds the flow that the outbound `packet` fits best, and returns also when it was last used.
    pub fn match_flow(&self, now: Instant, packet: &Packet) -> Option<(FlowMatch, Instant)> {
        let direction = Direction::Outbound;
        let ports = self.find_ports(now, direction, packet)?;
        let matches = self.flows.get(ports).iter().filter_map(|flow| {
            let AddressPair { local, remote } = flow.addresses.application;
            let quality = if local == packet.source {
                FlowMatch::Exact
            } else if ports.protocol == TCP {
                return None;
            } else if flow.initiator == Direction::Inbound || flow.has_outlived_address {
                FlowMatch::ChangedSource
            } else {
                FlowMatch::Ambiguous
            };
            (remote == packet.destination && can_continue(flow, now, direction, packet))
                .then_some((quality, flow.used_at))
        });
        matches.max()
    }

    /// Finds the open flows that the application cannot tell from that of `packet`, which comes from
    /// another peer, and returns when one was last used. Removes them unless they are TCP.
    pub fn resolve_conflict(
        &mut self,
        now: Instant,
        events: &mut Vec<Event>,
        packet: &Packet,
    ) -> Option<Instant> {
        let ports = self.find_ports(now, Direction::Inbound, packet)?;
        // An unbound datagram socket does not see the local address.
        let is_conflicting = |flow: &Flow| {
            let AddressPair { local, remote } = flow.addresses.application;
            flow.is_open(now)
                && remote == packet.source
                && (local == packet.destination || ports.protocol != TCP && !flow.is_bound)
        };
        let conflicting = self.flows.get(ports).iter().filter(|flow| is_conflicting(flow));
        let flow = conflicting.max_by_key(|flow| flow.used_at)?;
        let used_at = flow.used_at;
        if ports.protocol != TCP {
            events.push(Event::FlowRefused(flow.to_refusal(ports, RefusalReason::AddressRetired)));
            self.flows.retain(now, |other, flow| other != ports || !is_conflicting(flow));
        }
        Some(used_at)
    }

    /// Iterates over the flows that can still carry data.
    pub fn iter_open_flows(&self, peer: NodeId, now: Instant) -> impl Iterator<Item = FlowSummary> {
        let open_flows = self.flows.iter().filter(move |(_, flow)| flow.is_open(now));
        open_flows.map(move |(ports, flow)| FlowSummary {
            is_inbound: flow.initiator == Direction::Inbound,
            peer,
            protocol: ports.protocol,
            port: ports.get_service_port(flow.initiator),
            local: flow.addresses.application.local,
            remote: flow.addresses.application.remote,
        })
    }

    /// Iterates over the service of each present or former flow, with the time of its last packet
    /// and whether it is open.
    pub fn iter_uses(&self, now: Instant) -> impl Iterator<Item = (ServiceKey, Instant, bool)> {
        let former = self.flows.history().into_iter().flat_map(ServiceHistory::iter);
        let present =
            self.flows.iter().filter(|(_, flow)| !flow.is_probe).map(move |(ports, flow)| {
                (ports.to_service_key(flow.initiator), flow.used_at, flow.is_open(now))
            });
        present.chain(former.map(|(key, used_at)| (key, used_at, false)))
    }

    /// Adds each present or former flow to `history`.
    pub fn archive_flows(&self, history: &mut ServiceHistory) {
        self.flows.iter().for_each(|(ports, flow)| history.record_flow(ports, flow));
        if let Some(former) = self.flows.history() {
            history.merge_history(former);
        }
    }

    /// Returns the time up to which [`Self::iter_uses`] may be incomplete.
    pub fn get_forgotten_until(&self) -> Option<Instant> {
        self.flows.history()?.forgotten_until
    }

    /// Keeps the flow of the outbound datagram `packet`, which the node cannot send now.
    pub fn postpone_expiry(&mut self, now: Instant, packet: &Packet) {
        if let Payload::Segment(Segment { kind: SegmentKind::Datagram, .. }) = packet.payload
            && let Some(ports) = self.find_ports(now, Direction::Outbound, packet)
        {
            for index in 0..self.flows.get(ports).len() {
                let flow = &mut self.flows.get_mut(ports)[index];
                if flow.expires_at > now && flow.addresses.application.remote == packet.destination
                {
                    flow.postpone_expiry(now);
                    self.flows.update_record(ports, index, now);
                }
            }
        }
    }

    /// Forgets the flows whose application addresses satisfy `is_removed`.
    pub fn remove_flows(&mut self, now: Instant, is_removed: impl Fn(AddressPair) -> bool) {
        self.flows.retain(now, |_, flow| !is_removed(flow.addresses.application));
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.flows.poll_timeout()
    }

    pub fn remove_expired(&mut self, now: Instant) {
        self.flows.remove_expired(now);
        self.aliases.remove_unused(&self.flows);
    }

    pub(super) fn find_ports(
        &self,
        now: Instant,
        direction: Direction,
        packet: &Packet,
    ) -> Option<FlowPorts> {
        match packet.payload {
            Payload::Segment(Segment { source_port, destination_port, .. }) => {
                Some(direction.build_ports(packet.protocol, source_port, destination_port))
            }
            Payload::IcmpError(quote) => Some(direction.reverse().build_ports(
                quote.protocol,
                quote.source_port,
                quote.destination_port,
            )),
            Payload::LaterFragment => {
                let addresses = direction.get_addresses(packet);
                self.fragments
                    .find_flow((direction, addresses, packet.protocol, packet.fragment_id?), now)
            }
        }
    }

    /// Iterates over the open TCP connections on `ports`.
    pub(super) fn iter_connections(
        &self,
        now: Instant,
        ports: FlowPorts,
    ) -> impl Iterator<Item = &Flow> {
        self.flows
            .get(ports)
            .iter()
            .filter(move |flow| ports.protocol == TCP && flow.is_open(now) && !flow.is_refused())
    }
}

/// Returns whether `packet` can belong to `flow`, which has its ports, whatever the addresses.
fn can_continue(flow: &Flow, now: Instant, direction: Direction, packet: &Packet) -> bool {
    flow.expires_at > now
        && match &packet.payload {
            Payload::Segment(segment) => flow.contains(direction, &segment.kind),
            Payload::IcmpError(_) | Payload::LaterFragment => true,
        }
}
