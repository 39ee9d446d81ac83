//! Reads and edits the kernel's addresses and routes. The interface has a routing table of its own.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{IpAddr, Ipv4Addr};

use ceview_model::{Dependency, DependencyKind};
use ipnet::Ipv4Net;
use netlink_packet_core::{NLM_F_CREATE, NLM_F_REPLACE, NlasIterator, Parseable};
use netlink_packet_route::address::{AddressAttribute, AddressFlags, AddressMessage};
use netlink_packet_route::link::{LinkAttribute, LinkFlags, LinkMessage};
use netlink_packet_route::route::{
    RouteAddress, RouteAttribute, RouteFlags, RouteHeader, RouteMessage, RouteProtocol, RouteScope,
    RouteType,
};
use netlink_packet_route::{AddressFamily, RouteNetlinkMessage as Message};
use netlink_sys::protocols::NETLINK_ROUTE;

use super::links::LinkUse;
use super::netlink::{RawMessage, dump_objects, ignore_absence, send_request};
use super::plan::{Configuration, Target};

/// The metric of a route that applies when the kernel has deleted the one into the interface.
const FALLBACK_METRIC: u32 = 1;
const FIRST_TABLE: u32 = 100_000;
/// The size of `struct rtmsg`.
const ROUTE_HEADER_BYTES: usize = 12;

#[derive(Clone, Copy)]
pub struct Routing {
    interface_index: u32,
    table: u32,
    /// The addresses and routes of this interface of an old mesh count as no dependency.
    pub legacy_index: Option<u32>,
}

#[derive(Default)]
pub struct RoutingState {
    pub installed: Configuration,
    /// What the machine has configured outside the interface.
    pub dependencies: BTreeSet<Dependency>,
    /// The addresses whose packets the kernel delivers locally through the interface.
    local_addresses: BTreeSet<Ipv4Addr>,
    /// Those of the interface of an old mesh.
    pub legacy_addresses: BTreeSet<Ipv4Addr>,
    /// By interface index.
    pub link_uses: BTreeMap<u32, LinkUse>,
}

/// Returns a reserved address (240.0.0.0/4) that is both the peer of `address` on the interface and
/// the gateway of each route with that source. Masquerading ignores a route's source: it takes the
/// address whose peer is the route's gateway, and otherwise the oldest, which may be retired.
fn get_gateway(address: Ipv4Addr) -> Ipv4Addr {
    address | Ipv4Addr::new(240, 0, 0, 0)
}

/// Keeps each attribute that the library can parse. It refuses a whole route for one that it cannot,
/// such as `congctl`.
fn parse_route(RawMessage(bytes): &RawMessage) -> io::Result<RouteMessage> {
    RouteMessage::parse(bytes.as_slice()).or_else(|_| {
        let (header, attributes) = bytes.split_at(ROUTE_HEADER_BYTES.min(bytes.len()));
        let mut route = RouteMessage::parse(header).map_err(io::Error::other)?;
        for attribute in NlasIterator::new(attributes).flatten() {
            let length = usize::from(attribute.length());
            let part = RouteMessage::parse(
                [header, &attribute.into_inner()[..length]].concat().as_slice(),
            );
            route.attributes.extend(part.into_iter().flat_map(|part| part.attributes));
        }
        Ok(route)
    })
}

/// Derives the table's number from the interface's name, so that a later run finds it again.
pub fn get_table(interface_name: &str) -> u32 {
    let [first, second, ..] = *blake3::hash(interface_name.as_bytes()).as_bytes();
    FIRST_TABLE + u32::from(u16::from_be_bytes([first, second]))
}

/// Returns the exclusions in the table of each interface that an agent has configured.
pub fn list_excluding_tables() -> io::Result<BTreeMap<u32, Vec<Ipv4Net>>> {
    let mut request = RouteMessage::default();
    (request.header.address_family, request.header.kind) = (AddressFamily::Inet, RouteType::Throw);
    let mut tables = BTreeMap::<_, Vec<_>>::new();
    for message in dump_objects(NETLINK_ROUTE, Message::GetRoute(request))? {
        let RouteMessage { header, attributes, .. } = parse_route(&message)?;
        let (mut table, mut destination) = (0, Ipv4Addr::UNSPECIFIED);
        for attribute in attributes {
            match attribute {
                RouteAttribute::Table(number) => table = number,
                RouteAttribute::Destination(RouteAddress::Inet(address)) => destination = address,
                _ => {}
            }
        }
        if (header.kind, header.protocol) == (RouteType::Throw, RouteProtocol::Kernel)
            && (FIRST_TABLE..=FIRST_TABLE + u32::from(u16::MAX)).contains(&table)
        {
            let network = Ipv4Net::new_assert(destination, header.destination_prefix_length);
            tables.entry(table).or_default().push(network);
        }
    }
    Ok(tables)
}

impl Routing {
    pub fn new(interface_name: &str, interface_index: u32) -> Self {
        Self { interface_index, table: get_table(interface_name), legacy_index: None }
    }

    pub fn read_state(&self) -> io::Result<RoutingState> {
        let mut state = RoutingState::default();
        let mut request = AddressMessage::default();
        request.header.family = AddressFamily::Inet;
        for message in dump_objects(NETLINK_ROUTE, Message::GetAddress(request))? {
            let Message::NewAddress(message) = message else { continue };
            for attribute in &message.attributes {
                let &AddressAttribute::Local(IpAddr::V4(address)) = attribute else { continue };
                if message.header.index == self.interface_index {
                    state.installed.addresses.insert(address);
                } else if Some(message.header.index) == self.legacy_index {
                    state.legacy_addresses.insert(address);
                    state.link_uses.entry(message.header.index).or_default();
                } else {
                    let (kind, network) = (DependencyKind::Endpoint, address.into());
                    state.dependencies.insert(Dependency { kind, network });
                    state
                        .link_uses
                        .entry(message.header.index)
                        .or_default()
                        .address
                        .get_or_insert(address);
                }
            }
        }
        let mut request = RouteMessage::default();
        request.header.address_family = AddressFamily::Inet;
        for message in dump_objects(NETLINK_ROUTE, Message::GetRoute(request))? {
            self.classify_route(&parse_route(&message)?, &mut state);
        }
        Ok(state)
    }

    fn classify_route(&self, route: &RouteMessage, state: &mut RoutingState) {
        let RoutingState { installed, dependencies, local_addresses, link_uses, .. } = state;
        let (mut link_indexes, mut has_other_gateway) = (Vec::new(), false);
        let (mut table, mut gateways) = (route.header.table.into(), Vec::new());
        let (mut destination, mut source) = (Ipv4Addr::UNSPECIFIED, Ipv4Addr::UNSPECIFIED);
        let mut attributes = Vec::from_iter(&route.attributes);
        while let Some(attribute) = attributes.pop() {
            match *attribute {
                RouteAttribute::Table(number) => table = number,
                RouteAttribute::Destination(RouteAddress::Inet(address)) => destination = address,
                RouteAttribute::PrefSource(RouteAddress::Inet(address)) => source = address,
                RouteAttribute::Gateway(RouteAddress::Inet(address)) => gateways.push(address),
                RouteAttribute::Via(_) => has_other_gateway = true,
                RouteAttribute::Oif(index) => link_indexes.push(index),
                RouteAttribute::MultiPath(ref hops) => {
                    link_indexes.extend(hops.iter().map(|hop| hop.interface_index));
                    attributes.extend(hops.iter().flat_map(|hop| &hop.attributes))
                }
                _ => {}
            }
        }
        let network = Ipv4Net::new_assert(destination, route.header.destination_prefix_length);
        if route.header.kind == RouteType::Local && link_indexes == [self.interface_index] {
            local_addresses.insert(destination);
        }
        if self.legacy_index.is_some_and(|index| link_indexes == [index]) {
            return;
        }
        for index in link_indexes {
            let link_use = link_uses.entry(index).or_default();
            link_use.has_route = true;
            link_use.has_default_route |= network.prefix_len() == 0;
            link_use.is_uplink |=
                has_other_gateway || !gateways.is_empty() || network.prefix_len() == 0;
        }
        if table == self.table {
            // A route without its gateway differs from every plan, and so is replaced.
            if gateways != [get_gateway(source)] {
                source = Ipv4Addr::UNSPECIFIED;
            }
            match route.header.kind {
                RouteType::Unreachable => drop(installed.fallbacks.insert(network)),
                RouteType::Prohibit => drop(installed.routes.insert(network, Target::Prohibited)),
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
        } else if route.header.kind == RouteType::Unicast && gateways != [get_gateway(source)] {
            // A rule can select any table. One with our own gateways is that of another agent.
            let kind = DependencyKind::Route;
            dependencies.extend((network.prefix_len() > 0).then_some(Dependency { kind, network }));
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
        let has_additions =
            !missing_routes.is_empty() || !expected.addresses.is_subset(&installed.addresses);
        // A configuration without addresses needs no interface.
        if has_additions && !expected.addresses.is_empty() {
            self.set_link_up()?;
            expected.addresses.iter().try_for_each(|&address| self.add_address(address))?;
        }
        for (&network, &target) in missing_routes {
            create_object(Message::NewRoute(self.build_route(network, Some(target))))?;
        }
        for &network in expected.fallbacks.difference(&installed.fallbacks) {
            create_object(Message::NewRoute(self.build_route(network, None)))?;
        }
        for &network in installed.fallbacks.difference(&expected.fallbacks) {
            self.delete_route(network, None)?;
        }
        for (&network, &target) in &installed.routes {
            if !expected.routes.contains_key(&network) {
                self.delete_route(network, Some(target))?;
            }
        }
        for &address in installed.addresses.difference(&expected.addresses) {
            ignore_absence(self.delete_address(address))?;
        }
        Ok(())
    }

    /// The kernel creates the local route of an address only once, and another program can flush it.
    pub fn restore_local_routes(&self, state: &RoutingState) -> io::Result<()> {
        for &address in state.installed.addresses.difference(&state.local_addresses) {
            let local_table = Self { table: libc::RT_TABLE_LOCAL.into(), ..*self };
            let mut route = local_table.build_route(address.into(), Some(Target::Underlay));
            (route.header.kind, route.header.scope) = (RouteType::Local, RouteScope::Host);
            route.attributes.push(RouteAttribute::Oif(self.interface_index));
            route.attributes.push(RouteAttribute::PrefSource(RouteAddress::Inet(address)));
            create_object(Message::NewRoute(route))?;
        }
        Ok(())
    }

    fn set_link_up(&self) -> io::Result<()> {
        let mut link = LinkMessage::default();
        link.header.index = self.interface_index;
        (link.header.flags, link.header.change_mask) = (LinkFlags::Up, LinkFlags::Up);
        send_request(NETLINK_ROUTE, Message::SetLink(link), 0)
    }

    fn add_address(&self, address: Ipv4Addr) -> io::Result<()> {
        let mut message = self.build_address(address);
        message.attributes.push(AddressAttribute::Address(get_gateway(address).into()));
        message.attributes.push(AddressAttribute::Flags(AddressFlags::Noprefixroute));
        create_object(Message::NewAddress(message))
    }

    /// Repeats until the kernel reports an error, because `address` can exist with several peers.
    fn delete_address(&self, address: Ipv4Addr) -> io::Result<()> {
        loop {
            send_request(NETLINK_ROUTE, Message::DelAddress(self.build_address(address)), 0)?;
        }
    }

    /// Selects the route by its network and its type alone.
    fn delete_route(&self, network: Ipv4Net, target: Option<Target>) -> io::Result<()> {
        let mut route = self.build_route(network, target);
        (route.header.protocol, route.header.scope) = (RouteProtocol::Unspec, RouteScope::NoWhere);
        route.attributes.retain(|attribute| {
            matches!(attribute, RouteAttribute::Table(_) | RouteAttribute::Destination(_))
        });
        delete_object(Message::DelRoute(route))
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
        // systemd-networkd deletes the routes of every other protocol.
        (header.address_family, header.protocol) = (AddressFamily::Inet, RouteProtocol::Kernel);
        header.destination_prefix_length = network.prefix_len();
        attributes.push(RouteAttribute::Table(self.table));
        attributes.push(RouteAttribute::Destination(RouteAddress::Inet(network.addr())));
        match target {
            Some(Target::Tunnel { source }) => {
                // The scope stays global. With link scope, the kernel would resolve the gateway of
                // another program's new route through this one.
                (header.kind, header.flags) = (RouteType::Unicast, RouteFlags::Onlink);
                attributes.push(RouteAttribute::Gateway(RouteAddress::Inet(get_gateway(source))));
                attributes.push(RouteAttribute::Oif(self.interface_index));
                attributes.push(RouteAttribute::PrefSource(RouteAddress::Inet(source)));
            }
            Some(Target::Underlay) => header.kind = RouteType::Throw,
            Some(Target::Prohibited) => header.kind = RouteType::Prohibit,
            None => {
                header.kind = RouteType::Unreachable;
                attributes.push(RouteAttribute::Priority(FALLBACK_METRIC));
            }
        }
        route
    }
}

/// Deletes the interface `name` with its routes.
pub fn delete_interface(name: &str) -> io::Result<()> {
    let routing = Routing::new(name, 0);
    // Only an interface that an agent has configured has routes in this table.
    if !routing.read_state()?.installed.fallbacks.is_empty() {
        let mut link = LinkMessage::default();
        link.attributes.push(LinkAttribute::IfName(name.into()));
        delete_object(Message::DelLink(link))?;
    }
    routing.apply_difference(&routing.read_state()?.installed, &Configuration::default())
}

pub fn create_object(message: Message) -> io::Result<()> {
    send_request(NETLINK_ROUTE, message, NLM_F_CREATE | NLM_F_REPLACE)
}

pub fn delete_object(message: Message) -> io::Result<()> {
    ignore_absence(send_request(NETLINK_ROUTE, message, 0))
}
