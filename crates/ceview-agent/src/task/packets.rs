//! The path of the data plane's output to the UDP socket and to the applications.

use ceview_node::Millis;
use ceview_tunnel::Event;

use super::send_queues::{SendQueues, SendRequest};
use super::{NodeTask, TurnContext};
use crate::clock::read_now;
use crate::wakers::Source;
use crate::{PacketBatch, SharedLease};

/// Each transmit takes a system call, which costs more than the rest of a small packet.
const MIN_PARALLEL_TRANSMIT_COUNT: usize = 16;
/// A packet handler that answers its own node's packets would otherwise never let the turn end.
const MAX_REPLY_ROUND_COUNT: usize = 4;

/// Packets that were lost outside the data plane.
#[derive(Default)]
pub(super) struct DriverDrops {
    pub send_failed: u64,
    pub port_full: u64,
    /// Datagrams of the heaviest senders, which the node had no time for.
    pub overload: u64,
}

impl NodeTask {
    pub(super) fn send_packets(&mut self, batch: &PacketBatch, turn: &mut TurnContext<'_>) {
        self.probe_captures.retain(|capture| capture.is_open());
        self.diagnostics.expire_taps(turn.now.instant);
        for packet in batch.iter() {
            if !self.probe_captures.iter().any(|capture| capture.take_packet(packet))
                && !self.diagnostics.take_packet(packet, false)
                && !self.interface.as_ref().is_some_and(|it| it.is_ambiguous(packet))
            {
                self.node.handle_packet(packet, turn.now, turn.output);
            }
        }
    }

    /// Sends, delivers and reports everything in the turn's output, and empties it.
    pub(super) fn flush_output(&mut self, turn: &mut TurnContext<'_>) {
        self.port.take_if(|port| port.is_closed());
        self.port.iter_mut().for_each(|port| port.send_pending());
        for round_index in 0.. {
            if !turn.output.is_empty() {
                self.discard_late_output(turn);
            }
            self.node.reconcile(turn.now, turn.output);
            self.publish_state(turn.now);
            if turn.output.is_empty() {
                // It can still hold the buffer of a batch whose packets were all denied.
                return turn.output.clear();
            }
            self.send_transmits(turn);
            if let Some(link) = self.interface.as_ref().and_then(|it| it.legacy_link.as_ref()) {
                self.drops.send_failed +=
                    link.send_packets(turn.output.iter_legacy_packets()) as u64;
            }
            let (context, cluster) =
                (self.wakers.get_context(Source::Socket), self.node.client().cluster());
            let commands = turn.output.iter_stream_commands();
            self.drops.send_failed +=
                self.control.run_stream_commands(&context, cluster, commands) as u64;
            for event in turn.output.events.drain(..) {
                match event {
                    Event::FlowRefused(refusal) if self.diagnostics.take_refusal(&refusal) => {}
                    Event::FlowRefused(refusal) => {
                        self.port.iter_mut().for_each(|port| port.push_refusal(refusal.into()))
                    }
                    Event::CutOffNotice(_) => self.handle_cut_off_notice(),
                    Event::PeeringNeeded(_)
                    | Event::PeeringNeededByName(_)
                    | Event::KeysConfirmed(_)
                    | Event::PeersIdle(_)
                    | Event::EndpointsChanged(_)
                    | Event::OldAddressUsed(_) => unreachable!("reconcile left event={event:?}"),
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

    /// Returns once the other workers have sent everything, so that no packet leaves under rules or
    /// a lease that the node has replaced or given up (R4).
    pub(super) fn flush_send_queues(&self) {
        self.send_queues.iter().for_each(|queues| queues.flush_requests());
    }

    /// Returns whether the applications are about to lose packets because they read too slowly.
    pub(super) fn is_port_congested(&self) -> bool {
        self.port.as_ref().is_some_and(|port| port.is_congested())
    }

    fn send_transmits(&mut self, turn: &mut TurnContext<'_>) {
        let (scheduler, output) = (self.host.get_job_scheduler(), &*turn.output);
        let is_bulk = self
            .outbound_bulk
            .record_batch(output.count_datagram_bytes(), output.iter_destinations())
            || output.iter_destinations().len() >= MIN_PARALLEL_TRANSMIT_COUNT
            || self.receive.decryptions.count_pending() > 0;
        // A datagram must not overtake those in a queue.
        let is_idle = self.send_queues.as_ref().is_none_or(|queues| queues.is_idle());
        if is_idle && !(is_bulk && self.host.is_parallel) {
            turn.output.encrypt_transmits();
            for transmit in turn.output.iter_transmits() {
                self.drops.send_failed += self.socket.send_transmit(transmit) as u64;
            }
            return;
        }
        let gateway_lease_expiry = self.get_gateway_lease_expiry();
        let queues = self.send_queues.get_or_insert_with(|| Box::new(SendQueues::start(scheduler)));
        // Without a lease the output holds no packets.
        let lease_expiry =
            self.node.client().get_lease_expiry(turn.now.boot_ms).unwrap_or(Millis::MAX);
        let lease_expiry = lease_expiry.min(gateway_lease_expiry);
        for transmit in turn.output.take_transmits() {
            queues.push_request(SendRequest {
                transmit,
                socket: self.socket.clone(),
                lease_expiry,
            });
        }
    }

    /// Checks the lease again, in case the process was paused since the turn read the clock.
    fn discard_late_output(&mut self, turn: &mut TurnContext<'_>) {
        let client = self.node.client();
        let was_leased = client.get_lease_expiry(turn.now.boot_ms).is_some();
        turn.now = read_now();
        if was_leased && client.get_lease_expiry(turn.now.boot_ms).is_none()
            || turn.now.boot_ms >= self.get_gateway_lease_expiry()
        {
            let events = std::mem::take(&mut turn.output.events);
            turn.output.clear();
            turn.output.events = events;
        }
    }

    fn get_gateway_lease_expiry(&self) -> Millis {
        self.config.gateway_lease.as_ref().map_or(Millis::MAX, SharedLease::get_expiry)
    }

    fn deliver_packets(&mut self, turn: &mut TurnContext<'_>) {
        let mut batch = PacketBatch::default();
        let handler = self.config.hooks.packet_handler.as_ref();
        if self.diagnostics.expire_taps(turn.now.instant) || handler.is_some() {
            for packet in turn.output.iter_packets() {
                if !self.diagnostics.take_packet(packet, true)
                    && !handler.is_some_and(|it| it.handle_packet(packet, &mut turn.replies))
                {
                    batch.push(packet);
                }
            }
        } else if self.port.is_some() {
            batch = PacketBatch::from_ranges(turn.output.take_packets());
        }
        if let Some(port) = &mut self.port {
            self.drops.port_full += port.send_packets(batch) as u64;
        }
    }
}
