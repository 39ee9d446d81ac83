//! Selects the addresses at which a node uses each relay.

use std::net::SocketAddr;

use ceview_model::{IdentityKey, NodeId, rank_relays};

/// A node takes its standby from this many controllers, and looks for its peers at all of them.
const MAX_RELAY_COUNT: usize = 8;
/// With fewer dedicated relays, a node could lack a standby after one has failed. Its peers then also
/// look for it at the controllers.
const MIN_SUFFICIENT_RELAY_COUNT: usize = 3;

/// A relay that runs apart from the controllers.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct DedicatedRelay {
    pub key: IdentityKey,
    /// In both families. Empty if its name has not been resolved.
    pub addresses: Vec<SocketAddr>,
}

/// What the driver knows about the network around a node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Underlay {
    /// The addresses of the node's UDP socket, in each family that has a route.
    pub local_addresses: Vec<SocketAddr>,
    /// The remote address of the control connection. That controller's relay is the node's home,
    /// unless it has a dedicated one.
    pub controller: SocketAddr,
    /// The addresses of each controller in both families, in the cluster's order.
    pub relays: Vec<Vec<SocketAddr>>,
    /// The region of each of `relays`. Empty if they are all in one.
    pub regions: Vec<u8>,
    pub dedicated_relays: Vec<DedicatedRelay>,
    /// Spaces keepalives and checks out.
    pub is_metered: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct RelayAddresses {
    /// Identifies the relay within this node. It is IPv4 if both ends have that family, because
    /// only a query over IPv4 reveals the public address that IPv4-only peers need.
    pub primary: SocketAddr,
    /// In the other family, if both ends have that. A LAN can have a family that its uplink lacks.
    pub fallback: SocketAddr,
    /// The one of these two that TLS dials first: in the family of the control connection.
    pub stream: SocketAddr,
}

impl RelayAddresses {
    fn from_address(address: SocketAddr) -> Self {
        Self { primary: address, fallback: address, stream: address }
    }
}

type Entry = (RelayAddresses, Box<[SocketAddr]>);

/// The only relays that a node uses: those at the addresses that it has resolved itself.
///
/// An address that a peer publishes can be that of a forwarder. The real relay would then take the
/// forwarder for this node, and send it all of this node's traffic (`journal/relay-trust.md`).
#[derive(Default)]
pub(super) struct RelayTable {
    /// The selected addresses of each controller's relay, and all of them.
    relays: Vec<Entry>,
    /// The same for the dedicated relays. One without an address still has its rank.
    dedicated: Box<[(IdentityKey, Option<Entry>)]>,
    /// The relay of the controller to which the node is connected.
    home: Option<SocketAddr>,
    /// The primary addresses of the relays that are in another region than `home`.
    remote_relays: Box<[SocketAddr]>,
}

impl RelayTable {
    pub fn new(underlay: &Underlay) -> Self {
        let controller = underlay.controller;
        let has_ipv4 = underlay.local_addresses.iter().any(SocketAddr::is_ipv4);
        let has_ipv6 = underlay.local_addresses.iter().any(SocketAddr::is_ipv6);
        let is_fallback_ipv4 = controller.is_ipv4() && !(has_ipv4 && has_ipv6);
        let families = [has_ipv4, is_fallback_ipv4, controller.is_ipv4()];
        let rank_address = |address| (address != controller, address);
        let relays = (&underlay.relays[..], &underlay.dedicated_relays[..]);
        let mut table = Self::select_addresses(relays, families, rank_address);
        // A lookup may be in progress, or have returned other addresses than that of the dial.
        if table.find_addresses(controller).is_none() {
            table.relays.push((RelayAddresses::from_address(controller), [controller].into()));
        }
        table.home = Some(table.resolve_address(controller).primary);
        let regions = || underlay.relays.iter().zip(&underlay.regions);
        if let Some((_, home_region)) = regions().find(|it| it.0.contains(&controller)) {
            let remote = regions().take(MAX_RELAY_COUNT).filter(|it| it.1 != home_region);
            let addresses = remote.filter_map(|it| table.find_addresses(*it.0.first()?));
            table.remote_relays = addresses.map(|it| it.primary).collect();
        }
        table
    }

    /// For a node that has had no control connection, and so knows nothing about its network.
    pub fn without_connection(relays: &[Vec<SocketAddr>], dedicated: &[DedicatedRelay]) -> Self {
        Self::select_addresses((relays, dedicated), [true, false, true], |address| (false, address))
    }

    fn select_addresses(
        (relays, dedicated): (&[Vec<SocketAddr>], &[DedicatedRelay]),
        [is_primary_ipv4, is_fallback_ipv4, is_stream_ipv4]: [bool; 3],
        rank_address: impl Fn(SocketAddr) -> (bool, SocketAddr),
    ) -> Self {
        let create_entry = |addresses: &Vec<SocketAddr>| {
            let find_in_family = |is_ipv4: bool| {
                let family = addresses.iter().filter(|address| address.is_ipv4() == is_ipv4);
                family.copied().min_by_key(|&address| rank_address(address))
            };
            let fallback =
                find_in_family(is_fallback_ipv4).or(find_in_family(!is_fallback_ipv4))?;
            let primary = find_in_family(is_primary_ipv4).unwrap_or(fallback);
            let stream = find_in_family(is_stream_ipv4).unwrap_or(fallback);
            Some((RelayAddresses { primary, fallback, stream }, addresses.as_slice().into()))
        };
        Self {
            relays: relays.iter().filter_map(create_entry).collect(),
            dedicated: dedicated.iter().map(|it| (it.key, create_entry(&it.addresses))).collect(),
            ..Self::default()
        }
    }

    /// Returns the relay of the controller to which the node is connected.
    pub fn get_controller(&self) -> Option<SocketAddr> {
        self.home
    }

    /// Iterates over the primary addresses of all dedicated relays.
    pub fn iter_dedicated(&self) -> impl Iterator<Item = SocketAddr> {
        self.dedicated.iter().filter_map(|(_, entry)| Some(entry.as_ref()?.0.primary))
    }

    pub fn is_dedicated(&self, address: SocketAddr) -> bool {
        let mut entries = self.dedicated.iter().filter_map(|(_, entry)| entry.as_ref());
        entries.any(|(_, addresses)| addresses.contains(&address))
    }

    /// Lists the dedicated relays that `node_id` can use, the preferred one first.
    pub fn list_candidates(&self, node_id: NodeId) -> Vec<SocketAddr> {
        let indexes = rank_relays(node_id, self.dedicated.iter().map(|&(key, _)| key));
        let find_address = |index: usize| Some(self.dedicated[index].1.as_ref()?.0.primary);
        indexes.into_iter().filter_map(find_address).collect()
    }

    /// Lists the relays at which to look for `node_id`, given whether its home is a dedicated one.
    pub fn list_relays(&self, node_id: NodeId, has_dedicated_home: bool) -> Vec<SocketAddr> {
        let mut relays = self.list_candidates(node_id);
        if !has_dedicated_home || relays.len() < MIN_SUFFICIENT_RELAY_COUNT {
            relays.extend(self.iter());
        }
        relays
    }

    /// Iterates over the primary addresses of the node's controller and of those that can be a standby.
    pub fn iter(&self) -> impl Iterator<Item = SocketAddr> + Clone {
        let relays = self.relays.iter().map(|(selected, _)| selected.primary).enumerate();
        relays
            .filter(|&(index, relay)| index < MAX_RELAY_COUNT || Some(relay) == self.home)
            .map(|(_, relay)| relay)
    }

    pub fn get_remote_relays(&self) -> &[SocketAddr] {
        &self.remote_relays
    }

    /// Returns the selection for the relay that has `address`.
    pub fn find_addresses(&self, address: SocketAddr) -> Option<RelayAddresses> {
        let dedicated = self.dedicated.iter().filter_map(|(_, entry)| entry.as_ref());
        let relay =
            self.relays.iter().chain(dedicated).find(|(_, addresses)| addresses.contains(&address));
        relay.map(|&(selected, _)| selected)
    }

    /// Like [`Self::find_addresses`], but also for a relay that has left the table while in use.
    pub fn resolve_address(&self, address: SocketAddr) -> RelayAddresses {
        self.find_addresses(address).unwrap_or(RelayAddresses::from_address(address))
    }
}
