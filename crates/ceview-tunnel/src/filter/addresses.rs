//! Chooses the addresses of a new flow (R14).

use std::net::Ipv4Addr;

use ceview_model::Addresses;

use super::FilterContext;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct AddressPair {
    pub local: Ipv4Addr,
    pub remote: Ipv4Addr,
}

/// A flow keeps its addresses after they are retired (R16). The two pairs are usually equal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct FlowAddresses {
    /// What the local application sends and receives.
    pub application: AddressPair,
    /// What the tunnel carries.
    pub wire: AddressPair,
}

impl FilterContext<'_> {
    /// Returns `None` unless both addresses are valid. A flow to a peer's old address leaves from
    /// the old local address, which is the one that the service is known to accept.
    pub(super) fn select_outbound(&self, application: AddressPair) -> Option<FlowAddresses> {
        let (own, peer) = (self.view.local.addresses, self.peer.addresses);
        let AddressPair { mut local, remote } = application;
        if !own.contains(local) || !peer.contains(remote) {
            return None;
        }
        if peer.retiring().is_some() && remote == peer.original() {
            local = own.original();
        }
        Some(FlowAddresses { application, wire: AddressPair { local, remote } })
    }

    /// Replaces an address that is not valid for its end with the one in use, so no peer can pass
    /// for another. The packet is not dropped, because the peer may continue a flow on retired
    /// addresses whose entry this node has lost, or may not know of a retirement yet.
    pub(super) fn select_inbound(&self, wire: AddressPair) -> FlowAddresses {
        let validate_address = |owned: Addresses, address| match owned.contains(address) {
            true => address,
            false => owned.active(),
        };
        let application = AddressPair {
            local: validate_address(self.view.local.addresses, wire.local),
            remote: validate_address(self.peer.addresses, wire.remote),
        };
        FlowAddresses { application, wire }
    }
}
