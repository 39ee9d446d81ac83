//! Keeps the kernel's configuration equal to the plan for the node's view (R24, R27). It blocks.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::sync::Arc;

use anyhow::Context;
use ceview_model::{Addresses, Dependency, DependencyKind, LegacyState, Listener, TCP};
use ceview_tunnel::HostConnections;
use ipnet::Ipv4Net;
use tokio_util::sync::CancellationToken;

use super::boot::BootRecord;
use super::bypass::{get_dns_port, list_dns_upstreams};
use super::collisions::{Collisions, describe_collision};
use super::conntrack::{
    Masquerades, delete_source_translations, list_connection_origins, list_masqueraded_connections,
    list_published_connections,
};
use super::firewall::{Firewall, build_legacy_ruleset};
use super::ingress::{IngressFilter, SourceRule};
use super::legacy_link::{LegacyLink, LegacyLinkStatus};
use super::links::{LinkRoles, list_links, set_loose_reverse_path_filter};
use super::local_flows::LocalFlows;
use super::nftables::Table;
use super::plan::{AddressSpace, Configuration};
use super::resolvers::list_resolvers;
use super::routing::{Routing, RoutingState, get_table};
use super::rules::set_rules;
use super::sockets::{Connection, abort_connections, list_bindings, list_open_connections};
use super::sysctl::is_forwarding_from;
use super::update::{KernelSnapshot, NodeSnapshot};
use super::version_5::list_local_exceptions;
use crate::log_limit::log_limited;

/// Another interface uses an address of the mesh, and would lose its network to the mesh's routes.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct AddressInUse(smol_str::SmolStr);

pub struct Interface {
    name: String,
    index: u32,
    routing: Routing,
    table: Table,
    legacy_table: Table,
    ingress_filter: IngressFilter,
    wireguard_port: u16,
    /// The addresses of the controllers' host names.
    pub controllers: BTreeSet<Ipv4Addr>,
    local_flows: LocalFlows,
    /// The addresses that connections used at the start. A retired one stays until `is_probed`,
    /// because deleting it would leave containers and peers without a reset.
    inherited_addresses: BTreeSet<Ipv4Addr>,
    is_probed: CancellationToken,
    /// The addresses that [`Self::delete_translations`] has yet to handle.
    deleted_addresses: BTreeSet<Ipv4Addr>,
    has_applied_snapshot: bool,
    has_listed_connections: bool,
    /// A successor configures the kernel.
    pub is_released: bool,
    legacy_link: Option<Arc<LegacyLink>>,
    /// That of the last snapshot.
    legacy_state: Option<LegacyState>,
    /// Absent in a program that embeds the node.
    boot_record: Option<BootRecord>,
}

/// What the machine has when an update starts.
struct Machine {
    installed: Configuration,
    dependencies: Vec<Dependency>,
    links: LinkRoles,
    legacy_addresses: BTreeSet<Ipv4Addr>,
}

impl Interface {
    pub fn new(
        name: &str,
        index: u32,
        wireguard_port: u16,
        is_probed: CancellationToken,
        legacy_link: Option<Arc<LegacyLink>>,
        boot_record: Option<BootRecord>,
    ) -> Self {
        Self {
            name: name.into(),
            index,
            routing: Routing::new(name, index),
            table: Table::new(name),
            legacy_table: Table::new_legacy(name),
            ingress_filter: IngressFilter::new(name),
            wireguard_port,
            controllers: BTreeSet::new(),
            local_flows: LocalFlows::default(),
            inherited_addresses: BTreeSet::new(),
            is_probed,
            deleted_addresses: BTreeSet::new(),
            has_applied_snapshot: false,
            has_listed_connections: false,
            is_released: false,
            legacy_link,
            legacy_state: None,
            boot_record,
        }
    }

    /// Returns the networks that an earlier run routed.
    pub fn read_earlier_run(&mut self) -> anyhow::Result<BTreeSet<Ipv4Net>> {
        self.inherited_addresses = list_masqueraded_connections()
            .chain(list_published_connections())
            // The first update reports a failure to list sockets.
            .chain(list_open_connections().unwrap_or_default())
            .map(|it| *it.local.ip())
            .collect();
        // An agent on a kernel without policy routing or nftables fails here, and not later.
        Ok(self.read_machine()?.installed.fallbacks)
    }

    /// Like [`Self::read_earlier_run`], but edits nothing, because the predecessor may still resume.
    pub fn continue_predecessor(
        &mut self,
        has_applied_snapshot: bool,
    ) -> anyhow::Result<BTreeSet<Ipv4Net>> {
        self.has_applied_snapshot = has_applied_snapshot;
        Ok(self.routing.read_state()?.installed.fallbacks)
    }

    /// Configures the kernel for `node`. Fails with [`AddressInUse`] only before its first success.
    pub fn apply_snapshot(&mut self, mut node: NodeSnapshot) -> anyhow::Result<KernelSnapshot> {
        anyhow::ensure!(!self.is_released, "another process has the interface");
        node.peers.sort_unstable();
        if !node.ambiguous_pairs.is_empty() {
            abort_or_warn(|local, remote| node.ambiguous_pairs.contains(&(local, remote)));
        }
        self.legacy_state = Some(node.local.legacy);
        let mut machine = self.read_machine()?;
        // At state version 5, a resolver's packets would leave the tunnel.
        if node.exclusions.is_some() {
            for &address in list_dns_upstreams() {
                let dependency =
                    Dependency { kind: DependencyKind::Resolver, network: address.into() };
                if let Err(index) = machine.dependencies.binary_search(&dependency) {
                    machine.dependencies.insert(index, dependency);
                }
            }
        }
        let Machine { installed, dependencies, links, .. } = &machine;
        let legacy_link = self.attach_legacy_link(&node, &machine)?;
        if let Addresses::Single(address) = node.local.addresses
            && !self.has_applied_snapshot
            && is_underlay_address(dependencies, address)
            && !links.uplink_addresses.contains(&address)
        {
            let (name, kind) = (&node.local.identity.name, DependencyKind::Endpoint);
            let collision = describe_collision(address, name, kind);
            let message = format!(
                "{collision}, or name the interface of a mesh to adopt in --legacy-interface"
            );
            return Err(AddressInUse(message.into()).into());
        }
        let expected = self.plan_configuration(&node, &machine)?;
        let collisions = Collisions {
            legacy_link,
            ..Collisions::find_all(&node, &expected, dependencies, &links.uplink_addresses)
        };
        self.check_first_start(&machine, &expected, &collisions)?;
        let boot_record = self.boot_record.as_ref().filter(|_| !self.has_applied_snapshot);
        let former_name = boot_record.and_then(BootRecord::find_unused_name);
        if let Some(record) = &self.boot_record {
            // Until a node filters an old mesh, a reboot returns its programs to that mesh.
            let uses_old_mesh = self.legacy_link.is_some() && self.is_observing();
            record.set_names((!uses_old_mesh).then_some(&self.name), self.get_transit_name());
        }
        self.guard_legacy_link()
            .context("cannot install the nftables rules for --legacy-interface")?;
        let addresses = &installed.addresses | &expected.addresses;
        // At the first start on an old mesh, programs already send to the range, and the firewall would
        // fail their calls until the routes exist. The address is exposed no more than before the start.
        let is_range_in_use =
            installed.addresses.is_empty() && !machine.legacy_addresses.is_empty();
        if !is_range_in_use {
            self.protect_addresses(&addresses, &expected, &collisions, &machine)?;
        }
        // The new routes make the kernel forget the connections of containers, and who has opened them.
        let origins =
            Vec::from_iter(is_range_in_use.then(list_connection_origins).into_iter().flatten());
        let masquerades =
            is_range_in_use.then(|| Masquerades::list_entries(&machine.legacy_addresses));
        let result = self.routing.apply_difference(installed, &expected);
        result.context("cannot edit addresses and routes")?;
        // The routes that closed the ranges under an earlier name would precede these.
        former_name.as_deref().map_or(Ok(()), super::remove_interface)?;
        if is_range_in_use || addresses != expected.addresses {
            self.protect_addresses(&expected.addresses, &expected, &collisions, &machine)?;
        }
        if let Some(Err(error)) = masquerades.map(Masquerades::unbind_entries) {
            tracing::warn!(%error, "cannot keep the conntrack entries of the containers' connections");
        }
        abort_lost_connections(installed, &expected);
        let deleted = installed.addresses.difference(&expected.addresses).copied();
        self.deleted_addresses.extend(deleted.filter(|&it| !is_underlay_address(dependencies, it)));
        let bindings = list_bindings().context("cannot list sockets")?;
        let mut inherited_connections = (!self.has_listed_connections)
            .then(|| list_host_connections(&expected.addresses, origins))
            .transpose()
            .context("cannot list the connections")?;
        if self.legacy_link.is_some() && installed.addresses.is_empty() {
            // These connections are older than any agent on this machine, so nothing has a record.
            let listeners = BTreeSet::from_iter(
                bindings.iter().filter(|it| !it.address.is_loopback()).map(|it| it.listener),
            );
            for ((local, _), is_inbound) in
                inherited_connections.iter_mut().flat_map(|it| &mut it.connections)
            {
                is_inbound.get_or_insert(
                    listeners.contains(&Listener { protocol: TCP, port: local.port() }),
                );
            }
        }
        (self.has_applied_snapshot, self.has_listed_connections) = (true, true);
        Ok(KernelSnapshot {
            sequence: node.sequence,
            installed: expected,
            dependencies: machine.dependencies,
            collisions,
            bindings,
            local_flows: self.local_flows.flows.clone(),
            inherited_connections,
        })
    }

    /// Fails before the first update, and so leaves the old mesh alone, if the node could not use it.
    fn attach_legacy_link(
        &self,
        node: &NodeSnapshot,
        Machine { legacy_addresses, .. }: &Machine,
    ) -> anyhow::Result<Option<LegacyLinkStatus>> {
        let Some(link) = &self.legacy_link else { return Ok(None) };
        let (address, state, name) = (node.local.addresses.active(), node.local.legacy, &link.name);
        let has_address = legacy_addresses.contains(&address);
        let obstacle = match legacy_addresses.first() {
            _ if self.has_applied_snapshot || state == LegacyState::Retired => None,
            _ if node.exclusions.is_none() => {
                Some("needs state version 6; run `ceview controller finalize-upgrade`".into())
            }
            _ if !matches!(node.local.addresses, Addresses::Single(_)) => {
                Some("cannot start during a renumber".into())
            }
            Some(other) if !has_address => Some(format!(
                "has address={other}, and node={} has address={address}; remove the node, and import it \
                 with the machine's address",
                node.local.identity.name
            )),
            _ => None,
        };
        if let Some(obstacle) = obstacle {
            return Err(AddressInUse(format!("--legacy-interface {name} {obstacle}").into()).into());
        }
        if !self.has_applied_snapshot {
            // The routes to the networks behind peers use the old interface, and their replies this one.
            set_loose_reverse_path_filter(self.index).context("cannot set rp_filter")?;
        }
        if let Some(index) = self.routing.legacy_index {
            link.attach_sockets(index, address).context("cannot bind to --legacy-interface")?;
        }
        Ok(Some(LegacyLinkStatus { name: name.clone(), state, has_address }))
    }

    /// Fails if the first routes on this machine would end a session from another network, such as that
    /// of the administrator who has started the agent and could then not repair it.
    fn check_first_start(
        &self,
        Machine { installed, dependencies, .. }: &Machine,
        expected: &Configuration,
        collisions: &Collisions,
    ) -> anyhow::Result<()> {
        let has_run = |record: &BootRecord| !matches!(record.read_name(), Ok(None));
        if self.has_applied_snapshot
            || !installed.fallbacks.is_empty()
            || self.boot_record.as_ref().is_some_and(has_run)
        {
            return Ok(());
        }
        let bindings = list_bindings().context("cannot list sockets")?;
        let is_served = |port| {
            port != self.wireguard_port
                && bindings.iter().any(|it| it.listener == Listener { protocol: TCP, port })
        };
        let mut connections = list_open_connections().context("cannot list sockets")?.into_iter();
        let Some(Connection { local, remote }) = connections.find(|it| {
            is_served(it.local.port())
                && is_underlay_address(dependencies, *it.local.ip())
                && !is_underlay_address(dependencies, *it.remote.ip())
                && expected.is_routed(*it.remote.ip())
        }) else {
            return Ok(());
        };
        let mut captured = collisions.captured.iter().map(|it| it.network);
        let network = captured.find(|it| it.contains(remote.ip())).unwrap_or((*remote.ip()).into());
        let message = format!(
            "--tun would end the connection from {remote} to {local}, because network={network} is in \
             the mesh's range; run `ceview range exclude {network}`, or close that connection to give \
             the network up"
        );
        Err(AddressInUse(message.into()).into())
    }

    /// Leaves the old mesh only the path through the node's filter, unless the node observes.
    fn guard_legacy_link(&mut self) -> std::io::Result<()> {
        match &self.legacy_link {
            Some(link) if !self.is_observing() => {
                let ruleset = build_legacy_ruleset(&link.name, self.get_transit_name().is_some());
                self.legacy_table.verify_table()?;
                self.legacy_table.install_ruleset(ruleset)
            }
            None if self.has_applied_snapshot => Ok(()),
            _ => self.legacy_table.delete_table(),
        }
    }

    fn is_observing(&self) -> bool {
        matches!(self.legacy_state, Some(LegacyState::Absent | LegacyState::Observing))
    }

    /// Returns the name of the interface of an old mesh, until that is retired.
    fn get_transit_name(&self) -> Option<&str> {
        let link = self.legacy_link.as_ref();
        link.filter(|_| self.legacy_state != Some(LegacyState::Retired)).map(|link| &*link.name)
    }

    /// Deletes the conntrack entries of the deleted addresses. That can take seconds, and no
    /// acknowledgement depends on it.
    pub fn delete_translations(&mut self) {
        let deleted = std::mem::take(&mut self.deleted_addresses);
        if !deleted.is_empty()
            && let Err(error) = delete_source_translations(&deleted)
        {
            tracing::warn!(%error, "cannot delete the conntrack entries of a removed address");
        }
    }

    fn plan_configuration(
        &mut self,
        node: &NodeSnapshot,
        Machine { installed, dependencies, legacy_addresses, .. }: &Machine,
    ) -> anyhow::Result<Configuration> {
        let (own, is_peer) = (node.local.addresses, |address| node.find_peer(address).is_some());
        let exclusions = match &node.exclusions {
            Some(exclusions) => &exclusions.prefixes,
            None => &list_local_exceptions(&node.ranges, dependencies, &node.node_resolvers),
        };
        // Programs have used the range of an old mesh before, and a reboot returns them to that mesh.
        let mut unstored_ranges = node.storage.unstored_ranges.clone();
        unstored_ranges.retain(|range| !legacy_addresses.iter().any(|it| range.contains(it)));
        let unstored_ranges = &unstored_ranges;
        let space = AddressSpace { ranges: &node.ranges, unstored_ranges, exclusions };
        // At state version 5, the controllers' own traffic can depend on an address that a peer has.
        let peer_addresses = (node.peers.iter().map(|peer| peer.0))
            .filter(|address| node.exclusions.is_some() || !self.controllers.contains(address));
        let mut expected = Configuration::plan(own, space, peer_addresses, &node.old_flows);
        if !self.is_probed.is_cancelled() {
            let held = self.inherited_addresses.intersection(&installed.addresses);
            for &address in held.filter(|&&address| !own.contains(address) && !is_peer(address)) {
                expected.keep_address(address, installed);
            }
        }
        self.local_flows
            .update_flows(&node.local, installed, &expected.addresses, dependencies)
            .context("cannot list sockets")?;
        let held = self.local_flows.flows.iter().map(|flow| flow.local);
        expected.addresses.extend(held.filter(|&address| !is_peer(address)));
        Ok(expected)
    }

    /// Also restores the routing rules, and notices a change of the firewall.
    fn read_machine(&mut self) -> anyhow::Result<Machine> {
        let all_links = list_links().context("cannot list the interfaces")?;
        if let Some(LegacyLink { name, .. }) = self.legacy_link.as_deref() {
            let link = all_links.iter().find(|link| link.name == name.as_bytes());
            self.routing.legacy_index = link.filter(|it| it.is_ip_tunnel).map(|link| link.index);
        }
        let state = self.routing.read_state().context("cannot read routes")?;
        let endpoints = state.dependencies.iter().filter(|it| it.kind == DependencyKind::Endpoint);
        let underlay_addresses = (endpoints.map(|it| it.network.addr()))
            .filter(|it| !it.is_loopback() && !state.installed.addresses.contains(it));
        set_rules(
            get_table(&self.name),
            &Vec::from_iter(underlay_addresses),
            self.get_transit_name(),
            // A start that is then refused must not stop a hub's forwarding.
            !self.has_applied_snapshot,
        )
        .context("cannot add a routing rule")?;
        self.table.verify_table().context("cannot read the nftables rules")?;
        self.routing.restore_local_routes(&state).context("cannot add a local route")?;
        let RoutingState { installed, mut dependencies, link_uses, legacy_addresses, .. } = state;
        if let Some(own_link) = all_links.iter().find(|link| link.index == self.index) {
            let legacy = all_links.iter().find(|it| Some(it.index) == self.routing.legacy_index);
            own_link.limit_packet_size(legacy).context("cannot set the interface's MTU")?;
        }
        let links = LinkRoles::classify_links(&all_links, &link_uses, self.index);
        for link in all_links.iter().filter(|it| !links.external_indexes.contains(&it.index)) {
            self.set_ingress_filter(link.index, &BTreeSet::new(), None);
        }
        let controllers = self.controllers.iter().map(|&it| (DependencyKind::Controller, it));
        let hosts = controllers.chain(list_resolvers().map(|it| (DependencyKind::Resolver, it)));
        dependencies.extend(hosts.map(|(kind, it)| Dependency { kind, network: it.into() }));
        dependencies.retain(|dependency| !dependency.network.addr().is_loopback());
        Ok(Machine {
            installed,
            dependencies: dependencies.into_iter().collect(),
            links,
            legacy_addresses,
        })
    }

    /// Keeps `addresses`, and whatever `plan` routes, off the external interfaces.
    fn protect_addresses(
        &mut self,
        addresses: &BTreeSet<Ipv4Addr>,
        plan: &Configuration,
        collisions: &Collisions,
        Machine { links, dependencies, .. }: &Machine,
    ) -> anyhow::Result<()> {
        let firewall = Firewall {
            interface_name: &self.name,
            wireguard_port: self.wireguard_port,
            dns_port: get_dns_port(),
            is_forwarding: is_forwarding_from(&self.name),
            routed_bridge_names: &links.routed_bridge_names,
            container_names: &links.container_names,
            addresses,
            collisions,
            transit_name: self.get_transit_name(),
            is_observing: self.is_observing(),
        };
        let endpoints = dependencies.iter().filter(|it| it.kind == DependencyKind::Endpoint);
        // The peers' packets also arrive on the interface of an old mesh.
        let source_rule = firewall.transit_name.is_none().then(|| SourceRule {
            boundaries: plan.list_boundaries(),
            destinations: endpoints.map(|it| it.network.addr()).collect(),
            wireguard_port: firewall.wireguard_port,
            dns_port: firewall.dns_port,
        });
        let ruleset = firewall.build_ruleset(plan.list_boundaries());
        self.table.install_ruleset(ruleset).context("cannot install the nftables rules")?;
        let addresses = addresses - &collisions.shared_addresses;
        for &index in &links.external_indexes {
            self.set_ingress_filter(index, &addresses, source_rule.as_ref());
        }
        Ok(())
    }

    /// On a kernel without `CONFIG_NET_CLS_BPF`, nftables alone drops these packets.
    fn set_ingress_filter(
        &self,
        link_index: u32,
        addresses: &BTreeSet<Ipv4Addr>,
        source_rule: Option<&SourceRule>,
    ) {
        if let Err(error) = self.ingress_filter.set_filter(link_index, addresses, source_rule) {
            log_limited!(warn, link_index, %error, "cannot set the tc ingress filter");
        }
    }
}

fn is_underlay_address(dependencies: &[Dependency], address: Ipv4Addr) -> bool {
    dependencies.contains(&Dependency { kind: DependencyKind::Endpoint, network: address.into() })
}

/// Lists the TCP connections on `addresses`, including those of containers. `earlier_origins` are from
/// [`list_connection_origins`].
fn list_host_connections(
    addresses: &BTreeSet<Ipv4Addr>,
    earlier_origins: Vec<(Connection, bool)>,
) -> std::io::Result<HostConnections> {
    let sockets = list_open_connections()?.into_iter().map(|it| (it, None));
    let tracked = list_connection_origins()
        .chain(earlier_origins)
        .map(|(it, is_inbound)| (it, Some(is_inbound)));
    let own = sockets.chain(tracked).filter(|(it, _)| addresses.contains(it.local.ip()));
    Ok(HostConnections {
        connections: own.map(|(it, is_inbound)| ((it.local, it.remote), is_inbound)).collect(),
    })
}

/// Aborts the connections that `installed` could carry, and `expected` cannot.
fn abort_lost_connections(installed: &Configuration, expected: &Configuration) {
    let is_usable = |configuration: &Configuration, local, remote| {
        configuration.addresses.contains(&local)
            && (configuration.is_routed(remote) || configuration.addresses.contains(&remote))
    };
    if !installed.addresses.is_subset(&expected.addresses)
        || installed.list_boundaries() != expected.list_boundaries()
    {
        abort_or_warn(|local, remote| {
            is_usable(installed, local, remote) && !is_usable(expected, local, remote)
        });
    }
}

/// A kernel without `CONFIG_INET_DIAG_DESTROY` lets the connections time out instead.
fn abort_or_warn(is_dead: impl Fn(Ipv4Addr, Ipv4Addr) -> bool) {
    if let Err(error) = abort_connections(is_dead) {
        tracing::warn!(%error, "cannot abort the connections on a removed address");
    }
}
