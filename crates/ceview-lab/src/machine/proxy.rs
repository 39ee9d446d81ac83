//! A TCP proxy in front of a controller's peer listener, which injects partitions, regional delays
//! and the packet budget.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use super::messages::Partition;
use crate::network::Network;
use crate::packet_budget::PacketBudget;

/// The payload of a segment on a path with an MTU of 1,500 bytes.
const SEGMENT_BYTES: usize = 1448;
/// The reads that can be in transit on a path with a delay.
const MAX_DELAYED_READ_COUNT: usize = 256;

/// What lies between two controllers.
struct PeerPath {
    delay: Duration,
    budget: Option<Arc<PacketBudget>>,
}

type Partitions = watch::Receiver<Vec<Partition>>;

/// Forwards connections to `target`, where `controller` listens. The source address of a
/// connection identifies the controller that made it.
pub async fn run_proxy(
    listener: TcpListener,
    target: SocketAddr,
    controller: usize,
    network: Network,
    partitions: Partitions,
    budget: Option<Arc<PacketBudget>>,
) {
    let mut connections = JoinSet::new();
    while let Ok((mut inbound, remote)) = listener.accept().await {
        while connections.try_join_next().is_some() {}
        let caller = (0..network.placement.controller_count).find(|&index| {
            index != controller && network.get_controller_addresses(index).peers.ip() == remote.ip()
        });
        let partitions = partitions.clone();
        let region = network.get_controller_region(caller.unwrap_or(controller));
        let delay = network.get_controller_delay(region, controller);
        let path = PeerPath { delay, budget: budget.clone() };
        connections.spawn(async move {
            let mut outbound = TcpStream::connect(target).await?;
            inbound.set_nodelay(true)?;
            outbound.set_nodelay(true)?;
            let ((from_caller, to_caller), (from_target, to_target)) =
                (inbound.split(), outbound.split());
            tokio::try_join!(
                forward_bytes(
                    from_caller,
                    to_target,
                    [caller, Some(controller)],
                    &path,
                    partitions.clone()
                ),
                forward_bytes(
                    from_target,
                    to_caller,
                    [Some(controller), caller],
                    &path,
                    partitions
                ),
            )
        });
    }
}

/// Copies bytes from the first of `ends` to the second. A partition holds them until it heals, as
/// TCP's retransmissions would.
async fn forward_bytes(
    mut reader: ReadHalf<'_>,
    mut writer: WriteHalf<'_>,
    [sender, receiver]: [Option<usize>; 2],
    path: &PeerPath,
    mut partitions: Partitions,
) -> std::io::Result<()> {
    let is_blocking = |partition: &Partition| {
        let is_lost = |end, is_inbound| {
            end == Some(partition.controller) && partition.direction.includes(is_inbound)
        };
        partition.links.includes_peers() && (is_lost(sender, false) || is_lost(receiver, true))
    };
    let is_immediate = path.delay.is_zero() && path.budget.is_none();
    let (queue, mut queued) = mpsc::channel(if is_immediate { 1 } else { MAX_DELAYED_READ_COUNT });
    let read = async {
        let mut buffer = vec![0; 64 << 10];
        loop {
            let result = reader.read(&mut buffer).await.map(|length| buffer[..length].to_vec());
            let length = result.as_ref().map_or(0, Vec::len);
            let queueing_delay = (path.budget.as_ref().zip(sender)).map(|(budget, sender)| {
                budget.queue_packets(sender, length.div_ceil(SEGMENT_BYTES))
            });
            let arrives_at = Instant::now() + path.delay + queueing_delay.unwrap_or_default();
            if queue.send((arrives_at, result)).await.is_err() || length == 0 {
                return std::io::Result::Ok(());
            }
        }
    };
    let write = async {
        while let Some((arrives_at, result)) = queued.recv().await {
            // A timer takes a millisecond even if it is nearly due.
            if arrives_at > Instant::now() + Duration::from_micros(500) {
                sleep_until(arrives_at).await;
            }
            let is_open = |partitions: &Vec<Partition>| !partitions.iter().any(is_blocking);
            partitions.wait_for(is_open).await.map_err(std::io::Error::other)?;
            match &result?[..] {
                [] => break,
                bytes => writer.write_all(bytes).await?,
            }
        }
        writer.shutdown().await
    };
    tokio::try_join!(read, write).map(drop)
}
