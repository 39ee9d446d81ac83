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
pub(super) const OUTBOUND_TIMEOUT: Duration = REPLY_TIMEOUT.saturating_mul(ATTEMPT_COUNT);
pub(super) const TIME_TO_LIVE: u8 = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ProbeResult {
    Passed,
    /// The machine's own packet did not reach the interface.
    OutputDropped,
    InputDropped,
}

/// Takes the packets of a probe from the node, so that its filter neither refuses nor records them.
pub(crate) struct ProbeCapture {
    remote: SocketAddrV4,
    local_port: u16,
    sender: CaptureSender,
}

enum CaptureSender {
    /// An answer needs the sequence number of the header.
    Tcp(mpsc::Sender<TcpHeader>),
    Udp(mpsc::Sender<()>),
}

impl ProbeCapture {
    pub fn is_open(&self) -> bool {
        match &self.sender {
            CaptureSender::Tcp(sender) => !sender.is_closed(),
            CaptureSender::Udp(sender) => !sender.is_closed(),
        }
    }

    /// Returns whether the outbound `packet` belongs to the probe.
    pub fn take_packet(&self, packet: &[u8]) -> bool {
        let Ok(SlicedPacket { net: Some(NetSlice::Ipv4(ip)), transport: Some(transport), .. }) =
            SlicedPacket::from_ip(packet)
        else {
            return false;
        };
        let is_probe = |source_port, destination_port| {
            source_port == self.local_port
                && SocketAddrV4::new(ip.header().destination_addr(), destination_port)
                    == self.remote
        };
        match (&self.sender, transport) {
            (CaptureSender::Tcp(sender), TransportSlice::Tcp(tcp))
                if is_probe(tcp.source_port(), tcp.destination_port()) =>
            {
                _ = sender.try_send(tcp.to_header())
            }
            (CaptureSender::Udp(sender), TransportSlice::Udp(udp))
                if is_probe(udp.source_port(), udp.destination_port()) =>
            {
                _ = sender.try_send(())
            }
            _ => return false,
        }
        true
    }
}

/// Returns once the node takes the packets. It does so until the receiver is dropped.
async fn capture_packets<T>(
    node: &NodeHandle,
    local_port: u16,
    remote: SocketAddrV4,
    wrap_sender: fn(mpsc::Sender<T>) -> CaptureSender,
) -> Option<mpsc::Receiver<T>> {
    let (sender, receiver) = mpsc::channel(1);
    let capture = ProbeCapture { remote, local_port, sender: wrap_sender(sender) };
    node.commands.send(Command::CaptureProbe(capture)).await.ok()?;
    // Commands are ordered among themselves, but not with the interface's packets.
    node.read_node(|_| ()).await.map(|()| receiver)
}

/// The node delivers a packet for its own address to the interface.
async fn deliver_packet(node: &NodeHandle, packet: &[u8]) -> Option<()> {
    let mut batch = PacketBatch::default();
    batch.push(packet);
    node.get_packet_sender().send(batch).await.ok()
}

/// `set_flags` completes a segment from `remote` to `local`.
pub(super) fn build_segment(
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
    connect_timeout: Duration,
) -> Option<ProbeResult> {
    let socket = TcpSocket::new_v4().ok()?;
    socket.bind((local, 0).into()).ok()?;
    let local = SocketAddrV4::new(local, socket.local_addr().ok()?.port());
    let mut requests = capture_packets(node, local.port(), remote, CaptureSender::Tcp).await?;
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
        result = timeout(connect_timeout, socket.connect(remote.into())) => result,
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
    let mut answers = capture_packets(node, local.port(), remote, CaptureSender::Tcp).await?;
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
    let socket = UdpSocket::bind((local, 0)).await.ok()?;
    let (port, target) =
        (socket.local_addr().ok()?.port(), SocketAddrV4::new(remote, DISCARD_PORT));
    let mut requests = capture_packets(node, port, target, CaptureSender::Udp).await?;
    let builder = PacketBuilder::ipv4(remote.octets(), local.octets(), TIME_TO_LIVE);
    let mut reply = Vec::new();
    builder.udp(DISCARD_PORT, port).write(&mut reply, &[]).ok()?;
    let mut failure = ProbeResult::OutputDropped;
    for _ in 0..ATTEMPT_COUNT {
        if let Err(error) = socket.send_to(&[], target).await {
            return (error.kind() == ErrorKind::PermissionDenied)
                .then_some(ProbeResult::OutputDropped);
        }
        let answer_request = async {
            requests.recv().await?;
            failure = ProbeResult::InputDropped;
            deliver_packet(node, &reply).await?;
            socket.recv_from(&mut [0]).await.ok().map(|_| ProbeResult::Passed)
        };
        if let Ok(result) = timeout(REPLY_TIMEOUT, answer_request).await {
            return result;
        }
    }
    Some(failure)
}
