//! What the relay reads from the replicated state.

use std::collections::{HashMap, HashSet};
use std::ops::Deref;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ceview_model::{Endpoints, Keys, NodeId};
use ceview_relay::HostDirectory;
use ceview_rollout::{Mesh, NodeState, Notice};
use ceview_tunnel::relay::RelayDirectory;

use crate::state::SharedState;

const CACHE_LIFETIME: Duration = Duration::from_secs(600);

/// Reads the replicated state. While an entry is applied, which can take hundreds of milliseconds,
/// it repeats its last answers, so that relayed traffic does not pause. The first frame of a node
/// or of a pair then waits in the relay.
pub(super) struct CachedDirectory<'a> {
    state: &'a SharedState,
    keys: HashMap<NodeId, Keys>,
    peerings: HashSet<(NodeId, NodeId)>,
    endpoints: HashMap<NodeId, Arc<Endpoints>>,
    expires_at: Instant,
    is_stale: bool,
}

impl<'a> CachedDirectory<'a> {
    pub fn new(state: &'a SharedState) -> Self {
        let expires_at = Instant::now() + CACHE_LIFETIME;
        let (keys, peerings, endpoints) = Default::default();
        Self { state, keys, peerings, endpoints, expires_at, is_stale: false }
    }

    fn read_state(&mut self) -> Option<impl Deref<Target = Mesh> + use<'a>> {
        let mesh = self.state.try_read();
        self.is_stale = mesh.is_none();
        mesh
    }
}

impl HostDirectory for CachedDirectory<'_> {
    fn has_refreshed(&mut self) -> bool {
        self.state.try_read().is_some()
    }

    fn remove_expired(&mut self) {
        if Instant::now() >= self.expires_at && self.has_refreshed() {
            *self = Self::new(self.state);
        }
    }
}

impl RelayDirectory for CachedDirectory<'_> {
    fn get_keys(&mut self, node_id: NodeId) -> Option<Keys> {
        if let Some(mesh) = self.read_state() {
            match mesh.get_node(node_id).filter(|node| node.is_member()) {
                Some(node) => self.keys.insert(node_id, node.record.keys),
                None => self.keys.remove(&node_id),
            };
        }
        self.keys.get(&node_id).copied()
    }

    fn are_peered(&mut self, first: NodeId, second: NodeId) -> bool {
        let pair = (first, second);
        if let Some(mesh) = self.read_state() {
            if mesh.may_exchange_packets(first, second) {
                self.peerings.insert(pair);
            } else {
                self.peerings.remove(&pair);
            }
        }
        self.peerings.contains(&pair)
    }

    fn get_endpoints(&mut self, node_id: NodeId) -> Option<Arc<Endpoints>> {
        if let Some(mesh) = self.read_state() {
            self.endpoints.insert(node_id, mesh.get_node(node_id)?.endpoints.clone());
        }
        self.endpoints.get(&node_id).cloned()
    }

    fn is_live(&mut self, node_id: NodeId) -> Option<bool> {
        let mesh = self.state.try_read()?;
        Some(mesh.get_node(node_id)?.get_state(mesh.now()) == NodeState::Live)
    }

    fn request_keepalive(&mut self, node_id: NodeId) {
        self.state.try_notify(node_id, Notice::Unreachable);
    }

    fn is_stale(&self) -> bool {
        self.is_stale
    }
}
