//! A TCP proxy in front of a controller's peer listener, which injects partitions.

use std::net::SocketAddr;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;

use super::messages::Partition;
use crate::network::Network;

type Partitions = watch::Receiver<Vec<Partition>>;

/// Forwards connections to `target`, where `controller` listens. The source address of a
/// connection identifies the controller that made it.
pub async fn run_proxy(
    listener: TcpListener,
    target: SocketAddr,
    controller: usize,
    network: Network,
    partitions: Partitions,
) {
    let mut connections = JoinSet::new();
    while let Ok((mut inbound, remote)) = listener.accept().await {
        while connections.try_join_next().is_some() {}
        let caller = (0..network.placement.controller_count).find(|&index| {
            index != controller && network.get_controller_addresses(index).peers.ip() == remote.ip()
        });
        let partitions = partitions.clone();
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
                    partitions.clone()
                ),
                forward_bytes(from_target, to_caller, [Some(controller), caller], partitions),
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
    mut partitions: Partitions,
) -> std::io::Result<()> {
    let is_blocking = |partition: &Partition| {
        let is_lost = |end, is_inbound| {
            end == Some(partition.controller) && partition.direction.includes(is_inbound)
        };
        partition.links.includes_peers() && (is_lost(sender, false) || is_lost(receiver, true))
    };
    let mut buffer = vec![0; 64 << 10];
    loop {
        let result = reader.read(&mut buffer).await;
        let is_open = |partitions: &Vec<Partition>| !partitions.iter().any(is_blocking);
        partitions.wait_for(is_open).await.map_err(std::io::Error::other)?;
        match result? {
            0 => return writer.shutdown().await,
            length => writer.write_all(&buffer[..length]).await?,
        }
    }
}
