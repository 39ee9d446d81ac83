//! Reads and edits the kernel's addresses, routes and routing rules.
//!
//! The interface has a routing table of its own, which one rule puts before the main table for
//! every packet except those from the WireGuard port.

use std::collections::BTreeSet;
use std::io;
use std::net::{IpAddr, Ipv4Addr};

use ceview_model::{Dependency, DependencyKind};
use ipnet::Ipv4Net;
use netlink_packet_core::{NLM_F_CREATE, NLM_F_REPLACE};
use netlink_packet_route::address::{AddressAttribute, AddressMessage};
use netlink_packet_route::link::{LinkAttribute, LinkFlags, LinkMessage};
use netlink_packet_route::route::{
    RouteAddress, RouteAttribute, RouteHeader, RouteMessage, RouteProtocol, RouteScope, RouteType,
};
use netlink_packet_route::rule::{
    RuleAction, RuleAttribute, RuleFlags, RuleMessage, RulePortRange,
};
use netlink_packet_route::{AddressFamily, IpProtocol, RouteNetlinkMessage as Message};
use netlink_sys::protocols::NETLINK_ROUTE;

use super::netlink::{dump_objects, ignore_absence, send_request};
use super::plan::{Configuration, Target};

/// Before the main table, and after the rules that `ip rule add` gives small numbers.
const RULE_PRIORITY: u32 = 5100;
/// The metric of a route that applies when the kernel has deleted the one into the interface.
const FALLBACK_METRIC: u32 = 1;

pub struct Routing {
    interface_index: u32,
    table: u32,
}

/// Derives the table's number from the interface's name, so that a later run finds it again.
fn get_table(interface_name: &str) -> u32 {
    let [first, second, ..] = *blake3::hash(interface_name.as_bytes()).as_bytes();
    100_000 + u32::from(u16::from_be_bytes([first, second]))
}

impl Routing {
    pub fn new(interface_name: &str, interface_index: u32) -> Self {
        Self { interface_index, table: get_table(interface_name) }
    }

    /// Returns what the interface has, and what the machine has configured outside it.
    pub fn read_state(&self) -> io::Result<(Configuration, BTreeSet<Dependency>)> {
        let (mut installed, mut dependencies) = (Configuration::default(), BTreeSet::new());
        let mut request = AddressMessage::default();
        request.header.family = AddressFamily::Inet;
        for message in dump_objects(NETLINK_ROUTE, Message::GetAddress(request))? {
            let Message::NewAddress(message) = message else { continue };
            for attribute in &message.attributes {
                let &AddressAttribute::Local(IpAddr::V4(address)) = attribute else { continue };
                if message.header.index == self.interface_index {
                    installed.addresses.insert(address);
                } else {
                    let (kind, network) = (DependencyKind::Endpoint, address.into());
                    dependencies.insert(Dependency { kind, network });
                }
            }
        }
        let mut request = RouteMessage::default();
        request.header.address_family = AddressFamily::Inet;
        for message in dump_objects(NETLINK_ROUTE, Message::GetRoute(request))? {
            if let Message::NewRoute(route) = message {
                self.classify_route(&route, &mut installed, &mut dependencies);
            }
        }
        Ok((installed, dependencies))
    }

    fn classify_route(
        &self,
        route: &RouteMessage,
        installed: &mut Configuration,
        dependencies: &mut BTreeSet<Dependency>,
    ) {
        let (mut table, mut gateways) = (route.header.table.into(), Vec::new());
        let (mut destination, mut source) = (Ipv4Addr::UNSPECIFIED, Ipv4Addr::UNSPECIFIED);
        let mut attributes = Vec::from_iter(&route.attributes);
        while let Some(attribute) = attributes.pop() {
            match *attribute {
                RouteAttribute::Table(number) => table = number,
                RouteAttribute::Destination(RouteAddress::Inet(address)) => destination = address,
                RouteAttribute::PrefSource(RouteAddress::Inet(address)) => source = address,
                RouteAttribute::Gateway(RouteAddress::Inet(address)) => gateways.push(address),
                RouteAttribute::MultiPath(ref hops) => {
                    attributes.extend(hops.iter().flat_map(|hop| &hop.attributes))
                }
                _ => {}
            }
        }
        let network = Ipv4Net::new_assert(destination, route.header.destination_prefix_length);
        if table == self.table {
            match route.header.kind {
                RouteType::Unreachable => drop(installed.fallbacks.insert(network)),
                RouteType::Throw => drop(installed.routes.insert(network, Target::Underlay)),
                _ => drop(installed.routes.insert(network, Target::Tunnel { source })),
            }
        } else if table == u32::from(RouteHeader::RT_TABLE_MAIN)
            && route.header.kind == RouteType::Unicast
        {
            let kind =
                if gateways.is_empty() { DependencyKind::Subnet } else { DependencyKind::Route };
            dependencies.extend((network.prefix_len() > 0).then_some(Dependency { kind, network }));
            let kind = DependencyKind::Gateway;
            dependencies.extend(gateways.iter().map(|&it| Dependency { kind, network: it.into() }));
        }
    }

    /// Edits the kernel from `installed` to `expected`. Everything is added before anything is
    /// deleted, so that no packet is without a route in between.
    pub fn apply_difference(
        &self,
        installed: &Configuration,
        expected: &Configuration,
    ) -> io::Result<()> {
        let mut missing_routes = Vec::from_iter(&expected.routes);
        missing_routes.retain(|&(network, target)| installed.routes.get(network) != Some(target));
        // An exception has to exist before the route that it is an exception to.
        missing_routes.sort_by_key(|(network, _)| std::cmp::Reverse(network.prefix_len()));
        if !missing_routes.is_empty() {
            self.set_link_up()?;
        }
        for &address in expected.addresses.difference(&installed.addresses) {
            create_object(Message::NewAddress(self.build_address(address)))?;
        }
        for (&network, &target) in missing_routes {
            create_object(Message::NewRoute(self.build_route(network, Some(target))))?;
        }
        for &network in expected.fallbacks.difference(&installed.fallbacks) {
            create_object(Message::NewRoute(self.build_route(network, None)))?;
        }
        for &network in installed.fallbacks.difference(&expected.fallbacks) {
            delete_object(Message::DelRoute(self.build_route(network, None)))?;
        }
        for (&network, &target) in &installed.routes {
            if !expected.routes.contains_key(&network) {
                delete_object(Message::DelRoute(self.build_route(network, Some(target))))?;
            }
        }
        for &address in installed.addresses.difference(&expected.addresses) {
            delete_object(Message::DelAddress(self.build_address(address)))?;
        }
        Ok(())
    }

    /// Leaves the table with one rule that exempts `wireguard_port`, or with none.
    pub fn set_rule(&self, wireguard_port: Option<u16>) -> io::Result<()> {
        let mut rule = RuleMessage::default();
        rule.header.family = AddressFamily::Inet;
        let table = RuleAttribute::Table(self.table);
        let mut own_rules = Vec::new();
        for message in dump_objects(NETLINK_ROUTE, Message::GetRule(rule.clone()))? {
            match message {
                Message::NewRule(rule) if rule.attributes.contains(&table) => own_rules.push(rule),
                _ => {}
            }
        }
        if let Some(port) = wireguard_port {
            let ports = RuleAttribute::SourcePortRange(RulePortRange { start: port, end: port });
            if own_rules.extract_if(.., |rule| rule.attributes.contains(&ports)).count() == 0 {
                (rule.header.action, rule.header.flags) = (RuleAction::ToTable, RuleFlags::Invert);
                let protocol = RuleAttribute::IpProtocol(IpProtocol::Udp);
                rule.attributes =
                    vec![RuleAttribute::Priority(RULE_PRIORITY), table, protocol, ports];
                create_object(Message::NewRule(rule))?;
            }
        }
        own_rules.into_iter().try_for_each(|rule| delete_object(Message::DelRule(rule)))
    }

    fn set_link_up(&self) -> io::Result<()> {
        let mut link = LinkMessage::default();
        link.header.index = self.interface_index;
        (link.header.flags, link.header.change_mask) = (LinkFlags::Up, LinkFlags::Up);
        send_request(NETLINK_ROUTE, Message::SetLink(link), 0)
    }

    fn build_address(&self, address: Ipv4Addr) -> AddressMessage {
        let mut message = AddressMessage::default();
        message.header.family = AddressFamily::Inet;
        (message.header.prefix_len, message.header.index) = (32, self.interface_index);
        message.attributes.push(AddressAttribute::Local(address.into()));
        message
    }

    /// Builds the route to `target`, or the fallback route if that is `None`.
    fn build_route(&self, network: Ipv4Net, target: Option<Target>) -> RouteMessage {
        let mut route = RouteMessage::default();
        let RouteMessage { header, attributes, .. } = &mut route;
        (header.address_family, header.protocol) = (AddressFamily::Inet, RouteProtocol::Static);
        header.destination_prefix_length = network.prefix_len();
        attributes.push(RouteAttribute::Table(self.table));
        attributes.push(RouteAttribute::Destination(RouteAddress::Inet(network.addr())));
        match target {
            Some(Target::Tunnel { source }) => {
                (header.kind, header.scope) = (RouteType::Unicast, RouteScope::Link);
                attributes.push(RouteAttribute::Oif(self.interface_index));
                attributes.push(RouteAttribute::PrefSource(RouteAddress::Inet(source)));
            }
            Some(Target::Underlay) => header.kind = RouteType::Throw,
            None => {
                header.kind = RouteType::Unreachable;
                attributes.push(RouteAttribute::Priority(FALLBACK_METRIC));
            }
        }
        route
    }
}

/// Deletes the interface `name` with its routes and its rule.
pub fn delete_interface(name: &str) -> io::Result<()> {
    let routing = Routing::new(name, 0);
    // Only an interface that an agent has configured has routes in this table.
    if !routing.read_state()?.0.fallbacks.is_empty() {
        let mut link = LinkMessage::default();
        link.attributes.push(LinkAttribute::IfName(name.into()));
        delete_object(Message::DelLink(link))?;
    }
    routing.apply_difference(&routing.read_state()?.0, &Configuration::default())?;
    routing.set_rule(None)
}

fn create_object(message: Message) -> io::Result<()> {
    send_request(NETLINK_ROUTE, message, NLM_F_CREATE | NLM_F_REPLACE)
}

fn delete_object(message: Message) -> io::Result<()> {
    ignore_absence(send_request(NETLINK_ROUTE, message, 0))
}
