//! Exchanges packets with the machine's kernel in the name of a remote address. None of them leaves
//! the machine: the node takes the kernel's packets, and writes the answers to the interface.

use std::io::ErrorKind;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use etherparse::{
    NetSlice, PacketBuilder, PacketBuilderStep, SlicedPacket, TcpHeader, TransportSlice,
};
use tokio::net::{TcpSocket, UdpSocket};
use tokio::sync::mpsc;
use tokio::time::timeout;

use crate::command::Command;
use crate::{NodeHandle, PacketBatch};

pub(super) const DISCARD_PORT: u16 = 9;
const ATTEMPT_COUNT: u32 = 4;
/// Shorter than the second after which the kernel repeats a SYN-ACK by itself.
const REPLY_TIMEOUT: Duration = Duration::from_millis(700);
const TIME_TO_LIVE: u8 = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ProbeResult {
    Passed,
    /// The machine's own packet did not reach the interface.
    OutputDropped,
    InputDropped,
}

/// Takes the segments of a TCP probe from the node, since an answer needs their sequence number.
pub(crate) struct SynCapture {
    remote: SocketAddrV4,
    local_port: u16,
    headers: mpsc::Sender<TcpHeader>,
}

impl SynCapture {
    pub fn is_open(&self) -> bool {
        !self.headers.is_closed()
    }

    /// Returns whether the outbound `packet` belongs to the probe.
    pub fn take_packet(&self, packet: &[u8]) -> bool {
        if let Ok(SlicedPacket { net: Some(NetSlice::Ipv4(ip)), transport, .. }) =
            SlicedPacket::from_ip(packet)
            && let Some(TransportSlice::Tcp(tcp)) = transport
            && SocketAddrV4::new(ip.header().destination_addr(), tcp.destination_port())
                == self.remote
            && tcp.source_port() == self.local_port
        {
            let _ = self.headers.try_send(tcp.to_header());
            return true;
        }
        false
    }
}

async fn capture_segments(
    node: &NodeHandle,
    local_port: u16,
    remote: SocketAddrV4,
) -> Option<mpsc::Receiver<TcpHeader>> {
    let (headers, receiver) = mpsc::channel(1);
    let capture = SynCapture { remote, local_port, headers };
    node.commands.send(Command::CaptureSyn(capture)).await.ok().map(|()| receiver)
}

/// The node delivers a packet for its own address to the interface.
async fn deliver_packet(node: &NodeHandle, packet: &[u8]) -> Option<()> {
    let mut batch = PacketBatch::default();
    batch.push(packet);
    node.get_packet_sender().send(batch).await.ok()
}

/// `set_flags` completes a segment from `remote` to `local`.
fn build_segment(
    local: SocketAddrV4,
    remote: SocketAddrV4,
    sequence_number: u32,
    set_flags: impl FnOnce(PacketBuilderStep<TcpHeader>) -> PacketBuilderStep<TcpHeader>,
) -> Vec<u8> {
    let builder = PacketBuilder::ipv4(remote.ip().octets(), local.ip().octets(), TIME_TO_LIVE);
    let builder = set_flags(builder.tcp(remote.port(), local.port(), sequence_number, u16::MAX));
    let mut bytes = Vec::new();
    builder.write(&mut bytes, &[]).expect("a vector takes any write");
    bytes
}

/// Dials `remote`, and answers the SYN with a reset, which leaves no connection behind.
pub(super) async fn probe_outbound_tcp(
    node: &NodeHandle,
    local: Ipv4Addr,
    remote: SocketAddrV4,
) -> Option<ProbeResult> {
    let socket = TcpSocket::new_v4().ok()?;
    socket.bind((local, 0).into()).ok()?;
    let local = SocketAddrV4::new(local, socket.local_addr().ok()?.port());
    let mut requests = capture_segments(node, local.port(), remote).await?;
    let mut has_request = false;
    let answer_requests = async {
        while let Some(request) = requests.recv().await {
            has_request = true;
            let acknowledged = request.sequence_number.wrapping_add(1);
            deliver_packet(node, &build_segment(local, remote, 0, |it| it.rst().ack(acknowledged)))
                .await;
        }
    };
    let result = tokio::select! {
        result = timeout(REPLY_TIMEOUT * ATTEMPT_COUNT, socket.connect(remote.into())) => result,
        () = answer_requests => return None,
    };
    Some(match result {
        _ if !has_request => ProbeResult::OutputDropped,
        Ok(_) => ProbeResult::Passed,
        Err(_) => ProbeResult::InputDropped,
    })
}

/// Sends a SYN to `local`, and repeats it after the SYN-ACK, because a firewall can admit only the
/// first packet of a flow. The listener never sees a connection. Returns `None` for a closed port.
pub(super) async fn probe_inbound_tcp(
    node: &NodeHandle,
    local: SocketAddrV4,
    remote: Ipv4Addr,
) -> Option<ProbeResult> {
    let (remote, sequence_number) = (SocketAddrV4::new(remote, DISCARD_PORT), rand::random());
    let mut answers = capture_segments(node, local.port(), remote).await?;
    let syn = build_segment(local, remote, sequence_number, PacketBuilderStep::syn);
    let mut result = ProbeResult::Passed;
    for wait in [REPLY_TIMEOUT * ATTEMPT_COUNT, REPLY_TIMEOUT] {
        deliver_packet(node, &syn).await?;
        match timeout(wait, answers.recv()).await {
            Ok(Some(answer)) if answer.syn => {}
            Ok(_) => return None,
            Err(_) => {
                result = ProbeResult::InputDropped;
                break;
            }
        }
    }
    let reset =
        build_segment(local, remote, sequence_number.wrapping_add(1), PacketBuilderStep::rst);
    deliver_packet(node, &reset).await.map(|()| result)
}

/// Sends a datagram to `remote`, which has to be no node, and writes the reply.
pub(super) async fn probe_outbound_udp(
    node: &NodeHandle,
    local: Ipv4Addr,
    remote: Ipv4Addr,
) -> Option<ProbeResult> {
    // It stays unconnected, so that the node's ICMP error does not reach it.
    let socket = UdpSocket::bind((local, 0)).await.ok()?;
    let builder = PacketBuilder::ipv4(remote.octets(), local.octets(), TIME_TO_LIVE);
    let mut reply = Vec::new();
    builder.udp(DISCARD_PORT, socket.local_addr().ok()?.port()).write(&mut reply, &[]).ok()?;
    for _ in 0..ATTEMPT_COUNT {
        if let Err(error) = socket.send_to(&[], (remote, DISCARD_PORT)).await {
            return (error.kind() == ErrorKind::PermissionDenied)
                .then_some(ProbeResult::OutputDropped);
        }
        deliver_packet(node, &reply).await?;
        if let Ok(result) = timeout(REPLY_TIMEOUT, socket.recv_from(&mut [0])).await {
            return result.ok().map(|_| ProbeResult::Passed);
        }
    }
    Some(ProbeResult::InputDropped)
}
