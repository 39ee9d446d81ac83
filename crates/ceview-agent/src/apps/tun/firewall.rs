//! The rules that keep overlay addresses off the machine's external interfaces (R27). It does no I/O.
//!
//! Linux accepts a packet for any local address on any interface, which would let a LAN host past
//! the filter. The outbound rules hold when another program has deleted the routing rule. Both
//! directions see the addresses on the wire: before destination NAT, and after source NAT.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;

use ceview_model::{ICMP, TCP, UDP};
use libc::{NF_ACCEPT, NF_DROP};
use netlink_packet_netfilter::nftables::InetHookNumber;

use super::collisions::Collisions;
use super::nftables::{Chain, Condition, Rule, Ruleset};
use super::resolvers::DNS_PORT;
use super::rules::{DHCP_CLIENT_PORT, DHCP_SERVER_PORT, SOCKET_MARK, SOCKET_MARK_MASK};

pub(super) const IPV4_SOURCE_OFFSET: usize = 12;
pub(super) const IPV4_DESTINATION_OFFSET: usize = 16;

pub(super) const SOURCE_PORT_OFFSET: usize = 0;
pub(super) const DESTINATION_PORT_OFFSET: usize = 2;
pub(super) const TCP_FLAGS_OFFSET: usize = 13;
pub(super) const TCP_RST: u8 = 0x04;
pub(super) const TCP_ACK: u8 = 0x10;
/// "Destination unreachable", which path MTU discovery needs, and "time exceeded".
pub(super) const ICMP_ERROR_TYPES: [u8; 2] = [3, 11];
/// The conntrack states `established` and `related`.
const TRACKED_STATES: [u32; 2] = [1 << 1, 1 << 2];
const HAS_OWN_MARK: Condition = Condition::Mark { value: SOCKET_MARK, mask: SOCKET_MARK_MASK };
const SET_OWN_MARK: Condition = Condition::SetMark { value: SOCKET_MARK, mask: SOCKET_MARK_MASK };

pub struct Firewall<'a> {
    pub interface_name: &'a str,
    /// A node that is a proxy also listens on this TCP port.
    pub wireguard_port: u16,
    /// The port from which the agent queries the resolvers in the mesh's ranges.
    pub dns_port: Option<u16>,
    /// The kernel forwards the packets that it receives from the interface.
    pub is_forwarding: bool,
    pub container_names: &'a BTreeSet<Vec<u8>>,
    pub routed_bridge_names: &'a BTreeSet<Vec<u8>>,
    /// Those of the interface.
    pub addresses: &'a BTreeSet<Ipv4Addr>,
    pub collisions: &'a Collisions,
    /// The interface of an old mesh that is not retired. The machine may forward within that mesh.
    pub transit_name: Option<&'a str>,
    /// The node does not filter yet, so it may also reach the networks behind that interface.
    pub is_observing: bool,
}

impl Firewall<'_> {
    /// `boundaries` enclose the addresses that are routed into the interface.
    pub fn build_ruleset(&self, boundaries: Vec<Ipv4Addr>) -> Ruleset {
        let build_inbound = |name, priority, rules| Chain {
            name,
            kind: "filter",
            hook: InetHookNumber::PreRouting,
            priority,
            rules,
        };
        let build_outbound = |name, rules| Chain {
            name,
            kind: "filter",
            hook: InetHookNumber::PostRouting,
            priority: libc::NF_IP_PRI_NAT_SRC + 1,
            rules,
        };
        let local_priority = match self.collisions.shared_addresses.is_empty() {
            true => libc::NF_IP_PRI_RAW,
            false => libc::NF_IP_PRI_CONNTRACK + 1,
        };
        let chains = vec![
            build_inbound("from_mesh", libc::NF_IP_PRI_RAW, self.list_rules_from_mesh()),
            build_inbound("to_node", local_priority, self.list_rules_to_node()),
            Chain {
                name: "forwarded",
                kind: "filter",
                hook: InetHookNumber::Forward,
                priority: libc::NF_IP_PRI_FILTER,
                rules: self.list_forwarding_rules(),
            },
            Chain {
                name: "forwarded_mesh",
                kind: "filter",
                hook: InetHookNumber::Forward,
                priority: libc::NF_IP_PRI_FILTER,
                rules: self.list_forwarded_mesh_rules(),
            },
            // The host's own rules can overwrite the mark between these two chains.
            Chain {
                name: "check_mark",
                kind: "filter",
                hook: InetHookNumber::LocalOut,
                priority: libc::NF_IP_PRI_RAW - 1,
                rules: self.list_mark_rules(None, NF_DROP),
            },
            Chain {
                name: "restore_mark",
                kind: "route",
                hook: InetHookNumber::LocalOut,
                priority: libc::NF_IP_PRI_NAT_DST - 1,
                rules: self.list_mark_rules(Some(SET_OWN_MARK), NF_ACCEPT),
            },
            build_outbound("to_mesh", self.list_rules_to_mesh()),
            build_outbound("from_node", self.list_rules_from_node()),
        ];
        Ruleset { boundaries, chains }
    }

    /// A carrier's DHCP server, resolver and routers can have addresses of the mesh's range, as can
    /// controllers and peers. A TCP segment that opens no connection reaches only a socket that has
    /// bypassed the tunnel, because `to_node` drops those for overlay addresses.
    fn list_rules_from_mesh(&self) -> Vec<Rule> {
        let mut rules = self.accept_own_interfaces(Condition::InputName);
        rules.push(accept_udp(&[(DESTINATION_PORT_OFFSET, self.wireguard_port)]));
        rules.push(accept_udp_ports(DHCP_SERVER_PORT, DHCP_CLIENT_PORT));
        rules.extend(self.dns_port.map(|port| accept_udp_ports(DNS_PORT, port)));
        let opens_no_connection =
            Condition::AnyTransportBit { offset: TCP_FLAGS_OFFSET, mask: TCP_ACK | TCP_RST };
        for condition in
            [opens_no_connection, match_port(&(DESTINATION_PORT_OFFSET, self.wireguard_port))]
        {
            rules.push((vec![Condition::Protocol(TCP), condition], NF_ACCEPT));
        }
        rules.extend(ICMP_ERROR_TYPES.map(|icmp_type| {
            let has_type = Condition::Transport { offset: 0, value: vec![icmp_type] };
            (vec![Condition::Protocol(ICMP), has_type], NF_ACCEPT)
        }));
        // Once the node filters, `build_legacy_ruleset` decides about these packets.
        rules.extend(self.match_transit(Condition::InputName).map(|it| (vec![it], NF_ACCEPT)));
        rules.push((vec![Condition::AddressInSet { offset: IPV4_SOURCE_OFFSET }], NF_DROP));
        rules
    }

    /// An address that an uplink also has gets only the replies to the machine's own packets.
    fn list_rules_to_node(&self) -> Vec<Rule> {
        let mut rules = self.accept_internal_interfaces(Condition::InputName);
        rules.push(accept_udp(&[(DESTINATION_PORT_OFFSET, self.wireguard_port)]));
        for &address in self.addresses {
            let (mut conditions, verdict) = drop_address(IPV4_DESTINATION_OFFSET, address);
            if self.collisions.shared_addresses.contains(&address) {
                conditions.extend(TRACKED_STATES.map(Condition::OtherState));
            }
            rules.push((conditions, verdict));
        }
        rules
    }

    /// Masquerading would give a LAN host the node's access. Such a host may only answer a connection
    /// that the machine has translated to it. A machine that forwards nothing needs no conntrack.
    fn list_forwarding_rules(&self) -> Vec<Rule> {
        let mut conditions = vec![Condition::OutputName(self.interface_name.into())];
        conditions.extend(self.is_forwarding.then_some(Condition::OriginalDirection));
        let mut rules = self.accept_internal_interfaces(Condition::InputName);
        let bridges = self.routed_bridge_names.iter().cloned().map(Condition::InputName);
        // The administrator can mark the packets of a guest whose interface looks like a LAN's.
        rules.extend(bridges.chain([HAS_OWN_MARK]).map(|condition| (vec![condition], NF_ACCEPT)));
        rules.push((conditions, NF_DROP));
        rules
    }

    /// Keeps the exceptions for the agent's TCP sockets and for its mark from forwarded packets.
    fn list_forwarded_mesh_rules(&self) -> Vec<Rule> {
        let is_in_mesh = |offset| Condition::AddressInSet { offset };
        let name = || Vec::from(self.interface_name);
        let transit = [Condition::InputName, Condition::OutputName].into_iter();
        transit
            .filter_map(|has_name| Some((vec![self.match_transit(has_name)?], NF_ACCEPT)))
            .chain([
                (vec![Condition::InputName(name())], NF_ACCEPT),
                (vec![Condition::Protocol(TCP), is_in_mesh(IPV4_SOURCE_OFFSET)], NF_DROP),
                (vec![Condition::OutputName(name())], NF_ACCEPT),
                (vec![is_in_mesh(IPV4_DESTINATION_OFFSET)], NF_DROP),
            ])
            .collect()
    }

    /// The first rules keep the machine from answering in a peer's name.
    fn list_rules_to_mesh(&self) -> Vec<Rule> {
        let peer_addresses = self.collisions.local_peer_addresses.iter();
        let mut rules =
            Vec::from_iter(peer_addresses.map(|&it| drop_address(IPV4_DESTINATION_OFFSET, it)));
        rules.extend(self.accept_own_interfaces(Condition::OutputName));
        rules.push((vec![HAS_OWN_MARK], NF_ACCEPT));
        // The chain `check_mark` has tested such a packet's mark, which may have changed since.
        let (mut conditions, verdict) = accept_udp(&[(SOURCE_PORT_OFFSET, self.wireguard_port)]);
        conditions.push(Condition::LocalSocket);
        rules.push((conditions, verdict));
        rules.push(accept_udp_ports(DHCP_CLIENT_PORT, DHCP_SERVER_PORT));
        // The chain `from_node` drops the machine's own packets on that interface.
        rules.extend(self.match_transit(Condition::OutputName).map(|it| (vec![it], NF_ACCEPT)));
        rules.push((vec![Condition::AddressInSet { offset: IPV4_DESTINATION_OFFSET }], NF_DROP));
        rules
    }

    /// Applies `action` and `verdict` to the unmarked packets from the WireGuard port to a mesh address
    /// whose first route was an external one. The output hook sees no later route.
    fn list_mark_rules(&self, action: Option<Condition>, verdict: libc::c_int) -> Vec<Rule> {
        let mut rules = self.accept_own_interfaces(Condition::OutputName);
        let (mut conditions, _) = accept_udp(&[(SOURCE_PORT_OFFSET, self.wireguard_port)]);
        conditions.push(Condition::AddressInSet { offset: IPV4_DESTINATION_OFFSET });
        conditions.extend(action);
        rules.extend([(vec![HAS_OWN_MARK], NF_ACCEPT), (conditions, verdict)]);
        rules
    }

    fn list_rules_from_node(&self) -> Vec<Rule> {
        let mut rules = self.accept_internal_interfaces(Condition::OutputName);
        if let Some(name) = self.transit_name.filter(|_| self.is_observing) {
            for &address in self.addresses {
                let (mut conditions, verdict) = drop_address(IPV4_SOURCE_OFFSET, address);
                conditions.push(Condition::AddressInSet { offset: IPV4_DESTINATION_OFFSET });
                rules.push((conditions, verdict));
            }
            rules.push((vec![Condition::OutputName(name.into())], NF_ACCEPT));
        }
        let addresses = self.addresses.difference(&self.collisions.shared_addresses);
        rules.extend(addresses.map(|&address| drop_address(IPV4_SOURCE_OFFSET, address)));
        rules
    }

    fn match_transit(&self, has_name: fn(Vec<u8>) -> Condition) -> Option<Condition> {
        self.transit_name.map(|name| has_name(name.into()))
    }

    fn accept_own_interfaces(&self, has_name: fn(Vec<u8>) -> Condition) -> Vec<Rule> {
        [self.interface_name, "lo"].map(|name| (vec![has_name(name.into())], NF_ACCEPT)).into()
    }

    fn accept_internal_interfaces(&self, has_name: fn(Vec<u8>) -> Condition) -> Vec<Rule> {
        let mut rules = self.accept_own_interfaces(has_name);
        rules.extend(self.container_names.iter().map(|it| (vec![has_name(it.clone())], NF_ACCEPT)));
        rules
    }
}

/// Returns the rules for the interface `name` of an old mesh that the node filters or has retired. The agent's
/// packet sockets bypass them, so they drop whatever else the machine would receive or send there: the packets
/// of other addresses, broadcasts, and IPv6. With `has_transit`, a hub still forwards within that mesh.
pub fn build_legacy_ruleset(name: &str, has_transit: bool) -> Ruleset {
    let (input, output) = (Condition::InputName(name.into()), Condition::OutputName(name.into()));
    let transit = has_transit.then(|| (vec![input.clone(), output.clone()], NF_ACCEPT));
    let drops = [&input, &output].map(|condition| (vec![condition.clone()], NF_DROP));
    let sent = (vec![output, Condition::LocalSocket], NF_DROP);
    let chains = [
        ("received", InetHookNumber::LocalIn, vec![(vec![input], NF_DROP)]),
        ("forwarded", InetHookNumber::Forward, transit.into_iter().chain(drops).collect()),
        ("sent", InetHookNumber::PostRouting, vec![sent]),
    ];
    let priority = libc::NF_IP_PRI_FILTER;
    let chains =
        chains.map(|(name, hook, rules)| Chain { name, kind: "filter", hook, priority, rules });
    Ruleset { boundaries: Vec::new(), chains: chains.into() }
}

fn accept_udp_ports(source_port: u16, destination_port: u16) -> Rule {
    accept_udp(&[(SOURCE_PORT_OFFSET, source_port), (DESTINATION_PORT_OFFSET, destination_port)])
}

fn accept_udp(ports: &[(usize, u16)]) -> Rule {
    (
        [Condition::Protocol(UDP)].into_iter().chain(ports.iter().map(match_port)).collect(),
        NF_ACCEPT,
    )
}

fn match_port(&(offset, port): &(usize, u16)) -> Condition {
    Condition::Transport { offset, value: port.to_be_bytes().into() }
}

fn drop_address(offset: usize, address: Ipv4Addr) -> Rule {
    (vec![Condition::Address { offset, address }], NF_DROP)
}
