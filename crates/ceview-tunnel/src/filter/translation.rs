//! The translation stage: which addresses a flow has, and when one is rewritten (R14, R16).
//!
//! A flow has one pair of addresses in the tunnel. A receiver shows the peer's address as it was
//! sent, or drops the packet. The application's pair differs only in these cases:
//!
//! | the application | the tunnel carries |
//! |---|---|
//! | sends from the new address to a peer that may know only the old one | the old source |
//! | sends from an unbound socket, whose source changed with the switch | the flow's source |
//! | sends datagrams on retired addresses to a peer that has lost their flow | the addresses in use |
//! | runs on a device, whose new gateway does not know the address of a connection | the address in the peer's record |
//! | accepts a flow from a peer that missed an abort, on the address in use | the dialed address |

use std::net::Ipv4Addr;

use ceview_model::Addresses;
use serde::{Deserialize, Serialize};

use super::flow::{Flow, FlowPorts};
use super::{Denial, Direction, Filter, FilterContext};
use crate::packet::Packet;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct AddressPair {
    pub local: Ipv4Addr,
    pub remote: Ipv4Addr,
}

/// A flow keeps its addresses after they are retired. The two pairs are usually equal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct FlowAddresses {
    /// What the local application sends and receives.
    pub application: AddressPair,
    /// What the tunnel carries.
    pub wire: AddressPair,
}

impl FlowAddresses {
    /// Corrects the addresses that an outbound segment selected for a connection whose entry was lost.
    /// An accepted one has the pair that its client dialed.
    pub(super) fn with_initiator(self, initiator: Direction) -> Self {
        match initiator {
            Direction::Inbound => Self { wire: self.application, ..self },
            Direction::Outbound => self,
        }
    }

    pub(super) fn with_wire_source(self, local: Ipv4Addr) -> Self {
        Self { wire: AddressPair { local, ..self.wire }, ..self }
    }

    /// Returns the pair with which packets in `direction` enter the filter.
    pub(super) fn get_input(self, direction: Direction) -> AddressPair {
        match direction {
            Direction::Outbound => self.application,
            Direction::Inbound => self.wire,
        }
    }

    pub(super) fn get_output(self, direction: Direction) -> AddressPair {
        self.get_input(direction.reverse())
    }
}

/// The valid addresses of the two ends of a tunnel.
#[derive(Clone, Copy)]
pub(super) struct TunnelAddresses {
    pub own: Addresses,
    pub peer: Addresses,
}

impl TunnelAddresses {
    /// Returns the addresses of the flow that an outbound packet opens, or `None` unless both of
    /// `application` are valid. `is_taken` says whether another connection on the same ports has a
    /// pair, with which this one must not merge.
    pub fn select_outbound(
        self,
        application: AddressPair,
        is_taken: impl Fn(AddressPair) -> bool,
    ) -> Option<FlowAddresses> {
        let preferred = self.are_valid(application).then(|| self.select_wire_pair(application))?;
        let others = self.own.iter().map(|local| AddressPair { local, ..application });
        let wire = [preferred].into_iter().chain(others).find(|&wire| !is_taken(wire))?;
        Some(FlowAddresses { application, wire })
    }

    /// Returns the addresses of the flow that an inbound packet opens, or `None` unless the peer
    /// has its source. An abort does not wait for a peer that never switched, so such a peer can
    /// still dial the address that the abort retired, also after this node has restarted.
    pub fn select_inbound(self, wire: AddressPair) -> Option<FlowAddresses> {
        let local = if self.own.contains(wire.local) { wire.local } else { self.own.active() };
        let application = AddressPair { local, ..wire };
        self.peer.contains(wire.remote).then_some(FlowAddresses { application, wire })
    }

    /// Returns whether an outbound datagram with `input` continues the `flow` on its ports, which
    /// was opened in direction `initiator` with another local address.
    pub fn continues_flow(
        self,
        flow: FlowAddresses,
        initiator: Direction,
        input: AddressPair,
    ) -> bool {
        flow.application.remote == input.remote
            && (initiator == Direction::Inbound
                || !self.are_valid(input)
                || self.select_wire_pair(input) == flow.wire)
    }

    /// Returns the pair on which a datagram `flow` that this node opened goes on after the peer has
    /// refused it, or `None` if retired addresses were not the cause.
    pub fn select_after_refusal(self, flow: FlowAddresses) -> Option<AddressPair> {
        let active = AddressPair { local: self.own.active(), remote: self.peer.active() };
        (!self.are_valid(flow.wire)).then(|| self.select_wire_pair(active))
    }

    /// Iterates over the addresses that a flow opened in direction `initiator` can have in the tunnel.
    pub fn iter_wire_pairs(self, initiator: Direction) -> impl Iterator<Item = AddressPair> {
        let to_pairs =
            move |local| self.peer.iter().map(move |remote| AddressPair { local, remote });
        (self.own.iter().flat_map(to_pairs))
            .filter(move |&it| initiator == Direction::Inbound || self.select_wire_pair(it) == it)
    }

    pub fn are_valid(self, pair: AddressPair) -> bool {
        self.own.contains(pair.local) && self.peer.contains(pair.remote)
    }

    /// A flow to a peer's old address leaves from the old local address, which the service is known
    /// to accept. So does one to a peer that stays, until that peer is known to have the new one.
    fn select_wire_pair(self, input: AddressPair) -> AddressPair {
        let has_old_side = match self.peer {
            Addresses::Single(_) => false,
            Addresses::Switched { old, new } => old != new,
            Addresses::Accepting { .. } | Addresses::Reverting { .. } => true,
        };
        match has_old_side && input.remote == self.peer.original() {
            true => AddressPair { local: self.own.original(), ..input },
            false => input,
        }
    }
}

impl Filter {
    /// Returns the addresses of the flow that a packet with `input` opens.
    pub(super) fn select_addresses(
        &self,
        context: &FilterContext<'_>,
        direction: Direction,
        ports: FlowPorts,
        input: AddressPair,
    ) -> Result<FlowAddresses, Denial> {
        let is_taken = |pair| {
            let mut others =
                self.tracker.iter_connections(context.now, ports).map(|flow| flow.addresses);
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
    pub(super) fn select_inbound_ports(
        &mut self,
        context: &FilterContext<'_>,
        ports: FlowPorts,
        packet: &Packet,
    ) -> Result<FlowPorts, Denial> {
        let (wire, is_opening) = (Direction::Inbound.get_addresses(packet), packet.can_open_flow());
        if is_opening {
            self.tracker.aliases.remove_unused(&self.tracker.flows);
        }
        if let Some(ports) = self.tracker.aliases.find_ports(wire, ports) {
            return Ok(ports);
        }
        let has_collision = |new: FlowAddresses| {
            let mut others =
                self.tracker.iter_connections(context.now, ports).map(|flow| flow.addresses);
            others.any(|other| other.application == new.application && other != new)
        };
        let is_taken = self.tracker.aliases.find_wire_ports(wire, ports).is_some()
            || is_opening
                && context.get_addresses().select_inbound(wire).is_some_and(has_collision);
        match is_taken {
            false => Ok(ports),
            true if !context.can_open_inbound(packet) => Err(Denial::NotAllowed),
            true => self
                .tracker
                .aliases
                .insert_alias(&self.tracker.flows, wire, ports)
                .ok_or(Denial::InvalidAddress),
        }
    }

    /// Returns whether the outbound datagram with `input` continues `flow` from another local address.
    pub(super) fn has_changed_source(
        &self,
        context: &FilterContext<'_>,
        flow: &Flow,
        input: AddressPair,
    ) -> bool {
        let mut flows = self.tracker.flows.iter();
        context.get_addresses().continues_flow(flow.addresses, flow.initiator, input)
            && (context.local.addresses.contains(input.local)
                || flows.any(|(_, other)| other.addresses.application.local == input.local))
    }
}
