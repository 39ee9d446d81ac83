//! The default-deny stateful filter for the traffic with one peer (R7, R16).
//!
//! A packet passes three stages. `tracker` finds its flow, `policy` evaluates the rules for that
//! flow's initiator, and `translation` selects the addresses with which the packet leaves.
//!
//! The initiator is the sender of the flow's first packet. It is never inferred from ports or rules:
//! `store` keeps it across restarts, and a packet that has no flow opens a new one
//! (`journal/connection-tracking.md`).

mod flow;
mod fragments;
mod history;
mod mirrored;
mod observed;
mod policy;
mod port_aliases;
mod previous_release;
mod probes;
mod record;
mod resets;
mod store;
mod table;
mod tcp;
mod tickets;
mod tracker;
mod translation;
mod untracked;
mod version;

use std::time::Duration;

use ceview_model::control::OldAddressUse;
use ceview_model::{TCP, UDP};
use foldhash::fast::FixedState;
use serde::{Deserialize, Serialize};

pub(crate) use flow::{DATAGRAM_TIMEOUT, FlowEnds};
use flow::{Flow, FlowPorts, InitiatorState};
pub(crate) use history::{ServiceHistory, ServiceKey};
pub use mirrored::MirroredFlows;
pub(crate) use observed::ObservedSnapshot;
pub(crate) use policy::{FilterContext, get_max_flow_count};
pub use record::FlowClock;
pub(crate) use record::{EncodedFlow, FlowRecord};
pub(crate) use resets::WireFlow;
pub(crate) use store::FlowStore;
pub use store::{FlowWrite, StoredFlows};
use tcp::LocalSocket;
pub(crate) use tickets::{HeldTickets, Ticket, TicketKey};
pub(crate) use tracker::{ConnectionTracker, FlowMatch};
pub(crate) use translation::AddressPair;
use translation::FlowAddresses;
pub use untracked::HostConnections;
pub(crate) use untracked::{PeerRecord, UntrackedConnections};
pub(crate) use version::RuleVersion;

use crate::packet::{Packet, Payload, Port, Segment, SegmentKind};
use crate::time::Backoff;
use crate::{Event, Output, RefusalReason};

/// For an adopted connection until its first segment. The agent probes 480,000 in this time.
const ADOPTED_TIMEOUT: Duration = Duration::from_secs(20 * 60);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Direction {
    Outbound,
    Inbound,
}

impl Direction {
    fn reverse(self) -> Self {
        match self {
            Self::Outbound => Self::Inbound,
            Self::Inbound => Self::Outbound,
        }
    }

    /// Returns `(local, remote)` for a packet in this direction, and vice versa.
    pub fn orient<T>(self, source: T, destination: T) -> (T, T) {
        match self {
            Self::Outbound => (source, destination),
            Self::Inbound => (destination, source),
        }
    }

    fn get_addresses(self, packet: &Packet) -> AddressPair {
        let (local, remote) = self.orient(packet.source, packet.destination);
        AddressPair { local, remote }
    }

    fn build_ports(self, protocol: u8, source_port: Port, destination_port: Port) -> FlowPorts {
        let (local_port, remote_port) = self.orient(source_port, destination_port);
        FlowPorts { protocol, local_port, remote_port }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Denial {
    NotAllowed,
    /// The packet belongs to no flow, and has an address that is not valid for its end.
    InvalidAddress,
    /// The packet is discarded without an answer, although no rule denies it.
    Consumed,
    /// The segment gets a reset, because its connection has no local end or no known initiator.
    ConnectionGone,
    /// The segment belongs to a connection between these ends, whose initiator only the peer knows.
    UnknownInitiator(FlowEnds),
    OrphanFragment,
}

/// How a packet leaves the filter.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct PacketRewrite {
    pub addresses: AddressPair,
    /// `None` if the port stays.
    pub remote_port: Option<Port>,
    /// The value of [`Packet::is_unsolicited`] for an outbound packet.
    pub is_unsolicited: bool,
}

pub(crate) struct Filter {
    pub tracker: ConnectionTracker,
    /// The schedule of [`Self::poll_keepalives`], while a connection may need one.
    keepalive_backoff: Option<Backoff>,
}

impl Filter {
    pub fn new(hasher: FixedState) -> Self {
        Self { tracker: ConnectionTracker::new(hasher), keepalive_backoff: None }
    }

    /// Decides whether `packet` passes, and how.
    /// If an inbound packet shows that a flow is revoked, `output` gets the report.
    pub fn check_packet(
        &mut self,
        context: &FilterContext<'_>,
        output: &mut Output,
        direction: Direction,
        packet: &Packet,
    ) -> Result<PacketRewrite, Denial> {
        let (now, input) = (context.now, direction.get_addresses(packet));
        let input_ports =
            self.tracker.find_ports(now, direction, packet).ok_or(Denial::OrphanFragment)?;
        let ports = match direction {
            Direction::Inbound
                if input_ports.protocol == TCP && packet.payload != Payload::LaterFragment =>
            {
                self.select_inbound_ports(context, input_ports, packet)?
            }
            _ => input_ports,
        };
        let index = self.tracker.find_flow_index(now, direction, ports, packet, |flow| {
            direction == Direction::Outbound
                && packet.protocol != TCP
                && self.has_changed_source(context, flow, input)
        });
        let flow = index.map(|index| &mut self.tracker.flows.get_mut(ports)[index]);
        let addresses = if let Payload::Segment(Segment { kind, .. }) = &packet.payload {
            let result = match flow {
                Some(flow) => {
                    let is_false_reply = packet.is_unsolicited
                        && (direction, kind) == (Direction::Inbound, &SegmentKind::Datagram)
                        && flow.is_only_outbound(context, ports);
                    let result = match is_false_reply {
                        true => Err(Denial::NotAllowed),
                        false => {
                            continue_flow(context, output, direction, ports, kind, input, flow)
                        }
                    };
                    let initiator = if is_false_reply { direction } else { flow.initiator };
                    context.set_matched_flow(initiator, ports, false);
                    if let Some(index) = index.filter(|_| flow.needs_record(ports.protocol, now)) {
                        self.tracker.flows.update_record(ports, index, now);
                    }
                    result
                }
                None => self.open_flow(context, output, direction, ports, kind, input),
            };
            if let Some(id) = packet.fragment_id {
                let id = (direction, input, packet.protocol, id);
                self.tracker.fragments.set_flow(id, result.is_ok().then_some(ports), now);
            }
            result?
        } else {
            check_related_packet(
                context,
                direction,
                ports,
                packet,
                flow.ok_or(Denial::NotAllowed)?,
            )?
        };
        let output_ports = match direction {
            Direction::Inbound => Some(ports).filter(|&ports| ports != input_ports),
            Direction::Outbound => self.tracker.aliases.find_wire_ports(addresses.wire, ports),
        };
        // A new flow has index 0.
        let is_unsolicited = direction == Direction::Outbound
            && matches!(packet.payload, Payload::Segment(it) if it.kind == SegmentKind::Datagram)
            && (self.tracker.flows.get_mut(ports).get_mut(index.unwrap_or(0)))
                .is_some_and(|flow| flow.is_only_outbound(context, ports));
        Ok(PacketRewrite {
            addresses: addresses.get_output(direction),
            remote_port: output_ports.map(|ports| ports.remote_port),
            is_unsolicited,
        })
    }

    /// Returns the initiator of the flow of a packet that has no entry, or `None` if the packet is the
    /// only evidence of that flow.
    fn find_initiator(
        &self,
        context: &FilterContext<'_>,
        direction: Direction,
        ports: FlowPorts,
        kind: &SegmentKind,
        application: AddressPair,
    ) -> Option<Direction> {
        let find_observed =
            || context.untracked.find_observed_initiator(application.remote, ports, context.now);
        match kind {
            SegmentKind::Tcp(tcp) if !tcp.is_opening() => {
                let mut expired = self.tracker.flows.get(ports).iter();
                let expired = expired
                    .find(|it| it.addresses.application == application && it.may_be_connected());
                let recorded = context.untracked.find_unconfirmed_initiator(context.peer.id, ports);
                (expired.map(|flow| flow.initiator))
                    .or_else(|| context.untracked.find_initiator(ports.to_ends(application)))
                    .or_else(find_observed)
                    .or(recorded.filter(|_| direction == Direction::Outbound))
            }
            // In a renumber, an unbound socket can answer an open flow on other addresses.
            SegmentKind::Datagram => {
                let mut flows = self.tracker.flows.get(ports).iter();
                let Some(flow) = flows.find(|it| it.expires_at > context.now) else {
                    return find_observed().filter(|&initiator| context.allows(initiator, ports));
                };
                let initiator = flow.get_first_initiator();
                (context.allows(initiator, ports) && context.allows(direction, ports))
                    .then_some(initiator)
            }
            _ => None,
        }
    }

    fn open_flow(
        &mut self,
        context: &FilterContext<'_>,
        output: &mut Output,
        direction: Direction,
        ports: FlowPorts,
        kind: &SegmentKind,
        input: AddressPair,
    ) -> Result<FlowAddresses, Denial> {
        let now = context.now;
        let addresses = self.select_addresses(context, direction, ports, input)?;
        let known = self.find_initiator(context, direction, ports, kind, addresses.application);
        let is_unknown_connection =
            known.is_none() && matches!(kind, SegmentKind::Tcp(tcp) if !tcp.is_opening());
        if is_unknown_connection && context.untracked.is_incomplete {
            return Err(Denial::Consumed);
        }
        let peer_record = (is_unknown_connection && context.untracked.is_unlisted)
            .then(|| find_peer_record(context, direction, ports.to_ends(addresses.application)))
            .transpose()?;
        let initiator = match known.or(peer_record.map(|it| it.initiator)) {
            Some(initiator) => initiator,
            None if is_unknown_connection && context.untracked.has_host_sockets => {
                find_routed_initiator(context, direction, ports.to_ends(addresses.application))?
            }
            None => direction,
        };
        context.set_matched_flow(initiator, ports, true);
        let is_socket_absent = is_unknown_connection
            && peer_record.is_none()
            && direction == Direction::Inbound
            && self.tracker.iter_connections(now, ports).next().is_none()
            && context.untracked.find_unconfirmed_initiator(context.peer.id, ports).is_none();
        if *kind == SegmentKind::EchoReply || !context.allows(initiator, ports) {
            return Err(if is_socket_absent { Denial::ConnectionGone } else { Denial::NotAllowed });
        }
        let addresses = match (direction, kind) {
            (Direction::Outbound, SegmentKind::Tcp(_)) => match peer_record {
                Some(record) => addresses.with_wire_source(record.wire_address),
                None => addresses.with_initiator(initiator),
            },
            _ => addresses,
        };
        let mut flow = Flow::new(now, initiator, addresses);
        flow.rule_version = context.rule_version.get_number();
        if is_socket_absent {
            flow.tcp.local_socket = LocalSocket::Absent;
        }
        flow.observe(now, direction, kind);
        let peer = context.peer;
        // A later segment resumes a connection that can be older than the renumber.
        if initiator == Direction::Outbound
            && !matches!(kind, SegmentKind::Tcp(tcp) if !tcp.is_opening())
            && input.remote == peer.addresses.original()
            && input.remote != peer.addresses.active()
        {
            let (protocol, port) = (ports.protocol, ports.get_service_port(Direction::Outbound));
            let old_use = OldAddressUse { peer: peer.id, protocol, port };
            output.events.push(Event::OldAddressUsed(old_use));
        }
        self.tracker.insert_flow(ports, flow, context.max_flow_count, now);
        self.tracker.flows.update_record(ports, 0, now);
        Ok(addresses)
    }

    /// Adds an entry for the machine's TCP connection between `ends`, which has no stored record, if
    /// its addresses are valid. The rules may deny it. Without an `initiator`, it waits for the peer's word.
    pub fn adopt_connection(
        &mut self,
        context: &FilterContext<'_>,
        ends: FlowEnds,
        initiator: Option<Direction>,
    ) {
        let ((ports, input), now) = (FlowPorts::split_ends(TCP, ends), context.now);
        if let Ok(addresses) = self.select_addresses(context, Direction::Outbound, ports, input) {
            let mut flow = match initiator {
                Some(initiator) => Flow::new(now, initiator, addresses.with_initiator(initiator)),
                None => Flow {
                    initiator_state: InitiatorState::Pending,
                    ..Flow::new(now, Direction::Outbound, addresses)
                },
            };
            flow.expires_at = now + ADOPTED_TIMEOUT;
            flow.tcp.record_existing_socket();
            self.tracker.insert_flow(ports, flow, context.max_flow_count, now);
            self.tracker.flows.update_record(ports, 0, now);
        }
    }
}

/// Returns what the peer has said about the unlisted connection between `ends`, if that may let a
/// segment in `direction` pass. The peer's own segments pass only if it claims the connection for
/// itself, for which it needs a rule.
fn find_peer_record(
    context: &FilterContext<'_>,
    direction: Direction,
    ends: FlowEnds,
) -> Result<PeerRecord, Denial> {
    match context.untracked.find_answer(context.peer.id, ends) {
        Some(None) => Err(Denial::ConnectionGone),
        Some(Some(it)) if direction == Direction::Outbound || it.initiator == direction => Ok(it),
        _ => Err(Denial::UnknownInitiator(ends)),
    }
}

/// Returns the initiator of the connection between `ends`, which the machine's kernel has not listed,
/// because it only routes it or lacks it. An inbound segment that no rule allows needs no query.
fn find_routed_initiator(
    context: &FilterContext<'_>,
    direction: Direction,
    ends: FlowEnds,
) -> Result<Direction, Denial> {
    match (context.untracked.find_answer(context.peer.id, ends), direction) {
        (None, Direction::Inbound) if !context.allows_connection(direction, ends) => Ok(direction),
        (Some(Some(record)), Direction::Inbound) if record.initiator != direction => {
            Err(Denial::ConnectionGone)
        }
        _ => find_peer_record(context, direction, ends).map(|record| record.initiator),
    }
}

/// Checks an ICMP error or a later fragment, which neither opens nor refreshes a flow.
fn check_related_packet(
    context: &FilterContext<'_>,
    direction: Direction,
    ports: FlowPorts,
    packet: &Packet,
    flow: &mut Flow,
) -> Result<FlowAddresses, Denial> {
    context.set_matched_flow(flow.initiator, ports, false);
    if !flow.has_known_initiator() || !flow.revalidate(context, ports) {
        return Err(Denial::NotAllowed);
    }
    if matches!(packet.payload, Payload::IcmpError(quote) if quote.is_address_refused)
        && (direction, flow.initiator) == (Direction::Inbound, Direction::Outbound)
        && ports.protocol == UDP
        && let Some(wire) = context.get_addresses().select_after_refusal(flow.addresses)
    {
        (flow.addresses.wire, flow.recorded_until) = (wire, None);
        return Err(Denial::Consumed);
    }
    Ok(flow.addresses)
}

fn continue_flow(
    context: &FilterContext<'_>,
    output: &mut Output,
    direction: Direction,
    ports: FlowPorts,
    kind: &SegmentKind,
    input: AddressPair,
    flow: &mut Flow,
) -> Result<FlowAddresses, Denial> {
    if !flow.has_known_initiator() {
        if direction == Direction::Outbound {
            // A later reset needs the application's sequence numbers.
            flow.observe(context.now, direction, kind);
        }
        return Err(match flow.initiator_state {
            InitiatorState::Pending => {
                Denial::UnknownInitiator(ports.to_ends(flow.addresses.application))
            }
            _ => Denial::ConnectionGone,
        });
    }
    let is_allowed = match kind {
        SegmentKind::Datagram => flow.admit_datagram(context, ports, direction),
        _ => flow.revalidate(context, ports),
    };
    // A kernel cannot answer on a retired address that it has given up.
    if is_allowed
        && direction == Direction::Inbound
        && flow.has_ended_by_reset(context.now)
        && !context.get_addresses().are_valid(flow.addresses.application)
    {
        return Err(Denial::InvalidAddress);
    }
    if is_allowed && direction == Direction::Inbound && flow.is_socket_gone(context.now) {
        return Err(Denial::ConnectionGone);
    }
    if let SegmentKind::Tcp(tcp) = kind
        && is_allowed
        && direction == Direction::Inbound
        && flow.tcp.is_keepalive_refused(tcp)
    {
        // The peer's firewall can reject outdated numbers of a live connection. Unlike that reset, the
        // one of the peer's filter has an acknowledgment.
        if flow.tcp.are_numbers_stored && tcp.acknowledgment.is_none() {
            return Err(Denial::Consumed);
        }
        // The local firewall can drop the reset, so the driver learns of it too.
        output
            .events
            .push(Event::FlowRefused(flow.to_refusal(ports, RefusalReason::ConnectionGone)));
    }
    flow.observe(context.now, direction, kind);
    // The caller answers a refused outbound packet itself.
    if flow.take_unreported_revocation() && direction == Direction::Inbound {
        flow.report_end(output, ports, context.get_denial_reason());
    }
    if direction == Direction::Outbound {
        if std::mem::replace(&mut flow.addresses.application, input) != input {
            flow.recorded_until = None;
        }
        flow.has_outlived_address = !context.peer.addresses.contains(input.remote);
        flow.is_bound = input.local != context.local.addresses.active();
    }
    is_allowed.then_some(flow.addresses).ok_or(Denial::NotAllowed)
}
