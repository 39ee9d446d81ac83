//! Puts LAN hosts and stock WireGuard clients on the mesh (`docs/devices.md`).
//!
//! The controllers assign each group of devices to one of its gateways. That gateway runs an ordinary
//! node for each device, and routes between the devices and those nodes. The others listen for its
//! beacons, and claim the group when they stop.

mod channel;
mod client_history;
mod client_lineage;
mod client_tunnel;
mod clients;
mod device;
mod device_nodes;
mod election;
mod followers;
mod fragmentation;
mod frames;
mod handover;
mod handshake_clock;
mod lan;
mod lan_interface;
mod last_hop_check;
mod mirror;
mod nameserver;
mod neighbor;
mod reload;
mod route_check;
mod router;
mod state;
mod supervisor;
mod uplink;

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use ceview_model::{GatewayReport, GatewayStatus, NodeId, WireguardKey, parse_endpoint};
use ceview_wireguard::PrivateKey;
use smol_str::{SmolStr, format_smolstr};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinHandle;
use tokio_util::sync::{CancellationToken, DropGuard};

use self::clients::{ClientServer, ClientSockets};
pub(crate) use self::device::Device;
use self::device_nodes::DeviceContext;
use self::lan::Lan;
use self::mirror::{SyncRequest, SyncResponse};
use self::reload::{DeviceSnapshot, InheritedState};
pub(crate) use self::reload::{FrozenGateway, GatewaySnapshot, InheritedGateway};
use self::router::Router;
pub use self::state::{DeviceReport, GatewayState, GroupReport, GroupRole};
use self::supervisor::Supervisor;
use self::uplink::Uplink;
use crate::apps::AppArgs;
use crate::udp::TunnelSocket;
use crate::{Host, NodeConfig, NodeHandle};

const DEVICE_DIRECTORY_NAME: &str = "devices";
const DEFAULT_CLIENT_PORT: u16 = 51820;
const REQUEST_QUEUE_LENGTH: usize = 16;
/// How long a report waits for the ARP replies that it has asked for.
const ARP_WAIT: Duration = Duration::from_millis(200);

#[derive(Clone, Default, clap::Args)]
pub struct GatewayArguments {
    /// Carry the devices whose `via` selects this node. IP is an unused address of their LAN, the
    /// same on each of their gateways, to which they route the mesh's range
    #[arg(long = "gateway", value_name = "IP", conflicts_with = "node_count")]
    pub router_address: Option<Ipv4Addr>,
    /// Carry the WireGuard clients whose `via` selects this node. They send to HOST:PORT, and the agent
    /// listens on that UDP port [default with --gateway: IP:51820]
    #[arg(long, value_name = "HOST:PORT", conflicts_with = "node_count")]
    #[arg(value_parser = |text: &str| parse_endpoint(text).map(|_| SmolStr::from(text)))]
    pub wireguard_endpoint: Option<SmolStr>,
}

impl GatewayArguments {
    pub fn is_enabled(&self) -> bool {
        self.router_address.is_some() || self.wireguard_endpoint.is_some()
    }
}

/// Tells the controllers that `node`, which runs without the options of a gateway, is none any more.
pub(crate) async fn report_disabled_gateway(node: &NodeHandle, data_directory: &Path) {
    if data_directory.join(DEVICE_DIRECTORY_NAME).is_dir() {
        let status = GatewayStatus { is_disabled: true, ..GatewayStatus::default() };
        node.set_gateway_report(GatewayReport { token_secret: rand::random(), status }).await;
    }
}

enum SupervisorRequest {
    /// From the standby with this channel key.
    Sync(WireguardKey, SyncRequest, oneshot::Sender<SyncResponse>),
    GetState(oneshot::Sender<GatewayState>),
    /// Answered with `None` while a reload is not safe.
    Freeze(oneshot::Sender<Option<FrozenGateway>>),
}

#[derive(Clone)]
pub(crate) struct GatewayHandle(mpsc::Sender<SupervisorRequest>);

impl GatewayHandle {
    /// Returns `None` once the gateway has stopped.
    pub async fn get_state(&self) -> Option<GatewayState> {
        let request_state = async || {
            let (reply, state) = oneshot::channel();
            self.0.send(SupervisorRequest::GetState(reply)).await.ok()?;
            state.await.ok()
        };
        // The first request asks the LAN hosts that have been silent.
        if request_state().await?.router_address.is_some() {
            tokio::time::sleep(ARP_WAIT).await;
        }
        request_state().await
    }
}

/// A gateway that has its sockets and its data directory, and has not started.
pub(crate) struct GatewayResources {
    sockets: ClientSockets,
    endpoint: SmolStr,
    host: Host,
    device_config: NodeConfig,
    dns_upstreams: Arc<[SocketAddr]>,
    inherited: Option<InheritedState>,
}

pub(crate) struct Gateway {
    pub handle: GatewayHandle,
    stop: DropGuard,
    task: JoinHandle<()>,
    inherited_devices: watch::Receiver<BTreeMap<NodeId, DeviceSnapshot>>,
}

impl GatewayResources {
    /// `config` is that of the gateway's own node.
    pub fn open(
        arguments: &GatewayArguments,
        apps: &AppArgs,
        data_directory: &Path,
        config: &NodeConfig,
        inherited: Option<InheritedGateway>,
    ) -> anyhow::Result<Self> {
        let GatewayArguments { router_address, wireguard_endpoint } = arguments;
        let directory = data_directory.join(DEVICE_DIRECTORY_NAME);
        let open_lan =
            |it| Lan::open(it, &directory).map(Arc::new).with_context(|| format!("--gateway {it}"));
        let default_endpoint =
            router_address.map(|it| format_smolstr!("{it}:{DEFAULT_CLIENT_PORT}"));
        let endpoint = wireguard_endpoint.clone().or(default_endpoint).unwrap_or_default();
        let (_, port) = parse_endpoint(&endpoint).map_err(anyhow::Error::msg)?;
        // On a machine with several addresses, replies have to come from the one in the clients' files.
        let bind = |address| config.platform.bind_udp(address, 0);
        let bind_endpoint = |endpoint: &SmolStr| {
            (endpoint.parse().ok().and_then(|address| bind(address).ok()))
                .map_or_else(|| bind((Ipv6Addr::UNSPECIFIED, port).into()), Ok)
                .with_context(|| {
                    format!("--wireguard-endpoint {endpoint}: cannot bind UDP port {port}")
                })
        };
        let (lan, socket, host, inherited) = match inherited {
            Some(InheritedGateway { lan, client_socket, host, state }) => {
                let socket = client_socket.map(TunnelSocket::from_socket).transpose()?;
                let host = Host::open_inherited(&directory, None, host)?;
                (lan.map(Arc::new), socket.map(|it| Box::new(it) as _), host, Some(state))
            }
            None => (
                router_address.map(open_lan).transpose()?,
                wireguard_endpoint.as_ref().map(bind_endpoint).transpose()?,
                {
                    // `Host::open` reports a failure.
                    let _ = crate::data_file::create_subdirectory(&directory);
                    Host::open(&directory)?
                },
                None,
            ),
        };
        let device_config = NodeConfig {
            listen: SocketAddr::new(config.listen.ip(), 0),
            control_source: config.control_source,
            is_metered: config.is_metered,
            waits_for_listeners: true,
            flow_exporter: config.flow_exporter.clone(),
            platform: config.platform.clone(),
            ..NodeConfig::new("", None)
        };
        Ok(Self {
            sockets: ClientSockets { socket, lan, port },
            endpoint,
            host,
            inherited,
            device_config,
            dns_upstreams: apps.dns_upstream.as_slice().into(),
        })
    }

    pub fn start_gateway(self, node: NodeHandle) -> anyhow::Result<Gateway> {
        let Self { sockets, endpoint, host, device_config, dns_upstreams, mut inherited } = self;
        let (stop, lan) = (CancellationToken::new(), sockets.lan.clone());
        let channel_key =
            inherited.as_ref().map_or_else(PrivateKey::generate, InheritedState::get_channel_key);
        let (sender, requests) = mpsc::channel(REQUEST_QUEUE_LENGTH);
        let (handle, election, uplink) =
            (GatewayHandle(sender), Arc::default(), Arc::<Uplink>::default());
        let clients =
            ClientServer::start(sockets, &stop).context("cannot start the gateway's threads")?;
        inherited.iter_mut().for_each(|state| state.restore_tunnels(&clients));
        let start_router = |lan| {
            // The channel's TCP port has the number of the probes' UDP port, which may be taken for TCP.
            let NodeConfig { platform, listen, .. } = &device_config;
            let mut attempts = (0..16).map(|_| {
                let socket = platform.bind_udp(*listen, 0)?;
                let port = socket.local_address().port();
                Ok((platform.listen_tcp((Ipv4Addr::UNSPECIFIED, port).into())?, socket, port))
            });
            let first: std::io::Result<_> = attempts.next().expect("the range is not empty");
            let (listener, socket, port) =
                first.or_else(|error| attempts.flatten().next().ok_or(error))?;
            let server = mirror::serve_standbys(listener, channel_key.clone(), handle.clone());
            tokio::spawn(stop.clone().run_until_cancelled_owned(server));
            tokio::spawn(stop.clone().run_until_cancelled_owned(uplink.clone().run_probes(socket)));
            Router::start(
                lan,
                Arc::clone(&election),
                clients.clone(),
                uplink.clone(),
                port,
                host.data_directory(),
                &stop,
            )
        };
        let router =
            lan.map(start_router).transpose().context("cannot start the gateway's router")?;
        let config = watch::Sender::new(device_config);
        let (snapshot, devices) = inherited.map(|it| (it.supervisor, it.devices)).unzip();
        let (inherited_devices, devices) = watch::channel(devices.unwrap_or_default());
        let epoch = watch::Sender::default();
        let context = DeviceContext {
            host,
            router,
            clients,
            dns_upstreams,
            config,
            epoch,
            inherited_devices,
        };
        let mut supervisor =
            Supervisor::new(node, context, election, uplink, channel_key, endpoint);
        snapshot.into_iter().for_each(|it| supervisor.import_snapshot(it));
        let task = tokio::spawn(supervisor.run(requests, stop.clone()));
        Ok(Gateway { handle, stop: stop.drop_guard(), task, inherited_devices: devices })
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
