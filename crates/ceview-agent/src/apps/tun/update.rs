//! What the node's task and the thread that configures the kernel tell each other.
//!
//! A kernel request can wait for seconds, so the task that handles packets makes none.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::sync::Arc;

use ceview_model::{Binding, Dependency, Exclusions, FlowSummary, NodeRecord};
use ceview_node::ControlClient;
use ceview_tunnel::HostConnections;
use ipnet::Ipv4Net;
use smol_str::SmolStr;

use super::collisions::Collisions;
use super::plan::Configuration;

/// The local and the remote address of a flow.
pub type AddressPair = (Ipv4Addr, Ipv4Addr);

/// The state of the node that the kernel's configuration follows.
pub struct NodeSnapshot {
    /// Counts the changes that the node may not acknowledge before the kernel has them.
    pub sequence: u64,
    pub local: NodeRecord,
    /// Each address of each peer, with the peer's name.
    pub peers: Vec<(Ipv4Addr, SmolStr)>,
    pub ranges: Vec<Ipv4Net>,
    pub storage: RangeStorage,
    pub exclusions: Option<Arc<Exclusions>>,
    pub node_resolvers: BTreeSet<Ipv4Addr>,
    pub old_flows: Vec<FlowSummary>,
    /// The flows on these addresses have ended, because one of them has a new owner.
    pub ambiguous_pairs: BTreeSet<AddressPair>,
}

impl NodeSnapshot {
    /// Returns the name of the peer with `address`. `peers` has to be sorted.
    pub fn find_peer(&self, address: Ipv4Addr) -> Option<&SmolStr> {
        let index = self.peers.binary_search_by_key(&address, |peer| peer.0).ok()?;
        Some(&self.peers[index].1)
    }
}

/// How far the node's disk has followed the ranges and the exclusions.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RangeStorage {
    pub unstored_ranges: Vec<Ipv4Net>,
    pub exclusion_revision: u64,
}

impl RangeStorage {
    pub fn from_client(client: &ControlClient) -> Self {
        Self {
            unstored_ranges: client.list_unstored_ranges(),
            exclusion_revision: client.get_stored_exclusion_revision(),
        }
    }
}

/// What the kernel has after it has followed a [`NodeSnapshot`].
#[derive(Default)]
pub struct KernelSnapshot {
    pub sequence: u64,
    pub installed: Configuration,
    pub dependencies: Vec<Dependency>,
    pub collisions: Collisions,
    pub bindings: BTreeSet<Binding>,
    pub local_flows: BTreeSet<FlowSummary>,
    /// The connections of an earlier run. Only the first snapshot has them.
    pub inherited_connections: Option<HostConnections>,
}
