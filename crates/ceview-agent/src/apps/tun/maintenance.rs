//! Has a blocking thread compare the kernel's state with the node's after each change of either.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use ceview_model::Addresses;
use nix::sys::socket::SockProtocol;
use parking_lot::Mutex;
use smol_str::format_smolstr;
use tokio::sync::{Notify, watch};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::interface::{AddressInUse, Interface};
use crate::NodeHandle;
use crate::platform::{OperatingSystem, Platform};
use crate::routes::NetlinkMonitor;

/// How often flows and listeners are scanned while a renumber or a retired address needs them.
const BUSY_REFRESH_INTERVAL: Duration = Duration::from_secs(1);
const IDLE_REFRESH_INTERVAL: Duration = Duration::from_secs(10);
/// Lets one refresh cover a burst of the kernel's notifications.
const NOTIFICATION_DELAY: Duration = Duration::from_millis(50);
const CONTROLLER_CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// How long a node whose address is in use waits for a controller, which may have moved it.
const NEW_ADDRESS_TIMEOUT: Duration = Duration::from_secs(5);

const ROUTE_GROUPS: libc::c_int = libc::RTMGRP_LINK
    | libc::RTMGRP_IPV4_IFADDR
    | libc::RTMGRP_IPV4_ROUTE
    | libc::RTMGRP_IPV4_RULE
    | libc::RTMGRP_TC;
const FIREWALL_GROUPS: libc::c_int = 1 << (libc::NFNLGRP_NFTABLES - 1);

pub struct Maintainer {
    node: NodeHandle,
    pub interface: Arc<Mutex<Interface>>,
    /// The node's task signals that the kernel has to follow it.
    pub update_request: Arc<Notify>,
    /// The addresses that the interface has, with their routes.
    pub addresses: watch::Sender<BTreeSet<Ipv4Addr>>,
    routes: NetlinkMonitor,
    firewall: NetlinkMonitor,
    started_at: Instant,
    refresh_interval: Duration,
}

impl Maintainer {
    pub fn new(node: NodeHandle, interface: Interface) -> io::Result<Self> {
        Ok(Self {
            node,
            interface: Arc::new(interface.into()),
            update_request: Arc::default(),
            addresses: watch::Sender::default(),
            routes: NetlinkMonitor::open(SockProtocol::NetlinkRoute, ROUTE_GROUPS)?,
            firewall: NetlinkMonitor::open(SockProtocol::NetlinkNetFilter, FIREWALL_GROUPS)?,
            started_at: Instant::now(),
            refresh_interval: IDLE_REFRESH_INTERVAL,
        })
    }

    /// Makes the kernel follow the node, if that has a view. An error ends the node.
    pub async fn update_kernel(&mut self) -> anyhow::Result<()> {
        let Some(snapshot) = self.node.take_interface_snapshot().await else { return Ok(()) };
        let is_settled = snapshot.old_flows.is_empty()
            && matches!(snapshot.local.addresses, Addresses::Single(_));
        let interface = self.interface.clone();
        let result = spawn_blocking(move || interface.lock().apply_snapshot(snapshot)).await?;
        self.refresh_interval = if is_settled && result.is_ok() {
            IDLE_REFRESH_INTERVAL
        } else {
            BUSY_REFRESH_INTERVAL
        };
        let result = match result {
            Ok(kernel) => {
                self.addresses.send_replace(kernel.installed.addresses.clone());
                Ok(Box::new(kernel))
            }
            Err(error)
                if error.is::<AddressInUse>()
                    && self.started_at.elapsed() >= NEW_ADDRESS_TIMEOUT =>
            {
                return Err(error);
            }
            Err(error) => Err(format_smolstr!("--tun: {error:#}")),
        };
        self.node.finish_interface_update(result).await;
        let interface = self.interface.clone();
        Ok(spawn_blocking(move || interface.lock().delete_translations()).await?)
    }

    /// Returns when the node has stopped.
    pub async fn run(mut self) -> anyhow::Result<()> {
        let (node, (sender, mut controllers)) =
            (self.node.clone(), watch::channel(BTreeSet::new()));
        let mut resolver = std::pin::pin!(resolve_controllers(&node, sender));
        loop {
            let wait_for_notification = async {
                tokio::select! {
                    result = self.routes.wait_for_change() => result?,
                    result = self.firewall.wait_for_change() => result?,
                }
                sleep(NOTIFICATION_DELAY).await;
                io::Result::Ok(())
            };
            tokio::select! {
                result = wait_for_notification => result?,
                () = sleep(self.refresh_interval) => {}
                () = self.update_request.notified() => {}
                Ok(()) = controllers.changed() => {
                    self.interface.lock().controllers = controllers.borrow_and_update().clone();
                }
                () = &mut resolver => return Ok(()),
            }
            self.update_kernel().await?;
        }
    }
}

/// Publishes the controllers' addresses until the node stops. It looks a known name up again only
/// around a loss of the connection, because a metered link pays for each query.
async fn resolve_controllers(node: &NodeHandle, sender: watch::Sender<BTreeSet<Ipv4Addr>>) {
    let mut addresses_by_name = BTreeMap::<String, Vec<Ipv4Addr>>::new();
    let read_cluster = |node: &ceview_node::Node| {
        (node.client().cluster().clone(), node.client().is_established())
    };
    let mut was_connected = false;
    while let Some((cluster, is_connected)) = node.read_node(read_cluster).await {
        let is_stable = std::mem::replace(&mut was_connected, is_connected) && is_connected;
        addresses_by_name.retain(|name, _| cluster.controllers.contains(name));
        for name in &cluster.controllers {
            if is_stable && addresses_by_name.contains_key(name) {
                continue;
            }
            let known = addresses_by_name.entry(name.clone()).or_default();
            if let Ok(addresses) = OperatingSystem.resolve_host(name).await {
                *known =
                    Vec::from_iter(addresses.into_iter().filter_map(|address| match address {
                        SocketAddr::V4(address) => Some(*address.ip()),
                        SocketAddr::V6(_) => None,
                    }));
            }
        }
        let addresses = BTreeSet::from_iter(addresses_by_name.values().flatten().copied());
        sender.send_if_modified(|known| std::mem::replace(known, addresses) != *known);
        sleep(CONTROLLER_CHECK_INTERVAL).await;
    }
}
