//! What a node tells the controllers about the addresses that its machine uses (R24, R25, R27).

use std::collections::BTreeMap;
use std::net::Ipv4Addr;

use derive_more::Display;
use ipnet::Ipv4Net;
use serde::{Deserialize, Serialize};

use crate::model::{Addresses, Generation, NodeId};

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
}

impl AddressReport {
    pub const MAX_BINDING_COUNT: usize = 96;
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
    /// Sorted, so that routes are the first to be truncated.
    pub dependencies: Vec<Dependency>,
    /// The sockets that listen on an overlay address, and during a renumber then those that listen
    /// on every address. `None` from an agent of release 0.2.0.
    #[serde(with = "ceview_model::encoding::added")]
    pub bindings: Option<Vec<Binding>>,
    /// Closed intervals that contain the first address of each network that `dependencies` omits.
    #[serde(with = "ceview_model::encoding::added")]
    pub route_spans: Vec<[Ipv4Addr; 2]>,
    /// The range of the node's new address is not on its disk, which holds its switch.
    #[serde(with = "ceview_model::encoding::added")]
    pub has_unstored_range: bool,
}

impl InterfaceReport {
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
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Dependency {
    pub kind: DependencyKind,
    pub network: Ipv4Net,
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
