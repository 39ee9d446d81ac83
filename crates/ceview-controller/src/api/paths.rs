//! How each node's session reaches a controller, and the state of each proxy (R30).

use std::collections::HashMap;
use std::sync::OnceLock;

use ceview_api::{NodeState, ProxyService};
use ceview_model::NodeId;
use ceview_rollout::{Mesh, Node};
use smol_str::SmolStr;

use super::convert::get_node_state;

fn is_live(mesh: &Mesh, node: &Node) -> bool {
    get_node_state(mesh, node) == NodeState::Live
}

/// Returns the node address of the controller that serves a live `node`.
pub fn find_controller<'a>(mesh: &'a Mesh, node: &Node) -> Option<&'a String> {
    let replica = node.replica.filter(|_| is_live(mesh, node))?;
    mesh.cluster().controllers.iter().find(|address| replica.has_address(address))
}

/// Returns the proxy that carries the session of a live `node`.
pub fn get_proxy_id(mesh: &Mesh, node: &Node) -> Option<NodeId> {
    node.path.proxy_id.filter(|_| is_live(mesh, node))
}

pub fn is_listening(mesh: &Mesh, proxy: &Node) -> bool {
    is_live(mesh, proxy) && proxy.proxy_listener.as_ref().is_some_and(|it| it.error.is_none())
}

/// A proxy's failure is apart from the status, in which an error excuses a late acknowledgement.
pub fn get_node_error<'a>(mesh: &Mesh, node: &'a Node) -> Option<&'a SmolStr> {
    let proxy_error = node.proxy_listener.as_ref().and_then(|listener| listener.error.as_ref());
    node.status.error.as_ref().or(proxy_error.filter(|_| mesh.is_proxy(node)))
}

/// The number of sessions of each proxy. They are counted for the first proxy that is described.
#[derive(Default)]
pub struct SessionCounts(OnceLock<HashMap<NodeId, u64>>);

impl SessionCounts {
    /// Returns `None` unless `node` is a proxy.
    pub fn describe_proxy(&self, mesh: &Mesh, node: &Node) -> Option<ProxyService> {
        if !mesh.is_proxy(node) {
            return None;
        }
        let counts = self.0.get_or_init(|| {
            let mut counts = HashMap::new();
            for proxy_id in mesh.iter_nodes().filter_map(|node| get_proxy_id(mesh, node)) {
                *counts.entry(proxy_id).or_default() += 1;
            }
            counts
        });
        let listener = node.proxy_listener.as_deref().cloned().unwrap_or_default();
        Some(ProxyService {
            lan_addresses: listener.lan_addresses,
            public_addresses: listener.public_addresses,
            session_count: counts.get(&node.id()).copied().unwrap_or(0),
        })
    }
}
