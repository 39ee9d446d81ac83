//! The plaintext side of a node: batches of IPv4 packets to and from an IP stack or TUN device.

use tokio::sync::mpsc;
use tokio::sync::mpsc::error::TrySendError;

use crate::command::Command;
use crate::{PacketBatch, PortEvent};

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
