//! Takes a change that concerns many tunnels to each of them, over several calls.
//!
//! A tunnel also catches up before it handles a packet (`Tunnel::refresh`), so the change is
//! enforced from the call that made it. The sweep only starts handshakes and frees sessions.

use std::time::Instant;

use ceview_model::{FencingToken, NodeId};

use super::{Context, DataPlane};
use crate::tunnel::LocalChange;

/// A hub reads its socket and its control connection between two batches.
const MAX_PEERS_PER_BATCH: usize = 128;

#[derive(Default)]
pub(super) struct RefreshSweep {
    remaining: Vec<NodeId>,
    /// In the past while `remaining` has entries.
    pub due_at: Option<Instant>,
}

impl DataPlane {
    /// Sets what this process presents to peers and relays (R34). It is cheap when nothing has changed.
    pub fn set_fencing_token(&mut self, context: &mut Context<'_>, token: FencingToken) {
        if self.shared.fencing_token.replace(token) != Some(token) {
            self.shared.relays.set_fencing_token(token);
            self.announce_local_change(LocalChange::FencingToken);
            self.sweep_tunnels(context);
            self.poll_relays(context);
        }
    }

    /// [`Self::sweep_tunnels`] has to follow.
    pub(super) fn announce_local_change(&mut self, change: LocalChange) {
        self.shared.change_counts.record_change(change);
        self.refresh_sweep.remaining = self.peers.keys().copied().collect();
    }

    /// [`Self::sweep_tunnels`] has to follow.
    pub(super) fn announce_remote_keys(&mut self, peer_id: NodeId) {
        if let Some(state) = self.peers.get_mut(&peer_id) {
            state.tunnel.mark_remote_keys_changed();
            self.refresh_sweep.remaining.push(peer_id);
        }
    }

    /// Polls every active peer, over several calls.
    pub(super) fn poll_all_peers(&mut self, context: &mut Context<'_>) {
        self.refresh_sweep.remaining = self.peers.keys().copied().collect();
        self.sweep_tunnels(context);
        self.poll_relays(context);
    }

    /// Polls the next batch of tunnels, and schedules the rest.
    pub(super) fn sweep_tunnels(&mut self, context: &mut Context<'_>) {
        for _ in 0..MAX_PEERS_PER_BATCH {
            let Some(peer_id) = self.refresh_sweep.remaining.pop() else {
                return self.refresh_sweep = RefreshSweep::default();
            };
            self.poll_peer(context, peer_id);
        }
        self.refresh_sweep.due_at.get_or_insert(context.now);
    }
}
