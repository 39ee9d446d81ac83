//! A kernel interface on the node's packet port, for programs that need ordinary sockets.
//!
//! The packets pass through the same filter and address translation as those of the userspace
//! stack, so the kernel's connections also outlive a renumber (R16).

mod interface;
mod packets;

use std::io;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashSet;
use tokio_util::task::AbortOnDropHandle;

pub(super) use self::interface::Interface;
use self::packets::{PacketWriters, read_packets, read_source};
use crate::{NodeHandle, PacketPort, PortEvent};

/// How often the routes are compared with the node's peers.
const ROUTE_UPDATE_INTERVAL: Duration = Duration::from_millis(500);
/// How often to look for retired addresses that no socket uses any more.
const CLEANUP_INTERVAL: Duration = Duration::from_secs(10);

/// Moves packets, and keeps the interface's addresses and routes current, until the node stops.
pub(super) async fn run_interface(node: NodeHandle, interface: Arc<Interface>) {
    let PacketPort { sender, receiver } = node.open_packet_port().await;
    let reader = AbortOnDropHandle::new(tokio::spawn(read_packets(interface.clone(), sender)));
    tokio::select! {
        Ok(Err(error)) = reader => {
            tracing::error!(%error, "cannot read from the --tun interface");
        }
        () = write_packets(&node, &interface, receiver) => {}
        () = maintain_routes(&node, &interface) => {}
    }
}

async fn write_packets(
    node: &NodeHandle,
    interface: &Arc<Interface>,
    mut receiver: tokio::sync::mpsc::Receiver<PortEvent>,
) {
    let mut state = node.watch_state();
    state.mark_changed();
    let mut writers = PacketWriters::new(interface.clone());
    loop {
        // The kernel must have a new address before the first packet to it.
        let batch = tokio::select! {
            biased;
            Ok(()) = state.changed() => {
                let addresses = state.borrow().addresses;
                addresses.into_iter().for_each(|addresses| interface.set_addresses(addresses));
                continue;
            }
            event = receiver.recv() => match event {
                Some(PortEvent::Packets(batch)) => batch,
                // The data plane also sends the kernel a reset or an ICMP error, without the reason.
                Some(PortEvent::Refused(flow)) => {
                    tracing::info!(target = %flow.remote, reason = %flow.reason, "flow refused");
                    continue;
                }
                None => return,
            },
        };
        // Replies need a route.
        let mut sources: Vec<_> = batch.iter().filter_map(read_source).collect();
        sources.dedup();
        interface.add_routes(sources);
        writers.write_batch(batch).await;
    }
}

async fn maintain_routes(node: &NodeHandle, interface: &Interface) {
    let mut cleanup_at = tokio::time::Instant::now();
    loop {
        let list_addresses = |view: &ceview_model::NodeView| -> HashSet<Ipv4Addr> {
            let records = view.peers.values().map(|peer| &peer.record).chain([&view.local]);
            records.flat_map(|record| record.addresses.iter()).collect()
        };
        if let Some(mut addresses) = node.read_view(list_addresses).await {
            interface.add_routes(addresses.iter().copied());
            let candidates = interface.list_other_addresses(&addresses);
            if !candidates.is_empty()
                && cleanup_at <= tokio::time::Instant::now()
                && let Ok(Ok(socket_addresses)) =
                    tokio::task::spawn_blocking(list_socket_addresses).await
            {
                cleanup_at = tokio::time::Instant::now() + CLEANUP_INTERVAL;
                addresses.extend(socket_addresses);
                interface.remove_addresses(
                    candidates.into_iter().filter(|address| !addresses.contains(address)),
                );
            }
        }
        tokio::time::sleep(ROUTE_UPDATE_INTERVAL).await;
    }
}

/// Returns the IPv4 addresses at either end of any socket in this network namespace.
fn list_socket_addresses() -> io::Result<Vec<Ipv4Addr>> {
    let mut addresses = Vec::new();
    for table in ["tcp", "udp", "tcp6", "udp6"] {
        match std::fs::read_to_string(format!("/proc/self/net/{table}")) {
            Ok(text) => addresses.extend(parse_socket_table(&text)),
            // The kernel has no IPv6.
            Err(error) if error.kind() == io::ErrorKind::NotFound && table.ends_with('6') => {}
            Err(error) => return Err(error),
        }
    }
    Ok(addresses)
}

/// Each end is `ADDRESS:PORT` in hexadecimal, whose last word is the IPv4 address in memory order.
fn parse_socket_table(text: &str) -> impl Iterator<Item = Ipv4Addr> {
    text.lines().flat_map(|line| line.split_whitespace().skip(1).take(2)).filter_map(|end| {
        let (address, _port) = end.split_once(':')?;
        let word = u32::from_str_radix(address.get(address.len().checked_sub(8)?..)?, 16).ok()?;
        Some(word.to_ne_bytes().into())
    })
}

#[cfg(all(test, target_endian = "little"))]
mod tests {
    #[test]
    fn parse_socket_table_reads_both_ends_and_mapped_addresses() {
        let text = "  sl  local_address rem_address   st\n\
                    0: 01000A0A:0016 02004064:D431 01 00000000:00000000\n\
                    1: 0000000000000000FFFF000003000A0A:0050 00000000000000000000000000000000:0000 0A";
        let actual: Vec<_> =
            super::parse_socket_table(text).map(|address| address.to_string()).collect();
        assert_eq!(actual, ["10.10.0.1", "100.64.0.2", "10.10.0.3", "0.0.0.0"]);
    }
}
