//! Moves packets between the kernel interface and the node.
//!
//! One task reads, which keeps the order. A write runs the kernel's receive path on the caller's
//! core, so several tasks write, and the source address of a packet selects one of them.

use std::collections::BTreeSet;
use std::io;
use std::net::Ipv4Addr;
use std::sync::Arc;

use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tun_rs::{GROTable, IDEAL_BATCH_SIZE, VIRTIO_NET_HDR_LEN};

use super::device::Device;
use super::firewall::{IPV4_DESTINATION_OFFSET, IPV4_SOURCE_OFFSET};
use super::sockets::Connection;
use crate::log_limit::log_limited;
use crate::packet_socket::{UNSENT_HEADER, merge_packets};
use crate::reload::gate::read_batch_item;
use crate::{PacketBatch, PacketSender, PortEvent};

/// Holds one offloaded super-packet.
const BUFFER_CAPACITY: usize = VIRTIO_NET_HDR_LEN + u16::MAX as usize;
/// The reader stops adding to a batch at this many packets, so a large batch never has to grow.
const MAX_READ_BATCH_LENGTH: usize = 32;
const WRITER_COUNT: usize = 16;
const WRITER_QUEUE_LENGTH: usize = 16;

/// Returns when the node has stopped.
pub(super) async fn read_packets(device: Arc<Device>, sender: PacketSender) -> io::Result<()> {
    let mut raw_buffer = vec![0; BUFFER_CAPACITY];
    let mut packets = vec![vec![0; ceview_tunnel::DEFAULT_MTU]; IDEAL_BATCH_SIZE];
    let mut lengths = [0; IDEAL_BATCH_SIZE];
    loop {
        let (mut batch, mut permit) = (PacketBatch::default(), None);
        while batch.len() < MAX_READ_BATCH_LENGTH {
            let read = device.read_packets(&mut raw_buffer, &mut packets, &mut lengths);
            let result = read_batch_item(read, batch.is_empty(), &mut permit).await;
            let lengths = match result {
                None => break,
                Some(Ok(packet_count)) => &lengths[..packet_count],
                // The device is intact, and one packet was malformed or exceeded the MTU.
                Some(Err(error)) if error.raw_os_error().is_none() => continue,
                Some(Err(error)) => return Err(error),
            };
            batch.reserve(lengths.len(), lengths.iter().sum());
            let packets = packets.iter().zip(lengths).map(|(packet, &length)| &packet[..length]);
            packets.filter(|packet| !is_link_traffic(packet)).for_each(|packet| batch.push(packet));
        }
        if sender.send(batch).await.is_err() {
            return Ok(());
        }
    }
}

/// Returns when the node has stopped.
/// Drops the packets for a new address until it is in `addresses`. The kernel would forward them,
/// or send the reply by another route.
pub(super) async fn write_packets(
    device: Arc<Device>,
    mut events: mpsc::Receiver<PortEvent>,
    addresses: watch::Receiver<BTreeSet<Ipv4Addr>>,
    ended: mpsc::Sender<Connection>,
) {
    let mut writers = PacketWriters::new(device);
    while let Some(event) = events.recv().await {
        match event {
            PortEvent::Packets(batch) => {
                let batch = select_local_packets(batch, &addresses.borrow());
                writers.write_batch(batch).await
            }
            // The data plane also sends the kernel a reset or an ICMP error, without the reason.
            PortEvent::Refused(flows) => {
                for flow in flows {
                    log_limited!(info, target = %flow.remote, reason = %flow.reason, "flow refused");
                    if flow.protocol == ceview_model::TCP {
                        let _ =
                            ended.try_send(Connection { local: flow.local, remote: flow.remote });
                    }
                }
            }
        }
    }
}

/// Starts each writer with its first packet. Dropping it stops them.
struct PacketWriters {
    device: Arc<Device>,
    queues: [Option<mpsc::Sender<Arc<PacketBatch>>>; WRITER_COUNT],
    tasks: JoinSet<()>,
}

impl PacketWriters {
    pub fn new(device: Arc<Device>) -> Self {
        Self { device, queues: Default::default(), tasks: JoinSet::new() }
    }

    /// Gives `batch` to each writer that has packets in it, and waits while a queue is full.
    pub async fn write_batch(&mut self, batch: PacketBatch) {
        let (batch, mut has_packets) = (Arc::new(batch), [false; WRITER_COUNT]);
        batch.iter().for_each(|packet| has_packets[select_writer(packet)] = true);
        for index in (0..WRITER_COUNT).filter(|&index| has_packets[index]) {
            let queue = self.queues[index].get_or_insert_with(|| {
                let (sender, receiver) = mpsc::channel(WRITER_QUEUE_LENGTH);
                self.tasks.spawn(run_writer(self.device.clone(), index, receiver));
                sender
            });
            // A writer ends only with the runtime.
            let _ = queue.send(batch.clone()).await;
        }
    }
}

fn read_address(packet: &[u8], offset: usize) -> Option<Ipv4Addr> {
    packet.get(offset..)?.first_chunk().copied().map(Ipv4Addr::from_octets)
}

/// Returns the source and the destination of an IPv4 packet.
pub fn read_address_pair(packet: &[u8]) -> Option<(Ipv4Addr, Ipv4Addr)> {
    read_address(packet, IPV4_SOURCE_OFFSET).zip(read_address(packet, IPV4_DESTINATION_OFFSET))
}

fn select_local_packets(batch: PacketBatch, addresses: &BTreeSet<Ipv4Addr>) -> PacketBatch {
    let is_local = |packet: &&[u8]| {
        read_address(packet, IPV4_DESTINATION_OFFSET).is_some_and(|it| addresses.contains(&it))
    };
    if batch.iter().all(|packet| is_local(&packet)) {
        return batch;
    }
    let mut selected = PacketBatch::default();
    batch.iter().filter(is_local).for_each(|packet| selected.push(packet));
    selected
}

/// Returns true for IPv6, multicast and broadcast, which the kernel and discovery daemons send on
/// every interface. They are not for the mesh, so they do not count as drops.
fn is_link_traffic(packet: &[u8]) -> bool {
    packet.first().is_some_and(|byte| byte >> 4 == 6)
        || read_address(packet, IPV4_DESTINATION_OFFSET)
            .is_some_and(|address| address.is_multicast() || address.is_broadcast())
}

fn select_writer(packet: &[u8]) -> usize {
    read_address(packet, IPV4_SOURCE_OFFSET)
        .map_or(0, |source| source.to_bits() as usize % WRITER_COUNT)
}

async fn run_writer(
    device: Arc<Device>,
    index: usize,
    mut batches: mpsc::Receiver<Arc<PacketBatch>>,
) {
    let (mut gro_table, mut buffers) = (GROTable::default(), Vec::new());
    while let Some(batch) = batches.recv().await {
        let packets: Vec<_> = batch.iter().filter(|it| select_writer(it) == index).collect();
        for packets in packets.chunks(IDEAL_BATCH_SIZE) {
            let buffers = fill_buffers(&mut buffers, packets);
            for frame in merge_packets(&mut gro_table, buffers, device.has_udp_offload) {
                if let Err(error) = device.write_frame(frame).await {
                    tracing::debug!(%error, "cannot write to the --tun interface");
                }
            }
        }
    }
}

/// Copies `packets` behind their offload headers, and returns the buffers that hold them.
fn fill_buffers<'a>(buffers: &'a mut Vec<Vec<u8>>, packets: &[&[u8]]) -> &'a mut [Vec<u8>] {
    // Segments are merged into the spare capacity of the first one.
    buffers.resize_with(buffers.len().max(packets.len()), || Vec::with_capacity(BUFFER_CAPACITY));
    for (buffer, packet) in buffers.iter_mut().zip(packets) {
        buffer.clear();
        buffer.extend_from_slice(&UNSENT_HEADER);
        buffer.extend_from_slice(packet);
    }
    &mut buffers[..packets.len()]
}
