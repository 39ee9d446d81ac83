//! Carries the packets of an earlier process's stack through this process's node.

use std::collections::VecDeque;
use std::net::{Ipv4Addr, SocketAddrV4};

use ceview_model::{TCP, UDP};
use ceview_stack::Stack;
use etherparse::Ipv4HeaderSlice;
use foldhash::HashSet;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc};
use tokio_util::sync::CancellationToken;

use super::{Claim, InboundMessage, OutboundMessage, build_batch, receive_known_message};
use crate::apps::splice::STALL_TIMEOUT;
use crate::reload::Channel;
use crate::{NodeHandle, PacketBatch, PortEvent};

/// Packets are dropped while this many batches wait for the predecessor. Other messages never are.
const MAX_QUEUED_BATCH_COUNT: usize = 256;
const MAX_FRAGMENTED_COUNT: usize = 64;

type QueuedMessage = (InboundMessage, Option<tokio::sync::OwnedSemaphorePermit>);

pub(in crate::apps) struct PredecessorLink {
    /// Taken by [`Self::run`].
    parts: Mutex<Option<(Channel, mpsc::UnboundedReceiver<QueuedMessage>)>>,
    messages: mpsc::UnboundedSender<QueuedMessage>,
    batch_permits: std::sync::Arc<tokio::sync::Semaphore>,
    table: Mutex<ClaimTable>,
    /// A running predecessor sends its claims twice a second.
    has_received_message: Notify,
    pub is_closed: CancellationToken,
}

#[derive(Default)]
struct ClaimTable {
    claims: HashSet<Claim>,
    /// The source and the identification of the newest claimed packets that have further fragments.
    fragmented: VecDeque<(Ipv4Addr, u16)>,
}

/// Returns the protocol, the source and the destination of a TCP or UDP packet that has its ports.
fn read_ends(
    header: &Ipv4HeaderSlice<'_>,
    packet: &[u8],
) -> Option<(u8, SocketAddrV4, SocketAddrV4)> {
    let [source_port, destination_port, ..] = *packet.get(header.slice().len()..)?.as_chunks().0
    else {
        return None;
    };
    let source = SocketAddrV4::new(header.source_addr(), u16::from_be_bytes(source_port));
    let destination =
        SocketAddrV4::new(header.destination_addr(), u16::from_be_bytes(destination_port));
    let has_ports =
        [TCP, UDP].contains(&header.protocol().0) && header.fragments_offset().value() == 0;
    has_ports.then_some((header.protocol().0, source, destination))
}

impl ClaimTable {
    fn record_outbound(&mut self, packet: &[u8]) -> Option<()> {
        let (protocol, local, remote) =
            read_ends(&Ipv4HeaderSlice::from_slice(packet).ok()?, packet)?;
        self.claims.insert(Claim {
            protocol,
            local_port: local.port(),
            ends: Some((*local.ip(), remote)),
        });
        Some(())
    }

    fn is_claimed(&mut self, packet: &[u8]) -> bool {
        let Ok(header) = Ipv4HeaderSlice::from_slice(packet) else { return false };
        let fragment_id = (header.source_addr(), header.identification());
        if header.fragments_offset().value() != 0 {
            return self.fragmented.contains(&fragment_id);
        }
        let is_claimed = read_ends(&header, packet).is_some_and(|(protocol, remote, local)| {
            let has_claim =
                |ends| self.claims.contains(&Claim { protocol, local_port: local.port(), ends });
            has_claim(Some((*local.ip(), remote))) || has_claim(None)
        });
        if header.more_fragments() {
            self.fragmented.retain(|&other| other != fragment_id);
            self.fragmented.truncate(MAX_FRAGMENTED_COUNT);
            if is_claimed {
                self.fragmented.push_front(fragment_id);
            }
        }
        is_claimed
    }
}

impl PredecessorLink {
    pub fn new(channel: Channel, claims: Vec<Claim>) -> Self {
        let (messages, queue) = mpsc::unbounded_channel();
        Self {
            parts: Mutex::new(Some((channel, queue))),
            messages,
            batch_permits: tokio::sync::Semaphore::new(MAX_QUEUED_BATCH_COUNT).into(),
            table: Mutex::new(ClaimTable {
                claims: claims.into_iter().collect(),
                ..Default::default()
            }),
            has_received_message: Notify::new(),
            is_closed: CancellationToken::new(),
        }
    }

    pub fn list_claims(&self) -> Vec<Claim> {
        self.table.lock().claims.iter().copied().collect()
    }

    /// Keeps new sockets of `stack` off the predecessor's ports.
    pub fn reserve_ports(&self, stack: &Stack) {
        stack.set_reserved_ports(self.table.lock().claims.iter().map(|claim| claim.local_port));
    }

    /// Passes on what concerns the predecessor, and returns what concerns this process.
    pub fn split_event(&self, event: PortEvent) -> PortEvent {
        let mut table = self.table.lock();
        match event {
            event if table.claims.is_empty() => event,
            PortEvent::Refused(refusals) => {
                self.queue_message(InboundMessage::Refused(refusals.clone()));
                PortEvent::Refused(refusals)
            }
            PortEvent::Packets(batch) => {
                let (mut own, mut claimed) = (PacketBatch::default(), Vec::new());
                for packet in batch.iter() {
                    match table.is_claimed(packet) {
                        true => claimed.push(packet.to_vec()),
                        false => own.push(packet),
                    }
                }
                if !claimed.is_empty()
                    && let Ok(permit) = self.batch_permits.clone().try_acquire_owned()
                {
                    let _ = self.messages.send((InboundMessage::Packets(claimed), Some(permit)));
                }
                PortEvent::Packets(own)
            }
        }
    }

    fn queue_message(&self, message: InboundMessage) {
        let _ = self.messages.send((message, None));
    }

    /// Returns once the predecessor has sent its last resets, or has stopped sending anything.
    pub async fn end_connections(&self) {
        self.queue_message(InboundMessage::Stop);
        let wait_for_silence = async {
            while tokio::time::timeout(STALL_TIMEOUT, self.has_received_message.notified())
                .await
                .is_ok()
            {}
            tracing::warn!("the previous process does not respond, so its streams may be lost");
        };
        self.is_closed.run_until_cancelled(wait_for_silence).await;
    }

    /// Returns when the predecessor has closed the link. Only the first call does anything.
    pub async fn run(&self, node: &NodeHandle, stack: &Stack) {
        let Some((channel, mut queue)) = self.parts.lock().take() else { return };
        let send = async {
            while let Some((message, _permit)) = queue.recv().await {
                // The predecessor's last packets can still be unread.
                let _ = channel.send_message(&message).await;
            }
        };
        let send_addresses = async {
            let mut state = node.watch_state();
            state.mark_changed();
            while state.changed().await.is_ok() {
                let addresses = state.borrow_and_update().addresses;
                addresses.inspect(|&it| self.queue_message(InboundMessage::Addresses(it)));
            }
        };
        tokio::select! {
            () = self.receive_messages(&channel, node, stack) => {}
            _ = futures::future::join(send, send_addresses) => {}
        }
        *self.table.lock() = ClaimTable::default();
        self.reserve_ports(stack);
        self.is_closed.cancel();
    }

    async fn receive_messages(&self, channel: &Channel, node: &NodeHandle, stack: &Stack) {
        let (sender, mut lookups) = (node.get_packet_sender(), FuturesUnordered::new());
        loop {
            let mut receive = std::pin::pin!(receive_known_message(channel));
            let message = loop {
                tokio::select! {
                    message = &mut receive => break message,
                    Some(Ok(answer)) = lookups.next() => self.queue_message(answer),
                }
            };
            self.has_received_message.notify_one();
            match message {
                None => return,
                Some(OutboundMessage::Packets(packets)) => {
                    packets.iter().for_each(|packet| _ = self.table.lock().record_outbound(packet));
                    let _ = sender.send(build_batch(packets)).await;
                }
                Some(OutboundMessage::Claims(claims)) => {
                    self.table.lock().claims = claims.into_iter().collect();
                    self.reserve_ports(stack);
                }
                Some(OutboundMessage::Resolve { request_id, target }) => {
                    let node = node.clone();
                    // A future that waits for the node's queue has to be polled while `sender` does.
                    lookups.push(tokio::spawn(async move {
                        InboundMessage::Resolved { request_id, result: node.resolve(target).await }
                    }));
                }
                Some(OutboundMessage::FindNode { request_id, query }) => {
                    let node = node.clone();
                    lookups.push(tokio::spawn(async move {
                        InboundMessage::FoundNode {
                            request_id,
                            node_id: node.find_node(query).await,
                        }
                    }));
                }
            }
        }
    }
}
