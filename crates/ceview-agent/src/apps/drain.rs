//! Keeps the userspace connections of a reloaded agent in its old process, until they end (R40).
//!
//! That process keeps its stack and its local sockets, and has neither a node nor a tunnel. Its packets
//! pass through the node of its successor, and so through the current rules. The successor can be
//! replaced in turn, and then passes the packets of both on.

mod predecessor_link;

use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use ceview_model::control::PeerTarget;
use ceview_model::{Addresses, NodeId, TCP, UDP};
use foldhash::HashMap;
use futures::FutureExt;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};
use tokio_util::sync::CancellationToken;

pub(super) use self::predecessor_link::PredecessorLink;
use super::{Apps, UndeliveredStream};
use crate::command::Command;
use crate::node_query::NodeQuery;
use crate::reload::Channel;
use crate::task::{PortQueue, RetiredNode};
use crate::{FlowRefusal, NodeState, PacketBatch, Refusal};

const CLAIM_INTERVAL: Duration = Duration::from_millis(500);
const PORT_RETRY_INTERVAL: Duration = Duration::from_millis(5);
/// Bounds the wait for a successor that takes no more packets.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);
/// The ports that a replaced process keeps for later flows, such as new targets of a SOCKS5 association.
/// It adds one for each client, which may not have connected yet.
const SPARE_PORT_COUNT_RANGE: (usize, usize) = (256, 4096);
/// The protocol of a claim that only keeps the successor off its port.
const SPARE_PROTOCOL: u8 = 0;

/// The inbound packets that belong to an earlier process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Claim {
    protocol: u8,
    local_port: u16,
    /// The local address and the remote end, or `None` for all of them.
    ends: Option<(Ipv4Addr, SocketAddrV4)>,
}

/// To the successor. These are a part of the handover format.
#[derive(Serialize, Deserialize)]
enum OutboundMessage {
    /// Each packet also claims its flow, until the next `Claims`.
    Packets(Vec<Vec<u8>>),
    Claims(Vec<Claim>),
    Resolve {
        request_id: u64,
        target: PeerTarget,
    },
    FindNode {
        request_id: u64,
        query: NodeQuery,
    },
}

/// From the successor.
#[derive(Serialize, Deserialize)]
enum InboundMessage {
    Packets(Vec<Vec<u8>>),
    Refused(Vec<FlowRefusal>),
    Addresses(Addresses),
    Resolved {
        request_id: u64,
        result: Result<Ipv4Addr, Refusal>,
    },
    /// The agent stops, and waits for the end of the link.
    Stop,
    FoundNode {
        request_id: u64,
        node_id: Option<NodeId>,
    },
}

pub(crate) struct SuccessorLink {
    pub(super) channel: Channel,
    /// The flows that the process had at the handover.
    pub flow_count: usize,
    _spare_ports: ceview_stack::PortRestriction,
}

fn count_flows(claims: &[Claim]) -> usize {
    claims.iter().filter(|claim| claim.protocol != SPARE_PROTOCOL).count()
}

type PendingReplies<T> = Mutex<HashMap<u64, oneshot::Sender<T>>>;

/// The requests that the successor has not answered, by `request_id`.
#[derive(Default)]
struct Lookups {
    addresses: PendingReplies<Result<Ipv4Addr, Refusal>>,
    nodes: PendingReplies<Option<NodeId>>,
}

/// Skips a message that only a later release knows. Returns `None` at the end of the link.
async fn receive_known_message<T: serde::de::DeserializeOwned>(channel: &Channel) -> Option<T> {
    loop {
        match channel.receive_message().await {
            Err(error) if error.kind() == std::io::ErrorKind::InvalidData => {}
            result => return result.ok(),
        }
    }
}

fn build_batch(packets: Vec<Vec<u8>>) -> PacketBatch {
    let mut batch = PacketBatch::default();
    packets.iter().for_each(|packet| batch.push(packet));
    batch
}

impl Apps {
    /// Returns the link over `channel`, and the first claims for the successor. While the link exists,
    /// new flows of this process use only ports that those claims reserve.
    pub(super) fn open_successor_link(
        &self,
        sockets: &super::Sockets,
        channel: Channel,
    ) -> (SuccessorLink, Vec<Claim>) {
        let (min_count, max_count) = SPARE_PORT_COUNT_RANGE;
        let spare_count = max_count.min(min_count + sockets.stop.clients.len());
        let _spare_ports = sockets.stack().restrict_ports(spare_count);
        let claims = self.list_claims();
        (SuccessorLink { channel, flow_count: count_flows(&claims), _spare_ports }, claims)
    }

    /// Lists the flows and the spare ports of this process and of its predecessors.
    fn list_claims(&self) -> Vec<Claim> {
        let Some(sockets) = &self.sockets else { return Vec::new() };
        let to_claim = |protocol, (local, remote): (SocketAddrV4, _)| Claim {
            protocol,
            local_port: local.port(),
            ends: Some((*local.ip(), remote)),
        };
        let connections = sockets.stack().list_connections().into_iter();
        let mut claims = Vec::from_iter(connections.map(|ends| to_claim(TCP, ends)));
        for (local_port, flows) in sockets.stack().list_udp_ports() {
            match self.exposed_udp_ports.contains(&local_port) {
                true => claims.extend(flows.into_iter().map(|ends| Claim {
                    protocol: UDP,
                    local_port,
                    ends: Some(ends),
                })),
                false => claims.push(Claim { protocol: UDP, local_port, ends: None }),
            }
        }
        let to_spare_claim =
            |local_port| Claim { protocol: SPARE_PROTOCOL, local_port, ends: None };
        claims.extend(sockets.stack().list_allowed_ports().into_iter().map(to_spare_claim));
        claims.extend(sockets.predecessor.iter().flat_map(|it| it.list_claims()));
        claims
    }

    /// Serves the connections through `link` in place of `node`. It ends them when the successor stops
    /// or `is_ending` is cancelled, and returns like [`Self::end_connections`].
    pub(crate) async fn drain_connections(
        &self,
        link: SuccessorLink,
        node: RetiredNode,
        is_ending: &CancellationToken,
    ) -> Vec<UndeliveredStream> {
        let RetiredNode { lookups, commands, port, state, .. } = node;
        let (channel, pending_lookups, is_ended) =
            (&link.channel, &Lookups::default(), CancellationToken::new());
        let receive = async {
            receive_from_successor(channel, port, &state, pending_lookups, is_ending).await;
            is_ending.cancel();
            // No packet passes without the link.
            self.sockets.iter().for_each(|it| it.stop.is_stalled.cancel());
            std::future::pending().await
        };
        let send = async {
            let _ = self
                .send_to_successor(
                    channel,
                    lookups,
                    commands,
                    pending_lookups,
                    is_ending,
                    &is_ended,
                )
                .await;
            is_ending.cancel();
        };
        let end = async {
            is_ending.cancelled().await;
            let streams = self.end_connections().await;
            is_ended.cancel();
            streams
        };
        let flush = async {
            tokio::select! {
                () = send => {}
                () = is_ended.cancelled().then(|()| tokio::time::sleep(FLUSH_TIMEOUT)) => {}
            }
        };
        tokio::select! {
            (streams, ()) = futures::future::join(end, flush) => streams,
            streams = receive => streams,
        }
    }

    /// Cancels `is_ending` once no flow is left. Returns when `is_ended` is cancelled and no packet waits.
    async fn send_to_successor(
        &self,
        channel: &Channel,
        lookups: Vec<Command>,
        mut commands: mpsc::Receiver<Command>,
        pending_lookups: &Lookups,
        is_ending: &CancellationToken,
        is_ended: &CancellationToken,
    ) -> std::io::Result<()> {
        let (mut lookups, mut request_id) = (lookups.into_iter(), 0);
        let mut interval = tokio::time::interval(CLAIM_INTERVAL);
        interval.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        loop {
            let next_command = async {
                match lookups.next() {
                    None => commands.recv().await,
                    lookup => lookup,
                }
            };
            let message = tokio::select! {
                biased;
                _ = interval.tick() => {
                    let claims = self.list_claims();
                    if count_flows(&claims) == 0 && self.sockets.as_ref().is_none_or(|it| it.is_unused()) {
                        is_ending.cancel();
                    }
                    OutboundMessage::Claims(claims)
                }
                Some(command) = next_command => match command {
                    Command::SendPackets(batch) => OutboundMessage::Packets(batch.iter().map(Vec::from).collect()),
                    Command::Resolve(target, reply) => {
                        request_id += 1;
                        pending_lookups.addresses.lock().insert(request_id, reply);
                        OutboundMessage::Resolve { request_id, target }
                    }
                    Command::FindNode(query, reply) => {
                        request_id += 1;
                        pending_lookups.nodes.lock().insert(request_id, reply);
                        OutboundMessage::FindNode { request_id, query }
                    }
                    // Its sender sees a node that has stopped.
                    _ => continue,
                },
                () = is_ended.cancelled() => return Ok(()),
            };
            channel.send_message(&message).await?;
        }
    }
}

/// Returns at the end of the link.
async fn receive_from_successor(
    channel: &Channel,
    mut port: Option<Box<PortQueue>>,
    state: &tokio::sync::watch::Sender<NodeState>,
    pending_lookups: &Lookups,
    is_ending: &CancellationToken,
) -> Option<()> {
    let port = port.as_mut()?;
    loop {
        match receive_known_message(channel).await? {
            InboundMessage::Packets(packets) => _ = port.send_packets(build_batch(packets)),
            InboundMessage::Refused(refusals) => {
                refusals.into_iter().for_each(|it| port.push_refusal(it))
            }
            InboundMessage::Addresses(addresses) => {
                state.send_modify(|it| it.addresses = Some(addresses))
            }
            InboundMessage::Resolved { request_id, result } => {
                pending_lookups
                    .addresses
                    .lock()
                    .remove(&request_id)
                    .map(|reply| reply.send(result));
            }
            InboundMessage::FoundNode { request_id, node_id } => {
                pending_lookups.nodes.lock().remove(&request_id).map(|reply| reply.send(node_id));
            }
            InboundMessage::Stop => is_ending.cancel(),
        }
        port.send_pending();
        while port.poll_timeout(std::time::Instant::now()).is_some() && !port.is_closed() {
            tokio::time::sleep(PORT_RETRY_INTERVAL).await;
            port.send_pending();
        }
    }
}
