//! A kernel interface on the node's packet port, for programs that need ordinary sockets.
//!
//! The interface outlives the agent, with its addresses, routes and firewall rules. Services can
//! therefore bind its address at any time, and overlay packets never take another route (R27).

pub(crate) mod bypass;
mod collisions;
mod conntrack;
mod dead_sockets;
mod firewall;
pub(crate) mod former_interface;
mod ingress;
mod interface;
mod legacy_link;
pub(crate) mod links;
mod local_flows;
mod maintenance;
mod nftables;
mod packets;
mod plan;
mod probes;
mod resolvers;
mod routing;
mod rules;
mod sockets;
mod sysctl;
mod udp_table;
mod update;
mod version_5;

use std::sync::Arc;

use anyhow::Context;
use ceview_proto::netlink;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;
use tun_rs::DeviceBuilder;

pub(crate) use self::collisions::Collisions;
use self::interface::Interface;
pub(crate) use self::legacy_link::{LegacyLink, LegacyLinkStatus};
use self::maintenance::Maintainer;
pub(crate) use self::packets::read_address_pair;
pub(crate) use self::update::{AddressPair, KernelSnapshot, NodeSnapshot, RangeStorage};
use crate::{NodeHandle, PacketPort};

pub const DEFAULT_INTERFACE_NAME: &str = "ceview0";

/// Creates the interface `name`, or takes over that of an earlier run. The returned future serves
/// it until the node stops, and stops the node if the interface is lost.
pub(super) async fn start_interface(
    node: NodeHandle,
    name: &str,
    legacy_name: Option<&str>,
) -> anyhow::Result<impl Future<Output = ()> + use<>> {
    anyhow::ensure!(legacy_name != Some(name), "--tun and --legacy-interface both name {name:?}");
    if let Some(legacy_name) = legacy_name {
        let mut all_links = links::list_links().context("cannot list the interfaces")?.into_iter();
        anyhow::ensure!(
            all_links.all(|link| link.is_ip_tunnel || link.name != legacy_name.as_bytes()),
            "--legacy-interface {legacy_name} is neither a WireGuard nor a TUN interface"
        );
    }
    let legacy_link = (legacy_name.map(LegacyLink::open).transpose())
        .context("--legacy-interface needs CAP_NET_RAW")?
        .map(Arc::new);
    let builder = DeviceBuilder::new().name(name).mtu(ceview_tunnel::DEFAULT_MTU as u16);
    let device = builder.offload(true).build_async().with_context(|| {
        format!("cannot create --tun {name:?}, which needs CAP_NET_ADMIN and /dev/net/tun")
    })?;
    let (index, is_probed) = (device.if_index()?, CancellationToken::new());
    let routing = routing::Routing::new(name, index);
    let (interface, inherited_ranges) = Interface::open(
        name,
        index,
        node.listen_address().port(),
        is_probed.clone(),
        legacy_link.clone(),
    )
    .context("--tun needs Linux 4.17 or later, with policy routing and nftables")?;
    // Any user can attach to a persistent interface that has no owner.
    device.user(rustix::process::geteuid().as_raw().cast_signed())?;
    device.persist()?;
    let PacketPort { sender, receiver } = node.open_packet_port().await;
    let mut maintainer = Maintainer::new(node.clone(), interface)?;
    node.attach_interface(maintainer.update_request.clone(), inherited_ranges, legacy_link.clone())
        .await;
    let legacy_reader = legacy_link.map(|link| tokio::spawn(link.read_packets(node.clone())));
    let legacy_reader = legacy_reader.map(AbortOnDropHandle::new);
    // A node that resumes from its disk forwards once this function has returned.
    maintainer.update_kernel().await?;
    let addresses = maintainer.addresses.subscribe();
    Ok(async move {
        let (device, _legacy_reader) = (Arc::new(device), legacy_reader);
        let reader = tokio::spawn(packets::read_packets(device.clone(), sender));
        let (ended_sender, ended) = tokio::sync::mpsc::channel(dead_sockets::QUEUE_LENGTH);
        let error: anyhow::Error = tokio::select! {
            Ok(Err(error)) = AbortOnDropHandle::new(reader) => error.into(),
            () = packets::write_packets(device.clone(), receiver, addresses, ended_sender) => return,
            () = dead_sockets::abort_dead_sockets(&node, ended) => return,
            () = probes::probe_after_outages(&node, &device, routing, is_probed) => return,
            Err(error) = maintainer.run() => error,
        };
        node.stop_with_error(crate::AgentError::Interface(error.to_string())).await;
    })
}

/// Deletes what an agent with `--tun name` has left in the kernel.
pub fn remove_interface(name: &str) -> anyhow::Result<()> {
    routing::delete_interface(name)
        .and_then(|()| rules::delete_rules(routing::get_table(name)))
        .and_then(|()| nftables::Table::new(name).delete_table())
        .and_then(|()| ingress::IngressFilter::new(name).delete_filters())
        .with_context(|| format!("cannot remove interface {name:?}, which needs CAP_NET_ADMIN"))
}
