//! The plaintext side of a node: batches of IPv4 packets to and from an IP stack or TUN device.

use std::ops::Range;

use ceview_node::FlowRefusal;
use tokio::sync::mpsc;
use tokio::sync::mpsc::error::TrySendError;

use crate::handle::Command;

/// IP packets in one buffer, so that a batch costs two allocations and one wakeup.
#[derive(Clone, Debug, Default)]
pub struct PacketBatch {
    bytes: Vec<u8>,
    ranges: Vec<Range<usize>>,
}

impl PacketBatch {
    pub fn push(&mut self, packet: &[u8]) {
        self.ranges.push(self.bytes.len()..self.bytes.len() + packet.len());
        self.bytes.extend_from_slice(packet);
    }

    /// Appends a packet of `length` zero bytes and returns it for the caller to fill.
    pub fn push_zeroed(&mut self, length: usize) -> &mut [u8] {
        let start = self.bytes.len();
        self.bytes.resize(start + length, 0);
        self.ranges.push(start..start + length);
        &mut self.bytes[start..]
    }

    pub fn reserve(&mut self, packet_count: usize, byte_count: usize) {
        self.ranges.reserve(packet_count);
        self.bytes.reserve(byte_count);
    }

    pub fn len(&self) -> usize {
        self.ranges.len()
    }

    pub fn is_empty(&self) -> bool {
        self.ranges.is_empty()
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
        self.ranges.clear();
    }

    pub fn iter(&self) -> impl Iterator<Item = &[u8]> {
        self.ranges.iter().map(|range| &self.bytes[range.clone()])
    }

    pub(crate) fn from_ranges((bytes, ranges): (Vec<u8>, Vec<Range<usize>>)) -> Self {
        Self { bytes, ranges }
    }
}

impl From<&[u8]> for PacketBatch {
    fn from(packet: &[u8]) -> Self {
        let mut batch = Self::default();
        batch.push(packet);
        batch
    }
}

#[derive(Debug)]
pub enum PortEvent {
    /// Packets that passed the filter, with the addresses that the local application expects.
    Packets(PacketBatch),
    Refused(FlowRefusal),
}

pub struct PacketPort {
    pub sender: PacketSender,
    /// Ends when the node stops or another port is opened. A node never waits for this queue: it
    /// drops and counts the packets that do not fit.
    pub receiver: mpsc::Receiver<PortEvent>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SendError {
    #[error("the node's outbound queue is full")]
    Full,
    #[error("the node has stopped")]
    Stopped,
}

/// Sends outbound packets. A packet to an address without a peering requests one and waits for it.
#[derive(Clone)]
pub struct PacketSender {
    pub(crate) commands: mpsc::Sender<Command>,
}

impl PacketSender {
    /// Waits for room in the node's outbound queue.
    pub async fn send(&self, batch: PacketBatch) -> Result<(), SendError> {
        self.commands.send(Command::SendPackets(batch)).await.map_err(|_| SendError::Stopped)
    }

    pub fn try_send(&self, batch: PacketBatch) -> Result<(), SendError> {
        self.try_send_command(Command::SendPackets(batch))
    }

    /// Sends as a compromised node would, to test the filter of the receiver.
    #[cfg(feature = "egress-bypass")]
    pub fn try_send_ignoring_rules(&self, batch: PacketBatch) -> Result<(), SendError> {
        self.try_send_command(Command::SendPacketsIgnoringRules(batch))
    }

    fn try_send_command(&self, command: Command) -> Result<(), SendError> {
        self.commands.try_send(command).map_err(|error| match error {
            TrySendError::Full(_) => SendError::Full,
            TrySendError::Closed(_) => SendError::Stopped,
        })
    }
}
