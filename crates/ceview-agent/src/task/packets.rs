//! The packet path between the UDP socket, the data plane and the applications.

use std::task::Poll;

use ceview_tunnel::Event;
use tokio::sync::mpsc::error::TrySendError;

use super::{NodeTask, TurnContext};
use crate::clock::read_now;
use crate::udp::ReceiveBuffer;
use crate::wakers::Source;
use crate::{PacketBatch, PortEvent};

/// A busy node alternates between turns for packets and for handshakes. This many datagrams take
/// several times as long as a turn of handshakes.
const MAX_DATAGRAMS_PER_TURN: usize = 256;
/// A packet handler that answers its own node's packets would otherwise never let the turn end.
const MAX_REPLY_ROUND_COUNT: usize = 4;

/// Packets that were lost outside the data plane.
#[derive(Default)]
pub(super) struct DriverDrops {
    pub send_failed: u64,
    pub port_full: u64,
}

impl NodeTask {
    pub(super) fn poll_socket(&mut self, turn: &mut TurnContext<'_>, buffer: &mut ReceiveBuffer) {
        self.poll_relay_streams(turn);
        let mut datagram_count = 0;
        while datagram_count < MAX_DATAGRAMS_PER_TURN {
            let context = &mut self.wakers.get_context(Source::Socket);
            if self.socket.poll_receive(context, buffer).is_pending() {
                return;
            }
            for (source, bytes) in buffer.iter_datagrams() {
                datagram_count += 1;
                self.node.handle_datagram(source, bytes, turn.now, turn.output);
            }
            if !buffer.is_full() {
                return;
            }
            self.flush_output(turn);
        }
        self.wakers.mark_ready(Source::Socket);
    }

    fn poll_relay_streams(&mut self, turn: &mut TurnContext<'_>) {
        for _ in 0..MAX_DATAGRAMS_PER_TURN {
            let context = &mut self.wakers.get_context(Source::Socket);
            let Poll::Ready((relay, frame)) = self.control.poll_relay_frame(context) else {
                return;
            };
            self.node.handle_stream_frame(relay, &frame, turn.now, turn.output);
        }
        self.wakers.mark_ready(Source::Socket);
    }

    pub(super) fn send_packets(&mut self, batch: &PacketBatch, turn: &mut TurnContext<'_>) {
        for packet in batch.iter() {
            self.node.handle_packet(packet, turn.now, turn.output);
        }
    }

    /// Sends, delivers and reports everything in the turn's output, and empties it.
    pub(super) fn flush_output(&mut self, turn: &mut TurnContext<'_>) {
        for round_index in 0.. {
            if !turn.output.is_empty() {
                self.discard_late_output(turn);
            }
            self.node.reconcile(turn.now, turn.output);
            self.publish_state(turn.now);
            if turn.output.is_empty() {
                return;
            }
            for transmit in turn.output.iter_transmits() {
                self.drops.send_failed += self.socket.send_transmit(transmit) as u64;
            }
            let (context, cluster) =
                (self.wakers.get_context(Source::Socket), self.node.client().cluster());
            let commands = turn.output.iter_stream_commands();
            self.drops.send_failed +=
                self.control.run_stream_commands(&context, cluster, commands) as u64;
            // A refusal goes first, so that it explains the reset that follows it.
            for event in turn.output.events.drain(..) {
                match event {
                    Event::FlowRefused(refusal) => {
                        self.send_to_port(PortEvent::Refused(refusal.into()))
                    }
                    _ => self.handle_cut_off_notice(),
                }
            }
            self.deliver_packets(turn);
            turn.output.clear();
            if turn.replies.is_empty() {
                return;
            }
            let replies = std::mem::take(&mut turn.replies);
            if round_index < MAX_REPLY_ROUND_COUNT {
                self.send_packets(&replies, turn);
            }
        }
    }

    /// Checks the lease again, in case the process was paused since the turn read the clock.
    fn discard_late_output(&mut self, turn: &mut TurnContext<'_>) {
        let client = self.node.client();
        let was_leased = client.get_lease_expiry(turn.now.boot_ms).is_some();
        turn.now = read_now();
        if was_leased && client.get_lease_expiry(turn.now.boot_ms).is_none() {
            let events = std::mem::take(&mut turn.output.events);
            turn.output.clear();
            turn.output.events = events;
        }
    }

    fn deliver_packets(&mut self, turn: &mut TurnContext<'_>) {
        let mut batch = PacketBatch::default();
        if let Some(handler) = &self.config.hooks.packet_handler {
            for packet in turn.output.iter_packets() {
                if !handler.handle_packet(packet, &mut turn.replies) {
                    batch.push(packet);
                }
            }
        } else if self.port.is_some() {
            let byte_count = turn.output.iter_packets().map(<[u8]>::len).sum();
            batch.reserve(turn.output.iter_packets().len(), byte_count);
            turn.output.iter_packets().for_each(|packet| batch.push(packet));
        }
        if !batch.is_empty() {
            self.send_to_port(PortEvent::Packets(batch));
        }
    }

    fn send_to_port(&mut self, event: PortEvent) {
        match self.port.as_ref().map(|port| port.try_send(event)) {
            Some(Err(TrySendError::Full(PortEvent::Packets(batch)))) => {
                self.drops.port_full += batch.len() as u64
            }
            Some(Err(TrySendError::Closed(_))) => self.port = None,
            _ => {}
        }
    }
}
