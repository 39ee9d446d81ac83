//! A kernel interface on the node's packet port, for programs that need ordinary sockets.
//!
//! The packets pass through the same filter and address translation as those of the userspace
//! stack, so the kernel's connections also outlive a renumber (R16).

mod interface;

use std::io;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashSet;
use tun_rs::{AsyncDevice, GROTable, IDEAL_BATCH_SIZE, VIRTIO_NET_HDR_LEN};

pub(super) use self::interface::Interface;
use crate::{NodeHandle, PacketBatch, PacketPort, PacketSender, PortEvent};

/// How often the routes are compared with the node's peers.
const ROUTE_UPDATE_INTERVAL: Duration = Duration::from_millis(500);
/// How often to look for retired addresses that no socket uses any more.
const CLEANUP_INTERVAL: Duration = Duration::from_secs(10);
/// Holds one offloaded super-packet.
const BUFFER_CAPACITY: usize = VIRTIO_NET_HDR_LEN + u16::MAX as usize;
const IPV4_SOURCE_OFFSET: usize = 12;

/// Moves packets, and keeps the interface's addresses and routes current, until the node stops.
pub(super) async fn run_interface(node: NodeHandle, interface: Arc<Interface>) {
    let PacketPort { sender, receiver } = node.open_packet_port().await;
    tokio::select! {
        Err(error) = read_packets(&interface.device, sender) => {
            tracing::error!(%error, "cannot read from the --tun interface");
        }
        () = write_packets(&node, &interface, receiver) => {}
        () = maintain_routes(&node, &interface) => {}
    }
}

async fn read_packets(device: &AsyncDevice, sender: PacketSender) -> io::Result<()> {
    let mut raw_buffer = vec![0; BUFFER_CAPACITY];
    let mut packets = vec![vec![0; ceview_tunnel::DEFAULT_MTU]; IDEAL_BATCH_SIZE];
    let mut lengths = [0; IDEAL_BATCH_SIZE];
    loop {
        let packet_count =
            match device.recv_multiple(&mut raw_buffer, &mut packets, &mut lengths, 0).await {
                Ok(packet_count) => packet_count,
                // The device is intact, and one packet was malformed or exceeded the MTU.
                Err(error) if error.raw_os_error().is_none() => continue,
                Err(error) => return Err(error),
            };
        let mut batch = PacketBatch::default();
        batch.reserve(packet_count, lengths[..packet_count].iter().sum());
        for (packet, &length) in packets.iter().zip(&lengths[..packet_count]) {
            batch.push(&packet[..length]);
        }
        if sender.send(batch).await.is_err() {
            return Ok(());
        }
    }
}

async fn write_packets(
    node: &NodeHandle,
    interface: &Interface,
    mut receiver: tokio::sync::mpsc::Receiver<PortEvent>,
) {
    let mut state = node.watch_state();
    state.mark_changed();
    let (mut gro_table, mut buffers) = (GROTable::default(), Vec::<Vec<u8>>::new());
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
        let mut packets = batch.iter().peekable();
        while packets.peek().is_some() {
            let packet_count =
                fill_buffers(&mut buffers, packets.by_ref().take(IDEAL_BATCH_SIZE), interface);
            let write = interface.device.send_multiple(
                &mut gro_table,
                &mut buffers[..packet_count],
                VIRTIO_NET_HDR_LEN,
            );
            if let Err(error) = write.await {
                tracing::debug!(%error, "cannot write to the --tun interface");
            }
        }
    }
}

/// Copies `packets` behind their offload headers, and makes sure that replies have a route.
fn fill_buffers<'a>(
    buffers: &mut Vec<Vec<u8>>,
    packets: impl Iterator<Item = &'a [u8]>,
    interface: &Interface,
) -> usize {
    let (mut packet_count, mut previous_source) = (0, None);
    for packet in packets {
        let source = packet.get(IPV4_SOURCE_OFFSET..).and_then(<[u8]>::first_chunk::<4>);
        if let Some(&octets) = source.filter(|_| source != previous_source) {
            interface.add_routes([Ipv4Addr::from(octets)]);
        }
        previous_source = source;
        if packet_count == buffers.len() {
            // Segments are merged into the spare capacity of the first one.
            buffers.push(Vec::with_capacity(BUFFER_CAPACITY));
        }
        let buffer = &mut buffers[packet_count];
        buffer.clear();
        buffer.resize(VIRTIO_NET_HDR_LEN, 0);
        buffer.extend_from_slice(packet);
        packet_count += 1;
    }
    packet_count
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
