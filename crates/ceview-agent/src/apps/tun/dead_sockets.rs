//! Aborts the sockets of ended connections that the filter's reset has not reached.
//!
//! A stateful firewall drops that reset once conntrack has forgotten the connection, and the kernel
//! ignores one whose sequence number is outdated.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use tokio::sync::mpsc;
use tokio::time::sleep;

use super::sockets::{Connection, abort_open_connections};
use crate::NodeHandle;
use crate::log_limit::log_limited;

/// Covers the connections of a removal on a busy server. Any further ones get only the reset.
pub const QUEUE_LENGTH: usize = 1 << 16;
/// Lets the reset arrive first, which a program reports more clearly than an abort.
const ABORT_DELAY: Duration = Duration::from_secs(1);
/// A pass lists all sockets of the machine, so the next one waits this many times its duration.
const IDLE_FACTOR: u32 = 20;

/// Takes each TCP connection that the filter has `ended`. Returns when the node has stopped.
pub async fn abort_dead_sockets(node: &NodeHandle, mut ended: mpsc::Receiver<Connection>) {
    while let Some(first) = ended.recv().await {
        let queued = std::iter::from_fn(|| ended.try_recv().ok());
        let mut connections = BTreeSet::from_iter(queued.chain([first]));
        sleep(ABORT_DELAY).await;
        // A new connection can have the same ends.
        let select_dead = move |node: &ceview_node::Node| {
            let (plane, now) = (node.data_plane()?, Instant::now());
            connections.retain(|it| !plane.has_open_connection(it.local, it.remote, now));
            Some(connections)
        };
        let Some(connections) = node.read_node(select_dead).await.flatten() else { return };
        let started_at = Instant::now();
        let abort = tokio::task::spawn_blocking(move || abort_open_connections(&connections));
        if let Ok(Err(error)) = abort.await {
            log_limited!(warn, %error, "cannot abort the sockets of ended connections");
        }
        sleep(IDLE_FACTOR * started_at.elapsed()).await;
    }
}
