//! A kernel interface on the node's packet port, for programs that need ordinary sockets.
//!
//! The interface outlives the agent, with its addresses, routes and firewall rules. Services can
//! therefore bind its address at any time, and overlay packets never take another route (R27).

mod collisions;
mod conntrack;
mod firewall;
mod ingress;
mod interface;
mod links;
mod local_flows;
mod nftables;
mod packets;
mod plan;
mod probes;
mod resolvers;
mod routing;
mod rules;
mod sockets;
mod sysctl;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use ceview_proto::netlink;
use nix::sys::socket::SockProtocol;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;
use tun_rs::DeviceBuilder;

pub(crate) use self::interface::Interface;
pub(crate) use self::rules::SOCKET_MARK;
use crate::routes::NetlinkMonitor;
use crate::{NodeHandle, PacketPort};

pub const DEFAULT_INTERFACE_NAME: &str = "ceview0";

/// How often flows and listeners are scanned while a renumber or a retired address needs them.
const BUSY_REFRESH_INTERVAL: Duration = Duration::from_secs(1);
const IDLE_REFRESH_INTERVAL: Duration = Duration::from_secs(10);
/// Lets one refresh cover a burst of the kernel's notifications.
const NOTIFICATION_DELAY: Duration = Duration::from_millis(50);
const CONTROLLER_CHECK_INTERVAL: Duration = Duration::from_secs(10);

const ROUTE_GROUPS: libc::c_int = libc::RTMGRP_LINK
    | libc::RTMGRP_IPV4_IFADDR
    | libc::RTMGRP_IPV4_ROUTE
    | libc::RTMGRP_IPV4_RULE
    | libc::RTMGRP_TC;
const FIREWALL_GROUPS: libc::c_int = 1 << (libc::NFNLGRP_NFTABLES - 1);

/// Creates the interface `name`, or takes over that of an earlier run. The returned future serves
/// it until the node stops, and stops the node if the interface is lost.
pub(super) async fn start_interface(
    node: NodeHandle,
    name: &str,
) -> anyhow::Result<impl Future<Output = ()> + use<>> {
    let builder = DeviceBuilder::new().name(name).mtu(ceview_tunnel::DEFAULT_MTU as u16);
    let device = builder.offload(true).build_async().with_context(|| {
        format!("cannot create --tun {name:?}, which needs CAP_NET_ADMIN and /dev/net/tun")
    })?;
    let (index, is_probed) = (device.if_index()?, CancellationToken::new());
    let routing = routing::Routing::new(name, index);
    let interface = Interface::new(name, index, node.listen_address().port(), is_probed.clone())
        .context("--tun needs Linux 4.17 or later, with policy routing and nftables")?;
    // Any user can attach to a persistent interface that has no owner.
    device.user(rustix::process::geteuid().as_raw().cast_signed())?;
    device.persist()?;
    let PacketPort { sender, receiver } = node.open_packet_port().await;
    let (name, link_scan) = (name.to_owned(), interface.link_scan.clone());
    node.attach_interface(interface).await;
    Ok(async move {
        let device = Arc::new(device);
        let reader = tokio::spawn(packets::read_packets(device.clone(), sender));
        let error = tokio::select! {
            Ok(Err(error)) = AbortOnDropHandle::new(reader) => error,
            () = packets::write_packets(device.clone(), receiver) => return,
            () = probes::probe_after_outages(&node, &device, routing, is_probed) => return,
            Err(error) = maintain_interface(&node, &name, &link_scan) => error,
        };
        node.stop_with_error(crate::AgentError::Interface(error.to_string())).await;
    })
}

/// Deletes what an agent with `--tun name` has left in the kernel.
pub fn remove_interface(name: &str) -> anyhow::Result<()> {
    routing::delete_interface(name)
        .and_then(|()| rules::set_rules(routing::get_table(name), None))
        .and_then(|()| nftables::Table::new(name).delete_table())
        .and_then(|()| ingress::IngressFilter::new(name).delete_filters())
        .with_context(|| format!("cannot remove interface {name:?}, which needs CAP_NET_ADMIN"))
}

/// Has the node compare the kernel's state with its plan after each change of either.
async fn maintain_interface(
    node: &NodeHandle,
    name: &str,
    link_scan: &Mutex<Option<ingress::LinkScan>>,
) -> io::Result<()> {
    let routes = NetlinkMonitor::open(SockProtocol::NetlinkRoute, ROUTE_GROUPS)?;
    let firewall = NetlinkMonitor::open(SockProtocol::NetlinkNetFilter, FIREWALL_GROUPS)?;
    let ((sender, mut controllers), mut state) =
        (watch::channel(BTreeSet::new()), node.watch_state());
    let mut resolver = std::pin::pin!(resolve_controllers(node, sender));
    loop {
        let filter = ingress::IngressFilter::new(name);
        // The node repeats a failed scan, and reports the error.
        let scan = tokio::task::spawn_blocking(move || filter.scan_links().ok()).await;
        *link_scan.lock() = scan.ok().flatten();
        let addresses = controllers.borrow_and_update().clone();
        let is_busy = node.refresh_interface(addresses).await;
        let wait_for_notification = async {
            tokio::select! {
                result = routes.wait_for_change() => result?,
                result = firewall.wait_for_change() => result?,
            }
            sleep(NOTIFICATION_DELAY).await;
            io::Result::Ok(())
        };
        tokio::select! {
            result = wait_for_notification => result?,
            () = sleep(if is_busy { BUSY_REFRESH_INTERVAL } else { IDLE_REFRESH_INTERVAL }) => {}
            Ok(()) = state.changed() => {}
            Ok(()) = controllers.changed() => {}
            () = &mut resolver => return Ok(()),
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
            if let Ok(addresses) = tokio::net::lookup_host(name).await {
                *known = Vec::from_iter(addresses.filter_map(|address| match address {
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
