//! Decides which addresses a flow has, and every case in which one is rewritten (R14, R16).
//!
//! A flow has one pair of addresses in the tunnel. A receiver shows the peer's address as it was
//! sent, or drops the packet. The application's pair differs only in these cases:
//!
//! | the application | the tunnel carries |
//! |---|---|
//! | sends from the new address to a peer that may know only the old one | the old source |
//! | sends from an unbound socket, whose source changed with the switch | the flow's source |
//! | sends datagrams on retired addresses to a peer that has lost their flow | the addresses in use |
//! | accepts a flow from a peer that missed an abort, on the address in use | the dialed address |

use std::net::Ipv4Addr;

use ceview_model::Addresses;

use super::Direction;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct AddressPair {
    pub local: Ipv4Addr,
    pub remote: Ipv4Addr,
}

/// A flow keeps its addresses after they are retired. The two pairs are usually equal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct FlowAddresses {
    /// What the local application sends and receives.
    pub application: AddressPair,
    /// What the tunnel carries.
    pub wire: AddressPair,
}

impl FlowAddresses {
    /// Corrects the addresses that an outbound segment selected for a connection whose entry was lost.
    /// An accepted one has the pair that its client dialed.
    pub(super) fn with_origin(self, origin: Direction) -> Self {
        match origin {
            Direction::Inbound => Self { wire: self.application, ..self },
            Direction::Outbound => self,
        }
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
    /// was opened in direction `origin` with another local address.
    pub fn continues_flow(
        self,
        flow: FlowAddresses,
        origin: Direction,
        input: AddressPair,
    ) -> bool {
        flow.application.remote == input.remote
            && (origin == Direction::Inbound
                || !self.are_valid(input)
                || self.select_wire_pair(input) == flow.wire)
    }

    /// Returns the pair on which a datagram `flow` that this node opened goes on after the peer has
    /// refused it, or `None` if retired addresses were not the cause.
    pub fn select_after_refusal(self, flow: FlowAddresses) -> Option<AddressPair> {
        let active = AddressPair { local: self.own.active(), remote: self.peer.active() };
        (!self.are_valid(flow.wire)).then(|| self.select_wire_pair(active))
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
