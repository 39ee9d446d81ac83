//! `--gateway`: puts LAN hosts without an agent on the mesh (`docs/devices.md`).
//!
//! The controllers assign each group of devices to one of its gateways. That gateway runs an ordinary
//! node for each device, and routes between the LAN and those nodes. The others listen for its
//! beacons, and claim the group when they stop.

mod device;
mod device_nodes;
mod election;
mod frames;
mod lan;
mod router;

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use ceview_model::control::ClusterInfo;
use ceview_model::{DeviceLink, GatewayAssignment, GatewayReport, GatewayStatus, NodeId};
use ceview_node::Node;
use ceview_proto::EnrollmentToken;
use tokio::task::JoinHandle;
use tokio_util::sync::{CancellationToken, DropGuard};

use self::device_nodes::{DeviceNodes, StopMode};
use self::lan::Lan;
use self::router::Router;
use crate::{Host, NodeConfig, NodeHandle};

const DEVICE_DIRECTORY_NAME: &str = "devices";
const POLL_INTERVAL: Duration = Duration::from_millis(25);

/// A gateway that has its sockets and its data directory, and has not started.
pub(crate) struct GatewayResources {
    lan: Lan,
    host: Host,
    device_config: NodeConfig,
}

pub(crate) struct Gateway {
    stop: DropGuard,
    task: JoinHandle<()>,
}

impl GatewayResources {
    /// `config` is that of the gateway's own node.
    pub fn open(
        router_address: Ipv4Addr,
        data_directory: &Path,
        config: &NodeConfig,
    ) -> anyhow::Result<Self> {
        let lan =
            Lan::open(router_address).with_context(|| format!("--gateway {router_address}"))?;
        let device_config = NodeConfig {
            listen: SocketAddr::new(config.listen.ip(), 0),
            control_source: config.control_source,
            is_metered: config.is_metered,
            waits_for_listeners: true,
            platform: config.platform.clone(),
            ..NodeConfig::new("", None)
        };
        Ok(Self {
            lan,
            host: Host::open(&data_directory.join(DEVICE_DIRECTORY_NAME))?,
            device_config,
        })
    }

    pub fn start_gateway(self, node: NodeHandle) -> anyhow::Result<Gateway> {
        let stop = CancellationToken::new();
        let router =
            Router::start(self.lan, &stop).context("cannot start the gateway's threads")?;
        let supervisor = Supervisor {
            node,
            nodes: DeviceNodes::new(self.host, router.clone(), self.device_config),
            router,
            token_secret: rand::random(),
            cluster: None,
            assignment: None,
            status: None,
        };
        let task = tokio::spawn(supervisor.run(stop.clone()));
        Ok(Gateway { stop: stop.drop_guard(), task })
    }
}

impl Gateway {
    /// Stops the devices. It must return before the gateway's node releases its lease, which the
    /// controllers take as proof that they have stopped.
    pub async fn shut_down(self) {
        drop(self.stop);
        let _ = self.task.await;
    }
}

/// Follows the assignment of the gateway's node, and gives it the election's status to report.
struct Supervisor {
    node: NodeHandle,
    nodes: DeviceNodes,
    router: Arc<Router>,
    token_secret: [u8; 32],
    /// What the devices' enrollment token describes.
    cluster: Option<Arc<ClusterInfo>>,
    /// What `nodes` runs.
    assignment: Option<Arc<GatewayAssignment>>,
    /// What the node reports.
    status: Option<GatewayStatus>,
}

impl Supervisor {
    async fn run(mut self, stop: CancellationToken) {
        while stop.run_until_cancelled(tokio::time::sleep(POLL_INTERVAL)).await.is_some() {
            self.follow_node().await;
        }
        self.nodes.suspend_nodes().await;
    }

    async fn follow_node(&mut self) {
        let read_state = |node: &Node| {
            // A gateway that is cut off, revoked or a duplicate carries nothing.
            let assignment = node.get_gateway_assignment().filter(|_| node.is_forwarding());
            let is_connected = node.has_responsive_controller(Instant::now());
            (assignment.cloned(), node.client().cluster().clone(), is_connected)
        };
        let Some((assignment, cluster, is_connected)) = self.node.read_node(read_state).await
        else {
            return;
        };
        *self.router.connected_at.lock() = is_connected.then(Instant::now);
        if self.cluster.as_ref().is_none_or(|known| !Arc::ptr_eq(known, &cluster)) {
            let ClusterInfo { controllers, trust_anchors, .. } = ClusterInfo::clone(&cluster);
            let token = EnrollmentToken { controllers, trust_anchors, secret: self.token_secret };
            self.nodes.config.send_modify(|config| config.token = Some(token.to_string().into()));
            self.cluster = Some(cluster);
        }
        if assignment.as_ref().map(|it| it.revision)
            != self.assignment.as_ref().map(|it| it.revision)
        {
            let gateway_id = self.node.get_state().node_id;
            self.router
                .election
                .lock()
                .set_assignment(gateway_id, assignment.clone().unwrap_or_default());
            match &assignment {
                Some(assignment) => self.run_devices(gateway_id, assignment).await,
                None => self.nodes.suspend_nodes().await,
            }
            self.assignment = assignment;
        }
        if self.router.election.lock().take_heartbeat_request() {
            self.node.request_heartbeat().await;
        }
        let status = self.router.election.lock().build_status();
        if self.status.replace(status.clone()).as_ref() != Some(&status) {
            let report = GatewayReport { token_secret: self.token_secret, status };
            self.node.set_gateway_report(report).await;
        }
    }

    async fn run_devices(&mut self, gateway_id: Option<NodeId>, assignment: &GatewayAssignment) {
        let (active, standby): (Vec<_>, Vec<_>) =
            assignment.groups.iter().partition(|group| group.active_gateway == gateway_id);
        let (network, router_address) = (self.router.lan.network, self.router.lan.router_address);
        let (mut devices, mut addresses) = (BTreeMap::new(), BTreeSet::from([router_address]));
        let mut skipped = Vec::new();
        for &(node_id, DeviceLink::Lan(address)) in active.iter().flat_map(|group| &group.devices) {
            match network.contains(&address) && addresses.insert(address) {
                true => drop(devices.insert(node_id, address)),
                false => skipped.push(address),
            }
        }
        if let Some(example) = skipped.first() {
            tracing::warn!(count = skipped.len(), %example, %network, "skipping the devices whose lan_address is outside the LAN, or is that of --gateway or of another device");
        }
        let standby_devices =
            BTreeSet::from_iter(standby.iter().flat_map(|it| &it.devices).map(|it| it.0));
        tracing::info!(
            active_count = devices.len(),
            standby_count = standby_devices.len(),
            "carrying devices"
        );
        // A device that is missing from a group that this gateway still has was revoked.
        let previous_groups = self.assignment.iter().flat_map(|it| &it.groups);
        let kept_groups =
            previous_groups.filter(|it| active.iter().any(|group| group.via == it.via));
        let kept_devices =
            BTreeSet::from_iter(kept_groups.flat_map(|it| &it.devices).map(|it| it.0));
        let get_stop_mode = |node_id| match kept_devices.contains(&node_id) {
            true => StopMode::Remove,
            false => StopMode::Discard,
        };
        self.nodes.set_devices(devices, get_stop_mode).await;
    }
}
