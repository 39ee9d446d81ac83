//! Passes a gateway's sockets, devices and client sessions to the process's successor (R40).
//!
//! The predecessor sends beacons until its successor has confirmed the reload, so a standby sees no failure.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, UdpSocket};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use ceview_model::{NodeId, format_device_name};
use ceview_tunnel::{FlowClock, MappingSnapshot};
use ceview_wireguard::PrivateKey;
use ipnet::Ipv4Net;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio_util::sync::DropGuard;

use super::client_tunnel::ClientTunnel;
use super::client_tunnel::snapshot::ClientTunnelSnapshot;
use super::clients::{Client, ClientServer};
use super::device::{Device, LastHop};
use super::device_nodes::DeviceContext;
use super::frames::MacAddress;
use super::lan::Lan;
use super::supervisor::SupervisorSnapshot;
use super::{Gateway, GatewayHandle, SupervisorRequest};
use crate::Host;
use crate::clock::get_flow_clock;
use crate::host::HostContents;
use crate::reload::format::HostSnapshot;
use crate::reload::{Descriptor, Descriptors};
use crate::task::FrozenNode;

/// An assignment that has just arrived can lack an inherited device, which then never starts.
const DEVICE_START_TIMEOUT: Duration = Duration::from_millis(300);

#[derive(Serialize, Deserialize)]
pub(crate) struct GatewaySnapshot {
    lan: Option<(Ipv4Addr, Ipv4Net, [Descriptor; 2])>,
    client_socket: Option<Descriptor>,
    state: InheritedState,
}

#[derive(Serialize, Deserialize)]
pub(super) struct InheritedState {
    channel_key: [u8; 32],
    pub supervisor: SupervisorSnapshot,
    tunnels: Vec<(NodeId, ClientTunnelSnapshot)>,
    pub devices: BTreeMap<NodeId, DeviceSnapshot>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct DeviceSnapshot {
    mapping: MappingSnapshot,
    /// With the time of the ARP packet that had it.
    mac: Option<(MacAddress, u64)>,
}

impl Device {
    fn export_snapshot(&self, clock: FlowClock) -> DeviceSnapshot {
        let mac = match &self.last_hop {
            LastHop::Lan(neighbor) => {
                neighbor.get_mac().map(|(mac, at)| (mac, clock.to_millis(at)))
            }
            LastHop::Client(..) => None,
        };
        DeviceSnapshot { mapping: self.mapping.lock().export(clock), mac }
    }

    fn import_snapshot(&self, snapshot: DeviceSnapshot, clock: FlowClock, now: Instant) {
        self.mapping.lock().import(snapshot.mapping, clock, now);
        if let (LastHop::Lan(neighbor), Some((mac, at_ms))) = (&self.last_hop, snapshot.mac) {
            neighbor.set_mac(mac, clock.to_instant(at_ms, now));
        }
    }
}

pub(crate) struct InheritedGateway {
    pub(super) lan: Option<Lan>,
    pub(super) client_socket: Option<UdpSocket>,
    pub(super) host: HostContents,
    pub(super) state: InheritedState,
}

impl InheritedGateway {
    pub fn new(
        snapshot: GatewaySnapshot,
        host: HostContents,
        files: &mut Descriptors,
    ) -> anyhow::Result<Self> {
        let lan = match snapshot.lan {
            Some((address, network, [control, data])) => Some(Lan::from_sockets(
                address,
                network,
                [files.take_file(control)?, files.take_file(data)?],
            )),
            None => None,
        };
        let client_socket = snapshot.client_socket.map(|it| files.take_file(it)).transpose()?;
        Ok(Self { lan, client_socket, host, state: snapshot.state })
    }
}

impl InheritedState {
    pub fn get_channel_key(&self) -> PrivateKey {
        PrivateKey::from_bytes(self.channel_key)
    }

    pub fn restore_tunnels(&mut self, clients: &ClientServer) {
        for (node_id, snapshot) in self.tunnels.drain(..) {
            clients.insert_tunnel(
                node_id,
                ClientTunnel::import(snapshot, get_flow_clock(), Instant::now()),
            );
        }
    }
}

impl DeviceContext {
    /// Follows the start of `device`, before the inputs resume.
    pub fn restore_device(&self, node_id: NodeId, device: &Device) {
        self.inherited_devices.send_if_modified(|devices| {
            let Some(snapshot) = devices.remove(&node_id) else { return false };
            device.import_snapshot(snapshot, get_flow_clock(), Instant::now());
            devices.is_empty()
        });
    }
}

/// Dropping it resumes the gateway, so its snapshot must then never be used.
pub(crate) struct FrozenGateway {
    pub(super) context: Arc<DeviceContext>,
    pub(super) nodes: Vec<(NodeId, Option<Arc<Device>>)>,
    pub(super) channel_key: PrivateKey,
    pub(super) supervisor: Option<SupervisorSnapshot>,
    pub(super) tunnels: TakenTunnels,
    /// The supervisor drops what it receives once it has left the nodes alone.
    pub(super) decision: oneshot::Sender<oneshot::Sender<()>>,
}

/// The clients have empty tunnels meanwhile, which encrypt nothing. Dropping it puts these back.
#[derive(Default)]
pub(super) struct TakenTunnels(Vec<(Arc<Client>, ClientTunnel)>);

impl Drop for TakenTunnels {
    fn drop(&mut self) {
        self.0.drain(..).for_each(|(client, tunnel)| *client.tunnel.lock() = tunnel);
    }
}

impl GatewayHandle {
    pub async fn freeze(&self) -> anyhow::Result<FrozenGateway> {
        let (reply, gateway) = oneshot::channel();
        let _ = self.0.send(SupervisorRequest::Freeze(reply)).await;
        gateway.await.context("the gateway has stopped")?.context(
            "the gateway shares its devices with another one until a controller decides; try again then",
        )
    }
}

impl FrozenGateway {
    pub fn get_host(&self) -> &Host {
        &self.context.host
    }

    /// `nodes` are those of [`Self::get_host`]. Call it once.
    pub fn export_snapshot(
        &mut self,
        nodes: &[FrozenNode],
        files: &mut Descriptors,
    ) -> anyhow::Result<(GatewaySnapshot, HostSnapshot)> {
        let (clock, sockets) = (get_flow_clock(), &self.context.clients.sockets);
        let mut tunnels = Vec::new();
        for (node_id, client) in self.context.clients.list_clients() {
            let tunnel = std::mem::take(&mut *client.tunnel.lock());
            tunnels.push((node_id, tunnel.export(clock)));
            self.tunnels.0.push((client, tunnel));
        }
        let devices = self.nodes.iter().filter_map(|(id, device)| Some((*id, device.as_ref()?)));
        let state = InheritedState {
            channel_key: *self.channel_key.as_bytes(),
            supervisor: self.supervisor.take().context("the gateway was exported twice")?,
            tunnels,
            devices: devices.map(|(id, device)| (id, device.export_snapshot(clock))).collect(),
        };
        let lan = match &sockets.lan {
            Some(lan) => {
                let [control, data] = lan.get_sockets().map(|socket| files.add_file(socket));
                Some((lan.router_address, lan.network, [control?, data?]))
            }
            None => None,
        };
        let client_socket =
            sockets.socket.as_ref().map(|it| files.add_file(it.get_descriptor()?)).transpose()?;
        // The successor would wait for its store to find that an erased node has no keys.
        let known_names = self.nodes.iter().map(|&(id, _)| format_device_name(id));
        let names = BTreeSet::from_iter(known_names.chain(nodes.iter().map(|it| it.name.clone())));
        let mut host = self.get_host().export_snapshot(nodes, files)?;
        host.stored_names.retain(|name| names.contains(name));
        Ok((GatewaySnapshot { lan, client_socket, state }, host))
    }

    /// See [`super::router::Router::repeat_beacons`].
    pub fn repeat_beacons(&self) -> Option<DropGuard> {
        self.context.router.clone()?.repeat_beacons().ok()
    }

    /// Erases the clients' sessions, and returns the host of the devices, whose nodes are still frozen.
    pub async fn retire(mut self) -> Host {
        self.tunnels.0.clear();
        let (retirement, is_retired) = oneshot::channel();
        let _ = self.decision.send(retirement);
        let _ = is_retired.await;
        self.context.host.clone()
    }
}

impl Gateway {
    /// Returns once the predecessor's devices take packets.
    pub async fn wait_for_inherited_devices(&self) {
        let mut devices = self.inherited_devices.clone();
        let _ =
            tokio::time::timeout(DEVICE_START_TIMEOUT, devices.wait_for(BTreeMap::is_empty)).await;
    }
}
