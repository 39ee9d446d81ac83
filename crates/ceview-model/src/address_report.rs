//! What a node tells the controllers about the addresses that its machine uses (R24, R25, R27).

use std::net::Ipv4Addr;

use derive_more::Display;
use ipnet::Ipv4Net;
use serde::{Deserialize, Serialize};

use crate::{Generation, NodeId};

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
    pub const MAX_FLOW_COUNT: usize = 96;
    pub const MAX_LISTENER_COUNT: usize = 32;
    pub const MAX_DEPENDENCY_COUNT: usize = 64;

    /// Drops the items beyond the limit of each list.
    pub fn truncate_lists(&mut self) {
        let excess_count = self.flows.len().saturating_sub(Self::MAX_FLOW_COUNT);
        self.omitted_flow_count = self.omitted_flow_count.saturating_add(excess_count as u32);
        self.flows.truncate(Self::MAX_FLOW_COUNT);
        self.flows.shrink_to_fit();
        if let Some(InterfaceReport { listeners, dependencies }) = &mut self.interface {
            *listeners = listeners.iter().copied().take(Self::MAX_LISTENER_COUNT).collect();
            *dependencies = dependencies.iter().copied().take(Self::MAX_DEPENDENCY_COUNT).collect();
        }
    }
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
