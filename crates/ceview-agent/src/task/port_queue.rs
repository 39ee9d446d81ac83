//! The node's end of its packet port.
//!
//! A full port loses packets, which their senders repeat. Nobody repeats the end of a flow, so
//! refusals and TCP resets wait here until the port has room.

use std::time::{Duration, Instant};

use etherparse::{SlicedPacket, TransportSlice};
use tokio::sync::mpsc;

use crate::{FlowRefusal, PacketBatch, PortEvent};

const RETRY_INTERVAL: Duration = Duration::from_millis(5);
/// Bounds the refusals, and the resets, that wait for a reader which has stopped.
const MAX_PENDING_COUNT: usize = 1 << 20;

pub(crate) struct PortQueue {
    sender: mpsc::Sender<PortEvent>,
    refusals: Vec<FlowRefusal>,
    resets: PacketBatch,
}

impl PortQueue {
    pub fn new(sender: mpsc::Sender<PortEvent>) -> Self {
        Self { sender, refusals: Vec::new(), resets: PacketBatch::default() }
    }

    pub fn is_closed(&self) -> bool {
        self.sender.is_closed()
    }

    pub fn is_congested(&self) -> bool {
        self.sender.capacity() < self.sender.max_capacity() / 4
    }

    /// Adds `refusal` to those that the next [`Self::send_pending`] sends as one event.
    pub fn push_refusal(&mut self, refusal: FlowRefusal) {
        if self.refusals.len() < MAX_PENDING_COUNT {
            self.refusals.push(refusal);
        }
    }

    /// Returns how many packets of `batch` were dropped.
    pub fn send_packets(&mut self, batch: PacketBatch) -> usize {
        // A refusal goes first, so that it explains the reset that follows it.
        self.send_pending();
        if batch.is_empty() {
            return 0;
        }
        if let Ok(permit) = self.sender.try_reserve() {
            permit.send(PortEvent::Packets(batch));
            return 0;
        }
        let previous_count = self.resets.len();
        let resets = batch.iter().filter(|packet| is_reset(packet));
        resets.take(MAX_PENDING_COUNT - previous_count).for_each(|it| self.resets.push(it));
        batch.len() - (self.resets.len() - previous_count)
    }

    pub fn send_pending(&mut self) {
        if !self.refusals.is_empty()
            && let Ok(permit) = self.sender.try_reserve()
        {
            permit.send(PortEvent::Refused(std::mem::take(&mut self.refusals)));
        }
        if !self.resets.is_empty()
            && let Ok(permit) = self.sender.try_reserve()
        {
            permit.send(PortEvent::Packets(std::mem::take(&mut self.resets)));
        }
    }

    /// Returns when to call [`Self::send_pending`] again.
    pub fn poll_timeout(&self, now: Instant) -> Option<Instant> {
        (!self.refusals.is_empty() || !self.resets.is_empty()).then(|| now + RETRY_INTERVAL)
    }
}

fn is_reset(packet: &[u8]) -> bool {
    let transport = SlicedPacket::from_ip(packet).ok().and_then(|packet| packet.transport);
    matches!(transport, Some(TransportSlice::Tcp(tcp)) if tcp.rst() && tcp.payload().is_empty())
}

#[cfg(test)]
mod tests {
    use etherparse::PacketBuilder;

    use super::*;
    use crate::Refusal;

    #[test]
    fn full_port_loses_no_refusal_and_no_reset() {
        let (sender, mut receiver) = mpsc::channel(1);
        let (mut queue, mut batch) = (PortQueue::new(sender), PacketBatch::default());
        let build_segment = || PacketBuilder::ipv4([10; 4], [11; 4], 64).tcp(1, 2, 0, 0);
        for builder in [build_segment(), build_segment().rst()] {
            builder.write(&mut batch.push_zeroed(40), &[]).unwrap();
        }
        assert_eq!(queue.send_packets(batch.clone()), 0);
        let (local, reason) = ("10.10.0.1:1".parse().unwrap(), Refusal::DeniedByPolicy);
        for _ in 0..1000 {
            queue.push_refusal(FlowRefusal { protocol: 6, local, remote: local, reason });
            assert_eq!(queue.send_packets(batch.clone()), 1);
        }
        let mut lengths = Vec::new();
        assert!(queue.poll_timeout(Instant::now()).is_some());
        while let Ok(event) = receiver.try_recv() {
            lengths.push(match event {
                PortEvent::Packets(batch) => (0, batch.len()),
                PortEvent::Refused(refusals) => (refusals.len(), 0),
            });
            queue.send_pending();
        }
        assert_eq!(lengths, [(0, 2), (1000, 0), (0, 1000)]);
        assert_eq!(queue.poll_timeout(Instant::now()), None);
    }
}
