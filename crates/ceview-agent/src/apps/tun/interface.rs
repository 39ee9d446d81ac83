//! Keeps the kernel's configuration equal to the plan for the node's view (R24, R27).
//!
//! The node's own task calls it between two packets, so an address and its routes exist before the
//! first packet that needs them, and before the node acknowledges.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::time::Instant;

use anyhow::Context;
use ceview_model::{Dependency, DependencyKind, FlowSummary, InterfaceReport};
use ceview_node::Node;
use resolv_conf::ScopedIp;

use super::firewall::Firewall;
use super::plan::Configuration;
use super::routing::Routing;
use super::sockets::{abort_connections, list_listeners};

/// systemd-resolved lists its upstream servers in the second file.
const RESOLVER_PATHS: [&str; 2] = ["/etc/resolv.conf", "/run/systemd/resolve/resolv.conf"];

pub struct Interface {
    routing: Routing,
    firewall: Firewall,
    wireguard_port: u16,
    controllers: BTreeSet<Ipv4Addr>,
    /// What the kernel has, or `None` if that has to be read again.
    installed: Option<Configuration>,
    dependencies: BTreeSet<Dependency>,
    /// The addresses in the firewall's rules, or `None` if the rules have to be installed.
    protected_addresses: Option<BTreeSet<Ipv4Addr>>,
    old_flows: Vec<FlowSummary>,
}

impl Interface {
    pub(super) fn new(name: &str, index: u32, wireguard_port: u16) -> anyhow::Result<Self> {
        let mut interface = Self {
            routing: Routing::new(name, index),
            firewall: Firewall::new(name),
            wireguard_port,
            controllers: BTreeSet::new(),
            installed: None,
            dependencies: BTreeSet::new(),
            protected_addresses: None,
            old_flows: Vec::new(),
        };
        // An agent on a kernel without policy routing or nftables fails here, and not later.
        let installed = interface.read_kernel_state()?;
        interface.protect_addresses(installed.addresses)?;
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

    /// Follows the view and the flows of `node`, and gives it the interface's report.
    pub fn update_all(&mut self, node: &mut Node, now: Instant) -> anyhow::Result<()> {
        let ambiguous_flows;
        (self.old_flows, ambiguous_flows) = node.partition_old_flows(now);
        let Some(view) = node.client().view() else { return Ok(()) };
        if !ambiguous_flows.is_empty() {
            tracing::warn!(flows = ?ambiguous_flows, "aborting flows whose address has a new owner");
            let pairs = BTreeSet::from_iter(ambiguous_flows.iter().map(|it| (it.local, it.remote)));
            abort_or_warn(|local, remote| pairs.contains(&(local, remote)));
        }
        self.update_routes(node)?;
        let listeners = list_listeners(view.local.addresses).inspect_err(|_| self.installed = None);
        let report = InterfaceReport {
            listeners: Vec::from_iter(listeners.context("cannot list sockets with sock_diag")?),
            dependencies: self.dependencies.iter().copied().collect(),
        };
        node.set_interface_report(report, now);
        Ok(())
    }

    /// Follows the view of `node`, in which only peerings have changed since the last update.
    pub fn update_routes(&mut self, node: &Node) -> anyhow::Result<()> {
        let Some(view) = node.client().view() else { return Ok(()) };
        let installed = match self.installed.take() {
            Some(installed) => installed,
            None => self.read_kernel_state()?,
        };
        let expected = Configuration::plan(
            view.local.addresses,
            node.client().get_ranges(),
            view.peers.values().flat_map(|peer| peer.record.addresses.iter()),
            &self.old_flows,
            &self.dependencies,
        );
        self.protect_addresses(&installed.addresses | &expected.addresses)?;
        let result = self.routing.apply_difference(&installed, &expected);
        result.context("cannot edit addresses and routes")?;
        self.protect_addresses(expected.addresses.clone())?;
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
        self.installed = Some(expected);
        Ok(())
    }

    /// Also restores the routing rule, and notices a missing firewall.
    fn read_kernel_state(&mut self) -> anyhow::Result<Configuration> {
        self.routing.set_rule(Some(self.wireguard_port)).context("cannot add a routing rule")?;
        if !self.firewall.has_rules().context("cannot read the nftables rules")? {
            self.protected_addresses = None;
        }
        let (installed, mut dependencies) =
            self.routing.read_state().context("cannot read routes")?;
        let controllers = self.controllers.iter().map(|&it| (DependencyKind::Controller, it));
        let hosts = controllers.chain(list_resolvers().map(|it| (DependencyKind::Resolver, it)));
        dependencies.extend(hosts.map(|(kind, it)| Dependency { kind, network: it.into() }));
        dependencies.retain(|dependency| !dependency.network.addr().is_loopback());
        self.dependencies = dependencies;
        Ok(installed)
    }

    fn protect_addresses(&mut self, addresses: BTreeSet<Ipv4Addr>) -> anyhow::Result<()> {
        if self.protected_addresses.as_ref() != Some(&addresses) {
            let result = self.firewall.install_table(&addresses, self.wireguard_port);
            result.context("cannot install the nftables rules")?;
            self.protected_addresses = Some(addresses);
        }
        Ok(())
    }
}

/// A kernel without `CONFIG_INET_DIAG_DESTROY` lets the connections time out instead.
fn abort_or_warn(is_dead: impl Fn(Ipv4Addr, Ipv4Addr) -> bool) {
    if let Err(error) = abort_connections(is_dead) {
        tracing::warn!(%error, "cannot abort the connections on a removed address");
    }
}

fn list_resolvers() -> impl Iterator<Item = Ipv4Addr> {
    let files = RESOLVER_PATHS.into_iter().flat_map(std::fs::read);
    let servers = files.flat_map(|it| resolv_conf::Config::parse_with_errors(&it).0.nameservers);
    servers.filter_map(|server| match server {
        ScopedIp::V4(address) => Some(address),
        ScopedIp::V6(..) => None,
    })
}
