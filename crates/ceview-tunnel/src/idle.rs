//! Finds the peers that have had no traffic and no flow for the idle timeout (R2).

use std::time::{Duration, Instant};

use ceview_model::{NodeId, NodeView};

use crate::HashMap;

/// A scan visits every peer, so it runs at most this many times per timeout.
const SCANS_PER_TIMEOUT: u32 = 8;

pub(crate) struct IdleTracker {
    timeout: Option<Duration>,
    /// A peer without an entry in `last_used_at` has been unused since `created_at`.
    created_at: Instant,
    last_used_at: HashMap<NodeId, Instant>,
    /// Peers that became idle up to this instant have been reported.
    last_scan_at: Option<Instant>,
    next_scan_at: Option<Instant>,
}

impl IdleTracker {
    pub fn new(now: Instant) -> Self {
        let last_used_at = HashMap::default();
        Self {
            timeout: None,
            created_at: now,
            last_used_at,
            last_scan_at: None,
            next_scan_at: None,
        }
    }

    pub fn set_timeout(&mut self, timeout: Duration) {
        if self.timeout.replace(timeout) != Some(timeout) {
            self.last_scan_at = None;
            self.next_scan_at = self.created_at.checked_add(timeout);
        }
    }

    /// Records that `peer_id` was added, or that its last session and flow have ended.
    pub fn record_use(&mut self, peer_id: NodeId, now: Instant) {
        self.last_used_at.insert(peer_id, now);
        self.next_scan_at = self.next_scan_at.or_else(|| now.checked_add(self.timeout?));
    }

    pub fn forget_peer(&mut self, peer_id: NodeId) {
        self.last_used_at.remove(&peer_id);
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.next_scan_at
    }

    /// Iterates over the peers that are not `is_in_use`, each with the instant it becomes idle.
    pub fn iter_unused(
        &self,
        view: &NodeView,
        is_in_use: impl Fn(NodeId) -> bool,
    ) -> impl Iterator<Item = (NodeId, Instant)> {
        view.peers.keys().filter(move |&&id| !is_in_use(id)).filter_map(|&id| {
            let last_used_at = self.last_used_at.get(&id).unwrap_or(&self.created_at);
            Some((id, last_used_at.checked_add(self.timeout?)?))
        })
    }

    /// Returns the peers that have become idle since the previous scan, if a scan is due.
    pub fn scan(
        &mut self,
        view: &NodeView,
        now: Instant,
        is_in_use: impl Fn(NodeId) -> bool,
    ) -> Vec<NodeId> {
        let is_due = self.next_scan_at.is_some_and(|next_scan_at| next_scan_at <= now);
        let Some(timeout) = self.timeout.filter(|_| is_due) else { return Vec::new() };
        let (idle, pending): (Vec<_>, Vec<_>) = self
            .iter_unused(view, is_in_use)
            .filter(|&(_, idle_at)| Some(idle_at) > self.last_scan_at)
            .partition(|&(_, idle_at)| idle_at <= now);
        let first_pending = pending.into_iter().map(|(_, idle_at)| idle_at).min();
        self.next_scan_at = first_pending.map(|at| at.max(now + timeout / SCANS_PER_TIMEOUT));
        self.last_scan_at = Some(now);
        idle.into_iter().map(|(id, _)| id).collect()
    }
}
