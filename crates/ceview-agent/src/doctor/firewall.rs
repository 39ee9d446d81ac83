//! Tests whether the machine's firewall passes a flow through the kernel interface.
//!
//! A socket sends a datagram to the network address of the mesh's range, which no node has, and the
//! node writes a reply to the interface. A firewall that admits only replies passes that too.

use std::io::ErrorKind;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use etherparse::PacketBuilder;
use tokio::net::UdpSocket;
use tokio::time::timeout;

use super::probes::find_application_source;
use crate::{NodeHandle, PacketBatch, PacketSender};

const DISCARD_PORT: u16 = 9;
const ATTEMPT_COUNT: usize = 4;
const REPLY_TIMEOUT: Duration = Duration::from_millis(700);
const TIME_TO_LIVE: u8 = 64;

#[derive(Clone, Copy)]
pub(super) enum FirewallResult {
    Passed,
    RequestDropped,
    ReplyDropped,
}

/// Returns `None` if the node does not forward, or its range is not routed into the interface.
pub(super) async fn probe_firewall(node: &NodeHandle) -> Option<FirewallResult> {
    let is_forwarding = || node.watch_state().borrow().forwarding.is_ok();
    let read_addresses = |node: &ceview_node::Node| {
        let addresses = node.client().view()?.local.addresses;
        let range =
            node.client().get_ranges().iter().find(|it| it.contains(&addresses.active()))?;
        Some((addresses, range.network()))
    };
    let (addresses, remote) =
        node.read_node(read_addresses).await.filter(|_| is_forwarding())??;
    let source = find_application_source(remote)?;
    let local = addresses.iter().find(|&address| source == address)?;
    // It stays unconnected, so that the node's ICMP error does not reach it.
    let socket = UdpSocket::bind((local, 0)).await.ok()?;
    let reply = build_reply(remote, local, socket.local_addr().ok()?.port());
    let sender = PacketSender { commands: node.commands.clone() };
    for _ in 0..ATTEMPT_COUNT {
        if let Err(error) = socket.send_to(&[], SocketAddr::from((remote, DISCARD_PORT))).await {
            let is_dropped = error.kind() == ErrorKind::PermissionDenied;
            return is_dropped.then_some(FirewallResult::RequestDropped);
        }
        // The node delivers a packet for its own address to the interface.
        let mut batch = PacketBatch::default();
        batch.push(&reply);
        sender.send(batch).await.ok()?;
        if let Ok(result) = timeout(REPLY_TIMEOUT, socket.recv_from(&mut [0])).await {
            return result.ok().map(|_| FirewallResult::Passed);
        }
    }
    is_forwarding().then_some(FirewallResult::ReplyDropped)
}

fn build_reply(remote: Ipv4Addr, local: Ipv4Addr, local_port: u16) -> Vec<u8> {
    let builder = PacketBuilder::ipv4(remote.octets(), local.octets(), TIME_TO_LIVE);
    let mut bytes = Vec::new();
    builder.udp(DISCARD_PORT, local_port).write(&mut bytes, &[]).expect("a vector takes any write");
    bytes
}
