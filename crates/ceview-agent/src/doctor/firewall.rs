//! Tests whether the machine's firewall passes a flow through the kernel interface.
//!
//! A socket sends a datagram, and then a SYN, to the network address of the mesh's range, which no node
//! has. The node writes a reply to the interface. A firewall that admits only replies passes that too.

use std::io::ErrorKind;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use etherparse::{NetSlice, PacketBuilder, SlicedPacket, TransportSlice};
use futures::future::join_all;
use tokio::net::{TcpSocket, UdpSocket};
use tokio::sync::mpsc;
use tokio::time::timeout;

use super::probes::find_application_source;
use crate::command::Command;
use crate::{NodeHandle, PacketBatch, PacketSender};

const DISCARD_PORT: u16 = 9;
const ATTEMPT_COUNT: usize = 4;
const REPLY_TIMEOUT: Duration = Duration::from_millis(700);
const MAX_PROBED_PEER_COUNT: usize = 16;
const TIME_TO_LIVE: u8 = 64;

#[derive(Clone, Copy)]
pub(super) enum FirewallResult {
    Passed,
    /// Each has the name of the protocol.
    RequestDropped(&'static str),
    ReplyDropped(&'static str),
    /// UDP replies were dropped, but TCP replies passed, at least from the address of a peer.
    Selective,
}

/// Takes the segments of the TCP probe from the node, since a reply needs their sequence number.
pub(crate) struct SynCapture {
    remote: Ipv4Addr,
    local_port: u16,
    sequence_numbers: mpsc::Sender<u32>,
}

impl SynCapture {
    pub fn is_open(&self) -> bool {
        !self.sequence_numbers.is_closed()
    }

    /// Returns whether the outbound `packet` belongs to the probe.
    pub fn take_packet(&self, packet: &[u8]) -> bool {
        if let Ok(SlicedPacket { net: Some(NetSlice::Ipv4(ip)), transport, .. }) =
            SlicedPacket::from_ip(packet)
            && let Some(TransportSlice::Tcp(tcp)) = transport
            && (ip.header().destination_addr(), tcp.source_port()) == (self.remote, self.local_port)
        {
            let _ = self.sequence_numbers.try_send(tcp.sequence_number());
            return true;
        }
        false
    }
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
    let result = match probe_udp(node, local, remote).await? {
        FirewallResult::Passed => probe_tcp(node, local, remote).await?,
        failure @ FirewallResult::ReplyDropped(_) => {
            let is_selective = probe_tcp_sources(node, local, remote).await?;
            if is_selective { FirewallResult::Selective } else { failure }
        }
        failure => failure,
    };
    is_forwarding().then_some(result)
}

/// The node delivers a packet for its own address to the interface.
async fn send_reply(node: &NodeHandle, reply: &[u8]) -> Option<()> {
    let mut batch = PacketBatch::default();
    batch.push(reply);
    PacketSender { commands: node.commands.clone() }.send(batch).await.ok()
}

/// Answers the SYN with a reset, which leaves no connection behind.
async fn probe_tcp(node: &NodeHandle, local: Ipv4Addr, remote: Ipv4Addr) -> Option<FirewallResult> {
    let socket = TcpSocket::new_v4().ok()?;
    socket.bind((local, 0).into()).ok()?;
    let local_port = socket.local_addr().ok()?.port();
    let (sequence_numbers, mut receiver) = mpsc::channel(1);
    node.commands
        .send(Command::CaptureSyn(SynCapture { remote, local_port, sequence_numbers }))
        .await
        .ok()?;
    let mut has_request = false;
    let answer_requests = async {
        while let Some(sequence_number) = receiver.recv().await {
            has_request = true;
            let builder = PacketBuilder::ipv4(remote.octets(), local.octets(), TIME_TO_LIVE);
            let builder = builder.tcp(DISCARD_PORT, local_port, 0, 0).rst();
            let mut reset = Vec::new();
            builder
                .ack(sequence_number.wrapping_add(1))
                .write(&mut reset, &[])
                .expect("a vector takes any write");
            send_reply(node, &reset).await;
        }
    };
    let connect = socket.connect((remote, DISCARD_PORT).into());
    let result = tokio::select! {
        result = timeout(REPLY_TIMEOUT * ATTEMPT_COUNT as u32, connect) => result,
        () = answer_requests => return None,
    };
    Some(match result {
        _ if !has_request => FirewallResult::RequestDropped("TCP"),
        Ok(_) => FirewallResult::Passed,
        Err(_) => FirewallResult::ReplyDropped("TCP"),
    })
}

async fn probe_udp(node: &NodeHandle, local: Ipv4Addr, remote: Ipv4Addr) -> Option<FirewallResult> {
    // It stays unconnected, so that the node's ICMP error does not reach it.
    let socket = UdpSocket::bind((local, 0)).await.ok()?;
    let reply = build_reply(remote, local, socket.local_addr().ok()?.port());
    for _ in 0..ATTEMPT_COUNT {
        if let Err(error) = socket.send_to(&[], SocketAddr::from((remote, DISCARD_PORT))).await {
            let is_dropped = error.kind() == ErrorKind::PermissionDenied;
            return is_dropped.then_some(FirewallResult::RequestDropped("UDP"));
        }
        send_reply(node, &reply).await?;
        if let Ok(result) = timeout(REPLY_TIMEOUT, socket.recv_from(&mut [0])).await {
            return result.ok().map(|_| FirewallResult::Passed);
        }
    }
    Some(FirewallResult::ReplyDropped("UDP"))
}

/// Returns whether a TCP reply arrives from `remote` or from the address of a peer, as with a list of
/// allowed protocols or sources. No segment leaves the machine.
async fn probe_tcp_sources(node: &NodeHandle, local: Ipv4Addr, remote: Ipv4Addr) -> Option<bool> {
    let list_addresses = |node: &ceview_node::Node| {
        let peers = node.client().view().into_iter().flat_map(|view| view.peers.values());
        Vec::from_iter(peers.map(|peer| peer.record.addresses.active()).take(MAX_PROBED_PEER_COUNT))
    };
    let sources = node.read_node(list_addresses).await?.into_iter().chain([remote]);
    let results = join_all(sources.map(|source| probe_tcp(node, local, source))).await;
    Some(results.iter().any(|result| matches!(result, Some(FirewallResult::Passed))))
}

fn build_reply(remote: Ipv4Addr, local: Ipv4Addr, local_port: u16) -> Vec<u8> {
    let builder = PacketBuilder::ipv4(remote.octets(), local.octets(), TIME_TO_LIVE);
    let mut bytes = Vec::new();
    builder.udp(DISCARD_PORT, local_port).write(&mut bytes, &[]).expect("a vector takes any write");
    bytes
}
