//! The default-deny stateful filter for the traffic with one peer (R7, R16).

mod flow;
mod fragments;
mod history;
mod origin_log;
mod origins;
mod port_aliases;
mod table;
mod translation;
mod version;

use std::net::SocketAddrV4;
use std::time::{Duration, Instant};

use ceview_model::control::OldAddressUse;
use ceview_model::{FlowSummary, NodeId, NodeRecord, NodeView, TCP, UDP};
use foldhash::fast::FixedState;

pub(crate) use flow::DATAGRAM_TIMEOUT;
use flow::{Flow, FlowPorts};
use fragments::FragmentTable;
pub(crate) use history::{ServiceHistory, ServiceKey};
pub use origin_log::{OriginLog, OriginWrite};
pub use origins::ConnectionOrigins;
use port_aliases::PortAliases;
use table::FlowTable;
pub(crate) use translation::AddressPair;
use translation::{FlowAddresses, TunnelAddresses};
pub(crate) use version::RuleVersion;

use crate::packet::{Packet, Payload, Port, Segment, SegmentKind};
use crate::time::{Backoff, Deadline};
use crate::{Event, FlowRefusal, Output, RefusalReason};

/// Each peer gets an equal share of this many entries, within `FLOW_LIMIT_RANGE`.
const NODE_FLOW_BUDGET: usize = 1 << 24;
const FLOW_LIMIT_RANGE: (usize, usize) = (1024, 65_536);
/// For an inherited connection until its first segment. The agent probes 480,000 in this time.
const INHERITED_TIMEOUT: Duration = Duration::from_secs(20 * 60);
/// The first and the longest interval between two keepalives of a connection.
const KEEPALIVE_INTERVAL_RANGE: (Duration, Duration) =
    (Duration::from_secs(1), Duration::from_secs(600));

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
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
    fn orient<T>(self, source: T, destination: T) -> (T, T) {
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

pub(crate) struct FilterContext<'a> {
    pub view: &'a NodeView,
    /// The peer that the tunnel authenticates.
    pub peer: &'a NodeRecord,
    pub rule_version: &'a RuleVersion,
    pub origins: &'a ConnectionOrigins,
    pub now: Instant,
}

fn is_flow_allowed(
    view: &NodeView,
    peer: &NodeRecord,
    origin: Direction,
    ports: FlowPorts,
) -> bool {
    let (source, destination) = origin.orient(view.local.as_subject(), peer.as_subject());
    !peer.is_cut_off
        && view.rules.allows(source, destination, ports.protocol, ports.get_service_port(origin))
}

impl FilterContext<'_> {
    fn allows(&self, origin: Direction, ports: FlowPorts) -> bool {
        is_flow_allowed(self.view, self.peer, origin, ports)
    }

    /// Returns whether the inbound `packet` may open a flow.
    pub fn can_open_inbound(&self, packet: &Packet) -> bool {
        let Payload::Segment(Segment { source_port, destination_port, .. }) = packet.payload else {
            return false;
        };
        let ports = Direction::Inbound.build_ports(packet.protocol, source_port, destination_port);
        packet.can_open_flow()
            && self.peer.addresses.contains(packet.source)
            && self.allows(Direction::Inbound, ports)
    }

    /// Returns the origin of a TCP connection whose entry was lost. The rules decide only between
    /// origins that the machine cannot rule out.
    fn find_origin(&self, ports: FlowPorts, addresses: AddressPair) -> Direction {
        let recorded = self.origins.log.find_origin(self.peer.id, ports);
        let origins = self.origins.list_origins(ports.to_ends(addresses), recorded);
        origins.iter().copied().find(|&origin| self.allows(origin, ports)).unwrap_or(origins[0])
    }

    /// Returns the origin of the last run's datagram flow on `ports`, unless the stop has exceeded its timeout.
    fn find_resumable_origin(&self, ports: FlowPorts) -> Option<Direction> {
        let (log, peer_id) = (&self.origins.log, self.peer.id);
        let is_open =
            log.is_inherited(peer_id, ports) && log.is_pause_short(peer_id, ports, self.now);
        log.find_origin(peer_id, ports).filter(|_| is_open)
    }

    fn get_flow_limit(&self) -> usize {
        let (min_limit, max_limit) = FLOW_LIMIT_RANGE;
        (NODE_FLOW_BUDGET / self.view.peers.len().max(1)).clamp(min_limit, max_limit)
    }

    fn get_addresses(&self) -> TunnelAddresses {
        TunnelAddresses { own: self.view.local.addresses, peer: self.peer.addresses }
    }

    pub fn get_denial_reason(&self) -> RefusalReason {
        if self.peer.is_cut_off { RefusalReason::PeerCutOff } else { RefusalReason::DeniedByPolicy }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Denial {
    NotAllowed,
    /// The packet belongs to no flow, and has an address that is not valid for its end.
    InvalidAddress,
    /// The filter has acted on the inbound packet, and the application does not get it.
    Consumed,
    /// The inbound segment belongs to a connection whose local end the filter has reset.
    ConnectionReset,
    OrphanFragment,
}

/// How well an outbound packet fits a flow that has its ports and its destination, worst first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum FlowMatch {
    /// The source differs, so the datagram can also open a flow to the address's next owner.
    Ambiguous,
    /// The source differs, but the application replies, or has kept to the address after its retirement.
    ChangedSource,
    Exact,
}

pub(crate) struct Filter {
    flows: FlowTable,
    fragments: FragmentTable,
    aliases: PortAliases,
    /// The flow that the last packet opened, until [`Self::update_origin_log`] takes it.
    new_origin: Option<(FlowPorts, Direction)>,
    /// The schedule of [`Self::poll_keepalives`], while a connection may need one.
    keepalive_backoff: Option<Backoff>,
}

impl Filter {
    pub fn new(hasher: FixedState) -> Self {
        Self {
            flows: FlowTable::new(hasher),
            fragments: FragmentTable::default(),
            aliases: PortAliases::default(),
            new_origin: None,
            keepalive_backoff: None,
        }
    }

    pub fn count_flows(&self) -> usize {
        self.flows.len()
    }

    /// Decides whether `packet` passes, and returns the addresses with which it leaves the filter, and
    /// its remote port if that changes.
    /// If an inbound packet shows that a flow is revoked, `output` gets the report.
    pub fn check_packet(
        &mut self,
        context: &FilterContext<'_>,
        output: &mut Output,
        direction: Direction,
        packet: &Packet,
    ) -> Result<(AddressPair, Option<Port>), Denial> {
        let input_ports =
            self.find_ports(context.now, direction, packet).ok_or(Denial::OrphanFragment)?;
        let ports = match direction {
            Direction::Inbound
                if input_ports.protocol == TCP && packet.payload != Payload::LaterFragment =>
            {
                self.select_inbound_ports(context, input_ports, packet)?
            }
            _ => input_ports,
        };
        let index = find_flow_index(context, &self.flows, direction, ports, packet);
        let flow = index.map(|index| &mut self.flows.get_mut(ports)[index]);
        let addresses = if let Payload::Segment(Segment { kind, .. }) = &packet.payload {
            let input = direction.get_addresses(packet);
            let result = match flow {
                Some(flow) => continue_flow(context, output, direction, ports, kind, input, flow),
                None => self.open_flow(context, output, direction, ports, kind, input),
            };
            if let Some(id) = packet.fragment_id {
                let id = (direction, input, packet.protocol, id);
                self.fragments.set_flow(id, result.is_ok().then_some(ports), context.now);
            }
            result?
        } else {
            // An ICMP error or a later fragment neither opens nor refreshes a flow.
            let flow = flow.ok_or(Denial::NotAllowed)?;
            if !flow.revalidate(context, ports) {
                return Err(Denial::NotAllowed);
            }
            if matches!(packet.payload, Payload::IcmpError(quote) if quote.is_address_refused)
                && (direction, flow.origin) == (Direction::Inbound, Direction::Outbound)
                && ports.protocol == UDP
                && let Some(wire) = context.get_addresses().select_after_refusal(flow.addresses)
            {
                flow.addresses.wire = wire;
                return Err(Denial::Consumed);
            }
            flow.addresses
        };
        let output_ports = match direction {
            Direction::Inbound => Some(ports).filter(|&ports| ports != input_ports),
            Direction::Outbound => self.aliases.find_wire_ports(addresses.wire, ports),
        };
        Ok((addresses.get_output(direction), output_ports.map(|ports| ports.remote_port)))
    }

    /// Must follow each [`Self::check_packet`] and [`Self::remove_expired`].
    pub fn update_origin_log(&mut self, log: &mut OriginLog, peer: NodeId, now: Instant) {
        self.flows.take_ended_ports().into_iter().for_each(|ports| log.record_end(peer, ports));
        if let Some((ports, origin)) = self.new_origin.take() {
            log.record_origin(peer, ports, origin, now);
        }
    }

    /// Drops the filter, and records the end of its flows in `log`.
    pub fn close(mut self, log: &mut OriginLog, peer: NodeId, now: Instant) {
        self.flows.retain(|_, _| false);
        self.update_origin_log(log, peer, now);
    }

    /// Adds every flow whose origin is known to `log`.
    pub fn record_origins(&self, log: &mut OriginLog, peer: NodeId, now: Instant) {
        for (ports, flow) in self.flows.iter() {
            if ports.needs_origin() && !flow.is_unconfirmed() {
                log.record_origin(peer, ports, flow.get_first_origin(), now);
            }
        }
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
            } else if flow.origin == Direction::Inbound || flow.has_outlived_address {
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
            self.flows.retain(|other, flow| other != ports || !is_conflicting(flow));
        }
        Some(used_at)
    }

    /// Iterates over the flows that can still carry data.
    pub fn iter_open_flows(&self, peer: NodeId, now: Instant) -> impl Iterator<Item = FlowSummary> {
        let open_flows = self.flows.iter().filter(move |(_, flow)| flow.is_open(now));
        open_flows.map(move |(ports, flow)| FlowSummary {
            is_inbound: flow.origin == Direction::Inbound,
            peer,
            protocol: ports.protocol,
            port: ports.get_service_port(flow.origin),
            local: flow.addresses.application.local,
            remote: flow.addresses.application.remote,
        })
    }

    /// Iterates over the service of each present or former flow, with the time of its last packet
    /// and whether it is open.
    pub fn iter_uses(&self, now: Instant) -> impl Iterator<Item = (ServiceKey, Instant, bool)> {
        let former = self.flows.history().into_iter().flat_map(ServiceHistory::iter);
        let present = self.flows.iter().map(move |(ports, flow)| {
            (ports.to_service_key(flow.origin), flow.used_at, flow.is_open(now))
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

    /// Resets the TCP connections that the rules no longer allow. An idle connection has no packet
    /// that would trigger its revalidation.
    pub fn reset_revoked(&mut self, context: &FilterContext<'_>, output: &mut Output) {
        self.flows.retain(|ports, flow| {
            if ports.protocol == TCP
                && !flow.revalidate(context, ports)
                && flow.take_unreported_revocation()
            {
                flow.report_end(output, ports, context.get_denial_reason());
            }
            true
        });
    }

    /// Starts to probe the TCP connections whose service port satisfies `is_selected`. Returns whether
    /// there is one, which makes [`Self::poll_keepalives`] due.
    pub fn start_keepalives(&mut self, now: Instant, is_selected: impl Fn(u16) -> bool) -> bool {
        let mut is_due = false;
        self.flows.retain(|ports, flow| {
            if ports.protocol == TCP && is_selected(ports.get_service_port(flow.origin)) {
                flow.request_keepalives();
                is_due |= flow.needs_keepalive(now);
            }
            true
        });
        if is_due {
            self.keepalive_backoff = Some(Backoff::default());
        }
        is_due
    }

    /// Returns the keepalives that are due. A connection gets them until its peer sends a segment.
    pub fn poll_keepalives(&mut self, deadline: &mut Deadline) -> Vec<Vec<u8>> {
        let ((first_interval, max_interval), now) = (KEEPALIVE_INTERVAL_RANGE, deadline.now);
        let backoff = self.keepalive_backoff.as_mut();
        if backoff.and_then(|it| it.take_round(deadline, first_interval, max_interval)).is_none() {
            return Vec::new();
        }
        let mut flows = self.flows.iter().filter(|(_, flow)| flow.needs_keepalive(now)).peekable();
        if flows.peek().is_none() {
            self.keepalive_backoff = None;
        }
        flows.filter_map(|(ports, flow)| flow.build_keepalive(ports, now)).collect()
    }

    /// Tells the application of every flow that it has ended with the peering, and passes each
    /// datagram flow to `record_flow`.
    pub fn reset_all(
        &self,
        now: Instant,
        output: &mut Output,
        mut record_flow: impl FnMut(FlowRefusal),
    ) {
        for (ports, flow) in self.flows.iter().filter(|(_, flow)| flow.expires_at > now) {
            flow.report_end(output, ports, RefusalReason::DeniedByPolicy);
            if ports.protocol != TCP {
                record_flow(flow.to_refusal(ports, RefusalReason::DeniedByPolicy));
            }
        }
    }

    /// Keeps the flow of the outbound datagram `packet`, which the node cannot send now.
    pub fn postpone_expiry(&mut self, now: Instant, packet: &Packet) {
        if let Payload::Segment(Segment { kind: SegmentKind::Datagram, .. }) = packet.payload
            && let Some(ports) = self.find_ports(now, Direction::Outbound, packet)
        {
            let flows = self.flows.get_mut(ports).iter_mut().filter(|flow| {
                flow.expires_at > now && flow.addresses.application.remote == packet.destination
            });
            flows.for_each(|flow| flow.postpone_expiry(now));
        }
    }

    /// Forgets the flows whose application addresses satisfy `is_removed`.
    pub fn remove_flows(&mut self, is_removed: impl Fn(AddressPair) -> bool) {
        self.flows.retain(|_, flow| !is_removed(flow.addresses.application));
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.flows.poll_timeout()
    }

    pub fn remove_expired(&mut self, now: Instant) {
        self.flows.remove_expired(now);
        self.aliases.remove_unused(&self.flows);
    }

    fn find_ports(&self, now: Instant, direction: Direction, packet: &Packet) -> Option<FlowPorts> {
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
    fn iter_connections(&self, now: Instant, ports: FlowPorts) -> impl Iterator<Item = &Flow> {
        self.flows
            .get(ports)
            .iter()
            .filter(move |flow| ports.protocol == TCP && flow.is_open(now) && !flow.is_refused())
    }

    fn select_addresses(
        &self,
        context: &FilterContext<'_>,
        direction: Direction,
        ports: FlowPorts,
        input: AddressPair,
    ) -> Result<FlowAddresses, Denial> {
        let is_taken = |pair| {
            let mut others = self.iter_connections(context.now, ports).map(|flow| flow.addresses);
            others.any(|it| it.get_output(direction) == pair && it.get_input(direction) != input)
        };
        let addresses = match direction {
            Direction::Outbound => context.get_addresses().select_outbound(input, is_taken),
            Direction::Inbound => (context.get_addresses().select_inbound(input))
                .filter(|it| it.application == input || !is_taken(it.application)),
        };
        addresses.ok_or(Denial::InvalidAddress)
    }

    /// Returns the ports with which the application sees the inbound TCP `packet`.
    fn select_inbound_ports(
        &mut self,
        context: &FilterContext<'_>,
        ports: FlowPorts,
        packet: &Packet,
    ) -> Result<FlowPorts, Denial> {
        let (wire, is_opening) = (Direction::Inbound.get_addresses(packet), packet.can_open_flow());
        if is_opening {
            self.aliases.remove_unused(&self.flows);
        }
        if let Some(ports) = self.aliases.find_ports(wire, ports) {
            return Ok(ports);
        }
        let has_collision = |new: FlowAddresses| {
            let mut others = self.iter_connections(context.now, ports).map(|flow| flow.addresses);
            others.any(|other| other.application == new.application && other != new)
        };
        let is_taken = self.aliases.find_wire_ports(wire, ports).is_some()
            || is_opening
                && context.get_addresses().select_inbound(wire).is_some_and(has_collision);
        match is_taken {
            false => Ok(ports),
            true if !context.can_open_inbound(packet) => Err(Denial::NotAllowed),
            true => {
                self.aliases.insert_alias(&self.flows, wire, ports).ok_or(Denial::InvalidAddress)
            }
        }
    }

    /// Returns whether a datagram without an entry belongs to a flow that its receiver opened. After
    /// that flow has expired, or if its record can be lost, the ports and the rules must agree.
    fn is_reply_of_lost_flow(
        &self,
        context: &FilterContext<'_>,
        direction: Direction,
        ports: FlowPorts,
    ) -> bool {
        let (log, peer_id, origin) = (&context.origins.log, context.peer.id, direction.reverse());
        let has_entry_on_other_addresses =
            || self.flows.get(ports).iter().any(|flow| flow.expires_at > context.now);
        let is_plausible = match log.find_origin(peer_id, ports) {
            Some(recorded) if recorded != origin => false,
            // A revoked flow frees its ports by a pause or a long stop, but not by a restart.
            Some(_) if log.is_inherited(peer_id, ports) => {
                return log.is_pause_short(peer_id, ports, context.now)
                    || context.allows(origin, ports);
            }
            Some(_) => ports.is_from_server(direction) || has_entry_on_other_addresses(),
            None => ports.is_from_server(direction) && log.lacks_inherited_flows(),
        };
        is_plausible && context.allows(origin, ports)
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
        let addresses = self.select_addresses(context, direction, ports, input)?;
        let ends = ports.to_ends(addresses.application);
        let is_reply = matches!(kind, SegmentKind::Datagram)
            && self.is_reply_of_lost_flow(context, direction, ports);
        let origin = match kind {
            SegmentKind::EchoReply => return Err(Denial::NotAllowed),
            // A connection whose entry was lost resumes if the local end is known to have it. Any
            // other inbound segment needs a rule for its own direction.
            SegmentKind::Tcp(tcp)
                if !tcp.is_opening()
                    && (direction == Direction::Outbound
                        || context.origins.inherited.contains_key(&ends)) =>
            {
                context.find_origin(ports, addresses.application)
            }
            _ if is_reply
                && (context.allows(direction, ports)
                    || context.find_resumable_origin(ports) == Some(direction.reverse()))
                && context.allows(direction.reverse(), ports) =>
            {
                direction.reverse()
            }
            _ => direction,
        };
        if !context.allows(origin, ports) {
            return Err(Denial::NotAllowed);
        }
        let addresses = match (direction, kind) {
            (Direction::Outbound, SegmentKind::Tcp(_)) => addresses.with_origin(origin),
            _ => addresses,
        };
        let mut flow = Flow::new(context, origin, addresses);
        flow.is_reversed = is_reply && origin == direction;
        flow.observe(context.now, direction, kind);
        if ports.needs_origin()
            && (!flow.is_unconfirmed() || context.origins.inherited.contains_key(&ends))
        {
            self.new_origin = Some((ports, flow.get_first_origin()));
        }
        let peer = context.peer;
        if flow.origin == Direction::Outbound
            && input.remote == peer.addresses.original()
            && input.remote != peer.addresses.active()
        {
            let (protocol, port) = (ports.protocol, ports.get_service_port(Direction::Outbound));
            let old_use = OldAddressUse { peer: peer.id, protocol, port };
            output.events.push(Event::OldAddressUsed(old_use));
        }
        let is_replaced = |other: &Flow| {
            other.addresses.wire == addresses.wire
                && (ports.protocol == TCP || other.addresses.application.remote == input.remote)
        };
        self.flows.insert(ports, flow, is_replaced, context.get_flow_limit(), context.now);
        Ok(addresses)
    }

    /// Adds an entry for the machine's TCP or UDP socket between `local` and `remote`, which is older
    /// than the data plane, if its first packet would get one.
    pub fn inherit_connection(
        &mut self,
        context: &FilterContext<'_>,
        protocol: u8,
        local: SocketAddrV4,
        remote: SocketAddrV4,
    ) {
        let ports =
            Direction::Outbound.build_ports(protocol, local.port().into(), remote.port().into());
        let input = AddressPair { local: *local.ip(), remote: *remote.ip() };
        let (origin, timeout) = match protocol {
            TCP => (Some(context.find_origin(ports, input)), INHERITED_TIMEOUT),
            _ => (context.find_resumable_origin(ports), DATAGRAM_TIMEOUT),
        };
        if let Some(origin) = origin
            && let Ok(addresses) = self.select_addresses(context, Direction::Outbound, ports, input)
            && context.allows(origin, ports)
        {
            let mut flow = Flow::new(context, origin, addresses.with_origin(origin));
            flow.expires_at = context.now + timeout;
            self.flows.insert(ports, flow, |_| false, context.get_flow_limit(), context.now);
            self.new_origin = Some((ports, origin));
        }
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

/// Finds the flow of `packet` among those on `ports`.
fn find_flow_index(
    context: &FilterContext<'_>,
    table: &FlowTable,
    direction: Direction,
    ports: FlowPorts,
    packet: &Packet,
) -> Option<usize> {
    let input = direction.get_addresses(packet);
    let mut candidates = (table.get(ports).iter().enumerate())
        .filter(|(_, flow)| can_continue(flow, context.now, direction, packet));
    let exact = candidates.clone().find(|(_, flow)| flow.addresses.get_input(direction) == input);
    let is_source_local = || {
        context.view.local.addresses.contains(input.local)
            || table.iter().any(|(_, other)| other.addresses.application.local == input.local)
    };
    let has_changed_source = |flow: &Flow| {
        direction == Direction::Outbound
            && packet.protocol != TCP
            && context.get_addresses().continues_flow(flow.addresses, flow.origin, input)
            && is_source_local()
    };
    let flow = exact.or_else(|| candidates.find(|(_, flow)| has_changed_source(flow)));
    flow.map(|(index, _)| index)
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
    if direction == Direction::Outbound
        && flow.is_unconfirmed()
        && matches!(kind, SegmentKind::Tcp(tcp) if !tcp.is_reset)
    {
        flow.set_origin(context, ports, context.find_origin(ports, input));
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
    if is_allowed && direction == Direction::Inbound && flow.is_reset_confirmed(context.now) {
        return Err(Denial::ConnectionReset);
    }
    flow.observe(context.now, direction, kind);
    // The caller answers a refused outbound packet itself.
    if flow.take_unreported_revocation() && direction == Direction::Inbound {
        flow.report_end(output, ports, context.get_denial_reason());
    }
    if direction == Direction::Outbound {
        flow.addresses.application = input;
        flow.has_outlived_address = !context.peer.addresses.contains(input.remote);
        flow.is_bound = input.local != context.view.local.addresses.active();
    }
    is_allowed.then_some(flow.addresses).ok_or(Denial::NotAllowed)
}
