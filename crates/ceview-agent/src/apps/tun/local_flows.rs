//! Finds the connections to the node's replaced addresses from its own machine and its containers.
//!
//! They never cross the filter, so only the kernel's sockets show that they hold an address (R24).

use std::collections::BTreeSet;
use std::io;
use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use ceview_model::{Dependency, DependencyKind, FlowSummary, Listener, NodeRecord, TCP, UDP};

use super::plan::Configuration;
use super::sockets::{Connection, list_bindings, list_open_connections, list_udp_connections};

/// A scan lists every connection of the machine.
const SCAN_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct LocalFlows {
    /// Each has the node as its peer, and the replaced address at both ends.
    pub flows: BTreeSet<FlowSummary>,
    scanned_at: Option<Instant>,
}

impl LocalFlows {
    /// Scans the sockets if that is due, or if an address of `installed` would otherwise be deleted.
    /// `kept_addresses` stay on the interface for other reasons.
    pub fn update_flows(
        &mut self,
        node: &NodeRecord,
        installed: &Configuration,
        kept_addresses: &BTreeSet<Ipv4Addr>,
        dependencies: &[Dependency],
    ) -> io::Result<()> {
        // A socket with an address of the underlay may mean that one, and must not prolong the collision.
        let is_in_underlay = |address: &Ipv4Addr| {
            dependencies.iter().any(|Dependency { kind, network }| {
                !matches!(
                    kind,
                    DependencyKind::Route | DependencyKind::Subnet | DependencyKind::Resolver
                ) && network.contains(address)
            })
        };
        let addresses = installed.addresses.iter().copied().filter(|it| !is_in_underlay(it));
        let replaced = BTreeSet::from_iter(addresses.filter(|&it| node.addresses.has_replaced(it)));
        if replaced.is_empty() {
            *self = Self::default();
            return Ok(());
        }
        let is_held = |address: &Ipv4Addr| self.flows.iter().any(|flow| flow.local == *address);
        if self.scanned_at.is_some_and(|time| time.elapsed() < SCAN_INTERVAL)
            && replaced.difference(kept_addresses).all(is_held)
        {
            return Ok(());
        }
        let listeners = BTreeSet::from_iter(list_bindings()?.into_iter().map(|it| it.listener));
        let tcp = list_open_connections()?.into_iter().map(|it| (TCP, it));
        let connections = tcp.chain(list_udp_connections()?.into_iter().map(|it| (UDP, it)));
        let to_flow = |(protocol, Connection { local, remote })| {
            let address =
                [*local.ip(), *remote.ip()].into_iter().find(|it| replaced.contains(it))?;
            let is_accepted = listeners.contains(&Listener { protocol, port: local.port() });
            let is_local =
                installed.addresses.contains(remote.ip()) || !installed.is_routed(*remote.ip());
            // A socket on the uplink's address has connected to the underlay host that has `address`.
            let is_on_link = dependencies.iter().any(|Dependency { kind, network }| {
                network.contains(local.ip())
                    && (*kind == DependencyKind::Endpoint
                        || *kind == DependencyKind::Subnet && network.contains(&address))
            }) && !installed.addresses.contains(local.ip());
            (is_local && !is_on_link).then(|| FlowSummary {
                is_inbound: false,
                peer: node.id,
                protocol,
                port: if is_accepted { local.port() } else { remote.port() },
                local: address,
                remote: address,
            })
        };
        self.flows = connections.filter_map(to_flow).collect();
        self.scanned_at = Some(Instant::now());
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use ceview_model::{Addresses, Identity, Keys, NodeId, WireguardKey};

    use super::*;

    fn build_node() -> NodeRecord {
        NodeRecord {
            id: NodeId(0),
            identity: Identity { name: "node".into(), tags: Vec::new(), user: None, site: None }
                .into(),
            addresses: Addresses::Single([10, 10, 0, 1].into()),
            keys: Keys::Single(WireguardKey([0; 32])),
            is_cut_off: false,
            first_epoch: None,
            legacy: Default::default(),
        }
    }

    #[test]
    fn socket_holds_no_address_of_the_underlay() {
        let old = Ipv4Addr::new(127, 0, 0, 77);
        let socket = std::net::UdpSocket::bind((old, 0)).unwrap();
        socket.connect((old, 514)).unwrap();
        let node = build_node();
        let installed = Configuration { addresses: [old].into(), ..Configuration::default() };
        for (kind, is_held) in [
            (DependencyKind::Route, true),
            (DependencyKind::Subnet, true),
            (DependencyKind::Gateway, false),
            (DependencyKind::Endpoint, false),
        ] {
            let (mut local, dependency) =
                (LocalFlows::default(), Dependency { kind, network: old.into() });
            local.update_flows(&node, &installed, &BTreeSet::new(), &[dependency]).unwrap();
            assert_eq!(!local.flows.is_empty(), is_held, "kind={kind}");
        }
    }

    /// Returns whether a socket from `source` to `old` holds `old` on a machine with `dependency`.
    fn is_address_held(source: Ipv4Addr, old: Ipv4Addr, dependency: Dependency) -> bool {
        let socket = std::net::UdpSocket::bind((source, 0)).unwrap();
        socket.connect((old, 514)).unwrap();
        let installed = Configuration { addresses: [old].into(), ..Configuration::default() };
        let mut local = LocalFlows::default();
        local.update_flows(&build_node(), &installed, &BTreeSet::new(), &[dependency]).unwrap();
        !local.flows.is_empty()
    }

    #[test]
    fn socket_from_the_uplink_to_a_routed_host_holds_no_address() {
        let source = Ipv4Addr::new(127, 0, 79, 50);
        let uplink = Dependency { kind: DependencyKind::Endpoint, network: source.into() };
        assert!(!is_address_held(source, [127, 0, 80, 1].into(), uplink));
    }

    /// A known issue: the socket equals one that means the node itself.
    #[test]
    #[should_panic(expected = "the machine keeps a LAN host's address")]
    fn socket_opened_during_a_collision_holds_no_address() {
        let old = Ipv4Addr::new(127, 0, 81, 1);
        let subnet =
            Dependency { kind: DependencyKind::Subnet, network: "127.0.81.0/24".parse().unwrap() };
        assert!(!is_address_held(old, old, subnet), "the machine keeps a LAN host's address");
    }

    #[test]
    fn socket_from_the_uplink_to_a_lan_host_holds_no_address() {
        let old = Ipv4Addr::new(127, 0, 78, 1);
        let socket = std::net::UdpSocket::bind("127.0.78.50:0").unwrap();
        socket.connect((old, 514)).unwrap();
        let installed = Configuration { addresses: [old].into(), ..Configuration::default() };
        let subnet =
            Dependency { kind: DependencyKind::Subnet, network: "127.0.78.0/24".parse().unwrap() };
        let mut local = LocalFlows::default();
        local.update_flows(&build_node(), &installed, &BTreeSet::new(), &[subnet]).unwrap();
        assert_eq!(local.flows, BTreeSet::new());
    }
}
