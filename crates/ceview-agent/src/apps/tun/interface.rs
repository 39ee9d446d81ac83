//! Keeps the kernel's configuration equal to the plan for the node's view (R24, R27).
//!
//! The node's own task calls it between two packets, so an address and its routes exist before the
//! first packet that needs them, and before the node acknowledges.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Instant;

use anyhow::Context;
use ceview_model::control::PeerTarget;
use ceview_model::{Binding, Dependency, DependencyKind, FlowSummary, InterfaceReport, TCP};
use ceview_node::Node;
use ceview_tunnel::{HostConnections, OldFlowScan};
use ipnet::Ipv4Net;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use super::collisions::Collisions;
use super::conntrack::{
    delete_source_translations, list_connection_origins, list_masqueraded_connections,
    list_published_connections,
};
use super::firewall::Firewall;
use super::ingress::{IngressFilter, LinkScan};
use super::links::LinkRoles;
use super::local_flows::LocalFlows;
use super::nftables::Table;
use super::plan::Configuration;
use super::resolvers::{MeshResolvers, ResolverContext, list_resolvers};
use super::routing::{Routing, RoutingState, get_table};
use super::rules::set_rules;
use super::sockets::{abort_connections, list_bindings, list_open_connections};
use super::sysctl::is_forwarding_from;
use crate::log_limit::log_limited;

pub struct Interface {
    name: String,
    index: u32,
    routing: Routing,
    table: Table,
    ingress_filter: IngressFilter,
    /// Another thread fills it before each refresh, so that no packet waits for the scan.
    pub(super) link_scan: Arc<Mutex<Option<LinkScan>>>,
    wireguard_port: u16,
    controllers: BTreeSet<Ipv4Addr>,
    /// What the kernel has, or `None` if that has to be read again.
    installed: Option<Configuration>,
    /// The networks that an earlier run routed. The disk can be older than that run's view, so
    /// they stay routed until a controller has sent the ranges.
    inherited_ranges: BTreeSet<Ipv4Net>,
    dependencies: BTreeSet<Dependency>,
    pub resolvers: MeshResolvers,
    links: LinkRoles,
    is_forwarding: bool,
    /// The addresses in the ingress filters, or `None` if those have to be read again.
    filtered_addresses: Option<BTreeSet<Ipv4Addr>>,
    old_flows: Vec<FlowSummary>,
    /// The next `old_flows`, which a periodic refresh collects in several turns.
    scan: Option<OldFlowScan>,
    local_flows: LocalFlows,
    /// The addresses that connections used at the start. A retired one stays until `is_probed`,
    /// because deleting it would leave containers and peers without a reset.
    inherited_addresses: BTreeSet<Ipv4Addr>,
    is_probed: CancellationToken,
    /// The data plane has been told of the connections of an earlier run.
    has_listed_connections: bool,
}

impl Interface {
    pub(super) fn new(
        name: &str,
        index: u32,
        wireguard_port: u16,
        is_probed: CancellationToken,
    ) -> anyhow::Result<Self> {
        let mut interface = Self {
            name: name.into(),
            index,
            routing: Routing::new(name, index),
            table: Table::new(name),
            ingress_filter: IngressFilter::new(name),
            link_scan: Arc::default(),
            wireguard_port,
            controllers: BTreeSet::new(),
            installed: None,
            inherited_ranges: BTreeSet::new(),
            dependencies: BTreeSet::new(),
            links: LinkRoles::default(),
            is_forwarding: false,
            filtered_addresses: None,
            old_flows: Vec::new(),
            scan: None,
            resolvers: MeshResolvers::new(),
            local_flows: LocalFlows::default(),
            inherited_addresses: list_masqueraded_connections()
                .chain(list_published_connections())
                // The first update reports a failure of sock_diag.
                .chain(list_open_connections().unwrap_or_default())
                .map(|it| *it.local.ip())
                .collect(),
            is_probed,
            has_listed_connections: false,
        };
        // An agent on a kernel without policy routing or nftables fails here, and not later.
        interface.inherited_ranges = interface.read_kernel_state()?.fallbacks;
        Ok(interface)
    }

    /// Makes the next update read the kernel's state again, and exempt `controllers`.
    pub fn invalidate(&mut self, controllers: BTreeSet<Ipv4Addr>) {
        (self.controllers, self.installed) = (controllers, None);
    }

    /// Returns false until an update has succeeded.
    pub fn is_current(&self) -> bool {
        self.installed.is_some()
    }

    pub fn has_old_flows(&self) -> bool {
        !self.old_flows.is_empty()
    }

    /// Scans some of the flows of `node`, and returns whether [`Self::update_all`] has none left.
    pub fn advance_scan(&mut self, node: &Node, now: Instant) -> bool {
        node.data_plane().zip(node.client().view()).is_none_or(|(data_plane, view)| {
            let scan = self.scan.get_or_insert_with(|| data_plane.start_old_flow_scan());
            data_plane.advance_old_flow_scan(scan, view, now)
        })
    }

    /// Forgets the flows that were scanned under an earlier view.
    pub fn discard_scan(&mut self) {
        self.scan = None;
    }

    /// Follows the view and the flows of `node`, and gives it the interface's report.
    pub fn update_all(&mut self, node: &mut Node, now: Instant) -> anyhow::Result<()> {
        self.old_flows = node.list_old_flows(self.scan.take(), now);
        let Some(view) = node.client().view() else { return Ok(()) };
        let addresses = view.local.addresses;
        let routes_result = self.update_routes(node);
        let bindings = list_bindings().inspect_err(|_| self.installed = None);
        let bindings = bindings.context("cannot list sockets with sock_diag")?;
        if !self.has_listed_connections {
            let host = self.list_host_connections(&bindings);
            node.declare_connections(host.context("cannot list the TCP connections")?, now);
            self.has_listed_connections = true;
        }
        routes_result?;
        let dependencies = self.dependencies.iter().copied().collect();
        let report = InterfaceReport::new(addresses, &bindings, dependencies);
        node.set_interface_report(report, now);
        node.set_local_flows(&self.local_flows.flows, now);
        Ok(())
    }

    /// Follows the view of `node`, in which only peerings have changed since the last update.
    pub fn update_routes(&mut self, node: &mut Node) -> anyhow::Result<()> {
        // A node that was cut off can learn from a new peer's record that an address has moved.
        let ambiguous_flows = node.remove_ambiguous_flows(&mut self.old_flows, Instant::now());
        if !ambiguous_flows.is_empty() {
            tracing::warn!(flows = ?ambiguous_flows, "aborting flows whose address has a new owner");
            let pairs = BTreeSet::from_iter(ambiguous_flows.iter().map(|it| (it.local, it.remote)));
            abort_or_warn(|local, remote| pairs.contains(&(local, remote)));
        }
        if node.client().is_established() {
            node.inherit_ranges(std::mem::take(&mut self.inherited_ranges));
        }
        let Some(view) = node.client().view() else { return Ok(()) };
        let installed = match self.installed.take() {
            Some(installed) => installed,
            None => self.read_kernel_state()?,
        };
        let ranges = node.client().get_ranges().iter().chain(&self.inherited_ranges);
        let (own, ranges) = (view.local.addresses, &Vec::from_iter(ranges.copied()));
        let find_peer = |address| view.get_record(node.data_plane()?.find_peer(address)?);
        let is_peer = |address| find_peer(address).is_some();
        self.resolvers.node_addresses.extend(node.client().get_node_resolvers());
        let mut controllers = node.client().cluster().controllers.iter();
        let context = ResolverContext {
            own,
            ranges,
            dependencies: &self.dependencies,
            installed: &installed,
            needs_dns: !node.client().is_established()
                && controllers.any(|it| it.parse::<SocketAddr>().is_err()),
            can_resolve: ceview_proto::are_lookups_succeeding(),
            is_connected: node.client().is_established(),
            is_forwarding: node.is_forwarding(),
            now: Instant::now(),
        };
        let resolvers = self.resolvers.update_resolvers(&context, is_peer);
        let exempt = self.dependencies.iter().filter(|it| self.resolvers.is_exempt(it));
        let mut expected = Configuration::plan(
            own,
            ranges,
            (view.peers.values().flat_map(|peer| peer.record.addresses.iter()))
                .filter(|&address| !self.resolvers.takes_precedence(address)),
            &self.old_flows,
            &exempt.copied().collect(),
        );
        if !self.is_probed.is_cancelled() {
            let held = self.inherited_addresses.intersection(&installed.addresses);
            for &address in held.filter(|&&address| !own.contains(address) && !is_peer(address)) {
                expected.keep_address(address, &installed);
            }
        }
        let result = self.local_flows.update_flows(
            &view.local,
            &installed,
            &expected.addresses,
            &self.dependencies,
        );
        result.context("cannot list sockets with sock_diag")?;
        let held = self.local_flows.flows.iter().map(|flow| flow.local);
        expected.addresses.extend(held.filter(|&address| !is_peer(address)));
        let collisions =
            Collisions::find_all(&view.local, &expected.addresses, &self.dependencies, find_peer);
        self.protect_addresses(
            &(&installed.addresses | &expected.addresses),
            &expected,
            &collisions,
        )?;
        let result = self.routing.apply_difference(&installed, &expected);
        result.context("cannot edit addresses and routes")?;
        self.protect_addresses(&expected.addresses, &expected, &collisions)?;
        node.set_address_collision(collisions.error);
        node.set_node_resolvers(&self.resolvers.node_addresses);
        resolvers.into_iter().for_each(|it| node.request_peering(PeerTarget::Address(it)));
        if !installed.addresses.is_subset(&expected.addresses)
            || !installed.fallbacks.is_subset(&expected.fallbacks)
        {
            let is_usable = |configuration: &Configuration, local, remote| {
                configuration.addresses.contains(&local)
                    && (configuration.is_routed(remote)
                        || configuration.addresses.contains(&remote))
            };
            abort_or_warn(|local, remote| {
                is_usable(&installed, local, remote) && !is_usable(&expected, local, remote)
            });
        }
        let deleted = &installed.addresses - &expected.addresses;
        // An uplink can have the same address.
        let deleted = BTreeSet::from_iter(deleted.into_iter().filter(|&it| {
            !self
                .dependencies
                .contains(&Dependency { kind: DependencyKind::Endpoint, network: it.into() })
        }));
        if !deleted.is_empty()
            && let Err(error) = delete_source_translations(&deleted)
        {
            tracing::warn!(%error, "cannot delete the conntrack entries of a removed address");
        }
        self.installed = Some(expected);
        Ok(())
    }

    /// Lists the TCP connections through the interface, including those of containers.
    fn list_host_connections(
        &self,
        bindings: &BTreeSet<Binding>,
    ) -> std::io::Result<HostConnections> {
        let listeners =
            bindings.iter().filter(|it| it.listener.protocol == TCP && !it.address.is_loopback());
        let addresses = self.routing.read_state()?.installed.addresses;
        let sockets = list_open_connections()?.into_iter().map(|it| (it, None));
        let tracked = list_connection_origins().map(|(it, is_inbound)| (it, Some(is_inbound)));
        let own = sockets.chain(tracked).filter(|(it, _)| addresses.contains(it.local.ip()));
        Ok(HostConnections {
            connections: own.map(|(it, is_inbound)| ((it.local, it.remote), is_inbound)).collect(),
            listening_ports: listeners.map(|it| it.listener.port).collect(),
        })
    }

    /// Also restores the routing rules, and notices a change of the firewall.
    fn read_kernel_state(&mut self) -> anyhow::Result<Configuration> {
        set_rules(get_table(&self.name), Some(self.wireguard_port))
            .context("cannot add a routing rule")?;
        self.table.verify_table().context("cannot read the nftables rules")?;
        let state = self.routing.read_state().context("cannot read routes")?;
        self.routing.restore_local_routes(&state).context("cannot add a local route")?;
        let RoutingState { installed, mut dependencies, link_uses, .. } = state;
        let scan = self.link_scan.lock().take();
        let links = self.ingress_filter.load_links(scan).context("cannot list the interfaces")?;
        if let Some(own_link) = links.iter().find(|link| link.index == self.index) {
            own_link.limit_packet_size().context("cannot set the interface's MTU")?;
        }
        self.links = LinkRoles::classify_links(&links, &link_uses, self.index);
        for link in links {
            if !self.links.external_indexes.contains(&link.index) {
                self.set_ingress_filter(link.index, &BTreeSet::new());
            }
        }
        self.filtered_addresses = None;
        self.is_forwarding = is_forwarding_from(&self.name);
        let controllers = self.controllers.iter().map(|&it| (DependencyKind::Controller, it));
        let hosts = controllers.chain(list_resolvers().map(|it| (DependencyKind::Resolver, it)));
        dependencies.extend(hosts.map(|(kind, it)| Dependency { kind, network: it.into() }));
        dependencies.retain(|dependency| !dependency.network.addr().is_loopback());
        self.dependencies = dependencies;
        Ok(installed)
    }

    /// Keeps `addresses`, and whatever `plan` routes, off the external interfaces.
    fn protect_addresses(
        &mut self,
        addresses: &BTreeSet<Ipv4Addr>,
        plan: &Configuration,
        collisions: &Collisions,
    ) -> anyhow::Result<()> {
        let firewall = Firewall {
            interface_name: &self.name,
            wireguard_port: self.wireguard_port,
            is_forwarding: self.is_forwarding,
            routed_bridge_names: &self.links.routed_bridge_names,
            container_names: &self.links.container_names,
            addresses,
            collisions,
            restricted_hosts: &self.resolvers.list_restrictions(),
        };
        let ruleset = firewall.build_ruleset(plan.list_boundaries());
        self.table.install_ruleset(ruleset).context("cannot install the nftables rules")?;
        let addresses = addresses - &collisions.shared_addresses;
        if self.filtered_addresses.as_ref() != Some(&addresses) {
            for index in self.links.external_indexes.clone() {
                self.set_ingress_filter(index, &addresses);
            }
            self.filtered_addresses = Some(addresses);
        }
        Ok(())
    }

    /// On a kernel without `CONFIG_NET_CLS_BPF`, nftables alone drops these packets.
    fn set_ingress_filter(&mut self, link_index: u32, addresses: &BTreeSet<Ipv4Addr>) {
        if let Err(error) = self.ingress_filter.set_filter(link_index, addresses) {
            log_limited!(warn, link_index, %error, "cannot set the tc ingress filter");
        }
    }
}

/// A kernel without `CONFIG_INET_DIAG_DESTROY` lets the connections time out instead.
fn abort_or_warn(is_dead: impl Fn(Ipv4Addr, Ipv4Addr) -> bool) {
    if let Err(error) = abort_connections(is_dead) {
        tracing::warn!(%error, "cannot abort the connections on a removed address");
    }
}
