//! Callbacks for a program that embeds the agent. A node runs them in its own turns, so they must
//! not block.

use std::net::SocketAddr;
use std::sync::Arc;

use ceview_model::control::{LeaseGrant, ResyncReason};
use ceview_model::{Head, NodeView, Update, ViewChange};
use ceview_node::StopReason;

use crate::PacketBatch;

#[derive(Clone, Default)]
pub struct Hooks {
    pub observer: Option<Arc<dyn Observer>>,
    pub packet_handler: Option<Arc<dyn PacketHandler>>,
}

pub trait Observer: Send + Sync {
    /// Called when `event` happens, before the node handles another packet. A clock reading taken
    /// here therefore separates the packets filtered before the event from those filtered after.
    fn observe(&self, event: NodeEvent<'_>);
}

#[derive(Clone, Copy, Debug)]
pub enum NodeEvent<'a> {
    /// The node started with this view from its disk.
    Restored {
        view: &'a NodeView,
    },
    /// The packet path now uses `view`, which includes all of `update`. `change` names the nodes
    /// whose addresses, keys or tags were edited.
    Applied {
        update: &'a Update,
        view: &'a NodeView,
        change: &'a ViewChange,
    },
    /// The packet path now uses `view`, which came as a snapshot.
    SnapshotApplied {
        view: &'a NodeView,
    },
    Persisted(Head),
    /// The ack is about to be written to the control connection.
    Acked(Head),
    LeaseGranted(LeaseGrant),
    /// The node started forwarding, or stopped for the given reason.
    Forwarding(Result<(), StopReason>),
    ResyncRequired(ResyncReason),
    /// A controller welcomed the node.
    Connected {
        controller: SocketAddr,
        /// The proxy that carries the session.
        proxy: Option<SocketAddr>,
        incarnation: u32,
    },
    Disconnected,
}

/// Handles inbound packets without a queue or a second task.
pub trait PacketHandler: Send + Sync {
    /// Receives each IP packet that passed the filter, and may push outbound packets to `replies`.
    /// Returns `false` to pass `packet` on to the node's packet port.
    fn handle_packet(&self, packet: &[u8], replies: &mut PacketBatch) -> bool;
}
