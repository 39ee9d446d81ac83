//! Which nodes are proxies, and which of them each node is offered (R30).
//!
//! A node is offered the proxies whose address shares the longest prefix with its own, and then
//! public ones. The offer is a guess: a node that cannot reach a proxy stays where it is.

use std::collections::{BTreeMap, HashMap};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use ceview_model::{Identity, NodeId, ProxyCandidate, ProxyListener, ProxyOffer};
use ceview_rollout::{Mesh, NodeState};
use ipnet::IpNet;

/// The prefix lengths that can make a LAN, the longest first.
const IPV4_PREFIX_LENGTHS: [u8; 3] = [24, 20, 16];
const IPV6_PREFIX_LENGTHS: [u8; 3] = [64, 56, 48];
const MAX_LOCAL_COUNT: usize = 4;
/// The nodes of a LAN use this many of its proxies. Each further one would cost packets.
const ACTIVE_LOCAL_COUNT: usize = 2;
const MAX_PUBLIC_COUNT: usize = 2;

/// Many sites use the same private prefix, so a LAN is first looked up with its NAT's address.
type LanKey = (Option<IpAddr>, IpNet);

#[derive(Default)]
pub struct ProxyDirectory {
    version: u64,
    /// The active nodes with a tag in `proxy_tags`.
    identities: BTreeMap<NodeId, Arc<Identity>>,
    /// Those that are live and listen, in the order of their IDs, which a new proxy does not disturb.
    listeners: Vec<(NodeId, Arc<ProxyListener>)>,
    lans: HashMap<LanKey, Vec<ProxyCandidate>>,
    /// A hash ring for each address family, IPv4 first.
    public: [Vec<(u64, ProxyCandidate)>; 2],
}

impl ProxyDirectory {
    pub fn version(&self) -> u64 {
        self.version
    }

    pub fn is_proxy(&self, node_id: NodeId) -> bool {
        self.identities.contains_key(&node_id)
    }

    /// Returns the directory of `mesh`, unless it equals this one.
    pub fn build_successor(&self, mesh: &Mesh) -> Option<Self> {
        let identities = BTreeMap::from_iter(
            mesh.iter_proxies().map(|it| (it.id(), it.record.identity.clone())),
        );
        let live = mesh.iter_proxies().filter(|node| node.get_state(mesh.now()) == NodeState::Live);
        let listeners =
            Vec::from_iter(live.filter_map(|node| Some((node.id(), node.proxy_listener.clone()?))));
        ((&identities, &listeners) != (&self.identities, &self.listeners))
            .then(|| Self::new(self.version + 1, identities, listeners))
    }

    fn new(
        version: u64,
        identities: BTreeMap<NodeId, Arc<Identity>>,
        listeners: Vec<(NodeId, Arc<ProxyListener>)>,
    ) -> Self {
        let mut directory = Self { version, identities, ..Self::default() };
        for &(node_id, ref listener) in &listeners {
            for &address in &listener.lan_addresses {
                for key in iter_lan_keys(address.ip(), listener.observed_address) {
                    let candidates = directory.lans.entry(key).or_default();
                    if candidates.len() < MAX_LOCAL_COUNT {
                        candidates.push(ProxyCandidate { node_id, address, is_local: true });
                    }
                }
            }
            for &address in &listener.public_addresses {
                let candidate = ProxyCandidate { node_id, address, is_local: false };
                directory.public[usize::from(address.is_ipv6())]
                    .push((hash_id(node_id), candidate));
            }
        }
        directory.public.iter_mut().for_each(|ring| ring.sort_by_key(|entry| entry.0));
        Self { listeners, ..directory }
    }

    /// `remote_address` is the source address that the controller sees for the node.
    pub(crate) fn build_offer(
        &self,
        node_id: NodeId,
        lan_addresses: &[IpAddr],
        remote_address: IpAddr,
    ) -> ProxyOffer {
        let keys = lan_addresses.iter().flat_map(|&it| iter_lan_keys(it, Some(remote_address)));
        let lans = keys.filter_map(|key| Some((key.0.is_none(), self.lans.get(&key)?)));
        let lan = lans.min_by_key(|&(is_other_nat, _)| is_other_nat);
        let mut candidates = lan.map_or_else(Vec::new, |(_, candidates)| candidates.clone());
        let active_count = candidates.len().min(ACTIVE_LOCAL_COUNT);
        candidates[..active_count].rotate_left(node_id.0 as usize % active_count.max(1));

        let rings = lan_addresses.iter().map(|it| &self.public[usize::from(it.is_ipv6())]);
        if let Some(ring) = rings.into_iter().find(|ring| !ring.is_empty()) {
            let (before, after) = ring.split_at(ring.partition_point(|it| it.0 < hash_id(node_id)));
            let is_new = |address: SocketAddr| candidates.iter().all(|it| it.address != address);
            let nearest = after.iter().chain(before).map(|entry| entry.1).take(MAX_PUBLIC_COUNT);
            let public = Vec::from_iter(nearest.filter(|it| is_new(it.address)));
            candidates.extend(public);
        }
        let names = candidates.iter().map(|it| self.identities[&it.node_id].name.clone()).collect();
        ProxyOffer { is_proxy: self.is_proxy(node_id), candidates, names }
    }

    /// Returns whether the node of `offer` should reach one of its proxies. A LAN behind another NAT is
    /// offered in case a site has several public addresses, but mostly it only has the same prefix.
    pub(crate) fn is_offer_reachable(
        &self,
        offer: &ProxyOffer,
        lan_addresses: &[IpAddr],
        remote_address: IpAddr,
    ) -> bool {
        let is_behind_nat = !lan_addresses.contains(&remote_address);
        let mut keys = lan_addresses.iter().flat_map(|&it| iter_lan_keys(it, Some(remote_address)));
        let is_at_site =
            keys.any(|key| key.0.is_some() == is_behind_nat && self.lans.contains_key(&key));
        let is_public = |candidate: &ProxyCandidate| {
            self.public.iter().flatten().any(|it| it.1.address == candidate.address)
        };
        offer.candidates.iter().any(|it| is_at_site || !it.is_local || is_public(it))
    }
}

/// Iterates over the LANs that `address` can be on, the most specific first.
fn iter_lan_keys(address: IpAddr, observed: Option<IpAddr>) -> impl Iterator<Item = LanKey> {
    let lengths = if address.is_ipv4() { IPV4_PREFIX_LENGTHS } else { IPV6_PREFIX_LENGTHS };
    let prefixes = lengths.map(|length| IpNet::new_assert(address, length).trunc());
    // Without a NAT, each node has an observed address of its own.
    let nat_address = observed.filter(|&it| it != address);
    (nat_address.map(Some).into_iter().chain([None]))
        .flat_map(move |nat_address| prefixes.map(|prefix| (nat_address, prefix)))
}

/// Every replica of one release computes the same hash.
fn hash_id(node_id: NodeId) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(node_id)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each proxy is an ID, an address, the observed address and whether the address is public.
    fn build_directory(proxies: &[(u32, &str, &str, bool)]) -> ProxyDirectory {
        let build_listener = |&(id, address, observed, is_public): &(u32, &str, &str, bool)| {
            let address = SocketAddr::new(address.parse().unwrap(), 4000);
            let listener = ProxyListener {
                lan_addresses: vec![address],
                public_addresses: Vec::from_iter(is_public.then_some(address)),
                observed_address: observed.parse().ok(),
                error: None,
            };
            (NodeId(id), Arc::new(listener))
        };
        let identities = proxies
            .iter()
            .map(|proxy| {
                (
                    NodeId(proxy.0),
                    Arc::new(Identity {
                        name: proxy.1.into(),
                        tags: Vec::new(),
                        user: None,
                        site: None,
                    }),
                )
            })
            .collect();
        ProxyDirectory::new(1, identities, proxies.iter().map(build_listener).collect())
    }

    #[test]
    fn a_lan_behind_another_nat_counts_as_unreachable() {
        let directory = build_directory(&[
            (1, "192.168.11.10", "203.0.113.1", false),
            (2, "10.1.7.1", "10.1.7.1", false),
        ]);
        for (address, observed, expected) in [
            ("192.168.21.5", "203.0.113.1", true),
            ("192.168.21.5", "203.0.113.2", false),
            ("10.1.8.5", "10.1.8.5", true),
            ("172.16.0.5", "203.0.113.1", false),
        ] {
            let (addresses, observed) = ([address.parse().unwrap()], observed.parse().unwrap());
            let offer = directory.build_offer(NodeId(100), &addresses, observed);
            let is_reachable = directory.is_offer_reachable(&offer, &addresses, observed);
            assert_eq!(is_reachable, expected, "address={address} observed={observed}");
        }
    }

    #[test]
    fn a_node_is_offered_the_proxies_of_its_own_lan_and_then_public_ones() {
        let directory = build_directory(&[
            (1, "192.168.1.10", "203.0.113.1", false),
            (2, "192.168.1.11", "203.0.113.1", false),
            (3, "192.168.1.10", "203.0.113.2", false),
            (4, "10.1.7.1", "10.1.7.1", false),
            (5, "10.1.40.1", "10.1.40.1", false),
            (6, "198.51.100.9", "198.51.100.9", true),
        ]);
        let test_cases: [(u32, &str, &str, &[u32]); 7] = [
            (100, "192.168.1.50", "203.0.113.1", &[1, 2, 6]),
            (101, "192.168.1.51", "203.0.113.1", &[2, 1, 6]),
            (100, "192.168.3.50", "203.0.113.2", &[3, 6]),
            (100, "10.1.41.9", "10.1.41.9", &[5, 6]),
            (100, "100.70.0.9", "203.0.113.77", &[6]),
            (100, "198.51.100.20", "198.51.100.20", &[6]),
            (100, "2001:db8::1", "2001:db8::1", &[]),
        ];
        for (id, address, observed, expected_ids) in test_cases {
            let (addresses, observed) = ([address.parse().unwrap()], observed.parse().unwrap());
            let offer = directory.build_offer(NodeId(id), &addresses, observed);
            let ids = Vec::from_iter(offer.candidates.iter().map(|it| it.node_id.0));
            assert_eq!((&ids[..], offer.is_proxy), (expected_ids, false), "address={address}");
        }
    }
}
