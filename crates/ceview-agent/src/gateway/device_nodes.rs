//! Starts and stops one ordinary node for each device that the gateway is active for.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use ceview_model::{DeviceLink, NodeId, format_device_name, parse_device_name};
use ceview_node::{KeyPair, Node, SecretKeys, StoredNode};
use ceview_tunnel::{MappingRecord, PrivateKey, generate_secret};
use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use tokio::sync::{oneshot, watch};
use tokio::task::JoinHandle;

use super::clients::ClientServer;
use super::device::{Device, LastHop};
use super::mirror::InheritedFlows;
use super::neighbor::Neighbor;
use super::reload::DeviceSnapshot;
use super::router::Router;
use crate::doctor::NodeOwner;
use crate::host::Durability;
use crate::log_limit::log_limited;
use crate::{AgentError, Host, NodeConfig};

const MIN_RESTART_DELAY: Duration = Duration::from_millis(100);
const MAX_RESTART_DELAY: Duration = Duration::from_secs(30);
const ENDPOINT_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum StopMode {
    /// Releases the lease, and keeps the keys for the next start.
    Suspend,
    /// Ends the node at once, because its keys may be invalid, and erases them.
    Discard,
    /// Detaches the device at once, lets its revoked node shut down, and erases its keys.
    Remove,
}

/// What a node starts from.
pub(super) enum NodeOrigin {
    /// Its disk, or else an enrollment.
    Disk,
    /// An enrollment, after which it also listens on these keys of the last gateway.
    Inheritance(Vec<KeyPair>),
    /// A copy of the last gateway's node, which must reach no controller.
    Copy(Box<StoredNode>),
}

/// What the nodes of all devices share.
pub(super) struct DeviceContext {
    pub host: Host,
    pub router: Option<Arc<Router>>,
    pub clients: Arc<ClientServer>,
    pub dns_upstreams: Arc<[SocketAddr]>,
    /// The settings of each node, with the gateway's current enrollment token and lease.
    pub config: watch::Sender<NodeConfig>,
    /// The recovery epoch of the assignment that the running nodes' links come from.
    pub epoch: watch::Sender<u64>,
    /// The predecessor's devices that this process has not started.
    pub inherited_devices: watch::Sender<BTreeMap<NodeId, DeviceSnapshot>>,
}

/// The erasures of stopped nodes, which the store performs whether or not they are awaited.
#[must_use]
pub(super) struct Erasure(Vec<BoxFuture<'static, ()>>);

impl Erasure {
    pub async fn wait_until_durable(self) {
        join_all(self.0).await;
    }
}

struct RunningNode {
    stop: oneshot::Sender<StopMode>,
    task: JoinHandle<()>,
    /// `None` while the node restarts.
    device: watch::Receiver<Option<Arc<Device>>>,
    is_paused: watch::Sender<bool>,
}

pub(super) struct DeviceNodes {
    pub context: Arc<DeviceContext>,
    /// For the nodes that start next.
    pub inherited_flows: BTreeMap<NodeId, InheritedFlows>,
    running: BTreeMap<NodeId, RunningNode>,
    /// The nodes that are stopped, and may have keys on disk.
    suspended: BTreeSet<NodeId>,
    /// What the running nodes have been told about each other.
    local_endpoints: Arc<BTreeMap<NodeId, SocketAddr>>,
    shares_endpoints_at: Instant,
}

impl DeviceNodes {
    pub fn new(context: DeviceContext) -> Self {
        let names = context.host.list_stored_names();
        let suspended = names.iter().filter_map(|name| parse_device_name(name)).collect();
        let (inherited_flows, running, local_endpoints) = Default::default();
        let (context, shares_endpoints_at) = (Arc::new(context), Instant::now());
        Self { context, inherited_flows, running, suspended, local_endpoints, shares_endpoints_at }
    }

    pub fn is_running(&self, node_id: NodeId) -> bool {
        self.running.contains_key(&node_id)
    }

    /// Tells the nodes where the others listen. Without a controller, they know only the endpoints on
    /// the last gateway.
    pub async fn share_local_endpoints(&mut self) {
        if Instant::now() < self.shares_endpoints_at {
            return;
        }
        let devices = self.running.keys().filter_map(|&id| Some((id, self.get_device(id)?)));
        let devices = Vec::from_iter(devices);
        let endpoints = BTreeMap::from_iter(devices.iter().map(|(node_id, device)| {
            let mut address = device.node.listen_address();
            if address.ip().is_unspecified() {
                address.set_ip(Ipv4Addr::LOCALHOST.into());
            }
            (*node_id, address)
        }));
        if endpoints != *self.local_endpoints {
            self.local_endpoints = Arc::new(endpoints);
            let endpoints = &self.local_endpoints;
            join_all(devices.iter().map(|it| it.1.node.set_local_endpoints(endpoints.clone())))
                .await;
        }
        self.shares_endpoints_at = Instant::now() + ENDPOINT_INTERVAL;
    }

    pub fn get_device(&self, node_id: NodeId) -> Option<Arc<Device>> {
        self.running.get(&node_id)?.device.borrow().clone()
    }

    pub fn iter_devices(&self) -> impl Iterator<Item = (NodeId, Arc<Device>)> {
        self.running.iter().filter_map(|(&id, node)| Some((id, node.device.borrow().clone()?)))
    }

    pub fn iter_aliases(&self) -> impl Iterator<Item = (NodeId, MappingRecord)> {
        self.running.keys().filter_map(|&id| Some((id, self.export_aliases(id)?)))
    }

    /// Returns `None` unless `node_id` is a running WireGuard client that has aliases.
    pub fn export_aliases(&self, node_id: NodeId) -> Option<MappingRecord> {
        self.get_device(node_id)?.export_aliases()
    }

    pub fn list_running_ids(&self) -> Arc<BTreeSet<NodeId>> {
        Arc::new(self.running.keys().copied().collect())
    }

    /// Returns the flows of those of `node_ids` that run, for the nodes that replace them.
    pub async fn export_flows(&self, node_ids: &BTreeSet<NodeId>) -> Vec<(NodeId, InheritedFlows)> {
        let running_ids = self.list_running_ids();
        let exports = node_ids.iter().map(async |&node_id| {
            let (device, now, ids) =
                (self.get_device(node_id)?, Instant::now(), running_ids.clone());
            let export = move |node: &Node| node.export_mirrored_flows(&ids, now);
            let flows = device.node.read_node(export).await??;
            Some((node_id, (flows, now)))
        });
        join_all(exports).await.into_iter().flatten().collect()
    }

    /// Stops each node for which `get_mode` has a mode, and starts to erase it. When it returns, none
    /// forwards, and their successors may start. The gateway's next status confirms the stop (R8), and
    /// has to wait for the result. Those with [`StopMode::Remove`] may still be stopping.
    pub async fn erase_nodes(&mut self, get_mode: impl Fn(NodeId) -> Option<StopMode>) -> Erasure {
        let is_discarded = |id: &NodeId| get_mode(*id) == Some(StopMode::Discard);
        self.suspended.extend(self.running.keys().copied().filter(is_discarded));
        self.stop_nodes(&get_mode).await;
        let unassigned = self.suspended.extract_if(.., |&node_id| get_mode(node_id).is_some());
        Erasure(unassigned.map(|it| erase_node(&self.context.host, it).boxed()).collect())
    }

    /// Does nothing if the node runs.
    pub fn start_node(
        &mut self,
        node_id: NodeId,
        link: DeviceLink,
        origin: NodeOrigin,
        aliases: Option<MappingRecord>,
    ) {
        let origin = match (origin, self.suspended.remove(&node_id)) {
            (NodeOrigin::Disk, false) => NodeOrigin::Inheritance(Vec::new()),
            (origin, _) => origin,
        };
        self.local_endpoints = Arc::default();
        self.running.entry(node_id).or_insert_with(|| {
            let (stop, stop_receiver) = oneshot::channel();
            let (device_sender, device) = watch::channel(None);
            let (is_paused, pause_receiver) = watch::channel(matches!(origin, NodeOrigin::Copy(_)));
            let context = self.context.clone();
            let runner = DeviceRunner {
                node_id,
                link,
                context,
                device: device_sender,
                is_paused: pause_receiver,
                inherited_flows: self.inherited_flows.remove(&node_id),
                aliases: aliases.unwrap_or_default(),
            };
            let task = tokio::spawn(runner.run(origin, stop_receiver));
            RunningNode { stop, task, device, is_paused }
        });
    }

    /// Pauses or resumes the control connections of `node_ids`, also across restarts of their nodes.
    /// Returns the devices whose nodes have the command.
    pub async fn set_control_paused(
        &self,
        node_ids: impl Iterator<Item = NodeId>,
        is_paused: bool,
    ) -> Vec<(NodeId, Arc<Device>)> {
        let mut devices = Vec::new();
        for (node_id, node) in node_ids.filter_map(|id| Some((id, self.running.get(&id)?))) {
            node.is_paused.send_replace(is_paused);
            devices.extend(self.get_device(node_id).map(|device| (node_id, device)));
        }
        join_all(devices.iter().map(|(_, it)| it.node.set_control_paused(is_paused))).await;
        devices
    }

    /// Lists the nodes that may have keys on disk, with the devices of those that run.
    pub fn list_nodes(&self) -> Vec<(NodeId, Option<Arc<Device>>)> {
        self.running.keys().chain(&self.suspended).map(|&id| (id, self.get_device(id))).collect()
    }

    /// Forgets the nodes without stopping or restarting them, because another process has them.
    pub fn abandon_nodes(&mut self) -> impl Future<Output = ()> + use<> {
        let nodes = Vec::from_iter(std::mem::take(&mut self.running).into_values());
        nodes.iter().for_each(|node| node.task.abort());
        // A runner that saw its `stop` close would shut its node down.
        async {
            for RunningNode { task, stop: _stop, .. } in nodes {
                let _ = task.await;
            }
        }
    }

    pub async fn suspend_nodes(&mut self) {
        self.suspended.extend(self.running.keys());
        self.stop_nodes(|_| Some(StopMode::Suspend)).await;
    }

    async fn stop_nodes(&mut self, get_mode: impl Fn(NodeId) -> Option<StopMode>) {
        let mut tasks = Vec::new();
        for (node_id, RunningNode { stop, task, mut device, .. }) in
            self.running.extract_if(.., |&id, _| get_mode(id).is_some())
        {
            let mode = get_mode(node_id).unwrap_or(StopMode::Discard);
            let _ = stop.send(mode);
            tasks.push(async move {
                match mode {
                    StopMode::Remove => _ = device.wait_for(Option::is_none).await,
                    StopMode::Suspend | StopMode::Discard => _ = task.await,
                }
            });
        }
        join_all(tasks).await;
    }
}

/// Queues the erasure at once.
fn erase_node(host: &Host, node_id: NodeId) -> impl Future<Output = ()> + use<> {
    let name = format_device_name(node_id);
    let result = host.start_erasure(&name);
    async move {
        if let Err(error) = result.await {
            log_limited!(warn, %name, %error, "cannot erase the keys of a device");
        }
    }
}

/// Returns a disk with new keys for an enrollment, behind the `inherited` ones.
fn build_enrollment_disk(inherited: Vec<KeyPair>) -> StoredNode {
    let key = PrivateKey::generate();
    let secrets = SecretKeys { wireguard: *key.as_bytes(), identity: *generate_secret() };
    StoredNode::with_inherited_keys(
        inherited,
        KeyPair::new(KeyPair::ENROLLMENT, key.public_key(), secrets),
    )
}

struct DeviceRunner {
    node_id: NodeId,
    link: DeviceLink,
    context: Arc<DeviceContext>,
    device: watch::Sender<Option<Arc<Device>>>,
    is_paused: watch::Receiver<bool>,
    inherited_flows: Option<InheritedFlows>,
    /// Those that a WireGuard client has from the earlier nodes.
    aliases: MappingRecord,
}

impl DeviceRunner {
    /// Restarts the node until `stop`. One whose keys the controllers refuse enrolls again.
    async fn run(mut self, origin: NodeOrigin, mut stop: oneshot::Receiver<StopMode>) {
        let (name, host) = (format_device_name(self.node_id), &self.context.host.clone());
        let mut initial_state = match origin {
            NodeOrigin::Disk => None,
            NodeOrigin::Inheritance(keys) => {
                Some((build_enrollment_disk(keys), Durability::AfterLease))
            }
            NodeOrigin::Copy(disk) => Some((*disk, Durability::Volatile)),
        };
        let mut delay = MIN_RESTART_DELAY;
        let mode = loop {
            let error = match self.run_node(&mut initial_state, &mut stop).await {
                Ok(mode) => break mode,
                Err(error) => error,
            };
            log_limited!(warn, %name, %error, ?delay, "restarting a device's node");
            if matches!(error, AgentError::Rejected { .. }) {
                erase_node(host, self.node_id).await;
            }
            if let Ok(mode) = tokio::time::timeout(delay, &mut stop).await {
                break mode.unwrap_or(StopMode::Suspend);
            }
            delay = (2 * delay).min(MAX_RESTART_DELAY);
        };
        if mode == StopMode::Remove {
            erase_node(host, self.node_id).await;
        }
    }

    /// Takes `initial_state` once a node that stores its state has started from it.
    async fn run_node(
        &mut self,
        initial_state: &mut Option<(StoredNode, Durability)>,
        stop: &mut oneshot::Receiver<StopMode>,
    ) -> Result<StopMode, AgentError> {
        let name = format_device_name(self.node_id);
        let DeviceContext { host, router, clients, dns_upstreams, config, .. } = &*self.context;
        let last_hop = match (self.link, router) {
            (DeviceLink::Lan(address), Some(router)) => {
                Some(LastHop::Lan(Neighbor::new(address, router.lan.clone())))
            }
            _ => clients
                .get_client(self.node_id)
                .map(|it| LastHop::Client(it, dns_upstreams.clone())),
        };
        let last_hop = last_hop.ok_or_else(|| AgentError::Stopped { name: name.clone() })?;
        let is_control_paused = *self.is_paused.borrow();
        let config = NodeConfig {
            name: name.clone(),
            awaits_route_check: matches!(last_hop, LastHop::Lan(_)),
            is_control_paused,
            min_handshake_unix_ms: clients.read_clock().unix_ms,
            ..config.borrow().clone()
        };
        let gateway_lease = config.gateway_lease.clone().unwrap_or_default();
        let node = host.start_node_from(config, initial_state.clone()).await?;
        initial_state.take_if(|(_, durability)| *durability != Durability::Volatile);
        let device = Arc::new(Device::new(last_hop, node.clone(), self.aliases.clone()));
        node.set_owner(NodeOwner { device: Arc::downgrade(&device), ..NodeOwner::default() }).await;
        match (&device.last_hop, router) {
            (LastHop::Lan(it), Some(router)) => {
                _ = router.devices.write().insert(it.address, device.clone())
            }
            (LastHop::Client(client, _), _) => *client.device.write() = Arc::downgrade(&device),
            (LastHop::Lan(_), None) => {}
        }
        self.context.restore_device(self.node_id, &device);
        self.device.send_replace(Some(device.clone()));
        // A pause that ended meanwhile has missed this node.
        if is_control_paused && !*self.is_paused.borrow() {
            node.set_control_paused(false).await;
        }
        let (epoch, flows) = (self.context.epoch.subscribe(), self.inherited_flows.clone());
        let mode = tokio::select! {
            mode = stop => Some(mode.unwrap_or(StopMode::Suspend)),
            () = device.forward_inbound_packets(epoch, flows, gateway_lease) => None,
            () = device.run_route_checks() => None,
        };
        self.aliases = device.export_aliases().unwrap_or_default();
        // A new device may already have the address of a removed one.
        if let (LastHop::Lan(neighbor), Some(router)) = (&device.last_hop, router)
            && let Entry::Occupied(entry) = router.devices.write().entry(neighbor.address)
            && Arc::ptr_eq(entry.get(), &device)
        {
            entry.remove();
        }
        self.device.send_replace(None);
        match mode {
            Some(StopMode::Discard) => node.crash().await,
            Some(StopMode::Suspend | StopMode::Remove) => node.shut_down().await,
            None => node.wait_until_stopped().await?,
        }
        mode.ok_or(AgentError::Stopped { name })
    }
}
