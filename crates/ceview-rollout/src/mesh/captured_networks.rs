//! Lists the machines' other networks that lie in the mesh's ranges and are not excluded (R27).
//!
//! The nodes' reports are the source. They only inform the operator, who also has to accept the
//! exclusions that the upgrade to state version 6 makes of them.

use std::collections::BTreeMap;

use ceview_model::{
    Capability, Dependency, DependencyKind, DeviceLink, InterfaceReport, iter_supernets,
};
use ipnet::Ipv4Net;

use crate::events::format_examples;
use crate::exclusions::MAX_EXCLUSION_COUNT;
use crate::{AddressPlan, Behavior, ExclusionOrigin, Mesh, Node, Observer, Refusal};

impl Mesh {
    /// Maps each such network to the nodes that report it. No node has to report a controller.
    pub fn list_captured_networks(&self) -> BTreeMap<Dependency, Vec<&Node>> {
        let mut networks = self.list_networks_in_ranges();
        networks.retain(|dependency, _| !self.exclusions.is_excluded(dependency.network));
        networks
    }

    /// Iterates over the nodes whose truncated report may omit a subnet that is in a range.
    pub fn iter_nodes_with_omitted_subnets(&self) -> impl Iterator<Item = &Node> {
        let ranges = self.list_ranges();
        self.iter_interfaces().filter_map(move |(node, interface)| {
            let overlaps_range = |&[first, last]: &[_; 2]| {
                ranges.iter().any(|range| first <= range.broadcast() && range.network() <= last)
            };
            let is_in_mesh = |network| {
                ranges.iter().any(|range| range.contains(&network))
                    && !self.exclusions.is_excluded(network)
            };
            let can_precede_subnet = |it: &Dependency| match node
                .release
                .capabilities
                .contains(Capability::Exclusions)
            {
                true => it.has_report_priority(is_in_mesh),
                false => it.kind != DependencyKind::Route,
            };
            (interface.route_spans.iter().any(overlaps_range)
                && interface.dependencies.last().is_none_or(can_precede_subnet))
            .then_some(node)
        })
    }

    fn list_networks_in_ranges(&self) -> BTreeMap<Dependency, Vec<&Node>> {
        let (ranges, mut captured) = (self.list_ranges(), BTreeMap::<_, Vec<_>>::new());
        for (node, interface) in self.iter_interfaces() {
            let all = &interface.dependencies;
            for &dependency in all {
                if ranges.iter().any(|&range| dependency.is_captured_by(range, all))
                    && !self.is_resolver_node(dependency, node)
                {
                    captured.entry(dependency).or_default().push(node);
                }
            }
        }
        for (dependency, device) in self.iter_device_lans() {
            if ranges.iter().any(|range| range.contains(&dependency.network)) {
                captured.entry(dependency).or_default().push(device);
            }
        }
        for address in self.controller_hosts.values().flatten() {
            if ranges.iter().any(|range| range.contains(address)) {
                let (kind, network) = (DependencyKind::Controller, Ipv4Net::from(*address));
                captured.entry(Dependency { kind, network }).or_default();
            }
        }
        captured
    }

    /// Iterates over the LAN devices, each with its subnet, or with its address if no gateway reports that.
    fn iter_device_lans(&self) -> impl Iterator<Item = (Dependency, &Node)> {
        let is_supported = self.common.version.supports(Behavior::DeviceRoutes);
        let devices = self.devices.devices.iter().take_while(move |_| is_supported);
        devices.filter_map(|(&node_id, device)| {
            let DeviceLink::Lan(address) = device.link else { return None };
            let mut gateways = self.devices.groups[&device.via].key_holders.iter();
            let find_lan =
                |id| self.devices.gateways.get(id)?.lan.filter(|it| it.contains(&address));
            let network = gateways.find_map(find_lan).unwrap_or(address.into());
            Some((
                Dependency { kind: DependencyKind::Subnet, network },
                &self.common.members[node_id],
            ))
        })
    }

    /// Lists what the withdrawal of `prefixes` would add to [`Self::list_captured_networks`].
    pub fn list_networks_captured_without(
        &self,
        prefixes: &[Ipv4Net],
    ) -> BTreeMap<Dependency, Vec<&Node>> {
        let mut remaining = self.exclusions.clone();
        prefixes.iter().for_each(|&prefix| remaining.withdraw(prefix));
        let mut networks = self.list_networks_in_ranges();
        networks.retain(|Dependency { network, .. }, nodes| {
            !nodes.is_empty()
                && self.exclusions.is_excluded(*network)
                && !remaining.is_excluded(*network)
        });
        networks
    }

    /// Refuses a `plan` whose new range would take a network from a machine.
    pub(super) fn validate_captured_networks(&self, plan: &AddressPlan) -> Result<(), Refusal> {
        if plan.is_within_range() || !self.common.version.supports(Behavior::AddressExclusions) {
            return Ok(());
        }
        let (range, mut captured) = (plan.new_range, BTreeMap::new());
        for (node, InterfaceReport { dependencies, route_spans, .. }) in self.iter_interfaces() {
            let listed = dependencies.iter().filter(|it| it.is_captured_by(range, dependencies));
            // A route that the report only summarizes can start at any address of its span.
            let summarized = route_spans.iter().filter_map(|&[first, last]| {
                let (first, last) = (first.max(range.network()), last.min(range.broadcast()));
                let mut networks = iter_supernets(first.into()).filter(|_| first <= last);
                let network = networks.find(|it| it.contains(&last))?;
                Some(Dependency { kind: DependencyKind::Route, network })
            });
            for dependency in listed.copied().chain(summarized) {
                if !self.exclusions.is_excluded(dependency.network) {
                    captured.entry(dependency).or_insert(node.name());
                }
            }
        }
        for (dependency @ Dependency { network, .. }, device) in self.iter_device_lans() {
            if range.contains(&network) && !self.exclusions.is_excluded(network) {
                captured.entry(dependency).or_insert(device.name());
            }
        }
        let Some((first, _)) = captured.first_key_value() else { return Ok(()) };
        let causes = captured.iter().map(|(Dependency { kind, network }, name)| match kind {
            DependencyKind::Route => format!("{name} would lose its route to {network}"),
            _ => format!("{name} would lose its {kind} {network}"),
        });
        let message = format!("cannot renumber to {range}: {}", format_examples(causes, "; "));
        Err(Refusal::conflict(message).with_help(format!(
            "use another range, or first exclude those networks, as in `ceview range exclude {}`",
            first.network
        )))
    }

    /// Returns whether `dependency` is a resolver that `client` reaches through the tunnel. At state
    /// version 5, that is certain only for a peer.
    fn is_resolver_node(&self, Dependency { kind, network }: Dependency, client: &Node) -> bool {
        kind == DependencyKind::Resolver
            && self.addresses.get_owner(network.addr()).is_some_and(|owner| {
                self.common.version.supports(Behavior::AddressExclusions)
                    || owner == client.id()
                    || self.common.peerings.are_peered(client.id(), owner)
            })
    }

    /// Lists what agents keep outside the tunnel at state version 5, each with the nodes that depend on
    /// it, and with the cause if it cannot become an exclusion.
    fn plan_upgrade_exclusions(&self) -> Vec<(Dependency, Vec<&Node>, Option<String>)> {
        let mut captured = self.list_captured_networks();
        let ranges = self.list_ranges();
        captured.retain(|it, _| it.kind != DependencyKind::Route && !ranges.contains(&it.network));
        let mut count = 0;
        let plan =
            captured.into_iter().map(|(dependency @ Dependency { kind, network }, nodes)| {
                let former_owner = (self.find_node_by_address(network.addr()))
                    .filter(|_| kind == DependencyKind::Resolver);
                let cause = match (self.validate_exclusion(network), former_owner) {
                    (Err(refusal), _) => Some(refusal.message.to_string()),
                    (Ok(()), Some(owner)) => {
                        Some(format!("it was the address of {}", owner.name()))
                    }
                    _ if count == MAX_EXCLUSION_COUNT => {
                        Some(format!("{count} exclusions are the limit"))
                    }
                    _ => None,
                };
                count += usize::from(cause.is_none());
                (dependency, nodes, cause)
            });
        plan.collect()
    }

    pub(super) fn list_exclusion_warnings(&self) -> Vec<String> {
        let plan = self.plan_upgrade_exclusions().into_iter();
        let mut warnings = Vec::from_iter(plan.filter_map(|(dependency, nodes, cause)| {
            let names = match nodes.is_empty() {
                true => "every machine with --tun".into(),
                false => format_examples(nodes.iter().map(|node| node.name()), ", "),
            };
            Some(match (cause, dependency.kind) {
                (None, DependencyKind::Controller) if nodes.is_empty() => return None,
                (None, _) => format!(
                    "{dependency} of {names} stays outside the tunnel, and no node gets an address in it"
                ),
                (Some(cause), DependencyKind::Controller) => format!(
                    "programs on {names} will reach only a node at {dependency} ({cause}); \
                     controllers on such machines can lose their majority, so move that node first"
                ),
                (Some(cause), _) => {
                    format!("programs on {names} will reach only nodes in {dependency} ({cause})")
                }
            })
        }));
        let ranges = self.list_ranges();
        let gateways = self.iter_interfaces().flat_map(|(node, interface)| {
            let all = &interface.dependencies;
            // The warning for a larger subnet covers its gateway.
            let is_listed = |gateway: Ipv4Net, range| {
                all.iter().any(|it| {
                    it.kind != DependencyKind::Route
                        && it.network.contains(&gateway)
                        && it.is_captured_by(range, all)
                })
            };
            let is_lost = |it: &&Dependency| {
                it.kind == DependencyKind::Gateway
                    && ranges
                        .iter()
                        .any(|&range| range.contains(&it.network) && !is_listed(it.network, range))
            };
            let lost = all.iter().filter(is_lost);
            Vec::from_iter(lost.map(|it| format!("{} of {}", it.network.addr(), node.name())))
        });
        let gateways = Vec::from_iter(gateways);
        if !gateways.is_empty() {
            warnings.push(format!(
                "programs will still route through these gateways, but reach the gateways themselves \
                 only after `ceview range exclude`: {}",
                format_examples(gateways.iter(), ", ")
            ));
        }
        warnings.extend(self.iter_nodes_with_omitted_subnets().map(|node| {
            let remedy = match node.release.capabilities.contains(Capability::Exclusions) {
                true => "afterwards, `ceview range exclusions` lists the omitted ones",
                false => "upgrade its agent first, which then reports those before the others",
            };
            format!(
                "{} has too many subnets to report, and will lose the omitted ones in the mesh's \
                 range; {remedy}",
                node.name()
            )
        }));
        warnings
    }

    /// Turns the networks that agents have kept outside the tunnel into exclusions.
    pub(super) fn create_upgrade_exclusions(&mut self, observer: &mut dyn Observer) {
        let hosts =
            Vec::from_iter(self.controller_hosts.values().flatten().copied().map(Ipv4Net::from));
        let plan = self.plan_upgrade_exclusions().into_iter().filter(|it| it.2.is_none());
        let prefixes = plan.map(|it| it.0.network).filter(|it| !hosts.contains(it));
        for prefix in Vec::from_iter(prefixes) {
            self.exclusions.insert(prefix, ExclusionOrigin::Upgrade);
        }
        self.refresh_exclusions(observer);
    }
}
