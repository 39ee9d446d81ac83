//! The default-deny stateful filter for the traffic with one peer (R7, R16).

mod flow;
mod fragments;
mod version;

use std::time::{Duration, Instant};

use ceview_model::control::OldAddressUse;
use ceview_model::{NodeRecord, NodeView, TCP};
use foldhash::fast::FixedState;

pub(crate) use flow::AddressPair;
use flow::{Flow, FlowKey};
use fragments::FragmentTable;
pub(crate) use version::RuleVersion;

use crate::packet::{Packet, Payload, Port, Segment, SegmentKind};
use crate::{HashMap, Output, RefusalReason};

/// Each peer gets an equal share of this many entries, within `FLOW_LIMIT_RANGE`.
const NODE_FLOW_BUDGET: usize = 1 << 24;
const FLOW_LIMIT_RANGE: (usize, usize) = (1024, 65_536);

/// The shortest and the longest time between two scans for expired entries.
const SWEEP_INTERVAL_RANGE: (Duration, Duration) =
    (Duration::from_secs(60), Duration::from_secs(600));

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

    fn build_key(self, protocol: u8, source_port: Port, destination_port: Port) -> FlowKey {
        let (local_port, remote_port) = self.orient(source_port, destination_port);
        FlowKey { protocol, local_port, remote_port }
    }
}

pub(crate) struct FilterContext<'a> {
    pub view: &'a NodeView,
    /// The peer that the tunnel authenticates.
    pub peer: &'a NodeRecord,
    pub rule_version: &'a RuleVersion,
    pub now: Instant,
}

impl FilterContext<'_> {
    fn allows(&self, origin: Direction, key: FlowKey) -> bool {
        let (source, destination) =
            origin.orient(self.view.local.as_subject(), self.peer.as_subject());
        !self.peer.is_cut_off
            && self.view.rules.allows(
                source,
                destination,
                key.protocol,
                key.get_service_port(origin),
            )
    }

    fn are_valid(&self, addresses: AddressPair) -> bool {
        self.view.local.addresses.contains(addresses.local)
            && self.peer.addresses.contains(addresses.remote)
    }

    /// Returns whether each of `addresses` is valid or is the one that `flow` uses.
    fn are_usable(&self, addresses: AddressPair, flow: &Flow) -> bool {
        let AddressPair { local, remote } = addresses;
        (local == flow.addresses.local || self.view.local.addresses.contains(local))
            && (remote == flow.addresses.remote || self.peer.addresses.contains(remote))
    }

    pub fn get_denial_reason(&self) -> RefusalReason {
        if self.peer.is_cut_off { RefusalReason::PeerCutOff } else { RefusalReason::DeniedByPolicy }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Denial {
    NotAllowed,
    /// An address does not belong to its end of the tunnel, and no existing flow uses it.
    InvalidAddress,
    OrphanFragment,
}

pub(crate) struct Filter {
    flows: HashMap<FlowKey, Flow>,
    fragments: FragmentTable,
    next_sweep_at: Option<Instant>,
}

impl Filter {
    pub fn new(hasher: FixedState) -> Self {
        let flows = HashMap::with_hasher(hasher);
        Self { flows, fragments: FragmentTable::default(), next_sweep_at: None }
    }

    pub fn count_flows(&self) -> usize {
        self.flows.len()
    }

    /// Decides whether `packet` passes, and returns the addresses that the local application uses
    /// for its flow. If an inbound packet shows that a flow is revoked, `output` gets the report.
    pub fn check_packet(
        &mut self,
        context: &FilterContext<'_>,
        output: &mut Output,
        direction: Direction,
        packet: &Packet,
    ) -> Result<AddressPair, Denial> {
        let (local, remote) = direction.orient(packet.source, packet.destination);
        let addresses = AddressPair { local, remote };
        if direction == Direction::Inbound && !context.are_valid(addresses) {
            return Err(Denial::InvalidAddress);
        }
        let key = self.find_key(context.now, direction, packet).ok_or(Denial::OrphanFragment)?;
        let Payload::Segment(segment) = &packet.payload else {
            return self.check_related(context, key, addresses);
        };
        let result = self
            .continue_flow(context, output, direction, key, segment, addresses)
            .unwrap_or_else(|| self.open_flow(context, output, direction, key, segment, addresses));
        if let Some(id) = packet.fragment_id {
            let flow = result.is_ok().then_some(key);
            self.fragments.set_flow((direction, packet.protocol, id), flow, context.now);
        }
        result
    }

    /// Returns whether the outbound `packet` belongs to a flow that uses its destination address.
    pub fn has_flow_for(&self, now: Instant, packet: &Packet) -> bool {
        let flow =
            self.find_key(now, Direction::Outbound, packet).and_then(|key| self.flows.get(&key));
        flow.is_some_and(|flow| {
            flow.expires_at > now
                && flow.addresses.remote == packet.destination
                && match &packet.payload {
                    Payload::Segment(segment) => flow.contains(Direction::Outbound, &segment.kind),
                    _ => true,
                }
        })
    }

    /// Resets the TCP connections that the rules no longer allow. An idle connection has no packet
    /// that would trigger its revalidation.
    pub fn reset_revoked(&mut self, context: &FilterContext<'_>, output: &mut Output) {
        for (&key, flow) in self.flows.iter_mut().filter(|(key, _)| key.protocol == TCP) {
            if !flow.revalidate(context, key) && flow.take_unreported_revocation() {
                flow.report_end(output, key, context.get_denial_reason());
            }
        }
    }

    /// Resets every TCP connection, because the peering has ended.
    pub fn reset_all(&self, output: &mut Output) {
        for (&key, flow) in self.flows.iter().filter(|(key, _)| key.protocol == TCP) {
            flow.report_end(output, key, RefusalReason::DeniedByPolicy);
        }
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.next_sweep_at
    }

    pub fn remove_expired(&mut self, now: Instant) {
        if self.next_sweep_at.is_none_or(|next_sweep_at| next_sweep_at > now) {
            return;
        }
        self.flows.retain(|_, flow| flow.expires_at > now);
        self.flows.shrink_to(2 * self.flows.len());
        let (min_interval, max_interval) = SWEEP_INTERVAL_RANGE;
        let first_expiry = self.flows.values().map(|flow| flow.expires_at).min();
        self.next_sweep_at =
            first_expiry.map(|at| at.clamp(now + min_interval, now + max_interval));
    }

    fn find_key(&self, now: Instant, direction: Direction, packet: &Packet) -> Option<FlowKey> {
        match packet.payload {
            Payload::Segment(Segment { source_port, destination_port, .. }) => {
                Some(direction.build_key(packet.protocol, source_port, destination_port))
            }
            Payload::IcmpError(quote) => Some(direction.reverse().build_key(
                quote.protocol,
                quote.source_port,
                quote.destination_port,
            )),
            Payload::LaterFragment => {
                self.fragments.find_flow((direction, packet.protocol, packet.fragment_id?), now)
            }
        }
    }

    /// Checks an ICMP error or a later fragment. Neither opens nor refreshes a flow.
    fn check_related(
        &mut self,
        context: &FilterContext<'_>,
        key: FlowKey,
        addresses: AddressPair,
    ) -> Result<AddressPair, Denial> {
        let flow = self.flows.get_mut(&key).filter(|flow| flow.expires_at > context.now);
        let flow = flow.ok_or(Denial::NotAllowed)?;
        if !context.are_usable(addresses, flow) {
            return Err(Denial::InvalidAddress);
        }
        flow.revalidate(context, key).then_some(flow.addresses).ok_or(Denial::NotAllowed)
    }

    /// Returns `None` if `segment` belongs to no known flow.
    fn continue_flow(
        &mut self,
        context: &FilterContext<'_>,
        output: &mut Output,
        direction: Direction,
        key: FlowKey,
        segment: &Segment,
        addresses: AddressPair,
    ) -> Option<Result<AddressPair, Denial>> {
        let flow = self.flows.get_mut(&key).filter(|flow| {
            flow.expires_at > context.now
                && flow.contains(direction, &segment.kind)
                && context.are_usable(addresses, flow)
        })?;
        let mut is_allowed = flow.revalidate(context, key);
        // Both ends can send datagrams on one pair of ports, each under its own rule.
        if !is_allowed && segment.kind == SegmentKind::Datagram && context.allows(direction, key) {
            flow.reopen(direction);
            is_allowed = true;
        }
        flow.observe(context.now, direction, &segment.kind);
        // The caller answers a refused outbound packet itself.
        if flow.take_unreported_revocation() && direction == Direction::Inbound {
            flow.report_end(output, key, context.get_denial_reason());
        }
        if direction == Direction::Outbound {
            flow.addresses = addresses;
        }
        Some(is_allowed.then_some(flow.addresses).ok_or(Denial::NotAllowed))
    }

    fn open_flow(
        &mut self,
        context: &FilterContext<'_>,
        output: &mut Output,
        direction: Direction,
        key: FlowKey,
        segment: &Segment,
        addresses: AddressPair,
    ) -> Result<AddressPair, Denial> {
        if !context.are_valid(addresses) {
            return Err(Denial::InvalidAddress);
        }
        let origins: &[Direction] = match segment.kind {
            SegmentKind::EchoReply => &[],
            // A local server may resume a connection whose entry was lost. The client's filter
            // still has to know the connection, so no unsolicited segment is delivered.
            SegmentKind::Tcp(tcp) if direction == Direction::Outbound && !tcp.is_opening() => {
                &[Direction::Outbound, Direction::Inbound]
            }
            _ => &[direction],
        };
        let origin = origins.iter().find(|&&origin| context.allows(origin, key));
        let mut flow = Flow::new(context, *origin.ok_or(Denial::NotAllowed)?, addresses);
        flow.observe(context.now, direction, &segment.kind);
        let peer = context.peer;
        if origin == Some(&Direction::Outbound)
            && addresses.remote == peer.addresses.original()
            && addresses.remote != peer.addresses.active()
        {
            let (protocol, port) = (key.protocol, key.get_service_port(Direction::Outbound));
            let old_use = OldAddressUse { peer: peer.id, protocol, port };
            output.events.push(crate::Event::OldAddressUsed(old_use));
        }
        let (min_limit, max_limit) = FLOW_LIMIT_RANGE;
        let share = NODE_FLOW_BUDGET / context.view.peers.len().max(1);
        if self.flows.len() >= share.clamp(min_limit, max_limit) {
            self.evict_flows();
        }
        self.flows.insert(key, flow);
        self.next_sweep_at.get_or_insert(context.now + SWEEP_INTERVAL_RANGE.0);
        Ok(addresses)
    }

    /// Removes the eighth of the entries that would expire first, which amortizes the scan.
    /// Established TCP connections have the longest timeout, so they go last.
    fn evict_flows(&mut self) {
        let mut entries: Vec<_> =
            self.flows.iter().map(|(&key, flow)| (flow.expires_at, key)).collect();
        let eviction_count = entries.len() / 8;
        entries.select_nth_unstable_by_key(eviction_count, |&(expires_at, _)| expires_at);
        for (_, key) in &entries[..eviction_count] {
            self.flows.remove(key);
        }
    }
}
