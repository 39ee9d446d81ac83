//! The plaintext side of a node: batches of IPv4 packets to and from an IP stack or TUN device.

use ceview_node::FlowRefusal;
use tokio::sync::mpsc;
use tokio::sync::mpsc::error::TrySendError;

use crate::handle::Command;

/// IP packets stored back to back, so that a batch costs two allocations and one wakeup.
#[derive(Clone, Debug, Default)]
pub struct PacketBatch {
    bytes: Vec<u8>,
    end_offsets: Vec<usize>,
}

impl PacketBatch {
    pub fn push(&mut self, packet: &[u8]) {
        self.bytes.extend_from_slice(packet);
        self.end_offsets.push(self.bytes.len());
    }

    /// Appends a packet of `length` zero bytes and returns it for the caller to fill.
    pub fn push_zeroed(&mut self, length: usize) -> &mut [u8] {
        let start = self.bytes.len();
        self.bytes.resize(start + length, 0);
        self.end_offsets.push(start + length);
        &mut self.bytes[start..]
    }

    pub fn reserve(&mut self, packet_count: usize, byte_count: usize) {
        self.end_offsets.reserve(packet_count);
        self.bytes.reserve(byte_count);
    }

    pub fn len(&self) -> usize {
        self.end_offsets.len()
    }

    pub fn is_empty(&self) -> bool {
        self.end_offsets.is_empty()
    }

    pub fn byte_count(&self) -> usize {
        self.bytes.len()
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
        self.end_offsets.clear();
    }

    pub fn iter(&self) -> impl Iterator<Item = &[u8]> {
        let mut start = 0;
        self.end_offsets
            .iter()
            .map(move |&end| &self.bytes[std::mem::replace(&mut start, end)..end])
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut [u8]> {
        let (mut remainder, mut start) = (self.bytes.as_mut_slice(), 0);
        self.end_offsets.iter().map_while(move |&end| {
            remainder.split_off_mut(..end - std::mem::replace(&mut start, end))
        })
    }
}

impl From<&[u8]> for PacketBatch {
    fn from(packet: &[u8]) -> Self {
        Self { bytes: packet.to_vec(), end_offsets: vec![packet.len()] }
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
