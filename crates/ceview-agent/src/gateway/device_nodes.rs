//! Starts and stops one ordinary node for each device that the gateway is active for.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use ceview_model::{NodeId, format_device_name, parse_device_name};
use futures::future::join_all;
use tokio::sync::{oneshot, watch};
use tokio::task::JoinHandle;

use super::device::Device;
use super::router::Router;
use crate::log_limit::log_limited;
use crate::{AgentError, DiskImage, Host, NodeConfig};

const MIN_RESTART_DELAY: Duration = Duration::from_millis(100);
const MAX_RESTART_DELAY: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum StopMode {
    /// Releases the lease, and keeps the keys for the next start.
    Suspend,
    /// Ends the node at once, because its keys may be invalid, and erases them.
    Discard,
    /// Lets a revoked node confirm its stop, and erases its keys.
    Remove,
}

pub(super) struct DeviceNodes {
    host: Host,
    router: Arc<Router>,
    /// The settings of each node, with the gateway's current enrollment token.
    pub config: watch::Sender<NodeConfig>,
    running: BTreeMap<NodeId, (oneshot::Sender<StopMode>, JoinHandle<()>)>,
    /// The nodes that are stopped, and may have keys on disk.
    suspended: BTreeSet<NodeId>,
}

impl DeviceNodes {
    pub fn new(host: Host, router: Arc<Router>, config: NodeConfig) -> Self {
        let names = host.list_stored_names();
        let suspended = names.iter().filter_map(|name| parse_device_name(name)).collect();
        Self {
            host,
            router,
            config: watch::Sender::new(config),
            running: BTreeMap::new(),
            suspended,
        }
    }

    /// Runs the nodes of `devices`, and erases all others. When it returns, only those for which
    /// `get_stop_mode` is [`StopMode::Remove`] may still be stopping.
    pub async fn set_devices(
        &mut self,
        devices: BTreeMap<NodeId, Ipv4Addr>,
        get_stop_mode: impl Fn(NodeId) -> StopMode,
    ) {
        self.stop_nodes(|node_id| {
            (!devices.contains_key(&node_id)).then(|| get_stop_mode(node_id))
        })
        .await;
        let unassigned = std::mem::take(&mut self.suspended).into_iter();
        let unassigned = unassigned.filter(|node_id| !devices.contains_key(node_id));
        join_all(unassigned.map(|node_id| erase_node(&self.host, node_id))).await;
        for (node_id, lan_address) in devices {
            self.running.entry(node_id).or_insert_with(|| {
                let (stop, stop_receiver) = oneshot::channel();
                let (host, router, config) =
                    (self.host.clone(), self.router.clone(), self.config.subscribe());
                let runner = DeviceRunner { node_id, lan_address, host, router, config };
                (stop, tokio::spawn(runner.run(stop_receiver)))
            });
        }
    }

    pub async fn suspend_nodes(&mut self) {
        self.suspended.extend(self.running.keys());
        self.stop_nodes(|_| Some(StopMode::Suspend)).await;
    }

    async fn stop_nodes(&mut self, get_mode: impl Fn(NodeId) -> Option<StopMode>) {
        let mut tasks = Vec::new();
        for (node_id, (stop, task)) in self.running.extract_if(.., |&id, _| get_mode(id).is_some())
        {
            let mode = get_mode(node_id).unwrap_or(StopMode::Discard);
            let _ = stop.send(mode);
            tasks.extend((mode != StopMode::Remove).then_some(task));
        }
        join_all(tasks).await;
    }
}

async fn erase_node(host: &Host, node_id: NodeId) {
    let name = format_device_name(node_id);
    let has_keys = host.export_disk(&name).await.is_ok_and(|it| !it.0.header.keys.is_empty());
    if has_keys && let Err(error) = host.import_disk(&name, DiskImage::default()).await {
        log_limited!(warn, %name, %error, "cannot erase the keys of a device");
    }
}

struct DeviceRunner {
    node_id: NodeId,
    lan_address: Ipv4Addr,
    host: Host,
    router: Arc<Router>,
    config: watch::Receiver<NodeConfig>,
}

impl DeviceRunner {
    /// Restarts the node until `stop`. One whose keys the controllers refuse enrolls again.
    async fn run(self, mut stop: oneshot::Receiver<StopMode>) {
        let mut delay = MIN_RESTART_DELAY;
        let mode = loop {
            let error = match self.run_node(&mut stop).await {
                Ok(mode) => break mode,
                Err(error) => error,
            };
            log_limited!(warn, device = %self.lan_address, %error, ?delay, "restarting a device's node");
            if matches!(error, AgentError::Rejected { .. }) {
                erase_node(&self.host, self.node_id).await;
            }
            if let Ok(mode) = tokio::time::timeout(delay, &mut stop).await {
                break mode.unwrap_or(StopMode::Suspend);
            }
            delay = (2 * delay).min(MAX_RESTART_DELAY);
        };
        if mode != StopMode::Suspend {
            erase_node(&self.host, self.node_id).await;
        }
    }

    async fn run_node(
        &self,
        stop: &mut oneshot::Receiver<StopMode>,
    ) -> Result<StopMode, AgentError> {
        let name = format_device_name(self.node_id);
        let config =
            NodeConfig { name: name.clone(), is_device: true, ..self.config.borrow().clone() };
        let node = self.host.start_node(config).await?;
        let device = Arc::new(Device::new(self.lan_address, self.router.lan.clone(), node.clone()));
        self.router.devices.write().insert(self.lan_address, device.clone());
        let mode = tokio::select! {
            mode = stop => Some(mode.unwrap_or(StopMode::Suspend)),
            () = device.forward_inbound_packets() => None,
        };
        // A new device may already have the address of a removed one.
        if let std::collections::hash_map::Entry::Occupied(entry) =
            self.router.devices.write().entry(self.lan_address)
            && Arc::ptr_eq(entry.get(), &device)
        {
            entry.remove();
        }
        match mode {
            Some(StopMode::Discard) => node.crash().await,
            Some(StopMode::Suspend | StopMode::Remove) => node.shut_down().await,
            None => node.wait_until_stopped().await?,
        }
        mode.ok_or(AgentError::Stopped { name })
    }
}
