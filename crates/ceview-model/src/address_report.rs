//! What a node tells the controllers about the addresses that its machine uses (R24, R25, R27).

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;

use derive_more::Display;
use ipnet::Ipv4Net;
use serde::{Deserialize, Serialize};

use crate::{Addresses, Generation, NodeId};

/// Replaces the node's previous report.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AddressReport {
    pub epoch: u64,
    /// The generation of the view that the report describes.
    pub generation: Generation,
    /// The open flows of which an address is retired, or is no longer the one in use.
    pub flows: Vec<FlowSummary>,
    /// The number of further flows, beyond [`Self::MAX_FLOW_COUNT`].
    pub omitted_flow_count: u32,
    /// Present if the node has a kernel interface.
    pub interface: Option<InterfaceReport>,
    /// Present if the node is a LAN device that a renumber moves.
    #[serde(with = "crate::encoding::added")]
    pub device_route: Option<DeviceRoute>,
}

/// Whether a LAN device sends the packets for its node's new address to its gateway (R25).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum DeviceRoute {
    Unchecked,
    Present,
    /// It answers an echo request from the old address, and none from the new one.
    Missing,
    /// It answers neither, because it is off or ignores them.
    Unknown,
}

impl AddressReport {
    pub const MAX_FLOW_COUNT: usize = 96;
    pub const MAX_LISTENER_COUNT: usize = 32;
    pub const MAX_BINDING_COUNT: usize = 96;
    pub const MAX_DEPENDENCY_COUNT: usize = 64;

    /// Drops the items beyond the limit of each list.
    pub fn truncate_lists(&mut self) {
        let excess_count = self.flows.len().saturating_sub(Self::MAX_FLOW_COUNT);
        self.omitted_flow_count = self.omitted_flow_count.saturating_add(excess_count as u32);
        self.flows.truncate(Self::MAX_FLOW_COUNT);
        self.flows.shrink_to_fit();
        self.interface.iter_mut().flat_map(|it| &mut it.legacy).for_each(|it| it.truncate_lists());
        if let Some(InterfaceReport { listeners, dependencies, bindings, route_spans, .. }) =
            &mut self.interface
        {
            if let Some(bindings) = bindings {
                *bindings = bindings.iter().copied().take(Self::MAX_BINDING_COUNT).collect();
            }
            *listeners = listeners.iter().copied().take(Self::MAX_LISTENER_COUNT).collect();
            if dependencies.len() > Self::MAX_DEPENDENCY_COUNT {
                let omitted = dependencies[Self::MAX_DEPENDENCY_COUNT..].iter();
                *route_spans = cover_addresses(omitted.map(|it| it.network.network()).collect());
            }
            *route_spans = route_spans.iter().copied().take(MAX_SPAN_COUNT).collect();
            *dependencies = dependencies.iter().copied().take(Self::MAX_DEPENDENCY_COUNT).collect();
        }
    }
}

const MAX_SPAN_COUNT: usize = 16;

/// Returns at most [`MAX_SPAN_COUNT`] intervals that contain `addresses`, and omit the widest gaps.
fn cover_addresses(addresses: BTreeSet<Ipv4Addr>) -> Vec<[Ipv4Addr; 2]> {
    let addresses = Vec::from_iter(addresses);
    let mut gaps = Vec::from_iter(addresses.windows(2));
    gaps.sort_by_key(|gap| std::cmp::Reverse(gap[1].to_bits() - gap[0].to_bits()));
    let starts = BTreeSet::from_iter(gaps.iter().take(MAX_SPAN_COUNT - 1).map(|gap| gap[1]));
    let spans = addresses.chunk_by(|_, next| !starts.contains(next));
    spans.map(|span| [span[0], span[span.len() - 1]]).collect()
}

/// The open flows to one service between one pair of addresses, as the local application sees them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FlowSummary {
    /// The peer opened the flow.
    pub is_inbound: bool,
    pub peer: NodeId,
    pub protocol: u8,
    /// The server's port, or 0 for a protocol without ports.
    pub port: u16,
    pub local: Ipv4Addr,
    pub remote: Ipv4Addr,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct InterfaceReport {
    /// The services that listen only on the address that the open or next renumber retires.
    pub listeners: Vec<Listener>,
    /// Truncated after [`Dependency::sort_for_report`]. An agent of release 0.4.0 sorts only by value.
    pub dependencies: Vec<Dependency>,
    /// The sockets that listen on an overlay address, and during a renumber then those that listen
    /// on every address. `None` from an agent of release 0.2.0.
    #[serde(with = "crate::encoding::added")]
    pub bindings: Option<Vec<Binding>>,
    /// Closed intervals that contain the first address of each network that `dependencies` omits.
    #[serde(with = "crate::encoding::added")]
    pub route_spans: Vec<[Ipv4Addr; 2]>,
    /// The range of the node's new address is not on its disk, which holds its switch.
    #[serde(with = "crate::encoding::added")]
    pub has_unstored_range: bool,
    /// The kernel and the disk have no exclusion that [`Exclusions::revision`] has withdrawn.
    #[serde(with = "crate::encoding::added")]
    pub exclusion_revision: u64,
    /// Present if the agent runs with `--legacy-interface`.
    #[serde(with = "crate::encoding::added")]
    pub legacy: Option<Box<crate::LegacyReport>>,
}

/// The prefixes in which no node has an address, and which therefore stay outside the tunnel (R27).
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Exclusions {
    /// Increases when a prefix is withdrawn.
    pub revision: u64,
    pub prefixes: BTreeSet<Ipv4Net>,
}

/// Iterates over `network` and each network that contains it, the longest prefix first.
pub fn iter_supernets(network: Ipv4Net) -> impl Iterator<Item = Ipv4Net> {
    std::iter::successors(Some(network), Ipv4Net::supernet)
}

impl Exclusions {
    pub fn contains(&self, network: Ipv4Net) -> bool {
        iter_supernets(network).any(|prefix| self.prefixes.contains(&prefix))
    }
}

impl InterfaceReport {
    /// `sockets` are all listening sockets of the machine whose node has `own`.
    pub fn new(own: Addresses, sockets: &BTreeSet<Binding>, dependencies: Vec<Dependency>) -> Self {
        let overlay = sockets.iter().filter(|it| own.contains(it.address));
        let is_wildcard = |it: &&Binding| it.address.is_unspecified();
        let bindings = overlay.clone().chain(sockets.iter().filter(is_wildcard)).copied().collect();
        let mut report = Self { dependencies, bindings: Some(bindings), ..Self::default() };
        let retiring = own.retiring().unwrap_or(own.active());
        let services = report.list_sole_addresses(own).into_iter().flatten();
        report.listeners = services.filter(|it| it.1 == Some(retiring)).map(|it| it.0).collect();
        if own.retiring().is_none() {
            report.bindings = Some(overlay.copied().collect());
        }
        report
    }

    /// Maps each service in `bindings` to the only one of `own` on which it listens, or to `None`
    /// if it listens on all of them.
    pub fn list_sole_addresses(
        &self,
        own: Addresses,
    ) -> Option<BTreeMap<Listener, Option<Ipv4Addr>>> {
        let mut services = BTreeMap::new();
        for &Binding { listener, address } in self.bindings.as_ref()? {
            if address.is_unspecified() {
                services.insert(listener, None);
            } else if own.contains(address) {
                let sole_address = services.entry(listener).or_insert(Some(address));
                *sole_address = sole_address.filter(|&other| other == address);
            }
        }
        Some(services)
    }

    /// Returns whether the reports differ at most in sockets that listen on every address.
    pub fn equals_without_wildcards(&self, other: &Self) -> bool {
        let [own, others] = [self, other].map(|report| {
            let bindings = report.bindings.iter().flatten().copied();
            let bindings = bindings.filter(|it| !it.address.is_unspecified()).collect();
            Self { bindings: Some(bindings), ..report.clone() }
        });
        own == others
    }
}

/// A listening socket. The unspecified `address` stands for every address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Binding {
    pub listener: Listener,
    pub address: Ipv4Addr,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Listener {
    pub protocol: u8,
    pub port: u16,
}

/// Addresses outside the mesh that a machine has to reach.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Display, Serialize, Deserialize,
)]
#[display("{kind} {network}")]
pub struct Dependency {
    pub kind: DependencyKind,
    pub network: Ipv4Net,
}

impl Dependency {
    /// A subnet with a prefix of this length has at most two hosts.
    const POINT_TO_POINT_PREFIX_LENGTH: u8 = 30;

    /// Returns whether a report that exceeds its limit lists this dependency before all others.
    /// `is_in_mesh` is true for a network that is in a range, and is not excluded.
    pub fn has_report_priority(self, is_in_mesh: impl Fn(Ipv4Net) -> bool) -> bool {
        match self.kind {
            DependencyKind::Controller | DependencyKind::Resolver => true,
            DependencyKind::Gateway | DependencyKind::Subnet => is_in_mesh(self.network),
            DependencyKind::Endpoint | DependencyKind::Route => false,
        }
    }

    /// Orders `dependencies` so that truncation keeps those which need an exclusion. Excluding
    /// them moves the omitted ones into the next report.
    pub fn sort_for_report(dependencies: &mut [Self], is_in_mesh: impl Fn(Ipv4Net) -> bool) {
        if dependencies.len() > AddressReport::MAX_DEPENDENCY_COUNT {
            dependencies.sort_by_cached_key(|it| {
                let is_relevant = it.kind == DependencyKind::Gateway || is_in_mesh(it.network);
                std::cmp::Reverse((it.has_report_priority(&is_in_mesh), is_relevant))
            });
        }
    }

    /// Returns whether a machine with the dependencies `all` loses a destination if it routes `range`
    /// into the tunnel. It needs no route to its own address or to a next hop.
    pub fn is_captured_by(self, range: Ipv4Net, all: &[Self]) -> bool {
        let Self { kind, network } = self;
        let is_gateway =
            |it: &Self| it.kind == DependencyKind::Gateway && network.contains(&it.network);
        range.contains(&network)
            && match kind {
                DependencyKind::Controller | DependencyKind::Resolver | DependencyKind::Route => {
                    true
                }
                DependencyKind::Gateway | DependencyKind::Endpoint => false,
                DependencyKind::Subnet => {
                    network.prefix_len() < Self::POINT_TO_POINT_PREFIX_LENGTH
                        || !all.iter().any(is_gateway)
                }
            }
    }
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Display, Serialize, Deserialize,
)]
pub enum DependencyKind {
    #[display("controller")]
    Controller,
    #[display("resolver")]
    Resolver,
    #[display("gateway")]
    Gateway,
    /// An address of the machine itself, or its public address.
    #[display("endpoint")]
    Endpoint,
    /// A directly connected network.
    #[display("subnet")]
    Subnet,
    /// Any other route, except the default one.
    #[display("route")]
    Route,
}
