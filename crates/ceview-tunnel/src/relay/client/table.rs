//! Selects the addresses at which a node uses each controller's relay.

use std::net::SocketAddr;

/// Every node takes its standby from this many relays, and looks for its peers at all of them.
const MAX_RELAY_COUNT: usize = 8;

/// What the driver knows about the network around a node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Underlay {
    /// The addresses of the node's UDP socket, in each family that has a route.
    pub local_addresses: Vec<SocketAddr>,
    /// The remote address of the control connection. That controller's relay is the node's home.
    pub controller: SocketAddr,
    /// The addresses of each controller in both families, in the cluster's order.
    pub relays: Vec<Vec<SocketAddr>>,
    /// Spaces keepalives and checks out.
    pub is_metered: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct RelayAddresses {
    /// Identifies the relay within this node. It is IPv4 if both ends have that family, because
    /// only a query over IPv4 reveals the public address that IPv4-only peers need.
    pub primary: SocketAddr,
    /// In the family of the control connection, which is known to work.
    pub fallback: SocketAddr,
}

#[derive(Default)]
pub(super) struct RelayTable {
    /// The selected addresses of each controller's relay, and all of them.
    relays: Vec<(RelayAddresses, Box<[SocketAddr]>)>,
}

impl RelayTable {
    pub fn new(underlay: &Underlay) -> Self {
        let controller = underlay.controller;
        let has_ipv4 = underlay.local_addresses.iter().any(SocketAddr::is_ipv4);
        let select_addresses = |addresses: &Vec<SocketAddr>| {
            let find_in_family = |is_ipv4: bool| {
                let family = addresses.iter().filter(|address| address.is_ipv4() == is_ipv4);
                family.copied().min_by_key(|&address| (address != controller, address))
            };
            let fallback = find_in_family(controller.is_ipv4()).or(addresses.first().copied())?;
            let primary = find_in_family(has_ipv4).unwrap_or(fallback);
            Some((RelayAddresses { primary, fallback }, addresses.as_slice().into()))
        };
        let relays = (underlay.relays.iter().enumerate())
            .filter(|(index, relay)| *index < MAX_RELAY_COUNT || relay.contains(&controller));
        Self { relays: relays.filter_map(|(_, relay)| select_addresses(relay)).collect() }
    }

    /// Iterates over the primary addresses.
    pub fn iter(&self) -> impl Iterator<Item = SocketAddr> + Clone {
        self.relays.iter().map(|(selected, _)| selected.primary)
    }

    /// Returns the selection for the relay that has `address`, which need not be a controller's.
    pub fn resolve_address(&self, address: SocketAddr) -> RelayAddresses {
        let relay = self.relays.iter().find(|(_, addresses)| addresses.contains(&address));
        relay.map_or(RelayAddresses { primary: address, fallback: address }, |relay| relay.0)
    }
}
