//! A kernel interface on the node's packet port, for programs that need ordinary sockets.
//!
//! The interface outlives the agent, with its addresses, routes and firewall rules. Services can
//! therefore bind its address at any time, and overlay packets never take another route (R27).

mod boot;
pub(crate) mod bypass;
mod collisions;
mod conntrack;
mod dead_sockets;
mod device;
mod firewall;
pub(crate) mod former_interface;
mod handover;
mod host_cache;
mod host_firewall;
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
mod socket_table;
mod sockets;
mod sysctl;
mod update;
mod version_5;

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::Context;
use ceview_proto::netlink;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;
use tun_rs::DeviceBuilder;

pub(crate) use self::boot::BootRecord;
pub use self::boot::close_ranges;
pub(crate) use self::collisions::Collisions;
use self::device::Device;
pub(crate) use self::handover::{InheritedInterface, InterfaceHandle, InterfaceSnapshot};
pub(crate) use self::host_firewall::check_host_firewall;
use self::interface::Interface;
pub(crate) use self::legacy_link::{LegacyLink, LegacyLinkStatus};
use self::maintenance::Maintainer;
pub(crate) use self::packets::read_address_pair;
pub(crate) use self::sockets::list_bindings;
pub(crate) use self::update::{AddressPair, KernelSnapshot, NodeSnapshot, RangeStorage};
use crate::reload::gate;
use crate::{NodeHandle, PacketPort};

pub const DEFAULT_INTERFACE_NAME: &str = "ceview0";

/// Creates the interface `name`, or takes over that of an earlier run or of a predecessor. The returned
/// future serves it until the node stops, and stops the node if the interface is lost.
pub(super) async fn start_interface(
    node: NodeHandle,
    name: &str,
    legacy_name: Option<&str>,
    boot_record: Option<BootRecord>,
    inherited: Option<InheritedInterface>,
) -> anyhow::Result<(InterfaceHandle, impl Future<Output = ()> + use<>)> {
    let is_inherited = inherited.is_some();
    let (device, created, legacy_link, addresses) = match inherited {
        Some(it) => (it.device, None, it.legacy_link, it.addresses),
        None => {
            let legacy_link = legacy_name.map(|it| open_legacy_link(name, it)).transpose()?;
            let builder = DeviceBuilder::new().name(name).mtu(ceview_tunnel::DEFAULT_MTU as u16);
            let created = builder.offload(true).build_sync().with_context(|| {
                format!("cannot create --tun {name:?}, which needs CAP_NET_ADMIN and /dev/net/tun")
            })?;
            (Device::from_created(&created)?, Some(created), legacy_link, BTreeSet::new())
        }
    };
    let (device, legacy_link, is_probed) =
        (Arc::new(device), legacy_link.map(Arc::new), CancellationToken::new());
    let routing = routing::Routing::new(name, device.index);
    // `remove-tun` returns such a machine to its old mesh, so its next start has to check the firewall.
    if let Some(record) = boot_record.as_ref().filter(|_| legacy_link.is_some()) {
        record.label_interface(device.index);
    }
    let port = node.listen_address().port();
    let mut interface = Interface::new(
        name,
        device.index,
        port,
        is_probed.clone(),
        legacy_link.clone(),
        boot_record,
    );
    let inherited_ranges = match is_inherited {
        true => interface.continue_predecessor(!addresses.is_empty()),
        false => interface.read_earlier_run(),
    };
    let inherited_ranges = inherited_ranges
        .context("--tun needs Linux 4.17 or later, with policy routing and nftables")?;
    if let Some(created) = created {
        // Any user can attach to a persistent interface that has no owner.
        created.user(rustix::process::geteuid().as_raw().cast_signed())?;
        created.persist()?;
    }
    let PacketPort { sender, receiver } = node.open_packet_port().await;
    let mut maintainer = Maintainer::new(node.clone(), interface)?;
    maintainer.addresses.send_replace(addresses);
    node.attach_interface(maintainer.update_request.clone(), inherited_ranges, legacy_link.clone())
        .await;
    let legacy_reader =
        legacy_link.clone().map(|link| tokio::spawn(link.read_packets(node.clone())));
    let legacy_reader = legacy_reader.map(AbortOnDropHandle::new);
    // A node that resumes from its disk forwards once this function has returned.
    if !is_inherited {
        maintainer.update_kernel().await?;
    }
    let (addresses, interface) = (maintainer.addresses.subscribe(), maintainer.interface.clone());
    let handle = InterfaceHandle {
        device: device.clone(),
        addresses: addresses.clone(),
        legacy_link,
        interface,
    };
    let had_no_outage = is_inherited && node.get_state().forwarding.is_ok();
    Ok((handle, async move {
        let _legacy_reader = legacy_reader;
        let reader = tokio::spawn(packets::read_packets(device.clone(), sender));
        let (ended_sender, ended) = tokio::sync::mpsc::channel(dead_sockets::QUEUE_LENGTH);
        let maintain = async {
            if is_inherited {
                gate::IS_RELEASED.cancelled().await;
            }
            maintainer.run().await
        };
        let probe = async {
            if had_no_outage {
                let _ = node.watch_state().wait_for(|state| state.forwarding.is_err()).await;
            }
            probes::probe_after_outages(&node, &device, routing, is_probed).await
        };
        let error: anyhow::Error = tokio::select! {
            Ok(Err(error)) = AbortOnDropHandle::new(reader) => error.into(),
            () = packets::write_packets(device.clone(), receiver, addresses, ended_sender) => return,
            () = dead_sockets::abort_dead_sockets(&node, ended) => return,
            () = probe => return,
            Err(error) = maintain => error,
        };
        node.stop_with_error(crate::AgentError::Interface(error.to_string())).await;
    }))
}

fn open_legacy_link(name: &str, legacy_name: &str) -> anyhow::Result<LegacyLink> {
    anyhow::ensure!(legacy_name != name, "--tun and --legacy-interface both name {name:?}");
    let mut all_links = links::list_links().context("cannot list the interfaces")?.into_iter();
    anyhow::ensure!(
        all_links.all(|link| link.is_ip_tunnel || link.name != legacy_name.as_bytes()),
        "--legacy-interface {legacy_name} is neither a WireGuard nor a TUN interface"
    );
    LegacyLink::open(legacy_name).context("--legacy-interface needs CAP_NET_RAW")
}

/// Deletes what an agent with `--tun name` has left in the kernel, and the [`BootRecord`] of one that
/// had `--legacy-interface`.
pub fn remove_interface(name: &str) -> anyhow::Result<()> {
    BootRecord::delete_for_interface(name);
    routing::delete_interface(name)
        .and_then(|()| rules::delete_rules(routing::get_table(name)))
        .and_then(|()| nftables::Table::new(name).delete_table())
        .and_then(|()| nftables::Table::new_legacy(name).delete_table())
        .and_then(|()| ingress::IngressFilter::new(name).delete_filters())
        .with_context(|| format!("cannot remove interface {name:?}, which needs CAP_NET_ADMIN"))
}
